//! The highest start certificate that the client has verified. It passes that to servers of a lower lineage.

use qpost_protocol::admission::Endpoint;
use qpost_protocol::chain::{ChainElement, EpochProof};
use qpost_protocol::codec::encode;
use qpost_protocol::lineage::{Lineage, StartCertificate};
use qpost_protocol::wire::Request;

use crate::error::Result;
use crate::public_files::{PublicFiles, write_record_file};
use crate::query::send_request;
use crate::session::Session;
use crate::sync::read_replaceable_record;

const FENCE_FILE: &str = "fence.bin";

/// Stores the root of `lineage`, if the verified `proof` has led the client into that lineage.
pub fn store_fence(files: &PublicFiles, proof: &EpochProof, lineage: Lineage) -> Result<()> {
    match proof.elements.iter().find(|element| element.get_signers().position.generation == lineage) {
        Some(ChainElement::Start(certificate)) => write_record_file(&files.environment, FENCE_FILE, certificate),
        _ => Ok(()),
    }
}

/// Sends the fence to the server at `endpoint`, if its epoch `epoch_number` is of a lower lineage.
pub async fn offer_fence(session: &Session, endpoint: &Endpoint, epoch_number: u64) -> Result<()> {
    let read_fence =
        |files: &PublicFiles| read_replaceable_record::<Box<StartCertificate>>(&files.environment, FENCE_FILE);
    if let Some(fence) =
        session.files.run_blocking(read_fence).await?.filter(|fence| fence.start.lineage > epoch_number)
    {
        // After a failure, the next query repeats it.
        _ = send_request(session, endpoint.clone(), encode(&Request::RaiseFence(fence))).await;
    }
    Ok(())
}
