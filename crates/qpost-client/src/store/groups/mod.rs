//! The stored groups. Each is a conversation under a local identifier that no client has, so it has a timeline, a draft, an
//! outbox and an erasable key like a contact's.

mod notices;
mod receiving;
mod rejected_texts;
mod sending;

use std::ops::RangeInclusive;

use qpost_groups::{ConversationId, LocalGroupId};
use qpost_messaging::groups::{Group, Membership, V1Group};
use qpost_protocol::ClientId;
use qpost_protocol::codec::encode;
use qpost_protocol::keys::NetworkId;
use qpost_store::{Erasable, KeyKind};
use zeroize::Zeroizing;

#[cfg(test)]
pub(super) use self::notices::MAX_INVITATIONS;
pub(super) use self::receiving::{GROUP_CHUNKS, INBOX_GROUPS};
use super::{ALL_KEYS, Key, Readable, Records, SINGLE_KEY, Table, Transaction};
use crate::error::Result;
use crate::groups::{ANNOUNCEMENTS_ID, GroupError, create_group_contact};
use crate::polling::GroupScan;

/// By group, under the text key of [`KEY_OWNER`].
pub(super) const GROUPS: Table<Erasable<(ClientId, Group)>> = Table::new(200);
/// The same of release 0.4.0, until the group's first change.
pub(super) const V1_GROUPS: Table<Erasable<(ClientId, V1Group)>> = Table::new(190);
/// By each group whose texts wait for the user, and not only for the owner.
const HELD_GROUPS: Table<()> = Table::with_version(191, 1);
/// By each group that this client reads.
const SCANS: Table<(ClientId, GroupScan)> = Table::with_version(192, 1);
/// By the same: [`GroupScan::catch_up_end_line`].
const CATCH_UP_END_LINES: Table<u64> = Table::with_version(203, 1);
/// By the same: [`GroupScan::return_line`].
const RETURN_LINES: Table<u64> = Table::with_version(239, 1);
/// By group: the time at which some of its lines or cells were last found to be lost unread.
const LOSS_TIMES: Table<u64> = Table::with_version(193, 1);
/// By group: the time since which [`Group::has_expired_last_key`] has held, until the user dismisses that notice.
const KEY_EXPIRY_TIMES: Table<u64> = Table::with_version(201, 1);
/// The Unix time in the latest order that has reinstated this client, and that the groups know of.
const REINSTATEMENT_TIME: Table<u64> = Table::with_version(202, 1);
/// The first row after that reinstatement, or `u64::MAX` until the next mailbox reply. An earlier invitation can be outdated.
const REINSTATEMENT_ROW: Table<u64> = Table::with_version(204, 1);
/// The number of identifiers that groups have had.
const GROUP_COUNT: Table<u32> = Table::with_version(194, 1);
/// Its text key encrypts [`GROUPS`]. It is replaced whenever an epoch's key is dropped.
const KEY_OWNER: ClientId = ClientId(u32::MAX - 1);

fn get_group_key(id: ClientId) -> Key {
    (id.0.into(), 0, 0)
}

impl<Raw: Readable> Records<Raw> {
    fn load_groups(&self, keys: RangeInclusive<Key>) -> Result<Vec<(ClientId, Group)>> {
        let mut groups = self.list_erasable(GROUPS, keys.clone())?;
        groups.extend(self.list_erasable(V1_GROUPS, keys)?.into_iter().map(|(id, group)| (id, group.into())));
        groups.sort_by_key(|&(id, _)| id);
        Ok(groups)
    }

    pub fn list_groups(&self) -> Result<Vec<(ClientId, Group)>> {
        self.load_groups(ALL_KEYS)
    }

    pub fn list_group_ids(&self) -> Result<Vec<ClientId>> {
        let keys = [self.tables.list_keys(GROUPS)?, self.tables.list_keys(V1_GROUPS)?].concat();
        Ok(keys.into_iter().map(|key| ClientId(key.0 as u32)).collect())
    }

    pub fn find_group(&self, id: ClientId) -> Result<Option<Group>> {
        Ok(self.load_groups(get_group_key(id)..=get_group_key(id))?.pop().map(|(_, group)| group))
    }

    pub fn get_group(&self, id: ClientId) -> Result<Group> {
        Ok(self.find_group(id)?.ok_or(GroupError::UnknownId(id))?)
    }

    pub(super) fn is_group_held(&self, id: ClientId) -> Result<bool> {
        Ok(self.get(HELD_GROUPS, get_group_key(id))?.is_some())
    }

    fn load_group_scans(&self, keys: RangeInclusive<Key>) -> Result<Vec<(ClientId, GroupScan)>> {
        let mut scans = self.list_values(SCANS, keys, usize::MAX)?;
        for (id, scan) in &mut scans {
            scan.catch_up_end_line = self.get(CATCH_UP_END_LINES, get_group_key(*id))?.unwrap_or(0);
            scan.return_line = self.get(RETURN_LINES, get_group_key(*id))?.unwrap_or(0);
        }
        Ok(scans)
    }

    pub fn list_group_scans(&self) -> Result<Vec<(ClientId, GroupScan)>> {
        self.load_group_scans(ALL_KEYS)
    }

    pub fn find_group_scan(&self, id: ClientId) -> Result<Option<GroupScan>> {
        Ok(self.load_group_scans(get_group_key(id)..=get_group_key(id))?.pop().map(|(_, scan)| scan))
    }

    /// Returns the corrected time at which the transaction began.
    pub fn get_unix_millis(&self) -> u64 {
        self.unix_millis
    }

    pub fn find_group_loss_time(&self, id: ClientId) -> Result<Option<u64>> {
        Ok(self.get(LOSS_TIMES, get_group_key(id))?.max(self.get(KEY_EXPIRY_TIMES, get_group_key(id))?))
    }
}

impl Transaction<'_> {
    /// Stores the new `group`, and returns its identifier.
    pub fn insert_group(&mut self, group: &Group) -> Result<ClientId> {
        let mut id = ANNOUNCEMENTS_ID;
        if group.owner.is_some() {
            let count = self.get_single(GROUP_COUNT)? + 1;
            self.insert(GROUP_COUNT, SINGLE_KEY, &count)?;
            id = ConversationId::Group(LocalGroupId::from_ordinal(count).ok_or(GroupError::TooManyGroups)?).to_number();
        }
        self.store_group(id, group).map(|()| id)
    }

    /// Starts the conversation of group `id`, unless it has one.
    pub fn open_group_conversation(&mut self, id: ClientId, group: &Group, network: NetworkId) -> Result<()> {
        if self.find_contact(id)?.is_some() {
            return Ok(());
        }
        self.add_contact(&create_group_contact(id, group, network))
    }

    fn store_group(&mut self, id: ClientId, group: &Group) -> Result<()> {
        match group.is_sending_stopped() {
            true => self.insert(HELD_GROUPS, get_group_key(id), &())?,
            false => self.remove(HELD_GROUPS, get_group_key(id))?,
        }
        self.remove(V1_GROUPS, get_group_key(id))?;
        self.insert_text(Table::new(GROUPS.0), get_group_key(id), KEY_OWNER, &(id, group))
    }

    /// Makes the earlier states of all groups unreadable.
    fn erase_group_states(&mut self) -> Result<()> {
        let groups = self.list_groups()?;
        self.rotate_key(KEY_OWNER, KeyKind::Text)?;
        groups.iter().try_for_each(|(id, group)| self.store_group(*id, group))
    }

    /// Runs `function` on group `id`, and stores that if it has changed. Gives the notice of loss if the group has given up a key or
    /// a row.
    pub fn update_group<T>(
        &mut self,
        id: ClientId,
        function: impl FnOnce(&mut Self, &mut Group) -> Result<T>,
    ) -> Result<T> {
        let mut group = self.get_group(id)?;
        let (old_bytes, old_numbers) = (Zeroizing::new(encode(&group)), group.list_key_numbers());
        let had_expired_key = group.has_expired_last_key();
        let output = function(self, &mut group)?;
        match (had_expired_key, group.has_expired_last_key()) {
            (false, true) => self.insert(KEY_EXPIRY_TIMES, get_group_key(id), &{ self.unix_millis })?,
            (true, false) => self.remove(KEY_EXPIRY_TIMES, get_group_key(id))?,
            _ => {}
        }
        let numbers = group.list_key_numbers();
        let has_dropped_key = !old_numbers.iter().all(|number| numbers.contains(number));
        let is_displaced = has_dropped_key && group.is_at_epoch_limit();
        if group.poll_loss() || (is_displaced && self.find_group_scan(id)?.is_none_or(|scan| scan.has_backlog())) {
            self.set_group_loss(id, true)?;
        }
        if old_bytes != Zeroizing::new(encode(&group)) {
            self.store_group(id, &group)?;
        }
        if has_dropped_key {
            self.erase_group_states()?;
            let owner = group.owner.filter(|_| group.membership == Membership::Left);
            owner.map_or(Ok(()), |owner| self.erase_snapshot_keys(owner))?;
        }
        Ok(output)
    }

    /// Applies [`Self::update_group`] to each group.
    pub fn update_groups(
        &mut self,
        mut function: impl FnMut(&mut Self, ClientId, &mut Group) -> Result<()>,
    ) -> Result<()> {
        for id in self.list_group_ids()? {
            self.update_group(id, |records, group| function(records, id, group))?;
        }
        Ok(())
    }

    /// Stops the writing in each group if the reinstatement of `unix_millis` is new. This client can have been absent throughout its
    /// revocation, in which it got no notice of a removal.
    pub fn apply_reinstatement(&mut self, unix_millis: u64) -> Result<()> {
        if unix_millis <= self.get_single(REINSTATEMENT_TIME)? {
            return Ok(());
        }
        self.handle_group_event(Group::handle_own_revocation)?;
        self.insert(REINSTATEMENT_ROW, SINGLE_KEY, &u64::MAX)?;
        self.insert(REINSTATEMENT_TIME, SINGLE_KEY, &unix_millis)
    }

    /// Lowers [`REINSTATEMENT_ROW`] to the `row_count` of a mailbox reply.
    pub fn bound_reinstatement_row(&mut self, row_count: u64) -> Result<()> {
        if row_count < self.get_single(REINSTATEMENT_ROW)? {
            self.insert(REINSTATEMENT_ROW, SINGLE_KEY, &row_count)?;
        }
        Ok(())
    }

    /// Leaves or closes group `id`, and holds the texts that can no longer leave. An owner goes on reading the delivered texts.
    pub fn leave_group(&mut self, id: ClientId) -> Result<()> {
        self.abandon_disappeared_texts(id)?;
        self.update_group(id, |records, group| {
            group.leave_group();
            if group.may_send_texts() { Ok(()) } else { records.hold_group_texts(id, group, 0) }
        })?;
        let group = self.get_group(id)?;
        group.owner.map_or(Ok(()), |owner| self.schedule_erasure_for_notices(owner))?;
        if group.is_reading() {
            return Ok(());
        }
        self.store_group_scan(id, None)?;
        self.set_group_loss(id, false)
    }

    /// Removes an invitation that the user has not accepted.
    pub fn remove_invitation(&mut self, id: ClientId) -> Result<()> {
        // A former member has its messages, and the owner's next snapshot renews the invitation.
        if self.find_contact(id)?.is_some() {
            return Ok(());
        }
        self.remove(GROUPS, get_group_key(id))?;
        self.remove(V1_GROUPS, get_group_key(id))?;
        self.remove(LOSS_TIMES, get_group_key(id))?;
        self.remove(HELD_GROUPS, get_group_key(id))?;
        self.erase_group_states()
    }

    /// Stores the `scan` of group `id`, or removes it.
    pub fn store_group_scan(&mut self, id: ClientId, scan: Option<&GroupScan>) -> Result<()> {
        let Some(scan) = scan else {
            self.remove(CATCH_UP_END_LINES, get_group_key(id))?;
            self.remove(RETURN_LINES, get_group_key(id))?;
            return self.remove(SCANS, get_group_key(id));
        };
        self.insert(CATCH_UP_END_LINES, get_group_key(id), &scan.catch_up_end_line)?;
        self.insert(RETURN_LINES, get_group_key(id), &scan.return_line)?;
        self.insert(Table::with_version(SCANS.0, 1), get_group_key(id), &(id, scan))
    }

    /// Records that messages of group `id` may have been lost unread, or that the user has seen that notice.
    pub fn set_group_loss(&mut self, id: ClientId, has_loss: bool) -> Result<()> {
        if !has_loss {
            self.remove(KEY_EXPIRY_TIMES, get_group_key(id))?;
            return self.remove(LOSS_TIMES, get_group_key(id));
        }
        self.events.extend(self.find_contact(id)?.map(|group| crate::Event::GroupCellsMissed { group: group.name }));
        self.insert(LOSS_TIMES, get_group_key(id), &{ self.unix_millis })
    }
}
