//! Lower bounds on the servers that a step needs.

use qpost_protocol::ServerSet;

use crate::{MpcError, Step};

/// A conjunction of requirements, each a minimum number of servers from a set.
#[derive(Clone, Default)]
pub(crate) struct Quorum(Vec<(ServerSet, usize)>);

/// An unmet requirement of a [`Quorum`].
struct Deficit {
    required: usize,
    available: usize,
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
            None if count == 0 => {}
            None => self.0.push((members.clone(), count)),
        }
    }

    /// Returns the first requirement that `servers` does not meet.
    fn find_deficit(&self, servers: &ServerSet) -> Option<Deficit> {
        self.0
            .iter()
            .map(|(members, required)| Deficit { required: *required, available: members.count_common(servers) })
            .find(|deficit| deficit.available < deficit.required)
    }

    /// Iterates over the members and the count of each requirement.
    pub fn iter_requirements(&self) -> impl Iterator<Item = &(ServerSet, usize)> {
        self.0.iter()
    }

    /// Fails unless the servers that are still `available` in `step` meet every requirement.
    pub fn require_available(&self, step: Step, available: &ServerSet) -> Result<(), MpcError> {
        let create_error = |Deficit { required, available }| Err(MpcError::QuorumLost { step, required, available });
        self.find_deficit(available).map_or(Ok(()), create_error)
    }

    /// Returns the error of a timeout in `step`, if the servers that have `answered` are too few.
    pub fn describe_timeout(&self, step: Step, answered: &ServerSet) -> Option<MpcError> {
        self.find_deficit(answered).map(|Deficit { required, available }| MpcError::Timeout {
            step,
            required,
            available,
        })
    }

    /// Returns whether `servers` meets every requirement.
    pub fn is_met_by(&self, servers: &ServerSet) -> bool {
        self.find_deficit(servers).is_none()
    }
}
