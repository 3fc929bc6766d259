//! The events and checks of backup keys, recoveries and plain copies.

use qpost_messaging::conversation::{BackupSecret, Frame};

use super::invariants::Invariant;
use super::scenario::{Action, EVENT_ROUNDS, Profile, Scenario};
use super::simulation::Simulation;
use crate::backup::load_recovery_keys;
use crate::store::tests::*;

/// What the user of one client has done with backups and copies. No restore reverts it.
#[derive(Default)]
pub struct BackupLog {
    /// The backups that precede the first restore, and that neither two later ones nor a withdrawal have superseded.
    current_backups: Vec<Vec<u8>>,
    latest_backup: Option<Vec<u8>>,
    /// The backup of the latest restore.
    restored_backup: Option<Vec<u8>>,
    pub has_restore: bool,
    pub is_rolled_back: bool,
    pub has_moved: bool,
    /// The first round online after the latest restore or move.
    reading_round: Option<Round>,
    /// Until the next restore: the number of cells before the latest withdrawal, and a secret that it has withdrawn.
    withdrawal: Option<(usize, BackupSecret)>,
}

impl BackupLog {
    fn has_current_restore(&self) -> bool {
        self.restored_backup.as_ref().is_some_and(|backup| self.current_backups.contains(backup))
    }

    pub fn record_backup(&mut self, backup: &[u8]) {
        let previous = self.latest_backup.replace(backup.to_vec());
        self.current_backups.retain(|backup| Some(backup) == previous.as_ref());
        self.current_backups.extend((!self.has_restore).then(|| backup.to_vec()));
    }

    pub fn record_move(&mut self) {
        (self.has_moved, self.reading_round) = (true, None);
    }

    /// Records a restore of `backup`, or else of a copy of the disk.
    pub fn record_restore(&mut self, backup: Option<&Vec<u8>>, is_rolled_back: bool) {
        self.current_backups.retain(|current| Some(current) == backup);
        (self.restored_backup, self.latest_backup) = (backup.cloned(), backup.cloned());
        (self.has_restore, self.withdrawal, self.reading_round) = (true, None, None);
        self.is_rolled_back |= is_rolled_back;
    }
}

impl Scenario {
    pub fn add_backup_events(mut self) -> Self {
        let first_side = match self.profile {
            Profile::Backups | Profile::BackupsAndCopies => 0,
            Profile::OneRestoredClient => 1,
            _ => return self,
        };
        for (round, side) in (0..EVENT_ROUNDS).flat_map(|round| (first_side..2).map(move |side| (round, side))) {
            let mut rng = self.create_rng("backup events", round, side);
            for (probability, action) in
                [(0.02, Action::Recover), (0.008, Action::ForgetBackups), (0.005, Action::MoveStore)]
            {
                self.events.extend(rng.random_bool(probability).then_some((round, side, action)));
            }
        }
        self.events.sort_by_key(|event| event.0);
        self
    }
}

impl Simulation<'_> {
    pub fn forget_backups(&mut self, side: usize) {
        let (client, log) = (&self.parties[side].client, &mut self.backup_logs[side]);
        client.store.forget_backup_keys().unwrap();
        log.current_backups.clear();
        let secret =
            log.latest_backup.take().and_then(|backup| load_recovery_keys(client, &backup, None).unwrap().secret);
        log.withdrawal = secret.map(|secret| (self.network.cells.len(), secret));
    }

    /// Retries the kept cells of `side` with the backup from which it was restored.
    pub fn recover_mail(&mut self, side: usize) {
        let (party, log) = (self.parties[side].clone(), &self.backup_logs[side]);
        // The store has no backlog from which the recovery could learn of the pending rows.
        let Some(backup) = log.restored_backup.as_ref().filter(|_| self.logs[side].pending_rows.is_empty()) else {
            return;
        };
        let keys = load_recovery_keys(&party.client, backup, None).unwrap();
        let is_promised = log.has_current_restore() && !self.backup_logs[1 - side].is_rolled_back;
        let log = &mut self.logs[side];
        let unshown = log.fetched.keys().copied().filter(|&index| log.has_undecryptable_cell && !log.is_shown(index));
        log.recovered_texts = unshown.collect();
        let (recovery, counters) = self.update_client(side, |_, records| {
            Ok((records.recover_cells(&party.secret, &keys, |_| Ok(false))?, records.get_single(COUNTERS)?))
        });
        self.check_invariant(Invariant::BackupReadsMail, counters.undecryptable_count == 0 || !is_promised);
        self.check_invariant(Invariant::BackupReadsMail, recovery.remaining_cell_count == 0 || !is_promised);
    }

    /// Checks the events of `records` after `side` has decrypted its cells.
    pub fn check_decryption(&self, records: &Transaction, side: usize) -> Result<()> {
        let has_failure = records.events.iter().any(|event| matches!(event, crate::Event::CellsMissed));
        if has_failure && !self.backup_logs[1 - side].is_rolled_back {
            let log = &self.backup_logs[side];
            self.print_trace(side, format_args!("cannot decrypt a cell"));
            self.check_invariant(Invariant::CopyRepeatsNoKey, log.has_restore);
            self.check_invariant(
                Invariant::BackupReadsMail,
                !(log.has_current_restore() && records.has_backup_secret()?),
            );
        }
        Ok(())
    }

    /// Checks the backup secret of `side` at the end of its reading.
    pub fn check_backup_secret(&mut self, records: &Transaction, side: usize) -> Result<()> {
        let age = self.round - *self.backup_logs[side].reading_round.get_or_insert(self.round);
        let Some(secret) = records.load_backup_secret()? else { return Ok(()) };
        self.check_invariant(Invariant::SecretExpires, age <= 2 * self.scenario.get_retention_rounds());
        let log = &self.logs[side];
        let is_overdue = records.is_secret_erasure_due()? && log.pending_rows.is_empty();
        self.check_invariant(Invariant::DeletedTextIsErased, !is_overdue);
        let fetches = log.shown[..log.deleted_count].iter().flat_map(|shown| &log.fetched[&shown.index].rows);
        // While rows are pending, a fetched cell can still wait for its decryption.
        for (&row, _) in fetches.filter(|&(_, &round)| round == self.round && log.pending_rows.is_empty()) {
            let Frame::Message(message) = self.network.get_cell(row).decode_frame() else { continue };
            let pair_key = self.parties[side].secret.derive_incoming_key(&self.parties[1 - side].contact);
            self.check_invariant(Invariant::DeletedTextIsErased, secret.decrypt_message(&message, &pair_key).is_none());
        }
        Ok(())
    }

    pub fn has_pending_withdrawal(&self, side: usize) -> bool {
        let client = &self.parties[side].client;
        client.store.read(|records| records.count_pending_withdrawals(&client.open_directory()?)).unwrap() > 0
    }

    /// Checks `frame`, which `side` submits, against the peer's latest withdrawal.
    pub fn check_withdrawal(&self, side: usize, frame: &Frame) {
        let (Some((cell_count, secret)), Frame::Message(message)) = (&self.backup_logs[1 - side].withdrawal, frame)
        else {
            return;
        };
        let (log, network) = (&self.logs[side], &self.network);
        let is_later =
            |&row: &usize| network.rows[row].cell_index >= *cell_count && !network.get_cell(row).payload.is_request;
        if log.pending_rows.is_empty() && !log.has_undecryptable_cell && log.read_rows.iter().any(is_later) {
            let pair_key = self.parties[side].secret.derive_outgoing_key(&self.parties[1 - side].contact);
            self.check_invariant(Invariant::WithdrawnKeyIsUnused, secret.decrypt_message(message, &pair_key).is_none());
        }
    }
}
