//! Keeps this server in the membership, with a current epoch key, and connected to the other members.

mod address;
mod base_view;
mod epoch_keys;
mod erasure;
mod escrow;
mod join;
mod key_files;
mod key_recovery;
mod later_lineage;
mod leave;
mod link_keys;
mod presence;
mod reachability;
mod rendezvous;
mod stored_bootstrap;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;

use qpost_protocol::admission::{Endpoint, KeyAnnouncement};
use qpost_protocol::epoch::ThresholdBound;
use qpost_protocol::incarnation::{Incarnation, IncarnationChange, MAX_LISTED_EPOCH_KEYS};
use qpost_protocol::keys::{ExchangeKey, Signed};
use qpost_protocol::wire::Refusal;
use qpost_protocol::{Round, ServerId};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, timeout};

use self::address::adopt_moved_address;
pub use self::base_view::{BASE_SNAPSHOT_FILE, check_first_start, download_base_view, read_base_view};
pub use self::epoch_keys::EpochKeys;
pub use self::erasure::erase_closed_epoch_keys;
use self::erasure::{ERASURE_DELAY_ROUNDS, FinalRefusals, list_needed_keys};
pub use self::join::FINAL_REFUSALS;
use self::join::{BootstrapPeer, Downloads, JoinError, contact_servers};
pub use self::key_files::{is_epoch_key_stored, store_new_epoch_key};
pub use self::key_recovery::{deliver_mask_message, run_key_escrow};
use self::later_lineage::{connect_to_current_peer, fetch_later_view};
use self::leave::announce_departure;
pub use self::leave::{get_leave_timeout, leave_network};
pub use self::link_keys::run_link_key_derivation;
pub use self::presence::{Presence, run_introductions, send_introduction};
use self::reachability::{JOIN_ANSWER_COUNT, MEMBER_ANSWER_COUNT, test_reachability};
pub use self::rendezvous::run_rendezvous;
use self::stored_bootstrap::update_stored_bootstrap;
use crate::ServerError;
use crate::context::Context;
use crate::ledger::{ChainStore, LedgerState, LedgerView, Transaction};
use crate::lineage::install_lineage;
use crate::transport::{LimitHistory, limit_wakeups};
pub use reachability::REACHABILITY_ACTION;

/// The known servers that one attempt to join tries.
const MAX_BOOTSTRAP_CANDIDATES: usize = 16;
/// The rounds without a block after which a server that lacks a consensus quorum of peers asks for a bootstrap peer.
const MAX_STALLED_ROUNDS: Round = 3;
/// The rounds between two tests of a member's reachability.
const REACHABILITY_TEST_ROUNDS: u32 = 10;
/// The consecutive failed tests after which a member withdraws.
const MAX_FAILED_TESTS: u32 = 2;

/// The handles of the tasks that join, stay in and leave the network.
pub struct Membership {
    pub context: Arc<Context>,
    pub epoch_keys: Arc<EpochKeys>,
    pub presence: Arc<Presence>,
    pub chain_store: Arc<ChainStore>,
}

fn list_peers(membership: &Membership, state: &LedgerState) -> Vec<(ServerId, Endpoint)> {
    let peers = state.members.iter().filter(|&(&id, _)| id != membership.context.id);
    peers.map(|(&id, member)| (id, member.admission.keys.value.endpoint.clone())).collect()
}

/// Returns up to [`MAX_BOOTSTRAP_CANDIDATES`] distinct servers of `endpoints` other than this one, in random order.
fn sample_endpoints<'a>(context: &Context, endpoints: impl Iterator<Item = &'a Endpoint>) -> Vec<Endpoint> {
    let mut keys = BTreeSet::from([context.identity.admission.keys.value.endpoint.transport_key]);
    let mut endpoints: Vec<_> =
        endpoints.filter(|endpoint| !endpoint.is_rendezvous_name() && keys.insert(endpoint.transport_key)).collect();
    endpoints.shuffle(&mut context.environment.entropy.create_rng());
    endpoints.into_iter().take(MAX_BOOTSTRAP_CANDIDATES).cloned().collect()
}

fn sample_connected_peers(membership: &Membership) -> Vec<Endpoint> {
    let (context, view) = (&membership.context, membership.context.get_view());
    let connected = context.mesh.get_connected();
    sample_endpoints(context, connected.iter().filter_map(|id| Some(view.state.members.get(&id)?.get_endpoint())))
}

/// Returns whether this server's peers keep it up to date. Departed servers that return together connect to each other
/// by their old membership, so more than t peers suffice only while the ledger advances.
fn is_connected_to_network(membership: &Membership, state: &LedgerState) -> bool {
    let connected_count = membership.context.mesh.get_connected().len();
    let is_ledger_stalled = membership.context.get_round().abs_diff(state.round) > MAX_STALLED_ROUNDS;
    connected_count > if is_ledger_stalled { 2 * state.members.len() / 3 } else { state.threshold }
}

/// The state of the task that [`run_membership`] runs.
struct MembershipTask<'a> {
    membership: &'a Membership,
    bootstrap: Vec<Endpoint>,
    /// The mesh's peers, and the height of the state that they come from. After a long absence that
    /// is a downloaded state, since none of the members that this server remembers may be left.
    peers: Vec<(ServerId, Endpoint)>,
    peers_height: u64,
    limit_history: LimitHistory,
    /// A key that is announced but not on the ledger yet.
    pending_key: Option<ExchangeKey>,
    /// An announcement of an earlier process can reach the ledger until this round.
    first_erasure_round: Round,
    /// When this server next asks a member to propose it, if it is still cut off by then.
    next_join_time: Instant,
    next_test_time: Instant,
    failed_test_count: u32,
    /// Whether this server stays out of the mesh because it is unreachable.
    is_withdrawn: bool,
    /// Those since this server's latest download of a state.
    final_refusals: FinalRefusals,
    /// The latest epoch in which this server has checked its stored bootstrap list.
    bootstrap_epoch: Option<u64>,
}

impl MembershipTask<'_> {
    fn update_peers(&mut self, state: &LedgerState) {
        if self.membership.context.is_fenced() {
            self.membership.context.mesh.set_peers(Vec::new());
            self.peers = list_peers(self.membership, state);
        } else if state.height >= self.peers_height {
            self.membership.context.mesh.set_limits(self.limit_history.update_limits(state));
            self.membership.context.mesh.set_threshold(state.threshold);
            limit_wakeups(state.members.len(), &self.membership.context.timeouts);
            let peers = list_peers(self.membership, state);
            if peers != self.peers && !self.is_withdrawn {
                self.membership.context.mesh.set_peers(peers.clone());
            }
            (self.peers, self.peers_height) = (peers, state.height);
        }
    }

    /// The announcement also requests that this server's incarnation replace `predecessor`, if that is given and differs.
    async fn sign_announcement(
        &mut self,
        is_current_key_lost: bool,
        predecessor: Option<Incarnation>,
    ) -> Result<Signed<KeyAnnouncement>, ServerError> {
        let membership = self.membership;
        let epoch_key = match self.pending_key.filter(|key| membership.epoch_keys.contains_plain_key(key)) {
            Some(key) => key,
            None => *self.pending_key.insert(membership.epoch_keys.create_key().await?),
        };
        let incarnation = membership.context.ledger.get_own_incarnation();
        let incarnation_change = predecessor.filter(|&predecessor| predecessor != incarnation).map(|predecessor| {
            let epoch_keys =
                Some(membership.epoch_keys.list_public_keys()).filter(|keys| keys.len() <= MAX_LISTED_EPOCH_KEYS);
            Box::new(IncarnationChange { predecessor, incarnation, epoch_keys })
        });
        let announcement = KeyAnnouncement {
            server: membership.context.id,
            round: membership.context.get_round(),
            epoch_key,
            is_current_key_lost,
            incarnation_change,
        };
        Ok(membership
            .context
            .identity
            .seed
            .get_signing_key()
            .sign_value(membership.context.identity.network, announcement))
    }

    /// Announces a key if the ledger's is lost, or once per epoch at a time that differs by server.
    async fn renew_epoch_key(&mut self, state: &LedgerState) -> Result<(), ServerError> {
        let membership = self.membership;
        let Some(member) = state.members.get(&membership.context.id) else { return Ok(()) };
        self.pending_key.take_if(|key| *key == member.epoch_key);
        let current_key =
            state.epoch.find_holder_index(membership.context.id).map(|index| state.epoch.holders[index].epoch_key);
        let is_current_key_lost = current_key.is_some() && !membership.epoch_keys.is_key_stored(&state.epoch);
        let rotation_round = state.epoch.first_round
            + u64::from(membership.context.id.0) % state.get_parameters().epoch_rounds.div_ceil(2);
        let is_rotation_due = current_key == Some(member.epoch_key) && membership.context.get_round() >= rotation_round;
        let is_loss_unreported = is_current_key_lost && !member.is_current_key_lost;
        let replaced_incarnation = Some(state.get_recorded_incarnation(membership.context.id)).filter(|&recorded| {
            recorded != membership.context.ledger.get_own_incarnation()
                && member.incarnation_record.is_within_rate(membership.context.get_round())
        });
        if is_rotation_due
            || is_loss_unreported
            || replaced_incarnation.is_some()
            || !membership.epoch_keys.contains_plain_key(&member.epoch_key)
        {
            let announcement = self.sign_announcement(is_current_key_lost, replaced_incarnation).await?;
            // A refusal means that the ledger's round is far from the clock's. The next pass retries.
            _ = membership.context.propose_transaction(&Transaction::AnnounceKey(announcement));
        }
        Ok(())
    }

    /// Erases the keys that no open or later epoch of `state` uses. `state` must be at least as recent as this server's view.
    async fn erase_unused_keys(&self, state: &LedgerState) -> Result<(), ServerError> {
        if state.round < self.first_erasure_round {
            return Ok(());
        }
        let mut needed = list_needed_keys(state, self.membership.context.id, self.is_withdrawn);
        needed.extend(self.pending_key);
        self.membership.epoch_keys.erase_other_keys(&needed).await
    }

    /// Updates the stored bootstrap list once per epoch. A failure is not fatal, since `identity.key` may be read-only.
    async fn update_bootstrap(&mut self, state: Arc<LedgerState>) {
        if self.bootstrap_epoch.replace(state.epoch.number) == Some(state.epoch.number) {
            return;
        }
        let environment = &self.membership.context.environment;
        let task_environment = environment.clone();
        if let Err(error) = environment.run_blocking(move || update_stored_bootstrap(&task_environment, &state)).await {
            tracing::warn!(%error, "cannot update the bootstrap list of the identity");
        }
    }

    /// Leaves the mesh if no member can dial this server, and the rounds can do without it.
    async fn withdraw_if_unreachable(&mut self) {
        let context = &*self.membership.context;
        self.next_test_time = Instant::now() + REACHABILITY_TEST_ROUNDS * context.parameters.get_round_duration();
        let peers = sample_connected_peers(self.membership);
        // One positive answer ends the test, so a reachable server usually asks only one peer.
        let is_unreachable =
            test_reachability(context, peers.iter().take(1).cloned().collect(), 1).await.failure_count > 0 && {
                let result = test_reachability(context, peers, MEMBER_ANSWER_COUNT).await;
                (result.success_count, result.failure_count) == (0, MEMBER_ANSWER_COUNT)
            };
        self.failed_test_count = if is_unreachable { self.failed_test_count + 1 } else { 0 };
        let count_spare_members = || {
            let state = &context.get_view().state;
            state.get_active_members().len().checked_sub(state.get_round_quorum())
        };
        if self.failed_test_count >= MAX_FAILED_TESTS
            && count_spare_members() > Some(1)
            && timeout(context.timeouts.step, announce_departure(context)).await == Ok(true)
            && count_spare_members() > Some(0)
        {
            tracing::warn!("withdrawing from the network, because no server can connect to this one");
            self.is_withdrawn = true;
            context.mesh.set_peers(Vec::new());
        }
    }

    /// Tests that this server is reachable. It then asks the members that introduced themselves, and random known
    /// servers, to propose this one. Returns the state of the first that answers, or the reason for the failure.
    async fn request_join(
        &mut self,
        view: &LedgerView,
        announcement: &Signed<KeyAnnouncement>,
    ) -> Result<LedgerView, String> {
        let membership @ Membership { context, presence, chain_store, .. } = self.membership;
        // The founders of a higher lineage have left this one.
        let departed = view.state.iter_departed_endpoints().filter(|_| context.is_fenced());
        let peers = self.peers.iter().map(|(_, endpoint)| endpoint);
        let mut known = sample_endpoints(context, peers.chain(&self.bootstrap).chain(departed));
        let reachability = test_reachability(context, known.clone(), JOIN_ANSWER_COUNT).await;
        let is_reachable = reachability.is_reachable() == Some(true);
        let unreachable_reason = (reachability.is_reachable() == Some(false))
            .then(|| reachability.describe_failure(&context.identity.admission.keys.value.endpoint.address));
        if let Some(reason) = &unreachable_reason {
            // Otherwise only a download shows whether the ledger has a later address.
            if view.state.has_current_certificate(context.get_round()) {
                return Err(reason.clone());
            }
            context.progress.lock().waiting_reason = Some(reason.clone());
        }
        if is_reachable && std::mem::take(&mut self.is_withdrawn) && !context.is_fenced() {
            context.mesh.set_peers(self.peers.clone());
        }
        let downloads = &Downloads::default();
        let contact = |endpoint| async move {
            let (mut bootstrap_peer, lineage) = connect_to_current_peer(membership, &endpoint).await?;
            // A member that refuses the ledger would only raise its quorum, so the installation precedes the request to join.
            // Only a stalled lineage with a certificate is installed on the condition of membership.
            if lineage > context.lineage {
                match fetch_later_view(context, &mut bootstrap_peer, downloads).await {
                    Err(JoinError::LineageStalled) => {}
                    result => return result,
                }
            }
            // Otherwise all known servers have left, and the next test asks the members of the bootstrap peer's state.
            if is_reachable && let Some(refusal) = bootstrap_peer.request_join(announcement.clone()).await? {
                // A joint join needs the requests at one member, so this server asks all. It downloads only to erase its keys.
                let is_view_current =
                    lineage == context.lineage && view.state.has_current_certificate(context.get_round());
                if refusal == Refusal::OperatorLimit && is_view_current {
                    return Err(refusal.into());
                }
                tracing::info!("cannot join yet: {refusal}");
                context.progress.lock().waiting_reason = Some(format!("cannot join yet: {refusal}"));
            }
            if lineage > context.lineage {
                return Err(JoinError::LineageStalled);
            }
            bootstrap_peer
                .fetch_view(
                    &context.environment,
                    chain_store,
                    Some(view),
                    ThresholdBound::from_epoch(&view.state.epoch),
                    downloads,
                )
                .await
        };
        let contacts = contact_servers(|| presence.take_introduction().or_else(|| known.pop()), contact);
        let min_duration = context.parameters.get_round_duration().max(4 * context.timeouts.step);
        let result = tokio::select! {
            biased;
            result = contacts => result,
            () = downloads.wait_until_idle(min_duration) => Err(Vec::new()),
        };
        result.map_err(|failures| {
            self.final_refusals.record_failures(&view.state, &failures);
            if let Some(reason) = unreachable_reason {
                return reason;
            }
            let failure = failures.into_iter().max_by_key(|(_, error)| matches!(error, JoinError::Refused(_)));
            failure.map_or("cannot join: no known server answers".to_owned(), |(endpoint, error)| {
                format!("cannot join through {}: {error}", endpoint.address)
            })
        })
    }

    async fn contact_bootstrap_peer(&mut self, view: &LedgerView) -> Result<(), ServerError> {
        let Membership { context, epoch_keys, .. } = self.membership;
        let is_current_key_lost = !epoch_keys.is_key_stored(&view.state.epoch);
        let announcement = self.sign_announcement(is_current_key_lost, Some(Incarnation::INITIAL)).await?;
        let result = tokio::select! {
            biased;
            // A new block may add peers, which must not wait for a slow bootstrap peer.
            _ = context.ledger.wait_for_block(view.state.height) => return Ok(()),
            result = self.request_join(view, &announcement) => result,
        };
        adopt_moved_address(self.membership, &result.as_ref().unwrap_or(view).state).await?;
        match result {
            Ok(view) if view.state.get_lineage() > context.lineage => match install_lineage(context, view).await? {},
            Ok(view) => {
                // The mesh serves only members, and a server may leave the membership before a slow download ends.
                let own_height = context.get_view().state.height;
                if view.state.height > own_height {
                    context.ledger.consensus.offer_snapshot(view.encode_snapshot().into());
                }
                if view.state.height >= own_height {
                    self.erase_unused_keys(&view.state).await?;
                }
                self.final_refusals = FinalRefusals::default();
                self.update_peers(&view.state);
                self.next_join_time = Instant::now() + 2 * context.timeouts.step;
            }
            Err(reason) => {
                self.next_join_time = Instant::now() + context.timeouts.step;
                tracing::info!("{reason}");
                context.progress.lock().waiting_reason = Some(reason);
                if self.final_refusals.exceeds_threshold(&view.state) {
                    epoch_keys.erase_other_keys(self.pending_key.as_slice()).await?;
                }
            }
        }
        Ok(())
    }
}

/// Downloads elements from connected servers whenever the ledger or a peer's snapshot is ahead of the stored ones,
/// or one of those is damaged.
pub async fn run_chain_downloads(membership: &Membership) -> Result<Infallible, ServerError> {
    loop {
        sleep(membership.context.timeouts.step / 8).await;
        let is_download_needed = membership.chain_store.take_download_request();
        let damaged_position = membership.chain_store.get_damaged_position().filter(|_| !is_download_needed);
        if !is_download_needed && damaged_position.is_none() {
            continue;
        }
        let mut peers = sample_connected_peers(membership);
        let contact = |endpoint| async move {
            let mut bootstrap_peer = BootstrapPeer::connect_to(
                &membership.context.environment,
                &membership.context.identity,
                &endpoint,
                &membership.context.traffic,
            )
            .await?;
            let (environment, chain_store) = (&membership.context.environment, membership.chain_store.clone());
            let Some(position) = damaged_position else {
                return bootstrap_peer.fetch_elements(environment, &chain_store).await;
            };
            let page = bootstrap_peer.fetch_page(position).await?;
            let result = environment.run_blocking(move || chain_store.repair_elements(&page.elements)).await;
            result.map_err(|error| JoinError::Storage(Box::new(error)))
        };
        // The request recurs for as long as elements are missing or damaged.
        _ = contact_servers(|| peers.pop(), contact).await;
    }
}

/// Follows the ledger's membership in the mesh, rotates and erases epoch keys, and joins the network
/// whenever this server is not a member or is cut off.
pub async fn run_membership(membership: &Membership, bootstrap: Vec<Endpoint>) -> Result<Infallible, ServerError> {
    let mut task = MembershipTask {
        membership,
        bootstrap,
        peers: Vec::new(),
        peers_height: 0,
        limit_history: LimitHistory::default(),
        pending_key: None,
        first_erasure_round: membership.context.get_round() + ERASURE_DELAY_ROUNDS,
        next_join_time: Instant::now(),
        next_test_time: Instant::now() + REACHABILITY_TEST_ROUNDS * membership.context.parameters.get_round_duration(),
        failed_test_count: 0,
        is_withdrawn: false,
        final_refusals: FinalRefusals::default(),
        bootstrap_epoch: None,
    };
    let mut last_connected_time = Instant::now();
    loop {
        let view = membership.context.get_view();
        let state = &view.state;
        task.update_peers(state);
        if is_connected_to_network(membership, state) {
            last_connected_time = Instant::now();
        }
        let is_cut_off =
            membership.context.is_fenced() || last_connected_time.elapsed() >= membership.context.timeouts.step;
        let admission = &membership.context.identity.admission;
        let member = state.find_member(admission).filter(|_| !is_cut_off);
        if member.is_none_or(|member| *member.admission != *admission) && Instant::now() >= task.next_join_time {
            task.contact_bootstrap_peer(&view).await?;
        } else if member.is_some() && membership.context.ledger.is_caught_up() {
            task.renew_epoch_key(state).await?;
            task.erase_unused_keys(state).await?;
            task.update_bootstrap(state.clone()).await;
            if Instant::now() >= task.next_test_time {
                task.withdraw_if_unreachable().await;
            }
        }
        tokio::select! {
            biased;
            _ = membership.context.ledger.wait_for_block(state.height) => {}
            () = sleep(membership.context.timeouts.step / 4) => {}
        }
    }
}
