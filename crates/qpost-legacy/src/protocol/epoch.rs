//! A client's view of the membership, and the assignment of entry committees and gateways.

use serde::{Deserialize, Serialize};

use crate::protocol::admission::Endpoint;
use crate::protocol::code::Code;
use crate::protocol::codec::hash_value;
use crate::protocol::keys::{ExchangeKey, Signed};
use crate::protocol::parameters::{CommitteeSizes, Parameters, get_dealer_quorum, get_degree};
use crate::protocol::{Digest, Round, ServerId};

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
    /// k, the lanes of the dropbox code in which the epoch's polls are answered.
    pub code_lanes: usize,
    /// The key holders, in ascending order of identifier.
    pub holders: Vec<KeyHolder>,
    /// The joint coin that orders the key holders into committees.
    pub committee_coin: Digest,
}

impl Epoch {
    /// Returns the hash that epoch statements contain.
    pub(crate) fn compute_digest(&self) -> Digest {
        hash_value("epoch", self)
    }

    /// Returns the dropbox code in which the epoch's polls are answered.
    pub(crate) fn get_code(&self) -> Code {
        Code::from_lanes(self.code_lanes)
    }

    /// Returns the index of `server` in `holders`.
    pub(crate) fn find_holder_index(&self, server: ServerId) -> Option<usize> {
        self.holders.binary_search_by_key(&server, |holder| holder.id).ok()
    }

    /// Returns the thresholds of this epoch's entry committees.
    pub(crate) fn get_committee_sizes(&self) -> CommitteeSizes {
        CommitteeSizes::from_holder_count(self.holders.len())
    }

    /// Returns the degree of a client's sharing.
    pub(crate) fn get_input_degree(&self) -> usize {
        get_degree(self.threshold, self.input_lanes)
    }

    /// Returns the key holders that must hold a submission before it is eligible.
    pub(crate) fn get_input_quorum(&self) -> usize {
        get_dealer_quorum(self.threshold, self.get_input_degree())
    }

    /// Computes the committee assignment.
    pub(crate) fn assign_committees(&self) -> Committees {
        let mut ring: Vec<ServerId> = self.holders.iter().map(|holder| holder.id).collect();
        ring.sort_by_cached_key(|id| hash_value("committee ring", &(self.committee_coin, id)));
        Committees { ring, member_count: self.get_committee_sizes().member_count }
    }
}

/// The key holders on a ring in random order. A committee is a run of consecutive servers, so that
/// every server has the same number of clients.
#[derive(Clone, Debug)]
pub struct Committees {
    ring: Vec<ServerId>,
    member_count: usize,
}

impl Committees {
    /// Returns the largest number of servers in one committee for which `predicate` holds.
    pub(crate) fn count_most_members(&self, predicate: impl Fn(ServerId) -> bool) -> usize {
        let ring = self.ring.iter().chain(&self.ring[..self.member_count]);
        let flags: Vec<usize> = ring.map(|&server| predicate(server).into()).collect();
        flags.windows(self.member_count.max(1)).map(|committee| committee.iter().sum()).max().unwrap_or(0)
    }
}
