//! Requests that are large enough to be dealt in slices.

use qpost_field::Fp;
use qpost_mpc::memory::{Action, MemoryNetwork, share_tensor};
use qpost_mpc::{Layout, MpcError, Request, Step, open, reshare_and_verify};
use qpost_protocol::ServerSet;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::world::*;

const SERVER_COUNT: u16 = 30;
const THRESHOLD: usize = 6;
const PLANE_COUNT: usize = 600;

/// Reshares one sharing per plane. Each of `cheaters` deals a wrong value for `wrong_plane`.
/// Returns whether each server opened the right values.
async fn reshare_planes(network: &mut MemoryNetwork, cheaters: &ServerSet, wrong_plane: usize) -> Results<bool> {
    let (servers, layout) = (create_servers(0..SERVER_COUNT), Layout::new([PLANE_COUNT, 1, 1], 1, 2 * THRESHOLD));
    let shares =
        share_tensor(layout, &servers, &mut ChaCha20Rng::seed_from_u64(1), |plane, _, _| Fp::new(plane as u32));
    let results = network.run_attempt(&servers, get_server(0), THRESHOLD, async |session| {
        let own_id = session.get_config().own_id;
        let mut source = shares[&own_id].clone();
        if cheaters.contains(own_id) {
            source.get_plane_mut(0, wrong_plane)[0] += Fp::ONE;
        }
        let [result] = reshare_and_verify(session, Step::FirstStage, [Request::transpose(source, 1)]).await?;
        let [opened] = open(session, Step::PowerSums, [&result]).await?;
        Ok((0..PLANE_COUNT).all(|plane| opened.get_value(plane, 0, 0) == Fp::new(plane as u32)))
    });
    results.await
}

#[tokio::test(start_paused = true)]
async fn each_server_deals_about_half_of_the_sharings() {
    let mut network = MemoryNetwork::new(1);
    let results = reshare_planes(&mut network, &ServerSet::default(), 0).await;
    assert!(results.values().all(|result| *result == Ok(true)));
    let whole_bytes = 4 * PLANE_COUNT * (usize::from(SERVER_COUNT) - THRESHOLD);
    let bytes = network.get_sent_bytes().into_iter().filter(|((_, step), _)| *step == Step::FirstStage);
    assert!(bytes.map(|(_, bytes)| bytes as usize).max().unwrap() < whole_bytes * 6 / 10);
}

/// As the plane varies, the cheaters are dealers of its slice, witnesses, or some of each.
#[tokio::test(start_paused = true)]
async fn wrong_value_in_any_slice_is_detected_and_located() {
    let cheaters = create_servers(1..=THRESHOLD as u16);
    for wrong_plane in (0..PLANE_COUNT).step_by(37) {
        let mut network = MemoryNetwork::new(wrong_plane as u64);
        let results = reshare_planes(&mut network, &cheaters, wrong_plane).await;
        assert!(results.values().all(|result| *result == Err(MpcError::NonzeroSyndrome)), "{results:?}");
        let evidence = network.take_evidence();
        assert!(evidence.len() == results.len() && evidence.iter().all(|(_, own)| own.accused == cheaters));
    }
}

#[tokio::test(start_paused = true)]
async fn other_holders_replace_dealers_that_fail_in_each_exchange() {
    // Each triple of servers crashes at its first message of one more exchange than the previous triple.
    let (mut network, mut message_counts) = (MemoryNetwork::new(2), [0; 256]);
    let schedule = [create_servers(1..4), create_servers(14..17), create_servers(17..20)];
    network.set_interceptor(move |envelope| {
        let count = &mut message_counts[usize::from(envelope.sender.0)];
        *count += usize::from(envelope.step == Step::FirstStage);
        match schedule.iter().position(|victims| victims.contains(envelope.sender)) {
            Some(exchange) if *count > exchange * usize::from(SERVER_COUNT - 1) => Action::Crash,
            _ => Action::Deliver,
        }
    });
    let results = reshare_planes(&mut network, &ServerSet::default(), 0).await;
    assert_eq!(results.len(), 21, "every triple has crashed");
    assert!(results.values().all(|result| *result == Ok(true)), "{results:?}");
}
