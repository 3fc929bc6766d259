//! The sending half of a conversation: one queue of the messages that have no receipt, deleted or not.

mod cancellation;
mod idle_messages;
mod packing;
mod resends;

use std::collections::{BTreeMap, BTreeSet};

use qpost_protocol::{Round, SubmissionId};
use serde::{Deserialize, Serialize};

pub use cancellation::{CancelScope, Cancellation};
pub use idle_messages::{IdleMessage, IdleScope};

use super::id::{IdRange, MessageId};
use super::payload::{Header, MAX_CANCELLED_RANGES, Receipt};
use super::sealing::SealedMessage;
use super::transmission::{Stage, Transmission};
use super::unconfirmed::{HeaderState, Transition, TransitionKind, UnconfirmedMessage};
use crate::CellOutcome;
use crate::rules::is_rule_enabled;

/// How far a message without a receipt has been sent.
pub struct Progress {
    /// The identifier that the recipient sees.
    pub id: MessageId,
    /// `None` if the user has deleted it.
    pub outbox_id: Option<u64>,
    /// The number of its parts.
    pub part_count: usize,
    /// The number of those that are saved.
    pub saved_part_count: usize,
    /// Whether a part waits to be submitted.
    pub is_queued: bool,
    /// Whether it cannot be reported as delivered before a part of it or of a predecessor is submitted.
    pub needs_submission: bool,
    /// Whether it is reported as delivered.
    pub is_delivered: bool,
    /// Whether it is reported as saved or delivered.
    pub is_saved: bool,
    /// Whether it has ever been reported as saved.
    pub was_saved: bool,
    /// Whether its header may have left, so that the recipient can show it.
    pub may_arrive: bool,
    /// The time of its writing that its header states.
    pub sent_unix_millis: u64,
    /// The round in which its header first left this device.
    pub first_round: Option<Round>,
    /// Whether its resends back off until the peer answers.
    pub is_suspended: bool,
    /// What its cancellation requires.
    pub cancel_scope: CancelScope,
}

/// What the next header that leaves states of the earlier messages.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ChainEnd {
    /// The latest uncancelled message whose header has left.
    pub last_id: Option<MessageId>,
    pub next_sequence: u64,
    /// The cancelled messages that may arrive, and that no uncancelled header lists.
    pub cancelled_ids: BTreeSet<MessageId>,
}

impl ChainEnd {
    /// Returns the header of message `id`, which becomes the last.
    fn append_message(&mut self, id: MessageId, sent_unix_millis: u64, first_round: Round) -> Header {
        let mut cancelled_ids = IdRange::group_ids(&Vec::from_iter(self.cancelled_ids.extract_if(..id, |_| true)));
        cancelled_ids.drain(..cancelled_ids.len().saturating_sub(MAX_CANCELLED_RANGES));
        self.next_sequence += 1;
        Header {
            previous_id: self.last_id.replace(id),
            sequence: self.next_sequence - 1,
            sent_unix_millis,
            first_round,
            cancelled_ids,
        }
    }
}

/// The messages to one peer that have no receipt. The caller stores their texts and their [`SealedMessage`]s.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Outgoing {
    /// Those whose header has left precede the others.
    pub(super) messages: BTreeMap<MessageId, UnconfirmedMessage>,
    pub(super) chain_end: ChainEnd,
    /// No message has had a higher identifier.
    pub(super) highest_id: MessageId,
}

impl Outgoing {
    /// Returns the identifier of the next message. It follows the device's `local_unix_millis`, because a restore can undo
    /// the correction of the clock. `run_tag` must be random, and new at each opening of the store.
    pub fn allocate_id(&mut self, local_unix_millis: u64, run_tag: u32) -> MessageId {
        self.highest_id = self.highest_id.create_successor(local_unix_millis, run_tag);
        self.highest_id
    }

    /// Returns whether `id` follows every message that is queued or that a header names.
    pub fn can_append_id(&self, id: MessageId) -> bool {
        self.chain_end.last_id.max(self.messages.keys().next_back().copied()) < Some(id)
    }

    /// Appends `sealed`, whose `id` satisfies [`Self::can_append_id`].
    pub fn handle_new_message(&mut self, id: MessageId, outbox_id: u64, sent_unix_millis: u64, sealed: &SealedMessage) {
        self.handle_released_message((id, None), outbox_id, sent_unix_millis, sealed);
    }

    /// Like [`Self::handle_new_message`], for a message that may have arrived under `original_id`.
    pub fn handle_released_message(
        &mut self,
        (id, original_id): (MessageId, Option<MessageId>),
        outbox_id: u64,
        sent_unix_millis: u64,
        sealed: &SealedMessage,
    ) {
        let layout = sealed.get_layout().with_original_id(original_id.filter(|&original_id| original_id != id));
        let message = UnconfirmedMessage {
            outbox_id: Some(outbox_id),
            header: HeaderState::Unsent { sent_unix_millis },
            layout,
            parts: vec![Transmission::Queued; layout.count_parts()],
            lost_parts: Vec::new(),
            reported_stage: Stage::Queued,
            was_saved: false,
            timeout_count: 0,
        };
        self.messages.insert(id, message);
    }

    /// Returns whether a message has been queued, and not cancelled.
    pub fn has_written(&self) -> bool {
        self.chain_end.last_id.is_some() || !self.messages.is_empty()
    }

    /// Returns whether message `id` has no receipt, and is still sent.
    pub fn contains_message(&self, id: MessageId) -> bool {
        self.messages.contains_key(&id)
    }

    /// Returns whether a part waits to be submitted.
    pub fn has_queued_part(&self) -> bool {
        self.messages.values().any(UnconfirmedMessage::is_queued)
    }

    /// Returns the progress of each message, oldest first.
    pub fn list_progress(&self) -> Vec<Progress> {
        let first_queued_id = self.find_first_queued_id();
        let get_progress = |((&id, message), cancel_scope): ((_, &UnconfirmedMessage), _)| Progress {
            id,
            outbox_id: message.outbox_id,
            part_count: message.parts.len(),
            saved_part_count: message.parts.iter().filter(|part| part.get_stage() >= Stage::Saved).count(),
            is_queued: message.is_queued(),
            needs_submission: message.reported_stage < Stage::Delivered
                && first_queued_id.is_some_and(|first| first <= id),
            is_delivered: message.reported_stage == Stage::Delivered,
            is_saved: message.reported_stage >= Stage::Saved,
            was_saved: message.was_saved,
            may_arrive: !matches!(message.header, HeaderState::Unsent { .. }),
            sent_unix_millis: match message.header {
                HeaderState::Unsent { sent_unix_millis }
                | HeaderState::Restored { sent_unix_millis }
                | HeaderState::Sent(Header { sent_unix_millis, .. }) => sent_unix_millis,
            },
            first_round: if let HeaderState::Sent(header) = &message.header { Some(header.first_round) } else { None },
            is_suspended: message.is_suspended(),
            cancel_scope,
        };
        self.messages.iter().zip(self.list_cancel_scopes()).map(get_progress).collect()
    }

    /// Returns the lowest identifier for which the recipient should wait. The resend of a suspended message counts only if
    /// no later one is backing off, because the recipient would wait for that one too.
    pub(super) fn get_floor(&self) -> MessageId {
        let mut floor = None;
        for (&id, message) in &self.messages {
            floor = floor.or(Some(id)).filter(|_| !message.is_backing_off());
            if !message.is_suspended() {
                break;
            }
        }
        floor.unwrap_or(MessageId(self.highest_id.0.saturating_add(1)))
    }

    pub(super) fn handle_outcome(&mut self, submission: SubmissionId, outcome: CellOutcome) -> Vec<Transition> {
        let mut transitions = Vec::new();
        if outcome == CellOutcome::Failed && !is_rule_enabled!(ResendAfterFailure) {
            return transitions;
        }
        for message in self.messages.values_mut() {
            message.apply_outcome(submission, outcome, &mut transitions);
        }
        transitions
    }

    /// Removes the messages that `receipts` name. If one follows a gap, resends the delivered ones before it.
    pub(super) fn handle_receipts(&mut self, receipts: &[Receipt]) -> Vec<Transition> {
        let (mut transitions, mut gaps) = (Vec::new(), Vec::new());
        for &Receipt { id, follows_gap } in receipts {
            let Some(message) = self.messages.get(&id) else { continue };
            gaps.extend(follows_gap.then(|| (id, message.iter_rounds().max())));
            // Another copy has sent it. Unless it would skip a message, it can still be the next header's predecessor.
            if !message.has_sent_header() && self.messages.range(..id).all(|(_, earlier)| earlier.has_sent_header()) {
                self.chain_end.last_id = Some(id);
                self.chain_end.next_sequence += 1;
            }
            let first_id = if is_rule_enabled!(ConfirmSingleMessage) { id } else { MessageId::default() };
            for (_, message) in self.messages.extract_if(first_id..=id, |_, _| true) {
                transitions
                    .extend(message.create_transition(TransitionKind::Confirmed { part_count: message.parts.len() }));
            }
        }
        for (successor_id, successor_round) in gaps {
            transitions.extend(self.requeue_skipped_messages(successor_id, successor_round));
        }
        transitions
    }

    /// Reports the messages that are saved or delivered together with all of their predecessors. The caller polls after
    /// each change.
    pub fn poll_transitions(&mut self) -> Vec<Transition> {
        let (mut stage, mut transitions) = (Stage::Delivered, Vec::new());
        for message in self.messages.values_mut() {
            let max_stage = if is_rule_enabled!(ReportWithPredecessors) { stage } else { Stage::Delivered };
            stage = message.get_stage().min(max_stage);
            message.report_progress(stage, &mut transitions);
        }
        transitions
    }
}
