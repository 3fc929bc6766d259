//! This server's part in the chain of signer sets: it stores elements, signs statements, and replaces its key.

mod keys;
mod signatures;

use std::convert::Infallible;
use std::sync::Arc;

use qpost_protocol::chain::{ChainKeyAnnouncement, ChainPosition, EpochProof};
use qpost_protocol::codec::encode;
use qpost_protocol::keys::{Signature, SigningKey, VerifyingKey};
use qpost_protocol::wire::Refusal;
use tokio::time::{Instant, sleep};

use self::keys::{carry_over_chain_key, erase_obsolete_keys, replace_key_with_signature, restore_handover_signature};
pub use self::keys::{ensure_chain_key, read_chain_key};
use self::signatures::SignaturePool;
use crate::ServerError;
use crate::context::Context;
use crate::ledger::{ChainStore, LedgerState, LedgerView, Transaction};
use crate::transport::Topic;

/// The stored elements, and the signatures of the pending statement.
pub struct Chain {
    context: Arc<Context>,
    pub chain_store: Arc<ChainStore>,
    pub signatures: SignaturePool,
}

impl Chain {
    pub fn new(context: Arc<Context>, chain_store: Arc<ChainStore>) -> Self {
        Self { context, chain_store, signatures: Default::default() }
    }
}

/// Returns the page from `next_position` toward the certified epoch of `view`.
pub async fn read_proof(
    chain: &Chain,
    view: Arc<LedgerView>,
    next_position: ChainPosition,
) -> Result<EpochProof, Refusal> {
    let chain_store = chain.chain_store.clone();
    chain
        .context
        .environment
        .run_blocking(move || chain_store.read_page(&view.state, next_position))
        .await
        .ok_or(Refusal::Unavailable)
}

/// This server's keys at one position of the chain.
struct Signer {
    position: ChainPosition,
    /// `None` once it has signed the handover.
    current_key: Option<SigningKey>,
    next_key: VerifyingKey,
    /// Peers drop an announcement for a position that they have not reached, so it waits until this time.
    announcement_time: Instant,
    /// Whether the element of `position` and all its predecessors are stored.
    has_elements: bool,
    /// The height of the last signed statement, and its signature.
    last_signature: Option<(u64, Signature)>,
    /// The time at which `last_signature` is sent again.
    resend_time: Instant,
    /// When this process first saw a handover that lists `current_key` again.
    handover_time: Option<Instant>,
}

impl Signer {
    async fn load_keys(chain: &Chain, state: &LedgerState) -> Result<Self, ServerError> {
        let (environment, position) = (chain.context.environment.clone(), state.chain.get_position());
        let listed_key = state.chain.iter_signers().find(|&(id, _)| id == chain.context.id).map(|(_, key)| *key);
        let read_keys = move || -> Result<_, ServerError> {
            if let Some(listed_key) = listed_key {
                carry_over_chain_key(&environment, position, listed_key)?;
            }
            let signature = restore_handover_signature(&environment, position)?;
            let next_key = ensure_chain_key(&environment, position.get_successor())?;
            Ok((signature, read_chain_key(&environment, position)?, next_key))
        };
        let (last_signature, current_key, next_key) = chain.context.environment.run_blocking(read_keys).await?;
        Ok(Self {
            position,
            current_key: current_key.filter(|key| Some(key.get_verifying_key()) == listed_key),
            next_key: next_key.get_verifying_key(),
            announcement_time: Instant::now() + chain.context.timeouts.step / 8,
            has_elements: false,
            last_signature,
            resend_time: Instant::now(),
            handover_time: None,
        })
    }

    /// Signs only with a complete chain on the disk. A quorum thus stores each element before the next exists.
    /// The key is erased before its signature of a handover is sent, unless the next set lists it.
    async fn sign_statement(&mut self, chain: &Chain, state: &LedgerState) -> Result<(), ServerError> {
        let (Some(pending), true) = (&state.chain.pending, self.has_elements) else { return Ok(()) };
        let statement = &pending.statement;
        if self.last_signature.is_none_or(|(height, _)| height != statement.height) {
            let Some(key) = &self.current_key else { return Ok(()) };
            let message = state.chain.get_signers().compute_message(state.network, statement);
            let signature = (statement.height, key.sign_bytes(&message));
            if state.chain.is_successor_key(&key.get_verifying_key()) {
                // The next set needs this key, so only a handover that the other signers cannot certify gets its signature.
                let start_time = *self.handover_time.get_or_insert_with(Instant::now);
                if start_time.elapsed() < chain.context.timeouts.step {
                    return Ok(());
                }
            } else if statement.successor_digest.is_some() {
                // A handover that this server only replays may have carried its key over.
                if !chain.context.ledger.is_caught_up() {
                    return Ok(());
                }
                let (environment, position) = (chain.context.environment.clone(), self.position);
                chain
                    .context
                    .environment
                    .run_blocking(move || replace_key_with_signature(&environment, position, signature))
                    .await?;
                self.current_key = None;
            }
            (self.last_signature, self.resend_time) = (Some(signature), Instant::now());
        }
        if let Some(signature) = self.last_signature.filter(|_| Instant::now() >= self.resend_time) {
            chain.context.broadcast_payload(Topic::ChainSignature, "ledger", &encode(&signature));
            self.resend_time = Instant::now() + chain.context.timeouts.step / 2;
        }
        Ok(())
    }

    fn announce_key(&self, chain: &Chain, state: &LedgerState) {
        let is_current_key_lost = self.current_key.is_none()
            && self.last_signature.is_none()
            && state.chain.signer_ids.contains(chain.context.id);
        let is_announced = (state.chain.announcements.get(&chain.context.id))
            .is_some_and(|latest| (latest.key, latest.is_current_key_lost) == (self.next_key, is_current_key_lost));
        if !is_announced && Instant::now() >= self.announcement_time && chain.context.ledger.is_caught_up() {
            let (position, round, key) = (self.position, chain.context.get_round(), self.next_key);
            let announcement =
                ChainKeyAnnouncement { server: chain.context.id, position, round, key, is_current_key_lost };
            let announcement = chain.context.identity.seed.get_signing_key().sign_value(state.network, announcement);
            // A refusal means that this server is no member, or has announced in this round. The next pass retries.
            _ = chain.context.propose_transaction(&Transaction::AnnounceChainKey(announcement));
        }
    }
}

/// Erases obsolete keys, stores each element, announces the next key, and signs each statement of the ledger.
pub async fn run_signer(chain: &Chain) -> Result<Infallible, ServerError> {
    let (mut signer, mut erased_at) = (Signer::load_keys(chain, &chain.context.get_view().state).await?, None);
    loop {
        let view = chain.context.get_view();
        let (state, position) = (&view.state, view.state.chain.get_position());
        if signer.position != position {
            signer = Signer::load_keys(chain, state).await?;
        }
        if erased_at.replace((position, state.stage)) != Some((position, state.stage)) {
            let (environment, view) = (chain.context.environment.clone(), view.clone());
            chain.context.environment.run_blocking(move || erase_obsolete_keys(&environment, &view.state)).await?;
        }
        if !signer.has_elements {
            let (chain_store, element) = (chain.chain_store.clone(), state.chain.element.clone());
            let store_element =
                move || chain_store.store_decided_element(&element).map(|()| chain_store.contains_element(&element));
            signer.has_elements = chain.context.environment.run_blocking(store_element).await?;
        }
        signer.sign_statement(chain, state).await?;
        signer.announce_key(chain, state);
        tokio::select! {
            biased;
            _ = chain.context.ledger.wait_for_block(state.height) => {}
            () = sleep(chain.context.timeouts.step / 4) => {}
        }
    }
}

/// Offers the certificate of each statement for the next block, once a quorum has signed it.
pub async fn run_certification(chain: &Chain) -> Result<Infallible, ServerError> {
    loop {
        let view = chain.context.get_view();
        let certificate = chain.signatures.build_certificate(&view.state);
        let is_complete = certificate.map(|certificate| chain.context.ledger.offer_certificate(certificate)).is_some();
        tokio::select! {
            biased;
            _ = chain.context.ledger.wait_for_block(view.state.height) => {}
            () = chain.signatures.wait_for_signature(), if !is_complete => {}
        }
    }
}
