//! Saved cells reach the dropbox exactly once, although servers withhold shares or stop around the commit.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::sync::Arc;

use parking_lot::Mutex;
use qpost_admin::ParameterChanges;
use qpost_protocol::ServerId;
use qpost_server::{Observer, Phase};

use crate::cluster::{Cluster, ClusterOptions, ROUND};

/// Discards the payloads of the given steps.
struct StepEraser(&'static [&'static str]);

impl Observer for StepEraser {
    fn intercept_payload(&self, _: ServerId, step: &str, payload: &mut Vec<u8>) {
        if self.0.contains(&step) {
            payload.clear();
        }
    }
}

pub fn withhold_steps(cluster: &Cluster, servers: std::ops::Range<usize>, steps: &'static [&'static str]) {
    cluster.servers[servers].iter().for_each(|server| *server.interceptor.lock() = Some(Box::new(StepEraser(steps))));
}

/// Has client 0 save a message, and stops it, so that it cannot resend.
pub fn save_message_and_leave(cluster: &mut Cluster) {
    cluster.send_text(0, 1);
    cluster.wait_until_saved(1);
    cluster.stop_client(0);
}

#[test]
fn saved_cell_survives_a_fifth_that_withholds_it_and_further_departures() {
    let mut cluster = Cluster::start_network(1, 20, ParameterChanges::default());
    withhold_steps(&cluster, 0..4, &["forward", "input", "input_shares", "rows"]);
    save_message_and_leave(&mut cluster);
    cluster.crash_servers(4..7);
    cluster.assert_all_read(7);
}

#[test]
fn sender_that_returns_after_its_epoch_has_closed_gets_a_confirmation_and_resends_nothing() {
    let mut cluster = Cluster::start_network(5, 10, ParameterChanges { epoch_rounds: Some(10), ..Default::default() });
    save_message_and_leave(&mut cluster);
    cluster.run_rounds(40);
    cluster.start_client(0);
    cluster.run_rounds(4);
    let log = cluster.clients[0].1.lock();
    assert_eq!((log.delivered_count, log.resend_count), (1, 0));
}

#[test]
fn round_commits_although_a_fifth_announces_nothing_and_a_tenth_is_down() {
    let mut cluster = Cluster::start_network(4, 20, ParameterChanges::default());
    withhold_steps(&cluster, 0..4, &["ledger"]);
    save_message_and_leave(&mut cluster);
    cluster.crash_servers(4..6);
    cluster.assert_all_read(5);
}

#[test]
fn rows_arrive_after_every_server_has_crashed_between_the_commit_and_their_exchange() {
    let mut cluster = Cluster::start_network(2, 10, ParameterChanges::default());
    save_message_and_leave(&mut cluster);
    withhold_steps(&cluster, 0..10, &["rows"]);
    let log = cluster.servers[0].log.clone();
    log.lock().phase = None;
    cluster.simulation.run_until(ROUND, || log.lock().phase == Some(Phase::Publish)).unwrap();
    cluster.crash_servers(0..10);
    withhold_steps(&cluster, 0..10, &[]);
    (0..8).for_each(|server| cluster.restart_server(server));
    cluster.assert_all_read(6);
}

#[test]
fn no_round_commits_before_the_rows_of_the_previous_one_are_stored() {
    let mut cluster = Cluster::start_network(3, 10, ParameterChanges::default());
    save_message_and_leave(&mut cluster);
    withhold_steps(&cluster, 0..10, &["rows"]);
    let commit_count = cluster.servers[0].log.lock().commits.len();
    cluster.run_rounds(4);
    assert_eq!(cluster.servers[0].log.lock().commits.len(), commit_count + 1);
    withhold_steps(&cluster, 2..10, &[]);
    cluster.assert_all_read(6);
}

/// A receiver and a message.
type RowPayload = (ServerId, Vec<u8>);

/// Counts the shares of rows that a server sends.
#[derive(Clone, Default)]
struct RowCounter(Arc<Mutex<BTreeMap<RowPayload, usize>>>);

impl Observer for RowCounter {
    fn intercept_payload(&self, to: ServerId, step: &str, payload: &mut Vec<u8>) {
        if step == "rows" {
            *self.0.lock().entry((to, payload.clone())).or_default() += 1;
        }
    }
}

#[test]
fn shares_of_rows_are_not_sent_again_while_they_are_queued() {
    let options = ClusterOptions { client_count: 24, has_jitter: false, row_count: 0 };
    let mut cluster = Cluster::start_with_options(6, 10, ParameterChanges::default(), options);
    let counters = Vec::from_iter(cluster.servers.iter().map(|server| {
        let counter = RowCounter::default();
        *server.interceptor.lock() = Some(Box::new(counter.clone()));
        counter
    }));
    cluster.send_text(0, 1);
    let log = cluster.servers[0].log.clone();
    log.lock().phase = None;
    cluster.simulation.run_until(ROUND, || log.lock().phase == Some(Phase::Commit)).unwrap();
    for bits_per_second in [NonZeroU64::new(1_000_000), None] {
        cluster.servers.iter().for_each(|server| cluster.simulation.set_host_bandwidth(server.host, bits_per_second));
        cluster.run_rounds(1);
    }
    cluster.assert_all_read(6);
    let counts = Vec::from_iter(counters.iter().flat_map(|counter| Vec::from_iter(counter.0.lock().values().copied())));
    assert_eq!(counts.iter().max(), Some(&1));
}
