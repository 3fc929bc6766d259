//! The signatures of a client, and a table that an administrator has signed.

use curve25519_dalek::Scalar;
use curve25519_dalek::scalar::clamp_integer;
use ed25519_dalek::hazmat::{ExpandedSecretKey, raw_sign};
use qpost_protocol::codec::{decode, encode, hash_value};
use qpost_protocol::contact::get_ledger_id;
use qpost_protocol::keys::{ExchangeKey, ExchangeSecret, Signature, VerifyingKey};
use qpost_protocol::{ClientId, Digest};
use serde::{Deserialize, Serialize};

use crate::table::{Entry, Table};
use crate::{Charter, Role};

/// The length of the longest encoded table. It leaves a notice room for the charter, the signature and five keys.
pub(crate) const MAX_TABLE_BYTES: usize = 2900;

/// An Ed25519 signature under the scalar of an X25519 key, as in XEdDSA. A client's admission has no other signing key.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LinkSignature {
    /// One of the two Edwards points of the X25519 key.
    key: VerifyingKey,
    signature: Signature,
}

impl LinkSignature {
    pub fn sign_digest(secret: &ExchangeSecret, digest: &Digest) -> Self {
        let scalar = Scalar::from_bytes_mod_order(clamp_integer(*secret.0.expose_bytes()));
        let hash_prefix = *secret.0.derive_secret("signature nonce", &()).expose_bytes();
        let expanded = ExpandedSecretKey { scalar, hash_prefix };
        let key = ed25519_dalek::VerifyingKey::from(&expanded);
        Self { key: VerifyingKey(key.to_bytes()), signature: raw_sign::<sha2::Sha512>(&expanded, digest, &key) }
    }

    pub fn is_valid(&self, signer: &ExchangeKey, digest: &Digest) -> bool {
        ed25519_dalek::VerifyingKey::from_bytes(&self.key.0).is_ok_and(|key| key.to_montgomery().0 == signer.0)
            && self.key.verify_bytes(digest, &self.signature)
    }
}

/// An entry as differences, which are short as varints: the identifier, `first_round` and `removal_stamp` to those of the previous entry,
/// and the other stamps to `first_round` unless they are 0.
type EncodedEntry = (u32, i64, i64, u8, u64, u64);

/// Returns a value that is short if `stamp` is 0 or near `base`.
fn encode_stamp(stamp: u64, base: u64) -> u64 {
    let difference = stamp.wrapping_sub(base) as i64;
    if stamp == 0 { 0 } else { (((difference << 1) ^ (difference >> 63)) as u64).wrapping_add(1) }
}

fn decode_stamp(value: u64, base: u64) -> u64 {
    value.checked_sub(1).map_or(0, |value| base.wrapping_add((value >> 1) ^ (value & 1).wrapping_neg()))
}

pub(crate) fn encode_table(table: &Table) -> Vec<u8> {
    let mut previous = (ClientId(0), Entry::default());
    let entries = Vec::<EncodedEntry>::from_iter(table.entries.iter().map(|(&id, &entry)| {
        let (previous_id, previous) = std::mem::replace(&mut previous, (id, entry));
        let first_round = entry.first_round.wrapping_sub(previous.first_round) as i64;
        let removal_stamp = entry.removal_stamp.wrapping_sub(previous.removal_stamp) as i64;
        let [change, end] =
            [entry.change_stamp, entry.write_end_round].map(|stamp| encode_stamp(stamp, entry.first_round));
        (id.0 - previous_id.0, first_round, removal_stamp, entry.role as u8, change, end)
    }));
    encode(&(table.horizon, table.closing_round, table.lifetime, entries))
}

/// Returns the table of `bytes`, if it is well-formed for `charter`.
pub(crate) fn decode_table(bytes: &[u8], charter: &Charter) -> Option<Table> {
    let (horizon, closing_round, lifetime, entries): (_, _, _, Vec<EncodedEntry>) = decode(bytes).ok()?;
    let mut table = Table { horizon, closing_round, lifetime, ..Table::default() };
    let (mut id, mut entry) = (ClientId(0), Entry::default());
    for (id_step, first_round, removal_stamp, role, change, end) in entries {
        let first_round = entry.first_round.wrapping_add_signed(first_round);
        let [change_stamp, write_end_round] = [change, end].map(|value| decode_stamp(value, first_round));
        let (removal_stamp, role) = (entry.removal_stamp.wrapping_add_signed(removal_stamp), usize::from(role));
        let role = *[Role::Removed, Role::Writer, Role::Reader].get(role)?;
        id = ClientId(id.0.checked_add(id_step)?);
        entry = Entry { removal_stamp, change_stamp, role, first_round, write_end_round };
        let is_valid =
            id == get_ledger_id(id) && !charter.is_administrator(id) && entry.is_member() == (change_stamp > 0);
        table.entries.insert(id, is_valid.then_some(entry)?);
    }
    table.lifetime = table.lifetime.clamp_fields();
    Some(table.join_table(&table))
}

/// A table with the signature of an administrator. Any client can pass it on.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Roster {
    signer_index: u8,
    bytes: Vec<u8>,
    signature: LinkSignature,
}

fn compute_digest(charter: &Charter, bytes: &[u8]) -> Digest {
    hash_value("group roster", &(charter.compute_id(), bytes))
}

impl Roster {
    pub fn sign_table(charter: &Charter, signer_index: u8, table: &Table, secret: &ExchangeSecret) -> Self {
        let bytes = encode_table(table);
        Self { signer_index, signature: LinkSignature::sign_digest(secret, &compute_digest(charter, &bytes)), bytes }
    }

    /// Returns the table, if an administrator of `charter` has signed it.
    pub fn verify_table(&self, charter: &Charter) -> Option<Table> {
        let signer = charter
            .administrators
            .get(usize::from(self.signer_index))
            .filter(|_| self.bytes.len() <= MAX_TABLE_BYTES)?;
        self.signature
            .is_valid(&signer.link_key, &compute_digest(charter, &self.bytes))
            .then(|| self.get_table(charter))?
    }

    /// Like [`Self::verify_table`], for a roster that has passed it.
    pub fn get_table(&self, charter: &Charter) -> Option<Table> {
        decode_table(&self.bytes, charter)
    }
}
