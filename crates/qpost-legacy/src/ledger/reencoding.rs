//! How k follows the membership: when a re-encoding starts, when polls switch, and when the old code is deleted.
//!
//! The codes change only with the stage, so all attempts of a commit publish in the same ones.

use crate::protocol::code::{Code, DropboxCodes};
use crate::protocol::keys::Signable;
use crate::protocol::{Round, ServerId, ServerSet};
use serde::{Deserialize, Serialize};

use super::epochs::EPOCH_OVERLAP_ROUNDS;
use super::state::LedgerState;
use super::v1_codes::V1CodeRules;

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
    pub quorum_commit_count: u32,
}

impl Reencoding {
    pub(crate) fn from_stage(start_stage: u64) -> Self {
        Self { start_stage, ..Self::default() }
    }
}

/// Which lanes suit a number of servers, under one privacy threshold.
pub(super) trait CodeRules {
    /// Returns the lanes to which a network changes.
    fn select_lanes(&self, server_count: usize) -> usize;

    /// Returns the servers that a poll needs.
    fn get_reply_quorum(&self, lanes: usize) -> usize;

    /// Returns whether a network keeps `lanes`.
    fn is_tolerable(&self, server_count: usize, lanes: usize) -> bool;

    /// Returns whether all servers together can answer polls.
    fn is_usable(&self, server_count: usize, lanes: usize) -> bool;
}

struct StripedCodeRules {
    threshold: usize,
}

impl CodeRules for StripedCodeRules {
    fn select_lanes(&self, server_count: usize) -> usize {
        Code::from_membership(server_count, self.threshold).get_lanes()
    }

    fn get_reply_quorum(&self, lanes: usize) -> usize {
        let code = Code::from_lanes(lanes);
        code.get_reply_quorum(self.threshold, code.get_fetch_lanes())
    }

    fn is_tolerable(&self, server_count: usize, lanes: usize) -> bool {
        Code::from_lanes(lanes).is_tolerable(server_count, self.threshold)
    }

    fn is_usable(&self, server_count: usize, lanes: usize) -> bool {
        Code::from_lanes(lanes).is_usable(server_count, self.threshold)
    }
}

impl LedgerState {
    fn get_code_rules(&self) -> Box<dyn CodeRules> {
        let (threshold, column_count) = (self.threshold, self.get_parameters().founding_column_count);
        match self.is_upgraded() {
            true => Box::new(StripedCodeRules { threshold }),
            false => Box::new(V1CodeRules { threshold, column_count }),
        }
    }

    /// Returns whether servers keep rows in any code but the target.
    pub(crate) fn is_reencoding(&self) -> bool {
        self.codes.is_reencoding() || !self.extension.v1_codes.is_empty()
    }

    /// Returns whether an epoch with another code than the target may still have fetches.
    fn is_earlier_code_polled(&self) -> bool {
        let recent_epochs =
            self.earlier_epochs.iter().filter(|open| self.round - open.end_round <= EPOCH_OVERLAP_ROUNDS);
        let mut epochs = recent_epochs.map(|open| &open.epoch).chain([&self.epoch]);
        self.is_upgraded() && epochs.any(|epoch| epoch.code_lanes != self.codes.target_lanes)
    }

    /// Returns whether the ledger waits for the report of `server`.
    pub(crate) fn needs_encoding_report(&self, server: ServerId) -> bool {
        self.is_reencoding() && self.members.contains_key(&server) && !self.reencoding.complete_members.contains(server)
    }

    /// Returns whether 70% of the members, and enough for a poll, hold the target code. That is at least k + 2t, so the
    /// honest ones among them can repair all others.
    fn has_encoding_quorum(&self) -> bool {
        let is_active = |id: &ServerId| self.members.get(id).is_some_and(|member| member.is_active());
        let complete_count = self.reencoding.complete_members.iter().filter(is_active).count();
        10 * complete_count >= 7 * self.members.len()
            && complete_count >= self.get_code_rules().get_reply_quorum(self.codes.target_lanes)
    }

    /// Counts a commit towards the end of a re-encoding.
    pub(crate) fn advance_reencoding(&mut self) {
        if !self.is_reencoding() {
            return;
        }
        let commit_count = if self.has_encoding_quorum() { self.reencoding.quorum_commit_count + 1 } else { 0 };
        self.reencoding.quorum_commit_count = commit_count;
        if commit_count >= DELETION_COMMITS && !self.is_earlier_code_polled() {
            (self.codes, self.reencoding) = (DropboxCodes::from_lanes(self.codes.target_lanes), Reencoding::default());
            self.extension.v1_codes.clear();
        } else if commit_count >= SWITCH_COMMITS {
            self.codes.polled_lanes = self.codes.target_lanes;
        }
    }

    fn select_target_lanes(&self) -> usize {
        let DropboxCodes { polled_lanes, target_lanes, .. } = self.codes;
        let rules = self.get_code_rules();
        if !rules.is_tolerable(self.members.len(), target_lanes) {
            // After departures t exceeds a fifth of the members, and no code may correct that many replies.
            let server_count = self.members.len() - self.members.len() / 20;
            return match self.is_activated() {
                true => Code::find_widest(|code| code.is_tolerable(server_count, self.threshold)).get_lanes(),
                false => rules.select_lanes(self.members.len()),
            };
        }
        // Members that are about to be removed do not justify more lanes.
        let supported_lanes = rules.select_lanes(self.get_active_members().len());
        if !self.is_reencoding() {
            supported_lanes.max(target_lanes)
        } else if target_lanes < polled_lanes && polled_lanes <= supported_lanes {
            polled_lanes
        } else {
            target_lanes
        }
    }

    /// Starts a re-encoding if the target code does not suit the membership. Polls leave a code on which the members
    /// cannot answer them at once, and resume for each window when it is re-encoded.
    pub(crate) fn adapt_codes(&mut self) {
        let target_lanes = self.select_target_lanes();
        let target_lanes = if self.is_activated() { self.limit_target_lanes(target_lanes) } else { target_lanes };
        if target_lanes != self.codes.target_lanes {
            (self.codes.target_lanes, self.codes.first_target_row) = (target_lanes, self.rows.end);
            self.codes.stored_lanes.insert(target_lanes);
            self.reencoding = Reencoding::from_stage(self.stage);
        }
        if !self.get_code_rules().is_usable(self.members.len(), self.codes.polled_lanes) {
            self.codes.polled_lanes = target_lanes;
        }
    }
}
