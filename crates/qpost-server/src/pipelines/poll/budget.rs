//! The budget of a poll attempt, which its leader derives from the [capacities](super::capacity) that the servers announce.
//!
//! t servers can announce anything, and something else to each receiver. They neither lower an honest leader's budget below half of
//! the honest servers' middle, nor make an honest server refuse it.

use qpost_mpc::poll::Work;

/// The budget is at least the median capacity divided by this.
const MAX_REDUCTION_FACTOR: u64 = 2;

/// The announced capacities of the live members.
pub struct Capacities {
    /// Each resource is sorted on its own, in descending order.
    ranked: Vec<Work>,
    threshold: usize,
}

impl Capacities {
    pub fn new(announced: &[Work], threshold: usize) -> Self {
        let sort_resource = |get_resource: fn(&Work) -> u64| {
            let mut values = Vec::from_iter(announced.iter().map(get_resource));
            values.sort_unstable();
            values.into_iter().rev()
        };
        let pairs = sort_resource(|work| work.bytes).zip(sort_resource(|work| work.multiplications));
        Self { ranked: pairs.map(|(bytes, multiplications)| Work { bytes, multiplications }).collect(), threshold }
    }

    /// Returns the capacity that `higher_count` servers precede, divided by `divisor`. It is zero if there are no more.
    fn get_ranked_capacity(&self, higher_count: usize, divisor: u64) -> Work {
        let work = self.ranked.get(higher_count).copied().unwrap_or_default();
        Work { bytes: work.bytes / divisor, multiplications: work.multiplications / divisor }
    }

    /// Returns what all but t servers can do, or a part of the median if that is more.
    pub fn choose_budget(&self) -> Work {
        let common = self.get_ranked_capacity(self.ranked.len().saturating_sub(self.threshold + 1), 1);
        common.combine_with(self.get_ranked_capacity(self.ranked.len() / 2, MAX_REDUCTION_FACTOR), u64::max)
    }

    /// Returns the least budget that an honest leader can choose, if t servers have announced less to it.
    pub fn get_min_budget(&self) -> Work {
        self.get_ranked_capacity(self.ranked.len() / 2 + self.threshold, MAX_REDUCTION_FACTOR)
    }

    /// Returns twice the most that it can choose, if t servers have announced more to it.
    pub fn get_max_budget(&self) -> Work {
        let work = self.get_ranked_capacity((self.ranked.len() / 2).saturating_sub(self.threshold + 1), 1);
        work.combine_with(work, u64::saturating_add)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn rank_values(honest: &[u64], byzantine: &[u64]) -> Capacities {
        let announced = honest.iter().chain(byzantine).map(|&value| Work { bytes: value, multiplications: value });
        Capacities::new(&Vec::from_iter(announced), 20)
    }

    #[test]
    fn t_false_capacities_change_no_budget_of_equal_servers_and_a_leader_can_only_halve_or_double_it() {
        for value in [0, u64::MAX] {
            let capacities = rank_values(&[1000; 80], &[value; 20]);
            assert_eq!((capacities.choose_budget().bytes, capacities.get_min_budget().multiplications), (1000, 500));
            assert_eq!(capacities.get_max_budget().bytes, 2000);
        }
        assert_eq!(rank_values(&[[1000; 40], [600; 40]].concat(), &[1000; 20]).choose_budget().bytes, 600);
        assert_eq!(rank_values(&[1000; 79], &[0; 21]).choose_budget().bytes, 500);
    }

    #[test]
    fn equivocating_servers_get_no_honest_budget_refused() {
        let mut rng = StdRng::seed_from_u64(1);
        for honest_count in (50..=80).cycle().take(1000) {
            let honest = Vec::from_iter((0..honest_count).map(|_| 1 << rng.random_range(0..40)));
            let mut draw_values = || Vec::from_iter((0..20).map(|_| 1 << rng.random_range(0..40)));
            for (to_leader, to_verifier) in
                [(vec![0; 20], vec![u64::MAX; 20]), (vec![u64::MAX; 20], vec![0; 20]), (draw_values(), draw_values())]
            {
                let budget = rank_values(&honest, &to_leader).choose_budget();
                let capacities = rank_values(&honest, &to_verifier);
                assert!(capacities.get_min_budget().fits_budget(budget), "honest is {honest:?}");
                assert!(budget.fits_budget(capacities.get_max_budget()), "honest is {honest:?}");
            }
        }
    }
}
