//! An overloaded network answers as many fetches as fit, and deals no others.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use qpost_protocol::poll::is_poll_scheduled;
use qpost_protocol::{ClientId, Round, ServerId, SubmissionId};
use qpost_server::Observer;

use crate::cluster::{Cluster, ROUND, ServerLog};
use crate::recovery::{limit_links, run_until_round_time, start_cluster};

const CLIENT_COUNT: usize = 30;
/// The lowest rate at which the predicted 5.1 MB of a round with that many clients on 10 servers fit the planned part of a link.
const FITTING_MBIT_PER_SECOND: u32 = 6;

type FetchSet = BTreeSet<(Round, ClientId)>;

fn collect_fetches(cluster: &Cluster, rounds: &Range<Round>, get_set: impl Fn(&ServerLog) -> &FetchSet) -> FetchSet {
    let fetches = cluster.servers.iter().flat_map(|server| get_set(&server.log.lock()).clone());
    fetches.filter(|(round, _)| rounds.contains(round)).collect()
}

/// Returns the answered scheduled fetches of each pass of `rounds`.
fn count_pass_answers(cluster: &Cluster, rounds: Range<Round>) -> Vec<usize> {
    let mut answered = collect_fetches(cluster, &rounds, |log| &log.answered_polls);
    answered.retain(|&(round, client)| is_poll_scheduled(SubmissionId { round, client }));
    rounds.step_by(2).map(|round| answered.range((round, ClientId(0))..(round + 2, ClientId(0))).count()).collect()
}

/// Like [`count_pass_answers`]. It also asserts that every other fetch was deferred before any dealing, and that no client has
/// repeated one, or given the next polls after a deferral to a second gateway.
fn count_answered_fetches(cluster: &Cluster, rounds: Range<Round>) -> Vec<usize> {
    let sent = collect_fetches(cluster, &rounds, |log| &log.received_polls);
    let answered = collect_fetches(cluster, &rounds, |log| &log.answered_polls);
    let deferred = collect_fetches(cluster, &rounds, |log| &log.deferred_polls);
    assert_eq!(Vec::from_iter(sent.difference(&answered)), Vec::from_iter(&deferred));
    for &(round, client) in
        deferred.iter().filter(|&&(round, client)| is_poll_scheduled(SubmissionId { round, client }))
    {
        assert!(!sent.contains(&(round + 1, client)), "client {client} has repeated the polls of round {round}");
        let next_fetch = (round + 2, client);
        let gateways = cluster.servers.iter().filter(|server| server.log.lock().received_polls.contains(&next_fetch));
        assert_eq!(gateways.count(), 1, "next_fetch is {next_fetch:?}");
    }
    count_pass_answers(cluster, rounds)
}

fn start_limited_cluster(mbit_per_second: u32) -> Cluster {
    let mut cluster = start_cluster(1, 10, CLIENT_COUNT);
    limit_links(&mut cluster, mbit_per_second);
    cluster
}

#[test]
fn all_fetches_are_answered_at_the_rate_that_fits() {
    let mut cluster = start_limited_cluster(FITTING_MBIT_PER_SECOND);
    run_until_round_time(&mut cluster, 15.0);
    assert_eq!(count_answered_fetches(&cluster, 8..12), [CLIENT_COUNT; 2]);
}

#[test]
fn half_of_the_fetches_of_every_pass_are_answered_at_five_sixths_of_the_rate_that_fits() {
    let mut cluster = start_limited_cluster(FITTING_MBIT_PER_SECOND * 5 / 6);
    run_until_round_time(&mut cluster, 23.0);
    let counts = count_answered_fetches(&cluster, 8..20);
    assert!(counts.iter().all(|count| 2 * count >= CLIENT_COUNT), "counts is {counts:?}");
}

#[test]
fn eighth_is_answered_at_half_of_the_rate_that_fits_and_all_is_normal_4_rounds_after_the_load_fits() {
    let (mut cluster, remaining_count) = (start_limited_cluster(FITTING_MBIT_PER_SECOND / 2), 6);
    for round in [8.5, 12.5, 16.5] {
        run_until_round_time(&mut cluster, round);
        (0..remaining_count).for_each(|client| cluster.send_text(client, (client + 1) % remaining_count));
    }
    run_until_round_time(&mut cluster, 22.7);
    (remaining_count..CLIENT_COUNT).for_each(|client| cluster.stop_client(client));
    // Behind a saturated shuffle, a gateway's fetches can miss the attempt.
    let counts = count_pass_answers(&cluster, 8..20);
    assert!(!collect_fetches(&cluster, &(8..20), |log| &log.deferred_polls).is_empty());
    assert!(counts.iter().all(|&count| 8 * count >= CLIENT_COUNT), "counts is {counts:?}");

    run_until_round_time(&mut cluster, 35.0);
    assert_eq!(count_answered_fetches(&cluster, 26..30), [remaining_count; 2]);
    let commits = Vec::from_iter(cluster.servers[0].log.lock().commits.iter().map(|&(round, _)| round));
    assert!((26..32).all(|round| commits.contains(&round)), "commits is {commits:?}");
    cluster.assert_all_read(0);
    assert!(cluster.clients.iter().all(|(_, log)| log.lock().resend_count == 0));
}

/// Makes the scan of each fetch take a ninth of a round.
struct SlowProcessor;

impl Observer for SlowProcessor {
    fn get_fetch_scan_delay(&self) -> Option<Duration> {
        Some(ROUND / 9)
    }
}

#[test]
fn slow_processors_answer_every_dealt_fetch_and_all_is_normal_4_rounds_after_they_recover() {
    let mut cluster = start_cluster(1, 10, 20);
    cluster.servers.iter().for_each(|server| *server.interceptor.lock() = Some(Box::new(SlowProcessor)));
    run_until_round_time(&mut cluster, 17.0);
    cluster.servers.iter().for_each(|server| *server.interceptor.lock() = None);
    run_until_round_time(&mut cluster, 25.0);
    let counts = count_answered_fetches(&cluster, 8..16);
    assert!(counts.iter().all(|count| (10..20).contains(count)), "counts is {counts:?}");
    assert_eq!(count_answered_fetches(&cluster, 20..24), [20; 2]);
    let commits = Vec::from_iter(cluster.servers[0].log.lock().commits.iter().map(|&(round, _)| round));
    assert_eq!(commits, Vec::from_iter(0..24));
}

/// Overwrites each capacity and each budget in the messages of `step` to the servers whose identifier has `receiver_parity`.
/// On virtual time a scan takes no time, so the last 8 of their 16 bytes are ones.
struct CapacityEraser {
    step: &'static str,
    receiver_parity: Option<u16>,
}

impl Observer for CapacityEraser {
    fn intercept_payload(&self, to: ServerId, step: &str, payload: &mut Vec<u8>) {
        let end = payload.windows(8).rposition(|bytes| bytes == [0xff; 8]).map(|index| index + 8);
        if let Some(end) = end.filter(|_| step == self.step && payload[0] == 0) {
            let is_erased = self.receiver_parity.is_none_or(|parity| to.0 % 2 == parity);
            payload[end - 16..end].fill(if is_erased { 0 } else { 0xff });
        }
    }
}

/// Returns the cluster after 12 rounds in which two servers have run a [`CapacityEraser`], and asserts that all fetches were answered.
fn run_with_erasers(step: &'static str, receiver_parity: Option<u16>) -> Cluster {
    let mut cluster = start_cluster(1, 10, 8);
    for server in &cluster.servers[..2] {
        *server.interceptor.lock() = Some(Box::new(CapacityEraser { step, receiver_parity }));
    }
    run_until_round_time(&mut cluster, 18.0);
    assert_eq!(collect_fetches(&cluster, &(4..16), |log| &log.deferred_polls), FetchSet::new());
    assert_eq!(count_answered_fetches(&cluster, 4..16), [8; 6]);
    cluster
}

#[test]
fn false_capacities_of_t_servers_defer_no_fetch_and_fail_no_attempt() {
    for receiver_parity in [None, Some(0)] {
        let cluster = run_with_erasers("ready", receiver_parity);
        assert!(cluster.servers.iter().all(|server| server.log.lock().abort_reasons.is_empty()));
    }
}

#[test]
fn leader_that_understates_the_budget_is_replaced() {
    let reasons = run_with_erasers("manifest", None).servers[5].log.lock().abort_reasons.clone();
    assert!(reasons.iter().any(|reason| reason.contains("its budget is")), "reasons is {reasons:?}");
}
