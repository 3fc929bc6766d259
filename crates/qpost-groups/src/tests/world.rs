//! Groups on a network that delivers each notice in its round, and on which nothing expires.

use std::collections::BTreeMap;

use qpost_field::Fp;
use qpost_messaging::messages::{Conversation, MessageId, SealedMessage};
use qpost_messaging::{CellOutcome, Rng};
use qpost_protocol::{ClientId, Round, SubmissionId};
use rand::SeedableRng;

use super::{CLIENT_COUNT, derive_pair_key, get_identity, get_link_secret};
use crate::{Change, CommandError, Effect, Group, Notice, Position, Reading, Role};

pub const PERIOD_ROUNDS: u64 = 10_080;

/// Queues a text of `conversation` that is sealed as `content`.
pub fn queue_text(conversation: &mut Conversation, content: &[u8]) -> (MessageId, SealedMessage) {
    let (id, sealed) = (
        conversation.outgoing.allocate_id(0, 1),
        SealedMessage { encapsulated_key: [0; 32], ciphertext: content.to_vec() },
    );
    conversation.outgoing.handle_new_message(id, id.0, 0, &sealed);
    (id, sealed)
}

/// Only the clients below [`CLIENT_COUNT`] run.
#[derive(Clone)]
pub struct World {
    pub round: Round,
    pub groups: BTreeMap<ClientId, Group>,
    pub effects: Vec<(ClientId, Effect)>,
    pub rng: Rng,
}

impl World {
    pub fn new(round: Round) -> Self {
        Self { round, groups: BTreeMap::new(), effects: Vec::new(), rng: Rng::seed_from_u64(round) }
    }

    /// Returns a group that client 0 has just founded with the lowest `administrator_count` clients.
    pub fn found_group(name: &str, administrator_count: u32, round: Round) -> Self {
        let (mut world, others) =
            (Self::new(round), Vec::from_iter((1..administrator_count).map(|id| get_identity(ClientId(id)))));
        let group = Group::create_group(get_identity(ClientId(0)), name, &others, round, &mut world.rng).unwrap();
        world.groups.insert(ClientId(0), group);
        world
    }

    /// Returns a group whose administrators and `writer_ids` have accepted.
    pub fn start_group(administrator_count: u32, writer_ids: &[u32]) -> Self {
        let mut world = Self::found_group("desk", administrator_count, 1000);
        world.request_changes(0, &Vec::from_iter(writer_ids.iter().map(|&id| (id, Role::Writer)))).unwrap();
        world.run_rounds(8);
        assert!(world.groups.values_mut().all(Group::accept_invitation));
        world.run_rounds(24);
        world
    }

    pub fn get_group(&mut self, id: u32) -> &mut Group {
        self.groups.get_mut(&ClientId(id)).unwrap()
    }

    pub fn request_changes(&mut self, issuer: u32, changes: &[(u32, Role)]) -> Result<(), CommandError> {
        let (changes, round) =
            (Vec::from_iter(changes.iter().map(|&(id, role)| Change { id: ClientId(id), role })), self.round);
        self.get_group(issuer).request_changes(&changes, round)
    }

    pub fn has_loss(&self, id: u32) -> bool {
        self.effects.iter().any(|(other, effect)| other.0 == id && matches!(effect, Effect::Loss(_)))
    }

    /// Each round has one row and one line.
    pub fn apply_reading(&mut self, id: u32) {
        let (id, round) = (ClientId(id), self.round);
        let position = Position { lineage: 0, row_count: round, line_count: round, round };
        let reading = Reading {
            position,
            commit_round: round - 1,
            period_rounds: PERIOD_ROUNDS,
            present_round: round,
            ..Reading::default()
        };
        let group = self.groups.get_mut(&id).unwrap();
        group.handle_reading(&reading, &get_link_secret(id), &mut self.rng);
        self.effects.extend(group.poll_effects().into_iter().map(|effect| (id, effect)));
    }

    fn send_notice(&mut self, client: ClientId) {
        let (submission, round) = (SubmissionId { round: self.round, client }, self.round);
        let group = self.get_group(client.0);
        let slot_owner = ClientId((round % u64::from(CLIENT_COUNT)) as u32);
        let Some((recipient, _)) = group.find_notice_recipient(round, Some(slot_owner)) else { return };
        let notice = Notice::from_bytes(&group.poll_notice(recipient, submission, &get_link_secret(client))).unwrap();
        group.handle_outcome(submission, CellOutcome::Delivered { row_count: round + 1 });
        match self.groups.get_mut(&recipient) {
            Some(group) => group.handle_notice(get_identity(client), notice, round),
            None if recipient.0 >= CLIENT_COUNT => {}
            None => self.groups.extend(
                Group::from_notice(get_identity(recipient), get_identity(client), notice, round)
                    .map(|group| (recipient, group)),
            ),
        }
    }

    pub fn run_rounds(&mut self, count: u64) {
        for _ in 0..count {
            for id in Vec::from_iter(self.groups.keys().copied()) {
                self.apply_reading(id.0);
                self.send_notice(id);
            }
            self.round += 1;
        }
    }

    /// Returns the cell with the first text of `writer`, which has `content`.
    pub fn write_text(&mut self, writer: u32, content: &[u8]) -> (SubmissionId, Vec<Fp>) {
        self.apply_reading(writer);
        let (id, mut conversation) =
            (SubmissionId { round: self.round, client: ClientId(writer) }, Conversation::default());
        conversation.outgoing.allocate_id(self.round * 1000, 1);
        let (group, (text_id, _)) = (self.groups.get_mut(&id.client).unwrap(), queue_text(&mut conversation, content));
        group.record_audience(text_id, id.round);
        let permit = group.poll_permit(&conversation, id.round).expect("the writer has a lease");
        let keys = group.list_readers(text_id).into_iter().map(|reader| (reader, derive_pair_key(id.client, reader)));
        let sealed = group.seal_text(&permit, text_id, content, keys, &mut self.rng);
        conversation.outgoing.handle_sealed_message(text_id, &sealed);
        let payload = permit.take_payload(&mut conversation, id, &BTreeMap::from([(text_id, sealed)]), None);
        (id, group.seal_cell(&permit, id, &payload, &get_link_secret(id.client), &mut self.rng))
    }
}
