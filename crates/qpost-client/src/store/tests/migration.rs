//! The conversion of a polling state that release 0.1.0 wrote.

use qpost_protocol::position::Position;

use super::*;
use crate::MailboxHealth;

/// The exported tables 0 and 1 of a client with 16 columns. Its first 40 rows overflowed the mailbox, and
/// 35 later cells are unread. It has planned, unanswered and repeated polls.
const V1_RECORDS: &[u8] = include_bytes!("polling-0.1.0.bin");

#[test]
fn released_positions_and_rows_keep_their_linear_indices() {
    let (sender, recipient) = (Party::create(0), Party::create(1));
    let (_, frame) = sender.send_message(&recipient, "text", 0);
    recipient.update(|records| {
        records.import_records(decode(V1_RECORDS).unwrap())?;
        records.record_frame(
            &recipient.secret,
            &sender.contact,
            decode(&frame).unwrap(),
            Arrival { round: 5, row: 44 },
        )?;
        let deferred = DeferredCell { position: Position { row: 44, column: 15 }, round: 5, body: Vec::new().into() };
        records.insert(DEFERRED_CELLS, deferred.get_key(), &deferred)?;
        let wire_state = encode(&records.load_pending_submissions(0)?);
        let waiting_count = records.load_backlog_for_status()?.count_waiting_cells(u64::MAX);

        let backlog = records.migrate_rows(ClientId(1), 16)?.unwrap();
        let indices =
            Vec::from_iter((0..1000).filter(|&index| backlog.is_pending(Position::from_linear_index(index).into())));
        assert_eq!(indices, Vec::from_iter((672..704).chain([717, 722, 743])));
        assert_eq!(backlog.count_waiting_cells(u64::MAX), waiting_count);
        assert_eq!(
            (backlog.get_health(), backlog.find_lowest_pending_row(|_| true)),
            (MailboxHealth::Overflow, Some(0))
        );
        assert_eq!(records.list_values(WAITING_CELLS, ALL_KEYS, 2)?[0].arrival.row, 59);
        assert_eq!(records.list_values(DEFERRED_CELLS, ALL_KEYS, 1)?[0].get_key(), (59, 11, 0));
        assert!(
            records.load_pending_submissions(0)?.is_admitted
                && encode(&records.load_pending_submissions(0)?) == wire_state
        );
        assert!(records.migrate_rows(ClientId(1), 16)?.is_none());
        Ok(())
    });
}
