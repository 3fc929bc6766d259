//! Ordinary mail among floods and after overflows, in the reference network.

use qpost_protocol::mailbox::LOCATOR_ROUND_PERIOD;
use qpost_protocol::{ClientId, ClientSet};

use super::model::*;
use crate::MailboxHealth;
use crate::polling::CellKey;
use crate::polling::backlog::MAX_PENDING_CELLS;

const SENDER: u32 = 4000;

fn list_flooders(count: u32) -> Vec<u32> {
    (0..count).map(|index| 7 * index).collect()
}

/// Returns a client after an absence, in each round of which `flooders` have sent junk. A contact has sent `cell_count` cells.
fn return_after_flood(round_count: u64, flooders: &[u32], cell_count: u64, seed: u64) -> Model {
    let mut model = Model::start_online(1, ROWS_PER_ROUND, seed);
    let first_round = model.inputs.round;
    (0..round_count).for_each(|index| model.deliver_cells(first_round + index, flooders, false));
    (0..cell_count)
        .for_each(|index| model.deliver_cells(first_round + index * round_count / cell_count, &[SENDER], true));
    model.publish_rounds(round_count, 0, 0);
    model.set_contacts(vec![ClientId(SENDER)]);
    model
}

#[test]
fn contact_is_read_during_a_flood_of_any_size() {
    for (flooder_count, max_round_count) in [(4, 3), (60, 3), (125, 6), (300, 40)] {
        let (flooders, mut model) = (list_flooders(flooder_count), return_after_flood(0, &[], 0, 1));
        for _ in 0..3 {
            model.deliver_cells(model.inputs.round, &[SENDER], true);
            let round_count = model.read_mail(&flooders);
            assert!(round_count <= max_round_count, "{round_count} rounds under {flooder_count} flooders");
        }
    }
}

#[test]
fn residual_names_a_single_cell_and_pages_name_several() {
    for (flooder_count, cell_count, max_round_count) in [(4, 1, 4), (60, 1, 4), (60, 2, 7), (60, 30, 35), (200, 2, 7)] {
        let round_count = return_after_flood(DAY_ROUNDS, &list_flooders(flooder_count), cell_count, 2).read_mail(&[]);
        assert!(
            round_count <= max_round_count,
            "{round_count} rounds for {cell_count} cells and {flooder_count} flooders"
        );
    }
}

/// The first message since a sender's start waits for the cells up to `find_last_commit_row`, as of the time at which it is read.
#[test]
#[should_panic(expected = "H741")]
fn first_cell_after_an_overflow_waits_for_no_cell_of_a_later_commit() {
    for seed in 0..12 {
        let mut model = return_after_flood(3 * DAY_ROUNDS, &list_flooders(1), 8, seed);
        let key = CellKey { position: *model.unread.first().unwrap(), sender: Some(ClientId(SENDER)) };
        let mut last_row = 0;
        while model.unread.contains(&key.position) {
            last_row = model.backlog.find_last_commit_row(key, |sender| sender == ClientId(SENDER));
            model.run_round(0);
        }
        let awaited_count = model.unread.iter().filter(|position| position.row <= last_row).count();
        assert!(awaited_count == 0, "H741: awaited_count is {awaited_count} with seed {seed}");
    }
}

#[test]
fn burst_of_one_sender_is_found_although_pages_are_altered() {
    let mut model = return_after_flood(700, &[], 700, 3);
    model.alteration_probability = 0.3;
    model.run_rounds(20);
    assert_eq!(model.backlog.count_waiting_cells(u64::MAX), model.unread.len() as u64);
    assert!(!model.backlog.has_gaps() && model.backlog.get_health() == MailboxHealth::Ok);
}

#[test]
fn flood_neither_fills_the_backlog_nor_adds_gaps_without_bound() {
    let mut model = return_after_flood(0, &[], 0, 4);
    for (flooders, absence_count) in [(list_flooders(100), 135), (list_flooders(110), 20)] {
        for _ in 0..absence_count {
            (0..5).for_each(|index| model.deliver_cells(model.inputs.round + index, &flooders, false));
            model.publish_rounds(5, 0, 0);
            model.run_round(0);
        }
        assert!(model.backlog.cells.len() <= MAX_PENDING_CELLS + 1000 && (1..=16).contains(&model.backlog.gaps.len()));
        model.deliver_cells(model.inputs.round, &[SENDER], true);
        assert!(model.read_mail(&[]) <= 3);
    }
}

#[test]
fn cells_with_the_same_locator_are_both_read() {
    let mut network = create_network(1);
    network.retention_rounds = 100_000;
    let mut model = Model::join_network(network, 1, 200, 5);
    model.skip_stored_rows();
    [300, 300 + LOCATOR_ROUND_PERIOD].into_iter().for_each(|round| model.deliver_cells(round, &[SENDER], true));
    // The sum of their positions is a stored position.
    model.publish_rounds(40_000, 0, 0);
    model.read_mail(&[]);
}

#[test]
#[ignore = "it prints the figures of docs/protocol/sender-table.md"]
fn print_rounds_after_an_absence_of_three_days() {
    for (flooder_count, cell_count) in [(4, 1), (60, 1), (60, 2), (60, 30), (200, 1), (200, 30)] {
        let measure_run = |seed| {
            let mut model = return_after_flood(3 * DAY_ROUNDS, &list_flooders(flooder_count), cell_count, seed);
            model.loss_probability = 0.01;
            model.read_mail(&[])
        };
        let round_counts = Vec::from_iter((0..9).map(measure_run));
        println!("{flooder_count} flooders, {cell_count} cells: {round_counts:?}");
    }
}

#[test]
fn blocked_flooders_get_no_poll_and_their_cells_count_only_after_an_unblock() {
    let (flooders, mut model) = (list_flooders(60), return_after_flood(100, &list_flooders(60), 2, 6));
    model.flooders = flooders.iter().copied().map(ClientId).collect();
    model.block_flooders();
    assert!(model.read_mail(&[]) <= 7);
    model.run_rounds(30);
    let poll_count = model.poll_count;
    model.run_rounds(20);
    model.backlog.record_floods(model.inputs.round);
    assert!(model.poll_count == poll_count && poll_count <= 8, "poll_count is {poll_count}");
    assert_eq!((model.backlog.count_waiting_cells(u64::MAX), model.backlog.get_health()), (0, MailboxHealth::Ok));
    assert_eq!(model.backlog.list_flooders(), []);

    model.backlog.set_blocked_senders(ClientSet::default());
    model.backlog.record_floods(model.inputs.round);
    assert_eq!(model.backlog.get_health(), MailboxHealth::Overflow);
    let named = ClientSet::from_iter(model.backlog.list_flooders().into_iter().map(|(sender, _)| sender));
    assert!(named.iter().map(|sender| sender.0).eq(flooders));
}

#[test]
fn senders_of_ten_cells_are_flooders_only_among_many_similar_ones() {
    for (sender_count, round_count, expected_count) in [(18, 10, 0), (19, 10, 20), (20, 24, 20)] {
        let mut model = return_after_flood(round_count, &list_flooders(sender_count), 10, 8);
        model.run_round(0);
        model.backlog.record_floods(model.inputs.round);
        assert_eq!(model.backlog.list_flooders().len(), expected_count);
    }
}

#[test]
fn expired_cells_name_their_unblocked_senders_also_after_an_overflow() {
    for (round_count, expected_count) in [(100, 2), (200, 0)] {
        let mut model = return_after_flood(round_count, &list_flooders(3), 2, 7);
        model.backlog.set_blocked_senders(list_flooders(3).into_iter().map(ClientId).collect());
        model.publish_rounds(RETENTION_ROUNDS + 1, 0, 0);
        model.run_rounds(200);
        assert_eq!(model.backlog.list_expired_senders(), [(ClientId(SENDER), expected_count)]);
        let [min_count, max_count] = model.backlog.count_expired_cells();
        assert!((1..=2).contains(&min_count) && max_count >= 2, "the counts are {min_count} and {max_count}");
        model.backlog.set_blocked_senders(ClientSet::default());
        assert_eq!(model.backlog.list_expired_senders().len(), 4);
    }
}

#[test]
fn block_causes_no_expiry_notice_after_a_reset_of_the_mailboxes() {
    for blocked_count in [0, 1] {
        let mut model = Model::new(1, ROWS_PER_ROUND, 1);
        model.network.sender_count = 12;
        model.run_rounds(5);
        model.backlog.set_blocked_senders((0..blocked_count).map(ClientId).collect());
        model.publish_rounds(10, 0, 0);
        model.reset_mailboxes();
        model.run_rounds(300);
        model.publish_rounds(RETENTION_ROUNDS + 1, 0, 0);
        model.run_rounds(5);
        assert_eq!(
            model.backlog.count_expired_cells(),
            [0; 2],
            "false expiry notice with blocked_count {blocked_count}"
        );
    }
}

#[test]
fn lines_that_expire_unsearched_after_a_reset_of_the_mailboxes_cause_an_expiry_notice() {
    let mut model = Model::new(1, ROWS_PER_ROUND, 1);
    model.network.sender_count = 12;
    model.run_rounds(5);
    model.publish_rounds(10, 1, 0);
    model.reset_mailboxes();
    model.alteration_probability = 1.0;
    model.run_rounds(300);
    model.publish_rounds(RETENTION_ROUNDS + 1, 0, 0);
    model.run_rounds(5);
    assert!(model.unread.len() == 1 && model.backlog.count_expired_cells()[1] >= 1);
}

#[test]
fn client_with_140_mailboxes_delays_no_single_message_and_is_named() {
    let mut model = return_after_flood(2, &list_flooders(140), 0, 9);
    model.deliver_cells(model.inputs.round, &[SENDER], true);
    model.run_round(0);
    let find_owner = |mailbox| Ok(Some(if mailbox == ClientId(SENDER) { mailbox } else { ClientId(0) }));
    model.backlog.update_senders(model.inputs.round, find_owner, |_| Ok(0)).unwrap();
    assert!(model.read_mail(&[]) <= 3);
    // Until some are read, they can be the cells of files.
    model.run_rounds(2);
    model.backlog.record_floods(model.inputs.round);
    assert_eq!(model.backlog.list_flooders().into_iter().map(|(_, count)| count).sum::<u64>(), 280);
}

/// Each has a caption and 28 chunks.
#[test]
fn sender_of_six_photos_is_no_flooder() {
    let mut model = return_after_flood(174, &[], 174, 10);
    for _ in 0..10 {
        model.run_round(0);
        model.backlog.update_senders(model.inputs.round, |mailbox| Ok(Some(mailbox)), |_| Ok(168)).unwrap();
        model.backlog.record_floods(model.inputs.round);
        assert!(model.backlog.list_flooders().is_empty(), "W435: the sender of the files is named");
    }
}

/// The sender has 1 MiB without a receipt, and sends more while the recipient reads that.
#[test]
fn sender_of_twenty_photos_is_no_flooder() {
    let mut model = return_after_flood(300, &[], 300, 10);
    for _ in 0..100 {
        model.deliver_cells(model.inputs.round, &[SENDER], true);
        model.run_round(0);
        model.backlog.update_senders(model.inputs.round, |mailbox| Ok(Some(mailbox)), |_| Ok(20 * 29)).unwrap();
        model.backlog.record_floods(model.inputs.round);
        assert!(model.backlog.list_flooders().is_empty(), "W435: the sender of the files is named");
    }
}

#[test]
fn sender_is_a_flooder_only_beyond_the_cells_of_its_files_also_after_an_absence() {
    for (cell_count, file_count, expected) in
        [(25, 24, false), (147, 146, false), (25, 0, true), (58, 58, false), (400, 399, true)]
    {
        let (mut model, mut is_named) = (return_after_flood(cell_count, &[], cell_count, 10), false);
        for _ in 0..10 {
            model.run_round(0);
            let count_file_cells = |_| Ok(file_count.min(cell_count as u32 - model.unread.len() as u32));
            model.backlog.update_senders(model.inputs.round, |mailbox| Ok(Some(mailbox)), count_file_cells).unwrap();
            model.backlog.record_floods(model.inputs.round);
            is_named |= !model.backlog.list_flooders().is_empty();
        }
        assert_eq!(is_named, expected, "cell_count is {cell_count}, and file_count is {file_count}");
    }
}

#[test]
fn steady_flood_of_texts_is_named_after_a_small_file() {
    let mut model = return_after_flood(2, &[], 2, 10);
    for _ in 0..30 {
        model.deliver_cells(model.inputs.round, &[SENDER], true);
        model.run_round(0);
        model.backlog.update_senders(model.inputs.round, |mailbox| Ok(Some(mailbox)), |_| Ok(2)).unwrap();
        model.backlog.record_floods(model.inputs.round);
    }
    assert_eq!(model.backlog.list_flooders().len(), 1, "W791");
}

#[test]
fn accepted_contact_with_a_backlog_of_texts_is_named() {
    let mut model = return_after_flood(200, &[], 200, 10);
    while model.unread.len() > 175 {
        model.run_round(0);
    }
    model.backlog.update_senders(model.inputs.round, |mailbox| Ok(Some(mailbox)), |_| Ok(0)).unwrap();
    model.backlog.update_accepted_senders(|_| Ok(true)).unwrap();
    model.backlog.record_floods(model.inputs.round);
    assert_eq!(model.backlog.list_flooders().len(), 1);
}

/// The text has 17 cells, and the photo's 25 follow them.
#[test]
fn sender_of_a_long_text_and_a_photo_is_no_flooder() {
    let mut model = return_after_flood(42, &[], 42, 10);
    for _ in 0..60 {
        model.run_round(0);
        let file_count = 25u32.saturating_sub(model.unread.len() as u32);
        model.backlog.update_senders(model.inputs.round, |mailbox| Ok(Some(mailbox)), |_| Ok(file_count)).unwrap();
        model.backlog.record_floods(model.inputs.round);
        assert!(model.backlog.list_flooders().is_empty(), "W792");
    }
    assert!(model.unread.is_empty());
}

#[test]
fn sender_is_named_once_its_incomplete_texts_have_20_cells() {
    for (text_cell_count, expected) in [(19, false), (20, true)] {
        let mut model = return_after_flood(256, &[], 256, 10);
        while model.unread.len() == 256 {
            model.run_round(0);
        }
        let missing_count = text_cell_count - (256 - model.unread.len() as u32);
        model.backlog.update_senders(model.inputs.round, |mailbox| Ok(Some(mailbox)), |_| Ok(0)).unwrap();
        model.backlog.update_missing_parts(|_| Ok(missing_count)).unwrap();
        model.backlog.record_floods(model.inputs.round);
        assert_eq!(model.backlog.list_flooders().len(), usize::from(expected), "W799");
    }
}

#[test]
fn range_of_expired_cells_stops_growing_once_only_blocked_senders_are_unsearched() {
    let mut model = return_after_flood(2000, &list_flooders(1), 100, 7);
    model.backlog.set_blocked_senders(list_flooders(1).into_iter().map(ClientId).collect());
    model.publish_rounds(RETENTION_ROUNDS - 1900, 0, 0);
    model.finish_reading();
    let counts = [(); 3].map(|()| {
        model.run_rounds(300);
        model.backlog.count_expired_cells()
    });
    let expired_count = model.unread.len() as u64;
    assert!(model.backlog.has_gaps() && expired_count > 0 && (counts[2][0]..=counts[2][1]).contains(&expired_count));
    assert_eq!(counts[1], counts[2], "W854");
}
