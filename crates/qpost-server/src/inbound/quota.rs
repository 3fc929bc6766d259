//! What one admitted initiator may use of one server per round.

use qpost_protocol::keys::ExchangeKey;
use qpost_protocol::{ClientId, ServerId};

use crate::transport::RoundQuota;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Resource {
    ClientConnection(ClientId),
    ClientRequest(ClientId),
    /// The connections and the requests of other keys than the admitted ones, which a used invitation can sign.
    RefusedConnection(ClientId),
    RefusedRequest(ClientId),
    Epoch(ClientId),
    /// Counted in admissions.
    Directory(ClientId),
    /// Counted in admissions.
    DirectoryDigest(ClientId),
    /// Counted in orders.
    Revocations(ClientId),
    ServerRequest(ServerId),
    Snapshot(ServerId),
    ChainPage(ServerId),
    /// Counted per permit, which its expiry identifies.
    Survey(u64),
    SurveyPage(u64),
    Probe(ServerId),
    StatementOffer(ServerId),
    /// Counted over all initiators, since they are anonymous.
    SignerProof,
    FenceExchange,
    Monitor(ExchangeKey),
}

pub type Quotas = RoundQuota<Resource>;
