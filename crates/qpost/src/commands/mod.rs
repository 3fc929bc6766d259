//! The command line. Each module parses the arguments of one command and prints its result.

mod backup;
mod blocking;
mod bridge;
mod client;
mod contacts;
mod device;
mod localnet;
mod mail;
mod network;
mod passphrase;
mod plan;
mod reading;
mod server;
mod web;

use std::io::Write;
use std::time::Duration;

use anyhow::{Result, bail};
use clap::{CommandFactory, Parser, Subcommand};
use qpost_admin::{AdminError, SignalListener, listen_for_shutdown};

/// The wait at exit for blocking tasks. A name resolution cannot be cancelled, and the stores survive a crash.
const BLOCKING_TASK_TIMEOUT: Duration = Duration::from_secs(1);

/// Anonymous messaging on volunteer servers
#[derive(Parser)]
#[command(name = "qpost", version)]
pub struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a temporary network, exchange messages, kill a server mid-round, and show the delivery
    Demo,
    /// Open the web page, on which you join, choose a proxy and unlock; the client then runs until it is stopped
    Open(web::OpenArgs),
    /// Queue a message and print its id
    Send(mail::SendArgs),
    /// Queue a public text to every client and print its id; only the organizer's announcers may
    Announce(mail::AnnounceArgs),
    /// Queue the text of a received message for a group or a contact, and print its id
    Forward(mail::ForwardArgs),
    /// Create, change, join and leave groups
    #[command(subcommand)]
    Group(mail::GroupCommand),
    /// Show the messages read so far
    Inbox(mail::InboxArgs),
    /// Show the state of each sent message
    Outbox(mail::OutboxArgs),
    /// Save a received photo or file
    #[command(subcommand)]
    File(mail::FileCommand),
    /// Cancel a message that the servers have not saved yet
    Cancel(mail::CancelArgs),
    /// Send held messages that wait for your decision, as after a restore
    Release(mail::ReleaseArgs),
    /// Erase one message or a conversation from this device
    Delete(mail::DeleteArgs),
    /// Show or set the time after which a conversation's new messages disappear at both ends
    Disappear(mail::DisappearArgs),
    /// Find sent and received messages by their words
    Search(mail::SearchArgs),
    /// Find, accept, verify and block contacts, and show changed keys
    Contacts(contacts::ContactsArgs),
    /// Print a one-time link to the running client's web page
    Web(web::WebArgs),
    /// Set up and run a client
    #[command(subcommand)]
    Client(client::ClientCommand),
    /// Set up and run a volunteer's server
    #[command(subcommand)]
    Server(server::ServerCommand),
    /// Relay the connections of clients in browsers to the servers, behind an HTTPS proxy
    Bridge(bridge::BridgeArgs),
    /// Create a network, and admit or revoke its servers and clients
    #[command(subcommand)]
    Network(network::NetworkCommand),
    /// Show the parameters, fault tolerance and predicted cost of a network size
    Plan(plan::PlanArgs),
    /// Run a whole network on this machine
    #[command(subcommand)]
    Localnet(localnet::LocalnetCommand),
    /// Print a shell's completion script
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
}

impl Cli {
    /// Returns the argument with the token from which the command sets up its `--dir`.
    #[cfg(unix)]
    pub fn find_token_argument(&mut self) -> Option<&mut String> {
        use server::ServerCommand::{Init, InstallGenesis, SetAddress};
        match &mut self.command {
            Command::Server(
                Init { invitation: token, .. }
                | SetAddress { grant: token, .. }
                | InstallGenesis { genesis: token, .. },
            )
            | Command::Client(client::ClientCommand::Init { invitation: token, .. }) => Some(token),
            _ => None,
        }
    }
}

/// The error of a command that a signal has ended.
#[derive(Debug)]
struct Interruption;

impl std::fmt::Display for Interruption {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("interrupted")
    }
}

/// Runs the command of `cli`.
pub fn run_command(cli: Cli) -> Result<()> {
    match cli.command {
        Command::Demo => localnet::run_demo(),
        Command::Open(args) => web::run_open(args),
        Command::Send(args) => mail::run_send(args),
        Command::Announce(args) => mail::run_announce(args),
        Command::Forward(args) => mail::run_forward(args),
        Command::Group(command) => mail::run_group(command),
        Command::Inbox(args) => mail::run_inbox(args),
        Command::Outbox(args) => mail::run_outbox(args),
        Command::File(command) => mail::run_file(command),
        Command::Cancel(args) => mail::run_cancel(args),
        Command::Release(args) => mail::run_release(args),
        Command::Delete(args) => mail::run_delete(args),
        Command::Disappear(args) => mail::run_disappear(args),
        Command::Search(args) => mail::run_search(args),
        Command::Contacts(args) => contacts::run_contacts(args),
        Command::Web(args) => web::run_web(args),
        Command::Client(command) => client::run_client(command),
        Command::Server(command) => server::run_server(command),
        Command::Bridge(args) => bridge::run_bridge(args),
        Command::Network(command) => network::run_network(command),
        Command::Plan(args) => plan::run_plan(args),
        Command::Localnet(command) => localnet::run_localnet(command),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "qpost", &mut script);
            Ok(std::io::stdout().write_all(&script)?)
        }
    }
}

/// Runs `future` on a single-threaded runtime.
fn run_future<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = qpost_runtime::create_runtime_builder().enable_all().build()?;
    let result = runtime.block_on(future);
    runtime.shutdown_timeout(BLOCKING_TASK_TIMEOUT);
    result
}

/// Returns a future that completes at the first termination signal. The second ends the process, from a thread that
/// waits for nothing else.
fn listen_for_graceful_stop() -> Result<impl Future<Output = ()> + Send> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut signals = {
        let _guard = runtime.enter();
        SignalListener::install_handlers()?
    };
    let (sender, receiver) = tokio::sync::oneshot::channel::<()>();
    std::thread::Builder::new().spawn(move || {
        runtime.block_on(signals.receive_signal());
        drop(sender);
        runtime.block_on(signals.receive_signal());
        std::process::exit(0)
    })?;
    Ok(async { drop(receiver.await) })
}

/// Runs `future`, and drops it at a termination signal so that its destructors clean up.
fn run_interruptibly<T>(future: impl Future<Output = Result<T, AdminError>>) -> Result<T> {
    run_future(async {
        tokio::select! {
            biased;
            () = listen_for_shutdown()? => bail!(Interruption),
            result = future => Ok(result?),
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assert_documented(command: &clap::Command) {
        assert!(command.get_about().is_some(), "{} has no help", command.get_name());
        for argument in command.get_arguments() {
            assert!(argument.get_help().is_some(), "{} {} has no help", command.get_name(), argument.get_id());
        }
        command.get_subcommands().for_each(assert_documented);
    }

    #[test]
    fn every_command_and_argument_has_help() {
        Cli::command().debug_assert();
        assert_documented(&Cli::command());
    }
}
