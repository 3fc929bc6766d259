//! Derives link keys before a round needs them. Each client costs one key exchange per epoch key.

use std::convert::Infallible;
use std::sync::Arc;

use qpost_protocol::ServerId;
use tokio::time::sleep;

use super::Membership;
use super::epoch_keys::{EpochKey, EpochKeys};
use crate::ServerError;
use crate::ledger::LedgerState;

/// The key exchanges of one batch, which take a few milliseconds.
const BATCH_CLIENT_COUNT: usize = 64;

/// Returns the key whose link keys are needed soonest and are incomplete, and whether it belongs to an open epoch.
fn find_unprepared_key(keys: &EpochKeys, own_id: ServerId, state: &LedgerState) -> Option<(Arc<EpochKey>, bool)> {
    let open_keys = state.iter_open_epochs().filter_map(|epoch| Some((keys.find_epoch_key(epoch)?.1, true)));
    let next_key = state.members.get(&own_id).and_then(|member| Some((keys.find_key(&member.epoch_key)?, false)));
    next_key.into_iter().chain(open_keys).filter(|(key, _)| !key.is_prepared(state)).last()
}

/// Derives the link keys of the open epochs at once, and spreads those of the next epoch over one round.
///
/// A new key reaches the ledger with a commit. All servers are in lockstep then, so a burst on one would
/// delay the publication or the polls of all.
pub async fn run_link_key_derivation(membership: &Membership) -> Result<Infallible, ServerError> {
    loop {
        let view = membership.context.get_view();
        let Some((key, is_open)) = find_unprepared_key(&membership.epoch_keys, membership.context.id, &view.state)
        else {
            membership.context.ledger.wait_for_block(view.state.height).await;
            continue;
        };
        let batch_count = view.state.directory.get_length().div_ceil(BATCH_CLIENT_COUNT);
        membership
            .context
            .environment
            .run_blocking(move || key.prepare_link_keys(&view.state, BATCH_CLIENT_COUNT))
            .await;
        if !is_open {
            sleep(membership.context.parameters.get_round_duration().div_f64(batch_count.max(1) as f64)).await;
        }
    }
}
