//! A bridge between its clients and echo servers, all on loopback.

#![allow(clippy::unwrap_used)]

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::join_all;
use qpost_bridge::server::{BridgeOptions, PublicSockets, open_link, serve_clients};
use qpost_bridge::{BridgeSockets, SUBPROTOCOL};
use qpost_runtime::{Sockets, Stream, TcpSockets};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::watch;
use tokio::task::JoinHandle;

/// A refusal that only the timeout of a handshake causes takes longer.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(8);

fn create_tcp_sockets() -> Arc<dyn Sockets> {
    Arc::new(TcpSockets::with_raised_descriptor_limit())
}

/// Runs `serve_stream` for each connection. Returns the address, and the number of connections.
async fn start_destination<F: Future<Output = ()> + Send + 'static>(
    serve_stream: impl Fn(Stream) -> F + Send + 'static,
) -> (String, Arc<AtomicUsize>) {
    let mut listener = create_tcp_sockets().listen("127.0.0.1:0").await.unwrap();
    let (address, connection_count) = (listener.get_address().unwrap(), Arc::new(AtomicUsize::new(0)));
    let task_count = connection_count.clone();
    tokio::spawn(async move {
        loop {
            let (stream, _) = listener.accept_stream().await.unwrap();
            task_count.fetch_add(1, Ordering::Relaxed);
            tokio::spawn(serve_stream(stream));
        }
    });
    (address, connection_count)
}

async fn echo_stream(mut stream: Stream) {
    let _ = tokio::io::copy(&mut stream.reader, &mut stream.writer).await;
}

fn create_options(destinations: &[&str]) -> BridgeOptions {
    BridgeOptions {
        sockets: create_tcp_sockets(),
        destinations: watch::channel(BTreeSet::from_iter(destinations.iter().map(|&address| address.to_owned()))).1,
        max_client_count: 100,
        max_source_client_count: 100,
    }
}

async fn start_bridge(address: &str, options: BridgeOptions) -> (String, JoinHandle<std::convert::Infallible>) {
    let listener = create_tcp_sockets().listen(address).await.unwrap();
    (listener.get_address().unwrap(), tokio::spawn(serve_clients(listener, options)))
}

fn create_client(bridge: &str) -> BridgeSockets {
    let bridge = bridge.to_owned();
    BridgeSockets::new(Box::new(move || {
        let bridge = bridge.clone();
        async move { open_link(&bridge, create_tcp_sockets().connect(&bridge).await?).await }.boxed()
    }))
}

async fn check_echo(stream: &mut Stream, data: &[u8]) {
    let mut echo = vec![0; data.len()];
    tokio::try_join!(stream.writer.write_all(data), stream.reader.read_exact(&mut echo)).unwrap();
    assert!(echo == data);
}

async fn get_error_kind(client: &BridgeSockets, address: &str) -> ErrorKind {
    tokio::time::timeout(REFUSAL_TIMEOUT, client.connect(address)).await.unwrap().err().unwrap().kind()
}

#[tokio::test]
async fn streams_share_one_link_and_each_half_ends_alone() {
    let (destination, _) = start_destination(echo_stream).await;
    let options = BridgeOptions { max_client_count: 1, ..create_options(&[&destination]) };
    let client = create_client(&start_bridge("127.0.0.1:0", options).await.0);
    join_all((0..20).map(async |index| {
        let mut stream = client.connect(&destination).await.unwrap();
        check_echo(&mut stream, &Vec::from_iter((0..150_000u32).map(|offset| (offset % 251) as u8 ^ index))).await;
        let Stream { mut reader, mut writer } = stream;
        writer.write_all(b"last").await.unwrap();
        drop(writer);
        let mut remainder = Vec::new();
        reader.read_to_end(&mut remainder).await.unwrap();
        assert_eq!(remainder, b"last");
    }))
    .await;
}

#[tokio::test]
async fn response_arrives_whole_although_its_server_closes_at_once() {
    let send_response = async |mut stream: Stream| stream.writer.write_all(&[7; 300_000]).await.unwrap();
    let (destination, _) = start_destination(send_response).await;
    let client = create_client(&start_bridge("127.0.0.1:0", create_options(&[&destination])).await.0);
    let (mut stream, mut response) = (client.connect(&destination).await.unwrap(), Vec::new());
    stream.reader.read_to_end(&mut response).await.unwrap();
    assert!(response == [7; 300_000]);
}

#[tokio::test]
async fn unread_stream_stops_its_server_and_no_other_stream_and_closes_when_it_is_dropped() {
    let (sent_bytes, (end_sender, mut end_receiver)) = (Arc::new(AtomicUsize::new(0)), watch::channel(()));
    let task_bytes = sent_bytes.clone();
    let (source, _) = start_destination(move |mut stream| {
        let (sent_bytes, end_sender) = (task_bytes.clone(), end_sender.clone());
        async move {
            while let Ok(length) = stream.writer.write(&[0; 1 << 16]).await {
                sent_bytes.fetch_add(length, Ordering::Relaxed);
            }
            end_sender.send_replace(());
        }
    })
    .await;
    let (echo, _) = start_destination(echo_stream).await;
    let client = create_client(&start_bridge("127.0.0.1:0", create_options(&[&source, &echo])).await.0);
    let (unread_stream, mut stream) = (client.connect(&source).await.unwrap(), client.connect(&echo).await.unwrap());
    for _ in 0..1000 {
        check_echo(&mut stream, &[1; 100]).await;
    }
    // Without flow control, the download budget alone would pass 8 MiB. The kernel's buffers take the rest.
    assert!(sent_bytes.load(Ordering::Relaxed) < 4 << 20, "{sent_bytes:?}");
    drop(unread_stream);
    tokio::time::timeout(REFUSAL_TIMEOUT, end_receiver.changed()).await.unwrap().unwrap();
}

#[tokio::test]
async fn only_a_current_destination_is_connected_and_no_private_one_by_default() {
    let (destination, connection_count) = start_destination(echo_stream).await;
    let (sender, destinations) = watch::channel(BTreeSet::new());
    let options = BridgeOptions { destinations, ..create_options(&[]) };
    let client = create_client(&start_bridge("127.0.0.1:0", options).await.0);
    assert_eq!(get_error_kind(&client, &destination).await, ErrorKind::PermissionDenied);

    let alias = destination.replace("127.0.0.1", "localhost");
    let sockets = Arc::new(PublicSockets(create_tcp_sockets()));
    let options = BridgeOptions { sockets, ..create_options(&[&destination, &alias]) };
    let public_client = create_client(&start_bridge("127.0.0.1:0", options).await.0);
    for address in [&destination, &alias] {
        assert_eq!(get_error_kind(&public_client, address).await, ErrorKind::PermissionDenied);
    }

    sender.send_replace(BTreeSet::from([destination.clone()]));
    assert_eq!(get_error_kind(&client, &alias).await, ErrorKind::PermissionDenied);
    check_echo(&mut client.connect(&destination).await.unwrap(), b"allowed").await;
    assert_eq!(connection_count.load(Ordering::Relaxed), 1);
}

#[tokio::test]
async fn connections_and_their_rate_are_limited_per_client() {
    let (destination, _) = start_destination(echo_stream).await;
    let (bridge, _) = start_bridge("127.0.0.1:0", create_options(&[&destination])).await;
    let [client, other_client] = [(); 2].map(|()| create_client(&bridge));
    let streams = join_all((0..128).map(async |_| client.connect(&destination).await.unwrap())).await;
    assert_eq!(get_error_kind(&client, &destination).await, ErrorKind::ResourceBusy);
    drop(streams);
    let mut request_count = 0;
    while get_error_kind(&other_client, "unknown.invalid:7").await == ErrorKind::PermissionDenied {
        request_count += 1;
        assert!(request_count < 2000);
    }
    assert!(request_count >= 256, "{request_count}");
    check_echo(&mut client.connect(&destination).await.unwrap(), b"unaffected").await;
}

#[tokio::test]
async fn clients_are_limited_in_all_and_per_source() {
    let (destination, _) = start_destination(echo_stream).await;
    for (max_client_count, max_source_client_count) in [(2, 100), (100, 2)] {
        let options = BridgeOptions { max_client_count, max_source_client_count, ..create_options(&[&destination]) };
        let (bridge, _) = start_bridge("127.0.0.1:0", options).await;
        let (clients, mut results) = ([(); 3].map(|()| create_client(&bridge)), Vec::new());
        for client in &clients {
            results.push(client.connect(&destination).await.is_ok());
        }
        assert_eq!(results, [true, true, false]);
    }
}

/// Returns a WebSocket frame with a mask of zeros.
fn encode_frame(opcode: u8, payload: &[u8]) -> Vec<u8> {
    let length = match payload.len() {
        length @ ..126 => vec![0x80 | length as u8],
        length => [&[0xfe][..], &(length as u16).to_be_bytes()].concat(),
    };
    [&[0x80 | opcode][..], &length, &[0; 4], payload].concat()
}

#[tokio::test]
async fn wrong_frames_and_floods_close_the_link_at_once() {
    let (bridge, _) = start_bridge("127.0.0.1:0", create_options(&[])).await;
    let preface = encode_frame(2, b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0");
    let unknown_frame = encode_frame(2, &[&b"\0\x40\0\x7f\0\0\0\0\0"[..], &[0; 1 << 14]].concat());
    let cases = [
        ("another subprotocol", "other", Vec::new()),
        ("a text", SUBPROTOCOL, [preface.clone(), encode_frame(1, b"text")].concat()),
        ("no HTTP/2", SUBPROTOCOL, encode_frame(2, &[b'x'; 100])),
        ("an oversized message", SUBPROTOCOL, [&[0x82, 0xff][..], &(1u64 << 30).to_be_bytes(), &[0; 4]].concat()),
        ("data without a stream", SUBPROTOCOL, [preface.clone(), encode_frame(2, b"\0\0\x01\0\0\0\0\0\0x")].concat()),
        ("a flood of bytes", SUBPROTOCOL, [preface.clone(), unknown_frame.repeat(1000)].concat()),
        ("a flood of empty messages", SUBPROTOCOL, [preface.clone(), encode_frame(2, &[]).repeat(200_000)].concat()),
    ];
    for (name, subprotocol, frames) in cases {
        let Stream { mut reader, mut writer } = create_tcp_sockets().connect(&bridge).await.unwrap();
        let request = format!(
            "GET / HTTP/1.1\r\nHost: bridge\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n\
             Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Protocol: {subprotocol}\r\n\r\n"
        );
        writer.write_all(request.as_bytes()).await.unwrap();
        let mut status = [0; 12];
        reader.read_exact(&mut status).await.unwrap();
        assert_eq!(&status[9..], if frames.is_empty() { b"400" } else { b"101" }, "{name}");
        let mut output = Vec::new();
        let exchange = async { tokio::join!(writer.write_all(&frames), reader.read_to_end(&mut output)) };
        assert!(tokio::time::timeout(REFUSAL_TIMEOUT, exchange).await.is_ok(), "{name} is not refused");
    }
}

#[tokio::test]
async fn streams_fail_with_their_bridge_and_the_next_one_opens_a_new_link() {
    let (destination, _) = start_destination(echo_stream).await;
    let (bridge, task) = start_bridge("127.0.0.1:0", create_options(&[&destination])).await;
    let client = create_client(&bridge);
    let mut stream = client.connect(&destination).await.unwrap();
    task.abort();
    assert!(stream.reader.read_u8().await.is_err());
    assert!(client.connect(&destination).await.is_err());
    start_bridge(&bridge, create_options(&[&destination])).await;
    check_echo(&mut client.connect(&destination).await.unwrap(), b"again").await;
}

#[tokio::test(start_paused = true)]
async fn link_without_an_answer_to_its_ping_fails() {
    let client = BridgeSockets::new(Box::new(|| {
        let (link, silent_end) = tokio::io::duplex(1 << 16);
        std::mem::forget(silent_end);
        let (reader, writer) = tokio::io::split(link);
        async { Ok(Stream { reader: Box::new(reader), writer: Box::new(writer) }) }.boxed()
    }));
    let start = tokio::time::Instant::now();
    assert!(client.connect("server.invalid:7").await.is_err());
    assert_eq!(start.elapsed().as_secs(), 45);
}

/// Runs one part of `thousand_clients` in this process: the bridge to `LOAD_DESTINATIONS`, or a destination if that is empty.
#[tokio::test]
#[ignore = "is a child process of a measurement"]
async fn serve_load_role() {
    let Ok(addresses) = std::env::var("LOAD_DESTINATIONS") else { return };
    let address = if addresses.is_empty() {
        start_destination(echo_stream).await.0
    } else {
        let options = create_options(&Vec::from_iter(addresses.split(' ')));
        start_bridge("127.0.0.1:0", BridgeOptions { max_client_count: 1000, max_source_client_count: 1000, ..options })
            .await
            .0
    };
    println!("\naddress {address}");
    tokio::task::spawn_blocking(|| std::io::stdin().lines().count()).await.unwrap();
}

/// Returns a child process, which ends with its standard input, and its address.
fn spawn_load_role(destinations: &str) -> (std::process::Child, String) {
    use std::io::BufRead;
    use std::process::{Command, Stdio};

    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(["serve_load_role", "--ignored", "--nocapture"]).env("LOAD_DESTINATIONS", destinations);
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = std::io::BufReader::new(child.stdout.as_mut().unwrap()).lines();
    let address = lines.find_map(|line| Some(line.unwrap().strip_prefix("address ")?.to_owned())).unwrap();
    (child, address)
}

/// Each client keeps 15 connections, and exchanges 34.5 KB each way in a round. All start each round at the same time.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "is a measurement, and needs 17,000 file descriptors"]
async fn thousand_clients() {
    let destinations = [(); 3].map(|()| spawn_load_role(""));
    let addresses = destinations.each_ref().map(|(_, address)| address.as_str());
    let (bridge_process, bridge) = spawn_load_role(&addresses.join(" "));
    let read_usage = || {
        let read_file = |name| std::fs::read_to_string(format!("/proc/{}/{name}", bridge_process.id())).unwrap();
        let ticks: u64 = read_file("stat").split(' ').skip(13).take(2).map(|field| field.parse::<u64>().unwrap()).sum();
        (ticks * 10, read_file("status").lines().find(|line| line.starts_with("VmHWM")).unwrap().to_owned())
    };
    let start = Instant::now();
    let mut clients = join_all((0..1000).map(async |_| {
        let client = create_client(&bridge);
        (join_all((0..15).map(async |index| client.connect(addresses[index % 3]).await.unwrap())).await, client)
    }))
    .await;
    println!("connected in {:?}; bridge CPU ms and memory: {:?}", start.elapsed(), read_usage());
    for round in 0..5 {
        let (start, (start_millis, _)) = (Instant::now(), read_usage());
        let mut durations = join_all(clients.iter_mut().map(async |(streams, _)| {
            join_all(streams.iter_mut().map(|stream| check_echo(stream, &[1; 2300]))).await;
            start.elapsed()
        }))
        .await;
        durations.sort();
        let ([median, slowest], (end_millis, memory)) = ([durations[500], durations[999]], read_usage());
        println!(
            "round {round}: median {median:?}, last {slowest:?}, bridge CPU {} ms, {memory}",
            end_millis - start_millis
        );
        tokio::time::sleep(Duration::from_secs(5)).await;
    }
}
