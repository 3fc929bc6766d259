//! The stored keys of groups.

use std::sync::LazyLock;

use qpost_messaging::groups::{Change, DropboxSize, Group, Member, Membership, Notice, Reading, Reply, V1Group};
use qpost_messaging::messages::TimerSetting;
use qpost_protocol::codec::decode;
use qpost_protocol::keys::Secret;
use qpost_protocol::row_writers::RowWriters;

use super::super::groups::{GROUPS, MAX_INVITATIONS};
use super::*;

#[test]
fn invited_client_gets_a_notice_once_its_oldest_key_is_displaced() {
    let (owner, member) = (Party::create(0), Party::create(1));
    member.accept_contact(&owner);
    let (rng, submission) = (&mut Rng::seed_from_u64(0), SubmissionId { round: 0, client: owner.contact.id });
    let mut group = Group::create_group(owner.contact.id, "desk".into(), rng);
    for round in 1..=65 {
        group.request_changes(&[Change::Add { id: member.contact.id, is_writer: round % 2 == 0 }], 0).unwrap();
        group.handle_reading(&create_reading(round), rng);
        for id in [owner.contact.id, member.contact.id] {
            let bytes = group.poll_snapshot(id, submission).into_bytes();
            group.handle_outcome(submission, DELIVERED);
            if id == member.contact.id {
                member.update(|records| records.record_notice(owner.contact.id, &bytes, round));
            }
        }
        let has_notice = run_call(member.client.list_groups())[0].loss_unix_millis.is_some();
        assert_eq!(has_notice, round > 64, "round {round}");
    }
}

fn create_reading(round: Round) -> Reading<'static> {
    static ROW_WRITERS: LazyLock<RowWriters> = LazyLock::new(RowWriters::default);
    static LIST_KEY: LazyLock<Secret> = LazyLock::new(|| Secret::from_bytes([7; 32]));
    let (size, first_line) = (DropboxSize { line_count: round, ..DropboxSize::default() }, round.saturating_sub(100));
    Reading {
        round,
        commit_round: round,
        size,
        first_line,
        first_row: 0,
        row_writers: &ROW_WRITERS,
        epoch_rounds: 100,
        has_unread_owner_cell: false,
        has_undelivered_text: false,
        has_unread_own_line: false,
        has_unread_text: false,
        list_key: &LIST_KEY,
    }
}

fn apply_reading(party: &Party, round: Round) {
    let reading = create_reading(round);
    party.update(|records| {
        records.handle_group_event(|group| group.handle_reading(&reading, &mut Rng::seed_from_u64(round)))
    });
}

#[test]
fn invitation_that_is_read_after_its_withdrawal_is_not_listed_but_a_new_one_is() {
    let (owner, member) = (Party::create(0), Party::create(1));
    member.accept_contact(&owner);
    let (rng, submission) = (&mut Rng::seed_from_u64(0), SubmissionId { round: 0, client: owner.contact.id });
    let mut group = Group::create_group(owner.contact.id, "desk".into(), rng);
    let addition = Change::Add { id: member.contact.id, is_writer: true };
    let [invitation, removal, new_invitation] = [(1, addition), (2, Change::Remove(member.contact.id)), (3, addition)]
        .map(|(round, change)| {
            group.request_changes(&[change], 0).unwrap();
            group.handle_reading(&create_reading(round), rng);
            group.poll_snapshot(member.contact.id, submission).into_bytes()
        });
    let listed_counts = [removal, invitation, new_invitation].map(|bytes| {
        member.update(|records| records.record_notice(owner.contact.id, &bytes, 0));
        run_call(member.client.list_groups()).len()
    });
    assert_eq!(listed_counts, [0, 0, 1]);
}

#[test]
fn restored_owner_recovers_the_lifetime_from_its_own_snapshot() {
    let owner = Party::create(0);
    let group = Group::create_group(owner.contact.id, "desk".into(), &mut Rng::seed_from_u64(0));
    let id = owner.update(|records| records.insert_group(&group));
    apply_reading(&owner, 1);
    let take_snapshot = |round| {
        let (directory, submission) =
            (owner.client.open_directory()?, SubmissionId { round, client: owner.contact.id });
        owner.client.store.update(|records| {
            let (_, frame, payload) =
                records.take_group_snapshot(&owner.secret, &directory, submission, false)?.unwrap();
            records.record_outcome(submission, &payload, DELIVERED).map(|()| (round, encode(&frame)))
        })
    };
    owner.accept_contact(&owner);
    take_snapshot(2).unwrap();
    let restored = ratchets::restore_from_backup(&owner.write_backup(), 7);
    owner.update(|records| records.change_timer_setting(id, Some(60)));
    restored.receive_cell(&owner, &take_snapshot(3).unwrap(), None);
    assert_eq!(restored.update(|records| records.get_timer_setting(id)).lifetime_seconds, Some(60));
}

/// The owner needs the keys until its members have them. Nobody else does.
#[test]
fn member_that_leaves_erases_its_keys_at_once_and_an_owner_with_its_closing_epoch() {
    let (owner, member) = (Party::create(0), Party::create(1));
    member.accept_contact(&owner);
    let (rng, submission) = (&mut Rng::seed_from_u64(0), SubmissionId { round: 0, client: owner.contact.id });
    let mut group = Group::create_group(owner.contact.id, "desk".into(), rng);
    group.request_changes(&[Change::Add { id: member.contact.id, is_writer: true }], 0).unwrap();
    group.handle_reading(&create_reading(1), rng);
    let [_, bytes] = [&owner, &member].map(|party| group.poll_snapshot(party.contact.id, submission).into_bytes());
    member.update(|records| records.record_notice(owner.contact.id, &bytes, 1));
    let id = owner.update(|records| records.insert_group(&group));
    member.update(|records| records.handle_group_event(|group| _ = group.accept_invitation()));
    let old_records = [&owner, &member]
        .map(|party| (party, party.update(|records| records.get(GROUPS, (id.0.into(), 0, 0))).unwrap()));
    let list_readable = || {
        old_records
            .each_ref()
            .map(|(party, old)| party.update(|records| Ok(records.tables.decrypt_record(old)?)).is_some())
    };
    [&owner, &member].iter().for_each(|party| _ = run_call(party.client.leave_group(id)));
    assert_eq!(list_readable(), [true, false]);
    owner.update(|records| records.handle_group_event(|group| group.handle_outcome(submission, DELIVERED)));
    apply_reading(&owner, 2);
    assert_eq!(list_readable(), [false, false]);
}

#[test]
fn key_of_an_epoch_is_erased_once_its_cells_have_expired_or_the_user_has_left() {
    for has_left in [false, true] {
        let owner = Party::create(0);
        let create_group = |name: &str| {
            let group = Group::create_group(owner.contact.id, name.into(), &mut Rng::seed_from_u64(name.len() as u64));
            owner.update(|records| records.insert_group(&group))
        };
        let [id, _] = ["desk", "other"].map(create_group);
        apply_reading(&owner, 1);
        let old_record = owner.update(|records| records.get(GROUPS, (id.0.into(), 0, 0))).unwrap();
        let can_decrypt = || owner.update(|records| Ok(records.tables.decrypt_record(&old_record)?)).is_some();
        apply_reading(&owner, 101);
        assert!(can_decrypt());
        if has_left {
            run_call(owner.client.leave_group(id));
        } else {
            apply_reading(&owner, 300);
        }
        assert!(!can_decrypt());
        assert_eq!(owner.update(|records| records.list_groups()).len(), 2);
    }
}

/// Returns the snapshot that invites `member` to a new group of `owner`.
pub(super) fn create_invitation(owner: &Party, member: &Party, seed: u64) -> Notice {
    let rng = &mut Rng::seed_from_u64(seed);
    let mut group = Group::create_group(owner.contact.id, format!("desk {seed}"), rng);
    group.request_changes(&[Change::Add { id: member.contact.id, is_writer: true }], 0).unwrap();
    group.handle_reading(&create_reading(1), rng);
    group.poll_snapshot(member.contact.id, SubmissionId { round: 0, client: owner.contact.id })
}

#[test]
fn invitations_of_a_blocked_or_flooding_stranger_suppress_no_other() {
    for is_blocked in [false, true] {
        let [stranger, editor, member] = [0, 1, 2].map(Party::create);
        member.update(|records| {
            for (owner, seeds) in [(&stranger, 0..MAX_INVITATIONS as u64), (&editor, 1000..1040)] {
                records.set_blocked(&owner.contact, is_blocked && seeds.start == 0)?;
                for seed in seeds {
                    records.record_notice(
                        owner.contact.id,
                        &create_invitation(owner, &member, seed).into_bytes(),
                        0,
                    )?;
                }
            }
            Ok(())
        });
        let groups = member.update(|records| records.list_groups());
        let editor_count = groups.iter().filter(|(_, group)| group.owner == Some(editor.contact.id)).count();
        assert_eq!((groups.len(), editor_count), (MAX_INVITATIONS, 40), "L415");
    }
}

#[test]
fn member_that_leaves_erases_the_ratchet_states_that_decrypt_its_snapshots() {
    let (owner, member) = (Party::create(0), Party::create(1));
    member.accept_contact(&owner);
    member.receive_cell(&owner, &owner.send_message(&member, "text", 1), None);
    member.update(|records| {
        records.record_notice(owner.contact.id, &create_invitation(&owner, &member, 0).into_bytes(), 1)
    });
    let count_states = || member.update(|records| records.load_snapshots(owner.contact.id)).len();
    assert_eq!(count_states(), 1);
    run_call(member.client.leave_group(run_call(member.client.list_groups())[0].id));
    assert_eq!((count_states(), member.list_texts()), (0, vec!["text".to_owned()]), "S513");
}

#[test]
fn expired_invitation_of_a_former_member_stays_open() {
    let (owner, member) = (Party::create(0), Party::create(1));
    member.accept_contact(&owner);
    member.update(|records| {
        records.record_notice(owner.contact.id, &create_invitation(&owner, &member, 0).into_bytes(), 1)?;
        let (id, group) = records.list_groups()?.remove(0);
        records.open_group_conversation(id, &group, member.client.identity.network)?;
        records.remove_invitation(id)
    });
    let memberships = Vec::from_iter(run_call(member.client.list_groups()).iter().map(|group| group.membership));
    assert_eq!(memberships, [crate::Membership::Invited], "L520");
}

#[test]
fn notice_of_an_expired_last_key_ends_with_the_next_snapshot() {
    let (owner, member) = (Party::create(0), Party::create(1));
    member.accept_contact(&owner);
    let (rng, submission) = (&mut Rng::seed_from_u64(0), SubmissionId { round: 0, client: owner.contact.id });
    let mut group = Group::create_group(owner.contact.id, "desk".into(), rng);
    group.request_changes(&[Change::Add { id: member.contact.id, is_writer: true }], 0).unwrap();
    let has_notice = || run_call(member.client.list_groups())[0].loss_unix_millis.is_some();
    let notices = [1, 301].map(|round| {
        group.handle_reading(&create_reading(round), rng);
        let bytes = group.poll_snapshot(member.contact.id, submission).into_bytes();
        member.update(|records| records.record_notice(owner.contact.id, &bytes, round));
        member.update(|records| records.handle_group_event(|group| _ = group.accept_invitation()));
        let has_early_notice = has_notice();
        [101, 299].into_iter().for_each(|delay| apply_reading(&member, round + delay));
        [has_early_notice, has_notice()]
    });
    assert_eq!(notices, [[false, true]; 2]);
}

/// The member has its setting from release 0.4.0, and the owner's backup has an earlier one.
#[test]
fn upgraded_member_returns_its_setting_after_a_snapshot_with_an_earlier_one() {
    let (owner, member) = (Party::create(0), Party::create(1));
    member.accept_contact(&owner);
    let Notice::Snapshot(mut snapshot) = create_invitation(&owner, &member, 0) else { unreachable!() };
    let earlier = snapshot.timer.create_successor(Some(86_400), 1000);
    let later = earlier.create_successor(Some(10), 2000);
    let reply = member.update(|records| {
        records.record_notice(owner.contact.id, &Notice::Snapshot(snapshot.clone()).into_bytes(), 1)?;
        let id = records.list_group_ids()?[0];
        records.recover_timer_setting(id, later)?;
        snapshot.timer = earlier;
        records.record_notice(owner.contact.id, &Notice::Snapshot(snapshot.clone()).into_bytes(), 2)?;
        Ok(records.get_group(id)?.poll_reply(SubmissionId { round: 3, client: member.contact.id }))
    });
    let Notice::Reply { setting: Some(setting), .. } = reply else { panic!("the reply has no setting") };
    assert!(encode(&setting).starts_with(&encode(&later)), "S822");
}

/// Returns a group of `owner` with `member` as release 0.4.0 has stored it after the end of its only epoch.
fn create_converted_group(owner: ClientId, member: ClientId) -> Group {
    let members = [owner, member].map(|id| Member { id, is_writer: true, first_epoch: 1 }).to_vec();
    let (empty, absent) = (Vec::<()>::new(), None::<()>);
    let identity = ([0_u8; 16], "desk", Some(owner), Membership::Joined, false, owner, members);
    let ownership = Some((&empty, &empty, &empty, 0_usize, absent));
    decode::<V1Group>(&encode(&(identity, &empty, 1_u64, true, [absent; 4], &empty, ownership))).unwrap().into()
}

#[test]
fn reported_lifetime_applies_to_the_text_that_waits_for_its_confirmation() {
    let (owner, member) = (Party::create(0), Party::create(1));
    let (group, network) = (create_converted_group(owner.contact.id, member.contact.id), owner.client.identity.network);
    let setting = decode(&encode(&(TimerSetting::default().create_successor(Some(10), 1000), [0_u8; 16]))).ok();
    let reply = Notice::Reply {
        id: group.id,
        epoch: 1,
        reply: Reply::Joined,
        invitation_round: 0,
        earlier_list: None,
        newest_list: None,
        setting,
    };
    let id = owner.update(|records| {
        let id = records.insert_group(&group)?;
        let contact = crate::groups::create_group_contact(id, &group, network);
        records.queue_message(contact, "text".into(), &CompressedContent::from_text("text"))?;
        records.record_notice(member.contact.id, &reply.clone().into_bytes(), 1).map(|()| id)
    });
    let results = [(); 2].map(|()| owner.update(|records| records.confirm_group_members(id)).is_ok());
    let timer = run_call(owner.client.list_outbox())[0].timer;
    assert_eq!((results, timer.and_then(|timer| timer.lifetime_seconds)), ([false, true], Some(10)), "S823");
}
