//! Tests of whole stores that exchange frames directly.

mod acceptance;
mod backlog;
mod backup_keys;
mod commands;
mod copies;
mod deleted_messages;
mod deletion_report;
mod disk_faults;
mod erasure;
mod file_transfers;
mod files;
mod group_conversion;
mod groups;
mod held_messages;
mod inbox_listing;
mod integrity;
mod locked_device;
mod migration;
mod missed_settings;
mod model;
mod outbox;
mod ratchets;
mod resends;
mod restores;
mod scale;
mod sessions;
mod setting_notices;
mod timers;
mod v1_conversations;

use std::sync::Arc;

use futures::executor::block_on;
use qpost_fixtures::create_random_text;
use qpost_messaging::envelope::MessageSecret;
use qpost_messaging::messages::CompressedContent;
use qpost_messaging::{Arrival, CellOutcome, Watermark};
use qpost_protocol::SubmissionId;
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::contact::Contact;
use qpost_protocol::keys::Secret;
use qpost_runtime::{Clock, Entropy, Environment, MemoryDisk, Rng};
use qpost_store::{DATABASE_FILE, KEY_FILE};
use rand::{RngExt, SeedableRng};

use super::*;
use crate::error::{ClientError, Result};
use crate::testing::create_client;
use crate::{Client, MessageState, enable_mirrors};

const DELIVERED: CellOutcome = CellOutcome::Delivered { row_count: 1 };

/// A client without a network.
struct Party {
    disk: MemoryDisk,
    client: Client,
    secret: MessageSecret,
    contact: Contact,
}

/// An encoded frame, and its round, which also serves as its row.
type Cell = (Round, Vec<u8>);

fn create_environment(disk: &MemoryDisk, seed: u64) -> Environment {
    Environment { entropy: Entropy::from_seed(seed), ..Environment::from_disk(Arc::new(disk.clone())) }
}

impl Party {
    fn create(index: usize) -> Self {
        let disk = MemoryDisk::new();
        create_client(&create_environment(&disk, index as u64), index);
        Self::open(disk, 100 + index as u64)
    }

    fn open(disk: MemoryDisk, seed: u64) -> Self {
        Self::from_client(Client::open(create_environment(&disk, seed), Arc::new(())).unwrap(), disk)
    }

    fn from_client(client: Client, disk: MemoryDisk) -> Self {
        let secret = crate::creation::derive_message_secret(&client.identity);
        let name = client.identity.admission.grant.value.name.clone();
        let contact = Contact { id: secret.get_id(), name, message_key: secret.get_public_key() };
        Self { disk, client, secret, contact }
    }

    fn update<T>(&self, function: impl FnOnce(&mut Transaction) -> Result<T>) -> T {
        self.client.store.update(function).unwrap()
    }

    fn queue_message(&self, to: &Party, text: &str) {
        self.update(|records| {
            records.unix_millis = 0;
            records.queue_message(to.contact.clone(), text.to_owned(), &CompressedContent::from_text(text))
        });
    }

    fn accept_contact(&self, peer: &Party) {
        let approval = crate::KeyApproval { fingerprint: String::new(), is_verified: false };
        self.update(|records| records.record_approval(&peer.contact, &approval));
    }

    fn delete_conversation(&self, peer: &Party) {
        self.update(|records| records.delete_conversation(peer.contact.id, u64::MAX));
    }

    /// Applies a reading of the mailbox, and returns whether the client still has a backup secret.
    fn has_secret_after_reading(&self, lowest_pending_row: Option<u64>) -> bool {
        let watermark = Watermark { round: 5, retention_rounds: 1000, lowest_pending_row, lowest_scheduled_row: None };
        self.update(|records| records.expire_backup_secret(watermark).and_then(|()| records.has_backup_secret()))
    }

    fn erase_backup_secret(&self) {
        run_call(self.client.erase_backup_secret());
    }

    fn reveal_messages(&self, peer: &Party) {
        run_call(self.client.reveal_messages(peer.contact.id));
    }

    /// Releases the held messages, and returns their number.
    fn release_messages(&self) -> usize {
        let held = run_call(self.client.list_outbox()).into_iter().filter(|message| message.delivery.needs_release);
        held.map(|message| self.update(|records| records.release_message(message.id))).count()
    }

    fn list_states(&self) -> Vec<MessageState> {
        run_call(self.client.list_outbox()).iter().map(|message| message.state).collect()
    }

    fn apply_retention(&self, last_expired_round: Round) {
        self.update(|records| {
            records.apply_timeouts(&self.client.identity, &self.client.rounds.files, last_expired_round, 0)
        });
    }

    /// Every round is a slot of one contact.
    fn submit_cell(&self, round: Round, result: CellOutcome) -> Option<Cell> {
        let directory = self.client.open_directory().unwrap();
        self.update(|records| {
            let owners = records.load_slot_owners()?;
            let slot_owner = owners.get(round as usize % owners.len().max(1)).copied();
            let submission = SubmissionId { round, client: self.contact.id };
            let Some((_, frame, submitted_payload)) =
                records.take_frame(&self.secret, &directory, submission, slot_owner)?
            else {
                return Ok(None);
            };
            records.record_outcome(submission, &submitted_payload, result)?;
            Ok(Some((round, encode(&frame))))
        })
    }

    fn send_message(&self, to: &Party, text: &str, round: Round) -> Cell {
        self.queue_message(to, text);
        self.submit_cell(round, DELIVERED).unwrap()
    }

    fn receive_cell(&self, from: &Party, cell: &Cell, lowest_pending_row: Option<u64>) {
        let watermark = Watermark {
            round: cell.0,
            retention_rounds: 100_000,
            lowest_pending_row,
            lowest_scheduled_row: lowest_pending_row,
        };
        self.update(|records| {
            let arrival = Arrival { round: cell.0, row: cell.0 };
            records.record_frame(&self.secret, &from.contact, decode(&cell.1).unwrap(), arrival)?;
            records.decrypt_cells(&self.secret, watermark)?;
            records.read_messages(&self.secret, watermark, |_| Ok(false))
        });
    }

    fn list_texts(&self) -> Vec<String> {
        let inbox = self.client.store.read(|records| records.list_erasable(INBOX, ALL_KEYS)).unwrap();
        inbox.into_iter().map(|message| message.text).collect()
    }

    fn is_everything_read(&self) -> bool {
        let outbox = self.update(|records| records.list_values(OUTBOX, ALL_KEYS, usize::MAX));
        outbox.iter().all(|message| message.state == MessageState::Read)
    }
}

/// Delivers every cell of `rounds` in both directions, and returns their number.
fn exchange_cells(first: &Party, second: &Party, rounds: std::ops::Range<Round>) -> usize {
    let mut cell_count = 0;
    for round in rounds {
        let cells = [first, second].map(|party| party.submit_cell(round, DELIVERED));
        for (cell, (from, to)) in cells.iter().zip([(first, second), (second, first)]) {
            cell.iter().for_each(|cell| to.receive_cell(from, cell, None));
        }
        cell_count += cells.iter().flatten().count();
    }
    cell_count
}

/// Runs an asynchronous method of [`Client`].
fn run_call<T>(future: impl Future<Output = Result<T>>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let _guard = runtime.enter();
    block_on(future).unwrap()
}
