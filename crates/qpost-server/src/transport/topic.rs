//! The topics of the mesh.

use qpost_net::{FrameClass, Priority};

/// The kinds of message between servers. The values are part of the wire format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Topic {
    Consensus = 0,
    Transaction = 1,
    /// Entry committees' lists, parts and pieces of submissions.
    Forward = 2,
    /// Attempts to shuffle and deliver.
    Round = 3,
    /// Shares of the rows of the latest commit, and requests for them.
    Rows = 20,
    /// Announcements of fsynced shares.
    Held = 4,
    /// Gateways' parts of fetches.
    Fetch = 5,
    /// Attempts to answer polls.
    Poll = 6,
    /// Padded shares of replies, to gateways.
    Reply = 7,
    Repair = 8,
    /// Gateways' shares of submissions, to the members of entry committees.
    Relay = 9,
    /// Key holders' requests for pieces.
    PieceRequest = 10,
    /// The answers to those requests.
    Pieces = 11,
    /// Attempts to prepare a shuffle.
    Preparation = 12,
    /// Signatures of epoch statements.
    ChainSignature = 13,
    /// Key holders' reports of submissions that they can never open, to the members of entry committees.
    Undeliverable = 14,
    /// Attestations of the orders of online keys.
    Attestation = 16,
    /// The masks that unlock a restarted server's epoch keys, and requests for them.
    KeyMask = 21,
}

impl Topic {
    pub const ALL: [Self; 18] = [
        Self::Consensus,
        Self::Transaction,
        Self::Forward,
        Self::Round,
        Self::Rows,
        Self::Held,
        Self::Fetch,
        Self::Poll,
        Self::Reply,
        Self::Repair,
        Self::Relay,
        Self::PieceRequest,
        Self::Pieces,
        Self::Preparation,
        Self::ChainSignature,
        Self::Undeliverable,
        Self::Attestation,
        Self::KeyMask,
    ];

    /// Returns the priority of the topic's messages. The round that the ledger waits for precedes the polls.
    pub fn get_priority(self) -> Priority {
        match self {
            // Behind a late shuffle, acknowledgements would be late, and clients would add spare gateways.
            Self::Relay => Priority::Urgent,
            Self::Reply => Priority::Bulk,
            // Polls, mailboxes and the next commit wait for the rows. In one queue with them, the entry into an attempt would wait too.
            Self::Rows => Priority::BelowNormal,
            // Without a preparation, the next shuffle and all later polls are late.
            Self::Preparation => Priority::AboveBackground,
            Self::Poll | Self::Fetch => Priority::Background,
            _ => Priority::Normal,
        }
    }

    /// Returns the class of the topic's messages. Those of an attempt have their own classes.
    pub fn get_frame_class(self) -> FrameClass {
        match self {
            Self::Held => FrameClass::CONTROL,
            Self::Reply => FrameClass::Converging,
            _ => FrameClass::Ordinary,
        }
    }

    /// Returns the topic of the batches that a server sends before it enters an attempt of this topic. A receiver that has seen
    /// the entry relies on having the batch.
    pub fn get_input_topic(self) -> Option<Self> {
        match self {
            Self::Round => Some(Self::Forward),
            Self::Poll => Some(Self::Fetch),
            _ => None,
        }
    }
}
