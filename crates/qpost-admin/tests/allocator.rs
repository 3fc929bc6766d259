//! This test measures its whole process, so it has its own binary.
#![cfg(target_os = "linux")]

#[cfg(test)]
mod tests {
    use std::hint::black_box;
    use std::sync::{Barrier, Mutex};

    const THREAD_COUNT: usize = 8;
    const WORK_KIBIBYTES: usize = 16 << 10;

    fn read_peak_kibibytes() -> usize {
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB")?.trim().parse().ok()).unwrap()
    }

    #[test]
    fn threads_reuse_the_memory_that_other_threads_have_freed() {
        qpost_admin::limit_allocator_arenas();
        let (work_lock, barrier, initial_peak) = (Mutex::new(()), Barrier::new(THREAD_COUNT), read_peak_kibibytes());
        let run_thread = || {
            let work_guard = work_lock.lock().unwrap();
            let mut buffers = Vec::from_iter((0..WORK_KIBIBYTES / 64).map(|_| black_box(vec![1u8; 64 << 10])));
            // A result that outlives the work keeps the heap from shrinking.
            let result = buffers.pop();
            drop((buffers, work_guard));
            barrier.wait();
            black_box(result);
        };
        std::thread::scope(|scope| (0..THREAD_COUNT).for_each(|_| _ = scope.spawn(run_thread)));
        let growth = read_peak_kibibytes() - initial_peak;
        assert!(growth < 3 * WORK_KIBIBYTES, "the peak RSS grew by {growth} KiB");
    }
}
