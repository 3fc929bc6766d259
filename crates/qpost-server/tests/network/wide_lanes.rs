//! Wide lanes, and the fallback from them.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use qpost_admin::ParameterChanges;
use qpost_protocol::parameters::{MAILBOX_RESHARE_ROUNDS, WIDE_FAILURE_ROUNDS, WideLanes, get_crash_tolerance};
use qpost_protocol::{Round, ServerId};
use qpost_server::{Observer, Phase};

use crate::cluster::{Cluster, ROUND};

/// The smallest network with wide lanes.
const SERVER_COUNT: usize = 55;
const THRESHOLD: usize = 11;
const BYZANTINE_SERVERS: std::ops::Range<usize> = SERVER_COUNT - THRESHOLD..SERVER_COUNT;

/// The longest message of each step, by the round and the index of the shuffle attempt.
type MessageSizes = BTreeMap<(Round, u8), BTreeMap<String, usize>>;

/// Returns the stage, the round and the index of the attempt of `payload`. Only shuffles have a positive stage.
fn parse_attempt(payload: &[u8]) -> Option<(u64, Round, u8)> {
    Some(postcard::take_from_bytes(payload).ok()?.0)
}

struct SizeRecorder(Arc<Mutex<MessageSizes>>);

impl Observer for SizeRecorder {
    fn intercept_payload(&self, _: ServerId, step: &str, payload: &mut Vec<u8>) {
        if let ("input" | "results" | "powers", Some((1.., round, index))) = (step, parse_attempt(payload)) {
            let mut sizes = self.0.lock();
            let size = sizes.entry((round, index)).or_default().entry(step.into()).or_default();
            *size = payload.len().max(*size);
        }
    }
}

/// Enters each first attempt of a shuffle or a preparation, and then takes no part in its layers. It denies that it lags,
/// so that the network looks healthy.
struct FirstAttemptEraser;

impl Observer for FirstAttemptEraser {
    fn intercept_payload(&self, _: ServerId, step: &str, payload: &mut Vec<u8>) {
        if step == "ready" {
            // The flag follows the attempt, the kind of the message, and the rates of the link.
            let (_, suffix) = postcard::take_from_bytes::<((u64, Round, u8), u8, [u64; 2])>(payload).unwrap();
            let index = payload.len() - suffix.len();
            let is_lagging = &mut payload[index];
            assert!(*is_lagging <= 1, "is_lagging is {is_lagging}, which is no flag");
            *is_lagging = 0;
        }
        let is_dealing = matches!(step, "powers" | "input" | "first_stage" | "addresses" | "results");
        if (is_dealing || step == "report") && matches!(parse_attempt(payload), Some((_, _, 0))) {
            payload.clear();
        }
    }
}

/// Starts a network whose latest commit had wide lanes, and records the shuffles of its honest servers.
fn start_wide_network() -> (Cluster, Arc<Mutex<MessageSizes>>) {
    let (mut cluster, sizes) = (Cluster::start_network(1, SERVER_COUNT, ParameterChanges::default()), Arc::default());
    for server in &cluster.servers[..BYZANTINE_SERVERS.start] {
        *server.interceptor.lock() = Some(Box::new(SizeRecorder(Arc::clone(&sizes))));
    }
    cluster.send_text(0, 1);
    cluster.run_rounds(1);
    (cluster, sizes)
}

/// Returns the attempts that have computed their own permutations.
fn list_unprepared_attempts(sizes: &MessageSizes) -> Vec<(Round, u8)> {
    sizes.iter().filter(|(_, steps)| steps.contains_key("powers")).map(|(&attempt, _)| attempt).collect()
}

/// Returns whether each attempt that reached the results dealt as few sharings of them as the first, which is wide.
fn list_widths(sizes: &MessageSizes) -> Vec<bool> {
    let byte_counts = Vec::from_iter(sizes.values().filter_map(|steps| steps.get("results")));
    byte_counts.iter().map(|&&byte_count| byte_count < byte_counts[0] * 11 / 10).collect()
}

#[test]
fn crash_of_a_fifth_during_a_wide_attempt_costs_one_retry_and_no_preparation() {
    let (mut cluster, sizes) = start_wide_network();
    let log = cluster.servers[0].log.clone();
    cluster.simulation.run_until(2 * ROUND, || log.lock().phase == Some(Phase::Shuffle)).unwrap();
    cluster.crash_servers(BYZANTINE_SERVERS);
    let commit_count = log.lock().commits.len();
    cluster.send_text(1, 0);
    cluster.run_rounds(5);
    cluster.assert_all_read(1);
    let attempt_counts = Vec::from_iter(log.lock().commits[commit_count..].iter().map(|&(_, count)| count));
    assert_eq!(attempt_counts, [2, 1, 1, 1, 1]);
    assert_eq!(list_unprepared_attempts(&sizes.lock()), []);
    assert_eq!(list_widths(&sizes.lock())[..3], [true, false, false]);
}

/// The restarted servers hold no preparation, like those that were late for a batch.
#[test]
fn crash_of_30_percent_needs_no_preparation_although_a_tenth_hold_none() {
    let (mut cluster, sizes) = start_wide_network();
    cluster.crash_servers(1..7);
    (1..7).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(1);
    let log = cluster.servers[0].log.clone();
    cluster.simulation.run_until(2 * ROUND, || log.lock().phase == Some(Phase::Shuffle)).unwrap();
    cluster.crash_servers(SERVER_COUNT - get_crash_tolerance(SERVER_COUNT)..SERVER_COUNT);
    let commit_count = log.lock().commits.len();
    cluster.run_rounds(4);
    assert!(log.lock().commits.len() >= commit_count + 4, "{:?}", log.lock().commits);
    assert_eq!(list_unprepared_attempts(&sizes.lock()), []);
}

#[test]
fn server_with_stale_mailboxes_holds_no_shares_until_the_next_reshare() {
    let (mut cluster, _) = start_wide_network();
    cluster.crash_servers(1..2);
    cluster.run_rounds(1);
    cluster.restart_server(1);
    cluster.send_text(1, 0);
    let log = cluster.servers[1].log.clone();
    let has_committed = |round| log.lock().commits.last().is_some_and(|commit| commit.0 >= round);
    cluster.simulation.run_until(6 * ROUND, || has_committed(MAILBOX_RESHARE_ROUNDS - 1)).unwrap();
    cluster.simulation.run_for(ROUND / 4).unwrap();
    assert_eq!((cluster.get_status(1).rounds_served, cluster.get_status(1).missing_row_count), (0, 0));
    cluster.assert_all_read(0);
    cluster.run_rounds(1);
    assert_eq!(cluster.get_status(1).rounds_served, 1);
    assert!(log.lock().commits.iter().all(|commit| commit.1 == 1));
}

/// Runs `round_count` rounds in which a fifth of the servers try to fail every wide attempt. Returns the rounds with a retry,
/// counted from the first.
fn force_fallbacks(round_count: u32) -> Vec<Round> {
    let wide = WideLanes::choose(SERVER_COUNT, THRESHOLD).unwrap();
    assert!(SERVER_COUNT - THRESHOLD < wide.receiver_count);
    let (mut cluster, sizes) = start_wide_network();
    for server in &cluster.servers[BYZANTINE_SERVERS] {
        *server.interceptor.lock() = Some(Box::new(FirstAttemptEraser));
    }
    let commit_count = cluster.servers[0].log.lock().commits.len();
    cluster.send_text(1, 0);
    cluster.run_rounds(round_count);
    cluster.assert_all_read(1);
    let commits = cluster.servers[0].log.lock().commits.split_off(commit_count);
    assert!(commits.len() >= round_count as usize - 1, "{commits:?}");
    assert!(
        commits.iter().zip(commits[0].0..).all(|(commit, round)| commit.0 == round && commit.1 <= 2),
        "{commits:?}"
    );
    assert_eq!(list_unprepared_attempts(&sizes.lock()), []);
    commits.iter().filter(|commit| commit.1 > 1).map(|commit| commit.0 - commits[0].0).collect()
}

#[test]
fn byzantine_fifth_fails_only_the_first_of_the_attempts_that_it_attacks() {
    assert_eq!(force_fallbacks(6), [0]);
}

#[test]
#[ignore = "takes minutes"]
fn byzantine_fifth_fails_one_attempt_in_65_rounds() {
    assert_eq!(force_fallbacks(70), [0, WIDE_FAILURE_ROUNDS + 1]);
}
