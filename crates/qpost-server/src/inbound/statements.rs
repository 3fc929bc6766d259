//! Receives the permanent statements that another server offers.

use qpost_net::Connection;
use qpost_protocol::ServerId;
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::statement::{MAX_OFFERED_IDS, MAX_OFFERED_STATEMENTS, Statement, StatementId};
use qpost_protocol::wire::MAX_REQUEST_BYTES;
use tokio::time::timeout;

use super::quota::{Quotas, Resource};
use super::{Inbound, InboundError, SEND_TIMEOUT, send_payload};

/// The limit per server and round.
const MAX_OFFERS: usize = 2;

/// Serves the holder of an authentic admission for the identifier `server`, which may be revoked.
pub async fn serve_offer(
    inbound: &Inbound,
    quotas: &Quotas,
    server: ServerId,
    connection: Connection,
) -> Result<(), InboundError> {
    let (context, (mut sender, mut receiver)) = (&inbound.context, connection.split());
    if !quotas.use_resource(context.get_round(), Resource::StatementOffer(server), 1, MAX_OFFERS) {
        return Err(InboundError::OverQuota);
    }
    let ids: Vec<StatementId> = decode(&timeout(SEND_TIMEOUT, receiver.receive_frame(MAX_REQUEST_BYTES)).await??)?;
    let missing_ids =
        Vec::from_iter(ids.into_iter().take(MAX_OFFERED_IDS).filter(|&id| inbound.statements.lacks_statement(id)));
    send_payload(&*context.observer, &mut sender, "answer", encode(&missing_ids)).await?;
    let offered: Vec<Statement> = decode(&timeout(SEND_TIMEOUT, receiver.receive_frame(MAX_REQUEST_BYTES)).await??)?;
    for statement in offered.iter().take(MAX_OFFERED_STATEMENTS) {
        inbound.statements.receive_statement(statement);
        tokio::task::yield_now().await;
    }
    Ok(())
}
