//! Seeded runs of one recipient's timers, whose device's clock is set and corrected.

use qpost_runtime::BootTime;

use crate::store::tests::erasure::create_timed_pair;
use crate::store::tests::*;

const MINUTE_MILLIS: u64 = 60_000;
const LIFETIME_MINUTES: u64 = 60;
const MESSAGE_COUNT: u64 = 4;

/// Checks that no message disappears before its lifetime, and that each does at most a minute after it for each step of the clock.
/// If the run `is_one_boot`, the clock also steps forward, and no step may delay a message.
fn check_timers(seed: u64, is_one_boot: bool) {
    let (rng, (alice, bob)) = (&mut Rng::seed_from_u64(seed), create_timed_pair());
    (0..MESSAGE_COUNT)
        .for_each(|index| bob.receive_cell(&alice, &alice.send_message(&bob, &index.to_string(), 10 + index), None));
    // A client observes its clock only while it is online or a timer runs, so the first timer covers the starts of the others.
    let shown_minutes =
        Vec::from_iter((0..MESSAGE_COUNT).map(|index| index.min(1) * rng.random_range(1..LIFETIME_MINUTES)));
    let (start_millis, online_rate) = (Clock::from_system().get_unix_millis(), [0.0, 0.1, 1.0][seed as usize % 3]);
    let (mut lag_minutes, mut step_count) = (0i64, 0);
    for minute in 0..160 {
        if minute > 0 && rng.random_bool(0.04) {
            lag_minutes = if lag_minutes == 0 { [20, 50, 1440, 86_400][rng.random_range(0..4)] } else { 0 };
            lag_minutes *= if is_one_boot && rng.random() { -1 } else { 1 };
            step_count += u64::from(!is_one_boot);
        }
        // A client corrects an error of up to an hour.
        let is_online = rng.random_bool(online_rate) && lag_minutes.abs() <= 60;
        bob.update(|records| {
            let true_millis = start_millis + minute * MINUTE_MILLIS;
            records.local_unix_millis = true_millis.saturating_sub_signed(lag_minutes * MINUTE_MILLIS as i64);
            records.boot_time = is_one_boot.then_some(BootTime { boot_id: 1, uptime_millis: minute * MINUTE_MILLIS });
            records.unix_millis = if is_online { true_millis } else { records.local_unix_millis };
            if records.has_due_timer()? {
                records.erase_expired_messages()?;
            }
            if is_online {
                records.synchronize_timer_clock(true_millis)?;
            }
            let mut shown = (1..).zip(&shown_minutes).filter(|&(_, &shown_minute)| shown_minute == minute);
            shown.try_for_each(|(index, _)| records.start_shown_timer(index, false))
        });
        let texts = bob.list_texts();
        for (index, shown_minute) in shown_minutes.iter().enumerate() {
            let (is_stored, end_minute) = (texts.contains(&index.to_string()), shown_minute + LIFETIME_MINUTES);
            assert!(
                is_stored || minute >= end_minute,
                "message {index} of seed {seed} is erased early, in minute {minute}"
            );
            assert!(
                !is_stored || minute <= end_minute + step_count,
                "message {index} of seed {seed} remains in minute {minute}"
            );
        }
    }
}

#[test]
fn clock_steps_neither_shorten_nor_prolong_a_timer() {
    super::get_seed_range("0..60").for_each(|seed| check_timers(seed, false));
}

#[test]
fn clock_steps_within_one_boot_change_no_timer() {
    super::get_seed_range("0..30").for_each(|seed| check_timers(seed, true));
}
