//! Reading despite overflows, lying servers and bad gateways, and its independence of the wire traffic.

use super::servers::Observation;
use super::*;
use crate::{MailboxHealth, ReadingProgress};

/// These rows overflow a mailbox.
pub(super) const JUNK_ROWS: usize = 50;

/// Returns what the servers observe of client 0 in a run with faults and a crash. Every run has the
/// same rows, and `junk_recipient` gets the first ones.
fn observe_client(junk_recipient: Option<ClientId>, prepare: impl Fn(&Network)) -> Vec<Observation> {
    let mut network = Network::new(3);
    network.add_faults(&[(2, Fault::LoseSubmissions), (4, Fault::DropPollReplies), (5, Fault::CorruptReplies)]);
    network.add_faults(&[(7, Fault::Refuse(Refusal::Unavailable)), (12, Fault::CorruptReplies)]);
    network.add_faults(&[(24, Fault::LyingServer), (25, Fault::LyingServer), (27, Fault::DropPollReplies)]);
    // Only every second fetch has polls.
    network.add_faults(&[(3, Fault::DropPollReplies), (13, Fault::CorruptReplies), (28, Fault::DropPollReplies)]);
    network.add_faults(&[(17, Fault::DropSecondParts), (18, Fault::DropSecondParts)]);
    network.servers.lock().deliver_junk(JUNK_ROWS, junk_recipient);
    prepare(&network);
    network.run_rounds(9.8);
    network.simulation.restart_host(network.clients[0].host);
    network.start_epoch();
    network.run_rounds(30.0);
    let mut observations = network.servers.lock().observations[&ClientId(0)].clone();
    observations.sort();
    observations
}

#[test]
fn traffic_is_the_same_when_idle_sending_reading_and_overflowing_also_when_polls_fail() {
    let idle = observe_client(None, |_| {});
    let count_matches = |pattern| idle.iter().filter(|entry| entry.description.contains(pattern)).count();
    assert_eq!((count_matches("submit"), count_matches("fetch")), (400, 40));
    let text = qpost_fixtures::create_random_text("x", MAX_TEXT_BYTES);
    let send_backlog = |network: &Network| (1..3).for_each(|from| network.queue_message(from, 0, &text));
    assert_eq!(idle, observe_client(None, |network| network.queue_message(0, 1, &text)));
    assert_eq!(idle, observe_client(None, send_backlog));
    assert_eq!(idle, observe_client(Some(ClientId(0)), |_| {}));
    assert_eq!(idle, observe_client(Some(ClientId(0)), send_backlog));
}

#[test]
fn mail_among_a_flood_of_junk_is_read_through_pages_across_a_restart() {
    let mut network = Network::new(2);
    network.simulation.crash_host(network.clients[1].host);
    let texts = ["a", "b", "c"];
    texts.iter().for_each(|text| network.queue_message(0, 1, text));
    network.run_rounds(5.0);
    network.servers.lock().deliver_junk(JUNK_ROWS, Some(ClientId(1)));
    network.simulation.restart_host(network.clients[1].host);
    network.run_rounds(4.0);
    assert_eq!(network.get_status(1).mailbox, MailboxHealth::Overflow);
    network.simulation.restart_host(network.clients[1].host);
    network.queue_message(0, 1, "d");
    network.run_rounds(30.0);
    assert_eq!(network.list_texts(1), ["a", "b", "c", "d"]);
    assert_eq!(network.get_status(1).mailbox, MailboxHealth::Ok);
}

/// Client 0 names a position that holds the cell of client 2, as it could with a copied body or a false entry.
#[test]
fn cell_under_another_sender_is_junk_and_does_not_suppress_the_original() {
    for (senders, expected_count) in [(&[2][..], 1), (&[0], 0), (&[0, 2], 1)] {
        let mut network = Network::new(3);
        network.simulation.crash_host(network.clients[1].host);
        network.queue_message(2, 1, "a");
        network.run_rounds(3.0);
        network.simulation.crash_host(network.clients[2].host);
        network.servers.lock().mailboxes.entry(ClientId(1)).and_modify(|terms| {
            *terms = vec![terms[0]; senders.len()];
            terms.iter_mut().zip(senders).for_each(|(term, &sender)| term.id.client = ClientId(sender));
        });
        network.simulation.restart_host(network.clients[1].host);
        network.run_rounds(12.0);
        assert_eq!(network.list_texts(1).len(), expected_count, "senders is {senders:?}");
    }
}

#[test]
fn first_pass_after_an_absence_reads_the_cell_whose_reply_was_lost() {
    let mut network = Network::new(2);
    network.servers.lock().deliver_junk(1, None);
    network.add_faults(&[(1, Fault::DropPollReplies), (2, Fault::DropPollReplies)]);
    network.queue_message(0, 1, "a");
    network.run_rounds(2.5);
    network.simulation.crash_host(network.clients[1].host);
    network.run_rounds(5.5);
    network.simulation.restart_host(network.clients[1].host);
    network.run_rounds(0.5);
    assert!(network.list_texts(1).is_empty());
    network.run_rounds(2.0);
    assert_eq!(network.list_texts(1), ["a"]);
}

#[test]
fn reading_resumes_within_three_rounds_although_a_server_lies_in_every_round() {
    let mut network = Network::new(2);
    network.add_faults(&Vec::from_iter((0..30).map(|round| (round, Fault::LyingServer))));
    network.queue_message(0, 1, "first");
    network.run_rounds(5.0);
    assert_eq!(network.list_texts(1), ["first"]);
    network.run_rounds(15.0);
    network.queue_message(0, 1, "second");
    network.run_rounds(3.3);
    assert_eq!(network.list_texts(1), ["first", "second"]);
}

#[test]
fn wrong_mailbox_share_in_every_round_costs_one_request_per_round_and_no_further_round() {
    let [honest, lying] = [0, 12].map(|faulty_round_count| {
        let mut network = Network::new(2);
        network.add_faults(&Vec::from_iter((0..faulty_round_count).map(|round| (round, Fault::LyingServer))));
        let count_texts = |index| {
            network.queue_message(0, 1, &format!("text {index}"));
            network.run_rounds(1.0);
            assert_ne!(network.get_status(1).mailbox, MailboxHealth::Corrupt);
            network.list_texts(1).len()
        };
        let text_counts = Vec::from_iter((0..12).map(count_texts));
        (text_counts, network.servers.lock().frames[&ClientId(1)].len())
    });
    assert!(honest.0 == lying.0 && honest.0[11] >= 8, "{honest:?} and {lying:?}");
    assert_eq!(lying.1 - honest.1, 11);
}

#[test]
fn gateways_that_alter_replies_only_delay_mail() {
    let mut network = Network::new(2);
    network.add_faults(&Vec::from_iter((0..6).map(|round| (round, Fault::CorruptReplies))));
    network.queue_message(0, 1, "text");
    network.run_rounds(6.0);
    assert_eq!((network.get_status(1).mailbox, network.list_texts(1).len()), (MailboxHealth::Corrupt, 0));
    network.run_rounds(5.0);
    assert_eq!((network.get_status(1).mailbox, network.list_texts(1).len()), (MailboxHealth::Ok, 1));
}

/// Both gateways of a fetch alter the cell in the same way, which must not mark it as junk.
#[test]
fn two_fetches_after_a_lost_one_have_two_gateways_whatever_the_mail() {
    let [idle, reading] = [&[][..], &["text"]].map(|texts| {
        let mut network = Network::new(2);
        network.add_faults(&[(1, Fault::DropFetches), (2, Fault::CorruptReplies), (3, Fault::CorruptReplies)]);
        texts.iter().for_each(|text| network.queue_message(0, 1, text));
        network.run_rounds(7.0);
        assert_eq!(network.list_texts(1), texts);
        let mut observations = network.servers.lock().observations[&ClientId(1)].clone();
        observations.sort();
        observations
    });
    let count_fetches =
        |round| idle.iter().filter(|entry| entry.description.starts_with(&format!("fetch 0 {round} "))).count();
    assert_eq!([0, 1, 2, 3, 4, 5].map(count_fetches), [1, 1, 2, 2, 1, 1]);
    assert_eq!(idle, reading);
}

#[test]
fn idle_client_fills_no_mailbox_and_its_own_keys_recognize_none_of_its_dummies() {
    let mut network = Network::new(1);
    network.run_rounds(10.0);
    network.queue_message(0, 0, "control");
    network.run_rounds(1.5);
    let (secret, contact) = network
        .call_client(0, async |client| {
            let contact = client.open_directory()?.find_by_id(ClientId(0))?;
            Ok((crate::creation::derive_message_secret(&client.identity), contact.unwrap()))
        })
        .unwrap();
    let (servers, entry_key) = (network.servers.lock(), secret.derive_incoming_entry_key(&contact, contact.id));
    let is_recognized = |body: &&Vec<_>| {
        secret.decrypt_body(body).is_some() || (0..12).any(|round| body[0] == entry_key.compute_tag(round))
    };
    assert_eq!(
        (servers.rows.iter().flatten().filter(is_recognized).count(), servers.kept_cells.len()),
        (2, 1),
        "only the body and the entry of the control"
    );
}

#[test]
fn entry_committee_that_claims_that_all_rows_have_expired_hides_no_mail() {
    let mut network = Network::new(2);
    network.servers.lock().claimed_first_row = u64::MAX;
    network.queue_message(0, 1, "text");
    network.run_rounds(4.0);
    assert_eq!((network.list_texts(1), network.get_status(1).expired_cell_count), (vec!["text".to_owned()], 0));
}

#[test]
fn successor_waits_through_an_outage_of_several_retention_periods() {
    let mut network = Network::with_parameters(2, Parameters { retention_rounds: 8, ..create_parameters() });
    network.add_faults(&[(0, Fault::LoseSubmissions)]);
    network.queue_message(0, 1, "first");
    network.run_rounds(1.0);
    // The sender submits the successor before it learns of the loss.
    network.simulation.crash_host(network.server_host);
    network.run_rounds(0.3);
    network.simulation.restart_host(network.server_host);
    network.queue_message(0, 1, "second");
    network.run_rounds(0.7);
    network.simulation.crash_host(network.clients[0].host);
    network.run_rounds(6.0);
    assert_eq!((network.servers.lock().list_cell_rounds(0, 1), network.list_texts(1).len()), (vec![1], 0));
    assert_eq!(network.get_status(1).pending_poll_count, 0);
    network.simulation.crash_host(network.server_host);
    network.run_rounds(50.0);
    network.simulation.restart_host(network.server_host);
    network.run_rounds(4.0);
    network.simulation.restart_host(network.clients[0].host);
    network.run_rounds(10.0);
    assert_eq!(network.list_texts(1), ["first", "second"]);
}

#[test]
fn reply_with_only_a_partition_leaves_the_mailbox_unchecked() {
    let mut network = Network::new(2);
    network.add_faults(&Vec::from_iter((7..20).map(|round| (round, Fault::OnlyPartitions))));
    network.run_rounds(4.0);
    network.simulation.crash_host(network.clients[1].host);
    network.queue_message(0, 1, "waiting text");
    network.run_rounds(4.0);
    network.simulation.restart_host(network.clients[1].host);
    network.run_rounds(6.0);
    assert_eq!((network.get_status(1).reading, network.list_texts(1).len()), (ReadingProgress::Unchecked, 0));
    network.run_rounds(12.0);
    assert_eq!((network.get_status(1).reading, network.list_texts(1).len()), (ReadingProgress::Complete, 1));
}

#[test]
fn reading_is_complete_only_with_a_recent_mailbox_reply_and_no_waiting_cell() {
    let mut network = Network::new(2);
    network.add_faults(&Vec::from_iter((20..30).map(|round| (round, Fault::CorruptReplies))));
    network.run_rounds(4.0);
    assert_eq!(network.get_status(1).reading, ReadingProgress::Complete);
    network.simulation.crash_host(network.clients[1].host);
    network.queue_message(0, 1, "waiting text");
    network.run_rounds(4.0);
    network.simulation.restart_host(network.clients[1].host);
    let mut states = Vec::new();
    for _ in 0..80 {
        network.run_rounds(0.1);
        states.push((network.get_status(1).reading, network.list_texts(1).len()));
    }
    states.dedup();
    let expected_states =
        [(ReadingProgress::Unchecked, 0), (ReadingProgress::Fetching, 0), (ReadingProgress::Complete, 1)];
    assert_eq!(states, expected_states);
    network.run_rounds(12.0);
    assert_eq!(network.get_status(1).reading, ReadingProgress::Unchecked, "the latest authentic reply is outdated");
}

#[test]
fn sender_of_one_text_per_round_is_a_flooder_unless_it_is_accepted() {
    for is_accepted in [false, true] {
        let (mut network, mut is_named) = (Network::new(2), false);
        if is_accepted {
            network.accept_contact(1, 0);
        }
        for index in 0..30 {
            network.queue_message(0, 1, &format!("update {index}"));
            network.run_rounds(1.0);
            is_named |= !network.get_status(1).flooders.is_empty();
        }
        assert_eq!(is_named, !is_accepted);
    }
}
