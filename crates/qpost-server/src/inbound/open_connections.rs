//! The bound on the open connections of one mailbox, each of which can hold incomplete requests.

use std::collections::{BTreeMap, VecDeque};

use parking_lot::Mutex;
use qpost_protocol::ClientId;
use tokio::sync::oneshot;

/// A running client has one connection to a member, one for each of its latest fetches, and few for queries.
const MAX_OPEN_CONNECTIONS: usize = 16;

/// The connections of each mailbox, and those of other keys with its invitation.
#[derive(Default)]
pub struct OpenConnections(Mutex<BTreeMap<(ClientId, bool), Connections>>);

/// Oldest first.
type Connections = VecDeque<oneshot::Sender<()>>;

impl OpenConnections {
    /// Counts a connection of `client` until the result is dropped. The result completes once newer connections have
    /// displaced it. Refusing the newer ones instead would let broken connections lock a client out.
    pub fn register_connection(&self, client: ClientId, has_other_keys: bool) -> oneshot::Receiver<()> {
        let ((sender, receiver), mut clients) = (oneshot::channel(), self.0.lock());
        let connections = clients.entry((client, has_other_keys)).or_default();
        connections.retain(|connection| !connection.is_closed());
        if connections.len() >= MAX_OPEN_CONNECTIONS {
            connections.pop_front();
        }
        connections.push_back(sender);
        receiver
    }
}
