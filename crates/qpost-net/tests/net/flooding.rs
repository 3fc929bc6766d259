//! Peers that send too much or never read, and unauthorized peers that open many connections.

use bytes::Bytes;
use futures::future::join_all;
use qpost_net::{Limits, MAX_LARGE_FRAMES, Traffic, connect};
use qpost_protocol::ServerId;
use qpost_runtime::Environment;
use qpost_simulation::HostId;
use tokio::time::Instant;

use crate::cluster::{Cluster, SECOND, create_credentials, create_endpoint};

const LARGE_BYTES: usize = 4 << 20;

fn start_limited_cluster(count: u16) -> Cluster {
    let cluster = Cluster::start_connected(1, count);
    cluster.get_mesh(0).set_limits(Limits {
        frame_bytes: [(0, 100), (1, 1000)].into(),
        large_frame_bytes: LARGE_BYTES,
        queue_bytes: 1 << 20,
        queue_pool_bytes: 2 * LARGE_BYTES,
        ..Limits::default()
    });
    cluster
}

/// Returns the sender, topic and length of each delivery.
fn take_headers(cluster: &Cluster) -> Vec<(u16, u8, usize)> {
    cluster.take_deliveries().into_iter().map(|(from, _, topic, payload)| (from, topic, payload.len())).collect()
}

#[test]
fn frame_above_its_topic_limit_needs_a_permit() {
    let mut cluster = start_limited_cluster(2);
    cluster.get_mesh(0).permit_large_frame(ServerId(1), 1);
    for (topic, length) in [(0, 101), (2, 0), (0, 100), (1, LARGE_BYTES + 1), (1, 1000), (1, LARGE_BYTES), (1, 1001)] {
        cluster.get_mesh(1).send(ServerId(0), topic, vec![0; length].into());
    }
    cluster.run_for(10 * SECOND);
    assert_eq!(take_headers(&cluster), [(1, 0, 100), (1, 1, 1000), (1, 1, LARGE_BYTES)]);
}

#[test]
fn stalled_large_frames_are_displaced_by_a_newer_one() {
    let mut cluster = start_limited_cluster(8);
    for peer in 1..8 {
        cluster.get_mesh(0).permit_large_frame(ServerId(peer), 1);
        cluster.get_mesh(peer).send_bulk(ServerId(0), 1, vec![0; LARGE_BYTES].into());
        cluster.run_for(SECOND / 25);
        if peer < 7 {
            cluster.simulation.pause_host(HostId(peer.into()));
        }
    }
    cluster.run_for(10 * SECOND);
    assert_eq!(take_headers(&cluster), [(7, 1, LARGE_BYTES)]);
    assert_eq!(cluster.get_connected(0), Vec::from_iter([0].into_iter().chain(8 - MAX_LARGE_FRAMES as u16..8)));
}

#[test]
fn large_frame_that_is_half_complete_is_not_displaced_by_newer_ones() {
    let mut cluster = start_limited_cluster(7);
    for peer in 1..7 {
        cluster.simulation.set_host_bandwidth(HostId(peer.into()), std::num::NonZeroU64::new(8_000_000));
        cluster.get_mesh(0).permit_large_frame(ServerId(peer), 1);
        cluster.get_mesh(peer).send_bulk(ServerId(0), 1, vec![0; LARGE_BYTES].into());
        cluster.run_for(if peer == 1 { 2 * SECOND } else { SECOND / 5 });
    }
    cluster.run_for(2 * SECOND);
    assert_eq!(take_headers(&cluster), [(1, 1, LARGE_BYTES)]);
}

#[test]
fn peers_that_never_read_share_one_pool_and_do_not_displace_a_reader() {
    let mut cluster = start_limited_cluster(8);
    let (mesh, payload) = (cluster.get_mesh(0), Bytes::from(vec![0; LARGE_BYTES]));
    (1..7).for_each(|peer| cluster.simulation.pause_host(HostId(peer)));
    for peer in 1..8 {
        mesh.send_bulk(ServerId(peer), 1, payload.clone());
        let queued_bytes: usize = (1..8).map(|peer| mesh.get_queued_bytes(ServerId(peer))).sum();
        assert!(queued_bytes <= 3 * LARGE_BYTES, "queued_bytes is {queued_bytes}");
        cluster.run_for(SECOND / 10);
    }
    cluster.run_for(10 * SECOND);
    assert_eq!(take_headers(&cluster), [(0, 1, LARGE_BYTES)]);
}

#[test]
fn fifth_of_the_peers_is_held_to_one_allowance_until_a_further_peer_sends_as_much() {
    // Each payload counts with 1,000 bytes, and the cluster holds it until the deliveries are taken.
    for (sender_count, expected_count) in [(2, 3), (3, 10)] {
        let mut cluster = Cluster::start_connected(1, 10);
        cluster.get_mesh(0).set_limits(Limits { held_bytes: 3000, held_topics: [0, 1].into(), ..Limits::default() });
        for _ in 0..2 {
            for index in 0..10 {
                (1..=sender_count)
                    .for_each(|peer| cluster.get_mesh(peer).send(ServerId(0), index % 2, vec![0; 744].into()));
                cluster.run_for(SECOND);
            }
            cluster.get_mesh(1).send(ServerId(0), 2, Bytes::new());
            cluster.run_for(SECOND);
            let headers = take_headers(&cluster);
            assert_eq!(
                (headers.len() - 1, headers.last()),
                (usize::from(sender_count) * expected_count, Some(&(1, 2, 0)))
            );
        }
    }
}

/// Opens `count` connections to server 0 with the key of `index`, and returns the milliseconds until the last is open.
async fn measure_handshakes(environment: Environment, index: u16, count: usize) -> u128 {
    let (credentials, endpoint, traffic) = (create_credentials(index), create_endpoint(0), Traffic::new());
    let start = Instant::now();
    let results = join_all((0..count).map(|_| connect(&environment, &credentials, &endpoint, &[], &traffic))).await;
    assert!(results.iter().all(Result::is_ok));
    start.elapsed().as_millis()
}

#[test]
fn handshakes_of_unauthorized_peers_are_throttled_and_do_not_delay_a_peer() {
    let mut cluster = Cluster::start_connected(1, 2);
    let measure_peer = |cluster: &mut Cluster| {
        cluster.simulation.run_task(HostId(1), SECOND, |environment| measure_handshakes(environment, 1, 1)).unwrap()
    };
    measure_peer(&mut cluster);
    cluster.run_for(SECOND);
    let (sender, flood_millis) = std::sync::mpsc::channel();
    for index in 100..400 {
        let (host, sender) = (cluster.simulation.add_host(&format!("unauthorized{index}")), sender.clone());
        cluster.simulation.start_program(host, move |environment| {
            let sender = sender.clone();
            async move { sender.send(measure_handshakes(environment, index, 4).await) }
        });
    }
    cluster.run_for(SECOND / 4);
    // Among the unauthorized peers it would wait for 300 sources, or 600 ms.
    let peer_millis = measure_peer(&mut cluster);
    assert!(peer_millis < 300, "peer_millis is {peer_millis}");
    cluster.run_for(3 * SECOND);
    let flood_millis = Vec::from_iter(flood_millis.try_iter());
    assert!(flood_millis.len() == 300 && flood_millis.iter().max() >= Some(&1890), "{flood_millis:?}");
}
