//! The computation of an attempt.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::time::Duration;

use qpost_mpc::layer::{SessionKeys, get_spare_count};
use qpost_mpc::{Session, SessionConfig, Step};
use qpost_protocol::Digest;
use qpost_protocol::codec::hash_value;
use qpost_protocol::keys::NetworkId;
use qpost_protocol::lineage::Lineage;
use qpost_protocol::schedule::Timeouts;
use serde::Serialize;
use tokio::time::Instant;

use super::channel::AttemptChannel;
use super::inbox::AttemptId;
use super::overload::Pause;
use super::{Attempt, Manifest};
use crate::transport::Topic;

/// After a session of this many rounds, its pipeline pauses for half as long. The next one would otherwise fill the links at once, and
/// delay rows, mailboxes and polls until its end.
const LONG_SESSION_ROUNDS: u32 = 4;
/// The same if polls starve under overload, whatever the announced links are.
const LONG_OVERLOADED_SESSION_ROUNDS: u32 = 2;
const MIN_PAUSE_ROUNDS: u32 = 4;

/// A session whose evidence and trace are recorded however it ends, also when the attempt is cancelled.
pub struct AttemptSession<'a> {
    attempt: &'a Attempt<'a>,
    session: Session<AttemptChannel<'a>>,
}

impl Attempt<'_> {
    /// Starts the computation. Only servers with equal manifests can take part in the same one.
    pub fn start_session<Inputs: Serialize>(&self, manifest: &Manifest<Inputs>) -> AttemptSession<'_> {
        let (state, Timeouts { tick, straggler, overdue, exchange, .. }) = (self.get_agreed_state(), self.timeouts);
        let links = self.driver.inbox.state.lock().collect_links(&manifest.participants);
        self.context.mesh.set_peer_rates(links.get_download_rates());
        self.context.mesh.set_slow_peers(links.find_slow_servers());
        self.context.progress.lock().light_servers = manifest.light_servers.clone();
        self.trace.lock().leader = Some(manifest.leader);
        _ = self.participants.set(manifest.participants.clone());
        let latest = self.context.get_view();
        let verifying_keys =
            latest.state.members.iter().map(|(&id, member)| (id, member.admission.keys.value.verifying_key)).collect();
        let config = SessionConfig {
            own_id: self.context.id,
            participants: manifest.participants.clone(),
            leader: manifest.leader,
            threshold: state.threshold,
            member_count: state.members.len(),
            known_member_count: self.state.members.len(),
            quorum: self.get_agreed_quorum(),
            light_servers: manifest.light_servers.clone(),
            lagging_servers: links.find_lagging_servers(),
            slow_upload_rates: links.list_slow_upload_rates(state.threshold),
            spare_dealer_count: get_spare_count(manifest.participants.len()),
            dealer_rotation: (self.id.round as u32).wrapping_add(self.id.index.into()),
            dealer_delays: manifest.participants.iter().zip(manifest.dealer_delays.iter().copied()).collect(),
            slice_weights: None,
            has_recent_failure: *self.driver.failure_count.lock() > 0
                || self.driver.history.has_recent_failure(self.id.round),
            is_robust: manifest.is_robust,
            keys: Arc::new(SessionKeys { signing_key: self.context.identity.seed.get_signing_key(), verifying_keys }),
            label: compute_session_label(state.network, self.context.lineage, (self.driver.topic, self.id), manifest),
            timeouts: qpost_mpc::Timeouts { tick, straggler, overdue, step: exchange },
            min_bytes_per_second: links.get_min_awaited_rate(&manifest.light_servers, state.threshold),
        };
        let channel = AttemptChannel::new(self, manifest.participants.clone());
        let session = Session::new(channel, config, self.context.environment.entropy.create_rng());
        _ = self.transfer_millis.set(session.get_transfer_counter());
        AttemptSession { attempt: self, session }
    }
}

/// Returns the start of an attempt's transcript. Polls and preparations have stage 0 in every lineage, so `id` does not imply `lineage`.
fn compute_session_label(
    network: NetworkId,
    lineage: Lineage,
    (topic, id): (Topic, AttemptId),
    manifest: &impl Serialize,
) -> Digest {
    hash_value("attempt", &(network, lineage, topic as u8, id, manifest))
}

impl<'a> Deref for AttemptSession<'a> {
    type Target = Session<AttemptChannel<'a>>;

    fn deref(&self) -> &Self::Target {
        &self.session
    }
}

impl DerefMut for AttemptSession<'_> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.session
    }
}

impl Drop for AttemptSession<'_> {
    fn drop(&mut self) {
        let (attempt, trace) = (self.attempt, self.session.get_trace());
        attempt.driver.evidence.add_accused(&self.session.get_evidence().accused);
        attempt.driver.history.record_corrected_dealers(attempt.id.round, self.session.get_corrected_dealers());
        if self.session.has_stalled_slices() {
            *attempt.driver.slice_failure_round.lock() = Some(attempt.id.round);
        }
        let senders = self.session.get_over_budget_senders();
        if !senders.is_empty() {
            tracing::warn!(round = attempt.id.round, ?senders, "dropped early messages above the computation's quota");
        }
        trace.iter().for_each(|wait| attempt.record_wait(wait.step.get_name(), wait.duration, &wait.late_servers));
        if let Some((step, start)) = self.session.get_pending_wait() {
            attempt.record_wait(step.get_name(), start.elapsed(), &Default::default());
        }
        let round_duration = attempt.context.parameters.get_round_duration();
        // A suspended process has long waits too.
        let duration = attempt.get_transfer_time().min(trace.iter().map(|wait| wait.duration).sum());
        let running_duration: Duration =
            trace.iter().map(|wait| wait.duration.saturating_sub(wait.paused_duration)).sum();
        if attempt.driver.topic == Topic::Round {
            *attempt.driver.history.has_long_shuffle.lock() = running_duration > round_duration;
        }
        let has_slow_links = duration > LONG_SESSION_ROUNDS * round_duration;
        let long_duration = [
            has_slow_links.then_some(duration),
            (running_duration > LONG_OVERLOADED_SESSION_ROUNDS * round_duration && attempt.driver.is_starving_polls())
                .then_some(running_duration),
        ];
        if let Some(duration) = long_duration.into_iter().flatten().next() {
            let end = Instant::now() + (duration / 2).max(MIN_PAUSE_ROUNDS * round_duration);
            let first_poll_round = attempt.context.get_round().saturating_sub(1);
            *attempt.driver.pause.lock() = Some(Pause { end, first_poll_round, has_slow_links });
        }
        let layer_count = trace.iter().filter(|wait| wait.step == Step::DegreeCheck).count();
        let late_count = trace.iter().filter(|wait| wait.late_servers.contains(attempt.context.id)).count();
        // The others wait for a server that pauses while it deals, so it is rarely late.
        let paused_duration: Duration = trace.iter().map(|wait| wait.paused_duration).sum();
        let has_paused = paused_duration > attempt.context.timeouts.straggler
            && 4 * paused_duration > trace.iter().map(|wait| wait.duration).sum();
        // One delay can make a server late for two layers, which are all that most polls have.
        if has_paused || (late_count > 2 && 2 * late_count >= layer_count) {
            attempt.driver.history.record_lag(attempt.id.round);
        }
    }
}

#[cfg(test)]
mod tests {
    use qpost_protocol::keys::VerifyingKey;

    use super::*;

    #[test]
    fn equal_poll_attempts_of_two_lineages_have_different_transcripts() {
        let attempt = (Topic::Poll, AttemptId::from_round(0, 5));
        let compute_label = |lineage| compute_session_label(VerifyingKey([1; 32]), lineage, attempt, &());
        assert_ne!(compute_label(0), compute_label(1 << 40));
    }
}
