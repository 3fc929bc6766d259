//! Pings and unresponsive peers. All durations are virtual.

use bytes::Bytes;
use qpost_net::Pacing;
use qpost_protocol::{ServerId, ServerSet};
use qpost_simulation::{HostId, ProcessingTime};

use crate::cluster::{Cluster, SECOND};

/// Has server 0 probe `peers`, and returns its unresponsive peers 3 s later.
fn probe_peers(cluster: &mut Cluster, peers: std::ops::Range<u16>) -> Vec<u16> {
    cluster.get_mesh(0).probe_peers(&peers.map(ServerId).collect());
    cluster.run_for(SECOND * 3);
    cluster.get_mesh(0).get_unresponsive_peers().iter().map(|id| id.0).collect()
}

#[test]
fn probe_of_one_silent_peer_finds_all_unless_they_are_half_of_the_servers() {
    for (silent_count, expected) in [(0, vec![]), (3, vec![1, 2, 3]), (4, vec![])] {
        let mut cluster = Cluster::start_connected(0, 8);
        (1..=silent_count).for_each(|host| cluster.simulation.power_off_host(HostId(host)));
        assert_eq!(probe_peers(&mut cluster, 1..2), expected, "silent_count is {silent_count}");
        assert_eq!(cluster.get_connected(0).len(), 8);
    }
}

#[test]
fn peer_whose_pacer_has_a_backlog_is_responsive() {
    let mut cluster = Cluster::start_connected(0, 4);
    cluster.get_mesh(1).set_pacing(Pacing { bytes_per_second: 1000, max_delay: SECOND * 600 });
    cluster.get_mesh(1).send(ServerId(2), 0, Bytes::from(vec![0; 50_000]));
    cluster.run_for(SECOND);
    cluster.get_mesh(1).send(ServerId(0), 0, Bytes::new());
    assert_eq!(probe_peers(&mut cluster, 1..4), []);
    assert!(cluster.take_deliveries().iter().all(|delivery| delivery.1 != 0), "the pacer has no backlog");
}

#[test]
fn frames_for_a_paused_peer_use_no_bandwidth_and_arrive_after_it_resumes() {
    let mut cluster = Cluster::start_connected(0, 4);
    cluster.simulation.pause_host(HostId(1));
    assert_eq!(probe_peers(&mut cluster, 1..2), [1]);
    let (sent_bytes, payload) = (cluster.traffic.get_totals().bytes_sent, Bytes::from(vec![7; 200_000]));
    cluster.get_mesh(0).send(ServerId(1), 0, payload.clone());
    cluster.run_for(SECOND * 20);
    assert!(cluster.traffic.get_totals().bytes_sent - sent_bytes < 10_000);
    cluster.simulation.resume_host(HostId(1));
    cluster.run_for(SECOND);
    assert_eq!(cluster.take_deliveries(), [(0, 1, 0, payload)]);
    assert_eq!(cluster.get_mesh(0).get_unresponsive_peers(), ServerSet::default());
}

#[test]
fn peers_that_find_each_other_unresponsive_exchange_frames_after_a_pull() {
    let mut cluster = Cluster::start_connected(0, 4);
    cluster.simulation.partition_hosts(&[HostId(0)], &[HostId(1)]);
    cluster.get_mesh(1).probe_peers(&ServerSet::from_iter([ServerId(0)]));
    assert_eq!(probe_peers(&mut cluster, 1..2), [1]);
    cluster.get_mesh(0).send(ServerId(1), 0, Bytes::new());
    cluster.get_mesh(1).pull_frames(ServerId(0));
    cluster.run_for(SECOND);
    assert_eq!(cluster.take_deliveries(), [(0, 1, 0, Bytes::new())]);
    assert!([0, 1].iter().all(|&index| cluster.get_mesh(index).get_unresponsive_peers().is_empty()));
}

#[test]
fn overloaded_server_finds_a_silent_peer_and_none_whose_answers_are_queued() {
    let mut cluster = Cluster::start_connected(0, 8);
    (0..8).for_each(|server| cluster.get_mesh(server).set_idle_timeout(SECOND * 10));
    let time = ProcessingTime { per_message: SECOND / 5, ..Default::default() };
    cluster.simulation.set_host_processing_time(HostId(0), time);
    let is_overloaded = |cluster: &mut Cluster| {
        // Only the host's tasks read the virtual clock.
        let mesh = cluster.get_mesh(0);
        cluster.simulation.run_task(HostId(0), SECOND, |_| async move { mesh.is_overloaded() }).unwrap()
    };
    for _ in 0..5 {
        (1..8).for_each(|source| cluster.get_mesh(source).send(ServerId(0), 0, Bytes::from_static(b"frame")));
        cluster.run_for(SECOND * 3 / 10);
        (1..8).for_each(|source| cluster.get_mesh(0).pull_frames(ServerId(source)));
        cluster.run_for(SECOND * 37 / 10);
    }
    cluster.simulation.pause_host(HostId(1));
    cluster.run_for(SECOND * 5);
    cluster.get_mesh(0).probe_peers(&(1..8).map(ServerId).collect());
    let mut marked_peers = ServerSet::default();
    for _ in 0..200 {
        cluster.run_for(SECOND / 10);
        marked_peers = marked_peers.union(&cluster.get_mesh(0).get_unresponsive_peers());
    }
    assert!(is_overloaded(&mut cluster), "the mesh is not overloaded");
    assert_eq!(marked_peers, ServerSet::from_iter([ServerId(1)]));
}
