//! The schedules of all 5,000 mailboxes together, under the servers' budget of long fetches.

use std::time::Duration;

use qpost_protocol::code::Code;
use qpost_protocol::parameters::Parameters;
use qpost_protocol::poll::{FetchScheme, get_long_budget, select_deferred_fetches};
use qpost_protocol::{Round, SubmissionId};

use super::model::*;
use crate::polling::{PublicInputs, Schedule};

const MAILBOX_COUNT: u32 = 5000;
/// The first mailboxes, which belong to editors with 12 each.
const EDITOR_MAILBOX_COUNT: u32 = 300;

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
pub fn simulate_network(round_count: u64, get_return_round: impl Fn(u32) -> Option<u64>) -> Vec<Vec<LongFetch>> {
    const FIRST_ROUND: Round = 2 * RETENTION_ROUNDS;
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
        let costs = Vec::from_iter(online.map(|mailbox| get_inputs(FIRST_ROUND + offset, mailbox)).map(|inputs| {
            let header = schedules[inputs.mailbox.0 as usize].choose_header(&inputs);
            (SubmissionId { round: inputs.round, client: inputs.mailbox }, scheme.get_fetch_cost(&header))
        }));
        let deferred = select_deferred_fetches(&costs, get_budget());
        for (id, _) in &costs {
            let (schedule, inputs) = (&mut schedules[id.client.0 as usize], get_inputs(id.round, id.client.0));
            schedule.record_rows(&inputs, get_rows(id.round));
            if !deferred.contains(id) {
                schedule.record_answer(&inputs);
            }
        }
        costs.into_iter().filter(|&(_, cost)| cost > 0).map(|(id, cost)| (id, cost, !deferred.contains(&id))).collect()
    };
    (0..round_count).map(run_round).collect()
}

#[test]
fn sweeps_and_editors_use_under_a_quarter_of_the_budget_on_average_and_never_all() {
    let rounds = simulate_network(200, |_| None);
    let percents = rounds.iter().map(|fetches| 100 * fetches.iter().map(|fetch| fetch.1).sum::<u64>() / get_budget());
    let (mean, max) = (percents.clone().sum::<u64>() / rounds.len() as u64, percents.max().unwrap());
    println!("a mean of {mean}% of the budget is used, and at most {max}%");
    assert!(mean < 25 && max <= 80);
}

#[test]
fn every_client_of_a_mass_return_gets_long_fetches_and_their_load_ends() {
    const RETURNING: std::ops::Range<u32> = 2800..MAILBOX_COUNT;
    let rounds = simulate_network(3500, |mailbox| RETURNING.contains(&mailbox).then_some(0));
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
