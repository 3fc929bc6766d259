//! Passes each message from the mesh to the part of the server that handles its topic.

use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use qpost_dropbox::RepairHandle;
use qpost_protocol::ServerId;

use super::backlog::MessageBacklog;
use crate::context::Context;
use crate::entry::{Entry, answer_piece_request, deliver_relayed_share, deliver_undeliverable_report};
use crate::epochs::Chain;
use crate::membership::{Membership, deliver_mask_message};
use crate::pipelines::poll::{Polls, deliver_fetch_batch};
use crate::pipelines::publish::deliver_row_message;
use crate::pipelines::shuffle::Rounds;
use crate::statements::Statements;
use crate::transport::Topic;

/// The modules that receive messages from other servers.
pub struct Router {
    pub context: Arc<Context>,
    pub chain: Arc<Chain>,
    pub entry: Arc<Entry>,
    pub membership: Arc<Membership>,
    pub rounds: Arc<Rounds>,
    pub polls: Arc<Polls>,
    pub statements: Arc<Statements>,
    pub repair: RepairHandle,
    pub backlog: Arc<MessageBacklog>,
}

impl Router {
    /// Handles one message without blocking. Malformed messages are dropped.
    pub fn route_message(&self, from: ServerId, topic: u8, message: Bytes) {
        let Some(topic) = Topic::ALL.into_iter().find(|&known| known as u8 == topic) else { return };
        let ledger = &self.context.ledger;
        match topic {
            Topic::Consensus => ledger.consensus.deliver_message(from, message),
            Topic::Transaction => ledger.deliver_transaction(from, &message, self.context.get_round()),
            Topic::Held => ledger.deliver_held_digest(from, &message),
            Topic::ChainSignature => self.chain.signatures.deliver_signature(from, &message),
            Topic::Attestation => self.statements.deliver_attestations(from, &message),
            Topic::KeyMask => deliver_mask_message(&self.membership, from, &message),
            Topic::Relay => deliver_relayed_share(&self.entry, from, &message),
            Topic::Forward => self.entry.forwarded_pieces.deliver_batch(from, message),
            Topic::Pieces => self.entry.requested_pieces.deliver_batch(from, message),
            Topic::Undeliverable => deliver_undeliverable_report(&self.entry, from, &message),
            Topic::Rows => deliver_row_message(&self.rounds.publisher, from, &message),
            Topic::Preparation => self.rounds.preparations.driver.deliver_message(from, &message),
            Topic::Round => self.rounds.driver.deliver_message(from, &message),
            Topic::Fetch => deliver_fetch_batch(&self.polls, from, message),
            Topic::Poll => self.polls.driver.deliver_message(from, &message),
            Topic::PieceRequest | Topic::Reply => {
                self.backlog.push_message((from, topic, message), ledger.get_view().state.members.len())
            }
            Topic::Repair => self.repair.deliver_message(from, message),
        }
    }
}

/// Handles the messages that [`Router::route_message`] has queued.
pub async fn route_backlog(backlog: &MessageBacklog, entry: &Entry, polls: &Polls) -> Infallible {
    loop {
        match backlog.wait_for_message().await {
            (from, Topic::PieceRequest, message) => answer_piece_request(entry, from, &message),
            (from, _, message) => polls.deliver_reply_message(from, &message),
        }
    }
}

/// Shows `observer` the frames that do not pass through `Context::send_payload`.
#[cfg(feature = "lab")]
pub fn create_mesh_interceptor(observer: Arc<dyn crate::Observer>) -> qpost_net::Interceptor {
    Arc::new(move |to, topic, frame| match topic {
        _ if topic == Topic::Consensus as u8 => observer.intercept_frame(to, "consensus", frame),
        _ if topic == Topic::Repair as u8 => observer.intercept_frame(to, "repair", frame),
        _ => frame,
    })
}
