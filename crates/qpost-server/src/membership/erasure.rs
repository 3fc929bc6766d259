//! The evidence by which a server erases its epoch keys, also while it is outside the mesh.

use std::collections::BTreeSet;
use std::sync::Arc;

use qpost_protocol::admission::Endpoint;
use qpost_protocol::chain::STATEMENT_MARGIN_ROUNDS;
use qpost_protocol::epoch::ThresholdBound;
use qpost_protocol::keys::ExchangeKey;
use qpost_protocol::{Round, ServerId};
use qpost_runtime::Environment;
use rand::seq::SliceRandom;

use super::join::{BootstrapPeer, Downloads, JoinError, contact_servers};
use super::{EpochKeys, MAX_STALLED_ROUNDS, read_base_view};
use crate::identity::Identity;
use crate::ledger::{ANNOUNCEMENT_ROUNDS, ChainStore, LedgerApplication, LedgerState};
use crate::lineage::Fence;
use crate::{ServerError, ServerOptions};

/// The rounds after a process starts in which an announcement of an earlier one can reach the ledger.
pub(super) const ERASURE_DELAY_ROUNDS: Round = ANNOUNCEMENT_ROUNDS + 2;

/// Returns the keys of `own_id` that an open or later epoch of `state` uses.
pub(super) fn list_needed_keys(state: &LedgerState, own_id: ServerId, is_withdrawn: bool) -> Vec<ExchangeKey> {
    let open_keys =
        state.iter_open_epochs().filter_map(|epoch| Some(epoch.holders[epoch.find_holder_index(own_id)?].epoch_key));
    // The membership floor can keep a withdrawn server a member indefinitely. It announces a new key when it returns.
    let member = state.members.get(&own_id).filter(|member| !(is_withdrawn && member.is_silent()));
    open_keys.chain(member.map(|member| member.epoch_key)).collect()
}

/// The transport keys of the members that have sent this server a [final refusal](JoinError::find_final_refusal).
#[derive(Default)]
pub(super) struct FinalRefusals(BTreeSet<ExchangeKey>);

impl FinalRefusals {
    /// Records those of `failures` that come from members of `state`.
    pub fn record_failures(&mut self, state: &LedgerState, failures: &[(Endpoint, JoinError)]) {
        let refusals = failures.iter().filter(|(_, error)| error.find_final_refusal().is_some());
        self.0.extend(refusals.map(|(endpoint, _)| endpoint.transport_key));
        let member_keys = BTreeSet::from_iter(state.members.values().map(|member| member.get_endpoint().transport_key));
        self.0.retain(|key| member_keys.contains(key));
    }

    /// Returns whether more than t members, and thus an honest one, have refused. This server then gets no later state, and
    /// no submission waits for its keys.
    pub fn exceeds_threshold(&self, state: &LedgerState) -> bool {
        self.0.len() > state.threshold
    }
}

/// Erases the epoch keys of a server that does not run, as their epochs close, and returns once it has none.
///
/// It neither listens nor joins. It downloads the ledger's state one lifetime of a certificate after the stored state, and then
/// at doubling intervals.
pub async fn erase_closed_epoch_keys(environment: Environment, options: ServerOptions) -> Result<(), ServerError> {
    let identity = Identity::read_identity(&environment)?;
    let own_id = identity.admission.get_id();
    let epoch_keys = EpochKeys::open(&environment, own_id)?;
    let Some(base_view) = read_base_view(&environment, &identity)? else { return Ok(()) };
    let mut chain_store = Arc::new(ChainStore::open(environment.disk.clone(), identity.network, identity.checkpoint)?);
    let mut application = LedgerApplication::new(environment.clock.clone(), chain_store.clone(), base_view);
    drop(application.restore_state(&environment).await?);
    let mut view = application.watch_view().borrow().clone();

    let parameters = view.state.get_parameters().clone();
    let get_round = || parameters.get_round_at(environment.clock.get_unix_millis());
    let first_erasure_round = get_round() + ERASURE_DELAY_ROUNDS;
    let mut interval_rounds = parameters.epoch_rounds.saturating_add(STATEMENT_MARGIN_ROUNDS);
    let mut download_round = view.state.round.saturating_add(interval_rounds).max(first_erasure_round + 2);
    let (fence, mut refusals) = (Fence::open(&environment, identity.network)?, FinalRefusals::default());
    while !epoch_keys.list_public_keys().is_empty() {
        environment.clock.sleep_until(parameters.get_round_time(download_round, 0.0)).await;
        let peers = view.state.members.iter().filter(|&(&id, _)| id != own_id).map(|(_, member)| member.get_endpoint());
        let known = peers.chain(&options.bootstrap).chain(&identity.bootstrap);
        let mut endpoints = Vec::from_iter(known.filter(|endpoint| !endpoint.is_rendezvous_name()).cloned());
        endpoints.shuffle(&mut environment.entropy.create_rng());
        let (downloads, bound) = (Downloads::default(), ThresholdBound::from_epoch(&view.state.epoch));
        let fetch_view = async |endpoint: Endpoint| {
            let mut peer = BootstrapPeer::connect_to(&environment, &identity, &endpoint, &options.traffic).await?;
            if peer.exchange_fences(&fence).await? <= view.state.get_lineage() {
                let later = peer.fetch_view(&environment, &chain_store, Some(&view), bound, &downloads).await?;
                return Ok((later, chain_store.clone()));
            }
            let store = Arc::new(ChainStore::create_in_memory(identity.network));
            let later = peer.fetch_view(&environment, &store, None, ThresholdBound::default(), &downloads).await?;
            // The next restart may continue this server's lineage if the higher one does not run.
            let is_running = later.state.chain.certified.is_some()
                && get_round().saturating_sub(later.state.round) <= MAX_STALLED_ROUNDS;
            let is_latest =
                later.state.get_lineage() == fence.get_lineage() && fence.get_lineage() > view.state.get_lineage();
            (is_running && is_latest).then_some((later, store)).ok_or(JoinError::LineageStalled)
        };
        match contact_servers(|| endpoints.pop(), fetch_view).await {
            Ok((later, store))
                if later.state.height >= view.state.height && later.state.round >= first_erasure_round =>
            {
                epoch_keys.erase_other_keys(&list_needed_keys(&later.state, own_id, true)).await?;
                (view, chain_store, refusals) = (Arc::new(later), store, FinalRefusals::default());
            }
            Ok(_) => {}
            Err(failures) => refusals.record_failures(&view.state, &failures),
        }
        if refusals.exceeds_threshold(&view.state) {
            epoch_keys.erase_other_keys(&[]).await?;
        }
        download_round = get_round().saturating_add(interval_rounds);
        interval_rounds = interval_rounds.saturating_mul(2);
    }
    Ok(())
}
