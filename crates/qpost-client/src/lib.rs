#![cfg_attr(not(feature = "lab-package"), doc = include_str!("../README.md"))]
#![cfg_attr(feature = "lab-package", doc = "The lab's build of this crate, which has no tests of its own.")]
#![cfg(not(all(feature = "lab-package", any(test, doctest))))]

mod backup;
mod client;
mod contacts;
mod copies;
mod creation;
mod erasure;
mod error;
mod escape;
mod files;
mod groups;
#[cfg(feature = "lab")]
pub mod lab;
mod mail;
mod polling;
mod report;
mod session;
mod store;
#[cfg(test)]
mod testing;
mod usage;

pub use backup::{
    BackupKeyStatus, BackupStatus, Recovery, Restoration, UndecryptableMail, find_backup_key_id, is_backup_encrypted,
    list_replacement_writes, protect_backup, replace_backup_snapshot, restore_backup,
};
pub use client::{Client, add_bootstrap_server};
pub use contacts::{ContactCard, KeyApproval, SearchQuery, Trust};
pub use copies::{CopyCancellation, MessageCopy};
pub use creation::{init_client, init_protected_client, refuse_existing_client};
pub use erasure::{Deletion, DeletionOutcome, MessageOutcome, MessageTimer, ShownMessages, describe_seconds};
pub use error::{ClientError, ErrorKind};
pub use escape::{escape_json, escape_line, escape_lines};
pub use files::{FileStatus, NewFile, check_file_length};
pub use groups::{ANNOUNCEMENTS_ID, GroupCard, GroupError, GroupMember, GroupSummary, MemberChanges};
pub use groups::{GroupPurpose, select_group};
pub use mail::{Draft, ExpectedDraft, NewMessage, Recipients, check_text_length};
pub use qpost_groups::ConversationId;
pub use qpost_keystore::{
    IDENTITY_FILE, Identity, KeystoreError, Passphrase, PassphraseSource, Protected, change_linked_passphrase,
    change_passphrase, file_names, read_protected_identity,
};
pub use qpost_messaging::MessageState;
pub use qpost_messaging::groups::{MAX_MEMBERS as MAX_GROUP_MEMBERS, MAX_WRITERS as MAX_GROUP_WRITERS};
pub use qpost_messaging::groups::{Membership, Obstacle};
pub use qpost_messaging::messages::files::{MAX_FILE_BYTES, sanitize_file_name};
pub use qpost_messaging::messages::{CancelScope, Cancellation};
pub use qpost_protocol::contact::compute_name_key;
pub use qpost_rounds::public_files::BOOTSTRAP_FILE;
pub use qpost_rounds::{
    DIRECTORY_FILE, NetworkStatus, RoundsError, enable_reserve, encode_directory, encode_directory_files,
};
pub use qpost_store::StoreError;
pub use qpost_store::mirror::{enable_mirrors, remove_empty_mirrors};
pub use report::{
    Author, ClientStatus, ConversationMessage, ConversationSummary, DataUsage, Delivery, Direction, Event,
    InboxMessage, MailboxHealth, Observer, OutboxMessage, OutboxRecord, ReadingForecast, ReadingProgress, SearchResult,
    SenderCells,
};
pub use store::{InboxFilter, MessageReference, StoredSession};
