//! What lies between a deadline and its commit.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use qpost_admin::ParameterChanges;
use qpost_protocol::{ClientId, ServerId};
use qpost_server::{Observer, Phase};

use crate::cluster::{Cluster, ROUND};
use crate::publication::withhold_steps;

/// A thirtieth of a round.
const MESSAGE_TIMEOUT: Duration = Duration::from_millis(333);

/// Records the step of each payload to server 1.
struct StepRecorder(Arc<Mutex<Vec<String>>>);

impl Observer for StepRecorder {
    fn intercept_payload(&self, to: ServerId, step: &str, _payload: &mut Vec<u8>) {
        self.0.lock().extend((to == ServerId(1)).then(|| step.to_owned()));
    }
}

/// Returns the steps of server 0, from 0.9 of a round until it starts the commit, and from then until 0.9 again.
fn record_round(cluster: &mut Cluster) -> [Vec<String>; 2] {
    let (steps, log, start) =
        (Arc::<Mutex<Vec<String>>>::default(), cluster.servers[0].log.clone(), cluster.simulation.get_elapsed());
    *cluster.servers[0].interceptor.lock() = Some(Box::new(StepRecorder(steps.clone())));
    log.lock().phase = None;
    cluster.simulation.run_until(ROUND, || log.lock().phase == Some(Phase::Commit)).unwrap();
    let critical_steps = std::mem::take(&mut *steps.lock());
    cluster.simulation.run_for(start + ROUND - cluster.simulation.get_elapsed()).unwrap();
    [critical_steps, std::mem::take(&mut *steps.lock())]
}

fn count_step(steps: &[String], name: &str) -> usize {
    steps.iter().filter(|&step| step == name).count()
}

#[test]
fn permutations_and_polls_are_outside_the_time_before_the_commit_and_each_batch_serves_eight_rounds() {
    let (mut cluster, mut all_steps) = (Cluster::start_network(1, 10, ParameterChanges::default()), Vec::new());
    let uncritical_steps = ["powers", "power_sums", "permutations", "positions", "poll_selectors", "poll_endorsement"];
    cluster.simulation.run_for(ROUND * 9 / 10).unwrap();
    for _ in 0..16 {
        let [critical_steps, other_steps] = record_round(&mut cluster);
        assert!(count_step(&critical_steps, "validation") > 0, "{critical_steps:?}");
        for step in uncritical_steps {
            assert_eq!(count_step(&critical_steps, step), 0, "step {step}");
        }
        assert_eq!(count_step(&other_steps, "poll_endorsement"), 1);
        all_steps.extend(other_steps);
    }
    for step in uncritical_steps {
        assert!(count_step(&all_steps, step) > 0, "step {step}");
    }
    assert_eq!(count_step(&all_steps, "power_sums"), 4, "two batches with two exchanges each");
}

#[test]
fn failed_batches_leave_the_next_shuffles_prepared() {
    let mut cluster = Cluster::start_network(1, 10, ParameterChanges::default());
    withhold_steps(&cluster, 1..10, &["powers"]);
    let commit_count = cluster.servers[0].log.lock().commits.len();
    cluster.run_rounds(5);
    assert_eq!(cluster.servers[0].log.lock().commits[commit_count..].iter().filter(|commit| commit.1 == 1).count(), 5);
}

#[test]
fn submissions_are_forwarded_before_the_deadline_and_a_round_is_one_attempt() {
    let mut cluster = Cluster::start_network(1, 10, ParameterChanges::default());
    cluster.simulation.run_for(ROUND * 9 / 10).unwrap();
    let [critical_steps, other_steps] = record_round(&mut cluster);
    assert_eq!(["forward", "ready"].map(|step| count_step(&critical_steps, step)), [0, 1], "{critical_steps:?}");
    assert_eq!(count_step(&other_steps, "forward"), 1, "{other_steps:?}");
    assert_eq!(cluster.servers[0].log.lock().commits.last().unwrap().1, 1, "attempt count");
}

#[test]
fn retry_keeps_its_preparation() {
    let mut cluster = Cluster::start_network(1, 10, ParameterChanges::default());
    withhold_steps(&cluster, 1..10, &["results"]);
    let log = cluster.servers[0].log.clone();
    cluster.simulation.run_until(ROUND, || !log.lock().abort_reasons.is_empty()).unwrap();
    withhold_steps(&cluster, 1..10, &["powers"]);
    let commit_count = log.lock().commits.len();
    cluster.simulation.run_until(ROUND, || log.lock().commits.len() > commit_count).unwrap();
    assert_eq!(log.lock().commits.last().unwrap().1, 2, "attempt count");
}

#[test]
fn server_that_restarts_after_the_preparation_takes_part_in_a_prepared_shuffle() {
    let mut cluster = Cluster::start_network(2, 10, ParameterChanges::default());
    cluster.simulation.run_for(ROUND * 88 / 100).unwrap();
    cluster.restart_server(5);
    cluster.send_text(0, 1);
    let [critical_steps, _] = record_round(&mut cluster);
    assert_eq!(count_step(&critical_steps, "powers"), 0);
    assert_eq!(cluster.servers[0].log.lock().live_counts, [10].into());
    assert_eq!(cluster.servers[5].log.lock().commits.last().unwrap().1, 1, "attempt count");
    cluster.assert_all_read(4);
}

#[test]
fn silent_server_delays_only_one_synchronization() {
    let mut cluster = Cluster::start_network(3, 10, ParameterChanges::default());
    cluster.simulation.run_for(ROUND * 45 / 100).unwrap();
    cluster.simulation.power_off_host(cluster.servers[5].host);
    cluster.simulation.run_for(ROUND * 55 / 100).unwrap();
    let (log, deadline) = (cluster.servers[0].log.clone(), cluster.simulation.get_elapsed());
    // No preparation precedes this shuffle, so it is the first attempt to miss the server, and waits one message timeout.
    cluster.simulation.run_until(2 * MESSAGE_TIMEOUT, || log.lock().phase == Some(Phase::Shuffle)).unwrap();
    cluster.simulation.run_for(deadline + ROUND - cluster.simulation.get_elapsed()).unwrap();
    cluster.simulation.run_until(MESSAGE_TIMEOUT, || log.lock().phase == Some(Phase::Shuffle)).unwrap();
}

/// Returns the time from the deadline to server 0's latest commit, as a fraction of a round.
pub fn get_commit_delay(cluster: &Cluster) -> f64 {
    let log = cluster.servers[0].log.lock();
    let deadline = cluster.start_unix_millis + (log.commits.last().unwrap().0 + 1) * ROUND.as_millis() as u64;
    Duration::from_millis(log.last_commit_unix_millis - deadline).div_duration_f64(ROUND)
}

#[test]
fn network_with_little_spare_time_recovers_from_a_late_commit_and_answers_all_polls() {
    let mut cluster = Cluster::start_network(4, 10, ParameterChanges::default());
    let hosts = Vec::from_iter(cluster.servers.iter().map(|server| server.host));
    for &host in &hosts {
        cluster.simulation.set_host_bandwidth(host, NonZeroU64::new(6_000_000));
        cluster.simulation.set_host_delay(host, Duration::from_millis(140));
    }
    cluster.run_rounds(2);
    let steady_delay = get_commit_delay(&cluster);
    hosts.iter().for_each(|&host| cluster.simulation.pause_host(host));
    cluster.simulation.run_for(ROUND * 6 / 10).unwrap();
    hosts.iter().for_each(|&host| cluster.simulation.resume_host(host));
    cluster.simulation.run_for(ROUND * 8 / 10).unwrap();
    let late_delay = get_commit_delay(&cluster);
    assert!(
        (0.7..0.85).contains(&steady_delay) && late_delay > 1.0,
        "steady_delay {steady_delay}, late_delay {late_delay}"
    );

    cluster.simulation.run_for(ROUND * 36 / 10).unwrap();
    assert!(get_commit_delay(&cluster) < steady_delay + 0.05, "{} after {steady_delay}", get_commit_delay(&cluster));
    for (round, client) in (3..8).flat_map(|round| [(round, ClientId(0)), (round, ClientId(1))]) {
        let is_answered =
            cluster.servers.iter().any(|server| server.log.lock().fetches_with_cells.contains(&(round, client)));
        assert!(is_answered, "round {round}, client {client}");
    }
}

#[test]
fn slow_answers_replace_a_failed_gateway_in_the_same_round() {
    let mut cluster = Cluster::start_network(5, 10, ParameterChanges::default());
    for host in Vec::from_iter(cluster.servers.iter().map(|server| server.host)) {
        cluster.simulation.set_host_delay(host, MESSAGE_TIMEOUT / 4);
    }
    withhold_steps(&cluster, 3..4, &["forward"]);
    let log = cluster.servers[0].log.clone();
    // Each member of a committee is the gateway in one of these rounds.
    for _ in 0..10 {
        let commit_count = log.lock().commits.len();
        cluster.simulation.run_until(2 * ROUND, || log.lock().commits.len() > commit_count).unwrap();
        let log = log.lock();
        let &(round, _) = log.commits.last().unwrap();
        assert_eq!(log.delivered.iter().filter(|id| id.round == round).count(), 2, "round {round}");
    }
}
