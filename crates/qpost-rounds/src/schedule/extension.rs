//! When a window is [extended](qpost_protocol::window::Substitution::Extension), because an outage has cost over a pass.
//!
//! Rows age with every commit, so the mail of an outage leaves level 0 with too few scans, while its backlog needs more than usual.
//! `journal/extended-windows.md` has the runs behind each constant.

use qpost_protocol::Round;
use qpost_protocol::window::PASS_ROUNDS;

/// The rounds since the latest successful fetch from which lost ones are an outage. Gateways that drop replies rarely cause as many.
const MIN_OUTAGE_ROUNDS: u64 = 5;
/// The successful fetches after an outage that are extended.
pub const EXTENDED_FETCHES: u32 = 8;
/// The ordinary fetches that repay one extended fetch. Gateways that drop replies thus take few scans from the middle levels.
const FETCH_COST: u32 = 15;
/// The debt that allows no further extended fetch.
const MAX_DEBT: u32 = 2 * EXTENDED_FETCHES * FETCH_COST;

#[derive(Clone, Default)]
pub struct Extension {
    /// The round of the session's latest successful fetch, or of its first fetch.
    success_round: Round,
    /// The successful fetches until the latest outage is made up for.
    remaining_count: u32,
    /// [`FETCH_COST`] for each answered extended fetch and each loss that is no outage, less 1 for each other answered fetch.
    debt: u32,
}

impl Extension {
    /// Starts a session in `round`. The rows of an absence lag instead.
    pub fn start_session(&mut self, round: Round) {
        (self.success_round, self.remaining_count) = (round, 0);
    }

    /// Records that the fetch of `round` has polls.
    pub fn record_fetch(&mut self, round: Round) {
        if round.saturating_sub(self.success_round) >= MIN_OUTAGE_ROUNDS {
            self.remaining_count = EXTENDED_FETCHES;
        }
    }

    /// Returns the next fetches with polls that may be extended, if each succeeds.
    pub fn count_due_fetches(&self) -> u32 {
        self.remaining_count.min((MAX_DEBT - self.debt) / FETCH_COST)
    }

    /// Records a reply with cells to the fetch of `round`.
    pub fn record_reply(&mut self, round: Round, is_extended: bool, is_lost: bool) {
        // A mailbox that keeps losing fetches needs its middle levels, and would have outages by chance.
        let follows_loss = (PASS_ROUNDS + 1..MIN_OUTAGE_ROUNDS).contains(&round.saturating_sub(self.success_round));
        let is_charged = is_extended || (follows_loss && !is_lost);
        self.debt = if is_charged { MAX_DEBT.min(self.debt + FETCH_COST) } else { self.debt.saturating_sub(1) };
        if !is_lost {
            self.success_round = self.success_round.max(round);
            self.remaining_count = self.remaining_count.saturating_sub(1);
        }
    }
}
