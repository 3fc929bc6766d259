//! Scenarios with frequent restores, and the checks of session requests.

use qpost_messaging::conversation::{Frame, Ratchet};
use rand::seq::IndexedRandom;

use super::invariants::Invariant;
use super::scenario::{Action, Fault, Profile, Scenario};
use super::simulation::Simulation;
use crate::store::tests::*;

/// The rounds that have events.
const RESTORE_ROUNDS: Round = 70;
/// The variant and the prekey of an encoded request.
const PREKEY_PREFIX_BYTES: usize = 33;

impl Scenario {
    /// Returns a scenario of short texts, whose restores overlap with each other and with late cells.
    pub fn generate_with_frequent_restores(seed: u64) -> Self {
        let profile = [Profile::OneRestoredClient, Profile::BackupsAndCopies][seed as usize % 2];
        let mut scenario = Self { seed, profile, mailbox_counts: [1; 2], events: Vec::new() };
        let rng = &mut scenario.create_rng("frequent restores", 0, 0);
        for side in 0..2 {
            let mut choose_rate = |rates: &[f64]| *rates.choose(rng).unwrap();
            let factor = if side == 0 && profile == Profile::OneRestoredClient { 0.0 } else { 1.0 };
            let candidates = [
                (choose_rate(&[0.02, 0.1, 0.4]), Action::Write { byte_count: 30 }),
                (choose_rate(&[0.0, 0.05]), Action::Delete),
                (choose_rate(&[0.0, 0.05]), Action::GoOffline { round_count: 8 }),
                (choose_rate(&[0.05, 0.4]), Action::Fault(Fault::Delayed(12))),
                (choose_rate(&[0.0, 0.1]), Action::Fault(Fault::Unacknowledged(9))),
                (factor * choose_rate(&[0.0, 0.05, 0.1]), Action::CreateBackup),
                (factor * choose_rate(&[0.0, 0.1]), Action::InterruptBackup),
                (factor * choose_rate(&[0.0, 0.1, 0.2]), Action::CreateCopy),
                (factor * choose_rate(&[0.02, 0.05, 0.3]), Action::Restore { age: 0 }),
                (factor * choose_rate(&[0.0, 0.05]), Action::MoveStore),
                (factor * choose_rate(&[0.0, 0.02]), Action::ForgetBackups),
            ];
            for (round, (rate, action)) in (0..RESTORE_ROUNDS).flat_map(|round| candidates.map(|item| (round, item))) {
                scenario.events.extend(rng.random_bool(rate).then_some((round, side, action)));
            }
        }
        scenario.add_hold_events()
    }
}

impl Simulation<'_> {
    /// Returns the first round in which the interval between requests lets `side` send another.
    pub fn get_next_request_round(&self, side: usize) -> Round {
        self.parties[side].update(|records| Ok(records.load_ratchet(self.get_peer_id(side))?.record_failure(0)))
    }

    /// Checks the answer of `side` to the request in `row`. `old_ratchet` precedes it.
    pub fn check_answer(&mut self, records: &Transaction, side: usize, row: usize, old_ratchet: Ratchet) -> Result<()> {
        let contexts = [old_ratchet, records.load_ratchet(self.get_peer_id(side))?];
        let [old_context, new_context] = contexts.map(|ratchet| encode(&ratchet.get_sending_context()));
        if old_context != new_context && !self.backup_logs.iter().any(|log| log.is_rolled_back) {
            let is_first =
                self.answered_prekeys.insert(self.network.get_cell(row).frame[..PREKEY_PREFIX_BYTES].to_vec());
            self.check_invariant(Invariant::PrekeyIsAnsweredOnce, is_first);
        }
        Ok(())
    }

    /// Checks the ratchet of `side`, which has just decrypted the cells of `rows`. `old_ratchet` precedes that, and is present if the
    /// client had a backup secret.
    pub fn check_request(
        &self,
        records: &Transaction,
        side: usize,
        rows: &[usize],
        old_ratchet: Option<Ratchet>,
    ) -> Result<()> {
        if rows.is_empty() {
            return Ok(());
        }
        let (ratchet, log) = (records.load_ratchet(self.get_peer_id(side))?, &self.logs[side]);
        let (own_log, peer_log) = (&self.backup_logs[side], &self.backup_logs[1 - side]);
        let is_excused = own_log.has_restore || own_log.has_moved || peer_log.is_rolled_back;
        self.check_invariant(Invariant::NoNeedlessRequest, is_excused || !ratchet.has_request());
        let get_frame = |row: usize| &self.network.get_cell(row).frame;
        let newest_row = *log.read_rows.iter().max_by_key(|&&row| self.network.rows[row].cell_index).unwrap();
        let is_replay = log.read_rows.iter().any(|&row| row != newest_row && get_frame(row) == get_frame(newest_row));
        if let Frame::Message(message) = self.network.get_cell(newest_row).decode_frame()
            && let Some(mut old_ratchet) = old_ratchet
            && rows == [newest_row]
            && log.pending_rows.is_empty()
            && !(is_replay || ratchet.has_request() || ratchet.has_receiving_chain(&message))
        {
            let pair_key = self.parties[side].secret.derive_incoming_key(&self.parties[1 - side].contact);
            // A frame can also have a message in a displaced session, which `has_receiving_chain` ignores.
            let is_displaced = old_ratchet.decrypt_message(&message, &pair_key).is_some();
            self.check_invariant(
                Invariant::PromptRequest,
                is_displaced || Ratchet::default().decrypt_message(&message, &pair_key).is_some(),
            );
        }
        Ok(())
    }
}
