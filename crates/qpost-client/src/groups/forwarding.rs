//! The forwarding of a received message, such as from an editor to a desk's group.

use jiff::Timestamp;
use qpost_protocol::ClientId;
use qpost_protocol::parameters::MAX_TEXT_BYTES;

use super::GroupError;
use crate::error::Result;
use crate::{Client, InboxMessage};

/// Returns the line that precedes the text of the forwarded `message`.
fn describe_origin(message: &InboxMessage) -> String {
    let time = i64::try_from(message.sent_unix_millis).ok().and_then(|millis| Timestamp::from_millisecond(millis).ok());
    let time = time.map(|time| format!(", written {}", time.strftime("%F %R UTC"))).unwrap_or_default();
    let warning = if message.is_sender_revoked { " (revoked)" } else { "" };
    format!("Forwarded from {}{warning}{time}:", message.from)
}

impl Client {
    /// Queues the text of the inbox message with `index` for the contact or the group `to`, and returns the outbox
    /// identifiers. Unless `is_anonymous`, a line with its sender and its time precedes it, which is a message of its own if
    /// both exceed the limit. The recipient cannot verify that line.
    pub async fn forward_message(&self, index: u64, to: ClientId, is_anonymous: bool) -> Result<Vec<u64>> {
        let message =
            self.run_blocking(move |client| client.store.read(|records| records.find_inbox_message(index))).await?;
        let mut message = message.ok_or(GroupError::UnknownInboxIndex(index))?;
        message.is_sender_revoked |= self.get_contact(message.from_id).await?.is_revoked;
        if let Some(file) = &message.file {
            message.text =
                format!("{}\n[The file {:?} is not forwarded.]", message.text, file.name).trim_start().to_owned();
        }
        let texts = match describe_origin(&message) {
            _ if is_anonymous => vec![message.text],
            origin if origin.len() + 2 + message.text.len() > MAX_TEXT_BYTES => vec![origin, message.text],
            origin => vec![format!("{origin}\n\n{}", message.text)],
        };
        let mut ids = Vec::new();
        for text in texts {
            ids.extend(self.queue_messages_by_id(vec![to], &text).await?);
        }
        Ok(ids)
    }
}
