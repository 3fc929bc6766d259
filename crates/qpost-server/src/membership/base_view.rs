//! The state on which a server replays its blocks: the genesis, or a downloaded snapshot.

use std::sync::Arc;
use std::time::Duration;

use qpost_net::{Traffic, discover_endpoint};
use qpost_protocol::admission::Endpoint;
use qpost_protocol::chain::ChainVerifier;
use qpost_protocol::codec::DecodeError;
use qpost_protocol::epoch::ThresholdBound;
use qpost_protocol::wire::Refusal;
use qpost_runtime::{Backoff, Environment};
use rand::seq::SliceRandom;
use tokio::time::timeout;

use super::Presence;
use super::join::{BootstrapPeer, Downloads, JoinError, contact_servers};
use super::key_files::is_epoch_key_stored;
use crate::ServerError;
use crate::identity::{GENESIS_FILE, Identity, install_genesis, read_genesis};
use crate::ledger::{ChainStore, LedgerView, SnapshotError};
use crate::storage::quarantine_file;

/// The snapshot on which a server builds its copy of the ledger, unless it starts from the genesis.
pub const BASE_SNAPSHOT_FILE: &str = "base-snapshot.bin";
/// The delays between passes over the bootstrap servers, which double.
const RETRY_DELAYS: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(30));

/// Returns the stored state on which this server replays its blocks: the snapshot with which it entered
/// its lineage, or the genesis. Damaged files are moved away.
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
    Ok(genesis.map(|(_, state)| LedgerView::from_unproven_state(state)))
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
    let (mut backoff, mut discovered) = (Backoff::new(RETRY_DELAYS.0), None);
    let mut verifier = ChainVerifier::new(identity.checkpoint);
    loop {
        let mut remaining = bootstrap.to_vec();
        remaining.shuffle(&mut environment.entropy.create_rng());
        let downloads = &Downloads::default();
        remaining.extend(discovered.take());
        let fetch_view = |endpoint| async move {
            let mut bootstrap_peer = BootstrapPeer::connect_to(environment, identity, &endpoint, traffic).await?;
            let bound = ThresholdBound { threshold: identity.min_threshold, serial: 0 };
            match bootstrap_peer.fetch_view(environment, chain_store, None, bound, downloads).await {
                Err(JoinError::Refused(Refusal::Unavailable)) => {
                    let (genesis, view) = bootstrap_peer.fetch_genesis(chain_store, bound, downloads).await?;
                    Ok((Some(genesis), view))
                }
                result => Ok((None, result?)),
            }
        };
        let failures =
            match contact_servers(|| presence.take_introduction().or_else(|| remaining.pop()), fetch_view).await {
                Ok((genesis, view)) => {
                    genesis.iter().try_for_each(|genesis| install_genesis(environment, genesis))?;
                    environment.disk.replace_file(BASE_SNAPSHOT_FILE, &view.encode_snapshot())?;
                    return Ok(view);
                }
                Err(failures) => failures,
            };
        for (endpoint, error) in &failures {
            // Any former server can introduce itself, so its refusal must not stop this one.
            if let Some(refusal) = error.find_final_refusal()
                && bootstrap.contains(endpoint)
            {
                return Err(ServerError::Refused(refusal));
            }
            if discovered.is_none() && matches!(error, JoinError::Connection(error) if error.needs_discovery()) {
                let address = endpoint.address.clone();
                discovered = discover_endpoint(environment, identity.network, address, &mut verifier, traffic).await;
            }
        }
        if let Some((endpoint, error)) = failures.last() {
            tracing::info!(address = endpoint.address, %error, "cannot get the ledger's state");
        }
        _ = timeout(backoff.take_delay(RETRY_DELAYS.1), presence.wait_for_introduction()).await;
    }
}
