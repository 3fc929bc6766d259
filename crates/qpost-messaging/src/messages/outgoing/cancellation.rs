//! Cancellation and deletion. No uncancelled header ever names a cancelled message, so no recipient waits for one.

use serde::{Deserialize, Serialize};

use super::{Outgoing, Progress};
use crate::messages::id::MessageId;
use crate::messages::transmission::Stage;
use crate::messages::unconfirmed::HeaderState;
use crate::rules::is_rule_enabled;

/// What the cancellation of a message requires.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CancelScope {
    /// It can be cancelled alone.
    Single,
    /// Later messages have left the device and name it. It can be cancelled only together with them.
    WithSuccessors,
    /// It is saved, or a later message is.
    None,
}

/// The result of a cancellation.
#[derive(Debug, PartialEq, Eq)]
pub struct Cancellation {
    /// The cancelled messages, oldest first.
    pub outbox_ids: Vec<u64>,
    /// Whether the header of one may have left, so that it may arrive.
    pub may_arrive: bool,
    /// Whether only a file was stopped, whose saved caption and name arrive.
    pub is_caption_saved: bool,
}

impl Outgoing {
    /// Returns the scope of each message, oldest first.
    pub(super) fn list_cancel_scopes(&self) -> Vec<CancelScope> {
        let (mut last_id, mut scopes) = (self.chain_end.last_id, Vec::new());
        for (&id, message) in self.messages.iter().rev() {
            scopes.push(match &message.header {
                _ if message.reported_stage >= Stage::Saved || message.outbox_id.is_none() => CancelScope::None,
                HeaderState::Unsent { .. } | HeaderState::Restored { .. } => CancelScope::Single,
                HeaderState::Sent(_) if !is_rule_enabled!(KeepNamedPredecessor) => CancelScope::Single,
                HeaderState::Sent(_) if last_id != Some(id) => CancelScope::None,
                HeaderState::Sent(header) => {
                    last_id = header.previous_id;
                    if self.chain_end.last_id == Some(id) { CancelScope::Single } else { CancelScope::WithSuccessors }
                }
            });
        }
        scopes.reverse();
        scopes
    }

    /// Cancels message `outbox_id`, and with `includes_successors` the later ones whose headers have left. Otherwise changes
    /// nothing, and returns what a cancellation requires.
    pub fn handle_cancellation(
        &mut self,
        outbox_id: u64,
        includes_successors: bool,
    ) -> Result<Cancellation, CancelScope> {
        let mut messages = self.messages.iter().zip(self.list_cancel_scopes());
        let ((&id, _), scope) =
            messages.find(|((_, message), _)| message.outbox_id == Some(outbox_id)).ok_or(CancelScope::None)?;
        let mut ids = vec![id];
        match scope {
            CancelScope::Single => {}
            CancelScope::WithSuccessors if includes_successors => {
                ids.extend(messages.map_while(|((&id, message), _)| message.has_sent_header().then_some(id)));
            }
            CancelScope::WithSuccessors | CancelScope::None => return Err(scope),
        }
        let outbox_ids = ids.iter().filter_map(|id| self.messages[id].outbox_id).collect();
        let may_arrive = !matches!(self.messages[&id].header, HeaderState::Unsent { .. });
        ids.into_iter().rev().for_each(|id| self.remove_cancelled_message(id));
        Ok(Cancellation { outbox_ids, may_arrive, is_caption_saved: false })
    }

    /// Removes message `id`, which no uncancelled header names. The next header takes its predecessor and sequence number.
    fn remove_cancelled_message(&mut self, id: MessageId) {
        let end = &mut self.chain_end;
        match self.messages.remove(&id).map(|message| message.header) {
            None | Some(HeaderState::Unsent { .. }) => return,
            Some(HeaderState::Sent(header)) if end.last_id == Some(id) && is_rule_enabled!(ReplaceCancelledMessage) => {
                (end.last_id, end.next_sequence) = (header.previous_id, header.sequence);
                end.cancelled_ids.extend(header.cancelled_ids.into_iter().flat_map(|range| range.get_bounds()));
            }
            Some(HeaderState::Sent(_) | HeaderState::Restored { .. }) => {}
        }
        end.cancelled_ids.insert(id);
    }

    /// Retracts the headers of the messages from `first_id` on, none of which was ever saved, and queues all of their parts. A
    /// recipient replaces a header by that of a later cell.
    fn retract_headers(&mut self, first_id: MessageId) {
        let end = &mut self.chain_end;
        while let Some(id) = end.last_id.filter(|&id| id >= first_id)
            && let Some(message) = self.messages.get_mut(&id)
            && let HeaderState::Sent(header) = message.header.clone()
        {
            (end.last_id, end.next_sequence) = (header.previous_id, header.sequence);
            end.cancelled_ids.extend(header.cancelled_ids.into_iter().flat_map(|range| range.get_bounds()));
            message.header = HeaderState::Restored { sent_unix_millis: header.sent_unix_millis };
            message.reset_parts();
        }
    }

    /// Makes the never saved messages whose outbox identifiers `is_selected` accepts cancellable alone: the successors that name
    /// them get new headers.
    pub fn unlink_successors(&mut self, is_selected: impl Fn(u64) -> bool) {
        let (mut next_id, mut first_id) = (self.chain_end.last_id, None);
        while let Some(id) = next_id
            && let Some(message) = self.messages.get(&id).filter(|message| !message.was_saved)
            && let HeaderState::Sent(header) = &message.header
        {
            first_id = message.outbox_id.is_some_and(&is_selected).then_some(id).or(first_id);
            next_id = header.previous_id;
        }
        if let Some(first_id) = first_id.filter(|_| is_rule_enabled!(UnlinkDeletedMessage)) {
            self.retract_headers(first_id);
        }
    }

    /// Removes the messages that were never saved and are not deleted, and returns their progress. No header lists them as
    /// cancelled, because another copy of this client may have sent them.
    pub fn extract_unsaved_messages(&mut self) -> Vec<Progress> {
        let mut messages = self.list_progress();
        messages.retain(|message| !message.was_saved && message.outbox_id.is_some());
        if let Some(first) = messages.first() {
            self.retract_headers(first.id);
        }
        messages.iter().for_each(|message| self.abandon_message(message.id));
        messages
    }

    /// Detaches message `outbox_id` from the outbox. It is sent even if it was never saved.
    pub fn detach_message(&mut self, outbox_id: u64) {
        self.messages.values_mut().for_each(|message| _ = message.outbox_id.take_if(|id| *id == outbox_id));
    }

    /// Detaches the messages whose outbox identifiers `is_deleted` accepts. Newest first, it cancels each that was never
    /// saved, unless an uncancelled header names it. The others are still sent.
    pub fn handle_deletion(&mut self, is_deleted: impl Fn(u64) -> bool) {
        let deleted = self.messages.iter().filter(|(_, message)| message.outbox_id.is_some_and(&is_deleted));
        for id in Vec::from_iter(deleted.map(|(&id, _)| id).rev()) {
            let Some(message) = self.messages.get_mut(&id) else { continue };
            message.outbox_id = None;
            if !message.was_saved && (!message.has_sent_header() || self.chain_end.last_id == Some(id)) {
                self.remove_cancelled_message(id);
            } else if message.is_suspended() || !is_rule_enabled!(KeepDeletedMessage) {
                self.abandon_message(id);
            }
        }
    }

    /// Stops sending message `id`. Its successor reports it as missing unless it has arrived.
    pub fn abandon_message(&mut self, id: MessageId) {
        self.messages.remove(&id);
    }

    /// Applies [`Self::abandon_message`] to each deleted message.
    pub fn abandon_deleted_messages(&mut self) {
        self.messages.retain(|_, message| message.outbox_id.is_some());
    }

    /// Records that this state is a copy, whose original may have sent or cancelled any of its messages since.
    pub fn handle_restore(&mut self) {
        for message in self.messages.values_mut() {
            if let HeaderState::Unsent { sent_unix_millis } = message.header
                && is_rule_enabled!(AssumeOriginalHasSent)
            {
                message.header = HeaderState::Restored { sent_unix_millis };
            }
            // A recipient drops the parts that it has of a cancelled message.
            if message.reported_stage < Stage::Saved {
                message.reset_parts();
            }
        }
    }
}
