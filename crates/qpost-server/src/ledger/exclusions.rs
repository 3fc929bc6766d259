//! Accusations between servers, and the exclusions that follow from them.
//!
//! An honest server accuses only Byzantine ones, so each accusation is a dispute with at least one of those in it. A
//! server in more than t disputes is convicted, and excluded for some rounds. Nothing else excludes a server: a victim
//! proves a wrong dealing to all servers, which then accuse its dealer too.

use std::collections::BTreeMap;

use qpost_protocol::keys::Signable;
use qpost_protocol::{Round, ServerId, ServerSet};
use serde::{Deserialize, Serialize};

/// The length of a server's first exclusion. Each later one is twice as long.
const FIRST_EXCLUSION_ROUNDS: Round = 16;
const MAX_DOUBLINGS: u32 = 6;
/// The rounds after the end of a server's last exclusion at which its back-off is reset.
const BACKOFF_RESET_ROUNDS: Round = 4096;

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
pub(super) struct Dispute {
    pub(super) parties: [ServerId; 2],
    pub(super) end_round: Round,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Backoff {
    doubling_count: u32,
    reset_round: Round,
}

/// The open disputes and convictions.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Exclusions {
    /// Oldest first. No party is convicted.
    pub(super) disputes: Vec<Dispute>,
    /// The round at which each conviction ends.
    pub(super) convictions: BTreeMap<ServerId, Round>,
    pub(super) backoffs: BTreeMap<ServerId, Backoff>,
}

impl Exclusions {
    /// Returns the members that take no part in attempts, propose no blocks and hold no keys of new epochs.
    pub fn get_excluded(&self) -> ServerSet {
        self.convictions.keys().copied().collect()
    }

    /// Returns the number of servers that have an open accusation.
    pub fn count_accusers(&self) -> usize {
        ServerSet::from_iter(self.disputes.iter().map(|dispute| dispute.parties[0])).len()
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

    fn compute_end_round(&self, server: ServerId, round: Round) -> Round {
        let doubling_count = self.backoffs.get(&server).map_or(0, |backoff| backoff.doubling_count);
        round.saturating_add(FIRST_EXCLUSION_ROUNDS << doubling_count)
    }

    pub(super) fn add_accusation(&mut self, accusation: &Accusation, round: Round, threshold: usize) {
        let accuser = accusation.accuser;
        let opponents = self.find_new_opponents(accuser, &accusation.accused);
        for opponent in opponents.iter() {
            let end_round = self.compute_end_round(accuser, round).max(self.compute_end_round(opponent, round));
            self.disputes.push(Dispute { parties: [accuser, opponent], end_round });
        }
        for server in [accuser].into_iter().chain(opponents.iter()) {
            if self.get_opponents(server).len() > threshold {
                self.convictions.insert(server, self.compute_end_round(server, round));
                self.disputes.retain(|dispute| !dispute.parties.contains(&server));
            }
        }
    }

    /// Ends the disputes and convictions that have expired, and lengthens the convicted servers' next exclusions.
    pub(super) fn remove_expired(&mut self, round: Round) {
        self.disputes.retain(|dispute| dispute.end_round > round);
        for (server, _) in self.convictions.extract_if(.., |_, end_round| *end_round <= round) {
            let backoff = self.backoffs.entry(server).or_default();
            backoff.doubling_count = MAX_DOUBLINGS.min(backoff.doubling_count + 1);
            backoff.reset_round = round.saturating_add(BACKOFF_RESET_ROUNDS);
        }
        self.backoffs.retain(|_, backoff| backoff.reset_round > round);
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
        exclusions.get_excluded()
    }

    #[test]
    fn only_more_disputes_than_the_threshold_exclude_a_server() {
        let mut exclusions = Exclusions::default();
        let excluded = apply_block(&mut exclusions, 0, &[(1, &[0]), (2, &[0]), (3, &[0]), (4, &[0])]);
        assert!(excluded.is_empty());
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
            apply_block(&mut exclusions, round, &[(0, &[1, 2, 3, 4, 5])]);
            round += expected_rounds;
            assert_eq!(apply_block(&mut exclusions, round - 1, &[(0, &[1]), (1, &[0])]), create_set([0]));
            assert!(exclusions.has_expired_entry(round));
            assert!(apply_block(&mut exclusions, round, &[]).is_empty());
        }
        exclusions.remove_expired(round + BACKOFF_RESET_ROUNDS);
        assert_eq!(exclusions.compute_end_round(ServerId(0), 0), FIRST_EXCLUSION_ROUNDS);
    }

    #[test]
    fn byzantine_servers_exclude_no_honest_server() {
        let (byzantine_servers, mut rng) = (create_set(0..THRESHOLD as u16), qpost_runtime::Rng::seed_from_u64(1));
        let mut exclusions = Exclusions::default();
        for round in 0..20_000 {
            let (byzantine_server, other) = (rng.random_range(0..THRESHOLD as u16), rng.random_range(0..20));
            let (accuser, accused) = if rng.random() { (byzantine_server, other) } else { (other, byzantine_server) };
            let excluded = apply_block(&mut exclusions, 8 * round, &[(accuser, &[accused])]);
            assert!(excluded.is_subset(&byzantine_servers));
        }
    }
}
