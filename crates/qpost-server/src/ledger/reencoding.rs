//! How k follows the membership: when a re-encoding starts, when polls switch, and when the old code is deleted.
//!
//! The codes change only with the stage, so all attempts of a commit publish in the same ones.

use qpost_protocol::code::{DropboxCodes, is_code_tolerable, is_code_usable, select_code_lanes};
use qpost_protocol::keys::Signable;
use qpost_protocol::parameters::get_reply_degree;
use qpost_protocol::{Round, ServerId, ServerSet};
use serde::{Deserialize, Serialize};

use super::state::LedgerState;

/// The consecutive commits with a quorum of complete members after which polls use the target code. The delay lets
/// the slower members finish.
const SWITCH_COMMITS: u32 = 2;
/// The same, after which the other codes are deleted. No poll that started on the old code is in progress by then.
const DELETION_COMMITS: u32 = 5;

/// A member's statement that it holds every retained row before `first_target_row` in the target code.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncodingReport {
    pub server: ServerId,
    pub round: Round,
    /// The [`Reencoding::start_stage`] that it refers to.
    pub start_stage: u64,
}

impl Signable for EncodingReport {
    const DOMAIN: &'static str = "encoding report";
}

/// The progress towards the target code.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Reencoding {
    /// The stage that set the target.
    pub start_stage: u64,
    /// The members that have reported, and have not lost their disk since.
    pub complete_members: ServerSet,
    /// The consecutive commits at which they were a quorum.
    quorum_commit_count: u32,
}

impl LedgerState {
    /// Returns whether the ledger waits for the report of `server`.
    pub fn needs_encoding_report(&self, server: ServerId) -> bool {
        self.codes.is_reencoding()
            && self.members.contains_key(&server)
            && !self.reencoding.complete_members.contains(server)
    }

    /// Returns whether 70% of the members, and enough for a poll, hold the target code. That is at least k + 2t, so the
    /// honest ones among them can repair all others.
    fn has_encoding_quorum(&self) -> bool {
        let is_active = |id: &ServerId| self.members.get(id).is_some_and(|member| member.is_active());
        let complete_count = self.reencoding.complete_members.iter().filter(is_active).count();
        10 * complete_count >= 7 * self.members.len()
            && complete_count > get_reply_degree(self.threshold, self.codes.target_lanes)
    }

    /// Counts a commit towards the end of a re-encoding.
    pub(super) fn advance_reencoding(&mut self) {
        if !self.codes.is_reencoding() {
            return;
        }
        let commit_count = if self.has_encoding_quorum() { self.reencoding.quorum_commit_count + 1 } else { 0 };
        self.reencoding.quorum_commit_count = commit_count;
        if commit_count >= DELETION_COMMITS {
            (self.codes, self.reencoding) = (DropboxCodes::from_lanes(self.codes.target_lanes), Reencoding::default());
        } else if commit_count >= SWITCH_COMMITS {
            self.codes.polled_lanes = self.codes.target_lanes;
        }
    }

    fn select_target_lanes(&self) -> usize {
        let DropboxCodes { polled_lanes, target_lanes, .. } = self.codes;
        let select_lanes = |count| select_code_lanes(count, self.threshold, self.get_parameters().column_count);
        if !is_code_tolerable(self.members.len(), self.threshold, target_lanes) {
            return select_lanes(self.members.len());
        }
        // Members that are about to be removed do not justify more lanes.
        let supported_lanes = select_lanes(self.get_active_members().len());
        if !self.codes.is_reencoding() {
            supported_lanes.max(target_lanes)
        } else if target_lanes < polled_lanes && polled_lanes <= supported_lanes {
            polled_lanes
        } else {
            target_lanes
        }
    }

    /// Starts a re-encoding if the target code does not suit the membership. Polls leave a code on which the members
    /// cannot answer them at once, and resume for each window when it is re-encoded.
    pub(super) fn adapt_codes(&mut self) {
        let target_lanes = self.select_target_lanes();
        if target_lanes != self.codes.target_lanes {
            (self.codes.target_lanes, self.codes.first_target_row) = (target_lanes, self.rows.end);
            self.codes.stored_lanes.insert(target_lanes);
            self.reencoding = Reencoding { start_stage: self.stage, ..Reencoding::default() };
        }
        if !is_code_usable(self.members.len(), self.threshold, self.codes.polled_lanes) {
            self.codes.polled_lanes = target_lanes;
        }
    }
}
