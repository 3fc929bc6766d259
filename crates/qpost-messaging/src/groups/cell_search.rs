//! A writer's search for its own cells. A confirmation states no row, so after an absence it does not show whether a cell has
//! preceded the writer's exclusion. The writer's entries in the sender table do.

use std::ops::Range;

use qpost_protocol::Round;
use serde::{Deserialize, Serialize};

use super::{Group, GroupEpoch, Reading, compute_min_line};
use crate::messages::GroupText;
use crate::rules::is_rule_enabled;

/// How far the search has come. Each `epoch` is the number of an exclusion.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum CellSearch {
    /// The lines from the commit of `first_round` up to `epoch` must be read.
    Due { epoch: u64, first_round: Round },
    /// The caller is reading those.
    Running { epoch: u64 },
    /// Each cell that has not been found follows the start of `epoch`, or precedes `first_round` and can have expired.
    Finished { epoch: u64, first_round: Round },
}

impl Group {
    /// Returns whether the search can still show that the delivered `text` has preceded `exclusion`. The number of a group's epoch is the
    /// round of its start, which can follow that round's commit.
    pub(super) fn may_precede_exclusion(&self, text: &GroupText, exclusion: &GroupEpoch) -> bool {
        let is_finished =
            matches!(self.writer.search, Some(CellSearch::Finished { epoch, .. }) if epoch >= exclusion.number);
        (self.owner.is_none() || *text.rounds.end() <= exclusion.number)
            && self.is_reading()
            && exclusion.start.lineage == self.row_writers.get_lineage()
            && !is_finished
            && is_rule_enabled!(SearchOwnCells)
    }

    /// Returns whether a part of `text`, whose confirmation follows `exclusion`, was certainly committed after that.
    pub(super) fn follows_exclusion(&self, text: &GroupText, exclusion: &GroupEpoch) -> bool {
        *text.rounds.end() > exclusion.number
            || matches!(self.writer.search, Some(CellSearch::Finished { epoch, first_round })
                if epoch >= exclusion.number && first_round <= *text.rounds.start() && exclusion.start.lineage == self.row_writers.get_lineage())
    }

    /// Starts or ends the search. `target` has the last exclusion and the first round of the texts that need it.
    pub(super) fn update_cell_search(&mut self, target: Option<(u64, Round)>) {
        self.writer.search = match (self.writer.search, target) {
            (search @ Some(CellSearch::Running { epoch }), Some((target, _))) if epoch >= target => search,
            (_, Some((epoch, first_round))) => Some(CellSearch::Due { epoch, first_round }),
            (search, None) => search.filter(|search| matches!(search, CellSearch::Finished { .. })),
        };
    }

    /// Returns whether the caller must go on reading this client's own lines.
    pub fn is_searching_own_cells(&self) -> bool {
        matches!(self.writer.search, Some(CellSearch::Running { .. }))
    }

    /// Returns the own lines of a search that is due.
    pub(super) fn poll_own_lines(&mut self, reading: &Reading) -> Option<Range<u64>> {
        let Some(CellSearch::Due { epoch, first_round }) = self.writer.search else { return None };
        self.writer.search = Some(CellSearch::Running { epoch });
        Some(
            compute_min_line(reading, first_round).max(reading.first_line)
                ..self.epochs.get(&epoch)?.epoch.start.line_count,
        )
    }

    /// Finishes a running search unless `reading` has an unread own line.
    pub(super) fn finish_cell_search(&mut self, reading: &Reading) {
        if let Some(CellSearch::Running { epoch }) = self.writer.search.filter(|_| !reading.has_unread_own_line) {
            let first_round = reading.round.saturating_sub(reading.epoch_rounds);
            self.writer.search = Some(CellSearch::Finished { epoch, first_round });
        }
    }
}
