//! The mesh under faults. All durations are virtual.

use std::time::Duration;

use bytes::Bytes;
use qpost_net::{TrafficTotals, connect};
use qpost_protocol::ServerId;
use qpost_simulation::{HostId, Options};
use rand::RngExt;

use crate::cluster::{Cluster, SECOND, create_credentials, create_endpoint, create_peers};

#[test]
fn broadcast_reaches_everyone_and_coalesces() {
    let mut cluster = Cluster::start_connected(0, 3);
    let bytes_before = cluster.traffic.get_totals().bytes_sent;
    for topic in [4, 4, 9] {
        cluster.get_mesh(1).broadcast(topic, Bytes::from("hello"));
    }
    assert_eq!(cluster.deliveries.lock().len(), 3, "frames to self are delivered synchronously");
    cluster.run_for(SECOND);
    let mut deliveries = cluster.take_deliveries();
    deliveries.sort_by_key(|delivery| delivery.1);
    let expected = (0..3).flat_map(|to| [4, 4, 9].map(|topic| (1, to, topic, Bytes::from("hello"))));
    assert_eq!(deliveries, expected.collect::<Vec<_>>());
    assert_eq!(cluster.traffic.get_totals().bytes_sent - bytes_before, 2 * (25 + 3 * (2 + 5)));
    let create_totals = |bytes| TrafficTotals { bytes_sent: bytes, bytes_received: bytes };
    assert_eq!(cluster.traffic.get_topic_totals(), [(4, create_totals(20)), (9, create_totals(10))]);
}

#[test]
fn simultaneous_dials_lose_no_frame() {
    for seed in 0..150 {
        let latencies = Options { min_latency: SECOND / 200, max_latency: SECOND / 5, ..Options::default() };
        let mut cluster = Cluster::start(seed, 2, latencies);
        let mut expected = Vec::new();
        for step in 0..500u32 {
            for (from, to) in [(0, 1), (1, 0)] {
                if cluster.get_connected(from).contains(&to) {
                    let payload = Bytes::copy_from_slice(&step.to_be_bytes());
                    cluster.get_mesh(from).send(ServerId(to), 0, payload.clone());
                    expected.push((from, to, 0, payload));
                }
            }
            cluster.run_for(SECOND / 200);
        }
        cluster.run_for(SECOND);
        let mut deliveries = cluster.take_deliveries();
        deliveries.sort_by_key(|delivery| delivery.0);
        expected.sort_by_key(|delivery| delivery.0);
        assert!(!expected.is_empty() && deliveries == expected, "seed {seed}");
    }
}

#[test]
fn restarted_server_reconnects_without_backoff() {
    for (index, is_silent) in [(0, false), (0, true), (2, false), (2, true)] {
        let mut cluster = Cluster::start_connected(1, 3);
        let (host, id) = (HostId(index.into()), ServerId(index));
        let old_connection = cluster.get_mesh(1).get_connection_id(id);
        if is_silent {
            cluster.simulation.power_off_host(host);
            cluster.run_for(SECOND);
            assert_eq!(cluster.get_connected(1), [0, 1, 2]);
        } else {
            cluster.simulation.crash_host(host);
            cluster.run_for(SECOND * 300);
            assert!(!cluster.get_connected(1).contains(&index));
        }
        cluster.simulation.restart_host(host);
        cluster.run_for(SECOND / 5);
        assert!(cluster.get_mesh(1).get_connection_id(id) > old_connection);
        cluster.get_mesh(index).send(ServerId(1), 0, Bytes::new());
        cluster.run_for(SECOND);
        assert_eq!(cluster.take_deliveries(), [(index, 1, 0, Bytes::new())]);
    }
}

#[test]
fn silent_peer_times_out_and_returns() {
    let faults: [fn(&mut Cluster); 3] = [
        |cluster| cluster.simulation.pause_host(HostId(1)),
        |cluster| cluster.simulation.partition_hosts(&[HostId(1)], &[HostId(0)]),
        |cluster| cluster.simulation.block_traffic(&[HostId(1)], &[HostId(0)]),
    ];
    for apply_fault in faults {
        let mut cluster = Cluster::start_connected(2, 2);
        (0..2).for_each(|index| cluster.get_mesh(index).set_idle_timeout(SECOND * 6));
        let (connected, bytes_before) =
            (cluster.get_mesh(0).watch_connected(), cluster.traffic.get_totals().bytes_sent);
        cluster.run_for(SECOND * 99);
        assert!(!connected.has_changed().unwrap(), "keep-alives hold an idle connection open");
        assert_eq!(cluster.traffic.get_totals().bytes_sent - bytes_before, 2 * 50 * 24);
        apply_fault(&mut cluster);
        cluster.run_for(SECOND * 7);
        assert_eq!(cluster.get_connected(0), [0]);
        cluster.run_for(SECOND * 50);
        cluster.simulation.resume_host(HostId(1));
        cluster.simulation.heal_partitions();
        cluster.run_for(SECOND * 3);
        assert_eq!([cluster.get_connected(0), cluster.get_connected(1)], [[0, 1]; 2]);
    }
}

#[test]
fn removed_peer_is_refused_until_it_is_added_again() {
    let mut cluster = Cluster::start_connected(3, 3);
    let kept_connection = cluster.get_mesh(0).get_connection_id(ServerId(1));
    cluster.get_mesh(0).set_peers(create_peers(2));
    assert_eq!(cluster.get_connected(0), [0, 1]);
    cluster.run_for(SECOND * 100);
    cluster.get_mesh(2).send(ServerId(0), 0, Bytes::new());
    assert_eq!(cluster.get_connected(2), [1, 2]);
    cluster.get_mesh(0).set_peers(create_peers(3));
    cluster.wait_for_full_mesh(SECOND / 5);
    cluster.run_for(SECOND);
    assert_eq!(cluster.take_deliveries(), []);
    assert_eq!(cluster.get_mesh(0).get_connection_id(ServerId(1)), kept_connection);
}

#[test]
fn only_peers_of_one_scope_connect() {
    let mut cluster = Cluster::start_connected(3, 3);
    for (index, expected) in [(0, [vec![0], vec![1, 2]]), (1, [vec![0, 1], vec![2]])] {
        cluster.get_mesh(index).set_scope(7);
        cluster.get_mesh(index).set_peers(create_peers(3));
        cluster.run_for(SECOND * 100);
        assert_eq!([cluster.get_connected(0), cluster.get_connected(2)], expected);
    }
}

#[test]
fn queue_overflow_closes_only_that_connection() {
    let mut cluster = Cluster::start_connected(4, 3);
    let (mesh, payload) = (cluster.get_mesh(0), Bytes::from(vec![7; 100_000]));
    mesh.set_limits(qpost_net::Limits { queue_bytes: 1 << 20, queue_pool_bytes: 0, ..Default::default() });
    cluster.simulation.pause_host(HostId(2));
    for _ in 0..20 {
        mesh.broadcast(0, payload.clone());
        cluster.run_for(SECOND / 10);
    }
    assert_eq!(cluster.get_connected(0), [0, 1]);
    assert_eq!(mesh.get_queued_bytes(ServerId(2)), 0);
    assert_eq!(cluster.take_deliveries().iter().filter(|delivery| delivery.1 == 1).count(), 20);
}

#[test]
fn small_frame_overtakes_a_bulk_frame() {
    let mut cluster = Cluster::start_connected(5, 2);
    let payload: Bytes = (0..5_000_000u32).map(|index| (index % 251) as u8).collect();
    cluster.get_mesh(0).send_bulk(ServerId(1), 1, payload.clone());
    cluster.run_for(SECOND / 10);
    cluster.get_mesh(0).send(ServerId(1), 2, Bytes::new());
    cluster.run_for(SECOND * 5);
    assert!(cluster.take_deliveries() == [(0, 1, 2, Bytes::new()), (0, 1, 1, payload)]);
}

#[test]
fn dropping_the_last_mesh_ends_its_tasks() {
    let mut cluster = Cluster::start_connected(6, 3);
    cluster.meshes.lock().remove(&0);
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_connected(1), [1, 2]);
    let count_tasks = |_| async { tokio::runtime::Handle::current().metrics().num_alive_tasks() };
    assert_eq!(cluster.simulation.run_task(HostId(0), SECOND, count_tasks).unwrap(), 1);
}

#[test]
fn stalled_handshakes_do_not_block_a_peer() {
    let mut cluster = Cluster::start_connected(7, 2);
    let unauthorized_peer = cluster.simulation.add_host("unauthorized");
    cluster.simulation.start_program(unauthorized_peer, |environment| async move {
        for _ in 0..6000 {
            let sockets = environment.sockets.clone();
            tokio::spawn(async move {
                let _stream = sockets.connect("server0:1").await;
                std::future::pending::<()>().await;
            });
        }
        std::io::Result::Ok(())
    });
    cluster.run_for(SECOND / 10);
    cluster.simulation.restart_host(HostId(1));
    cluster.run_for(SECOND / 5);
    assert_eq!(cluster.get_connected(1), [0, 1]);
    let count_tasks = |_| async { tokio::runtime::Handle::current().metrics().num_alive_tasks() };
    assert!(cluster.simulation.run_task(HostId(0), SECOND, count_tasks).unwrap() < 4110);
    cluster.run_for(SECOND * 30);
    assert!(cluster.simulation.run_task(HostId(0), SECOND, count_tasks).unwrap() < 10);
}

/// Runs 10 servers and 6 clients for 100 s under random faults, checks that the mesh heals, and returns the trace.
fn run_random_faults(seed: u64) -> (u64, Vec<crate::cluster::Delivery>) {
    let mut cluster = Cluster::start_connected(seed, 10);
    for index in 0..6 {
        let host = cluster.simulation.add_host(&format!("client{index}"));
        cluster.simulation.start_program(host, move |environment| async move {
            let (credentials, endpoint, traffic) =
                (create_credentials(100), create_endpoint(index), Default::default());
            while environment.clock.get_unix_millis() > 0 {
                if let Ok(connection) = connect(&environment, &credentials, &endpoint, b"", &traffic).await {
                    let (mut sender, mut receiver) = connection.split();
                    while sender.send_frame(b"ping").await.is_ok() && receiver.receive_frame(4).await.is_ok() {
                        tokio::time::sleep(SECOND).await;
                    }
                }
                tokio::time::sleep(SECOND).await;
            }
            Err::<(), _>("the clock is unset")
        });
    }
    let (mut rng, hosts) = (cluster.simulation.create_rng(), cluster.get_hosts());
    for step in 0..70u8 {
        let host = hosts[rng.random_range(0..hosts.len())];
        match rng.random_range(0..20) {
            0 => cluster.simulation.crash_host(host),
            1 => cluster.simulation.power_off_host(host),
            2 => cluster.simulation.pause_host(host),
            3 => cluster.simulation.block_traffic(&[host], &hosts),
            4 => cluster.simulation.set_host_delay(host, Duration::from_millis(rng.random_range(0..200))),
            5 => cluster.simulation.heal_partitions(),
            6..9 => cluster.simulation.resume_host(host),
            9..11 => cluster.simulation.restart_host(host),
            _ => {}
        }
        (0..10).for_each(|index| cluster.get_mesh(index).broadcast(step, Bytes::from_static(&[0; 100])));
        cluster.run_for(SECOND);
    }
    cluster.simulation.heal_partitions();
    for host in hosts {
        cluster.simulation.resume_host(host);
        if !cluster.simulation.is_running(host) {
            cluster.simulation.restart_host(host);
        }
    }
    cluster.run_for(SECOND * 29);
    let deliveries = cluster.take_deliveries();
    (0..10).for_each(|index| cluster.get_mesh(index).broadcast(0, Bytes::new()));
    cluster.run_for(SECOND);
    assert_eq!(cluster.take_deliveries().len(), 100, "seed {seed}");
    (cluster.simulation.get_trace_digest(), deliveries)
}

#[test]
fn mesh_heals_after_random_faults_and_a_seed_repeats() {
    let seed_count = std::env::var("QPOST_SEED_COUNT").map_or(4, |count| count.parse().unwrap());
    let mut digests = std::collections::BTreeSet::new();
    for seed in 0..seed_count {
        let trace = run_random_faults(seed);
        assert!(trace == run_random_faults(seed), "seed {seed}");
        assert!(digests.insert(trace.0));
    }
}
