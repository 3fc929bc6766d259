use std::collections::BTreeSet;

use super::*;
use crate::code::Code;
use crate::codec::encode;
use crate::fixtures::{Fixture, ID, SHORT_HEADER, TARGETS};
use crate::window::{MAX_SELECTOR_LENGTH, MAX_WINDOW_ROWS, multiply_digits};

const LONG_HEADER: FetchHeader =
    FetchHeader { window: Window { start: 9, end: 9 + MAX_WINDOW_ROWS, has_sample: true }, ..SHORT_HEADER };

fn expand_digits(digits: &[Fp]) -> Vec<Fp> {
    (0..MAX_SELECTOR_LENGTH).map(|index| multiply_digits(digits, index)).collect()
}

#[test]
fn holders_obtain_a_sharing_of_scaled_pair_selectors() {
    for (holder_count, header) in [10, 20, 60, 500].into_iter().flat_map(|n| [(n, SHORT_HEADER), (n, LONG_HEADER)]) {
        let mut fixture = Fixture::new(holder_count);
        let (upload, secrets) = split_fetch(&fixture.epoch, ID, &fixture.keys, header, &TARGETS, &mut fixture.rng);
        let (Fixture { epoch, keys, .. }, scheme, window) = (&fixture, secrets.context.scheme, header.window);
        assert!(upload.is_well_formed(epoch, ID));
        let open_share = |index| upload.get_part(epoch, ID, index).open_part(epoch, ID, index, &keys[index]);
        let shares: Vec<_> = (0..holder_count).map(|index| open_share(index).unwrap().shares).collect();
        let first_lane = scheme.get_first_input_lane(ID.client, window);
        let elements = scheme.get_packing(window).unpack_elements(&fixture.reconstruct_secrets(
            &shares,
            scheme.input_lanes,
            first_lane,
        ));
        for (poll, elements) in secrets.polls.iter().zip(elements.chunks(elements.len() / FETCH_CELLS)) {
            let selector = if scheme.is_long(window) { expand_digits(elements) } else { elements.to_vec() };
            let expected = poll.iter().flat_map(|poll| {
                let entry = match poll.target {
                    PollTarget::Cell(row) => row - window.start,
                    PollTarget::IndexPage(row) => window.get_page_entry(scheme.code, row),
                };
                get_entry_pair(entry).into_iter().zip(poll.factors)
            });
            assert!(selector.into_iter().enumerate().filter(|&(_, element)| element != Fp::ZERO).eq(expected));
        }
    }
}

#[test]
fn upload_has_one_size_for_every_header() {
    for holder_count in [10, 60, 500] {
        let Fixture { epoch, keys, mut rng } = Fixture::new(holder_count);
        let headers = [FetchHeader::default(), SHORT_HEADER, FetchHeader { is_narrow: true, ..LONG_HEADER }];
        let sizes = headers.map(|header| encode(&split_fetch(&epoch, ID, &keys, header, &[None; 6], &mut rng).0).len());
        assert_eq!(BTreeSet::from(sizes).len(), 1, "{sizes:?}");
        assert!(sizes[0] <= 14_500, "{holder_count} holders: {sizes:?}");
    }
}

#[test]
fn invalid_window_is_refused_despite_a_valid_mac() {
    let Fixture { epoch, keys, .. } = Fixture::new(10);
    let header = FetchHeader { window: Window::from(0..MAX_WINDOW_ROWS + 1), ..SHORT_HEADER };
    let context = FetchContext { id: ID, nonce: Nonce::default(), scheme: FetchScheme::from_epoch(&epoch), header };
    let upload = FetchUpload::new(&epoch, &context, &keys, &[Fp::ZERO; FETCH_CELLS * LONG_POLL_ELEMENTS], [0; 32]);
    assert!(!upload.is_well_formed(&epoch, ID));
    assert!(upload.get_part(&epoch, ID, 0).open_part(&epoch, ID, 0, &keys[0]).is_none());
}

#[test]
fn truncated_upload_is_refused() {
    let Fixture { epoch, keys, mut rng } = Fixture::new(10);
    let (mut upload, _) = split_fetch(&epoch, ID, &keys, SHORT_HEADER, &TARGETS, &mut rng);
    upload.envelopes.truncate(1);
    assert!(!upload.is_well_formed(&epoch, ID));
    assert!(upload.get_part(&epoch, ID, 0).open_part(&epoch, ID, 0, &keys[0]).is_none());
}

#[test]
fn fuzz_part_opens_only_unmodified_and_under_its_own_code() {
    let Fixture { epoch, keys, mut rng } = Fixture::new(500);
    let part = split_fetch(&epoch, ID, &keys, SHORT_HEADER, &TARGETS, &mut rng).0.get_part(&epoch, ID, 0);
    assert!(encode(&part).len() <= 44);
    qpost_simulation::fuzz_values(std::slice::from_ref(&part), 2000, |mutated| {
        assert_eq!(mutated.open_part(&epoch, ID, 0, &keys[0]).is_some(), mutated == part);
    });
    assert!(part.open_part(&Epoch { code_lanes: 60, ..epoch }, ID, 0, &keys[0]).is_none());
}

#[test]
fn longest_short_window_fits_the_upload_of_a_large_network() {
    for holder_count in [1000, 4900, 5000, 10_000] {
        let scheme =
            FetchScheme::new(holder_count / 5, Code::from_membership(holder_count, holder_count / 5), holder_count);
        let input_rows = scheme.get_input_rows(Window::from(0..scheme.get_max_short_rows()));
        assert!(input_rows <= scheme.get_max_input_rows(), "holder_count {holder_count} needs {input_rows} rows");
    }
}
