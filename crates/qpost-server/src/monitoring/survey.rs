//! Verifies the ledger state of a server for the organizer's survey.

use std::sync::Arc;
use std::time::Duration;

use qpost_net::{Credentials, Traffic, connect};
use qpost_protocol::admission::{Endpoint, ServerAdmission};
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::epoch::ThresholdBound;
use qpost_protocol::keys::{ExchangeSecret, NetworkId, Secret, Signed};
use qpost_protocol::restart::{LedgerSummary, StateOutline, StateProof, SurveyPermit};
use qpost_protocol::wire::{Hello, MAX_RESPONSE_BYTES, MAX_SNAPSHOT_BYTES, Refusal, Request, Response};
use qpost_runtime::Environment;
use tokio::time::timeout;

use crate::ledger::{ChainStore, LedgerState, LedgerView};

/// The time in which the server must send a page of the chain, or its snapshot.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(120);

/// A state of the ledger that a server has proved.
pub struct ProvenState(Arc<LedgerState>);

impl ProvenState {
    /// Verifies `proof` with the organizer's key alone.
    pub fn verify_proof(network: NetworkId, proof: &StateProof) -> Option<Self> {
        LedgerView::verify_state_proof(network, proof).ok().map(|view| Self(view.state))
    }

    /// Returns the identifier and the members.
    pub fn build_outline(&self) -> StateOutline {
        self.0.build_outline()
    }

    /// Returns what a restart is planned from.
    pub fn build_summary(&self) -> LedgerSummary {
        self.0.build_summary()
    }

    /// Returns whether the state has revoked the holder of the authentic admission `server`.
    pub fn is_server_revoked(&self, server: &ServerAdmission) -> bool {
        self.0.is_server_refused_as_revoked(server)
    }

    /// Returns whether a restart of the state may have the holder of the authentic admission `server` as a founder.
    pub fn is_founder_allowed(&self, server: &ServerAdmission) -> bool {
        self.0.is_founder_allowed(server)
    }
}

/// Returns the state that the server at `endpoint` proves with the chain of signer sets and decided blocks.
pub async fn fetch_proven_state(
    environment: &Environment,
    network: NetworkId,
    permit: &Signed<SurveyPermit>,
    endpoint: &Endpoint,
) -> Option<ProvenState> {
    let secret = ExchangeSecret(Secret::generate(&mut environment.entropy.create_rng()));
    let (credentials, hello) = (Credentials { network, secret }, encode(&Hello::Survey(permit.clone())));
    let connection = connect(environment, &credentials, endpoint, &hello, &Traffic::default()).await;
    let (mut sender, mut receiver) = connection.ok()?.split();
    let _report = timeout(RESPONSE_TIMEOUT, receiver.receive_frame(MAX_RESPONSE_BYTES)).await.ok()?.ok()?;
    let chain_store = ChainStore::create_in_memory(network);
    let mut has_all_elements = false;
    loop {
        let next_position = chain_store.get_next_position();
        let request = if has_all_elements {
            Request::GetSnapshot
        } else {
            Request::GetEpoch { next_position, known_statement: None }
        };
        sender.send_frame(&encode(&request)).await.ok()?;
        match decode(&timeout(RESPONSE_TIMEOUT, receiver.receive_frame(MAX_SNAPSHOT_BYTES)).await.ok()?.ok()?).ok()? {
            Response::Epoch { proof, .. } if !has_all_elements => {
                chain_store.import_page(&proof).ok()?.ok()?;
                has_all_elements = proof.epoch.is_some() || chain_store.get_next_position() <= next_position;
            }
            Response::Snapshot(snapshot) => {
                let view =
                    LedgerView::verify_snapshot(&snapshot, &chain_store, None, ThresholdBound::default()).ok()?;
                return Some(ProvenState(view.state));
            }
            // The snapshot of a lineage without a certified epoch has its start certificate.
            Response::Refused(Refusal::Unavailable) if !has_all_elements => has_all_elements = true,
            _ => return None,
        }
    }
}
