//! The two sockets of a connection, and the packets between them.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::task::{Poll, Waker};

use bytes::{Buf, Bytes};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::io::ReadBuf;

use crate::HostId;
use crate::loss::CongestionWindow;

pub(crate) enum Segment {
    Connect { port: u16 },
    Accept,
    Data(Bytes),
    Finish,
    Reset,
}

pub(crate) struct Packet {
    pub(crate) destination: Endpoint,
    pub(crate) segment: Segment,
}

impl Packet {
    pub(crate) fn get_payload_bytes(&self) -> usize {
        if let Segment::Data(data) = &self.segment { data.len() } else { 0 }
    }
}

#[derive(Default)]
pub(crate) struct Socket {
    pub(crate) is_connected: bool,
    pub(crate) is_reset: bool,
    pub(crate) has_sent_finish: bool,
    pub(crate) has_received_finish: bool,
    pub(crate) received: VecDeque<Bytes>,
    pub(crate) window_used_bytes: usize,
    /// Keeps the packets to this socket in order.
    pub(crate) last_arrival: u64,
    /// The value of `last_arrival` before the latest packet, and that packet's latency.
    pub(crate) previous_arrival_and_latency: (u64, u64),
    /// That of the packets to this socket.
    pub(crate) congestion_window: CongestionWindow,
    pub(crate) read_waker: Option<Waker>,
    pub(crate) write_waker: Option<Waker>,
}

pub(crate) fn wake_task(waker: &mut Option<Waker>) {
    if let Some(waker) = waker.take() {
        waker.wake();
    }
}

struct Connection {
    index: u64,
    hosts: [HostId; 2],
    /// A socket is `None` before it opens and after it closes.
    sockets: [Mutex<Option<Socket>>; 2],
}

/// One end of a connection.
#[derive(Clone)]
pub(crate) struct Endpoint {
    connection: Arc<Connection>,
    /// 0 for the host that connects, and 1 for the host that accepts.
    side: usize,
}

impl Endpoint {
    /// Returns `host`'s end of a new connection to `remote_host`. Neither socket is open.
    pub(crate) fn new(index: u64, host: HostId, remote_host: HostId) -> Self {
        let connection = Connection { index, hosts: [host, remote_host], sockets: Default::default() };
        Self { connection: Arc::new(connection), side: 0 }
    }

    pub(crate) fn get_id(&self) -> u64 {
        2 * self.connection.index + self.side as u64
    }

    pub(crate) fn get_host(&self) -> HostId {
        self.connection.hosts[self.side]
    }

    pub(crate) fn get_remote_host(&self) -> HostId {
        self.connection.hosts[self.side ^ 1]
    }

    pub(crate) fn get_peer(&self) -> Self {
        Self { connection: self.connection.clone(), side: self.side ^ 1 }
    }

    pub(crate) fn set_socket(&self, socket: Option<Socket>) {
        let _previous = std::mem::replace(&mut *self.connection.sockets[self.side].lock(), socket);
    }

    pub(crate) fn lock_socket(&self) -> io::Result<MappedMutexGuard<'_, Socket>> {
        let socket = MutexGuard::try_map(self.connection.sockets[self.side].lock(), Option::as_mut);
        socket.map_err(|_| io::ErrorKind::NotConnected.into())
    }

    pub(crate) fn poll_connect(&self, waker: &Waker) -> Poll<io::Result<()>> {
        let mut socket = self.lock_socket()?;
        if socket.is_connected {
            Poll::Ready(Ok(()))
        } else if socket.is_reset {
            Poll::Ready(Err(io::ErrorKind::ConnectionRefused.into()))
        } else {
            socket.read_waker = Some(waker.clone());
            Poll::Pending
        }
    }

    pub(crate) fn poll_read(&self, output: &mut ReadBuf<'_>, waker: &Waker) -> Poll<io::Result<()>> {
        let mut socket = self.lock_socket()?;
        let Some(data) = socket.received.front_mut() else {
            return match *socket {
                Socket { has_received_finish: true, .. } => Poll::Ready(Ok(())),
                Socket { is_reset: true, .. } => Poll::Ready(Err(io::ErrorKind::ConnectionReset.into())),
                _ => {
                    socket.read_waker = Some(waker.clone());
                    Poll::Pending
                }
            };
        };
        let byte_count = data.len().min(output.remaining());
        output.put_slice(&data[..byte_count]);
        data.advance(byte_count);
        socket.received.pop_front_if(|data| data.is_empty());
        drop(socket);
        if let Some(sender) = &mut *self.connection.sockets[self.side ^ 1].lock() {
            sender.window_used_bytes -= byte_count;
            wake_task(&mut sender.write_waker);
        }
        Poll::Ready(Ok(()))
    }
}
