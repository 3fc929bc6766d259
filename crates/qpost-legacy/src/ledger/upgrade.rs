//! The upgrade of a ledger that 0.1.0 started, and the state that 0.2.0 added.
//!
//! The blocks of 0.1.0 are replayed, and the hashes of their states are signed. So they keep the rules of 0.1.0, and
//! the first block that this release proposes after them starts with [`Transaction::Upgrade`](super::Transaction).

use std::collections::VecDeque;
use std::ops::Range;

use crate::protocol::Round;
use crate::protocol::code::{Code, DropboxCodes};
use crate::protocol::layouts::BodyLayout;
use crate::protocol::layouts::V1Code;
use crate::protocol::parameters::COLUMN_COUNT;
use std::collections::BTreeMap;
use std::sync::Arc;

use crate::protocol::ServerId;
use crate::protocol::admission::Grant;
use crate::protocol::delegation::SlotAssignment;
use crate::protocol::keys::{Signed, VerifyingKey};
use crate::protocol::revocation::RevokedTargets;
use serde::{Deserialize, Serialize};

use super::confirmations::CommittedRounds;
use super::reencoding::Reencoding;
use super::state::LedgerState;

/// The state that 0.1.0 lacks. Until the upgrade it has its default value, and is neither hashed nor stored.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Extension {
    /// The codes of 0.1.0, which servers keep until a quorum of them has re-encoded its rows.
    pub v1_codes: Vec<V1Code>,
    /// Pairs of a recent round, and the row before which the storage budget then ended retention.
    pub budget_expiries: VecDeque<(Round, u64)>,
    /// The rows of the commits that restarts have voided. Servers store zeros in them.
    pub voided_rows: Vec<Range<u64>>,
    pub is_upgraded: bool,
    /// The layout of the latest commit's bodies, or `None` if 0.1.0 made that commit.
    pub body_layout: Option<BodyLayout>,
    /// The oldest row that is within retention in the round after that commit. Mailbox replies state it.
    pub first_retained_row: u64,
    pub committed_rounds: CommittedRounds,
    /// The highest serial number of a preparation that a commit has used.
    pub preparation_serial: u64,
    /// The latest round whose commit followed two failed attempts.
    pub repeated_failure_round: Option<Round>,
    /// The holders of the latest commit's bodies that send shares of the rows unasked.
    pub row_senders: crate::protocol::ServerSet,
    /// The grants of the servers that have departed or were revoked.
    pub former_grants: Arc<BTreeMap<ServerId, Signed<Grant<ServerId>>>>,
    /// The latest assignment of each operator's slot.
    pub slot_assignments: Arc<BTreeMap<ServerId, SlotAssignment>>,
    pub revoked_targets: Arc<RevokedTargets>,
    /// The orders that each online key has had applied.
    pub online_order_counts: BTreeMap<VerifyingKey, u32>,
}

impl LedgerState {
    /// Returns whether the rules of 0.1.0 have ended.
    pub(crate) fn is_upgraded(&self) -> bool {
        self.extension.is_upgraded
    }

    /// Returns the extension if it is a part of the replicated state.
    pub(crate) fn find_extension(&self) -> Option<&Extension> {
        self.is_upgraded().then_some(&self.extension)
    }

    /// Returns the lanes of the products on which the round quorum depends. In 0.1.0 they were those of the dropbox.
    pub(crate) fn get_quorum_lanes(&self) -> usize {
        if self.is_upgraded() { 1 } else { self.codes.polled_lanes.max(self.codes.target_lanes) }
    }

    /// Returns the code with `lanes` of a state that is not upgraded.
    pub(crate) fn get_v1_code(&self, lanes: usize) -> V1Code {
        let column_count = self.get_parameters().founding_column_count;
        V1Code { column_count, lanes, first_row: self.rows.start, row_count: self.rows.end }
    }

    /// Cuts the cells into rows of [`COLUMN_COUNT`], and starts their re-encoding. No cell expires earlier.
    fn convert_dropbox(&mut self) {
        let code = self.get_v1_code(self.codes.polled_lanes);
        let stored_lanes = self.codes.stored_lanes.iter().filter(|_| !self.rows.is_empty());
        self.extension.v1_codes = stored_lanes.map(|&lanes| V1Code { lanes, ..code }).collect();
        self.rows = code.convert_rows(self.rows.clone());
        if self.extension.v1_codes.is_empty() {
            self.rows.start = self.rows.end;
        }
        for row in self.row_checkpoints.iter_mut().map(|(_, row)| row).chain([&mut self.mailbox_first_row]) {
            *row = code.convert_rows(*row..*row).start;
        }
        let lanes = Code::from_membership(self.members.len(), self.threshold).get_lanes();
        self.codes = DropboxCodes { first_target_row: self.rows.end, ..DropboxCodes::from_lanes(lanes) };
        self.reencoding = Reencoding::from_stage(self.stage);
    }

    /// Converts a state of 0.1.0, or completes a genesis state of a later release.
    pub(crate) fn apply_upgrade(&mut self) {
        if self.get_parameters().founding_column_count != COLUMN_COUNT {
            self.convert_dropbox();
        }
        let client_capacity = self.get_parameters().client_capacity;
        self.extension.committed_rounds.insert_submissions(&self.delivered, client_capacity);
        self.extension.is_upgraded = true;
    }
}
