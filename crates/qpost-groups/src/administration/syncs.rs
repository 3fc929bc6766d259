//! Which sync an administrator sends next, and what that has.

use qpost_messaging::messages::Transmission;
use qpost_protocol::keys::ExchangeSecret;
use qpost_protocol::{ClientId, Round};

use super::Administration;
use crate::deliveries::Priority;
use crate::notice::{Authority, Body, Notice, Sync};
use crate::replica::Replica;
use crate::roster::Roster;
use crate::table::{Entry, Table};
use crate::{Role, Standing};

impl Administration {
    /// Queues the syncs that the change of the view from `old_view`, or a new key, requires.
    pub fn queue_syncs(&mut self, replica: &Replica, old_view: &Table) {
        let is_ended = |(id, old): (ClientId, Entry)| replica.view.get_entry(id).removal_stamp > old.removal_stamp;
        let has_removal = old_view.iter_members().any(is_ended);
        let is_closing = replica.is_closed() && old_view.closing_round.is_none();
        let former_ids = replica.view.entries.keys().copied().filter(|_| is_closing);
        let ids = replica.iter_members().chain(old_view.iter_members()).map(|(id, _)| id).chain(former_ids);
        for id in ids {
            let is_urgent = has_removal && replica.get_entry_in(old_view, id).role == Role::Writer;
            self.deliveries.queue_notice(
                id,
                if is_urgent { Priority::Removal } else { Priority::Change },
                replica.lease.latest.round,
            );
        }
    }

    /// Sends every sync again, because a restart or a restore leaves it unknown which have arrived.
    pub fn repeat_syncs(&mut self, replica: &Replica) {
        let has_removal = replica.view.entries.values().any(|entry| entry.removal_stamp > 0 && !entry.is_member());
        self.deliveries.repeat_notices(Priority::Change, 0);
        for (id, entry) in replica.view.entries.iter().map(|(&id, &entry)| (id, entry)).chain(replica.iter_members()) {
            let is_urgent = has_removal && (entry.role == Role::Writer || entry.write_end_round > 0);
            self.deliveries.queue_notice(id, if is_urgent { Priority::Removal } else { Priority::Change }, 0);
        }
    }

    /// Returns whether no cell may be sent to `id`. A removed writer is told despite a block, since it would otherwise take its texts for read.
    pub fn is_suspended(replica: &Replica, id: ClientId) -> bool {
        let entry = replica.get_entry(id);
        match replica.get_standing(id) {
            Standing::Active => false,
            Standing::Blocked => entry.is_member() || entry.write_end_round == 0,
            Standing::Lost => true,
        }
    }

    /// Returns the rank of the clients that must get the latest sync before all others: 0 for this one, which a restore needs, 1 for the
    /// other administrators, which pass it on, and otherwise 2.
    pub fn find_open_rank(&self, replica: &Replica) -> u8 {
        let is_pending =
            |id| !Self::is_suspended(replica, id) && self.deliveries.0.get(&id).is_some_and(|it| it.is_pending());
        let is_saved =
            matches!(self.deliveries.0.get(&replica.own.id).map(|it| it.transmission), Some(Transmission::Saved(_)));
        match replica.charter.iter_administrator_ids().any(|id| id != replica.own.id && is_pending(id)) {
            _ if is_pending(replica.own.id) && !is_saved => 0,
            true => 1,
            false => 2,
        }
    }

    /// Returns the recipient of the next sync in `round`, and whether that precedes other mail.
    pub fn find_recipient(
        &self,
        replica: &Replica,
        round: Round,
        slot_owner: Option<ClientId>,
    ) -> Option<(ClientId, bool)> {
        let has_key =
            replica.lease.is_valid() && replica.keys.iter_keys().any(|key| key.is_current && round < key.rounds.end);
        let is_signed = !self.has_draft() && (has_key || replica.is_closed()) && replica.find_view_roster().is_some();
        let (silent_ids, open_rank) = (self.list_silent_ids(replica), self.find_open_rank(replica));
        let get_rank = |id| u8::from(id != replica.own.id) + u8::from(!replica.charter.is_administrator(id));
        let is_due = |id: ClientId| match self.probe {
            Some(_) => get_rank(id) == 1 || silent_ids.contains(&id),
            None => is_signed && get_rank(id) <= open_rank,
        };
        let queued = self.deliveries.0.iter().filter(|&(&id, delivery)| {
            delivery.transmission == Transmission::Queued
                && (delivery.priority > Priority::Answer || slot_owner == Some(id))
                && replica.lease.may_send(round, if delivery.priority == Priority::Answer { delivery.round } else { 0 })
                && is_due(id)
                && !Self::is_suspended(replica, id)
        });
        // A further change overtakes no queued sync. Writers precede readers, and those precede the former members.
        let (&id, delivery) = queued.min_by_key(|&(&id, delivery)| {
            let role = replica.get_entry(id).role;
            (
                delivery.priority != Priority::Answer,
                get_rank(id),
                std::cmp::Reverse(delivery.priority),
                delivery.round,
                role == Role::Removed,
                role,
            )
        })?;
        (!replica.is_stopped() || replica.is_closed())
            .then_some((id, delivery.priority != Priority::Change || get_rank(id) < 2))
    }

    /// Returns the sync for `recipient` in `round`.
    pub fn create_sync(&self, replica: &Replica, recipient: ClientId, round: Round, secret: &ExchangeSecret) -> Notice {
        let entry = replica.get_entry(recipient);
        let authority = self.probe.as_ref().map_or(Authority::Lease, |probe| Authority::Probe {
            is_restored: self.is_restored,
            needs_answer: !probe.heard_ids.contains(&recipient),
        });
        let gets_keys =
            replica.charter.is_administrator(recipient) || (entry.is_member() && authority == Authority::Lease);
        let keys = replica
            .keys
            .iter_keys()
            .filter(|_| gets_keys)
            .filter_map(|key| key.advance_key(entry.first_round))
            .collect();
        // A client gets no key of a membership that has ended, although its removal can have replaced a queued sync.
        let earlier_keys =
            replica.keys.iter_keys().filter(|key| key.rounds.start < entry.first_round && entry.removal_stamp > 0);
        let earlier_keys = earlier_keys.map(|key| (key.id, key.rounds.start..key.rounds.end.min(entry.first_round)));
        let unknown_keys = replica.keys.missing_keys.iter().filter(|(id, _)| !replica.keys.keys.contains_key(id));
        let missing_keys = earlier_keys.chain(unknown_keys.map(|(&id, rounds)| (id, rounds.clone()))).collect();
        let mut notice = replica.create_notice(Body::Sync(Sync { authority, keys, missing_keys }), round);
        if authority == Authority::Lease {
            notice.informed = replica.lease.granted;
            notice.rosters = replica.find_view_roster().into_iter().cloned().collect();
        }
        if authority == Authority::Lease && !entry.is_member() {
            let table = replica.view.retain_entry(recipient);
            let own_index = replica.charter.find_index(replica.own).unwrap_or(0);
            notice.rosters = vec![Roster::sign_table(&replica.charter, own_index, &table, secret)];
        }
        notice
    }
}
