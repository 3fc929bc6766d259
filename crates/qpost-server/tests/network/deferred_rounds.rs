//! A backlog whose shuffle would take over half a round is committed in several attempts of whole rounds.

use qpost_admin::ParameterChanges;
use qpost_server::Phase;

use crate::cluster::{Cluster, ClusterOptions, ROUND};
use crate::publication::withhold_steps;

const CLIENT_COUNT: usize = 24;

/// Returns the rounds by which each commit after a stall of three rounds advances the ledger, until it is current.
fn list_commit_steps(mbit_per_second: u32) -> Vec<u64> {
    let options = ClusterOptions { client_count: CLIENT_COUNT, has_jitter: false, row_count: 0 };
    let mut cluster = Cluster::start_with_options(1, 10, ParameterChanges::default(), options);
    cluster.crash_servers(0..10);
    for server in 0..10 {
        cluster.servers[server].log.lock().upload_mbit_per_second = mbit_per_second.try_into().ok();
        cluster.restart_server(server);
    }
    cluster.run_rounds(4);
    let log = cluster.servers[0].log.clone();
    log.lock().phase = None;
    cluster.simulation.run_until(2 * ROUND, || log.lock().phase == Some(Phase::Publish)).expect("a round commits");
    let (first_index, first_round) =
        log.lock().commits.iter().map(|commit| commit.0).enumerate().next_back().unwrap_or_default();
    (0..CLIENT_COUNT).for_each(|client| (0..3).for_each(|_| cluster.send_text(client, (client + 1) % CLIENT_COUNT)));
    withhold_steps(&cluster, 0..10, &["manifest"]);
    cluster.run_rounds(3);
    withhold_steps(&cluster, 0..10, &[]);
    cluster.assert_all_read(16);
    assert!(cluster.clients.iter().all(|(_, log)| log.lock().resend_count == 0), "a deferred submission was resent");
    let rounds = Vec::from_iter(log.lock().commits[first_index..].iter().map(|commit| commit.0));
    rounds.windows(2).take_while(|pair| pair[0] < first_round + 3).map(|pair| pair[1] - pair[0]).collect()
}

#[test]
fn backlog_is_one_commit_on_fast_links_and_several_on_slow_ones() {
    assert!(matches!(list_commit_steps(1000)[..], [3..=4]));
    let steps = list_commit_steps(10);
    assert!(steps.len() > 1 && steps.iter().all(|&step| step <= 2), "{steps:?}");
}
