use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use qpost_field::Fp;
use qpost_protocol::code::Code;
use qpost_protocol::restart::StateId;
use qpost_protocol::{ClientId, ServerId, ServerSet, SubmissionId};
use qpost_server::lab::{CommitFacts, LedgerFacts};

use super::checker::Checker;
use super::*;

fn encode_plan(plan: &Plan) -> Vec<u8> {
    let mut bytes = Vec::new();
    plan.write_lines(&mut bytes).unwrap();
    bytes
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn generated_plan_round_trips_and_an_altered_one_does_or_is_rejected(seed: u64, index: prop::sample::Index, byte: u8) {
        let plan = generate_plan(seed);
        let mut bytes = encode_plan(&plan);
        prop_assert_eq!(Plan::parse_bytes(&bytes).unwrap(), plan);
        *index.get_mut(&mut bytes) = byte;
        if let Ok(altered) = Plan::parse_bytes(&bytes) {
            prop_assert_eq!(Plan::parse_bytes(&encode_plan(&altered)).unwrap(), altered);
        }
    }
}

/// Returns a state whose commit publishes one submission of the round `height`.
fn build_facts(height: u8) -> LedgerFacts {
    let delivered = [SubmissionId { round: height.into(), client: ClientId(0) }].into_iter().collect();
    LedgerFacts {
        start: None,
        lineage: Default::default(),
        height: height.into(),
        digest: [height; 32],
        members: [0, 1].map(ServerId).into_iter().collect(),
        known_endpoints: Vec::new(),
        threshold: 2,
        commit: Some(CommitFacts { digest: [height; 32], delivered }),
        rows: 0..1,
        code: Code::from_lanes(1),
        revoked_servers: Default::default(),
        revoked_clients: Default::default(),
        suspended_clients: Default::default(),
    }
}

/// Reports two states of two servers, of which the last is `last_facts` with `last_share`.
fn list_violations(last_facts: LedgerFacts, last_share: Fp) -> Vec<Invariant> {
    let mut checker = Checker::new(2);
    for (server, height) in [(0, 1), (1, 1), (0, 2)] {
        checker.check_ledger(server, build_facts(height), |_| Some(vec![Fp::ZERO]));
    }
    checker.check_ledger(1, last_facts, |_| Some(vec![last_share]));
    checker.outcome.violations.into_keys().collect()
}

#[test]
fn checker_reports_each_deviation_of_a_server() {
    let facts = || build_facts(2);
    let repeated_commit = build_facts(1).commit.map(|commit| CommitFacts { digest: [9; 32], ..commit });
    assert_eq!(list_violations(facts(), Fp::ZERO), []);
    for (facts, share, expected) in [
        (facts(), Fp::ONE, Invariant::NoStaleRow),
        (LedgerFacts { digest: [9; 32], ..facts() }, Fp::ZERO, Invariant::NoFork),
        (LedgerFacts { threshold: 1, ..facts() }, Fp::ZERO, Invariant::NoUnsignedThreshold),
        (LedgerFacts { commit: repeated_commit, ..facts() }, Fp::ZERO, Invariant::NoSecondPublication),
    ] {
        assert_eq!(list_violations(facts, share), [expected]);
    }
}

#[test]
fn checker_reports_a_repeated_or_skipped_message() {
    for (texts, is_violation) in [(["0", "1"], false), (["0", "0"], true), (["0", "2"], true)] {
        let mut checker = Checker::new(0);
        texts.into_iter().for_each(|text| checker.check_read_text(0, text));
        assert_eq!(checker.outcome.violations.contains_key(&Invariant::MailIsOrdered), is_violation, "{texts:?}");
    }
}

#[test]
fn checker_allows_a_second_publication_only_in_two_restarts_that_exclude_a_later_block() {
    let list_violations = |threshold, lineages: [u64; 2]| {
        let mut checker = Checker::new(14);
        let base = LedgerFacts { members: (0..14).map(ServerId).collect(), threshold, commit: None, ..build_facts(1) };
        checker.check_ledger(0, base.clone(), |_| None);
        for (lineage, servers) in lineages.into_iter().zip([0..7, 7..14]) {
            let members = ServerSet::from_iter(servers.clone().map(ServerId));
            let start = Some((StateId { lineage: 0, height: 1, digest: base.digest }, members.clone()));
            let commit = build_facts(2).commit.map(|commit| CommitFacts { digest: [lineage as u8; 32], ..commit });
            let facts = LedgerFacts { lineage, height: lineage + 2, start, members, commit, ..base.clone() };
            checker.check_ledger(servers.start.into(), facts, |_| None);
        }
        Vec::from_iter(checker.outcome.violations.into_keys())
    };
    assert_eq!(list_violations(2, [10, 20]), []);
    for (threshold, lineages) in [(3, [10, 20]), (2, [0, 20]), (2, [10, 0])] {
        assert_eq!(list_violations(threshold, lineages), [Invariant::NoSecondPublication]);
    }
}
