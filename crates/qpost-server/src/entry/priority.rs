//! Which pending submissions go first when a batch or an attempt has no room for all.

use std::collections::BTreeMap;

use qpost_protocol::codec::hash_value;
use qpost_protocol::{ClientId, Round, SubmissionId};

/// Orders `submissions` for an attempt of `round`, in the same way on every server.
///
/// Those of `round` come first, so no client displaces them. Then each client has a turn, with its oldest submission, so
/// that one with many delays no other. The overdue ones, before `overdue_end_round`, may stay pending for good. They are
/// their client's last, in another order in each round.
pub(super) fn sort_by_priority<T>(submissions: &mut Vec<(SubmissionId, T)>, round: Round, overdue_end_round: Round) {
    submissions.sort_by_cached_key(|&(id, _)| {
        ((id.round < overdue_end_round).then(|| hash_value("overdue order", &(round, id))), id)
    });
    let mut turn_counts: BTreeMap<ClientId, usize> = BTreeMap::new();
    let mut take_turn = |id: SubmissionId| {
        (id.round < round).then(|| *turn_counts.entry(id.client).and_modify(|count| *count += 1).or_default())
    };
    let mut ranked = Vec::from_iter(submissions.drain(..).map(|submission| (take_turn(submission.0), submission)));
    ranked.sort_by_key(|&(turn, _)| turn);
    submissions.extend(ranked.into_iter().map(|(_, submission)| submission));
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn sort_pairs(pairs: &[(Round, u32)], round: Round, overdue_end_round: Round) -> Vec<(Round, u32)> {
        let create_entry = |&(round, client): &(Round, u32)| (SubmissionId { round, client: ClientId(client) }, ());
        let mut submissions = Vec::from_iter(pairs.iter().map(create_entry));
        sort_by_priority(&mut submissions, round, overdue_end_round);
        submissions.into_iter().map(|(id, ())| (id.round, id.client.0)).collect()
    }

    #[test]
    fn current_round_is_first_and_clients_alternate_with_their_oldest() {
        let sorted = sort_pairs(&[(3, 0), (1, 0), (2, 0), (9, 0), (8, 1), (7, 1), (9, 2)], 9, 0);
        assert_eq!(sorted, [(9, 0), (9, 2), (1, 0), (7, 1), (2, 0), (8, 1), (3, 0)]);
    }

    #[test]
    fn overdue_submissions_displace_none_for_good() {
        let pairs = [(1, 0), (2, 0), (3, 0), (20, 0)];
        let orders = Vec::from_iter((21..60).map(|round| sort_pairs(&pairs, round, 10)));
        assert!(orders.iter().all(|order| order[0] == (20, 0)));
        assert_eq!(BTreeSet::from_iter(orders.iter().map(|order| order[1])).len(), 3);
    }
}
