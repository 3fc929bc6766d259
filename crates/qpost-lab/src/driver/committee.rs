//! Triggers the kills of entry committees.

use std::collections::{BTreeMap, BTreeSet};

use qpost_protocol::SubmissionId;
use qpost_protocol::parameters::CommitteeSizes;

use crate::record::Observation;
use crate::workload::{Action, Workload};

struct Kill {
    client: usize,
    count: usize,
    is_armed: bool,
    /// The last cells of the messages that the client has reported as saved since the event.
    saved_submissions: Vec<SubmissionId>,
}

/// The `committee_kill` events that have not taken effect, by event index.
pub(super) struct CommitteeKills {
    kills: BTreeMap<usize, Kill>,
    member_count: usize,
    acknowledgements: BTreeMap<SubmissionId, BTreeSet<usize>>,
}

impl CommitteeKills {
    pub fn from_workload(workload: &Workload) -> Self {
        let kills = workload.events.iter().enumerate().filter_map(|(index, event)| match event.action {
            Action::CommitteeKill { client, count } => {
                Some((index, Kill { client, count, is_armed: false, saved_submissions: Vec::new() }))
            }
            _ => None,
        });
        let member_count = CommitteeSizes::from_holder_count(workload.header.servers).member_count;
        Self { kills: kills.collect(), member_count, acknowledgements: BTreeMap::new() }
    }

    pub fn list_clients(&self) -> impl Iterator<Item = usize> {
        self.kills.values().map(|kill| kill.client)
    }

    pub fn arm_kill(&mut self, index: usize) {
        self.kills.entry(index).and_modify(|kill| kill.is_armed = true);
    }

    pub fn is_armed(&self) -> bool {
        self.kills.values().any(|kill| kill.is_armed)
    }

    pub fn add_observation(&mut self, observation: &Observation) {
        match observation {
            Observation::Acknowledged { server, submission } => {
                self.acknowledgements.entry(*submission).or_default().insert(*server);
            }
            Observation::Saved { submissions, .. } => {
                for kill in self.kills.values_mut().filter(|kill| kill.is_armed) {
                    kill.saved_submissions.extend(submissions.last().filter(|id| id.client.0 as usize == kill.client));
                }
            }
            _ => {}
        }
    }

    /// Removes the kills whose condition holds, and returns their actions with their event indices.
    pub fn take_due_actions(&mut self) -> Vec<(usize, Action)> {
        let mut actions = Vec::new();
        self.kills.retain(|&index, kill| {
            let mut committees = kill.saved_submissions.iter().filter_map(|id| self.acknowledgements.get(id));
            let Some(members) = committees.find(|members| members.len() >= self.member_count) else { return true };
            actions.push((index, Action::ClientOffline { client: kill.client }));
            let victims = members.iter().take(kill.count);
            actions.extend(victims.map(|&server| (index, Action::ServerKill { server, phase: None })));
            false
        });
        actions
    }
}
