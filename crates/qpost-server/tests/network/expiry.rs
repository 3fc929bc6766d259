//! Time in which no round commits does not count toward retention.

use qpost_admin::ParameterChanges;

use crate::cluster::{Cluster, ROUND};

const STEP_ROUNDS: u32 = 40;

/// Returns a network with a retention of 30 rounds, and a delivered message for client 1, which is offline.
fn start_with_unread_message(seed: u64) -> Cluster {
    let changes = ParameterChanges { retention_rounds: Some(30), ..Default::default() };
    let mut cluster = Cluster::start_network(seed, 10, changes);
    cluster.stop_client(1);
    cluster.send_text(0, 1);
    cluster.run_rounds(4);
    assert_eq!(cluster.clients[0].1.lock().delivered_count, 1);
    cluster.stop_client(0);
    cluster
}

#[test]
fn clocks_that_are_all_ahead_by_more_than_retention_expire_no_mail() {
    let mut cluster = start_with_unread_message(1);
    let step_millis = (STEP_ROUNDS * ROUND).as_millis() as i64;
    let hosts = Vec::from_iter(cluster.servers.iter().map(|server| server.host));
    hosts.iter().for_each(|&host| cluster.simulation.step_clock(host, step_millis));
    cluster.run_rounds(4);
    assert!(cluster.get_status(0).last_committed_round > Some(STEP_ROUNDS.into()));
    hosts.iter().for_each(|&host| cluster.simulation.step_clock(host, -step_millis));
    cluster.run_rounds(STEP_ROUNDS);
    cluster.start_client(1);
    cluster.assert_all_read(10);
}

#[test]
fn outage_that_is_longer_than_retention_expires_no_mail() {
    let mut cluster = start_with_unread_message(2);
    cluster.crash_servers(0..10);
    cluster.run_rounds(STEP_ROUNDS);
    (0..10).for_each(|server| cluster.restart_server(server));
    cluster.start_client(1);
    cluster.assert_all_read(10);
}
