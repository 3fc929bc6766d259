//! Compares a manifest's inputs with a server's own, so that a leader can neither omit nor invent many.
//!
//! The reports of `threshold` Byzantine servers can differ for each server. So an omission is excused if more than `threshold`
//! holders lack the input, the leader selects an input that `2 threshold` lack, and a selected input counts as
//! invented if more than `3 threshold` lack it. No client can then make a server refuse an honest leader's manifest.

use qpost_protocol::{ClientSet, SubmissionId, SubmissionSet};

use super::selection::{MIN_TOLERATED_OMISSIONS, count_lacking};
use super::{Holdings, ManifestFault};

/// One group's inputs, in this server's holdings and in the manifest.
#[derive(Default)]
pub struct InputComparison {
    pub group: u64,
    /// The inputs that this server holds and expects in the manifest.
    pub expected: SubmissionSet,
    /// An omission is also excused if fewer servers hold the input.
    pub quorum: usize,
    /// The expected inputs of which none may be omitted without an excuse.
    pub overdue: SubmissionSet,
    pub selected: SubmissionSet,
    /// The selected inputs that this server lacks although it is a holder.
    pub missing: SubmissionSet,
    /// The inputs that this server holds of the rounds that the manifest defers.
    pub deferred: SubmissionSet,
    /// The selected inputs that an honest server holds. A leader can invent the others.
    pub confirmed: SubmissionSet,
}

impl InputComparison {
    fn list_omitted(&self) -> SubmissionSet {
        self.expected.difference(&self.selected)
    }

    /// Removes the omitted, deferred and missing inputs that the `holdings` of all servers explain, and confirms further ones.
    pub fn apply_holdings(&mut self, holdings: &[&Holdings], threshold: usize) {
        let own_inputs = self.expected.union(&self.deferred);
        let informative = Vec::from_iter(holdings.iter().copied().filter(|held| held.is_informative(&own_inputs)));
        let is_excused = |lacking_count| lacking_count > threshold || informative.len() < self.quorum + lacking_count;
        let omitted = self.list_omitted().union(&self.deferred);
        let lacking_counts = count_lacking(informative.iter().copied(), &omitted);
        let excused = omitted.iter().filter(|id| is_excused(lacking_counts.get(id).copied().unwrap_or(0)));
        let excused = excused.collect();
        (self.expected, self.deferred) = (self.expected.difference(&excused), self.deferred.difference(&excused));
        let is_confirmed = |&id: &SubmissionId| {
            self.confirmed.contains(id)
                || holdings.iter().filter(|held| held.inputs.contains(id)).nth(threshold).is_some()
        };
        self.confirmed = self.selected.iter().filter(is_confirmed).collect();

        // The manifest can name far more inputs than exist, so this keeps no count for each.
        let is_invented = |&id: &SubmissionId| {
            informative.is_empty()
                || informative.iter().filter(|held| !held.inputs.contains(id)).count() > 3 * threshold
        };
        self.missing = self.missing.iter().filter(is_invented).collect();
    }
}

/// Returns the clients with a deferred input and no confirmed one. Each counts as one omission, unless it already has one. A
/// leader therefore cannot shuffle an old round without the clients that are online now.
fn count_uncovered_clients(comparisons: &[InputComparison]) -> usize {
    let counted = Vec::from_iter(comparisons.iter().map(|each| each.confirmed.union(&each.list_omitted())));
    let mut clients = ClientSet::from_iter(counted.iter().flat_map(SubmissionSet::iter).map(|id| id.client));
    comparisons.iter().flat_map(|each| each.deferred.iter()).filter(|id| clients.insert(id.client)).count()
}

/// Returns the reason to refuse a manifest, unless the other servers' holdings explain it.
pub fn find_objection(comparisons: &[InputComparison]) -> Option<ManifestFault> {
    let sum = |count: fn(&InputComparison) -> usize| comparisons.iter().map(count).sum::<usize>();
    let uncovered_count = count_uncovered_clients(comparisons);
    let [expected_count, omitted_count] =
        [sum(|each| each.expected.len()), sum(|each| each.list_omitted().len())].map(|count| count + uncovered_count);
    let overdue_count = sum(|each| each.list_omitted().intersection(&each.overdue).len());
    let (invented_count, tolerated_count) =
        (sum(|each| each.missing.len()), MIN_TOLERATED_OMISSIONS.max(expected_count / 10));
    if omitted_count > tolerated_count {
        Some(ManifestFault::OmittedInputs { omitted_count, expected_count })
    } else if overdue_count > 0 {
        Some(ManifestFault::OmittedOverdueInputs(overdue_count))
    } else if invented_count > tolerated_count {
        Some(ManifestFault::InventedInputs { invented_count, tolerated_count })
    } else {
        None
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::super::selection::tests::{create_holdings, create_set, select_from};
    use super::*;

    /// Returns the comparison of a server that holds 100 inputs.
    fn compare_with(selected: Range<u32>) -> InputComparison {
        let (expected, selected) = (create_set(0..100), create_set(selected));
        InputComparison {
            missing: selected.difference(&expected),
            expected,
            selected,
            quorum: 14,
            ..Default::default()
        }
    }

    fn is_refused(mut comparison: InputComparison, holdings: &[Holdings]) -> bool {
        comparison.apply_holdings(&Vec::from_iter(holdings), 4);
        find_objection(&[comparison]).is_some()
    }

    #[test]
    fn leader_may_omit_or_invent_a_tenth() {
        let holdings = create_holdings(20, |_, _| false);
        for (selected, expected) in [(0..90, false), (0..89, true), (0..110, false), (0..111, true)] {
            assert_eq!(is_refused(compare_with(selected), &holdings), expected);
        }
    }

    #[test]
    fn overdue_submission_is_omitted_only_with_an_excuse() {
        for (lacking_count, expected) in [(4, true), (5, false)] {
            let holdings = create_holdings(20, |server, client| server < lacking_count && client == 99);
            assert_eq!(
                is_refused(InputComparison { overdue: create_set([99]), ..compare_with(0..99) }, &holdings),
                expected
            );
        }
    }

    #[test]
    fn byzantine_servers_and_restarted_servers_excuse_no_omission() {
        let mut holdings = create_holdings(20, |server, client| (server < 6 && client >= 40) || server == 6);
        holdings[4..6].iter_mut().for_each(|held| held.is_supplied = false);
        assert!(is_refused(InputComparison { quorum: 13, ..compare_with(0..40) }, &holdings));
        holdings[4].is_supplied = true;
        assert!(!is_refused(InputComparison { quorum: 13, ..compare_with(0..40) }, &holdings));
    }

    /// The manifest names 100 inputs of round 7, of which only `real_count` exist, and defers 100 of each of two later rounds.
    /// Four of 16 servers claim the invented ones.
    fn find_objection_to_deferral(real_count: u32, own_count: u32) -> Option<ManifestFault> {
        let list_later = |id: SubmissionId| [8, 9].map(|round| SubmissionId { round, ..id });
        let deferred: SubmissionSet = create_set(0..100).iter().flat_map(list_later).collect();
        let mut holdings = create_holdings(16, |server, client| server >= 4 && client >= real_count);
        holdings.iter_mut().for_each(|held| held.inputs = held.inputs.union(&deferred));
        let (expected, selected) = (create_set(0..own_count), create_set(0..100));
        let (missing, confirmed) = (selected.difference(&expected), expected.clone());
        let mut comparison = InputComparison { expected, selected, missing, deferred, confirmed, ..Default::default() };
        comparison.apply_holdings(&Vec::from_iter(&holdings), 4);
        find_objection(&[comparison])
    }

    #[test]
    fn client_with_only_deferred_and_invented_inputs_counts_as_omitted() {
        let describe_fault = |omitted_count| Some(ManifestFault::OmittedInputs { omitted_count, expected_count: 100 });
        let objections = [100, 90, 89, 1].map(|count| find_objection_to_deferral(count, count));
        assert_eq!(objections, [None, None, describe_fault(11), describe_fault(99)]);
        assert_eq!(find_objection_to_deferral(100, 0), None, "the other servers hold the selected inputs");
    }

    #[test]
    fn byzantine_servers_and_restarted_servers_excuse_no_deferred_input() {
        let mut holdings = create_holdings(20, |server, _| server < 5);
        holdings[..4].iter_mut().for_each(|held| held.inputs = create_set([100]));
        assert!(is_refused(
            InputComparison { deferred: create_set(0..100), quorum: 13, ..Default::default() },
            &holdings
        ));
    }

    #[test]
    fn omission_is_excused_if_fewer_than_a_quorum_hold_the_input() {
        let holdings = create_holdings(15, |server, client| server < 2 && client >= 50);
        assert!(is_refused(InputComparison { quorum: 13, ..compare_with(0..50) }, &holdings));
        assert!(!is_refused(compare_with(0..50), &holdings));
    }

    #[test]
    fn clients_and_equivocating_servers_cannot_get_an_honest_manifest_refused() {
        // Servers 0 to 3 deviate. Each of the bad clients has a wrong MAC for `lacking_count` honest servers.
        let cases = [1, 3, 33, 90].into_iter().flat_map(|bad_count| (0..=16).map(move |count| (bad_count, count)));
        for ((bad_count, lacking_count), is_overdue) in cases.flat_map(|case| [(case, false), (case, true)]) {
            let create_view = |denied: &Range<u32>| {
                create_holdings(20, |server, client| match server {
                    0..4 => denied.contains(&client),
                    _ => client < bad_count && (server + client) % 16 < lacking_count,
                })
            };
            let denials = [0..0, 0..bad_count, bad_count..99];
            for (leader_view, verifier_view) in
                denials.iter().flat_map(|left| denials.iter().map(move |right| (left, right)))
            {
                let selected = select_from(&create_view(leader_view), is_overdue).unwrap().inputs;
                assert!(create_set(bad_count..100).difference(&selected).is_empty());
                let holdings = create_view(verifier_view);
                for own in &holdings[4..] {
                    let (expected, missing) = (own.inputs.clone(), selected.difference(&own.inputs));
                    let overdue = if is_overdue { expected.clone() } else { SubmissionSet::default() };
                    let comparison = InputComparison {
                        expected,
                        overdue,
                        selected: selected.clone(),
                        missing,
                        ..Default::default()
                    };
                    assert!(!is_refused(comparison, &holdings), "{bad_count} clients, {lacking_count} lack each");
                }
            }
        }
    }
}
