//! The methods of [`Client`] that erase single messages, at once or after a time.

use qpost_messaging::messages::{CompressedContent, MIN_LIFETIME_SECONDS};
use qpost_protocol::ClientId;
use serde::{Deserialize, Serialize};

use crate::contacts::Contacts;
use crate::error::{ClientError, Result};
use crate::{Client, MessageReference, MessageState, Recipients};

/// The units of [`describe_seconds`], each with its seconds.
const UNITS: [(&str, u32); 5] = [("week", 604_800), ("day", 86_400), ("hour", 3600), ("minute", 60), ("second", 1)];

/// When a message disappears from this device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MessageTimer {
    /// The time from the start of its timer. It is `None` for a message that only turns disappearing off.
    pub lifetime_seconds: Option<u32>,
    /// `None` until a sent message is delivered, or a received one has been shown with its whole file.
    pub expiry_unix_millis: Option<u64>,
    /// Whether its sender has changed the conversation's lifetime with it, or it is the first with one that a restore had lost.
    pub is_change: bool,
}

/// What the recipient of a deleted message gets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DeletionOutcome {
    /// Nothing.
    Cancelled,
    /// It is not sent again, but an earlier attempt may arrive.
    MayArrive,
    /// The caption and the name of its file, but no further part of that.
    FileStopped,
    /// All of it.
    Sent,
}

/// What a deletion has done to one sent message.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MessageOutcome {
    /// Its outbox identifier.
    pub id: u64,
    /// The recipient's name.
    pub to: String,
    /// The recipient's identifier.
    pub to_id: ClientId,
    /// Its state at the deletion.
    pub state: MessageState,
    /// What the recipient gets.
    pub outcome: DeletionOutcome,
    /// False for a copy that stays in another conversation.
    pub is_erased: bool,
}

/// The result of a deletion.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Deletion {
    /// The number of erased messages of both directions.
    pub message_count: u64,
    /// The sent messages and their copies for other recipients, by outbox identifier.
    pub messages: Vec<MessageOutcome>,
    /// The value of [`crate::BackupStatus::is_secret_erasure_due`].
    pub keeps_backup_secret: bool,
}

/// Returns `seconds` exactly, in the largest unit that divides it.
pub fn describe_seconds(seconds: u32) -> String {
    let (unit, unit_seconds) =
        UNITS.into_iter().find(|(_, length)| seconds.is_multiple_of(*length)).unwrap_or(UNITS[4]);
    format!("{} {unit}{}", seconds / unit_seconds, if seconds == unit_seconds { "" } else { "s" })
}

impl Client {
    /// Erases one message and its file, and of a sent one also its copies for other recipients. As with
    /// [`Client::delete_conversation`], one that was never saved is not sent, and a saved one still arrives.
    pub async fn delete_message(&self, reference: MessageReference) -> Result<Deletion> {
        let delete_message = move |client: &Client| {
            let outbox_ids = if let MessageReference::Outbox(id) = reference { vec![id] } else { Vec::new() };
            client.update_with_withdrawals(|records, peers| {
                records.report_deletion(&outbox_ids, |records| records.delete_message(reference, peers))
            })
        };
        self.run_blocking(delete_message).await
    }

    /// Returns the time after which new messages with `peer` disappear.
    pub async fn get_lifetime_seconds(&self, peer: ClientId) -> Result<Option<u32>> {
        let load_setting = move |client: &Client| {
            Contacts::open(client)?.get_contact(peer)?;
            client.store.read(|records| records.get_timer_setting(peer))
        };
        Ok(self.run_blocking(load_setting).await?.lifetime_seconds)
    }

    /// Makes later messages with `peer` disappear at both ends after `lifetime_seconds`, or stay. It queues a message that
    /// says so, and returns its outbox identifier.
    pub async fn set_lifetime_seconds(&self, peer: ClientId, lifetime_seconds: Option<u32>) -> Result<u64> {
        let text = match lifetime_seconds {
            Some(..MIN_LIFETIME_SECONDS) => return Err(ClientError::ShortLifetime),
            Some(seconds) => format!("I have set new messages to disappear after {}.", describe_seconds(seconds)),
            None => "I have turned disappearing messages off.".to_owned(),
        };
        let change_setting = move |client: &Client| {
            let recipients = Contacts::open(client)?.list_recipients(Recipients::Ids(vec![peer]))?;
            let content = CompressedContent::from_text(&text);
            client.store.update(|records| {
                records.change_timer_setting(peer, lifetime_seconds)?;
                Ok(records.queue_copies(recipients, &text, &content, None)?[0])
            })
        };
        self.run_blocking(change_setting).await
    }

    /// Erases the messages whose timer has ended. The daemon calls it every second, and before each command.
    pub async fn erase_expired_messages(&self) -> Result<()> {
        let erase_messages = |Client { store, .. }: &Client| match store.read(|records| records.has_due_timer())? {
            true => store.update(|records| records.erase_expired_messages()),
            false => Ok(()),
        };
        self.run_blocking(erase_messages).await
    }

    /// Starts the timers of the received messages with `indices`, which the caller shows. On a full or read-only disk it
    /// does nothing, because reading must work there. The next listing then tries again.
    pub async fn record_shown_messages(&self, indices: Vec<u64>) {
        let start_timers = move |Client { store, .. }: &Client| {
            let references = Vec::from_iter(indices.into_iter().map(MessageReference::Inbox));
            let references = store.read(|records| records.list_startable_timers(&references))?;
            match references.is_empty() {
                true => Ok(()),
                false => store
                    .update(|records| references.into_iter().try_for_each(|reference| records.start_timer(reference))),
            }
        };
        let _: Result<()> = self.run_blocking(start_timers).await;
    }
}
