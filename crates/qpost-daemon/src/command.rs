//! The commands on a client. The API's routes, and a process that has opened the store itself, execute the same ones.

use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use qpost_client::{
    Client, ContactCard, ConversationSummary, Draft, ExpectedDraft, InboxFilter, KeyApproval, MessageCopy,
    MessageReference, NewMessage, OutboxMessage, Passphrase, ShownMessages,
};
use qpost_protocol::ClientId;
use qpost_protocol::keys::Secret;
use serde::{Deserialize, Serialize};

use crate::block_effects::list_block_effects;
use crate::erasure::Lifetime;
use crate::error::Result;
use crate::lock::store_idle_seconds;

/// Each variant has the arguments of the method of [`Client`] with its name.
pub enum Command {
    GetStatus,
    CreateBackup(Option<Passphrase>),
    CreateSnapshot,
    ConfirmBackup(u32),
    WithdrawBackup(u32),
    ForgetBackups,
    RecoverMail { backup: Vec<u8>, passphrase: Option<Passphrase> },
    DismissUndecryptableMail(ClientId),
    ReloadIdentity { key: Option<Secret> },
    FilterInbox(InboxFilter),
    TakeUnreadMessages { from: String },
    GetFileStatus(MessageReference),
    LoadFileContent(MessageReference),
    PeekFileContent(MessageReference),
    DeleteMessage(MessageReference),
    ReleaseMessage(u64),
    CancelUnsentMessages(ClientId),
    EraseBackupSecret,
    RecordShownMessages(ShownMessages),
    GetMessageState(u64),
    GetLifetimeSeconds(ClientId),
    SetLifetimeSeconds { peer: ClientId, lifetime_seconds: Option<u32> },
    SetIdleSeconds(Option<u32>),
    ListOutbox,
    GetOutboxMessage(u64),
    QueueNewMessage(NewMessage),
    CancelMessages { id: u64, includes_successors: bool },
    CancelCopies { id: u64, includes_successors: bool },
    ListUnsentMessages(ClientId),
    RevealMessages(ClientId),
    SearchMessages { query: String, limit: usize },
    ListConversations,
    ListMessages { peer: ClientId, end_position: u64, limit: usize },
    MarkRead { peer: ClientId, end_position: u64 },
    DeleteConversation { peer: ClientId, end_position: u64 },
    LoadDraft(ClientId),
    ReplaceDraft { peer: ClientId, draft: Draft, expected: ExpectedDraft },
    SearchContacts { query: String, limit: usize },
    ListContacts(Vec<ClientId>),
    ResolveContact(String),
    GetContact(ClientId),
    ApproveKey { id: ClientId, approval: KeyApproval },
    SetBlocked { id: ClientId, is_blocked: bool },
    ListBlockEffects(ClientId),
    ListNotices,
    Group(crate::groups::GroupCommand),
}

/// The body of the response to a [`Command`].
pub enum Output {
    Empty,
    Json(Vec<u8>),
    Binary(Vec<u8>),
}

#[derive(Serialize, Deserialize)]
pub struct SendResponse {
    /// The message to the first recipient.
    pub id: u64,
    /// The messages to further recipients.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_ids: Vec<u64>,
}

impl SendResponse {
    /// `ids` must not be empty.
    pub fn from_ids(mut ids: Vec<u64>) -> Self {
        Self { id: ids.remove(0), other_ids: ids }
    }
}

#[derive(Serialize, Deserialize)]
pub struct CancelResponse {
    pub may_arrive: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_caption_saved: bool,
    /// The later messages that are cancelled too.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub successor_ids: Vec<u64>,
}

#[derive(Serialize, Deserialize)]
pub struct OutboxResponse {
    #[serde(flatten)]
    message: OutboxMessage,
    copy_ids: Vec<u64>,
    pub copies: Vec<MessageCopy>,
}

#[derive(Serialize)]
struct Conversation {
    contact: ContactCard,
    #[serde(flatten)]
    summary: ConversationSummary,
}

pub fn encode_json(value: impl Serialize) -> Result<Output> {
    Ok(Output::Json(serde_json::to_vec(&value).map_err(std::io::Error::from)?))
}

/// Executes `command` on `client`.
pub async fn execute_command(client: &Client, command: Command) -> Result<Output> {
    // Reading must work on a full or read-only disk.
    let _ = client.erase_expired_messages().await;
    match command {
        Command::DeleteMessage(reference) => encode_json(client.delete_message(reference).await?),
        Command::ReleaseMessage(id) => client.release_message(id).await.map(encode_json)?,
        Command::CancelUnsentMessages(peer) => encode_json(client.cancel_unsent_messages(peer).await?),
        Command::EraseBackupSecret => client.erase_backup_secret().await.map(encode_json)?,
        Command::RecordShownMessages(shown) => client.record_shown_messages(shown).await.map(encode_json)?,
        Command::GetMessageState(id) => encode_json(client.get_message_state(id).await?),
        Command::PeekFileContent(reference) => Ok(Output::Binary(client.peek_file_content(reference).await?.to_vec())),
        Command::GetLifetimeSeconds(peer) => {
            encode_json(Lifetime { lifetime_seconds: client.get_lifetime_seconds(peer).await? })
        }
        Command::SetLifetimeSeconds { peer, lifetime_seconds } => {
            encode_json(SendResponse::from_ids(vec![client.set_lifetime_seconds(peer, lifetime_seconds).await?]))
        }
        Command::SetIdleSeconds(seconds) => store_idle_seconds(client, seconds).await.map(encode_json)?,
        Command::GetStatus => encode_json(client.get_status().await?),
        Command::CreateBackup(passphrase) => {
            Ok(Output::Binary(client.create_backup_with_passphrase(passphrase).await?))
        }
        Command::CreateSnapshot => Ok(Output::Binary(client.create_snapshot().await?)),
        Command::ConfirmBackup(id) => client.confirm_backup(id).await.map(encode_json)?,
        Command::WithdrawBackup(id) => client.withdraw_backup(id).await.map(encode_json)?,
        Command::ForgetBackups => client.forget_backups().await.map(encode_json)?,
        Command::RecoverMail { backup, passphrase } => encode_json(client.recover_mail(backup, passphrase).await?),
        Command::DismissUndecryptableMail(id) => client.dismiss_undecryptable_mail(id).await.map(encode_json)?,
        Command::ReloadIdentity { key } => client.reload_identity(key).await.map(encode_json)?,
        Command::FilterInbox(filter) => encode_json(client.filter_inbox(filter).await?),
        Command::TakeUnreadMessages { from } => encode_json(client.take_unread_messages(from).await?),
        Command::GetFileStatus(reference) => encode_json(client.get_file_status(reference).await?),
        Command::LoadFileContent(reference) => Ok(Output::Binary(client.load_file_content(reference).await?.to_vec())),
        Command::ListOutbox => encode_json(client.list_outbox().await?),
        Command::GetOutboxMessage(id) => {
            let (message, copies) = (client.get_outbox_message(id).await?, client.list_copies(id).await?);
            encode_json(OutboxResponse { message, copy_ids: copies.iter().map(|copy| copy.id).collect(), copies })
        }
        Command::QueueNewMessage(message) => {
            encode_json(SendResponse::from_ids(client.queue_new_message(message).await?))
        }
        Command::CancelMessages { id, includes_successors } => {
            let mut cancellation = client.cancel_messages(id, includes_successors).await?;
            encode_json(CancelResponse {
                may_arrive: cancellation.may_arrive,
                is_caption_saved: cancellation.is_caption_saved,
                successor_ids: cancellation.outbox_ids.split_off(1),
            })
        }
        Command::CancelCopies { id, includes_successors } => {
            encode_json(client.cancel_copies(id, includes_successors).await?)
        }
        Command::ListUnsentMessages(peer) => encode_json(client.list_unsent_messages(peer).await?),
        Command::RevealMessages(peer) => client.reveal_messages(peer).await.map(encode_json)?,
        Command::SearchMessages { query, limit } => encode_json(client.search_messages(&query, limit).await?),
        Command::ListConversations => encode_json(list_conversations(client).await?),
        Command::ListMessages { peer, end_position, limit } => {
            encode_json(client.list_messages(peer, end_position, limit).await?)
        }
        Command::MarkRead { peer, end_position } => {
            Ok(client.mark_read(peer, end_position).await.map(|()| Output::Empty)?)
        }
        Command::DeleteConversation { peer, end_position } => {
            encode_json(client.delete_conversation(peer, end_position).await?)
        }
        Command::LoadDraft(peer) => encode_json(client.load_draft(peer).await?),
        Command::ReplaceDraft { peer, draft, expected } => {
            Ok(client.replace_draft(peer, draft, expected).await.map(|()| Output::Empty)?)
        }
        Command::SearchContacts { query, limit } => encode_json(client.search_contacts(&query, limit).await?),
        Command::ListContacts(ids) => encode_json(client.list_contacts(ids).await?),
        Command::ResolveContact(name) => encode_json(client.resolve_contact(&name).await?),
        Command::GetContact(id) => encode_json(client.get_contact(id).await?),
        Command::ApproveKey { id, approval } => encode_json(client.approve_key(id, approval).await?),
        Command::SetBlocked { id, is_blocked } => encode_json(client.set_blocked(id, is_blocked).await?),
        Command::ListBlockEffects(id) => encode_json(list_block_effects(client, id).await?),
        Command::ListNotices => encode_json(client.list_notices().await?),
        Command::Group(command) => command.execute_on(client).await,
    }
}

async fn list_conversations(client: &Client) -> Result<Vec<Conversation>> {
    let summaries = client.list_conversations().await?;
    let contacts = client.list_contacts(summaries.iter().map(|summary| summary.peer_id).collect()).await?;
    Ok(summaries.into_iter().zip(contacts).map(|(summary, contact)| Conversation { contact, summary }).collect())
}

impl Output {
    pub fn into_bytes(self) -> Vec<u8> {
        match self {
            Self::Empty => Vec::new(),
            Self::Json(bytes) | Self::Binary(bytes) => bytes,
        }
    }
}

impl IntoResponse for Output {
    fn into_response(self) -> Response {
        match self {
            Self::Empty => StatusCode::NO_CONTENT.into_response(),
            Self::Json(bytes) => ([(header::CONTENT_TYPE, "application/json")], bytes).into_response(),
            Self::Binary(bytes) => bytes.into_response(),
        }
    }
}
