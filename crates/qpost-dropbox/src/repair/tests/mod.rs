//! Repair in the simulation. All times are virtual.

mod cluster;
mod measurements;
mod reencoding;
mod slots;

use std::time::Duration;

use qpost_protocol::ServerId;
use qpost_protocol::parameters::Parameters;
use qpost_runtime::{Disk, MemoryDisk};
use rand::RngExt;

use self::cluster::{Cluster, Fault, TOPIC, create_set, get_host};
use super::cache::NAME_PREFIX;
use super::message::{Query, Request, Span, encode_request, get_chunk_rows};
use crate::{DropboxError, Encoding, NetworkLoad};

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
        let mut cluster = Cluster::start(1, server_count.into(), 3);
        cluster.commit_rows(20 * get_chunk_rows(cluster.get_code()), &create_set(server_count / 5..server_count));
        cluster.wait_for_repair(&create_set(0..server_count), 0.5);
    }
}

#[test]
fn a_newcomer_is_rate_limited_and_gets_the_newest_rows_first() {
    let mut cluster = Cluster::start(2, 20, 800);
    let newcomer = cluster.add_server();
    cluster.run_rounds(2);
    let gaps = cluster.get_dropbox(newcomer).find_missing_rows(0..800);
    assert!(matches!(&gaps[..], [gap] if gap.start == 0 && (380..660).contains(&gap.end)), "{gaps:?}");

    // A new row does not wait for the rate limit.
    cluster.commit_rows(1, &create_set(0..20));
    cluster.simulation.run_for(Duration::from_millis(1500)).unwrap();
    assert!(cluster.get_dropbox(newcomer).has_rows(800..801));
    cluster.wait_for_repair(&[newcomer].into_iter().collect(), 5.0);
}

#[test]
fn a_newcomer_gets_a_large_dropbox_within_60_rounds() {
    let mut cluster = Cluster::start(13, 10, 0);
    cluster.commit_rows(5000, &create_set(0..3));
    create_set(3..10).iter().for_each(|server| cluster.remove_server(server));
    cluster.add_server();
    assert!(cluster.wait_for_repair(&create_set(10..11), 60.0) > 45.0);
}

#[test]
fn shares_of_a_batch_arrive_at_the_rate_of_the_link() {
    let parameters = Parameters::derive_defaults(20, 1, Duration::from_secs(20), 0);
    let mut cluster = Cluster::start_with_parameters(19, 20, 140, parameters);
    cluster.set_link_rate(500_000);
    let newcomer = cluster.add_server();
    for _ in 0..20 {
        let bytes_before = cluster.get_traffic(newcomer).bytes_received;
        cluster.simulation.run_for(Duration::from_secs(1)).unwrap();
        assert!(cluster.get_traffic(newcomer).bytes_received - bytes_before < 750_000);
    }
    assert_eq!(cluster.count_missing_rows(newcomer), 0);
}

#[test]
fn old_rows_wait_for_the_round_and_light_servers_send_none() {
    let mut cluster = Cluster::start(15, 30, 600);
    let load = NetworkLoad { light_servers: create_set(0..3), prefers_light_work: true, ..NetworkLoad::default() };
    cluster.set_load(NetworkLoad { is_round_active: true, ..load.clone() });
    let newcomer = cluster.add_server();
    cluster.run_rounds(4);
    // The newest 64 chunks do not wait, and one batch of 35 starts after 2 rounds.
    assert_eq!(cluster.count_missing_rows(newcomer), 600 - (64 + 35) * 3);
    let sum_light_bytes =
        |cluster: &Cluster| -> u64 { (0..3).map(|id| cluster.get_traffic(ServerId(id)).bytes_sent).sum() };
    let bytes_before = sum_light_bytes(&cluster);
    cluster.set_load(load);
    cluster.wait_for_repair(&create_set(30..31), 4.0);
    assert!(sum_light_bytes(&cluster) - bytes_before < 3 * cluster.get_row_bytes());
}

/// With cold caches, each chunk also takes 2 stored shares and over 9 fingerprints from other servers.
#[test]
fn servers_with_slow_links_send_only_the_shares_of_their_slots() {
    let mut cluster = Cluster::start(15, 30, 600);
    cluster.set_load(NetworkLoad { light_servers: create_set(0..3), ..NetworkLoad::default() });
    cluster.add_server();
    cluster.wait_for_repair(&create_set(30..31), 8.0);
    for server in create_set(0..3).iter() {
        let owned_count = (0..200).filter(|&chunk| cluster.view.slots.find_owner(chunk) == Some(server)).count();
        let sent_count = cluster.get_traffic(server).bytes_sent as f64 / (3 * cluster.get_row_bytes()) as f64;
        assert_eq!(sent_count.round() as usize, owned_count, "{server} has sent {sent_count} shares");
    }
}

#[test]
fn requests_that_miss_the_cache_get_only_the_decoding_rate() {
    let mut cluster = Cluster::start(16, 60, 600);
    let encoding = Encoding::Striped(cluster.get_code());
    let bytes_before = cluster.sum_payload_bytes_sent();
    let mesh = cluster.get_mesh(ServerId(0));
    // A frame to the sender itself is delivered inline, and its arrival time is virtual only inside the host's runtime.
    let send_requests = |_| async move {
        for chunk in 0..100 {
            let request = Request { encoding, query: Query::RepairedShare(Span::from_rows(6 * chunk..6 * chunk + 6)) };
            mesh.send(ServerId(0), TOPIC, encode_request(chunk, &request));
        }
    };
    cluster.simulation.run_task(get_host(ServerId(0)), Duration::from_secs(1), send_requests).unwrap();
    cluster.run_rounds(1);
    let chunk_count = (cluster.sum_payload_bytes_sent() - bytes_before) / (6 * cluster.get_row_bytes());
    assert!((30..=90).contains(&chunk_count), "{chunk_count} chunks");
}

#[test]
fn decoders_download_from_the_servers_that_have_uploaded_least() {
    let mut cluster = Cluster::start(18, 60, 600);
    let (encoding, busy_servers) = (Encoding::Striped(cluster.get_code()), create_set(0..20));
    let request = Request { encoding, query: Query::StoredShare(Span::from_rows(0..6)) };
    for (server, id) in busy_servers.iter().flat_map(|server| (0..16).map(move |id| (server, id))) {
        cluster.get_mesh(ServerId(59)).send(server, TOPIC, encode_request(id, &request));
    }
    cluster.run_rounds(1);
    let sum_busy_bytes =
        |cluster: &Cluster| -> u64 { busy_servers.iter().map(|id| cluster.get_traffic(id).bytes_sent).sum() };
    let bytes_before = sum_busy_bytes(&cluster);
    cluster.add_server();
    cluster.wait_for_repair(&create_set(60..61), 4.0);
    // They send a third of the 100 repaired shares. As random sources, they would also send a third of 500 stored ones.
    let chunk_count = (sum_busy_bytes(&cluster) - bytes_before) / (6 * cluster.get_row_bytes());
    assert!(chunk_count < 60, "{chunk_count} chunks");
}

#[test]
fn silent_servers_delay_only_the_first_repair() {
    let mut cluster = Cluster::start(14, 30, 0);
    create_set(1..7).iter().for_each(|server| cluster.set_fault(server, Fault::DroppedResponses));
    for max_rounds in [3.0, 3.0, 0.5, 0.5] {
        cluster.commit_rows(90, &create_set(1..30));
        cluster.wait_for_repair(&create_set(0..1), max_rounds);
    }
}

#[test]
fn later_newcomers_cost_little_more_than_their_data() {
    let mut cluster = Cluster::start(3, 60, 840);
    // The first newcomer finds the caches cold: each chunk costs k - 1 stored shares and the repaired one.
    for (id, max_cost_factor) in [(60, cluster.get_code().get_lanes() as f64 + 1.5), (61, 1.6)] {
        let bytes_before = cluster.sum_bytes_sent();
        cluster.add_server();
        cluster.wait_for_repair(&create_set(id..id + 1), 4.0);
        let cost_factor = (cluster.sum_bytes_sent() - bytes_before) as f64 / (840 * cluster.get_row_bytes()) as f64;
        assert!(cost_factor < max_cost_factor, "server {id} cost {cost_factor} times its data");
    }
}

#[test]
fn a_newcomer_whose_connections_open_slowly_uses_the_warm_caches() {
    let mut cluster = Cluster::start(17, 60, 360);
    cluster.add_server();
    cluster.wait_for_repair(&create_set(60..61), 4.0);
    let bytes_before = cluster.sum_payload_bytes_sent();
    let newcomer = get_host(cluster.add_server());
    cluster.simulation.partition_hosts(&[newcomer], &Vec::from_iter(create_set(0..30).iter().map(get_host)));
    cluster.simulation.run_for(Duration::from_secs(1)).unwrap();
    cluster.simulation.heal_partitions();
    cluster.wait_for_repair(&create_set(61..62), 4.0);
    let cost_factor = (cluster.sum_payload_bytes_sent() - bytes_before) as f64 / (360 * cluster.get_row_bytes()) as f64;
    assert!(cost_factor < 1.6, "the newcomer cost {cost_factor} times its data");
}

#[test]
fn a_newcomer_downloads_at_the_urgent_rate_only_while_many_members_lack_the_rows() {
    let [normal_count, urgent_count] = [0, 3].map(|crashed_count| {
        // In shorter rounds, the round trips of each batch limit the rate.
        let parameters = Parameters::derive_defaults(10, 1, Duration::from_secs(20), 0);
        let mut cluster = Cluster::start_with_parameters(13, 10, 1100, parameters);
        create_set(0..crashed_count).iter().for_each(|server| cluster.simulation.crash_host(get_host(server)));
        let newcomer = cluster.add_server();
        cluster.run_rounds(4);
        1100 - cluster.count_missing_rows(newcomer)
    });
    // The normal rate is 70 rows per round, and a batch has 35. The newcomer decodes an eighth of the rows, which
    // count at the normal rate, so 4 urgent rounds allow 280 / (1/4 + 1/8) rows.
    assert!((245..=350).contains(&normal_count) && urgent_count > 747, "{normal_count} and {urgent_count} rows");
}

#[test]
fn each_fault_on_a_fifth_of_the_servers_only_delays_repair() {
    for (seed, fault) in (0..).zip(ALL_FAULTS) {
        for server_count in [10, 30] {
            let mut cluster = Cluster::start(seed, server_count.into(), 0);
            create_set(0..server_count / 5).iter().for_each(|server| cluster.set_fault(server, fault));
            cluster.commit_rows(70 * get_chunk_rows(cluster.get_code()), &create_set(0..server_count - 2));
            cluster.wait_for_repair(&create_set(server_count - 2..server_count), 8.0);
        }
    }
}

#[test]
fn mixed_faults_only_delay_repair() {
    let mut cluster = Cluster::start(4, 60, 0);
    create_set(0..12)
        .iter()
        .zip(ALL_FAULTS.into_iter().cycle())
        .for_each(|(server, fault)| cluster.set_fault(server, fault));
    cluster.commit_rows(100 * get_chunk_rows(cluster.get_code()), &create_set(0..54));
    cluster.wait_for_repair(&create_set(54..60), 10.0);
}

#[test]
fn a_consistent_forgery_is_never_stored_and_repair_waits_for_a_quorum() {
    // k = 2 and t = 4. The forgers alone determine a codeword, and 5 honest holders are one short of the quorum.
    let mut cluster = Cluster::start(5, 20, 0);
    cluster.write_rows(0..10, &create_set(0..4), 1);
    cluster.commit_rows(10, &create_set(4..9));
    cluster.run_rounds(6);
    assert!(create_set(9..20).iter().all(|server| cluster.count_missing_rows(server) == 10));

    cluster.write_rows(0..10, &create_set(9..10), 0);
    cluster.wait_for_repair(&create_set(4..20), 6.0);
}

#[test]
fn rows_without_a_quorum_do_not_block_older_rows() {
    let mut cluster = Cluster::start(6, 10, 50);
    cluster.commit_rows(200, &create_set(0..2));
    let newcomer = cluster.add_server();
    cluster.run_rounds(4);
    assert_eq!(cluster.get_dropbox(newcomer).find_missing_rows(0..250), [const { 50..250 }; 1]);
    assert!(cluster.get_traffic(newcomer).bytes_received < 100 * cluster.get_row_bytes());
    cluster.check_held_rows(&cluster.view.members);
}

#[test]
fn crashes_pauses_and_power_losses_during_repair_store_nothing_wrong() {
    for seed in 0..3 {
        let mut cluster = Cluster::start(seed, 20, 0);
        let mut rng = cluster.simulation.create_rng();
        cluster.commit_rows(150 * get_chunk_rows(cluster.get_code()), &create_set(4..20));
        cluster.simulation.pause_host(get_host(ServerId(18)));
        cluster.simulation.power_off_host(get_host(ServerId(19)));
        for _ in 0..12 {
            cluster.simulation.run_for(Duration::from_millis(rng.random_range(50..600))).unwrap();
            let server = ServerId(rng.random_range(0..9));
            cluster.restart_server(server, cluster.get_disk(server));
        }
        cluster.wait_for_repair(&create_set(0..18), 15.0);
    }
}

#[test]
fn stale_and_empty_disks_are_repaired_after_a_partition_heals() {
    let mut cluster = Cluster::start(7, 10, 20);
    let stale_disk = cluster.get_disk(ServerId(0)).copy_contents();
    cluster.commit_rows(20, &create_set(0..10));
    let hosts: Vec<_> = create_set(0..10).iter().map(get_host).collect();
    cluster.simulation.partition_hosts(&hosts[..2], &hosts[2..]);
    cluster.restart_server(ServerId(0), stale_disk);
    cluster.restart_server(ServerId(1), MemoryDisk::new());
    cluster.run_rounds(3);
    assert_eq!([0, 1].map(|id| cluster.count_missing_rows(ServerId(id))), [20, 40]);
    cluster.simulation.heal_partitions();
    cluster.wait_for_repair(&create_set(0..10), 6.0);
}

#[test]
fn corrupt_segments_and_caches_are_replaced() {
    let mut cluster = Cluster::start(8, 20, 60);
    cluster.add_server();
    cluster.wait_for_repair(&create_set(20..21), 3.0);
    let corrupt_files = |cluster: &Cluster, server, prefix, length| {
        let disk = cluster.get_disk(server);
        for name in disk.list_files(prefix).unwrap() {
            disk.open_file(&name).unwrap().write_at(100, &vec![0xaa; length]).unwrap();
        }
    };
    create_set(0..21).iter().for_each(|server| corrupt_files(&cluster, server, NAME_PREFIX, 1));
    create_set(0..4).iter().for_each(|server| corrupt_files(&cluster, server, "dropbox/code-2/segments", 300_000));
    // Server 0 notices when it reads. The others are asked for their corrupt rows first.
    assert!(matches!(cluster.get_dropbox(ServerId(0)).read_rows(0..60), Err(DropboxError::CorruptRow(0))));
    cluster.wait_for_repair(&create_set(0..1), 2.0);
    create_set(1..4).iter().for_each(|server| _ = cluster.get_dropbox(server).read_rows(0..60));
    cluster.wait_for_repair(&create_set(0..21), 3.0);
}

#[test]
fn repair_resumes_when_a_full_disk_has_space_again() {
    let mut cluster = Cluster::start(9, 10, 10);
    let disk = cluster.get_disk(ServerId(0));
    disk.set_capacity(Some(disk.get_used_bytes()));
    cluster.commit_rows(10, &create_set(2..10));
    cluster.run_rounds(3);
    assert_eq!([0, 1].map(|id| cluster.count_missing_rows(ServerId(id))), [10, 0]);
    disk.set_capacity(None);
    cluster.wait_for_repair(&create_set(0..10), 2.0);
}

#[test]
fn a_flooding_peer_gets_only_its_quota_and_delays_nobody() {
    let mut cluster = Cluster::start(10, 60, 6);
    let request =
        Request { encoding: Encoding::Striped(cluster.get_code()), query: Query::StoredShare(Span::from_rows(0..6)) };
    let (flooder, round_count) = (ServerId(59), 4);
    let bytes_before = cluster.get_traffic(ServerId(1)).bytes_sent;
    for _ in 0..round_count {
        for (server, id) in (1..59).flat_map(|server| (0..600).map(move |id| (ServerId(server), id))) {
            cluster.get_mesh(flooder).send(server, TOPIC, encode_request(id, &request));
        }
        cluster.run_rounds(1);
    }
    let sent_chunks = (cluster.get_traffic(ServerId(1)).bytes_sent - bytes_before) / (6 * cluster.get_row_bytes());
    assert!((19..=20 * (round_count + 1)).contains(&sent_chunks), "{sent_chunks} chunks");
    cluster.commit_rows(5, &create_set(1..60));
    cluster.wait_for_repair(&create_set(0..1), 0.5);
}

#[test]
fn all_rows_survive_two_complete_turnovers_with_retention() {
    let mut cluster = Cluster::start(11, 20, 240);
    for departing in 0..40 {
        cluster.remove_server(ServerId(departing));
        let holders = cluster.view.members.clone();
        let newcomer = cluster.add_server();
        if departing % 5 == 0 {
            cluster.set_fault(newcomer, ALL_FAULTS[usize::from(departing / 5) % ALL_FAULTS.len()]);
        }
        cluster.view.rows.start += 1;
        holders
            .iter()
            .for_each(|server| cluster.get_dropbox(server).remove_rows_before(cluster.view.rows.start).unwrap());
        cluster.commit_rows(1, &holders);
        cluster.run_rounds(1);
    }
    assert_eq!(cluster.view.members, create_set(40..60));
    cluster.wait_for_repair(&cluster.view.members.clone(), 10.0);
}

#[test]
fn a_seed_determines_the_run() {
    let run_scenario = || {
        let mut cluster = Cluster::start(12, 20, 0);
        cluster.set_fault(ServerId(5), Fault::WrongResponses);
        cluster.commit_rows(40, &create_set(3..20));
        cluster.wait_for_repair(&create_set(0..3), 4.0);
        cluster.simulation.get_trace_digest()
    };
    assert_eq!(run_scenario(), run_scenario());
}
