//! The polling state of release 0.1.0, whose rows had the network's own number of columns.

use std::collections::BTreeMap;
use std::ops::Range;

use qpost_field::Elements;
use qpost_protocol::parameters::COLUMN_COUNT;
use qpost_protocol::position::Position;
use qpost_protocol::{ClientId, Round};
use serde::Deserialize;

use super::index_search::IndexSearch;
use super::v2::{V2Backlog, V2Snapshot};
use super::{Backlog, Extent};
use crate::MailboxHealth;

/// A row and a column.
type Address = (u64, usize);

/// Returns the position that has the linear index of `address` in rows of `column_count` columns.
pub fn convert_position((row, column): Address, column_count: usize) -> Position {
    Position::from_linear_index(row.saturating_mul(column_count as u64).saturating_add(column as u64))
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "it is parsed only to be skipped")]
enum Window {
    Recent,
    Archive(u64),
}

type Slot = (usize, Option<u64>);
type Fetch = (Window, u64, Vec<(Slot, Option<u64>, u8)>);
type Plan = (Window, u64, Vec<Slot>);

/// Planned and unanswered polls. Each cell among them is in the [`V1Mailbox`] too.
#[derive(Deserialize)]
#[expect(dead_code, reason = "it is parsed only to be skipped")]
pub struct V1Poller {
    latest_status: Option<(Round, u64, u64)>,
    credits: BTreeMap<u64, u64>,
    absence_end_row: u64,
    choice_count: u64,
    plans: Vec<Plan>,
    unanswered: BTreeMap<Round, Fetch>,
    retries: Vec<Fetch>,
    last_error_round: Option<Round>,
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "every cell is polled anew")]
enum CellState {
    New,
    Planned,
    Unanswered,
    Undecryptable(u64),
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "every page is polled anew")]
enum PageReading {
    Missing,
    Unconfirmed(u32),
    Confirmed,
}

#[derive(Deserialize)]
struct V1Gap {
    rows: Range<u64>,
    sums: Option<Elements>,
    _candidates: Vec<Address>,
    _readings: BTreeMap<u64, Vec<PageReading>>,
}

/// The snapshot, gaps and unread cells of the client's only mailbox.
#[derive(Deserialize)]
pub struct V1Mailbox {
    snapshot: Elements,
    snapshot_rows: Range<u64>,
    gaps: Vec<V1Gap>,
    pending: BTreeMap<Address, CellState>,
    reply_health: MailboxHealth,
    first_row: u64,
    _checkpoint: (Round, u64),
    removed_expired_count: u64,
}

impl V1Mailbox {
    /// Cuts the linear indices of rows of `column_count` columns into the current rows. Power sums are unchanged.
    pub fn into_backlog(self, mailbox: ClientId, column_count: usize) -> Backlog {
        let convert_row = |row| convert_position((row, 0), column_count).row;
        let convert_gap = |V1Gap { rows, sums, .. }| {
            let end_row = convert_position((rows.end, COLUMN_COUNT - 1), column_count).row;
            (mailbox, IndexSearch::new(convert_row(rows.start)..end_row, sums))
        };
        let rows = convert_row(self.snapshot_rows.start)..convert_row(self.snapshot_rows.end);
        Backlog::from(V2Backlog {
            snapshots: [(mailbox, V2Snapshot { sums: self.snapshot, rows, health: self.reply_health })].into(),
            gaps: self.gaps.into_iter().map(convert_gap).collect(),
            extent: Extent { first_row: convert_row(self.first_row), ..Extent::default() },
            removed_expired_count: self.removed_expired_count,
            cells: self
                .pending
                .into_keys()
                .map(|address| (convert_position(address, column_count), (0, None)))
                .collect(),
            ..V2Backlog::default()
        })
    }
}
