//! The ratchet, fed in the order in which the poller fetches a backlog.

use std::collections::BTreeMap;

use qpost_protocol::position::Position;

use super::*;
use crate::MailboxHealth;
use crate::polling::Backlog;
use crate::polling::tests::Model;

const RETENTION_ROUNDS: u64 = 100_000;

/// Returns a cell whose text is `index`. The sender cannot resend it.
fn send_once(sender: &Party, recipient: &Party, index: usize) -> Cell {
    let cell = sender.send_message(recipient, &index.to_string(), index as u64);
    super::outbox::abandon_messages(sender, recipient);
    cell
}

/// Records `cells` with their rows, and reads what the watermark of `backlog` allows.
fn receive_cells(recipient: &Party, sender: &Party, cells: Vec<(u64, Cell)>, backlog: &Backlog, round: Round) {
    recipient.update(|records| {
        for (row, (_, frame)) in cells {
            records.record_frame(
                &recipient.secret,
                &sender.contact,
                decode(&frame).unwrap(),
                Arrival { round, row },
            )?;
        }
        let watermark = backlog.extend_watermark(records.compute_watermark(round, RETENTION_ROUNDS)?, |_| true);
        records.decrypt_cells(&recipient.secret, watermark)?;
        records.read_messages(&recipient.secret, watermark, |_| Ok(false))
    });
}

fn list_expected_texts(count: usize) -> Vec<String> {
    (0..count).map(|index| index.to_string()).collect()
}

#[test]
fn newer_cells_wait_for_a_search() {
    let (mut sender, recipient, mut model) = (Party::create(0), Party::create(1), Model::start_online(1, 1, 1));
    sender.receive_cell(&recipient, &recipient.send_message(&sender, "starts forward secrecy", 0), None);
    model.network.sender_count = 400;
    model.publish_rounds(600, 600, 0);
    model.run_round(0);
    model.publish_rounds(20, 20, 0);
    model.reset_mailboxes();
    model.publish_rounds(20, 20, 0);

    let mut unfetched = BTreeMap::new();
    for (index, &position) in model.unread.iter().enumerate() {
        if index % 100 == 0 {
            sender = Party::open(sender.disk.copy_contents(), 1000 + index as u64);
        }
        unfetched.insert(position, send_once(&sender, &recipient, index));
    }
    let mut fetch_count_during_search = 0;
    while !unfetched.is_empty() {
        model.run_round(0);
        let fetched = unfetched.extract_if(.., |position, _| !model.unread.contains(position));
        let cells = Vec::from_iter(fetched.map(|(position, cell)| (position.row, cell)));
        if model.backlog.get_health() == MailboxHealth::Overflow {
            fetch_count_during_search += cells.len();
        }
        receive_cells(&recipient, &sender, cells, &model.backlog, model.inputs.round);
    }
    assert!(fetch_count_during_search > 0);
    assert_eq!(recipient.list_texts(), list_expected_texts(640));
}

#[test]
fn newer_cell_waits_for_deferred_cells() {
    let (sender, recipient, backlog) = (Party::create(0), Party::create(1), Backlog::default());
    sender.receive_cell(&recipient, &recipient.send_message(&sender, "starts forward secrecy", 0), None);
    let mut cells = Vec::from_iter((0..100).map(|index| (index as u64, send_once(&sender, &recipient, index))));
    let deferred = DeferredCell { position: Position { row: 0, column: 0 }, round: 100, body: Vec::new().into() };
    recipient.update(|records| records.insert(DEFERRED_CELLS, (0, 0, 0), &deferred));
    receive_cells(&recipient, &sender, cells.split_off(99), &backlog, 101);
    recipient.update(|records| records.remove(DEFERRED_CELLS, (0, 0, 0)));
    receive_cells(&recipient, &sender, cells, &backlog, 102);
    assert_eq!(recipient.list_texts(), list_expected_texts(100));
}

#[test]
fn mailbox_whose_admission_a_restart_has_discarded_leaves_no_pending_row() {
    let (mut backlog, mailboxes) = (Backlog::default(), [0, 1].map(qpost_protocol::ClientId));
    let create_reading = |row_count| {
        let sums = vec![qpost_field::Fp::ZERO; qpost_protocol::mailbox::MAILBOX_ELEMENTS];
        Some(crate::polling::MailboxReading { sums, rows: 0..row_count, ..Default::default() })
    };
    mailboxes.into_iter().for_each(|mailbox| _ = backlog.apply_reading(mailbox, create_reading(20)));
    backlog.truncate_rows(10);
    backlog.apply_reading(mailboxes[0], create_reading(15));
    assert!(backlog.find_lowest_pending_row(|_| true) == Some(10) && backlog.has_unread_mailbox());
    backlog.remove_unread_mailbox(mailboxes[1]);
    assert_eq!(backlog.find_lowest_pending_row(|_| true), None);
}
