//! Invariants under random histories.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use qpost_protocol::parameters::get_threshold;

use super::*;

fn create_config() -> ProptestConfig {
    ProptestConfig { cases: 24, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() }
}

impl LedgerState {
    pub(super) fn assert_invariants(&self, previous: &Self) {
        let former = self.revocations.servers.union(&self.departures.servers.keys().copied().collect());
        assert!(former.intersection(&self.get_member_set()).is_empty());
        assert!(self.threshold >= previous.threshold.max(get_threshold(self.members.len())));
        assert!(self.get_round_quorum() <= self.members.len());
        assert!(self.epoch.threshold >= get_threshold(self.epoch.holders.len()));
        assert!(self.iter_open_epochs().all(|epoch| epoch.get_input_quorum() <= epoch.holders.len()));
    }
}

proptest! {
    #![proptest_config(create_config())]

    #[test]
    fn random_history_keeps_the_invariants(steps in prop::collection::vec((0..8u8, 0..24u16), 120)) {
        let mut state = create_genesis_state(10);
        for (kind, id) in steps {
            let previous = state.clone();
            _ = match kind {
                0..=2 => state.try_join(id),
                3 => state.try_leave(id),
                4 if id < 4 => state.try_transaction(create_order(Order::RevokeServer(ServerId(id)))),
                _ => {
                    let absent_count = usize::from(id % 4).min(state.members.len() - state.get_round_quorum());
                    state.run_action(&state.members.keys().skip(absent_count).copied().collect());
                    Ok(())
                }
            };
            state.assert_invariants(&previous);
        }
    }
}
