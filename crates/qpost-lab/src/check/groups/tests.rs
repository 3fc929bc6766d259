//! Each test plants a fault in a history of one group, whose owner is client 0, and expects exactly the matching violation.

use crate::check::Promise::{self, Authenticity, ExactlyOnce, Membership, NoLoss, Order, ReadLatency};
use crate::check::tests::{build_history, build_round, list_broken_promises};
use crate::history::{Entry, GroupEvent};
use crate::workload::{Action, Event};

const GROUP: Option<usize> = Some(0);
const ROUND_COUNT: u64 = 140;

fn build_entry(round: u64, event: GroupEvent) -> Vec<Entry> {
    vec![Entry::Group { round, event }]
}

fn apply_actions(round: u64, actions: &[Action]) -> Vec<Entry> {
    let build_event =
        |(action, index): (&Action, u8)| Event { action: action.clone(), round, offset: f64::from(index) / 10.0 };
    actions.iter().zip(1..).map(build_event).map(Entry::Applied).collect()
}

fn back_up_client(round: u64, client: usize) -> Vec<Entry> {
    apply_actions(round, &[Action::ClientBackup { client }])
}

fn restore_client(round: u64, client: usize) -> Vec<Entry> {
    apply_actions(round, &[Action::ClientRestore { client }, Action::ClientOnline { client }])
}

fn change_members(round: u64, members: &[usize]) -> Vec<Entry> {
    build_entry(round, GroupEvent::Changed { group: 0, members: members.to_vec() })
}

fn deliver_changes(round: u64, change_count: usize) -> Vec<Entry> {
    build_entry(round, GroupEvent::RemovalsDelivered { group: 0, change_count })
}

/// Client 1 writes every text.
fn queue_text(round: u64, id: u64) -> Vec<Entry> {
    build_entry(round, GroupEvent::Queued { id, from: 1, group: GROUP, bytes: 1, sha256: id.to_string() })
}

fn deliver_text(round: u64, id: u64) -> Vec<Entry> {
    build_entry(round, GroupEvent::Delivered { id })
}

fn send_text(round: u64, id: u64) -> Vec<Entry> {
    [queue_text(round, id), deliver_text(round + 1, id)].concat()
}

fn read_text(round: u64, id: u64, readers: &[usize]) -> Vec<Entry> {
    let build_read = |&to| build_entry(round, GroupEvent::Read { from: 1, to, group: GROUP, sha256: id.to_string() });
    readers.iter().flat_map(build_read).collect()
}

fn report_loss(round: u64, client: usize) -> Vec<Entry> {
    build_entry(round, GroupEvent::Missed { group: GROUP, client })
}

fn report_gap(round: u64, to: usize) -> Vec<Entry> {
    build_entry(round, GroupEvent::Gap { from: 1, to, group: GROUP })
}

/// Checks `entries` in the order of their rounds, after clients 1 and 2 have joined the group in round 0.
fn check_entries(retention_rounds: Option<u64>, entries: &[Vec<Entry>]) -> Vec<Promise> {
    let joins = [1, 2].map(|client| build_entry(0, GroupEvent::Joined { group: 0, client })).concat();
    let mut entries = [change_members(0, &[0, 1, 2]), deliver_changes(0, 1), joins, entries.concat()].concat();
    entries.sort_by_key(Entry::get_round);
    let mut history = build_history(&[], &[]);
    history.header.retention_rounds = retention_rounds;
    history.entries.extend((20..ROUND_COUNT).flat_map(build_round).chain(entries));
    list_broken_promises(&history)
}

#[test]
fn text_must_reach_exactly_its_members_once_and_in_order() {
    let refuse_text = |from| build_entry(9, GroupEvent::Refused { id: 12, from, group: GROUP });
    let read_both = || [read_text(9, 10, &[0]), read_text(9, 11, &[0])].concat();
    let cases = [
        (vec![read_both()], vec![]),
        (vec![read_both(), read_text(9, 11, &[2])], vec![Membership]),
        (vec![read_both(), read_text(5, 10, &[3])], vec![Membership]),
        (vec![read_both(), read_text(9, 11, &[0])], vec![ExactlyOnce]),
        (vec![read_text(9, 11, &[0]), read_text(9, 10, &[0])], vec![Order]),
        (vec![read_both(), read_text(9, 12, &[0])], vec![Authenticity]),
        (vec![read_text(9, 11, &[0])], vec![NoLoss]),
        (vec![report_gap(9, 0), read_text(9, 10, &[0])], vec![NoLoss]),
        (vec![read_both(), refuse_text(2)], vec![]),
        (vec![read_both(), refuse_text(1)], vec![NoLoss]),
    ];
    for (reads, expected) in cases {
        let first_text = [send_text(1, 10), read_text(3, 10, &[2])].concat();
        let change = [change_members(4, &[0, 1, 3]), deliver_changes(5, 2)].concat();
        let entries = [first_text, change, send_text(6, 11), read_text(8, 11, &[3]), reads.concat()];
        assert_eq!(check_entries(None, &entries), expected, "{reads:?}");
    }
}

#[test]
fn removal_of_the_writer_excuses_only_a_text_that_it_precedes() {
    for (removal_round, expected) in [(2, vec![]), (4, vec![NoLoss]), (50, vec![NoLoss])] {
        let entries = [queue_text(1, 10), deliver_text(3, 10), change_members(removal_round, &[0, 2])];
        assert_eq!(check_entries(None, &entries), expected, "removal_round is {removal_round}");
    }
}

#[test]
fn notice_excuses_only_a_text_that_has_just_expired() {
    let cases = [
        (None, 42, false),
        (Some(10), 20, false),
        (Some(10), 39, false),
        (Some(10), 40, true),
        (Some(10), 56, true),
        (Some(10), 57, false),
    ];
    for (retention_rounds, notice_round, is_excused) in cases {
        let entries = [send_text(30, 10), read_text(35, 10, &[0]), report_loss(notice_round, 2)];
        let expected = Vec::from_iter((!is_excused).then_some(NoLoss));
        assert_eq!(
            check_entries(retention_rounds, &entries),
            expected,
            "{retention_rounds:?}, notice_round is {notice_round}"
        );
    }
}

#[test]
fn notice_after_a_restart_excuses_only_earlier_texts() {
    for (text_round, notice_round, expected) in
        [(28, 32, vec![]), (31, 34, vec![NoLoss]), (28, 29, vec![NoLoss]), (28, 50, vec![NoLoss])]
    {
        let restart = apply_actions(30, &[Action::NetworkRestart { min_threshold: 4 }]);
        let entries = [send_text(text_round, 10), read_text(35, 10, &[0]), restart, report_loss(notice_round, 2)];
        assert_eq!(check_entries(None, &entries), expected, "text_round is {text_round}, notice_round {notice_round}");
    }
}

#[test]
fn gap_excuses_only_a_text_that_can_have_expired() {
    for (retention_rounds, expected) in [(Some(10), vec![]), (Some(50), vec![NoLoss]), (None, vec![NoLoss])] {
        let first_text = [send_text(1, 10), read_text(5, 10, &[0])].concat();
        let entries = [first_text, send_text(40, 11), report_gap(45, 2), read_text(45, 11, &[0, 2])];
        assert_eq!(check_entries(retention_rounds, &entries), expected, "{retention_rounds:?}");
    }
}

#[test]
fn restore_of_the_owner_or_the_writer_lets_no_removed_member_read() {
    // The removal in round 10 is delivered in round 12.
    for (client, restore_round, is_excused) in
        [(0, 5, false), (0, 11, true), (0, 15, false), (1, 5, false), (1, 15, false)]
    {
        let restore = [back_up_client(2, client), restore_client(restore_round, client)].concat();
        let removal = [change_members(10, &[0, 1]), deliver_changes(12, 2)].concat();
        let entries = [restore, removal, send_text(20, 10), read_text(25, 10, &[0, 2])];
        let expected = Vec::from_iter((!is_excused).then_some(Membership));
        assert_eq!(check_entries(None, &entries), expected, "client {client} is restored in round {restore_round}");
    }
}

#[test]
fn restore_excuses_no_later_loss() {
    for client in [0, 1] {
        for (text, expected) in [(send_text(20, 10), vec![NoLoss]), (queue_text(20, 10), vec![NoLoss])] {
            assert_eq!(check_entries(None, &[back_up_client(2, client), restore_client(5, client), text]), expected);
        }
    }
    assert_eq!(check_entries(None, &[back_up_client(2, 1), queue_text(4, 10), restore_client(5, 1)]), []);
}

#[test]
fn departure_of_the_owner_excuses_only_a_text_whose_key_it_may_not_have_sent() {
    for (departure_round, expected) in [(5, vec![]), (20, vec![]), (21, vec![NoLoss])] {
        let entries = [send_text(10, 10), apply_actions(departure_round, &[Action::ClientOffline { client: 0 }])];
        assert_eq!(check_entries(None, &entries), expected, "departure_round is {departure_round}");
    }
}

#[test]
fn text_is_due_60_rounds_after_its_delivery_or_the_return_of_its_reader() {
    let absence = apply_actions(30, &[Action::ClientOffline { client: 2 }, Action::ClientOnline { client: 2 }]);
    for (absence, deadline) in [(vec![], 62), (absence, 91)] {
        for (read_round, expected) in [(deadline, vec![]), (deadline + 1, vec![ReadLatency])] {
            let entries = [send_text(1, 10), read_text(5, 10, &[0]), absence.clone(), read_text(read_round, 10, &[2])];
            assert_eq!(check_entries(None, &entries), expected, "read_round is {read_round}");
        }
    }
}

#[test]
fn expiry_after_the_deadline_excuses_no_text() {
    let entries = [send_text(1, 10), read_text(5, 10, &[0]), report_loss(102, 2)];
    assert_eq!(check_entries(Some(100), &entries), [ReadLatency]);
}

#[test]
fn hold_excuses_only_a_text_that_no_key_fits() {
    let restore_owner = || [back_up_client(1, 0), restore_client(2, 0)].concat();
    let cases = [
        (vec![], vec![NoLoss]),
        (change_members(4, &[0, 1]), vec![NoLoss]),
        (change_members(4, &[0, 1, 2, 3]), vec![NoLoss]),
        (restore_owner(), vec![NoLoss]),
        (change_members(4, &[0, 1, 3]), vec![]),
        ([restore_owner(), change_members(4, &[0, 1, 2])].concat(), vec![]),
    ];
    for (change, expected) in cases {
        let entries = [queue_text(3, 10), change.clone(), build_entry(6, GroupEvent::Held { id: 10 })];
        assert_eq!(check_entries(None, &entries), expected, "{change:?}");
    }
}

#[test]
fn member_from_after_the_backup_of_a_restored_owner_reads_nothing_after_its_removal() {
    for (is_listed_again, expected) in [(false, vec![]), (true, vec![Membership])] {
        let addition = [back_up_client(1, 0), change_members(2, &[0, 1, 2, 3]), deliver_changes(3, 2)].concat();
        let changes =
            [change_members(8, &[0, 1, 2, 3][..3 + usize::from(is_listed_again)]), change_members(10, &[0, 1, 2])];
        let text = [deliver_changes(12, 4), send_text(20, 10), read_text(25, 10, &[0, 2, 3])].concat();
        assert_eq!(check_entries(None, &[addition, restore_client(5, 0), changes.concat(), text]), expected);
    }
}
