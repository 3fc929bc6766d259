//! Key holders send padded shares of replies to the gateways, which pass them on to the clients.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;

use parking_lot::Mutex;
use qpost_field::{Elements, Fp};
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::reply::{
    ReplyCombiner, ReplyEncoding, ReplyFormat, ReplyKind, combine_reply, concatenate_reply, pad_reply_share,
};
use qpost_protocol::wire::Response;
use qpost_protocol::{ClientId, Round, ServerId, ServerSet, SubmissionId};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use super::fetches::OpenedFetches;
use super::{Gateway, RelayedRound};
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
    #[serde(with = "qpost_field::dense")]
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
/// The clients of one message nearly always have the same servers, and so the same coefficients.
type Combiners = BTreeMap<ServerSet, Option<ReplyCombiner>>;

/// The shares that a gateway has received for one round.
#[derive(Default)]
pub struct ReplyCollector {
    message_counts: BTreeMap<ServerId, usize>,
    /// A reply's entry becomes `None` once it is sent.
    shares: BTreeMap<(ClientId, ReplyFormat), Option<SharesByServer>>,
}

/// The raw replies that have enough shares and wait for more, with the time at which they got enough.
#[derive(Default)]
pub struct RawReplyQueue {
    replies: Mutex<VecDeque<(Instant, SubmissionId, ReplyFormat)>>,
    reply_added: Notify,
}

impl RelayedRound {
    /// Sends a reply from the shares that have arrived, unless it has been sent.
    fn send_reply(&mut self, id: SubmissionId, format: ReplyFormat, combiners: &mut Combiners) -> Option<()> {
        let (fetch, received) =
            (self.fetches.get(&id.client)?, self.replies.shares.get_mut(&(id.client, format))?.take()?);
        let shares: Vec<_> = received.iter().map(|(&server, share)| (server, &share[..])).collect();
        let reply = match (fetch.encoding, format.kind) {
            (ReplyEncoding::Raw, _) => concatenate_reply(format, &shares),
            (ReplyEncoding::Compact, ReplyKind::Mailbox { .. }) => combine_reply(format, &shares),
            (ReplyEncoding::Compact, ReplyKind::Polls) => {
                let entry = combiners.entry(received.keys().copied().collect());
                let combiner = entry.or_insert_with_key(|servers| ReplyCombiner::new(format, servers));
                combiner.as_ref()?.combine_reply(format, &shares)
            }
        }?;
        // A client that has left, or does not read, repeats its polls later.
        let response = match format.kind {
            ReplyKind::Polls => Response::Polls { round: id.round, reply },
            ReplyKind::Mailbox { .. } => Response::Mailbox { round: id.round, reply },
        };
        fetch.responses.try_send(response).ok()
    }
}

impl Gateway {
    /// Adds one server's shares, and sends each reply that is now complete.
    pub fn deliver_reply_shares(&self, from: ServerId, message: &[u8]) {
        let Ok(ReplyShares { round, format, clients, shares }) = decode(message) else { return };
        let mut rounds = self.rounds.lock();
        let (Some(relayed), Some(share_length)) = (rounds.get_mut(&round), format.get_share_length()) else { return };
        let message_count = relayed.replies.message_counts.entry(from).or_default();
        *message_count += 1;
        if *message_count > MAX_MESSAGES_PER_SERVER {
            return;
        }
        let mut combiners = Combiners::new();
        for (client, share) in clients.into_iter().zip(shares.chunks_exact(share_length)) {
            // The client has no key with a server outside its epoch, and could not remove that pad.
            let fetch = relayed.fetches.get(&client).filter(|fetch| fetch.epoch.find_holder_index(from).is_some());
            let Some(fetch) = fetch else { continue };
            let entry = relayed.replies.shares.entry((client, format)).or_insert_with(|| Some(BTreeMap::new()));
            let Some(received) = entry.as_mut().filter(|received| !received.contains_key(&from)) else { continue };
            received.insert(from, share.to_vec());
            let (id, required_count) =
                (SubmissionId { round, client }, format.get_required_count(fetch.epoch.threshold));
            let complete_count = match fetch.encoding {
                ReplyEncoding::Compact => required_count,
                ReplyEncoding::Raw => fetch.epoch.holders.len().max(required_count),
            };
            if received.len() == complete_count {
                relayed.send_reply(id, format, &mut combiners);
            } else if received.len() == required_count {
                self.raw_replies.replies.lock().push_back((Instant::now(), id, format));
                self.raw_replies.reply_added.notify_one();
            }
        }
    }
}

/// Sends each raw reply that still lacks shares one grace period after it got enough.
pub async fn run_raw_reply_timeouts(node: &Node) -> Infallible {
    let Gateway { rounds, raw_replies } = &node.gateway;
    loop {
        let Some((start, id, format)) = raw_replies.replies.lock().pop_front() else {
            raw_replies.reply_added.notified().await;
            continue;
        };
        sleep_until(start + node.timeouts.grace).await;
        if let Some(relayed) = rounds.lock().get_mut(&id.round) {
            relayed.send_reply(id, format, &mut Combiners::new());
        }
    }
}
