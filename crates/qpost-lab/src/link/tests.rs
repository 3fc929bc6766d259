//! Tests of the linking test itself, and of what servers record.

use std::collections::BTreeSet;

use qpost_protocol::parameters::{CellLayout, FETCH_CELLS};
use rand::RngExt;

use super::scenario::Message;
use super::transcript::FrameKind;
use super::*;

fn generate_scenario(client_count: usize, round_count: usize, seed: u64) -> Scenario {
    let rounds = WARMUP_ROUNDS..WARMUP_ROUNDS + round_count;
    Scenario::generate_traffic(client_count, rounds, &mut ChaCha8Rng::seed_from_u64(seed))
}

/// Returns a view in which every online client polls the same columns.
fn create_blind_view(scenario: &Scenario) -> View {
    let sharing = CellSharing { layout: CellLayout::from_capacity(scenario.client_count), threshold: 2, lanes: 3 };
    let mut view = View::from_prior(&build_prior(scenario, true), sharing, 16);
    for (columns, _) in view.polled_columns.iter_mut().flatten().zip(scenario.presence.concat()).filter(|pair| pair.1) {
        *columns = (0..FETCH_CELLS).collect();
    }
    view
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
    let leaky = remove_dummy_polls(create_blind_view(&scenario), &scenario.schedule_cells());
    for (signals, columns) in view.signals.iter_mut().flatten().zip(leaky.polled_columns.concat()) {
        signals[3 * FrameKind::Fetch as usize + 1] = Some(12_000.0 + columns.len() as f64);
    }
    let result = find_attack(&view, &scenario, "timing_and_size");
    assert!(result.accuracy > result.chance && result.p_value < SIGNIFICANCE_LEVEL, "{result:?}");
}

/// How the clients of a model send stand-alone receipts.
#[derive(Clone, Copy, Debug, PartialEq)]
enum ReceiptPolicy {
    /// Each message has one receipt at a fixed delay, and there are no cover cells.
    FixedDelay,
    /// Receipts replace cover cells, so the model needs only the cover cells.
    ReplaceCover,
}

/// Returns a view of only the row counts.
fn create_row_count_view(scenario: &Scenario, column_count: usize, policy: ReceiptPolicy) -> View {
    let mut cell_counts = vec![0; scenario.presence.len()];
    let mut is_idle = scenario.presence.clone();
    for Message { round, from, to } in scenario.schedule_cells() {
        is_idle[round][from] = false;
        let receipt_round = features::find_receipt_round(&scenario.presence, to, round);
        let receipt_round = receipt_round.filter(|_| policy == ReceiptPolicy::FixedDelay);
        receipt_round.into_iter().chain([round]).for_each(|round| cell_counts[round] += 1);
    }
    if policy == ReceiptPolicy::ReplaceCover {
        let probability = (column_count as f64 / (2.0 * scenario.client_count as f64)).min(1.0);
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        for (cell_count, clients) in cell_counts.iter_mut().zip(is_idle) {
            *cell_count += clients.into_iter().filter(|&is_idle| is_idle && rng.random_bool(probability)).count();
        }
    }
    let mut view = create_blind_view(scenario);
    for (volumes, cell_count) in view.volumes.iter_mut().zip(cell_counts) {
        volumes[0] = Some((cell_count / column_count + 1) as f64);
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
fn row_count_attack_finds_receipts_at_a_fixed_delay_but_not_receipts_that_replace_cover() {
    let scenario = remove_replies(generate_scenario(40, 1000, 1));
    let run_attack = |policy| find_attack(&create_row_count_view(&scenario, 1, policy), &scenario, "row_count");
    let result = run_attack(ReceiptPolicy::FixedDelay);
    assert!(result.accuracy > result.chance && result.p_value < SIGNIFICANCE_LEVEL, "{result:?}");
    let result = run_attack(ReceiptPolicy::ReplaceCover);
    assert!(result.p_value > 0.05, "{result:?}");
}

#[test]
fn reply_row_count_attack_finds_a_reply_to_every_message_in_an_unpadded_count() {
    let scenario = remove_replies(generate_scenario(300, 1200, 1));
    let mut view = create_row_count_view(&scenario, 1, ReceiptPolicy::ReplaceCover);
    for message in &scenario.messages {
        if let Some(round) = scenario::find_reply_round(&scenario.presence, message.to, message.round) {
            view.volumes[round][0] = view.volumes[round][0].map(|row_count| row_count + 1.0);
        }
    }
    let result = find_attack(&view, &scenario, "reply_row_count/steady");
    assert!(result.accuracy > result.chance && result.p_value < SIGNIFICANCE_LEVEL, "{result:?}");
}

#[test]
#[ignore = "prints the measurements of docs/linking-test.md"]
fn measure_row_count_leak() {
    let models = [
        (ReceiptPolicy::FixedDelay, false, "row_count"),
        (ReceiptPolicy::ReplaceCover, false, "row_count"),
        (ReceiptPolicy::ReplaceCover, true, "reply_row_count"),
    ];
    for (client_count, round_count) in [(100, 1440), (400, 1440), (100, 10_080), (400, 10_080)] {
        for (policy, has_replies, attack) in models {
            let scenario = generate_scenario(client_count, round_count, 1);
            let scenario = if has_replies { scenario } else { remove_replies(scenario) };
            let mut view = create_row_count_view(&scenario, 16, policy);
            for knows_send_times in [false, true] {
                view.prior = build_prior(&scenario, knows_send_times);
                let AttackResult { accuracy, p_value, .. } = find_attack(&view, &scenario, &format!("{attack}/steady"));
                println!(
                    "{client_count} clients, {round_count} rounds, {policy:?}, {attack}, \
                     knows_send_times {knows_send_times}: {accuracy:.2}, p {p_value:.1e}"
                );
            }
        }
    }
}

/// The messages and their receipts fit into the one row that a round publishes anyway.
#[test]
fn logs_statuses_and_frames_do_not_depend_on_recipients_or_on_which_cells_are_real() {
    let mut scenario = generate_scenario(6, 4, 1);
    scenario.presence.iter_mut().for_each(|clients| clients.fill(true));
    let mut record_servers = |links: &[(usize, usize)]| {
        scenario.messages = links.iter().map(|&(from, to)| Message { round: WARMUP_ROUNDS, from, to }).collect();
        let run = simulate_scenario(&scenario, 10, 1, 1).unwrap();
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
