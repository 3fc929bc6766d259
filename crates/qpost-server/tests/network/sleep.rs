//! Groups of 30% of the servers that take turns to be off, and the losses that the membership floor makes dearer.

use std::ops::Range;
use std::time::Duration;

use qpost_admin::ParameterChanges;
use qpost_admin::monitor::NetworkHealth;
use qpost_client::MessageState;
use qpost_protocol::ServerId;
use qpost_protocol::parameters::RESEND_COMMITS;
use qpost_runtime::Disk;
use qpost_server::Observer;

use crate::cluster::{Cluster, ROUND};
use crate::restart::sign_restart;

/// The rounds after a change of turn within which rounds commit again.
const RESUMPTION_ROUNDS: u32 = 6;

/// Fails unless the last server sees `commit_count` further commits within `round_count`.
#[track_caller]
fn wait_for_commits(cluster: &mut Cluster, commit_count: usize, round_count: u32) {
    let log = cluster.servers.last().unwrap().log.clone();
    let end_count = log.lock().commits.len() + commit_count;
    let result = cluster.simulation.run_until(round_count * ROUND, || log.lock().commits.len() >= end_count);
    assert!(result.is_ok(), "abort_reasons is {:#?}", log.lock().abort_reasons);
}

/// Crashes `next`, starts `sleeping` at the same moment, and waits for a commit that began after that.
#[track_caller]
fn change_turn(cluster: &mut Cluster, sleeping: Range<usize>, next: Range<usize>) {
    cluster.crash_servers(next);
    sleeping.for_each(|server| cluster.restart_server(server));
    wait_for_commits(cluster, 2, RESUMPTION_ROUNDS);
}

/// Each change strands a saved text, since only 2t of its key holders remain. It is read before it would be overdue.
fn assert_mail_is_read_in_each_turn(server_count: usize, turn_rounds: &[u32]) {
    let changes = ParameterChanges { epoch_rounds: Some(6), ..Default::default() };
    let (mut cluster, group_size) = (Cluster::start_network(1, server_count, changes), 3 * server_count / 10);
    let mut sleeping = 0..0;
    for (turn, &round_count) in turn_rounds.iter().enumerate() {
        cluster.send_text(0, 1);
        let saved_count = cluster.clients[0].1.lock().saved_count;
        cluster.wait_until_saved(saved_count + 1);
        let group = turn % 3 * group_size..(turn % 3 + 1) * group_size;
        change_turn(&mut cluster, std::mem::replace(&mut sleeping, group.clone()), group);
        cluster.send_text(1, 0);
        cluster.assert_all_read(RESEND_COMMITS as u32 - 2);
        cluster.run_rounds(round_count);
    }
}

/// The longest turn outlasts the certificate that its group knows.
#[test]
fn mail_is_read_in_each_turn_of_3_of_10_servers() {
    assert_mail_is_read_in_each_turn(10, &[0, 16, 0, 0]);
}

/// The ledger removes one server of each group, so the others are exactly its quorum.
#[test]
fn mail_is_read_in_each_turn_of_6_of_20_servers() {
    assert_mail_is_read_in_each_turn(20, &[4, 4, 0]);
}

/// The commits of 11 servers keep no dealer quorum, and only 10 check their tags.
#[test]
fn mail_is_read_after_3_of_14_servers_return_as_4_others_stop() {
    let mut cluster = Cluster::start_network(3, 14, ParameterChanges::default());
    change_turn(&mut cluster, 0..0, 0..3);
    cluster.run_rounds(6);
    change_turn(&mut cluster, 0..3, 3..7);
    cluster.send_text(1, 0);
    cluster.assert_all_read(RESEND_COMMITS as u32 - 2);
}

#[test]
fn turns_of_two_commits_lose_no_mail_of_an_absent_recipient() {
    let mut cluster = Cluster::start_network(2, 10, ParameterChanges::default());
    cluster.stop_client(1);
    change_turn(&mut cluster, 0..0, 0..3);
    for (sleeping, next) in [(0..3, 3..6), (3..6, 0..3)].into_iter().cycle().take(6) {
        cluster.send_text(0, 1);
        change_turn(&mut cluster, sleeping, next);
    }
    cluster.start_client(1);
    cluster.assert_all_read(12);
}

/// The first three handovers use up the announced keys of servers 0 to 2. The fourth needs their signatures, and so do the
/// statements after it.
#[test]
fn returning_servers_complete_a_handover_that_lists_their_keys_again() {
    let mut cluster = Cluster::start_network(8, 10, ParameterChanges { epoch_rounds: Some(4), ..Default::default() });
    for server in 0..3 {
        cluster.crash_servers(server..server + 1);
        cluster.run_rounds(2);
    }
    let epoch = cluster.get_status(8).epoch;
    cluster.wait_for_status(8, 5, |status| status.epoch > epoch);
    cluster.simulation.run_for(ROUND / 4).unwrap();
    cluster.crash_servers(9..10);
    let disk = cluster.simulation.get_disk(cluster.servers[9].host);
    cluster.list_files(9, "chain-keys/").iter().for_each(|name| disk.remove_file(name).unwrap());
    cluster.restart_server(9);
    cluster.run_rounds(2);
    assert!(cluster.list_files(8, "chain-keys/").iter().any(|name| name.ends_with("-handover")));
    change_turn(&mut cluster, 0..3, 3..5);
    cluster.run_rounds(14);
    cluster.send_text(0, 1);
    cluster.assert_all_read(5);
}

/// The second change delivers the first submission, and strands its resend. The absent recipient sends no receipt.
#[test]
fn message_is_not_resent_after_the_late_delivery_of_its_first_submission() {
    let mut cluster = Cluster::start_network(9, 10, ParameterChanges::default());
    cluster.stop_client(1);
    change_turn(&mut cluster, 0..0, 0..3);
    cluster.run_rounds(3);
    cluster.send_text(0, 1);
    for (saved_count, sleeping, next) in [(1, 0..3, 3..6), (2, 3..6, 0..3)] {
        cluster.wait_until_saved(saved_count);
        change_turn(&mut cluster, sleeping, next);
    }
    cluster.run_rounds(4);
    assert_eq!(cluster.clients[0].1.lock().resend_count, 1, "a delivered message was resent");
}

/// The sender keeps running, and the absent recipient sends no receipt.
#[test]
fn message_that_is_delivered_while_its_sender_is_absent_is_not_resent_after_a_change_of_turn() {
    for is_suspended in [false, true] {
        let mut cluster = Cluster::start_network(9, 10, ParameterChanges::default());
        cluster.stop_client(1);
        change_turn(&mut cluster, 0..0, 0..3);
        cluster.run_rounds(6);
        cluster.send_text(0, 1);
        cluster.wait_until_saved(1);
        let (host, server_hosts) =
            (cluster.clients[0].0, Vec::from_iter(cluster.servers.iter().map(|server| server.host)));
        match is_suspended {
            true => cluster.simulation.pause_host(host),
            false => cluster.simulation.partition_hosts(&[host], &server_hosts),
        }
        cluster.run_rounds(3);
        change_turn(&mut cluster, 0..3, 3..6);
        match is_suspended {
            true => cluster.simulation.resume_host(host),
            false => {
                cluster.run_rounds(3);
                cluster.simulation.heal_partitions();
            }
        }
        cluster.run_rounds(5);
        assert_eq!(cluster.clients[0].1.lock().resend_count, 0, "W1072: is_suspended is {is_suspended}");
        cluster.start_client(1);
        cluster.assert_all_read(12);
    }
}

/// The change strands both texts. Recipients of different parities poll in different rounds.
#[test]
fn texts_that_a_late_change_of_turn_strands_are_read_within_six_rounds() {
    let mut cluster = Cluster::start_network(9, 10, ParameterChanges::default());
    change_turn(&mut cluster, 0..0, 0..3);
    cluster.run_rounds(6);
    cluster.send_text(0, 1);
    cluster.send_text(1, 0);
    cluster.wait_until_saved(1);
    let elapsed = Duration::from_millis(cluster.simulation.get_unix_millis() - cluster.start_unix_millis);
    let round_end = ROUND * elapsed.div_duration_f64(ROUND).ceil() as u32;
    cluster.simulation.run_for(round_end - elapsed - ROUND / 10).unwrap();
    cluster.crash_servers(3..6);
    (0..3).for_each(|server| cluster.restart_server(server));
    cluster.simulation.run_for(ROUND / 10 + RESUMPTION_ROUNDS * ROUND).unwrap();
    let read_counts = [0, 1].map(|client| cluster.clients[client].1.lock().read_texts.len());
    cluster.assert_all_read(2);
    assert_eq!(read_counts, [1, 1], "a text was unread 6 rounds after the change");
}

/// Strands a saved text of client 0 by stopping servers 3 to 5. Returns as soon as the client queues it again.
fn strand_text_until_resend(restarts_client: bool) -> Cluster {
    let mut cluster = Cluster::start_network(9, 10, ParameterChanges::default());
    change_turn(&mut cluster, 0..0, 0..3);
    cluster.run_rounds(6);
    cluster.send_text(0, 1);
    cluster.wait_until_saved(1);
    cluster.crash_servers(3..6);
    (0..3).for_each(|server| cluster.restart_server(server));
    if restarts_client {
        cluster.stop_client(0);
        cluster.run_rounds(4);
        cluster.start_client(0);
    }
    let log = cluster.clients[0].1.clone();
    cluster.simulation.run_until(RESUMPTION_ROUNDS * ROUND, || log.lock().resend_count > 0).unwrap();
    cluster
}

#[test]
fn stranded_text_arrives_without_its_sender_once_the_key_holders_return() {
    let mut cluster = strand_text_until_resend(false);
    cluster.stop_client(0);
    cluster.run_rounds(8);
    assert!(cluster.clients[1].1.lock().read_texts.is_empty(), "the resend has left the client");
    (3..6).for_each(|server| cluster.restart_server(server));
    cluster.assert_all_read(10);
}

fn assert_stranded_text_is_saved(restarts_client: bool) {
    let mut cluster = strand_text_until_resend(restarts_client);
    let (host, client) = (cluster.clients[0].0, cluster.clients[0].1.lock().handle.clone().unwrap());
    let list_outbox = |_| async move { client.list_outbox().await };
    let outbox = cluster.simulation.run_task(host, ROUND, list_outbox).unwrap().unwrap();
    assert_eq!(outbox[0].state, MessageState::Saved, "W442: a saved text has gone back to an earlier state");
}

#[test]
fn stranded_text_keeps_the_state_saved() {
    assert_stranded_text_is_saved(false);
}

#[test]
fn stranded_text_keeps_the_state_saved_across_a_restart_of_its_client() {
    assert_stranded_text_is_saved(true);
}

struct RowSuppressor;

impl Observer for RowSuppressor {
    fn intercept_payload(&self, _: ServerId, step: &str, payload: &mut Vec<u8>) {
        if step == "rows" {
            payload.clear();
        }
    }
}

#[test]
fn change_of_turn_between_a_commit_and_its_publication_loses_no_mail() {
    let mut cluster = Cluster::start_network(3, 10, ParameterChanges::default());
    change_turn(&mut cluster, 0..0, 0..3);
    cluster.send_text(0, 1);
    cluster.wait_until_saved(1);
    cluster.stop_client(0);
    let elapsed = Duration::from_millis(cluster.simulation.get_unix_millis() - cluster.start_unix_millis);
    cluster.simulation.run_for(ROUND * elapsed.div_duration_f64(ROUND).ceil() as u32 - elapsed).unwrap();
    cluster.servers.iter().for_each(|server| *server.interceptor.lock() = Some(Box::new(RowSuppressor)));
    wait_for_commits(&mut cluster, 1, 1);
    cluster.run_rounds(1);
    assert!((3..10).all(|server| cluster.get_status(server).missing_row_count > 0));
    cluster.servers.iter().for_each(|server| *server.interceptor.lock() = None);
    change_turn(&mut cluster, 0..3, 3..6);
    cluster.assert_all_read(RESUMPTION_ROUNDS);
}

fn query_health(cluster: &mut Cluster) -> NetworkHealth {
    let credential = cluster.network.organizer.authorize_monitor(Duration::MAX);
    crate::restart::query_health(cluster, credential, None).unwrap()
}

/// The newcomers replace sleeping members, so 17 of the 24 servers include only 13 of the 20 members.
#[test]
fn change_of_turn_after_growth_by_a_fifth_is_reported_and_loses_no_mail() {
    let mut cluster = Cluster::start_network(5, 20, ParameterChanges::default());
    change_turn(&mut cluster, 0..0, 0..6);
    cluster.run_rounds(5);
    for newcomer in [(); 4].map(|()| cluster.add_server()) {
        cluster.wait_until_serving(newcomer, 8);
    }
    cluster.send_text(0, 1);
    cluster.wait_until_saved(1);
    cluster.crash_servers(6..13);
    (0..6).for_each(|server| cluster.restart_server(server));
    cluster.send_text(1, 0);
    cluster.run_rounds(RESUMPTION_ROUNDS + 1);
    let health = query_health(&mut cluster);
    assert_eq!((health.is_delivering, health.ledger_spare_count), (Some(false), None));
    assert!(cluster.get_status(23).waiting_reason.is_some());
    change_turn(&mut cluster, 6..13, 0..0);
    cluster.assert_all_read(RESEND_COMMITS as u32);
}

/// Returns a stalled network of 20 servers, after each of `lost_counts` in turn, `interval_rounds` apart. Before the last
/// loss, the monitor warns, and a sender that never returns has a text delivered to the absent client 1.
fn lose_servers(lost_counts: &[usize], interval_rounds: u32, retention_rounds: Option<u64>) -> Cluster {
    let mut cluster = Cluster::start_network(4, 20, ParameterChanges { retention_rounds, ..Default::default() });
    cluster.stop_client(1);
    let (&last_count, earlier_counts) = lost_counts.split_last().unwrap();
    for &count in earlier_counts {
        cluster.crash_servers(0..count);
        cluster.run_rounds(interval_rounds);
    }
    cluster.send_text(0, 1);
    cluster.run_rounds(3);
    cluster.stop_client(0);
    let health = query_health(&mut cluster);
    assert!(health.alerts.iter().any(|alert| alert.condition.starts_with("rounds stop if")), "{:?}", health.alerts);
    assert_eq!(health.spare_count, Some(last_count - earlier_counts.last().unwrap() - 1));
    cluster.crash_servers(0..last_count);
    cluster.run_rounds(7);
    cluster
}

fn assert_restart_discards_nothing(mut cluster: Cluster) {
    let health = query_health(&mut cluster);
    assert_eq!((health.is_delivering, health.ledger_spare_count), (Some(false), None));
    let (order, plan) = sign_restart(&mut cluster, Some(2)).unwrap();
    assert!(!plan.is_sealed_round_voided && !plan.are_mailboxes_reset, "{plan:?}");
    assert!(plan.discarded_rows.is_empty() && plan.voided_rows.is_empty(), "{plan:?}");
    cluster.submit_order(order).unwrap();
    cluster.start_client(1);
    cluster.assert_all_read(10);
}

#[test]
fn restart_after_two_waves_of_a_fifth_discards_nothing() {
    assert_restart_discards_nothing(lose_servers(&[4, 8], 5, None));
}

#[test]
fn restart_after_a_quick_decline_discards_nothing() {
    assert_restart_discards_nothing(lose_servers(&[2, 4, 5, 6, 7, 8], 2, None));
}

/// The peak counts for at most a retention period, so 15 rounds stand for a day.
#[test]
fn order_ends_the_stall_after_two_waves_of_a_fifth_on_different_days() {
    let mut cluster = lose_servers(&[4, 8], 20, Some(15));
    let health = query_health(&mut cluster);
    assert_eq!((health.is_delivering, health.ledger_spare_count), (Some(false), Some(1)));
    assert!(health.alerts.iter().any(|alert| alert.action.contains("--min-threshold 3")), "{:?}", health.alerts);
    let changes = ParameterChanges { min_threshold: Some(3), retention_rounds: Some(100), ..Default::default() };
    let order = cluster.network.organizer.set_parameters(&changes).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.start_client(1);
    cluster.assert_all_read(10);
}

/// The sender leaves once its text is saved, and the second wave precedes the shuffle.
#[test]
fn restart_after_two_waves_of_a_fifth_keeps_a_saved_submission() {
    let mut cluster = Cluster::start_network(5, 20, ParameterChanges::default());
    cluster.stop_client(1);
    cluster.crash_servers(0..4);
    cluster.run_rounds(7);
    cluster.send_text(0, 1);
    cluster.wait_until_saved(1);
    cluster.stop_client(0);
    cluster.crash_servers(4..8);
    cluster.run_rounds(5);
    assert_restart_discards_nothing(cluster);
}

/// With the new threshold of 1, a dealer quorum has 4 holders.
#[test]
fn restart_keeps_the_mailboxes_of_three_surviving_holders() {
    let mut cluster = Cluster::start_network(6, 10, ParameterChanges::default());
    cluster.stop_client(1);
    cluster.crash_servers(0..3);
    cluster.send_text(0, 1);
    cluster.run_rounds(6);
    cluster.stop_client(0);
    cluster.crash_servers(3..7);
    (0..3).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(3);
    let (order, plan) = sign_restart(&mut cluster, Some(1)).unwrap();
    assert!(plan.are_tags_needed && !plan.is_sealed_round_voided && !plan.are_mailboxes_reset, "{plan:?}");
    cluster.submit_order(order).unwrap();
    cluster.start_client(1);
    cluster.assert_all_read(10);
}

/// In a smaller network, rounds need no more servers than the ledger.
#[test]
#[ignore = "takes minutes"]
fn order_ends_the_stall_after_waves_of_12_and_10_of_60_servers() {
    let mut cluster = Cluster::start_network(7, 60, ParameterChanges::default());
    cluster.stop_client(1);
    cluster.send_text(0, 1);
    for servers in [0..12, 12..22] {
        cluster.crash_servers(servers);
        cluster.run_rounds(8);
    }
    cluster.stop_client(0);
    let health = query_health(&mut cluster);
    assert_eq!((health.is_delivering, health.ledger_spare_count), (Some(false), Some(1)));
    assert!(health.alerts.iter().any(|alert| alert.action.contains("--min-threshold 9")), "{:?}", health.alerts);
    let changes = ParameterChanges { min_threshold: Some(9), ..Default::default() };
    let order = cluster.network.organizer.set_parameters(&changes).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.start_client(1);
    cluster.assert_all_read(10);
}
