//! The time and the bytes that dead, slow and returning servers cost.

use std::num::NonZeroU64;
use std::time::Duration;

use qpost_protocol::ServerId;
use qpost_protocol::certificate::VoteKind;

use super::cluster::{Cluster, TIMEOUT, get_host};
use super::fixtures::{NETWORK, TIMEOUTS, create_config};
use crate::wire::{Content, Message};

/// Decides one block, and returns the virtual time until the first server has applied it.
fn measure_decision(cluster: &mut Cluster) -> Duration {
    let (start_time, height) = (cluster.simulation.get_elapsed(), cluster.get_decided_height() + 1);
    cluster.update_world(|world| world.target_height = height);
    cluster.simulation.run_until(TIMEOUT, || cluster.world.lock().certificates.contains_key(&height)).unwrap();
    cluster.simulation.get_elapsed() - start_time
}

#[test]
fn connected_proposer_that_has_stopped_voting_gets_the_short_timeout() {
    let mut cluster = Cluster::new(0, 10);
    cluster.decide_blocks(1);
    cluster.simulation.pause_host(get_host(cluster.get_next_proposer() + 1));
    measure_decision(&mut cluster);
    let duration = measure_decision(&mut cluster);
    assert!(duration < TIMEOUTS.propose / 2, "{duration:?}");
}

#[test]
fn late_proposal_draws_few_requests_to_the_proposer() {
    let mut cluster = Cluster::new(0, 50);
    cluster.update_world(|world| world.padding_bytes = 50_000);
    cluster.wait_for_height(0);
    cluster.interceptor.lock().is_dropped =
        |_, message| matches!(message, Message::Proposal(..) | Message::Reply { .. });
    cluster.update_world(|world| world.target_height = 1);
    let copy_count = cluster.measure_sent_bytes(|cluster| cluster.run_for(400)) / 50_000;
    assert!(copy_count <= 25, "the proposer sent {copy_count} copies");
}

#[test]
fn returning_servers_do_not_all_fetch_from_the_first_peer_that_answers() {
    let mut cluster = Cluster::new(0, 50);
    cluster.update_world(|world| world.padding_bytes = 50_000);
    (40..50).for_each(|id| cluster.simulation.crash_host(get_host(id)));
    cluster.decide_blocks(2);
    (1..40).for_each(|id| cluster.simulation.set_host_delay(get_host(id), TIMEOUTS.vote / 4));
    let sent_bytes = cluster.measure_sent_bytes(|cluster| {
        (40..50).for_each(|id| cluster.simulation.restart_host(get_host(id)));
        cluster.run_for(10);
        cluster.wait_for_height(2);
    });
    assert!(sent_bytes < 5 * 100_000, "the busiest server sent {sent_bytes} bytes");
}

#[test]
fn polka_that_only_one_validator_saw_is_fetched_within_its_round() {
    let mut cluster = Cluster::new(0, 4);
    cluster.wait_for_height(0);
    // Server 3 prevotes nil, and only server 0 has its own prevote.
    cluster.interceptor.lock().is_dropped = |to, message| match message {
        Message::Vote(vote) if (vote.round, vote.kind) == (0, VoteKind::Prevote) => {
            vote.verify_signature(NETWORK, &create_config(0).signing_key.get_verifying_key()).is_some()
        }
        Message::Proposal(..) | Message::Reply { content: Content::Difference(_), .. } => to == ServerId(3),
        _ => false,
    };
    cluster.decide_blocks(1);
    assert_eq!(cluster.world.lock().certificates[&1].consensus_round, 0);
}

/// Prints the figures of journal/consensus-outages.md. The timeouts are about a tenth of those of 60 s rounds, so the
/// links have ten times 20 Mbit/s, or ten times 5 Mbit/s for every tenth server.
#[test]
#[ignore = "a measurement that takes minutes"]
fn measure_outage_of_a_fifth() {
    let count = std::env::var("QPOST_VALIDATORS").map_or(100, |count| count.parse().unwrap());
    let mut cluster = Cluster::new(0, count);
    for id in 0..count {
        let bits_per_second = if id % 10 == 3 { 50_000_000 } else { 200_000_000 };
        cluster.simulation.set_host_bandwidth(get_host(id), NonZeroU64::new(bits_per_second));
    }
    cluster.update_world(|world| world.padding_bytes = 50_000);
    cluster.wait_for_height(0);
    let mut measure_step = |name: &str, action: &dyn Fn(&mut Cluster)| {
        let start_time = cluster.simulation.get_elapsed();
        let sent_bytes = cluster.measure_sent_bytes(action);
        println!("{name}: {:?}, busiest sent {sent_bytes} bytes", cluster.simulation.get_elapsed() - start_time);
    };
    let failed_hosts = Vec::from_iter((3..count).step_by(5).map(get_host));
    measure_step("healthy block", &|cluster| cluster.decide_blocks(1));
    measure_step("first block of the outage", &|cluster| {
        failed_hosts.iter().for_each(|&host| cluster.simulation.power_off_host(host));
        cluster.decide_blocks(1);
    });
    measure_step("block with a dead proposer", &|cluster| cluster.decide_blocks(1));
    measure_step("return", &|cluster| {
        failed_hosts.iter().for_each(|&host| cluster.simulation.restart_host(host));
        cluster.run_for(10);
        cluster.wait_for_height(3);
    });
}

#[test]
fn snapshot_that_takes_many_retry_intervals_is_installed() {
    let mut cluster = Cluster::new(0, 10);
    cluster.update_world(|world| world.snapshot_padding_bytes = 8 << 20);
    cluster.simulation.crash_host(get_host(9));
    cluster.decide_blocks(100);
    cluster.simulation.set_host_bandwidth(get_host(9), NonZeroU64::new(4_000_000));
    cluster.simulation.restart_host(get_host(9));
    cluster.wait_for_height(100);
    assert_eq!(cluster.world.lock().installed_snapshot_count, 1);
}

/// The rounds leave each peer an eighth of its 4 Mbit/s. Together they could fill the link of the returning server, which takes 5 s.
#[test]
fn snapshot_from_peers_with_full_links_takes_at_most_four_times_its_transfer() {
    let mut cluster = Cluster::new(0, 10);
    cluster.update_world(|world| world.snapshot_padding_bytes = 2 << 20);
    cluster.simulation.crash_host(get_host(9));
    cluster.decide_blocks(100);
    (0..9).for_each(|peer| cluster.simulation.set_host_bandwidth(get_host(peer), NonZeroU64::new(500_000)));
    cluster.simulation.set_host_bandwidth(get_host(9), NonZeroU64::new(4_000_000));
    cluster.simulation.restart_host(get_host(9));
    let start_time = cluster.simulation.get_elapsed();
    cluster.wait_for_height(100);
    let duration = cluster.simulation.get_elapsed() - start_time;
    assert!(duration.as_secs() < 20, "H439: the snapshot took {duration:?}");
}
