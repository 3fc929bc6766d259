//! One message that has no receipt yet.

use qpost_protocol::confirmation::CONFIRMED_SUBMISSION_COUNT;
use qpost_protocol::{Round, SubmissionId};
use serde::{Deserialize, Serialize};

use super::payload::Header;
use super::resend_timeouts::ResendTimeouts;
use super::sealing::Layout;
use super::transmission::{Stage, Transmission};
use crate::CellOutcome;

/// The resends for lack of a receipt for which a silent recipient waits. Further ones back off exponentially.
pub(super) const MAX_AWAITED_RESENDS: u8 = 2;

/// A change that the user sees in the outbox.
#[derive(Debug, PartialEq, Eq)]
pub struct Transition {
    /// The message.
    pub outbox_id: u64,
    /// What has happened to it.
    pub kind: TransitionKind,
}

/// The state that a message has entered.
#[derive(Debug, PartialEq, Eq)]
pub enum TransitionKind {
    /// A part is queued again. This repeats for each failure.
    Resending,
    /// It and its predecessors are saved. The list has the submission of each part.
    Saved(Vec<SubmissionId>),
    /// It and its predecessors are delivered.
    Delivered,
    /// Its receipt has arrived.
    Confirmed {
        /// The number of its parts.
        part_count: usize,
    },
    /// The chunks of its file have this state. The other kinds concern only its caption.
    File(crate::MessageState),
}

/// Whether the header of a message has left.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) enum HeaderState {
    /// It has not, so the recipient cannot show the message.
    Unsent {
        sent_unix_millis: u64,
    },
    /// It has not left this device, but the original of this restored client may have sent one.
    Restored {
        sent_unix_millis: u64,
    },
    Sent(Header),
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct UnconfirmedMessage {
    /// `None` once the user has deleted the message. Only its sealed form remains then.
    pub outbox_id: Option<u64>,
    pub header: HeaderState,
    pub layout: Layout,
    pub parts: Vec<Transmission>,
    /// The latest saved submissions that have failed, each with the index of its part. The network can still deliver them.
    pub lost_parts: Vec<(SubmissionId, usize)>,
    /// The stage of the latest [`Transition`].
    pub reported_stage: Stage,
    /// Whether it has ever been reported as saved.
    pub was_saved: bool,
    /// The timeouts since the peer's latest answer.
    pub timeout_count: u8,
}

impl UnconfirmedMessage {
    pub fn get_stage(&self) -> Stage {
        self.parts.iter().map(|part| part.get_stage()).fold(Stage::Delivered, Stage::min)
    }

    pub fn is_queued(&self) -> bool {
        self.get_stage() == Stage::Queued
    }

    pub fn has_sent_header(&self) -> bool {
        matches!(self.header, HeaderState::Sent(_))
    }

    /// Returns whether the recipient no longer waits for the message.
    pub fn is_suspended(&self) -> bool {
        self.timeout_count > MAX_AWAITED_RESENDS
    }

    /// Returns whether the message is suspended, and no resend of it is in progress.
    pub fn is_backing_off(&self) -> bool {
        self.is_suspended() && self.get_stage() == Stage::Delivered
    }

    pub fn iter_rounds(&self) -> impl Iterator<Item = Round> {
        self.parts.iter().filter_map(|part| Some(part.get_submission()?.round))
    }

    /// Returns the round from which the timeout counts. It is `None` while a part is queued, because queueing the earlier
    /// parts again could keep the message from ever being complete.
    pub fn find_timeout_start(&self) -> Option<Round> {
        self.iter_rounds().min().filter(|_| !self.is_queued())
    }

    pub fn has_timed_out(&self, round: Round, timeouts: ResendTimeouts) -> bool {
        let timeout_rounds = timeouts.get_timeout_rounds(self.timeout_count);
        self.find_timeout_start().is_some_and(|start| start.saturating_add(timeout_rounds) <= round)
    }

    /// Returns `None` for a deleted message.
    pub fn create_transition(&self, kind: TransitionKind) -> Option<Transition> {
        Some(Transition { outbox_id: self.outbox_id?, kind })
    }

    fn create_saved_transition(&self) -> Option<Transition> {
        let submissions = self.parts.iter().filter_map(|part| part.get_submission()).collect();
        self.create_transition(TransitionKind::Saved(submissions))
    }

    /// Reports that a part is queued again.
    pub fn report_resend(&mut self) -> Option<Transition> {
        self.reported_stage = Stage::Queued;
        self.create_transition(TransitionKind::Resending)
    }

    /// Applies `outcome` to the parts of `submission`, and reports each that is queued again.
    pub fn apply_outcome(&mut self, submission: SubmissionId, outcome: CellOutcome, transitions: &mut Vec<Transition>) {
        if let CellOutcome::Delivered { row_count } = outcome {
            for (_, index) in self.lost_parts.extract_if(.., |&mut (lost, _)| lost == submission) {
                self.parts[index] = Transmission::Delivered { submission, row_count };
            }
        }
        for index in 0..self.parts.len() {
            let old = self.parts[index];
            self.parts[index] = old.apply_outcome(submission, outcome);
            if old == Transmission::Submitted(submission) && self.reported_stage.min(self.get_stage()) == Stage::Saved {
                // A repetition is saved.
                transitions.extend(self.create_saved_transition());
            }
            if old != Transmission::Queued && self.parts[index] == Transmission::Queued {
                self.lost_parts.extend((old == Transmission::Saved(submission)).then_some((submission, index)));
                // A message that is still reported as saved has an earlier submission, which this one has only repeated.
                if old == Transmission::Saved(submission) || self.reported_stage < Stage::Saved {
                    transitions.extend(self.report_resend());
                }
            }
        }
        self.lost_parts.retain(|&(_, index)| self.parts[index].get_stage() < Stage::Delivered);
        self.lost_parts.drain(..self.lost_parts.len().saturating_sub(CONFIRMED_SUBMISSION_COUNT));
    }

    /// Queues the saved parts of `submission` again, without a change of the reported stage. Returns whether there was one.
    pub fn repeat_parts(&mut self, submission: SubmissionId) -> bool {
        let old_count = self.lost_parts.len();
        for (index, part) in
            self.parts.iter_mut().enumerate().filter(|(_, part)| **part == Transmission::Saved(submission))
        {
            *part = Transmission::Queued;
            self.lost_parts.push((submission, index));
        }
        self.lost_parts.len() > old_count
    }

    /// Queues every part. No outcome of an earlier submission counts afterwards.
    pub fn reset_parts(&mut self) {
        self.parts.fill(Transmission::Queued);
        self.lost_parts.clear();
    }

    pub fn requeue_parts(&mut self) -> Option<Transition> {
        self.reset_parts();
        self.report_resend()
    }

    /// Reports each stage up to `stage` that has not been reported.
    pub fn report_progress(&mut self, stage: Stage, transitions: &mut Vec<Transition>) {
        if self.reported_stage < Stage::Saved && Stage::Saved <= stage {
            (self.reported_stage, self.was_saved) = (Stage::Saved, true);
            transitions.extend(self.create_saved_transition());
        }
        if self.reported_stage < Stage::Delivered && Stage::Delivered <= stage {
            self.reported_stage = Stage::Delivered;
            transitions.extend(self.create_transition(TransitionKind::Delivered));
        }
    }
}
