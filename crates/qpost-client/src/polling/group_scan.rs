//! The lines of the sender table that a member of a group has yet to read, and the urgency of their pages.
//!
//! A gateway can alter a page unnoticed, but never twice in the same way. A line is therefore finished only by two equal
//! readings. Those of a growing page overlap, so most lines need no further poll.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use qpost_protocol::code::Code;
use qpost_protocol::row_set::RowSet;
use qpost_protocol::table::{Entry, Page, PageGeometry, PageShape};
use qpost_protocol::window::{PASS_ROUNDS, PageRanges, PageWindow, intersect_rows};
use qpost_protocol::{ClientId, Round};
use serde::{Deserialize, Serialize};

use super::gap::list_covered_blocks;
use super::page_readings::{Geometries, compute_fingerprint};
use super::{Backlog, CellKey};

/// The unconfirmed readings of one writer above which old ones are forgotten, and so need two more.
const MAX_READINGS: usize = 64;
/// The oldest of those, which are never forgotten. However many later lines wait, the next to expire can thus be confirmed.
const RETAINED_READINGS: usize = 16;
/// The finished cells that a scan remembers, so that a second reading of their entries causes no poll.
const MAX_FINISHED_CELLS: usize = 256;
/// The lines after two different readings in which second readings are urgent.
const ALERT_LINES: u64 = 1024;

/// A page's *urgency* is the age in lines of its first unread one, up to this age. The other constants are on that scale.
const MAX_RECENT_AGE: u64 = 54;
/// That of an older short page. New messages thus wait for 18 lines at most while a member catches up.
const CATCH_UP_URGENCY: u64 = 18;
/// That of a long page, which only long windows have.
const LONG_URGENCY: u64 = 60;
/// That of a page whose only unfinished lines are lost.
const LOST_URGENCY: u64 = 2;
/// The new lines of one reading from which the member has been absent.
const MIN_ABSENCE_LINES: u64 = 18;
/// The lines from which a long page is better than short ones.
const MIN_LONG_LINES: u64 = 37;
/// The urgency of a second reading rises by 1 in this many lines, up to the maximum. Up to three pages in one column are then
/// confirmed completely. Further ones need long pages.
const CONFIRMATION_AGE_DIVISOR: u64 = 4;
const MAX_CONFIRMATION_URGENCY: u64 = 7;
/// The factor of the urgencies of the announcers' recent lines.
const ANNOUNCER_WEIGHT: u64 = 4;
/// The urgency that a page from [`CATCH_UP_URGENCY`] on gains in a pass that prefers old lines, unless its lines are recent.
const CATCH_UP_BONUS: u64 = LONG_URGENCY;
/// The urgency that an announcer's page gains once an unread line of it is due. No page of a group reaches it.
const DUE_ANNOUNCEMENT_BONUS: u64 = 1 << 10;
/// The age of an unread line from which its page precedes a flood.
const MIN_DUE_AGE: u64 = 8;

/// The highest kind of the backlog's polls that a page may displace.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Precedence {
    Dummy,
    /// A cell of a sender that has at least 32 recent ones.
    Flood,
    /// A cell of a sender that has several, or a page of a search.
    Burst,
    /// The same, and a cell of a flood in twice as many passes.
    RepeatedFlood,
    /// A sender's only recent cell, or any cell of a small backlog.
    SingleCell,
}

impl Precedence {
    pub const COUNT: usize = Self::SingleCell as usize + 1;
}

/// How much a scan needs one page.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct PageDemand {
    pub urgency: u64,
    /// The greatest is preferred among pages of one urgency.
    pub order: u64,
    pub precedence: Precedence,
    /// Whether it replaces the poll of a group's cell in every pass.
    pub precedes_group_cells: bool,
}

/// Consecutive lines of one writer that are not finished.
#[derive(Clone, Serialize, Deserialize)]
struct Segment {
    lines: Range<u64>,
    state: SegmentState,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum SegmentState {
    Unread,
    /// They have been read, but no later reading can be compared with that one.
    Forgotten,
    /// The fingerprint of one reading of exactly these lines.
    Unconfirmed(u32),
    /// They are unread, and a page has shown that too few servers hold a row of them.
    Lost,
}

/// A cell that an entry has named.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct FoundCell {
    /// That of its submission.
    round: Round,
    is_finished: bool,
}

/// What a member has yet to read of one group.
#[derive(Default, Serialize, Deserialize)]
pub struct GroupScan {
    is_announcements: bool,
    /// No earlier line is read.
    first_line: u64,
    /// The row count and the line count of some earlier mailbox replies, and of the latest one, oldest first.
    checkpoints: Vec<(u64, u64)>,
    /// In ascending order.
    segments: BTreeMap<ClientId, Vec<Segment>>,
    found_cells: BTreeMap<CellKey, FoundCell>,
    /// The writers of which a message waits for its predecessor. The caller keeps it current.
    pub awaited_writers: BTreeSet<ClientId>,
    alert_end_line: u64,
    /// The line after the latest absence. The caller stores it.
    #[serde(skip)]
    pub catch_up_end_line: u64,
    /// The line count at which the client last came online, or began to read the group. It affects no poll. The caller stores it.
    #[serde(skip)]
    pub return_line: u64,
}

/// Replaces the segments that overlap `lines` with their parts outside of it, and returns the overlaps.
fn extract_lines(
    segments: &mut Vec<Segment>,
    lines: &Range<u64>,
    is_selected: impl Fn(&Segment) -> bool,
) -> Vec<Segment> {
    let mut overlaps = Vec::new();
    for segment in std::mem::take(segments) {
        let overlap = intersect_rows(&segment.lines, lines);
        if overlap.is_empty() || !is_selected(&segment) {
            segments.push(segment);
            continue;
        }
        let is_comparable =
            matches!(segment.state, SegmentState::Unread | SegmentState::Lost) || overlap == segment.lines;
        let state = if is_comparable { segment.state } else { SegmentState::Forgotten };
        let parts = [segment.lines.start..overlap.start, overlap.end..segment.lines.end];
        segments.extend(parts.into_iter().filter(|part| !part.is_empty()).map(|lines| Segment { lines, state }));
        overlaps.push(Segment { lines: overlap, state });
    }
    overlaps
}

/// Returns the last lines of the short page that has `line`. Their second reading would take a poll from newer lines, so an
/// announcer repeats a cell that may be in one of them instead.
fn get_block_tail(code: Code, line: u64) -> Range<u64> {
    let geometry = PageGeometry::new(PageShape::Short, code);
    let end_line = geometry.get_lines(geometry.get_blocks(&(line..line + 1)).start).end;
    end_line - PASS_ROUNDS..end_line
}

/// Returns whether one of `lines` is among the last of its page, which clients read only once for the announcements.
pub fn has_block_tail(code: Code, lines: &Range<u64>) -> bool {
    !lines.is_empty() && get_block_tail(code, lines.start).start < lines.end
}

fn count_readings(segments: &[Segment]) -> usize {
    segments.iter().filter(|segment| matches!(segment.state, SegmentState::Unconfirmed(_))).count()
}

/// Sorts `segments`, bounds their readings, and joins those that need the same readings.
fn normalize_segments(segments: &mut Vec<Segment>) {
    segments.sort_unstable_by_key(|segment| segment.lines.start);
    let excess_count = count_readings(segments).saturating_sub(MAX_READINGS);
    let readings = segments.iter_mut().filter(|segment| matches!(segment.state, SegmentState::Unconfirmed(_)));
    readings.skip(RETAINED_READINGS).take(excess_count).for_each(|segment| segment.state = SegmentState::Forgotten);
    let is_large = segments.len() > 2 * MAX_READINGS;
    segments.dedup_by(|next, previous| {
        let is_joined = match (previous.state, next.state) {
            (SegmentState::Unread, SegmentState::Unread) | (SegmentState::Lost, SegmentState::Lost) => {
                previous.lines.end == next.lines.start
            }
            (SegmentState::Forgotten, SegmentState::Forgotten) => previous.lines.end == next.lines.start || is_large,
            _ => false,
        };
        if is_joined {
            previous.lines.end = next.lines.end;
        }
        is_joined
    });
}

impl GroupScan {
    /// Returns the scan of the announcements, which reads no line before `first_line`.
    pub fn for_announcements(first_line: u64) -> Self {
        Self { is_announcements: true, first_line, ..Self::default() }
    }

    /// Returns the line count of the latest [`Self::record_extent`], if there was one.
    pub fn get_end_line(&self) -> Option<u64> {
        self.checkpoints.last().map(|&(_, line_count)| line_count)
    }

    /// Marks `lines` of `writer` as unread.
    pub fn add_lines(&mut self, writer: ClientId, lines: Range<u64>) {
        let lines = lines.start.max(self.first_line)..lines.end;
        if !lines.is_empty() {
            if lines.end - lines.start >= MIN_ABSENCE_LINES {
                self.catch_up_end_line = self.catch_up_end_line.max(lines.end);
            }
            let segments = self.segments.entry(writer).or_default();
            extract_lines(segments, &lines, |_| true);
            segments.push(Segment { lines, state: SegmentState::Unread });
            normalize_segments(segments);
        }
    }

    /// Lets a further reading of their entries cause a poll of the finished cells of `writer`.
    pub fn forget_finished_cells(&mut self, writer: ClientId) {
        self.found_cells.retain(|key, cell| key.sender != Some(writer) || !cell.is_finished);
    }

    /// Stops reading the lines of `writer` before `end_line`.
    pub fn remove_lines(&mut self, writer: ClientId, end_line: u64) {
        self.segments.entry(writer).and_modify(|segments| _ = extract_lines(segments, &(0..end_line), |_| true));
    }

    /// Adds the new ones of the retained `lines` for `writers`, and drops what has left the retained `rows`. Returns whether a
    /// cell has expired unread, or a line without two equal readings.
    pub fn record_extent(
        &mut self,
        (rows, lines): (Range<u64>, Range<u64>),
        writers: &[ClientId],
        backlog: &Backlog,
    ) -> bool {
        let end_line = self.get_end_line().unwrap_or(lines.end);
        if self.checkpoints.is_empty() || end_line < lines.end {
            writers.iter().for_each(|&writer| self.add_lines(writer, end_line..lines.end));
            self.checkpoints.push((rows.end, lines.end));
            self.checkpoints.dedup_by_key(|&mut (_, line_count)| (lines.end - line_count).checked_ilog2());
        }
        let mut has_loss = false;
        self.segments.retain(|_, segments| {
            has_loss |= !extract_lines(segments, &(0..lines.start), |_| true).is_empty();
            !segments.is_empty()
        });
        self.found_cells.retain(|key, cell| {
            let is_expired = key.position.row < rows.start;
            has_loss |= is_expired && !cell.is_finished && !backlog.cells.is_blocked(key.sender);
            cell.is_finished |= !backlog.is_pending(*key);
            !is_expired
        });
        let excess_count =
            self.found_cells.values().filter(|cell| cell.is_finished).count().saturating_sub(MAX_FINISHED_CELLS);
        self.found_cells.extract_if(.., |_, cell| cell.is_finished).take(excess_count).for_each(drop);
        has_loss
    }

    /// Forgets the lines that a restart can have replaced. The next [`Self::record_extent`] adds them again.
    pub fn truncate_rows(&mut self, row_count: u64) {
        let Some(&(first_row_count, first_line_count)) = self.checkpoints.first() else { return };
        self.checkpoints.retain(|&(other, _)| other <= row_count);
        if self.checkpoints.is_empty() {
            // Each line has a row of its own.
            self.checkpoints.push((row_count, first_line_count.saturating_sub(first_row_count - row_count)));
        }
        let end_line = self.get_end_line().unwrap_or(0);
        (self.first_line, self.alert_end_line) = (self.first_line.min(end_line), self.alert_end_line.min(end_line));
        self.catch_up_end_line = self.catch_up_end_line.min(end_line);
        self.return_line = self.return_line.min(end_line);
        self.segments.values_mut().for_each(|segments| _ = extract_lines(segments, &(end_line..u64::MAX), |_| true));
        self.found_cells.retain(|key, _| key.position.row < row_count);
    }

    /// Returns whether a named cell or a line that is not recent is unread.
    pub fn has_backlog(&self) -> bool {
        self.has_unread_lines(MAX_RECENT_AGE) || self.found_cells.values().any(|cell| !cell.is_finished)
    }

    /// Returns whether a line lacks two equal readings, or `backlog` has a cell that an entry has named. A blocked writer's
    /// cell does not count, since no poll reads it.
    pub fn has_pending_text(&self, backlog: &Backlog) -> bool {
        self.segments.values().any(|segments| !segments.is_empty())
            || self.found_cells.keys().any(|&key| backlog.is_pending(key) && !backlog.cells.is_blocked(key.sender))
    }

    /// Returns whether some lines have had no reading, apart from the newest `line_count`, or those of an absence lack their second.
    pub fn has_unread_lines(&self, line_count: u64) -> bool {
        let end_line = self.get_end_line().unwrap_or(0).saturating_sub(line_count);
        self.segments.values().flatten().any(|Segment { lines, state }| {
            lines.start < self.catch_up_end_line
                || (matches!(state, SegmentState::Unread | SegmentState::Lost) && lines.start < end_line)
        })
    }

    /// Returns whether a line before [`Self::return_line`] has had no reading, however recent it is.
    pub fn has_unread_line_before_return(&self) -> bool {
        let mut segments = self.segments.values().flatten();
        segments.any(|Segment { lines, state }| *state == SegmentState::Unread && lines.start < self.return_line)
    }

    /// Returns whether `key` is a cell of this group, which is not the announcements.
    pub(super) fn has_group_cell(&self, key: CellKey) -> bool {
        !self.is_announcements && self.found_cells.contains_key(&key)
    }

    /// Returns the submission round of `key`, if an entry of this group has named it.
    pub fn find_cell_round(&self, key: CellKey) -> Option<Round> {
        self.found_cells.get(&key).map(|cell| cell.round)
    }

    /// Returns the lowest row that may have a cell of `writer` which has not been read.
    pub fn find_lowest_pending_row(&self, writer: ClientId, backlog: &Backlog) -> Option<u64> {
        let first_line = self.segments.get(&writer).and_then(|segments| Some(segments.first()?.lines.start));
        let find_row =
            |line| self.checkpoints.iter().rfind(|&&(_, line_count)| line_count <= line).map_or(0, |entry| entry.0);
        let cell = self.found_cells.keys().find(|&&key| key.sender == Some(writer) && backlog.is_pending(key));
        first_line.map(find_row).into_iter().chain(cell.map(|key| key.position.row)).min()
    }

    /// Records a reading of `page` in a fetch with `window`, and adds the cells that it names to `backlog`. `read_entries`
    /// returns a writer's entries in some of its lines, and `open_entries` the group's cells among them, with their rounds.
    /// The page lacks the entries of `lost_lines`.
    pub fn record_page(
        &mut self,
        (page, column): (Page, usize),
        (code, window, lost_lines): (Code, &PageWindow, &[Range<u64>]),
        backlog: &mut Backlog,
        read_entries: impl Fn(ClientId, Range<u64>) -> Vec<Entry>,
        open_entries: impl Fn(ClientId, &[Entry]) -> Vec<(CellKey, Round)>,
    ) {
        let geometry = PageGeometry::new(page.shape, code);
        let lines = intersect_rows(&geometry.get_lines(page.block), &window.get_lines());
        let intact_parts = RowSet::from_ranges(lost_lines).list_other_rows(&lines);
        for writer in geometry.iter_senders(page, column).filter(|_| page.shape != PageShape::Tags) {
            lost_lines.iter().for_each(|lost| self.record_lost_lines(writer, &intersect_rows(lost, &lines)));
            let record_part =
                |part| self.record_lines((writer, part), (code, window), |lines| read_entries(writer, lines));
            let entries = Vec::from_iter(intact_parts.iter().flat_map(record_part));
            for (key, round) in if entries.is_empty() { Vec::new() } else { open_entries(writer, &entries) } {
                self.found_cells.entry(key).or_insert_with(|| {
                    backlog.cells.insert(key, Some(round));
                    FoundCell { round, is_finished: false }
                });
            }
        }
    }

    /// Marks the unfinished ones of `lines` of `writer` as lost, so that their page delays no other.
    fn record_lost_lines(&mut self, writer: ClientId, lines: &Range<u64>) {
        if let Some(segments) = self.segments.get_mut(&writer) {
            let overlaps = extract_lines(segments, lines, |_| true);
            segments.extend(overlaps.into_iter().map(|segment| Segment { state: SegmentState::Lost, ..segment }));
            normalize_segments(segments);
        }
    }

    /// Records a reading of `lines` of `writer`, and returns the entries of those that it does not confirm.
    ///
    /// While the window has long pages, a reading of one waits for the next, and a short page does not replace it.
    fn record_lines(
        &mut self,
        (writer, lines): (ClientId, &Range<u64>),
        (code, window): (Code, &PageWindow),
        read_entries: impl Fn(Range<u64>) -> Vec<Entry>,
    ) -> Vec<Entry> {
        let (has_long_pages, mut new_entries) = (window.long_line_count > 0, Vec::new());
        let Some(segments) = self.segments.get_mut(&writer) else { return new_entries };
        let is_selected = |segment: &Segment| {
            !(has_long_pages && matches!(segment.state, SegmentState::Unconfirmed(_)))
                || intersect_rows(&segment.lines, lines) == segment.lines
        };
        let mut read_ranges: Vec<Range<u64>> = Vec::new();
        for Segment { lines, state } in extract_lines(segments, lines, is_selected) {
            if let SegmentState::Unconfirmed(fingerprint) = state {
                if fingerprint == compute_fingerprint(&read_entries(lines.clone())) {
                    continue;
                }
                self.alert_end_line = self.checkpoints.last().map_or(0, |&(_, line_count)| line_count + ALERT_LINES);
            }
            match read_ranges.last_mut().filter(|last| last.end == lines.start) {
                Some(last) => last.end = lines.end,
                None => read_ranges.push(lines),
            }
        }
        for lines in read_ranges {
            let entries = read_entries(lines.clone());
            if !(self.is_announcements && intersect_rows(&lines, &get_block_tail(code, lines.start)) == lines) {
                segments.push(Segment { lines, state: SegmentState::Unconfirmed(compute_fingerprint(&entries)) });
            }
            new_entries.extend(entries);
        }
        normalize_segments(segments);
        new_entries
    }

    /// Returns the demand for each useful one of `pages`, with its column.
    pub(super) fn list_page_demands(
        &self,
        pages: &PageRanges,
        code: Code,
        prefers_old_lines: bool,
    ) -> Vec<((Page, usize), PageDemand)> {
        let first_line = self.segments.values().filter_map(|segments| Some(segments.first()?.lines.start)).min();
        let lines = intersect_rows(&(first_line.unwrap_or(u64::MAX)..u64::MAX), &pages.window.get_lines());
        let (geometries, mut demands) = (Geometries::new(code), Vec::new());
        let blocks = list_covered_blocks(&lines, pages, &geometries);
        for (shape, block, lines) in blocks.into_iter().filter(|&(shape, ..)| shape != PageShape::Tags) {
            for &writer in self.segments.keys() {
                let (page, column) = geometries.get_geometry(shape).locate_sender(writer, block);
                let rank_page = |_| self.rank_page(writer, (shape, &lines), &pages.window, prefers_old_lines);
                demands.extend(pages.find_table_entry(page).and_then(rank_page).map(|demand| ((page, column), demand)));
            }
        }
        demands
    }

    /// Returns the demand for the page of `shape` that has `lines` of `writer`, unless it would be useless.
    fn rank_page(
        &self,
        writer: ClientId,
        (shape, lines): (PageShape, &Range<u64>),
        window: &PageWindow,
        prefers_old_lines: bool,
    ) -> Option<PageDemand> {
        let (segments, end_line) = (&self.segments[&writer], self.get_end_line()?);
        let (earlier, later) = segments.split_at(segments.partition_point(|segment| segment.lines.end <= lines.start));
        let (mut unread, mut read, mut lost) = (None, None, None);
        for segment in later.iter().take_while(|segment| segment.lines.start < lines.end) {
            let overlap = intersect_rows(&segment.lines, lines);
            let total = match segment.state {
                SegmentState::Unread => &mut unread,
                // Only a short page tells the lost lines from their neighbors.
                SegmentState::Lost if shape == PageShape::Long => continue,
                SegmentState::Lost => &mut lost,
                SegmentState::Unconfirmed(_) if overlap == segment.lines => &mut read,
                SegmentState::Unconfirmed(_) if window.long_line_count > 0 => continue,
                // The reading that this would start could be forgotten before its confirmation.
                _ if count_readings(segments) >= MAX_READINGS / 2 && count_readings(earlier) >= RETAINED_READINGS => {
                    continue;
                }
                _ => &mut read,
            };
            total.get_or_insert((overlap.start, 0)).1 += overlap.end - overlap.start;
        }
        let is_awaited = self.awaited_writers.contains(&writer);
        let is_suspect = is_awaited || end_line < self.alert_end_line;
        let is_long = |line_count| shape == PageShape::Long && line_count >= MIN_LONG_LINES;
        let is_expiring =
            |age| window.first_line > 0 && age > ((window.end_line - window.first_line) / 2).max(MIN_DUE_AGE);
        let create_demand = |age, (urgency, order), min_due_age| PageDemand {
            urgency: match age {
                ..=MAX_RECENT_AGE if self.is_announcements => urgency * ANNOUNCER_WEIGHT,
                _ if age > MAX_RECENT_AGE && urgency >= CATCH_UP_URGENCY && prefers_old_lines => {
                    urgency + CATCH_UP_BONUS
                }
                _ => urgency,
            },
            order,
            precedence: match age {
                _ if self.is_announcements && urgency >= MIN_DUE_AGE => Precedence::SingleCell,
                _ if is_expiring(age) => Precedence::RepeatedFlood,
                _ if age > MAX_RECENT_AGE => Precedence::Burst,
                _ if age >= min_due_age => Precedence::Flood,
                _ => Precedence::Dummy,
            },
            precedes_group_cells: false,
        };
        let first_demand = unread.map(|(first_line, line_count)| {
            let age = end_line - first_line;
            let urgency = match age {
                _ if is_long(line_count) => LONG_URGENCY,
                ..=MAX_RECENT_AGE => age,
                _ => CATCH_UP_URGENCY,
            };
            let demand = create_demand(age, (urgency, !first_line), MIN_DUE_AGE);
            let is_due_announcement = self.is_announcements && age >= MIN_DUE_AGE;
            PageDemand {
                urgency: demand.urgency + if is_due_announcement { DUE_ANNOUNCEMENT_BONUS } else { 0 },
                precedes_group_cells: is_due_announcement,
                ..demand
            }
        });
        let second_demand = read.map(|(first_line, line_count)| {
            let age = end_line - first_line;
            let rank = match age / CONFIRMATION_AGE_DIVISOR {
                // The oldest is first, but it follows the first readings of that urgency.
                _ if is_long(line_count) => (CATCH_UP_URGENCY + u64::from(is_suspect), !first_line / 2),
                // An altered entry of a missing predecessor is probably recent, but the newest page never stays confirmed.
                _ if is_awaited => {
                    (CATCH_UP_URGENCY, if prefers_old_lines && unread.is_some() { 0 } else { first_line })
                }
                // Its expiry would cause a notice of loss.
                _ if is_expiring(age) || first_line < self.catch_up_end_line => (CATCH_UP_URGENCY, !first_line / 2),
                urgency => {
                    (urgency.min(if is_suspect { CATCH_UP_URGENCY } else { MAX_CONFIRMATION_URGENCY }), first_line)
                }
            };
            create_demand(age, rank, u64::MAX)
        });
        // Their rows can return. The order varies, so that a line which stays lost does not take the polls of the others.
        let lost_demand = lost.map(|(first_line, _)| PageDemand {
            urgency: if is_expiring(end_line - first_line) { CATCH_UP_URGENCY } else { LOST_URGENCY },
            order: compute_fingerprint(&(first_line, end_line)).into(),
            precedence: Precedence::Dummy,
            precedes_group_cells: false,
        });
        let demands = [first_demand, second_demand, lost_demand].into_iter().flatten();
        let precedence = demands.clone().map(|demand| demand.precedence).max()?;
        demands.max().map(|demand| PageDemand { precedence, ..demand })
    }
}
