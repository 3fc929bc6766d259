//! A *gap* is a range of rows in which some cells of one mailbox are unknown.
//!
//! Every reading starts as a gap, which ends at once if its cell sums decode. Otherwise the sender sums give each sender's
//! *residual*: the sum of its unknown positions. The gap then searches the pages of those senders, or of all if they are too
//! many, and subtracts what it finds there or in a partition of the mailbox. A sender is finished once its residual is zero, or its pages are confirmed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use qpost_field::{Elements, Fp};
use qpost_protocol::code::Code;
use qpost_protocol::legacy::POWER_SUMS;
use qpost_protocol::mailbox::{
    CellTerm, LOCATOR_ROUND_PERIOD, MAX_DECODED_CELLS, add_cells, decode_cells, decode_senders,
};
use qpost_protocol::parameters::COLUMN_COUNT;
use qpost_protocol::position::Position;
use qpost_protocol::table::{Entry, Page, PageGeometry, PageShape};
use qpost_protocol::window::{PageKind, PageRanges, intersect_rows};
use qpost_protocol::{ClientId, ClientSet, Round, SubmissionId};
use serde::{Deserialize, Serialize};

use super::cells::CellKey;
use super::index_search::IndexSearch;
use super::page_readings::{Geometries, PageReadings, compute_fingerprint};
use super::snapshot::MailboxReading;
use super::tag_matches::TagMatches;
use super::tag_samples::TagSamples;

/// The rounds for which a submission is assumed to stay pending at most, when a locator's round is determined.
const MAX_PENDING_ROUNDS: Round = 4096;

/// What a client knows about the cells of a gap.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Evidence {
    /// There are probably no unread ones, so the search is not reported.
    None,
    /// They may exist, but its sums are missing, or have other cells too.
    Partial,
    /// Its sums have exactly those cells.
    Exact,
}

/// A page of the sender table that a poll has returned.
pub struct PolledPage<'a> {
    pub page: Page,
    pub column: usize,
    pub code: Code,
    /// The lines of the fetch's window.
    pub lines: Range<u64>,
    /// In stored order.
    pub cell: &'a [Fp],
}

/// Applies [`qpost_protocol::table::EntryKey::open_entries`] with the key of a sending and a receiving mailbox.
pub type EntryOpener<'a> = dyn Fn([ClientId; 2], &[Entry], RangeInclusive<Round>) -> Vec<(Round, Fp)> + 'a;

/// The sums of the cells that a gap has not found.
#[derive(Serialize, Deserialize)]
struct Difference {
    sums: Elements,
    /// The round of the reading that was subtracted.
    first_round: Round,
    /// Whether the first cell sums may include legacy cells.
    has_legacy_cells: bool,
    /// Whether the cell sums decode. The remaining terms are then only in doubt.
    is_decoded: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Gap {
    pub mailbox: ClientId,
    pub rows: Range<u64>,
    /// They include all lines of `rows`.
    lines: Range<u64>,
    /// The oldest line within retention.
    first_retained_line: u64,
    /// The possible rounds of the submissions.
    rounds: RangeInclusive<Round>,
    pub evidence: Evidence,
    difference: Option<Difference>,
    /// The senders that may have a cell which has not been found.
    residual_senders: ClientSet,
    /// Whether the sender sums have named them.
    has_residuals: bool,
    /// Those of them that have a line which no confirmed page has listed.
    unsearched_senders: ClientSet,
    /// Those of these that have such a line within retention.
    open_senders: ClientSet,
    /// If known, a line from which the pages of all other `unsearched_senders` are confirmed.
    #[serde(skip)]
    first_confirmed_line: Option<u64>,
    /// The cells that the gap has returned, and the submission round of each that is subtracted from `difference`.
    found_cells: BTreeMap<CellKey, Option<Round>>,
    pub readings: PageReadings,
    pub tag_matches: TagMatches,
    #[serde(skip)]
    pub tag_samples: TagSamples,
    /// The search of the legacy rows among `rows`.
    pub index_search: IndexSearch,
}

/// Returns the cell of `sender` that has the position `element`, if that is in `rows`.
pub fn locate_cell(sender: ClientId, element: Fp, rows: &Range<u64>) -> Option<CellKey> {
    let position = Position::from_element(element, rows.end).filter(|position| position.row >= rows.start)?;
    Some(CellKey { position, sender: Some(sender) })
}

/// Returns the shape, the index and the part of `lines` of each block of which `pages` has a page with all of that part.
pub fn list_covered_blocks(
    lines: &Range<u64>,
    pages: &PageRanges,
    geometries: &Geometries,
) -> Vec<(PageShape, u64, Range<u64>)> {
    let mut blocks = Vec::new();
    for (kind, range) in pages.ranges.iter().filter(|(_, range)| !range.indices.is_empty()) {
        let &PageKind::Table(shape) = kind else { continue };
        let (geometry, slice_count) = (geometries.get_geometry(shape), pages.window.count_slices(shape));
        let mut remaining = geometry.get_blocks(lines);
        while let Some(index) =
            range.clone().clip_rows(&(remaining.start * slice_count..remaining.end * slice_count)).indices.next()
        {
            let block = range.class.get_row(index) / slice_count;
            let block_lines = intersect_rows(&geometry.get_lines(block), lines);
            blocks.extend((intersect_rows(&block_lines, &pages.window.get_lines()) == block_lines).then_some((
                shape,
                block,
                block_lines,
            )));
            remaining.start = block + 1;
        }
    }
    blocks
}

impl Difference {
    /// Returns whether no earlier round has the locator of `term`. Otherwise its value may be the sum of two cells.
    fn has_unique_locator(&self, term: CellTerm) -> bool {
        term.id.round < self.first_round.saturating_sub(MAX_PENDING_ROUNDS) + LOCATOR_ROUND_PERIOD
    }

    /// Returns the terms of the cell sums, if they decode. It then moves the legacy cells to `index_search`.
    fn decode_terms(&mut self, last_round: Round, index_search: &mut IndexSearch) -> Option<Vec<CellTerm>> {
        let subtract_terms = |terms: &[CellTerm]| {
            let mut sums = self.sums.to_vec();
            add_cells(&mut sums, terms.iter().map(|term| term.negate_value()));
            sums
        };
        let decode_upper_sums = || decode_cells(&self.sums, POWER_SUMS.len(), last_round);
        let terms =
            decode_cells(&self.sums, 0, last_round).or_else(|| self.has_legacy_cells.then(decode_upper_sums)?)?;
        if std::mem::take(&mut self.has_legacy_cells) {
            let power_sums = subtract_terms(&terms)[POWER_SUMS].to_vec();
            qpost_field::add_scaled(&mut self.sums.0[POWER_SUMS], -Fp::ONE, &power_sums);
            index_search.set_sums(power_sums);
        }
        Some(terms)
    }
}

impl Gap {
    /// Returns a gap without sums. `reading` must be from the end of `rows` or later.
    pub fn new(
        mailbox: ClientId,
        reading: &MailboxReading,
        rows: Range<u64>,
        lines: Range<u64>,
        evidence: Evidence,
    ) -> Self {
        let table = &reading.table;
        // Each line has a row of its own.
        let lines = lines.start.max(lines.end.saturating_sub(rows.end - rows.start)).min(lines.end)..lines.end;
        let sender_count = if lines.is_empty() { 0 } else { table.sender_count };
        let residual_senders = ClientSet::from_iter((0..sender_count).map(ClientId));
        Self {
            mailbox,
            index_search: IndexSearch::new(rows.start..rows.end.min(table.legacy_row_count).max(rows.start), None),
            open_senders: if lines.end > table.first_line { residual_senders.clone() } else { ClientSet::default() },
            rows,
            lines,
            first_retained_line: table.first_line,
            rounds: table.first_round..=reading.round,
            evidence,
            difference: None,
            unsearched_senders: residual_senders.clone(),
            residual_senders,
            has_residuals: false,
            first_confirmed_line: None,
            found_cells: BTreeMap::new(),
            readings: PageReadings::new(Code::from_lanes(1)),
            tag_matches: TagMatches::default(),
            tag_samples: TagSamples::default(),
        }
    }

    /// Returns the gap of the legacy rows of `index_search`.
    pub fn from_index_search(mailbox: ClientId, index_search: IndexSearch, evidence: Evidence) -> Self {
        let gap = Self::new(mailbox, &MailboxReading::default(), index_search.get_open_rows(), 0..0, evidence);
        Self { index_search, ..gap }
    }

    /// Adds the `sums` of the cells since a reading of `first_round`. The gap will not return `known_cells`.
    pub fn with_sums(
        self,
        sums: Vec<Fp>,
        first_round: Round,
        has_legacy_cells: bool,
        known_cells: &BTreeSet<CellKey>,
    ) -> Self {
        let difference = Some(Difference { sums: sums.into(), first_round, has_legacy_cells, is_decoded: false });
        Self { difference, found_cells: known_cells.iter().map(|&cell| (cell, None)).collect(), ..self }
    }

    /// Restricts the search to the pages of `sender`.
    pub fn with_sender(mut self, sender: ClientId) -> Self {
        self.retain_senders(&ClientSet::from_iter([sender]));
        Self { index_search: IndexSearch::new(0..0, None), ..self }
    }

    pub fn count_residual_senders(&self) -> usize {
        self.residual_senders.len()
    }

    fn get_sender_sets(&mut self) -> [&mut ClientSet; 3] {
        [&mut self.residual_senders, &mut self.unsearched_senders, &mut self.open_senders]
    }

    fn retain_senders(&mut self, senders: &ClientSet) {
        self.get_sender_sets().into_iter().for_each(|set| *set = set.intersection(senders));
    }

    /// Returns a measure of the pages that [`Self::merge_gap`] would have to read.
    pub fn estimate_merged_size(&self, other: &Self) -> u64 {
        let line_count = self.lines.end.max(other.lines.end) - self.lines.start.min(other.lines.start);
        line_count * self.open_senders.union(&other.open_senders).len() as u64
    }

    /// Returns whether `other` starts at the gap's end, and the total of their sums has exactly their unknown cells.
    pub fn is_continued_by(&self, other: &Self) -> bool {
        let has_exact_sums = |gap: &Self| {
            let is_open = |difference: &Difference| !difference.is_decoded && !difference.has_legacy_cells;
            gap.evidence == Evidence::Exact && gap.difference.as_ref().is_some_and(is_open)
        };
        self.rows.end == other.rows.start && has_exact_sums(self) && has_exact_sums(other)
    }

    /// Takes over the search of the table for `other`. Unless that continues the gap, the search starts anew and without sums.
    /// It then includes the rows between them, and so can return cells that have been read.
    pub fn merge_gap(&mut self, other: &mut Self) {
        if self.is_continued_by(other)
            && let Some((difference, other_difference)) = self.difference.as_mut().zip(other.difference.take())
        {
            qpost_field::add_assign(&mut difference.sums.0, &other_difference.sums);
            self.has_residuals &= other.has_residuals;
            self.found_cells.append(&mut other.found_cells);
            self.readings.merge_readings(&mut other.readings, [&self.lines, &other.lines]);
            self.tag_samples.merge_samples(&mut other.tag_samples);
            other.tag_matches.iter().for_each(|(sender, line)| self.tag_matches.insert(sender, line));
        } else {
            self.evidence = self.evidence.max(other.evidence).min(Evidence::Partial);
            (self.difference, self.readings) = (None, PageReadings::new(self.readings.code));
            self.found_cells.clear();
        }
        self.first_confirmed_line = None;
        let get_hull = |left: &Range<u64>, right: &Range<u64>| left.start.min(right.start)..left.end.max(right.end);
        (self.rows, self.lines) = (get_hull(&self.rows, &other.rows), get_hull(&self.lines, &other.lines));
        self.rounds = *self.rounds.start().min(other.rounds.start())..=*self.rounds.end().max(other.rounds.end());
        for (set, other_set) in self.get_sender_sets().into_iter().zip(other.get_sender_sets()) {
            *set = set.union(&std::mem::take(other_set));
        }
    }

    /// Records that the cell of `term` exists, if it is in the gap's rows. Returns it unless it has been returned before.
    fn add_cell(&mut self, term: CellTerm, subtracted_terms: Option<&mut Vec<CellTerm>>) -> Option<CellKey> {
        let cell = locate_cell(term.id.client, term.value, &self.rows)?;
        let is_new = !self.found_cells.contains_key(&cell);
        let round = self.found_cells.entry(cell).or_default();
        if let Some(terms) = subtracted_terms.filter(|_| round.is_none()) {
            *round = Some(term.id.round);
            terms.push(term.negate_value());
        }
        is_new.then_some(cell)
    }

    /// Pairs each of `cells`, which the gap has returned, with its submission round if that is known.
    pub fn attach_rounds(&self, cells: Vec<CellKey>) -> Vec<(CellKey, Option<Round>)> {
        cells.into_iter().map(|cell| (cell, self.found_cells.get(&cell).copied().flatten())).collect()
    }

    /// Decodes the sums as far as possible, and returns the new cells. Some are guesses, which only a poll can verify.
    pub fn resolve_sums(&mut self) -> Vec<CellKey> {
        let Some(mut difference) = self.difference.take() else { return Vec::new() };
        let terms = difference.decode_terms(*self.rounds.end(), &mut self.index_search);
        difference.is_decoded = terms.is_some();
        let (mut cells, mut subtracted) =
            (Vec::from_iter(self.index_search.resolve_sums().map(CellKey::from)), Vec::new());
        for term in terms.into_iter().flatten() {
            let is_single = difference.has_unique_locator(term);
            let is_earlier =
                Position::from_element(term.value, self.rows.end).is_some_and(|cell| cell.row < self.rows.start);
            subtracted.extend((is_single && is_earlier).then(|| term.negate_value()));
            cells.extend(self.add_cell(term, is_single.then_some(&mut subtracted)));
        }
        add_cells(&mut difference.sums.0, subtracted.into_iter());
        if let Some(mut residuals) = decode_senders(&difference.sums) {
            residuals.retain(|&(sender, _)| self.residual_senders.contains(sender));
            self.retain_senders(&residuals.iter().map(|&(sender, _)| sender).collect());
            self.has_residuals = true;
            let terms =
                residuals.into_iter().map(|(client, value)| CellTerm { id: SubmissionId { round: 0, client }, value });
            cells.extend(terms.filter_map(|term| self.add_cell(term, None)));
        }
        self.difference = Some(difference);
        cells
    }

    fn get_retained_lines(&self) -> Range<u64> {
        intersect_rows(&self.lines, &(self.first_retained_line..u64::MAX))
    }

    /// Finishes those of `senders` whose retained pages are confirmed.
    fn finish_senders(&mut self, senders: impl Iterator<Item = ClientId>) {
        let (lines, geometries) = (self.get_retained_lines(), Geometries::new(self.readings.code));
        let senders = senders.filter(|&sender| self.open_senders.contains(sender));
        let finished = senders.filter(|&sender| self.readings.has_confirmed_lines(&geometries, sender, &lines));
        let finished = ClientSet::from_iter(finished);
        self.open_senders = self.open_senders.difference(&finished);
        if !finished.is_empty() || self.first_confirmed_line.is_none() {
            self.first_confirmed_line = Some(self.first_retained_line);
        }
        if lines == self.lines {
            self.unsearched_senders = self.unsearched_senders.difference(&finished);
        }
    }

    /// Ends the search of the lines that have expired by `reading`, or that a rollback has removed.
    pub fn clip_lines(&mut self, MailboxReading { rows, table, .. }: &MailboxReading) {
        let end_line = if rows.end >= self.rows.end {
            table.line_count.clamp(self.lines.start, self.lines.end)
        } else {
            self.lines.end
        };
        if end_line < self.lines.end || table.first_line > self.first_retained_line {
            (self.lines.end, self.first_retained_line) = (end_line, table.first_line.max(self.first_retained_line));
            self.finish_senders(self.open_senders.clone().iter());
            self.tag_matches.retain_lines(&self.get_retained_lines());
        }
    }

    /// Ends the search of `rows`, which no server holds.
    pub fn remove_rows(&mut self, rows: Range<u64>) {
        if rows.start <= self.rows.start && self.rows.end <= rows.end {
            (self.open_senders, self.first_confirmed_line) = (ClientSet::default(), None);
        }
        self.index_search.remove_rows(rows);
    }

    /// Removes the rows from `row_count` on, and the sums if they may include cells of those.
    pub fn truncate_rows(&mut self, row_count: u64) {
        self.remove_rows(row_count..u64::MAX);
        self.index_search.truncate_rows(row_count);
        if self.rows.end > row_count {
            (self.rows.end, self.difference) = (row_count.max(self.rows.start), None);
            self.evidence = self.evidence.min(Evidence::Partial);
        }
    }

    /// Returns the lowest row from `first_row` on that may hold an unknown cell of a sender for which `is_sender` holds.
    pub fn find_lowest_row(&self, first_row: u64, is_sender: impl Fn(ClientId) -> bool) -> Option<u64> {
        let row = (self.rows.end > first_row && self.open_senders.iter().any(is_sender))
            .then(|| self.rows.start.max(first_row));
        row.into_iter().chain(self.index_search.find_lowest_row(first_row)).min()
    }

    /// Returns whether no page is left to read from `first_row` on.
    pub fn is_finished(&self, first_row: u64) -> bool {
        self.find_lowest_row(first_row, |_| true).is_none()
    }

    fn is_decoded(&self) -> bool {
        self.difference.as_ref().is_some_and(|difference| difference.is_decoded)
    }

    /// Estimates the unknown cells from `first_row` on, without those of `blocked` senders. It is 0 if the search only makes
    /// sure that there are none.
    pub fn count_unknown_cells(&self, first_row: u64, blocked: &ClientSet) -> u64 {
        let max_count = if self.is_decoded() || self.rows.end <= first_row {
            0
        } else if self.has_residuals {
            usize::MAX
        } else {
            1
        };
        let count = self.open_senders.difference(blocked).len().min(max_count) as u64
            + self.index_search.count_unknown_cells(first_row);
        if self.evidence == Evidence::None { 0 } else { count }
    }

    /// Returns the fewest and the most of the unknown cells that lie before `first_row`, without those of `blocked` senders.
    pub fn count_expired_cells(&self, first_row: u64, blocked: &ClientSet) -> [u64; 2] {
        if self.evidence == Evidence::None || first_row <= self.rows.start {
            return [0; 2];
        }
        let is_expired = self.rows.end <= first_row;
        let line_count = if is_expired { self.lines.end } else { self.get_retained_lines().start.min(self.lines.end) }
            - self.lines.start;
        let open_count = if is_expired { 0 } else { self.open_senders.difference(blocked).len() };
        let sender_count = if self.is_decoded() { 0 } else { self.unsearched_senders.difference(blocked).len() };
        let has_blocked_sender = !self.residual_senders.intersection(blocked).is_empty();
        let min_count = match &self.difference {
            Some(difference) if open_count == 0 && !has_blocked_sender && !difference.has_legacy_cells => {
                MAX_DECODED_CELLS + 1
            }
            _ if self.has_residuals => sender_count.saturating_sub(open_count),
            _ => 0,
        };
        let cell_count = (first_row.min(self.rows.end) - self.rows.start) * COLUMN_COUNT as u64;
        // A blocked sender keeps the gap open after the others are finished, whose confirmed lines then expire.
        let finished_count = sender_count.saturating_sub(self.open_senders.difference(blocked).len());
        let unconfirmed_count =
            self.first_confirmed_line.map_or(line_count, |line| line.saturating_sub(self.lines.start));
        let confirmed_count = line_count.saturating_sub(unconfirmed_count);
        let max_count = cell_count.min(line_count * sender_count as u64 - confirmed_count * finished_count as u64);
        let [legacy_min, legacy_max] = self.index_search.count_expired_cells(first_row);
        let min_count = max_count.min(min_count as u64) + legacy_min;
        [if self.evidence == Evidence::Exact { min_count } else { 0 }, max_count + legacy_max]
    }

    /// Iterates over the senders that are known to have a cell which has not been found, and may lie before `first_row`.
    pub fn iter_expired_senders(&self, first_row: u64) -> impl Iterator<Item = ClientId> {
        let has_named_senders = self.has_residuals && self.evidence == Evidence::Exact;
        let is_expired = has_named_senders && self.count_expired_cells(first_row, &ClientSet::default())[1] > 0;
        is_expired.then(|| self.unsearched_senders.iter()).into_iter().flatten()
    }

    /// Returns the senders whose pages are not confirmed.
    pub fn get_open_senders(&self) -> &ClientSet {
        &self.open_senders
    }

    /// Returns the blocks of `geometry` that have a retained line of the gap.
    pub fn count_blocks(&self, geometry: &PageGeometry) -> u64 {
        let blocks = geometry.get_blocks(&self.get_retained_lines());
        blocks.end - blocks.start
    }

    /// Applies [`list_covered_blocks`] to the gap's lines.
    pub fn list_covered_blocks(
        &self,
        pages: &PageRanges,
        geometries: &Geometries,
    ) -> Vec<(PageShape, u64, Range<u64>)> {
        list_covered_blocks(&self.get_retained_lines(), pages, geometries)
    }

    /// Records the unread pages of `sender` in `lines` if one of its `entries` there has a tag for the mailbox. Returns whether one has.
    fn match_tags(
        &mut self,
        sender: ClientId,
        mut entries: Vec<Entry>,
        lines: &Range<u64>,
        open_entries: &EntryOpener<'_>,
    ) -> bool {
        // The tag of a submission of protocol 3 matches every key.
        entries.retain(|entry| !self.rounds.contains(&entry.tag.value().into()));
        if !self.open_senders.contains(sender)
            || open_entries([sender, self.mailbox], &entries, self.rounds.clone()).is_empty()
        {
            return false;
        }
        let geometries = Geometries::new(self.readings.code);
        let short = geometries.get_geometry(PageShape::Short);
        for line in short.get_blocks(lines).map(|block| short.get_lines(block).end.min(self.lines.end) - 1) {
            if self.readings.count_entry_polls(&geometries, PageShape::Short, sender, line) == 0 {
                self.tag_matches.insert(sender, line);
            }
        }
        true
    }

    /// Searches a `polled` page, and returns the new cells.
    pub fn record_page(&mut self, polled: &PolledPage<'_>, open_entries: &EntryOpener<'_>) -> Vec<CellKey> {
        let &PolledPage { page, column, code, cell, .. } = polled;
        let geometry = *Geometries::new(code).get_geometry(page.shape);
        let (lines, senders) = (
            intersect_rows(&geometry.get_lines(page.block), &self.get_retained_lines()),
            geometry.iter_senders(page, column),
        );
        if lines.is_empty()
            || intersect_rows(&lines, &polled.lines) != lines
            || !senders.clone().any(|sender| self.open_senders.contains(sender))
        {
            return Vec::new();
        }
        if self.readings.code != code {
            (self.readings, self.tag_samples) = (PageReadings::new(code), TagSamples::default());
        }
        let entries = Vec::from_iter(
            senders.clone().map(|sender| geometry.read_entries(sender, page.block, cell, lines.clone())),
        );
        // Servers can cause a reply of zeros at will, so two of them confirm nothing.
        let fingerprint = (cell.last() == Some(&Fp::ONE)).then(|| compute_fingerprint(&entries));
        if self.readings.record_reading((page, column), fingerprint) {
            self.finish_senders(senders);
            return Vec::new();
        }
        if page.shape == PageShape::Tags {
            let matches =
                senders.zip(entries).map(|(sender, entries)| self.match_tags(sender, entries, &lines, open_entries));
            let match_count = matches.map(usize::from).sum();
            self.tag_samples.record_page(page.block, match_count);
            return Vec::new();
        }
        let (mut cells, mut subtracted) = (Vec::new(), Vec::new());
        for (client, entries) in senders.zip(entries) {
            self.tag_matches.remove_lines(client, &lines);
            if self.open_senders.contains(client) {
                for (round, value) in open_entries([client, self.mailbox], &entries, self.rounds.clone()) {
                    cells.extend(
                        self.add_cell(CellTerm { id: SubmissionId { round, client }, value }, Some(&mut subtracted)),
                    );
                }
            }
        }
        cells.extend(self.subtract_terms(subtracted));
        cells
    }

    /// Takes those of the `terms` of a partition that are in the gap, and returns the new cells.
    pub fn record_partition(&mut self, terms: &[CellTerm]) -> Vec<CellKey> {
        let (mut cells, mut subtracted) = (Vec::new(), Vec::new());
        for &term in terms {
            if self.open_senders.contains(term.id.client) && self.rounds.contains(&term.id.round) {
                let is_single = self.difference.as_ref().is_some_and(|difference| difference.has_unique_locator(term));
                cells.extend(self.add_cell(term, is_single.then_some(&mut subtracted)));
            }
        }
        cells.extend(self.subtract_terms(subtracted));
        cells
    }

    /// Adds the `negated_terms` to the sums, and returns the new cells that those then determine.
    fn subtract_terms(&mut self, negated_terms: Vec<CellTerm>) -> Vec<CellKey> {
        let Some(difference) = self.difference.as_mut().filter(|_| !negated_terms.is_empty()) else {
            return Vec::new();
        };
        add_cells(&mut difference.sums.0, negated_terms.into_iter());
        self.resolve_sums()
    }
}
