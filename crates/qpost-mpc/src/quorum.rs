//! Lower bounds on the servers that a step needs.

use qpost_protocol::ServerSet;

/// A conjunction of requirements, each a minimum number of servers from a set.
#[derive(Clone, Default)]
pub(crate) struct Quorum(Vec<(ServerSet, usize)>);

/// An unmet requirement of a [`Quorum`].
pub(crate) struct Deficit {
    pub required: usize,
    pub available: usize,
}

impl Quorum {
    /// Returns the quorum of `count` servers from `members`.
    pub fn from_count(members: &ServerSet, count: usize) -> Self {
        Self(vec![(members.clone(), count)])
    }

    /// Adds the requirement of `count` servers from `members`.
    pub fn require_count(&mut self, members: &ServerSet, count: usize) {
        match self.0.iter_mut().find(|(existing, _)| existing == members) {
            Some((_, required)) => *required = count.max(*required),
            // Every slice has its own members and a count of zero, and requirements are tested after each message.
            None if count == 0 => {}
            None => self.0.push((members.clone(), count)),
        }
    }

    /// Returns the first requirement that `servers` does not meet.
    pub fn find_deficit(&self, servers: &ServerSet) -> Option<Deficit> {
        self.0
            .iter()
            .map(|(members, required)| Deficit { required: *required, available: members.intersection(servers).len() })
            .find(|deficit| deficit.available < deficit.required)
    }

    /// Returns whether `servers` meets every requirement.
    pub fn is_met_by(&self, servers: &ServerSet) -> bool {
        self.find_deficit(servers).is_none()
    }

    /// Returns each member of `servers` whose removal alone breaks no requirement.
    pub fn get_removable_servers(&self, servers: &ServerSet) -> ServerSet {
        self.0
            .iter()
            .filter(|(members, required)| members.intersection(servers).len() <= *required)
            .fold(servers.clone(), |removable, (members, _)| removable.difference(members))
    }
}
