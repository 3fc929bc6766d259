//! This server's part in a change of the dropbox code, apart from the downloads, which are repair's.

use crate::ServerError;
use crate::ledger::{EncodingReport, Transaction, propose_transaction};
use crate::node::Node;

/// Reports a complete target code to the ledger, and deletes the codes that the ledger has given up.
pub async fn settle_codes(node: &Node) -> Result<(), ServerError> {
    // An outdated state may not list a code that this server's disk already holds.
    if !node.ledger.is_caught_up() {
        return Ok(());
    }
    let view = node.get_view();
    let (state, codes) = (&view.state, &view.state.codes);
    let reencoded_rows = state.rows.start..codes.first_target_row;
    if state.needs_encoding_report(node.id) && node.dropbox.count_missing_rows(codes.target_lanes, reencoded_rows) == 0
    {
        let report =
            EncodingReport { server: node.id, round: node.get_round(), start_stage: state.reencoding.start_stage };
        let report = node.identity.seed.get_signing_key().sign_value(node.identity.network, report);
        // After a refusal, the next block causes another call.
        _ = propose_transaction(node, &Transaction::ReportEncoding(report));
    }
    let (dropbox, stored_lanes) = (node.dropbox.clone(), codes.stored_lanes.clone());
    Ok(node.environment.run_blocking(move || dropbox.remove_other_codes(&stored_lanes)).await?)
}
