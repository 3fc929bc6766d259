//! `qpost localnet` and `qpost demo`.

use std::env::current_exe;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::{ArgGroup, Args, Subcommand};
use qpost_admin::localnet::{self, Localnet, LocalnetOptions, LocalnetStatus, Node, StopMode};

use super::run_interruptibly;
use crate::arguments::parse_seconds;
use crate::logging::{LogFormat, init_logging};
use crate::output::{print_json, print_line, start_spinner};

#[derive(Subcommand)]
pub enum LocalnetCommand {
    /// Create a network or restart an existing one, and return once a round has committed
    Up(UpArgs),
    /// Stop all processes and keep their data
    Down(DirectoryArgs),
    /// Show the processes and the last committed round
    Status {
        #[command(flatten)]
        directory: DirectoryArgs,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Start one process again, after stopping it if it is running
    Restart(NodeArgs),
    /// Stop one process
    Stop(NodeArgs),
    /// Serve the files of --page; `up` starts this
    #[command(hide = true)]
    ServePage(DirectoryArgs),
}

#[derive(Args)]
pub struct DirectoryArgs {
    /// The local network's directory
    #[arg(long)]
    dir: PathBuf,
}

#[derive(Args)]
pub struct UpArgs {
    #[command(flatten)]
    directory: DirectoryArgs,
    /// The number of servers, at least 10 [default: 10]
    #[arg(long, value_name = "N")]
    servers: Option<usize>,
    /// The number of clients [default: 2]
    #[arg(long, value_name = "M")]
    clients: Option<usize>,
    /// The length of a round [default: 5]
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    round_seconds: Option<Duration>,
    /// The port of server 0; the others use the following ports [default: a free range]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
    /// Also run a bridge, and serve the client for browsers that `crates/qpost-browser/build` has written there
    #[arg(long, value_name = "DIRECTORY")]
    page: Option<PathBuf>,
}

#[derive(Args)]
#[command(group = ArgGroup::new("node").required(true))]
pub struct NodeArgs {
    #[command(flatten)]
    directory: DirectoryArgs,
    /// The index of a server
    #[arg(long, value_name = "INDEX", group = "node")]
    server: Option<usize>,
    /// The name of a client, such as client0
    #[arg(long, value_name = "NAME", group = "node")]
    client: Option<String>,
    /// The bridge of --page
    #[arg(long, group = "node")]
    bridge: bool,
}

impl NodeArgs {
    fn open_node(&self) -> Result<(Localnet, Node)> {
        let localnet = Localnet::open(&self.directory.dir)?;
        let node = match self.server {
            Some(index) => localnet.find_server(index)?,
            None if self.bridge => localnet.find_bridge()?,
            None => localnet.find_client(self.client.as_deref().unwrap_or_default())?,
        };
        Ok((localnet, node))
    }
}

pub fn run_localnet(command: LocalnetCommand) -> Result<()> {
    match command {
        LocalnetCommand::Up(args) => run_up(args),
        LocalnetCommand::Down(DirectoryArgs { dir }) => {
            let localnet = Localnet::open(&dir)?;
            print_line(format!(
                "Stopped {} processes.",
                localnet.stop_nodes(&localnet.list_nodes(), StopMode::Immediate)?
            ))
        }
        LocalnetCommand::Status { directory, json } => {
            let status = Localnet::open(&directory.dir)?.get_status();
            if json { print_json(&status) } else { print_status(&status) }
        }
        LocalnetCommand::ServePage(DirectoryArgs { dir }) => run_interruptibly(Localnet::open(&dir)?.serve_page()),
        LocalnetCommand::Restart(args) => {
            let (localnet, node) = args.open_node()?;
            run_interruptibly(localnet.restart_node(&current_exe()?, node))?;
            print_line("Started.")
        }
        LocalnetCommand::Stop(args) => {
            let (localnet, node) = args.open_node()?;
            let spinner = start_spinner("Waiting for the process to exit");
            let was_running = localnet.stop_nodes(&[node], StopMode::Graceful)? > 0;
            drop(spinner);
            print_line(if was_running { "Stopped." } else { "It was not running." })
        }
    }
}

pub fn run_demo() -> Result<()> {
    let _log_guard = init_logging(LogFormat::Text);
    let start = Instant::now();
    run_interruptibly(localnet::run_demo(&current_exe()?, |step| {
        // The demo runs to its end and cleans up, even if its output is closed.
        let _ = print_line(format!("[{:4.1} s] {step}", start.elapsed().as_secs_f64()));
    }))
}

fn run_up(args: UpArgs) -> Result<()> {
    let options = LocalnetOptions {
        server_count: args.servers,
        client_count: args.clients,
        round_duration: args.round_seconds,
        base_port: args.base_port,
    };
    let page_directory = args.page.as_deref().map(localnet::check_page_directory).transpose()?;
    let (program, spinner) = (current_exe()?, start_spinner("Generating keys"));
    let (status, page) = run_interruptibly(async {
        let mut localnet = Localnet::open_or_create(&args.directory.dir, &options)?;
        page_directory.map_or(Ok(()), |directory| localnet.add_page(&directory))?;
        spinner.set_message("Waiting for a round to commit");
        localnet.start_network(&program).await?;
        Ok((localnet.get_status(), localnet.find_page()))
    })?;
    drop(spinner);
    print_summary(&status)?;
    if let Some((url, invitation_path)) = page {
        print_line(format!("Open {url}, and paste the invitation from {}.", invitation_path.display()))?;
    }
    if let [sender, recipient, ..] = &status.clients[..] {
        print_line(format!("Try: qpost send --dir {} {} hello", sender.directory.display(), recipient.name))?;
        print_line(format!("     qpost inbox --dir {} --wait-count 1", recipient.directory.display()))?;
    }
    Ok(())
}

fn print_summary(status: &LocalnetStatus) -> Result<()> {
    let [servers, clients] = [&status.servers, &status.clients]
        .map(|nodes| format!("{} of {}", nodes.iter().filter(|node| node.is_running).count(), nodes.len()));
    let commit = status.last_committed_round.map_or("none".into(), |round| round.to_string());
    print_line(format!("{servers} servers and {clients} clients are running."))?;
    print_line(format!("Round {} of {} s; last committed round: {commit}.", status.round, status.round_seconds))
}

fn print_status(status: &LocalnetStatus) -> Result<()> {
    print_summary(status)?;
    let servers = status.servers.iter().map(|node| (format!("server {}", node.name), node.pid));
    let mut rows =
        servers.chain(status.clients.iter().chain(&status.page_processes).map(|node| (node.name.clone(), node.pid)));
    rows.try_for_each(|(label, pid)| {
        print_line(format!("  {label:12}{}", pid.map_or("stopped".into(), |pid| format!("pid {pid}"))))
    })
}
