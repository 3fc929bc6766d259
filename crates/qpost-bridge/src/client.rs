//! The sockets of a client, all of whose streams share one link to a bridge.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use h2::client::SendRequest;
use http::{Request, StatusCode};
use parking_lot::Mutex;
use qpost_environment::{CONNECT_TIMEOUT, Listener, Sockets, Stream};
use tokio::task::AbortHandle;

use crate::tunnel::{STREAM_WINDOW_BYTES, TunnelReader, TunnelWriter, wait_for_silence};

/// The timeout of the bridge's answer. It exceeds those of its name resolution and its TCP connection together.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(70);
/// The unread bytes of all streams. Streams that nobody reads must not stop the others.
const LINK_WINDOW_BYTES: u32 = 256 * STREAM_WINDOW_BYTES;

/// Opens a WebSocket to a bridge, and returns the bytes of its messages. It is called again after the link has failed.
pub type LinkOpener = Box<dyn Fn() -> BoxFuture<'static, io::Result<Stream>> + Send + Sync>;

#[derive(Clone)]
struct Link {
    requests: SendRequest<Bytes>,
    task: AbortHandle,
}

/// All connections that start during an attempt to open the link share its result.
type LinkAttempt = Shared<BoxFuture<'static, Result<Link, Arc<io::Error>>>>;

/// Opens streams through a bridge, which resolves their host names.
pub struct BridgeSockets {
    open_link: LinkOpener,
    attempt: Mutex<Option<LinkAttempt>>,
}

async fn start_link(opening: BoxFuture<'static, io::Result<Stream>>) -> io::Result<Link> {
    let Stream { reader, writer } = opening.await?;
    let mut builder = h2::client::Builder::new();
    builder.initial_window_size(STREAM_WINDOW_BYTES).initial_connection_window_size(LINK_WINDOW_BYTES);
    builder.max_send_buffer_size(STREAM_WINDOW_BYTES as usize).enable_push(false);
    let (requests, mut connection) =
        builder.handshake(tokio::io::join(reader, writer)).await.map_err(io::Error::other)?;
    let silence = wait_for_silence(connection.ping_pong());
    let task = tokio::spawn(async {
        tokio::select! {
            biased;
            _ = connection => {}
            () = silence => {}
        }
    });
    Ok(Link { requests, task: task.abort_handle() })
}

impl BridgeSockets {
    /// Returns sockets that call `open_link` for their first stream.
    pub fn new(open_link: LinkOpener) -> Self {
        Self { open_link, attempt: Mutex::default() }
    }

    /// Returns the running attempt or the open link, or else starts an attempt.
    fn get_attempt(&self) -> LinkAttempt {
        let mut attempt = self.attempt.lock();
        attempt.take_if(|attempt| {
            attempt.peek().is_some_and(|result| result.as_ref().map_or(true, |link| link.task.is_finished()))
        });
        let start_attempt = || {
            let link = tokio::time::timeout(CONNECT_TIMEOUT, start_link((self.open_link)()));
            link.map(|result| result.unwrap_or_else(|timeout| Err(timeout.into())).map_err(Arc::new)).boxed().shared()
        };
        attempt.get_or_insert_with(start_attempt).clone()
    }

    async fn open_stream(&self, address: &str) -> io::Result<Stream> {
        let link = self.get_attempt().await;
        let link = link.map_err(|error| io::Error::new(error.kind(), format!("no bridge answers ({error})")))?;
        let request = Request::connect(address).body(()).map_err(io::Error::other)?;
        let exchange = async {
            let (response, stream) = link.requests.ready().await?.send_request(request, false)?;
            Ok::<_, h2::Error>((response.await?, TunnelWriter(stream)))
        };
        let (response, writer) = tokio::time::timeout(ANSWER_TIMEOUT, exchange).await?.map_err(io::Error::other)?;
        let (kind, cause) = match response.status() {
            StatusCode::OK => {
                let reader = Box::new(TunnelReader::new(response.into_body()));
                return Ok(Stream { reader, writer: Box::new(writer) });
            }
            StatusCode::FORBIDDEN => (io::ErrorKind::PermissionDenied, "the bridge does not allow this destination"),
            StatusCode::TOO_MANY_REQUESTS => {
                (io::ErrorKind::ResourceBusy, "the bridge limits this client's connections")
            }
            _ => (io::ErrorKind::ConnectionRefused, "the bridge cannot reach the destination"),
        };
        Err(io::Error::new(kind, cause))
    }
}

impl Sockets for BridgeSockets {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        let add_address = move |error: io::Error| {
            io::Error::new(error.kind(), format!("cannot connect to {address} through a bridge: {error}"))
        };
        self.open_stream(address).map(move |result| result.map_err(add_address)).boxed()
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        let message = format!("cannot listen on {address} through a bridge");
        Box::pin(async { Err(io::Error::new(io::ErrorKind::Unsupported, message)) })
    }
}
