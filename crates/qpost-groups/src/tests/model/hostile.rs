//! The cells of a member that deviates, and of a seized administrator. Both have every key that was ever addressed to them.

use std::collections::BTreeMap;

use qpost_messaging::messages::{MessageId, Outgoing, Payload, SealedMessage};
use qpost_protocol::keys::Secret;
use qpost_protocol::{ClientId, SubmissionId};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::network::{Cell, PERIOD_ROUNDS};
use super::{ACCOMPLICE_ID, Model};
use crate::cell::seal_body;
use crate::keys::{GroupKey, KeyId};
use crate::notice::{Authority, Body, Notice, Report, Sync};
use crate::roster::Roster;
use crate::table::{Entry, Table};
use crate::tests::{CLIENT_COUNT, get_link_secret};
use crate::{Membership, Position, Role};

/// Returns a payload with a text that has no slot.
fn create_payload(id: SubmissionId) -> Payload {
    let (mut outgoing, text_id) = (Outgoing::default(), MessageId(id.round << 40));
    let sealed = SealedMessage { encapsulated_key: [1; 32], ciphertext: vec![1; 80] };
    outgoing.handle_new_message(text_id, 0, 0, &sealed);
    outgoing.poll_group_payload(id, &BTreeMap::from([(text_id, sealed)]))
}

impl Model {
    fn address_notice(&self, recipient: ClientId, notice: &Notice) -> Cell {
        let backup_generation = self.record.backup_generations[recipient.0 as usize];
        Cell::Notice { recipient, bytes: notice.to_bytes(), backup_generation }
    }

    /// Returns `table` with a random change, which often adds the accomplice.
    fn forge_table(&mut self, mut table: Table) -> Table {
        let (rng, round) = (&mut self.rng, self.network.round);
        let stamp =
            if rng.random_bool(0.05) { u64::MAX - rng.random_range(0..3) } else { round + rng.random_range(0..10) };
        let (id, role) = match rng.random_bool(0.5) {
            true => (ACCOMPLICE_ID, Role::Writer),
            false => (
                ClientId(rng.random_range(0..CLIENT_COUNT)),
                *[Role::Removed, Role::Writer, Role::Reader].choose(rng).unwrap(),
            ),
        };
        let change_stamp = if role == Role::Removed { 0 } else { stamp };
        table
            .entries
            .insert(id, Entry { removal_stamp: stamp, change_stamp, role, first_round: 0, write_end_round: stamp });
        if rng.random_bool(0.02) {
            table = Table { horizon: stamp, ..Table::default() };
        }
        table
    }

    /// Returns a sync with a forged table and a new key, which `sender` signs as if it were the administrator with `signer_index`.
    pub(super) fn forge_sync(&mut self, sender: ClientId, signer_index: u8) -> Option<Cell> {
        let group = self.clients[sender.0 as usize].group.as_ref()?;
        let (charter, table, round) = (group.get_charter().clone(), group.get_intended_table(), self.network.round);
        let roster = Roster::sign_table(&charter, signer_index, &self.forge_table(table), &get_link_secret(sender));
        let informed = Position { lineage: u64::MAX, row_count: u64::MAX, line_count: u64::MAX, round: u64::MAX };
        let (id, secret) = (KeyId { round, creator_index: signer_index }, Secret::generate(&mut self.rng));
        let key = GroupKey::new(id, round..round + PERIOD_ROUNDS, secret, Position::default());
        let sync = Sync { authority: Authority::Lease, keys: vec![key], missing_keys: Vec::new() };
        let notice = Notice { charter, rosters: vec![roster], has_all_rosters: true, informed, body: Body::Sync(sync) };
        let recipient = ClientId(self.rng.random_range(0..CLIENT_COUNT));
        Some(self.address_notice(recipient, &notice))
    }

    /// Returns a cell of the hostile member `id`: a text in any role, another writer's cell, a false report, or a sync.
    pub(super) fn forge_member_cell(&mut self, id: SubmissionId) -> Option<Cell> {
        match self.rng.random_range(0..4) {
            0 => {
                let keys = self.record.addressed_keys[id.client.0 as usize].values();
                let secrets = Vec::from_iter(keys.filter_map(|key| key.find_cell_secret(id.round)));
                let (secret, link_secret) = (secrets.choose(&mut self.rng)?, get_link_secret(id.client));
                let body = seal_body(secret, id, &create_payload(id), &link_secret, &mut self.rng);
                Some(Cell::Group { body, text_indices: Vec::new() })
            }
            1 => self.network.rows.iter().rev().flatten().find_map(|(_, cell)| match cell {
                Cell::Group { body, .. } => Some(Cell::Group { body: body.clone(), text_indices: Vec::new() }),
                Cell::Notice { .. } => None,
            }),
            2 => {
                // It replays a genuine roster, and names a membership that it has never had.
                let mut notice = self.hostile_notices.choose(&mut self.rng)?.clone();
                let (removal_stamp, change_stamp) = (id.round + 100, self.rng.random());
                let membership = *[Membership::Left, Membership::Joined].choose(&mut self.rng)?;
                notice.body = Body::Report(Report { membership, removal_stamp, change_stamp, needs_sync: true });
                notice.has_all_rosters = false;
                let recipient = ClientId(self.rng.random_range(0..self.profile.administrator_count));
                Some(self.address_notice(recipient, &notice))
            }
            _ => self.forge_sync(id.client, 0),
        }
    }
}
