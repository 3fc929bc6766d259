//! Lowers the limit of file descriptors, and therefore needs a process of its own.

use qpost_runtime::{Sockets, TcpSockets};

const DESCRIPTOR_LIMIT: u64 = 100;

#[tokio::test]
async fn inbound_connections_leave_descriptors_for_files() {
    let mut listener = TcpSockets::with_raised_descriptor_limit().listen("127.0.0.1:0").await.unwrap();
    let (address, mut streams) = (listener.get_address().unwrap(), Vec::new());
    (0..DESCRIPTOR_LIMIT).for_each(|_| drop(std::net::TcpStream::connect(&address).unwrap()));
    rlimit::Resource::NOFILE.set(DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT).unwrap();
    while let Ok(stream) = listener.accept_stream().await {
        streams.push(stream);
    }
    assert!(streams.len() >= 50, "only {} streams were accepted", streams.len());
    let files = Result::<Vec<_>, _>::from_iter((0..20).map(|_| tempfile::tempfile()));
    assert!(files.is_ok(), "{files:?}");
    streams.clear();
    assert!(listener.accept_stream().await.is_ok());
}
