//! The submissions of a shuffle attempt: each server's report, the leader's choice, and its checks.

use std::collections::BTreeMap;
use std::sync::Arc;

use qpost_mpc::InputGroup;
use qpost_protocol::epoch::Epoch;
use qpost_protocol::poll::Nonce;
use qpost_protocol::submission::CellShare;
use qpost_protocol::{Round, ServerId, ServerSet, SubmissionId, SubmissionSet};

use crate::attempt::Attempt;
use crate::entry::{Entry, HeldShares, ReconstructedShares};
use crate::inputs::{
    Holdings, InputComparison, InputReport, ManifestFault, Selection, compute_nonce_digest, iter_holdings,
    select_inputs, select_partial_dealers,
};
use crate::ledger::LedgerState;
use crate::pipelines::lanes::count_awaited_servers;

/// The submissions that a server holds, by epoch.
pub type EpochHoldings = BTreeMap<u64, Holdings>;
/// The submissions of a manifest, by epoch.
pub type Submissions = BTreeMap<u64, Selection>;
/// The submissions that are corrected before the dealers deal, for each epoch whose dealers may lack some.
pub type IncompleteSubmissions = BTreeMap<u64, SubmissionSet>;

pub fn count_submissions(submissions: &Submissions) -> usize {
    submissions.values().map(|selection| selection.inputs.len()).sum()
}

fn find_nonce(held: &HeldShares, epoch: u64, id: SubmissionId) -> Option<Nonce> {
    Some(held.get(&epoch)?.get(&id)?.nonce)
}

/// Returns whether a commit of a later round has passed over the pending submission `id`.
fn is_overdue(state: &LedgerState, id: SubmissionId) -> bool {
    state.get_last_sealed_round().is_some_and(|round| round > id.round)
}

pub fn describe_holdings(attempt: &Attempt<'_>, entry: &Entry, reconstructed: &ReconstructedShares) -> EpochHoldings {
    let is_supplied = entry.forwarded_pieces.count_senders(attempt.id.round) >= count_awaited_servers(attempt);
    let describe_shares = |(&epoch, shares): (&u64, &BTreeMap<SubmissionId, CellShare>)| {
        let refuted = reconstructed.refuted.get(&epoch).cloned().unwrap_or_default();
        let nonces = Vec::from_iter(shares.iter().map(|(&id, share)| (id, share.nonce)));
        (epoch, Holdings::new(&nonces, is_supplied, refuted))
    };
    reconstructed.held.iter().map(describe_shares).collect()
}

pub fn select_submissions<Details>(
    attempt: &Attempt<'_>,
    reports: &BTreeMap<ServerId, InputReport<Details>>,
) -> Submissions {
    let state = attempt.state;
    let inputs = state.iter_open_epochs().filter_map(|epoch| {
        let holdings = Vec::from_iter(
            iter_holdings(reports, epoch.number).filter(|&(id, _)| epoch.find_holder_index(id).is_some()),
        );
        let quorum = attempt.get_input_quorum(state.get_input_quorum(epoch));
        let mut selection = select_inputs(&holdings, quorum, |id| is_overdue(state, id))?;
        selection.dealers = attempt.remove_corrected_dealers(&selection.dealers, quorum);
        Some((epoch.number, selection))
    });
    inputs.collect()
}

/// Finds dealers for those of `submissions` that have none, by comparing `reports` with the leader's `held` shares.
pub fn limit_corrections<Details>(
    attempt: &Attempt<'_>,
    submissions: &mut Submissions,
    reports: &BTreeMap<ServerId, InputReport<Details>>,
    held: &HeldShares,
) -> IncompleteSubmissions {
    let selections = submissions.iter_mut().filter(|(_, selection)| selection.dealers.is_empty());
    let incomplete = selections.filter_map(|(&number, selection)| {
        let quorum = attempt.get_input_quorum(attempt.state.get_input_quorum(attempt.state.find_open_epoch(number)?));
        let holdings = Vec::from_iter(iter_holdings(reports, number));
        let incomplete = select_partial_dealers(selection, &holdings, quorum, |id| find_nonce(held, number, id))?;
        selection.dealers = attempt.remove_corrected_dealers(&selection.dealers, quorum);
        Some((number, incomplete))
    });
    incomplete.collect()
}

/// Refuses a manifest that replays a submission, or whose dealers cannot reshare its submissions.
pub fn check_submissions(
    attempt: &Attempt<'_>,
    participants: &ServerSet,
    (submissions, incomplete): (&Submissions, &IncompleteSubmissions),
    (report, held): (&EpochHoldings, &HeldShares),
) -> Result<(), ManifestFault> {
    let (state, window) = (attempt.state, attempt.state.get_submission_window(attempt.id.round));
    for (&number, Selection { inputs, holders, dealers, nonce_digest, .. }) in submissions {
        let epoch = state.find_open_epoch(number).ok_or(ManifestFault::ClosedEpoch(number))?;
        let is_valid = |id| epoch.find_holder_index(id).is_some() && participants.contains(id) && holders.contains(id);
        if let Some(dealer) = holders.union(dealers).iter().find(|&id| !is_valid(id)) {
            return Err(ManifestFault::InvalidDealer { dealer, epoch: number });
        }
        let dealer_count = if dealers.is_empty() { holders.len() } else { dealers.len() };
        let quorum = state.get_input_quorum(epoch);
        if dealer_count < quorum {
            return Err(ManifestFault::TooFewDealers { epoch: number, dealer_count, quorum });
        }
        let is_pending = |id: SubmissionId| {
            id.round <= attempt.id.round
                && state.is_submission_pending(number, id)
                && state.directory.find_client(id.client).is_some()
        };
        if let Some(id) = inputs.iter().find(|&id| !is_pending(id)) {
            return Err(ManifestFault::NotPending(id));
        }
        if let Some((round, _)) = inputs.iter_rounds().find(|&(round, _)| !window.contains_round(number, round)) {
            return Err(ManifestFault::OutsideWindow { epoch: number, round });
        }
        // With this server's missing shares, Byzantine servers could make any submission fail to decode.
        if holders.contains(attempt.context.id) && !report.get(&number).is_some_and(|held| held.is_informative(inputs))
        {
            return Err(ManifestFault::NotForwarded(number));
        }
        let own_digest = match incomplete.get(&number) {
            Some(incomplete) => compute_nonce_digest(&inputs.difference(incomplete), |id| find_nonce(held, number, id)),
            None => report.get(&number).map(|held| held.nonce_digest),
        };
        // The first reshare opens syndromes, which would reveal the difference of two sharings of one input.
        if dealers.contains(attempt.context.id) && own_digest != Some(*nonce_digest) {
            return Err(ManifestFault::WrongNonces { dealer_count: dealers.len() });
        }
    }
    Ok(())
}

/// Compares each epoch's `submissions` of a manifest, which covers the rounds up to `last_round`, with this server's `report`.
pub fn compare_submissions(
    attempt: &Attempt<'_>,
    (submissions, last_round): (&Submissions, Round),
    report: &EpochHoldings,
) -> Vec<InputComparison> {
    let state = attempt.state;
    let is_compared =
        |epoch: &&Arc<Epoch>| report.contains_key(&epoch.number) || submissions.contains_key(&epoch.number);
    let comparisons = state.iter_open_epochs().filter(is_compared).map(|epoch| {
        // A server without the keys of an epoch still needs the others' evidence that its submissions cover their clients.
        let held = &report.get(&epoch.number).map(|held| held.inputs.clone()).unwrap_or_default();
        let selection = submissions.get(&epoch.number);
        let quorum = state.get_input_quorum(epoch);
        // A superseded epoch can lack a quorum for good, and must not stop the rounds that close it.
        let expects_older = selection.is_some() || epoch.number == state.epoch.number;
        let is_older = |id: &SubmissionId| id.round < attempt.id.round;
        let mut expected: SubmissionSet = held.iter().filter(|id| expects_older || !is_older(id)).collect();
        let deferred = expected.iter().filter(|id| id.round > last_round).collect();
        expected.retain_rounds(|round| round <= last_round);
        let selected = selection.map(|selection| selection.inputs.clone()).unwrap_or_default();
        let is_holder = selection.is_some_and(|selection| selection.holders.contains(attempt.context.id));
        let overdue = expected.iter().filter(|&id| is_overdue(state, id)).collect();
        let missing = if is_holder { selected.difference(held) } else { SubmissionSet::default() };
        let confirmed = selected.intersection(held);
        InputComparison { group: epoch.number, expected, quorum, overdue, selected, missing, deferred, confirmed }
    });
    comparisons.collect()
}

/// Keeps only the first cell of a client and round. Copies of a client can submit in two epochs, and their entries would have
/// the same tag and mask if both write to one mailbox. The other copy resends its cell.
pub fn remove_duplicates(mut submissions: Submissions) -> Submissions {
    let mut kept = SubmissionSet::default();
    for selection in submissions.values_mut() {
        selection.inputs = selection.inputs.difference(&kept);
        kept = kept.union(&selection.inputs);
    }
    submissions
}

/// `inputs` must have passed [`check_submissions`].
pub fn build_input_groups(
    attempt: &Attempt<'_>,
    (inputs, incomplete): (&Submissions, &IncompleteSubmissions),
    report: &EpochHoldings,
    mut held: HeldShares,
) -> Vec<InputGroup> {
    let build_group = |(&number, Selection { inputs, holders, dealers, .. }): (&u64, &Selection)| {
        let epoch = attempt.state.find_open_epoch(number)?;
        let held = held.get_mut(&number).filter(|_| holders.contains(attempt.context.id));
        let is_refuted = |id| report.get(&number).is_some_and(|held| held.refuted.contains(id));
        let get_nonce = |id| held.as_ref()?.get(&id).map(|share| share.nonce);
        let nonces = inputs.iter().map(|id| get_nonce(id).unwrap_or_default()).collect();
        let is_incomplete = |id| incomplete.get(&number).is_some_and(|incomplete| incomplete.contains(id));
        Some(InputGroup {
            dealers: dealers.clone(),
            incomplete: inputs.iter().zip(0..).filter(|&(id, _)| is_incomplete(id)).map(|(_, index)| index).collect(),
            holders: holders.clone(),
            lanes: epoch.input_lanes,
            threshold: epoch.threshold,
            client_capacity: epoch.parameters.value.client_capacity,
            ids: inputs.iter().collect(),
            has_tags: !epoch.is_v3,
            shares: held.map(|held| inputs.iter().map(|id| Some(held.remove(&id)?.elements)).collect()),
            nonces,
            refuted: inputs.iter().zip(0..).filter(|&(id, _)| is_refuted(id)).map(|(_, index)| index).collect(),
        })
    };
    inputs.iter().filter_map(build_group).collect()
}

/// Returns the accepted and the rejected submissions, from the ascending indices of the invalid ones.
///
/// An `unproven` submission is neither, and stays pending: a leader can choose holders among which a saved one fails.
pub fn classify_submissions(
    inputs: &Submissions,
    invalid: &[usize],
    unproven: &[usize],
) -> (SubmissionSet, SubmissionSet) {
    let (mut accepted, mut rejected) = (SubmissionSet::default(), SubmissionSet::default());
    for (index, id) in inputs.values().flat_map(|selection| selection.inputs.iter()).enumerate() {
        if invalid.binary_search(&index).is_err() {
            accepted.insert(id);
        } else if unproven.binary_search(&index).is_err() {
            rejected.insert(id);
        }
    }
    (accepted, rejected)
}

#[cfg(test)]
mod tests {
    use qpost_protocol::ClientId;

    use super::*;

    fn create_set(clients: &[u32]) -> SubmissionSet {
        clients.iter().map(|&client| SubmissionId { round: 7, client: ClientId(client) }).collect()
    }

    #[test]
    fn unproven_submission_is_neither_accepted_nor_rejected() {
        let inputs = Submissions::from([(0, Selection { inputs: create_set(&[0, 1, 2]), ..Selection::default() })]);
        assert_eq!(classify_submissions(&inputs, &[1, 2], &[1]), (create_set(&[0]), create_set(&[2])));
    }

    #[test]
    fn submission_in_two_epochs_is_shuffled_only_in_the_first() {
        let inputs = [[0, 1], [1, 2]].map(|clients| Selection { inputs: create_set(&clients), ..Selection::default() });
        let kept = remove_duplicates((0..).zip(inputs).collect()).into_values().map(|selection| selection.inputs);
        assert!(kept.eq([create_set(&[0, 1]), create_set(&[2])]));
    }
}
