#![doc = include_str!("../README.md")]

pub mod cipher;
mod downloads;
mod error;
pub mod file_names;
mod identity;
mod key_ring;
mod passphrase;

pub use downloads::TaggingDisk;
pub use error::KeystoreError;
pub use identity::{
    IDENTITY_FILE, Identity, change_linked_passphrase, change_passphrase, erase_temporary_files, protect_identity,
    read_protected_identity,
};
pub use key_ring::KeyRing;
pub use passphrase::{Passphrase, PassphraseSource, Protected};
