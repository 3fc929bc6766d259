//! Servers that join, leave, return and are revoked.

use std::num::NonZeroU64;

use qpost_admin::{ParameterChanges, RevocationTargets};
use qpost_protocol::ServerId;

use crate::cluster::{Cluster, ClusterOptions, ROUND};

fn start_network(seed: u64, server_count: usize) -> Cluster {
    Cluster::start_network(seed, server_count, ParameterChanges::default())
}

#[test]
fn rolling_restart_stops_no_round() {
    let mut cluster = start_network(1, 11);
    for server in 0..10 {
        cluster.send_text(0, 1);
        // The signal arrives in a different phase each time.
        cluster.simulation.run_for(ROUND * server as u32 / 10).unwrap();
        cluster.stop_servers(server..server + 1, 2 * ROUND);
        cluster.restart_server(server);
        cluster.wait_until_serving(server, 3);
    }
    cluster.assert_all_read(5);
    let commits = cluster.servers[10].log.lock().commits.clone();
    assert_eq!(commits, Vec::from_iter((0..commits.len() as u64).map(|round| (round, 1))));
    assert_eq!(cluster.clients[0].1.lock().resend_count, 0);
}

#[test]
fn leaving_servers_hand_over_a_saved_message() {
    let mut cluster = start_network(2, 10);
    cluster.send_text(0, 1);
    cluster.wait_until_saved(1);
    cluster.stop_client(0);
    let saved_round = (cluster.simulation.get_unix_millis() - cluster.start_unix_millis) / ROUND.as_millis() as u64;
    // Without the handover, the remaining 6 servers could not shuffle it.
    cluster.stop_servers(0..4, 2 * ROUND);
    for server in 4..10 {
        let status = cluster.get_status(server);
        assert!(status.last_committed_round >= Some(saved_round) && status.missing_row_count == 0, "{status:#?}");
    }
    // A poll needs 7 endorsers. The seventh has an empty disk, so it adds no share of the message or of its row.
    cluster.wipe_server(0);
    cluster.assert_all_read(5);
}

#[test]
fn network_resumes_after_all_servers_stop_together() {
    let mut cluster = start_network(3, 10);
    cluster.send_text(0, 1);
    cluster.stop_servers(0..10, 2 * ROUND);
    (0..10).for_each(|server| cluster.restart_server(server));
    cluster.send_text(0, 1);
    cluster.assert_all_read(8);
}

#[test]
fn more_than_t_departed_servers_return_together() {
    let mut cluster = start_network(5, 10);
    cluster.crash_servers(0..3);
    cluster.remove_absent_members(3, 7);
    (0..3).for_each(|server| cluster.restart_server(server));
    cluster.wait_for_status(3, 6, |status| status.member_count == 10);
}

#[test]
fn silent_server_departs_and_returns_but_a_revoked_one_stays_out() {
    let mut cluster = start_network(4, 12);
    cluster.crash_servers(0..1);
    cluster.wait_for_status(2, 8, |status| status.member_count == 11);
    let order = cluster.network.organizer.revoke_server(ServerId(1)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.wait_for_status(2, 8, |status| status.member_count == 10);
    cluster.send_text(0, 1);
    cluster.restart_server(0);
    cluster.wait_until_serving(0, 5);
    cluster.wait_for_status(1, 5, |status| status.waiting_reason.as_ref().is_some_and(|text| text.contains("revoked")));
    cluster.assert_all_read(5);
    assert_eq!((cluster.get_status(2).member_count, cluster.get_status(2).threshold), (11, 2));
}

#[test]
fn absent_servers_and_clients_return_after_the_cluster_is_replaced_twice() {
    let mut cluster = start_network(5, 10);
    cluster.stop_client(1);
    for server in 0..20 {
        if server % 5 == 0 {
            cluster.send_text(0, 1);
        }
        cluster.crash_servers(server..server + 1);
        let joined = cluster.add_server();
        cluster.wait_until_serving(joined, 5);
        assert_eq!(cluster.get_status(joined).threshold, 2);
    }
    // Neither server knows an address that is in use.
    cluster.restart_server(0);
    cluster.wipe_server(1);
    for server in [0, 1] {
        cluster.wait_until_serving(server, 20);
    }
    // The client knows only the founders, and learns the current epoch from those that returned.
    cluster.start_client(1);
    cluster.assert_all_read(15);
}

#[test]
fn join_does_not_wait_for_paused_bootstrap_servers() {
    let mut cluster = start_network(7, 10);
    (0..2).for_each(|server| cluster.simulation.pause_host(cluster.servers[server].host));
    // Each also has the earlier ones, which have no state yet, among its bootstrap servers.
    let joined: Vec<_> = (0..4).map(|_| cluster.add_server()).collect();
    cluster.simulation.run_for(ROUND / 2).unwrap();
    assert!(joined.iter().all(|&server| cluster.servers[server].log.lock().status.is_some()));
    joined.into_iter().for_each(|server| cluster.wait_for_status(server, 2, |status| status.is_member));
}

#[test]
fn network_triples_at_once() {
    let mut cluster = start_network(6, 10);
    cluster.send_text(0, 1);
    cluster.wait_until_saved(1);
    cluster.stop_client(0);
    for _ in 0..20 {
        cluster.add_server();
    }
    cluster.wait_for_status(0, 12, |status| (status.member_count, status.threshold) == (30, 6));
    cluster.wait_until_serving(29, 4);
    cluster.assert_all_read(8);
}

fn restart_on_port(cluster: &mut Cluster, server: usize, port: u16) {
    cluster.servers[server].log.lock().listen_address = Some(format!("0.0.0.0:{port}"));
    cluster.restart_server(server);
}

#[track_caller]
fn wait_for_reason(cluster: &mut Cluster, server: usize, round_count: u32, expected: &str) {
    cluster.wait_for_status(server, round_count, |status| {
        status.waiting_reason.as_ref().is_some_and(|text| text.contains(expected))
    });
}

#[test]
fn servers_with_a_closed_port_join_only_once_it_opens() {
    let mut cluster = start_network(8, 10);
    for _ in 0..8 {
        let server = cluster.add_server();
        restart_on_port(&mut cluster, server, 7401);
    }
    cluster.send_text(0, 1);
    cluster.assert_all_read(5);
    wait_for_reason(&mut cluster, 17, 1, "cannot connect to server17:7400");
    assert_eq!(cluster.get_status(0).member_count, 10);
    restart_on_port(&mut cluster, 17, 7400);
    cluster.wait_until_serving(17, 4);
}

#[test]
fn member_whose_port_closes_withdraws() {
    let mut cluster = start_network(9, 11);
    restart_on_port(&mut cluster, 9, 7401);
    cluster.wait_for_status(0, 28, |status| status.member_count == 10);
    wait_for_reason(&mut cluster, 9, 1, "cannot connect to server9:7400");
    restart_on_port(&mut cluster, 9, 7400);
    cluster.wait_until_serving(9, 4);
}

#[test]
fn order_lowers_the_threshold_after_quick_departures_have_stopped_the_rounds() {
    let mut cluster = Cluster::start_network(10, 18, ParameterChanges { min_threshold: Some(4), ..Default::default() });
    for servers in [15..18, 12..15] {
        cluster.stop_servers(servers, 2 * ROUND);
    }
    cluster.send_text(0, 1);
    cluster.wait_for_status(0, 5, |status| status.last_committed_round < status.round.checked_sub(3));
    assert_eq!((cluster.get_status(0).threshold, cluster.clients[1].1.lock().read_texts.len()), (4, 0));
    let order =
        cluster.network.organizer.set_parameters(&ParameterChanges { min_threshold: Some(2), ..Default::default() });
    cluster.submit_order(order.unwrap()).unwrap();
    cluster.assert_all_read(20);
    // The order applies to the 17 remaining members, and 20% of them exceed its minimum.
    assert_eq!(cluster.get_status(0).threshold, 3);
}

#[test]
fn operator_replaces_a_running_server_and_changes_its_address() {
    let mut cluster = Cluster::start_network(11, 10, ParameterChanges { epoch_rounds: Some(3), ..Default::default() });
    let grant = cluster.network.organizer.invite_operators(&[("library".into(), 1)]).unwrap().remove(0);
    let slot = grant.select_slot(None).unwrap();
    for _ in 0..2 {
        cluster.send_text(0, 1);
        let server = cluster.add_slot_server(&slot);
        cluster.wait_until_serving(server, 5);
        cluster.wait_for_status(server, 4, |status| status.is_key_holder && status.member_count == 11);
    }
    wait_for_reason(&mut cluster, 10, 2, "assigned this slot to another server");

    qpost_server::change_address(&cluster.simulation.get_environment(cluster.servers[11].host), &slot, "server11:7500")
        .unwrap();
    cluster.restart_server(11);
    cluster.wait_until_serving(11, 3);
    // The change waits for the round after the latest key announcement.
    cluster.run_rounds(1);
    let admissions = crate::organizer::query_members(&mut cluster).admissions;
    assert_eq!(admissions.servers[10].endpoint.as_ref().unwrap().address, "server11:7500");
    cluster.assert_all_read(5);
}

#[test]
fn join_that_raises_the_threshold_waits_for_repair_and_says_so() {
    let options = ClusterOptions { client_count: 2, has_jitter: true, row_count: 200 };
    let mut cluster = Cluster::start_with_options(12, 10, ParameterChanges::default(), options);
    cluster.stop_client(1);
    cluster.send_text(0, 1);
    cluster.run_rounds(3);
    let joined = Vec::from_iter((0..15).map(|_| cluster.add_server()));
    cluster.run_rounds(2);
    let reasons = Vec::from_iter(joined.iter().filter_map(|&server| cluster.get_status(server).waiting_reason));
    assert!(reasons.iter().any(|reason| reason.contains("until more servers hold the stored mail")), "{reasons:?}");
    cluster.wait_for_status(0, 40, |status| status.member_count == 25);
    cluster.start_client(1);
    cluster.assert_all_read(10);
}

#[test]
fn new_servers_replace_the_dead_ones_during_a_stall() {
    // Rounds stall before the ledger does only if t exceeds a fifth of the members.
    let mut cluster =
        Cluster::start_network(13, 56, ParameterChanges { min_threshold: Some(12), ..Default::default() });
    cluster.crash_servers(38..56);
    cluster.send_text(0, 1);
    cluster.run_rounds(8);
    let status = cluster.get_status(0);
    assert!(status.last_committed_round < status.round.checked_sub(6));
    (38..status.quorum).for_each(|_| _ = cluster.add_server());
    cluster.wait_until_serving(0, 5);
    assert!(cluster.get_status(0).member_count <= 56);
    cluster.assert_all_read(5);
    assert_eq!(cluster.get_status(0).threshold, 12);
}

#[test]
fn joining_server_downloads_a_snapshot_that_takes_longer_than_the_response_timeout() {
    let mut cluster = start_network(14, 10);
    // Each revoked slot adds its operator's name to the state.
    let operators = Vec::from_iter((0..2000).map(|index| (format!("{index:x<128}"), 2)));
    cluster.network.organizer.invite_operators(&operators).unwrap();
    let servers = (10..4010).map(ServerId).collect();
    let order = cluster.network.organizer.revoke_targets(&RevocationTargets { servers, ..Default::default() });
    cluster.submit_order(order.unwrap()).unwrap();
    let joined = cluster.add_server();
    cluster.simulation.set_host_bandwidth(cluster.servers[joined].host, NonZeroU64::new(100_000));
    cluster.run_rounds(30);
    assert!(cluster.servers[joined].log.lock().status.is_some(), "the server has no snapshot");
}

#[test]
fn mail_is_read_after_a_crash_of_30_percent_directly_after_the_fourth_of_four_joins() {
    let mut cluster = start_network(14, 10);
    (0..4).for_each(|_| _ = cluster.add_server());
    let log = cluster.servers[9].log.clone();
    let has_joined = || log.lock().status.as_ref().is_some_and(|status| status.member_count == 14);
    cluster.simulation.run_until(6 * ROUND, has_joined).unwrap();
    cluster.crash_servers(0..4);
    cluster.run_rounds(6);
    cluster.send_text(0, 1);
    cluster.assert_all_read(6);
}
