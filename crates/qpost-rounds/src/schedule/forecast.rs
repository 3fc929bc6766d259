//! The fetches of a client that will probably scan a row.
//!
//! A *slot* is one poll of a column. Slot 0 is in the current fetch, and the later ones follow pass by pass, with one for
//! each mailbox. The forecast assumes that the client stays online, and that every fetch is admitted and answered.

use std::ops::Range;

use qpost_protocol::poll::{FetchHeader, ROUTINE_NICENESS};
use qpost_protocol::window::{
    Level, PASS_ROUNDS, REPEATED_LEVEL_COUNT, StridedRange, get_phase_offset, get_residue_step,
};

use super::own_ages::{CATCH_UP_SCANS, OwnAges, find_lag};
use super::sweep::{Sweep, find_sweep_level};
use super::{PublicInputs, get_phase};

/// The stride from which a row's scans are *sparse*: at least a day apart, with rounds of a minute.
const MIN_SPARSE_STRIDE: u64 = 720;

/// What one fetch covers, and what the later ones will.
#[derive(Clone)]
pub struct ScanForecast {
    /// Those of the fetch.
    pub inputs: PublicInputs,
    /// Whether its reply has a second part. Otherwise it returns only the polls whose partner is a dummy.
    pub has_second_part: bool,
    /// Whether the previous round's fetch was the first of a session, and so knew none of the new cells.
    pub follows_first_fetch: bool,
    header: FetchHeader,
    ranges: Vec<StridedRange>,
    /// The rows that each pass adds.
    pass_rows: u64,
    /// The oldest row within retention.
    first_row: u64,
    /// The passes from the current one on whose windows are extended.
    extended_count: u64,
    own_ages: OwnAges,
    /// The rows of the sweep, and its remaining passes.
    sweep: (Range<u64>, u64),
    cycles: Vec<Cycle>,
}

/// The order in which a level scans its residues.
#[derive(Clone)]
struct Cycle {
    level: Level,
    /// The pass, modulo the stride, that has residue 1.
    unit_pass: u64,
    /// By mailbox.
    phase_offsets: Vec<u64>,
}

/// Returns the inverse of `value` modulo the prime `modulus`.
fn invert_value(value: u64, modulus: u64) -> u64 {
    if value <= 1 { value } else { (modulus - modulus / value) * invert_value(modulus % value, modulus) % modulus }
}

impl Cycle {
    /// Returns the passes from `pass` to the next one that has the residue of `row`.
    fn count_waiting_passes(&self, row: u64, pass: u64) -> u64 {
        let stride = self.level.stride;
        (row % stride * self.unit_pass + stride - pass % stride) % stride
    }
}

impl ScanForecast {
    pub(super) fn new(
        inputs: PublicInputs,
        (header, [has_second_part, follows_first_fetch]): (FetchHeader, [bool; 2]),
        [pass_rows, first_row, extended_count]: [u64; 3],
        own_ages: OwnAges,
        sweep: &Sweep,
    ) -> Self {
        let (levels, mailbox_count) = (&inputs.scheme.levels, inputs.mailbox_count as u64);
        let create_cycle = |level: Level| Cycle {
            unit_pass: invert_value(get_residue_step(level.stride), level.stride),
            phase_offsets: (0..mailbox_count)
                .map(|index| get_phase_offset(level.stride, get_phase(index, mailbox_count)))
                .collect(),
            level,
        };
        let ranges = header.window.iter_ranges(levels, inputs.round).collect();
        let swept_rows = sweep.find_swept_rows(levels, &header.window).unwrap_or_default();
        let sweep = (swept_rows, sweep.count_remaining_parts(&inputs, &header.window) / PASS_ROUNDS);
        Self {
            inputs,
            has_second_part,
            follows_first_fetch,
            header,
            ranges,
            pass_rows,
            first_row,
            extended_count,
            own_ages,
            sweep,
            cycles: levels.iter_levels().map(create_cycle).collect(),
        }
    }

    /// Returns the forecast for another `header` than the schedule's.
    #[cfg(feature = "lab")]
    pub fn replace_header(self, header: FetchHeader) -> Self {
        Self::new(
            self.inputs,
            (header, [self.has_second_part, self.follows_first_fetch]),
            [self.pass_rows, self.first_row, 0],
            self.own_ages,
            &Sweep::default(),
        )
    }

    /// Returns the header of the fetch.
    pub fn get_header(&self) -> &FetchHeader {
        &self.header
    }

    /// Returns whether the fetch covers `row`. This is exact.
    pub fn has_row(&self, row: u64) -> bool {
        self.ranges.iter().any(|range| range.find_entry(row).is_some())
    }

    /// Returns the row before which scans are sparse.
    pub fn find_sparse_end(&self) -> u64 {
        let first_sparse = self.cycles.iter().find(|cycle| cycle.level.stride >= MIN_SPARSE_STRIDE);
        let window = &self.header.window;
        let end_row = first_sparse.map_or(0, |cycle| window.end.saturating_sub(cycle.level.distances.start));
        // Servers need not admit the next routine sweep.
        let is_routine = self.header.request.niceness == ROUTINE_NICENESS;
        window.iter_lagging_rows().filter(|_| !is_routine).map(|rows| rows.start).fold(end_row, u64::min)
    }

    /// Returns the first slot after `slot` that covers `row`, if there is one before it expires.
    pub fn find_next_slot(&self, row: u64, slot: u64) -> Option<u64> {
        // The other methods count slots from the first mailbox's in this pass.
        let own_slot = self.inputs.mailbox_index as u64;
        let finders =
            [Self::find_common_slot, Self::find_extended_slot, Self::find_lagging_slot, Self::find_sweep_slot];
        let slot = finders.into_iter().filter_map(|find_slot| find_slot(self, row, own_slot + slot + 1)).min()?;
        // Once rows expire, they do so as fast as new ones arrive.
        let first_row = self.first_row + slot / self.inputs.mailbox_count as u64 * self.pass_rows;
        (self.first_row == 0 || row >= first_row).then_some(slot - own_slot)
    }

    fn get_pass(&self) -> u64 {
        self.header.window.get_pass(self.inputs.round)
    }

    /// Returns the slots from `first_slot` on in the `passes`, which count from the current one.
    fn get_slots(&self, [start, end]: [u64; 2], first_slot: u64) -> Range<u64> {
        let mailbox_count = self.inputs.mailbox_count as u64;
        first_slot.max(start * mailbox_count)..end * mailbox_count
    }

    /// Returns the passes after which `row` has at least `distance`.
    fn count_passes_until(&self, row: u64, distance: u64) -> u64 {
        (row + 1).saturating_add(distance).saturating_sub(self.header.window.end).div_ceil(self.pass_rows)
    }

    fn find_common_slot(&self, row: u64, first_slot: u64) -> Option<u64> {
        let (end, mailbox_count) = (self.header.window.end, self.inputs.mailbox_count as u64);
        let first_end = end + first_slot / mailbox_count * self.pass_rows;
        let mut cycles = (0..).zip(&self.cycles).skip_while(|(_, cycle)| row + cycle.level.distances.end < first_end);
        cycles.find_map(|(index, cycle @ Cycle { level: Level { distances, stride }, .. })| {
            let is_replaced = (1..self.cycles.len() - REPEATED_LEVEL_COUNT).contains(&index);
            let first_pass = if is_replaced { self.extended_count } else { 0 };
            let count_passes = |distance| self.count_passes_until(row, distance).max(first_pass);
            let slots = self.get_slots([distances.start, distances.end].map(count_passes), first_slot);
            let (pass, first_index) = (slots.start / mailbox_count, slots.start % mailbox_count);
            let common_wait = cycle.count_waiting_passes(row, self.get_pass() + pass);
            let mailbox_slots = (0..).zip(&cycle.phase_offsets).map(|(index, &offset)| {
                let is_past = (common_wait, index) < (offset, first_index);
                (pass + common_wait + u64::from(is_past) * stride - offset) * mailbox_count + index
            });
            mailbox_slots.min().filter(|slot| slots.contains(slot))
        })
    }

    fn find_extended_slot(&self, row: u64, first_slot: u64) -> Option<u64> {
        let pass_count = self.count_passes_until(row, self.inputs.scheme.levels.get_extended_rows());
        self.get_slots([0, pass_count.min(self.extended_count)], first_slot).next()
    }

    /// Returns the first slot from `first_slot` on in the `passes` in which a lagging range of `cycle` has `row`.
    fn find_range_slot(&self, cycle: &Cycle, passes: [u64; 2], row: u64, first_slot: u64) -> Option<u64> {
        let (slots, mailbox_count) = (self.get_slots(passes, first_slot), self.inputs.mailbox_count as u64);
        let pass = slots.start / mailbox_count;
        let scan_pass = pass + cycle.count_waiting_passes(row, self.get_pass() + pass);
        Some(slots.start.max(scan_pass * mailbox_count)).filter(|slot| slots.contains(slot))
    }

    fn find_sweep_slot(&self, row: u64, first_slot: u64) -> Option<u64> {
        let pass_count = self.sweep.0.contains(&row).then_some(self.sweep.1)?;
        let (level, distance) = find_sweep_level(&self.inputs.scheme.levels);
        let first_pass = self.count_passes_until(row, distance).min(pass_count);
        self.find_range_slot(&self.cycles[level], [first_pass, pass_count], row, first_slot)
    }

    fn has_catch_up_request(&self) -> bool {
        self.header.request.size > 0 && self.header.request.niceness != ROUTINE_NICENESS
    }

    fn find_lagging_slot(&self, row: u64, first_slot: u64) -> Option<u64> {
        let (levels, mailbox_count) = (&self.inputs.scheme.levels, self.inputs.mailbox_count as u64);
        let distance = self.header.window.end.checked_sub(row + 1).filter(|_| self.has_catch_up_request())?;
        let own_age = u64::from(self.own_ages.find_age(row)?);
        let slot = self.cycles.iter().find_map(|cycle @ Cycle { level: Level { distances, .. }, .. }| {
            let count_passes = |distance: u64| {
                (distance * CATCH_UP_SCANS).div_ceil(levels.get_level_entries()).saturating_sub(own_age)
            };
            self.find_range_slot(cycle, [distances.start, distances.end].map(count_passes), row, first_slot)
        })?;
        let pass = slot / mailbox_count;
        (distance + pass * self.pass_rows >= find_lag(levels, own_age + pass)?.1).then_some(slot)
    }
}
