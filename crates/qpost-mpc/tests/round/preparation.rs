//! Shuffles whose randomness comes from an earlier attempt.

use std::collections::BTreeSet;

use qpost_mpc::memory::Action;
use qpost_mpc::{MpcError, Preparation, PreparedShuffle, Step, shuffle_cells};

use crate::world::*;

#[tokio::test(start_paused = true)]
async fn prepared_shuffle_and_its_retry_deliver_among_other_servers_with_other_lanes() {
    let mut world = World::new(20, 40, 1);
    let preparations = get_successes(world.run_preparation(40).await);
    assert_eq!(preparations.len(), 20);
    (world.servers, world.lanes.product) = (create_servers(4..24), 2);
    world.network.set_interceptor(|envelope| {
        assert!(![Step::Powers, Step::PowerSums, Step::Permutations].contains(&envelope.step));
        Action::Deliver
    });
    let messages = world.create_messages(38, 20);
    let group = world.share_messages(&messages);
    let groups = [group];
    unwrap_results(world.run_prepared_shuffle(&groups, &preparations).await);
    let results = world.run_prepared_shuffle(&groups, &preparations).await;
    assert_eq!(world.try_commit_round(results, &messages), world.servers);
}

#[tokio::test(start_paused = true)]
async fn wrong_dealing_fails_the_preparation_and_is_located() {
    let byzantine_servers = create_servers(1..5);
    for step in [Step::Powers, Step::ProductCheck, Step::Permutations] {
        let (mut world, senders) = (World::new(20, 40, 1), byzantine_servers.clone());
        world.network.set_configuration(|config| config.spare_dealer_count = config.participants.len());
        world.network.set_interceptor(move |envelope| {
            if envelope.step == step && senders.contains(envelope.sender) {
                corrupt_payload(envelope);
            }
            Action::Deliver
        });
        assert!(get_successes(world.run_preparation(40).await).is_empty(), "step {step:?}");
        assert_eq!(world.take_accused(&byzantine_servers), byzantine_servers, "step {step:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn shuffle_refuses_a_preparation_that_is_too_small() {
    let mut world = World::new(20, 80, 1);
    let preparations = get_successes(world.run_preparation(10).await);
    let messages = world.create_messages(80, 1);
    let group = world.share_messages(&messages);
    let results = world.run_prepared_shuffle(&[group], &preparations).await;
    assert!(results.values().all(|result| matches!(result, Err(MpcError::InvalidArgument(_)))));
}

#[tokio::test(start_paused = true)]
async fn holders_of_different_preparations_open_nothing() {
    let mut world = World::new(20, 40, 1);
    let mut preparations = get_successes(world.run_preparation(40).await);
    preparations.extend(get_successes(world.run_preparation(40).await).into_iter().take(10));
    let messages = world.create_messages(40, 1);
    let group = world.share_messages(&messages);
    assert!(get_successes(world.run_prepared_shuffle(&[group], &preparations).await).is_empty());
    let steps: BTreeSet<Step> = world.network.get_sent_bytes().into_keys().map(|(_, step)| step).collect();
    assert!(!steps.contains(&Step::Validation));
}

#[tokio::test(start_paused = true)]
async fn two_preparations_shuffle_a_backlog_together() {
    let mut world = World::new(20, 40, 1);
    let preparations = get_successes(world.run_preparation(40).await);
    let messages = world.create_messages(80, 50);
    let group = world.share_messages(&messages);
    let results = world.run_prepared_shuffle(&[group], &preparations).await;
    assert_eq!(world.try_commit_round(results, &messages), world.servers);
}

#[tokio::test(start_paused = true)]
async fn shuffle_refuses_a_preparation_that_it_does_not_need() {
    let mut world = World::new(10, 4, 1);
    let (preparations, create_destination) =
        (get_successes(world.run_preparation(4).await), world.build_destination_factory());
    let results = world.network.run_attempt(&world.servers, get_server(0), world.threshold, async |session| {
        let own_id = session.get_config().own_id;
        let describe_preparation = |own: &Preparation| PreparedShuffle {
            id: own.get_id(),
            holders: world.servers.clone(),
            shares: Some(own.clone()),
        };
        let both = preparations[&own_id].iter().map(describe_preparation).collect();
        shuffle_cells(session, world.lanes, Vec::new(), both, create_destination(own_id)).await
    });
    assert!(results.await.values().all(|result| matches!(result, Err(MpcError::InvalidArgument(_)))));
}

#[tokio::test(start_paused = true)]
async fn preparation_is_oversized_only_after_many_clients_have_left() {
    let id = get_successes(World::new(10, 80, 1).run_preparation(80).await)[&get_server(0)][0].get_id();
    assert_eq!([80, 50, 40, 0].map(|submission_count| id.is_oversized(submission_count)), [false, false, true, true]);
}
