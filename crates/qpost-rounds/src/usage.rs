//! The bytes that the client has sent and received at its sockets.

use parking_lot::Mutex;
use qpost_net::Traffic;

/// The counters of every connection since the client was opened.
#[derive(Default)]
pub struct UsageMeter {
    /// Each counter, and the part of its bytes that has been taken.
    counters: Mutex<Vec<(Traffic, u64)>>,
}

impl UsageMeter {
    pub(crate) fn create_counter(&self) -> Traffic {
        let counter = Traffic::new();
        self.counters.lock().push((counter.clone(), 0));
        counter
    }

    /// Returns the bytes since the previous call.
    pub fn take_bytes(&self) -> u64 {
        let take_difference = |(counter, taken_bytes): &mut (Traffic, u64)| {
            let totals = counter.get_totals();
            let total_bytes = totals.bytes_sent + totals.bytes_received;
            total_bytes - std::mem::replace(taken_bytes, total_bytes)
        };
        self.counters.lock().iter_mut().map(take_difference).sum()
    }
}
