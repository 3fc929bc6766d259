//! Checks that an online recipient reads what has been delivered, at the rate that the window schedule guarantees.
//!
//! `docs/promises.md` derives each term of the deadline.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use qpost_protocol::mailbox::MAX_DECODED_CELLS;
use qpost_protocol::parameters::{CELL_TEXT_BYTES, COLUMN_COUNT, FETCH_CELLS, Parameters};
use qpost_protocol::poll::FetchScheme;
use qpost_protocol::window::{Levels, PASS_ROUNDS};
use statrs::distribution::{Binomial, DiscreteCDF};

use super::files::File;
use super::groups::Groups;
use super::messages::{Conversations, Message};
use super::{Health, MAX_READ_ROUNDS, Presence, Promise, Verdict};
use crate::history::{Entry, Header, History};
use crate::workload::Action;

/// The probability with which a correct system exceeds each random term of a deadline.
const TAIL_PROBABILITY: f64 = 1e-7;
/// The newest rows, for which no deadline allows a stride. They are dense with up to 1,600 clients.
const DENSE_ROWS: u64 = 4096;
/// A lagging row has the level of its own age divided by this, and lags until its common age is only this multiple of it.
const CATCH_UP_RATIO: u64 = 4;
/// The rounds of fetches for which a duplicate cell may stay unread, with one mailbox and with several.
const DUPLICATE_ROUNDS: [u64; 2] = [24, 128];
/// The most rounds that server faults add to the limit of a backlog of at most [`FETCH_CELLS`] cells.
const MAX_FAULT_ROUNDS: u64 = 4;
/// The rounds for which a read cell counts toward its sender's class.
const CLASS_ROUNDS: u64 = 64;
/// The fewest rows of an index page, up to 1,000 servers.
const MIN_PAGE_ROWS: u64 = 94;

/// Returns the least count that `trial_count` trials exceed with at most [`TAIL_PROBABILITY`].
pub(super) fn compute_upper_quantile(trial_count: u64, probability: f64) -> u64 {
    let distribution = Binomial::new(probability, trial_count).expect("probability is from 0 to 1");
    let mean = (trial_count as f64 * probability) as u64;
    (mean..trial_count).find(|&count| distribution.sf(count) <= TAIL_PROBABILITY).unwrap_or(trial_count)
}

pub(super) fn count_cells(message: &Message) -> u64 {
    message.byte_count.div_ceil(CELL_TEXT_BYTES).clamp(1, u16::MAX.into()) as u64
}

/// Returns the levels of the network's windows under the default retention and storage budget.
fn derive_levels(header: &Header) -> Levels {
    let extra_count: usize = header.mailbox_counts.values().map(|count| usize::from(count.get()) - 1).sum();
    let round_duration = Duration::from_millis(header.round_millis.map_or(60_000, u64::from));
    let server_count = header.servers.min(u16::MAX.into());
    let parameters = Parameters::derive_defaults(server_count, header.clients + extra_count, round_duration, 0);
    FetchScheme::from_parameters(&parameters, server_count).levels
}

/// Everything that takes polls of one client.
#[derive(Default)]
struct Inbox<'a> {
    messages: Vec<&'a Message<'a>>,
    /// The same, by sender.
    conversations: Vec<&'a [Message<'a>]>,
    /// The round of each resend of one of `messages`, with the duplicate cells that it can cause.
    resends: Vec<(u64, u64)>,
    /// The files, whose chunks take polls from their queueing to their completion.
    files: Vec<&'a File<'a>>,
    /// The cells of its groups, with the rounds in which they can take polls.
    group_cells: Vec<(RangeInclusive<u64>, u64)>,
    /// By round: the peers whose receipts the client read.
    receipt_counts: BTreeMap<u64, u64>,
    /// By round: the client's fetches, which is one for each of its mailboxes.
    fetch_counts: BTreeMap<u64, u64>,
}

impl Inbox<'_> {
    /// Returns the cells that are delivered after a message of `conversation`, and may be read before it. Only a sender with fewer
    /// recent cells has a lower class.
    fn count_overtaking_cells(&self, conversation: &[Message], [delivered, start, read]: [u64; 3]) -> u64 {
        let first_round = start.saturating_sub(CLASS_ROUNDS);
        let is_recent =
            |message: &&Message| message.queued <= read && message.read.is_none_or(|round| round >= first_round);
        let own_count = conversation.iter().filter(is_recent).map(count_cells).sum::<u64>()
            + self.receipt_counts.range(first_round..=read).map(|(_, count)| count).sum::<u64>();
        let max_count = own_count.saturating_sub(1) * (read - start).div_ceil(CLASS_ROUNDS);
        let is_later = |message: &&Message| {
            message.read.is_none_or(|round| round > start)
                && message.delivered.is_some_and(|round| (delivered + 1..read).contains(&round))
        };
        let others = self.conversations.iter().filter(|other| !std::ptr::addr_eq(**other, conversation));
        others.map(|messages| messages.iter().filter(is_later).map(count_cells).sum::<u64>().min(max_count)).sum()
    }
}

struct Deadlines<'a> {
    health: &'a Health,
    presence: &'a Presence,
    inboxes: BTreeMap<usize, Inbox<'a>>,
    /// By round: the cells that all clients sent.
    cell_counts: BTreeMap<u64, u64>,
    levels: Levels,
}

impl<'a> Deadlines<'a> {
    fn new(history: &History, conversations: &'a Conversations, health: &'a Health, presence: &'a Presence) -> Self {
        let levels = derive_levels(&history.header);
        let mut deadlines = Self { health, presence, inboxes: BTreeMap::new(), cell_counts: BTreeMap::new(), levels };
        let mut recipients = BTreeMap::new();
        for (&(_, to), messages) in conversations {
            deadlines.inboxes.entry(to).or_default().messages.extend(messages);
            deadlines.inboxes.entry(to).or_default().conversations.push(messages);
            recipients.extend(messages.iter().map(|message| (message.id, (to, count_cells(message)))));
        }
        for entry in &history.entries {
            match *entry {
                Entry::Resend { round, id } => {
                    let Some(&(to, cell_count)) = recipients.get(&id) else { continue };
                    deadlines.inboxes.entry(to).or_default().resends.push((round, cell_count));
                }
                Entry::Traffic { round, client, receipts_read, .. } => {
                    *deadlines.cell_counts.entry(round).or_default() += 1;
                    let Some(inbox) = deadlines.inboxes.get_mut(&client) else { continue };
                    *inbox.fetch_counts.entry(round).or_default() += 1;
                    inbox.receipt_counts.insert(round, receipts_read.into());
                }
                _ => {}
            }
        }
        deadlines
    }

    fn count_fetch_rounds(&self, client: usize, rounds: std::ops::Range<u64>) -> u64 {
        self.health.count_fetch_rounds(self.presence, client, rounds)
    }

    /// Returns an upper bound of the rows that `rounds` published. The shuffle's grid has empty slots.
    fn count_rows(&self, rounds: RangeInclusive<u64>) -> u64 {
        let slot_counts = self.cell_counts.range(rounds).map(|(_, &count)| count + 4 * count.isqrt());
        slot_counts.map(|count| count.div_ceil(COLUMN_COUNT as u64)).sum()
    }

    /// Returns the most fetches that injected faults in `rounds` cost one client.
    fn count_lost_fetches(&self, rounds: RangeInclusive<u64>) -> u64 {
        let probabilities = rounds.map(|round| self.health.get_fetch_loss_probability(round));
        let (count, sum) =
            probabilities.filter(|&value| value > 0.0).fold((0, 0.0), |(count, sum), value| (count + 1, sum + value));
        compute_upper_quantile(count, (sum / count.max(1) as f64).min(1.0))
    }

    /// Returns the rounds by which strides may delay the last cells of a backlog that the full rate reads by `deadline`. They
    /// were published from `oldest_round` through `newest_round`.
    ///
    /// A level scans each row once per stride. The cells get the cycle of their level, that of the next one in case two of them
    /// share a scan, and a third one if a fetch may be lost.
    fn count_stride_rounds(
        &self,
        client: usize,
        mailbox_count: u64,
        [oldest_round, newest_round]: [u64; 2],
        deadline: u64,
    ) -> u64 {
        let (common_distance, level_entries) =
            (self.count_rows(oldest_round..=deadline), self.levels.get_level_entries());
        if common_distance <= DENSE_ROWS {
            return 0;
        }
        let own_age = self.count_fetch_rounds(client, oldest_round..deadline) / PASS_ROUNDS;
        let is_lagging = self.count_rows(newest_round..=deadline) > CATCH_UP_RATIO * (own_age + 1) * level_entries;
        let distance = if is_lagging { own_age * level_entries / CATCH_UP_RATIO } else { common_distance };
        if distance < self.levels.get_dense_rows() {
            return 0;
        }
        let levels = self.levels.iter_levels().filter(|level| level.distances.end > distance);
        let level_count = 2 + self.count_lost_fetches(oldest_round..=deadline).min(1) as usize;
        let pass_count: u64 = levels.take(level_count).map(|level| level.stride).sum();
        PASS_ROUNDS * pass_count.div_ceil(mailbox_count)
    }

    /// Returns the last round in which `client`, fetching from `start` on, may read a message that needs the cells that
    /// were delivered through `delivered`. The result is at most `read`, the round in which it did.
    fn find_deadline(&self, client: usize, conversation: &[Message], delivered: u64, start: u64, read: u64) -> u64 {
        let inbox = &self.inboxes[&client];
        let is_unread = |message: &&Message| message.read.is_none_or(|round| round > start);
        let unread = Vec::from_iter(inbox.messages.iter().copied().filter(is_unread));
        let count_cells_through = |round: u64| -> u64 {
            let queued = unread.iter().filter(|message| message.queued <= round);
            queued
                .map(|message| count_cells(message) - u64::from(message.delivered.is_none_or(|last| last > round)))
                .sum()
        };
        let oldest_round =
            unread.iter().filter_map(|message| message.delivered).fold(start, u64::min).saturating_sub(1);
        // After an overflow, later cells precede the pages.
        let is_overflowed = count_cells_through(start) > MAX_DECODED_CELLS as u64;
        let page_count = if is_overflowed { self.count_rows(oldest_round..=start) / MIN_PAGE_ROWS + 2 } else { 0 };
        let mailbox_count = inbox.fetch_counts.get(&start).copied().unwrap_or(1);
        let duplicate_rounds = DUPLICATE_ROUNDS[usize::from(mailbox_count > 1)];
        let duplicates = inbox.resends.iter().filter(|&&(round, _)| {
            round <= delivered
                && (round >= oldest_round || self.count_fetch_rounds(client, round..start) < duplicate_rounds)
        });
        let files =
            inbox.files.iter().filter(|file| file.queued <= read && file.read.is_none_or(|round| round >= start));
        let group_cells =
            inbox.group_cells.iter().filter(|(rounds, _)| *rounds.start() <= read && *rounds.end() >= start);
        let overhead_cell_count = files.map(|file| file.count_cells().min(read + 1 - file.queued)).sum::<u64>()
            + group_cells.map(|(_, cell_count)| cell_count).sum::<u64>()
            + duplicates.map(|(_, cell_count)| cell_count).sum::<u64>()
            + inbox.receipt_counts.range(start + 1..=read).map(|(_, count)| count).sum::<u64>();
        let overtaking_count =
            if is_overflowed { 0 } else { inbox.count_overtaking_cells(conversation, [delivered, start, read]) };
        let other_cell_count = count_cells_through(if is_overflowed { read } else { delivered }).saturating_sub(1)
            + overtaking_count
            + overhead_cell_count;

        let add_passes = |first_round: u64, earlier_cell_count: u64, max_fault_rounds: u64| {
            let lossless_deadline =
                first_round + MAX_READ_ROUNDS + PASS_ROUNDS * (earlier_cell_count / mailbox_count + page_count);
            // `MAX_READ_ROUNDS` includes one lost fetch.
            let is_sufficient = |end: &u64| {
                let lost_count = self.count_lost_fetches(first_round.saturating_sub(1)..=*end);
                end - lossless_deadline >= lost_count.saturating_sub(1).min(max_fault_rounds)
            };
            let deadline = (lossless_deadline..read).find(is_sufficient).unwrap_or(read);
            read.min(deadline + self.count_stride_rounds(client, mailbox_count, [oldest_round, delivered], deadline))
        };
        let backlog = unread.iter().filter(|message| message.queued <= start);
        let mut read_rounds = Vec::from_iter(backlog.map(|message| message.read.unwrap_or(u64::MAX)));
        read_rounds.sort_unstable();
        let remainder_start = *read_rounds.iter().nth_back(FETCH_CELLS).unwrap_or(&start);
        // The last cells of a backlog tend to share a column, so each may cost a pass.
        let remainder_deadlines = (remainder_start..read).filter_map(|round| {
            let is_waiting =
                |message: &&&Message| message.queued <= round && message.read.is_none_or(|read| read > round);
            let waiting = unread.iter().filter(is_waiting).take(FETCH_CELLS + 1);
            let cell_count = waiting.map(|message| count_cells(message)).sum::<u64>() + overhead_cell_count;
            (cell_count <= FETCH_CELLS as u64)
                .then(|| add_passes(round, cell_count.saturating_sub(1), MAX_FAULT_ROUNDS))
        });
        let earlier_cell_count = compute_upper_quantile(other_cell_count, 1.0 / COLUMN_COUNT as f64);
        remainder_deadlines.fold(add_passes(start, earlier_cell_count, u64::MAX), u64::min)
    }

    /// Returns the deadline that `client` missed although it could fetch in every round up to it, if there is one. A fault
    /// or an absence restarts the limit.
    fn find_missed_deadline(&self, client: usize, conversation: &[Message], delivered: u64, read: u64) -> Option<u64> {
        let can_fetch = |round| self.health.can_fetch(self.presence, client, round);
        let starts = delivered..read.saturating_sub(MAX_READ_ROUNDS);
        starts.filter(|&start| can_fetch(start) && (start == delivered || !can_fetch(start - 1))).find_map(|start| {
            let deadline = self.find_deadline(client, conversation, delivered, start, read);
            (deadline < read && (start..=deadline).all(can_fetch)).then_some(deadline)
        })
    }
}

/// Reports each message that was read after its deadline. A pair with a restored client needs resends, and is skipped.
pub(super) fn check_read_latency(
    history: &History,
    conversations: &Conversations,
    (files, groups): (&BTreeMap<u64, File>, &Groups),
    health: &Health,
    presence: &Presence,
    verdict: &mut Verdict,
) {
    let restores = history.iter_events().filter(|event| matches!(event.action, Action::ClientRestore { .. }));
    let restored: BTreeSet<usize> = restores.filter_map(|event| event.action.get_client()).collect();
    let mut deadlines = Deadlines::new(history, conversations, health, presence);
    files.values().for_each(|file| deadlines.inboxes.entry(file.to).or_default().files.push(file));
    for (client, rounds, cell_count) in groups.list_fetched_cells() {
        deadlines.inboxes.entry(client).or_default().group_cells.push((rounds, cell_count));
    }
    let retention_rounds = history.header.retention_rounds.unwrap_or(u64::MAX);
    let pairs = conversations.iter().filter(|((from, to), _)| !restored.contains(from) && !restored.contains(to));
    for (&(_, to), messages) in pairs {
        // The round from which the message and all of its predecessors are retrievable.
        let mut delivered = 0;
        for message in messages.iter().filter(|message| message.read.is_some() || !message.is_withdrawn()) {
            // `no_loss` judges a message that is never read.
            let Some(read) = message.read else { break };
            delivered = delivered.max(message.delivered.unwrap_or(read));
            let expiry_round = message.queued.saturating_add(retention_rounds);
            if let Some(deadline) = deadlines.find_missed_deadline(to, messages, delivered, read.min(expiry_round)) {
                let detail = format!(
                    "message {} to client {to} was retrievable in round {delivered}, due in round {deadline} and read in round {read}",
                    message.id
                );
                verdict.add_violation(Promise::ReadLatency, detail);
            }
            if read > expiry_round {
                // Its successors have waited for a resend.
                delivered = read;
            }
        }
    }
}
