//! Derives the history from a record.

use std::collections::{BTreeMap, BTreeSet};

use qpost_protocol::parameters::{FETCH_CELLS, SEND_CELLS};
use qpost_protocol::{Round, SubmissionId, SubmissionSet};

use super::{Commit, Observation, Record};
use crate::check::Presence;
use crate::history::{Entry, Header, History, Outcome};
use crate::workload::{self, Action, Event};

type Commits<'a> = BTreeMap<Round, Vec<(u64, &'a Commit)>>;

/// Returns the submissions of a commit from the first of its reports that has them.
fn find_submissions<'a>(reports: &[(u64, &'a Commit)]) -> &'a SubmissionSet {
    let (_, commit) = reports.iter().find(|(_, commit)| !commit.delivered.is_empty()).unwrap_or(&reports[0]);
    &commit.delivered
}

/// Sets `receipts_read` in each traffic entry of `entries`, which are in time order.
fn count_receipts(entries: &mut [(u64, Entry)]) {
    let (mut pairs, mut receipts) = (BTreeMap::new(), BTreeSet::new());
    for (_, entry) in entries.iter() {
        match *entry {
            Entry::Queued { id, from, to, .. } => _ = pairs.insert(id, (from, to)),
            Entry::Confirmed { round, id } => receipts.extend(pairs.get(&id).map(|&(from, to)| (round, from, to))),
            _ => {}
        }
    }
    for (_, entry) in entries {
        if let &mut Entry::Traffic { round, client, ref mut receipts_read, .. } = entry {
            *receipts_read = receipts.range((round, client, 0)..=(round, client, usize::MAX)).count() as u16;
        }
    }
}

impl Record {
    /// Derives the history. Entries are ordered by the Unix time of their observation.
    pub fn assemble_history(&self) -> History {
        let commits = self.group_commits();
        let mut entries: Vec<(u64, Entry)> = Vec::new();
        for (unix_millis, observation) in &self.observations {
            entries.extend(self.convert_observation(*unix_millis, observation).map(|entry| (*unix_millis, entry)));
        }
        entries.sort_by_key(|&(unix_millis, _)| unix_millis);

        let events = Vec::from_iter(entries.iter().filter_map(|(_, entry)| match entry {
            Entry::Applied(event) => Some(event.clone()),
            _ => None,
        }));
        count_receipts(&mut entries);
        let presence = Presence::from_events(events.iter());
        let has_restore = events.iter().any(|event| matches!(event.action, Action::ClientRestore { .. }));
        entries.retain(|(_, entry)| match *entry {
            Entry::Confirmed { .. } | Entry::Missed { .. } => has_restore,
            Entry::Traffic { round, client, .. } => {
                round <= self.round_count && presence.is_online_throughout(client, round)
            }
            _ => true,
        });
        entries.extend(self.list_deliveries(&commits));
        entries.extend(self.list_conflicts(&commits));
        entries.extend(self.list_rounds(&commits, &events));
        entries.sort_by_key(|&(unix_millis, _)| unix_millis);

        let workload::Header { servers, clients, retention_rounds, .. } = self.header;
        let header = Header {
            servers,
            clients,
            send_cells: SEND_CELLS,
            fetch_cells: FETCH_CELLS,
            retention_rounds,
            round_millis: self.timeline.round_millis.try_into().ok(),
            mailbox_counts: self.header.mailbox_counts.clone(),
        };
        History { header, entries: entries.into_iter().map(|(_, entry)| entry).collect() }
    }

    fn get_period(&self, unix_millis: u64) -> u64 {
        self.timeline.to_workload_time(unix_millis) as u64
    }

    fn convert_observation(&self, unix_millis: u64, observation: &Observation) -> Option<Entry> {
        let round = self.get_period(unix_millis);
        Some(match *observation {
            Observation::Applied(ref event) => Entry::Applied(event.clone()),
            Observation::Failure { ref cause } => Entry::Failure { round, cause: cause.clone() },
            Observation::KilledAtPhase { server, phase } => {
                let time = self.timeline.to_workload_time(unix_millis);
                Entry::Applied(Event::from_time(time, Action::ServerKill { server, phase: Some(phase) }))
            }
            Observation::Queued { id, from, to, bytes, ref sha256 } => {
                Entry::Queued { round, id, from, to, bytes, sha256: sha256.clone() }
            }
            Observation::Resend { id } => Entry::Resend { round, id },
            Observation::Confirmed { id } => Entry::Confirmed { round, id },
            Observation::Withdrawn { id, may_arrive } => Entry::Withdrawn { round, id, may_arrive },
            Observation::Missed { client } => Entry::Missed { round, client },
            Observation::Saved { id, .. } => Entry::Saved { round, id },
            Observation::Read { from, to, ref sha256 } => Entry::Read { round, from, to, sha256: sha256.clone() },
            Observation::FileQueued { id, from, to, bytes, ref sha256 } => {
                Entry::FileQueued { round, id, from, to, bytes, sha256: sha256.clone() }
            }
            Observation::Group(ref event) => Entry::Group { round, event: event.clone() },
            Observation::FileDelivered { id } => Entry::FileDelivered { round, id },
            Observation::FileRead { id, from, to, ref sha256 } => {
                Entry::FileRead { round, id, from, to, sha256: sha256.clone() }
            }
            Observation::Traffic { round, client, cells_sent, polls_sent, bytes } => Entry::Traffic {
                round: self.timeline.to_workload_round(round)?,
                client,
                cells_sent,
                polls_sent,
                bytes_sent: bytes.sent,
                bytes_received: bytes.received,
                receipts_read: 0,
            },
            _ => return None,
        })
    }

    /// A message is delivered at the first time at which each of its cells is in a committed submission.
    fn list_deliveries(&self, commits: &Commits) -> Vec<(u64, Entry)> {
        let submissions =
            BTreeMap::from_iter(commits.iter().map(|(round, reports)| (*round, find_submissions(reports))));
        let find_commit_time = |submission: SubmissionId| {
            // A client with a fast clock may submit one round early.
            let mut later_commits = submissions.range(submission.round.saturating_sub(2)..);
            later_commits.find(|(_, delivered)| delivered.contains(submission)).map(|(round, _)| commits[round][0].0)
        };
        let mut cell_times: BTreeMap<(u64, usize), BTreeMap<usize, u64>> = BTreeMap::new();
        for (_, observation) in &self.observations {
            let Observation::Saved { id, submissions } = observation else { continue };
            let times = cell_times.entry((*id, submissions.len())).or_default();
            for (cell, &submission) in submissions.iter().enumerate() {
                let Some(unix_millis) = find_commit_time(submission) else { continue };
                let earliest = times.entry(cell).or_insert(unix_millis);
                *earliest = unix_millis.min(*earliest);
            }
        }
        let complete = cell_times.into_iter().filter(|((_, cell_count), times)| times.len() == *cell_count);
        let last_times = complete.filter_map(|((id, _), times)| Some((id, times.into_values().max()?)));
        last_times.map(|(id, time)| (time, Entry::Delivered { round: self.get_period(time), id })).collect()
    }

    /// Finds servers that disagree on a commit, and submissions that the ledger committed twice.
    fn list_conflicts(&self, commits: &Commits) -> Vec<(u64, Entry)> {
        let mut conflicts = Vec::new();
        let mut committed = SubmissionSet::default();
        for (round, reports) in commits {
            let (unix_millis, first) = reports[0];
            if let Some((time, other)) = reports.iter().find(|(_, other)| other.digest != first.digest) {
                let (left, right) = (first.server, other.server);
                conflicts.push((*time, format!("servers {left} and {right} disagree on ledger round {round}")));
            }
            let repeated_count =
                find_submissions(reports).iter().filter(|&submission| !committed.insert(submission)).count();
            if repeated_count > 0 {
                conflicts.push((unix_millis, format!("ledger round {round} repeats {repeated_count} submissions")));
            }
        }
        conflicts
            .into_iter()
            .map(|(time, cause)| (time, Entry::Failure { round: self.get_period(time), cause }))
            .collect()
    }

    fn list_rounds(&self, commits: &Commits, events: &[Event]) -> Vec<(u64, Entry)> {
        let mut abort_counts: BTreeMap<Round, BTreeMap<usize, u32>> = BTreeMap::new();
        for (_, observation) in &self.observations {
            if let Observation::Aborted { server, round, .. } = *observation {
                *abort_counts.entry(round).or_default().entry(server).or_default() += 1;
            }
        }
        let mut running: BTreeSet<usize> = (0..self.header.servers).collect();
        let mut events = events.iter().peekable();
        let mut entries = Vec::new();
        for round in 0..self.round_count {
            while let Some(event) = events.next_if(|event| event.round <= round) {
                match event.action {
                    Action::ServerKill { server, .. }
                    | Action::ServerStop { server }
                    | Action::ServerPause { server } => running.remove(&server),
                    Action::ServerRestart { server, .. }
                    | Action::ServerResume { server }
                    | Action::ServerJoin { server } => running.insert(server),
                    _ => continue,
                };
            }
            let ledger_round = self.timeline.first_round + round;
            let (unix_millis, outcome, attempts, live_servers) =
                match commits.get(&ledger_round).map(|reports| reports[0]) {
                    Some((unix_millis, commit)) => {
                        (unix_millis, Outcome::Committed, commit.attempt_count, commit.live_count)
                    }
                    None => {
                        let attempts =
                            abort_counts.get(&ledger_round).and_then(|counts| counts.values().copied().max());
                        let end = self.timeline.to_unix_millis(round as f64 + 2.0);
                        (end, Outcome::Aborted, attempts.unwrap_or(1), running.len())
                    }
                };
            entries.push((unix_millis, Entry::Round { round, outcome, attempts, live_servers }));
        }
        entries
    }
}

#[cfg(test)]
mod tests {
    use qpost_protocol::ClientId;

    use super::*;
    use crate::record::{Shard, Timeline};

    fn build_submission(round: Round) -> SubmissionId {
        SubmissionId { round, client: ClientId(0) }
    }

    fn build_commit(server: usize, round: Round, submission_round: Round) -> Observation {
        let delivered = [build_submission(submission_round)].into_iter().collect();
        Observation::Committed(Commit {
            server,
            round,
            attempt_count: 1,
            live_count: 10,
            threshold: 2,
            digest: Commit::compute_digest(&delivered),
            delivered,
        })
    }

    /// Workload round r is the network's round r + 2, and starts at 1000 * (r + 2) ms.
    fn build_record(observations: Vec<(u64, Observation)>) -> Record {
        let header = workload::Header::from_sizes("", 10, 2, 3);
        let timeline = Timeline { genesis_unix_millis: 0, round_millis: 1000, first_round: 2 };
        Record { round_count: 3, observations, ..Record::new(header, timeline, Shard::WHOLE) }
    }

    #[test]
    fn message_is_delivered_in_the_period_of_its_last_commit() {
        let saved = Observation::Saved { id: 7, submissions: vec![build_submission(2), build_submission(3)] };
        let commits = [(3200, build_commit(1, 2, 2)), (5200, build_commit(1, 4, 3)), (9000, build_commit(1, 4, 3))];
        let record = build_record([(3700, saved)].into_iter().chain(commits).collect());
        let build_round = |round, outcome| Entry::Round { round, outcome, attempts: 1, live_servers: 10 };
        let expected = [
            build_round(0, Outcome::Committed),
            Entry::Saved { round: 1, id: 7 },
            build_round(1, Outcome::Aborted),
            Entry::Delivered { round: 3, id: 7 },
            build_round(2, Outcome::Committed),
        ];
        assert_eq!(record.assemble_history().entries, expected);
    }

    #[test]
    fn conflicting_or_repeated_commit_is_a_failure() {
        for second in [build_commit(1, 2, 1), build_commit(0, 3, 2)] {
            let history = build_record(vec![(3200, build_commit(0, 2, 2)), (4200, second)]).assemble_history();
            assert_eq!(history.entries.iter().filter(|entry| matches!(entry, Entry::Failure { .. })).count(), 1);
        }
    }
}
