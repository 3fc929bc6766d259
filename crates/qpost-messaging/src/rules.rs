//! The rules that a test can remove, to show that the model detects the absence of each.

/// Evaluates to `true`. With the feature `mutations`, it is `false` for the [`Rule`] that this thread has removed.
#[cfg(not(feature = "mutations"))]
#[macro_export]
macro_rules! is_rule_enabled {
    ($rule:ident) => {
        true
    };
}

/// Evaluates to `false` for the [`Rule`] that this thread has removed, and otherwise to `true`.
#[cfg(feature = "mutations")]
#[macro_export]
macro_rules! is_rule_enabled {
    ($rule:ident) => {
        $crate::REMOVED_RULE.get() != Some($crate::Rule::$rule)
    };
}

pub(crate) use crate::is_rule_enabled;

#[cfg(feature = "mutations")]
thread_local! {
    /// The rule that the code of this thread does not follow.
    pub static REMOVED_RULE: std::cell::Cell<Option<Rule>> = const { std::cell::Cell::new(None) };
}

/// A rule of messages.md, backups.md or groups.md in docs/protocol.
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
    /// It holds the messages that were never saved until the user releases them.
    HoldRestoredMessage,
    /// A recipient shows only one of a released message and its original.
    DropReleasedDuplicate,
    /// A deletion cancels a message that only unsaved ones name.
    UnlinkDeletedMessage,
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
    /// A member gets no key of an epoch before it was added.
    WithholdEarlierKeys,
    /// A writer waits for a current mailbox reply, and for the owner's unread cells.
    WaitForOwnerCells,
    /// It waits after a cell of the owner that it could not decrypt.
    WaitAfterUndecryptedCell,
    /// It waits while a member is revoked.
    WaitForRevokedMember,
    /// It writes no cell after the end of the epoch.
    StopAtEpochEnd,
    /// A restored owner waits for the snapshots that its original has sent to itself.
    AwaitOwnSnapshots,
    /// A snapshot is resent if a restart has lost its row.
    ResendSnapshotAfterRollback,
    /// A member reads the lines from the start of an epoch, however late its key arrives.
    ScanFromEpochStart,
    /// It rejects the cells of a writer that follow the writer's removal.
    RejectRemovedWriter,
    /// A text leaves only under a key whose members are all in its audience.
    LimitAudience,
    /// A text is held if its writer was excluded before its delivery.
    HoldAfterExclusion,
    /// A newcomer is told of a later text that has left under an earlier key.
    ReportOmittedText,
    /// A key goes only to the members that its epoch has listed.
    SendOnlyListedKeys,
    /// The reply that a member has left ends only the membership for which it was written.
    BindDepartureToEpoch,
    /// A removal is pending again if a restart has lost a writer's first snapshot since.
    ReopenRemovalAfterRollback,
    /// An epoch ends once a cell that follows its start can have expired.
    StopAtExpiredStart,
    /// A writer that was revoked waits for a snapshot.
    WaitAfterRevocation,
    /// A text from before a restored owner's confirmation is held.
    HoldAfterConfirmation,
    /// An owner uses a new key only once its snapshot to itself is saved.
    SaveOwnSnapshotFirst,
    /// A member is told whenever it gives up a key or a row.
    ReportLoss,
    /// It does not take a key again that it has erased.
    IgnoreErasedKey,
    /// A member that was added again waits for the texts of its earlier membership.
    AwaitEarlierMembership,
    /// After a restart, a member waits for the resend of a message that the floor had passed.
    LowerFloorAfterRollback,
    /// A newcomer counts no earlier message as missing.
    OmitGapOfNewcomer,
    /// A writer's exclusion also applies to the rows that a later restart has reused.
    LowerExclusionRow,
    /// A snapshot states its recipient's earlier exclusions from the writers.
    StateExclusions,
    /// A member whose epoch has ended asks for a snapshot.
    RequestSnapshotAtEpochEnd,
    /// After a restored owner's confirmation, nobody writes until the members have had time to return their lists.
    CollectMemberLists,
    /// It waits for each reply beyond the timeout, unless its user decides otherwise.
    AwaitAllReplies,
    /// A writer uses no key of a member whose removal it knows.
    RefuseRemovedMember,
    /// A restored owner applies the newest list in a reply, also from a client that it does not list.
    ApplyNewestList,
    /// A member that a confirmation omits returns its last list.
    ReplyAfterOmission,
    /// A member repeats the notice of loss of a confirmation once all writers have replied.
    RepeatLossAfterReplies,
    /// A writer forgets no text while it searches for its own cells.
    KeepSearchedText,
    /// Making a writer read-only adds no member.
    DemoteOnlyMember,
    /// The first text to a newcomer names its predecessor without the time.
    MaskPredecessor,
    /// The new membership of a member that has left dates from the request that has invited it again.
    DateReturnByRequest,
    /// A restored owner queues a request that does not change the list of its backup.
    QueueRequestAfterRestore,
    /// A text to a new membership waits for the delivery of those that have first left before it.
    DeliverOlderKeyFirst,
    /// A writer reads its own entries before it holds a text that can have preceded its exclusion.
    SearchOwnCells,
    /// An owner tells a newcomer of another writer's text under an earlier key.
    ForwardOmission,
    /// A floor cell replaces the resend of a deleted text to a group.
    SendFloorCell,
    /// Such a text holds back the later ones until it or that cell is delivered.
    AwaitFloorCell,
    /// Each Olm message lists its sender's backup keys.
    AnnounceInMessage,
    /// So does each session request.
    AnnounceInRequest,
    /// A chain uses only the list of the key that it answers.
    BindListToKey,
    /// Of that key's lists, it uses the one with the highest index.
    PreferHighestIndex,
    /// A list keeps only the files that the later lists of other sessions have too.
    RestrictLateList,
    /// A message that only the static prekey decrypts changes no list of an existing session.
    IgnoreListOfStaticPrekey,
    /// A retry is encrypted again if either list has changed.
    RetryWithCurrentLists,
    /// Unconfirmed keys never displace a confirmed one.
    KeepConfirmedKey,
    /// A cell that only the backup secret decrypts causes a session request.
    RequestSessionDespiteSecret,
    /// A restored client announces a key whose secret it does not have.
    AnnounceNewGeneration,
    /// A deletion erases the backup secret.
    EraseSecretAtDeletion,
    /// So does a resend of a deleted text that the secret decrypts.
    EraseSecretAtResend,
    /// Both wait until no cell is unread.
    KeepSecretForWaitingMail,
    /// The end of a retention period erases it too.
    EraseSecretAfterTimeout,
    /// An undecryptable cell is kept for a recovery.
    KeepUndecryptableCell,
    /// The withdrawal of the backup keys takes a cell in each accepted contact's slot.
    SendWithdrawal,
    /// It is sent again after a failed cell and after a rollback.
    RepeatWithdrawal,
    /// A store in other files is treated as restored.
    DetectPlainCopy,
    /// A restored client answers no key that its original can have answered.
    AvoidKeyOfOriginal,
    /// An Olm message states the first round in which its ratchet key was sent, not its own round.
    StateFirstUseOfKey,
    /// A session request states that of its prekey.
    StateFirstUseOfPrekey,
    /// A request that names a further session has a new prekey.
    RenewPrekey,
    /// A session that a request or a move has stopped sends again once the peer has used a newer key in it.
    ResumeSession,
    /// A session that newer ones have replaced still decrypts its answer.
    KeepReceivingKeys,
    /// Until a restored requester replies, a message is also sent in the session that the request has displaced.
    SendInDisplacedSession,
    /// At most 1 MiB of files to one recipient has no receipt.
    LimitUnconfirmedFiles,
    /// A report causes a resend of the chunks that it lacks.
    ResendMissingChunks,
    /// A file's timeout causes a query.
    QueryAfterTimeout,
    /// So does a restore of its sender.
    QueryAfterRestore,
    /// A file expires if its recipient has lost the confirmed caption.
    ExpireFileWithoutCaption,
    /// A file that a later list of its sender excludes is not shown as arriving.
    EndUnlistedFile,
    /// That list waits for the unread cells before it.
    ReadRowsBeforeList,
}
