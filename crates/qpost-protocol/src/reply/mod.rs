//! A shared reply on its way from the servers, through the gateway, to the client.
//!
//! Each server adds a pad from its link key to its share. The gateway locates the wrong shares of the polled cells, and
//! interpolates the others. It passes the shares of a mailbox on, and the client decodes them.

mod availability;
mod deferral;
mod mailbox;
mod outcome;
mod polls;
mod syndromes;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use qpost_field::{Fp, Prf, get_party_point};

pub use self::availability::RowAvailability;
pub use self::deferral::{DeferralTags, compute_deferral_tag};
pub use self::mailbox::{MailboxFormat, MailboxReply, MailboxReplyId, pad_mailbox_share};
pub use self::outcome::{FetchClass, PollOutcome};
pub use self::polls::{PadSet, PollFormat, PollReply, Polled, get_partner_column, pad_poll_share};
pub(crate) use self::syndromes::PadSyndromes;
pub use self::syndromes::{ChecksumSeed, Checksums};
use crate::epoch::{Epoch, KeyHolder};
use crate::keys::LinkKey;
use crate::{ServerId, ServerSet};

/// The padded shares of one reply that a gateway has received.
pub type PaddedShares = BTreeMap<ServerId, Vec<Fp>>;

fn generate_pad(key: &LinkKey, label: &[u8], length: usize) -> Vec<Fp> {
    Prf::new(key.0.expose_bytes(), label).take_elements(length)
}

fn list_points(servers: impl IntoIterator<Item = ServerId>) -> Vec<Fp> {
    servers.into_iter().map(|server| get_party_point(server.0)).collect()
}

/// Returns the client's key with each of `servers`, unless one of them is no key holder.
fn find_keys<'a>(epoch: &Epoch, keys: &'a [LinkKey], servers: &ServerSet) -> Option<Vec<&'a LinkKey>> {
    servers.iter().map(|server| keys.get(epoch.find_holder_index(server)?)).collect()
}

/// Returns one bit for each key holder. Unlike the encoding of a [`ServerSet`], its length does not depend on `servers`.
fn encode_holders(epoch: &Epoch, servers: &ServerSet) -> Vec<u8> {
    let encode_byte = |holders: &[KeyHolder]| {
        holders.iter().rev().fold(0, |byte, holder| byte << 1 | u8::from(servers.contains(holder.id)))
    };
    epoch.holders.chunks(8).map(encode_byte).collect()
}

/// Reverses [`encode_holders`].
fn decode_holders(epoch: &Epoch, bits: &[u8]) -> Option<ServerSet> {
    let holders = epoch.holders.iter().enumerate().filter(|(index, _)| bits[index / 8] >> (index % 8) & 1 == 1);
    (bits.len() == epoch.holders.len().div_ceil(8)).then(|| holders.map(|(_, holder)| holder.id).collect())
}
