//! The servers send no shares of replies that a client does not need.

use qpost_admin::ParameterChanges;

use crate::fleet::{Fleet, ROUND};

#[test]
fn spare_servers_send_no_shares_of_poll_replies_while_the_others_answer() {
    let mut fleet = Fleet::start_network(1, 20, ParameterChanges::default());
    fleet.send_text(0, 1);
    fleet.assert_all_read(6);
    (0..2).for_each(|client| fleet.stop_client(client));
    fleet.run_rounds(2);
    let logs = || fleet.servers.iter().map(|server| server.log.lock());
    let message_count: usize = logs().map(|log| log.poll_return_count).sum();
    let fetch_count: usize = logs().map(|log| log.fetch_times.len()).sum();
    // A reply needs 16 shares, the margin is 1, and the gateway has its own.
    assert!(fetch_count > 0 && message_count <= 16 * fetch_count, "{message_count} for {fetch_count} fetches");
}

#[test]
fn mailbox_that_was_already_sent_is_repeated_only_late_in_the_round() {
    let mut fleet = Fleet::start_network(1, 10, ParameterChanges::default());
    fleet.send_text(0, 1);
    fleet.assert_all_read(6);
    // 6 servers commit no round, but can return mailboxes.
    fleet.crash_servers(6..10);
    fleet.run_rounds(2);
    let first_round = fleet.get_status(0).round + 1;
    fleet.run_rounds(5);
    let mut delays = Vec::new();
    for server in &fleet.servers {
        let log = server.log.lock();
        let fetches = log.fetch_times.iter().filter(|((round, _), _)| *round >= first_round);
        delays.extend(fetches.flat_map(|(_, times)| times[1..].iter().map(|&time| time - times[0])));
    }
    // Clients fetch at 0.72 to 0.8 of a round.
    assert!(!delays.is_empty() && delays.iter().all(|&delay| delay > ROUND), "delays is {delays:?}");
}
