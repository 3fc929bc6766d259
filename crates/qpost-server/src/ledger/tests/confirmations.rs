//! The outcomes that mailbox replies state.

use super::*;

#[test]
fn latest_32_committed_submissions_are_confirmed_after_any_absence() {
    let mut state = create_genesis_state(10);
    let create_id = |round| SubmissionId { round, client: ClientId(7) };
    // An overdue submission is committed after later ones.
    for round in (0..33).map(|index| 3 * index).chain([50]) {
        state.extension.committed_rounds.insert_submissions(&[create_id(round)].into_iter().collect());
    }
    state.run_rounds(300, &create_set(0..10));
    let confirmed = (0..300).filter(|&round| state.get_outcome(create_id(round)) == Outcome::Delivered);
    assert_eq!(Vec::from_iter(confirmed), Vec::from_iter((6..99).filter(|&round| round % 3 == 0 || round == 50)));
}
