//! One scenario per requirement.

use qpost_protocol::certificate::VoteKind;
use qpost_protocol::{ServerId, ServerSet};
use qpost_runtime::{Disk, MemoryDisk};

use super::cluster::{Cluster, TIMEOUT, get_host, run_seeds};
use crate::Status;
use crate::engine::SNAPSHOT_INTERVAL;
use crate::wire::Message;

fn count_votes(cluster: &Cluster, id: u16, height: u64) -> usize {
    cluster.interceptor.lock().votes.keys().filter(|key| (key.0, key.1) == (ServerId(id), height)).count()
}

#[test]
fn single_validator_decides() {
    let mut cluster = Cluster::new(0, 1);
    cluster.decide_blocks(3);
    assert!(matches!(cluster.get_status(0), Status { height: 3, is_caught_up: true, .. }));
}

#[test]
fn healthy_network_decides_in_round_0_and_then_only_exchanges_heights() {
    let mut cluster = Cluster::new(0, 7);
    cluster.wait_for_height(0);
    cluster.decide_blocks(10);
    let idle_bytes = cluster.measure_sent_bytes(|cluster| cluster.run_for(60_000));
    assert!(idle_bytes <= 61 * 3 * 2, "{idle_bytes} bytes in 60 heartbeats");
    assert_eq!(cluster.get_decided_height(), 10);
    assert!(cluster.world.lock().certificates.values().all(|certificate| certificate.consensus_round == 0));
}

#[test]
fn work_of_the_proposer_or_of_more_than_a_third_starts_a_height() {
    let mut cluster = Cluster::new(0, 7);
    cluster.wait_for_height(0);
    for offsets in [&[0][..], &[3, 4, 5]] {
        let busy: ServerSet =
            offsets.iter().map(|offset| ServerId((cluster.get_next_proposer() + offset) % 7)).collect();
        cluster
            .update_world(|world| world.idle_servers = (0..7).map(ServerId).filter(|&id| !busy.contains(id)).collect());
        cluster.decide_blocks(1);
    }
    assert_eq!(cluster.get_decided_height(), 2);
}

#[test]
fn silent_proposer_costs_a_short_timeout_if_it_is_known_to_lack_the_work() {
    let [full_duration, short_duration] = [false, true].map(|is_known| {
        let mut cluster = Cluster::new(0, 7);
        cluster.decide_blocks(2);
        cluster.run_for(1000);
        let (proposer, start_time) = (cluster.get_next_proposer(), cluster.simulation.get_elapsed());
        cluster.simulation.pause_host(get_host(proposer));
        cluster.update_world(|world| {
            world.known_idle_servers = is_known.then_some(ServerId(proposer)).into_iter().collect();
            world.target_height = 3;
        });
        while cluster.get_decided_height() < 3 {
            cluster.run_for(10);
        }
        cluster.simulation.get_elapsed() - start_time
    });
    println!("{full_duration:?} and {short_duration:?}");
    assert!(2 * short_duration < full_duration);
}

#[test]
fn bare_quorum_decides_and_less_waits_without_flooding() {
    run_seeds(4, |seed| {
        let mut cluster = Cluster::new(seed, 10);
        (0..3).for_each(|id| cluster.simulation.crash_host(get_host(id)));
        cluster.decide_blocks(12);
        cluster.simulation.crash_host(get_host(3));
        cluster.update_world(|world| world.target_height = 13);
        cluster.run_for(10_000);
        let waiting_bytes = cluster.measure_sent_bytes(|cluster| cluster.run_for(60_000));
        assert!(waiting_bytes < 20_000, "{waiting_bytes} bytes below the quorum");
        assert_eq!(cluster.get_decided_height(), 12);
        cluster.simulation.restart_host(get_host(0));
        cluster.wait_for_height(13);
    });
}

#[test]
fn server_without_a_quorum_of_reports_neither_votes_nor_answers() {
    let mut cluster = Cluster::new(0, 4);
    cluster.decide_blocks(1);
    cluster.run_for(1000);
    [2, 3].map(get_host).into_iter().for_each(|host| cluster.simulation.crash_host(host));
    cluster.simulation.restart_host(get_host(0));
    cluster.update_world(|world| world.target_height = 2);
    cluster.run_for(30_000);
    assert!(matches!(
        (count_votes(&cluster, 0, 2), cluster.get_status(0)),
        (0, Status { height: 1, is_caught_up: false, .. })
    ));
}

#[test]
fn server_abstains_at_the_height_whose_votes_its_disk_lacks() {
    run_seeds(8, |seed| {
        let mut cluster = Cluster::new(seed, 4);
        cluster.decide_blocks(2);
        cluster.run_for(1000);
        let id = (cluster.get_next_proposer() + (seed % 2) as u16) % 4;
        let disk =
            if seed % 4 < 2 { MemoryDisk::new() } else { cluster.simulation.get_disk(get_host(id)).copy_contents() };
        cluster.interceptor.lock().is_dropped = |_, message| match message {
            Message::Vote(vote) => vote.kind == VoteKind::Precommit,
            _ => matches!(message, Message::Request { summaries, .. } if summaries.iter().any(|s| s.has_quorum[0])),
        };
        cluster.update_world(|world| world.target_height = 3);
        cluster.run_for(500);
        assert_eq!((count_votes(&cluster, id, 3), cluster.get_decided_height()), (2, 2));

        cluster.interceptor.lock().votes.clear();
        cluster.simulation.restart_host_with_disk(get_host(id), disk);
        // After the stall timeout of 4 s it may vote, but only provisionally.
        cluster.run_for(4000);
        cluster.interceptor.lock().provisional_votes = Some(Default::default());
        cluster.run_for(6000);
        cluster.interceptor.lock().is_dropped = |_, _| false;
        cluster.wait_for_height(3);
        assert_eq!(count_votes(&cluster, id, 3), 0);

        // This block records the new incarnation.
        cluster.decide_blocks(1);
        cluster.simulation.crash_host(get_host((id + 1) % 4));
        cluster.decide_blocks(1);
        assert!(count_votes(&cluster, id, 5) > 0);
    });
}

#[test]
fn server_with_a_damaged_log_abstains_although_no_peer_has_its_votes() {
    let mut cluster = Cluster::new(0, 4);
    cluster.decide_blocks(2);
    cluster.run_for(1000);
    let id = cluster.get_next_proposer();
    cluster.interceptor.lock().is_dropped = |_, _| true;
    cluster.update_world(|world| world.target_height = 3);
    cluster.run_for(100);
    assert_eq!(count_votes(&cluster, id, 3), 1);

    let disk = cluster.simulation.get_disk(get_host(id)).copy_contents();
    let mut content = disk.read_file("consensus/wal").unwrap().unwrap();
    content[20] ^= 1;
    disk.replace_file("consensus/wal", &content).unwrap();
    cluster.interceptor.lock().votes.clear();
    cluster.simulation.restart_host_with_disk(get_host(id), disk);
    cluster.run_for(100);
    cluster.simulation.restart_host(get_host(id));
    cluster.interceptor.lock().is_dropped = |_, _| false;
    cluster.wait_for_height(3);
    assert_eq!(count_votes(&cluster, id, 3), 0);
    cluster.decide_blocks(2);
    assert!(count_votes(&cluster, id, 5) > 0);
}

#[test]
fn crash_of_all_servers_at_any_instant_loses_no_decision() {
    let mut cluster = Cluster::new(0, 4);
    for millis in (0..300).step_by(10) {
        cluster.wait_for_height(cluster.get_decided_height());
        cluster.update_world(|world| world.target_height = u64::MAX);
        cluster.run_for(millis);
        let heights = [0, 1, 2, 3].map(|id| cluster.get_status(id).height);
        cluster.update_world(|world| world.target_height = 0);
        (0..4).for_each(|id| cluster.simulation.restart_host(get_host(id)));
        cluster.run_for(10);
        assert_eq!([0, 1, 2, 3].map(|id| cluster.get_status(id).height), heights);
    }
    cluster.decide_blocks(1);
}

#[test]
fn server_that_receives_no_proposal_keeps_up_and_completes_the_quorum() {
    let mut cluster = Cluster::new(0, 4);
    cluster.interceptor.lock().is_dropped = |to, message| to == ServerId(0) && matches!(message, Message::Proposal(..));
    cluster.decide_blocks(4);
    cluster.simulation.crash_host(get_host(1));
    cluster.decide_blocks(4);
    assert_eq!(cluster.get_status(0).height, 8);
}

#[test]
fn store_stays_flat_and_a_pruned_range_is_replaced_by_a_snapshot() {
    let mut cluster = Cluster::new(0, 4);
    cluster.update_world(|world| world.padding_bytes = 1000);
    cluster.simulation.crash_host(get_host(3));
    let sizes = [3, 2].map(|interval_count| {
        cluster.decide_blocks(interval_count * SNAPSHOT_INTERVAL);
        cluster.simulation.get_disk(get_host(1)).get_used_bytes()
    });
    assert!(sizes[1] < sizes[0] * 11 / 10, "store sizes are {sizes:?}");
    cluster.simulation.restart_host(get_host(3));
    cluster.wait_for_height(5 * SNAPSHOT_INTERVAL);
    assert_eq!(cluster.world.lock().installed_snapshot_count, 1);
    cluster.simulation.restart_host(get_host(3));
    cluster.run_for(10);
    assert_eq!(cluster.get_status(3).height, 5 * SNAPSHOT_INTERVAL);
}

#[test]
fn damaged_file_is_replaced_from_peers() {
    let mut cluster = Cluster::new(0, 4);
    cluster.decide_blocks(SNAPSHOT_INTERVAL + 8);
    let original = cluster.simulation.get_disk(get_host(0)).copy_contents();
    let names = original.list_files("consensus/").unwrap();
    assert_eq!(names.len(), 6);
    for name in names {
        let (disk, mut content) = (original.copy_contents(), original.read_file(&name).unwrap().unwrap());
        let index = content.len() / 2;
        content[index] ^= 1;
        disk.replace_file(&name, &content).unwrap();
        cluster.simulation.restart_host_with_disk(get_host(0), disk);
        cluster.decide_blocks(2);
        cluster.simulation.restart_host(get_host(0));
        cluster.run_for(10);
        assert_eq!(cluster.get_status(0).height, cluster.get_decided_height(), "{name}");
    }
}

#[test]
fn failed_write_ends_the_engine_before_it_votes() {
    let mut cluster = Cluster::new(0, 4);
    cluster.wait_for_height(0);
    cluster.simulation.get_disk(get_host(0)).set_capacity(Some(0));
    cluster.update_world(|world| world.target_height = 1);
    let error = cluster.simulation.run_for(TIMEOUT).unwrap_err().to_string();
    assert!(
        error.contains("server0") && error.contains("local disk failed to append to the write-ahead log"),
        "{error}"
    );
    cluster.run_for(5000);
    assert_eq!((count_votes(&cluster, 0, 1), cluster.get_decided_height()), (0, 1));
}

#[test]
fn large_block_goes_through_relays() {
    let mut cluster = Cluster::new(0, 26);
    cluster.update_world(|world| world.padding_bytes = 50_000);
    cluster.wait_for_height(0);
    let sent_bytes = cluster.measure_sent_bytes(|cluster| cluster.decide_blocks(1));
    assert!(sent_bytes < 8 * 50_000, "the busiest server sent {sent_bytes} bytes");
    (10..18).for_each(|id| cluster.simulation.pause_host(get_host(id)));
    cluster.decide_blocks(3);
}

/// Prints the figures of journal/consensus-outages.md. `QPOST_VALIDATORS` sets the size of the network.
#[test]
#[ignore = "a measurement that takes minutes"]
fn measure_cost_per_block() {
    let count = std::env::var("QPOST_VALIDATORS").map_or(100, |count| count.parse().unwrap());
    let mut cluster = Cluster::new(0, count);
    cluster.wait_for_height(0);
    for padding_bytes in [1000, 50_000] {
        cluster.update_world(|world| world.padding_bytes = padding_bytes);
        let start = std::time::Instant::now();
        let sent_bytes = cluster.measure_sent_bytes(|cluster| cluster.decide_blocks(1));
        let duration = start.elapsed() / u32::from(count);
        println!("{count} validators, {padding_bytes} bytes: busiest sent {sent_bytes} bytes, {duration:?} per server");
    }
    assert_eq!(cluster.get_decided_height(), 2);
}
