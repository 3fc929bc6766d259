//! The round loop: one submission per committee member and one fetch, at a public time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use qpost_net::TrafficTotals;
use qpost_protocol::codec::encode;
use qpost_protocol::epoch::COMMITTEE_CHOICES;
use qpost_protocol::parameters::{FETCH_CELLS, SEND_CELLS};
use qpost_protocol::wire::{PublicStatus, Request, Response};
use qpost_protocol::{ClientId, Round, ServerId, SubmissionId};
use tokio::sync::{mpsc, oneshot, watch};

use super::Session;
use super::gateway::GatewayConnection;
use super::link::{Delivery, Link, LinkState};
use super::tally::{Answer, Tally, estimate_offset};
use super::view::View;
use super::worker::{Job, Requests, SubmitFrames};
use crate::Event;
use crate::polling::REPLY_ROUNDS;

// The timeline, in fractions of a round.
/// The time after the first epoch in which `sync` can correct the clock. A round is used only once, so a submission
/// by a fast clock would cost the client that round later.
const STARTUP_DELAY: f64 = 0.05;
/// The previous round's acknowledgements time out.
const TALLY_TIMEOUT: f64 = 0.25;
/// A committee with too many unreachable members is replaced.
const COMMITTEE_CHECK_TIME: f64 = 0.4;
/// Clients send between this time and `SEND_SPREAD` later, by identifier.
const FIRST_SEND_TIME: f64 = 0.72;
const SEND_SPREAD: f64 = 0.08;
/// The time between the start of building the requests and sending them, which hides the work's duration.
const PREPARATION_TIME: f64 = 0.08;
/// The time after sending at which the members that have not answered get their shares from the client.
const RELAY_TIMEOUT: f64 = 0.1;
/// A client that cannot send by this time skips the round.
const LAST_SEND_TIME: f64 = 0.97;

/// The age at which a status no longer tells which rows are stored.
const MAX_STATUS_AGE_ROUNDS: u64 = 3;
/// The consecutive unanswered submissions after which a connection is presumed dead.
const MAX_SILENT_ROUNDS: u8 = 2;
const DELIVERY_QUEUE_LENGTH: usize = 64;
/// The most rounds for which traffic is reported at once, after a pause or a clock correction.
const MAX_TRAFFIC_REPORTS: usize = 64;

/// Returns the fraction of each round at which `client` sends.
fn get_send_time(client: ClientId) -> f64 {
    // Multiplication by the golden ratio spreads consecutive identifiers evenly.
    FIRST_SEND_TIME + SEND_SPREAD * f64::from(client.0.wrapping_mul(0x9E37_79B9)) / f64::from(u32::MAX)
}

struct Member {
    link: Link,
    last_used_round: Round,
    silent_round_count: u8,
}

/// What has been sent in the round whose traffic is reported next.
#[derive(Default)]
struct TrafficMeter {
    round: Round,
    start_totals: TrafficTotals,
    cells_sent: usize,
    polls_sent: usize,
}

struct RoundLoop {
    session: Arc<Session>,
    view: Arc<View>,
    views: watch::Receiver<Option<Arc<View>>>,
    statuses: watch::Sender<Option<PublicStatus>>,
    jobs: mpsc::UnboundedSender<Job>,
    delivery_sender: mpsc::Sender<Box<Delivery>>,
    deliveries: mpsc::Receiver<Box<Delivery>>,
    members: BTreeMap<ServerId, Member>,
    choice: u8,
    needs_other_committee: bool,
    tally: Option<Tally>,
    /// The answers to this round's `GetStatus`.
    status_tally: Option<Tally>,
    /// The round of the latest agreed status in this session.
    status_round: Option<Round>,
    /// The connection of each recent fetch.
    gateways: BTreeMap<Round, GatewayConnection>,
    meter: TrafficMeter,
}

/// Waits for the first epoch, and then takes part in every round.
pub async fn run_rounds(
    session: Arc<Session>,
    start_unix_millis: u64,
    mut views: watch::Receiver<Option<Arc<View>>>,
    statuses: watch::Sender<Option<PublicStatus>>,
    jobs: mpsc::UnboundedSender<Job>,
) {
    let Some(view) = views.wait_for(Option::is_some).await.ok().and_then(|view| view.clone()) else { return };
    let parameters = view.get_parameters();
    let first_round = parameters.get_round_at(start_unix_millis.saturating_add(parameters.round_millis / 2));
    let meter = TrafficMeter { round: first_round, ..TrafficMeter::default() };
    tokio::time::sleep(parameters.get_round_duration().mul_f64(STARTUP_DELAY)).await;
    let (delivery_sender, deliveries) = mpsc::channel(DELIVERY_QUEUE_LENGTH);
    let (members, choice, tally, gateways) = Default::default();
    let mut round_loop = RoundLoop {
        session,
        view,
        views,
        statuses,
        jobs,
        delivery_sender,
        deliveries,
        members,
        choice,
        needs_other_committee: false,
        tally,
        status_tally: None,
        status_round: None,
        gateways,
        meter,
    };
    loop {
        round_loop.run_round(round_loop.get_current_round()).await;
    }
}

impl RoundLoop {
    fn get_client_id(&self) -> ClientId {
        self.session.context.identity.get_id()
    }

    fn get_current_round(&self) -> Round {
        self.view.get_parameters().get_round_at(self.session.get_network_clock().get_unix_millis())
    }

    fn queue_job(&self, job: Job) {
        // If the worker has failed, its error ends the session.
        let _ = self.jobs.send(job);
    }

    /// Returns `None` as soon as the clock is no longer in `round`.
    async fn run_round(&mut self, round: Round) -> Option<()> {
        self.report_traffic(round);
        self.gateways.retain(|fetch_round, _| fetch_round.abs_diff(round) <= REPLY_ROUNDS);
        self.members.retain(|_, member| member.last_used_round.abs_diff(round) <= REPLY_ROUNDS);
        self.connect_committee(round);
        let send_time = get_send_time(self.get_client_id());
        self.report_send_time(round, send_time);

        self.wait_until(round, TALLY_TIMEOUT).await?;
        self.close_tally();
        self.connect_committee(round);
        self.connect_gateway(round);
        self.wait_until(round, COMMITTEE_CHECK_TIME).await?;
        let sizes = self.view.epoch.get_committee_sizes();
        if self.count_members(LinkState::Failed) > sizes.member_count - sizes.save_count {
            self.choice = (self.choice + 1) % COMMITTEE_CHOICES;
            self.connect_committee(round);
        }
        self.request_status(round);
        self.wait_until(round, send_time - PREPARATION_TIME).await?;
        self.close_status_tally();
        let attached_submits = self.submit_and_fetch(round).await;
        self.report_send_time(round + 1, send_time);
        self.send_unrelayed_shares(round, attached_submits).await;
        self.wait_until(round, 1.0).await
    }

    /// Processes responses and new epochs until `fraction` of `round`.
    async fn wait_until(&mut self, round: Round, fraction: f64) -> Option<()> {
        while self.get_current_round() == round {
            let (clock, time) =
                (self.session.get_network_clock(), self.view.get_parameters().get_round_time(round, fraction));
            if clock.get_unix_millis() >= time {
                return Some(());
            }
            tokio::select! {
                biased;
                Ok(()) = self.views.changed() => self.adopt_view(round),
                () = clock.sleep_until(time) => {}
                Some(delivery) = self.deliveries.recv() => self.handle_delivery(*delivery),
            }
        }
        None
    }

    fn adopt_view(&mut self, round: Round) {
        let view = self.views.borrow_and_update().clone();
        let Some(view) = view else { return };
        if view.epoch.number == self.view.epoch.number {
            self.view = view;
        } else {
            self.members
                .retain(|&id, _| view.find_endpoint(id).is_none_or(|new| Some(new) == self.view.find_endpoint(id)));
            (self.view, self.choice) = (view, 0);
            self.connect_committee(round);
        }
    }

    fn get_committee(&self) -> Vec<ServerId> {
        self.view.committees.get_committee(self.get_client_id(), self.choice)
    }

    fn get_link_state(&self, server: ServerId) -> Option<LinkState> {
        self.members.get(&server).map(|member| member.link.get_state())
    }

    fn count_members(&self, state: LinkState) -> usize {
        self.get_committee().into_iter().filter(|&server| self.get_link_state(server) == Some(state)).count()
    }

    fn connect_committee(&mut self, round: Round) {
        let max_retry_delay = self.view.get_parameters().get_round_duration() / 2;
        for server in self.get_committee() {
            let Some(endpoint) = self.view.find_endpoint(server) else { continue };
            let member = self.members.entry(server).or_insert_with(|| {
                let link = Link::start(
                    self.session.clone(),
                    server,
                    endpoint.clone(),
                    max_retry_delay,
                    self.delivery_sender.clone(),
                );
                Member { link, last_used_round: round, silent_round_count: 0 }
            });
            member.last_used_round = round;
        }
    }

    /// Starts to connect to a gateway for the fetch of `round`, unless that is under way for the current epoch.
    fn connect_gateway(&mut self, round: Round) {
        if !self.view.is_expired(round)
            && self.gateways.get(&round).is_none_or(|gateway| !gateway.is_usable(&self.view))
        {
            let id = SubmissionId { round, client: self.get_client_id() };
            self.gateways.insert(
                round,
                GatewayConnection::start(self.session.clone(), self.view.clone(), id, self.jobs.clone()),
            );
        }
    }

    /// Requests the committee's status unless a recent one is known.
    fn request_status(&mut self, round: Round) {
        self.status_tally = None;
        if self.status_round.is_some_and(|status_round| status_round.abs_diff(round) <= MAX_STATUS_AGE_ROUNDS) {
            return;
        }
        let frame = encode(&Request::GetStatus { round });
        let mut recipients = self.get_committee();
        recipients
            .retain(|server| self.members.get(server).is_some_and(|member| member.link.send_frame(frame.clone())));
        let (sent_unix_millis, sizes) = (self.session.get_local_time(), self.view.epoch.get_committee_sizes());
        self.status_tally = Some(Tally::new(round, sent_unix_millis, sizes, Vec::new(), &recipients));
    }

    /// Passes the status on which the answers to `GetStatus` agree to the worker, and ignores later answers.
    fn close_status_tally(&mut self) {
        let Some(tally) = self.status_tally.take() else { return };
        if let Some(status) = tally.find_status() {
            self.status_round = Some(tally.round);
            self.queue_job(Job::RecordStatus(status));
        }
    }

    /// Has the worker build the requests, and sends them `PREPARATION_TIME` later. No response is
    /// processed meanwhile, so that a server cannot make work on its reply delay the sending.
    ///
    /// Returns the `Submit` with the attached share of each member that depends on the gateway.
    async fn submit_and_fetch(&mut self, round: Round) -> BTreeMap<ServerId, Vec<u8>> {
        self.close_tally();
        if self.view.is_expired(round) {
            // Makes the synchronizer request the epoch again.
            self.statuses.send_replace(None);
            return BTreeMap::new();
        }
        self.connect_committee(round);
        self.connect_gateway(round);
        let (clock, parameters) = (self.session.get_network_clock(), self.view.get_parameters());
        let send_unix_millis = clock.get_unix_millis() + (parameters.round_millis as f64 * PREPARATION_TIME) as u64;
        if send_unix_millis > parameters.get_round_time(round, LAST_SEND_TIME) {
            return BTreeMap::new();
        }
        let (response, requests) = oneshot::channel();
        let (view, clock_offset_millis) = (self.view.clone(), self.session.get_clock_offset());
        self.queue_job(Job::Prepare { view, round, choice: self.choice, clock_offset_millis, response });
        let Ok(Some(requests)) = requests.await else { return BTreeMap::new() };
        clock.sleep_until(send_unix_millis).await;
        self.send_requests(round, requests)
    }

    /// Waits for `RELAY_TIMEOUT`, and sends its `Submit` in `attached_submits` to each member that has not answered.
    async fn send_unrelayed_shares(&mut self, round: Round, mut attached_submits: BTreeMap<ServerId, Vec<u8>>) {
        let parameters = self.view.get_parameters();
        let elapsed_millis =
            self.session.get_network_clock().get_unix_millis().saturating_sub(parameters.get_round_time(round, 0.0));
        let timeout_fraction = elapsed_millis as f64 / parameters.round_millis as f64 + RELAY_TIMEOUT;
        self.wait_until(round, timeout_fraction.min(LAST_SEND_TIME)).await;
        for (server, _) in self.tally.iter().flat_map(Tally::iter_members).filter(|&(_, has_answered)| !has_answered) {
            if let Some((member, frame)) = self.members.get(&server).zip(attached_submits.remove(&server)) {
                member.link.send_frame(frame);
            }
        }
    }

    fn send_requests(&mut self, round: Round, requests: Requests) -> BTreeMap<ServerId, Vec<u8>> {
        let Requests { submits, relay, fetch, queries, needs_other_committee } = requests;
        self.needs_other_committee = needs_other_committee;
        let sent_unix_millis = self.session.get_local_time();
        let send_frame = |server, frame| self.members.get(&server).is_some_and(|member| member.link.send_frame(frame));
        let order = self.view.committees.get_gateway_order(self.get_client_id(), self.choice, round);
        let find_member = |state| order.iter().copied().find(|&server| self.get_link_state(server) == Some(state));
        let gateway = find_member(LinkState::Connected).or_else(|| find_member(LinkState::Connecting));
        let is_relayed = gateway.is_some_and(|gateway| send_frame(gateway, relay));
        let (mut recipients, mut attached_submits) = (Vec::new(), BTreeMap::new());
        for SubmitFrames { member, relayed, attached } in submits {
            let (frame, fallback) = if is_relayed { (relayed, Some(attached)) } else { (attached, None) };
            recipients.extend(send_frame(member, frame).then_some(member));
            attached_submits.extend(fallback.map(|frame| (member, frame)));
        }
        let is_fetch_sent = self.gateways.get_mut(&round).is_some_and(|gateway| gateway.send_fetch(fetch));

        self.tally =
            Some(Tally::new(round, sent_unix_millis, self.view.epoch.get_committee_sizes(), queries, &recipients));
        if self.meter.round == round {
            self.meter.cells_sent += SEND_CELLS * usize::from(!recipients.is_empty());
            self.meter.polls_sent += FETCH_CELLS * usize::from(is_fetch_sent);
        }
        let connected_count = self.count_members(LinkState::Connected);
        self.session.context.update_status(|status| status.connected_count = connected_count);
        attached_submits
    }

    fn handle_delivery(&mut self, Delivery { server, response, received_unix_millis }: Delivery) {
        match response {
            Response::Acknowledgement { round, result, status, outcomes } => {
                let Some(tally) = self.tally.as_mut().filter(|tally| tally.round == round) else { return };
                let current_offset = self.session.get_clock_offset();
                let clock_offset =
                    estimate_offset(current_offset, status.unix_millis, tally.sent_unix_millis, received_unix_millis);
                let is_newly_saved = tally.record_answer(server, Answer { result, status, outcomes, clock_offset });
                let is_complete = tally.iter_members().all(|(_, has_answered)| has_answered);
                if is_newly_saved {
                    self.queue_job(Job::RecordSaved { round });
                    self.session.is_admitted.store(true, Ordering::Relaxed);
                    self.session.context.update_status(|status| status.last_saved_round = Some(round));
                }
                if is_complete {
                    self.close_tally();
                }
            }
            Response::Status { round, status } => {
                let Some(tally) = self.status_tally.as_mut().filter(|tally| tally.round == round) else { return };
                let clock_offset = self.session.get_clock_offset();
                tally.record_answer(server, Answer { result: Ok(()), status, outcomes: Vec::new(), clock_offset });
            }
            Response::Refused(refusal) => tracing::debug!(%server, %refusal, "request refused"),
            _ => {}
        }
    }

    /// Acts on the acknowledgements of the latest submission, and ignores later ones.
    fn close_tally(&mut self) {
        let Some(tally) = self.tally.take() else { return };
        for (server, has_answered) in tally.iter_members() {
            if let Some(member) = self.members.get_mut(&server) {
                member.silent_round_count = if has_answered { 0 } else { member.silent_round_count + 1 };
            }
        }
        self.members.retain(|_, member| member.silent_round_count < MAX_SILENT_ROUNDS);
        if tally.is_committee_failing() || self.needs_other_committee {
            self.choice = (self.choice + 1) % COMMITTEE_CHOICES;
        }
        if let Some(offset) = tally.find_clock_offset(self.session.get_clock_offset()) {
            self.session.set_clock_offset(offset);
        }
        let (status, outcomes) = (tally.find_status(), tally.list_outcomes());
        self.session.set_problem(tally.describe_problem());
        self.statuses.send_replace(status);
        self.status_round = status.map(|_| tally.round).or(self.status_round);
        let (view, round, is_saved) = (self.view.clone(), tally.round, tally.is_saved());
        self.queue_job(Job::RecordTally { view, round, is_saved, outcomes, status });
    }

    fn report_send_time(&self, round: Round, send_time: f64) {
        let network_time = self.view.get_parameters().get_round_time(round, send_time);
        let local_time = network_time.saturating_add_signed(-self.session.get_clock_offset());
        self.session.context.update_status(|status| status.next_send_unix_millis = Some(local_time));
    }

    /// Reports the traffic of the rounds before `current_round`.
    fn report_traffic(&mut self, current_round: Round) {
        let totals = self.session.traffic.get_totals();
        for round in (self.meter.round..current_round).take(MAX_TRAFFIC_REPORTS) {
            let TrafficMeter { start_totals, cells_sent, polls_sent, .. } = self.meter;
            let bytes_sent = totals.bytes_sent - start_totals.bytes_sent;
            let bytes_received = totals.bytes_received - start_totals.bytes_received;
            self.session.context.observer.record_event(Event::Traffic {
                round,
                cells_sent,
                polls_sent,
                bytes_sent,
                bytes_received,
            });
            self.meter = TrafficMeter { round: current_round, start_totals: totals, ..TrafficMeter::default() };
        }
        // The meter starts one round ahead if the client started late in a round. More is a clock correction.
        if self.meter.round > current_round + 1 {
            self.meter = TrafficMeter { round: current_round + 1, start_totals: totals, ..TrafficMeter::default() };
        }
    }
}
