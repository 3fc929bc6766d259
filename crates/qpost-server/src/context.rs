//! The lowest layer of a running server: its identity, clock, mesh and ledger. It has no module's state.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;
use qpost_net::{FrameClass, Mesh, Traffic};
use qpost_protocol::codec::encode;
use qpost_protocol::lineage::Lineage;
use qpost_protocol::parameters::Parameters;
use qpost_protocol::schedule::Timeouts;
use qpost_protocol::wire::Refusal;
use qpost_protocol::{Round, ServerId, ServerSet};
use qpost_runtime::Environment;

use crate::identity::Identity;
use crate::ledger::{Action, Ledger, LedgerView, Transaction};
use crate::lineage::Fence;
use crate::transport::Topic;
use crate::{Observer, Phase, ServerError, ServerEvent};

/// The rounds by which an attempt may be ahead of both this server's clock and its ledger.
const MAX_ROUND_LEAD: Round = 2;

/// Counters for the status.
#[derive(Default)]
pub struct Progress {
    /// The members with the slowest links in the latest attempt.
    pub light_servers: ServerSet,
    pub rounds_served: u64,
    pub waiting_reason: Option<String>,
    pub sent_bytes_by_step: BTreeMap<&'static str, u64>,
}

pub struct Context {
    pub id: ServerId,
    pub identity: Identity,
    pub environment: Environment,
    /// The parameters at start-up. Use it only for those that never change while the tasks run.
    pub parameters: Parameters,
    pub timeouts: Timeouts,
    /// The rate at which this server writes to the others.
    pub link_bytes_per_second: u64,
    /// The rate at which the others together may write to this server.
    pub download_bytes_per_second: u64,
    pub prefers_light_work: Arc<AtomicBool>,
    pub observer: Arc<dyn Observer>,
    pub mesh: Mesh,
    pub traffic: Traffic,
    pub ledger: Ledger,
    /// The lineage of the ledger.
    pub lineage: Lineage,
    pub fence: Fence,
    pub progress: Mutex<Progress>,
    /// The latest submissions of which this server has verified two sharings.
    pub copied_submissions: tokio::sync::watch::Sender<Vec<qpost_protocol::SubmissionId>>,
    /// The highest round that [`Self::get_round`] has returned.
    pub highest_round: AtomicU64,
}

impl Context {
    /// Returns the ledger's latest state.
    pub fn get_view(&self) -> Arc<LedgerView> {
        self.ledger.get_view()
    }

    /// Returns whether a restart has superseded the ledger. The server then keeps its data, but serves no client.
    pub fn is_fenced(&self) -> bool {
        self.fence.get_lineage() > self.lineage
    }

    /// Returns the lineage of the ledger or of the fence, whichever is higher.
    pub fn get_highest_lineage(&self) -> Lineage {
        self.lineage.max(self.fence.get_lineage())
    }

    /// Returns the current round by this server's clock.
    pub fn get_round(&self) -> Round {
        let round = self.parameters.get_round_at(self.environment.clock.get_unix_millis());
        self.highest_round.fetch_max(round, Ordering::Relaxed);
        round
    }

    /// Returns the latest round that this server's clock or the latest block justifies.
    pub fn get_latest_plausible_round(&self) -> Round {
        self.get_round().max(self.get_view().state.round).saturating_add(MAX_ROUND_LEAD)
    }

    /// Fails once the clock has been set back by more than a round. Any task may then hold a future round or wait for it,
    /// so all of them must restart. The same holds once an order has moved the start of round 0.
    pub async fn watch_clock(&self) -> Result<Infallible, ServerError> {
        loop {
            if let round_count @ 2.. = self.highest_round.load(Ordering::Relaxed).saturating_sub(self.get_round()) {
                return Err(ServerError::ClockSetBack(round_count));
            }
            if self.get_view().state.get_parameters().start_unix_millis != self.parameters.start_unix_millis {
                return Err(ServerError::StartTimeChanged);
            }
            tokio::time::sleep(self.parameters.get_round_duration() / 4).await;
        }
    }

    /// Returns the time since the deadline of `round`, which is negative before it.
    pub fn get_millis_after_deadline(&self, round: Round) -> i64 {
        self.environment.clock.get_unix_millis().wrapping_sub(self.parameters.get_round_time(round, 1.0)).cast_signed()
    }

    pub fn has_round_time_passed(&self, round: Round, fraction: f64) -> bool {
        self.environment.clock.get_unix_millis() > self.parameters.get_round_time(round, fraction)
    }

    pub async fn sleep_until_round_time(&self, round: Round, fraction: f64) {
        self.environment.clock.sleep_until(self.parameters.get_round_time(round, fraction)).await;
    }

    /// Waits until this server has caught up with the ledger, is in its membership, and has a current certificate.
    /// Without one, the ledger may be a fork to which former servers have led this server. A fenced server waits forever.
    pub async fn wait_for_membership(&self) -> Arc<LedgerView> {
        self.ledger.wait_until_caught_up().await;
        self.ledger
            .wait_for_state(|state| {
                !self.is_fenced()
                    && state.find_member(&self.identity.admission).is_some()
                    && state.has_current_certificate(self.get_round())
            })
            .await
    }

    /// Returns this server and the connected ones, except those that have failed a probe.
    pub fn get_responsive_servers(&self) -> ServerSet {
        self.mesh.get_connected().difference(&self.mesh.get_unresponsive_peers())
    }

    /// Sends `payload`, and counts its bytes under `step`.
    pub fn send_payload(&self, to: ServerId, topic: Topic, step: &'static str, payload: Vec<u8>) {
        self.send_classified_payload(to, topic, topic.get_frame_class(), step, payload);
    }

    /// Like [`Self::send_payload`], with another `class` than that of `topic`.
    pub fn send_classified_payload(
        &self,
        to: ServerId,
        topic: Topic,
        class: FrameClass,
        step: &'static str,
        #[cfg_attr(not(feature = "lab"), expect(unused_mut))] mut payload: Vec<u8>,
    ) {
        if to != self.id {
            #[cfg(feature = "lab")]
            self.observer.intercept_payload(to, step, &mut payload);
            *self.progress.lock().sent_bytes_by_step.entry(step).or_default() += payload.len() as u64;
        }
        self.mesh.send_with_priority(to, topic.get_priority(), class, topic as u8, payload.into());
    }

    /// Sends `payload` to every connected server, including this one.
    pub fn broadcast_payload(&self, topic: Topic, step: &'static str, payload: &[u8]) {
        self.mesh.get_connected().iter().for_each(|to| self.send_payload(to, topic, step, payload.to_vec()));
    }

    /// Offers `transaction` to all proposers, if it is valid in the latest state.
    pub fn propose_transaction(&self, transaction: &Transaction) -> Result<(), Refusal> {
        if self.ledger.needs_broadcast(transaction, self.get_round())? {
            self.broadcast_payload(Topic::Transaction, "ledger", &encode(transaction));
        }
        Ok(())
    }

    /// Tells all servers that this one has fsynced its shares of `action`.
    pub fn announce_action(&self, action: Action) {
        self.broadcast_payload(Topic::Held, "ledger", &encode(&self.ledger.add_own_action(action)));
    }

    pub fn report_phase(&self, round: Round, phase: Phase) {
        tracing::debug!(round, ?phase, millis_after_deadline = self.get_millis_after_deadline(round), "phase started");
        self.observer.observe_event(&ServerEvent::PhaseStarted { round, phase });
    }

    pub fn report_abort(&self, round: Round, phase: Phase, error: &impl std::fmt::Display) {
        tracing::warn!(round, ?phase, %error, "attempt aborted");
        self.observer.observe_event(&ServerEvent::AttemptAborted { round, phase, reason: error.to_string() });
    }
}
