//! The clients that may write announcements, which every client reads.

use serde::{Deserialize, Serialize};

use crate::ClientId;
use crate::keys::{Signable, Signed};
use crate::revocation::Target;

/// The most announcers of a network.
pub const MAX_ANNOUNCERS: usize = 3;
/// The latest terms that an epoch has even if their rows have expired, so that a client that was absent learns of its loss.
pub const MIN_ANNOUNCER_TERMS: usize = 8;
/// The most terms of an epoch, which bounds its size.
pub const MAX_ANNOUNCER_TERMS: usize = 512;

/// The organizer's list of announcers. A greater value supersedes a lesser one.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Announcers {
    /// The Unix time of signing in milliseconds, or more if an earlier list has a later time.
    pub version: u64,
    /// The first mailbox of each.
    pub clients: Vec<Target<ClientId>>,
}

impl Signable for Announcers {
    const DOMAIN: &'static str = "announcers";
}

/// A list of announcers, and the size of the dropbox when the ledger applied it. It lasts until the next term starts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AnnouncerTerm {
    /// The list.
    pub announcers: Signed<Announcers>,
    /// The row count.
    pub first_row: u64,
    /// The line count of the sender table.
    pub first_line: u64,
}
