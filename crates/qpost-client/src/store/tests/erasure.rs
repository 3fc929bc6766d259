//! The deletion of single messages, and disappearing messages.

use qpost_messaging::groups::{EpochStart, Group, WritePermit};
use qpost_messaging::messages::{MessageId, Payload};

use super::super::sealed_messages::ENCAPSULATED_KEYS;
use super::file_transfers::{create_random_bytes, transfer_cells};
use super::ratchets::{can_decrypt, restore_after_minutes};
use super::*;

const HOUR_SECONDS: u32 = 3600;

/// Returns two clients without messages that have exchanged keys, and whose messages disappear after an hour.
pub(super) fn create_timed_pair() -> (Party, Party) {
    let (alice, bob) = (Party::create(0), Party::create(1));
    alice.accept_contact(&bob);
    bob.accept_contact(&alice);
    run_call(alice.client.set_lifetime_seconds(bob.contact.id, Some(HOUR_SECONDS)));
    exchange_cells(&alice, &bob, 0..10);
    alice.delete_conversation(&bob);
    bob.delete_conversation(&alice);
    (alice, bob)
}

impl Party {
    /// Erases what has expired after `minute_count`, and returns the numbers of received and sent messages.
    pub(super) fn expire_messages(&self, minute_count: i64) -> (u64, u64) {
        self.update(|records| {
            records.unix_millis = records.unix_millis.saturating_add_signed(60_000 * minute_count);
            records.local_unix_millis = records.local_unix_millis.saturating_add_signed(60_000 * minute_count);
            // The time of a reboot is that of the device's clock.
            records.boot_time = None;
            records.erase_expired_messages()
        });
        let status = run_call(self.client.get_status());
        (status.inbox_count, status.outbox_count)
    }

    /// Returns a function that tells whether the current stored text of the first received and sent message is readable.
    fn record_first_texts(&self) -> impl Fn() -> [bool; 2] {
        let received = self.update(|records| records.list_values(INBOX, ALL_KEYS, 1)).pop();
        let sent = self.update(|records| records.list_values(OUTBOX_TEXTS, ALL_KEYS, 1)).pop();
        move || {
            let reopened = Party::open(self.disk.copy_contents(), 9);
            reopened.update(|records| {
                let received = received.as_ref().map(|record| records.tables.decrypt_record(record)).transpose()?;
                let sent = sent.as_ref().map(|record| records.tables.decrypt_record(record)).transpose()?;
                Ok([received.flatten().is_some(), sent.flatten().is_some()])
            })
        }
    }
}

#[test]
fn deletion_of_one_message_erases_its_keys_and_keeps_the_others() {
    let (alice, bob) = create_timed_pair();
    let cell = alice.send_message(&bob, "secret", 10);
    bob.receive_cell(&alice, &cell, None);
    alice.queue_file(&bob, "kept.jpg", &create_random_bytes(0, 5000));
    transfer_cells(&alice, &bob, 11..15);
    let [is_readable_at_alice, is_readable_at_bob] = [&alice, &bob].map(Party::record_first_texts);
    assert_eq!([is_readable_at_alice(), is_readable_at_bob()], [[false, true], [true, false]]);
    run_call(alice.client.delete_message(MessageReference::Outbox(1)));
    run_call(bob.client.delete_message(MessageReference::Inbox(1)));
    assert_eq!([is_readable_at_alice(), is_readable_at_bob()], [[false; 2]; 2]);
    assert!(!can_decrypt(&bob, &alice, &cell));
    assert_eq!(
        (bob.list_texts(), run_call(bob.client.list_conversations())[0].unread_count),
        (vec!["caption".into()], 1)
    );
    assert_eq!(run_call(bob.client.load_file_content(MessageReference::Inbox(2))).len(), 5000);
}

#[test]
fn deletion_of_a_sent_message_includes_its_copies_and_stops_the_unsaved_ones() {
    let ((alice, bob), carol) = (create_timed_pair(), Party::create(2));
    alice.accept_contact(&carol);
    let message =
        crate::NewMessage::from_text(crate::Recipients::Ids(vec![carol.contact.id, bob.contact.id]), "secret");
    let ids = run_call(alice.client.queue_new_message(crate::NewMessage { allows_longer_lifetime: true, ..message }));
    alice.submit_cell(10, DELIVERED).unwrap();
    run_call(alice.client.delete_message(MessageReference::Outbox(ids[0])));
    assert!(alice.list_states().is_empty() && alice.submit_cell(11, DELIVERED).is_none());
}

#[test]
fn message_disappears_after_its_delivery_and_after_it_is_shown() {
    let (alice, bob) = create_timed_pair();
    bob.queue_message(&alice, "secret");
    assert_eq!(bob.expire_messages(1000), (0, 1));
    let cell = transfer_cells(&bob, &alice, 10..11).remove(0);
    let [is_readable_at_alice, is_readable_at_bob] = [&alice, &bob].map(Party::record_first_texts);
    assert_eq!([59, 61].map(|minutes| bob.expire_messages(minutes)), [(0, 1), (0, 0)]);

    run_call(alice.client.filter_inbox(InboxFilter { is_peek: true, ..InboxFilter::default() }));
    assert_eq!(alice.expire_messages(1000), (1, 0));
    run_call(alice.client.list_inbox(0));
    assert_eq!([59, 61].map(|minutes| alice.expire_messages(minutes)), [(1, 0), (0, 0)]);
    assert_eq!([is_readable_at_alice(), is_readable_at_bob()], [[false; 2]; 2]);
    assert!(!can_decrypt(&alice, &bob, &cell) && run_call(alice.client.list_conversations()).is_empty());
}

#[test]
fn file_disappears_only_after_it_is_complete() {
    let (alice, bob) = create_timed_pair();
    alice.queue_file(&bob, "photo.jpg", &create_random_bytes(0, 20_000));
    transfer_cells(&alice, &bob, 10..13);
    assert_eq!(run_call(bob.client.take_unread_messages(String::new())).len(), 1);
    assert_eq!([&alice, &bob].map(|party| party.expire_messages(1000)), [(0, 1), (1, 0)]);
    exchange_cells(&alice, &bob, 13..50);
    assert_eq!(bob.expire_messages(1000), (1, 0));
    run_call(bob.client.load_file_content(MessageReference::Inbox(1)));
    assert_eq!([&alice, &bob].map(|party| (party.expire_messages(61), party.count_file_chunks())), [((0, 0), 0); 2]);
}

#[test]
fn change_is_marked_and_affects_no_earlier_message() {
    let (alice, bob) = create_timed_pair();
    for (round, lifetime_seconds) in [(10, None), (12, Some(60))] {
        run_call(bob.client.set_lifetime_seconds(alice.contact.id, lifetime_seconds));
        bob.queue_message(&alice, "text");
        transfer_cells(&bob, &alice, round..round + 2);
        assert_eq!(run_call(alice.client.get_lifetime_seconds(bob.contact.id)), lifetime_seconds);
    }
    let timers = run_call(alice.client.list_inbox(0)).into_iter().map(|message| message.timer);
    let timers = Vec::from_iter(timers.map(|timer| timer.map(|timer| (timer.lifetime_seconds, timer.is_change))));
    assert_eq!(timers, [Some((None, true)), None, Some((Some(60), true)), Some((Some(60), false))]);
    assert_eq!(alice.expire_messages(2), (2, 0));
}

#[test]
fn restored_client_recovers_a_shorter_lifetime_from_its_contact_and_marks_it() {
    for (lost_seconds, expected_seconds) in
        [(Some(60), 60), (Some(2 * HOUR_SECONDS), HOUR_SECONDS), (None, HOUR_SECONDS)]
    {
        let (alice, bob) = create_timed_pair();
        let backup = alice.write_backup();
        run_call(alice.client.set_lifetime_seconds(bob.contact.id, lost_seconds));
        exchange_cells(&alice, &bob, 10..30);
        let alice = restore_after_minutes(&backup, 7, 1);
        exchange_cells(&alice, &bob, 30..40);
        ["first", "second"].into_iter().for_each(|text| alice.queue_message(&bob, text));
        let timers = run_call(alice.client.list_outbox()).into_iter().filter_map(|message| message.timer);
        assert_eq!(
            Vec::from_iter(timers.map(|timer| (timer.lifetime_seconds, timer.is_change))),
            [(Some(expected_seconds), lost_seconds == Some(60)), (Some(expected_seconds), false)]
        );
    }
}

#[test]
fn client_adopts_only_a_shorter_lifetime_without_a_message() {
    for (seconds, expected_seconds) in [(Some(60), 60), (Some(2 * HOUR_SECONDS), HOUR_SECONDS), (None, HOUR_SECONDS)] {
        let (alice, bob) = create_timed_pair();
        bob.update(|records| records.change_timer_setting(alice.contact.id, seconds));
        bob.receive_cell(&alice, &alice.send_message(&bob, "text", 10), None);
        assert_eq!(exchange_cells(&alice, &bob, 11..40), 1);
        assert_eq!(run_call(alice.client.get_lifetime_seconds(bob.contact.id)), Some(expected_seconds), "S457");
    }
}

#[test]
fn change_does_not_affect_an_earlier_message_that_is_fetched_later() {
    let (alice, bob) = create_timed_pair();
    run_call(bob.client.set_lifetime_seconds(alice.contact.id, None));
    let cells = [bob.submit_cell(10, DELIVERED).unwrap(), bob.send_message(&alice, "earlier", 11)];
    run_call(alice.client.set_lifetime_seconds(bob.contact.id, Some(60)));
    for cell in &cells {
        alice.receive_cell(&bob, cell, None);
    }
    assert_eq!(run_call(alice.client.get_lifetime_seconds(bob.contact.id)), Some(60));
    assert_eq!(run_call(alice.client.list_inbox(0)).len(), 2);
    assert_eq!(alice.expire_messages(1000).0, 2);
}

#[test]
fn marking_as_read_starts_no_timer_and_each_showing_does() {
    let (alice, bob) = create_timed_pair();
    let receive_text = |round| {
        bob.receive_cell(&alice, &alice.send_message(&bob, "secret", round), None);
    };
    (10..12).for_each(receive_text);
    run_call(bob.client.mark_read(alice.contact.id, u64::MAX));
    run_call(bob.client.list_messages(alice.contact.id, u64::MAX, 50));
    assert_eq!(bob.expire_messages(1000), (2, 0));
    run_call(bob.client.record_shown_messages(crate::ShownMessages { indices: vec![2], ..Default::default() }));
    assert_eq!(bob.expire_messages(61), (1, 0));
    receive_text(12);
    assert_eq!(run_call(bob.client.take_unread_messages(String::new())).len(), 1);
    assert_eq!(bob.expire_messages(61), (1, 0));
}

#[test]
fn clock_that_is_set_back_delays_an_erasure_by_one_lifetime_at_most() {
    let (alice, bob) = create_timed_pair();
    alice.send_message(&bob, "secret", 10);
    assert_eq!([-100_000, -100_000 + 61].map(|minutes| alice.expire_messages(minutes)), [(0, 1), (0, 0)]);
}

#[test]
fn expiry_after_a_restore_loses_no_waiting_mail_and_then_erases_the_backup_secret() {
    let (alice, bob) = create_timed_pair();
    bob.receive_cell(&alice, &alice.send_message(&bob, "in the backup", 10), None);
    run_call(bob.client.list_inbox(0));
    let backup = bob.write_backup();
    alice.receive_cell(&bob, &bob.send_message(&alice, "new keys", 11), None);
    let cells = [(12, "first"), (13, "second")].map(|(round, text)| alice.send_message(&bob, text, round));
    let bob = restore_after_minutes(&backup, 7, 120);
    assert!(bob.list_texts().is_empty());
    let has_secret_after_round = |lowest_pending_row| {
        let watermark = Watermark { round: 20, retention_rounds: 1000, lowest_pending_row, lowest_scheduled_row: None };
        bob.update(|records| records.expire_backup_secret(watermark).and_then(|()| records.has_backup_secret()))
    };
    assert!(has_secret_after_round(None));
    bob.receive_cell(&alice, &cells[0], None);
    assert_eq!(run_call(bob.client.list_inbox(0)).len(), 1);
    assert_eq!(bob.expire_messages(61), (0, 0));
    assert!(has_secret_after_round(Some(13)));
    bob.receive_cell(&alice, &cells[1], None);
    assert!(bob.list_texts() == ["second"] && !has_secret_after_round(None));
}

/// Returns three clients and their group, whose owner is the first. Each has the owner's state, and so can deviate.
pub(super) fn create_group_members() -> ([Party; 3], Contact) {
    let parties = [0, 1, 2].map(Party::create);
    let (network, owner) = (parties[0].client.identity.network, parties[0].contact.id);
    let group = Group::create_group(owner, "desk".to_owned(), &mut Rng::seed_from_u64(0));
    let ids = parties.each_ref().map(|party| {
        party.update(|records| {
            let id = records.insert_group(&group)?;
            records.open_group_conversation(id, &group, network).map(|()| id)
        })
    });
    (parties, crate::groups::create_group_contact(ids[0], &group, network))
}

/// Delivers a text from `parties[writer_index]` to the others, with a new `setting` if there is one.
pub(super) fn send_group_text(
    parties: &[Party; 3],
    (group, writer_index): (&Contact, usize),
    round: Round,
    setting: Option<Option<u32>>,
) {
    let writer = &parties[writer_index];
    let payload = writer.update(|records| {
        setting.map_or(Ok(()), |seconds| records.change_timer_setting(group.id, seconds))?;
        records.queue_message(group.clone(), "secret".to_owned(), &CompressedContent::from_text("secret"))?;
        take_group_payload(records, writer, group, round)
    });
    for reader in parties.iter().filter(|party| party.contact.id != writer.contact.id) {
        let directory = reader.client.open_directory().unwrap();
        reader.update(|records| {
            let arrival = Arrival { round, row: round };
            records.record_group_payload((group.id, &writer.contact), payload.clone(), None, arrival)?;
            records.read_group_messages(group.id, (reader.client.identity.network, &directory), |_| None)
        });
    }
}

/// Returns the payload of a cell of `writer` to `group` that is delivered in `round`.
fn take_group_payload(records: &mut Transaction, writer: &Party, group: &Contact, round: Round) -> Result<Payload> {
    let start = EpochStart { previous_epoch: None, sequence: 0 };
    let permit = WritePermit {
        key: Secret::from_bytes([0; 32]),
        start,
        omissions: Vec::new(),
        last_id: MessageId(u64::MAX),
        has_newcomer: false,
    };
    let submission = SubmissionId { round, client: writer.contact.id };
    let (content, submitted_payload) = records.take_group_content(group.id, &permit, submission)?.unwrap();
    records.record_outcome(submission, &submitted_payload, DELIVERED).map(|_| content.payload)
}

#[test]
fn deletion_of_a_group_text_erases_its_keys_and_its_sealed_form() {
    let (parties, group) = create_group_members();
    (10..12).for_each(|round| send_group_text(&parties, (&group, 0), round, None));
    let [writer, reader, _] = &parties;
    let sealing_key = writer.update(|records| records.list_values(ENCAPSULATED_KEYS, ALL_KEYS, 1)).remove(0);
    let [is_readable_at_writer, is_readable_at_reader] = [writer, reader].map(Party::record_first_texts);
    assert_eq!([is_readable_at_writer(), is_readable_at_reader()], [[false, true], [true, false]]);
    run_call(writer.client.delete_message(MessageReference::Outbox(0)));
    run_call(reader.client.delete_message(MessageReference::Inbox(0)));
    assert_eq!([is_readable_at_writer(), is_readable_at_reader()], [[false; 2]; 2]);
    assert!(writer.update(|records| Ok(records.tables.decrypt_record(&sealing_key)?)).is_none());
    assert_eq!(writer.update(|records| records.load_encapsulated_keys(group.id)).len(), 1);
    assert_eq!(reader.list_texts(), ["secret"]);
}

#[test]
fn one_floor_cell_replaces_the_lost_cells_of_deleted_group_texts_also_after_a_restore() {
    let (parties, group) = create_group_members();
    (10..14).for_each(|round| send_group_text(&parties, (&group, 0), round, None));
    (0..3).for_each(|id| _ = run_call(parties[0].client.delete_message(MessageReference::Outbox(id))));
    let writer = restore_after_minutes(&parties[0].write_backup(), 7, 0);
    writer.update(|records| {
        records.update_conversation(group.id, |conversation| conversation.outgoing.handle_rollback(0))
    });
    let part_counts = [20, 21].map(|round| {
        assert_eq!(writer.list_states(), [MessageState::Resending]);
        writer.update(|records| take_group_payload(records, &writer, &group, round)).list_part_keys().len()
    });
    assert_eq!((part_counts, writer.list_states()), ([0, 1], vec![MessageState::Delivered]));
    // Only the creation of the group is pending, as it was before the restore.
    assert_eq!(
        [&parties[0], &writer].map(|party| run_call(party.client.get_status()).undelivered_message_count),
        [1; 2]
    );
}

#[test]
fn only_the_owner_sets_the_lifetime_of_a_group() {
    let (parties, group) = create_group_members();
    let reader = &parties[2];
    let get_lifetime = || run_call(reader.client.get_lifetime_seconds(group.id));
    send_group_text(&parties, (&group, 1), 10, Some(Some(60)));
    assert_eq!(get_lifetime(), None);
    send_group_text(&parties, (&group, 0), 11, Some(Some(HOUR_SECONDS)));
    send_group_text(&parties, (&group, 1), 12, Some(None));
    assert_eq!(get_lifetime(), Some(HOUR_SECONDS));
    run_call(reader.client.list_inbox(0));
    assert_eq!([0, 2, 61].map(|minutes| reader.expire_messages(minutes)), [(3, 0), (2, 0), (1, 0)]);
    let remaining = run_call(reader.client.list_inbox(0)).remove(0);
    assert!(remaining.from_id == parties[1].contact.id && remaining.timer.is_none());
    assert_eq!(parties[0].expire_messages(61), (2, 0));
}

#[test]
fn change_in_a_group_does_not_affect_a_text_that_was_written_without_it() {
    let (parties, group) = create_group_members();
    let owner = &parties[0];
    owner.update(|records| records.change_timer_setting(group.id, Some(60)));
    send_group_text(&parties, (&group, 1), 10, None);
    assert_eq!(run_call(owner.client.list_inbox(0)).len(), 1);
    assert_eq!(owner.expire_messages(1000), (1, 0));
}
