use std::time::Duration;

use qpost_protocol::codec::encode;
use qpost_protocol::parameters::Parameters;

use super::*;

const ROUND_ROWS: u64 = 430;
const RETENTION_ROUNDS: u64 = 10_500;
const FIRST_ROUND: Round = 2 * RETENTION_ROUNDS;
const SUCCESS: ReplySummary = ReplySummary {
    has_cells: true,
    is_failure: false,
    has_few_repliers: false,
    availability: RowAvailability { first_row: 0, first_line: 0, needs_outage_batches: false },
    priority_limit: PriorityLimit::Unknown,
};

/// One mailbox of the reference network.
#[derive(Clone)]
struct Mailbox {
    inputs: PublicInputs,
    schedule: Schedule,
}

impl Mailbox {
    /// Returns a mailbox that has no lagging rows.
    fn new(mailbox_index: usize, mailbox_count: usize) -> Self {
        let scheme =
            FetchScheme::from_parameters(&Parameters::derive_defaults(500, 5000, Duration::from_secs(60), 0), 500);
        let inputs =
            PublicInputs { mailbox_index, mailbox_count, ..PublicInputs::new(FIRST_ROUND, ClientId(0), scheme) };
        let row_count = FIRST_ROUND * ROUND_ROWS;
        let mut mailbox =
            Self { inputs, schedule: Schedule::from_unscanned_rows(row_count..row_count, FIRST_ROUND - 1) };
        mailbox.run_rounds(20, |_, _| Some(SUCCESS));
        mailbox
    }

    /// Returns the headers of `round_count` rounds. Each gets its mailbox, and if it has polls, the reply that `get_reply` returns.
    fn run_rounds(
        &mut self,
        round_count: usize,
        get_reply: impl Fn(usize, &FetchHeader) -> Option<ReplySummary>,
    ) -> Vec<FetchHeader> {
        let run_round = |index| {
            let (header, end) = (self.schedule.choose_header(&self.inputs), (self.inputs.round + 1) * ROUND_ROWS);
            let levels = &self.inputs.scheme.levels;
            assert!(header.window.is_valid(levels) && header.window.is_current(levels, end), "{header:?}");
            self.schedule.record_mailbox(
                self.inputs.round,
                MailboxSummary::from_uniform_commits(
                    self.inputs.round,
                    end - RETENTION_ROUNDS * ROUND_ROWS..end,
                    ROUND_ROWS,
                    5000,
                ),
            );
            get_reply(index, &header)
                .filter(|_| !header.is_mailbox_only)
                .inspect(|&reply| self.schedule.record_reply(&self.inputs, reply));
            self.inputs.round += 1;
            header
        };
        (0..round_count).map(run_round).collect()
    }
}

/// Returns the indices of the `headers` with polls for which `predicate` holds.
fn list_indices(headers: &[FetchHeader], predicate: impl Fn(&FetchHeader) -> bool) -> Vec<usize> {
    (0..headers.len()).filter(|&index| !headers[index].is_mailbox_only && predicate(&headers[index])).collect()
}

#[test]
fn online_client_has_no_long_window_and_no_request_although_a_fifth_of_its_fetches_are_lost() {
    let mut mailbox = Mailbox::new(0, 1);
    let headers = mailbox.run_rounds(12_000, |index, _| (index % 5 > 0).then_some(SUCCESS));
    assert_eq!(list_indices(&headers, |header| header.window.is_long() || header.request.size > 0), [0; 0]);
}

#[test]
fn outage_of_the_network_causes_no_long_window() {
    let Mailbox { mut inputs, mut schedule } = Mailbox::new(0, 1);
    for index in 0..20 {
        inputs.round += if index == 0 { 1000 } else { 1 };
        assert!(!schedule.choose_header(&inputs).window.is_long());
        let rows = 0..schedule.version + ROUND_ROWS * if index == 0 { 4 } else { 1 };
        schedule
            .record_mailbox(inputs.round, MailboxSummary::from_uniform_commits(inputs.round, rows, ROUND_ROWS, 5000));
        schedule.record_reply(&inputs, SUCCESS);
    }
}

#[test]
fn polls_are_repeated_after_a_lost_or_suspect_reply_but_not_while_all_replies_are_late() {
    let list_repeats = |headers: Vec<FetchHeader>| {
        assert!(headers.iter().step_by(2).all(|header| !header.is_mailbox_only));
        Vec::from_iter((1..12).step_by(2).filter(|&index| !headers[index].is_mailbox_only))
    };
    for failure in [None, Some(ReplySummary { is_failure: true, ..SUCCESS })] {
        assert_eq!(
            list_repeats(Mailbox::new(0, 1).run_rounds(12, |index, _| if index == 4 {
                failure
            } else {
                Some(SUCCESS)
            })),
            [5]
        );
    }
    let mut mailbox = Mailbox::new(0, 1);
    let run_late_round = |_| {
        let header = mailbox.run_rounds(1, |_, _| None)[0];
        mailbox.schedule.record_reply(&PublicInputs { round: mailbox.inputs.round - 2, ..mailbox.inputs }, SUCCESS);
        header
    };
    assert_eq!(list_repeats((0..12).map(run_late_round).collect()), [1]);
}

#[test]
fn mailbox_whose_scheduled_rounds_all_fail_keeps_reading_after_a_late_reply() {
    let mut mailbox = Mailbox::new(0, 1);
    let late_inputs = mailbox.inputs;
    mailbox.run_rounds(2, |_, _| None);
    mailbox.schedule.record_reply(&late_inputs, SUCCESS);
    let headers = mailbox.run_rounds(12, |index, _| (index % 2 == 1).then_some(SUCCESS));
    assert_eq!(list_indices(&headers, |_| true), [0, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11]);
}

#[test]
fn deferred_polls_are_not_repeated_and_later_full_windows_repeat_their_last_levels() {
    let mut mailbox = Mailbox::new(0, 1);
    let run_deferred_round = |_| {
        let header = mailbox.run_rounds(1, |_, _| Some(ReplySummary::default()))[0];
        mailbox.schedule.record_deferral(mailbox.inputs.round - 1);
        header
    };
    let mut headers = Vec::from_iter((0..14).map(run_deferred_round));
    headers.extend(mailbox.run_rounds(40, |_, _| Some(SUCCESS)));
    let scheduled_indices = Vec::from_iter((0..54).step_by(2));
    assert_eq!(list_indices(&headers, |_| true), scheduled_indices);
    assert_eq!(list_indices(&headers, |header| header.window.depth == Depth::Full), scheduled_indices);
    let find_repeated_pass = |index: usize| (index / 2).checked_sub(headers[index].window.get_repeat_lag().into());
    let repeated_passes = BTreeSet::from_iter((14..54).step_by(2).filter_map(find_repeated_pass));
    assert_eq!(repeated_passes.range(..7).count(), 7, "repeated_passes is {repeated_passes:?}");
}

#[test]
fn repeated_polls_cover_the_rows_of_the_lost_ones_in_either_phase() {
    for client in 0..2 {
        let mut mailbox = Mailbox::new(0, 1);
        mailbox.inputs.mailbox = ClientId(client);
        mailbox.run_rounds(2 + client as usize, |_, _| Some(SUCCESS));
        let (round, headers) = (mailbox.inputs.round, mailbox.run_rounds(2, |_, _| None));
        assert_eq!([0, 1].map(|index| headers[index].window.get_pass(round + index as u64)), [round / PASS_ROUNDS; 2]);
    }
}

#[test]
fn routine_canary_changes_only_the_second_part_and_the_next_fetch() {
    let [plain, canary] = [false, true].map(|has_routine_canary| {
        let mut mailbox = Mailbox::new(0, 1);
        mailbox.inputs.has_routine_canary = has_routine_canary;
        let header = mailbox.run_rounds(1, |_, _| Some(SUCCESS))[0];
        let inputs = PublicInputs { round: mailbox.inputs.round - 1, ..mailbox.inputs };
        (
            header,
            mailbox.schedule.forecast_scans(&inputs, header).has_second_part,
            mailbox.schedule.has_polls(mailbox.inputs.get_id()),
        )
    });
    assert_eq!((plain, canary), ((plain.0, true, false), (plain.0, false, true)));
}

#[test]
fn last_levels_of_every_pass_are_scanned_although_a_quarter_of_the_fetches_are_lost() {
    let (mut mailbox, is_answered) = (Mailbox::new(0, 1), |index| index % 8 > 1);
    let first_pass = mailbox.inputs.round / PASS_ROUNDS;
    let headers = mailbox.run_rounds(200, |index, _| is_answered(index).then_some(SUCCESS));
    let answered = headers.iter().enumerate().filter(|&(index, header)| is_answered(index) && !header.is_mailbox_only);
    let scans = BTreeSet::from_iter(answered.flat_map(|(index, header)| {
        let pass = first_pass + index as u64 / PASS_ROUNDS;
        [pass, pass - u64::from(header.window.get_repeat_lag())]
    }));
    assert_eq!(scans.range(first_pass..first_pass + 90).count(), 90);
}

#[test]
fn full_windows_back_off_to_one_pass_in_seven_while_they_fail_and_resume_after_a_success() {
    let is_full = |header: &FetchHeader| header.window.depth == Depth::Full;
    for failure in [None, Some(ReplySummary { is_failure: true, ..SUCCESS }), Some(ReplySummary::default())] {
        let get_reply = |index, header: &_| if is_full(header) && index < 40 { failure } else { Some(SUCCESS) };
        let headers = Mailbox::new(0, 1).run_rounds(52, get_reply);
        assert_eq!(list_indices(&headers, is_full), [0, 1, 2, 4, 8, 16, 30, 44, 46, 48, 50]);
    }
}

#[test]
fn full_windows_resume_within_a_pass_after_an_outage_of_all_polls() {
    for outage_rounds in 1..40 {
        let headers = Mailbox::new(0, 1).run_rounds(50, |index, _| (index >= outage_rounds).then_some(SUCCESS));
        assert!(
            headers[outage_rounds + 2..]
                .iter()
                .all(|header| header.is_mailbox_only || header.window.depth == Depth::Full)
        );
    }
}

/// Returns the replies of a network whose polls fail in `outage_rounds`.
fn fail_polls(outage_rounds: Range<usize>) -> impl Fn(usize, &FetchHeader) -> Option<ReplySummary> {
    move |index, _| (!outage_rounds.contains(&index)).then_some(SUCCESS)
}

#[test]
fn eight_answered_fetches_after_an_outage_are_extended_instead_of_long() {
    for (outage_rounds, expected) in [(1, vec![]), (2, vec![]), (6, vec![6, 8, 10, 12, 14, 16, 18, 20])] {
        let headers = Mailbox::new(0, 1).run_rounds(60, fail_polls(0..outage_rounds));
        let mut indices = list_indices(&headers, |header| header.window.is_extended());
        indices.retain(|&index| index >= outage_rounds);
        assert_eq!(indices, expected, "outage_rounds is {outage_rounds}");
        assert_eq!(list_indices(&headers, |header| header.window.is_long() || header.request.size > 0), [0; 0]);
    }
}

#[test]
fn gateways_that_drop_two_passes_in_three_extend_only_one_answered_fetch_in_16() {
    let headers = Mailbox::new(0, 1).run_rounds(9600, |index, _| (index % 6 > 3).then_some(SUCCESS));
    let indices = list_indices(&headers, |header| header.window.is_extended());
    assert_eq!(indices.iter().filter(|&index| index % 6 > 3 && *index >= 4800).count(), 800 / 16);
}

#[test]
fn rows_of_an_outage_lag_if_frequent_losses_allow_no_extended_fetch() {
    let mut mailbox = Mailbox::new(0, 1);
    mailbox.run_rounds(300, |index, _| (index % 10 > 0).then_some(SUCCESS));
    let first_row = mailbox.schedule.version;
    let headers = mailbox.run_rounds(14, fail_polls(0..10));
    let has_row = |header: &FetchHeader| header.window.iter_lagging_rows().any(|rows| rows.contains(&first_row));
    assert_eq!(list_indices(&headers, |header| header.window.is_extended()), [0; 0]);
    assert!(list_indices(&headers, has_row).contains(&12));
}

#[test]
fn forecast_names_exactly_the_extended_fetches_that_cover_a_row() {
    let mut mailbox = Mailbox::new(0, 1);
    mailbox.run_rounds(4, fail_polls(0..4));
    let Mailbox { inputs, mut schedule } = mailbox.clone();
    let header = schedule.choose_header(&inputs);
    let (forecast, headers) = (schedule.forecast_scans(&inputs, header), mailbox.run_rounds(16, fail_polls(0..0)));
    for row in (1..400).map(|index: u64| header.window.end - index.pow(2)) {
        let is_covered = |&slot: &u64| {
            let window = headers[2 * slot as usize].window;
            window.find_row_entry(&inputs.scheme.levels, inputs.round + 2 * slot, row).is_some()
        };
        let slots = std::iter::successors(forecast.find_next_slot(row, 0), |&slot| forecast.find_next_slot(row, slot));
        assert!(slots.take_while(|&slot| slot < 8).eq((1..8).filter(is_covered)), "row is {row}");
    }
}

#[test]
fn every_third_pass_omits_old_and_lagging_rows_while_few_servers_reply() {
    let mut mailbox = Mailbox::new(0, 1);
    mailbox.inputs.round += 598;
    let headers = mailbox.run_rounds(16, |_, _| Some(ReplySummary { has_few_repliers: true, ..SUCCESS }));
    assert_eq!(list_indices(&headers, |header| header.window.depth == Depth::Recent), [6, 12]);
    assert_eq!(list_indices(&headers, |header| !header.window.is_long()), [0, 6, 12]);
}

#[test]
fn refused_client_sends_short_fetches_whose_lagging_rows_do_not_age() {
    let (mut mailbox, absent_rounds) = (Mailbox::new(0, 1), 4320);
    let (first_row, levels) = (mailbox.schedule.version, mailbox.inputs.scheme.levels);
    mailbox.inputs.round += absent_rounds;
    let get_reply = |limit: u64| Some(ReplySummary { priority_limit: limit.to_le_bytes().into(), ..SUCCESS });
    for header in mailbox.run_rounds(300, |_, _| get_reply(1)).into_iter().filter(|header| !header.is_mailbox_only) {
        let requested_count = u64::from(header.request.size) * 128;
        assert!(
            !header.window.is_long() && requested_count.abs_diff(absent_rounds * ROUND_ROWS) < 10_000,
            "{header:?}"
        );
    }
    let headers = mailbox.run_rounds(RETENTION_ROUNDS as usize, |_, _| get_reply(u64::MAX));
    let is_dense = |header: &FetchHeader| {
        (0..4).all(|round| header.window.find_row_entry(&levels, round, first_row + 5000).is_some())
    };
    assert_eq!(list_indices(&headers, is_dense), Vec::from_iter((2..29).step_by(2)));
    // The sweep ends when the last row of the absence expires. Only routine ones follow.
    let (swept, later) = headers[1999..].split_at(RETENTION_ROUNDS as usize - 1999 - 299);
    let is_routine = |FetchHeader { window, request, .. }: &FetchHeader| {
        let first_row = window.end - RETENTION_ROUNDS * ROUND_ROWS;
        let routine = add_routine_sweep(&levels, Window::from_end(window.end), first_row);
        request.niceness == ROUTINE_NICENESS
            && window.count_lagging_entries(&levels) == routine.count_lagging_entries(&levels)
    };
    assert!(
        swept.iter().all(|header| header.is_mailbox_only || is_sweep(header))
            && later.iter().all(|header| !header.window.is_long() || is_routine(header))
    );
}

fn is_sweep(FetchHeader { window, request, .. }: &FetchHeader) -> bool {
    let ranges = window.lagging_ranges.iter().map(|range| (range.level, range.row_count / 211 < 9000));
    ranges.eq([(6, true)]) && request.niceness == IDLE_NICENESS
}

#[test]
fn sweep_ends_after_about_three_times_the_absences_and_a_short_absence_has_none() {
    for (absences, expected_hundreds) in [(&[360][..], None), (&[1000], Some(34)), (&[500, 500], Some(33))] {
        let (mut mailbox, mut headers) = (Mailbox::new(0, 1), Vec::new());
        mailbox.run_rounds(40, |_, _| Some(SUCCESS));
        let first_row = mailbox.schedule.version;
        for absent_rounds in absences {
            mailbox.inputs.round += absent_rounds;
            headers = mailbox.run_rounds(100, |_, _| Some(SUCCESS));
        }
        headers.extend(mailbox.run_rounds(4000, |_, _| Some(SUCCESS)));
        let last_index = list_indices(&headers, is_sweep).pop();
        assert_eq!(last_index.map(|index| (index + 50) / 100), expected_hundreds, "absences is {absences:?}");
        assert!(
            last_index
                .is_none_or(|index| headers[index].window.iter_lagging_rows().all(|rows| rows.start == first_row))
        );
    }
}

#[test]
fn forecast_names_exactly_the_later_fetches_that_cover_a_row() {
    for (mailbox_count, absent_rounds) in [(1, 0), (5, 0), (1, 4320), (3, 4320)] {
        let mut mailboxes = Vec::from_iter((0..mailbox_count).map(|index| Mailbox::new(index, mailbox_count)));
        for mailbox in &mut mailboxes {
            mailbox.inputs.round += absent_rounds;
            mailbox.run_rounds(2, |_, _| Some(SUCCESS));
        }
        let Mailbox { inputs, mut schedule } = mailboxes[mailbox_count / 2].clone();
        let header = schedule.choose_header(&inputs);
        let forecast = schedule.forecast_scans(&inputs, header);
        let headers = Vec::from_iter(mailboxes.iter_mut().map(|mailbox| mailbox.run_rounds(600, |_, _| Some(SUCCESS))));
        let slot_count = (299 * mailbox_count) as u64;
        for row in (1..40).map(|index: u64| header.window.end - index.pow(4) / 2 - 1) {
            let is_covered = |&slot: &u64| {
                let slot = slot as usize + inputs.mailbox_index;
                let (offset, headers) = (2 * (slot / mailbox_count), &headers[slot % mailbox_count]);
                headers[offset]
                    .window
                    .find_row_entry(&inputs.scheme.levels, inputs.round + offset as u64, row)
                    .is_some()
            };
            let slots =
                std::iter::successors(forecast.find_next_slot(row, 0), |&slot| forecast.find_next_slot(row, slot));
            let expected = Vec::from_iter((1..slot_count).filter(is_covered));
            assert_eq!(Vec::from_iter(slots.take_while(|&slot| slot < slot_count)), expected, "row is {row}");
            assert_eq!(forecast.has_row(row), is_covered(&0));
        }
    }
}

#[test]
fn stored_state_stays_small_after_many_refused_sessions() {
    let mut mailbox = Mailbox::new(0, 1);
    for session in 0..300 {
        mailbox.inputs.round += 10 + session % 37;
        let priority_limit = (session % 2 * (u64::MAX - 1) + 1).to_le_bytes().into();
        mailbox.run_rounds(1 + session as usize % 9, |_, _| Some(ReplySummary { priority_limit, ..SUCCESS }));
        assert!(encode(&mailbox.schedule).len() < 600);
    }
}

#[test]
fn rows_that_a_restart_uses_again_lag_anew() {
    let mut mailbox = Mailbox::new(0, 1);
    mailbox.run_rounds(100, |_, _| Some(SUCCESS));
    let row_count = mailbox.schedule.version - 20_000;
    mailbox.schedule.truncate_rows(row_count);
    mailbox.inputs.round += 10;
    let window = mailbox.run_rounds(2, |_, _| Some(SUCCESS))[1].window;
    assert!((row_count..window.end).all(|row| window.find_row_entry(&mailbox.inputs.scheme.levels, 0, row).is_some()));
}

#[test]
fn routine_sweep_needs_an_admitted_request_and_a_successful_previous_fetch() {
    let get_reply = |limit: u64| Some(ReplySummary { priority_limit: limit.to_le_bytes().into(), ..SUCCESS });
    let headers = Mailbox::new(0, 1).run_rounds(16, |index, _| match index {
        4 => None,
        8 => get_reply(1 << 63),
        _ => get_reply(u64::MAX),
    });
    assert_eq!(list_indices(&headers, |header| header.window.is_long()), [4, 8, 12, 14]);
    assert_eq!(list_indices(&headers, |header| header.request.niceness == ROUTINE_NICENESS), [2, 4, 6, 8, 10, 12, 14]);
}

/// 37 of 450 repliers can alter whole rows without a wrong share, and no 100 can alter half rows.
#[test]
fn every_third_pass_of_each_mailbox_and_a_third_of_the_polls_of_each_round_have_half_rows() {
    let mut half_counts = [0; 60];
    for client in 0..6 {
        let mut mailbox = Mailbox::new(0, 1);
        mailbox.inputs.mailbox = ClientId(client);
        mailbox.run_rounds(2, |_, _| Some(SUCCESS));
        let headers = mailbox.run_rounds(half_counts.len(), |_, _| Some(SUCCESS));
        let indices = list_indices(&headers, |header| header.max_width == FetchWidth::Half);
        assert_eq!(indices.len(), 10, "client {client}: indices is {indices:?}");
        assert!(indices.windows(2).all(|pair| pair[1] - pair[0] == 6), "client {client}: indices is {indices:?}");
        indices.into_iter().for_each(|index| half_counts[index] += 1);
    }
    assert_eq!(half_counts, [1; 60]);
}

#[test]
fn repetition_of_lost_half_rows_has_half_rows() {
    let is_half = |header: &FetchHeader| header.max_width == FetchWidth::Half;
    let mut mailbox = Mailbox::new(0, 1);
    let index = list_indices(&mailbox.clone().run_rounds(6, |_, _| Some(SUCCESS)), is_half)[0];
    let headers = mailbox.run_rounds(6, |other_index, _| (other_index != index).then_some(SUCCESS));
    assert_eq!(list_indices(&headers, is_half), [index, index + 1]);
}

#[test]
fn request_announces_the_cost_of_the_next_long_fetch_at_either_width() {
    let mut mailbox = Mailbox::new(0, 1);
    let (scheme, first_round) = (mailbox.inputs.scheme, mailbox.inputs.round);
    let reply = ReplySummary { priority_limit: u64::MAX.to_le_bytes().into(), ..SUCCESS };
    let headers = mailbox.run_rounds(20, |_, _| Some(reply));
    for index in (4..18).step_by(2) {
        let get_id = |index: usize| SubmissionId { round: first_round + index as u64, client: ClientId(0) };
        let announced_cost = scheme.get_next_demand(get_id(index), &headers[index]).cost;
        let cost = scheme.get_demand(get_id(index + 2), &headers[index + 2]).cost;
        assert!(
            cost > 0 && cost == announced_cost,
            "index {index}: cost is {cost}, announced_cost is {announced_cost}"
        );
    }
}
