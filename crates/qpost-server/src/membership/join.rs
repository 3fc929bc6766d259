//! Contacts a member as a guest, to join or return and to get the ledger's state.

use std::time::Duration;

use qpost_net::{FrameReceiver, FrameSender, NetError, Traffic, connect};
use qpost_protocol::admission::{Endpoint, KeyAnnouncement};
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::keys::Signed;
use qpost_protocol::wire::{Hello, MAX_SNAPSHOT_BYTES, Refusal, Request, Response};
use qpost_runtime::Environment;
use tokio::time::{sleep, timeout};

use crate::ServerError;
use crate::identity::{Identity, read_genesis};
use crate::ledger::{LedgerState, LedgerView};

/// The snapshot on which a server that is not a founder builds its copy of the ledger.
const BASE_SNAPSHOT_FILE: &str = "base-snapshot.bin";
/// The time in which a member must answer, including the transfer of a snapshot.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);
/// The delays between passes over the bootstrap servers, which double.
const RETRY_DELAYS: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(30));

#[derive(Debug, thiserror::Error)]
pub enum JoinError {
    #[error(transparent)]
    Connection(#[from] NetError),
    #[error("the member did not answer in time")]
    Timeout,
    #[error("the member's response is invalid: {0}")]
    InvalidResponse(String),
    #[error(transparent)]
    Refused(#[from] Refusal),
}

/// A connection to a member.
pub struct Sponsor(FrameSender, FrameReceiver);

impl Sponsor {
    pub async fn connect_to(
        environment: &Environment,
        identity: &Identity,
        endpoint: &Endpoint,
        traffic: &Traffic,
    ) -> Result<Self, JoinError> {
        let hello = encode(&Hello::JoiningServer(Box::new(identity.admission.clone())));
        let (sender, receiver) =
            connect(environment, &identity.get_credentials(), endpoint, &hello, traffic).await?.split();
        Ok(Self(sender, receiver))
    }

    async fn send_request(&mut self, request: &Request) -> Result<Response, JoinError> {
        self.0.send_frame(&encode(request)).await?;
        let frame =
            timeout(RESPONSE_TIMEOUT, self.1.receive_frame(MAX_SNAPSHOT_BYTES)).await.or(Err(JoinError::Timeout))??;
        match decode(&frame).map_err(|error| JoinError::InvalidResponse(error.to_string()))? {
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

    /// Downloads and verifies the member's state. See `Attestation::verify_epoch` for the bounds.
    pub async fn fetch_view(
        &mut self,
        identity: &Identity,
        threshold: usize,
        serial: u32,
    ) -> Result<LedgerView, JoinError> {
        let Response::Snapshot(snapshot) = self.send_request(&Request::GetSnapshot).await? else {
            return Err(JoinError::InvalidResponse("expected a snapshot".to_owned()));
        };
        LedgerView::decode_snapshot(&snapshot, identity.network, threshold, serial)
            .map_err(|error| JoinError::InvalidResponse(error.to_string()))
    }
}

/// Returns the state on which this server replays its stored blocks: the genesis, or the snapshot that
/// it downloaded from one of `bootstrap` at its first start.
pub async fn load_base_view(
    environment: &Environment,
    identity: &Identity,
    bootstrap: &[Endpoint],
    traffic: &Traffic,
) -> Result<LedgerView, ServerError> {
    if let Some(snapshot) = environment.disk.read_file(BASE_SNAPSHOT_FILE)? {
        return LedgerView::decode_snapshot(&snapshot, identity.network, identity.min_threshold, 0)
            .map_err(|error| ServerError::InvalidSnapshot(format!("{BASE_SNAPSHOT_FILE}: {error}")));
    }
    if let Some(genesis) = read_genesis(environment)? {
        return Ok(LedgerView::new(LedgerState::from_genesis(identity.network, &genesis), None));
    }
    if bootstrap.is_empty() {
        return Err(ServerError::NoGenesis);
    }
    let view = download_view(environment, identity, bootstrap, traffic).await?;
    environment.disk.replace_file(BASE_SNAPSHOT_FILE, &view.encode_snapshot())?;
    Ok(view)
}

async fn download_view(
    environment: &Environment,
    identity: &Identity,
    bootstrap: &[Endpoint],
    traffic: &Traffic,
) -> Result<LedgerView, ServerError> {
    let (mut delay, max_delay) = RETRY_DELAYS;
    loop {
        let mut final_refusal = None;
        for endpoint in bootstrap {
            let fetch_view = async {
                let mut sponsor = Sponsor::connect_to(environment, identity, endpoint, traffic).await?;
                sponsor.fetch_view(identity, identity.min_threshold, 0).await
            };
            match fetch_view.await {
                Ok(view) => return Ok(view),
                Err(JoinError::Refused(
                    refusal @ (Refusal::InvitationUsed | Refusal::InvitationExpired | Refusal::Revoked),
                )) => {
                    final_refusal = Some(refusal);
                }
                Err(error) => tracing::info!(address = endpoint.address, %error, "cannot get the ledger's state"),
            }
        }
        if let Some(refusal) = final_refusal {
            return Err(ServerError::Refused(refusal));
        }
        sleep(delay).await;
        delay = (2 * delay).min(max_delay);
    }
}
