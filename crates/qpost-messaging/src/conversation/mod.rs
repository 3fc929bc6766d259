//! The encryption of payloads between two clients, with forward secrecy.

mod announcements;
mod backup_secret;
mod content_key;
mod frame;
mod key_ages;
mod olm;
mod own_keys;
mod ratchet;
mod receiving_chain;

pub use announcements::{Announcement, Announcements};
pub use backup_secret::{BackupPublicKey, BackupSecret, CONTACT_GENERATIONS, get_contact_generation};
pub use content_key::BackupKeyList;
pub use frame::{Frame, RatchetMessage, SendOrder, SessionId, SessionRequest, V1SessionRequest};
pub use own_keys::{BackupKey, OwnBackupKeys};
pub use ratchet::{Plaintext, Ratchet, push_bounded};
