//! Introductions: members dial absent servers, which may know no address that is still in use.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use qpost_net::connect;
use qpost_protocol::admission::{Endpoint, MAX_NAME_BYTES, ServerAdmission};
use qpost_protocol::codec::{encode, hash_value};
use qpost_protocol::keys::{ExchangeKey, NetworkId};
use qpost_protocol::lineage::Lineage;
use qpost_protocol::schedule::INTRODUCTION_TIME;
use qpost_protocol::wire::Hello;
use qpost_protocol::{Round, ServerId};
use rand::seq::IteratorRandom;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::join::JoinError;
use super::later_lineage::{connect_to_current_peer, fetch_later_view};
use super::{MAX_STALLED_ROUNDS, Membership};
use crate::ServerError;
use crate::context::Context;
use crate::ledger::{LedgerState, LedgerView};
use crate::lineage::install_lineage;

/// The introductions that are kept. A further one replaces the oldest.
const MAX_INTRODUCTIONS: usize = 16;
pub(super) const INTRODUCTION_TIMEOUT: Duration = Duration::from_secs(4);

/// What a process knows of its membership apart from the ledger.
#[derive(Default)]
pub struct Presence {
    is_leaving: AtomicBool,
    /// Oldest first, and at most one per server. The server behind a rendezvous name has no identifier.
    introductions: Mutex<VecDeque<(Option<ServerId>, Endpoint)>>,
    /// The senders of the latest introductions, and the lineages that they claim.
    recent_introducers: Mutex<BTreeMap<ServerId, (Endpoint, Lineage)>>,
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
    pub fn record_introduction(
        &self,
        network: NetworkId,
        remote_key: ExchangeKey,
        member: &ServerAdmission,
        lineage: Lineage,
    ) -> bool {
        let endpoint = &member.keys.value.endpoint;
        let is_valid = endpoint.transport_key == remote_key
            && endpoint.address.len() <= MAX_NAME_BYTES
            && member.is_authentic(network);
        if is_valid {
            self.add_introduction(member, lineage);
        }
        is_valid
    }

    /// Keeps the address of the authenticated `member`, which claims to know `lineage`.
    pub fn add_introduction(&self, member: &ServerAdmission, lineage: Lineage) {
        let endpoint = &member.keys.value.endpoint;
        self.recent_introducers.lock().insert(member.get_id(), (endpoint.clone(), lineage));
        self.queue_introduction(Some(member.get_id()), endpoint.clone());
    }

    pub(super) fn queue_introduction(&self, server: Option<ServerId>, endpoint: Endpoint) {
        let mut introductions = self.introductions.lock();
        if introductions.iter().all(|(id, _)| *id != server) {
            if introductions.len() == MAX_INTRODUCTIONS {
                introductions.pop_front();
            }
            introductions.push_back((server, endpoint));
            self.introduction_added.notify_one();
        }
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
    let own_id = membership.context.id;
    if !state.members.contains_key(&own_id) {
        // The members may be lost, and a restart then needs the former ones that have no ledger.
        let index = (round + u64::from(own_id.0)).checked_rem(absent.len() as u64)?;
        return (round.abs_diff(state.round) > MAX_STALLED_ROUNDS).then(|| absent[index as usize]);
    }
    let member_index = connected.iter().position(|id| id == own_id)?;
    Some(absent[select_absent_index(member_index, connected.len(), absent.len(), round)?])
}

/// Selects a server that may have missed a restart, and that is neither a member nor a departed one. One founder per round dials
/// the next one. It may be revoked, and so must learn no address of a later member.
fn select_omitted_endpoint<'a>(context: &Context, state: &'a LedgerState, round: Round) -> Option<&'a Endpoint> {
    let founders = state.restarts.founders.intersection(&context.mesh.get_connected());
    (founders.iter().min_by_key(|id| hash_value("dialing founder", &(round, id)))? == context.id).then_some(())?;
    let known = state.members.values().map(|member| member.get_endpoint()).chain(state.iter_departed_endpoints());
    let known_keys = BTreeSet::from_iter(known.map(|endpoint| endpoint.transport_key));
    let omitted =
        state.restarts.omitted_endpoints.iter().filter(|endpoint| !known_keys.contains(&endpoint.transport_key));
    omitted.clone().nth(round.checked_rem(omitted.count() as u64)? as usize)
}

/// Introduces this server to the one at `endpoint`, and returns whether that one completed the handshake.
pub async fn send_introduction(context: &Context, endpoint: &Endpoint) -> bool {
    let hello =
        encode(&Hello::Introduction(Box::new(context.identity.admission.clone()), context.get_highest_lineage()));
    let credentials = context.identity.get_credentials();
    let dial = connect(&context.environment, &credentials, endpoint, &hello, &context.traffic);
    timeout(INTRODUCTION_TIMEOUT, dial).await.is_ok_and(|result| result.is_ok())
}

/// Exchanges fences with the server at `endpoint`, and returns its state if that may replace this server's.
async fn fetch_introduced_view(membership: &Membership, endpoint: &Endpoint) -> Result<LedgerView, JoinError> {
    match connect_to_current_peer(membership, endpoint).await? {
        (_, lineage) if lineage == membership.context.lineage => Err(JoinError::Superseded),
        (mut peer, _) => fetch_later_view(&membership.context, &mut peer, &Default::default()).await,
    }
}

/// Follows one introduction with a higher lineage per interval, and returns one with a lower lineage.
async fn follow_restarts(membership: &Membership) -> Result<Infallible, ServerError> {
    let context = &membership.context;
    let mut rng = context.environment.entropy.create_rng();
    loop {
        sleep(context.timeouts.step).await;
        let introducers = std::mem::take(&mut *membership.presence.recent_introducers.lock());
        let lower =
            introducers.values().filter(|(_, lineage)| *lineage < context.get_highest_lineage()).choose(&mut rng);
        if let Some((endpoint, _)) = lower {
            send_introduction(context, endpoint).await;
        }
        let higher = introducers.values().filter(|(_, lineage)| *lineage > context.lineage).choose(&mut rng);
        let Some((endpoint, _)) = higher else { continue };
        match fetch_introduced_view(membership, endpoint).await {
            Ok(view) => return install_lineage(context, view).await,
            Err(error) => tracing::debug!(address = endpoint.address, %error, "cannot follow a higher lineage"),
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

/// Introduces this server to one absent and one omitted server per round at most.
async fn send_introductions(membership: &Membership) -> Result<Infallible, ServerError> {
    let context = &membership.context;
    loop {
        let round = context.get_round() + 1;
        context.sleep_until_round_time(round, INTRODUCTION_TIME).await;
        let state = context.get_view().state.clone();
        let absent = select_absent_endpoint(membership, &state, round);
        for endpoint in [absent, select_omitted_endpoint(context, &state, round)].into_iter().flatten() {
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
