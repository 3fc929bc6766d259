//! The search of everybody through pages of tags.

use std::time::Duration;

use qpost_field::{Fp, get_lane_point};
use qpost_protocol::ClientId;
use qpost_protocol::code::Code;
use qpost_protocol::keys::Secret;
use qpost_protocol::parameters::Parameters;
use qpost_protocol::position::Position;
use qpost_protocol::table::{CommitLines, Entry, EntryKey, PageGeometry, PageShape, TableExtent};

use super::model::*;
use crate::polling::gap::{Evidence, Gap};
use crate::polling::{MailboxReading, PolledPage};

#[test]
fn tag_of_the_pair_key_matches_until_its_page_is_read_and_finishes_no_sender() {
    let (code, sender, key) = (Code::from_lanes(1), ClientId(700), EntryKey(Secret::from_bytes([1; 32])));
    let entry = Entry { tag: key.compute_tag(5), masked_position: Fp::new(3) + key.compute_mask(5) };
    // The others have the tag of another key, and that of protocol 3.
    let entries = [(700, entry.tag), (712, Fp::new(99)), (724, Fp::new(5))];
    let rows = CommitLines { first_line: 20, line_count: 1, sender_count: 800, first_round: 0 }
        .build_rows(entries.map(|(sender, tag)| (0, ClientId(sender), Entry { tag, ..entry })));
    let table = TableExtent { line_count: 21, sender_count: 800, ..TableExtent::default() };
    let reading = MailboxReading { table, round: 9, ..MailboxReading::default() };
    let mut gap = Gap::new(ClientId(0), &reading, 0..9, 20..21, Evidence::Partial);
    for (shape, cell_count, match_count) in [(PageShape::Tags, 0, 1), (PageShape::Tags, 0, 1), (PageShape::Long, 1, 0)]
    {
        let geometry = PageGeometry::new(shape, code);
        let (page, column) = geometry.locate_sender(sender, geometry.get_blocks(&(20..21)).start);
        let row_share = code.encode_cells(&rows, &[get_lane_point(0)]).row(0).to_vec();
        let cell = &geometry.assemble_share(page, 20..21, &[row_share])[code.get_column_codewords(column)];
        let polled = PolledPage { page, column, code, lines: 0..21, cell };
        assert_eq!(gap.record_page(&polled, &|_, entries, rounds| key.open_entries(entries, rounds)).len(), cell_count);
        assert_eq!(Vec::from_iter(gap.tag_matches.iter()), vec![(sender, 20); match_count]);
        assert_eq!(gap.get_open_senders().len(), 800);
    }
}

/// Asserts that one mailbox reads `cell_count` cells of strangers after `absent_rounds`, or at least reports those that expire.
fn assert_no_expiry(network: ModelNetwork, absent_rounds: u64, cell_count: usize, alteration_probability: f64) {
    let mut model = Model::join_network(network, 1, 2 * RETENTION_ROUNDS, 1);
    model.skip_stored_rows();
    (model.loss_probability, model.alteration_probability) = (0.01, alteration_probability);
    model.publish_rounds(absent_rounds, cell_count, 0);
    model.drain_backlog(0);
    assert!(model.backlog.count_expired_cells()[1] >= model.unread.len() as u64, "the notice omits cells");
    assert!(model.unread.is_empty(), "L14: {} cells expired", model.unread.len());
}

#[test]
fn none_of_1000_cells_expires_after_3_days_although_a_fifth_of_the_pages_are_altered() {
    assert_no_expiry(create_network(ROWS_PER_ROUND), 3 * DAY_ROUNDS, 1000, 0.2);
}

fn create_large_network() -> ModelNetwork {
    let parameters = Parameters::derive_defaults(1000, 50_000, Duration::from_secs(60), 0);
    ModelNetwork::new(&parameters, 1000, 4222, RETENTION_ROUNDS)
}

#[test]
fn none_of_3000_cells_of_strangers_expires_after_3_days_among_50000_clients() {
    assert_no_expiry(create_large_network(), 3 * DAY_ROUNDS, 3000, 0.0);
}

#[test]
#[should_panic(expected = "L14")]
fn none_of_3500_cells_of_strangers_expires_after_3_days_among_50000_clients() {
    assert_no_expiry(create_large_network(), 3 * DAY_ROUNDS, 3500, 0.0);
}

#[test]
#[should_panic(expected = "L14")]
fn none_of_700_cells_of_strangers_expires_after_3_days_among_50000_clients_without_partitions() {
    assert_no_expiry(ModelNetwork { has_partitions: false, ..create_large_network() }, 3 * DAY_ROUNDS, 700, 0.0);
}

#[test]
fn burst_of_one_commit_is_located_by_samples_after_3_days_among_50000_clients() {
    let mut model = Model::join_network(create_large_network(), 1, 2 * RETENTION_ROUNDS, 1);
    model.skip_stored_rows();
    model.publish_rounds(2 * DAY_ROUNDS, 0, 0);
    model.publish_rounds(1, 700, 0);
    model.publish_rounds(DAY_ROUNDS, 0, 0);
    model.drain_backlog(0);
    assert!(model.unread.is_empty(), "{} cells expired", model.unread.len());
}

#[test]
fn consecutive_gaps_keep_their_sums_when_they_are_merged() {
    let mut model = Model::start_online(1, ROWS_PER_ROUND, 1);
    // No page is read while 20 gaps arise.
    model.alteration_probability = 1.0;
    for _ in 0..20 {
        model.publish_rounds(3, 600, 0);
        model.run_round(0);
    }
    assert_eq!(model.backlog.gaps.len(), 16);
    assert!(model.backlog.gaps.iter().all(|gap| gap.evidence == Evidence::Exact), "a gap has lost its sums");
    model.alteration_probability = 0.0;
    while model.backlog.has_gaps() {
        model.run_round(0);
    }
    let is_pending = |position: &Position| {
        model.backlog.cells.iter(position.row..position.row + 1).any(|(key, _)| key.position == *position)
    };
    assert!(model.unread.iter().all(is_pending) && model.backlog.cells.len() == model.unread.len());
}

#[test]
fn none_of_700_cells_of_strangers_expires_after_3_days_among_50000_clients() {
    let parameters = Parameters::derive_defaults(1000, 50_000, Duration::from_secs(60), 0);
    assert_no_expiry(ModelNetwork::new(&parameters, 1000, 4222, RETENTION_ROUNDS), 3 * DAY_ROUNDS, 700, 0.0);
}
