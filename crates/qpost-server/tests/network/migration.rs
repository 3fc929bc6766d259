//! A network that the binaries of 0.1.0 stored continues. `crates/qpost/tests/stored/README.md` describes its state.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use qpost_admin::{Organizer, ParameterChanges, Token, decode_token, submit_order};
use qpost_client::{Client, init_client, restore_backup};
use qpost_runtime::{DirectoryDisk, Disk, Environment, MemoryDisk};
use qpost_server::{ServerOptions, init_server, run_server};
use qpost_simulation::{HostId, Options, Simulation};

/// When the processes of 0.1.0 were killed.
const STOP_UNIX_MILLIS: u64 = 1_799_381_825_336;
const ROUND: Duration = Duration::from_secs(2);

fn get_stored_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../qpost/tests/stored/0.1.0-network").join(name)
}

fn read_stored_token<T: Token>(name: &str) -> T {
    decode_token(&std::fs::read_to_string(get_stored_path(name)).unwrap()).unwrap()
}

/// All nodes run on one host, because the stored addresses differ only in their ports.
struct StoredNetwork {
    simulation: Simulation,
    host: HostId,
}

impl StoredNetwork {
    fn new(seed: u64, downtime: Duration) -> Self {
        let start_unix_millis = STOP_UNIX_MILLIS + downtime.as_millis() as u64;
        let mut simulation = Simulation::with_options(seed, Options { start_unix_millis, ..Options::default() });
        Self { host: simulation.add_host("127.0.0.1"), simulation }
    }

    fn create_environment(&self) -> Environment {
        Environment { disk: Arc::new(MemoryDisk::new()), ..self.simulation.get_environment(self.host) }
    }

    fn load_directory(&self, name: &str) -> Environment {
        let (source, environment) = (DirectoryDisk::open(&get_stored_path(name)).unwrap(), self.create_environment());
        for name in source.list_files("").unwrap() {
            environment.disk.replace_file(&name, &source.read_file(&name).unwrap().unwrap()).unwrap();
        }
        environment
    }

    fn load_servers(&self) -> Vec<Environment> {
        (0..10).map(|server| self.load_directory(&format!("servers/{server}"))).collect()
    }

    fn start_server(&mut self, environment: &Environment) {
        let disk = environment.disk.clone();
        self.simulation.start_program(self.host, move |environment| {
            let observer = Arc::new(());
            let options =
                ServerOptions { listen_address: None, upload_mbit_per_second: None, bootstrap: Vec::new(), observer };
            run_server(Environment { disk: disk.clone(), ..environment }, options, std::future::pending())
        });
    }

    fn start_client(&mut self, environment: Environment) -> Client {
        let open_client = |_| async { Client::open(environment, Arc::new(|_| {})) };
        let client = self.simulation.run_task(self.host, ROUND, open_client).unwrap().unwrap();
        let handle = client.clone();
        self.simulation.start_program(self.host, move |_| {
            let client = handle.clone();
            async move { client.run(std::future::pending()).await }
        });
        client
    }

    fn queue_message(&mut self, client: &Client, text: &'static str) {
        let client = client.clone();
        let queue_message = |_| async move { client.queue_message("client1", text).await };
        self.simulation.run_task(self.host, ROUND, queue_message).unwrap().unwrap();
    }

    /// Runs for `round_count` rounds, and returns the texts in the inbox of `client`.
    fn list_texts_after(&mut self, round_count: u32, client: &Client) -> Vec<String> {
        self.simulation.run_for(round_count * ROUND).unwrap();
        let client = client.clone();
        let inbox = self.simulation.run_task(self.host, ROUND, |_| async move { client.list_inbox(0).await });
        inbox.unwrap().unwrap().into_iter().map(|message| message.text).collect()
    }
}

fn list_expected_texts(count: usize) -> Vec<String> {
    (0..count).map(|index| format!("text{index}")).collect()
}

#[test]
fn delivered_and_sealed_mail_is_read_without_its_sender_and_queued_mail_follows() {
    for (seed, downtime) in [(1, ROUND), (2, Duration::from_secs(3 * 24 * 3600))] {
        let mut network = StoredNetwork::new(seed, downtime);
        let servers = network.load_servers();
        servers.iter().for_each(|server| network.start_server(server));
        let recipient = network.start_client(network.load_directory("clients/client1"));
        assert_eq!(network.list_texts_after(12, &recipient), list_expected_texts(4));

        let sender = network.start_client(network.load_directory("clients/client0"));
        network.queue_message(&sender, "text7");
        assert_eq!(network.list_texts_after(12, &recipient), list_expected_texts(8));
        assert!(servers.iter().all(|server| server.disk.list_files("dropbox/lanes-").unwrap().is_empty()));
    }
}

#[test]
fn rows_that_are_only_in_the_result_of_the_last_commit_are_converted() {
    let mut network = StoredNetwork::new(3, ROUND);
    for server in network.load_servers() {
        // The state after a power loss between the last commit and the write of its row. A slot has 73,728 bytes.
        server.disk.remove_file("dropbox/lanes-1/index").unwrap();
        server.disk.open_file("dropbox/lanes-1/segments-v1/0000000000").unwrap().set_length(3 * 73_728).unwrap();
        network.start_server(&server);
    }
    let recipient = network.start_client(network.load_directory("clients/client1"));
    assert_eq!(network.list_texts_after(12, &recipient), list_expected_texts(4));
}

#[test]
fn a_fifth_of_the_servers_may_upgrade_after_the_others_have_deleted_the_old_dropbox() {
    let mut network = StoredNetwork::new(4, ROUND);
    let servers = network.load_servers();
    servers[1..9].iter().for_each(|server| network.start_server(server));
    let recipient = network.start_client(network.load_directory("clients/client1"));
    assert_eq!(network.list_texts_after(80, &recipient), list_expected_texts(4));
    [&servers[0], &servers[9]].into_iter().for_each(|server| network.start_server(server));
    network.simulation.run_for(12 * ROUND).unwrap();
    // With one lane, all servers have equal shares.
    let read_first_rows = |server: &Environment| {
        assert!(server.disk.list_files("dropbox/lanes-").unwrap().is_empty());
        server.disk.read_file("dropbox/code-1/segments-v2/0000000000").unwrap().unwrap()[..2_000_000].to_vec()
    };
    assert!(servers.iter().all(|server| read_first_rows(server) == read_first_rows(&servers[1])));
}

#[test]
fn backup_invitations_order_and_organizer_remain_usable() {
    let mut network = StoredNetwork::new(5, ROUND);
    network.load_servers().iter().for_each(|server| network.start_server(server));
    let [invited_server, invited_client, restored_client] = [(); 3].map(|()| network.create_environment());
    init_server(&invited_server, &read_stored_token("server.invitation"), "127.0.0.1:7400").unwrap();
    init_client(&invited_client, &read_stored_token("client3.invitation")).unwrap();
    let backup = std::fs::read(get_stored_path("client2.backup")).unwrap();
    restore_backup(&restored_client, &backup, || unreachable!("the backup has no passphrase")).unwrap();
    network.start_server(&invited_server);
    let [recipient, restored_client, invited_client] =
        [network.load_directory("clients/client1"), restored_client, invited_client]
            .map(|client| network.start_client(client));
    assert_eq!(network.list_texts_after(12, &restored_client), ["restored"]);

    let mut organizer = Organizer::open(&network.load_directory("organizer")).unwrap();
    let changes = ParameterChanges { client_capacity: Some(40), ..Default::default() };
    for order in [read_stored_token("parameters.order"), organizer.set_parameters(&changes).unwrap()] {
        let submit = |environment| async move { submit_order(&environment, &order).await };
        network.simulation.run_task(network.host, 10 * ROUND, submit).unwrap().unwrap();
    }
    network.queue_message(&invited_client, "text4");
    assert_eq!(network.list_texts_after(12, &recipient), list_expected_texts(5));
    assert!(!invited_server.disk.list_files("dropbox/code-1/").unwrap().is_empty());
}
