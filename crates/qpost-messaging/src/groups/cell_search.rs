//! A writer's search for its own cells. A confirmation states no row, so after an absence it does not show whether a cell has
//! preceded the writer's exclusion. The writer's entries in the sender table do.
//!
//! It also *refetches* the cells of a rejected text that has disappeared, of which the device keeps no copy.

use std::ops::Range;

use qpost_protocol::Round;
use serde::{Deserialize, Serialize};

use super::{Group, GroupEpoch, Reading, RejectedText, compute_min_line};
use crate::messages::{GroupText, MessageId};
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

/// The reading of the own cells from `first_round` on, for the rejected texts up to `last_id`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Refetch {
    first_round: Round,
    last_id: MessageId,
    stage: RefetchStage,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum RefetchStage {
    Due,
    Running,
    Finished,
}

impl Group {
    /// Starts, continues or ends the refetch of `texts`. Returns whether no further cell of those will be read.
    pub fn poll_refetch(&mut self, texts: &[RejectedText]) -> bool {
        let (first_round, last_id) =
            (texts.iter().map(|text| text.first_round).min(), texts.iter().map(|text| text.id).max());
        self.writer.refetch = first_round.zip(last_id).filter(|_| self.is_reading()).map(|(first_round, last_id)| {
            let known =
                self.writer.refetch.filter(|known| known.first_round <= first_round && last_id <= known.last_id);
            known.unwrap_or(Refetch { first_round, last_id, stage: RefetchStage::Due })
        });
        self.writer.refetch.is_none_or(|refetch| refetch.stage == RefetchStage::Finished)
    }

    /// Returns whether a refetch has finished, or `None` without one.
    pub fn is_refetch_finished(&self) -> Option<bool> {
        self.writer.refetch.map(|refetch| refetch.stage == RefetchStage::Finished)
    }

    /// Returns whether a refetch can be for `text`.
    pub(super) fn is_refetched(&self, text: &GroupText) -> bool {
        text.is_delivered && self.writer.refetch.is_some_and(|refetch| text.id <= refetch.last_id)
    }

    /// Returns the own lines of a refetch that is due.
    pub(super) fn poll_refetched_lines(&mut self, reading: &Reading) -> Option<Range<u64>> {
        let refetch = self.writer.refetch.as_mut().filter(|refetch| refetch.stage == RefetchStage::Due)?;
        refetch.stage = RefetchStage::Running;
        Some(compute_min_line(reading, refetch.first_round).max(reading.first_line)..reading.size.line_count)
    }

    /// Returns whether a search or a refetch is due or running.
    pub(super) fn has_unfinished_search(&self) -> bool {
        matches!(self.writer.search, Some(CellSearch::Due { .. } | CellSearch::Running { .. }))
            || self.writer.refetch.is_some_and(|refetch| refetch.stage != RefetchStage::Finished)
    }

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
            || self.writer.refetch.is_some_and(|refetch| refetch.stage == RefetchStage::Running)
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

    /// Finishes a running search or refetch unless `reading` has an unread own line.
    pub(super) fn finish_cell_search(&mut self, reading: &Reading) {
        if let Some(Refetch { stage: stage @ RefetchStage::Running, .. }) = &mut self.writer.refetch
            && !reading.has_unread_own_line
        {
            *stage = RefetchStage::Finished;
        }
        if let Some(CellSearch::Running { epoch }) = self.writer.search.filter(|_| !reading.has_unread_own_line) {
            let first_round = reading.round.saturating_sub(reading.epoch_rounds);
            self.writer.search = Some(CellSearch::Finished { epoch, first_round });
        }
    }
}
