//! Servers that answer late, or not at all, do not enlarge the work of the clients or of the other servers.

use std::io;
use std::num::NonZeroU64;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use qpost_admin::ParameterChanges;
use qpost_protocol::ServerId;
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::parameters::COMMITTEE_SIZE;
use qpost_protocol::wire::Response;
use qpost_runtime::{Environment, Listener, Reader, Sockets, Stream};
use qpost_server::{Observer, Phase};
use tokio::io::{AsyncRead, ReadBuf};

use crate::cluster::{Cluster, ClusterOptions, ROUND};

#[derive(Default)]
struct SocketCounts {
    open_count: usize,
    received_bytes: usize,
}

struct CountingSockets(Arc<dyn Sockets>, Arc<Mutex<SocketCounts>>);

impl Sockets for CountingSockets {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(async move {
            let Stream { reader, writer } = self.0.connect(address).await?;
            self.1.lock().open_count += 1;
            Ok(Stream { reader: Box::new(CountingReader(reader, self.1.clone())), writer })
        })
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        self.0.listen(address)
    }
}

struct CountingReader(Reader, Arc<Mutex<SocketCounts>>);

impl AsyncRead for CountingReader {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let start_length = buffer.filled().len();
        let result = Pin::new(&mut self.0).poll_read(context, buffer);
        self.1.lock().received_bytes += buffer.filled().len() - start_length;
        result
    }
}

impl Drop for CountingReader {
    fn drop(&mut self) {
        self.1.lock().open_count -= 1;
    }
}

/// Replaces each answer that a client's round waits for by one that it ignores.
struct AnswerEraser;

impl Observer for AnswerEraser {
    fn intercept_response(&self, step: &str, payload: &mut Vec<u8>) {
        if ["acknowledgement", "answer", "mailbox reply", "poll reply"].contains(&step) {
            *payload = qpost_protocol::codec::encode(&qpost_protocol::wire::Response::OrderApplied);
        }
    }
}

#[test]
fn client_without_answers_keeps_one_committee_open_and_downloads_no_known_epoch() {
    let mut cluster = Cluster::start_network(1, 40, ParameterChanges::default());
    let counts = Arc::<Mutex<SocketCounts>>::default();
    let shared_counts = counts.clone();
    cluster.restart_client_with(0, move |environment| Environment {
        sockets: Arc::new(CountingSockets(environment.sockets, shared_counts.clone())),
        ..environment
    });
    cluster.servers.iter().for_each(|server| *server.interceptor.lock() = Some(Box::new(AnswerEraser)));
    cluster.send_text(0, 1);
    cluster.run_rounds(1);
    let (round_count, start_bytes, mut max_open_count) = (4, counts.lock().received_bytes, 0);
    for _ in 0..20 * round_count {
        cluster.simulation.run_for(ROUND / 20).unwrap();
        max_open_count = counts.lock().open_count.max(max_open_count);
    }
    let bytes_per_round = (counts.lock().received_bytes - start_bytes) / round_count;
    println!("max_open_count is {max_open_count}, bytes_per_round is {bytes_per_round}");
    // The others are two gateways for each of three fetches, and one query.
    assert!(max_open_count <= COMMITTEE_SIZE + 7, "max_open_count is {max_open_count}");
    // The epoch and its certificate have 5 KB.
    assert!(bytes_per_round < 2500, "bytes_per_round is {bytes_per_round}");

    cluster.servers.iter().for_each(|server| *server.interceptor.lock() = None);
    cluster.assert_all_read(6);
}

/// Its connections to server 9 complete their handshake, and then receive nothing. Those to the given number of first servers fail.
struct StallingSockets(Arc<dyn Sockets>, usize);

impl Sockets for StallingSockets {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(async move {
            if (0..self.1).any(|server| address.starts_with(&format!("server{server}:"))) {
                return Err(io::ErrorKind::ConnectionRefused.into());
            }
            let mut stream = self.0.connect(address).await?;
            if address.starts_with("server9:") {
                stream.reader =
                    Box::new(StallingReader { reader: stream.reader, has_received: false, is_stalled: false });
            }
            Ok(stream)
        })
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        self.0.listen(address)
    }
}

/// Passes on only the first burst of bytes.
struct StallingReader {
    reader: Reader,
    has_received: bool,
    is_stalled: bool,
}

impl AsyncRead for StallingReader {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let result =
            if self.is_stalled { Poll::Pending } else { Pin::new(&mut self.reader).poll_read(context, buffer) };
        self.is_stalled = self.has_received && result.is_pending();
        self.has_received |= result.is_ready();
        result
    }
}

/// Replaces each response to a request for the epoch by one that the client ignores.
struct EpochEraser;

impl Observer for EpochEraser {
    fn intercept_response(&self, _: &str, payload: &mut Vec<u8>) {
        if matches!(decode(payload), Ok(Response::Epoch { .. } | Response::EpochUnchanged(_))) {
            *payload = encode(&Response::OrderApplied);
        }
    }
}

#[test]
fn slow_server_does_not_delay_the_next_query_for_an_epoch() {
    assert_next_epoch_is_prompt(0);
}

/// Only half of the candidates respond.
#[test]
fn slow_server_does_not_delay_the_next_query_for_an_epoch_beside_unreachable_ones() {
    assert_next_epoch_is_prompt(4);
}

/// No server has the next epoch when the client first asks for it. It cannot connect to `unreachable_count` servers.
fn assert_next_epoch_is_prompt(unreachable_count: usize) {
    let mut cluster = Cluster::start_network(1, 10, ParameterChanges { epoch_rounds: Some(6), ..Default::default() });
    cluster.restart_client_with(0, move |environment| Environment {
        sockets: Arc::new(StallingSockets(environment.sockets, unreachable_count)),
        ..environment
    });
    cluster.run_rounds(1);
    let first_epoch = cluster.get_status(0).epoch;
    cluster.servers.iter().for_each(|server| *server.interceptor.lock() = Some(Box::new(EpochEraser)));
    cluster.wait_for_status(0, 8, |status| status.epoch > first_epoch);
    cluster.run_rounds(2);
    let (host, client) = (cluster.clients[0].0, cluster.clients[0].1.lock().handle.clone().unwrap());
    let epochs = [0, 2].map(|round_count| {
        cluster.run_rounds(round_count);
        cluster.servers.iter().for_each(|server| *server.interceptor.lock() = None);
        let client = client.clone();
        let status = cluster.simulation.run_task(host, ROUND, |_| async move { client.get_status().await });
        status.unwrap().unwrap().network.unwrap().epoch
    });
    assert_eq!(epochs, [Some(first_epoch), Some(first_epoch + 1)]);
}

/// Counts the bytes of the shares of rows that a server sends.
struct RowMeter(Arc<AtomicUsize>);

impl Observer for RowMeter {
    fn intercept_payload(&self, _: ServerId, step: &str, payload: &mut Vec<u8>) {
        self.0.fetch_add(if step == "rows" { payload.len() } else { 0 }, Ordering::Relaxed);
    }
}

#[test]
fn links_below_their_declared_rate_cause_few_further_shares_of_rows() {
    let options = ClusterOptions { client_count: 48, has_jitter: false, row_count: 0 };
    let mut cluster = Cluster::start_with_options(1, 20, ParameterChanges::default(), options);
    let row_bytes = Arc::<AtomicUsize>::default();
    cluster.servers.iter().for_each(|server| *server.interceptor.lock() = Some(Box::new(RowMeter(row_bytes.clone()))));
    let log = cluster.servers[0].log.clone();
    let [fast_bytes, slow_bytes] = [None, NonZeroU64::new(1_000_000)].map(|bits_per_second| {
        log.lock().phase = None;
        cluster.simulation.run_until(2 * ROUND, || log.lock().phase == Some(Phase::Commit)).unwrap();
        row_bytes.store(0, Ordering::Relaxed);
        cluster.servers.iter().for_each(|server| cluster.simulation.set_host_bandwidth(server.host, bits_per_second));
        cluster.simulation.run_for(ROUND / 2).unwrap();
        row_bytes.load(Ordering::Relaxed)
    });
    println!("slow_bytes is {slow_bytes}, fast_bytes is {fast_bytes}");
    assert!(
        fast_bytes > 0 && 10 * slow_bytes <= 11 * fast_bytes,
        "slow_bytes is {slow_bytes}, fast_bytes is {fast_bytes}"
    );
}

/// Delays the short scans while it is installed.
struct SlowScanner;

impl Observer for SlowScanner {
    fn get_scan_delay(&self, _: u32) -> Option<Duration> {
        Some(100 * ROUND)
    }
}

#[test]
fn scan_that_no_client_awaits_delays_no_further_polls() {
    let mut cluster = Cluster::start_network(2, 10, ParameterChanges::default());
    cluster.servers.iter().for_each(|server| *server.interceptor.lock() = Some(Box::new(SlowScanner)));
    cluster.send_text(0, 1);
    cluster.run_rounds(2);
    cluster.servers.iter().for_each(|server| *server.interceptor.lock() = None);
    cluster.assert_all_read(6);
}

/// The bytes of a round fill these links, so each shuffle has the backlog of three rounds.
#[test]
fn rounds_keep_committing_while_links_are_full_and_recover_afterwards() {
    let options = ClusterOptions { client_count: 12, has_jitter: true, row_count: 0 };
    let mut cluster = Cluster::start_with_options(2, 10, ParameterChanges::default(), options);
    let set_bandwidth = |cluster: &mut Cluster, bits_per_second| {
        cluster.servers.iter().for_each(|server| cluster.simulation.set_host_bandwidth(server.host, bits_per_second));
    };
    set_bandwidth(&mut cluster, NonZeroU64::new(1_200_000));
    let log = cluster.servers[0].log.clone();
    for _ in 0..5 {
        let commit_count = log.lock().commits.len();
        cluster.simulation.run_until(15 * ROUND, || log.lock().commits.len() > commit_count).unwrap();
    }
    set_bandwidth(&mut cluster, None);
    cluster.send_text(0, 1);
    cluster.assert_all_read(12);
}
