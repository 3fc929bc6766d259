//! Measures the traffic of repair. Each run takes minutes, and up to 20 GB for the in-memory disks.
//!
//! `cargo test --release -p qpost-dropbox measure -- --ignored --nocapture --test-threads 1`

use std::collections::BTreeMap;
use std::hint::black_box;
use std::time::{Duration, Instant};

use qpost_field::{Matrix, Prf};
use qpost_protocol::ServerId;
use qpost_protocol::code::Code;
use qpost_protocol::parameters::Parameters;
use rand::seq::IteratorRandom;

use super::cluster::{Cluster, create_set};
use crate::repair::cache::{load_share, save_lane_values};
use crate::repair::codeword::{BatchChallenge, Challenge};
use crate::repair::message::Span;
use crate::{Dropbox, Encoding};

const MEGABYTE: f64 = 1e6;
/// The stored rows of 60 servers: 2,000 chunks.
const ROW_COUNT: u64 = 12_000;

fn start_cluster(server_count: usize, client_count: usize, row_count: u64) -> Cluster {
    let parameters = Parameters::derive_defaults(server_count, client_count, Duration::from_secs(6), 0);
    Cluster::start_with_parameters(1, server_count, row_count, parameters)
}

/// Adds servers one at a time, and prints what each costs the whole network.
fn measure_newcomers(mut cluster: Cluster) {
    let data_bytes = (cluster.view.rows.end * cluster.get_row_bytes()) as f64;
    for name in ["first newcomer", "second newcomer"] {
        let bytes_before = cluster.sum_payload_bytes_sent();
        let id = cluster.add_server().0;
        let round_count = cluster.wait_for_repair(&create_set(id..id + 1), 200.0);
        let network_factor = (cluster.sum_payload_bytes_sent() - bytes_before) as f64 / data_bytes;
        let own_factor = cluster.get_traffic(ServerId(id)).bytes_received as f64 / data_bytes;
        println!(
            "{name}: {round_count:.1} rounds, received {own_factor:.3} x data, network payload {network_factor:.3} x data"
        );
    }
    let member_count = cluster.view.members.len() as u16;
    cluster.commit_rows(1, &create_set(member_count / 5..member_count));
    let round_count = cluster.wait_for_repair(&create_set(0..member_count / 5), 2.0);
    println!(
        "a fifth of the servers miss one row: {:.2?}",
        cluster.parameters.get_round_duration().mul_f64(round_count)
    );
}

#[test]
#[ignore = "a measurement"]
fn measure_newcomers_at_60_servers() {
    measure_newcomers(start_cluster(60, 300, ROW_COUNT));
}

#[test]
#[ignore = "a measurement"]
fn measure_newcomers_at_500_servers() {
    measure_newcomers(start_cluster(500, 5000, 7200));
}

/// Times the two requests that newcomers send most, at k = 72 and from the page cache.
#[test]
#[ignore = "a measurement"]
fn measure_responder_time() {
    const CHUNK_COUNT: u64 = 2000;
    let (directory, code) = (tempfile::tempdir().unwrap(), Code::from_lanes(72));
    let (environment, encoding) =
        (qpost_runtime::open_directory_environment(directory.path()).unwrap(), Encoding::Striped(code));
    let (dropbox, mut prf) = (Dropbox::open(&environment, 12).unwrap(), Prf::new(&[0; 32], b""));
    let spans = Vec::from_iter((0..CHUNK_COUNT).map(|chunk| Span::from_rows(72 * chunk..72 * chunk + 72)));
    let share_length = 72 * code.get_row_elements();
    dropbox.open_code(code).write_rows(0, &prf.take_elements(spans.len() * share_length)).unwrap();
    for &span in &spans[..30] {
        let lane_values = Matrix::from_vec(72, share_length, prf.take_elements(72 * share_length));
        save_lane_values(&*environment.disk, code, span, &lane_values).unwrap();
    }
    let challenge = Challenge::from_seed(&[1; 32], encoding, encoding, &spans);
    let measure_fastest = |spans: &[Span], serve_span: &dyn Fn(Span)| {
        let durations = (0..20).map(|_| {
            let start = Instant::now();
            spans.iter().copied().for_each(serve_span);
            start.elapsed() / spans.len() as u32
        });
        durations.min().unwrap()
    };
    let fingerprint_time = measure_fastest(&spans, &|span| {
        black_box(challenge.compute_fingerprint(
            encoding,
            span,
            &dropbox.read_share(encoding, span.get_rows()).unwrap(),
        ));
    });
    let batch_time = measure_fastest(&spans[..1], &|_| {
        let shares = spans.iter().map(|span| dropbox.read_share(encoding, span.get_rows()));
        black_box(BatchChallenge::from_seed(&[1; 32], code, &spans).compute_fingerprint(shares));
    }) / CHUNK_COUNT as u32;
    let share_time = measure_fastest(&spans[..30], &|span| {
        black_box(load_share(&*environment.disk, code, span, ServerId(1)).unwrap());
    });
    println!(
        "per chunk: fingerprint {fingerprint_time:?}, within a batch {batch_time:?}, repaired share {share_time:?}"
    );
}

/// Replaces 10% of the servers in 60 rounds.
#[test]
#[ignore = "a measurement"]
fn measure_churn_at_60_servers() {
    const PERIOD_ROUNDS: u32 = 10;
    let mut cluster = start_cluster(60, 300, ROW_COUNT);
    let mut rng = cluster.simulation.create_rng();
    for name in ["hours 1 and 2", "hours 3 and 4"] {
        let (bytes_before, mut peak_bytes, mut min_holder_count) = (cluster.sum_bytes_sent(), 0, usize::MAX);
        let established = cluster.view.members.iter().filter(|&server| cluster.count_missing_rows(server) == 0);
        let established = BTreeMap::from_iter(established.map(|id| (id, cluster.get_traffic(id).bytes_sent)));
        for _ in 0..12 {
            cluster.remove_server(cluster.view.members.iter().choose(&mut rng).unwrap());
            cluster.add_server();
            let totals: BTreeMap<_, _> = cluster.view.members.iter().map(|id| (id, cluster.get_traffic(id))).collect();
            for _ in 0..PERIOD_ROUNDS {
                cluster.run_rounds(1);
                cluster.update_slots();
            }
            for (&server, before) in &totals {
                let after = cluster.get_traffic(server);
                peak_bytes = peak_bytes.max(after.bytes_sent - before.bytes_sent);
                peak_bytes = peak_bytes.max(after.bytes_received - before.bytes_received);
            }
            let holder_count = totals.keys().filter(|&&server| cluster.count_missing_rows(server) == 0).count();
            min_holder_count = min_holder_count.min(holder_count);
        }
        let sent_bytes = (cluster.sum_bytes_sent() - bytes_before) as f64;
        let established_bytes = established.iter().map(|(&id, before)| cluster.get_traffic(id).bytes_sent - before);
        println!(
            "{name}: MB per round: mean {:.3}, busiest established server {:.3}, busiest server in any {PERIOD_ROUNDS} \
             rounds {:.3}; at least {min_holder_count} servers hold all rows",
            sent_bytes / f64::from(12 * PERIOD_ROUNDS * 60) / MEGABYTE,
            established_bytes.max().unwrap() as f64 / f64::from(12 * PERIOD_ROUNDS) / MEGABYTE,
            peak_bytes as f64 / f64::from(PERIOD_ROUNDS) / MEGABYTE,
        );
    }
    cluster.wait_for_repair(&cluster.view.members.clone(), 100.0);
}
