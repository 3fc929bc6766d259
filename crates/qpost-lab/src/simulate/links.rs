//! The latency and bandwidth of a simulated network.

use std::num::{NonZeroU32, NonZeroU64};
use std::time::Duration;

use qpost_simulation::Options;

/// The interval between the indices of slow servers.
const SLOW_SERVER_INTERVAL: usize = 10;

/// The links of a simulation.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct LinkOptions {
    /// The time of every round trip [default: 20 to 60, drawn for each packet]
    #[arg(long, value_parser = clap::value_parser!(u64).range(20..))]
    pub round_trip_millis: Option<u64>,
    /// The bandwidth of each server, in each direction [default: unlimited]
    #[arg(long)]
    pub link_mbit_per_second: Option<NonZeroU32>,
    /// The bandwidth of every tenth server instead
    #[arg(long)]
    pub slow_link_mbit_per_second: Option<NonZeroU32>,
}

impl LinkOptions {
    pub(super) fn build_simulation_options(&self) -> Options {
        match self.round_trip_millis.map(|millis| Duration::from_millis(millis / 2)) {
            Some(latency) => Options { min_latency: latency, max_latency: latency, ..Options::default() },
            None => Options::default(),
        }
    }

    pub(super) fn get_mbit_per_second(&self, server: usize) -> Option<NonZeroU32> {
        let is_slow = server % SLOW_SERVER_INTERVAL == SLOW_SERVER_INTERVAL - 1;
        self.slow_link_mbit_per_second.filter(|_| is_slow).or(self.link_mbit_per_second)
    }

    pub(super) fn get_bits_per_second(&self, server: usize) -> Option<NonZeroU64> {
        NonZeroU64::new(1_000_000 * u64::from(self.get_mbit_per_second(server)?.get()))
    }
}
