//! Key holders send padded shares of replies to the gateways, which interpolate them for the clients.

use std::collections::BTreeMap;

use qpost_field::{Elements, Fp};
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::reply::{ReplyCombiner, ReplyFormat, ReplyKind, pad_reply_share};
use qpost_protocol::wire::Response;
use qpost_protocol::{ClientId, Round, ServerId, ServerSet, SubmissionId};
use serde::{Deserialize, Serialize};

use super::Gateway;
use super::fetches::OpenedFetches;
use crate::node::Node;
use crate::routing::Topic;

/// The messages that a gateway takes from one server for one round: polls, and two mailboxes.
const MAX_MESSAGES_PER_SERVER: usize = 3;

/// One server's padded shares of the replies to one gateway's clients.
#[derive(Serialize, Deserialize)]
struct ReplyShares {
    round: Round,
    format: ReplyFormat,
    clients: Vec<ClientId>,
    /// The concatenated shares.
    shares: Elements,
}

/// Pads this server's share of each client's reply, and sends it to that client's gateway.
pub fn send_reply_shares(
    node: &Node,
    opened: &OpenedFetches,
    format: ReplyFormat,
    shares: impl Iterator<Item = (ClientId, Vec<Fp>)>,
) {
    let round = opened.round;
    let mut messages: BTreeMap<ServerId, ReplyShares> = BTreeMap::new();
    for (client, mut share) in shares {
        let Some(fetch) = opened.fetches.get(&client) else { continue };
        pad_reply_share(&fetch.link_key, &fetch.share, SubmissionId { round, client }, format, &mut share);
        let create_message = || ReplyShares { round, format, clients: Vec::new(), shares: Vec::new().into() };
        let message = messages.entry(fetch.gateway).or_insert_with(create_message);
        message.clients.push(client);
        message.shares.0.extend(share);
    }
    let step = if format.kind == ReplyKind::Polls { "poll return" } else { "mailbox return" };
    for (gateway, message) in messages {
        node.send_payload(gateway, Topic::Reply, step, encode(&message));
    }
}

type SharesByServer = BTreeMap<ServerId, Vec<Fp>>;

/// The shares that a gateway has received for one round.
#[derive(Default)]
pub struct ReplyCollector {
    message_counts: BTreeMap<ServerId, usize>,
    /// A reply's entry becomes `None` once it is sent.
    shares: BTreeMap<(ClientId, ReplyFormat), Option<SharesByServer>>,
}

impl Gateway {
    /// Adds one server's shares, and sends each reply that now has enough.
    pub fn deliver_reply_shares(&self, from: ServerId, message: &[u8]) {
        let Ok(ReplyShares { round, format, clients, shares }) = decode(message) else { return };
        let mut rounds = self.rounds.lock();
        let (Some(relayed), Some(share_length)) = (rounds.get_mut(&round), format.get_share_length()) else { return };
        let message_count = relayed.replies.message_counts.entry(from).or_default();
        *message_count += 1;
        if *message_count > MAX_MESSAGES_PER_SERVER {
            return;
        }
        // The clients of one message nearly always have the same servers.
        let mut combiners = BTreeMap::new();
        for (client, share) in clients.into_iter().zip(shares.chunks_exact(share_length)) {
            let Some(fetch) = relayed.fetches.get(&client) else { continue };
            let entry = relayed.replies.shares.entry((client, format)).or_insert_with(|| Some(BTreeMap::new()));
            entry.iter_mut().for_each(|received| _ = received.insert(from, share.to_vec()));
            let Some(received) = entry.take_if(|received| received.len() > format.degree) else { continue };
            let servers: ServerSet = received.keys().copied().collect();
            let combiner = combiners.entry(servers).or_insert_with_key(|servers| ReplyCombiner::new(format, servers));
            let received: Vec<_> = received.iter().map(|(&server, share)| (server, &share[..])).collect();
            let Some(reply) = combiner.as_ref().and_then(|combiner| combiner.combine_reply(format, &received)) else {
                continue;
            };
            // A client that has left, or does not read, repeats its polls later.
            _ = fetch.responses.try_send(match format.kind {
                ReplyKind::Polls => Response::Polls { round, reply },
                ReplyKind::Mailbox { .. } => Response::Mailbox { round, reply },
            });
        }
    }
}
