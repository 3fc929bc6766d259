use qpost_field::Fp;
use qpost_protocol::ClientId;
use qpost_protocol::mailbox::compute_power_sums;
use qpost_protocol::parameters::MAILBOX_ELEMENTS;
use qpost_protocol::position::Position;

use super::model::*;
use crate::MailboxHealth;
use crate::polling::{Backlog, Extent, MailboxReading, Poll};

const POSITION: Position = Position { row: 3, column: 5 };

fn create_backlog() -> Backlog {
    let mut backlog = Backlog::default();
    let reading = MailboxReading { sums: compute_power_sums(&[POSITION.to_element()]), rows: 0..100 };
    backlog.apply_reading(ClientId(0), Some(reading));
    backlog
}

#[test]
fn undecryptable_cell_is_removed_only_when_its_body_repeats() {
    let mut backlog = create_backlog();
    for (element, is_pending) in [(None, true), (None, true), (Some(2), true), (Some(3), true), (Some(3), false)] {
        backlog.record_failure(POSITION, element.map(Fp::new).as_ref().map(std::slice::from_ref), 0);
        assert_eq!(backlog.is_pending(POSITION), is_pending);
    }
}

#[test]
fn ignores_old_and_corrupt_replies_and_advances_past_an_overflow() {
    const CAPACITY: u64 = MAILBOX_ELEMENTS as u64 - 1;
    let mut backlog = Backlog::default();
    for (cell_count, version, health, waiting_count) in [
        (Some(2), 1, MailboxHealth::Ok, 2),
        (Some(0), 0, MailboxHealth::Ok, 2),
        (None, 2, MailboxHealth::Corrupt, 2),
        (Some(CAPACITY + 2), 50, MailboxHealth::Ok, CAPACITY + 2),
        (Some(2 * CAPACITY + 3), 100, MailboxHealth::Overflow, 2 * CAPACITY + 3),
        (Some(2 * CAPACITY + 4), 101, MailboxHealth::Overflow, 2 * CAPACITY + 4),
    ] {
        let sums = cell_count.map(|count| compute_power_sums(&Vec::from_iter((1..=count).map(Fp::from_u64))));
        backlog.apply_reading(ClientId(0), sums.map(|sums| MailboxReading { sums, rows: 0..version }));
        assert_eq!((backlog.get_health(), backlog.count_waiting_cells(u64::MAX)), (health, waiting_count));
    }
}

#[test]
fn expiry_is_predicted_and_every_expired_cell_is_counted() {
    let mut model = Model::start_online(1, ROWS_PER_ROUND, 1);
    let expected_round = model.inputs.round + RETENTION_ROUNDS;
    model.run_round(200);
    model.run_rounds(4);
    assert!(model.backlog.estimate_expiry_round(model.inputs.round - 1).unwrap().abs_diff(expected_round) <= 1);
    model.publish_rounds(2 * RETENTION_ROUNDS, 50, 0);
    model.drain_backlog(0);
    model.run_round(0);
    assert!(model.unread.len() > 170);
    assert_eq!(model.backlog.count_expired_cells(), model.unread.len() as u64);
    assert_eq!(model.backlog.estimate_expiry_round(model.inputs.round), None);
}

#[test]
fn overflowed_mailbox_yields_its_cells_with_one_reading_of_each_page_despite_false_tags() {
    let mut model = Model::start_online(1, 1, 2);
    let rows = model.publish_rounds(1870, 1200, 0);
    for position in model.draw_cells(20, rows) {
        model.tagged.insert(position, model.inputs.mailbox);
    }
    let round_count = model.drain_backlog(0);
    assert!(model.unread.is_empty() && round_count < 270, "round_count is {round_count}");
}

#[test]
fn new_mail_is_read_within_one_pass_during_a_search() {
    let mut model = Model::start_online(1, ROWS_PER_ROUND, 3);
    let rows = model.publish_rounds(100, 0, 3000);
    model.run_round(0);
    model.run_round(1);
    model.run_rounds(2);
    assert!(model.unread.is_empty());
    assert_eq!(model.backlog.find_lowest_pending_row(), Some(rows.start));
}

#[test]
fn mail_among_junk_is_found_although_pages_are_altered() {
    let mut model = Model::start_online(1, 1, 4);
    model.publish_rounds(1500, 300, 10_000);
    model.alteration_probability = 0.4;
    model.drain_backlog(0);
    assert!(model.unread.is_empty());
    assert_eq!(model.backlog.count_expired_cells(), 0);
}

#[test]
fn junk_that_was_tried_once_does_not_delay_new_mail() {
    let mut model = Model::start_online(1, 1, 5);
    model.publish_rounds(10, 0, 120);
    model.run_rounds(20);
    model.run_round(1);
    model.run_rounds(2);
    assert!(model.unread.is_empty() && model.backlog.count_waiting_cells(u64::MAX) > 100);
}

#[test]
fn expired_cells_of_an_overflow_are_counted_and_do_not_hide_the_others() {
    let mut model = Model::start_online(1, 1, 6);
    model.publish_rounds(1000, 900, 0);
    model.publish_rounds(RETENTION_ROUNDS, 0, 0);
    model.publish_rounds(1000, 700, 0);
    model.drain_backlog(0);
    assert_eq!((model.unread.len(), model.backlog.count_expired_cells()), (900, 900));
    assert_eq!(model.backlog.get_health(), MailboxHealth::Ok);
}

#[test]
fn cells_from_before_a_reset_of_the_mailboxes_are_found() {
    for mailbox_count in [1, 3] {
        let mut model = Model::start_online(mailbox_count, 1, 7);
        model.publish_rounds(600, 40, 0);
        model.reset_mailboxes();
        model.publish_rounds(100, 3, 0);
        model.drain_backlog(0);
        assert!(model.unread.is_empty());
    }
}

#[test]
fn altered_cell_of_a_small_backlog_precedes_later_cells_for_two_retries() {
    let (mut backlog, later) = (create_backlog(), Position { row: 4, ..POSITION });
    backlog.add_cells([later]);
    for (element, expected) in [(1, POSITION), (2, POSITION), (3, later)] {
        backlog.record_failure(POSITION, Some(&[Fp::new(element)]), 0);
        assert!(backlog.choose_polls(&create_forecast(100), &[])[5] == Some(Poll::Cell(expected)));
    }
}

#[test]
fn overflow_long_before_the_ordinary_window_is_read() {
    let mut model = Model::start_online(1, 10, 8);
    model.publish_rounds(20, 600, 0);
    model.publish_rounds(DAY_ROUNDS, 0, 0);
    model.drain_backlog(0);
    assert!(model.unread.is_empty());
    assert_eq!(model.backlog.get_health(), MailboxHealth::Ok);
}

#[test]
fn cell_waits_for_no_cell_of_a_later_commit() {
    let mut backlog = create_backlog();
    backlog.add_cells([99, 100, 150].map(|row| Position { row, ..POSITION }));
    assert_eq!([3..200, 3..50, 100..200].map(|rows| backlog.find_highest_row(rows)), [Some(99), Some(3), Some(150)]);
}

#[test]
fn dummy_reads_the_stamps_only_if_a_later_cell_may_be_in_the_commit_of_a_polled_one() {
    let scans = create_forecast(120);
    for (later_row, expected) in [(99, Some(Poll::Page { column: 0, rows: 0..120 })), (100, None)] {
        let mut backlog = create_backlog();
        backlog.add_cells([Position { row: later_row, ..POSITION }]);
        let mut polls = backlog.choose_polls(&scans, &[]);
        backlog.add_stamp_polls(&mut polls, &scans);
        assert!(polls == [expected, None, None, None, None, Some(Poll::Cell(POSITION))], "later_row is {later_row}");
    }
}

#[test]
fn only_a_mailbox_that_was_read_before_a_reset_reports_the_expiry_of_its_search() {
    for (mut backlog, expected_count) in [(Backlog::default(), 0), (create_backlog(), 1)] {
        backlog.remove_cell(POSITION, 0);
        backlog.apply_reading(ClientId(0), Some(MailboxReading { sums: compute_power_sums(&[]), rows: 200..300 }));
        for first_row in [150, 250] {
            backlog.record_extent(Extent { first_row, row_count: 300, retention_rounds: 10 });
            assert_eq!(backlog.count_expired_cells(), expected_count);
        }
    }
}

#[test]
fn reset_within_a_converted_row_is_searched_up_to_its_last_cell() {
    // Row 5 of 16 columns starts at cell 80, which is column 8 of row 6.
    for (column_count, expected_columns) in [(16, 0..8), (12, 0..0)] {
        let (mut backlog, reading) = (Backlog::default(), MailboxReading { sums: compute_power_sums(&[]), rows: 6..9 });
        backlog.search_reset_row(ClientId(0), &reading, column_count);
        backlog.apply_reading(ClientId(0), Some(reading));
        let is_searched = |&column: &usize| backlog.gaps.iter().any(|gap| gap.iter_open_rows(column, 6..7).count() > 0);
        assert!((0..12).filter(is_searched).eq(expected_columns));
    }
}

#[test]
#[should_panic(expected = "the count omits the unsearched cells")]
fn cells_of_an_overflow_are_counted_as_soon_as_their_rows_expire() {
    let elements = Vec::from_iter((0..600).map(|index| Position::from_linear_index(index).to_element()));
    let mut backlog = Backlog::default();
    backlog.apply_reading(ClientId(0), Some(MailboxReading { sums: compute_power_sums(&elements), rows: 0..100 }));
    backlog.record_extent(Extent { first_row: 50, row_count: 100, retention_rounds: 10 });
    assert_eq!(backlog.count_expired_cells(), 600, "the count omits the unsearched cells");
}

#[test]
fn cells_of_an_overflow_are_counted_as_possibly_expired_as_soon_as_their_rows_expire() {
    let elements = Vec::from_iter((0..600).map(|index| Position::from_linear_index(index).to_element()));
    let mut backlog = Backlog::default();
    backlog.apply_reading(ClientId(0), Some(MailboxReading { sums: compute_power_sums(&elements), rows: 0..100 }));
    for (first_row, expected_counts) in [(0, (0, 0)), (50, (1, 599)), (100, (600, 0))] {
        backlog.record_extent(Extent { first_row, row_count: 100, retention_rounds: 10 });
        assert_eq!((backlog.count_expired_cells(), backlog.count_possibly_expired_cells()), expected_counts);
    }
}

/// The reply does not say that the client is new if the reset has no record, or an earlier restart may have discarded its join.
#[test]
#[should_panic(expected = "the new client still searches")]
fn client_that_joins_after_a_reset_of_the_mailboxes_ends_its_search_within_a_day() {
    let mut model = Model::new(1, ROWS_PER_ROUND, 1);
    model.reset_mailboxes();
    model.publish_rounds(100, 0, 0);
    model.run_rounds(DAY_ROUNDS);
    assert_eq!(model.backlog.get_health(), MailboxHealth::Ok, "the new client still searches");
}

/// Its readings do not tell it from a client that joins after the reset.
#[test]
fn client_without_a_reply_before_a_reset_of_the_mailboxes_finds_its_earlier_mail() {
    let mut model = Model::new(1, 1, 1);
    model.publish_rounds(10, 3, 0);
    model.reset_mailboxes();
    model.publish_rounds(100, 0, 0);
    model.run_rounds(DAY_ROUNDS);
    assert!(model.unread.is_empty(), "the cells from before the reset are not read");
}

#[test]
fn only_unread_cells_count_as_expired_after_the_readings_are_forgotten() {
    // The mailbox overflows with the higher count, unless it is read in two parts.
    for (cell_count, expected_count) in [(10, 1), (600, 0)] {
        let positions =
            Vec::from_iter((0..cell_count).map(|row| Position { row: row.max(1), column: usize::from(row == 0) }));
        let create_reading = |row_count: u64| {
            let elements = Vec::from_iter(positions[..row_count as usize].iter().map(|position| position.to_element()));
            Some(MailboxReading { sums: compute_power_sums(&elements), rows: 0..row_count })
        };
        let mut backlog = Backlog::default();
        backlog.extent.first_row = 1;
        backlog.apply_reading(ClientId(0), create_reading(cell_count / 2));
        backlog.apply_reading(ClientId(0), create_reading(cell_count));
        positions[expected_count as usize..].iter().for_each(|&position| backlog.remove_cell(position, 0));
        backlog.forget_readings();
        backlog.apply_reading(ClientId(0), create_reading(cell_count));
        assert!(backlog.count_waiting_cells(u64::MAX) > 0);
        for first_row in [cell_count / 2, cell_count] {
            backlog.record_extent(Extent { first_row, row_count: cell_count, retention_rounds: 1 });
            assert_eq!(backlog.count_expired_cells(), expected_count, "cell_count is {cell_count}");
        }
    }
}

/// Returns how many of `cell_count` cells of the last 3 days expire before a rescan polls them.
fn count_cells_missed_by_rescan(cell_count: usize) -> usize {
    let (mut model, mut rescan_backlog) = (Model::start_online(1, ROWS_PER_ROUND, 1), Backlog::default());
    model.publish_rounds(3 * DAY_ROUNDS, cell_count, 0);
    model.run_round(0);
    let elements = Vec::from_iter(model.tagged.keys().map(|position| position.to_element()));
    let reading = MailboxReading { sums: compute_power_sums(&elements), rows: 0..model.row_count };
    let unread_cells = std::mem::take(&mut model.unread);
    rescan_backlog.start_rescan(&model.backlog, model.inputs.mailbox, &reading);
    model.forget_scans();
    (model.backlog.cells, model.backlog.gaps, model.unread) = (rescan_backlog.cells, rescan_backlog.gaps, unread_cells);
    model.drain_backlog(0);
    model.unread.len()
}

#[test]
#[should_panic(expected = "cells expire during the rescan")]
fn rescan_polls_500_cells_before_they_expire_in_the_reference_network() {
    let missed_counts = [100, 500, 600].map(count_cells_missed_by_rescan);
    assert_eq!(missed_counts[0], 0, "the control failed");
    assert_eq!(missed_counts, [0; 3], "cells expire during the rescan");
}
