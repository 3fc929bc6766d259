use proptest::prelude::{any, prop_assert, proptest};
use qpost_messaging::conversation::{Frame, RatchetMessage, SendOrder};
use rand::seq::SliceRandom;

use super::*;
use crate::polling::{Extent, MailboxReading};
use crate::store::backup_ratchets::BACKUP_RATCHETS;
use crate::store::ratchets::RATCHET_SNAPSHOTS;
use crate::testing::create_proptest_config;

/// Deletes no message, but erases the keys that every deletion erases, and the backup secret.
pub(super) fn erase_snapshots(party: &Party, peer: &Party) {
    run_call(party.client.delete_conversation(peer.contact.id, 0));
    party.erase_backup_secret();
}

/// Returns whether the keys that `party` holds after a deletion decrypt `cell`.
pub(super) fn can_decrypt(party: &Party, from: &Party, cell: &Cell) -> bool {
    let get_snapshots =
        || party.update(|records| records.get_erasable(RATCHET_SNAPSHOTS, (from.contact.id.0.into(), 0, 0)));
    // Only the deletion of the messages erases the secret, so a copy does that.
    let copy = Party::open(party.disk.copy_contents(), 1);
    copy.delete_conversation(from);
    copy.has_secret_after_reading(None);
    run_call(party.client.delete_conversation(from.contact.id, 0));
    assert!(get_snapshots().is_none());
    let Ok(Frame::Message(message)) = decode(&cell.1) else { panic!("the cell has no message") };
    let pair_key = party.secret.derive_incoming_key(&from.contact);
    let ratchets = [party.update(|records| records.load_ratchet(from.contact.id)), Ratchet::default()];
    let backup_ratchets = party.update(|records| records.load_backup_ratchets(from.contact.id));
    let secret = copy.update(|records| records.load_backup_secret());
    secret.is_some_and(|secret| secret.decrypt_message(&message, &pair_key).is_some())
        || ratchets
            .into_iter()
            .chain(backup_ratchets)
            .any(|mut ratchet| ratchet.decrypt_message(&message, &pair_key).is_some())
}

#[test]
fn only_cells_before_the_first_reply_stay_decryptable_even_if_both_sides_start() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    for round in 0..6 {
        let cells = [alice.send_message(&bob, "ping", round), bob.send_message(&alice, "pong", round)];
        for (cell, (from, to)) in cells.iter().zip([(&alice, &bob), (&bob, &alice)]) {
            assert!(can_decrypt(to, from, cell));
            to.receive_cell(from, cell, None);
            assert_eq!(can_decrypt(to, from, cell), round == 0);
        }
    }
    assert_eq!((alice.list_texts().len(), bob.list_texts().len()), (6, 6));
}

#[test]
fn old_ratchet_records_are_unreadable() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.send_message(&bob, "first", 0);
    let old_record = alice.update(|records| records.get(RATCHETS, (1, 0, 0))).unwrap();
    assert!(alice.update(|records| Ok(records.tables.decrypt_record(&old_record)?)).is_some());
    alice.send_message(&bob, "second", 1);
    assert!(alice.update(|records| Ok(records.tables.decrypt_record(&old_record)?)).is_none());
}

#[test]
fn a_backlog_in_shuffled_batches_needs_no_resend() {
    [false, true].into_iter().for_each(check_shuffled_backlog);
}

fn check_shuffled_backlog(has_answer: bool) {
    // More than the 2,000 messages that the library can skip.
    const CELL_COUNT: u64 = 2304;
    let (alice, bob) = (Party::create(0), Party::create(1));
    // The answer makes all cells part of one chain, which the static prekey does not decrypt.
    if has_answer {
        alice.receive_cell(&bob, &bob.send_message(&alice, "answer", 0), None);
    }
    let mut cells = Vec::new();
    for round in 0..CELL_COUNT {
        cells.push(alice.send_message(&bob, &round.to_string(), round));
        super::outbox::abandon_messages(&alice, &bob);
    }
    let mut pending_rows: std::collections::BTreeSet<u64> = (0..CELL_COUNT).collect();
    for batch in cells.chunks_mut(256) {
        batch.shuffle(&mut Rng::seed_from_u64(batch[0].0));
        for cell in batch {
            pending_rows.remove(&cell.0);
            bob.receive_cell(&alice, cell, pending_rows.first().copied());
        }
    }
    assert_eq!(bob.list_texts(), (0..CELL_COUNT).map(|round| round.to_string()).collect::<Vec<_>>());
}

#[test]
fn a_replay_causes_no_request() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    bob.accept_contact(&alice);
    let cell = alice.send_message(&bob, "text", 0);
    bob.receive_cell(&alice, &cell, None);
    assert_eq!(exchange_cells(&alice, &bob, 1..30), 1);
    bob.receive_cell(&alice, &cell, None);
    assert_eq!((exchange_cells(&alice, &bob, 30..60), bob.list_texts().len()), (0, 1));
}

#[test]
fn a_restored_sender_resends_with_forward_secrecy_although_a_request_is_lost() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    bob.accept_contact(&alice);
    alice.queue_message(&bob, "first");
    exchange_cells(&alice, &bob, 0..10);
    bob.receive_cell(&alice, &alice.send_message(&bob, "second", 10), None);
    let copy = alice.disk.copy_contents();
    bob.receive_cell(&alice, &alice.send_message(&bob, "third", 11), None);

    erase_snapshots(&bob, &alice);
    let alice = Party::open(copy, 7);
    bob.receive_cell(&alice, &alice.send_message(&bob, "fourth", 12), None);
    assert_eq!(bob.list_texts().len(), 3);
    assert_eq!(run_call(bob.client.get_status()).undecryptable_cell_count, 1);
    bob.submit_cell(13, CellOutcome::Failed).unwrap();
    alice.receive_cell(&bob, &bob.submit_cell(14, DELIVERED).unwrap(), None);
    let cell = alice.submit_cell(15, DELIVERED).unwrap();
    bob.receive_cell(&alice, &cell, None);
    assert!(!can_decrypt(&bob, &alice, &cell));
    assert_eq!(bob.list_texts(), ["first", "second", "third", "fourth"]);
}

#[test]
fn two_copies_of_a_sender_share_no_ciphertext_block_for_the_same_text() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.send_message(&bob, "first", 0);
    alice.queue_message(&bob, &create_random_text("x", 1000));
    let copies = [7, 8].map(|seed| Party::open(alice.disk.copy_contents(), seed));
    let [left, right] = copies.each_ref().map(|copy| copy.submit_cell(1, DELIVERED).unwrap().1);
    let equal_count = left.iter().zip(&right).filter(|(left, right)| left == right).count();
    // The headers have about 50 bytes.
    assert!(left.len() > 1000 && equal_count < 64, "{equal_count} of {} bytes are equal", left.len());
    // CBC with a repeated key reveals a relation of two plaintext blocks only if two ciphertext blocks are equal.
    let blocks = std::collections::BTreeSet::from_iter(left[64..].windows(16));
    assert!(right[64..].windows(16).all(|block| !blocks.contains(block)));

    // Even for the same frame, the bodies agree only in the round's mask and tag.
    let frame = decode(&left).unwrap();
    let [left, right] = copies.each_ref().map(|copy| {
        copy.update(|records| {
            Ok(copy.secret.seal_body(
                &bob.contact,
                bob.contact.id,
                qpost_protocol::SubmissionId { round: 1, client: copy.contact.id },
                &frame,
                &mut records.tables.rng,
            ))
        })
    });
    assert_eq!(
        Vec::from_iter((0..left.len()).filter(|&index| left[index] == right[index])),
        [0, qpost_protocol::table::TAG_INDEX]
    );
    let distance: u32 = left.iter().zip(&right).map(|(left, right)| (left.value() ^ right.value()).count_ones()).sum();
    // The standard deviation is 93.
    assert!(distance.abs_diff(31 * left.len() as u32 / 2) < 500, "distance is {distance}");
}

#[test]
fn cells_from_before_a_restore_are_read_first_in_every_fetch_order() {
    [false, true].into_iter().for_each(check_order_across_restore);
}

fn check_order_across_restore(has_answer: bool) {
    let (alice, bob) = (Party::create(0), Party::create(1));
    if has_answer {
        alice.receive_cell(&bob, &bob.send_message(&alice, "answer", 0), None);
    }
    bob.receive_cell(&alice, &alice.send_message(&bob, "0", 0), None);
    let (alice_copy, bob_copy) = (alice.disk.copy_contents(), bob.disk.copy_contents());
    // If all were written in the same millisecond, the random tags of the two runs would decide the order.
    let send_message = |alice: &Party, round: Round| {
        let text = round.to_string();
        alice.update(|records| {
            records.unix_millis = round;
            records.queue_message(bob.contact.clone(), text.clone(), &CompressedContent::from_text(&text))
        });
        alice.submit_cell(round, DELIVERED).unwrap()
    };
    let mut cells = Vec::from_iter((1..3).map(|round| send_message(&alice, round)));
    let restored_disk = {
        let alice = Party::open(alice_copy, 7);
        cells.extend((3..5).map(|round| send_message(&alice, round)));
        alice.disk.copy_contents()
    };
    for seed in 0..24 {
        let (alice, bob) = (Party::open(restored_disk.copy_contents(), 8), Party::open(bob_copy.copy_contents(), 9));
        cells.shuffle(&mut Rng::seed_from_u64(seed));
        for (index, cell) in cells.iter().enumerate() {
            bob.receive_cell(&alice, cell, cells[index + 1..].iter().map(|cell| cell.0).min());
        }
        exchange_cells(&alice, &bob, 5..15);
        assert_eq!(bob.list_texts(), ["0", "1", "2", "3", "4"]);
    }
}

#[test]
fn branches_that_decrypt_together_are_read_in_send_order() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    let restored = Party::open(alice.disk.copy_contents(), 7);
    let cells = [(&alice, 1), (&alice, 2), (&restored, 3)]
        .map(|(sender, round)| sender.send_message(&bob, &round.to_string(), round));
    for (index, lowest_pending_row) in [(2, Some(1)), (1, Some(1)), (0, None)] {
        bob.receive_cell(&alice, &cells[index], lowest_pending_row);
    }
    assert_eq!(bob.list_texts(), ["1", "2", "3"]);
}

#[test]
fn a_seeded_exchange_repeats_exactly() {
    let run_exchange = || {
        let (alice, bob) = (Party::create(0), Party::create(1));
        for (from, to) in [(&alice, &bob), (&bob, &alice)] {
            from.update(|records| {
                // A message's identifier has the device's time.
                (records.unix_millis, records.local_unix_millis) = (0, 0);
                records.queue_message(to.contact.clone(), "text".to_owned(), &CompressedContent::from_text("text"))
            });
        }
        bob.receive_cell(&alice, &alice.submit_cell(0, DELIVERED).unwrap(), None);
        bob.submit_cell(1, DELIVERED).unwrap()
    };
    assert_eq!(run_exchange(), run_exchange());
}

proptest! {
    #![proptest_config(create_proptest_config(24))]
    #[test]
    fn nothing_is_lost_or_repeated_despite_failures_delays_power_losses_and_restores(seed: u64) {
        let mut rng = Rng::seed_from_u64(seed);
        let mut parties = [Party::create(0), Party::create(1)];
        let mut copies = [0, 1].map(|side| parties[side].disk.copy_contents());
        let mut in_transit: [Vec<Cell>; 2] = Default::default();
        // The texts that are queued after the last restore.
        let mut expected: [Vec<String>; 2] = Default::default();
        for round in 0..120 {
            for (side, other) in [(0, 1), (1, 0)] {
                match rng.random_range(0..40) {
                    0 => copies[side] = parties[side].disk.copy_contents(),
                    1 | 2 if round < 100 => {
                        parties[side] = Party::open(copies[side].copy_contents(), rng.random());
                        expected = Default::default();
                    }
                    3..8 => {
                        let disk = parties[side].disk.copy_contents();
                        disk.lose_random_unsynced_writes(&mut rng);
                        parties[side] = Party::open(disk, rng.random());
                    }
                    8..20 => {
                        parties[side].queue_message(&parties[other], &round.to_string());
                        expected[other].push(round.to_string());
                    }
                    _ => {}
                }
                let is_saved = rng.random_bool(0.8);
                let cell = parties[side].submit_cell(round, if is_saved { DELIVERED } else { CellOutcome::Failed });
                in_transit[other].extend(cell.filter(|_| is_saved || rng.random()));
                while !in_transit[side].is_empty() && rng.random_bool(0.4) {
                    let cell = in_transit[side].swap_remove(rng.random_range(0..in_transit[side].len()));
                    parties[side].receive_cell(&parties[other], &cell, in_transit[side].iter().map(|cell| cell.0).min());
                }
            }
        }
        for (side, other) in [(0, 1), (1, 0)] {
            in_transit[side].sort();
            in_transit[side].iter().for_each(|cell| parties[side].receive_cell(&parties[other], cell, None));
        }
        exchange_cells(&parties[0], &parties[1], 120..400);
        prop_assert!(exchange_cells(&parties[0], &parties[1], 400..440) == 0);
        for (party, expected) in parties.iter().zip(expected) {
            // A restore leaves gaps, which time out. No resend after retention has happened yet.
            let watermark = Watermark { round: 440, retention_rounds: 0, lowest_pending_row: None, lowest_scheduled_row: None };
            party.update(|records| records.read_messages(&party.secret, watermark, |_| Ok(false)));
            let texts = party.list_texts();
            prop_assert!(expected.iter().all(|text| texts.contains(text)), "{texts:?} lacks one of {expected:?}");
        }
        for first_round in [500, 1000] {
            parties.iter().for_each(|party| party.apply_retention(first_round));
            exchange_cells(&parties[0], &parties[1], first_round..first_round + 200);
        }
        for party in &parties {
            let texts = party.list_texts();
            prop_assert!(texts.iter().collect::<std::collections::BTreeSet<_>>().len() == texts.len());
            prop_assert!(party.is_everything_read());
        }
    }

    #[test]
    fn arbitrary_bytes_do_not_decrypt_or_panic(ciphertext in any::<Vec<u8>>(), session_id: u32) {
        let message = RatchetMessage { order: SendOrder { run_round: u32::MAX, serial: u32::MAX }, session_id, ciphertext };
        prop_assert!(Ratchet::default().decrypt_message(&message, &Secret::from_bytes([0; 32])).is_none());
    }
}

/// Returns two parties, of which the first sends in a chain that the static prekey does not decrypt.
pub(super) fn create_answered_pair() -> (Party, Party) {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.receive_cell(&bob, &bob.send_message(&alice, "answer", 0), None);
    (alice, bob)
}

#[test]
fn refused_submissions_use_one_key_and_an_earlier_cell_decrypts_after_them() {
    let (alice, bob) = create_answered_pair();
    let first_cell = alice.send_message(&bob, "first", 1);
    alice.queue_message(&bob, "second");
    let frames = (2..2100).map(|round| alice.submit_cell(round, CellOutcome::Failed).unwrap().1);
    let frame_count = std::collections::BTreeSet::from_iter(frames).len();
    bob.receive_cell(&alice, &alice.submit_cell(2100, DELIVERED).unwrap(), None);
    bob.receive_cell(&alice, &(2101, first_cell.1), None);
    assert_eq!(bob.list_texts(), ["first", "second"]);
    assert_eq!(frame_count, 1);
}

#[test]
fn run_with_a_slow_clock_sorts_after_the_previous_run() {
    let (alice, bob) = create_answered_pair();
    let first_cell = alice.send_message(&bob, "first", 500);
    let alice = Party::open(alice.disk.copy_contents(), 7);
    alice.queue_message(&bob, "second");
    (100..150).for_each(|round| drop(alice.submit_cell(round, CellOutcome::Failed)));
    let second_cell = alice.submit_cell(501, DELIVERED).unwrap();
    bob.receive_cell(&alice, &second_cell, Some(500));
    bob.receive_cell(&alice, &first_cell, None);
    assert_eq!(bob.list_texts(), ["first", "second"]);
    let sort_keys = [first_cell, second_cell].map(|cell| match decode(&cell.1) {
        Ok(Frame::Message(message)) => message.order.to_sort_key(),
        _ => panic!("the cell has no message"),
    });
    assert!(sort_keys.is_sorted());
}

#[test]
fn cells_that_are_committed_in_reverse_order_all_decrypt() {
    let (alice, bob) = create_answered_pair();
    let cells = Vec::from_iter((0..100).map(|round| alice.send_message(&bob, &round.to_string(), round)));
    for (row, (_, frame)) in (100..).zip(cells.into_iter().rev()) {
        bob.receive_cell(&alice, &(row, frame), None);
    }
    assert_eq!(bob.list_texts(), Vec::from_iter((0..100).map(|round| round.to_string())));
}

#[test]
fn cell_decrypts_after_twenty_later_exchanges() {
    let (alice, bob) = create_answered_pair();
    let late_cell = alice.send_message(&bob, "late", 1);
    for round in 2..22 {
        bob.receive_cell(&alice, &alice.send_message(&bob, "ping", round), None);
        alice.receive_cell(&bob, &bob.send_message(&alice, "pong", round), None);
    }
    bob.receive_cell(&alice, &(22, late_cell.1), None);
    assert_eq!(bob.list_texts().len(), 21);
}

#[test]
fn unreadable_row_does_not_hold_the_cell_after_a_failed_one() {
    let (mut alice, bob) = create_answered_pair();
    for round in [10, 20] {
        alice.queue_message(&bob, "first");
        alice.submit_cell(round, CellOutcome::Failed);
        if round == 20 {
            alice = Party::open(alice.disk.copy_contents(), 7);
        }
        let (row, frame) = alice.send_message(&bob, "second", round + 1);
        let watermark =
            Watermark { round, retention_rounds: 1000, lowest_pending_row: Some(0), lowest_scheduled_row: None };
        bob.update(|records| {
            records.record_frame(&bob.secret, &alice.contact, decode(&frame).unwrap(), Arrival { round, row })?;
            records.decrypt_cells(&bob.secret, watermark)?;
            records.read_messages(&bob.secret, watermark, |_| Ok(false))
        });
    }
    assert_eq!(bob.list_texts(), ["first", "second", "first", "second"]);
}

pub(super) fn restore_from_backup(backup: &[u8], seed: u64) -> Party {
    restore_after_minutes(backup, seed, 0)
}

pub(super) fn restore_after_minutes(backup: &[u8], seed: u64, minute_count: u64) -> Party {
    // A virtual clock has no boot time, like that of another device.
    let unix_millis = Clock::from_system().get_unix_millis() + 60_000 * minute_count;
    let (disk, clock) = (MemoryDisk::new(), run_call(async { Ok(Clock::from_virtual_time(unix_millis)) }));
    crate::restore_backup(
        &Environment { clock, ..create_environment(&disk, seed) },
        backup,
        crate::Passphrase::refuse_request,
    )
    .unwrap();
    Party::open(disk, seed + 1)
}

#[test]
fn sender_that_is_restored_after_a_refusal_encrypts_a_new_frame() {
    let (alice, bob) = create_answered_pair();
    alice.queue_message(&bob, "text");
    alice.submit_cell(1, CellOutcome::Failed);
    let alice = restore_from_backup(&run_call(alice.client.create_backup()), 7);
    alice.release_messages();
    exchange_cells(&alice, &bob, 2..3);
    assert_eq!(bob.list_texts(), ["text"]);
}

#[test]
fn saved_cell_decrypts_after_a_plain_copy_of_its_sender_has_used_its_key() {
    for is_chain_started in [false, true] {
        let (alice, bob) = create_answered_pair();
        if is_chain_started {
            bob.receive_cell(&alice, &alice.send_message(&bob, "greeting", 1), None);
            bob.delete_conversation(&alice);
        }
        let copy = Party::open(alice.disk.copy_contents(), 7);
        let (_, late_frame) = alice.send_message(&bob, "first", 2);
        copy.queue_message(&bob, "second");
        exchange_cells(&copy, &bob, 3..30);
        bob.receive_cell(&alice, &(30, late_frame), None);
        assert_eq!(bob.list_texts(), ["second", "first"]);
    }
}

#[test]
fn delivered_message_is_read_after_both_ends_restore_earlier_backups() {
    let (alice, bob) = create_answered_pair();
    let backups = [&alice, &bob].map(|party| run_call(party.client.create_backup()));
    let cell = alice.send_message(&bob, "report", 1);
    let (alice, bob) = (restore_from_backup(&backups[0], 7), restore_from_backup(&backups[1], 9));
    bob.receive_cell(&alice, &cell, None);
    exchange_cells(&alice, &bob, 2..60);
    assert_eq!(bob.list_texts(), ["report"], "the delivered message is lost");
}

#[test]
fn pending_session_request_survives_a_backup() {
    let (alice, bob) = create_answered_pair();
    let bob = restore_from_backup(&run_call(bob.client.create_backup()), 7);
    bob.receive_cell(&alice, &alice.send_message(&bob, "text", 1), None);
    let bob = restore_from_backup(&run_call(bob.client.create_backup()), 9);
    exchange_cells(&alice, &bob, 2..10);
    assert_eq!(bob.list_texts(), ["text"]);
}

#[test]
fn backup_of_a_restored_recipient_still_decrypts_the_next_chain_of_its_sender() {
    let (alice, bob) = create_answered_pair();
    bob.receive_cell(&alice, &alice.send_message(&bob, "greeting", 1), None);
    alice.receive_cell(&bob, &bob.send_message(&alice, "question", 2), None);
    let bob = restore_from_backup(&run_call(bob.client.create_backup()), 7);
    let bob = restore_from_backup(&run_call(bob.client.create_backup()), 9);
    let cells = [3, 4].map(|round| alice.send_message(&bob, &round.to_string(), round));
    cells.iter().for_each(|cell| bob.receive_cell(&alice, cell, None));
    assert_eq!(bob.list_texts(), ["greeting", "3", "4"]);
    assert!(!can_decrypt(&bob, &alice, &cells[0]));
}

/// The recipient's answer has a ratchet key that is newer than its backup.
#[test]
fn message_after_a_further_exchange_is_read_after_both_ends_restore_earlier_backups() {
    let (alice, bob) = create_answered_pair();
    let backups = [&alice, &bob].map(|party| run_call(party.client.create_backup()));
    bob.receive_cell(&alice, &alice.send_message(&bob, "greeting", 1), None);
    alice.receive_cell(&bob, &bob.send_message(&alice, "question", 2), None);
    let cell = alice.send_message(&bob, "report", 3);
    let (alice, bob) = (restore_from_backup(&backups[0], 7), restore_from_backup(&backups[1], 9));
    bob.receive_cell(&alice, &cell, None);
    exchange_cells(&alice, &bob, 4..60);
    assert_eq!(bob.list_texts(), ["report"], "the delivered message is lost");
}

#[test]
fn saved_cell_decrypts_after_a_plain_copy_has_used_its_key_and_the_recipient_has_cancelled_a_reply() {
    let (alice, bob) = create_answered_pair();
    let copy = Party::open(alice.disk.copy_contents(), 7);
    let (_, late_frame) = alice.send_message(&bob, "first", 1);
    bob.receive_cell(&alice, &copy.send_message(&bob, "second", 2), None);
    bob.queue_message(&alice, "cancelled");
    run_call(bob.client.cancel_message(1));
    bob.receive_cell(&alice, &(3, late_frame), None);
    assert_eq!(bob.list_texts(), ["second", "first"]);
}

#[test]
fn no_snapshot_decrypts_the_resend_of_a_deleted_message() {
    let (alice, bob) = create_answered_pair();
    bob.receive_cell(&alice, &alice.send_message(&bob, "deleted", 1), None);
    bob.delete_conversation(&alice);
    bob.receive_cell(&alice, &alice.send_message(&bob, "kept", 2), None);
    let key = (alice.contact.id.0.into(), 0, 0);
    let old_record = bob.update(|records| records.get(RATCHET_SNAPSHOTS, key)).unwrap();
    alice.apply_retention(1);
    let resend = alice.submit_cell(3, DELIVERED).unwrap();
    alice.receive_cell(&bob, &bob.send_message(&alice, "reply", 4), None);
    // The cell of a new chain is decrypted in the same transaction.
    let later_cell = alice.send_message(&bob, "later", 5);
    let arrival = Arrival { round: 3, row: 3 };
    bob.update(|records| records.record_frame(&bob.secret, &alice.contact, decode(&resend.1).unwrap(), arrival));
    bob.receive_cell(&alice, &later_cell, None);
    let Ok(Frame::Message(message)) = decode(&resend.1) else { panic!("the cell has no message") };
    for mut snapshot in bob.update(|records| records.load_snapshots(alice.contact.id)) {
        assert!(snapshot.decrypt_message(&message, &bob.secret.derive_incoming_key(&alice.contact)).is_none());
    }
    assert!(bob.update(|records| Ok(records.tables.decrypt_record(&old_record)?)).is_none());
    assert_eq!(bob.list_texts(), ["kept", "later"]);
}

#[test]
fn restored_recipient_decrypts_the_cell_after_the_resend_of_a_deleted_message() {
    let (alice, bob) = create_answered_pair();
    bob.receive_cell(&alice, &alice.send_message(&bob, "deleted", 1), None);
    bob.delete_conversation(&alice);
    let bob = restore_from_backup(&run_call(bob.client.create_backup()), 7);
    alice.apply_retention(1);
    bob.receive_cell(&alice, &alice.submit_cell(2, DELIVERED).unwrap(), None);
    bob.receive_cell(&alice, &alice.send_message(&bob, "report", 3), None);
    assert_eq!(bob.list_texts(), ["report"]);
}

#[test]
fn resend_of_a_message_that_is_not_deleted_erases_no_snapshot() {
    let (alice, bob) = create_answered_pair();
    bob.delete_conversation(&alice);
    bob.receive_cell(&alice, &alice.send_message(&bob, "kept", 1), None);
    alice.apply_retention(1);
    bob.receive_cell(&alice, &alice.submit_cell(2, DELIVERED).unwrap(), None);
    assert!(bob.update(|records| records.get_erasable(RATCHET_SNAPSHOTS, (alice.contact.id.0.into(), 0, 0))).is_some());
}

#[test]
fn message_that_was_queued_in_a_backup_may_arrive_after_its_cancellation() {
    let (alice, bob) = create_answered_pair();
    alice.queue_message(&bob, "in the backup");
    let alice = restore_from_backup(&run_call(alice.client.create_backup()), 7);
    alice.queue_message(&bob, "after the restore");
    let new_id = run_call(alice.client.list_outbox())[1].record.id;
    assert_eq!([new_id, 0].map(|id| run_call(alice.client.cancel_message(id))), [false, true]);
}

#[test]
fn restored_recipient_starts_a_session_before_a_cell_is_undecryptable() {
    let (alice, bob) = create_answered_pair();
    let backup = run_call(bob.client.create_backup());
    bob.receive_cell(&alice, &alice.send_message(&bob, "greeting", 1), None);
    alice.receive_cell(&bob, &bob.send_message(&alice, "question", 2), None);
    exchange_cells(&alice, &bob, 3..10);
    let bob = restore_from_backup(&backup, 7);
    exchange_cells(&alice, &bob, 10..30);
    let cell = alice.send_message(&bob, "report", 30);
    alice.delete_conversation(&bob);
    bob.receive_cell(&alice, &cell, None);
    assert_eq!(bob.list_texts(), ["report"], "the delivered message is lost");
}

#[test]
fn trial_run_of_a_backup_leaves_the_sessions_of_the_original_usable() {
    let (alice, bob) = create_answered_pair();
    exchange_cells(&alice, &bob, 1..10);
    exchange_cells(&alice, &restore_from_backup(&run_call(bob.client.create_backup()), 7), 10..30);
    bob.receive_cell(&alice, &alice.send_message(&bob, "report", 30), None);
    assert_eq!(bob.list_texts(), ["report"]);
}

/// Returns a pair in which a backup of the first can decrypt the next receipts of the second.
fn create_greeted_pair() -> (Party, Party) {
    let (alice, bob) = create_answered_pair();
    bob.receive_cell(&alice, &alice.send_message(&bob, "greeting", 0), None);
    (alice, bob)
}

#[test]
fn restored_message_is_shown_before_it_is_confirmed_although_the_original_has_cancelled_it() {
    for has_earlier_receipt in [false, true] {
        let (alice, bob) = create_greeted_pair();
        let report = create_random_text("x", 6000);
        [&report, "later"].iter().for_each(|text| alice.queue_message(&bob, text));
        let backup = run_call(alice.client.create_backup());
        exchange_cells(&alice, &bob, 1..2);
        run_call(alice.client.cancel_message(1));
        bob.receive_cell(&alice, &alice.submit_cell(2, DELIVERED).unwrap(), None);
        let alice = restore_from_backup(&backup, 7);
        alice.release_messages();
        if has_earlier_receipt {
            alice.receive_cell(&bob, &(3..20).find_map(|round| bob.submit_cell(round, DELIVERED)).unwrap(), None);
        }
        exchange_cells(&alice, &bob, 20..80);
        assert!(bob.list_texts() == ["greeting", "later", &report], "has_earlier_receipt is {has_earlier_receipt}");
        assert!(alice.is_everything_read());
    }
}

#[test]
fn restored_message_is_shown_although_its_replacement_waits_for_a_predecessor() {
    let (alice, bob) = create_answered_pair();
    let (_, late_frame) = alice.send_message(&bob, "first", 1);
    alice.queue_message(&bob, "second");
    let backup = run_call(alice.client.create_backup());
    alice.submit_cell(2, CellOutcome::Failed);
    run_call(alice.client.cancel_message(1));
    bob.receive_cell(&alice, &alice.send_message(&bob, "third", 3), None);
    let alice = restore_from_backup(&backup, 7);
    alice.release_messages();
    bob.receive_cell(&alice, &alice.submit_cell(4, DELIVERED).unwrap(), None);
    bob.receive_cell(&alice, &(5, late_frame), None);
    assert_eq!(bob.list_texts(), ["first", "second", "third"]);
}

#[test]
fn receipt_does_not_confirm_a_restored_message_whose_sequence_number_has_passed_to_its_successor() {
    let (alice, bob) = create_greeted_pair();
    ["first", "second"].iter().for_each(|text| alice.queue_message(&bob, text));
    let backup = run_call(alice.client.create_backup());
    run_call(alice.client.cancel_message(1));
    bob.receive_cell(&alice, &alice.submit_cell(1, DELIVERED).unwrap(), None);
    let alice = restore_from_backup(&backup, 7);
    alice.release_messages();
    // A receipt arrives while the restored messages are queued, and another while their cell is saved. That cell is lost.
    alice.receive_cell(&bob, &bob.send_message(&alice, "reply", 2), None);
    let (_, record_result) = super::outbox::take_cell(&alice, 3);
    record_result(CellOutcome::Saved);
    alice.receive_cell(&bob, &bob.send_message(&alice, "second reply", 4), None);
    assert_eq!(alice.list_texts(), ["answer", "reply", "second reply"]);
    record_result(CellOutcome::Failed);
    exchange_cells(&alice, &bob, 5..60);
    assert!(bob.list_texts() == ["greeting", "second", "first"] && alice.is_everything_read());
}

/// Returns a pair, and a backup of the second that precedes their latest exchange.
fn create_pair_with_stale_backup() -> (Party, Party, Vec<u8>) {
    let (alice, bob) = create_answered_pair();
    let backup = run_call(bob.client.create_backup());
    bob.receive_cell(&alice, &alice.send_message(&bob, "greeting", 1), None);
    alice.receive_cell(&bob, &bob.send_message(&alice, "question", 2), None);
    exchange_cells(&alice, &bob, 3..10);
    (alice, bob, backup)
}

#[test]
fn original_and_later_restores_decrypt_after_the_trial_run_of_a_stale_backup() {
    let (alice, bob, backup) = create_pair_with_stale_backup();
    exchange_cells(&alice, &restore_from_backup(&backup, 7), 10..30);
    let cell = alice.send_message(&bob, "report", 30);
    bob.receive_cell(&alice, &cell, None);
    assert_eq!(bob.list_texts(), ["greeting", "report"]);
    assert!(!can_decrypt(&bob, &alice, &cell));
    exchange_cells(&alice, &bob, 31..50);

    let bob = restore_from_backup(&backup, 9);
    exchange_cells(&alice, &bob, 50..70);
    let cell = alice.send_message(&bob, "second report", 70);
    bob.receive_cell(&alice, &cell, None);
    assert_eq!(bob.list_texts(), ["second report"]);
    assert!(!can_decrypt(&bob, &alice, &cell));
}

#[test]
fn restored_client_requests_no_session_from_a_peer_that_is_unaccepted_blocked_or_without_a_session() {
    let [alice, bob, carol, dave] = [0, 1, 2, 3].map(Party::create);
    alice.receive_cell(&bob, &bob.send_message(&alice, "unaccepted", 0), None);
    alice.send_message(&carol, "blocked", 1);
    alice.update(|records| records.set_blocked(&carol.contact, true));
    alice.accept_contact(&dave);
    let alice = restore_from_backup(&run_call(alice.client.create_backup()), 7);
    assert!((2..50).all(|round| alice.submit_cell(round, DELIVERED).is_none()));
    assert!(run_call(alice.client.list_notices()).iter().all(|card| !card.has_unreadable_mail));
}

/// The sender writes before it has the session request, and never returns.
#[test]
fn message_that_precedes_the_request_of_a_restored_recipient_is_read_without_its_sender() {
    let (alice, bob, backup) = create_pair_with_stale_backup();
    let cell = alice.send_message(&bob, "report", 10);
    let bob = restore_from_backup(&backup, 7);
    bob.receive_cell(&alice, &cell, None);
    assert_eq!(bob.list_texts(), ["report"], "the delivered message is lost");
}

#[test]
fn partly_saved_message_of_a_backup_is_shown_although_the_original_has_cancelled_it() {
    let (alice, bob) = create_answered_pair();
    let report = create_random_text("x", 6000);
    [&report, "later"].iter().for_each(|text| alice.queue_message(&bob, text));
    exchange_cells(&alice, &bob, 1..2);
    let backup = run_call(alice.client.create_backup());
    run_call(alice.client.cancel_message(0));
    exchange_cells(&alice, &bob, 2..20);
    let alice = restore_from_backup(&backup, 7);
    alice.release_messages();
    alice.queue_message(&bob, "after the restore");
    exchange_cells(&alice, &bob, 20..80);
    assert!(bob.list_texts() == ["later", &report, "after the restore"] && alice.is_everything_read());
}

#[test]
fn follower_of_the_original_gets_the_first_message_after_a_restore() {
    let (alice, bob, backup) = create_pair_with_stale_backup();
    let next_index = run_call(bob.client.list_inbox(0)).last().unwrap().index + 1;
    let bob = restore_from_backup(&backup, 7);
    alice.queue_message(&bob, "report");
    exchange_cells(&alice, &bob, 10..60);
    assert_eq!(
        Vec::from_iter(run_call(bob.client.list_inbox(next_index)).into_iter().map(|message| message.text)),
        ["report"]
    );
}

#[test]
fn message_that_a_restored_sender_repeats_under_a_higher_sequence_number_is_shown_once() {
    for repeated_cell_count in [1, 2] {
        let (alice, bob) = create_answered_pair();
        let report = create_random_text("x", 6000);
        let (_, late_frame) = alice.send_message(&bob, "first", 1);
        ["cancelled", &report].iter().for_each(|text| alice.queue_message(&bob, text));
        let backup = run_call(alice.client.create_backup());
        run_call(alice.client.cancel_message(1));
        exchange_cells(&alice, &bob, 2..4);
        let alice = restore_from_backup(&backup, 7);
        alice.release_messages();
        let cells = Vec::from_iter((4..7).map(|round| alice.submit_cell(round, DELIVERED).unwrap()));
        cells[..=repeated_cell_count].iter().for_each(|cell| bob.receive_cell(&alice, cell, None));
        bob.receive_cell(&alice, &(7, late_frame), None);
        cells.iter().for_each(|cell| bob.receive_cell(&alice, cell, None));
        bob.receive_cell(&alice, &alice.send_message(&bob, "last", 8), None);
        // The last cell has the header that names the restored predecessor.
        let mut expected = ["first", &report, "last"].to_vec();
        expected.insert(3 - repeated_cell_count, "cancelled");
        assert!(bob.list_texts() == expected, "repeated_cell_count is {repeated_cell_count}");
    }
}

#[test]
fn restored_recipient_reads_waiting_mail_after_it_deletes_the_conversation() {
    for has_deletion in [false, true] {
        let (alice, bob) = create_answered_pair();
        let backup = run_call(bob.client.create_backup());
        let cell = alice.send_message(&bob, "report", 1);
        let bob = restore_from_backup(&backup, 7);
        if has_deletion {
            bob.delete_conversation(&alice);
        }
        bob.receive_cell(&alice, &cell, None);
        assert!(bob.list_texts() == ["report"], "the waiting message is not read, and has_deletion is {has_deletion}");
    }
}

#[test]
fn backup_ratchets_keep_the_keys_of_waiting_cells_and_none_of_read_cells() {
    for has_second_restore in [false, true] {
        let (alice, bob) = create_answered_pair();
        let first_cell = alice.send_message(&bob, "in the backup", 1);
        bob.receive_cell(&alice, &first_cell, None);
        let mut bob = restore_from_backup(&run_call(bob.client.create_backup()), 7);
        let cells = [2, 3, 4].map(|round| alice.send_message(&bob, &round.to_string(), round));
        let old_record = bob.update(|records| records.get(BACKUP_RATCHETS, (0, 0, 0))).unwrap();
        bob.receive_cell(&alice, &cells[0], None);
        assert!(bob.update(|records| Ok(records.tables.decrypt_record(&old_record)?)).is_none());
        if has_second_restore {
            bob = restore_from_backup(&run_call(bob.client.create_backup()), 9);
        }
        bob.delete_conversation(&alice);
        assert!(!can_decrypt(&bob, &alice, &first_cell) && !can_decrypt(&bob, &alice, &cells[0]));
        bob.queue_message(&alice, "reply");
        bob.submit_cell(5, DELIVERED).unwrap();
        [2, 1].iter().for_each(|&index| bob.receive_cell(&alice, &cells[index], None));
        assert_eq!(bob.list_texts(), ["3", "4"]);
        assert!(cells.iter().all(|cell| !can_decrypt(&bob, &alice, cell)));
    }
}

#[test]
fn backup_ratchets_are_erased_once_a_cell_may_be_missed_and_the_waiting_mail_is_read() {
    for has_lost_rows in [false, true] {
        let (alice, bob) = create_answered_pair();
        let bob = restore_from_backup(&run_call(bob.client.create_backup()), 7);
        let missed_cell = alice.send_message(&bob, "missed", 1);
        let expire_ratchets = |first_row, lowest_pending_row, has_lost_rows| {
            let (mut backlog, sums) =
                (Backlog::default(), vec![qpost_field::Fp::ZERO; qpost_protocol::mailbox::MAILBOX_ELEMENTS]);
            backlog.record_extent(Extent { first_row, row_count: 10, retention_rounds: 1000 });
            backlog
                .apply_reading(bob.contact.id, Some(MailboxReading { sums, rows: 0..10, ..MailboxReading::default() }));
            let watermark =
                Watermark { round: 10, retention_rounds: 1000, lowest_pending_row, lowest_scheduled_row: None };
            bob.update(|records| records.expire_backup_ratchets(&backlog, watermark, has_lost_rows));
        };
        let first_row = if has_lost_rows { 0 } else { 2 };
        expire_ratchets(0, None, false);
        expire_ratchets(first_row, Some(9), has_lost_rows);
        assert!(can_decrypt(&bob, &alice, &missed_cell));
        let old_record = bob.update(|records| records.get(BACKUP_RATCHETS, (0, 0, 0))).unwrap();
        expire_ratchets(first_row, Some(10), false);
        assert!(!can_decrypt(&bob, &alice, &missed_cell));
        assert!(bob.update(|records| Ok(records.tables.decrypt_record(&old_record)?)).is_none());
        let frame = bob.submit_cell(11, DELIVERED).map(|cell| decode(&cell.1).unwrap());
        assert!(matches!(frame, Some(Frame::SessionRequest(_))), "the restored client sends no request");
    }
}

#[test]
fn ratchets_of_each_of_two_restored_backups_have_their_own_expiry() {
    let (alice, bob) = create_answered_pair();
    let create_backlog = |first_row, row_count| {
        let (mut backlog, sums) =
            (Backlog::default(), vec![qpost_field::Fp::ZERO; qpost_protocol::mailbox::MAILBOX_ELEMENTS]);
        backlog.record_extent(Extent { first_row, row_count, retention_rounds: 1000 });
        backlog.apply_reading(
            bob.contact.id,
            Some(MailboxReading { sums, rows: 0..row_count, ..MailboxReading::default() }),
        );
        backlog
    };
    let restored = restore_from_backup(&bob.write_backup(), 7);
    let missed_cell = alice.send_message(&bob, "missed", 1);
    restored.queue_message(&alice, "question");
    exchange_cells(&alice, &restored, 2..3);
    restored.update(|records| records.store_backlog(&mut create_backlog(0, 5), &mut Default::default()));
    let (backup, cell) = (restored.write_backup(), alice.send_message(&bob, "waiting", 6));
    let restored = restore_from_backup(&backup, 9);
    let list_access = |first_row| {
        let watermark =
            Watermark { round: 10, retention_rounds: 1000, lowest_pending_row: None, lowest_scheduled_row: None };
        restored.update(|records| records.expire_backup_ratchets(&create_backlog(first_row, 10), watermark, false));
        [&missed_cell, &cell].map(|cell| can_decrypt(&restored, &alice, cell))
    };
    assert_eq!([0, 2, 6].map(list_access), [[true, true], [false, true], [false, false]], "L452");
}

#[test]
fn restored_client_repeats_no_outbox_identifier_of_the_original() {
    let (alice, bob) = (Party::create(0), Party::create(1));
    let restored = restore_from_backup(&run_call(alice.client.create_backup()), 7);
    let [original_id, restored_id] = [alice, restored].map(|sender| {
        sender.queue_message(&bob, "text");
        run_call(sender.client.list_outbox())[0].record.id
    });
    assert_ne!(original_id, restored_id, "the outbox identifier is used again");
}

#[test]
fn follower_gets_the_first_message_after_each_restore_with_a_wrong_clock() {
    for clock_errors_millis in [[1_800_000, 0], [0, -1_800_000]] {
        let (backup, mut start_index) = (run_call(Party::create(2).client.create_backup()), 0);
        for (round, error_millis) in (0..).zip(clock_errors_millis) {
            let (disk, elapsed_millis) = (MemoryDisk::new(), round as i64 * 60_000);
            let clock = Clock::from_system().with_offset(elapsed_millis + error_millis);
            let environment = Environment { clock, ..create_environment(&disk, 7 + round) };
            crate::restore_backup(&environment, &backup, crate::Passphrase::refuse_request).unwrap();
            let bob = Party::from_client(Client::open(environment, Arc::new(())).unwrap(), disk);
            // A client corrects its clock before it fetches.
            bob.client.rounds.clock.set_offset_millis(-error_millis);
            let sender = Party::create(round as usize);
            bob.receive_cell(&sender, &sender.send_message(&bob, "report", round), None);
            assert_eq!(bob.list_texts(), ["report"]);
            let messages = run_call(bob.client.list_inbox(start_index));
            start_index = messages.last().expect("the follower skips the new message").index + 1;
        }
    }
}

#[test]
fn second_restore_requests_a_session_after_a_deletion() {
    let (alice, bob, backup) = create_pair_with_stale_backup();
    let restored = restore_from_backup(&backup, 7);
    restored.delete_conversation(&alice);
    let restored = restore_from_backup(&run_call(restored.client.create_backup()), 9);
    exchange_cells(&alice, &restored, 10..30);
    let cell = alice.send_message(&bob, "report", 30);
    restored.receive_cell(&alice, &cell, None);
    assert_eq!(restored.list_texts(), ["report"]);
    assert!(!can_decrypt(&restored, &alice, &cell));
    // The restores may have been trials.
    bob.receive_cell(&alice, &cell, None);
    assert_eq!(bob.list_texts(), ["greeting", "report"]);
}

/// The backup ratchets have expired. The sender writes before it has the session request, and never returns.
#[test]
fn message_that_precedes_the_request_is_read_after_a_deletion_and_the_expiry_of_the_backup_ratchets() {
    let (alice, bob) = create_answered_pair();
    let backup = run_call(bob.client.create_backup());
    let bob = restore_from_backup(&backup, 7);
    let watermark =
        Watermark { round: 1, retention_rounds: 1000, lowest_pending_row: None, lowest_scheduled_row: None };
    bob.update(|records| records.expire_backup_ratchets(&Backlog::default(), watermark, true));
    bob.delete_conversation(&alice);
    bob.receive_cell(&alice, &alice.send_message(&bob, "report", 1), None);
    assert_eq!(bob.list_undecryptable_mail(), [(alice.contact.id, 1)]);
    bob.recover_mail(&backup);
    assert_eq!(bob.list_texts(), ["report"], "the delivered message is lost");
}

#[test]
fn second_restore_gets_a_session_after_an_unanswered_request_and_a_deletion() {
    let (alice, bob, backup) = create_pair_with_stale_backup();
    let list_cells = |party: &Party, rounds: std::ops::Range<Round>| {
        Vec::from_iter(rounds.filter_map(|round| party.submit_cell(round, DELIVERED)))
    };
    let restored = restore_from_backup(&backup, 7);
    let mut requests = list_cells(&restored, 10..30);
    let watermark =
        Watermark { round: 30, retention_rounds: 1000, lowest_pending_row: None, lowest_scheduled_row: None };
    restored.update(|records| records.expire_backup_ratchets(&Backlog::default(), watermark, true));
    restored.delete_conversation(&alice);
    let restored = restore_from_backup(&run_call(restored.client.create_backup()), 9);
    requests.extend(list_cells(&restored, 30..50));
    assert_eq!(requests.len(), 2);
    requests.iter().for_each(|cell| alice.receive_cell(&bob, cell, None));
    let cell = alice.send_message(&bob, "report", 50);
    restored.receive_cell(&alice, &cell, None);
    assert_eq!(restored.list_texts(), ["report"]);
    assert!(!can_decrypt(&restored, &alice, &cell));
}

#[test]
fn restored_sender_accepts_a_receipt_during_a_timeout_resend() {
    let is_confirmed = |is_restored| {
        let (mut alice, bob) = create_greeted_pair();
        alice.queue_message(&bob, "report");
        if is_restored {
            alice = restore_from_backup(&run_call(alice.client.create_backup()), 7);
            alice.release_messages();
        }
        let read_round = (20..80).find(|&round| {
            exchange_cells(&alice, &bob, round..round + 1);
            bob.list_texts().len() == 2
        });
        assert!(read_round.is_some() && !alice.is_everything_read());
        alice.apply_retention(100);
        let receipt = (101..200).find_map(|round| bob.submit_cell(round, DELIVERED));
        alice.receive_cell(&bob, &receipt.unwrap(), None);
        alice.is_everything_read()
    };
    assert!(is_confirmed(false));
    assert!(is_confirmed(true), "the restored sender ignores the receipt");
}
