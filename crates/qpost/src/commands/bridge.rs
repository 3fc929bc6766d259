//! `qpost bridge`. It installs no logger, so that no setting can make a library write about a client.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use clap::Args;
use qpost_admin::{Bridge, BridgeSettings, listen_for_shutdown, load_token};
use qpost_runtime::{MemoryDisk, create_system_environment};

use crate::output::print_remark;

/// The arguments of `qpost bridge`.
#[derive(Args)]
pub struct BridgeArgs {
    /// A monitoring credential, with which it learns the servers: the token, a file that holds it, or - for standard input
    credential: String,
    /// The address for the HTTPS proxy; only a proxy on this machine can state a client's address
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7480")]
    listen: String,
    /// The file that keeps the current membership between runs; it is created if absent
    #[arg(long, value_name = "FILE")]
    members: Option<PathBuf>,
    /// Also connect to loopback and private addresses; any volunteer can then name a host in this machine's network
    #[arg(long)]
    allow_private_addresses: bool,
    /// The most clients; each needs about 25 file descriptors
    #[arg(long, value_name = "N", default_value = "2000")]
    max_clients: NonZeroUsize,
    /// The most clients with one IPv4 address or IPv6 /64
    #[arg(long, value_name = "N", default_value = "64")]
    max_clients_per_address: NonZeroUsize,
}

/// Runs a bridge until a termination signal.
pub fn run_bridge(args: BridgeArgs) -> Result<()> {
    let credential = load_token(&args.credential)?;
    let settings = BridgeSettings {
        listen_address: args.listen,
        members_path: args.members,
        allows_private_addresses: args.allow_private_addresses,
        max_client_count: args.max_clients.get(),
        max_source_client_count: args.max_clients_per_address.get(),
    };
    super::run_future(async {
        let (environment, shutdown) = (create_system_environment(Arc::new(MemoryDisk::new())), listen_for_shutdown()?);
        let bridge = Bridge::start_listening(environment, credential, settings).await?;
        print_remark(format!("Listening on {}.", bridge.get_address()?));
        tokio::select! {
            biased;
            () = shutdown => Ok(()),
            never = bridge.serve_clients(|state| print_remark(state)) => match never {},
        }
    })
}
