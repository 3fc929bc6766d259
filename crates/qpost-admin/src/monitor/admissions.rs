//! Downloads the list of admissions whose hash more than t servers report.

use std::collections::BTreeMap;
use std::time::Duration;

use qpost_net::{Credentials, Traffic, connect};
use qpost_protocol::admission::Endpoint;
use qpost_protocol::chain::EpochProof;
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::keys::Signed;
use qpost_protocol::query::{AdmissionList, Query};
use qpost_protocol::wire::{Hello, MAX_SNAPSHOT_BYTES};
use qpost_runtime::Environment;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

use super::credential::MonitorCredential;
use super::membership::Membership;
use super::query::{Answer, HealthQuery, run_health_query};
use crate::error::AdminError;

const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(30);
/// The servers that are asked for the list after one query.
const MAX_SOURCES: usize = 8;
/// The list can change between a query and the download.
const MAX_QUERIES: usize = 3;

/// What the online machine passes back to the organizer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MembersFile {
    /// Proves the latest epoch.
    pub proof: EpochProof,
    /// The organizer verifies its grants. The rest is the online machine's claim.
    pub admissions: AdmissionList,
    /// The state from which `proof` starts. Its signature lets an older token or directory skip the elements before it.
    pub anchor: Option<Signed<Membership>>,
}

impl From<EpochProof> for MembersFile {
    fn from(proof: EpochProof) -> Self {
        Self { proof, admissions: AdmissionList::default(), anchor: None }
    }
}

async fn download_admissions(
    environment: &Environment,
    credential: &MonitorCredential,
    endpoint: &Endpoint,
) -> Option<AdmissionList> {
    let credentials = Credentials { network: credential.network, secret: credential.secret.clone() };
    let hello =
        encode(&Hello::Query(Query::ListAdmissions(credential.permit.clone(), credential.registration.clone())));
    let (_sender, mut receiver) =
        connect(environment, &credentials, endpoint, &hello, &Traffic::default()).await.ok()?.split();
    decode(&receiver.receive_frame(MAX_SNAPSHOT_BYTES).await.ok()?).ok()
}

/// Replaces `admissions` by the list that most servers of `query` report, and returns whether it now is that list.
pub(super) async fn update_admissions(
    environment: &Environment,
    credential: &MonitorCredential,
    query: &HealthQuery,
    admissions: &mut AdmissionList,
) -> bool {
    let mut sources = BTreeMap::<_, Vec<_>>::new();
    for (holder, answer) in query.epoch.holders.iter().zip(&query.answers) {
        if let Answer::Report { report, .. } = answer {
            sources.entry(report.admissions_digest).or_default().push(holder.endpoint.clone());
        }
    }
    let attested = sources.into_iter().filter(|(_, endpoints)| endpoints.len() > query.epoch.threshold);
    let Some((digest, endpoints)) = attested.max_by_key(|(_, endpoints)| endpoints.len()) else { return false };
    if admissions.compute_digest() == digest {
        return true;
    }
    let endpoints: Vec<_> = endpoints.sample(&mut environment.entropy.create_rng(), MAX_SOURCES).collect();
    for endpoint in endpoints {
        let download = tokio::time::timeout(DOWNLOAD_TIMEOUT, download_admissions(environment, credential, endpoint));
        if let Some(list) = download.await.ok().flatten().filter(|list| list.compute_digest() == digest) {
            *admissions = list;
            return true;
        }
    }
    false
}

/// Returns the ledger's current list.
pub(crate) async fn query_admissions(
    environment: &Environment,
    credential: &mut MonitorCredential,
) -> Result<AdmissionList, AdminError> {
    let mut admissions = AdmissionList::default();
    for _ in 0..MAX_QUERIES {
        let query = run_health_query(environment, credential).await?;
        if update_admissions(environment, credential, &query, &mut admissions).await {
            return Ok(admissions);
        }
    }
    Err(AdminError::Unavailable("too few servers agree on the list of admissions: check `qpost network status`".into()))
}
