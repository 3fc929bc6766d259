//! Tests of the linking test itself, and of what servers record.

use std::collections::BTreeSet;

use qpost_protocol::poll::FetchHeader;
use qpost_protocol::position::Position;
use qpost_protocol::window::Window;

use super::scenario::{Grid, Message};
use super::transcript::FrameKind;
use super::*;

fn generate_scenario(client_count: usize, round_count: usize, seed: u64) -> Scenario {
    let rounds = WARMUP_ROUNDS..WARMUP_ROUNDS + round_count;
    Scenario::generate_traffic(client_count, rounds, &mut ChaCha8Rng::seed_from_u64(seed))
}

/// Returns the view of a coalition that knows only presence and send times.
fn create_blind_view(scenario: &Scenario) -> View {
    View::from_prior(&build_prior(scenario, true))
}

fn find_attack(view: &View, scenario: &Scenario, name: &str) -> AttackResult {
    evaluate_view(view, scenario, &BTreeSet::new()).into_iter().find(|result| result.name == name).unwrap()
}

#[test]
fn presence_popularity_and_send_times_give_no_advantage() {
    let mut false_alarm_count = 0;
    for seed in 0..20 {
        let scenario = generate_scenario(100, 16, seed);
        let results = evaluate_view(&create_blind_view(&scenario), &scenario, &BTreeSet::new());
        false_alarm_count += usize::from(results.iter().any(|result| result.p_value < 0.05));
    }
    assert!(false_alarm_count <= 3, "{false_alarm_count} of 20 runs are significant at 0.05");
}

#[test]
fn timing_attack_finds_a_size_that_depends_on_waiting_mail() {
    let scenario = generate_scenario(300, 24, 1);
    let mut view = create_blind_view(&scenario);
    view.signals.iter_mut().flatten().for_each(|signals| signals[3 * FrameKind::Fetch as usize + 1] = Some(12_000.0));
    for Message { round, to, .. } in scenario.schedule_cells() {
        if let Some(poll_round) = scenario::iter_online_rounds(&scenario.presence, to, round).nth(1) {
            view.signals[poll_round][to][3 * FrameKind::Fetch as usize + 1] = Some(12_001.0);
        }
    }
    let result = find_attack(&view, &scenario, "timing_and_size");
    assert!(result.accuracy > result.chance && result.p_value < SIGNIFICANCE_LEVEL, "{result:?}");
}

/// Returns a view of only the row counts, in a model that publishes just the messages and their responses.
fn create_row_count_view(
    scenario: &Scenario,
    find_response_round: fn(&Grid<bool>, usize, usize) -> Option<usize>,
) -> View {
    let mut view = create_blind_view(scenario);
    for Message { round, to, .. } in scenario.schedule_cells() {
        let rounds = find_response_round(&scenario.presence, to, round).into_iter().chain([round]);
        rounds.for_each(|round| *view.volumes[round][0].get_or_insert(0.0) += 1.0);
    }
    view
}

/// Returns `scenario` with only the messages that `send_times` lists.
fn remove_replies(mut scenario: Scenario) -> Scenario {
    let mut messages = Vec::new();
    for (trial, &is_crossed) in scenario.trials.iter().zip(&scenario.is_crossed) {
        for (index, from) in trial.senders.into_iter().enumerate() {
            let to = trial.recipients[index ^ usize::from(is_crossed)];
            let rounds = trial.rounds.clone().filter(|&round| scenario.send_times[round][from]);
            messages.extend(rounds.map(|round| Message { round, from, to }));
        }
    }
    messages.sort();
    scenario.messages = messages;
    scenario
}

#[test]
fn row_count_attacks_find_receipts_and_replies_in_a_count_of_real_cells() {
    let scenario = remove_replies(generate_scenario(40, 1000, 1));
    for result in [
        find_attack(&create_row_count_view(&scenario, features::find_receipt_round), &scenario, "row_count"),
        find_attack(&create_row_count_view(&scenario, scenario::find_reply_round), &scenario, "reply_row_count"),
    ] {
        assert!(result.accuracy > result.chance && result.p_value < SIGNIFICANCE_LEVEL, "{result:?}");
    }
}

/// Round r has the rows 10r to 10r + 9, and the victim's fetches lead to a marker of round 3 and then to another cell.
#[test]
fn marker_dates_the_next_fetch_and_own_cells_weaken_its_evidence() {
    let mut view = create_blind_view(&generate_scenario(4, 8, 1));
    view.published.rounds_by_end_row.extend((0..8).map(|round| (10 * round as u64 + 10, round)));
    view.published.own_cells.extend(
        [(31, 2, 1), (45, 0, 3), (45, 1, 3), (45, 2, 3)].map(|(row, column, to)| (Position { row, column }, to)),
    );
    for (round, start) in [(6, 31), (7, 45)] {
        view.fetches[round][1] = Some(FetchHeader {
            window: Window::from_end(60).with_lagging_rows(start..60, 0),
            ..FetchHeader::default()
        });
    }
    let published::ArrivalEvidence { markers, exclusion } = published::ArrivalEvidence::from_view(&view);
    assert_eq!(
        [2, 3, 4, 5].map(|round| (markers[round][1], exclusion[round][1])),
        [(0.0, 0.0), (0.5, 0.0), (0.5, 0.75), (0.0, 0.0)]
    );
}

#[test]
fn logs_statuses_and_frames_do_not_depend_on_recipients_or_on_which_cells_are_real() {
    let mut scenario = generate_scenario(6, 4, 1);
    scenario.presence.iter_mut().for_each(|clients| clients.fill(true));
    let mut record_servers = |links: &[(usize, usize)]| {
        scenario.messages = links.iter().map(|&(from, to)| Message { round: WARMUP_ROUNDS, from, to }).collect();
        let options =
            simulation::RunOptions { server_count: 10, seed: 1, thread_count: 1, weakness: None, epoch_rounds: None };
        let run = simulate_scenario(&scenario, options).unwrap();
        assert_eq!(run.read_count, links.len());
        run.transcript.servers
    };
    let idle_servers = record_servers(&[]);
    for links in [[(0, 1), (2, 3), (4, 3)], [(0, 3), (2, 1), (4, 5)]] {
        for (idle, busy) in idle_servers.iter().zip(record_servers(&links)) {
            assert!(idle.log.contains("round committed") && !idle.statuses.is_empty());
            assert_eq!(idle.log, busy.log);
            assert_eq!(idle.statuses, busy.statuses);
            for (idle, busy) in idle.rounds.values().zip(busy.rounds.values()) {
                assert_eq!(idle.frames, busy.frames);
                assert_eq!(
                    (&idle.sent_bytes_by_step, idle.stored_bytes),
                    (&busy.sent_bytes_by_step, busy.stored_bytes)
                );
            }
        }
    }
}

/// 47 is the fewest servers whose first epoch, which has the rules of the genesis, has other lanes than the later ones.
#[test]
fn shares_are_attacked_with_the_lanes_of_their_own_epoch() {
    let (mut scenario, rounds) = (generate_scenario(4, 4, 1), WARMUP_ROUNDS..WARMUP_ROUNDS + 4);
    scenario.presence.iter_mut().for_each(|clients| clients.fill(true));
    scenario.messages = rounds.clone().map(|round| Message { round, from: 0, to: 1 }).collect();
    let options =
        simulation::RunOptions { server_count: 47, seed: 1, thread_count: 1, weakness: None, epoch_rounds: Some(3) };
    let transcript = simulate_scenario(&scenario, options).unwrap().transcript;
    let find_lanes = |round| Some(transcript.servers[0].rounds[&round].find_header_shares(0)?.0.lanes);
    assert_eq!([rounds.start, rounds.end - 1].map(find_lanes), [Some(12), Some(11)]);
    let threshold = transcript.public.threshold;
    assert_eq!(threshold, 9);
    for (coalition_size, expected_recipients) in [(threshold, vec![]), (threshold + 12, vec![1])] {
        let view = View::from_transcript(&transcript, &(0..coalition_size).collect(), &build_prior(&scenario, true));
        for round in rounds.clone() {
            let recipients = (0..4).filter(|&recipient| view.syndromes.count_matches(round, 0, recipient) > 0);
            assert_eq!(Vec::from_iter(recipients), expected_recipients, "round {round}, {coalition_size} servers");
        }
    }
}
