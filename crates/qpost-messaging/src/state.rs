//! The states of a message that its user sees.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The progress of a sent message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum MessageState {
    /// A cell is not saved yet.
    Queued,
    /// A cell is not saved yet, but something has left: a submission that failed or passed retention, or the caption of its file.
    Resending,
    /// Every cell has its threshold of acknowledgements.
    Saved,
    /// Every cell is in a committed round. The sender may go offline.
    Delivered,
    /// The recipient's client has sent a receipt.
    Read,
    /// It is not sent again: its recipient has deleted its incomplete file or lost the confirmed caption in a restore, or release
    /// 0.1.0 has stopped resending it for lack of a receipt.
    Expired,
}

impl MessageState {
    /// Returns whether a cell of the message is not saved.
    pub fn is_unsent(self) -> bool {
        matches!(self, Self::Queued | Self::Resending)
    }
}

impl fmt::Display for MessageState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&format!("{self:?}").to_lowercase())
    }
}
