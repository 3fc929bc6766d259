//! The Noise XK handshake.
//!
//! The first record in each direction starts with [`MAGIC`] and the protocol version, in the clear. Every release must
//! keep that prefix, so that a mismatch can be named. The third record carries the encrypted [`Hello`].

use std::time::Duration;

use bytes::Bytes;
use qpost_protocol::admission::Endpoint;
use qpost_protocol::codec::{self, PROTOCOL_VERSION};
use qpost_protocol::keys::{ExchangeKey, ExchangeSecret, NetworkId};
use qpost_runtime::{Entropy, Environment, Rng, Stream};
use rand::Rng as _;
use serde::{Deserialize, Serialize};
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver, RingResolver};
use snow::types::{Cipher, Dh, Hash, Random};

use crate::discovery::derive_discovery_credentials;
use crate::record::{RecordReader, RecordWriter, split_stream};
use crate::{Connection, NetError, PeerFault, Traffic};

/// The largest `hello` of [`connect`](crate::connect).
pub const MAX_HELLO_BYTES: usize = 16 << 10;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);
const NOISE_PROTOCOL: &str = "Noise_XK_25519_ChaChaPoly_SHA256";
const MAGIC: [u8; 2] = *b"qp";
const PREAMBLE_BYTES: usize = 4;

/// Bounds the preamble, the keys, the tags and the encoding of a hello in one handshake record.
const OVERHEAD_BYTES: usize = 96;
/// The largest first record of any version. Anyone can make a server hold one for each pending handshake.
const MAX_FIRST_RECORD_BYTES: usize = 256;

/// The identity of one end of a connection.
#[derive(Clone)]
pub struct Credentials {
    /// The network, which both ends must share.
    pub network: NetworkId,
    /// The static key.
    pub secret: ExchangeSecret,
}

/// The initiator's purpose.
#[derive(Serialize, Deserialize)]
pub(crate) enum Hello {
    Inbound(Bytes),
    Peer { dial_id: u64, scope: u64 },
}

/// Supplies `ring`'s primitives, and randomness from an [`Entropy`].
struct Resolver(Entropy);

struct NoiseRng(Rng);

impl Random for NoiseRng {
    fn try_fill_bytes(&mut self, output: &mut [u8]) -> Result<(), snow::Error> {
        self.0.fill_bytes(output);
        Ok(())
    }
}

impl CryptoResolver for Resolver {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(NoiseRng(self.0.create_rng())))
    }

    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn Dh>> {
        #[cfg(fast_simulation)]
        if *choice == DHChoice::Curve25519 {
            return Some(Box::<crate::cached_exchange::CachedExchange>::default());
        }
        DefaultResolver.resolve_dh(choice)
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        RingResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        RingResolver.resolve_cipher(choice)
    }
}

/// Returns the initiator's state if `responder_key` is given, and the responder's otherwise. The state is boxed to keep
/// it out of the futures of long-lived tasks.
fn create_state(
    entropy: &Entropy,
    credentials: &Credentials,
    responder_key: Option<&ExchangeKey>,
) -> Result<Box<snow::HandshakeState>, NetError> {
    let prologue = codec::encode(&("qpost transport", PROTOCOL_VERSION, credentials.network));
    let builder = snow::Builder::with_resolver(NOISE_PROTOCOL.parse()?, Box::new(Resolver(entropy.clone())))
        .prologue(&prologue)?
        .local_private_key(credentials.secret.0.expose_bytes())?;
    Ok(Box::new(match responder_key {
        Some(key) => builder.remote_public_key(&key.0)?.build_initiator()?,
        None => builder.build_responder()?,
    }))
}

/// Writes the preamble, and then the next message of `state` if there is one.
async fn write_first_record(
    writer: &mut RecordWriter,
    state: Option<&mut snow::HandshakeState>,
) -> Result<(), NetError> {
    let fill = |record: &mut [u8]| {
        let (preamble, message) = record.split_at_mut(PREAMBLE_BYTES);
        preamble.copy_from_slice([MAGIC, PROTOCOL_VERSION.to_be_bytes()].as_flattened());
        Ok(PREAMBLE_BYTES + state.map_or(Ok(0), |state| state.write_message(&[], message))?)
    };
    writer.write_record(OVERHEAD_BYTES, fill).await
}

/// Checks the preamble of the first record, and returns the Noise message after it.
async fn read_first_record(reader: &mut RecordReader) -> Result<Vec<u8>, NetError> {
    let parse = |record: &[u8]| match record.strip_prefix(&MAGIC).and_then(|rest| rest.split_first_chunk()) {
        Some((&version, message)) => match u16::from_be_bytes(version) {
            PROTOCOL_VERSION => Ok(message.to_vec()),
            remote => Err(NetError::VersionMismatch { local: PROTOCOL_VERSION, remote }),
        },
        None => Err(PeerFault::OtherProtocol.into()),
    };
    reader.read_record(MAX_FIRST_RECORD_BYTES, parse).await
}

fn decrypt_message(state: &mut snow::HandshakeState, message: &[u8]) -> Result<Vec<u8>, NetError> {
    let mut payload = vec![0; message.len()];
    let length = state.read_message(message, &mut payload).map_err(|_| PeerFault::UnauthenticHandshake)?;
    payload.truncate(length);
    Ok(payload)
}

/// Runs `handshake` with the handshake timeout.
pub(crate) async fn limit_duration<T>(handshake: impl Future<Output = Result<T, NetError>>) -> Result<T, NetError> {
    let error = |_| NetError::Timeout { operation: "the handshake", timeout: HANDSHAKE_TIMEOUT };
    tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(error)?
}

/// An outbound handshake that has authenticated the responder, but has not yet identified the initiator.
pub(crate) struct Initiator {
    state: Box<snow::HandshakeState>,
    writer: RecordWriter,
    reader: RecordReader,
}

impl Initiator {
    pub(crate) async fn dial_endpoint(
        environment: &Environment,
        credentials: &Credentials,
        endpoint: &Endpoint,
        traffic: &Traffic,
    ) -> Result<Self, NetError> {
        if endpoint.is_rendezvous_name() {
            return Err(NetError::UndiscoveredName(endpoint.address.clone()));
        }
        let stream = environment.sockets.connect(&endpoint.address).await?;
        limit_duration(Self::start_handshake(environment, credentials, endpoint, stream, traffic)).await
    }

    pub(crate) async fn start_handshake(
        environment: &Environment,
        credentials: &Credentials,
        endpoint: &Endpoint,
        stream: Stream,
        traffic: &Traffic,
    ) -> Result<Self, NetError> {
        let (mut writer, mut reader) = split_stream(stream, traffic);
        let mut state = create_state(&environment.entropy, credentials, Some(&endpoint.transport_key))?;
        write_first_record(&mut writer, Some(&mut state)).await?;
        let message = read_first_record(&mut reader).await.map_err(|error| match error {
            NetError::Closed => NetError::HandshakeRefused { address: endpoint.address.clone() },
            error => error,
        })?;
        decrypt_message(&mut state, &message)?;
        Ok(Self { state, writer, reader })
    }

    pub(crate) async fn send_hello(mut self, hello: &Hello) -> Result<Connection, NetError> {
        let payload = codec::encode(hello);
        let fill = |record: &mut [u8]| Ok(self.state.write_message(&payload, record)?);
        self.writer.write_record(payload.len() + OVERHEAD_BYTES, fill).await?;
        Ok(Connection::new(self.state.into_stateless_transport_mode()?, self.writer, self.reader))
    }
}

/// Runs the responder's side, and returns the initiator's authenticated key and hello. No key is computed before
/// `wait_for_turn` completes.
pub(crate) async fn accept_handshake(
    entropy: &Entropy,
    credentials: &Credentials,
    stream: Stream,
    traffic: &Traffic,
    wait_for_turn: impl Future<Output = ()>,
) -> Result<(ExchangeKey, Hello, Connection), NetError> {
    let (mut writer, mut reader) = split_stream(stream, traffic);
    let message = read_first_record(&mut reader).await;
    if let Err(NetError::VersionMismatch { .. }) = message {
        write_first_record(&mut writer, None).await?;
    }
    let message = message?;
    wait_for_turn.await;
    let mut state = create_state(entropy, credentials, None)?;
    if decrypt_message(&mut state, &message).is_err() {
        state = create_state(entropy, &derive_discovery_credentials(credentials.network), None)?;
        decrypt_message(&mut state, &message)?;
    }
    write_first_record(&mut writer, Some(&mut state)).await?;

    let payload =
        reader.read_record(MAX_HELLO_BYTES + OVERHEAD_BYTES, |record| decrypt_message(&mut state, record)).await?;
    let hello = codec::decode(&payload).map_err(PeerFault::MalformedHello)?;
    let key = state.get_remote_static().and_then(|key| key.try_into().ok());
    let key = ExchangeKey(key.ok_or(PeerFault::MissingStaticKey)?);
    Ok((key, hello, Connection::new(state.into_stateless_transport_mode()?, writer, reader)))
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use qpost_protocol::keys::{Secret, VerifyingKey};

    use super::*;

    #[tokio::test]
    async fn handshake_that_waits_for_its_turn_holds_under_a_kilobyte() {
        let credentials =
            Credentials { network: VerifyingKey([1; 32]), secret: ExchangeSecret(Secret::from_bytes([2; 32])) };
        for record_length in [36, MAX_FIRST_RECORD_BYTES as u16, MAX_HELLO_BYTES as u16] {
            let input =
                [&record_length.to_be_bytes(), &MAGIC, &PROTOCOL_VERSION.to_be_bytes(), &[0; 1 << 16][..]].concat();
            let stream = Stream { reader: Box::new(std::io::Cursor::new(input)), writer: Box::new(tokio::io::sink()) };
            let (entropy, traffic) = (Entropy::from_seed(1), Traffic::new());
            accept_handshake(&entropy, &credentials, stream, &traffic, std::future::pending()).now_or_never();
            let byte_count = traffic.get_totals().bytes_received;
            assert!((1..1024).contains(&byte_count), "byte_count is {byte_count}, record_length is {record_length}");
        }
    }

    #[test]
    fn replayed_record_counts_as_no_redundant_copy() {
        let credentials =
            Credentials { network: VerifyingKey([1; 32]), secret: ExchangeSecret(Secret::from_bytes([2; 32])) };
        let mut states = [Some(&credentials.secret.get_public_key()), None]
            .map(|key| create_state(&Entropy::from_seed(1), &credentials, key).unwrap());
        for sender in [0, 1, 0] {
            let mut message = [0; 256];
            let length = states[sender].write_message(&[], &mut message).unwrap();
            states[1 - sender].read_message(&message[..length], &mut []).unwrap();
        }
        let [sender, receiver] = states
            .map(|state| crate::recovery::Recovery::new(state.into_stateless_transport_mode().unwrap().into(), 0, 0));
        let (record, _) = sender.add_record(b"record").unwrap();
        assert_eq!(receiver.is_new_record(&record), Some(true));
        receiver.accept_detoured_record(&record);
        assert_eq!(
            receiver.is_new_record(&record),
            None,
            "a copy that no pull has requested counts toward an overload"
        );
    }
}
