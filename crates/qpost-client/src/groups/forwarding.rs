//! The forwarding of a received message, such as from an editor to a desk's group.

use jiff::Timestamp;
use qpost_messaging::messages::CompressedContent;
use qpost_protocol::ClientId;
use qpost_protocol::parameters::MAX_TEXT_BYTES;

use super::GroupError;
use crate::contacts::Contacts;
use crate::error::Result;
use crate::{Client, ContactCard, InboxMessage, Recipients, Trust, check_text_length};

/// Returns the line that precedes the text of the forwarded `message` from `sender`.
fn describe_origin(message: &InboxMessage, sender: &ContactCard) -> String {
    let time = i64::try_from(message.sent_unix_millis).ok().and_then(|millis| Timestamp::from_millisecond(millis).ok());
    let time = time.map(|time| format!(", written {}", time.strftime("%F %R UTC"))).unwrap_or_default();
    let warning = match sender.trust {
        _ if message.is_sender_revoked || sender.is_revoked => " (revoked)",
        Trust::Changed => " (key changed)",
        _ => "",
    };
    format!("Forwarded from {}{warning}{time}:", message.from)
}

/// Joins consecutive ones of `pieces` as far as they fit one message. Each has the separator that precedes it there.
fn join_pieces(pieces: impl Iterator<Item = (&'static str, String)>) -> Vec<String> {
    let mut texts = Vec::<String>::new();
    for (separator, piece) in pieces.filter(|(_, piece)| !piece.is_empty()) {
        match texts.last_mut().filter(|text| text.len() + separator.len() + piece.len() <= MAX_TEXT_BYTES) {
            Some(text) => text.extend([separator, &piece]),
            None => texts.push(piece),
        }
    }
    texts
}

impl Client {
    /// Queues the text of the inbox message with `index` for the contact or the group `to`, and returns the outbox
    /// identifiers. Unless `is_anonymous`, a line with its sender and its time precedes it, which the recipient cannot verify. A
    /// note about its file follows it. Each of those is a message of its own if it would exceed the limit. All are queued, or none.
    /// It refuses a copy that would outlast a disappearing message, unless `allows_longer_lifetime`.
    pub async fn forward_message(
        &self,
        index: u64,
        to: ClientId,
        is_anonymous: bool,
        allows_longer_lifetime: bool,
    ) -> Result<Vec<u64>> {
        let message =
            self.run_blocking(move |client| client.store.read(|records| records.find_inbox_message(index))).await?;
        let message = message.ok_or(GroupError::UnknownInboxIndex(index))?;
        let origin = describe_origin(&message, &self.get_contact(message.from_id).await?);
        let lifetime_seconds =
            message.timer.and_then(|timer| timer.lifetime_seconds).filter(|_| !allows_longer_lifetime);
        let note = message.file.map(|file| format!("[The file {:?} is not forwarded.]", file.name));
        let note_separator = if message.text.is_empty() { "\n\n" } else { "\n" };
        let pieces = [("", (!is_anonymous).then_some(origin)), ("\n\n", Some(message.text)), (note_separator, note)];
        let texts = join_pieces(pieces.into_iter().filter_map(|(separator, piece)| Some((separator, piece?))));
        check_text_length(texts.iter().map(String::len).max().unwrap_or(0))?;
        self.run_blocking(move |client| {
            let recipients = Contacts::open(client)?.list_recipients(Recipients::Ids(vec![to]))?;
            let contents = Vec::from_iter(texts.iter().map(|text| CompressedContent::from_text(text)));
            client.store.update(|records| {
                records.check_copy_lifetimes(lifetime_seconds, &recipients)?;
                let mut ids = Vec::new();
                for (text, content) in texts.iter().zip(&contents) {
                    ids.extend(records.queue_copies(recipients.clone(), text, content, None)?);
                }
                Ok(ids)
            })
        })
        .await
    }
}
