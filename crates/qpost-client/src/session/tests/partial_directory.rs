//! A new client on a slow link, while it downloads a directory of many pages.

use qpost_protocol::admission::Grant;
use qpost_protocol::parameters::CELL_TEXT_BYTES;

use super::reading::JUNK_ROWS;
use super::*;
use crate::testing::{get_network, get_organizer_key};

const DIRECTORY_LENGTH: usize = 1500;
const SUCCESSOR_ID: ClientId = ClientId(DIRECTORY_LENGTH as u32 - 1);

/// Returns a network whose client 4 is new. Client 1 is revoked, and the last admission has the name of client 2.
pub(super) fn start_download() -> Network {
    let round_duration = create_parameters().get_round_duration();
    let mut network = Network::with_parameters(4, Parameters::derive_defaults(10, 2000, round_duration, 0));
    let mut directory = network.servers.lock().directory.clone();
    directory.push(network.add_client());
    directory.extend_from_slice(&create_clients(DIRECTORY_LENGTH).1[directory.len()..]);
    let grant = &mut directory[DIRECTORY_LENGTH - 1].grant;
    *grant = get_organizer_key().sign_value(get_network(), Grant { name: "client2".into(), ..grant.value.clone() });
    for index in 0..4 {
        let environment = network.simulation.get_environment(network.clients[index].host);
        qpost_rounds::Directory::replace(&environment, &directory, Default::default()).unwrap();
        network.reload_directory(index, false);
    }
    let mut servers = network.servers.lock();
    (servers.directory, servers.page_length, servers.page_delay) = (directory, 100, round_duration);
    servers.revoked.insert(ClientId(1));
    drop(servers);
    network
}

fn queue_text(network: &Network, name: &str) -> Result<u64> {
    network.call_client(4, async |client| client.queue_message(name, "question").await)
}

#[test]
fn new_client_sends_and_reads_before_the_last_page_and_uses_no_retired_key() {
    let mut network = start_download();
    [2, 3].into_iter().for_each(|sender| network.queue_message(sender, 4, &format!("from {sender}")));
    network.run_rounds(3.0);
    for name in ["client1", "client2", "Client0", "client1400"] {
        assert!(matches!(queue_text(&network, name), Err(ClientError::PartialDirectory(_))), "{name}");
    }
    queue_text(&network, "client0").unwrap();
    network.start_epoch();
    network.run_rounds(6.0);
    assert_eq!([0, 4].map(|index| network.list_texts(index)), [["question"], ["from 3"]]);
    let status = network.get_status(4);
    assert!(status.directory_length < 1000 && status.network.unwrap().epoch == Some(1));

    network.run_rounds(12.0);
    assert_eq!(network.list_texts(4), ["from 3", "from 2"]);
    assert!(matches!(queue_text(&network, "client1"), Err(ClientError::RevokedRecipient(_))));
    network.accept_contact(4, SUCCESSOR_ID.0);
    ["Client0", "client2"].into_iter().for_each(|name| _ = queue_text(&network, name).unwrap());
    network.run_rounds(3.0);
    let count_cells = |recipient| network.servers.lock().list_cell_rounds(4, recipient).len();
    assert_eq!([1, 2, SUCCESSOR_ID.0].map(count_cells), [0, 0, 1]);
}

#[test]
fn one_honest_answer_holds_queued_mail_for_a_client_that_is_revoked_during_the_download() {
    let mut network = start_download();
    network.run_rounds(3.05);
    queue_text(&network, "client3").unwrap();
    queue_text(&network, "client0").unwrap();
    network.servers.lock().revoked.insert(ClientId(3));
    // Any majority of the 10 servers includes one of the other 5.
    network.servers.lock().concealing_server_count = 5;
    network.simulation.restart_host(network.clients[4].host);
    network.run_rounds(5.0);
    assert!(network.get_status(4).directory_length < DIRECTORY_LENGTH);
    let count_cells = |recipient| network.servers.lock().list_cell_rounds(4, recipient).len();
    assert_eq!([0, 3].map(count_cells), [1, 0]);
}

#[test]
fn deleted_message_is_still_resent_after_a_download_that_has_withheld_its_recipient() {
    let mut network = start_download();
    network.run_rounds(3.05);
    queue_text(&network, "client0").unwrap();
    network.run_rounds(3.0);
    network.call_client(4, async |client| client.delete_conversation(ClientId(0), u64::MAX).await).unwrap();
    network.servers.lock().falsely_retired.insert(ClientId(0));
    // A further revocation makes the client ask for the retired clients again.
    network.servers.lock().revoked.insert(ClientId(3));
    for (round_count, is_withheld, round) in [(3.0, true, 1 << 40), (16.0, false, 1 << 41)] {
        network.run_rounds(round_count);
        let apply_timeouts = async |client: &Client| {
            assert_eq!(client.open_directory()?.is_withheld(ClientId(0)), is_withheld);
            client.store.update(|records| records.apply_timeouts(&client.identity, &client.rounds.files, round, 100))
        };
        network.call_client(4, apply_timeouts).unwrap();
    }
    assert_eq!(network.get_status(4).undelivered_message_count, 1, "W422");
}

/// Returns a network whose entry committees state the directory's present length for good.
fn freeze_directory_length(client_count: usize) -> Network {
    let mut network = Network::new(client_count);
    network.run_rounds(3.0);
    network.servers.lock().forged_directory_length = Some(client_count as u32);
    network
}

#[test]
fn mail_of_a_sender_that_every_status_conceals_is_read_also_after_an_overflow() {
    for has_overflow in [false, true] {
        let mut network = freeze_directory_length(1);
        network.simulation.crash_host(network.clients[0].host);
        network.add_client();
        network.run_rounds(4.0);
        network.queue_message(1, 0, "text");
        network.run_rounds(5.0);
        assert_eq!(network.list_states(1), [MessageState::Delivered]);
        network.simulation.crash_host(network.clients[1].host);
        network.servers.lock().deliver_junk(JUNK_ROWS, has_overflow.then_some(ClientId(0)));
        network.simulation.restart_host(network.clients[0].host);
        network.run_rounds(30.0);
        assert_eq!(network.list_texts(0), ["text"], "has_overflow is {has_overflow}");
    }
}

#[test]
fn mail_from_added_mailboxes_waits_for_a_slow_download_of_their_admissions() {
    let mut network = Network::new(2);
    network.simulation.crash_host(network.clients[0].host);
    mailboxes::add_mailboxes(&network);
    network.run_rounds(4.0);
    let texts = Vec::from_iter((0..8).map(|index| qpost_fixtures::create_random_text(index, CELL_TEXT_BYTES)));
    texts.iter().for_each(|text| network.queue_message(1, 0, text));
    network.run_rounds(5.0);
    network.simulation.crash_host(network.clients[1].host);
    network.servers.lock().page_delay = 15 * create_parameters().get_round_duration();
    network.simulation.restart_host(network.clients[0].host);
    network.run_rounds(14.0);
    assert_eq!(network.get_status(0).directory_length, 2);
    network.servers.lock().page_delay = Duration::ZERO;
    network.run_rounds(20.0);
    assert!(network.list_texts(0) == texts);
}
