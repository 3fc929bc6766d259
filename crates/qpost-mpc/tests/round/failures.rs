//! Servers that crash, fall silent or are slow.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use qpost_mpc::memory::{Action, STEP_TIMEOUT, STRAGGLER_TIMEOUT};
use qpost_mpc::{MpcError, Step};
use qpost_protocol::ServerSet;
use tokio::time::Instant;

use crate::world::*;

/// Makes each of `victims` fail with `action` at its message number `message_index`. The returned flag is
/// set once that has happened.
fn schedule_failure(world: &mut World, victims: ServerSet, message_index: usize, action: Action) -> Arc<AtomicBool> {
    let has_failed = Arc::new(AtomicBool::new(false));
    let (flag, mut sent_counts) = (has_failed.clone(), [0; 256]);
    world.network.set_interceptor(move |envelope| {
        sent_counts[usize::from(envelope.sender.0)] += 1;
        if victims.contains(envelope.sender) && sent_counts[usize::from(envelope.sender.0)] > message_index {
            flag.store(true, Ordering::Relaxed);
            return action;
        }
        Action::Deliver
    });
    has_failed
}

/// Fails 20% of the servers at every fourth message, which is several times in each exchange.
async fn assert_delivery_despite(action: Action) {
    for message_index in (0..).step_by(4) {
        let mut world = World::new(10, 4, message_index as u64);
        let has_failed = schedule_failure(&mut world, create_servers([1, 6]), message_index, action);
        let messages = world.create_messages(4, 3);
        let group = world.share_messages(&messages);
        let shuffled = unwrap_results(world.run_shuffle(&[group]).await);
        world.commit_round(&shuffled, &messages);
        if !has_failed.load(Ordering::Relaxed) {
            return assert!(message_index > 200, "the failures covered the whole round");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn survives_crashes_in_every_exchange() {
    assert_delivery_despite(Action::Crash).await;
}

#[tokio::test(start_paused = true)]
async fn survives_silence_in_every_exchange() {
    assert_delivery_despite(Action::Silence).await;
}

#[tokio::test(start_paused = true)]
async fn a_failed_leader_aborts_the_attempt_and_a_retry_succeeds() {
    for (message_index, action) in (0..200).step_by(13).zip([Action::Crash, Action::Silence].into_iter().cycle()) {
        let mut world = World::new(10, 4, message_index as u64);
        schedule_failure(&mut world, create_servers([0]), message_index, action);
        let messages = world.create_messages(4, 3);
        let groups = [world.share_messages(&messages)];
        assert!(get_successes(world.run_shuffle(&groups).await).is_empty());
        world.servers.remove(get_server(0));
        let shuffled = unwrap_results(world.run_shuffle(&groups).await);
        world.commit_round(&shuffled, &messages);
    }
}

/// Returns the results and the virtual duration of a shuffle among 20 servers.
async fn time_shuffle(victims: ServerSet, action: Action) -> (Results<Shuffled>, std::time::Duration) {
    let (mut world, start) = (World::new(20, 4, 1), Instant::now());
    schedule_failure(&mut world, victims.clone(), 30, action);
    let (leader, create_destination) = (get_server(0), world.build_destination_factory());
    let results = (world.network)
        .run_attempt(&world.servers, leader, world.threshold, async |session| {
            Ok((
                qpost_mpc::shuffle_cells(
                    session,
                    world.lanes,
                    Vec::new(),
                    Vec::new(),
                    create_destination(session.get_config().own_id),
                )
                .await,
                start.elapsed(),
            ))
        })
        .await;
    let results = unwrap_results(results);
    let duration = results.values().map(|(_, duration)| *duration).max().unwrap_or_default();
    (results.into_iter().map(|(id, (result, _))| (id, result)).collect(), duration)
}

#[tokio::test(start_paused = true)]
async fn a_crash_costs_no_straggler_timeout_and_silence_does_not_cost_one_per_exchange() {
    let (results, duration) = time_shuffle(create_servers([5, 6]), Action::Crash).await;
    assert_eq!(unwrap_results(results).len(), 18);
    assert!(duration < STRAGGLER_TIMEOUT);
    let (results, duration) = time_shuffle(create_servers([5, 6]), Action::Silence).await;
    assert_eq!(unwrap_results(results).len(), 18);
    assert!(duration < 2 * STRAGGLER_TIMEOUT, "{duration:?}");
}

#[tokio::test(start_paused = true)]
async fn fails_without_a_timeout_when_the_leader_or_the_quorum_is_lost() {
    let (results, duration) = time_shuffle(create_servers([0]), Action::Crash).await;
    assert!(results.values().any(|result| matches!(result, Err(MpcError::LeaderUnavailable(_)))));
    assert!(get_successes(results).is_empty() && duration < STRAGGLER_TIMEOUT);
    let (results, duration) = time_shuffle(create_servers(1..9), Action::Crash).await;
    assert!(results.values().any(|result| matches!(result, Err(MpcError::QuorumLost { .. }))));
    assert!(get_successes(results).is_empty() && duration < STRAGGLER_TIMEOUT);
}

#[tokio::test(start_paused = true)]
async fn a_slow_sender_or_a_broken_link_excludes_one_server_at_most() {
    for (receiver, action) in [(None, Action::Delay(STEP_TIMEOUT / 4)), (Some(get_server(8)), Action::Drop)] {
        let mut world = World::new(20, 9, 2);
        world.network.set_interceptor(move |envelope| {
            let is_affected = envelope.sender == get_server(3) && receiver.is_none_or(|id| id == envelope.receiver);
            if is_affected { action } else { Action::Deliver }
        });
        let messages = world.create_messages(9, 9);
        let group = world.share_messages(&messages);
        let results = world.run_shuffle(&[group]).await;
        assert!(world.try_commit_round(results, &messages).len() >= 19);
    }
}

#[tokio::test(start_paused = true)]
async fn reporters_that_deny_every_dealing_do_not_stall_a_round() {
    let mut world = World::new(20, 9, 3);
    world.network.set_interceptor(move |envelope| {
        if envelope.step == Step::Report && create_servers(1..5).contains(envelope.sender) {
            // A report is a header of 15 bytes, a set of dealers and a nonce. The empty set is one byte.
            envelope.payload.splice(15..envelope.payload.len() - 32, [0]);
        }
        Action::Deliver
    });
    world.run_round(9, 9).await;
}
