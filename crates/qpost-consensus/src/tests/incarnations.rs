//! Validators that lose their logs. The applications assert agreement, and the interceptor asserts that no recorded vote
//! conflicts with another.

use std::ops::Range;

use qpost_protocol::ServerId;
use qpost_protocol::certificate::VoteKind;
use qpost_protocol::incarnation::Incarnation;
use qpost_runtime::{Disk, MemoryDisk};
use rand::RngExt;

use super::cluster::{Cluster, get_host, run_seeds};
use super::faults::{end_faults, run_random_faults};
use crate::wal::{INCARNATION_NAME, WAL_LENGTH_NAME, WAL_NAME};

/// Returns an idle cluster at height 2.
fn start_cluster(seed: u64, server_count: u16) -> Cluster {
    let mut cluster = Cluster::new(seed, server_count);
    cluster.interceptor.lock().provisional_votes = Some(Default::default());
    cluster.decide_blocks(2);
    cluster.run_for(1000);
    cluster
}

fn wipe_servers(cluster: &mut Cluster, ids: Range<u16>) {
    ids.for_each(|id| cluster.simulation.restart_host_with_disk(get_host(id), MemoryDisk::new()));
    cluster.run_for(10);
}

fn count_provisional_servers(cluster: &Cluster, ids: Range<u16>) -> usize {
    ids.filter(|&id| cluster.get_status(id).is_log_lost).count()
}

#[test]
fn ledger_continues_with_two_thirds_running_and_a_recorded_majority() {
    for (server_count, wiped_count, crashed_count) in [(5, 2, 0), (5, 1, 1), (10, 4, 0), (10, 1, 3)] {
        for has_voted in [false, true] {
            let mut cluster = start_cluster(0, server_count);
            // Too few servers run for a polka, and the wiped ones are among them.
            let stopped_ids = server_count / 2 + 1..server_count;
            stopped_ids.clone().for_each(|id| cluster.simulation.crash_host(get_host(id)));
            cluster.update_world(|world| world.target_height = 2 + u64::from(has_voted));
            cluster.run_for(2000);
            let first_vote = (ServerId(0), 3, 0, VoteKind::Prevote);
            assert_eq!(cluster.interceptor.lock().votes.contains_key(&first_vote), has_voted);

            wipe_servers(&mut cluster, 0..wiped_count);
            stopped_ids.skip(crashed_count).for_each(|id| cluster.simulation.restart_host(get_host(id)));
            cluster.run_for(10);
            cluster.decide_blocks(3);
            assert_eq!(count_provisional_servers(&cluster, 0..wiped_count), 0, "server_count is {server_count}");
        }
    }
}

#[test]
fn ledger_waits_if_half_of_the_validators_are_wiped() {
    for (server_count, wiped_count) in [(4, 2), (5, 3), (10, 5), (4, 4)] {
        let mut cluster = start_cluster(0, server_count);
        wipe_servers(&mut cluster, 0..wiped_count);
        cluster.update_world(|world| world.target_height = 3);
        cluster.run_for(15_000);
        assert!(cluster.interceptor.lock().provisional_votes.as_ref().is_some_and(|votes| !votes.is_empty()));
        assert_eq!(cluster.get_decided_height(), 2, "{wiped_count} of {server_count} are wiped");
    }
}

#[test]
fn wiped_signers_of_a_decision_do_not_decide_its_height_again() {
    let mut cluster = start_cluster(0, 5);
    let hosts = [0, 1, 2, 3, 4].map(get_host);
    cluster.simulation.partition_hosts(&hosts[..4], &hosts[4..]);
    cluster.update_world(|world| world.target_height = 3);
    cluster.run_for(10_000);
    assert_eq!([0, 4].map(|id| cluster.get_status(id).height), [3, 2]);

    hosts[..4].iter().for_each(|&host| cluster.simulation.crash_host(host));
    cluster.simulation.heal_partitions();
    wipe_servers(&mut cluster, 1..4);
    cluster.run_for(60_000);
    assert!((1..5).map(|id| cluster.get_status(id)).all(|status| status.is_caught_up && status.height == 2));
    cluster.simulation.restart_host(hosts[0]);
    cluster.run_for(10);
    cluster.wait_for_height(3);
}

#[test]
fn wiped_server_casts_no_provisional_vote_while_the_others_decide() {
    let mut cluster = start_cluster(0, 4);
    cluster.update_world(|world| world.omits_incarnations = true);
    wipe_servers(&mut cluster, 0..1);
    cluster.wait_for_height(2);
    cluster.decide_blocks(6);
    assert_eq!(cluster.interceptor.lock().provisional_votes, Some(Default::default()));
    assert_eq!(count_provisional_servers(&cluster, 0..4), 1);
}

#[test]
fn incarnation_ends_exactly_if_votes_of_the_undecided_height_may_be_lost() {
    let mut cluster = start_cluster(0, 4);
    wipe_servers(&mut cluster, 0..1);
    cluster.decide_blocks(4);
    cluster.run_for(1000);
    let (incarnation, idle_disk) =
        (cluster.get_status(0).incarnation, cluster.simulation.get_disk(get_host(0)).copy_contents());
    cluster.interceptor.lock().is_dropped = |_, _| true;
    cluster.update_world(|world| world.target_height += 1);
    cluster.run_for(2000);
    let voted_disk = cluster.simulation.get_disk(get_host(0)).copy_contents();
    let segment_name = voted_disk.list_files("consensus/blocks-").unwrap().remove(0);
    for (disk, names, is_lost) in [
        (&voted_disk, &[INCARNATION_NAME][..], false),
        (&voted_disk, &[WAL_LENGTH_NAME], false),
        (&idle_disk, &[WAL_LENGTH_NAME], false),
        (&idle_disk, &[WAL_NAME], false),
        (&voted_disk, &[WAL_NAME], true),
        (&voted_disk, &[&segment_name], true),
        (&idle_disk, &[WAL_NAME, WAL_LENGTH_NAME], true),
    ] {
        for is_removed in [false, true] {
            let disk = disk.copy_contents();
            for name in names {
                if is_removed { disk.remove_file(name) } else { disk.replace_file(name, b"damaged") }.unwrap();
            }
            cluster.simulation.restart_host_with_disk(get_host(0), disk);
            cluster.run_for(100);
            let next_incarnation = cluster.get_status(0).incarnation;
            assert_eq!(next_incarnation != incarnation, is_lost, "names is {names:?}, is_removed is {is_removed}");
            assert_ne!(next_incarnation, Incarnation::INITIAL);
            cluster.simulation.restart_host(get_host(0));
            cluster.run_for(100);
            assert_eq!(cluster.get_status(0).incarnation, next_incarnation, "names is {names:?}");
        }
    }
}

#[test]
fn wipes_of_any_validators_never_fork_the_ledger() {
    run_seeds(16, |seed| {
        let server_count = 4 + (seed % 4) as u16;
        let mut cluster = start_cluster(seed, server_count);
        run_random_faults(&mut cluster, server_count, |cluster, rng| {
            if rng.random_bool(0.15) {
                let first_id = rng.random_range(0..server_count);
                wipe_servers(cluster, first_id..server_count.min(first_id + rng.random_range(1..3)));
                cluster.run_for(rng.random_range(0..10_000));
            }
        });
        end_faults(&mut cluster, server_count);
        cluster.update_world(|world| world.target_height = 0);
        cluster.run_for(30_000);
        let height = cluster.get_decided_height();
        cluster.wait_for_height(height);
        if 2 * count_provisional_servers(&cluster, 0..server_count) < server_count.into() {
            cluster.decide_blocks(3);
        } else {
            cluster.update_world(|world| world.target_height = height + 1);
            cluster.run_for(20_000);
            assert_eq!(cluster.get_decided_height(), height, "seed is {seed}");
        }
    });
}

#[test]
fn restored_incarnation_ends_once_a_peer_reports_a_provisional_vote_of_its_successor() {
    let mut cluster = start_cluster(0, 4);
    let old_disk = cluster.simulation.get_disk(get_host(0)).copy_contents();
    cluster.simulation.crash_host(get_host(3));
    wipe_servers(&mut cluster, 0..1);
    cluster.update_world(|world| world.target_height = 3);
    cluster.run_for(15_000);
    assert_eq!(cluster.get_decided_height(), 2, "2 recorded votes of 4 have decided a block");
    cluster.simulation.restart_host_with_disk(get_host(0), old_disk);
    cluster.run_for(2000);
    assert_ne!(cluster.get_status(0).incarnation, Incarnation::INITIAL);
}
