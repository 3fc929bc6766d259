//! The link to a bridge, whose WebSocket `web/supervisor.js` holds. The first byte of each message is its kind.

use std::io;
use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;
use qpost_bridge::{BridgeSockets, MAX_MESSAGE_BYTES, SUBPROTOCOL};
use qpost_environment::Stream;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::sync::mpsc;

use crate::host::Channel;

/// To the host, with the subprotocol: open a WebSocket. From it: that is open.
const OPEN: u8 = 0;
const DATA: u8 = 1;
const CLOSE: u8 = 2;

/// The number of the latest link, and the queue of its messages.
type CurrentLink = Arc<Mutex<(u32, Option<mpsc::UnboundedSender<Vec<u8>>>)>>;

/// Closes the WebSocket with this number when it is dropped.
struct WebSocket(u32);

impl WebSocket {
    fn send_message(&self, kind: u8, data: &[u8]) {
        Channel::Bridge.send_message(self.0, &[&[kind], data].concat());
    }
}

impl Drop for WebSocket {
    fn drop(&mut self) {
        self.send_message(CLOSE, &[]);
    }
}

async fn relay_messages(websocket: WebSocket, mut messages: mpsc::UnboundedReceiver<Vec<u8>>, link: DuplexStream) {
    let (mut reader, mut writer) = tokio::io::split(link);
    let receive_messages = async {
        while let Some([DATA, data @ ..]) = messages.recv().await.as_deref()
            && writer.write_all(data).await.is_ok()
        {}
    };
    let send_messages = async {
        let mut buffer = vec![0; MAX_MESSAGE_BYTES];
        while let Ok(length @ 1..) = reader.read(&mut buffer).await {
            websocket.send_message(DATA, &buffer[..length]);
        }
    };
    tokio::select! {
        biased;
        () = receive_messages => {}
        () = send_messages => {}
    }
}

async fn open_link(current_link: CurrentLink) -> io::Result<Stream> {
    let (sender, mut messages) = mpsc::unbounded_channel();
    let websocket = {
        let mut link = current_link.lock();
        *link = (link.0.wrapping_add(1), Some(sender));
        WebSocket(link.0)
    };
    websocket.send_message(OPEN, SUBPROTOCOL.as_bytes());
    if messages.recv().await.is_none_or(|message| message != [OPEN]) {
        return Err(io::Error::new(io::ErrorKind::ConnectionRefused, "the browser cannot open the WebSocket"));
    }
    let (link, relayed_link) = tokio::io::duplex(MAX_MESSAGE_BYTES);
    tokio::spawn(relay_messages(websocket, messages, relayed_link));
    let (reader, writer) = tokio::io::split(link);
    Ok(Stream { reader: Box::new(reader), writer: Box::new(writer) })
}

/// Returns the client's sockets, and starts the thread that receives their messages.
pub fn create_sockets() -> BridgeSockets {
    let current_link = CurrentLink::default();
    let receiving_link = current_link.clone();
    std::thread::spawn(move || {
        loop {
            let (number, message) = Channel::Bridge.receive_message();
            if let (current_number, Some(sender)) = &*receiving_link.lock()
                && *current_number == number
            {
                // This fails only if the link has ended.
                let _ = sender.send(message);
            }
        }
    });
    BridgeSockets::new(Box::new(move || open_link(current_link.clone()).boxed()))
}
