//! The download of a higher lineage's state, and the conditions under which it replaces this server's ledger.

use std::sync::Arc;

use qpost_protocol::admission::Endpoint;
use qpost_protocol::chain::ChainElement;
use qpost_protocol::epoch::ThresholdBound;
use qpost_protocol::lineage::Lineage;

use super::join::{BootstrapPeer, Downloads, JoinError};
use super::{MAX_STALLED_ROUNDS, Membership};
use crate::context::Context;
use crate::ledger::{ChainStore, LedgerState, LedgerView, SnapshotError};

/// Connects to `endpoint` and exchanges fences. Returns the lineage of that server's ledger, unless it is superseded.
pub(super) async fn connect_to_current_peer(
    Membership { context, .. }: &Membership,
    endpoint: &Endpoint,
) -> Result<(BootstrapPeer, Lineage), JoinError> {
    let mut peer =
        BootstrapPeer::connect_to(&context.environment, &context.identity, endpoint, &context.traffic).await?;
    let lineage = peer.exchange_fences(&context.fence).await?;
    if lineage < context.get_highest_lineage() {
        return Err(JoinError::Superseded);
    }
    Ok((peer, lineage))
}

/// Fails unless `new` may replace this server's ledger. The next restart may need the rows that `new` lacks, so they are
/// given up only for a lineage that runs, or that has run and counts this server as a member.
fn check_replacement(context: &Context, own: &LedgerState, new: &LedgerState) -> Result<(), JoinError> {
    let changes = own.restarts.ancestry.row_writers.find_changes(&new.restarts.ancestry.row_writers);
    let round = new.get_parameters().get_round_at(context.environment.clock.get_unix_millis());
    let is_running = round.saturating_sub(new.round) <= MAX_STALLED_ROUNDS;
    if changes.first_replaced_row.min(changes.first_voided_row) >= own.rows.end {
        return Ok(());
    }
    new.chain.certified.as_ref().ok_or(JoinError::LineageUncertified)?;
    (is_running || new.find_member(&context.identity.admission).is_some())
        .then_some(())
        .ok_or(JoinError::LineageStalled)
}

/// Returns the verified state of `peer`, if it has a higher lineage that may replace this server's.
pub(super) async fn fetch_later_view(
    context: &Context,
    peer: &mut BootstrapPeer,
    downloads: &Downloads,
) -> Result<LedgerView, JoinError> {
    let chain_store = Arc::new(ChainStore::create_in_memory(context.identity.network));
    let view = peer.fetch_view(&context.environment, &chain_store, None, ThresholdBound::default(), downloads).await?;
    let (own_view, root) = (context.get_view(), chain_store.read_root());
    let (own, new) = (&own_view.state, &view.state);
    match root.unwrap_or_else(|| (*new.chain.element).clone()) {
        ChainElement::Start(certificate) => context.fence.raise_fence(*certificate).await.map_err(Box::new)?,
        root if root.is_v2_restart() && !own_view.is_checkpoint_due() => Err(SnapshotError::Unproven)?,
        root => root.check_expiry(own.round, own.height)?,
    }
    if new.get_lineage() < context.get_highest_lineage().max(context.lineage + 1) || new.height <= own.height {
        return Err(JoinError::Superseded);
    }
    check_replacement(context, own, new).map(|()| view)
}
