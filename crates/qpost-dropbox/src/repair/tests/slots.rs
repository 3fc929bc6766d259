//! Repair while the owners of decoder slots change, fail or lie.

use std::time::Duration;

use qpost_protocol::ServerId;

use super::cluster::{Cluster, Fault, create_set, get_host};
use crate::{NetworkLoad, prefill_cache};

const SERVER_COUNT: u16 = 30;
/// 300 chunks, which take a newcomer over 4 rounds.
const ROW_COUNT: u64 = 900;

/// Returns a cluster in which every owner has cached its chunks.
fn start_warm_cluster(seed: u64) -> Cluster {
    let cluster = Cluster::start(seed, SERVER_COUNT.into(), ROW_COUNT);
    for server in cluster.view.members.iter() {
        let decode_rows = |rows| Ok(cluster.compute_lane_values(rows));
        prefill_cache(
            &cluster.get_disk(server),
            cluster.get_code(),
            0..ROW_COUNT,
            &cluster.view.slots,
            server,
            decode_rows,
        )
        .unwrap();
    }
    cluster
}

/// Adds a server, calls `interfere` a round later, and returns its rounds and the network's payload relative to its data.
fn measure_newcomer(cluster: &mut Cluster, interfere: impl FnOnce(&mut Cluster)) -> (f64, f64) {
    let (bytes_before, start_time) = (cluster.sum_payload_bytes_sent(), cluster.simulation.get_elapsed());
    let newcomer = cluster.add_server();
    cluster.run_rounds(1);
    interfere(cluster);
    cluster.wait_for_repair(&[newcomer].into_iter().collect(), 40.0);
    let round_count =
        (cluster.simulation.get_elapsed() - start_time).div_duration_f64(cluster.parameters.get_round_duration());
    (
        round_count,
        (cluster.sum_payload_bytes_sent() - bytes_before) as f64 / (ROW_COUNT * cluster.get_row_bytes()) as f64,
    )
}

#[test]
fn newcomer_causes_no_decoding_and_light_servers_serve_their_slots() {
    let mut cluster = start_warm_cluster(1);
    cluster.set_load(NetworkLoad { light_servers: create_set(0..3), ..NetworkLoad::default() });
    let (_, cost_factor) = measure_newcomer(&mut cluster, |_| {});
    assert!(cost_factor < 1.03, "the newcomer cost {cost_factor} times its data");
    let count_chunks = |id| cluster.get_traffic(ServerId(id)).bytes_sent / (3 * cluster.get_row_bytes());
    let chunk_counts = Vec::from_iter((0..SERVER_COUNT).map(count_chunks));
    assert!(chunk_counts.iter().all(|count| (8..=12).contains(count)), "{chunk_counts:?}");
}

#[test]
fn old_chunks_wait_for_owners_that_pause_and_for_the_end_of_the_repair_at_most() {
    let [resumed, stopped] = [true, false].map(|is_resumed| {
        let mut cluster = start_warm_cluster(2);
        let hosts = [7, 8].map(|id| get_host(ServerId(id)));
        measure_newcomer(&mut cluster, |cluster| {
            hosts.into_iter().for_each(|host| cluster.simulation.pause_host(host));
            cluster.run_rounds(2);
            hosts.into_iter().filter(|_| is_resumed).for_each(|host| cluster.simulation.resume_host(host));
        })
    });
    // Decoding all chunks of two owners would add 2 / 30 x 2 shares.
    assert!(resumed.1 < 1.04 && stopped.1 > 1.04 && stopped.0 < 8.0, "{resumed:?} and {stopped:?}");
}

#[test]
fn byzantine_owners_and_sources_cost_one_decoding_of_their_chunks_and_a_bounded_delay() {
    for fault in [Fault::BusyResponses, Fault::DroppedShares, Fault::WrongShares, Fault::IdleClaims] {
        let mut cluster = start_warm_cluster(3);
        create_set(0..SERVER_COUNT / 5).iter().for_each(|server| cluster.set_fault(server, fault));
        let (round_count, cost_factor) = measure_newcomer(&mut cluster, |_| {});
        // The faults apply at the receiver, so the count includes the shares that they suppress.
        assert!(
            round_count < 7.0 && cost_factor < 2.2,
            "{fault:?}: {round_count} rounds, {cost_factor} times the data"
        );
    }
}

#[test]
fn old_rows_take_a_quarter_of_the_link_during_a_preparation() {
    const BYTES_PER_SECOND: u64 = 4_000_000;
    let [usual, yielding] = [false, true].map(|is_preparing| {
        let mut cluster = start_warm_cluster(4);
        cluster.set_link_rate(BYTES_PER_SECOND);
        cluster.set_load(NetworkLoad { is_preparing, ..NetworkLoad::default() });
        let (newcomer, mut max_bytes) = (cluster.add_server(), 0);
        cluster.simulation.run_for(Duration::from_millis(1)).unwrap();
        while cluster.count_missing_rows(newcomer) > 0 {
            // The newest 64 chunks never yield, and the second batch has some of them.
            let is_old = cluster.count_missing_rows(newcomer) < ROW_COUNT - 3 * 64;
            let bytes_before = cluster.get_traffic(newcomer).bytes_received;
            cluster.simulation.run_for(Duration::from_millis(250)).unwrap();
            max_bytes =
                max_bytes.max(u64::from(is_old) * (cluster.get_traffic(newcomer).bytes_received - bytes_before));
            assert!(cluster.simulation.get_elapsed() < 30 * cluster.parameters.get_round_duration());
        }
        4.0 * max_bytes as f64 / BYTES_PER_SECOND as f64
    });
    assert!(usual > 0.8 && yielding < 0.35, "the busiest 250 ms use {usual} and {yielding} of the link");
}
