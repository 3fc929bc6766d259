//! The crash of 30% of the servers, in a network whose round quorum is below its healthy quorum.

use bytes::Bytes;
use qpost_admin::ParameterChanges;
use qpost_protocol::parameters::{get_healthy_quorum, get_round_quorum};
use qpost_protocol::{Round, ServerId};
use qpost_runtime::Disk;
use qpost_server::Observer;

use crate::cluster::{Cluster, ROUND};

const SERVER_COUNT: usize = 60;

/// Keeps its server from repairing any row.
struct RepairEraser;

impl Observer for RepairEraser {
    fn intercept_frame(&self, _: ServerId, step: &str, frame: Bytes) -> Bytes {
        if step == "repair" { Bytes::new() } else { frame }
    }
}

/// 35 timely servers hold the old rows, and a batch of six columns needs 40.
#[test]
fn old_saved_and_new_mail_is_read_after_30_percent_crash_while_newcomers_lack_rows_and_a_server_is_paused() {
    let mut cluster = Cluster::start_network(1, SERVER_COUNT, ParameterChanges::default());
    cluster.stop_client(1);
    cluster.send_text(0, 1);
    // The newcomers restart between two shuffles, so that they stay key holders.
    cluster.simulation.run_for(5 * ROUND / 2).unwrap();
    let newcomers = 1..7;
    cluster.crash_servers(newcomers.clone());
    for server in newcomers.clone() {
        let disk = cluster.simulation.get_disk(cluster.servers[server].host);
        cluster.list_files(server, "dropbox/").iter().for_each(|name| disk.remove_file(name).unwrap());
        *cluster.servers[server].interceptor.lock() = Some(Box::new(RepairEraser));
        cluster.restart_server(server);
    }
    cluster.run_rounds(1);
    cluster.send_text(0, 1);
    cluster.wait_until_saved(2);
    cluster.stop_client(0);

    cluster.crash_servers(42..SERVER_COUNT);
    cluster.simulation.pause_host(cluster.servers[41].host);
    cluster.start_client(1);
    cluster.assert_all_read(6);
    cluster.start_client(0);
    cluster.send_text(1, 0);
    cluster.assert_all_read(5);
    let status = cluster.get_status(0);
    assert_eq!((status.threshold, status.code_lanes, status.reencoding), (12, 6, None));
    assert!(newcomers.into_iter().all(|server| cluster.get_status(server).missing_row_count > 0));
}

#[test]
fn leader_cannot_give_a_healthy_network_the_margins_of_an_outage() {
    /// Hides its server from the others' shuffles while one of the first 12 leads, as if those ignored it.
    struct EntryEraser;

    impl Observer for EntryEraser {
        fn intercept_payload(&self, to: ServerId, step: &str, payload: &mut Vec<u8>) {
            let is_shuffle = matches!(postcard::take_from_bytes::<(u64, Round)>(payload), Ok(((1.., _), _)));
            if is_shuffle && to.0 < 12 && matches!(step, "ready" | "manifest") {
                // The first byte is the stage. A leader still names a server that it last saw in the previous attempt.
                payload[0] = 0;
            }
        }
    }

    assert_eq!([get_round_quorum, get_healthy_quorum].map(|get_quorum| get_quorum(SERVER_COUNT, 12)), [41, 45]);
    let mut cluster = Cluster::start_network(2, SERVER_COUNT, ParameterChanges::default());
    cluster.servers[43..].iter().for_each(|server| *server.interceptor.lock() = Some(Box::new(EntryEraser)));
    let log = cluster.servers[20].log.clone();
    let has_refused = || log.lock().abort_reasons.iter().any(|reason| reason.contains("43") && reason.contains("45"));
    let has_small_commit = || log.lock().live_counts.contains(&43);
    cluster.simulation.run_until(20 * ROUND, || has_refused() || has_small_commit()).unwrap();
    cluster.wait_until_serving(20, 2);
    assert!(!has_small_commit());
}
