//! After a fault or an overload, no further work keeps the network from committing and reading.

use std::collections::{BTreeMap, BTreeSet};
use std::num::{NonZeroU32, NonZeroU64};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use qpost_admin::ParameterChanges;
use qpost_protocol::codec::encode;
use qpost_protocol::{ClientId, Round, ServerId};
use qpost_server::{Observer, Phase};
use qpost_simulation::{HostId, ProcessingTime, Simulation};

use crate::cluster::{Cluster, ClusterOptions, ROUND, Server, ServerLog};
use crate::timeline::get_commit_delay;

/// The promised rounds after a fault within which new mail is read.
const RESUMPTION_ROUNDS: u32 = 6;

pub fn start_cluster(seed: u64, server_count: usize, client_count: usize) -> Cluster {
    let options = ClusterOptions { client_count, has_jitter: true, row_count: 0 };
    Cluster::start_with_options(seed, server_count, ParameterChanges::default(), options)
}

pub fn run_until_round_time(cluster: &mut Cluster, round_time: f64) {
    let elapsed = Duration::from_millis(cluster.simulation.get_unix_millis() - cluster.start_unix_millis);
    cluster.simulation.run_for(ROUND.mul_f64(round_time) - elapsed).unwrap();
}

fn set_bandwidth(cluster: &mut Cluster, bits_per_second: Option<NonZeroU64>) {
    cluster.servers.iter().for_each(|server| cluster.simulation.set_host_bandwidth(server.host, bits_per_second));
}

/// Restarts all servers in round 3 with declared links of `mbit_per_second`, and limits the links to that in round 6.
pub fn limit_links(cluster: &mut Cluster, mbit_per_second: u32) {
    run_until_round_time(cluster, 3.6);
    cluster.crash_servers(0..cluster.servers.len());
    for server in 0..cluster.servers.len() {
        cluster.servers[server].log.lock().upload_mbit_per_second = NonZeroU32::new(mbit_per_second);
        cluster.restart_server(server);
    }
    run_until_round_time(cluster, 6.6);
    set_bandwidth(cluster, NonZeroU64::new(u64::from(mbit_per_second) * 1_000_000));
}

fn send_six_texts(cluster: &mut Cluster) {
    (0..6).for_each(|client| cluster.send_text(client, (client + 1) % 6));
}

pub fn list_answered_clients(cluster: &Cluster, round: Round) -> BTreeSet<ClientId> {
    let fetches = cluster.servers.iter().flat_map(|server| server.log.lock().answered_polls.clone());
    fetches.filter(|fetch| fetch.0 == round).map(|(_, client)| client).collect()
}

pub fn list_unanswered_rounds(cluster: &Cluster, rounds: Range<Round>) -> Vec<Round> {
    rounds.filter(|&round| list_answered_clients(cluster, round).is_empty()).collect()
}

/// `servers` stop without closing their connections at `fault_time`, during a shuffle on links that are under half used.
fn assert_mail_is_read_after_power_loss(seed: u64, servers: Range<usize>, fault_time: f64) {
    let mut cluster = start_cluster(seed, 20, 36);
    limit_links(&mut cluster, 5);
    run_until_round_time(&mut cluster, fault_time);
    servers.for_each(|server| cluster.simulation.pause_host(cluster.servers[server].host));
    send_six_texts(&mut cluster);
    cluster.assert_all_read(RESUMPTION_ROUNDS);
    run_until_round_time(&mut cluster, fault_time + 9.0);
    let first_round = fault_time as Round + 1;
    assert_eq!(list_unanswered_rounds(&cluster, first_round..first_round + 6), Vec::<Round>::new());
}

#[test]
fn mail_is_read_after_a_power_loss_of_30_percent_during_a_shuffle() {
    assert_mail_is_read_after_power_loss(1, 14..20, 10.35);
}

#[test]
fn late_shuffles_after_a_power_loss_leave_the_polls_a_part_of_the_links() {
    assert_mail_is_read_after_power_loss(2, 0..6, 11.2);
}

/// Three seconds at half the rate make the servers regard the mesh as overloaded, as the bursts on real half-used links do.
#[test]
fn mail_is_read_after_a_power_loss_of_30_percent_with_the_leader_on_links_that_have_had_queues() {
    let mut cluster = start_cluster(1, 20, 36);
    limit_links(&mut cluster, 5);
    for (time, bits_per_second) in [(9.1, 2_500_000), (9.4, 5_000_000)] {
        run_until_round_time(&mut cluster, time);
        set_bandwidth(&mut cluster, NonZeroU64::new(bits_per_second));
    }
    run_until_round_time(&mut cluster, 10.35);
    (7..13).for_each(|server| cluster.simulation.pause_host(cluster.servers[server].host));
    send_six_texts(&mut cluster);
    cluster.assert_all_read(RESUMPTION_ROUNDS);
    let has_lost_leader =
        |server: &Server| server.log.lock().abort_reasons.iter().any(|reason| reason.starts_with("leader 7 "));
    assert!(cluster.servers.iter().any(has_lost_leader), "server 7 has not led the shuffle");
}

/// 60 servers have wide lanes and whole rows, like 500. Both fall back when `stop_host` stops `servers` during a shuffle, which
/// enlarges the work. The messages of a healthy round take about half of each processor.
fn assert_mail_is_read_after_loss_in_large_network(servers: Range<usize>, stop_host: fn(&mut Simulation, HostId)) {
    let mut cluster = start_cluster(1, 60, 12);
    let time = ProcessingTime { per_message: Duration::from_millis(3), ..Default::default() };
    cluster.servers.iter().for_each(|server| cluster.simulation.set_host_processing_time(server.host, time));
    run_until_round_time(&mut cluster, 5.15);
    servers.for_each(|server| stop_host(&mut cluster.simulation, cluster.servers[server].host));
    send_six_texts(&mut cluster);
    cluster.assert_all_read(RESUMPTION_ROUNDS);
}

#[test]
fn mail_is_read_after_a_power_loss_of_a_fifth_of_60_busy_servers() {
    assert_mail_is_read_after_loss_in_large_network(48..60, Simulation::power_off_host);
}

#[test]
fn mail_is_read_after_a_crash_of_30_percent_of_60_busy_servers() {
    assert_mail_is_read_after_loss_in_large_network(42..60, Simulation::crash_host);
}

/// Records the index of each shuffle attempt that deals its results.
struct ResultRecorder(Arc<Mutex<Vec<u8>>>);

impl Observer for ResultRecorder {
    fn intercept_payload(&self, _: ServerId, step: &str, payload: &mut Vec<u8>) {
        self.0.lock().extend(find_shuffle_attempt(payload).filter(|_| step == "results").map(|id| id.2));
    }
}

/// The 14 survivors include the leader, and pass every layer. A commit of 20 participants needs 15 holders.
#[test]
fn shuffle_that_too_few_survivors_can_commit_ends_before_its_results() {
    let mut cluster = start_cluster(1, 20, 2);
    run_until_round_time(&mut cluster, 9.9);
    let (log, indices) = (cluster.servers[0].log.clone(), Arc::<Mutex<Vec<u8>>>::default());
    cluster
        .servers
        .iter()
        .for_each(|server| *server.interceptor.lock() = Some(Box::new(ResultRecorder(indices.clone()))));
    cluster.simulation.run_until(ROUND, || log.lock().phase == Some(Phase::Shuffle)).unwrap();
    cluster.crash_servers(14..20);
    run_until_round_time(&mut cluster, 10.9);
    assert_eq!(log.lock().commits.last(), Some(&(9, 2)));
    assert!(!indices.lock().contains(&0), "the first attempt has dealt its results");
    let has_ended_attempt =
        |server: &Server| server.log.lock().abort_reasons.iter().any(|reason| reason.contains("needs 15"));
    assert!(cluster.servers.iter().any(has_ended_attempt), "the leader has not survived");
}

/// Each shuffle has three cells per mailbox, and takes about five rounds. The replies to all fetches would take half of the link.
#[test]
fn polls_are_never_unanswered_twice_in_a_row_on_links_with_two_fifths_of_the_needed_rate() {
    let mut cluster = start_cluster(1, 10, 24);
    limit_links(&mut cluster, 2);
    run_until_round_time(&mut cluster, 24.0);
    let unanswered_rounds = list_unanswered_rounds(&cluster, 8..21);
    assert!(
        unanswered_rounds.windows(2).all(|pair| pair[0] + 1 < pair[1]),
        "unanswered_rounds is {unanswered_rounds:?}"
    );
}

/// Counts the fetches of `rounds` with two gateways that one of them has answered, and those that both have.
fn count_answered_fetches(
    cluster: &Cluster,
    rounds: Range<Round>,
    list_answered: impl Fn(&ServerLog) -> Vec<(Round, ClientId)>,
) -> [usize; 2] {
    let mut gateway_counts = BTreeMap::<_, [usize; 2]>::new();
    for server in &cluster.servers {
        let log = server.log.lock();
        log.fetch_times.keys().for_each(|&fetch| gateway_counts.entry(fetch).or_default()[0] += 1);
        list_answered(&log).into_iter().for_each(|fetch| gateway_counts.entry(fetch).or_default()[1] += 1);
    }
    gateway_counts.retain(|(round, _), _| rounds.contains(round));
    [1, 2].map(|answer_count| gateway_counts.values().filter(|&&counts| counts == [2, answer_count]).count())
}

/// A Byzantine gateway can withhold each reply that only it has. Late replies make every client use two gateways.
#[test]
fn second_gateways_get_the_mailboxes_and_the_spare_capacity_of_a_full_link() {
    let mut cluster = start_cluster(1, 10, 24);
    limit_links(&mut cluster, 2);
    run_until_round_time(&mut cluster, 24.0);
    let list_mailboxes = |log: &ServerLog| {
        Vec::from_iter(log.fetch_times.iter().filter(|(_, times)| times.len() > 1).map(|(&fetch, _)| fetch))
    };
    let mailbox_counts = count_answered_fetches(&cluster, 10..21, list_mailboxes);
    let poll_counts = count_answered_fetches(&cluster, 10..21, |log| log.answered_polls.iter().copied().collect());
    assert!(
        mailbox_counts[1] > 2 * mailbox_counts[0] && poll_counts[1] > poll_counts[0] / 4,
        "mailbox_counts is {mailbox_counts:?}, and poll_counts is {poll_counts:?}"
    );
}

/// Records the round and the bytes of each message with shares of mailboxes.
struct MailboxMeter(Arc<Mutex<BTreeMap<Round, usize>>>);

impl Observer for MailboxMeter {
    fn intercept_payload(&self, _: ServerId, step: &str, payload: &mut Vec<u8>) {
        if let (Ok(((0u8, round), _)), "mailbox return") = (postcard::take_from_bytes::<(u8, Round)>(payload), step) {
            *self.0.lock().entry(round).or_default() += payload.len();
        }
    }
}

/// Clients without a reply add a second gateway, and each gateway would get the same mailboxes again in every round.
#[test]
fn mailboxes_take_no_more_of_a_full_link_than_of_an_idle_one() {
    let [idle_bytes, full_bytes] = [100, 1].map(|mbit_per_second| {
        let (mut cluster, byte_counts) = (start_cluster(1, 10, 24), Arc::<Mutex<BTreeMap<_, _>>>::default());
        limit_links(&mut cluster, mbit_per_second);
        *cluster.servers[3].interceptor.lock() = Some(Box::new(MailboxMeter(byte_counts.clone())));
        run_until_round_time(&mut cluster, 20.0);
        byte_counts.lock().range(10..18).map(|(_, byte_count)| byte_count).sum::<usize>()
    });
    assert!((1..=idle_bytes).contains(&full_bytes), "full_bytes is {full_bytes}, idle_bytes is {idle_bytes}");
}

/// The shuffles run without a pause, and each takes over two rounds.
#[test]
fn polls_are_answered_in_every_round_on_links_with_half_of_the_needed_rate() {
    let mut cluster = start_cluster(1, 20, 36);
    limit_links(&mut cluster, 2);
    run_until_round_time(&mut cluster, 20.0);
    assert_eq!(list_unanswered_rounds(&cluster, 8..18), Vec::<Round>::new());
}

/// Each shuffle has three cells per mailbox, and takes about ten rounds.
#[test]
#[should_panic(expected = "H280")]
fn polls_are_answered_in_every_round_on_links_with_a_fifth_of_the_needed_rate() {
    let mut cluster = start_cluster(1, 10, 24);
    limit_links(&mut cluster, 1);
    run_until_round_time(&mut cluster, 24.0);
    let unanswered_rounds = list_unanswered_rounds(&cluster, 10..22);
    assert!(unanswered_rounds.is_empty(), "H280: no fetch was answered in {unanswered_rounds:?}");
}

/// Makes the scan of each fetch take a quarter of a round.
struct SlowProcessor;

impl Observer for SlowProcessor {
    fn get_fetch_scan_delay(&self) -> Option<Duration> {
        Some(ROUND / 4)
    }
}

/// The 12 fetches of a round would take three rounds.
#[test]
fn slow_scans_answer_some_fetches_in_every_round_and_every_client_in_turn() {
    let mut cluster = start_cluster(1, 10, 24);
    cluster.servers.iter().for_each(|server| *server.interceptor.lock() = Some(Box::new(SlowProcessor)));
    run_until_round_time(&mut cluster, 24.0);
    // The first scan is abandoned, since its cost is unknown.
    let answered_counts = Vec::from_iter((5..22).map(|round| list_answered_clients(&cluster, round).len()));
    assert!(answered_counts.iter().all(|&count| count >= 2), "answered_counts is {answered_counts:?}");
    let clients = BTreeSet::from_iter((5..22).flat_map(|round| list_answered_clients(&cluster, round)));
    assert_eq!(clients.len(), 24);
    cluster.servers.iter().for_each(|server| *server.interceptor.lock() = None);
    send_six_texts(&mut cluster);
    cluster.assert_all_read(4);
}

/// Returns the stage, the round and the index of the shuffle attempt to which `payload` belongs, if there is one.
fn find_shuffle_attempt(payload: &[u8]) -> Option<(u64, Round, u8)> {
    postcard::take_from_bytes::<(u64, Round, u8)>(payload).ok().map(|(id, _)| id).filter(|id| id.0 > 0)
}

/// Records the rounds whose shuffle computes its own preparation.
struct InlinePreparationRecorder(Arc<Mutex<BTreeSet<Round>>>);

impl Observer for InlinePreparationRecorder {
    fn intercept_payload(&self, _: ServerId, step: &str, payload: &mut Vec<u8>) {
        self.0.lock().extend(find_shuffle_attempt(payload).filter(|_| step == "powers").map(|id| id.1));
    }
}

/// The 10 remaining holders of the preparations are too few to use them, and the 4 other servers too few to start a batch.
#[test]
fn preparations_that_too_few_survivors_hold_are_replaced() {
    let mut cluster = start_cluster(1, 20, 2);
    run_until_round_time(&mut cluster, 3.4);
    cluster.crash_servers(10..20);
    (10..14).for_each(|server| cluster.restart_server(server));
    let rounds = Arc::<Mutex<BTreeSet<_>>>::default();
    *cluster.servers[0].interceptor.lock() = Some(Box::new(InlinePreparationRecorder(rounds.clone())));
    cluster.run_rounds(6);
    let rounds = rounds.lock();
    assert_eq!(rounds.len(), 1, "rounds is {rounds:?}");
}

/// Announces the retry of each first shuffle attempt in place of its report, like a server that has timed out alone.
struct EarlyLeaver;

impl Observer for EarlyLeaver {
    fn intercept_payload(&self, _: ServerId, step: &str, payload: &mut Vec<u8>) {
        const READY_KIND: u8 = 0;
        if let (Some((stage, round, 0)), "manifest") = (find_shuffle_attempt(payload), step) {
            *payload = encode(&(stage, round, 1u8, READY_KIND));
        }
    }
}

#[test]
fn attempt_whose_quorum_has_left_is_retried_without_a_timeout() {
    let mut cluster = start_cluster(1, 10, 2);
    cluster.crash_servers(7..10);
    run_until_round_time(&mut cluster, 6.9);
    *cluster.servers[6].interceptor.lock() = Some(Box::new(EarlyLeaver));
    for _ in 0..4 {
        cluster.run_rounds(1);
        assert!(get_commit_delay(&cluster) < 0.25, "commit delay is {}", get_commit_delay(&cluster));
    }
    assert!(cluster.servers[0].log.lock().commits.iter().any(|&(round, attempt_count)| round > 5 && attempt_count > 1));
}
