//! Servers that stop without closing their connections, and servers that return during an attempt.

use qpost_admin::ParameterChanges;
use qpost_protocol::{Round, ServerId};
use qpost_server::{Observer, Phase};
use qpost_simulation::{HostId, Simulation};

use crate::cluster::{Cluster, ROUND};

/// Returns the milliseconds from the deadline to each of two commits, if `stop_host` stops the last fifth of `server_count`
/// servers at the start of the first shuffle. `has_lost_leader` states whether they include its leader.
fn measure_commit_millis(
    server_count: usize,
    has_lost_leader: bool,
    stop_host: fn(&mut Simulation, HostId),
) -> [u64; 2] {
    let mut cluster = Cluster::start_network(1, server_count, ParameterChanges::default());
    cluster.run_rounds(1);
    let log = cluster.servers[0].log.clone();
    cluster.simulation.run_until(2 * ROUND, || log.lock().phase == Some(Phase::Shuffle)).unwrap();
    cluster.servers[4 * server_count / 5..].iter().for_each(|server| stop_host(&mut cluster.simulation, server.host));
    [(); 2].map(|()| {
        let commit_count = log.lock().commits.len();
        cluster.simulation.run_until(3 * ROUND, || log.lock().commits.len() > commit_count).unwrap();
        let log = log.lock();
        let is_lost = |id| log.abort_reasons.iter().any(|reason| reason.starts_with(&format!("leader {id} ")));
        assert!(!has_lost_leader || (4 * server_count / 5..server_count).any(is_lost), "{:?}", log.abort_reasons);
        let deadline_millis = (log.commits[commit_count].0 + 1) * ROUND.as_millis() as u64;
        log.last_commit_unix_millis - cluster.start_unix_millis - deadline_millis
    })
}

/// The larger network has wide lanes, and loses its leader. With these rounds, its dealings take 0.15 s, the stall before the probe
/// of all servers 0.48 s, that probe up to 0.58 s, and the votes 0.09 s. Without probes, the votes alone would follow after 2 s.
#[test]
fn power_loss_of_a_fifth_delays_one_commit_by_a_probe_more_than_their_crash() {
    for (server_count, has_lost_leader, max_delay_millis) in [(20, false, 1000), (55, true, 1300)] {
        let crash_millis = measure_commit_millis(server_count, false, Simulation::crash_host);
        let silent_millis = measure_commit_millis(server_count, has_lost_leader, Simulation::power_off_host);
        assert!(
            silent_millis[0] <= crash_millis[0] + max_delay_millis && silent_millis[1] <= crash_millis[1] + 200,
            "server_count is {server_count}: {silent_millis:?} ms after a power loss, and {crash_millis:?} after a crash"
        );
    }
}

#[test]
fn power_loss_of_a_fifth_with_the_leader_delays_a_commit_by_at_most_a_second_more_than_their_crash() {
    let [crash_millis, _] = measure_commit_millis(55, false, Simulation::crash_host);
    let [silent_millis, _] = measure_commit_millis(55, true, Simulation::power_off_host);
    assert!(
        silent_millis <= crash_millis + 1000,
        "T492: {silent_millis} ms after a power loss, and {crash_millis} after a crash"
    );
}

#[test]
fn servers_that_the_manifest_omits_do_not_end_the_attempt() {
    /// Makes its server miss the manifest of each first attempt of a shuffle, as one does that returns just after it.
    struct FirstEntryEraser;

    impl Observer for FirstEntryEraser {
        fn intercept_payload(&self, _: ServerId, step: &str, payload: &mut Vec<u8>) {
            let is_first = matches!(postcard::take_from_bytes::<(u64, Round, u8)>(payload), Ok(((1.., _, 0), _)));
            if is_first && matches!(step, "ready" | "manifest") {
                payload.clear();
            }
        }
    }

    let mut cluster = Cluster::start_network(1, 20, ParameterChanges::default());
    cluster.run_rounds(2);
    let log = cluster.servers[0].log.clone();
    cluster.simulation.run_until(ROUND, || log.lock().phase == Some(Phase::Publish)).unwrap();
    cluster.servers[15..].iter().for_each(|server| *server.interceptor.lock() = Some(Box::new(FirstEntryEraser)));
    let commit_count = log.lock().commits.len();
    cluster.run_rounds(3);
    assert!(
        cluster.servers[19].log.lock().abort_reasons.iter().any(|reason| reason.contains("leaves this server out"))
    );
    assert_eq!(Vec::from_iter(log.lock().commits[commit_count..].iter().map(|commit| commit.1)), [1; 3]);
}

#[test]
fn fifth_that_is_unresponsive_in_every_shuffle_causes_no_robust_attempt_and_no_removal() {
    let mut cluster = Cluster::start_network(2, 20, ParameterChanges::default());
    let (log, hosts) = (cluster.servers[0].log.clone(), [16, 17, 18, 19].map(|server| cluster.servers[server].host));
    cluster.send_text(0, 1);
    for _ in 0..8 {
        cluster.simulation.run_until(2 * ROUND, || log.lock().phase == Some(Phase::Shuffle)).unwrap();
        hosts.iter().for_each(|&host| cluster.simulation.pause_host(host));
        cluster.simulation.run_until(ROUND / 2, || log.lock().phase == Some(Phase::Publish)).unwrap();
        hosts.iter().for_each(|&host| cluster.simulation.resume_host(host));
    }
    cluster.assert_all_read(1);
    let commits = log.lock().commits.clone();
    assert!(
        commits.iter().zip(commits[0].0..).all(|(commit, round)| commit.0 == round && commit.1 <= 2),
        "{commits:?}"
    );
    assert_eq!(cluster.get_status(0).member_count, 20);
}
