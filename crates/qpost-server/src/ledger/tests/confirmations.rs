//! The outcomes that mailbox replies state.

use super::*;

#[test]
fn latest_32_committed_submissions_are_confirmed_after_any_absence() {
    let mut state = create_genesis_state(10);
    let create_id = |round| SubmissionId { round, client: ClientId(7) };
    // An overdue submission is committed after later ones.
    for round in (0..33).map(|index| 3 * index).chain([50]) {
        state.submissions.committed_rounds.insert_submissions(&[create_id(round)].into_iter().collect(), 8);
    }
    state.run_rounds(300, &create_set(0..10));
    let confirmed = (0..300).filter(|&round| state.get_outcome(create_id(round)) == Outcome::Delivered);
    assert_eq!(Vec::from_iter(confirmed), Vec::from_iter((6..99).filter(|&round| round % 3 == 0 || round == 50)));
}

#[test]
fn invented_submissions_of_a_proposal_add_at_most_32_rounds_per_mailbox() {
    let encode_rounds = |rounds: Range<Round>, client_count| {
        let ids =
            rounds.flat_map(|round| (0..client_count).map(move |id| SubmissionId { round, client: ClientId(id) }));
        let mut committed_rounds = crate::ledger::confirmations::CommittedRounds::default();
        committed_rounds.insert_submissions(&ids.collect(), 8);
        encode(&committed_rounds)
    };
    assert_eq!(encode_rounds(0..100, 1000), encode_rounds(68..100, 8));
}
