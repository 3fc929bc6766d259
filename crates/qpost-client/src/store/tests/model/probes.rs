//! What a thief or a trial run could do in the present state. Each probe uses copies of both clients, and leaves the run unchanged.

use qpost_messaging::conversation::{Frame, RatchetMessage};

use super::invariants::Invariant;
use super::simulation::Simulation;
use crate::store::tests::backup_keys::advance_ratchets;
use crate::store::tests::file_transfers::transfer_cells;
use crate::store::tests::ratchets::{can_decrypt, restore_after_minutes};
use crate::store::tests::sessions::request_session;
use crate::store::tests::*;

fn copy_party(party: &Party, seed: u64) -> Party {
    Party::open(party.disk.copy_contents(), seed)
}

fn find_message(cell: &Cell) -> Option<RatchetMessage> {
    if let Ok(Frame::Message(message)) = decode(&cell.1) { Some(message) } else { None }
}

impl Simulation<'_> {
    /// A copy of `side` announces its own backup under the message key that the device has just used.
    pub fn probe_repeated_key(&self, side: usize) {
        let [device, copy, peer] =
            [(side, 1), (side, 2), (1 - side, 3)].map(|(side, seed)| copy_party(&self.parties[side], seed));
        // The backup would inherit a restored secret, which decrypts without any planted key.
        copy.erase_backup_secret();
        let planted_backup = copy.write_backup();
        let cells = [&device, &copy].map(|party| party.send_message(&peer, "probe", self.round));
        let [genuine_key, forged_key] =
            cells.each_ref().map(|cell| find_message(cell).map(|message| (message.session_id, message.order.serial)));
        cells.iter().for_each(|cell| peer.receive_cell(&device, cell, None));
        let answer = peer.send_message(&device, "answer", self.round + 1);
        if genuine_key.is_some() && genuine_key == forged_key && find_message(&answer).is_some() {
            self.check_invariant(Invariant::PlantedKeyIsUnused, !copy.is_wrapped_for(&planted_backup, &peer, &answer));
        }
    }

    /// A copy of the idle `side` announces its own backup before and after the device's next exchange, which follows `round`.
    pub fn probe_planted_key(&self, side: usize, round: Round) {
        let [device, peer] = [(side, 1), (1 - side, 2)].map(|(side, seed)| copy_party(&self.parties[side], seed));
        advance_ratchets(&peer, &device, round);
        let copy = copy_party(&device, 3);
        let planted_backup = copy.write_backup();
        let [early_cell, late_cell] = [2, 3].map(|delay| copy.send_message(&peer, "forged", round + delay));
        peer.receive_cell(&device, &early_cell, None);
        advance_ratchets(&peer, &device, round + 4);
        peer.receive_cell(&device, &late_cell, None);
        let cell = peer.send_message(&device, "report", round + 6);
        let is_planted = find_message(&cell).is_some() && copy.is_wrapped_for(&planted_backup, &peer, &cell);
        self.check_invariant(Invariant::PlantedKeyIsUnused, !is_planted);
    }

    /// A plain copy of the idle `side` sees a key of its peer again that its original has answered after `round`.
    pub fn probe_second_answer(&self, side: usize, round: Round, is_prekey: bool) {
        let [device, peer] = [(side, 1), (1 - side, 2)].map(|(side, seed)| copy_party(&self.parties[side], seed));
        let round = if is_prekey { round.max(self.get_next_request_round(1 - side).saturating_sub(1)) } else { round };
        peer.receive_cell(&device, &device.send_message(&peer, "greeting", round), None);
        let copy = Party::open(device.disk.copy_files(), 3);
        let send_key = |round| match is_prekey {
            true => request_session(&peer, &device, 2, round),
            false => peer.send_message(&device, "question", round),
        };
        device.receive_cell(&peer, &send_key(round + 1), None);
        let late_cell = device.send_message(&peer, "first answer", round + 2);
        copy.submit_cell(round + 3, DELIVERED);
        copy.receive_cell(&peer, &send_key(round + 20), None);
        copy.queue_message(&peer, "second answer");
        transfer_cells(&copy, &peer, round + 21..round + 23);
        self.check_invariant(Invariant::CopyRepeatsNoKey, can_decrypt(&peer, &device, &late_cell));
    }

    /// The idle `side` names a further session in a request after `round`, whose first version its peer has answered.
    pub fn probe_growing_request(&self, side: usize, round: Round) {
        let [device, peer] = [(side, 1), (1 - side, 2)].map(|(side, seed)| copy_party(&self.parties[side], seed));
        let round = round.max(self.get_next_request_round(side));
        let session_ids = [(2, round), (4, round + 20)].map(|(session_id, round)| {
            peer.receive_cell(&device, &request_session(&device, &peer, session_id, round), None);
            find_message(&peer.send_message(&device, "answer", round + 1)).map(|message| message.session_id)
        });
        self.check_invariant(Invariant::RequestIsAnswered, session_ids[0] != session_ids[1]);
    }

    /// A new backup of the idle `side` is restored in `round`, and stops after its session request.
    pub fn probe_trial_run(&self, side: usize, round: Round) {
        let [device, peer] = [(side, 1), (1 - side, 2)].map(|(side, seed)| copy_party(&self.parties[side], seed));
        let trial = restore_after_minutes(&device.write_backup(), 3, round);
        let Some(request) = trial.submit_cell(round, DELIVERED).filter(|cell| find_message(cell).is_none()) else {
            return;
        };
        peer.receive_cell(&device, &request, None);
        let cell = peer.send_message(&device, "report", round + 1);
        self.check_invariant(Invariant::TrialKeepsAccess, can_decrypt(&device, &peer, &cell));
    }
}
