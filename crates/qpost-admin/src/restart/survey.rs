//! Asks the servers for their ledgers and their data.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use qpost_net::{Credentials, Traffic, connect, discover_endpoint, discover_signer};
use qpost_protocol::admission::{Endpoint, Grant, Order, ServerAdmission};
use qpost_protocol::chain::ChainVerifier;
use qpost_protocol::codec::{decode, decode_record, encode, hash_value};
use qpost_protocol::keys::{ExchangeKey, ExchangeSecret, NetworkId, Secret, Signed};
use qpost_protocol::lineage::{Lineage, RestartPermit, get_start_quorum};
use qpost_protocol::parameters::get_threshold;
use qpost_protocol::restart::{Holdings, LedgerSummary, ServerReport, SurveyPermit, TRANSFER_TIMEOUT};
use qpost_protocol::wire::{Hello, MAX_RESPONSE_BYTES, Refusal, Response};
use qpost_protocol::{Round, ServerId};
use qpost_runtime::Environment;
use qpost_server::fetch_proven_state;
use serde::{Deserialize, Serialize};

use super::plan::MIN_SURVIVORS;
use super::selection::{AbandonedLineage, Candidate, Findings};
use crate::error::AdminError;
use crate::revocation_key::read_logged_orders;
use crate::token::{RELEASED_VERSION, Token};

pub(super) const SERVER_TIMEOUT: Duration = Duration::from_secs(20);
/// The passes over the servers that have answered, while members report different stages.
const MAX_REPEATED_PASSES: usize = 2;
/// A server answers only a few surveys per round, so the attempts span two rounds of the default length.
const MAX_QUOTA_ATTEMPTS: usize = 13;
const QUOTA_RETRY_DELAY: Duration = Duration::from_secs(10);
const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(60);
const CONCURRENT_PROOFS: usize = 4;
pub(super) const CONCURRENT_SERVERS: usize = 128;

/// The answers, by the transport keys of their servers.
pub(super) type Reports = BTreeMap<ExchangeKey, (Endpoint, ServerReport)>;

/// The organizer's permit for a survey, and the servers to ask first. It holds no secret key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SurveyRequest {
    /// The organizer's public key.
    pub network: NetworkId,
    /// The permit.
    pub permit: Signed<SurveyPermit>,
    /// The confirmed servers and the survivors of earlier restarts, unless they are revoked, and then the rendezvous names.
    pub bootstrap: Vec<Endpoint>,
    /// The revoked ones, which the survey does not ask.
    pub revoked: Vec<Endpoint>,
    /// The latest privacy threshold that the organizer knows. This many servers may agree on a false report.
    pub threshold: usize,
}

impl SurveyRequest {
    /// A revoked server may have moved, so only its key identifies it.
    pub(super) fn is_revoked(&self, endpoint: &Endpoint) -> bool {
        self.revoked.iter().any(|revoked| revoked.transport_key == endpoint.transport_key)
            && !self.bootstrap.contains(endpoint)
    }
}

impl Token for SurveyRequest {
    const KIND: &'static str = "survey-request";
    const VERSION: u8 = 3;

    fn decode_released(record: &[u8]) -> Result<Self, qpost_protocol::codec::DecodeError> {
        let (network, permit, bootstrap): (_, _, Vec<_>) = decode_record(RELEASED_VERSION, record)?;
        Ok(Self { network, permit, threshold: get_threshold(bootstrap.len()), bootstrap, revoked: Vec::new() })
    }
}

/// The state of the ledger, and what the reachable members hold of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survey {
    /// The organizer's public key.
    pub network: NetworkId,
    /// The latest state of the selected lineage that a server proved, or that most of its servers reported. Each member
    /// has the address at which it answered.
    pub ledger: LedgerSummary,
    /// The members that answered, and `returning_servers`.
    pub holdings: BTreeMap<ServerId, Holdings>,
    /// The grant of each server in `holdings`, which names its operator.
    pub grants: Vec<Signed<Grant<ServerId>>>,
    /// The other servers that answered, unless the members can admit them later at no loss.
    pub returning_servers: Vec<ServerAdmission>,
    /// The servers of an abandoned lineage that cannot be founders, because it still commits. The start fences them.
    pub committing_servers: BTreeMap<ServerId, Endpoint>,
    /// The orders of `revoke-online` on the surveying machine, oldest first. The ledger may have lost them.
    pub online_orders: Vec<Signed<Order>>,
    /// The other lineages that are higher, or that have rows which `ledger` lacks.
    pub abandoned_lineages: Vec<AbandonedLineage>,
    /// The permit of the highest fence that a server reported.
    pub fence: Option<Signed<RestartPermit>>,
    /// The [`ServerReport::served_round`] of each server in `holdings`, in descending order.
    pub served_rounds: Vec<Round>,
    /// The time of the survey by the online machine's clock.
    pub unix_millis: u64,
}

impl Token for Survey {
    const KIND: &'static str = "survey";
    const VERSION: u8 = 6;

    /// A survey of an earlier release may describe an outdated state, and must be taken again.
    fn decode_released(record: &[u8]) -> Result<Self, qpost_protocol::codec::DecodeError> {
        Self::decode_current(record)
    }
}

async fn request_reports(environment: &Environment, request: &SurveyRequest, endpoints: Vec<Endpoint>) -> Reports {
    let secret = ExchangeSecret(Secret::generate(&mut environment.entropy.create_rng()));
    let credentials = &Credentials { network: request.network, secret };
    let hello = &encode(&Hello::Survey(request.permit.clone()));
    let request_report = |endpoint: Endpoint| async move {
        let connection = connect(environment, credentials, &endpoint, hello, &Traffic::default()).await.ok()?;
        let (_sender, mut receiver) = connection.split();
        let frame = receiver.receive_frame(MAX_RESPONSE_BYTES).await.ok()?;
        decode(&frame).ok()
    };
    let wait_for_report = |endpoint: Endpoint| async move {
        for _ in 0..MAX_QUOTA_ATTEMPTS {
            match tokio::time::timeout(SERVER_TIMEOUT, request_report(endpoint.clone())).await.ok()?? {
                Response::Report(report) => return Some((endpoint.transport_key, (endpoint, *report))),
                Response::Refused(Refusal::OverQuota) => tokio::time::sleep(QUOTA_RETRY_DELAY).await,
                _ => break,
            }
        }
        None
    };
    let results = futures::stream::iter(endpoints).map(wait_for_report).buffer_unordered(CONCURRENT_SERVERS);
    results.collect::<Vec<_>>().await.into_iter().flatten().collect()
}

/// Returns an unrevoked server behind each of the rendezvous `names` that has one. A stalled ledger certifies nothing, so
/// without a current server it accepts a former signer, which is as trustworthy as the servers of the request.
async fn discover_servers(environment: &Environment, request: &SurveyRequest, names: Vec<Endpoint>) -> Vec<Endpoint> {
    let discover_server = |name: Endpoint| async move {
        let (verifier, traffic) = (&mut ChainVerifier::default(), &Traffic::default());
        let discovery = discover_endpoint(environment, request.network, name.address.clone(), verifier, traffic);
        if let Ok(Some(endpoint)) = tokio::time::timeout(DISCOVERY_TIMEOUT, discovery).await {
            return Some(endpoint);
        }
        let discovery = discover_signer(environment, request.network, name.address, verifier, traffic, || 0);
        tokio::time::timeout(DISCOVERY_TIMEOUT, discovery).await.ok()?
    };
    let discovered = futures::future::join_all(names.into_iter().map(discover_server)).await;
    discovered.into_iter().flatten().filter(|endpoint| !request.is_revoked(endpoint)).collect()
}

/// Returns the state that more than half of `reports`, and more than `threshold`, name.
fn find_agreed_state(reports: &[&(Endpoint, ServerReport)], threshold: usize) -> Option<Candidate> {
    let mut counts = BTreeMap::new();
    for (_, report) in reports {
        counts.entry(hash_value("ledger summary", &report.ledger)).or_insert((0, &report.ledger)).0 += 1;
    }
    let (_, summary) = counts.into_values().find(|&(count, _)| 2 * count > reports.len() && count > threshold)?;
    Some(Candidate { summary: summary.clone(), proven: None })
}

/// Returns the highest state that one of the `reports` of a lineage proves, or that their majority names. Servers that have
/// been offline can be the majority, so one proof overrides any number of reports.
async fn find_latest_state(
    environment: &Environment,
    request: &SurveyRequest,
    reports: &[&(Endpoint, ServerReport)],
    (known, threshold): (Option<Candidate>, usize),
) -> Option<Candidate> {
    let get_rank = |candidate: &Candidate| (candidate.summary.id.height, candidate.proven.is_some());
    let mut latest = known.into_iter().chain(find_agreed_state(reports, threshold)).max_by_key(get_rank);
    let mut claims =
        Vec::from_iter(reports.iter().map(|(endpoint, report)| (report.ledger.id.height, endpoint.clone())));
    claims.sort_by_key(|&(height, _)| Reverse(height));
    // An agreed state may have no proof at all.
    let known_height = latest.as_ref().map(|latest| latest.summary.id.height);
    claims.truncate(claims.partition_point(|&(height, _)| Some(height) > known_height) + CONCURRENT_PROOFS);
    let mut unchecked_ranks = Vec::from_iter(claims.iter().map(|&(height, _)| Some((height, true))));
    let mut proofs = futures::stream::iter(claims.into_iter().enumerate())
        .map(|(index, (_, endpoint))| async move {
            let proof = fetch_proven_state(environment, request.network, &request.permit, &endpoint);
            (index, tokio::time::timeout(TRANSFER_TIMEOUT, proof).await.ok().flatten())
        })
        .buffer_unordered(CONCURRENT_PROOFS);
    while unchecked_ranks.iter().any(|&rank| rank > latest.as_ref().map(get_rank))
        && let Some((index, proven)) = proofs.next().await
    {
        unchecked_ranks[index] = None;
        let proven = proven.map(|state| Candidate { summary: state.build_summary(), proven: Some(state) });
        let proven = proven.filter(|candidate| candidate.summary.id.lineage == reports[0].1.ledger.id.lineage);
        latest = latest.into_iter().chain(proven).max_by_key(get_rank);
    }
    latest
}

/// Sets the candidate of each lineage in `findings.reports`, and fails if there is none.
pub(super) async fn update_candidates(
    environment: &Environment,
    findings: &mut Findings<'_>,
) -> Result<(), AdminError> {
    let Findings { request, reports, candidates } = findings;
    let get_max_threshold = |candidates: &BTreeMap<_, Candidate>| {
        let proven = candidates.values().filter(|candidate| candidate.proven.is_some());
        proven.map(|candidate| candidate.summary.threshold).fold(request.threshold, usize::max)
    };
    for lineage in BTreeSet::from_iter(reports.values().map(|(_, report)| report.ledger.id.lineage)) {
        let reports = Vec::from_iter(reports.values().filter(|(_, report)| report.ledger.id.lineage == lineage));
        let threshold = get_max_threshold(candidates);
        let latest = find_latest_state(environment, request, &reports, (candidates.remove(&lineage), threshold)).await;
        candidates.extend(latest.map(|candidate| (lineage, candidate)));
    }
    if candidates.is_empty() {
        // A ledger without any certificate has no proof. Its reports can at least invent no member.
        let is_known =
            |(_, endpoint): &(_, Endpoint)| request.bootstrap.contains(endpoint) || request.revoked.contains(endpoint);
        let agreed = find_agreed_state(&Vec::from_iter(reports.values()), 0);
        let agreed = agreed.filter(|candidate| candidate.summary.members.iter().all(is_known)).ok_or_else(|| {
            AdminError::Unavailable(match (reports.len(), request.threshold) {
                (0, _) => {
                    "no server answered the survey: check the connection, and that the request has not expired; if its \
                           servers have been replaced, run `qpost network import-members` and sign a new request"
                        .into()
                }
                (count, threshold) => format!(
                    "none of the {count} servers that answered proved its ledger state, and no majority of more than \
                     {threshold} agrees on one: try again"
                ),
            })
        })?;
        candidates.insert(agreed.summary.id.lineage, agreed);
    }
    Ok(())
}

/// Surveys the network for a restart of the lineage with the most recoverable rows.
pub async fn survey_network(environment: &Environment, request: &SurveyRequest) -> Result<Survey, AdminError> {
    survey_lineage(environment, request, None).await
}

/// Asks the confirmed servers for their state, and then all other members and former members of each lineage. It selects
/// `lineage` if that is given.
pub async fn survey_lineage(
    environment: &Environment,
    request: &SurveyRequest,
    lineage: Option<Lineage>,
) -> Result<Survey, AdminError> {
    let mut findings = Findings { request, reports: Reports::new(), candidates: BTreeMap::new() };
    let start_unix_millis = environment.clock.get_unix_millis();
    let (mut asked, mut repeated_pass_count) = (BTreeSet::new(), 0);
    let (mut names, mut endpoints): (Vec<_>, Vec<_>) =
        request.bootstrap.iter().cloned().partition(Endpoint::is_rendezvous_name);
    let get_key = |endpoint: &Endpoint| (endpoint.address.clone(), endpoint.transport_key);
    let online_orders = read_logged_orders(environment, request.network)?;
    asked.extend(endpoints.iter().map(get_key));
    loop {
        // The known servers may all be former members with an old state, so their answers do not make the names redundant.
        let mut discovered = discover_servers(environment, request, std::mem::take(&mut names)).await;
        discovered.retain(|endpoint| asked.insert(get_key(endpoint)));
        endpoints.extend(discovered);
        findings.reports.extend(request_reports(environment, request, endpoints).await);
        update_candidates(environment, &mut findings).await?;
        let ledgers = Vec::from_iter(findings.candidates.values().map(|candidate| &candidate.summary));
        endpoints = Vec::from_iter(ledgers.iter().flat_map(|ledger| {
            ledger.members.iter().map(|(_, endpoint)| endpoint).chain(&ledger.former_members).cloned()
        }));
        // Any invitee can sign another server's transport key, but only with its own identifier.
        let is_new_address = |server: &&ServerAdmission| {
            let (id, endpoint) = (server.get_id(), &server.keys.value.endpoint);
            let mut members = ledgers.iter().flat_map(|ledger| &ledger.members);
            !findings.reports.contains_key(&endpoint.transport_key)
                && !asked.contains(&get_key(endpoint))
                && members.any(|(member_id, member)| (*member_id, member.transport_key) == (id, endpoint.transport_key))
                && server.is_authentic(request.network)
        };
        let moved_servers = findings.reports.values().flat_map(|(_, report)| &report.moved_servers);
        let moved_servers =
            moved_servers.filter(is_new_address).map(|server| (server.get_id(), server.keys.value.endpoint.clone()));
        endpoints.extend(BTreeMap::from_iter(moved_servers).into_values());
        endpoints.retain(|endpoint| !request.is_revoked(endpoint) && asked.insert(get_key(endpoint)));
        // Rounds can commit while a pass waits for a silent server, so those that have answered are asked again.
        let has_outdated_member = |ledger: &&LedgerSummary| {
            let mut reports =
                ledger.members.iter().filter_map(|(_, member)| findings.reports.get(&member.transport_key));
            reports
                .any(|(_, report)| report.ledger.id.lineage == ledger.id.lineage && report.ledger.stage != ledger.stage)
        };
        if endpoints.is_empty() && repeated_pass_count < MAX_REPEATED_PASSES && ledgers.iter().any(has_outdated_member)
        {
            repeated_pass_count += 1;
            endpoints.extend(findings.reports.values().map(|(endpoint, _)| endpoint.clone()));
        }
        if endpoints.is_empty() {
            break;
        }
    }
    let base = findings.select_base(lineage)?;
    let (abandoned_lineages, mut founders) =
        (findings.list_abandoned_lineages(&base.summary), findings.list_founders(base));
    let fences = findings.reports.values().filter_map(|(_, report)| report.fence.clone());
    let fences = fences.filter(|permit| permit.is_signed_by(request.network, &request.network));
    let fence = fences.max_by_key(|permit| permit.value.first_lineage);
    let lineages = (base.summary.id.lineage, fence.as_ref().map_or(0, |permit| permit.value.first_lineage));
    let committing_servers = findings.extract_committing_servers(&mut founders, lineages, start_unix_millis);
    let member_count = founders.values().filter(|founder| founder.returning_admission.is_none()).count();
    // Further founders can raise t, and with it the holders that the stored mail needs. A join waits for those.
    if abandoned_lineages.is_empty() && member_count >= get_start_quorum(base.summary.members.len()).max(MIN_SURVIVORS)
    {
        founders.retain(|_, founder| founder.returning_admission.is_none());
    }
    let mut served_rounds = Vec::from_iter(founders.values().map(|founder| founder.served_round));
    served_rounds.sort_by_key(|&round| Reverse(round));
    let mut ledger = base.summary.clone();
    for (_, endpoint) in &mut ledger.members {
        if let Some((answering_endpoint, _)) = findings.reports.get(&endpoint.transport_key) {
            endpoint.clone_from(answering_endpoint);
        }
    }
    Ok(Survey {
        network: request.network,
        ledger,
        returning_servers: founders.values().filter_map(|founder| founder.returning_admission.clone()).collect(),
        committing_servers,
        grants: founders.values().map(|founder| founder.grant.clone()).collect(),
        holdings: founders.into_iter().map(|(id, founder)| (id, founder.holdings)).collect(),
        online_orders,
        abandoned_lineages,
        fence,
        served_rounds,
        unix_millis: environment.clock.get_unix_millis(),
    })
}
