//! The leader's part of a layer's agreement: when to decide, and on which dealers and receivers.

use std::collections::BTreeMap;
use std::time::Duration;

use qpost_protocol::codec::{decode, encode};
use qpost_protocol::{ServerId, ServerSet};

use super::Plan;
use super::decision::{Decision, Report, build_tree, get_tree_depth};
use super::relay::Relays;
use crate::inbox::Kind;
use crate::quorum::Quorum;
use crate::wait::Wait;
use crate::{Channel, Session, SessionConfig, Step};

/// One tick after its quorum, a layer may leave out the servers beyond that quorum divided by this.
const SLACK_DIVISOR: usize = 5;
/// Outside a robust session, a layer may leave out as many servers that have reported as the threshold divided by this.
const LEFT_OUT_DIVISOR: usize = 3;

/// Dealers, and the servers that have reported all of them.
struct Selection {
    dealers: ServerSet,
    receivers: ServerSet,
}

/// The leader's state in one layer.
#[derive(Default)]
pub(super) struct Leader {
    /// The latest report of each server.
    reports: BTreeMap<ServerId, Report>,
    reporters: ServerSet,
    /// The reporters that the latest selection has left out. A later report of theirs may have stalled.
    pub left_out: ServerSet,
    /// The time of the wait at which the receivers first had the session's quorum.
    quorum_time: Option<Duration>,
    pub relays: Relays,
    has_started_relays: bool,
}

impl Leader {
    pub fn get_reporters(&self) -> &ServerSet {
        &self.reporters
    }

    /// Reads the new reports, and sends the decision if it is due.
    pub fn update_decision<C: Channel>(
        &mut self,
        session: &mut Session<C>,
        plan: &Plan,
        wait: &mut Wait,
        is_tick: bool,
    ) {
        let (mut has_new_report, unavailable) = (false, find_unavailable_receivers(session, plan));
        while let Some((sender, body)) = session.take_message(Kind::Report) {
            let Some(mut report) = body.and_then(|body| decode::<Report>(&body).ok()) else { continue };
            report.dealers = report.dealers.intersection(&plan.holders);
            if !plan.quorum.is_met_by(&report.dealers) {
                continue;
            }
            report.dealers = report.dealers.difference(&find_ignored_servers(session));
            self.reports.insert(sender, report);
            has_new_report = true;
            if self.reporters.insert(sender) {
                wait.record_progress();
            }
        }
        // Each receiver that sends no share of the check raises its quorum.
        self.reports.retain(|&id, _| !unavailable.contains(id));
        self.reporters = self.reporters.difference(&unavailable);
        let awaited = session.latest_receivers.difference(&unavailable).difference(&session.config.lagging_servers);
        let complete = (has_new_report || is_tick).then(|| self.select_complete(session, plan, &awaited)).flatten();
        let selection = complete.or_else(|| is_tick.then(|| self.select_partial(session, plan, &awaited, wait))?);
        if let Some(selection) = selection {
            self.send_decision(session, selection);
        }
    }

    /// Returns the selection in which all of `awaited` are receivers, if there is one.
    fn select_complete<C: Channel>(&self, session: &Session<C>, plan: &Plan, awaited: &ServerSet) -> Option<Selection> {
        if !awaited.is_subset(&self.reporters) {
            return None;
        }
        let dealers = awaited.iter().fold(plan.holders.clone(), |all, id| all.intersection(&self.reports[&id].dealers));
        let receivers = find_receivers(&self.reports, &dealers);
        let available = plan.holders.difference(&find_unavailable_servers(session));
        // A server that was late once would otherwise lose the race against the others in every later layer.
        let is_complete =
            session.inbox.recent_senders.difference(&receivers).is_subset(&find_unavailable_receivers(session, plan));
        (is_complete
            && plan.get_preferred_quorum(&available).is_met_by(&dealers)
            && has_quorum(session, plan, &receivers)
            && !self.lacks_margin(session, plan, &receivers))
        .then_some(Selection { dealers, receivers })
    }

    /// Returns the best selection, unless it is worth waiting for a better one.
    fn select_partial<C: Channel>(
        &mut self,
        session: &mut Session<C>,
        plan: &Plan,
        awaited: &ServerSet,
        wait: &mut Wait,
    ) -> Option<Selection> {
        let mut reports = self.reports.clone();
        let failed_dealers = self.relays.find_failed_dealers();
        reports.values_mut().for_each(|report| report.dealers = report.dealers.difference(&failed_dealers));
        let select_preferred = || {
            let common = find_common_dealers(&reports, reports.len().saturating_sub(session.config.threshold));
            select_receivers(&reports, &plan.get_preferred_quorum(&common))
        };
        let selection = (plan.is_exhaustive.then(select_preferred))
            .filter(|selection| has_quorum(session, plan, &selection.receivers))
            .unwrap_or_else(|| select_receivers(&reports, &plan.quorum));
        let timeouts = session.config.timeouts;
        self.left_out = self.reporters.difference(&selection.receivers);
        if session.config.is_robust && self.is_relaying(session, plan, wait) {
            return None;
        }
        // Dealers may be omitting dealings to these reporters. The reserves will deal, or else a robust retry settles it.
        let max_left_out_count = (session.config.threshold / LEFT_OUT_DIVISOR).max(1);
        let left_out = self.left_out.difference(&session.config.light_servers);
        if !session.config.is_robust && left_out.len() > max_left_out_count {
            return None;
        }
        let has_stalled = 3 * wait.get_stalled_time() >= 2 * timeouts.overdue;
        if !has_quorum(session, plan, &selection.receivers) {
            // Later steps may need fewer servers than the session's quorum. Only the receivers of the results can commit them.
            let min_holder_count = if plan.step == Step::Results { session.min_live_count } else { 0 };
            let is_sufficient = selection.receivers.len() >= plan.min_receiver_count.max(min_holder_count);
            return (is_sufficient && has_stalled).then_some(selection);
        }
        let quorum_time = *self.quorum_time.get_or_insert(wait.get_elapsed());
        if self.lacks_margin(session, plan, &selection.receivers) {
            // A reporter that is left out needs the reserves to deal. A server that has not reported may be overloaded.
            let timeout = if self.left_out.is_empty() { timeouts.overdue } else { 2 * timeouts.overdue };
            // A robust attempt may need every honest server.
            let has_timed_out = !session.config.is_robust && wait.get_elapsed() >= quorum_time + timeout;
            return (has_stalled || has_timed_out).then_some(selection);
        }
        let slack = awaited.len().saturating_sub(session.config.quorum) / SLACK_DIVISOR;
        let late_count = awaited.difference(&selection.receivers).len();
        let is_nearly_complete =
            (late_count == 0 || (late_count <= slack && wait.get_elapsed() > quorum_time)) && !plan.is_exhaustive;
        // The spread of the servers grows with the duration of the layer.
        let straggler_timeout = timeouts.straggler.max((quorum_time / 2).min(timeouts.overdue / 2));
        (is_nearly_complete || wait.get_elapsed() >= quorum_time + straggler_timeout).then_some(selection)
    }

    /// Returns whether `threshold` of `receivers` could fail the attempt by going silent, a failure suggests that they
    /// will, and further servers can keep up.
    fn lacks_margin<C: Channel>(&self, session: &Session<C>, plan: &Plan, receivers: &ServerSet) -> bool {
        let SessionConfig { quorum, threshold, has_recent_failure, is_robust, .. } = session.config;
        let timely =
            session.latest_receivers.union(&self.reporters).difference(&find_unavailable_receivers(session, plan));
        // With the second count, the honest receivers alone pass the check.
        let required_count = (quorum + threshold).max(3 * threshold + plan.get_degree() + 2);
        (has_recent_failure || is_robust) && receivers.len() < required_count.min(timely.len())
    }

    /// Relays the missing dealings of the reporters that `selection` leaves out. Returns whether to wait for that.
    ///
    /// Byzantine dealers could otherwise replace honest receivers by their accomplices, which then go silent.
    fn is_relaying<C: Channel>(&mut self, session: &mut Session<C>, plan: &Plan, wait: &mut Wait) -> bool {
        let (left_out, threshold) = (&self.left_out, session.config.threshold);
        let is_idle = wait.get_idle_time() >= session.config.timeouts.straggler;
        if left_out.is_empty() || !has_quorum(session, plan, &self.reporters) {
            return false;
        }
        if !is_idle || std::mem::replace(&mut self.has_started_relays, true) {
            return !is_idle;
        }
        // At least one honest server holds a dealing of each of these.
        let dealers = find_common_dealers(&self.reports, threshold + 1);
        left_out
            .iter()
            .for_each(|id| self.relays.start_relays(session, id, dealers.difference(&self.reports[&id].dealers)));
        wait.record_progress();
        true
    }

    fn send_decision<C: Channel>(&self, session: &mut Session<C>, Selection { dealers, receivers }: Selection) {
        session.inbox.recent_senders = ServerSet::default();
        let participants = session.config.participants.clone();
        let nonces = Vec::from_iter(receivers.iter().map(|id| self.reports[&id].nonce));
        let (root, paths) = build_tree(&nonces, get_tree_depth(participants.len()));
        let mut paths: BTreeMap<ServerId, _> = receivers.iter().zip(paths).collect();
        let decision = Decision { dealers, receivers, root };
        for receiver in participants.iter() {
            let body = encode(&Some((&decision, paths.remove(&receiver).unwrap_or_default())));
            session.send_message(receiver, Step::Decision, Kind::Decision, &body);
        }
    }
}

/// Returns the servers that the leader of a robust session names neither as dealers nor as receivers.
fn find_ignored_servers<C: Channel>(session: &Session<C>) -> ServerSet {
    if session.config.is_robust {
        session.evidence.accused.difference(&session.convicted)
    } else {
        ServerSet::default()
    }
}

fn find_unavailable_servers<C: Channel>(session: &Session<C>) -> ServerSet {
    session.inbox.get_departed().union(&session.unresponsive_servers).union(&find_ignored_servers(session))
}

fn find_unavailable_receivers<C: Channel>(session: &Session<C>, plan: &Plan) -> ServerSet {
    find_unavailable_servers(session).union(&plan.skipped)
}

/// Returns whether `receivers` suffice for any later step, as far as the remaining servers allow.
fn has_quorum<C: Channel>(session: &Session<C>, plan: &Plan, receivers: &ServerSet) -> bool {
    let includes_quorum = |servers: &ServerSet, count| {
        let available = servers.difference(&find_unavailable_receivers(session, plan));
        available.intersection(receivers).len() >= available.len().min(count)
    };
    receivers.len() >= plan.min_receiver_count
        && includes_quorum(&session.config.participants, session.config.quorum)
        && includes_quorum(&session.required_holders.0, session.required_holders.1)
}

fn find_receivers(reports: &BTreeMap<ServerId, Report>, dealers: &ServerSet) -> ServerSet {
    reports.iter().filter(|(_, report)| dealers.is_subset(&report.dealers)).map(|(&id, _)| id).collect()
}

fn find_reported_dealers(reports: &BTreeMap<ServerId, Report>) -> ServerSet {
    reports.values().fold(ServerSet::default(), |all, report| all.union(&report.dealers))
}

/// Returns the dealers that at least `min_count` of `reports` have.
fn find_common_dealers(reports: &BTreeMap<ServerId, Report>, min_count: usize) -> ServerSet {
    let count_reports = |dealer| reports.values().filter(|report| report.dealers.contains(dealer)).count();
    find_reported_dealers(reports).iter().filter(|&dealer| count_reports(dealer) >= min_count).collect()
}

/// Returns dealers that meet `quorum` and have many receivers, or no receivers if no report meets it.
///
/// Each iteration admits the server that costs the fewest dealers.
fn select_receivers(reports: &BTreeMap<ServerId, Report>, quorum: &Quorum) -> Selection {
    let mut dealers = find_reported_dealers(reports);
    let mut candidates = Vec::from_iter(reports.values().map(|report| report.dealers.clone()));
    loop {
        candidates.retain_mut(|held| {
            *held = held.intersection(&dealers);
            held.len() < dealers.len() && quorum.is_met_by(held)
        });
        match candidates.iter().max_by_key(|held| held.len()) {
            Some(held) => dealers = held.clone(),
            None if quorum.is_met_by(&dealers) => {
                return Selection { receivers: find_receivers(reports, &dealers), dealers };
            }
            None => return Selection { dealers, receivers: ServerSet::default() },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the dealers and the receivers among 10 servers that are not selected.
    fn find_unselected(missing: &[(u16, &[u16])], required: usize) -> [Vec<u16>; 2] {
        let servers: ServerSet = (0..10).map(ServerId).collect();
        let create_report = |id: ServerId| {
            let missing = missing.iter().filter(|(receiver, _)| *receiver == id.0).flat_map(|(_, dealers)| *dealers);
            (id, Report { dealers: servers.difference(&missing.copied().map(ServerId).collect()), nonce: [0; 32] })
        };
        let Selection { dealers, receivers } =
            select_receivers(&servers.iter().map(create_report).collect(), &Quorum::from_count(&servers, required));
        [dealers, receivers].map(|selected| servers.difference(&selected).iter().map(|id| id.0).collect())
    }

    #[test]
    fn spare_dealers_are_dropped_before_any_receiver() {
        assert_eq!(find_unselected(&[(0, &[9]), (1, &[9]), (2, &[7, 8])], 7), [vec![7, 8, 9], vec![]]);
    }

    #[test]
    fn receiver_that_lacks_the_most_dealers_is_dropped_first() {
        assert_eq!(find_unselected(&[(0, &[1, 2, 3]), (1, &[9]), (2, &[8])], 7), [vec![8, 9], vec![0]]);
    }

    #[test]
    fn no_receiver_is_selected_without_a_dealer_quorum() {
        let missing = Vec::from_iter((0..10).map(|receiver| (receiver, &[8, 9][..])));
        assert_eq!(find_unselected(&missing, 9)[1].len(), 10);
    }
}
