//! The records of a backup: all but the ratchets and the erasable keys.

use qpost_protocol::ClientId;
use qpost_protocol::codec::encode_record;
use redb::ReadableTable;
use serde::{Deserialize, Serialize};

use super::erasure::Erasable;
use super::key_file::KeyKind;
use super::{
    DRAFTS, DUE_REQUESTS, FRAGMENTS, INBOX, KEY_SLOTS, OUTBOX_TEXTS, RATCHETS, RECORD_VERSION, RESTORED_REQUEST_STATE,
    RawKey, Records, SINGLE_KEY, SLOT_COUNT, Store, Table, Transaction, decode_value,
};
use crate::error::{ClientError, Result};

const OMITTED_TABLES: [u8; 5] = [RESTORED_REQUEST_STATE.0, RATCHETS.0, DUE_REQUESTS.0, KEY_SLOTS.0, SLOT_COUNT.0];
const TEXT_TABLES: [u8; 4] = [DRAFTS.0, INBOX.0, OUTBOX_TEXTS.0, FRAGMENTS.0];

#[derive(Serialize, Deserialize)]
pub struct ExportedRecord {
    key: RawKey,
    /// The peer under whose text key the record is stored, if any.
    peer: Option<ClientId>,
    record: Vec<u8>,
}

impl<Raw: ReadableTable<RawKey, &'static [u8]>> Records<Raw> {
    pub fn export_records(&self) -> Result<Vec<ExportedRecord>> {
        let mut exported = Vec::new();
        for entry in self.raw.iter().map_err(ClientError::from_database)? {
            let (key, record) = entry.map_err(ClientError::from_database)?;
            let (key, record) = (key.value(), record.value());
            if TEXT_TABLES.contains(&key.0) {
                let erasable: Erasable<()> = decode_value(record)?;
                let (peer, record) = (Some(erasable.peer), self.decrypt_record(&erasable)?);
                exported.extend(record.map(|record| ExportedRecord { key, peer, record: record.to_vec() }));
            } else if !OMITTED_TABLES.contains(&key.0) {
                exported.push(ExportedRecord { key, peer: None, record: record.to_vec() });
            }
        }
        Ok(exported)
    }
}

impl Store {
    pub fn export_request_state(&self) -> Result<Option<ExportedRecord>> {
        let key = RESTORED_REQUEST_STATE.to_raw_key(SINGLE_KEY);
        let record = self.load_request_state()?.map(|state| encode_record(RECORD_VERSION, &state));
        Ok(record.map(|record| ExportedRecord { key, peer: None, record }))
    }
}

impl Transaction<'_> {
    pub fn import_records(&mut self, exported: Vec<ExportedRecord>) -> Result<()> {
        exported.into_iter().try_for_each(|ExportedRecord { key, peer, record }| {
            let Some(peer) = peer else { return self.insert_record(key, &record) };
            let erasable: Erasable<()> = self.encrypt_record(peer, KeyKind::Text, &record)?;
            self.insert(Table::new(key.0), (key.1, key.2, key.3), &erasable)
        })
    }
}
