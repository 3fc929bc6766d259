//! The WebSocket of a link. Its binary messages carry a byte stream, and their boundaries mean nothing.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;

use futures::{SinkExt, StreamExt};
use http::header::SEC_WEBSOCKET_PROTOCOL;
use http::{HeaderMap, HeaderValue, StatusCode};
use qpost_environment::{Reader, Stream, Writer};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, Join};
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::client::IntoClientRequest;
use tokio_tungstenite::tungstenite::handshake::server::{ErrorResponse, Request, Response};
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::{WebSocketStream, accept_hdr_async_with_config, client_async_with_config};

use super::limits::{SourceLimits, SourcePermit};
use crate::{MAX_MESSAGE_BYTES, SUBPROTOCOL};

/// The size of each buffer between the WebSocket and HTTP/2.
pub const BUFFER_BYTES: usize = 16 << 10;

type WebSocket = WebSocketStream<Join<Reader, Writer>>;

fn create_config() -> Option<WebSocketConfig> {
    let config = WebSocketConfig::default().read_buffer_size(BUFFER_BYTES).write_buffer_size(0);
    // The answers to the pings of a client that reads nothing must not fill the memory.
    let config = config.max_write_buffer_size(4 * BUFFER_BYTES);
    Some(config.max_message_size(Some(MAX_MESSAGE_BYTES)).max_frame_size(Some(MAX_MESSAGE_BYTES)))
}

/// Returns the client's address. Only a proxy on this machine may state it, as the last entry of `X-Forwarded-For`.
fn find_source(peer: IpAddr, headers: &HeaderMap) -> IpAddr {
    let header = headers.get_all("x-forwarded-for").iter().next_back().filter(|_| peer.to_canonical().is_loopback());
    header.and_then(|value| value.to_str().ok()?.rsplit(',').next()?.trim().parse().ok()).unwrap_or(peer)
}

/// Returns `None` if the handshake fails, or its source has reached a limit.
pub async fn accept_client(
    stream: Stream,
    peer: IpAddr,
    sources: &Arc<SourceLimits>,
) -> Option<(WebSocket, SourcePermit)> {
    let mut permit = None;
    let answer_request = |request: &Request, mut response: Response| {
        let protocols = request.headers().get(SEC_WEBSOCKET_PROTOCOL).and_then(|value| value.to_str().ok());
        let (status, cause) = if protocols.is_some_and(|list| list.split(',').any(|name| name.trim() == SUBPROTOCOL)) {
            permit = sources.admit_client(find_source(peer, request.headers()));
            if permit.is_some() {
                response.headers_mut().insert(SEC_WEBSOCKET_PROTOCOL, HeaderValue::from_static(SUBPROTOCOL));
                return Ok(response);
            }
            (StatusCode::TOO_MANY_REQUESTS, "this address has too many clients".to_owned())
        } else {
            (StatusCode::BAD_REQUEST, format!("the request lacks the subprotocol {SUBPROTOCOL}"))
        };
        let mut refusal = ErrorResponse::new(Some(cause));
        *refusal.status_mut() = status;
        Err(refusal)
    };
    let stream = tokio::io::join(stream.reader, stream.writer);
    accept_hdr_async_with_config(stream, answer_request, create_config()).await.ok().zip(permit)
}

/// Copies between `websocket` and `link` until one ends, or a message is text or has a length that `is_allowed` refuses.
pub async fn relay_messages(websocket: WebSocket, link: DuplexStream, mut is_allowed: impl FnMut(usize) -> bool) {
    let ((mut sink, mut messages), (mut reader, mut writer)) = (websocket.split(), tokio::io::split(link));
    let receive_messages = async {
        while let Some(Ok(message)) = messages.next().await
            && is_allowed(message.len())
        {
            match message {
                Message::Binary(bytes) if writer.write_all(&bytes).await.is_ok() => {}
                Message::Ping(_) | Message::Pong(_) => {}
                _ => break,
            }
        }
    };
    let send_messages = async {
        let mut buffer = vec![0; BUFFER_BYTES];
        while let Ok(length @ 1..) = reader.read(&mut buffer).await
            && sink.send(Message::binary(buffer[..length].to_vec())).await.is_ok()
        {}
    };
    tokio::select! {
        biased;
        () = receive_messages => {}
        () = send_messages => {}
    }
}

/// Opens a link on `stream`, which leads to the bridge at `address`, as a browser's WebSocket does. It serves tests.
pub async fn open_link(address: &str, stream: Stream) -> io::Result<Stream> {
    let mut request = format!("ws://{address}/").into_client_request().map_err(io::Error::other)?;
    request.headers_mut().insert(SEC_WEBSOCKET_PROTOCOL, HeaderValue::from_static(SUBPROTOCOL));
    let handshake = client_async_with_config(request, tokio::io::join(stream.reader, stream.writer), create_config());
    let (websocket, _) = handshake.await.map_err(io::Error::other)?;
    let (link, relayed_link) = tokio::io::duplex(BUFFER_BYTES);
    tokio::spawn(relay_messages(websocket, relayed_link, |_| true));
    let (reader, writer) = tokio::io::split(link);
    Ok(Stream { reader: Box::new(reader), writer: Box::new(writer) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_local_proxy_states_the_source_and_only_its_own_entry_counts() {
        let mut headers = HeaderMap::new();
        for value in ["192.0.2.1", "192.0.2.2, 192.0.2.3"] {
            headers.append("x-forwarded-for", HeaderValue::from_static(value));
        }
        for (peer, expected_source) in [("127.0.0.1", "192.0.2.3"), ("198.51.100.1", "198.51.100.1")] {
            assert_eq!(find_source(peer.parse().unwrap(), &headers).to_string(), expected_source);
        }
    }
}
