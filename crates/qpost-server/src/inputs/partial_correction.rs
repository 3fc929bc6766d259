//! How a leader limits a correction to the inputs that need it.
//!
//! A report has one digest of all nonces, so holders of different inputs are not comparable among themselves. The leader
//! compares each with its own nonces instead.

use std::collections::BTreeMap;

use qpost_protocol::codec::hash_value;
use qpost_protocol::poll::Nonce;
use qpost_protocol::{Digest, ServerId, ServerSet, SubmissionId, SubmissionSet};

use super::{Holdings, InputQuorum, Selection};

/// Returns the [`Holdings::nonce_digest`] of a server that holds exactly `inputs`, or `None` if `find_nonce` lacks one.
pub fn compute_nonce_digest(
    inputs: &SubmissionSet,
    find_nonce: impl Fn(SubmissionId) -> Option<Nonce>,
) -> Option<Digest> {
    let nonces: Option<Vec<_>> = inputs.iter().map(|id| Some((id, find_nonce(id)?))).collect();
    Some(hash_nonces(&nonces?))
}

pub(super) fn hash_nonces(nonces: &[(SubmissionId, Nonce)]) -> Digest {
    hash_value("input nonces", &nonces)
}

/// Gives `selection`, which has no dealers, those that hold most of its inputs with the leader's nonces. Returns the inputs that
/// some of them lack, which a correction must restore first. The nonce digest then covers only the others.
///
/// It changes nothing and returns `None` if there are too few such holders, or they lack over three quarters of the inputs.
pub fn select_partial_dealers(
    selection: &mut Selection,
    holdings: &[(ServerId, &Holdings)],
    required: InputQuorum,
    find_own_nonce: impl Fn(SubmissionId) -> Option<Nonce>,
) -> Option<SubmissionSet> {
    // The inputs of the holders with each digest, and whether their nonces are the leader's.
    let mut verdicts: BTreeMap<Digest, (&SubmissionSet, bool)> = BTreeMap::new();
    let mut candidates = Vec::new();
    for &(id, held) in holdings.iter().filter(|&&(id, _)| selection.holders.contains(id)) {
        let compare_nonces = || compute_nonce_digest(&held.inputs, &find_own_nonce) == Some(held.nonce_digest);
        let has_own_nonces = match verdicts.get(&held.nonce_digest) {
            Some(&(inputs, verdict)) if *inputs == held.inputs => verdict,
            _ => compare_nonces(),
        };
        verdicts.insert(held.nonce_digest, (&held.inputs, has_own_nonces));
        candidates.extend(has_own_nonces.then(|| (id, selection.inputs.difference(&held.inputs))));
    }
    candidates.sort_by_cached_key(|(_, lacking)| lacking.len());
    let dealer_count = selection.holders.len().min(required.quorum + required.spare_count);
    let lacking_sets = candidates.get(..dealer_count)?.iter().map(|(_, lacking)| lacking);
    let incomplete = lacking_sets.fold(SubmissionSet::default(), |all, lacking| all.union(lacking));
    if 4 * incomplete.len() > 3 * selection.inputs.len() {
        return None;
    }
    selection.nonce_digest = compute_nonce_digest(&selection.inputs.difference(&incomplete), &find_own_nonce)?;
    let dealers = candidates.iter().filter(|(_, lacking)| lacking.difference(&incomplete).is_empty());
    selection.dealers = ServerSet::from_iter(dealers.map(|&(id, _)| id));
    Some(incomplete)
}

#[cfg(test)]
mod tests {
    use qpost_field::Fp;

    use super::super::selection::tests::{create_set, select_from};
    use super::*;

    fn create_nonce(id: SubmissionId, variant: u32) -> Nonce {
        [Fp::new(id.client.0), Fp::new(variant)]
    }

    /// Returns the result for 20 servers. `find_variant(server, client)` is `None` for a missing input, and 0 for the leader's.
    fn select_partially(find_variant: impl Fn(u32, u32) -> Option<u32>) -> (Selection, Option<SubmissionSet>) {
        let create_report = |server| {
            let find_entry = |id: SubmissionId| Some((id, create_nonce(id, find_variant(server, id.client.0)?)));
            Holdings::new(&Vec::from_iter(create_set(0..100).iter().filter_map(find_entry)), true, Default::default())
        };
        let holdings = Vec::from_iter((0..20).map(create_report));
        let mut selection = select_from(&holdings, true).unwrap();
        assert!(selection.dealers.is_empty());
        let (holdings, required) = (
            Vec::from_iter((0..).map(ServerId).zip(&holdings)),
            InputQuorum { quorum: 14, threshold: 4, spare_count: 4 },
        );
        let incomplete = select_partial_dealers(&mut selection, &holdings, required, |id| Some(create_nonce(id, 0)));
        (selection, incomplete)
    }

    #[test]
    fn only_the_inputs_that_a_needed_dealer_lacks_are_corrected() {
        // Server s lacks s + 1 inputs of its own.
        let (selection, incomplete) = select_partially(|server, client| {
            (server >= 5 || !(10 * server..=11 * server).contains(&client)).then_some(0)
        });
        assert_eq!(incomplete, Some(create_set([0, 10, 11, 20, 21, 22])));
        assert_eq!(selection.dealers, (0..3).chain(5..20).map(ServerId).collect());
        let complete = selection.inputs.difference(&incomplete.unwrap());
        assert_eq!(Some(selection.nonce_digest), compute_nonce_digest(&complete, |id| Some(create_nonce(id, 0))));
    }

    #[test]
    fn holder_of_another_sharing_is_no_dealer() {
        let find_variant = |copy_count: u32| {
            move |server, client| match server {
                0..3 => (client != server).then_some(0),
                _ => Some(u32::from(client == 50 && server < 3 + copy_count)),
            }
        };
        let (selection, incomplete) = select_partially(find_variant(2));
        assert_eq!(
            (selection.dealers, incomplete),
            ((0..3).chain(5..20).map(ServerId).collect(), Some(create_set(0..3)))
        );
        let (selection, incomplete) = select_partially(find_variant(3));
        assert_eq!((selection.dealers, incomplete), (ServerSet::default(), None));
    }
}
