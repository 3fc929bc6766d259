//! The backup secret of a restored client, the recovery of undecryptable cells, and plain copies.

use qpost_messaging::conversation::{Frame, RatchetMessage, SendOrder};
use qpost_runtime::Disk;

use super::backup_keys::{advance_ratchets, get_message};
use super::ratchets::{can_decrypt, create_answered_pair, restore_after_minutes, restore_from_backup};
use super::*;
use crate::Recovery;
use crate::store::restores::BACKUP_SECRET;
use crate::store::undecryptable::{MAX_KEPT_CELLS, MAX_KEPT_CELLS_PER_SENDER};

impl Party {
    pub(super) fn recover_mail(&self, backup: &[u8]) -> Recovery {
        crate::backup::recover_mail(&self.client, backup, None).unwrap()
    }

    /// Returns the sender and the cell count of each notice of undecryptable mail.
    pub(super) fn list_undecryptable_mail(&self) -> Vec<(ClientId, usize)> {
        let notices = run_call(self.client.list_notices());
        notices.iter().filter_map(|card| Some((card.id, card.undecryptable_mail?.cell_count))).collect()
    }

    /// Applies the timeouts of `round` in a network without outages.
    pub(super) fn apply_period_of_100_rounds(&self, round: Round) {
        self.update(|records| {
            records.record_row_count(round, round, round, 100)?;
            records.record_row_count(round, round, round + 1, 100)?;
            records.apply_timeouts(&self.client.identity, &self.client.rounds.files, round, 100)
        });
    }

    fn get_last_reference(&self) -> MessageReference {
        MessageReference::Inbox(run_call(self.client.list_inbox(0)).pop().unwrap().index)
    }

    fn has_backup_secret(&self) -> bool {
        run_call(self.client.get_status()).backups.has_restored_secret
    }
}

#[test]
pub(super) fn deletion_erases_the_backup_secret_also_from_the_mirror() {
    let (alice, bob) = create_answered_pair();
    let backup = bob.write_backup();
    advance_ratchets(&alice, &bob, 1);
    let disk = restore_from_backup(&backup, 7).disk;
    enable_mirrors(&disk).unwrap();
    let (bob, cell) = (Party::open(disk, 9), alice.send_message(&bob, "report", 3));
    bob.receive_cell(&alice, &cell, None);
    assert_eq!(bob.list_texts(), ["report"]);
    let old_record = bob.update(|records| records.get(BACKUP_SECRET, SINGLE_KEY)).unwrap();
    bob.delete_conversation(&alice);
    assert!(!bob.has_secret_after_reading(None));
    for name in [KEY_FILE, &format!("{KEY_FILE}.mirror")] {
        let disk = bob.disk.copy_contents();
        disk.lose_unsynced_writes();
        disk.replace_file(KEY_FILE, &disk.read_file(name).unwrap().unwrap()).unwrap();
        let bob = Party::open(disk, 10);
        assert!(bob.update(|records| Ok(records.tables.decrypt_record(&old_record)?)).is_none());
        assert!(!can_decrypt(&bob, &alice, &cell));
    }
}

#[test]
pub(super) fn resend_of_a_deleted_message_erases_the_backup_secret() {
    let (alice, bob) = create_answered_pair();
    let first_cell = alice.send_message(&bob, "deleted", 1);
    bob.receive_cell(&alice, &first_cell, None);
    bob.delete_conversation(&alice);
    let backup = bob.write_backup();
    alice.receive_cell(&bob, &restore_from_backup(&backup, 7).submit_cell(2, DELIVERED).unwrap(), None);
    let bob = restore_after_minutes(&backup, 9, 1);
    assert!(bob.has_backup_secret());
    bob.receive_cell(&alice, &alice.submit_cell(3, DELIVERED).unwrap(), None);
    assert!(bob.has_secret_after_reading(Some(4)), "L452");
    assert!(!bob.has_secret_after_reading(None) && bob.list_texts().is_empty());
}

/// Returns Alice, a restored Bob and Carol. Only Bob's backup secret decrypts the others' next cells, and has decrypted Carol's note.
pub(super) fn restore_with_exposed_note() -> (Party, Party, Party) {
    let ((alice, bob), carol) = (create_answered_pair(), Party::create(2));
    let backup = bob.write_backup();
    [&alice, &carol].into_iter().for_each(|sender| advance_ratchets(sender, &bob, 1));
    let bob = restore_from_backup(&backup, 7);
    bob.receive_cell(&carol, &carol.send_message(&bob, "note", 3), None);
    bob.reveal_messages(&carol);
    assert_eq!(bob.list_texts(), ["note"]);
    (alice, bob, carol)
}

#[test]
fn deletion_keeps_the_backup_secret_until_the_waiting_mail_is_read() {
    for deletes_conversation in [false, true] {
        let (alice, bob, carol) = restore_with_exposed_note();
        let cell = alice.send_message(&bob, "waiting", 3);
        let deletion = match deletes_conversation {
            true => run_call(bob.client.delete_conversation(carol.contact.id, u64::MAX)),
            false => run_call(bob.client.delete_message(bob.get_last_reference())),
        };
        assert!(deletion.keeps_backup_secret && bob.has_secret_after_reading(Some(3)), "L452");
        bob.receive_cell(&alice, &cell, None);
        assert!(bob.list_texts() == ["waiting"] && !bob.has_secret_after_reading(None));
    }
}

#[test]
fn text_of_an_absent_contact_is_read_after_a_deletion_and_the_waiting_mail() {
    let ((alice, bob), carol) = (create_answered_pair(), Party::create(2));
    let backup = bob.write_backup();
    advance_ratchets(&alice, &bob, 1);
    let bob = restore_from_backup(&backup, 7);
    bob.receive_cell(&carol, &carol.send_message(&bob, "deleted", 3), None);
    run_call(bob.client.delete_conversation(carol.contact.id, u64::MAX));
    bob.has_secret_after_reading(None);
    bob.receive_cell(&alice, &alice.send_message(&bob, "later", 6), None);
    assert_eq!(bob.list_texts(), ["later"], "L549: the text is undecryptable");
}

#[test]
fn text_of_an_absent_contact_is_read_after_the_deletion_of_a_text_of_another() {
    let (alice, bob, carol) = restore_with_exposed_note();
    bob.delete_conversation(&carol);
    bob.has_secret_after_reading(None);
    bob.receive_cell(&alice, &alice.send_message(&bob, "later", 6), None);
    assert_eq!(bob.list_texts(), ["later"], "L549: the text is undecryptable");
}

#[test]
fn each_deletion_erases_the_key_of_its_contact_also_for_later_backups() {
    let (alice, bob, carol) = restore_with_exposed_note();
    let cells = [alice.send_message(&bob, "later", 6), carol.send_message(&bob, "same key", 6)];
    let list_access =
        |backup: &[u8]| [bob.is_wrapped_for(backup, &alice, &cells[0]), bob.is_wrapped_for(backup, &carol, &cells[1])];
    bob.delete_conversation(&carol);
    bob.has_secret_after_reading(None);
    assert_eq!(list_access(&bob.write_backup()), [true, false]);
    assert!(run_call(bob.client.get_status()).backups.has_partial_secret);
    bob.receive_cell(&alice, &cells[0], None);
    assert!(run_call(bob.client.delete_conversation(alice.contact.id, u64::MAX)).keeps_backup_secret);
    bob.has_secret_after_reading(None);
    assert_eq!(list_access(&bob.write_backup()), [false; 2]);
    assert!(!run_call(bob.client.get_status()).backups.is_secret_erasure_due);
    bob.erase_backup_secret();
    assert!(bob.update(|records| records.load_backup_secret()).is_none());
}

/// One key decrypts both texts, and the deletion must erase it.
#[test]
#[should_panic(expected = "L549")]
fn text_of_an_absent_contact_is_read_after_the_deletion_of_a_text_with_the_same_key() {
    let (_, bob, carol) = restore_with_exposed_note();
    bob.delete_conversation(&carol);
    bob.has_secret_after_reading(None);
    bob.receive_cell(&carol, &carol.send_message(&bob, "later", 6), None);
    bob.reveal_messages(&carol);
    assert_eq!(bob.list_texts(), ["later"], "L549: the text is undecryptable");
}

/// The file must read that contact's waiting mail, which has the same key.
#[test]
#[should_panic(expected = "L546")]
fn backup_from_between_a_deletion_and_the_next_reading_lacks_the_key_of_the_deleted_text() {
    let (_, bob, carol) = restore_with_exposed_note();
    let cell = carol.send_message(&bob, "deleted", 4);
    bob.receive_cell(&carol, &cell, None);
    bob.delete_conversation(&carol);
    assert!(!bob.is_wrapped_for(&bob.write_backup(), &carol, &cell), "L546: the file decrypts the deleted text");
}

#[test]
fn only_the_deletion_of_a_message_that_the_backup_secret_decrypts_erases_it() {
    for deleted_text in ["in the backup", "for the secret", "for the new keys"] {
        let (alice, bob) = create_answered_pair();
        bob.receive_cell(&alice, &alice.send_message(&bob, "in the backup", 1), None);
        let backup = bob.write_backup();
        alice.receive_cell(&bob, &bob.send_message(&alice, "new keys", 2), None);
        let bob = restore_from_backup(&backup, 7);
        bob.receive_cell(&alice, &alice.send_message(&bob, "for the secret", 3), None);
        exchange_cells(&alice, &bob, 4..40);
        bob.receive_cell(&alice, &alice.send_message(&bob, "for the new keys", 40), None);
        let message = run_call(bob.client.list_inbox(0)).into_iter().find(|message| message.text == deleted_text);
        let deletion = run_call(bob.client.delete_message(MessageReference::Inbox(message.unwrap().index)));
        let results = [deletion.keeps_backup_secret, !bob.has_secret_after_reading(None)];
        assert_eq!(results, [deleted_text == "for the secret"; 2], "L549: deleted_text is {deleted_text:?}");
    }
}

#[test]
fn leaving_a_group_erases_the_backup_secret_that_has_decrypted_its_keys() {
    for (is_joined, is_exposed) in [(false, true), (true, true), (true, false)] {
        let (alice, bob, _) = restore_with_exposed_note();
        if !is_exposed {
            bob.queue_message(&alice, "new keys");
            exchange_cells(&alice, &bob, 4..40);
        }
        let payload = qpost_messaging::messages::Payload::from_notice(40, groups::create_invitation(&alice, &bob, 0));
        let frame = alice.update(|records| records.encrypt_payload(&alice.secret, &bob.contact, payload));
        bob.accept_contact(&alice);
        bob.receive_cell(&alice, &(40, encode(&frame)), None);
        let id = run_call(bob.client.list_groups())[0].id;
        if is_joined {
            run_call(bob.client.accept_group(id));
        }
        assert!(bob.has_secret_after_reading(None));
        run_call(bob.client.leave_group(id));
        assert_eq!(bob.has_secret_after_reading(None), !(is_joined && is_exposed), "L549");
    }
}

#[test]
fn deletion_erases_the_backup_secret_that_has_decrypted_only_a_resend_of_the_message() {
    let (alice, bob) = create_answered_pair();
    bob.receive_cell(&alice, &alice.send_message(&bob, "resent", 1), None);
    let backup = bob.write_backup();
    alice.receive_cell(&bob, &restore_from_backup(&backup, 7).submit_cell(2, DELIVERED).unwrap(), None);
    let bob = restore_after_minutes(&backup, 9, 1);
    bob.receive_cell(&alice, &alice.submit_cell(3, DELIVERED).unwrap(), None);
    assert!(bob.has_secret_after_reading(None));
    run_call(bob.client.delete_message(bob.get_last_reference()));
    assert!(!bob.has_secret_after_reading(None));
}

#[test]
pub(super) fn backup_secret_is_erased_after_one_period_or_two_while_cells_wait() {
    for (lowest_pending_row, last_round) in [(None, 1500), (Some(0), 2500)] {
        let bob = restore_from_backup(&Party::create(1).write_backup(), 7);
        let results = [500, last_round, last_round + 1].map(|round| {
            let watermark = Watermark { round, retention_rounds: 1000, lowest_pending_row, lowest_scheduled_row: None };
            bob.update(|records| records.expire_backup_ratchets(&Backlog::default(), watermark, false));
            bob.has_backup_secret()
        });
        assert_eq!(results, [true, true, false]);
    }
}

#[test]
pub(super) fn superseded_backup_reports_a_message_that_the_current_one_recovers() {
    let (alice, bob) = create_answered_pair();
    let [superseded, _, current] = [(); 3].map(|()| bob.write_backup());
    advance_ratchets(&alice, &bob, 1);
    let (bob, cell) = (restore_from_backup(&superseded, 7), alice.send_message(&bob, "report", 3));
    bob.receive_cell(&alice, &cell, None);
    bob.delete_conversation(&alice);
    bob.erase_backup_secret();
    assert_eq!(bob.recover_mail(&superseded), Recovery { remaining_cell_count: 1, ..Recovery::default() });
    assert_eq!(bob.list_undecryptable_mail(), [(alice.contact.id, 1)]);
    run_call(bob.client.dismiss_undecryptable_mail(alice.contact.id));
    assert_eq!(bob.list_undecryptable_mail(), []);
    let result = crate::backup::recover_mail(&bob.client, &alice.write_backup(), None);
    assert!(matches!(result, Err(ClientError::ForeignBackup)));

    assert_eq!(
        bob.recover_mail(&current),
        Recovery { recovered_cell_count: 1, remaining_cell_count: 0, message_count: 1 }
    );
    assert_eq!(bob.list_texts(), ["report"]);
    assert!(!bob.has_backup_secret() && !can_decrypt(&bob, &alice, &cell));
    assert_eq!(run_call(bob.client.get_status()).undecryptable_cell_count, 0);
}

#[test]
fn kept_cell_expires_after_two_periods_if_the_user_has_dismissed_its_notice() {
    for (is_dismissed, round, expected_count) in [(true, 203, 1), (true, 204, 0), (false, 9000, 1)] {
        let (alice, bob) = create_answered_pair();
        let backup = bob.write_backup();
        advance_ratchets(&alice, &bob, 1);
        let bob = restore_from_backup(&backup, 7);
        bob.delete_conversation(&alice);
        bob.erase_backup_secret();
        bob.receive_cell(&alice, &alice.send_message(&bob, "report", 3), None);
        if is_dismissed {
            run_call(bob.client.dismiss_undecryptable_mail(alice.contact.id));
        }
        bob.apply_period_of_100_rounds(round);
        assert_eq!(bob.recover_mail(&backup).recovered_cell_count, expected_count, "round is {round}");
    }
}

#[test]
fn recovery_shows_no_repeated_or_deleted_message_and_none_of_a_blocked_sender() {
    for (is_resent, is_deleted) in [(true, false), (true, true), (false, false)] {
        let (alice, bob) = create_answered_pair();
        let backup = bob.write_backup();
        advance_ratchets(&alice, &bob, 1);
        let bob = restore_from_backup(&backup, 7);
        bob.delete_conversation(&alice);
        bob.erase_backup_secret();
        bob.receive_cell(&alice, &alice.send_message(&bob, "report", 3), None);
        bob.update(|records| records.set_blocked(&alice.contact, !is_resent));
        exchange_cells(&alice, &bob, 4..10);
        assert_eq!(bob.list_texts().len(), usize::from(is_resent));
        if is_deleted {
            bob.delete_conversation(&alice);
        }
        assert_eq!(bob.recover_mail(&backup).recovered_cell_count, 1);
        assert_eq!(run_call(bob.client.list_inbox(0)).len(), usize::from(is_resent && !is_deleted));
    }
}

#[test]
fn backup_has_the_prekey_of_a_pending_request_and_revives_no_used_one() {
    let (alice, bob) = create_answered_pair();
    let backup = bob.write_backup();
    alice.receive_cell(&bob, &restore_from_backup(&backup, 7).submit_cell(1, DELIVERED).unwrap(), None);
    let (bob, first_cell) = (restore_from_backup(&backup, 9), alice.send_message(&bob, "first", 2));
    bob.receive_cell(&alice, &first_cell, None);
    alice.receive_cell(&bob, &bob.submit_cell(3, DELIVERED).unwrap(), None);
    let bob = restore_from_backup(&bob.write_backup(), 11);
    assert!(!can_decrypt(&bob, &alice, &first_cell));
    bob.receive_cell(&alice, &alice.send_message(&bob, "second", 4), None);
    assert_eq!(bob.list_texts(), ["first", "second"]);
}

#[test]
fn kept_cells_are_bounded_and_strangers_displace_none_of_an_accepted_contact() {
    let bob = Party::create(0);
    let senders = Vec::from_iter((1..=MAX_KEPT_CELLS / MAX_KEPT_CELLS_PER_SENDER + 1).map(Party::create));
    bob.accept_contact(&senders[0]);
    for sender in &senders {
        let create_frame = |serial| {
            Frame::Message(RatchetMessage {
                order: SendOrder { run_round: 0, serial },
                session_id: 0,
                ciphertext: Vec::new(),
            })
        };
        bob.update(|records| {
            (0..MAX_KEPT_CELLS_PER_SENDER as u32).try_for_each(|serial| {
                records.record_frame(&bob.secret, &sender.contact, create_frame(serial), Arrival { round: 0, row: 0 })
            })
        });
        bob.receive_cell(sender, &(0, encode(&create_frame(u32::MAX))), None);
    }
    let counts = Vec::from_iter(bob.list_undecryptable_mail().into_iter().map(|(_, count)| count));
    assert_eq!(
        (counts[0], counts.iter().sum(), counts.len()),
        (MAX_KEPT_CELLS_PER_SENDER, MAX_KEPT_CELLS, senders.len())
    );
}

/// Lets Bob read and delete "second" from a copy of Alice, and then fetch her earlier "first". Returns Bob, the copy and its cell.
fn delete_between_copy_and_original(
    copy_disk: fn(&MemoryDisk) -> MemoryDisk,
    is_chain_started: bool,
) -> (Party, Party, Cell) {
    let (alice, bob) = create_answered_pair();
    if is_chain_started {
        bob.receive_cell(&alice, &alice.send_message(&bob, "greeting", 1), None);
    }
    let copy = Party::open(copy_disk(&alice.disk), 7);
    let (_, late_frame) = alice.send_message(&bob, "first", 2);
    copy.queue_message(&bob, "second");
    // A session request can precede the text.
    let mut cells = Vec::from_iter((3..5).filter_map(|round| copy.submit_cell(round, DELIVERED)));
    cells.iter().for_each(|cell| bob.receive_cell(&alice, cell, None));
    assert_eq!(bob.list_texts().last().unwrap(), "second");
    bob.delete_conversation(&alice);
    bob.receive_cell(&alice, &(5, late_frame), None);
    (bob, copy, cells.pop().unwrap())
}

#[test]
pub(super) fn saved_cell_decrypts_after_a_message_of_a_plain_copy_and_a_deletion() {
    for is_chain_started in [true, false] {
        let (bob, copy, opening_cell) = delete_between_copy_and_original(MemoryDisk::copy_files, is_chain_started);
        assert_eq!(bob.list_texts(), ["first"], "the saved message is lost");
        let is_reported =
            [&bob, &copy].map(|party| run_call(party.client.get_status()).backups.copy_unix_millis.is_some());
        assert_eq!(is_reported, [false, true]);
        // As after any restore, only the cells before the first answer lack forward secrecy.
        assert!(can_decrypt(&bob, &copy, &opening_cell));
        copy.receive_cell(&bob, &bob.send_message(&copy, "reply", 6), None);
        let cell = copy.send_message(&bob, "third", 7);
        bob.receive_cell(&copy, &cell, None);
        assert_eq!(bob.list_texts(), ["first", "third"]);
        assert!(!can_decrypt(&bob, &copy, &cell));
    }
}

/// Both cells have the same message key, and nothing distinguishes the disk from its original.
#[test]
fn saved_cell_is_reported_after_a_message_of_a_rolled_back_disk_and_a_deletion() {
    for is_chain_started in [true, false] {
        let (bob, copy, cell) = delete_between_copy_and_original(MemoryDisk::copy_contents, is_chain_started);
        assert!(!can_decrypt(&bob, &copy, &cell) && bob.list_texts().is_empty());
        assert_eq!(bob.list_undecryptable_mail(), [(copy.contact.id, 1)]);
    }
}

#[test]
pub(super) fn plain_copy_does_not_repeat_the_first_reply_of_its_original() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.accept_contact(&bob);
    let (copy, (_, frame)) = (Party::open(alice.disk.copy_files(), 7), bob.send_message(&alice, "question", 1));
    alice.receive_cell(&bob, &(2, frame.clone()), None);
    let (_, late_frame) = alice.send_message(&bob, "first", 3);
    copy.receive_cell(&bob, &(4, frame), None);
    bob.receive_cell(&alice, &copy.send_message(&bob, "second", 5), None);
    bob.delete_conversation(&alice);
    bob.receive_cell(&alice, &(6, late_frame), None);
    assert_eq!(bob.list_texts(), ["first"]);
}

#[test]
fn store_that_is_moved_ten_times_reads_a_message_of_its_first_session_after_a_deletion() {
    let (alice, mut bob) = create_answered_pair();
    advance_ratchets(&alice, &bob, 1);
    for index in 1..=10 {
        bob = Party::open(bob.disk.copy_files(), index);
        bob.send_message(&alice, "unread", 10 * index);
        bob.submit_cell(10 * index + 1, DELIVERED).unwrap();
        bob.delete_conversation(&alice);
    }
    bob.receive_cell(&alice, &alice.send_message(&bob, "report", 200), None);
    assert_eq!(bob.list_texts(), ["report"]);
}

#[test]
fn copied_directory_starts_a_session_and_a_reopened_or_renamed_one_does_not() {
    let (root, bob) = (tempfile::tempdir().unwrap(), Party::create(1));
    let [original, renamed, copied] = ["original", "renamed", "copied"].map(|name| root.path().join(name));
    create_client(&qpost_runtime::open_directory_environment(&original).unwrap(), 0);
    let send_message = |path: &std::path::Path, round| {
        let client = Client::open(qpost_runtime::open_directory_environment(path).unwrap(), Arc::new(())).unwrap();
        let alice = Party::from_client(client, MemoryDisk::new());
        let cell = alice.send_message(&bob, "text", round);
        get_message(&alice.submit_cell(round + 1, DELIVERED).unwrap_or(cell)).session_id
    };
    let session_id = send_message(&original, 10);
    assert_eq!(send_message(&original, 20), session_id);
    std::fs::rename(&original, &renamed).unwrap();
    assert_eq!(send_message(&renamed, 30), session_id);
    // A birth time has the resolution of the kernel's tick.
    std::thread::sleep(std::time::Duration::from_millis(20));
    std::fs::create_dir(&copied).unwrap();
    for entry in std::fs::read_dir(&renamed).unwrap().map(Result::unwrap) {
        std::fs::copy(entry.path(), copied.join(entry.file_name())).unwrap();
    }
    assert_ne!(send_message(&copied, 40), session_id);
}

#[test]
fn backup_lacks_the_secret_of_a_deleted_message_once_the_waiting_mail_is_read() {
    let (alice, bob) = create_answered_pair();
    let backup = bob.write_backup();
    advance_ratchets(&alice, &bob, 1);
    let (cell, bob) = (alice.send_message(&bob, "deleted", 3), restore_from_backup(&backup, 7));
    bob.receive_cell(&alice, &cell, None);
    assert!(bob.is_wrapped_for(&bob.write_backup(), &alice, &cell));
    assert!(run_call(bob.client.delete_conversation(alice.contact.id, u64::MAX)).keeps_backup_secret);
    bob.has_secret_after_reading(None);
    assert!(!bob.is_wrapped_for(&bob.write_backup(), &alice, &cell));
}
