//! Collects the members' signatures of the pending statement.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use qpost_protocol::ServerId;
use qpost_protocol::chain::EpochCertificate;
use qpost_protocol::codec::decode;
use qpost_protocol::keys::Signature;
use tokio::sync::Notify;

use crate::ledger::LedgerState;

struct Entry {
    /// The height of the signed statement.
    height: u64,
    signature: Signature,
    /// `None` until the signature is verified.
    is_valid: Option<bool>,
}

/// Each peer's latest signature. It may arrive before this server's ledger has issued the statement.
#[derive(Default)]
pub struct SignaturePool {
    entries: Mutex<BTreeMap<ServerId, Entry>>,
    entry_added: Notify,
}

impl SignaturePool {
    /// Keeps only a peer's first signature per statement, so that each costs one verification at most.
    pub fn deliver_signature(&self, from: ServerId, message: &[u8]) {
        let Ok((height, signature)) = decode(message) else { return };
        let mut entries = self.entries.lock();
        if entries.get(&from).is_none_or(|entry| entry.height < height) {
            entries.insert(from, Entry { height, signature, is_valid: None });
            self.entry_added.notify_one();
        }
    }

    /// May return spuriously.
    pub(super) async fn wait_for_signature(&self) {
        self.entry_added.notified().await;
    }

    /// Returns the certificate of the pending statement of `state`, once a quorum has signed it.
    pub(super) fn build_certificate(&self, state: &LedgerState) -> Option<EpochCertificate> {
        let (chain, mut entries) = (&state.chain, self.entries.lock());
        entries.retain(|id, _| state.members.contains_key(id) || chain.signer_ids.contains(*id));
        // A signature for a failed restart would block all later ones of its server.
        entries.retain(|_, entry| entry.height.saturating_sub(state.height) < qpost_consensus::MAX_HEIGHT_LEAD);
        let (statement, quorum) = (chain.pending.as_ref()?.statement, chain.get_signers().get_quorum());
        let is_candidate = |entry: &Entry| entry.height == statement.height && entry.is_valid != Some(false);
        if chain.get_max_weight() * entries.values().filter(|entry| is_candidate(entry)).count() < quorum {
            return None;
        }
        let (signers, mut weights) = (chain.get_signers(), BTreeMap::<_, usize>::new());
        signers.keys.iter().for_each(|key| *weights.entry(key).or_default() += 1);
        let (message, mut valid_weight) = (signers.compute_message(state.network, &statement), 0);
        let mut signatures = BTreeMap::new();
        for (id, key) in chain.iter_signers() {
            if let Some(entry) = entries.get_mut(&id).filter(|entry| valid_weight < quorum && is_candidate(entry))
                && *entry.is_valid.get_or_insert_with(|| key.verify_bytes(&message, &entry.signature))
                && signatures.insert(key, entry.signature).is_none()
            {
                valid_weight += weights[key];
            }
        }
        let signatures = signers.keys.iter().map(|key| signatures.get(key).copied()).collect();
        (valid_weight >= quorum).then_some(EpochCertificate { statement, signatures })
    }
}
