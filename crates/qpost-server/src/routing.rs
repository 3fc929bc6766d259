//! Passes each message from the mesh to the part of the server that handles its topic.

use std::sync::Arc;

use bytes::Bytes;
use qpost_net::Interceptor;
use qpost_protocol::ServerId;

use crate::Observer;
use crate::entry::{answer_piece_request, deliver_relayed_share, deliver_undeliverable_report};
use crate::gateway::deliver_reply_message;
use crate::node::Node;

/// The kinds of message between servers. The values are part of the wire format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Topic {
    Consensus = 0,
    Transaction = 1,
    /// Entry committees' lists, parts and pieces of submissions.
    Forward = 2,
    /// Attempts to shuffle and to publish.
    Round = 3,
    /// Announcements of fsynced shares.
    Held = 4,
    /// Gateways' parts of fetches.
    Fetch = 5,
    /// Attempts to answer polls.
    Poll = 6,
    /// Padded shares of replies, to gateways, and their reports that they need no more.
    Reply = 7,
    Repair = 8,
    /// Gateways' shares of submissions, to the members of entry committees.
    Relay = 9,
    /// Key holders' requests for pieces.
    PieceRequest = 10,
    /// The answers to those requests.
    Pieces = 11,
    /// Attempts to prepare a shuffle.
    Preparation = 12,
    /// Signatures of epoch statements.
    ChainSignature = 13,
    /// Key holders' reports of submissions that they can never open, to the members of entry committees.
    Undeliverable = 14,
}

impl Topic {
    pub const ALL: [Self; 15] = [
        Self::Consensus,
        Self::Transaction,
        Self::Forward,
        Self::Round,
        Self::Held,
        Self::Fetch,
        Self::Poll,
        Self::Reply,
        Self::Repair,
        Self::Relay,
        Self::PieceRequest,
        Self::Pieces,
        Self::Preparation,
        Self::ChainSignature,
        Self::Undeliverable,
    ];
}

/// Handles one message without blocking. Malformed messages are dropped.
pub fn route_message(node: &Node, from: ServerId, topic: u8, message: Bytes) {
    node.unresponsive.remove_server(from);
    match Topic::ALL.into_iter().find(|&known| known as u8 == topic) {
        Some(Topic::Consensus) => node.ledger.consensus.deliver_message(from, message),
        Some(Topic::Transaction) => node.ledger.deliver_transaction(from, &message, node.get_round()),
        Some(Topic::Held) => node.ledger.deliver_held_digest(from, &message),
        Some(Topic::Forward) => node.forwarded_pieces.deliver_batch(from, message),
        Some(Topic::Fetch) => node.forwarded_fetches.deliver_batch(from, message),
        Some(topic @ (Topic::Round | Topic::Poll | Topic::Preparation)) => {
            node.get_attempt_inbox(topic).deliver_message(from, &message)
        }
        Some(Topic::Reply) => deliver_reply_message(node, from, &message),
        Some(Topic::Repair) => node.repair.deliver_message(from, message),
        Some(Topic::Relay) => deliver_relayed_share(node, from, &message),
        Some(Topic::PieceRequest) => answer_piece_request(node, from, &message),
        Some(Topic::Pieces) => node.requested_pieces.deliver_batch(from, message),
        Some(Topic::ChainSignature) => node.chain_signatures.deliver_signature(from, &message),
        Some(Topic::Undeliverable) => deliver_undeliverable_report(node, from, &message),
        None => {}
    }
}

/// Shows `observer` the frames that do not pass through [`Node::send_payload`].
pub fn create_interceptor(observer: Arc<dyn Observer>) -> Interceptor {
    Arc::new(move |to, topic, frame| match topic {
        _ if topic == Topic::Consensus as u8 => observer.intercept_frame(to, "consensus", frame),
        _ if topic == Topic::Repair as u8 => observer.intercept_frame(to, "repair", frame),
        _ => frame,
    })
}
