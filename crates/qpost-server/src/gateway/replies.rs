//! Key holders send padded shares of replies to the gateways.

use std::collections::BTreeMap;

use qpost_field::{Elements, Fp};
use qpost_protocol::codec::encode;
use qpost_protocol::reply::{MailboxFormat, pad_mailbox_share, pad_poll_share};
use qpost_protocol::{ClientId, Round};
use serde::{Deserialize, Serialize};

use super::fetches::OpenedFetches;
use crate::context::Context;
use crate::topic::Topic;

/// What a reply holds.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ReplyKind {
    /// The polled cells, with the threshold of the attempt.
    Polls(u16),
    Mailbox(MailboxFormat),
}

impl ReplyKind {
    /// Sets the only field of a mailbox's format that differs among clients.
    pub fn with_delivered(self, delivered: u32) -> Self {
        match self {
            Self::Polls(_) => self,
            Self::Mailbox(format) => Self::Mailbox(MailboxFormat { delivered, ..format }),
        }
    }
}

/// One server's padded shares of the replies to one gateway's clients. It has no share for the other clients.
#[derive(Serialize, Deserialize)]
pub struct ReplyShares {
    pub round: Round,
    pub kind: ReplyKind,
    /// Each client, and the complement of its [`MailboxFormat::delivered`], which is usually one byte.
    pub clients: Vec<(ClientId, u32)>,
    /// The concatenated shares.
    #[serde(with = "qpost_field::dense")]
    pub shares: Elements,
}

/// Pads each of `shares`, and sends one message to every gateway of `opened`.
///
/// Each item has a client, its [`MailboxFormat::delivered`] if `kind` is a mailbox, and this server's share.
pub fn send_reply_shares(
    context: &Context,
    opened: &OpenedFetches,
    kind: ReplyKind,
    shares: impl Iterator<Item = (ClientId, Option<u32>, Vec<Fp>)>,
) {
    let create_message = || ReplyShares { round: opened.round, kind, clients: Vec::new(), shares: Vec::new().into() };
    let mut messages = BTreeMap::from_iter(opened.fetches.values().map(|fetch| (fetch.gateway, create_message())));
    for (client, delivered, mut share) in shares {
        let Some(fetch) = opened.fetches.get(&client) else { continue };
        let delivered = delivered.unwrap_or(u32::MAX);
        match kind.with_delivered(delivered) {
            ReplyKind::Polls(threshold) => {
                pad_poll_share(&fetch.link_key, &fetch.share.context, threshold.into(), &mut share)
            }
            ReplyKind::Mailbox(format) => pad_mailbox_share(&fetch.link_key, &fetch.share.context, format, &mut share),
        }
        let message = messages.entry(fetch.gateway).or_insert_with(create_message);
        message.clients.push((client, !delivered));
        message.shares.0.extend(share);
    }
    let step = if matches!(kind, ReplyKind::Polls(_)) { "poll return" } else { "mailbox return" };
    messages
        .into_iter()
        .for_each(|(gateway, message)| context.send_payload(gateway, Topic::Reply, step, encode(&message)));
}
