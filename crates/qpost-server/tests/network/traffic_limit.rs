//! A volunteer's monthly traffic limit.

use qpost_admin::ParameterChanges;
use qpost_admin::volunteer::{TrafficLimit, run_metered_server};
use qpost_net::Traffic;
use qpost_server::ServerOptions;

use crate::closing::has_first_key;
use crate::cluster::{Cluster, ClusterOptions, ROUND};
use crate::restart::sign_restart;

fn count_bytes(traffic: &Traffic) -> u64 {
    traffic.get_totals().bytes_sent + traffic.get_totals().bytes_received + traffic.estimate_header_bytes()
}

/// Restarts `server` with a limit, and returns the counter of its traffic.
fn restart_with_limit(cluster: &mut Cluster, server: usize, limit: Option<TrafficLimit>) -> Traffic {
    let (host, options) = (cluster.servers[server].host, ServerOptions::default());
    let traffic = options.traffic.clone();
    cluster.simulation.remove_programs(host);
    cluster.simulation.start_program(host, move |environment| {
        run_metered_server(environment, options.clone(), limit, || Some(ROUND), std::future::pending())
    });
    traffic
}

#[test]
fn server_saves_traffic_while_it_is_ahead_of_its_limit() {
    let options = ClusterOptions { client_count: 20, has_jitter: false, row_count: 0 };
    let mut cluster = Cluster::start_with_options(1, 20, Default::default(), options);
    // The simulation starts on 15 January at 08:00, so 1% of this month has elapsed.
    let limit = TrafficLimit { limit_bytes: 50_000_000, reset_day: 15 };
    let counters = [(3, Some(limit)), (4, None)].map(|(server, limit)| restart_with_limit(&mut cluster, server, limit));
    cluster.run_rounds(4);
    cluster.servers[0].log.lock().live_counts.clear();
    let start_bytes = counters.each_ref().map(count_bytes);
    cluster.send_text(0, 1);
    cluster.run_rounds(8);
    cluster.assert_all_read(1);
    let [light_bytes, full_bytes] = [0, 1].map(|index| count_bytes(&counters[index]) - start_bytes[index]);
    assert!((full_bytes / 10..full_bytes / 2).contains(&light_bytes), "{light_bytes} of {full_bytes} bytes");
    assert_eq!(cluster.servers[0].log.lock().live_counts, [20].into());
}

#[test]
fn server_leaves_before_its_limit_despite_crashes_and_returns_in_the_next_month() {
    let mut cluster = Cluster::start_network(2, 10, Default::default());
    let limit = TrafficLimit { limit_bytes: 40_000_000, reset_day: 16 };
    let (traffic, host) = (restart_with_limit(&mut cluster, 3, Some(limit)), cluster.servers[3].host);
    cluster.run_rounds(2);
    cluster.wait_for_status(0, 1, |status| status.connected_count == 10);
    for _ in 0..100 {
        if cluster.get_status(0).connected_count == 10 {
            cluster.send_text(0, 1);
            cluster.run_rounds(1);
        }
    }
    cluster.assert_all_read(6);
    let used_bytes = count_bytes(&traffic);
    assert!((limit.limit_bytes / 2..limit.limit_bytes).contains(&used_bytes), "used_bytes is {used_bytes}");

    cluster.simulation.crash_host(host);
    let traffic = restart_with_limit(&mut cluster, 3, Some(limit));
    cluster.run_rounds(3);
    assert_eq!(count_bytes(&traffic), 0);

    let hosts = cluster.servers.iter().map(|server| server.host).chain(cluster.clients.iter().map(|client| client.0));
    Vec::from_iter(hosts).into_iter().for_each(|host| cluster.simulation.step_clock(host, 16 * 3600 * 1000));
    cluster.wait_for_status(0, 10, |status| status.connected_count == 10);
    cluster.send_text(1, 0);
    cluster.assert_all_read(10);
}

#[test]
fn paused_server_erases_its_key_of_a_closed_epoch() {
    let mut cluster = Cluster::start_network(2, 10, ParameterChanges { epoch_rounds: Some(10), ..Default::default() });
    restart_with_limit(&mut cluster, 3, Some(TrafficLimit { limit_bytes: 1_000_000, reset_day: 16 }));
    cluster.run_rounds(40);
    assert!(!has_first_key(&cluster, 0), "the first epoch is open");
    assert!(!has_first_key(&cluster, 3), "S438: the paused server has its key of a closed epoch");
}

#[test]
fn paused_server_keeps_the_key_of_a_stalled_epoch_and_erases_it_later_within_its_limit() {
    let mut cluster = Cluster::start_network(2, 10, ParameterChanges { epoch_rounds: Some(10), ..Default::default() });
    let limit = TrafficLimit { limit_bytes: 1_000_000, reset_day: 16 };
    let traffic = restart_with_limit(&mut cluster, 3, Some(limit));
    cluster.run_rounds(3);
    cluster.crash_servers(6..10);
    cluster.run_rounds(30);
    assert!(has_first_key(&cluster, 3), "the key of an open epoch is erased");
    (6..10).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(60);
    assert!(!has_first_key(&cluster, 3), "the paused server has its key of a closed epoch");
    assert!(count_bytes(&traffic) < limit.limit_bytes, "used_bytes is {}", count_bytes(&traffic));
}

#[test]
fn paused_server_erases_its_key_after_a_restart_of_the_network() {
    let mut cluster = Cluster::start_network(2, 10, ParameterChanges { epoch_rounds: Some(10), ..Default::default() });
    restart_with_limit(&mut cluster, 3, Some(TrafficLimit { limit_bytes: 1_000_000, reset_day: 16 }));
    cluster.run_rounds(2);
    cluster.crash_servers(7..10);
    cluster.run_rounds(3);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    assert!(has_first_key(&cluster, 3));
    cluster.run_rounds(45);
    assert!(!has_first_key(&cluster, 3), "the paused server has its key of a closed epoch");
}
