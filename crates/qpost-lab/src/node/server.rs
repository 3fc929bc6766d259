//! The lab's build of a server: an observer that reports, and that injects planned faults.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use qpost_field::Fp;
use qpost_mpc::lab::Interceptor;
use qpost_protocol::code::Code;
use qpost_protocol::epoch::Epoch;
use qpost_protocol::keys::LinkKey;
use qpost_protocol::poll::{FetchContext, FetchShare};
use qpost_protocol::reply::{PollFormat, PollOutcome};
use qpost_protocol::table::CommitLines;
use qpost_protocol::wire::{Request, Response};
use qpost_protocol::{ClientId, Round, ServerId, SubmissionId};
use qpost_runtime::{Clock, Environment};
use qpost_server::{Observer, Phase, ServerEvent, ServerStatus};
use serde::{Deserialize, Serialize};

use super::Sink;
use super::corruption::corrupt_payload;
use super::instrumentation::{Instrumentation, Weakness};
use super::requests::RequestTimer;
use crate::record::{AttemptWaits, Commit, Observation, ResponseKind, Timeline, Usage};
use crate::workload::{Corruption, CorruptionMode};

/// The faults that a server process injects into itself. Times are Unix milliseconds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FaultPlan {
    /// The process is killed when it first enters the phase at or after the time.
    pub kill: Option<(u64, Phase)>,
    /// From the time on, the process alters its payloads.
    pub corruption: Option<(u64, Corruption)>,
    /// The clients whose acknowledgements the process reports.
    pub watched_clients: Vec<usize>,
}

/// Observes one server process. The sink must stop the process on [`Observation::KilledAtPhase`].
pub(crate) struct LabObserver {
    server: usize,
    genesis_timeline: Timeline,
    clock: Clock,
    sink: Sink,
    plan: Arc<Mutex<FaultPlan>>,
    /// The first round without a mid-round sample, or `None` before the first status.
    next_sample_round: Mutex<Option<Round>>,
    is_newcomer: AtomicBool,
    /// The number of unreported responses, and the time of the last.
    responses: Mutex<BTreeMap<(Round, ResponseKind), (usize, u64)>>,
    request_timer: Mutex<RequestTimer>,
    /// Also sees everything, and each payload after its corruption.
    recorder: Arc<dyn Observer>,
    weakness: Option<Weakness>,
}

impl LabObserver {
    /// Returns an observer that reads the current `plan`, and compares its times with `clock`.
    pub fn new(
        server: usize,
        genesis_timeline: Timeline,
        clock: Clock,
        sink: Sink,
        plan: Arc<Mutex<FaultPlan>>,
    ) -> Self {
        Self {
            server,
            genesis_timeline,
            clock,
            sink,
            plan,
            next_sample_round: Mutex::default(),
            is_newcomer: true.into(),
            responses: Mutex::default(),
            request_timer: Mutex::new(RequestTimer::new(server, genesis_timeline)),
            recorder: Arc::new(()),
            weakness: None,
        }
    }

    pub fn with_instrumentation(mut self, instrumentation: &Instrumentation, environment: &Environment) -> Self {
        if let Some(create_recorder) = &instrumentation.create_recorder {
            self.recorder = create_recorder(self.server, environment.clone());
        }
        Self { weakness: instrumentation.weakness, ..self }
    }

    /// Returns the planned change to a payload of `step` for the server `to`, or for an initiator if that is `None`.
    fn find_corruption_mode(&self, to: Option<ServerId>, step: &str) -> Option<CorruptionMode> {
        let plan = self.plan.lock();
        let (start, Corruption { steps, receivers, mode, silent_steps }) = plan.corruption.as_ref()?;
        let is_selected = (steps.is_empty() || steps.iter().any(|name| name == step))
            && (receivers.is_empty() || to.is_some_and(|to| receivers.contains(&usize::from(to.0))));
        let mode = if silent_steps.iter().any(|name| name == step) {
            Some(CorruptionMode::Omit)
        } else {
            is_selected.then_some(*mode)
        };
        mode.filter(|_| *start <= self.clock.get_unix_millis())
    }
}

fn classify_response(response: &Response) -> Option<(Round, ResponseKind)> {
    Some(match response {
        Response::Acknowledgement { round, result: Ok(()), .. } => (*round, ResponseKind::Acknowledgement),
        Response::Acknowledgement { round, .. } => (*round, ResponseKind::RefusedSubmission),
        Response::Mailbox { round, .. } => (*round, ResponseKind::Mailbox),
        Response::Polls { round, reply } => match reply.outcome {
            PollOutcome::Decoded { .. } => (*round, ResponseKind::DecodedPolls),
            PollOutcome::Deferred => (*round, ResponseKind::DeferredPolls),
            _ => (*round, ResponseKind::UndecodablePolls),
        },
        _ => return None,
    })
}

impl Interceptor for LabObserver {
    fn observe_opening(&self, label: qpost_protocol::Digest, step: &str, values: &[Fp]) {
        self.recorder.get_session_interceptor().observe_opening(label, step, values);
    }

    fn observe_slots(&self, slots: &[(usize, usize)]) {
        self.recorder.get_session_interceptor().observe_slots(slots);
    }

    fn is_shuffle_disabled(&self) -> bool {
        self.weakness == Some(Weakness::NoShuffle)
    }

    fn has_early_entries(&self) -> bool {
        self.weakness == Some(Weakness::EarlyEntries)
    }
}

impl Observer for LabObserver {
    fn observe_event(&self, event: &ServerEvent) {
        self.recorder.observe_event(event);
        let server = self.server;
        (self.sink)(match event.clone() {
            ServerEvent::PhaseStarted { round, phase } => {
                let is_due = |kill: &mut (u64, Phase)| kill.1 == phase && kill.0 <= self.clock.get_unix_millis();
                match self.plan.lock().kill.take_if(is_due) {
                    Some(_) => Observation::KilledAtPhase { server, phase },
                    None => Observation::PhaseStarted { server, round, phase },
                }
            }
            ServerEvent::AttemptAborted { round, phase, reason } => {
                Observation::Aborted { server, round, phase, reason }
            }
            ServerEvent::AttemptEnded(trace) => {
                let waits = AttemptWaits::from_trace(server, &trace);
                if trace.leader.is_some_and(|id| usize::from(id.0) == server) {
                    (self.sink)(Observation::AttemptLed(trace));
                }
                Observation::Waited(waits)
            }
            ServerEvent::RoundCommitted { round, attempt_count, live_count, threshold, delivered, .. } => {
                let digest = Commit::compute_digest(&delivered);
                Observation::Committed(Commit {
                    server,
                    round,
                    attempt_count,
                    live_count,
                    threshold,
                    digest,
                    delivered,
                })
            }
        });
    }

    fn observe_status(&self, status: &ServerStatus) {
        self.recorder.observe_status(status);
        let responses = std::mem::take(&mut *self.responses.lock());
        for ((round, kind), (count, last_unix_millis)) in responses {
            (self.sink)(Observation::Responded { round, kind, count, last_unix_millis });
        }
        let reports = self.request_timer.lock().take_reports(status.round);
        reports.for_each(|times| (self.sink)(Observation::Requests(times)));
        let is_past_middle = status.unix_millis >= self.genesis_timeline.to_unix_millis(status.round as f64 + 0.49);
        let mut next_sample_round = self.next_sample_round.lock();
        let is_process_start = next_sample_round.is_none();
        if is_process_start {
            *next_sample_round = Some(status.round);
        } else if is_past_middle && *next_sample_round <= Some(status.round) {
            *next_sample_round = Some(status.round + 1);
        } else {
            return;
        }
        tracing::debug!(?status);
        if !is_process_start && status.is_member && status.missing_row_count == 0 {
            self.is_newcomer.store(false, Ordering::Relaxed);
        }
        (self.sink)(Observation::Usage(Usage {
            server: self.server,
            round: status.round,
            is_process_start,
            is_newcomer: self.is_newcomer.load(Ordering::Relaxed),
            socket_bytes: status.socket_bytes,
            received_repair_bytes: status.received_repair_bytes,
            sent_bytes_by_step: status.sent_bytes_by_step.clone(),
            ..Usage::default()
        }));
    }

    fn get_session_interceptor(&self) -> &dyn Interceptor {
        self
    }

    fn observe_response(&self, client: ClientId, response: &Response) {
        self.recorder.observe_response(client, response);
        if let Some(key @ (round, kind)) = classify_response(response) {
            self.request_timer.lock().add_response(client, round, kind, self.clock.get_unix_millis());
            let mut responses = self.responses.lock();
            let (count, last_unix_millis) = responses.entry(key).or_default();
            (*count, *last_unix_millis) = (*count + 1, self.clock.get_unix_millis());
        }
        if let Response::Acknowledgement { round, result: Ok(()), .. } = *response
            && self.plan.lock().watched_clients.contains(&(client.0 as usize))
        {
            (self.sink)(Observation::Acknowledged { server: self.server, submission: SubmissionId { round, client } });
        }
    }

    fn observe_request(&self, client: ClientId, request: &Request) {
        self.recorder.observe_request(client, request);
        self.request_timer.lock().add_request(client, request, self.clock.get_unix_millis());
    }

    fn observe_cell_share(&self, epoch: &Epoch, id: SubmissionId, share: &[Fp]) {
        self.recorder.observe_cell_share(epoch, id, share);
    }

    fn observe_fetch_share(&self, id: SubmissionId, share: &FetchShare) {
        self.recorder.observe_fetch_share(id, share);
    }

    fn intercept_poll_share(&self, _key: &LinkKey, context: &FetchContext, _format: PollFormat, _share: &mut [Fp]) {
        self.request_timer.lock().add_poll_share(context.id.round, self.clock.get_unix_millis());
    }

    fn observe_inputs(&self, submissions: &[SubmissionId]) {
        self.recorder.observe_inputs(submissions);
    }

    fn observe_rows(&self, code: Code, first_row: u64, lines: CommitLines, shares: &[Fp]) {
        self.recorder.observe_rows(code, first_row, lines, shares);
    }

    fn intercept_payload(&self, to: ServerId, step: &str, payload: &mut Vec<u8>) {
        if let Some(mode) = self.find_corruption_mode(Some(to), step) {
            corrupt_payload(payload, mode);
        }
        self.recorder.intercept_payload(to, step, payload);
    }

    fn intercept_frame(&self, to: ServerId, step: &str, mut frame: Bytes) -> Bytes {
        if let Some(mode) = self.find_corruption_mode(Some(to), step) {
            let mut payload = frame.into();
            corrupt_payload(&mut payload, mode);
            frame = payload.into();
        }
        self.recorder.intercept_frame(to, step, frame)
    }

    fn intercept_response(&self, step: &str, payload: &mut Vec<u8>) {
        if let Some(mode) = self.find_corruption_mode(None, step) {
            corrupt_payload(payload, mode);
        }
    }
}
