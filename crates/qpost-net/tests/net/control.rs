//! Control frames and the cancellation of frames. All durations are virtual.

use bytes::Bytes;
use qpost_net::{FrameClass, Limits, Pacing, Priority, Topic};
use qpost_protocol::ServerId;

use crate::cluster::{Cluster, SECOND};

const PEER_COUNT: u16 = 10;

/// Returns a cluster in which server 0 writes 100,000 bytes per second.
fn start_paced_cluster() -> Cluster {
    let cluster = Cluster::start_connected(0, PEER_COUNT + 1);
    cluster.get_mesh(0).set_pacing(Pacing { bytes_per_second: 100_000, max_delay: SECOND * 60 });
    cluster
}

/// Sends `byte_count` bytes from server 0 to each peer.
fn send_to_all(cluster: &Cluster, class: FrameClass, topic: Topic, byte_count: usize) {
    let (mesh, payload) = (cluster.get_mesh(0), Bytes::from(vec![7; byte_count]));
    (1..=PEER_COUNT)
        .for_each(|to| mesh.send_with_priority(ServerId(to), Priority::Normal, class, topic, payload.clone()));
}

/// Returns the lengths of the frames that each peer has received since the previous call.
fn take_lengths(cluster: &Cluster) -> Vec<Vec<usize>> {
    let deliveries = cluster.take_deliveries();
    let list_lengths = |to| deliveries.iter().filter(|each| each.1 == to).map(|each| each.3.len()).collect();
    (1..=PEER_COUNT).map(list_lengths).collect()
}

#[test]
fn control_frame_overtakes_only_cancellable_frames_and_independent_topics() {
    let follows_topic_1 = FrameClass::Control { preceding_topic: Some(1), is_awaited: false };
    for (class, topic, control_class, is_overtaken) in [
        (FrameClass::Cancellable, 0, FrameClass::CONTROL, true),
        (FrameClass::Ordinary, 1, FrameClass::CONTROL, true),
        (FrameClass::Ordinary, 0, FrameClass::CONTROL, false),
        (FrameClass::Ordinary, 1, follows_topic_1, false),
    ] {
        let mut cluster = start_paced_cluster();
        send_to_all(&cluster, class, topic, 200_000);
        cluster.run_for(SECOND * 3);
        send_to_all(&cluster, control_class, 0, 1);
        send_to_all(&cluster, FrameClass::CONTROL, 0, 2);
        cluster.run_for(SECOND);
        let expected = if is_overtaken { [vec![1, 2], vec![200_000]] } else { [vec![], vec![200_000, 1, 2]] };
        assert_eq!(take_lengths(&cluster), vec![expected[0].clone(); PEER_COUNT.into()], "{class:?}, topic {topic}");
        cluster.run_for(SECOND * 20);
        assert_eq!(take_lengths(&cluster), vec![expected[1].clone(); PEER_COUNT.into()], "{class:?}, topic {topic}");
    }
}

#[test]
fn control_frames_beyond_the_quota_keep_their_order_and_starve_no_other_peer() {
    let mut cluster = start_paced_cluster();
    let (mesh, lengths) = (cluster.get_mesh(0), 1000..2000);
    lengths.clone().for_each(|length| mesh.send_control(ServerId(1), 0, vec![0; length].into()));
    mesh.send(ServerId(2), 0, Bytes::new());
    cluster.run_for(SECOND);
    let mut received = take_lengths(&cluster);
    assert_eq!(received[1], [0]);
    cluster.run_for(SECOND * 20);
    received[0].extend(&take_lengths(&cluster)[0]);
    assert_eq!(received[0], Vec::from_iter(lengths));
}

#[test]
fn cancelled_frames_use_neither_the_link_nor_the_budget_of_their_receivers() {
    // The first length fits one record, and the frames of the second have all started.
    for (byte_count, delay) in [(50_000, SECOND / 4), (500_000, SECOND * 8)] {
        let mut cluster = start_paced_cluster();
        let limits = Limits { held_bytes: byte_count, held_topics: [0].into(), ..Limits::default() };
        (1..=PEER_COUNT).for_each(|index| cluster.get_mesh(index).set_limits(limits.clone()));
        send_to_all(&cluster, FrameClass::Cancellable, 0, byte_count);
        cluster.run_for(delay);
        cluster.take_deliveries();
        assert!(cluster.get_mesh(0).cancel_frames(0) > 8 * byte_count);
        send_to_all(&cluster, FrameClass::Ordinary, 0, 1);
        cluster.run_for(SECOND);
        assert_eq!(take_lengths(&cluster), vec![vec![1]; PEER_COUNT.into()], "byte_count is {byte_count}");
        cluster.run_for(SECOND * 60);
        assert_eq!(cluster.take_deliveries(), []);
    }
}
