//! A server's wrong clock has no effect once it is corrected.

use std::ops::Range;
use std::time::Duration;

use qpost_admin::ParameterChanges;
use qpost_admin::monitor::Monitor;
use qpost_protocol::{ClientId, SubmissionId};

use crate::cluster::{Cluster, ROUND};
use crate::restart::sign_restart;

/// Less than the lifetime of a certificate, so that the server keeps entering attempts.
const SHORT_STEP_MILLIS: i64 = 50 * ROUND.as_millis() as i64;
const LONG_STEP_MILLIS: i64 = 3 * 24 * 3600 * 1000;

fn step_clocks(cluster: &mut Cluster, servers: Range<usize>, step_millis: i64) {
    servers.for_each(|server| cluster.simulation.step_clock(cluster.servers[server].host, step_millis));
}

fn run_with_wrong_clocks(cluster: &mut Cluster, servers: Range<usize>, step_millis: i64, round_count: u32) {
    step_clocks(cluster, servers.clone(), step_millis);
    cluster.run_rounds(round_count);
    step_clocks(cluster, servers, -step_millis);
}

/// Restarts `server` with a clock that is ahead, and corrects that after two rounds.
fn restart_with_wrong_clock(cluster: &mut Cluster, server: usize) {
    cluster.crash_servers(server..server + 1);
    cluster.restart_server(server);
    run_with_wrong_clocks(cluster, server..server + 1, LONG_STEP_MILLIS, 2);
}

#[track_caller]
fn assert_new_text_is_read(cluster: &mut Cluster) {
    cluster.run_rounds(2);
    cluster.send_text(0, 1);
    cluster.assert_all_read(8);
}

/// A gateway whose clock is fast refuses fetches, and one whose clock is slow would forward them after the polls have begun.
/// Three fast servers exceed t, and would draw the others into the polls before any client has sent.
#[test]
fn every_fetch_is_answered_while_three_of_ten_clocks_are_off_by_a_part_of_a_round() {
    for step_millis in [3, 6, 15, -3, -12].map(|tenths| tenths * ROUND.as_millis() as i64 / 10) {
        let mut cluster = Cluster::start_network(1, 10, ParameterChanges::default());
        step_clocks(&mut cluster, 7..10, step_millis);
        cluster.run_rounds(24);
        let mut fetches = Vec::from_iter((5..25).flat_map(|round| [0, 1].map(|client| (round, ClientId(client)))));
        for server in &cluster.servers {
            fetches.retain(|fetch| !server.log.lock().fetches_with_cells.contains(fetch));
        }
        assert!(fetches.is_empty(), "step_millis is {step_millis}, and {fetches:?} got no cells");
    }
}

#[test]
fn mail_is_read_after_one_clock_after_another_was_wrong() {
    for step_millis in [SHORT_STEP_MILLIS, LONG_STEP_MILLIS, -SHORT_STEP_MILLIS] {
        let mut cluster = Cluster::start_network(1, 10, ParameterChanges::default());
        for server in 0..5 {
            run_with_wrong_clocks(&mut cluster, server..server + 1, step_millis, 2);
            cluster.run_rounds(2);
        }
        assert_new_text_is_read(&mut cluster);
    }
}

#[test]
fn mail_is_read_after_servers_started_with_clocks_ahead() {
    let mut cluster = Cluster::start_network(2, 10, ParameterChanges::default());
    for server in 0..5 {
        restart_with_wrong_clock(&mut cluster, server);
        cluster.run_rounds(2);
    }
    assert_new_text_is_read(&mut cluster);
}

#[test]
fn clocks_of_up_to_two_thirds_commit_no_future_round() {
    for (server_count, step_millis) in [(4, SHORT_STEP_MILLIS), (4, LONG_STEP_MILLIS), (6, SHORT_STEP_MILLIS)] {
        let mut cluster = Cluster::start_network(3, 10, ParameterChanges::default());
        (0..2).for_each(|client| cluster.stop_client(client));
        run_with_wrong_clocks(&mut cluster, 0..server_count, step_millis, 4);
        let commits = cluster.servers[9].log.lock().commits.clone();
        assert!(commits.iter().all(|&(round, _)| round < 10), "commits is {commits:?}");
        (0..2).for_each(|client| cluster.start_client(client));
        assert_new_text_is_read(&mut cluster);
    }
}

#[test]
fn server_that_started_with_its_clock_ahead_erases_old_epoch_keys() {
    let mut cluster = Cluster::start_network(4, 10, ParameterChanges { epoch_rounds: Some(10), ..Default::default() });
    restart_with_wrong_clock(&mut cluster, 4);
    let first_key = blake3::Hash::from_bytes(cluster.network.genesis.value.servers[4].keys.value.first_epoch_key.0);
    let count_files = |cluster: &Cluster| {
        cluster.list_files(4, &format!("epoch-keys/{first_key}")).len()
            + cluster.list_files(4, &format!("link-keys/{first_key}")).len()
    };
    assert_eq!(count_files(&cluster), 1);
    cluster.run_rounds(25);
    assert_eq!(count_files(&cluster), 0);
}

/// The ledger's round never falls, so rounds wait until the time that a consensus quorum has recorded.
#[test]
fn servers_and_the_monitor_report_that_rounds_wait_after_all_clocks_were_ahead() {
    let mut cluster = Cluster::start_network(5, 10, ParameterChanges::default());
    run_with_wrong_clocks(&mut cluster, 0..10, LONG_STEP_MILLIS, 4);
    cluster.run_rounds(2);
    let commit_count = cluster.servers[0].log.lock().commits.len();
    cluster.run_rounds(10);
    assert_eq!(cluster.servers[0].log.lock().commits.len(), commit_count);
    let reason = cluster.get_status(0).waiting_reason.unwrap();
    assert!(reason.contains("rounds ahead of this machine's clock"), "{reason}");
    assert_eq!(query_verdict(&mut cluster), "The network is not delivering mail.");
}

fn query_verdict(cluster: &mut Cluster) -> &'static str {
    let credential = cluster.network.organizer.authorize_monitor(Duration::MAX);
    let run_monitor = |environment| async move { Monitor::open(environment, credential, None)?.query_health().await };
    cluster.simulation.run_task(cluster.organizer_host, 10 * ROUND, run_monitor).unwrap().unwrap().describe_verdict()
}

/// Client 1 has delivered mail from before the step, and client 0 has mail from the stall.
#[test]
fn restart_resumes_rounds_after_all_clocks_were_a_year_ahead() {
    const YEAR_MILLIS: i64 = 365 * 24 * 3600 * 1000;
    for (is_client_ahead, crashed_count) in [(false, 0), (true, 0), (false, 4)] {
        let mut cluster = Cluster::start_network(7, 10, ParameterChanges::default());
        cluster.stop_client(1);
        cluster.send_text(0, 1);
        cluster.run_rounds(4);
        let client_step_millis = YEAR_MILLIS * i64::from(is_client_ahead);
        cluster.simulation.step_clock(cluster.clients[0].0, client_step_millis);
        run_with_wrong_clocks(&mut cluster, 0..10, YEAR_MILLIS, 6);
        cluster.simulation.step_clock(cluster.clients[0].0, -client_step_millis);
        cluster.send_text(0, 1);
        cluster.run_rounds(3);
        let verdict = query_verdict(&mut cluster);

        cluster.crash_servers(0..crashed_count);
        let (order, _) = sign_restart(&mut cluster, (crashed_count > 0).then_some(1)).unwrap();
        cluster.submit_order(order).unwrap();
        cluster.start_client(1);
        cluster.assert_all_read(12);
        assert_eq!(verdict, "The network is not delivering mail.");

        // Servers that have missed the order follow it, and later orders keep its start.
        (0..crashed_count).chain([9]).for_each(|server| cluster.restart_server(server));
        cluster.wait_until_serving(0, 10);
        let changes = ParameterChanges { epoch_rounds: Some(30), ..Default::default() };
        let order = cluster.network.organizer.set_parameters(&ParameterChanges { min_threshold: Some(2), ..changes });
        cluster.run_rounds(6);
        cluster.submit_order(order.unwrap()).unwrap();
        assert_new_text_is_read(&mut cluster);
        assert!(query_verdict(&mut cluster).starts_with("The network is delivering mail"));
    }
}

/// The clients follow the wrong clocks for 30 rounds after the latest block, and use no round twice.
#[test]
fn clients_send_at_once_after_a_restart_although_the_ledger_stalled_while_the_clocks_were_ahead() {
    let mut cluster = Cluster::start_network(10, 10, ParameterChanges::default());
    step_clocks(&mut cluster, 0..10, 2 * SHORT_STEP_MILLIS);
    cluster.run_rounds(5);
    cluster.crash_servers(0..4);
    cluster.run_rounds(30);
    step_clocks(&mut cluster, 0..10, -2 * SHORT_STEP_MILLIS);
    cluster.run_rounds(2);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.send_text(0, 1);
    cluster.run_rounds(12);
    assert!(!cluster.clients[1].1.lock().read_texts.is_empty(), "the clients skip the rounds after the restart");
}

/// Each empty commit adds a row, and the restart adds a stage.
#[test]
fn servers_with_a_discarded_future_round_return_at_the_same_stage_number() {
    (1..=3).for_each(assert_return_from_discarded_future_round);
}

fn assert_return_from_discarded_future_round(missing_row_count: u64) {
    let mut cluster = Cluster::start_network(11, 16, ParameterChanges::default());
    (0..2).for_each(|client| cluster.stop_client(client));
    cluster.crash_servers(0..5);
    step_clocks(&mut cluster, 5..16, LONG_STEP_MILLIS);
    cluster.run_rounds(7);
    let row_count = cluster.get_status(15).retained_row_count;
    cluster.crash_servers(5..16);
    step_clocks(&mut cluster, 5..16, -LONG_STEP_MILLIS);
    (0..5).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(2);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.wait_for_status(0, 12, |status| status.retained_row_count + missing_row_count >= row_count);
    (5..16).for_each(|server| cluster.restart_server(server));
    cluster.wait_for_status(0, 12, |status| status.retained_row_count >= row_count + 5);
}

/// With t = 3 a round needs all servers, so only blocks and an epoch record the wrong time.
#[test]
fn delayed_restart_resumes_mail_after_all_clocks_were_ahead_in_a_stall() {
    let mut cluster = Cluster::start_network(9, 10, ParameterChanges { min_threshold: Some(3), ..Default::default() });
    cluster.crash_servers(9..10);
    run_with_wrong_clocks(&mut cluster, 0..9, LONG_STEP_MILLIS, 4);
    cluster.run_rounds(2);
    cluster.restart_server(9);
    cluster.run_rounds(6);
    assert_eq!(query_verdict(&mut cluster), "The network is not delivering mail.");
    assert!(cluster.get_status(0).waiting_reason.is_some_and(|reason| reason.contains("rounds ahead")));
    let (order, _) = sign_restart(&mut cluster, None).unwrap();
    cluster.run_rounds(4);
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(4);
    assert_new_text_is_read(&mut cluster);
}

#[test]
fn old_copy_of_the_directory_with_a_higher_serial_imports_the_moved_start() {
    let mut cluster = Cluster::start_network(8, 10, ParameterChanges::default());
    let old_registry = cluster.network.organizer.get_registry().clone();
    run_with_wrong_clocks(&mut cluster, 0..10, LONG_STEP_MILLIS, 4);
    cluster.run_rounds(2);
    let (order, _) = sign_restart(&mut cluster, None).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(4);

    cluster.network.organizer.restore_registry(old_registry).unwrap();
    let changes = ParameterChanges { epoch_rounds: Some(30), ..Default::default() };
    (0..2).for_each(|_| _ = cluster.network.organizer.set_parameters(&changes).unwrap());
    let (directory, credential) =
        (tempfile::tempdir().unwrap(), cluster.network.organizer.authorize_monitor(Duration::MAX));
    let path = directory.path().join("members.txt");
    let members_path = Some(path.clone());
    let run_monitor =
        |environment| async move { Monitor::open(environment, credential, members_path)?.query_health().await };
    cluster.simulation.run_task(cluster.organizer_host, 10 * ROUND, run_monitor).unwrap().unwrap();
    cluster.network.organizer.import_membership(qpost_admin::load_token(path.to_str().unwrap()).unwrap()).unwrap();
    let order = cluster.network.organizer.set_parameters(&changes).unwrap();
    cluster.submit_order(order).expect("the order has the earlier start_unix_millis");
}

/// The client uses no round twice, so it must not follow the wrong clocks.
#[test]
fn online_client_skips_no_round_after_most_clocks_are_corrected() {
    let mut cluster = Cluster::start_network(6, 10, ParameterChanges::default());
    run_with_wrong_clocks(&mut cluster, 0..6, 20 * ROUND.as_millis() as i64, 10);
    cluster.run_rounds(24);
    let delivered = cluster.servers[9].log.lock().delivered.clone();
    let is_skipped = |&round: &u64| !delivered.contains(SubmissionId { round, client: ClientId(0) });
    let rounds = Vec::from_iter((20..35).filter(is_skipped));
    assert!(rounds.is_empty(), "the client skipped rounds {rounds:?}");
}
