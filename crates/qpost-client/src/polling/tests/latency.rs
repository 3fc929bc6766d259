//! The rounds until mail is read, with 5,000 clients online. `--nocapture` prints the figures of the documentation.

use std::time::Duration;

use qpost_protocol::mailbox::MAX_DECODED_CELLS;
use qpost_protocol::parameters::Parameters;
use qpost_protocol::position::Position;
use qpost_protocol::window::Window;
use qpost_protocol::{ClientId, SubmissionId};

use super::model::*;
use crate::polling::CellKey;

/// About five times the share of fetches whose gateway leaves, at 10% churn an hour.
const CHURN_LOSS_PROBABILITY: f64 = 0.01;

struct Case {
    mailbox_count: usize,
    rows_per_round: u64,
    /// With 0, all cells arrive in one round while the client is online.
    absent_rounds: u64,
    cell_count: usize,
    loss_probability: f64,
    alteration_probability: f64,
    has_canaries: bool,
}

const SINGLE_CELL: Case = Case {
    mailbox_count: 1,
    rows_per_round: ROWS_PER_ROUND,
    absent_rounds: 0,
    cell_count: 1,
    loss_probability: CHURN_LOSS_PROBABILITY,
    alteration_probability: 0.0,
    has_canaries: true,
};

/// Returns the mean, the 99th percentile and the maximum of the rounds from the queuing or the return to the last read.
fn measure_rounds(name: &str, case: &Case, trial_count: u64) -> (f64, u64, u64) {
    let mut rounds = Vec::from_iter((0..trial_count).map(|seed| {
        let mut model = Model::start_online(case.mailbox_count, case.rows_per_round, seed);
        (model.loss_probability, model.alteration_probability) = (case.loss_probability, case.alteration_probability);
        model.network.has_canaries = case.has_canaries;
        let burst_count = if case.absent_rounds == 0 { case.cell_count } else { 0 };
        model.publish_rounds(case.absent_rounds, case.cell_count - burst_count, 0);
        let round_count = model.drain_backlog(burst_count);
        assert!(model.unread.is_empty(), "{name}: {} cells expired with seed {seed}", model.unread.len());
        round_count
    }));
    rounds.sort_unstable();
    let mean = rounds.iter().sum::<u64>() as f64 / trial_count as f64;
    let (p99, max) = (rounds[rounds.len() * 99 / 100], rounds[rounds.len() - 1]);
    println!("| {name} | {trial_count} | {mean:.1} | {p99} | {max} |");
    (mean, p99, max)
}

#[test]
fn single_cell_is_read_within_four_rounds_of_being_queued() {
    assert!(measure_rounds("1 cell", &SINGLE_CELL, 1000).1 <= 4);
    let lossless = Case { loss_probability: 0.0, ..SINGLE_CELL };
    assert!(measure_rounds("1 cell, no loss", &lossless, 1000).2 <= 4);
    assert_eq!(measure_rounds("1 cell, no loss and no canary", &Case { has_canaries: false, ..lossless }, 200).2, 3);
}

#[test]
fn single_cell_takes_at_most_three_rounds_or_exactly_one_more_if_a_canary_displaces_it() {
    let mut displaced_count = 0;
    for seed in 0..1000 {
        let [plain, with_canaries] = [false, true].map(|has_canaries| {
            let mut model = Model::start_online(1, ROWS_PER_ROUND, seed);
            model.network.has_canaries = has_canaries;
            (model.drain_backlog(1), model.displaced_count)
        });
        assert!(plain.0 <= 3 && with_canaries.1 <= 1, "seed is {seed}");
        match with_canaries {
            (round_count, 0) => assert!(round_count <= plain.0, "seed is {seed}"),
            (round_count, _) => assert_eq!(round_count, plain.0 + 1, "seed is {seed}"),
        }
        displaced_count += with_canaries.1;
    }
    assert!((1..=20).contains(&displaced_count), "displaced_count is {displaced_count}");
}

/// Six cells share a column with probability 12^-5, which is above the 10^-7 of the deadline. They are delivered in the first round.
#[test]
fn six_cells_of_one_column_are_read_within_14_rounds_with_5000_clients_online() {
    for seed in 0..20 {
        let mut model = Model::start_online(1, ROWS_PER_ROUND, seed);
        model.network.has_canaries = false;
        for index in 0..6 {
            let id = SubmissionId { round: model.inputs.round, client: ClientId(index) };
            model.deliver_cell(Some(id), Position { row: model.row_count + 50 * u64::from(index), column: 0 }, true);
        }
        let round_count = model.drain_backlog(0) - 1;
        assert!(model.unread.is_empty(), "{} cells expired with seed {seed}", model.unread.len());
        assert!(round_count <= 14, "round_count is {round_count} with seed {seed}");
    }
}

#[test]
fn mail_of_an_outage_of_four_rounds_is_read_within_16_rounds_of_the_last_cell_also_with_fewer_key_holders() {
    let parameters = Parameters::derive_defaults(500, 5000, Duration::from_secs(60), 0);
    for (holder_count, seed) in [500, 480].into_iter().flat_map(|count| (0..200).map(move |seed| (count, seed))) {
        let network = create_network(ROWS_PER_ROUND).with_holders(&parameters, holder_count);
        let mut model = Model::join_network(network, 1, 2 * RETENTION_ROUNDS + seed, seed);
        model.skip_stored_rows();
        model.outage_rounds = model.inputs.round + 5..model.inputs.round + 9;
        (0..10).for_each(|_| _ = model.run_round(3));
        let round_count = model.drain_backlog(0);
        assert!(round_count <= 16, "round_count is {round_count} with {holder_count} holders and seed {seed}");
    }
}

#[test]
fn reporter_reads_30_cells_in_15_rounds_after_three_days() {
    let case = Case { absent_rounds: 3 * DAY_ROUNDS, cell_count: 30, ..SINGLE_CELL };
    assert!(measure_rounds("30 after 3 days", &case, 200).0 <= 15.0);
    assert!(measure_rounds("20% of gateways drop", &Case { loss_probability: 0.2, ..case }, 200).0 <= 20.0);
    assert!(measure_rounds("20% of gateways alter", &Case { alteration_probability: 0.2, ..case }, 200).0 <= 20.0);
}

#[test]
fn editor_reads_a_burst_of_600_within_15_rounds_and_5000_after_three_days_within_100() {
    let burst = Case { mailbox_count: 12, cell_count: 600, ..SINGLE_CELL };
    assert!(measure_rounds("editor, burst of 600", &burst, 50).2 <= 15);
    assert!(measure_rounds("editor, burst of 5000", &Case { cell_count: 5000, ..burst }, 5).2 <= 90);
    let absence = Case { absent_rounds: 3 * DAY_ROUNDS, cell_count: 5000, ..burst };
    assert!(measure_rounds("editor, 5000 after 3 days", &absence, 10).2 <= 100);
}

#[test]
fn bursts_of_100_and_400_take_a_mean_of_at_most_50_and_250_rounds() {
    measure_rounds("burst of 40", &Case { cell_count: 40, ..SINGLE_CELL }, 200);
    assert!(measure_rounds("burst of 100", &Case { cell_count: 100, ..SINGLE_CELL }, 100).0 <= 50.0);
    assert!(measure_rounds("burst of 400", &Case { cell_count: 400, ..SINGLE_CELL }, 20).0 <= 250.0);
}

#[test]
fn full_mailbox_is_read_at_the_full_rate_after_an_absence_or_while_few_clients_are_online() {
    let burst = Case { cell_count: 400, ..SINGLE_CELL };
    assert!(measure_rounds("burst of 400, 400 online", &Case { rows_per_round: 35, ..burst }, 20).2 <= 120);
    assert!(measure_rounds("400 after 3 days", &Case { absent_rounds: 3 * DAY_ROUNDS, ..burst }, 20).2 <= 120);
}

#[test]
fn one_mailbox_reads_5000_cells_through_pages_at_the_full_rate_with_400_clients_online() {
    let case = Case { absent_rounds: 35, cell_count: 5000, rows_per_round: 35, ..SINGLE_CELL };
    assert!(measure_rounds("5000 in 35 rounds, 400 online", &case, 2).2 <= 1200);
}

#[test]
fn one_mailbox_reads_5000_cells_through_pages() {
    let case = Case { absent_rounds: 35, cell_count: 5000, ..SINGLE_CELL };
    measure_rounds("5000 in 35 rounds", &case, 2);
    measure_rounds("5000 in a day", &Case { absent_rounds: DAY_ROUNDS, ..case }, 1);
}

#[test]
fn backlog_that_outlasts_the_lag_of_its_rows_is_read_by_the_sweep() {
    let mut model = Model::start_online(1, ROWS_PER_ROUND, 0);
    model.set_contacts((0..100).map(|index| ClientId(7 * index)).collect());
    model.publish_rounds(3 * DAY_ROUNDS, 8000, 0);
    let round_count = model.drain_backlog(0);
    assert!(model.unread.is_empty() && round_count <= 3 * DAY_ROUNDS, "round_count is {round_count}");
}

#[test]
fn one_mailbox_reads_700_cells_of_strangers_after_6_and_a_half_days() {
    measure_rounds(
        "700 after 6.5 days",
        &Case { absent_rounds: 13 * DAY_ROUNDS / 2, cell_count: 700, ..SINGLE_CELL },
        1,
    );
}

#[test]
fn newer_mail_does_not_take_the_poll_of_a_last_scan() {
    let mut model = Model::start_online(1, ROWS_PER_ROUND, 0);
    let (round, levels) = (model.inputs.round.next_multiple_of(2) + 4, model.inputs.scheme.levels);
    let last_range = Window::from_end(round * ROWS_PER_ROUND).iter_ranges(&levels, round).last().unwrap();
    let row = last_range.class.get_row(last_range.indices.end - 1);
    for (column, offset) in [(0, 0), (1, 1)] {
        let (position, client) = (Position { row, column }, ClientId(1));
        model.deliveries.submissions.insert((client, row / ROWS_PER_ROUND - offset), (model.inputs.mailbox, position));
        model.unread.insert(position);
        model.backlog.add_cells([CellKey { position, sender: Some(client) }]);
    }
    (0..8).for_each(|_| _ = model.run_round(15));
    assert!(model.unread.iter().all(|position| position.row > row));
}

#[test]
fn cell_that_was_named_just_before_an_absence_is_read_in_the_first_pass_after_it() {
    for seed in 0..8 {
        let mut model = Model::start_online(1, ROWS_PER_ROUND, seed);
        model.run_round(1);
        model.publish_rounds(DAY_ROUNDS, 0, 0);
        assert!(model.drain_backlog(0) <= 2);
    }
}

#[test]
fn absence_with_more_rows_than_one_window_holds_is_read_in_parts() {
    let mut model = Model::start_online(1, 4 * ROWS_PER_ROUND, 3);
    model.publish_rounds(RETENTION_ROUNDS - 200, 30, 0);
    assert!(model.drain_backlog(0) <= 128 && model.unread.is_empty());
}

#[test]
fn reporter_who_is_online_for_10_minutes_a_day_misses_none_of_20_daily_cells() {
    let mut max_unread_count = 0;
    for seed in 0..100 {
        let mut model = Model::new(1, ROWS_PER_ROUND, seed);
        model.loss_probability = CHURN_LOSS_PROBABILITY;
        // The last week shows whether cells of the month expire.
        for _ in 0..30 + 7 {
            model.publish_rounds(DAY_ROUNDS - 10, 20, 0);
            model.run_rounds(9);
            // The reply to the last fetch arrives after the client has left.
            let loss_probability = std::mem::replace(&mut model.loss_probability, 1.0);
            model.run_rounds(1);
            model.loss_probability = loss_probability;
            max_unread_count = max_unread_count.max(model.unread.len());
        }
        assert_eq!(model.backlog.count_expired_cells(), [0; 2], "seed is {seed}");
        assert!(model.unread.iter().all(|position| position.row >= model.get_first_row()), "seed is {seed}");
    }
    println!("at most {max_unread_count} cells wait for the next day");
}

/// Returns the rounds until one mailbox has read `cell_count` cells that arrive over `arrival_rounds`, and how many
/// expire.
fn read_burst(cell_count: usize, arrival_rounds: usize, loss_probability: f64, seed: u64) -> (u64, usize) {
    let mut model = Model::start_online(1, ROWS_PER_ROUND, seed);
    model.loss_probability = loss_probability;
    (0..arrival_rounds).for_each(|index| _ = model.run_round((cell_count + index) / arrival_rounds));
    let round_count = arrival_rounds as u64 + model.drain_backlog(0);
    let ([min_count, max_count], expired_count) = (model.backlog.count_expired_cells(), model.unread.len() as u64);
    assert!((min_count..=max_count).contains(&expired_count), "{expired_count} is not in {min_count}..={max_count}");
    // Only an overflow hides the exact count, and never that cells have expired.
    assert!(min_count == max_count || (cell_count > MAX_DECODED_CELLS && min_count > 0));
    (round_count, model.unread.len())
}

#[test]
fn one_mailbox_reads_every_cell_of_a_burst_that_fits_its_mailbox() {
    for (cell_count, arrival_rounds) in [(400, 1), (511, 1), (511, 5), (511, 20)] {
        for seed in 0..5 {
            let (_, expired_count) = read_burst(cell_count, arrival_rounds, CHURN_LOSS_PROBABILITY, seed);
            assert_eq!(expired_count, 0, "{cell_count} cells in {arrival_rounds} rounds, and seed is {seed}");
        }
    }
}

#[test]
fn one_mailbox_reads_every_cell_of_a_round_that_overflows_its_mailbox() {
    assert_eq!([600, 2000].map(|cell_count| read_burst(cell_count, 1, 0.0, 1).1), [0, 0]);
}

#[test]
fn cells_that_cannot_be_read_are_reported_as_expired() {
    assert!(read_burst(500, 50, 0.99, 1).1 > 0);
    assert!(read_burst(2000, 200, 0.9, 1).1 > 0);
}

#[test]
#[ignore = "a measurement that takes minutes"]
fn measure_bursts() {
    for (cell_count, arrival_rounds, loss_probability, trial_count) in [
        (100, 1, 0.01, 200),
        (400, 1, 0.01, 200),
        (511, 1, 0.01, 500),
        (511, 5, 0.01, 500),
        (511, 5, 0.001, 500),
        (511, 20, 0.01, 200),
        (511, 1, 0.2, 20),
        (5000, 25, 0.001, 3),
    ] {
        let trials = (0..trial_count).map(|seed| read_burst(cell_count, arrival_rounds, loss_probability, seed));
        let (mut rounds, mut expired_counts): (Vec<_>, Vec<_>) = trials.unzip();
        rounds.sort_unstable();
        expired_counts.retain(|&count| count > 0);
        let (median, max) = (rounds[rounds.len() / 2], rounds[rounds.len() - 1]);
        println!(
            "| {cell_count} in {arrival_rounds}, loss {loss_probability} | {median} | {max} | {expired_counts:?} |"
        );
    }
}

#[test]
fn one_mailbox_reads_a_burst_of_511_although_a_fifth_of_the_replies_are_dropped() {
    assert_eq!([0, 1, 2, 3].map(|seed| read_burst(511, 1, 0.2, seed).1), [0; 4]);
}

#[test]
fn one_mailbox_reads_a_burst_of_5000() {
    assert_eq!(read_burst(5000, 25, 0.001, 0).1, 0, "cells expired although the fixed rate suffices");
}

/// The fixed rate reads 60,480 cells within retention.
#[test]
fn one_mailbox_reads_a_burst_of_10000() {
    assert_eq!(read_burst(10_000, 50, 0.001, 0).1, 0, "cells expired although the fixed rate suffices");
}

/// `qpost plan` keeps rows for 10,862 rounds, in which the fixed rate reads 65,172 cells.
#[test]
fn one_mailbox_reads_a_burst_of_50000() {
    let network = ModelNetwork { retention_rounds: 10_862, ..create_network(ROWS_PER_ROUND) };
    let mut model = Model::join_network(network, 1, 23_078, 2);
    model.skip_stored_rows();
    model.loss_probability = 0.01;
    (0..250).for_each(|_| _ = model.run_round(200));
    model.finish_reading();
    assert_eq!(model.unread.len(), 0, "cells expired although the fixed rate suffices");
}

#[test]
fn one_mailbox_reads_a_burst_of_5000_although_a_fifth_of_the_replies_are_dropped() {
    assert_eq!([0, 1].map(|seed| read_burst(5000, 100, 0.2, seed).1), [0; 2]);
}

#[test]
fn cells_of_one_column_that_share_their_last_scan_are_read_by_routine_sweeps() {
    let [expired_count, control_count] = [1, 0].map(|budget_factor| {
        let mut model = Model::start_online(1, ROWS_PER_ROUND, 0);
        model.network.long_budget *= budget_factor;
        // They are in the last level, whose stride is 3,037.
        for row in (0..8).map(|index| model.row_count - 2_500_000 + 3037 * index).collect::<Vec<_>>() {
            let (position, client) = (Position { row, column: 0 }, ClientId(1));
            model.deliveries.submissions.insert((client, row / ROWS_PER_ROUND), (model.inputs.mailbox, position));
            model.unread.insert(position);
            model.backlog.add_cells([CellKey { position, sender: Some(client) }]);
        }
        model.finish_reading();
        model.unread.len()
    });
    assert!(
        expired_count == 0 && control_count > 0,
        "{expired_count} cells expired, and {control_count} without a budget"
    );
}
