//! The files of a client. Its directory can be the user's home, so no operation touches a file that is not listed here.

use crate::IDENTITY_FILE;

/// Its lock guards the replacement of [`IDENTITY_FILE`], for which the store need not be open.
pub const IDENTITY_LOCK_FILE: &str = "identity.lock";

/// Nothing else can be decrypted without them.
pub const KEY_FILES: &[&str] = &[IDENTITY_FILE, "conversations.key", "conversations.key.mirror"];

/// The unencrypted files with what the client has downloaded. A running client has them in memory.
pub const DOWNLOADED_FILES: &[&str] = &[
    "directory-recent.bin",
    "directory.bin",
    "epoch.bin",
    "fence.bin",
    "offered-lineage.bin",
    "online-revocations.bin",
    "reinstatements.bin",
    "rendezvous.bin",
    "restart.bin",
    "threshold.bin",
    "void-revocations.bin",
];

const OTHER_FILES: &[&str] = &[
    "api.json",
    "api.tmp",
    "backups.state",
    "bootstrap.bin",
    IDENTITY_LOCK_FILE,
    "lock-request",
    "login.html",
    "messages.redb.journal",
    "messages.redb.mirror",
    "pending-proxy",
    "requests.state",
    "reserved-space",
    "stop-request",
    "incomplete-restore",
    "incomplete-wipe",
    "messages.redb",
    "new-client",
    "store.lock",
    "daemon.lock",
    "key-leases.lock",
];

/// Returns the name of each file that a client can have, in the order of a wipe.
pub fn list_client_files() -> Vec<&'static str> {
    [KEY_FILES, DOWNLOADED_FILES, OTHER_FILES].concat()
}
