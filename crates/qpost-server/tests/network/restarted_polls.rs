//! A restarted server takes part in the polls of the round before its start.

use qpost_protocol::Round;

use crate::recovery::{list_unanswered_rounds, run_until_round_time, start_cluster};

/// Two servers are down during each round's polls, and two others were down at its deadline. The other six are no quorum.
#[test]
fn polls_are_answered_in_every_round_of_a_rolling_restart() {
    let mut cluster = start_cluster(1, 10, 12);
    for round in 4..14 {
        let servers = 2 * round % 10..2 * round % 10 + 2;
        run_until_round_time(&mut cluster, round as f64 + 0.1);
        cluster.crash_servers(servers.clone());
        run_until_round_time(&mut cluster, round as f64 + 1.05);
        servers.for_each(|server| cluster.restart_server(server));
    }
    assert_eq!(list_unanswered_rounds(&cluster, 3..13), Vec::<Round>::new());
}
