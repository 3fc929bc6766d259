//! Changes of the code's lanes.

use std::time::Duration;

use qpost_protocol::ServerId;
use qpost_runtime::MemoryDisk;
use rand::RngExt;

use super::ALL_FAULTS;
use super::fleet::{Fleet, TOPIC, create_set};
use crate::repair::message::{Query, Request, encode_request};

#[test]
fn lanes_rise_and_fall_with_faults_on_a_fifth_of_the_servers() {
    let mut fleet = Fleet::start(1, 25, 40);
    create_set(0..5).iter().zip(ALL_FAULTS).for_each(|(server, fault)| fleet.set_fault(server, fault));
    for target_lanes in [4, 1, 2] {
        fleet.set_target_lanes(target_lanes);
        fleet.commit_rows(3, &create_set(2..23));
        fleet.wait_for_repair(&create_set(0..25), 12.0);
        fleet.finish_reencoding();
    }
}

#[test]
fn reencoding_survives_crashes_wiped_disks_and_replaced_servers() {
    let mut fleet = Fleet::start(2, 20, 200);
    let mut rng = fleet.simulation.create_rng();
    fleet.set_target_lanes(4);
    for step in 0..12 {
        fleet.simulation.run_for(Duration::from_millis(rng.random_range(50..900))).unwrap();
        let server = ServerId(rng.random_range(4..20));
        fleet.restart_server(server, if step % 4 == 0 { MemoryDisk::new() } else { fleet.get_disk(server) });
        if step % 3 == 0 {
            fleet.remove_server(ServerId(step / 3));
            fleet.add_server();
        }
    }
    fleet.wait_for_repair(&create_set(4..24), 15.0);
}

#[test]
fn reencoding_is_rate_limited_and_costs_each_server_little_more_than_its_data() {
    let mut fleet = Fleet::start(3, 60, 280);
    let servers = create_set(0..60);
    let totals_before: Vec<_> = servers.iter().map(|server| fleet.get_traffic(server)).collect();
    fleet.set_target_lanes(2);
    let round_count = fleet.wait_for_repair(&servers, 8.0);
    assert!(round_count > 3.0, "{round_count} rounds");
    for (server, before) in servers.iter().zip(totals_before) {
        let received_rows = (fleet.get_traffic(server).bytes_received - before.bytes_received) / fleet.get_row_bytes();
        assert!(received_rows < 280 * 14 / 10, "server {server} received {received_rows} rows");
    }
}

#[test]
fn rows_are_collected_from_several_earlier_codes() {
    let mut fleet = Fleet::start(4, 20, 10);
    // No repair runs between these changes, so each code has only the rows that were published in it.
    for lanes in [4, 1] {
        fleet.view.codes.polled_lanes = lanes;
        fleet.set_target_lanes(lanes);
        fleet.commit_rows(10, &create_set(0..20));
    }
    fleet.wait_for_repair(&create_set(0..20), 3.0);
}

#[test]
fn requests_for_invalid_or_unused_codes_get_no_share() {
    let mut fleet = Fleet::start(5, 20, 5);
    let bytes_before = fleet.sum_payload_bytes_sent();
    let sizes = [0, 1, 3, 8, usize::MAX];
    let fingerprints =
        sizes.map(|block_columns| (2, Query::Fingerprints { seed: [0; 32], block_columns, rows: vec![0] }));
    let shares = sizes.map(|code_lanes| (code_lanes, Query::RepairedShare { row: 0 }));
    for (code_lanes, query) in fingerprints.into_iter().chain(shares) {
        let request = encode_request(0, &Request { code_lanes, query });
        (1..20).for_each(|server| fleet.get_mesh(ServerId(0)).send(ServerId(server), TOPIC, request.clone()));
    }
    fleet.run_rounds(2);
    assert!(fleet.sum_payload_bytes_sent() - bytes_before < 2 * fleet.get_row_bytes());
}
