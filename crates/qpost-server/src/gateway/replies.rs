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

use super::Polls;
use super::RelayedRound;
use super::fetches::OpenedFetches;
use super::spare_shares::{ShareMessage, send_share_messages};
use crate::topic::Topic;

/// The messages that a gateway takes from one server for one round: polls, and two mailboxes.
pub(super) const MAX_MESSAGES_PER_SERVER: usize = 3;

#[derive(Serialize, Deserialize)]
enum ReplyMessage {
    /// From a key holder to a gateway.
    Shares(ReplyShares),
    /// From a gateway that has sent every reply of this round and format, to the servers that have sent no shares.
    Complete(Round, ReplyFormat),
}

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
    polls: &Polls,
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
    let encode_message =
        |(gateway, shares)| ShareMessage { gateway, round, format, payload: encode(&ReplyMessage::Shares(shares)) };
    send_share_messages(polls, messages.into_iter().map(encode_message));
}

type SharesByServer = BTreeMap<ServerId, Vec<Fp>>;
/// The clients of one message nearly always have the same servers, and so the same coefficients.
type Combiners = BTreeMap<ServerSet, Option<ReplyCombiner>>;

/// The shares that a gateway has received for one round.
#[derive(Default)]
pub struct ReplyCollector {
    /// The format of each server's messages.
    formats: BTreeMap<ServerId, Vec<ReplyFormat>>,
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

impl Polls {
    /// Adds one server's shares, and sends each reply that is now complete.
    ///
    /// If that completes the last reply of its format, it returns the servers that have sent shares of that format.
    fn add_shares(
        &self,
        from: ServerId,
        ReplyShares { round, format, clients, shares }: ReplyShares,
    ) -> Option<ServerSet> {
        let mut rounds = self.rounds.lock();
        let (relayed, share_length) = (rounds.get_mut(&round)?, format.get_share_length()?);
        let formats = relayed.replies.formats.entry(from).or_default();
        (formats.len() < MAX_MESSAGES_PER_SERVER).then(|| formats.push(format))?;
        let (mut combiners, mut has_sent_reply) = (Combiners::new(), false);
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
                has_sent_reply = true;
            } else if received.len() == required_count {
                self.raw_replies.replies.lock().push_back((Instant::now(), id, format));
                self.raw_replies.reply_added.notify_one();
            }
        }
        let ReplyCollector { formats, shares } = &relayed.replies;
        let is_sent = |&client: &ClientId| matches!(shares.get(&(client, format)), Some(None));
        let senders = formats.iter().filter(|(_, formats)| formats.contains(&format)).map(|(&server, _)| server);
        (has_sent_reply && relayed.fetches.keys().all(is_sent)).then(|| senders.collect())
    }
}

/// Handles a message of [`Topic::Reply`].
pub fn deliver_reply_message(polls: &Polls, from: ServerId, message: &[u8]) {
    match decode(message) {
        Ok(ReplyMessage::Shares(shares)) => {
            let report = ReplyMessage::Complete(shares.round, shares.format);
            if let Some(senders) = polls.add_shares(from, shares) {
                for server in polls.context.mesh.get_connected().difference(&senders).iter() {
                    polls.context.send_payload(server, Topic::Reply, "reply complete", encode(&report));
                }
            }
        }
        Ok(ReplyMessage::Complete(round, format)) => polls.spare_shares.record_completion(from, round, format),
        Err(_) => {}
    }
}

/// Sends each raw reply that still lacks shares two grace periods after it got enough. Spare servers wait for one.
pub async fn run_raw_reply_timeouts(polls: &Polls) -> Infallible {
    let Polls { rounds, raw_replies, .. } = &polls;
    loop {
        let Some((start, id, format)) = raw_replies.replies.lock().pop_front() else {
            raw_replies.reply_added.notified().await;
            continue;
        };
        sleep_until(start + 2 * polls.context.timeouts.grace).await;
        if let Some(relayed) = rounds.lock().get_mut(&id.round) {
            relayed.send_reply(id, format, &mut Combiners::new());
        }
    }
}
