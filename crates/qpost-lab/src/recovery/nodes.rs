//! The programs of the simulated hosts, which report to the [`Checker`].

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use parking_lot::Mutex;
use qpost_client::{Client, ClientError, Event};
use qpost_runtime::Environment;
use qpost_server::lab::LedgerProbe;
use qpost_server::{Observer, ServerError, ServerOptions, ServerStatus, run_server};

use super::ROUND;
use super::checker::{Checker, ProcessRecord};
use super::outcome::Invariant;
use crate::simulate::set_log_time;

pub(super) type SharedChecker = Arc<Mutex<Checker>>;
/// The handle of a running client.
pub(super) type ClientSlot = Arc<Mutex<Option<Client>>>;

const TICKS_PER_ROUND: u32 = 100;
/// The tick at which the servers' statuses are sampled. They report at the middle of a round.
const SAMPLE_TICK: u32 = 55;
/// The age of its latest commit up to which a server counts as delivering.
const MAX_COMMIT_AGE_ROUNDS: f64 = 2.0;

struct ServerObserver {
    server: usize,
    checker: SharedChecker,
}

impl Observer for ServerObserver {
    fn observe_ledger(&self, ledger: &LedgerProbe) {
        let facts = ledger.build_facts();
        let code = facts.code;
        self.checker.lock().check_ledger(self.server, facts, |row| ledger.read_row(code, row));
    }

    fn observe_status(&self, status: &ServerStatus) {
        self.checker.lock().processes[self.server].status = Some(status.clone());
    }
}

pub(super) async fn run_observed_server(
    environment: Environment,
    server: usize,
    checker: SharedChecker,
) -> Result<(), Infallible> {
    let observer = Arc::new(ServerObserver { server, checker: checker.clone() });
    let options =
        ServerOptions { observer, bootstrap: checker.lock().disks[server].bootstrap.clone(), ..Default::default() };
    let result = run_server(environment, options, std::future::pending()).await;
    let (mut checker, description) = (checker.lock(), format!("server {server} exits with {result:?}"));
    checker.processes[server] = ProcessRecord::default();
    match result {
        Err(ServerError::Refused(_)) if checker.revoked_servers.contains(&server) => checker.write_trace(description),
        _ => checker.report_violation(Invariant::NoNodeFails, description),
    }
    Ok(())
}

pub(super) async fn run_observed_client(
    environment: Environment,
    (index, slot): (usize, ClientSlot),
    checker: SharedChecker,
) -> Result<(), ClientError> {
    let event_checker = checker.clone();
    let record_event = move |event| {
        let (id, state) = match event {
            Event::Read { text, .. } => return event_checker.lock().check_read_text(index, &text),
            Event::Delivered { id } => (id, "is delivered"),
            Event::Resend { id } => (id, "needs a resend"),
            _ => return,
        };
        event_checker.lock().write_trace(format_args!("message {id} of client {index} {state}"));
    };
    let client = Client::open(environment, Arc::new(record_event))?;
    *slot.lock() = Some(client.clone());
    tokio::select! {
        biased;
        result = client.run(std::future::pending()) => result,
        result = sample_client_status(&client, index, &checker) => result,
    }
}

async fn sample_client_status(client: &Client, index: usize, checker: &SharedChecker) -> Result<(), ClientError> {
    loop {
        tokio::time::sleep(ROUND).await;
        let Some(status) = client.get_status().await?.network else { continue };
        let mut checker = checker.lock();
        if let Some(threshold) = status.privacy_threshold {
            checker.check_client_threshold(index, threshold);
        }
        if let Some(epoch) = status.epoch {
            checker.check_client_epoch(index, epoch);
        }
        if checker.clients[index].problem != status.problem {
            checker.write_trace(format_args!("client {index} has the problem {:?}", status.problem));
            checker.clients[index].problem = status.problem;
        }
    }
}

/// Records which lineages deliver mail, and returns a description of each group of servers with the same state.
fn sample_servers(checker: &mut Checker) -> BTreeMap<String, Vec<usize>> {
    let (mut groups, mut delivering_counts) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, usize>::new());
    for (server, process) in checker.processes.iter_mut().enumerate() {
        let ProcessRecord { status: Some(status), facts: Some(facts), commit_time, delivery_time, .. } = process else {
            continue;
        };
        let state = if let Some(reason) = &status.waiting_reason {
            reason
        } else if !status.is_member {
            "not a member"
        } else if commit_time.is_none_or(|time| checker.time - time > MAX_COMMIT_AGE_ROUNDS) {
            "no recent commit"
        } else if status.missing_row_count > 0 {
            "rows are missing"
        } else {
            let count = delivering_counts.entry(facts.lineage).or_default();
            (*count, *delivery_time) = (*count + 1, Some(checker.time));
            if *count >= status.quorum {
                checker.lineages.entry(facts.lineage).or_default().delivery_time = Some(checker.time);
            }
            "delivering"
        };
        let (lineage, member_count, threshold) = (facts.lineage, facts.members.len(), facts.threshold);
        let description = format!("lineage {lineage:?}, {member_count} members, t = {threshold}: {state}");
        groups.entry(description).or_default().push(server);
    }
    groups
}

/// Advances the checker's time, and samples the servers once a round.
pub(super) async fn run_sampler(checker: SharedChecker) -> Result<(), Infallible> {
    let mut traced_groups = BTreeMap::new();
    for tick in 1.. {
        tokio::time::sleep(ROUND / TICKS_PER_ROUND).await;
        let mut checker = checker.lock();
        checker.time = f64::from(tick) / f64::from(TICKS_PER_ROUND);
        set_log_time(checker.time);
        if tick % TICKS_PER_ROUND != SAMPLE_TICK {
            continue;
        }
        let groups = sample_servers(&mut checker);
        for (description, servers) in groups.iter().filter(|&(key, servers)| traced_groups.get(key) != Some(servers)) {
            let facts = servers.iter().filter_map(|&server| checker.processes[server].facts.as_ref());
            let (height, row_count) = facts.map(|facts| (facts.height, facts.rows.end)).max().unwrap_or_default();
            checker
                .write_trace(format_args!("servers {servers:?} at height {height}, {row_count} rows, {description}"));
        }
        traced_groups = groups;
    }
    Ok(())
}
