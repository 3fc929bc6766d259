//! Repair in the simulation. All times are virtual.

mod fleet;
mod measurements;
mod reencoding;

use std::time::Duration;

use qpost_protocol::ServerId;
use qpost_protocol::parameters::Parameters;
use qpost_runtime::{Disk, MemoryDisk};
use rand::RngExt;

use self::fleet::{Fault, Fleet, TOPIC, create_set, get_host};
use super::cache::NAME_PREFIX;
use super::message::{Query, Request, encode_request};
use crate::DropboxError;

const ALL_FAULTS: [Fault; 5] = [
    Fault::WrongShares,
    Fault::WrongResponses,
    Fault::MalformedResponses,
    Fault::DroppedShares,
    Fault::DroppedResponses,
];

#[test]
fn a_missed_round_is_repaired_within_half_a_round() {
    for server_count in [10, 20, 60] {
        let mut fleet = Fleet::start(1, server_count.into(), 3);
        fleet.commit_rows(20, &create_set(server_count / 5..server_count));
        fleet.wait_for_repair(&create_set(0..server_count), 0.5);
    }
}

#[test]
fn a_newcomer_is_rate_limited_and_gets_the_newest_rows_first() {
    let mut fleet = Fleet::start(2, 20, 400);
    let newcomer = fleet.add_server();
    fleet.run_rounds(2);
    let gaps = fleet.get_dropbox(newcomer).find_missing_rows(0..400);
    assert!(matches!(&gaps[..], [gap] if gap.start == 0 && (190..330).contains(&gap.end)), "{gaps:?}");

    // A new row does not wait for the rate limit.
    fleet.commit_rows(1, &create_set(0..20));
    fleet.simulation.run_for(Duration::from_millis(1500)).unwrap();
    assert!(fleet.get_dropbox(newcomer).has_row(400));
    fleet.wait_for_repair(&[newcomer].into_iter().collect(), 5.0);
}

#[test]
fn a_newcomer_downloads_at_the_full_rate_only_while_many_members_lack_the_rows() {
    let count_repaired_rows = |crashed_count| {
        let mut parameters = Parameters::derive_defaults(40, 1, Duration::from_secs(2), 0);
        parameters.column_count = 8 * parameters.code_lanes;
        let mut fleet = Fleet::start_with_parameters(13, 40, 330, parameters);
        create_set(0..crashed_count).iter().for_each(|server| fleet.simulation.crash_host(get_host(server)));
        let newcomer = fleet.add_server();
        fleet.run_rounds(4);
        330 - fleet.count_missing_rows(newcomer)
    };
    let (reduced_count, full_count) = (count_repaired_rows(0), count_repaired_rows(5));
    assert!((70..110).contains(&reduced_count) && full_count > 260, "{reduced_count} and {full_count} rows");
}

#[test]
fn later_newcomers_cost_little_more_than_their_data() {
    let mut fleet = Fleet::start(3, 60, 140);
    for (id, max_cost_factor) in [(60, 6.0), (61, 1.6)] {
        let bytes_before = fleet.sum_bytes_sent();
        fleet.add_server();
        fleet.wait_for_repair(&create_set(id..id + 1), 4.0);
        let cost_factor = (fleet.sum_bytes_sent() - bytes_before) as f64 / (140 * fleet.get_row_bytes()) as f64;
        assert!(cost_factor < max_cost_factor, "server {id} cost {cost_factor} times its data");
    }
}

#[test]
fn each_fault_on_a_fifth_of_the_servers_only_delays_repair() {
    for (seed, fault) in (0..).zip(ALL_FAULTS) {
        for server_count in [10, 30] {
            let mut fleet = Fleet::start(seed, server_count.into(), 0);
            create_set(0..server_count / 5).iter().for_each(|server| fleet.set_fault(server, fault));
            fleet.commit_rows(70, &create_set(0..server_count - 2));
            fleet.wait_for_repair(&create_set(server_count - 2..server_count), 8.0);
        }
    }
}

#[test]
fn mixed_faults_only_delay_repair() {
    let mut fleet = Fleet::start(4, 60, 0);
    create_set(0..12)
        .iter()
        .zip(ALL_FAULTS.into_iter().cycle())
        .for_each(|(server, fault)| fleet.set_fault(server, fault));
    fleet.commit_rows(100, &create_set(0..54));
    fleet.wait_for_repair(&create_set(54..60), 10.0);
}

#[test]
fn a_consistent_forgery_is_never_stored_and_repair_waits_for_a_quorum() {
    // k = 2 and t = 4. The forgers alone determine a codeword, and 5 honest holders are one short of the quorum.
    let mut fleet = Fleet::start(5, 20, 0);
    fleet.write_rows(0..10, &create_set(0..4), 1);
    fleet.commit_rows(10, &create_set(4..9));
    fleet.run_rounds(6);
    assert!(create_set(9..20).iter().all(|server| fleet.count_missing_rows(server) == 10));

    fleet.write_rows(0..10, &create_set(9..10), 0);
    fleet.wait_for_repair(&create_set(4..20), 6.0);
}

#[test]
fn rows_without_a_quorum_do_not_block_older_rows() {
    let mut fleet = Fleet::start(6, 10, 50);
    fleet.commit_rows(200, &create_set(0..2));
    let newcomer = fleet.add_server();
    fleet.run_rounds(4);
    assert_eq!(fleet.get_dropbox(newcomer).find_missing_rows(0..250), [const { 50..250 }; 1]);
    assert!(fleet.get_traffic(newcomer).bytes_received < 100 * fleet.get_row_bytes());
    fleet.check_held_rows(&fleet.view.members);
}

#[test]
fn crashes_pauses_and_power_losses_during_repair_store_nothing_wrong() {
    for seed in 0..3 {
        let mut fleet = Fleet::start(seed, 20, 0);
        let mut rng = fleet.simulation.create_rng();
        fleet.commit_rows(150, &create_set(4..20));
        fleet.simulation.pause_host(get_host(ServerId(18)));
        fleet.simulation.power_off_host(get_host(ServerId(19)));
        for _ in 0..12 {
            fleet.simulation.run_for(Duration::from_millis(rng.random_range(50..600))).unwrap();
            let server = ServerId(rng.random_range(0..9));
            fleet.restart_server(server, fleet.get_disk(server));
        }
        fleet.wait_for_repair(&create_set(0..18), 15.0);
    }
}

#[test]
fn stale_and_empty_disks_are_repaired_after_a_partition_heals() {
    let mut fleet = Fleet::start(7, 10, 20);
    let stale_disk = fleet.get_disk(ServerId(0)).copy_contents();
    fleet.commit_rows(20, &create_set(0..10));
    let hosts: Vec<_> = create_set(0..10).iter().map(get_host).collect();
    fleet.simulation.partition_hosts(&hosts[..2], &hosts[2..]);
    fleet.restart_server(ServerId(0), stale_disk);
    fleet.restart_server(ServerId(1), MemoryDisk::new());
    fleet.run_rounds(3);
    assert_eq!([0, 1].map(|id| fleet.count_missing_rows(ServerId(id))), [20, 40]);
    fleet.simulation.heal_partitions();
    fleet.wait_for_repair(&create_set(0..10), 6.0);
}

#[test]
fn corrupt_segments_and_caches_are_replaced() {
    let mut fleet = Fleet::start(8, 20, 60);
    fleet.add_server();
    fleet.wait_for_repair(&create_set(20..21), 3.0);
    let corrupt_files = |fleet: &Fleet, server, prefix, length| {
        let disk = fleet.get_disk(server);
        for name in disk.list_files(prefix).unwrap() {
            disk.open_file(&name).unwrap().write_at(100, &vec![0xaa; length]).unwrap();
        }
    };
    create_set(0..21).iter().for_each(|server| corrupt_files(&fleet, server, NAME_PREFIX, 1));
    create_set(0..4).iter().for_each(|server| corrupt_files(&fleet, server, "dropbox/lanes-2/segments", 300_000));
    // Server 0 notices when it reads. The others are asked for their corrupt rows first.
    assert!(matches!(
        fleet.get_dropbox(ServerId(0)).read_rows(0..60, &mut |_, _| {}),
        Err(DropboxError::CorruptRow(0))
    ));
    fleet.wait_for_repair(&create_set(0..1), 2.0);
    create_set(1..4).iter().for_each(|server| (0..60).for_each(|row| _ = fleet.get_dropbox(server).read_row(row)));
    fleet.wait_for_repair(&create_set(0..21), 3.0);
}

#[test]
fn repair_resumes_when_a_full_disk_has_space_again() {
    let mut fleet = Fleet::start(9, 10, 10);
    let disk = fleet.get_disk(ServerId(0));
    disk.set_capacity(Some(disk.get_used_bytes()));
    fleet.commit_rows(10, &create_set(2..10));
    fleet.run_rounds(3);
    assert_eq!([0, 1].map(|id| fleet.count_missing_rows(ServerId(id))), [10, 0]);
    disk.set_capacity(None);
    fleet.wait_for_repair(&create_set(0..10), 2.0);
}

#[test]
fn a_flooding_peer_gets_only_its_quota_and_delays_nobody() {
    let mut fleet = Fleet::start(10, 60, 5);
    let request = Request { code_lanes: fleet.parameters.code_lanes, query: Query::StoredShare { row: 0 } };
    let (flooder, round_count) = (ServerId(59), 4);
    let bytes_before = fleet.get_traffic(ServerId(1)).bytes_sent;
    for _ in 0..round_count {
        for (server, id) in (1..59).flat_map(|server| (0..600).map(move |id| (ServerId(server), id))) {
            fleet.get_mesh(flooder).send(server, TOPIC, encode_request(id, &request));
        }
        fleet.run_rounds(1);
    }
    let sent_rows = (fleet.get_traffic(ServerId(1)).bytes_sent - bytes_before) / fleet.get_row_bytes();
    assert!((19..=20 * (round_count + 1)).contains(&sent_rows), "{sent_rows} rows");
    fleet.commit_rows(5, &create_set(1..60));
    fleet.wait_for_repair(&create_set(0..1), 0.5);
}

#[test]
fn all_rows_survive_two_complete_turnovers_with_retention() {
    let mut fleet = Fleet::start(11, 20, 120);
    for departing in 0..40 {
        fleet.remove_server(ServerId(departing));
        let holders = fleet.view.members.clone();
        let newcomer = fleet.add_server();
        if departing % 5 == 0 {
            fleet.set_fault(newcomer, ALL_FAULTS[usize::from(departing / 5) % ALL_FAULTS.len()]);
        }
        fleet.view.rows.start += 1;
        holders.iter().for_each(|server| fleet.get_dropbox(server).remove_rows_before(fleet.view.rows.start).unwrap());
        fleet.commit_rows(1, &holders);
        fleet.run_rounds(1);
    }
    assert_eq!(fleet.view.members, create_set(40..60));
    fleet.wait_for_repair(&fleet.view.members.clone(), 10.0);
}

#[test]
fn a_seed_determines_the_run() {
    let run_scenario = || {
        let mut fleet = Fleet::start(12, 20, 0);
        fleet.set_fault(ServerId(5), Fault::WrongResponses);
        fleet.commit_rows(40, &create_set(3..20));
        fleet.wait_for_repair(&create_set(0..3), 4.0);
        fleet.simulation.get_trace_digest()
    };
    assert_eq!(run_scenario(), run_scenario());
}
