//! Cover cells, and the receipts that replace them.

use super::*;

/// With 16 columns, a directory of this length gives a cover probability of 0.4.
const DIRECTORY_LENGTH: usize = 20;

/// Runs clients 0 and 1 for 60 rounds, with a message from 0 to 1 every 20 rounds if `has_messages`.
fn run_pair(has_messages: bool) -> Network {
    let mut network = Network::new(DIRECTORY_LENGTH);
    network.clients[2..].iter().for_each(|client| network.simulation.crash_host(client.host));
    network.accept_contact(1, 0);
    for _ in 0..3 {
        if has_messages {
            network.queue_message(0, 1, "text");
        }
        network.run_rounds(20.0);
    }
    network
}

#[test]
fn receipts_do_not_change_the_rounds_in_which_a_client_has_a_published_cell() {
    let (idle, busy) = (run_pair(false), run_pair(true));
    assert_eq!(busy.list_states(0), [MessageState::Read; 3]);
    let expected_rounds = idle.servers.lock().list_cell_rounds(1, 1);
    assert!((12..36).contains(&expected_rounds.len()), "cover rounds are {expected_rounds:?}");
    let [receipt_rounds, cover_rounds] = [0, 1].map(|to| busy.servers.lock().list_cell_rounds(1, to));
    assert_eq!(receipt_rounds.len(), 3);
    let mut rounds = [receipt_rounds, cover_rounds].concat();
    rounds.sort();
    assert_eq!(rounds, expected_rounds);
}

#[test]
fn cover_cells_are_discarded_and_do_not_accumulate_while_a_client_is_offline() {
    let mut network = Network::new(2);
    network.run_rounds(10.0);
    assert!(network.list_texts(1).is_empty());
    assert!(network.call_client(1, Client::list_conversations).unwrap().is_empty());
    network.simulation.crash_host(network.clients[1].host);
    network.run_rounds(20.0);
    assert_eq!(network.servers.lock().mailboxes[&ClientId(1)].len(), 10);
}
