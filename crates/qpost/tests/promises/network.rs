//! A local network that is controlled through the `qpost` binary, and that records every operation.

use std::collections::BTreeMap;
use std::io::{Seek, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::record::{Entry, Event, InboxEntry, Node, OutboxEntry, Record, SentMessage};
use crate::text::compute_digest;

const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// `send --wait saved` gives up after this many rounds.
const SAVE_TIMEOUT_ROUNDS: f64 = 30.0;

#[derive(Deserialize)]
struct InboxMessage {
    from: String,
    text: String,
    missing_count: u64,
}

pub struct Network {
    root: PathBuf,
    round_seconds: f64,
    start: Instant,
    record: Mutex<Record>,
    /// The pid of each node that is expected to run. A node's lock is held while it starts or stops.
    pids: BTreeMap<Node, Mutex<Option<Pid>>>,
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn retry_until_ok<T>(mut operation: impl FnMut() -> Result<T, String>) -> T {
    let deadline = Instant::now() + RETRY_TIMEOUT;
    loop {
        match operation() {
            Ok(value) => return value,
            Err(error) => assert!(Instant::now() < deadline, "timeout after {RETRY_TIMEOUT:?}: {error}"),
        }
        std::thread::sleep(RETRY_INTERVAL);
    }
}

fn find_pid(status: &Value, node: Node) -> Option<Pid> {
    let node_status = match node {
        Node::Server(index) => &status["servers"][index],
        Node::Client(index) => &status["clients"][index],
    };
    node_status["pid"].as_i64().map(|pid| Pid::from_raw(pid as i32))
}

impl Network {
    pub fn start_network(root: &Path, server_count: usize, client_count: usize, round_seconds: f64) -> Self {
        let (root, start) = (root.to_owned(), Instant::now());
        let mut network = Self { root, round_seconds, start, record: Mutex::default(), pids: BTreeMap::new() };
        let sizes = format!("--servers {server_count} --clients {client_count} --round-seconds {round_seconds}");
        network.run_checked(&format!("localnet up --dir net {sizes}")).expect("the network starts");
        let status = network.query_status();
        let nodes = (0..server_count).map(Node::Server).chain((0..client_count).map(Node::Client));
        network.pids = nodes.map(|node| (node, Mutex::new(find_pid(&status, node)))).collect();
        network
    }

    fn run_command(&self, arguments: &str, input: Stdio) -> Output {
        let mut command = Command::new(env!("CARGO_BIN_EXE_qpost"));
        command.args(arguments.split(' ')).current_dir(&self.root).stdin(input).output().expect("qpost starts")
    }

    fn run_checked(&self, arguments: &str) -> Result<Vec<u8>, String> {
        let Output { status, stdout, stderr } = self.run_command(arguments, Stdio::null());
        status.success().then_some(stdout).ok_or_else(|| format!("{arguments}: {}", String::from_utf8_lossy(&stderr)))
    }

    /// Retries, since a query fails if its client is killed meanwhile.
    fn query_json<T: DeserializeOwned>(&self, arguments: &str) -> T {
        let output = retry_until_ok(|| self.run_checked(&format!("{arguments} --json")));
        serde_json::from_slice(&output).expect("the output has the documented format")
    }

    fn query_status(&self) -> Value {
        self.query_json("localnet status --dir net")
    }

    pub fn list_nodes(&self) -> Vec<Node> {
        self.pids.keys().copied().collect()
    }

    pub fn get_server_directory(&self, server: usize) -> PathBuf {
        self.root.join(format!("net/servers/{server}"))
    }

    pub fn get_backup_directory(&self, server: usize) -> PathBuf {
        self.root.join(format!("backups/{server}"))
    }

    pub fn get_round(&self) -> f64 {
        self.start.elapsed().as_secs_f64() / self.round_seconds
    }

    pub fn sleep_rounds(&self, round_count: f64) {
        std::thread::sleep(Duration::from_secs_f64(round_count * self.round_seconds));
    }

    fn record_operation(&self, start_round: f64, event: Event) {
        let mut record = lock_mutex(&self.record);
        record.entries.push(Entry { start_round, end_round: self.get_round(), event });
    }

    pub fn record_event(&self, event: Event) {
        self.record_operation(self.get_round(), event);
    }

    pub fn lock_record(&self) -> MutexGuard<'_, Record> {
        lock_mutex(&self.record)
    }

    /// Sends `signal` to those of `nodes` that run. After SIGKILL it waits for them to exit.
    pub fn signal_nodes(&self, nodes: &[Node], signal: Signal) {
        let slots = self.pids.iter().filter(|(node, _)| nodes.contains(node));
        let mut slots = Vec::from_iter(slots.map(|(&node, slot)| (node, lock_mutex(slot))));
        // A pid is used only while the status attributes it to its node.
        let status = self.query_status();
        for (node, slot) in &mut slots {
            let Some(pid) = **slot else { continue };
            if find_pid(&status, *node) != Some(pid) || kill(pid, signal).is_err() {
                **slot = None;
                self.record_event(Event::Exited(*node));
            } else if signal == Signal::SIGKILL {
                **slot = None;
                self.record_event(Event::Killed(*node));
            }
        }
        if signal == Signal::SIGKILL {
            retry_until_ok(|| {
                let status = self.query_status();
                let survivor = nodes.iter().find(|&&node| find_pid(&status, node).is_some());
                survivor.map_or(Ok(()), |node| Err(format!("{node:?} still runs after SIGKILL")))
            });
        }
    }

    /// Starts `node` unless it is expected to run already.
    pub fn start_node(&self, node: Node) {
        let mut slot = lock_mutex(&self.pids[&node]);
        if slot.is_some() {
            return;
        }
        let arguments = match node {
            Node::Server(index) => format!("localnet restart --dir net --server {index}"),
            Node::Client(index) => format!("localnet restart --dir net --client client{index}"),
        };
        // A killed process can hold its directory's lock and its port shortly after the status stops listing it.
        retry_until_ok(|| self.run_checked(&arguments).inspect_err(|error| println!("{error}")));
        *slot = find_pid(&self.query_status(), node);
        self.record_event(if slot.is_some() { Event::Started(node) } else { Event::Exited(node) });
    }

    pub fn start_nodes(&self, nodes: &[Node]) {
        std::thread::scope(|scope| nodes.iter().for_each(|&node| _ = scope.spawn(move || self.start_node(node))));
    }

    /// Sends `text`, and records it if the client has accepted it. One sender's calls must not overlap.
    pub fn send_message(&self, sender: usize, recipient: usize, text: &str, waits_until_saved: bool) {
        let mut arguments = format!("send --dir net/clients/client{sender} client{recipient}");
        if waits_until_saved {
            arguments += &format!(" --wait saved --timeout {}", SAVE_TIMEOUT_ROUNDS * self.round_seconds);
        }
        let mut input = tempfile::tempfile_in(&self.root).expect("the input file is created");
        input.write_all(text.as_bytes()).and_then(|()| input.rewind()).expect("the input file is written");
        let start_round = self.get_round();
        let output = self.run_command(&arguments, input.into());
        if !output.status.success() {
            println!("round {start_round:.1}: {arguments}: {}", String::from_utf8_lossy(&output.stderr).trim());
        }
        // If the client was killed before it answered, the outbox shows whether it stored the message.
        let id = String::from_utf8_lossy(&output.stdout).trim().parse().ok().or_else(|| {
            let last_id = self.query_outbox(sender).last()?.id;
            let record = self.lock_record();
            let is_recorded = record.iter_messages().any(|message| (message.sender, message.id) == (sender, last_id));
            (!is_recorded).then_some(last_id)
        });
        let Some(id) = id else { return };
        let (digest, is_saved) = (compute_digest(text), waits_until_saved && output.status.success());
        let message = SentMessage { sender, id, recipient, digest, byte_count: text.len(), is_saved };
        self.record_operation(start_round, Event::Sent(message));
    }

    fn query_outbox(&self, client: usize) -> Vec<OutboxEntry> {
        self.query_json(&format!("outbox --dir net/clients/client{client}"))
    }

    /// Records the outbox and the inbox of `client`, and returns the length of the inbox.
    pub fn observe_client(&self, client: usize) -> usize {
        let start_round = self.get_round();
        self.record_operation(start_round, Event::Outbox { client, entries: self.query_outbox(client) });
        let start_round = self.get_round();
        let messages: Vec<InboxMessage> = self.query_json(&format!("inbox --dir net/clients/client{client}"));
        let entries = Vec::from_iter(messages.iter().map(|message| InboxEntry {
            sender: message.from.trim_start_matches("client").parse().expect("the sender is a localnet client"),
            digest: compute_digest(&message.text),
            missing_count: message.missing_count,
        }));
        self.record_operation(start_round, Event::Inbox { client, entries });
        messages.len()
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.run_command("localnet down --dir net", Stdio::null());
    }
}
