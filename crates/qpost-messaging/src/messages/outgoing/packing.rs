//! The parts of the next cell: strictly oldest first, without waiting for any outcome.

use std::collections::BTreeMap;

use qpost_protocol::codec::encode;
use qpost_protocol::{Round, SubmissionId};

use super::Outgoing;
use crate::messages::id::MessageId;
use crate::messages::payload::{Header, PART_CAPACITY_BYTES, PART_OVERHEAD_BYTES, Part};
use crate::messages::sealing::SealedMessage;
use crate::messages::transmission::{Stage, Transmission};
use crate::messages::unconfirmed::HeaderState;
use crate::rules::is_rule_enabled;

/// A queued part, and the number of cells that leave before it.
struct PlannedPart {
    id: MessageId,
    index: usize,
    cell_index: u64,
}

impl Outgoing {
    fn iter_planned_parts(&self) -> impl Iterator<Item = PlannedPart> {
        let (mut chain_end, mut cell_index, mut free_bytes) = (self.chain_end.clone(), 0, PART_CAPACITY_BYTES);
        self.messages.iter().filter(|(_, message)| message.is_queued()).flat_map(move |(&id, message)| {
            let header_bytes = match &message.header {
                // It counts like an unsent one, so that a retry has the same parts.
                HeaderState::Sent(header) => encode(&Header { first_round: Round::MAX, ..header.clone() }).len(),
                &HeaderState::Unsent { sent_unix_millis } | &HeaderState::Restored { sent_unix_millis } => {
                    encode(&chain_end.append_message(id, sent_unix_millis, Round::MAX)).len()
                }
            };
            let plan_part = |index: usize| {
                let header_bytes = if index + 1 == message.parts.len() { header_bytes } else { 0 };
                let byte_count = PART_OVERHEAD_BYTES + header_bytes + message.layout.count_part_bytes(index);
                if byte_count > free_bytes {
                    (cell_index, free_bytes) = (cell_index + 1, PART_CAPACITY_BYTES);
                }
                free_bytes -= byte_count;
                PlannedPart { id, index, cell_index }
            };
            let indices = (0..message.parts.len()).filter(|&index| message.parts[index] == Transmission::Queued);
            Vec::from_iter(indices.map(plan_part))
        })
    }

    fn iter_next_parts(&self) -> impl Iterator<Item = PlannedPart> {
        let may_leave = |id| {
            is_rule_enabled!(SendWithoutWaiting)
                || self.messages.range(..id).all(|(_, earlier)| earlier.get_stage() == Stage::Delivered)
        };
        self.iter_planned_parts().take_while(move |part| part.cell_index == 0 && may_leave(part.id))
    }

    /// Returns the number of cells that the queued parts fill.
    pub fn count_queued_cells(&self) -> u64 {
        self.iter_planned_parts().last().map_or(0, |part| part.cell_index + 1)
    }

    /// Returns the first message of the next cell that `sealed_messages` lacks, with its outbox identifier unless it is
    /// deleted. The caller answers with [`Self::handle_sealed_message`] or [`Self::abandon_message`].
    pub fn poll_required_message(
        &self,
        sealed_messages: &BTreeMap<MessageId, SealedMessage>,
    ) -> Option<(MessageId, Option<u64>)> {
        let PlannedPart { id, .. } = self.iter_next_parts().find(|part| !sealed_messages.contains_key(&part.id))?;
        Some((id, self.messages[&id].outbox_id))
    }

    /// Queues all parts of the required message `id` if `sealed` is not the sealing of its earlier parts.
    pub fn handle_sealed_message(&mut self, id: MessageId, sealed: &SealedMessage) {
        let Some(message) = self.messages.get_mut(&id) else { return };
        let layout = sealed.get_layout().with_original_id(message.layout.sealing.find_original_id());
        if message.layout != layout {
            (message.layout, message.parts) = (layout, vec![Transmission::Queued; layout.count_parts()]);
            message.lost_parts.clear();
        }
    }

    /// Returns the parts for `submission`, and fixes each header that leaves for the first time.
    pub(in crate::messages) fn poll_parts(
        &mut self,
        submission: SubmissionId,
        sealed_messages: &BTreeMap<MessageId, SealedMessage>,
    ) -> Vec<Part> {
        let planned_parts = Vec::from_iter(self.iter_next_parts());
        let take_part = |PlannedPart { id, index, .. }| {
            let (sealed, message) = (sealed_messages.get(&id)?, self.messages.get_mut(&id)?);
            let header = match &message.header {
                _ if index + 1 < message.parts.len() => None,
                HeaderState::Sent(header) => Some(header.clone()),
                &HeaderState::Unsent { sent_unix_millis } | &HeaderState::Restored { sent_unix_millis } => {
                    let header = self.chain_end.append_message(id, sent_unix_millis, submission.round);
                    message.header = HeaderState::Sent(header.clone());
                    Some(header)
                }
            };
            message.parts[index] = Transmission::Submitted(submission);
            let (sealing, chunk) =
                (message.layout.sealing, sealed.to_bytes().get(message.layout.get_chunk_range(index))?.to_vec());
            Some(Part { id, sealing, index: index as u16, count: message.parts.len() as u16, header, chunk })
        };
        planned_parts.into_iter().map_while(take_part).collect()
    }
}
