//! The backup keys that one peer has announced.
//!
//! Each list is bound to one ratchet key or prekey of the peer, and only the chain that answers that key uses it. A list
//! that a copy of either device has planted thus ends at the next exchange, with the rest of that copy's access.

use qpost_protocol::Round;
use serde::{Deserialize, Serialize};

use super::content_key::BackupKeyList;
use super::frame::{SendOrder, SessionId};
use super::olm::PublicKey;
use super::ratchet::Ratchet;
use crate::is_rule_enabled;

/// This side's end of a session, and the peer's latest ratchet key in it. Without one, the sending chain answers a prekey.
pub(super) type AnsweredKey = (SessionId, Option<PublicKey>);

/// The list of one Olm message or session request.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Announcement {
    pub(super) answered_key: AnsweredKey,
    /// The index of the message in its chain.
    pub(super) chain_index: u64,
    /// The round of its submission. It is at most that of its arrival, so that no forgery is later than all genuine lists.
    pub round: Round,
    /// The order of the message, or of the one that follows the request.
    pub(super) order: SendOrder,
    pub(super) backup_keys: BackupKeyList,
}

impl Announcement {
    /// Removes the keys of the files that `other` lacks, if that is later.
    fn remove_withdrawn_keys(&mut self, other: &Self) {
        // A request precedes the message with its order.
        let [own_rank, other_rank] =
            [&*self, other].map(|entry| (entry.round, entry.order.to_sort_key(), entry.answered_key.1.is_some()));
        if own_rank < other_rank && is_rule_enabled!(RestrictLateList) {
            for key in &mut self.backup_keys {
                key.take_if(|key| other.backup_keys.iter().flatten().all(|listed| listed.file_tag != key.file_tag));
            }
        }
    }
}

/// The announcement for the key that each session answers.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Announcements(Vec<Announcement>);

impl Announcements {
    /// Records `announcement`. `ratchet` must be the one that sends, and must have produced it.
    pub fn record_announcement(&mut self, mut announcement: Announcement, ratchet: &Ratchet) {
        let is_current = |entry: &Announcement| {
            ratchet.iter_answered_keys().any(|key| key == entry.answered_key) || !is_rule_enabled!(BindListToKey)
        };
        let answered_key = announcement.answered_key;
        let has_same_key = |entry: &Announcement| entry.answered_key == answered_key;
        let is_outdated =
            self.0.iter().any(|entry| has_same_key(entry) && entry.chain_index > announcement.chain_index);
        if !is_current(&announcement) || (is_outdated && is_rule_enabled!(PreferHighestIndex)) {
            return;
        }
        // The session that sends need not be the one of the peer's latest list, which may have withdrawn a key.
        for other in self.0.iter_mut().filter(|entry| entry.answered_key.0 != answered_key.0) {
            announcement.remove_withdrawn_keys(other);
            other.remove_withdrawn_keys(&announcement);
        }
        self.0.retain(|entry| is_current(entry) && !has_same_key(entry));
        self.0.push(announcement);
    }

    pub(super) fn find_backup_keys(&self, answered_key: AnsweredKey) -> BackupKeyList {
        let is_bound = |entry: &&Announcement| entry.answered_key == answered_key || !is_rule_enabled!(BindListToKey);
        self.0.iter().rfind(is_bound).map(|entry| entry.backup_keys).unwrap_or_default()
    }
}
