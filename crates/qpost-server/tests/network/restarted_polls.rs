//! A restarted server takes part in the polls of the round before its start.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use qpost_protocol::{Round, ServerId};
use qpost_runtime::Disk;
use qpost_server::Observer;

use crate::recovery::{list_unanswered_rounds, run_until_round_time, start_cluster};

/// Two servers are down during each round's polls, and two others were down at its deadline. The other six are no quorum.
#[test]
fn polls_are_answered_in_every_round_of_a_rolling_restart() {
    let mut cluster = start_cluster(1, 10, 12);
    for round in 4..14 {
        let servers = 2 * round % 10..2 * round % 10 + 2;
        run_until_round_time(&mut cluster, round as f64 + 0.1);
        cluster.crash_servers(servers.clone());
        run_until_round_time(&mut cluster, round as f64 + 1.05);
        servers.for_each(|server| cluster.restart_server(server));
    }
    assert_eq!(list_unanswered_rounds(&cluster, 3..13), Vec::<Round>::new());
}

/// Records the rounds whose polls its server endorses.
struct EndorsementRecorder(Arc<Mutex<BTreeSet<Round>>>);

impl Observer for EndorsementRecorder {
    fn intercept_payload(&self, _: ServerId, step: &str, payload: &mut Vec<u8>) {
        if step == "poll_endorsement" {
            let ((_, round), _) = postcard::take_from_bytes::<(u64, Round)>(payload).unwrap();
            self.0.lock().insert(round);
        }
    }
}

/// Returns whether server 0 endorses the polls of round 12, if it restarts just after their deadline with its disk of `copy_time`,
/// with or without its records of endorsements. Three others are down, so the attempt waits for it.
fn endorses_previous_round(copy_time: f64, has_records: bool) -> bool {
    let (mut cluster, rounds) = (start_cluster(1, 10, 4), Arc::<Mutex<BTreeSet<Round>>>::default());
    *cluster.servers[0].interceptor.lock() = Some(Box::new(EndorsementRecorder(rounds.clone())));
    run_until_round_time(&mut cluster, copy_time);
    let disk = cluster.simulation.get_disk(cluster.servers[0].host).copy_contents();
    for name in ["poll-endorsement", "second-poll-endorsement"].into_iter().filter(|_| !has_records) {
        disk.remove_file(name).unwrap();
    }
    run_until_round_time(&mut cluster, 12.5);
    cluster.crash_servers(0..1);
    cluster.crash_servers(7..10);
    run_until_round_time(&mut cluster, 13.01);
    cluster.simulation.restart_host_with_disk(cluster.servers[0].host, disk);
    run_until_round_time(&mut cluster, 14.0);
    rounds.lock().contains(&12)
}

#[test]
fn server_skips_the_previous_round_if_its_record_of_endorsements_is_missing_or_its_ledger_is_stale() {
    assert!(endorses_previous_round(12.5, true));
    assert!(!endorses_previous_round(12.5, false));
    assert!(!endorses_previous_round(5.45, true));
}
