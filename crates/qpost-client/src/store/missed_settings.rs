//! The timers of the messages that were written after a change of their conversation's setting, but without knowledge of it.
//!
//! The clock of an offline device can be wrong, so the rounds in which the setting and the message have left bound their times.

use std::collections::BTreeMap;

use qpost_messaging::UnreadCells;
use qpost_messaging::messages::{RoundTimes, SettingHistory, TimerSetting};
use qpost_protocol::parameters::Parameters;
use qpost_protocol::{ClientId, Round};

use super::timeline::MessageReference;
use super::{ALL_KEYS, Readable, Records, SINGLE_KEY, Table, Transaction};
use crate::MessageState;
use crate::error::Result;

/// By peer.
const SETTING_HISTORIES: Table<SettingHistory> = Table::with_version(224, 1);
/// By outbox identifier: the peer, position, identifier and time of each message that was written under a setting that this client
/// has learned since. An unread cell of the peer can still show that another setting had replaced that one.
const PENDING_TIMERS: Table<(ClientId, u64, u64, u64)> = Table::with_version(225, 1);
/// By each peer whose history has a setting without a start.
const UNDATED_HISTORIES: Table<ClientId> = Table::with_version(226, 1);
/// Those of the latest submission.
const ROUND_TIMES: Table<RoundTimes> = Table::with_version(227, 1);

impl<Raw: Readable> Records<Raw> {
    fn load_setting_history(&self, peer: ClientId) -> Result<SettingHistory> {
        let history = self.get(SETTING_HISTORIES, (peer.0.into(), 0, 0))?;
        history.map_or_else(|| self.get_timer_setting(peer).map(SettingHistory::from_setting), Ok)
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
        if history.add_setting(setting) { self.store_setting_history(peer, &history) } else { Ok(()) }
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
    pub(super) fn date_settings(&mut self, round: Round) -> Result<()> {
        for peer in self.list_values(UNDATED_HISTORIES, ALL_KEYS, usize::MAX)? {
            let mut settings = self.load_setting_history(peer)?.list_undated_settings().into_iter();
            settings.try_for_each(|setting| self.record_setting_round(peer, setting, round))?;
        }
        Ok(())
    }

    /// Gives the message at `position` the setting that its conversation had at `written_unix_millis`, if that is shorter.
    pub(super) fn apply_missed_setting(
        &mut self,
        peer: ClientId,
        position: u64,
        reference: MessageReference,
        written_unix_millis: u64,
    ) -> Result<()> {
        let setting = self.load_setting_history(peer)?.find_longest_setting(written_unix_millis);
        setting.map_or(Ok(()), |setting| self.shorten_lifetime(peer, position, reference, setting))
    }

    /// Adds the messages to `peer` that have missed a setting of `history` and lack a receipt to [`PENDING_TIMERS`]. The peer
    /// states the round of its setting, so that must not reach the rest of the conversation.
    fn schedule_missed_timers(&mut self, peer: ClientId, history: &SettingHistory) -> Result<()> {
        if self.find_contact(peer)?.is_none() {
            return Ok(());
        }
        let messages = self.load_complete_peer(peer)?.conversation.outgoing.list_progress().into_iter();
        let first_rounds = BTreeMap::from_iter(messages.map(|message| (message.outbox_id, message.first_round)));
        for entry in self.list_last_entries(peer, 0..u64::MAX, usize::MAX)? {
            let Some((id, &first_round)) = entry.get_outbox_id().zip(first_rounds.get(&entry.get_outbox_id())) else {
                continue;
            };
            let own_setting = self.get_message_setting(entry.reference)?;
            let unix_millis = self.bound_written_time(self.get_outbox_record(id)?.queued_unix_millis, first_round)?;
            if history.find_longest_setting(unix_millis).is_some_and(|setting| setting.shortens_lifetime(own_setting)) {
                self.insert(PENDING_TIMERS, (id, 0, 0), &(peer, entry.position, id, unix_millis))?;
            }
        }
        Ok(())
    }

    /// Applies [`Self::apply_missed_setting`] to each of [`PENDING_TIMERS`] that has its receipt, or whose peer has no unread cell.
    pub(super) fn apply_pending_timers(&mut self, unread_cells: &impl UnreadCells) -> Result<()> {
        for (peer, position, id, written_unix_millis) in self.list_values(PENDING_TIMERS, ALL_KEYS, usize::MAX)? {
            let entry = self.list_last_entries(peer, position..position + 1, 1)?.pop();
            if let Some(entry) = entry.filter(|entry| entry.get_outbox_id() == Some(id)) {
                let state = self.get_outbox_record(id)?.state;
                if state != MessageState::Read && unread_cells.get_watermark(peer).lowest_pending_row.is_some() {
                    continue;
                }
                self.apply_missed_setting(peer, position, entry.reference, written_unix_millis)?;
                self.start_sent_timer(id, state)?;
            }
            self.remove(PENDING_TIMERS, (id, 0, 0))?;
        }
        Ok(())
    }
}
