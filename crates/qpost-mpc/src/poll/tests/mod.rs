mod scenario;

use std::collections::BTreeMap;
use std::ops::Range;

use qpost_field::{Fp, get_party_point};
use qpost_protocol::poll::{FetchHeader, FetchScheme, FetchWidth, PollTarget};
use qpost_protocol::selector::{MAX_SELECTOR_LENGTH, get_entry_pair};
use qpost_protocol::window::{Depth, MAX_LAGGING_ENTRIES, Substitution, Window};
use qpost_protocol::{ClientId, ServerId, ServerSet, SubmissionId};

use self::scenario::{RowFault, STORED_ROWS, Scenario, create_long_window};
use super::layers::WRONG_DEALERS;
use super::{PlannedFetch, PollPlan, RowSource, SelectorShares, scan_windows};
use crate::Step;
use crate::memory::Action;
use crate::tensor::evaluate_vanishing_polynomial;

const DEALING_STEPS: [Step; 3] = [Step::PollSelectors, Step::PollProducts, Step::PollLongSelectors];

fn add_share_error(scenario: &mut Scenario, fetch: usize, server: usize) {
    scenario.fetches[fetch].shares[server].as_mut().unwrap().shares[0] += Fp::new(7).pow(server as u64);
}

#[tokio::test(start_paused = true)]
async fn cells_and_pages_are_read_in_every_code_with_a_fifth_of_the_servers_down() {
    let mut code_lanes = Vec::new();
    for server_count in [10, 20, 30, 60, 90, 170, 350] {
        let mut scenario = Scenario::with_mixed_fetches(server_count);
        scenario.participants = scenario.participants.iter().filter(|id| id.0 % 5 != 0).collect();
        scenario.limits.is_whole = false;
        scenario.answer_fetches().await;
        scenario.assert_all_read();
        code_lanes.push(scenario.epoch.code_lanes);
    }
    assert_eq!(code_lanes, [1, 2, 3, 6, 12, 24, 48]);
}

fn create_whole_scenario() -> Scenario {
    let (mut scenario, window) = (Scenario::new(80), Window::from_end(STORED_ROWS.end));
    (0..40)
        .for_each(|_| scenario.add_fetch(FetchHeader { window, max_width: FetchWidth::Whole, ..Default::default() }));
    scenario
}

#[tokio::test(start_paused = true)]
async fn whole_rows_halve_the_selectors_and_the_replies() {
    let mut counts = Vec::new();
    for is_whole in [false, true] {
        let mut scenario = create_whole_scenario();
        scenario.limits.is_whole = is_whole;
        scenario.answer_fetches().await;
        scenario.assert_all_read();
        counts.push([
            scenario.count_sent_bytes(Step::PollSelectors),
            scenario.fetches[0].replies[&ServerId(0)].len() as u64,
        ]);
    }
    assert!(100 * counts[1][0] < 60 * counts[0][0] && 2 * counts[1][1] == counts[0][1], "counts is {counts:?}");
}

/// The leader is the last server. The long selectors are dealt without surplus too.
#[tokio::test(start_paused = true)]
async fn servers_without_rows_get_no_selectors_and_delay_no_layer() {
    let mut costs = Vec::new();
    for row_holders in [0..80, 6..80, 0..74, 0..10] {
        let (mut scenario, start) = (create_whole_scenario(), tokio::time::Instant::now());
        for _ in 0..6 {
            scenario.add_fetch(FetchHeader { window: create_long_window(0..1_000_000), ..FetchHeader::default() });
        }
        scenario.row_holders = Some(row_holders.clone().map(ServerId).collect());
        assert!(scenario.answer_fetches().await.values().all(Result::is_ok));
        scenario.assert_all_read();
        let replier_count = (0..80).filter(|&id| !scenario.list_answered_fetches(id).is_empty()).count();
        // Ten receivers could pass no check, so that set is ignored.
        assert_eq!(replier_count, if row_holders.len() == 74 { 74 } else { 80 });
        // A share of zero from a skipped server would cause a nonzero syndrome, and then a correction.
        let openers = scenario.network.get_sent_bytes().into_keys().filter(|&(_, step)| step == Step::PollValueCheck);
        assert_eq!((openers.count(), scenario.count_sent_bytes(Step::InputShares)), (replier_count, 0));
        assert_eq!(scenario.network.take_evidence(), []);
        let bytes = [Step::PollSelectors, Step::PollLongSelectors].map(|step| scenario.count_sent_bytes(step));
        costs.push((bytes, start.elapsed()));
    }
    for (bytes, duration) in &costs[1..3] {
        assert!((0..2).all(|step| 100 * bytes[step] < 93 * costs[0].0[step]), "costs is {costs:?}");
        assert!(*duration <= costs[0].1 * 11 / 10, "costs is {costs:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn wrong_values_from_skipped_dealers_never_reach_a_reply() {
    let mut scenario = create_whole_scenario();
    scenario.row_holders = Some((6..80).map(ServerId).collect());
    WRONG_DEALERS.set((0..6).map(|id| (Step::PollSelectors, ServerId(id))).collect());
    scenario.answer_fetches().await;
    WRONG_DEALERS.take();
    scenario.assert_all_read();
    assert!(scenario.count_sent_bytes(Step::InputShares) > 0);
}

#[tokio::test(start_paused = true)]
async fn attempt_with_whole_rows_merges_selectors_with_fewer_spare_dealers() {
    let mut byte_counts = Vec::new();
    for has_row_holders in [true, false] {
        let mut scenario = create_whole_scenario();
        scenario.dealers = scenario.dealers.iter().take(72).collect();
        scenario.row_holders = has_row_holders.then(|| scenario.participants.clone());
        scenario.answer_fetches().await;
        scenario.assert_all_read();
        byte_counts.push(scenario.count_sent_bytes(Step::PollSelectors));
    }
    assert!(10 * byte_counts[0] < 9 * byte_counts[1], "byte_counts is {byte_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn batch_budget_defers_unscheduled_fetches_and_one_without_polls_is_not_planned() {
    let mut scenario = create_short_scenario(10);
    scenario.add_polls(1, FetchHeader { is_mailbox_only: true, ..FetchHeader::default() }, [None; 12]);
    scenario.limits.batch_budget = 8;
    scenario.answer_fetches().await;
    assert_eq!(scenario.list_answered_fetches(0), [1, 3, 5, 7]);
}

#[test]
fn plan_defers_no_other_version_of_a_fetch_than_its_own() {
    let (mut plan, ..) = create_constant_scan(10, 1, Window::from_end(10));
    let forged = plan.fetches.remove(0);
    plan.deferred_fetches.insert(forged.id, forged);
    let genuine = PlannedFetch { header: FetchHeader::default(), ..forged };
    assert!(plan.is_deferred(&forged) && !plan.is_deferred(&genuine));
}

#[tokio::test(start_paused = true)]
async fn all_is_read_although_a_fifth_goes_silent_in_any_step() {
    for step in DEALING_STEPS.into_iter().chain([Step::PollValueCheck, Step::PollEndorsement]) {
        let mut scenario = Scenario::with_mixed_fetches(30);
        scenario.network.set_configuration(|config| config.is_robust = true);
        scenario.network.set_interceptor(move |envelope| {
            if envelope.step == step && envelope.sender.0 < 6 { Action::Silence } else { Action::Deliver }
        });
        assert_eq!(scenario.answer_fetches().await.len(), 24);
        scenario.assert_all_read();
    }
}

/// These servers report in every layer, so each check counts them as receivers.
#[tokio::test(start_paused = true)]
async fn robust_attempt_reads_all_although_a_fifth_withholds_every_share_of_a_check() {
    for (server_count, live_count) in [(10, 10), (25, 25), (40, 38), (100, 95)] {
        let mut scenario = Scenario::with_mixed_fetches(server_count);
        // Seven fetches would fill the lanes of an ordinary correction among 38 servers.
        for _ in 0..2 {
            scenario.add_fetch(FetchHeader { window: create_long_window(0..1_000_000), ..FetchHeader::default() });
        }
        add_share_error(&mut scenario, 0, 0);
        scenario.participants = scenario.participants.iter().take(live_count).collect();
        scenario
            .network
            .set_configuration(move |config| (config.member_count, config.is_robust) = (server_count, true));
        scenario.network.set_interceptor(|envelope| {
            if envelope.step == Step::DegreeCheck && envelope.sender.0 % 5 == 0 {
                Action::Drop
            } else {
                Action::Deliver
            }
        });
        let outcomes = scenario.answer_fetches().await;
        assert_eq!(outcomes[&ServerId(1)], Ok(()), "server_count is {server_count}");
        scenario.assert_all_read();
    }
}

#[tokio::test(start_paused = true)]
async fn wrong_values_from_a_fifth_of_the_dealers_never_reach_a_reply() {
    for server_count in [10, 20, 60] {
        let mut scenario = Scenario::with_mixed_fetches(server_count);
        for fetch in 0..scenario.fetches.len() {
            (0..server_count).step_by(5).for_each(|server| add_share_error(&mut scenario, fetch, server));
        }
        scenario.answer_fetches().await;
        scenario.assert_all_read();
    }
}

/// These dealers deal their true shares in the second layer, so only the comparison of the layers shows their errors.
#[tokio::test(start_paused = true)]
async fn errors_in_one_lane_of_the_first_layer_are_found_before_any_reply() {
    let mut scenario = Scenario::with_mixed_fetches(60);
    WRONG_DEALERS.set((0..60).step_by(5).map(|id| (Step::PollSelectors, ServerId(id))).collect());
    scenario.answer_fetches().await;
    WRONG_DEALERS.take();
    scenario.assert_all_read();
    assert!(scenario.network.get_sent_bytes().keys().any(|&(_, step)| step == Step::InputShares));
}

/// With 60 participants, the long selectors are dealt without surplus, and their masked sums are opened. With 55, their
/// syndromes test the first layer too, and nothing is opened unless they are nonzero.
#[tokio::test(start_paused = true)]
async fn both_checks_of_long_selectors_find_an_error_in_one_lane_of_a_layer_without_surplus() {
    let mut byte_counts = Vec::new();
    for (participant_count, wrong_step, is_opened) in [
        (60, None, true),
        (55, None, false),
        (60, Some(Step::PollLongSelectors), true),
        (60, Some(Step::PollSelectors), true),
        (55, Some(Step::PollSelectors), true),
    ] {
        let mut scenario = Scenario::with_mixed_fetches(60);
        for _ in 0..3 {
            let window = create_long_window(0..1_000_000);
            scenario.add_fetch(FetchHeader { window, ..FetchHeader::default() });
        }
        scenario.participants = scenario.participants.iter().take(participant_count).collect();
        WRONG_DEALERS.set((0..60).step_by(5).filter_map(|id| Some((wrong_step?, ServerId(id)))).collect());
        scenario.answer_fetches().await;
        WRONG_DEALERS.take();
        scenario.assert_all_read();
        assert_eq!(scenario.count_sent_bytes(Step::PollValueCheck) > 0, is_opened);
        assert_eq!(scenario.count_sent_bytes(Step::InputShares) > 0, wrong_step == Some(Step::PollSelectors));
        byte_counts.push(scenario.count_sent_bytes(Step::PollLongSelectors) / (participant_count as u64 - 12));
    }
    assert!(4 * byte_counts[0] < 3 * byte_counts[1] && byte_counts[2] > 2 * byte_counts[0], "{byte_counts:?}");
}

#[test]
fn expansion_keeps_several_lanes_after_the_loss_of_a_fifth() {
    let sizes = [(500, 500), (500, 400), (400, 400)];
    assert_eq!(
        sizes.map(|(members, participants)| qpost_protocol::parameters::get_expansion_lanes(
            members,
            participants,
            100
        )),
        [37, 30, 7]
    );
}

#[tokio::test(start_paused = true)]
async fn row_is_read_through_each_level_a_phase_a_repeat_and_a_lagging_range_from_the_servers_that_hold_it() {
    let (row, levels) = (STORED_ROWS.start + 5, FetchScheme::from_epoch(&Scenario::new(20).epoch).levels);
    for (index, level) in levels.iter_levels().enumerate() {
        let (mut scenario, common) = (Scenario::new(20), Window::from_end(row + level.distances.end));
        let window = match index {
            9 => Window { substitution: Substitution::Repeat(3), ..common },
            0 | 1 | 3.. => Window { phase: 7, ..common },
            2 => Window { depth: Depth::Dense, ..common }.with_lagging_rows(9..row + 1, index),
        };
        let round = (100..).find(|&round| window.find_row_entry(&levels, round, row).is_some()).unwrap();
        scenario.rows.end = window.end;
        scenario.add_polls(round, FetchHeader { window, ..FetchHeader::default() }, [Some(PollTarget::Cell(row)); 12]);
        scenario.row_faults = [(ServerId(3), RowFault::Missing(row)), (ServerId(4), RowFault::Damaged(row))].into();
        scenario.answer_fetches().await;
        scenario.assert_all_read();
        assert_eq!([3, 4, 5].map(|server| scenario.list_answered_fetches(server).len()), [0, 0, 1]);
    }
}

#[tokio::test(start_paused = true)]
async fn outdated_end_is_answered_only_without_strided_levels() {
    let mut scenario = Scenario::new(10);
    for depth in [Depth::Dense, Depth::Recent, Depth::Full] {
        let window = Window { end: 20_000, depth, ..Window::default() };
        scenario.add_polls(1, FetchHeader { window, ..FetchHeader::default() }, [None; 12]);
    }
    scenario.answer_fetches().await;
    assert_eq!(scenario.list_answered_fetches(0), [0]);
}

fn create_short_scenario(server_count: usize) -> Scenario {
    let mut scenario = Scenario::new(server_count);
    for index in 0..9 {
        let window = Window::from_end(STORED_ROWS.end + 100 * index);
        scenario.add_fetch(FetchHeader { window, ..FetchHeader::default() });
    }
    scenario
}

#[tokio::test(start_paused = true)]
async fn selectors_of_two_clients_are_dealt_together_while_enough_servers_deal() {
    let mut byte_counts = Vec::new();
    for dealer_count in [30, 28] {
        let mut scenario = create_short_scenario(30);
        scenario.dealers = scenario.dealers.iter().take(dealer_count).collect();
        scenario.answer_fetches().await;
        scenario.assert_all_read();
        byte_counts.push(scenario.count_sent_bytes(Step::PollSelectors));
    }
    assert!(10 * byte_counts[0] < 9 * byte_counts[1], "{byte_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn selectors_of_two_tiles_are_dealt_for_three_clients_at_once() {
    let mut scenario = Scenario::new(400);
    let FetchScheme { threshold, input_lanes, merged_client_count, .. } = FetchScheme::from_epoch(&scenario.epoch);
    assert_eq!((input_lanes, merged_client_count), (80, 3));
    (0..6).for_each(|_| {
        scenario.add_fetch(FetchHeader {
            window: Window::from_end(STORED_ROWS.end),
            max_width: FetchWidth::Whole,
            ..Default::default()
        })
    });
    scenario.answer_fetches().await;
    scenario.assert_all_read();
    let dealers = scenario.network.get_sent_bytes().into_keys().filter(|&(_, step)| step == Step::PollSelectors);
    assert!(dealers.count() >= threshold + 3 * input_lanes && scenario.count_sent_bytes(Step::InputShares) == 0);
}

/// The client's shares have no low degree, but its part of the merged sharing has, and is 1 in all lanes.
#[tokio::test(start_paused = true)]
async fn client_cannot_alter_the_lanes_of_the_client_that_it_is_merged_with() {
    let mut scenario = create_short_scenario(30);
    let lanes = FetchScheme::from_epoch(&scenario.epoch).input_lanes;
    for (server, share) in (0..).zip(scenario.fetches[0].shares.iter_mut().flatten()) {
        share.shares.fill(evaluate_vanishing_polynomial(lanes..2 * lanes, get_party_point(server)).inverse().unwrap());
    }
    scenario.answer_fetches().await;
    (1..9).for_each(|index| scenario.assert_read(index));
}

#[tokio::test(start_paused = true)]
async fn nobody_replies_without_enough_dealers_to_check_the_syndromes() {
    for (dealer_count, is_answered) in [(14, true), (13, false)] {
        let mut scenario = Scenario::with_mixed_fetches(20);
        scenario.dealers = scenario.dealers.iter().take(dealer_count).collect();
        scenario.answer_fetches().await;
        assert!(scenario.fetches.iter().all(|fetch| fetch.replies.is_empty() != is_answered));
    }
}

#[tokio::test(start_paused = true)]
async fn server_with_an_inconsistent_selector_share_does_not_reply_from_it() {
    for (step, expected) in [(Step::PollSelectors, &[2, 4][..]), (Step::PollLongSelectors, &[0, 1, 3])] {
        let mut scenario = Scenario::with_mixed_fetches(20);
        scenario.network.set_configuration(|config| config.spare_dealer_count = config.participants.len());
        scenario.network.set_interceptor(move |envelope| {
            if (envelope.step, envelope.sender.0, envelope.receiver.0) == (step, 9, 3) {
                let index = envelope.payload.len() - 4;
                envelope.payload[index] ^= 1;
            }
            Action::Deliver
        });
        scenario.answer_fetches().await;
        scenario.assert_all_read();
        assert_eq!(scenario.list_answered_fetches(3), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn server_does_not_reply_for_a_window_with_a_missing_or_damaged_row() {
    let mut scenario = Scenario::with_mixed_fetches(20);
    scenario.row_faults = [(ServerId(1), RowFault::Missing(56_110)), (ServerId(2), RowFault::Damaged(56_095))].into();
    // The other windows all share a block with the damaged row.
    let window = Window { end: STORED_ROWS.end + 1_000_000, ..Window::default() };
    scenario.add_polls(1, FetchHeader { window, ..FetchHeader::default() }, [None; 12]);
    scenario.answer_fetches().await;
    scenario.assert_all_read();
    assert_eq!([1, 2].map(|server| scenario.list_answered_fetches(server)), [&[0, 3, 4, 5][..], &[5]]);
}

#[test]
fn scan_weights_each_row_by_its_pair_throughout_the_longest_window() {
    let (mut plan, mut selectors, source) = create_constant_scan(500, 1, create_long_window(0..MAX_LAGGING_ENTRIES));
    let first_entry = plan.fetches[0].scheme.levels.get_dense_rows();
    let selector = Vec::from_iter((0..MAX_SELECTOR_LENGTH as u32).map(|index| Fp::new(index).pow(7)));
    selectors.fetches[0][0] = selector.clone();
    for start in (0..MAX_LAGGING_ENTRIES - 187).step_by(187 * 11) {
        // The last element of the reply has no entry of an index page.
        plan.rows = start..start + 186;
        let expected: Fp = plan
            .rows
            .clone()
            .map(|row| get_entry_pair(first_entry + row))
            .map(|[low, high]| selector[low] * selector[high])
            .sum();
        assert_eq!(scan_windows(&plan, &selectors, &source)[0].as_ref().unwrap()[186], Fp::new(3) * expected);
    }
}

#[test]
fn voided_rows_read_as_zeros_whatever_the_server_stores() {
    let (mut plan, selectors, source) = create_constant_scan(500, 1, Window::from_end(10));
    plan.voided_rows = vec![0..2, 7..20];
    let voided = scan_windows(&plan, &selectors, &source);
    (plan.rows, plan.voided_rows) = (2..7, Vec::new());
    assert!(voided == scan_windows(&plan, &selectors, &source) && voided[0].is_some());
}

#[tokio::test(start_paused = true)]
async fn nobody_replies_unless_more_than_half_of_the_honest_members_endorse() {
    for (endorser_count, is_answered) in [(13, true), (12, false)] {
        let mut scenario = Scenario::with_mixed_fetches(20);
        scenario.network.set_interceptor(move |envelope| {
            let is_withheld = envelope.step == Step::PollEndorsement && envelope.sender.0 < 20 - endorser_count;
            if is_withheld { Action::Silence } else { Action::Deliver }
        });
        scenario.answer_fetches().await;
        assert!(scenario.fetches.iter().all(|fetch| fetch.replies.is_empty() != is_answered));
    }
}

#[tokio::test(start_paused = true)]
async fn inconsistent_and_partly_delivered_fetches_harm_no_other() {
    let mut scenario = Scenario::with_mixed_fetches(20);
    for server in 0..20 {
        [0, 2].into_iter().for_each(|fetch| add_share_error(&mut scenario, fetch, server));
    }
    scenario.fetches[1].shares[4] = None;
    scenario.fetches[3].shares[4].as_mut().unwrap().context.header.max_width = FetchWidth::Narrow;
    scenario.dealers = ServerSet::default();
    assert!(scenario.answer_fetches().await.values().all(Result::is_ok));
    [1, 3, 4].into_iter().for_each(|index| scenario.assert_read(index));
    assert_eq!([4, 5].map(|server| scenario.list_answered_fetches(server)), [&[4][..], &[1, 3, 4]]);
    assert!(scenario.network.take_evidence().is_empty());
}

#[tokio::test(start_paused = true)]
async fn fetches_of_other_epochs_are_answered_unless_they_name_another_code() {
    let mut scenario = Scenario::with_mixed_fetches(20);
    let epoch = scenario.epoch.clone();
    let (long, short) = (create_long_window(0..STORED_ROWS.end), Window::from_end(STORED_ROWS.end));
    for (threshold, code_lanes, window) in [(3, 2, long), (3, 2, short), (5, 2, long), (4, 1, long)] {
        scenario.epoch = qpost_protocol::epoch::Epoch { threshold, code_lanes, ..epoch.clone() };
        scenario.add_fetch(FetchHeader { window, ..FetchHeader::default() });
    }
    scenario.epoch = epoch;
    scenario.answer_fetches().await.into_values().for_each(Result::unwrap);
    (0..8).for_each(|index| scenario.assert_read(index));
    assert_eq!(scenario.list_answered_fetches(0).len(), 8);
}

#[tokio::test(start_paused = true)]
async fn exhausted_budget_defers_only_long_fetches_and_an_empty_plan_completes() {
    let mut scenario = Scenario::with_mixed_fetches(10);
    scenario.limits.long_budget = 0;
    scenario.answer_fetches().await;
    assert!(matches!(scenario.list_answered_fetches(0)[..], [0, 1, 2, 3] | [0, 1, 3, 4]));
    assert!(Scenario::new(10).answer_fetches().await.values().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
#[ignore = "a measurement, which needs minutes and 10 GB"]
async fn measures_selector_bytes_on_the_reference_network() {
    for (fetch_count, window) in
        [(80, create_long_window(0..MAX_LAGGING_ENTRIES)), (2500, Window::from_end(STORED_ROWS.end))]
    {
        let mut scenario = Scenario::new(500);
        scenario.rows = STORED_ROWS.end..STORED_ROWS.end;
        for _ in 0..fetch_count {
            scenario.add_fetch(FetchHeader { window, max_width: FetchWidth::Whole, ..FetchHeader::default() });
        }
        assert!(scenario.answer_fetches().await.values().all(Result::is_ok));
        let mut bytes_by_step = BTreeMap::<_, u64>::new();
        for ((_, step), bytes) in scenario.network.get_sent_bytes() {
            *bytes_by_step.entry(step).or_default() += bytes;
        }
        bytes_by_step.values_mut().for_each(|bytes| *bytes /= 500);
        println!("{fetch_count} fetches of {window:?}, mean bytes per server: {bytes_by_step:?}");
    }
}

struct ConstantRows(usize);

impl RowSource for ConstantRows {
    fn has_rows(&self, _: Range<u64>) -> bool {
        true
    }

    fn read_rows(&self, rows: Range<u64>) -> Option<Vec<Fp>> {
        Some(vec![Fp::new(3); rows.count() * self.0])
    }
}

fn create_constant_scan(
    server_count: usize,
    fetch_count: usize,
    window: Window,
) -> (PollPlan, SelectorShares, ConstantRows) {
    let (scheme, id) =
        (FetchScheme::from_epoch(&Scenario::new(server_count).epoch), SubmissionId { round: 0, client: ClientId(0) });
    let fetch = PlannedFetch {
        id,
        scheme,
        header: FetchHeader { window, max_width: FetchWidth::Whole, ..FetchHeader::default() },
    };
    let plan = PollPlan {
        code: scheme.code,
        rows: 0..window.end,
        voided_rows: Vec::new(),
        lost_rows: Default::default(),
        lines: Default::default(),
        priority_limit: Default::default(),
        is_whole: true,
        deferred_fetches: Default::default(),
        work_by_fetch: Default::default(),
        fetches: vec![fetch; fetch_count],
    };
    let selectors = SelectorShares {
        fetches: vec![vec![vec![Fp::new(5); fetch.get_selector_length()]]; fetch_count],
        holders: ServerSet::default(),
    };
    (plan, selectors, ConstantRows(scheme.code.get_row_elements()))
}

#[test]
#[ignore = "a measurement"]
fn measures_the_scan_on_the_reference_network() {
    let (short, long) = (Window::from_end(MAX_LAGGING_ENTRIES), create_long_window(0..MAX_LAGGING_ENTRIES));
    for (server_count, fetch_count, window) in
        [(500, 2500, short), (500, 1, long), (500, 80, long), (1000, 25_000, short)]
    {
        let ((plan, selectors, source), start) =
            (create_constant_scan(server_count, fetch_count, window), std::time::Instant::now());
        scan_windows(&plan, &selectors, &source);
        let row_count = window.count_row_entries(&plan.fetches[0].scheme.levels);
        println!("{server_count} servers, {fetch_count} fetches of {row_count} rows: {:?}", start.elapsed());
    }
}
