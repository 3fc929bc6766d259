//! The schedules of all 5,000 mailboxes together, under the servers' budget of long fetches.

use std::time::Duration;

use qpost_protocol::code::Code;
use qpost_protocol::parameters::Parameters;
use qpost_protocol::poll::{FetchHeader, FetchScheme, get_long_budget, select_deferred_fetches};
use qpost_protocol::{Round, SubmissionId};

use super::model::*;
use crate::polling::{Backlog, Poll, PublicInputs, Schedule};

const FIRST_ROUND: Round = 2 * RETENTION_ROUNDS;
const MAILBOX_COUNT: u32 = 5000;
/// The first mailboxes, which belong to editors with 12 each.
const EDITOR_MAILBOX_COUNT: u32 = 300;
/// The mailboxes of a mass return.
const RETURNING: std::ops::Range<u32> = 2800..MAILBOX_COUNT;

pub fn create_scheme() -> FetchScheme {
    FetchScheme::new(100, Code::from_membership(500, 100), 500)
}

pub fn get_budget() -> u64 {
    get_long_budget(&Parameters::derive_defaults(500, 5000, Duration::from_secs(60), 0))
}

/// A long fetch, its cost, and whether it was answered.
pub type LongFetch = (SubmissionId, u64, bool);

/// Returns the long fetches of each of `round_count` rounds. `get_return_round` names the one, if any, in which a mailbox
/// returns after 3 days. The others are always online.
pub fn simulate_network(
    round_count: u64,
    get_return_round: impl Fn(u32) -> Option<u64>,
    mut observe_answer: impl FnMut(SubmissionId, FetchHeader),
) -> Vec<Vec<LongFetch>> {
    let (scheme, mut schedules) = (create_scheme(), Vec::from_iter((0..MAILBOX_COUNT).map(|_| Schedule::default())));
    let get_rows = |round: Round| (round + 1 - RETENTION_ROUNDS) * ROWS_PER_ROUND..(round + 1) * ROWS_PER_ROUND;
    let get_inputs = |round, mailbox| {
        let mailbox_count = if mailbox < EDITOR_MAILBOX_COUNT { 12 } else { 1 };
        PublicInputs { mailbox_count, ..create_inputs(round, mailbox) }
    };
    for (schedule, mailbox) in schedules.iter_mut().zip(0..) {
        let end_round = get_return_round(mailbox).map_or(FIRST_ROUND, |round| FIRST_ROUND + round - 3 * DAY_ROUNDS);
        for inputs in (end_round - WARM_UP_ROUNDS..end_round).map(|round| get_inputs(round, mailbox)) {
            schedule.choose_header(&inputs);
            schedule.record_rows(&inputs, get_rows(inputs.round));
            schedule.record_answer(&inputs);
        }
    }
    let run_round = |offset| {
        let online =
            (0..MAILBOX_COUNT).filter(|&mailbox| get_return_round(mailbox).is_none_or(|round| round <= offset));
        let headers = Vec::from_iter(online.map(|mailbox| get_inputs(FIRST_ROUND + offset, mailbox)).map(|inputs| {
            let header = schedules[inputs.mailbox.0 as usize].choose_header(&inputs);
            (SubmissionId { round: inputs.round, client: inputs.mailbox }, header)
        }));
        let costs = Vec::from_iter(headers.iter().map(|(id, header)| (*id, scheme.get_fetch_cost(header))));
        let deferred = select_deferred_fetches(&costs, get_budget());
        for (id, header) in &headers {
            let (schedule, inputs) = (&mut schedules[id.client.0 as usize], get_inputs(id.round, id.client.0));
            schedule.record_rows(&inputs, get_rows(id.round));
            if !deferred.contains(id) {
                schedule.record_answer(&inputs);
                observe_answer(*id, *header);
            }
        }
        costs.into_iter().filter(|&(_, cost)| cost > 0).map(|(id, cost)| (id, cost, !deferred.contains(&id))).collect()
    };
    (0..round_count).map(run_round).collect()
}

#[test]
fn sweeps_and_editors_use_at_most_half_of_the_budget_on_average_and_never_all() {
    let rounds = simulate_network(200, |_| None, |_, _| {});
    let percents = rounds.iter().map(|fetches| 100 * fetches.iter().map(|fetch| fetch.1).sum::<u64>() / get_budget());
    let (mean, max) = (percents.clone().sum::<u64>() / rounds.len() as u64, percents.max().unwrap());
    println!("a mean of {mean}% of the budget is used, and at most {max}%");
    assert!(mean <= 50 && max <= 80);
}

#[test]
fn every_client_of_a_mass_return_gets_long_fetches_and_their_load_ends() {
    let rounds = simulate_network(3500, |mailbox| RETURNING.contains(&mailbox).then_some(0), |_, _| {});
    let mut answer_rounds = vec![Vec::new(); MAILBOX_COUNT as usize];
    for (round, fetches) in rounds.iter().enumerate() {
        fetches.iter().filter(|fetch| fetch.2).for_each(|(id, ..)| answer_rounds[id.client.0 as usize].push(round));
    }
    // Five passes read about 30 cells.
    let mut fifth_pass_rounds = Vec::from_iter(RETURNING.map(|mailbox| answer_rounds[mailbox as usize][9]));
    fifth_pass_rounds.sort_unstable();
    let overload_rounds = rounds.iter().rposition(|fetches| fetches.iter().any(|fetch| !fetch.2)).unwrap();
    let [median, max] = [RETURNING.len() / 2, RETURNING.len() - 1].map(|index| fifth_pass_rounds[index]);
    println!("five passes take a median of {median} rounds and at most {max}; the overload lasts {overload_rounds}");
    assert!(max <= 500 && overload_rounds < 3400);
}

#[test]
fn all_mail_of_a_mass_return_is_read_and_its_late_passes_yield_to_later_returns() {
    // The mailboxes, their round of return, the cells of each, and the limits of the median and the maximum rounds.
    let groups = [
        (RETURNING.start..4000, 0, 1, [30, 250]),
        (4000..4950, 0, 30, [200, 600]),
        (4950..RETURNING.end, 0, 400, [1800, 2 * DAY_ROUNDS]),
        (2700..2720, 480, 30, [40, 90]),
    ];
    let (mut model, mut readers) = (Model::new(1, ROWS_PER_ROUND, 1), std::collections::BTreeMap::new());
    for (mailboxes, return_round, cell_count, _) in groups.clone() {
        let end_row = (FIRST_ROUND + return_round) * ROWS_PER_ROUND;
        for mailbox in mailboxes {
            let mut backlog = Backlog::default();
            backlog.add_cells(model.draw_cells(cell_count, end_row - 3 * DAY_ROUNDS * ROWS_PER_ROUND..end_row));
            readers.insert(mailbox, (backlog, 0));
        }
    }
    let get_return_round = |mailbox| groups.iter().find(|group| group.0.contains(&mailbox)).map(|group| group.1);
    let code = create_scheme().code;
    simulate_network(2 * DAY_ROUNDS, get_return_round, |id, header| {
        let Some((backlog, last_round)) = readers.get_mut(&id.client.0) else { return };
        let polls = (!backlog.cells.is_empty()).then(|| backlog.choose_polls(id.round, header, code, &[]));
        for poll in polls.into_iter().flatten() {
            let Some(Poll::Cell(position)) = poll else { continue };
            backlog.remove_cell(position);
            *last_round = id.round + 1 - FIRST_ROUND;
        }
    });
    for (mailboxes, return_round, cell_count, limits) in groups {
        assert!(readers.range(mailboxes.clone()).all(|(_, (backlog, _))| backlog.cells.is_empty()), "{mailboxes:?}");
        let mut rounds = Vec::from_iter(readers.range(mailboxes).map(|(_, (_, last_round))| last_round - return_round));
        rounds.sort_unstable();
        let (median, max) = (rounds[rounds.len() / 2], rounds[rounds.len() - 1]);
        println!("| {cell_count} cells from round {return_round} of a mass return | {median} | {max} |");
        assert!(median <= limits[0] && max <= limits[1]);
    }
}

/// One pass reads a single cell.
#[test]
#[should_panic(expected = "the first pass is late")]
fn every_client_of_a_mass_return_has_a_pass_within_5_rounds() {
    let rounds = simulate_network(5, |mailbox| RETURNING.contains(&mailbox).then_some(0), |_, _| {});
    let answers =
        rounds.iter().flatten().filter(|(id, _, is_answered)| *is_answered && RETURNING.contains(&id.client.0));
    assert!(answers.count() >= 2 * RETURNING.len(), "the first pass is late");
}
