//! Bounds the subset searches that inconsistent pieces cause in an attempt.

use std::collections::BTreeSet;

use qpost_protocol::codec::hash_value;
use qpost_protocol::{ClientId, Round, ServerId, SubmissionId};

/// The subsets beyond those of the first `save_count` pieces that all searches of one attempt may try together. They take
/// about 0.4 s. See journal/saved-mail.md.
pub(super) const SPARE_SUBSET_COUNT: usize = 1 << 17;

/// Allows the search for one older submission of each client. A successful search counts too, since a client can make
/// it succeed on the last subset.
#[derive(Default)]
pub(super) struct SearchBudget {
    exhausted: BTreeSet<ClientId>,
}

impl SearchBudget {
    /// Returns whether `client` has a search left, and uses it up.
    pub fn take_search(&mut self, client: ClientId) -> bool {
        self.exhausted.insert(client)
    }
}

/// Orders `submissions` like every other holder, and differently in each `round`, so that none uses up its client's
/// budget for good.
pub(super) fn rotate_submissions<T>(submissions: &mut [(SubmissionId, T)], round: Round) {
    submissions.sort_by_cached_key(|(id, _)| hash_value("search order", &(round, id)));
}

/// Returns false only if `reconstruct` fails without a search that `spare_subset_count` has prevented or cut short.
pub(super) fn may_reconstruct(
    spare_subset_count: &mut usize,
    reconstruct: impl FnOnce(&mut dyn FnMut() -> bool, &mut usize) -> bool,
) -> bool {
    let (has_budget, mut needs_search) = (*spare_subset_count > 0, false);
    let mut allow_search = || {
        needs_search = true;
        has_budget
    };
    reconstruct(&mut allow_search, spare_subset_count) || (needs_search && *spare_subset_count == 0)
}

/// Orders `pieces` likewise. A search without spare subsets thus succeeds in some round, at all holders at once.
pub(super) fn rotate_pieces<T>(pieces: &mut [(ServerId, T)], round: Round) {
    pieces.sort_by_cached_key(|(member, _)| hash_value("piece order", &(round, member)));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_client_has_one_search() {
        let mut budget = SearchBudget::default();
        let results = [0, 0, 1, 0, 1].map(|client| budget.take_search(ClientId(client)));
        assert_eq!(results, [true, false, true, false, false]);
    }

    #[test]
    fn exhausted_budget_allows_no_search_and_refutes_only_pieces_that_need_none() {
        let (mut spare_subset_count, mut search_count) = (15, 0);
        let results = [true, true, true, false].map(|needs_search| {
            may_reconstruct(&mut spare_subset_count, |allow_search, spare_subset_count| {
                if needs_search && allow_search() {
                    (search_count, *spare_subset_count) = (search_count + 1, spare_subset_count.saturating_sub(10));
                }
                false
            })
        });
        assert_eq!((results, search_count), ([false, true, true, false], 2));
    }

    #[test]
    fn seven_right_pieces_are_among_the_first_eleven_in_some_round() {
        assert!((0..100).any(|round| {
            let mut pieces = Vec::from_iter((0..15).map(|id| (ServerId(id), ())));
            rotate_pieces(&mut pieces, round);
            pieces[11..].iter().all(|(member, ())| member.0 < 8)
        }));
    }

    #[test]
    fn every_submission_is_first_in_some_round() {
        let find_first = |round| {
            let mut submissions = Vec::from_iter((0..4).map(|round| (SubmissionId { round, client: ClientId(0) }, ())));
            rotate_submissions(&mut submissions, round);
            submissions[0].0.round
        };
        assert_eq!(BTreeSet::from_iter((4..44).map(find_first)).len(), 4);
    }
}
