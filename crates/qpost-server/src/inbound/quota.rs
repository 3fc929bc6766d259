//! What one admitted initiator may use of one server per round.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use qpost_protocol::keys::ExchangeKey;
use qpost_protocol::{ClientId, Round, ServerId};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Resource {
    ClientConnection(ClientId),
    ClientRequest(ClientId),
    Epoch(ClientId),
    /// Counted in admissions.
    Directory(ClientId),
    /// Counted in orders.
    Revocations(ClientId),
    ServerRequest(ServerId),
    Snapshot(ServerId),
    ChainPage(ServerId),
    /// Counted per permit, which its expiry identifies.
    Survey(u64),
    Probe(ServerId),
    Monitor(ExchangeKey),
}

#[derive(Default)]
pub struct Quotas(Mutex<(Round, BTreeMap<Resource, usize>)>);

impl Quotas {
    /// Uses `amount` of `resource`, and returns whether less than `limit` was used before in `round`.
    pub fn use_resource(&self, round: Round, resource: Resource, amount: usize, limit: usize) -> bool {
        let (counted_round, amounts) = &mut *self.0.lock();
        if std::mem::replace(counted_round, round) != round {
            amounts.clear();
        }
        let used_amount = amounts.entry(resource).or_default();
        std::mem::replace(used_amount, used_amount.saturating_add(amount)) < limit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quota_is_per_initiator_and_renews_each_round() {
        let quotas = Quotas::default();
        let use_epoch = |round, client| quotas.use_resource(round, Resource::Epoch(ClientId(client)), 1, 2);
        assert_eq!([use_epoch(5, 0), use_epoch(5, 0), use_epoch(5, 0)], [true, true, false]);
        assert!(use_epoch(5, 1));
        assert!(use_epoch(6, 0));
    }
}
