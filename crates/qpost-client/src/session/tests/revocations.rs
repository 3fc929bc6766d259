//! Revocations that an online key has signed.

use qpost_protocol::{ClientSet, ServerId};

use super::*;

/// Revokes client 0. `get_reported_id` maps a server to the client that it reports as revoked, or to `None` for a refusal.
fn revoke_online(network: &Network, get_reported_id: impl Fn(u16) -> Option<u32>) {
    let mut servers = network.servers.lock();
    servers.revoked.insert(ClientId(0));
    let create_report = |server| get_reported_id(server).map(|id| ClientSet::from_iter([ClientId(id)]));
    servers.online_revoked = (0..10).map(|server| (ServerId(server), create_report(server))).collect();
}

#[test]
fn stolen_online_key_and_t_servers_cannot_replace_a_revocation() {
    let mut network = Network::new(20);
    revoke_online(&network, |server| Some((server < 2).into()));
    network.run_rounds(3.0);
    for index in 2..20 {
        let result = network.call_client(index, async |client| client.queue_message("client0", "text").await);
        assert!(matches!(result, Err(ClientError::RevokedRecipient(_))), "client {index}");
        network.queue_message(index, 1, "text");
    }
}

#[test]
fn unconfirmed_online_revocation_holds_mail_and_refusals_of_a_minority_do_not() {
    let mut network = Network::new(3);
    // Client 9 is not admitted, so eight servers answer without a revocation.
    revoke_online(&network, |server| Some(if server < 2 { 0 } else { 9 }));
    network.run_rounds(2.0);
    [0, 1].into_iter().for_each(|recipient| network.queue_message(2, recipient, "text"));
    let count_cells =
        |network: &Network| [0, 1].map(|recipient| network.servers.lock().list_cell_rounds(2, recipient).len());
    network.run_rounds(4.0);
    assert_eq!(count_cells(&network), [0, 0]);
    revoke_online(&network, |server| (server >= 4).then_some(0));
    network.run_rounds(5.0);
    assert_eq!(count_cells(&network), [0, 1]);
}

#[test]
fn revocation_that_every_status_conceals_is_downloaded() {
    let mut network = Network::new(2);
    revoke_online(&network, |_| Some(0));
    network.servers.lock().forged_revoked = Some(ClientSet::default());
    network.run_rounds(5.0);
    let result = network.call_client(1, async |client| client.queue_message("client0", "text").await);
    assert!(matches!(result, Err(ClientError::RevokedRecipient(_))));
}

#[test]
fn first_submission_waits_for_the_authenticated_revocation_count() {
    let mut network = Network::new(2);
    revoke_online(&network, |_| Some(0));
    network.servers.lock().forged_revoked = Some(ClientSet::default());
    network.queue_message(1, 0, "text");
    network.run_rounds(5.0);
    assert!(network.servers.lock().list_cell_rounds(1, 0).is_empty(), "mail left for the revoked device");
}

#[test]
fn revocation_that_statuses_conceal_is_found_although_no_mailbox_reply_arrives() {
    let mut network = Network::new(2);
    // The last reply arrives at 2.3.
    network.run_rounds(2.4);
    network.add_faults(&Vec::from_iter((2..20).map(|round| (round, Fault::DropFetches))));
    revoke_online(&network, |_| Some(0));
    network.servers.lock().forged_revoked = Some(ClientSet::default());
    network.run_rounds(6.0);
    let result = network.call_client(1, async |client| client.queue_message("client0", "text").await);
    assert!(matches!(result, Err(ClientError::RevokedRecipient(_))), "the revocation is unknown");
}

#[test]
fn held_mail_stays_held_and_other_mail_leaves_after_the_directory_is_removed() {
    for is_restarted in [false, true] {
        for removal_fraction in [0.3, 0.6, 0.9] {
            let mut network = Network::new(3);
            network.servers.lock().revoked.insert(ClientId(0));
            network.queue_message(1, 0, "held");
            network.run_rounds(3.0 + removal_fraction - 0.1);
            network.queue_message(1, 2, "text");
            network.simulation.get_environment(network.clients[1].host).disk.remove_file(DIRECTORY_FILE).unwrap();
            network.reload_directory(1, is_restarted);
            network.run_rounds(6.0);
            assert!(network.servers.lock().list_cell_rounds(1, 0).is_empty(), "mail left for the revoked device");
            assert_eq!(network.list_texts(2), ["text"]);
            assert_eq!(network.get_status(1).directory_length, 3);
        }
    }
}

/// The latest check precedes the revocation, and is still valid.
#[test]
fn mail_leaves_directly_after_a_concealed_revocation_and_its_sender_is_told() {
    assert_eq!(count_cells_after_concealed_revocation(0.0), 1);
}

#[test]
fn concealed_revocation_holds_mail_within_two_rounds() {
    assert_eq!(count_cells_after_concealed_revocation(2.0), 0, "mail left for the revoked device");
}

/// Queues a message `delay_rounds` after the revocation of its recipient.
fn count_cells_after_concealed_revocation(delay_rounds: f64) -> usize {
    let mut network = Network::new(2);
    network.run_rounds(2.4);
    network.add_faults(&Vec::from_iter((2..20).map(|round| (round, Fault::DropFetches))));
    revoke_online(&network, |_| Some(0));
    network.servers.lock().forged_revoked = Some(ClientSet::default());
    network.run_rounds(delay_rounds);
    let _ = network.call_client(1, async |client| client.queue_message("client0", "text").await);
    network.run_rounds(4.0);
    assert!(network.call_client(1, async |client| client.get_contact(ClientId(0)).await).unwrap().is_revoked);
    network.servers.lock().list_cell_rounds(1, 0).len()
}

/// Release 0.2.0 stored only the revoked identifiers.
#[test]
fn orders_of_known_online_revocations_are_downloaded_if_their_file_is_missing() {
    let mut network = Network::new(2);
    revoke_online(&network, |_| Some(0));
    network.run_rounds(3.0);
    let (host, name) = (network.clients[1].host, "online-revocations.bin");
    let read_orders = |network: &Network| network.simulation.get_environment(host).disk.read_file(name).unwrap();
    let expected_orders = read_orders(&network).unwrap();
    network.simulation.get_environment(host).disk.remove_file(name).unwrap();
    network.simulation.restart_host(host);
    network.run_rounds(3.0);
    assert!(read_orders(&network) == Some(expected_orders), "the orders are not stored");
}

#[test]
fn t_servers_cannot_reorder_a_reinstatement_and_a_revocation() {
    use super::servers::{sign_online_revocation, sign_reinstatement};
    let mut network = Network::new(12);
    let orders = [sign_online_revocation, sign_reinstatement].map(|sign_order| [0, 1].map(ClientId).map(sign_order));
    network.servers.lock().client_orders = orders[0].to_vec();
    network.run_rounds(2.0);
    network.servers.lock().client_orders = [orders.concat(), vec![sign_online_revocation(ClientId(0))]].concat();
    network.run_rounds(2.0);
    for index in 2..12 {
        let result = network.call_client(index, async |client| client.queue_message("client0", "text").await);
        assert!(matches!(result, Err(ClientError::RevokedRecipient(_))), "client {index}");
        let card = network.call_client(index, async |client| client.resolve_contact("client1").await).unwrap();
        assert!(!card.is_revoked, "client {index}");
    }
    // After its next start, the client sends although no server answers a request for the orders.
    network.servers.lock().online_revoked = (0..10).map(|server| (ServerId(server), None)).collect();
    network.simulation.restart_host(network.clients[2].host);
    network.run_rounds(1.0);
    network.queue_message(2, 1, "text");
    network.run_rounds(6.0);
    assert_eq!(network.list_texts(1), ["text"]);
}

#[test]
fn held_mail_leaves_once_its_recipient_is_reinstated() {
    let mut network = Network::new(2);
    network.servers.lock().client_orders.push(super::servers::sign_online_revocation(ClientId(0)));
    network.queue_message(1, 0, "text");
    network.run_rounds(5.0);
    assert!(network.servers.lock().list_cell_rounds(1, 0).is_empty(), "mail left for the suspended device");
    network.servers.lock().client_orders.push(super::servers::sign_reinstatement(ClientId(0)));
    network.run_rounds(6.0);
    assert_eq!(network.list_texts(0), ["text"]);
}

#[test]
fn all_servers_together_can_neither_forge_an_order_nor_reverse_a_permanent_revocation() {
    use qpost_protocol::admission::Order;

    use super::servers::{sign_online_revocation, sign_reinstatement};
    let (reinstatement, mut forged) = (sign_reinstatement(ClientId(0)), sign_reinstatement(ClientId(2)));
    forged.value = reinstatement.value.clone();
    let Order::ReinstateClient(target, _) = forged.value.clone() else { unreachable!() };
    let permanent = qpost_fixtures::get_organizer_key()
        .sign_value(qpost_fixtures::get_network(), Order::RevokeClientGrant(target, None));
    for (revocation, reinstatement) in [(sign_online_revocation(ClientId(0)), forged), (permanent, reinstatement)] {
        let mut network = Network::new(2);
        network.servers.lock().client_orders.push(revocation);
        network.run_rounds(2.0);
        network.servers.lock().client_orders.extend([sign_reinstatement(ClientId(2)), reinstatement]);
        network.run_rounds(3.0);
        let result = network.call_client(1, async |client| client.queue_message("client0", "text").await);
        assert!(matches!(result, Err(ClientError::RevokedRecipient(_))));
    }
}

#[test]
fn client_leaves_a_committee_of_revoked_servers_that_have_missed_the_end_of_its_epoch() {
    for (refusal, expected_epoch) in [(Refusal::Backlog, 0), (Refusal::Unavailable, 1)] {
        let mut network = Network::new(1);
        network.run_rounds(2.0);
        network.start_epoch();
        for round in 2..7 {
            network.add_faults(&[(round, Fault::Refuse(refusal))]);
            network.forge_server_time(round);
            network.run_rounds(1.0);
        }
        assert_eq!(network.get_status(0).network.unwrap().epoch, Some(expected_epoch), "refusal is {refusal:?}");
    }
}
