use std::collections::BTreeSet;
use std::time::Duration;

use super::*;
use crate::fixtures::Fixture;
use crate::parameters::Parameters;
use crate::poll::FetchScheme;
use crate::selector::{MAX_SELECTOR_LENGTH, get_entry_pair};
use crate::table::PageShape;

const ROUND_ROWS: u64 = 430;

fn create_scheme() -> FetchScheme {
    FetchScheme::from_epoch(&Fixture::new(500).epoch)
}

#[test]
fn every_level_scans_every_row_in_both_rounds_of_a_pass_before_it_expires() {
    let (levels, rows) = (create_scheme().levels, 1_000_000..1_003_000);
    let mut round_counts = vec![vec![0; levels.get_level_count()]; 3000];
    for round in rows.start / ROUND_ROWS..rows.end / ROUND_ROWS + 10_250 {
        for (level, range) in Window::from_end(round * ROUND_ROWS).iter_ranges(&levels, round).enumerate() {
            for index in intersect_rows(&range.indices, &range.class.get_indices(&rows)) {
                round_counts[(range.class.get_row(index) - rows.start) as usize][level] += 1;
            }
        }
    }
    for (row, counts) in rows.zip(round_counts) {
        assert!(counts.iter().all(|&count| count >= PASS_ROUNDS), "row {row} has {counts:?}");
    }
}

#[test]
fn repeat_has_the_old_rows_of_the_earlier_pass_and_the_same_length() {
    let (levels, window) = (create_scheme().levels, Window::from_end(9_000_000));
    let repeat = Window { substitution: Substitution::Repeat(3), ..window };
    assert_eq!(repeat.count_row_entries(&levels), window.count_row_entries(&levels));
    for round in [94, 100] {
        for range in window.iter_ranges(&levels, round).skip(levels.get_level_count() - REPEATED_LEVEL_COUNT) {
            let mut rows = range.indices.map(|index| range.class.get_row(index));
            assert!(rows.all(|row| repeat.find_row_entry(&levels, 100, row).is_some()));
        }
    }
}

#[test]
fn substitutions_keep_the_length_and_the_last_levels_in_every_epoch() {
    for (server_count, client_count) in [(10, 3), (60, 2000), (200, 20_000), (500, 5000), (1000, 50_000)] {
        let parameters = Parameters::derive_defaults(server_count, client_count, Duration::from_secs(60), 0);
        let FetchScheme { threshold, code, .. } = FetchScheme::from_parameters(&parameters, server_count);
        for holder_count in 7 * server_count / 10..server_count + 5 {
            let (levels, common) =
                (FetchScheme::new(&parameters, threshold, code, holder_count).levels, Window::from_end(1 << 40));
            let list_rows = |window: Window| Vec::from_iter(window.iter_spans(&levels, 7));
            let extended = Window { substitution: Substitution::Extension, ..common };
            let repeat = Window { substitution: Substitution::Repeat(3), ..common };
            assert_eq!(list_rows(extended)[1..], *list_rows(common).last_chunk::<REPEATED_LEVEL_COUNT>().unwrap());
            assert_eq!(list_rows(repeat)[..MIN_REPLACED_LEVEL], list_rows(common)[..MIN_REPLACED_LEVEL]);
            let entry_count = common.count_row_entries(&levels);
            assert_eq!([extended, repeat].map(|window| window.count_row_entries(&levels)), [entry_count; 2]);
            assert!(Window { depth: Depth::Recent, ..extended }.count_row_entries(&levels) <= entry_count);
            assert_eq!(Window { depth: Depth::Dense, ..extended }.count_row_entries(&levels), levels.get_dense_rows());
        }
    }
}

#[test]
fn phases_have_distinct_classes_only_in_the_first_levels() {
    let levels = create_scheme().levels;
    for (index, Level { stride, .. }) in levels.iter_levels().enumerate() {
        let get_class =
            |phase| Window { phase, ..Window::from_end(0) }.iter_ranges(&levels, 7).nth(index).unwrap().class;
        let expected_count = if stride <= MAX_PHASED_STRIDE { stride.min(PHASE_COUNT.into()) } else { 1 };
        assert_eq!(BTreeSet::from_iter((0..PHASE_COUNT).map(get_class)).len() as u64, expected_count);
    }
}

const PAGES: PageWindow = PageWindow {
    first_line: 5000,
    end_line: 15_080,
    slice_count: 14,
    long_line_count: 4320,
    legacy_rows: (900, 800_000),
};

#[test]
fn short_windows_cover_every_short_and_index_page_and_long_ones_the_long_pages() {
    let (scheme, window) = (create_scheme(), Window { pages: PAGES, ..Window::from_end(9_000_000) });
    assert!(window.count_pages(&scheme) <= scheme.get_page_capacity());
    let is_covered = |window: Window, pass_count: u64, kind, mut indices: Range<u64>| {
        let passes = Vec::from_iter((0..pass_count).map(|pass| window.list_pages(&scheme, PASS_ROUNDS * pass)));
        indices.all(|index| passes.iter().any(|pages| pages.find_entry(kind, index).is_some()))
    };
    let [short, long, tags] = PageShape::ALL.map(PageKind::Table);
    assert!(is_covered(window, 1, short, 829 * 14..838 * 14) && is_covered(window, 31, short, 277 * 14..838 * 14));
    assert!(is_covered(window, 131, PageKind::Index, 4..4279) && !is_covered(window, 1, long, 27 * 392..27 * 392 + 1));
    assert!(is_covered(window.with_lagging_rows(0..9, 0), 1, long, 19 * 392..28 * 392));
    assert!(is_covered(window, 31, tags, 385 * 5..1163 * 5));
}

#[test]
fn fuzz_valid_window_gives_its_rows_and_pages_distinct_entries_within_its_selector() {
    let (scheme, common) = (create_scheme(), Window { pages: PAGES, ..Window::from_end(9_000_000) });
    let long = common.with_lagging_rows(4_000_000..8_400_000, 0).with_lagging_rows(5..4_000_000, 6);
    let windows = [
        Window::default(),
        Window::from_end(3000),
        Window { substitution: Substitution::Repeat(2), phase: 5, ..common },
        long,
        Window { substitution: Substitution::Extension, ..common },
    ];
    qpost_simulation::fuzz_values(&windows, 2000, |window| {
        if !window.is_valid(&scheme.levels) {
            return;
        }
        let mut end_entry = 0;
        for range in window.iter_ranges(&scheme.levels, 77).filter(|range| !range.indices.is_empty()) {
            let last_row = range.class.get_row(range.indices.end - 1);
            assert!(range.first_entry >= end_entry && last_row < window.end);
            end_entry = range.find_entry(last_row).unwrap() + 1;
        }
        assert!(end_entry <= window.count_row_entries(&scheme.levels));
        for (_, range) in window.list_pages(&scheme, 77).ranges {
            assert!(range.first_entry >= end_entry);
            end_entry = range.first_entry + range.indices.count() as u64;
        }
        let length = scheme.get_selector_length(&window);
        assert!(get_entry_pair(end_entry.saturating_sub(1))[1] < length && length <= MAX_SELECTOR_LENGTH);
        assert!(scheme.get_input_rows(&window) <= scheme.get_max_input_rows());
    });
}

#[test]
fn window_with_a_field_beyond_its_limit_is_invalid() {
    let (levels, window) = (create_scheme().levels, Window::from_end(9_000_000));
    let longest = window.with_lagging_rows(0..MAX_LAGGING_ENTRIES, 0);
    assert!(longest.is_valid(&levels));
    for invalid in [
        longest.with_lagging_rows(0..1, 3),
        window.with_lagging_rows(0..1, levels.get_level_count()),
        Window { end: window.end - 1, ..longest },
        Window::from_end(1 << ROW_BITS),
        Window::from_end(1 << DISTANCE_BITS).with_lagging_rows(0..1, 0),
        Window { phase: PHASE_COUNT, ..window },
        Window { substitution: Substitution::Repeat(MAX_REPEAT_LAG + 1), ..window },
    ] {
        assert!(!invalid.is_valid(&levels), "{invalid:?}");
    }
}
