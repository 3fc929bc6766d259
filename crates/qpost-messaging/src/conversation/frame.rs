//! What one client sends to another inside an envelope.

use qpost_protocol::Round;
use serde::{Deserialize, Serialize};

use super::content_key::BackupKeyList;
use super::olm::PublicKey;
use crate::messages::files::TransferList;

/// Names one end of a session. The initiator's is even, and the responder's is the next odd number.
pub type SessionId = u32;

/// The content of an envelope.
#[derive(Serialize, Deserialize)]
pub enum Frame {
    /// No content.
    Dummy,
    /// A payload.
    Message(RatchetMessage),
    /// A request of a release up to 0.3.0.
    V1SessionRequest(V1SessionRequest),
    /// A request for a new session.
    SessionRequest(SessionRequest),
}

/// The order in which a sender's cells are decrypted.
///
/// A sender that is restored from a copy repeats serials and message keys. After a deletion, only the first cell with
/// each key decrypts. That must be the one from before the restore, because the sender can no longer resend it.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct SendOrder {
    /// The round of the first message to this peer since the sender opened its store, raised where necessary so
    /// that runs increase whatever the clock does.
    pub run_round: u32,
    /// Counts the sender's messages to this peer, across sessions and runs.
    pub serial: u32,
}

impl SendOrder {
    pub(super) fn get_successor(self) -> Self {
        Self { serial: self.serial.wrapping_add(1), ..self }
    }

    /// Returns a key that sorts by run, then by serial.
    pub fn to_sort_key(self) -> u64 {
        u64::from(self.run_round) << 32 | u64::from(self.serial)
    }
}

/// An encrypted payload.
#[derive(Clone, Serialize, Deserialize)]
pub struct RatchetMessage {
    /// Its position among the sender's messages.
    pub order: SendOrder,
    /// The sender's end.
    pub session_id: SessionId,
    /// The Olm messages, and the payload under its content key.
    pub ciphertext: Vec<u8>,
}

/// Asks for a new session, because messages from `failed_ids` could not be decrypted.
#[derive(Serialize, Deserialize)]
pub struct SessionRequest {
    pub(super) prekey: PublicKey,
    pub(super) failed_ids: Vec<SessionId>,
    pub(super) backup_keys: BackupKeyList,
    /// The order of the requester's next message.
    pub(super) next_order: SendOrder,
    /// The round of its submission, or the highest value if that is unknown.
    pub round: Round,
    /// That of the first request with `prekey`.
    pub(super) prekey_round: Round,
    /// Whether the requester is restored, and can reply in no session yet. It may then be only a trial run.
    pub(super) is_restored: bool,
    /// The requester's files. The request can be the only cell that follows a restore.
    pub transfers: Option<TransferList>,
}

/// The first two fields of a [`SessionRequest`].
#[derive(Serialize, Deserialize)]
pub struct V1SessionRequest(PublicKey, Vec<SessionId>);

impl From<V1SessionRequest> for SessionRequest {
    fn from(V1SessionRequest(prekey, failed_ids): V1SessionRequest) -> Self {
        Self {
            prekey,
            failed_ids,
            backup_keys: BackupKeyList::default(),
            next_order: SendOrder::default(),
            round: Round::MAX,
            prekey_round: Round::MAX,
            is_restored: false,
            transfers: None,
        }
    }
}
