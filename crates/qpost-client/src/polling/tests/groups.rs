//! The scans of groups and announcements in the reading model.

use std::time::Duration;

use qpost_protocol::ClientId;
use qpost_protocol::parameters::Parameters;
use qpost_protocol::position::Position;
use rand::SeedableRng;

use super::model::*;
use crate::polling::{CellKey, has_block_tail};

/// Returns a client that has read the pages of `writer_count` random writers for 40 rounds.
fn start_member(writer_count: usize, is_announcements: bool, seed: u64) -> Model {
    let mut model = Model::start_online(1, ROWS_PER_ROUND, seed);
    let ids = rand::seq::index::sample(&mut qpost_runtime::Rng::seed_from_u64(seed), 5000, writer_count);
    model.join_group(ids.into_iter().map(|id| ClientId(id as u32)).collect(), is_announcements);
    model.run_rounds(40 + seed % 18);
    model
}

/// Returns the rounds from the submission of one text until it is read, while `mail_count` cells arrive in each.
fn measure_text(model: &mut Model, mail_count: usize) -> u64 {
    let start_round = model.inputs.round;
    model.run_round(mail_count);
    model.add_group_cells(0, 1, 1);
    while model.has_unread_group_cells() {
        model.run_round(mail_count);
        assert!(model.inputs.round < start_round + 200, "the text is not read");
    }
    model.inputs.round - start_round
}

#[test]
fn headers_are_the_same_without_a_group_and_with_texts_of_50_writers() {
    let [without_group, with_group] = [0, 50].map(|writer_count| {
        let mut model = start_member(writer_count, false, 1);
        (model.loss_probability, model.alteration_probability) = (0.2, 0.2);
        let run_session = |absent_rounds| {
            model.publish_rounds(absent_rounds, 0, 0);
            model.add_group_cells(0, 30, absent_rounds);
            model.run_rounds(60)
        };
        [10, 100, 3000].map(run_session)
    });
    assert_eq!(without_group, with_group);
}

#[test]
fn announcement_takes_6_rounds_and_a_text_of_50_writers_a_median_of_10() {
    let list_rounds = |writer_count, is_announcements| {
        let measure_seed = |seed| measure_text(&mut start_member(writer_count, is_announcements, seed), 0);
        let mut rounds = Vec::from_iter((0..21).map(measure_seed));
        rounds.sort_unstable();
        rounds
    };
    let (announcements, texts) = (list_rounds(1, true), list_rounds(50, false));
    assert!(announcements[19] <= 6 && announcements[20] <= 15 && texts[10] <= 10, "{announcements:?} {texts:?}");
}

#[test]
fn flood_of_every_column_does_not_stop_an_announcement() {
    for seed in 0..3 {
        let mut model = start_member(1, true, seed);
        (0..10).for_each(|_| _ = model.run_round(8));
        measure_text(&mut model, 8);
    }
}

#[test]
fn altered_and_lost_replies_hide_no_text_online_or_after_an_absence() {
    for seed in 0..4 {
        let mut model = start_member(5, false, seed);
        (model.loss_probability, model.alteration_probability) = (0.2, 0.3);
        (0..5).for_each(|_| _ = measure_text(&mut model, 0));
        model.publish_rounds(300, 0, 0);
        model.add_group_cells(0, 20, 300);
        model.run_rounds(300);
        assert!(!model.has_unread_group_cells() && !model.groups[0].has_loss, "seed {seed}");
    }
}

#[test]
fn absence_beyond_the_retention_is_reported_as_a_loss() {
    let mut model = start_member(3, false, 0);
    model.publish_rounds(RETENTION_ROUNDS + 10, 0, 0);
    model.run_rounds(2);
    assert!(model.groups[0].has_loss);
}

#[test]
fn pages_of_a_group_delay_no_mail() {
    let [without_group, with_group] = [0, 50].map(|writer_count| {
        let mut model = start_member(writer_count, false, 2);
        (0..60).for_each(|round| _ = model.run_round(round % 4));
        model.read_rounds
    });
    assert_eq!(without_group, with_group);
}

fn list_flooders(count: u32) -> Vec<ClientId> {
    (0..count).map(|index| ClientId(7 * index)).collect()
}

#[test]
fn flood_of_any_size_does_not_stop_the_texts_of_a_group() {
    for (flooder_count, mail_count) in [(12, 0), (3, 0), (0, 8)] {
        let mut model = start_member(3, false, 1);
        model.flooders = list_flooders(flooder_count);
        (0..80).for_each(|_| _ = model.run_round(mail_count));
        let round_count = measure_text(&mut model, mail_count);
        assert!(
            round_count <= if mail_count == 0 { 40 } else { 100 },
            "{round_count} rounds, {flooder_count} flooders"
        );
    }
}

#[test]
fn flood_that_has_reached_the_sparse_rows_stops_neither_announcements_nor_texts() {
    for is_announcements in [true, false] {
        let mut model = start_member(1, is_announcements, 1);
        // Every fetch covers one of these rows, with a stride of 1,223.
        let first_index = (model.row_count - 1_000_000) * 12;
        let positions = (first_index..first_index + 1223 * 12).map(Position::from_linear_index);
        model.backlog.add_cells(positions.map(|position| CellKey { position, sender: Some(ClientId(7)) }));
        measure_text(&mut model, 0);
    }
}

#[test]
fn pages_of_a_group_delay_no_single_message_during_a_flood() {
    let mut model = start_member(50, false, 3);
    (model.flooders, model.network.has_canaries) = (list_flooders(12), false);
    model.run_rounds(100);
    for sender in 4000..4016 {
        model.deliver_cells(model.inputs.round, &[sender], true);
        assert!(model.read_mail(&[]) <= 3, "sender is {sender}");
    }
}

/// The writers have one column, and their newest lines alone need all of its polls.
#[test]
fn new_lines_do_not_take_all_polls_from_old_ones() {
    let mut model = Model::start_online(1, 6, 1);
    model.join_group((0..12).map(|index| ClientId(336 * index)).collect(), false);
    model.run_rounds(20);
    model.outage_rounds = model.inputs.round..model.inputs.round + 80;
    model.run_rounds(20);
    model.add_group_cells(0, 5, 20);
    model.run_rounds(240);
    assert!(!model.has_unread_group_cells());
}

#[test]
fn altered_page_of_an_awaited_writer_is_read_again_although_its_newest_page_grows() {
    for seed in 0..6 {
        let mut model = Model::start_online(1, 6, seed);
        model.join_group(vec![ClientId(5)], false);
        model.run_rounds(20);
        while !has_block_tail(model.inputs.scheme.code, &(model.inputs.round..model.inputs.round + 1)) {
            model.run_round(0);
        }
        model.alteration_probability = 1.0;
        model.run_round(0);
        model.add_group_cells(0, 1, 1);
        model.run_rounds(6);
        model.alteration_probability = 0.0;
        model.groups[0].scan.awaited_writers.insert(ClientId(5));
        model.run_rounds(12);
        assert!(!model.has_unread_group_cells(), "seed is {seed}");
    }
}

/// Returns a member of groups with 84 writers in all. Their first readings need 7 of the 9 polls of each column.
fn start_crowded_member(rows_per_round: u64, retention_rounds: u64) -> Model {
    let network = ModelNetwork { retention_rounds, ..create_network(rows_per_round) };
    let mut model = Model::join_network(network, 1, 2 * RETENTION_ROUNDS, 1);
    model.skip_stored_rows();
    model.join_group((0..84).map(|index| ClientId(336 * (index / 12) + index % 12)).collect(), false);
    model
}

/// Sends five texts while gateways alter every page.
fn hide_texts(model: &mut Model) {
    model.run_rounds(60);
    model.alteration_probability = 1.0;
    model.run_rounds(4);
    model.add_group_cells(0, 5, 4);
    model.run_rounds(40);
    model.alteration_probability = 0.0;
}

#[test]
fn text_whose_only_reading_was_altered_is_found_through_the_long_pages_of_routine_sweeps() {
    let mut model = start_crowded_member(ROWS_PER_ROUND, 2500);
    hide_texts(&mut model);
    model.run_rounds(3000);
    assert!(model.groups[0].unread.is_empty() && !model.groups[0].has_loss);
}

#[test]
fn online_member_of_a_group_of_50_writers_among_50000_clients_gets_no_notice_of_loss() {
    let parameters = Parameters::derive_defaults(1000, 50_000, Duration::from_secs(60), 0);
    let mut model = Model::join_network(ModelNetwork::new(&parameters, 1000, 4222, 10_888), 1, 22_776, 1);
    model.skip_stored_rows();
    model.loss_probability = 0.01;
    let ids = rand::seq::index::sample(&mut qpost_runtime::Rng::seed_from_u64(1), 50_000, 50);
    model.join_group(ids.into_iter().map(|id| ClientId(id as u32)).collect(), false);
    model.run_rounds(15_000);
    assert!(!model.groups[0].has_loss, "W740: a member that has missed nothing has a notice of loss");
}

#[test]
fn line_that_expires_without_a_second_reading_is_reported_as_a_loss() {
    let mut model = start_crowded_member(6, 400);
    hide_texts(&mut model);
    model.run_rounds(500);
    assert!(model.groups[0].unread.is_empty() || model.groups[0].has_loss);
}

#[test]
fn scan_of_900_missed_lines_takes_few_rounds_although_all_of_their_rows_are_dense() {
    for is_announcements in [false, true] {
        let mut model = Model::start_online(1, 2, 1);
        model.join_group(vec![ClientId(5)], is_announcements);
        model.run_rounds(20);
        let first_row = model.publish_rounds(900, 0, 0).start;
        model.run_rounds(12);
        let pending_row = model.groups[0].scan.find_lowest_pending_row(ClientId(5), &model.backlog);
        assert!(!model.groups[0].scan.has_unread_lines(18) && pending_row.is_none_or(|row| row > first_row));
    }
}

#[test]
fn flood_causes_no_notice_of_loss_with_a_retention_of_40_rounds() {
    let mut model = Model::join_network(ModelNetwork { retention_rounds: 40, ..create_network(6) }, 1, 1000, 1);
    model.skip_stored_rows();
    model.join_group(vec![ClientId(1), ClientId(2)], false);
    model.flooders = list_flooders(12);
    model.run_rounds(400);
    assert!(!model.groups[0].has_loss);
}

#[test]
fn member_that_catches_up_between_two_absences_gets_no_notice_of_loss() {
    let mut model = Model::join_network(ModelNetwork { retention_rounds: 100, ..create_network(6) }, 1, 1000, 1);
    model.skip_stored_rows();
    model.join_group(vec![ClientId(1), ClientId(2)], false);
    model.run_rounds(20);
    for absence_count in 1..=2 {
        model.publish_rounds(60, 0, 0);
        model.run_rounds(4);
        let has_caught_up = (0..30).any(|_| {
            model.run_rounds(1);
            !model.groups[0].scan.has_unread_lines(18)
        });
        assert!(has_caught_up && (absence_count == 2 || !model.groups[0].has_loss));
    }
    assert!(!model.groups[0].has_loss, "W570: a member that has read every line has a notice of loss");
}

/// Returns the group of an online member of a network with 10 servers, after a text in every tenth round. Its `writer_count` writers have
/// one column and different pages, each of which needs two of the nine polls that the column has while a page grows.
fn read_writers_of_one_column(writer_count: u32, retention_rounds: u64, loss_probability: f64) -> Model {
    let parameters = Parameters::derive_defaults(10, 336 * writer_count as usize, Duration::from_secs(60), 0);
    let network = ModelNetwork::new(&parameters, 10, 2, retention_rounds);
    let mut model = Model::join_network(network, 1, 2 * retention_rounds + 1000, 1);
    model.skip_stored_rows();
    model.join_group((0..writer_count).map(|index| ClientId(336 * index)).collect(), false);
    model.loss_probability = loss_probability;
    for _ in 0..retention_rounds / 5 + 20 {
        model.run_rounds(10);
        model.add_group_cells(0, 1, 1);
    }
    model.run_rounds(retention_rounds + 100);
    model
}

#[test]
fn member_reads_8_writers_of_one_column_although_30_percent_of_its_fetches_fail() {
    for retention_rounds in [40, 400, RETENTION_ROUNDS] {
        let group = read_writers_of_one_column(8, retention_rounds, 0.3).groups.remove(0);
        assert!(group.unread.is_empty(), "retention_rounds is {retention_rounds}");
        assert!(!group.has_loss || retention_rounds < RETENTION_ROUNDS);
    }
}

#[test]
fn member_reads_12_writers_of_one_column_with_a_retention_of_a_week_and_is_otherwise_told_of_its_loss() {
    let [short, week] =
        [100, RETENTION_ROUNDS].map(|rounds| read_writers_of_one_column(12, rounds, 0.0).groups.remove(0));
    assert!((short.unread.is_empty() || short.has_loss) && week.unread.is_empty() && !week.has_loss);
}

#[test]
fn member_that_has_read_8_writers_of_one_column_gets_no_notice_of_loss_with_a_retention_of_400_rounds() {
    let group = read_writers_of_one_column(8, 400, 0.0).groups.remove(0);
    assert!(group.unread.is_empty());
    assert!(!group.has_loss, "W706");
}

#[test]
fn announcements_of_a_long_absence_are_read_although_most_fetches_fail() {
    let mut model = Model::start_online(1, 2, 1);
    model.join_group(vec![ClientId(5)], true);
    model.run_rounds(20);
    model.publish_rounds(2896, 0, 0);
    model.add_group_cells(0, 20, 2896);
    model.loss_probability = 0.7;
    model.run_rounds(2000);
    assert!(model.groups[0].unread.is_empty() && !model.groups[0].has_loss);
}

/// A column has a poll in every second round, so two readings of each writer take 4 rounds per writer.
#[test]
fn member_reads_all_writers_of_one_column_without_a_notice_of_loss_if_the_retention_has_8_rounds_for_each() {
    for (writer_count, retention_rounds) in [(6, 48), (8, 64), (12, 100), (12, 200), (12, 600), (25, 200), (50, 400)] {
        let group = read_writers_of_one_column(writer_count, retention_rounds, 0.0).groups.remove(0);
        assert!(group.unread.is_empty() && !group.has_loss, "W706: {writer_count} writers, {retention_rounds} rounds");
    }
}

#[test]
fn member_reads_12_writers_of_one_column_without_a_notice_of_loss_although_10_percent_of_its_fetches_fail() {
    let group = read_writers_of_one_column(12, 200, 0.1).groups.remove(0);
    assert!(group.unread.is_empty() && !group.has_loss);
}

#[test]
#[should_panic(expected = "W706")]
fn member_that_has_read_12_writers_of_one_column_gets_no_notice_of_loss_with_a_retention_of_40_rounds() {
    let group = read_writers_of_one_column(12, 40, 0.0).groups.remove(0);
    assert!(group.unread.is_empty());
    assert!(!group.has_loss, "W706");
}

/// Returns the sorted rounds until a member of a group with 23 writers has read one announcement, after `absent_rounds` with `text_count` texts.
fn list_announcement_rounds(absent_rounds: u64, text_count: usize) -> Vec<u64> {
    let mut rounds = Vec::from_iter((0..41).map(|seed| {
        let mut model = start_member(23, false, seed);
        model.join_group(vec![ClientId(4999 - seed as u32)], true);
        model.run_rounds(20);
        model.publish_rounds(absent_rounds, 0, 0);
        model.add_group_cells(0, text_count, absent_rounds);
        model.add_group_cells(1, 1, absent_rounds);
        let start_round = model.inputs.round;
        while !model.groups[1].unread.is_empty() && model.inputs.round < start_round + 1000 {
            model.run_round(0);
        }
        model.inputs.round - start_round
    }));
    rounds.sort_unstable();
    rounds
}

#[test]
fn returning_member_reads_an_announcement_before_the_texts_of_its_group() {
    for (absent_rounds, max_rounds) in [(60, 11), (200, 10), (1440, 10)] {
        let rounds = list_announcement_rounds(absent_rounds, 300);
        assert!(rounds[36] <= max_rounds && rounds[40] <= 20, "after {absent_rounds} rounds: {rounds:?}");
    }
}
