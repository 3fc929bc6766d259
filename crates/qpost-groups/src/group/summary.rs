//! What the user sees of a group.

use std::collections::BTreeSet;

use qpost_messaging::messages::{TimerSetting, Transmission};
use qpost_protocol::{ClientId, Round};
use serde::{Deserialize, Serialize};

use super::{Departure, Group, State};
use crate::administration::Administration;
use crate::deliveries::{Delivery, Priority};
use crate::table::{Entry, Table};
use crate::{Charter, Member, Role, Standing};

/// The rounds for which an administrator waits for answers before its user is asked: two cycles of the receipt slots, and two rounds for
/// each of 200 members.
const MAX_PROBE_ROUNDS: u64 = 480;

/// The user's relation to a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Membership {
    /// The user has not decided.
    Invited,
    /// The user has accepted.
    Joined,
    /// An administrator has removed the user.
    Removed,
    /// The user has left or declined, or the invitation is withdrawn.
    Left,
}

/// The reason that a client's texts to a group are not sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Obstacle {
    /// The user has not accepted the invitation, has left, or is removed.
    NotMember,
    /// An administrator has closed the group.
    Closed,
    /// The user may only read.
    NotWriter,
    /// An administrator is revoked, replaced or blocked.
    Stopped,
    /// This administrator may lack a removal, and [some clients](Group::list_silent_ids) have not answered for long. The user can confirm.
    UnconfirmedMembers,
    /// The same, while answers are still likely.
    UnverifiedMembers,
    /// This administrator has yet to sign a change.
    PendingChange,
    /// No administrator has sent a key for the present members since this client can have missed a cell, or since its key has ended.
    NoLease,
    /// No administrator has removed a revoked member.
    RevokedMember,
}

impl Obstacle {
    /// Returns whether it ends without the user once an administrator is online.
    pub fn is_transient(self) -> bool {
        matches!(self, Self::UnverifiedMembers | Self::PendingChange | Self::NoLease | Self::RevokedMember)
    }
}

/// A client that a successor of the group can have.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SuccessorCandidate {
    /// Its ledger identifier.
    pub id: ClientId,
    /// Its latest role as a member.
    pub role: Role,
    /// Whether it was an administrator.
    pub is_administrator: bool,
    /// Whether it was added, removed or changed since the given round, so that the user must decide.
    pub is_doubtful: bool,
}

impl Group {
    /// Returns its name and its administrators.
    pub fn get_charter(&self) -> &Charter {
        &self.replica.charter
    }

    fn find_administration(&self) -> Option<&Administration> {
        if let State::Administrator(administration) = &self.state { Some(administration) } else { None }
    }

    /// Returns whether this client is an administrator that has accepted.
    pub fn is_administrator(&self) -> bool {
        self.find_administration().is_some()
    }

    /// Returns whether an administrator has closed it, or this one is about to.
    pub fn is_closed(&self) -> bool {
        self.replica.is_closed() || self.find_administration().is_some_and(|administration| administration.is_closing)
    }

    /// Returns the view with this administrator's draft.
    pub(crate) fn get_intended_table(&self) -> Table {
        self.replica
            .view
            .join_table(self.find_administration().map_or(&Table::default(), |administration| &administration.draft))
    }

    /// Returns the time after which its texts disappear.
    pub fn get_lifetime(&self) -> TimerSetting {
        self.get_intended_table().lifetime
    }

    /// A converted member has no roster until the first sync, and meanwhile the role that it had before.
    pub(super) fn get_own_entry(&self) -> Entry {
        let replica = &self.replica;
        match (&self.state, replica.history.get(&replica.own.id).filter(|_| replica.rosters.is_empty())) {
            (State::Left(Departure { entry, .. }), _) => *entry,
            (_, Some(change)) => Entry { removal_stamp: change.removal_stamp, role: change.role, ..Entry::default() },
            _ => replica.get_entry(replica.own.id),
        }
    }

    /// Returns the user's relation to it.
    pub fn get_membership(&self) -> Membership {
        match self.state {
            State::Invited => Membership::Invited,
            State::Left(_) => Membership::Left,
            _ if self.get_own_entry().is_member() => Membership::Joined,
            _ => Membership::Removed,
        }
    }

    /// Returns the administrators, and then the members with this client's unsigned changes.
    pub fn list_members(&self) -> Vec<Member> {
        let (replica, table) = (&self.replica, self.get_intended_table());
        let converted =
            replica.history.iter().filter(|_| replica.rosters.is_empty()).map(|(&id, change)| (id, change.role));
        let members = replica.charter.iter_administrator_ids().map(|id| (id, Role::Writer)).chain(converted);
        let members = members.chain(table.iter_members().map(|(id, entry)| (id, entry.role)));
        members.filter(|&(_, role)| role != Role::Removed).map(|(id, role)| Member { id, role }).collect()
    }

    /// Returns the clients whose [standing](Self::handle_standing) has an effect.
    pub fn list_client_ids(&self) -> BTreeSet<ClientId> {
        let recipients =
            self.find_administration().into_iter().flat_map(|administration| administration.deliveries.0.keys());
        self.list_members()
            .iter()
            .map(|member| member.id)
            .chain(recipients.chain(self.replica.standings.keys()).copied())
            .collect()
    }

    /// Returns whether this administrator knows that the member `id` has accepted its invitation.
    pub fn has_joined(&self, id: ClientId) -> bool {
        let stamp =
            self.find_administration().and_then(|administration| administration.joined_stamps.get(&id).copied());
        stamp == Some(self.replica.get_entry(id).removal_stamp) || id == self.replica.own.id
    }

    /// Returns the clients whose answers this administrator needs before it signs again.
    pub fn list_silent_ids(&self) -> Vec<ClientId> {
        self.find_administration()
            .map(|administration| administration.list_silent_ids(&self.replica))
            .unwrap_or_default()
    }

    /// Like [`Self::find_obstacle`], for the texts that are queued. An administrator's precede its closing.
    pub(super) fn find_write_obstacle(&self) -> Option<Obstacle> {
        let (replica, administration) = (&self.replica, self.find_administration());
        let probe_rounds = administration
            .and_then(Administration::find_probe_round)
            .map(|round| replica.lease.latest.round.saturating_sub(round));
        let has_key = replica.has_write_key(replica.lease.latest.round);
        let obstacles = [
            (self.get_membership() != Membership::Joined, Obstacle::NotMember),
            (replica.is_closed(), Obstacle::Closed),
            (self.get_own_entry().role != Role::Writer, Obstacle::NotWriter),
            (replica.is_stopped(), Obstacle::Stopped),
            (probe_rounds > Some(MAX_PROBE_ROUNDS.min(replica.lease.period_rounds / 2)), Obstacle::UnconfirmedMembers),
            (probe_rounds.is_some(), Obstacle::UnverifiedMembers),
            (administration.is_some_and(|it| it.has_draft() || it.is_restored || !has_key), Obstacle::PendingChange),
            (!has_key, Obstacle::NoLease),
            (
                replica.view.iter_members().any(|(id, _)| replica.get_standing(id) == Standing::Lost),
                Obstacle::RevokedMember,
            ),
        ];
        obstacles.into_iter().find(|&(is_present, _)| is_present).map(|(_, obstacle)| obstacle)
    }

    /// Returns why this client's new texts are not sent, apart from the administrators' unread cells.
    pub fn find_obstacle(&self) -> Option<Obstacle> {
        let obstacle = self.find_write_obstacle();
        if self.is_closed() && obstacle != Some(Obstacle::NotMember) { Some(Obstacle::Closed) } else { obstacle }
    }

    /// Returns the round from which texts may be missing while this member has no lease, or the group has stopped. The caller shows that like
    /// a notice of loss. The next sync ends it, and gives a lasting one if a text is lost.
    pub fn find_lapse_start(&self) -> Option<Round> {
        let lease = &self.replica.lease;
        let has_running_key = self.replica.keys.iter_keys().any(|key| lease.latest.round < key.rounds.end);
        let is_lapsed = self.replica.is_stopped() || (lease.is_informed(0) && !(lease.is_valid() && has_running_key));
        self.replica.unverified_round.filter(|_| is_lapsed && self.replica.get_entry(self.replica.own.id).is_member())
    }

    /// Returns the notices for which the user should stay online: those that must still be submitted, and those that are not delivered.
    pub fn count_pending_notices(&self) -> [usize; 2] {
        let deliveries = match &self.state {
            State::Invited | State::Left(Departure { reports: None, .. }) => return [0; 2],
            State::Administrator(it)
                if it.has_draft() || it.is_closing || it.is_restored || it.find_probe_round().is_some() =>
            {
                return [self.list_members().len(); 2];
            }
            State::Administrator(administration) => &administration.deliveries,
            State::Member(reports) | State::Left(Departure { reports: Some(reports), .. }) => reports,
        };
        let is_counted = |&(&id, delivery): &(_, &Delivery)| {
            delivery.is_pending() && !Administration::is_suspended(&self.replica, id)
        };
        let pending = deliveries.0.iter().filter(is_counted);
        [pending.clone().filter(|(_, delivery)| delivery.transmission == Transmission::Queued).count(), pending.count()]
    }

    /// Returns whether a writer may still use a key that a client has which this administrator has removed.
    pub fn is_removal_pending(&self) -> bool {
        self.find_administration().is_some_and(|Administration { draft, deliveries, .. }| {
            let is_urgent = |delivery: &Delivery| delivery.priority == Priority::Removal && delivery.is_pending();
            self.replica.view.iter_members().any(|(id, entry)| draft.get_entry(id).removal_stamp > entry.removal_stamp)
                || deliveries
                    .0
                    .iter()
                    .any(|(&id, delivery)| is_urgent(delivery) && !Administration::is_suspended(&self.replica, id))
        })
    }

    /// Returns the other clients for a new group that continues this one, whose administrator may have been seized in `since_round`. It
    /// omits those that are revoked, replaced or blocked, and those whose removal has arrived earlier.
    pub fn list_successor_candidates(&self, since_round: Round) -> Vec<SuccessorCandidate> {
        let replica = &self.replica;
        let administrators = replica.charter.iter_administrator_ids().map(|id| (id, Role::Writer, true, false));
        let known =
            replica.history.iter().filter(|(_, change)| change.role != Role::Removed || change.round >= since_round);
        let known = known.map(|(&id, change)| (id, change.member_role, false, change.round >= since_round));
        let candidates = administrators
            .chain(known)
            .filter(|&(id, ..)| id != replica.own.id && replica.get_standing(id) == Standing::Active);
        candidates
            .map(|(id, role, is_administrator, is_doubtful)| SuccessorCandidate {
                id,
                role,
                is_administrator,
                is_doubtful,
            })
            .collect()
    }
}
