//! Tells the ledger when this server no longer needs a superseded epoch.

use qpost_protocol::Round;

use crate::ledger::{EPOCH_OVERLAP_ROUNDS, EpochRelease, LedgerState, Transaction, propose_transaction};
use crate::node::Node;

/// The rounds after the overlap in which a late submission may arrive, or a fetch be answered.
const RELEASE_DELAY_ROUNDS: Round = 3;

/// Proposes the release of each superseded epoch of which this server holds no share, and will accept none.
pub fn release_epochs(node: &Node, state: &LedgerState) {
    let round = state.round.min(node.get_round());
    for open in &state.earlier_epochs {
        let release = EpochRelease { server: node.id, epoch: open.epoch.number };
        if round.saturating_sub(open.end_round) >= EPOCH_OVERLAP_ROUNDS + RELEASE_DELAY_ROUNDS
            && state.is_release_allowed(&release)
            && !node.entry.has_shares(release.epoch)
        {
            let release = node.identity.seed.get_signing_key().sign_value(node.identity.network, release);
            // The ledger refuses it while this server is no member, or once the epoch has closed.
            _ = propose_transaction(node, &Transaction::ReleaseEpoch(release));
        }
    }
}
