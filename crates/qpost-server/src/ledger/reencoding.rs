//! How k follows the membership: when a re-encoding starts, when polls switch, and when the old code is deleted.
//!
//! The codes change only with the stage, so all attempts of a commit publish in the same ones.

use qpost_dropbox::RepairView;
use qpost_protocol::code::{Code, DropboxCodes};
use qpost_protocol::keys::Signable;
use qpost_protocol::{Round, ServerId, ServerSet};
use serde::{Deserialize, Serialize};

use super::epochs::EPOCH_OVERLAP_ROUNDS;
use super::state::LedgerState;

/// The consecutive commits with a quorum of complete members after which polls use the target code. The delay lets
/// the slower members finish.
const SWITCH_COMMITS: u32 = 2;
/// The same, after which the other codes are deleted. No poll that started on the old code is in progress by then.
const DELETION_COMMITS: u32 = 5;

/// A member's statement that it holds every settled row, and every one before `first_target_row`, in the target code.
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
    pub(super) quorum_commit_count: u32,
}

impl Reencoding {
    pub(super) fn from_stage(start_stage: u64) -> Self {
        Self { start_stage, ..Self::default() }
    }
}

impl LedgerState {
    /// Returns whether servers keep rows in any code but the target.
    pub fn is_reencoding(&self) -> bool {
        self.codes.is_reencoding() || !self.v1_codes.is_empty()
    }

    /// Returns what repair needs to know.
    pub fn build_repair_view(&self) -> RepairView {
        let (rows, codes, v1_codes) = (self.rows.clone(), self.codes.clone(), self.v1_codes.clone());
        let silent_members = self.members.iter().filter(|(_, member)| member.is_silent()).map(|(&id, _)| id);
        RepairView {
            rows,
            members: self.get_member_set(),
            slots: self.decoder_slots.clone(),
            failed_members: self.exclusions.get_excluded().union(&silent_members.collect()),
            threshold: self.threshold,
            codes,
            v1_codes,
            voided_rows: self.list_voided_rows(),
        }
    }

    /// Returns whether an epoch with another code than the target may still have fetches.
    fn is_earlier_code_polled(&self) -> bool {
        let recent_epochs =
            self.epochs.earlier.iter().filter(|open| self.round - open.end_round <= EPOCH_OVERLAP_ROUNDS);
        let mut epochs = recent_epochs.map(|open| &open.epoch).chain([&self.epoch]);
        epochs.any(|epoch| epoch.code_lanes != self.codes.target_lanes)
    }

    /// Returns whether the ledger waits for the report of `server`.
    pub fn needs_encoding_report(&self, server: ServerId) -> bool {
        self.is_reencoding() && self.members.contains_key(&server) && !self.reencoding.complete_members.contains(server)
    }

    /// Returns whether 70% of the members, and enough for a poll, hold the target code. That is at least k + 2t, so the
    /// honest ones among them can repair all others.
    fn has_encoding_quorum(&self) -> bool {
        let is_active = |id: &ServerId| self.members.get(id).is_some_and(|member| member.is_active());
        let complete_count = self.reencoding.complete_members.iter().filter(is_active).count();
        let code = Code::from_lanes(self.codes.target_lanes);
        10 * complete_count >= 7 * self.members.len()
            && complete_count >= code.get_reply_quorum(self.threshold, code.get_fetch_lanes())
    }

    /// Counts a commit towards the end of a re-encoding.
    pub(super) fn advance_reencoding(&mut self) {
        if !self.is_reencoding() {
            return;
        }
        let commit_count = if self.has_encoding_quorum() { self.reencoding.quorum_commit_count + 1 } else { 0 };
        self.reencoding.quorum_commit_count = commit_count;
        if commit_count >= DELETION_COMMITS && !self.is_earlier_code_polled() {
            (self.codes, self.reencoding) = (DropboxCodes::from_lanes(self.codes.target_lanes), Reencoding::default());
            self.v1_codes.clear();
        } else if commit_count >= SWITCH_COMMITS {
            self.codes.polled_lanes = self.codes.target_lanes;
        }
    }

    fn select_target_lanes(&self) -> usize {
        let DropboxCodes { polled_lanes, target_lanes, .. } = self.codes;
        let member_count = self.budget.peak_member_count;
        if !Code::from_lanes(target_lanes).is_tolerable(member_count, self.threshold) {
            // An order can set t above a fifth of the members, and no code may correct that many replies.
            let server_count = member_count - member_count / 20;
            return Code::find_widest(|code| code.is_tolerable(server_count, self.threshold)).get_lanes();
        }
        // Members that are about to be removed do not justify more lanes.
        let supported_lanes = Code::from_membership(self.get_active_members().len(), self.threshold).get_lanes();
        if !self.is_reencoding() {
            supported_lanes.max(target_lanes)
        } else if target_lanes < polled_lanes && polled_lanes <= supported_lanes {
            polled_lanes
        } else {
            target_lanes
        }
    }

    /// Only the organizer lowers the size that the code must suit, so no outage re-encodes the dropbox. The exception is a
    /// code in which the remaining members cannot answer even a single column.
    fn update_peak_member_count(&mut self) {
        let (member_count, code) = (self.members.len(), Code::from_lanes(self.codes.polled_lanes));
        let order = (self.get_lineage(), self.get_parameters().threshold_serial);
        let is_peak_kept = std::mem::replace(&mut self.budget.threshold_order, order) == order
            && member_count >= code.get_reply_quorum(self.threshold, code.get_stripe_lanes());
        self.budget.peak_member_count = member_count.max(if is_peak_kept { self.budget.peak_member_count } else { 0 });
    }

    /// Starts a re-encoding if the target code does not suit the membership. Polls leave a code on which the members
    /// cannot answer them at once, and resume for each window when it is re-encoded.
    pub(super) fn adapt_codes(&mut self) {
        self.update_peak_member_count();
        let target_lanes = self.select_target_lanes();
        let target_lanes = self.limit_target_lanes(target_lanes);
        if target_lanes != self.codes.target_lanes {
            (self.codes.target_lanes, self.codes.first_target_row) = (target_lanes, self.rows.end);
            self.codes.stored_lanes.insert(target_lanes);
            self.reencoding = Reencoding::from_stage(self.stage);
        }
        if !Code::from_lanes(self.codes.polled_lanes).is_usable(self.budget.peak_member_count, self.threshold) {
            self.codes.polled_lanes = target_lanes;
        }
    }
}
