//! What a backup file decrypts, and who else can use its key.

use qpost_messaging::conversation::{BackupKey, Frame, RatchetMessage};
use qpost_messaging::{REMOVED_RULE, Rule};
use qpost_runtime::Disk;

use super::ratchets::{can_decrypt, create_answered_pair, restore_after_minutes, restore_from_backup};
use super::*;
use crate::backup::{create_backup, load_recovery_keys};
use crate::{KeystoreError, Passphrase, change_passphrase, find_backup_key_id};

pub(super) fn get_message(cell: &Cell) -> RatchetMessage {
    let Ok(Frame::Message(message)) = decode(&cell.1) else { panic!("the cell has no message") };
    message
}

impl Party {
    /// Returns a backup whose key is confirmed.
    pub(super) fn write_backup(&self) -> Vec<u8> {
        let backup = create_backup(&self.client, None).unwrap();
        let id = find_backup_key_id(&backup).unwrap().unwrap();
        assert!(self.client.store.update_backup_keys(|keys| keys.confirm_key(id)).unwrap());
        backup
    }

    /// Returns whether the secret of this client's `backup` decrypts `cell`.
    pub(super) fn is_wrapped_for(&self, backup: &[u8], from: &Party, cell: &Cell) -> bool {
        let secret = load_recovery_keys(&self.client, backup, None).unwrap().secret.unwrap();
        secret.decrypt_message(&get_message(cell), &self.secret.derive_incoming_key(&from.contact)).is_some()
    }

    fn list_key_ids(&self) -> Vec<Option<u32>> {
        run_call(self.client.get_status()).backups.keys.iter().map(|key| Some(key.id)).collect()
    }

    fn forget_backups(&self) {
        run_call(self.client.forget_backups());
    }
}

/// Makes `sender` answer a new ratchet key of `recipient`, in `round` and the next.
pub(super) fn advance_ratchets(sender: &Party, recipient: &Party, round: Round) {
    recipient.receive_cell(sender, &sender.send_message(recipient, "greeting", round), None);
    sender.receive_cell(recipient, &recipient.send_message(sender, "question", round + 1), None);
}

#[test]
fn two_newest_backups_read_mail_after_further_exchanges() {
    let (alice, bob) = create_answered_pair();
    let backups = [(); 3].map(|()| bob.write_backup());
    (1..4).for_each(|index| advance_ratchets(&alice, &bob, 2 * index));
    let cell = alice.send_message(&bob, "report", 10);
    let texts = backups.map(|backup| {
        let restored = restore_from_backup(&backup, 7);
        restored.receive_cell(&alice, &cell, None);
        restored.list_texts().concat()
    });
    assert_eq!(texts, ["", "report", "report"]);
}

#[test]
fn backup_reads_the_session_of_a_later_request() {
    let (alice, bob) = create_answered_pair();
    let backup = bob.write_backup();
    advance_ratchets(&alice, &bob, 1);
    let bob = restore_from_backup(&backup, 7);
    bob.receive_cell(&alice, &alice.send_message(&bob, "report", 3), None);
    let request = bob.submit_cell(4, DELIVERED).expect("the cell causes no request");
    assert!(matches!(decode(&request.1), Ok(Frame::SessionRequest(_))));
    alice.receive_cell(&bob, &request, None);
    let bob = restore_after_minutes(&backup, 9, 1);
    bob.receive_cell(&alice, &alice.submit_cell(5, DELIVERED).unwrap(), None);
    assert_eq!(bob.list_texts(), ["report"]);
}

/// Returns whether an old backup decrypts the session that a restore of a newer one requests, or a plain copy if `is_plain_copy`.
fn can_old_backup_decrypt_requested_session(is_forgotten: bool, is_plain_copy: bool) -> bool {
    let (alice, bob) = create_answered_pair();
    let old_backup = bob.write_backup();
    if is_forgotten {
        bob.forget_backups();
    }
    (1..4).for_each(|index| advance_ratchets(&alice, &bob, 2 * index));
    exchange_cells(&alice, &bob, 10..40);
    let [_, new_backup] = [(); 2].map(|()| bob.write_backup());
    let bob = if is_plain_copy { Party::open(bob.disk.copy_files(), 7) } else { restore_from_backup(&new_backup, 7) };
    assert!(exchange_cells(&alice, &bob, 40..60) > 0, "the restore requests no session");
    let (cell, thief) = (alice.send_message(&bob, "report", 60), restore_after_minutes(&old_backup, 9, 1));
    [&bob, &thief].iter().for_each(|party| party.receive_cell(&alice, &cell, None));
    assert_eq!(bob.list_texts().last().unwrap(), "report");
    thief.list_undecryptable_mail().is_empty()
}

#[test]
fn forgotten_backup_cannot_decrypt_the_session_of_a_later_restore_or_copy() {
    for is_plain_copy in [false, true] {
        assert!(!can_old_backup_decrypt_requested_session(true, is_plain_copy), "is_plain_copy is {is_plain_copy}");
    }
}

#[test]
fn copy_from_before_a_withdrawal_lists_the_forgotten_backup_until_it_is_forgotten_again() {
    for is_forgotten_again in [false, true] {
        let (alice, bob) = create_answered_pair();
        let (backup, copied_disk) = (bob.write_backup(), bob.disk.copy_files());
        bob.forget_backups();
        exchange_cells(&alice, &bob, 1..40);
        let copy = Party::open(copied_disk, 7);
        exchange_cells(&alice, &copy, 40..80);
        let status = run_call(copy.client.get_status()).backups;
        assert_eq!((status.keys.len(), status.copy_unix_millis.is_some()), (1, true));
        if is_forgotten_again {
            copy.forget_backups();
        }
        (40..44).for_each(|index| advance_ratchets(&alice, &copy, 2 * index));
        let (cell, thief) = (alice.send_message(&copy, "report", 90), restore_after_minutes(&backup, 9, 1));
        thief.receive_cell(&alice, &cell, None);
        assert_eq!(thief.list_undecryptable_mail().is_empty(), !is_forgotten_again);
    }
}

#[test]
fn superseded_backup_cannot_decrypt_the_session_of_a_later_restore() {
    for is_plain_copy in [false, true] {
        assert!(!can_old_backup_decrypt_requested_session(false, is_plain_copy), "is_plain_copy is {is_plain_copy}");
    }
}

#[test]
fn original_decrypts_the_session_of_a_trial_run_after_it_has_forgotten_that_backup() {
    let (alice, bob) = create_answered_pair();
    exchange_cells(&alice, &bob, 1..10);
    exchange_cells(&alice, &restore_from_backup(&bob.write_backup(), 7), 10..30);
    bob.forget_backups();
    bob.receive_cell(&alice, &alice.send_message(&bob, "report", 30), None);
    assert_eq!(bob.list_texts(), ["report"]);
}

/// After that exchange the original is a copy of the device, which must have lost access.
#[test]
fn original_reports_and_recovers_a_message_after_a_trial_run_that_has_sent_a_receipt() {
    for (is_confirmed_by_trial, is_recovered) in [(false, true), (true, true), (false, false)] {
        let (alice, bob) = create_answered_pair();
        let backup = bob.write_backup();
        let (cell, trial) = (alice.send_message(&bob, "greeting", 1), restore_from_backup(&backup, 7));
        for (recipient, rounds) in [(&bob, 2..10), (&trial, 10..60)] {
            recipient.receive_cell(&alice, &cell, None);
            exchange_cells(&alice, recipient, rounds);
        }
        let cell = alice.send_message(&bob, "report", 60);
        if is_confirmed_by_trial {
            trial.receive_cell(&alice, &cell, None);
            exchange_cells(&alice, &trial, 61..90);
            assert!(alice.is_everything_read());
        }
        bob.receive_cell(&alice, &cell, None);
        assert_eq!(bob.list_undecryptable_mail(), [(alice.contact.id, 1)]);
        if is_confirmed_by_trial || !is_recovered {
            exchange_cells(&alice, &bob, 90..100);
            bob.apply_period_of_100_rounds(1000);
        }
        if is_recovered {
            bob.recover_mail(&backup);
        }
        assert_eq!(bob.list_texts(), ["greeting", "report"]);
    }
}

#[test]
fn copy_of_a_device_loses_access_after_the_next_exchange_although_it_plants_a_key() {
    let (alice, bob) = create_answered_pair();
    let backup = bob.write_backup();
    advance_ratchets(&alice, &bob, 1);
    let copy = Party::open(bob.disk.copy_contents(), 7);
    let planted_backup = copy.write_backup();
    let [early_cell, late_cell] = [3, 4].map(|round| copy.send_message(&alice, "forged", round));
    alice.receive_cell(&bob, &early_cell, None);
    let cell = alice.send_message(&bob, "before", 5);
    assert!(can_decrypt(&copy, &alice, &cell) && copy.is_wrapped_for(&planted_backup, &alice, &cell));
    [&bob, &copy].iter().for_each(|party| party.receive_cell(&alice, &cell, None));
    alice.receive_cell(&bob, &bob.send_message(&alice, "reply", 6), None);
    alice.receive_cell(&bob, &late_cell, None);
    let cell = alice.send_message(&bob, "after", 7);
    assert!(!can_decrypt(&copy, &alice, &cell) && !copy.is_wrapped_for(&planted_backup, &alice, &cell));
    assert!(bob.is_wrapped_for(&backup, &alice, &cell));
}

#[test]
fn copy_of_a_restored_device_loses_access_after_the_next_exchange() {
    let (alice, bob) = create_answered_pair();
    let backup = bob.write_backup();
    let bob = restore_from_backup(&backup, 7);
    alice.receive_cell(&bob, &bob.send_message(&alice, "restored", 1), None);
    let copy = Party::open(bob.disk.copy_contents(), 9);
    advance_ratchets(&alice, &bob, 2);
    let cell = alice.send_message(&bob, "report", 4);
    let texts = [copy, restore_after_minutes(&backup, 11, 1)].map(|party| {
        party.receive_cell(&alice, &cell, None);
        party.list_texts().concat()
    });
    assert_eq!(texts, ["", "report"]);
}

#[test]
fn copy_of_a_device_loses_access_although_neither_side_can_reply_in_the_session_of_the_other() {
    let (alice, bob) = create_answered_pair();
    alice.accept_contact(&bob);
    let [alice, bob] = [(alice, 7), (bob, 8)].map(|(party, seed)| Party::open(party.disk.copy_files(), seed));
    // Each request retires its recipient's new session, and the text after it selects that of its sender.
    let cells = [(&alice, &bob), (&bob, &alice)]
        .map(|(from, to)| (from, to, [1, 2].map(|round| from.send_message(to, "text", round))));
    for (from, to, cells) in cells {
        cells.iter().for_each(|cell| to.receive_cell(from, cell, None));
    }
    let copy = Party::open(bob.disk.copy_contents(), 9);
    advance_ratchets(&alice, &bob, 60);
    advance_ratchets(&alice, &bob, 62);
    assert!(!can_decrypt(&copy, &alice, &alice.send_message(&bob, "report", 64)));
}

#[test]
fn message_that_only_the_static_prekey_decrypts_plants_no_key() {
    let (alice, bob) = create_answered_pair();
    let copy = Party::open(bob.disk.copy_contents(), 7);
    alice.receive_cell(&bob, &bob.send_message(&alice, "genuine", 1), None);
    let planted_backup = copy.write_backup();
    alice.receive_cell(&bob, &copy.send_message(&alice, "forged", 2), None);
    assert_eq!(alice.list_texts(), ["answer", "genuine", "forged"]);
    assert!(!bob.is_wrapped_for(&planted_backup, &alice, &alice.send_message(&bob, "report", 3)));
}

#[test]
fn key_of_small_order_neither_fails_a_message_nor_gets_its_content_key() {
    let lengths = [false, true].map(|has_key| {
        let (alice, bob) = create_answered_pair();
        let key =
            BackupKey { id: 0, public_key: decode(&[0; 38]).unwrap(), created_unix_millis: 0, is_confirmed: true };
        bob.client.store.update_backup_keys(|keys| has_key.then(|| keys.add_key(key))).unwrap();
        advance_ratchets(&alice, &bob, 1);
        let cell = alice.send_message(&bob, "report", 3);
        bob.receive_cell(&alice, &cell, None);
        assert_eq!(bob.list_texts(), ["greeting", "report"]);
        get_message(&cell).ciphertext.len()
    });
    assert_eq!(lengths[0], lengths[1]);
}

#[test]
fn backup_is_restorable_after_each_part_of_its_replacement() {
    let (alice, bob) = create_answered_pair();
    let short_bytes = bob.write_backup();
    bob.queue_message(&alice, &create_random_text(0, 9000));
    let long_bytes = bob.write_backup();
    for (old_bytes, new_bytes) in [(&short_bytes, &long_bytes), (&long_bytes, &short_bytes)] {
        let [old_id, new_id] = [old_bytes, new_bytes].map(|bytes| crate::find_backup_key_id(bytes).unwrap());
        let (mut file, mut ids) = (old_bytes.clone(), Vec::new());
        for (offset, content) in crate::list_replacement_writes(old_bytes.len(), new_bytes) {
            for (start, part) in (offset as usize..).step_by(509).zip(content.chunks(509)) {
                file.resize(file.len().max(start + part.len()), 0);
                file[start..][..part.len()].copy_from_slice(part);
                ids.push(crate::find_backup_key_id(&file).unwrap());
            }
            assert_eq!(restore_from_backup(&file, 7).list_states().len() == 1, new_bytes == &short_bytes);
        }
        ids.dedup();
        assert!(ids == [old_id, new_id] && file.starts_with(new_bytes));
    }
}

#[test]
fn failed_backups_displace_no_confirmed_key() {
    let bob = Party::create(1);
    let list_announced_ids = || bob.client.store.get_backup_keys().list_announced_keys().map(|key| Some(key?.id));
    let [first_id, second_id] = [(); 2].map(|()| find_backup_key_id(&bob.write_backup()).unwrap());
    let start_backup = || find_backup_key_id(&create_backup(&bob.client, None).unwrap()).unwrap();
    run_call(bob.client.withdraw_backup(start_backup().unwrap()));
    run_call(bob.client.withdraw_backup(second_id.unwrap()));
    assert_eq!(list_announced_ids(), [second_id, first_id]);
    let [_, displaced_id, last_id] = [(); 3].map(|()| start_backup());
    assert_eq!(list_announced_ids(), [second_id, first_id], "L452");
    let confirm_key =
        |id: Option<u32>| bob.client.store.update_backup_keys(|keys| keys.confirm_key(id.unwrap())).unwrap();
    assert!(!confirm_key(displaced_id) && confirm_key(last_id));
    assert_eq!(list_announced_ids(), [last_id, second_id]);
}

#[test]
fn later_snapshot_reads_the_answer_to_a_key_that_was_sent_before_the_confirmation() {
    let (alice, bob) = create_answered_pair();
    (0..2).for_each(|_| _ = bob.write_backup());
    bob.receive_cell(&alice, &alice.send_message(&bob, "greeting", 1), None);
    let backup = create_backup(&bob.client, None).unwrap();
    alice.receive_cell(&bob, &bob.send_message(&alice, "question", 2), None);
    run_call(bob.client.confirm_backup(find_backup_key_id(&backup).unwrap().unwrap()));
    let backup = crate::replace_backup_snapshot(&backup, &run_call(bob.client.create_snapshot())).unwrap().unwrap();
    let first_cell = alice.send_message(&bob, "answer", 3);
    bob.receive_cell(&alice, &first_cell, None);
    advance_ratchets(&alice, &bob, 4);
    let (cells, bob) = ([first_cell, alice.send_message(&bob, "report", 6)], restore_from_backup(&backup, 7));
    cells.iter().for_each(|cell| bob.receive_cell(&alice, cell, None));
    assert_eq!(run_call(bob.client.get_status()).undecryptable_cell_count, 0);
}

#[test]
fn only_the_passphrase_creates_a_key() {
    let bob = Party::create(1);
    let (client, [passphrase, other]) = (&bob.client, ["words", "other"].map(|text| Passphrase::new(text).ok()));
    change_passphrase(&client.environment, &client.identity, passphrase.as_ref()).unwrap();
    assert_eq!(find_backup_key_id(&create_backup(client, None).unwrap()).unwrap(), None);
    assert!(matches!(create_backup(client, other), Err(ClientError::Keystore(KeystoreError::WrongPassphrase))));
    assert_eq!(bob.list_key_ids(), []);
    let id = find_backup_key_id(&create_backup(client, passphrase).unwrap()).unwrap();
    assert_eq!(bob.list_key_ids(), [id]);
}

#[test]
fn key_survives_a_full_disk_a_power_loss_and_damage_to_either_page() {
    let bob = Party::create(1);
    bob.disk.set_capacity(Some(0));
    let id = find_backup_key_id(&bob.write_backup()).unwrap();
    for (offsets, expected_ids) in [(&[30][..], &[id][..]), (&[5000], &[id]), (&[30, 5000], &[])] {
        let disk = bob.disk.copy_contents();
        disk.lose_unsynced_writes();
        offsets
            .iter()
            .for_each(|&offset| disk.open_file(BACKUP_KEY_FILE).unwrap().write_at(offset, b"damage").unwrap());
        assert_eq!(Party::open(disk, 7).list_key_ids(), expected_ids);
    }
    bob.disk.set_open_error(BACKUP_KEY_FILE, std::io::ErrorKind::ReadOnlyFilesystem);
    assert_eq!(find_backup_key_id(&create_backup(&bob.client, None).unwrap()).unwrap(), None);
}

#[test]
fn restored_client_announces_only_its_backup_and_exports_no_secret() {
    let bob = Party::create(1);
    let [_, backup] = [(); 2].map(|()| bob.write_backup());
    let restored = restore_from_backup(&backup, 7);
    assert_eq!(restored.list_key_ids(), [find_backup_key_id(&backup).unwrap()]);
    let secret = encode(&restored.update(|records| records.load_backup_secret()).unwrap());
    assert!(!bob.update(|records| records.has_backup_secret()));
    for party in [&bob, &restored] {
        assert!(
            encode(&party.update(|records| records.export_records())).windows(32).all(|bytes| !secret.ends_with(bytes))
        );
    }
}

#[test]
fn withdrawal_is_repeated_after_a_failure_and_a_rollback() {
    let (alice, bob) = create_answered_pair();
    let backup = bob.write_backup();
    advance_ratchets(&alice, &bob, 1);
    bob.forget_backups();
    let count_pending_withdrawals = || run_call(bob.client.get_status()).backups.pending_withdrawal_count;
    assert!(bob.submit_cell(3, CellOutcome::Failed).is_some() && count_pending_withdrawals() == 1);
    assert!(bob.submit_cell(4, DELIVERED).is_some() && count_pending_withdrawals() == 0);
    assert!(bob.is_wrapped_for(&backup, &alice, &alice.send_message(&bob, "before", 4)));
    let [_, cell] = [1, 0].map(|first_lost_row| {
        assert!(bob.submit_cell(5, DELIVERED).is_none());
        bob.update(|records| records.resend_lost_messages(&bob.client.rounds.files, first_lost_row));
        (first_lost_row == 0).then(|| bob.submit_cell(6, DELIVERED).unwrap())
    });
    alice.receive_cell(&bob, &cell.unwrap(), None);
    assert!(!bob.is_wrapped_for(&backup, &alice, &alice.send_message(&bob, "after", 7)));
}

#[test]
fn blocked_contact_gets_the_withdrawal_after_its_unblocking() {
    let (alice, bob) = create_answered_pair();
    bob.update(|records| records.set_blocked(&alice.contact, true));
    bob.forget_backups();
    assert!(bob.submit_cell(1, DELIVERED).is_none());
    assert_eq!(run_call(bob.client.get_status()).backups.pending_withdrawal_count, 0);
    bob.update(|records| records.set_blocked(&alice.contact, false));
    assert!(bob.submit_cell(2, DELIVERED).is_some());
}

#[test]
fn recipient_of_a_cancelled_first_message_is_not_counted_as_untold() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    bob.queue_message(&alice, "cancelled");
    run_call(bob.client.cancel_message(0));
    bob.forget_backups();
    assert!(bob.submit_cell(1, DELIVERED).is_none());
    assert_eq!(run_call(bob.client.get_status()).backups.pending_withdrawal_count, 0);
}

#[test]
fn later_backup_reads_mail_for_the_restored_one_unless_a_deletion_has_erased_its_secret() {
    for has_deletion in [false, true] {
        let (alice, bob) = create_answered_pair();
        let first_backup = bob.write_backup();
        advance_ratchets(&alice, &bob, 1);
        let mut bob = restore_from_backup(&first_backup, 7);
        if has_deletion {
            bob.delete_conversation(&alice);
            bob.erase_backup_secret();
        }
        for seed in [9, 11] {
            bob = restore_from_backup(&bob.write_backup(), seed);
        }
        let cell = alice.send_message(&bob, "report", 3);
        bob.receive_cell(&alice, &cell, None);
        if has_deletion {
            assert_eq!(bob.list_undecryptable_mail(), [(alice.contact.id, 1)]);
            bob.recover_mail(&first_backup);
        }
        assert_eq!(bob.list_texts(), ["report"]);
        assert!(!can_decrypt(&bob, &alice, &cell));
    }
}

#[test]
fn backup_after_a_deletion_reads_the_waiting_mail_and_keeps_the_erasure_due() {
    let (alice, bob, carol) = restores::restore_with_exposed_note();
    let cell = alice.send_message(&bob, "waiting", 3);
    run_call(bob.client.delete_conversation(carol.contact.id, u64::MAX));
    let bob = restore_from_backup(&bob.write_backup(), 9);
    bob.receive_cell(&alice, &cell, None);
    assert_eq!(bob.list_texts(), ["waiting"], "L546");
    assert!(run_call(bob.client.get_status()).backups.is_secret_erasure_due);
}

#[test]
fn moved_store_reports_its_held_message_before_any_update() {
    let (alice, bob) = create_answered_pair();
    alice.queue_message(&bob, "queued");
    let moved = Party::open(alice.disk.copy_files(), 7);
    assert_eq!(moved.client.store.read(|records| records.count_releasable_messages()).unwrap(), 1);
}

#[test]
fn neither_a_retry_nor_a_late_cell_revives_a_withdrawn_key() {
    let (alice, bob) = create_answered_pair();
    let backup = bob.write_backup();
    bob.queue_message(&alice, "retried");
    let late_cell = bob.submit_cell(1, CellOutcome::Failed).unwrap();
    bob.forget_backups();
    alice.receive_cell(&bob, &bob.submit_cell(2, DELIVERED).unwrap(), None);
    alice.receive_cell(&bob, &late_cell, None);
    assert!(!bob.is_wrapped_for(&backup, &alice, &alice.send_message(&bob, "report", 3)));
}

#[test]
fn late_answer_to_a_request_revives_no_withdrawn_key() {
    let (alice, bob) = create_answered_pair();
    advance_ratchets(&alice, &bob, 1);
    let (alice, backup) = (restore_from_backup(&alice.write_backup(), 7), bob.write_backup());
    bob.receive_cell(&alice, &alice.submit_cell(3, DELIVERED).unwrap(), None);
    let late_answer = bob.submit_cell(4, DELIVERED).unwrap();
    bob.forget_backups();
    advance_ratchets(&alice, &bob, 5);
    alice.receive_cell(&bob, &late_answer, None);
    assert!(!bob.is_wrapped_for(&backup, &alice, &alice.send_message(&bob, "report", 7)));
}

#[test]
fn removal_of_each_rule_fails_its_test() {
    let cases: [(Rule, fn()); _] = [
        (Rule::AnnounceInMessage, two_newest_backups_read_mail_after_further_exchanges),
        (Rule::AnnounceInRequest, backup_reads_the_session_of_a_later_request),
        (Rule::RequestSessionDespiteSecret, backup_reads_the_session_of_a_later_request),
        (Rule::BindListToKey, copy_of_a_device_loses_access_after_the_next_exchange_although_it_plants_a_key),
        (Rule::AnnounceNewGeneration, copy_of_a_restored_device_loses_access_after_the_next_exchange),
        (
            Rule::ResumeSession,
            copy_of_a_device_loses_access_although_neither_side_can_reply_in_the_session_of_the_other,
        ),
        (Rule::IgnoreListOfStaticPrekey, message_that_only_the_static_prekey_decrypts_plants_no_key),
        (Rule::PreferHighestIndex, neither_a_retry_nor_a_late_cell_revives_a_withdrawn_key),
        (Rule::RetryWithCurrentLists, neither_a_retry_nor_a_late_cell_revives_a_withdrawn_key),
        (Rule::RestrictLateList, late_answer_to_a_request_revives_no_withdrawn_key),
        (Rule::KeepConfirmedKey, failed_backups_displace_no_confirmed_key),
        (Rule::SendWithdrawal, withdrawal_is_repeated_after_a_failure_and_a_rollback),
        (Rule::RepeatWithdrawal, withdrawal_is_repeated_after_a_failure_and_a_rollback),
        (Rule::EraseSecretAtDeletion, restores::deletion_erases_the_backup_secret_also_from_the_mirror),
        (Rule::EraseSecretAtResend, restores::resend_of_a_deleted_message_erases_the_backup_secret),
        (Rule::EraseSecretAfterTimeout, restores::backup_secret_is_erased_after_one_period_or_two_while_cells_wait),
        (Rule::KeepUndecryptableCell, restores::superseded_backup_reports_a_message_that_the_current_one_recovers),
        (Rule::DetectPlainCopy, restores::saved_cell_decrypts_after_a_message_of_a_plain_copy_and_a_deletion),
        (
            Rule::StateFirstUseOfKey,
            sessions::plain_copy_does_not_answer_a_later_cell_of_a_chain_that_its_original_has_answered,
        ),
        (
            Rule::StateFirstUseOfPrekey,
            sessions::plain_copy_does_not_answer_a_repeated_request_that_its_original_has_answered,
        ),
        (Rule::RenewPrekey, sessions::each_answer_to_a_growing_request_decrypts_after_a_deletion),
        (Rule::KeepReceivingKeys, sessions::answer_decrypts_after_the_late_cells_of_five_restores_and_a_deletion),
        (Rule::SendInDisplacedSession, sessions::trial_run_keeps_the_access_of_the_original_and_returns_none_to_a_copy),
        (Rule::AvoidKeyOfOriginal, restores::plain_copy_does_not_repeat_the_first_reply_of_its_original),
    ];
    for (rule, run_test) in cases {
        REMOVED_RULE.set(Some(rule));
        let result = std::panic::catch_unwind(run_test);
        REMOVED_RULE.set(None);
        assert!(result.is_err(), "the test passes without {rule:?}");
    }
}

#[test]
#[should_panic(expected = "L801")]
fn second_newest_backup_reads_mail_after_a_restore_of_the_newest() {
    let (alice, bob) = create_answered_pair();
    let backups = [(); 2].map(|()| bob.write_backup());
    let bob = restore_from_backup(&backups[1], 7);
    exchange_cells(&alice, &bob, 1..40);
    (20..23).for_each(|index| advance_ratchets(&alice, &bob, 2 * index));
    let cell = alice.send_message(&bob, "report", 50);
    let [older_text, newer_text] = backups.map(|backup| {
        let restored = restore_after_minutes(&backup, 9, 1);
        restored.receive_cell(&alice, &cell, None);
        restored.list_texts().concat()
    });
    assert_eq!(newer_text, "report");
    assert_eq!(older_text, "report", "L801");
}

/// The restored client and its contact have the same inputs as without the withdrawal.
#[test]
fn restore_of_a_forgotten_backup_revives_no_other() {
    let (alice, bob) = create_answered_pair();
    let [stolen_backup, backup] = [(); 2].map(|()| bob.write_backup());
    bob.forget_backups();
    exchange_cells(&alice, &bob, 1..10);
    let bob = restore_from_backup(&backup, 7);
    exchange_cells(&alice, &bob, 10..40);
    let carol = Party::create(2);
    for sender in [&alice, &carol] {
        (20..23).for_each(|index| advance_ratchets(sender, &bob, 2 * index));
        let cell = sender.send_message(&bob, "report", 50);
        assert_eq!([&backup, &stolen_backup].map(|backup| bob.is_wrapped_for(backup, sender, &cell)), [true, false]);
    }
}
