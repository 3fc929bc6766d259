use std::collections::BTreeMap;

use qpost_field::{Elements, Fp};
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::mailbox::{CellTerm, MAILBOX_ELEMENTS, MAX_DECODED_CELLS, PartitionId, add_cells};
use qpost_protocol::parameters::COLUMN_COUNT;
use qpost_protocol::position::Position;
use qpost_protocol::row_writers::RowWriters;
use qpost_protocol::table::TableExtent;
use qpost_protocol::{ClientId, SubmissionId, legacy};

use super::model::*;
use crate::MailboxHealth;
use crate::polling::{Backlog, CellKey, Extent, MailboxReading, Poll, V2Backlog};

const CELL: CellKey = create_cell(3);

const fn create_cell(row: u64) -> CellKey {
    CellKey { position: Position { row, column: 5 }, sender: Some(ClientId(5)) }
}

/// Returns a reading of `positions`. Each row is a commit with one line, and each column has its own sender.
fn create_reading(
    positions: impl Iterator<Item = Position> + Clone,
    rows: std::ops::Range<u64>,
) -> Option<MailboxReading> {
    let create_term = |position @ Position { row, column }| CellTerm {
        id: SubmissionId { round: row, client: ClientId(column as u32) },
        value: position.to_element(),
    };
    let mut sums = vec![Fp::ZERO; MAILBOX_ELEMENTS];
    add_cells(&mut sums, positions.map(create_term));
    let table =
        TableExtent { line_count: rows.end, first_mailbox_line: rows.start, sender_count: 12, ..Default::default() };
    Some(MailboxReading { sums, round: rows.end, rows, table })
}

/// Returns an online client of each protocol. [`Model::upgrade_network`] makes both use the current one.
fn start_models(mailbox_count: usize, rows_per_round: u64, seed: u64) -> [Model; 2] {
    [Model::start_before_upgrade, Model::start_online]
        .map(|start_model| start_model(mailbox_count, rows_per_round, seed))
}

/// Applies `reading`, and the expiry of the rows and lines before `first_row`.
fn expire_rows(backlog: &mut Backlog, reading: &Option<MailboxReading>, first_row: u64) {
    let mut reading = reading.clone().unwrap();
    reading.table.first_line = first_row.min(reading.table.line_count);
    let extent = Extent { first_row, row_count: reading.rows.end, retention_rounds: 10 };
    backlog.apply_reading(ClientId(0), Some(reading));
    backlog.record_extent(extent);
}

fn create_backlog() -> Backlog {
    let mut backlog = Backlog::default();
    backlog.apply_reading(ClientId(0), create_reading([CELL.position].into_iter(), 0..100));
    backlog
}

#[test]
fn undecryptable_cell_is_removed_only_when_its_body_repeats() {
    let mut backlog = create_backlog();
    for (element, is_pending) in [(None, true), (None, true), (Some(2), true), (Some(3), true), (Some(3), false)] {
        backlog.record_failure(CELL, element.map(Fp::new).as_ref().map(std::slice::from_ref), 0);
        assert_eq!(backlog.is_pending(CELL), is_pending);
    }
}

#[test]
fn ignores_old_and_corrupt_replies_and_advances_past_an_overflow() {
    const CAPACITY: u64 = MAX_DECODED_CELLS as u64;
    let mut backlog = Backlog::default();
    for (cell_count, version, health, waiting_count) in [
        (Some(2), 1, MailboxHealth::Ok, 2),
        (Some(0), 0, MailboxHealth::Ok, 2),
        (None, 2, MailboxHealth::Corrupt, 2),
        (Some(CAPACITY + 2), 50, MailboxHealth::Ok, CAPACITY + 2),
        (Some(2 * CAPACITY + 3), 100, MailboxHealth::Overflow, CAPACITY + 2 + 12),
        (Some(2 * CAPACITY + 4), 101, MailboxHealth::Overflow, CAPACITY + 3 + 12),
    ] {
        // Each reading's new cells start at the version of the previous one.
        let get_offset =
            |index| [(2, 10), (CAPACITY + 2, 86), (2 * CAPACITY + 3, 173)].into_iter().rfind(|pair| pair.0 <= index);
        let get_position = |index| Position::from_linear_index(index + get_offset(index).map_or(0, |pair| pair.1));
        backlog.apply_reading(
            ClientId(0),
            cell_count.and_then(|count| create_reading((0..count).map(get_position), 0..version)),
        );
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
    assert_eq!(model.backlog.count_expired_cells(), [model.unread.len() as u64; 2]);
    assert_eq!(model.backlog.estimate_expiry_round(model.inputs.round), None);
}

#[test]
fn overflowed_legacy_mailbox_yields_its_cells_with_one_reading_of_each_page_despite_false_tags() {
    let mut model = Model::start_before_upgrade(1, 1, 2);
    let rows = model.publish_rounds(1870, 1200, 0);
    for position in model.draw_cells(20, rows) {
        model.deliveries.tagged_cells.insert(position, model.inputs.mailbox);
    }
    model.upgrade_network();
    let round_count = model.drain_backlog(0);
    assert!(model.unread.is_empty() && round_count < 270, "round_count is {round_count}");
}

#[test]
fn new_mail_is_read_within_one_pass_during_a_search() {
    for (seed, has_canaries) in (0..8).map(|seed| (seed, true)).chain([(3, false)]) {
        let mut model = Model::start_online(1, ROWS_PER_ROUND, seed);
        model.network.has_canaries = has_canaries;
        (0..100).for_each(|index| model.deliver_cells(model.inputs.round + index, &Vec::from_iter(0..30), false));
        let rows = model.publish_rounds(100, 0, 0);
        model.run_round(0);
        model.run_round(1);
        model.run_rounds(2);
        // Only a canary delays the cell, and by one round. With seed 0 it is polled early enough for that.
        let expected = (u64::from(has_canaries && [0, 3].contains(&seed)), usize::from(has_canaries && seed == 3));
        assert_eq!((model.displaced_count, model.unread.len()), expected, "seed is {seed}");
        model.run_rounds(expected.1 as u64);
        assert!(model.unread.is_empty());
        assert_eq!(model.backlog.find_lowest_pending_row(|_| true), Some(rows.start));
    }
}

#[test]
fn short_search_of_everybody_precedes_a_backlog_that_fills_every_poll() {
    let mut model = Model::start_online(1, ROWS_PER_ROUND, 0);
    (0..30).for_each(|_| _ = model.run_round(100));
    model.run_round(600);
    model.run_rounds(4);
    assert!(model.backlog.has_gaps());
    model.run_rounds(60);
    assert!(!model.backlog.has_gaps() && model.unread.len() > 3000);
}

#[test]
fn mail_among_junk_is_found_although_pages_are_altered() {
    for mut model in start_models(1, 1, 4) {
        model.network.sender_count = 200;
        model.publish_rounds(1500, 300, 1000);
        model.upgrade_network();
        model.alteration_probability = 0.4;
        model.drain_backlog(0);
        assert!(model.unread.is_empty());
        assert_eq!(model.backlog.count_expired_cells(), [0; 2]);
    }
}

#[test]
fn difference_across_the_upgrade_needs_no_search_up_to_511_old_and_256_new_cells() {
    for (old_count, new_count, has_gaps) in
        [(511, 256, false), (0, 512, false), (512, 9, true), (9, 257, true), (600, 600, true)]
    {
        let mut model = Model::start_before_upgrade(1, 10, 9);
        model.network.sender_count = 100;
        model.publish_rounds(100, old_count, 0);
        model.upgrade_network();
        model.publish_rounds(100, new_count, 0);
        model.run_round(0);
        assert_eq!(model.backlog.has_gaps(), has_gaps, "{old_count} old and {new_count} new cells");
        model.drain_backlog(0);
        assert!(model.unread.is_empty() && model.backlog.count_expired_cells() == [0; 2]);
    }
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
    for (mut model, expected_counts) in start_models(1, 1, 6).into_iter().zip([[900, 900], [513, 9000]]) {
        model.network.sender_count = 3;
        model.publish_rounds(1000, 0, 0);
        for position in model.draw_cells(900, model.row_count - 1000..model.row_count) {
            let id = SubmissionId { round: model.inputs.round - 1 - model.unread.len() as u64, client: ClientId(0) };
            model.deliver_cell(Some(id).filter(|_| model.network.legacy_round_count == 0), position, true);
        }
        model.publish_rounds(RETENTION_ROUNDS, 0, 0);
        model.publish_rounds(8000, 700, 0);
        model.upgrade_network();
        model.drain_backlog(0);
        let [min_count, max_count] = model.backlog.count_expired_cells();
        assert_eq!((model.unread.len(), [min_count, max_count.min(9000)]), (900, expected_counts));
        assert_eq!(model.backlog.get_health(), MailboxHealth::Ok);
    }
}

#[test]
fn cells_from_before_a_reset_of_the_mailboxes_are_found() {
    for mut model in [1, 3].into_iter().flat_map(|mailbox_count| start_models(mailbox_count, 1, 7)) {
        model.network.sender_count = 200;
        model.publish_rounds(600, 40, 0);
        model.reset_mailboxes();
        model.publish_rounds(100, 3, 0);
        model.upgrade_network();
        model.drain_backlog(0);
        assert!(model.unread.is_empty());
    }
}

#[test]
fn altered_cell_of_a_small_backlog_precedes_later_cells_of_other_senders_for_two_retries() {
    let (mut backlog, later) = (create_backlog(), CellKey { sender: Some(ClientId(6)), ..create_cell(4) });
    backlog.add_cells([later]);
    for (element, expected) in [(1, CELL), (2, CELL), (3, later)] {
        backlog.record_failure(CELL, Some(&[Fp::new(element)]), 0);
        assert!(backlog.choose_polls(&create_forecast(100), &[])[5] == Some(Poll::Cell(expected)));
    }
}

#[test]
fn altered_cell_precedes_later_cells_of_its_sender_for_eight_retries() {
    let (mut backlog, later) = (create_backlog(), create_cell(4));
    backlog.add_cells([later]);
    for failure_count in 1..=9 {
        backlog.record_failure(CELL, Some(&[Fp::new(failure_count)]), 0);
        let expected = if failure_count <= 8 { CELL } else { later };
        let polls = backlog.choose_polls(&create_forecast(100), &[]);
        assert!(polls[5] == Some(Poll::Cell(expected)), "failure_count is {failure_count}");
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

/// Applies the total of `rows`, which are full of cells, and the partition `id`, which has those of `partition_rows`.
fn apply_replies(
    backlog: &mut Backlog,
    [rows, partition_rows]: [std::ops::Range<u64>; 2],
    id: PartitionId,
    is_early: bool,
) {
    let [total, partition] = [rows.clone(), partition_rows].map(|cell_rows| {
        create_reading((12 * cell_rows.start..12 * cell_rows.end).map(Position::from_linear_index), rows.clone())
            .unwrap()
    });
    if is_early {
        assert!(!backlog.apply_partition(ClientId(0), id, partition.clone()));
    }
    backlog.apply_reading(ClientId(0), Some(total));
    if !is_early {
        backlog.apply_partition(ClientId(0), id, partition);
    }
}

#[test]
fn partition_resolves_an_overflow_after_its_restart_a_reset_or_a_rollback_in_any_order_of_the_replies() {
    for (event, is_early) in
        ["restart", "reset", "rollback"].into_iter().flat_map(|event| [(event, false), (event, true)])
    {
        let (mut backlog, mut id) = (Backlog::default(), PartitionId { index: 1, first_stage: 0 });
        apply_replies(&mut backlog, [0..25, 0..25], id, is_early);
        match event {
            "restart" => id.first_stage = 8,
            "rollback" => backlog.truncate_rows(10),
            _ => {}
        }
        // The partition's difference to its first reading would have too many terms.
        let first_row = if event == "reset" { 25 } else { 0 };
        apply_replies(&mut backlog, [first_row..75, 35..75], id, is_early);
        assert_eq!((backlog.has_gaps(), backlog.cells.len()), (false, 900), "event is {event}, is_early is {is_early}");
    }
}

#[test]
fn previous_reading_of_a_partition_outlasts_replies_without_one_and_that_of_a_stored_snapshot_counts() {
    for is_stored_by_v5 in [false, true] {
        let (mut backlog, id) = (Backlog::default(), PartitionId { index: 1, first_stage: 0 });
        apply_replies(&mut backlog, [0..40, 0..40], id, false);
        if is_stored_by_v5 {
            backlog.snapshots.get_mut(&ClientId(0)).unwrap().sums.0.truncate(3 * MAILBOX_ELEMENTS);
        }
        backlog.apply_reading(ClientId(0), create_reading((0..480).map(Position::from_linear_index), 0..40));
        // The partition omits the cells of the last 20 rows, and has too many to decode from zero.
        apply_replies(&mut backlog, [0..100, 0..80], id, false);
        assert_eq!((backlog.has_gaps(), backlog.cells.len()), (false, 1200), "is_stored_by_v5 is {is_stored_by_v5}");
    }
}

#[test]
fn cell_of_a_sender_that_is_still_searched_waits_only_for_the_rows_before_its_third_later_cell() {
    let (mut backlog, positions) = (Backlog::default(), (0..600).map(Position::from_linear_index));
    backlog.apply_reading(ClientId(0), create_reading(positions, 0..50));
    let last_rows = [3, 4, 5, 9].map(|row| {
        backlog.cells.insert(create_cell(row), Some(row));
        backlog.find_last_commit_row(CELL, |sender| sender == ClientId(5))
    });
    assert_eq!(last_rows, [49, 49, 49, 8]);
}

#[test]
fn cell_waits_for_no_cell_of_a_later_commit_or_another_sender() {
    let mut backlog = create_backlog();
    backlog.add_cells([99, 100, 150].map(create_cell));
    for (sender, expected_rows, pending_row) in [(5, [99, 150], Some(3)), (6, [3, 100], None)] {
        let is_sender = |other| other == ClientId(sender);
        assert_eq!([3, 100].map(|row| backlog.find_last_commit_row(create_cell(row), is_sender)), expected_rows);
        assert_eq!(backlog.find_lowest_pending_row(is_sender), pending_row);
    }
}

#[test]
fn only_a_mailbox_that_was_read_before_a_reset_reports_the_expiry_of_its_search() {
    for (mut backlog, expected_count) in [(Backlog::default(), 0), (create_backlog(), 1)] {
        backlog.remove_cell(CELL, 0);
        backlog.apply_reading(ClientId(0), create_reading([].into_iter(), 200..300));
        for first_row in [150, 250] {
            expire_rows(&mut backlog, &create_reading([].into_iter(), 200..300), first_row);
            assert_eq!(backlog.count_expired_cells(), [0, expected_count * 12 * (first_row.min(200) - 100)]);
        }
    }
}

#[test]
fn reset_within_a_converted_row_is_searched_up_to_its_last_cell() {
    // Row 5 of 16 columns starts at cell 80, which is column 8 of row 6.
    for (column_count, expected_count) in [(16, 80), (12, 72)] {
        let table = TableExtent { legacy_row_count: 9, ..TableExtent::default() };
        let (mut backlog, reading) =
            (Backlog::default(), MailboxReading { table, ..create_reading([].into_iter(), 6..9).unwrap() });
        backlog.search_reset_row(ClientId(0), &reading, column_count);
        backlog.apply_reading(ClientId(0), Some(reading));
        assert_eq!(
            backlog.gaps.iter().map(|gap| gap.index_search.count_expired_cells(9)[1]).sum::<u64>(),
            expected_count
        );
    }
}

/// No mailbox of a fixed size determines the exact number before the search ends.
#[test]
fn range_of_expired_cells_has_the_true_number_throughout_an_overflow() {
    let positions = (0..600).map(|index| Position::from_linear_index(360 + index));
    let sums = legacy::compute_power_sums(&Vec::from_iter(positions.clone().map(legacy::encode_position)));
    let table = TableExtent { legacy_row_count: 100, ..TableExtent::default() };
    let legacy_reading = Some(MailboxReading { sums: legacy::convert_sums(&sums), rows: 0..100, table, round: 100 });
    for (reading, final_counts) in
        [(legacy_reading, [600, 600]), (create_reading(positions.clone(), 0..100), [513, 1200])]
    {
        let mut backlog = Backlog::default();
        for first_row in 0..=100 {
            expire_rows(&mut backlog, &reading, first_row);
            let [min_count, max_count] = backlog.count_expired_cells();
            let count = positions.clone().filter(|position| position.row < first_row).count() as u64;
            assert!(min_count <= count && (count..=12 * first_row).contains(&max_count), "first_row is {first_row}");
        }
        assert_eq!(backlog.count_expired_cells(), final_counts);
    }
}

/// The reply does not say that the client is new if the reset has no record, or an earlier restart may have discarded its join.
#[test]
fn client_that_joins_after_a_reset_of_the_mailboxes_reports_no_search_and_ends_that_of_a_contact() {
    for legacy_round_count in [0, u64::MAX] {
        let mut model = Model::new(1, ROWS_PER_ROUND, 1);
        (model.network.legacy_round_count, model.backlog.contacts) =
            (legacy_round_count, [ClientId(9)].into_iter().collect());
        model.network.retention_rounds *= 2;
        model.reset_mailboxes();
        model.publish_rounds(100, 0, 0);
        model.upgrade_network();
        for _ in 0..1000 {
            model.run_round(0);
            let status = (
                model.backlog.get_health(),
                model.backlog.count_waiting_cells(u64::MAX),
                model.backlog.count_expired_cells(),
            );
            assert_eq!(status, (MailboxHealth::Ok, 0, [0; 2]), "the new client reports a search");
        }
        let pending_row = model.backlog.find_lowest_pending_row(|sender| sender == ClientId(9));
        assert_eq!(pending_row.is_some(), legacy_round_count > 0, "only legacy rows cannot be searched by sender");
    }
}

/// Its readings do not tell it from a client that joins after the reset.
#[test]
fn client_without_a_reply_before_a_reset_of_the_mailboxes_finds_its_earlier_mail() {
    let mut model = Model::new(1, 1, 1);
    model.publish_rounds(10, 3, 0);
    model.reset_mailboxes();
    model.publish_rounds(100, 0, 0);
    model.read_mail(&[]);
}

#[test]
fn only_unread_cells_count_as_expired_after_the_readings_are_forgotten() {
    // The mailbox overflows with the higher count, unless it is read in two parts.
    for (cell_count, expected_count) in [(10, 1), (600, 0)] {
        let positions =
            Vec::from_iter((0..cell_count).map(|row| Position { row: row.max(1), column: usize::from(row == 0) }));
        let create_reading =
            |row_count: u64| create_reading(positions[..row_count as usize].iter().copied(), 0..row_count);
        let mut backlog = Backlog::default();
        backlog.extent.first_row = 1;
        backlog.apply_reading(ClientId(0), create_reading(cell_count / 2));
        backlog.apply_reading(ClientId(0), create_reading(cell_count));
        positions[expected_count as usize..].iter().for_each(|&position| {
            backlog.remove_cell(CellKey { position, sender: Some(ClientId(position.column as u32)) }, 0)
        });
        backlog.forget_readings();
        backlog.apply_reading(ClientId(0), create_reading(cell_count));
        assert!(!backlog.is_empty());
        for first_row in [cell_count / 2, cell_count] {
            backlog.record_extent(Extent { first_row, row_count: cell_count, retention_rounds: 1 });
            assert_eq!(backlog.count_expired_cells(), [expected_count; 2], "cell_count is {cell_count}");
        }
    }
}

/// Returns how many of `cell_count` cells of the last 3 days expire, although the client forgets that it has passed them.
fn count_cells_missed_after_v2_restart(cell_count: usize) -> usize {
    let mut model = Model::start_online(1, ROWS_PER_ROUND, 1);
    model.publish_rounds(3 * DAY_ROUNDS, cell_count, 0);
    model.run_round(0);
    model.backlog.remove_rows(0..u64::MAX);
    model.backlog.forget_readings();
    model.forget_scans();
    model.drain_backlog(0);
    model.unread.len()
}

#[test]
fn restart_of_0_2_0_lets_none_of_520_cells_expire_in_the_reference_network() {
    let missed_counts = [100, 500, 520].map(count_cells_missed_after_v2_restart);
    assert_eq!(missed_counts, [0; 3]);
}

#[test]
fn none_of_600_cells_expires_after_3_days_in_the_reference_network() {
    let mut model = Model::start_online(1, ROWS_PER_ROUND, 1);
    model.publish_rounds(3 * DAY_ROUNDS, 600, 0);
    model.run_round(0);
    model.drain_backlog(0);
    assert_eq!([model.unread.len(), count_cells_missed_after_v2_restart(600)], [0; 2], "cells expired");
}

#[test]
fn search_that_a_release_has_stored_continues_after_the_upgrade() {
    let mut model = Model::start_before_upgrade(1, 10, 1);
    let rows = model.publish_rounds(20, 5, 600);
    let (mailbox, extent) = (model.inputs.mailbox, model.backlog.extent);
    let sums = Elements::from(model.deliveries.compute_sums((mailbox, 0))[legacy::POWER_SUMS].to_vec());
    let segments = [(); COLUMN_COUNT].map(|()| BTreeMap::from([(rows.end, (rows.start, 0u32, None::<u32>))]));
    let gaps = vec![(mailbox, rows.end, Some(&sums), Vec::<Position>::new(), segments)];
    let snapshots = BTreeMap::from([(mailbox, (&sums, 0..rows.end, MailboxHealth::Ok))]);
    let bytes = encode(&(snapshots, gaps, Vec::<Position>::new(), extent, 0u64));
    model.backlog = decode::<V2Backlog>(&bytes).unwrap().into();
    model.upgrade_network();
    model.forget_scans();
    assert!(model.read_mail(&[]) <= 20);
}

#[test]
fn cells_of_replaced_or_voided_rows_count_as_expired_only_until_a_restart_restores_them() {
    for is_voided in [false, true] {
        let mut model = Model::start_online(1, 1, 1);
        let rows = model.publish_rounds(3, 3, 0);
        model.run_round(0);
        let [original, mut lossy, mut restoring] = [(); 3].map(|()| RowWriters::default());
        lossy.start_lineage(1 << 40, if is_voided { model.row_count } else { rows.start });
        lossy.void_rows(if is_voided { rows } else { 0..0 });
        restoring.start_lineage(2 << 40, model.row_count);
        for (old, new, expected_count) in [(&original, &lossy, 3), (&lossy, &restoring, 0)] {
            model.backlog.change_row_writers(old, new);
            model.backlog.remove_voided_rows(new);
            let named_count = model.backlog.list_expired_senders().iter().map(|(_, count)| count).sum();
            assert_eq!((model.backlog.count_expired_cells(), named_count), ([expected_count; 2], expected_count));
        }
        model.read_mail(&[]);
        assert_eq!(model.backlog.count_expired_cells(), [0; 2], "is_voided is {is_voided}");
    }
}

/// A fixed pattern of losses must not hide the same rows or columns in every cycle.
#[test]
fn mail_is_read_although_every_second_round_or_pass_has_no_reply() {
    for (rows_per_round, absent_rounds) in [(3, 1), (3, 500), (ROWS_PER_ROUND, 1), (ROWS_PER_ROUND, 60)] {
        for (lost_rounds, phase) in [(1, 0), (1, 1), (2, 0), (2, 1), (2, 2), (2, 3)] {
            let mut model = Model::start_online(1, rows_per_round, 1);
            model.publish_rounds(absent_rounds, 24, 0);
            let start_round = model.inputs.round;
            // 30 rounds are the deadline of 30 cells without faults. A row that has left the dense rows can need a cycle of its level.
            let max_rounds = if lost_rounds == 1 || rows_per_round == 3 { 30 } else { RETENTION_ROUNDS / 2 };
            while !model.unread.is_empty() {
                assert!(
                    model.inputs.round < start_round + max_rounds,
                    "lost_rounds is {lost_rounds}, phase is {phase}"
                );
                model.loss_probability = ((model.inputs.round + phase) / lost_rounds % 2) as f64;
                model.run_round(0);
            }
        }
    }
}
