//! The events and checks of files.

use std::collections::BTreeSet;

use qpost_messaging::messages::files::EncryptedFile;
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
    /// Whether it has been complete, or its recipient has deleted its caption.
    was_closed: bool,
}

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
}

impl Simulation<'_> {
    /// The file's name is the index of its caption.
    pub fn write_file(&mut self, records: &mut Transaction, side: usize, byte_count: usize) -> Result<()> {
        let (index, rng) = (self.texts.len(), &mut self.scenario.create_rng("file key", self.round, side));
        let content = create_random_bytes(index as u64, byte_count);
        self.write_text(records, side, 30, EncryptedFile::encrypt_content(&index.to_string(), &content, rng).as_ref())?;
        self.texts[index].file = Some(SentFile { content, was_closed: false });
        Ok(())
    }

    pub fn cancel_file(&mut self, records: &mut Transaction, side: usize) -> Result<()> {
        for sent in self.logs[side].sent.values_mut().rev().filter(|sent| !sent.is_deleted) {
            let states = records.find_file_states(sent.outbox_id)?;
            if states.is_some_and(|states| !states.caption.is_unsent() && states.chunks.is_unsent()) {
                // The caption is treated like a deleted text.
                sent.is_deleted = true;
                return records.cancel_messages(sent.outbox_id, false).map(drop);
            }
        }
        Ok(())
    }

    pub fn record_deleted_files(&mut self, side: usize) {
        for shown in &self.logs[side].shown {
            self.texts[shown.index].file.iter_mut().for_each(|file| file.was_closed = true);
        }
    }

    pub fn check_file_event(&mut self, side: usize, event: Event) {
        match event {
            Event::FileRead { name, content, .. } => {
                let index: usize = name.parse().unwrap();
                let file = self.texts[index].file.as_mut().unwrap();
                file.was_closed = true;
                let is_authentic = file.content == *content && self.logs[side].complete_files.insert(index);
                self.check_invariant(Invariant::AuthenticFile, is_authentic);
            }
            Event::FileProgressed { id, state } => {
                let index = self.logs[side].find_sent_text(id);
                self.print_trace(side, format_args!("reports file {index} as {state}"));
                let is_true = match state {
                    MessageState::Read => self.texts[index].file.as_ref().unwrap().was_closed,
                    MessageState::Expired => self.is_restored[1 - side],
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
