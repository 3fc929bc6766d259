//! When a delivered message that has no receipt is resent.
//!
//! A recipient may not read all of a burst. If its senders had equal timeouts, their resends would form the same burst.

use qpost_protocol::ClientId;
use qpost_protocol::keys::IdentitySeed;

/// Jitter shortens no timeout below this, because a receipt can take as long.
const MIN_TIMEOUT_ROUNDS: u64 = 128;

/// The timeouts of one pair. All of its messages share them, so their resends keep their order and share cells.
#[derive(Clone, Copy, Default)]
pub struct ResendTimeouts {
    retention_rounds: u64,
    /// Uniformly random, up to half of `retention_rounds`.
    jitter_rounds: u64,
}

impl ResendTimeouts {
    /// Returns the timeouts of the client with `seed` for `peer`.
    pub fn derive_for_peer(seed: &IdentitySeed, peer: ClientId, retention_rounds: u64) -> Self {
        let secret = seed.0.derive_secret("resend jitter", &peer);
        let fraction = u64::from_le_bytes(std::array::from_fn(|index| secret.expose_bytes()[index]));
        let max_jitter_rounds = retention_rounds - Self::get_min_timeout_rounds(retention_rounds);
        // Unlike a remainder, this product changes little when the estimate of `retention_rounds` does.
        Self { retention_rounds, jitter_rounds: ((u128::from(fraction) * u128::from(max_jitter_rounds)) >> 64) as u64 }
    }

    /// Returns the shortest timeout of any pair.
    pub fn get_min_timeout_rounds(retention_rounds: u64) -> u64 {
        retention_rounds.div_ceil(2).max(MIN_TIMEOUT_ROUNDS).min(retention_rounds)
    }

    /// Returns the timeout of a message after `timeout_count` earlier ones. The first three span at least three retention
    /// periods. Later ones double, so the resends of any set of messages fall below the rate of any recipient.
    pub(super) fn get_timeout_rounds(self, timeout_count: u8) -> u64 {
        let long_timeout_rounds = self.retention_rounds.saturating_add(2 * self.jitter_rounds);
        match timeout_count {
            0 => self.retention_rounds - self.jitter_rounds,
            1 => long_timeout_rounds,
            2 => self.retention_rounds,
            _ => long_timeout_rounds.saturating_mul(2u64.saturating_pow(u32::from(timeout_count) - 2)),
        }
    }
}
