//! Key holders send padded shares of replies to the gateways.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use qpost_field::{Elements, Fp};
use qpost_mpc::poll::{PlannedFetch, PollPlan};
use qpost_protocol::codec::encode;
use qpost_protocol::confirmation::Confirmation;
use qpost_protocol::poll::FetchWidth;
use qpost_protocol::reply::{
    ChecksumSeed, MailboxFormat, PadSet, PollFormat, compute_deferral_tag, pad_mailbox_share, pad_poll_share,
};
use qpost_protocol::{ClientId, Round, ServerId};
use serde::{Deserialize, Serialize};

use super::fetches::{OpenedFetch, OpenedFetches};
use super::senders::SenderRank;
use super::{Polls, REPLY_ROUNDS};
use crate::transport::Topic;

/// The elements for one gateway up to which sending them costs less than the two further messages of a checksum.
const MAX_UNCONDITIONAL_ELEMENTS: usize = 600;

/// What a reply holds.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a kind is a `Copy` key, and a round has few")]
pub enum ReplyKind {
    Polls(PollFormat),
    Mailbox(MailboxFormat),
}

impl ReplyKind {
    /// Returns the pads of the polled cells. A mailbox has only one set.
    pub fn get_pad_set(self) -> PadSet {
        match self {
            Self::Polls(format) => format.pad_set,
            Self::Mailbox(_) => PadSet::First,
        }
    }

    /// Sets the only field of a mailbox's format that differs among clients.
    fn with_confirmation(self, confirmation: Option<Confirmation>) -> Self {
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
    /// From a gateway, for shares of that round and those pads which the receiver has withheld.
    Requests(Round, PadSet, Vec<ShareRequest>),
    /// From a key holder that was not connected when the receiver forwarded the fetches of that round.
    BatchRequest(Round),
    /// From a key holder: its tag for each fetch of that round which its plan defers.
    Deferrals(Round, Vec<(ClientId, Fp)>),
}

/// A client, and a seed if the gateway needs only the checksum of the share.
pub type ShareRequest = (ClientId, Option<ChecksumSeed>);

/// One server's padded shares of the replies to some clients of one gateway.
#[derive(Serialize, Deserialize)]
pub struct ReplyShares {
    pub round: Round,
    pub kind: ReplyKind,
    /// The clients for which the server has no share.
    pub unanswered: Vec<ClientId>,
    /// The clients whose share it sends on request.
    pub withheld: Vec<ClientId>,
    /// Whether the gateway should request those shares from other servers first.
    pub is_light: bool,
    /// Whether `shares` has one checksum for each client instead.
    pub has_checksums: bool,
    /// Each other client. The gateway takes its [`MailboxFormat::confirmation`] from the ledger.
    pub clients: Vec<ClientId>,
    /// The concatenated shares.
    #[serde(with = "qpost_field::dense")]
    pub shares: Elements,
}

impl ReplyShares {
    pub fn new(round: Round, kind: ReplyKind) -> Self {
        let (unanswered, withheld, clients) = Default::default();
        Self {
            round,
            kind,
            unanswered,
            withheld,
            is_light: false,
            has_checksums: false,
            clients,
            shares: Vec::new().into(),
        }
    }
}

/// A padded share that a server sends on request.
pub struct WithheldShare {
    kind: ReplyKind,
    share: Vec<Fp>,
    is_checksum_sent: bool,
}

/// By round, pads, gateway and client.
pub type WithheldShares = BTreeMap<(Round, PadSet, ServerId, ClientId), WithheldShare>;

/// Returns the bytes of the message.
fn send_message(polls: &Polls, gateway: ServerId, shares: ReplyShares) -> usize {
    let step = if matches!(shares.kind, ReplyKind::Polls(_)) { "poll return" } else { "mailbox return" };
    let payload = encode(&ReplyMessage::Shares(shares));
    let byte_count = payload.len();
    polls.context.send_payload(gateway, Topic::Reply, step, payload);
    byte_count
}

/// Pads each of `shares`, and sends one message to each of their gateways. With a `rank`, it only announces those
/// that enough other servers send. Returns the bytes for each gateway.
///
/// Each item has a fetch of `round`, its [`MailboxFormat::confirmation`] if `kind` is a mailbox, and this server's share if it has one.
pub fn send_reply_shares<'a>(
    polls: &Polls,
    round: Round,
    kind: ReplyKind,
    rank: Option<&SenderRank>,
    shares: impl Iterator<Item = (&'a OpenedFetch, Option<Confirmation>, Option<Vec<Fp>>)>,
) -> Vec<(ServerId, usize)> {
    let is_light = rank.is_some_and(|rank| rank.is_light);
    let create_message = || ReplyShares { is_light, ..ReplyShares::new(round, kind) };
    let shares = Vec::from_iter(shares);
    let mut element_counts = BTreeMap::<_, usize>::new();
    for (fetch, _, share) in &shares {
        *element_counts.entry(fetch.gateway).or_default() += share.as_ref().map_or(0, Vec::len);
    }
    let (mut messages, mut withheld) = (BTreeMap::new(), WithheldShares::new());
    for (fetch, confirmation, share) in shares {
        let client = fetch.get_client();
        let message = messages.entry(fetch.gateway).or_insert_with(create_message);
        let Some(mut share) = share else {
            message.unanswered.push(client);
            continue;
        };
        let (key, context) = (&fetch.link_key, &fetch.share.context);
        match kind.with_confirmation(confirmation) {
            ReplyKind::Polls(format) => {
                pad_poll_share(key, context, format, &mut share);
                #[cfg(feature = "lab")]
                polls.context.observer.intercept_poll_share(key, context, format, &mut share);
            }
            ReplyKind::Mailbox(format) => pad_mailbox_share(key, context, format, &mut share),
        }
        let is_whole = matches!(kind, ReplyKind::Polls(format) if format.is_whole);
        let can_withhold = match context.scheme.get_width(&context.header, is_whole) {
            // Its gateway needs almost all shares.
            FetchWidth::Whole => false,
            FetchWidth::Half | FetchWidth::Outage => {
                is_light || element_counts[&fetch.gateway] > MAX_UNCONDITIONAL_ELEMENTS
            }
            // It follows wrong shares, so its gateway would request all.
            FetchWidth::Narrow => is_light,
        };
        let sender_count = context.scheme.get_reply_quorum(FetchWidth::Half) + context.scheme.get_spare_share_count();
        if can_withhold && rank.is_some_and(|rank| !rank.is_sender(fetch.gateway, sender_count)) {
            message.withheld.push(client);
            withheld.insert(
                (round, kind.get_pad_set(), fetch.gateway, client),
                WithheldShare { kind, share, is_checksum_sent: false },
            );
            continue;
        }
        message.clients.push(client);
        message.shares.0.extend(share);
    }
    {
        let mut stored = polls.withheld_shares.lock();
        stored.retain(|&(stored_round, ..), _| stored_round + REPLY_ROUNDS > round);
        stored.append(&mut withheld);
    }
    messages.into_iter().map(|(gateway, message)| (gateway, send_message(polls, gateway, message))).collect()
}

/// Sends the gateways this server's tag for each of `opened` that `plan` defers.
pub fn send_deferrals(polls: &Polls, opened: &OpenedFetches, plan: &PollPlan) {
    let deferred =
        opened.iter_polls().filter(|(_, fetch)| plan.is_deferred(&PlannedFetch::from_context(&fetch.share.context)));
    let tags = deferred.map(|(client, fetch)| (client, compute_deferral_tag(&fetch.link_key, fetch.share.context.id)));
    let mut messages = BTreeMap::<_, Vec<_>>::new();
    for (fetch, tag) in opened.attach_fetches(tags).into_iter().flatten() {
        messages.entry(fetch.gateway).or_default().push((fetch.get_client(), tag));
    }
    for (gateway, tags) in messages {
        let payload = encode(&ReplyMessage::Deferrals(opened.round, tags));
        polls.context.send_payload(gateway, Topic::Reply, "poll return", payload);
    }
}

/// Sends `gateway` the checksum of each withheld share, and the share itself, at most once.
pub fn answer_requests(polls: &Polls, gateway: ServerId, round: Round, pad_set: PadSet, requests: Vec<ShareRequest>) {
    let (mut messages, mut stored) = (BTreeMap::new(), polls.withheld_shares.lock());
    for (client, seed) in requests {
        let Entry::Occupied(mut withheld) = stored.entry((round, pad_set, gateway, client)) else { continue };
        let (kind, has_checksums) = (withheld.get().kind, seed.is_some());
        let values = match seed {
            Some(_) if std::mem::replace(&mut withheld.get_mut().is_checksum_sent, true) => continue,
            Some(seed) => vec![seed.compute_checksum(&withheld.get().share)],
            None => withheld.remove().share,
        };
        let message = messages
            .entry(has_checksums)
            .or_insert_with(|| ReplyShares { has_checksums, ..ReplyShares::new(round, kind) });
        message.clients.push(client);
        message.shares.0.extend(values);
    }
    drop(stored);
    messages.into_values().for_each(|message| _ = send_message(polls, gateway, message));
}
