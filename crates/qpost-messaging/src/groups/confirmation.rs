//! What a restored owner learns from its members after its user's confirmation, and what only that user can decide.

use std::collections::{BTreeMap, BTreeSet};

use qpost_protocol::ClientId;
use serde::{Deserialize, Serialize};

use super::member_lists::{MemberList, TaggedSetting, count_reply_rounds};
use super::owner::{Ownership, QueuedChange, apply_changes};
use super::{ChangeError, Group, Member, Membership};
use crate::messages::TimerSetting;
use crate::rules::is_rule_enabled;

/// How far the wait for the members' replies has come.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum ReplyWait {
    /// The owner has been online for this many rounds.
    Running(u64),
    /// The user is asked whether to continue without the missing replies.
    TimedOut,
    /// The user has confirmed that.
    Skipped,
}

impl Default for ReplyWait {
    fn default() -> Self {
        Self::Running(0)
    }
}

/// What the members have returned, and the owner has not applied yet.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Reports {
    /// The latest setting with a valid tag.
    setting: Option<TimerSetting>,
    /// By epoch: the tagged lists that were the newest of their senders, until this restored owner has a later epoch.
    newest_lists: BTreeMap<u64, MemberList>,
    /// The latest tagged list that has been applied. It can outdate the roles in an earlier one.
    pub latest_list: Option<MemberList>,
    /// By sender. Release 0.4.0 tagged no list, so any member can have forged one.
    untagged_lists: BTreeMap<ClientId, MemberList>,
    /// The latest setting without a tag, its sender, and the owner's setting at its arrival.
    untagged_setting: Option<(ClientId, TimerSetting, TimerSetting)>,
    /// The members that have had their one untagged list for the user, and those that have had their one untagged setting.
    list_sender_ids: BTreeSet<ClientId>,
    setting_sender_ids: BTreeSet<ClientId>,
    /// The causes that the latest refused confirmation has stated.
    stated_causes: Vec<ConfirmationCause>,
}

impl Reports {
    /// Drops the untagged reports of member `id`, because the user has removed it.
    pub fn reject_sender(&mut self, id: ClientId) {
        self.untagged_lists.remove(&id);
        self.untagged_setting.take_if(|(sender, ..)| *sender == id);
    }
}

/// A reason that a restored owner needs a further confirmation.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum ConfirmationCause {
    /// This member has not replied, and can know of a removal. The confirmation continues without its reply.
    MissingReply(ClientId),
    /// `sender` reports without a tag that member `id` was removed. The confirmation removes it.
    ReportedRemoval { sender: ClientId, id: ClientId },
    /// It reports that client `id` was a member. The confirmation sends that client the notice of its removal.
    ReportedAddition { sender: ClientId, id: ClientId },
    /// It reports a later setting. The caller sets `lifetime_seconds` at the confirmation.
    ReportedLifetime { sender: ClientId, lifetime_seconds: Option<u32> },
}

impl Group {
    /// Returns the owner's state if that is from release 0.4.0, and `sender` is a member.
    fn find_untagged_ownership(&self, sender: ClientId) -> Option<&Ownership> {
        let is_listed = |members: &[Member]| members.iter().any(|member| member.id == sender);

        let is_member = is_listed(&self.members) && is_listed(&self.list_members());
        self.ownership.as_ref().filter(|owner| is_member && owner.first_tagged_epoch > 0)
    }

    /// Applies the `list` in a reply of `sender` if this client has issued it, or keeps it for the user if release 0.4.0 can have.
    pub fn handle_earlier_list(&mut self, sender: ClientId, list: &MemberList) {
        let Some(ownership) = self.ownership.as_ref().filter(|_| list.epoch < self.newest_epoch) else { return };
        if ownership.list_key.as_ref().is_some_and(|key| list.is_authentic(key, self.id)) {
            self.handle_late_list(list, sender);
        } else if self.find_untagged_ownership(sender).is_some_and(|owner| list.epoch < owner.first_tagged_epoch) {
            // A forged addition must not cancel the removal in another list, nor a forged role end a block.
            let members =
                list.members.iter().map(|&member| Member { first_epoch: 0, is_writer: false, ..member }).collect();
            let list = MemberList { members, ..list.clone() };
            if self.list_reported_changes(sender, &list).is_empty() {
                return self.handle_late_list(&list, sender);
            }
            if let Some(Ownership { reports, .. }) = &mut self.ownership
                && reports.list_sender_ids.insert(sender)
            {
                reports.untagged_lists.insert(sender, list);
                self.review_reports();
            }
        }
    }

    /// Applies the newest `list` of the sender of a reply, if this client has issued it. Its sender need not be a member: only the
    /// original of a restored owner may have known it.
    pub fn handle_newest_list(&mut self, list: MemberList) {
        let Some(Ownership { reports, list_key: Some(key), .. }) = &mut self.ownership else { return };
        if !list.members.is_empty() && list.is_authentic(key, self.id) && is_rule_enabled!(ApplyNewestList) {
            reports.newest_lists.insert(list.epoch, list);
            self.apply_newest_lists();
        }
    }

    /// Applies each kept list whose epoch a confirmation has skipped. A restored owner keeps all until it has continued.
    pub(super) fn apply_newest_lists(&mut self) {
        let Some(ownership) = self.ownership.as_mut().filter(|_| self.confirmed_epoch <= self.newest_epoch) else {
            return;
        };
        let is_restored = ownership.restored_change_count.is_some();
        let lists =
            Vec::from_iter(ownership.reports.newest_lists.extract_if(..=self.newest_epoch, |_, _| !is_restored));
        for (number, list) in lists.into_iter().rev() {
            if number < self.confirmed_epoch && !self.epochs.contains_key(&number) {
                self.handle_late_list(&list, self.own_id);
            }
        }
    }

    /// Keeps the setting in a reply of `sender` if it is later than `own_setting`, and this client has issued it or release 0.4.0 can have.
    pub fn handle_reply_setting(&mut self, sender: ClientId, tagged: TaggedSetting, own_setting: TimerSetting) {
        let (accepts_untagged, setting) = (self.find_untagged_ownership(sender).is_some(), tagged.setting);
        let Some(Ownership { reports, list_key, .. }) = &mut self.ownership else { return };
        let is_later = |other: TimerSetting| other != setting && other.merge_setting(setting) == setting;
        if !(is_later(own_setting) && reports.setting.is_none_or(is_later)) {
            return;
        }
        if list_key.as_ref().is_some_and(|key| tagged.is_authentic(key, self.id)) {
            reports.setting = Some(setting);
            reports.untagged_setting.take_if(|(_, other, _)| other.merge_setting(setting) == setting);
        } else if accepts_untagged
            && reports.untagged_setting.is_none_or(|(_, other, _)| is_later(other))
            && reports.setting_sender_ids.insert(sender)
        {
            reports.untagged_setting = Some((sender, setting.clamp_fields(), own_setting));
            self.review_reports();
        }
    }

    /// Returns the latest setting that a member has returned, once the others have had their turn. The caller adopts it, and otherwise
    /// has `own_setting`.
    pub fn poll_recovered_setting(&mut self, own_setting: TimerSetting) -> Option<TimerSetting> {
        let is_final = !self.is_collecting_lists() && !self.is_change_pending();
        let reports = &mut self.ownership.as_mut()?.reports;
        // The user has chosen a lifetime since.
        reports.untagged_setting.take_if(|(.., old_setting)| *old_setting != own_setting);
        let setting = reports.setting.take_if(|_| is_final)?;
        self.requeue_snapshots();
        Some(setting)
    }

    /// Returns the changes that the untagged `list` of `sender` would cause against the user's requests.
    fn list_reported_changes(&self, sender: ClientId, list: &MemberList) -> Vec<ConfirmationCause> {
        let Some(ownership) = &self.ownership else { return Vec::new() };
        let members = self.list_members();
        let is_removed = |member: &&Member| {
            member.id != self.own_id
                && list.excludes_member(member, sender)
                && !ownership.is_invited_after(member.id, list.epoch)
        };
        let is_unknown = |listed: &&Member| {
            !ownership.deliveries.contains_key(&listed.id) && members.iter().all(|member| member.id != listed.id)
        };
        let removals = members.iter().filter(is_removed);
        let additions = list.members.iter().filter(is_unknown);
        removals
            .map(|member| ConfirmationCause::ReportedRemoval { sender, id: member.id })
            .chain(additions.map(|member| ConfirmationCause::ReportedAddition { sender, id: member.id }))
            .collect()
    }

    /// Applies each untagged list that changes nothing against the user's requests, or with `is_confirmed` all.
    fn apply_untagged_lists(&mut self, is_confirmed: bool) {
        let lists = self.ownership.as_ref().map(|owner| owner.reports.untagged_lists.clone()).unwrap_or_default();
        for (sender, list) in lists {
            if is_confirmed || self.list_reported_changes(sender, &list).is_empty() {
                self.ownership.iter_mut().for_each(|owner| _ = owner.reports.untagged_lists.remove(&sender));
                self.handle_late_list(&list, sender);
            }
        }
    }

    /// Lets nobody write while a report waits for the user. One that has closed the group decides nothing, so its last texts are held.
    pub(super) fn review_reports(&mut self) {
        self.apply_untagged_lists(false);
        if self.list_open_causes().is_empty() {
            return;
        }
        if self.membership == Membership::Left {
            self.ownership.iter_mut().for_each(|ownership| ownership.is_sending_last_texts = false);
        } else if !self.is_collecting_lists() {
            self.confirmed_epoch = u64::MAX;
        }
    }

    /// Removes the client `id`, because the user has blocked it, and drops its untagged reports.
    pub fn handle_blocked_client(&mut self, id: ClientId) {
        self.handle_unreachable_client(id);
        self.ownership.iter_mut().for_each(|ownership| ownership.reports.reject_sender(id));
    }

    /// Counts a further round of the wait for the replies. The epochs last `epoch_rounds`.
    pub(super) fn count_reply_round(&mut self, epoch_rounds: u64) {
        let timeout_rounds = count_reply_rounds(self.members.len(), epoch_rounds);
        if let Some(ownership) = &mut self.ownership
            && let ReplyWait::Running(count) = ownership.reply_wait
        {
            ownership.reply_wait =
                if count + 1 < timeout_rounds { ReplyWait::Running(count + 1) } else { ReplyWait::TimedOut };
        }
    }

    /// Returns the members of the confirmed list that have not replied, unless the user has confirmed that.
    fn list_awaited_ids(&self) -> Vec<ClientId> {
        let is_waiting = |owner: &&Ownership| {
            self.is_collecting_lists()
                && owner.reply_wait != ReplyWait::Skipped
                && (owner.reply_wait != ReplyWait::TimedOut || is_rule_enabled!(AwaitAllReplies))
        };
        let Some(ownership) = self.ownership.as_ref().filter(is_waiting) else { return Vec::new() };
        // A member that an earlier list has removed can know of its later addition.
        let mut changes = ownership.changes.clone();
        if ownership.reply_wait != ReplyWait::TimedOut {
            changes.retain(
                |change| !matches!(*change, QueuedChange::Departure { epoch, .. } if epoch < self.newest_epoch),
            );
        }
        let is_awaited = |member: &Member| member.first_epoch <= self.newest_epoch && !self.has_joined(member.id);
        apply_changes(&self.members, &changes, u64::MAX)
            .into_iter()
            .filter(is_awaited)
            .map(|member| member.id)
            .collect()
    }

    /// Returns whether the epoch after a confirmation waits for a reply, or for the user.
    pub(super) fn is_awaiting_replies(&self) -> bool {
        self.is_collecting_lists()
            && !(self.list_awaited_ids().is_empty() && self.list_confirmation_causes().is_empty())
    }

    /// Returns what a further [`Self::confirm_members`] decides.
    pub fn list_confirmation_causes(&self) -> Vec<ConfirmationCause> {
        if self.membership == Membership::Joined { self.list_open_causes() } else { Vec::new() }
    }

    fn list_open_causes(&self) -> Vec<ConfirmationCause> {
        let is_open = |owner: &&Ownership| owner.restored_change_count.is_none();
        let Some(Ownership { reports, reply_wait, .. }) = self.ownership.as_ref().filter(is_open) else {
            return Vec::new();
        };
        let changes =
            reports.untagged_lists.iter().flat_map(|(&sender, list)| self.list_reported_changes(sender, list));
        // A further reply can have a later one.
        let has_all_replies = *reply_wait == ReplyWait::TimedOut || self.list_awaited_ids().is_empty();
        let lifetime = reports.untagged_setting.filter(|_| has_all_replies).map(
            |(sender, TimerSetting { lifetime_seconds, .. }, _)| ConfirmationCause::ReportedLifetime {
                sender,
                lifetime_seconds,
            },
        );
        let missing_ids = if *reply_wait == ReplyWait::TimedOut { self.list_awaited_ids() } else { Vec::new() };
        changes.chain(lifetime).chain(missing_ids.into_iter().map(ConfirmationCause::MissingReply)).collect()
    }

    /// Applies the user's confirmation to `causes`, if the refusal of the previous one has stated all of those.
    pub(super) fn confirm_causes(&mut self, causes: Vec<ConfirmationCause>) -> Result<(), ChangeError> {
        let Some(Ownership { reports, reply_wait, .. }) = &mut self.ownership else {
            return Err(ChangeError::NotOwner);
        };
        if !causes.iter().all(|cause| reports.stated_causes.contains(cause)) {
            reports.stated_causes = causes;
            return Err(ChangeError::UnstatedCauses);
        }
        reports.stated_causes.clear();
        if causes.iter().any(|cause| matches!(cause, ConfirmationCause::ReportedLifetime { .. })) {
            reports.untagged_setting = None;
        }
        if *reply_wait == ReplyWait::TimedOut {
            *reply_wait = ReplyWait::Skipped;
        }
        self.apply_untagged_lists(true);
        Ok(())
    }
}
