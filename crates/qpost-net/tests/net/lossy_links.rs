//! Slow downlinks and lost packets. All durations are virtual.

use std::time::Duration;

use bytes::Bytes;
use qpost_net::{FrameClass, Pacing, Priority};
use qpost_protocol::ServerId;
use qpost_simulation::{HostId, Options};

use crate::cluster::{Cluster, SECOND};

const LATENCY: Duration = Duration::from_millis(50);

fn start_cluster(server_count: u16) -> Cluster {
    let options = Options { min_latency: LATENCY, max_latency: LATENCY, ..Options::default() };
    let mut cluster = Cluster::start(0, server_count, options);
    cluster.wait_for_full_mesh(SECOND * 5);
    cluster
}

/// Returns the time until `count` frames of topic 1 have arrived.
fn wait_for_deliveries(cluster: &mut Cluster, count: usize) -> Duration {
    let (start, deliveries) = (cluster.simulation.get_elapsed(), cluster.deliveries.clone());
    let has_arrived = || deliveries.lock().iter().filter(|delivery| delivery.2 == 1).count() >= count;
    cluster.simulation.run_until(SECOND * 60, has_arrived).unwrap();
    cluster.simulation.get_elapsed() - start
}

#[test]
fn converging_frames_use_a_slow_downlink_and_delay_no_control_frame() {
    for (class, is_delayed) in [(FrameClass::Converging, false), (FrameClass::Ordinary, true)] {
        let mut cluster = start_cluster(41);
        cluster.simulation.set_host_bandwidth(HostId(0), 1_000_000.try_into().ok());
        // These frames take the downlink for 17 s, and 25 s at the rate of their intervals.
        for mesh in (1..41).map(|index| cluster.get_mesh(index)) {
            mesh.set_pacing(Pacing { bytes_per_second: 2_000_000, max_delay: SECOND * 30 });
            mesh.set_peer_rates([(ServerId(0), 112_500)].into());
            (0..10).for_each(|_| mesh.send_with_priority(ServerId(0), Priority::Bulk, class, 0, vec![0; 5000].into()));
        }
        cluster.run_for(SECOND * 5);
        (1..41).for_each(|index| cluster.get_mesh(index).send_control(ServerId(0), 1, Bytes::new()));
        let delay = wait_for_deliveries(&mut cluster, 40);
        assert_eq!(delay > SECOND / 2, is_delayed, "{class:?} delays control frames by {delay:?}");
        cluster.run_for(SECOND * 21 - delay);
        assert_eq!(cluster.take_deliveries().len(), 40 * 11, "{class:?}");
    }
}

/// Has server 0 send 1,000 single frames of `class` to each of two peers, which also send them to it. Returns the frames that took
/// a retransmission timeout, and the bytes on all sockets for each frame.
fn count_timeouts(class: FrameClass, loss_probability: f64) -> (usize, u64) {
    let mut cluster = start_cluster(3);
    cluster.get_hosts().into_iter().for_each(|host| cluster.simulation.set_host_loss(host, loss_probability));
    let (mut timeout_count, start_bytes) = (0, cluster.traffic.get_totals().bytes_sent);
    for _ in 0..1000 {
        for (from, to) in [(0, 1), (0, 2), (1, 0), (2, 0)] {
            cluster.get_mesh(from).send_with_priority(ServerId(to), Priority::Normal, class, 1, Bytes::new());
        }
        cluster.run_for(LATENCY * 6);
        timeout_count += 4 - cluster.take_deliveries().len().min(4);
        cluster.run_for(SECOND);
        cluster.take_deliveries();
    }
    (timeout_count, (cluster.traffic.get_totals().bytes_sent - start_bytes) / 4000)
}

#[test]
fn trailer_spares_an_awaited_frame_the_retransmission_timeout() {
    let [(plain_count, _), (awaited_count, _)] =
        [FrameClass::CONTROL, FrameClass::AWAITED_CONTROL].map(|class| count_timeouts(class, 0.05));
    assert!(plain_count > 150 && 3 * awaited_count < plain_count, "{awaited_count} and {plain_count} timeouts");
}

#[test]
fn lossless_paths_carry_no_trailers() {
    assert_eq!(count_timeouts(FrameClass::AWAITED_CONTROL, 0.0), count_timeouts(FrameClass::CONTROL, 0.0));
}
