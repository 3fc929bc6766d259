//! The predicted work of fetches, and of the rest of a round. Only integers occur, so that all servers get the same plan.

use qpost_field::dense;
use qpost_protocol::parameters::{COLUMN_COUNT, Parameters, get_degree, get_expansion_lanes, get_input_lanes};
use qpost_protocol::poll::{FetchScheme, FetchWidth, Window};
use serde::{Deserialize, Serialize};

use crate::cost::Traffic;
use crate::layer::get_spare_count;
use crate::{Layout, Step, add_slot_margin, balance_lanes, choose_batch_size};

/// The equal fetches over which the cost of one is averaged, since many share each sharing.
const SAMPLE_FETCH_COUNT: usize = 1200;
/// The bytes that all servers together send for a mailbox's submission, fetch and mailbox reply, besides those below. Fitted to
/// networks of 10 to 1,000 servers.
const SHARED_BYTES_PER_MAILBOX: usize = 150_000;
/// Those that each server sends for it.
const SERVER_BYTES_PER_MAILBOX: usize = 250;

/// An amount of the resources that fetches use at the mean server. Its encoding has a fixed width.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "[[u8; 8]; 2]", into = "[[u8; 8]; 2]")]
pub struct Work {
    /// The bytes of selectors and replies that it sends.
    pub bytes: u64,
    /// Those of the scan.
    pub multiplications: u64,
}

impl From<[[u8; 8]; 2]> for Work {
    fn from(fields: [[u8; 8]; 2]) -> Self {
        let [bytes, multiplications] = fields.map(u64::from_le_bytes);
        Self { bytes, multiplications }
    }
}

impl From<Work> for [[u8; 8]; 2] {
    fn from(work: Work) -> Self {
        [work.bytes, work.multiplications].map(u64::to_le_bytes)
    }
}

impl Work {
    /// The budget that admits every fetch.
    pub const UNLIMITED: Self = Self { bytes: u64::MAX, multiplications: u64::MAX };

    /// Returns whether neither resource exceeds that of `budget`.
    pub fn fits_budget(self, budget: Self) -> bool {
        self.bytes <= budget.bytes && self.multiplications <= budget.multiplications
    }

    /// Applies `combine` to each resource of both.
    pub fn combine_with(self, other: Self, combine: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            bytes: combine(self.bytes, other.bytes),
            multiplications: combine(self.multiplications, other.multiplications),
        }
    }
}

/// The public properties of a fetch that determine its work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FetchShape {
    scheme: FetchScheme,
    width: FetchWidth,
    is_long: bool,
    selector_length: usize,
    input_row_count: usize,
}

impl FetchShape {
    /// Returns the shape of a fetch of the valid `window`, which is answered at `width`.
    pub fn new(scheme: FetchScheme, window: &Window, width: FetchWidth) -> Self {
        let (selector_length, input_row_count) = (scheme.get_selector_length(window), scheme.get_input_rows(window));
        Self { scheme, width, is_long: window.is_long(), selector_length, input_row_count }
    }

    /// Returns the step that deals the selectors, the lanes of their tiles, and the tiles that can be merged.
    fn describe_tiles(&self) -> (Step, usize, usize) {
        match self.is_long {
            true => (Step::PollLongSelectors, self.scheme.get_long_lanes(), 2),
            false => (Step::PollSelectors, self.scheme.input_lanes, self.scheme.merged_client_count),
        }
    }

    /// Adds the layers of `count` such fetches to `traffic`. The selectors go to `replier_count` servers.
    pub fn add_layers(&self, traffic: &mut Traffic, count: usize, replier_count: usize, is_merged: bool) {
        let (scheme, (step, lanes, merged_count)) = (&self.scheme, self.describe_tiles());
        let mut add_sharings = |step, count, degree| {
            let receiver_count = if step == Step::PollProducts { scheme.holder_count } else { replier_count };
            traffic.add_transposition(step, Layout::new([count, 1, 1], 1, degree), 1, receiver_count);
        };
        let (selector_tiles, merged_count) =
            (self.selector_length.div_ceil(lanes), if is_merged { merged_count } else { 1 });
        // Merged tiles form one sharing, which needs t more dealers than it has lanes.
        let tile_count = count * scheme.get_batch_count(self.width) * selector_tiles;
        add_sharings(step, tile_count.div_ceil(merged_count), merged_count * lanes - 1);
        if self.is_long {
            // Each fetch has one lane of the digits and of their products.
            let max_lanes = get_expansion_lanes(scheme.holder_count, scheme.holder_count, scheme.threshold);
            let (fetch_lanes, fetch_tiles) = (balance_lanes(count, max_lanes), count.div_ceil(max_lanes));
            add_sharings(Step::PollSelectors, fetch_tiles * self.input_row_count, scheme.get_input_degree());
            let product_degree = 2 * get_degree(scheme.threshold, fetch_lanes);
            add_sharings(Step::PollProducts, COLUMN_COUNT * selector_tiles * fetch_tiles, product_degree);
        }
    }

    /// Returns the work of one such fetch in an attempt of `participant_count` servers.
    pub fn predict_work(&self, participant_count: usize) -> Work {
        let (FetchScheme { threshold, holder_count, .. }, (_, lanes, merged_count)) =
            (self.scheme, self.describe_tiles());
        let margin = match self.width {
            FetchWidth::Whole => get_spare_count(participant_count),
            _ => (3 * threshold).div_ceil(4),
        };
        let is_merged = participant_count >= threshold + merged_count * lanes + margin;
        let mut traffic = Traffic::new(holder_count, holder_count, threshold);
        self.add_layers(&mut traffic, SAMPLE_FETCH_COUNT, holder_count, is_merged);
        let selector_bytes = traffic.share_bytes.values().sum::<usize>().div_ceil(SAMPLE_FETCH_COUNT);
        let share_length = self.scheme.get_reply_share_length(self.width);
        let entry_count = (self.selector_length * self.selector_length.saturating_sub(1) / 2).max(1);
        Work {
            bytes: (selector_bytes + dense::get_byte_count(share_length)) as u64,
            multiplications: entry_count as u64 * share_length as u64,
        }
    }
}

/// Returns the bytes that the mean server sends in a round besides selectors, their replies and repair, if `mailbox_count`
/// mailboxes are online, and `live_count` of the key holders of `scheme`.
pub fn predict_other_bytes(
    parameters: &Parameters,
    scheme: &FetchScheme,
    live_count: usize,
    mailbox_count: usize,
) -> u64 {
    let FetchScheme { threshold, holder_count, code, .. } = *scheme;
    let mut traffic = match live_count + get_spare_count(holder_count) >= holder_count {
        true => Traffic::from_healthy_network(holder_count, threshold),
        // Fewer servers start no shuffle.
        false => Traffic::new(holder_count, live_count.max(3 * threshold + 1).min(holder_count), threshold),
    };
    let cell_count = add_slot_margin(mailbox_count).min(parameters.client_capacity).max(1);
    traffic.add_preparation(cell_count, choose_batch_size(cell_count) as usize);
    traffic.add_round(cell_count, parameters.client_capacity, get_input_lanes(holder_count, threshold), code);
    let shuffle_bytes = traffic.share_bytes.values().sum::<usize>() + traffic.get_overhead_bytes();
    (shuffle_bytes + mailbox_count * (SHARED_BYTES_PER_MAILBOX / holder_count + SERVER_BYTES_PER_MAILBOX)) as u64
}
