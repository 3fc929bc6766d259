//! Summarizes the server's state for its observer.

use qpost_dropbox::Encoding;
use qpost_protocol::code::Code;
use qpost_protocol::schedule::STATUS_TIME;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Range;

use super::Monitoring;
use super::run_monitoring;
use crate::context::Context;
use crate::ledger::{ANNOUNCEMENT_ROUNDS, LedgerState};
use crate::transport::Topic;
use crate::{ByteCounts, REACHABILITY_ACTION, ReencodingStatus, ServerError, ServerStatus};

fn count_sent_bytes_by_step(monitoring: &Monitoring) -> BTreeMap<String, u64> {
    let mut sent_bytes = monitoring.context.progress.lock().sent_bytes_by_step.clone();
    // Consensus and repair send through the mesh directly.
    for (topic, totals) in monitoring.context.traffic.get_topic_totals() {
        for (direct_topic, step) in [(Topic::Consensus, "ledger"), (Topic::Repair, "repair")] {
            if topic == direct_topic as u8 {
                *sent_bytes.entry(step).or_default() += totals.bytes_sent;
            }
        }
    }
    sent_bytes.into_iter().map(|(step, byte_count)| (step.to_owned(), byte_count)).collect()
}

pub fn report_status(monitoring: &Monitoring) {
    #[cfg(feature = "lab")]
    crate::lab::report_ledger(&monitoring.context, &monitoring.dropbox);
    monitoring.context.observer.observe_status(&build_status(monitoring));
}

/// Returns whether this server is a member, and `state` has another incarnation of it.
pub(super) fn has_provisional_votes(context: &Context, state: &LedgerState) -> bool {
    state.members.contains_key(&context.id)
        && state.get_recorded_incarnation(context.id) != context.ledger.get_own_incarnation()
}

/// Returns the reason why the incarnation of this member stays unrecorded, once the ledger has stalled.
fn describe_provisional_votes(context: &Context, state: &LedgerState) -> Option<String> {
    let is_waiting = context.ledger.is_caught_up()
        && has_provisional_votes(context, state)
        && context.get_round().saturating_sub(state.round) > ANNOUNCEMENT_ROUNDS;
    is_waiting.then(|| {
        format!(
            "this server has lost its consensus log, and the ledger needs {} of {} members that have theirs, or a restart",
            state.members.len() / 2 + 1,
            state.members.len()
        )
    })
}

pub fn build_status(monitoring: &Monitoring) -> ServerStatus {
    let view = monitoring.context.get_view();
    let (state, codes) = (&view.state, &view.state.codes);
    let list_missing_rows = |lanes| {
        // No row of 0.1.0 is re-encoded before the checkpoint.
        let v1_codes = state.v1_codes.iter().filter(|_| view.is_checkpoint_due()).map(|&code| Encoding::V1(code));
        let encodings = Vec::from_iter(v1_codes.chain([Encoding::Striped(Code::from_lanes(lanes))]));
        monitoring.dropbox.find_absent_rows(&encodings, state.rows.clone())
    };
    let count_rows = |ranges: &[Range<u64>]| ranges.iter().map(|rows| rows.end - rows.start).sum::<u64>();
    let (missing_rows, lost_rows) =
        (list_missing_rows(codes.polled_lanes), monitoring.attempts.lost_rows.lock().clone());
    let repairable_rows = Vec::from_iter(missing_rows.iter().flat_map(|rows| lost_rows.list_other_rows(rows)));
    let totals = monitoring.context.traffic.get_totals();
    let sent_bytes_by_step = count_sent_bytes_by_step(monitoring);
    let (rounds_served, waiting_reason, contacts) = {
        let progress = monitoring.context.progress.lock();
        (
            progress.rounds_served,
            progress.waiting_reason.clone(),
            monitoring.contacts.lock().build_summary(&monitoring.context.environment.clock),
        )
    };
    // The ledger of a server that has left the membership ends before the next epoch's certificate.
    let waiting_reason = match (state.has_current_certificate(monitoring.context.get_round())
        && !Monitoring::is_certified_epoch_refused(state, state.round))
        || waiting_reason.as_ref().is_some_and(|reason| reason.ends_with(REACHABILITY_ACTION))
        || !monitoring.context.ledger.is_caught_up()
    {
        true => waiting_reason,
        false => Some(format!(
            "the epoch has no current certificate: {} of {} signers must have their keys",
            state.chain.get_signers().get_quorum().div_ceil(state.chain.get_max_weight()),
            state.chain.signer_ids.len()
        )),
    };
    let lead_reason = state
        .find_epoch_lead(monitoring.context.get_round())
        .map(|round_count| format!("the ledger is {round_count} rounds ahead of this machine's clock"));
    let is_fenced = monitoring.context.is_fenced();
    let restart_reason = is_fenced.then(|| {
        "the network was restarted, and has not admitted this server: it is stalled or unreachable, or this server is \
         revoked or replaced"
            .to_owned()
    });
    let checkpoint_reason = view
        .is_checkpoint_due()
        .then(|| "the upgrade needs over two thirds of the members to run this release".to_owned());
    let waiting_reason = restart_reason
        .or(checkpoint_reason)
        .or(lead_reason)
        .or(describe_provisional_votes(&monitoring.context, state))
        .or(waiting_reason);
    ServerStatus {
        id: monitoring.context.id,
        unix_millis: monitoring.context.environment.clock.get_unix_millis(),
        round: monitoring.context.get_round(),
        round_millis: monitoring.context.parameters.round_millis,
        last_committed_round: state.committed.as_ref().map(|committed| committed.round),
        rounds_served,
        ledger_height: state.height,
        is_caught_up: monitoring.context.ledger.is_caught_up(),
        is_member: !is_fenced && state.find_member(&monitoring.context.identity.admission).is_some(),
        epoch: state.epoch.number,
        is_key_holder: monitoring.epoch_keys.find_epoch_key(&state.epoch).is_some(),
        is_signer_key_needed: state.is_signer_key_needed(monitoring.context.id),
        member_count: state.members.len(),
        connected_count: monitoring.context.mesh.get_connected().len(),
        quorum: state.get_round_quorum(),
        threshold: state.threshold,
        retained_row_count: state.rows.end - state.rows.start,
        missing_row_count: count_rows(&missing_rows),
        lost_row_count: count_rows(&missing_rows) - count_rows(&repairable_rows),
        code_lanes: codes.polled_lanes,
        reencoding: state.is_reencoding().then(|| ReencodingStatus {
            target_lanes: codes.target_lanes,
            missing_row_count: count_rows(&list_missing_rows(codes.target_lanes)),
            complete_member_count: state.reencoding.complete_members.len(),
        }),
        waiting_reason,
        disk_failure: None,
        contacts,
        socket_bytes: ByteCounts { sent: totals.bytes_sent, received: totals.bytes_received },
        sent_bytes_by_step,
        received_repair_bytes: (monitoring.context.traffic.get_topic_totals().into_iter())
            .find_map(|(topic, totals)| (topic == Topic::Repair as u8).then_some(totals.bytes_received))
            .unwrap_or(0),
        idle_poll_round_count: monitoring.count_idle_poll_rounds(),
        attempts: monitoring.attempts.list_traces(),
    }
}

/// Reports the status at start-up and at the middle of each round.
async fn report_periodically(monitoring: &Monitoring) -> Infallible {
    loop {
        report_status(monitoring);
        let round = monitoring.context.get_round();
        let is_past_middle = monitoring.context.environment.clock.get_unix_millis()
            >= monitoring.context.parameters.get_round_time(round, STATUS_TIME);
        monitoring.context.sleep_until_round_time(round + u64::from(is_past_middle), STATUS_TIME).await;
    }
}

/// Takes the measurements that the status needs, and reports it.
pub async fn run_status_reports(monitoring: &Monitoring) -> Result<Infallible, ServerError> {
    tokio::select! {
        biased;
        never = report_periodically(monitoring) => Ok(never),
        never = run_monitoring(monitoring) => Ok(never),
    }
}
