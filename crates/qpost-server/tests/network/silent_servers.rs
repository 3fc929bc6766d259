//! Servers that stop without closing their connections, and servers that return during an attempt.

use qpost_admin::ParameterChanges;
use qpost_protocol::{Round, ServerId};
use qpost_server::{Observer, Phase};
use qpost_simulation::{HostId, Simulation};

use crate::cluster::{Cluster, ROUND};

/// Returns the milliseconds from the deadline to each of two commits, if `stop_host` stops the last fifth of `server_count`
/// servers at the start of the first shuffle.
fn measure_commit_millis(server_count: usize, stop_host: fn(&mut Simulation, HostId)) -> [u64; 2] {
    let mut cluster = Cluster::start_network(1, server_count, ParameterChanges::default());
    cluster.run_rounds(1);
    let log = cluster.servers[0].log.clone();
    cluster.simulation.run_until(2 * ROUND, || log.lock().phase == Some(Phase::Shuffle)).unwrap();
    cluster.servers[4 * server_count / 5..].iter().for_each(|server| stop_host(&mut cluster.simulation, server.host));
    [(); 2].map(|()| {
        let commit_count = log.lock().commits.len();
        cluster.simulation.run_until(3 * ROUND, || log.lock().commits.len() > commit_count).unwrap();
        let log = log.lock();
        let deadline_millis = (log.commits[commit_count].0 + 1) * ROUND.as_millis() as u64;
        log.last_commit_unix_millis - cluster.start_unix_millis - deadline_millis
    })
}

/// A probe of these rounds takes up to 0.8 s. The larger network has wide lanes, so its first attempt fails.
#[test]
fn power_loss_of_a_fifth_delays_one_commit_by_a_probe_more_than_their_crash() {
    for server_count in [20, 55] {
        let [crash_millis, silent_millis] =
            [Simulation::crash_host, Simulation::power_off_host].map(|stop| measure_commit_millis(server_count, stop));
        assert!(
            silent_millis[0] <= crash_millis[0] + 1000 && silent_millis[1] <= crash_millis[1] + 200,
            "server_count is {server_count}: {silent_millis:?} ms after a power loss, and {crash_millis:?} after a crash"
        );
    }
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
