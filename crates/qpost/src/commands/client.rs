//! `qpost client`: creating, running and inspecting a client.

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::Subcommand;
use qpost_admin::{listen_for_shutdown, load_token};
use qpost_client::local::{LocalClient, run_daemon};
use qpost_client::{ClientStatus, MailboxHealth, init_client};
use qpost_protocol::ClientId;
use qpost_protocol::admission::Invitation;
use qpost_runtime::Environment;
use serde::Serialize;

use super::mail::escape_line;
use crate::logging::{LogFormat, init_logging};
use crate::output::{print_fields, print_json, print_line};

/// The subcommands of `qpost client`.
#[derive(Subcommand)]
pub enum ClientCommand {
    /// Generate a client's keys from an invitation
    Init {
        /// The directory to create
        #[arg(long = "dir", value_name = "DIRECTORY")]
        directory: PathBuf,
        /// The invitation: the string itself, a file, or - for standard input
        invitation: String,
    },
    /// Send and fetch in every round, and serve the local API, until SIGTERM or SIGINT
    Run {
        /// The client's directory
        #[arg(long = "dir", value_name = "DIRECTORY")]
        directory: PathBuf,
        /// The loopback port of the local API; 0 selects a free one
        #[arg(long, value_name = "PORT", default_value_t = 0)]
        api_port: u16,
    },
    /// Show the connection, the backlog and whether it is safe to go offline
    Status {
        /// The client's directory
        #[arg(long = "dir", value_name = "DIRECTORY")]
        directory: PathBuf,
        /// Print a JSON object
        #[arg(long)]
        json: bool,
    },
}

#[derive(Serialize)]
struct StatusOutput<'a> {
    is_running: bool,
    epoch: Option<u64>,
    #[serde(flatten)]
    status: &'a ClientStatus,
}

/// Runs a subcommand of `qpost client`.
pub fn run_client(command: ClientCommand) -> Result<()> {
    match command {
        ClientCommand::Init { directory, invitation } => create_client(&directory, &invitation),
        ClientCommand::Run { directory, api_port } => {
            init_logging(LogFormat::Text);
            super::run_future(async { Ok(run_daemon(&directory, api_port, listen_for_shutdown()?).await?) })
        }
        ClientCommand::Status { directory, json } => {
            let status = &LocalClient::new(&directory).get_status()?;
            let epoch = status.network.as_ref().and_then(|network| network.epoch);
            match json {
                true => print_json(&StatusOutput { is_running: status.network.is_some(), epoch, status }),
                false => print_fields(&describe_status(status)),
            }
        }
    }
}

fn create_client(directory: &Path, invitation: &str) -> Result<()> {
    let invitation: Invitation<ClientId> = load_token(invitation)?;
    let admission = init_client(&Environment::from_directory(directory)?, &invitation)?;
    let name = escape_line(&admission.grant.value.name);
    print_line(format!("Created client {name}. Start it with: qpost client run --dir {}", directory.display()))
}

fn describe_status(status: &ClientStatus) -> Vec<(&'static str, String)> {
    let mut fields = Vec::new();
    let mut add_field = |label, value: &str| fields.push((label, escape_line(value)));
    add_field(
        "client",
        &format!("{} (id {}), {} admitted clients known", status.name, status.id, status.directory_length),
    );
    add_field("daemon", if status.network.is_some() { "running" } else { "not running" });
    if let Some(network) = &status.network {
        if let Some((epoch, threshold)) = network.epoch.zip(network.privacy_threshold) {
            add_field("epoch", &format!("{epoch}, private against any {threshold} servers"));
        }
        if let Some(round) = network.last_saved_round {
            add_field("committee", &format!("{} members connected, last saved round {round}", network.connected_count));
        }
        add_field("clock", &format!("corrected by {:+} ms", network.clock_offset_millis));
        if let Some(problem) = &network.problem {
            add_field("problem", problem);
        }
    }
    add_field("inbox", &format!("{} messages, {} cells still to fetch", status.inbox_count, status.pending_poll_count));
    match status.mailbox {
        MailboxHealth::Ok => {}
        MailboxHealth::Overflow => {
            add_field("mailbox", "overflowed: more new cells than it can name, so none of them is fetched")
        }
        MailboxHealth::Corrupt => add_field("mailbox", "the latest reply was corrupt; the next round reads it again"),
    }
    let progress = match status.unsent_message_count {
        0 => "all saved, so it is safe to go offline".to_owned(),
        count => format!("{count} not saved yet"),
    };
    add_field("outbox", &format!("{} messages, {progress}", status.outbox_count));
    fields
}
