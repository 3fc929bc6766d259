//! Servers that send wrong values. They may abort an attempt, but never change its result.

use std::collections::{BTreeMap, BTreeSet};

use qpost_field::Fp;
use qpost_mpc::layer::{Shared, open};
use qpost_mpc::memory::{Action, MemoryNetwork, share_tensor};
use qpost_mpc::{Layout, Step, Tensor};
use qpost_protocol::parameters::CellLayout;
use qpost_protocol::{ServerId, ServerSet};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::world::*;

/// Runs a round that has an inconsistent, a correctable and an invalid submission, so that it uses every step.
/// Returns whether it committed, in which case the result was verified.
async fn run_round_with_rejections(world: &mut World) -> bool {
    let messages = world.create_messages(6, 6);
    let mut cells = world.build_cells(&messages);
    cells[0][CellLayout::FLAG_INDEX] = Fp::new(2);
    let mut group = world.share_with_all(&cells);
    group.shares.values_mut().for_each(|shares| shares[1][0] = Fp::random(&mut world.rng));
    group.shares.get_mut(&get_server(9)).expect("the server is a dealer")[2][0] += Fp::ONE;
    let results = world.run_shuffle(&[group]).await;
    assert!(results.values().flatten().all(|(_, rejections)| rejections.invalid == [0, 1]));
    !world.try_commit_round(results, &messages[2..]).is_empty()
}

#[tokio::test(start_paused = true)]
async fn corrupting_any_step_never_yields_a_wrong_result() {
    let mut world = World::new(15, 4, 1);
    assert!(run_round_with_rejections(&mut world).await);
    assert_eq!(world.network.take_evidence(), []);
    let steps: BTreeSet<Step> = world.network.get_sent_bytes().into_keys().map(|(_, step)| step).collect();
    assert!([Step::InputErrors, Step::Discard, Step::ProductErrors].iter().all(|step| steps.contains(step)));

    let mut outcomes = BTreeSet::new();
    for step in steps {
        // The Byzantine servers include the leader. They corrupt the messages to one, to some, or to all servers.
        for victims in [create_servers([9]), create_servers(7..11), create_servers(0..15)] {
            world.network.set_interceptor(move |envelope| {
                let is_byzantine = create_servers(0..3).contains(envelope.sender);
                if envelope.step == step && is_byzantine && victims.contains(envelope.receiver) {
                    corrupt_payload(envelope);
                }
                Action::Deliver
            });
            outcomes.insert(run_round_with_rejections(&mut world).await);
            let accused = world.take_accused(&create_servers(0..3));
            assert!(accused.is_subset(&create_servers(0..3)), "step {step:?}: {accused:?} includes an honest server");
        }
    }
    assert_eq!(outcomes.len(), 2, "some corruptions abort the round, and others are corrected");
}

fn create_shares(servers: &ServerSet, layout: Layout) -> BTreeMap<ServerId, Tensor> {
    share_tensor(layout, servers, &mut ChaCha20Rng::seed_from_u64(1), |plane, row, column| {
        Fp::new((100 * plane + 10 * row + column) as u32)
    })
}

#[tokio::test(start_paused = true)]
async fn an_opening_corrects_wrong_shares() {
    let (servers, layout) = (create_servers(0..15), Layout::new([2, 3, 5], 2, 4));
    let (shares, mut network) = (create_shares(&servers, layout), MemoryNetwork::new(2));
    network.set_interceptor(|envelope| {
        if create_servers(0..3).contains(envelope.sender) {
            corrupt_payload(envelope);
        }
        Action::Deliver
    });
    let results = network
        .run_attempt(&servers, get_server(0), 3, async |session| {
            let own_shares = &Shared::new(layout, servers.clone(), shares.get(&session.get_config().own_id).cloned());
            let [opened] = open(session, Step::PowerSums, [own_shares]).await?;
            Ok(opened.get_value(1, 2, 4))
        })
        .await;
    assert!(results.values().all(|result| *result == Ok(Fp::new(124))), "{results:?}");
}

#[tokio::test(start_paused = true)]
async fn a_server_with_a_wrong_share_does_not_return_it() {
    let mut world = World::new(20, 4, 3);
    world.network.set_interceptor(|envelope| {
        let is_affected = envelope.receiver == get_server(12) && create_servers([1, 6, 14]).contains(envelope.sender);
        if envelope.step == Step::Results && is_affected && envelope.payload.len() > 1000 {
            let index = envelope.payload.len() - 1000;
            envelope.payload[index] ^= 1;
        }
        Action::Deliver
    });
    let results = world.run_shuffle(&[]).await;
    assert_eq!(world.try_commit_round(results, &[]), world.servers.difference(&create_servers([12])));
}
