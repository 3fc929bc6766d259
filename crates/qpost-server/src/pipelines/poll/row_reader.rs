//! The dropbox reads of a poll's scan, which end when its fetches expire.
//!
//! A blocking scan cannot be dropped. Without this, expired scans would pile up, each with its buffers.
//!
//! Each strided row is a read of its own, and a slow disk needs over a round for them in turn. It therefore gets several requests at once.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use qpost_dropbox::{CodeStore, Dropbox};
use qpost_field::Fp;
use qpost_mpc::poll::{ReadPart, RowSource};
use qpost_protocol::code::Code;
use tokio::time::Instant;

use super::row_cache::RowCache;

/// The most reads of one scan that wait for the disk at once.
const MAX_CONCURRENT_READS: usize = 16;
/// A read that takes longer has waited for the disk. A thread starts in a fraction of this time.
pub const SLOW_READ_DURATION: Duration = Duration::from_micros(400);
/// The most elements of one of the concurrent reads of consecutive rows, unless a row has more.
const PART_ELEMENTS: usize = 30 << 10;

/// The time for which a scan has waited for reads.
pub type ReadDuration = Mutex<Duration>;

pub struct RowReader {
    store: Arc<CodeStore>,
    code: Code,
    /// Only the short windows have one, since they share their rows.
    cache: Option<Arc<RowCache>>,
    /// The calls in progress, of which nested ones are not timed again.
    call_count: AtomicUsize,
    guard: Weak<ReadDuration>,
}

/// Returns a reader of the rows in `code`, and a guard after whose drop every read fails.
pub fn open_row_reader(dropbox: &Dropbox, code: Code, cache: Option<Arc<RowCache>>) -> (RowReader, Arc<ReadDuration>) {
    let store = dropbox.open_code(code);
    let guard = Arc::default();
    (RowReader { store, code, cache, call_count: 0.into(), guard: Arc::downgrade(&guard) }, guard)
}

/// Returns `read_part(index)` for each index below `count`, unless one fails. It adds threads once a read is slow, which none
/// is on virtual time.
fn run_concurrently(count: usize, read_part: &ReadPart<'_>) -> Option<Vec<Vec<Fp>>> {
    let (parts, next_index) = (Vec::from_iter((0..count).map(|_| OnceLock::new())), AtomicUsize::new(0));
    let read_next = || {
        let index = next_index.fetch_add(1, Ordering::Relaxed);
        let slot = parts.get(index)?;
        let Some(part) = read_part(index) else {
            next_index.fetch_max(count, Ordering::Relaxed);
            return None;
        };
        slot.set(part).ok()
    };
    std::thread::scope(|scope| {
        let (mut start, mut thread_count) = (Instant::now(), 1);
        while read_next().is_some() {
            if std::mem::replace(&mut start, Instant::now()).elapsed() > SLOW_READ_DURATION {
                let needed_count = count.saturating_sub(next_index.load(Ordering::Relaxed)).min(MAX_CONCURRENT_READS);
                for _ in thread_count..needed_count {
                    // Without a further thread, this one reads the rest.
                    _ = std::thread::Builder::new().spawn_scoped(scope, || while read_next().is_some() {});
                }
                thread_count = thread_count.max(needed_count);
            }
        }
    });
    parts.into_iter().map(OnceLock::into_inner).collect()
}

impl RowReader {
    /// Runs `read` unless the guard has been dropped, and adds its time to the guard.
    fn time_call<T>(&self, read: impl FnOnce() -> Option<T>) -> Option<T> {
        let (is_outermost, start) = (self.call_count.fetch_add(1, Ordering::Relaxed) == 0, Instant::now());
        let result = (self.guard.strong_count() > 0).then(read).flatten();
        self.call_count.fetch_sub(1, Ordering::Relaxed);
        if is_outermost {
            *self.guard.upgrade()?.lock() += start.elapsed();
        }
        result
    }

    fn read_stored_rows(&self, rows: Range<u64>) -> Option<Vec<Fp>> {
        self.store.read_rows(rows).inspect_err(|error| tracing::warn!(%error, "cannot scan the dropbox")).ok()
    }
}

impl RowSource for RowReader {
    fn has_rows(&self, rows: Range<u64>) -> bool {
        self.store.has_rows(rows)
    }

    fn read_rows(&self, rows: Range<u64>) -> Option<Vec<Fp>> {
        self.time_call(|| match &self.cache {
            Some(cache) if rows.end == rows.start + 1 => {
                cache.read_row(self.code, rows.start, || self.read_stored_rows(rows.clone()))
            }
            Some(cache) if cache.is_disk_slow() => {
                let part_rows = (PART_ELEMENTS / self.code.get_row_elements()).max(1);
                let starts = Vec::from_iter(rows.clone().step_by(part_rows));
                let read_part =
                    |index: usize| self.read_stored_rows(starts[index]..rows.end.min(starts[index] + part_rows as u64));
                Some(run_concurrently(starts.len(), &read_part)?.concat())
            }
            _ => self.read_stored_rows(rows),
        })
    }

    fn read_parts(&self, count: usize, read_part: &ReadPart<'_>) -> Option<Vec<Vec<Fp>>> {
        self.time_call(|| run_concurrently(count, read_part))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use qpost_runtime::{Environment, MemoryDisk};

    use super::*;

    #[test]
    fn reads_fail_once_the_guard_is_dropped() {
        let dropbox = Dropbox::open(&Environment::from_disk(Arc::new(MemoryDisk::new())), 12).unwrap();
        let (reader, guard) = open_row_reader(&dropbox, Code::from_lanes(2), None);
        assert!(reader.read_rows(0..0).is_some());
        drop(guard);
        assert!(reader.read_rows(0..0).is_none());
    }

    /// The reads after the first end only once 16 of them wait.
    #[test]
    fn slow_read_starts_16_concurrent_ones_whose_results_keep_their_order() {
        let barrier = Barrier::new(MAX_CONCURRENT_READS);
        let read_part = |index: usize| {
            match index {
                0 => std::thread::sleep(2 * SLOW_READ_DURATION),
                _ => _ = barrier.wait(),
            }
            Some(vec![Fp::new(index as u32)])
        };
        assert!(run_concurrently(49, &read_part).unwrap().concat().into_iter().eq((0..49).map(Fp::new)));
    }

    #[test]
    fn one_failed_read_fails_all() {
        assert!(run_concurrently(9, &|index| (index != 7).then(Vec::new)).is_none());
    }
}
