//! The first exchange of a layer: deal, pull, report, and receive the leader's decision.

use std::collections::BTreeMap;
use std::time::Duration;

use qpost_protocol::codec::{decode, encode};
use qpost_protocol::{Digest, ServerSet};
use rand::RngExt;

use super::dealing::{ABSTENTION, count_dealt_bytes, encode_dealings};
use super::decision::{Decision, Report, get_tree_depth};
use super::leader::Leader;
use super::ranking::Ranking;
use super::received::{ReceivedDealings, assemble_dealings};
use super::relay::RelayEndpoint;
use super::request::Dealings;
use super::signatures::Purpose;
use super::slices::find_equivalent_rate;
use super::{Plan, Shared};
use crate::inbox::Kind;
use crate::quorum::Quorum;
use crate::wait::{Wait, Wakeup};
use crate::{Channel, MpcError, Session, Step, Timeouts};

/// The straggler timeouts without a dealing or a decision after which the reserves deal although they hold a quorum.
const UNDECIDED_TIMEOUT_COUNT: u32 = 3;

/// One server's state in the exchange.
pub(super) struct Agreement<'a, 'b> {
    plan: &'a Plan<'a>,
    ranking: Ranking,
    received: &'a mut ReceivedDealings<'b>,
    relay_endpoint: RelayEndpoint,
    leader: Option<Leader>,
    /// The holders that deal, as far as this server knows.
    selected: ServerSet,
    has_dealt: bool,
    accepts_dealings: bool,
    /// The servers that abstained, or sent a malformed dealing or another transcript's.
    refused: ServerSet,
    /// The reports that this server has sent.
    reports: Vec<Report>,
    /// The time of the wait at which this server probed the leader.
    leader_probe_time: Option<Duration>,
}

/// The leader's dealers, and their dealings of each part, whose holders are the leader's receivers. This server holds
/// them only if it has reported all of them with a nonce that is now part of the transcript.
pub(super) type Agreed = (ServerSet, Shared<Vec<Dealings>>);

/// A decision and the receiver's path, or `None` if the leader confirms its first decision on the same dealings, or gives up
/// the slices.
type DecisionMessage = Option<(Decision, Vec<Digest>)>;

impl<'a, 'b> Agreement<'a, 'b> {
    pub fn new<C: Channel>(session: &Session<C>, plan: &'a Plan<'a>, received: &'a mut ReceivedDealings<'b>) -> Self {
        let mut ranking = Ranking::new(session, &plan.quorum, plan.is_exhaustive || session.config.is_robust);
        if plan.has_slices {
            // A slice has only its quorum and a few spares.
            ranking.add_reserves(true);
        }
        Self {
            plan,
            ranking,
            received,
            relay_endpoint: RelayEndpoint::default(),
            leader: session.is_leader().then(Leader::default),
            selected: plan.holders.clone(),
            has_dealt: false,
            refused: ServerSet::default(),
            reports: Vec::new(),
            leader_probe_time: None,
            accepts_dealings: true,
        }
    }

    /// Deals, and agrees on the dealers. Returns `None` if the leader gives up the slices.
    pub async fn deal_and_agree<C: Channel>(self, session: &mut Session<C>) -> Result<Option<Agreed>, MpcError> {
        let has_slices = self.plan.has_slices;
        match self.run_exchange(session).await? {
            None if !has_slices => Err(MpcError::LeaderMisbehaved(session.config.leader)),
            agreed => Ok(agreed),
        }
    }

    /// Agrees on a subset of `dealers`, whose dealings have been checked once, without those that their receivers have
    /// accused since. No dealer gets a second chance to deviate. Returns `None` if the leader passes `is_consistent`.
    pub async fn agree_again<C: Channel>(
        self,
        session: &mut Session<C>,
        dealers: &ServerSet,
        is_consistent: bool,
    ) -> Result<Option<Agreed>, MpcError> {
        if session.is_leader() && is_consistent {
            session.broadcast_message(Step::Decision, Kind::Decision, &encode(&DecisionMessage::None));
        }
        self.received.dealers = self.received.dealers.intersection(dealers).difference(&session.evidence.accused);
        let refused = self.plan.holders.difference(&self.received.dealers);
        Self { has_dealt: true, accepts_dealings: false, refused, ..self }.run_exchange(session).await
    }

    async fn run_exchange<C: Channel>(mut self, session: &mut Session<C>) -> Result<Option<Agreed>, MpcError> {
        let (own_id, participants) = (session.config.own_id, session.config.participants.clone());
        let candidates = participants.difference(&self.plan.skipped);
        let dealt_bytes = count_dealt_bytes(&self.plan.parts, candidates.len());
        let rate = match self.plan.has_slices {
            true => find_equivalent_rate(session, &self.plan.parts),
            false => self.ranking.find_required_rate(session),
        };
        let mut wait = session.start_wait_at_rate(self.plan.step, dealt_bytes, rate);
        wait.needs_leader = true;
        let result = self.wait_for_decision(session, &mut wait).await;
        // The decision's receivers hold all the dealings that they need, and the other servers may use none.
        session.channel.cancel_dealings();
        let late_servers = match &result {
            Ok(Some((decision, _))) => candidates.difference(&decision.receivers),
            Ok(None) => ServerSet::default(),
            Err(_) => self.selected.difference(&self.received.dealers),
        };
        session.finish_wait(wait, late_servers);
        let Some((decision, path)) = result? else {
            session.finish_exchange(&());
            return Ok(None);
        };

        let depth = get_tree_depth(participants.len());
        let is_timely = self.reports.iter().any(|report| decision.covers_report(own_id, report, &path, depth));
        session.latest_receivers = session.latest_receivers.intersection(&self.plan.skipped).union(&decision.receivers);
        session.finish_exchange(&decision);
        let held = is_timely.then(|| self.received.take_dealings(&decision.dealers));
        let create_placeholder = || assemble_dealings(&self.plan.parts, &decision.dealers, &BTreeMap::new());
        let dealings = Shared::from_option(decision.receivers.clone(), held, create_placeholder);
        Ok(Some((decision.dealers, dealings)))
    }

    async fn wait_for_decision<C: Channel>(
        &mut self,
        session: &mut Session<C>,
        wait: &mut Wait,
    ) -> Result<DecisionMessage, MpcError> {
        let (plan, leader) = (self.plan, session.config.leader);
        let mut wakeup = Wakeup::Event;
        loop {
            if let Some(decision) = self.take_decision(session)? {
                return Ok(decision);
            }
            if self.accepts_dealings {
                self.accept_dealings(session, wait);
                self.handle_relay_messages(session, wait);
            }
            let departed = session.inbox.get_departed();
            if departed.contains(leader) {
                return Err(MpcError::LeaderUnavailable(leader));
            }
            // The dealing of a departed server may not have reached everybody, so a reserve replaces it.
            let unavailable = departed.union(&self.refused).union(&session.unresponsive_servers);
            // Byzantine dealers can refuse one server alone, which must still follow the decision.
            if !plan.has_slices {
                let available = plan.holders.difference(&departed.difference(&self.received.dealers));
                plan.quorum.require_available(plan.step, &available)?;
            }
            let candidates = session.config.participants.difference(&plan.skipped);
            Quorum::from_count(&candidates, plan.min_receiver_count)
                .require_available(plan.step, &candidates.difference(departed))?;
            if self.leader.is_some() {
                let participants = &session.config.participants;
                let live_servers = participants.difference(departed).difference(&session.unresponsive_servers);
                Quorum::from_count(participants, session.min_live_count).require_available(plan.step, &live_servers)?;
            }
            let has_quorum = plan.quorum.is_met_by(&self.received.dealers);
            if self.leader.is_some() && plan.has_slices && self.have_slices_stalled(session, wait, &unavailable) {
                session.broadcast_message(Step::Decision, Kind::Decision, &encode(&DecisionMessage::None));
                continue;
            }
            // Nobody continues without the leader, so it needs no majority to end the attempt.
            if wakeup == Wakeup::Timeout || (self.leader.is_some() && wait.has_voted()) {
                return Err(plan
                    .quorum
                    .describe_timeout(plan.step, &self.received.dealers)
                    .unwrap_or(MpcError::LeaderUnavailable(leader)));
            }

            if has_quorum {
                // The leader may be waiting for reports or relaying dealings, which this server does not see.
                wait.double_overdue_timeout();
            }
            let is_tick = wakeup == Wakeup::Tick;
            let reserve_timeout =
                session.config.timeouts.straggler * if has_quorum { UNDECIDED_TIMEOUT_COUNT } else { 1 };
            if is_tick && wait.get_stalled_time() >= reserve_timeout {
                self.ranking
                    .add_reserves(wait.get_stalled_time() >= reserve_timeout + 2 * session.config.timeouts.straggler);
            }
            self.selected = self.ranking.select_dealers(unavailable).clone();
            let is_due = self.selected.contains(session.config.own_id) && !session.lacks_required_receivers();
            if is_due && !std::mem::replace(&mut self.has_dealt, true) {
                self.send_dealings(session);
                continue;
            }
            if has_quorum && (is_tick || self.selected.is_subset(&self.received.dealers)) {
                self.send_report(session);
            }
            if let Some(leader) = &mut self.leader {
                leader.update_decision(session, plan, wait, is_tick);
            }
            if session.inbox.has_message(Kind::Decision, leader) {
                continue;
            }
            if is_tick {
                self.pull_messages(session, wait);
                self.probe_servers(session, wait);
            }
            wakeup = session.wait_for_wakeup(wait).await;
        }
    }

    /// Returns whether some slice has lost its quorum, or the others are about to vote for the end of the attempt.
    fn have_slices_stalled<C: Channel>(&self, session: &Session<C>, wait: &Wait, unavailable: &ServerSet) -> bool {
        let (Timeouts { straggler, overdue, .. }, quorum) = (session.config.timeouts, &self.plan.quorum);
        let max_timeout = overdue.saturating_sub(straggler);
        let timeout =
            if quorum.is_met_by(&self.received.dealers) { max_timeout } else { max_timeout.min(2 * straggler) };
        !quorum.is_met_by(&self.plan.holders.difference(unavailable).union(&self.received.dealers))
            || wait.get_stalled_time() >= timeout
    }

    fn take_decision<C: Channel>(&self, session: &mut Session<C>) -> Result<Option<DecisionMessage>, MpcError> {
        let leader = session.config.leader;
        let mut messages = std::iter::from_fn(|| session.take_message(Kind::Decision));
        let Some((_, body)) = messages.find(|&(sender, _)| sender == leader) else { return Ok(None) };
        let is_valid = |(Decision { dealers, receivers, .. }, _): &(Decision, _)| {
            self.plan.quorum.is_met_by(dealers)
                && dealers.is_subset(&self.plan.holders)
                && receivers.is_subset(&session.config.participants)
                && receivers.len() >= self.plan.min_receiver_count
        };
        let decision =
            body.and_then(|body| decode(&body).ok()).filter(|message: &DecisionMessage| message.iter().all(is_valid));
        decision.map(Some).ok_or(MpcError::LeaderMisbehaved(leader))
    }

    fn send_dealings<C: Channel>(&mut self, session: &mut Session<C>) {
        let plan = self.plan;
        let create_secrets = |index, rng: &mut _| plan.create_secrets(index, rng);
        for (receiver, mut body) in encode_dealings(session, &plan.parts, &plan.skipped, create_secrets) {
            if session.config.is_robust && body != ABSTENTION {
                let id = self.received.get_id(session.config.own_id, receiver);
                body = id.sign_body(&session.config.keys.signing_key, Purpose::Dealing, &body);
                self.relay_endpoint.sent_dealings.insert(receiver, body.clone());
            }
            session.send_dealing(receiver, plan.step, &body);
        }
    }

    fn accept_dealings<C: Channel>(&mut self, session: &mut Session<C>, wait: &mut Wait) {
        while let Some((dealer, body)) = session.take_message(Kind::Shares) {
            let body = body.filter(|body| body != ABSTENTION);
            let is_valid = body.map(|body| self.received.accept_dealing(dealer, body));
            if is_valid == Some(false) {
                session.evidence.accused.insert(dealer);
            }
            if is_valid != Some(true) {
                self.refused.insert(dealer);
            } else if self.selected.contains(dealer) {
                // The first reserve that deals must not postpone the others.
                wait.record_progress();
            }
        }
    }

    fn handle_relay_messages<C: Channel>(&mut self, session: &mut Session<C>, wait: &mut Wait) {
        while let Some((sender, body)) = session.take_message(Kind::Relay) {
            let Some(message) = body.filter(|_| session.config.is_robust).and_then(|body| decode(&body).ok()) else {
                continue;
            };
            if sender == session.config.leader {
                self.relay_endpoint.handle_message(session, self.received, &message);
            }
            if let Some(leader) = &mut self.leader
                && leader.relays.handle_message(session, self.received, sender, message).is_some()
            {
                wait.record_progress();
            }
        }
    }

    /// Reports the dealings that this server holds with a fresh nonce, unless it has already reported all of them or is skipped.
    fn send_report<C: Channel>(&mut self, session: &mut Session<C>) {
        if !self.plan.skipped.contains(session.config.own_id)
            && self.reports.last().is_none_or(|report| report.dealers != self.received.dealers)
        {
            let report = Report { dealers: self.received.dealers.clone(), nonce: session.rng.random() };
            session.send_message(session.config.leader, Step::Report, Kind::Report, &encode(&report));
            self.reports.push(report);
        }
    }

    /// Probes the leader after a stall. If it has not answered one straggler timeout later, it may not have failed alone, so all
    /// participants follow. They do so one timeout later in any case.
    fn probe_servers<C: Channel>(&mut self, session: &Session<C>, wait: &Wait) {
        let (Timeouts { tick, straggler, .. }, leader) = (session.config.timeouts, session.config.leader);
        let is_due = |delay, time| (time..time + tick).contains(&delay);
        match self.leader_probe_time.map(|time| wait.get_elapsed() - time) {
            None if wait.get_stalled_time() >= straggler => {
                self.leader_probe_time = Some(wait.get_elapsed());
                session.channel.probe_servers(&ServerSet::from_iter([leader]));
            }
            Some(delay)
                if (is_due(delay, straggler) && session.channel.is_probe_unanswered(leader))
                    || is_due(delay, 2 * straggler) =>
            {
                session.channel.probe_servers(&session.config.participants);
            }
            _ => {}
        }
    }

    fn pull_messages<C: Channel>(&self, session: &mut Session<C>, wait: &mut Wait) {
        let (selected, arrived) = (&self.selected, self.received.dealers.union(&self.refused));
        let awaited = session.latest_receivers.difference(&self.plan.skipped);
        match &self.leader {
            None if session.is_behind() => session.channel.pull(session.config.leader),
            Some(leader) if 2 * leader.get_reporters().len() > awaited.len() => {
                let arrived =
                    leader.get_reporters().difference(&leader.left_out).difference(&selected.difference(&arrived));
                session.pull_late_messages(wait, &awaited, &arrived);
            }
            _ => session.pull_late_messages(wait, selected, &arrived),
        }
    }
}
