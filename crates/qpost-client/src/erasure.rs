//! The methods of [`Client`] that erase single messages, at once or after a time.

use qpost_messaging::messages::{CompressedContent, MIN_LIFETIME_SECONDS};
use qpost_protocol::ClientId;
use serde::{Deserialize, Serialize};

use crate::contacts::Contacts;
use crate::error::{ClientError, Result};
use crate::store::Records;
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
    /// Whether its sender has changed the conversation's lifetime with it, or it is the first with one that was adopted without a message.
    pub is_change: bool,
}

/// The received messages that a program has shown, by inbox index.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ShownMessages {
    /// Those whose text was shown. That does not start the timer of one whose file is complete or arriving.
    pub indices: Vec<u64>,
    /// Those whose file was shown or saved.
    #[serde(default)]
    pub file_indices: Vec<u64>,
    /// Whether `indices` are also marked as read.
    #[serde(default, rename = "mark_read")]
    pub marks_read: bool,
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

/// Returns the text of the message that changes a conversation's lifetime.
pub(crate) fn format_notice(lifetime_seconds: Option<u32>) -> String {
    match lifetime_seconds {
        Some(seconds) => format!("I have set new messages to disappear after {}.", describe_seconds(seconds)),
        None => "I have turned disappearing messages off.".to_owned(),
    }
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
            let contact = Contacts::open(client)?.get_contact(peer)?;
            client.store.read(|records| records.get_contact_setting(&contact))
        };
        Ok(self.run_blocking(load_setting).await?.lifetime_seconds)
    }

    /// Makes later messages with `peer` disappear at both ends after `lifetime_seconds`, or stay. It queues a message that
    /// says so, and returns its outbox identifier.
    pub async fn set_lifetime_seconds(&self, peer: ClientId, lifetime_seconds: Option<u32>) -> Result<u64> {
        if let Some(..MIN_LIFETIME_SECONDS) = lifetime_seconds {
            return Err(ClientError::ShortLifetime);
        }
        let text = format_notice(lifetime_seconds);
        let change_setting = move |client: &Client| {
            let recipients = Contacts::open(client)?.list_recipients(Recipients::Ids(vec![peer]))?;
            let content = CompressedContent::from_text(&text);
            client.store.update(|records| {
                records.add_contact(&recipients[0])?;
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

    /// Starts the timers of the received messages that the caller has shown. On a full or read-only disk it does nothing, because
    /// reading must work there. The next listing then tries again. Only a failure to mark messages as read is an error.
    pub async fn record_shown_messages(&self, shown: ShownMessages) -> Result<()> {
        let start_timers = move |Client { store, .. }: &Client| {
            let texts = shown.indices.iter().map(|&index| (index, false));
            let messages = Vec::from_iter(texts.chain(shown.file_indices.iter().map(|&index| (index, true))));
            let has_timer = |records: &Records<_>| {
                messages.iter().try_fold(false, |has_timer, &(index, is_file)| {
                    Ok(has_timer || records.is_timer_startable(index, is_file)?)
                })
            };
            if !shown.marks_read && !store.read(has_timer)? {
                return Ok(());
            }
            let result = store.update(|records| {
                messages.iter().try_for_each(|&(index, is_file)| records.start_shown_timer(index, is_file))?;
                if shown.marks_read {
                    records.mark_messages_read(shown.indices.iter().copied().collect())
                } else {
                    Ok(())
                }
            });
            if shown.marks_read { result } else { Ok(()) }
        };
        self.run_blocking(start_timers).await
    }

    /// Returns the state of sent message `id`, also for at least an hour after it has disappeared.
    pub async fn get_message_state(&self, id: u64) -> Result<MessageState> {
        let load_state = move |client: &Client| client.store.read(|records| records.get_message_state(id).map(Some));
        self.run_blocking(load_state).await?.ok_or(ClientError::UnknownMessage(id))
    }
}
