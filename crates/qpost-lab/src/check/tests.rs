//! Each test alters a correct history in one way, and expects exactly the matching violation.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;
use crate::history::{Header, Outcome};
use crate::workload::{Action, DiskState, Event, Partition};

/// Returns 20 rounds in which client 0 sends `texts` to client 1, which reads `reads`.
pub(super) fn build_history(texts: &[&str], reads: &[&str]) -> History {
    let mut entries = Vec::new();
    for (text, id) in texts.iter().zip(0..) {
        entries.push(Entry::Queued { round: 1, id, from: 0, to: 1, bytes: 1, sha256: text.to_string() });
        entries.extend([Entry::Saved { round: 1, id }, Entry::Delivered { round: 2, id }]);
    }
    entries.extend(reads.iter().map(|text| Entry::Read { round: 3, from: 0, to: 1, sha256: text.to_string() }));
    entries.extend((0..20).flat_map(build_round));
    History {
        header: Header {
            round_millis: None,
            servers: 20,
            clients: 3,
            send_cells: 1,
            fetch_cells: 6,
            retention_rounds: None,
            mailbox_counts: Default::default(),
        },
        entries,
    }
}

pub(super) fn build_round(round: u64) -> impl Iterator<Item = Entry> {
    let commit = Entry::Round { round, outcome: Outcome::Committed, attempts: 1, live_servers: 20 };
    [commit].into_iter().chain((0..3).map(move |client| build_traffic(round, client, 1, 6)))
}

fn build_traffic(round: u64, client: usize, cells_sent: usize, polls_sent: usize) -> Entry {
    Entry::Traffic { round, client, cells_sent, polls_sent, bytes_sent: 1, bytes_received: 1, receipts_read: 0 }
}

fn replace_entry(history: &mut History, old: Entry, new: Option<Entry>) {
    let index = history.entries.iter().position(|entry| *entry == old).unwrap();
    history.entries.splice(index..=index, new);
}

pub(super) fn add_events(history: &mut History, time: f64, actions: impl IntoIterator<Item = Action>) {
    history.entries.extend(actions.into_iter().map(|action| Entry::Applied(Event::from_time(time, action))));
}

fn kill_servers(servers: std::ops::Range<usize>) -> impl Iterator<Item = Action> {
    servers.map(|server| Action::ServerKill { server, phase: None })
}

fn build_late_history(round: u64) -> History {
    let mut history = build_history(&["a"], &["a"]);
    replace_entry(&mut history, Entry::Delivered { round: 2, id: 0 }, Some(Entry::Delivered { round, id: 0 }));
    move_reads(&mut history, round + 1);
    history
}

fn move_reads(history: &mut History, new_round: u64) {
    for entry in &mut history.entries {
        if let Entry::Read { round, .. } = entry {
            *round = new_round;
        }
    }
}

pub(super) fn list_broken_promises(history: &History) -> Vec<Promise> {
    let verdict = check_history(history);
    assert_eq!(verdict.require_success().is_ok(), verdict.violations.is_empty());
    verdict.violations.into_keys().collect()
}

#[test]
fn checker_classifies_reads_also_among_equal_texts() {
    let cases: [(&[&str], &[Promise]); 7] = [
        (&["a", "b", "a", "a"], &[]),
        (&["a", "a", "a"], &[Promise::NoLoss]),
        (&["a", "b", "a"], &[Promise::NoLoss]),
        (&["a", "b", "a", "a", "a"], &[Promise::ExactlyOnce]),
        (&["a", "b", "b", "a", "a"], &[Promise::ExactlyOnce]),
        (&["a", "a", "b", "a"], &[Promise::Order]),
        (&["a", "b", "x", "a", "a"], &[Promise::Authenticity]),
    ];
    for (reads, expected) in cases {
        assert_eq!(list_broken_promises(&build_history(&["a", "b", "a", "a"], reads)), expected, "{reads:?}");
    }
}

#[test]
fn read_with_wrong_sender_or_recipient_or_before_the_send_is_forged() {
    for (round, from, to) in [(5, 2, 1), (5, 0, 2), (0, 0, 1)] {
        let mut history = build_history(&["a"], &["a"]);
        history.entries.insert(0, Entry::Read { round, from, to, sha256: "a".into() });
        assert_eq!(list_broken_promises(&history), [Promise::Authenticity]);
    }
}

#[test]
fn absent_recipient_explains_only_a_delivered_message() {
    let mut history = build_history(&["a"], &[]);
    add_events(&mut history, 1.0, [Action::ClientOffline { client: 1 }]);
    assert_eq!(list_broken_promises(&history), []);
    assert_eq!(check_history(&history).messages_delivered_recipient_absent, 1);

    let mut returned = history.clone();
    add_events(&mut returned, 9.0, [Action::ClientOnline { client: 1 }]);
    assert_eq!(list_broken_promises(&returned), [Promise::NoLoss]);
    replace_entry(&mut history, Entry::Delivered { round: 2, id: 0 }, None);
    assert_eq!(list_broken_promises(&history), [Promise::NoLoss]);
}

#[test]
fn absent_sender_explains_only_an_unsaved_message_and_its_successors() {
    let mut history = build_history(&["a", "b"], &[]);
    replace_entry(&mut history, Entry::Delivered { round: 2, id: 0 }, None);
    let mut saved = history.clone();
    add_events(&mut saved, 2.0, [Action::ClientOffline { client: 0 }]);
    assert_eq!(list_broken_promises(&saved), [Promise::NoLoss]);

    replace_entry(&mut history, Entry::Saved { round: 1, id: 0 }, None);
    assert_eq!(list_broken_promises(&history), [Promise::NoLoss]);
    add_events(&mut history, 2.0, [Action::ClientOffline { client: 0 }]);
    // A saved message has no unsaved predecessor for which it could wait.
    assert_eq!(list_broken_promises(&history), [Promise::NoLoss]);
    history.entries.retain(|entry| !matches!(entry, Entry::Saved { .. }));
    let verdict = check_history(&history);
    assert_eq!((verdict.messages_unsaved_sender_absent, verdict.messages_delivered_after_gap), (1, 1));
    assert!(verdict.violations.is_empty());
    // Nothing explains a false receipt.
    history.entries.push(Entry::Confirmed { round: 19, id: 0 });
    assert_eq!(list_broken_promises(&history), [Promise::NoLoss]);
}

#[test]
fn delivery_after_six_rounds_is_late_despite_churn_and_aborts() {
    assert_eq!(list_broken_promises(&build_late_history(6)), []);
    let mut history = build_late_history(7);
    for server in 0..6 {
        let round = server as u64 + 1;
        add_events(&mut history, round as f64, kill_servers(server..server + 1));
        add_events(&mut history, round as f64, [Action::ServerJoin { server: 20 + server }]);
        history.entries.push(Entry::Round { round, outcome: Outcome::Aborted, attempts: 1, live_servers: 20 });
    }
    assert_eq!(list_broken_promises(&history), [Promise::Latency, Promise::Recovery]);
}

#[test]
fn three_aborts_after_a_tolerated_kill_are_a_violation() {
    for (kill_count, abort_count, expected) in [(4, 2, vec![]), (4, 3, vec![Promise::Recovery]), (5, 3, vec![])] {
        let mut history = build_history(&[], &[]);
        add_events(&mut history, 2.5, kill_servers(0..kill_count));
        for round in 2..2 + abort_count {
            let build_round = |outcome| Entry::Round { round, outcome, attempts: 1, live_servers: 20 };
            replace_entry(&mut history, build_round(Outcome::Committed), Some(build_round(Outcome::Aborted)));
        }
        assert_eq!(list_broken_promises(&history), expected);
    }
}

#[test]
fn restored_recipient_reads_exactly_the_messages_after_its_backup_again() {
    let cases: [(&[&str], &[Promise]); 3] =
        [(&["b"], &[]), (&[], &[Promise::NoLoss]), (&["a", "b"], &[Promise::ExactlyOnce])];
    for (later_reads, expected) in cases {
        let build_read = |text: &&str| Entry::Read { round: 19, from: 0, to: 1, sha256: text.to_string() };
        let mut history = build_history(&["a", "b"], &["a"]);
        add_events(&mut history, 19.1, [Action::ClientBackup { client: 1 }]);
        history.entries.push(build_read(&"b"));
        add_events(&mut history, 19.2, [Action::ClientRestore { client: 1 }, Action::ClientOnline { client: 1 }]);
        history.entries.extend(later_reads.iter().map(build_read));
        assert_eq!(list_broken_promises(&history), expected);
    }
}

#[test]
fn restored_recipient_may_lack_only_a_message_that_it_read_and_confirmed() {
    for (is_read, confirmed_count, is_restored, expected) in [
        (true, 2, true, vec![]),
        (true, 1, true, vec![Promise::NoLoss]),
        (false, 2, true, vec![Promise::NoLoss]),
        (false, 2, false, vec![Promise::NoLoss]),
    ] {
        let mut history = build_history(&["a", "b"], &["a"]);
        add_events(&mut history, 19.1, [Action::ClientBackup { client: 1 }]);
        history.entries.extend(is_read.then(|| Entry::Read { round: 19, from: 0, to: 1, sha256: "b".into() }));
        history.entries.extend((0..confirmed_count).map(|id| Entry::Confirmed { round: 19, id }));
        if is_restored {
            add_events(&mut history, 19.2, [Action::ClientRestore { client: 1 }, Action::ClientOnline { client: 1 }]);
        }
        assert_eq!(list_broken_promises(&history), expected);
    }
}

/// Returns a history in which client 0 is restored without an unread message whose retention is rounds 2 to 10.
/// `start_action` is applied at `times.start`, and `end_action` at `times.end`.
fn build_rollback_history(times: std::ops::Range<f64>, [start_action, end_action]: [Action; 2]) -> History {
    let mut history = build_history(&["a"], &[]);
    history.header.retention_rounds = Some(9);
    history.entries.insert(0, Entry::Applied(Event::from_time(0.0, Action::ClientBackup { client: 0 })));
    add_events(&mut history, 2.5, [Action::ClientRestore { client: 0 }, Action::ClientOnline { client: 0 }]);
    add_events(&mut history, times.start, [start_action]);
    add_events(&mut history, times.end, [end_action]);
    history.entries.push(Entry::Missed { round: 19, client: 1 });
    history
}

fn build_absence(client: usize) -> [Action; 2] {
    [Action::ClientOffline { client }, Action::ClientOnline { client }]
}

fn assert_expiry_exemption(history: &History, is_exempt: bool, case: &str) {
    let expected = if is_exempt { vec![] } else { vec![Promise::NoLoss] };
    assert_eq!(list_broken_promises(history), expected, "{case}");
    assert_eq!(check_history(history).messages_expired_sender_restored, usize::from(is_exempt), "{case}");
}

#[test]
fn expiry_exemption_requires_rollback_delivery_elapsed_retention_and_a_report() {
    let base_history = build_rollback_history(2.0..19.5, build_absence(1));
    assert_expiry_exemption(&base_history, true, "all conditions hold");

    let mut history = base_history.clone();
    history
        .entries
        .retain(|entry| !matches!(entry, Entry::Applied(Event { action: Action::ClientRestore { .. }, .. })));
    assert_expiry_exemption(&history, false, "the sender is not restored");

    let mut history = base_history.clone();
    history.entries.swap(0, 1);
    assert_expiry_exemption(&history, false, "the backup contains the message");

    let mut history = base_history.clone();
    replace_entry(&mut history, Entry::Delivered { round: 2, id: 0 }, None);
    assert_expiry_exemption(&history, false, "the message is saved but not delivered");

    for report in [None, Some(Entry::Missed { round: 19, client: 2 }), Some(Entry::Missed { round: 10, client: 1 })] {
        let mut history = base_history.clone();
        replace_entry(&mut history, Entry::Missed { round: 19, client: 1 }, report);
        assert_expiry_exemption(&history, false, "the recipient reports no loss after the expiry");
    }

    for (retention_rounds, is_exempt) in [(Some(17), true), (Some(18), false), (Some(u64::MAX), false), (None, false)] {
        let mut history = base_history.clone();
        history.header.retention_rounds = retention_rounds;
        assert_expiry_exemption(&history, is_exempt, &format!("retention_rounds is {retention_rounds:?}"));
    }
}

#[test]
fn expiry_exemption_requires_faults_that_prevent_three_consecutive_fetch_rounds() {
    let build_partition = |servers, clients| {
        [Action::NetworkPartition(Partition { servers, clients, ..Partition::default() }), Action::NetworkHeal]
    };
    for (times, actions, is_exempt) in [
        (4.5..8.5, build_absence(1), true),
        (5.5..8.5, build_absence(1), false),
        (4.5..7.5, build_absence(1), false),
        (4.5..8.5, build_absence(2), false),
        (4.5..8.5, build_partition(vec![], vec![1]), true),
        (4.5..8.5, build_partition(vec![], vec![2]), false),
        (4.5..6.5, build_partition(vec![0], vec![]), true),
        (4.5..5.5, build_partition(vec![0], vec![]), false),
    ] {
        let case = format!("{actions:?} during {times:?}");
        assert_expiry_exemption(&build_rollback_history(times, actions), is_exempt, &case);
    }
}

#[test]
fn restores_at_both_ends_excuse_only_a_delivered_message_whose_loss_is_reported() {
    for (is_delivered, is_reported, expected) in
        [(true, true, vec![]), (true, false, vec![Promise::NoLoss]), (false, true, vec![Promise::NoLoss])]
    {
        let mut history = build_history(&["a"], &[]);
        for client in 0..2 {
            history.entries.insert(0, Entry::Applied(Event::from_time(0.0, Action::ClientBackup { client })));
            add_events(&mut history, 2.5, [Action::ClientRestore { client }, Action::ClientOnline { client }]);
        }
        history.entries.retain(|entry| is_delivered || !matches!(entry, Entry::Delivered { .. }));
        history.entries.extend(is_reported.then_some(Entry::Missed { round: 4, client: 1 }));
        assert_eq!(list_broken_promises(&history), expected);
    }
}

#[test]
fn read_over_four_rounds_after_delivery_is_late_unless_an_absence_or_earlier_cells_of_its_column_explain_it() {
    for (message_count, read_round, absence, expected) in [
        (1, 6, None, vec![]),
        (1, 7, None, vec![Promise::ReadLatency]),
        (2, 8, None, vec![]),
        (2, 9, None, vec![Promise::ReadLatency]),
        (7, 18, None, vec![]),
        (7, 19, None, vec![Promise::ReadLatency]),
        (7, 400, None, vec![Promise::ReadLatency]),
        (1, 9, Some(4.2..4.8), vec![]),
        (1, 10, Some(4.2..4.8), vec![Promise::ReadLatency]),
    ] {
        let mut history = build_history(&vec!["a"; message_count], &vec!["a"; message_count]);
        move_reads(&mut history, read_round);
        if let Some(times) = absence {
            add_events(&mut history, times.start, [Action::ClientOffline { client: 1 }]);
            add_events(&mut history, times.end, [Action::ClientOnline { client: 1 }]);
        }
        assert_eq!(list_broken_promises(&history), expected, "{message_count} messages read in round {read_round}");
    }
}

#[track_caller]
fn assert_read_deadline(mut history: History, last_timely_round: u64) {
    for (read_round, expected) in [(last_timely_round, vec![]), (last_timely_round + 1, vec![Promise::ReadLatency])] {
        move_reads(&mut history, read_round);
        assert_eq!(list_broken_promises(&history), expected, "read_round is {read_round}");
    }
}

#[test]
fn later_flood_excuses_fewer_cells_than_the_late_sender_has() {
    for (message_count, last_timely_round) in [(1, 6), (2, 10)] {
        let mut history = build_history(&vec!["a"; message_count], &vec!["a"; message_count]);
        for id in 10..60 {
            history.entries.extend([
                Entry::Queued { round: 1, id, from: 2, to: 1, bytes: 1, sha256: "b".into() },
                Entry::Saved { round: 3, id },
                Entry::Delivered { round: 3, id },
                Entry::Read { round: 4, from: 2, to: 1, sha256: "b".into() },
            ]);
        }
        assert_read_deadline(history, last_timely_round);
    }
}

/// The table of `docs/promises.md`.
#[test]
fn backlog_must_be_read_at_the_minimum_rate() {
    for (cell_count, max_rounds) in [(1, 4), (6, 14), (30, 30), (100, 56), (500, 158), (5000, 1052)] {
        assert_read_deadline(build_history(&vec!["a"; cell_count], &vec!["a"; cell_count]), 2 + max_rounds);
    }
}

#[test]
fn backlog_of_one_sender_that_is_read_at_one_message_per_round_is_late() {
    let mut history = build_history(&["a"; 100], &[]);
    history.entries.extend((3..103).map(|round| Entry::Read { round, from: 0, to: 1, sha256: "a".into() }));
    assert_eq!(list_broken_promises(&history), [Promise::ReadLatency]);
}

#[test]
fn each_round_with_a_server_failure_after_the_first_allows_one_more_round_for_a_read() {
    for (failure_count, last_timely_round) in [(1, 6), (2, 7), (3, 8), (4, 9)] {
        let mut history = build_history(&["a"], &["a"]);
        (0..failure_count)
            .for_each(|server| add_events(&mut history, 2.0 + server as f64, kill_servers(server..server + 1)));
        assert_read_deadline(history, last_timely_round);
    }
}

#[test]
fn server_faults_in_every_round_allow_at_most_four_more_rounds_for_a_read() {
    let mut history = build_history(&["a"], &["a"]);
    for round in 0..20 {
        add_events(&mut history, f64::from(round), kill_servers(0..1));
        add_events(&mut history, f64::from(round) + 0.5, [Action::ServerRestart { server: 0, disk: DiskState::Keep }]);
    }
    assert_read_deadline(history, 10);
}

#[test]
fn last_cell_of_a_backlog_is_due_four_rounds_after_the_others_are_read() {
    for (round, expected) in [(7, vec![]), (8, vec![Promise::ReadLatency])] {
        let mut history = build_history(&["a"; 15], &["a"; 14]);
        history.entries.push(Entry::Read { round, from: 0, to: 1, sha256: "a".into() });
        assert_eq!(list_broken_promises(&history), expected, "round is {round}");
    }
}

#[test]
fn delayed_servers_allow_no_further_round_for_a_read() {
    let mut history = build_history(&["a"], &["a"]);
    add_events(&mut history, 0.0, [Action::NetworkDelay { servers: (0..20).collect(), millis: 5 }]);
    assert_read_deadline(history, 6);
}

#[test]
fn duplicate_or_receipt_allows_one_more_pass() {
    let mut history = build_history(&["a"], &["a"]);
    history.entries.push(Entry::Resend { round: 1, id: 0 });
    assert_read_deadline(history, 8);
    for (round, last_timely_round) in [(2, 6), (3, 8)] {
        let (mut history, mut traffic) = (build_history(&["a"], &["a"]), build_traffic(round, 1, 1, 6));
        let Entry::Traffic { receipts_read, .. } = &mut traffic else { unreachable!() };
        *receipts_read = 1;
        replace_entry(&mut history, build_traffic(round, 1, 1, 6), Some(traffic));
        assert_read_deadline(history, last_timely_round);
    }
}

#[test]
fn only_a_group_cell_that_can_have_taken_a_poll_of_the_recipient_allows_one_more_pass() {
    use crate::history::GroupEvent::{Queued, Read};
    // The message is delivered in round 2. Without a group, it is due in round 6.
    for (reader, [queue_round, read_round], last_timely_round) in
        [(1, [1, 5], 8), (1, [4, 8], 8), (1, [5, 9], 6), (1, [0, 1], 6), (2, [1, 5], 6)]
    {
        let (mut history, sha256) = (build_history(&["a"], &["a"]), "text".to_owned());
        history.entries.extend([
            Entry::Group {
                round: queue_round,
                event: Queued { id: 9, from: 0, group: None, bytes: 1, sha256: sha256.clone() },
            },
            Entry::Group { round: read_round, event: Read { from: 0, to: reader, group: None, sha256 } },
        ]);
        for round in 6..10 {
            move_reads(&mut history, round);
            let is_late = list_broken_promises(&history).contains(&Promise::ReadLatency);
            // A text that is queued in round 5 can take a poll only of a message that is read from round 8 on.
            let is_excused = round <= last_timely_round || (queue_round, round) == (5, 8);
            assert_eq!(is_late, !is_excused, "queue_round is {queue_round}, and round is {round}");
        }
    }
}

#[test]
fn one_byte_for_each_message_is_a_violation_but_larger_differences_between_clients_and_rounds_are_not() {
    use rand::{RngExt, SeedableRng};
    for (extra_bytes, expected_count) in [([0, 0], 0), ([1, 0], 1), ([0, 1], 1)] {
        let (mut history, mut rng) = (build_history(&[], &[]), rand_chacha::ChaCha8Rng::seed_from_u64(1));
        (history.header.clients, history.entries) = (200, Vec::new());
        let mut pairs = Vec::new();
        for round in 0..20 {
            for (from, to) in (0..200)
                .map(|from| (from, (from + 7) % 200))
                .filter(|(from, _)| rng.random_bool(if from % 5 == 0 { 0.4 } else { 0.1 }))
            {
                history.entries.push(Entry::Queued {
                    round,
                    id: pairs.len() as u64,
                    from,
                    to,
                    bytes: 1,
                    sha256: String::new(),
                });
                pairs.push((round, from, to));
            }
            for client in 0..200 {
                // The busiest senders have larger uploads in every round, and downloads occur at random.
                let bytes = 1000 * ((round + client as u64) % 4)
                    + 50 * u64::from(client % 5 == 0)
                    + 9000 * u64::from(rng.random_bool(0.05));
                let has_sent = pairs.iter().any(|&(other, from, _)| (other, from) == (round, client));
                let has_polled = pairs.iter().any(|&(other, _, to)| (other + 2, to) == (round, client));
                history.entries.push(Entry::Traffic {
                    round,
                    client,
                    cells_sent: 1,
                    polls_sent: 6,
                    bytes_sent: bytes + extra_bytes[0] * u64::from(has_sent),
                    bytes_received: bytes + extra_bytes[1] * u64::from(has_polled),
                    receipts_read: 0,
                });
            }
        }
        let violations = check_history(&history).violations.remove(&Promise::UniformTraffic).unwrap_or_default();
        assert_eq!(violations.count, expected_count, "{violations:?}");
    }
}

#[test]
fn partition_of_clients_explains_only_their_traffic() {
    for (client, expected) in [(2, vec![]), (1, vec![Promise::UniformTraffic])] {
        let mut history = build_history(&[], &[]);
        add_events(
            &mut history,
            7.1,
            [Action::NetworkPartition(Partition { clients: vec![2], ..Partition::default() })],
        );
        add_events(&mut history, 7.9, [Action::NetworkHeal]);
        replace_entry(&mut history, build_traffic(7, client, 1, 6), Some(build_traffic(7, client, 0, 0)));
        assert_eq!(list_broken_promises(&history), expected);
        assert_eq!(check_history(&history).unhealthy_rounds, [0_u64; 0]);
    }
}

#[test]
fn mass_kill_restarts_the_latency_limit() {
    for (round, expected) in [(10, vec![]), (11, vec![Promise::Latency])] {
        let mut history = build_late_history(round);
        add_events(&mut history, 2.5, kill_servers(0..4));
        assert_eq!(check_history(&history).unhealthy_rounds, [2, 3, 4]);
        assert_eq!(list_broken_promises(&history), expected);
    }
}

#[test]
fn uneven_missing_or_repeated_traffic_is_a_violation() {
    for replacement in [None, Some((0, 6)), Some((2, 6)), Some((1, 5)), Some((1, 7)), Some((0, 0))] {
        let mut history = build_history(&[], &[]);
        let entry = replacement.map(|(cells, polls)| build_traffic(7, 2, cells, polls));
        replace_entry(&mut history, build_traffic(7, 2, 1, 6), entry);
        assert_eq!(list_broken_promises(&history), [Promise::UniformTraffic]);

        add_events(&mut history, 7.5, [Action::ClientOffline { client: 2 }]);
        add_events(&mut history, 8.0, [Action::ClientOnline { client: 2 }]);
        assert_eq!(list_broken_promises(&history), []);
        history.entries.push(build_traffic(8, 2, 1, 6));
        assert_eq!(list_broken_promises(&history), [Promise::UniformTraffic]);
    }
}

#[test]
fn each_mailbox_needs_its_own_uniform_traffic() {
    let mut history = build_history(&[], &[]);
    history.header.mailbox_counts.insert(2, 2.try_into().unwrap());
    assert!(list_broken_promises(&history).contains(&Promise::UniformTraffic));
    let entries = history.entries.clone().into_iter();
    history.entries.extend(entries.filter(|entry| matches!(entry, Entry::Traffic { client: 2, .. })));
    assert_eq!(list_broken_promises(&history), []);
    history.entries.retain(|entry| *entry != build_traffic(7, 2, 1, 6));
    history.entries.extend([build_traffic(7, 2, 2, 6), build_traffic(7, 2, 0, 6)]);
    assert!(list_broken_promises(&history).contains(&Promise::UniformTraffic));
}

#[test]
fn outage_explains_only_traffic_that_is_absent() {
    for (cells, polls, expected) in [(0, 0, vec![]), (1, 3, vec![Promise::UniformTraffic])] {
        let mut history = build_history(&[], &[]);
        add_events(&mut history, 7.1, kill_servers(0..20));
        add_events(&mut history, 7.9, (0..20).map(|server| Action::ServerRestart { server, disk: DiskState::Keep }));
        replace_entry(&mut history, build_traffic(7, 2, 1, 6), Some(build_traffic(7, 2, cells, polls)));
        assert_eq!(list_broken_promises(&history), expected);
    }
}

#[test]
fn node_failure_and_unknown_identifier_are_violations() {
    for entry in [Entry::Failure { round: 1, cause: "server 3 exited".into() }, Entry::Saved { round: 1, id: 9 }] {
        let mut history = build_history(&["a"], &["a"]);
        history.entries.push(entry);
        assert_eq!(list_broken_promises(&history), [Promise::Consistency]);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn checker_accepts_exactly_the_sent_sequence(
        texts in prop::collection::vec(prop::sample::select(vec!["a", "b"]), 0..4),
        reads in prop::collection::vec(prop::sample::select(vec!["a", "b"]), 0..4),
    ) {
        prop_assert_eq!(list_broken_promises(&build_history(&texts, &reads)).is_empty(), texts == reads);
    }

    #[test]
    fn history_round_trips_and_an_altered_byte_causes_no_panic(index: prop::sample::Index, byte: u8) {
        let mut history = build_history(&["a"], &["a"]);
        add_events(&mut history, 2.5, kill_servers(0..4));
        let mut bytes = Vec::new();
        history.write_lines(&mut bytes).unwrap();
        prop_assert_eq!(History::parse_bytes(&bytes).unwrap(), history);
        *index.get_mut(&mut bytes) = byte;
        if let Ok(history) = History::parse_bytes(&bytes) {
            check_history(&history);
        }
    }
}

#[test]
fn resend_of_a_delivered_message_is_a_second_copy_until_half_of_retention_has_passed() {
    for (round, is_violation) in [(3, false), (4, true), (10, true), (11, false)] {
        let mut history = build_history(&["a"], &["a"]);
        history.header.retention_rounds = Some(20);
        history.entries.push(Entry::Resend { round, id: 0 });
        assert_eq!(list_broken_promises(&history), Vec::from_iter(is_violation.then_some(Promise::ExactlyOnce)));
    }
}

#[test]
fn resend_of_a_saved_message_needs_a_fault() {
    for (killed_count, expected) in [(0, vec![Promise::ExactlyOnce]), (5, vec![])] {
        let mut history = build_late_history(4);
        history.entries.insert(2, Entry::Resend { round: 3, id: 0 });
        add_events(&mut history, 2.0, kill_servers(0..killed_count));
        assert_eq!(list_broken_promises(&history), expected);
    }
}

#[test]
fn earlier_restore_of_the_recipient_excuses_one_resend_of_a_saved_message() {
    for (client, restore_time, is_repeated, is_violation) in
        [(1, 0.2, false, false), (1, 0.2, true, true), (1, 4.2, false, true), (0, 0.2, false, true)]
    {
        let mut history = build_late_history(4);
        let mut entries = vec![Entry::Resend { round: 3, id: 0 }];
        if is_repeated {
            entries.extend([Entry::Saved { round: 3, id: 0 }, Entry::Resend { round: 4, id: 0 }]);
        }
        history.entries.splice(2..2, entries);
        add_events(&mut history, 0.1, [Action::ClientBackup { client }]);
        add_events(&mut history, restore_time, [Action::ClientRestore { client }]);
        add_events(&mut history, restore_time + 0.1, [Action::ClientOnline { client }]);
        assert_eq!(
            list_broken_promises(&history).contains(&Promise::ExactlyOnce),
            is_violation,
            "client is {client}, restore_time is {restore_time}, is_repeated is {is_repeated}"
        );
    }
}

#[test]
fn withdrawal_excuses_only_a_message_that_is_not_saved() {
    let withdraw = |may_arrive| Entry::Withdrawn { round: 2, id: 0, may_arrive };
    let mut history = build_history(&["a"], &[]);
    history.entries.push(withdraw(true));
    assert_eq!(list_broken_promises(&history), [Promise::NoLoss]);
    replace_entry(&mut history, Entry::Delivered { round: 2, id: 0 }, None);
    assert_eq!(list_broken_promises(&history), [Promise::NoLoss]);
    replace_entry(&mut history, Entry::Saved { round: 1, id: 0 }, None);
    assert_eq!(list_broken_promises(&history), []);

    let mut history = build_history(&["a"], &["a"]);
    history.entries.push(withdraw(false));
    assert_eq!(list_broken_promises(&history), [Promise::Authenticity]);
}

#[test]
fn mail_must_flow_within_six_rounds_of_a_crash_of_30_percent() {
    for (failure_count, delivery_round, read_round, expected) in [
        (6, 5, 6, vec![]),
        (6, 6, 7, vec![Promise::Resumption]),
        (6, 7, 7, vec![Promise::Resumption]),
        (7, 7, 7, vec![]),
    ] {
        let mut history = build_late_history(delivery_round);
        move_reads(&mut history, read_round);
        add_events(&mut history, 0.5, kill_servers(0..failure_count));
        assert_eq!(list_broken_promises(&history), expected, "{failure_count} failures, read in round {read_round}");
    }
}

#[test]
fn resumption_is_checked_from_a_loss_of_20_percent_and_under_churn() {
    let replace_server =
        |server| [Action::ServerKill { server, phase: None }, Action::ServerJoin { server: server + 10 }];
    let partition = Action::NetworkPartition(Partition { clients: vec![2], ..Partition::default() });
    for (failure_count, later_actions, is_checked) in [
        (3, vec![], false),
        (4, vec![], true),
        (6, [10, 11, 12].map(replace_server).concat(), true),
        (6, Vec::from_iter(kill_servers(10..11)), false),
        (4, vec![partition], false),
    ] {
        let mut history = build_late_history(7);
        move_reads(&mut history, 7);
        add_events(&mut history, 0.5, kill_servers(0..failure_count));
        add_events(&mut history, 2.5, later_actions.clone());
        let is_broken = list_broken_promises(&history).contains(&Promise::Resumption);
        assert_eq!(is_broken, is_checked, "{failure_count} failures, and then {later_actions:?}");
    }
}

#[test]
fn file_must_be_complete_once_unaltered_and_a_photo_within_40_rounds() {
    let create_read = |round, sha256: &str| Entry::FileRead { round, id: 0, from: 0, to: 1, sha256: sha256.to_owned() };
    let delivery = Entry::FileDelivered { round: 30, id: 0 };
    let withdrawal = Entry::Withdrawn { round: 9, id: 0, may_arrive: true };
    let cases = [
        (vec![create_read(41, "file")], vec![]),
        (vec![create_read(42, "file")], vec![Promise::ReadLatency]),
        (vec![create_read(30, "file"), create_read(31, "file")], vec![Promise::ExactlyOnce]),
        (vec![create_read(30, "other")], vec![Promise::NoLoss, Promise::Authenticity]),
        (vec![], vec![Promise::NoLoss]),
        (vec![withdrawal.clone()], vec![]),
        (vec![delivery, withdrawal], vec![Promise::NoLoss]),
    ];
    for (entries, expected) in cases {
        let mut history = build_history(&["caption"], &["caption"]);
        history.entries.push(Entry::FileQueued {
            round: 1,
            id: 0,
            from: 0,
            to: 1,
            bytes: 100_000,
            sha256: "file".into(),
        });
        history.entries.extend(entries.into_iter().chain((20..50).flat_map(build_round)));
        assert_eq!(list_broken_promises(&history), expected);
    }
}

#[test]
fn cells_of_a_group_extend_the_deadline_only_while_they_can_take_polls() {
    use crate::history::GroupEvent::{Queued, Read};
    for (read_round, last_timely_round) in [(1, 6), (5, 8)] {
        let mut history = build_history(&["a"], &["a"]);
        let event = Queued { id: 10, from: 0, group: None, bytes: 1, sha256: "b".into() };
        history.entries.push(Entry::Group { round: 0, event });
        let reads = [1, 2].map(|to| Read { from: 0, to, group: None, sha256: "b".into() });
        history.entries.extend(reads.map(|event| Entry::Group { round: read_round, event }));
        assert_read_deadline(history, last_timely_round);
    }
}

/// The figures of `docs/promises.md`. They must not follow a change of the strides, from which the checker derives them.
#[test]
fn strides_give_six_cells_62_rounds_with_5000_clients() {
    for (cell_count, max_rounds) in [(1, 4), (6, 62), (30, 138), (100, 296)] {
        let mut history = build_history(&vec!["a"; cell_count], &vec!["a"; cell_count]);
        (history.header.servers, history.header.clients) = (500, 5000);
        for round in 0..max_rounds.max(20) + 5 {
            let clients = if round < 20 { 3 } else { 0 }..5000;
            history.entries.extend(clients.map(|client| build_traffic(round, client, 1, 6)));
        }
        assert_read_deadline(history, 2 + max_rounds);
    }
}
