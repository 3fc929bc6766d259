//! Bounds the forwarding of submissions that stay pending because most key holders cannot open them.

use std::collections::BTreeMap;

use qpost_protocol::parameters::MAX_PENDING_SUBMISSIONS;
use qpost_protocol::{ClientId, Round, SubmissionId};

/// The newest pending submissions of a client, which are forwarded in every round.
const RECENT_SUBMISSIONS: usize = 2 * MAX_PENDING_SUBMISSIONS;
/// The rounds between two forwards of an older one.
const BACKOFF_ROUNDS: Round = 8;

/// Returns whether `id` is due in `round` at every member that holds it, whatever else the member holds.
pub(super) fn is_forwarded_by_all_members(id: SubmissionId, round: Round) -> bool {
    id.round % BACKOFF_ROUNDS == round % BACKOFF_ROUNDS
}

/// Returns those of the `pending` submissions, in ascending order of round for each client, that are due in `round`.
///
/// The rounds of an older submission depend only on its identifier, so members with different shares agree on them.
pub(super) fn select_due_submissions<T>(pending: Vec<(SubmissionId, T)>, round: Round) -> Vec<(SubmissionId, T)> {
    let mut counts: BTreeMap<ClientId, usize> = BTreeMap::new();
    let is_due = |(id, _): &(SubmissionId, T)| {
        let count = *counts.entry(id.client).and_modify(|count| *count += 1).or_insert(1);
        count <= RECENT_SUBMISSIONS || is_forwarded_by_all_members(*id, round)
    };
    pending.into_iter().rev().filter(is_due).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn old_submissions_of_a_client_with_many_are_due_once_in_eight_rounds() {
        let list_due = |round| {
            let pending = (0..60).map(|round| (round, 0)).chain([(3, 1)]);
            let pending = pending.map(|(round, client)| (SubmissionId { round, client: ClientId(client) }, ()));
            Vec::from_iter(select_due_submissions(pending.collect(), round).into_iter().map(|(id, ())| id))
        };
        let mut due_counts: BTreeMap<SubmissionId, usize> = BTreeMap::new();
        (60..68).flat_map(list_due).for_each(|id| *due_counts.entry(id).or_default() += 1);
        assert_eq!(due_counts.len(), 61);
        assert!(due_counts.iter().all(|(id, &count)| count == if id.client.0 == 1 || id.round >= 54 { 8 } else { 1 }));
    }
}
