//! The clients of the tests, and what only a test may ask of the crate.

mod conversion;
mod model;
mod scenarios;
mod world;

use std::collections::BTreeSet;
use std::fmt;
use std::sync::LazyLock;

use qpost_field::Fp;
use qpost_protocol::codec::hash_value;
use qpost_protocol::keys::{ExchangeSecret, Secret};
use qpost_protocol::{ClientId, SubmissionId};

use crate::keys::GroupKey;
use crate::notice::Body;
use crate::{Group, Identity, Notice};

const CLIENT_COUNT: u32 = 8;

fn get_link_secret(id: ClientId) -> ExchangeSecret {
    ExchangeSecret(Secret::from_bytes(hash_value("link secret of a test", &id)))
}

fn get_identity(id: ClientId) -> Identity {
    let derive_identity = |id| Identity { id, link_key: get_link_secret(id).get_public_key() };
    static IDENTITIES: LazyLock<Vec<Identity>> = LazyLock::new(|| {
        (0..CLIENT_COUNT)
            .map(ClientId)
            .map(|id| Identity { id, link_key: get_link_secret(id).get_public_key() })
            .collect()
    });
    IDENTITIES.get(id.0 as usize).copied().unwrap_or_else(|| derive_identity(id))
}

/// Returns the static key of the direction from `sender` to `recipient`.
fn derive_pair_key(sender: ClientId, recipient: ClientId) -> Secret {
    Secret::from_bytes(hash_value("pair key of a test", &(sender, recipient)))
}

impl GroupKey {
    /// Returns the tag by which its holder finds the cell of `submission`.
    fn find_tag(&self, submission: SubmissionId) -> Option<Fp> {
        Some(self.find_cell_secret(submission.round)?.compute_tag_and_mask(submission)[0])
    }
}

impl Group {
    /// Returns the other clients that it lists, without its unsigned changes.
    fn list_known_member_ids(&self) -> BTreeSet<ClientId> {
        self.replica.iter_members().map(|(id, _)| id).filter(|&id| id != self.replica.own.id).collect()
    }
}

impl fmt::Debug for Notice {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "informed {}, ", self.informed.round)?;
        match &self.body {
            Body::Report(report) => write!(formatter, "{report:?}"),
            Body::Sync(sync) => {
                let keys =
                    sync.keys.iter().map(|key| (key.id.round, key.id.creator_index, key.rounds.start, key.is_current));
                let missing_keys = sync.missing_keys.iter().map(|(id, rounds)| (id.round, id.creator_index, rounds));
                write!(
                    formatter,
                    "{:?}, keys {:?}, missing {:?}",
                    sync.authority,
                    Vec::from_iter(keys),
                    Vec::from_iter(missing_keys)
                )
            }
        }
    }
}
