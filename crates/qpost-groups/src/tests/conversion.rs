//! Groups that the rules of release 0.5.0 have run, and that continue after their conversion.

use std::collections::BTreeMap;

use qpost_messaging::groups as old;
use qpost_messaging::messages::{Conversation, TimerSetting};
use qpost_messaging::{CellOutcome, Rng};
use qpost_protocol::codec::encode;
use qpost_protocol::keys::Secret;
use qpost_protocol::row_writers::RowWriters;
use qpost_protocol::table::{Entry, MASK_INDEX, TAG_INDEX};
use qpost_protocol::{ClientId, ClientSet, Round, SubmissionId};
use rand::SeedableRng;

use super::world::{PERIOD_ROUNDS, World, queue_text};
use super::{get_identity, get_link_secret};
use crate::migration::{OldSnapshot, StoredGroup};
use crate::{Member, Membership, Obstacle, Role};

const OWNER: ClientId = ClientId(0);

/// The state of release 0.5.0 on each client.
#[derive(Clone)]
struct OldWorld {
    round: Round,
    groups: BTreeMap<ClientId, old::Group>,
    conversations: BTreeMap<ClientId, Conversation>,
    /// The snapshots to the clients that are offline.
    unread_snapshots: Vec<(ClientId, Vec<u8>)>,
}

impl OldWorld {
    /// Returns a group whose writers 1 and 2 have accepted, and whose reader 3 has not.
    fn start_group() -> Self {
        let group = old::Group::create_group(OWNER, "desk".into(), &mut Rng::seed_from_u64(0));
        let mut world = Self {
            round: 1000,
            groups: [(OWNER, group)].into(),
            conversations: BTreeMap::new(),
            unread_snapshots: Vec::new(),
        };
        world.request_changes(&[1, 2, 3].map(|id| old::Change::Add { id: ClientId(id), is_writer: id < 3 }));
        world.run_round(&[]);
        [1, 2].into_iter().for_each(|id| _ = world.get_group(id).accept_invitation());
        world.run_round(&[]);
        world
    }

    fn get_group(&mut self, id: u32) -> &mut old::Group {
        self.groups.get_mut(&ClientId(id)).unwrap()
    }

    fn request_changes(&mut self, changes: &[old::Change]) {
        self.get_group(0).request_changes(changes, 1).unwrap();
    }

    /// Applies a reading to each group, and delivers every snapshot.
    fn run_round(&mut self, offline_ids: &[u32]) {
        let (round, row_writers, list_key) = (self.round, &RowWriters::default(), &Secret::from_bytes([1; 32]));
        let size = old::DropboxSize { lineage: 0, row_count: round, line_count: round };
        let (has_unread_owner_cell, has_undelivered_text, has_unread_own_line, has_unread_text) =
            (false, false, false, true);
        let reading = old::Reading {
            round,
            commit_round: round - 1,
            size,
            first_line: 0,
            first_row: 0,
            row_writers,
            epoch_rounds: PERIOD_ROUNDS,
            has_unread_owner_cell,
            has_undelivered_text,
            has_unread_own_line,
            has_unread_text,
            list_key,
        };
        for group in self.groups.values_mut() {
            group.handle_reading(&reading, &mut Rng::seed_from_u64(round));
            group.poll_new_epochs(&reading);
        }
        while let Some((recipient, _)) = self.get_group(0).find_snapshot_recipient() {
            let submission = SubmissionId { round, client: OWNER };
            let bytes = self.get_group(0).poll_snapshot(recipient, submission).into_bytes();
            self.get_group(0).handle_outcome(submission, CellOutcome::Delivered { row_count: round + 1 });
            let Some(old::Notice::Snapshot(snapshot)) = old::Notice::from_bytes(&bytes) else {
                panic!("an owner sends snapshots")
            };
            match self.groups.get_mut(&recipient) {
                _ if offline_ids.contains(&recipient.0) => self.unread_snapshots.push((recipient, bytes)),
                Some(group) => group.handle_snapshot(snapshot, round),
                None => {
                    _ = self.groups.insert(recipient, old::Group::from_snapshot(recipient, OWNER, snapshot).unwrap())
                }
            }
        }
        self.round += 1;
    }

    fn queue_text(
        &mut self,
        writer: u32,
    ) -> (qpost_messaging::messages::MessageId, qpost_messaging::messages::SealedMessage) {
        let (id, sealed) = queue_text(self.conversations.entry(ClientId(writer)).or_default(), b"text");
        self.get_group(writer).record_audience(id, 1);
        (id, sealed)
    }

    /// Returns the cell with a new text of `writer`.
    fn write_text(&mut self, writer: u32) -> (SubmissionId, Vec<qpost_field::Fp>) {
        let (text, round, client) = (self.queue_text(writer), self.round, ClientId(writer));
        let cells =
            old::OwnerCells { reading_round: round, commit_round: round, row_count: round, lowest_unread_row: None };
        let (outgoing, id) =
            (&mut self.conversations.get_mut(&client).unwrap().outgoing, SubmissionId { round, client });
        let permit = self
            .groups
            .get_mut(&client)
            .unwrap()
            .poll_permit(outgoing, round, Some(cells), &ClientSet::default())
            .unwrap();
        let content = permit.create_content(outgoing.poll_group_payload(id, &[text].into()));
        (id, old::seal_cell(&permit.key, &get_link_secret(client), id, &content, &mut Rng::seed_from_u64(round)))
    }

    fn upgrade_clients(&mut self) -> World {
        let mut world = World::new(self.round + 1);
        for (&id, group) in &self.groups {
            let (stored, outgoing) = (
                StoredGroup::from_v2_bytes(&encode(group)).unwrap(),
                &self.conversations.entry(id).or_default().outgoing,
            );
            world.groups.insert(
                id,
                stored.convert_group(get_identity(id), get_identity(OWNER), TimerSetting::default(), outgoing),
            );
        }
        for (id, bytes) in &self.unread_snapshots {
            OldSnapshot::from_bytes(bytes, get_identity(OWNER)).unwrap().apply_to(world.get_group(id.0));
        }
        world
    }
}

fn can_read(world: &mut World, reader: u32, (id, body): &(SubmissionId, Vec<qpost_field::Fp>)) -> bool {
    let (group, entry) = (world.get_group(reader), Entry { tag: body[TAG_INDEX], masked_position: body[MASK_INDEX] });
    let entries = group.open_entries(id.client, &[entry], &(id.round..id.round + 1), 0..=id.round);
    !entries.is_empty() && group.open_cell(*id, &get_identity(id.client).link_key, body).is_some()
}

fn list_roles(world: &mut World, id: u32) -> Vec<(u32, Role)> {
    world.get_group(id).list_members().into_iter().map(|Member { id, role }| (id.0, role)).collect()
}

#[test]
fn members_keep_their_roles_acceptance_and_keys_and_write_after_the_first_sync() {
    let mut old_world = OldWorld::start_group();
    let cell = old_world.write_text(1);
    let mut world = old_world.upgrade_clients();
    let expected = [(0, Role::Writer), (1, Role::Writer), (2, Role::Writer), (3, Role::Reader)];
    for obstacle in [Some(Obstacle::NoLease), None] {
        assert!((0..4).all(|id| list_roles(&mut world, id) == expected));
        assert_eq!([1, 3].map(|id| world.get_group(id).get_membership()), [Membership::Joined, Membership::Invited]);
        assert_eq!(
            ([0, 2, 3].map(|id| can_read(&mut world, id, &cell)), world.get_group(1).find_obstacle()),
            ([true, true, false], obstacle)
        );
        world.run_rounds(16);
    }
    assert!(world.get_group(3).accept_invitation() && can_read(&mut world, 3, &cell));
    let cell = world.write_text(2, b"new");
    assert!([0, 1, 3].into_iter().all(|id| can_read(&mut world, id, &cell) && !world.has_loss(id)));
}

#[test]
fn queued_changes_apply_and_give_a_newcomer_no_old_key_and_a_removed_member_no_new_one() {
    let mut old_world = OldWorld::start_group();
    let old_cell = old_world.write_text(1);
    old_world
        .request_changes(&[old::Change::Remove(ClientId(2)), old::Change::Add { id: ClientId(4), is_writer: true }]);
    let mut world = old_world.upgrade_clients();
    world.run_rounds(16);
    assert!(world.get_group(4).accept_invitation() && world.get_group(2).get_membership() == Membership::Removed);
    let cell = world.write_text(1, b"new");
    assert_eq!(
        [2, 4].map(|id| [&old_cell, &cell].map(|cell| can_read(&mut world, id, cell))),
        [[true, false], [false, true]]
    );
}

#[test]
fn member_gets_the_key_of_a_snapshot_that_it_reads_after_the_upgrade_or_never() {
    for is_read in [true, false] {
        let mut old_world = OldWorld::start_group();
        old_world.request_changes(&[old::Change::Remove(ClientId(3))]);
        old_world.run_round(&[2]);
        let cell = old_world.write_text(1);
        old_world.unread_snapshots.retain(|_| is_read);
        let mut world = old_world.upgrade_clients();
        assert_eq!(can_read(&mut world, 2, &cell), is_read);
        world.run_rounds(16);
        assert!(can_read(&mut world, 2, &cell));
    }
}

#[test]
fn departure_and_closing_that_the_old_release_has_not_sent_complete() {
    let mut old_world = OldWorld::start_group();
    old_world.get_group(2).leave_group();
    let mut world = old_world.clone().upgrade_clients();
    world.run_rounds(24);
    assert_eq!((list_roles(&mut world, 0).len(), world.get_group(2).get_membership()), (3, Membership::Left));
    old_world.get_group(0).leave_group();
    let mut world = old_world.upgrade_clients();
    world.run_rounds(16);
    assert!(world.get_group(1).is_closed() && world.get_group(0).count_pending_notices() == [0; 2]);
}

#[test]
fn unsent_text_keeps_its_audience_and_one_that_has_left_is_held_if_it_needs_another_cell() {
    let mut old_world = OldWorld::start_group();
    let (submission, _) = old_world.write_text(1);
    let (id, _) = old_world.queue_text(1);
    old_world.request_changes(&[old::Change::Add { id: ClientId(4), is_writer: true }]);
    old_world.run_round(&[]);
    let (mut world, conversation) =
        (old_world.upgrade_clients(), old_world.conversations.get_mut(&ClientId(1)).unwrap());
    world.run_rounds(16);
    assert_eq!(
        (world.get_group(1).list_readers(id), world.get_group(1).poll_held_texts(conversation)),
        ([0, 2, 3].map(ClientId).to_vec(), vec![])
    );
    conversation.handle_outcome(submission, CellOutcome::Failed);
    assert!(matches!(world.get_group(1).poll_held_texts(conversation)[..], [held_id] if held_id < id));
}

#[test]
fn owner_of_an_old_backup_needs_a_confirmation_and_applies_the_removal_of_its_unread_snapshot() {
    let mut old_world = OldWorld::start_group();
    let mut backup = old_world.get_group(0).clone();
    old_world.request_changes(&[old::Change::Remove(ClientId(2))]);
    old_world.run_round(&[0]);
    backup.handle_restore();
    old_world.groups.insert(OWNER, backup);
    let mut world = old_world.upgrade_clients();
    world.run_rounds(500);
    assert_eq!(world.get_group(0).find_obstacle(), Some(Obstacle::UnconfirmedMembers));
    world.get_group(0).confirm_members().unwrap();
    world.run_rounds(16);
    assert!(
        [0, 1]
            .into_iter()
            .all(|id| list_roles(&mut world, id) == [(0, Role::Writer), (1, Role::Writer), (3, Role::Reader)])
    );
}
