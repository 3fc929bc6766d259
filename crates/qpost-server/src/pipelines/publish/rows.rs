//! After a commit, the holders of the shuffled bodies send each server shares of its new rows.
//!
//! A quorum and a few spares send them or their checksum unasked, and a server that cannot decode requests more. Holders
//! keep the bodies until the next commit, which only servers with these rows announce.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use qpost_field::{Elements, Fp};
use qpost_mpc::{BodyLayout, RowEncoder, RowPart, decode_rows};
use qpost_protocol::code::Code;
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::parameters::get_dealer_quorum;
use qpost_protocol::{ServerId, ServerSet};
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use super::Publisher;
use super::arrivals::Arrivals;
use crate::ledger::{CommittedRound, LedgerState};
use crate::transport::{DropCounter, RoundQuota, Topic, TrafficSample};
use crate::{Phase, ServerError};

/// The elements that all senders together may have stored. Each member gets an equal part, or else one message
/// for each stored code, which the frame limits bound.
const INBOX_BUDGET_ELEMENTS: usize = 128 << 20;
/// The requests that a holder answers per server and round.
const MAX_REQUESTS_PER_ROUND: usize = 4;
/// The part of its rate above which a link is saturated. Missing shares are then queued, and a request would add to them.
const SATURATED_UTILIZATION: f64 = 0.75;

#[derive(Serialize, Deserialize)]
struct RowMessage {
    /// The stage of the commit.
    stage: u64,
    code: Code,
    /// The sender's shares of the receiver's rows, or `None` in a request.
    shares: Option<RowPart>,
}

/// One sender's shares, by stage and code.
type SenderShares = BTreeMap<(u64, Code), RowPart>;

/// The messages of the latest commit, and those of the next one that arrive before its block.
#[derive(Default)]
pub struct RowInbox {
    shares: Mutex<BTreeMap<ServerId, SenderShares>>,
    pub shares_added: Notify,
    /// The stage, code and sender of each unanswered request.
    requests: Mutex<BTreeSet<(u64, Code, ServerId)>>,
    request_quota: RoundQuota<ServerId>,
    drop_counter: DropCounter,
    /// Signals a request, or that this server has stored shares.
    pub sender_wakeup: Notify,
}

/// Stores a request or the shares of a member.
pub fn deliver_row_message(publisher: &Publisher, sender: ServerId, message: &[u8]) {
    let (inbox, view, round) = (&publisher.row_inbox, publisher.context.get_view(), publisher.context.get_round());
    let Ok(RowMessage { stage, code, shares }) = decode(message) else { return };
    let stages = view.state.committed.as_ref().map_or(0, |committed| committed.stage)..=view.state.stage;
    if !stages.contains(&stage) || !view.state.members.contains_key(&sender) {
        return;
    }
    if let Some(shares) = shares {
        let mut all_shares = inbox.shares.lock();
        let stored = all_shares.entry(sender).or_default();
        stored.retain(|&(stored_stage, _), _| stored_stage >= stage);
        let element_count =
            stored.values().chain([&shares]).filter_map(RowPart::get_shares).map(<[_]>::len).sum::<usize>();
        if element_count <= INBOX_BUDGET_ELEMENTS / view.state.members.len()
            || stored.len() <= view.state.codes.stored_lanes.len()
        {
            stored.insert((stage, code), shares);
            inbox.shares_added.notify_one();
        } else {
            inbox.drop_counter.record_drop("rows", sender, message.len());
        }
    } else if inbox.request_quota.use_resource(round, sender, 1, MAX_REQUESTS_PER_ROUND) {
        inbox.requests.lock().insert((stage, code, sender));
        inbox.sender_wakeup.notify_one();
    }
}

impl RowInbox {
    /// Moves the shares of `stage` in `code` to `received`, and drops those of earlier stages.
    fn take_shares(&self, stage: u64, code: Code, received: &mut BTreeMap<ServerId, RowPart>) {
        self.shares.lock().retain(|&sender, stored| {
            received.extend(stored.remove(&(stage, code)).map(|shares| (sender, shares)));
            stored.retain(|&(stored_stage, _), _| stored_stage >= stage);
            !stored.is_empty()
        });
    }
}

/// Returns `None` unless the row sender with `sender_index` sends unasked to the member with `receiver_index`, and then
/// whether a checksum suffices. Each member has another run of the senders.
fn find_first_part(
    state: &LedgerState,
    layout: BodyLayout,
    sender_index: usize,
    receiver_index: usize,
) -> Option<bool> {
    let count = state.commits.row_senders.len();
    let sender_count = layout.count_first_senders(count, state.threshold);
    let rank = (sender_index + count - receiver_index * count / state.members.len()) % count;
    (rank < sender_count).then_some(rank + state.threshold >= sender_count)
}

/// Returns the members to which `sender` sends unasked, each with whether a checksum suffices.
fn list_first_receivers(state: &LedgerState, layout: BodyLayout, sender: ServerId) -> Vec<(ServerId, bool)> {
    let Some(sender_index) = state.commits.row_senders.iter().position(|id| id == sender) else { return Vec::new() };
    let members = state.members.keys().enumerate();
    members.filter_map(|(index, &id)| Some((id, find_first_part(state, layout, sender_index, index)?))).collect()
}

/// Returns the holders that send to `receiver` unasked.
fn list_first_senders(state: &LedgerState, layout: BodyLayout, receiver: ServerId) -> Vec<ServerId> {
    let Some(receiver_index) = state.members.keys().position(|&id| id == receiver) else { return Vec::new() };
    let senders = state.commits.row_senders.iter().enumerate();
    senders.filter_map(|(index, id)| find_first_part(state, layout, index, receiver_index).and(Some(id))).collect()
}

/// Sends each of `receivers` this server's shares of its rows in the given code, or their checksum if its flag is set.
async fn send_shares(
    publisher: &Publisher,
    (stage, layout): (u64, BodyLayout),
    bodies: &Arc<Elements>,
    receivers: BTreeMap<(Code, ServerId), bool>,
) {
    let (bodies, mut rng) = (bodies.clone(), publisher.context.environment.entropy.create_rng());
    let encode_messages = move || {
        let mut encoders = BTreeMap::new();
        Vec::from_iter(receivers.into_iter().filter_map(|((code, receiver), is_checksum)| {
            let encoder = encoders.entry(code).or_insert_with(|| RowEncoder::new(layout, (*bodies).clone(), code));
            let encoder = encoder.as_ref()?;
            let shares = Some(if is_checksum {
                encoder.encode_checksum(receiver, &mut rng)
            } else {
                encoder.encode_shares(receiver)
            });
            Some((receiver, encode(&RowMessage { stage, code, shares })))
        }))
    };
    for (receiver, message) in publisher.context.environment.run_blocking(encode_messages).await {
        publisher.context.send_payload(receiver, Topic::Rows, "rows", message);
    }
}

/// Sends the shares of each commit that this server holds.
pub async fn run_row_sender(publisher: &Publisher) -> Result<Infallible, ServerError> {
    let (context, inbox) = (&publisher.context, &publisher.row_inbox);
    let (initial_stage, mut held): (_, Option<(u64, Arc<Elements>)>) = (context.get_view().state.stage, None);
    // By code and receiver, the connection and the time of the latest shares of the held commit.
    let mut served = BTreeMap::<_, (Option<u64>, Instant)>::new();
    loop {
        let view = context.get_view();
        let (state, codes) = (&view.state, view.state.codes.list_stored_codes());
        let requests = Vec::from_iter(inbox.requests.lock().extract_if(.., |&(stage, ..)| stage < state.stage));
        if let Some((&CommittedRound { stage, round, .. }, layout)) = state.find_committed_bodies() {
            let requests = requests.into_iter().filter(|request| request.0 == stage && codes.contains(&request.1));
            let mut receivers = BTreeMap::new();
            if held.as_ref().is_none_or(|&(held_stage, _)| held_stage != stage) {
                held = publisher.results.load_round_shares(state).await.map(|shares| (stage, Arc::new(shares.bodies)));
                served.clear();
                if held.is_some() && stage >= initial_stage {
                    context.report_phase(round, Phase::Publish);
                    let members = list_first_receivers(state, layout, context.id);
                    receivers.extend(
                        codes
                            .iter()
                            .flat_map(|&code| members.iter().map(move |&(id, is_checksum)| ((code, id), is_checksum))),
                    );
                }
            }
            // A copy of shares that are still queued would only delay them. If a full queue or a lagging receiver has dropped
            // them, other holders can answer, and this one does a round later.
            let may_be_queued = |key: &(Code, ServerId)| {
                served.get(key).is_some_and(|&(connection_id, time)| {
                    connection_id == context.mesh.get_connection_id(key.1)
                        && time.elapsed() < context.parameters.get_round_duration()
                })
            };
            let requests = requests.map(|(_, code, receiver)| (code, receiver)).filter(|key| !may_be_queued(key));
            receivers.extend(requests.map(|key| (key, false)));
            if let Some((_, bodies)) = held.as_ref().filter(|_| !receivers.is_empty()) {
                let keys = receivers.iter().filter(|&(_, is_checksum)| !is_checksum).map(|(&key, _)| key);
                served.extend(keys.map(|key| (key, (context.mesh.get_connection_id(key.1), Instant::now()))));
                send_shares(publisher, (stage, layout), bodies, receivers).await;
            }
        }
        tokio::select! {
            biased;
            _ = context.ledger.wait_for_block(state.height) => {}
            () = inbox.sender_wakeup.notified() => {}
        }
    }
}

/// Returns once this server has fsynced the rows of the latest commit of `state` in `code`, whether it has decoded or
/// repaired them.
///
/// Unless `is_commit_new`, this server was stopped or behind when the holders sent their shares.
async fn receive_rows(
    publisher: &Publisher,
    state: &LedgerState,
    code: Code,
    is_commit_new: bool,
) -> Result<(), ServerError> {
    let Some((&CommittedRound { stage, ref participants, .. }, layout)) = state.find_committed_bodies() else {
        return Ok(());
    };
    let (context, threshold, store) = (&publisher.context, state.threshold, publisher.dropbox.open_code(code));
    let (first_row, quorum) = (state.rows.end - layout.get_row_count(), get_dealer_quorum(threshold, layout.degree));
    let (mut received, mut required_count) = (Arc::new(BTreeMap::new()), 0);
    let expected_bytes = quorum * layout.get_message_elements(code) * size_of::<Fp>();
    let transfer_time = Duration::from_secs_f64(expected_bytes as f64 / context.link_bytes_per_second as f64);
    let min_request_interval = context.timeouts.message + transfer_time.min(context.timeouts.step / 2);
    let mut request_interval = context.mesh.get_timeout_factor() * min_request_interval;
    let mut request_time = Instant::now() + request_interval;
    let (mut traffic_sample, start) = (TrafficSample::new(context), Instant::now());
    let senders = list_first_senders(state, layout, context.id).into_iter().filter(|_| is_commit_new);
    let connection_ids = senders.filter_map(|id| Some((id, context.mesh.get_connection_id(id)?)));
    let mut arrivals = Arrivals::new(threshold, connection_ids.collect());
    while !store.has_rows(first_row.max(state.rows.start)..state.rows.end) {
        publisher.row_inbox.take_shares(stage, code, Arc::make_mut(&mut received));
        let mut rng = context.environment.entropy.create_rng();
        let share_senders =
            ServerSet::from_iter(received.iter().filter_map(|(&id, part)| part.get_shares().and(Some(id))));
        if received.len() + share_senders.len() >= required_count
            && received.len() >= quorum
            && share_senders.len() > layout.degree
        {
            // Each failure costs a decoding, so the next one waits for several further shares or for the timeout.
            required_count = received.len() + share_senders.len() + threshold.div_ceil(4);
            let (received, store, target) = (received.clone(), store.clone(), (code, context.id));
            let store_rows = move || {
                let rows = decode_rows(layout, target, &received, threshold, &mut rng);
                rows.map_or(Ok(()), |rows| store.write_rows(first_row, &rows.concat()))
            };
            context.environment.run_blocking(store_rows).await?;
        } else if timeout_at(request_time, publisher.row_inbox.shares_added.notified()).await.is_err()
            || Instant::now() >= request_time
        {
            // Under overload, the earlier requests and their answers are still queued.
            request_interval = match context.mesh.is_overloaded() {
                true => (2 * request_interval).min(context.timeouts.attempt),
                false => min_request_interval,
            };
            (request_time, required_count) = (Instant::now() + request_interval, 0);
            let senders = received.keys().copied().collect();
            let are_shares_under_way = arrivals.record_timeout(&senders, |id| context.mesh.get_connection_id(id))
                && start.elapsed() + request_interval < context.mesh.get_timeout_factor() * 2 * context.timeouts.step;
            let saturated_rate = SATURATED_UTILIZATION * context.link_bytes_per_second as f64;
            if traffic_sample.has_exceeded_rate(&context.traffic, saturated_rate) || are_shares_under_way {
                continue;
            }
            let candidates = participants.intersection(&context.get_responsive_servers());
            // With `threshold` shares beyond the quorum, as many wrong ones are corrected.
            let request_count = quorum.saturating_sub(share_senders.len()) + threshold;
            for holder in candidates.difference(&share_senders).iter().sample(&mut rng, request_count) {
                context.send_payload(
                    holder,
                    Topic::Rows,
                    "row request",
                    encode(&RowMessage { stage, code, shares: None }),
                );
            }
        }
    }
    #[cfg(feature = "lab")]
    if let Ok(shares) = store.read_rows(first_row..state.rows.end) {
        context.observer.observe_rows(code, first_row, layout.lines, &shares);
    }
    Ok(())
}

/// Stores the rows of each commit. They count as received once the polled code and the target code have them, so the next
/// commit proves that a quorum holds them in the code that will replace the other.
pub async fn run_row_receiver(publisher: &Publisher) -> Result<Infallible, ServerError> {
    let mut previous_stage = None;
    loop {
        let view = publisher.context.get_view();
        let state = &view.state;
        let mut required_codes = Vec::from([state.codes.polled_lanes, state.codes.target_lanes].map(Code::from_lanes));
        required_codes.dedup();
        let is_commit_new = previous_stage.replace(state.stage) >= state.committed.as_ref().map(|commit| commit.stage)
            && publisher.context.ledger.is_caught_up();
        let receive_codes = async {
            for &code in &required_codes {
                receive_rows(publisher, state, code, is_commit_new).await?;
            }
            publisher.received_row_count.send_replace(state.rows.end);
            for code in state.codes.list_stored_codes().into_iter().filter(|code| !required_codes.contains(code)) {
                receive_rows(publisher, state, code, is_commit_new).await?;
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            result = receive_codes => return result,
            _ = publisher.context.ledger.wait_for_state(|next| (next.stage, next.rows.end) != (state.stage, state.rows.end)) => {}
        }
    }
}

/// Waits until this server has the rows of the latest commit of `state`.
pub async fn wait_for_rows(publisher: &Publisher, state: &LedgerState) {
    _ = publisher.received_row_count.subscribe().wait_for(|&row_count| row_count >= state.rows.end).await;
}
