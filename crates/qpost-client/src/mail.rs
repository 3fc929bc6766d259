//! The methods of [`Client`] that write, list, search and delete messages.

use qpost_messaging::messages::{Cancellation, CompressedContent, Message};
use qpost_protocol::ClientId;
use qpost_protocol::contact::get_ledger_id;
use qpost_protocol::parameters::MAX_TEXT_BYTES;
use serde::Serialize;

use crate::ConversationId;
use crate::contacts::{Contacts, SearchQuery};
use crate::creation::derive_message_secret;
use crate::error::{ClientError, Result};
use crate::{
    Client, ConversationMessage, ConversationSummary, Deletion, InboxFilter, InboxMessage, NewFile, OutboxMessage,
    SearchResult, ShownMessages,
};

/// The recipients of a message.
#[derive(Clone)]
pub enum Recipients {
    /// By their complete names.
    Names(Vec<String>),
    /// By their identifiers.
    Ids(Vec<ClientId>),
}

/// A message to be queued.
pub struct NewMessage {
    /// Each gets a copy.
    pub recipients: Recipients,
    /// It may be empty if it is the caption of `file`.
    pub text: String,
    /// It cannot go to a group.
    pub file: Option<NewFile>,
    /// Whether `text` and the further recipients must equal the stored draft for the first.
    pub is_draft: bool,
    /// Whether the user accepts that a copy outlasts another that disappears.
    pub allows_longer_lifetime: bool,
}

impl NewMessage {
    /// Returns a message that has only `text`.
    pub fn from_text(recipients: Recipients, text: &str) -> Self {
        Self { recipients, text: text.to_owned(), file: None, is_draft: false, allows_longer_lifetime: false }
    }
}

/// An unsent text of a conversation.
#[derive(Clone, Default, PartialEq, Eq, Serialize)]
pub struct Draft {
    /// Empty if the user has written nothing.
    pub text: String,
    /// The further recipients.
    pub also_to: Vec<ClientId>,
}

/// The parts of a draft as the caller last saw them. `None` accepts any value.
#[derive(Default)]
pub struct ExpectedDraft {
    /// The text.
    pub text: Option<String>,
    /// The further recipients.
    pub also_to: Option<Vec<ClientId>>,
}

/// Returns whether replacing `stored` by `new` would undo a change that its writer, who saw `expected`, does not know.
fn is_lost_update<T: PartialEq>(stored: &T, expected: &Option<T>, new: &T) -> bool {
    expected.as_ref().is_some_and(|expected| stored != expected && stored != new)
}

/// Refuses a text of `byte_count` bytes if it is empty or exceeds the limit of one message.
pub fn check_text_length(byte_count: usize) -> Result<()> {
    match byte_count {
        0 => Err(ClientError::EmptyText),
        1..=MAX_TEXT_BYTES => Ok(()),
        _ => Err(ClientError::TextTooLong),
    }
}

impl Client {
    /// Queues `text` durably for the client named `recipient`, and returns its outbox identifier.
    pub async fn queue_message(&self, recipient: &str, text: &str) -> Result<u64> {
        Ok(self.queue_messages(vec![recipient.to_owned()], text).await?[0])
    }

    /// Queues `text` once for each distinct client in `names`, as [`Client::queue_new_message`] does.
    pub async fn queue_messages(&self, names: Vec<String>, text: &str) -> Result<Vec<u64>> {
        self.queue_new_message(NewMessage::from_text(Recipients::Names(names), text)).await
    }

    /// Like [`Client::queue_messages`], for the clients with the identifiers `ids`.
    pub async fn queue_messages_by_id(&self, ids: Vec<ClientId>, text: &str) -> Result<Vec<u64>> {
        self.queue_new_message(NewMessage::from_text(Recipients::Ids(ids), text)).await
    }

    /// Like [`Client::queue_messages_by_id`], but only if `draft` is the stored draft for `peer`, which it removes.
    pub async fn queue_draft(&self, peer: ClientId, draft: &Draft) -> Result<Vec<u64>> {
        let recipients = Recipients::Ids([&[peer], &draft.also_to[..]].concat());
        self.queue_new_message(NewMessage { is_draft: true, ..NewMessage::from_text(recipients, &draft.text) }).await
    }

    /// Queues `message` once for each distinct recipient, or for none if one is refused. Returns the outbox identifiers. No
    /// recipient learns of the others.
    pub async fn queue_new_message(&self, message: NewMessage) -> Result<Vec<u64>> {
        let NewMessage { recipients, text, file, is_draft, allows_longer_lifetime } = message;
        if file.is_none() || !text.is_empty() {
            check_text_length(text.len())?;
        }
        let also_to = match &recipients {
            Recipients::Ids(ids) => ids.iter().skip(1).copied().collect(),
            _ => Vec::new(),
        };
        let expected_draft = is_draft.then(|| Draft { text: text.clone(), also_to });
        let queue_all = move |client: &Client| {
            let recipients = Contacts::open(client)?.list_recipients(recipients)?;
            if file.is_some()
                && recipients.iter().any(|recipient| !ConversationId::from_number(recipient.id).is_contact())
            {
                return Err(crate::GroupError::HasFile.into());
            }
            let file = file.map(|file| client.encrypt_file(&file)).transpose()?;
            let message = Message { text, file: file.as_ref().map(|file| file.manifest.clone()), ..Message::default() };
            let content = CompressedContent::from_message(&message);
            client.store.update(|records| {
                if let Some(expected_draft) = expected_draft {
                    let stored_draft = records.load_draft(recipients[0].id)?;
                    // A file without a caption needs no stored draft.
                    let is_absent = stored_draft == Draft::default() && expected_draft.text.is_empty();
                    if stored_draft != expected_draft && !is_absent {
                        return Err(ClientError::DraftChanged);
                    }
                    records.remove_unused_draft_recipients(recipients[0].id)?;
                }
                if !allows_longer_lifetime {
                    records.check_copy_lifetimes(None, &recipients)?;
                }
                records.queue_copies(recipients, &message.text, &content, file.as_ref())
            })
        };
        self.run_blocking(queue_all).await
    }

    /// Erases message `id`, which must be unsent, and never saved unless it is held. Returns whether it may arrive nevertheless,
    /// because a submission has already left the device. It fails if a later message to the same recipient has left too.
    pub async fn cancel_message(&self, id: u64) -> Result<bool> {
        Ok(self.cancel_messages(id, false).await?.may_arrive)
    }

    /// Like [`Client::cancel_message`]. With `includes_successors`, it also erases the later messages that have left the
    /// device, unless one of them is saved.
    pub async fn cancel_messages(&self, id: u64, includes_successors: bool) -> Result<Cancellation> {
        let cancel_message = move |client: &Client| {
            let peer = client
                .store
                .read(|records| records.get_recipient_id(id).map(Some))?
                .ok_or(ClientError::UnknownMessage(id))?;
            let directory = client.open_directory()?;
            client.update_with_withdrawal(peer, |records| {
                records
                    .check_cancellation(&directory, id)
                    .and_then(|()| records.cancel_messages(id, includes_successors))
            })
        };
        self.run_blocking(cancel_message).await
    }

    /// Sends message `id`, which has [`crate::Delivery::needs_release`]. It fails if its recipient would refuse a new text.
    pub async fn release_message(&self, id: u64) -> Result<()> {
        let release_message = move |client: &Client| {
            let peer = client.store.read(|records| records.get_recipient_id(id).map(Some))?;
            Contacts::open(client)?
                .list_recipients(Recipients::Ids(vec![peer.ok_or(ClientError::UnknownMessage(id))?]))?;
            client.store.update(|records| records.release_message(id))
        };
        self.run_blocking(release_message).await
    }

    /// Returns the messages of the inbox from `start_index` on, in reading order, except those of blocked contacts.
    pub async fn list_inbox(&self, start_index: u64) -> Result<Vec<InboxMessage>> {
        self.filter_inbox(InboxFilter { start_index, ..InboxFilter::default() }).await
    }

    /// Returns the messages of `filter` for a follower, to which an unblocking must list the hidden messages.
    async fn follow_inbox(&self, filter: InboxFilter) -> Result<Vec<InboxMessage>> {
        let list_inbox = move |client: &Client| {
            let (messages, needs_record) = client.store.read(|records| {
                let listing = records.load_listing(&filter)?;
                records.is_listing_recorded(&filter, &listing).map(|is_recorded| (listing.messages, !is_recorded))
            })?;
            if !needs_record {
                return Ok(messages);
            }
            // Reading must also work on a full or read-only disk.
            let result = client.store.update(|records| records.record_inbox_listing(&filter));
            result.or_else(|_| client.store.read(|records| records.list_inbox_without_record(&filter)))
        };
        self.run_blocking(list_inbox).await
    }

    /// Returns the messages of the inbox that `filter` selects, in reading order, except those of blocked contacts. They count
    /// as shown, which starts their timers.
    pub async fn filter_inbox(&self, filter: InboxFilter) -> Result<Vec<InboxMessage>> {
        let is_peek = filter.is_peek;
        let mut messages = self.follow_inbox(filter).await?;
        self.mark_inbox_authors(&mut messages).await?;
        let indices =
            Vec::from_iter(messages.iter().filter(|message| message.timer.is_some()).map(|message| message.index));
        if !is_peek && !indices.is_empty() {
            self.record_shown_messages(ShownMessages { indices, ..ShownMessages::default() }).await?;
        }
        Ok(messages)
    }

    /// Returns the unread messages of the senders whose names contain the words of `from`, and marks them as read. They count
    /// as shown, which starts their timers.
    pub async fn take_unread_messages(&self, from: String) -> Result<Vec<InboxMessage>> {
        self.run_blocking(|client| client.store.update(|records| records.take_unread_messages(from))).await
    }

    /// Moves the messages from `peer` that wait for an earlier one to the inbox. That one is still shown if it arrives.
    pub async fn reveal_messages(&self, peer: ClientId) -> Result<()> {
        let reveal_messages = move |client: &Client| {
            Contacts::open(client)?.get_contact(peer)?;
            if !ConversationId::from_number(peer).is_contact() {
                return client.reveal_group_messages(peer);
            }
            let is_revoked = client.rounds.files.open_directory()?.get_revoked().contains(get_ledger_id(peer));
            client
                .store
                .update(|records| records.reveal_messages(&derive_message_secret(&client.identity), peer, is_revoked))
        };
        self.run_blocking(reveal_messages).await
    }

    /// Returns the messages of the outbox, in send order.
    pub async fn list_outbox(&self) -> Result<Vec<OutboxMessage>> {
        self.list_outbox_range(0, u64::MAX).await
    }

    /// Returns the message with outbox identifier `id`.
    pub async fn get_outbox_message(&self, id: u64) -> Result<OutboxMessage> {
        self.list_outbox_range(id, id).await?.pop().ok_or(ClientError::UnknownMessage(id))
    }

    async fn list_outbox_range(&self, first_id: u64, last_id: u64) -> Result<Vec<OutboxMessage>> {
        let list_outbox = move |client: &Client| {
            client.store.read(|records| records.list_outbox(&client.open_directory()?, first_id..=last_id))
        };
        self.run_blocking(list_outbox).await
    }

    /// Returns the conversations that have a message or a draft. The one whose message arrived or was queued last is first.
    pub async fn list_conversations(&self) -> Result<Vec<ConversationSummary>> {
        self.run_blocking(|client| client.store.read(|records| records.list_conversations())).await
    }

    /// Returns the last `limit` messages with `peer` before `end_position`, the oldest first.
    /// An `end_position` of `u64::MAX` gives the latest page.
    pub async fn list_messages(
        &self,
        peer: ClientId,
        end_position: u64,
        limit: usize,
    ) -> Result<Vec<ConversationMessage>> {
        let list_messages = move |client: &Client| {
            Contacts::open(client)?.get_contact(peer)?;
            client.store.read(|records| records.list_messages(&client.open_directory()?, peer, end_position, limit))
        };
        let mut messages = self.run_blocking(list_messages).await?;
        self.mark_authors(messages.iter_mut().collect()).await?;
        Ok(messages)
    }

    /// Returns the latest `limit` messages that contain each word of `query`, ignoring case and diacritics, the
    /// latest first. It omits blocked contacts.
    pub async fn search_messages(&self, query: &str, limit: usize) -> Result<Vec<SearchResult>> {
        let query = SearchQuery::new(query);
        let search_messages = move |client: &Client| {
            client.store.read(|records| records.search_messages(&client.open_directory()?, &query, limit))
        };
        let mut results = self.run_blocking(search_messages).await?;
        self.mark_authors(results.iter_mut().map(|result| &mut result.message).collect()).await?;
        Ok(results)
    }

    /// Marks the messages from `peer` before `end_position` as read. The peer does not learn of it, and no timer starts.
    pub async fn mark_read(&self, peer: ClientId, end_position: u64) -> Result<()> {
        let mark_read = move |client: &Client| {
            Contacts::open(client)?.get_contact(peer)?;
            client.store.update(|records| records.mark_read(peer, end_position))
        };
        self.run_blocking(mark_read).await
    }

    /// Erases the draft and the messages with `peer` before `end_position`, and all with the earlier clients of its name.
    /// It also cancels their unsaved copies for other recipients.
    /// Those that are saved still arrive: until its receipt, each is kept in a form that only `peer` can decrypt.
    pub async fn delete_conversation(&self, peer: ClientId, end_position: u64) -> Result<Deletion> {
        let delete_messages = move |client: &Client| {
            let contacts = Contacts::open(client)?;
            let earlier_ids = contacts.list_earlier_ids(&contacts.get_contact(peer)?)?;
            client.update_with_withdrawals(|records, peers| {
                let (mut ranges, mut outbox_ids) = (vec![(peer, end_position)], Vec::new());
                for id in earlier_ids {
                    ranges.extend(records.find_contact(id)?.map(|_| (id, u64::MAX)));
                }
                for &(id, end_position) in &ranges {
                    outbox_ids.extend(records.list_sent_ids(id, end_position)?);
                }
                records.report_deletion(&outbox_ids, |records| {
                    ranges.into_iter().try_for_each(|(id, end_position)| {
                        peers.insert(id);
                        records.cancel_unsaved_copies(id, end_position, peers)?;
                        records.delete_conversation(id, end_position)?;
                        records.remove_unused_draft_recipients(id)
                    })
                })
            })
        };
        self.run_blocking(delete_messages).await
    }

    /// Returns the text of [`Client::load_draft`].
    pub async fn get_draft(&self, peer: ClientId) -> Result<String> {
        Ok(self.load_draft(peer).await?.text)
    }

    /// Returns the draft for `peer`, which is empty if there is none.
    pub async fn load_draft(&self, peer: ClientId) -> Result<Draft> {
        let load_draft = move |client: &Client| {
            Contacts::open(client)?.get_contact(peer)?;
            client.store.read(|records| records.load_draft(peer))
        };
        self.run_blocking(load_draft).await
    }

    /// Calls [`Client::replace_draft`] unconditionally, without further recipients.
    pub async fn store_draft(&self, peer: ClientId, text: String) -> Result<()> {
        self.replace_draft(peer, Draft { text, also_to: Vec::new() }, ExpectedDraft::default()).await
    }

    /// Durably replaces the draft for `peer`. An empty one removes it, as does queueing the draft's text. Each part
    /// of the stored draft must be as `expected`, or as in `draft`.
    pub async fn replace_draft(&self, peer: ClientId, draft: Draft, expected: ExpectedDraft) -> Result<()> {
        let replace_draft = move |client: &Client| {
            let contacts = Contacts::open(client)?;
            let contact = contacts.get_contact(peer)?;
            let others = draft.also_to.iter().map(|&id| contacts.get_contact(id)).collect::<Result<Vec<_>>>()?;
            client.store.update(|records| {
                if expected.text.is_some() || expected.also_to.is_some() {
                    let stored = records.load_draft(peer)?;
                    if is_lost_update(&stored.text, &expected.text, &draft.text)
                        || is_lost_update(&stored.also_to, &expected.also_to, &draft.also_to)
                    {
                        return Err(ClientError::DraftChanged);
                    }
                }
                records.replace_draft(&contact, draft, &others)
            })
        };
        self.run_blocking(replace_draft).await
    }
}
