//! Pulls, detours and tunnels. All durations are virtual.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use qpost_net::{FrameClass, Pacing, Priority, RELAY_TOPIC};
use qpost_protocol::ServerId;
use qpost_simulation::{HostId, ProcessingTime};
use rand::RngExt;

use crate::cluster::{Cluster, Delivery, SECOND};

/// Returns 4 connected servers, of which 0 and 1 can no longer reach each other directly.
fn start_with_broken_pair(seed: u64) -> Cluster {
    let mut cluster = Cluster::start_connected(seed, 4);
    cluster.simulation.partition_hosts(&[HostId(0)], &[HostId(1)]);
    cluster
}

/// Like [`start_with_broken_pair`], but the pair has no connection that could take a detour.
fn start_with_unconnected_pair(seed: u64) -> Cluster {
    let mut cluster = start_with_broken_pair(seed);
    cluster.simulation.crash_host(HostId(1));
    cluster.simulation.restart_host(HostId(1));
    cluster
}

fn count_relayed_bytes(cluster: &Cluster) -> u64 {
    let totals = cluster.traffic.get_topic_totals().pop().filter(|(topic, _)| *topic == RELAY_TOPIC);
    totals.map_or(0, |(_, totals)| totals.bytes_sent)
}

/// Sends one frame for each of `topics` from server 0 to server 1, and returns the expected deliveries.
fn send_frames(cluster: &Cluster, topics: std::ops::Range<u8>, byte_count: usize) -> Vec<Delivery> {
    let deliveries = Vec::from_iter(topics.map(|topic| (0, 1, topic, Bytes::from(vec![topic; byte_count]))));
    deliveries.iter().for_each(|(_, _, topic, payload)| cluster.get_mesh(0).send(ServerId(1), *topic, payload.clone()));
    deliveries
}

fn pull_frames(cluster: &mut Cluster) -> Vec<Delivery> {
    cluster.run_for(SECOND / 2);
    cluster.get_mesh(1).pull_frames(ServerId(0));
    cluster.run_for(SECOND);
    cluster.take_deliveries()
}

#[test]
fn pulled_frames_arrive_once_and_in_order() {
    let mut cluster = start_with_broken_pair(0);
    let expected = send_frames(&cluster, 0..3, 2000);
    assert_eq!(pull_frames(&mut cluster), expected);
    assert_eq!(pull_frames(&mut cluster), []);
    let expected = send_frames(&cluster, 3..5, 2000);
    cluster.simulation.heal_partitions();
    cluster.run_for(SECOND * 20);
    assert_eq!(cluster.take_deliveries(), expected);
}

#[test]
fn relay_neither_sees_nor_alters_a_pulled_frame() {
    for (altering_relays, is_delivered) in [(2..3, true), (2..4, false)] {
        let mut cluster = start_with_broken_pair(1);
        for relay in altering_relays {
            cluster.get_mesh(relay).set_interceptor(Arc::new(|to, _, frame| {
                assert!(!frame.windows(16).any(|window| window == [7; 16]), "the relay sees the payload");
                let mut frame = frame.to_vec();
                *frame.last_mut().unwrap() ^= u8::from(to == ServerId(1));
                frame.into()
            }));
        }
        let (connection_id, expected) =
            (cluster.get_mesh(1).get_connection_id(ServerId(0)), send_frames(&cluster, 7..8, 100));
        assert_eq!(pull_frames(&mut cluster), if is_delivered { expected } else { Vec::new() });
        assert_eq!(cluster.get_mesh(1).get_connection_id(ServerId(0)), connection_id);
    }
}

#[test]
fn answers_to_repeated_pulls_stay_within_the_budget() {
    let mut cluster = start_with_broken_pair(2);
    for relay in 2..4 {
        cluster
            .get_mesh(relay)
            .set_interceptor(Arc::new(|to, _, frame| if to == ServerId(1) { Bytes::new() } else { frame }));
    }
    send_frames(&cluster, 0..1, 50_000);
    cluster.run_for(SECOND);
    let bytes_before = cluster.traffic.get_totals().bytes_sent;
    for _ in 0..50 {
        cluster.get_mesh(1).pull_frames(ServerId(0));
        cluster.run_for(SECOND / 10);
    }
    assert!((200_000..300_000).contains(&(cluster.traffic.get_totals().bytes_sent - bytes_before)));
}

#[test]
fn slow_peers_relay_no_pulls_unless_they_are_half_of_the_candidates() {
    for (slow_count, expected) in [(2, false), (5, true)] {
        let mut cluster = Cluster::start_connected(0, 9);
        let has_relayed = Arc::new(Mutex::new(false));
        for relay in 2..2 + slow_count {
            let has_relayed = has_relayed.clone();
            cluster.get_mesh(relay).set_interceptor(Arc::new(move |_, _, frame| {
                *has_relayed.lock() = true;
                frame
            }));
        }
        cluster.get_mesh(1).set_slow_peers((2..2 + slow_count).map(ServerId).collect());
        (0..20).for_each(|_| _ = pull_frames(&mut cluster));
        assert_eq!(*has_relayed.lock(), expected, "slow_count is {slow_count}");
    }
}

#[test]
fn server_with_a_backlog_answers_pulls_only_for_a_stalled_socket() {
    let mut cluster = start_with_broken_pair(0);
    let expected = send_frames(&cluster, 0..1, 2000);
    cluster.run_for(SECOND / 10);
    let mesh = cluster.get_mesh(0);
    mesh.set_pacing(Pacing { bytes_per_second: 1_000_000, max_delay: SECOND * 60 });
    mesh.send_with_priority(ServerId(2), Priority::Background, FrameClass::Ordinary, 0, vec![0; 10_000_000].into());
    assert_eq!(pull_frames(&mut cluster), []);
    assert_eq!(pull_frames(&mut cluster), expected);
}

/// Asserts that frames from server 0 reach server 1 without a pull.
fn assert_timely_delivery(cluster: &mut Cluster) {
    let expected = send_frames(cluster, 0..3, 20_000);
    cluster.run_for(SECOND / 2);
    assert!(cluster.take_deliveries() == expected);
}

#[test]
fn broken_connection_takes_a_detour_until_its_socket_recovers_and_loses_no_frame() {
    let mut cluster = start_with_broken_pair(6);
    let connected = cluster.get_mesh(1).watch_connected();
    let expected = send_frames(&cluster, 0..3, 2000);
    cluster.run_for(SECOND * 20);
    assert_eq!(pull_frames(&mut cluster), expected);
    for _ in 0..100 {
        assert_timely_delivery(&mut cluster);
        cluster.run_for(SECOND * 3);
    }
    cluster.simulation.heal_partitions();
    let mut expected = Vec::new();
    for _ in 0..1000 {
        expected.extend(send_frames(&cluster, 0..3, 100));
        cluster.run_for(SECOND / 100);
    }
    cluster.run_for(SECOND);
    assert!(cluster.take_deliveries() == expected);
    let relayed_bytes = count_relayed_bytes(&cluster);
    assert_timely_delivery(&mut cluster);
    assert!(count_relayed_bytes(&cluster) - relayed_bytes < 1000 && !connected.has_changed().unwrap());
}

#[test]
fn detour_starts_without_a_caller_that_pulls_and_leaves_a_relay_that_drops_records() {
    let mut cluster = start_with_broken_pair(7);
    let (connected, expected) = (cluster.get_mesh(1).watch_connected(), send_frames(&cluster, 0..3, 2000));
    cluster.run_for(SECOND * 45);
    assert_eq!(cluster.take_deliveries(), expected);
    for (dropping_relay, honest_relay) in [(2, 3), (3, 2), (2, 3)] {
        assert_timely_delivery(&mut cluster);
        cluster.get_mesh(dropping_relay).set_interceptor(Arc::new(|_, _, _| Bytes::new()));
        cluster.get_mesh(honest_relay).set_interceptor(Arc::new(|_, _, frame| frame));
        let expected = send_frames(&cluster, 0..3, 2000);
        assert_eq!(pull_frames(&mut cluster), expected);
    }
    assert!(!connected.has_changed().unwrap());
}

#[test]
fn socket_that_stalls_for_seconds_delivers_what_its_detour_has_dropped() {
    let mut cluster = start_with_broken_pair(10);
    let (connected, expected) = (cluster.get_mesh(1).watch_connected(), send_frames(&cluster, 0..3, 2000));
    cluster.run_for(SECOND * 2);
    assert_eq!(pull_frames(&mut cluster), expected);
    assert_timely_delivery(&mut cluster);
    (2..4).for_each(|relay| cluster.get_mesh(relay).set_interceptor(Arc::new(|_, _, _| Bytes::new())));
    let expected = send_frames(&cluster, 0..3, 100_000);
    cluster.run_for(SECOND * 5);
    (2..4).for_each(|relay| cluster.get_mesh(relay).set_interceptor(Arc::new(|_, _, frame| frame)));
    assert_eq!(pull_frames(&mut cluster), []);
    cluster.simulation.heal_partitions();
    cluster.run_for(SECOND * 20);
    assert!(cluster.take_deliveries() == expected && !connected.has_changed().unwrap());
}

/// Has the relays drop more of a detour than its sender retains, and asserts that the next pull replaces the connection.
fn assert_replacement_after_loss(cluster: &mut Cluster, change_network: impl Fn(&mut Cluster)) {
    // By then the detour bypasses the socket.
    cluster.run_for(SECOND * 75);
    let connection_id = cluster.get_mesh(1).get_connection_id(ServerId(0));
    (2..4).for_each(|relay| cluster.get_mesh(relay).set_interceptor(Arc::new(|_, _, _| Bytes::new())));
    send_frames(cluster, 0..3, 100_000);
    cluster.run_for(SECOND);
    change_network(cluster);
    cluster.run_for(SECOND);
    (2..4).for_each(|relay| cluster.get_mesh(relay).set_interceptor(Arc::new(|_, _, frame| frame)));
    assert_eq!(pull_frames(cluster), []);
    assert_ne!(cluster.get_mesh(1).get_connection_id(ServerId(0)), connection_id);
    assert_timely_delivery(cluster);
}

#[test]
fn detour_that_loses_a_record_for_good_is_replaced_by_a_tunnel_at_once() {
    assert_replacement_after_loss(&mut start_with_broken_pair(8), |_| {});
}

#[test]
fn connection_whose_detour_has_lost_a_record_is_replaced_although_its_socket_has_recovered() {
    let mut cluster = start_with_broken_pair(9);
    assert_replacement_after_loss(&mut cluster, |cluster| cluster.simulation.heal_partitions());
}

#[test]
fn pull_that_crosses_a_burst_on_a_detour_keeps_the_connection() {
    let mut cluster = start_with_broken_pair(8);
    cluster.run_for(SECOND * 45);
    let connection_id = cluster.get_mesh(1).get_connection_id(ServerId(0));
    cluster.get_mesh(1).pull_frames(ServerId(0));
    let expected = send_frames(&cluster, 0..3, 100_000);
    cluster.run_for(SECOND);
    assert!(cluster.take_deliveries() == expected);
    assert_eq!(cluster.get_mesh(1).get_connection_id(ServerId(0)), connection_id);
}

#[test]
fn pair_that_cannot_connect_uses_a_tunnel_until_it_can() {
    let mut cluster = start_with_unconnected_pair(3);
    let assert_delivery = |cluster: &mut Cluster| {
        cluster.run_for(SECOND * 400);
        let expected = send_frames(cluster, 0..3, 100_000);
        cluster.run_for(SECOND * 2);
        assert!(cluster.take_deliveries() == expected);
    };
    assert_delivery(&mut cluster);
    for relay in [HostId(2), HostId(3)] {
        cluster.simulation.crash_host(relay);
        assert_delivery(&mut cluster);
        cluster.simulation.restart_host(relay);
    }
    cluster.simulation.heal_partitions();
    cluster.run_for(SECOND * 400);
    let relayed_bytes = count_relayed_bytes(&cluster);
    assert_delivery(&mut cluster);
    assert!(relayed_bytes > 0 && count_relayed_bytes(&cluster) == relayed_bytes);
}

#[test]
fn relay_closes_a_tunnel_that_exceeds_its_part_of_the_rate() {
    let mut cluster = start_with_unconnected_pair(4);
    (2..4).for_each(|relay| cluster.get_mesh(relay).set_pacing(Pacing { bytes_per_second: 7_500, max_delay: SECOND }));
    cluster.run_for(SECOND * 200);
    let get_connection_ids =
        |cluster: &Cluster| [0, 2, 3].map(|id| cluster.get_mesh(1).get_connection_id(ServerId(id)));
    let before = get_connection_ids(&cluster);
    send_frames(&cluster, 0..10, 100_000);
    cluster.run_for(SECOND * 10);
    let after = get_connection_ids(&cluster);
    assert!(before[0].is_some() && before[0] != after[0] && before[1..] == after[1..]);
    assert!(cluster.take_deliveries().len() <= 3);
}

#[test]
fn random_relay_frames_disturb_no_connection() {
    let mut cluster = Cluster::start_connected(5, 4);
    let (mut rng, connected) = (cluster.simulation.create_rng(), cluster.get_mesh(1).watch_connected());
    for _ in 0..5000 {
        let frame = Bytes::from_iter((0..rng.random_range(0..8)).map(|_| rng.random_range(0..4)));
        cluster.get_mesh(0).send(ServerId(1), RELAY_TOPIC, frame);
    }
    cluster.run_for(SECOND * 10);
    assert!(!connected.has_changed().unwrap() && cluster.take_deliveries().is_empty());
}

#[test]
fn copies_through_one_relay_are_no_overload() {
    let mut cluster = Cluster::start_connected(0, 5);
    for _ in 0..4 {
        // Relay 4 holds the pulls until later records have arrived on the sockets.
        cluster.simulation.pause_host(HostId(4));
        (1..4).for_each(|source| cluster.get_mesh(0).pull_frames(ServerId(source)));
        cluster.run_for(SECOND);
        (1..4).for_each(|source| cluster.get_mesh(source).send(ServerId(0), 0, Bytes::from_static(b"frame")));
        cluster.run_for(SECOND / 2);
        cluster.simulation.resume_host(HostId(4));
        cluster.run_for(SECOND);
    }
    assert!(!cluster.get_mesh(0).is_overloaded(), "one relay has feigned an overload");
}

#[test]
fn overload_lasts_without_further_pulls_while_records_queue_and_then_ends() {
    let mut cluster = Cluster::start_connected(0, 5);
    (0..5).for_each(|server| cluster.get_mesh(server).set_idle_timeout(SECOND * 10));
    let run_steps = |cluster: &mut Cluster, message_millis, step_count, is_pulling| {
        let time = ProcessingTime { per_message: SECOND * message_millis / 1000, ..Default::default() };
        cluster.simulation.set_host_processing_time(HostId(0), time);
        for _ in 0..step_count {
            (1..5).for_each(|source| cluster.get_mesh(source).send(ServerId(0), 0, Bytes::from_static(b"frame")));
            cluster.run_for(SECOND * 3 / 10);
            (1..5).filter(|_| is_pulling).for_each(|source| cluster.get_mesh(0).pull_frames(ServerId(source)));
            cluster.run_for(SECOND * 17 / 10);
        }
        // Only the host's tasks read the virtual clock.
        let mesh = cluster.get_mesh(0);
        cluster.simulation.run_task(HostId(0), SECOND, |_| async move { mesh.is_overloaded() }).unwrap()
    };
    assert!(!run_steps(&mut cluster, 0, 5, true));
    assert!(!run_steps(&mut cluster, 200, 10, false), "queues without redundant copies are an overload");
    assert!(run_steps(&mut cluster, 200, 3, true), "the overload was not detected");
    assert!(run_steps(&mut cluster, 200, 100, false), "the overload ended within 20 idle timeouts of queues");
    assert!(!run_steps(&mut cluster, 0, 35, false), "the overload outlasts its queues by 7 idle timeouts");
}
