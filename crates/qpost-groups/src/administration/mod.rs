//! What only an administrator does: it collects its user's commands in a draft, signs them, creates keys, and sends syncs.

mod probe;
mod syncs;

use std::collections::BTreeMap;

use qpost_messaging::Rng;
use qpost_protocol::keys::{ExchangeSecret, Secret};
use qpost_protocol::{ClientId, Round};
use serde::{Deserialize, Serialize};

use self::probe::Probe;
use crate::deliveries::{Deliveries, Priority};
use crate::keys::{GroupKey, KeyId, MAX_KEY_ROUNDS, ScanState};
use crate::notice::{Notice, Report};
use crate::replica::Replica;
use crate::roster::{MAX_TABLE_BYTES, Roster, encode_table};
use crate::table::{Entry, Table};
use crate::{Effect, MAX_MEMBERS, MAX_WRITERS, Membership, Reading, Role, Standing};

/// The most former members that a roster lists, and the most unlisted clients whose answers wait.
const MAX_FORMER_MEMBERS: usize = 64;

/// A command for one client.
#[derive(Clone, Copy, Debug)]
pub struct Change {
    /// Its ledger identifier.
    pub id: ClientId,
    /// Giving a member its present role invites it again if it has declined or has just left.
    pub role: Role,
}

/// The reason that a command is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant has its message")]
pub enum CommandError {
    #[error("the name of a group has 1 to 100 bytes without control characters, and is not \"Announcements\"")]
    InvalidName,
    #[error("a group has at most 5 administrators, each of which is named once")]
    InvalidAdministrators,
    #[error("only an administrator of an open group can change it")]
    NotAdministrator,
    #[error("client {0} is an administrator, which only a new group can change")]
    ChangesAdministrator(ClientId),
    #[error("client {0} is no member")]
    NotMember(ClientId),
    #[error("a group has at most 200 members besides its administrators")]
    TooManyMembers,
    #[error("at most 50 members may write besides the administrators")]
    TooManyWriters,
    #[error("this client waits for no report that a confirmation could replace")]
    NothingToConfirm,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Administration {
    /// The commands that are not signed. Nobody else sees them.
    pub draft: Table,
    /// Whether the user has closed the group, which is signed once its texts are delivered.
    pub is_closing: bool,
    /// Whether another copy of this client can have signed something, and it has had no lease since.
    pub is_restored: bool,
    probe: Option<Probe>,
    /// By member: the removal stamp of the membership whose acceptance it has reported.
    pub joined_stamps: BTreeMap<ClientId, u64>,
    pub deliveries: Deliveries,
}

/// Removes the latest additions and promotions beyond the limits, and omits the former members that `is_old` or that do not fit.
fn limit_table(table: &mut Table, round: Round, is_old: impl Fn(&Entry) -> bool) -> Vec<ClientId> {
    let mut limited_ids = Vec::new();
    loop {
        let former = Vec::from_iter(
            table.entries.iter().filter(|(_, entry)| !entry.is_member()).map(|(&id, &entry)| (id, entry)),
        );
        let (oldest, is_large) = (
            former.iter().min_by_key(|(_, it)| (!is_old(it), it.removal_stamp)),
            encode_table(table).len() > MAX_TABLE_BYTES,
        );
        let find_latest = |role: Option<Role>| {
            let members = table.iter_members().filter(|(_, entry)| role.is_none_or(|role| entry.role == role));
            members.max_by_key(|(_, entry)| (role.is_none().then_some(entry.first_round), entry.change_stamp))
        };
        let (latest, role) = match oldest {
            _ if table.count_writers() > MAX_WRITERS => (find_latest(Some(Role::Writer)), Role::Reader),
            _ if table.iter_members().count() > MAX_MEMBERS => (find_latest(None), Role::Removed),
            Some(&(id, entry)) if is_old(&entry) || former.len() > MAX_FORMER_MEMBERS || is_large => {
                table.omit_entry(id);
                continue;
            }
            _ => (find_latest(None).filter(|_| is_large), Role::Removed),
        };
        let Some((id, old)) = latest else { return limited_ids };
        let first_round = if role == Role::Removed { round } else { old.first_round };
        let write_end_round = if old.role == Role::Writer { round + 1 } else { old.write_end_round };
        table.entries.insert(id, Entry { first_round, write_end_round, ..table.create_entry(id, role, round) });
        limited_ids.push(id);
    }
}

impl Administration {
    pub fn has_draft(&self) -> bool {
        self.draft != Table::default()
    }

    /// Adds all of `changes` to the draft, or none.
    pub fn request_changes(&mut self, replica: &Replica, changes: &[Change], round: Round) -> Result<(), CommandError> {
        let (old_table, mut draft) = (replica.view.join_table(&self.draft), self.draft.clone());
        let mut table = old_table.clone();
        for &Change { id, role } in changes {
            let (entry, is_member) = (table.create_entry(id, role, round), table.get_entry(id).is_member());
            match role {
                _ if replica.charter.is_administrator(id) => return Err(CommandError::ChangesAdministrator(id)),
                Role::Removed if !is_member => return Err(CommandError::NotMember(id)),
                _ => {}
            }
            for table in [&mut table, &mut draft] {
                table.entries.insert(id, entry);
            }
        }
        if table.iter_members().count() > old_table.iter_members().count().max(MAX_MEMBERS) {
            return Err(CommandError::TooManyMembers);
        }
        if table.count_writers() > old_table.count_writers().max(MAX_WRITERS) {
            return Err(CommandError::TooManyWriters);
        }
        self.draft = draft;
        Ok(())
    }

    pub fn handle_restore(&mut self, replica: &Replica) {
        (self.is_restored, self.probe) = (true, None);
        self.repeat_syncs(replica);
    }

    /// Applies the `report` of `sender`, which is no administrator.
    pub fn handle_report(&mut self, replica: &Replica, sender: ClientId, notice: &Notice, report: &Report) {
        self.record_answer(sender, notice);
        let entry = replica.view.get_entry(sender).join_entry(self.draft.get_entry(sender));
        let is_present = entry.is_member() && entry.removal_stamp == report.removal_stamp;
        match report.membership {
            Membership::Joined if is_present => _ = self.joined_stamps.insert(sender, entry.removal_stamp),
            Membership::Left if is_present && !replica.is_closed() => {
                // An addition as a writer that has crossed the departure starts a new membership.
                let is_renewed = entry.change_stamp > report.change_stamp && entry.role == Role::Writer;
                let (step, change_stamp, role) =
                    if is_renewed { (2, entry.change_stamp, entry.role) } else { (1, 0, Role::Removed) };
                let removal_stamp = entry.removal_stamp.saturating_add(step);
                self.draft.entries.insert(
                    sender,
                    Entry { removal_stamp, change_stamp, role, first_round: Round::MAX, write_end_round: 0 },
                );
            }
            _ => {}
        }
        let unlisted_count = self.deliveries.0.keys().filter(|&&id| !replica.get_entry(id).is_member()).count();
        let has_room = entry.is_member() || unlisted_count < 4 * MAX_FORMER_MEMBERS;
        if (report.needs_sync || entry.removal_stamp > report.removal_stamp) && has_room && self.probe.is_none() {
            self.deliveries.queue_notice(sender, Priority::Answer, replica.lease.latest.round);
        }
    }

    /// Returns the join of the view and the draft, with the rounds that only a signature fixes.
    fn apply_draft(&mut self, replica: &mut Replica, round: Round) -> Table {
        let mut draft = std::mem::take(&mut self.draft);
        let half_period = replica.lease.period_rounds / 2;
        for (&id, entry) in &mut draft.entries {
            let old = replica.view.get_entry(id);
            if entry.get_rank() <= old.get_rank() {
                replica.effects.extend((entry.role != old.role).then_some(Effect::ChangeOverridden(id)));
                *entry = old;
                continue;
            }
            let is_ended =
                old.role == Role::Writer && (entry.removal_stamp > old.removal_stamp || entry.role != Role::Writer);
            entry.write_end_round = entry.write_end_round.max(if is_ended { round + 1 } else { old.write_end_round });
            if entry.first_round == Round::MAX && entry.is_member() && !old.is_member() {
                // Its stamp exceeds the removals that another administrator can be about to omit, and none that follows its command. Concurrent
                // additions get the same one.
                let step_count = entry.change_stamp.min(round).checked_div(half_period).unwrap_or(0);
                entry.removal_stamp = entry.removal_stamp.max(step_count.saturating_sub(1) * half_period);
            }
            entry.first_round = entry.first_round.min(round);
        }
        replica.view.join_table(&draft)
    }

    /// Signs the draft and creates a key, if either is due.
    pub fn handle_reading(&mut self, replica: &mut Replica, reading: &Reading, secret: &ExchangeSecret, rng: &mut Rng) {
        let (round, own_index) =
            (reading.present_round.max(reading.position.round), replica.charter.find_index(replica.own).unwrap_or(0));
        self.deliveries.0.retain(|&id, delivery| {
            replica.get_entry(id).is_member()
                || delivery.transmission.find_row_count().is_none_or(|count| count > reading.first_row)
        });
        self.joined_stamps.retain(|&id, _| replica.get_entry(id).is_member());
        let table = replica.view.join_table(&self.draft);
        for (id, _) in
            table.iter_members().filter(|&(id, _)| replica.get_standing(id) != Standing::Active && !replica.is_closed())
        {
            self.draft.entries.insert(id, table.create_entry(id, Role::Removed, round));
        }
        let has_key_of_round =
            replica.keys.iter_keys().any(|key| key.id.round >= round && key.id.creator_index == own_index);
        let is_waiting =
            (replica.is_stopped() && !self.is_closing) || !replica.lease.may_send(round, 0) || has_key_of_round;
        let known_round = replica.lease.granted.round;
        if replica.is_closed() {
            replica.effects.extend(self.draft.entries.keys().map(|&id| Effect::ChangeOverridden(id)));
            (self.draft, self.is_closing, self.probe) = Default::default();
        }
        let was_writing = replica.lease.is_valid() && !replica.is_stopped();
        if is_waiting || (!replica.is_closed() && !self.recover_lease(replica, round)) {
            return;
        }
        let (old_view, period_rounds) = (replica.view.clone(), reading.period_rounds.clamp(1, MAX_KEY_ROUNDS));
        let mut table = self.apply_draft(replica, round);
        let may_write = was_writing || (replica.rosters.is_empty() && !replica.is_stopped());
        if self.is_closing && !(reading.has_undelivered_text && may_write) {
            table.closing_round = Some(if was_writing { replica.lease.granted.round } else { known_round });
        }
        // The administrators renew a key one after the other, so that the first one that is online suffices.
        let current_key =
            replica.keys.iter_keys().rfind(|key| key.is_current).filter(|_| table.has_entries_of(&old_view));
        let end_round = current_key.map_or(0, |key| key.rounds.end.min(key.id.round.saturating_add(period_rounds)));
        let needs_key = end_round + period_rounds / 16 * u64::from(own_index) <= round + period_rounds / 2;
        let min_round = reading.first_round.min(round.saturating_sub(2 * period_rounds));
        let is_old = |entry: &Entry| needs_key && entry.first_round.max(entry.removal_stamp) < min_round;
        replica.effects.extend(limit_table(&mut table, round, is_old).into_iter().map(Effect::ChangeOverridden));
        if table != old_view || replica.find_view_roster().is_none() {
            replica.merge_roster(Roster::sign_table(&replica.charter, own_index, &table, secret), &table, round);
        }
        let needs_key = !replica.is_closed() && (needs_key || !replica.view.has_entries_of(&old_view));
        if needs_key {
            // Writers switch to a renewed key once the members have had time to read it.
            let is_renewal = replica.view.has_entries_of(&old_view);
            let first_round = round.max(if is_renewal { end_round.saturating_sub(period_rounds / 4) } else { 0 });
            let id = KeyId { round, creator_index: own_index };
            let key = GroupKey::new(id, first_round..round + period_rounds, Secret::generate(rng), reading.position);
            replica.keys.insert_key(key, ScanState::Due);
        }
        if needs_key || replica.view != old_view {
            self.queue_syncs(replica, &old_view);
        }
    }
}
