//! The sizes of a network, and the rules that derive them.

mod effective;
mod quorums;

use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::effective::EffectiveParameters;
pub use self::quorums::*;
use crate::Round;
use crate::code::Code;
use crate::keys::Signable;
use crate::mailbox::{MAILBOX_ELEMENTS, PARTITION_COUNT};
use crate::table::count_line_rows;

/// The smallest network that survives the loss of 20% of its servers.
pub const MIN_SERVERS: usize = 10;
/// The most mailboxes of a network.
pub const MAX_CLIENT_CAPACITY: usize = 1 << 24;
/// The number of text bytes in one cell.
pub const CELL_TEXT_BYTES: usize = 4096;
/// The size limit of one message.
pub const MAX_TEXT_BYTES: usize = 64 * 1024;
/// The field elements of a cell's body: a mask, the end-to-end ciphertext, and a tag.
pub const BODY_ELEMENTS: usize = 1122;
/// Z, the cells of a dropbox row.
pub const COLUMN_COUNT: usize = 12;
/// The cells that each client sends in each round.
pub const SEND_CELLS: usize = 1;
/// The polls that each client sends in each round.
pub const FETCH_CELLS: usize = 6;
/// The size of an entry committee in a network that has at least this many servers.
pub const COMMITTEE_SIZE: usize = 15;
/// The submissions of one client that an entry committee holds before it refuses more.
pub const MAX_PENDING_SUBMISSIONS: usize = 3;
/// The commits that may pass over a submission before its sender resends. It stays pending.
pub const RESEND_COMMITS: usize = 10;
/// A ledger that is more rounds ahead of a correct clock has recorded the time of wrong ones.
pub const MAX_LEDGER_LEAD_ROUNDS: Round = 4;

const DEFAULT_EPOCH_ROUNDS: u64 = 60;
const DEFAULT_RETENTION: Duration = Duration::from_secs(30 * 24 * 3600);
/// The storage budget shortens retention to no less than this.
const MIN_RETENTION: Duration = Duration::from_secs(7 * 24 * 3600);
const MIN_DEFAULT_STORAGE_BUDGET_BYTES: u64 = 3 << 30;

/// The settings that the organizer signs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parameters {
    /// Increases with each change by the organizer.
    pub serial: u32,
    /// The Unix time at which round 0 starts. It can only fall, so no round is repeated.
    pub start_unix_millis: u64,
    /// The length of a round.
    pub round_millis: u64,
    /// The lower bound of the privacy threshold.
    pub min_threshold: usize,
    /// The latest `serial` with which the organizer let the privacy threshold fall to `min_threshold`.
    pub threshold_serial: u32,
    /// The number of mailboxes. Every `ClientId` is below it. It can only rise.
    pub client_capacity: usize,
    /// The columns of the dropbox at founding. It differs from [`COLUMN_COUNT`] exactly if 0.1.0 founded the network.
    #[serde(rename = "column_count")]
    pub founding_column_count: usize,
    /// k, the lanes of the dropbox code, at founding. The ledger has the current value.
    #[serde(rename = "code_lanes")]
    pub founding_code_lanes: usize,
    /// The longest lifetime of an epoch.
    pub epoch_rounds: u64,
    /// The number of rounds for which the dropbox keeps a row, unless it reaches `storage_budget_bytes`.
    pub retention_rounds: u64,
    /// The dropbox size per server at which the oldest rows expire. If they are younger than
    /// [`Self::get_min_retention_rounds`], the network refuses submissions instead.
    pub storage_budget_bytes: u64,
}

impl Signable for Parameters {
    const DOMAIN: &'static str = "parameters";
}

impl Parameters {
    /// Derives the default parameters of a network. `round_duration` must be at least 1 ms.
    pub fn derive_defaults(
        server_count: usize,
        client_capacity: usize,
        round_duration: Duration,
        start_unix_millis: u64,
    ) -> Self {
        let min_threshold = get_threshold(server_count);
        let code = Code::from_membership(server_count, min_threshold);
        let parameters = Self {
            serial: 0,
            start_unix_millis,
            round_millis: round_duration.as_millis() as u64,
            min_threshold,
            threshold_serial: 0,
            client_capacity,
            founding_column_count: COLUMN_COUNT,
            founding_code_lanes: code.get_lanes(),
            epoch_rounds: DEFAULT_EPOCH_ROUNDS,
            retention_rounds: (DEFAULT_RETENTION.as_millis() / round_duration.as_millis()) as u64,
            storage_budget_bytes: 0,
        };
        Self { storage_budget_bytes: parameters.derive_storage_budget(code), ..parameters }
    }

    /// Returns the default storage budget, which holds the minimum retention in `code` with every client online.
    pub fn derive_storage_budget(&self, code: Code) -> u64 {
        // The margin is for the unused slots of the shuffle grid, and for rows that await their checkpoint.
        let round_rows =
            self.client_capacity.saturating_add(self.client_capacity / 12).div_ceil(COLUMN_COUNT) as u64 + 1;
        let round_bytes =
            (round_rows + count_line_rows(self.client_capacity as u64)).saturating_mul(code.get_row_bytes());
        round_bytes.saturating_mul(self.get_min_retention_rounds()).max(MIN_DEFAULT_STORAGE_BUDGET_BYTES)
    }

    /// Returns the rounds for which the dropbox keeps a row whatever its size: 7 days, or `retention_rounds` if less.
    pub fn get_min_retention_rounds(&self) -> u64 {
        self.retention_rounds.min(MIN_RETENTION.as_millis() as u64 / self.round_millis.max(1))
    }

    /// Returns the length of a round.
    pub fn get_round_duration(&self) -> Duration {
        Duration::from_millis(self.round_millis)
    }

    /// Returns the round that contains `unix_millis`, or 0 before the start.
    pub fn get_round_at(&self, unix_millis: u64) -> Round {
        unix_millis.saturating_sub(self.start_unix_millis) / self.round_millis
    }

    /// Returns the Unix time in milliseconds at `fraction` of `round`. The submission deadline of a
    /// round is its end, at fraction 1.
    pub fn get_round_time(&self, round: Round, fraction: f64) -> u64 {
        let offset = (self.round_millis as f64 * fraction) as u64;
        self.start_unix_millis.saturating_add(round.saturating_mul(self.round_millis)).saturating_add(offset)
    }

    /// Returns the start of round 0 with which the rounds continue at `unix_millis` after `ledger_round`. It is earlier
    /// than the present one if that round is over [`MAX_LEDGER_LEAD_ROUNDS`] ahead.
    pub fn derive_start_time(&self, ledger_round: Round, unix_millis: u64) -> u64 {
        let lead_rounds = ledger_round.saturating_sub(self.get_round_at(unix_millis));
        if lead_rounds <= MAX_LEDGER_LEAD_ROUNDS || unix_millis < self.start_unix_millis {
            return self.start_unix_millis;
        }
        // Clients and attempts may have used the two rounds after the ledger's.
        self.start_unix_millis.saturating_sub(lead_rounds.saturating_add(3).saturating_mul(self.round_millis))
    }

    /// Returns the layout of a cell.
    pub fn get_cell_layout(&self) -> CellLayout {
        CellLayout::from_capacity(self.client_capacity)
    }
}

/// The element order of a cell: body, address flag, one-hot high digit u, one-hot low digit v.
/// [`split_address`](crate::cell::split_address) gives the digits of a recipient.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellLayout {
    /// The length of u.
    pub high_digit_base: usize,
    /// The length of v.
    pub low_digit_base: usize,
}

impl CellLayout {
    /// The index of the address flag, which is 1 in a real cell and 0 in a dummy. It is never opened.
    pub const FLAG_INDEX: usize = BODY_ELEMENTS;
    /// The index of the first element of u.
    pub const HIGH_DIGIT_INDEX: usize = BODY_ELEMENTS + 1;

    /// Returns the shortest layout that addresses `client_capacity` mailboxes.
    pub fn from_capacity(client_capacity: usize) -> Self {
        let low_digit_base = client_capacity.saturating_sub(1).isqrt() + 1;
        Self { high_digit_base: client_capacity.div_ceil(low_digit_base).max(1), low_digit_base }
    }

    /// Returns the index of the first element of v.
    pub fn get_low_digit_index(&self) -> usize {
        Self::HIGH_DIGIT_INDEX + self.high_digit_base
    }

    /// Returns the index in a cell of this layout of the element that has `index` in a cell of the `wider` layout, or
    /// `None` for an element of a digit that this layout lacks.
    pub fn find_narrow_index(&self, wider: Self, index: usize) -> Option<usize> {
        match index.checked_sub(wider.get_low_digit_index()) {
            None => (index < self.get_low_digit_index()).then_some(index),
            Some(low_digit) => (low_digit < self.low_digit_base).then_some(self.get_low_digit_index() + low_digit),
        }
    }

    /// Returns the number of field elements in a cell.
    pub fn get_element_count(&self) -> usize {
        self.get_low_digit_index() + self.low_digit_base
    }
}

/// The thresholds of an entry committee.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct CommitteeSizes {
    /// The number of members.
    pub member_count: usize,
    /// The acknowledgements that save a submission.
    pub save_count: usize,
    /// The members whose pieces reconstruct a submission's encrypted sub-shares.
    pub reconstruct_count: usize,
}

impl CommitteeSizes {
    /// Returns the thresholds for an epoch with `holder_count` key holders.
    pub fn from_holder_count(holder_count: usize) -> Self {
        let member_count = holder_count.min(COMMITTEE_SIZE);
        Self { member_count, save_count: (7 * member_count).div_ceil(10), reconstruct_count: member_count / 2 }
    }

    /// Returns the fewest honest members among those that save a submission, unless all of them are Byzantine.
    pub fn get_honest_save_count(&self, threshold: usize) -> usize {
        self.save_count.saturating_sub(threshold).max(1)
    }

    /// Returns whether members store [graded shares](crate::submission::GradedShare), because the honest ones may be too
    /// few to reconstruct an upload from one share each.
    pub fn has_graded_shares(&self, threshold: usize) -> bool {
        self.get_honest_save_count(threshold) < self.reconstruct_count
    }
}

/// Returns [`derive_capacity_limit`] under the default threshold of `server_count` servers.
pub fn get_max_client_capacity(server_count: usize) -> usize {
    derive_capacity_limit(server_count, get_threshold(server_count))
}

/// Returns the most mailboxes that an order may set for `server_count` servers. In each round, a server deals its shares
/// of all mailboxes to all others, and a snapshot of the ledger holds all clients.
pub fn derive_capacity_limit(server_count: usize, threshold: usize) -> usize {
    const MAX_DEALT_BYTES: usize = 627 << 20;
    const MAX_SNAPSHOT_CLIENTS: usize = 1 << 16;
    (MAX_DEALT_BYTES / count_dealt_mailbox_bytes(server_count, threshold)).min(MAX_SNAPSHOT_CLIENTS)
}

/// Returns the bytes that a server deals to all others for one mailbox, or for one of its partitions.
fn count_dealt_mailbox_bytes(server_count: usize, threshold: usize) -> usize {
    let lanes = get_checked_lanes(server_count, threshold);
    (server_count.max(1) * MAILBOX_ELEMENTS * size_of::<u32>()).div_ceil(lanes * lanes)
}

/// Returns whether the mailboxes have [partitions](crate::mailbox). They do if a search of all `client_capacity` senders is
/// slower than their lines expire, unless the servers of `threshold` are too few to reshare one besides the total.
pub fn has_partitions(client_capacity: usize, threshold: usize) -> bool {
    /// The senders whose tags in one line the six polls of a round return.
    const MAX_SEARCHED_SENDERS: usize = 6552;
    /// The limit for one partition of all mailboxes.
    const MAX_DEALT_BYTES: usize = (150 << 20) / PARTITION_COUNT as usize;
    let max_capacity = MAX_DEALT_BYTES / count_dealt_mailbox_bytes(5 * threshold, threshold);
    (MAX_SEARCHED_SENDERS + 1..=max_capacity).contains(&client_capacity)
}

/// Returns the most mailboxes with which an order may change `old_threshold` to `threshold`. The `old_capacity` may
/// exceed [`derive_capacity_limit`] after departures, but no order may lower that limit below it.
pub fn derive_order_capacity_limit(
    server_count: usize,
    (old_threshold, old_capacity): (usize, usize),
    threshold: usize,
) -> usize {
    let limit = derive_capacity_limit(server_count, threshold);
    if limit < derive_capacity_limit(server_count, old_threshold) { limit } else { limit.max(old_capacity) }
}
