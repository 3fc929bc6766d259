//! Saved mail is decrypted and shown in order after outages, cancellations and restarts.

use qpost_admin::ParameterChanges;
use qpost_protocol::ClientId;
use qpost_simulation::HostId;

use crate::cluster::{Cluster, ClusterOptions, ROUND};
use crate::publication::withhold_steps;

#[test]
fn saved_message_is_read_without_its_sender_after_fifty_refused_rounds() {
    let mut cluster = Cluster::start_network(1, 10, ParameterChanges::default());
    cluster.send_text(1, 0);
    cluster.assert_all_read(6);
    cluster.crash_servers(7..10);
    cluster.send_text(0, 1);
    cluster.wait_until_saved(1);
    cluster.crash_servers(4..7);
    (7..9).for_each(|server| cluster.restart_server(server));
    cluster.send_text(0, 1);
    cluster.run_rounds(50);
    cluster.restart_server(9);
    let log = cluster.clients[0].1.clone();
    let server_log = cluster.servers[0].log.clone();
    let mut commit_count_at_save = None;
    let is_second_message_committed = || {
        let commit_count = server_log.lock().commits.len();
        log.lock().saved_count == 2 && commit_count > *commit_count_at_save.get_or_insert(commit_count)
    };
    cluster.simulation.run_until(8 * ROUND, is_second_message_committed).unwrap();
    cluster.run_rounds(2);
    assert_eq!(log.lock().delivered_count, 0, "a message was reported as delivered before its predecessor");
    (4..7).for_each(|server| cluster.restart_server(server));
    cluster.simulation.run_until(12 * ROUND, || log.lock().delivered_count == 2).unwrap();
    cluster.stop_client(0);
    cluster.assert_all_read(6);
}

/// Client 0 reaches only its committee, and its copy, client 3, only the other servers.
fn start_disjoint_copies() -> (Cluster, Vec<HostId>) {
    let options = ClusterOptions { client_count: 3, has_jitter: false, row_count: 0 };
    let mut cluster = Cluster::start_with_options(1, 30, ParameterChanges::default(), options);
    cluster.run_rounds(4);
    cluster.servers.iter().for_each(|server| server.log.lock().submitters = Default::default());
    cluster.run_rounds(1);
    let [committee, others] = [true, false].map(|is_member| {
        let servers =
            cluster.servers.iter().filter(|server| server.log.lock().submitters.contains(ClientId(0)) == is_member);
        Vec::from_iter(servers.map(|server| server.host))
    });
    let (original, copy) = (cluster.clients[0].0, cluster.simulation.add_host("copy"));
    cluster.simulation.restart_host_with_disk(copy, cluster.simulation.get_disk(original).copy_contents());
    cluster.simulation.partition_hosts(&[original], &others);
    cluster.simulation.partition_hosts(&[copy], &committee);
    cluster.install_client(copy);
    cluster.run_rounds(6);
    (cluster, committee)
}

#[test]
fn copy_whose_cell_is_dropped_shows_no_delivery_although_no_gateway_sees_both() {
    let (mut cluster, committee) = start_disjoint_copies();
    for index in (0..cluster.servers.len()).filter(|&index| committee.contains(&cluster.servers[index].host)) {
        withhold_steps(&cluster, index..index + 1, &["forward"]);
    }
    // The notices of the earlier rounds no longer hold mail.
    cluster.run_rounds(12);
    cluster.send_text(0, 1);
    cluster.wait_until_saved(1);
    cluster.run_rounds(5);
    let delivered_count = cluster.clients[0].1.lock().delivered_count;
    assert_eq!(delivered_count, 0, "the other copy's cell was taken for the message");
    assert!(cluster.clients[0].1.lock().resend_count > 0);
}

#[test]
fn copies_that_reach_disjoint_servers_show_only_their_own_deliveries() {
    let mut cluster = start_disjoint_copies().0;
    for _ in 0..3 {
        cluster.send_text(0, 1);
        cluster.send_text(3, 2);
        cluster.run_rounds(1);
    }
    cluster.run_rounds(4);
    assert!(cluster.servers.iter().all(|server| server.log.lock().submitters.contains(ClientId(0))));
    // Each copy then runs alone, and sends what it has not taken for delivered.
    cluster.simulation.heal_partitions();
    cluster.stop_client(3);
    cluster.run_rounds(12);
    cluster.stop_client(0);
    cluster.start_client(3);
    cluster.assert_all_read(12);
}

#[test]
fn cancellation_reports_that_a_message_whose_cell_has_left_may_arrive() {
    let mut cluster = Cluster::start_network(1, 10, ParameterChanges::default());
    let (host, client) = (cluster.clients[0].0, cluster.clients[0].1.lock().handle.clone().unwrap());
    cluster.send_text(0, 1);
    let logs = Vec::from_iter(cluster.servers.iter().map(|server| server.log.clone()));
    logs.iter().for_each(|log| log.lock().submitters = Default::default());
    cluster
        .simulation
        .run_until(2 * ROUND, || logs.iter().any(|log| log.lock().submitters.contains(ClientId(0))))
        .unwrap();
    let cancel_message = |_| async move { client.cancel_message(0).await };
    let may_arrive = cluster.simulation.run_task(host, ROUND, cancel_message).unwrap().unwrap();
    cluster.run_rounds(6);
    assert_eq!((may_arrive, cluster.clients[1].1.lock().read_texts.len()), (true, 1));
}
