//! The events and checks of the messages that a user withdraws, or that a restored client holds.

use std::collections::BTreeSet;

use super::invariants::Invariant;
use super::scenario::{Action, EVENT_ROUNDS, Fault, Profile, Scenario};
use super::simulation::Simulation;
use crate::DeletionOutcome;
use crate::store::tests::*;

impl Scenario {
    /// Returns a scenario whose clients are moved and never restored, so that all checks of the order apply to their held texts.
    pub fn generate_with_moves(seed: u64) -> Self {
        // The first two profiles have no restores.
        let mut scenario = Self::generate(seed / 2 * 8 + seed % 2);
        for (round, side) in (0..EVENT_ROUNDS).flat_map(|round| [(round, 0), (round, 1)]) {
            let mut rng = scenario.create_rng("moves", round, side);
            if rng.random_bool(0.03) {
                let release_round = (round + rng.random_range(0..12)).min(EVENT_ROUNDS);
                scenario.events.extend([(round, side, Action::MoveStore), (release_round, side, Action::Release)]);
            }
        }
        scenario.events.sort_by_key(|event| event.0);
        scenario
    }

    /// Adds releases after the restores, and deletions of single messages and blocks if the profile has cancellations.
    pub fn add_hold_events(mut self) -> Self {
        for (round, side, action) in self.events.clone() {
            if matches!(action, Action::Restore { .. } | Action::MoveStore) {
                let delay = [0, 0, 2, 12][self.create_rng("release", round, side).random_range(0..4)];
                self.events.push(((round + delay).min(EVENT_ROUNDS), side, Action::Release));
            }
        }
        if matches!(self.profile, Profile::Cancellations | Profile::Backups) {
            for (round, side) in (0..EVENT_ROUNDS).flat_map(|round| [(round, 0), (round, 1)]) {
                let mut rng = self.create_rng("withdrawals", round, side);
                if self.profile == Profile::Cancellations && rng.random_bool(0.01) {
                    let write = Action::Write { byte_count: 30 };
                    self.events.extend(
                        [write, write, Action::Fault(Fault::Unacknowledged(rng.random_range(1..6)))]
                            .map(|action| (round, side, action)),
                    );
                    self.events.push(((round + 1).min(EVENT_ROUNDS - 1), side, Action::DeleteMessage { age: 1 }));
                }
                for (probability, action) in
                    [(0.05, Action::DeleteMessage { age: rng.random_range(0..3) }), (0.004, Action::Block)]
                {
                    self.events.extend(rng.random_bool(probability).then_some((round, side, action)));
                }
            }
        }
        self.events.sort_by_key(|event| event.0);
        self
    }
}

impl Simulation<'_> {
    /// Records that `side` knows that it is restored.
    pub fn record_holds(&mut self, side: usize) {
        for (&index, sent) in self.logs[side].sent.iter_mut().filter(|(_, sent)| !sent.was_saved && !sent.is_deleted) {
            sent.is_held = true;
            self.texts[index].is_held = true;
            self.texts[index].vacated_ranks.insert(sent.rank);
        }
    }

    pub fn release_texts(&mut self, records: &mut Transaction, side: usize) -> Result<()> {
        for (index, sent) in self.logs[side].sent.clone() {
            let Some(held) = records.find_held_message(self.get_peer_id(side), sent.outbox_id)? else { continue };
            records.release_message(sent.outbox_id)?;
            if !held.is_caption_saved {
                let id = self.list_progress(records, side)?.pop().unwrap().id;
                self.record_message_id(side, index, id);
                self.texts[index].release_cell_counts.push(self.network.cells.len());
                self.logs[side].sent.entry(index).and_modify(|sent| sent.cell_indices.clear());
            }
        }
        for (&index, sent) in &mut self.logs[side].sent {
            (sent.is_held, self.texts[index].is_held) = (false, false);
        }
        Ok(())
    }

    pub fn delete_text(&mut self, records: &mut Transaction, side: usize, age: usize) -> Result<()> {
        let sent = &self.logs[side].sent;
        let unsaved = sent.iter().rev().filter(|(_, sent)| !sent.was_saved && !sent.is_deleted);
        let Some((&index, id)) = unsaved.map(|(index, sent)| (index, sent.outbox_id)).take(age + 1).last() else {
            return Ok(());
        };
        let is_named = sent.values().any(|other| other.rank > sent[&index].rank && other.was_saved);
        let delete =
            |records: &mut Transaction| records.delete_message(MessageReference::Outbox(id), &mut BTreeSet::new());
        let (old_messages, deleted_rank) = (self.list_progress(records, side)?, sent[&index].rank);
        let outcome = records.report_deletion(&[id], delete)?.messages[0].outcome;
        // A successor whose header is retracted gets exactly one further copy, because no recipient can show the old one.
        for message in self.list_progress(records, side)?.iter().filter(|message| message.first_round.is_none()) {
            if old_messages.iter().any(|old| old.id == message.id && old.first_round.is_some()) {
                let sent = self.logs[side].sent.get_mut(&self.text_indices[&(side, message.id)]).unwrap();
                sent.unanswered_count = sent.unanswered_count.saturating_sub(1);
                sent.first_counted_cell = self.network.cells.len();
                let is_unsaved_successor = !sent.was_saved && sent.rank > deleted_rank;
                self.check_invariant(Invariant::NoNeedlessResend, is_unsaved_successor);
            }
        }
        self.record_withdrawn_file(index);
        if self.list_progress(records, side)?.iter().any(|message| self.text_indices[&(side, message.id)] == index) {
            self.check_invariant(Invariant::WithdrawnTextIsNotSent, is_named);
            self.check_invariant(
                Invariant::TrueCancellation,
                matches!(outcome, DeletionOutcome::Sent | DeletionOutcome::FileStopped),
            );
            self.logs[side].sent.entry(index).and_modify(|sent| sent.is_deleted = true);
        } else {
            self.record_cancellation(side, id, outcome != DeletionOutcome::Cancelled);
        }
        Ok(())
    }

    /// A block erases the deleted messages, so this does nothing if the client still sends one.
    pub fn block_peer(&mut self, records: &mut Transaction, side: usize) -> Result<()> {
        let contact = self.parties[1 - side].contact.clone();
        if self.list_progress(records, side)?.iter().any(|message| message.outbox_id.is_none())
            || self.texts.iter().any(|text| text.file.is_some())
        {
            return Ok(());
        }
        records.set_blocked(&contact, true)?;
        for result in records.cancel_unsent_messages(
            &self.parties[side].client.open_directory()?,
            contact.id,
            &mut BTreeSet::new(),
        )? {
            result.outbox_ids.into_iter().for_each(|id| self.record_cancellation(side, id, result.may_arrive));
        }
        // Only a saved successor keeps a message.
        let has_unsaved_end =
            self.logs[side].sent.values().next_back().is_some_and(|sent| !sent.was_saved && !sent.is_deleted);
        self.check_invariant(Invariant::WithdrawnTextIsNotSent, !has_unsaved_end);
        records.set_blocked(&contact, false)
    }
}
