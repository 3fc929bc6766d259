//! The snapshots and replies that owners and members send each other through their ratchets.

use qpost_messaging::SubmittedPayload;
use qpost_messaging::conversation::Frame;
use qpost_messaging::envelope::MessageSecret;
use qpost_messaging::groups::{ANNOUNCEMENTS_NAME, Group, Membership, Notice, Snapshot};
use qpost_messaging::messages::Payload;
use qpost_protocol::contact::{Contact, compute_name_key};
use qpost_protocol::{ClientId, SubmissionId};
use qpost_rounds::Directory;

use super::super::{Readable, Records, Transaction};
use crate::contacts::list_id_holders;
use crate::error::{ClientError, Result};

/// The most open or recently withdrawn invitations of one owner. A further one is ignored until its next snapshot.
const MAX_OWNER_INVITATIONS: usize = 32;
/// The most open invitations, unless their owner is an accepted contact.
const MAX_INVITATIONS: usize = 128;

type NoticeCell = (Contact, Frame, SubmittedPayload);

impl<Raw: Readable> Records<Raw> {
    /// Returns whether the pinned contact `id` is revoked, replaced or blocked.
    pub fn is_contact_held(&self, directory: &Directory, id: ClientId) -> Result<bool> {
        self.find_peer(id)?.map_or(Ok(false), |peer| peer.is_held(directory))
    }
}

impl Transaction<'_> {
    /// Applies `function` to each group.
    pub(in crate::store) fn handle_group_event(&mut self, function: impl Fn(&mut Group)) -> Result<()> {
        self.update_groups(|_, _, group| {
            function(group);
            Ok(())
        })
    }

    /// Applies the notice in `bytes`, if there is one, that `sender` has sent in `row`.
    pub(in crate::store) fn record_notice(&mut self, sender: ClientId, bytes: &[u8], row: u64) -> Result<()> {
        match Notice::from_bytes(bytes) {
            Some(Notice::Snapshot(snapshot)) => self.record_snapshot(sender, snapshot, row),
            Some(Notice::Reply { id, epoch, reply }) => self.handle_group_event(|group| {
                if group.id == id {
                    group.handle_reply(sender, epoch, reply);
                }
            }),
            None => Ok(()),
        }
    }

    fn record_snapshot(&mut self, owner: ClientId, snapshot: Snapshot, row: u64) -> Result<()> {
        let groups = self.list_groups()?;
        if let Some((id, known)) =
            groups.iter().find(|(_, group)| (group.owner, group.id) == (Some(owner), snapshot.id))
        {
            self.recover_timer_setting(*id, snapshot.timer)?;
            let membership = self.update_group(*id, |records, group| {
                group.handle_snapshot(snapshot, row);
                let has_unread_cells =
                    || Ok::<_, ClientError>(records.find_group_scan(*id)?.is_none_or(|scan| scan.has_backlog()));
                if (group.has_missed_last_epoch() && known.membership == Membership::Joined)
                    || (group.is_at_epoch_limit() && has_unread_cells()?)
                {
                    records.set_group_loss(*id, true)?;
                }
                Ok(group.membership)
            })?;
            let is_withdrawn = (known.membership, membership) == (Membership::Invited, Membership::Left);
            return if is_withdrawn { self.remove_invitation(*id) } else { Ok(()) };
        }
        let invitations =
            groups.iter().filter(|(_, group)| group.membership == Membership::Invited || group.has_recent_removal());
        let is_refused = invitations.clone().filter(|(_, group)| group.owner == Some(owner)).count()
            >= MAX_OWNER_INVITATIONS
            || (invitations.count() >= MAX_INVITATIONS && !self.get_peer(owner)?.is_accepted())
            || compute_name_key(&snapshot.name) == compute_name_key(ANNOUNCEMENTS_NAME);
        let timer = snapshot.timer;
        let group = Group::from_snapshot(self.mailbox_ids[0], owner, snapshot).filter(|_| !is_refused);
        let id = group.map(|group| self.insert_group(&group)).transpose()?;
        id.map_or(Ok(()), |id| self.recover_timer_setting(id, timer))
    }

    /// Pins `contact`, and lets it get receipts and session requests.
    pub fn accept_contact(&mut self, contact: &Contact) -> Result<()> {
        self.update_peer_state(contact, |state| state.is_approved = true)
    }

    fn encrypt_notice(
        &mut self,
        secret: &MessageSecret,
        recipient: Contact,
        submission: SubmissionId,
        notice: Notice,
    ) -> Result<NoticeCell> {
        let frame = self.encrypt_payload(secret, &recipient, Payload::from_notice(submission.round, notice))?;
        let submitted = SubmittedPayload { peer: recipient.id, part_keys: Vec::new(), is_request: false };
        Ok((recipient, frame, submitted))
    }

    /// Returns a due reply to `slot_owner`, unless a session request needs its slot.
    pub fn take_group_reply(
        &mut self,
        secret: &MessageSecret,
        directory: &Directory,
        submission: SubmissionId,
        slot_owner: ClientId,
    ) -> Result<Option<NoticeCell>> {
        let is_due = |(_, group): &(ClientId, Group)| group.owner == Some(slot_owner) && group.is_reply_due();
        let Some((id, _)) = self.list_groups()?.into_iter().find(is_due) else { return Ok(None) };
        let peer = self.get_peer(slot_owner)?;
        if !peer.can_use_slot(directory)?
            || self.list_due_requests(submission.round)?.iter().any(|due| due.1 == slot_owner)
        {
            return Ok(None);
        }
        let notice = self.update_group(id, |_, group| Ok(group.poll_reply(submission)))?;
        self.encrypt_notice(secret, peer.contact, submission, notice).map(Some)
    }

    /// Returns the next snapshot of a group that this client owns, but with `is_urgent` only one that a removal needs.
    pub fn take_group_snapshot(
        &mut self,
        secret: &MessageSecret,
        directory: &Directory,
        submission: SubmissionId,
        is_urgent: bool,
    ) -> Result<Option<NoticeCell>> {
        loop {
            let groups = self.list_groups()?;
            let candidates = groups.iter().filter_map(|(id, group)| Some((*id, group.find_snapshot_recipient()?)));
            let next = candidates.min_by_key(|&(_, (_, is_urgent))| !is_urgent);
            let Some((id, (recipient, _))) = next.filter(|&(_, (_, is_next_urgent))| is_next_urgent || !is_urgent)
            else {
                return Ok(None);
            };
            // A restored owner has not pinned the members that its original has added.
            let holders = list_id_holders(directory, recipient, |id| self.find_id_holder(id))?;
            let contact = holders.into_iter().find(|holder| holder.id == recipient);
            contact.iter().try_for_each(|contact| self.accept_contact(contact))?;
            let contact = if self.is_contact_held(directory, recipient)? { None } else { contact };
            let notice = self.update_group(id, |_, group| {
                if contact.is_none() {
                    group.handle_unreachable_client(recipient);
                }
                Ok(contact.is_some().then(|| group.poll_snapshot(recipient, submission)))
            })?;
            if let Some((contact, mut notice)) = contact.zip(notice) {
                // A removed client learns nothing of the group's present.
                if let Notice::Snapshot(snapshot) = &mut notice
                    && !snapshot.members.is_empty()
                {
                    snapshot.timer = self.get_timer_setting(id)?;
                }
                return self.encrypt_notice(secret, contact, submission, notice).map(Some);
            }
        }
    }
}
