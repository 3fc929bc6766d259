//! A text to several people. It has one message, its *copy*, in each of their conversations.

use qpost_protocol::ClientId;
use serde::{Deserialize, Serialize};

use crate::contacts::Contacts;
use crate::error::Result;
use crate::{CancelScope, Client, ConversationMessage, MessageState};

/// The copy of a text for another recipient. The fields are those of [`crate::OutboxMessage`].
#[derive(Clone, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct MessageCopy {
    pub id: u64,
    pub to: String,
    pub to_id: ClientId,
    pub state: MessageState,
    pub is_held: bool,
    pub needs_release: bool,
    pub is_caption_saved: bool,
    pub is_receipt_overdue: bool,
    pub resend_count: u64,
    pub cancel_scope: CancelScope,
}

/// What the cancellation of a text did for one recipient.
#[derive(Clone, Serialize, Deserialize)]
pub struct CopyCancellation {
    /// The outbox identifier of the copy.
    pub id: u64,
    /// The recipient's name.
    pub to: String,
    /// The erased messages: the copy, and any successors.
    pub outbox_ids: Vec<u64>,
    /// Whether the recipient may get the text nevertheless.
    pub may_arrive: bool,
    /// Whether only its file was stopped. The saved caption and name arrive.
    pub is_caption_saved: bool,
    /// The reason that the copy is not cancelled.
    pub error: Option<String>,
}

impl Client {
    /// Returns the remaining copies of message `id` for other recipients.
    pub async fn list_copies(&self, id: u64) -> Result<Vec<MessageCopy>> {
        self.run_blocking(move |client| client.store.read(|records| records.list_copies(&client.open_directory()?, id)))
            .await
    }

    /// Applies [`Client::cancel_messages`] to message `id` and to each of its copies, in one transaction. A copy that
    /// cannot be cancelled does not keep the others.
    pub async fn cancel_copies(&self, id: u64, includes_successors: bool) -> Result<Vec<CopyCancellation>> {
        let cancel_copies = move |client: &Client| {
            let directory = client.open_directory()?;
            client.update_with_withdrawals(|records, peers| {
                records.cancel_copies(&directory, id, includes_successors, peers)
            })
        };
        self.run_blocking(cancel_copies).await
    }

    /// Applies [`Client::cancel_message`] to each message to `peer` that is `queued` or `resending`, in one transaction.
    pub async fn cancel_unsent_messages(&self, peer: ClientId) -> Result<Vec<CopyCancellation>> {
        let cancel_messages = move |client: &Client| {
            Contacts::open(client)?.get_contact(peer)?;
            let directory = client.open_directory()?;
            client.update_with_withdrawals(|records, peers| records.cancel_unsent_messages(&directory, peer, peers))
        };
        self.run_blocking(cancel_messages).await
    }

    /// Returns the messages to `peer` that are `queued` or `resending`, or have such a copy, the oldest first.
    pub async fn list_unsent_messages(&self, peer: ClientId) -> Result<Vec<ConversationMessage>> {
        let list_messages = move |client: &Client| {
            Contacts::open(client)?.get_contact(peer)?;
            client.store.read(|records| records.list_unsent_messages(&client.open_directory()?, peer))
        };
        self.run_blocking(list_messages).await
    }
}
