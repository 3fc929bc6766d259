//! Which fetches get replies, and when.

use std::collections::BTreeSet;

use qpost_admin::ParameterChanges;

use crate::bad_clients::start_cluster;
use crate::cluster::{Cluster, ROUND};

#[test]
fn long_fetches_are_answered_in_every_round_through_changing_gateways() {
    let (mut cluster, _) = start_cluster(10, 1, 1);
    cluster.run_rounds(12);
    let list_rounds = |server: usize| {
        let answered = cluster.servers[server].log.lock().answered_polls.clone();
        Vec::from_iter(answered.into_iter().filter(|&(_, client)| client.0 == 1).map(|(round, _)| round))
    };
    let rounds = BTreeSet::from_iter((0..10).flat_map(list_rounds));
    assert!(
        rounds.len() >= 10 && (0..10).all(|server| list_rounds(server).len() < rounds.len()),
        "rounds is {rounds:?}"
    );
}

#[test]
fn mailbox_that_was_already_sent_is_repeated_only_late_in_the_round() {
    let mut cluster = Cluster::start_network(1, 10, ParameterChanges::default());
    cluster.send_text(0, 1);
    cluster.assert_all_read(6);
    // 6 servers commit no round, but can return mailboxes.
    cluster.crash_servers(6..10);
    cluster.run_rounds(2);
    let first_round = cluster.get_status(0).round + 1;
    cluster.run_rounds(5);
    let mut delays = Vec::new();
    for server in &cluster.servers {
        let log = server.log.lock();
        let fetches = log.fetch_times.iter().filter(|((round, _), _)| *round >= first_round);
        delays.extend(fetches.flat_map(|(_, times)| times[1..].iter().map(|&time| time - times[0])));
    }
    // Clients fetch at 0.72 to 0.8 of a round.
    assert!(!delays.is_empty() && delays.iter().all(|&delay| delay > ROUND), "delays is {delays:?}");
}
