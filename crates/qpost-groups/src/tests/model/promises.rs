//! The check of a finished run against each promise. Every expectation follows from what the users did, and from what they were shown.

use std::collections::BTreeSet;

use qpost_protocol::{ClientId, Round};

use super::record::{Command, Promise, Sighting, Text, list_stamps};
use super::{MAX_CLOCK_ERROR_ROUNDS, Model};
use crate::tests::CLIENT_COUNT;
use crate::{Membership, Obstacle, Role};

/// The rounds within which the stamps of two commands can have the wrong order.
const CONCURRENCY_ROUNDS: u64 = 2 * MAX_CLOCK_ERROR_ROUNDS + 3;

/// The rounds from a command to its signature in a run without faults, in which an administrator is absent for up to 10.
const MAX_SIGNING_ROUNDS: u64 = 30;

/// A broken promise, and the description of that.
type Violation = (Promise, String);

impl Model {
    fn iter_commands(&self, target: ClientId) -> impl Iterator<Item = &Command> {
        self.record.commands.iter().filter(move |command| command.target == target)
    }

    fn has_addition(&self, target: ClientId, rounds: std::ops::RangeInclusive<Round>) -> bool {
        self.iter_commands(target).any(|command| command.role != Role::Removed && rounds.contains(&command.round))
    }

    fn is_administrator(&self, id: ClientId) -> bool {
        id.0 < self.profile.administrator_count
    }

    /// Returns the stamps of the memberships for which `id` has got a key that finds the cell with `index`.
    fn list_finding_stamps(&self, id: ClientId, index: usize) -> Vec<u64> {
        let cell = &self.record.cells[index];
        let keys = self.record.addressed_keys[id.0 as usize].iter();
        keys.filter(|(_, key)| key.find_tag(cell.id) == Some(cell.tag)).map(|(&(.., stamp), _)| stamp).collect()
    }

    fn check_secrecy(&self, id: ClientId, violations: &mut Vec<Violation>) {
        let removals = self.iter_commands(id).filter(|command| command.role == Role::Removed && !command.is_overridden);
        let removals = Vec::from_iter(removals);
        // Returns the removal of `id` that was complete when `text` was queued, and that no command has undone by `last_round`.
        let find_removal = |text: &Text, cell_round: Round, last_round: Round| {
            removals.iter().find(|removal| {
                let Some((round, listed_ids)) = &removal.completion else { return false };
                *round < text.queue_round
                    && listed_ids.contains(&text.writer)
                    && removal.forgotten_round.is_none_or(|round| round > cell_round)
                    && !self.has_addition(id, removal.round.saturating_sub(CONCURRENCY_ROUNDS)..=last_round)
            })
        };
        for (index, cell) in self.record.cells.iter().enumerate().filter(|(_, cell)| cell.id.round < self.seizure_round)
        {
            let (stamps, round) = (self.list_finding_stamps(id, index), cell.id.round);
            let mut report = |promise, cause: &str| {
                violations.push((promise, format!("{id} {cause} the cell of {} in round {round}", cell.id.client)))
            };
            if !stamps.is_empty() && !self.has_addition(id, 0..=round) {
                report(Promise::Audience, "finds");
            }
            if cell.removal_stamps.get(&id).is_some_and(|removal| stamps.iter().any(|stamp| stamp < removal)) {
                report(Promise::KnownRemoval, "finds");
            }
            for text in cell.text_indices.iter().map(|&index| &self.record.texts[index]) {
                let last_round = text.queue_round + MAX_CLOCK_ERROR_ROUNDS;
                if text.slot_ids.contains(&id) && !self.has_addition(id, 0..=last_round) {
                    report(Promise::Audience, "has a slot in");
                }
                if text.slot_ids.contains(&id) && find_removal(text, round, last_round).is_some() {
                    report(Promise::CompletedRemoval, "has a slot in");
                }
                if !stamps.is_empty() && find_removal(text, round, round).is_some() {
                    report(Promise::CompletedRemoval, "finds");
                }
            }
        }
    }

    /// Returns whether a command that takes `id` out of `roles` can have preceded the end of `last_round`, and can have applied from
    /// `first_round` on.
    fn may_lose_role(&self, id: ClientId, roles: &[Role], (first_round, last_round): (Round, Round)) -> bool {
        self.iter_commands(id).any(|command| {
            // A repeated command of another administrator can arrive at any later time, but a completed one cannot.
            let is_superseded = command.completion.as_ref().is_some_and(|(round, _)| {
                let is_later =
                    |other: &Command| other.round > *round && roles.contains(&other.role) && !other.is_overridden;
                let mut later = self.iter_commands(id).filter(|other| is_later(other));
                later.any(|other| other.completion.as_ref().is_some_and(|(round, _)| *round < first_round))
            });
            !roles.contains(&command.role) && command.round <= last_round + CONCURRENCY_ROUNDS && !is_superseded
        })
    }

    /// Returns whether the user of `reader` can expect `text`, and if so, whether also a slot in it.
    fn find_expectation(&self, reader: ClientId, text: &Text) -> Option<bool> {
        let rounds = (text.queue_round, text.submissions.last()?.round);
        let has_left = self.iter_commands(reader).any(|command| command.issuer == reader && command.round >= rounds.0);
        let client = &self.clients[reader.0 as usize];
        let stamp = text.sealing_stamps.get(&reader).filter(|stamp| client.accepted_stamps.contains(stamp))?;
        let is_listed = text.listed_stamps.get(&reader) == Some(stamp)
            || (text.listed_stamps.contains_key(&reader) && self.iter_commands(reader).count() == 1);
        let is_added = self.iter_commands(reader).last().and_then(|command| command.completion.as_ref());
        let is_added = is_added.is_some_and(|(round, _)| round + MAX_CLOCK_ERROR_ROUNDS < rounds.0);
        let is_reader = reader != text.writer
            && self.hostile_id != Some(text.writer)
            && !has_left
            && !self.network.revoked_ids.contains(&reader);
        (is_reader && !self.may_lose_role(reader, &[Role::Writer, Role::Reader], rounds))
            .then_some(is_listed || is_added)
    }

    fn check_delivery(&self, reader: ClientId, violations: &mut Vec<Violation>) -> [usize; 2] {
        let (record, client, mut counts) = (&self.record, &self.clients[reader.0 as usize], [0; 2]);
        let losses = record.losses.iter().filter(|(id, _)| *id == reader).map(|(_, rounds)| rounds.clone());
        let losses = Vec::from_iter(losses.chain(client.find_lapse()));
        for (index, text) in record.texts.iter().enumerate().filter(|(_, text)| text.is_delivered) {
            let Some(needs_slot) = self.find_expectation(reader, text) else { continue };
            let has_seen = |sighting| record.sightings.contains(&(reader, index, sighting));
            let is_complete = has_seen(Sighting::Text) && (!text.is_file_delivered || has_seen(Sighting::File));
            if is_complete || (has_seen(Sighting::Omission) && !needs_slot) {
                counts[0] += 1;
                continue;
            }
            counts[1] += 1;
            let is_named = text.submissions.iter().any(|&id| {
                record.expired_cells.contains(&(reader, id)) || losses.iter().any(|rounds| rounds.contains(&id.round))
            });
            // A revoked writer learns nothing, and a restored one can lack the text. Both must also have lost their role or the group.
            let writer = &self.clients[text.writer.0 as usize];
            let rounds = (text.queue_round, text.submissions.last().unwrap().round);
            let is_late = self.may_lose_role(text.writer, &[Role::Writer], rounds) || self.closing_round <= rounds.1;
            let cannot_mark = self.network.revoked_ids.contains(&text.writer) || writer.run_tag != text.run_tag;
            let is_marked = is_late && (text.is_unconfirmed || cannot_mark);
            if !(is_named || is_marked || text.is_held || text.is_deleted) {
                violations.push((
                    Promise::Delivery,
                    format!("{reader} lacks text {index} of {}: {:?}", text.writer, text.submissions),
                ));
            }
        }
        counts
    }

    fn check_order(&self, reader: ClientId, violations: &mut Vec<Violation>) {
        let (texts, inbox) = (&self.record.texts, &self.clients[reader.0 as usize].inbox);
        for (position, &(index, missing_count)) in inbox.iter().enumerate() {
            let (text, earlier) = (&texts[index], &inbox[..position]);
            if self.hostile_id == Some(text.writer) {
                continue;
            }
            let is_same_run = |other: &Text| (other.writer, other.run_tag) == (text.writer, text.run_tag);
            let mut successors = earlier.iter().filter(|&&(other, _)| other >= index && is_same_run(&texts[other]));
            let has_loss = self.record.losses.iter().any(|(id, _)| *id == reader);
            // A text can follow its successor only if the user was told of a loss, or if it was not expected any more.
            let is_reported = has_loss || successors.clone().any(|&(_, count)| count > 0) || text.is_unconfirmed;
            if successors.clone().any(|&(other, _)| other == index) || (successors.next().is_some() && !is_reported) {
                violations.push((Promise::Order, format!("{reader} shows text {index} twice or late")));
            }
            let is_unseen = |(other_index, other): (usize, &Text)| {
                let is_shown = earlier.iter().any(|&(shown, _)| shown == other_index);
                let is_added = [0, MAX_CLOCK_ERROR_ROUNDS].into_iter().any(|error_rounds| {
                    let commands =
                        self.iter_commands(reader).filter(|command| command.round <= other.queue_round + error_rounds);
                    // A client that has left or declined stays listed for a while, and misses the texts of that time.
                    commands
                        .filter(|command| command.issuer != reader)
                        .last()
                        .is_some_and(|command| command.role != Role::Removed)
                });
                let is_addressed = is_added || other.sealing_stamps.contains_key(&reader);
                other.writer == text.writer && (!is_same_run(other) || (is_addressed && !is_shown))
            };
            if missing_count > 0 && !texts[..index].iter().enumerate().any(is_unseen) {
                violations.push((Promise::Order, format!("{reader} reports a gap before text {index}")));
            }
        }
    }

    fn check_write_access(&self, violations: &mut Vec<Violation>) {
        for &(reader, id) in self.record.late_cells.iter().filter(|(_, id)| !self.is_administrator(id.client)) {
            let is_ended = |promotion: &Command| {
                self.iter_commands(id.client).any(|command| {
                    let is_complete = command.completion.as_ref().is_some_and(|(round, _)| *round < id.round);
                    let is_kept = is_complete && !command.is_overridden && command.forgotten_round.is_none();
                    // Only a removal beats a promotion that its administrator cannot have seen.
                    let is_seen = promotion.completion.as_ref().is_some_and(|(round, _)| *round < command.round);
                    let is_ending = command.role == Role::Removed || (command.role == Role::Reader && is_seen);
                    is_ending && command.round > promotion.round + CONCURRENCY_ROUNDS && is_kept
                })
            };
            let mut promotions = self.iter_commands(id.client).filter(|command| command.role == Role::Writer);
            let may_write = promotions.any(|promotion| !is_ended(promotion));
            if !may_write && id.round < self.seizure_round {
                violations.push((Promise::WriteAccess, format!("{reader} accepts {id:?}")));
            }
        }
    }

    fn check_final_state(&self, violations: &mut Vec<Violation>) {
        let group = self.clients[0].group.as_ref().unwrap();
        let (members, stamps) = (group.list_members(), list_stamps(group));
        for member in members.iter().filter(|member| self.hostile_id != Some(member.id)) {
            // A closed group removes no revoked member, and invites none again that is restored from before its invitation.
            let has_no_group = self.clients[member.id.0 as usize].group.is_none();
            if group.is_closed() && (self.network.revoked_ids.contains(&member.id) || has_no_group) {
                continue;
            }
            let client = &self.clients[member.id.0 as usize];
            let obstacle = client.group.as_ref().map(|group| group.find_obstacle());
            let expected = match member.role {
                _ if self.closing_round < Round::MAX && group.is_closed() => Some(Obstacle::Closed),
                Role::Writer => None,
                _ => Some(Obstacle::NotWriter),
            };
            let is_agreed = client.group.as_ref().is_some_and(|group| list_stamps(group) == stamps);
            let has_left = client.group.as_ref().is_some_and(|group| group.get_membership() == Membership::Left);
            let is_current = is_agreed && obstacle == Some(expected) && client.find_lapse().is_none();
            // A departure stays unanswered in a closed group, and a declined or withdrawn invitation in any.
            let is_unanswered =
                !client.accepted_stamps.contains(&stamps[&member.id]) || self.declined_ids.contains(&member.id);
            let is_excused = has_left && (group.is_closed() || is_unanswered);
            // A closed group does not repeat an invitation that has expired.
            let is_excused = is_excused || (group.is_closed() && obstacle == Some(Some(Obstacle::NotMember)));
            if (!is_current && !is_excused) || client.has_undelivered_text() {
                violations
                    .push((Promise::Progress, format!("{} ends with {obstacle:?}, is_agreed={is_agreed}", member.id)));
            }
        }
        for id in (self.profile.administrator_count..CLIENT_COUNT).map(ClientId) {
            let role = members.iter().find(|member| member.id == id).map_or(Role::Removed, |member| member.role);
            // Only a later command, or one that was not complete at its start, can override a completed one.
            let is_final = |command: &&Command| {
                let is_earlier = |other: &Command| {
                    other.role == command.role
                        || other
                            .completion
                            .as_ref()
                            .is_some_and(|(round, _)| round + CONCURRENCY_ROUNDS < command.round)
                };
                let is_kept =
                    command.completion.is_some() && !command.is_overridden && command.forgotten_round.is_none();
                is_kept && self.iter_commands(id).all(is_earlier)
            };
            if let Some(command) = self.iter_commands(id).find(is_final).filter(|command| command.role != role) {
                violations
                    .push((Promise::Command, format!("{id} is {role:?} after the command of round {}", command.round)));
            }
        }
    }

    /// Checks what `group recreate --yes` proposes on each honest member.
    fn check_succession(&self, violations: &mut Vec<Violation>) {
        for (id, earlier_ids) in &self.members_at_seizure {
            let client = &self.clients[id.0 as usize];
            let Some(group) = client.group.as_ref().filter(|group| group.get_membership() != Membership::Left) else {
                continue;
            };
            let candidates = group.list_successor_candidates(self.seizure_round);
            let proposed_ids = BTreeSet::from_iter(candidates.iter().filter(|it| !it.is_doubtful).map(|it| it.id));
            let is_restored =
                self.restore_rounds.iter().any(|(other, round)| other == id && *round >= self.seizure_round);
            let is_offered = |id: &ClientId| {
                candidates.iter().any(|it| it.id == *id)
                    || self.network.revoked_ids.contains(id)
                    || client.blocked_ids.contains(id)
            };
            let is_right = proposed_ids.is_subset(earlier_ids) && earlier_ids.iter().all(is_offered);
            if !is_restored && !is_right {
                violations
                    .push((Promise::Succession, format!("{id} proposes {proposed_ids:?} instead of {earlier_ids:?}")));
            }
        }
    }

    /// Records each broken promise. Returns the number of expected texts that were shown, and of those that were not.
    pub(super) fn check_promises(&mut self) -> [usize; 2] {
        let (mut violations, mut counts) = (Vec::new(), [0; 2]);
        for id in (0..CLIENT_COUNT).map(ClientId) {
            if !self.is_administrator(id) {
                self.check_secrecy(id, &mut violations);
            }
            // A seized administrator can change every role, and give each member another key.
            if self.seizure_round == Round::MAX && self.hostile_id != Some(id) {
                let [shown_count, lost_count] = self.check_delivery(id, &mut violations);
                counts = [counts[0] + shown_count, counts[1] + lost_count];
                self.check_order(id, &mut violations);
            }
        }
        self.check_write_access(&mut violations);
        if self.seizure_round < Round::MAX {
            self.check_succession(&mut violations);
        } else {
            self.check_final_state(&mut violations);
        }
        if !self.profile.has_faults {
            // A removal replaces a queued sync, whose key the removed client then never gets.
            let is_removal = |id, round: Round| {
                let mut removals = self.iter_commands(id).filter(|command| command.role == Role::Removed);
                removals.any(|command| command.round.abs_diff(round) <= MAX_SIGNING_ROUNDS)
            };
            let losses = self.record.losses.iter().filter(|(id, rounds)| !is_removal(*id, rounds.end));
            // A client that accepts an invitation which it had declined has missed the texts since.
            let losses = losses.filter(|(id, _)| !self.declined_ids.contains(id));
            let alarms = losses.map(|(id, rounds)| format!("{id} is told of a loss in {rounds:?}"));
            violations.extend(alarms.map(|alarm| (Promise::NoFalseAlarm, alarm)));
        }
        for (promise, description) in violations {
            self.record.check_promise(promise, false, || description);
        }
        counts
    }
}
