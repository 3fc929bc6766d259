#![doc = include_str!("../README.md")]

mod backup;
mod cipher;
mod client;
mod contacts;
mod conversation;
mod cover;
mod directory;
mod envelope;
mod error;
mod identity;
pub mod local;
mod passphrase;
mod polling;
mod report;
mod session;
mod store;
#[cfg(test)]
mod testing;

pub use backup::restore_backup;
pub use client::{Client, check_text_length};
pub use contacts::{ContactCard, KeyApproval, Trust, compute_name_key};
pub use cover::get_cover_probability;
pub use directory::{DIRECTORY_FILE, encode_directory};
pub use error::ClientError;
pub use identity::{
    BOOTSTRAP_FILE, IDENTITY_FILE, Identity, add_bootstrap_server, change_passphrase, init_client,
    init_protected_client,
};
pub use passphrase::{Passphrase, PassphraseSource};
pub use report::{
    ClientStatus, ConversationMessage, ConversationSummary, Direction, Event, InboxMessage, MailboxHealth,
    MessageState, NetworkStatus, Observer, OutboxMessage,
};
