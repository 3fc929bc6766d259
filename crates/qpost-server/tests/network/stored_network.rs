//! Runs the stored directories of a local network on virtual time.

use std::sync::Arc;
use std::time::Duration;

use qpost_client::{Client, InboxMessage};
use qpost_runtime::{Disk, Environment, MemoryDisk};
use qpost_server::{ServerOptions, run_server};
use qpost_simulation::{HostId, Options, Simulation};

/// All nodes run on one host, because the stored addresses differ only in their ports.
pub struct StoredNetwork {
    pub simulation: Simulation,
    pub host: HostId,
    /// The directories of all nodes. Each node runs on a copy.
    pub files: Arc<dyn Disk>,
    round: Duration,
}

impl StoredNetwork {
    pub fn new(seed: u64, files: Arc<dyn Disk>, start_unix_millis: u64, round: Duration) -> Self {
        let mut simulation = Simulation::with_options(seed, Options { start_unix_millis, ..Options::default() });
        Self { host: simulation.add_host("127.0.0.1"), simulation, files, round }
    }

    pub fn create_environment(&self) -> Environment {
        Environment { disk: Arc::new(MemoryDisk::new()), ..self.simulation.get_environment(self.host) }
    }

    pub fn load_directory(&self, name: &str) -> Environment {
        let (prefix, environment) = (format!("{name}/"), self.create_environment());
        for path in self.files.list_files(&prefix).unwrap() {
            let content = self.files.read_file(&path).unwrap().unwrap();
            environment.disk.replace_file(&path[prefix.len()..], &content).unwrap();
        }
        environment
    }

    pub fn load_servers(&self) -> Vec<Environment> {
        let servers = (0..).map(|server| self.load_directory(&format!("servers/{server}")));
        servers.take_while(|server| !server.disk.list_files("").unwrap().is_empty()).collect()
    }

    pub fn start_server(&mut self, environment: &Environment) {
        let disk = environment.disk.clone();
        self.simulation.start_program(self.host, move |environment| {
            let observer = Arc::new(());
            let options = ServerOptions { observer, ..Default::default() };
            run_server(Environment { disk: disk.clone(), ..environment }, options, std::future::pending())
        });
    }

    pub fn start_client(&mut self, environment: Environment) -> Client {
        let open_client = |_| async { Client::open(environment, Arc::new(|_| {})) };
        let client = self.simulation.run_task(self.host, self.round, open_client).unwrap().unwrap();
        let handle = client.clone();
        self.simulation.start_program(self.host, move |_| {
            let client = handle.clone();
            async move { client.run(std::future::pending()).await }
        });
        client
    }

    pub fn queue_message(&mut self, client: &Client, recipient: &str, text: &str) {
        let (client, recipient, text) = (client.clone(), recipient.to_owned(), text.to_owned());
        let queue_message = |_| async move { client.queue_message(&recipient, &text).await };
        self.simulation.run_task(self.host, self.round, queue_message).unwrap().unwrap();
    }

    /// Releases the unsaved messages that `client` holds if it can tell that its directory is a copy, as from release 0.4.0 on.
    pub fn release_messages(&mut self, client: &Client) {
        let client = client.clone();
        let release_messages = |_| async move {
            let status = client.get_status().await.unwrap();
            let is_copy = status.backups.copy_unix_millis.is_some();
            assert!(is_copy || status.releasable_message_count == 0, "an upgrade in place holds a message");
            for message in client.list_outbox().await.unwrap().iter().filter(|message| message.delivery.needs_release) {
                client.release_message(message.id).await.unwrap();
            }
        };
        self.simulation.run_task(self.host, self.round, release_messages).unwrap();
    }

    /// Runs for `round_count` rounds, and returns the texts in the inbox of `client`.
    pub fn list_texts_after(&mut self, round_count: u32, client: &Client) -> Vec<String> {
        self.simulation.run_for(round_count * self.round).unwrap();
        self.list_inbox(client).into_iter().map(|message| message.text).collect()
    }

    pub fn list_inbox(&mut self, client: &Client) -> Vec<InboxMessage> {
        let client = client.clone();
        self.simulation.run_task(self.host, self.round, |_| async move { client.list_inbox(0).await }).unwrap().unwrap()
    }
}
