//! What an observer of one client's sockets sees does not depend on that client's mail.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use qpost_admin::ParameterChanges;
use qpost_client::MailboxHealth;
use qpost_protocol::ServerId;
use qpost_protocol::parameters::{MAX_TEXT_BYTES, Parameters};
use qpost_runtime::{Clock, Environment, Listener, Sockets, Stream, Writer};
use qpost_server::Observer;
use tokio::io::AsyncWrite;

use crate::cluster::{Cluster, ClusterOptions, ROUND};

/// Each sends a text of 16 cells, so that together they overflow a mailbox.
const SENDER_COUNT: usize = 33;
/// The round in which the observed client returns.
const RETURN_ROUND: u64 = 24;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Operation {
    Connect,
    Write { byte_count: usize },
    Close,
}

/// The Unix time in milliseconds, the destination and the operation.
type Observation = (u64, String, Operation);

#[derive(Clone)]
struct Recorder {
    clock: Clock,
    observations: Arc<Mutex<Vec<Observation>>>,
}

impl Recorder {
    fn record_operation(&self, address: &str, operation: Operation) {
        self.observations.lock().push((self.clock.get_unix_millis(), address.to_owned(), operation));
    }
}

struct RecordingSockets(Arc<dyn Sockets>, Recorder);

impl Sockets for RecordingSockets {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(async move {
            self.1.record_operation(address, Operation::Connect);
            let Stream { reader, writer } = self.0.connect(address).await?;
            let writer = Box::new(RecordingWriter { writer, address: address.to_owned(), recorder: self.1.clone() });
            Ok(Stream { reader, writer })
        })
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        self.0.listen(address)
    }
}

struct RecordingWriter {
    writer: Writer,
    address: String,
    recorder: Recorder,
}

impl AsyncWrite for RecordingWriter {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let byte_count = ready!(Pin::new(&mut self.writer).poll_write(context, bytes))?;
        self.recorder.record_operation(&self.address, Operation::Write { byte_count });
        Poll::Ready(Ok(byte_count))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.writer).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.writer).poll_shutdown(context)
    }
}

impl Drop for RecordingWriter {
    fn drop(&mut self) {
        self.recorder.record_operation(&self.address, Operation::Close);
    }
}

/// Makes the server drop its shares of poll replies in two rounds, and alter them in a later one.
struct PollFaults(Clock, Parameters);

impl Observer for PollFaults {
    fn intercept_payload(&self, _: ServerId, step: &str, payload: &mut Vec<u8>) {
        match (step, self.1.get_round_at(self.0.get_unix_millis()).saturating_sub(RETURN_ROUND)) {
            ("poll return", 3 | 4) => payload.clear(),
            ("poll return", 7) => payload.rchunks_exact_mut(4).take(20).for_each(|element| element[0] ^= 1),
            _ => {}
        }
    }
}

struct Outcome {
    observations: Vec<Observation>,
    read_count: usize,
    saved_count: usize,
    has_overflowed: bool,
}

/// While client 0 is away, `backlog_count` senders write to it, and the others to client 1. So all runs publish the
/// same number of texts.
fn observe_client(backlog_count: usize, is_sending: bool) -> Outcome {
    let options = ClusterOptions { client_count: 2 + SENDER_COUNT, has_jitter: false, row_count: 0 };
    let mut cluster = Cluster::start_with_options(1, 10, ParameterChanges::default(), options);
    (0..2).for_each(|client| cluster.stop_client(client));
    for index in 0..SENDER_COUNT {
        cluster.queue_text(
            2 + index,
            usize::from(index >= backlog_count),
            qpost_fixtures::create_random_text("x", MAX_TEXT_BYTES),
        );
    }
    cluster.run_rounds(18);
    (2..2 + SENDER_COUNT).for_each(|client| cluster.stop_client(client));
    let parameters = cluster.network.genesis.value.parameters.value.clone();
    for server in 0..10 {
        let clock = cluster.simulation.get_environment(cluster.servers[server].host).clock;
        *cluster.servers[server].interceptor.lock() = Some(Box::new(PollFaults(clock, parameters.clone())));
    }
    cluster.run_rounds(3);

    let observations = Arc::<Mutex<Vec<Observation>>>::default();
    let shared_observations = observations.clone();
    cluster.restart_client_with(0, move |environment| {
        let recorder = Recorder { clock: environment.clock.clone(), observations: shared_observations.clone() };
        Environment { sockets: Arc::new(RecordingSockets(environment.sockets.clone(), recorder)), ..environment }
    });
    if is_sending {
        cluster.queue_text(0, 1, qpost_fixtures::create_random_text("x", MAX_TEXT_BYTES / 2));
    }
    let mut has_overflowed = false;
    for round in RETURN_ROUND..RETURN_ROUND + 22 {
        let end_millis = parameters.get_round_time(round, 1.0) - cluster.simulation.get_unix_millis();
        cluster.simulation.run_for(std::time::Duration::from_millis(end_millis)).unwrap();
        let (host, client) = (cluster.clients[0].0, cluster.clients[0].1.lock().handle.clone().unwrap());
        let status = cluster.simulation.run_task(host, ROUND, |_| async move { client.get_status().await }).unwrap();
        has_overflowed |= status.unwrap().mailbox == MailboxHealth::Overflow;
    }
    let (mut observations, log) = (observations.lock().clone(), cluster.clients[0].1.lock());
    observations.sort();
    Outcome { observations, read_count: log.read_texts.len(), saved_count: log.saved_count, has_overflowed }
}

#[test]
fn traffic_is_the_same_when_idle_sending_reading_and_overflowing_also_when_polls_fail() {
    let runs = [(0, false), (0, true), (2, false), (SENDER_COUNT, false)]
        .map(|(backlog_count, is_sending)| std::thread::spawn(move || observe_client(backlog_count, is_sending)));
    let [idle, sending, reading, overflowing] = runs.map(|run| run.join().unwrap());
    assert!(idle.observations.len() > 200 && idle.saved_count == 0 && idle.read_count == 0);
    assert_eq!((sending.saved_count > 0, reading.read_count, overflowing.has_overflowed), (true, 2, true));
    for (name, outcome) in [("sending", sending), ("reading", reading), ("overflowing", overflowing)] {
        let difference = idle.observations.iter().zip(&outcome.observations).find(|(left, right)| left != right);
        assert_eq!((difference, outcome.observations.len()), (None, idle.observations.len()), "{name}");
    }
}
