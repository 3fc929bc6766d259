//! Which machine runs which servers and clients.

use serde::{Deserialize, Serialize};

/// The nodes of one kind whose index is `index` modulo `count`, or none of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stride {
    pub index: Option<usize>,
    pub count: usize,
}

impl Stride {
    const ALL: Self = Self { index: Some(0), count: 1 };

    pub fn contains_node(self, node: usize) -> bool {
        self.index == Some(node % self.count)
    }

    /// Iterates over the contained indices below `node_count`.
    pub fn iter_nodes(self, node_count: usize) -> impl Iterator<Item = usize> {
        (self.index.unwrap_or(node_count)..node_count).step_by(self.count)
    }
}

/// The nodes of one machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Shard {
    pub servers: Stride,
    pub clients: Stride,
}

impl Shard {
    pub const WHOLE: Self = Self { servers: Stride::ALL, clients: Stride::ALL };
}

/// The names of the machines that run servers, and of those that run clients. The lists may overlap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Hosts {
    pub servers: Vec<String>,
    pub clients: Vec<String>,
}

impl Hosts {
    /// Returns the nodes of `host`, or `None` if neither list has it.
    pub fn find_shard(&self, host: &str) -> Option<Shard> {
        let find_stride =
            |names: &[String]| Stride { index: names.iter().position(|name| name == host), count: names.len().max(1) };
        let shard = Shard { servers: find_stride(&self.servers), clients: find_stride(&self.clients) };
        shard.servers.index.or(shard.clients.index).map(|_| shard)
    }
}
