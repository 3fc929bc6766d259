//! The rules that a test can remove, to show that the model detects the absence of each.

/// Evaluates to `true`. With the feature `mutations`, it is `false` for the [`Rule`] that this thread has removed.
#[cfg(not(feature = "mutations"))]
macro_rules! is_rule_enabled {
    ($rule:ident) => {
        true
    };
}

#[cfg(feature = "mutations")]
macro_rules! is_rule_enabled {
    ($rule:ident) => {
        crate::rules::REMOVED_RULE.get() != Some(crate::rules::Rule::$rule)
    };
}

pub(crate) use is_rule_enabled;

#[cfg(feature = "mutations")]
thread_local! {
    /// The rule that the code of this thread does not follow.
    pub static REMOVED_RULE: std::cell::Cell<Option<Rule>> = const { std::cell::Cell::new(None) };
}

/// A rule of docs/protocol/messages.md.
#[cfg(feature = "mutations")]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A header does not wait for the delivery of earlier messages.
    SendWithoutWaiting,
    /// A message is reported as saved or delivered only with its predecessors.
    ReportWithPredecessors,
    /// The chunks of two sealings never form one message.
    SeparateSealings,
    /// A message that the header of an uncancelled one names cannot be cancelled.
    KeepNamedPredecessor,
    /// The successor of a cancelled message takes its predecessor and sequence number.
    ReplaceCancelledMessage,
    /// A recipient drops the parts of a message that a later header lists as cancelled.
    DropCancelledMessage,
    /// It accepts those that were submitted after that header.
    AcceptRestoredMessage,
    /// A restored sender assumes that its original has sent each queued message.
    AssumeOriginalHasSent,
    /// A deletion keeps the saved messages.
    KeepDeletedMessage,
    /// A deleted message stops after two unanswered resends.
    AbandonDeletedMessage,
    /// A receipt confirms only the message that it names.
    ConfirmSingleMessage,
    /// A repeated message gets another receipt.
    ConfirmRepeatedMessage,
    /// The receipts of a failed cell are sent again.
    RepeatFailedReceipts,
    /// The parts of a failed cell are sent again.
    ResendAfterFailure,
    /// A message is resent if a restart has lost a row that can hold one of its cells.
    ResendAfterRollback,
    /// No other message is resent after a restart.
    KeepIntactDeliveries,
    /// A session request causes a resend.
    ResendAfterSessionRequest,
    /// A timeout causes a resend.
    ResendAfterTimeout,
    /// The receipt of a message that follows a gap causes a resend.
    ResendAfterGap,
    /// A message that has been shown is not shown again.
    DropRepeatedMessage,
    /// A message waits for a predecessor that its sender may still send.
    WaitForResend,
    /// It does not wait for the resend of one below the floor.
    UseFloor,
    /// A message whose predecessor is missing waits for the unread cells.
    WaitForCellsAfterGap,
    /// So does the first message that was written after a start.
    WaitForCellsAfterStart,
    /// A timeout ends the wait.
    ShowAfterTimeout,
    /// Showing a message first shows the complete ones with lower identifiers.
    ShowEarlierMessagesFirst,
    /// Of two branches that are shown together, the one that was submitted earlier goes first.
    OrderBranchesBySubmission,
    /// A late message reports no gap.
    OmitGapOfLateMessage,
}
