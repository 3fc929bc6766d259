//! The workload. Client 0 is absent until the drain, the *writers* follow it, and then one *departing sender* per
//! fault. Such a sender is killed once its message is saved, so no resend can conceal a loss.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;
use std::thread::{self, ScopedJoinHandle};

use nix::sys::signal::Signal;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::faults::{FaultInjector, generate_schedule};
use crate::network::Network;
use crate::record::{Event, Node, Record};
use crate::text::{generate_text, generate_workload_text};

const ABSENT_RECIPIENT: usize = 0;
/// A writer takes about two steps per round.
const SEND_PROBABILITY: f64 = 0.15;
const KILL_PROBABILITY: f64 = 0.03;
/// Mail that is unread after this many rounds of a drain counts as lost.
const DRAIN_TIMEOUT_ROUNDS: f64 = 90.0;
/// The rounds after the last expected message in which a duplicate could still arrive.
const DUPLICATE_WAIT_ROUNDS: f64 = 3.0;

#[derive(Clone, Copy, Debug)]
pub struct Options {
    pub seed: u64,
    pub server_count: usize,
    pub writer_count: usize,
    pub fault_count: usize,
    pub round_seconds: f64,
    /// Adds texts of 64 KiB, outages that outlast the membership, and healthy periods.
    pub is_long: bool,
}

impl Options {
    fn get_writers(&self) -> Range<usize> {
        1..1 + self.writer_count
    }

    fn get_departing_senders(&self) -> Range<usize> {
        self.get_writers().end..self.get_writers().end + self.fault_count
    }

    fn create_rng(&self, stream: usize) -> ChaCha8Rng {
        let mut rng = ChaCha8Rng::seed_from_u64(self.seed);
        rng.set_stream(stream as u64);
        rng
    }
}

/// Draws a client below `client_count` other than `sender`, from a Zipf distribution.
fn choose_recipient(rng: &mut impl Rng, client_count: usize, sender: usize) -> usize {
    let candidates = Vec::from_iter((0..client_count).filter(|&client| client != sender));
    *candidates.choose_weighted(rng, |&client| 1.0 / (client + 1) as f64).expect("there is another client")
}

/// Sends, observes and kills the client `writer` until `fault_thread` ends.
fn run_writer(network: &Network, options: Options, writer: usize, fault_thread: &ScopedJoinHandle<()>) {
    let (mut rng, node) = (options.create_rng(writer), Node::Client(writer));
    while !fault_thread.is_finished() {
        network.start_node(node);
        let recipient = choose_recipient(&mut rng, options.get_departing_senders().end, writer);
        let text = generate_workload_text(&mut rng, options.is_long);
        if rng.random_bool(KILL_PROBABILITY) {
            // The kill races with a send.
            thread::scope(|scope| {
                scope.spawn(|| network.send_message(writer, recipient, &text, false));
                network.signal_nodes(&[node], Signal::SIGKILL);
            });
            network.sleep_rounds(rng.random_range(0.0..3.0));
        } else if rng.random_bool(SEND_PROBABILITY) {
            network.send_message(writer, recipient, &text, false);
        }
        network.observe_client(writer);
        network.sleep_rounds(rng.random_range(0.2..0.7));
    }
}

/// Starts each fault within a round of a departure, while the servers hold the only copy of a message.
fn run_faults(network: &Network, options: Options) {
    let mut rng = options.create_rng(0);
    let max_outage_rounds = if options.is_long { 8.0 } else { 2.0 };
    let injector = FaultInjector::new(network, &mut rng, options.server_count, max_outage_rounds);
    for (fault, sender) in
        generate_schedule(&mut rng, options.fault_count).into_iter().zip(options.get_departing_senders())
    {
        if options.is_long && rng.random_bool(0.3) {
            network.sleep_rounds(10.0);
        }
        let recipient = choose_recipient(&mut rng, options.get_writers().end, sender);
        let byte_count = rng.random_range(16..6000);
        network.start_node(Node::Client(sender));
        network.send_message(sender, recipient, &generate_text(&mut rng, byte_count), true);
        network.signal_nodes(&[Node::Client(sender)], Signal::SIGKILL);
        network.sleep_rounds(rng.random_range(0.0..0.6));
        injector.inject_fault(&mut rng, fault);
        network.observe_client(sender);
    }
}

/// Starts every node but `absent_clients`, and waits for the mail that does not depend on those.
fn drain_mail(network: &Network, client_count: usize, absent_clients: BTreeSet<usize>) {
    let clients = Vec::from_iter((0..client_count).filter(|client| !absent_clients.contains(client)));
    network.start_nodes(&Vec::from_iter(clients.iter().copied().map(Node::Client)));
    let count_expected = |client| {
        let record = network.lock_record();
        let messages = record.iter_messages().filter(|message| message.recipient == client);
        messages.filter(|message| message.is_saved || !absent_clients.contains(&message.sender)).count()
    };
    let deadline = network.get_round() + DRAIN_TIMEOUT_ROUNDS;
    let mut pending_clients = clients.clone();
    while !pending_clients.is_empty() && network.get_round() < deadline {
        network.sleep_rounds(0.5);
        pending_clients.retain(|&client| network.observe_client(client) < count_expected(client));
    }
    if absent_clients.is_empty() {
        network.sleep_rounds(DUPLICATE_WAIT_ROUNDS);
    }
    clients.iter().for_each(|&client| _ = network.observe_client(client));
    // SIGCONT does not affect a running process, and records each node that has exited.
    network.signal_nodes(&network.list_nodes(), Signal::SIGCONT);
    network.record_event(Event::Drained { absent_clients });
}

/// Runs a network in `directory`, and returns what its clients observed.
pub fn record_run(directory: &Path, options: Options) -> Record {
    let client_count = options.get_departing_senders().end;
    let network = &Network::start_network(directory, options.server_count, client_count, options.round_seconds);
    network.signal_nodes(&[Node::Client(ABSENT_RECIPIENT)], Signal::SIGKILL);
    thread::scope(|scope| {
        let fault_thread = &scope.spawn(|| run_faults(network, options));
        thread::scope(|scope| {
            for writer in options.get_writers() {
                scope.spawn(move || run_writer(network, options, writer, fault_thread));
            }
        });
    });
    drain_mail(network, client_count, options.get_departing_senders().collect());
    drain_mail(network, client_count, BTreeSet::new());
    network.lock_record().clone()
}
