//! Contacts a member from outside the mesh, to join or return and to get the ledger's state.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use qpost_net::{FrameReceiver, FrameSender, NetError, Traffic, connect};
use qpost_protocol::admission::{Endpoint, KeyAnnouncement};
use qpost_protocol::chain::ChainError;
use qpost_protocol::codec::{DecodeError, decode, encode};
use qpost_protocol::epoch::ThresholdBound;
use qpost_protocol::keys::Signed;
use qpost_protocol::wire::{Hello, MAX_SNAPSHOT_BYTES, Refusal, Request, Response};
use qpost_runtime::{Backoff, Environment};
use tokio::time::{sleep, timeout};

use crate::ServerError;
use crate::identity::Identity;
use crate::ledger::{ChainStore, LedgerView, SnapshotError};

/// The time in which a member must answer, including the transfer of a snapshot.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);
/// The time after which a second server is contacted while the first has not answered. It doubles with
/// each further server, so that a slow download is not repeated many times.
const FIRST_HEDGE_DELAY: Duration = Duration::from_millis(250);
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
pub enum JoinError {
    #[error(transparent)]
    Connection(#[from] NetError),
    #[error("the member did not answer in time")]
    Timeout,
    #[error("the member's response is malformed: {0}")]
    MalformedResponse(#[from] DecodeError),
    #[error("the member's response is not of the type {expected}")]
    UnexpectedResponse { expected: &'static str },
    #[error("the member's chain of signer sets is invalid: {0}")]
    InvalidChain(#[from] ChainError),
    #[error("the member's snapshot is invalid: {0}")]
    InvalidSnapshot(#[from] SnapshotError),
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("cannot store the chain of signer sets: {0}")]
    Storage(Box<ServerError>),
}

/// A connection to a member.
pub struct BootstrapPeer(FrameSender, FrameReceiver);

impl BootstrapPeer {
    pub async fn connect_to(
        environment: &Environment,
        identity: &Identity,
        endpoint: &Endpoint,
        traffic: &Traffic,
    ) -> Result<Self, JoinError> {
        let hello = encode(&Hello::JoiningServer(identity.build_credential()));
        let (sender, receiver) =
            connect(environment, &identity.get_credentials(), endpoint, &hello, traffic).await?.split();
        Ok(Self(sender, receiver))
    }

    async fn send_request(&mut self, request: &Request) -> Result<Response, JoinError> {
        self.0.send_frame(&encode(request)).await?;
        let frame =
            timeout(RESPONSE_TIMEOUT, self.1.receive_frame(MAX_SNAPSHOT_BYTES)).await.or(Err(JoinError::Timeout))??;
        match decode(&frame)? {
            Response::Refused(refusal) => Err(refusal.into()),
            response => Ok(response),
        }
    }

    /// Asks the member to propose this server for the membership, if it is not in it.
    pub async fn request_join(&mut self, announcement: Signed<KeyAnnouncement>) -> Result<(), JoinError> {
        match self.send_request(&Request::Join(announcement)).await {
            Ok(_) | Err(JoinError::Refused(Refusal::NotAdmitted | Refusal::Rejected)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Downloads, verifies and stores the member's elements that `chain_store` lacks.
    pub async fn fetch_elements(
        &mut self,
        environment: &Environment,
        chain_store: &Arc<ChainStore>,
    ) -> Result<(), JoinError> {
        loop {
            let (store, next_position) = (chain_store.clone(), chain_store.get_next_position());
            let Response::Epoch { proof, .. } = self.send_request(&Request::GetEpoch { next_position }).await? else {
                return Err(JoinError::UnexpectedResponse { expected: "Epoch" });
            };
            let is_last_page = proof.epoch.is_some();
            let result = environment.run_blocking(move || store.import_page(&proof)).await;
            let result = result.map_err(|error| JoinError::Storage(Box::new(error)))?;
            result?;
            if is_last_page || chain_store.get_next_position() <= next_position {
                return Ok(());
            }
        }
    }

    /// Downloads and verifies the member's state, and the elements before it. No stored element may supersede it.
    pub async fn fetch_view(
        &mut self,
        environment: &Environment,
        chain_store: &Arc<ChainStore>,
        known_view: Option<&LedgerView>,
        bound: ThresholdBound,
    ) -> Result<LedgerView, JoinError> {
        self.fetch_elements(environment, chain_store).await?;
        let next_position = chain_store.get_next_position();
        let Response::Snapshot(snapshot) = self.send_request(&Request::GetSnapshot).await? else {
            return Err(JoinError::UnexpectedResponse { expected: "Snapshot" });
        };
        let view = LedgerView::verify_snapshot(&snapshot, chain_store, known_view, bound).and_then(|view| {
            match view.state.chain.certified {
                None => Err(SnapshotError::Unproven),
                Some(_) if view.state.chain.get_position().get_successor() < next_position => {
                    Err(SnapshotError::Outdated)
                }
                Some(_) => Ok(view),
            }
        });
        Ok(view?)
    }
}

/// Runs `contact` on one endpoint after another until one succeeds. The next starts when an earlier
/// one fails or is slow. Returns all failures otherwise.
pub async fn contact_servers<T, Contact: Future<Output = Result<T, JoinError>>>(
    mut next_endpoint: impl FnMut() -> Option<Endpoint>,
    contact: impl Fn(Endpoint) -> Contact,
) -> Result<T, Vec<(Endpoint, JoinError)>> {
    let (mut pending, mut failures, mut backoff) =
        (FuturesUnordered::new(), Vec::new(), Backoff::new(FIRST_HEDGE_DELAY));
    let mut hedge_delay = backoff.take_delay(MAX_HEDGE_DELAY);
    loop {
        if let Some(endpoint) = next_endpoint() {
            let result = contact(endpoint.clone());
            pending.push(async move { result.await.map_err(|error| (endpoint, error)) });
        }
        tokio::select! {
            biased;
            result = pending.next() => match result {
                Some(Ok(value)) => return Ok(value),
                Some(Err((endpoint, error))) => {
                    tracing::debug!(address = endpoint.address, %error, "cannot join through this server");
                    failures.push((endpoint, error));
                }
                None => return Err(failures),
            },
            () = sleep(hedge_delay) => hedge_delay = backoff.take_delay(MAX_HEDGE_DELAY),
        }
    }
}
