//! Recoveries from `degree + 1` holders, of which no linear check can expose any.

use std::collections::BTreeMap;
use std::ops::Range;

use qpost_protocol::ServerId;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use super::*;
use crate::memory::{MemoryNetwork, reconstruct_elements, share_tensor};

const THRESHOLD: usize = 4;
const LANES: usize = 3;
const SHARING_COUNT: usize = 30;

type Results = BTreeMap<ServerId, Result<Vec<Fp>, MpcError>>;

fn create_set(ids: Range<u16>) -> ServerSet {
    ids.map(ServerId).collect()
}

/// Has servers 0 to 13 tag `values`, and servers 7 to 20 recover them after `alter_shares` has changed those of server 7.
async fn run_recovery(values: &[Fp], alter_shares: impl Fn(&mut [Fp], &mut TagShares)) -> Results {
    let (mut network, layout) = (MemoryNetwork::new(1), Layout::new([1, SHARING_COUNT, LANES], LANES, 6));
    let (first, second, mut rng) = (create_set(0..14), create_set(7..21), ChaCha20Rng::seed_from_u64(1));
    let shares = share_tensor(layout, &first, &mut rng, |_, sharing, lane| values[sharing * LANES + lane]);
    let authenticate = async |session: &mut Session<_>| {
        let own = shares[&session.config.own_id].clone();
        let [keys] = run_layer(session, Step::Results, [request_keys(2 * SHARING_COUNT, LANES)]).await?;
        let (keys, request) = TagKeys::request_tags(keys, Shared::new(layout, first.clone(), Some(own.clone())));
        let [tags] = run_layer(session, Step::Tags, [request]).await?;
        Ok((own.get_shares().to_vec(), keys.add_tags(tags).unwrap()))
    };
    let results = network.run_attempt(&first, ServerId(8), THRESHOLD, authenticate).await;
    let mut stored = BTreeMap::from_iter(results.into_iter().map(|(id, result)| (id, result.unwrap())));
    let (own_values, own_tags) = stored.get_mut(&ServerId(7)).unwrap();
    alter_shares(own_values, own_tags);
    let recover = async |session: &mut Session<_>| {
        let own = stored.get(&session.config.own_id).map(|(values, tags)| (&values[..], tags));
        let values = recover_values(session, 1, (layout, &create_set(7..14)), own).await?;
        Ok(values.into_held().unwrap().get_shares().to_vec())
    };
    let results = network.run_attempt(&second, ServerId(8), THRESHOLD, recover).await;
    assert_eq!((results.len(), network.take_evidence()), (14, Vec::new()));
    results
}

#[tokio::test(start_paused = true)]
async fn fewest_holders_pass_the_values_to_all_participants() {
    let values = Vec::from_iter((0..(SHARING_COUNT * LANES) as u32).map(Fp::new));
    let results = run_recovery(&values, |_, _| {}).await;
    let shares = results.into_iter().map(|(id, result)| (id, result.unwrap())).collect();
    assert!(reconstruct_elements(&shares, LANES, 6) == Some(values));
}

/// With zero values, as in empty mailboxes, an error in a key changes only the tags of the keys.
#[tokio::test(start_paused = true)]
async fn error_in_a_value_a_key_or_a_tag_fails_the_recovery_whatever_the_values_are() {
    for (value, index) in [Fp::ZERO, Fp::new(7)].into_iter().flat_map(|value| [0, 13, 23].map(|index| (value, index))) {
        for kind in 0..3 {
            let add_error = |values: &mut [Fp], own: &mut TagShares| {
                [values, &mut own.keys.0[..], &mut own.tags.0[..]][kind][index] += Fp::ONE;
            };
            let results = run_recovery(&[value; SHARING_COUNT * LANES], add_error).await;
            assert!(results.values().all(Result::is_err), "kind is {kind}, and index is {index}");
            assert!(results.values().any(|result| *result == Err(MpcError::NonzeroSyndrome)));
        }
    }
}
