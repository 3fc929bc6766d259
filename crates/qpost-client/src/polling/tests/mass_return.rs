//! Clients that return at once after 3 days, and compete for the servers' budget of long fetches.

use std::sync::Arc;

use qpost_protocol::poll::select_deferred_fetches;

use super::model::*;

const RETURN_ROUND: u64 = 2 * RETENTION_ROUNDS;
const ABSENT_ROUNDS: u64 = 3 * DAY_ROUNDS;

/// Returns the network with `1 / divisor` of its budget, and as many of 2,200 returning clients.
fn create_mass_return(divisor: u64) -> (ModelNetwork, Arc<MassReturn>) {
    let mut network = create_network(ROWS_PER_ROUND);
    network.long_budget /= divisor;
    (network, MassReturn::new(network, 2200 / divisor as usize, RETURN_ROUND - ABSENT_ROUNDS..RETURN_ROUND).into())
}

/// Returns the median and the most rounds in which a client that returns `delay_rounds` after the others reads its cells.
fn measure_rounds(
    (network, others): &(ModelNetwork, Arc<MassReturn>),
    delay_rounds: u64,
    cell_count: usize,
    trial_count: u64,
) -> [u64; 2] {
    let mut rounds = Vec::from_iter((0..trial_count).map(|seed| {
        let mut model = Model::join_network(*network, 1, RETURN_ROUND + delay_rounds - ABSENT_ROUNDS - 1, seed);
        model.skip_stored_rows();
        model.mass_return = Some(others.clone());
        model.publish_rounds(ABSENT_ROUNDS, cell_count, 0);
        let round_count = model.drain_backlog(0);
        assert!(model.unread.is_empty(), "cells expired with seed {seed}");
        round_count
    }));
    rounds.sort_unstable();
    let [median, max] = [rounds.len() / 2, rounds.len() - 1].map(|index| rounds[index]);
    println!("| {cell_count} cells from round {delay_rounds} of a mass return | {median} | {max} |");
    [median, max]
}

#[test]
fn single_cell_takes_a_median_of_at_most_20_rounds_as_2200_clients_return() {
    let mass_return = create_mass_return(1);
    let [median, max] = measure_rounds(&mass_return, 0, 1, 300);
    assert!(median <= 20 && max <= 60);
    let admissions = (RETURN_ROUND..RETURN_ROUND + max).map(|round| mass_return.1.compute_admission(round));
    let [fetch_count, deferred_count] = admissions.fold([0, 0], |[fetch_count, deferred_count], admission| {
        let deferred = select_deferred_fetches(admission.demands.iter().copied(), mass_return.0.long_budget);
        [fetch_count + admission.demands.len(), deferred_count + deferred.len()]
    });
    assert!(50 * deferred_count < fetch_count, "{deferred_count} of {fetch_count} long fetches are deferred");
}

#[test]
fn all_mail_of_a_mass_return_is_read_its_late_passes_yield_to_later_returns_and_its_load_ends() {
    let mass_return = create_mass_return(10);
    for (delay_rounds, cell_count, trial_count, limits) in
        [(0, 30, 200, [150, 400]), (0, 400, 20, [700, 1000]), (480, 30, 20, [40, 90])]
    {
        let [median, max] = measure_rounds(&mass_return, delay_rounds, cell_count, trial_count);
        assert!(median <= limits[0] && max <= limits[1]);
    }
    // Only sweeps remain, until their rows expire. A fetch can differ from its request, so they slightly exceed a quarter.
    for round in RETURN_ROUND + 3000..RETURN_ROUND + RETENTION_ROUNDS {
        let admission = mass_return.1.compute_admission(round);
        let (demands, scheme) = (admission.demands.iter(), mass_return.0.scheme);
        let batch_costs = (demands.clone())
            .map(|demand| demand.cost / scheme.get_batch_count(scheme.get_scheduled_width(demand.id)) as u64);
        let (max_cost, total_cost) = (batch_costs.max().unwrap_or(0), demands.map(|demand| demand.cost).sum::<u64>());
        assert!(
            max_cost < 23_000_000 && total_cost <= mass_return.0.long_budget * 27 / 100,
            "in round {round}, max_cost is {max_cost} and total_cost is {total_cost}"
        );
    }
    assert!(mass_return.1.compute_admission(RETURN_ROUND + RETENTION_ROUNDS + 1).demands.is_empty());
}
