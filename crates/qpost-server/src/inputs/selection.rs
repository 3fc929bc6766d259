//! How a leader picks inputs and their dealers.
//!
//! A dealer may lack inputs, since its missing shares are corrected. So no input costs a dealer, and whether an
//! input is selected does not depend on the others.

use std::collections::BTreeMap;

use qpost_protocol::{Digest, ServerId, ServerSet, SubmissionId, SubmissionSet};

use super::{Holdings, Selection};

/// The inputs that an attempt may leave out in any case, since holdings differ slightly.
pub const MIN_TOLERATED_OMISSIONS: usize = 2;

/// The servers that inputs of one kind need.
#[derive(Clone, Copy)]
pub struct InputQuorum {
    /// The fewest dealers.
    pub quorum: usize,
    pub threshold: usize,
    /// The dealers beyond `quorum` without which the attempt starts with a correction.
    pub spare_count: usize,
}

/// Returns the inputs that more than half of `holdings` have. Their candidates come from the smaller half, so a
/// server that reports more than every honest server adds none. That needs an honest majority, so it returns `None` for
/// fewer holdings than `quorum`, which exceeds twice the threshold.
fn find_majority_inputs(holdings: &[(ServerId, &Holdings)], quorum: usize) -> Option<SubmissionSet> {
    if holdings.len() < quorum {
        return None;
    }
    let mut sets: Vec<&SubmissionSet> = holdings.iter().map(|(_, held)| &held.inputs).collect();
    sets.sort_by_cached_key(|held| held.len());
    sets.truncate(holdings.len().div_ceil(2));
    sets.dedup();
    let candidates = sets.into_iter().fold(SubmissionSet::default(), |candidates, held| candidates.union(held));
    let lacking_counts = count_lacking(holdings.iter().map(|&(_, held)| held), &candidates);
    let minority = lacking_counts.into_iter().filter(|&(_, count)| 2 * count >= holdings.len());
    Some(candidates.difference(&minority.map(|(id, _)| id).collect()))
}

/// Returns how many of `holdings` lack each of `inputs`, unless none does.
pub(super) fn count_lacking<'a>(
    holdings: impl Iterator<Item = &'a Holdings>,
    inputs: &SubmissionSet,
) -> BTreeMap<SubmissionId, usize> {
    let mut counts = BTreeMap::new();
    for held in holdings {
        inputs.difference(&held.inputs).iter().for_each(|id| *counts.entry(id).or_default() += 1);
    }
    counts
}

/// Returns the `complete` holders, which need no correction, if they are enough or all `holders`. Returns no dealer otherwise.
pub fn select_dealers(complete: ServerSet, holders: &ServerSet, required: InputQuorum) -> ServerSet {
    if complete.len() >= holders.len().min(required.quorum + required.spare_count) {
        complete
    } else {
        ServerSet::default()
    }
}

/// Selects inputs and at least `quorum` holders. Returns `None` if there are too few of either.
///
/// Servers excuse the omission of an input that more than `threshold` holders lack. Byzantine servers can report differently
/// to each server, so the leader must select one that up to `2 threshold` lack, unless it is among a few that would
/// add erasures to a correction. That exception does not apply to an input for which `is_overdue` holds.
pub fn select_inputs(
    holdings: &[(ServerId, &Holdings)],
    required @ InputQuorum { quorum, threshold, .. }: InputQuorum,
    is_overdue: impl Fn(SubmissionId) -> bool,
) -> Option<Selection> {
    let mut holdings = Vec::from_iter(holdings.iter().copied().filter(|(_, held)| !held.inputs.is_empty()));
    let candidates = find_majority_inputs(&holdings, quorum)?;
    holdings.retain(|(_, held)| held.is_informative(&candidates));
    let spare_count = holdings.len().checked_sub(quorum)?;
    let lacking_counts = count_lacking(holdings.iter().map(|&(_, held)| held), &candidates);
    let list_omitted = |max_lacking_count: usize| -> SubmissionSet {
        let get_limit = |id| if is_overdue(id) { 2 * threshold } else { max_lacking_count };
        lacking_counts.iter().filter(|&(&id, &count)| count > get_limit(id)).map(|(&id, _)| id).collect()
    };
    let mut omitted = list_omitted(spare_count.min(threshold));
    // With fewer spare holders, inputs that do not decode could abort the attempt.
    if spare_count >= threshold && omitted.len() > MIN_TOLERATED_OMISSIONS.max(candidates.len() / 20) {
        omitted = list_omitted(2 * threshold);
    }
    let inputs = candidates.difference(&omitted);
    let incomplete = inputs.intersection(&lacking_counts.into_keys().collect());

    let holders: ServerSet = holdings.iter().map(|&(id, _)| id).collect();
    let complete = holdings.iter().filter(|(_, held)| incomplete.difference(&held.inputs).is_empty());
    let mut complete_by_digest: BTreeMap<Digest, ServerSet> = BTreeMap::new();
    complete.for_each(|&(id, held)| _ = complete_by_digest.entry(held.nonce_digest).or_default().insert(id));
    let (nonce_digest, complete) = complete_by_digest.into_iter().max_by_key(|(_, ids)| ids.len()).unwrap_or_default();
    let dealers = select_dealers(complete, &holders, required);
    (!inputs.is_empty()).then_some(Selection { inputs, holders, dealers, nonce_digest })
}

#[cfg(test)]
pub(super) mod tests {
    use qpost_protocol::ClientId;

    use super::*;

    pub fn create_set(clients: impl IntoIterator<Item = u32>) -> SubmissionSet {
        clients.into_iter().map(|client| SubmissionId { round: 7, client: ClientId(client) }).collect()
    }

    fn create_servers(indices: impl IntoIterator<Item = u16>) -> ServerSet {
        indices.into_iter().map(ServerId).collect()
    }

    /// Returns the holdings of `server_count` servers that have 100 inputs, except where `is_missing(server, client)`.
    pub fn create_holdings(server_count: u32, is_missing: impl Fn(u32, u32) -> bool) -> Vec<Holdings> {
        let create_inputs = |server| create_set((0..100).filter(|&client| !is_missing(server, client)));
        (0..server_count)
            .map(|server| Holdings { inputs: create_inputs(server), is_supplied: true, ..Holdings::default() })
            .collect()
    }

    /// Selects with the quorum and threshold of 20 servers.
    pub fn select_from(holdings: &[Holdings], is_overdue: bool) -> Option<Selection> {
        select_inputs(
            &Vec::from_iter((0..).map(ServerId).zip(holdings)),
            InputQuorum { quorum: 14, threshold: 4, spare_count: 4 },
            |_| is_overdue,
        )
    }

    #[test]
    fn few_incomplete_holders_deal_only_in_a_correction() {
        let selection = select_from(&create_holdings(20, |server, client| server < 2 && client == 5), false);
        let inputs = create_set(0..100);
        let (holders, dealers) = (create_servers(0..20), create_servers(2..20));
        assert_eq!(selection, Some(Selection { inputs, holders, dealers, nonce_digest: [0; 32] }));
    }

    #[test]
    fn dealers_have_equal_nonces_and_refuse_others() {
        let create_report = |nonce| {
            let nonces = create_set(0..100)
                .iter()
                .map(|id| (id, [qpost_field::Fp::new(nonce * id.client.0); 2]))
                .collect::<Vec<_>>();
            Holdings::new(&nonces, true, SubmissionSet::default())
        };
        for (minority_count, expected_dealers) in [(2, 2..20), (3, 0..0)] {
            let holdings = Vec::from_iter((0..20).map(|server| create_report(u32::from(server < minority_count))));
            let Selection { inputs, holders, dealers, nonce_digest, .. } = select_from(&holdings, false).unwrap();
            assert_eq!((inputs.len(), holders.len(), &dealers), (100, 20, &create_servers(expected_dealers)));
            assert!(holdings[0].check_dealers(ServerId(0), &dealers, nonce_digest).is_ok());
            assert!(holdings[19].check_dealers(ServerId(19), &holders, nonce_digest).is_ok());
            assert!(holdings[0].check_dealers(ServerId(0), &holders, nonce_digest).is_err());
        }
    }

    #[test]
    fn clients_with_wrong_macs_cost_no_dealer_and_no_other_input() {
        for lacking_count in 1..=20 {
            let is_missing = |server, client| client < 90 && (server + client) % 20 < lacking_count;
            let selection = select_from(&create_holdings(20, is_missing), false).unwrap();
            assert_eq!(selection.inputs, create_set(if lacking_count <= 8 { 0..100 } else { 90..100 }));
            let expected_dealer_count = if lacking_count <= 8 { 0 } else { 20 };
            assert_eq!((selection.holders.len(), selection.dealers.len()), (20, expected_dealer_count));
        }
    }

    #[test]
    fn single_input_that_would_need_a_correction_waits_until_it_is_overdue() {
        let holdings = create_holdings(20, |server, client| server < 5 && client == 0);
        assert_eq!(select_from(&holdings, false).unwrap().inputs, create_set(1..100));
        assert_eq!(select_from(&holdings, true).unwrap().inputs, create_set(0..100));
    }

    #[test]
    fn with_few_spare_holders_every_input_has_a_quorum() {
        let holdings = create_holdings(16, |server, client| server < client % 4);
        let expected = create_set((0..100).filter(|client| client % 4 < 3));
        assert_eq!(select_from(&holdings, false).unwrap().inputs, expected);
        assert_eq!(select_from(&holdings[..13], false), None);
    }

    #[test]
    fn restarted_server_is_no_holder() {
        let mut holdings = create_holdings(20, |server, client| server == 0 || (server == 1 && client > 40));
        holdings[1].is_supplied = false;
        let selection = select_from(&holdings, false).unwrap();
        assert_eq!((selection.holders, selection.dealers), (create_servers(2..20), create_servers(2..20)));
    }

    #[test]
    fn invented_inputs_of_an_empty_epoch_are_no_candidates() {
        let mut holdings = create_holdings(20, |_, _| true);
        for (round, held) in (0..2).zip(&mut holdings) {
            held.inputs = (0..1000).map(|client| SubmissionId { round, client: ClientId(client) }).collect();
        }
        assert_eq!(find_majority_inputs(&Vec::from_iter((0..).map(ServerId).zip(&holdings[..2])), 14), None);
        assert_eq!(select_from(&holdings, false), None);
    }

    #[test]
    fn invented_inputs_are_not_selected() {
        let mut holdings = create_holdings(20, |_, _| false);
        holdings[..4].iter_mut().for_each(|held| held.inputs = create_set(0..100_000));
        assert_eq!(select_from(&holdings, true).unwrap().inputs, create_set(0..100));
    }
}
