//! Inbound connections and handshake errors, on loopback.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use qpost_net::{
    Connection, Credentials, InboundConnection, MAX_FRAME_BYTES, MAX_HELLO_BYTES, Mesh, NetError, Traffic, connect,
};
use qpost_protocol::ServerId;
use qpost_protocol::admission::Endpoint;
use qpost_protocol::codec::PROTOCOL_VERSION;
use qpost_protocol::keys::VerifyingKey;
use qpost_runtime::{Entropy, Environment, MemoryDisk};
use rand::RngExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::mpsc;

use crate::cluster::{create_credentials, create_endpoint};

fn create_environment() -> Environment {
    qpost_runtime::create_system_environment(Arc::new(MemoryDisk::new()))
}

struct Server {
    mesh: Mesh,
    endpoint: Endpoint,
    inbound_queue: mpsc::Receiver<InboundConnection>,
    frames: mpsc::UnboundedReceiver<Bytes>,
    traffic: Traffic,
}

async fn start_server(index: u16) -> Server {
    let ((sender, frames), traffic) = (mpsc::unbounded_channel(), Traffic::new());
    let handler = Arc::new(move |_, _, payload| sender.send(payload).unwrap());
    let (environment, credentials) = (create_environment(), create_credentials(index));
    let (mesh, inbound_queue) =
        Mesh::start(&environment, credentials, ServerId(index), "127.0.0.1:0", handler, traffic.clone()).await.unwrap();
    let endpoint = Endpoint { address: mesh.get_local_address().to_owned(), ..create_endpoint(index) };
    Server { mesh, endpoint, inbound_queue, frames, traffic }
}

async fn connect_to_server(credentials: &Credentials, endpoint: &Endpoint) -> Result<Connection, NetError> {
    connect(&create_environment(), credentials, endpoint, b"", &Traffic::new()).await
}

#[tokio::test]
async fn inbound_connection_exchanges_frames_within_the_limit() {
    let (mut server, credentials, traffic) = (start_server(0).await, create_credentials(9), Traffic::new());
    let hello = [5; MAX_HELLO_BYTES];
    let connection = connect(&create_environment(), &credentials, &server.endpoint, &hello, &traffic).await.unwrap();
    let inbound = server.inbound_queue.recv().await.unwrap();
    assert_eq!((inbound.remote_key, &inbound.hello[..]), (credentials.secret.get_public_key(), &hello[..]));
    let ((mut sender, _receiver), (_sender, mut receiver)) = (connection.split(), inbound.connection.split());

    let payload: Vec<u8> = (0..3_000_000u32).map(|index| (index % 251) as u8).collect();
    let receive_with_cancellation = async {
        loop {
            tokio::select! {
                biased;
                frame = receiver.receive_frame(payload.len()) => break frame.unwrap(),
                () = tokio::task::yield_now() => {}
            }
        }
    };
    let (result, frame) = tokio::join!(sender.send_frame(&payload), receive_with_cancellation);
    assert!(result.is_ok() && frame == payload);
    assert_eq!(traffic.get_totals().bytes_sent, server.traffic.get_totals().bytes_received);

    sender.send_frames(&[&b""[..], b"12345"]).await.unwrap();
    assert_eq!(receiver.receive_frame(4).await.unwrap(), "");
    assert!(matches!(receiver.receive_frame(4).await, Err(NetError::FrameTooLarge { length: 5, max_bytes: 4 })));

    assert!(tokio::time::timeout(Duration::ZERO, sender.send_frame(&vec![0; 64 << 20])).await.is_err());
    assert!(matches!(sender.send_frame(b"").await, Err(NetError::Misuse(_))));
}

#[tokio::test]
async fn mesh_carries_the_largest_frame() {
    let (left, mut right) = (start_server(0).await, start_server(1).await);
    for server in [&left, &right] {
        server.mesh.set_peers(vec![(ServerId(0), left.endpoint.clone()), (ServerId(1), right.endpoint.clone())]);
    }
    left.mesh.watch_connected().wait_for(|connected| connected.len() == 2).await.unwrap();
    let payload = Bytes::from(vec![0; MAX_FRAME_BYTES]);
    left.mesh.send(ServerId(1), 0, payload.clone());
    assert!(right.frames.recv().await.unwrap() == payload);
}

#[tokio::test]
async fn wrong_network_or_key_is_refused() {
    let server = start_server(0).await;
    let wrong_network = Credentials { network: VerifyingKey([3; 32]), ..create_credentials(9) };
    let wrong_key = Endpoint { transport_key: create_endpoint(1).transport_key, ..server.endpoint.clone() };
    for (credentials, endpoint) in [(wrong_network, &server.endpoint), (create_credentials(9), &wrong_key)] {
        assert!(matches!(connect_to_server(&credentials, endpoint).await, Err(NetError::HandshakeRefused { .. })));
    }
}

/// Connects through a relay that flips the lowest bit of the client's byte at `flipped_offset`. Also returns a task
/// that yields the client's bytes.
async fn connect_through_relay(
    server: &Server,
    flipped_offset: usize,
) -> (Result<Connection, NetError>, tokio::task::JoinHandle<io::Result<Vec<u8>>>) {
    let sockets = create_environment().sockets;
    let mut listener = sockets.listen("127.0.0.1:0").await.unwrap();
    let endpoint = Endpoint { address: listener.get_address().unwrap(), ..server.endpoint.clone() };
    let mut upstream = sockets.connect(&server.endpoint.address).await.unwrap();
    let relay = tokio::spawn(async move {
        let (mut client, _) = listener.accept_stream().await?;
        tokio::spawn(async move { tokio::io::copy(&mut upstream.reader, &mut client.writer).await });
        let mut transcript = Vec::new();
        while let Ok(byte) = client.reader.read_u8().await {
            upstream.writer.write_u8(byte ^ u8::from(transcript.len() == flipped_offset)).await?;
            transcript.push(byte);
        }
        Ok(transcript)
    });
    (connect_to_server(&create_credentials(9), &endpoint).await, relay)
}

#[tokio::test]
async fn version_mismatch_is_named() {
    let server = start_server(0).await;
    let mut stream = create_environment().sockets.connect(&server.endpoint.address).await.unwrap();
    stream.writer.write_all(b"\0\x04qp\xff\xff").await.unwrap();
    let mut reply = Vec::new();
    stream.reader.read_to_end(&mut reply).await.unwrap();
    assert_eq!(reply, [&b"\0\x04qp"[..], &PROTOCOL_VERSION.to_be_bytes()].concat());

    let mut listener = create_environment().sockets.listen("127.0.0.1:0").await.unwrap();
    let endpoint = Endpoint { address: listener.get_address().unwrap(), ..create_endpoint(0) };
    let mock_server = async {
        let (mut stream, _) = listener.accept_stream().await.unwrap();
        stream.writer.write_all(b"\0\x04qp\xff\xff").await.unwrap();
        stream
    };
    let credentials = create_credentials(9);
    let (result, _stream) = tokio::join!(connect_to_server(&credentials, &endpoint), mock_server);
    assert!(result.err().unwrap().to_string().contains("protocol version 65535"));
}

#[tokio::test]
async fn wire_hides_the_key_and_detects_a_changed_record() {
    let mut server = start_server(0).await;
    let (connection, relay) = connect_through_relay(&server, 200).await;
    connection.unwrap().split().0.send_frame(&[7; 200]).await.unwrap();
    let (_sender, mut receiver) = server.inbound_queue.recv().await.unwrap().connection.split();
    assert!(matches!(receiver.receive_frame(200).await, Err(NetError::PeerMisbehaved(_))));
    let (transcript, key) = (relay.await.unwrap().unwrap(), create_credentials(9).secret.get_public_key());
    assert!(transcript.windows(32).all(|window| window != key.0 && window != [7; 32]));
}

#[tokio::test]
async fn replayed_mutated_and_truncated_handshakes_yield_no_inbound_connection() {
    let mut server = start_server(0).await;
    let (connection, relay) = connect_through_relay(&server, usize::MAX).await;
    drop((server.inbound_queue.recv().await.unwrap(), connection.unwrap()));
    let transcript = relay.await.unwrap().unwrap();
    let (sockets, mut rng) = (create_environment().sockets, Entropy::from_seed(0).create_rng());
    for case in 0..300 {
        let mut input = transcript.clone();
        for _ in 0..case % 3 {
            let index = rng.random_range(0..input.len());
            input[index] = rng.random();
        }
        if case % 2 == 1 {
            input.truncate(rng.random_range(0..input.len()));
        }
        let mut stream = sockets.connect(&server.endpoint.address).await.unwrap();
        stream.writer.write_all(&input).await.unwrap();
        drop(stream.writer);
        let _ = stream.reader.read_to_end(&mut Vec::new()).await;
    }
    assert!(server.inbound_queue.is_empty());
    let _connection = connect_to_server(&create_credentials(9), &server.endpoint).await.unwrap();
    assert!(server.inbound_queue.recv().await.is_some());
}
