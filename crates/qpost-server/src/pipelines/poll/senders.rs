//! The key holders that send a gateway their shares of the polled cells unrequested.
//!
//! Only traffic and latency depend on the choice, since the gateway requests what it lacks.

use qpost_protocol::{ServerId, ServerSet};

/// One server's rank among the servers that hold a round's selectors.
pub struct SenderRank {
    holders: Vec<ServerId>,
    /// The holders that are not light.
    sender_count: usize,
    /// The index of the server among those.
    index: Option<usize>,
    pub is_light: bool,
}

impl SenderRank {
    pub fn new(own_id: ServerId, holders: ServerSet, light_servers: &ServerSet) -> Self {
        let senders = holders.difference(light_servers);
        let index = senders.iter().position(|id| id == own_id);
        Self {
            holders: holders.iter().collect(),
            sender_count: senders.len(),
            index,
            is_light: light_servers.contains(own_id),
        }
    }

    /// Returns the rank of a server that sends no share unrequested.
    pub fn create_unranked() -> Self {
        Self { holders: Vec::new(), sender_count: 0, index: None, is_light: true }
    }

    /// Returns whether the server is one of `count` that send to `gateway`. They are evenly spaced, because servers with
    /// adjacent identifiers tend to fail together, and rotate with the gateway, so that all send equally much.
    pub fn is_sender(&self, gateway: ServerId, count: usize) -> bool {
        self.index.is_some_and(|index| {
            let offset = self.holders.partition_point(|&id| id < gateway) * self.sender_count / self.holders.len();
            (index + offset) * count % self.sender_count < count
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_gateway_has_its_senders_and_all_but_the_light_servers_send_equally_much() {
        let servers = ServerSet::from_iter((0..100).map(|index| ServerId(index * index / 10 + index)));
        let light_servers = servers.iter().skip(90).collect();
        let ranks = Vec::from_iter(servers.iter().map(|id| SenderRank::new(id, servers.clone(), &light_servers)));
        assert!(servers.iter().all(|gateway| ranks.iter().filter(|rank| rank.is_sender(gateway, 72)).count() == 72));
        for rank in ranks {
            let gateway_count = servers.iter().filter(|&gateway| rank.is_sender(gateway, 72)).count();
            assert_eq!(gateway_count, if rank.is_light { 0 } else { 80 });
        }
    }
}
