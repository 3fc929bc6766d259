//! Key holders send padded shares of replies to the gateways.

use std::collections::BTreeMap;

use qpost_field::{Elements, Fp};
use qpost_protocol::codec::encode;
use qpost_protocol::confirmation::Confirmation;
use qpost_protocol::reply::{MailboxFormat, pad_mailbox_share, pad_poll_share};
use qpost_protocol::{ClientId, Round, ServerId};
use serde::{Deserialize, Serialize};

use super::fetches::OpenedFetches;
use super::{Polls, REPLY_ROUNDS};
use crate::transport::Topic;

/// What a reply holds.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ReplyKind {
    /// The polled cells, with the threshold of the attempt.
    Polls(u16),
    Mailbox(MailboxFormat),
}

impl ReplyKind {
    /// Sets the only field of a mailbox's format that differs among clients.
    pub fn with_confirmation(self, confirmation: Option<Confirmation>) -> Self {
        match (self, confirmation) {
            (Self::Mailbox(format), Some(confirmation)) => Self::Mailbox(MailboxFormat { confirmation, ..format }),
            _ => self,
        }
    }
}

/// A message of [`Topic::Reply`].
#[derive(Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a message is never stored")]
pub enum ReplyMessage {
    Shares(ReplyShares),
    /// From a gateway that needs the share of this round and client, which a light server has withheld.
    Request(Round, ClientId),
}

/// One server's padded shares of the replies to some clients of one gateway.
#[derive(Serialize, Deserialize)]
pub struct ReplyShares {
    pub round: Round,
    pub kind: ReplyKind,
    /// The clients for which the server has no share.
    pub unanswered: Vec<ClientId>,
    /// The clients whose share it sends on request.
    pub withheld: Vec<ClientId>,
    /// Each other client, and its [`MailboxFormat::confirmation`] if `kind` is a mailbox.
    pub clients: Vec<(ClientId, Option<Confirmation>)>,
    /// The concatenated shares.
    #[serde(with = "qpost_field::dense")]
    pub shares: Elements,
}

impl ReplyShares {
    pub fn new(round: Round, kind: ReplyKind) -> Self {
        let (unanswered, withheld, clients) = Default::default();
        Self { round, kind, unanswered, withheld, clients, shares: Vec::new().into() }
    }
}

/// The messages that a light server sends on request, by round, gateway and client.
pub type WithheldShares = BTreeMap<(Round, ServerId, ClientId), ReplyShares>;

fn send_message(polls: &Polls, gateway: ServerId, shares: ReplyShares) {
    let step = if matches!(shares.kind, ReplyKind::Polls(_)) { "poll return" } else { "mailbox return" };
    polls.context.send_payload(gateway, Topic::Reply, step, encode(&ReplyMessage::Shares(shares)));
}

/// Pads each of `shares`, and sends one message to each of their gateways. If `is_withheld`, it only announces them.
///
/// Each item has a client, its [`MailboxFormat::confirmation`] if `kind` is a mailbox, and this server's share if it has one.
pub fn send_reply_shares(
    polls: &Polls,
    opened: &OpenedFetches,
    kind: ReplyKind,
    is_withheld: bool,
    shares: impl Iterator<Item = (ClientId, Option<Confirmation>, Option<Vec<Fp>>)>,
) {
    let create_message = || ReplyShares::new(opened.round, kind);
    let (mut messages, mut withheld) = (BTreeMap::new(), WithheldShares::new());
    for (client, confirmation, share) in shares {
        let Some(fetch) = opened.fetches.get(&client) else { continue };
        let mut message = messages.entry(fetch.gateway).or_insert_with(create_message);
        let Some(mut share) = share else {
            message.unanswered.push(client);
            continue;
        };
        let (key, context) = (&fetch.link_key, &fetch.share.context);
        match kind.with_confirmation(confirmation) {
            ReplyKind::Polls(threshold) => pad_poll_share(key, context, threshold.into(), &mut share),
            ReplyKind::Mailbox(format) => pad_mailbox_share(key, context, format, &mut share),
        }
        if is_withheld {
            message.withheld.push(client);
            message = withheld.entry((opened.round, fetch.gateway, client)).or_insert_with(create_message);
        }
        message.clients.push((client, confirmation));
        message.shares.0.extend(share);
    }
    {
        let mut stored = polls.withheld_shares.lock();
        stored.retain(|&(round, ..), _| round + REPLY_ROUNDS > opened.round);
        stored.append(&mut withheld);
    }
    messages.into_iter().for_each(|(gateway, message)| send_message(polls, gateway, message));
}

/// Answers the request of `gateway` at most once.
pub fn send_withheld_share(polls: &Polls, gateway: ServerId, round: Round, client: ClientId) {
    let message = polls.withheld_shares.lock().remove(&(round, gateway, client));
    message.into_iter().for_each(|message| send_message(polls, gateway, message));
}
