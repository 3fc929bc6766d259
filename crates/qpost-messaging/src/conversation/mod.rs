//! The encryption of payloads between two clients, with forward secrecy.

mod announcements;
mod backup_secret;
mod content_key;
mod olm;
mod own_keys;
mod ratchet;
mod receiving_chain;

pub use announcements::{Announcement, Announcements};
pub use backup_secret::{BackupPublicKey, BackupSecret};
pub use content_key::BackupKeyList;
pub use own_keys::{BackupKey, OwnBackupKeys};
pub use ratchet::{
    Frame, Plaintext, Ratchet, RatchetMessage, SendOrder, SessionId, SessionRequest, V1SessionRequest, push_bounded,
};
