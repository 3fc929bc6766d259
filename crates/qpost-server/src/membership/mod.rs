//! Keeps this server in the membership, with a current epoch key, and connected to the other members.

mod epoch_keys;
mod join;
mod leave;
mod link_keys;
mod presence;

use std::convert::Infallible;

use qpost_protocol::admission::{Endpoint, KeyAnnouncement};
use qpost_protocol::epoch::ThresholdBound;
use qpost_protocol::keys::{ExchangeKey, Signed};
use qpost_protocol::{Round, ServerId};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep};

pub use self::epoch_keys::{EpochKeys, store_new_epoch_key};
use self::join::{JoinError, Sponsor, contact_servers};
pub use self::join::{check_first_start, download_base_view, read_base_view};
pub use self::leave::leave_network;
pub use self::link_keys::run_link_key_derivation;
pub use self::presence::{Presence, run_introductions};
use crate::ServerError;
use crate::ledger::{ANNOUNCEMENT_ROUNDS, LedgerState, LedgerView, Transaction, propose_transaction};
use crate::limits::derive_limits;
use crate::node::Node;

/// The known servers that one attempt to join tries.
const MAX_SPONSOR_CANDIDATES: usize = 16;
/// The rounds without a block after which a server that lacks a consensus quorum of peers asks for a sponsor.
const MAX_STALLED_ROUNDS: Round = 3;

fn list_peers(node: &Node, state: &LedgerState) -> Vec<(ServerId, Endpoint)> {
    let peers = state.members.iter().filter(|&(&id, _)| id != node.id);
    peers.map(|(&id, member)| (id, member.admission.keys.value.endpoint.clone())).collect()
}

/// Returns whether this server's peers keep it up to date. Departed servers that return together connect to each other
/// by their old membership, so more than t peers suffice only while the ledger advances.
fn is_connected_to_network(node: &Node, state: &LedgerState) -> bool {
    let connected_count = node.mesh.get_connected().len();
    let is_ledger_stalled = node.get_round().saturating_sub(state.round) > MAX_STALLED_ROUNDS;
    connected_count > if is_ledger_stalled { 2 * state.members.len() / 3 } else { state.threshold }
}

/// The state of the task that [`run_membership`] runs.
struct Membership<'a> {
    node: &'a Node,
    bootstrap: Vec<Endpoint>,
    /// The mesh's peers, and the height of the state that they come from. After a long absence that
    /// is a downloaded state, since none of the members that this server remembers may be left.
    peers: Vec<(ServerId, Endpoint)>,
    peers_height: u64,
    /// A key that is announced but not on the ledger yet.
    pending_key: Option<ExchangeKey>,
    /// An announcement of an earlier process can reach the ledger until this round.
    first_erasure_round: Round,
    /// When this server next asks a member to sponsor it, if it is still cut off by then.
    next_join_time: Instant,
}

impl Membership<'_> {
    fn update_peers(&mut self, state: &LedgerState) {
        if state.height >= self.peers_height {
            // The code with the fewest lanes has the longest frames.
            let parameters =
                state.get_parameters().with_code_lanes(state.codes.stored_lanes.first().copied().unwrap_or(1));
            self.node.mesh.set_limits(derive_limits(&parameters, state.members.len(), state.threshold));
            let peers = list_peers(self.node, state);
            if peers != self.peers {
                self.node.mesh.set_peers(peers.clone());
            }
            (self.peers, self.peers_height) = (peers, state.height);
        }
    }

    async fn sign_announcement(&mut self, is_current_key_lost: bool) -> Result<Signed<KeyAnnouncement>, ServerError> {
        let node = self.node;
        let epoch_key = match self.pending_key {
            Some(key) => key,
            None => *self.pending_key.insert(node.epoch_keys.create_key().await?),
        };
        let announcement = KeyAnnouncement { server: node.id, round: node.get_round(), epoch_key, is_current_key_lost };
        Ok(node.identity.seed.get_signing_key().sign_value(node.identity.network, announcement))
    }

    /// Announces a key if the ledger's is lost, or once per epoch at a time that differs by server.
    async fn renew_epoch_key(&mut self, state: &LedgerState) -> Result<(), ServerError> {
        let node = self.node;
        let Some(member) = state.members.get(&node.id) else { return Ok(()) };
        self.pending_key.take_if(|key| *key == member.epoch_key);
        let current_key = state.epoch.find_holder_index(node.id).map(|index| state.epoch.holders[index].epoch_key);
        let is_current_key_lost = current_key.is_some_and(|key| !node.epoch_keys.contains_key(&key));
        let rotation_round =
            state.epoch.first_round + u64::from(node.id.0) % state.get_parameters().epoch_rounds.div_ceil(2);
        let is_rotation_due = current_key == Some(member.epoch_key) && node.get_round() >= rotation_round;
        let is_loss_unreported = is_current_key_lost && !member.is_current_key_lost;
        if is_rotation_due || is_loss_unreported || !node.epoch_keys.contains_key(&member.epoch_key) {
            let announcement = self.sign_announcement(is_current_key_lost).await?;
            // A refusal means that the ledger's round is far from the clock's. The next pass retries.
            _ = propose_transaction(node, &Transaction::AnnounceKey(announcement));
        }
        Ok(())
    }

    async fn erase_unused_keys(&self, state: &LedgerState) -> Result<(), ServerError> {
        if state.round < self.first_erasure_round {
            return Ok(());
        }
        let own_id = self.node.id;
        let open_keys = state
            .iter_open_epochs()
            .filter_map(|epoch| Some(epoch.holders[epoch.find_holder_index(own_id)?].epoch_key));
        let next_key = state.members.get(&own_id).map(|member| member.epoch_key);
        self.node
            .epoch_keys
            .erase_other_keys(&open_keys.chain(next_key).chain(self.pending_key).collect::<Vec<_>>())
            .await
    }

    /// Asks the members that introduced themselves, and then random known servers, to propose this one.
    /// It learns the current members from the first that answers.
    async fn contact_sponsor(&mut self, view: &LedgerView) -> Result<(), ServerError> {
        let (node, state) = (self.node, &view.state);
        let mut known: Vec<_> =
            self.peers.iter().map(|(_, endpoint)| endpoint).chain(&self.bootstrap).cloned().collect();
        known.shuffle(&mut node.environment.entropy.create_rng());
        known.truncate(MAX_SPONSOR_CANDIDATES);
        let has_current_key = node.epoch_keys.find_epoch_key(&state.epoch).is_some();
        let announcement = &self.sign_announcement(!has_current_key).await?;
        let contact = |endpoint| async move {
            let mut sponsor = Sponsor::connect_to(&node.environment, &node.identity, &endpoint, &node.traffic).await?;
            sponsor.request_join(announcement.clone()).await?;
            sponsor
                .fetch_view(&node.environment, &node.links, Some(view), ThresholdBound::from_epoch(&state.epoch))
                .await
        };
        let result = tokio::select! {
            biased;
            // A new block may add peers, which must not wait for a slow sponsor.
            _ = node.ledger.wait_for_block(state.height) => return Ok(()),
            result = contact_servers(|| node.presence.take_introduction().or_else(|| known.pop()), contact) => result,
            () = sleep(node.parameters.get_round_duration().max(4 * node.timeouts.step)) => Err(Vec::new()),
        };
        match result {
            Ok(view) => {
                self.update_peers(&view.state);
                self.next_join_time = Instant::now() + 2 * node.timeouts.step;
            }
            Err(failures) => {
                self.next_join_time = Instant::now() + node.timeouts.step;
                let failure = failures.into_iter().max_by_key(|(_, error)| matches!(error, JoinError::Refused(_)));
                let reason = failure.map_or("cannot join: no known server answers".to_owned(), |(endpoint, error)| {
                    format!("cannot join through {}: {error}", endpoint.address)
                });
                tracing::info!("{reason}");
                node.progress.lock().waiting_reason = Some(reason);
            }
        }
        Ok(())
    }
}

/// Downloads links from connected servers whenever the ledger or a peer's snapshot is ahead of the stored ones.
pub async fn run_link_downloads(node: &Node) -> Result<Infallible, ServerError> {
    loop {
        sleep(node.timeouts.step / 8).await;
        if !node.links.take_download_request() {
            continue;
        }
        let connected = node.mesh.get_connected();
        let mut peers = list_peers(node, &node.get_view().state);
        peers.retain(|&(id, _)| connected.contains(id));
        peers.shuffle(&mut node.environment.entropy.create_rng());
        peers.truncate(MAX_SPONSOR_CANDIDATES);
        let contact = |endpoint| async move {
            let mut sponsor = Sponsor::connect_to(&node.environment, &node.identity, &endpoint, &node.traffic).await?;
            sponsor.fetch_links(&node.environment, &node.links).await
        };
        // The request recurs for as long as links are missing.
        _ = contact_servers(|| peers.pop().map(|(_, endpoint)| endpoint), contact).await;
    }
}

/// Follows the ledger's membership in the mesh, rotates and erases epoch keys, and joins the network
/// whenever this server is not a member or is cut off.
pub async fn run_membership(node: &Node, bootstrap: Vec<Endpoint>) -> Result<Infallible, ServerError> {
    let mut membership = Membership {
        node,
        bootstrap,
        peers: Vec::new(),
        peers_height: 0,
        pending_key: None,
        first_erasure_round: node.get_round() + ANNOUNCEMENT_ROUNDS + 2,
        next_join_time: Instant::now(),
    };
    let mut last_connected_time = Instant::now();
    loop {
        let view = node.get_view();
        let state = &view.state;
        membership.update_peers(state);
        if is_connected_to_network(node, state) {
            last_connected_time = Instant::now();
        }
        let is_cut_off = last_connected_time.elapsed() >= node.timeouts.step;
        if is_cut_off || !state.members.contains_key(&node.id) {
            if Instant::now() >= membership.next_join_time {
                membership.contact_sponsor(&view).await?;
            }
        } else if node.ledger.is_caught_up() {
            membership.renew_epoch_key(state).await?;
            membership.erase_unused_keys(state).await?;
        }
        tokio::select! {
            biased;
            _ = node.ledger.wait_for_block(state.height) => {}
            () = sleep(node.timeouts.step / 4) => {}
        }
    }
}
