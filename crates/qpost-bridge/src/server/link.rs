//! The link of one client: an HTTP/2 connection, each of whose CONNECT requests is one TCP connection.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use h2::RecvStream;
use h2::server::SendResponse;
use http::{Method, Request, Response, StatusCode};
use parking_lot::Mutex;
use qpost_environment::{Reader, Stream, Writer};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::task::JoinSet;

use super::limits::{Budget, create_download_budget, create_request_budget};
use super::{BridgeOptions, HANDSHAKE_TIMEOUT};
use crate::tunnel::{STREAM_WINDOW_BYTES, TunnelReader, TunnelWriter, wait_for_silence};

/// The open connections of one client. A mailbox keeps one to each of the 15 members of its entry committee.
const MAX_STREAM_COUNT: usize = 128;
/// The uploaded bytes of one client that its destinations have not taken yet.
const LINK_WINDOW_BYTES: u32 = 16 * STREAM_WINDOW_BYTES;
const MAX_HEADER_BYTES: u32 = 1024;
const COPY_BUFFER_BYTES: usize = 4096;

fn create_response(status: StatusCode) -> Response<()> {
    let mut response = Response::new(());
    *response.status_mut() = status;
    response
}

/// Returns the destination of `request`, or the status that refuses it.
fn check_request(request: &Request<RecvStream>, options: &BridgeOptions) -> Result<String, StatusCode> {
    if request.method() != Method::CONNECT {
        return Err(StatusCode::METHOD_NOT_ALLOWED);
    }
    let address = request.uri().authority().ok_or(StatusCode::BAD_REQUEST)?.as_str();
    options.destinations.borrow().get(address).cloned().ok_or(StatusCode::FORBIDDEN)
}

async fn copy_upload(mut client: TunnelReader, mut destination: Writer) -> io::Result<()> {
    let mut buffer = vec![0; COPY_BUFFER_BYTES];
    while let length @ 1.. = client.read(&mut buffer).await? {
        // The destination's last bytes, which can state why it has closed, must still reach the client.
        if destination.write_all(&buffer[..length]).await.is_err() {
            break;
        }
    }
    Ok(())
}

async fn copy_download(mut destination: Reader, client: &mut TunnelWriter, budget: &Mutex<Budget>) -> io::Result<()> {
    let mut buffer = vec![0; COPY_BUFFER_BYTES];
    loop {
        let length = tokio::select! {
            biased;
            _ = poll_fn(|context| client.0.poll_reset(context)) => 0,
            length = destination.read(&mut buffer) => length?,
        };
        if length == 0 {
            return Ok(());
        }
        client.write_all(&buffer[..length]).await?;
        let delay = budget.lock().charge_units(length);
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
    }
}

async fn relay_stream(
    address: String,
    (upload, mut response): (RecvStream, SendResponse<Bytes>),
    options: Arc<BridgeOptions>,
    download_budget: Arc<Mutex<Budget>>,
) -> Result<(), h2::Error> {
    let connection = tokio::select! {
        biased;
        reason = poll_fn(|context| response.poll_reset(context)) => return reason.map(drop),
        connection = options.sockets.connect(&address) => connection,
    };
    let Stream { reader, writer } = match connection {
        Ok(stream) => stream,
        Err(error) => {
            let is_forbidden = error.kind() == io::ErrorKind::PermissionDenied;
            let status = if is_forbidden { StatusCode::FORBIDDEN } else { StatusCode::BAD_GATEWAY };
            return response.send_response(create_response(status), true).map(drop);
        }
    };
    let mut client = TunnelWriter(response.send_response(create_response(StatusCode::OK), false)?);
    // After an error of the destination too, the client gets the bytes that were read, and then the end of the stream.
    tokio::select! {
        biased;
        Err(_) = copy_upload(TunnelReader::new(upload), writer) => {}
        _ = copy_download(reader, &mut client, &download_budget) => {}
    }
    Ok(())
}

/// Returns once the client has closed `link`, has violated HTTP/2, or answers no ping.
pub async fn serve_link(link: DuplexStream, options: &Arc<BridgeOptions>) {
    let mut builder = h2::server::Builder::new();
    builder.initial_window_size(STREAM_WINDOW_BYTES).initial_connection_window_size(LINK_WINDOW_BYTES);
    builder.max_send_buffer_size(STREAM_WINDOW_BYTES as usize).max_header_list_size(MAX_HEADER_BYTES);
    // The margin lets a client at the limit get its refusal, instead of waiting for a stream.
    builder.max_concurrent_streams(2 * MAX_STREAM_COUNT as u32);
    let Ok(Ok(mut connection)) = tokio::time::timeout(HANDSHAKE_TIMEOUT, builder.handshake(link)).await else { return };
    let silence = wait_for_silence(connection.ping_pong());
    let serve_requests = async {
        let (mut streams, mut request_budget) = (JoinSet::new(), create_request_budget());
        let download_budget = Arc::new(Mutex::new(create_download_budget()));
        while let Some(Ok((request, mut response))) = connection.accept().await {
            while streams.try_join_next().is_some() {}
            let is_within_limits = request_budget.take_units(1) && streams.len() < MAX_STREAM_COUNT;
            match if is_within_limits { check_request(&request, options) } else { Err(StatusCode::TOO_MANY_REQUESTS) } {
                Ok(address) => {
                    let halves = (request.into_body(), response);
                    streams.spawn(relay_stream(address, halves, options.clone(), download_budget.clone()));
                }
                // This fails only if the client has cancelled the request.
                Err(status) => _ = response.send_response(create_response(status), true),
            }
        }
    };
    tokio::select! {
        biased;
        () = serve_requests => {}
        () = silence => {}
    }
}
