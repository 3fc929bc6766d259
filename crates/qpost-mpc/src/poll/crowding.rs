//! Bounds the batches that clients can add by polling the same columns, at their own expense.

use std::collections::BTreeMap;

use qpost_protocol::codec::hash_value;
use qpost_protocol::poll::{PollTarget, Window};

use super::plan::{FetchHeader, PollIndex};

/// The polls that one column of one window may have beyond twice the mean. Uniformly random polls exceed
/// that with a probability below 10^-10 per column.
const COLUMN_POLL_SLACK: usize = 24;

/// A column is crowded if it has more polls than the limit of its window.
pub(super) struct Crowding {
    limits: BTreeMap<Window, usize>,
    /// For each fetch, its polls on crowded columns.
    crowded_counts: Vec<usize>,
}

impl Crowding {
    pub fn new(fetches: &[FetchHeader], column_count: usize) -> Self {
        let (mut column_counts, mut limits) = (BTreeMap::<PollTarget, usize>::new(), BTreeMap::new());
        for target in fetches.iter().flat_map(|fetch| fetch.targets) {
            *column_counts.entry(target).or_default() += 1;
            *limits.entry(target.window).or_default() += 1;
        }
        limits.values_mut().for_each(|limit| *limit = 2 * *limit / column_count + COLUMN_POLL_SLACK);
        let is_crowded = |target: &&PollTarget| column_counts[*target] > limits[&target.window];
        let crowded_counts = fetches.iter().map(|fetch| fetch.targets.iter().filter(is_crowded).count()).collect();
        Self { limits, crowded_counts }
    }

    /// Removes the excess from `queue`, which has polls of one column of `window`.
    ///
    /// Crowding many columns takes many polls of each client, while an honest fetch has few on them. So the fetches with
    /// the most such polls are removed first, and a fetch with only one is never removed.
    pub fn truncate_queue(&self, queue: &mut Vec<PollIndex>, window: Window, row_count: u64) {
        let Some(&limit) = self.limits.get(&window).filter(|&&limit| queue.len() > limit) else { return };
        // The order changes with every commit, so that a repeated poll is answered in the end.
        queue.sort_by_cached_key(|index| {
            (self.crowded_counts[index.fetch], hash_value("poll order", &(row_count, index)))
        });
        queue.truncate(limit.max(queue.partition_point(|index| self.crowded_counts[index.fetch] <= 1)));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::time::Duration;

    use qpost_protocol::ServerId;
    use qpost_protocol::parameters::{FETCH_CELLS, Parameters};
    use qpost_protocol::poll::DigitLayout;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha20Rng;

    use super::super::PollPlan;
    use super::*;

    #[test]
    fn third_of_the_clients_displaces_few_other_polls_and_adds_bounded_batches() {
        const HONEST_COUNT: usize = 3333;
        let parameters = Parameters::derive_defaults(500, 5000, Duration::from_secs(60), 0);
        let window_holders = BTreeMap::from([(Window::Recent, (0..500).map(ServerId).collect())]);
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        // Each bad client has `poll_count` polls on the first `column_count` columns.
        for (poll_count, column_count) in [(1, 1), (2, 1), (2, 12), (3, 20), (6, 1), (6, 40)] {
            let mut create_header = |fetch: usize| {
                let targets = std::array::from_fn(|poll| {
                    let is_aimed = fetch >= HONEST_COUNT && poll < poll_count;
                    let column = rng.random_range(0..if is_aimed { column_count } else { 256 });
                    PollTarget { window: Window::Recent, column }
                });
                FetchHeader { layout: DigitLayout::new(100, 32), targets }
            };
            let headers: Vec<FetchHeader> = (0..5000).map(&mut create_header).collect();
            let plan = PollPlan::new(&parameters, 100, &headers, 0..1, &window_holders);
            let polls = plan.batches.iter().flat_map(|batch| batch.polls.iter().flatten());
            let answered: BTreeSet<_> =
                polls.filter(|index| index.fetch < HONEST_COUNT).map(|index| (index.fetch, index.poll)).collect();
            let (displaced_count, batch_count) = (HONEST_COUNT * FETCH_CELLS - answered.len(), plan.get_batch_count());
            println!(
                "{poll_count} polls on {column_count} columns: {displaced_count} displaced, {batch_count} batches"
            );
            assert!(displaced_count < HONEST_COUNT * FETCH_CELLS / 200 && batch_count < 3000);
            assert!(poll_count > 1 || displaced_count < 5);
        }
    }
}
