//! `qpost server`.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::{Args, Subcommand};
use indicatif::DecimalBytes;
use qpost_admin::volunteer::{
    ADMISSION_FILE, ServerConfig, ServerDiagnosis, diagnose_server, init_server_directory, install_server_genesis,
    run_server_directory,
};
use qpost_admin::{listen_for_shutdown, load_token};
use qpost_protocol::ServerId;
use qpost_protocol::admission::Invitation;

use super::run_future;
use crate::logging::init_logging;
use crate::output::{print_fields, print_json, print_line};

#[derive(Subcommand)]
pub enum ServerCommand {
    /// Generate the server's keys from an invitation
    Init {
        #[command(flatten)]
        directory: DirectoryArgs,
        /// The invitation: the token, a file that holds it, or - for standard input
        invitation: String,
        /// The public address at which other servers and clients reach this server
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
    /// Run the server until SIGTERM or SIGINT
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
        ServerCommand::Init { directory, invitation, address } => run_init(&directory.dir, &invitation, &address),
        ServerCommand::InstallGenesis { directory, genesis } => {
            install_server_genesis(&directory.dir, &load_token(&genesis)?)?;
            print_line(format!("Installed the genesis. Next: qpost server run --dir {}", directory.dir.display()))
        }
        ServerCommand::Run { directory, listen, metrics } => {
            let mut config = ServerConfig::read_config(&directory.dir)?;
            config.listen_address = listen.or(config.listen_address);
            config.metrics_address = metrics.or(config.metrics_address);
            init_logging(config.log_format);
            run_future(async { Ok(run_server_directory(&directory.dir, config, listen_for_shutdown()?).await?) })
        }
        ServerCommand::Status { directory, json } => {
            let diagnosis = diagnose_server(&directory.dir)?;
            if json { print_json(&diagnosis) } else { print_diagnosis(&diagnosis) }
        }
    }
}

fn run_init(directory: &Path, invitation: &str, address: &str) -> Result<()> {
    let invitation: Invitation<ServerId> = load_token(invitation)?;
    let id = init_server_directory(directory, &invitation, address)?.get_id();
    print_line(format!(
        "Initialized server {id}. Send {} to the organizer.",
        directory.join(ADMISSION_FILE).display()
    ))?;
    let directory = directory.display();
    print_line(if invitation.bootstrap.is_empty() {
        format!("Next, with the organizer's reply: qpost server install-genesis --dir {directory} genesis.txt")
    } else {
        format!("Next: qpost server run --dir {directory}")
    })
}

fn print_diagnosis(diagnosis: &ServerDiagnosis) -> Result<()> {
    print_line(format!("Server {} is {}helping.", diagnosis.id, if diagnosis.is_helping { "" } else { "not " }))?;
    for finding in &diagnosis.findings {
        let label = if finding.is_blocking { "problem" } else { "note" };
        print_line(format!("  {label}: {}\n    action: {}", finding.condition, finding.action))?;
    }
    let mut fields =
        vec![("operator", diagnosis.operator.escape_debug().to_string()), ("address", diagnosis.address.clone())];
    if let Some(status) = diagnosis.status.as_ref().filter(|_| diagnosis.is_running) {
        let commit = status.last_committed_round.map_or("none".into(), |round| round.to_string());
        let (sent, received) = (DecimalBytes(status.socket_bytes.sent), DecimalBytes(status.socket_bytes.received));
        fields.extend([
            ("round", format!("{} in epoch {}; last committed: {commit}", status.round, status.epoch)),
            (
                "connected",
                format!(
                    "{} of {} members; a round needs {}",
                    status.connected_count, status.member_count, status.quorum
                ),
            ),
            ("privacy threshold", status.threshold.to_string()),
            ("rounds served", format!("{} since the start", status.rounds_served)),
            ("dropbox", format!("{} rows, {} missing", status.retained_row_count, status.missing_row_count)),
            ("traffic", format!("{sent} sent, {received} received since the start")),
        ]);
    }
    fields.extend(
        diagnosis
            .projected_monthly_sent_bytes
            .map(|bytes| ("sent per month", format!("about {}", DecimalBytes(bytes)))),
    );
    fields.extend([("disk", DecimalBytes(diagnosis.disk_bytes).to_string()), ("endpoint", diagnosis.endpoint.clone())]);
    print_line("")?;
    print_fields(&fields)
}
