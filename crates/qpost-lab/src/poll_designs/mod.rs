//! Compares the ways in which the selectors of polls can reach the servers.
//!
//! Each design answers the same round of fetches among servers in memory, and counts its bytes. The two that `qpost`
//! does not use omit MACs and the location of wrong shares, so their costs are lower bounds. See `journal/read-path.md`.

mod network;
mod reshared;
mod secret_points;
mod shared_batches;
mod traffic;

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use qpost_protocol::parameters::MIN_SERVERS;
use serde::Serialize;

use self::network::Network;
use self::traffic::generate_fetches;

/// A way in which selectors reach the servers.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum PollDesign {
    /// Servers reshare each selector to the lanes of public columns. This is the design of `qpost`
    Reshared,
    /// Clients deal their selectors in the lanes of secret columns
    SecretPoints,
    /// Clients share a batch in a second code, which repeats recent rows
    SharedBatches,
}

/// The design, the network and the traffic of a comparison.
#[derive(Clone, Debug, clap::Args)]
pub struct PollOptions {
    /// The design to run
    #[arg(long, value_enum)]
    pub design: PollDesign,
    /// The number of servers
    #[arg(long)]
    pub servers: u16,
    /// The number of clients
    #[arg(long)]
    pub clients: u32,
    /// The fraction of the clients that are online
    #[arg(long, default_value_t = 1.0)]
    pub online_fraction: f64,
    /// The mean length of a session, unless all clients are online
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..))]
    pub session_rounds: u32,
    /// Run only one of this many fetches, which bounds the memory
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    pub fetch_stride: u32,
    /// The seed of the traffic and the shares
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

/// The payload of one round's polls, without mailboxes.
#[derive(Debug, Serialize)]
pub struct PollCost {
    /// The fetches that ran.
    pub fetch_count: usize,
    /// Those with a long window.
    pub long_fetch_count: usize,
    /// The polled cells that clients have decoded, and found equal to the stored ones.
    pub verified_cell_count: usize,
    /// The mean bytes that a server sends to other servers in each step.
    pub bytes_by_step: BTreeMap<&'static str, u64>,
    /// The mean bytes that a server sends, also to clients.
    pub server_sent_bytes: u64,
    /// The mean bytes that a server receives, also from clients.
    pub server_received_bytes: u64,
    /// The bytes of the largest upload and the largest reply with both of its parts, to which all would be padded.
    pub client_bytes: u64,
}

/// Answers one round of fetches. Fails if a client decodes another cell than the stored one.
pub fn measure_poll_design(options: &PollOptions) -> Result<PollCost> {
    let PollOptions { servers, clients, online_fraction, .. } = *options;
    ensure!(usize::from(servers) >= MIN_SERVERS, "--servers is {servers}, but must be at least {MIN_SERVERS}");
    ensure!(clients > 0, "--clients must be positive");
    ensure!(
        (0.01..=1.0).contains(&online_fraction),
        "--online-fraction is {online_fraction}, but must be from 0.01 to 1"
    );
    let mut network = Network::new(servers, options.clients as usize, options.seed);
    let traffic = generate_fetches(options, &network.epoch, &mut network.rng)?;
    network.store_polled_rows(&traffic.fetches);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build()?;
    match options.design {
        PollDesign::Reshared => runtime.block_on(reshared::answer_fetches(&mut network, &traffic.fetches))?,
        PollDesign::SecretPoints => secret_points::answer_fetches(&mut network, &traffic.fetches)?,
        PollDesign::SharedBatches => runtime.block_on(shared_batches::answer_fetches(&mut network, &traffic))?,
    }

    let (mut counters, servers) = (network.counters, u64::from(servers));
    for ((_, step), bytes) in network.channels.get_sent_bytes() {
        counters.add_bytes(step.get_name(), bytes as usize);
    }
    let exchanged_bytes: u64 = counters.bytes_by_step.values().sum();
    Ok(PollCost {
        fetch_count: traffic.fetches.len(),
        long_fetch_count: traffic.fetches.iter().filter(|fetch| fetch.header.window.is_long()).count(),
        verified_cell_count: counters.verified_cell_count,
        bytes_by_step: counters.bytes_by_step.iter().map(|(&step, bytes)| (step, bytes / servers)).collect(),
        server_sent_bytes: (exchanged_bytes + counters.reply_sizes.iter().sum::<usize>() as u64) / servers,
        server_received_bytes: (exchanged_bytes + counters.upload_sizes.iter().sum::<usize>() as u64) / servers,
        client_bytes: [counters.upload_sizes, counters.reply_sizes]
            .iter()
            .filter_map(|sizes| sizes.iter().max())
            .sum::<usize>() as u64,
    })
}

#[cfg(test)]
mod tests {
    use qpost_protocol::window::PASS_ROUNDS;

    use super::*;

    #[test]
    fn every_design_reads_the_polled_cells_of_always_on_clients_and_of_short_sessions() {
        for online_fraction in [1.0, 0.2] {
            let [reshared, secret_points, shared_batches] =
                [PollDesign::Reshared, PollDesign::SecretPoints, PollDesign::SharedBatches].map(|design| {
                    let options = PollOptions {
                        design,
                        servers: 120,
                        clients: 2000,
                        online_fraction,
                        session_rounds: 30,
                        fetch_stride: 7,
                        seed: 1,
                    };
                    measure_poll_design(&options).unwrap()
                });
            let expected_count = reshared.verified_cell_count;
            assert!(expected_count > 0 && (reshared.long_fetch_count > 0) == (online_fraction < 1.0), "{reshared:?}");
            assert_eq!([secret_points.verified_cell_count, shared_batches.verified_cell_count], [expected_count; 2]);
            // A fetch with polls serves a whole pass. Secret points cost as much for six polls as for twelve.
            assert!(secret_points.client_bytes > 2 * (reshared.client_bytes / PASS_ROUNDS), "{secret_points:?}");
            assert!(4 * secret_points.client_bytes > 5 * reshared.client_bytes, "{secret_points:?}");
            assert!(shared_batches.server_sent_bytes > reshared.server_sent_bytes, "{shared_batches:?}");
        }
    }
}
