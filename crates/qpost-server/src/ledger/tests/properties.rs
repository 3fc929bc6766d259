//! Invariants under random histories, and parsers under random damage.

use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;
use qpost_protocol::parameters::get_threshold;
use qpost_protocol::wire::{Hello, Request};

use super::snapshots::Replica;
use super::*;

fn create_config() -> ProptestConfig {
    ProptestConfig { cases: 24, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() }
}

fn generate_mutations() -> impl Strategy<Value = Vec<(Index, u8)>> {
    prop::collection::vec((any::<Index>(), 1..=255u8), 40)
}

fn mutate_bytes(bytes: &[u8], (index, mask): (Index, u8)) -> Vec<u8> {
    let mut mutated = bytes.to_vec();
    mutated[index.index(bytes.len())] ^= mask;
    mutated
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
            let former = state.revoked_servers.union(&state.departed_servers.keys().copied().collect());
            prop_assert!(former.intersection(&state.get_member_set()).is_empty());
            prop_assert!(state.threshold >= previous.threshold.max(get_threshold(state.members.len())));
            prop_assert!(state.get_round_quorum() <= state.members.len());
            prop_assert!(state.epoch.threshold >= get_threshold(state.epoch.holders.len()));
            prop_assert!(state.iter_open_epochs().all(|epoch| epoch.get_input_quorum() <= epoch.holders.len()));
        }
    }

    #[test]
    fn damaged_block_neither_panics_nor_changes_the_membership_otherwise(mutations in generate_mutations()) {
        let mut state = create_genesis_state(10);
        state.run_rounds(2, &create_set(0..10));
        let mut block = state.create_action_block(&create_set(0..10));
        block.transactions.push(Transaction::JoinServer(Box::new(create_admission(10, "a")), create_announcement(10, 2)));
        let blocks = mutations.into_iter().filter_map(|mutation| decode(&mutate_bytes(&encode(&block), mutation)).ok());
        for block in blocks.chain([Block { round: u64::MAX, transactions: Vec::new(), ..block.clone() }]) {
            if let Ok(next) = state.apply_block(&block) {
                prop_assert!(next.get_member_set().is_subset(&create_set(0..11)) && next.threshold == 2);
            }
        }
    }

    #[test]
    fn altered_snapshot_is_refused_even_with_a_valid_checksum(mutations in generate_mutations()) {
        let mut replica = Replica::new(10);
        replica.run_rounds(3, &create_set(0..9));
        let (snapshot, state) = (replica.view.encode_snapshot(), &replica.view.state);
        for mutation in mutations {
            let mut altered = mutate_bytes(&snapshot[..snapshot.len() - 8], mutation);
            let checksum = blake3::hash(&altered);
            altered.extend_from_slice(&checksum.as_bytes()[..8]);
            let view = replica.verify_snapshot(&altered);
            prop_assert!(view.ok().is_none_or(|view| view.state.compute_digest() == state.compute_digest()));
        }
    }

    #[test]
    fn altered_hello_or_request_is_not_authentic(mutations in generate_mutations()) {
        let (admission, announcement) = (create_admission(3, "a"), create_announcement(3, 1));
        let order = sign_value(ORGANIZER, Order::Restart(create_genesis_state(10).create_restart(create_set(0..7), 1)));
        let hellos = [Hello::Introduction(Box::new(admission.clone())), Hello::Orders(vec![order.clone()])];
        let network = get_network();
        for mutation in mutations {
            for hello in &hellos {
                match decode(&mutate_bytes(&encode(hello), mutation)) {
                    Ok(Hello::Introduction(altered)) => prop_assert!(*altered == admission || !altered.is_authentic(network)),
                    Ok(Hello::Orders(altered)) => {
                        prop_assert!(altered.iter().all(|altered| *altered == order || !altered.is_authentic(network)));
                    }
                    _ => {}
                }
            }
            if let Ok(Request::Join(altered)) = decode(&mutate_bytes(&encode(&Request::Join(announcement.clone())), mutation)) {
                prop_assert!(!altered.is_signed_by(network, &get_key(3).get_verifying_key()));
            }
        }
    }
}
