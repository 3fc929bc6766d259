use proptest::prelude::{prop, prop_assert, prop_assert_eq, proptest};
use qpost_field::Fp;
use qpost_protocol::mailbox::compute_power_sums;
use qpost_protocol::parameters::MAILBOX_ELEMENTS;
use qpost_protocol::position::Position;
use rand::SeedableRng;
use rand::seq::index::sample;

use super::*;
use crate::MailboxHealth;
use crate::testing::{create_parameters, create_proptest_config};

const COLUMN_COUNT: usize = 16;
const ROW_COUNT: u64 = 100;

fn choose_polls(poller: &mut Poller, mailbox: &mut Mailbox, round: Round, rng: &mut Rng) -> Vec<(PollTarget, u64)> {
    poller.record_status(round, Extent { first_row: 0, row_count: ROW_COUNT }, &create_parameters());
    poller.choose_polls(round, mailbox, &create_parameters(), rng)
}

fn create_mailbox(addresses: impl IntoIterator<Item = CellAddress>) -> Mailbox {
    let mut mailbox = Mailbox::default();
    mailbox.apply_reply(Some(MailboxReading { sums: compute_power_sums(&[]), rows: 0..ROW_COUNT }), COLUMN_COUNT);
    mailbox.add_cells(addresses.into_iter().collect());
    mailbox
}

proptest! {
    #![proptest_config(create_proptest_config(32))]
    #[test]
    fn fetches_every_cell_despite_missing_and_damaged_replies(
        addresses in prop::collection::btree_set((0..ROW_COUNT, 0..COLUMN_COUNT), 0..60),
        seed: u64,
    ) {
        let (mut poller, mut mailbox) = (Poller::default(), create_mailbox(addresses));
        let mut rng = Rng::seed_from_u64(seed);
        for round in 0..300 {
            let polls = choose_polls(&mut poller, &mut mailbox, round, &mut rng);
            prop_assert!(polls.len() == FETCH_CELLS && polls.is_sorted_by(|left, right| left.0.column <= right.0.column));
            prop_assert!(polls.iter().all(|&(_, row)| row < ROW_COUNT));
            if rng.random_bool(0.7) {
                let bodies = polls.iter().map(|(target, row)| rng.random_bool(0.9).then_some((*row, target.column)));
                for (item, address) in poller.record_reply(round, bodies.collect(), &mut mailbox) {
                    prop_assert!(matches!(item, PolledItem::Cell(polled) if polled == address));
                    mailbox.remove_cell(address);
                }
            }
        }
        prop_assert_eq!(mailbox.get_pending_count(), 0);
    }
}

/// Returns the rows that each round polls, until the backlog is empty.
fn drain_backlog(row_count: u64, cells_per_row: usize, column_count: usize, rng: &mut Rng) -> Vec<Vec<u64>> {
    let parameters = Parameters { column_count, retention_rounds: u64::MAX, ..create_parameters() };
    let draw_row = |row| sample(rng, column_count, cells_per_row).into_iter().map(move |column| (row, column));
    let (mut poller, mut mailbox) = (Poller::default(), create_mailbox((0..row_count).flat_map(draw_row)));
    let mut rows_by_round = Vec::new();
    while mailbox.get_pending_count() > 0 {
        let round = rows_by_round.len() as u64;
        poller.record_status(round, Extent { first_row: 0, row_count: 1000 }, &parameters);
        poller.choose_polls(round, &mut mailbox, &parameters, rng);
        let mut rows = Vec::new();
        for (item, ()) in poller.record_reply(round, vec![Some(()); FETCH_CELLS], &mut mailbox) {
            let PolledItem::Cell(address) = item else { panic!("a mailbox without a gap reads an index page") };
            mailbox.remove_cell(address);
            rows.push(address.0);
        }
        rows.sort_unstable();
        rows_by_round.push(rows);
    }
    rows_by_round
}

#[test]
fn backlog_of_one_cell_per_row_drains_in_order_at_six_per_round() {
    let expected = Vec::from_iter(0..600);
    assert!(drain_backlog(600, 1, 16, &mut Rng::seed_from_u64(1)).iter().eq(expected.chunks(FETCH_CELLS)));
}

/// As one batch, such a backlog needs nearly every column, and its last cells wait for rare draws.
#[test]
fn last_cells_of_half_full_rows_take_at_most_four_rounds() {
    let mut rng = Rng::seed_from_u64(4);
    for _ in 0..200 {
        let rows_by_round = drain_backlog(6, 8, 16, &mut rng);
        let final_cell_count = rows_by_round.iter().rev().take(5).flatten().count();
        assert!(final_cell_count > FETCH_CELLS && rows_by_round.concat().is_sorted(), "{rows_by_round:?}");
    }
}

/// Prints the table of `journal/poll-columns.md` under `--nocapture`.
#[test]
fn backlogs_drain_at_more_than_half_of_the_poll_rate() {
    let mut rng = Rng::seed_from_u64(3);
    for (column_count, row_count, cells_per_row) in [
        (256, 6, 1),
        (256, 1, 25),
        (256, 10, 25),
        (256, 256, 1),
        (256, 4, 200),
        (16, 6, 1),
        (16, 12, 4),
        (16, 64, 4),
        (16, 32, 15),
    ] {
        let drain = |_| drain_backlog(row_count, cells_per_row, column_count, &mut rng).len();
        let mut lengths: Vec<usize> = (0..200).map(drain).collect();
        lengths.sort_unstable();
        let (mean, least) =
            (lengths.iter().sum::<usize>() as f64 / 200.0, (row_count as usize * cells_per_row).div_ceil(FETCH_CELLS));
        println!("| {column_count} | {row_count} x {cells_per_row} | {least} | {mean:.1} | {} |", lengths[197]);
        assert!(mean < 2.0 * least as f64);
    }
}

#[test]
fn retries_real_and_dummy_polls_equally_often() {
    for addresses in [vec![], vec![(3, 1), (3, 7), (4, 9)]] {
        let (mut poller, mut mailbox, mut rng) = (Poller::default(), create_mailbox(addresses), Rng::seed_from_u64(1));
        let targets: Vec<Vec<PollTarget>> = (0..18)
            .map(|round| choose_polls(&mut poller, &mut mailbox, round, &mut rng).iter().map(|poll| poll.0).collect())
            .collect();
        let repeats: Vec<usize> = (0..18).filter(|&round| targets[round] == targets[0]).collect();
        assert_eq!(repeats, [0, 2, 4, 6, 8, 10, 12, 14]);
    }
}

#[test]
fn an_undecryptable_cell_is_polled_again_only_in_place_of_a_dummy() {
    let (mut idle_mailbox, mut mailbox) = (create_mailbox([]), create_mailbox([(3, 5)]));
    mailbox.record_decryption_failure((3, 5), &[Fp::ONE]);
    let mut real_poll_count = 0;
    for round in 0..40 {
        let [idle_polls, polls] = [&mut idle_mailbox, &mut mailbox]
            .map(|mailbox| choose_polls(&mut Poller::default(), mailbox, round, &mut Rng::seed_from_u64(round)));
        assert!(idle_polls.iter().map(|poll| poll.0).eq(polls.iter().map(|poll| poll.0)));
        real_poll_count += polls.iter().filter(|(target, row)| (*row, target.column) == (3, 5)).count();
    }
    assert!(real_poll_count > 0);
    // Only a repeated body proves that no server has altered it.
    for (element, pending_count) in [(2, 1), (3, 1), (3, 0)] {
        mailbox.record_decryption_failure((3, 5), &[Fp::new(element)]);
        assert_eq!(mailbox.get_pending_count(), pending_count);
    }
}

#[test]
fn dummies_name_stored_rows_although_the_committee_overstates_the_row_count() {
    let (mut poller, mut mailbox) = (Poller::default(), create_mailbox([]));
    poller.record_status(0, Extent { first_row: 0, row_count: 5000 }, &create_parameters());
    let polls = poller.choose_polls(0, &mut mailbox, &create_parameters(), &mut Rng::seed_from_u64(2));
    assert!(polls.iter().all(|&(_, row)| row < ROW_COUNT));
}

#[test]
fn ignores_old_and_corrupt_replies_and_advances_past_an_overflow() {
    let compute_sums = |count: usize| {
        let positions =
            (0..count).map(|index| Position { row: (index / COLUMN_COUNT) as u64, column: index % COLUMN_COUNT });
        compute_power_sums(&positions.map(|position| position.to_element(COLUMN_COUNT)).collect::<Vec<_>>())
    };
    let mut mailbox = Mailbox::default();
    for (sums, version, health, pending_count) in [
        (Some(compute_sums(2)), 1, MailboxHealth::Ok, 2),
        (Some(compute_sums(0)), 0, MailboxHealth::Ok, 2),
        (None, 2, MailboxHealth::Corrupt, 2),
        (Some(compute_sums(MAILBOX_ELEMENTS + 1)), 40, MailboxHealth::Ok, MAILBOX_ELEMENTS + 1),
        (Some(compute_sums(2 * MAILBOX_ELEMENTS + 1)), 80, MailboxHealth::Overflow, MAILBOX_ELEMENTS + 1),
        (Some(compute_sums(2 * MAILBOX_ELEMENTS + 2)), 81, MailboxHealth::Overflow, MAILBOX_ELEMENTS + 2),
    ] {
        mailbox.apply_reply(sums.map(|sums| MailboxReading { sums, rows: 0..version }), COLUMN_COUNT);
        assert_eq!((mailbox.get_health(), mailbox.get_pending_count()), (health, pending_count));
    }
}

#[test]
fn a_false_claim_of_expiry_destroys_no_pending_cell() {
    let mut mailbox = create_mailbox([(3, 5)]);
    // The claim is withdrawn in round 12, and confirmed by the client's own record in round 22.
    for (first_row, round, pending_count) in [(50, 11, 0), (0, 12, 1), (50, 22, 0), (0, 23, 0)] {
        mailbox.expire_rows(first_row, round, 10);
        assert_eq!(mailbox.get_pending_count(), pending_count);
        assert_eq!(mailbox.count_expired_cells(), 1 - pending_count as u64);
    }
}

/// Polls `rounds` of a dropbox with 7 archive windows, without an absence. Only the polls of windows that satisfy
/// `is_answered` get a reply. Returns the window of each round.
fn poll_large_dropbox(mailbox: &mut Mailbox, rounds: Range<Round>, is_answered: fn(Window) -> bool) -> Vec<Window> {
    let (extent, mut rng) = (Extent { first_row: 0, row_count: 43_200 }, Rng::seed_from_u64(1));
    let (mut poller, parameters) = (Poller::default(), Parameters { retention_rounds: 43_200, ..create_parameters() });
    let reading = MailboxReading { sums: compute_power_sums(&[]), rows: 0..extent.row_count };
    mailbox.apply_reply(Some(reading), COLUMN_COUNT);
    let poll_round = |round| {
        poller.record_status(round, extent, &parameters);
        let window = poller.choose_polls(round, mailbox, &parameters, &mut rng)[0].0.window;
        for (item, ()) in poller.record_reply(round, vec![is_answered(window).then_some(()); FETCH_CELLS], mailbox) {
            let PolledItem::Cell(address) = item else { panic!("a mailbox without a gap reads an index page") };
            mailbox.remove_cell(address);
        }
        window
    };
    rounds.map(poll_round).collect()
}

#[test]
fn client_without_an_absence_fetches_a_cell_of_every_archive_window() {
    let mut mailbox = create_mailbox((0..7).map(|index| (index * 5625 + 10, 3)));
    let windows = poll_large_dropbox(&mut mailbox, 1..113, |_| true);
    assert_eq!(mailbox.get_pending_count(), 0);
    assert_eq!(windows.iter().filter(|&&window| window != Window::Recent).count(), 7);
    assert_eq!(windows, poll_large_dropbox(&mut create_mailbox([]), 1..113, |_| true));
}

#[test]
fn unavailable_archive_takes_two_rounds_in_sixteen() {
    let windows = poll_large_dropbox(&mut create_mailbox([]), 1..162, |window| window == Window::Recent);
    assert_eq!(windows.iter().filter(|&&window| window != Window::Recent).count(), 20);
}

/// A client leaves without the reply to its first polls of 64 cells in rows 0 to 3, and returns at `extent`, with a further
/// cell in its newest row. Returns the cells that each of the next `round_count` rounds fetches.
fn resume_backlog(extent: Extent, round_count: u64) -> Vec<Vec<CellAddress>> {
    let (mut poller, mut rng) = (Poller::default(), Rng::seed_from_u64(1));
    let mut mailbox = create_mailbox((0..4).flat_map(|row| (0..COLUMN_COUNT).map(move |column| (row, column))));
    choose_polls(&mut poller, &mut mailbox, 1, &mut rng);
    mailbox.add_cells(vec![(extent.row_count - 1, 0)]);
    let parameters = Parameters { retention_rounds: 43_200, ..create_parameters() };
    let poll_round = |round| {
        poller.record_status(round, extent, &parameters);
        poller.choose_polls(round, &mut mailbox, &parameters, &mut rng);
        let items = poller.record_reply(round, vec![Some(()); FETCH_CELLS], &mut mailbox).into_iter();
        let cells = Vec::from_iter(items.filter_map(|(item, ())| match item {
            PolledItem::Cell(address) => Some(address),
            PolledItem::Page(..) => None,
        }));
        cells.iter().for_each(|&address| mailbox.remove_cell(address));
        cells
    };
    (10_000..10_000 + round_count).map(poll_round).collect()
}

#[test]
fn interrupted_polls_follow_their_rows_into_the_archive() {
    let rounds = resume_backlog(Extent { first_row: 0, row_count: 10_000 }, 44);
    assert!(!rounds[0].is_empty() && rounds[0].iter().all(|&(row, _)| row < 4));
    assert_eq!(rounds.concat().len(), 65);
}

#[test]
fn interrupted_polls_of_expired_rows_delay_no_later_cell() {
    assert_eq!(resume_backlog(Extent { first_row: 200, row_count: 300 }, 1), [[(299, 0)]]);
}
