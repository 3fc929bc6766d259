//! When the timers of disappearing messages start and end, and which messages get one.

use qpost_protocol::parameters::Parameters;

use super::erasure::create_timed_pair;
use super::file_transfers::{create_random_bytes, transfer_cells};
use super::ratchets::{create_answered_pair, restore_after_minutes};
use super::resends::run_timeouts;
use super::*;
use crate::{NewMessage, Recipients, ShownMessages};

const DAY_MINUTES: i64 = 1440;

impl Party {
    /// Runs `function` while the device's clock and the corrected one are ahead by `minute_counts`, as after a reboot.
    pub(super) fn update_at(&self, minute_counts: [i64; 2], function: impl FnOnce(&mut Transaction) -> Result<()>) {
        self.update(|records| {
            records.boot_time = None;
            records.local_unix_millis = records.local_unix_millis.saturating_add_signed(60_000 * minute_counts[0]);
            records.unix_millis = records.unix_millis.saturating_add_signed(60_000 * minute_counts[1]);
            function(records)
        });
    }

    /// Like [`Self::update_at`], for a round in which the servers confirm the corrected clock.
    fn synchronize_at(&self, minute_counts: [i64; 2]) {
        self.update_at(minute_counts, |records| records.synchronize_timer_clock(records.unix_millis));
    }

    /// Erases the due messages as the daemon does, and returns the number of received ones.
    fn count_inbox_at(&self, minute_counts: [i64; 2]) -> usize {
        self.update_at(
            minute_counts,
            |records| if records.has_due_timer()? { records.erase_expired_messages() } else { Ok(()) },
        );
        self.list_texts().len()
    }

    /// Makes round 100 + n start n minutes from now.
    pub(super) fn record_round_times(&self) {
        let start_unix_millis = Clock::from_system().get_unix_millis() - 100 * 60_000;
        let parameters = Parameters::derive_defaults(10, 10, std::time::Duration::from_secs(60), start_unix_millis);
        self.update(|records| records.record_round_times(&parameters));
    }

    pub(super) fn list_lifetimes(&self, peer: &Party) -> Vec<Option<u32>> {
        let messages = run_call(self.client.list_messages(peer.contact.id, u64::MAX, 50));
        messages.iter().map(|message| message.timer?.lifetime_seconds).collect()
    }
}

/// Returns a client whose message 1 has a lifetime of an hour, and has not been shown.
fn create_recipient() -> Party {
    let (alice, bob) = create_timed_pair();
    bob.receive_cell(&alice, &alice.send_message(&bob, "secret", 10), None);
    bob
}

#[test]
fn correction_of_the_clock_between_two_runs_shortens_no_timer() {
    // A timer that no later round has confirmed can have started after the correction, so it gains the 3 minutes until then.
    for (error_minutes, is_confirmed, end_minute) in
        [(-58, true, 60), (-58, false, 63), (58, true, 60), (58, false, 60)]
    {
        let bob = create_recipient();
        bob.synchronize_at([error_minutes - 1, -1]);
        bob.update_at([error_minutes, 0], |records| records.start_shown_timer(1, false));
        if is_confirmed {
            bob.synchronize_at([error_minutes + 2, 2]);
        }
        // The stored offset is wrong until the first round.
        assert_eq!(bob.count_inbox_at([3, 3 - error_minutes]), 1, "L451");
        assert_eq!(bob.count_inbox_at([4, 4]), 1, "L451");
        bob.synchronize_at([4, 4]);
        assert_eq!([end_minute - 1, end_minute + 1].map(|minutes| bob.count_inbox_at([minutes; 2])), [1, 0], "L451");
    }
}

#[test]
fn run_with_a_wrong_date_shortens_no_timer() {
    let bob = create_recipient();
    bob.update_at([0; 2], |records| records.start_shown_timer(1, false));
    let counts =
        [5 - 60 * DAY_MINUTES, 6 - 60 * DAY_MINUTES, 10, 59, 61].map(|minutes| bob.count_inbox_at([minutes; 2]));
    assert_eq!(counts, [1, 1, 1, 1, 0], "L451");
}

#[test]
fn timer_that_starts_under_a_wrong_date_lasts_its_lifetime() {
    for error_minutes in [-60 * DAY_MINUTES, 60 * DAY_MINUTES] {
        let bob = create_recipient();
        bob.synchronize_at([0; 2]);
        bob.update_at([DAY_MINUTES + error_minutes; 2], |records| records.start_shown_timer(1, false));
        assert_eq!(bob.count_inbox_at([DAY_MINUTES; 2]), 1, "L451");
        bob.synchronize_at([DAY_MINUTES; 2]);
        assert_eq!([59, 61].map(|minutes| bob.count_inbox_at([DAY_MINUTES + minutes; 2])), [1, 0], "L451");
    }
}

#[test]
fn second_step_back_shortens_no_timer_that_started_after_the_first() {
    let bob = create_recipient();
    bob.synchronize_at([0; 2]);
    bob.update_at([-60 * DAY_MINUTES; 2], |records| records.start_shown_timer(1, false));
    let counts = [-60 * DAY_MINUTES - 10, DAY_MINUTES, DAY_MINUTES + 59, DAY_MINUTES + 61];
    assert_eq!(counts.map(|minutes| bob.count_inbox_at([minutes; 2])), [1, 1, 1, 0]);
}

/// After a reboot, its readings equal those of a correction after 3 minutes, which must not end the timer.
#[test]
#[should_panic(expected = "S544")]
fn stopped_client_with_a_slow_clock_erases_a_due_message() {
    let bob = create_recipient();
    bob.synchronize_at([-58, 0]);
    bob.update_at([-58, 0], |records| records.start_shown_timer(1, false));
    assert_eq!(bob.count_inbox_at([3, 61]), 0, "S544: the message outlasts its expiry");
}

/// Returns the number of messages at the last of `readings`, each the minutes of the device's clock and of its uptime. The timer
/// starts in minute 0, while that clock is 58 minutes slow.
fn count_inbox_within_one_boot(readings: &[(i64, u64)]) -> usize {
    let bob = create_recipient();
    let update_at = |(local_minutes, uptime_minutes): (i64, u64), function: fn(&mut Transaction) -> Result<()>| {
        bob.update_at([local_minutes, local_minutes + 58], |records| {
            records.boot_time = Some(qpost_runtime::BootTime { boot_id: 1, uptime_millis: 60_000 * uptime_minutes });
            function(records)
        })
    };
    update_at((-58, 0), |records| records.synchronize_timer_clock(records.unix_millis));
    update_at((-58, 0), |records| records.start_shown_timer(1, false));
    for &reading in readings {
        update_at(reading, |records| if records.has_due_timer()? { records.erase_expired_messages() } else { Ok(()) });
    }
    bob.list_texts().len()
}

#[test]
fn timer_counts_the_uptime_under_a_slow_clock_a_correction_and_a_step_back() {
    for error_minutes in [-58, 0, -DAY_MINUTES] {
        for first_minute in [3, 55] {
            let counts = [59, 61].map(|last_minute| {
                let readings = [first_minute, last_minute].map(|minute| (minute + error_minutes, minute as u64));
                count_inbox_within_one_boot(&readings)
            });
            assert_eq!(counts, [1, 0], "S544: error_minutes is {error_minutes} from minute {first_minute} on");
        }
    }
}

impl Party {
    /// Erases the due messages and runs `function` in `uptime_minutes` of `boot_id`, while both clocks show `clock_minutes`. Returns the
    /// number of received messages.
    fn run_in_boot(
        &self,
        (boot_id, uptime_minutes): (u128, u64),
        clock_minutes: i64,
        function: fn(&mut Transaction) -> Result<()>,
    ) -> usize {
        self.update_at([clock_minutes; 2], |records| {
            records.boot_time = Some(qpost_runtime::BootTime { boot_id, uptime_millis: 60_000 * uptime_minutes });
            if records.has_due_timer()? {
                records.erase_expired_messages()?;
            }
            function(records)
        });
        self.list_texts().len()
    }
}

fn synchronize_clock(records: &mut Transaction) -> Result<()> {
    records.synchronize_timer_clock(records.unix_millis)
}

/// Returns a client whose timer of an hour has started in minute 0 of boot 1, and which was online in minute 2.
fn create_recipient_with_running_timer() -> Party {
    let bob = create_recipient();
    bob.run_in_boot((1, 0), 0, |records| records.start_shown_timer(1, false));
    bob.run_in_boot((1, 2), 2, synchronize_clock);
    bob
}

#[test]
fn forward_step_within_one_boot_shortens_no_timer() {
    for (step_minutes, is_corrected) in [(30, false), (540, false), (540, true), (60 * DAY_MINUTES, true)] {
        let (bob, last_error) = (create_recipient_with_running_timer(), if is_corrected { 0 } else { step_minutes });
        let counts = [(3, step_minutes), (59, last_error), (61, last_error)]
            .map(|(minute, error_minutes)| bob.run_in_boot((1, minute), minute as i64 + error_minutes, |_| Ok(())));
        assert_eq!(counts, [1, 1, 0], "L1070: step_minutes is {step_minutes}, is_corrected is {is_corrected}");
    }
}

#[test]
fn timer_counts_the_time_between_two_boots_but_not_an_earlier_step() {
    let bob = create_recipient_with_running_timer();
    assert_eq!(bob.run_in_boot((1, 3), 543, |_| Ok(())), 1, "L1070");
    assert_eq!([(1, 599), (3, 601)].map(|(uptime, minute)| bob.run_in_boot((2, uptime), minute, |_| Ok(()))), [1, 0]);
}

#[test]
fn pause_of_a_virtual_machine_counts_once_the_servers_confirm_it() {
    let bob = create_recipient_with_running_timer();
    assert_eq!(bob.run_in_boot((1, 3), 543, synchronize_clock), 1, "L1070");
    assert_eq!(bob.run_in_boot((1, 3), 543, |_| Ok(())), 0);
}

/// The client is online in minute 1, and the virtual machine pauses for 9 hours after minute 3.
#[test]
fn pause_of_a_virtual_machine_counts_only_for_a_timer_that_started_before_it() {
    for (start_minutes, expected_counts) in [((2, 2), [0, 0, 0]), ((4, 544), [1, 1, 0])] {
        let bob = create_recipient();
        bob.run_in_boot((1, 1), 1, synchronize_clock);
        bob.run_in_boot((1, start_minutes.0), start_minutes.1, |records| records.start_shown_timer(1, false));
        bob.run_in_boot((1, 5), 545, synchronize_clock);
        let counts = [6, 63, 65].map(|minute| bob.run_in_boot((1, minute), minute as i64 + 540, |_| Ok(())));
        assert_eq!(counts, expected_counts, "S1100: start_minutes is {start_minutes:?}");
    }
}

#[test]
fn timer_that_starts_before_an_offline_correction_and_a_reboot_lasts_its_lifetime() {
    let bob = create_recipient();
    bob.run_in_boot((1, 0), -DAY_MINUTES, |records| records.start_shown_timer(1, false));
    bob.run_in_boot((1, 10), 15, |_| Ok(()));
    bob.run_in_boot((2, 0), 10, synchronize_clock);
    assert_eq!([59, 61].map(|minute| bob.run_in_boot((2, minute - 10), minute as i64, |_| Ok(()))), [1, 0], "L1070");
}

#[test]
fn correction_of_a_fast_clock_within_one_boot_changes_no_timer() {
    for is_shown_before_step in [false, true] {
        let bob = create_recipient();
        let update_at = |minute: i64, error_minutes: i64, function: fn(&mut Transaction) -> Result<()>| {
            bob.update_at([minute + error_minutes; 2], |records| {
                records.boot_time = Some(qpost_runtime::BootTime { boot_id: 1, uptime_millis: 60_000 * minute as u64 });
                records.erase_expired_messages().and_then(|()| function(records))
            });
            bob.list_texts().len()
        };
        update_at(0, 0, |records| records.synchronize_timer_clock(records.unix_millis));
        update_at(1, if is_shown_before_step { 0 } else { 25 }, |records| records.start_shown_timer(1, false));
        update_at(2, 25, |_| Ok(()));
        update_at(30, 0, |records| records.synchronize_timer_clock(records.unix_millis));
        assert_eq!([60, 62].map(|minute| update_at(minute, 0, |_| Ok(()))), [1, 0], "S627");
    }
}

#[test]
fn correction_of_several_forward_steps_changes_no_timer_that_started_between_them() {
    for (first_error, second_error) in [(10, 20), (25, 50), (40, 45), (5, 50)] {
        let bob = create_recipient();
        let update_at = |minute: i64, error_minutes: i64, function: fn(&mut Transaction) -> Result<()>| {
            bob.update_at([minute + error_minutes; 2], |records| {
                records.boot_time = Some(qpost_runtime::BootTime { boot_id: 1, uptime_millis: 60_000 * minute as u64 });
                records.erase_expired_messages().and_then(|()| function(records))
            });
            bob.list_texts().len()
        };
        update_at(0, 0, |records| records.synchronize_timer_clock(records.unix_millis));
        update_at(1, first_error, |records| records.start_shown_timer(1, false));
        update_at(2, second_error, |_| Ok(()));
        update_at(12, 0, |records| records.synchronize_timer_clock(records.unix_millis));
        let counts = [60, 62].map(|minute| update_at(minute, 0, |_| Ok(())));
        assert_eq!(counts, [1, 0], "S723: the errors are {first_error} and {second_error} minutes");
    }
}

#[test]
fn step_back_prolongs_no_timer_beside_a_longer_one() {
    let (bob, carol) = (create_recipient(), Party::create(2));
    carol.accept_contact(&bob);
    run_call(carol.client.set_lifetime_seconds(bob.contact.id, Some(2_419_200)));
    transfer_cells(&carol, &bob, 11..12);
    bob.update_at([0; 2], |records| records.start_shown_timer(2, false));
    bob.update_at([2 * DAY_MINUTES; 2], |records| records.start_shown_timer(1, false));
    assert_eq!(bob.count_inbox_at([2 * DAY_MINUTES + 40; 2]), 2);
    assert_eq!([0, 19, 21].map(|minutes| bob.count_inbox_at([DAY_MINUTES + minutes; 2])), [2, 2, 1], "L451");
}

#[test]
fn contact_can_change_a_lifetime_that_was_set_under_a_wrong_date() {
    let (alice, bob) = create_timed_pair();
    alice.update_at([30 * DAY_MINUTES; 2], |records| records.change_timer_setting(bob.contact.id, Some(86_400)));
    bob.receive_cell(&alice, &alice.send_message(&bob, "notice", 10), None);
    run_call(bob.client.set_lifetime_seconds(alice.contact.id, Some(10)));
    exchange_cells(&alice, &bob, 11..20);
    assert_eq!(run_call(alice.client.get_lifetime_seconds(bob.contact.id)), Some(10), "L451");
}

#[test]
fn complete_file_disappears_only_after_its_content_was_shown() {
    let (alice, bob) = create_timed_pair();
    alice.queue_file(&bob, "photo.jpg", &create_random_bytes(0, 5000));
    transfer_cells(&alice, &bob, 10..15);
    assert!(bob.get_last_file().is_complete);
    run_call(bob.client.take_unread_messages(String::new()));
    run_call(bob.client.peek_file_content(MessageReference::Inbox(1)));
    assert_eq!(bob.expire_messages(1000), (1, 0), "L450");
    run_call(bob.client.record_shown_messages(ShownMessages { file_indices: vec![1], ..ShownMessages::default() }));
    assert_eq!(bob.expire_messages(61), (0, 0));
}

#[test]
fn caption_of_a_stalled_file_disappears_unless_the_file_resumes() {
    for (cell_count, expected_count) in [(0, 0), (1, 1), (9, 1)] {
        let (alice, bob) = create_timed_pair();
        alice.queue_file(&bob, "photo.jpg", &create_random_bytes(0, 20_000));
        transfer_cells(&alice, &bob, 10..13);
        let watermark =
            Watermark { round: 99, retention_rounds: 9, lowest_pending_row: None, lowest_scheduled_row: None };
        bob.update(|records| records.read_messages(&bob.secret, watermark, |_| Ok(false)));
        assert!(bob.get_last_file().is_stalled);
        transfer_cells(&alice, &bob, 100..100 + cell_count);
        assert_eq!(bob.expire_messages(61).0, expected_count, "S457, cell_count is {cell_count}");
    }
}

#[test]
fn contact_learns_of_a_lifetime_whose_notice_is_deleted_before_it_has_left() {
    let (alice, bob) = create_answered_pair();
    alice.queue_message(&bob, "deleted");
    run_call(alice.client.set_lifetime_seconds(bob.contact.id, Some(60)));
    alice.queue_message(&bob, "deleted too");
    alice.delete_conversation(&bob);
    assert_eq!(run_call(alice.client.get_status()).undelivered_message_count, 1, "S457");
    transfer_cells(&alice, &bob, 1..2);
    assert_eq!(bob.list_texts(), [crate::erasure::format_notice(Some(60))]);
    assert_eq!(run_call(bob.client.get_lifetime_seconds(alice.contact.id)), Some(60));
}

#[test]
fn text_that_is_written_after_a_change_disappears_although_its_writer_had_not_fetched_that() {
    let (alice, bob) = create_answered_pair();
    exchange_cells(&alice, &bob, 1..2);
    run_call(alice.client.set_lifetime_seconds(bob.contact.id, Some(60)));
    let notice = alice.submit_cell(2, DELIVERED).unwrap();
    let content = CompressedContent::from_text("reply");
    bob.update_at([1; 2], |records| records.queue_message(alice.contact.clone(), "reply".into(), &content).map(drop));
    transfer_cells(&bob, &alice, 3..4);
    bob.receive_cell(&alice, &notice, None);
    assert_eq!([alice.list_lifetimes(&bob), bob.list_lifetimes(&alice)], [[None, Some(60), Some(60)]; 2], "S501");
    assert_eq!(bob.expire_messages(2), (1, 1));
}

/// Returns the lifetimes of a text at its recipient and its writer. The recipient changes the setting in minutes 0 and 2, and the
/// writer, who has fetched neither change, writes in `written_minute`.
fn find_lifetimes_of_offline_text(lifetimes: [Option<u32>; 2], written_minute: i64) -> [Option<u32>; 2] {
    let (alice, bob) = create_answered_pair();
    exchange_cells(&alice, &bob, 1..2);
    let notices = [0, 1].map(|index| {
        alice
            .update_at([2 * index as i64; 2], |records| records.change_timer_setting(bob.contact.id, lifetimes[index]));
        alice.send_message(&bob, "notice", 2 + index as Round)
    });
    let content = CompressedContent::from_text("reply");
    bob.update_at([written_minute; 2], |records| {
        records.queue_message(alice.contact.clone(), "reply".into(), &content).map(drop)
    });
    transfer_cells(&bob, &alice, 4..5);
    bob.receive_cell(&alice, &notices[0], Some(3));
    bob.receive_cell(&alice, &notices[1], None);
    [alice.list_lifetimes(&bob)[3], bob.list_lifetimes(&alice)[1]]
}

#[test]
fn text_that_is_written_between_two_unfetched_changes_has_the_first_lifetime() {
    for second_lifetime in [Some(60), None] {
        assert_eq!(find_lifetimes_of_offline_text([Some(120), second_lifetime], 1), [Some(120); 2]);
    }
}

#[test]
fn text_that_is_written_after_two_unfetched_changes_has_the_second_lifetime() {
    for second_lifetime in [None, Some(3600)] {
        assert_eq!(find_lifetimes_of_offline_text([Some(120), second_lifetime], 3), [second_lifetime; 2]);
    }
}

/// Returns the lifetime of a text of minute 0 at its recipient, which was last online in `online_minute`, and has then set a
/// lifetime while its clock showed minute -50.
fn find_lifetime_after_backdated_change(online_minute: i64) -> Option<u32> {
    let (alice, bob) = create_answered_pair();
    exchange_cells(&alice, &bob, 1..2);
    let content = CompressedContent::from_text("earlier");
    bob.update(|records| records.queue_message(alice.contact.clone(), "earlier".into(), &content));
    let cell = bob.submit_cell(2, DELIVERED).unwrap();
    alice.synchronize_at([online_minute; 2]);
    alice.update_at([-50; 2], |records| records.change_timer_setting(bob.contact.id, Some(60)));
    alice.receive_cell(&bob, &cell, None);
    alice.list_lifetimes(&bob)[1]
}

#[test]
fn change_under_a_slow_clock_reaches_no_text_from_before_its_client_was_last_online() {
    assert_eq!(find_lifetime_after_backdated_change(1), None);
}

#[test]
fn change_under_a_slow_clock_gives_no_earlier_text_a_timer() {
    assert_eq!(find_lifetime_after_backdated_change(-1), None, "L542: a text from before the change has a timer");
}

/// Returns two clients without a lifetime, for which round 100 + n starts n minutes from now.
pub(super) fn create_online_pair() -> (Party, Party) {
    let (alice, bob) = create_answered_pair();
    exchange_cells(&alice, &bob, 1..2);
    [&alice, &bob].into_iter().for_each(Party::record_round_times);
    (alice, bob)
}

/// Returns the lifetimes of a text at its recipient and its writer, who has fetched none of the recipient's `changes`. Each of
/// those and the `text` have the minute that their device's clock states, and the minute in which they leave.
fn find_lifetimes_under_wrong_clocks(changes: &[(Option<u32>, [i64; 2])], text: [i64; 2]) -> [Option<u32>; 2] {
    let (alice, bob) = create_online_pair();
    let send_message = |from: &Party, to: &Party, lifetime: Option<Option<u32>>, [stated_minute, minute]: [i64; 2]| {
        from.update_at([stated_minute; 2], |records| {
            lifetime.map_or(Ok(()), |seconds| records.change_timer_setting(to.contact.id, seconds))?;
            records.queue_message(to.contact.clone(), "text".into(), &CompressedContent::from_text("text")).map(drop)
        });
        from.submit_cell((100 + minute) as Round, DELIVERED).unwrap()
    };
    let notices = changes.iter().map(|&(lifetime, minutes)| send_message(&alice, &bob, Some(lifetime), minutes));
    let (notices, cell) = (Vec::from_iter(notices), send_message(&bob, &alice, None, text));
    alice.receive_cell(&bob, &cell, None);
    for (index, notice) in notices.iter().enumerate() {
        bob.receive_cell(&alice, notice, notices.get(index + 1).map(|next| next.0));
    }
    [alice.list_lifetimes(&bob)[1 + changes.len()], bob.list_lifetimes(&alice)[1]]
}

#[test]
fn wrong_clock_at_either_end_gives_no_earlier_text_a_timer() {
    for (change, text) in [([-50, 10], [5, 5]), ([-50, 10], [5, 20]), ([10, 10], [55, 5]), ([-50, 10], [55, 5])] {
        let lifetimes = find_lifetimes_under_wrong_clocks(&[(Some(60), change)], text);
        assert_eq!(lifetimes, [None; 2], "L542: change is {change:?}, text is {text:?}");
    }
}

#[test]
fn text_after_the_round_of_a_change_has_its_lifetime_despite_a_wrong_clock() {
    for (change, text) in [([-50, 10], [12, 20]), ([9, 10], [10, 10]), ([10, 10], [55, 12])] {
        let lifetimes = find_lifetimes_under_wrong_clocks(&[(Some(60), change)], text);
        assert_eq!(lifetimes, [Some(60); 2], "change is {change:?}, text is {text:?}");
    }
}

#[test]
fn change_under_a_fast_clock_gives_no_earlier_text_of_its_setter_a_timer() {
    let (alice, bob) = create_online_pair();
    let text = create_random_text(0, 12_000);
    alice.update_at([50; 2], |records| {
        records.queue_message(bob.contact.clone(), text.clone(), &CompressedContent::from_text(&text)).map(drop)
    });
    alice.update_at([51; 2], |records| records.change_timer_setting(bob.contact.id, Some(60)));
    exchange_cells(&alice, &bob, 100..120);
    assert_eq!([alice.list_lifetimes(&bob), bob.list_lifetimes(&alice)], [[None; 2]; 2]);
}

#[test]
fn text_between_an_offline_change_and_its_round_has_the_longer_lifetime() {
    for (second_lifetime, expected) in [(None, None), (Some(3600), Some(3600)), (Some(60), Some(120))] {
        let changes = [(Some(120), [0, 0]), (second_lifetime, [5, 20])];
        assert_eq!(find_lifetimes_under_wrong_clocks(&changes, [10, 10]), [expected; 2]);
    }
    let changes = [(Some(120), [0, 0]), (None, [50, 5])];
    assert_eq!(find_lifetimes_under_wrong_clocks(&changes, [10, 10]), [None; 2]);
}

#[test]
fn message_that_has_disappeared_is_resent_after_a_restore_and_its_state_is_known() {
    let (alice, bob) = create_timed_pair();
    exchange_cells(&alice, &bob, 10..30);
    alice.send_message(&bob, "expired unread", 30);
    assert_eq!(alice.expire_messages(61), (0, 0));
    assert_eq!(run_call(alice.client.get_message_state(1)), MessageState::Delivered, "W466");
    let alice = restore_after_minutes(&alice.write_backup(), 7, 62);
    run_timeouts(&alice, 31..50).iter().for_each(|cell| bob.receive_cell(&alice, cell, None));
    exchange_cells(&alice, &bob, 50..90);
    assert_eq!(bob.list_texts(), ["expired unread"], "L462");
    assert_eq!(run_call(alice.client.get_message_state(1)), MessageState::Read, "W466");
}

#[test]
fn delivered_message_that_is_erased_after_a_restore_is_resent() {
    for (is_deleted, has_file) in [(false, false), (true, false), (false, true), (true, true)] {
        let (alice, bob) = create_timed_pair();
        exchange_cells(&alice, &bob, 10..30);
        match has_file {
            true => _ = alice.queue_file(&bob, "photo.jpg", &create_random_bytes(0, 9000)),
            false => alice.queue_message(&bob, "caption"),
        }
        (30..40).for_each(|round| _ = alice.submit_cell(round, DELIVERED));
        let alice = restore_after_minutes(&alice.write_backup(), 7, 1);
        if is_deleted {
            alice.delete_conversation(&bob);
        }
        assert_eq!(alice.expire_messages(70), (0, 0));
        run_timeouts(&alice, 41..60).iter().for_each(|cell| bob.receive_cell(&alice, cell, None));
        exchange_cells(&alice, &bob, 60..150);
        assert_eq!(bob.list_texts(), ["caption"], "L725: is_deleted is {is_deleted}, has_file is {has_file}");
        assert!(!has_file || bob.get_last_file().is_complete);
    }
}

#[test]
fn copy_that_would_outlast_a_disappearing_text_needs_the_consent_of_the_user() {
    let ((alice, bob), carol) = (create_timed_pair(), Party::create(2));
    alice.accept_contact(&carol);
    alice.receive_cell(&bob, &bob.send_message(&alice, "secret", 10), None);
    for allows_longer_lifetime in [false, true] {
        let message = NewMessage::from_text(Recipients::Ids(vec![bob.contact.id, carol.contact.id]), "secret");
        let results = run_call(async {
            let copies = alice.client.queue_new_message(NewMessage { allows_longer_lifetime, ..message }).await;
            Ok([copies, alice.client.forward_message(0, carol.contact.id, true, allows_longer_lifetime).await])
        });
        let are_refused = results.map(|result| matches!(result, Err(ClientError::LongerLifetime { .. })));
        assert_eq!(are_refused, [!allows_longer_lifetime; 2], "S465");
        assert_eq!(alice.list_states().len(), 3 * usize::from(allows_longer_lifetime));
    }
    run_call(alice.client.forward_message(0, bob.contact.id, true, false));
}

#[test]
fn file_that_has_disappeared_is_resent_after_a_restore() {
    let ((alice, bob), content) = (create_timed_pair(), create_random_bytes(0, 9000));
    exchange_cells(&alice, &bob, 10..30);
    alice.queue_file(&bob, "photo.jpg", &content);
    (30..40).for_each(|round| _ = alice.submit_cell(round, DELIVERED));
    assert_eq!(alice.expire_messages(61), (0, 0));
    let alice = restore_after_minutes(&alice.write_backup(), 7, 62);
    run_timeouts(&alice, 41..60).iter().for_each(|cell| bob.receive_cell(&alice, cell, None));
    exchange_cells(&alice, &bob, 60..150);
    assert!(bob.load_last_file() == content);
}

#[test]
fn timer_clock_of_release_0_5_0_is_migrated() {
    use crate::store::timer_clock::{TimerClock, V1TimerClock};
    use crate::store::timers::V1_TIMER_CLOCK;

    let bob = create_recipient();
    bob.update(|records| {
        let clock = TimerClock::new(records.local_unix_millis, 1000);
        records.insert(V1_TIMER_CLOCK, crate::store::SINGLE_KEY, &V1TimerClock { clock, forward_steps: [None; 8] })?;
        assert!(records.read_timer_clock()?.0.timer_millis < 3_600_000);
        records.start_shown_timer(1, false)?;
        assert!(records.get(V1_TIMER_CLOCK, crate::store::SINGLE_KEY)?.is_none());
        Ok(())
    });
    assert_eq!([59, 61].map(|minutes| bob.count_inbox_at([minutes; 2])), [1, 0]);
}
