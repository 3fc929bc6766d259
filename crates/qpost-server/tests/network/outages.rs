//! Restarts whose orders meet a network that commits rounds.

use qpost_admin::ParameterChanges;
use qpost_runtime::Disk;

use crate::cluster::Cluster;
use crate::restart::sign_restart;

/// Returns a network in which 2 of 10 servers have the rows, and a repair needs 3.
fn start_with_lost_rows(seed: u64) -> Cluster {
    let mut cluster = Cluster::start_network(seed, 10, ParameterChanges::default());
    cluster.run_rounds(2);
    cluster.crash_servers(0..8);
    for server in 0..8 {
        let disk = cluster.simulation.get_disk(cluster.servers[server].host);
        cluster.list_files(server, "dropbox/").iter().for_each(|name| disk.remove_file(name).unwrap());
        cluster.restart_server(server);
    }
    cluster.run_rounds(6);
    cluster
}

fn assert_delayed_restart_delivers(cluster: &mut Cluster) {
    cluster.send_text(0, 1);
    let (order, _) = sign_restart(cluster, None).unwrap();
    let surveyed_round = cluster.get_status(9).last_committed_round;
    cluster.run_rounds(5);
    assert!(cluster.get_status(9).last_committed_round > surveyed_round);
    cluster.submit_order(order).expect("the commits have voided the order");
    cluster.assert_all_read(20);
}

#[test]
fn restart_for_lost_rows_is_applied_although_rounds_commit() {
    assert_delayed_restart_delivers(&mut start_with_lost_rows(1));
}

#[test]
fn restart_for_lost_chain_keys_is_applied_although_rounds_commit() {
    let mut cluster = Cluster::start_network(2, 10, ParameterChanges::default());
    (0..4).for_each(|server| cluster.wipe_server(server));
    cluster.run_rounds(12);
    assert_delayed_restart_delivers(&mut cluster);
}

#[test]
fn restart_is_refused_and_its_keys_are_erased_once_the_rows_have_returned() {
    let mut cluster = Cluster::start_network(3, 10, ParameterChanges::default());
    cluster.run_rounds(2);
    cluster.crash_servers(0..10);
    for server in 3..10 {
        let disk = cluster.simulation.get_disk(cluster.servers[server].host);
        cluster.list_files(server, "dropbox/").iter().for_each(|name| disk.remove_file(name).unwrap());
    }
    (1..10).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(6);
    let count_restart_keys = |cluster: &Cluster| {
        let first_generation = format!("chain-keys/{:020}", 0);
        cluster.list_files(9, "chain-keys/").iter().filter(|name| !name.starts_with(&first_generation)).count()
    };
    let (order, plan) = sign_restart(&mut cluster, None).unwrap();
    cluster.run_rounds(3);
    assert_eq!((plan.discarded_rows.is_empty(), count_restart_keys(&cluster)), (false, 1));

    cluster.restart_server(0);
    cluster.run_rounds(10);
    assert_eq!((cluster.get_status(9).missing_row_count, count_restart_keys(&cluster)), (0, 0));
    cluster.submit_order(order).unwrap_err();
}
