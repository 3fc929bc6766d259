use qpost_protocol::poll::FetchHeader;

use super::model::*;
use crate::polling::{PublicInputs, ReadingProfile, SWEEP_PERIOD_PASSES, Schedule};

fn is_long(header: &FetchHeader) -> bool {
    header.window.count_covered_rows() > create_inputs(0, 0).max_short_rows
}

#[test]
fn headers_are_the_same_when_idle_reading_flooded_and_overflowed() {
    let [idle, others @ ..] = [(0, 0), (30, 0), (30, 400), (5000, 5000)].map(|(mail_count, junk_count)| {
        let mut model = Model::start_online(1, ROWS_PER_ROUND, 1);
        (model.loss_probability, model.alteration_probability) = (0.2, 0.2);
        // The last case exceeds the limit of gaps, so its snapshot stops advancing.
        let run_session = |_| {
            model.publish_rounds(100, mail_count, junk_count);
            model.run_rounds(20)
        };
        Vec::from_iter((0..18).flat_map(run_session))
    });
    assert!(others.iter().all(|headers| *headers == idle));
}

#[test]
fn online_client_has_long_windows_only_in_sweeps_also_after_an_outage_of_the_network() {
    let mut model = Model::start_online(1, ROWS_PER_ROUND, 2);
    model.inputs.round += 1000;
    model.publish_rounds(2, 0, 0);
    model.loss_probability = 0.02;
    let headers = model.run_rounds(10 * 2 * SWEEP_PERIOD_PASSES);
    assert_eq!(headers.iter().filter(|header| is_long(header)).count(), 10 * 2);
}

#[test]
fn cell_that_was_named_just_before_an_absence_is_read_in_the_first_pass_after_it() {
    for seed in 0..8 {
        let mut model = Model::start_online(1, ROWS_PER_ROUND, seed);
        model.run_round(1);
        model.publish_rounds(DAY_ROUNDS, 0, 0);
        assert!(model.drain_backlog(0) <= 2);
    }
}

/// Returns the headers of 12 rounds with the long profile. `get_answered_round` names the reply that follows each fetch.
fn list_headers(get_answered_round: impl Fn(u64, &FetchHeader) -> Option<u64>) -> Vec<FetchHeader> {
    let get_inputs = |round| PublicInputs { profile: ReadingProfile::Long, ..create_inputs(round, 0) };
    let mut schedule = Schedule::default();
    schedule.record_rows(&get_inputs(0), 0..100_000);
    Vec::from_iter((1..13).map(|round| {
        let header = schedule.choose_header(&get_inputs(round));
        get_answered_round(round, &header).inspect(|&round| schedule.record_answer(&get_inputs(round)));
        header
    }))
}

#[test]
fn half_repeats_after_a_lost_reply_but_not_while_all_replies_are_late() {
    let list_repeats = |headers: Vec<FetchHeader>| {
        Vec::from_iter((1..12).filter(|&index| headers[index].is_upper_half == headers[index - 1].is_upper_half))
    };
    assert_eq!(list_repeats(list_headers(|round, _| (round != 5).then_some(round))), [5]);
    assert_eq!(list_repeats(list_headers(|round, _| Some(round - 1))), [1]);
}

#[test]
fn short_pass_follows_each_further_unanswered_long_fetch() {
    let headers = list_headers(|round, header| (!is_long(header)).then_some(round));
    assert_eq!(Vec::from_iter((0..12).filter(|&index| is_long(&headers[index]))), [0, 1, 2, 5, 8, 11]);
    assert_ne!(headers[3].is_upper_half, headers[4].is_upper_half);
}

#[test]
fn absence_with_more_rows_than_one_window_holds_is_read_in_parts() {
    let mut model = Model::start_online(1, 4 * ROWS_PER_ROUND, 3);
    model.publish_rounds(RETENTION_ROUNDS - 200, 30, 0);
    assert!(model.drain_backlog(0) <= 128 && model.unread.is_empty());
}

#[test]
fn pass_without_a_sample_follows_each_further_unanswered_sample() {
    let mut schedule = Schedule::default();
    schedule.record_rows(&create_inputs(1, 0), 0..1_000_000);
    let headers = Vec::from_iter((2..52).map(|round| {
        let header = schedule.choose_header(&create_inputs(round, 0));
        if round < 40 || !header.window.has_sample {
            schedule.record_answer(&create_inputs(round, 0));
        }
        header
    }));
    assert_eq!(Vec::from_iter((0..12).filter(|&index| headers[38 + index].window.has_sample)), [0, 1, 2, 5, 8, 11]);
}
