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
use rand::seq::SliceRandom;
use tokio::time::{sleep, timeout};

use super::Presence;
use super::epoch_keys::is_epoch_key_stored;
use crate::ServerError;
use crate::epochs::ChainStore;
use crate::identity::{GENESIS_FILE, Identity, read_genesis};
use crate::ledger::{LedgerState, LedgerView, SnapshotError};
use crate::storage::quarantine_file;

/// The snapshot on which a server that is not a founder builds its copy of the ledger.
const BASE_SNAPSHOT_FILE: &str = "base-snapshot.bin";
/// The time in which a member must answer, including the transfer of a snapshot.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);
/// The delays between passes over the bootstrap servers, which double.
const RETRY_DELAYS: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(30));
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

/// Returns the stored state on which this server replays its blocks: the snapshot that it downloaded
/// at its first start, or the genesis. Damaged files are moved away.
pub fn read_base_view(environment: &Environment, identity: &Identity) -> Result<Option<LedgerView>, ServerError> {
    let disk = &*environment.disk;
    if let Some(snapshot) = disk.read_file(BASE_SNAPSHOT_FILE)? {
        match LedgerView::decode_own_snapshot(&snapshot, identity.network) {
            Ok(view) => return Ok(Some(view)),
            Err(SnapshotError::Unreadable(cause @ DecodeError::UnsupportedVersion { .. })) => {
                return Err(ServerError::UnreadableFile { name: BASE_SNAPSHOT_FILE.to_owned(), cause });
            }
            Err(error) => quarantine_file(disk, BASE_SNAPSHOT_FILE, error)?,
        }
    }
    let genesis = match read_genesis(environment) {
        Err(ServerError::UnreadableFile { cause: cause @ DecodeError::ChecksumMismatch, .. }) => {
            quarantine_file(disk, GENESIS_FILE, cause)?;
            None
        }
        result => result?,
    };
    Ok(genesis.map(|genesis| LedgerView::from_unproven_state(LedgerState::from_genesis(identity.network, &genesis))))
}

/// Fails for a founder that has never run and lacks the genesis. No member would ever dial it.
pub fn check_first_start(environment: &Environment, identity: &Identity) -> Result<(), ServerError> {
    let mut names = environment.disk.list_files("")?;
    names.retain(|name| name.ends_with(GENESIS_FILE) || name.ends_with(BASE_SNAPSHOT_FILE));
    let is_unused =
        names.is_empty() && is_epoch_key_stored(environment, &identity.admission.keys.value.first_epoch_key)?;
    if is_unused { Err(ServerError::NoGenesis) } else { Ok(()) }
}

/// Downloads and stores the state of a server in `bootstrap`, or of a member that introduces itself.
pub async fn download_base_view(
    environment: &Environment,
    identity: &Identity,
    chain_store: &Arc<ChainStore>,
    bootstrap: &[Endpoint],
    presence: &Presence,
    traffic: &Traffic,
) -> Result<LedgerView, ServerError> {
    let mut backoff = Backoff::new(RETRY_DELAYS.0);
    loop {
        let mut remaining = bootstrap.to_vec();
        remaining.shuffle(&mut environment.entropy.create_rng());
        let fetch_view = |endpoint| async move {
            let mut bootstrap_peer = BootstrapPeer::connect_to(environment, identity, &endpoint, traffic).await?;
            bootstrap_peer
                .fetch_view(
                    environment,
                    chain_store,
                    None,
                    ThresholdBound { threshold: identity.min_threshold, serial: 0 },
                )
                .await
        };
        let failures =
            match contact_servers(|| presence.take_introduction().or_else(|| remaining.pop()), fetch_view).await {
                Ok(view) => {
                    environment.disk.replace_file(BASE_SNAPSHOT_FILE, &view.encode_snapshot())?;
                    return Ok(view);
                }
                Err(failures) => failures,
            };
        for (endpoint, error) in &failures {
            // Any former server can introduce itself, so its refusal must not stop this one.
            if let JoinError::Refused(refusal) = *error
                && matches!(
                    refusal,
                    Refusal::InvitationUsed | Refusal::InvitationExpired | Refusal::Revoked | Refusal::SlotReassigned
                )
                && bootstrap.contains(endpoint)
            {
                return Err(ServerError::Refused(refusal));
            }
        }
        if let Some((endpoint, error)) = failures.last() {
            tracing::info!(address = endpoint.address, %error, "cannot get the ledger's state");
        }
        _ = timeout(backoff.take_delay(RETRY_DELAYS.1), presence.wait_for_introduction()).await;
    }
}
