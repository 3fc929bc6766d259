//! Location of Byzantine servers: every Byzantine dealer is accused, and no honest server is.

use std::collections::{BTreeMap, BTreeSet};

use qpost_field::{Fp, get_party_point};
use qpost_mpc::layer::{Request, Shared, open, run_layer};
use qpost_mpc::memory::{Action, MemoryNetwork, share_tensor};
use qpost_mpc::{Layout, MpcError, Step};
use qpost_protocol::{ServerId, ServerSet};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::world::*;

/// Each step that deals, and the first step that must not follow its corruption, since it reveals something.
const DEALING_STEPS: [(Step, Option<Step>); 9] = [
    (Step::Powers, Some(Step::PowerSums)),
    (Step::ProductCheck, Some(Step::ProductErrors)),
    (Step::Permutations, Some(Step::Input)),
    (Step::Inversion, Some(Step::Positions)),
    (Step::Positions, Some(Step::Input)),
    (Step::Input, Some(Step::FirstStage)),
    (Step::FirstStage, Some(Step::Validation)),
    (Step::Addresses, Some(Step::Results)),
    (Step::Results, None),
];

/// Runs a round in which all holders deal, and `byzantine_servers` corrupt their dealings of `step` for `victims`. Returns the world, and
/// the servers that finish the round.
async fn run_corrupted_round(
    step: Step,
    is_robust: bool,
    byzantine_servers: &ServerSet,
    victims: &ServerSet,
) -> (World, ServerSet) {
    let (mut world, byzantine_servers, victims) = (World::new(20, 4, 1), byzantine_servers.clone(), victims.clone());
    world.network.set_configuration(move |config| (config.is_robust, config.spare_dealer_count) = (is_robust, 20));
    world.network.set_interceptor(move |envelope| {
        if envelope.step == step && byzantine_servers.contains(envelope.sender) && victims.contains(envelope.receiver) {
            corrupt_payload(envelope);
        }
        Action::Deliver
    });
    let messages = world.create_messages(6, 3);
    let group = world.share_messages(&messages);
    let results = world.run_shuffle(&[group]).await;
    let holders = world.try_commit_round(results, &messages);
    (world, holders)
}

#[tokio::test(start_paused = true)]
async fn every_server_accuses_each_inconsistent_dealer_before_anything_is_opened() {
    let (byzantine_servers, honest) = (create_servers(0..4), create_servers(4..20));
    for (step, forbidden_step) in DEALING_STEPS {
        let (mut world, holders) = run_corrupted_round(step, false, &byzantine_servers, &honest).await;
        let sent_steps: BTreeSet<Step> = world.network.get_sent_bytes().into_keys().map(|(_, step)| step).collect();
        assert!(holders.is_empty() && forbidden_step.is_none_or(|step| !sent_steps.contains(&step)), "step {step:?}");
        let evidence: BTreeMap<_, _> = world.network.take_evidence().into_iter().collect();
        assert!(honest.iter().all(|id| evidence[&id].accused == byzantine_servers), "step {step:?}: {evidence:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn single_victim_accuses_its_dealers_and_is_never_accused() {
    let (byzantine_servers, victim) = (create_servers(0..4), get_server(12));
    for (step, _) in DEALING_STEPS {
        let (mut world, _) = run_corrupted_round(step, true, &byzantine_servers, &ServerSet::from_iter([victim])).await;
        let evidence = world.network.take_evidence();
        assert!(
            evidence.iter().all(|(_, own)| own.accused.is_subset(&byzantine_servers)),
            "step {step:?}: {evidence:?}"
        );
        assert!(
            evidence.iter().any(|(id, own)| *id == victim && own.accused == byzantine_servers),
            "step {step:?}: {evidence:?}"
        );
    }
}

/// Squares a tensor among 20 servers with threshold 4. Each server adds `get_error` to one of its products. Returns the
/// servers that an honest one accuses, and asserts that the result is right if there are any.
async fn square_with_errors(mut network: MemoryNetwork, lanes: usize, get_error: impl Fn(ServerId) -> Fp) -> ServerSet {
    let (servers, layout) = (create_servers(0..20), Layout::new([2, 3, 5], lanes, lanes + 3));
    let shares = share_tensor(layout, &servers, &mut ChaCha20Rng::seed_from_u64(1), |_, row, _| Fp::new(row as u32));
    network.set_configuration(|config| config.is_robust = true);
    let results = network
        .run_attempt(&servers, get_server(19), 4, async |session| {
            let own_id = session.get_config().own_id;
            let mut squares = shares[&own_id].multiply_elements(&shares[&own_id]);
            squares.get_plane_mut(1, 1)[2] += get_error(own_id);
            let request = Request::transpose(Shared::new(squares.get_layout(), servers.clone(), Some(squares)), lanes);
            let [squares] = run_layer(session, Step::Powers, [request]).await?;
            Ok(open(session, Step::PowerSums, [&squares]).await?[0].get_value(1, lanes, 2))
        })
        .await;
    let evidence = network.take_evidence().into_iter().find(|(id, _)| *id == get_server(19));
    let expected = if evidence.is_some() { Ok(Fp::new(4)) } else { Err(MpcError::NonzeroSyndrome) };
    assert!(results.values().all(|result| *result == expected), "{results:?}");
    evidence.map(|(_, own)| own.accused).unwrap_or_default()
}

#[tokio::test(start_paused = true)]
async fn dealers_of_wrong_values_are_removed_within_the_safe_radius() {
    // 3 lanes leave 7 syndromes, and 2 lanes leave 9.
    for (lanes, byzantine_count, expected_count) in [(3, 1, 1), (3, 3, 3), (3, 4, 0), (2, 4, 4)] {
        let get_error = |id| Fp::new(create_servers(0..byzantine_count).contains(id).into());
        assert_eq!(
            square_with_errors(MemoryNetwork::new(1), lanes, get_error).await,
            create_servers(0..expected_count)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn errors_that_decode_to_honest_servers_accuse_nobody() {
    // 4 lanes leave 5 syndromes. The errors agree with a product polynomial that is nonzero at servers 0 to 5.
    let roots: Vec<Fp> = create_servers(6..20).iter().map(|id| get_party_point(id.0)).collect();
    let get_error = |id: ServerId| {
        let value = roots.iter().fold(Fp::ONE, |product, &root| product * (get_party_point(id.0) - root));
        if create_servers(0..4).contains(id) { value } else { Fp::ZERO }
    };
    assert_eq!(square_with_errors(MemoryNetwork::new(1), 4, get_error).await, ServerSet::default());
}

#[tokio::test(start_paused = true)]
async fn byzantine_server_that_leaves_before_the_location_is_accused() {
    let (byzantine_server, mut network) = (get_server(3), MemoryNetwork::new(1));
    network.set_interceptor(move |envelope| {
        if (envelope.sender, envelope.step) == (byzantine_server, Step::DegreeCheck) {
            Action::Crash
        } else {
            Action::Deliver
        }
    });
    assert_eq!(
        square_with_errors(network, 3, |id| Fp::new((id == byzantine_server).into())).await,
        create_servers([3])
    );
}
