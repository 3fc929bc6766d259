//! A client's view of the membership, and the assignment of entry committees and gateways.

mod encoding;

use std::collections::BTreeMap;
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};

use crate::admission::Endpoint;
use crate::announcers::AnnouncerTerm;
use crate::code::Code;
use crate::codec::hash_value;
use crate::keys::{ExchangeKey, Signed};
use crate::lineage::Ancestry;
use crate::parameters::{CommitteeSizes, EffectiveParameters, get_dealer_quorum, get_degree};
use crate::rendezvous::Rendezvous;
use crate::submission::SaveRule;
use crate::{ClientId, ClientSet, Digest, Round, ServerId, ServerSet};

/// The entry committees that a client may use in one epoch. It tries them cyclically.
pub const COMMITTEE_CHOICES: u8 = 4;

/// A server that holds a share of each submission of an epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyHolder {
    /// The server.
    pub id: ServerId,
    /// Where it listens.
    pub endpoint: Endpoint,
    /// The key from which clients derive their link keys with it.
    pub epoch_key: ExchangeKey,
}

/// The lowest privacy threshold that a verifier accepts in an epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ThresholdBound {
    /// The lowest acceptable threshold.
    pub threshold: usize,
    /// Only parameters with a greater `threshold_serial`, or a restart with a greater serial, lift `threshold`.
    pub serial: u32,
}

impl ThresholdBound {
    /// Returns the bound of a verifier whose latest epoch is `epoch`.
    pub fn from_epoch(epoch: &Epoch) -> Self {
        Self { threshold: epoch.threshold, serial: epoch.parameters.value.serial }
    }
}

/// The membership and sharing parameters that clients use for a range of rounds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Epoch {
    /// Counts from 0.
    pub number: u64,
    /// The round in which the ledger started the epoch.
    pub first_round: Round,
    /// The organizer's parameters.
    pub parameters: EffectiveParameters,
    /// t, the privacy threshold.
    pub threshold: usize,
    /// l_in, the lanes of a client's sharing.
    pub input_lanes: usize,
    /// k, the lanes of the dropbox code in which the epoch's polls are answered.
    pub code_lanes: usize,
    /// The key holders, in ascending order of identifier.
    pub holders: Vec<KeyHolder>,
    /// The joint coin that orders the key holders into committees.
    pub committee_coin: Digest,
    /// The lineage that has started the epoch.
    pub ancestry: Ancestry,
    /// The rendezvous names, once the organizer has set any.
    pub rendezvous: Option<Box<Signed<Rendezvous>>>,
    /// The latest lists of announcers, oldest first.
    pub announcers: Box<[AnnouncerTerm]>,
    /// Whether a release up to 0.3.0 started the epoch. It then has that release's encoding and hash, and its pending
    /// submissions have that release's format. Servers accept no new request for it.
    #[serde(skip)]
    pub is_v3: bool,
}

impl Epoch {
    /// Returns the hash that epoch statements contain.
    pub fn compute_digest(&self) -> Digest {
        hash_value("epoch", self)
    }

    /// Returns the dropbox code in which the epoch's polls are answered.
    pub fn get_code(&self) -> Code {
        Code::from_lanes(self.code_lanes)
    }

    /// Returns the index of `server` in `holders`.
    pub fn find_holder_index(&self, server: ServerId) -> Option<usize> {
        self.holders.binary_search_by_key(&server, |holder| holder.id).ok()
    }

    /// Returns the thresholds of this epoch's entry committees.
    pub fn get_committee_sizes(&self) -> CommitteeSizes {
        CommitteeSizes::from_holder_count(self.holders.len())
    }

    /// Returns whether the members of entry committees store [graded shares](CommitteeSizes::has_graded_shares).
    pub fn has_graded_shares(&self) -> bool {
        self.get_committee_sizes().has_graded_shares(self.threshold)
    }

    /// Returns which acknowledgements save a submission of this epoch.
    pub fn get_save_rule(&self) -> SaveRule {
        SaveRule::new(self.get_committee_sizes(), self.threshold)
    }

    /// Returns the degree of a client's sharing.
    pub fn get_input_degree(&self) -> usize {
        get_degree(self.threshold, self.input_lanes)
    }

    /// Returns the key holders that must hold a submission before it is eligible.
    pub fn get_input_quorum(&self) -> usize {
        get_dealer_quorum(self.threshold, self.get_input_degree())
    }

    /// Computes the committee assignment.
    pub fn assign_committees(&self) -> Committees {
        let mut ring: Vec<ServerId> = self.holders.iter().map(|holder| holder.id).collect();
        ring.sort_by_cached_key(|id| hash_value("committee ring", &(self.committee_coin, id)));
        let ring_indexes = ring.iter().copied().zip(0..).collect();
        let member_count = self.get_committee_sizes().member_count;
        let mut committees =
            Committees { ring, ring_indexes, member_count, lowest_clients: Vec::new(), sets: OnceLock::new() };
        let mut lowest_clients: Vec<_> = (0..self.holders.len() as u32).map(ClientId).collect();
        lowest_clients.sort_by_key(|&client| committees.get_start_index(client, 0));
        committees.lowest_clients = lowest_clients;
        committees
    }
}

/// The key holders on a ring in random order. A committee is a run of consecutive servers, so that
/// every server has the same number of clients.
#[derive(Clone, Debug)]
pub struct Committees {
    ring: Vec<ServerId>,
    ring_indexes: BTreeMap<ServerId, usize>,
    member_count: usize,
    /// For each ring index, the lowest client whose first committee starts there.
    lowest_clients: Vec<ClientId>,
    /// The committee that starts at each ring index. Only servers need them.
    sets: OnceLock<Vec<ServerSet>>,
}

/// Some clients of one committee member, with one bit for each client that it may serve.
///
/// Bitmap i has the clients whose committee i is their first with that member. A client's bit is
/// `client / ring length * member_count`, plus the member's index in that committee.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServedClients([ClientSet; COMMITTEE_CHOICES as usize]);

impl Committees {
    fn get_start_index(&self, client: ClientId, choice: u8) -> usize {
        // The stride is a prime above every ring length, so consecutive clients get distinct starts.
        const STRIDE: u64 = 2_654_435_761;
        let length = self.ring.len() as u64;
        let offset = u64::from(choice % COMMITTEE_CHOICES) * length / u64::from(COMMITTEE_CHOICES);
        ((u64::from(client.0) * STRIDE + offset) % length) as usize
    }

    /// Returns the entry committee of `client` for `choice`, modulo [`COMMITTEE_CHOICES`].
    pub fn get_committee(&self, client: ClientId, choice: u8) -> Vec<ServerId> {
        self.get_members_from(self.get_start_index(client, choice))
    }

    /// Returns all committees of `client`, in the order of its choices.
    pub fn get_committee_sets(&self, client: ClientId) -> [&ServerSet; COMMITTEE_CHOICES as usize] {
        let sets = self.sets.get_or_init(|| self.list_committees().into_iter().map(ServerSet::from_iter).collect());
        std::array::from_fn(|choice| &sets[self.get_start_index(client, choice as u8)])
    }

    fn get_members_from(&self, start_index: usize) -> Vec<ServerId> {
        (start_index..start_index + self.member_count).map(|index| self.ring[index % self.ring.len()]).collect()
    }

    /// Returns the first choice of `client` whose committee has `server`, and the server's index in it.
    fn find_membership(&self, server: ServerId, client: ClientId) -> Option<(u8, usize)> {
        let (index, length) = (self.ring_indexes.get(&server)?, self.ring.len());
        (0..COMMITTEE_CHOICES)
            .map(|choice| (choice, (index + length - self.get_start_index(client, choice)) % length))
            .find(|&(_, member_index)| member_index < self.member_count)
    }

    /// Encodes those of `clients` that `server` serves.
    pub fn encode_clients(&self, server: ServerId, clients: impl IntoIterator<Item = ClientId>) -> ServedClients {
        let mut served = ServedClients::default();
        for client in clients {
            if let Some((choice, member_index)) = self.find_membership(server, client) {
                let bit = client.0 as usize / self.ring.len() * self.member_count + member_index;
                served.0[usize::from(choice)].insert(ClientId(bit as u32));
            }
        }
        served
    }

    /// Reverses [`Self::encode_clients`], in the order of the bits. Whatever `served` is, the result has
    /// distinct clients below `client_capacity`, which `server` serves.
    pub fn decode_clients(&self, server: ServerId, served: &ServedClients, client_capacity: usize) -> Vec<ClientId> {
        let (Some(ring_index), length) = (self.ring_indexes.get(&server), self.ring.len()) else { return Vec::new() };
        let mut clients = Vec::new();
        for (choice, bitmap) in (0..).zip(&served.0) {
            let shifted_index = ring_index + 2 * length - self.get_start_index(ClientId(0), choice);
            let bit_count = client_capacity.div_ceil(length) * self.member_count;
            for bit in (0..bit_count).filter(|&bit| !bitmap.is_empty() && bitmap.contains(ClientId(bit as u32))) {
                let member_index = bit % self.member_count;
                let lowest_client = self.lowest_clients[(shifted_index - member_index) % length];
                let index = bit / self.member_count * length + lowest_client.0 as usize;
                let client = ClientId(index as u32);
                if index < client_capacity && self.find_membership(server, client) == Some((choice, member_index)) {
                    clients.push(client);
                }
            }
        }
        clients
    }

    /// Returns the members of every committee that a client can have.
    pub fn list_committees(&self) -> Vec<Vec<ServerId>> {
        (0..self.ring.len()).map(|start_index| self.get_members_from(start_index)).collect()
    }

    /// Returns the largest number of servers in one committee for which `predicate` holds.
    pub fn count_most_members(&self, predicate: impl Fn(ServerId) -> bool) -> usize {
        let ring = self.ring.iter().chain(&self.ring[..self.member_count]);
        let flags: Vec<usize> = ring.map(|&server| predicate(server).into()).collect();
        flags.windows(self.member_count.max(1)).map(|committee| committee.iter().sum()).max().unwrap_or(0)
    }

    /// Returns the members of a committee in the order in which the client tries them as the gateway
    /// of `round`. The first rotates every round, so a bad gateway costs a client one round in 15. The order of the others
    /// depends on the client, so that they share the clients of a failed one.
    pub fn get_gateway_order(&self, client: ClientId, choice: u8, round: Round) -> Vec<ServerId> {
        let mut members = self.get_committee(client, choice);
        let first_index = round % members.len() as u64;
        members.rotate_left(first_index as usize);
        let offset = hash_value("spare gateways", &client)[0] as usize % (members.len() - 1).max(1);
        members[1..].rotate_left(offset);
        members
    }
}

#[cfg(test)]
mod tests {
    use qpost_simulation::find_mutation;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha20Rng;

    use super::*;
    use crate::codec::{decode, encode};
    use crate::fixtures::Fixture;

    #[test]
    fn clients_of_a_failed_gateway_spread_over_the_other_members() {
        let committees = Fixture::new(500).epoch.assign_committees();
        let orders = Vec::from_iter((0..5000).map(|client| committees.get_gateway_order(ClientId(client), 0, 7)));
        let mut counts = BTreeMap::<_, usize>::new();
        orders.iter().for_each(|order| *counts.entry([order[0], order[1]]).or_default() += 1);
        assert!(counts.len() > 7 * 500 && counts.into_values().max() <= Some(5));
    }

    #[test]
    fn served_clients_decode_to_the_encoded_clients_and_mutations_to_other_served_ones() {
        for holder_count in [7, 10, 20, 60, 500] {
            let (epoch, mut rng) = (Fixture::new(holder_count).epoch, ChaCha20Rng::seed_from_u64(1));
            let committees = epoch.assign_committees();
            for server in epoch.holders.iter().step_by(holder_count / 7).map(|holder| holder.id) {
                let mut expected: Vec<_> = (0..1003).map(ClientId).filter(|_| rng.random()).collect();
                let served = committees.encode_clients(server, expected.clone());
                expected.retain(|&client| committees.find_membership(server, client).is_some());
                let mut clients = committees.decode_clients(server, &served, 1003);
                clients.sort();
                assert_eq!(clients, expected);
                for mutated in
                    (0..20).filter_map(|_| decode(&find_mutation(&mut rng, &encode(&served), |_| true)?).ok())
                {
                    let (clients, mut seen) = (committees.decode_clients(server, &mutated, 901), ClientSet::default());
                    let is_valid =
                        |client: ClientId| client.0 < 901 && committees.find_membership(server, client).is_some();
                    assert!(clients.into_iter().all(|client| is_valid(client) && seen.insert(client)));
                }
            }
        }
    }

    #[test]
    fn first_choice_clients_of_a_reference_member_take_23_bytes() {
        let epoch = Fixture::new(500).epoch;
        let (committees, server) = (epoch.assign_committees(), epoch.holders[0].id);
        let clients = (0..5000).map(ClientId).filter(|&client| committees.get_committee(client, 0).contains(&server));
        assert_eq!(encode(&committees.encode_clients(server, clients)).len(), 23);
    }
}
