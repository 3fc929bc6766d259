//! The listener under accept errors.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures::future::BoxFuture;
use qpost_net::{Mesh, Traffic};
use qpost_protocol::ServerId;
use qpost_runtime::{Environment, Listener, MemoryDisk, Sockets, Stream};

use crate::cluster::{SECOND, create_credentials};

/// Sockets without free file descriptors. Counts the accept calls.
#[derive(Clone, Default)]
struct ExhaustedSockets(Arc<AtomicUsize>);

fn fail_operation<T>() -> BoxFuture<'static, io::Result<T>> {
    Box::pin(async { Err(io::Error::other("too many open files")) })
}

impl Sockets for ExhaustedSockets {
    fn connect<'a>(&'a self, _: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        fail_operation()
    }

    fn listen<'a>(&'a self, _: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        Box::pin(async { Ok(Box::new(self.clone()) as Box<dyn Listener>) })
    }
}

impl Listener for ExhaustedSockets {
    fn accept_stream(&mut self) -> BoxFuture<'_, io::Result<(Stream, SocketAddr)>> {
        assert!(self.0.fetch_add(1, Ordering::Relaxed) < 1000, "the listener spins");
        fail_operation()
    }

    fn get_address(&self) -> io::Result<String> {
        Ok("mock:1".to_owned())
    }
}

#[tokio::test(start_paused = true)]
async fn accept_errors_are_retried_with_a_delay() {
    let sockets = ExhaustedSockets::default();
    let environment =
        Environment { sockets: Arc::new(sockets.clone()), ..Environment::from_disk(Arc::new(MemoryDisk::new())) };
    let (credentials, handler) = (create_credentials(0), Arc::new(|_, _, _| {}));
    let (_mesh, inbound_queue) =
        Mesh::start(&environment, credentials, ServerId(0), "mock:1", handler, Traffic::new()).await.unwrap();
    tokio::time::sleep(SECOND * 10 - SECOND / 20).await;
    assert_eq!(sockets.0.load(Ordering::Relaxed), 100);
    assert!(!inbound_queue.is_closed());
}
