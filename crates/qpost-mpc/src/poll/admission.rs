//! Fills an attempt's budget with fetches, in a public order: the scheduled short ones, the long ones, and then repetitions.
//!
//! A leader chooses only the size of the budget, and so cannot choose the clients whose fetches are deferred.

use std::collections::{BTreeMap, BTreeSet};

use qpost_protocol::SubmissionId;
use qpost_protocol::poll::{
    FetchHeader, FetchWidth, PriorityLimit, Window, get_answer_rank, is_poll_scheduled, select_deferred_fetches,
    select_excess_fetches,
};

use super::cost::{FetchShape, Work};
use super::plan::{PlannedFetch, PollLimits};

/// The scheduled fetches divided by this are admitted whatever the budget is.
const MIN_ADMITTED_DIVISOR: usize = 8;

/// The decision on the fetches of one attempt.
pub(super) struct Admission {
    /// The predicted work of each admitted fetch.
    pub admitted: BTreeMap<SubmissionId, Work>,
    /// The fetches in whose place no other would fit. A long fetch that is in neither set can be replaced by a short one.
    pub deferred: BTreeSet<SubmissionId>,
    /// The limit for the requests of the next long fetches.
    pub priority_limit: PriorityLimit,
}

struct BudgetAccount {
    is_whole: bool,
    participant_count: usize,
    remaining: Work,
    work_by_shape: BTreeMap<FetchShape, Work>,
    admitted: BTreeMap<SubmissionId, Work>,
}

impl BudgetAccount {
    fn get_width(&self, fetch: &PlannedFetch) -> FetchWidth {
        fetch.scheme.get_width(&fetch.header, self.is_whole)
    }

    fn predict_work(&mut self, fetch: &PlannedFetch) -> Work {
        let shape = FetchShape::new(fetch.scheme, &fetch.header.window, self.get_width(fetch));
        *self.work_by_shape.entry(shape).or_insert_with(|| shape.predict_work(self.participant_count))
    }

    /// Admits the first `min_count` of `fetches`, and the next ones until one does not fit. Returns whether it has admitted all.
    fn admit_prefix(&mut self, fetches: &[&PlannedFetch], min_count: usize) -> bool {
        fetches.iter().enumerate().all(|(index, fetch)| {
            let work = self.predict_work(fetch);
            let is_admitted = index < min_count || work.fits_budget(self.remaining);
            // No later class may take what the first deferred fetch leaves.
            self.remaining =
                if is_admitted { self.remaining.combine_with(work, u64::saturating_sub) } else { Work::default() };
            self.admitted.extend(is_admitted.then_some((fetch.id, work)));
            is_admitted
        })
    }

    /// Returns the [cost](qpost_protocol::poll::Demand::cost) of the long fetches that fit what remains, if they have the
    /// scheme of `example`. The shortest ones have the most bytes for their cost.
    fn convert_remainder(&mut self, example: &PlannedFetch) -> u64 {
        let window = Window::from_end(1 << 30).with_lagging_rows(0..1, 0);
        let header = FetchHeader { window, max_width: FetchWidth::Half, ..FetchHeader::default() };
        let byte_count = self.predict_work(&PlannedFetch { header, ..*example }).bytes.max(1);
        let cost = example.scheme.get_fetch_cost(1, FetchWidth::Half);
        self.remaining.bytes.saturating_mul(cost / byte_count).min(self.remaining.multiplications)
    }
}

/// Decides which of `fetches`, whose windows must be valid, an attempt of `participant_count` servers answers within `limits`.
pub(super) fn admit_fetches(fetches: &[PlannedFetch], limits: PollLimits, participant_count: usize) -> Admission {
    let PollLimits { is_whole, budget, long_budget, batch_budget } = limits;
    let (work_by_shape, admitted) = Default::default();
    let mut account = BudgetAccount { is_whole, participant_count, remaining: budget, work_by_shape, admitted };
    let mut deferred =
        select_excess_fetches(fetches.iter().map(|fetch| (fetch.id, account.get_width(fetch))), batch_budget);
    let mut candidates = Vec::from_iter(fetches.iter().filter(|fetch| !deferred.contains(&fetch.id)));
    candidates.sort_by_cached_key(|fetch| get_answer_rank(fetch.id));
    let min_count =
        candidates.iter().filter(|fetch| is_poll_scheduled(fetch.id)).count().div_ceil(MIN_ADMITTED_DIVISOR);
    let (mut long, short): (Vec<_>, Vec<&PlannedFetch>) = candidates.into_iter().partition(|fetch| fetch.is_long());
    let (scheduled, repetitions) = short.split_at(short.partition_point(|fetch| is_poll_scheduled(fetch.id)));
    let has_all_scheduled = account.admit_prefix(scheduled, min_count);

    let long_budget = fetches.first().map_or(0, |fetch| account.convert_remainder(fetch)).min(long_budget);
    let get_cost_factor = |fetch: &PlannedFetch| {
        fetch.scheme.get_batch_count(account.get_width(fetch)) / fetch.scheme.get_batch_count(fetch.header.max_width)
    };
    let requests = (fetches.iter())
        .map(|fetch| fetch.scheme.get_next_demand(fetch.id, &fetch.header).multiply_cost(get_cost_factor(fetch)));
    let priority_limit = PriorityLimit::from_requests(requests, long_budget);
    let demands =
        long.iter().map(|fetch| fetch.scheme.get_demand(fetch.id, &fetch.header).multiply_cost(get_cost_factor(fetch)));
    let refused = select_deferred_fetches(demands, long_budget);
    long.retain(|fetch| !refused.contains(&fetch.id));
    account.admit_prefix(&long, usize::MAX);

    let has_all_short = account.admit_prefix(repetitions, account.admitted.is_empty().into()) && has_all_scheduled;
    if !has_all_short {
        deferred.extend(fetches.iter().map(|fetch| fetch.id).filter(|id| !account.admitted.contains_key(id)));
    }
    Admission { admitted: account.admitted, deferred, priority_limit }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use qpost_protocol::parameters::Parameters;
    use qpost_protocol::poll::{FetchScheme, get_batch_budget, get_long_budget};
    use qpost_protocol::{ClientId, Round};

    use super::*;

    const CLIENT_COUNT: u32 = 320;

    fn create_parameters() -> Parameters {
        Parameters::derive_defaults(100, CLIENT_COUNT as usize, Duration::from_secs(60), 0)
    }

    /// Returns a fetch of every client. The first `long_count` are long.
    fn create_fetches(round: Round, long_count: u32) -> Vec<PlannedFetch> {
        let (scheme, short) = (FetchScheme::from_parameters(&create_parameters(), 100), Window::from_end(1 << 20));
        let create_fetch = |client| {
            let window = if client < long_count { short.with_lagging_rows(0..1000, 0) } else { short };
            let header = FetchHeader { window, ..FetchHeader::default() };
            PlannedFetch { id: SubmissionId { round, client: ClientId(client) }, scheme, header }
        };
        (0..CLIENT_COUNT).map(create_fetch).collect()
    }

    /// Admits `fetches` within the work of `short_count` short ones in one resource.
    fn admit_within(fetches: &[PlannedFetch], short_count: u64, is_link_scarce: bool) -> Admission {
        let short = fetches.last().unwrap();
        let work = FetchShape::new(short.scheme, &short.header.window, FetchWidth::Half).predict_work(100);
        let budget = match is_link_scarce {
            true => Work { bytes: short_count * work.bytes, ..Work::UNLIMITED },
            false => Work { multiplications: short_count * work.multiplications, ..Work::UNLIMITED },
        };
        let parameters = create_parameters();
        let (long_budget, batch_budget) = (get_long_budget(&parameters), 2 * get_batch_budget(&parameters));
        admit_fetches(fetches, PollLimits { is_whole: false, budget, long_budget, batch_budget }, 100)
    }

    #[test]
    fn scheduled_fetches_precede_repetitions_and_an_eighth_is_always_admitted() {
        for (short_count, expected) in [(0, [20, 0]), (70, [70, 0]), (200, [160, 40]), (400, [160, 160])] {
            for is_link_scarce in [false, true] {
                let Admission { admitted, deferred, .. } =
                    admit_within(&create_fetches(6, 0), short_count, is_link_scarce);
                let count_admitted =
                    |is_scheduled| admitted.keys().filter(|&&id| is_poll_scheduled(id) == is_scheduled).count();
                assert_eq!([true, false].map(count_admitted), expected, "short_count is {short_count}");
                assert_eq!(admitted.len() + deferred.len(), CLIENT_COUNT as usize);
            }
        }
    }

    #[test]
    fn long_fetches_get_what_the_scheduled_ones_leave_and_precede_repetitions() {
        let (fetches, mut long_counts) = (create_fetches(6, 80), Vec::new());
        for short_count in [100, 160, 2000] {
            let Admission { admitted, .. } = admit_within(&fetches, short_count, true);
            let count_admitted = |is_long: bool, is_scheduled: bool| {
                let is_counted =
                    |fetch: &&PlannedFetch| (fetch.is_long(), is_poll_scheduled(fetch.id)) == (is_long, is_scheduled);
                fetches.iter().filter(is_counted).filter(|fetch| admitted.contains_key(&fetch.id)).count()
            };
            assert_eq!(count_admitted(false, true), short_count.min(120) as usize);
            long_counts.push(count_admitted(true, true));
        }
        assert!(matches!(long_counts[..], [1, 2..40, 40]), "long_counts is {long_counts:?}");
    }

    /// A leader that sets the budget to zero whenever it would admit a chosen client is such a case.
    #[test]
    fn least_budget_admits_every_client_within_13_passes() {
        let mut latest_rounds = BTreeMap::from_iter((0..CLIENT_COUNT).map(|client| (ClientId(client), 0)));
        for round in 0..400 {
            let admitted = admit_within(&create_fetches(round, 0), 0, true).admitted;
            latest_rounds.extend(admitted.keys().map(|id| (id.client, round)));
            assert!(latest_rounds.values().all(|latest| round - latest <= 26), "round is {round}");
        }
    }
}
