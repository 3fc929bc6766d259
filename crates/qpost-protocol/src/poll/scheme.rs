//! The public part of a fetch, and the dimensions that follow from it.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::LongRequest;
use crate::code::Code;
use crate::epoch::Epoch;
use crate::input::Packing;
use crate::parameters::{
    COLUMN_COUNT, FETCH_CELLS, Parameters, get_crash_tolerance, get_degree, get_fetch_lanes, get_max_reply_quorum,
};
use crate::selector::{DIGIT_LENGTH, get_selector_length};
use crate::window::{
    Levels, MIN_STRIDED_LEVELS, PASS_ROUNDS, PLANNED_STRIDED_LEVELS, Window, count_required_entries,
    derive_level_entries,
};
use crate::{ClientId, Round, SubmissionId};

/// The elements of a poll on a long window: one digit for each nonzero element of its selector.
pub const LONG_POLL_ELEMENTS: usize = 2 * DIGIT_LENGTH;
/// Selectors of this length, which cover 7,000 rows, fit an upload in every network.
pub(crate) const MIN_SHORT_SELECTOR_LENGTH: usize = 120;
/// The common window of a longer selector would not fit a long one, beside the lagging ranges and their pages.
const MAX_SHORT_SELECTOR_LENGTH: usize = 460;
/// One entry of a short window in this many is reserved for pages.
const ENTRIES_PER_PAGE: u64 = 20;
/// A mailbox reads half rows in one of this many passes, since far fewer than t servers can alter whole rows unnoticed.
pub const HALF_ROW_PERIOD: u64 = 3;

/// The columns of a batch. More columns cost fewer bytes, and leave fewer surplus shares to correct wrong ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum FetchWidth {
    /// So few that the gateway corrects t wrong shares. It costs up to six times as much as `Half`.
    Narrow,
    /// Those of `Half` after the crash of 30% of the servers, for rows that only the survivors hold.
    Outage,
    /// Up to half of a row, which 70% of the servers can answer.
    #[default]
    Half,
    /// A whole row, which needs almost every server that has the rows.
    Whole,
}

/// What a client chooses in public. It must not depend on the client's mail.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FetchHeader {
    /// The rows that every poll covers.
    pub window: Window,
    /// Whether it has no polls, because the second part of the previous round's reply is due. Otherwise it has one per column.
    pub is_mailbox_only: bool,
    /// The widest batches that servers may use.
    pub max_width: FetchWidth,
    /// Whether the mailbox reply has all sums, and not only the [short](crate::mailbox::SumSet::Short) set.
    pub has_all_sums: bool,
    /// The client's claim on the budget of long fetches.
    pub request: LongRequest,
}

/// Returns whether the fetch `id` always has polls. Each mailbox has one such round per pass, and consecutive mailboxes alternate.
pub fn is_poll_scheduled(id: SubmissionId) -> bool {
    id.round % PASS_ROUNDS == u64::from(id.client.0) % PASS_ROUNDS
}

/// Returns the first round after that of `id` in which its mailbox [always polls](is_poll_scheduled).
pub fn get_next_poll_round(id: SubmissionId) -> Round {
    id.round.saturating_add(if is_poll_scheduled(id) { PASS_ROUNDS } else { 1 })
}

/// The parameters of an epoch on which its fetches depend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct FetchScheme {
    /// t, the privacy threshold.
    pub threshold: usize,
    /// The dropbox code in which the fetches are answered.
    pub code: Code,
    /// The lanes of a client's sharing.
    pub input_lanes: usize,
    /// The number of key holders.
    pub holder_count: usize,
    /// The clients whose short selectors have disjoint lane points, so that servers can reshare them at once.
    pub merged_client_count: usize,
    /// The most rows of a client's sharing. Every upload is padded to them.
    max_input_rows: usize,
    /// The dimensions of the common window.
    pub levels: Levels,
}

/// The polls of a fetch whose selectors share one sharing, and whose replies share one codeword.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PollBatch {
    /// The columns of the polls.
    pub polls: Range<usize>,
    /// The group of codewords that holds their columns.
    pub group: usize,
    /// The lanes of their columns.
    pub lanes: Range<usize>,
}

/// Returns the entries that a short selector of `length` elements names.
fn count_short_entries(length: usize) -> u64 {
    let length = length.min(MAX_SHORT_SELECTOR_LENGTH) as u64;
    length * (length - 1) / 2
}

/// Returns those of [`count_short_entries`] that are not reserved for pages.
fn count_short_rows(length: usize) -> u64 {
    count_short_entries(length) - count_short_entries(length) / ENTRIES_PER_PAGE
}

/// Returns the length of the shortest short selector whose window has `strided_count` strided levels.
fn get_required_length(parameters: &Parameters, strided_count: usize) -> usize {
    let row_count = count_required_entries(derive_level_entries(parameters), strided_count);
    get_selector_length(row_count + row_count.div_ceil(ENTRIES_PER_PAGE - 1))
        .clamp(MIN_SHORT_SELECTOR_LENGTH, MAX_SHORT_SELECTOR_LENGTH)
}

/// Returns the length that the tiles of a short selector must reach while all members hold keys.
pub fn derive_selector_length(parameters: &Parameters) -> usize {
    get_required_length(parameters, PLANNED_STRIDED_LEVELS)
}

impl FetchScheme {
    /// Returns the scheme of an epoch.
    ///
    /// A short selector normally fills the lanes of one sharing, and two clients are merged. If that leaves a large network
    /// too few levels, a selector has several tiles of two thirds of those lanes, and three clients are merged. That choice
    /// assumes 5t key holders, so that departures enlarge no fetch until the window has its fewest levels.
    pub fn new(parameters: &Parameters, threshold: usize, code: Code, holder_count: usize) -> Self {
        let (min_length, required_length) =
            (get_required_length(parameters, MIN_STRIDED_LEVELS), derive_selector_length(parameters));
        let planned_max_lanes = get_fetch_lanes(5 * threshold, threshold);
        let ordinary_length = planned_max_lanes.max(MIN_SHORT_SELECTOR_LENGTH);
        let is_lengthened = required_length > ordinary_length;
        let merged_client_count = if is_lengthened && ordinary_length == planned_max_lanes { 3 } else { 2 };
        let [planned_lanes, input_lanes] = [planned_max_lanes, get_fetch_lanes(holder_count, threshold)]
            .map(|lanes| (2 * lanes / merged_client_count).max(1));
        let planned_tile_count = if is_lengthened { required_length.div_ceil(planned_lanes) } else { 1 };
        let tile_count = planned_tile_count.max(min_length.div_ceil(input_lanes));
        let max_input_rows = (COLUMN_COUNT * LONG_POLL_ELEMENTS).div_ceil(input_lanes).max(COLUMN_COUNT * tile_count);
        let [planned_rows, row_count] =
            [ordinary_length.max(planned_tile_count * planned_lanes), max_input_rows / COLUMN_COUNT * input_lanes]
                .map(count_short_rows);
        let levels = Levels::derive(parameters, code, planned_rows, row_count);
        Self { threshold, code, input_lanes, holder_count, merged_client_count, max_input_rows, levels }
    }

    /// Returns the scheme of the fetches of `epoch`.
    pub fn from_epoch(epoch: &Epoch) -> Self {
        Self::new(&epoch.parameters.value, epoch.threshold, epoch.get_code(), epoch.holders.len())
    }

    /// Returns the scheme of a new network of `server_count` servers.
    pub fn from_parameters(parameters: &Parameters, server_count: usize) -> Self {
        let threshold = parameters.min_threshold;
        Self::new(parameters, threshold, Code::from_membership(server_count, threshold), server_count)
    }

    /// Returns the degree of a client's sharing.
    pub fn get_input_degree(&self) -> usize {
        get_degree(self.threshold, self.input_lanes)
    }

    /// Returns the most lanes of a tile of a long selector.
    pub fn get_long_lanes(&self) -> usize {
        get_fetch_lanes(self.holder_count, self.threshold)
    }

    /// Returns the most rows of a client's sharing. Every upload is padded to them.
    pub fn get_max_input_rows(&self) -> usize {
        self.max_input_rows
    }

    /// Returns the most entries of a short window, whose selectors fit an upload.
    pub fn get_max_short_entries(&self) -> u64 {
        count_short_entries(self.max_input_rows / COLUMN_COUNT * self.input_lanes)
    }

    /// Returns the most pages of a short window.
    pub fn get_page_capacity(&self) -> u64 {
        self.get_max_short_entries() / ENTRIES_PER_PAGE
    }

    /// Returns the number of elements of a selector for `window`.
    pub fn get_selector_length(&self, window: &Window) -> usize {
        get_selector_length(window.count_row_entries(&self.levels) + window.count_pages(self))
    }

    /// Returns the index of the first lane point of a client's sharing.
    pub fn get_first_input_lane(&self, client: ClientId, window: &Window) -> usize {
        // Only every second client polls in a round.
        let index = client.0 as usize / PASS_ROUNDS as usize;
        if window.is_long() { 0 } else { index % self.merged_client_count * self.input_lanes }
    }

    /// Each selector of a short window starts a new row. The digits of a long window are contiguous.
    pub(crate) fn get_packing(&self, window: &Window) -> Packing {
        let (segment_count, segment_length) = if window.is_long() {
            (1, COLUMN_COUNT * LONG_POLL_ELEMENTS)
        } else {
            (COLUMN_COUNT, self.get_selector_length(window))
        };
        Packing { segment_count, segment_length, lanes: self.input_lanes }
    }

    /// Returns the rows of a client's sharing for `window`.
    pub fn get_input_rows(&self, window: &Window) -> usize {
        self.get_packing(window).get_row_count()
    }

    fn get_batch_quorum(&self, column_count: usize) -> usize {
        self.code.get_reply_quorum(self.threshold, column_count * self.code.get_stripe_lanes())
    }

    /// Returns the servers with all rows from which an attempt answers whole rows, if it has `threshold`. The surplus is for late ones.
    pub fn get_whole_holder_count(&self, threshold: usize) -> usize {
        Self { threshold, ..*self }.get_batch_quorum(COLUMN_COUNT) + (threshold / 10).max(2)
    }

    /// Returns the widest batches that the code and the key holders allow.
    pub fn get_max_width(&self) -> FetchWidth {
        let has_whole_rows =
            self.code.get_group_count() == 1 && self.get_whole_holder_count(self.threshold) <= self.holder_count;
        if has_whole_rows { FetchWidth::Whole } else { FetchWidth::Half }
    }

    /// Returns the widest batches that the fetch `id` asks for. A repetition has those of its scheduled polls, and every round
    /// has the same mix.
    pub fn get_scheduled_width(&self, id: SubmissionId) -> FetchWidth {
        let pass_index = get_next_poll_round(id).wrapping_add(u64::from(id.client.0)) / PASS_ROUNDS;
        let is_half = self.get_max_width() == FetchWidth::Whole && pass_index.is_multiple_of(HALF_ROW_PERIOD);
        if is_half { FetchWidth::Half } else { FetchWidth::Whole }
    }

    /// Returns the width of the fetch with `header`, in an attempt that answers whole rows if `is_whole`.
    pub fn get_width(&self, header: &FetchHeader, is_whole: bool) -> FetchWidth {
        header.max_width.min(if is_whole { self.get_max_width() } else { FetchWidth::Half })
    }

    /// Returns the key holders that remain after the crash of 30% of the nominal size.
    fn count_outage_holders(&self) -> usize {
        let nominal_count = self.holder_count.max(5 * self.threshold);
        self.holder_count.min(nominal_count - get_crash_tolerance(nominal_count))
    }

    /// Returns the columns of a batch. In an outage, that of [`FetchWidth::Half`] has fewer, which lowers its quorum.
    fn get_batch_columns(&self, width: FetchWidth) -> usize {
        let max_quorum = match width.min(self.get_max_width()) {
            FetchWidth::Narrow => self.holder_count.saturating_sub(2 * self.threshold),
            FetchWidth::Outage => get_max_reply_quorum(self.count_outage_holders(), self.threshold),
            FetchWidth::Half => get_max_reply_quorum(self.holder_count, self.threshold),
            FetchWidth::Whole => return COLUMN_COUNT,
        };
        let is_suitable = |&count: &usize| {
            self.code.get_group_columns().is_multiple_of(count) && self.get_batch_quorum(count) <= max_quorum
        };
        (1..=FETCH_CELLS).rev().filter(|&count| FETCH_CELLS.is_multiple_of(count)).find(is_suitable).unwrap_or(1)
    }

    /// Returns the shares that determine a reply: one more than its degree.
    pub fn get_reply_quorum(&self, width: FetchWidth) -> usize {
        self.get_threshold_quorum(self.threshold, width)
    }

    /// Returns the [reply quorum](Self::get_reply_quorum) if the servers reshare the selectors with `threshold`.
    pub fn get_threshold_quorum(&self, threshold: usize, width: FetchWidth) -> usize {
        Self { threshold, ..*self }.get_batch_quorum(self.get_batch_columns(width))
    }

    /// Returns the shares beyond the reply quorum that a gateway gets unrequested.
    pub fn get_spare_share_count(&self) -> usize {
        (3 * self.holder_count / 100).max(2)
    }

    /// Returns the length of a server's share of a reply: one element for each batch and codeword of a group.
    pub fn get_reply_share_length(&self, width: FetchWidth) -> usize {
        self.get_batch_count(width) * self.code.get_group_codewords()
    }

    /// Returns the batches of a fetch.
    pub fn get_batch_count(&self, width: FetchWidth) -> usize {
        COLUMN_COUNT / self.get_batch_columns(width)
    }

    /// Returns the batches of a fetch, in the order of their columns.
    pub fn list_batches(&self, width: FetchWidth) -> Vec<PollBatch> {
        let (column_count, stripe_lanes) = (self.get_batch_columns(width), self.code.get_stripe_lanes());
        let create_batch = |column: usize| {
            let first_lane = self.code.get_column_lanes(column).start;
            PollBatch {
                polls: column..column + column_count,
                group: column / self.code.get_group_columns(),
                lanes: first_lane..first_lane + column_count * stripe_lanes,
            }
        };
        (0..COLUMN_COUNT).step_by(column_count).map(create_batch).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::parameters::MIN_SERVERS;
    use crate::selector::MAX_SELECTOR_LENGTH;
    use crate::window::MAX_LAGGING_ENTRIES;

    fn create_scheme(server_count: usize, client_count: usize) -> FetchScheme {
        let parameters = Parameters::derive_defaults(server_count, client_count, Duration::from_secs(60), 0);
        FetchScheme::from_parameters(&parameters, server_count)
    }

    #[test]
    fn every_size_survives_a_fifth_down_or_wrong_and_fits_its_longest_windows() {
        for holder_count in (MIN_SERVERS..200).chain((200..3000).step_by(50)) {
            for scheme in [1, 5000, 1 << 16].map(|client_count| create_scheme(holder_count, client_count)) {
                assert!(scheme.get_reply_quorum(FetchWidth::Half) + scheme.threshold <= holder_count, "{scheme:?}");
                assert!(
                    scheme.get_reply_quorum(FetchWidth::Narrow) + 2 * scheme.threshold <= holder_count,
                    "{scheme:?}"
                );
                for end in (1 << 30..).step_by(7).take(200) {
                    let window = Window::from_end(end);
                    assert!(scheme.get_input_rows(&window) <= scheme.get_max_input_rows(), "{scheme:?}");
                    let long_window = window.with_lagging_rows(end - MAX_LAGGING_ENTRIES..end, 0);
                    assert!(scheme.get_selector_length(&long_window) <= MAX_SELECTOR_LENGTH, "{scheme:?}");
                }
            }
        }
    }

    #[test]
    fn only_a_network_with_too_few_levels_merges_three_clients() {
        let describe_scheme = |scheme: FetchScheme| {
            let tile_count = scheme.get_input_rows(&Window::from_end(1 << 30)) / COLUMN_COUNT;
            (scheme.input_lanes, tile_count, scheme.merged_client_count)
        };
        let schemes = [create_scheme(500, 5000), create_scheme(1000, 5000), create_scheme(1000, 50_000)];
        assert_eq!(schemes.map(describe_scheme), [(150, 1, 2), (300, 1, 2), (200, 2, 3)]);
    }
}
