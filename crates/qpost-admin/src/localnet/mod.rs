//! A network of detached `qpost server run` and `qpost client run` processes on loopback.

mod demo;
mod page;
mod ports;
mod process;
mod settings;
mod startup;

use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};

use qpost_protocol::Round;
use serde::Serialize;

pub use self::demo::run_demo;
use self::page::PageSettings;
pub use self::page::check_page_directory;
pub use self::ports::find_free_ports;
pub use self::process::StopMode;
use self::process::{Daemon, stop_daemons};
pub use self::settings::LocalnetOptions;
use self::settings::Settings;
use crate::error::{AdminError, IoContext};
use crate::provision::{NetworkLayout, format_client_name, provision_directories};
use crate::volunteer::StatusFile;

/// Is set for each process, so that the clients of a moved or copied network start without a choice of the proxy.
pub const LOCALNET_VARIABLE: &str = "QPOST_LOCALNET";

/// A process of a local network.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Node {
    /// The server with this index.
    Server(usize),
    /// The client with this index.
    Client(usize),
    /// The bridge of a network with a page.
    Bridge,
    /// The server of the page's files.
    Page,
}

/// The state of one process.
#[derive(Clone, Debug, Serialize)]
pub struct NodeStatus {
    /// A server's index, or a client's name.
    pub name: String,
    /// Whether the process is alive.
    pub is_running: bool,
    /// The pid, while the process is alive.
    pub pid: Option<u32>,
    /// The process's directory.
    pub directory: PathBuf,
}

/// The state of a local network.
#[derive(Clone, Debug, Serialize)]
pub struct LocalnetStatus {
    /// The length of a round.
    pub round_seconds: f64,
    /// The port of server 0. The other servers have the following ports.
    pub base_port: u16,
    /// The current round.
    pub round: Round,
    /// The latest committed round that a server has reported.
    pub last_committed_round: Option<Round>,
    /// The servers, in order of index.
    pub servers: Vec<NodeStatus>,
    /// The clients, in order of index.
    pub clients: Vec<NodeStatus>,
    /// The bridge and the server of the files, if the network has a page.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub page_processes: Vec<NodeStatus>,
}

/// The directory of a local network.
pub struct Localnet {
    root: PathBuf,
    layout: NetworkLayout,
    settings: Settings,
    page: Option<PageSettings>,
}

impl Localnet {
    /// Opens the network in `root`.
    pub fn open(root: &Path) -> Result<Self, AdminError> {
        let settings = Settings::read_file(root)?.ok_or_else(|| {
            AdminError::InvalidState(format!("{} holds no local network: run `qpost localnet up`", root.display()))
        })?;
        // Processes are recognized by their arguments, so the path must have one spelling.
        let root = root.canonicalize().with_path("open", root)?;
        Ok(Self { layout: NetworkLayout::new(&root), page: PageSettings::read_file(&root)?, root, settings })
    }

    /// Opens the network in `root` and checks it against `options`, or creates it if `root` is absent
    /// or empty. A failed creation leaves `root` empty.
    pub fn open_or_create(root: &Path, options: &LocalnetOptions) -> Result<Self, AdminError> {
        if let Some(settings) = Settings::read_file(root)? {
            settings.check_options(options)?;
            return Self::open(root);
        }
        if fs::read_dir(root).is_ok_and(|mut entries| entries.next().is_some()) {
            let root = root.display();
            return Err(AdminError::InvalidState(format!("{root} is not empty, and holds no local network")));
        }
        let mut settings = Settings::from_options(options)?;
        let layout = NetworkLayout::new(root);
        fs::create_dir_all(root).with_path("create", root)?;
        // Of two concurrent creations, only one creates this directory.
        fs::create_dir(layout.get_organizer_directory()).with_path("create", &layout.get_organizer_directory())?;

        let addresses: Vec<String> = (0..settings.server_count).map(|index| settings.format_address(index)).collect();
        let result =
            provision_directories(&layout, &addresses, settings.client_count, &settings.get_provision_options())
                .and_then(|network| {
                    settings.start_unix_millis = network.genesis.value.parameters.value.start_unix_millis;
                    settings.write_file(root)
                });
        if result.is_err() {
            for entry in fs::read_dir(root).into_iter().flatten().flatten() {
                // The first error is the one to report.
                let _ = fs::remove_dir_all(entry.path());
            }
        }
        result.and_then(|()| Self::open(root))
    }

    /// Returns the server with `index`.
    pub fn find_server(&self, index: usize) -> Result<Node, AdminError> {
        let count = self.settings.server_count;
        let create_error = || AdminError::InvalidInput(format!("there is no server {index} among the {count} servers"));
        (index < count).then_some(Node::Server(index)).ok_or_else(create_error)
    }

    /// Returns the client named `name`.
    pub fn find_client(&self, name: &str) -> Result<Node, AdminError> {
        let count = self.settings.client_count;
        let create_error =
            || AdminError::InvalidInput(format!("there is no client {name:?} among the {count} clients"));
        (0..count).find(|&index| format_client_name(index) == name).map(Node::Client).ok_or_else(create_error)
    }

    /// Returns all servers, then all clients, and then the processes of the page.
    pub fn list_nodes(&self) -> Vec<Node> {
        (0..self.settings.server_count)
            .map(Node::Server)
            .chain((0..self.settings.client_count).map(Node::Client))
            .chain(self.page.iter().flat_map(|_| [Node::Bridge, Node::Page]))
            .collect()
    }

    /// Stops `nodes`, waits for them to exit, and returns how many were running.
    pub fn stop_nodes(&self, nodes: &[Node], mode: StopMode) -> Result<usize, AdminError> {
        stop_daemons(&nodes.iter().map(|&node| self.get_daemon(node)).collect::<Vec<_>>(), mode)
    }

    /// Returns the state of every process, and the latest committed round.
    pub fn get_status(&self) -> LocalnetStatus {
        let get_node_status = |node, name| {
            let daemon = self.get_daemon(node);
            let pid = daemon.find_pid();
            NodeStatus { name, is_running: pid.is_some(), pid, directory: daemon.directory }
        };
        let Settings { server_count, client_count, base_port, .. } = self.settings;
        LocalnetStatus {
            round_seconds: self.settings.get_round_duration().as_secs_f64(),
            base_port,
            round: self.settings.get_current_round(),
            last_committed_round: self.read_last_committed_round(),
            servers: (0..server_count).map(|index| get_node_status(Node::Server(index), index.to_string())).collect(),
            clients: (0..client_count)
                .map(|index| get_node_status(Node::Client(index), format_client_name(index)))
                .collect(),
            page_processes: (self.page.iter())
                .flat_map(|_| [(Node::Bridge, "bridge"), (Node::Page, "page")])
                .map(|(node, name)| get_node_status(node, name.to_owned()))
                .collect(),
        }
    }

    fn iter_status_files(&self) -> impl Iterator<Item = StatusFile> {
        (0..self.settings.server_count)
            .filter_map(|index| StatusFile::read_file(&self.layout.get_server_directory(index)))
    }

    fn read_last_committed_round(&self) -> Option<Round> {
        self.iter_status_files().filter_map(|file| file.status.last_committed_round).max()
    }

    fn get_daemon(&self, node: Node) -> Daemon {
        let (role, label, directory) = match node {
            Node::Server(index) => ("server", format!("server {index}"), self.layout.get_server_directory(index)),
            Node::Client(index) => ("client", format_client_name(index), self.layout.get_client_directory(index)),
            Node::Bridge => return self.get_bridge_daemon(),
            Node::Page => return self.get_page_daemon(),
        };
        let mut arguments: Vec<OsString> = vec![role.into(), "run".into(), "--dir".into(), directory.clone().into()];
        if let Node::Server(index) = node {
            arguments.extend(["--listen".into(), self.settings.format_address(index).into()]);
        }
        Daemon { label, directory, arguments }
    }
}
