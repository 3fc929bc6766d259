//! The start of an attempt, which the shuffle, the publication and the polls have in common: the
//! servers synchronize, a leader collects their reports, and its manifest fixes participants and inputs.

mod batches;
mod channel;
mod comparison;
mod evidence;
mod inbox;
mod links;
mod schedule;
mod selection;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use qpost_mpc::{MpcError, Session, SessionConfig};
use qpost_protocol::codec::{decode, encode, hash_value};
use qpost_protocol::parameters::{get_lanes, get_max_lanes};
use qpost_protocol::{Digest, ServerId, ServerSet};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

pub use self::batches::{BatchInbox, encode_batch};
use self::channel::AttemptChannel;
pub use self::comparison::{HoldingsReport, InputComparison};
use self::evidence::AttemptSession;
pub use self::evidence::{EvidenceStore, run_accusations, wait_for_accusations, wait_if_excluded};
pub use self::inbox::{AttemptId, AttemptInbox};
use self::inbox::{InboxState, MessageKind, encode_message};
use self::links::LinkRates;
pub use self::links::UnresponsiveServers;
pub use self::schedule::wait_for_due_attempt;
pub use self::selection::{Holdings, MIN_TOLERATED_OMISSIONS, Selection, select_dealers, select_inputs};
use crate::ServerError;
use crate::context::Context;
use crate::ledger::LedgerState;
use crate::topic::Topic;

/// The attempts of a round that use as many lanes as their participants allow.
const FULL_LANE_ATTEMPTS: u8 = 2;

/// The reason that this server left an attempt.
#[derive(Debug, thiserror::Error)]
pub enum AttemptError {
    #[error("only {live_count} servers are ready, and {quorum} are needed")]
    BelowQuorum { live_count: usize, quorum: usize },
    #[error("only {holder_count} live servers hold the {shares}, and {quorum} are needed")]
    TooFewHolders { shares: &'static str, holder_count: usize, quorum: usize },
    #[error("the other servers started a later attempt")]
    Superseded,
    #[error("timeout while waiting for {0}")]
    Timeout(&'static str),
    #[error("leader {0} left the attempt")]
    LeaderLeft(ServerId),
    #[error("the manifest of leader {0} leaves this server out")]
    LeftOut(ServerId),
    #[error("the manifest of leader {leader} is refused: {reason}")]
    ManifestRefused { leader: ServerId, reason: &'static str },
    #[error(transparent)]
    Computation(#[from] MpcError),
    #[error(transparent)]
    Local(#[from] ServerError),
}

/// The waiting times of a server, which scale with the round.
#[derive(Clone, Copy)]
pub struct Timeouts {
    /// How long a step waits for the slowest servers once it has a quorum.
    pub grace: Duration,
    /// How long a key holder waits for requested pieces. Members answer only after they have opened their own inputs,
    /// and an input that many holders lack costs a correction.
    pub pieces: Duration,
    /// How long a step waits for its quorum or its leader.
    pub step: Duration,
    /// The deadline of a whole attempt.
    pub attempt: Duration,
}

impl Timeouts {
    pub fn from_round_duration(round_duration: Duration) -> Self {
        let step = (round_duration / 4).max(Duration::from_secs(1));
        let grace = (round_duration / 30).max(Duration::from_millis(200));
        Self { grace, pieces: 2 * grace, step, attempt: 8 * step }
    }
}

/// A leader's decision.
#[derive(Serialize, Deserialize)]
pub struct Manifest<Inputs> {
    pub participants: ServerSet,
    pub inputs: Inputs,
}

/// The state of one pipeline's attempts.
pub struct AttemptDriver {
    context: Arc<Context>,
    topic: Topic,
    pub inbox: AttemptInbox,
    evidence: Arc<EvidenceStore>,
    unresponsive: Arc<UnresponsiveServers>,
}

impl AttemptDriver {
    /// All pipelines share `evidence` and `unresponsive`.
    pub fn new(
        context: Arc<Context>,
        topic: Topic,
        evidence: Arc<EvidenceStore>,
        unresponsive: Arc<UnresponsiveServers>,
    ) -> Self {
        Self { context, topic, inbox: Default::default(), evidence, unresponsive }
    }
}

/// This server's part in one attempt of one pipeline.
pub struct Attempt<'a> {
    pub id: AttemptId,
    pub context: &'a Context,
    driver: &'a AttemptDriver,
    /// The ledger's state when the attempt started.
    pub state: &'a LedgerState,
    inbox: &'a AttemptInbox,
    topic: Topic,
    /// The fewest participants.
    quorum: usize,
    /// The report that this server has sent to the leader.
    own_report: OnceLock<Vec<u8>>,
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        self.inbox.set_active_attempt(None);
    }
}

impl<'a> Attempt<'a> {
    pub fn new(driver: &'a AttemptDriver, state: &'a LedgerState, id: AttemptId, quorum: usize) -> Self {
        let (context, inbox, topic) = (&*driver.context, &driver.inbox, driver.topic);
        inbox.retain_peers(&state.get_member_set());
        inbox.set_active_attempt(Some(id));
        Self { id, context, driver, state, inbox, topic, quorum, own_report: OnceLock::new() }
    }

    /// Announces the attempt, and runs `work` with the leader once a quorum has entered. It returns
    /// early if the other servers move on, or if the next deadline passes without a quorum.
    pub async fn run_work<T, Work>(&self, work: impl FnOnce(ServerId) -> Work) -> Result<T, AttemptError>
    where
        Work: Future<Output = Result<T, AttemptError>>,
    {
        let run = async {
            let leader = self.synchronize_servers().await?;
            timeout(self.context.timeouts.attempt, work(leader)).await.or(Err(AttemptError::Timeout("the attempt")))?
        };
        tokio::select! {
            biased;
            result = run => result,
            never = self.answer_queries() => match never {},
            _ = schedule::wait_for_peer_attempt(self.driver, self.id.get_successor()) => {
                Err(AttemptError::Superseded)
            }
        }
    }

    fn send_message(&self, to: ServerId, step: &'static str, kind: MessageKind, payload: &[u8]) {
        self.context.send_payload(to, self.topic, step, encode_message(self.id, kind, payload));
    }

    /// Returns the connected servers that the ledger's latest state does not exclude.
    fn get_candidates(&self) -> ServerSet {
        self.context.mesh.get_connected().difference(&self.context.get_view().state.exclusions.get_excluded())
    }

    fn find_ready_servers(&self, state: &InboxState) -> ServerSet {
        state.find_peers(|peer| peer.attempt == self.id).intersection(&self.get_candidates())
    }

    /// Returns the announced rates of `servers`.
    fn collect_link_rates(&self, servers: &ServerSet) -> LinkRates {
        let state = self.inbox.state.lock();
        LinkRates(servers.iter().filter_map(|id| Some((id, state.peers.get(&id)?.link_bytes_per_second?))).collect())
    }

    /// Waits until `find` returns a value. It is evaluated after each change of a peer, a connection or the ledger.
    async fn wait_for_value<T>(&self, mut find: impl FnMut(&InboxState) -> Option<T>) -> T {
        let mut connected = self.context.mesh.watch_connected();
        loop {
            let height = self.context.get_view().state.height;
            tokio::select! {
                biased;
                value = self.inbox.wait_for_value(&mut find) => return value,
                Ok(()) = connected.changed() => {}
                _ = self.context.ledger.wait_for_block(height) => {}
            }
        }
    }

    /// Waits a bounded time for the rest of the servers. `count` returns how many have been heard, and
    /// how many are expected. Each server that is left out costs lanes, so the first 90% get three
    /// grace periods. The others get `last_timeout`.
    async fn wait_for_stragglers(&self, last_timeout: Duration, count: impl Fn(&InboxState) -> (usize, usize)) {
        for (percent, duration) in [(90, 3 * self.context.timeouts.grace), (100, last_timeout)] {
            let has_enough = |(heard_count, expected_count)| 100 * heard_count >= percent * expected_count;
            _ = timeout(duration, self.wait_for_value(|state| has_enough(count(state)).then_some(()))).await;
        }
    }

    fn select_leader(&self, candidates: &ServerSet) -> Option<ServerId> {
        candidates.iter().min_by_key(|id| hash_value("leader", &(self.topic as u8, self.id, id)))
    }

    /// Announces the first attempt of the next stage in the record that announces this attempt's result, which saves
    /// the exchange of `Ready` after the ledger's decision.
    pub fn announce_next_stage(&self) {
        let next =
            AttemptId::from_round(self.id.stage + 1, self.id.round.max(self.context.get_round().saturating_sub(1)));
        let (mut connected, payload) = (self.context.mesh.watch_connected(), encode(&next));
        let receivers = connected.borrow_and_update().clone();
        receivers.iter().for_each(|to| self.send_message(to, "ready", MessageKind::NextReady, &payload));
        *self.inbox.own_announcement.lock() = Some((next, connected));
    }

    /// Returns the servers that need no `Ready`. After any change of the connections, one may have restarted.
    fn take_informed_servers(&self) -> ServerSet {
        let announcement = self.inbox.own_announcement.lock().take().filter(|(next, _)| *next == self.id);
        let unchanged = announcement.filter(|(_, connected)| matches!(connected.has_changed(), Ok(false)));
        unchanged.map(|(_, connected)| connected.borrow().clone()).unwrap_or_default()
    }

    /// Waits until the live servers have entered the attempt, and returns its leader.
    async fn synchronize_servers(&self) -> Result<ServerId, AttemptError> {
        let mut connected = self.context.mesh.watch_connected();
        let announce_attempt = async {
            let (mut informed, link_rate) = (self.take_informed_servers(), encode(&self.context.link_bytes_per_second));
            loop {
                let current = connected.borrow_and_update().clone();
                current
                    .difference(&informed)
                    .iter()
                    .for_each(|to| self.send_message(to, "ready", MessageKind::Ready, &link_rate));
                informed = current;
                if connected.changed().await.is_err() {
                    return;
                }
            }
        };
        let count_ready = |state: &InboxState| self.find_ready_servers(state).len();
        let has_quorum = tokio::select! {
            biased;
            () = announce_attempt => false,
            () = self.wait_for_value(|state| (count_ready(state) >= self.quorum).then_some(())) => true,
            () = self.context.sleep_until_round_time(self.id.round + 1, 1.0) => false,
        };
        if !has_quorum {
            let live_count = count_ready(&self.inbox.state.lock());
            return Err(AttemptError::BelowQuorum { live_count, quorum: self.quorum });
        }
        self.wait_for_stragglers(self.context.timeouts.grace, |state| {
            let awaited = self.get_candidates().difference(&self.driver.unresponsive.get_servers());
            let ready = self.find_ready_servers(state);
            (ready.len(), awaited.union(&ready).len())
        })
        .await;
        // Servers whose ready sets differ slightly still pick the same leader, and never a dead one.
        let ready = self.find_ready_servers(&self.inbox.state.lock());
        self.driver.unresponsive.set_servers(self.get_candidates().difference(&ready));
        let link_rates = self.collect_link_rates(&ready);
        // Retries disregard the rates, since a cheater can announce different ones to different servers.
        let slow_servers = if self.id.index == 0 { link_rates.find_slow_servers() } else { ServerSet::default() };
        self.context.mesh.set_peer_rates(link_rates.0);
        self.select_leader(&ready.difference(&slow_servers))
            .ok_or(AttemptError::BelowQuorum { live_count: 0, quorum: self.quorum })
    }

    /// Sends `report` to `leader`, which derives the manifest from all reports with `build_manifest`.
    /// Returns the manifest, which names a quorum of members including this server.
    pub async fn agree_on_manifest<Report, Inputs>(
        &self,
        leader: ServerId,
        report: &Report,
        build_manifest: impl FnOnce(&BTreeMap<ServerId, Report>) -> Result<Manifest<Inputs>, AttemptError>,
    ) -> Result<Manifest<Inputs>, AttemptError>
    where
        Report: Serialize + DeserializeOwned,
        Inputs: Serialize + DeserializeOwned,
    {
        self.send_message(leader, "manifest", MessageKind::Report, self.own_report.get_or_init(|| encode(report)));
        if leader == self.context.id {
            let manifest = encode(&build_manifest(&self.collect_reports().await?)?);
            self.context.mesh.exempt_next_records();
            for to in self.context.mesh.get_connected().iter() {
                self.send_message(to, "manifest", MessageKind::Manifest, &manifest);
            }
        }
        let manifest = self.wait_for_value(|state| match state.peers.get(&leader) {
            Some(peer) if peer.attempt == self.id && peer.manifest.is_some() => peer.manifest.clone().map(Ok),
            _ if self.find_ready_servers(state).contains(leader) => None,
            _ => Some(Err(AttemptError::LeaderLeft(leader))),
        });
        let manifest = timeout(2 * self.context.timeouts.step, manifest)
            .await
            .or(Err(AttemptError::Timeout("the manifest")))??;
        let refuse = |reason| AttemptError::ManifestRefused { leader, reason };
        let manifest: Manifest<Inputs> = decode(&manifest).or(Err(refuse("it is malformed")))?;
        if !manifest.participants.contains(self.context.id) {
            return Err(AttemptError::LeftOut(leader));
        }
        if manifest.participants.intersection(&self.state.get_member_set()).len() < self.quorum {
            return Err(refuse("it names too few members"));
        }
        // A server that has just joined may be missing from `state`, but not from the latest state.
        if !manifest
            .participants
            .is_subset(&self.state.get_member_set().union(&self.context.get_view().state.get_member_set()))
        {
            return Err(refuse("it names servers outside the membership"));
        }
        Ok(manifest)
    }

    async fn collect_reports<Report: DeserializeOwned>(&self) -> Result<BTreeMap<ServerId, Report>, AttemptError> {
        let find_reporters =
            |state: &InboxState| state.find_peers(|peer| peer.attempt == self.id && peer.report.is_some());
        let has_quorum = self.wait_for_value(|state| (find_reporters(state).len() >= self.quorum).then_some(()));
        timeout(self.context.timeouts.step, has_quorum).await.or(Err(AttemptError::Timeout("the reports")))?;
        // A shuffle outwaits the requests for pieces, so that silent members cannot get a key holder left out.
        let Timeouts { grace, pieces, .. } = self.context.timeouts;
        let is_shuffle = self.topic == Topic::Round && self.state.sealed.is_none();
        self.wait_for_stragglers(if is_shuffle { pieces + grace / 2 } else { grace }, |state| {
            let ready = self.find_ready_servers(state);
            (find_reporters(state).intersection(&ready).len(), ready.len())
        })
        .await;
        let state = self.inbox.state.lock();
        let ready = self.remove_suspects(self.find_ready_servers(&state));
        let reports = state.peers.iter().filter(|(id, _)| ready.contains(**id) && self.state.members.contains_key(id));
        Ok(reports.filter_map(|(&id, peer)| Some((id, decode(peer.report.as_ref()?).ok()?))).collect())
    }

    /// Asks all servers for the reports that they sent to the leader. Returns none without a quorum of them.
    async fn query_reports<Report: DeserializeOwned>(&self) -> BTreeMap<ServerId, Report> {
        self.get_candidates().iter().for_each(|to| self.send_message(to, "manifest", MessageKind::Query, &[]));
        self.collect_reports().await.unwrap_or_default()
    }

    /// Sends this server's report, once, to each server that asks for it.
    async fn answer_queries(&self) -> Infallible {
        let mut answered = ServerSet::default();
        loop {
            let find_queries = |state: &InboxState| {
                let report = self.own_report.get()?;
                let senders =
                    state.find_peers(|peer| peer.has_queried && peer.attempt == self.id).difference(&answered);
                (!senders.is_empty()).then_some((report, senders))
            };
            let (report, senders) = self.inbox.wait_for_value(find_queries).await;
            senders.iter().for_each(|to| self.send_message(to, "manifest", MessageKind::Report, report));
            answered = answered.union(&senders);
        }
    }

    /// Returns `ready` without the servers that this leader suspects, unless they are too many.
    fn remove_suspects(&self, ready: ServerSet) -> ServerSet {
        let mut remaining = ready.difference(&self.driver.evidence.get_suspected(self.context.get_round()));
        remaining.insert(self.context.id);
        let min_count = self.quorum.max(ready.len().saturating_sub(self.state.threshold));
        if remaining.len() >= min_count { remaining } else { ready }
    }

    /// Returns the most lanes of this attempt's sharings among `participant_count` servers.
    ///
    /// The first attempt survives the loss of 5%, and the second that of 10%. After repeated failures it gives up a third of the lanes. With all members, the attempt then
    /// survives t servers that stop midway, and locates t cheaters.
    pub fn get_lanes(&self, participant_count: usize) -> usize {
        let lanes = get_lanes(participant_count, self.state.threshold);
        match self.id.index {
            0 => get_max_lanes(participant_count, self.state.threshold),
            index if index < FULL_LANE_ATTEMPTS => lanes,
            _ => (2 * lanes / 3).max(1),
        }
    }

    /// Starts the computation. Only servers with equal `manifest` and `public_inputs` can take part in
    /// the same one.
    pub fn start_session<Inputs: Serialize>(
        &self,
        leader: ServerId,
        manifest: &Manifest<Inputs>,
        public_inputs: Digest,
    ) -> AttemptSession<'_> {
        // A leader that holds none of the inputs is no participant of its own manifest.
        let leader = if manifest.participants.contains(leader) {
            leader
        } else {
            self.select_leader(&manifest.participants).unwrap_or(leader)
        };
        let threshold = self.state.threshold;
        let label = (self.state.network, self.topic as u8, self.id, leader, threshold, manifest, public_inputs);
        let Timeouts { grace, step, .. } = self.context.timeouts;
        let config = SessionConfig {
            own_id: self.context.id,
            participants: manifest.participants.clone(),
            leader,
            threshold,
            label: hash_value("attempt", &label),
            member_count: self.state.members.len(),
            quorum: self.quorum,
            light_servers: ServerSet::default(),
            is_robust: self.id.index > 0,
            timeouts: qpost_mpc::Timeouts { tick: grace / 10, straggler: grace / 2, overdue: step, step },
            min_bytes_per_second: self.collect_link_rates(&manifest.participants).get_min_awaited_rate(),
        };
        let channel = AttemptChannel::new(self, manifest.participants.clone());
        AttemptSession {
            driver: self.driver,
            session: Session::new(channel, config, self.context.environment.entropy.create_rng()),
        }
    }
}
