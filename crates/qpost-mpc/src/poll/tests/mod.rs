//! End-to-end tests, from `split_fetch` to `open_polls`.

mod scenario;

use std::collections::BTreeMap;
use std::time::Duration;

use qpost_field::{Fp, get_party_point};
use qpost_protocol::index::{create_empty_page, get_index_row, get_page, write_entry};
use qpost_protocol::parameters::{FETCH_CELLS, Parameters, STORED_CELL_ELEMENTS};
use qpost_protocol::poll::{DIGIT_ELEMENTS, DigitLayout, PollTarget, Window};
use qpost_protocol::position::{Position, compute_position_checksum};
use qpost_protocol::window::HIGH_DIGIT_BASE;
use qpost_protocol::{ServerId, ServerSet};

use self::scenario::*;
use super::*;
use crate::memory::Action;
use crate::merge::Merge;
use crate::{Layout, MpcError, Step};

#[tokio::test(start_paused = true)]
async fn clients_read_their_cells_although_servers_fail_in_each_step() {
    for server_count in [10, 20, 60] {
        let mut scenario = Scenario::new(server_count, 70..160);
        scenario.add_random_fetches(12);
        scenario.participants.remove(ServerId(4));
        scenario.network.set_interceptor(|envelope| match (envelope.sender.0, envelope.step) {
            (1, Step::PollDigits) | (2, Step::DegreeCheck) => Action::Crash,
            (3, Step::PollReplies) if envelope.receiver.0 > 5 => Action::Silence,
            _ => Action::Deliver,
        });
        assert_eq!(scenario.assert_replies().await, []);
    }
}

#[tokio::test(start_paused = true)]
async fn reply_degree_plus_one_servers_suffice() {
    for server_count in [10, 20, 60] {
        let mut scenario = Scenario::new(server_count, 0..3);
        scenario.add_random_fetches(3);
        let minimum = collect_servers(0..scenario.get_dealer_minimum());
        scenario.window_holders.insert(Window::Recent, minimum.clone());
        assert_eq!(scenario.assert_replies().await, []);
        scenario.participants = minimum;
        assert_eq!(scenario.assert_replies().await, []);
    }
}

#[tokio::test(start_paused = true)]
async fn abstaining_servers_still_receive_reply_shares() {
    let mut scenario = Scenario::new(20, 0..3);
    scenario.add_random_fetches(3);
    scenario.abstaining = collect_servers(0..3);
    assert_eq!(scenario.assert_replies().await, []);
}

#[tokio::test(start_paused = true)]
async fn server_whose_scan_fails_is_neither_accused_nor_suspected() {
    let mut scenario = Scenario::new(20, 0..3);
    scenario.add_random_fetches(3);
    scenario.unreadable = collect_servers(0..3);
    assert_eq!(scenario.assert_replies().await, []);
    assert_eq!(scenario.network.take_evidence(), []);
}

#[tokio::test(start_paused = true)]
async fn full_recent_window_wraps_around_the_archive_boundary() {
    let mut scenario = Scenario::new(10, 0..5710);
    scenario.participants = collect_servers(0..scenario.get_dealer_minimum());
    scenario.add_recent_fetch([150, 151, 5624, 5625, 5700, 5709]);
    scenario.add_recent_fetch([0, 149, 5710, 5774, 5775, 11_000]).expected.fill(None);
    assert_eq!(scenario.assert_replies().await, []);
}

#[tokio::test(start_paused = true)]
async fn windows_and_epochs_mix_and_unanswerable_polls_fail_alone() {
    let mut scenario = Scenario::new(20, 5600..5640);
    let minimum = scenario.get_dealer_minimum();
    scenario.window_holders.extend([
        (Window::Archive(0), collect_servers(20 - minimum..20)),
        (Window::Archive(1), collect_servers(1..minimum)),
        (Window::Archive(2), collect_servers(0..20)),
    ]);
    let polls = [
        (Window::Recent, 5639, 3),
        (Window::Archive(0), 5600, 2),
        (Window::Archive(0), 5599, 9),
        (Window::Archive(1), 5630, 4),
        (Window::Archive(2), 11_250, 5),
        (Window::Archive(u64::MAX), 5630, 6),
    ];
    for threshold in [4, 3, 4] {
        scenario.add_fetch(threshold, polls).expected[2..].fill(None);
    }
    assert_eq!(scenario.assert_replies().await, []);
}

#[tokio::test(start_paused = true)]
async fn index_pages_list_the_stored_rows_of_their_window() {
    let mut scenario = Scenario::new(20, 5600..5640);
    scenario.window_holders.insert(Window::Archive(0), collect_servers(0..20));
    let (first_page, second_page) = (get_page(5600), get_page(5639));
    let polls = [
        (Window::Recent, first_page, 5600..5625),
        (Window::Recent, second_page, 5625..5640),
        (Window::Recent, second_page + 1, 0..0),
        (Window::Archive(0), first_page, 5600..5625),
        (Window::Archive(0), second_page, 0..0),
        (Window::Archive(0), 0, 0..0),
    ];
    let fetch =
        scenario.add_fetch(4, std::array::from_fn(|index| (polls[index].0, get_index_row(polls[index].1), 3 * index)));
    for (index, (_, page, rows)) in polls.into_iter().enumerate() {
        let mut body = create_empty_page(get_index_row(page));
        rows.for_each(|row| write_entry(&mut body, row, &generate_body(row, 3 * index)));
        fetch.expected[index] = Some(body);
    }
    assert_eq!(scenario.assert_replies().await, []);
}

#[tokio::test(start_paused = true)]
async fn empty_dropbox_and_empty_manifest_complete() {
    let mut scenario = Scenario::new(10, 0..0);
    assert_eq!(scenario.assert_replies().await, []);
    scenario.add_recent_fetch([0; FETCH_CELLS]).expected.fill(None);
    assert_eq!(scenario.assert_replies().await, []);
}

#[tokio::test(start_paused = true)]
async fn inconsistent_client_sharing_fails_only_its_own_reply() {
    let mut scenario = Scenario::new(60, 0..4);
    scenario.add_random_fetches(10);
    let fetch = &mut scenario.fetches[4];
    fetch.shares.iter_mut().for_each(|share| share.digit_shares.fill_with(|| Fp::random(&mut scenario.rng)));
    fetch.expected.fill(None);
    assert_eq!(scenario.assert_replies().await, []);
}

#[tokio::test(start_paused = true)]
async fn server_with_an_inconsistent_digit_share_leaves_the_session() {
    let mut scenario = Scenario::new(20, 0..4);
    scenario.add_random_fetches(3);
    scenario.network.set_interceptor(|envelope| {
        if (envelope.sender.0, envelope.receiver.0, envelope.step) == (1, 10, Step::PollDigits) {
            // The last element of a dealing belongs to a mask, and the one before it to the digits.
            let index = envelope.payload.len() - 8;
            envelope.payload[index] ^= 1;
        }
        Action::Deliver
    });
    assert_eq!(scenario.assert_replies().await, [(ServerId(10), MpcError::InconsistentShares(Step::DegreeCheck))]);
}

#[tokio::test(start_paused = true)]
async fn wrong_digit_values_are_corrected_without_an_accusation() {
    let mut scenario = Scenario::new(20, 0..4);
    scenario.add_random_fetches(3);
    for share in scenario.fetches.iter_mut().flat_map(|fetch| &mut fetch.shares[..4]) {
        share.digit_shares.fill_with(|| Fp::random(&mut scenario.rng));
    }
    assert_eq!(scenario.assert_replies().await, []);
    assert_eq!(scenario.network.take_evidence(), []);
}

#[tokio::test(start_paused = true)]
async fn malformed_fetches_do_not_keep_lying_dealers_from_being_corrected() {
    for server_count in [10, 20, 60] {
        let mut scenario = Scenario::new(server_count, 0..4);
        scenario.add_random_fetches(24);
        let threshold = scenario.parameters.min_threshold;
        for (index, fetch) in scenario.fetches.iter_mut().enumerate() {
            // Half of the clients are honest, and the first `threshold` servers lie about their digits.
            let first_server = threshold + index % (server_count - 2 * threshold);
            let wrong_servers = match index % 8 {
                0 => 0..server_count,
                1 => first_server..first_server + 1,
                2 => first_server..first_server + threshold,
                3 => 0..0,
                _ => 0..threshold,
            };
            for share in &mut fetch.shares[wrong_servers] {
                share.digit_shares.fill_with(|| Fp::random(&mut scenario.rng));
            }
            match index % 8 {
                0 => fetch.expected.fill(None),
                3 => fetch.lacking = collect_servers(first_server..first_server + threshold),
                _ => {}
            }
        }
        assert_eq!(scenario.assert_replies().await, []);
        assert_eq!(scenario.network.take_evidence(), []);
    }
}

#[tokio::test(start_paused = true)]
async fn wrong_reply_values_are_corrected_and_their_dealers_accused() {
    let (mut scenario, cheaters) = (Scenario::new(20, 0..4), collect_servers(1..5));
    scenario.add_random_fetches(3);
    let alter_digits = |digits: &mut DigitShares| {
        if cheaters.contains(digits.own_id) {
            add_digit_errors(digits, &[(0, Fp::ONE)]);
        }
    };
    let (errors, replies) = scenario.run_session(alter_digits).await;
    assert_eq!(errors, []);
    assert!(scenario.fetches.iter().map(|fetch| &fetch.expected).eq(&replies));
    let evidence = scenario.network.take_evidence();
    assert!(evidence.len() == 20 && evidence.iter().all(|(_, own)| own.accused == cheaters), "{evidence:?}");
}

#[tokio::test(start_paused = true)]
async fn inconsistent_reply_dealings_are_located() {
    let (mut scenario, cheaters) = (Scenario::new(20, 0..4), collect_servers(1..5));
    scenario.add_random_fetches(3);
    scenario.network.set_interceptor(|envelope| {
        if (1..5).contains(&envelope.sender.0) && envelope.step == Step::PollReplies {
            let index = envelope.payload.len() - 4;
            envelope.payload[index] ^= 1;
        }
        Action::Deliver
    });
    scenario.run_session(|_| {}).await;
    let evidence = scenario.network.take_evidence();
    assert_eq!(evidence.iter().flat_map(|(_, own)| own.accused.iter()).collect::<ServerSet>(), cheaters);
}

#[test]
fn polls_of_one_column_add_a_bounded_number_of_batches() {
    let parameters = Parameters::derive_defaults(500, 5000, Duration::from_secs(60), 0);
    let window_holders = BTreeMap::from([(Window::Recent, collect_servers(0..500))]);
    let targets = std::array::from_fn(|group| PollTarget { window: Window::Recent, column: 32 * group });
    let headers = vec![FetchHeader { layout: DigitLayout { lanes: 194, degree: 293 }, targets }; 5000];
    let plan = PollPlan::new(&parameters, 100, &headers, 0..1, &window_holders);
    assert_eq!(plan.get_batch_count(), FETCH_CELLS * (2 * 5000 * FETCH_CELLS / 256 + 24));
}

#[tokio::test(start_paused = true)]
async fn error_in_a_digit_has_the_same_effect_on_every_row() {
    // Line 0 is full, and line 1 has 5 stored rows.
    let mut scenario = Scenario::new(10, 0..80);
    scenario.add_recent_fetch([0, 4, 5, 74, 75, 79]);
    // The indices are the high digit of the partly stored line, and a low digit that is absent from it.
    for index in [1, HIGH_DIGIT_BASE + 40] {
        let (_, replies) = scenario.run_session(|digits| add_digit_errors(digits, &[(index, Fp::ONE)])).await;
        assert!(replies[0] == vec![None; FETCH_CELLS]);
    }

    // This error is chosen to cancel in the checksum of row 0. It cancels for all rows alike.
    let [first, second, third] = [0, 1, 2].map(|row| compute_position_checksum(Position { row, column: 0 }));
    let cross = |left: [Fp; 2], right: [Fp; 2]| left[0] * right[1] - left[1] * right[0];
    let errors: Vec<_> =
        (HIGH_DIGIT_BASE..).zip([cross(second, third), cross(third, first), cross(first, second)]).collect();
    let (_, replies) = scenario.run_session(|digits| add_digit_errors(digits, &errors)).await;
    for (body, expected) in replies[0].iter().zip(&scenario.fetches[0].expected) {
        assert!(body.is_some() && body != expected);
    }
}

/// Adds each error to one digit element of every lane of every batch.
fn add_digit_errors(digits: &mut DigitShares, errors: &[(usize, Fp)]) {
    for batch in 0..digits.shares.row_count() {
        errors.iter().for_each(|&(index, error)| digits.shares[(batch, index)] += error);
    }
}

#[test]
fn scan_reports_read_errors_and_missing_rows() {
    let mut scenario = Scenario::new(10, 2..5);
    scenario.add_random_fetches(1);
    let plan = scenario.create_plan();
    let shares = qpost_field::Matrix::zeros(plan.get_batch_count(), DIGIT_ELEMENTS);
    let digits = DigitShares { own_id: ServerId(0), dealer_count: 10, shares };
    assert_eq!(scan_windows(&plan, &digits, |_, _| Err("disk")).err(), Some(ScanError::Read("disk")));
    assert_eq!(scan_windows::<()>(&plan, &digits, |_, _| Ok(())).err(), Some(ScanError::WrongRows(2..5)));
}

#[tokio::test(start_paused = true)]
async fn wrong_values_are_corrected_when_digits_and_replies_are_dealt_in_slices() {
    let (mut scenario, cheaters) = (Scenario::new(30, 0..4), collect_servers(1..7));
    scenario.add_random_fetches(30);
    for share in scenario.fetches.iter_mut().flat_map(|fetch| &mut fetch.shares[1..7]) {
        share.digit_shares.fill_with(|| Fp::random(&mut scenario.rng));
    }
    let alter_digits = |digits: &mut DigitShares| {
        if cheaters.contains(digits.own_id) {
            digits.shares[(0, 0)] += Fp::ONE;
        }
    };
    let (errors, replies) = scenario.run_session(alter_digits).await;
    assert_eq!(errors, []);
    assert!(scenario.fetches.iter().map(|fetch| &fetch.expected).eq(&replies));
    assert!(scenario.network.take_evidence().iter().map(|(_, own)| &own.accused).eq([&cheaters; 30]));
    assert!(scenario.network.get_sent_bytes().contains_key(&(ServerId(0), Step::Witnesses)));
}

/// 60 servers merge 4 lane sets into the degree 45, which has 14 syndromes. A component has 26.
fn create_merging_scenario() -> Scenario {
    let mut scenario = Scenario::new(60, 0..4);
    scenario.add_random_fetches(20);
    scenario
}

fn get_reply_bytes(scenario: &Scenario) -> u64 {
    scenario.network.get_sent_bytes()[&(ServerId(0), Step::PollReplies)]
}

#[tokio::test(start_paused = true)]
async fn merged_replies_take_under_half_of_the_bytes() {
    let (mut merged, mut unmerged) = (create_merging_scenario(), create_merging_scenario());
    unmerged.window_holders.insert(Window::Recent, collect_servers(0..36));
    assert_eq!((merged.assert_replies().await, unmerged.assert_replies().await), (vec![], vec![]));
    let total_bytes = [merged, unmerged].map(|scenario| {
        let bytes = scenario.network.get_sent_bytes().into_iter().filter(|((_, step), _)| *step == Step::PollReplies);
        bytes.map(|(_, bytes)| bytes).sum::<u64>()
    });
    assert!(2 * total_bytes[0] < total_bytes[1], "{total_bytes:?}");
}

#[tokio::test(start_paused = true)]
async fn replies_are_dealt_unmerged_after_the_loss_of_too_many_holders() {
    for step in [Step::PollReplies, Step::Witnesses] {
        let (mut scenario, mut has_dealt_replies) = (create_merging_scenario(), false);
        // 45 holders remain, and all 60 servers still return shares.
        scenario.window_holders.insert(Window::Recent, collect_servers(0..50));
        scenario.network.set_interceptor(move |envelope| {
            has_dealt_replies |= envelope.step == Step::PollReplies;
            let has_failed = has_dealt_replies && envelope.step == step && (1..6).contains(&envelope.sender.0);
            if has_failed { Action::Crash } else { Action::Deliver }
        });
        let mut reference = create_merging_scenario();
        reference.window_holders = scenario.window_holders.clone();
        assert_eq!((scenario.assert_replies().await, reference.assert_replies().await), (vec![], vec![]));
        assert!(get_reply_bytes(&scenario) > 2 * get_reply_bytes(&reference), "step {step:?}");
    }
}

/// With 50 holders, the merged source has 4 syndromes. The errors of 5 cheaters are a codeword of it.
#[tokio::test(start_paused = true)]
async fn errors_that_the_merged_syndromes_miss_are_corrected() {
    let mut scenario = create_merging_scenario();
    scenario.window_holders.insert(Window::Recent, collect_servers(0..50));
    let merge = Merge { first: Layout::new([1, 1, 4], 4, 33), component_count: 4 };
    let plane_count = scenario.create_plan().windows[0].reply_plane_count;
    assert_eq!((scenario.parameters.code_lanes, merge.get_layout().degree), (4, 45));
    scenario.alter_replies = Box::new(move |id, planes| {
        let point = get_party_point(id.0);
        let error = (5..50).fold(Fp::ONE, |product, honest| product * (point - get_party_point(honest)));
        for plane in planes.chunks_mut(STORED_CELL_ELEMENTS).take(plane_count / 4) {
            plane[0] += error * merge.compute_weight(0, point).inverse().unwrap();
        }
    });
    assert_eq!(scenario.assert_replies().await, []);
}

async fn measure_polls(live_count: usize) {
    let mut scenario = Scenario::new(500, 0..1);
    scenario.parameters = Parameters::derive_defaults(500, 5000, Duration::from_secs(60), 0);
    scenario.participants = collect_servers(0..live_count);
    scenario.window_holders.insert(Window::Recent, scenario.participants.clone());
    scenario.add_random_fetches(5000);
    assert_eq!(scenario.assert_replies().await, []);
    let mut step_maximums = BTreeMap::<Step, u64>::new();
    for ((_, step), bytes) in scenario.network.get_sent_bytes() {
        step_maximums.entry(step).and_modify(|maximum| *maximum = bytes.max(*maximum)).or_insert(bytes);
    }
    println!("{live_count} of 500 servers, {} batches\n{step_maximums:#?}", scenario.create_plan().get_batch_count());
}

#[tokio::test(start_paused = true)]
#[ignore = "takes minutes and gigabytes"]
async fn measures_polls_on_the_reference_network() {
    measure_polls(500).await;
}

#[tokio::test(start_paused = true)]
#[ignore = "takes minutes and gigabytes"]
async fn measures_polls_in_an_outage() {
    measure_polls(400).await;
}

/// With equal masks, the difference of the two openings would be a combination of the digits alone: here zero.
#[tokio::test(start_paused = true)]
async fn leader_that_sends_two_coins_cannot_unmask_the_degree_check() {
    let mut scenario = Scenario::new(20, 0..10);
    scenario.add_random_fetches(1);
    let (plan, Parameters { min_threshold, code_lanes, .. }) = (scenario.create_plan(), scenario.parameters);
    let (sender, receiver) = std::sync::mpsc::channel();
    scenario.network.set_interceptor(move |envelope| {
        // The paths of servers 8 to 15 end in the same node, so they get the same altered root.
        if envelope.step == Step::Coin && envelope.receiver.0 >= 8 {
            *envelope.payload.last_mut().unwrap() ^= 1;
        } else if envelope.step == Step::DegreeCheck && envelope.sender.0 < 16 {
            let share = qpost_field::decode_elements(envelope.payload.last_chunk::<4>().unwrap()).unwrap();
            sender.send((envelope.sender, share)).unwrap();
        }
        Action::Deliver
    });
    let zeros = vec![Fp::ZERO; scenario.fetches[0].shares[0].digit_shares.len()];
    let dealers = scenario.participants.clone();
    let create_inputs = || DigitInputs {
        dealers: dealers.clone(),
        shares: Some(vec![Some(zeros.clone())]),
        nonces: vec![Default::default()],
    };
    let protocol = async |session: &mut _| share_digits(session, &plan, create_inputs()).await;
    scenario.network.run_attempt(&scenario.participants, ServerId(0), min_threshold, protocol).await;

    let mut first_shares: BTreeMap<_, _> = receiver.try_iter().collect();
    let second_shares = first_shares.split_off(&ServerId(8));
    let [first, second] = [first_shares, second_shares].map(|shares| {
        crate::memory::reconstruct_elements(&shares, code_lanes, min_threshold + code_lanes - 1).unwrap()
    });
    assert!(first.iter().zip(&second).all(|(first, second)| first != second));
}
