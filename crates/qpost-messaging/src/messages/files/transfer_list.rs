//! The files that a sender still sends. A recipient learns from it that no further chunk of another one follows.

use serde::{Deserialize, Serialize};

use crate::messages::id::MessageId;

/// So many fit beside a full chunk.
const MAX_LISTED_FILES: usize = 8;

/// The oldest files that have begun to leave and have no receipt.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct TransferList(Vec<MessageId>);

impl TransferList {
    /// `ids` must be sorted.
    pub(super) fn from_ids(ids: impl Iterator<Item = MessageId>) -> Self {
        Self(ids.take(MAX_LISTED_FILES).collect())
    }

    pub(super) fn is_well_formed(&self) -> bool {
        self.0.len() <= MAX_LISTED_FILES
    }

    pub(super) fn contains_id(&self, id: MessageId) -> bool {
        self.0.contains(&id)
    }

    /// Returns whether the sender does not send file `id`. A full list states nothing about later files.
    pub(super) fn excludes_id(&self, id: MessageId) -> bool {
        !self.contains_id(id) && (self.0.len() < MAX_LISTED_FILES || self.0.last() > Some(&id))
    }
}
