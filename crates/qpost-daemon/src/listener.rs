//! The HTTP server of the local API. No other process can hold its connections.

use std::collections::VecDeque;

use axum::Router;
use axum::extract::Request;
use axum::serve::Listener;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::graceful::GracefulShutdown;
use hyper_util::service::TowerToHyperService;
use tokio::task::{AbortHandle, JoinSet};

use crate::http::{AuthenticationFlag, REQUEST_TIMEOUT};
use crate::write_timeout::WriteTimeoutStream;

/// It leaves file descriptors for the connections to the servers.
const MAX_CONNECTIONS: usize = 256;

/// Serves `router` until `shutdown` completes, and then finishes the requests in progress. It closes stalled
/// connections, and above its connection limit the oldest unauthenticated one.
pub async fn serve_connections(mut listener: impl Listener, router: Router, mut shutdown: impl Future + Unpin) {
    let (graceful, mut connections) = (GracefulShutdown::new(), JoinSet::new());
    let mut builder = hyper::server::conn::http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(REQUEST_TIMEOUT);
    let mut open_connections = VecDeque::<(AbortHandle, AuthenticationFlag)>::new();
    loop {
        open_connections.retain(|(task, _)| !task.is_finished());
        let has_capacity =
            open_connections.len() < MAX_CONNECTIONS || find_unauthenticated(&open_connections).is_some();
        tokio::select! {
            biased;
            _ = &mut shutdown => break,
            Some(_) = connections.join_next() => {}
            (stream, _) = listener.accept(), if has_capacity => {
                let (flag, router) = (AuthenticationFlag::default(), TowerToHyperService::new(router.clone()));
                let request_flag = flag.clone();
                let service = service_fn(move |mut request: Request<_>| {
                    request.extensions_mut().insert(request_flag.clone());
                    router.call(request)
                });
                let stream = TokioIo::new(WriteTimeoutStream::new(stream, REQUEST_TIMEOUT));
                let task = connections.spawn(graceful.watch(builder.serve_connection(stream, service)));
                open_connections.push_back((task, flag));
                if open_connections.len() > MAX_CONNECTIONS
                    && let Some(index) = find_unauthenticated(&open_connections)
                    && let Some((task, _)) = open_connections.remove(index)
                {
                    task.abort();
                }
                // The new connection reads its request, and the aborted one closes, before the next is accepted.
                tokio::task::yield_now().await;
            }
        }
    }
    drop(listener);
    graceful.shutdown().await;
}

fn find_unauthenticated(connections: &VecDeque<(AbortHandle, AuthenticationFlag)>) -> Option<usize> {
    connections.iter().position(|(_, flag)| !flag.is_authenticated())
}

#[cfg(test)]
mod tests {
    use axum::Json;
    use axum::middleware::{from_fn, map_response};
    use axum::routing::post;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};

    use super::*;
    use crate::http::{escape_response, receive_body};

    struct SingleConnection(Option<DuplexStream>);

    impl Listener for SingleConnection {
        type Io = DuplexStream;
        type Addr = ();

        async fn accept(&mut self) -> (DuplexStream, ()) {
            match self.0.take() {
                Some(stream) => (stream, ()),
                None => std::future::pending().await,
            }
        }

        fn local_addr(&self) -> std::io::Result<()> {
            Ok(())
        }
    }

    /// Returns all that the server sends until it closes the connection.
    async fn send_request(request: &str) -> String {
        let router = Router::new().route("/", post(async |text: String| Json(text)));
        let router = router.layer(from_fn(receive_body)).layer(map_response(escape_response));
        let ((mut stream, server_stream), mut response) = (tokio::io::duplex(4096), String::new());
        tokio::spawn(serve_connections(SingleConnection(Some(server_stream)), router, std::future::pending::<()>()));
        stream.write_all(request.as_bytes()).await.unwrap();
        tokio::time::timeout(3 * REQUEST_TIMEOUT, stream.read_to_string(&mut response)).await.unwrap().unwrap();
        response
    }

    #[tokio::test(start_paused = true)]
    async fn incomplete_requests_are_closed() {
        assert_eq!(send_request("").await, "");
        assert_eq!(send_request("POST / HTTP/1.1\r\nHost:").await, "");
        assert!(send_request("POST / HTTP/1.1\r\nContent-Length: 3\r\n\r\na").await.starts_with("HTTP/1.1 408"));
    }

    #[tokio::test(start_paused = true)]
    async fn json_responses_are_escaped() {
        assert!(send_request("POST / HTTP/1.1\r\nContent-Length: 3\r\n\r\n\u{202e}").await.ends_with(r#""\u202e""#));
    }

    #[tokio::test(start_paused = true)]
    async fn connection_that_reads_no_response_is_closed() {
        let router = Router::new().route("/", post(async || "x".repeat(100_000)));
        let ((mut stream, server_stream), mut response) = (tokio::io::duplex(4096), Vec::new());
        tokio::spawn(serve_connections(SingleConnection(Some(server_stream)), router, std::future::pending::<()>()));
        stream.write_all(b"POST / HTTP/1.1\r\n\r\n").await.unwrap();
        tokio::time::sleep(2 * REQUEST_TIMEOUT).await;
        assert_eq!(stream.read_to_end(&mut response).await.unwrap(), 4096);
    }
}
