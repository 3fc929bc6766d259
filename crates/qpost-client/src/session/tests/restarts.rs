//! Restarts of the network that lose rows.

use qpost_field::Fp;
use qpost_protocol::parameters::CELL_TEXT_BYTES;
use qpost_protocol::restart::RestartRecord;

use super::mailboxes::create_editor;
use super::*;
use crate::MailboxHealth;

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
        let row_count = servers.rows.len() as u64;
        let restart = RestartRecord {
            generation: 9,
            first_voided_row: 4,
            end_voided_row: row_count,
            row_count,
            ..Default::default()
        };
        servers.restarts.push(restart);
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

#[test]
fn saved_messages_of_every_mailbox_are_resent_after_their_row_is_voided() {
    let mut network = Network::new(1);
    network.start_client(create_editor);
    network.run_rounds(6.0);
    network.add_faults(&Vec::from_iter((6..9).map(|round| (round, Fault::DropFetches))));
    let texts = Vec::from_iter((0..4).map(|index| format!("{index:CELL_TEXT_BYTES$}")));
    texts.iter().for_each(|text| network.queue_message(1, 0, text));
    network.run_rounds(3.4);
    assert_eq!(network.list_states(1), [MessageState::Saved; 4]);
    {
        let servers = &mut *network.servers.lock();
        let row_count = servers.rows.len() as u64;
        servers.rows[4..].iter_mut().flatten().for_each(|body| body.fill(Fp::ZERO));
        servers.mailbox_first_row = row_count;
        servers.mailboxes.clear();
        let (first_voided_row, end_voided_row) = (4, row_count);
        servers.restarts.push(RestartRecord {
            generation: 9,
            first_kept_row: 0,
            first_voided_row,
            end_voided_row,
            row_count,
        });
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
