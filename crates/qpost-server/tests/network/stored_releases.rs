//! The archived networks of all releases continue with their mail. `crates/qpost/tests/stored/README.md` describes them.

use std::collections::BTreeMap;
use std::io::Read;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use qpost_admin::restart::{RestartOptions, survey_network};
use qpost_admin::{Organizer, submit_order};
use qpost_client::{Client, restore_backup};
use qpost_runtime::{Disk, Environment, MemoryDisk};
use serde::Deserialize;

use crate::stored_network::StoredNetwork;

const ROUND: Duration = Duration::from_secs(3);
/// The timeout of each wait, which includes a search of the index pages after a reset of the mailboxes.
const TIMEOUT_ROUNDS: u32 = 60;

#[derive(Deserialize)]
struct Manifest {
    stop_unix_millis: u64,
    /// In send order.
    messages: Vec<Message>,
}

#[derive(Deserialize)]
struct Message {
    from: String,
    to: String,
    state: StoredState,
    text: String,
}

#[derive(Clone, Copy, PartialEq, PartialOrd, Deserialize)]
#[serde(rename_all = "snake_case")]
enum StoredState {
    /// Cancelled or deleted while no server was running.
    Erased,
    Queued,
    Saved,
    Delivered,
    Read,
}

struct Upgrade {
    network: StoredNetwork,
    messages: Vec<Message>,
    servers: Vec<Environment>,
    /// The running clients by name.
    clients: BTreeMap<&'static str, Client>,
}

fn unpack_archive(name: &str) -> MemoryDisk {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../qpost/tests/stored/networks/{name}.tar.xz"));
    let mut archive = tar::Archive::new(liblzma::read::XzDecoder::new(std::fs::File::open(path).unwrap()));
    let files = MemoryDisk::new();
    for mut entry in archive.entries().unwrap().map(Result::unwrap) {
        let mut content = Vec::new();
        entry.read_to_end(&mut content).unwrap();
        files.replace_file(entry.path().unwrap().to_str().unwrap(), &content).unwrap();
    }
    files
}

/// Groups texts by their sender. A hash replaces the end of each text, which keeps the output of a failure short.
fn group_by_sender<'a>(messages: impl Iterator<Item = (&'a String, &'a String)>) -> BTreeMap<String, Vec<String>> {
    let mut texts = BTreeMap::<_, Vec<_>>::new();
    for (sender, text) in messages {
        let hash = blake3::hash(text.as_bytes()).to_hex();
        texts.entry(sender.clone()).or_default().push(format!("{text:.32} ({hash:.8})"));
    }
    texts
}

impl Upgrade {
    /// Starts all stored servers, and `client1` and the restored `client2`, which have nothing to send.
    fn start_recipients(name: &str, downtime: Duration) -> Self {
        let files = Arc::new(unpack_archive(name));
        let Manifest { stop_unix_millis, messages } =
            serde_json::from_slice(&files.read_file("manifest.json").unwrap().unwrap()).unwrap();
        let mut network = StoredNetwork::new(1, files, stop_unix_millis + downtime.as_millis() as u64, ROUND);
        let servers = network.load_servers();
        servers.iter().for_each(|server| network.start_server(server));
        let (restored, backup) = (network.create_environment(), network.files.read_file("client2.backup").unwrap());
        restore_backup(&restored, &backup.unwrap(), || unreachable!("the backup has no passphrase")).unwrap();
        let clients = [("client1", network.load_directory("clients/client1")), ("client2", restored)]
            .map(|(name, environment)| (name, network.start_client(environment)));
        Self { network, messages, servers, clients: clients.into() }
    }

    /// Waits until each running client has read exactly its messages whose stored state is at least `min_state`.
    #[track_caller]
    fn wait_until_read(&mut self, min_state: StoredState) {
        for elapsed_rounds in 1..=TIMEOUT_ROUNDS {
            self.network.simulation.run_for(ROUND).unwrap();
            let (mut actual, mut expected) = (BTreeMap::new(), BTreeMap::new());
            for (&name, client) in &self.clients {
                let inbox = self.network.list_inbox(client);
                actual.insert(name, group_by_sender(inbox.iter().map(|message| (&message.from, &message.text))));
                let sent = self.messages.iter().filter(|message| message.to == name && message.state >= min_state);
                expected.insert(name, group_by_sender(sent.map(|message| (&message.from, &message.text))));
            }
            if actual == expected || elapsed_rounds == TIMEOUT_ROUNDS {
                return assert_eq!(actual, expected, "the inboxes differ after {TIMEOUT_ROUNDS} rounds");
            }
        }
    }

    /// Starts the senders, and waits for all stored mail, and then for one new message from and to each client.
    #[track_caller]
    fn deliver_remaining_and_new_mail(&mut self) {
        for name in ["client0", "client3"] {
            let client = self.network.start_client(self.network.load_directory(&format!("clients/{name}")));
            self.network.release_messages(&client);
            self.clients.insert(name, client);
        }
        self.wait_until_read(StoredState::Queued);
        for (from, to) in
            [("client0", "client1"), ("client1", "client2"), ("client2", "client3"), ("client3", "client0")]
        {
            self.network.queue_message(&self.clients[from], to, "new");
            let (from, to, text) = (from.into(), to.into(), "new".into());
            self.messages.push(Message { from, to, state: StoredState::Queued, text });
        }
        self.wait_until_read(StoredState::Queued);
    }

    fn restart_network(&mut self) {
        let mut organizer = Organizer::open(&self.network.load_directory("organizer")).unwrap();
        let StoredNetwork { simulation, host, .. } = &mut self.network;
        let request = organizer.request_survey().unwrap();
        let run_survey = |environment| async move { survey_network(&environment, &request).await };
        let survey = simulation.run_task(*host, TIMEOUT_ROUNDS * ROUND, run_survey).unwrap().unwrap();
        let options = RestartOptions { min_threshold: Some(1), ..Default::default() };
        let (order, _) = organizer.restart_network(&survey, &options).unwrap();
        let submit = |environment| async move { submit_order(&environment, &order).await };
        simulation.run_task(*host, TIMEOUT_ROUNDS * ROUND, submit).unwrap().unwrap();
    }
}

fn continue_healthy_network(release: &str) {
    let mut upgrade = Upgrade::start_recipients(&format!("{release}-healthy"), Duration::from_secs(3600));
    upgrade.wait_until_read(StoredState::Saved);
    upgrade.deliver_remaining_and_new_mail();
}

fn continue_stalled_network(release: &str) {
    let mut upgrade = Upgrade::start_recipients(&format!("{release}-stalled"), 10 * ROUND);
    upgrade.network.simulation.run_for(5 * ROUND).unwrap();
    upgrade.wait_until_read(StoredState::Read);
    upgrade.restart_network();
    upgrade.wait_until_read(StoredState::Saved);
    upgrade.deliver_remaining_and_new_mail();
}

fn continue_restarted_network(release: &str) {
    let mut upgrade = Upgrade::start_recipients(&format!("{release}-restarted"), 10 * ROUND);
    upgrade.wait_until_read(StoredState::Saved);
    upgrade.deliver_remaining_and_new_mail();
}

fn continue_reencoding_network(release: &str) {
    let mut upgrade = Upgrade::start_recipients(&format!("{release}-reencoding"), ROUND);
    upgrade.wait_until_read(StoredState::Saved);
    upgrade.deliver_remaining_and_new_mail();
    let has_only_target_code = |server: &Environment| {
        let names = ["dropbox/code-", "dropbox/lanes-"].map(|prefix| server.disk.list_files(prefix).unwrap()).concat();
        !names.is_empty() && names.iter().all(|name| name.starts_with("dropbox/code-2/"))
    };
    let is_reencoded = || upgrade.servers.iter().all(has_only_target_code);
    upgrade.network.simulation.run_until(TIMEOUT_ROUNDS * ROUND, is_reencoded).unwrap();
}

macro_rules! define_release_tests {
    ($module:ident, $release:literal) => {
        mod $module {
            #[test]
            fn healthy_network_continues() {
                super::continue_healthy_network($release);
            }

            #[test]
            fn stalled_network_continues_after_a_restart() {
                super::continue_stalled_network($release);
            }

            #[test]
            fn restarted_network_continues() {
                super::continue_restarted_network($release);
            }

            #[test]
            fn reencoding_network_continues_and_deletes_its_old_code() {
                super::continue_reencoding_network($release);
            }
        }
    };
}

define_release_tests!(v0_1_0, "0.1.0");
define_release_tests!(v0_2_0, "0.2.0");
define_release_tests!(v0_3_0, "0.3.0");
define_release_tests!(v0_4_0, "0.4.0");
define_release_tests!(v0_5_0, "0.5.0");
