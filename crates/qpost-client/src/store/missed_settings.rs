//! The timers of the messages that were written after a change of their conversation's setting, but without knowledge of it.
//!
//! The clock of an offline device can be wrong. A setter therefore confirms the time of its change once it is online. Otherwise the
//! round in which the setting has left bounds its time, and so does that of the message.

use std::collections::BTreeMap;

use qpost_messaging::UnreadCells;
use qpost_messaging::messages::{RoundTimes, SettingHistory, TimerSetting};
use qpost_protocol::parameters::Parameters;
use qpost_protocol::{ClientId, Round};
use serde::{Deserialize, Serialize};

use super::restores::RESTORE;
use super::task_index::Peer;
use super::timeline::MessageReference;
use super::timer_clock::MIN_ERROR_MILLIS;
use super::timers::TIMER_SETTINGS;
use super::{ALL_KEYS, INBOX, Readable, Records, SINGLE_KEY, Table, Transaction, get_peer_keys};
use crate::error::Result;
use crate::{ConversationId, MessageState};

/// The peer, the position and the reference of a message, and the time of its writing.
type PendingTimer = (ClientId, u64, MessageReference, u64);

/// By peer.
const SETTING_HISTORIES: Table<SettingHistory> = Table::with_version(224, 1);
/// By peer and position: each message that was written under a setting that its writer had
/// missed. An unread cell can still show that another setting had replaced that one.
const PENDING_TIMERS: Table<PendingTimer> = Table::with_version(225, 1);
/// By peer and serial number, until the client next chooses a cell.
const OWN_CHANGES: Table<OwnChange> = Table::with_version(231, 1);
/// By inbox index, for those of [`PENDING_TIMERS`] that have been shown: the setting that the message had before that.
const SHOWN_PENDING_TIMERS: Table<TimerSetting> = Table::with_version(232, 1);
/// By each peer whose history has a setting without a start.
const UNDATED_HISTORIES: Table<ClientId> = Table::with_version(226, 1);
/// The settings at the latest restore, unless release 0.4.0 has made that.
const RESTORED_SETTINGS: Table<BTreeMap<ClientId, TimerSetting>> = Table::with_version(242, 1);
/// By peer: the first change by the user since the latest restore. From it on, the history lacks no change of another store.
const FIRST_OWN_SETTINGS: Table<TimerSetting> = Table::with_version(254, 1);
/// Those of the latest submission.
const ROUND_TIMES: Table<RoundTimes> = Table::with_version(227, 1);

/// A change by the user that no payload of this store has stated.
#[derive(Serialize, Deserialize)]
struct OwnChange {
    setting: TimerSetting,
    /// `None` once the notice of that is cancelled, so that it must not return.
    previous_setting: Option<TimerSetting>,
    /// The identifier of the boot, and the Unix time of it that the change implies.
    boot: Option<(u128, u64)>,
    /// Whether it precedes a restore, so that another store can have stated it.
    is_restored: bool,
}

impl<Raw: Readable> Records<Raw> {
    /// Returns the setting that replaces the current one for `peer`, if the latest known one is later and precedes the restore. Nobody
    /// resends the message of that. It ends a lifetime that old cells have caused, but never extends the one of the backup.
    pub(super) fn find_setting_after_restore(&self, peer: ClientId) -> Result<Option<TimerSetting>> {
        let Some(settings) = self.get(RESTORED_SETTINGS, SINGLE_KEY)? else { return Ok(None) };
        let (restored, current) = (settings.get(&peer).copied().unwrap_or_default(), self.get_timer_setting(peer)?);
        let bound = self.get(ROUND_TIMES, SINGLE_KEY)?.zip(self.get_single(RESTORE)?.sending_round);
        let is_before_restore = |setting| bound.is_none_or(|(times, round)| times.is_stated_by_round(setting, round));
        let latest = self.load_setting_history(peer)?.iter_settings().rfind(|&setting| is_before_restore(setting));
        Ok(match latest.filter(|&latest| latest.merge_setting(current) != current) {
            Some(latest) if latest.outlasts_lifetime(restored) => {
                restored.outlasts_lifetime(current).then_some(restored)
            }
            latest => latest,
        })
    }

    fn load_setting_history(&self, peer: ClientId) -> Result<SettingHistory> {
        let history = self.get(SETTING_HISTORIES, (peer.0.into(), 0, 0))?;
        history.map_or_else(|| self.get_timer_setting(peer).map(SettingHistory::from_setting), Ok)
    }

    /// Returns whether a restore can have lost a change by the user that was in effect for `peer` at `unix_millis`.
    fn may_lack_own_change(&self, peer: ClientId, unix_millis: u64) -> Result<bool> {
        let Some(restore) = self.get(RESTORE, SINGLE_KEY)? else { return Ok(false) };
        let bound = self.get(ROUND_TIMES, SINGLE_KEY)?.zip(restore.sending_round);
        if bound.is_some_and(|(times, round)| times.get_start_millis(round.saturating_add(1)) <= unix_millis)
            || (!ConversationId::from_number(peer).is_contact()
                && !self.find_group(peer)?.is_some_and(|group| group.is_owned()))
        {
            return Ok(false);
        }
        let setting = self.load_setting_history(peer)?.find_longest_setting(unix_millis);
        let settings = self.get(FIRST_OWN_SETTINGS, (peer.0.into(), 0, 0))?.zip(setting);
        Ok(settings.is_none_or(|(first, setting)| first.merge_setting(setting) != setting))
    }

    /// Returns the changes before the current `setting` whose notices to `peer` can still lack their receipts.
    pub(super) fn list_earlier_settings(&self, peer: &Peer, setting: TimerSetting) -> Result<Vec<TimerSetting>> {
        if setting == TimerSetting::default() {
            return Ok(Vec::new());
        }
        let Some(oldest) = peer.conversation.outgoing.list_progress().into_iter().next() else { return Ok(Vec::new()) };
        Ok(self.load_setting_history(peer.contact.id)?.list_earlier_settings(setting, oldest.sent_unix_millis))
    }

    /// Returns whether an unread cell can have a setting that the conversation with `peer` had at `unix_millis`.
    fn has_unread_setting(&self, peer: ClientId, unix_millis: u64, unread_cells: &impl UnreadCells) -> Result<bool> {
        let has_cell = |setter| unread_cells.get_watermark(setter).lowest_pending_row.is_some();
        if ConversationId::from_number(peer).is_contact() {
            return Ok(has_cell(peer));
        }
        let owner = self.find_group(peer)?.and_then(|group| group.owner);
        // Each round adds at most one line.
        let round_millis = self.get(ROUND_TIMES, SINGLE_KEY)?.map_or(1, |times| times.round_millis.max(1));
        let later_line_count = self.unix_millis.saturating_sub(unix_millis) / round_millis;
        Ok(owner.is_some_and(has_cell)
            || self.find_group_scan(peer)?.is_some_and(|scan| scan.has_unread_lines(later_line_count)))
    }

    fn find_pending_timer(&self, reference: MessageReference) -> Result<Option<PendingTimer>> {
        Ok(self.list_values(PENDING_TIMERS, ALL_KEYS, usize::MAX)?.into_iter().find(|timer| timer.2 == reference))
    }

    /// Returns the setting that a received message in [`PENDING_TIMERS`] gets unless an unread cell has another.
    pub(super) fn find_pending_setting(&self, reference: MessageReference) -> Result<Option<TimerSetting>> {
        let MessageReference::Inbox(_) = reference else { return Ok(None) };
        let Some((peer, .., unix_millis)) = self.find_pending_timer(reference)? else { return Ok(None) };
        Ok(self.load_setting_history(peer)?.find_longest_setting(unix_millis))
    }

    /// Returns whether received message `index` is in [`PENDING_TIMERS`], and has not been shown since.
    pub(super) fn has_unshown_pending_timer(&self, index: u64) -> Result<bool> {
        Ok(self.find_pending_setting(MessageReference::Inbox(index))?.is_some()
            && self.get(SHOWN_PENDING_TIMERS, (index, 0, 0))?.is_none())
    }

    /// Applies [`RoundTimes::bound_written_time`], if the message has left.
    pub(super) fn bound_written_time(&self, stated_unix_millis: u64, first_round: Option<Round>) -> Result<u64> {
        let bound = self.get(ROUND_TIMES, SINGLE_KEY)?.zip(first_round);
        Ok(bound.map_or(stated_unix_millis, |(times, round)| times.bound_written_time(stated_unix_millis, round)))
    }
}

impl Transaction<'_> {
    pub fn record_round_times(&mut self, parameters: &Parameters) -> Result<()> {
        let &Parameters { start_unix_millis, round_millis, .. } = parameters;
        self.insert(ROUND_TIMES, SINGLE_KEY, &RoundTimes { start_unix_millis, round_millis })
    }

    pub(super) fn record_restored_settings(&mut self) -> Result<()> {
        let peers = self.tables.list_keys(TIMER_SETTINGS)?.into_iter().map(|key| ClientId(key.0 as u32));
        let settings = peers.map(|peer| Ok((peer, self.get_timer_setting(peer)?))).collect::<Result<_>>()?;
        self.remove_values(FIRST_OWN_SETTINGS, ALL_KEYS)?;
        for key in self.tables.list_keys(OWN_CHANGES)? {
            let change = self.get(OWN_CHANGES, key)?.map(|change| OwnChange { is_restored: true, ..change });
            change.map_or(Ok(()), |change| self.insert(OWN_CHANGES, key, &change))?;
        }
        self.insert(RESTORED_SETTINGS, SINGLE_KEY, &settings)
    }

    fn store_setting_history(&mut self, peer: ClientId, history: &SettingHistory) -> Result<()> {
        let key = (peer.0.into(), 0, 0);
        self.insert(SETTING_HISTORIES, key, history)?;
        if history.list_undated_settings().is_empty() {
            self.remove(UNDATED_HISTORIES, key)
        } else {
            self.insert(UNDATED_HISTORIES, key, &peer)
        }
    }

    /// The caller then updates the current setting of `peer`.
    pub(super) fn add_to_setting_history(&mut self, peer: ClientId, setting: TimerSetting) -> Result<()> {
        let mut history = self.load_setting_history(peer)?;
        let is_new = history.add_setting(setting);
        if setting.is_time_confirmed && history.confirm_setting(setting) {
            self.schedule_missed_timers(peer, &history)?;
        } else if !is_new {
            return Ok(());
        }
        self.store_setting_history(peer, &history)
    }

    /// Records that the user has made `setting` at `unix_millis`, which [`Self::date_settings`] verifies.
    pub(super) fn record_own_change(&mut self, peer: ClientId, setting: TimerSetting, unix_millis: u64) -> Result<()> {
        let key = (peer.0.into(), 0, 0);
        if self.get(RESTORE, SINGLE_KEY)?.is_some() && self.get(FIRST_OWN_SETTINGS, key)?.is_none() {
            self.insert(FIRST_OWN_SETTINGS, key, &setting)?;
        }
        let boot = self.boot_time.map(|time| (time.boot_id, unix_millis.saturating_sub(time.uptime_millis)));
        let change =
            OwnChange { setting, previous_setting: Some(self.get_timer_setting(peer)?), boot, is_restored: false };
        self.update_own_changes(peer, |changes| changes.push(change))
    }

    /// Applies `function` to the [`OWN_CHANGES`] for `peer`, oldest first.
    fn update_own_changes<T>(&mut self, peer: ClientId, function: impl FnOnce(&mut Vec<OwnChange>) -> T) -> Result<T> {
        let mut changes = self.list_values(OWN_CHANGES, get_peer_keys(peer), usize::MAX)?;
        if !changes.is_empty() {
            self.remove_values(OWN_CHANGES, get_peer_keys(peer))?;
        }
        let output = function(&mut changes);
        (0..)
            .zip(changes)
            .try_for_each(|(index, change)| self.insert(OWN_CHANGES, (peer.0.into(), index, 0), &change))?;
        Ok(output)
    }

    /// Lets the cancellation of a later change by the user return to `setting`, which a message of `peer` has.
    pub(super) fn record_concurrent_setting(&mut self, peer: ClientId, setting: TimerSetting) -> Result<()> {
        self.update_own_changes(peer, |changes| {
            for change in changes.iter_mut().filter(|change| change.setting.merge_setting(setting) != setting) {
                change.previous_setting = change.previous_setting.map(|previous| previous.merge_setting(setting));
            }
        })
    }

    /// Removes `setting` if it is in [`OWN_CHANGES`], and neither restored nor `is_final`. The setting before it takes its position. Otherwise
    /// the change after it can no longer be undone.
    pub(super) fn undo_own_change(&mut self, peer: ClientId, setting: TimerSetting, is_final: bool) -> Result<()> {
        let previous_setting = self.update_own_changes(peer, |changes| {
            let index =
                changes.iter().position(|change| change.setting == setting && change.previous_setting.is_some());
            let index = index.filter(|&index| !is_final && !changes[index].is_restored);
            let previous_setting = index.and_then(|index| changes.remove(index).previous_setting);
            let successors = changes.iter_mut().filter(|change| change.previous_setting == Some(setting));
            successors.for_each(|change| change.previous_setting = previous_setting);
            previous_setting
        })?;
        let Some(previous_setting) = previous_setting else { return Ok(()) };
        self.remove_from_setting_history(peer, setting)?;
        if self.get_timer_setting(peer)? == setting {
            self.insert(TIMER_SETTINGS, (peer.0.into(), 0, 0), &previous_setting)?;
        }
        Ok(())
    }

    /// Removes each superseded change that has never left, whose notice is cancelled, and whose setting no other message to `peer` has.
    fn remove_cancelled_changes(&mut self, peer: ClientId) -> Result<()> {
        let changes = self.list_values(OWN_CHANGES, get_peer_keys(peer), usize::MAX)?;
        for [change, _] in changes.array_windows().filter(|[_, successor]| successor.previous_setting.is_none()) {
            if !change.is_restored && !self.has_sent_setting(peer, change.setting, None)? {
                self.update_own_changes(peer, |changes| changes.retain(|other| other.setting != change.setting))?;
                self.remove_from_setting_history(peer, change.setting)?;
            }
        }
        Ok(())
    }

    fn remove_from_setting_history(&mut self, peer: ClientId, setting: TimerSetting) -> Result<()> {
        let mut history = self.load_setting_history(peer)?;
        history.remove_setting(setting);
        self.store_setting_history(peer, &history)
    }

    /// Confirms the time of each change of the user for `peer`, if the servers' time and the uptime since then agree with it.
    fn confirm_own_changes(&mut self, peer: ClientId) -> Result<()> {
        self.remove_cancelled_changes(peer)?;
        for OwnChange { mut setting, boot, .. } in self.list_values(OWN_CHANGES, get_peer_keys(peer), usize::MAX)? {
            setting.is_time_confirmed = self.boot_time.zip(boot).is_some_and(|(time, (boot_id, boot_unix_millis))| {
                time.boot_id == boot_id
                    && self.unix_millis.abs_diff(boot_unix_millis + time.uptime_millis) < MIN_ERROR_MILLIS
            });
            self.record_setting(peer, setting)?;
            if setting.is_time_confirmed && setting != self.get_timer_setting(peer)? {
                self.confirm_carried_setting(peer, setting)?;
            }
        }
        self.remove_values(OWN_CHANGES, get_peer_keys(peer))
    }

    /// Seals the first message to `peer` that has the confirmed `setting` again. A snapshot states only the current one.
    fn confirm_carried_setting(&mut self, peer: ClientId, setting: TimerSetting) -> Result<()> {
        self.update_peer(peer, |records, Peer { contact, conversation, .. }| {
            for message in conversation.outgoing.list_progress() {
                let Some(outbox_id) = message.outbox_id.filter(|_| !message.may_arrive) else { continue };
                if records.get_sent_setting(outbox_id)? == setting {
                    records.confirm_sent_setting(outbox_id)?;
                    let sealed = records.seal_outbox_message(contact, message.id, outbox_id)?;
                    conversation.outgoing.handle_sealed_message(message.id, &sealed);
                    break;
                }
            }
            Ok(())
        })
        .map(drop)
    }

    pub(super) fn copy_setting_history(&mut self, source_peer: ClientId, target_peer: ClientId) -> Result<()> {
        self.store_setting_history(target_peer, &self.load_setting_history(source_peer)?)
    }

    /// Records that an online end of the conversation with `peer` had `setting` in `round`, if its history has that.
    pub(super) fn record_setting_round(&mut self, peer: ClientId, setting: TimerSetting, round: Round) -> Result<()> {
        let Some(mut history) = self.get(SETTING_HISTORIES, (peer.0.into(), 0, 0))? else { return Ok(()) };
        if !history.record_round(setting, round, self.get(ROUND_TIMES, SINGLE_KEY)?) {
            return Ok(());
        }
        self.store_setting_history(peer, &history)?;
        self.schedule_missed_timers(peer, &history)
    }

    /// Applies [`Self::record_setting_round`] to each setting without a start, because this client is online in `round`.
    pub fn date_settings(&mut self, round: Round) -> Result<()> {
        for peer in self.list_values(UNDATED_HISTORIES, ALL_KEYS, usize::MAX)? {
            // No cell goes to a blocked contact, so its changes can still be undone.
            if self.get_peer_state(peer)?.is_blocked {
                continue;
            }
            self.confirm_own_changes(peer)?;
            let mut settings = self.load_setting_history(peer)?.list_undated_settings().into_iter();
            settings.try_for_each(|setting| self.record_setting_round(peer, setting, round))?;
        }
        Ok(())
    }

    /// Gives the message at `position` the setting that its conversation had at `written_unix_millis`, if that is shorter.
    fn apply_missed_setting(
        &mut self,
        peer: ClientId,
        position: u64,
        reference: MessageReference,
        written_unix_millis: u64,
    ) -> Result<()> {
        let setting = self.load_setting_history(peer)?.find_longest_setting(written_unix_millis);
        setting.map_or(Ok(()), |setting| self.shorten_lifetime(peer, position, reference, setting))
    }

    /// Applies or schedules [`Self::apply_missed_setting`] for a new received message. Only in a group can a third client have set it.
    pub(super) fn record_written_time(
        &mut self,
        peer: ClientId,
        position: u64,
        index: u64,
        unix_millis: u64,
    ) -> Result<()> {
        let reference = MessageReference::Inbox(index);
        if !ConversationId::from_number(peer).is_contact() {
            self.schedule_missed_timer(&self.load_setting_history(peer)?, (peer, position, reference, unix_millis))
        } else if self.may_lack_own_change(peer, unix_millis)? {
            Ok(())
        } else {
            self.apply_missed_setting(peer, position, reference, unix_millis)
        }
    }

    /// Gives received message `index` the lifetime with which it is shown, if its timer is pending. The client can stay offline from
    /// then on.
    pub(super) fn record_pending_showing(&mut self, index: u64) -> Result<()> {
        let reference = MessageReference::Inbox(index);
        if !self.has_unshown_pending_timer(index)? {
            return Ok(());
        }
        self.insert(SHOWN_PENDING_TIMERS, (index, 0, 0), &self.get_message_setting(reference)?)?;
        self.find_pending_timer(reference)?.map_or(Ok(()), |timer| self.update_shown_timer(timer).map(drop))
    }

    /// Gives a shown message the lifetime that the history now implies, which can also be longer. Returns whether it is shown.
    fn update_shown_timer(&mut self, (peer, position, reference, written_unix_millis): PendingTimer) -> Result<bool> {
        let MessageReference::Inbox(index) = reference else { return Ok(false) };
        let Some(own_setting) = self.get(SHOWN_PENDING_TIMERS, (index, 0, 0))? else { return Ok(false) };
        let setting = self.load_setting_history(peer)?.find_longest_setting(written_unix_millis);
        let setting = setting.filter(|setting| setting.shortens_lifetime(own_setting)).unwrap_or(own_setting);
        if setting != self.get_message_setting(reference)? {
            self.replace_lifetime(peer, position, reference, setting)?;
            self.start_shown_timer(index, false)?;
        }
        Ok(true)
    }

    /// Adds `message` to [`PENDING_TIMERS`] if it has missed a setting of `history`.
    fn schedule_missed_timer(&mut self, history: &SettingHistory, message: PendingTimer) -> Result<()> {
        let (peer, position, reference, written_unix_millis) = message;
        match history.find_longest_setting(written_unix_millis) {
            Some(setting) if setting.shortens_lifetime(self.get_message_setting(reference)?) => {
                if matches!(reference, MessageReference::Inbox(_))
                    && self.may_lack_own_change(peer, written_unix_millis)?
                {
                    return Ok(());
                }
                self.insert(PENDING_TIMERS, (peer.0.into(), position, 0), &message)
            }
            _ => Ok(()),
        }
    }

    /// Applies [`Self::schedule_missed_timer`] to the messages to `peer` that lack a receipt, and to the received ones of a group. A
    /// contact states the time of its setting, so that must not reach the rest of the conversation.
    fn schedule_missed_timers(&mut self, peer: ClientId, history: &SettingHistory) -> Result<()> {
        if self.find_contact(peer)?.is_none() {
            return Ok(());
        }
        let messages = self.load_complete_peer(peer)?.conversation.outgoing.list_progress().into_iter();
        let messages = BTreeMap::from_iter(messages.map(|message| (message.outbox_id, message)));
        for entry in self.list_last_entries(peer, 0..u64::MAX, usize::MAX)? {
            let written_unix_millis = match entry.reference {
                MessageReference::Outbox(id) => {
                    let Some(message) = messages.get(&Some(id)) else { continue };
                    self.bound_written_time(message.sent_unix_millis, message.first_round)?
                }
                // Its round is not stored, so a time after its arrival counts as unknown.
                MessageReference::Inbox(index) if !ConversationId::from_number(peer).is_contact() => {
                    let stated_millis = self.get_erasable(INBOX, (index, 0, 0))?.map(|record| record.sent_unix_millis);
                    stated_millis.filter(|&millis| millis <= entry.unix_millis).unwrap_or(0)
                }
                MessageReference::Inbox(_) => continue,
            };
            self.schedule_missed_timer(history, (peer, entry.position, entry.reference, written_unix_millis))?;
        }
        Ok(())
    }

    /// Applies [`Self::apply_missed_setting`] to each of [`PENDING_TIMERS`] that has its receipt, or whose settings are all read.
    pub fn apply_pending_timers(&mut self, unread_cells: &impl UnreadCells) -> Result<()> {
        for timer @ (peer, position, reference, written_unix_millis) in
            self.list_values(PENDING_TIMERS, ALL_KEYS, usize::MAX)?
        {
            let entry = self.list_last_entries(peer, position..position + 1, 1)?.pop();
            if let Some(entry) = entry.filter(|entry| entry.reference == reference) {
                let record = entry.get_outbox_id().map(|id| self.get_outbox_record(id)).transpose()?;
                let has_receipt = record.as_ref().is_some_and(|record| record.state == MessageState::Read);
                let is_shown = self.update_shown_timer(timer)?;
                if !has_receipt && self.has_unread_setting(peer, written_unix_millis, unread_cells)? {
                    continue;
                }
                if !is_shown {
                    self.apply_missed_setting(peer, position, reference, written_unix_millis)?;
                }
                record.map_or(Ok(()), |record| self.start_sent_timer(record.id, record.state))?;
            }
            self.remove(PENDING_TIMERS, (peer.0.into(), position, 0))?;
            if let MessageReference::Inbox(index) = reference {
                self.remove(SHOWN_PENDING_TIMERS, (index, 0, 0))?;
            }
        }
        Ok(())
    }
}
