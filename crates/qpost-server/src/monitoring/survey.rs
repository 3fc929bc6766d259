//! Verifies the ledger state of a server for the organizer's survey.

use std::sync::Arc;
use std::time::Duration;

use qpost_net::{Credentials, Traffic, connect};
use qpost_protocol::admission::Endpoint;
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::epoch::ThresholdBound;
use qpost_protocol::keys::{ExchangeSecret, NetworkId, Secret, Signed};
use qpost_protocol::restart::{LedgerSummary, SurveyPermit};
use qpost_protocol::wire::{Hello, MAX_RESPONSE_BYTES, MAX_SNAPSHOT_BYTES, Request, Response};
use qpost_runtime::{Environment, MemoryDisk};
use tokio::time::timeout;

use crate::ledger::{ChainStore, LedgerView};

/// The time in which the server must send a page of the chain, or its snapshot.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(120);

/// Returns the summary of the state that the server at `endpoint` proves with the chain of signer sets and decided blocks.
pub async fn fetch_proven_summary(
    environment: &Environment,
    network: NetworkId,
    permit: &Signed<SurveyPermit>,
    endpoint: &Endpoint,
) -> Option<LedgerSummary> {
    let secret = ExchangeSecret(Secret::generate(&mut environment.entropy.create_rng()));
    let (credentials, hello) = (Credentials { network, secret }, encode(&Hello::Survey(permit.clone())));
    let connection = connect(environment, &credentials, endpoint, &hello, &Traffic::default()).await;
    let (mut sender, mut receiver) = connection.ok()?.split();
    let _report = timeout(RESPONSE_TIMEOUT, receiver.receive_frame(MAX_RESPONSE_BYTES)).await.ok()?.ok()?;
    let chain_store = ChainStore::open(Arc::new(MemoryDisk::new()), network, None).ok()?;
    let mut has_all_elements = false;
    loop {
        let next_position = chain_store.get_next_position();
        let request = if has_all_elements { Request::GetSnapshot } else { Request::GetEpoch { next_position } };
        sender.send_frame(&encode(&request)).await.ok()?;
        match decode(&timeout(RESPONSE_TIMEOUT, receiver.receive_frame(MAX_SNAPSHOT_BYTES)).await.ok()?.ok()?).ok()? {
            Response::Epoch { proof, .. } if !has_all_elements => {
                chain_store.import_page(&proof).ok()?.ok()?;
                has_all_elements = proof.epoch.is_some() || chain_store.get_next_position() <= next_position;
            }
            Response::Snapshot(snapshot) => {
                let view =
                    LedgerView::verify_snapshot(&snapshot, &chain_store, None, ThresholdBound::default()).ok()?;
                // Anyone who has seen an unused restart order can build the uncertified state after it.
                return view.state.chain.certified.is_some().then(|| view.state.build_summary());
            }
            _ => return None,
        }
    }
}
