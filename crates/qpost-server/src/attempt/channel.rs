//! The connection between the multi-party computation and the mesh.

use qpost_mpc::{Channel, Event, Step};
use qpost_net::FrameClass;
use qpost_protocol::{ServerId, ServerSet};
use tokio::sync::watch;

use super::Attempt;
use super::inbox::{MessageKind, encode_message};
use crate::transport::{Topic, TrafficSample};

/// The part of its rate above which a link counts as busy.
const CONGESTED_UTILIZATION: f64 = 0.25;
/// The longest message of a computation that is a control frame. It covers a decision among 2,000 servers.
const MAX_CONTROL_PAYLOAD_BYTES: usize = 1 << 10;

/// Returns the class of a message that is no dealing. All such messages of `topic` thus keep their order.
pub(super) fn select_frame_class(topic: Topic, step: &str, kind: MessageKind, payload: &[u8]) -> FrameClass {
    let is_for_quorum = step != Step::Report.get_name() && step != Step::Decision.get_name();
    match kind {
        MessageKind::Ready => FrameClass::Control {
            preceding_topic: topic.get_input_topic().map(|input| input as u8),
            is_awaited: topic == Topic::Round,
        },
        MessageKind::Computation if payload.len() > MAX_CONTROL_PAYLOAD_BYTES => FrameClass::Ordinary,
        MessageKind::Computation if is_for_quorum => FrameClass::CONTROL,
        _ => FrameClass::AWAITED_CONTROL,
    }
}

impl Attempt<'_> {
    pub(super) fn send_classified_message(
        &self,
        to: ServerId,
        step: &'static str,
        kind: MessageKind,
        class: FrameClass,
        payload: &[u8],
    ) {
        self.context.send_classified_payload(
            to,
            self.driver.topic,
            class,
            step,
            encode_message(self.id, kind, payload),
        );
    }

    /// Removes the unsent dealings from the queues. That must precede an abort and the entry into the next attempt, which
    /// would overtake them: a receiver takes a later dealing as the return of its sender.
    pub(super) fn cancel_dealings(&self) {
        if let byte_count @ 1.. = self.context.mesh.cancel_frames(self.driver.topic as u8) {
            tracing::debug!(topic = ?self.driver.topic, round = self.id.round, byte_count, "cancelled unsent dealings");
        }
    }
}

/// Carries the computation messages of one attempt.
pub struct AttemptChannel<'a> {
    attempt: &'a Attempt<'a>,
    connected: watch::Receiver<ServerSet>,
    /// The participants that have not been reported as disconnected.
    present: ServerSet,
    /// The participants that have left and are not reported yet.
    absent: Vec<ServerId>,
    seen_attempt_change_count: Option<u64>,
    /// The time and the socket bytes of the last test for congestion.
    traffic_sample: TrafficSample,
}

impl<'a> AttemptChannel<'a> {
    pub fn new(attempt: &'a Attempt<'a>, participants: ServerSet) -> Self {
        let connected = attempt.context.mesh.watch_connected();
        Self {
            attempt,
            connected,
            present: participants,
            absent: Vec::new(),
            seen_attempt_change_count: None,
            traffic_sample: TrafficSample::new(attempt.context),
        }
    }

    /// Returns the next queued message. A departure follows all the messages of that server.
    fn poll_event(&mut self) -> Option<Event> {
        let mut state = self.attempt.driver.inbox.state.lock();
        if let Some((from, payload)) = state.pop_computation_message() {
            return Some(Event::Message(from, payload));
        }
        if self.seen_attempt_change_count.replace(state.attempt_change_count) != Some(state.attempt_change_count) {
            let moved_on = state.find_peers(|peer| peer.attempt > self.attempt.id);
            let present = self.present.intersection(&self.connected.borrow_and_update()).difference(&moved_on);
            self.absent.extend(self.present.difference(&present).iter());
            self.present = present;
        }
        self.absent.pop().map(Event::Disconnected)
    }
}

impl Channel for AttemptChannel<'_> {
    fn send(&self, to: ServerId, step: Step, payload: Vec<u8>) {
        self.attempt.send_message(to, step.get_name(), MessageKind::Computation, &payload);
    }

    fn send_dealing(&self, to: ServerId, step: Step, payload: Vec<u8>) {
        let (kind, class) = (MessageKind::Computation, FrameClass::Cancellable);
        self.attempt.send_classified_message(to, step.get_name(), kind, class, &payload);
    }

    fn cancel_dealings(&self) {
        self.attempt.cancel_dealings();
    }

    fn pull(&self, from: ServerId) {
        self.attempt.context.mesh.pull_frames(from);
    }

    fn probe_servers(&self, servers: &ServerSet) {
        self.attempt.context.mesh.probe_peers(servers);
    }

    fn is_probe_unanswered(&self, server: ServerId) -> bool {
        self.attempt.context.mesh.is_probe_unanswered(server)
    }

    fn get_unresponsive_servers(&self) -> ServerSet {
        self.attempt.context.mesh.get_unresponsive_peers()
    }

    #[cfg(feature = "lab")]
    fn get_interceptor(&self) -> &dyn qpost_mpc::lab::Interceptor {
        self.attempt.context.observer.get_session_interceptor()
    }

    fn is_congested(&mut self) -> bool {
        let context = self.attempt.context;
        self.traffic_sample
            .has_exceeded_rate(&context.traffic, CONGESTED_UTILIZATION * context.link_bytes_per_second as f64)
    }

    async fn receive(&mut self) -> Event {
        let inbox = &self.attempt.driver.inbox;
        loop {
            let (message_queued, peers_changed) = (inbox.message_queued.notified(), inbox.peers_changed.notified());
            if let Some(event) = self.poll_event() {
                return event;
            }
            tokio::select! {
                biased;
                () = message_queued => {}
                () = peers_changed => {}
                Ok(()) = self.connected.changed() => self.seen_attempt_change_count = None,
            }
        }
    }
}
