//! The single rows of the short windows, in memory, while the disk is slow.
//!
//! Those rows are public, and the same in both rounds of a pass. A server thus reads them before the round's deadline, and its
//! scan waits for few reads.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use parking_lot::Mutex;
use qpost_field::Fp;
use qpost_mpc::poll::RowSource;
use qpost_protocol::code::Code;
use qpost_protocol::poll::{FetchScheme, Window};
use qpost_protocol::window::PASS_ROUNDS;
use tokio::time::Instant;

use super::Polls;
use super::row_reader::{SLOW_READ_DURATION, open_row_reader};

/// The most elements of all cached rows. The strided rows of 50,000 clients on 1,000 servers have 5 million.
const MAX_CACHED_ELEMENTS: usize = 8 << 20;
/// The fraction of a round at which the rows of its polls are read. The previous round has normally committed by then.
const EARLY_READ_TIME: f64 = 0.6;
/// The early reads yield to the scan of the previous round.
const EARLY_READ_NICENESS: i32 = 10;
/// The fewest reads that show whether the disk is slow.
const MIN_SAMPLE_COUNT: u32 = 64;

#[derive(Default)]
struct CachedRows {
    /// Each row by the lanes of its code and its number, and the rounds since its last use.
    rows: BTreeMap<(usize, u64), (Vec<Fp>, u64)>,
    element_count: usize,
    is_disk_slow: bool,
    /// The number and the total duration of the reads since `is_disk_slow` was set.
    sample: (u32, Duration),
}

/// A stored row changes only in a restart of the network, which replaces this cache.
#[derive(Default)]
pub struct RowCache(Mutex<CachedRows>);

impl RowCache {
    /// Returns whether the mean recent read of a single row has waited for the disk.
    pub fn is_disk_slow(&self) -> bool {
        self.0.lock().is_disk_slow
    }

    /// Returns the cached `row` of `code`, or else `read_stored()`.
    pub fn read_row(&self, code: Code, row: u64, read_stored: impl FnOnce() -> Option<Vec<Fp>>) -> Option<Vec<Fp>> {
        let key = (code.get_lanes(), row);
        if let Some((elements, age)) = self.0.lock().rows.get_mut(&key) {
            *age = 0;
            return Some(elements.clone());
        }
        let start = Instant::now();
        let (elements, duration) = (read_stored()?, start.elapsed());
        let cached = &mut *self.0.lock();
        cached.sample = (cached.sample.0 + 1, cached.sample.1 + duration);
        if cached.sample.0 == MIN_SAMPLE_COUNT {
            // The rest of a round's reads may come from the page cache, so only `start_round` clears it.
            cached.is_disk_slow |= cached.sample.1 > MIN_SAMPLE_COUNT * SLOW_READ_DURATION;
        }
        if cached.is_disk_slow
            && cached.element_count + elements.len() <= MAX_CACHED_ELEMENTS
            && cached.rows.insert(key, (elements.clone(), 0)).is_none()
        {
            cached.element_count += elements.len();
        }
        Some(elements)
    }

    /// Judges the disk by the latest reads, and forgets the rows that the last round has not used.
    fn start_round(&self) {
        let cached = &mut *self.0.lock();
        if let (count @ MIN_SAMPLE_COUNT.., duration) = cached.sample {
            (cached.is_disk_slow, cached.sample) = (duration > count * SLOW_READ_DURATION, Default::default());
        }
        let max_age = if cached.is_disk_slow { PASS_ROUNDS } else { 0 };
        cached.rows.retain(|_, (_, age)| {
            *age += 1;
            *age < max_age
        });
        cached.element_count = cached.rows.values().map(|(elements, _)| elements.len()).sum();
    }
}

/// While the disk is slow, reads the strided rows of each round's common window before its deadline.
pub async fn run_early_reads(polls: &Polls) -> Infallible {
    let (context, cache) = (&polls.context, &polls.row_cache);
    let mut round = context.get_round();
    loop {
        context.sleep_until_round_time(round, EARLY_READ_TIME).await;
        round = context.get_round().max(round);
        cache.start_round();
        if cache.is_disk_slow() {
            let state = context.get_view().state.clone();
            let FetchScheme { code, levels, .. } = FetchScheme::from_epoch(&state.epoch);
            let window = Window::from_end(state.rows.end);
            let ranges = window.iter_ranges(&levels, round).filter(|range| range.class.get_stride() > 1);
            let rows = ranges.map(|range| range.clip_rows(&state.rows));
            let rows = rows.flat_map(|range| range.indices.map(move |index| range.class.get_row(index)));
            let (reader, _guard) = open_row_reader(&polls.dropbox, code, Some(cache.clone()));
            let rows = Vec::from_iter(
                rows.filter(|&row| reader.has_rows(row..row + 1)).take(MAX_CACHED_ELEMENTS / code.get_row_elements()),
            );
            let read_rows = move || {
                reader
                    .read_parts(rows.len(), &|index| reader.read_rows(rows[index]..rows[index] + 1).map(|_| Vec::new()))
            };
            tokio::select! {
                biased;
                _ = context.environment.run_with_niceness(EARLY_READ_NICENESS, read_rows) => {}
                () = context.sleep_until_round_time(round + 1, EARLY_READ_TIME) => {}
            }
        }
        round += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many of 100 rows in the code with `lanes` are not in `cache`. Each of those takes `read_duration`.
    fn count_misses(cache: &RowCache, lanes: usize, read_duration: Duration) -> usize {
        let is_missed = |&row: &u64| {
            let (expected, mut is_read) = (Some(vec![Fp::new(row as u32); lanes]), false);
            let elements = cache.read_row(Code::from_lanes(lanes), row, || {
                is_read = true;
                std::thread::sleep(read_duration);
                expected.clone()
            });
            assert!(elements == expected, "row is {row}");
            is_read
        };
        (0..100).filter(is_missed).count()
    }

    #[tokio::test(start_paused = true)]
    async fn fast_disk_has_no_cache() {
        let cache = RowCache::default();
        assert_eq!([2, 2].map(|lanes| count_misses(&cache, lanes, Duration::ZERO)), [100, 100]);
    }

    #[test]
    fn rows_of_a_slow_disk_are_kept_for_each_code_until_a_round_has_not_used_them() {
        let cache = RowCache::default();
        let count_misses = |lanes| count_misses(&cache, lanes, 2 * SLOW_READ_DURATION);
        assert_eq!([2, 2, 2, 3].map(count_misses), [100, 63, 0, 100]);
        cache.start_round();
        assert_eq!(count_misses(2), 0);
        cache.start_round();
        assert_eq!([2, 3].map(count_misses), [0, 100]);
    }
}
