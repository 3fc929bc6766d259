//! Rounds resume after a stall, and deliver every submission that was saved during it.

use std::time::Duration;

use qpost_admin::ParameterChanges;
use qpost_simulation::{HostId, ProcessingTime, Simulation};

use crate::cluster::{Cluster, ClusterOptions, ROUND};
use crate::disk::wait_for_client_problem;

/// Returns a network of 7 members of which 6 run, so that the ledger decides but no round commits. Only client 0 is online.
fn start_stalled_network(seed: u64, client_count: usize, changes: ParameterChanges) -> Cluster {
    let options = ClusterOptions { client_count, has_jitter: false, row_count: 0 };
    let mut cluster = Cluster::start_with_options(seed, 10, changes, options);
    (1..client_count).for_each(|client| cluster.stop_client(client));
    cluster.crash_servers(7..10);
    cluster.remove_absent_members(0, 7);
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

/// With one lane, resharing 300 mailboxes takes 18 rounds at 1 Mbit/s. Some connections then carry nothing for a whole round.
#[test]
fn shuffle_that_takes_over_four_rounds_on_the_declared_uplinks_commits() {
    assert_slow_commit(2, 122, 20);
    assert_slow_commit(2, 300, 22);
}

/// The transfers need about 19.4 rounds, so a single seed can pass.
#[test]
fn slow_shuffle_of_300_mailboxes_commits_within_20_rounds() {
    (2..10).for_each(|seed| assert_slow_commit(seed, 300, 20));
}

fn assert_slow_commit(seed: u64, client_capacity: u16, round_count: u32) {
    let changes = ParameterChanges { client_capacity: Some(client_capacity.into()), ..Default::default() };
    let mut cluster = Cluster::start_network(seed, 10, changes);
    crate::publication::save_message_and_leave(&mut cluster);
    cluster.stop_client(1);
    cluster.crash_servers(0..10);
    for server in 0..10 {
        cluster.servers[server].log.lock().upload_mbit_per_second = 1.try_into().ok();
        cluster.simulation.set_host_bandwidth(cluster.servers[server].host, 1_000_000.try_into().ok());
        cluster.restart_server(server);
    }
    let (log, start_time) = (cluster.servers[0].log.clone(), cluster.simulation.get_elapsed());
    let delivered_count = log.lock().delivered.len();
    let result = cluster.simulation.run_until(round_count * ROUND, || log.lock().delivered.len() > delivered_count);
    assert!(result.is_ok(), "no submission was committed; abort_reasons is {:?}", log.lock().abort_reasons);
    assert!(cluster.simulation.get_elapsed() - start_time > 5 * ROUND);
}

/// Restarts a network with declared uplinks of 1 Mbit/s, and queues a text. Resharing 122 mailboxes takes 8 rounds.
fn start_slow_network(seed: u64, client_capacity: u16, bits_per_second: u64) -> Cluster {
    let changes = ParameterChanges { client_capacity: Some(client_capacity.into()), ..Default::default() };
    let mut cluster = Cluster::start_network(seed, 10, changes);
    cluster.crash_servers(0..10);
    for server in 0..10 {
        cluster.servers[server].log.lock().upload_mbit_per_second = 1.try_into().ok();
        cluster.simulation.set_host_bandwidth(cluster.servers[server].host, bits_per_second.try_into().ok());
        cluster.restart_server(server);
    }
    cluster.send_text(0, 1);
    cluster
}

#[test]
fn mail_is_read_between_shuffles_that_take_over_four_rounds() {
    (1..=2).for_each(|seed| start_slow_network(seed, 122, 1_000_000).assert_all_read(60));
}

#[test]
fn mail_is_read_between_slow_shuffles_of_300_mailboxes() {
    for seed in 1..=2 {
        let mut cluster = start_slow_network(seed, 300, 1_000_000);
        let log = cluster.clients[1].1.clone();
        let result = cluster.simulation.run_until(60 * ROUND, || !log.lock().read_texts.is_empty());
        assert!(result.is_ok(), "the text is unread after 60 rounds with seed {seed}");
        cluster.assert_all_read(1);
    }
}

#[test]
fn servers_that_declare_too_little_exceed_it_and_deliver_sooner() {
    start_slow_network(3, 300, 1_000_000_000).assert_all_read(25);
}

/// Queues a text after `limit_server` has overloaded every server, and fails unless it is read within `round_count`.
fn assert_read_under_overload(client_count: usize, round_count: u32, limit_server: impl Fn(&mut Simulation, HostId)) {
    let options = ClusterOptions { client_count, has_jitter: true, row_count: 0 };
    let mut cluster = Cluster::start_with_options(6, 10, ParameterChanges::default(), options);
    cluster.servers.iter().for_each(|server| limit_server(&mut cluster.simulation, server.host));
    cluster.run_rounds(5);
    cluster.send_text(0, 1);
    cluster.assert_all_read(round_count);
}

/// The messages of a round take each processor about 1.3 rounds.
#[test]
fn new_mail_is_read_after_a_sudden_overload_of_the_processors() {
    let time = ProcessingTime { per_message: Duration::from_millis(40), ..Default::default() };
    assert_read_under_overload(2, 40, |simulation, host| simulation.set_host_processing_time(host, time));
}

/// The servers send about 1.5 MB per round, which fills these links, and assume a hundred times their rate.
#[test]
fn new_mail_is_read_on_full_links_whose_rate_is_not_declared() {
    assert_read_under_overload(12, 80, |simulation, host| {
        simulation.set_host_bandwidth(host, 1_200_000.try_into().ok());
    });
}

/// A server's shares of the replies to 12 clients take over two rounds at 100 kbit/s, and clients wait for no later reply.
#[test]
fn client_is_told_while_links_cannot_carry_the_replies_of_one_round_and_reads_its_mail_afterwards() {
    let options = ClusterOptions { client_count: 12, has_jitter: false, row_count: 0 };
    let mut cluster = Cluster::start_with_options(4, 10, ParameterChanges::default(), options);
    cluster.stop_client(1);
    cluster.send_text(0, 1);
    let log = cluster.clients[0].1.clone();
    cluster.simulation.run_until(5 * ROUND, || log.lock().delivered_count > 0).unwrap();
    cluster
        .servers
        .iter()
        .for_each(|server| cluster.simulation.set_host_bandwidth(server.host, 100_000.try_into().ok()));
    cluster.start_client(1);
    cluster.run_rounds(30);
    assert!(cluster.clients[1].1.lock().read_texts.is_empty(), "the links have carried a reply");
    wait_for_client_problem(&mut cluster, 1, "too slow");
    cluster.servers.iter().for_each(|server| cluster.simulation.set_host_bandwidth(server.host, None));
    cluster.assert_all_read(20);
}

/// Returns the longer wait for the first two commits after an overload of `overload_rounds`.
fn measure_commit_interval_after_overload(bits_per_second: u64, overload_rounds: u32) -> Duration {
    let options = ClusterOptions { client_count: 12, has_jitter: false, row_count: 0 };
    let mut cluster = Cluster::start_with_options(4, 10, ParameterChanges::default(), options);
    let hosts = Vec::from_iter(cluster.servers.iter().map(|server| server.host));
    hosts.iter().for_each(|&host| cluster.simulation.set_host_bandwidth(host, bits_per_second.try_into().ok()));
    cluster.run_rounds(overload_rounds);
    hosts.iter().for_each(|&host| cluster.simulation.set_host_bandwidth(host, None));
    let log = cluster.servers[0].log.clone();
    let wait_for_commit = |_| {
        let (commit_count, start) = (log.lock().commits.len(), cluster.simulation.get_elapsed());
        cluster.simulation.run_until(20 * ROUND, || log.lock().commits.len() > commit_count).unwrap();
        cluster.simulation.get_elapsed() - start
    };
    (0..2).map(wait_for_commit).max().unwrap()
}

#[test]
fn rounds_commit_without_a_pause_after_an_overload_has_ended() {
    // The pause begins only if the overload ends during a long shuffle.
    let cases = Vec::from_iter((16..40).flat_map(|rounds| [(1_200_000, rounds), (800_000, rounds)]));
    let check_case = |&case: &(u64, u32)| {
        let interval = measure_commit_interval_after_overload(case.0, case.1);
        assert!(interval < 4 * ROUND, "the pause outlasts the overload {case:?}: no commit for {interval:?}");
    };
    std::thread::scope(|scope| {
        cases.chunks(8).for_each(|cases| _ = scope.spawn(move || cases.iter().for_each(check_case)))
    });
}

/// Runs 30 rounds, and fails if two in a row have no commit, or a later text is not read.
fn assert_steady_commits(cluster: &mut Cluster) {
    let log = cluster.servers[5].log.clone();
    let first_index = log.lock().commits.len() - 1;
    cluster.run_rounds(30);
    let rounds = Vec::from_iter(log.lock().commits[first_index..].iter().map(|&(round, _)| round));
    assert!(rounds.len() >= 15 && rounds.windows(2).all(|pair| pair[1] <= pair[0] + 2), "rounds is {rounds:?}");
    cluster.send_text(0, 1);
    cluster.assert_all_read(6);
}

#[test]
fn server_whose_link_is_far_below_its_declared_rate_costs_at_most_one_commit_in_a_row() {
    let options = ClusterOptions { client_count: 12, has_jitter: true, row_count: 0 };
    let mut cluster = Cluster::start_with_options(1, 10, ParameterChanges::default(), options);
    cluster.simulation.set_host_bandwidth(cluster.servers[0].host, 1_000_000.try_into().ok());
    assert_steady_commits(&mut cluster);
}

/// The messages of a round take each processor about half of it.
#[test]
fn orders_for_short_epochs_and_a_higher_capacity_stall_no_busy_servers() {
    let mut cluster = Cluster::start_network(1, 10, ParameterChanges::default());
    let time = ProcessingTime { per_message: Duration::from_millis(15), ..Default::default() };
    cluster.servers.iter().for_each(|server| cluster.simulation.set_host_processing_time(server.host, time));
    for changes in [
        ParameterChanges { epoch_rounds: Some(3), ..Default::default() },
        ParameterChanges { client_capacity: Some(30), ..Default::default() },
    ] {
        let order = cluster.network.organizer.set_parameters(&changes).unwrap();
        cluster.submit_order(order).unwrap();
    }
    assert_steady_commits(&mut cluster);
}

/// Returns the commits of server 0 in the 12 rounds after 3 of 10 servers have become slow receivers, or with `None` have crashed.
fn count_commits_beside_slow_receivers(seed: u64, per_byte: Option<Duration>) -> usize {
    let changes = ParameterChanges { client_capacity: Some(60), ..Default::default() };
    let mut cluster = Cluster::start_network(seed, 10, changes);
    cluster.crash_servers(0..10);
    for server in 0..10 {
        cluster.servers[server].log.lock().upload_mbit_per_second = 4.try_into().ok();
        cluster.simulation.set_host_bandwidth(cluster.servers[server].host, 4_000_000.try_into().ok());
        cluster.restart_server(server);
    }
    cluster.run_rounds(6);
    match per_byte.map(|per_byte| ProcessingTime { per_byte, ..Default::default() }) {
        Some(time) => {
            (7..10).for_each(|server| cluster.simulation.set_host_processing_time(cluster.servers[server].host, time))
        }
        None => cluster.crash_servers(7..10),
    }
    cluster.run_rounds(3);
    let start_count = cluster.servers[0].log.lock().commits.len();
    cluster.run_rounds(12);
    cluster.servers[0].log.lock().commits.len() - start_count
}

/// A shuffle takes over a round. The slow servers are t + 1, and leave for the next round's attempt while it runs.
#[test]
fn three_slow_receivers_of_10_end_no_shuffle_of_the_other_seven() {
    let [healthy_count, slow_count] =
        [0, 24].map(|micros| count_commits_beside_slow_receivers(1, Some(Duration::from_micros(micros))));
    assert!(
        healthy_count >= 7 && slow_count + 2 >= healthy_count,
        "slow_count is {slow_count}, and healthy_count is {healthy_count}"
    );
}

#[test]
fn three_slow_receivers_of_10_cost_no_more_commits_than_their_crash() {
    let [crash_count, slow_count] =
        [None, Some(Duration::from_micros(24))].map(|per_byte| count_commits_beside_slow_receivers(1, per_byte));
    println!("slow_count is {slow_count}, and crash_count is {crash_count}");
    assert!(crash_count >= 11, "crash_count is {crash_count}");
    assert!(slow_count + 2 >= crash_count, "slow_count is {slow_count}, and crash_count is {crash_count}");
}
