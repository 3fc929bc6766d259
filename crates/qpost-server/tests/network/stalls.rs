//! Rounds resume after a stall, and deliver every submission that was saved during it.

use qpost_admin::ParameterChanges;

use crate::cluster::{Cluster, ClusterOptions, ROUND};

/// Returns a network of 7 members of which 6 run, so that the ledger decides but no round commits. Only client 0 is online.
fn start_stalled_network(seed: u64, client_count: usize, changes: ParameterChanges) -> Cluster {
    let options = ClusterOptions { client_count, has_jitter: false, row_count: 0 };
    let mut cluster = Cluster::start_with_options(seed, 10, changes, options);
    (1..client_count).for_each(|client| cluster.stop_client(client));
    cluster.crash_servers(7..10);
    cluster.wait_for_status(0, 10, |status| status.member_count == 7);
    cluster.crash_servers(6..7);
    cluster
}

/// Has `client` save one text for client 0 and two dummies, and stops it.
fn save_backlog(cluster: &mut Cluster, client: usize) {
    cluster.start_client(client);
    cluster.send_text(client, 0);
    let log = cluster.clients[client].1.clone();
    cluster.simulation.run_until(10 * ROUND, || log.lock().saved_count > 0).unwrap();
    cluster.run_rounds(2);
    cluster.stop_client(client);
}

/// Fails unless client 0 reads `expected_count` distinct texts within `round_count`. Their senders differ, so any order is valid.
#[track_caller]
fn assert_read_count(cluster: &mut Cluster, expected_count: usize, round_count: u32) {
    let log = cluster.clients[0].1.clone();
    _ = cluster.simulation.run_until(round_count * ROUND, || log.lock().read_texts.len() >= expected_count);
    let mut texts = log.lock().read_texts.clone();
    texts.sort_by_key(|text| (text.len(), text.clone()));
    assert_eq!(texts, Vec::from_iter((0..expected_count).map(|index| format!("text {index}"))));
}

#[test]
fn backlog_of_many_epochs_is_delivered() {
    let mut cluster = start_stalled_network(1, 21, ParameterChanges { epoch_rounds: Some(3), ..Default::default() });
    (1..21).for_each(|client| save_backlog(&mut cluster, client));
    (6..10).for_each(|server| cluster.restart_server(server));
    assert_read_count(&mut cluster, 20, 40);
}
