//! The methods of [`Client`] that write, list, search and delete messages.

use qpost_protocol::ClientId;
use qpost_protocol::parameters::MAX_TEXT_BYTES;
use rand::RngExt;

use crate::client::Context;
use crate::contacts::{Contacts, SearchQuery};
use crate::error::{ClientError, Result};
use crate::{Client, ConversationMessage, ConversationSummary, InboxMessage, OutboxMessage, SearchResult};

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

    /// Queues `text` once for each distinct client in `names`, or for none if one is refused. Returns the outbox
    /// identifiers. No recipient learns of the others.
    pub async fn queue_messages(&self, names: Vec<String>, text: &str) -> Result<Vec<u64>> {
        self.queue_text(text, move |contacts| names.iter().map(|name| contacts.resolve_name(name)).collect()).await
    }

    /// Like [`Client::queue_messages`], for the clients with the identifiers `ids`.
    pub async fn queue_messages_by_id(&self, ids: Vec<ClientId>, text: &str) -> Result<Vec<u64>> {
        self.queue_text(text, |_| Ok(ids)).await
    }

    async fn queue_text(
        &self,
        text: &str,
        resolve_ids: impl FnOnce(&Contacts) -> Result<Vec<ClientId>> + Send + 'static,
    ) -> Result<Vec<u64>> {
        check_text_length(text.len())?;
        let text = text.to_owned();
        let queue_all = move |context: &Context| {
            let contacts = Contacts::open(context)?;
            let recipients = contacts.list_recipients(resolve_ids(&contacts)?)?;
            let mut rng = context.environment.entropy.create_rng();
            context.store.update(|records| {
                recipients.into_iter().map(|to| records.queue_message(to, text.clone(), rng.random())).collect()
            })
        };
        self.context.run_blocking(queue_all).await
    }

    /// Erases message `id`, which must be `queued` or `resending`. Returns whether it may arrive nevertheless,
    /// because a submission has already left the device.
    pub async fn cancel_message(&self, id: u64) -> Result<bool> {
        let cancel_message = move |context: &Context| {
            let (peer, may_arrive) = context.store.update(|records| {
                Ok((records.get_recipient_id(id)?, records.cancel_message(context.identity.get_id(), id)?))
            })?;
            context.record_withdrawal(peer);
            Ok(may_arrive)
        };
        self.context.run_blocking(cancel_message).await
    }

    /// Returns the messages of the inbox from `start_index` on, in reading order, except those of blocked contacts.
    pub async fn list_inbox(&self, start_index: u64) -> Result<Vec<InboxMessage>> {
        self.context.run_blocking(move |context| context.store.read(|records| records.list_inbox(start_index))).await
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
        let list_outbox = move |context: &Context| {
            context.store.read(|records| records.list_outbox(&context.open_directory()?, first_id..=last_id))
        };
        self.context.run_blocking(list_outbox).await
    }

    /// Returns the conversations that have a message or a draft, the latest first.
    pub async fn list_conversations(&self) -> Result<Vec<ConversationSummary>> {
        self.context.run_blocking(|context| context.store.read(|records| records.list_conversations())).await
    }

    /// Returns the last `limit` messages with `peer` before `end_position`, the oldest first.
    /// An `end_position` of `u64::MAX` gives the latest page.
    pub async fn list_messages(
        &self,
        peer: ClientId,
        end_position: u64,
        limit: usize,
    ) -> Result<Vec<ConversationMessage>> {
        let list_messages = move |context: &Context| {
            context.store.read(|records| records.list_messages(&context.open_directory()?, peer, end_position, limit))
        };
        self.context.run_blocking(list_messages).await
    }

    /// Returns the latest `limit` messages that contain each word of `query`, ignoring case and diacritics, the
    /// latest first. It omits blocked contacts.
    pub async fn search_messages(&self, query: &str, limit: usize) -> Result<Vec<SearchResult>> {
        let query = SearchQuery::new(query);
        let search_messages = move |context: &Context| {
            context.store.read(|records| records.search_messages(&context.open_directory()?, &query, limit))
        };
        self.context.run_blocking(search_messages).await
    }

    /// Marks the messages from `peer` before `end_position` as read. The peer does not learn of it.
    pub async fn mark_read(&self, peer: ClientId, end_position: u64) -> Result<()> {
        self.context
            .run_blocking(move |context| context.store.update(|records| records.mark_read(peer, end_position)))
            .await
    }

    /// Erases the draft and the messages with `peer` before `end_position`, and returns the number of messages.
    /// None of them is sent again, but those that are saved still arrive.
    pub async fn delete_conversation(&self, peer: ClientId, end_position: u64) -> Result<u64> {
        let delete_messages = move |context: &Context| {
            context
                .store
                .update(|records| records.delete_conversation(context.identity.get_id(), peer, end_position))
                .inspect(|_| context.record_withdrawal(peer))
        };
        self.context.run_blocking(delete_messages).await
    }

    /// Returns the draft for `peer`, which is empty if there is none.
    pub async fn get_draft(&self, peer: ClientId) -> Result<String> {
        self.context.run_blocking(move |context| context.store.read(|records| records.get_draft(peer))).await
    }

    /// Durably replaces the draft for `peer`. An empty `text` removes it, as does queueing the draft's text.
    pub async fn store_draft(&self, peer: ClientId, text: String) -> Result<()> {
        let store_draft = move |context: &Context| {
            let contact = Contacts::open(context)?.get_contact(peer)?;
            context.store.update(|records| records.store_draft(&contact, text))
        };
        self.context.run_blocking(store_draft).await
    }
}
