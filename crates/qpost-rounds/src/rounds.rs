//! The round loop: one submission per committee member and one fetch, at a public time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use qpost_field::Fp;
use qpost_net::TrafficTotals;
use qpost_protocol::codec::encode;
use qpost_protocol::confirmation::get_cell_id;
use qpost_protocol::epoch::COMMITTEE_CHOICES;
use qpost_protocol::parameters::{FETCH_CELLS, SEND_CELLS};
use qpost_protocol::poll::Nonce;
use qpost_protocol::schedule::ClientTimeline;
use qpost_protocol::wire::{PublicStatus, Refusal, Request, Response};
use qpost_protocol::{ClientId, Round, ServerId, ServerSet, SubmissionId};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::Instant;

use crate::acknowledgements::AcknowledgementSet;
use crate::advice::{describe_clock_error, describe_missing_acknowledgements};
use crate::builder::{BuilderJob, Requests};
use crate::connection::{ConnectionState, Delivery, MemberConnection};
use crate::content::ContentSlot;
use crate::events::{CellOffer, EventSender, RoundEvent};
use crate::gateway::GatewayConnection;
use crate::health::ConflictSource;
use crate::private::Private;
use crate::relay::{MemberForecast, PendingRelay, SubmissionFrames};
use crate::revocations::{MAX_CHECK_ROUNDS, has_recent_check};
use crate::schedule::REPLY_ROUNDS;
use crate::session::Session;
use crate::view::View;

/// The consecutive unanswered submissions after which a connection is presumed dead.
const MAX_SILENT_ROUNDS: u8 = 2;
/// The rounds with an unavailable committee after which the client first searches for a later epoch. The intervals double.
const MIN_UNAVAILABLE_ROUNDS: u64 = 4;
const DELIVERY_QUEUE_LENGTH: usize = 64;
/// The most rounds for which traffic is reported at once, after a pause or a clock correction.
const MAX_TRAFFIC_REPORTS: usize = 64;
/// The further gateways of a submission that is not saved in time, in an epoch with graded shares.
const SPARE_GATEWAY_COUNT: usize = 2;
/// A smaller difference between the two clocks can be the scheduler's delay between their readings.
const MIN_CLOCK_STEP_MILLIS: u64 = 1000;
/// The fraction of a round after which its requests can no longer be built in time.
const LAST_START_TIME: f64 = ClientTimeline::LAST_SEND_TIME - ClientTimeline::PREPARATION_DURATION;

struct Member {
    connection: MemberConnection,
    silent_round_count: u8,
}

/// What has been sent in the round whose traffic is reported next.
#[derive(Default)]
struct TrafficMeter {
    round: Round,
    start_totals: TrafficTotals,
    /// For each queued submission, whether it has left for a member.
    submission_flags: Vec<Arc<AtomicBool>>,
    polls_sent: usize,
}

struct RoundLoop {
    session: Arc<Session>,
    view: Arc<View>,
    views: watch::Receiver<Option<Arc<View>>>,
    statuses: watch::Sender<Option<PublicStatus>>,
    builder_jobs: mpsc::UnboundedSender<BuilderJob>,
    events: EventSender,
    delivery_sender: mpsc::Sender<Box<Delivery>>,
    deliveries: mpsc::Receiver<Box<Delivery>>,
    members: BTreeMap<ServerId, Member>,
    committee_index: u8,
    /// The consecutive submissions that an unavailable committee has refused.
    unavailable_round_count: u64,
    /// The nonce of this round's submission, real or dummy. The worker stores its cell identifier before the sharing exists.
    nonce: Nonce,
    /// The lower bound of a status's `directory_length`.
    committed_directory_length: u32,
    /// That of its `revoked_count`.
    committed_revoked_count: u32,
    needs_other_committee: bool,
    acknowledgements: Option<AcknowledgementSet>,
    /// The latest submission's round, from the acknowledgement that saves it until the worker is told.
    unreported_saved_round: Option<Round>,
    /// The answers to this round's `GetStatus`.
    status_acknowledgements: Option<AcknowledgementSet>,
    /// Whether the committee has failed to save the latest submission. A later epoch may then have a working one.
    has_committee_failed: bool,
    /// The latest agreed status in this session, and its round.
    latest_status: Option<(Round, PublicStatus)>,
    /// The servers' time minus the device's according to that status, if it is too large to be corrected.
    clock_error_millis: Option<i64>,
    /// One moment on the monotonic clock and on the device's.
    clock_reading: (Instant, u64),
    /// The time at which shares were last sent.
    upload_start: Instant,
    forecast: MemberForecast,
    /// The connection of each recent fetch.
    gateways: BTreeMap<Round, GatewayConnection>,
    /// The rounds whose cells the latest polls have asked for.
    polled_rounds: std::ops::Range<Round>,
    meter: TrafficMeter,
    /// Half a round after the start of the session, and the round that the clock has shown then, which is reported first.
    first_report: (Instant, Round),
}

/// Waits for the first epoch, and then takes part in every round.
pub async fn run_rounds(
    session: Arc<Session>,
    local_start_millis: u64,
    mut views: watch::Receiver<Option<Arc<View>>>,
    statuses: watch::Sender<Option<PublicStatus>>,
    builder_jobs: mpsc::UnboundedSender<BuilderJob>,
    events: EventSender,
) {
    let start_time = Instant::now();
    let has_keys = |view: &Option<Arc<View>>| {
        view.as_ref().is_some_and(|view| view.keys.contains_key(&session.admission.get_id()))
    };
    let Some(view) = views.wait_for(has_keys).await.ok().and_then(|view| view.clone()) else { return };
    let parameters = view.get_parameters();
    tokio::time::sleep(parameters.get_round_duration().mul_f64(ClientTimeline::STARTUP_DELAY)).await;
    // The stored offset can be stale, and is corrected by now.
    let start_unix_millis = local_start_millis.saturating_add_signed(session.get_clock_offset());
    let first_round = parameters.get_round_at(start_unix_millis.saturating_add(parameters.round_millis / 2));
    let meter = TrafficMeter { round: first_round, ..TrafficMeter::default() };
    let first_report = (start_time + parameters.get_round_duration() / 2, first_round);
    let (delivery_sender, deliveries) = mpsc::channel(DELIVERY_QUEUE_LENGTH);
    let (members, committee_index, acknowledgements, gateways) = Default::default();
    let mut round_loop = RoundLoop {
        clock_reading: (Instant::now(), session.get_local_time()),
        session,
        view,
        views,
        statuses,
        builder_jobs,
        events,
        delivery_sender,
        deliveries,
        members,
        committee_index,
        nonce: Nonce::default(),
        needs_other_committee: false,
        committed_directory_length: 0,
        committed_revoked_count: 0,
        acknowledgements,
        unreported_saved_round: None,
        status_acknowledgements: None,
        has_committee_failed: false,
        latest_status: None,
        unavailable_round_count: 0,
        clock_error_millis: None,
        upload_start: Instant::now(),
        forecast: MemberForecast::default(),
        gateways,
        polled_rounds: 0..0,
        meter,
        first_report,
    };
    loop {
        round_loop.correct_clock_step().await;
        round_loop.run_round(round_loop.get_current_round()).await;
    }
}

impl RoundLoop {
    fn get_client_id(&self) -> ClientId {
        self.session.admission.get_id()
    }

    fn get_current_round(&self) -> Round {
        self.view.get_parameters().get_round_at(self.session.get_network_clock().get_unix_millis())
    }

    fn queue_builder_job(&self, job: BuilderJob) {
        // If the builder has failed, its error ends the session.
        let _ = self.builder_jobs.send(job);
    }

    fn offer_cell(&self, slot: &ContentSlot, may_send_mail: bool, is_early: bool) {
        let offer = CellOffer {
            view: self.view.clone(),
            id: slot.id,
            cell_id: get_cell_id(&self.nonce),
            min_directory_counts: may_send_mail.then(|| *self.session.shared.directory_counts.lock()),
        };
        self.events.send_event(RoundEvent::CellOffered { offer, slot: slot.create_writer(), is_early });
    }

    /// Returns whether the device's clock has been set, or the device suspended, since [`Self::clock_reading`].
    fn has_clock_step(&self) -> bool {
        let (instant, unix_millis) = self.clock_reading;
        let expected_millis = unix_millis.saturating_add(instant.elapsed().as_millis() as u64);
        let tolerance_millis = (self.view.get_parameters().round_millis / 10).max(MIN_CLOCK_STEP_MILLIS);
        expected_millis.abs_diff(self.session.get_local_time()) > tolerance_millis
    }

    /// After a step of the device's clock, asks the committee for the time before any round is derived from it.
    async fn correct_clock_step(&mut self) {
        let has_clock_step = self.has_clock_step();
        self.clock_reading = (Instant::now(), self.session.get_local_time());
        if !has_clock_step {
            return;
        }
        self.close_acknowledgements();
        self.latest_status = None;
        self.request_status(self.get_current_round());
        let timeout = self.view.get_parameters().get_round_duration().mul_f64(ClientTimeline::STATUS_TIMEOUT);
        let deadline = Instant::now() + timeout;
        while self.status_acknowledgements.is_some()
            && let Ok(Some(delivery)) = tokio::time::timeout_at(deadline, self.deliveries.recv()).await
        {
            self.handle_delivery(*delivery);
        }
        self.close_status_acknowledgements();
        // Its round is that of the uncorrected clock.
        self.latest_status = None;
    }

    /// Returns `None` as soon as the clock has stepped, or is no longer in `round`.
    async fn run_round(&mut self, round: Round) -> Option<()> {
        let mut rng = self.session.environment.entropy.create_rng();
        self.nonce = std::array::from_fn(|_| Fp::random(&mut rng));
        self.report_saved_submission();
        self.report_traffic(round);
        self.gateways.retain(|fetch_round, _| fetch_round.abs_diff(round) <= REPLY_ROUNDS);
        self.connect_committee();
        self.report_send_time(round);

        self.wait_until(round, ClientTimeline::ACKNOWLEDGEMENT_DEADLINE).await?;
        self.close_acknowledgements();
        self.connect_committee();
        self.connect_gateway(round);
        let id = SubmissionId { round, client: self.get_client_id() };
        let slot = ContentSlot::new(id, self.view.get_parameters().client_capacity, self.events.clone());
        if self.may_send_mail(round) {
            self.offer_cell(&slot, true, true);
        }
        let timeline = self.compute_timeline();
        self.wait_until(round, timeline.committee_check_time).await?;
        let sizes = self.view.epoch.get_committee_sizes();
        if self.count_members(ConnectionState::Failed) > sizes.member_count - sizes.save_count {
            self.committee_index = (self.committee_index + 1) % COMMITTEE_CHOICES;
            self.connect_committee();
        }
        self.query_status(round).await?;
        self.close_status_of_later_epoch();
        self.wait_until(round, self.derive_send_time(timeline, round) - ClientTimeline::PREPARATION_DURATION).await?;
        self.close_status_acknowledgements();
        self.replace_expired_view(round).await?;
        let relay = self.submit_and_fetch(round, slot).await;
        self.report_send_time(round + 1);
        if let Some((relay, timeout)) = relay.zip(timeline.relay_timeout) {
            self.supervise_relay(round, timeout, relay).await;
        }
        self.wait_until(round, 1.0).await
    }

    /// Requests the committee's status if that is due, and waits for it.
    async fn query_status(&mut self, round: Round) -> Option<()> {
        self.request_status(round);
        let deadline = (self.get_round_fraction(round) + ClientTimeline::STATUS_TIMEOUT).min(LAST_START_TIME);
        self.process_events(round, deadline, |state| state.status_acknowledgements.is_none()).await
    }

    /// If the view has expired, makes the synchronizer request the epoch, and waits for that while `round` can still be used.
    async fn replace_expired_view(&mut self, round: Round) -> Option<()> {
        if self.view.is_expired(round) {
            self.statuses.send_replace(None);
            self.process_events(round, LAST_START_TIME, |state| !state.view.is_expired(state.get_current_round()))
                .await?;
            if !self.view.is_expired(round) {
                self.query_status(round).await?;
                self.close_status_acknowledgements();
            }
        }
        Some(())
    }

    fn compute_timeline(&self) -> ClientTimeline {
        ClientTimeline::from_upload_duration(self.session.health.lock().get_max_upload_duration())
    }

    fn derive_send_time(&self, timeline: ClientTimeline, round: Round) -> f64 {
        timeline.derive_send_time(
            &self.session.rounds.identity.seed.0,
            SubmissionId { round, client: self.get_client_id() },
        )
    }

    fn get_round_fraction(&self, round: Round) -> f64 {
        let (parameters, unix_millis) =
            (self.view.get_parameters(), self.session.get_network_clock().get_unix_millis());
        unix_millis.saturating_sub(parameters.get_round_time(round, 0.0)) as f64 / parameters.round_millis as f64
    }

    async fn wait_until(&mut self, round: Round, fraction: f64) -> Option<()> {
        self.process_events(round, fraction, |_| false).await
    }

    /// Processes responses and new epochs until `fraction` of `round`, or until `is_done`.
    async fn process_events(&mut self, round: Round, fraction: f64, is_done: fn(&Self) -> bool) -> Option<()> {
        while self.get_current_round() == round && !self.has_clock_step() {
            let (clock, time) =
                (self.session.get_network_clock(), self.view.get_parameters().get_round_time(round, fraction));
            let remaining = Duration::from_millis(time.saturating_sub(clock.get_unix_millis()));
            if remaining.is_zero() || is_done(self) {
                return Some(());
            }
            let round_duration = self.view.get_parameters().get_round_duration();
            tokio::select! {
                biased;
                Ok(()) = self.views.changed() => self.adopt_view(),
                // The timeout ends the sleep if the clock is set back.
                _ = tokio::time::timeout(remaining.min(round_duration), clock.sleep_until(time)) => {
                    if remaining > 2 * round_duration {
                        // The clock precedes the first round, so no status corrects it. The synchronizer asks for the time.
                        self.statuses.send_replace(None);
                    }
                }
                Some(delivery) = self.deliveries.recv() => self.handle_delivery(*delivery),
            }
        }
        None
    }

    fn adopt_view(&mut self) {
        let view = self.views.borrow_and_update().clone();
        let Some(view) = view else { return };
        if view.epoch.number == self.view.epoch.number {
            self.view = view;
        } else {
            self.members
                .retain(|&id, _| view.find_endpoint(id).is_none_or(|new| Some(new) == self.view.find_endpoint(id)));
            (self.view, self.committee_index) = (view, 0);
            self.connect_committee();
        }
    }

    fn get_committee(&self) -> Vec<ServerId> {
        self.view.committees.get_committee(self.get_client_id(), self.committee_index)
    }

    fn get_connection_state(&self, server: ServerId) -> Option<ConnectionState> {
        self.members.get(&server).map(|member| member.connection.get_state())
    }

    fn count_members(&self, state: ConnectionState) -> usize {
        self.get_committee().into_iter().filter(|&server| self.get_connection_state(server) == Some(state)).count()
    }

    /// Connects to the committee, and closes the connections to former members whose answers are no longer awaited. Under
    /// overload every committee fails in turn, and its connections would otherwise add up.
    fn connect_committee(&mut self) {
        let (committee, max_retry_delay) = (self.get_committee(), self.view.get_parameters().get_round_duration() / 2);
        let awaited = self.acknowledgements.iter().chain(&self.status_acknowledgements);
        let awaited =
            ServerSet::from_iter(awaited.flat_map(AcknowledgementSet::iter_members).map(|(server, _)| server));
        self.members.retain(|&server, _| committee.contains(&server) || awaited.contains(server));
        for server in committee {
            let Some(endpoint) = self.view.find_endpoint(server) else { continue };
            self.members.entry(server).or_insert_with(|| {
                let connection = MemberConnection::start(
                    self.session.clone(),
                    server,
                    endpoint.clone(),
                    max_retry_delay,
                    self.delivery_sender.clone(),
                );
                Member { connection, silent_round_count: 0 }
            });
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
                GatewayConnection::start(self.session.clone(), self.view.clone(), id, self.builder_jobs.clone()),
            );
        }
    }

    fn find_recent_status(&self, round: Round) -> Option<PublicStatus> {
        let (status_round, status) = self.latest_status?;
        matches!(round.checked_sub(status_round), Some(0 | 1)).then_some(status)
    }

    /// Returns whether the cell of `round` may be real: the client knows of every revocation, its clock shows the servers'
    /// round, and no other copy forks its conversations.
    fn may_send_mail(&self, round: Round) -> bool {
        let checked_count = self.session.shared.checked_revoked_count.load(Ordering::Relaxed);
        self.find_recent_status(round)
            .is_some_and(|status| status.revoked_count.max(self.committed_revoked_count) <= checked_count)
            && has_recent_check(&self.session, &self.view, MAX_CHECK_ROUNDS)
            && self.clock_error_millis.is_none()
            && !self.session.health.lock().has_other_copy(round)
    }

    /// Returns whether `round` may be the servers' round. A reserved round cannot be used again, so a fast clock must not
    /// reserve future ones.
    fn may_reserve_round(&self, round: Round) -> bool {
        let (parameters, sizes) = (self.view.get_parameters(), self.view.epoch.get_committee_sizes());
        match self.find_recent_status(round).and(self.latest_status) {
            Some((status_round, status)) => {
                status_round <= parameters.get_round_at(status.unix_millis).saturating_add(1)
            }
            // A slow link can delay the status.
            None => self.count_members(ConnectionState::Connected) >= sizes.reconstruct_count,
        }
    }

    /// Requests the committee's status, unless a recent one is known and the latest submission has not failed.
    fn request_status(&mut self, round: Round) {
        self.status_acknowledgements = None;
        if !std::mem::take(&mut self.has_committee_failed) && self.find_recent_status(round).is_some() {
            return;
        }
        let frame = encode(&Request::GetStatus { round });
        let mut recipients = self.get_committee();
        recipients.retain(|server| {
            self.members.get(server).is_some_and(|member| member.connection.send_frame(frame.clone()))
        });
        let (sent_unix_millis, sizes) = (self.session.get_local_time(), self.view.epoch.get_committee_sizes());
        self.status_acknowledgements = Some(AcknowledgementSet::new(round, sent_unix_millis, sizes, &recipients));
    }

    /// Ends the wait for a status that already shows a later epoch, so that the client can still use that in this round.
    fn close_status_of_later_epoch(&mut self) {
        let status = self.status_acknowledgements.as_ref().and_then(AcknowledgementSet::find_status);
        if status.is_some_and(|status| status.epoch > self.view.epoch.number) {
            self.close_status_acknowledgements();
        }
    }

    /// Passes the status on which the answers to `GetStatus` agree to the worker, and ignores later answers.
    fn close_status_acknowledgements(&mut self) {
        let Some(acknowledgements) = self.status_acknowledgements.take() else { return };
        if let Some(status) = self.adopt_status(&acknowledgements) {
            self.statuses.send_replace(Some(status));
            self.events.send_event(RoundEvent::Status(status));
        }
        if let Some(offset) = acknowledgements.find_clock_error() {
            self.session.set_problem(Some(describe_clock_error(offset).into()));
        }
    }

    /// Passes the committee's `status` to the synchronizer. Servers ignore a mailbox whose admission a restart has
    /// discarded, so one without a status presents its admission again.
    fn publish_status(&self, status: Option<PublicStatus>) {
        if status.is_none() {
            self.session.is_admitted.store(false, Ordering::Relaxed);
        }
        self.statuses.send_replace(status);
    }

    /// Corrects the clock by the answers in `acknowledgements`, and returns the status on which they agree.
    fn adopt_status(&mut self, acknowledgements: &AcknowledgementSet) -> Option<PublicStatus> {
        if let Some(offset) = acknowledgements.find_clock_offset(self.session.get_clock_offset()) {
            self.session.set_clock_offset(offset);
        }
        let mut status = acknowledgements.find_status()?;
        status.directory_length = status.directory_length.max(self.committed_directory_length);
        status.revoked_count = status.revoked_count.max(self.committed_revoked_count);
        self.latest_status = Some((acknowledgements.round, status));
        self.clock_error_millis = acknowledgements.find_clock_error();
        Some(status)
    }

    /// Has the requests built, and sends them `PREPARATION_DURATION` later.
    ///
    /// Returns the submission if its shares depend on a gateway.
    async fn submit_and_fetch(&mut self, round: Round, slot: ContentSlot) -> Option<PendingRelay> {
        self.close_acknowledgements();
        if self.view.is_expired(round) {
            return None;
        }
        self.connect_committee();
        self.connect_gateway(round);
        if self.get_round_fraction(round) > LAST_START_TIME {
            return None;
        }
        if !self.may_reserve_round(round) {
            (self.committee_index, self.latest_status) = ((self.committee_index + 1) % COMMITTEE_CHOICES, None);
            self.publish_status(None);
            if self.clock_error_millis.take().is_none() {
                let problem = describe_missing_acknowledgements(0, self.view.epoch.get_committee_sizes().save_count);
                self.session.set_problem(Some(problem.into()));
                let connected_count = self.count_members(ConnectionState::Connected);
                self.session.rounds.status.update_status(|status| status.connected_count = connected_count);
            }
            return None;
        }
        let send_time = Instant::now()
            + self.view.get_parameters().get_round_duration().mul_f64(ClientTimeline::PREPARATION_DURATION);
        let requests = self.prepare_requests(round, slot).await?;
        tokio::time::sleep_until(send_time).await;
        self.send_requests(round, requests)
    }

    /// Returns the requests of `round`, with the content that `slot` has after `CONTENT_DURATION`. It always
    /// waits that long, so that building starts at a public time. Returns `None` if the round cannot be reserved.
    async fn prepare_requests(&mut self, round: Round, mut slot: ContentSlot) -> Option<Requests> {
        let (view, id) = (self.view.clone(), SubmissionId { round, client: self.get_client_id() });
        let content_duration = view.get_parameters().get_round_duration().mul_f64(ClientTimeline::CONTENT_DURATION);
        let (response, plan) = oneshot::channel();
        self.queue_builder_job(BuilderJob::Plan { view: view.clone(), id, response });
        let plan = plan.await.ok()?;

        self.events.send_event(RoundEvent::PollsOffered {
            view,
            id,
            plan: plan.fetch.clone(),
            slot: slot.create_writer(),
        });
        self.committed_directory_length = plan.committed_directory_length;
        self.committed_revoked_count = plan.committed_revoked_count;
        if plan.revocation_check_millis.is_some() {
            *self.session.shared.revocation_check_millis.lock() = plan.revocation_check_millis;
        }
        // A committee that has lost a submission gets one more, which must not be the resend.
        let may_send_mail = self.may_send_mail(round) && !plan.needs_other_committee;
        self.offer_cell(&slot, may_send_mail, false);
        tokio::time::sleep(content_duration).await;

        let mut content = slot.take_content();
        // An address that the early offer allowed can exceed a lower capacity.
        let keeps_cell = may_send_mail && slot.client_capacity <= self.view.get_parameters().client_capacity;
        if !keeps_cell {
            content.cell = Private::default();
        }
        let (response, requests) = oneshot::channel();
        self.queue_builder_job(BuilderJob::Build {
            plan,
            committee_index: self.committee_index,
            nonce: self.nonce,
            content,
            response,
        });
        let requests = requests.await.ok()?;
        slot.is_cell_shared = keeps_cell;
        Some(requests)
    }

    fn send_frame(&self, server: ServerId, frame: Vec<u8>) -> bool {
        self.members.get(&server).is_some_and(|member| member.connection.send_frame(frame))
    }

    fn is_submission_unsaved(&self) -> bool {
        self.acknowledgements.as_ref().is_some_and(|acknowledgements| !acknowledgements.is_saved())
    }

    fn needs_higher_grade(&self) -> bool {
        self.acknowledgements.as_ref().is_some_and(AcknowledgementSet::needs_higher_grade)
    }

    fn has_all_answers(&self) -> bool {
        self.acknowledgements.as_ref().is_none_or(AcknowledgementSet::has_all_answers)
    }

    fn send_frames(&self, frames: Vec<(ServerId, Vec<u8>)>) {
        frames.into_iter().for_each(|(server, frame)| _ = self.send_frame(server, frame));
    }

    /// Escalates a submission that is not saved in time, and sends its share to each member that has not answered a saved one.
    ///
    /// Only enough acknowledgements of too low a grade raise the grade. Congestion, which delays all of them, thus adds just
    /// the spare gateways after `timeout` rounds.
    async fn supervise_relay(&mut self, round: Round, timeout: f64, mut relay: PendingRelay) {
        let start_time = self.get_round_fraction(round);
        let end_time = (start_time + timeout).min(ClientTimeline::LAST_SEND_TIME);
        self.process_events(round, start_time.midpoint(end_time), Self::has_all_answers).await;
        let sizes = self.view.epoch.get_committee_sizes();
        self.forecast.record_timeout(sizes.member_count - sizes.save_count);
        if !self.needs_higher_grade() {
            self.process_events(round, end_time, Self::has_all_answers).await;
        }
        if self.needs_higher_grade() {
            self.send_frames(relay.complete_shares());
            let completion_end_time = (self.get_round_fraction(round) + timeout).min(ClientTimeline::LAST_SEND_TIME);
            self.process_events(round, completion_end_time, |state| !state.needs_higher_grade()).await;
        }
        self.wait_until(round, end_time).await;
        if relay.max_grade == 1 || !self.is_submission_unsaved() {
            let members = self.acknowledgements.iter().flat_map(AcknowledgementSet::iter_members);
            let silent =
                ServerSet::from_iter(members.filter(|&(_, has_answered)| !has_answered).map(|(server, _)| server));
            if !silent.is_empty() {
                self.send_frames(
                    relay.frames.iter_attached_submits().filter(|&(server, _)| silent.contains(server)).collect(),
                );
                self.upload_start = Instant::now();
            }
            return;
        }
        if self.acknowledgements.as_ref().is_some_and(AcknowledgementSet::is_refused) {
            return;
        }
        // Plain shares cannot save it. A completion must start within this round.
        let completion_time = self.get_round_fraction(round) + timeout / 2.0;
        self.send_frames(relay.add_spare_gateways(completion_time >= 1.0));
        self.upload_start = Instant::now();
        self.process_events(round, completion_time.min(1.0), Self::has_all_answers).await;
        if !self.needs_higher_grade() {
            self.process_events(round, 1.0, Self::has_all_answers).await;
        }
        if self.needs_higher_grade() {
            self.send_frames(relay.complete_shares());
        }
    }

    /// Sends `frames` through a gateway if possible. Returns the members that get a `Submit`.
    fn send_submission(&mut self, round: Round, frames: SubmissionFrames) -> (Vec<ServerId>, Option<PendingRelay>) {
        let order = self.view.committees.get_gateway_order(self.get_client_id(), self.committee_index, round);
        let list_members = |state| {
            Vec::from_iter(order.iter().copied().filter(|&server| self.get_connection_state(server) == Some(state)))
        };
        let connected = list_members(ConnectionState::Connected);
        let gateway = connected.first().or(list_members(ConnectionState::Connecting).first()).copied();
        let spare_gateways = connected.iter().copied().skip(1).take(SPARE_GATEWAY_COUNT).collect();
        let (rule, connected) = (self.view.epoch.get_save_rule(), ServerSet::from_iter(connected));
        let max_grade = rule.get_max_grade();
        // A slow link has no time to ask for the completion.
        let grade = match self.compute_timeline().relay_timeout {
            Some(_) => rule.choose_grade(self.forecast.count_timely_members(&connected)),
            None => max_grade,
        };
        self.forecast.record_submission(connected);
        let is_relayed =
            gateway.is_some_and(|gateway| self.send_frame(gateway, frames.encode_relay(grade))) || max_grade > 1;
        let submits = match is_relayed {
            true => Vec::from_iter(frames.iter_relayed_submits(grade)),
            false => Vec::from_iter(frames.iter_attached_submits()),
        };
        let is_sent = Arc::new(AtomicBool::default());
        let recipients = Vec::from_iter(submits.into_iter().filter_map(|(server, frame)| {
            self.members.get(&server)?.connection.send_tracked_frame(frame, Some(is_sent.clone())).then_some(server)
        }));
        self.meter.submission_flags.extend((self.meter.round == round && !recipients.is_empty()).then_some(is_sent));
        (
            recipients,
            is_relayed.then_some(PendingRelay {
                frames,
                gateways: Vec::from_iter(gateway),
                spare_gateways,
                grade,
                max_grade,
            }),
        )
    }

    fn send_requests(&mut self, round: Round, requests: Requests) -> Option<PendingRelay> {
        let Requests { submission, fetch, part_count, needs_other_committee } = requests;
        self.needs_other_committee = needs_other_committee;
        let sent_unix_millis = self.session.get_local_time();
        self.upload_start = Instant::now();
        // Failed gateways then rarely cost two rounds in a row. A slow link has no time for a second upload.
        let is_duplicated = self.compute_timeline().relay_timeout.is_some()
            && GatewayConnection::needs_second_gateway(self.gateways.values());
        // The fetch is first, because only a submission is accepted after the end of its round.
        let is_fetch_sent =
            self.gateways.get_mut(&round).is_some_and(|gateway| gateway.send_fetch(fetch, is_duplicated));
        if part_count > 0 {
            self.session.health.lock().record_fetch();
            self.polled_rounds = round..round + part_count;
        }
        let (recipients, relay) = submission.map(|frames| self.send_submission(round, frames)).unwrap_or_default();
        let (sizes, rule) = (self.view.epoch.get_committee_sizes(), self.view.epoch.get_save_rule());
        self.acknowledgements =
            Some(AcknowledgementSet::new(round, sent_unix_millis, sizes, &recipients).with_save_rule(rule));
        if self.meter.round == round {
            self.meter.polls_sent += FETCH_CELLS * usize::from(is_fetch_sent && self.polled_rounds.contains(&round));
        }
        let connected_count = self.count_members(ConnectionState::Connected);
        self.session.rounds.status.update_status(|status| status.connected_count = connected_count);
        relay
    }

    fn handle_delivery(&mut self, Delivery { server, response, received_unix_millis }: Delivery) {
        let current_offset = self.session.get_clock_offset();
        match response {
            Response::Acknowledgement { round, result, grade, status } => {
                let Some(acknowledgements) =
                    self.acknowledgements.as_mut().filter(|acknowledgements| acknowledgements.round == round)
                else {
                    return;
                };
                let answer = acknowledgements.build_answer(result, status, current_offset, received_unix_millis);
                if result.is_ok() && acknowledgements.count_acknowledgements() == 0 {
                    let round_duration = self.view.get_parameters().get_round_duration();
                    self.session
                        .health
                        .lock()
                        .record_upload_duration(self.upload_start.elapsed().div_duration_f64(round_duration));
                }
                let was_saved = acknowledgements.is_saved();
                acknowledgements.record_answer(server, answer);
                if result.is_ok() {
                    acknowledgements.record_grade(server, grade);
                    self.forecast.record_acknowledgement(server);
                }
                if !was_saved && acknowledgements.is_saved() {
                    self.unreported_saved_round = Some(round);
                }
                if acknowledgements.has_all_answers() && !acknowledgements.needs_higher_grade() {
                    self.close_acknowledgements();
                } else if self.get_current_round() != round {
                    self.report_saved_submission();
                }
            }
            Response::Status { round, status } => {
                let Some(acknowledgements) =
                    self.status_acknowledgements.as_mut().filter(|acknowledgements| acknowledgements.round == round)
                else {
                    return;
                };
                let answer = acknowledgements.build_answer(Ok(()), status, current_offset, received_unix_millis);
                acknowledgements.record_answer(server, answer);
                if acknowledgements.is_saved() && !acknowledgements.is_clock_undecided(current_offset) {
                    self.close_status_acknowledgements();
                }
            }
            Response::Refused(refusal) => tracing::debug!(%server, %refusal, "request refused"),
            _ => {}
        }
    }

    /// Tells the worker of a saved submission. That waits until all members have answered or its round has ended: a user
    /// who left earlier would keep the shares from the honest members that a Byzantine gateway has skipped.
    fn report_saved_submission(&mut self) {
        let Some(round) = self.unreported_saved_round.take() else { return };
        let id = SubmissionId { round, client: self.get_client_id() };
        self.queue_builder_job(BuilderJob::RecordSaved(id));
        self.events.send_event(RoundEvent::Saved(id));
        self.session.is_admitted.store(true, Ordering::Relaxed);
        self.session.rounds.status.update_status(|status| status.last_saved_round = Some(round));
    }

    /// Acts on the acknowledgements of the latest submission, and ignores later ones.
    fn close_acknowledgements(&mut self) {
        self.report_saved_submission();
        let Some(acknowledgements) = self.acknowledgements.take() else { return };
        let has_connections = self.count_members(ConnectionState::Connected) > 0;
        for (server, has_answered) in acknowledgements.iter_members() {
            if let Some(member) = self.members.get_mut(&server) {
                member.silent_round_count = if has_answered { 0 } else { member.silent_round_count + 1 };
            }
        }
        self.members.retain(|_, member| member.silent_round_count < MAX_SILENT_ROUNDS);
        self.has_committee_failed = acknowledgements.is_committee_failing();
        if self.has_committee_failed || self.needs_other_committee {
            self.committee_index = (self.committee_index + 1) % COMMITTEE_CHOICES;
        }
        let (status, round) = (self.adopt_status(&acknowledgements), acknowledgements.round);
        let mut health = self.session.health.lock();
        if acknowledgements.find_refusal() == Some(Refusal::OverQuota) {
            health.record_conflict(round, ConflictSource::Committee);
        }
        if acknowledgements.count_answers() == 0 && has_connections {
            // The upload may still be under way.
            health.upload_duration = ClientTimeline::MAX_UPLOAD_DURATION;
        }
        self.session.set_problem(health.choose_problem(round, acknowledgements.find_problem()));
        // Former members can know that the epoch has ended without knowing the certificate of a later one. Those that have
        // missed its end stay unavailable.
        self.unavailable_round_count =
            if acknowledgements.is_committee_unavailable() { self.unavailable_round_count + 1 } else { 0 };
        let may_have_ended = acknowledgements.find_refusal() == Some(Refusal::WrongEpoch)
            || (self.unavailable_round_count >= MIN_UNAVAILABLE_ROUNDS
                && self.unavailable_round_count.is_power_of_two());
        let min_epoch = if may_have_ended { self.view.epoch.number.saturating_add(1) } else { 0 };
        self.publish_status(status.map(|status| PublicStatus { epoch: status.epoch.max(min_epoch), ..status }));
        let (view, id) = (self.view.clone(), SubmissionId { round, client: self.get_client_id() });
        if !acknowledgements.is_saved() {
            self.queue_builder_job(BuilderJob::RecordUnsaved(id));
        }
        self.events.send_event(RoundEvent::Acknowledged { view, id, is_saved: acknowledgements.is_saved(), status });
    }

    fn report_send_time(&self, round: Round) {
        let network_time =
            self.view.get_parameters().get_round_time(round, self.derive_send_time(self.compute_timeline(), round));
        let local_time = network_time.saturating_add_signed(-self.session.get_clock_offset());
        self.session.rounds.status.update_status(|status| status.next_send_unix_millis = Some(local_time));
    }

    /// Reports the traffic of the rounds before `current_round`.
    fn report_traffic(&mut self, current_round: Round) {
        let totals = self.session.traffic.get_totals();
        // The clock may have stepped back since the requests of the meter's round.
        let has_requests = self.meter.submission_flags.len() + self.meter.polls_sent > 0;
        let (first_time, first_round) = &mut self.first_report;
        if !has_requests && *first_round > current_round + 1 {
            // The clock has been fast since the start, so none of the session's rounds has a report under its true number.
            let unix_millis = self.session.get_network_clock().get_unix_millis();
            let first_millis = unix_millis.saturating_sub(first_time.elapsed().as_millis() as u64);
            *first_round = self.view.get_parameters().get_round_at(first_millis);
            self.meter.round = *first_round;
        }
        let end_round =
            if has_requests && self.meter.round > current_round + 1 { self.meter.round + 1 } else { current_round };
        for round in (self.meter.round..end_round).take(MAX_TRAFFIC_REPORTS) {
            let TrafficMeter { start_totals, ref submission_flags, polls_sent, .. } = self.meter;
            let cells_sent = SEND_CELLS * submission_flags.iter().filter(|flag| flag.load(Ordering::Relaxed)).count();
            let bytes_sent = totals.bytes_sent - start_totals.bytes_sent;
            let bytes_received = totals.bytes_received - start_totals.bytes_received;
            self.events.send_event(RoundEvent::Traffic {
                round,
                mailbox: self.get_client_id(),
                cells_sent,
                polls_sent,
                bytes_sent,
                bytes_received,
            });
            self.meter = TrafficMeter { round: current_round, start_totals: totals, ..TrafficMeter::default() };
        }
        // The meter starts one round ahead if the client started late in a round. More is a clock correction.
        if self.meter.round > current_round + 1 {
            self.meter = TrafficMeter { round: current_round, start_totals: totals, ..TrafficMeter::default() };
        }
    }
}
