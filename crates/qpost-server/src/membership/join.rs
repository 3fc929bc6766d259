//! Contacts a member from outside the mesh, to join or return and to get the ledger's state.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use qpost_consensus::DownloadPacer;
use qpost_net::{Connection, FrameReceiver, FrameSender, NetError, Traffic, connect};
use qpost_protocol::admission::{Endpoint, Genesis, KeyAnnouncement};
use qpost_protocol::chain::{ChainError, ChainPosition, EpochProof};
use qpost_protocol::codec::{DecodeError, decode, encode};
use qpost_protocol::epoch::ThresholdBound;
use qpost_protocol::keys::Signed;
use qpost_protocol::lineage::Lineage;
use qpost_protocol::wire::{Hello, MAX_SNAPSHOT_BYTES, Refusal, Request, Response};
use qpost_runtime::{Backoff, Environment};
use tokio::time::{Instant, sleep, timeout};

use crate::ServerError;
use crate::identity::Identity;
use crate::ledger::{ChainStore, LedgerView, SNAPSHOT_CHUNK_BYTES, SnapshotError};
use crate::lineage::Fence;

/// The time in which a member must send a response, or one chunk of a snapshot.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);
/// The time after which a second server is contacted while the first has not answered. It doubles with
/// each further server.
const FIRST_HEDGE_DELAY: Duration = Duration::from_millis(250);
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(2);
/// The time after which a second download of a snapshot starts beside the first.
const FIRST_DOWNLOAD_DELAY: Duration = Duration::from_secs(4);
/// The interval at which a task checks the running downloads.
const DOWNLOAD_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The snapshot downloads of one call of [`contact_servers`].
pub struct Downloads {
    pacer: Mutex<DownloadPacer>,
    /// Each running download holds a clone.
    running: Arc<()>,
}

impl Default for Downloads {
    fn default() -> Self {
        Self { pacer: Mutex::new(DownloadPacer::new(FIRST_DOWNLOAD_DELAY)), running: Arc::default() }
    }
}

impl Downloads {
    fn is_running(&self) -> bool {
        Arc::strong_count(&self.running) > 1
    }

    /// Waits until a download may start. It counts as running until the result is dropped.
    async fn start_download(&self) -> Arc<()> {
        while !self.pacer.lock().try_start_download(self.is_running()) {
            sleep(DOWNLOAD_POLL_INTERVAL).await;
        }
        self.running.clone()
    }

    /// Waits for `min_duration`, and then until no download is running.
    pub async fn wait_until_idle(&self, min_duration: Duration) {
        sleep(min_duration).await;
        while self.is_running() {
            sleep(DOWNLOAD_POLL_INTERVAL).await;
        }
    }
}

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
    #[error("the member's snapshot exceeds {MAX_SNAPSHOT_BYTES} bytes")]
    SnapshotTooLarge,
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("a restart has superseded the member's ledger")]
    Superseded,
    #[error("the restarted network is stalled, so this server keeps the rows of its own ledger")]
    LineageStalled,
    #[error("the restarted network has no certificate yet, so this server keeps the rows of its own ledger")]
    LineageUncertified,
    #[error("cannot store the chain of signer sets: {0}")]
    Storage(#[from] Box<ServerError>),
}

/// The refusals after which the ledger never admits a server's identity again.
pub const FINAL_REFUSALS: [Refusal; 4] =
    [Refusal::InvitationUsed, Refusal::InvitationExpired, Refusal::Revoked, Refusal::SlotReassigned];

impl JoinError {
    /// Returns the member's refusal, if it is one of [`FINAL_REFUSALS`].
    pub fn find_final_refusal(&self) -> Option<Refusal> {
        match *self {
            Self::Refused(refusal) if FINAL_REFUSALS.contains(&refusal) => Some(refusal),
            _ => None,
        }
    }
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
        Ok(Self::from_connection(connect(environment, &identity.get_credentials(), endpoint, &hello, traffic).await?))
    }

    pub fn from_connection(connection: Connection) -> Self {
        let (sender, receiver) = connection.split();
        Self(sender, receiver)
    }

    async fn send_request(&mut self, request: &Request) -> Result<Response, JoinError> {
        self.0.send_frame(&encode(request)).await?;
        self.receive_response().await
    }

    async fn receive_response(&mut self) -> Result<Response, JoinError> {
        let frame =
            timeout(RESPONSE_TIMEOUT, self.1.receive_frame(MAX_SNAPSHOT_BYTES)).await.or(Err(JoinError::Timeout))??;
        match decode(&frame)? {
            Response::Refused(refusal) => Err(refusal.into()),
            response => Ok(response),
        }
    }

    /// Raises the lower one of `fence` and the member's fence, and returns the lineage that the member claims for its ledger.
    pub async fn exchange_fences(&mut self, fence: &Fence) -> Result<Lineage, JoinError> {
        let response = self.send_request(&Request::GetFence { known_lineage: fence.get_lineage() }).await?;
        let Response::Fence { ledger_lineage, fence_lineage, certificate } = response else {
            return Err(JoinError::UnexpectedResponse { expected: "Fence" });
        };
        if let Some(certificate) = certificate {
            fence.raise_fence(*certificate).await.map_err(Box::new)?;
        } else if let Some(certificate) = fence.find_higher_certificate(fence_lineage) {
            self.send_request(&Request::RaiseFence(certificate)).await?;
        }
        Ok(ledger_lineage)
    }

    /// Asks the member to propose this server for the membership, if it is not in it. Returns the reason if the
    /// ledger delays the join.
    pub async fn request_join(&mut self, announcement: Signed<KeyAnnouncement>) -> Result<Option<Refusal>, JoinError> {
        match self.send_request(&Request::Join(announcement)).await {
            Ok(_) | Err(JoinError::Refused(Refusal::NotAdmitted)) => Ok(None),
            Err(JoinError::Refused(
                refusal @ (Refusal::ThresholdDelayed
                | Refusal::JoinDelayed
                | Refusal::ReplacementDelayed
                | Refusal::OperatorLimit
                | Refusal::Rejected),
            )) => Ok(Some(refusal)),
            Err(error) => Err(error),
        }
    }

    /// Downloads the unverified page of the chain that starts at `next_position`.
    pub async fn fetch_page(&mut self, next_position: ChainPosition) -> Result<EpochProof, JoinError> {
        match self.send_request(&Request::GetEpoch { next_position, known_statement: None }).await? {
            Response::Epoch { proof, .. } => Ok(*proof),
            _ => Err(JoinError::UnexpectedResponse { expected: "Epoch" }),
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
            let proof = self.fetch_page(next_position).await?;
            let is_last_page = proof.epoch.is_some();
            let result = environment.run_blocking(move || store.import_page(&proof)).await;
            let result = result.map_err(|error| JoinError::Storage(Box::new(error)))?;
            result?;
            if is_last_page || chain_store.get_next_position() <= next_position {
                return Ok(());
            }
        }
    }

    async fn download_snapshot(&mut self, request: &Request) -> Result<Vec<u8>, JoinError> {
        self.0.send_frame(&encode(request)).await?;
        let mut snapshot = Vec::new();
        while snapshot.len() <= MAX_SNAPSHOT_BYTES {
            let Response::Snapshot(chunk) = self.receive_response().await? else {
                return Err(JoinError::UnexpectedResponse { expected: "Snapshot" });
            };
            snapshot.extend_from_slice(&chunk);
            if chunk.len() < SNAPSHOT_CHUNK_BYTES {
                return Ok(snapshot);
            }
        }
        Err(JoinError::SnapshotTooLarge)
    }

    /// Downloads and verifies the member's state, and the elements before it. No stored element may supersede it.
    pub async fn fetch_view(
        &mut self,
        environment: &Environment,
        chain_store: &Arc<ChainStore>,
        known_view: Option<&LedgerView>,
        bound: ThresholdBound,
        downloads: &Downloads,
    ) -> Result<LedgerView, JoinError> {
        let _download = downloads.start_download().await;
        match self.fetch_elements(environment, chain_store).await {
            // A lineage without a certified epoch has no elements to send.
            Err(JoinError::Refused(Refusal::Unavailable)) => {}
            result => result?,
        }
        let next_position = chain_store.get_next_position();
        let snapshot = self.download_snapshot(&Request::GetSnapshot).await?;
        let view = LedgerView::verify_snapshot(&snapshot, chain_store, known_view, bound)?;
        match view.state.chain.get_position().get_successor() < next_position {
            true => Err(SnapshotError::Outdated.into()),
            false => Ok(view),
        }
    }

    /// Downloads and verifies the genesis and the state of a member whose ledger has certified no epoch.
    pub async fn fetch_genesis(
        &mut self,
        chain_store: &ChainStore,
        bound: ThresholdBound,
        downloads: &Downloads,
    ) -> Result<(Signed<Genesis>, LedgerView), JoinError> {
        let _download = downloads.start_download().await;
        let (genesis, snapshot): (_, Vec<u8>) = decode(&self.download_snapshot(&Request::GetGenesis).await?)?;
        let view = LedgerView::verify_genesis_snapshot(&genesis, &snapshot, chain_store, bound)?;
        Ok((genesis, view))
    }
}

/// Runs `contact` on one endpoint after another until one succeeds. The next starts when an earlier
/// one fails or is slow. Returns all failures otherwise.
pub async fn contact_servers<T, Contact: Future<Output = Result<T, JoinError>>>(
    mut next_endpoint: impl FnMut() -> Option<Endpoint>,
    contact: impl Fn(Endpoint) -> Contact,
) -> Result<T, Vec<(Endpoint, JoinError)>> {
    let (mut pending, mut failures, mut backoff) =
        (FuturesUnordered::new(), Vec::<(Endpoint, JoinError)>::new(), Backoff::new(FIRST_HEDGE_DELAY));
    let mut hedge_delay = backoff.take_delay(MAX_HEDGE_DELAY);
    let mut start_time = Instant::now();
    loop {
        // Only a download lasts this long. Its sender may prolong it, so the servers that have failed are tried again.
        let is_retry_due = start_time.elapsed() > 2 * RESPONSE_TIMEOUT && !failures.is_empty();
        if let Some(endpoint) = next_endpoint().or_else(|| is_retry_due.then(|| failures.remove(0).0)) {
            start_time = Instant::now();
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
