//! The cancellation of the message that announces a new lifetime. Each later payload states that lifetime too, so removing the
//! message alone would let the change take effect unannounced.

use qpost_messaging::messages::{CompressedContent, TimerSetting};
use qpost_protocol::ClientId;

use super::timeline::MessageReference;
use super::{OUTBOX_TEXTS, Readable, Records, Transaction};
use crate::erasure::format_notice;
use crate::error::{ClientError, Result};

impl<Raw: Readable> Records<Raw> {
    /// Returns whether sent message `outbox_id` is the notice of a new lifetime.
    pub(super) fn is_setting_notice(&self, outbox_id: u64) -> Result<bool> {
        let timer = self.find_message_timer(MessageReference::Outbox(outbox_id))?.filter(|timer| timer.is_change);
        let notice = timer.map(|timer| format_notice(timer.lifetime_seconds));
        Ok(notice.is_some() && notice == self.get_erasable(OUTBOX_TEXTS, (outbox_id, 0, 0))?)
    }
}

impl Transaction<'_> {
    /// Returns whether a message to `peer` other than `excluded_id` carries `setting`.
    pub(super) fn has_sent_setting(
        &self,
        peer: ClientId,
        setting: TimerSetting,
        excluded_id: Option<u64>,
    ) -> Result<bool> {
        let mut ids = self.list_sent_ids(peer, u64::MAX)?.into_iter().filter(|&id| Some(id) != excluded_id);
        ids.try_fold(false, |is_found, id| Ok(is_found || self.get_sent_setting(id)? == setting))
    }

    /// Undoes the change of message `outbox_id` to `peer`, if that is a notice. If the change can have left, or another message has it,
    /// this fails unless a later change has superseded it.
    pub(super) fn undo_noticed_change(&mut self, peer: ClientId, outbox_id: u64) -> Result<()> {
        if !self.is_setting_notice(outbox_id)? {
            return Ok(());
        }
        let setting = self.get_sent_setting(outbox_id)?;
        let is_final = self.find_held_message(peer, outbox_id)?.is_some()
            || self.has_sent_setting(peer, setting, Some(outbox_id))?;
        self.undo_own_change(peer, setting, is_final)?;
        if self.get_timer_setting(peer)? == setting { Err(ClientError::LifetimeInEffect(outbox_id)) } else { Ok(()) }
    }

    /// Queues a notice of the current setting for `peer`, because an earlier one was cancelled together with its predecessor.
    pub(super) fn repeat_setting_notice(&mut self, peer: ClientId) -> Result<()> {
        let (contact, setting) = (self.get_peer(peer)?.contact, self.get_timer_setting(peer)?);
        let text = format_notice(setting.lifetime_seconds);
        self.store_unmarked_setting(peer, setting)?;
        self.queue_message_with_file(contact, text.clone(), &CompressedContent::from_text(&text), None).map(drop)
    }
}
