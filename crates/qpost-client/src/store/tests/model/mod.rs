//! Seeded runs of two real clients, with their stores, ratchets and backups, against a model of the network and of their users.
//!
//! `MODEL_SEEDS=1000..11000 cargo test -p qpost-client model::seeds` runs other seeds.

mod backups;
mod files;
mod holds;
mod invariants;
mod network;
mod probes;
mod scenario;
mod sessions;
mod simulation;
mod timers;

use std::panic::catch_unwind;

use invariants::Invariant;
use qpost_messaging::{REMOVED_RULE, Rule};
use rayon::prelude::*;
use scenario::Scenario;
use simulation::Simulation;

/// A rule, an invariant that fails without it, and a seed that shows this.
type Mutation = (Rule, Invariant, u64);

const MUTATIONS: &[Mutation] = &[
    (Rule::SendWithoutWaiting, Invariant::NoIdleCell, 0),
    (Rule::ReportWithPredecessors, Invariant::SavedInOrder, 83),
    (Rule::SeparateSealings, Invariant::AuthenticText, 71),
    (Rule::KeepNamedPredecessor, Invariant::NotWithheld, 83),
    (Rule::ReplaceCancelledMessage, Invariant::ExactMissingCount, 28),
    (Rule::DropCancelledMessage, Invariant::LateOnlyAfterGap, 238),
    (Rule::AcceptRestoredMessage, Invariant::AllConfirmed, 54),
    (Rule::AssumeOriginalHasSent, Invariant::TrueCancellation, 59),
    (Rule::HoldRestoredMessage, Invariant::WithdrawnTextIsNotSent, 3),
    (Rule::DropReleasedDuplicate, Invariant::AtMostOnce, 60),
    (Rule::UnlinkDeletedMessage, Invariant::WithdrawnTextIsNotSent, 1),
    (Rule::KeepSecretForWaitingMail, Invariant::BackupReadsMail, 22),
    (Rule::KeepDeletedMessage, Invariant::NoLoss, 1),
    (Rule::AbandonDeletedMessage, Invariant::NoNeedlessResend, 85),
    (Rule::ConfirmSingleMessage, Invariant::TrueReceipt, 40),
    (Rule::ConfirmRepeatedMessage, Invariant::AllConfirmed, 324),
    (Rule::RepeatFailedReceipts, Invariant::AllConfirmed, 366),
    (Rule::ResendAfterFailure, Invariant::PromptResend, 0),
    (Rule::ResendAfterRollback, Invariant::PromptResend, 0),
    (Rule::KeepIntactDeliveries, Invariant::NoNeedlessResend, 0),
    (Rule::ResendAfterSessionRequest, Invariant::AllConfirmed, 6),
    (Rule::ResendAfterTimeout, Invariant::AllConfirmed, 0),
    (Rule::ResendAfterGap, Invariant::PromptResend, 40),
    (Rule::DropRepeatedMessage, Invariant::AtMostOnce, 0),
    (Rule::WaitForResend, Invariant::WaitsForResend, 1),
    (Rule::UseFloor, Invariant::NotWithheld, 53),
    (Rule::WaitForCellsAfterGap, Invariant::SendOrder, 63),
    (Rule::WaitForCellsAfterStart, Invariant::SendOrder, 37),
    (Rule::ShowAfterTimeout, Invariant::NotWithheld, 161),
    (Rule::ShowEarlierMessagesFirst, Invariant::SendOrder, 76),
    (Rule::OrderBranchesBySubmission, Invariant::SendOrder, 23),
    (Rule::OmitGapOfLateMessage, Invariant::ExactMissingCount, 50),
    (Rule::AnnounceInMessage, Invariant::BackupReadsMail, 6),
    (Rule::AnnounceInRequest, Invariant::BackupReadsMail, 62),
    (Rule::EraseSecretAtDeletion, Invariant::DeletedTextIsErased, 11),
    (Rule::KeepUndecryptableCell, Invariant::BackupReadsMail, 121),
    (Rule::AnnounceNewGeneration, Invariant::CopyLosesAccess, 7),
    (Rule::RestrictLateList, Invariant::WithdrawnKeyIsUnused, 245),
    (Rule::AvoidKeyOfOriginal, Invariant::CopyRepeatsNoKey, 134),
    (Rule::DetectPlainCopy, Invariant::CopyRepeatsNoKey, 117),
    (Rule::PreferHighestIndex, Invariant::WithdrawnKeyIsUnused, 332),
    (Rule::RetryWithCurrentLists, Invariant::WithdrawnKeyIsUnused, 820),
    (Rule::ResumeSession, Invariant::CopyLosesAccess, 2291),
];

/// Their seeds are those of [`Scenario::generate_with_frequent_restores`].
const SESSION_MUTATIONS: [Mutation; 13] = [
    (Rule::BindListToKey, Invariant::PlantedKeyIsUnused, 0),
    (Rule::IgnoreListOfStaticPrekey, Invariant::PlantedKeyIsUnused, 9),
    (Rule::KeepConfirmedKey, Invariant::BackupReadsMail, 220),
    (Rule::RequestSessionDespiteSecret, Invariant::PromptRequest, 12),
    (Rule::EraseSecretAtResend, Invariant::DeletedTextIsErased, 336),
    (Rule::EraseSecretAfterTimeout, Invariant::SecretExpires, 0),
    (Rule::SendWithdrawal, Invariant::AllConfirmed, 57),
    (Rule::RepeatWithdrawal, Invariant::AllConfirmed, 106),
    (Rule::SendInDisplacedSession, Invariant::TrialKeepsAccess, 0),
    (Rule::StateFirstUseOfKey, Invariant::CopyRepeatsNoKey, 0),
    (Rule::KeepReceivingKeys, Invariant::NoNeedlessRequest, 232),
    (Rule::StateFirstUseOfPrekey, Invariant::CopyRepeatsNoKey, 3),
    (Rule::RenewPrekey, Invariant::RequestIsAnswered, 5),
];

/// Their seeds are those of [`Scenario::generate_with_files`].
const FILE_MUTATIONS: [Mutation; 3] = [
    (Rule::QueryAfterRestore, Invariant::PromptResend, 5),
    (Rule::EndUnlistedFile, Invariant::TrueFileState, 3),
    (Rule::ReadRowsBeforeList, Invariant::TrueFileState, 23),
];

fn find_violation(scenario: &Scenario, removed_rule: Option<Rule>) -> Option<Invariant> {
    REMOVED_RULE.set(removed_rule);
    let result = catch_unwind(|| Simulation::new(scenario).run_scenario());
    REMOVED_RULE.set(None);
    result.unwrap_or(Some(Invariant::NoPanic))
}

/// Removes events from `scenario` for as long as it still violates `invariant`.
fn reduce_scenario(mut scenario: Scenario, removed_rule: Option<Rule>, invariant: Invariant) -> Scenario {
    let mut span = scenario.events.len();
    while span > 0 {
        let (mut start, old_count) = (0, scenario.events.len());
        while start < scenario.events.len() {
            let mut candidate = scenario.clone();
            candidate.events.drain(start..(start + span).min(scenario.events.len()));
            match find_violation(&candidate, removed_rule) == Some(invariant) {
                true => scenario = candidate,
                false => start += span,
            }
        }
        span = (span / 2).max(usize::from(scenario.events.len() < old_count));
    }
    scenario
}

#[test]
fn seeds_violate_no_invariant() {
    check_seeds("0..80", Scenario::generate);
}

#[test]
fn seeds_with_files_violate_no_invariant() {
    check_seeds("0..40", Scenario::generate_with_files);
}

#[test]
fn seeds_with_frequent_restores_violate_no_invariant() {
    check_seeds("0..20", Scenario::generate_with_frequent_restores);
}

#[test]
fn seeds_with_moves_violate_no_invariant() {
    check_seeds("0..50", Scenario::generate_with_moves);
}

#[test]
fn retracted_header_and_resends_and_late_cells_of_a_moved_client_violate_no_invariant() {
    let scenarios = [340_697, 340_729].map(Scenario::generate_with_moves);
    for scenario in scenarios.into_iter().chain([231_014, 331_417].map(Scenario::generate_with_frequent_restores)) {
        assert_eq!(find_violation(&scenario, None), None, "seed {}", scenario.seed);
    }
}

#[test]
fn new_header_after_the_deletion_of_a_predecessor_is_no_needless_resend() {
    assert_eq!(find_violation(&Scenario::generate(800_371), None), None);
}

#[test]
fn probes_follow_the_interval_after_a_late_session_request() {
    assert_eq!(find_violation(&Scenario::generate_with_frequent_restores(800_394), None), None);
}

#[test]
fn text_waits_behind_a_released_duplicate_whose_predecessor_is_missing() {
    for scenario in [Scenario::generate_with_moves(803_344), Scenario::generate_with_frequent_restores(804_201)] {
        assert_eq!(find_violation(&scenario, None), None, "seed {}", scenario.seed);
    }
}

#[test]
fn no_text_is_withheld_needlessly_after_three_moves() {
    assert_eq!(find_violation(&Scenario::generate_with_moves(903_075), None), None, "T738");
}

#[test]
#[should_panic(expected = "W1074")]
fn text_with_a_retracted_header_reports_no_deleted_predecessor_as_missing() {
    let violation = find_violation(&Scenario::generate_with_moves(2_000_161), None);
    assert_ne!(violation, Some(Invariant::ExactMissingCount), "W1074");
}

#[test]
fn text_waits_with_its_old_header_after_a_release_has_reordered_it() {
    assert_eq!(find_violation(&Scenario::generate_with_moves(1_000_158), None), None);
}

#[test]
fn absent_recipient_of_long_files_violates_no_invariant() {
    assert_eq!(find_violation(&Scenario::generate_with_long_files(0), None), None);
}

#[test]
fn removing_a_rule_of_files_violates_an_invariant() {
    for rule in [Rule::ResendMissingChunks, Rule::QueryAfterTimeout, Rule::ExpireFileWithoutCaption] {
        let is_detected = |&seed: &u64| {
            find_violation(&Scenario::generate_with_files(seed), Some(rule)) == Some(Invariant::AllConfirmed)
        };
        let seed = (0..200).find(is_detected);
        println!("{rule:?} {seed:?}");
        assert!(seed.is_some(), "{rule:?}");
    }
}

fn get_seed_range(default_range: &str) -> std::ops::Range<u64> {
    let range = std::env::var("MODEL_SEEDS").unwrap_or_else(|_| default_range.to_owned());
    let (start, end) = range.split_once("..").expect("MODEL_SEEDS has the form START..END");
    start.parse().unwrap()..end.parse().unwrap()
}

fn check_seeds(default_range: &str, generate_scenario: fn(u64) -> Scenario) {
    let seeds = get_seed_range(default_range).into_par_iter();
    let failures: Vec<_> =
        seeds.filter_map(|seed| Some((seed, find_violation(&generate_scenario(seed), None)?))).collect();
    for (index, &(seed, invariant)) in failures.iter().enumerate() {
        if failures[..index].iter().all(|earlier| earlier.1 != invariant) {
            let scenario = reduce_scenario(generate_scenario(seed), None, invariant);
            println!("{invariant:?} fails for {scenario}");
            let mut simulation = Simulation::new(&scenario);
            simulation.is_traced = true;
            simulation.run_scenario();
        }
    }
    assert_eq!(failures, []);
}

#[test]
fn recipient_decrypts_every_cell_after_a_move_and_three_restores_of_its_sender() {
    assert_eq!(find_violation(&Scenario::generate(45900), None), None);
}

#[test]
fn cell_that_decrypts_in_a_displaced_session_needs_no_request() {
    assert_eq!(find_violation(&Scenario::generate_with_frequent_restores(100_013), None), None, "T493");
}

#[test]
fn released_duplicate_keeps_the_order_of_the_texts_before_it() {
    assert_eq!(find_violation(&Scenario::generate(1631), None), None);
}

#[test]
fn text_that_is_released_twice_keeps_the_time_of_its_identifier() {
    assert_eq!(find_violation(&Scenario::generate(200_469), None), None, "W626");
}

#[test]
fn parts_from_before_and_after_a_release_do_not_complete_a_text() {
    assert_eq!(find_violation(&Scenario::generate(210_268), None), None);
}

#[test]
fn answer_for_an_inherited_secret_uses_no_planted_key() {
    assert_eq!(find_violation(&Scenario::generate(211_597), None), None);
}

#[test]
fn removing_any_rule_violates_an_invariant() {
    assert_eq!(find_violation(&Scenario::create_expired_receipt(), None), None);
    let is_detected = |&(rule, invariant, _): &Mutation| {
        find_violation(&Scenario::create_expired_receipt(), Some(rule)) == Some(invariant)
    };
    check_mutations(MUTATIONS.iter().copied().filter(|mutation| !is_detected(mutation)), Scenario::generate);
}

#[test]
fn removing_a_rule_of_sessions_or_transfers_violates_an_invariant() {
    check_mutations(SESSION_MUTATIONS, Scenario::generate_with_frequent_restores);
    let results =
        [None, Some(Rule::KeepUndecryptableCell)].map(|rule| find_violation(&Scenario::create_erased_secret(), rule));
    assert_eq!(results, [None, Some(Invariant::BackupReadsMail)]);
    check_mutations(FILE_MUTATIONS, Scenario::generate_with_files);
    check_mutations([(Rule::LimitUnconfirmedFiles, Invariant::BoundedFiles, 0)], Scenario::generate_with_long_files);
}

/// If a change has outdated the seed of a mutation, this searches for another and prints it.
fn check_mutations(mutations: impl IntoIterator<Item = Mutation>, generate_scenario: fn(u64) -> Scenario) {
    let mut undetected_rules = Vec::new();
    for (rule, invariant, known_seed) in mutations {
        let is_detected = |&seed: &u64| find_violation(&generate_scenario(seed), Some(rule)) == Some(invariant);
        match Some(known_seed).filter(is_detected).or_else(|| (0..1000).par_bridge().find_any(is_detected)) {
            Some(seed) => println!("(Rule::{rule:?}, Invariant::{invariant:?}, {seed}),"),
            None => undetected_rules.push(rule),
        }
    }
    assert_eq!(undetected_rules, []);
}

#[test]
fn failure_is_reduced_to_its_cause() {
    let scenario = Scenario::generate(0);
    assert!(scenario.events.len() > 20);
    let reduced = reduce_scenario(scenario, Some(Rule::SendWithoutWaiting), Invariant::NoIdleCell);
    assert!(reduced.events.len() <= 3, "{reduced}");
}
