//! The public part of a fetch, and the dimensions that follow from it.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::ClientId;
use crate::code::Code;
use crate::epoch::Epoch;
use crate::index::get_page_length;
use crate::input::Packing;
use crate::parameters::{FETCH_CELLS, get_degree};
use crate::window::{COMMON_INDICES, DIGIT_LENGTH, Window};

/// The elements of a poll on a long window: one digit for each nonzero element of its selector.
pub const LONG_POLL_ELEMENTS: usize = 2 * DIGIT_LENGTH;
/// Selectors of this length, which cover 7,000 rows, fit an upload in every network.
const MIN_SHORT_SELECTOR_LENGTH: usize = 120;

/// What a client chooses in public. It must not depend on the client's mail.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FetchHeader {
    /// The rows that every poll covers.
    pub window: Window,
    /// Whether the polls read the last [`FETCH_CELLS`] columns instead of the first.
    pub is_upper_half: bool,
    /// Whether a batch has so few columns that the gateway corrects t wrong shares. It costs up to six times as much.
    pub is_narrow: bool,
}

impl FetchHeader {
    /// Returns the column of each poll.
    pub fn get_columns(&self) -> Range<usize> {
        let first_column = usize::from(self.is_upper_half) * FETCH_CELLS;
        first_column..first_column + FETCH_CELLS
    }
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
}

/// The polls of a fetch whose selectors share one sharing, and whose replies share one codeword.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PollBatch {
    /// The indices of the polls in their fetch.
    pub polls: Range<usize>,
    /// The group of codewords that holds their columns.
    pub group: usize,
    /// The lanes of their columns.
    pub lanes: Range<usize>,
}

impl FetchScheme {
    /// Returns the scheme in which 70% of the key holders check a client's sharing. A reply needs about as many.
    pub fn new(threshold: usize, code: Code, holder_count: usize) -> Self {
        Self {
            threshold,
            code,
            input_lanes: (7 * holder_count / 10).saturating_sub(2 * threshold).max(1),
            holder_count,
        }
    }

    /// Returns the scheme of the fetches of `epoch`.
    pub fn from_epoch(epoch: &Epoch) -> Self {
        Self::new(epoch.threshold, epoch.get_code(), epoch.holders.len())
    }

    /// Returns the degree of a client's sharing.
    pub fn get_input_degree(&self) -> usize {
        get_degree(self.threshold, self.input_lanes)
    }

    /// Returns the most rows of a client's sharing. Every upload is padded to them.
    pub fn get_max_input_rows(&self) -> usize {
        (FETCH_CELLS * LONG_POLL_ELEMENTS)
            .div_ceil(self.input_lanes)
            .max(FETCH_CELLS * MIN_SHORT_SELECTOR_LENGTH.div_ceil(self.input_lanes))
    }

    /// Returns the most rows of a short window, whose selectors fit an upload.
    pub fn get_max_short_rows(&self) -> u64 {
        // Above `COMMON_INDICES`, not every pair names an entry.
        let selector_length = (self.get_max_input_rows() / FETCH_CELLS * self.input_lanes).min(COMMON_INDICES) as u64;
        let (entry_count, page_length) = (selector_length * (selector_length - 1) / 2, get_page_length(self.code));
        // A window can end in two partial pages.
        (entry_count - 2) * page_length / (page_length + 1)
    }

    /// Returns whether a client shares digits instead of selectors for `window`.
    pub fn is_long(&self, window: Window) -> bool {
        window.count_covered_rows() > self.get_max_short_rows()
    }

    /// Returns the index of the first lane point of a client's sharing. The short selectors of even and odd clients have
    /// disjoint points, so that servers can reshare two at once.
    pub fn get_first_input_lane(&self, client: ClientId, window: Window) -> usize {
        if self.is_long(window) { 0 } else { client.0 as usize % 2 * self.input_lanes }
    }

    /// Each selector of a short window starts a new row. The digits of a long window are contiguous.
    pub(crate) fn get_packing(&self, window: Window) -> Packing {
        let (segment_count, segment_length) = if self.is_long(window) {
            (1, FETCH_CELLS * LONG_POLL_ELEMENTS)
        } else {
            (FETCH_CELLS, window.get_selector_length(self.code))
        };
        Packing { segment_count, segment_length, lanes: self.input_lanes }
    }

    /// Returns the rows of a client's sharing for `window`.
    pub fn get_input_rows(&self, window: Window) -> usize {
        self.get_packing(window).get_row_count()
    }

    fn get_batch_quorum(&self, column_count: usize) -> usize {
        self.code.get_reply_quorum(self.threshold, column_count * self.code.get_stripe_lanes())
    }

    fn get_batch_columns(&self, is_narrow: bool) -> usize {
        let is_suitable = |&count: &usize| {
            let corrects_threshold = self.get_batch_quorum(count) + 2 * self.threshold <= self.holder_count;
            self.code.get_group_columns().is_multiple_of(count) && (corrects_threshold || !is_narrow)
        };
        (1..=FETCH_CELLS).rev().filter(|&count| FETCH_CELLS.is_multiple_of(count)).find(is_suitable).unwrap_or(1)
    }

    /// Returns the shares that determine a reply: one more than its degree.
    pub fn get_reply_quorum(&self, is_narrow: bool) -> usize {
        self.get_threshold_quorum(self.threshold, is_narrow)
    }

    /// Returns the [reply quorum](Self::get_reply_quorum) if the servers reshare the selectors with `threshold`.
    pub fn get_threshold_quorum(&self, threshold: usize, is_narrow: bool) -> usize {
        Self { threshold, ..*self }.get_batch_quorum(self.get_batch_columns(is_narrow))
    }

    /// Returns the shares beyond the reply quorum that a gateway gets unrequested.
    pub fn get_spare_share_count(&self) -> usize {
        (3 * self.holder_count / 100).max(2)
    }

    /// Returns the length of a server's share of a reply: one element for each batch and codeword of a group.
    pub fn get_reply_share_length(&self, is_narrow: bool) -> usize {
        FETCH_CELLS / self.get_batch_columns(is_narrow) * self.code.get_group_codewords()
    }

    /// Returns the batches of a fetch, in the order of their polls.
    pub fn list_batches(&self, header: &FetchHeader) -> Vec<PollBatch> {
        let (column_count, stripe_lanes) = (self.get_batch_columns(header.is_narrow), self.code.get_stripe_lanes());
        let create_batch = |(poll, column): (usize, usize)| {
            let first_lane = self.code.get_column_lanes(column).start;
            PollBatch {
                polls: poll..poll + column_count,
                group: column / self.code.get_group_columns(),
                lanes: first_lane..first_lane + column_count * stripe_lanes,
            }
        };
        header.get_columns().enumerate().step_by(column_count).map(create_batch).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::Fixture;
    use crate::parameters::MIN_SERVERS;
    use crate::window::{MAX_SELECTOR_LENGTH, MAX_WINDOW_ROWS};

    #[test]
    fn every_size_survives_a_fifth_down_or_wrong_and_fits_its_longest_windows() {
        for holder_count in (MIN_SERVERS..200).chain((200..3000).step_by(50)) {
            let scheme = FetchScheme::from_epoch(&Fixture::new(holder_count).epoch);
            assert!(scheme.get_reply_quorum(false) + scheme.threshold <= holder_count, "{holder_count}");
            assert!(scheme.get_reply_quorum(true) + 2 * scheme.threshold <= holder_count, "{holder_count}");
            for start in 0..get_page_length(scheme.code) {
                let short_window = Window::from(start..start + scheme.get_max_short_rows());
                assert!(scheme.get_input_rows(short_window) <= scheme.get_max_input_rows(), "{holder_count}");
                let long_window = Window { start, end: start + MAX_WINDOW_ROWS, has_sample: true };
                assert!(long_window.get_selector_length(scheme.code) <= MAX_SELECTOR_LENGTH, "{holder_count}");
            }
        }
    }
}
