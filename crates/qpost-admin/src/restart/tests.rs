use std::collections::BTreeMap;
use std::time::Duration;

use proptest::prelude::*;
use qpost_protocol::admission::Endpoint;
use qpost_protocol::codec::decode;
use qpost_protocol::keys::{ExchangeKey, SigningKey};
use qpost_protocol::parameters::Parameters;
use qpost_protocol::restart::{
    Holdings, LedgerSummary, PauseReport, ServerReport, StateId, StateOutline, SurveyPermit,
};
use qpost_protocol::{ServerId, ServerSet};

use super::selection::{Findings, convert_holdings};
use super::submit::may_have_later_block;
use super::survey::update_candidates;
use super::*;
use crate::AdminError;
use crate::test_support::{create_memory_environment, create_proptest_config};

/// Returns the survey of 500 members, of which `answer_count` answered and `holder_count` hold everything.
fn create_survey(answer_count: u16, holder_count: u16) -> Survey {
    let endpoint = Endpoint { address: String::new(), transport_key: ExchangeKey([0; 32]) };
    let key = SigningKey::from_seed(&decode(&[1; 32]).unwrap());
    let network = key.get_verifying_key();
    let ledger = LedgerSummary {
        order_serial: 0,
        id: StateId { lineage: 0, height: 9, digest: [0; 32] },
        stage: 5,
        round: 5,
        last_committed_round: None,
        parameters: key.sign_value(network, Parameters::derive_defaults(500, 100, Duration::from_secs(60), 0)).into(),
        threshold: 100,
        code_lanes: 72,
        reencoding_lanes: Vec::new(),
        members: (0..500).map(|id| (ServerId(id), endpoint.clone())).collect(),
        former_members: Vec::new(),
        rows: 10..90,
        latest_row_count: 0,
        sealed_degree: Some(174),
        mailbox_degree: Some(150),
        commit_threshold: 100,
        commit_digest: Some([0; 32]),
        row_writers: Default::default(),
        signer_ids: ServerSet::default(),
    };
    let create_holdings = |id| {
        let is_holder = id < holder_count;
        let missing_rows = Vec::from_iter((!is_holder).then_some(10..50));
        (
            ServerId(id),
            Holdings {
                has_sealed_shares: is_holder,
                has_mailbox_shares: is_holder,
                missing_rows,
                ..Holdings::default()
            },
        )
    };
    Survey {
        network,
        grants: Vec::new(),
        returning_servers: Vec::new(),
        committing_servers: BTreeMap::new(),
        online_orders: Vec::new(),
        abandoned_lineages: Vec::new(),
        fence: None,
        served_rounds: Vec::new(),
        unix_millis: 0,
        ledger,
        holdings: (0..answer_count).map(create_holdings).collect(),
    }
}

fn plan_restart(survey: &Survey, min_threshold: Option<usize>) -> Result<RestartPlan, AdminError> {
    survey.plan_restart(&ServerSet::default(), &RestartOptions { min_threshold, ..Default::default() })
}

#[tokio::test]
async fn coalition_that_answers_alone_must_prove_its_state() {
    let (Survey { network, ledger, .. }, environment) = (create_survey(0, 0), create_memory_environment());
    let key = SigningKey::from_seed(&decode(&[1; 32]).unwrap());
    let permit = key.sign_value(network, SurveyPermit { expiry_unix_millis: u64::MAX });
    let request = SurveyRequest { network, permit, bootstrap: Vec::new(), revoked: Vec::new(), threshold: 2 };
    // The endpoint has no address, so no proof arrives.
    let endpoint = ledger.members[0].1.clone();
    let report = create_report(ledger);
    let find_candidates = async |request: &SurveyRequest, report_count: u8| {
        let reports = (0..report_count).map(|index| (ExchangeKey([index; 32]), (endpoint.clone(), report.clone())));
        update_candidates(
            &environment,
            &mut Findings { request, reports: reports.collect(), candidates: BTreeMap::new() },
        )
        .await
    };
    for report_count in 1..=3 {
        assert_eq!(
            find_candidates(&request, report_count).await.is_ok(),
            report_count == 3,
            "report_count is {report_count}"
        );
    }
    let request = SurveyRequest { bootstrap: vec![endpoint.clone()], ..request };
    find_candidates(&request, 1).await.expect("the organizer knows every member");
}

fn create_report(ledger: LedgerSummary) -> ServerReport {
    let holdings = Holdings { has_mailbox_shares: true, ..Holdings::default() };
    ServerReport { ledger, holdings, admission: None, fence: None, served_round: 0, moved_servers: Vec::new() }
}

#[test]
fn server_of_another_lineage_holds_only_rows_with_the_same_writer_and_code() {
    for (code_lanes, expected) in [(72, vec![10..20, 60..90]), (40, Vec::from_iter(Some(10..90)))] {
        let base = create_survey(0, 0).ledger;
        let mut ledger = LedgerSummary { code_lanes, rows: 20..100, commit_digest: Some([1; 32]), ..base.clone() };
        ledger.id.lineage = 7;
        ledger.row_writers.start_lineage(7, 60);
        let holdings = convert_holdings(&create_report(ledger), &base);
        assert_eq!(plan::list_unrepairable_rows(&base, &[&holdings; 132], 60, base.rows.clone()), expected);
        assert!(!holdings.has_mailbox_shares);
    }
}

#[test]
fn fuzz_report_of_another_lineage_is_converted() {
    let base = create_survey(0, 0).ledger;
    qpost_simulation::fuzz_values(
        &[create_report(LedgerSummary { stage: 4, members: Vec::new(), ..base.clone() })],
        300,
        |report| {
            let lost_rows =
                plan::list_unrepairable_rows(&base, &[&convert_holdings(&report, &base); 132], 60, base.rows.clone());
            assert!(lost_rows.iter().all(|rows| base.rows.start <= rows.start && rows.end <= base.rows.end));
        },
    );
}

/// A block needs 334 of the 500 members, and 100 may deny their votes.
#[test]
fn submissions_are_rejected_only_if_a_later_block_may_be_decided() {
    let id = create_survey(0, 0).ledger.id;
    let state = StateOutline { id, members: (0..500).map(ServerId).collect(), threshold: 100 };
    for (absent_count, wiped_count, voter_count, expected) in [
        (233, 0, 0, false),
        (234, 0, 0, true),
        (200, 34, 0, true),
        (1, 0, 232, false),
        (1, 0, 233, true),
        (0, 0, 100, false),
    ] {
        let reports = (0..500 - absent_count).map(|id| {
            let (has_precommitted, is_log_lost) = (id < voter_count, id < wiped_count);
            (ServerId(id), PauseReport { state: state.clone(), has_precommitted, is_log_lost, signed_lineage: 0 })
        });
        assert_eq!(may_have_later_block(&state, &reports.collect()), expected, "absent_count is {absent_count}");
    }
}

#[test]
fn threshold_falls_only_on_request() {
    let error = plan_restart(&create_survey(300, 300), None).unwrap_err().to_string();
    assert!(error.contains("pass --min-threshold with 60 to 80"), "{error}");
    let plan = plan_restart(&create_survey(400, 400), None).unwrap();
    assert_eq!((plan.threshold, plan.has_consensus_quorum), (100, true));
    let plan = plan_restart(&create_survey(300, 300), Some(1)).unwrap();
    assert_eq!((plan.threshold, plan.has_consensus_quorum, plan.is_reencoding_needed), (60, false, false));
    for (survivor_count, discarded_rows) in [(100, 10..10), (30, 10..90)] {
        let plan = plan_restart(&create_survey(survivor_count, survivor_count), Some(1)).unwrap();
        assert_eq!((plan.is_reencoding_needed, plan.discarded_rows), (true, discarded_rows));
    }
}

#[test]
fn plan_discards_only_what_too_few_servers_hold() {
    for (holder_count, expected) in [
        (235, (false, false, 10..10)),
        (234, (true, false, 10..10)),
        (210, (true, true, 10..10)),
        (132, (true, true, 10..10)),
        (131, (true, true, 10..50)),
    ] {
        let plan = plan_restart(&create_survey(300, holder_count), Some(60)).unwrap();
        assert_eq!((plan.is_sealed_round_voided, plan.are_mailboxes_reset, plan.discarded_rows), expected);
    }
}

#[test]
fn lost_rows_of_the_latest_round_void_it_and_discard_no_older_row() {
    for (holder_count, is_voided) in [(132, false), (131, true)] {
        let mut survey = create_survey(300, holder_count);
        survey.ledger = LedgerSummary { rows: 0..50, latest_row_count: 40, sealed_degree: None, ..survey.ledger };
        let plan = plan_restart(&survey, Some(60)).unwrap();
        assert_eq!((plan.is_sealed_round_voided, plan.discarded_rows), (is_voided, 0..0));
    }
}

#[test]
fn rows_that_too_few_servers_hold_discard_no_older_row() {
    for (missing_rows, expected) in [
        (vec![60..61, 70..72], (10..10, vec![60..61, 70..72], 3)),
        (vec![10..12, 30..31, 32..33, 50..51, 70..71], (10..12, vec![30..33, 50..51, 70..71], 7)),
    ] {
        let mut survey = create_survey(300, 300);
        survey.holdings.values_mut().skip(131).for_each(|holdings| holdings.missing_rows = missing_rows.clone());
        let plan = plan_restart(&survey, Some(60)).unwrap();
        let lost_count = plan.count_lost_rows(&survey.ledger);
        assert_eq!((plan.discarded_rows, plan.voided_rows, lost_count), expected);
    }
}

#[test]
fn row_needs_enough_holders_in_one_code_of_a_reencoding() {
    for (holder_counts, expected_count) in [([131, 99], 80), ([132, 0], 0), ([0, 100], 0)] {
        let mut survey = create_survey(300, 300);
        survey.ledger.reencoding_lanes = vec![72, 40];
        for (index, holdings) in survey.holdings.values_mut().enumerate() {
            let has_codes = [index < holder_counts[0], 300 - index <= holder_counts[1]];
            let list_missing_rows = |has_rows: bool| Vec::from_iter((!has_rows).then_some(10..90));
            holdings.missing_rows = Vec::from_iter((!has_codes.contains(&true)).then_some(10..90));
            holdings.missing_rows_by_code = has_codes.map(list_missing_rows).into();
        }
        let lost_count = plan_restart(&survey, Some(60)).unwrap().count_lost_rows(&survey.ledger);
        assert_eq!(lost_count, expected_count, "holder_counts is {holder_counts:?}");
    }
}

#[test]
fn fuzz_report_of_one_server_discards_no_row() {
    let mut survey = create_survey(300, 133);
    qpost_simulation::fuzz_values(&[survey.holdings[&ServerId(0)].clone()], 300, |holdings| {
        survey.holdings.insert(ServerId(0), holdings);
        assert_eq!(plan_restart(&survey, Some(60)).unwrap().count_lost_rows(&survey.ledger), 0);
    });
}

proptest! {
    #![proptest_config(create_proptest_config())]

    #[test]
    fn one_false_report_discards_no_row(ranges in prop::collection::vec((0..100u64, 0..100u64), 0..400)) {
        let mut survey = create_survey(300, 133);
        survey.holdings.get_mut(&ServerId(0)).unwrap().missing_rows = ranges.iter().map(|&(a, b)| a..b).collect();
        prop_assert_eq!(plan_restart(&survey, Some(60)).unwrap().count_lost_rows(&survey.ledger), 0);
    }
}
