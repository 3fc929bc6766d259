//! This server's part in a change of the dropbox code, apart from the downloads, which are repair's.

use qpost_protocol::code::Code;

use super::Publisher;
use crate::ServerError;
use crate::ledger::{EncodingReport, LedgerState, RowReport, Transaction};

/// Tells the ledger whether this server holds all rows, if that has changed or a probe asks for it.
fn report_rows(Publisher { context, dropbox, .. }: &Publisher, state: &LedgerState) {
    let lanes = state.codes.polled_lanes;
    let is_complete = dropbox.count_missing_rows(Code::from_lanes(lanes), state.get_settled_rows()) == 0;
    let report = RowReport {
        server: context.id,
        round: context.get_round().max(state.round),
        generation: state.chain.get_position().generation,
        complete_lanes: is_complete.then_some(lanes),
    };
    if state.is_row_report_new(&report) {
        let report = context.identity.seed.get_signing_key().sign_value(context.identity.network, report);
        // After a refusal, the next block causes another call.
        _ = context.propose_transaction(&Transaction::ReportRows(report));
    }
}

/// Reports the complete codes to the ledger, and deletes the codes that the ledger has given up.
pub async fn settle_codes(publisher: &Publisher) -> Result<(), ServerError> {
    // An outdated state may not list a code that this server's disk already holds.
    if !publisher.context.ledger.is_caught_up() {
        return Ok(());
    }
    let view = publisher.context.get_view();
    let (state, codes) = (&view.state, &view.state.codes);
    report_rows(publisher, state);
    let reencoded_rows = state.rows.start..codes.first_target_row.max(state.get_settled_rows().end);
    if state.needs_encoding_report(publisher.context.id)
        && publisher.dropbox.count_missing_rows(Code::from_lanes(codes.target_lanes), reencoded_rows) == 0
    {
        let report = EncodingReport {
            server: publisher.context.id,
            round: publisher.context.get_round(),
            start_stage: state.reencoding.start_stage,
        };
        let report =
            publisher.context.identity.seed.get_signing_key().sign_value(publisher.context.identity.network, report);
        // After a refusal, the next block causes another call.
        _ = publisher.context.propose_transaction(&Transaction::ReportEncoding(report));
    }
    let (dropbox, encodings) = (publisher.dropbox.clone(), state.build_repair_view().list_encodings());
    Ok(publisher.context.environment.run_blocking(move || dropbox.remove_other_codes(&encodings)).await?)
}
