//! Submits a restart order: selects the base, collects the founders' signatures, and activates and distributes them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use qpost_net::{Credentials, Traffic, connect};
use qpost_protocol::ServerId;
use qpost_protocol::admission::Endpoint;
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::keys::{IdentitySeed, NetworkId, Signed, VerifyingKey};
use qpost_protocol::lineage::{Lineage, RestartPermit, Start, StartCertificate, get_start_quorum};
use qpost_protocol::restart::{
    PauseReport, RestartOrder, RestartRefusal, RestartRequest, RestartResponse, StateId, StateOutline, StateProof,
    TRANSFER_TIMEOUT, get_pause_duration,
};
use qpost_protocol::wire::{Hello, MAX_RESPONSE_BYTES, MAX_RESTART_FRAME_BYTES};
use qpost_runtime::Environment;
use qpost_server::ProvenState;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::survey::{CONCURRENT_SERVERS, SERVER_TIMEOUT};
use crate::error::AdminError;

/// A pass fails if a transfer outlasts the pause. The next one repeats no transfer.
const MAX_SIGNING_PASSES: usize = 3;
/// The time in which over two thirds of the founders must install the lineage.
const INSTALLATION_TIMEOUT: Duration = Duration::from_secs(60);
const STATUS_INTERVAL: Duration = Duration::from_millis(500);

/// A signed restart order with its activation key. Together with over two thirds of the founders, it can fence the network.
#[derive(Clone, Serialize, Deserialize)]
pub struct RestartFile {
    /// Authenticates `order`.
    pub permit: Signed<RestartPermit>,
    /// The order.
    pub order: RestartOrder,
    /// The seed of the activation key. No other file has it.
    pub activation_seed: IdentitySeed,
    /// The endpoint of each founder, and of each of the [`super::Survey::committing_servers`].
    pub endpoints: BTreeMap<ServerId, Endpoint>,
    /// The surveyed state.
    pub surveyed_state: StateOutline,
}

impl std::fmt::Debug for RestartFile {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.debug_struct("RestartFile").field("permit", &self.permit).finish_non_exhaustive()
    }
}

/// Returns whether a block after `base` may have a quorum of precommits, according to the founders' `reports`.
pub(super) fn may_have_later_block(base: &StateOutline, reports: &BTreeMap<ServerId, PauseReport>) -> bool {
    let denies_vote = |report: &&PauseReport| {
        let is_informed = report.state.id.lineage == base.id.lineage && !report.is_log_lost;
        is_informed && (report.state.id.height, report.has_precommitted) < (base.id.height, true)
    };
    let denial_count = base.members.iter().filter_map(|id| reports.get(&id)).filter(denies_vote).count();
    (base.members.len() - denial_count).saturating_add(base.threshold) >= get_start_quorum(base.members.len())
}

struct Submission<'a> {
    environment: &'a Environment,
    network: NetworkId,
    file: &'a RestartFile,
    keys: BTreeMap<ServerId, VerifyingKey>,
    /// The verified proof of the latest base.
    proof: Option<(StateOutline, StateProof)>,
    /// The founders that have not proved the state which they reported.
    unproven_founders: BTreeSet<ServerId>,
    /// The base that each founder has accepted.
    prepared_bases: BTreeMap<ServerId, StateId>,
    /// Whether the signers of an earlier pass were too few to exclude a block after the base.
    is_rejection_required: bool,
    /// The latest refusal, which explains more than the latest failed connection.
    last_refusal: Option<String>,
    last_failure: String,
}

impl Submission<'_> {
    /// Sends each of `founders` its request, and returns the responses that are no refusals.
    async fn ask_founders(
        &mut self,
        founders: Vec<ServerId>,
        create_request: impl Fn(&Self, ServerId) -> RestartRequest + Sync,
    ) -> BTreeMap<ServerId, RestartResponse> {
        let (this, create_request) = (&*self, &create_request);
        let credentials =
            &Credentials { network: self.network, secret: self.file.activation_seed.get_transport_secret() };
        let hello = &encode(&Hello::Restart(Box::new(self.file.permit.clone())));
        let ask_founder = |id| async move {
            let request = create_request(this, id);
            let (duration, max_bytes) = match request {
                RestartRequest::GetState => (TRANSFER_TIMEOUT, MAX_RESTART_FRAME_BYTES),
                RestartRequest::Prepare(..) => (TRANSFER_TIMEOUT, MAX_RESPONSE_BYTES),
                _ => (SERVER_TIMEOUT, MAX_RESPONSE_BYTES),
            };
            let exchange = async {
                let (endpoint, traffic) = (&this.file.endpoints[&id], Traffic::default());
                let (mut sender, mut receiver) =
                    connect(this.environment, credentials, endpoint, hello, &traffic).await?.split();
                sender.send_frame(&encode(&request)).await?;
                Ok(decode(&receiver.receive_frame(max_bytes).await?)?)
            };
            let result: Result<Result<_, RestartRefusal>, Box<dyn std::error::Error + Send + Sync>> =
                timeout(duration, exchange)
                    .await
                    .unwrap_or_else(|_| Err(format!("no answer within {duration:?}").into()));
            (id, result)
        };
        let results: Vec<_> =
            futures::stream::iter(founders).map(ask_founder).buffer_unordered(CONCURRENT_SERVERS).collect().await;
        let mut responses = BTreeMap::new();
        for (id, result) in results {
            let address = &self.file.endpoints[&id].address;
            match result {
                Ok(Ok(response)) => _ = responses.insert(id, response),
                Ok(Err(refusal)) => self.last_refusal = Some(format!("{address}: {refusal}")),
                Err(error) => self.last_failure = format!("{address}: {error}"),
            }
        }
        responses
    }

    /// Fails unless `count` is over two thirds of the founders.
    fn require_quorum(&self, count: usize, action: &str, consequence: &str) -> Result<(), AdminError> {
        let (founder_count, quorum) = (self.keys.len(), get_start_quorum(self.keys.len()));
        let cause = self.last_refusal.as_ref().unwrap_or(&self.last_failure).escape_debug();
        (count >= quorum).then_some(()).ok_or_else(|| {
            AdminError::Unavailable(format!(
                "{count} of {founder_count} servers {action}, but {quorum} must ({cause}); {consequence}"
            ))
        })
    }

    /// Returns the lineage of each founder's ledger, and the highest authentic fence.
    async fn query_statuses(
        &mut self,
        founders: Vec<ServerId>,
    ) -> (BTreeMap<ServerId, Lineage>, Option<StartCertificate>) {
        let (mut lineages, mut fences) = (BTreeMap::new(), Vec::new());
        for (id, response) in self.ask_founders(founders, |_, _| RestartRequest::GetStatus).await {
            if let RestartResponse::Status(lineage, fence) = response {
                lineages.insert(id, lineage);
                fences.extend(fence.map(|fence| *fence));
            }
        }
        fences.sort_by_key(|fence| Reverse(fence.start.lineage));
        (lineages, fences.into_iter().find(|fence| fence.verify_signatures(self.network).is_ok()))
    }

    /// Stores the proof of `state` from one of its `holders`, and returns whether there is one.
    async fn fetch_proof(&mut self, state: &StateOutline, holders: &[ServerId]) -> bool {
        self.proof.take_if(|(proven, _)| proven != state);
        for &holder in holders {
            if self.proof.is_some() || self.unproven_founders.contains(&holder) {
                continue;
            }
            match self.ask_founders(vec![holder], |_, _| RestartRequest::GetState).await.remove(&holder) {
                Some(RestartResponse::State(proof))
                    if ProvenState::verify_proof(self.network, &proof)
                        .is_some_and(|proven| proven.build_outline() == *state) =>
                {
                    self.proof = Some((state.clone(), proof));
                }
                _ => _ = self.unproven_founders.insert(holder),
            }
        }
        self.proof.is_some()
    }

    /// Returns the latest state of the surveyed lineage that is surveyed, proved, or reported by more than t founders.
    async fn select_base(&mut self, reports: &BTreeMap<ServerId, PauseReport>) -> Result<StateOutline, AdminError> {
        let surveyed = &self.file.surveyed_state;
        let mut states = Vec::from_iter(reports.values().map(|report| &report.state));
        states.retain(|state| state.id.lineage == surveyed.id.lineage && state.id.height >= surveyed.id.height);
        states.sort_by_key(|state| Reverse(state.id));
        states.dedup();
        for state in states {
            let holders =
                Vec::from_iter(reports.iter().filter(|(_, report)| report.state == *state).map(|(&id, _)| id));
            if holders.len() == reports.len()
                || self.fetch_proof(state, &holders).await
                || holders.len() > surveyed.threshold.max(self.file.permit.value.threshold)
                || state == surveyed
            {
                return Ok(state.clone());
            }
        }
        Err(AdminError::Unavailable(
            "no server with the surveyed ledger state answers: start one, or repeat the survey".into(),
        ))
    }

    /// Sends the order and `base` to the founders that lack them, and returns those that have both.
    async fn prepare_founders(&mut self, reports: &BTreeMap<ServerId, PauseReport>, base: StateId) -> Vec<ServerId> {
        let unprepared = reports.keys().copied().filter(|id| self.prepared_bases.get(id) != Some(&base)).collect();
        let create_request = |this: &Self, id| {
            let proof = this.proof.as_ref().filter(|_| reports[&id].state.id != base).map(|(_, proof)| proof.clone());
            RestartRequest::Prepare(Box::new(this.file.order.clone()), proof)
        };
        let responses = self.ask_founders(unprepared, create_request).await;
        self.prepared_bases.extend(responses.into_keys().map(|id| (id, base)));
        reports.keys().copied().filter(|id| self.prepared_bases.get(id) == Some(&base)).collect()
    }

    /// Pauses `founders`, and activates their signatures of a start. `fence_lineage` is that of their highest fence.
    async fn collect_signatures(
        &mut self,
        founders: Vec<ServerId>,
        fence_lineage: Lineage,
    ) -> Result<StartCertificate, AdminError> {
        const CONSEQUENCE: &str = "the order has had no effect, apart from a short pause of the rounds";
        let (RestartFile { permit, order, activation_seed, .. }, pause_start) = (self.file, Instant::now());
        let responses = self.ask_founders(founders, |this, id| RestartRequest::Pause(this.keys[&id])).await;
        let reports = BTreeMap::from_iter(responses.into_iter().filter_map(|(id, response)| match response {
            RestartResponse::Paused(report) => Some((id, report)),
            _ => None,
        }));
        self.require_quorum(reports.len(), "accepted the restart", CONSEQUENCE)?;
        let base = self.select_base(&reports).await?;
        // More than t of these founders have signed each earlier start that has a certificate.
        let count_signers = |lineage| reports.values().filter(|report| report.signed_lineage >= lineage).count();
        let lineage = permit.value.iter_lineages().find(|&lineage| count_signers(lineage) <= permit.value.threshold);
        let lineage = lineage.ok_or_else(|| {
            AdminError::InvalidState(
                "the servers have signed a later order, or this one too often: repeat the restart".into(),
            )
        })?;
        let are_submissions_rejected = self.is_rejection_required
            || order.has_abandoned_commits
            || fence_lineage > base.id.lineage
            || may_have_later_block(&base, &reports);
        let start = Start { lineage, base: base.id, are_submissions_rejected };

        let prepared = self.prepare_founders(&reports, base.id).await;
        let (message, signing_start) = (start.compute_message(self.network, &permit.value), Instant::now());
        let responses = self.ask_founders(prepared, |_, _| RestartRequest::Sign(start)).await;
        let mut signer_reports = BTreeMap::new();
        let signatures = Vec::from_iter(self.keys.iter().map(|(&id, key)| match responses.get(&id) {
            Some(RestartResponse::Signature(signature, report)) if key.verify_bytes(&message, signature) => {
                signer_reports.insert(id, report.clone());
                Some(*signature)
            }
            _ => None,
        }));
        // A signature extends its founder's pause, of which enough must remain for the distribution.
        let is_timely = signing_start.elapsed() + SERVER_TIMEOUT < get_pause_duration(&order.parameters.value);
        let signature_count = if is_timely { signatures.iter().flatten().count() } else { 0 };
        tracing::debug!(lineage, signature_count, elapsed = ?pause_start.elapsed(), "collected the signatures of a start");
        self.require_quorum(signature_count, "signed the restart in time", CONSEQUENCE)?;
        // A founder that has not signed may have crashed or outlasted its pause, and voted since its report.
        if !are_submissions_rejected && may_have_later_block(&base, &signer_reports) {
            self.is_rejection_required = true;
            return Err(AdminError::Unavailable(format!("too many servers failed before they signed; {CONSEQUENCE}")));
        }
        let activation = (permit, &activation_seed.get_signing_key());
        Ok(StartCertificate::activate_start(self.network, activation, start, &order.founder_keys, signatures))
    }

    /// Sends the `fence` of an earlier restart to the founders whose `lineages` are lower. While their ledger commits, it voids
    /// the founder keys of every survey. Fails with `error` and the next step if any has accepted it.
    async fn fence_superseded_founders(
        &mut self,
        lineages: &BTreeMap<ServerId, Lineage>,
        fence: StartCertificate,
        error: &AdminError,
    ) -> Result<(), AdminError> {
        let superseded = lineages.iter().filter(|&(_, &lineage)| lineage < fence.start.lineage).map(|(&id, _)| id);
        let create_request = |_: &Self, _| RestartRequest::Activate(Box::new(fence.clone()));
        match self.ask_founders(superseded.collect(), create_request).await.len() {
            0 => Ok(()),
            count => Err(AdminError::Unavailable(format!(
                "{error}; {count} servers that an earlier restart has superseded now know of it and have stopped, so \
                 repeat the restart with a new survey"
            ))),
        }
    }

    /// Sends `certificate` to `founders` until over two thirds of all have installed its lineage, and to the committing servers
    /// until half of them have stored it.
    async fn distribute_certificate(
        &mut self,
        mut founders: Vec<ServerId>,
        certificate: &StartCertificate,
    ) -> Result<(), AdminError> {
        const CONSEQUENCE: &str = "the earlier ledger stops wherever the restart becomes known, so submit the order again, and \
                                   if that fails too, repeat the restart";
        let (deadline, reachable_count) = (Instant::now() + INSTALLATION_TIMEOUT, founders.len());
        (self.last_refusal, self.last_failure) = (None, "the others have committed since they signed".into());
        let committing_servers =
            Vec::from_iter(self.file.endpoints.keys().copied().filter(|id| !self.keys.contains_key(id)));
        let mut uninformed = [&founders[..], &committing_servers].concat();
        loop {
            let create_request = |_: &Self, _| RestartRequest::Activate(Box::new(certificate.clone()));
            let responses = self.ask_founders(uninformed.clone(), create_request).await;
            uninformed.retain(|id| !responses.contains_key(id));
            sleep(STATUS_INTERVAL).await;
            let (lineages, _) = self.query_statuses(founders.clone()).await;
            founders.retain(|id| lineages.get(id) != Some(&certificate.start.lineage));
            let result = self.require_quorum(reachable_count - founders.len(), "confirmed the restart", CONSEQUENCE);
            let uninformed_count = uninformed.iter().filter(|id| committing_servers.contains(id)).count();
            let result = result.and_then(|()| {
                (2 * uninformed_count <= committing_servers.len()).then_some(()).ok_or_else(|| {
                    AdminError::Unavailable(format!(
                        "the restart is in effect, but {uninformed_count} of {} servers of the other part have not stored it, and \
                         may still deliver mail that is later discarded; submit the order again, unless they have stopped",
                        committing_servers.len()
                    ))
                })
            });
            if result.is_ok() || Instant::now() >= deadline {
                return result;
            }
        }
    }
}

/// Starts the lineage of `file`, and returns once over two thirds of its founders have installed it. If a founder already
/// has an activated certificate of the order, it only distributes that.
pub(crate) async fn submit_restart(
    environment: &Environment,
    network: NetworkId,
    file: &RestartFile,
) -> Result<(), AdminError> {
    let RestartFile { permit, order, endpoints, .. } = file;
    if !permit.is_signed_by(network, &network)
        || permit.value.order_digest != order.compute_digest()
        || !order.founders.iter().all(|id| endpoints.contains_key(&id))
    {
        return Err(AdminError::InvalidInput("the order does not have the organizer's signature".into()));
    }
    let mut submission = Submission {
        environment,
        network,
        file,
        keys: order.founders.iter().zip(order.founder_keys.iter().copied()).collect(),
        proof: None,
        unproven_founders: BTreeSet::new(),
        prepared_bases: BTreeMap::new(),
        is_rejection_required: false,
        last_refusal: None,
        last_failure: "the others sent invalid answers".into(),
    };
    let (lineages, fence) = submission.query_statuses(endpoints.keys().copied().collect()).await;
    let founders = Vec::from_iter(lineages.keys().copied().filter(|&id| order.founders.contains(id)));
    let fence_lineage = fence.as_ref().map_or(0, |fence| fence.start.lineage);
    let certificate = match fence {
        Some(fence) if fence.permit == *permit => fence,
        _ if fence_lineage >= permit.value.first_lineage => {
            return Err(AdminError::InvalidState("a later restart has superseded the order".into()));
        }
        fence => {
            submission.require_quorum(founders.len(), "answered", "the order has had no effect")?;
            let mut result = submission.collect_signatures(founders.clone(), fence_lineage).await;
            for _ in 1..MAX_SIGNING_PASSES {
                if result.is_err() {
                    result = submission.collect_signatures(founders.clone(), fence_lineage).await;
                }
            }
            if let (Err(error), Some(fence)) = (&result, fence) {
                submission.fence_superseded_founders(&lineages, fence, error).await?;
            }
            result?
        }
    };
    submission.distribute_certificate(founders, &certificate).await
}
