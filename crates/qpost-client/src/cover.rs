//! The schedule of cover cells, which keeps receipts out of the public row count.
//!
//! Servers discard a dummy and publish every other cell, so the row count shows roughly how many cells
//! were not dummies. A cover cell is published, and is addressed to its own sender. A stand-alone receipt
//! replaces a cover cell, and thus leaves the count unchanged.

use qpost_protocol::Round;
use qpost_protocol::keys::IdentitySeed;
use qpost_protocol::parameters::Parameters;

/// Receipts exceed the cover rate only if their backlog would outlast `retention_rounds` divided by this.
const BACKLOG_RETENTION_DIVISOR: f64 = 8.0;

/// Returns the probability of a cover cell in an idle round. If all `client_count` clients are online and
/// idle, their cover cells fill half of a row on average.
pub fn get_cover_probability(column_count: usize, client_count: usize) -> f64 {
    (column_count as f64 / (2.0 * client_count.max(1) as f64)).min(1.0)
}

/// What a client submits in one round if it has no fragment or session request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum IdleRound {
    /// Receipts if any are due, and a cover cell otherwise.
    Cover,
    /// A dummy, unless receipts are due to more than `max_receipt_backlog` peers.
    Dummy { max_receipt_backlog: usize },
}

impl IdleRound {
    /// Derives the choice for `round` with a PRF of `seed`. It depends on no message.
    pub fn derive_choice(seed: &IdentitySeed, round: Round, parameters: &Parameters, client_count: usize) -> Self {
        let secret = seed.0.derive_secret("cover schedule", &round);
        let bits = u32::from_le_bytes(std::array::from_fn(|index| secret.expose_bytes()[index]));
        let sample = f64::from(bits) / (f64::from(u32::MAX) + 1.0);
        if sample < get_cover_probability(parameters.column_count, client_count) {
            return Self::Cover;
        }
        // A backlog of n peers gets a receipt with probability n / drain_rounds if that exceeds the cover rate.
        let drain_rounds = parameters.retention_rounds as f64 / BACKLOG_RETENTION_DIVISOR;
        Self::Dummy { max_receipt_backlog: (sample * drain_rounds) as usize }
    }

    /// Returns the number of peers with due receipts above which this round carries receipts.
    pub fn get_max_receipt_backlog(self) -> usize {
        match self {
            Self::Cover => 0,
            Self::Dummy { max_receipt_backlog } => max_receipt_backlog,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use qpost_protocol::keys::Secret;

    use super::*;

    const CLIENT_COUNT: usize = 5000;

    /// Iterates over the choices of one retention period, at 256 columns and rounds of 60 s.
    fn iter_choices(seed_byte: u8) -> impl Iterator<Item = IdleRound> {
        let parameters = Parameters::derive_defaults(500, CLIENT_COUNT, Duration::from_secs(60), 0);
        let seed = IdentitySeed(Secret::from_bytes([seed_byte; 32]));
        (0..parameters.retention_rounds)
            .map(move |round| IdleRound::derive_choice(&seed, round, &parameters, CLIENT_COUNT))
    }

    #[test]
    fn cover_rounds_have_the_expected_rate_and_are_independent_between_clients() {
        let cover_count = iter_choices(1).filter(|&choice| choice == IdleRound::Cover).count();
        let pairs = iter_choices(1).zip(iter_choices(2));
        let common_count = pairs.filter(|&pair| pair == (IdleRound::Cover, IdleRound::Cover)).count();
        // The means are 1,106 and 28, and the bounds are 4 standard deviations.
        assert!(cover_count.abs_diff(1106) < 132, "cover_count is {cover_count}");
        assert!(common_count.abs_diff(28) < 22, "common_count is {common_count}");
    }

    #[test]
    fn backlog_of_138_peers_uses_only_cover_rounds() {
        assert!(iter_choices(1).all(|choice| choice == IdleRound::Cover || choice.get_max_receipt_backlog() >= 138));
    }

    #[test]
    fn backlog_to_every_client_drains_within_the_retention_period() {
        let send_receipt =
            |backlog: usize, choice: IdleRound| backlog - usize::from(backlog > choice.get_max_receipt_backlog());
        assert_eq!(iter_choices(1).fold(CLIENT_COUNT, send_receipt), 0);
    }
}
