use std::collections::BTreeSet;
use std::time::Duration;

use super::*;
use crate::codec::encode;
use crate::fixtures::{Fixture, ID, TARGETS, create_short_header};
use crate::parameters::Parameters;
use crate::selector::{MAX_SELECTOR_LENGTH, multiply_digits};
use crate::window::{Depth, LaggingRange, MAX_LAGGING_ENTRIES, MAX_LAGGING_RANGES, Substitution};

fn create_long_header(entry_count: u64) -> FetchHeader {
    let window = Window::from_end(9 + entry_count).with_lagging_rows(9..9 + entry_count, 0);
    FetchHeader { window: Window { pages: create_short_header().window.pages, ..window }, ..create_short_header() }
}

fn expand_digits(digits: &[Fp]) -> Vec<Fp> {
    (0..MAX_SELECTOR_LENGTH).map(|index| multiply_digits(digits, index)).collect()
}

#[test]
fn holders_obtain_a_sharing_of_scaled_pair_selectors() {
    for (holder_count, header) in [10, 20, 60, 500]
        .into_iter()
        .flat_map(|n| [(n, create_short_header()), (n, create_long_header(MAX_LAGGING_ENTRIES))])
    {
        let mut fixture = Fixture::new(holder_count);
        let (upload, secrets) = split_fetch(&fixture.epoch, ID, &fixture.keys, header, &TARGETS, &mut fixture.rng);
        let (Fixture { epoch, keys, .. }, scheme, window) = (&fixture, secrets.context.scheme, &header.window);
        assert!(upload.is_well_formed(epoch, ID));
        let open_share = |index| upload.get_part(epoch, ID, index).open_part(epoch, ID, index, &keys[index]);
        let shares: Vec<_> = (0..holder_count).map(|index| open_share(index).unwrap().shares).collect();
        let first_lane = scheme.get_first_input_lane(ID.client, window);
        let elements = scheme.get_packing(window).unpack_elements(&fixture.reconstruct_secrets(
            &shares,
            scheme.input_lanes,
            first_lane,
        ));
        for (poll, elements) in secrets.polls.iter().zip(elements.chunks(elements.len() / COLUMN_COUNT)) {
            let selector = if window.is_long() { expand_digits(elements) } else { elements.to_vec() };
            let expected = poll.iter().flat_map(|poll| {
                let entry = poll.target.find_entry(&scheme, window, ID.round);
                get_entry_pair(entry.unwrap()).into_iter().zip(poll.factors)
            });
            assert!(selector.into_iter().enumerate().filter(|&(_, element)| element != Fp::ZERO).eq(expected));
        }
    }
}

#[test]
fn upload_has_one_size_for_every_header_with_polls() {
    for holder_count in [10, 60, 500] {
        let Fixture { epoch, keys, mut rng } = Fixture::new(holder_count);
        let headers = [
            FetchHeader::default(),
            create_short_header(),
            FetchHeader { max_width: FetchWidth::Narrow, ..create_long_header(MAX_LAGGING_ENTRIES) },
        ];
        let mut get_size =
            |header| encode(&split_fetch(&epoch, ID, &keys, header, &[None; COLUMN_COUNT], &mut rng).0).len();
        let (sizes, mailbox_size) =
            (headers.map(&mut get_size), get_size(FetchHeader { is_mailbox_only: true, ..FetchHeader::default() }));
        assert_eq!(BTreeSet::from(sizes).len(), 1, "{sizes:?}");
        assert!(sizes[0] + mailbox_size <= 2 * 14_650, "{holder_count} holders: {sizes:?} and {mailbox_size}");
    }
}

#[test]
fn parts_of_a_fetch_without_polls_open_and_no_part_shows_the_second_part() {
    let Fixture { epoch, keys, mut rng } = Fixture::new(20);
    for is_mailbox_only in [false, true] {
        let header = FetchHeader { is_mailbox_only, ..create_short_header() };
        let (upload, _) = split_fetch(&epoch, ID, &keys, header, &TARGETS, &mut rng);
        assert!(upload.is_well_formed(&epoch, ID));
        for (index, key) in keys.iter().enumerate() {
            let part = upload.get_part(&epoch, ID, index);
            assert_eq!(part.open_part(&epoch, ID, index, key).unwrap().shares.is_empty(), is_mailbox_only);
            assert_eq!(
                FetchUpload { has_second_part: is_mailbox_only, ..upload.clone() }.get_part(&epoch, ID, index),
                part
            );
        }
    }
}

#[test]
fn invalid_window_is_refused_despite_a_valid_mac() {
    let Fixture { epoch, keys, .. } = Fixture::new(10);
    let header = create_long_header(MAX_LAGGING_ENTRIES + 1);
    let context = FetchContext { id: ID, nonce: Nonce::default(), scheme: FetchScheme::from_epoch(&epoch), header };
    let upload = FetchUpload::new(&epoch, &context, &keys, &[Fp::ZERO; COLUMN_COUNT * LONG_POLL_ELEMENTS], [0; 32]);
    assert!(!upload.is_well_formed(&epoch, ID));
    assert!(upload.get_part(&epoch, ID, 0).open_part(&epoch, ID, 0, &keys[0]).is_none());
}

#[test]
fn truncated_upload_is_refused() {
    let Fixture { epoch, keys, mut rng } = Fixture::new(10);
    let (mut upload, _) = split_fetch(&epoch, ID, &keys, create_short_header(), &TARGETS, &mut rng);
    upload.envelopes.truncate(1);
    assert!(!upload.is_well_formed(&epoch, ID));
    assert!(upload.get_part(&epoch, ID, 0).open_part(&epoch, ID, 0, &keys[0]).is_none());
}

#[test]
fn fuzz_part_opens_only_unmodified_and_under_its_own_code() {
    let Fixture { epoch, keys, mut rng } = Fixture::new(500);
    let part = split_fetch(&epoch, ID, &keys, create_short_header(), &TARGETS, &mut rng).0.get_part(&epoch, ID, 0);
    assert!(encode(&part).len() <= 80);
    // The next round's fetch has no polls.
    let header = FetchHeader { is_mailbox_only: true, ..FetchHeader::default() };
    let next_part = split_fetch(&epoch, ID, &keys, header, &TARGETS, &mut rng).0.get_part(&epoch, ID, 0);
    assert!(encode(&part).len() + encode(&next_part).len() <= 2 * 56);
    qpost_simulation::fuzz_values(std::slice::from_ref(&part), 2000, |mutated| {
        assert_eq!(mutated.open_part(&epoch, ID, 0, &keys[0]).is_some(), mutated == part);
    });
    assert!(part.open_part(&Epoch { code_lanes: 60, ..epoch }, ID, 0, &keys[0]).is_none());
}

#[test]
fn longest_short_window_fits_the_upload_of_a_large_network() {
    for holder_count in [1000, 4900, 5000, 10_000] {
        let parameters = Parameters::derive_defaults(holder_count, 50_000, Duration::from_secs(60), 0);
        let scheme = FetchScheme::from_parameters(&parameters, holder_count);
        let input_rows = scheme.get_input_rows(&Window::from_end(1 << 40));
        assert!(input_rows <= scheme.get_max_input_rows(), "holder_count {holder_count} needs {input_rows} rows");
    }
}

#[test]
fn largest_header_fits_its_padding() {
    let range = LaggingRange { distance: u32::MAX, row_count: u32::MAX, level: u8::MAX };
    let lagging_ranges = [range; MAX_LAGGING_RANGES].into();
    let line = 1 << 39;
    let pages = crate::window::PageWindow {
        first_line: line,
        end_line: line,
        slice_count: u16::MAX,
        long_line_count: line,
        legacy_rows: (1 << 47, 1 << 47),
    };
    let window = Window {
        pages,
        end: u64::MAX,
        depth: Depth::Available(1 << 47),
        phase: u8::MAX,
        substitution: Substitution::Repeat(u8::MAX),
        has_previous_pass: true,
        lagging_ranges,
    };
    let header = FetchHeader { window, request: LongRequest::new(u64::MAX, u8::MAX), ..FetchHeader::default() };
    assert!(encode(&header).len() <= MAX_HEADER_BYTES);
}
