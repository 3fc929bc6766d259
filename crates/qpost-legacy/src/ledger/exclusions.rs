//! Accusations between servers, and the exclusions that follow from them.
//!
//! An honest server accuses only Byzantine ones, so each accusation is a dispute with at least one of those in it. A
//! server in more than t disputes is convicted, and excluded for some rounds. Nothing else excludes a server: a victim
//! proves a wrong dealing to all servers, which then accuse its dealer too.
//!
//! Version 0.1.0 also excluded disjoint pairs of disputes, with which Byzantine servers could remove honest ones. Those
//! rules remain only to replay its blocks.

use std::collections::BTreeMap;

use crate::protocol::keys::Signable;
use crate::protocol::{Round, ServerId, ServerSet};
use serde::{Deserialize, Serialize};

/// The length of a server's first exclusion. Each later one is twice as long.
const FIRST_EXCLUSION_ROUNDS: Round = 16;
const MAX_DOUBLINGS: u32 = 6;
/// The rounds after the end of a server's last exclusion at which its back-off is reset.
const BACKOFF_RESET_ROUNDS: Round = 4096;

/// The rounds after the last committed one at which the next has had a whole round to commit.
const STALL_ROUNDS: Round = 3;

/// A server's statement that it has seen others deviate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accusation {
    pub accuser: ServerId,
    /// The round by the accuser's clock, which bounds replays.
    pub round: Round,
    pub accused: ServerSet,
}

impl Signable for Accusation {
    const DOMAIN: &'static str = "accusation";
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Dispute {
    pub parties: [ServerId; 2],
    pub end_round: Round,
    /// Whether both parties are excluded for this dispute.
    is_matched: bool,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Backoff {
    doubling_count: u32,
    reset_round: Round,
}

/// The open disputes and convictions.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Exclusions {
    /// Oldest first. No party is convicted.
    pub disputes: Vec<Dispute>,
    /// The round at which each conviction ends.
    pub convictions: BTreeMap<ServerId, Round>,
    pub backoffs: BTreeMap<ServerId, Backoff>,
    /// Whether some disjoint pair does not fit beside a round quorum.
    pub has_surplus_pair: bool,
    /// Whether rounds have stalled since `has_surplus_pair` became true.
    pub has_stalled: bool,
    /// The parties of matched disputes that are not excluded, because all their opponents are.
    pub released: ServerSet,
}

impl Exclusions {
    /// Returns the members that take no part in attempts, propose no blocks and hold no keys of new epochs.
    pub(crate) fn get_excluded(&self) -> ServerSet {
        let matched = self.disputes.iter().filter(|dispute| dispute.is_matched);
        let parties = matched.flat_map(|dispute| dispute.parties).filter(|&party| !self.released.contains(party));
        parties.chain(self.convictions.keys().copied()).collect()
    }

    /// Ends the exclusions of version 0.1.0 that are no convictions.
    pub(crate) fn release_pairs(&mut self) {
        self.disputes.iter_mut().for_each(|dispute| dispute.is_matched = false);
        (self.has_surplus_pair, self.has_stalled, self.released) = Default::default();
    }

    fn get_opponents(&self, server: ServerId) -> ServerSet {
        let disputes = self.disputes.iter().filter(|dispute| dispute.parties.contains(&server));
        disputes.flat_map(|dispute| dispute.parties).filter(|&party| party != server).collect()
    }

    /// Returns the servers of `accused` with which an accusation by `accuser` would open a dispute.
    pub(crate) fn find_new_opponents(&self, accuser: ServerId, accused: &ServerSet) -> ServerSet {
        let is_convicted = |server| self.convictions.contains_key(&server);
        let undisputed = accused.difference(&self.get_opponents(accuser));
        undisputed
            .iter()
            .filter(|&server| server != accuser && !is_convicted(server) && !is_convicted(accuser))
            .collect()
    }

    /// Returns whether a block of `round` would record a stall. `committed_round` is that of the latest commit.
    fn is_stall_due(&self, round: Round, committed_round: Round) -> bool {
        self.has_surplus_pair && !self.has_stalled && round >= committed_round.saturating_add(STALL_ROUNDS)
    }

    pub(crate) fn record_stall(&mut self, round: Round, committed_round: Round) {
        self.has_stalled |= self.is_stall_due(round, committed_round);
    }

    fn compute_end_round(&self, server: ServerId, round: Round) -> Round {
        let doubling_count = self.backoffs.get(&server).map_or(0, |backoff| backoff.doubling_count);
        round.saturating_add(FIRST_EXCLUSION_ROUNDS << doubling_count)
    }

    pub(crate) fn add_accusation(&mut self, accusation: &Accusation, round: Round, threshold: usize) {
        let accuser = accusation.accuser;
        let opponents = self.find_new_opponents(accuser, &accusation.accused);
        for opponent in opponents.iter() {
            let end_round = self.compute_end_round(accuser, round).max(self.compute_end_round(opponent, round));
            self.disputes.push(Dispute { parties: [accuser, opponent], end_round, is_matched: false });
        }
        for server in [accuser].into_iter().chain(opponents.iter()) {
            if self.get_opponents(server).len() > threshold {
                self.convictions.insert(server, self.compute_end_round(server, round));
                self.disputes.retain(|dispute| !dispute.parties.contains(&server));
            }
        }
    }

    /// Ends the disputes and convictions that have expired, and lengthens their servers' next exclusions.
    pub(crate) fn remove_expired(&mut self, round: Round) {
        let disputes = self.disputes.extract_if(.., |dispute| dispute.end_round <= round);
        let mut released: ServerSet =
            disputes.filter(|dispute| dispute.is_matched).flat_map(|dispute| dispute.parties).collect();
        self.convictions.retain(|&server, end_round| {
            if *end_round <= round {
                released.insert(server);
            }
            *end_round > round
        });
        for server in released.iter() {
            let backoff = self.backoffs.entry(server).or_default();
            backoff.doubling_count = MAX_DOUBLINGS.min(backoff.doubling_count + 1);
            backoff.reset_round = round.saturating_add(BACKOFF_RESET_ROUNDS);
        }
        self.backoffs.retain(|_, backoff| backoff.reset_round > round);
    }

    /// Recomputes the excluded servers, so that at least `quorum` of `members` remain.
    pub(crate) fn match_disputes(&mut self, members: &ServerSet, quorum: usize) {
        let unconvicted = members.difference(&self.convictions.keys().copied().collect());
        let unmatched = self.match_pairs(&unconvicted, 0);
        self.has_surplus_pair = unmatched.len() < quorum && unmatched != unconvicted;
        self.has_stalled &= self.has_surplus_pair;
        self.released = if self.has_stalled { self.select_released(&unmatched) } else { ServerSet::default() };
        if unmatched.len() + self.released.len() < quorum {
            self.released = ServerSet::default();
            self.match_pairs(&unconvicted, quorum);
        }
    }

    /// Matches disjoint pairs of `candidates`, oldest dispute first, as long as `quorum` remain. Returns those.
    fn match_pairs(&mut self, candidates: &ServerSet, quorum: usize) -> ServerSet {
        let mut remaining = candidates.clone();
        for dispute in &mut self.disputes {
            dispute.is_matched =
                remaining.len() >= quorum + 2 && dispute.parties.iter().all(|&party| remaining.contains(party));
            if dispute.is_matched {
                dispute.parties.into_iter().for_each(|party| remaining.remove(party));
            }
        }
        remaining
    }

    /// Returns matched servers that have no dispute with each other or with `unmatched`. It prefers those with few
    /// disputes, and then accusers, so a released Byzantine server that finds another victim is excluded in turn.
    fn select_released(&self, unmatched: &ServerSet) -> ServerSet {
        let matched = self.disputes.iter().filter(|dispute| dispute.is_matched);
        let parties = matched.flat_map(|dispute| dispute.parties.into_iter().enumerate());
        let mut candidates = Vec::from_iter(parties.map(|(role, party)| (self.get_opponents(party), role, party)));
        candidates.sort_by_key(|(opponents, role, _)| (opponents.len(), *role));
        let mut included = unmatched.clone();
        for (opponents, _, party) in candidates {
            if opponents.intersection(&included).is_empty() {
                included.insert(party);
            }
        }
        included.difference(unmatched)
    }
}
