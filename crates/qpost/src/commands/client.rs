//! `qpost client`: creating, running and inspecting a client.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use qpost_admin::load_token;
use qpost_client::{ClientStatus, Identity, MailboxHealth, add_bootstrap_server, escape_line, init_protected_client};
use qpost_daemon::{
    DaemonError, DaemonOptions, KeyLease, LOCKED_STATUS, LeasedIdentity, parse_proxy_address, record_pending_proxy,
    run_daemon,
};
use qpost_protocol::ClientId;
use qpost_protocol::admission::{Endpoint, Invitation};
use serde::Serialize;

use super::backup::{describe_backups, forget_backups, recover_mail, restore_client, write_backup};
use super::device::{describe_lock, lock_client, unlock_client, wipe_directory};
use super::passphrase::{ProtectionArgs, choose_replacement, open_client, read_passphrase};
use super::reading::describe_reading;
use crate::arguments::{OptionalSeconds, parse_optional_seconds};
use crate::logging::{LogFormat, init_logging};
use crate::output::{print_fields, print_json, print_line, print_remark};

/// The subcommands of `qpost client`.
#[derive(Subcommand)]
pub enum ClientCommand {
    /// Generate a client's keys from an invitation
    Init {
        /// The directory to create
        #[arg(long = "dir", value_name = "DIRECTORY")]
        directory: PathBuf,
        /// The invitation, or an email or spreadsheet row that contains it: the text itself, a file, or - for standard input
        invitation: String,
        #[command(flatten)]
        protection: ProtectionArgs,
    },
    /// Send and fetch in every round, and serve the local API, until SIGTERM or SIGINT
    Run {
        /// The client's directory
        #[arg(long = "dir", value_name = "DIRECTORY")]
        directory: PathBuf,
        /// The loopback port of the local API; 0 selects that of the previous run, or else a free one
        #[arg(long, value_name = "PORT", default_value_t = 0)]
        api_port: u16,
        /// Connect to the servers only through this SOCKS5 proxy, such as Tor's 127.0.0.1:9050, also in later runs
        #[arg(long, value_name = "ADDRESS", value_parser = parse_proxy_address)]
        socks5: Option<String>,
        /// Connect directly, also in later runs, so that the servers see this device's IP address
        #[arg(long, conflicts_with = "socks5")]
        no_proxy: bool,
    },
    /// Add a server to ask for the current membership, after all known servers have left
    ///
    /// The server needs no trust. The client accepts a membership only with the signatures that lead to it from the
    /// last one that it knew. A running client uses the server within a round.
    AddServer {
        /// The client's directory
        #[arg(long = "dir", value_name = "DIRECTORY")]
        directory: PathBuf,
        /// The "qpost-endpoint:..." token that `qpost server status` prints, a file, or - for standard input
        endpoint: String,
    },
    /// Set, change or remove the passphrase
    ///
    /// The new one comes from QPOST_NEW_PASSPHRASE, from the file that QPOST_NEW_PASSPHRASE_FILE names, or from a prompt.
    Passphrase {
        /// The client's directory
        #[arg(long = "dir", value_name = "DIRECTORY")]
        directory: PathBuf,
        /// Remove the passphrase
        #[arg(long)]
        remove: bool,
    },
    /// Close the running client's page and commands until `client unlock`; mail and traffic go on as before
    Lock {
        /// The client's directory
        #[arg(long = "dir", value_name = "DIRECTORY")]
        directory: PathBuf,
        /// Do not lock now, but whenever nobody has used the client for a time such as 90s or 10m; off ends that
        #[arg(long, value_name = "TIME", value_parser = parse_optional_seconds)]
        after_idle: Option<OptionalSeconds>,
        /// Stop the client, which removes its keys from memory; the servers see it go offline
        #[arg(long, conflicts_with = "after_idle")]
        stop: bool,
    },
    /// Open a locked client with its passphrase
    Unlock {
        /// The client's directory
        #[arg(long = "dir", value_name = "DIRECTORY")]
        directory: PathBuf,
    },
    /// Stop the client, and erase its keys and all messages for good; it needs no passphrase
    Wipe {
        /// The client's directory
        #[arg(long = "dir", value_name = "DIRECTORY")]
        directory: PathBuf,
        /// Do not ask
        #[arg(long, short)]
        yes: bool,
    },
    /// Write the keys and all messages to one file, under the client's passphrase
    ///
    /// The two newest backups also decrypt the mail that the client receives later. That needs the passphrase, even while
    /// the client runs.
    Backup {
        /// The client's directory
        #[arg(long = "dir", value_name = "DIRECTORY")]
        directory: PathBuf,
        /// The file to create
        file: PathBuf,
        #[command(flatten)]
        protection: ProtectionArgs,
    },
    /// Create a client from a backup; never run it and the original at the same time
    Restore {
        /// The directory to create
        #[arg(long = "dir", value_name = "DIRECTORY")]
        directory: PathBuf,
        /// The file that `qpost client backup` wrote
        file: PathBuf,
        #[command(flatten)]
        protection: ProtectionArgs,
    },
    /// Use a backup's keys on the cells that the client could not decrypt
    ///
    /// The backup's passphrase comes from QPOST_BACKUP_PASSPHRASE or QPOST_PASSPHRASE, from a file that either names with the
    /// suffix _FILE, or from a prompt.
    Recover {
        /// The client's directory
        #[arg(long = "dir", value_name = "DIRECTORY")]
        directory: PathBuf,
        /// The file that `qpost client backup` wrote
        file: PathBuf,
        /// Print a JSON object
        #[arg(long)]
        json: bool,
    },
    /// Stop all existing backups from decrypting new mail; they still restore what they hold
    ForgetBackups {
        /// The client's directory
        #[arg(long = "dir", value_name = "DIRECTORY")]
        directory: PathBuf,
    },
    /// Print the token with which the organizer gives this client more mailboxes; it is not secret
    RequestMailboxes {
        /// The client's directory
        #[arg(long = "dir", value_name = "DIRECTORY")]
        directory: PathBuf,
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
    is_locked: bool,
    epoch: Option<u64>,
    #[serde(flatten)]
    status: &'a ClientStatus,
}

/// Runs a subcommand of `qpost client`.
pub fn run_client(command: ClientCommand) -> Result<()> {
    match command {
        ClientCommand::Init { directory, invitation, protection } => {
            create_client(&directory, &invitation, &protection)
        }
        ClientCommand::Run { directory, api_port, socks5, no_proxy } => {
            if socks5.is_some() {
                record_pending_proxy(&directory);
            }
            let _log_guard = init_logging(LogFormat::Text);
            // The prompt precedes the signal handler, so that SIGINT ends it.
            let identity = Some(LeasedIdentity::unlock_and_pad(&directory, read_passphrase)?);
            let is_local_network = std::env::var_os(qpost_admin::localnet::LOCALNET_VARIABLE).is_some();
            let options = DaemonOptions {
                port: api_port,
                socks5_address: socks5,
                removes_proxy: no_proxy,
                is_local_network,
                identity,
            };
            super::run_future(async { Ok(run_daemon(&directory, options, super::listen_for_graceful_stop()?).await?) })
        }
        ClientCommand::AddServer { directory, endpoint } => {
            let endpoint: Endpoint = load_token(&endpoint)?;
            ensure!(directory.is_dir(), "{} is not a client's directory", directory.display());
            add_bootstrap_server(&qpost_runtime::open_directory_environment(&directory)?, &endpoint)?;
            print_line(format!("Added {}. The client verifies all that it sends.", escape_line(&endpoint.address)))
        }
        ClientCommand::Passphrase { directory, remove } => replace_passphrase(&directory, remove),
        ClientCommand::Lock { directory, after_idle, stop } => lock_client(&directory, after_idle, stop),
        ClientCommand::Unlock { directory } => unlock_client(&directory),
        ClientCommand::Wipe { directory, yes } => wipe_directory(&directory, yes),
        ClientCommand::Backup { directory, file, protection } => write_backup(&directory, &file, &protection),
        ClientCommand::Restore { directory, file, protection } => restore_client(&directory, &file, &protection),
        ClientCommand::Recover { directory, file, json } => recover_mail(&directory, &file, json),
        ClientCommand::ForgetBackups { directory } => forget_backups(&directory),
        ClientCommand::RequestMailboxes { directory } => {
            print_line(open_client(&directory).get_status()?.mailbox_request)
        }
        ClientCommand::Status { directory, json } => print_status(&directory, json),
    }
}

fn print_status(directory: &Path, is_json: bool) -> Result<()> {
    let client = open_client(directory);
    let status = match client.get_status() {
        Err(DaemonError::Refused { status: LOCKED_STATUS, .. }) if is_json => {
            return print_json(&serde_json::json!({"is_running": true, "is_locked": true}));
        }
        Err(DaemonError::Refused { status: LOCKED_STATUS, .. }) => {
            return print_fields(&[
                ("daemon", "running".to_owned()),
                ("lock", describe_lock(client.get_lock_status()?)),
            ]);
        }
        result => result?,
    };
    let (epoch, is_running) = (status.network.as_ref().and_then(|network| network.epoch), status.network.is_some());
    if is_json {
        return print_json(&StatusOutput { is_running, is_locked: false, epoch, status: &status });
    }
    let lock_field = client.get_lock_status().ok().map(|lock| ("lock", describe_lock(lock)));
    print_fields(&Vec::from_iter(describe_status(&status).into_iter().chain(lock_field)))
}

fn create_client(directory: &Path, invitation: &str, protection: &ProtectionArgs) -> Result<()> {
    let invitation: Invitation<ClientId> = load_token(invitation)?;
    qpost_admin::check_invitation_expiry(&invitation)?;
    let environment = qpost_runtime::open_directory_environment(directory)?;
    let mut lease = None;
    let admission = init_protected_client(&environment, &invitation, || {
        let passphrase = protection.choose_passphrase()?;
        lease = Some(KeyLease::acquire(directory).map_err(std::io::Error::other)?);
        Ok(passphrase)
    })?;
    if !Identity::is_encrypted(&environment)? {
        print_line(
            "The client has no passphrase, so its files are not protected. Set one with: qpost client passphrase",
        )?;
    }
    let name = escape_line(&admission.grant.value.name);
    print_line(format!("Created client {name}. Start it with: qpost client run --dir {}", directory.display()))
}

fn replace_passphrase(directory: &Path, remove: bool) -> Result<()> {
    let client = open_client(directory);
    let get_lock_state = || open_client(directory).get_lock_status().ok().map(|status| status.is_locked);
    let initial_lock_state = get_lock_state();
    ensure!(initial_lock_state != Some(true), DaemonError::Locked);
    client.load_identity(read_passphrase)?;
    let passphrase = choose_replacement(remove)?;
    // Input that arrives after a lock can be from another person. The environment is fixed when the command starts.
    if !remove && std::env::var_os(super::passphrase::NEW_PASSPHRASE_VARIABLE).is_none() {
        ensure!(
            get_lock_state().map_or(initial_lock_state.is_none(), |is_locked| !is_locked),
            "the passphrase is unchanged, because the client was locked or stopped during this command"
        );
    }
    let keys = client.load_identity(read_passphrase).context("the passphrase is unchanged")?;
    if keys.change_passphrase(directory, passphrase.as_ref())? {
        print_remark("identity.key had other hard links, which keep the old passphrase, or none.");
    }
    // Opening the store also pads its files. The passphrase has changed even if that fails.
    if let Err(error) = client.reload_identity(passphrase.as_ref()) {
        print_remark(format!("The store keeps its old key until `qpost client run` next starts: {error}"));
    }
    let result = "Set the passphrase. Earlier backups keep the old one, and decrypt new mail until `qpost client forget-backups`.";
    print_line(if remove { "Removed the passphrase." } else { result })
        .context("the passphrase is changed, but the result cannot be printed")
}

fn describe_status(status: &ClientStatus) -> Vec<(&'static str, String)> {
    let mut fields = Vec::new();
    let mut add_field = |label, value: &str| fields.push((label, value.to_owned()));
    add_field(
        "client",
        &format!("{} (id {}), {} mailboxes in its directory", status.name, status.id, status.directory_length),
    );
    add_field("daemon", if status.network.is_some() { "running" } else { "not running" });
    add_field("mailboxes", &status.cells_per_round.to_string());
    add_field("proxy", status.proxy_address.as_deref().unwrap_or("none"));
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
    add_field("inbox", &format!("{} messages, {}", status.inbox_count, super::reading::describe_waiting_mail(status)));
    describe_reading(status).iter().for_each(|(label, value)| add_field(label, value));
    if let Some(warning) = status.describe_flooders() {
        add_field("flood", &warning);
    }
    if let Some(warning) = status.describe_missed_cells() {
        add_field("missed", &warning);
    }
    match status.mailbox {
        MailboxHealth::Ok => {}
        MailboxHealth::Overflow => {
            add_field("mailbox", "overflowed: the client is searching the index for older cells; keep it online")
        }
        MailboxHealth::Corrupt => add_field("mailbox", "the latest reply was corrupt; the next round reads it again"),
    }
    add_field("outbox", &format!("{} messages, {}", status.outbox_count, super::mail::describe_queue(status)));
    add_field("backups", &describe_backups(&status.backups));
    let [last_day, total] =
        [status.data_usage.last_day_bytes, status.data_usage.total_bytes].map(indicatif::DecimalBytes);
    add_field("data used", &format!("{last_day} in the last 24 hours, {total} in all"));
    fields
}
