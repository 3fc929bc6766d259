//! Random fault schedules. The applications assert agreement, and the interceptor asserts that no
//! server equivocates.

use qpost_protocol::ServerId;
use qpost_protocol::certificate::VoteKind;
use qpost_runtime::{MemoryDisk, Rng};
use rand::RngExt;
use rand::seq::{IteratorRandom, SliceRandom};

use super::cluster::{Cluster, get_host, run_seeds};

/// Applies a fault that keeps all synced data, or ends one.
fn apply_random_fault(cluster: &mut Cluster, server_count: u16, rng: &mut Rng) {
    let simulation = &mut cluster.simulation;
    let mut hosts: Vec<_> = (0..server_count).map(get_host).collect();
    hosts.shuffle(rng);
    let (left, right) = hosts.split_at(rng.random_range(1..hosts.len()));
    match rng.random_range(0..12) {
        0 => simulation.crash_host(hosts[0]),
        1 => simulation.power_off_host(hosts[0]),
        2 => simulation.pause_host(hosts[0]),
        3 => simulation.partition_hosts(left, right),
        4 => simulation.block_traffic(left, right),
        5 => simulation.set_host_delay(hosts[0], std::time::Duration::from_millis(rng.random_range(0..400))),
        6 => simulation.restart_host(hosts[0]),
        7 => hosts.iter().for_each(|&host| simulation.restart_host(host)),
        _ => end_faults(cluster, server_count),
    }
}

pub fn end_faults(cluster: &mut Cluster, server_count: u16) {
    cluster.simulation.heal_partitions();
    for host in (0..server_count).map(get_host) {
        cluster.simulation.resume_host(host);
        cluster.simulation.set_host_delay(host, std::time::Duration::ZERO);
        if !cluster.simulation.is_running(host) {
            cluster.simulation.restart_host(host);
        }
    }
}

/// Runs random faults and `extra_fault` under continuous load.
pub fn run_random_faults(
    cluster: &mut Cluster,
    server_count: u16,
    mut extra_fault: impl FnMut(&mut Cluster, &mut Rng),
) {
    let mut rng = cluster.simulation.create_rng();
    for _ in 0..30 {
        let target_height = cluster.get_decided_height() + 3;
        cluster.update_world(|world| world.target_height = target_height);
        let max_millis = if rng.random_bool(0.5) { 300 } else { 2500 };
        cluster.run_for(rng.random_range(10..max_millis));
        apply_random_fault(cluster, server_count, &mut rng);
        extra_fault(cluster, &mut rng);
    }
}

/// Does the same, then ends the faults and asserts progress.
fn run_fault_schedule(cluster: &mut Cluster, server_count: u16, extra_fault: impl FnMut(&mut Cluster, &mut Rng)) {
    run_random_faults(cluster, server_count, extra_fault);
    end_faults(cluster, server_count);
    cluster.decide_blocks(3);
}

#[test]
fn crashes_pauses_and_partitions() {
    run_seeds(30, |seed| {
        let server_count = 4 + (seed % 4) as u16;
        run_fault_schedule(&mut Cluster::new(seed, server_count), server_count, |_, _| {});
    });
}

#[test]
fn message_loss_and_objections() {
    run_seeds(15, |seed| {
        let mut cluster = Cluster::new(seed, 5);
        cluster.interceptor.lock().loss_probability = 0.15;
        run_fault_schedule(&mut cluster, 5, |cluster, rng| {
            let objecting_servers = (0..5).map(ServerId).sample(rng, 1).into_iter().collect();
            cluster.update_world(|world| world.objecting_servers = objecting_servers);
        });
    });
}

/// Under partitions, the only witnesses of a lost vote may be unreachable. The two servers that lose
/// their disks therefore count as the faulty ones of seven.
#[test]
fn empty_and_stale_disks() {
    run_seeds(15, |seed| {
        let mut cluster = Cluster::new(seed, 7);
        cluster.interceptor.lock().exempt_servers = [0, 1].map(ServerId).into_iter().collect();
        let mut backups = [MemoryDisk::new(), MemoryDisk::new()];
        run_fault_schedule(&mut cluster, 7, |cluster, rng| {
            let id = rng.random_range(0..2);
            let (host, backup) = (get_host(id), &mut backups[usize::from(id)]);
            match rng.random_range(0..4) {
                0 => cluster.simulation.restart_host_with_disk(host, MemoryDisk::new()),
                1 => cluster.simulation.restart_host_with_disk(host, backup.copy_contents()),
                _ => *backup = cluster.simulation.get_disk(host).copy_contents(),
            }
        });
    });
}

#[test]
fn validator_changes() {
    run_seeds(15, |seed| {
        run_fault_schedule(&mut Cluster::with_roles(seed, 7, 4, &[]), 7, |cluster, rng| {
            let member_count = rng.random_range(1..=7);
            let members = (0..7).map(ServerId).sample(rng, member_count).into_iter().collect();
            cluster.update_world(|world| world.next_members = Some(members));
        });
    });
}

#[test]
fn byzantine_validators() {
    run_seeds(16, |seed| {
        let (server_count, byzantine_ids) = if seed % 2 == 0 { (4, &[1][..]) } else { (7, &[2, 5][..]) };
        let mut cluster = Cluster::with_roles(seed, server_count, server_count, byzantine_ids);
        cluster.decide_blocks(8);
        run_fault_schedule(&mut cluster, server_count, |_, _| {});
    });
}

/// The server's first votes have reached no peer that reports them, so it cannot tell that it has voted.
/// The interceptor detects a second proposal.
#[test]
fn server_that_loses_its_disk_within_a_height_votes_only_once() {
    let mut cluster = Cluster::new(0, 4);
    cluster.decide_blocks(2);
    cluster.run_for(1000);
    let id = cluster.get_next_proposer();
    let has_voted = |cluster: &Cluster| {
        cluster.interceptor.lock().votes.keys().any(|key| (key.0, key.1, key.2) == (ServerId(id), 3, 0))
    };
    cluster.interceptor.lock().is_dropped = |_, _| true;
    cluster.update_world(|world| world.target_height = 3);
    cluster.run_for(100);
    assert!(has_voted(&cluster));

    cluster.simulation.restart_host_with_disk(get_host(id), MemoryDisk::new());
    cluster.run_for(100);
    cluster.interceptor.lock().votes.clear();
    cluster.interceptor.lock().is_dropped = |_, _| false;
    cluster.wait_for_height(3);
    assert!(!has_voted(&cluster), "the server voted again in round 0 of height 3");
}

/// Returns a cluster of 5 whose next proposer has voted at height 3 unseen, and that server.
fn start_unseen_height() -> (Cluster, u16) {
    let mut cluster = Cluster::new(0, 5);
    cluster.decide_blocks(2);
    cluster.run_for(1000);
    let id = cluster.get_next_proposer();
    cluster.interceptor.lock().is_dropped = |_, _| true;
    cluster.update_world(|world| world.target_height = 3);
    cluster.run_for(100);
    (cluster, id)
}

#[test]
fn server_without_a_log_votes_if_the_quorum_needs_it() {
    let mut cluster = Cluster::new(0, 5);
    cluster.decide_blocks(2);
    cluster.run_for(1000);
    cluster.simulation.crash_host(get_host(0));
    cluster.simulation.restart_host_with_disk(get_host(1), MemoryDisk::new());
    cluster.decide_blocks(3);
}

/// To the server, this run equals that of `server_without_a_log_votes_if_the_quorum_needs_it`.
#[test]
fn server_that_loses_its_disk_within_a_stalled_height_repeats_only_a_provisional_vote() {
    let (mut cluster, id) = start_unseen_height();
    cluster.simulation.crash_host(get_host((id + 2) % 5));
    cluster.simulation.restart_host_with_disk(get_host(id), MemoryDisk::new());
    cluster.run_for(100);
    cluster.interceptor.lock().provisional_votes = Some(Default::default());
    cluster.interceptor.lock().is_dropped = |_, _| false;
    cluster.wait_for_height(3);
    let (interceptor, key) = (cluster.interceptor.lock(), (ServerId(id), 3, 0, VoteKind::Prevote));
    assert_ne!(interceptor.votes[&key], interceptor.provisional_votes.as_ref().unwrap()[&key]);
}

/// An old copy has an intact log, so the server cannot tell it from its latest disk.
#[test]
fn server_on_an_old_copy_of_its_disk_votes_only_once() {
    let mut cluster = Cluster::new(0, 4);
    cluster.decide_blocks(2);
    cluster.run_for(1000);
    let host = get_host(cluster.get_next_proposer());
    let old_disk = cluster.simulation.get_disk(host).copy_contents();
    cluster.interceptor.lock().is_dropped = |_, _| true;
    cluster.update_world(|world| world.target_height = 3);
    cluster.run_for(100);
    cluster.simulation.restart_host_with_disk(host, old_disk);
    cluster.run_for(100);
    cluster.interceptor.lock().votes.clear();
    cluster.interceptor.lock().is_dropped = |_, _| false;
    cluster.wait_for_height(3);
}

/// The limit: to the server, this run equals a restart on its latest disk, after which it must vote.
#[test]
fn server_on_an_old_copy_of_its_disk_repeats_a_vote_that_the_quorum_needs() {
    let mut cluster = Cluster::new(0, 5);
    cluster.decide_blocks(2);
    cluster.run_for(1000);
    let old_disk = cluster.simulation.get_disk(get_host(cluster.get_next_proposer())).copy_contents();
    // The seed repeats that run.
    let (mut cluster, id) = start_unseen_height();
    cluster.simulation.crash_host(get_host((id + 2) % 5));
    cluster.simulation.restart_host_with_disk(get_host(id), old_disk);
    cluster.interceptor.lock().proposals.clear();
    let first_votes = std::mem::take(&mut cluster.interceptor.lock().votes);
    cluster.interceptor.lock().is_dropped = |_, _| false;
    cluster.wait_for_height(3);
    let key = (ServerId(id), 3, 0, VoteKind::Prevote);
    assert_ne!(cluster.interceptor.lock().votes[&key], first_votes[&key]);
}

/// The stall timeout is 4 s.
#[test]
fn restarted_servers_vote_without_a_delay_if_the_quorum_needs_them() {
    for (restarted_count, crashed_count, interval_millis) in [(10, 0, 0), (10, 0, 1500), (4, 0, 1500), (1, 3, 0)] {
        let mut cluster = Cluster::new(0, 10);
        cluster.decide_blocks(2);
        (10 - crashed_count..10).for_each(|id| cluster.simulation.crash_host(get_host(id)));
        for id in 0..restarted_count {
            cluster.simulation.restart_host(get_host(id));
            cluster.run_for(interval_millis);
        }
        cluster.run_for(2000);
        cluster.update_world(|world| world.target_height = 3);
        cluster.run_for(2000);
        assert_eq!(cluster.get_decided_height(), 3, "{restarted_count} restarts, {interval_millis} ms apart");
    }
}
