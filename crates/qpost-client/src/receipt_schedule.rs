//! The rounds in which a client may send a cell that its user did not write: receipts or a session request.
//!
//! Such a cell shows its recipient that the sender was online, and how far it has read. The rounds are therefore
//! sparse and secret. See journal/receipts.md.

use qpost_protocol::Round;
use qpost_protocol::keys::IdentitySeed;

/// The mean number of clients that have a slot in one round, in a network of up to 320 clients.
const SLOTS_PER_ROUND: f64 = 8.0;
const MIN_SLOT_PROBABILITY: f64 = 1.0 / 40.0;
/// Receipts exceed the rate of slots only if their backlog would outlast `retention_rounds` divided by this.
const BACKLOG_RETENTION_DIVISOR: f64 = 8.0;

/// Returns the number of due receipts and session requests above which an idle cell of `round` carries one of them.
///
/// It is a PRF of `seed`, and depends on no message. A round for which it is 0 is a *slot*.
pub fn derive_max_backlog(seed: &IdentitySeed, round: Round, retention_rounds: u64, client_count: usize) -> usize {
    let secret = seed.0.derive_secret("cover schedule", &round);
    let bits = u32::from_le_bytes(std::array::from_fn(|index| secret.expose_bytes()[index]));
    let sample = f64::from(bits) / (f64::from(u32::MAX) + 1.0);
    if sample < (SLOTS_PER_ROUND / client_count.max(1) as f64).max(MIN_SLOT_PROBABILITY) {
        return 0;
    }
    // A backlog of n gets a cell with probability n / drain_rounds if that exceeds the rate of slots.
    let drain_rounds = retention_rounds as f64 / BACKLOG_RETENTION_DIVISOR;
    (sample * drain_rounds) as usize
}

#[cfg(test)]
mod tests {
    use qpost_protocol::keys::Secret;

    use super::*;

    const CLIENT_COUNT: usize = 5000;
    const RETENTION_ROUNDS: u64 = 43_200;

    fn iter_max_backlogs(seed_byte: u8) -> impl Iterator<Item = usize> {
        let seed = IdentitySeed(Secret::from_bytes([seed_byte; 32]));
        (0..RETENTION_ROUNDS).map(move |round| derive_max_backlog(&seed, round, RETENTION_ROUNDS, CLIENT_COUNT))
    }

    #[test]
    fn slots_have_the_expected_rate_and_are_independent_between_clients() {
        let slot_count = iter_max_backlogs(1).filter(|&backlog| backlog == 0).count();
        let common_count = iter_max_backlogs(1).zip(iter_max_backlogs(2)).filter(|&pair| pair == (0, 0)).count();
        // The means are 1,080 and 27, and the bounds are 4 standard deviations.
        assert!(slot_count.abs_diff(1080) < 130, "slot_count is {slot_count}");
        assert!(common_count.abs_diff(27) < 21, "common_count is {common_count}");
    }

    #[test]
    fn backlog_of_135_peers_uses_only_slots() {
        assert!(iter_max_backlogs(1).all(|backlog| backlog == 0 || backlog >= 135));
    }

    #[test]
    fn backlog_to_every_client_drains_within_the_retention_period() {
        let send_receipt = |backlog: usize, max_backlog| backlog - usize::from(backlog > max_backlog);
        assert_eq!(iter_max_backlogs(1).fold(CLIENT_COUNT, send_receipt), 0);
    }
}
