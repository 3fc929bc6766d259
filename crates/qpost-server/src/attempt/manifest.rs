//! The choice of a leader, the reports to it, and its manifest.
//!
//! Each server reports to the best-ranked server that it knows to be ready, and again whenever that one changes. So the
//! servers need not agree on who is ready, and a leader that fails before its manifest costs no attempt.

use std::collections::BTreeMap;
use std::convert::Infallible;

use bytes::Bytes;
use qpost_mpc::cost::LinkRates;
use qpost_protocol::codec::{decode, encode, hash_value};
use qpost_protocol::{Digest, Round, ServerId, ServerSet};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use super::inbox::{InboxState, MessageKind};
use super::{Attempt, AttemptError, AttemptId};
use crate::inputs::ManifestFault;
use crate::ledger::LedgerState;
use crate::transport::Topic;

/// The leaders that may leave or time out before a server gives up the attempt.
const MAX_FAILED_LEADERS: usize = 4;
/// The ticks without a manifest after which a server tests whether the leader still runs.
const LEADER_PROBE_TICKS: u32 = 12;
/// The consecutive failures after which attempts are robust. A single one is usually a crash, and must not add work.
const ROBUST_FAILURE_COUNT: u32 = 2;
/// The same with under t spare servers and no sign of a deviation. Slow links then cause most failures, and more work would
/// cause further ones.
const OUTAGE_ROBUST_FAILURE_COUNT: u32 = 4;
/// One in this many consecutive attempts is ordinary. Robust ones send far more, and can fail for that reason alone.
const ORDINARY_ATTEMPT_PERIOD: u32 = 3;
/// Attempts are robust if more servers have open accusations than the threshold divided by this.
const TOLERATED_VICTIM_DIVISOR: usize = 4;

/// The rounds without slices after they have stalled, or a check has failed. Byzantine servers can cause either.
const UNSLICED_ROUNDS: Round = 8;

/// A leader's decision.
#[derive(Serialize, Deserialize)]
pub struct Manifest<Inputs> {
    pub leader: ServerId,
    /// The height of the ledger state from which lanes and quorums follow.
    pub height: u64,
    /// The servers that have entered the attempt, or are about to. One whose report was late holds no input, but receives shares.
    pub participants: ServerSet,
    /// The participants that receive seeds instead of shares, and deal last.
    pub light_servers: ServerSet,
    /// The [delay](qpost_mpc::SessionConfig::dealer_delays) of each participant, or of none.
    pub dealer_delays: Vec<i8>,
    /// Whether all holders deal and sign.
    pub is_robust: bool,
    pub inputs: Inputs,
}

/// The fields of a [`Manifest`] from which its lanes follow.
#[derive(Clone)]
pub struct Roles {
    pub participants: ServerSet,
    pub light_servers: ServerSet,
    pub is_robust: bool,
}

impl<Inputs> Manifest<Inputs> {
    pub fn get_roles(&self) -> Roles {
        let (participants, light_servers) = (self.participants.clone(), self.light_servers.clone());
        Roles { participants, light_servers, is_robust: self.is_robust }
    }

    /// Returns the error of a server that refuses the manifest.
    pub fn describe_refusal(&self, reason: ManifestFault) -> AttemptError {
        AttemptError::ManifestRefused { leader: self.leader, reason }
    }
}

/// `may_be_slow` means that there are under t spare servers, and no sign of a deviation.
fn is_robust_after(failure_count: u32, may_be_slow: bool) -> bool {
    let min_count = if may_be_slow { OUTAGE_ROBUST_FAILURE_COUNT } else { ROBUST_FAILURE_COUNT };
    failure_count >= min_count && !failure_count.is_multiple_of(ORDINARY_ATTEMPT_PERIOD)
}

/// Returns the servers that may take part in an attempt on `state`. Those that have joined by `latest_state` must get no
/// shares below a threshold that their joins have raised.
fn list_allowed_participants(state: &LedgerState, latest_state: &LedgerState) -> ServerSet {
    let members = state.get_member_set();
    if latest_state.threshold <= state.threshold { members.union(&latest_state.get_member_set()) } else { members }
}

/// Refuses the `named` state of a manifest unless an attempt on `own_state` could have started on it, with the same threshold.
fn check_named_state(named: &LedgerState, own_state: &LedgerState, topic: Topic) -> Result<(), ManifestFault> {
    // Only a shuffle belongs to a stage.
    if named.threshold != own_state.threshold || (topic == Topic::Round && named.stage != own_state.stage) {
        return Err(ManifestFault::IncompatibleHeight { height: named.height, own_height: own_state.height });
    }
    Ok(())
}

impl Attempt<'_> {
    /// Waits until the ledger has reached the `height` of a manifest, and makes its state the agreed one.
    async fn adopt_state(&self, height: u64) -> Result<(), ManifestFault> {
        if height == self.state.height {
            return Ok(());
        }
        let view = timeout(self.timeouts.leader, self.context.ledger.wait_for_state(|state| state.height >= height));
        let state = view.await.ok().and_then(|view| view.find_state(height).cloned());
        let state = state.ok_or(ManifestFault::UnknownHeight { height, own_height: self.state.height })?;
        check_named_state(&state, self.state, self.driver.topic)?;
        _ = self.agreed_state.set(state);
        Ok(())
    }

    /// Returns the members in the order in which they lead.
    ///
    /// Retries use the ledger's coin, so that no coalition can choose servers that lead all attempts of a round. First
    /// attempts do not: a leader can search for a coin, and would otherwise appoint its successor for good.
    ///
    /// Polls have pads for only two leaders. Their first retry replaces each server of the first order with one that is at
    /// least t members away. So neither one server, nor a bloc of t that joined together, comes first in both.
    fn rank_leaders(&self) -> Vec<ServerId> {
        let (topic, members) = (self.driver.topic, self.state.members.keys().copied());
        let (coin, attempt, offset) = match self.id.index {
            0 => (Digest::default(), self.id, 0),
            1 if topic == Topic::Poll => {
                let (digest, min_offset) =
                    (hash_value("leader offset", &(self.state.commits.coin, self.id)), self.state.threshold.max(1));
                let offset_count = members.len().saturating_sub(2 * min_offset) + 1;
                let offset = min_offset + u32::from_le_bytes(digest.as_chunks().0[0]) as usize % offset_count;
                (Digest::default(), AttemptId { index: 0, ..self.id }, offset)
            }
            _ => (self.state.commits.coin, self.id, 0),
        };
        let ranks = members.clone().map(|id| hash_value("leader", &(coin, topic as u8, attempt, id)));
        BTreeMap::from_iter(ranks.zip(members.cycle().skip(offset))).into_values().collect()
    }

    /// Returns whether this server makes the attempt robust if it leads. Victims of wrong shares count too: they lack the
    /// results of an attempt that succeeds, and only a robust one lets them prove that.
    pub(super) fn expects_deviations(&self) -> bool {
        let (threshold, accuser_count) = (self.state.threshold, self.state.exclusions.count_accusers());
        let live_count = self.get_candidates().intersection(&self.state.get_member_set()).len();
        let may_be_slow = live_count < self.state.get_round_quorum() + threshold
            && accuser_count == 0
            && !*self.driver.has_failed_check.lock();
        is_robust_after(*self.driver.failure_count.lock(), may_be_slow)
            || accuser_count > threshold / TOLERATED_VICTIM_DIVISOR
    }

    /// Sends `report` to the leader, which derives the inputs from all reports with `select_inputs`. Returns the
    /// manifest, which names a quorum of members including this server. The leader waits longer for further reports
    /// while `are_sufficient` does not hold for those of its quorum.
    pub async fn agree_on_manifest<Report, Inputs>(
        &self,
        report: &Report,
        are_sufficient: impl Fn(&BTreeMap<ServerId, Report>) -> bool,
        select_inputs: impl FnOnce(&BTreeMap<ServerId, Report>) -> Result<Inputs, AttemptError>,
    ) -> Result<Manifest<Inputs>, AttemptError>
    where
        Report: Serialize + DeserializeOwned,
        Inputs: Serialize + DeserializeOwned,
    {
        self.start_wait("manifest");
        let report = self.own_report.get_or_init(|| encode(report));
        let (leader, manifest) = tokio::select! {
            biased;
            received = self.wait_for_manifest(report) => received?,
            Err(error) = self.send_manifest(are_sufficient, select_inputs) => return Err(error),
            error = self.wait_for_quorum_loss() => return Err(error),
        };
        let refuse = |reason| AttemptError::ManifestRefused { leader, reason };
        let decoded = decode::<Manifest<Inputs>>(&manifest).ok().filter(|manifest| manifest.leader == leader);
        let manifest = decoded.ok_or(refuse(ManifestFault::Malformed { byte_count: manifest.len() }))?;
        let (members, participants) = (self.state.get_member_set(), &manifest.participants);
        let ready = self.find_ready_servers(&self.driver.inbox.state.lock());
        *self.driver.history.silent_servers.lock() = self.get_candidates().difference(&ready.union(participants));
        // Only the manifest of a shuffle includes servers that have yet to enter.
        if self.driver.topic == Topic::Round {
            self.driver.late_entries.lock().record_attempt(self.get_candidates().difference(&ready));
        }
        self.finish_wait(&self.get_candidates().difference(participants));
        if !participants.contains(self.context.id) {
            return Err(AttemptError::LeftOut(leader));
        }
        self.adopt_state(manifest.height).await.map_err(refuse)?;
        let (member_count, quorum) =
            (participants.intersection(&self.get_agreed_state().get_member_set()).len(), self.get_agreed_quorum());
        if !participants.contains(leader) || member_count < quorum {
            return Err(refuse(ManifestFault::TooFewMembers { member_count, quorum }));
        }
        if let Some(server) = participants
            .difference(&list_allowed_participants(self.state, &self.context.get_view().state))
            .iter()
            .next()
        {
            return Err(refuse(ManifestFault::NotMember(server)));
        }
        let links = self.driver.inbox.state.lock().collect_links(&members);
        *self.driver.history.light_servers.lock() = links.select_light_servers(self.state.threshold);
        Ok(manifest)
    }

    /// Sends `report` to each server that becomes the best-ranked one, until one of those has sent a manifest.
    async fn wait_for_manifest(&self, report: &[u8]) -> Result<(ServerId, Bytes), AttemptError> {
        let (ranking, timeouts) = (self.rank_leaders(), self.timeouts);
        let (mut leader, mut reported, mut failed) = (None, ServerSet::default(), ServerSet::default());
        let mut tick_count = 0;
        while failed.len() < MAX_FAILED_LEADERS {
            let (ready, slow_servers, is_behind) = {
                let state = self.driver.inbox.state.lock();
                let ready = self.find_ready_servers(&state);
                let slow_servers = state.collect_links(&ready).find_slow_servers();
                (ready, slow_servers, state.count_computing_peers() > self.state.threshold)
            };
            let has_timed_out = tick_count * timeouts.tick >= timeouts.leader;
            if let Some(id) = leader.filter(|&id| !ready.contains(id) || (has_timed_out && id != self.context.id)) {
                failed.insert(id);
            }
            let candidates = ranking.iter().copied().filter(|&id| ready.contains(id) && !failed.contains(id));
            let best = candidates.min_by_key(|&id| slow_servers.contains(id));
            tick_count = if std::mem::replace(&mut leader, best) == best { tick_count + 1 } else { 0 };
            if let Some(leader) = leader.filter(|&id| reported.insert(id)) {
                self.send_message(leader, "manifest", MessageKind::Report, report);
            }
            if tick_count == LEADER_PROBE_TICKS {
                self.context.mesh.probe_peers(&leader.into_iter().collect());
            }
            if is_behind {
                reported.iter().for_each(|id| self.context.mesh.pull_frames(id));
            }
            // A server that was late for the others' choice accepts it once an honest server has begun to compute.
            let find_manifest = |state: &InboxState| {
                let is_behind = state.count_computing_peers() > self.state.threshold;
                let mut senders = ranking.iter().filter(|&&id| is_behind || reported.contains(id));
                senders.find_map(|&id| {
                    Some((id, state.peers.get(&id).filter(|peer| peer.attempt == self.id)?.manifest.clone()?))
                })
            };
            if let Ok(received) = timeout(timeouts.tick, self.driver.inbox.wait_for_value(find_manifest)).await {
                return Ok(received);
            }
        }
        Err(AttemptError::LeadersFailed(failed))
    }

    /// Sends the manifest once this server has reported to itself, and a quorum has too.
    async fn send_manifest<Report: DeserializeOwned, Inputs: Serialize>(
        &self,
        are_sufficient: impl Fn(&BTreeMap<ServerId, Report>) -> bool,
        select_inputs: impl FnOnce(&BTreeMap<ServerId, Report>) -> Result<Inputs, AttemptError>,
    ) -> Result<(), AttemptError> {
        let leader = self.context.id;
        let has_own_report = |state: &InboxState| {
            state.peers.get(&leader).is_some_and(|own| own.attempt == self.id && own.report.is_some())
        };
        self.driver.inbox.wait_for_value(|state| has_own_report(state).then_some(())).await;
        let trailing_servers = self.find_trailing_servers(&self.driver.inbox.state.lock());
        self.context.mesh.probe_peers(&trailing_servers);
        let mut reports = self.collect_reports().await?;
        let deadline = Instant::now() + self.timeouts.pieces;
        while !are_sufficient(&reports) && reports.len() < self.get_candidates().len() && Instant::now() < deadline {
            tokio::time::sleep(self.timeouts.tick).await;
            reports = self.decode_reports();
        }
        let Roles { participants, light_servers, is_robust } = self.select_roles(&reports).clone();
        let links = self.driver.inbox.state.lock().collect_links(&participants);
        let dealer_delays = links.compute_dealer_delays(&participants, &light_servers, self.state.threshold);
        let inputs = select_inputs(&reports)?;
        let height = self.state.height;
        let manifest =
            encode(&Manifest { leader, height, participants, light_servers, dealer_delays, is_robust, inputs });
        self.context.mesh.exempt_next_records();
        for to in self.context.mesh.get_connected().iter() {
            self.send_message(to, "manifest", MessageKind::Manifest, &manifest);
        }
        Ok(())
    }

    /// Returns the servers that have entered the previous attempt of a shuffle, and not yet this one.
    ///
    /// Servers may skip a preparation or the polls of a round, so those attempts expect nobody.
    fn find_trailing_servers(&self, state: &InboxState) -> ServerSet {
        match self.driver.topic {
            Topic::Round => state.find_trailing_peers().intersection(&self.get_candidates()),
            _ => ServerSet::default(),
        }
    }

    /// Returns the roles of the manifest that this server derives from `reports`. Only the first call selects them.
    pub fn select_roles<Report>(&self, reports: &BTreeMap<ServerId, Report>) -> &Roles {
        self.own_roles.get_or_init(|| self.derive_roles(&reports.keys().copied().collect()))
    }

    /// Returns the roles of a manifest that this server sends now, if `reporters` have reported.
    ///
    /// A trailing server that has answered a probe takes part. Its entry may be queued behind the bytes of a failed attempt,
    /// and a retry without it would have less slack than that one.
    fn derive_roles(&self, reporters: &ServerSet) -> Roles {
        let state = self.driver.inbox.state.lock();
        let trailing_servers = self.find_trailing_servers(&state);
        let live_servers = trailing_servers.iter().filter(|&id| !self.context.mesh.is_probe_unanswered(id)).collect();
        let ready = self.find_ready_servers(&state).union(&live_servers).intersection(&self.state.get_member_set());
        let participants = ready.union(reporters);
        let light_servers = state.collect_links(&participants).select_light_servers(self.state.threshold);
        Roles { participants, light_servers, is_robust: self.expects_deviations() }
    }

    /// Returns the announced rates of the participants in `roles`.
    pub fn collect_link_rates(&self, roles: &Roles) -> LinkRates {
        self.driver.inbox.state.lock().collect_links(&roles.participants).describe_rates(&roles.light_servers)
    }

    /// Returns the weights by which the participants in `roles` can divide their dealings.
    ///
    /// There are none if slices have recently stalled, or a check has failed, whose cause a layer with slices does not locate.
    pub fn compute_slice_weights(&self, roles: &Roles) -> Option<Vec<u8>> {
        let has_failed =
            self.driver.slice_failure_round.lock().is_some_and(|round| self.id.round <= round + UNSLICED_ROUNDS);
        let links = self.driver.inbox.state.lock().collect_links(&roles.participants);
        (!has_failed).then(|| links.compute_slice_weights(&roles.participants))
    }

    fn find_reporters(&self, state: &InboxState, members: &ServerSet) -> ServerSet {
        let reporters = state.find_peers(|peer| peer.attempt == self.id && peer.report.is_some());
        reporters.intersection(members).intersection(&self.get_candidates())
    }

    async fn collect_reports<Report: DeserializeOwned>(&self) -> Result<BTreeMap<ServerId, Report>, AttemptError> {
        let members = self.state.get_member_set();
        let find_reporters = |state: &InboxState| self.find_reporters(state, &members);
        let has_quorum = self.wait_for_value(|state| (find_reporters(state).len() >= self.quorum).then_some(()));
        timeout(self.timeouts.step, has_quorum).await.or(Err(AttemptError::Timeout("the reports")))?;
        // Light servers rarely deal, so their reports are not worth any delay.
        let light_servers = self.driver.history.light_servers.lock().clone();
        self.wait_for_stragglers(&light_servers, find_reporters).await;
        Ok(self.decode_reports())
    }

    fn decode_reports<Report: DeserializeOwned>(&self) -> BTreeMap<ServerId, Report> {
        let reports = {
            let state = self.driver.inbox.state.lock();
            let reporters = self.find_reporters(&state, &self.state.get_member_set());
            Vec::from_iter(reporters.iter().filter_map(|id| Some((id, state.peers.get(&id)?.report.clone()?))))
        };
        reports.into_iter().filter_map(|(id, report)| Some((id, decode(&report).ok()?))).collect()
    }

    /// Asks all servers for the reports that they sent to the leader. Returns none without a quorum of them.
    pub(super) async fn query_reports<Report: DeserializeOwned>(&self) -> BTreeMap<ServerId, Report> {
        self.get_candidates().iter().for_each(|to| self.send_message(to, "manifest", MessageKind::Query, &[]));
        self.collect_reports().await.unwrap_or_default()
    }

    /// Sends this server's report, once, to each server that asks for it.
    pub(super) async fn answer_queries(&self) -> Infallible {
        let mut answered = ServerSet::default();
        loop {
            let find_queries = |state: &InboxState| {
                let report = self.own_report.get()?;
                let senders =
                    state.find_peers(|peer| peer.has_queried && peer.attempt == self.id).difference(&answered);
                (!senders.is_empty()).then_some((report, senders))
            };
            let (report, senders) = self.driver.inbox.wait_for_value(find_queries).await;
            senders.iter().for_each(|to| self.send_message(to, "manifest", MessageKind::Report, report));
            answered = answered.union(&senders);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::tests::create_genesis_state;

    #[test]
    fn new_servers_take_part_only_if_their_joins_have_not_raised_the_threshold() {
        let state = create_genesis_state(13);
        let count_participants =
            |member_count| list_allowed_participants(&state, &create_genesis_state(member_count)).len();
        assert_eq!([14, 15].map(count_participants), [14, 13]);
    }

    #[test]
    fn named_state_may_have_other_members_but_no_other_threshold_and_for_a_shuffle_no_other_stage() {
        let own_state = create_genesis_state(16);
        let is_accepted = |member_count, stage, topic| {
            check_named_state(&LedgerState { stage, ..create_genesis_state(member_count) }, &own_state, topic).is_ok()
        };
        assert_eq!([14, 15, 19, 20].map(|count| is_accepted(count, 0, Topic::Round)), [false, true, true, false]);
        assert_eq!([Topic::Round, Topic::Preparation].map(|topic| is_accepted(16, 1, topic)), [false, true]);
    }

    #[test]
    fn attempts_with_few_spare_servers_are_robust_only_after_four_failures() {
        assert_eq!(Vec::from_iter((0..9).filter(|&count| is_robust_after(count, true))), [4, 5, 7, 8]);
    }

    #[test]
    fn any_three_consecutive_attempts_include_an_ordinary_and_a_robust_one() {
        for first_count in 0..20 {
            let robust_count = (first_count..first_count + 3).filter(|&count| is_robust_after(count, false)).count();
            assert!((1..=2).contains(&robust_count), "{robust_count} robust attempts after {first_count} failures");
        }
    }
}
