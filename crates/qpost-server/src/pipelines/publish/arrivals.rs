//! Whether the missing shares of a commit's rows are queued rather than lost, whatever rate the links are declared to have.
//!
//! A request for queued shares would only add further ones to the same queues. See journal/thousand-servers.md.

use std::collections::BTreeMap;

use qpost_protocol::{ServerId, ServerSet};

/// The senders whose shares a server awaits.
pub(super) struct Arrivals {
    threshold: usize,
    /// Each connected server that sends unasked, and its connection at the commit. A later connection has lost the shares.
    connection_ids: BTreeMap<ServerId, u64>,
    /// The senders that had delivered at the previous timeout, if further shares were under way then.
    received_count: Option<usize>,
}

impl Arrivals {
    pub fn new(threshold: usize, connection_ids: BTreeMap<ServerId, u64>) -> Self {
        Self { threshold, connection_ids, received_count: None }
    }

    /// Records a timeout at which the senders `received` have delivered, and returns whether further shares are under way.
    ///
    /// That begins if more senders are late than Byzantine servers explain. It then lasts while each interval brings a quarter
    /// of `threshold` shares.
    pub fn record_timeout(
        &mut self,
        received: &ServerSet,
        get_connection_id: impl Fn(ServerId) -> Option<u64>,
    ) -> bool {
        let margin = self.threshold.div_ceil(4);
        let is_late =
            |&(&sender, &id): &(&ServerId, &u64)| !received.contains(sender) && get_connection_id(sender) == Some(id);
        let is_under_way = self.received_count.is_some_and(|count| received.len() >= count + margin)
            || self.connection_ids.iter().filter(is_late).count() > self.threshold + margin;
        self.received_count = is_under_way.then_some(received.len());
        is_under_way
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the result of each timeout of a receiver with 60 senders and a threshold of 20.
    fn record_timeouts<const N: usize>(received_counts: [u16; N], connection_id: u64) -> [bool; N] {
        let mut arrivals = Arrivals::new(20, (0..60).map(|id| (ServerId(id), 1)).collect());
        received_counts
            .map(|count| arrivals.record_timeout(&(0..count).map(ServerId).collect(), |_| Some(connection_id)))
    }

    #[test]
    fn shares_are_under_way_while_most_senders_are_late_or_several_arrive() {
        assert_eq!(record_timeouts([0, 20, 20, 40, 45, 49], 1), [true, true, true, true, true, false]);
    }

    #[test]
    fn fifth_that_sends_slowly_and_lost_connections_postpone_no_request() {
        assert_eq!([record_timeouts([40, 45, 50], 1), record_timeouts([0, 0, 0], 2)], [[false; 3]; 2]);
    }
}
