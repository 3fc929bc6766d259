//! An encrypted connection that carries frames.

use std::sync::Arc;

use bytes::Bytes;
use qpost_protocol::admission::Endpoint;
use qpost_protocol::keys::ExchangeKey;
use qpost_runtime::Environment;
use snow::StatelessTransportState;

use crate::frame::{FrameDecoder, FrameEncoder, Priority, limit_length};
use crate::handshake::{Hello, Initiator, limit_duration};
use crate::record::{RecordReader, RecordWriter, TAG_BYTES};
use crate::recovery::{Recovery, decrypt_record};
use crate::{Credentials, MAX_HELLO_BYTES, NetError, PeerFault, Topic, Traffic};

/// Connects to the server at `endpoint` and authenticates it. The server receives an [`InboundConnection`] with `hello`.
pub async fn connect(
    environment: &Environment,
    credentials: &Credentials,
    endpoint: &Endpoint,
    hello: &[u8],
    traffic: &Traffic,
) -> Result<Connection, NetError> {
    if hello.len() > MAX_HELLO_BYTES {
        return Err(NetError::Misuse("hello exceeds MAX_HELLO_BYTES"));
    }
    let handshake = async {
        let initiator = Initiator::dial_endpoint(environment, credentials, endpoint, traffic).await?;
        limit_duration(initiator.send_hello(&Hello::Inbound(Bytes::copy_from_slice(hello)))).await
    };
    Box::pin(handshake).await
}

/// An inbound connection that is not part of the mesh. Anyone can open one: the receiver authorizes `remote_key`.
pub struct InboundConnection {
    /// The key whose secret the initiator has proved to hold.
    pub remote_key: ExchangeKey,
    /// The `hello` argument of [`connect`]. It cannot be a replay.
    pub hello: Bytes,
    /// The connection.
    pub connection: Connection,
}

/// An authenticated, encrypted connection. It has no timeouts or keep-alives of its own.
pub struct Connection {
    pub(crate) sender: FrameSender,
    pub(crate) receiver: FrameReceiver,
}

impl Connection {
    pub(crate) fn new(cipher: StatelessTransportState, writer: RecordWriter, reader: RecordReader) -> Self {
        let cipher = Arc::new(cipher);
        Self {
            sender: FrameSender { cipher: cipher.clone(), nonce: 0, writer, is_interrupted: false },
            receiver: FrameReceiver { cipher, nonce: 0, reader, decoder: FrameDecoder::default(), recovery: None },
        }
    }

    /// Lets the further records take other paths. The [`Recovery`] encrypts those that this end sends.
    pub(crate) fn enable_recovery(self) -> (Arc<Recovery>, RecordWriter, FrameReceiver) {
        let recovery = Arc::new(Recovery::new(self.sender.cipher, self.sender.nonce, self.receiver.nonce));
        (recovery.clone(), self.sender.writer, FrameReceiver { recovery: Some(recovery), ..self.receiver })
    }

    /// Returns the two halves. Dropping the sender ends the peer's input.
    pub fn split(self) -> (FrameSender, FrameReceiver) {
        (self.sender, self.receiver)
    }
}

/// The sending half of a [`Connection`].
pub struct FrameSender {
    cipher: Arc<StatelessTransportState>,
    nonce: u64,
    writer: RecordWriter,
    is_interrupted: bool,
}

impl FrameSender {
    /// Sends one frame. If the call fails or is cancelled, all later calls fail.
    pub async fn send_frame(&mut self, payload: &[u8]) -> Result<(), NetError> {
        self.send_frames(&[payload]).await
    }

    /// Like [`Self::send_frame`], but packs several frames into as few records and writes as possible.
    pub async fn send_frames(&mut self, payloads: &[impl AsRef<[u8]>]) -> Result<(), NetError> {
        if std::mem::replace(&mut self.is_interrupted, true) {
            return Err(NetError::Misuse("an earlier send on this connection failed or was cancelled"));
        }
        let mut encoder = FrameEncoder::default();
        for payload in payloads {
            encoder.push_frame(Priority::Normal, 0, Bytes::copy_from_slice(payload.as_ref()))?;
        }
        while let Some(plaintext) = encoder.pop_plaintext() {
            let encrypt = |record: &mut [u8]| Ok(self.cipher.write_message(self.nonce, &plaintext, record)?);
            self.writer.write_record(plaintext.len() + TAG_BYTES, encrypt).await?;
            self.nonce += 1;
        }
        self.is_interrupted = false;
        Ok(())
    }
}

/// The end of a frame whose header was accepted.
pub(crate) enum FrameEvent {
    Complete(Topic, Bytes),
    /// The sender has cancelled the frame with this topic and length.
    Cancelled(Topic, usize),
}

/// The receiving half of a [`Connection`].
pub struct FrameReceiver {
    cipher: Arc<StatelessTransportState>,
    nonce: u64,
    reader: RecordReader,
    decoder: FrameDecoder,
    recovery: Option<Arc<Recovery>>,
}

impl FrameReceiver {
    /// Returns the next frame. Cancel-safe. A frame above `max_bytes` is refused before it is allocated.
    pub async fn receive_frame(&mut self, max_bytes: usize) -> Result<Bytes, NetError> {
        loop {
            if let FrameEvent::Complete(_, payload) = self.receive_topic_frame(limit_length(max_bytes)).await? {
                return Ok(payload);
            }
        }
    }

    /// See [`FrameDecoder::pop_frame`] for `check_header`.
    pub(crate) async fn receive_topic_frame(
        &mut self,
        mut check_header: impl FnMut(Topic, usize) -> Result<bool, NetError>,
    ) -> Result<FrameEvent, NetError> {
        loop {
            // One read can hold thousands of frames, which must not starve other tasks.
            tokio::task::consume_budget().await;
            if let Some((topic, payload)) = self.decoder.pop_frame(&mut check_header)? {
                return Ok(FrameEvent::Complete(topic, payload));
            }
            let plaintext = self.receive_plaintext().await?;
            if let Some((topic, length)) = self.decoder.push_plaintext(plaintext) {
                return Ok(FrameEvent::Cancelled(topic, length));
            }
        }
    }

    /// Returns the plaintext of the next record, from the socket or from a relay. Cancel-safe.
    async fn receive_plaintext(&mut self) -> Result<Vec<u8>, NetError> {
        let Self { cipher, nonce, reader, recovery, .. } = self;
        let decrypt_next = |nonce: &mut u64, record: &[u8]| {
            let plaintext = decrypt_record(cipher, *nonce, record);
            plaintext.inspect(|_| *nonce += 1).ok_or(PeerFault::UnauthenticRecord(*nonce).into())
        };
        let Some(recovery) = recovery else {
            return reader.read_record(u16::MAX.into(), |record| decrypt_next(nonce, record)).await;
        };
        loop {
            if let Some(plaintext) = recovery.received.lock().pop_plaintext() {
                recovery.liveness.record_arrival(&plaintext);
                return Ok(plaintext);
            }
            let accept_record = |record: &[u8]| {
                // After a detour, the sender names the next index. A wrong one fails that record's authentication.
                if let Some(index) = record.try_into().ok().map(u64::from_be_bytes).filter(|index| index > nonce) {
                    *nonce = index;
                    return Ok(());
                }
                let (index, plaintext) = (*nonce, decrypt_next(nonce, record)?);
                recovery.accept_socket_record(index, plaintext);
                Ok(())
            };
            tokio::select! {
                biased;
                result = reader.read_record(u16::MAX.into(), accept_record) => result?,
                () = recovery.wait_for_relayed_record() => {}
            }
        }
    }
}
