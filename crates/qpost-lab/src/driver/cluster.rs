//! What the driver needs from real processes and from a simulation.

use anyhow::Result;
use qpost_admin::{AdminError, OrderFile, Organizer};

use crate::node::client::ClientCommand;
use crate::node::server::FaultPlan;
use crate::record::TimedObservation;
use crate::workload::Action;

/// The servers that [`Cluster::update_bootstrap`] adds. The newest may not have joined yet.
pub(crate) const BOOTSTRAP_SERVER_COUNT: usize = 4;

pub(crate) type OrderSigner<'a> = dyn Fn(&mut Organizer) -> Result<OrderFile, AdminError> + 'a;

/// The nodes of one machine or simulation. The clients are already started, and so are the
/// founding servers unless the run is distributed.
pub(crate) trait Cluster {
    fn get_unix_millis(&self) -> u64;
    /// Lets the nodes run until `unix_millis`, and returns all new observations.
    fn run_until(&mut self, unix_millis: u64) -> Result<Vec<TimedObservation>>;
    /// Admits and initializes the next server. Every machine calls this for every join.
    fn admit_server(&mut self, server: usize) -> Result<()>;
    fn start_server(&mut self, server: usize) -> Result<()>;
    /// Kills the server if it runs. It does not wait, so that the kills of one instant stay together.
    fn kill_server(&mut self, server: usize) -> Result<()>;
    /// Asks a running server to leave gracefully, without waiting.
    fn stop_server(&mut self, server: usize) -> Result<()>;
    /// Waits until a killed server adds no further observation, and no longer uses its disk.
    fn wait_for_exit(&mut self, _server: usize) {}
    fn set_server_paused(&mut self, server: usize, is_paused: bool) -> Result<()>;
    fn set_fault_plan(&mut self, server: usize, plan: FaultPlan) -> Result<()>;
    /// Copies the server's disk at one instant, as copy number `copy`.
    fn copy_disk(&mut self, server: usize, copy: usize) -> Result<()>;
    fn restore_disk(&mut self, server: usize, copy: usize) -> Result<()>;
    fn wipe_disk(&mut self, server: usize) -> Result<()>;
    fn command_client(&mut self, client: usize, command: ClientCommand) -> Result<()>;
    /// Adds the newest servers to a client, as its user would with `qpost client add-server`.
    fn update_bootstrap(&mut self, client: usize) -> Result<()>;
    /// Signs an order, and submits it in the background until it is confirmed.
    fn submit_order(&mut self, sign_order: &OrderSigner) -> Result<()>;
    /// Applies an action on the network, or one for which [`Action::is_simulation_only`] holds.
    fn apply_fault(&mut self, action: &Action) -> Result<()>;
}
