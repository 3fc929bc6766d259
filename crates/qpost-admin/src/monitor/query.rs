//! Finds the current membership, and collects one report from each of its servers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use qpost_net::{Credentials, NetError, Traffic, connect, discover_endpoint};
use qpost_protocol::ServerId;
use qpost_protocol::admission::Endpoint;
use qpost_protocol::chain::EpochProof;
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::epoch::Epoch;
use qpost_protocol::keys::ExchangeKey;
use qpost_protocol::query::{AdmissionList, HealthReport, MonitorAnswer, Query};
use qpost_protocol::wire::{Hello, MAX_RESPONSE_BYTES, Refusal};
use qpost_runtime::Environment;
use tokio::time::{Instant, sleep};

use super::credential::MonitorCredential;
use crate::error::AdminError;

const SERVER_TIMEOUT: Duration = Duration::from_secs(10);
/// Most members without a key have stopped, and the handshake alone shows a version.
const VERSION_TIMEOUT: Duration = Duration::from_secs(3);
const CERTIFICATE_POLL_INTERVAL: Duration = Duration::from_secs(2);
const CONCURRENT_SERVERS: usize = 128;
/// Bounds a query, whatever memberships the servers return.
const MAX_DIALS: usize = 1 << 16;

/// The result of asking one server.
#[derive(Clone, Debug)]
pub(crate) enum Answer {
    Report {
        report: HealthReport,
        /// The milliseconds by which the server's clock was ahead of this machine's.
        clock_offset_millis: i64,
    },
    OtherVersion(u16),
    Failure(String),
}

/// The latest membership, and the answer of each of its servers in the same order.
pub(crate) struct HealthQuery {
    pub epoch: Epoch,
    /// Whether the certificate of `epoch` has expired.
    pub is_certificate_expired: bool,
    pub answers: Vec<Answer>,
}

async fn query_server(
    environment: &Environment,
    credentials: &Credentials,
    endpoint: &Endpoint,
    query: Query,
) -> (Answer, Option<EpochProof>) {
    let exchange = async {
        let hello = encode(&Hello::Query(query));
        let connection = connect(environment, credentials, endpoint, &hello, &Traffic::default()).await?;
        let (_sender, mut receiver) = connection.split();
        receiver.receive_frame(MAX_RESPONSE_BYTES).await
    };
    let cause = match tokio::time::timeout(SERVER_TIMEOUT, exchange).await {
        Ok(Ok(frame)) => match decode::<MonitorAnswer>(&frame) {
            Ok(Ok((report, membership))) => {
                let offset = report.unix_millis.checked_signed_diff(environment.clock.get_unix_millis());
                return (Answer::Report { report, clock_offset_millis: offset.unwrap_or(i64::MAX) }, membership);
            }
            Ok(Err(refusal)) => refusal.to_string(),
            Err(error) => error.to_string(),
        },
        Ok(Err(NetError::VersionMismatch { remote, .. })) => return (Answer::OtherVersion(remote), None),
        Ok(Err(NetError::Closed)) => {
            "the server closed the connection: it is starting, or refuses the credential".into()
        }
        Ok(Err(error)) => error.to_string(),
        Err(_) => format!("no answer within {SERVER_TIMEOUT:?}"),
    };
    (Answer::Failure(cause), None)
}

fn build_monitor_query(credential: &MonitorCredential) -> Query {
    Query::Monitor {
        permit: credential.permit.clone(),
        registration: credential.registration.clone(),
        next_position: credential.membership.get_verifier().get_next_position(),
        known_height: credential.membership.get_height(),
    }
}

fn list_member_endpoints(credential: &MonitorCredential) -> Vec<Endpoint> {
    let holders = credential.membership.get_epoch().into_iter().flat_map(|epoch| &epoch.holders);
    holders.map(|holder| holder.endpoint.clone()).collect()
}

/// The answers by endpoint, and the addresses at which a server has another key. `None` marks a query in progress.
#[derive(Default)]
struct Answers(BTreeMap<(String, ExchangeKey), Option<Answer>>, BTreeSet<String>);

impl Answers {
    fn find_answer(&self, endpoint: &Endpoint) -> Option<&Answer> {
        self.0.get(&(endpoint.address.clone(), endpoint.transport_key))?.as_ref()
    }

    /// Asks `endpoints`, and the servers of each newer membership that one of them proves. Only servers that have
    /// sent an incomplete proof are asked again, one at a time, and for as long as they advance the chain.
    async fn query_servers(
        &mut self,
        environment: &Environment,
        credential: &mut MonitorCredential,
        endpoints: Vec<Endpoint>,
    ) {
        let credentials = &Credentials { network: credential.network, secret: credential.secret.clone() };
        let (mut waiting, mut queries) = (VecDeque::from(endpoints), FuturesUnordered::new());
        let mut incomplete: VecDeque<Endpoint> = VecDeque::new();
        loop {
            let repeated = (queries.is_empty() && waiting.is_empty()).then(|| incomplete.pop_front()).flatten();
            if let Some(endpoint) = repeated.clone() {
                self.0.remove(&(endpoint.address.clone(), endpoint.transport_key));
                waiting.push_back(endpoint);
            }
            while queries.len() < CONCURRENT_SERVERS
                && self.0.len() < MAX_DIALS
                && let Some(endpoint) = waiting.pop_front()
            {
                let key = (endpoint.address.clone(), endpoint.transport_key);
                if self.0.contains_key(&key) {
                    continue;
                }
                self.0.insert(key.clone(), None);
                let query = build_monitor_query(credential);
                queries.push(
                    async move { (query_server(environment, credentials, &endpoint, query).await, endpoint, key) },
                );
            }
            let Some(((mut answer, proof), endpoint, key)) = queries.next().await else { return };
            let refusal = NetError::HandshakeRefused { address: endpoint.address.clone() };
            if endpoint.is_rendezvous_name()
                || matches!(&answer, Answer::Failure(cause) if *cause == refusal.to_string())
            {
                self.1.insert(endpoint.address.clone());
            }
            if let Some(proof) = proof {
                let has_epoch = proof.epoch.is_some();
                match credential.membership.accept_proof(credential.network, proof) {
                    Ok(true) if has_epoch => waiting.extend(list_member_endpoints(credential)),
                    Ok(has_advanced) if !has_epoch && (has_advanced || repeated.is_none()) => {
                        incomplete.push_back(endpoint)
                    }
                    Ok(_) => {}
                    Err(cause) => answer = Answer::Failure(format!("the server sent an invalid membership: {cause}")),
                }
            }
            self.0.insert(key, Some(answer));
        }
    }

    /// Returns whether more than `threshold` servers refuse the credential as revoked, and fewer accept it.
    fn is_revoked(&self, threshold: usize) -> bool {
        let (answers, refusal) = (self.0.values().flatten(), Refusal::Revoked.to_string());
        let report_count = answers.clone().filter(|answer| matches!(answer, Answer::Report { .. })).count();
        answers.filter(|answer| matches!(answer, Answer::Failure(cause) if *cause == refusal)).count()
            > threshold.max(report_count)
    }

    fn into_health_query(
        self,
        environment: &Environment,
        credential: &MonitorCredential,
    ) -> Result<HealthQuery, AdminError> {
        let epoch = credential
            .membership
            .get_epoch()
            .cloned()
            .ok_or_else(|| AdminError::Unavailable(self.describe_failure()))?;
        let get_answer =
            |endpoint| self.find_answer(endpoint).cloned().unwrap_or(Answer::Failure("it was not asked".into()));
        let is_certificate_expired = credential.membership.is_expired(environment.clock.get_unix_millis());
        Ok(HealthQuery {
            is_certificate_expired,
            answers: epoch.holders.iter().map(|holder| get_answer(&holder.endpoint)).collect(),
            epoch,
        })
    }

    fn describe_failure(&self) -> String {
        let describe_answer = |((address, _), answer): (&(String, _), &Option<Answer>)| {
            let cause = match answer.as_ref()? {
                Answer::Report { .. } => "the ledger has no certified epoch yet".to_owned(),
                &Answer::OtherVersion(remote) => {
                    NetError::VersionMismatch { local: qpost_protocol::codec::PROTOCOL_VERSION, remote }.to_string()
                }
                Answer::Failure(cause) => cause.clone(),
            };
            let is_unreachable = matches!(answer, Some(Answer::Failure(_)));
            Some((is_unreachable, format!("{address}: {cause}").escape_debug().to_string()))
        };
        match self.0.iter().filter_map(describe_answer).min() {
            Some((_, example)) => format!(
                "none of the {} known servers returned the membership ({example}); if all have left, pass a recent \
                 members file with --members",
                self.0.len()
            ),
            None => "the token lists no server: sign it again after founding the network".to_owned(),
        }
    }
}

/// Replaces the failure of each key holder that has moved since its epoch began by the answer at its new address.
pub(super) async fn query_moved_servers(
    environment: &Environment,
    credential: &MonitorCredential,
    admissions: &AdmissionList,
    query: &mut HealthQuery,
) {
    let credentials = &Credentials { network: credential.network, secret: credential.secret.clone() };
    let members = admissions.servers.iter().filter(|server| server.is_member);
    let mut queries = FuturesUnordered::new();
    for (id, endpoint) in members.filter_map(|server| Some((server.grant.value.id, server.endpoint.as_ref()?))) {
        if let Some(index) = query.epoch.find_holder_index(id)
            && query.epoch.holders[index].endpoint != *endpoint
            && matches!(query.answers[index], Answer::Failure(_))
        {
            let request = build_monitor_query(credential);
            queries.push(
                async move { (index, endpoint, query_server(environment, credentials, endpoint, request).await) },
            );
        }
    }
    while let Some((index, endpoint, (answer, _))) = queries.next().await {
        (query.epoch.holders[index].endpoint, query.answers[index]) = (endpoint.clone(), answer);
    }
}

/// Returns the protocol version of each member that has another one, and so has no key in `epoch`, and of each such server among
/// the latest former members.
pub(super) async fn query_other_versions(
    environment: &Environment,
    credential: &MonitorCredential,
    admissions: &AdmissionList,
    epoch: &Epoch,
) -> BTreeMap<ServerId, u16> {
    let credentials = &Credentials { network: credential.network, secret: credential.secret.clone() };
    let (members, mut former): (Vec<_>, Vec<_>) = admissions.servers.iter().partition(|server| server.is_member);
    former.sort_by_key(|server| std::cmp::Reverse(server.departure_round));
    let keyless = members.into_iter().filter(|server| epoch.find_holder_index(server.grant.value.id).is_none());
    let servers = keyless.chain(former.into_iter().take(CONCURRENT_SERVERS));
    let servers = servers.filter_map(|server| Some((server.grant.value.id, server.endpoint.clone()?)));
    let queries = servers.map(|(id, endpoint)| async move {
        let query = query_server(environment, credentials, &endpoint, build_monitor_query(credential));
        match tokio::time::timeout(VERSION_TIMEOUT, query).await {
            Ok((Answer::OtherVersion(version), _)) => Some((id, version)),
            _ => None,
        }
    });
    let answers = futures::stream::iter(Vec::from_iter(queries)).buffer_unordered(CONCURRENT_SERVERS);
    answers.collect::<Vec<_>>().await.into_iter().flatten().collect()
}

/// Asks the servers for their reports, and advances `credential` to the latest membership that one proves.
pub(crate) async fn run_health_query(
    environment: &Environment,
    credential: &mut MonitorCredential,
) -> Result<HealthQuery, AdminError> {
    query_known_servers(environment, credential).await?.into_health_query(environment, credential)
}

/// Like [`run_health_query`], but repeats it for up to `timeout` while the servers that answer have certified no epoch, as
/// after a founding or a restart.
pub(crate) async fn wait_for_certified_epoch(
    environment: &Environment,
    credential: &mut MonitorCredential,
    timeout: Duration,
) -> Result<HealthQuery, AdminError> {
    let deadline = Instant::now() + timeout;
    loop {
        let answers = query_known_servers(environment, credential).await?;
        let has_report = answers.0.values().flatten().any(|answer| matches!(answer, Answer::Report { .. }));
        if !has_report || credential.membership.get_epoch().is_some() || Instant::now() >= deadline {
            return answers.into_health_query(environment, credential);
        }
        sleep(CERTIFICATE_POLL_INTERVAL).await;
    }
}

async fn query_known_servers(
    environment: &Environment,
    credential: &mut MonitorCredential,
) -> Result<Answers, AdminError> {
    if environment.clock.get_unix_millis() > credential.permit.value.expiry_unix_millis {
        return Err(AdminError::InvalidInput("the token has expired: ask the organizer to sign a new one".into()));
    }
    let mut answers = Answers::default();
    answers.query_servers(environment, credential, list_member_endpoints(credential)).await;
    // The few that answered may be a coalition that withholds a newer membership.
    let needs_other_servers = |answers: &Answers, credential: &MonitorCredential| {
        let is_report = |endpoint: &&Endpoint| matches!(answers.find_answer(endpoint), Some(Answer::Report { .. }));
        let report_count = list_member_endpoints(credential).iter().filter(is_report).count();
        credential.membership.is_expired(environment.clock.get_unix_millis())
            || credential.membership.get_epoch().is_none_or(|epoch| report_count / 2 <= epoch.threshold)
    };
    if needs_other_servers(&answers, credential) {
        let rendezvous = credential.membership.get_epoch().and_then(|epoch| epoch.rendezvous.as_deref());
        // The token can be newer than its epoch, so the names of both are tried.
        let names = rendezvous.into_iter().flat_map(|rendezvous| rendezvous.value.iter_endpoints());
        let endpoints = credential.bootstrap.iter().cloned().chain(names).collect();
        answers.query_servers(environment, credential, endpoints).await;
    }
    let verifier = &mut credential.membership.get_verifier().clone();
    for address in std::mem::take(&mut answers.1) {
        if needs_other_servers(&answers, credential)
            && let Some(endpoint) =
                discover_endpoint(environment, credential.network, address, verifier, &Traffic::default()).await
        {
            answers.query_servers(environment, credential, vec![endpoint]).await;
        }
    }
    if answers.is_revoked(credential.membership.get_epoch().map_or(0, |epoch| epoch.threshold)) {
        return Err(AdminError::InvalidInput("the token is revoked, like all that precede `qpost network revoke --online-keys`: ask the organizer to sign a new one, with a clock that is not behind the one that signed that order".into()));
    }
    Ok(answers)
}
