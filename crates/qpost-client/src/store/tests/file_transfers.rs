//! Files between whole stores.

use qpost_messaging::conversation::Frame;
use qpost_messaging::messages::Message;
use qpost_messaging::messages::files::{EncryptedFile, MAX_FILE_BYTES};
use rand::Rng as _;

use super::ratchets::{can_decrypt, create_answered_pair, restore_from_backup};
use super::resends::run_timeouts;
use super::*;
use crate::store::file_transfers::{FILE_CHUNKS, MANIFESTS, MAX_UNACCEPTED_CHUNKS, UNACCEPTED_CHUNK_COUNTS};
use crate::{CancelScope, FileStatus};

pub(super) fn create_random_bytes(seed: u64, byte_count: usize) -> Vec<u8> {
    let mut bytes = vec![0; byte_count];
    Rng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

impl Party {
    /// Returns the outbox identifier.
    pub(super) fn queue_file(&self, to: &Party, name: &str, content: &[u8]) -> u64 {
        let file =
            EncryptedFile::encrypt_content(name, content, &mut self.client.environment.entropy.create_rng()).unwrap();
        self.queue_encrypted_file(to, &file)
    }

    fn queue_encrypted_file(&self, to: &Party, file: &EncryptedFile) -> u64 {
        let message = Message { file: Some(file.manifest.clone()), ..Message::from_text("caption") };
        let content = CompressedContent::from_message(&message);
        self.update(|records| records.queue_message_with_file(to.contact.clone(), message.text, &content, Some(file)))
    }

    /// Returns the latest received file.
    pub(super) fn get_last_file(&self) -> FileStatus {
        run_call(self.client.list_inbox(0)).into_iter().rev().find_map(|message| message.file).unwrap()
    }

    pub(super) fn load_last_file(&self) -> Vec<u8> {
        run_call(self.client.load_file_content(MessageReference::Inbox(self.get_last_file().id))).to_vec()
    }

    pub(super) fn count_file_chunks(&self) -> usize {
        self.update(|records| records.list_values(FILE_CHUNKS, ALL_KEYS, usize::MAX)).len()
    }
}

/// Delivers the cells of `sender` in `rounds`, and returns them.
pub(super) fn transfer_cells(sender: &Party, recipient: &Party, rounds: std::ops::Range<Round>) -> Vec<Cell> {
    let cells = Vec::from_iter(rounds.filter_map(|round| sender.submit_cell(round, DELIVERED)));
    cells.iter().for_each(|cell| recipient.receive_cell(sender, cell, None));
    cells
}

#[test]
fn summaries_of_cells_are_removed_although_their_sender_writes_no_more() {
    let (alice, bob) = create_answered_pair();
    alice.queue_file(&bob, "map.pdf", &create_random_bytes(0, 9000));
    transfer_cells(&alice, &bob, 1..9);
    let counts = [9, 9 + crate::polling::RECENT_ROUNDS].map(|round| {
        bob.apply_retention(round);
        bob.update(|records| records.count_file_cells(alice.contact.id, 9))
    });
    assert_eq!(counts, [4, 0]);
}

#[test]
fn longest_file_takes_one_cell_per_chunk_and_its_estimate_is_exact() {
    let ((alice, bob), content) = ((Party::create(0), Party::create(1)), create_random_bytes(0, MAX_FILE_BYTES));
    alice.queue_file(&bob, "map.pdf", &content);
    assert_eq!(run_call(alice.client.get_status()).queued_cell_count, 147);
    transfer_cells(&alice, &bob, 0..100);
    let (status, sent) = (run_call(alice.client.get_status()), run_call(alice.client.get_outbox_message(0)));
    assert_eq!((status.queued_cell_count, status.undelivered_message_count), (47, 1));
    assert_eq!(
        (sent.state, sent.delivery.saved_part_count, sent.delivery.part_count),
        (MessageState::Resending, 100, 147)
    );
    assert_eq!((bob.get_last_file().stored_part_count, bob.get_last_file().is_complete), (99, false));

    let [alice, bob] = [alice, bob].map(|party| Party::open(party.disk.copy_contents(), 7));
    assert_eq!(transfer_cells(&alice, &bob, 100..200).len(), 47);
    assert!(bob.load_last_file() == content && alice.list_states() == [MessageState::Delivered]);
    assert_eq!(run_call(alice.client.get_status()).undelivered_message_count, 0);
}

#[test]
fn small_or_compressible_file_shares_the_cell_of_its_caption() {
    for content in [Vec::new(), create_random_bytes(0, 3000), "time,place\n".repeat(40_000).into_bytes()] {
        let (alice, bob) = (Party::create(0), Party::create(1));
        alice.queue_file(&bob, "table.csv", &content);
        assert_eq!(transfer_cells(&alice, &bob, 0..5).len(), 1);
        assert!(bob.load_last_file() == content);
    }
}

#[test]
fn texts_to_anybody_overtake_a_file_and_do_not_wait_for_its_state() {
    let ((alice, bob), carol) = (create_answered_pair(), Party::create(2));
    let id = alice.queue_file(&bob, "photo.jpg", &create_random_bytes(0, 50_000));
    transfer_cells(&alice, &bob, 100..103);
    carol.receive_cell(&alice, &alice.send_message(&carol, "to another", 103), None);
    bob.receive_cell(&alice, &alice.send_message(&bob, "to the same", 104), None);
    assert_eq!(
        (carol.list_texts().pop().unwrap(), bob.list_texts().pop().unwrap()),
        ("to another".into(), "to the same".into())
    );
    assert_eq!(
        alice.list_states()[id as usize..],
        [MessageState::Resending, MessageState::Delivered, MessageState::Delivered]
    );
    // A chunk fits beside the short text.
    assert_eq!(bob.get_last_file().stored_part_count, 3);
}

#[test]
fn absent_recipient_gets_one_mebibyte_and_the_rest_after_its_receipts() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    (0..3).for_each(|seed| _ = alice.queue_file(&bob, "part", &create_random_bytes(seed, MAX_FILE_BYTES)));
    assert_eq!(transfer_cells(&alice, &bob, 0..310).len(), 1 + 2 * 146);
    let status = run_call(alice.client.get_status());
    assert_eq!((status.stalled_file_count, status.undelivered_message_count, status.queued_cell_count), (1, 1, 0));
    assert!(run_call(alice.client.get_outbox_message(2)).delivery.is_awaiting_receipts);
    bob.accept_contact(&alice);
    exchange_cells(&alice, &bob, 310..490);
    assert!(alice.is_everything_read() && bob.load_last_file() == create_random_bytes(2, MAX_FILE_BYTES));
}

#[test]
fn timeout_sends_one_query_and_then_only_the_expired_chunks() {
    let ((alice, bob), content) = (create_answered_pair(), create_random_bytes(0, 70_000));
    alice.queue_file(&bob, "photo.jpg", &content);
    transfer_cells(&alice, &bob, 100..118);
    let expired_cells = Vec::from_iter((118..121).filter_map(|round| alice.submit_cell(round, DELIVERED)));
    transfer_cells(&bob, &alice, 121..130);
    let queries = run_timeouts(&alice, 130..140);
    assert_eq!((expired_cells.len(), queries.len()), (3, 1));
    bob.receive_cell(&alice, &queries[0], None);
    transfer_cells(&bob, &alice, 140..160);
    assert_eq!(alice.list_states().pop(), Some(MessageState::Resending));
    assert_eq!(transfer_cells(&alice, &bob, 160..200).len(), 3);
    assert!(bob.load_last_file() == content);
}

#[test]
fn restored_sender_skips_the_chunks_that_its_original_has_sent() {
    let ((alice, bob), content) = (create_answered_pair(), create_random_bytes(0, 360_000));
    alice.queue_file(&bob, "scan.pdf", &content);
    let backup = alice.write_backup();
    transfer_cells(&alice, &bob, 100..190);
    let alice = restore_from_backup(&backup, 7);
    alice.release_messages();
    assert!(exchange_cells(&alice, &bob, 190..300) < 50);
    assert!(bob.load_last_file() == content && alice.is_everything_read());
}

#[test]
fn sender_that_is_restored_from_before_a_cancellation_delivers_the_whole_file_without_an_answer() {
    let ((alice, bob), content) = (create_answered_pair(), create_random_bytes(0, 80_000));
    let id = alice.queue_file(&bob, "scan.pdf", &content);
    transfer_cells(&alice, &bob, 100..107);
    let backup = alice.write_backup();
    assert!(run_call(alice.client.cancel_message(id)));
    transfer_cells(&alice, &bob, 107..110);
    let alice = restore_from_backup(&backup, 7);
    alice.release_messages();
    transfer_cells(&alice, &bob, 110..150);
    assert!(alice.list_states().last() == Some(&MessageState::Delivered) && bob.load_last_file() == content);
}

#[test]
fn recipient_is_told_of_a_file_that_its_restored_sender_has_lost() {
    let (alice, bob) = create_answered_pair();
    let backup = alice.write_backup();
    alice.queue_file(&bob, "scan.pdf", &create_random_bytes(0, 80_000));
    transfer_cells(&alice, &bob, 100..107);
    let alice = restore_from_backup(&backup, 7);
    alice.queue_message(&bob, "next");
    exchange_cells(&alice, &bob, 110..150);
    assert_eq!(bob.list_texts().last().unwrap(), "next");
    let file = run_call(bob.client.list_inbox(0)).into_iter().find_map(|message| message.file).unwrap();
    assert!(file.is_cancelled, "the file is still shown as arriving");
}

#[test]
fn session_request_alone_ends_a_lost_file_and_keeps_an_earlier_one() {
    let ((alice, bob), content) = (create_answered_pair(), create_random_bytes(0, 5000));
    alice.queue_file(&bob, "kept.pdf", &content);
    transfer_cells(&alice, &bob, 100..103);
    let backup = alice.write_backup();
    exchange_cells(&alice, &bob, 103..130);
    let empty_backup = alice.write_backup();
    alice.queue_file(&bob, "lost.pdf", &create_random_bytes(1, 80_000));
    transfer_cells(&alice, &bob, 130..137);
    for (backup, is_request) in [(backup, false), (empty_backup, true)] {
        let (alice, bob) = (restore_from_backup(&backup, 7), Party::open(bob.disk.copy_contents(), 8));
        let cells = transfer_cells(&alice, &bob, 140..141);
        let is_single_request = matches!(decode(&cells[0].1), Ok(Frame::SessionRequest(_)));
        assert!(is_single_request || !is_request);
        let files = run_call(bob.client.list_inbox(0)).into_iter().filter_map(|message| message.file);
        assert_eq!(
            Vec::from_iter(files.map(|file| (file.is_complete, file.is_cancelled))),
            [(true, false), (false, true)]
        );
    }
}

#[test]
fn file_that_its_restored_sender_has_lost_is_completed_by_an_unread_or_late_cell() {
    for is_unread in [true, false] {
        let ((alice, bob), content) = (create_answered_pair(), create_random_bytes(0, 10_000));
        alice.accept_contact(&bob);
        let backup = alice.write_backup();
        alice.queue_file(&bob, "scan.pdf", &content);
        let cells = Vec::from_iter((100..104).filter_map(|round| alice.submit_cell(round, DELIVERED)));
        let (last_cell, earlier_cells) = cells.split_last().unwrap();
        earlier_cells.iter().for_each(|cell| bob.receive_cell(&alice, cell, None));
        let request = restore_from_backup(&backup, 7).submit_cell(104, DELIVERED).unwrap();
        bob.receive_cell(&alice, &request, is_unread.then_some(last_cell.0));
        assert_eq!(bob.get_last_file().is_cancelled, !is_unread);
        bob.receive_cell(&alice, last_cell, None);
        assert!(bob.load_last_file() == content && !bob.get_last_file().is_cancelled);
    }
}

#[test]
fn files_beyond_a_full_list_stay_arriving() {
    let (alice, bob) = create_answered_pair();
    (0..12).for_each(|seed| _ = alice.queue_file(&bob, "part", &create_random_bytes(seed, 7000)));
    for round in 100..130 {
        transfer_cells(&alice, &bob, round..round + 1);
        let mut files = run_call(bob.client.list_inbox(0)).into_iter().filter_map(|message| message.file);
        assert!(!files.any(|file| file.is_cancelled), "round {round}");
    }
    assert!(bob.get_last_file().is_complete);
}

#[test]
fn file_of_a_silent_sender_is_stalled_after_a_retention_period_until_it_resumes() {
    let (alice, bob) = create_answered_pair();
    alice.queue_file(&bob, "scan.pdf", &create_random_bytes(0, 80_000));
    transfer_cells(&alice, &bob, 100..103);
    for (round, lowest_pending_row, is_stalled) in [(218, None, false), (999, Some(0), false), (219, None, true)] {
        let watermark = Watermark { round, retention_rounds: 100, lowest_pending_row, lowest_scheduled_row: None };
        bob.update(|records| records.read_messages(&bob.secret, watermark, |_| Ok(false)));
        assert_eq!((bob.get_last_file().is_stalled, bob.get_last_file().is_cancelled), (is_stalled, false));
    }
    transfer_cells(&alice, &bob, 220..221);
    assert!(!bob.get_last_file().is_stalled);
}

#[test]
fn cancelled_file_stops_and_its_recipient_is_told() {
    let (alice, bob) = create_answered_pair();
    let id = alice.queue_file(&bob, "wrong.jpg", &create_random_bytes(0, 50_000));
    transfer_cells(&alice, &bob, 100..105);
    assert_eq!(run_call(alice.client.get_outbox_message(id)).delivery.cancel_scope, CancelScope::Single);
    assert!(run_call(alice.client.cancel_message(id)));
    assert_eq!(transfer_cells(&alice, &bob, 105..130).len(), 1);
    assert!(bob.get_last_file().is_cancelled);
    assert_eq!([&alice, &bob].map(Party::count_file_chunks), [0, 0]);

    let id = alice.queue_file(&bob, "never.jpg", &create_random_bytes(0, 50_000));
    assert!(!run_call(alice.client.cancel_message(id)));
    assert!(transfer_cells(&alice, &bob, 130..140).is_empty());
}

#[test]
fn deletion_erases_the_key_at_both_ends_and_a_saved_file_is_still_resent() {
    let ((alice, bob), content) = (create_answered_pair(), create_random_bytes(0, 10_000));
    let backup = bob.write_backup();
    bob.queue_message(&alice, "announces the backup's key");
    exchange_cells(&alice, &bob, 90..100);
    alice.queue_file(&bob, "secret-name.jpg", &content);
    let cells = transfer_cells(&alice, &bob, 100..103);
    alice.submit_cell(103, DELIVERED).unwrap();
    let list_manifests = |party: &Party| party.update(|records| records.list_values(MANIFESTS, ALL_KEYS, usize::MAX));
    let check_erasure = |party: &Party, peer: &Party| {
        let old_record = list_manifests(party).pop().unwrap();
        party.delete_conversation(peer);
        assert!(party.update(|records| Ok(records.tables.decrypt_record(&old_record)?)).is_none());
        let exported = party.update(|records| Ok(encode(&records.export_records()?)));
        assert!(
            [&b"secret-name"[..], &content[..16]]
                .iter()
                .all(|part| !exported.windows(part.len()).any(|window| window == *part))
        );
    };
    check_erasure(&alice, &bob);
    transfer_cells(&bob, &alice, 104..115);
    run_timeouts(&alice, 115..125).iter().for_each(|cell| bob.receive_cell(&alice, cell, None));
    exchange_cells(&alice, &bob, 125..170);
    assert!(bob.load_last_file() == content);
    check_erasure(&bob, &alice);
    assert_eq!([&alice, &bob].map(Party::count_file_chunks), [0, 0]);
    assert!(!cells.iter().any(|cell| can_decrypt(&bob, &alice, cell)));

    let restored = restore_from_backup(&backup, 7);
    cells.iter().for_each(|cell| restored.receive_cell(&alice, cell, None));
    check_erasure(&restored, &alice);
    assert!(!restored.has_secret_after_reading(None));
}

#[test]
fn file_that_its_recipient_deletes_halfway_stays_deleted_and_is_not_sent_further() {
    let (alice, bob) = create_answered_pair();
    alice.queue_file(&bob, "long.pdf", &create_random_bytes(0, 360_000));
    transfer_cells(&alice, &bob, 100..110);
    bob.delete_conversation(&alice);
    assert!(exchange_cells(&alice, &bob, 110..250) < 25);
    assert!(
        bob.list_texts().is_empty() && bob.count_file_chunks() == 0 && alice.list_states() == [MessageState::Expired]
    );
}

#[test]
fn file_survives_a_block_and_the_deletion_of_other_messages() {
    let ((alice, bob), content) = (create_answered_pair(), create_random_bytes(0, 10_000));
    bob.update(|records| records.set_blocked(&alice.contact, true));
    alice.queue_file(&bob, "kept", &content);
    transfer_cells(&alice, &bob, 100..102);
    bob.update(|records| records.set_blocked(&alice.contact, false));
    bob.update(|records| records.delete_conversation(alice.contact.id, 1));
    transfer_cells(&alice, &bob, 102..110);
    assert!(bob.load_last_file() == content);
}

#[test]
fn file_to_a_revoked_recipient_is_held() {
    let (alice, bob) = create_answered_pair();
    let id = alice.queue_file(&bob, "photo.jpg", &create_random_bytes(0, 50_000));
    transfer_cells(&alice, &bob, 100..103);
    qpost_rounds::Directory::replace(&alice.client.environment, &[], [bob.contact.id].into_iter().collect()).unwrap();
    assert!(run_timeouts(&alice, 103..150).is_empty());
    let status = run_call(alice.client.get_status());
    assert_eq!((status.held_message_count, status.undelivered_message_count, status.queued_cell_count), (1, 0, 0));
    assert!(run_call(alice.client.get_outbox_message(id)).delivery.is_held);
}

#[test]
fn deviating_manifest_gives_a_safe_name_and_a_damaged_file_that_is_not_resent() {
    let (alice, bob) = create_answered_pair();
    let mut file =
        EncryptedFile::encrypt_content("", &create_random_bytes(0, 5000), &mut Rng::seed_from_u64(0)).unwrap();
    (file.manifest.name, file.manifest.byte_count) = ("../../.ssh/\u{202e}gpj.sh".into(), 1);
    alice.queue_encrypted_file(&bob, &file);
    exchange_cells(&alice, &bob, 100..130);
    let status = bob.get_last_file();
    assert_eq!((status.name.as_str(), status.is_damaged, status.is_complete), ("_gpj.sh", true, false));
    assert!(alice.is_everything_read() && bob.count_file_chunks() == 0);
}

#[test]
fn chunks_beyond_the_quota_of_strangers_arrive_after_the_acceptance() {
    let ((alice, bob), content) = ((Party::create(0), Party::create(1)), create_random_bytes(0, 20_000));
    bob.update(|records| records.insert(UNACCEPTED_CHUNK_COUNTS, (9, 0, 0), &(MAX_UNACCEPTED_CHUNKS - 2)));
    alice.queue_file(&bob, "photo.jpg", &content);
    transfer_cells(&alice, &bob, 0..10);
    assert_eq!(bob.get_last_file().stored_part_count, 2);
    bob.accept_contact(&alice);
    exchange_cells(&alice, &bob, 10..70);
    assert!(bob.load_last_file() == content);
}

#[test]
fn file_whose_first_chunks_have_expired_during_a_pause_is_delivered_whole() {
    let ((alice, bob), content) = ((Party::create(0), Party::create(1)), create_random_bytes(0, 20_000));
    alice.queue_file(&bob, "photo.jpg", &content);
    (0..4).for_each(|round| _ = alice.submit_cell(round, DELIVERED).unwrap());
    run_timeouts(&alice, 100..112).iter().for_each(|cell| bob.receive_cell(&alice, cell, None));
    assert_eq!((alice.list_states(), bob.get_last_file().is_complete), (vec![MessageState::Delivered], true), "L506");
}

#[test]
fn file_is_refused_if_its_caption_or_its_recipients_are_not_those_of_the_draft() {
    let ((alice, bob), carol) = (create_answered_pair(), Party::create(2));
    alice.accept_contact(&carol);
    run_call(alice.client.store_draft(bob.contact.id, "caption".into()));
    for (text, recipient_count, is_queued) in
        [("caption", 2, false), ("", 1, false), ("caption", 1, true), ("", 2, true)]
    {
        let recipients = crate::Recipients::Ids([bob.contact.id, carol.contact.id][..recipient_count].to_vec());
        let file = Some(crate::NewFile { name: "map.pdf".into(), content: vec![1].into() });
        let message = crate::NewMessage { file, is_draft: true, ..crate::NewMessage::from_text(recipients, text) };
        let result = run_call(async { Ok(alice.client.queue_new_message(message).await) });
        assert_eq!(!matches!(result, Err(ClientError::DraftChanged)), is_queued, "S464");
    }
}

#[test]
fn recent_cells_of_files_exclude_texts_and_outlast_a_deletion() {
    let (alice, bob) = create_answered_pair();
    alice.queue_message(&bob, "text");
    transfer_cells(&alice, &bob, 1..2);
    alice.queue_file(&bob, "photo.jpg", &create_random_bytes(0, 42_500));
    assert_eq!(transfer_cells(&alice, &bob, 2..20).len(), 13);
    run_call(bob.client.delete_message(MessageReference::Inbox(bob.get_last_file().id)));
    let count_cells = |peer, round| bob.update(|records| records.count_file_cells(peer, round));
    assert_eq!([20, 76, 78].map(|round| count_cells(alice.contact.id, round)), [13, 2, 0]);
    assert_eq!(count_cells(bob.contact.id, 20), 0);
}

#[test]
fn missing_parts_are_those_of_recent_incomplete_texts() {
    let (alice, bob) = create_answered_pair();
    alice.queue_message(&bob, &qpost_fixtures::create_random_text(0, 40_000));
    transfer_cells(&alice, &bob, 1..3);
    let count_parts = |round| bob.update(|records| records.count_missing_parts(alice.contact.id, round));
    let counts = [3, 70].map(count_parts);
    assert_eq!(counts, [transfer_cells(&alice, &bob, 3..30).len() as u32, 0]);
    assert!(counts[0] > 0 && count_parts(30) == 0);
}

#[test]
fn cells_that_wait_for_earlier_ones_count_as_files_or_show_their_missing_parts() {
    for is_file in [false, true] {
        let (alice, bob) = (Party::create(0), Party::create(1));
        match is_file {
            true => _ = alice.queue_file(&bob, "photo.jpg", &create_random_bytes(0, 42_500)),
            false => alice.queue_message(&bob, &qpost_fixtures::create_random_text(0, 40_000)),
        }
        let cells = Vec::from_iter((1..30).filter_map(|round| alice.submit_cell(round, DELIVERED)));
        cells[3..6].iter().for_each(|cell| bob.receive_cell(&alice, cell, Some(0)));
        assert_eq!(bob.update(|records| records.list_values(WAITING_CELLS, ALL_KEYS, 9)).len(), 3);
        let peer = alice.contact.id;
        let counts =
            bob.update(|records| Ok([records.count_file_cells(peer, 30)?, records.count_missing_parts(peer, 30)?]));
        assert_eq!(counts, if is_file { [3, 0] } else { [0, cells.len() as u32 - 3] }, "W799");
    }
}

#[test]
fn cancelled_text_has_no_missing_parts() {
    let (alice, bob) = create_answered_pair();
    alice.queue_message(&bob, &qpost_fixtures::create_random_text(0, 60_000));
    transfer_cells(&alice, &bob, 1..3);
    run_call(alice.client.cancel_message(0));
    let count_parts = || bob.update(|records| records.count_missing_parts(alice.contact.id, 5));
    assert!(count_parts() > 10);
    alice.queue_file(&bob, "photo.jpg", &create_random_bytes(0, 42_500));
    transfer_cells(&alice, &bob, 3..4);
    assert_eq!(count_parts(), 0, "W853");
}
