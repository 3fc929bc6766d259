//! The exchange of attestations, from which each server builds its own certificate of each online key's order.

use parking_lot::Mutex;
use qpost_protocol::ServerId;
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::keys::Signed;
use qpost_protocol::statement::Attestation;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

use super::Statements;
use super::set::Witnesses;
use crate::ledger::LedgerState;
use crate::transport::{RoundQuota, Topic};

/// The limit per message.
const MAX_ATTESTATIONS: usize = 32;
/// The limit per peer and round.
const MAX_MESSAGES: usize = 16;

/// The sender's attestations. A request has them too, because a peer that applied the order earlier got no answer.
#[derive(Serialize, Deserialize)]
struct AttestationMessage {
    /// Whether the sender needs the receiver's attestations of the same orders.
    is_request: bool,
    attestations: Vec<Signed<Attestation>>,
}

/// The unverified messages.
#[derive(Default)]
pub struct AttestationInbox {
    messages: Mutex<Vec<(ServerId, AttestationMessage)>>,
    quota: RoundQuota<ServerId>,
}

impl Statements {
    /// Queues a message of [`Topic::Attestation`].
    pub fn deliver_attestations(&self, from: ServerId, message: &[u8]) {
        if self.attestation_inbox.quota.use_resource(self.context.get_round(), from, 1, MAX_MESSAGES)
            && let Ok(message) = decode::<AttestationMessage>(message)
            && message.attestations.len() <= MAX_ATTESTATIONS
        {
            self.attestation_inbox.messages.lock().push((from, message));
            self.changed.notify_one();
        }
    }

    /// Asks all members to attest a random sample of the orders whose certificates are incomplete in `state`.
    pub(super) fn request_attestations(&self, state: &LedgerState) {
        let digests = self.set.lock().list_uncertified_orders(&Witnesses::from_state(state));
        if digests.is_empty() {
            return;
        }
        let sample = digests.sample(&mut self.context.environment.entropy.create_rng(), MAX_ATTESTATIONS);
        let attestations = sample.filter_map(|&digest| self.set.lock().find_own_attestation(digest)).collect();
        let request = encode(&AttestationMessage { is_request: true, attestations });
        self.context.broadcast_payload(Topic::Attestation, "ledger", &request);
    }

    /// Verifies and answers the queued messages.
    pub(super) async fn process_attestations(&self, state: &LedgerState) {
        let (messages, mut witnesses) = (std::mem::take(&mut *self.attestation_inbox.messages.lock()), None);
        for (from, AttestationMessage { is_request, attestations }) in messages {
            let Some(member) = state.members.get(&from) else { continue };
            let witnesses = witnesses.get_or_insert_with(|| Witnesses::from_state(state));
            let exchange_attestation = |attestation: &Signed<Attestation>| {
                let mut set = self.set.lock();
                set.add_attestation(witnesses, member.admission.keys.value.verifying_key, attestation);
                set.find_own_attestation(attestation.value.0)
            };
            let attestations = Vec::from_iter(attestations.iter().filter_map(exchange_attestation));
            if is_request && !attestations.is_empty() {
                let answer = encode(&AttestationMessage { is_request: false, attestations });
                self.context.send_payload(from, Topic::Attestation, "ledger", answer);
            }
            tokio::task::yield_now().await;
        }
    }
}
