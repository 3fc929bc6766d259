//! Saved cells reach the dropbox exactly once, although servers withhold shares or stop around the commit.

use qpost_admin::ParameterChanges;
use qpost_protocol::ServerId;
use qpost_server::{Observer, Phase};

use crate::cluster::{Cluster, ROUND};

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
