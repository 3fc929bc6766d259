//! This client's texts to its groups.

use std::collections::BTreeMap;

use qpost_messaging::SubmittedPayload;
use qpost_messaging::groups::{CellContent, Group, OwnerCells, WritePermit};
use qpost_messaging::messages::{IdleScope, MessageId};
use qpost_protocol::{ClientId, Round, SubmissionId};
use qpost_rounds::Directory;

use super::super::sending::PART_COUNTS;
use super::super::task_index::Task;
use super::super::{Readable, Records, Transaction};
use crate::ConversationId;
use crate::error::Result;

impl<Raw: Readable> Records<Raw> {
    /// Returns the groups that have a queued part.
    pub fn list_sending_groups(&self) -> Result<Vec<ClientId>> {
        Ok(self
            .list_due_peers(Task::SendPart, u64::MAX)?
            .into_iter()
            .filter(|&id| !ConversationId::from_number(id).is_contact())
            .collect())
    }

    /// Returns whether a cell to group `id` is not delivered.
    pub fn has_undelivered_group_text(&self, id: ClientId) -> Result<bool> {
        Ok(self.find_peer(id)?.is_some_and(|peer| peer.conversation.outgoing.has_undelivered_message()))
    }
}

impl Transaction<'_> {
    /// Fixes who may read the new message `message_id`, if `peer` is a group.
    pub(in crate::store) fn record_group_audience(&mut self, peer: ClientId, message_id: MessageId) -> Result<()> {
        if ConversationId::from_number(peer).is_contact() {
            return Ok(());
        }
        self.update_group(peer, |records, group| {
            group.record_audience(message_id, records.unix_millis);
            Ok(())
        })
    }

    /// Holds the texts to `group` that no key fits in `round`, or that its members may have rejected, until the user releases them.
    pub fn hold_group_texts(&mut self, id: ClientId, group: &mut Group, round: Round) -> Result<()> {
        let may_hold = self.find_peer(id)?.is_some_and(|peer| group.may_hold_texts(&peer.conversation.outgoing, round));
        let scope = if may_hold { IdleScope::All } else { IdleScope::Neighbors(Vec::new()) };
        let lost_ids = self.update_peer_in_scope(id, scope, |records, peer| {
            let lost_ids = records.refetch_rejected_texts(peer, group)?;
            let held_ids =
                if may_hold { group.list_held_texts(&peer.conversation.outgoing, round) } else { Vec::new() };
            if !held_ids.is_empty() {
                let is_held = |outbox_id| held_ids.contains(&outbox_id);
                let mut messages = peer.conversation.outgoing.list_progress();
                messages.retain(|message| message.outbox_id.is_some_and(is_held));
                records.apply_transitions(peer.conversation.outgoing.hold_group_texts(&held_ids))?;
                messages.iter().try_for_each(|message| records.record_held_message(id, message, None))?;
                records.detach_messages(peer, is_held)?;
                records.events.extend(held_ids.iter().map(|&id| crate::Event::GroupTextHeld { id }));
            }
            group.update_audiences(&mut peer.conversation.outgoing);
            Ok(lost_ids)
        })?;
        self.discard_lost_texts(id, &lost_ids.unwrap_or_default())
    }

    /// Returns the permit for the queued parts of group `id` in `round`, unless they must wait.
    pub fn poll_group_permit(
        &mut self,
        id: ClientId,
        directory: &Directory,
        round: Round,
        find_owner_cells: impl FnOnce(&Self, &Group) -> Result<Option<OwnerCells>>,
    ) -> Result<Option<WritePermit>> {
        // The rest of the download may revoke a member.
        if directory.is_partial() {
            return Ok(None);
        }
        self.update_group(id, |records, group| {
            records.update_group_contacts(directory, group, |_| true)?;
            records.hold_group_texts(id, group, round)?;
            let (cells, mut peer) = (find_owner_cells(records, group)?, records.get_peer(id)?);
            records.load_idle_messages(&mut peer, IdleScope::Neighbors(Vec::new()))?;
            Ok(group.poll_permit(&peer.conversation.outgoing, round, cells, directory.get_revoked()))
        })
    }

    /// Returns the content of the next cell to group `id`, which has `permit`.
    pub fn take_group_content(
        &mut self,
        id: ClientId,
        permit: &WritePermit,
        submission: SubmissionId,
    ) -> Result<Option<(CellContent, SubmittedPayload)>> {
        let is_floor_cell = self.get_peer(id)?.conversation.outgoing.is_floor_cell_due();
        let scope = if is_floor_cell { IdleScope::All } else { IdleScope::Neighbors(Vec::new()) };
        self.update_peer_in_scope(id, scope, |records, peer| {
            let sealed_messages =
                if is_floor_cell { BTreeMap::new() } else { records.load_next_messages(peer, permit.last_id)? };
            let payload = peer.conversation.outgoing.poll_group_payload(submission, &sealed_messages);
            let submitted = SubmittedPayload { peer: id, part_keys: payload.list_part_keys(), is_request: false };
            Ok((permit.create_content(payload), submitted))
        })
    }

    /// Records that this client's cell of `submission` to group `id` is in `row`.
    pub fn record_own_group_row(&mut self, id: ClientId, submission: SubmissionId, row: u64) -> Result<()> {
        self.update_conversation(id, |conversation| {
            conversation.outgoing.record_group_row(submission, row);
            Vec::new()
        })
    }

    /// Resends the texts and the notices that can have been in a row from `first_lost_row` on.
    pub(in crate::store) fn handle_group_rollback(&mut self, first_lost_row: u64) -> Result<()> {
        self.lower_group_floors(first_lost_row)?;
        self.update_groups(|records, id, group| {
            group.handle_rollback(first_lost_row);
            records.update_conversation(id, |conversation| conversation.outgoing.handle_rollback(first_lost_row))
        })
    }

    /// Sends each incomplete text to group `id` again from its start if a part of it precedes `first_row`.
    pub fn requeue_expired_group_parts(&mut self, id: ClientId, first_row: u64) -> Result<()> {
        if !self.find_peer(id)?.is_some_and(|peer| peer.conversation.outgoing.has_expired_part(first_row)) {
            return Ok(());
        }
        self.update_conversation(id, |conversation| conversation.outgoing.requeue_expired_parts(first_row))
    }

    /// Forgets the sealed texts to group `id` whose cells precede `first_row`.
    pub fn expire_group_texts(&mut self, id: ClientId, first_row: u64) -> Result<()> {
        if !self.find_peer(id)?.is_some_and(|peer| peer.conversation.outgoing.has_expired_message(first_row)) {
            return Ok(());
        }
        self.update_peer(id, |records, peer| {
            let messages = peer.conversation.outgoing.remove_expired_messages(first_row).into_iter();
            let mut long_messages = messages.filter(|&(_, part_count)| part_count > 1);
            long_messages.try_for_each(|(outbox_id, count)| records.insert(PART_COUNTS, (outbox_id, 0, 0), &count))
        })?;
        Ok(())
    }
}
