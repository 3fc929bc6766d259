//! A client with several mailboxes.

use qpost_protocol::admission::{ClientAdmission, Grant};
use qpost_protocol::ownership::derive_mailbox_keys;
use qpost_protocol::parameters::CELL_TEXT_BYTES;
use qpost_rounds::Directory;
use qpost_runtime::Rng;
use rand::SeedableRng;

use super::*;
use crate::init_client;
use crate::testing::{create_invitation, get_network};

/// Creates client 1, whose further mailboxes are 2 to 4, and returns all four admissions.
pub(super) fn create_editor(environment: &Environment) -> Vec<ClientAdmission> {
    create_mailboxes(environment, 4)
}

pub(super) fn create_mailboxes(environment: &Environment, mailbox_count: u32) -> Vec<ClientAdmission> {
    let mut invitations = (1..=mailbox_count).map(|id| create_invitation(ClientId(id), "client1".to_owned()));
    let mut invitation = invitations.next().unwrap();
    invitation.extra_grants = invitations.map(|other| other.grant).collect();
    init_client(environment, &invitation).unwrap();
    Identity::unlock(environment, crate::Passphrase::refuse_request).unwrap().iter_admissions().cloned().collect()
}

#[test]
fn four_mailboxes_are_one_contact_that_sends_four_cells_per_round_in_order() {
    let mut network = Network::new(1);
    network.start_client(create_editor);
    network.run_rounds(3.0);
    let cards = network.call_client(0, async |client| client.search_contacts("client1", 9).await).unwrap();
    assert!(matches!(&cards[..], [card] if card.id == ClientId(1) && card.replacement_id.is_none()));

    let texts = Vec::from_iter((0..16).map(|index| qpost_fixtures::create_random_text(index, CELL_TEXT_BYTES)));
    for text in &texts {
        network.queue_message(0, 1, text);
        network.queue_message(1, 0, text);
    }
    network.run_rounds(4.0);
    assert_eq!(network.count_events(1, |event| matches!(event, Event::Saved { .. })), 16);
    network.simulation.restart_host(network.clients[1].host);
    network.run_rounds(18.0);
    assert!(network.list_texts(0) == texts && network.list_texts(1) == texts);
    for mailbox in 1..=4 {
        let is_saved_by_mailbox =
            |event: &Event| matches!(event, Event::Saved { submissions, .. } if submissions[0].client.0 == mailbox);
        assert_eq!(network.count_events(1, is_saved_by_mailbox), 4);
        assert!(!network.servers.lock().list_cell_rounds(0, mailbox).is_empty());
    }
}

/// Admits mailboxes 2 to 4 of client 1, as the organizer's order does.
pub(super) fn add_mailboxes(network: &Network) {
    add_mailboxes_with_ids(network, 2..=4);
}

pub(super) fn add_mailboxes_with_ids(network: &Network, ids: std::ops::RangeInclusive<u32>) {
    let (directory, key) = (&mut network.servers.lock().directory, crate::testing::get_organizer_key());
    let keys = key.sign_value(get_network(), derive_mailbox_keys(&directory[1]));
    for id in ids.map(ClientId) {
        let grant = Grant { id, invitation_key: get_network(), ..directory[1].grant.value.clone() };
        directory.push(ClientAdmission { grant: key.sign_value(get_network(), grant), keys: keys.clone() });
    }
}

#[test]
fn running_client_uses_added_mailboxes_without_missing_a_round_and_keeps_them_without_its_directory() {
    let mut network = Network::new(2);
    network.run_rounds(3.0);
    add_mailboxes(&network);
    network.run_rounds(4.0);
    let texts = Vec::from_iter((0..16).map(|index| qpost_fixtures::create_random_text(index, CELL_TEXT_BYTES)));
    texts.iter().for_each(|text| network.queue_message(1, 0, text));
    network.run_rounds(5.0);
    assert_eq!(network.count_events(1, |event| matches!(event, Event::Saved { .. })), 16);
    let is_missed = |event: &Event| matches!(event, Event::Traffic { cells_sent: 0, .. });
    assert_eq!(network.count_events(1, is_missed), 0);
    network.run_rounds(8.0);
    assert!(network.list_texts(0) == texts);
    let host = network.clients[1].host;
    network.simulation.get_environment(host).disk.remove_file(DIRECTORY_FILE).unwrap();
    network.simulation.restart_host(host);
    network.run_rounds(0.001);
    assert_eq!(network.get_status(1).cells_per_round, 4);
}

#[test]
fn copy_from_before_the_addition_reads_the_mail_that_added_mailboxes_got_in_its_absence() {
    let mut network = Network::new(2);
    let host = network.clients[1].host;
    let copy = network.simulation.get_disk(host).copy_files();
    add_mailboxes(&network);
    network.run_rounds(4.0);
    network.simulation.crash_host(host);
    let texts = Vec::from_iter((0..12).map(|index| qpost_fixtures::create_random_text(index, CELL_TEXT_BYTES)));
    texts.iter().for_each(|text| network.queue_message(0, 1, text));
    network.run_rounds(15.0);
    network.simulation.crash_host(network.clients[0].host);
    assert!((2..=4).any(|mailbox| !network.servers.lock().list_cell_rounds(0, mailbox).is_empty()));
    network.simulation.restart_host_with_disk(host, copy);
    network.run_rounds(16.0);
    assert!(network.list_texts(1) == texts);
}

#[test]
fn a_mailbox_is_no_contact_and_another_invitation_cannot_add_one() {
    let environment = Environment::from_disk(Arc::new(qpost_runtime::MemoryDisk::new()));
    let mut admissions = create_editor(&environment);
    let mut other_invitation = create_invitation(ClientId(5), "other".to_owned());
    other_invitation.grant.value.name = "client1".to_owned();
    other_invitation.grant =
        crate::testing::get_organizer_key().sign_value(get_network(), other_invitation.grant.value);
    admissions.push(other_invitation.admit_keys(derive_mailbox_keys(&admissions[0])));
    let open_directory = |admissions| {
        Directory::replace(&environment, admissions, Default::default()).unwrap();
        Directory::open(&environment, get_network()).unwrap()
    };
    assert!(open_directory(&admissions[1..]).find_by_name("client1").unwrap().is_none());
    let (directory, mut rng) = (open_directory(&admissions), Rng::seed_from_u64(1));
    let mailboxes = BTreeSet::from_iter((0..100).map(|_| directory.choose_mailbox(ClientId(1), &mut rng).unwrap().0));
    assert_eq!(mailboxes, (1..=4).collect());
}

#[test]
fn refused_mailbox_does_not_delay_the_message_after_a_lost_one() {
    for is_text_erased in [false, true] {
        let network = Network::new(1);
        network.servers.lock().refused.insert(ClientId(4));
        assert_successor_of_lost_message_is_read(network, is_text_erased);
    }
}

fn assert_successor_of_lost_message_is_read(mut network: Network, is_text_erased: bool) {
    network.start_client(create_editor);
    network.run_rounds(3.0);
    network.add_faults(&[(3, Fault::LoseSubmissions)]);
    network.queue_message(0, 1, "lost");
    network.run_rounds(1.0);
    network.call_client(0, async |client| client.delete_conversation(ClientId(1), u64::MAX).await).unwrap();
    // A block erases the sealed text, whose resend would fill the gap.
    for is_blocked in [true, false].into_iter().filter(|_| is_text_erased) {
        network.call_client(0, async move |client| client.set_blocked(ClientId(1), is_blocked).await).unwrap();
    }
    network.queue_message(0, 1, "next");
    network.run_rounds(8.0);
    let inbox = network.call_client(1, async |client| client.list_inbox(0).await).unwrap();
    let expected = if is_text_erased { vec![("next", 1)] } else { vec![("lost", 0), ("next", 0)] };
    assert_eq!(Vec::from_iter(inbox.iter().map(|message| (&*message.text, message.missing_count))), expected);
}

#[test]
fn mailbox_whose_submissions_are_refused_does_not_block_the_outbox() {
    for client in [2, 3, 4].map(ClientId) {
        let mut network = Network::new(1);
        network.servers.lock().expects_repeats = true;
        let submissions = (0..20).map(|round| qpost_protocol::SubmissionId { round, client });
        network.servers.lock().outcomes.extend(submissions.map(|id| (id, Outcome::Lost)));
        network.start_client(create_editor);
        network.run_rounds(3.0);
        let texts = Vec::from_iter((0..6).map(|index| qpost_fixtures::create_random_text(index, CELL_TEXT_BYTES)));
        texts.iter().for_each(|text| network.queue_message(1, 0, text));
        network.run_rounds(12.0);
        assert_eq!(network.count_events(1, |event| matches!(event, Event::Resend { .. })), 0, "{client:?} is refused");
        assert!(network.list_texts(0) == texts, "{client:?} is refused");
    }
}

#[test]
fn mailbox_whose_identifier_belongs_to_another_client_delays_no_message_after_a_lost_one() {
    for is_text_erased in [false, true] {
        let network = Network::new(1);
        let other_environment = Environment::from_disk(Arc::new(qpost_runtime::MemoryDisk::new()));
        network.servers.lock().directory.push(create_client(&other_environment, 4));
        network.servers.lock().refused.insert(ClientId(4));
        assert_successor_of_lost_message_is_read(network, is_text_erased);
    }
}

#[test]
fn message_to_a_mailbox_beyond_the_capacity_of_the_epoch_waits_without_a_panic() {
    let mut network = Network::with_parameters(5, Parameters { client_capacity: 4, ..create_parameters() });
    network.simulation.crash_host(network.clients[4].host);
    [4, 1].into_iter().for_each(|to| network.queue_message(0, to, "text"));
    network.run_rounds(6.0);
    assert_eq!(network.list_states(0), [MessageState::Resending, MessageState::Delivered]);
    assert_eq!(network.count_events(0, |event| matches!(event, Event::Traffic { cells_sent: 0, .. })), 0);
}
