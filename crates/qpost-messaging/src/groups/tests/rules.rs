//! Directed tests of the audiences, the keys, the removals and the notices of loss.

use super::*;
use crate::messages::TimerSetting;

const MEMBER: ClientId = ClientId(1);
const OTHER: ClientId = ClientId(2);

fn get_key(group: &Group, number: u64) -> &[u8; 32] {
    group.epochs[&number].epoch.key.as_ref().unwrap().expose_bytes()
}

fn take_snapshot(owner: &mut Group, id: ClientId) -> Snapshot {
    let bytes = owner.poll_snapshot(id, SUBMISSION).into_bytes();
    let Some(Notice::Snapshot(snapshot)) = Notice::from_bytes(&bytes) else { panic!("the snapshot is malformed") };
    snapshot
}

fn list_key_numbers(snapshot: &Snapshot) -> Vec<u64> {
    snapshot.epochs.iter().filter(|epoch| epoch.key.is_some()).map(|epoch| epoch.number).collect()
}

#[test]
fn new_member_is_told_only_of_a_text_under_the_old_key_that_follows_its_addition() {
    // Client 2 is added in round 2.
    for (round, is_told) in [(1, false), (2, true)] {
        let (mut owner, mut writer) = create_lagging_member(&mut Rng::seed_from_u64(10));
        let mut conversation = Conversation::default();
        send_text(&mut writer, &mut conversation, round, 70).unwrap();
        let mut snapshot = deliver_snapshots(&mut owner).unwrap();
        // A writer that lacks the time of the addition reports any text. S609's test covers the other one.
        snapshot.recipient_state.addition_times.retain(|_| is_told);
        writer.handle_snapshot(snapshot, 80);
        writer.update_audiences(&mut conversation.outgoing);
        let permit = poll_permit(&mut writer, &conversation, 8).expect("W305: no cell follows the addition");
        assert_eq!(permit.key.expose_bytes(), get_key(&owner, 2));
        let mut newcomer = Group::from_snapshot(OTHER, ClientId(0), take_snapshot(&mut owner, OTHER)).unwrap();
        let notices = [(); 2].map(|()| {
            newcomer.handle_omissions(MEMBER, &permit.omissions);
            newcomer.poll_loss()
        });
        assert_eq!(notices, [is_told, false]);
    }
}

#[test]
fn queued_text_keeps_the_old_key_after_an_addition_and_is_held_after_a_further_removal() {
    let (mut owner, _) = create_lagging_member(&mut Rng::seed_from_u64(11));
    let mut conversation = Conversation::default();
    deliver_snapshots(&mut owner);
    send_text(&mut owner, &mut conversation, 3, 30).unwrap();
    conversation.outgoing.handle_rollback(0);
    apply_change(&mut owner, Change::Add { id: ClientId(3), is_writer: true }, 4);
    deliver_snapshots(&mut owner);
    assert_eq!(poll_permit(&mut owner, &conversation, 5).unwrap().key.expose_bytes(), get_key(&owner, 2));
    assert_eq!(owner.list_held_texts(&conversation.outgoing, 5), [0; 0]);
    apply_change(&mut owner, Change::Remove(MEMBER), 5);
    deliver_snapshots(&mut owner);
    assert!(poll_permit(&mut owner, &conversation, 6).is_none());
    assert_eq!(owner.list_held_texts(&conversation.outgoing, 6), [3]);
}

#[test]
fn text_between_two_queued_additions_gets_an_epoch_with_only_the_first() {
    let mut owner = Group::create_group(ClientId(0), "desk".into(), &mut Rng::seed_from_u64(12));
    let mut conversation = Conversation::default();
    owner.request_changes(&[Change::Add { id: MEMBER, is_writer: true }], 0).unwrap();
    assert!(send_text(&mut owner, &mut conversation, 0, 0).is_none());
    apply_change(&mut owner, Change::Add { id: OTHER, is_writer: true }, 1);
    apply_reading(&mut owner, 2);
    assert!(poll_permit(&mut owner, &conversation, 3).is_none(), "the owner's own snapshot is not saved");
    deliver_snapshots(&mut owner);
    assert_eq!(poll_permit(&mut owner, &conversation, 3).unwrap().key.expose_bytes(), get_key(&owner, 1));
    assert_eq!([MEMBER, OTHER].map(|id| list_key_numbers(&take_snapshot(&mut owner, id))), [vec![1, 2], vec![2]]);
}

/// Returns whether the restored owner gives a removed member the key since its removal, and whether that stays a member.
fn confirm_before_late_snapshot() -> [bool; 2] {
    let (mut original, _) = create_lagging_member(&mut Rng::seed_from_u64(13));
    let mut restored = original.clone();
    apply_change(&mut original, Change::Remove(MEMBER), 3);
    restored.handle_restore();
    assert_eq!(restored.confirm_members(), Err(ChangeError::UnreadSnapshots));
    restored.handle_undecrypted_cell(ClientId(0), 30);
    apply_reading(&mut restored, 4);
    restored.confirm_members().unwrap();
    apply_reading(&mut restored, 5);
    restored.handle_snapshot(take_snapshot(&mut original, ClientId(0)), 30);
    let has_key = list_key_numbers(&take_snapshot(&mut restored, MEMBER)).contains(&3);
    [has_key, restored.list_members().iter().any(|member| member.id == MEMBER)]
}

#[test]
fn restored_owner_that_reads_a_removal_after_its_confirmation_repeats_it_and_withholds_the_key() {
    for removed_rule in [Some(Rule::SendOnlyListedKeys), None] {
        REMOVED_RULE.set(removed_rule);
        assert_eq!(confirm_before_late_snapshot(), [removed_rule.is_some(), false]);
    }
}

#[test]
fn removal_of_a_restored_owner_and_the_departure_of_a_member_are_pending() {
    let (mut owner, mut member) = create_lagging_member(&mut Rng::seed_from_u64(14));
    deliver_snapshots(&mut owner);
    owner.handle_restore();
    owner.request_changes(&[Change::Remove(OTHER)], 0).unwrap();
    member.leave_group();
    assert_eq!([&owner, &member].map(|group| group.count_pending_notices()[1]), [3, 1]);
    member.poll_reply(SUBMISSION);
    member.handle_outcome(SUBMISSION, CellOutcome::Delivered { row_count: 1 });
    assert_eq!(member.count_pending_notices(), [0; 2]);
    member.handle_snapshot(take_snapshot(&mut owner, MEMBER), 0);
    assert!(member.is_reply_due(), "a member that is still listed does not repeat that it has left");
}

#[test]
fn removal_is_pending_again_after_a_restart_has_lost_it_and_a_later_addition() {
    for (first_lost_row, is_pending) in [(30, true), (40, false)] {
        let (mut owner, _) = create_lagging_member(&mut Rng::seed_from_u64(15));
        for (round, change) in [(3, Change::Remove(OTHER)), (4, Change::Add { id: ClientId(3), is_writer: true })] {
            apply_change(&mut owner, change, round);
            deliver_snapshots(&mut owner);
        }
        owner.handle_rollback(first_lost_row);
        assert_eq!(owner.is_removal_pending(), is_pending);
    }
}

#[test]
fn repeated_addition_invites_a_member_that_has_left_whether_or_not_its_reply_is_on_its_way() {
    for is_reply_sent in [false, true] {
        let (mut owner, mut member) = create_lagging_member(&mut Rng::seed_from_u64(16));
        member.handle_snapshot(deliver_snapshots(&mut owner).unwrap(), 0);
        member.leave_group();
        apply_change(&mut owner, Change::Add { id: MEMBER, is_writer: true }, 3);
        if is_reply_sent {
            deliver_reply(&mut member, &mut owner);
            apply_reading(&mut owner, 4);
        }
        member.handle_snapshot(deliver_snapshots(&mut owner).expect("W418: no invitation is sent"), 0);
        assert!(member.membership == Membership::Invited && !member.is_reply_due());
        assert_eq!(member.list_key_numbers().last(), Some(&owner.newest_epoch));
        assert_eq!(owner.list_members().len(), 3);
    }
}

#[test]
fn former_writer_applies_its_snapshots_after_any_number_of_epochs() {
    let (mut owner, mut member) = create_lagging_member(&mut Rng::seed_from_u64(17));
    for round in 3..80 {
        let (id, is_writer) = if round < 5 { (MEMBER, round == 4) } else { (OTHER, round % 2 == 0) };
        apply_change(&mut owner, Change::Add { id, is_writer }, round);
        member.handle_snapshot(deliver_snapshots(&mut owner).unwrap(), 0);
        assert!(member.has_key(round) && !poll_loss(&mut member, round), "S500: round {round}");
    }
}

#[test]
fn member_is_told_once_that_it_has_missed_a_key_before_its_new_addition() {
    let (mut owner, mut member) = create_lagging_member(&mut Rng::seed_from_u64(18));
    apply_change(&mut owner, Change::Remove(MEMBER), 3);
    apply_change(&mut owner, Change::Add { id: MEMBER, is_writer: true }, 4);
    let snapshot = deliver_snapshots(&mut owner).unwrap();
    let notices = [5, 6].map(|round| {
        member.handle_snapshot(snapshot.clone(), 0);
        poll_loss(&mut member, round)
    });
    assert_eq!(notices, [true, false]);
}

#[test]
fn member_is_told_of_a_lost_owner_but_not_of_a_blocked_one() {
    let (_, member) = create_lagging_member(&mut Rng::seed_from_u64(19));
    for is_lost in [false, true] {
        let mut member = member.clone();
        let notices = [(); 2].map(|()| {
            member.handle_owner_state(!is_lost, is_lost);
            member.poll_loss()
        });
        assert_eq!(notices, [is_lost, false]);
    }
}

fn create_term(version: u64, announcer: ClientId) -> AnnouncerTerm {
    let clients = vec![qpost_protocol::revocation::Target { id: announcer, name: String::new() }];
    let announcers = qpost_protocol::announcers::Announcers { version, clients };
    let key = IdentitySeed(Secret::from_bytes([0; 32])).get_signing_key();
    AnnouncerTerm {
        announcers: key.sign_value(qpost_fixtures::get_network(), announcers),
        first_row: 10 * version,
        first_line: version,
    }
}

#[test]
fn dropped_term_is_a_loss_only_with_unread_lines() {
    let network = (qpost_fixtures::get_network(), 0);
    for first_unread_line in [4, 5] {
        let mut group = Group::create_announcements(MEMBER);
        [1, 5].into_iter().for_each(|version| {
            group.handle_announcers(network, &[create_term(version, OTHER)], first_unread_line, |_, _| true)
        });
        assert_eq!(group.poll_loss(), first_unread_line < 5);
    }
}

#[test]
fn queued_announcement_is_held_only_if_its_announcer_was_dismissed_meanwhile() {
    for announcer in [MEMBER, OTHER] {
        let (mut group, mut conversation) = (Group::create_announcements(MEMBER), Conversation::default());
        let terms = [create_term(1, MEMBER), create_term(2, announcer), create_term(3, MEMBER)];
        group.handle_announcers((qpost_fixtures::get_network(), 0), &terms[..1], 0, |_, _| true);
        send_text(&mut group, &mut conversation, 1, 1).unwrap();
        conversation.outgoing.handle_rollback(0);
        group.handle_announcers((qpost_fixtures::get_network(), 0), &terms, 0, |_, _| true);
        assert_eq!(group.list_held_texts(&conversation.outgoing, 2).len(), usize::from(announcer == OTHER));
    }
}

#[test]
fn successor_of_a_held_text_is_delivered_and_shown_once_its_writer_is_removed() {
    let (mut owner, mut writer) = create_lagging_member(&mut Rng::seed_from_u64(20));
    let (mut conversation, mut incoming) = (Conversation::default(), Incoming::default());
    for round in [2, 3] {
        let (id, submission) = (conversation.outgoing.allocate_id(0, 0), SubmissionId { round, ..SUBMISSION });
        writer.record_audience(id, round * 60_000);
        let sealed = seal_text(&writer, id, "text", &mut Rng::seed_from_u64(round));
        conversation.outgoing.handle_new_message(id, round, 0, &sealed);
        poll_permit(&mut writer, &conversation, round).unwrap();
        let payload = conversation.outgoing.poll_group_payload(submission, &[(id, sealed)].into());
        if round == 3 {
            incoming.handle_group_payload(payload, None, Arrival { round, row: 1 }, |_| Ok::<_, ()>(None)).unwrap();
        }
    }
    for (round, outcome) in [(2, CellOutcome::Failed), (3, CellOutcome::Delivered { row_count: 2 })] {
        conversation.handle_outcome(SubmissionId { round, ..SUBMISSION }, outcome);
    }
    apply_change(&mut owner, Change::Remove(MEMBER), 4);
    owner.poll_new_epochs(&create_reading(4));
    writer.handle_snapshot(deliver_snapshots(&mut owner).unwrap(), 50);
    assert_eq!(writer.list_held_texts(&conversation.outgoing, 5), [2]);
    conversation.outgoing.handle_deletion(|id| id == 2);
    writer.update_audiences(&mut conversation.outgoing);
    let kind = conversation.outgoing.poll_transitions().pop().map(|transition| transition.kind);
    let watermark =
        Watermark { round: 100, retention_rounds: 1000, lowest_pending_row: None, lowest_scheduled_row: None };
    let shown_count = incoming.poll_group_messages(Some(owner.adjust_watermark(MEMBER, watermark))).0.len();
    assert_eq!((kind, shown_count), (Some(crate::messages::TransitionKind::Delivered), 1));
}

#[test]
fn frequent_epochs_do_not_starve_the_invitation_of_a_newcomer() {
    let (mut owner, _) = create_lagging_member(&mut Rng::seed_from_u64(21));
    let recipients = Vec::from_iter((3..6).flat_map(|round| {
        owner.confirm_members().unwrap();
        apply_reading(&mut owner, round);
        [(); 2].map(|()| {
            let (id, _) = owner.find_snapshot_recipient().unwrap();
            owner.poll_snapshot(id, SUBMISSION);
            owner.handle_outcome(SUBMISSION, CellOutcome::Delivered { row_count: 1 });
            id
        })
    }));
    assert!(recipients.contains(&OTHER), "{recipients:?}");
}

#[test]
fn incomplete_text_is_sent_again_from_its_start_once_a_part_has_expired() {
    let (rng, mut conversation) = (&mut Rng::seed_from_u64(22), Conversation::default());
    let id = conversation.outgoing.allocate_id(0, 0);
    let sealed = seal_text(&Group::create_announcements(MEMBER), id, &qpost_fixtures::create_random_text(0, 5000), rng);
    conversation.outgoing.handle_new_message(id, 0, 0, &sealed);
    conversation.outgoing.poll_group_payload(SUBMISSION, &[(id, sealed)].into());
    conversation.handle_outcome(SUBMISSION, CellOutcome::Delivered { row_count: 5 });
    let cell_counts = [4, 5].map(|first_row| {
        conversation.outgoing.requeue_expired_parts(first_row);
        conversation.outgoing.count_queued_cells()
    });
    assert_eq!(cell_counts, [1, 2]);
}

#[test]
fn omission_precedes_its_text_and_has_the_time_of_the_release() {
    let (mut owner, mut writer) = create_lagging_member(&mut Rng::seed_from_u64(24));
    let (mut conversation, rng) = (Conversation::default(), &mut Rng::seed_from_u64(0));
    let id = conversation.outgoing.allocate_id(0, 0);
    writer.record_audience(id, 5 * 60_000);
    conversation.outgoing.handle_new_message(id, 0, 0, &seal_text(&writer, id, "text", rng));
    writer.handle_snapshot(deliver_snapshots(&mut owner).unwrap(), 80);
    assert!(poll_permit(&mut writer, &conversation, 6).is_none(), "the text precedes its omission");
    let permits = [7, 8].map(|round| {
        writer.update_audiences(&mut conversation.outgoing);
        let permit = poll_permit(&mut writer, &conversation, round).unwrap();
        conversation.outgoing.poll_group_payload(SUBMISSION, &BTreeMap::new());
        conversation.handle_outcome(SUBMISSION, CellOutcome::Delivered { row_count: 90 });
        permit
    });
    assert_eq!(
        permits.each_ref().map(|permit| permit.key.expose_bytes()),
        [2, 1].map(|number| get_key(&owner, number))
    );
    let mut newcomer = Group::from_snapshot(OTHER, ClientId(0), take_snapshot(&mut owner, OTHER)).unwrap();
    let notices = [MEMBER, ClientId(0), MEMBER].map(|writer| {
        newcomer.handle_omissions(writer, &permits[0].omissions);
        newcomer.poll_loss()
    });
    assert_eq!(notices, [true, true, false]);
}

#[test]
fn departure_outlasts_a_change_of_role_and_a_repeated_invitation_that_is_declined() {
    for is_writer in [false, true] {
        let (mut owner, mut member) = create_lagging_member(&mut Rng::seed_from_u64(25));
        deliver_reply(&mut member, &mut owner);
        apply_change(&mut owner, Change::Add { id: MEMBER, is_writer }, 3);
        member.leave_group();
        member.handle_snapshot(deliver_snapshots(&mut owner).unwrap(), 0);
        assert_eq!(member.membership == Membership::Invited, is_writer);
        member.leave_group();
        assert!(member.is_reply_due());
        deliver_reply(&mut member, &mut owner);
        assert!(owner.list_members().iter().all(|member| member.id != MEMBER));
    }
}

#[test]
fn second_removal_is_pending_until_the_first_removed_writer_is_told() {
    let (mut owner, _) = create_lagging_member(&mut Rng::seed_from_u64(26));
    deliver_snapshots(&mut owner);
    [(3, MEMBER), (4, OTHER)].into_iter().for_each(|(round, id)| apply_change(&mut owner, Change::Remove(id), round));
    let pending_flags = [ClientId(0), OTHER, MEMBER].map(|id| {
        owner.poll_snapshot(id, SUBMISSION);
        owner.handle_outcome(SUBMISSION, CellOutcome::Delivered { row_count: 50 });
        owner.is_removal_pending()
    });
    assert_eq!(pending_flags, [true, true, false]);
}

#[test]
fn confirmation_of_a_restored_owner_brings_no_removed_member_back() {
    let (mut original, mut writer) = create_lagging_member(&mut Rng::seed_from_u64(27));
    let mut restored = original.clone();
    apply_change(&mut original, Change::Remove(OTHER), 3);
    writer.handle_snapshot(deliver_snapshots(&mut original).unwrap(), 0);
    restored.handle_restore();
    restored.handle_undecrypted_cell(ClientId(0), 30);
    apply_reading(&mut restored, 4);
    restored.confirm_members().unwrap();
    apply_reading(&mut restored, 5);
    writer.handle_snapshot(deliver_snapshots(&mut restored).unwrap(), 0);
    assert!(
        send_text(&mut writer, &mut Conversation::default(), 6, 60).is_none(),
        "L531: the removed member has the key"
    );
}

#[test]
fn returning_member_gets_no_omission_for_a_key_that_it_has() {
    let (rng, owner_id) = (&mut Rng::seed_from_u64(28), ClientId(0));
    let (mut owner, mut member) = create_lagging_member(rng);
    member.handle_snapshot(deliver_snapshots(&mut owner).unwrap(), 0);
    owner.handle_reply(MEMBER, (2, 0), Reply::Returned);
    apply_reading(&mut owner, 3);
    member.handle_snapshot(deliver_snapshots(&mut owner).unwrap(), 0);
    let omissions = [1, 2].map(|epoch| Omission { epoch, unix_millis: u64::MAX }).to_vec();
    let content = CellContent { start: EpochStart::UNKNOWN, payload: Payload::default(), omissions };
    let (id, secret) = (SubmissionId { round: 4, client: owner_id }, get_link_secret(owner_id));
    let body = seal_cell(&Secret::from_bytes(*get_key(&owner, 3)), &secret, id, &content, rng);
    let cell = member.open_cell(id, &secret.get_public_key(), 40, &body);
    assert!(matches!(cell, Some(OpenedCell::Accepted { omissions, .. }) if omissions.is_empty()), "W533");
}

/// Returns the messages of a writer that is removed from row 30 on, and whose text in `row` was confirmed with 31 rows, and the held ones.
fn send_text_around_removal(row: u64) -> (Conversation, Vec<u64>) {
    let (mut owner, mut writer) = create_lagging_member(&mut Rng::seed_from_u64(29));
    let mut conversation = Conversation::default();
    send_text(&mut writer, &mut conversation, 1, 31).unwrap();
    apply_change(&mut owner, Change::Remove(MEMBER), 3);
    writer.handle_snapshot(deliver_snapshots(&mut owner).unwrap(), 40);
    writer.update_audiences(&mut conversation.outgoing);
    assert!(writer.poll_new_epochs(&create_reading(4)).iter().any(|(id, _)| *id == MEMBER));
    assert_eq!(writer.list_held_texts(&conversation.outgoing, 4), [0; 0], "W534");
    conversation.outgoing.record_group_row(SubmissionId { round: 1, ..SUBMISSION }, row);
    apply_reading(&mut writer, 5);
    let held_ids = writer.list_held_texts(&conversation.outgoing, 5);
    (conversation, held_ids)
}

#[test]
fn last_held_text_returns_its_sequence_number() {
    let (Conversation { mut outgoing, .. }, held_ids) = send_text_around_removal(30);
    outgoing.hold_group_texts(&held_ids);
    outgoing.handle_deletion(|id| held_ids.contains(&id));
    assert_eq!((held_ids, outgoing.get_next_sequence()), (vec![1], 0), "W535");
}

/// The text was committed in its own round, two before the removal, and its writer got the confirmation late.
#[test]
fn text_that_was_committed_before_the_removal_of_its_absent_writer_is_not_held() {
    assert_eq!(send_text_around_removal(10).1, [0; 0], "W534");
}

/// The owner learns of the departure only after the member has joined again, and starts a new membership after the text's audience.
#[test]
fn text_after_a_repeated_invitation_is_not_held_by_the_earlier_departure() {
    let (mut owner, mut member) = create_lagging_member(&mut Rng::seed_from_u64(30));
    member.handle_snapshot(deliver_snapshots(&mut owner).unwrap(), 0);
    member.leave_group();
    apply_change(&mut owner, Change::Add { id: MEMBER, is_writer: true }, 3);
    member.handle_snapshot(deliver_snapshots(&mut owner).unwrap(), 0);
    assert!(member.accept_invitation());
    let mut conversation = Conversation::default();
    let id = conversation.outgoing.allocate_id(0, 0);
    member.record_audience(id, 240_000);
    let sealed = seal_text(&member, id, "text", &mut Rng::seed_from_u64(4));
    conversation.outgoing.handle_new_message(id, 4, 240_000, &sealed);
    assert_eq!(member.list_held_texts(&conversation.outgoing, 4), [0; 0]);
    deliver_reply(&mut member, &mut owner);
    apply_reading(&mut owner, 5);
    member.handle_snapshot(deliver_snapshots(&mut owner).unwrap(), 0);
    assert_eq!(member.list_held_texts(&conversation.outgoing, 6), [0; 0], "W571");
}

#[test]
fn text_to_a_new_membership_waits_for_the_delivery_of_an_earlier_one() {
    let (mut owner, _) = create_lagging_member(&mut Rng::seed_from_u64(31));
    let (mut conversation, rng) = (Conversation::default(), &mut Rng::seed_from_u64(0));
    deliver_snapshots(&mut owner);
    let id = conversation.outgoing.allocate_id(0, 0);
    owner.record_audience(id, 0);
    let sealed = seal_text(&owner, id, "text", rng);
    conversation.outgoing.handle_new_message(id, 0, 0, &sealed);
    poll_permit(&mut owner, &conversation, 2).unwrap();
    conversation.outgoing.poll_group_payload(SUBMISSION, &[(id, sealed)].into());
    owner.handle_reply(MEMBER, (2, 0), Reply::Returned);
    apply_reading(&mut owner, 8);
    deliver_snapshots(&mut owner);
    assert!(send_text(&mut owner, &mut conversation, 8, 90).is_none());
    conversation.handle_outcome(SUBMISSION, CellOutcome::Delivered { row_count: 90 });
    assert_eq!(poll_permit(&mut owner, &conversation, 9).unwrap().key.expose_bytes(), get_key(&owner, 8));
}

#[test]
fn owner_that_is_restored_after_a_restart_needs_a_confirmation() {
    let (mut owner, _) = create_lagging_member(&mut Rng::seed_from_u64(37));
    let mut row_writers = RowWriters::default();
    row_writers.start_lineage(1, 25);
    owner.handle_restore();
    owner.handle_reading(&Reading { row_writers: &row_writers, ..create_reading(4) }, &mut Rng::seed_from_u64(0));
    assert_eq!(owner.find_obstacle(&Default::default()), Some(Obstacle::UnconfirmedMembers), "L531");
}

/// Returns an owner that has confirmed the list from before `changes` in round 10, and the members 1 and 2, which know of those.
fn confirm_outdated_list(changes: &[Change]) -> (Group, [Group; 2]) {
    let (mut original, member) = create_lagging_member(&mut Rng::seed_from_u64(32));
    let mut members = [member, Group::from_snapshot(OTHER, ClientId(0), take_snapshot(&mut original, OTHER)).unwrap()];
    members[1].accept_invitation();
    let mut restored = original.clone();
    for (round, &change) in (3..).zip(changes) {
        apply_change(&mut original, change, round);
        apply_snapshots(&mut original, &mut members);
    }
    restored.handle_restore();
    restored.handle_undecrypted_cell(ClientId(0), 30);
    apply_reading(&mut restored, 9);
    restored.confirm_members().unwrap();
    apply_reading(&mut restored, 10);
    apply_snapshots(&mut restored, &mut members);
    (restored, members)
}

fn apply_snapshots(owner: &mut Group, members: &mut [Group]) {
    deliver_snapshots(owner);
    members.iter_mut().for_each(|member| member.handle_snapshot(take_snapshot(owner, member.own_id), 0));
}

fn confirm_causes(owner: &mut Group) {
    assert_eq!([(); 2].map(|()| owner.confirm_members()), [Err(ChangeError::UnstatedCauses), Ok(())]);
}

fn list_member_ids(group: &Group) -> Vec<u32> {
    group.list_members().iter().map(|member| member.id.0).collect()
}

fn can_send_text(writer: &Group, round: Round) -> bool {
    send_text(&mut writer.clone(), &mut Conversation::default(), round, 0).is_some()
}

#[test]
fn restored_owner_writes_only_after_a_reply_has_restored_a_removal() {
    for replier in [0, 1] {
        let (mut owner, mut members) = confirm_outdated_list(&[Change::Remove(OTHER)]);
        apply_reading(&mut owner, 11);
        deliver_snapshots(&mut owner);
        assert!(!can_send_text(&owner, 11) && owner.count_pending_notices()[1] > 0, "L531");
        deliver_reply(&mut members[replier], &mut owner);
        assert_eq!(list_member_ids(&owner), [0, 1], "L531: member {replier} has replied");
        deliver_reply(&mut members[1 - replier], &mut owner);
        apply_reading(&mut owner, 12);
        apply_snapshots(&mut owner, &mut members);
        assert_eq!([&owner, &members[0], &members[1]].map(|group| can_send_text(group, 13)), [true, true, false]);
    }
}

#[test]
fn writer_that_misses_the_timeout_of_a_confirmation_uses_no_key_of_a_removed_member() {
    let (mut owner, mut members) = confirm_outdated_list(&[Change::Remove(OTHER)]);
    (11..100).for_each(|round| apply_reading(&mut owner, round));
    confirm_causes(&mut owner);
    apply_reading(&mut owner, 100);
    apply_snapshots(&mut owner, &mut members);
    assert!(can_send_text(&owner, 100) && !can_send_text(&members[0], 100), "L531");
    deliver_reply(&mut members[0], &mut owner);
    apply_reading(&mut owner, 101);
    apply_snapshots(&mut owner, &mut members);
    assert!(can_send_text(&members[0], 102) && list_member_ids(&owner) == [0, 1]);
}

/// The removed member claims that it has had no notice, and the other one returns late.
#[test]
fn restored_owner_uses_no_key_until_each_member_has_replied_or_its_user_has_decided() {
    let (mut owner, mut members) = confirm_outdated_list(&[Change::Remove(OTHER)]);
    owner.handle_reply(OTHER, (10, 0), Reply::Joined);
    // An early confirmation does not end the wait.
    owner.confirm_members().unwrap();
    for round in 11..1000 {
        apply_reading(&mut owner, round);
        deliver_snapshots(&mut owner);
        assert!(!can_send_text(&owner, round), "L531: round {round}");
        assert_eq!(owner.find_obstacle(&Default::default()) == Some(Obstacle::UnconfirmedMembers), round >= 96);
    }
    assert_eq!(owner.list_confirmation_causes(), [ConfirmationCause::MissingReply(MEMBER)]);
    deliver_reply(&mut members[0], &mut owner);
    apply_reading(&mut owner, 1000);
    deliver_snapshots(&mut owner);
    assert!(can_send_text(&owner, 1001) && list_member_ids(&owner) == [0, 1]);
}

#[test]
fn invitation_that_a_backup_has_yet_to_repeat_undoes_no_later_removal() {
    let (mut original, member) = create_lagging_member(&mut Rng::seed_from_u64(44));
    original.request_changes(&[Change::Add { id: OTHER, is_writer: true }], 0).unwrap();
    let (mut restored, mut members) = (original.clone(), [member]);
    apply_change(&mut original, Change::Remove(OTHER), 3);
    apply_snapshots(&mut original, &mut members);
    restored.handle_restore();
    restored.handle_undecrypted_cell(ClientId(0), 30);
    apply_reading(&mut restored, 9);
    restored.confirm_members().unwrap();
    apply_reading(&mut restored, 10);
    apply_snapshots(&mut restored, &mut members);
    deliver_reply(&mut members[0], &mut restored);
    assert_eq!(list_member_ids(&restored), [0, 1], "S701");
}

#[test]
fn restored_owner_tells_an_omitted_member_and_keeps_one_that_was_added_again() {
    let [addition, newcomer] = [OTHER, ClientId(3)].map(|id| Change::Add { id, is_writer: true });
    let (mut owner, mut members) = confirm_outdated_list(&[Change::Remove(OTHER), addition, newcomer]);
    let (_, [mut outdated_member, _]) = confirm_outdated_list(&[Change::Remove(OTHER)]);
    deliver_reply(&mut outdated_member, &mut owner);
    deliver_reply(&mut members[1], &mut owner);
    assert_eq!((list_member_ids(&owner), owner.find_snapshot_recipient()), (vec![0, 1, 2], Some((ClientId(3), true))));
}

#[test]
fn addition_that_a_backup_has_queued_undoes_no_later_removal() {
    for is_removed in [false, true] {
        let (mut original, member) = create_lagging_member(&mut Rng::seed_from_u64(39));
        let (id, mut members) = (ClientId(3), [member]);
        original.request_changes(&[Change::Add { id, is_writer: true }], 0).unwrap();
        let mut restored = original.clone();
        if is_removed {
            apply_reading(&mut original, 3);
            apply_change(&mut original, Change::Remove(id), 4);
        }
        apply_snapshots(&mut original, &mut members);
        restored.handle_restore();
        restored.handle_undecrypted_cell(ClientId(0), 30);
        apply_reading(&mut restored, 9);
        restored.confirm_members().unwrap();
        apply_reading(&mut restored, 10);
        assert!(restored.ownership.as_ref().unwrap().deliveries.contains_key(&id));
        apply_snapshots(&mut restored, &mut members);
        deliver_reply(&mut members[0], &mut restored);
        assert_eq!(list_member_ids(&restored).contains(&3), !is_removed, "L531");
    }
}

#[test]
fn owner_from_a_backup_of_release_0_4_0_accepts_a_list_without_a_tag_once_its_user_has_confirmed_that() {
    let (mut owner, [mut member, _]) = confirm_outdated_list(&[Change::Remove(OTHER)]);
    owner.ownership.as_mut().unwrap().first_tagged_epoch = 10;
    member.member_lists[0].tag = [0; 16];
    member.member_lists[0].members.push(Member { id: ClientId(9), is_writer: true, first_epoch: 1 });
    deliver_reply(&mut member, &mut owner);
    owner.handle_reply(OTHER, (10, 0), Reply::Joined);
    apply_reading(&mut owner, 11);
    assert!(owner.find_snapshot_recipient().is_none() && !can_send_text(&owner, 11), "L531");
    let removal = ConfirmationCause::ReportedRemoval { sender: MEMBER, id: OTHER };
    let addition = ConfirmationCause::ReportedAddition { sender: MEMBER, id: ClientId(9) };
    assert_eq!(owner.list_confirmation_causes(), [removal, addition]);
    confirm_causes(&mut owner);
    assert_eq!(list_member_ids(&owner), [0, 1], "L531");
    assert_eq!(owner.find_snapshot_recipient(), Some((ClientId(9), true)), "W702");
    apply_reading(&mut owner, 12);
    deliver_snapshots(&mut owner);
    assert!(can_send_text(&owner, 13));
}

#[test]
fn member_cannot_remove_another_with_a_forged_list() {
    let (mut owner, [mut member, _]) = confirm_outdated_list(&[Change::Add { id: ClientId(3), is_writer: true }]);
    member.member_lists[0].members.retain(|member| member.id != OTHER);
    deliver_reply(&mut member, &mut owner);
    assert_eq!(list_member_ids(&owner), [0, 1, 2]);
}

#[test]
fn snapshot_that_omits_the_key_of_an_exclusion_still_states_that() {
    let (mut owner, mut writer) = create_lagging_member(&mut Rng::seed_from_u64(33));
    let mut conversation = Conversation::default();
    send_text(&mut writer, &mut conversation, 3, 31).unwrap();
    let ids = (60_000..60_040).map(ClientId);
    owner.request_changes(&Vec::from_iter(ids.map(|id| Change::Add { id, is_writer: true })), 0).unwrap();
    for round in 3..40 {
        apply_change(
            &mut owner,
            Change::Add { id: if round < 5 { MEMBER } else { OTHER }, is_writer: round % 2 == 0 },
            round,
        );
        deliver_snapshots(&mut owner);
    }
    writer.handle_snapshot(take_snapshot(&mut owner, MEMBER), 400);
    assert!(!writer.has_key(3), "the snapshot has room for all keys");
    assert_eq!(list_held_texts_after_search(&mut writer, &mut conversation, 40), [3], "L601");
}

#[test]
fn client_that_reads_its_removal_before_its_invitation_writes_nothing() {
    let (mut owner, _) = create_lagging_member(&mut Rng::seed_from_u64(34));
    let invitation = take_snapshot(&mut owner, OTHER);
    apply_change(&mut owner, Change::Remove(OTHER), 3);
    let mut member = Group::from_snapshot(OTHER, ClientId(0), take_snapshot(&mut owner, OTHER)).unwrap();
    member.handle_snapshot(invitation, 0);
    assert!(!member.accept_invitation() && !can_send_text(&member, 4));
}

/// A restart has lost the rows from 25 on, and the exclusion starts at row 30 of the earlier lineage.
#[test]
fn rejected_text_in_a_reused_row_is_held_after_its_writer_is_added_again() {
    for removed_rule in [Some(Rule::LowerExclusionRow), None] {
        REMOVED_RULE.set(removed_rule);
        let (mut owner, mut writer) = create_lagging_member(&mut Rng::seed_from_u64(35));
        apply_change(&mut owner, Change::Remove(MEMBER), 3);
        apply_change(&mut owner, Change::Add { id: MEMBER, is_writer: true }, 4);
        let (mut conversation, mut row_writers) = (Conversation::default(), RowWriters::default());
        row_writers.start_lineage(1, 25);
        writer.handle_reading(&Reading { row_writers: &row_writers, ..create_reading(2) }, &mut Rng::seed_from_u64(0));
        send_text(&mut writer, &mut conversation, 5, 27).unwrap();
        writer.handle_snapshot(deliver_snapshots(&mut owner).unwrap(), 40);
        assert_eq!(writer.list_held_texts(&conversation.outgoing, 6) == [5], removed_rule.is_none());
    }
}

#[test]
fn closing_owner_resends_a_text_that_a_restart_has_lost() {
    let (mut owner, _) = create_lagging_member(&mut Rng::seed_from_u64(36));
    let mut conversation = Conversation::default();
    deliver_snapshots(&mut owner);
    send_text(&mut owner, &mut conversation, 2, 30).unwrap();
    owner.requeue_snapshots();
    owner.leave_group();
    apply_reading(&mut owner, 3);
    conversation.outgoing.handle_rollback(25);
    assert_eq!(owner.list_held_texts(&conversation.outgoing, 4), [0; 0], "W605");
}

#[test]
fn owner_tells_a_newcomer_only_of_a_text_under_the_old_key_that_follows_its_addition() {
    // Client 2 is added in round 2.
    for (round, is_told) in [(1, false), (2, true)] {
        let (mut owner, _) = create_lagging_member(&mut Rng::seed_from_u64(38));
        let mut newcomer = Group::from_snapshot(OTHER, ClientId(0), take_snapshot(&mut owner, OTHER)).unwrap();
        deliver_snapshots(&mut owner);
        owner.forward_omission(SUBMISSION, Some(Omission { epoch: 1, unix_millis: round * 60_000 }));
        assert_eq!(owner.find_snapshot_recipient(), is_told.then_some((OTHER, false)), "L603");
        let notices = [(); 2].map(|()| {
            newcomer.handle_snapshot(take_snapshot(&mut owner, OTHER), 0);
            newcomer.poll_loss()
        });
        assert_eq!(notices, [is_told, false], "L603");
    }
}

#[test]
fn directed_tests_fail_without_their_rules() {
    let mutations: [(Rule, fn()); 15] = [
        (Rule::DateReturnByRequest, member_that_has_left_is_told_only_of_a_text_that_follows_its_repeated_invitation),
        (Rule::QueueRequestAfterRestore, restored_owner_applies_a_request_that_matches_the_list_of_its_backup),
        (Rule::DemoteOnlyMember, change_to_read_only_before_the_replies_undoes_no_removal),
        (Rule::MaskPredecessor, newcomer_learns_no_time_from_the_identifier_of_an_earlier_text),
        (Rule::DemoteOnlyMember, change_to_read_only_on_a_restored_owner_adds_no_removed_member_again),
        (Rule::KeepSearchedText, writer_forgets_no_expired_text_until_its_search_has_finished),
        (Rule::ApplyNewestList, blocked_writer_that_a_restored_owner_knows_only_from_its_reply_is_told),
        (Rule::ApplyNewestList, restored_owner_repeats_a_removal_in_the_reply_of_a_later_member),
        (Rule::ReplyAfterOmission, later_member_that_a_confirmation_omits_reports_a_removal),
        (Rule::RepeatLossAfterReplies, notice_of_a_confirmation_is_repeated_once_all_writers_have_replied),
        (Rule::ForwardOmission, owner_tells_a_newcomer_only_of_a_text_under_the_old_key_that_follows_its_addition),
        (Rule::CollectMemberLists, restored_owner_writes_only_after_a_reply_has_restored_a_removal),
        (Rule::RefuseRemovedMember, writer_that_misses_the_timeout_of_a_confirmation_uses_no_key_of_a_removed_member),
        (Rule::DeliverOlderKeyFirst, text_to_a_new_membership_waits_for_the_delivery_of_an_earlier_one),
        (Rule::SearchOwnCells, text_that_was_committed_before_the_removal_of_its_absent_writer_is_not_held),
    ];
    for (rule, run_test) in mutations {
        REMOVED_RULE.set(Some(rule));
        assert!(std::panic::catch_unwind(run_test).is_err(), "the test passes without {rule:?}");
    }
    REMOVED_RULE.set(None);
}

#[test]
fn writer_that_is_restored_from_before_two_exclusions_holds_its_rejected_text() {
    let (mut owner, mut original) = create_lagging_member(&mut Rng::seed_from_u64(40));
    let mut conversation = Conversation::default();
    send_text(&mut original, &mut conversation, 3, 31).unwrap();
    let mut restored = original.clone();
    let changes = [Change::Remove(MEMBER), Change::Add { id: MEMBER, is_writer: true }].repeat(2);
    (3..).zip(changes).for_each(|(round, change)| apply_change(&mut owner, change, round));
    original.handle_snapshot(deliver_snapshots(&mut owner).unwrap(), 70);
    assert_eq!(list_held_texts_after_search(&mut original, &mut conversation.clone(), 7), [3]);
    deliver_reply(&mut original, &mut owner);
    restored.handle_snapshot(take_snapshot(&mut owner, MEMBER), 80);
    assert_eq!(list_held_texts_after_search(&mut restored, &mut conversation, 8), [3], "W606");
}

/// The second text follows the first exclusion since the backup. The first one is held too only if the snapshot omits that exclusion.
#[test]
fn writer_that_is_restored_from_before_any_of_nine_exclusions_holds_its_rejected_text() {
    let changes = [Change::Remove(MEMBER), Change::Add { id: MEMBER, is_writer: true }];
    for (backup_count, reply_count) in (0..9).flat_map(|count| [0, 4, 9].map(|reply_count| (count, reply_count))) {
        let (mut owner, mut original) = create_lagging_member(&mut Rng::seed_from_u64(42));
        let (mut conversation, mut restored) = (Conversation::default(), original.clone());
        for count in 0..9 {
            let round = 3 + 2 * count;
            if count == backup_count {
                restored = original.clone();
                send_text(&mut restored, &mut conversation, round - 1, 10 * round).unwrap();
                send_text(&mut restored, &mut conversation, round, 10 * round + 1).unwrap();
            }
            (round..).zip(changes).for_each(|(round, change)| apply_change(&mut owner, change, round));
            original.handle_snapshot(deliver_snapshots(&mut owner).unwrap(), 0);
            if count + 1 == reply_count {
                deliver_reply(&mut original, &mut owner);
            }
        }
        restored.handle_snapshot(take_snapshot(&mut owner, MEMBER), 300);
        let first_count = reply_count.saturating_sub(1).min(5);
        let is_stated = [first_count, first_count + 1, 7, 8].contains(&backup_count);
        let expected_ids = Vec::from_iter(2 + 2 * backup_count + u64::from(is_stated)..=3 + 2 * backup_count);
        assert_eq!(
            list_held_texts_after_search(&mut restored, &mut conversation, 31),
            expected_ids,
            "W606: {backup_count}, {reply_count}"
        );
    }
}

/// The original has made the writer read-only in epoch 3, which the restored owner reads only after its confirmation.
#[test]
fn writer_that_has_reported_the_loss_of_an_epoch_still_learns_that_it_excludes_it() {
    let (mut original, mut writer) = create_lagging_member(&mut Rng::seed_from_u64(43));
    let (mut conversation, mut restored) = (Conversation::default(), original.clone());
    apply_change(&mut original, Change::Add { id: MEMBER, is_writer: false }, 3);
    send_text(&mut writer, &mut conversation, 3, 31).unwrap();
    restored.handle_restore();
    restored.handle_undecrypted_cell(ClientId(0), 30);
    apply_reading(&mut restored, 4);
    restored.confirm_members().unwrap();
    apply_reading(&mut restored, 5);
    writer.handle_snapshot(deliver_snapshots(&mut restored).unwrap(), 0);
    assert!(poll_loss(&mut writer, 6));
    restored.handle_snapshot(take_snapshot(&mut original, ClientId(0)), 30);
    writer.handle_snapshot(deliver_snapshots(&mut restored).unwrap(), 0);
    assert_eq!(list_held_texts_after_search(&mut writer, &mut conversation, 7), [3], "W700");
}

#[test]
fn member_cannot_remove_another_after_a_restore_from_release_0_4_0() {
    let (mut owner, [mut member, _]) = confirm_outdated_list(&[Change::Add { id: ClientId(3), is_writer: true }]);
    owner.ownership.as_mut().unwrap().first_tagged_epoch = 10;
    member.member_lists[0].members.retain(|member| member.id != OTHER);
    deliver_reply(&mut member, &mut owner);
    assert_eq!(list_member_ids(&owner), [0, 1, 2], "S608");
}

/// The report arrives after the user has continued without it.
#[test]
fn late_list_without_a_tag_stops_all_writers_until_the_user_has_added_its_removed_member_again() {
    let (mut owner, mut members) = confirm_outdated_list(&[Change::Remove(OTHER)]);
    owner.ownership.as_mut().unwrap().first_tagged_epoch = 10;
    members[0].member_lists[0].tag = [0; 16];
    (11..100).for_each(|round| apply_reading(&mut owner, round));
    confirm_causes(&mut owner);
    apply_reading(&mut owner, 100);
    apply_snapshots(&mut owner, &mut members);
    deliver_reply(&mut members[0], &mut owner);
    apply_reading(&mut owner, 101);
    assert_eq!(take_snapshot(&mut owner, MEMBER).recipient_state.confirmed_epoch, 101);
    apply_snapshots(&mut owner, &mut members);
    assert_eq!(owner.find_obstacle(&Default::default()), Some(Obstacle::UnconfirmedMembers));
    owner.request_changes(&[Change::Add { id: OTHER, is_writer: true }], 0).unwrap();
    members.iter_mut().for_each(|member| deliver_reply(member, &mut owner));
    apply_reading(&mut owner, 102);
    apply_snapshots(&mut owner, &mut members);
    assert_eq!([&owner, &members[0], &members[1]].map(|group| can_send_text(group, 103)), [true; 3]);
}

/// Returns the setting in the reply of `member` after a snapshot of `owner` with `setting`.
fn return_setting(owner: &mut Group, member: &mut Group, setting: TimerSetting) -> TaggedSetting {
    let mut snapshot = take_snapshot(owner, member.own_id);
    owner.add_setting(&mut snapshot, setting);
    member.handle_snapshot(snapshot, 0);
    match Notice::from_bytes(&member.poll_reply(SUBMISSION).into_bytes()) {
        Some(Notice::Reply { setting: Some(setting), .. }) => setting,
        _ => panic!("the reply has no setting"),
    }
}

#[test]
fn restored_owner_adopts_only_the_latest_setting_that_it_has_tagged_and_only_after_all_replies() {
    let (mut owner, mut members) = confirm_outdated_list(&[]);
    let own_setting = TimerSetting::default();
    let first = own_setting.create_successor(Some(60), 1000);
    let second = first.create_successor(None, 2000);
    let [first_reply, second_reply] =
        [(0, first), (1, second)].map(|(index, setting)| return_setting(&mut owner, &mut members[index], setting));
    let forged_reply = TaggedSetting { setting: second.create_successor(Some(10), 3000), ..second_reply };
    let replies = [(0, vec![first_reply, forged_reply], None), (1, vec![second_reply, first_reply], Some(second))];
    for (round, (index, settings, expected)) in (11..).zip(replies) {
        deliver_reply(&mut members[index], &mut owner);
        settings
            .into_iter()
            .for_each(|setting| owner.handle_reply_setting(members[index].own_id, setting, own_setting));
        apply_reading(&mut owner, round);
        assert_eq!(owner.poll_recovered_setting(own_setting), expected, "S629");
    }
}

#[test]
fn owner_from_a_backup_of_release_0_4_0_asks_its_user_about_a_setting_without_a_tag() {
    let (mut owner, mut members) = confirm_outdated_list(&[]);
    owner.ownership.as_mut().unwrap().first_tagged_epoch = 10;
    let own_setting = TimerSetting::default();
    let stale_setting = own_setting.create_successor(Some(86_400), 1000);
    for (index, setting) in [(1, stale_setting), (0, stale_setting.create_successor(Some(60), 2000))] {
        assert_eq!(owner.list_confirmation_causes(), [], "S825: a reply is missing");
        deliver_reply(&mut members[index], &mut owner);
        owner.handle_reply_setting(members[index].own_id, TaggedSetting { setting, tag: [0; 16] }, own_setting);
    }
    assert_eq!(owner.poll_recovered_setting(own_setting), None);
    let cause = ConfirmationCause::ReportedLifetime { sender: MEMBER, lifetime_seconds: Some(60) };
    assert_eq!(owner.list_confirmation_causes(), [cause], "S629");
    owner.poll_recovered_setting(own_setting.create_successor(None, 9000));
    assert_eq!(owner.list_confirmation_causes(), [], "the user's own change does not decide it");
}

/// Returns the omissions that a writer sends for a text of `round`. Client 2 is added in round 2, and client 3 in round 4.
fn list_omissions_after_two_additions(round: Round) -> Option<Vec<Omission>> {
    let (mut owner, mut writer) = create_lagging_member(&mut Rng::seed_from_u64(41));
    let mut conversation = Conversation::default();
    send_text(&mut writer, &mut conversation, round, 70).unwrap();
    apply_change(&mut owner, Change::Add { id: ClientId(3), is_writer: true }, 4);
    writer.handle_snapshot(deliver_snapshots(&mut owner).unwrap(), 80);
    writer.update_audiences(&mut conversation.outgoing);
    poll_permit(&mut writer, &conversation, 8).map(|permit| permit.omissions)
}

#[test]
fn newcomer_learns_no_time_of_a_text_from_before_its_addition() {
    assert!(list_omissions_after_two_additions(1).is_none(), "S609");
}

/// Client 2 must be told of the text, and client 3 reads the same cell.
#[test]
#[should_panic(expected = "S609")]
fn second_newcomer_learns_no_time_of_a_text_between_both_additions() {
    assert!(list_omissions_after_two_additions(3).unwrap_or_default().is_empty(), "S609");
}

/// The writer could not decrypt the removal, and asks for a snapshot between the confirmation and its epoch.
#[test]
fn restored_owner_sends_no_snapshot_of_its_backup_after_its_confirmation_or_closing() {
    for is_closed in [false, true] {
        let (mut restored, mut writer) = create_lagging_member(&mut Rng::seed_from_u64(45));
        apply_snapshots(&mut restored, std::slice::from_mut(&mut writer));
        writer.handle_undecrypted_cell(ClientId(0), 30);
        restored.handle_restore();
        restored.handle_undecrypted_cell(ClientId(0), 30);
        apply_reading(&mut restored, 4);
        if is_closed {
            restored.leave_group()
        } else {
            restored.confirm_members().unwrap()
        }
        deliver_reply(&mut writer, &mut restored);
        deliver_snapshots(&mut restored).into_iter().for_each(|snapshot| writer.handle_snapshot(snapshot, 40));
        assert!(!can_send_text(&writer, 5), "S703");
        restored.requeue_snapshots();
        apply_reading(&mut restored, 5);
        assert_eq!(deliver_snapshots(&mut restored).unwrap().recipient_state.confirmed_epoch, 5);
    }
}

/// The member reads the closing before the snapshot that has made it read-only.
#[test]
fn read_only_member_accepts_the_other_writers_after_the_closing() {
    let rng = &mut Rng::seed_from_u64(46);
    let (mut owner, mut member) = create_lagging_member(rng);
    apply_snapshots(&mut owner, std::slice::from_mut(&mut member));
    apply_change(&mut owner, Change::Add { id: MEMBER, is_writer: false }, 3);
    deliver_snapshots(&mut owner);
    let (id, secret) = (SubmissionId { round: 3, client: OTHER }, get_link_secret(OTHER));
    let body = seal_cell(&Secret::from_bytes(*get_key(&owner, 2)), &secret, id, &create_full_content(rng), rng);
    owner.leave_group();
    apply_reading(&mut owner, 4);
    member.handle_snapshot(deliver_snapshots(&mut owner).unwrap(), 0);
    let is_accepted =
        |row| matches!(member.open_cell(id, &secret.get_public_key(), row, &body), Some(OpenedCell::Accepted { .. }));
    assert_eq!([39, 40].map(is_accepted), [true, false], "L704");
}

#[test]
fn closing_holds_the_last_text_of_a_restored_owner_only_if_a_member_does_not_reply() {
    for has_reply in [false, true] {
        let (mut owner, mut members) = confirm_outdated_list(&[]);
        let (mut conversation, rng) = (Conversation::default(), &mut Rng::seed_from_u64(47));
        owner.handle_outcome(SUBMISSION, CellOutcome::Delivered { row_count: 101 });
        assert!(send_text(&mut owner, &mut conversation, 10, 0).is_none());
        owner.leave_group();
        members.iter_mut().take(1 + usize::from(has_reply)).for_each(|member| deliver_reply(member, &mut owner));
        for round in 11..100 {
            owner.handle_reading(&Reading { has_undelivered_text: true, ..create_reading(round) }, rng);
            deliver_snapshots(&mut owner);
        }
        assert_eq!(poll_permit(&mut owner, &conversation, 100).is_some(), has_reply);
        assert_eq!(owner.list_held_texts(&conversation.outgoing, 100).is_empty(), has_reply);
        assert_eq!(owner.members.is_empty(), !has_reply);
    }
}

#[test]
fn member_that_has_blocked_the_owner_is_told_once_that_is_lost() {
    let (_, mut member) = create_lagging_member(&mut Rng::seed_from_u64(48));
    let notices = [false, true, true].map(|is_lost| {
        member.handle_owner_state(true, is_lost);
        member.poll_loss()
    });
    assert_eq!(notices, [false, true, false], "L710");
}

/// Its first cell is stranded, so the writer does not find it.
#[test]
fn repeated_text_that_is_held_is_reported_as_unsent() {
    let (mut owner, mut writer) = create_lagging_member(&mut Rng::seed_from_u64(49));
    let (mut conversation, submission) = (Conversation::default(), SubmissionId { round: 1, ..SUBMISSION });
    let id = conversation.outgoing.allocate_id(0, 0);
    writer.record_audience(id, 0);
    let sealed = seal_text(&writer, id, "text", &mut Rng::seed_from_u64(0));
    conversation.outgoing.handle_new_message(id, 0, 0, &sealed);
    poll_permit(&mut writer, &conversation, 1).unwrap();
    conversation.outgoing.poll_group_payload(submission, &[(id, sealed)].into());
    conversation.handle_outcome(submission, CellOutcome::Saved);
    conversation.outgoing.poll_transitions();
    assert_eq!(conversation.outgoing.handle_repetition(submission), [0]);
    apply_change(&mut owner, Change::Remove(MEMBER), 3);
    apply_change(&mut owner, Change::Add { id: MEMBER, is_writer: true }, 4);
    apply_change(&mut owner, Change::Remove(OTHER), 5);
    writer.handle_snapshot(deliver_snapshots(&mut owner).unwrap(), 60);
    writer.update_audiences(&mut conversation.outgoing);
    assert!(writer.poll_new_epochs(&create_reading(6)).iter().any(|(id, _)| *id == MEMBER));
    assert!(
        writer.list_held_texts(&conversation.outgoing, 6).is_empty()
            && poll_permit(&mut writer, &conversation, 6).is_none()
    );
    apply_reading(&mut writer, 7);
    let held_ids = writer.list_held_texts(&conversation.outgoing, 7);
    let kinds = Vec::from_iter(conversation.outgoing.hold_group_texts(&held_ids).into_iter().map(|change| change.kind));
    assert_eq!(kinds, [crate::messages::TransitionKind::Resending], "W705");
}

#[test]
fn member_that_reads_its_removal_before_a_confirmation_is_told_of_that() {
    let (mut owner, mut member) = create_lagging_member(&mut Rng::seed_from_u64(50));
    owner.handle_restore();
    owner.handle_undecrypted_cell(ClientId(0), 30);
    apply_reading(&mut owner, 9);
    owner.confirm_members().unwrap();
    apply_reading(&mut owner, 10);
    let confirmation = deliver_snapshots(&mut owner).unwrap();
    owner.handle_reply(OTHER, (10, 0), Reply::Joined);
    apply_change(&mut owner, Change::Remove(MEMBER), 11);
    [deliver_snapshots(&mut owner).unwrap(), confirmation]
        .into_iter()
        .for_each(|snapshot| member.handle_snapshot(snapshot, 0));
    assert!(member.membership == Membership::Removed && poll_loss(&mut member, 12), "L711");
}

/// The reply that starts the epoch of round 3 has the commit of that round.
#[test]
fn text_that_was_committed_in_the_round_of_its_writers_removal_is_not_held() {
    let (mut owner, mut writer) = create_lagging_member(&mut Rng::seed_from_u64(51));
    let mut conversation = Conversation::default();
    send_text(&mut writer, &mut conversation, 3, 50).unwrap();
    apply_change(&mut owner, Change::Remove(MEMBER), 3);
    writer.handle_snapshot(deliver_snapshots(&mut owner).unwrap(), 40);
    assert_eq!(writer.list_held_texts(&conversation.outgoing, 4), [0; 0], "W712");
    conversation.outgoing.record_group_row(SubmissionId { round: 3, ..SUBMISSION }, 29);
    assert_eq!(list_held_texts_after_search(&mut writer, &mut conversation, 5), [0; 0]);
}

#[test]
fn addition_as_a_writer_invites_a_read_only_member_that_has_left() {
    let (mut owner, mut member) = create_lagging_member(&mut Rng::seed_from_u64(52));
    apply_change(&mut owner, Change::Add { id: MEMBER, is_writer: false }, 3);
    member.handle_snapshot(deliver_snapshots(&mut owner).unwrap(), 0);
    deliver_reply(&mut member, &mut owner);
    member.leave_group();
    owner.request_changes(&[Change::Add { id: MEMBER, is_writer: true }], 0).unwrap();
    deliver_reply(&mut member, &mut owner);
    apply_reading(&mut owner, 4);
    member.handle_snapshot(deliver_snapshots(&mut owner).unwrap(), 0);
    assert_eq!((member.membership, list_member_ids(&owner)), (Membership::Invited, vec![0, 1, 2]), "W713");
}

/// Client 2 is added in rounds 2 and 6.
#[test]
fn member_that_was_added_again_is_told_of_a_text_that_has_omitted_its_earlier_membership() {
    let (mut owner, _) = create_lagging_member(&mut Rng::seed_from_u64(53));
    let mut member = Group::from_snapshot(OTHER, ClientId(0), take_snapshot(&mut owner, OTHER)).unwrap();
    apply_change(&mut owner, Change::Remove(OTHER), 4);
    apply_change(&mut owner, Change::Add { id: OTHER, is_writer: true }, 6);
    member.handle_snapshot(take_snapshot(&mut owner, OTHER), 0);
    let notices = [(1, 1), (4, 5), (1, 3)].map(|(epoch, round)| {
        member.handle_omissions(MEMBER, &[Omission { epoch, unix_millis: round * 60_000 }]);
        member.poll_loss()
    });
    assert_eq!(notices, [false, false, true], "L714");
}

#[test]
fn writer_that_has_left_repeats_its_reply_until_it_has_the_notice_of_its_removal() {
    let (mut owner, mut writer) = create_lagging_member(&mut Rng::seed_from_u64(54));
    let mut conversation = Conversation::default();
    send_text(&mut writer, &mut conversation, 4, 41).unwrap();
    apply_change(&mut owner, Change::Remove(MEMBER), 3);
    deliver_snapshots(&mut owner);
    writer.leave_group();
    // The notice and the first reply expire unread.
    writer.poll_reply(SUBMISSION);
    for (count, is_due) in [(2, true), (4, false)] {
        writer.handle_outcome(SUBMISSION, CellOutcome::Delivered { row_count: 50 });
        apply_reading(&mut writer, count << 20);
        assert_eq!(writer.is_reply_due(), is_due, "W715");
        if is_due {
            deliver_reply(&mut writer, &mut owner);
            writer.handle_snapshot(deliver_snapshots(&mut owner).unwrap(), 60);
            assert_eq!(writer.list_held_texts(&conversation.outgoing, 2 << 20), [4]);
        }
    }
}

#[test]
fn member_is_told_once_its_epoch_has_ended_after_an_undecryptable_cell_of_the_owner() {
    for has_undecrypted_cell in [false, true] {
        let (_, mut member) = create_lagging_member(&mut Rng::seed_from_u64(55));
        if has_undecrypted_cell {
            member.handle_undecrypted_cell(ClientId(0), 30);
        }
        let notices = [4, 2 << 20].map(|round| {
            apply_reading(&mut member, round);
            member.has_expired_last_key()
        });
        assert_eq!(notices, [false, has_undecrypted_cell], "L716");
    }
}

#[test]
fn restored_owner_tells_a_writer_that_its_backup_blocks_and_its_original_has_added() {
    for is_writer in [false, true] {
        let (mut owner, [mut member, _]) = confirm_outdated_list(&[Change::Add { id: ClientId(3), is_writer }]);
        deliver_reply(&mut member, &mut owner);
        assert_eq!(owner.is_removed_writer(ClientId(3)), is_writer, "S717");
    }
}

/// Queues a text of `owner` in `round`, and returns the content of its cell.
fn send_content(owner: &mut Group, conversation: &mut Conversation, round: Round) -> CellContent {
    let (id, submission) = (conversation.outgoing.allocate_id(round * 60_000, 7), SubmissionId { round, ..SUBMISSION });
    owner.record_audience(id, round * 60_000);
    let sealed = seal_text(owner, id, "text", &mut Rng::seed_from_u64(round));
    conversation.outgoing.handle_new_message(id, round, round * 60_000, &sealed);
    let permit = poll_permit(owner, conversation, round).unwrap();
    let content = permit.create_content(conversation.outgoing.poll_group_payload(submission, &[(id, sealed)].into()));
    conversation.handle_outcome(submission, CellOutcome::Delivered { row_count: 10 * round + 1 });
    conversation.outgoing.poll_transitions();
    content
}

/// Returns an owner that has sent a text in round 30, and has added client 3 in round 40, with its messages and that text.
fn add_member_after_text() -> (Group, Conversation, CellContent) {
    let (mut owner, _) = create_lagging_member(&mut Rng::seed_from_u64(56));
    let mut conversation = Conversation::default();
    deliver_snapshots(&mut owner);
    let content = send_content(&mut owner, &mut conversation, 30);
    apply_change(&mut owner, Change::Add { id: ClientId(3), is_writer: true }, 40);
    deliver_snapshots(&mut owner);
    (owner, conversation, content)
}

/// Returns whether `content` has an identifier with the time of round 30.
fn has_earlier_time(content: &CellContent) -> bool {
    qpost_protocol::codec::encode(content).windows(4).any(|bytes| bytes == 1800_u32.to_le_bytes())
}

#[test]
fn newcomer_learns_no_time_from_the_identifier_of_an_earlier_text() {
    let (mut owner, mut conversation, first) = add_member_after_text();
    assert!(has_earlier_time(&first) && !has_earlier_time(&send_content(&mut owner, &mut conversation, 50)), "S609");
}

/// A restart has lost the cell of the earlier text, which the user has deleted.
#[test]
#[should_panic(expected = "S609")]
fn newcomer_learns_no_time_from_the_floor_after_a_deleted_text() {
    let (mut owner, mut conversation, _) = add_member_after_text();
    conversation.outgoing.handle_deletion(|_| true);
    conversation.outgoing.handle_rollback(0);
    let permit = poll_permit(&mut owner, &conversation, 50).unwrap();
    let payload = conversation.outgoing.poll_group_payload(SUBMISSION, &BTreeMap::new());
    assert!(!has_earlier_time(&permit.create_content(payload)), "S609");
}

/// The second text follows an addition. The third one is from a copy that was restored from before the second.
#[test]
fn member_shows_a_text_with_a_masked_predecessor_in_order_and_with_a_gap_only_if_that_is_missing() {
    let (mut owner, mut conversation, first) = add_member_after_text();
    let (mut restored, mut backup) = (owner.clone(), conversation.clone());
    let contents =
        [first, send_content(&mut owner, &mut conversation, 50), send_content(&mut restored, &mut backup, 60)];
    let cases =
        [(&[0, 1, 2][..], &[(30, 0), (50, 0), (60, 0)][..]), (&[1, 0], &[(30, 0), (50, 0)]), (&[1], &[(50, 1)])];
    for (indices, expected) in cases {
        let (mut incoming, mut shown) = (Incoming::default(), Vec::<(Round, u64)>::new());
        let mut history = crate::messages::History::new();
        for (position, &index) in indices.iter().enumerate() {
            let payload = contents[index].payload.clone();
            let arrival = Arrival { round: 70, row: payload.round };
            incoming.handle_group_payload(payload, None, arrival, |id| Ok::<_, ()>(history.get(&id).copied())).unwrap();
            let lowest_pending_row = indices[position + 1..].iter().map(|&index| contents[index].payload.round).min();
            let watermark =
                Watermark { round: 70, retention_rounds: 1000, lowest_pending_row, lowest_scheduled_row: None };
            incoming.pass_earlier_membership(Some(watermark), 0);
            for message in incoming.poll_group_messages(Some(watermark)).0 {
                history.insert(message.chunks.id, crate::messages::HistoryEntry::Shown);
                shown.push((message.submission_round, message.missing_count));
            }
        }
        assert_eq!(shown, expected, "{indices:?}");
    }
}

/// Returns an owner from release 0.4.0, and member 1, whose list without a tag omits client 2.
fn forge_untagged_list() -> (Group, Group) {
    let (mut owner, [mut member, _]) = confirm_outdated_list(&[Change::Add { id: ClientId(3), is_writer: true }]);
    owner.ownership.as_mut().unwrap().first_tagged_epoch = 10;
    member.member_lists[0].members.retain(|member| member.id < OTHER);
    deliver_reply(&mut member, &mut owner);
    assert_eq!(owner.list_confirmation_causes(), [ConfirmationCause::ReportedRemoval { sender: MEMBER, id: OTHER }]);
    (owner, member)
}

#[test]
fn removal_of_its_sender_rejects_a_report_without_a_tag() {
    let (mut owner, mut member) = forge_untagged_list();
    owner.request_changes(&[Change::Remove(MEMBER)], 0).unwrap();
    deliver_reply(&mut member, &mut owner);
    owner.confirm_members().unwrap();
    assert_eq!((list_member_ids(&owner), owner.list_confirmation_causes()), (vec![0, 2], vec![]), "S608");
}

#[test]
fn confirmation_decides_only_stated_reports_and_their_sender_gets_no_further_one() {
    let (mut owner, mut member) = forge_untagged_list();
    assert_eq!(owner.confirm_members(), Err(ChangeError::UnstatedCauses));
    let mut list = member.member_lists[0].clone();
    list.members.push(Member { id: ClientId(8), is_writer: true, first_epoch: 1 });
    owner.handle_earlier_list(OTHER, &list);
    confirm_causes(&mut owner);
    assert!(!owner.is_removed_writer(ClientId(8)), "a forged list ends a block");
    member.member_lists[0].members.push(Member { id: ClientId(9), is_writer: true, first_epoch: 1 });
    deliver_reply(&mut member, &mut owner);
    assert_eq!(owner.list_confirmation_causes(), [], "S608");
}

#[test]
fn restored_owner_repeats_a_change_to_read_only_unless_its_user_has_undone_that() {
    for is_undone in [false, true] {
        let (mut owner, mut members) = confirm_outdated_list(&[Change::Add { id: OTHER, is_writer: false }]);
        if is_undone {
            owner.request_changes(&[Change::Add { id: OTHER, is_writer: true }], 0).unwrap();
        }
        members.iter_mut().for_each(|member| deliver_reply(member, &mut owner));
        apply_reading(&mut owner, 11);
        apply_snapshots(&mut owner, &mut members);
        assert_eq!(members.each_ref().map(|member| can_send_text(member, 12)), [true, is_undone], "W718");
    }
}

/// The original has added client 3 and removed client 2. Only client 3 has read that, and the backup lacks it.
#[test]
#[should_panic(expected = "L531")]
fn restored_owner_learns_a_removal_that_only_a_later_member_has_read() {
    let (mut original, member) = create_lagging_member(&mut Rng::seed_from_u64(57));
    let mut members = [member, Group::from_snapshot(OTHER, ClientId(0), take_snapshot(&mut original, OTHER)).unwrap()];
    members[1].accept_invitation();
    let mut restored = original.clone();
    apply_change(&mut original, Change::Add { id: ClientId(3), is_writer: true }, 3);
    apply_change(&mut original, Change::Remove(OTHER), 4);
    let mut newcomer =
        Group::from_snapshot(ClientId(3), ClientId(0), take_snapshot(&mut original, ClientId(3))).unwrap();
    newcomer.accept_invitation();
    restored.handle_restore();
    restored.handle_undecrypted_cell(ClientId(0), 30);
    apply_reading(&mut restored, 9);
    restored.confirm_members().unwrap();
    apply_reading(&mut restored, 10);
    apply_snapshots(&mut restored, &mut members);
    members.iter_mut().for_each(|member| deliver_reply(member, &mut restored));
    apply_reading(&mut restored, 11);
    deliver_snapshots(&mut restored);
    assert!(!(can_send_text(&restored, 12) && list_member_ids(&restored).contains(&2)), "L531");
}

#[test]
fn writer_that_has_missed_the_snapshot_before_an_addition_uses_its_key() {
    let (mut owner, mut writer) = create_lagging_member(&mut Rng::seed_from_u64(58));
    let mut conversation = Conversation::default();
    apply_reading(&mut writer, 3);
    let id = conversation.outgoing.allocate_id(0, 0);
    writer.record_audience(id, 0);
    conversation.outgoing.handle_new_message(id, 0, 0, &seal_text(&writer, id, "text", &mut Rng::seed_from_u64(0)));
    apply_change(&mut owner, Change::Add { id: ClientId(3), is_writer: true }, 4);
    writer.handle_snapshot(deliver_snapshots(&mut owner).unwrap(), 0);
    assert_eq!(writer.list_held_texts(&conversation.outgoing, 5), [0; 0], "W719");
    assert_eq!(poll_permit(&mut writer, &conversation, 5).unwrap().key.expose_bytes(), get_key(&owner, 2));
}

/// The text was submitted in the round of the removal, and the writer is added again. It returns after the expiry of that cell.
#[test]
fn writer_forgets_no_expired_text_until_its_search_has_finished() {
    let (mut owner, mut writer) = create_lagging_member(&mut Rng::seed_from_u64(59));
    let mut conversation = Conversation::default();
    send_text(&mut writer, &mut conversation, 3, 31).unwrap();
    apply_change(&mut owner, Change::Remove(MEMBER), 3);
    apply_change(&mut owner, Change::Add { id: MEMBER, is_writer: true }, 9);
    writer.handle_snapshot(deliver_snapshots(&mut owner).unwrap(), 100);
    writer.update_audiences(&mut conversation.outgoing);
    conversation.outgoing.remove_expired_messages(writer.get_settled_row(50));
    assert_eq!(list_held_texts_after_search(&mut writer, &mut conversation, 10), [3], "L831");
    assert_eq!(writer.get_settled_row(50), 50);
}

/// The text was submitted in round 1, and confirmed after the removal in round 3.
#[test]
fn deleted_text_is_certainly_rejected_only_if_its_lines_have_not_expired() {
    for (round, is_certain) in [(5, true), (2 << 20, false)] {
        let (mut owner, mut writer) = create_lagging_member(&mut Rng::seed_from_u64(60));
        let mut conversation = Conversation::default();
        send_text(&mut writer, &mut conversation, 1, 31).unwrap();
        conversation.outgoing.detach_message(1);
        apply_change(&mut owner, Change::Remove(MEMBER), 3);
        writer.handle_snapshot(deliver_snapshots(&mut owner).unwrap(), 40);
        assert!(writer.list_rejected_deleted_texts(&conversation.outgoing).is_empty());
        list_held_texts_after_search(&mut writer, &mut conversation, round);
        let texts = writer.list_rejected_deleted_texts(&conversation.outgoing);
        assert_eq!(Vec::from_iter(texts.iter().map(|text| text.is_certain)), [is_certain]);
    }
}

#[test]
fn removal_that_is_queued_behind_a_text_and_an_addition_is_in_the_next_epoch() {
    let (mut owner, _) = create_lagging_member(&mut Rng::seed_from_u64(61));
    let [first, second] = [3, 4].map(|id| Change::Add { id: ClientId(id), is_writer: true });
    owner.request_changes(&[first], 0).unwrap();
    owner.record_audience(MessageId(1), 0);
    owner.request_changes(&[second, Change::Remove(OTHER)], 0).unwrap();
    let lists = [3, 4].map(|round| {
        apply_reading(&mut owner, round);
        Vec::from_iter(owner.members.iter().map(|member| member.id.0))
    });
    assert_eq!(lists, [vec![0, 1, 3], vec![0, 1, 3, 4]]);
}

#[test]
fn awaited_member_that_returns_after_the_expiry_of_the_confirmation_reports_its_removal() {
    let (mut original, mut member) = create_lagging_member(&mut Rng::seed_from_u64(62));
    let mut restored = original.clone();
    apply_change(&mut original, Change::Remove(OTHER), 3);
    member.handle_snapshot(deliver_snapshots(&mut original).unwrap(), 0);
    restored.handle_restore();
    restored.handle_undecrypted_cell(ClientId(0), 30);
    apply_reading(&mut restored, 9);
    restored.confirm_members().unwrap();
    apply_reading(&mut restored, 10);
    restored.handle_reply(OTHER, (10, 0), Reply::Joined);
    for count in 2..6 {
        deliver_snapshots(&mut restored);
        let size = DropboxSize { lineage: 0, row_count: 1000 * count, line_count: 1000 * count };
        let reading = Reading { size, first_line: size.line_count - 100, ..create_reading(count << 20) };
        restored.handle_reading(&reading, &mut Rng::seed_from_u64(count));
        assert!(!can_send_text(&restored, count << 20));
    }
    deliver_reply(&mut member, &mut restored);
    member.handle_snapshot(deliver_snapshots(&mut restored).expect("S820: the member gets no snapshot"), 0);
    deliver_reply(&mut member, &mut restored);
    apply_reading(&mut restored, (5 << 20) + 1);
    assert_eq!((list_member_ids(&restored), restored.find_obstacle(&Default::default())), (vec![0, 1], None));
}

/// Release 0.4.0 has confirmed a list with client 2, whose removal the writer has read.
#[test]
fn upgraded_owner_asks_its_user_about_a_removal_that_release_0_4_0_has_undone() {
    let (mut original, mut writer) = create_lagging_member(&mut Rng::seed_from_u64(63));
    let mut upgraded = original.clone();
    apply_change(&mut original, Change::Remove(OTHER), 3);
    writer.handle_snapshot(deliver_snapshots(&mut original).unwrap(), 0);
    writer.member_lists[0].tag = [0; 16];
    upgraded.ownership.as_mut().unwrap().first_tagged_epoch = u64::MAX;
    upgraded.confirm_members().unwrap();
    apply_reading(&mut upgraded, 9);
    writer.handle_snapshot(deliver_snapshots(&mut upgraded).unwrap(), 0);
    assert_eq!(writer.find_obstacle(&Default::default()), Some(Obstacle::UnverifiedMembers));
    deliver_reply(&mut writer, &mut upgraded);
    let cause = ConfirmationCause::ReportedRemoval { sender: MEMBER, id: OTHER };
    assert_eq!(upgraded.list_confirmation_causes(), [cause], "H821");
}

/// Client 2 writes under its old key until it reads the confirmation. The restored owner lacks its change to read-only.
#[test]
fn member_is_told_of_a_text_that_it_rejects_for_an_exclusion_from_before_a_confirmation() {
    let (_, [member, _]) = confirm_outdated_list(&[Change::Add { id: OTHER, is_writer: false }]);
    let (rng, id, secret) =
        (&mut Rng::seed_from_u64(64), SubmissionId { round: 11, client: OTHER }, get_link_secret(OTHER));
    let body = seal_cell(&Secret::from_bytes(*get_key(&member, 2)), &secret, id, &create_full_content(rng), rng);
    let cell = member.open_cell(id, &secret.get_public_key(), 110, &body);
    assert!(matches!(cell, Some(OpenedCell::Rejected { is_lost: true })), "L824");
}

#[test]
fn sender_cannot_withdraw_a_report_without_a_tag_to_repeat_it_and_its_block_drops_that() {
    let (mut owner, mut member) = forge_untagged_list();
    let causes = owner.list_confirmation_causes();
    member.member_lists[0].members.push(Member { id: OTHER, is_writer: true, first_epoch: 2 });
    deliver_reply(&mut member, &mut owner);
    assert_eq!(owner.list_confirmation_causes(), causes, "S608");
    owner.handle_blocked_client(MEMBER);
    assert_eq!((list_member_ids(&owner), owner.list_confirmation_causes()), (vec![0, 2], vec![]), "S608");
}

#[test]
fn deleted_text_that_was_resent_after_a_restart_is_not_certainly_rejected() {
    let (mut owner, mut writer) = create_lagging_member(&mut Rng::seed_from_u64(65));
    let (mut conversation, mut row_writers, rng) =
        (Conversation::default(), RowWriters::default(), &mut Rng::seed_from_u64(0));
    send_text(&mut writer, &mut conversation, 1, 29).unwrap();
    row_writers.start_lineage(1, 25);
    writer.handle_reading(&Reading { row_writers: &row_writers, ..create_reading(2) }, rng);
    conversation.outgoing.handle_rollback(25);
    let (id, submission) = (conversation.outgoing.get_highest_id(), SubmissionId { round: 5, ..SUBMISSION });
    conversation.outgoing.poll_group_payload(submission, &[(id, seal_text(&writer, id, "text", rng))].into());
    conversation.handle_outcome(submission, CellOutcome::Delivered { row_count: 50 });
    conversation.outgoing.detach_message(1);
    apply_change(&mut owner, Change::Remove(MEMBER), 3);
    writer.handle_snapshot(deliver_snapshots(&mut owner).unwrap(), 60);
    let texts = writer.list_rejected_deleted_texts(&conversation.outgoing);
    assert_eq!(Vec::from_iter(texts.iter().map(|text| text.is_certain)), [false]);
}

const NEWCOMER: ClientId = ClientId(3);

/// Returns a restored owner that needs a confirmation, and the members 1 to 3. Its original has added client 3 in round 3, and has then
/// removed client 2. Member 1 has read the addition if `is_addition_read`, and only client 3 has read the removal.
fn restore_owner_before_addition(is_addition_read: bool) -> (Group, [Group; 3]) {
    let (mut original, mut member) = create_lagging_member(&mut Rng::seed_from_u64(66));
    let join_group = |owner: &mut Group, id| {
        let mut member = Group::from_snapshot(id, ClientId(0), take_snapshot(owner, id)).unwrap();
        member.accept_invitation();
        member
    };
    let (other, mut restored) = (join_group(&mut original, OTHER), original.clone());
    apply_change(&mut original, Change::Add { id: NEWCOMER, is_writer: true }, 3);
    if is_addition_read {
        apply_snapshots(&mut original, std::slice::from_mut(&mut member));
    }
    apply_change(&mut original, Change::Remove(OTHER), 4);
    restored.handle_restore();
    restored.handle_undecrypted_cell(ClientId(0), 30);
    apply_reading(&mut restored, 8);
    (restored, [member, other, join_group(&mut original, NEWCOMER)])
}

#[test]
fn blocked_writer_that_a_restored_owner_knows_only_from_its_reply_is_told() {
    for is_forged in [false, true] {
        let (mut owner, [_, _, mut newcomer]) = restore_owner_before_addition(false);
        newcomer.member_lists[0].tag[0] ^= u8::from(is_forged);
        deliver_reply(&mut newcomer, &mut owner);
        owner.handle_blocked_client(NEWCOMER);
        owner.confirm_members().unwrap();
        apply_reading(&mut owner, 10);
        assert_eq!(owner.is_removed_writer(NEWCOMER), !is_forged, "L826");
    }
}

/// The reply precedes the confirmation, or follows the epoch after that.
#[test]
fn restored_owner_repeats_a_removal_in_the_reply_of_a_later_member() {
    for reply_round in [10, 12] {
        let (mut owner, mut members) = restore_owner_before_addition(false);
        owner.confirm_members().unwrap();
        for round in 10..13 {
            if round == reply_round {
                deliver_reply(&mut members[2], &mut owner);
            }
            apply_reading(&mut owner, round);
            apply_snapshots(&mut owner, &mut members[..2]);
            let is_leaked = can_send_text(&owner, round) && list_member_ids(&owner).contains(&2);
            assert!(round < reply_round || !is_leaked, "L531: round {round}");
            members[..2].iter_mut().for_each(|member| deliver_reply(member, &mut owner));
        }
        assert!(can_send_text(&owner, 13) && list_member_ids(&owner) == [0, 1], "L531");
    }
}

/// The list of member 1 names client 3, which gets two notices of its removal before its reply can leave.
#[test]
fn later_member_that_a_confirmation_omits_reports_a_removal() {
    let (mut owner, mut members) = restore_owner_before_addition(true);
    members[2].poll_reply(SUBMISSION);
    owner.confirm_members().unwrap();
    apply_reading(&mut owner, 10);
    apply_snapshots(&mut owner, &mut members);
    members[..2].iter_mut().for_each(|member| deliver_reply(member, &mut owner));
    apply_reading(&mut owner, 11);
    apply_snapshots(&mut owner, &mut members);
    assert!(members[2].membership == Membership::Removed && members[2].is_reply_due(), "L531");
    deliver_reply(&mut members[2], &mut owner);
    apply_reading(&mut owner, 12);
    apply_snapshots(&mut owner, &mut members);
    assert!(list_member_ids(&owner) == [0, 1] && !members[2].is_reply_due());
}

/// Client 2 can write under an epoch that the restored owner lacks, until it reads the confirmation.
#[test]
fn notice_of_a_confirmation_is_repeated_once_all_writers_have_replied() {
    let (mut owner, mut members) = confirm_outdated_list(&[]);
    let notices = [11, 12, 13].map(|round| {
        let has_loss = poll_loss(&mut members[0], round);
        members.iter_mut().for_each(|member| deliver_reply(member, &mut owner));
        apply_change(&mut owner, Change::Add { id: ClientId(round as u32), is_writer: true }, round);
        apply_snapshots(&mut owner, &mut members);
        has_loss
    });
    assert_eq!(notices, [true, true, false], "L826");
}

#[test]
fn reply_of_the_largest_group_fits_one_cell_and_keeps_its_earlier_list() {
    let (_, [mut member, _]) = confirm_outdated_list(&[Change::Remove(OTHER)]);
    let create_member = |index| Member { id: ClientId(u32::MAX - index), is_writer: true, first_epoch: 1 << 30 };
    for list in &mut member.member_lists {
        list.members = (0..=MAX_MEMBERS as u32).map(create_member).collect();
    }
    let bytes = member.poll_reply(SUBMISSION).into_bytes();
    assert!(bytes.len() <= MAX_NOTICE_BYTES);
    assert!(matches!(Notice::from_bytes(&bytes), Some(Notice::Reply { earlier_list: Some(_), .. })));
}

/// The exclusion is epoch 3, whose snapshot the writer reads only after it is a writer again.
#[test]
fn text_from_after_the_round_of_an_exclusion_is_held_without_a_search() {
    for change in [Change::Remove(MEMBER), Change::Add { id: MEMBER, is_writer: false }] {
        let (mut owner, mut writer) = create_lagging_member(&mut Rng::seed_from_u64(67));
        let mut conversation = Conversation::default();
        for (round, row_count) in [(2, 30), (4, 41)] {
            send_text(&mut writer, &mut conversation, round, row_count).unwrap();
        }
        apply_change(&mut owner, change, 3);
        apply_change(&mut owner, Change::Add { id: MEMBER, is_writer: true }, 5);
        writer.handle_snapshot(deliver_snapshots(&mut owner).unwrap(), 60);
        assert_eq!(writer.list_held_texts(&conversation.outgoing, 6), [4]);
    }
}

/// The user has continued without the reply of member 1, which knows of the removal of client 2.
#[test]
fn change_to_read_only_does_not_stop_a_late_list_from_repeating_a_removal() {
    let (mut owner, mut members) = confirm_outdated_list(&[Change::Remove(OTHER)]);
    owner.handle_reply(OTHER, (10, 0), Reply::Joined);
    (11..100).for_each(|round| apply_reading(&mut owner, round));
    confirm_causes(&mut owner);
    apply_change(&mut owner, Change::Add { id: OTHER, is_writer: false }, 100);
    deliver_reply(&mut members[0], &mut owner);
    assert_eq!(list_member_ids(&owner), [0, 1]);
}

/// The original has made client 2 read-only in epoch 3, and a writer in epoch 5. Member 1 has replied to both.
#[test]
fn restored_owner_takes_the_roles_from_the_latest_list_in_any_order() {
    for (indices, confirmation_index) in [([0, 1], 2), ([0, 1], 0), ([1, 0], 0)] {
        let (mut original, mut member) = create_lagging_member(&mut Rng::seed_from_u64(68));
        let mut restored = original.clone();
        let mut members = [3, 5].map(|round| {
            apply_change(&mut original, Change::Add { id: OTHER, is_writer: round == 5 }, round);
            apply_snapshots(&mut original, std::slice::from_mut(&mut member));
            member.clone()
        });
        restored.handle_restore();
        restored.handle_undecrypted_cell(ClientId(0), 30);
        apply_reading(&mut restored, 9);
        let (early_indices, late_indices) = indices.split_at(confirmation_index);
        early_indices.iter().for_each(|&index| deliver_reply(&mut members[index], &mut restored));
        restored.confirm_members().unwrap();
        apply_reading(&mut restored, 10);
        late_indices.iter().for_each(|&index| deliver_reply(&mut members[index], &mut restored));
        assert!(restored.list_members().iter().all(|member| member.is_writer), "W833: {indices:?}");
    }
}

/// The restored owner reads no list with client 3, which has the key of epoch 4 like the removed member 1.
#[test]
#[should_panic(expected = "S832")]
fn removal_is_pending_while_a_writer_that_the_restored_owner_does_not_know_uses_an_earlier_key() {
    let (mut owner, [_, _, newcomer]) = restore_owner_before_addition(false);
    owner.request_changes(&[MEMBER, OTHER].map(Change::Remove), 0).unwrap();
    owner.confirm_members().unwrap();
    for round in 10..12 {
        apply_reading(&mut owner, round);
        deliver_snapshots(&mut owner);
    }
    assert!(owner.is_removal_pending() || !can_send_text(&newcomer, 12), "S832");
}

#[test]
fn notice_of_loss_in_an_invitation_outlasts_the_storing_of_its_group() {
    let (mut owner, _) = create_lagging_member(&mut Rng::seed_from_u64(69));
    owner.forward_omission(SUBMISSION, Some(Omission { epoch: 1, unix_millis: 2 * 60_000 }));
    let newcomer = Group::from_snapshot(OTHER, ClientId(0), take_snapshot(&mut owner, OTHER)).unwrap();
    let mut stored: Group = qpost_protocol::codec::decode(&qpost_protocol::codec::encode(&newcomer)).unwrap();
    assert_eq!([(); 2].map(|()| stored.poll_loss()), [true, false], "L834");
}

/// The user adds client 3 in round 5, and its epoch starts in round 30. Only the writer or only the owner reports the text.
#[test]
fn newcomer_whose_addition_has_waited_is_told_only_of_a_text_that_follows_the_request() {
    for (round, is_forwarded) in [(4, false), (4, true), (6, false), (6, true)] {
        let (mut owner, mut writer) = create_lagging_member(&mut Rng::seed_from_u64(70));
        let mut conversation = Conversation::default();
        apply_snapshots(&mut owner, std::slice::from_mut(&mut writer));
        owner.request_changes(&[Change::Add { id: NEWCOMER, is_writer: false }], 5 * 60_000).unwrap();
        send_text(&mut writer, &mut conversation, round, 70).unwrap();
        let text = Omission { epoch: 2, unix_millis: round * 60_000 };
        owner.forward_omission(SubmissionId { round, ..SUBMISSION }, is_forwarded.then_some(text));
        apply_reading(&mut owner, 30);
        apply_snapshots(&mut owner, std::slice::from_mut(&mut writer));
        let mut newcomer = Group::from_snapshot(NEWCOMER, ClientId(0), take_snapshot(&mut owner, NEWCOMER)).unwrap();
        writer.update_audiences(&mut conversation.outgoing);
        let permit = poll_permit(&mut writer, &conversation, 31).filter(|_| !is_forwarded);
        permit.iter().for_each(|permit| newcomer.handle_omissions(MEMBER, &permit.omissions));
        assert_eq!(newcomer.poll_loss(), round > 5, "L835: round {round}, is_forwarded={is_forwarded}");
    }
}

/// The member has read the text of round 3, left, and accepted a repeated invitation.
#[test]
fn returning_member_gets_no_omission_for_a_text_from_long_before_its_return() {
    let (mut owner, _) = create_lagging_member(&mut Rng::seed_from_u64(71));
    let mut conversation = Conversation::default();
    deliver_snapshots(&mut owner);
    send_text(&mut owner, &mut conversation, 3, 30).unwrap();
    owner.handle_reply(MEMBER, (2, 0), Reply::Returned);
    apply_reading(&mut owner, 30);
    deliver_snapshots(&mut owner);
    owner.update_audiences(&mut conversation.outgoing);
    assert!(!conversation.outgoing.is_floor_cell_due());
}

/// The backup has room for one writer, or for one member. The original and the restored owner each use it.
#[test]
fn addition_of_a_restored_owner_that_no_longer_fits_exceeds_no_limit() {
    for is_writer in [true, false] {
        let rng = &mut Rng::seed_from_u64(72);
        let mut original = create_largest_group(0, rng);
        let removed_ids = if is_writer { vec![2, 100] } else { vec![100] };
        original
            .request_changes(&Vec::from_iter(removed_ids.into_iter().map(ClientId).map(Change::Remove)), 0)
            .unwrap();
        apply_reading(&mut original, 1);
        let mut restored = original.clone();
        apply_change(&mut original, Change::Add { id: ClientId(300), is_writer }, 2);
        restored.handle_restore();
        restored.request_changes(&[Change::Add { id: ClientId(301), is_writer }], 0).unwrap();
        restored.handle_snapshot(take_snapshot(&mut original, ClientId(0)), 20);
        apply_reading(&mut restored, 3);
        let bytes = restored.poll_snapshot(MEMBER, SUBMISSION).into_bytes();
        assert!(restored.newest_epoch == 3 && Notice::from_bytes(&bytes).is_some(), "L836");
        let find_role = |id| restored.members.iter().find(|member| member.id.0 == id).map(|member| member.is_writer);
        assert_eq!([300, 301].map(find_role), [Some(is_writer), is_writer.then_some(false)]);
    }
}

/// Only client 2 has read its change to read-only in epoch 3. An earlier restored owner has confirmed it as a writer in epoch 10.
#[test]
fn list_of_an_earlier_restored_owner_cancels_no_change_to_read_only() {
    for indices in [[0, 1], [1, 0]] {
        let (mut original, member) = create_lagging_member(&mut Rng::seed_from_u64(73));
        let mut restored_owners = [original.clone(), original.clone()];
        apply_change(&mut original, Change::Add { id: OTHER, is_writer: false }, 3);
        let mut members =
            [member, Group::from_snapshot(OTHER, ClientId(0), take_snapshot(&mut original, OTHER)).unwrap()];
        for (owner, round) in restored_owners.iter_mut().zip([10, 20]) {
            owner.handle_restore();
            owner.handle_undecrypted_cell(ClientId(0), 30);
            apply_reading(owner, round - 1);
            owner.confirm_members().unwrap();
            apply_reading(owner, round);
        }
        let [first, second] = &mut restored_owners;
        apply_snapshots(first, &mut members[..1]);
        indices.into_iter().for_each(|index| deliver_reply(&mut members[index], second));
        assert!(!second.list_members()[2].is_writer, "W833: {indices:?}");
    }
}

#[test]
fn change_to_read_only_on_a_restored_owner_adds_no_removed_member_again() {
    let (mut original, mut member) = create_lagging_member(&mut Rng::seed_from_u64(74));
    deliver_reply(&mut member, &mut original);
    let mut restored = original.clone();
    apply_change(&mut original, Change::Remove(MEMBER), 3);
    restored.handle_restore();
    restored.request_changes(&[Change::Add { id: MEMBER, is_writer: false }], 0).unwrap();
    restored.handle_snapshot(take_snapshot(&mut original, ClientId(0)), 30);
    assert_eq!(list_member_ids(&restored), [0, 2], "S837");
}

/// Returns a restored owner after its confirmation, and member 1 with each of the epochs 3, 5 and 7. Client 2 writes only in the second.
fn confirm_before_three_roles() -> (Group, [Group; 3]) {
    let (mut original, mut member) = create_lagging_member(&mut Rng::seed_from_u64(75));
    let mut restored = original.clone();
    let members = [3, 5, 7].map(|round| {
        apply_change(&mut original, Change::Add { id: OTHER, is_writer: round == 5 }, round);
        apply_snapshots(&mut original, std::slice::from_mut(&mut member));
        member.clone()
    });
    restored.handle_restore();
    restored.handle_undecrypted_cell(ClientId(0), 30);
    apply_reading(&mut restored, 9);
    restored.confirm_members().unwrap();
    apply_reading(&mut restored, 10);
    (restored, members)
}

#[test]
fn promotion_cancels_neither_a_later_change_to_read_only_nor_one_of_the_user() {
    for indices in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let (mut owner, mut members) = confirm_before_three_roles();
        indices.into_iter().for_each(|index| deliver_reply(&mut members[index], &mut owner));
        assert!(!owner.list_members()[2].is_writer, "W833: {indices:?}");
    }
    let (mut owner, mut members) = confirm_before_three_roles();
    deliver_reply(&mut members[0], &mut owner);
    owner.request_changes(&[Change::Add { id: OTHER, is_writer: false }], 0).unwrap();
    deliver_reply(&mut members[1], &mut owner);
    assert!(!owner.list_members()[2].is_writer, "W833: the request of the user is undone");
}

#[test]
fn change_to_read_only_before_the_replies_undoes_no_removal() {
    let (mut owner, [mut member, _]) = confirm_outdated_list(&[Change::Remove(OTHER)]);
    owner.request_changes(&[Change::Add { id: OTHER, is_writer: false }], 0).unwrap();
    deliver_reply(&mut member, &mut owner);
    assert_eq!(list_member_ids(&owner), [0, 1], "S837");
}

/// Returns the round and the missing count of each text that `incoming` shows, while `lowest_pending_row` is unread.
fn show_texts(incoming: &mut Incoming, lowest_pending_row: Option<u64>) -> Vec<(Round, u64)> {
    let watermark = Watermark { round: 90, retention_rounds: 1000, lowest_pending_row, lowest_scheduled_row: None };
    incoming.pass_earlier_membership(Some(watermark), 0);
    let messages = incoming.poll_group_messages(Some(watermark)).0;
    messages.iter().map(|message| (message.submission_round, message.missing_count)).collect()
}

fn receive_content(incoming: &mut Incoming, content: &CellContent) {
    let arrival = Arrival { round: 90, row: content.payload.round };
    incoming.handle_group_payload(content.payload.clone(), None, arrival, |_| Ok::<_, ()>(None)).unwrap();
}

/// A restart has lost all rows, and the writer's next cell has the floor of the predecessor, but not that text.
#[test]
fn text_with_a_masked_predecessor_waits_for_the_resend_of_that() {
    let (mut owner, mut conversation, mut first) = add_member_after_text();
    let mut incoming = Incoming::default();
    receive_content(&mut incoming, &send_content(&mut owner, &mut conversation, 50));
    assert_eq!(show_texts(&mut incoming, Some(30)), []);
    incoming.handle_group_rollback(0);
    let mut payload = Payload::default();
    (payload.round, payload.floor) = (60, first.payload.floor);
    receive_content(&mut incoming, &CellContent { payload, ..first.clone() });
    assert_eq!(show_texts(&mut incoming, None), [], "the text precedes its predecessor");
    first.payload.round = 61;
    receive_content(&mut incoming, &first);
    assert_eq!(show_texts(&mut incoming, None), [(61, 0), (50, 0)]);
}

/// The member has shown three texts of the original. The restored writer sends one before an addition, and one after it.
#[test]
fn text_of_a_restored_writer_waits_for_the_unread_row_of_its_masked_predecessor() {
    let (mut original, _) = create_lagging_member(&mut Rng::seed_from_u64(76));
    deliver_snapshots(&mut original);
    let (mut restored, mut conversations) = (original.clone(), [Conversation::default(), Conversation::default()]);
    let mut incoming = Incoming::default();
    (20..23)
        .for_each(|round| receive_content(&mut incoming, &send_content(&mut original, &mut conversations[0], round)));
    assert_eq!(show_texts(&mut incoming, None).len(), 3);
    let first = send_content(&mut restored, &mut conversations[1], 30);
    apply_change(&mut restored, Change::Add { id: NEWCOMER, is_writer: true }, 40);
    deliver_snapshots(&mut restored);
    receive_content(&mut incoming, &send_content(&mut restored, &mut conversations[1], 50));
    assert_eq!(show_texts(&mut incoming, Some(30)), [], "the text precedes its predecessor");
    receive_content(&mut incoming, &first);
    assert_eq!(show_texts(&mut incoming, None), [(30, 0), (50, 0)]);
}

/// The backup has the writers 1 and 2, and the reader 3. The original has removed the first, and has swapped the roles of the others.
#[test]
fn restored_owner_applies_a_request_that_matches_the_list_of_its_backup() {
    let (mut original, _) = create_lagging_member(&mut Rng::seed_from_u64(77));
    let requests = [MEMBER, OTHER, NEWCOMER].map(|id| Change::Add { id, is_writer: id != NEWCOMER });
    apply_change(&mut original, requests[2], 3);
    let mut restored = original.clone();
    let swaps = [OTHER, NEWCOMER].map(|id| Change::Add { id, is_writer: id == NEWCOMER });
    original.request_changes(&swaps, 0).unwrap();
    apply_change(&mut original, Change::Remove(MEMBER), 4);
    restored.handle_restore();
    restored.request_changes(&requests, 9 * 60_000).unwrap();
    restored.handle_snapshot(take_snapshot(&mut original, ClientId(0)), 40);
    apply_reading(&mut restored, 10);
    let roles = Vec::from_iter(restored.members.iter().map(|member| (member.id.0, member.is_writer)));
    assert_eq!(roles, [(0, true), (2, true), (3, false), (1, true)], "W839");
    assert_eq!(take_snapshot(&mut restored, MEMBER).recipient_state.addition_unix_millis, 9 * 60_000);
}

/// The user invites client 2 again in round 5. The owner reads its departure, and starts the epoch, in round 30.
#[test]
fn member_that_has_left_is_told_only_of_a_text_that_follows_its_repeated_invitation() {
    for round in [4, 6] {
        let (mut owner, mut writer) = create_lagging_member(&mut Rng::seed_from_u64(78));
        let mut member = Group::from_snapshot(OTHER, ClientId(0), take_snapshot(&mut owner, OTHER)).unwrap();
        let mut conversation = Conversation::default();
        apply_snapshots(&mut owner, std::slice::from_mut(&mut writer));
        member.accept_invitation();
        member.leave_group();
        owner.request_changes(&[Change::Add { id: OTHER, is_writer: true }], 5 * 60_000).unwrap();
        send_text(&mut writer, &mut conversation, round, 70).unwrap();
        deliver_reply(&mut member, &mut owner);
        apply_reading(&mut owner, 30);
        apply_snapshots(&mut owner, std::slice::from_mut(&mut writer));
        member.handle_snapshot(take_snapshot(&mut owner, OTHER), 0);
        writer.update_audiences(&mut conversation.outgoing);
        poll_permit(&mut writer, &conversation, 31)
            .inspect(|permit| member.handle_omissions(MEMBER, &permit.omissions));
        assert_eq!(member.poll_loss(), round > 5, "L840: round {round}");
    }
}

fn get_addition_time(owner: &mut Group, id: ClientId) -> u64 {
    take_snapshot(owner, id).recipient_state.addition_unix_millis
}

/// Client 2 has left, and the restored owner lacks no change that concerns client 3. The user adds both in rounds 5 and 10.
#[test]
fn membership_dates_from_the_first_of_two_waiting_requests() {
    let (mut original, _) = create_lagging_member(&mut Rng::seed_from_u64(79));
    let mut restored = original.clone();
    apply_change(&mut original, Change::Remove(MEMBER), 3);
    restored.handle_restore();
    let requests = [OTHER, NEWCOMER].map(|id| Change::Add { id, is_writer: true });
    [5, 10].into_iter().for_each(|round| restored.request_changes(&requests, round * 60_000).unwrap());
    restored.handle_snapshot(take_snapshot(&mut original, ClientId(0)), 30);
    restored.handle_reply(OTHER, (2, 0), Reply::Left);
    apply_reading(&mut restored, 30);
    assert_eq!([OTHER, NEWCOMER].map(|id| get_addition_time(&mut restored, id)), [5 * 60_000; 2], "L840");
}

#[test]
fn return_does_not_date_from_an_invitation_that_a_backup_has_repeated() {
    let (mut owner, _) = create_lagging_member(&mut Rng::seed_from_u64(80));
    apply_change(&mut owner, Change::Add { id: OTHER, is_writer: true }, 5);
    deliver_snapshots(&mut owner);
    owner.handle_restore();
    owner.handle_reply(OTHER, (2, 20), Reply::Returned);
    apply_reading(&mut owner, 30);
    assert_eq!((owner.members[2].first_epoch, get_addition_time(&mut owner, OTHER)), (30, 0), "L840");
}

#[test]
#[should_panic(expected = "L531")]
fn restored_owner_repeats_a_change_to_read_only_of_release_0_4_0() {
    let (mut owner, mut members) = confirm_outdated_list(&[Change::Add { id: OTHER, is_writer: false }]);
    owner.ownership.as_mut().unwrap().first_tagged_epoch = 10;
    for member in &mut members {
        member.member_lists[0].tag = [0; 16];
        deliver_reply(member, &mut owner);
    }
    assert!(!owner.list_members()[2].is_writer || !owner.list_confirmation_causes().is_empty(), "L531");
}

#[test]
fn return_dates_from_an_invitation_that_a_backup_has_yet_to_repeat() {
    let (mut owner, _) = create_lagging_member(&mut Rng::seed_from_u64(81));
    owner.request_changes(&[Change::Add { id: OTHER, is_writer: true }], 5 * 60_000).unwrap();
    owner.handle_restore();
    owner.handle_reply(OTHER, (2, 0), Reply::Left);
    apply_reading(&mut owner, 30);
    assert_eq!(get_addition_time(&mut owner, OTHER), 5 * 60_000, "L840");
}

/// The original has added client 3, which has left since. The user adds it before the restored owner has read that.
#[test]
fn restored_owner_invites_a_departed_member_that_its_backup_lacks() {
    let (mut original, _) = create_lagging_member(&mut Rng::seed_from_u64(82));
    let (mut restored, request) = (original.clone(), Change::Add { id: NEWCOMER, is_writer: true });
    apply_change(&mut original, request, 3);
    restored.handle_restore();
    restored.request_changes(&[request], 9 * 60_000).unwrap();
    restored.handle_snapshot(take_snapshot(&mut original, ClientId(0)), 30);
    restored.handle_reply(NEWCOMER, (3, 0), Reply::Left);
    apply_reading(&mut restored, 30);
    assert_eq!(restored.members.get(3).map(|member| (member.id, member.first_epoch)), Some((NEWCOMER, 30)), "W913");
    assert_eq!(get_addition_time(&mut restored, NEWCOMER), 9 * 60_000);
}

/// The original has removed client 2 and added it again. The user removes it, and moves the client before it has run.
#[test]
#[should_panic(expected = "S914")]
fn removal_by_a_restored_owner_outlasts_a_second_restore() {
    let (mut original, _) = create_lagging_member(&mut Rng::seed_from_u64(83));
    let mut restored = original.clone();
    apply_change(&mut original, Change::Remove(OTHER), 3);
    deliver_snapshots(&mut original);
    apply_change(&mut original, Change::Add { id: OTHER, is_writer: true }, 4);
    restored.handle_restore();
    restored.request_changes(&[Change::Remove(OTHER)], 9 * 60_000).unwrap();
    restored.handle_restore();
    restored.handle_snapshot(take_snapshot(&mut original, ClientId(0)), 40);
    assert_eq!(restored.newest_epoch, 4);
    assert!(restored.list_members().iter().all(|member| member.id != OTHER), "S914");
}

/// The backup has a change of role, a text and an addition. The original has started only the epoch of the first.
#[test]
#[should_panic(expected = "W916")]
fn restored_owner_keeps_an_addition_that_its_original_has_not_reached() {
    let (mut original, _) = create_lagging_member(&mut Rng::seed_from_u64(84));
    original.request_changes(&[Change::Add { id: OTHER, is_writer: false }], 0).unwrap();
    assert!(original.ownership.as_mut().unwrap().record_text(MessageId(1)));
    original.request_changes(&[Change::Add { id: NEWCOMER, is_writer: true }], 0).unwrap();
    let mut restored = original.clone();
    apply_reading(&mut original, 3);
    assert_eq!((original.members.len(), original.list_members().len()), (3, 4));
    restored.handle_restore();
    restored.handle_snapshot(take_snapshot(&mut original, ClientId(0)), 30);
    assert_eq!(restored.list_members().len(), 4, "W916");
}

/// Client 2 has left. The original has invited it again before reading that, and it has accepted.
#[test]
#[should_panic(expected = "W917")]
fn restored_owner_keeps_a_member_that_has_accepted_a_repeated_invitation() {
    let (mut restored, _) = create_lagging_member(&mut Rng::seed_from_u64(85));
    deliver_snapshots(&mut restored);
    restored.handle_restore();
    restored.handle_reply(OTHER, (2, 0), Reply::Left);
    restored.handle_reply(OTHER, (2, 20), Reply::Returned);
    assert!(restored.list_members().iter().any(|member| member.id == OTHER), "W917");
}
