//! The lists of members and the setting that a restored owner can lack. Its members keep them, and return them in their replies.

use qpost_protocol::contact::get_ledger_id;
use qpost_protocol::keys::Secret;
use qpost_protocol::{ClientId, Round};
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

use super::{Group, GroupId, Member, Snapshot};
use crate::messages::TimerSetting;
use crate::rules::is_rule_enabled;

/// The most lists that a member keeps.
const MAX_MEMBER_LISTS: usize = 8;
/// Two cycles of the receipt slots, within which an online member has one for its reply.
const MAX_REPLY_ROUNDS: u64 = 80;

/// A MAC of a [`MemberList`] or of a setting, under a key that only the owner has.
pub type ListTag = [u8; 16];

/// The members of one epoch, as a snapshot has stated them.
#[derive(Clone, Serialize, Deserialize)]
pub struct MemberList {
    pub(super) epoch: u64,
    /// The latest confirmation up to `epoch`, or 0. The owner that has issued this list can have lacked any epoch before that.
    pub(super) confirmed_epoch: u64,
    /// Empty if the epoch does not list the client that has this value.
    pub(super) members: Vec<Member>,
    pub(super) tag: ListTag,
}

impl MemberList {
    /// Returns whether this list, which the client `holder` has, shows that the membership `member` has ended.
    pub(super) fn excludes_member(&self, member: &Member, holder: ClientId) -> bool {
        let is_unlisted = match self.members.is_empty() {
            true => get_ledger_id(member.id) == get_ledger_id(holder),
            false => self.members.iter().all(|other| other.id != member.id),
        };
        is_unlisted && member.first_epoch <= self.epoch
    }

    /// An empty list needs no tag, because it concerns only its holder.
    pub(super) fn is_authentic(&self, key: &Secret, id: GroupId) -> bool {
        let tag = compute_list_tag(key, id, [self.epoch, self.confirmed_epoch], &self.members);
        self.members.is_empty() || tag.ct_eq(&self.tag).into()
    }

    /// Returns whether the owner has made the client `id` a writer again after `epoch`, in which it was read-only.
    pub(super) fn shows_promotion(&self, id: ClientId, epoch: u64) -> bool {
        (self.confirmed_epoch..self.epoch).contains(&epoch)
            && self.members.iter().any(|member| member.id == id && member.is_writer)
    }
}

/// Returns the tag of the `members` in group `id`. `epochs` are their epoch and the latest confirmed one.
pub(super) fn compute_list_tag(key: &Secret, id: GroupId, epochs: [u64; 2], members: &[Member]) -> ListTag {
    truncate_tag(key.derive_secret("member list tag", &(id, epochs, members)))
}

fn compute_setting_tag(key: &Secret, id: GroupId, setting: TimerSetting) -> ListTag {
    truncate_tag(key.derive_secret("group setting tag", &(id, setting)))
}

fn truncate_tag(tag: Secret) -> ListTag {
    std::array::from_fn(|index| tag.expose_bytes()[index])
}

/// The lifetime of a group's texts, as a snapshot has stated it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct TaggedSetting {
    pub(super) setting: TimerSetting,
    /// Zeros if it is from release 0.4.0.
    pub(super) tag: ListTag,
}

impl TaggedSetting {
    pub(super) fn is_authentic(&self, key: &Secret, id: GroupId) -> bool {
        compute_setting_tag(key, id, self.setting).ct_eq(&self.tag).into()
    }
}

/// Returns the rounds after which an owner asks its user about the missing replies of `member_count` members. It sends a snapshot in every second round,
/// and a short retention, which is at least `epoch_rounds`, shortens the cycle of the slots.
pub(super) fn count_reply_rounds(member_count: usize, epoch_rounds: u64) -> Round {
    2 * member_count as u64 + MAX_REPLY_ROUNDS.min(epoch_rounds / 2)
}

impl Group {
    /// Returns whether the newest epoch is that of a restored owner's confirmation. Nobody writes until a further one has started.
    pub(super) fn is_collecting_lists(&self) -> bool {
        self.confirmed_epoch == self.newest_epoch && !self.members.is_empty() && is_rule_enabled!(CollectMemberLists)
    }

    /// Returns whether this member has given the notice of loss for the newest epoch, which is that of a confirmation.
    pub(super) fn has_reported_unknown_key(&self) -> bool {
        let has_earlier_membership =
            self.find_own_member().is_some_and(|member| member.first_epoch < self.confirmed_epoch);
        self.is_collecting_lists()
            && self.is_reading()
            && has_earlier_membership
            && self.erased_epoch == self.confirmed_epoch.saturating_sub(1)
            && is_rule_enabled!(RepeatLossAfterReplies)
    }

    /// Gives `snapshot` of this owner the group's `setting`. A removed client learns nothing of the group's present.
    pub fn add_setting(&self, snapshot: &mut Snapshot, setting: TimerSetting) {
        if !snapshot.members.is_empty() {
            let key = self.ownership.as_ref().and_then(|ownership| ownership.list_key.as_ref());
            snapshot.timer = setting;
            snapshot.recipient_state.setting_tag =
                key.map(|key| compute_setting_tag(key, self.id, setting)).unwrap_or_default();
        }
    }

    /// Keeps the `tagged` setting of a snapshot, unless this member has a later one.
    pub(super) fn record_setting(&mut self, tagged: TaggedSetting) {
        let old_setting = self.tagged_setting.map(|old| old.setting).unwrap_or_default();
        if tagged.setting != TimerSetting::default() && old_setting.merge_setting(tagged.setting) == tagged.setting {
            self.tagged_setting = Some(tagged);
        }
    }

    /// Keeps the caller's `setting` for the replies if no snapshot since release 0.4.0 has stated one.
    pub fn record_untagged_setting(&mut self, setting: TimerSetting) {
        if self.tagged_setting.is_none() && self.membership != super::Membership::Left && !self.is_owned() {
            self.record_setting(TaggedSetting { setting, tag: ListTag::default() });
        }
    }

    /// Returns whether `list` shows that a member of the newest list was removed.
    fn has_removed_member(&self, list: &MemberList) -> bool {
        let is_added_again = |id| {
            let mut members = self.member_lists.iter().flat_map(|other| &other.members);
            members.any(|member| member.id == id && member.first_epoch > list.epoch)
        };
        let mut members = self
            .member_lists
            .last()
            .into_iter()
            .filter(|newest| list.epoch < newest.epoch)
            .flat_map(|newest| &newest.members);
        members.any(|member| list.excludes_member(member, self.own_id) && !is_added_again(member.id))
    }

    /// Returns whether this member waits for the owner to apply the members' earlier lists.
    pub(super) fn has_unverified_members(&self) -> bool {
        let has_removed_member = self.member_lists.iter().any(|list| self.has_removed_member(list));
        self.is_collecting_lists() || (has_removed_member && is_rule_enabled!(RefuseRemovedMember))
    }

    /// Adds the `list` of a snapshot, and keeps the earlier lists that the owner may lack. `is_confirmation` is true if that snapshot is
    /// the first that shows a confirmation.
    pub(super) fn record_member_list(&mut self, list: MemberList, is_confirmation: bool) {
        match self.member_lists.binary_search_by_key(&list.epoch, |known| known.epoch) {
            Ok(index) => self.member_lists[index] = list,
            Err(index) => self.member_lists.insert(index, list),
        }
        let newest_members = self.member_lists.last().map_or(&[][..], |newest| &newest.members);
        let is_omitted = |old: &Member| {
            newest_members
                .iter()
                .all(|new| new.id != old.id || new.first_epoch < old.first_epoch || (new.is_writer && !old.is_writer))
        };
        // A removed client can be added again by an owner that lacks its last list.
        let last_list = self.member_lists.iter().rfind(|list| !list.members.is_empty());
        let last_epoch = last_list.map_or(self.newest_epoch, |list| list.epoch);
        let is_kept = |list: &&MemberList| {
            let has_omitted_member = list.members.iter().any(is_omitted);
            [last_epoch, self.newest_epoch].contains(&list.epoch)
                || self.has_removed_member(list)
                || (has_omitted_member && (is_confirmation || self.is_collecting_lists()))
        };
        self.member_lists = self.member_lists.iter().filter(is_kept).cloned().collect();
        self.member_lists.drain(..self.member_lists.len().saturating_sub(MAX_MEMBER_LISTS));
    }

    /// Returns the list for a reply: the newest earlier one that has removed a present member, or else that has an omitted membership or demotion.
    pub(super) fn find_earlier_list(&self) -> Option<&MemberList> {
        let earlier_lists = self.member_lists.iter().filter(|list| list.epoch < self.newest_epoch);
        earlier_lists.max_by_key(|list| self.has_removed_member(list))
    }
}
