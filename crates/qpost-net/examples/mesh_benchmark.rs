//! Measures a full mesh of processes on loopback (Linux only).
//!
//! `cargo run --release -p qpost-net --example mesh_benchmark -- SERVERS CONNECTIONS_PER_SERVER STEPS PAYLOAD_BYTES`
//!
//! The parent writes one line to every child per phase, and waits for each child's report.

use std::error::Error;
use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use qpost_net::{Credentials, Mesh, Traffic, connect};
use qpost_protocol::ServerId;
use qpost_protocol::admission::Endpoint;
use qpost_protocol::keys::{ExchangeSecret, Secret, VerifyingKey};
use qpost_runtime::MemoryDisk;
use tokio::sync::{Semaphore, mpsc};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

fn main() -> Result<()> {
    let arguments: Vec<usize> =
        std::env::args().skip(1).map(|text| text.parse()).collect::<std::result::Result<_, _>>()?;
    match arguments[..] {
        [server_count, _, _, _] => run_parent(server_count),
        [_, connection_count, step_count, payload_bytes, index] => {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(run_child(index.try_into()?, connection_count, step_count, payload_bytes))
        }
        _ => Err("usage: mesh_benchmark SERVERS CONNECTIONS_PER_SERVER STEPS PAYLOAD_BYTES".into()),
    }
}

fn run_parent(server_count: usize) -> Result<()> {
    let _raises_descriptor_limit = qpost_runtime::create_system_environment(Arc::new(MemoryDisk::new()));
    let mut children = Vec::new();
    for index in 0..server_count {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(std::env::args().skip(1)).arg(index.to_string()).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.spawn()?;
        children.push((BufReader::new(child.stdout.take().ok_or("no standard output")?).lines(), child));
    }
    let (mut addresses, mut previous_cpu_seconds) = (String::new(), 0.0);
    for phase in ["listen", "connect mesh", "connect clients", "all-to-all steps"] {
        let start = Instant::now();
        for (_, child) in &mut children {
            writeln!(child.stdin.as_mut().ok_or("no standard input")?, "{addresses}")?;
        }
        let (mut cpu_seconds, mut heap_kibibytes) = (0.0, 0);
        for (lines, child) in &mut children {
            addresses += &lines.next().ok_or("a child has exited")??;
            let read_number = |file, prefix| -> Result<u64> {
                let text = std::fs::read_to_string(format!("/proc/{}/{file}", child.id()))?;
                let field = text.lines().find_map(|line| line.strip_prefix(prefix)?.split_whitespace().next());
                Ok(field.ok_or("unexpected /proc format")?.parse()?)
            };
            cpu_seconds += read_number("schedstat", "")? as f64 / 1e9;
            heap_kibibytes = heap_kibibytes.max(read_number("status", "RssAnon:")?);
        }
        let phase_cpu_seconds = cpu_seconds - std::mem::replace(&mut previous_cpu_seconds, cpu_seconds);
        println!(
            "{phase}: {:.2?}, {phase_cpu_seconds:.1} CPU-s, at most {heap_kibibytes} KiB per process",
            start.elapsed()
        );
    }
    children.iter_mut().for_each(|(_, child)| drop(child.stdin.take()));
    Ok(children.iter_mut().try_for_each(|(_, child)| child.wait().map(drop))?)
}

fn create_credentials(index: u16) -> Credentials {
    let secret = ExchangeSecret(Secret::from_bytes([0; 32]).derive_secret("benchmark", &index));
    Credentials { network: VerifyingKey([0; 32]), secret }
}

async fn run_child(index: u16, connection_count: usize, step_count: usize, payload_bytes: usize) -> Result<()> {
    let (line_sender, mut lines) = mpsc::unbounded_channel();
    std::thread::spawn(move || {
        std::io::stdin().lines().map_while(|line| line.ok()).for_each(|line| drop(line_sender.send(line)));
        std::process::exit(0);
    });
    let (environment, credentials) =
        (qpost_runtime::create_system_environment(Arc::new(MemoryDisk::new())), create_credentials(index));
    // The topic is the parity of the step, because a peer is at most one step ahead.
    let arrivals = Arc::new([Semaphore::new(0), Semaphore::new(0)]);
    let handler_arrivals = arrivals.clone();
    let handler = Arc::new(move |_, topic, _| handler_arrivals[usize::from(topic)].add_permits(1));
    let (mesh, mut inbound_queue) =
        Mesh::start(&environment, credentials.clone(), ServerId(index), "127.0.0.1:0", handler, Traffic::new()).await?;
    lines.recv().await;
    println!("{} ", mesh.get_local_address());

    let addresses = lines.recv().await.unwrap_or_default();
    let create_peer = |(index, address): (u16, &str)| {
        let transport_key = create_credentials(index).secret.get_public_key();
        (ServerId(index), Endpoint { address: address.to_owned(), transport_key })
    };
    let peers: Vec<_> = (0..).zip(addresses.split_whitespace()).map(create_peer).collect();
    mesh.set_peers(peers.clone());
    mesh.watch_connected().wait_for(|connected| connected.len() == peers.len()).await?;
    println!();

    lines.recv().await;
    let mut connections = Vec::new();
    for _ in 0..connection_count {
        connections
            .push(connect(&environment, &credentials, &peers[usize::from(index)].1, b"", &Traffic::new()).await?);
        connections.push(inbound_queue.recv().await.ok_or("the listener has ended")?.connection);
    }
    println!();

    lines.recv().await;
    let payload = Bytes::from(vec![0; payload_bytes]);
    for step in 0..step_count {
        mesh.broadcast((step % 2) as u8, payload.clone());
        arrivals[step % 2].acquire_many(peers.len().try_into()?).await?.forget();
    }
    println!();
    lines.recv().await;
    Ok(())
}
