//! The snapshots and replies that owners and members send each other through their ratchets.

use std::collections::BTreeMap;

use qpost_messaging::SubmittedPayload;
use qpost_messaging::conversation::Frame;
use qpost_messaging::envelope::MessageSecret;
use qpost_messaging::groups::{
    ANNOUNCEMENTS_NAME, ChangeError, ConfirmationCause, Group, Membership, Notice, Snapshot,
};
use qpost_messaging::messages::Payload;
use qpost_protocol::contact::{Contact, compute_name_key, get_ledger_id};
use qpost_protocol::{ClientId, SubmissionId};
use qpost_rounds::Directory;

use super::super::{Readable, Records, Transaction};
use super::REINSTATEMENT_ROW;
use crate::contacts::list_id_holders;
use crate::error::Result;

/// The most open or recently withdrawn invitations. A further one displaces another until that one's next snapshot.
pub(in crate::store) const MAX_INVITATIONS: usize = 256;

type NoticeCell = (Contact, Frame, SubmittedPayload);

impl<Raw: Readable> Records<Raw> {
    /// Returns whether the pinned contact `id` is revoked, replaced or blocked.
    pub fn is_contact_held(&self, directory: &Directory, id: ClientId) -> Result<bool> {
        self.find_peer(id)?.map_or(Ok(false), |peer| peer.is_held(directory))
    }

    /// Returns whether the user has blocked the pinned contact `id`, and whether that is revoked or replaced. `directory` must be
    /// complete.
    pub fn get_contact_state(&self, directory: &Directory, id: ClientId) -> Result<(bool, bool)> {
        let Some(mut peer) = self.find_peer(id)? else { return Ok((false, false)) };
        Ok((std::mem::take(&mut peer.state.is_blocked), peer.is_held(directory)?))
    }

    /// Returns the invitation among `groups` that a further one displaces, if they have [`MAX_INVITATIONS`]. One that the user cannot
    /// see is first, and otherwise the oldest of the owner with the most, where strangers precede accepted contacts.
    fn find_displaced_invitation(&self, groups: &[(ClientId, Group)]) -> Result<Option<ClientId>> {
        let mut invitations = BTreeMap::<_, Vec<_>>::new();
        for (id, group) in groups {
            let is_open = group.membership == Membership::Invited;
            if (is_open || group.has_recent_removal()) && self.find_contact(*id)?.is_none() {
                group.owner.inspect(|&owner| invitations.entry((owner, is_open)).or_default().push(*id));
            }
        }
        if invitations.values().map(Vec::len).sum::<usize>() < MAX_INVITATIONS {
            return Ok(None);
        }
        let mut candidates = Vec::new();
        for ((owner, is_open), ids) in invitations {
            let peer = self.get_peer(owner)?;
            let rank = (peer.state.is_blocked, !is_open, ids.len() > 1, !peer.is_accepted(), ids.len());
            candidates.push((rank, std::cmp::Reverse(ids[0])));
        }
        Ok(candidates.into_iter().max().map(|(_, id)| id.0))
    }
}

impl Transaction<'_> {
    /// Applies `function` to each group.
    pub fn handle_group_event(&mut self, function: impl Fn(&mut Group)) -> Result<()> {
        self.update_groups(|_, _, group| {
            function(group);
            Ok(())
        })
    }

    /// Applies the notice in `bytes`, if there is one, that `sender` has sent in `row`.
    pub(in crate::store) fn record_notice(&mut self, sender: ClientId, bytes: &[u8], row: u64) -> Result<()> {
        match Notice::from_bytes(bytes) {
            Some(Notice::Snapshot(snapshot)) => self.record_snapshot(sender, snapshot, row),
            Some(Notice::Reply { id, epoch, reply, invitation_round, earlier_list, setting, newest_list }) => self
                .update_groups(|records, local_id, group| {
                    if group.id == id {
                        let own_setting = records.get_timer_setting(local_id)?;
                        group.handle_reply(sender, (epoch, invitation_round), reply);
                        earlier_list.iter().for_each(|list| group.handle_earlier_list(sender, list));
                        newest_list.iter().for_each(|list| group.handle_newest_list(list.clone()));
                        setting
                            .into_iter()
                            .for_each(|setting| group.handle_reply_setting(sender, setting, own_setting));
                    }
                    Ok(())
                }),
            None => Ok(()),
        }
    }

    /// Adopts the setting that the members of `group`, which has `id`, have returned to this restored owner.
    pub fn recover_group_setting(&mut self, id: ClientId, group: &mut Group) -> Result<()> {
        let setting = group.poll_recovered_setting(self.get_timer_setting(id)?);
        setting.map_or(Ok(()), |setting| self.recover_timer_setting(id, setting))
    }

    /// Lets this restored owner continue group `id`, and sets a lifetime that a member has reported without a tag.
    pub fn confirm_group_members(&mut self, id: ClientId) -> Result<Result<(), ChangeError>> {
        let causes = self.get_group(id)?.list_confirmation_causes();
        let result = self.update_group(id, |_, group| Ok(group.confirm_members()))?;
        for cause in causes.into_iter().filter(|_| result.is_ok()) {
            if let ConfirmationCause::ReportedLifetime { lifetime_seconds, .. } = cause {
                self.change_timer_setting(id, lifetime_seconds)?;
                // The members have had that lifetime since before these were written.
                let messages = self.load_complete_peer(id)?.conversation.outgoing.list_progress().into_iter();
                let mut outbox_ids =
                    messages.filter(|message| !message.is_saved).filter_map(|message| message.outbox_id);
                outbox_ids.try_for_each(|outbox_id| self.update_sent_setting(id, outbox_id))?;
            }
        }
        Ok(result)
    }

    fn record_snapshot(&mut self, owner: ClientId, snapshot: Snapshot, row: u64) -> Result<()> {
        let groups = self.list_groups()?;
        if let Some((id, known)) =
            groups.iter().find(|(_, group)| (group.owner, group.id) == (Some(owner), snapshot.id))
        {
            let old_setting = self.get_timer_setting(*id)?;
            self.recover_timer_setting(*id, snapshot.timer)?;
            let has_key = snapshot.epochs.iter().any(|epoch| epoch.key.is_some());
            let membership = self.update_group(*id, |_, group| {
                group.record_untagged_setting(old_setting);
                group.handle_snapshot(snapshot, row);
                Ok(group.membership)
            })?;
            if has_key && membership == Membership::Left {
                self.erase_snapshot_keys(owner)?;
            }
            let is_withdrawn = (known.membership, membership) == (Membership::Invited, Membership::Left);
            return if is_withdrawn { self.remove_invitation(*id) } else { Ok(()) };
        }
        let (timer, is_reserved) =
            (snapshot.timer, compute_name_key(&snapshot.name) == compute_name_key(ANNOUNCEMENTS_NAME));
        let Some(mut group) = Group::from_snapshot(self.mailbox_ids[0], owner, snapshot).filter(|_| !is_reserved)
        else {
            return Ok(());
        };
        // A later snapshot can have been undecryptable before this one was read.
        if let Some(last_row) = self.find_last_undecrypted_row(owner)?.filter(|&last_row| last_row > row) {
            group.handle_undecrypted_cell(owner, last_row);
        }
        let reinstatement_row = self.get_single(REINSTATEMENT_ROW)?;
        if row < reinstatement_row && !group.is_owned() {
            group.handle_undecrypted_cell(owner, reinstatement_row);
        }
        self.find_displaced_invitation(&groups)?.map_or(Ok(()), |id| self.remove_invitation(id))?;
        let id = self.insert_group(&group)?;
        self.recover_timer_setting(id, timer)
    }

    /// Erases the ratchet states that decrypt the snapshots which `owner` has sent.
    pub(super) fn erase_snapshot_keys(&mut self, owner: ClientId) -> Result<()> {
        self.schedule_erasure_for_notices(owner)?;
        self.find_contact(owner)?.map_or(Ok(()), |_| self.rotate_text_key(owner))
    }

    /// Removes the contact `id` from this client's groups if the user has blocked it, and otherwise resumes its snapshots.
    pub(in crate::store) fn apply_block_to_groups(&mut self, id: ClientId, is_blocked: bool) -> Result<()> {
        self.handle_group_event(|group| match is_blocked {
            true => group.handle_blocked_client(id),
            false => group.set_delivery_suspended(id, false),
        })
    }

    /// Gives `group` the state of its owner, or if that is this client, of each member that is revoked or for which `is_checked`
    /// holds. A partial `directory` withholds every client, and shows nothing.
    pub fn update_group_contacts(
        &self,
        directory: &Directory,
        group: &mut Group,
        is_checked: impl Fn(ClientId) -> bool,
    ) -> Result<()> {
        let Some(owner) = group.owner.filter(|_| !directory.is_partial()) else { return Ok(()) };
        if !group.is_owned() {
            let (is_blocked, is_lost) = self.get_contact_state(directory, owner)?;
            group.handle_owner_state(is_blocked, is_lost);
            return Ok(());
        }
        let is_revoked = |id| directory.get_revoked().contains(get_ledger_id(id));
        for id in group.list_members().into_iter().map(|member| member.id) {
            if is_revoked(id) || (is_checked(id) && self.is_contact_held(directory, id)?) {
                group.handle_unreachable_client(id);
            }
        }
        for id in group.list_suspended_ids().into_iter().filter(|&id| !is_revoked(id)) {
            let (is_blocked, is_lost) = self.get_contact_state(directory, id)?;
            group.set_delivery_suspended(id, is_lost || (is_blocked && !group.is_removed_writer(id)));
        }
        Ok(())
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
        let notice = self.update_group(id, |records, group| {
            group.record_untagged_setting(records.get_timer_setting(id)?);
            Ok(group.poll_reply(submission))
        })?;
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
        // The rest of the download may revoke a member.
        while !directory.is_partial() {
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
            let (is_blocked, is_lost) = self.get_contact_state(directory, recipient)?;
            let notice = self.update_group(id, |_, group| {
                if is_blocked || is_lost {
                    group.handle_unreachable_client(recipient);
                }
                let may_send = contact.is_some() && !is_lost && (!is_blocked || group.is_removed_writer(recipient));
                group.set_delivery_suspended(recipient, !may_send);
                Ok(may_send.then(|| group.poll_snapshot(recipient, submission)))
            })?;
            if let Some((contact, mut notice)) = contact.zip(notice) {
                if let Notice::Snapshot(snapshot) = &mut notice {
                    self.get_group(id)?.add_setting(snapshot, self.get_timer_setting(id)?);
                }
                return self.encrypt_notice(secret, contact, submission, notice).map(Some);
            }
        }
        Ok(None)
    }
}
