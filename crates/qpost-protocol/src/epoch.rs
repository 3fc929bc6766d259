//! A client's view of the membership, and the assignment of entry committees and gateways.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::admission::Endpoint;
use crate::codec::hash_value;
use crate::keys::{ExchangeKey, Signed};
use crate::parameters::{CommitteeSizes, Parameters, get_dealer_quorum, get_degree};
use crate::{ClientId, Digest, Round, ServerId, ServerSet};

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

/// The servers that the organizer once admitted, and that are not in the membership.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerServers {
    /// These may return.
    pub departed: ServerSet,
    /// These never return.
    pub revoked: ServerSet,
}

/// The membership and sharing parameters that clients use for a range of rounds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    /// Counts from 0.
    pub number: u64,
    /// The round in which the ledger started the epoch.
    pub first_round: Round,
    /// The organizer's parameters.
    pub parameters: Signed<Parameters>,
    /// t, the privacy threshold.
    pub threshold: usize,
    /// l_in, the lanes of a client's sharing.
    pub input_lanes: usize,
    /// The key holders, in ascending order of identifier.
    pub holders: Vec<KeyHolder>,
    /// The joint coin that orders the key holders into committees.
    pub committee_coin: Digest,
    /// The servers whose signatures do not attest the epochs that follow.
    pub former_servers: FormerServers,
}

impl Epoch {
    /// Returns the hash that ledger headers contain.
    pub fn compute_digest(&self) -> Digest {
        hash_value("epoch", self)
    }

    /// Returns the index of `server` in `holders`.
    pub fn find_holder_index(&self, server: ServerId) -> Option<usize> {
        self.holders.binary_search_by_key(&server, |holder| holder.id).ok()
    }

    /// Returns the thresholds of this epoch's entry committees.
    pub fn get_committee_sizes(&self) -> CommitteeSizes {
        CommitteeSizes::from_holder_count(self.holders.len())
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
        Committees { ring, ring_indexes, member_count: self.get_committee_sizes().member_count }
    }
}

/// The key holders on a ring in random order. A committee is a run of consecutive servers, so that
/// every server has the same number of clients.
#[derive(Clone, Debug)]
pub struct Committees {
    ring: Vec<ServerId>,
    ring_indexes: BTreeMap<ServerId, usize>,
    member_count: usize,
}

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

    fn get_members_from(&self, start_index: usize) -> Vec<ServerId> {
        (start_index..start_index + self.member_count).map(|index| self.ring[index % self.ring.len()]).collect()
    }

    /// Returns whether `server` is in any of the committees of `client`.
    pub fn is_serving(&self, server: ServerId, client: ClientId) -> bool {
        let length = self.ring.len();
        self.ring_indexes.get(&server).is_some_and(|index| {
            (0..COMMITTEE_CHOICES)
                .any(|choice| (index + length - self.get_start_index(client, choice)) % length < self.member_count)
        })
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
    /// of `round`. The first rotates every round, so a bad gateway costs a client one round in 15.
    pub fn get_gateway_order(&self, client: ClientId, choice: u8, round: Round) -> Vec<ServerId> {
        let mut members = self.get_committee(client, choice);
        let first_index = round % members.len() as u64;
        members.rotate_left(first_index as usize);
        members
    }
}
