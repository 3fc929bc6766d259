//! The events and checks of files.

use std::collections::BTreeSet;

use qpost_messaging::messages::files::{EncryptedFile, FileProgress, MAX_FILE_BYTES};
use rand::seq::IndexedRandom;

use super::invariants::Invariant;
use super::scenario::{Action, EVENT_ROUNDS, Profile, Scenario};
use super::simulation::Simulation;
use crate::Event;
use crate::store::file_transfers::FILE_CHUNKS;
use crate::store::tests::file_transfers::create_random_bytes;
use crate::store::tests::*;

/// What has happened to one file in any copy of its clients.
pub struct SentFile {
    content: Vec<u8>,
    was_complete: bool,
    /// Whether its recipient has deleted its caption while it was incomplete.
    was_deleted: bool,
    chunk_count: usize,
    /// Whether its sender has cancelled it alone, or has deleted it.
    is_withdrawn: bool,
    /// The number of rows at the first restore of its sender after its writing.
    restore_row_count: Option<usize>,
}

/// The chunks of 1 MiB.
const MAX_UNCONFIRMED_CHUNKS: usize = 292;

impl Scenario {
    /// Returns the scenario of [`Self::generate`], with files added.
    pub fn generate_with_files(seed: u64) -> Self {
        let mut scenario = Self::generate(seed);
        let sender_count = if scenario.profile == Profile::SilentRecipient { 1 } else { 2 };
        let has_cancellations = !matches!(scenario.profile, Profile::NetworkFaults | Profile::SlowClock);
        for (round, side) in (0..EVENT_ROUNDS).flat_map(|round| (0..sender_count).map(move |side| (round, side))) {
            let rng = &mut scenario.create_rng("file events", round, side);
            let write = Action::WriteFile { byte_count: *[0, 100, 3584, 3585, 15_000, 30_000].choose(rng).unwrap() };
            for (probability, action) in
                [(0.04, write), (if has_cancellations { 0.03 } else { 0.0 }, Action::CancelFile)]
            {
                scenario.events.extend(rng.random_bool(probability).then_some((round, side, action)));
            }
        }
        scenario.events.sort_by_key(|event| event.0);
        scenario
    }

    /// Returns a scenario in which an absent recipient is sent over 1 MiB.
    pub fn generate_with_long_files(seed: u64) -> Self {
        let mut scenario = Self { seed, profile: Profile::NoTimeouts, mailbox_counts: [2; 2], events: Vec::new() };
        let rng = &mut scenario.create_rng("long files", 0, 0);
        scenario.events.push((0, 1, Action::GoOffline { round_count: EVENT_ROUNDS }));
        for byte_count in [rng.random_range(270_000..350_000), rng.random_range(270_000..350_000), MAX_FILE_BYTES] {
            scenario.events.push((0, 0, Action::WriteFile { byte_count }));
        }
        scenario
    }
}

impl Simulation<'_> {
    /// The file's name is the index of its caption.
    pub fn write_file(&mut self, records: &mut Transaction, side: usize, byte_count: usize) -> Result<()> {
        let (index, rng) = (self.texts.len(), &mut self.scenario.create_rng("file key", self.round, side));
        let content = create_random_bytes(index as u64, byte_count);
        let file = EncryptedFile::encrypt_content(&index.to_string(), &content, rng).unwrap();
        self.write_text(records, side, 30, Some(&file))?;
        let chunk_count = file.manifest.chunk_count.into();
        self.texts[index].file = Some(SentFile {
            content,
            was_complete: false,
            was_deleted: false,
            chunk_count,
            is_withdrawn: false,
            restore_row_count: None,
        });
        Ok(())
    }

    pub fn cancel_file(&mut self, records: &mut Transaction, side: usize) -> Result<()> {
        for (&index, sent) in self.logs[side].sent.iter_mut().rev().filter(|(_, sent)| !sent.is_deleted) {
            let states = records.find_file_states(sent.outbox_id)?;
            if states.is_some_and(|states| !states.caption.is_unsent() && states.chunks.is_unsent()) {
                // The caption is treated like a deleted text.
                sent.is_deleted = true;
                self.texts[index].file.iter_mut().for_each(|file| file.is_withdrawn = true);
                return records.cancel_messages(sent.outbox_id, false).map(drop);
            }
        }
        Ok(())
    }

    pub fn record_deleted_files(&mut self, side: usize) {
        for shown in self.logs[side].shown.iter().filter(|shown| !self.logs[side].complete_files.contains(&shown.index))
        {
            self.texts[shown.index].file.iter_mut().for_each(|file| file.was_deleted = true);
        }
        Vec::from_iter(self.logs[side].sent.keys().copied())
            .into_iter()
            .for_each(|index| self.record_withdrawn_file(index));
    }

    pub fn record_withdrawn_file(&mut self, index: usize) {
        self.texts[index].file.iter_mut().for_each(|file| file.is_withdrawn = true);
    }

    /// Records the restore of `side`, which must ask for the state of its files before any timeout.
    pub fn record_file_restore(&mut self, side: usize) {
        for file in self.texts.iter_mut().filter(|text| text.sender == side).filter_map(|text| text.file.as_mut()) {
            file.restore_row_count.get_or_insert(self.network.rows.len());
        }
        if self.texts.iter().any(|text| text.file.is_some()) && !self.backup_logs[side].is_rolled_back {
            let peer = self.parties[side].update(|records| records.find_peer(self.get_peer_id(side)));
            let files = peer.map(|peer| peer.conversation.files.outgoing).unwrap_or_default();
            self.check_invariant(Invariant::PromptResend, files.is_empty() || files.has_queued_item());
        }
    }

    /// Checks the files of `side` in both directions.
    pub fn check_transfers(&self, records: &Transaction, side: usize) -> Result<()> {
        let has_files = self.texts.iter().any(|text| text.file.is_some());
        let peer = if has_files { records.find_peer(self.get_peer_id(side))? } else { None };
        let Some(files) = peer.map(|peer| peer.conversation.files) else { return Ok(()) };
        let count_started_chunks = |progress: FileProgress| {
            let chunk_count = self.texts[self.text_indices[&(side, progress.id)]].file.as_ref().unwrap().chunk_count;
            if progress.queued_chunk_count < chunk_count { chunk_count } else { 0 }
        };
        let started_count: usize = files.outgoing.list_progress().into_iter().map(count_started_chunks).sum();
        self.check_invariant(Invariant::BoundedFiles, started_count <= MAX_UNCONFIRMED_CHUNKS);
        let first_pending_row = self.logs[side].pending_rows.first().copied().unwrap_or(usize::MAX);
        for (&(sender, id), &index) in &self.text_indices {
            let text = &self.texts[index];
            let Some(file) = text.file.as_ref().filter(|_| sender != side) else { continue };
            let has_reason = text.is_cancelled
                || file.is_withdrawn
                || self.is_restored[side]
                || file.restore_row_count.is_some_and(|row_count| row_count <= first_pending_row);
            self.check_invariant(Invariant::TrueFileState, has_reason || !files.incoming.get_progress(id).is_cancelled);
        }
        Ok(())
    }

    /// Checks a client that has read a cell of its idle peer.
    pub fn check_incomplete_files(&self, side: usize) {
        let inbox = self.parties[side].client.store.read(|records| records.list_inbox(0)).unwrap();
        let is_arriving = inbox.iter().filter_map(|message| message.file.as_ref()).any(|file| file.is_arriving());
        self.check_invariant(Invariant::TrueFileState, !is_arriving);
    }

    pub fn check_file_event(&mut self, side: usize, event: Event) {
        match event {
            Event::FileRead { name, content, .. } => {
                let index: usize = name.parse().unwrap();
                let file = self.texts[index].file.as_mut().unwrap();
                file.was_complete = true;
                let is_authentic = file.content == *content && self.logs[side].complete_files.insert(index);
                self.check_invariant(Invariant::AuthenticFile, is_authentic);
            }
            Event::FileProgressed { id, state } => {
                let index = self.logs[side].find_sent_text(id);
                self.print_trace(side, format_args!("reports file {index} as {state}"));
                let is_true = match state {
                    MessageState::Read => self.texts[index].file.as_ref().unwrap().was_complete,
                    MessageState::Expired => {
                        self.is_restored[1 - side] || self.texts[index].file.as_ref().unwrap().was_deleted
                    }
                    _ => true,
                };
                self.check_invariant(Invariant::TrueFileReceipt, is_true);
            }
            _ => {}
        }
    }

    pub fn is_sending_files(&self, side: usize) -> bool {
        let peer = self.parties[side].client.store.read(|records| records.find_peer(self.get_peer_id(side))).unwrap();
        peer.is_some_and(|peer| !peer.conversation.files.outgoing.is_empty())
    }

    /// Checks an idle client.
    pub fn check_leftover_chunks(&self, side: usize) {
        let count_chunks = |records: &Records<_>| {
            let partial_count = records
                .find_peer(self.get_peer_id(side))?
                .map_or(0, |peer| peer.conversation.files.incoming.count_chunks());
            let outbox_ids = records.list_values(OUTBOX, ALL_KEYS, usize::MAX)?.into_iter().map(|record| record.id);
            let inbox_indices = BTreeSet::from_iter(records.list_inbox(0)?.into_iter().map(|message| message.index));
            let mut complete_count = 0;
            for reference in
                outbox_ids.map(MessageReference::Outbox).chain(inbox_indices.into_iter().map(MessageReference::Inbox))
            {
                complete_count += records
                    .find_file_status(reference)?
                    .filter(|file| file.is_complete)
                    .map_or(0, |file| file.part_count);
            }
            Ok((records.list_values(FILE_CHUNKS, ALL_KEYS, usize::MAX)?.len(), partial_count + complete_count))
        };
        let (stored_count, expected_count) = self.parties[side].client.store.read(count_chunks).unwrap();
        self.check_invariant(Invariant::NoLeftoverChunk, stored_count == expected_count);
    }
}
