//! Replays the reduced events of seeds of the scenario `overlapping-restarts` that have failed.

use std::path::Path;

use qpost_lab::json_lines::read_file;
use qpost_lab::recovery::{Plan, simulate_plan};

fn assert_invariants(name: &str) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/restart_events/{name}.jsonl"));
    let outcome = read_file(&path, Plan::parse_bytes).and_then(|plan| simulate_plan(&plan, 1));
    let outcome = outcome.unwrap_or_else(|error| panic!("{error:#}"));
    print!("{}", outcome.trace);
    assert!(outcome.violations.is_empty(), "{name}: {outcome}");
    assert!(outcome.is_recovery_checked(), "too few servers remain in {name}");
}

#[test]
fn mail_and_a_revocation_survive_the_merge_of_two_restarted_halves() {
    assert_invariants("two_halves");
}

#[test]
fn halves_merge_although_an_old_directory_and_a_slow_clock_sign_the_second_order() {
    assert_invariants("old_directory");
}

#[test]
fn revoked_majority_stops_although_it_has_forgotten_the_restarted_servers() {
    assert_invariants("forgotten_servers");
}

#[test]
fn client_of_a_lost_restart_follows_the_next_one() {
    assert_invariants("lost_restart");
}

#[test]
fn online_revocation_that_only_revoked_servers_hold_takes_effect() {
    assert_invariants("revocation_in_revoked_majority");
}

#[test]
fn revoked_servers_offer_a_revocation_although_they_have_forgotten_the_restarted_servers() {
    assert_invariants("revocation_with_forgotten_servers");
}

#[test]
fn rounds_continue_after_a_majority_that_has_run_longer_joins_a_restart() {
    assert_invariants("late_merge");
}

#[test]
fn client_finds_the_network_although_all_servers_of_its_epoch_are_revoked_and_refuse() {
    assert_invariants("revoked_founders");
}

#[test]
fn wiped_majority_does_not_fork_the_ledger_from_its_genesis_and_founds_the_next_lineage() {
    assert_invariants("wiped_majority");
}

#[test]
fn founder_that_has_missed_its_start_joins_after_a_retention_period() {
    assert_invariants("forgotten_founder");
}

#[test]
fn wiped_server_that_the_ledger_has_forgotten_joins_with_a_bootstrap_setting() {
    assert_invariants("forgotten_wiped_server");
}

#[test]
fn waiting_revocations_spare_the_mailbox_holders_of_a_restart_with_wiped_founders() {
    assert_invariants("revocations_with_wiped_founders");
}

#[test]
fn waiting_revocations_spare_the_mailbox_holders_after_two_groups_are_wiped() {
    assert_invariants("revocations_with_five_wiped_members");
}

#[test]
fn one_server_with_the_genesis_and_four_wiped_ones_restart() {
    assert_invariants("wiped_survivors");
}

#[test]
fn five_founders_restart_again_after_one_is_wiped() {
    assert_invariants("wiped_fifth_founder");
}

#[test]
fn submission_that_is_pending_in_two_restarted_halves_is_not_published_twice() {
    assert_invariants("pending_in_two_halves");
}

#[test]
fn wiped_server_that_the_ledger_has_forgotten_joins_by_itself() {
    assert_invariants("T492_forgotten_wiped_server");
}
