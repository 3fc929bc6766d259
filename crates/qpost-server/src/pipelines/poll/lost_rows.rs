//! The *lost* rows: those that too few live servers hold to repair them. An attempt reads them as zeros, so that the other rows of
//! each window stay readable. Clients regard zeros as no answer, and nothing is erased, so returning servers bring such a row back.

use std::ops::Range;

use qpost_dropbox::{CodeStore, Dropbox, Encoding};
use qpost_protocol::code::Code;
use qpost_protocol::row_set::{MAX_ROW_RANGES, RowSet};

use crate::ledger::LedgerState;

/// Returns the settled rows that `dropbox` has in no encoding of `state`.
pub fn find_absent_rows(dropbox: &Dropbox, state: &LedgerState) -> RowSet {
    let striped = state.codes.stored_lanes.iter().map(|&lanes| Encoding::Striped(Code::from_lanes(lanes)));
    let encodings = Vec::from_iter(striped.chain(state.v1_codes.iter().copied().map(Encoding::V1)));
    RowSet::from_ranges(&dropbox.find_absent_rows(&encodings, state.get_settled_rows()))
}

/// Returns whether `store` has those of `rows` that are not among `lost_rows`.
pub fn has_other_rows(store: &CodeStore, rows: &Range<u64>, lost_rows: &RowSet) -> bool {
    lost_rows.list_other_rows(rows).into_iter().all(|part| store.has_rows(part))
}

/// What the live servers have announced of their dropboxes.
pub struct RowAnnouncements {
    /// The absent rows of each live server. They are empty if it has announced none.
    pub absent_rows: Vec<RowSet>,
    pub code_lanes: usize,
    pub threshold: usize,
}

impl RowAnnouncements {
    /// Returns the rows that fewer than `holder_count` servers hold. An honest server lacks each of them.
    fn list_scarce_rows(&self, holder_count: usize) -> Vec<Range<u64>> {
        let min_count = (self.absent_rows.len() + 1).saturating_sub(holder_count).max(self.threshold + 1);
        RowSet::list_common_rows(self.absent_rows.iter(), min_count)
    }

    /// Returns the newest ranges of lost rows.
    pub fn find_lost_rows(&self) -> RowSet {
        let ranges = self.list_scarce_rows(self.code_lanes + self.threshold);
        RowSet::from_ranges(&ranges[ranges.len().saturating_sub(MAX_ROW_RANGES)..])
    }

    /// Returns a range of a leader's `lost_rows` that has a row whose holders may be a reply quorum. An honest leader names none,
    /// even if t servers have announced other rows to it.
    pub fn find_hidden_rows(&self, lost_rows: &RowSet) -> Option<Range<u64>> {
        let scarce_ranges = self.list_scarce_rows(self.code_lanes + 2 * self.threshold);
        let is_scarce = |rows: &Range<u64>| {
            let index = scarce_ranges.partition_point(|scarce| scarce.end < rows.end);
            scarce_ranges.get(index).is_some_and(|scarce| scarce.start <= rows.start)
        };
        lost_rows.iter_ranges().find(|rows| !is_scarce(rows)).cloned()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the announcements of 20 servers, of which `holder_count` hold the rows 5 to 8 and 12.
    fn create_announcements(holder_count: usize) -> RowAnnouncements {
        let mut absent_rows = vec![RowSet::from_ranges(&[5..9, 12..13]); 20 - holder_count];
        absent_rows.resize(20, RowSet::default());
        RowAnnouncements { absent_rows, code_lanes: 2, threshold: 4 }
    }

    #[test]
    fn row_is_lost_only_below_the_quorum_of_repair() {
        let lost_rows = [5, 6].map(|holder_count| create_announcements(holder_count).find_lost_rows());
        assert_eq!(lost_rows, [RowSet::from_ranges(&[5..9, 12..13]), RowSet::default()]);
    }

    #[test]
    fn leader_cannot_hide_a_row_that_a_reply_quorum_holds() {
        let lost_rows = create_announcements(5).find_lost_rows();
        let hidden_rows = [9, 10].map(|holder_count| create_announcements(holder_count).find_hidden_rows(&lost_rows));
        assert_eq!(hidden_rows, [None, Some(5..9)]);
        for rows in [4..9, 5..10, 8..13, 13..14] {
            let lost_rows = RowSet::from_ranges(std::slice::from_ref(&rows));
            assert_eq!(create_announcements(0).find_hidden_rows(&lost_rows), Some(rows));
        }
    }

    #[test]
    fn byzantine_servers_alone_make_no_row_lost() {
        let mut announcements = create_announcements(16);
        announcements.absent_rows.truncate(5);
        assert_eq!(announcements.find_lost_rows(), RowSet::default());
    }
}
