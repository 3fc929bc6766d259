//! Requests and responses over the mesh: a bounded request queue per peer, and the routing of responses.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use qpost_net::{Mesh, Topic};
use qpost_protocol::{ServerId, ServerSet};
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, timeout_at};

use super::Context;
use super::message::{
    MAX_BATCH_SPANS, Message, Query, Request, Response, encode_request, encode_response, parse_message, parse_response,
};
use crate::Encoding;

/// The quota of a peer's queued requests, each weighted by one more than its span count.
const MAX_QUEUE_WEIGHT: usize = 4 * MAX_BATCH_SPANS;
/// Responses to a peer with a longer send queue are dropped, so that a peer that does not read costs little memory.
const MAX_UNSENT_BYTES: usize = 16 << 20;

/// Creates the link between the mesh's message handler and [`run_repair`](super::run_repair).
pub fn create_repair_channel() -> (RepairHandle, RepairInbox) {
    let state = Arc::new(SharedState::default());
    (RepairHandle(state.clone()), RepairInbox(state))
}

/// The end of the repair channel that the mesh's message handler owns.
#[derive(Clone)]
pub struct RepairHandle(Arc<SharedState>);

/// The end of the repair channel that [`run_repair`](super::run_repair) owns.
pub struct RepairInbox(Arc<SharedState>);

#[derive(Default)]
struct SharedState {
    /// Only peers with a queued request have an entry.
    queues: Mutex<BTreeMap<ServerId, PeerQueue>>,
    request_arrival: Notify,
    pending: Mutex<BTreeMap<RequestKey, PendingRequest>>,
    /// For each peer, the time of the first request since its latest response.
    unanswered_since: Mutex<BTreeMap<ServerId, Instant>>,
}

/// Names a request by its id and the server at the other end.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct RequestKey {
    pub peer: ServerId,
    id: u64,
}

pub(super) struct QueuedRequest {
    pub key: RequestKey,
    pub request: Request,
    pub arrival_time: Instant,
}

#[derive(Default)]
struct PeerQueue {
    requests: VecDeque<QueuedRequest>,
    weight: usize,
}

struct PendingRequest {
    tag: usize,
    sender: mpsc::UnboundedSender<(usize, ServerId, Bytes)>,
}

impl RepairHandle {
    /// Accepts a message of the repair topic. It never blocks, and drops malformed messages, unsolicited responses
    /// and requests beyond the quota of `from`.
    pub fn deliver_message(&self, from: ServerId, payload: Bytes) {
        match parse_message(&payload) {
            Some(Message::Request { id, request }) => {
                let mut queues = self.0.queues.lock();
                let queue = queues.entry(from).or_default();
                if queue.weight + get_weight(&request) <= MAX_QUEUE_WEIGHT {
                    queue.weight += get_weight(&request);
                    let key = RequestKey { peer: from, id };
                    queue.requests.push_back(QueuedRequest { key, request, arrival_time: Instant::now() });
                    self.0.request_arrival.notify_one();
                }
            }
            Some(Message::Response { id, body }) => {
                self.0.unanswered_since.lock().remove(&from);
                if let Some(PendingRequest { tag, sender }) =
                    self.0.pending.lock().remove(&RequestKey { peer: from, id })
                {
                    // The send fails only if the request set is being dropped.
                    let _ = sender.send((tag, from, body));
                }
            }
            None => tracing::debug!(%from, "dropped a malformed repair message"),
        }
    }
}

fn get_weight(request: &Request) -> usize {
    1 + request.query.get_spans().len()
}

pub(super) struct Channel {
    state: Arc<SharedState>,
    mesh: Mesh,
    topic: Topic,
    next_id: AtomicU64,
}

impl Channel {
    /// `first_id` must be random, so that a response from before a restart matches no request.
    pub fn new(inbox: RepairInbox, mesh: Mesh, topic: Topic, first_id: u64) -> Self {
        Self { state: inbox.0, mesh, topic, next_id: first_id.into() }
    }

    pub fn get_connected(&self) -> ServerSet {
        self.mesh.get_connected()
    }

    /// Returns the peers that have owed a response for between `min_delay` and `max_delay`, and have sent none.
    pub fn find_slow_peers(&self, min_delay: Duration, max_delay: Duration) -> ServerSet {
        let mut unanswered_since = self.state.unanswered_since.lock();
        unanswered_since.retain(|_, time| time.elapsed() < max_delay);
        unanswered_since.iter().filter(|(_, time)| time.elapsed() >= min_delay).map(|(&peer, _)| peer).collect()
    }

    /// Returns the peers that have a queued request.
    pub fn list_waiting_peers(&self) -> Vec<ServerId> {
        self.state.queues.lock().keys().copied().collect()
    }

    /// Returns when a request has been queued since the last call.
    pub async fn wait_for_request(&self) {
        self.state.request_arrival.notified().await;
    }

    /// Removes the oldest queued request of `peer`.
    pub fn take_request(&self, peer: ServerId) -> Option<QueuedRequest> {
        let mut queues = self.state.queues.lock();
        let queue = queues.get_mut(&peer)?;
        let queued = queue.requests.pop_front()?;
        queue.weight -= get_weight(&queued.request);
        if queue.requests.is_empty() {
            queues.remove(&peer);
        }
        Some(queued)
    }

    /// Sends a share at bulk priority, and any other response at normal priority.
    pub fn send_response(&self, key: RequestKey, response: &Response) {
        if self.mesh.get_queued_bytes(key.peer) > MAX_UNSENT_BYTES {
            return;
        }
        let payload = encode_response(key.id, response);
        match response {
            Response::Share(_) => self.mesh.send_bulk(key.peer, self.topic, payload),
            _ => self.mesh.send(key.peer, self.topic, payload),
        }
    }
}

/// Requests that are in flight together. Each gets at most one response, and dropping the set cancels them.
pub(super) struct RequestSet<'a> {
    context: &'a Context,
    /// The encoding of the requests.
    encoding: Encoding,
    keys: Vec<RequestKey>,
    sender: mpsc::UnboundedSender<(usize, ServerId, Bytes)>,
    receiver: mpsc::UnboundedReceiver<(usize, ServerId, Bytes)>,
}

impl<'a> RequestSet<'a> {
    pub fn new(context: &'a Context, encoding: Encoding) -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        Self { context, encoding, keys: Vec::new(), sender, receiver }
    }

    /// Sends `query` to `peer`. Its response carries `tag`.
    pub fn send_request(&mut self, tag: usize, peer: ServerId, query: &Query) {
        let channel = &self.context.channel;
        let key = RequestKey { peer, id: channel.next_id.fetch_add(1, Ordering::Relaxed) };
        self.keys.push(key);
        channel.state.unanswered_since.lock().entry(peer).or_insert_with(Instant::now);
        channel.state.pending.lock().insert(key, PendingRequest { tag, sender: self.sender.clone() });
        let request = Request { encoding: self.encoding, query: query.clone() };
        channel.mesh.send(peer, channel.topic, encode_request(key.id, &request));
    }

    /// Returns the next response with its tag and sender, or `None` at `deadline`. A malformed response excludes its
    /// sender, and is returned as [`Response::Unavailable`].
    pub async fn receive_response(&mut self, deadline: Instant) -> Option<(usize, ServerId, Response)> {
        let (tag, peer, body) = timeout_at(deadline, self.receiver.recv()).await.ok()??;
        let response = parse_response(&body);
        if response.is_none() {
            self.context.exclude_server(peer, "malformed response");
        }
        Some((tag, peer, response.unwrap_or(Response::Unavailable)))
    }
}

impl Drop for RequestSet<'_> {
    fn drop(&mut self) {
        let mut pending = self.context.channel.state.pending.lock();
        for key in &self.keys {
            pending.remove(key);
        }
    }
}

#[cfg(test)]
mod tests {
    use qpost_protocol::code::Code;

    use super::*;
    use crate::repair::message::Span;

    #[test]
    fn a_full_queue_affects_only_its_peer() {
        let (handle, inbox) = create_repair_channel();
        let encoding = Encoding::Striped(Code::from_lanes(1));
        for id in 0..10_000 {
            handle.deliver_message(
                ServerId(1),
                encode_request(id, &Request { encoding, query: Query::StoredShare(Span::from_rows(id..id + 1)) }),
            );
            handle.deliver_message(ServerId(3), encode_response(id, &Response::Unavailable));
        }
        handle.deliver_message(
            ServerId(2),
            encode_request(0, &Request { encoding, query: Query::StoredShare(Span::from_rows(0..1)) }),
        );
        let lengths: Vec<_> =
            inbox.0.queues.lock().iter().map(|(peer, queue)| (peer.0, queue.requests.len())).collect();
        assert_eq!(lengths, [(1, MAX_QUEUE_WEIGHT / 2), (2, 1)]);
    }
}
