#![cfg_attr(not(feature = "lab-package"), doc = include_str!("../README.md"))]
#![cfg_attr(feature = "lab-package", doc = "The lab's build of this crate, which has no tests of its own.")]
#![cfg(not(all(feature = "lab-package", any(test, doctest))))]

mod advice;
mod backup;
mod cipher;
mod client;
mod contacts;
mod conversation;
mod directory;
mod envelope;
mod error;
mod escape;
mod identity;
mod key_ring;
#[cfg(feature = "lab")]
pub mod lab;
pub mod local;
mod mail;
mod mailboxes;
mod passphrase;
mod polling;
mod public_files;
mod receipt_schedule;
mod report;
mod session;
mod store;
#[cfg(test)]
mod testing;
mod usage;

pub use backup::restore_backup;
pub use client::Client;
pub use contacts::{ContactCard, KeyApproval, SearchQuery, Trust, compute_name_key};
pub use directory::{DIRECTORY_FILE, encode_directory};
pub use error::ClientError;
pub use escape::{escape_json, escape_line, escape_lines};
pub use identity::{
    BOOTSTRAP_FILE, IDENTITY_FILE, Identity, add_bootstrap_server, change_passphrase, init_client,
    init_protected_client,
};
pub use mail::{Draft, check_text_length};
pub use passphrase::{Passphrase, PassphraseSource, Protected};
pub use polling::{MAX_PASSES, MIN_WINDOW_ROWS, ORDINARY_PASSES, ReadingProfile, SWEEP_PERIOD_PASSES};
pub use report::{
    ClientStatus, ConversationMessage, ConversationSummary, DataUsage, Delivery, Direction, Event, InboxMessage,
    MailboxHealth, MessageState, NetworkStatus, Observer, OutboxMessage, OutboxRecord, ReadingForecast, SearchResult,
};
