//! Settles missing dealings in a robust session.
//!
//! A leader cannot tell a dealer that omits a dealing from a receiver that denies it. So it relays that dealing itself,
//! encrypted to a one-time key of the receiver. A dealer that does not answer is dropped. So is one that encrypts an
//! invalid dealing, which the receiver proves by revealing its key. It reveals a key only for a ciphertext that the
//! dealer has signed, so the leader learns no honest dealer's share.

use std::collections::BTreeMap;

use qpost_protocol::codec::encode;
use qpost_protocol::keys::{ExchangeKey, ExchangeSecret, Secret};
use qpost_protocol::{ServerId, ServerSet};
use serde::{Deserialize, Serialize};

use super::received::ReceivedDealings;
use super::signatures::{DealingId, Purpose};
use crate::inbox::Kind;
use crate::{Channel, Session, Step};

/// The messages of one relay, in order.
#[derive(Serialize, Deserialize)]
pub(super) enum RelayMessage {
    /// From the leader to a receiver.
    Query { dealers: ServerSet },
    /// From the receiver to the leader.
    Key { dealer: ServerId, signed_key: Vec<u8> },
    /// From the leader to the dealer.
    ForwardedKey { receiver: ServerId, signed_key: Vec<u8> },
    /// From the dealer to the leader. The signed bytes are both one-time public keys, and the ciphertext.
    Answer { receiver: ServerId, signed: Vec<u8> },
    /// From the leader to the receiver.
    ForwardedAnswer { dealer: ServerId, signed: Vec<u8> },
    /// From the receiver to the leader, if the dealing is invalid.
    Complaint { dealer: ServerId, secret: ExchangeSecret },
}

fn send_relay_message<C: Channel>(session: &mut Session<C>, to: ServerId, message: &RelayMessage) {
    session.send_message(to, Step::Relay, Kind::Relay, &encode(message));
}

/// Encrypts or decrypts `bytes` with the key stream of two one-time keys.
fn apply_key_stream(secret: &ExchangeSecret, peer: &ExchangeKey, id: DealingId, bytes: &[u8]) -> Vec<u8> {
    let mut stream = vec![0; bytes.len()];
    blake3::Hasher::new_keyed(secret.agree_secret(peer, "relayed dealing", &id).expose_bytes())
        .finalize_xof()
        .fill(&mut stream);
    stream.iter().zip(bytes).map(|(pad, byte)| pad ^ byte).collect()
}

/// Returns the plaintext of an answer, or `None` unless the dealer has signed it for the public key of `secret`.
fn decrypt_answer<C: Channel>(
    session: &Session<C>,
    id: DealingId,
    secret: &ExchangeSecret,
    signed: &[u8],
) -> Option<Vec<u8>> {
    let (dealer_key, ciphertext) = verify_answer(session, id, &secret.get_public_key().0, signed)?;
    Some(apply_key_stream(secret, &dealer_key, id, ciphertext))
}

/// Returns the dealer's one-time key and the ciphertext, or `None` unless the dealer has signed them for `receiver_key`.
fn verify_answer<'a, C: Channel>(
    session: &Session<C>,
    id: DealingId,
    receiver_key: &[u8; 32],
    signed: &'a [u8],
) -> Option<(ExchangeKey, &'a [u8])> {
    let answer = id.verify_body(&session.config.keys, Purpose::RelayedDealing, signed)?;
    let (&dealer_key, ciphertext) = answer.strip_prefix(receiver_key)?.split_first_chunk()?;
    Some((ExchangeKey(dealer_key), ciphertext))
}

fn verify_key<C: Channel>(session: &Session<C>, id: DealingId, signed_key: &[u8]) -> Option<[u8; 32]> {
    id.verify_body(&session.config.keys, Purpose::RelayKey, signed_key)?.try_into().ok()
}

/// A server's part as dealer and as receiver.
#[derive(Default)]
pub(super) struct RelayEndpoint {
    /// This server's signed dealings that it has not relayed yet, by receiver.
    pub sent_dealings: BTreeMap<ServerId, Vec<u8>>,
    /// This server's one-time key for each dealer.
    secrets: BTreeMap<ServerId, ExchangeSecret>,
}

impl RelayEndpoint {
    /// Handles a message from the leader, and ignores an invalid one.
    pub fn handle_message<C: Channel>(
        &mut self,
        session: &mut Session<C>,
        received: &mut ReceivedDealings,
        message: &RelayMessage,
    ) -> Option<()> {
        let (own_id, leader, keys) = (session.config.own_id, session.config.leader, session.config.keys.clone());
        match *message {
            RelayMessage::Query { ref dealers } if self.secrets.is_empty() => {
                for dealer in dealers.intersection(&session.config.participants).iter() {
                    let secret = ExchangeSecret(Secret::generate(&mut session.rng));
                    let signed_key = received.get_id(dealer, own_id).sign_body(
                        &keys.signing_key,
                        Purpose::RelayKey,
                        &secret.get_public_key().0,
                    );
                    send_relay_message(session, leader, &RelayMessage::Key { dealer, signed_key });
                    self.secrets.insert(dealer, secret);
                }
            }
            RelayMessage::ForwardedKey { receiver, ref signed_key } => {
                let id = received.get_id(own_id, receiver);
                let (receiver_key, dealing) =
                    (verify_key(session, id, signed_key)?, self.sent_dealings.remove(&receiver)?);
                let secret = ExchangeSecret(Secret::generate(&mut session.rng));
                let ciphertext = apply_key_stream(&secret, &ExchangeKey(receiver_key), id, &dealing);
                let answer = [&receiver_key[..], &secret.get_public_key().0, &ciphertext].concat();
                let signed = id.sign_body(&keys.signing_key, Purpose::RelayedDealing, &answer);
                send_relay_message(session, leader, &RelayMessage::Answer { receiver, signed });
            }
            RelayMessage::ForwardedAnswer { dealer, ref signed } => {
                let secret = self.secrets.get(&dealer)?;
                let dealing = decrypt_answer(session, received.get_id(dealer, own_id), secret, signed)?;
                if !received.accept_dealing(dealer, dealing.into()) {
                    send_relay_message(session, leader, &RelayMessage::Complaint { dealer, secret: secret.clone() });
                }
            }
            _ => {}
        }
        Some(())
    }
}

/// The progress of one relay at the leader.
enum RelayState {
    Queried,
    /// The dealer has been sent this key of the receiver.
    Forwarded([u8; 32]),
    /// The receiver has been sent this answer.
    Answered(Vec<u8>),
    Invalid,
}

/// The leader's relays, by dealer and receiver.
#[derive(Default)]
pub(super) struct Relays(BTreeMap<(ServerId, ServerId), RelayState>);

impl Relays {
    /// Starts to relay the dealings of `dealers` to `receiver`.
    pub fn start_relays<C: Channel>(&mut self, session: &mut Session<C>, receiver: ServerId, dealers: ServerSet) {
        self.0.extend(dealers.iter().map(|dealer| ((dealer, receiver), RelayState::Queried)));
        send_relay_message(session, receiver, &RelayMessage::Query { dealers });
    }

    /// Returns the dealers that owe an answer, or have given an invalid one.
    pub fn find_failed_dealers(&self) -> ServerSet {
        let failed = self.0.iter().filter(|(_, state)| matches!(state, RelayState::Forwarded(_) | RelayState::Invalid));
        failed.map(|(&(dealer, _), _)| dealer).collect()
    }

    /// Handles a message to the leader. Returns `None` unless it advances a relay.
    pub fn handle_message<C: Channel>(
        &mut self,
        session: &mut Session<C>,
        received: &ReceivedDealings,
        sender: ServerId,
        message: RelayMessage,
    ) -> Option<()> {
        let (dealer, receiver) = match message {
            RelayMessage::Key { dealer, .. } | RelayMessage::Complaint { dealer, .. } => (dealer, sender),
            RelayMessage::Answer { receiver, .. } => (sender, receiver),
            _ => return None,
        };
        let (id, state) = (received.get_id(dealer, receiver), self.0.get_mut(&(dealer, receiver))?);
        *state = match (message, &*state) {
            (RelayMessage::Key { signed_key, .. }, RelayState::Queried) => {
                let key = verify_key(session, id, &signed_key)?;
                send_relay_message(session, dealer, &RelayMessage::ForwardedKey { receiver, signed_key });
                RelayState::Forwarded(key)
            }
            (RelayMessage::Answer { signed, .. }, RelayState::Forwarded(key)) => {
                verify_answer(session, id, key, &signed)?;
                send_relay_message(
                    session,
                    receiver,
                    &RelayMessage::ForwardedAnswer { dealer, signed: signed.clone() },
                );
                RelayState::Answered(signed)
            }
            (RelayMessage::Complaint { secret, .. }, RelayState::Answered(signed)) => {
                let dealing = decrypt_answer(session, id, &secret, signed)?;
                received.decode_dealing(dealer, receiver, &dealing).is_none().then_some(RelayState::Invalid)?
            }
            _ => return None,
        };
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use qpost_protocol::codec::decode;

    use super::*;
    use crate::layer::Request;
    use crate::memory::{MemoryNetwork, derive_signing_key};

    /// Server 0 leads and receives. The dealing of server 1 has no valid length, as if its layer had other parts.
    #[tokio::test(start_paused = true)]
    async fn receiver_complains_only_about_an_answer_of_its_own_transcript() {
        let (servers, [receiver, dealer]): (ServerSet, _) = ((0..5).map(ServerId).collect(), [0, 1].map(ServerId));
        for is_same_transcript in [true, false] {
            let protocol = async |session: &mut Session<_>| {
                let parts = [Request::randomize([1; 3], 1).describe_part(&servers, 1)];
                let (mut received, mut endpoint) =
                    (ReceivedDealings::new(session, &parts, &ServerSet::default()), RelayEndpoint::default());
                endpoint.handle_message(
                    session,
                    &mut received,
                    &RelayMessage::Query { dealers: ServerSet::from_iter([dealer]) },
                );
                let mut id = received.get_id(dealer, receiver);
                id.transcript[0] ^= u8::from(!is_same_transcript);
                let answer = [endpoint.secrets[&dealer].get_public_key().0, [9; 32], [0; 32]].concat();
                let mut signed = id.sign_body(&derive_signing_key(dealer), Purpose::RelayedDealing, &answer);
                signed[..32].copy_from_slice(&session.get_transcript());
                endpoint.handle_message(session, &mut received, &RelayMessage::ForwardedAnswer { dealer, signed });
                let mut messages = std::iter::from_fn(|| decode(&session.take_message(Kind::Relay)?.1?).ok());
                Ok(messages.any(|message| matches!(message, RelayMessage::Complaint { .. })))
            };
            let results = MemoryNetwork::new(1).run_attempt(&servers, receiver, 1, protocol).await;
            assert_eq!(results[&receiver], Ok(is_same_transcript));
        }
    }
}
