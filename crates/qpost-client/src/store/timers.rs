//! Disappearing messages: each conversation's setting, each message's timer, and the erasure at its end.
//!
//! A timer starts once a sent message is delivered, or a received one has been shown completely. No message thus disappears
//! before it has had its effect.

use std::collections::BTreeMap;

use qpost_messaging::messages::TimerSetting;
use qpost_protocol::ClientId;
use serde::{Deserialize, Serialize};

use super::restores::RESTORE;
use super::timeline::MessageReference;
use super::{ALL_KEYS, Key, Readable, Records, SINGLE_KEY, Table, Transaction};
use crate::MessageTimer;
use crate::error::Result;

/// By peer, once it has been changed.
const TIMER_SETTINGS: Table<TimerSetting> = Table::with_version(216, 1);
/// By the key of the [`MessageReference`] of each message of a conversation with a setting.
const TIMERS: Table<StoredTimer> = Table::with_version(217, 1);
/// By the expiry and the key of the reference, for each timer that has started.
const EXPIRIES: Table<MessageReference> = Table::with_version(218, 1);
/// By peer, from [`Transaction::recover_timer_setting`] until a message has the recovered setting.
const UNMARKED_CHANGES: Table<()> = Table::with_version(221, 1);
/// A timer that ends this much later than a new one would was started before the clock was set back.
const CLOCK_TOLERANCE_MILLIS: u64 = 60_000;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct StoredTimer {
    peer: ClientId,
    position: u64,
    /// A sent message carries it.
    setting: TimerSetting,
    /// Whether the message has changed the lifetime of its conversation.
    is_change: bool,
    expiry_unix_millis: Option<u64>,
    /// Whether the message arrived while the store had a backup's secret, which may decrypt its cells.
    is_exposed_to_backup: bool,
}

fn get_expiry_key(unix_millis: u64, reference: MessageReference) -> Key {
    let (kind, number, _) = reference.get_key();
    (unix_millis, kind, number)
}

impl<Raw: Readable> Records<Raw> {
    pub fn get_timer_setting(&self, peer: ClientId) -> Result<TimerSetting> {
        Ok(self.get(TIMER_SETTINGS, (peer.0.into(), 0, 0))?.unwrap_or_default())
    }

    /// Returns the setting that sent message `outbox_id` carries.
    pub(super) fn get_sent_setting(&self, outbox_id: u64) -> Result<TimerSetting> {
        Ok(self
            .get(TIMERS, MessageReference::Outbox(outbox_id).get_key())?
            .map(|timer| timer.setting)
            .unwrap_or_default())
    }

    pub(super) fn find_message_timer(&self, reference: MessageReference) -> Result<Option<MessageTimer>> {
        let describe_timer = |StoredTimer { setting, is_change, expiry_unix_millis, .. }| MessageTimer {
            lifetime_seconds: setting.lifetime_seconds,
            expiry_unix_millis,
            is_change,
        };
        let timer = self.get(TIMERS, reference.get_key())?.map(describe_timer);
        Ok(timer.filter(|timer| timer.is_change || timer.lifetime_seconds.is_some()))
    }

    /// Returns the timer of a message and its lifetime, unless it has none, that has started, or its file is still arriving.
    fn find_startable_timer(&self, reference: MessageReference) -> Result<Option<(StoredTimer, u32)>> {
        let Some(timer) = self.get(TIMERS, reference.get_key())? else { return Ok(None) };
        let (Some(seconds), None) = (timer.setting.lifetime_seconds, timer.expiry_unix_millis) else { return Ok(None) };
        Ok(self.find_file_status(reference)?.is_none_or(|file| !file.is_arriving()).then_some((timer, seconds)))
    }

    /// Returns those of `references` for which [`Transaction::start_timer`] has an effect.
    pub fn list_startable_timers(&self, references: &[MessageReference]) -> Result<Vec<MessageReference>> {
        let select_reference = |&reference| Ok(self.find_startable_timer(reference)?.map(|_| reference));
        references.iter().map(select_reference).filter_map(Result::transpose).collect()
    }

    fn list_expired_messages(&self, limit: usize) -> Result<Vec<MessageReference>> {
        self.list_values(EXPIRIES, (0, 0, 0)..=(self.unix_millis, u64::MAX, u64::MAX), limit)
    }

    /// Returns the message whose timer ends last, if the clock has been set back since its start.
    fn find_delayed_message(&self) -> Result<Option<MessageReference>> {
        let Some(reference) = self.tables.iter_values(EXPIRIES, ALL_KEYS)?.next_back().transpose()? else {
            return Ok(None);
        };
        let is_delayed = |timer: &StoredTimer| {
            let lifetime_millis = 1000 * u64::from(timer.setting.lifetime_seconds.unwrap_or(0));
            timer.expiry_unix_millis > Some(self.unix_millis + lifetime_millis + CLOCK_TOLERANCE_MILLIS)
        };
        Ok(self.get(TIMERS, reference.get_key())?.filter(is_delayed).map(|_| reference))
    }

    /// Returns whether [`Transaction::erase_expired_messages`] has an effect.
    pub fn has_due_timer(&self) -> Result<bool> {
        Ok(!self.list_expired_messages(1)?.is_empty() || self.find_delayed_message()?.is_some())
    }
}

impl Transaction<'_> {
    /// Makes the next message to `peer` carry a new setting.
    pub fn change_timer_setting(&mut self, peer: ClientId, lifetime_seconds: Option<u32>) -> Result<()> {
        if crate::is_group_id(peer) && !self.get_group(peer)?.is_owned() {
            return Err(crate::GroupError::ChangesLifetime.into());
        }
        if crate::is_group_id(peer) {
            self.update_group(peer, |_, group| {
                group.requeue_own_snapshot();
                Ok(())
            })?;
        }
        let setting = self.get_timer_setting(peer)?.create_successor(lifetime_seconds, self.unix_millis);
        self.remove(UNMARKED_CHANGES, (peer.0.into(), 0, 0))?;
        self.insert(TIMER_SETTINGS, (peer.0.into(), 0, 0), &setting)
    }

    /// Adopts a `setting` that `peer`, or the owner of that group, has stated without a message, if a restore can have lost it. Only a
    /// message, which the user sees, extends a lifetime.
    pub(super) fn recover_timer_setting(&mut self, peer: ClientId, setting: TimerSetting) -> Result<()> {
        let (setting, key) = (setting.clamp_fields(self.unix_millis), (peer.0.into(), 0, 0));
        if !setting.shortens_lifetime(self.get_timer_setting(peer)?) || self.get(RESTORE, SINGLE_KEY)?.is_none() {
            return Ok(());
        }
        self.insert(UNMARKED_CHANGES, key, &())?;
        self.insert(TIMER_SETTINGS, key, &setting)
    }

    /// Gives the new message of `writer` at `position` its timer, and adopts the setting that it carries if that is later. In a
    /// group, only the owner's setting is adopted.
    pub(super) fn record_timer(
        &mut self,
        (peer, writer): (ClientId, ClientId),
        position: u64,
        reference: MessageReference,
        carried_setting: TimerSetting,
    ) -> Result<()> {
        let old_setting = self.get_timer_setting(peer)?;
        let carried_setting = match reference {
            MessageReference::Inbox(_) => carried_setting.clamp_fields(self.unix_millis),
            MessageReference::Outbox(_) => carried_setting,
        };
        if [old_setting, carried_setting] == [TimerSetting::default(); 2] {
            return Ok(());
        }
        let is_adopted = !crate::is_group_id(peer) || self.get_group(peer)?.owner == Some(writer);
        let new_setting = if is_adopted { old_setting.merge_setting(carried_setting) } else { old_setting };
        self.insert(TIMER_SETTINGS, (peer.0.into(), 0, 0), &new_setting)?;
        let is_recovered =
            carried_setting == new_setting && self.get(UNMARKED_CHANGES, (peer.0.into(), 0, 0))?.is_some();
        if is_recovered {
            self.remove(UNMARKED_CHANGES, (peer.0.into(), 0, 0))?;
        }
        let timer = StoredTimer {
            peer,
            position,
            // The conversation's setting may be later than the message, so it does not apply.
            setting: carried_setting,
            is_change: is_recovered || new_setting.lifetime_seconds != old_setting.lifetime_seconds,
            expiry_unix_millis: None,
            is_exposed_to_backup: self.has_backup_secret()?,
        };
        self.insert(TIMERS, reference.get_key(), &timer)
    }

    /// Gives the released message `outbox_id` to `peer` the current setting, if that has a shorter lifetime.
    pub(super) fn update_sent_setting(&mut self, peer: ClientId, outbox_id: u64) -> Result<()> {
        let (setting, reference) = (self.get_timer_setting(peer)?, MessageReference::Outbox(outbox_id));
        if !setting.shortens_lifetime(self.get_sent_setting(outbox_id)?) {
            return Ok(());
        }
        let mut entries = self.list_last_entries(peer, 0..u64::MAX, usize::MAX)?.into_iter();
        let entry = entries.find(|entry| entry.reference == reference);
        entry.map_or(Ok(()), |entry| self.record_timer((peer, self.mailbox_ids[0]), entry.position, reference, setting))
    }

    pub fn start_timer(&mut self, reference: MessageReference) -> Result<()> {
        let Some((mut timer, seconds)) = self.find_startable_timer(reference)? else { return Ok(()) };
        timer.expiry_unix_millis = Some(self.unix_millis.saturating_add(1000 * u64::from(seconds)));
        self.store_timer(reference, &timer)
    }

    fn store_timer(&mut self, reference: MessageReference, timer: &StoredTimer) -> Result<()> {
        if let Some(unix_millis) = timer.expiry_unix_millis {
            self.insert(EXPIRIES, get_expiry_key(unix_millis, reference), &reference)?;
        }
        self.insert(TIMERS, reference.get_key(), timer)
    }

    fn take_timer(&mut self, reference: MessageReference) -> Result<Option<StoredTimer>> {
        let Some(timer) = self.get(TIMERS, reference.get_key())? else { return Ok(None) };
        if let Some(unix_millis) = timer.expiry_unix_millis {
            self.remove(EXPIRIES, get_expiry_key(unix_millis, reference))?;
        }
        self.remove(TIMERS, reference.get_key()).map(|()| Some(timer))
    }

    pub(super) fn remove_timer(&mut self, reference: MessageReference) -> Result<()> {
        self.take_timer(reference).map(drop)
    }

    /// Moves the timer of a received message, if it has one, to `new_index`.
    pub(super) fn move_timer(&mut self, old_index: u64, new_index: u64) -> Result<()> {
        let timer = self.take_timer(MessageReference::Inbox(old_index))?;
        timer.map_or(Ok(()), |timer| self.store_timer(MessageReference::Inbox(new_index), &timer))
    }

    /// Erases each message whose timer has ended, and restarts those that a step of the clock has delayed.
    pub fn erase_expired_messages(&mut self) -> Result<()> {
        while let Some(reference) = self.find_delayed_message()?
            && let Some(timer) = self.take_timer(reference)?
        {
            self.store_timer(reference, &StoredTimer { expiry_unix_millis: None, ..timer })?;
            self.start_timer(reference)?;
        }
        let (mut entries_by_peer, mut is_exposed_to_backup) = (BTreeMap::<_, Vec<_>>::new(), false);
        for reference in self.list_expired_messages(usize::MAX)? {
            let Some(StoredTimer { peer, position, is_exposed_to_backup: is_exposed, .. }) =
                self.take_timer(reference)?
            else {
                continue;
            };
            is_exposed_to_backup |= is_exposed && matches!(reference, MessageReference::Inbox(_));
            entries_by_peer.entry(peer).or_default().extend(self.list_last_entries(peer, position..position + 1, 1)?);
        }
        entries_by_peer.into_iter().try_for_each(|(peer, entries)| self.delete_selected_entries(peer, &entries))?;
        if is_exposed_to_backup { self.schedule_secret_erasure() } else { Ok(()) }
    }
}
