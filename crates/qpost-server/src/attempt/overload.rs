//! The timeouts of attempts while messages queue for the servers' links or processors.
//!
//! An expired timeout adds dealers, votes and a retry to the same queues. Longer timeouts let the work finish late instead.

use std::ops::Range;
use std::time::Duration;

use qpost_protocol::Round;
use qpost_protocol::schedule::{LATEST_POLL_START_TIME, Timeouts};
use tokio::time::{Instant, sleep_until};

use super::{Attempt, AttemptDriver};
use crate::transport::Topic;

/// How often failures can double the timeouts.
const MAX_DOUBLING_COUNT: u32 = 2;
/// Polls starve if the latest answered ones precede the current round by more. A lower value delays commits needlessly.
const MAX_POLL_LAG_ROUNDS: Round = 6;
/// Polls are *prompt* if they are answered before this fraction of the next round.
const PROMPT_POLL_TIME: f64 = LATEST_POLL_START_TIME + 0.25;
/// The consecutive rounds of prompt polls that end a pause. The second shows that the replies of the first have left the queues.
const PROMPT_POLL_ROUNDS: Round = 2;

/// A period in which this server starts no attempt of a pipeline by itself.
#[derive(Clone, Copy)]
pub(super) struct Pause {
    pub end: Instant,
    /// The round whose polls were due at its start.
    pub first_poll_round: Round,
    /// Whether the announced links caused it. Unlike an overload, they slow the next session too.
    pub has_slow_links: bool,
}

impl Attempt<'_> {
    /// Returns whether the servers can repeat the session's work within the round, without delaying any other.
    pub fn has_spare_capacity(&self) -> bool {
        !self.context.mesh.is_overloaded() && self.get_transfer_time() <= self.context.timeouts.step
    }

    /// Returns whether this server answered the polls of the previous round promptly.
    pub fn follows_prompt_polls(&self) -> bool {
        self.driver.history.prompt_poll_rounds.borrow().end == self.id.round
    }
}

impl AttemptDriver {
    /// Returns whether an overload leaves no time between two shuffles.
    pub fn is_saturated(&self) -> bool {
        self.context.mesh.is_overloaded() && self.has_long_shuffle()
    }

    /// Returns whether the latest shuffle has taken over a round.
    pub fn has_long_shuffle(&self) -> bool {
        *self.history.has_long_shuffle.lock()
    }

    /// Waits until the pause has expired, or prompt polls show that its overload has ended.
    pub(super) async fn wait_for_pause_end(&self) {
        let Some(pause) = *self.pause.lock() else { return };
        let mut prompt_rounds = self.history.prompt_poll_rounds.subscribe();
        let has_recovered =
            |rounds: &Range<Round>| rounds.end >= rounds.start.max(pause.first_poll_round) + PROMPT_POLL_ROUNDS;
        tokio::select! {
            biased;
            () = sleep_until(pause.end) => {}
            _ = prompt_rounds.wait_for(has_recovered), if !pause.has_slow_links => {}
        }
    }

    /// Records that this server has answered polls of `round`, if that is prompt.
    pub fn record_prompt_polls(&self, round: Round) {
        if !self.context.has_round_time_passed(round + 1, PROMPT_POLL_TIME) {
            self.history.prompt_poll_rounds.send_modify(|rounds| {
                let is_consecutive = (rounds.start..=rounds.end).contains(&round);
                *rounds = if is_consecutive { rounds.start } else { round }..round + 1;
            });
        }
    }

    /// Returns the timeouts of an attempt that starts now.
    pub(super) fn select_timeouts(&self) -> Timeouts {
        let timeouts = self.context.timeouts;
        if !self.context.mesh.is_overloaded() {
            return timeouts;
        }
        let factor = self.context.mesh.get_timeout_factor() << *self.doubling_count.lock();
        Timeouts {
            // Each tick with a new dealing sends the leader a further report.
            tick: self.context.mesh.get_timeout_factor() * timeouts.tick,
            straggler: factor * timeouts.straggler,
            overdue: factor * timeouts.overdue,
            pieces: factor * timeouts.pieces,
            step: factor * timeouts.step,
            leader: factor * timeouts.leader,
            exchange: factor * timeouts.exchange,
            announcement: factor * timeouts.announcement,
            // Clients do not wait for later replies.
            attempt: if self.topic == Topic::Poll { timeouts.attempt } else { factor / 2 * timeouts.attempt },
            ..timeouts
        }
    }

    /// Adapts the timeouts after an attempt that had a manifest and lasted `duration`.
    pub(super) fn adapt_timeouts(&self, duration: Duration, has_failed: bool) {
        let count = &mut *self.doubling_count.lock();
        if !has_failed && duration < self.context.parameters.get_round_duration() {
            *count = 0;
        } else if has_failed && self.is_competing_with_polls() {
            *count = (*count + 1).min(MAX_DOUBLING_COUNT);
        }
    }

    /// Returns whether this pipeline competes with the polls for an overloaded mesh. Unlike them, it can finish later.
    fn is_competing_with_polls(&self) -> bool {
        self.topic != Topic::Poll && self.context.mesh.is_overloaded()
    }

    /// Returns whether this pipeline competes with the polls, and this server has answered none of the latest rounds in time.
    pub(super) fn is_starving_polls(&self) -> bool {
        let answered_round = self.history.answered_poll_round.lock().unwrap_or(0);
        self.is_competing_with_polls() && self.context.get_round().saturating_sub(answered_round) > MAX_POLL_LAG_ROUNDS
    }
}
