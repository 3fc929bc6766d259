//! Introductions: members dial absent servers, which may know no address that is still in use.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use qpost_net::connect;
use qpost_protocol::admission::{Endpoint, MAX_NAME_BYTES, ServerAdmission};
use qpost_protocol::codec::{encode, hash_value};
use qpost_protocol::epoch::ThresholdBound;
use qpost_protocol::keys::{ExchangeKey, NetworkId};
use qpost_protocol::schedule::INTRODUCTION_TIME;
use qpost_protocol::wire::Hello;
use qpost_protocol::{Round, ServerId};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::failed_restart::{CERTIFICATE_TIMEOUT_ROUNDS, check_failed_restart};
use super::join::{BootstrapPeer, JoinError};
use super::{MAX_STALLED_ROUNDS, Membership};
use crate::ServerError;
use crate::context::Context;
use crate::ledger::LedgerState;

/// The introductions that are kept. A further one replaces the oldest.
const MAX_INTRODUCTIONS: usize = 16;
pub(super) const INTRODUCTION_TIMEOUT: Duration = Duration::from_secs(4);

/// What a process knows of its membership apart from the ledger.
#[derive(Default)]
pub struct Presence {
    is_leaving: AtomicBool,
    /// Oldest first, and at most one per server.
    introductions: Mutex<VecDeque<(ServerId, Endpoint)>>,
    /// The senders of the introductions of the latest round.
    recent_introducers: Mutex<BTreeMap<ServerId, Endpoint>>,
    introduction_added: Notify,
}

impl Presence {
    /// Returns whether the server has been told to stop.
    pub fn is_leaving(&self) -> bool {
        self.is_leaving.load(Ordering::Relaxed)
    }

    pub(super) fn start_leaving(&self) {
        self.is_leaving.store(true, Ordering::Relaxed);
    }

    /// Keeps the address of `member`, and returns whether it is an admitted server that holds `remote_key`.
    pub fn record_introduction(&self, network: NetworkId, remote_key: ExchangeKey, member: &ServerAdmission) -> bool {
        let endpoint = &member.keys.value.endpoint;
        let is_valid = endpoint.transport_key == remote_key
            && endpoint.address.len() <= MAX_NAME_BYTES
            && member.is_authentic(network);
        self.recent_introducers.lock().extend(is_valid.then(|| (member.get_id(), endpoint.clone())));
        let mut introductions = self.introductions.lock();
        if is_valid && introductions.iter().all(|(id, _)| *id != member.get_id()) {
            if introductions.len() == MAX_INTRODUCTIONS {
                introductions.pop_front();
            }
            introductions.push_back((member.get_id(), endpoint.clone()));
            self.introduction_added.notify_one();
        }
        is_valid
    }

    /// Removes the oldest introduction, so that a server that repeats its own cannot starve the others.
    pub(super) fn take_introduction(&self) -> Option<Endpoint> {
        self.introductions.lock().pop_front().map(|(_, endpoint)| endpoint)
    }

    /// May return spuriously.
    pub(super) async fn wait_for_introduction(&self) {
        self.introduction_added.notified().await;
    }
}

/// Returns the index of the absent server that the member with `member_index` dials in `round`. The
/// members take turns, so that about two of them at most dial each absent server per round.
fn select_absent_index(member_index: usize, member_count: usize, absent_count: usize, round: Round) -> Option<usize> {
    let slot_count = absent_count.max(member_count.div_ceil(2)) as u64;
    // The rotation changes the pairing even if `slot_count` divides `member_count`.
    let member_count = member_count as u64;
    let slot = round % slot_count * member_count + (member_index as u64 + round % member_count) % member_count;
    Some((slot % slot_count) as usize).filter(|&index| index < absent_count)
}

/// Selects among the disconnected members, which may have lost their state, and the departed servers.
fn select_absent_endpoint<'a>(membership: &Membership, state: &'a LedgerState, round: Round) -> Option<&'a Endpoint> {
    let connected = membership.context.mesh.get_connected();
    let disconnected = state.members.iter().filter(|&(&id, _)| !connected.contains(id));
    let absent: Vec<_> =
        disconnected.map(|(_, member)| member.get_endpoint()).chain(state.iter_departed_endpoints()).collect();
    let member_index = connected
        .iter()
        .position(|id| id == membership.context.id)
        .filter(|_| state.members.contains_key(&membership.context.id))?;
    Some(absent[select_absent_index(member_index, connected.len(), absent.len(), round)?])
}

/// Introduces this server to the one at `endpoint`, and returns whether that one completed the handshake.
pub async fn send_introduction(context: &Context, endpoint: &Endpoint) -> bool {
    let hello = encode(&Hello::Introduction(Box::new(context.identity.admission.clone())));
    let credentials = context.identity.get_credentials();
    let dial = connect(&context.environment, &credentials, endpoint, &hello, &context.traffic);
    timeout(INTRODUCTION_TIMEOUT, dial).await.is_ok_and(|result| result.is_ok())
}

/// Installs the state of the server at `endpoint` if that proves a later restart.
async fn adopt_later_generation(membership: &Membership, endpoint: &Endpoint) -> Result<(), JoinError> {
    let (Membership { context, chain_store, .. }, view) = (membership, membership.context.get_view());
    let mut peer =
        BootstrapPeer::connect_to(&context.environment, &context.identity, endpoint, &context.traffic).await?;
    peer.fetch_elements(&context.environment, chain_store).await?;
    if chain_store.get_next_position().generation > view.state.chain.get_position().generation {
        let bound = ThresholdBound::from_epoch(&view.state.epoch);
        let restarted =
            peer.fetch_view(&context.environment, chain_store, Some(&view), bound, &Default::default()).await?;
        context.ledger.consensus.offer_snapshot(restarted.encode_snapshot().into());
    }
    Ok(())
}

/// Only members send introductions. One from outside the membership can thus come from a part of the network that the
/// organizer restarted while this part was cut off and kept running, or from one that has resumed without this part's restart.
async fn follow_restarts(membership: &Membership) -> Result<Infallible, ServerError> {
    let (context, mut uncertified_round_count) = (&membership.context, 0u32);
    loop {
        sleep(context.parameters.get_round_duration()).await;
        let (view, introducers) =
            (context.get_view(), std::mem::take(&mut *membership.presence.recent_introducers.lock()));
        uncertified_round_count =
            if view.state.chain.certified.is_none() { uncertified_round_count.saturating_add(1) } else { 0 };
        let get_rank =
            |&(id, _): &(&ServerId, &Endpoint)| hash_value("introducer", &(context.get_round(), context.id, id));
        // Only commits remove the members that have left for a restarted network.
        let stalled_round_count = context.get_round().abs_diff(view.state.get_committed_round());
        let is_stalled = stalled_round_count > MAX_STALLED_ROUNDS;
        let connected = context.mesh.get_connected();
        // A replaced server has the identifier of a member, but another key.
        let outsiders = introducers.iter().filter(|&(&id, endpoint)| {
            let member_key = view.state.members.get(&id).map(|member| member.get_endpoint().transport_key);
            member_key != Some(endpoint.transport_key) || (is_stalled && !connected.contains(id))
        });
        // A restarted network dials no revoked or replaced server, and after a restart by 0.2.0 only for a retention period.
        let select_disconnected_member = || {
            let members = view.state.members.iter().map(|(id, member)| (id, member.get_endpoint()));
            let is_due = stalled_round_count > view.state.get_parameters().retention_rounds
                && view.state.chain.certified.is_some();
            members.filter(|&(&id, _)| is_due && id != context.id && !connected.contains(id)).min_by_key(get_rank)
        };
        let outsider = outsiders.min_by_key(get_rank);
        if let Some((_, endpoint)) = outsider.or_else(select_disconnected_member)
            && let Err(error) = adopt_later_generation(membership, endpoint).await
        {
            tracing::debug!(address = endpoint.address, %error, "cannot get the chain of a server outside the membership");
        }
        // The outsider may lack this network's restart, and belong to a part that nobody here dials any more.
        if let Some((_, endpoint)) = outsider
            && view.state.chain.get_position().generation > 0
            && view.state.chain.certified.is_some()
        {
            send_introduction(context, endpoint).await;
        }
        if uncertified_round_count > CERTIFICATE_TIMEOUT_ROUNDS
            && let Some((_, endpoint)) = introducers.iter().min_by_key(get_rank)
        {
            check_failed_restart(membership, endpoint).await?;
        }
    }
}

/// Sends introductions, and follows those of a restarted network.
pub async fn run_introductions(membership: &Membership) -> Result<Infallible, ServerError> {
    tokio::select! {
        biased;
        result = send_introductions(membership) => result,
        result = follow_restarts(membership) => result,
    }
}

/// Introduces this server to one absent server per round at most.
async fn send_introductions(membership: &Membership) -> Result<Infallible, ServerError> {
    let context = &membership.context;
    loop {
        let round = context.get_round() + 1;
        context.sleep_until_round_time(round, INTRODUCTION_TIME).await;
        if let Some(endpoint) = select_absent_endpoint(membership, &context.get_view().state, round) {
            send_introduction(context, endpoint).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_absent_server_is_dialed_soon_and_by_few_members() {
        for (member_count, absent_count) in [(1, 9), (4, 6), (10, 1), (9, 10), (10, 35), (500, 3), (500, 2000)] {
            let mut total_counts = vec![0; absent_count];
            for round in 1000..1001 + 2 * absent_count.div_ceil(member_count) as u64 {
                let mut dial_counts = vec![0; absent_count];
                let indices =
                    (0..member_count).filter_map(|i| select_absent_index(i, member_count, absent_count, round));
                for index in indices {
                    dial_counts[index] += 1;
                    total_counts[index] += 1;
                }
                assert!(dial_counts.iter().all(|&count| count <= 2));
            }
            assert!(!total_counts.contains(&0), "{member_count} members, {absent_count} absent");
        }
    }
}
