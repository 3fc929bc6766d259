//! The lifetimes of texts whose writers had missed a change, in groups, after a release, and after a change that was made offline.

use qpost_messaging::UnreadCells;
use qpost_messaging::messages::TimerSetting;
use qpost_runtime::BootTime;

use super::erasure::{create_group_members, send_group_text};
use super::file_transfers::transfer_cells;
use super::ratchets::restore_after_minutes;
use super::timers::create_online_pair;
use super::*;

/// Only this sender has an unread cell.
struct UnreadSender(Option<ClientId>);

impl UnreadCells for UnreadSender {
    fn get_watermark(&self, sender: ClientId) -> Watermark {
        let lowest_pending_row = (Some(sender) == self.0).then_some(0);
        Watermark { round: 0, retention_rounds: 1000, lowest_pending_row, lowest_scheduled_row: None }
    }
}

impl Party {
    /// Changes the setting `age_minutes` ago, while the clock is wrong by `error_minutes`, and returns it once the client is online.
    fn change_setting_offline(
        &self,
        peer: ClientId,
        seconds: Option<u32>,
        [age_minutes, error_minutes]: [i64; 2],
    ) -> TimerSetting {
        let get_boot_time = |minute: i64| Some(BootTime { boot_id: 1, uptime_millis: 60_000 * (100 + minute) as u64 });
        self.update(|records| {
            let online_unix_millis = records.unix_millis;
            records.unix_millis = online_unix_millis.saturating_add_signed(60_000 * (error_minutes - age_minutes));
            (records.local_unix_millis, records.boot_time) = (records.unix_millis, get_boot_time(-age_minutes));
            records.change_timer_setting(peer, seconds)?;
            (records.unix_millis, records.boot_time) = (online_unix_millis, get_boot_time(0));
            records.date_settings(100)?;
            records.get_timer_setting(peer)
        })
    }

    /// Applies the `setting` of a snapshot, and returns the lifetime of the first text of `group`.
    fn receive_group_setting(&self, group: &Contact, setting: TimerSetting, unread: UnreadSender) -> Option<u32> {
        self.update(|records| {
            records.recover_timer_setting(group.id, setting)?;
            records.apply_pending_timers(&unread)
        });
        self.list_group_lifetimes(group)[0]
    }

    fn list_group_lifetimes(&self, group: &Contact) -> Vec<Option<u32>> {
        let messages = run_call(self.client.list_messages(group.id, u64::MAX, 50));
        messages.iter().map(|message| message.timer?.lifetime_seconds).collect()
    }
}

#[test]
fn offline_change_reaches_a_later_text_only_if_the_servers_confirm_its_time() {
    for (error_minutes, expected) in [(0, Some(60)), (-50, None)] {
        let (alice, bob) = create_online_pair();
        let content = CompressedContent::from_text("text");
        bob.update_at([-5; 2], |records| {
            records.queue_message(alice.contact.clone(), "text".into(), &content).map(drop)
        });
        let cell = bob.submit_cell(95, DELIVERED).unwrap();
        alice.change_setting_offline(bob.contact.id, Some(60), [10, error_minutes]);
        bob.receive_cell(&alice, &alice.send_message(&bob, "notice", 100), None);
        alice.receive_cell(&bob, &cell, None);
        assert_eq!([alice.list_lifetimes(&bob)[2], bob.list_lifetimes(&alice)[1]], [expected; 2], "S622");
    }
}

/// Queues a notice of each of `lifetimes`, 10 and 2 minutes before `setter` is online.
fn change_settings_offline(setter: &Party, peer: &Contact, lifetimes: [Option<u32>; 2]) {
    setter.update(|records| {
        let online_unix_millis = records.unix_millis;
        for (age_minutes, seconds) in [10, 2].into_iter().zip(lifetimes) {
            records.unix_millis = online_unix_millis - 60_000 * age_minutes;
            records.local_unix_millis = records.unix_millis;
            records.boot_time = Some(BootTime { boot_id: 1, uptime_millis: 60_000 * (100 - age_minutes) });
            records.change_timer_setting(peer.id, seconds)?;
            let text = crate::erasure::format_notice(seconds);
            records.queue_message(peer.clone(), text.clone(), &CompressedContent::from_text(&text))?;
        }
        records.unix_millis = online_unix_millis;
        records.boot_time = Some(BootTime { boot_id: 1, uptime_millis: 60_000 * 100 });
        records.date_settings(100)
    });
}

#[test]
fn text_between_two_offline_changes_has_the_first_lifetime_at_both_ends() {
    for (second_lifetime, are_notices_late) in [(Some(60), false), (None, false), (Some(60), true), (None, true)] {
        let (alice, bob) = create_online_pair();
        let content = CompressedContent::from_text("text");
        bob.update_at([-5; 2], |records| {
            records.queue_message(alice.contact.clone(), "text".into(), &content).map(drop)
        });
        let cell = bob.submit_cell(95, DELIVERED).unwrap();
        change_settings_offline(&alice, &bob.contact, [Some(120), second_lifetime]);
        let mut cells = vec![alice.submit_cell(100, DELIVERED).unwrap()];
        alice.receive_cell(&bob, &cell, None);
        // This cell has the receipt.
        cells.insert(usize::from(!are_notices_late), alice.send_message(&bob, "answer", 101));
        cells.iter().for_each(|cell| bob.receive_cell(&alice, cell, None));
        let lifetimes = [alice.list_lifetimes(&bob)[3], bob.list_lifetimes(&alice)[1]];
        assert_eq!(lifetimes, [Some(120); 2], "S724: {second_lifetime:?}, are_notices_late is {are_notices_late}");
    }
}

/// The cells of a long text have little space for the settings, and overtake the notices.
#[test]
fn receipt_in_a_full_cell_does_not_overtake_the_lifetime_of_its_text() {
    for later_change_count in [1, 15] {
        let (alice, bob) = create_online_pair();
        alice.change_setting_offline(bob.contact.id, Some(120), [20, 0]);
        alice.send_message(&bob, "late notice", 80);
        let content = CompressedContent::from_text("text");
        bob.update_at([-18; 2], |records| {
            records.queue_message(alice.contact.clone(), "text".into(), &content).map(drop)
        });
        alice.receive_cell(&bob, &bob.submit_cell(82, DELIVERED).unwrap(), None);
        for index in 0..later_change_count {
            alice.change_setting_offline(bob.contact.id, Some(3600 + index), [16 - i64::from(index), 0]);
        }
        alice.queue_message(&bob, &create_random_text(0, 12_000));
        transfer_cells(&alice, &bob, 101..140);
        assert!(bob.is_everything_read());
        assert_eq!(bob.list_lifetimes(&alice)[1], Some(120), "S726: later_change_count is {later_change_count}");
    }
}

#[test]
fn group_text_between_two_offline_changes_has_the_first_lifetime() {
    let (parties, group) = create_group_members();
    let [owner, writer, _] = &parties;
    parties.iter().for_each(Party::record_round_times);
    let content = CompressedContent::from_text("text");
    writer.update_at([-5; 2], |records| records.queue_message(group.clone(), "text".into(), &content).map(drop));
    change_settings_offline(owner, &group, [Some(120), Some(60)]);
    send_group_text(&parties, (&group, 0), 100, None);
    send_group_text(&parties, (&group, 1), 101, None);
    for party in &parties {
        party.update(|records| records.apply_pending_timers(&UnreadSender(None)));
        let timer = run_call(party.client.search_messages("text", 9)).pop().unwrap().message.timer;
        assert_eq!(timer.and_then(|timer| timer.lifetime_seconds), Some(120), "S724");
    }
}

#[test]
fn group_text_that_was_read_before_an_earlier_change_gets_its_lifetime() {
    let (parties, group) = create_group_members();
    send_group_text(&parties, (&group, 1), 10, None);
    let setting = parties[0].change_setting_offline(group.id, Some(60), [2, 0]);
    let lifetimes = parties.each_ref().map(|party| party.receive_group_setting(&group, setting, UnreadSender(None)));
    assert_eq!(lifetimes, [Some(60); 3], "S622");
}

#[test]
fn group_text_after_two_unfetched_changes_has_the_second_lifetime() {
    let (parties, group) = create_group_members();
    let [owner, writer, reader] = &parties;
    let [first, second] = [(Some(60), 4), (None, 2)]
        .map(|(seconds, age_minutes)| owner.change_setting_offline(group.id, seconds, [age_minutes, 0]));
    reader.update(|records| records.recover_timer_setting(group.id, first));
    send_group_text(&parties, (&group, 1), 10, None);
    for party in [writer, reader] {
        party.receive_group_setting(&group, first, UnreadSender(Some(owner.contact.id)));
        assert_eq!(party.receive_group_setting(&group, second, UnreadSender(None)), None, "L623");
    }
}

#[test]
fn shown_group_text_has_its_probable_lifetime_until_an_unread_cell_changes_that() {
    for (second_seconds, expected_counts) in [(None, [0, 0]), (Some(Some(3600)), [1, 0]), (Some(None), [1, 1])] {
        let (parties, group) = create_group_members();
        let [owner, _, reader] = &parties;
        let first = owner.change_setting_offline(group.id, Some(60), [4, 0]);
        reader.update(|records| records.recover_timer_setting(group.id, first));
        send_group_text(&parties, (&group, 1), 10, None);
        run_call(reader.client.list_inbox(0));
        if let Some(seconds) = second_seconds {
            let second = owner.change_setting_offline(group.id, seconds, [2, 0]);
            reader.receive_group_setting(&group, second, UnreadSender(Some(owner.contact.id)));
        }
        let counts = [2, 62].map(|minutes| reader.expire_messages(minutes).0);
        assert_eq!(counts, expected_counts, "S732: second_seconds is {second_seconds:?}");
    }
}

#[test]
fn text_that_is_released_after_an_unfetched_change_disappears_at_both_ends() {
    let (alice, bob) = create_online_pair();
    bob.queue_message(&alice, "held");
    alice.change_setting_offline(bob.contact.id, Some(60), [2, 0]);
    let (notice, bob) = (alice.send_message(&bob, "notice", 100), Party::open(bob.disk.copy_files(), 7));
    bob.queue_message(&alice, "later");
    bob.release_messages();
    transfer_cells(&bob, &alice, 101..104);
    bob.receive_cell(&alice, &notice, None);
    assert_eq!([alice.list_lifetimes(&bob)[3], bob.list_lifetimes(&alice)[1]], [Some(60); 2], "S624");
}

#[test]
fn member_that_has_missed_the_end_of_a_lifetime_adopts_that_from_a_snapshot() {
    let (parties, group) = create_group_members();
    let settings = [Some(60), None].map(|seconds| parties[0].change_setting_offline(group.id, seconds, [2, 0]));
    for index in [0, 1, 0] {
        parties[1].update(|records| records.recover_timer_setting(group.id, settings[index]));
    }
    send_group_text(&parties, (&group, 1), 10, None);
    assert_eq!([&parties[1], &parties[2]].map(|party| party.list_group_lifetimes(&group)), [[None]; 2], "L625");
}

#[test]
fn missed_lifetime_of_a_group_text_that_has_been_shown_starts_without_another_showing() {
    for has_running_timer in [false, true] {
        let (parties, group) = create_group_members();
        let [owner, writer, reader] = &parties;
        let [long, short] =
            [(3600, 4), (60, 2)].map(|(seconds, age)| owner.change_setting_offline(group.id, Some(seconds), [age, 0]));
        let (party, setting) = if has_running_timer { (writer, long) } else { (reader, short) };
        party.update(|records| records.recover_timer_setting(group.id, setting));
        send_group_text(&parties, (&group, 1), 10, None);
        run_call(reader.client.list_inbox(0));
        reader.receive_group_setting(&group, short, UnreadSender(None));
        assert_eq!(reader.expire_messages(2), (0, 0), "S628: has_running_timer is {has_running_timer}");
    }
}

/// A member can choose the setting of its text. Only its reply has one with the owner's tag.
#[test]
fn owner_adopts_no_lifetime_from_the_text_of_a_member_whether_or_not_it_is_restored() {
    for restore_minute in [None, Some(-5), Some(0)] {
        let (parties, group) = create_group_members();
        let setting = parties[2].change_setting_offline(group.id, Some(60), [2, 0]);
        parties[1].update(|records| records.recover_timer_setting(group.id, setting));
        parties[0].record_round_times();
        parties[0].update(|records| {
            let Some(minute) = restore_minute else { return Ok(()) };
            records.record_restore(Default::default())?;
            records.record_sending_round(100_u64.saturating_add_signed(minute))
        });
        send_group_text(&parties, (&group, 1), 10, None);
        assert_eq!(run_call(parties[0].client.get_lifetime_seconds(group.id)), None, "S629: {restore_minute:?}");
    }
}

#[test]
fn text_in_the_second_of_the_end_of_a_lifetime_stays() {
    for (offset_millis, expected) in [(-200, Some(60)), (900, None), (1100, None)] {
        let (alice, bob) = create_online_pair();
        let end_unix_millis = Clock::from_system().get_unix_millis().next_multiple_of(1000) + 30_000;
        let send_text = |from: &Party, to: &Party, offset_millis, lifetime: Option<Option<u32>>| {
            from.update(|records| {
                records.unix_millis = end_unix_millis.saturating_add_signed(offset_millis);
                records.local_unix_millis = records.unix_millis;
                lifetime.map_or(Ok(()), |seconds| records.change_timer_setting(to.contact.id, seconds))?;
                records.queue_message(to.contact.clone(), "text".into(), &CompressedContent::from_text("text"))
            });
            from.submit_cell(100, DELIVERED).unwrap()
        };
        let notices =
            [(-20_000, Some(60)), (100, None)].map(|(millis, seconds)| send_text(&alice, &bob, millis, Some(seconds)));
        alice.receive_cell(&bob, &send_text(&bob, &alice, offset_millis, None), None);
        bob.receive_cell(&alice, &notices[0], Some(101));
        bob.receive_cell(&alice, &notices[1], None);
        let lifetimes = [alice.list_lifetimes(&bob)[3], bob.list_lifetimes(&alice)[1]];
        assert_eq!(lifetimes, [expected; 2], "L851: offset_millis is {offset_millis}");
    }
}

/// Returns the lifetime of a text that has missed a change, at a setter that is restored from before that. The text is from minute -5.
fn find_lifetime_at_restored_setter(restore_minute: i64, has_timed_out: bool) -> Option<u32> {
    let (alice, bob) = create_online_pair();
    let backup = alice.write_backup();
    alice.change_setting_offline(bob.contact.id, Some(60), [10, 0]);
    let (notice, content) = (alice.send_message(&bob, "notice", 100), CompressedContent::from_text("text"));
    bob.update_at([-5; 2], |records| records.queue_message(alice.contact.clone(), "text".into(), &content).map(drop));
    let cell = bob.submit_cell(95, DELIVERED).unwrap();
    bob.receive_cell(&alice, &notice, None);
    assert_eq!(bob.list_lifetimes(&alice)[1], Some(60));
    let (disk, clock) = (MemoryDisk::new(), Clock::from_system().with_offset(60_000 * restore_minute));
    let environment = Environment { clock, ..create_environment(&disk, 7) };
    crate::restore_backup(&environment, &backup, crate::Passphrase::refuse_request).unwrap();
    let alice = Party::open(disk, 8);
    alice.receive_cell(&bob, &cell, None);
    for round in [100, 2000].into_iter().filter(|_| has_timed_out) {
        let watermark = Watermark { round, ..UnreadSender(None).get_watermark(bob.contact.id) };
        alice.update(|records| records.expire_backup_secret(watermark));
    }
    assert!(!transfer_cells(&bob, &alice, 101..130).is_empty());
    alice.list_lifetimes(&bob)[1]
}

#[test]
#[should_panic(expected = "S852")]
fn text_that_has_missed_a_change_disappears_at_its_restored_setter() {
    assert_eq!(find_lifetime_at_restored_setter(0, false), Some(60), "S852");
}

#[test]
fn setting_of_a_contact_reaches_no_received_text_from_after_a_restore_nor_any_after_its_timeout() {
    assert_eq!([find_lifetime_at_restored_setter(-7, false), find_lifetime_at_restored_setter(0, true)], [None; 2]);
}

#[test]
fn cancelled_change_that_another_has_superseded_erases_no_text_of_the_contact() {
    for (cancelled_count, expected) in [(0, Some(10)), (1, Some(10)), (2, None)] {
        let (alice, bob) = create_online_pair();
        let online_unix_millis = Clock::from_system().get_unix_millis();
        let set_time = |records: &mut Transaction, minute: i64| {
            records.unix_millis = online_unix_millis.saturating_add_signed(60_000 * minute);
            records.local_unix_millis = records.unix_millis;
            records.boot_time = Some(BootTime { boot_id: 1, uptime_millis: 60_000 * (100 + minute) as u64 });
        };
        let queue_text = |from: &Party, to: &Party, minute, lifetime: Option<Option<u32>>| {
            let text = lifetime.map_or("text".to_owned(), crate::erasure::format_notice);
            from.update(|records| {
                set_time(records, minute);
                lifetime.map_or(Ok(()), |seconds| records.change_timer_setting(to.contact.id, seconds))?;
                records.queue_message(to.contact.clone(), text.clone(), &CompressedContent::from_text(&text)).map(drop)
            });
        };
        queue_text(&alice, &bob, -10, Some(Some(10)));
        queue_text(&alice, &bob, -9, None);
        queue_text(&bob, &alice, -5, None);
        queue_text(&alice, &bob, -2, Some(None));
        (0..cancelled_count).for_each(|id| _ = run_call(alice.client.cancel_message(id)));
        alice.update(|records| {
            set_time(records, 0);
            records.date_settings(100)
        });
        alice.receive_cell(&bob, &bob.submit_cell(95, DELIVERED).unwrap(), None);
        assert_eq!(alice.list_lifetimes(&bob).pop(), Some(expected), "L850: cancelled_count is {cancelled_count}");
    }
}

#[test]
fn cancelled_change_that_the_original_can_have_sent_reaches_a_text_of_the_contact() {
    let (alice, bob) = create_online_pair();
    let (content, notice) = (CompressedContent::from_text("text"), crate::erasure::format_notice(Some(10)));
    let boot_time = |minute: u64| Some(BootTime { boot_id: 1, uptime_millis: 60_000 * minute });
    let online_unix_millis = Clock::from_system().get_unix_millis();
    alice.update(|records| {
        (records.unix_millis, records.boot_time) = (online_unix_millis - 600_000, boot_time(90));
        records.local_unix_millis = records.unix_millis;
        records.change_timer_setting(bob.contact.id, Some(10))?;
        records.queue_message(bob.contact.clone(), notice.clone(), &CompressedContent::from_text(&notice))
    });
    bob.update_at([-5; 2], |records| records.queue_message(alice.contact.clone(), "text".into(), &content).map(drop));
    let alice = restore_after_minutes(&alice.write_backup(), 7, 0);
    run_call(alice.client.set_lifetime_seconds(bob.contact.id, None));
    assert!(run_call(alice.client.cancel_message(0)));
    alice.update(|records| {
        (records.unix_millis, records.boot_time) = (online_unix_millis, boot_time(100));
        // A lifetime of the backup reaches only a text from after this round.
        records.record_sending_round(92)?;
        records.date_settings(100)
    });
    alice.receive_cell(&bob, &bob.submit_cell(95, DELIVERED).unwrap(), None);
    assert_eq!(alice.list_lifetimes(&bob).pop(), Some(Some(10)), "L850");
}

/// The contact's cell states the first lifetime, although that has ended before the text.
#[test]
fn restored_setter_keeps_a_text_from_between_two_lifetimes() {
    let (alice, bob) = create_online_pair();
    let (backup, content) = (alice.write_backup(), CompressedContent::from_text("text"));
    let notices = [(Some(60), 20, 80), (None, 15, 85), (Some(60), 5, 95)].map(|(seconds, age_minutes, round)| {
        alice.change_setting_offline(bob.contact.id, seconds, [age_minutes, 0]);
        alice.send_message(&bob, "notice", round)
    });
    bob.update_at([-10; 2], |records| records.queue_message(alice.contact.clone(), "text".into(), &content).map(drop));
    let alice = restore_after_minutes(&backup, 7, 0);
    alice.receive_cell(&bob, &bob.submit_cell(90, DELIVERED).unwrap(), None);
    bob.receive_cell(&alice, &notices[0], Some(85));
    let first_cell = bob.send_message(&alice, "answer", 96);
    notices[1..].iter().for_each(|notice| bob.receive_cell(&alice, notice, (notice.0 == 85).then_some(95)));
    alice.receive_cell(&bob, &first_cell, None);
    assert_eq!([alice.list_lifetimes(&bob)[1], bob.list_lifetimes(&alice)[1]], [None; 2]);
}

/// The original can have ended or cancelled the lifetime before the text, which is from minute -5.
#[test]
fn lifetime_of_a_backup_reaches_no_text_from_before_the_restore() {
    for (is_changed_again, sending_round, expected) in
        [(false, None, None), (false, Some(100), None), (false, Some(92), Some(60)), (true, Some(100), Some(30))]
    {
        let (alice, bob) = create_online_pair();
        alice.change_setting_offline(bob.contact.id, Some(60), [20, 0]);
        let (alice, content) =
            (restore_after_minutes(&alice.write_backup(), 7, 0), CompressedContent::from_text("text"));
        if is_changed_again {
            alice.change_setting_offline(bob.contact.id, Some(30), [10, 0]);
        }
        sending_round.into_iter().for_each(|round| alice.update(|records| records.record_sending_round(round)));
        bob.update_at([-5; 2], |records| {
            records.queue_message(alice.contact.clone(), "text".into(), &content).map(drop)
        });
        alice.receive_cell(&bob, &bob.submit_cell(101, DELIVERED).unwrap(), None);
        assert_eq!(alice.list_lifetimes(&bob).pop(), Some(expected), "L859: sending_round is {sending_round:?}");
    }
}

#[test]
fn lifetime_of_a_restored_owner_reaches_no_group_text_from_before_the_restore() {
    let (parties, group) = create_group_members();
    parties[0].record_round_times();
    parties[0].change_setting_offline(group.id, Some(60), [20, 0]);
    parties[0].update(|records| records.record_restore(Default::default()));
    send_group_text(&parties, (&group, 1), 100, None);
    parties[0].update(|records| records.apply_pending_timers(&UnreadSender(None)));
    assert_eq!(parties[0].list_group_lifetimes(&group), [None], "L859");
}
