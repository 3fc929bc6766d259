//! The inequalities of the quorums, for every size from 5 to 1,000.

use std::time::Duration;

use super::*;
use crate::code::Code;
use crate::parameters::{CellLayout, Parameters};
use crate::poll::{FETCH_MAC_ELEMENTS, FetchScheme};
use crate::reply::PadSet;
use crate::submission::SUBMISSION_MAC_ELEMENTS;

/// Iterates over each number of servers and its threshold.
fn iter_sizes() -> impl Iterator<Item = (usize, usize)> {
    (5..=1000).map(|server_count| (server_count, get_threshold(server_count)))
}

/// Returns the scheme of `holder_count` key holders in a network that had `server_count` servers.
fn create_scheme(server_count: usize, holder_count: usize) -> FetchScheme {
    let parameters = Parameters::derive_defaults(server_count, 10 * server_count, Duration::from_secs(60), 0);
    let code = Code::from_lanes(parameters.founding_code_lanes);
    FetchScheme::new(&parameters, parameters.min_threshold, code, holder_count)
}

fn get_sharing_quorum(threshold: usize, lanes: usize) -> usize {
    get_dealer_quorum(threshold, get_degree(threshold, lanes))
}

/// Returns the lanes and the commit quorum of a first attempt, and of one after failures.
fn list_attempts(member_count: usize, participant_count: usize, threshold: usize) -> [(Lanes, usize); 2] {
    [Lanes::choose, Lanes::choose_after_failures].map(|choose_lanes| {
        let lanes = choose_lanes(member_count, participant_count, threshold);
        (lanes, get_commit_quorum(member_count, participant_count, threshold, [lanes.body, lanes.mailbox]))
    })
}

#[test]
fn reference_network_has_the_documented_lanes_and_quorums() {
    let describe_round = |live_count| {
        let [(lanes, commit_quorum), _] = list_attempts(500, live_count, 100);
        let scheme = create_scheme(500, live_count);
        let input_lanes = get_input_lanes(live_count, 100);
        (
            [lanes.product, lanes.check, lanes.body, lanes.mailbox, input_lanes, scheme.input_lanes],
            [lanes.get_product_quorum(100), commit_quorum, scheme.get_reply_quorum(crate::poll::FetchWidth::Half)],
        )
    };
    assert_eq!(describe_round(500), ([75, 25, 75, 57, 101, 150], [349, 385, 342]));
    assert_eq!(describe_round(400), ([75, 25, 75, 57, 71, 97], [349, 385, 306]));
    assert_eq!(describe_round(350), ([63, 13, 34, 33, 59, 74], [325, 334, 306]));
    assert_eq!(describe_round(334), ([55, 5, 33, 33, 55, 74], [309, 333, 294]));
    assert_eq!([get_ledger_quorum(500), get_round_quorum(500, 100), get_healthy_quorum(500, 100)], [334, 334, 374]);
}

/// The reference run had 60 newcomers, none of which failed.
#[test]
fn survivors_of_any_fifth_answer_half_rows_while_12_percent_of_500_servers_repair() {
    for live_count in 400..=500 {
        let quorum = create_scheme(500, live_count).get_reply_quorum(crate::poll::FetchWidth::Half);
        assert!(quorum + 60 <= live_count, "live_count is {live_count}, and quorum is {quorum}");
    }
}

/// Returns the most lanes that `live_count` holders can pass on after the crash of 30% of the largest network with their threshold.
fn find_recoverable_lanes(server_count: usize, live_count: usize) -> usize {
    let (threshold, survivor_count) = (get_threshold(server_count), server_count - get_crash_tolerance(server_count));
    let is_recoverable = |&lanes: &usize| {
        get_sharing_quorum(threshold, lanes) + get_crash_tolerance(5 * threshold + 4) <= live_count
            || 2 * get_degree(threshold, lanes) < survivor_count
    };
    (1..server_count).take_while(is_recoverable).last().unwrap_or(1)
}

/// The expected values are the formulas of 0.3.0, except for stored results that a change of turn would strand.
#[test]
fn four_fifths_have_the_released_lanes_and_every_margin() {
    for (server_count, threshold) in iter_sizes() {
        let (planned_count, spare_count) = (server_count - server_count / 5, server_count.div_ceil(20));
        let divide_surplus = |count: usize| ((planned_count + 1).saturating_sub(count + 2 * spare_count) / 2).max(1);
        let [first_body, retry_body] =
            [1, 2].map(|factor| planned_count.saturating_sub(3 * threshold + factor * spare_count).max(1));
        let list_expected = |max_lanes: usize| {
            [first_body, retry_body].map(|body| {
                let (body, mailbox) =
                    (body.min(max_lanes), body.saturating_sub(server_count / 20 - server_count / 50).min(max_lanes));
                let mailbox = balance_lanes(SumSet::Short.get_indices().len(), mailbox);
                let (product, check) = (first_body.min(divide_surplus(2 * threshold)), divide_surplus(3 * threshold));
                let commit_quorum = 3 * threshold + (body + server_count / 50).max(mailbox + server_count / 20);
                (Lanes { product, check, body, mailbox }, commit_quorum)
            })
        };
        assert_eq!(list_attempts(server_count, server_count, threshold), list_expected(usize::MAX));
        for live_count in planned_count..=server_count {
            let expected = list_expected(find_recoverable_lanes(server_count, live_count));
            assert_eq!(list_attempts(server_count, live_count, threshold), expected, "{live_count} of {server_count}");
        }
    }
}

#[test]
fn four_fifths_of_the_members_exceed_every_quorum_of_a_round() {
    for member_count in crate::parameters::MIN_SERVERS..2000 {
        let (threshold, live_count) = (get_threshold(member_count), member_count - member_count / 5);
        let [(lanes, commit_quorum), _] = list_attempts(member_count, member_count, threshold);
        let max_lanes = find_recoverable_lanes(member_count, live_count);
        let mailbox = balance_lanes(SumSet::Short.get_indices().len(), lanes.mailbox.min(max_lanes));
        let expected = Lanes { body: lanes.body.min(max_lanes), mailbox, ..lanes };
        assert_eq!(expected, Lanes::choose(member_count, live_count, threshold));
        assert!(lanes.get_product_quorum(threshold).max(commit_quorum) < live_count, "{member_count} members");
    }
}

#[test]
fn every_attempt_reaches_its_quorums_and_its_results_survive_a_fifth_that_withholds_them() {
    for (server_count, threshold) in iter_sizes() {
        for live_count in get_round_quorum(server_count, threshold)..=server_count {
            for member_count in [live_count, live_count.midpoint(server_count), server_count] {
                let context = format!("{live_count} of {member_count} members, threshold is {threshold}");
                let receiver_quorum = get_receiver_quorum(member_count, live_count, threshold);
                for (lanes, commit_quorum) in list_attempts(member_count, live_count, threshold) {
                    let product_quorum = lanes.get_product_quorum(threshold);
                    assert!((product_quorum..=live_count).contains(&receiver_quorum), "{context}");
                    let late_count = usize::from(live_count > get_round_quorum(member_count, threshold));
                    assert!(receiver_quorum.max(commit_quorum) + late_count <= live_count, "{context}");
                    let sharing_quorum = get_sharing_quorum(threshold, lanes.body.max(lanes.mailbox));
                    assert!(commit_quorum >= sharing_quorum + member_count / 5, "{context}");
                }
            }
        }
    }
}

#[test]
fn commit_quorum_of_an_outage_does_not_rise_with_the_participants() {
    for (server_count, threshold) in iter_sizes() {
        for live_count in get_round_quorum(server_count, threshold)..get_healthy_quorum(server_count, threshold) {
            for (lanes, commit_quorum) in list_attempts(server_count, live_count, threshold) {
                let sharing_quorum = get_sharing_quorum(threshold, lanes.body.max(lanes.mailbox));
                assert_eq!(commit_quorum, sharing_quorum + server_count / 5, "{live_count} of {server_count}");
            }
        }
    }
}

#[test]
fn removal_of_absent_members_changes_no_lanes_and_keeps_every_quorum_reachable() {
    for threshold in 1..=200 {
        for live_count in (0..=5 * threshold).filter(|&count| count >= get_round_quorum(count, threshold)) {
            let [(lanes, commit_quorum), _] = list_attempts(live_count, live_count, threshold);
            assert_eq!(lanes, Lanes::choose(5 * threshold, live_count, threshold));
            assert!(lanes.get_product_quorum(threshold).max(commit_quorum) <= live_count, "{live_count} members");
        }
    }
}

/// The frame limits rely on this.
#[test]
fn no_attempt_has_fewer_lanes_than_one_of_a_round_quorum_after_failures() {
    let list_counts = |lanes: Lanes| [lanes.product, lanes.check, lanes.body, lanes.mailbox];
    for (server_count, threshold) in iter_sizes() {
        let quorum = get_round_quorum(server_count, threshold);
        let min_counts = list_counts(Lanes::choose_after_failures(server_count, quorum, threshold));
        for (lanes, _) in (quorum..=server_count).flat_map(|count| list_attempts(server_count, count, threshold)) {
            let is_bounded = list_counts(lanes).into_iter().zip(min_counts).all(|(count, bound)| count >= bound);
            assert!(is_bounded, "{lanes:?} of {server_count} servers");
        }
    }
}

#[test]
fn mailboxes_of_a_healthy_quorum_survive_a_fifth_that_withholds_them_and_half_an_hour_of_churn() {
    // A smaller network's healthy quorum is two thirds, with which the margin would tolerate no late server.
    for (server_count, threshold) in iter_sizes().filter(|&(_, threshold)| threshold > MAX_SINGLE_LANE_THRESHOLD) {
        for live_count in get_healthy_quorum(server_count, threshold)..=server_count {
            for (lanes, commit_quorum) in list_attempts(server_count, live_count, threshold) {
                let remaining_count = commit_quorum - server_count / 5 - server_count / 20;
                assert!(
                    remaining_count >= get_sharing_quorum(threshold, lanes.mailbox),
                    "{live_count} of {server_count}"
                );
            }
        }
    }
}

#[test]
fn survivors_of_a_crash_of_30_percent_meet_every_quorum_without_one_late_server() {
    for (server_count, threshold) in iter_sizes() {
        let live_count = server_count - get_crash_tolerance(server_count);
        // Two thirds leave no spare server at these sizes.
        let timely_count = live_count
            - usize::from(![5, 6, 7, 8, 9, 10, 11, 12, 14, 15, 17, 18, 20, 21, 24, 27, 30].contains(&server_count));
        assert_eq!(timely_count == live_count, live_count == get_ledger_quorum(server_count), "{server_count} servers");
        let (healthy, scheme) =
            (Lanes::choose(server_count, server_count, threshold), create_scheme(server_count, live_count));
        let [(lanes, commit_quorum), _] = list_attempts(server_count, live_count, threshold);
        let reply_quorum = scheme.get_reply_quorum(crate::poll::FetchWidth::Half);
        let stored_lanes = [healthy.body, healthy.mailbox, scheme.code.get_lanes(), scheme.get_long_lanes()];
        let input_lanes = [server_count, live_count].map(|holder_count| get_input_lanes(holder_count, threshold));
        let mut quorums = vec![
            get_round_quorum(server_count, threshold),
            get_receiver_quorum(server_count, live_count, threshold),
            get_transcript_quorum(server_count, threshold),
            lanes.get_product_quorum(threshold),
            commit_quorum,
            get_product_quorum(threshold, get_expansion_lanes(server_count, live_count, threshold)),
            get_replier_count(live_count, threshold, reply_quorum),
            // A tenth of the survivors are newcomers, which lack old rows.
            reply_quorum + live_count / 10,
        ];
        quorums.extend(stored_lanes.into_iter().chain(input_lanes).map(|lanes| get_sharing_quorum(threshold, lanes)));
        assert!(quorums.iter().all(|&quorum| quorum <= timely_count), "{server_count} servers: {quorums:?}");
    }
}

#[test]
fn every_round_quorum_can_answer_fetches_without_a_change_of_the_code() {
    for (server_count, threshold) in iter_sizes() {
        let live_count = get_round_quorum(server_count, threshold);
        let scheme = create_scheme(server_count, live_count);
        let quorum = scheme
            .get_reply_quorum(crate::poll::FetchWidth::Half)
            .max(get_sharing_quorum(threshold, scheme.get_long_lanes()));
        assert!(quorum <= live_count, "{scheme:?}");
    }
}

#[test]
fn submission_survives_the_departures_of_an_epoch_with_a_crash_or_with_withholders() {
    for (server_count, threshold) in iter_sizes() {
        let quorum = get_sharing_quorum(threshold, get_input_lanes(server_count, threshold));
        assert!(quorum + threshold <= 13 * server_count / 15, "{server_count} servers");
        assert!(3 * quorum <= 2 * server_count, "{server_count} servers");
        let count_survivors = |count: usize| count - get_crash_tolerance(count);
        let has_round_quorum = |&count: &usize| count_survivors(count) >= get_round_quorum(server_count, threshold);
        for holder_count in (1..=server_count).filter(has_round_quorum) {
            let quorum = get_sharing_quorum(threshold, get_input_lanes(holder_count, threshold));
            assert!(
                quorum + usize::from(holder_count == server_count)
                    <= count_survivors(holder_count - (holder_count - 1) / 10),
                "{holder_count} of {server_count}"
            );
        }
    }
}

/// Under a tenth of the key holders have left, under a tenth have joined, and the crash hits only key holders.
#[test]
fn submission_survives_any_crash_of_30_percent_that_leaves_a_round_quorum() {
    for (server_count, threshold) in iter_sizes() {
        let round_quorum = get_round_quorum(server_count, threshold);
        for holder_count in round_quorum..=server_count {
            let quorum = get_sharing_quorum(threshold, get_input_lanes(holder_count, threshold));
            let max_change_count = (holder_count - 1) / 10;
            for (gone_count, joined_count) in (0..=max_change_count).flat_map(|n| [(n, max_change_count), (n, n)]) {
                let active_count = holder_count - gone_count + joined_count;
                let live_count = active_count - get_crash_tolerance(active_count);
                assert!(
                    live_count < round_quorum || quorum + joined_count <= live_count,
                    "{holder_count} of {server_count}: gone_count is {gone_count}, and joined_count is {joined_count}"
                );
            }
        }
    }
}

/// A Byzantine leader can reduce the key holders of a healthy network to the healthy quorum.
#[test]
fn submissions_and_fetches_survive_withholders_in_every_epoch() {
    for (server_count, threshold) in iter_sizes() {
        for holder_count in get_round_quorum(server_count, threshold)..=server_count {
            let lanes = get_input_lanes(holder_count, threshold).max(get_fetch_lanes(holder_count, threshold));
            let missing_count = get_healthy_quorum(server_count, threshold).saturating_sub(holder_count);
            let required_count = get_sharing_quorum(threshold, lanes) + threshold - missing_count;
            assert!(required_count <= holder_count, "{holder_count} of {server_count}");
        }
    }
}

#[test]
fn uploads_grow_by_at_most_a_quarter_while_up_to_a_fifth_is_down() {
    // At these sizes, a further lane would let `threshold` withholders strand a submission.
    for (server_count, threshold) in iter_sizes().filter(|(count, _)| ![6, 8, 12, 13, 17, 18].contains(count)) {
        let cell_elements = CellLayout::from_capacity(10 * server_count).get_element_count();
        let count_elements = |holder_count: usize| {
            let scheme = create_scheme(server_count, holder_count);
            // Those of one pass, in which one of two fetches has polls.
            let row_count =
                2 * cell_elements.div_ceil(get_input_lanes(holder_count, threshold)) + scheme.get_max_input_rows();
            let syndrome_count = 2 * PadSet::ALL.len() * scheme.get_syndrome_capacity();
            (holder_count - threshold) * row_count
                + 2 * holder_count * (SUBMISSION_MAC_ELEMENTS + FETCH_MAC_ELEMENTS)
                + syndrome_count
        };
        let healthy_count = count_elements(server_count);
        for holder_count in server_count - threshold..server_count {
            let element_count = count_elements(holder_count);
            assert!(
                4 * element_count <= 5 * healthy_count,
                "{holder_count} of {server_count}: {element_count}, not {healthy_count}"
            );
        }
    }
}

/// The floor may have removed a part of the absent servers, which all return as 30% of the servers stop.
#[test]
fn result_of_any_round_is_reshared_or_recovered_after_a_change_of_turn() {
    for (server_count, threshold) in iter_sizes() {
        let crash_count = get_crash_tolerance(server_count);
        for participant_count in server_count - crash_count..=server_count {
            for member_count in [server_count, participant_count.max(9 * server_count / 10 + 1)] {
                let lanes = Lanes::choose(member_count, participant_count, threshold);
                let degree = get_degree(threshold, lanes.body.max(lanes.mailbox));
                let holder_count = participant_count - crash_count;
                assert!(
                    holder_count >= get_dealer_quorum(threshold, degree)
                        || (holder_count > degree && 2 * degree < server_count - crash_count),
                    "{participant_count} of {server_count} servers store degree {degree}"
                );
            }
        }
    }
}
