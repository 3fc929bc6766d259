//! A wrong clock leaves nothing behind once it is corrected.

use super::*;

#[test]
fn client_uses_every_round_that_its_fast_clock_has_shown() {
    let round_millis = create_parameters().round_millis;
    // The last error is too large to be corrected.
    for (ahead_rounds, listener_count) in [(20, 0), (20, 1), (20, 5), (3_600_000 / round_millis + 20, 10)] {
        let mut network = Network::new(1);
        let host = network.clients[0].host;
        network.run_rounds(2.0);
        network.servers.lock().listener_count = listener_count;
        network.simulation.restart_host(network.server_host);
        network.simulation.set_clock_offset(host, (ahead_rounds * round_millis) as i64);
        network.simulation.restart_host(host);
        network.run_rounds(10.0);
        network.servers.lock().listener_count = 10;
        network.simulation.restart_host(network.server_host);
        network.simulation.set_clock_offset(host, 0);
        network.simulation.restart_host(host);
        network.run_rounds(ahead_rounds as f64 + 3.0);
        let rounds = BTreeSet::from_iter(network.servers.lock().outcomes.keys().map(|id| id.round));
        let skipped_rounds = Vec::from_iter((15..ahead_rounds + 14).filter(|round| !rounds.contains(round)));
        assert!(skipped_rounds.is_empty(), "skipped_rounds is {skipped_rounds:?}, listener_count is {listener_count}");
    }
}

#[test]
fn running_client_resumes_although_its_stale_offset_precedes_the_first_round() {
    let mut network = Network::new(2);
    network.run_rounds(4.0);
    // The offset that remains after the device's clock has been set back by 50 minutes.
    let client = network.clients[0].client.lock().clone().unwrap();
    client.rounds.clock.set_offset_millis(-3_000_000);
    network.queue_message(0, 1, "text");
    network.run_rounds(8.0);
    assert_eq!(network.list_texts(1), ["text"]);
}

#[test]
fn traffic_of_a_round_is_reported_although_the_clock_then_steps_back() {
    let mut network = Network::new(1);
    network.run_rounds(4.85);
    assert!(network.servers.lock().outcomes.keys().any(|id| id.round == 4));
    network.simulation.step_clock(network.clients[0].host, -2 * 86_400_000);
    network.run_rounds(3.0);
    assert_eq!(network.count_events(0, |event| matches!(event, Event::Traffic { round: 4, cells_sent: 1, .. })), 1);
}
