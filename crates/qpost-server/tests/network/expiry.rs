//! At most 6 hours between two commits count toward retention.

use qpost_admin::ParameterChanges;

use crate::cluster::{Cluster, ClusterOptions};

/// Exceeds the default retention of 30 days.
const STEP_MILLIS: i64 = 40 * 24 * 3600 * 1000;

/// Returns a network with a delivered message for client 1. Both clients are offline.
fn start_with_unread_message(seed: u64) -> Cluster {
    let mut cluster = Cluster::start_network(seed, 10, ParameterChanges::default());
    cluster.stop_client(1);
    cluster.send_text(0, 1);
    cluster.run_rounds(4);
    assert_eq!(cluster.clients[0].1.lock().delivered_count, 1);
    cluster.stop_client(0);
    cluster
}

fn step_all_clocks(cluster: &mut Cluster) {
    let hosts = Vec::from_iter(cluster.servers.iter().map(|server| server.host).chain([cluster.clients[1].0]));
    hosts.into_iter().for_each(|host| cluster.simulation.step_clock(host, STEP_MILLIS));
}

#[test]
fn clocks_that_are_all_ahead_by_more_than_retention_expire_no_mail() {
    let mut cluster = start_with_unread_message(1);
    step_all_clocks(&mut cluster);
    cluster.run_rounds(10);
    assert!(cluster.get_status(0).last_committed_round > Some(300_000));
    cluster.start_client(1);
    cluster.assert_all_read(10);
}

#[test]
fn outage_that_is_longer_than_retention_expires_no_mail() {
    let mut cluster = start_with_unread_message(2);
    cluster.crash_servers(0..10);
    step_all_clocks(&mut cluster);
    (0..10).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(10);
    cluster.start_client(1);
    cluster.assert_all_read(10);
}

#[test]
fn new_mail_is_read_after_all_disks_were_full_for_longer_than_retention() {
    let changes =
        ParameterChanges { storage_budget_bytes: Some(1 << 30), retention_rounds: Some(30), ..Default::default() };
    let options = ClusterOptions { client_count: 2, has_jitter: true, row_count: 260 };
    let mut cluster = Cluster::start_with_options(3, 10, changes, options);
    cluster.wait_until_serving(0, 4);
    let disks = Vec::from_iter(cluster.servers.iter().map(|server| cluster.simulation.get_disk(server.host)));
    disks.iter().for_each(|disk| disk.set_capacity(Some(disk.get_used_bytes())));
    cluster.run_rounds(34);
    disks.iter().for_each(|disk| disk.set_capacity(None));
    cluster.send_text(0, 1);
    cluster.assert_all_read(8);
}
