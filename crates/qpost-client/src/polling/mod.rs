//! The choice of each round's polls. Nothing here does I/O.
//!
//! Windows and retries depend only on public state and on which replies arrived intact. The
//! [`Mailbox`] decides only the secret rows and the uniformly distributed names of columns.

mod columns;
mod gap;
mod mailbox;
#[cfg(test)]
pub mod search_tests;
#[cfg(test)]
mod tests;
mod windows;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use qpost_protocol::Round;
use qpost_protocol::index::get_index_row;
use qpost_protocol::parameters::{FETCH_CELLS, Parameters};
use qpost_protocol::poll::{PollTarget, Window};
use qpost_runtime::Rng;
use rand::RngExt;
use serde::{Deserialize, Serialize};

pub use columns::CellAddress;
use columns::{Slot, plan_polls};
pub use mailbox::{Mailbox, MailboxReading};
pub use windows::{Extent, MAX_STATUS_AGE_ROUNDS};
use windows::{WindowSchedule, find_routine_window};

/// The number of times that one poll is sent, real or dummy.
const MAX_POLL_ATTEMPTS: u8 = 8;
/// The same in a routine sweep. An old window that too few servers hold must not take the rounds of new mail.
const MAX_SWEEP_ATTEMPTS: u8 = 2;
/// A reply counts as missing if it has not arrived when the fetch this many rounds later is built.
const REPLY_TIMEOUT_ROUNDS: u64 = 2;
/// The number of rows among which a dummy poll chooses.
const DUMMY_ROWS: u64 = 16;
/// The backlog at which the snapshot stops advancing, which bounds the size of the stored mailbox.
const MAX_PENDING_CELLS: usize = 1 << 16;

/// What a poll that is not a dummy has read.
pub enum PolledItem {
    Cell(CellAddress),
    /// The number of an index page, and the column.
    Page(u64, usize),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Poll {
    slot: Slot,
    /// The index page that the latest attempt read in place of a dummy.
    page: Option<u64>,
    remaining_attempts: u8,
}

#[derive(Serialize, Deserialize)]
struct Fetch {
    window: Window,
    /// The end of the window's rows at the first attempt, which is public.
    end_row: u64,
    polls: Vec<Poll>,
}

/// The next polls of one window.
#[derive(Default, Serialize, Deserialize)]
struct Plan {
    /// The end of the rows of its batches. It does not depend on their columns.
    end_row: u64,
    slots: VecDeque<Slot>,
}

impl Plan {
    fn append_slots(&mut self, slots: impl IntoIterator<Item = Slot>, end_row: u64) {
        self.slots.extend(slots);
        self.end_row = self.end_row.max(end_row);
    }
}

/// The polls that are planned, unanswered or due for a retry.
#[derive(Default, Serialize, Deserialize)]
pub struct Poller {
    schedule: WindowSchedule,
    plans: BTreeMap<Window, Plan>,
    unanswered: BTreeMap<Round, Fetch>,
    retries: VecDeque<Fetch>,
}

impl Poller {
    /// Records the rows that the entry committee reported in `round`.
    pub fn record_status(&mut self, round: Round, extent: Extent, parameters: &Parameters) {
        self.schedule.record_status(round, extent, parameters);
    }

    /// Returns the targets and secret rows of the polls of `round`, sorted by column.
    pub fn choose_polls(
        &mut self,
        round: Round,
        mailbox: &mut Mailbox,
        parameters: &Parameters,
        rng: &mut Rng,
    ) -> Vec<(PollTarget, u64)> {
        let column_count = parameters.column_count;
        let is_overdue = |fetch_round: &Round, _: &mut Fetch| fetch_round.abs_diff(round) >= REPLY_TIMEOUT_ROUNDS;
        for (_, fetch) in self.unanswered.extract_if(.., is_overdue).collect::<Vec<_>>() {
            self.schedule_retry(fetch, mailbox);
        }
        let Some(extent) = self.schedule.get_extent(round) else {
            // No row is known to be stored, so the polls are dummies whose failure means nothing.
            let polls = add_dummies(Vec::new(), 0, column_count, rng);
            return polls
                .iter()
                .map(|poll| (PollTarget { window: Window::Recent, column: poll.slot.column }, 0))
                .collect();
        };
        mailbox.expire_rows(extent.first_row, round, parameters.retention_rounds);
        mailbox.close_gaps(column_count);
        self.update_windows(extent, mailbox);

        let Fetch { window, end_row, mut polls } = match self.retries.pop_front() {
            Some(fetch) => Fetch { polls: add_dummies(fetch.polls, MAX_POLL_ATTEMPTS, column_count, rng), ..fetch },
            None => self.take_planned_fetch(round, extent, mailbox, column_count, rng),
        };
        let (dummy_rows, real_rows) = (get_dummy_rows(extent, window, mailbox), get_real_rows(extent, window, mailbox));
        let mut targets = Vec::new();
        for Poll { slot, page, remaining_attempts } in &mut polls {
            if slot.row.is_some_and(|row| !real_rows.contains(&row) || !mailbox.is_pending((row, slot.column))) {
                mailbox.record_unanswered_poll(*slot);
                slot.row = None;
            }
            slot.row = slot.row.or(mailbox.find_suspended_row(slot.column, real_rows.clone()));
            *page = slot.row.is_none().then(|| mailbox.find_index_page(slot.column, &real_rows)).flatten();
            *remaining_attempts = remaining_attempts.saturating_sub(1);
            let dummy_row = rng.random_range(dummy_rows.clone());
            targets.push((
                PollTarget { window, column: slot.column },
                slot.row.or(page.map(get_index_row)).unwrap_or(dummy_row),
            ));
        }
        self.unanswered.insert(round, Fetch { window, end_row, polls });
        targets
    }

    /// Moves each plan and retry whose rows have left the recent window to their archive window, and removes those
    /// whose rows have expired. Otherwise they would be sent as dummies, and their cells would wait for a dummy's column.
    fn update_windows(&mut self, extent: Extent, mailbox: &mut Mailbox) {
        for (window, Plan { end_row, slots }) in std::mem::take(&mut self.plans) {
            match extent.find_current_window(window, end_row).filter(|_| !slots.is_empty()) {
                Some(window) => self.plans.entry(window).or_default().append_slots(slots, end_row),
                None => slots.into_iter().for_each(|slot| mailbox.record_unanswered_poll(slot)),
            }
        }
        for fetch in std::mem::take(&mut self.retries) {
            match extent.find_current_window(fetch.window, fetch.end_row) {
                Some(window) => self.retries.push_back(Fetch { window, ..fetch }),
                None => fetch.polls.iter().for_each(|poll| mailbox.record_unanswered_poll(poll.slot)),
            }
        }
    }

    fn take_planned_fetch(
        &mut self,
        round: Round,
        extent: Extent,
        mailbox: &mut Mailbox,
        column_count: usize,
        rng: &mut Rng,
    ) -> Fetch {
        let (window, remaining_attempts) = match find_routine_window(round, extent) {
            Some(window) => (window, MAX_SWEEP_ATTEMPTS),
            None => (self.schedule.choose_window(extent), MAX_POLL_ATTEMPTS),
        };
        let plan = self.plans.entry(window).or_default();
        while plan.slots.len() < FETCH_CELLS {
            let batch = mailbox.take_batch(get_real_rows(extent, window, mailbox), column_count);
            let Some(&(last_row, _)) = batch.last() else { break };
            plan.append_slots(plan_polls(batch, column_count, rng), last_row + 1);
        }
        let slots = plan.slots.drain(..plan.slots.len().min(FETCH_CELLS));
        let polls = slots.map(|slot| Poll { slot, page: None, remaining_attempts }).collect();
        let end_row = extent.get_rows(window).end;
        Fetch { window, end_row, polls: add_dummies(polls, remaining_attempts, column_count, rng) }
    }

    /// Returns whether the polls of `round` named stored rows, and still wait for their reply.
    pub fn is_unanswered(&self, round: Round) -> bool {
        self.unanswered.contains_key(&round)
    }

    /// Records the reply to the polls of `round`. `bodies` has, for each poll, the body if its
    /// checksum matched. Returns the bodies of the real polls.
    pub fn record_reply<Body>(
        &mut self,
        round: Round,
        bodies: Vec<Option<Body>>,
        mailbox: &mut Mailbox,
    ) -> Vec<(PolledItem, Body)> {
        let Some(mut fetch) = self.unanswered.remove(&round) else { return Vec::new() };
        let (mut bodies, mut items) = (bodies.into_iter(), Vec::new());
        fetch.polls.retain(|Poll { slot, page, .. }| {
            let Some(body) = bodies.next().flatten() else { return true };
            let cell = slot.row.map(|row| PolledItem::Cell((row, slot.column)));
            items.extend(cell.or(page.map(|page| PolledItem::Page(page, slot.column))).map(|item| (item, body)));
            false
        });
        self.schedule_retry(fetch, mailbox);
        items
    }

    fn schedule_retry(&mut self, mut fetch: Fetch, mailbox: &mut Mailbox) {
        for Poll { slot, .. } in fetch.polls.extract_if(.., |poll| poll.remaining_attempts == 0) {
            mailbox.record_unanswered_poll(slot);
        }
        if !fetch.polls.is_empty() {
            self.retries.push_back(fetch);
        }
    }
}

/// Returns the rows that a real poll of `window` may name. The mailbox can be newer than `extent`.
fn get_real_rows(extent: Extent, window: Window, mailbox: &Mailbox) -> Range<u64> {
    Extent { row_count: extent.row_count.max(mailbox.get_version()), ..extent }.get_rows(window)
}

/// Returns the rows that a dummy poll of `window` may name.
///
/// An entry committee that overstates `extent` could make dummies fail while real polls succeed, and
/// tell them apart by the retries. Dummies thus keep to the newest rows that the mailbox has confirmed.
/// If the window has no such row, it has no real poll either.
fn get_dummy_rows(extent: Extent, window: Window, mailbox: &Mailbox) -> Range<u64> {
    let real_rows = get_real_rows(extent, window, mailbox);
    let end = real_rows.end.min(mailbox.get_version());
    if real_rows.start < end {
        real_rows.start.max(end.saturating_sub(DUMMY_ROWS))..end
    } else {
        extent.get_rows(window)
    }
}

/// Adds dummies on random columns until there are [`FETCH_CELLS`] polls, and sorts by column.
fn add_dummies(mut polls: Vec<Poll>, remaining_attempts: u8, column_count: usize, rng: &mut Rng) -> Vec<Poll> {
    while polls.len() < FETCH_CELLS {
        let column = rng.random_range(0..column_count);
        polls.push(Poll { slot: Slot { column, row: None }, page: None, remaining_attempts });
    }
    polls.sort_by_key(|poll| poll.slot.column);
    polls
}
