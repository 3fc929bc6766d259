//! Single sequences that the model cannot reach: the limits, the formats, and forged cells.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::{Strategy, any, prop_assert_eq, proptest};
use qpost_fixtures::{create_proptest_config, get_network, get_organizer_key};
use qpost_messaging::messages::{Conversation, MAX_NOTICE_BYTES, MessageId};
use qpost_protocol::announcers::{AnnouncerTerm, Announcers};
use qpost_protocol::codec::DecodeError;
use qpost_protocol::revocation::Target;
use qpost_protocol::table::{Entry as TableEntry, MASK_INDEX, TAG_INDEX};
use qpost_protocol::{ClientId, SubmissionId};

use super::world::{PERIOD_ROUNDS, World, queue_text};
use super::{derive_pair_key, get_identity, get_link_secret};
use crate::notice::Body;
use crate::roster::{decode_table, encode_table};
use crate::table::{Entry, Table};
use crate::*;

fn create_table_strategy() -> impl Strategy<Value = Table> {
    let entry = (0..4_u64, 0..3_u64, any::<bool>(), 0..3_u64, 0..3_u64);
    let entry = entry.prop_map(|(removal_stamp, change_stamp, is_writer, first_round, write_end_round)| {
        let role = if change_stamp == 0 {
            Role::Removed
        } else if is_writer {
            Role::Writer
        } else {
            Role::Reader
        };
        Entry { removal_stamp, change_stamp, role, first_round, write_end_round }
    });
    let entries = proptest::collection::btree_map((1..4_u32).prop_map(ClientId), entry, 0..4);
    (0..4_u64, entries, proptest::option::of(0..3_u64)).prop_map(|(horizon, entries, closing_round)| {
        let table = Table { horizon, entries, closing_round, ..Table::default() };
        table.join_table(&table)
    })
}

proptest! {
    #![proptest_config(create_proptest_config(2000))]

    #[test]
    fn join_is_independent_of_order_and_repetition(a in create_table_strategy(), b in create_table_strategy(), c in create_table_strategy()) {
        prop_assert_eq!(a.join_table(&b), b.join_table(&a));
        prop_assert_eq!(a.join_table(&b).join_table(&c), a.join_table(&b.join_table(&c)));
        prop_assert_eq!(a.join_table(&b).join_table(&a), a.join_table(&b));
    }

    #[test]
    fn encoding_of_a_table_is_reversible(table in create_table_strategy()) {
        let charter = Charter { nonce: [0; 16], first_round: 0, name: "desk".into(), administrators: vec![get_identity(ClientId(0))] };
        prop_assert_eq!(decode_table(&encode_table(&table), &charter), Some(table));
    }
}

#[test]
fn conversation_id_keeps_the_numbers_that_releases_have_stored() {
    let group = ConversationId::Group(LocalGroupId::from_ordinal(1).unwrap());
    let ids = [ConversationId::Contact(ClientId(0xfe00_0007)), ConversationId::Announcements, group];
    let numbers = [0xfe00_0007, 0xff00_0000, 0xff00_0001].map(ClientId);
    assert_eq!((ids.map(ConversationId::to_number), numbers.map(ConversationId::from_number)), (numbers, ids));
    assert_eq!([0, 0x00ff_fffe].map(LocalGroupId::from_ordinal), [None; 2]);
}

#[test]
fn record_of_another_version_is_refused() {
    let mut record = World::start_group(1, &[]).groups[&ClientId(0)].to_record();
    assert!(Group::from_record(&record).is_ok());
    record[0] = 2;
    assert_eq!(Group::from_record(&record).err(), Some(DecodeError::UnsupportedVersion { found: 2, supported: 1 }));
}

#[test]
fn invalid_command_changes_nothing() {
    let mut world = World::start_group(2, &[2]);
    let (own, other) = (get_identity(ClientId(0)), get_identity(ClientId(1)));
    for (name, others, expected) in [
        (" announce ments", vec![], CommandError::InvalidName),
        ("a\nb", vec![], CommandError::InvalidName),
        ("desk", vec![other, other], CommandError::InvalidAdministrators),
        ("desk", (1..6).map(|id| get_identity(ClientId(id))).collect(), CommandError::InvalidAdministrators),
    ] {
        assert_eq!(Group::create_group(own, name, &others, 0, &mut world.rng).err(), Some(expected));
    }
    let list_changes = |ids: std::ops::Range<u32>, role| Vec::from_iter(ids.map(|id| (id, role)));
    for (issuer, changes, expected) in [
        (2, list_changes(3..4, Role::Reader), CommandError::NotAdministrator),
        (0, vec![(3, Role::Reader), (1, Role::Removed)], CommandError::ChangesAdministrator(ClientId(1))),
        (0, list_changes(2..4, Role::Removed), CommandError::NotMember(ClientId(3))),
        (0, list_changes(3..53, Role::Writer), CommandError::TooManyWriters),
        (0, list_changes(3..203, Role::Reader), CommandError::TooManyMembers),
    ] {
        assert_eq!(world.request_changes(issuer, &changes), Err(expected));
        assert_eq!(world.get_group(issuer).list_members().len(), 3);
    }
}

/// Each member is added on its own at an irregular time, so that no difference in the encoding is 0.
#[test]
fn sync_of_the_largest_group_fits_one_cell_with_its_newest_keys() {
    let mut world = World::found_group(&"n".repeat(MAX_GROUP_NAME_BYTES), 5, 30_000_000);
    let ids = Vec::from_iter((1..=264).map(|index| index * 181));
    for (index, &id) in ids.iter().enumerate() {
        world.request_changes(0, &[(id, if index % 6 == 0 { Role::Writer } else { Role::Reader })]).unwrap();
        world.round += 1 + index as u64 % 3;
        world.apply_reading(0);
        if index < 64 {
            world.request_changes(0, &[(id, Role::Removed)]).unwrap();
        }
    }
    let submission = SubmissionId { round: world.round, client: ClientId(0) };
    let group = world.get_group(0);
    let bytes = group.poll_notice(ClientId(ids[64]), submission, &get_link_secret(ClientId(0)));
    let Body::Sync(sync) = Notice::from_bytes(&bytes).unwrap().body else { panic!("an administrator sends syncs") };
    assert!(bytes.len() <= MAX_NOTICE_BYTES && sync.keys.len() >= 5 && sync.keys.last().unwrap().is_current);
    assert_eq!((group.list_members().len(), group.replica.view.entries.len()), (205, 264));
    assert!(!world.effects.iter().any(|(_, effect)| matches!(effect, Effect::ChangeOverridden(_))));
}

#[test]
fn member_is_told_of_the_keys_that_no_sync_has_room_for_only_if_it_lacks_them() {
    for is_synced in [true, false] {
        let mut world = World::start_group(1, &[1]);
        for index in 0..70 {
            world
                .request_changes(0, &[(100 + index % 2, if index % 4 < 2 { Role::Reader } else { Role::Removed })])
                .unwrap();
            if is_synced {
                world.run_rounds(6)
            } else {
                world.apply_reading(0)
            }
            world.round += 1;
        }
        world.run_rounds(8);
        assert_eq!(world.has_loss(1), !is_synced);
    }
}

#[test]
fn concurrent_additions_beyond_the_limits_lose_and_their_administrators_agree() {
    let mut world = World::start_group(2, &[]);
    for issuer in [0, 1] {
        let changes =
            (0..120).map(|index| (1000 * (issuer + 1) + index, if index < 30 { Role::Writer } else { Role::Reader }));
        world.request_changes(issuer, &Vec::from_iter(changes)).unwrap();
        world.apply_reading(issuer);
    }
    world.run_rounds(20);
    let [members, others] = [0, 1].map(|id| world.get_group(id).list_members());
    let writer_count = members.iter().filter(|member| member.role == Role::Writer).count();
    assert!(members == others && members.len() == 2 + MAX_MEMBERS && writer_count <= 2 + MAX_WRITERS);
    assert!(world.effects.iter().any(|(_, effect)| matches!(effect, Effect::ChangeOverridden(_))));
}

#[test]
fn addition_that_crosses_a_departure_is_a_new_invitation() {
    for (role, expected) in [(Role::Writer, Membership::Invited), (Role::Reader, Membership::Left)] {
        let mut world = World::start_group(1, &[1]);
        world.get_group(1).leave_group();
        world.request_changes(0, &[(1, role)]).unwrap();
        world.run_rounds(24);
        assert_eq!(world.get_group(1).get_membership(), expected);
        assert_eq!(world.get_group(0).list_members().len(), if role == Role::Writer { 2 } else { 1 });
    }
}

#[test]
fn reports_of_a_removed_member_take_only_its_own_receipt_slots() {
    let mut world = World::start_group(1, &[1]);
    let mut outdated = world.get_group(1).clone();
    world.request_changes(0, &[(1, Role::Removed)]).unwrap();
    world.run_rounds(16);
    let (round, old_record) = (world.round, world.get_group(0).replica.view.clone());
    outdated.leave_group();
    let report =
        outdated.poll_notice(ClientId(0), SubmissionId { round, client: ClientId(1) }, &get_link_secret(ClientId(1)));
    world.get_group(0).handle_notice(get_identity(ClientId(1)), Notice::from_bytes(&report).unwrap(), round);
    world.apply_reading(0);
    let group = world.get_group(0);
    let recipients =
        [None, Some(ClientId(1))].map(|slot_owner| group.find_notice_recipient(round, slot_owner).map(|(id, _)| id));
    assert_eq!(
        (recipients, group.count_pending_notices(), &group.replica.view),
        ([None, Some(ClientId(1))], [0; 2], &old_record)
    );
}

#[test]
fn roster_of_another_group_or_of_a_member_is_ignored() {
    let (mut world, mut other) = (World::start_group(1, &[1]), World::found_group("other", 1, 1000));
    other.request_changes(0, &[(5, Role::Writer)]).unwrap();
    other.apply_reading(0);
    let (submission, secret) = (SubmissionId { round: world.round, client: ClientId(0) }, get_link_secret(ClientId(0)));
    let mut notice = Notice::from_bytes(&other.get_group(0).poll_notice(ClientId(5), submission, &secret)).unwrap();
    notice.charter = world.get_group(1).get_charter().clone();
    let mut forged = notice.clone();
    forged.rosters = vec![crate::roster::Roster::sign_table(
        &notice.charter,
        0,
        &other.get_group(0).replica.view,
        &get_link_secret(ClientId(1)),
    )];
    for notice in [notice, forged] {
        world.get_group(1).handle_notice(get_identity(ClientId(0)), notice, submission.round);
        assert_eq!(world.get_group(1).list_members().len(), 2);
    }
}

#[test]
fn cell_opens_only_for_its_writer_and_round_and_has_its_own_tag() {
    let mut world = World::start_group(1, &[1, 2]);
    let [(id, body), (_, other_body)] = [1, 2].map(|writer| world.write_text(writer, b"text"));
    assert_ne!(body[TAG_INDEX], other_body[TAG_INDEX]);
    let (group, link_key) = (world.get_group(0), get_identity(id.client).link_key);
    assert!(group.open_cell(id, &link_key, &body).is_some());
    let replays = [SubmissionId { client: ClientId(2), ..id }, SubmissionId { round: id.round + 1, ..id }];
    assert!(replays.iter().all(|&id| group.open_cell(id, &get_identity(id.client).link_key, &body).is_none()));
}

#[test]
fn slots_take_16_bytes_each_and_open_only_for_their_reader_group_writer_and_text() {
    let (mut world, context) = (World::start_group(1, &[]), ([1; 32], ClientId(0), MessageId(1)));
    let readers = (1..=200).map(|id| (derive_pair_key(ClientId(0), ClientId(id)), id == 7));
    let bytes = crate::slots::seal_content(&context, b"text", readers, &mut world.rng).to_bytes();
    assert_eq!(bytes.len(), 32 + 32 + 2 + 200 * 16 + 4 + 16);
    let open_text = |context, reader| {
        crate::slots::open_content(&context, &derive_pair_key(ClientId(0), ClientId(reader)), &bytes)
            .map(|text| (text.content.to_vec(), text.is_first))
    };
    assert_eq!(
        [6, 7, 201].map(|reader| open_text(context, reader)),
        [Some((b"text".to_vec(), false)), Some((b"text".to_vec(), true)), None]
    );
    let others =
        [([2; 32], context.1, context.2), (context.0, ClientId(1), context.2), (context.0, context.1, MessageId(2))];
    assert!(others.into_iter().all(|other| open_text(other, 6).is_none()));
}

/// The organizer has lowered the retention, so a removal can have expired unread although the key runs on.
#[test]
fn lease_ends_once_the_rows_after_the_latest_sync_can_have_expired() {
    let mut world = World::start_group(1, &[1]);
    let round = world.round + 100;
    let position = Position { lineage: 0, row_count: round, line_count: round, round };
    for (first_row, expected) in [(0, None), (round - 50, Some(Obstacle::NoLease))] {
        let reading = Reading { position, first_row, period_rounds: 50, present_round: round, ..Reading::default() };
        let group = world.groups.get_mut(&ClientId(1)).unwrap();
        group.handle_reading(&reading, &get_link_secret(ClientId(1)), &mut world.rng);
        assert_eq!(group.find_obstacle(), expected);
    }
}

#[test]
fn leaving_erases_every_key_and_a_closing_none() {
    let mut world = World::start_group(1, &[1]);
    [0, 1].into_iter().for_each(|id| world.get_group(id).leave_group());
    world.run_rounds(16);
    let states = [0, 1].map(|id| (world.get_group(id).is_reading(), world.get_group(id).replica.keys.keys.is_empty()));
    assert!(states == [(true, false), (false, true)] && world.effects.contains(&(ClientId(1), Effect::KeysErased)));
}

#[test]
fn successor_omits_the_seized_administrator_and_doubts_its_changes() {
    let mut world = World::start_group(2, &[2, 3]);
    let since_round = world.round;
    world.request_changes(1, &[(3, Role::Removed), (4, Role::Writer)]).unwrap();
    world.run_rounds(16);
    let group = world.get_group(2);
    group.handle_standing(ClientId(1), Standing::Lost);
    let candidates = group
        .list_successor_candidates(since_round)
        .into_iter()
        .map(|it| (it.id.0, it.is_administrator, it.is_doubtful));
    assert_eq!(Vec::from_iter(candidates), [(0, true, false), (3, false, true), (4, false, true)]);
    assert!(group.find_obstacle() == Some(Obstacle::Stopped) && group.find_lapse_start().is_some());
}

#[test]
fn announcement_is_rejected_and_marked_once_its_announcer_is_dismissed() {
    let create_term = |version: u64, id| {
        let clients = vec![Target { id: ClientId(id), name: "announcer".into() }];
        let announcers = get_organizer_key().sign_value(get_network(), Announcers { version, clients });
        AnnouncerTerm { announcers, first_row: 10 * version, first_line: 10 * version }
    };
    let (terms, mut world) = ([create_term(1, 1), create_term(2, 2)], World::start_group(1, &[]));
    let reading = Reading {
        period_rounds: PERIOD_ROUNDS,
        position: Position { line_count: 30, ..Position::default() },
        ..Reading::default()
    };
    let [mut reader, mut writer] = [0, 1].map(|id| Announcements::new(get_network(), ClientId(id)));
    assert_eq!(writer.handle_terms(&terms[..1], (&reading, 0), |_, _| true), []);
    let (mut conversation, id) = (Conversation::default(), SubmissionId { round: 5, client: ClientId(1) });
    let (text_id, sealed) = queue_text(&mut conversation, b"text");
    writer.record_text(text_id);
    let permit = writer.poll_permit(&conversation, id.round).unwrap();
    let payload = permit.take_payload(&mut conversation, id, &BTreeMap::from([(text_id, sealed)]), None);
    let body = writer.seal_cell(&permit, id, &payload, &get_link_secret(id.client), &mut world.rng);
    let effects = reader.handle_terms(&terms, (&reading, 0), |_, _| true);
    assert_eq!(
        effects,
        [(1, 10), (2, 20)].map(|(id, line)| Effect::ScanLines { writer: ClientId(id), lines: line..30 })
    );
    let entry = TableEntry { tag: body[TAG_INDEX], masked_position: body[MASK_INDEX] };
    assert_eq!(
        BTreeSet::from_iter(reader.open_entries(id.client, &[entry], 0..=9).into_iter().map(|(round, _)| round)),
        [5].into()
    );
    assert_eq!(
        [19, 20].map(|row| reader.open_cell(id, &get_identity(id.client).link_key, row, &body).is_some()),
        [true, false]
    );
    assert!(writer.handle_terms(&terms, (&reading, 0), |_, _| true).contains(&Effect::TextsUnconfirmed(vec![text_id])));
    assert!(matches!(reader.handle_terms(&terms[1..], (&reading, 15), |_, _| true)[..], [Effect::Loss(_)]));
}

/// The signatures are genuine, so that each mutation reaches the state of an administrator and of a member.
#[test]
fn fuzz_group_notice() {
    let mut world = World::start_group(2, &[2, 3]);
    world.request_changes(0, &[(3, Role::Removed)]).unwrap();
    world.run_rounds(8);
    let submission = SubmissionId { round: world.round, client: ClientId(0) };
    let notices =
        [0, 2].map(|id| world.get_group(id).poll_notice(ClientId(1), submission, &get_link_secret(ClientId(id))));
    qpost_simulation::fuzz_parser(&notices, 1000, |bytes| {
        let Some(notice) = Notice::from_bytes(bytes) else { return false };
        let sender = get_identity(ClientId(if matches!(notice.body, Body::Sync(_)) { 0 } else { 2 }));
        let mut world = world.clone();
        [1, 2].into_iter().for_each(|id| world.get_group(id).handle_notice(sender, notice.clone(), submission.round));
        world.run_rounds(2);
        true
    });
}

#[test]
fn fuzz_group_table() {
    let mut world = World::start_group(1, &[1, 2, 3]);
    world.request_changes(0, &[(3, Role::Removed), (2, Role::Reader)]).unwrap();
    world.run_rounds(1);
    let replica = world.get_group(0).replica.clone();
    qpost_simulation::fuzz_parser(&[encode_table(&replica.view)], 2000, |bytes| {
        let Some(table) = decode_table(bytes, &replica.charter) else { return false };
        assert!(table.join_table(&replica.view).includes_table(&table));
        true
    });
}
