//! Replays a workload on a cluster of real or simulated nodes: warm-up, events, drain.

mod cluster;
mod committee;
mod events;
mod resume;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};

pub(crate) use self::cluster::{BOOTSTRAP_SERVER_COUNT, Cluster, OrderSigner};
use self::committee::CommitteeKills;
pub(crate) use self::resume::RecordStorage;
use crate::check::is_drained;
use crate::history::GroupEvent;
use crate::record::{Observation, Record, RecordWriter, Shard, Timeline};
use crate::workload::{Action, DiskState, Event, Workload};

/// The age of a stale disk at the kill.
const STALE_DISK_ROUNDS: f64 = 3.0;
const FLUSH_INTERVAL_MILLIS: u64 = 1000;
/// The longest delay from the last acknowledgement to a committee kill.
const TRIGGER_INTERVAL_MILLIS: u64 = 10;
const MAX_WARMUP_ROUNDS: u64 = 20;
/// The fraction of a round at which the warm-up is evaluated: after commits and submissions.
const WARMUP_CHECK_OFFSET: f64 = 0.92;
/// The fraction of a round at which the drain is evaluated: after the mid-round samples.
const DRAIN_CHECK_OFFSET: f64 = 0.58;

pub(crate) struct DriverOptions {
    /// The timeline without a warm-up.
    pub genesis_timeline: Timeline,
    pub shard: Shard,
    /// The length of the warm-up, or `None` to end it once every node is ready.
    pub warmup_rounds: Option<u64>,
    /// The clients that do not run in the warm-up.
    pub cold_clients: BTreeSet<usize>,
    /// Where to write the record as it grows.
    pub storage: Option<RecordStorage>,
    pub min_drain_rounds: u64,
    pub max_drain_rounds: u64,
    pub show_progress: fn(&str),
}

enum Step {
    /// Applies the event with this index.
    Apply(usize),
    /// Takes the copy for the restart event with index `copy`.
    CopyDisk {
        server: usize,
        copy: usize,
    },
    ShowProgress,
}

struct Driver<'a, F> {
    cluster: &'a mut F,
    workload: &'a Workload,
    options: &'a DriverOptions,
    record: Record,
    /// The record's file, and the number of observations that it has.
    writer: Option<(RecordWriter, usize)>,
    running_servers: BTreeSet<usize>,
    paused_servers: BTreeSet<usize>,
    offline_clients: BTreeSet<usize>,
    next_message_id: u64,
    group_members: BTreeMap<usize, Vec<usize>>,
    has_new_servers: bool,
    committee_kills: CommitteeKills,
}

/// Runs `workload` on `cluster`, and returns what the cluster's nodes observed.
pub(crate) fn replay_workload(
    cluster: &mut impl Cluster,
    workload: &Workload,
    options: &DriverOptions,
) -> Result<Record> {
    let mut driver = Driver {
        cluster,
        workload,
        options,
        record: Record::new(workload.header.clone(), options.genesis_timeline, options.shard),
        writer: None,
        running_servers: options.shard.servers.iter_nodes(workload.header.servers).collect(),
        paused_servers: BTreeSet::new(),
        offline_clients: BTreeSet::new(),
        next_message_id: 0,
        group_members: BTreeMap::new(),
        has_new_servers: false,
        committee_kills: CommitteeKills::from_workload(workload),
    };
    let mut steps = schedule_steps(workload, options.shard);
    if options.storage.as_ref().is_some_and(RecordStorage::is_distributed) {
        driver.record.timeline.first_round = options.warmup_rounds.unwrap_or(0);
        driver.resume_run(&mut steps)?;
    } else {
        // The record of a failed warm-up shows why it failed.
        driver.record.timeline.first_round = driver.wait_for_warmup().inspect_err(|_| _ = driver.open_record())?;
        (0..workload.header.servers).try_for_each(|server| driver.send_fault_plan(server, 0))?;
    }
    driver.open_record()?;
    for (time, step) in steps {
        driver.run_until(time)?;
        match step {
            Step::Apply(index) => driver.apply_event(index, &workload.events[index])?,
            Step::CopyDisk { server, copy } => driver.cluster.copy_disk(server, copy)?,
            Step::ShowProgress => driver.finish_round(time as u64),
        }
    }
    driver.wait_for_drain()?;
    driver.report_unapplied_events();
    driver.flush_record()?;
    Ok(driver.record)
}

fn schedule_steps(workload: &Workload, shard: Shard) -> Vec<(f64, Step)> {
    let mut steps = Vec::new();
    let (mut join_times, mut kill_times) = (BTreeMap::new(), BTreeMap::new());
    for (index, event) in workload.events.iter().enumerate() {
        let time = event.get_time();
        match event.action {
            Action::ServerJoin { server } => _ = join_times.insert(server, time),
            Action::ServerKill { server, .. } => _ = kill_times.entry(server).or_insert(time),
            Action::ServerRestart { server, disk } => {
                let kill_time = kill_times.remove(&server).unwrap_or(time);
                if disk == DiskState::Stale && shard.servers.contains_node(server) {
                    let copy_time =
                        (kill_time - STALE_DISK_ROUNDS).max(join_times.get(&server).copied().unwrap_or(0.0));
                    steps.push((copy_time, Step::CopyDisk { server, copy: index }));
                }
            }
            _ => {}
        }
        steps.push((time, Step::Apply(index)));
    }
    steps.extend((0..workload.header.rounds).map(|round| (round as f64 + DRAIN_CHECK_OFFSET, Step::ShowProgress)));
    steps.sort_by(|left, right| left.0.total_cmp(&right.0));
    steps
}

impl<F: Cluster> Driver<'_, F> {
    /// Runs until `time`, and flushes the record every `FLUSH_INTERVAL_MILLIS`.
    fn run_until(&mut self, time: f64) -> Result<()> {
        let end_unix_millis = self.record.timeline.to_unix_millis(time);
        loop {
            let interval_millis =
                if self.committee_kills.is_armed() { TRIGGER_INTERVAL_MILLIS } else { FLUSH_INTERVAL_MILLIS };
            let unix_millis = end_unix_millis.min(self.cluster.get_unix_millis() + interval_millis);
            self.collect_observations(unix_millis)?;
            if unix_millis == end_unix_millis {
                return Ok(());
            }
        }
    }

    fn collect_observations(&mut self, unix_millis: u64) -> Result<()> {
        if unix_millis > self.cluster.get_unix_millis() {
            self.flush_record()?;
        }
        let observations = self.cluster.run_until(unix_millis)?;
        for (_, observation) in &observations {
            match observation {
                Observation::KilledAtPhase { server, .. } => _ = self.running_servers.remove(server),
                Observation::Failure { cause } => (self.options.show_progress)(cause),
                _ => self.committee_kills.add_observation(observation),
            }
        }
        self.record.observations.extend(observations);
        let time = self.record.timeline.to_workload_time(self.cluster.get_unix_millis());
        for (index, action) in self.committee_kills.take_due_actions() {
            self.apply_event(index, &Event::from_time(time, action))?;
        }
        Ok(())
    }

    /// Returns the first round before which every server has applied a commit, and the ledger has
    /// committed a submission of every client.
    fn wait_for_warmup(&mut self) -> Result<u64> {
        let current_round = self.record.timeline.to_workload_time(self.cluster.get_unix_millis()) as u64;
        let round_limit = self.options.warmup_rounds.unwrap_or(current_round + MAX_WARMUP_ROUNDS);
        let mut state = format!("the nodes started only in round {current_round}");
        let mut committed_rounds = BTreeSet::new();
        let mut clients = &BTreeSet::from_iter(0..self.workload.header.clients) - &self.options.cold_clients;
        for round in current_round..round_limit {
            self.run_until(round as f64 + WARMUP_CHECK_OFFSET)?;
            let mut servers = self.running_servers.clone();
            let mut last_abort = String::new();
            for (_, observation) in &self.record.observations {
                match observation {
                    Observation::Committed(commit) => {
                        servers.remove(&commit.server);
                        if committed_rounds.insert(commit.round) {
                            commit.delivered.iter().for_each(|id| _ = clients.remove(&(id.client.0 as usize)));
                        }
                    }
                    Observation::Aborted { phase, reason, .. } => {
                        last_abort = format!("; last abort: {phase:?}: {reason}")
                    }
                    Observation::Failure { cause } => bail!("the warm-up failed: {cause}"),
                    _ => {}
                }
            }
            let (server_count, client_count) = (servers.len(), clients.len());
            state = format!(
                "{server_count} servers lack a commit, {client_count} clients lack a committed submission{last_abort}"
            );
            (self.options.show_progress)(&format!("warm-up round {round}: {state}"));
            if server_count + client_count == 0 && self.options.warmup_rounds.is_none_or(|count| count == round + 1) {
                return Ok(round + 1);
            }
        }
        bail!("the network is not ready after {round_limit} warm-up rounds: {state}")
    }

    /// Runs until every message is accounted for. A round's outcome is final one period after its
    /// deadline, so the history ends two periods before the run does.
    fn wait_for_drain(&mut self) -> Result<()> {
        let DriverOptions { min_drain_rounds, max_drain_rounds, .. } = *self.options;
        let rounds = self.workload.header.rounds;
        self.run_until(rounds as f64 + DRAIN_CHECK_OFFSET)?;
        self.finish_round(rounds);
        for drain_rounds in 0..=max_drain_rounds {
            self.run_until((rounds + drain_rounds + 1) as f64 + DRAIN_CHECK_OFFSET)?;
            self.finish_round(rounds + drain_rounds + 1);
            if drain_rounds >= min_drain_rounds
                && self.options.shard == Shard::WHOLE
                && is_drained(&self.record.assemble_history(), self.next_message_id)
            {
                break;
            }
        }
        Ok(())
    }

    /// A send that no client queued is a failure, which the history would otherwise not show. A kill
    /// at a phase that never came breaks no promise, but weakens the test.
    fn report_unapplied_events(&mut self) {
        let (mut send_count, mut kill_count) = (0_usize, 0_usize);
        for event in &self.workload.events {
            match event.action {
                Action::Send { from, .. }
                | Action::SendFile { from, .. }
                | Action::SendGroup { from, .. }
                | Action::Announce { from, .. }
                    if self.options.shard.clients.contains_node(from) =>
                {
                    send_count += 1
                }
                Action::ServerKill { server, phase: Some(_) } if self.options.shard.servers.contains_node(server) => {
                    kill_count += 1
                }
                _ => {}
            }
        }
        for (_, observation) in &self.record.observations {
            match observation {
                Observation::Queued { .. }
                | Observation::Group(GroupEvent::Queued { .. } | GroupEvent::Refused { .. }) => {
                    send_count = send_count.saturating_sub(1)
                }
                Observation::KilledAtPhase { .. } => kill_count = kill_count.saturating_sub(1),
                _ => {}
            }
        }
        if kill_count > 0 {
            (self.options.show_progress)(&format!(
                "warning: {kill_count} servers never entered the phase of their kill"
            ));
        }
        for client in self.committee_kills.list_clients() {
            let cause = format!("no whole committee acknowledged a message of client {client}, so none was killed");
            self.record.observations.push((self.cluster.get_unix_millis(), Observation::Failure { cause }));
        }
        if send_count > 0 {
            let cause = format!("clients did not queue {send_count} messages of the workload");
            self.record.observations.push((self.cluster.get_unix_millis(), Observation::Failure { cause }));
        }
    }

    /// Records that the outcomes before the previous round are final.
    fn finish_round(&mut self, round: u64) {
        self.record.round_count = round.saturating_sub(1);
        self.record
            .observations
            .push((self.cluster.get_unix_millis(), Observation::RoundCount(self.record.round_count)));
        self.show_progress(round);
    }

    fn show_progress(&self, round: u64) {
        let (mut queued, mut saved, mut read, mut last_commit) = (0, BTreeSet::new(), 0, None);
        let timeline = self.record.timeline;
        for (unix_millis, observation) in &self.record.observations {
            match observation {
                Observation::Queued { .. } => queued += 1,
                Observation::Saved { id, .. } => _ = saved.insert(id),
                Observation::Read { .. } => read += 1,
                Observation::Committed(commit)
                    if last_commit.is_none_or(|(last_round, _)| last_round < commit.round) =>
                {
                    last_commit = Some((commit.round, *unix_millis));
                }
                _ => {}
            }
        }
        let commit = last_commit.map_or_else(String::new, |(round, unix_millis)| {
            let deadline = self.options.genesis_timeline.to_unix_millis(round as f64 + 1.0);
            let seconds = unix_millis.saturating_sub(deadline) as f64 / 1000.0;
            format!(", last commit: round {} after {seconds:.2} s", round as i64 - timeline.first_round as i64)
        });
        let (rounds, server_count, saved) = (self.workload.header.rounds, self.running_servers.len(), saved.len());
        let stage = if round < rounds { format!("of {rounds}") } else { "(drain)".to_owned() };
        (self.options.show_progress)(&format!(
            "round {round} {stage}: {server_count} servers, {queued} queued, {saved} saved, {read} read{commit}"
        ));
    }
}
