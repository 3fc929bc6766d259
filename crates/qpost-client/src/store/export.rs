//! The records of a backup: all but the erasable keys. Ratchets become snapshots and backup ratchets, which only decrypt.

use std::collections::BTreeMap;

use qpost_messaging::conversation::{Ratchet, push_bounded};
use qpost_protocol::ClientId;
use qpost_protocol::codec::encode_record;
use qpost_rounds::RequestFile;
use qpost_store::{Erasable, KeyKind, LOCAL_TABLES, RawKey, StoreError, decode_value, encode_value};
use serde::{Deserialize, Serialize};

use super::backup_keys::CONTACT_KEYS;
use super::backup_ratchets::BACKUP_RATCHETS;
use super::page_sessions::PAGE_SESSIONS;
use super::ratchets::{
    ANNOUNCEMENTS, FAILED_SESSIONS, MAX_RATCHET_SNAPSHOTS, RATCHET_SNAPSHOTS, RESTORED_RATCHETS, SENT_FRAMES,
};
use super::restores::{BACKUP_SECRET, FILE_IDENTITY, PARTIAL_SECRET, Restore};
use super::sealed_messages::{CIPHERTEXT_VERSION, CIPHERTEXTS, ENCAPSULATED_KEYS};
use super::texts::TEXT_TABLES;
use super::timeline::MessageReference;
use super::v1_conversations::{V1_EPHEMERAL_KEYS, V1_SEALED_TEXTS};
use super::{
    DUE_REQUESTS, INBOX, OUTBOX_TEXTS, RATCHETS, RESTORED_REQUEST_STATE, Readable, Records, Store, Table, Transaction,
};
use crate::error::Result;

const OMITTED_TABLES: &[u8] = &[
    RESTORED_REQUEST_STATE.0,
    RATCHETS.0,
    DUE_REQUESTS.0,
    SENT_FRAMES.0,
    RESTORED_RATCHETS.0,
    CIPHERTEXTS.0,
    ENCAPSULATED_KEYS.0,
    V1_SEALED_TEXTS.0,
    V1_EPHEMERAL_KEYS.0,
    RATCHET_SNAPSHOTS.0,
    BACKUP_RATCHETS.0,
    PAGE_SESSIONS.0,
    ANNOUNCEMENTS.0,
    BACKUP_SECRET.0,
    PARTIAL_SECRET.0,
    CONTACT_KEYS.0,
    FILE_IDENTITY.0,
];

#[derive(Serialize, Deserialize)]
pub struct ExportedRecord {
    key: RawKey,
    /// The peer under whose text key the record is stored, if any.
    peer: Option<ClientId>,
    record: Vec<u8>,
}

/// Returns all ratchets of `records`, by peer.
pub fn extract_ratchets(records: Vec<ExportedRecord>) -> Result<BTreeMap<ClientId, Vec<Ratchet>>> {
    let mut ratchets = BTreeMap::<_, Vec<_>>::new();
    for ExportedRecord { key, peer, record } in records {
        let record = zeroize::Zeroizing::new(record);
        if let Some(peer) = peer.filter(|_| [RATCHET_SNAPSHOTS.0, BACKUP_RATCHETS.0].contains(&key.0)) {
            ratchets.entry(peer).or_default().extend(decode_value::<Vec<Ratchet>>(&record)?);
        }
    }
    Ok(ratchets)
}

impl<Raw: Readable> Records<Raw> {
    pub fn export_records(&self) -> Result<Vec<ExportedRecord>> {
        let mut exported = Vec::new();
        for entry in self.tables.iter_records()? {
            let (key, record) = entry?;
            if TEXT_TABLES.contains(&key.0) {
                let erasable: Erasable<()> = decode_value(&record)?;
                let record = self.tables.decrypt_record(&erasable)?.ok_or(StoreError::MismatchedKeyFile)?;
                exported.push(ExportedRecord { key, peer: Some(erasable.peer), record: record.to_vec() });
            } else if !OMITTED_TABLES.contains(&key.0) && !LOCAL_TABLES.contains(&key.0) {
                exported.push(ExportedRecord { key, peer: None, record });
            }
        }
        for (peer, id) in self.list_disappeared_ids()? {
            let key = (peer.0.into(), id.0, 0);
            if let Some((ciphertext, encapsulated_key)) =
                self.get(CIPHERTEXTS, key)?.zip(self.get_unless_damaged(ENCAPSULATED_KEYS, key)?)
            {
                let record = encode_record(CIPHERTEXT_VERSION, &ciphertext);
                exported.push(ExportedRecord { key: CIPHERTEXTS.to_raw_key(key), peer: None, record });
                let record = encode_value(&encapsulated_key);
                exported.push(ExportedRecord { key: ENCAPSULATED_KEYS.to_raw_key(key), peer: Some(peer), record });
            }
        }
        for peer in self.list_known_contacts()? {
            let (ratchet, key) = (self.load_ratchet(peer)?, FAILED_SESSIONS.to_raw_key((peer.0.into(), 0, 0)));
            let record = encode_value(&(peer, ratchet.get_failed_ids()));
            exported.extend(ratchet.has_request().then_some(ExportedRecord { key, peer: None, record }));
            // A ratchet without a session matters only for its request.
            let restored_ratchet = self.get_unless_damaged(RESTORED_RATCHETS, (peer.0.into(), 0, 0))?;
            let current_state =
                Some(ratchet).filter(|state| state.has_session() || state.has_request()).or(restored_ratchet);
            for (table, mut ratchets) in
                [(RATCHET_SNAPSHOTS, self.load_snapshots(peer)?), (BACKUP_RATCHETS, self.load_backup_ratchets(peer)?)]
            {
                current_state
                    .iter()
                    .for_each(|state| push_bounded(&mut ratchets, state.clone(), MAX_RATCHET_SNAPSHOTS));
                let (key, record) = (table.to_raw_key((peer.0.into(), 0, 0)), encode_value(&ratchets));
                exported.extend((!ratchets.is_empty()).then_some(ExportedRecord { key, peer: Some(peer), record }));
            }
        }
        Ok(exported)
    }
}

impl Store {
    pub fn export_request_state(&self, request_file: &RequestFile) -> Result<Option<ExportedRecord>> {
        let key = RESTORED_REQUEST_STATE.to_raw_key(super::REQUEST_STATE_KEY);
        let record = self.load_request_state(request_file)?.map(|state| encode_value(&state));
        Ok(record.map(|record| ExportedRecord { key, peer: None, record }))
    }
}

impl Transaction<'_> {
    pub fn import_records(&mut self, exported: Vec<ExportedRecord>) -> Result<()> {
        exported.into_iter().try_for_each(|ExportedRecord { key, peer, record }| {
            let Some(peer) = peer else { return Ok(self.tables.insert_record(key, &record)?) };
            let erasable: Erasable<()> = self.tables.encrypt_record(peer, KeyKind::Text, &record)?;
            self.insert(Table::new(key.0), (key.1, key.2, key.3), &erasable)
        })?;
        self.migrate_conversations()?;
        self.import_backup_ratchets()?;
        self.restore_requests()?;
        self.record_restore(Restore::default())
    }

    /// Deletes the conversations whose messages were imported without their texts, and returns the contacts' names.
    /// Up to release 0.2.0, a backup omitted all texts of a conversation in which a message was being cancelled.
    pub fn delete_conversations_without_texts(&mut self) -> Result<Vec<String>> {
        let mut names = Vec::new();
        for peer in self.list_known_contacts()? {
            let is_complete = match self.list_last_entries(peer, 0..u64::MAX, 1)?.pop().map(|entry| entry.reference) {
                Some(MessageReference::Inbox(index)) => self.get(INBOX, (index, 0, 0))?.is_some(),
                Some(MessageReference::Outbox(id)) => self.get(OUTBOX_TEXTS, (id, 0, 0))?.is_some(),
                None => true,
            };
            if !is_complete {
                self.delete_conversation(peer, u64::MAX)?;
                names.push(self.get_peer(peer)?.contact.name);
            }
        }
        Ok(names)
    }
}
