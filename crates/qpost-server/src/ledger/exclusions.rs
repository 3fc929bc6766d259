//! Accusations between servers, and the exclusions that follow from them.
//!
//! An honest server accuses only Byzantine ones, so each accusation is a dispute with at least one of those in it. A
//! server in more than t disputes is convicted, and excluded for some rounds. Nothing else excludes a server: a victim
//! proves a wrong dealing to all servers, which then accuse its dealer too.
//!
//! Version 0.1.0 also excluded disjoint pairs of disputes, with which Byzantine servers could remove honest ones. Those
//! rules remain only to replay its blocks.

use std::collections::BTreeMap;

use qpost_protocol::keys::Signable;
use qpost_protocol::{Round, ServerId, ServerSet};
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
struct Dispute {
    parties: [ServerId; 2],
    end_round: Round,
    /// Whether both parties are excluded for this dispute.
    is_matched: bool,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Backoff {
    doubling_count: u32,
    reset_round: Round,
}

/// The open disputes and convictions.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Exclusions {
    /// Oldest first. No party is convicted.
    disputes: Vec<Dispute>,
    /// The round at which each conviction ends.
    convictions: BTreeMap<ServerId, Round>,
    backoffs: BTreeMap<ServerId, Backoff>,
    /// Whether some disjoint pair does not fit beside a round quorum.
    has_surplus_pair: bool,
    /// Whether rounds have stalled since `has_surplus_pair` became true.
    has_stalled: bool,
    /// The parties of matched disputes that are not excluded, because all their opponents are.
    released: ServerSet,
}

impl Exclusions {
    /// Returns the members that take no part in attempts, propose no blocks and hold no keys of new epochs.
    pub fn get_excluded(&self) -> ServerSet {
        let matched = self.disputes.iter().filter(|dispute| dispute.is_matched);
        let parties = matched.flat_map(|dispute| dispute.parties).filter(|&party| !self.released.contains(party));
        parties.chain(self.convictions.keys().copied()).collect()
    }

    /// Returns the number of servers that have an open accusation.
    pub fn count_accusers(&self) -> usize {
        ServerSet::from_iter(self.disputes.iter().map(|dispute| dispute.parties[0])).len()
    }

    /// Ends the exclusions of version 0.1.0 that are no convictions.
    pub(super) fn release_pairs(&mut self) {
        self.disputes.iter_mut().for_each(|dispute| dispute.is_matched = false);
        (self.has_surplus_pair, self.has_stalled, self.released) = Default::default();
    }

    fn get_opponents(&self, server: ServerId) -> ServerSet {
        let disputes = self.disputes.iter().filter(|dispute| dispute.parties.contains(&server));
        disputes.flat_map(|dispute| dispute.parties).filter(|&party| party != server).collect()
    }

    /// Returns the servers of `accused` with which an accusation by `accuser` would open a dispute.
    pub fn find_new_opponents(&self, accuser: ServerId, accused: &ServerSet) -> ServerSet {
        let is_convicted = |server| self.convictions.contains_key(&server);
        let undisputed = accused.difference(&self.get_opponents(accuser));
        undisputed
            .iter()
            .filter(|&server| server != accuser && !is_convicted(server) && !is_convicted(accuser))
            .collect()
    }

    /// Returns whether a dispute or a conviction ends at or before `round`.
    pub fn has_expired_entry(&self, round: Round) -> bool {
        let dispute_ends = self.disputes.iter().map(|dispute| &dispute.end_round);
        dispute_ends.chain(self.convictions.values()).any(|&end_round| end_round <= round)
    }

    /// Returns whether a block of `round` would record a stall. `committed_round` is that of the latest commit.
    fn is_stall_due(&self, round: Round, committed_round: Round) -> bool {
        self.has_surplus_pair && !self.has_stalled && round >= committed_round.saturating_add(STALL_ROUNDS)
    }

    pub(super) fn record_stall(&mut self, round: Round, committed_round: Round) {
        self.has_stalled |= self.is_stall_due(round, committed_round);
    }

    fn compute_end_round(&self, server: ServerId, round: Round) -> Round {
        let doubling_count = self.backoffs.get(&server).map_or(0, |backoff| backoff.doubling_count);
        round.saturating_add(FIRST_EXCLUSION_ROUNDS << doubling_count)
    }

    pub(super) fn add_accusation(&mut self, accusation: &Accusation, round: Round, threshold: usize) {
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
    pub(super) fn remove_expired(&mut self, round: Round) {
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
    pub(super) fn match_disputes(&mut self, members: &ServerSet, quorum: usize) {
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

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    const THRESHOLD: usize = 4;

    fn create_set(ids: impl IntoIterator<Item = u16>) -> ServerSet {
        ids.into_iter().map(ServerId).collect()
    }

    /// Applies a block of `round` among 20 members, and returns the excluded ones.
    fn apply_block(exclusions: &mut Exclusions, round: Round, accusations: &[(u16, &[u16])]) -> ServerSet {
        exclusions.remove_expired(round);
        for &(accuser, accused) in accusations {
            let accusation = Accusation { accuser: ServerId(accuser), round, accused: create_set(accused.to_vec()) };
            exclusions.add_accusation(&accusation, round, THRESHOLD);
        }
        exclusions.match_disputes(&create_set(0..20), 14);
        exclusions.get_excluded()
    }

    #[test]
    fn conviction_releases_the_accusers() {
        let mut exclusions = Exclusions::default();
        let excluded = apply_block(&mut exclusions, 0, &[(1, &[0]), (2, &[0]), (3, &[0]), (4, &[0])]);
        assert_eq!(excluded, create_set([0, 1]));
        assert_eq!(apply_block(&mut exclusions, 1, &[(5, &[0])]), create_set([0]));
        assert_eq!(apply_block(&mut exclusions, 2, &[(0, &[6])]), create_set([0]));
    }

    #[test]
    fn server_that_accuses_more_than_the_threshold_convicts_itself() {
        assert_eq!(apply_block(&mut Exclusions::default(), 0, &[(0, &[1, 2, 3, 4, 5])]), create_set([0]));
    }

    #[test]
    fn exclusions_expire_and_double_up_to_the_limit() {
        let (mut exclusions, mut round) = (Exclusions::default(), 0);
        for expected_rounds in [16, 32, 64, 128, 256, 512, 1024, 1024] {
            apply_block(&mut exclusions, round, &[(0, &[1])]);
            round += expected_rounds;
            assert_eq!(apply_block(&mut exclusions, round - 1, &[(0, &[1]), (1, &[0])]), create_set([0, 1]));
            assert!(exclusions.has_expired_entry(round));
            assert!(apply_block(&mut exclusions, round, &[]).is_empty());
        }
        exclusions.remove_expired(round + BACKOFF_RESET_ROUNDS);
        assert_eq!(exclusions.compute_end_round(ServerId(0), 0), FIRST_EXCLUSION_ROUNDS);
    }

    #[test]
    fn byzantine_servers_lose_as_many_servers_as_they_frame_and_a_quorum_remains() {
        let (byzantine_servers, mut rng) = (create_set(0..THRESHOLD as u16), qpost_runtime::Rng::seed_from_u64(1));
        let mut exclusions = Exclusions::default();
        for round in 0..20_000 {
            let (byzantine_server, other) = (rng.random_range(0..THRESHOLD as u16), rng.random_range(0..20));
            let (accuser, accused) = if rng.random() { (byzantine_server, other) } else { (other, byzantine_server) };
            let excluded = apply_block(&mut exclusions, 8 * round, &[(accuser, &[accused])]);
            assert!(excluded.difference(&byzantine_servers).len() <= excluded.intersection(&byzantine_servers).len());
            assert!(excluded.len() <= 6 && exclusions.convictions.keys().all(|&id| byzantine_servers.contains(id)));
        }
    }

    #[test]
    fn stall_with_too_many_pairs_excludes_one_party_of_each_until_they_fit() {
        let mut exclusions = Exclusions::default();
        apply_block(&mut exclusions, 0, &[(10, &[0])]);
        apply_block(&mut exclusions, 1, &[(11, &[1]), (12, &[2])]);
        assert!(!exclusions.is_stall_due(100, 0));
        let excluded = apply_block(&mut exclusions, 1, &[(3, &[13])]);
        assert_eq!(excluded, create_set([0, 1, 2, 10, 11, 12]));
        assert!(!exclusions.is_stall_due(2, 0));
        exclusions.record_stall(3, 0);
        assert_eq!(apply_block(&mut exclusions, 3, &[]), create_set([0, 1, 2, 13]));
        assert!(!exclusions.is_stall_due(100, 0));
        assert_eq!(apply_block(&mut exclusions, 4, &[(14, &[3])]), create_set([0, 1, 2, 3]));
        assert_eq!(apply_block(&mut exclusions, 16, &[]), create_set([1, 2, 3, 11, 12, 13]));
    }
}
