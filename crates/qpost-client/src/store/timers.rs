//! Disappearing messages: each conversation's setting, each message's timer, and the erasure at its end.
//!
//! A timer starts once a sent message is delivered, or a received one has been shown with its file. No message thus disappears
//! before it has had its effect. Timers count the time of the [`TimerClock`].

use std::collections::BTreeMap;

use qpost_messaging::messages::TimerSetting;
use qpost_protocol::ClientId;
use qpost_protocol::Round;
use qpost_protocol::contact::{Contact, compute_name_key};
use serde::{Deserialize, Serialize};

use super::timeline::MessageReference;
use super::timer_clock::{MIN_ERROR_MILLIS, TimerClock, TimerShift, V1TimerClock};
use super::{ALL_KEYS, Key, Readable, Records, SINGLE_KEY, Table, Transaction};
use crate::error::{ClientError, Result};
use crate::{FileStatus, MessageState, MessageTimer};

/// By peer, once it has been changed.
pub(super) const TIMER_SETTINGS: Table<TimerSetting> = Table::with_version(216, 1);
/// By the key of the [`MessageReference`] of each message of a conversation with a setting.
const TIMERS: Table<StoredTimer> = Table::with_version(217, 1);
/// By the expiry and the key of the reference, for each timer that has started.
const EXPIRIES: Table<MessageReference> = Table::with_version(218, 1);
/// By peer, from a change of its setting that no message has caused, until a message has that setting.
const UNMARKED_CHANGES: Table<()> = Table::with_version(221, 1);
/// At [`TIMER_CLOCK_KEY`].
const TIMER_CLOCK: Table<TimerClock> = Table::with_version(222, 2);
const TIMER_CLOCK_KEY: Key = (1, 0, 0);
/// At [`SINGLE_KEY`], until the clock is next stored.
pub(super) const V1_TIMER_CLOCK: Table<V1TimerClock> = Table::with_version(222, 1);
/// The corrected time counts as the servers' if their status differs by at most this.
const MAX_STATUS_AGE_MILLIS: u64 = 5000;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct StoredTimer {
    peer: ClientId,
    position: u64,
    /// A sent message carries it.
    setting: TimerSetting,
    /// Whether the message has changed the lifetime of its conversation.
    is_change: bool,
    /// By the [`TimerClock`].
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

    /// Returns the setting of `contact`. A new conversation has the latest one of the earlier devices with its name.
    pub fn get_contact_setting(&self, contact: &Contact) -> Result<TimerSetting> {
        if !crate::ConversationId::from_number(contact.id).is_contact() || self.find_contact(contact.id)?.is_some() {
            return self.get_timer_setting(contact.id);
        }
        self.find_inherited_setting(contact).map(|inherited| inherited.map(|(_, setting)| setting).unwrap_or_default())
    }

    /// Returns the earlier device with the name of `contact` that has the latest setting, and that setting.
    fn find_inherited_setting(&self, contact: &Contact) -> Result<Option<(ClientId, TimerSetting)>> {
        let (mut latest, name_key) = (None::<(_, TimerSetting)>, compute_name_key(&contact.name));
        for id in self.tables.list_keys(TIMER_SETTINGS)?.into_iter().map(|key| ClientId(key.0 as u32)) {
            if crate::ConversationId::from_number(id).is_contact()
                && self.find_contact(id)?.is_some_and(|other| compute_name_key(&other.name) == name_key)
            {
                let setting = self.get_timer_setting(id)?;
                latest = latest.filter(|(_, other)| other.merge_setting(setting) != setting).or(Some((id, setting)));
            }
        }
        Ok(latest)
    }

    /// Refuses a text for `recipients` if a copy would outlast another, or the source that disappears after `source_seconds`.
    pub fn check_copy_lifetimes(&self, source_seconds: Option<u32>, recipients: &[Contact]) -> Result<()> {
        let get_lifetime = |recipient| Ok(self.get_contact_setting(recipient)?.lifetime_seconds);
        let lifetimes = recipients.iter().map(get_lifetime).collect::<Result<Vec<_>>>()?;
        let Some(lifetime_seconds) = lifetimes.iter().flatten().copied().chain(source_seconds).min() else {
            return Ok(());
        };
        let longer = recipients.iter().zip(lifetimes).filter(|&(_, seconds)| seconds != Some(lifetime_seconds));
        match Vec::from_iter(longer.map(|(recipient, _)| recipient.name.clone())) {
            names if names.is_empty() => Ok(()),
            names => Err(ClientError::LongerLifetime { lifetime_seconds, names }),
        }
    }

    fn load_timer_clock(&self) -> Result<Option<TimerClock>> {
        match self.get(TIMER_CLOCK, TIMER_CLOCK_KEY)? {
            None => Ok(self.get(V1_TIMER_CLOCK, SINGLE_KEY)?.map(Into::into)),
            clock => Ok(clock),
        }
    }

    /// Returns the current reading of the timers' clock, and the shift that storing it requires.
    pub(super) fn read_timer_clock(&self) -> Result<(TimerClock, Option<TimerShift>)> {
        let initial_clock = TimerClock::new(self.local_unix_millis, self.unix_millis);
        Ok(self.load_timer_clock()?.unwrap_or(initial_clock).advance_to(self.local_unix_millis, self.boot_time))
    }

    fn is_timer_clock_stale(&self) -> Result<bool> {
        Ok(self.load_timer_clock()?.is_none_or(|clock| clock.is_stale(self.local_unix_millis, self.boot_time)))
    }

    /// Returns the setting of a message. A sent one carries it.
    pub(super) fn get_message_setting(&self, reference: MessageReference) -> Result<TimerSetting> {
        Ok(self.get(TIMERS, reference.get_key())?.map(|timer| timer.setting).unwrap_or_default())
    }

    /// Returns the setting that sent message `outbox_id` carries.
    pub(super) fn get_sent_setting(&self, outbox_id: u64) -> Result<TimerSetting> {
        self.get_message_setting(MessageReference::Outbox(outbox_id))
    }

    pub(super) fn find_message_timer(&self, reference: MessageReference) -> Result<Option<MessageTimer>> {
        let timer = self.get(TIMERS, reference.get_key())?;
        // A program reports the showing only of a message with a timer.
        if timer.is_none_or(|timer| timer.setting.lifetime_seconds.is_none())
            && let Some(TimerSetting { lifetime_seconds: lifetime_seconds @ Some(_), .. }) =
                self.find_pending_setting(reference)?
        {
            return Ok(Some(MessageTimer { lifetime_seconds, expiry_unix_millis: None, is_change: false }));
        }
        let Some(StoredTimer { setting: TimerSetting { lifetime_seconds, .. }, is_change, expiry_unix_millis, .. }) =
            timer
        else {
            return Ok(None);
        };
        let error_millis = self.unix_millis as i64 - self.read_timer_clock()?.0.timer_millis as i64;
        let error_millis = if error_millis.unsigned_abs() < MIN_ERROR_MILLIS { 0 } else { error_millis };
        let expiry_unix_millis = expiry_unix_millis.map(|millis| millis.saturating_add_signed(error_millis));
        Ok((is_change || lifetime_seconds.is_some()).then_some(MessageTimer {
            lifetime_seconds,
            expiry_unix_millis,
            is_change,
        }))
    }

    /// Returns the timer of a message and its lifetime, unless it has none or that has started. A received file must have been
    /// shown, unless no further part of it is expected.
    fn find_startable_timer(
        &self,
        reference: MessageReference,
        is_file_shown: bool,
    ) -> Result<Option<(StoredTimer, u32)>> {
        let Some(timer) = self.get(TIMERS, reference.get_key())? else { return Ok(None) };
        let (Some(seconds), None) = (timer.setting.lifetime_seconds, timer.expiry_unix_millis) else { return Ok(None) };
        let is_startable = match (reference, self.find_file_status(reference)?) {
            (MessageReference::Inbox(_), Some(file)) if file.is_complete => is_file_shown,
            (_, file) => !file.as_ref().is_some_and(is_progressing),
        };
        Ok(is_startable.then_some((timer, seconds)))
    }

    /// Returns whether [`Transaction::start_shown_timer`] has an effect.
    pub fn is_timer_startable(&self, index: u64, is_file_shown: bool) -> Result<bool> {
        Ok(self.find_startable_timer(MessageReference::Inbox(index), is_file_shown)?.is_some()
            || self.has_unshown_pending_timer(index)?)
    }

    fn list_expired_messages(&self, timer_millis: u64, limit: usize) -> Result<Vec<MessageReference>> {
        self.list_values(EXPIRIES, (0, 0, 0)..=(timer_millis, u64::MAX, u64::MAX), limit)
    }

    fn has_running_timer(&self) -> Result<bool> {
        Ok(!self.list_expired_messages(u64::MAX, 1)?.is_empty())
    }

    /// Returns whether [`Transaction::erase_expired_messages`] has an effect.
    pub fn has_due_timer(&self) -> Result<bool> {
        Ok(self.has_running_timer()?
            && (self.is_timer_clock_stale()?
                || !self.list_expired_messages(self.read_timer_clock()?.0.timer_millis, 1)?.is_empty()))
    }
}

fn is_progressing(file: &FileStatus) -> bool {
    file.is_arriving() && !file.is_stalled
}

impl Transaction<'_> {
    /// Makes the next message to `peer` carry a new setting.
    pub fn change_timer_setting(&mut self, peer: ClientId, lifetime_seconds: Option<u32>) -> Result<()> {
        if !crate::ConversationId::from_number(peer).is_contact() && !self.get_group(peer)?.is_owned() {
            return Err(crate::GroupError::ChangesLifetime.into());
        }
        if !crate::ConversationId::from_number(peer).is_contact() {
            self.update_group(peer, |_, group| {
                group.requeue_snapshots();
                Ok(())
            })?;
        }
        // A clock that has been set back must not date the change before earlier texts.
        let unix_millis = self.unix_millis.max(self.read_timer_clock()?.0.timer_millis);
        let setting = self.get_timer_setting(peer)?.create_successor(lifetime_seconds, unix_millis);
        self.record_own_change(peer, setting, unix_millis)?;
        self.store_unmarked_setting(peer, setting)
    }

    pub(super) fn store_unmarked_setting(&mut self, peer: ClientId, setting: TimerSetting) -> Result<()> {
        self.insert(UNMARKED_CHANGES, (peer.0.into(), 0, 0), &())?;
        self.record_setting(peer, setting)
    }

    /// Adds `setting` to those of the conversation with `peer`, of which the latest is current.
    pub(super) fn record_setting(&mut self, peer: ClientId, setting: TimerSetting) -> Result<()> {
        let old_setting = self.get_timer_setting(peer)?;
        self.add_to_setting_history(peer, setting)?;
        let is_newer = match setting == old_setting {
            true => setting.is_time_confirmed && !old_setting.is_time_confirmed,
            false => old_setting.merge_setting(setting) == setting,
        };
        if is_newer { self.insert(TIMER_SETTINGS, (peer.0.into(), 0, 0), &setting) } else { Ok(()) }
    }

    /// Gives the new `contact` the result of [`Self::get_contact_setting`].
    pub(super) fn inherit_timer_setting(&mut self, contact: &Contact) -> Result<()> {
        let inherited = self.find_inherited_setting(contact)?.filter(|(_, setting)| setting.lifetime_seconds.is_some());
        let Some((earlier_id, setting)) = inherited else { return Ok(()) };
        self.copy_setting_history(earlier_id, contact.id)?;
        self.store_unmarked_setting(contact.id, setting)
    }

    /// Adopts a later `setting` that `peer`, or the owner of that group, has stated without a message. This client may be new or
    /// restored, or may not have the message yet. A contact extends a lifetime only by a message, which the user sees. Nobody resends
    /// a group's message to a member that has missed it.
    pub(super) fn recover_timer_setting(&mut self, peer: ClientId, setting: TimerSetting) -> Result<()> {
        let setting = setting.clamp_fields();
        let old_setting = self.get_timer_setting(peer)?;
        if setting == old_setting {
            return self.record_setting(peer, setting);
        }
        let is_later = old_setting.merge_setting(setting) == setting;
        if setting.shortens_lifetime(old_setting)
            || (is_later && !crate::ConversationId::from_number(peer).is_contact())
        {
            self.store_unmarked_setting(peer, setting)?;
        }
        self.add_to_setting_history(peer, setting)?;
        self.apply_setting_after_restore(peer)
    }

    /// Makes the result of [`Records::find_setting_after_restore`] the current setting, although it can be an earlier one.
    fn apply_setting_after_restore(&mut self, peer: ClientId) -> Result<()> {
        if crate::ConversationId::from_number(peer).is_contact()
            && let Some(setting) = self.find_setting_after_restore(peer)?
        {
            self.insert(UNMARKED_CHANGES, (peer.0.into(), 0, 0), &())?;
            self.insert(TIMER_SETTINGS, (peer.0.into(), 0, 0), &setting)?;
        }
        Ok(())
    }

    /// Gives the message at `position` the `setting`, if that is later and shorter than its own.
    pub(super) fn shorten_lifetime(
        &mut self,
        peer: ClientId,
        position: u64,
        reference: MessageReference,
        setting: TimerSetting,
    ) -> Result<()> {
        match setting.shortens_lifetime(self.get_message_setting(reference)?) {
            true => self.replace_lifetime(peer, position, reference, setting),
            false => Ok(()),
        }
    }

    /// Gives the message at `position` the `setting`. A running timer restarts.
    pub(super) fn replace_lifetime(
        &mut self,
        peer: ClientId,
        position: u64,
        reference: MessageReference,
        setting: TimerSetting,
    ) -> Result<()> {
        let was_running = self.take_timer(reference)?.is_some_and(|timer| timer.expiry_unix_millis.is_some());
        let is_exposed_to_backup = self.has_any_backup_secret()?;
        let timer =
            StoredTimer { peer, position, setting, is_change: false, expiry_unix_millis: None, is_exposed_to_backup };
        self.store_timer(reference, &timer)?;
        if was_running { self.start_timer(reference, true) } else { Ok(()) }
    }

    /// Gives the new message of `writer` at `position` its timer, and adopts the setting that it carries if that is later. In a
    /// group, only the owner's setting is adopted. A received message has a `first_round`.
    pub(super) fn record_timer(
        &mut self,
        (peer, writer): (ClientId, ClientId),
        position: u64,
        reference: MessageReference,
        carried_setting: TimerSetting,
        first_round: Option<Round>,
    ) -> Result<()> {
        let old_setting = self.get_timer_setting(peer)?;
        let carried_setting = match reference {
            MessageReference::Inbox(_) => carried_setting.clamp_fields(),
            MessageReference::Outbox(_) => carried_setting,
        };
        if [old_setting, carried_setting] == [TimerSetting::default(); 2] {
            return Ok(());
        }
        let is_adopted =
            crate::ConversationId::from_number(peer).is_contact() || self.get_group(peer)?.owner == Some(writer);
        if is_adopted {
            self.record_setting(peer, carried_setting)?;
            self.record_concurrent_setting(peer, carried_setting)?;
            self.apply_setting_after_restore(peer)?;
            first_round.map_or(Ok(()), |round| self.record_setting_round(peer, carried_setting, round))?;
        }
        let new_setting = self.get_timer_setting(peer)?;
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
            is_exposed_to_backup: self.has_any_backup_secret()?,
        };
        self.insert(TIMERS, reference.get_key(), &timer)
    }

    /// Applies the current setting to the released message `outbox_id` to `peer`, which counts as written now.
    pub(super) fn update_sent_setting(&mut self, peer: ClientId, outbox_id: u64) -> Result<()> {
        let mut entries = self.list_last_entries(peer, 0..u64::MAX, usize::MAX)?.into_iter();
        let entry = entries.find(|entry| entry.get_outbox_id() == Some(outbox_id));
        let setting = self.get_timer_setting(peer)?;
        entry.map_or(Ok(()), |entry| self.shorten_lifetime(peer, entry.position, entry.reference, setting))
    }

    /// Marks the time of the setting that sent message `outbox_id` carries as confirmed.
    pub(super) fn confirm_sent_setting(&mut self, outbox_id: u64) -> Result<()> {
        let reference = MessageReference::Outbox(outbox_id);
        let Some(mut timer) = self.get(TIMERS, reference.get_key())? else { return Ok(()) };
        timer.setting.is_time_confirmed = true;
        self.store_timer(reference, &timer)
    }

    /// Starts the timer of sent message `outbox_id` if it has been delivered in `state`.
    pub(super) fn start_sent_timer(&mut self, outbox_id: u64, state: MessageState) -> Result<()> {
        if state.is_unsent() || state == MessageState::Saved {
            Ok(())
        } else {
            self.start_timer(MessageReference::Outbox(outbox_id), false)
        }
    }

    /// Starts the timer of received message `index`, whose text has been shown.
    pub fn start_shown_timer(&mut self, index: u64, is_file_shown: bool) -> Result<()> {
        self.record_pending_showing(index)?;
        self.start_timer(MessageReference::Inbox(index), is_file_shown)
    }

    fn start_timer(&mut self, reference: MessageReference, is_file_shown: bool) -> Result<()> {
        let Some((mut timer, seconds)) = self.find_startable_timer(reference, is_file_shown)? else { return Ok(()) };
        timer.expiry_unix_millis =
            Some(self.update_timer_clock()?.timer_millis.saturating_add(1000 * u64::from(seconds)));
        self.store_timer(reference, &timer)
    }

    /// Stops the timer of a received message, whose file has resumed after its caption was shown.
    pub(super) fn stop_timer(&mut self, reference: MessageReference) -> Result<()> {
        let timer = self.take_timer(reference)?;
        timer.map_or(Ok(()), |timer| self.store_timer(reference, &StoredTimer { expiry_unix_millis: None, ..timer }))
    }

    /// Stores the current reading of the timers' clock, and returns it.
    fn update_timer_clock(&mut self) -> Result<TimerClock> {
        let (clock, shift) = self.read_timer_clock()?;
        self.store_timer_clock(clock, shift).map(|()| clock)
    }

    fn store_timer_clock(&mut self, clock: TimerClock, shift: Option<TimerShift>) -> Result<()> {
        if let Some(TimerShift { first_start_millis, shift_millis }) = shift {
            for reference in self.list_values(EXPIRIES, (first_start_millis, 0, 0)..=*ALL_KEYS.end(), usize::MAX)? {
                let Some(timer) = self.get(TIMERS, reference.get_key())? else { continue };
                let min_expiry_millis =
                    first_start_millis + 1000 * u64::from(timer.setting.lifetime_seconds.unwrap_or(0));
                if let Some(millis) = timer.expiry_unix_millis.filter(|&millis| millis >= min_expiry_millis) {
                    self.remove_timer(reference)?;
                    let expiry_unix_millis = Some(millis.saturating_add_signed(shift_millis));
                    self.store_timer(reference, &StoredTimer { expiry_unix_millis, ..timer })?;
                }
            }
        }
        self.remove(V1_TIMER_CLOCK, SINGLE_KEY)?;
        self.insert(TIMER_CLOCK, TIMER_CLOCK_KEY, &clock)
    }

    /// Sets the timers' clock to the corrected time, if that agrees with the servers' `status_unix_millis`.
    pub fn synchronize_timer_clock(&mut self, status_unix_millis: u64) -> Result<()> {
        if self.unix_millis.abs_diff(status_unix_millis) > MAX_STATUS_AGE_MILLIS {
            return Ok(());
        }
        if self.is_timer_clock_stale()? || self.read_timer_clock()?.0.needs_synchronization(self.unix_millis) {
            let (clock, shift) = self.update_timer_clock()?.synchronize_with(self.unix_millis);
            self.store_timer_clock(clock, shift)?;
        }
        Ok(())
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

    /// Erases each message whose timer has ended.
    pub fn erase_expired_messages(&mut self) -> Result<()> {
        if !self.has_running_timer()? {
            return Ok(());
        }
        let mut entries_by_peer = BTreeMap::<_, Vec<_>>::new();
        let (clock, shift) = self.read_timer_clock()?;
        if shift.is_some() {
            self.store_timer_clock(clock, shift)?;
        }
        for reference in self.list_expired_messages(clock.timer_millis, usize::MAX)? {
            if self.find_file_status(reference)?.as_ref().is_some_and(is_progressing) {
                self.stop_timer(reference)?;
                continue;
            }
            let Some(StoredTimer { peer, position, is_exposed_to_backup: is_exposed, .. }) =
                self.take_timer(reference)?
            else {
                continue;
            };
            let (entries, is_received) = (
                self.list_last_entries(peer, position..position + 1, 1)?,
                matches!(reference, MessageReference::Inbox(_)),
            );
            if self.has_exposed_entry(peer, &entries)?.unwrap_or(is_exposed && is_received) {
                self.schedule_secret_erasure(peer)?;
            }
            entries_by_peer.entry(peer).or_default().extend(entries);
        }
        for (peer, entries) in entries_by_peer {
            self.record_disappearance(peer, &entries)?;
            self.delete_selected_entries(peer, &entries)?;
        }
        // The clock may be wrong, so it is stored only for a timer that needs it.
        if self.has_running_timer()? {
            self.store_timer_clock(clock, None)?;
        }
        Ok(())
    }
}
