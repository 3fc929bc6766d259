//! The latency, bandwidth and packet loss of a simulated network.

use std::num::NonZeroU32;
use std::time::Duration;

use anyhow::{Result, ensure};
use qpost_simulation::{Options, ProcessingTime};

use crate::fleet::FleetOptions;

/// The interval between the indices of slow servers.
const SLOW_SERVER_INTERVAL: usize = 10;
/// Fits the processor time of real servers in the reference network. See journal/simulation.md.
const PROCESSING_TIME: ProcessingTime =
    ProcessingTime { per_message: Duration::from_micros(62), per_byte: Duration::from_nanos(90) };

fn parse_percent(text: &str) -> Result<f64> {
    let percent = text.parse()?;
    ensure!((0.0..=50.0).contains(&percent), "expected 0 to 50");
    Ok(percent)
}

/// The links of a simulation.
#[derive(Clone, Copy, Debug, Default, PartialEq, clap::Args)]
pub struct LinkOptions {
    /// The time of every round trip [default: 20 to 60, drawn for each packet]
    #[arg(long, value_parser = clap::value_parser!(u64).range(20..))]
    pub round_trip_millis: Option<u64>,
    /// The bandwidth of each server, in each direction [default: unlimited]
    #[arg(long, conflicts_with = "uplink_range")]
    pub link_mbit_per_second: Option<NonZeroU32>,
    /// The bandwidth of every tenth server instead
    #[arg(long, conflicts_with = "uplink_range")]
    pub slow_link_mbit_per_second: Option<NonZeroU32>,
    /// How the servers' links differ
    #[command(flatten)]
    pub fleet: FleetOptions,
    /// The share of the packets from servers that is lost, and retransmitted as by TCP
    #[arg(long, default_value_t = 0.0, value_parser = parse_percent)]
    pub loss_percent: f64,
    /// The share of the pairs of founding servers that can never connect
    #[arg(long, default_value_t = 0.0, value_parser = parse_percent)]
    pub unconnected_percent: f64,
    /// Charge each server processor time for the messages and bytes that it receives
    #[arg(long)]
    pub processing_time: bool,
    /// Run the hosts of one seed on all cores (or RAYON_NUM_THREADS); the seed then no longer repeats the run
    #[arg(long)]
    pub parallel: bool,
}

impl LinkOptions {
    pub(super) fn build_simulation_options(&self) -> Options {
        let options = Options { is_parallel: self.parallel, ..Options::default() };
        match self.round_trip_millis.map(|millis| Duration::from_millis(millis / 2)) {
            Some(latency) => Options { min_latency: latency, max_latency: latency, ..options },
            None => options,
        }
    }

    pub(super) fn get_processing_time(&self) -> ProcessingTime {
        if self.processing_time { PROCESSING_TIME } else { ProcessingTime::default() }
    }

    /// Returns the probability of loss while the workload sets `loss_per_mille`.
    pub(super) fn get_loss_probability(&self, loss_per_mille: u32) -> f64 {
        (self.loss_percent / 100.0).max(f64::from(loss_per_mille) / 1000.0)
    }

    pub(super) fn get_mbit_per_second(&self, server: usize) -> Option<NonZeroU32> {
        let is_slow = server % SLOW_SERVER_INTERVAL == SLOW_SERVER_INTERVAL - 1;
        self.slow_link_mbit_per_second.filter(|_| is_slow).or(self.link_mbit_per_second)
    }

    pub(super) fn validate_rates(&self) -> Result<()> {
        ensure!(
            self.fleet == FleetOptions::default()
                || self.fleet.uplink_range.is_some()
                || self.link_mbit_per_second.is_some(),
            "--downlink-factor and --false-rate-percent need --uplink-range or --link-mbit-per-second"
        );
        Ok(())
    }
}
