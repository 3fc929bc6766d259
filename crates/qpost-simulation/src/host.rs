//! One run of a host, from its start to its crash.

use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use qpost_runtime::{Clock, Entropy, Environment, MemoryDisk, Rng};
use rand::RngExt;
use tokio::runtime::{Builder, Runtime};

use crate::HostId;
use crate::network::Network;
use crate::sockets::SimulatedSockets;

pub(crate) struct Process {
    pub(crate) runtime: Runtime,
    pub(crate) is_paused: bool,
    sockets: SimulatedSockets,
    entropy: Entropy,
}

/// How far a host's wall clock is ahead.
#[derive(Default)]
pub(crate) struct ClockError {
    /// An environment keeps the value that this had at its creation.
    pub(crate) offset_millis: i64,
    /// Every environment reads the current value.
    pub(crate) step_millis: Arc<AtomicI64>,
}

impl Process {
    pub(crate) fn new(network: &Arc<Network>, host: HostId, rng: &mut Rng) -> Self {
        let seed: u64 = rng.random();
        let mut builder = Builder::new_current_thread();
        #[cfg(tokio_unstable)]
        builder.rng_seed(tokio::runtime::RngSeed::from_bytes(&seed.to_le_bytes()));
        let runtime = builder.enable_time().start_paused(true).build().expect("a runtime without I/O always builds");
        let sockets = {
            let _guard = runtime.enter();
            let clock = Clock::from_virtual_time(network.now.load(Relaxed));
            let crash_count = network.get_interface(host).crash_count.load(Relaxed);
            SimulatedSockets { network: network.clone(), host, clock, crash_count }
        };
        Self { runtime, is_paused: false, sockets, entropy: Entropy::from_seed(seed) }
    }

    pub(crate) fn create_environment(&self, disk: &MemoryDisk, clock_error: &ClockError) -> Environment {
        Environment {
            sockets: Arc::new(self.sockets.clone()),
            disk: Arc::new(disk.clone()),
            clock: self
                .sockets
                .clock
                .with_offset(clock_error.offset_millis)
                .with_adjustment(clock_error.step_millis.clone()),
            entropy: self.entropy.clone(),
        }
    }

    /// Runs the tasks from time `start` to time `end`, and delivers each packet at its arrival time.
    pub(crate) fn run_step(&self, start: u64, end: u64) {
        let SimulatedSockets { network, host, clock, .. } = &self.sockets;
        self.runtime.block_on(async {
            if let paused_millis @ 1.. = start.saturating_sub(clock.get_unix_millis()) {
                tokio::time::advance(Duration::from_millis(paused_millis)).await;
            }
            let ingress = &network.get_interface(*host).ingress;
            let get_next_arrival = || ingress.lock().get_next_arrival().filter(|&arrival| arrival < end);
            while let Some(arrival) = get_next_arrival() {
                clock.sleep_until(arrival).await;
                network.deliver_packets(*host, arrival + 1);
            }
            clock.sleep_until(end).await;
        });
    }
}
