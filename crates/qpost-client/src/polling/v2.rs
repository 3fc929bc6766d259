//! The backlog of releases 0.2.0 and 0.3.0, whose mailboxes named no senders.

use std::collections::BTreeMap;
use std::ops::Range;

use qpost_field::Elements;
use qpost_protocol::ClientId;
use qpost_protocol::legacy::convert_sums;
use qpost_protocol::position::Position;
use serde::Deserialize;

use super::gap::{Evidence, Gap};
use super::index_search::IndexSearch;
use super::restarts::ForgottenRows;
use super::snapshot::Snapshot;
use super::{Backlog, CellKey, Extent};
use crate::MailboxHealth;

#[derive(Deserialize)]
pub(super) struct V2Snapshot {
    /// Empty after a rollback.
    pub sums: Elements,
    pub rows: Range<u64>,
    pub health: MailboxHealth,
}

#[derive(Default, Deserialize)]
pub struct V2Backlog {
    pub(super) snapshots: BTreeMap<ClientId, V2Snapshot>,
    /// Each with its mailbox. The sums are empty if that may not have existed yet.
    pub(super) gaps: Vec<(ClientId, IndexSearch)>,
    /// Each with its failures and the hash of its latest body.
    pub(super) cells: BTreeMap<Position, (u32, Option<u64>)>,
    pub(super) extent: Extent,
    pub(super) removed_expired_count: u64,
    #[serde(deserialize_with = "qpost_protocol::codec::deserialize_appended_field")]
    pub(super) forgotten_rows: ForgottenRows,
}

impl From<V2Backlog> for Backlog {
    fn from(V2Backlog { snapshots, gaps, cells, extent, removed_expired_count, forgotten_rows }: V2Backlog) -> Self {
        let convert_snapshot = |(mailbox, V2Snapshot { sums, rows, health })| {
            let sums = if sums.is_empty() { sums } else { convert_sums(&sums).into() };
            (mailbox, Snapshot { sums, rows, health, ..Snapshot::default() })
        };
        let convert_gap = |(mailbox, mut search): (_, IndexSearch)| {
            let evidence = match search.sums.take_if(|sums| sums.is_empty()) {
                Some(_) => Evidence::None,
                None => Evidence::Exact,
            };
            Gap::from_index_search(mailbox, search, evidence)
        };
        let mut backlog = Self {
            snapshots: snapshots.into_iter().map(convert_snapshot).collect(),
            gaps: gaps.into_iter().map(convert_gap).collect(),
            extent,
            removed_expired_counts: [removed_expired_count; 2],
            forgotten_rows,
            ..Self::default()
        };
        backlog.add_cells(cells.into_keys().map(CellKey::from));
        backlog
    }
}
