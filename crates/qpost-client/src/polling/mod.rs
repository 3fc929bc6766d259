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
pub use windows::Extent;
use windows::WindowSchedule;

/// The number of times that one poll is sent, real or dummy.
const MAX_POLL_ATTEMPTS: u8 = 8;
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
    attempt_count: u8,
}

#[derive(Serialize, Deserialize)]
struct Fetch {
    window: Window,
    polls: Vec<Poll>,
}

/// The polls that are planned, unanswered or due for a retry.
#[derive(Default, Serialize, Deserialize)]
pub struct Poller {
    schedule: WindowSchedule,
    plans: BTreeMap<Window, VecDeque<Slot>>,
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
            let polls = add_dummies(Vec::new(), column_count, rng);
            return polls
                .iter()
                .map(|poll| (PollTarget { window: Window::Recent, column: poll.slot.column }, 0))
                .collect();
        };
        mailbox.expire_rows(extent.first_row, round, parameters.retention_rounds);
        mailbox.close_gaps(column_count);
        self.cancel_empty_windows(extent, mailbox);

        let Fetch { window, polls } =
            self.retries.pop_front().unwrap_or_else(|| self.take_planned_fetch(extent, mailbox, column_count, rng));
        let mut polls = add_dummies(polls, column_count, rng);
        let (dummy_rows, real_rows) = (get_dummy_rows(extent, window, mailbox), get_real_rows(extent, window, mailbox));
        let mut targets = Vec::new();
        for Poll { slot, page, attempt_count } in &mut polls {
            if slot.row.is_some_and(|row| !real_rows.contains(&row) || !mailbox.is_pending((row, slot.column))) {
                mailbox.record_unanswered_poll(*slot);
                slot.row = None;
            }
            slot.row = slot.row.or(mailbox.find_suspended_row(slot.column, real_rows.clone()));
            *page = slot.row.is_none().then(|| mailbox.find_index_page(slot.column, &real_rows)).flatten();
            *attempt_count += 1;
            let dummy_row = rng.random_range(dummy_rows.clone());
            targets.push((
                PollTarget { window, column: slot.column },
                slot.row.or(page.map(get_index_row)).unwrap_or(dummy_row),
            ));
        }
        self.unanswered.insert(round, Fetch { window, polls });
        targets
    }

    /// Removes the plans and retries of windows that have no rows.
    fn cancel_empty_windows(&mut self, extent: Extent, mailbox: &mut Mailbox) {
        let is_empty = |window| extent.get_rows(window).is_empty();
        let planned = self.plans.extract_if(.., |&window, _| is_empty(window)).flat_map(|(_, plan)| plan);
        let retried = self.retries.iter().filter(|fetch| is_empty(fetch.window)).flat_map(|fetch| &fetch.polls);
        planned.chain(retried.map(|poll| poll.slot)).for_each(|slot| mailbox.record_unanswered_poll(slot));
        self.retries.retain(|fetch| !is_empty(fetch.window));
    }

    fn take_planned_fetch(
        &mut self,
        extent: Extent,
        mailbox: &mut Mailbox,
        column_count: usize,
        rng: &mut Rng,
    ) -> Fetch {
        let window = self.schedule.choose_window(extent);
        let plan = self.plans.entry(window).or_default();
        while plan.len() < FETCH_CELLS {
            let batch = mailbox.take_batch(get_real_rows(extent, window, mailbox), column_count);
            if batch.is_empty() {
                break;
            }
            plan.extend(plan_polls(batch, column_count, rng));
        }
        let polls = plan.drain(..plan.len().min(FETCH_CELLS)).map(|slot| Poll { slot, page: None, attempt_count: 0 });
        Fetch { window, polls: polls.collect() }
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
        for Poll { slot, .. } in fetch.polls.extract_if(.., |poll| poll.attempt_count >= MAX_POLL_ATTEMPTS) {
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
fn add_dummies(mut polls: Vec<Poll>, column_count: usize, rng: &mut Rng) -> Vec<Poll> {
    while polls.len() < FETCH_CELLS {
        let column = rng.random_range(0..column_count);
        polls.push(Poll { slot: Slot { column, row: None }, page: None, attempt_count: 0 });
    }
    polls.sort_by_key(|poll| poll.slot.column);
    polls
}
