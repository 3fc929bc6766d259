//! The append-only list of admitted clients.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use qpost_protocol::admission::ClientAdmission;
use qpost_protocol::codec::hash_value;
use qpost_protocol::contact::list_replaced_clients;
use qpost_protocol::{ClientId, ClientSet, Digest};
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The admissions of one page, and the identifiers of one page of the index.
const PAGE_LENGTH: usize = 256;

/// The admitted clients in ledger order. The cost of a block does not grow with their number: a running hash stands for them
/// in the state's digest, and a copy shares all pages that it does not change.
#[derive(Clone, Default)]
pub struct Directory {
    /// All but the last are full.
    pages: Vec<Arc<Vec<ClientAdmission>>>,
    /// The index of each identifier, by the page of that identifier.
    index_pages: BTreeMap<usize, Arc<BTreeMap<ClientId, u32>>>,
    digest: Digest,
    replaced_ids: OnceLock<ClientSet>,
}

impl Directory {
    /// Appends a client whose identifier is new.
    pub fn append_client(&mut self, admission: ClientAdmission) {
        let (id, index) = (admission.get_id(), self.get_length());
        self.replaced_ids.take();
        self.digest = hash_value("directory", &(self.digest, &admission));
        Arc::make_mut(self.index_pages.entry(id.0 as usize / PAGE_LENGTH).or_default()).insert(id, index as u32);
        self.pages.resize_with(index / PAGE_LENGTH + 1, Arc::default);
        let page = Arc::make_mut(&mut self.pages[index / PAGE_LENGTH]);
        page.reserve_exact(PAGE_LENGTH - page.len());
        page.push(admission);
    }

    pub fn find_client(&self, id: ClientId) -> Option<&ClientAdmission> {
        let index = *self.index_pages.get(&(id.0 as usize / PAGE_LENGTH))?.get(&id)? as usize;
        Some(&self.pages[index / PAGE_LENGTH][index % PAGE_LENGTH])
    }

    pub fn get_length(&self) -> usize {
        self.pages.last().map_or(0, |page| (self.pages.len() - 1) * PAGE_LENGTH + page.len())
    }

    /// Iterates in ledger order. `skip` passes a page at once.
    pub fn iter_admissions(&self) -> impl Iterator<Item = &ClientAdmission> {
        self.pages.iter().flat_map(|page| page.iter())
    }

    /// Returns the clients whose name has passed to another device. The first call for each version blocks.
    pub fn get_replaced_ids(&self) -> &ClientSet {
        self.replaced_ids.get_or_init(|| list_replaced_clients(self.iter_admissions()))
    }

    pub fn get_digest(&self) -> Digest {
        self.digest
    }
}

impl FromIterator<ClientAdmission> for Directory {
    fn from_iter<I: IntoIterator<Item = ClientAdmission>>(admissions: I) -> Self {
        let mut directory = Self::default();
        admissions.into_iter().for_each(|admission| directory.append_client(admission));
        directory
    }
}

/// As a sequence of admissions.
impl Serialize for Directory {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut sequence = serializer.serialize_seq(Some(self.get_length()))?;
        self.iter_admissions().try_for_each(|admission| sequence.serialize_element(admission))?;
        sequence.end()
    }
}

impl<'de> Deserialize<'de> for Directory {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer).map(Self::from_iter)
    }
}

#[cfg(test)]
mod tests {
    use qpost_protocol::admission::{ClientKeys, Grant};
    use qpost_protocol::codec::{decode, encode};
    use qpost_protocol::keys::{ExchangeKey, Signature, Signed, VerifyingKey};
    use qpost_protocol::ownership::derive_mailbox_keys;

    use super::*;

    fn create_admission(id: u32) -> ClientAdmission {
        let (signature, key) = (Signature::from_bytes(&[0; 64]), ExchangeKey([0; 32]));
        let (name, invitation_key) = (format!("client{id}"), VerifyingKey([0; 32]));
        ClientAdmission {
            grant: Signed { value: Grant { id: ClientId(id), name, invitation_key, expiry_unix_millis: 0 }, signature },
            keys: Signed { value: ClientKeys { transport_key: key, link_key: key, message_key: [0; 32] }, signature },
        }
    }

    #[test]
    fn device_is_replaced_by_a_namesake_with_a_higher_identifier_but_not_by_its_own_mailbox() {
        let mut directory = Directory::default();
        for (id, name, owner, expected) in [
            (3, "Ana", None, &[][..]),
            (9, "Ana", Some(3), &[]),
            (5, "Ben", None, &[]),
            (2, "Ben", None, &[2]),
            (7, "ana", None, &[2, 3, 9]),
        ] {
            let mut admission = create_admission(id);
            admission.grant.value.name = name.into();
            if let Some(owner) = owner {
                admission.keys.value = derive_mailbox_keys(&create_admission(owner));
            }
            directory.append_client(admission);
            assert_eq!(Vec::from_iter(directory.get_replaced_ids().iter().map(|id| id.0)), expected);
        }
    }

    #[test]
    fn copy_with_a_new_client_shares_the_full_pages_and_encodes_as_a_list() {
        let admissions = Vec::from_iter((0..600).rev().map(create_admission));
        let old = Directory::from_iter(admissions[..599].iter().cloned());
        let mut new = old.clone();
        new.append_client(admissions[599].clone());
        let shared_pages = Vec::from_iter(old.pages.iter().zip(&new.pages).map(|(old, new)| Arc::ptr_eq(old, new)));
        assert_eq!(shared_pages, [true, true, false]);
        assert_eq!((old.get_length(), old.find_client(ClientId(0))), (599, None));
        assert!(admissions.iter().all(|admission| new.find_client(admission.get_id()) == Some(admission)));
        assert_eq!(encode(&new), encode(&admissions));
        assert_eq!(decode::<Directory>(&encode(&new)).unwrap().get_digest(), new.get_digest());
    }
}
