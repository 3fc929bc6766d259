//! The append-only list of admitted clients.

use std::collections::BTreeMap;

use crate::protocol::admission::ClientAdmission;
use crate::protocol::codec::hash_value;
use crate::protocol::{ClientId, Digest};

/// The admitted clients in ledger order. A running hash stands for them in the state's digest, so
/// that the cost of a block does not grow with their number.
#[derive(Clone, Default)]
pub struct Directory {
    pub admissions: Vec<ClientAdmission>,
    pub indexes: BTreeMap<ClientId, usize>,
    pub digest: Digest,
}

impl Directory {
    /// Appends a client whose identifier is new.
    pub(crate) fn append_client(&mut self, admission: ClientAdmission) {
        self.digest = hash_value("directory", &(self.digest, &admission));
        self.indexes.insert(admission.get_id(), self.admissions.len());
        self.admissions.push(admission);
    }

    pub(crate) fn find_client(&self, id: ClientId) -> Option<&ClientAdmission> {
        self.indexes.get(&id).map(|&index| &self.admissions[index])
    }

    pub(crate) fn get_admissions(&self) -> &[ClientAdmission] {
        &self.admissions
    }

    pub(crate) fn get_digest(&self) -> Digest {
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
