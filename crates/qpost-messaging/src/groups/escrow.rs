//! The key to which a writer seals a text whose lifetime has ended. The members can have rejected that text, which the writer may
//! learn much later. Only the owner derives the secret, and sends it with an exclusion.

use qpost_protocol::ClientId;
use qpost_protocol::contact::{Contact, get_ledger_id};
use qpost_protocol::keys::{IdentitySeed, Secret, VerifyingKey};
use serde::{Deserialize, Serialize};

use super::{Group, GroupId, Membership};
use crate::envelope::MessageSecret;
use crate::messages::{ChunkSet, Message, MessageId, SealedMessage, Sealing};

/// What a snapshot has of its recipient's key.
#[derive(Clone, Serialize, Deserialize)]
pub enum EscrowKey {
    /// For a member that has never been excluded.
    Public([u8; 32]),
    /// For any other recipient.
    Seed(Secret),
}

/// What a member keeps of its key.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Escrow {
    public_key: Option<[u8; 32]>,
    /// Present from a snapshot with an exclusion until the writer knows which texts were rejected.
    pub seed: Option<Secret>,
}

/// The key depends only on `seed`.
fn derive_escrow_secret(seed: &Secret) -> MessageSecret {
    MessageSecret::derive(&IdentitySeed(seed.clone()), VerifyingKey([0; 32]), ClientId(0))
}

impl EscrowKey {
    /// Returns the key of `recipient` in group `id`, whose owner has `list_key`.
    pub(super) fn derive_key(list_key: &Secret, id: GroupId, recipient: ClientId, is_excluded: bool) -> Self {
        let seed = list_key.derive_secret("escrow seed", &(id, get_ledger_id(recipient)));
        if is_excluded { Self::Seed(seed) } else { Self::Public(derive_escrow_secret(&seed).get_public_key()) }
    }
}

impl Group {
    /// Stores the `key` of a snapshot.
    pub(super) fn record_escrow_key(&mut self, key: EscrowKey) {
        let escrow = &mut self.writer.escrow;
        match key {
            EscrowKey::Public(public_key) => escrow.public_key = Some(public_key),
            EscrowKey::Seed(seed) => {
                escrow.public_key = Some(derive_escrow_secret(&seed).get_public_key());
                escrow.seed = (self.membership != Membership::Invited).then_some(seed);
            }
        }
    }

    /// Returns whether this state decrypts the texts that have disappeared. The caller erases the stored state once that ends.
    pub fn has_escrow_seed(&self) -> bool {
        self.writer.escrow.seed.is_some()
    }

    /// Returns the recipient to which the caller seals a text that disappears. The owner's texts are never rejected, and a snapshot of
    /// release 0.4.0 has no key.
    pub fn find_escrow_recipient(&self) -> Option<Contact> {
        Some(Contact { id: self.own_id, name: String::new(), message_key: self.writer.escrow.public_key? })
    }

    /// Returns message `id`, which the caller has `sealed` to [`Self::find_escrow_recipient`], unless this client lacks the seed.
    pub fn open_escrowed_message(&self, id: MessageId, sealed: &SealedMessage) -> Option<Message> {
        let chunks = ChunkSet { id, sealing: Sealing::Hpke([0; 4]) };
        let secret = derive_escrow_secret(self.writer.escrow.seed.as_ref()?);
        secret.open_content(&self.find_escrow_recipient()?, chunks, &sealed.to_bytes())
    }
}
