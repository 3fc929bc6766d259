//! The formats of groups. The [`model`] and [`rules`] have the rules.

mod client;
mod model;
mod rules;

use std::sync::LazyLock;

use qpost_protocol::keys::{ExchangeSecret, IdentitySeed};
use qpost_protocol::parameters::BODY_ELEMENTS;
use qpost_simulation::{fuzz_parser, fuzz_values};
use rand::SeedableRng;

use super::exclusions::MAX_EXCLUSIONS;
use super::notice::RecipientState;
use super::owner::{MAX_ADDITION_TIMES, MIN_SNAPSHOT_EPOCHS, RESERVED_EPOCHS};
use super::*;
use crate::messages::{
    CompressedContent, Conversation, Incoming, MAX_NOTICE_BYTES, MessageId, Outgoing, SealedMessage,
};
use crate::{Arrival, REMOVED_RULE, Rule, Watermark, create_dummy_body};

const SUBMISSION: SubmissionId = SubmissionId { round: 7, client: ClientId(1) };
static LIST_KEY: LazyLock<Secret> = LazyLock::new(|| Secret::from_bytes([7; 32]));

fn get_link_secret(id: ClientId) -> ExchangeSecret {
    IdentitySeed(Secret::from_bytes([id.0 as u8; 32])).get_link_secret()
}

fn seal_text(group: &Group, id: MessageId, text: &str, rng: &mut Rng) -> SealedMessage {
    let message_key = group.derive_sealing_secret(qpost_fixtures::get_network()).get_public_key();
    let recipient = qpost_protocol::contact::Contact { id: ClientId(0), name: String::new(), message_key };
    SealedMessage::seal_content(&recipient, id, &CompressedContent::from_text(text), rng)
}

/// Returns the content of a cell with a full part.
fn create_full_content(rng: &mut Rng) -> CellContent {
    let mut outgoing = Outgoing::default();
    let id = outgoing.allocate_id(0, 0);
    let sealed =
        seal_text(&Group::create_announcements(ClientId(0)), id, &qpost_fixtures::create_random_text(0, 4096), rng);
    outgoing.handle_new_message(id, 0, u64::MAX, &sealed);
    let payload = outgoing.poll_group_payload(SUBMISSION, &[(id, sealed)].into());
    assert!(!outgoing.has_queued_part(), "a random text of 4,096 bytes takes one cell");
    CellContent {
        start: EpochStart { previous_epoch: Some(u64::MAX), sequence: u64::MAX },
        payload,
        omissions: Vec::new(),
    }
}

#[test]
fn cell_opens_only_unchanged_under_its_key_and_for_its_signer_and_round() {
    let (rng, key) = (&mut Rng::seed_from_u64(0), Secret::from_bytes([1; 32]));
    let [writer, other] = [SUBMISSION.client, ClientId(2)].map(get_link_secret);
    let (content, link_key) = (create_full_content(rng), writer.get_public_key());
    let body = seal_cell(&key, &writer, SUBMISSION, &content, rng);
    assert!(open_cell(&key, SUBMISSION, &link_key, &body).unwrap().payload == content.payload);
    assert!(open_cell(&Secret::from_bytes([2; 32]), SUBMISSION, &link_key, &body).is_none());
    for submission in [SubmissionId { round: 8, ..SUBMISSION }, SubmissionId { client: ClientId(2), ..SUBMISSION }] {
        assert!(open_cell(&key, submission, &link_key, &body).is_none());
    }
    let forged = seal_cell(&key, &other, SUBMISSION, &content, rng);
    assert!(open_cell(&key, SUBMISSION, &link_key, &forged).is_none(), "a member has forged a cell");
    for index in (1..BODY_ELEMENTS - 1).step_by(53) {
        let mut changed = body.clone();
        changed[index] += Fp::ONE;
        assert!(open_cell(&key, SUBMISSION, &link_key, &changed).is_none());
    }
}

#[test]
fn notices_of_release_0_4_0_have_the_default_extension() {
    let (mut owner, mut member) = create_lagging_member(&mut Rng::seed_from_u64(0));
    let bytes = [owner.poll_snapshot(ClientId(1), SUBMISSION), member.poll_reply(SUBMISSION)]
        .map(|notice| qpost_protocol::codec::encode(&notice));
    let notices = bytes.map(|bytes| Notice::from_bytes(&bytes));
    assert!(
        matches!(&notices, [Some(Notice::Snapshot(snapshot)), Some(Notice::Reply { epoch: 1, .. })] if snapshot.epochs.len() == 2)
    );
}

#[test]
fn every_bit_of_a_cell_is_as_balanced_as_that_of_a_dummy() {
    const BODY_COUNT: u64 = 1024;
    let (rng, key, secret) = (&mut Rng::seed_from_u64(1), Secret::from_bytes([1; 32]), get_link_secret(ClientId(1)));
    let (content, mut one_counts) = (create_full_content(rng), vec![0u64; BODY_ELEMENTS * 31]);
    for round in 0..BODY_COUNT {
        let body = seal_cell(&key, &secret, SubmissionId { round, ..SUBMISSION }, &content, rng);
        assert_eq!(body.len(), create_dummy_body(rng).len());
        for (index, count) in one_counts.iter_mut().enumerate() {
            *count += u64::from(body[index / 31].value() >> (index % 31) & 1);
        }
    }
    // The standard deviation is 16.
    assert!(one_counts.iter().all(|count| count.abs_diff(BODY_COUNT / 2) < 96));
}

fn create_reading(round: Round) -> Reading<'static> {
    static ROW_WRITERS: LazyLock<RowWriters> = LazyLock::new(RowWriters::default);
    let size = DropboxSize { lineage: 1 << 41, row_count: 1 << 32, line_count: 1 << 27 };
    Reading {
        round,
        commit_round: round,
        size,
        first_line: 0,
        first_row: 0,
        row_writers: &ROW_WRITERS,
        epoch_rounds: 1 << 20,
        has_unread_owner_cell: false,
        has_undelivered_text: false,
        has_unread_own_line: false,
        has_unread_text: false,
        list_key: &LIST_KEY,
    }
}

/// Returns the owner's state of a group of the maximum size, whose members have the identifiers from `first_id` on.
fn create_largest_group(first_id: u32, rng: &mut Rng) -> Group {
    let mut group = Group::create_group(ClientId(first_id), "x".repeat(MAX_GROUP_NAME_BYTES), rng);
    let add_member = |index| Change::Add { id: ClientId(first_id + index as u32), is_writer: index <= MAX_WRITERS };
    group.request_changes(&Vec::from_iter((1..=MAX_MEMBERS).map(add_member)), 0).unwrap();
    assert_eq!(group.request_changes(&[add_member(MAX_MEMBERS + 1)], 0), Err(ChangeError::TooManyMembers));
    let promotion = Change::Add { id: ClientId(first_id + MAX_MEMBERS as u32), is_writer: true };
    assert_eq!(group.request_changes(&[promotion], 0), Err(ChangeError::TooManyWriters));
    group
}

#[test]
fn snapshot_of_the_largest_group_has_every_undelivered_epoch_and_two_further_removals() {
    for (writer_count, expected_epoch_count) in [(1, 22), (10, 16), (25, 11), (MAX_WRITERS as u32, MIN_SNAPSHOT_EPOCHS)]
    {
        let rng = &mut Rng::seed_from_u64(2);
        let (mut group, mut rounds) = (create_largest_group(60_000, rng), (1 << 27)..);
        let demote_member = |index| Change::Add { id: ClientId(60_001 + index), is_writer: false };
        group.request_changes(&Vec::from_iter((writer_count..MAX_WRITERS as u32).map(demote_member)), 0).unwrap();
        for round in rounds.by_ref().take(40) {
            group.confirm_members().unwrap();
            group.handle_reading(&create_reading(round), rng);
        }
        let epoch_count = group.epochs.len() + RESERVED_EPOCHS;
        for (index, round) in (0..RESERVED_EPOCHS as u32).zip(rounds) {
            group.request_changes(&[Change::Remove(ClientId(60_100 + index))], 0).unwrap();
            group.handle_reading(&create_reading(round), rng);
        }
        assert_eq!(group.epochs.len(), epoch_count, "H508: a removal waits");
        assert_eq!(epoch_count, expected_epoch_count);
        let Notice::Snapshot(mut largest) = group.poll_snapshot(ClientId(60_001), SUBMISSION) else { unreachable!() };
        largest.timer = largest.timer.create_successor(Some(u32::MAX), 1 << 42);
        let exclusion = GroupEpoch { key: None, rounds: 0..0, writers: Vec::new(), ..largest.epochs[0].clone() };
        largest.epochs.extend(vec![exclusion; MAX_EXCLUSIONS]);
        largest.members.extend_from_within(..RESERVED_EPOCHS);
        let state = RecipientState {
            addition_unix_millis: 1 << 41,
            invitation_round: 1 << 27,
            omitted_epoch: 1 << 27,
            confirmed_epoch: 1 << 27,
            list_tag: [u8::MAX; 16],
            omission: Some((ClientId(60_000), Omission { epoch: 1 << 27, unix_millis: 1 << 41 })),
            last_removal_epoch: Some(1 << 27),
            omitted_exclusions: [1 << 27; 2],
            setting_tag: [u8::MAX; 16],
            addition_times: vec![(1 << 27, 1 << 41); MAX_ADDITION_TIMES],
        };
        assert!(qpost_protocol::codec::encode(&(Notice::Snapshot(largest), state)).len() <= MAX_NOTICE_BYTES);
        let bytes = group.poll_snapshot(ClientId(60_001), SUBMISSION).into_bytes();
        let Some(Notice::Snapshot(snapshot)) = Notice::from_bytes(&bytes) else { panic!("the snapshot is malformed") };
        assert!(bytes.len() <= MAX_NOTICE_BYTES);
        assert_eq!((snapshot.members.len() + RESERVED_EPOCHS, snapshot.epochs.len()), (MAX_MEMBERS + 1, epoch_count));
    }
}

/// Queues a text of `writer`, and returns its key if it leaves in `round`. It is delivered before `row_count`.
fn send_text(writer: &mut Group, conversation: &mut Conversation, round: Round, row_count: u64) -> Option<WritePermit> {
    let id = conversation.outgoing.allocate_id(0, 0);
    writer.record_audience(id, round * 60_000);
    let sealed = seal_text(writer, id, "text", &mut Rng::seed_from_u64(round));
    conversation.outgoing.handle_new_message(id, round, round * 60_000, &sealed);
    let (permit, submission) = (poll_permit(writer, conversation, round)?, SubmissionId { round, ..SUBMISSION });
    conversation.outgoing.poll_group_payload(submission, &[(id, sealed)].into());
    conversation.handle_outcome(submission, CellOutcome::Delivered { row_count });
    conversation.outgoing.poll_transitions();
    Some(permit)
}

fn poll_permit(writer: &mut Group, conversation: &Conversation, round: Round) -> Option<WritePermit> {
    let cells = OwnerCells { reading_round: round, commit_round: round, row_count: 0, lowest_unread_row: None };
    writer.poll_permit(&conversation.outgoing, round, Some(cells), &Default::default())
}

#[test]
fn writer_that_is_added_again_before_it_learns_of_its_removal_holds_only_the_rejected_texts() {
    let (mut owner, mut writer) = create_lagging_member(&mut Rng::seed_from_u64(3));
    let (mut conversation, id) = (Conversation::default(), ClientId(1));
    for (round, row_count) in [(2, 30), (3, 31)] {
        send_text(&mut writer, &mut conversation, round, row_count).unwrap();
    }
    apply_change(&mut owner, Change::Remove(id), 3);
    apply_change(&mut owner, Change::Add { id, is_writer: true }, 4);
    writer.handle_snapshot(deliver_snapshots(&mut owner).unwrap(), 40);
    // Client 2 is told of the omitted texts.
    writer.update_audiences(&mut conversation.outgoing);
    conversation.outgoing.poll_group_payload(SUBMISSION, &BTreeMap::new());
    conversation.handle_outcome(SUBMISSION, CellOutcome::Delivered { row_count: 45 });
    send_text(&mut writer, &mut conversation, 5, 50).unwrap();
    let held_ids = list_held_texts_after_search(&mut writer, &mut conversation, 6);
    assert_eq!((held_ids, writer.list_key_numbers()), (vec![3], vec![1, 4]));
}

/// Returns the held texts of a writer that has missed `removal_count` removals, and returns after their epochs have expired. Text 2
/// precedes the first removal, and text 3 follows it.
fn list_held_texts_after_absence(removal_count: u64, is_added_again: bool) -> Vec<u64> {
    let (rng, id, mut conversation) = (&mut Rng::seed_from_u64(7), ClientId(1), Conversation::default());
    let (mut owner, mut writer) = create_lagging_member(rng);
    for (round, row_count) in [(2, 30), (3, 31)] {
        send_text(&mut writer, &mut conversation, round, row_count).unwrap();
    }
    writer.poll_reply(SUBMISSION);
    writer.handle_outcome(SUBMISSION, CellOutcome::Delivered { row_count: 1 });
    let changes = [Change::Remove(id), Change::Add { id, is_writer: true }].repeat(removal_count as usize);
    for (round, &change) in (3..).zip(&changes[..changes.len() - usize::from(!is_added_again)]) {
        deliver_snapshots(&mut owner);
        apply_change(&mut owner, change, round);
    }
    let create_late_reading = |count: u64| {
        let size = DropboxSize { lineage: 0, row_count: 1000 * count, line_count: 1000 * count };
        let first_line = size.line_count - 100;
        Reading { size, first_line, first_row: first_line, ..create_reading(count << 20) }
    };
    for count in 2..6 {
        owner.handle_reading(&create_late_reading(count), rng);
        deliver_snapshots(&mut owner);
    }
    assert!(!owner.epochs.contains_key(&3));
    writer.handle_reading(&create_late_reading(5), rng);
    assert_eq!(writer.get_settled_row(4900), 10, "the writer forgets a text that may be rejected");
    if writer.is_reply_due() {
        deliver_reply(&mut writer, &mut owner);
    }
    deliver_snapshots(&mut owner).into_iter().for_each(|snapshot| writer.handle_snapshot(snapshot, 5000));
    list_held_texts_after_search(&mut writer, &mut conversation, 5 << 20)
}

/// Returns the held texts of `writer` in `round`, after a search for its own cells that finds no further one. Only a text that was
/// submitted by the round of an exclusion may wait for that search.
fn list_held_texts_after_search(writer: &mut Group, conversation: &mut Conversation, round: Round) -> Vec<u64> {
    let early_ids = writer.list_held_texts(&conversation.outgoing, round);
    writer.update_audiences(&mut conversation.outgoing);
    writer.poll_own_lines(&create_reading(round));
    writer.finish_cell_search(&create_reading(round));
    let held_ids = writer.list_held_texts(&conversation.outgoing, round);
    let is_late = |id| held_ids.contains(&id) && !early_ids.contains(&id);
    for text in conversation.outgoing.iter_group_texts().filter(|text| text.outbox_id.is_some_and(is_late)) {
        let exclusion = writer.find_preceding_exclusion(&text).unwrap();
        assert!(*text.rounds.end() <= exclusion.number, "text {:?} is held only after the search", text.outbox_id);
    }
    held_ids
}

fn deliver_reply(member: &mut Group, owner: &mut Group) {
    let Some(Notice::Reply { epoch, reply, invitation_round, earlier_list, newest_list, .. }) =
        Notice::from_bytes(&member.poll_reply(SUBMISSION).into_bytes())
    else {
        panic!("the reply is malformed")
    };
    owner.handle_reply(member.own_id, (epoch, invitation_round), reply);
    earlier_list.iter().for_each(|list| owner.handle_earlier_list(member.own_id, list));
    newest_list.into_iter().for_each(|list| owner.handle_newest_list(list));
}

#[test]
fn writer_learns_of_its_first_removal_after_its_notices_and_epochs_have_expired() {
    for removed_rule in [None, Some(Rule::StateExclusions), Some(Rule::RequestSnapshotAtEpochEnd)] {
        REMOVED_RULE.set(removed_rule);
        let held_ids = [(1, false), (1, true), (2, false), (9, true)]
            .map(|(removal_count, is_added_again)| list_held_texts_after_absence(removal_count, is_added_again));
        assert_eq!(held_ids == [[3]; 4], removed_rule.is_none(), "{removed_rule:?}: {held_ids:?}");
    }
    REMOVED_RULE.set(None);
}

/// Returns an owner and its member 1, which has the key of epoch 1. The snapshots of epoch 2 are queued.
fn create_lagging_member(rng: &mut Rng) -> (Group, Group) {
    let mut owner = Group::create_group(ClientId(0), "desk".into(), rng);
    apply_change(&mut owner, Change::Add { id: ClientId(1), is_writer: true }, 1);
    let mut member = Group::from_snapshot(ClientId(1), ClientId(0), deliver_snapshots(&mut owner).unwrap()).unwrap();
    member.accept_invitation();
    apply_change(&mut owner, Change::Add { id: ClientId(2), is_writer: true }, 2);
    (owner, member)
}

fn apply_reading(owner: &mut Group, round: Round) {
    let size = DropboxSize { row_count: 10 * round, ..DropboxSize::default() };
    owner.handle_reading(&Reading { size, ..create_reading(round) }, &mut Rng::seed_from_u64(round));
}

fn apply_change(owner: &mut Group, change: Change, round: Round) {
    owner.request_changes(&[change], round * 60_000).unwrap();
    apply_reading(owner, round);
}

/// Delivers all queued snapshots, and returns that of client 1.
fn deliver_snapshots(owner: &mut Group) -> Option<Snapshot> {
    let mut result = None;
    while let Some((id, _)) = owner.find_snapshot_recipient() {
        let bytes = owner.poll_snapshot(id, SUBMISSION).into_bytes();
        let Some(Notice::Snapshot(snapshot)) = Notice::from_bytes(&bytes) else { panic!("the snapshot is malformed") };
        owner.handle_outcome(SUBMISSION, CellOutcome::Delivered { row_count: owner.get_newest_start().row_count + 1 });
        result = result.or((id == ClientId(1)).then_some(snapshot));
    }
    result
}

/// Returns whether `member` gives the notice of loss at a reading in `round`.
fn poll_loss(member: &mut Group, round: Round) -> bool {
    apply_reading(member, round);
    member.poll_loss()
}

#[test]
fn closing_waits_until_the_members_have_the_last_key_and_then_erases_it() {
    let (mut owner, mut member) = create_lagging_member(&mut Rng::seed_from_u64(4));
    owner.leave_group();
    for round in 3..5 {
        apply_reading(&mut owner, round);
        member.handle_snapshot(deliver_snapshots(&mut owner).unwrap(), 0);
    }
    assert!(member.membership == Membership::Removed && !poll_loss(&mut member, 5));
    assert_eq!([&owner, &member].map(Group::list_key_numbers), [vec![], vec![1, 2]]);
}

#[test]
fn removed_member_gets_no_further_key_and_learns_whether_it_has_missed_one() {
    for has_missed_key in [false, true] {
        let (mut owner, mut member) = create_lagging_member(&mut Rng::seed_from_u64(5));
        if !has_missed_key {
            member.handle_snapshot(deliver_snapshots(&mut owner).unwrap(), 0);
        }
        let key_numbers = member.list_key_numbers();
        apply_change(&mut owner, Change::Remove(ClientId(1)), 3);
        member.handle_snapshot(deliver_snapshots(&mut owner).unwrap(), 0);
        assert_eq!((poll_loss(&mut member, 4), member.list_key_numbers()), (has_missed_key, key_numbers));
    }
}

#[test]
fn removed_client_that_has_had_a_snapshot_is_told_once_it_is_reachable() {
    let (mut owner, mut member) = create_lagging_member(&mut Rng::seed_from_u64(6));
    let ids = [1, 2].map(ClientId);
    ids.into_iter().for_each(|id| owner.handle_unreachable_client(id));
    apply_reading(&mut owner, 3);
    assert_eq!(ids.map(|id| owner.is_removed_writer(id)), [true, false]);
    ids.into_iter().for_each(|id| owner.set_delivery_suspended(id, true));
    assert!(deliver_snapshots(&mut owner).is_none() && owner.count_pending_notices() == [0; 2]);
    apply_change(&mut owner, Change::Add { id: ClientId(3), is_writer: true }, 4);
    assert_eq!(owner.list_suspended_ids(), [ClientId(1)]);
    [2, 9].into_iter().for_each(|id| owner.set_delivery_suspended(ClientId(id), false));
    assert!(deliver_snapshots(&mut owner.clone()).is_none());
    let has_delivery = |id| owner.ownership.as_ref().unwrap().deliveries.contains_key(&ClientId(id));
    assert!(!has_delivery(2) && !has_delivery(9), "a client that has had no snapshot gets one once it is unblocked");
    owner.set_delivery_suspended(ClientId(1), false);
    member.handle_snapshot(deliver_snapshots(&mut owner).unwrap(), 0);
    assert_eq!(member.membership, Membership::Removed);
}

#[test]
fn successor_of_an_abandoned_text_is_shown_with_a_gap() {
    let rng = &mut Rng::seed_from_u64(8);
    let (group, mut outgoing) = (Group::create_group(ClientId(0), "desk".into(), rng), Outgoing::default());
    let mut incoming = Incoming::default();
    let mut receive_payload = |payload, round| {
        incoming.handle_group_payload(payload, None, Arrival { round, row: round }, |_| Ok::<_, ()>(None)).unwrap();
    };
    for index in 0..3 {
        let id = outgoing.allocate_id(1000 * (index + 1), 0);
        let sealed = seal_text(&group, id, "text", rng);
        outgoing.handle_new_message(id, index, 0, &sealed);
        let payload = outgoing.poll_group_payload(SubmissionId { round: index, ..SUBMISSION }, &[(id, sealed)].into());
        // The cell of the second text fails.
        if index != 1 {
            receive_payload(payload, index);
        }
    }
    let mut conversation = Conversation::default();
    conversation.outgoing = outgoing;
    conversation.outgoing.handle_deletion(|index| index == 1);
    let delivered = CellOutcome::Delivered { row_count: 4 };
    for (round, outcome) in [(1, CellOutcome::Failed), (2, delivered), (0, delivered)] {
        assert!(!conversation.outgoing.is_floor_cell_due(), "the first text is not delivered");
        conversation.handle_outcome(SubmissionId { round, ..SUBMISSION }, outcome);
    }
    for (round, outcome) in [(3, CellOutcome::Failed), (4, delivered)] {
        let transitions = conversation.outgoing.poll_transitions();
        assert!(conversation.outgoing.has_queued_part() && transitions.iter().all(|change| change.outbox_id == 0));
        let submission = SubmissionId { round, ..SUBMISSION };
        let payload = conversation.outgoing.poll_group_payload(submission, &BTreeMap::new());
        assert_eq!(payload.list_part_keys(), []);
        conversation.handle_outcome(submission, outcome);
        if outcome == delivered {
            receive_payload(payload, round);
        }
    }
    assert_eq!(conversation.outgoing.poll_transitions().last().map(|change| change.outbox_id), Some(2));
    let watermark =
        Watermark { round: 100, retention_rounds: 10_000, lowest_pending_row: None, lowest_scheduled_row: None };
    let messages = incoming.poll_group_messages(Some(watermark)).0;
    assert_eq!(Vec::from_iter(messages.iter().map(|message| message.missing_count)), [0, 1]);
}

/// Returns the texts that a member shows after a floor cell, and after any cell that may leave before its outcome.
fn count_texts_after_floor_cell() -> usize {
    let rng = &mut Rng::seed_from_u64(11);
    let (group, mut conversation) = (Group::create_group(ClientId(0), "desk".into(), rng), Conversation::default());
    let (mut incoming, mut sealed_messages) = (Incoming::default(), BTreeMap::new());
    for round in 0..4 {
        if round != 2 {
            let id = conversation.outgoing.allocate_id(0, 0);
            sealed_messages.insert(id, seal_text(&group, id, "text", rng));
            conversation.outgoing.handle_new_message(id, round, 0, &sealed_messages[&id]);
        } else {
            conversation.outgoing.handle_deletion(|outbox_id| outbox_id == 0);
            conversation.handle_outcome(SubmissionId { round: 0, ..SUBMISSION }, CellOutcome::Failed);
        }
        if conversation.outgoing.find_last_sendable_id().is_some() {
            let payload =
                conversation.outgoing.poll_group_payload(SubmissionId { round, ..SUBMISSION }, &sealed_messages);
            if round > 0 {
                incoming
                    .handle_group_payload(payload, None, Arrival { round, row: round }, |_| Ok::<_, ()>(None))
                    .unwrap();
            }
        }
    }
    let watermark =
        Watermark { round: 9, retention_rounds: 1000, lowest_pending_row: None, lowest_scheduled_row: None };
    incoming.poll_group_messages(Some(watermark)).0.len()
}

#[test]
fn no_later_cell_lowers_the_floor_of_a_floor_cell() {
    for (removed_rule, expected_count) in [(Some(Rule::SendFloorCell), 0), (Some(Rule::AwaitFloorCell), 0), (None, 1)] {
        REMOVED_RULE.set(removed_rule);
        assert_eq!(count_texts_after_floor_cell(), expected_count, "{removed_rule:?}");
    }
}

#[test]
fn text_whose_predecessor_has_expired_in_an_absence_waits_only_for_the_unread_cells() {
    let rng = &mut Rng::seed_from_u64(9);
    let (group, mut outgoing) = (Group::create_group(ClientId(0), "desk".into(), rng), Outgoing::default());
    let [_, payload] = [0, 1].map(|round| {
        let id = outgoing.allocate_id(0, 0);
        let sealed = seal_text(&group, id, "text", rng);
        outgoing.handle_new_message(id, round, 0, &sealed);
        outgoing.poll_group_payload(SubmissionId { round, ..SUBMISSION }, &[(id, sealed)].into())
    });
    let mut incoming = Incoming::default();
    incoming.handle_group_payload(payload, None, Arrival { round: 1000, row: 1 }, |_| Ok::<_, ()>(None)).unwrap();
    let shown_counts = [(1017, None), (1500, Some(0)), (1018, None)].map(|(round, lowest_pending_row)| {
        let watermark = Watermark { round, retention_rounds: 1000, lowest_pending_row, lowest_scheduled_row: None };
        incoming.poll_group_messages(Some(watermark)).0.len()
    });
    assert_eq!(shown_counts, [0, 0, 1]);
}

#[test]
fn fuzz_notices_of_a_deviating_owner_cause_no_panic_and_no_membership() {
    let rng = &mut Rng::seed_from_u64(3);
    let mut owner = Group::create_group(ClientId(0), "desk".into(), rng);
    owner.request_changes(&[Change::Add { id: ClientId(1), is_writer: true }], 0).unwrap();
    owner.handle_reading(&create_reading(5), rng);
    let Notice::Snapshot(first) = owner.poll_snapshot(ClientId(1), SUBMISSION) else { panic!("it is a reply") };
    let mut invited = Group::from_snapshot(ClientId(1), ClientId(0), first).unwrap();
    owner.confirm_members().unwrap();
    owner.handle_reading(&create_reading(6), rng);
    let notices = [
        owner.poll_snapshot(ClientId(1), SUBMISSION),
        owner.poll_snapshot(ClientId(2), SUBMISSION),
        invited.poll_reply(SUBMISSION),
    ];
    fuzz_parser(&notices.map(Notice::into_bytes), 3000, |bytes| {
        match Notice::from_bytes(bytes) {
            Some(Notice::Snapshot(snapshot)) => {
                let mut group = invited.clone();
                group.handle_snapshot(snapshot.clone(), 0);
                group.handle_snapshot(snapshot, 1);
                assert!(matches!(group.membership, Membership::Invited | Membership::Left));
                group.accept_invitation();
                group.handle_reading(&create_reading(9), rng);
                group.poll_new_epochs(&create_reading(9));
                group.open_entries(ClientId(0), &[Entry::default()], 0..=9);
                group.poll_permit(&Outgoing::default(), 9, None, &Default::default());
            }
            Some(Notice::Reply { epoch, reply, invitation_round, earlier_list, newest_list, .. }) => {
                newest_list.into_iter().for_each(|list| owner.clone().handle_newest_list(list));
                earlier_list.iter().for_each(|list| owner.clone().handle_earlier_list(ClientId(1), list));
                owner.clone().handle_reply(ClientId(1), (epoch, invitation_round), reply)
            }
            None => return false,
        }
        true
    });
}

#[test]
fn fuzz_cells_of_a_deviating_writer_cause_no_panic() {
    let (rng, key, secret) = (&mut Rng::seed_from_u64(4), Secret::from_bytes([1; 32]), get_link_secret(ClientId(1)));
    fuzz_values(&[create_full_content(rng)], 500, |content| {
        if qpost_protocol::codec::encode(&content).len() > 4000 {
            return;
        }
        let body = seal_cell(&key, &secret, SUBMISSION, &content, rng);
        let Some(CellContent { start, payload, .. }) = open_cell(&key, SUBMISSION, &secret.get_public_key(), &body)
        else {
            return;
        };
        let (mut incoming, arrival) = (Incoming::default(), Arrival { round: 0, row: 0 });
        incoming.handle_group_payload(payload, Some(start.sequence), arrival, |_| Ok::<_, ()>(None)).unwrap();
        incoming.poll_group_messages(None);
    });
}
