//! Bounds the forwarding of submissions that stay pending because most key holders cannot open them.

use std::collections::BTreeMap;

use qpost_protocol::parameters::MAX_PENDING_SUBMISSIONS;
use qpost_protocol::{ClientId, ClientSet, Round, SubmissionId};

/// The newest pending submissions of a client, which are forwarded in every round.
const RECENT_SUBMISSIONS: usize = 2 * MAX_PENDING_SUBMISSIONS;
/// The rounds between two forwards of an older one.
const BACKOFF_ROUNDS: Round = 8;
/// The rounds after which those forwards shift by one. The backlog's window can recur with a period that never meets them.
const PHASE_ROUNDS: Round = 101;

/// Returns whether `id` is due in `round` at every member that holds it, whatever else the member holds.
pub(super) fn is_forwarded_by_all_members(id: SubmissionId, round: Round) -> bool {
    id.round % BACKOFF_ROUNDS == (round + round / PHASE_ROUNDS) % BACKOFF_ROUNDS
}

/// Returns those of the `pending` submissions, in ascending order of round for each client, that are due in `round`,
/// and the clients of the others.
///
/// The rounds of an older submission depend only on its identifier, so members with different shares agree on them.
pub(super) fn select_due_submissions<T>(
    pending: Vec<(SubmissionId, T)>,
    round: Round,
) -> (Vec<(SubmissionId, T)>, ClientSet) {
    let mut counts: BTreeMap<ClientId, usize> = BTreeMap::new();
    let is_due = |(id, _): &(SubmissionId, T)| {
        if id.round > round {
            return false;
        }
        let count = *counts.entry(id.client).and_modify(|count| *count += 1).or_insert(1);
        count <= RECENT_SUBMISSIONS || is_forwarded_by_all_members(*id, round)
    };
    let (due, deferred): (Vec<_>, Vec<_>) = pending.into_iter().rev().partition(is_due);
    (due, deferred.iter().map(|(id, _)| id.client).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn old_submissions_of_a_client_with_many_are_due_once_in_eight_rounds() {
        let list_due = |round| {
            let pending = (0..60).map(|round| (round, 0)).chain([(3, 1)]);
            let pending = pending.map(|(round, client)| (SubmissionId { round, client: ClientId(client) }, ()));
            let (due, deferred_clients) = select_due_submissions(pending.collect(), round);
            assert_eq!(Vec::from_iter(deferred_clients.iter()), [ClientId(0)]);
            Vec::from_iter(due.into_iter().map(|(id, ())| id))
        };
        let mut due_counts: BTreeMap<SubmissionId, usize> = BTreeMap::new();
        (60..68).flat_map(list_due).for_each(|id| *due_counts.entry(id).or_default() += 1);
        assert_eq!(due_counts.len(), 61);
        assert!(due_counts.iter().all(|(id, &count)| count == if id.client.0 == 1 || id.round >= 54 { 8 } else { 1 }));
    }

    #[test]
    fn old_submission_becomes_due_in_a_window_of_any_period() {
        for (period, first_round) in (1..=64).flat_map(|period| (1000..1008).map(move |round| (period, round))) {
            let id = SubmissionId { round: 3, client: ClientId(0) };
            let mut rounds = (first_round..first_round + 2000).step_by(period);
            assert!(rounds.any(|round| is_forwarded_by_all_members(id, round)), "period {period} from {first_round}");
        }
    }

    #[test]
    fn submission_of_a_later_round_is_deferred() {
        let pending = [(7, 0), (8, 1)].map(|(round, client)| (SubmissionId { round, client: ClientId(client) }, ()));
        let (due, deferred_clients) = select_due_submissions(pending.to_vec(), 7);
        assert_eq!((due, Vec::from_iter(deferred_clients.iter())), (vec![pending[0]], vec![ClientId(1)]));
    }
}
