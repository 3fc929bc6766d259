//! The outcomes that mailbox replies state.

use super::*;

#[test]
fn latest_32_committed_submissions_are_confirmed_after_any_absence() {
    let mut state = create_genesis_state(10);
    let create_id = |round| SubmissionId { round, client: ClientId(7) };
    // An overdue submission is committed after later ones.
    for round in (0..33).map(|index| 3 * index).chain([50]) {
        state.submissions.committed_rounds.insert_submissions(&[create_id(round)].into_iter().collect(), &[], 8);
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
        committed_rounds.insert_submissions(&ids.collect(), &[], 8);
        encode(&committed_rounds)
    };
    assert_eq!(encode_rounds(0..100, 1000), encode_rounds(68..100, 8));
}

#[test]
fn each_committed_round_keeps_the_identifier_of_its_cell() {
    let mut state = create_genesis_state(10);
    state.run_rounds(10, &create_set(0..10));
    let create_id = |(round, client)| SubmissionId { round, client: ClientId(client) };
    for (ids, cell_ids) in [(&[(5, 1), (5, 2), (6, 1)][..], &[51, 52, 61][..]), (&[(3, 1), (7, 1), (7, 2)], &[31, 71])]
    {
        let cell_ids = Vec::from_iter(cell_ids.iter().copied().map(qpost_field::Fp::new));
        state.submissions.committed_rounds.insert_submissions(
            &ids.iter().copied().map(create_id).collect(),
            &cell_ids,
            8,
        );
    }
    state.submissions.committed_rounds.remove_submissions(&[create_id((5, 1))].into_iter().collect());
    let confirmations = crate::ledger::Confirmations::from_state(&state);
    let is_delivered = |(round, client, cell_id)| {
        let confirmation = confirmations.build_confirmation(ClientId(client));
        confirmation.get_cell_outcome(state.get_committed_round(), round, Some(qpost_field::Fp::new(cell_id)))
            == Outcome::Delivered
    };
    assert!([(3, 1, 31), (6, 1, 61), (7, 1, 71), (5, 2, 52), (7, 2, 0)].into_iter().all(is_delivered));
    assert!(![(5, 1, 51), (6, 1, 71)].into_iter().any(is_delivered));
}
