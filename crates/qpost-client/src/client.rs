//! The handle through which a program uses a client.

use std::sync::Arc;

use parking_lot::Mutex;
use qpost_protocol::ClientId;
use qpost_protocol::parameters::MAX_TEXT_BYTES;
use qpost_runtime::Environment;
use rand::RngExt;

use crate::contacts::Contacts;
use crate::directory::{Contact, Directory};
use crate::error::{ClientError, Result};
use crate::identity::Identity;
use crate::passphrase::Passphrase;
use crate::session::{Worker, run_session};
use crate::store::{ALL_KEYS, COUNTERS, INBOX, MAILBOX, OUTBOX, Store};
use crate::{
    ClientStatus, ConversationMessage, ConversationSummary, InboxMessage, NetworkStatus, Observer, OutboxMessage,
};

/// What all parts of one client share.
pub(crate) struct Context {
    pub environment: Environment,
    pub identity: Arc<Identity>,
    pub store: Store,
    pub observer: Arc<dyn Observer>,
    /// `None` unless the round loop is running.
    pub network_status: Mutex<Option<NetworkStatus>>,
    /// `None` before the first job and after a failed one. It outlives a cancelled round loop.
    pub worker: Mutex<Option<Worker>>,
}

impl Context {
    pub fn open_directory(&self) -> Result<Directory> {
        Directory::open(&self.environment, self.identity.network)
    }

    pub fn update_status(&self, function: impl FnOnce(&mut NetworkStatus)) {
        self.network_status.lock().as_mut().map(function);
    }

    /// Runs `function` where it may block.
    pub async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        function: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let context = self.clone();
        self.environment.run_blocking(move || function(&context)).await
    }

    fn queue_message(&self, contact: Contact, text: String) -> Result<u64> {
        let nonce = self.environment.entropy.create_rng().random();
        let unix_millis = self.environment.clock.get_unix_millis();
        self.store.update(|records| records.queue_message(contact, text, nonce, unix_millis))
    }

    fn get_status(&self) -> Result<ClientStatus> {
        let (counters, mailbox) =
            self.store.read(|records| Ok((records.get_single(COUNTERS)?, records.get_single(MAILBOX)?)))?;
        Ok(ClientStatus {
            name: self.identity.admission.grant.value.name.clone(),
            id: self.identity.get_id(),
            inbox_count: counters.inbox_count,
            outbox_count: counters.outbox_count,
            unsent_message_count: counters.unsent_count,
            pending_poll_count: mailbox.get_pending_count(),
            expired_cell_count: mailbox.count_expired_cells(),
            undecryptable_cell_count: counters.undecryptable_count,
            mailbox: mailbox.get_health(),
            directory_length: self.open_directory()?.get_length(),
            network: self.network_status.lock().clone(),
        })
    }
}

/// An open client directory. Every method works whether or not [`Client::run`] is active.
#[derive(Clone)]
pub struct Client {
    pub(crate) context: Arc<Context>,
}

impl Client {
    /// Opens a client that has no passphrase, and locks its database. Blocks.
    pub fn open(environment: Environment, observer: Arc<dyn Observer>) -> Result<Self> {
        let identity = Identity::unlock(&environment, Passphrase::refuse_request)?;
        Self::open_unlocked(environment, Arc::new(identity), observer)
    }

    /// Opens the client whose `identity` is in `environment`, and locks its database. Blocks.
    pub fn open_unlocked(
        environment: Environment,
        identity: Arc<Identity>,
        observer: Arc<dyn Observer>,
    ) -> Result<Self> {
        let store = Store::open(&environment, &identity.storage_key, observer.clone())?;
        let (network_status, worker) = Default::default();
        Ok(Self { context: Arc::new(Context { environment, identity, store, observer, network_status, worker }) })
    }

    /// Submits and fetches in every round until `shutdown` completes. Only a local failure, such as a
    /// full disk, is an error. It may be cancelled, and called again.
    pub async fn run(&self, shutdown: impl Future<Output = ()> + Send) -> Result<()> {
        run_session(&self.context, shutdown).await
    }

    /// Queues `text` durably for the client named `recipient`, and returns its outbox identifier.
    pub async fn queue_message(&self, recipient: &str, text: &str) -> Result<u64> {
        check_text_length(text.len())?;
        let (recipient, text) = (recipient.to_owned(), text.to_owned());
        let queue_message = move |context: &Context| {
            let contacts = Contacts::open(context)?;
            context.queue_message(contacts.get_recipient(contacts.resolve_name(&recipient)?)?, text)
        };
        self.context.run_blocking(queue_message).await
    }

    /// Like [`Client::queue_message`], for the client with identifier `recipient`.
    pub async fn queue_message_by_id(&self, recipient: ClientId, text: &str) -> Result<u64> {
        check_text_length(text.len())?;
        let text = text.to_owned();
        self.context
            .run_blocking(move |context| {
                context.queue_message(Contacts::open(context)?.get_recipient(recipient)?, text)
            })
            .await
    }

    /// Returns the messages of the inbox from `start_index` on, in reading order.
    pub async fn list_inbox(&self, start_index: u64) -> Result<Vec<InboxMessage>> {
        let keys = (start_index, 0, 0)..=*ALL_KEYS.end();
        self.context.run_blocking(|context| context.store.read(|records| records.list_erasable(INBOX, keys))).await
    }

    /// Returns the messages of the outbox, in send order.
    pub async fn list_outbox(&self) -> Result<Vec<OutboxMessage>> {
        self.context
            .run_blocking(|context| context.store.read(|records| records.list_values(OUTBOX, ALL_KEYS, usize::MAX)))
            .await
    }

    /// Returns the message with outbox identifier `id`.
    pub async fn get_outbox_message(&self, id: u64) -> Result<OutboxMessage> {
        let message =
            self.context.run_blocking(move |context| context.store.read(|records| records.get(OUTBOX, (id, 0, 0))));
        message.await?.ok_or(ClientError::UnknownMessage(id))
    }

    /// Returns the conversations, the most recently active first.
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
        self.context
            .run_blocking(move |context| context.store.read(|records| records.list_messages(peer, end_position, limit)))
            .await
    }

    /// Marks the messages from `peer` before `end_position` as read. The peer does not learn of it.
    pub async fn mark_read(&self, peer: ClientId, end_position: u64) -> Result<()> {
        self.context
            .run_blocking(move |context| context.store.update(|records| records.mark_read(peer, end_position)))
            .await
    }

    /// Erases every message with `peer`, and returns their number. Those without a receipt are not sent again.
    pub async fn delete_conversation(&self, peer: ClientId) -> Result<u64> {
        self.context
            .run_blocking(move |context| context.store.update(|records| records.delete_conversation(peer)))
            .await
    }

    /// Returns a backup for [`crate::restore_backup`], which the client's passphrase protects, if it has one.
    pub async fn create_backup(&self) -> Result<Vec<u8>> {
        self.context.run_blocking(crate::backup::create_backup).await
    }

    /// Returns the client's state.
    pub async fn get_status(&self) -> Result<ClientStatus> {
        self.context.run_blocking(Context::get_status).await
    }
}

/// Refuses a text of `byte_count` bytes if it is empty or exceeds the limit of one message.
pub fn check_text_length(byte_count: usize) -> Result<()> {
    match byte_count {
        0 => Err(ClientError::EmptyText),
        1..=MAX_TEXT_BYTES => Ok(()),
        _ => Err(ClientError::TextTooLong),
    }
}
