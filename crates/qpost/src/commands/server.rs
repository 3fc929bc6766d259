//! `qpost server`.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use clap::{Args, Subcommand};
use indicatif::DecimalBytes;
use qpost_admin::volunteer::{
    ADMISSION_FILE, ServerConfig, ServerDiagnosis, change_server_address, diagnose_server, init_server_directory,
    init_slot_directory, install_server_genesis, run_server_directory,
};
use qpost_admin::{OperatorGrant, ServerToken, load_server_token, load_token};
use qpost_protocol::ServerId;
use qpost_protocol::admission::{Endpoint, Invitation};

use super::run_future;
use crate::logging::init_logging;
use crate::output::{print_fields, print_json, print_line};

#[derive(Subcommand)]
pub enum ServerCommand {
    /// Generate the server's keys from an invitation or an operator grant
    Init {
        #[command(flatten)]
        directory: DirectoryArgs,
        /// The invitation or grant: the token, a file that holds it, or - for standard input
        invitation: String,
        /// The public address at which other servers and clients reach this server
        #[arg(long, value_name = "HOST:PORT")]
        address: String,
        /// The slot of the operator grant; once this server runs, it replaces the slot's earlier server
        #[arg(long, value_name = "ID")]
        slot: Option<u16>,
        /// The endpoint token that `server status` prints on a running server, in case those of the invitation have left
        #[arg(long, value_name = "ENDPOINT")]
        bootstrap: Vec<String>,
    },
    /// Change the public address of a stopped server that was initialized from an operator grant
    SetAddress {
        #[command(flatten)]
        directory: DirectoryArgs,
        /// The operator grant: the token, a file that holds it, or - for standard input
        grant: String,
        /// The new public address
        #[arg(long, value_name = "HOST:PORT")]
        address: String,
    },
    /// Install the organizer's genesis; only founding servers need this
    InstallGenesis {
        #[command(flatten)]
        directory: DirectoryArgs,
        /// The genesis file, or - for standard input
        genesis: String,
    },
    /// Run the server; SIGTERM or SIGINT makes it leave gracefully, and a second signal stops it at once
    Run {
        #[command(flatten)]
        directory: DirectoryArgs,
        /// The address to listen on; overrides listen_address in server.toml
        #[arg(long, value_name = "IP:PORT")]
        listen: Option<String>,
        /// The address of the Prometheus endpoint; overrides metrics_address in server.toml
        #[arg(long, value_name = "IP:PORT")]
        metrics: Option<SocketAddr>,
    },
    /// Show whether the server is helping, and what to fix
    Status {
        #[command(flatten)]
        directory: DirectoryArgs,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
}

#[derive(Args)]
pub struct DirectoryArgs {
    /// The server's directory
    #[arg(long)]
    dir: PathBuf,
}

pub fn run_server(command: ServerCommand) -> Result<()> {
    match command {
        ServerCommand::Init { directory, invitation, address, slot, bootstrap } => {
            let bootstrap = bootstrap.iter().map(|token| load_token(token)).collect::<Result<_, _>>()?;
            run_init(&directory.dir, load_server_token(&invitation)?, &address, slot.map(ServerId), bootstrap)
        }
        ServerCommand::SetAddress { directory, grant, address } => {
            let id = change_server_address(&directory.dir, &load_token(&grant)?, &address)?.get_id();
            print_line(format!(
                "Server {id} has the address {address}. Next: qpost server run --dir {}",
                directory.dir.display()
            ))
        }
        ServerCommand::InstallGenesis { directory, genesis } => {
            install_server_genesis(&directory.dir, &load_token(&genesis)?)?;
            print_line(format!("Installed the genesis. Next: qpost server run --dir {}", directory.dir.display()))
        }
        ServerCommand::Run { directory, listen, metrics } => {
            let mut config = ServerConfig::read_config(&directory.dir)?;
            config.listen_address = listen.or(config.listen_address);
            config.metrics_address = metrics.or(config.metrics_address);
            let _log_guard = init_logging(config.log_format);
            qpost_admin::limit_allocator_arenas();
            run_future(run_until_signalled(&directory.dir, config))
        }
        ServerCommand::Status { directory, json } => {
            let diagnosis = run_future(async { Ok(diagnose_server(&directory.dir).await?) })?;
            if json { print_json(&diagnosis) } else { print_diagnosis(&diagnosis) }
        }
    }
}

async fn run_until_signalled(directory: &Path, config: ServerConfig) -> Result<()> {
    let first_signal = super::listen_for_graceful_stop()?;
    let shutdown = async {
        first_signal.await;
        tracing::info!("leaving the network, which takes up to two rounds; a second signal stops the server at once");
    };
    Ok(run_server_directory(directory, config, shutdown).await?)
}

fn run_init(
    directory: &Path,
    mut token: ServerToken,
    address: &str,
    slot: Option<ServerId>,
    added_bootstrap: Vec<Endpoint>,
) -> Result<()> {
    let (ServerToken::Invitation(Invitation { bootstrap, .. }) | ServerToken::Grant(OperatorGrant { bootstrap, .. })) =
        &mut token;
    bootstrap.splice(..0, added_bootstrap);
    let is_founder = bootstrap.is_empty();
    let admission = match (token, slot) {
        (ServerToken::Grant(grant), _) => init_slot_directory(directory, &grant.select_slot(slot)?, address)?,
        (ServerToken::Invitation(invitation), None) => init_server_directory(directory, &invitation, address)?,
        (ServerToken::Invitation(_), Some(_)) => {
            bail!("--slot needs an operator grant, but the token is an invitation")
        }
    };
    let id = admission.get_id();
    let admission_path = directory.join(ADMISSION_FILE);
    let (admission_path, directory) = (admission_path.display(), directory.display());
    print_line(if is_founder {
        format!(
            "Initialized server {id}. Send {admission_path} to the organizer.\n\
             Next, with the organizer's reply: qpost server install-genesis --dir {directory} genesis.txt\n\
             If the network already runs, delete {directory} instead, and repeat this command with --bootstrap and the \
             endpoint that `qpost server status` prints on any running server."
        )
    } else {
        format!("Initialized server {id}. Next: qpost server run --dir {directory}")
    })
}

fn print_diagnosis(diagnosis: &ServerDiagnosis) -> Result<()> {
    print_line(format!("Server {} is {}helping.", diagnosis.id, if diagnosis.is_helping { "" } else { "not " }))?;
    for finding in &diagnosis.findings {
        let label = if finding.is_blocking { "problem" } else { "note" };
        print_line(format!("  {label}: {}\n    action: {}", finding.condition, finding.action))?;
    }
    print_line("")?;
    print_fields(&describe_server(diagnosis))
}

fn describe_server(diagnosis: &ServerDiagnosis) -> Vec<(&'static str, String)> {
    let format_traffic = |sent, received| format!("{} sent, {} received", DecimalBytes(sent), DecimalBytes(received));
    let mut fields = vec![
        ("operator", diagnosis.operator.escape_debug().to_string()),
        ("address", diagnosis.address.clone()),
        ("release", format!("{}, protocol version {}", env!("CARGO_PKG_VERSION"), diagnosis.protocol_version)),
    ];
    if let Some(status) = &diagnosis.status {
        let reachability = match diagnosis.is_reachable {
            Some(true) => "yes, other servers dial in",
            Some(false) => "no",
            None => "not known; no server has dialed in recently",
        };
        let (connected_count, member_count, quorum) = (status.connected_count, status.member_count, status.quorum);
        let offset = status.contacts.clock_offset_millis;
        let commit = status.last_committed_round.map_or("none".into(), |round| round.to_string());
        let held_count = status.retained_row_count.saturating_sub(status.missing_row_count);
        let repair = match (100 * u128::from(held_count)).checked_div(status.retained_row_count.into()) {
            None | Some(100) => "complete".to_owned(),
            Some(percent) => format!("{percent}%"),
        };
        let repair = match status.reencoding {
            Some(progress) => format!("{repair}; {} rows left to re-encode", progress.missing_row_count),
            None => repair,
        };
        fields.extend([
            ("reachable", reachability.into()),
            ("in the membership", if status.is_member { "yes" } else { "no" }.into()),
            ("connected", format!("{connected_count} of {member_count} members; a round needs {quorum}")),
            ("clock offset", offset.map_or("not known yet".into(), |millis| format!("{millis:+} ms"))),
            ("round", format!("{} in epoch {}; last committed: {commit}", status.round, status.epoch)),
            ("privacy threshold", status.threshold.to_string()),
            ("rounds served", format!("{} since the start", status.rounds_served)),
            ("repair", format!("{repair}: holds {held_count} of {} dropbox rows", status.retained_row_count)),
        ]);
    }
    let free_space = diagnosis.available_disk_bytes.map(|bytes| format!(", {} free", DecimalBytes(bytes)));
    fields.extend([
        ("disk", format!("{} used{}", DecimalBytes(diagnosis.disk_bytes), free_space.unwrap_or_default())),
        ("last 30 days", format_traffic(diagnosis.monthly_bytes.sent, diagnosis.monthly_bytes.received)),
    ]);
    let projection = diagnosis.projected_monthly_bytes;
    fields.extend(projection.map(|bytes| ("30 days at this rate", format_traffic(bytes.sent, bytes.received))));
    fields.extend(diagnosis.traffic_budget.map(|budget| {
        let [used, limit] = [budget.used_bytes, budget.limit_bytes].map(DecimalBytes);
        ("traffic limit", format!("{used} of {limit} used, with estimated headers; resets on {}", budget.reset_date))
    }));
    fields.push(("endpoint", diagnosis.endpoint.clone()));
    fields
}
