//! Runs the hosts of one step on several threads.

use rayon::prelude::*;
use tracing::Span;

use crate::host::Process;
use crate::panics::detect_panic;

/// Runs each process that is not paused from time `start` to time `end`, and returns each host's first panic.
pub(crate) fn run_parallel_step(hosts: Vec<(Option<&Process>, &Span)>, start: u64, end: u64) -> Vec<Option<String>> {
    let run_host = |(process, span): (Option<&Process>, &Span)| {
        let process = process.filter(|process| !process.is_paused)?;
        span.in_scope(|| detect_panic(|| process.run_step(start, end)))
    };
    // Busy hosts are often adjacent, so any single host must be available to an idle thread.
    hosts.into_par_iter().with_max_len(1).map(run_host).collect()
}
