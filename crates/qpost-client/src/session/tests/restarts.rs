//! Restarts of the network that lose rows.

use qpost_field::Fp;
use qpost_protocol::admission::{ClientAdmission, Grant};
use qpost_protocol::chain::ChainElement;
use qpost_protocol::epoch::Epoch;
use qpost_protocol::lineage::Ancestry;
use qpost_protocol::parameters::CELL_TEXT_BYTES;
use qpost_protocol::revocation::Target;
use qpost_rounds::public_files::EPOCH_FILE;
use qpost_runtime::Disk;

use super::mailboxes::create_editor;
use super::*;
use crate::MailboxHealth;
use crate::testing::{get_network, get_organizer_key};

/// Delivers a message that its online recipient cannot poll, lets `lose_rows` lose the rows from 4 on, and checks that
/// the message is resent once and read.
fn check_restart(lose_rows: impl FnOnce(&mut Servers)) {
    let mut network = Network::new(2);
    network.run_rounds(6.0);
    network.add_faults(&Vec::from_iter((6..10).map(|round| (round, Fault::DropPollReplies))));
    network.queue_message(0, 1, "first");
    network.run_rounds(4.4);
    assert_eq!((network.list_states(0), network.get_status(1).pending_poll_count), (vec![MessageState::Delivered], 1));
    {
        let servers = &mut *network.servers.lock();
        servers.deliver_junk(1, None);
        lose_rows(servers);
        restart_with_voided_rows(servers);
        servers.mailboxes.clear();
    }
    network.run_rounds(6.0);
    assert_eq!(network.list_texts(1), ["first"]);
    network.simulation.restart_host(network.clients[0].host);
    network.run_rounds(4.0);
    let status = network.get_status(1);
    assert_eq!((status.mailbox, status.pending_poll_count), (MailboxHealth::Ok, 0));
    assert_eq!(network.servers.lock().list_cell_rounds(0, 1).len(), 2);
}

#[test]
fn delivered_message_in_a_voided_row_is_resent_and_the_row_is_no_longer_read() {
    check_restart(|servers| {
        servers.rows[4..].iter_mut().flatten().for_each(|body| body.fill(Fp::ZERO));
        servers.mailbox_first_row = servers.rows.len() as u64;
    });
}

#[test]
fn delivered_message_is_resent_and_read_after_a_rollback_reuses_its_row() {
    for mailbox_first_row in [0, 4] {
        check_restart(|servers| {
            servers.rows.truncate(4);
            servers.mailbox_first_row = mailbox_first_row;
        });
    }
}

/// Restarts the network at the current row count.
pub(super) fn restart_network(servers: &mut Servers) {
    servers.start_lineage(servers.rows.len());
}

/// The same, and voids the rows from 4 on.
fn restart_with_voided_rows(servers: &mut Servers) {
    servers.ancestry.row_writers.void_rows(4..servers.rows.len() as u64);
    restart_network(servers);
}

/// The same, from a base in the first lineage.
fn restart_first_lineage(servers: &mut Servers) {
    servers.ancestry = Ancestry::default();
    restart_network(servers);
}

#[test]
fn lossless_restart_causes_no_resend() {
    let mut network = Network::new(2);
    network.run_rounds(3.0);
    network.simulation.crash_host(network.clients[1].host);
    network.queue_message(0, 1, "first");
    network.run_rounds(4.4);
    restart_network(&mut network.servers.lock());
    network.run_rounds(6.0);
    network.simulation.restart_host(network.clients[1].host);
    network.run_rounds(6.0);
    assert_eq!((network.list_texts(1), network.servers.lock().list_cell_rounds(0, 1).len()), (vec!["first".into()], 1));
}

#[test]
fn upgraded_client_refuses_a_restart_order_of_0_2_0() {
    let identity = Identity::unlock(&create_clients(1).0[0], crate::Passphrase::refuse_request).unwrap();
    let ancestry = Ancestry { lineage: 11, ..Ancestry::default() };
    let mut proof = prove_epoch(&Epoch { ancestry, ..create_epoch(2, create_parameters()) }, 0, 10);
    proof.elements = vec![ChainElement::Root(
        get_organizer_key().sign_value(get_network(), proof.elements[0].get_signers().clone()),
    )];
    for is_v3 in [true, false] {
        let current = Epoch { is_v3, ..create_epoch(1, create_parameters()) };
        assert_eq!(verify_proof(&identity, &ChainVerifier::default(), Some(&current), &proof).is_ok(), is_v3);
    }
}

#[test]
fn delivered_message_is_resent_after_a_restart_with_a_later_base_supersedes_its_own() {
    let mut network = Network::new(2);
    let replace_restart = |network: &Network| {
        let servers = &mut *network.servers.lock();
        restart_first_lineage(servers);
        servers.rows.iter_mut().flatten().for_each(|body| body.fill(Fp::ZERO));
        servers.mailbox_first_row = servers.rows.len() as u64;
        servers.mailboxes.clear();
    };
    network.run_rounds(2.4);
    replace_restart(&network);
    network.run_rounds(3.6);
    network.add_faults(&Vec::from_iter((6..10).map(|round| (round, Fault::DropPollReplies))));
    network.queue_message(0, 1, "first");
    network.run_rounds(4.4);
    assert_eq!((network.list_states(0), network.list_texts(1).len()), (vec![MessageState::Delivered], 0));
    replace_restart(&network);
    network.run_rounds(12.0);
    assert_eq!(network.list_texts(1), ["first"], "the message of the superseded restart was not resent");
}

/// Only the recipient follows the first restart, which rolls its message back or discards it. The second keeps every row and
/// the mailboxes.
#[test]
fn message_that_only_a_superseded_restart_has_rolled_back_is_read() {
    let cases = [(4, 1.0, false), (4, 3.0, false), (0, 1.0, false), (0, 5.0, false), (0, 3.0, true)];
    for (mailbox_first_row, superseded_rounds, are_rows_discarded) in cases {
        let mut network = Network::new(2);
        network.run_rounds(6.0);
        network.add_faults(&Vec::from_iter((6..14).map(|round| (round, Fault::DropPollReplies))));
        network.queue_message(0, 1, "first");
        network.run_rounds(8.4);
        assert_eq!((network.list_states(0), network.list_texts(1).len()), (vec![MessageState::Delivered], 0));
        network.simulation.crash_host(network.clients[0].host);
        let (rows, mailboxes) = {
            let servers = &mut *network.servers.lock();
            let state = (servers.rows.clone(), std::mem::take(&mut servers.mailboxes));
            if are_rows_discarded {
                [servers.mailbox_first_row, servers.first_retained_row] = [servers.rows.len() as u64; 2];
                servers.rows.iter_mut().flatten().for_each(|body| body.fill(Fp::ZERO));
                servers.ancestry.row_writers.void_rows(0..servers.first_retained_row);
            } else {
                servers.rows.truncate(4);
                servers.mailbox_first_row = mailbox_first_row;
            }
            restart_network(servers);
            state
        };
        network.run_rounds(superseded_rounds);
        {
            let servers = &mut *network.servers.lock();
            (servers.rows, servers.mailboxes, servers.mailbox_first_row) = (rows, mailboxes, 0);
            servers.first_retained_row = 0;
            restart_first_lineage(servers);
        }
        // One crash follows the first reading, and precedes the request that stores the schedule.
        for _ in 0..if are_rows_discarded { 3 } else { 0 } {
            network.run_rounds(1.0);
            network.simulation.restart_host(network.clients[1].host);
        }
        network.run_rounds(8.0);
        assert_eq!(
            network.list_texts(1),
            ["first"],
            "mailbox_first_row is {mailbox_first_row}, superseded_rounds is {superseded_rounds}"
        );
    }
}

#[test]
fn saved_messages_of_every_mailbox_are_resent_after_their_row_is_voided() {
    let mut network = Network::new(1);
    network.start_client(create_editor);
    network.run_rounds(6.0);
    network.add_faults(&Vec::from_iter((6..9).map(|round| (round, Fault::DropFetches))));
    let texts = Vec::from_iter((0..4).map(|index| qpost_fixtures::create_random_text(index, CELL_TEXT_BYTES)));
    texts.iter().for_each(|text| network.queue_message(1, 0, text));
    network.run_rounds(3.4);
    assert_eq!(network.list_states(1), [MessageState::Saved; 4]);
    {
        let servers = &mut *network.servers.lock();
        let row_count = servers.rows.len() as u64;
        servers.rows[4..].iter_mut().flatten().for_each(|body| body.fill(Fp::ZERO));
        servers.mailbox_first_row = row_count;
        servers.mailboxes.clear();
        restart_with_voided_rows(servers);
    }
    network.run_rounds(12.0);
    assert!(network.list_texts(0) == texts, "a voided message was not resent");
}

#[test]
fn every_mailbox_joins_again_after_a_restart_has_discarded_its_admission() {
    for is_client_restarted in [false, true] {
        let mut network = Network::new(1);
        network.start_client(create_editor);
        network.run_rounds(4.3);
        network.servers.lock().directory.truncate(1);
        network.simulation.restart_host(network.server_host);
        if is_client_restarted {
            network.simulation.restart_host(network.clients[1].host);
        }
        network.run_rounds(4.0);
        assert_eq!(network.servers.lock().directory.len(), 5, "is_client_restarted is {is_client_restarted}");
    }
}

/// Client 1 joins, a restart discards that, and client 1 joins again on a new device, which is host 2.
fn replace_discarded_device(network: &mut Network) {
    replace_discarded_client(network, "client1");
}

/// The same, with `name` in the new grant.
fn replace_discarded_client(network: &mut Network, name: &str) {
    discard_join(network);
    start_new_device(network, name);
}

fn discard_join(network: &mut Network) {
    network.simulation.crash_host(network.clients[1].host);
    network.run_rounds(2.0);
    network.servers.lock().directory.truncate(1);
    restart_network(&mut network.servers.lock());
    network.run_rounds(2.0);
}

fn start_new_device(network: &mut Network, name: &str) {
    let invitation = crate::testing::create_invitation(ClientId(1), name.to_owned());
    network.start_client(|environment| crate::init_client(environment, &invitation).unwrap());
    network.run_rounds(4.0);
}

#[test]
fn keys_that_a_restart_has_discarded_are_replaced_in_the_directory() {
    let mut network = Network::new(2);
    network.run_rounds(3.0);
    replace_discarded_device(&mut network);
    network.queue_message(0, 1, "question");
    network.queue_message(2, 0, "answer");
    network.run_rounds(6.0);
    assert_eq!([network.list_texts(2), network.list_texts(0)], [["question"], ["answer"]]);
}

#[test]
fn replacement_of_a_pinned_key_is_a_key_change() {
    let mut network = Network::new(2);
    network.accept_contact(0, 1);
    network.queue_message(0, 1, "to the old device");
    network.queue_message(1, 0, "from the old device");
    network.run_rounds(5.0);
    replace_discarded_device(&mut network);
    let result = network.call_client(0, async |client| client.queue_message("client1", "text").await);
    assert!(matches!(result, Err(ClientError::KeyChanged(_))), "the key change is not reported");
    assert_eq!(network.call_client(0, Client::list_notices).unwrap()[0].trust, crate::Trust::Changed);
    let cell_count = network.servers.lock().list_cell_rounds(0, 1).len();
    network.queue_message(2, 0, "from the new device");
    network.run_rounds(8.0);
    assert_eq!(network.list_texts(0), ["from the old device", "from the new device"]);
    assert_eq!(network.servers.lock().list_cell_rounds(0, 1).len(), cell_count);
    network.accept_contact(0, 1);
    network.queue_message(0, 1, "to the new device");
    network.run_rounds(8.0);
    let inbox = network.call_client(2, async |client| client.list_inbox(0).await).unwrap();
    assert_eq!(inbox.last().map(|message| &*message.text), Some("to the new device"));
}

#[test]
fn contact_counts_as_revoked_if_the_directory_has_an_unconfirmed_other_key() {
    for is_restarted in [false, true] {
        let mut network = Network::new(2);
        network.accept_contact(0, 1);
        network.run_rounds(2.0);
        let admissions = [network.servers.lock().directory[0].clone(), create_clients(2).1.remove(1)];
        let disk = network.simulation.get_environment(network.clients[0].host).disk;
        disk.replace_file(DIRECTORY_FILE, &encode_directory(&admissions)).unwrap();
        network.reload_directory(0, is_restarted);
        network.run_rounds(2.0);
        let result = network.call_client(0, async |client| client.queue_message("client1", "text").await);
        assert!(matches!(result, Err(ClientError::RevokedRecipient(_))), "mail is sent to the discarded key");
    }
}

/// Client 0 has written to client 1, whose identifier a restart then passes to another person, on host 2.
fn reuse_pinned_identifier() -> Network {
    let mut network = Network::new(2);
    network.queue_message(0, 1, "only for client1");
    network.run_rounds(5.0);
    replace_discarded_client(&mut network, "other");
    network.queue_message(2, 0, "from another person");
    network.run_rounds(6.0);
    network
}

#[test]
fn other_person_with_a_discarded_identifier_gets_neither_its_name_nor_its_mail() {
    let mut network = reuse_pinned_identifier();
    network.accept_contact(0, 1);
    network.run_rounds(8.0);
    assert!(network.list_texts(2).is_empty(), "another person has read the mail");
    let inbox = network.call_client(0, async |client| client.list_inbox(0).await).unwrap();
    assert!(inbox.iter().all(|message| message.from != "client1"), "another person's mail has the contact's name");
    assert!(network.call_client(0, Client::list_notices).unwrap()[0].is_revoked);
}

#[test]
fn other_person_with_a_pinned_identifier_is_read() {
    assert!(!reuse_pinned_identifier().list_texts(0).is_empty(), "the other person's message is unread");
}

#[test]
fn other_person_with_a_pinned_identifier_has_a_conversation_and_the_same_fingerprint() {
    let mut network = reuse_pinned_identifier();
    let card = network.call_client(0, async |client| client.resolve_contact("other").await).unwrap();
    let own_card = network.call_client(2, async |client| client.get_contact(ClientId(1)).await).unwrap();
    assert!(card.fingerprint == own_card.fingerprint && !card.is_revoked && card.replacement_id.is_none());
    let found_cards = network.call_client(0, async |client| client.search_contacts("other", 10).await).unwrap();
    assert_eq!(Vec::from_iter(found_cards.iter().map(|card| card.id)), [card.id]);
    let queue_by_old_id = async |client: &Client| client.queue_messages_by_id(vec![ClientId(1)], "text").await;
    assert!(matches!(network.call_client(0, queue_by_old_id), Err(ClientError::RevokedRecipient(_))));
    network.call_client(0, async |client| client.queue_message("other", "reply").await).unwrap();
    network.run_rounds(6.0);
    assert_eq!((network.list_texts(2), network.list_states(2)), (vec!["reply".to_owned()], vec![MessageState::Read]));

    // The first person is invited again, under another identifier.
    let invitation = crate::testing::create_invitation(ClientId(2), "client1".to_owned());
    network.start_client(|environment| crate::init_client(environment, &invitation).unwrap());
    network.servers.lock().revoked.insert(ClientId(1));
    network.run_rounds(4.0);
    let queue_text = |name| network.call_client(0, async |client| client.queue_message(name, "text").await);
    assert!(matches!(queue_text("client1"), Err(ClientError::KeyChanged(_))), "the key change is not reported");
    assert!(matches!(queue_text("other"), Err(ClientError::RevokedRecipient(_))), "the revocation is not applied");
}

#[test]
fn discarded_admission_does_not_hide_a_contact_who_is_invited_under_a_lower_identifier() {
    for is_pinned in [false, true] {
        let mut network = Network::new(3);
        if is_pinned {
            network.accept_contact(0, 2);
        }
        network.run_rounds(3.0);
        network.simulation.crash_host(network.clients[2].host);
        replace_discarded_client(&mut network, "client2");
        if is_pinned {
            let notices = network.call_client(0, Client::list_notices).unwrap();
            assert_eq!((notices.len(), notices[0].id, notices[0].trust), (1, ClientId(1), crate::Trust::Changed));
            let queue_by_old_id = async |client: &Client| client.queue_messages_by_id(vec![ClientId(2)], "text").await;
            assert!(matches!(network.call_client(0, queue_by_old_id), Err(ClientError::RevokedRecipient(_))));
            network.accept_contact(0, 1);
        }
        network.queue_message(0, 2, "text");
        network.run_rounds(6.0);
        assert_eq!(network.list_texts(3), ["text"], "is_pinned is {is_pinned}");
    }
}

#[test]
fn discarded_revocation_does_not_affect_the_next_person_with_its_identifier() {
    let mut network = Network::new(2);
    network.servers.lock().revoked.insert(ClientId(1));
    network.run_rounds(3.0);
    network.servers.lock().revoked = Default::default();
    replace_discarded_client(&mut network, "other");
    network.call_client(0, async |client| client.queue_message("other", "text").await).unwrap();
    network.run_rounds(6.0);
    assert_eq!(network.list_texts(2), ["text"]);
}

fn replace_invitation_key(admission: &mut ClientAdmission) {
    let key = get_organizer_key();
    let grant = Grant { invitation_key: key.get_verifying_key(), ..admission.grant.value.clone() };
    admission.grant = key.sign_value(get_network(), grant);
    admission.keys = key.sign_value(get_network(), admission.keys.value.clone());
}

#[test]
fn discarded_second_device_does_not_hide_a_new_invitation_with_the_first_identifier() {
    let mut network = Network::new(2);
    let invitation = crate::testing::create_invitation(ClientId(2), "client1".to_owned());
    network.start_client(|environment| crate::init_client(environment, &invitation).unwrap());
    network.run_rounds(3.0);
    let resolve_id =
        |network: &Network| network.call_client(0, async |client| client.resolve_contact("client1").await).unwrap().id;
    assert_eq!(resolve_id(&network), ClientId(2));
    network.simulation.crash_host(network.clients[2].host);
    let mut admission = network.servers.lock().directory[1].clone();
    discard_join(&mut network);
    replace_invitation_key(&mut admission);
    network.servers.lock().directory.push(admission);
    network.run_rounds(3.0);
    assert_eq!(resolve_id(&network), ClientId(1));
}

#[test]
fn discarded_revocation_ends_only_with_a_new_invitation_of_its_name() {
    for is_invitation_new in [false, true] {
        let mut network = Network::new(2);
        network.servers.lock().revoked.insert(ClientId(1));
        network.run_rounds(3.0);
        network.servers.lock().revoked = Default::default();
        let mut admission = network.servers.lock().directory[1].clone();
        discard_join(&mut network);
        if is_invitation_new {
            replace_invitation_key(&mut admission);
        }
        network.servers.lock().directory.push(admission);
        network.run_rounds(3.0);
        let card = network.call_client(0, async |client| client.get_contact(ClientId(1)).await).unwrap();
        assert_eq!(card.is_revoked, !is_invitation_new);
    }
}

#[test]
fn contact_stays_revoked_after_its_identifier_has_passed_to_a_further_mailbox() {
    let mut network = Network::new(3);
    network.accept_contact(0, 2);
    network.queue_message(0, 2, "held");
    network.servers.lock().revoked.insert(ClientId(2));
    network.simulation.crash_host(network.clients[2].host);
    network.run_rounds(3.0);
    network.simulation.crash_host(network.clients[0].host);
    network.servers.lock().revoked = Default::default();
    discard_join(&mut network);
    network.start_client(create_editor);
    network.simulation.restart_host(network.clients[0].host);
    network.run_rounds(8.0);
    assert_eq!(network.get_status(0).directory_length, 5);
    assert!(network.servers.lock().list_cell_rounds(0, 2).is_empty(), "mail left for the revoked device");
    assert!(network.call_client(0, Client::list_notices).unwrap()[0].is_revoked);
}

#[test]
fn cell_of_a_new_device_is_read_although_it_precedes_the_download_of_its_key() {
    check_delayed_download(7.0);
}

#[test]
fn discarded_admissions_do_not_end_the_wait_of_a_cell_for_its_senders_key() {
    check_delayed_download(20.0);
}

#[test]
fn discarded_revocation_does_not_outlast_a_damaged_directory() {
    for is_restarted in [false, true] {
        let mut network = Network::new(2);
        network.servers.lock().revoked.insert(ClientId(1));
        network.run_rounds(3.0);
        network.servers.lock().revoked = Default::default();
        discard_join(&mut network);
        let environment = network.simulation.get_environment(network.clients[0].host);
        qpost_rounds::Directory::discard_admissions(&environment).unwrap();
        network.reload_directory(0, is_restarted);
        network.run_rounds(2.0);
        start_new_device(&mut network, "other");
        assert!(!network.call_client(0, async |client| client.resolve_contact("other").await).unwrap().is_revoked);
    }
}

/// Client 0 returns to a cell of a new device, and gets no page of the directory for `delay_rounds`.
fn check_delayed_download(delay_rounds: f64) {
    let mut network = Network::new(2);
    network.accept_contact(0, 1);
    network.run_rounds(3.0);
    network.simulation.crash_host(network.clients[0].host);
    replace_discarded_device(&mut network);
    network.queue_message(2, 0, "text");
    network.run_rounds(3.0);
    let page_length = std::mem::take(&mut network.servers.lock().page_length);
    network.simulation.restart_host(network.clients[0].host);
    network.run_rounds(delay_rounds);
    network.servers.lock().page_length = page_length;
    network.run_rounds(4.0);
    assert_eq!(network.list_texts(0), ["text"]);
}

#[test]
fn first_message_that_is_saved_under_a_replaced_key_is_encrypted_again() {
    let mut network = replace_key_of_saved_message();
    network.run_rounds(4.0);
    assert_eq!(network.get_status(2).undecryptable_cell_count, 0);
    assert_eq!(network.list_texts(2), ["saved"]);
}

/// Client 0 saves its first message to client 1 under a discarded key, and then approves the key of host 2.
fn replace_key_of_saved_message() -> Network {
    let mut network = Network::new(2);
    network.run_rounds(3.0);
    discard_join(&mut network);
    network.queue_message(0, 1, "saved");
    network.run_rounds(0.9);
    assert_eq!(network.list_states(0), [MessageState::Saved]);
    network.simulation.crash_host(network.clients[0].host);
    start_new_device(&mut network, "client1");
    network.simulation.restart_host(network.clients[0].host);
    network.run_rounds(3.0);
    network.accept_contact(0, 1);
    network
}

#[test]
fn replacement_of_a_pinned_key_repeats_no_cell_to_another_peer() {
    let mut network = Network::new(2);
    network.accept_contact(0, 1);
    network.run_rounds(3.0);
    discard_join(&mut network);
    // The saved cell stays unresolved.
    network.add_faults(&Vec::from_iter((0..30).map(|round| (round, Fault::DropFetches))));
    network.queue_message(0, 0, "note");
    network.run_rounds(2.0);
    start_new_device(&mut network, "client1");
    network.run_rounds(4.0);
    assert_eq!(network.call_client(0, Client::list_notices).unwrap()[0].trust, crate::Trust::Changed);
    assert_eq!(network.count_events(0, |event| matches!(event, Event::Resend { .. })), 0, "S312");
}

#[test]
fn message_that_is_saved_under_a_replaced_key_is_resent() {
    let mut network = replace_key_of_saved_message();
    network.queue_message(0, 1, "later");
    network.run_rounds(10.0);
    assert_eq!(network.list_texts(2), ["saved", "later"]);
}

#[test]
fn pinned_key_is_replaced_although_the_directory_was_lost() {
    let mut network = Network::new(2);
    network.accept_contact(0, 1);
    network.run_rounds(3.0);
    network.simulation.crash_host(network.clients[0].host);
    replace_discarded_device(&mut network);
    network.simulation.get_disk(network.clients[0].host).remove_file(DIRECTORY_FILE).unwrap();
    network.simulation.restart_host(network.clients[0].host);
    network.run_rounds(3.0);
    network.queue_message(2, 0, "text");
    network.run_rounds(6.0);
    assert!(!network.list_texts(0).is_empty(), "the new device's message is unread");
}

/// Revokes the grant of `name` for identifier 1, which the ledger has not admitted.
fn revoke_discarded_client(network: &mut Network, name: &str) {
    network.servers.lock().revoked_targets.push(Target { id: ClientId(1), name: name.to_owned() });
}

#[test]
fn mail_waits_for_a_revoked_contact_whose_join_a_restart_has_discarded() {
    for is_directory_lost in [false, true] {
        let mut network = Network::new(2);
        network.accept_contact(0, 1);
        network.run_rounds(3.0);
        discard_join(&mut network);
        network.simulation.crash_host(network.clients[0].host);
        if is_directory_lost {
            network.simulation.get_disk(network.clients[0].host).remove_file(DIRECTORY_FILE).unwrap();
        }
        revoke_discarded_client(&mut network, "client1");
        network.simulation.restart_host(network.clients[0].host);
        network.run_rounds(0.001);
        network.call_client(0, async |client| client.queue_messages_by_id(vec![ClientId(1)], "text").await).unwrap();
        network.run_rounds(8.0);
        assert!(network.servers.lock().list_cell_rounds(0, 1).is_empty(), "mail left for the revoked device");
        assert!(network.call_client(0, Client::list_notices).unwrap()[0].is_revoked);
    }
}

#[test]
fn revocation_of_a_discarded_client_does_not_affect_the_next_person_with_its_identifier() {
    for (is_directory_lost, is_restarted) in [(false, false), (true, false), (true, true)] {
        let mut network = Network::new(2);
        network.run_rounds(3.0);
        discard_join(&mut network);
        if is_directory_lost {
            network.simulation.get_disk(network.clients[0].host).remove_file(DIRECTORY_FILE).unwrap();
            network.reload_directory(0, is_restarted);
        }
        revoke_discarded_client(&mut network, "client1");
        network.run_rounds(3.0);
        start_new_device(&mut network, "other");
        network.call_client(0, async |client| client.queue_message("other", "question").await).unwrap();
        network.queue_message(2, 0, "answer");
        network.run_rounds(6.0);
        assert_eq!([network.list_texts(2), network.list_texts(0)], [["question"], ["answer"]]);

        network.servers.lock().revoked.insert(ClientId(1));
        network.run_rounds(3.0);
        let result = network.call_client(0, async |client| client.queue_message("other", "text").await);
        assert!(matches!(result, Err(ClientError::RevokedRecipient(_))), "the second revocation is unknown");
    }
}

#[test]
fn revocation_of_another_name_does_not_affect_a_discarded_client() {
    let mut network = Network::new(2);
    network.run_rounds(3.0);
    discard_join(&mut network);
    revoke_discarded_client(&mut network, "other");
    network.run_rounds(3.0);
    network.queue_message(0, 1, "text");
    network.simulation.restart_host(network.clients[1].host);
    network.run_rounds(8.0);
    assert_eq!(network.list_texts(1), ["text"]);
}

#[test]
fn t_servers_cannot_replace_a_pinned_key_in_a_restarted_network() {
    for is_restarted in [false, true] {
        let mut network = Network::new(2);
        network.accept_contact(0, 1);
        network.run_rounds(3.0);
        let forged_directory = vec![network.servers.lock().directory[0].clone(), create_clients(2).1.remove(1)];
        network.servers.lock().forged_directory = Some(forged_directory);
        restart_network(&mut network.servers.lock());
        for _ in 0..20 {
            network.simulation.get_disk(network.clients[0].host).remove_file(DIRECTORY_FILE).unwrap();
            network.reload_directory(0, is_restarted);
            network.run_rounds(2.0);
            assert_eq!(network.get_status(0).directory_length, 2);
            assert!(network.call_client(0, Client::list_notices).unwrap().is_empty(), "a forged key was accepted");
        }
    }
}

#[test]
fn new_mail_is_read_after_a_restart_has_superseded_a_reset() {
    let mut network = Network::new(2);
    network.run_rounds(6.4);
    {
        let servers = &mut *network.servers.lock();
        servers.mailbox_first_row = servers.rows.len() as u64;
        restart_network(servers);
    }
    network.run_rounds(3.0);
    {
        let servers = &mut *network.servers.lock();
        servers.mailbox_first_row = 0;
        restart_first_lineage(servers);
    }
    network.run_rounds(3.0);
    network.queue_message(0, 1, "new");
    network.run_rounds(20.0);
    assert_eq!(network.list_texts(1), ["new"]);
}

/// Only the recipient follows a restart of 0.2.0, which rolls its message back. A later restart keeps that row.
fn run_superseded_v2_restart(is_reset: bool) -> Network {
    let mut network = Network::new(2);
    network.run_rounds(2.0);
    network.queue_message(0, 1, "read");
    network.run_rounds(4.0);
    network.simulation.crash_host(network.clients[1].host);
    let copy_state = |servers: &Servers| (servers.rows.clone(), servers.mailboxes.clone());
    let base_state = copy_state(&network.servers.lock());
    network.queue_message(0, 1, "rolled back");
    network.run_rounds(12.4);
    network.simulation.crash_host(network.clients[0].host);
    let kept_state = copy_state(&network.servers.lock());
    {
        let servers = &mut *network.servers.lock();
        (servers.rows, servers.mailboxes) = base_state;
        if is_reset {
            servers.mailbox_first_row = servers.rows.len() as u64;
            servers.mailboxes.clear();
        }
        servers.deliver_junk(1, Some(ClientId(1)));
        servers.start_lineage(0);
    }
    network.simulation.restart_host(network.clients[1].host);
    network.run_rounds(6.0);
    network.run_rounds(2.0);
    {
        let servers = &mut *network.servers.lock();
        (servers.rows, servers.mailboxes) = kept_state;
        servers.mailbox_first_row = 0;
        restart_first_lineage(servers);
    }
    network.run_rounds(12.0);
    network
}

#[test]
fn message_that_only_a_superseded_v2_restart_has_rolled_back_is_read() {
    for is_reset in [true, false] {
        let (network, case) = (run_superseded_v2_restart(is_reset), format!("is_reset is {is_reset}"));
        assert_eq!(network.list_texts(1), ["read", "rolled back"], "{case}");
        let status = network.get_status(1);
        assert_eq!((status.expired_cell_count, status.undecryptable_cell_count), (0, 0), "{case}");
    }
}

/// Client 1 has read a row which a restart of 0.2.0 has used again for another message. All clients are stopped.
fn run_v2_rollback() -> Network {
    let mut network = Network::new(3);
    network.run_rounds(4.4);
    network.simulation.crash_host(network.clients[0].host);
    let copy_state = |servers: &Servers| (servers.rows.clone(), servers.mailboxes.clone());
    let base_state = copy_state(&network.servers.lock());
    network.run_rounds(8.0);
    network.queue_message(2, 1, "rolled back");
    network.run_rounds(6.0);
    [1, 2].into_iter().for_each(|index| network.simulation.crash_host(network.clients[index].host));
    {
        let servers = &mut *network.servers.lock();
        (servers.rows, servers.mailboxes) = base_state;
    }
    network.simulation.restart_host(network.clients[0].host);
    network.run_rounds(1.0);
    network.queue_message(0, 1, "reused row");
    network.run_rounds(5.0);
    network.simulation.crash_host(network.clients[0].host);
    network
}

/// Upgrades a network that 0.2.0 has restarted, and starts client 1 again.
fn upgrade_after_v2_restart(network: &mut Network) {
    network.servers.lock().start_lineage(0);
    network.simulation.restart_host(network.clients[1].host);
}

/// Returns the inbox of client 1 after [`run_v2_rollback`] and the activation.
fn list_texts_after_v2_rollback(added_row_count: usize, reads_before_activation: bool) -> Vec<String> {
    let mut network = run_v2_rollback();
    network.servers.lock().deliver_junk(added_row_count, None);
    if reads_before_activation {
        network.simulation.restart_host(network.clients[1].host);
        network.run_rounds(10.0);
    }
    upgrade_after_v2_restart(&mut network);
    network.run_rounds(10.0);
    network.list_texts(1)
}

/// The activation has fewer or more rows than the client knows.
#[test]
fn message_in_a_row_that_a_v2_restart_has_reused_is_read() {
    for added_row_count in [0, 20] {
        let texts = list_texts_after_v2_rollback(added_row_count, false);
        assert_eq!(texts, ["rolled back", "reused row"], "added_row_count is {added_row_count}");
    }
}

#[test]
fn message_in_a_reused_row_that_the_client_has_passed_before_the_upgrade_is_read() {
    let texts = list_texts_after_v2_rollback(20, true);
    assert_eq!(texts[0], "rolled back");
    assert_eq!(texts.len(), 2, "the message waits for its sender");
}

/// Client 1 has read beyond the reused row of [`run_v2_rollback`], and has missed its message.
fn pass_reused_row() -> Network {
    let mut network = run_v2_rollback();
    network.servers.lock().deliver_junk(20, None);
    network.simulation.restart_host(network.clients[1].host);
    network.run_rounds(10.0);
    assert_eq!(network.list_texts(1), ["rolled back"]);
    network
}

#[test]
fn message_in_a_reused_row_is_found_in_the_index_if_the_mailbox_cannot_name_it() {
    for is_reset in [true, false] {
        let mut network = pass_reused_row();
        if is_reset {
            let servers = &mut *network.servers.lock();
            servers.mailbox_first_row = servers.rows.len() as u64;
            servers.mailboxes.clear();
        } else {
            // The mailbox exceeds 511 cells without an overflow.
            for _ in 0..2 {
                network.servers.lock().deliver_junk(22, Some(ClientId(1)));
                network.run_rounds(100.0);
            }
        }
        upgrade_after_v2_restart(&mut network);
        network.run_rounds(12.0);
        assert_eq!(network.list_texts(1), ["rolled back", "reused row"], "is_reset is {is_reset}");
        let status = network.get_status(1);
        assert_eq!((status.expired_cell_count, status.undecryptable_cell_count), (0, 0), "is_reset is {is_reset}");
    }
}

#[test]
fn reused_row_is_read_after_a_crash() {
    let mut network = pass_reused_row();
    network.add_faults(&Vec::from_iter((34..40).map(|round| (round, Fault::DropPollReplies))));
    upgrade_after_v2_restart(&mut network);
    network.run_rounds(5.0);
    assert_eq!(network.list_texts(1).len(), 1);
    network.simulation.restart_host(network.clients[1].host);
    network.run_rounds(10.0);
    assert_eq!(network.list_texts(1), ["rolled back", "reused row"]);
}

#[test]
fn retained_mail_is_polled_once_more_after_a_restart_of_0_2_0_and_not_shown_twice() {
    let mut network = Network::new(2);
    network.queue_message(0, 1, "old");
    network.run_rounds(4.0);
    network.servers.lock().deliver_junk(5, Some(ClientId(1)));
    network.run_rounds(30.0);
    upgrade_after_v2_restart(&mut network);
    network.queue_message(0, 1, "new");
    network.run_rounds(5.0);
    assert!(network.get_status(1).pending_poll_count > 0);
    network.run_rounds(25.0);
    network.simulation.restart_host(network.clients[1].host);
    network.run_rounds(4.0);
    assert_eq!(network.get_status(1).pending_poll_count, 0, "the retained cells are polled again");
    assert_eq!(network.list_texts(1), ["old", "new"]);
}

/// The recipient is offline from before the restart of 0.2.0 until after the reset.
#[test]
fn message_in_a_reused_row_is_read_although_a_later_restart_resets_the_mailboxes() {
    let mut network = run_v2_rollback();
    {
        let servers = &mut *network.servers.lock();
        servers.deliver_junk(20, None);
        servers.start_lineage(0);
        restart_network(servers);
        servers.mailbox_first_row = servers.rows.len() as u64;
        servers.mailboxes.clear();
    }
    network.simulation.restart_host(network.clients[1].host);
    network.run_rounds(12.0);
    assert_eq!(network.list_texts(1), ["rolled back", "reused row"]);
}

/// Release 0.2.0 wrote no `threshold.bin`.
#[test]
fn released_client_without_its_epoch_file_reports_the_lowered_threshold() {
    let mut network = Network::new(1);
    network.run_rounds(2.0);
    let serial = create_parameters().serial + 1;
    let parameters = network.servers.lock().get_parameters();
    let mut lowered = create_epoch(1, Parameters { serial, threshold_serial: serial, min_threshold: 1, ..parameters });
    (lowered.threshold, lowered.input_lanes) = (1, 1);
    lowered.holders.truncate(9);
    network.servers.lock().epochs.push(lowered);
    let wait_for_threshold = |network: &mut Network| {
        (0..600).any(|_| {
            network.run_rounds(0.01);
            network.get_status(0).network.is_some_and(|status| status.privacy_threshold == Some(1))
        })
    };
    assert!(wait_for_threshold(&mut network), "the setup failed");
    let [has_threshold_with_file, has_threshold_without_file] = [&[EPOCH_FILE][..], &[EPOCH_FILE, "threshold.bin"]]
        .map(|names| {
            let host = network.clients[0].host;
            network.simulation.crash_host(host);
            names.iter().for_each(|name| network.simulation.get_disk(host).remove_file(name).unwrap());
            network.simulation.restart_host(host);
            wait_for_threshold(&mut network)
        });
    assert!(has_threshold_with_file, "the control failed");
    assert!(!has_threshold_without_file);
    assert!(network.get_status(0).network.unwrap().problem.unwrap().contains("below the required"));
}
