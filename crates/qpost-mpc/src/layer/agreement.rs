//! The first exchange of a layer: deal, pull, report, and receive the leader's decision.

use std::collections::BTreeMap;

use qpost_field::{Fp, Matrix};
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::{Digest, ServerId, ServerSet};
use rand::RngExt;

use super::dealing::{ABSTENTION, SeedOrder, count_dealt_bytes, encode_dealings};
use super::decision::{Decision, Report, get_tree_depth};
use super::leader::Leader;
use super::ranking::Ranking;
use super::request::{Dealings, Part};
use super::{Plan, Shared};
use crate::inbox::Kind;
use crate::wait::{Wait, Wakeup};
use crate::{Channel, MpcError, Session, Step};

/// The straggler timeouts without a dealing or a decision after which the reserves deal although they hold a quorum.
const UNDECIDED_TIMEOUT_COUNT: u32 = 3;

/// One server's state in the exchange.
struct Agreement<'a> {
    plan: &'a Plan<'a>,
    ranking: Ranking,
    seed_order: SeedOrder,
    leader: Option<Leader>,
    /// The holders that deal, as far as this server knows.
    selected: ServerSet,
    has_dealt: bool,
    /// This server's shares of each part of each dealer in turn.
    shares: BTreeMap<ServerId, Vec<Fp>>,
    /// The keys of `shares`.
    dealers: ServerSet,
    /// The servers that abstained, or sent a malformed dealing or another transcript's.
    refused: ServerSet,
    /// The reports that this server has sent.
    reports: Vec<Report>,
}

/// Runs the exchange. Returns the leader's dealers, and their dealings of each part, whose holders are the leader's
/// receivers. This server holds them only if it reported all of them with a nonce that is now part of the transcript.
pub(super) async fn agree_on_dealings<C: Channel>(
    session: &mut Session<C>,
    plan: &Plan<'_>,
) -> Result<(ServerSet, Shared<Vec<Dealings>>), MpcError> {
    let mut agreement = Agreement {
        plan,
        ranking: Ranking::new(session, &plan.quorum),
        seed_order: SeedOrder::new(&session.config),
        leader: session.is_leader().then(Leader::new),
        selected: plan.holders.clone(),
        has_dealt: false,
        shares: BTreeMap::new(),
        dealers: ServerSet::default(),
        refused: ServerSet::default(),
        reports: Vec::new(),
    };
    if plan.is_exhaustive {
        agreement.ranking.add_reserves();
    }
    let mut wait = session.start_wait(plan.step, count_dealt_bytes(&plan.parts, session.config.participants.len()));
    let result = agreement.wait_for_decision(session, &mut wait).await;
    let timely = result.as_ref().map_or(&agreement.dealers, |(decision, _)| &decision.receivers);
    session.finish_wait(wait, session.config.participants.difference(timely));
    let (decision, path) = result?;

    let (own_id, depth) = (session.config.own_id, get_tree_depth(session.config.participants.len()));
    let is_timely = agreement.reports.iter().any(|report| decision.covers_report(own_id, report, &path, depth));
    session.latest_receivers = decision.receivers.clone();
    session.complete_holders = session.complete_holders.intersection(&decision.receivers);
    session.finish_exchange(&decision);
    let assemble_dealings = |shares| assemble_dealings(&plan.parts, &decision.dealers, shares);
    let held = is_timely.then(|| assemble_dealings(agreement.shares));
    let dealings = Shared::from_option(decision.receivers.clone(), held, || assemble_dealings(BTreeMap::new()));
    Ok((decision.dealers, dealings))
}

impl Agreement<'_> {
    async fn wait_for_decision<C: Channel>(
        &mut self,
        session: &mut Session<C>,
        wait: &mut Wait,
    ) -> Result<(Decision, Vec<Digest>), MpcError> {
        let (plan, leader) = (self.plan, session.config.leader);
        let mut wakeup = Wakeup::Event;
        loop {
            if let Some(decision) = self.take_decision(session)? {
                return Ok(decision);
            }
            self.accept_dealings(session, wait);
            let departed = session.inbox.get_departed();
            if departed.contains(leader) {
                return Err(MpcError::LeaderUnavailable(leader));
            }
            let unavailable = departed.difference(&self.dealers).union(&self.refused);
            // Byzantine dealers can refuse one server alone, which must still follow the decision.
            plan.quorum.require_available(plan.step, &plan.holders.difference(&departed.difference(&self.dealers)))?;
            let has_quorum = plan.quorum.is_met_by(&self.dealers);
            if wakeup == Wakeup::Timeout {
                return Err(plan
                    .quorum
                    .describe_timeout(plan.step, &self.dealers)
                    .unwrap_or(MpcError::LeaderUnavailable(leader)));
            }

            let is_tick = wakeup == Wakeup::Tick;
            let timeout_count = if has_quorum { UNDECIDED_TIMEOUT_COUNT } else { 1 };
            if is_tick && wait.get_idle_time() >= timeout_count * session.config.timeouts.straggler {
                self.ranking.add_reserves();
            }
            self.selected = self.ranking.select_dealers(unavailable).clone();
            if self.selected.contains(session.config.own_id) && !std::mem::replace(&mut self.has_dealt, true) {
                self.send_dealings(session);
                continue;
            }
            if has_quorum && (is_tick || self.selected.is_subset(&self.dealers)) {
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
            }
            wakeup = session.wait_for_wakeup(wait).await;
        }
    }

    fn take_decision<C: Channel>(&self, session: &mut Session<C>) -> Result<Option<(Decision, Vec<Digest>)>, MpcError> {
        let leader = session.config.leader;
        let mut messages = std::iter::from_fn(|| session.take_message(Kind::Decision));
        let Some((_, body)) = messages.find(|&(sender, _)| sender == leader) else { return Ok(None) };
        let is_valid = |(Decision { dealers, receivers, .. }, _): &(Decision, _)| {
            self.plan.quorum.is_met_by(dealers)
                && dealers.is_subset(&self.plan.holders)
                && receivers.is_subset(&session.config.participants)
                && receivers.len() >= self.plan.min_receiver_count
        };
        let decision = body.and_then(|body| decode(&body).ok()).filter(is_valid);
        decision.map(Some).ok_or(MpcError::LeaderMisbehaved(leader))
    }

    fn send_dealings<C: Channel>(&self, session: &mut Session<C>) {
        let plan = self.plan;
        for (receiver, body) in encode_dealings(session, &plan.parts, |index, rng| plan.create_secrets(index, rng)) {
            session.send_message(receiver, plan.step, Kind::Shares, &body);
        }
    }

    fn accept_dealings<C: Channel>(&mut self, session: &mut Session<C>, wait: &mut Wait) {
        let own_id = session.config.own_id;
        while let Some((dealer, body)) = session.take_message(Kind::Shares) {
            let body = body.filter(|body| body != ABSTENTION && self.plan.holders.contains(dealer));
            match body.map(|body| self.seed_order.decode_dealing(&self.plan.parts, dealer, own_id, &body)) {
                Some(Some(shares)) => {
                    self.shares.insert(dealer, shares);
                    self.dealers.insert(dealer);
                    // The first reserve that deals must not postpone the others.
                    if self.selected.contains(dealer) {
                        wait.record_progress();
                    }
                    continue;
                }
                Some(None) => _ = session.evidence.accused.insert(dealer),
                None => {}
            }
            self.refused.insert(dealer);
        }
    }

    /// Reports the dealings that this server holds with a fresh nonce, unless it has already reported all of them.
    fn send_report<C: Channel>(&mut self, session: &mut Session<C>) {
        if self.reports.last().is_none_or(|report| report.dealers != self.dealers) {
            let report = Report { dealers: self.dealers.clone(), nonce: session.rng.random() };
            session.send_message(session.config.leader, Step::Report, Kind::Report, &encode(&report));
            self.reports.push(report);
        }
    }

    fn pull_messages<C: Channel>(&self, session: &mut Session<C>, wait: &mut Wait) {
        let (selected, arrived) = (&self.selected, self.dealers.union(&self.refused));
        match &self.leader {
            None if session.is_behind() => session.channel.pull(session.config.leader),
            Some(leader) if 2 * leader.get_reporters().len() > session.latest_receivers.len() => {
                let arrived = leader.get_reporters().difference(&selected.difference(&arrived));
                session.pull_late_messages(wait, &session.latest_receivers.clone(), &arrived);
            }
            _ => session.pull_late_messages(wait, selected, &arrived),
        }
    }
}

/// Returns the dealings of `dealers` for each of `parts`. The shares of a dealer that is missing in `shares` are zero.
fn assemble_dealings(parts: &[Part], dealers: &ServerSet, shares: BTreeMap<ServerId, Vec<Fp>>) -> Vec<Dealings> {
    let mut unread: BTreeMap<ServerId, &[Fp]> = shares.iter().map(|(&dealer, shares)| (dealer, &shares[..])).collect();
    let assemble_part = |part: &Part| {
        let dealers = dealers.intersection(&part.holders);
        let mut shares = Matrix::zeros(dealers.len(), part.sharing_count);
        for (index, dealer) in dealers.iter().enumerate() {
            if let Some(row) = unread.get_mut(&dealer).and_then(|unread| unread.split_off(..part.sharing_count)) {
                shares.row_mut(index).copy_from_slice(row);
            }
        }
        Dealings { dealers, shares }
    };
    parts.iter().map(assemble_part).collect()
}
