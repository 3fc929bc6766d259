//! The saved messages that the user has deleted before their receipt. Each is resent as a [`SealedText`].
//!
//! The floor can pass them, and the recipient then does not wait for them. The sender keeps the order instead: it submits no
//! later message until such a resend is delivered.

use std::collections::BTreeSet;

use qpost_protocol::Round;
use serde::{Deserialize, Serialize};

use super::{CellResult, FragmentIndex, Message, Outgoing, Stage, get_fragment_range};
use crate::conversation::sealed_text::EPHEMERAL_KEY_BYTES;
use crate::conversation::{
    CELL_CAPACITY_BYTES, FRAGMENT_OVERHEAD_BYTES, Fragment, Receipt, ResendTimeouts, SealedText,
};

/// Only the `messages` of its [`Outgoing`] are used. They keep their outbox identifiers, which name their texts, or are tombstones.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct SealedMessages(Outgoing);

impl SealedMessages {
    /// Copies message `outbox_id` of `outgoing` if it is saved and not suspended, and returns whether it has. With
    /// `was_saved`, it counts as saved during its resend.
    pub fn add_message(&mut self, outgoing: &Outgoing, outbox_id: u64, was_saved: bool) -> bool {
        let message = outgoing.messages.values().rfind(|message| message.outbox_id == outbox_id);
        let message = message
            .filter(|message| (was_saved || message.get_stage() >= Some(Stage::Saved)) && !message.is_suspended());
        message.map(|message| self.0.messages.insert(message.header.sequence, message.clone())).is_some()
    }

    /// Copies the tombstones of `outgoing` that precede a sealed message, so that they are resent with it. The recipient would
    /// otherwise report their messages as missing.
    pub fn add_tombstones(&mut self, outgoing: &Outgoing) {
        let end_sequence = self.0.messages.last_key_value().map_or(0, |(&sequence, _)| sequence);
        for (&sequence, message) in outgoing.messages.range(..end_sequence) {
            if message.is_tombstone() && !message.is_suspended() {
                self.0.messages.entry(sequence).or_insert_with(|| message.clone());
            }
        }
    }

    /// Returns whether a message has no receipt.
    pub fn has_messages(&self) -> bool {
        self.0.has_messages()
    }

    /// Iterates over the outbox identifiers of the texts.
    pub fn iter_outbox_ids(&self) -> impl Iterator<Item = u64> {
        self.0.messages.values().filter(|message| !message.is_tombstone()).map(|message| message.outbox_id)
    }

    fn find_first_queued(&self) -> Option<&Message> {
        self.0.messages.values().find(|message| message.cells.contains(&None))
    }

    /// Returns the outbox identifier of the first message that has a queued fragment.
    pub fn find_queued_message(&self) -> Option<u64> {
        self.find_first_queued().map(|message| message.outbox_id)
    }

    /// Iterates over the undelivered messages, without those whose submission from before the deletion is still in `outgoing`.
    fn iter_resends<'a>(&'a self, outgoing: &'a Outgoing) -> impl Iterator<Item = &'a Message> {
        self.0.messages.values().filter(|message| {
            let erased = outgoing.messages.get(&message.header.sequence);
            message.get_stage() < Some(Stage::Delivered)
                && erased.is_none_or(|erased| {
                    erased.cells.contains(&None) || erased.is_floor_update() || erased.cells != message.cells
                })
        })
    }

    /// Returns the sequence number from which the messages of `outgoing` wait for a resend.
    pub fn find_blocked_sequence(&self, outgoing: &Outgoing) -> u64 {
        self.iter_resends(outgoing).next().map_or(u64::MAX, |message| message.header.sequence)
    }

    /// Returns the highest sequence number that may be resent: that of the first resend with a cell whose outcome is unknown.
    fn find_max_sequence(&self, outgoing: &Outgoing) -> u64 {
        let has_pending_cell =
            |message: &&Message| message.cells.iter().flatten().any(|cell| cell.0 < Stage::Delivered);
        self.iter_resends(outgoing).find(has_pending_cell).map_or(u64::MAX, |message| message.header.sequence)
    }

    /// Returns whether a fragment may be submitted, and none of `outgoing` precedes it.
    pub fn is_next(&self, outgoing: &Outgoing) -> bool {
        let max_sequence = self.find_max_sequence(outgoing).min(outgoing.find_queued_sequence());
        self.find_first_queued().is_some_and(|message| message.header.sequence <= max_sequence)
    }

    /// Returns the floor of `outgoing`. A resend holds it only if its floor update is queued, which raises it afterwards.
    /// One without a successor is never sent, so its resend does not hold the floor of the cell whose `fragments` complete it.
    pub fn get_floor(&self, outgoing: &Outgoing, fragments: &[Fragment]) -> u64 {
        let floor = outgoing.get_floor();
        // A tombstone is not sent while only replacements follow it, so no sealed message may wait for it.
        let is_passed = floor >= outgoing.find_end_sequence()
            && outgoing.is_queued((floor, 0))
            && self.0.messages.keys().any(|&sequence| sequence > floor);
        let floor = if is_passed { outgoing.next_sequence } else { floor };
        let end_sequence = outgoing.find_end_sequence();
        let is_completed = |message: &Message| {
            let is_included = |index| {
                fragments
                    .iter()
                    .any(|fragment| fragment.header.id == message.header.id && fragment.get_index() == index)
            };
            (0..)
                .zip(&message.cells)
                .all(|(index, cell)| matches!(cell, Some((Stage::Delivered, _))) || is_included(index))
        };
        let resends = self
            .iter_resends(outgoing)
            .filter(|message| message.header.sequence < end_sequence || !is_completed(message));
        let sequences = resends.map(|message| message.header.sequence);
        sequences.filter(|&sequence| outgoing.is_queued((sequence, 0))).fold(floor, u64::min)
    }

    /// Returns the number of erased messages that are being resent, or for whose outcome a successor in `outgoing` waits.
    /// Tombstones count only if `includes_tombstones`.
    pub fn count_unresolved_erasures(&self, outgoing: &Outgoing, includes_tombstones: bool) -> u64 {
        let messages = self.iter_resends(outgoing).chain(outgoing.iter_unresolved_erasures());
        let messages = messages.filter(|message| includes_tombstones || !message.is_tombstone());
        BTreeSet::from_iter(messages.map(|message| message.header.sequence)).len() as u64
    }

    /// Returns the cells of the rounds that the queued fragments take. Later messages wait for the outcome of a resend, so each
    /// round counts with all `cells_per_round`. `get_byte_count` takes an outbox identifier.
    pub fn count_queued_cells<E>(
        &self,
        cells_per_round: u64,
        get_byte_count: impl Fn(u64) -> Result<usize, E>,
    ) -> Result<u64, E> {
        let (mut cell_count, mut free_bytes) = (0, 0);
        for message in self.0.messages.values().filter(|message| message.cells.contains(&None)) {
            let byte_count = get_byte_count(message.outbox_id)?;
            let indices = (0..message.cells.len()).filter(|&index| message.cells[index].is_none());
            let get_size =
                |index| get_fragment_range(byte_count, index).len() + EPHEMERAL_KEY_BYTES + FRAGMENT_OVERHEAD_BYTES;
            let sizes = Vec::from_iter(indices.map(get_size));
            free_bytes = match sizes[..] {
                [size] if size <= free_bytes => free_bytes - size,
                _ => {
                    let count = sizes.len() as u64;
                    cell_count += count.next_multiple_of(cells_per_round);
                    // The last fragment can share its cell only if the others are confirmed.
                    let last_size = sizes.last().filter(|_| (count - 1).is_multiple_of(cells_per_round));
                    last_size.map_or(0, |size| CELL_CAPACITY_BYTES + EPHEMERAL_KEY_BYTES - size)
                }
            };
        }
        Ok(cell_count)
    }

    /// Returns whether `fragment` waits to be submitted.
    pub fn is_queued(&self, fragment: FragmentIndex) -> bool {
        self.0.is_queued(fragment)
    }

    /// Returns as many of the first queued fragments as fit into one cell, and marks them as submitted in `round`.
    /// Removes each message for whose outbox identifier `read_text` returns `None`.
    pub fn take_fragments<E>(
        &mut self,
        outgoing: &Outgoing,
        round: Round,
        read_text: impl Fn(u64) -> Result<Option<SealedText>, E>,
    ) -> Result<Vec<Fragment>, E> {
        // A full fragment fits with its key, in place of the receipts.
        let (mut fragments, mut free_bytes) = (Vec::new(), CELL_CAPACITY_BYTES + EPHEMERAL_KEY_BYTES);
        let max_sequence = self.find_max_sequence(outgoing);
        while let Some((&sequence, message)) =
            self.0.messages.range_mut(..=max_sequence).find(|(_, message)| message.cells.contains(&None))
        {
            if message.is_tombstone() {
                // It counts with a key too, so that tombstones alone stay within `CELL_CAPACITY_BYTES`.
                let Some(remaining_bytes) = free_bytes.checked_sub(EPHEMERAL_KEY_BYTES + FRAGMENT_OVERHEAD_BYTES)
                else {
                    break;
                };
                (free_bytes, message.cells) = (remaining_bytes, vec![Some((Stage::Submitted, round))]);
                fragments.push(Fragment { header: message.header, index: 0, bytes: Vec::new() });
                continue;
            }
            let Some(text) = read_text(message.outbox_id)? else {
                self.0.messages.remove(&sequence);
                continue;
            };
            for (index, cell) in message.cells.iter_mut().enumerate().filter(|(_, cell)| cell.is_none()) {
                let bytes = &text.ciphertext[get_fragment_range(text.ciphertext.len(), index)];
                let fragment = text.create_fragment(message.header, index as u8, bytes);
                let Some(remaining_bytes) = free_bytes.checked_sub(fragment.bytes.len() + FRAGMENT_OVERHEAD_BYTES)
                else {
                    return Ok(fragments);
                };
                (free_bytes, *cell) = (remaining_bytes, Some((Stage::Submitted, round)));
                fragments.push(fragment);
            }
        }
        Ok(fragments)
    }

    /// Records the `result` of the submission of `fragment` in `round`.
    pub fn record_result(&mut self, fragment: FragmentIndex, round: Round, result: CellResult) {
        self.0.record_result(fragment, round, result);
    }

    /// Queues every submitted cell again.
    pub fn requeue_messages(&mut self) {
        self.0.requeue_messages();
    }

    /// Like [`Outgoing::apply_receipts`]. A receipt can also name a message of `outgoing`.
    pub fn apply_receipts(&mut self, receipts: &[Receipt], outgoing: &Outgoing) {
        let find_named = |receipt: &Receipt| {
            let message = outgoing.find_message(receipt.id).or_else(|| self.0.find_message(receipt.id))?;
            Some((receipt.first_sequence, message.clone()))
        };
        let runs = Vec::from_iter(receipts.iter().filter_map(find_named));
        for (first_sequence, last) in &runs {
            let last_sequence = last.header.sequence;
            self.0.messages.extract_if(last_sequence.min(*first_sequence)..=last_sequence, |_, _| true).for_each(drop);
        }
        runs.iter().for_each(|(_, last)| drop(self.0.requeue_skipped_messages(last)));
    }

    /// Like [`Outgoing::apply_retention`], but removes a message instead of suspending it.
    pub fn apply_retention(&mut self, round: Round, timeouts: ResendTimeouts) {
        self.0.apply_retention(round, timeouts);
        self.0.messages.retain(|_, message| !message.is_suspended());
    }
}
