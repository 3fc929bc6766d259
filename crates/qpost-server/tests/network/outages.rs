//! Restarts whose orders meet a network that commits rounds.

use qpost_admin::restart::{RestartOptions, survey_network};
use qpost_admin::{OrderFile, ParameterChanges};
use qpost_runtime::Disk;

use crate::cluster::{Cluster, ROUND};
use crate::restart::{sign_restart, submit_failing_restart};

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
    let count_restart_keys = |cluster: &Cluster| cluster.list_files(9, "founder-keys/").len();
    let (order, plan) = sign_restart(&mut cluster, None).unwrap();
    cluster.run_rounds(3);
    assert_eq!((plan.discarded_rows.is_empty(), count_restart_keys(&cluster)), (false, 1));

    cluster.restart_server(0);
    cluster.run_rounds(10);
    assert_eq!((cluster.get_status(9).missing_row_count, count_restart_keys(&cluster)), (0, 0));
    cluster.submit_order(order).unwrap_err();
}

fn sign_restart_that_voids_rows(cluster: &mut Cluster) -> OrderFile {
    let request = cluster.network.organizer.request_survey().unwrap();
    let run_survey = |environment| async move { survey_network(&environment, &request).await };
    let mut survey = cluster.simulation.run_task(cluster.organizer_host, 10 * ROUND, run_survey).unwrap().unwrap();
    survey.holdings.values_mut().for_each(|holdings| holdings.missing_rows.insert(0, 1..7));
    let options = RestartOptions { min_threshold: Some(1), ..Default::default() };
    cluster.network.organizer.restart_network(&survey, &options).unwrap().0
}

/// Servers 7 to 9 install a lineage that voids the row of an unread text. The other founders get its certificate late.
#[test]
fn late_fence_deletes_no_row_and_the_next_restart_continues_the_resumed_network() {
    let mut cluster = Cluster::start_network(4, 10, ParameterChanges::default());
    cluster.stop_client(1);
    cluster.send_text(0, 1);
    cluster.run_rounds(6);
    cluster.stop_client(0);
    cluster.crash_servers(0..4);
    cluster.run_rounds(2);
    let order = sign_restart_that_voids_rows(&mut cluster);
    submit_failing_restart(&mut cluster, order, 4..7);
    cluster.run_rounds(2);

    cluster.crash_servers(7..10);
    (0..7).for_each(|server| cluster.restart_server(server));
    cluster.wait_until_serving(0, 6);
    (7..10).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(6);
    let row_count = cluster.get_status(0).retained_row_count;
    for status in (0..7).map(|server| cluster.get_status(server)) {
        assert_eq!((status.is_member, status.retained_row_count, status.missing_row_count), (false, row_count, 0));
    }
    let (order, _) = sign_restart(&mut cluster, None).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(10);
    for status in (7..10).map(|server| cluster.get_status(server)) {
        let result = (status.member_count, status.threshold, status.missing_row_count);
        assert_eq!(result, (10, 2, 0), "server {} has not returned", status.id);
    }
    // The quorums now need the rows of the three.
    cluster.crash_servers(0..3);
    cluster.start_client(1);
    cluster.assert_all_read(20);
}

/// An old copy of the directory signs the second order.
#[test]
fn servers_of_a_failed_restart_return_after_its_repetition_without_them() {
    let mut cluster = Cluster::start_network(5, 12, ParameterChanges::default());
    cluster.crash_servers(0..4);
    cluster.run_rounds(2);
    let old_registry = cluster.network.organizer.get_registry().clone();
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.network.organizer.restore_registry(old_registry).unwrap();
    submit_failing_restart(&mut cluster, order, 4..10);
    cluster.crash_servers(10..12);
    (4..10).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(2);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(4);
    (10..12).for_each(|server| cluster.restart_server(server));
    (10..12).for_each(|server| cluster.wait_until_serving(server, 20));
}

/// Servers 0 to 4 lack the latest commits. Three of them apply a restart, which the servers with those commits refuse.
#[test]
fn survey_selects_the_lower_lineage_if_it_has_more_rows() {
    let mut cluster = Cluster::start_network(6, 17, ParameterChanges::default());
    cluster.stop_client(1);
    cluster.send_text(0, 1);
    cluster.run_rounds(3);
    cluster.crash_servers(0..5);
    cluster.run_rounds(3);
    cluster.crash_servers(5..17);
    (0..5).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(2);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    submit_failing_restart(&mut cluster, order, 0..2);
    cluster.run_rounds(20);
    (5..11).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(4);
    let (order, plan) = sign_restart(&mut cluster, Some(1)).unwrap();
    assert_eq!((plan.survivors.len(), order.get_restart().unwrap().order.surveyed_state.lineage), (9, 0));
    cluster.submit_order(order).unwrap();
    cluster.start_client(1);
    cluster.assert_all_read(30);
    (2..5).for_each(|server| cluster.wait_until_serving(server, 20));
}

#[test]
fn two_restarted_halves_merge_into_the_one_that_was_signed_later() {
    assert_restarted_halves_merge(false);
}

/// The old copy has no record of the first order's lineage.
#[test]
fn two_restarted_halves_merge_although_an_old_directory_signs_the_second_order() {
    assert_restarted_halves_merge(true);
}

/// The first order voids the row of the unread text, and the second keeps it.
fn assert_restarted_halves_merge(is_directory_old: bool) {
    let mut cluster = Cluster::start_network(7, 14, ParameterChanges::default());
    cluster.stop_client(1);
    cluster.send_text(0, 1);
    cluster.run_rounds(6);
    cluster.stop_client(0);
    cluster.crash_servers(0..7);
    cluster.run_rounds(2);
    let old_registry = cluster.network.organizer.get_registry().clone();
    let order = sign_restart_that_voids_rows(&mut cluster);
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(6);
    if is_directory_old {
        cluster.network.organizer.restore_registry(old_registry).unwrap();
    }

    cluster.crash_servers(7..14);
    (0..7).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(3);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(3);
    (7..14).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(25);
    let member_counts = Vec::from_iter((0..14).map(|server| cluster.get_status(server).member_count));
    assert_eq!(member_counts, [14; 14], "the network stays split");
    cluster.start_client(1);
    cluster.assert_all_read(20);
}

/// With t = 4, a block needs 11 of the 16 servers, and a round 13.
#[test]
fn servers_of_a_failed_submission_stay_in_a_ledger_whose_rounds_need_them() {
    let mut cluster = Cluster::start_network(8, 16, ParameterChanges { min_threshold: Some(4), ..Default::default() });
    cluster.crash_servers(0..11);
    cluster.run_rounds(2);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.crash_servers(11..13);
    cluster.submit_order(order).unwrap_err();
    cluster.crash_servers(13..16);
    (0..11).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(6);
    (13..16).for_each(|server| cluster.restart_server(server));
    cluster.wait_until_serving(13, 20);
    assert_eq!(cluster.get_status(13).threshold, 4);
}

/// Servers 0 to 4 restart and commit without the last rows of servers 5 to 9, which then get the second order.
fn assert_mail_is_read_after_restarts_from_two_bases(is_second_restart_applied: bool) {
    let mut cluster = Cluster::start_network(9, 17, ParameterChanges::default());
    cluster.crash_servers(0..5);
    cluster.run_rounds(5);
    cluster.crash_servers(5..17);
    (0..5).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(2);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(10);

    cluster.crash_servers(0..5);
    (5..10).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(2);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    match is_second_restart_applied {
        true => cluster.submit_order(order).unwrap(),
        false => submit_failing_restart(&mut cluster, order, 5..7),
    }
    cluster.run_rounds(4);
    (0..5).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(20);
    if !is_second_restart_applied {
        let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
        cluster.submit_order(order).unwrap();
    }
    cluster.send_text(0, 1);
    cluster.assert_all_read(20);
}

#[test]
fn servers_of_a_failed_restart_drop_the_rows_that_the_running_one_has_discarded() {
    assert_mail_is_read_after_restarts_from_two_bases(false);
}

#[test]
fn servers_of_a_superseded_restart_drop_all_of_its_rows() {
    assert_mail_is_read_after_restarts_from_two_bases(true);
}

#[test]
fn repeated_submission_distributes_the_existing_certificate() {
    let mut cluster = Cluster::start_network(10, 10, ParameterChanges::default());
    cluster.crash_servers(0..4);
    cluster.run_rounds(2);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    submit_failing_restart(&mut cluster, order.clone(), 4..9);
    let hosts = Vec::from_iter(cluster.servers.iter().map(|server| server.host));
    cluster.simulation.partition_hosts(&hosts[..9], &hosts[9..]);
    (4..9).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(1);
    cluster.submit_order(order).unwrap();
    let read_fence = |server: usize| cluster.simulation.get_disk(hosts[server]).read_file("fence.bin").unwrap();
    assert_eq!(read_fence(4), read_fence(9));
    cluster.wait_until_serving(4, 6);
}
