//! Changes of the code's lanes.

use std::time::Duration;

use qpost_field::{Fp, Matrix, compute_interpolation_matrix, get_lane_point, get_party_point};
use qpost_protocol::ServerId;
use qpost_protocol::code::{Code, DropboxCodes};
use qpost_runtime::{Disk, MemoryDisk};
use rand::RngExt;

use super::ALL_FAULTS;
use super::cluster::{Cluster, TOPIC, create_set, generate_cell};
use crate::repair::message::{Query, Request, Span, encode_request};
use crate::{Encoding, V1Code};

#[test]
fn lanes_rise_and_fall_with_faults_on_a_fifth_of_the_servers() {
    let mut cluster = Cluster::start(1, 25, 240);
    create_set(0..5).iter().zip(ALL_FAULTS).for_each(|(server, fault)| cluster.set_fault(server, fault));
    for target_lanes in [6, 1, 2] {
        cluster.set_target_lanes(target_lanes);
        cluster.commit_rows(3, &create_set(2..23));
        cluster.wait_for_repair(&create_set(0..25), 12.0);
        cluster.finish_reencoding();
    }
}

#[test]
fn reencoding_survives_crashes_wiped_disks_and_replaced_servers() {
    let mut cluster = Cluster::start(2, 20, 600);
    let mut rng = cluster.simulation.create_rng();
    cluster.set_target_lanes(3);
    for step in 0..12 {
        cluster.simulation.run_for(Duration::from_millis(rng.random_range(50..900))).unwrap();
        let server = ServerId(rng.random_range(4..20));
        cluster.restart_server(server, if step % 4 == 0 { MemoryDisk::new() } else { cluster.get_disk(server) });
        if step % 3 == 0 {
            cluster.remove_server(ServerId(step / 3));
            cluster.add_server();
        }
    }
    cluster.wait_for_repair(&create_set(4..24), 15.0);
}

#[test]
fn reencoding_is_rate_limited_and_costs_each_server_little_more_than_its_data() {
    let mut cluster = Cluster::start(3, 60, 560);
    let servers = create_set(0..60);
    let totals_before: Vec<_> = servers.iter().map(|server| cluster.get_traffic(server)).collect();
    cluster.set_target_lanes(2);
    let round_count = cluster.wait_for_repair(&servers, 8.0);
    assert!(round_count > 3.0, "{round_count} rounds");
    for (server, before) in servers.iter().zip(totals_before) {
        let received_rows =
            (cluster.get_traffic(server).bytes_received - before.bytes_received) / cluster.get_row_bytes();
        assert!(received_rows < 560 * 14 / 10, "server {server} received {received_rows} rows");
    }
}

#[test]
fn rows_are_collected_from_several_earlier_codes() {
    let mut cluster = Cluster::start(4, 20, 10);
    // No repair runs between these changes, so each code has only the rows that were published in it.
    for lanes in [3, 1] {
        cluster.view.codes.polled_lanes = lanes;
        cluster.set_target_lanes(lanes);
        cluster.commit_rows(10, &create_set(0..20));
    }
    cluster.wait_for_repair(&create_set(0..20), 3.0);
}

#[test]
fn requests_for_invalid_or_unused_codes_get_no_share() {
    let mut cluster = Cluster::start(5, 20, 5);
    let bytes_before = cluster.sum_payload_bytes_sent();
    let [stored, unused] = [2, 1].map(|lanes| Encoding::Striped(Code::from_lanes(lanes)));
    let invalid = Encoding::V1(V1Code { column_count: 0, lanes: 0, first_row: 0, row_count: u64::MAX });
    let (span, long_span) = (Span::from_rows(0..1), Span::from_rows(0..3));
    let mut requests = vec![(stored, Query::StoredShare(long_span)), (stored, Query::RepairedShare(long_span))];
    for encoding in [unused, invalid] {
        requests.push((stored, Query::Fingerprints { seed: [0; 32], target: encoding, spans: vec![span; 256] }));
        requests.extend([Query::StoredShare(span), Query::RepairedShare(span)].map(|query| (encoding, query)));
    }
    for (encoding, query) in requests {
        let request = encode_request(0, &Request { encoding, query });
        (1..20).for_each(|server| cluster.get_mesh(ServerId(0)).send(ServerId(server), TOPIC, request.clone()));
    }
    cluster.run_rounds(2);
    assert!(cluster.sum_payload_bytes_sent() - bytes_before < cluster.get_row_bytes());
}

/// Returns the share of `server` of the stored rows of `code`, as 0.1.0 encoded them.
fn encode_v1_rows(code: V1Code, server: ServerId) -> Vec<Fp> {
    let group_count = code.column_count / code.lanes;
    let encode_group = |group: usize| {
        let first_lane = group % group_count % if code.lanes == 1 { 1 } else { 4 } * code.lanes;
        let lane_points = Vec::from_iter((first_lane..first_lane + code.lanes).map(get_lane_point));
        let indices = (group * code.lanes..).take(code.lanes);
        let cells = indices.flat_map(|index| [generate_cell(index as u64, 0), vec![Fp::ONE; 2]].concat());
        let weights = compute_interpolation_matrix(&lane_points, &[get_party_point(server.0)]);
        weights.multiply(&Matrix::from_vec(code.lanes, 1124, cells.collect())).into_vec()
    };
    (code.first_row as usize * group_count..code.row_count as usize * group_count).flat_map(encode_group).collect()
}

#[test]
fn cells_of_0_1_0_keep_their_linear_index_with_faults_on_a_fifth_of_the_servers() {
    for (column_count, lanes, target_lanes) in [(16, 1, 1), (16, 2, 3), (32, 4, 6), (16, 8, 12), (128, 16, 72)] {
        let mut cluster = Cluster::start(6, 35, 0);
        create_set(0..7)
            .iter()
            .zip(ALL_FAULTS.into_iter().cycle())
            .for_each(|(server, fault)| cluster.set_fault(server, fault));
        let code = V1Code { column_count, lanes, first_row: 250, row_count: 260 };
        for server in create_set(0..33).iter() {
            let store = cluster.get_codes(server).open_store(Encoding::V1(code));
            store.write_rows(code.first_row, &encode_v1_rows(code, server)).unwrap();
        }
        let [first_cell, cell_count] = [250, 260].map(|row| row * column_count as u64);
        cluster.zero_cells = vec![0..first_cell, cell_count..cell_count.next_multiple_of(12)];
        (cluster.view.rows, cluster.view.v1_codes) = (first_cell / 12..cell_count.div_ceil(12), vec![code]);
        cluster.view.codes =
            DropboxCodes { first_target_row: cluster.view.rows.end, ..DropboxCodes::from_lanes(target_lanes) };
        if target_lanes < 72 {
            cluster.commit_rows(3, &create_set(0..33));
        }
        cluster.publish_view();
        cluster.wait_for_repair(&create_set(0..35), 12.0);
        cluster.finish_reencoding();
        assert!(cluster.get_disk(ServerId(9)).list_files("dropbox/lanes-").unwrap().is_empty());
    }
}
