//! A gateway collects the shares of its clients' replies, and sends each reply once more shares would not help.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use qpost_protocol::codec::hash_value;
use qpost_protocol::epoch::Epoch;
use qpost_protocol::poll::{FetchScheme, FetchUpload};
use qpost_protocol::reply::{MailboxReply, PaddedShares, PollOutcome, PollReply};
use qpost_protocol::wire::Response;
use qpost_protocol::{ClientId, Round, ServerId, ServerSet};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::replies::{ReplyKind, ReplyMessage, ReplyShares};

/// The kinds of reply that a gateway takes from one server for one round: polls, and two mailboxes.
const MAX_KINDS_PER_SERVER: usize = 3;
/// The straggler timeouts for which a reply with a quorum of senders waits while more than t key holders are missing.
const QUORUM_TIMEOUT_COUNT: u32 = 3;

/// A fetch that a client has given to this gateway.
pub struct RelayedFetch {
    pub round: Round,
    pub epoch: Arc<Epoch>,
    pub upload: FetchUpload,
    /// The connection on which the fetch arrived.
    pub responses: mpsc::Sender<Response>,
}

/// The shares of one reply.
struct PendingReply {
    shares: PaddedShares,
    /// The key holders that have sent a share, or stated that they have none.
    senders: ServerSet,
    /// The key holders that were live when the first share arrived, and have not sent yet.
    awaited: ServerSet,
    /// The senders that have withheld their share, and have not been asked for it.
    spare: Vec<ServerId>,
    has_requested: bool,
    /// The number of shares at which the reply may be complete.
    sufficient_count: usize,
    deadline: Option<Instant>,
}

impl RelayedFetch {
    fn get_share_length(&self, kind: ReplyKind) -> Option<usize> {
        match kind {
            ReplyKind::Polls(_) => {
                Some(FetchScheme::from_epoch(&self.epoch).get_reply_share_length(self.upload.get_header().is_narrow))
            }
            ReplyKind::Mailbox(format) => format.get_share_length(),
        }
    }

    fn get_quorum(&self, kind: ReplyKind) -> usize {
        match kind {
            ReplyKind::Polls(threshold) => FetchScheme::from_epoch(&self.epoch)
                .get_threshold_quorum(threshold.into(), self.upload.get_header().is_narrow),
            ReplyKind::Mailbox(format) => format.get_quorum(&self.epoch),
        }
    }

    /// Sends the reply if `is_final`, or if t servers cannot have altered it. Returns whether the reply is finished.
    fn try_reply(&self, kind: ReplyKind, pending: &mut PendingReply, is_final: bool) -> bool {
        let (Self { round, epoch, .. }, shares, quorum) = (self, &pending.shares, self.get_quorum(kind));
        if !is_final && shares.len() < pending.sufficient_count {
            return false;
        }
        let response = match kind {
            ReplyKind::Mailbox(_) if shares.len() < quorum => None,
            ReplyKind::Mailbox(format) => {
                MailboxReply::from_shares(epoch, format, shares).map(|reply| Response::Mailbox { round: *round, reply })
            }
            ReplyKind::Polls(_) if shares.len() < quorum => {
                Some(Response::Polls { round: *round, reply: PollReply::from_outcome(epoch, PollOutcome::Deferred) })
            }
            ReplyKind::Polls(threshold) => {
                let reply = PollReply::from_shares(epoch, &self.upload, threshold.into(), shares);
                // A codeword on which a quorum and t further shares lie is that of the honest servers.
                let min_wrong_count = match reply.outcome {
                    PollOutcome::Decoded { wrong_count } => wrong_count,
                    _ => (shares.len() - quorum) / 2 + 1,
                };
                pending.sufficient_count = quorum + epoch.threshold + min_wrong_count;
                if !is_final && shares.len() < pending.sufficient_count {
                    return false;
                }
                Some(Response::Polls { round: *round, reply })
            }
        };
        // A client that has left, or does not read, covers the same rows in a later pass.
        response.into_iter().for_each(|response| _ = self.responses.try_send(response));
        true
    }
}

/// The fetches of one round, and the shares of their replies.
#[derive(Default)]
pub struct RelayedRound {
    pub fetches: BTreeMap<ClientId, RelayedFetch>,
    pub is_forwarded: bool,
    /// The requests for withheld shares that the gateway has yet to send.
    pub requests: Vec<(ServerId, ReplyMessage)>,
    kinds: BTreeMap<ServerId, BTreeSet<ReplyKind>>,
    pending: BTreeMap<(ClientId, ReplyKind), PendingReply>,
    finished: BTreeSet<(ClientId, ReplyKind)>,
}

impl RelayedRound {
    /// Adds the shares of `sender`, and sends each reply that is now complete. Only `live_servers` are awaited.
    pub fn add_shares(
        &mut self,
        sender: ServerId,
        message: &ReplyShares,
        live_servers: &ServerSet,
        straggler_timeout: Duration,
    ) {
        let kinds = self.kinds.entry(sender).or_default();
        if kinds.len() == MAX_KINDS_PER_SERVER && !kinds.contains(&message.kind) {
            return;
        }
        kinds.insert(message.kind);
        let withheld = BTreeSet::from_iter(message.withheld.iter().filter(|client| self.fetches.contains_key(client)));
        let unanswered = message.unanswered.iter().filter(|client| self.fetches.contains_key(client));
        let mut shares =
            BTreeMap::from_iter(unanswered.chain(withheld.clone()).map(|&client| (client, (message.kind, None))));
        let mut unread = &message.shares[..];
        shares.extend(message.clients.iter().map_while(|&(client, confirmation)| {
            let share = unread.split_off(..self.fetches.get(&client)?.get_share_length(message.kind)?)?;
            Some((client, (message.kind.with_confirmation(confirmation), Some(share))))
        }));

        for (client, (kind, share)) in shares {
            let (fetch, key) = (&self.fetches[&client], (client, kind));
            let (epoch, quorum) = (&fetch.epoch, fetch.get_quorum(kind));
            // The client has no key with a server outside its epoch, and could not remove that pad.
            if self.finished.contains(&key) || epoch.find_holder_index(sender).is_none() {
                continue;
            }
            let pending = self.pending.entry(key).or_insert_with(|| PendingReply {
                shares: PaddedShares::new(),
                senders: ServerSet::default(),
                awaited: epoch.holders.iter().map(|holder| holder.id).filter(|&id| live_servers.contains(id)).collect(),
                sufficient_count: quorum + epoch.threshold,
                spare: Vec::new(),
                has_requested: false,
                deadline: None,
            });
            let is_new_sender = pending.senders.insert(sender);
            match share {
                Some(share) if !pending.shares.contains_key(&sender) => {
                    _ = pending.shares.insert(sender, share.to_vec())
                }
                None if is_new_sender => pending.spare.extend(withheld.contains(&client).then_some(sender)),
                _ => continue,
            }
            pending.awaited.remove(sender);
            // Servers without the rows answer long before a scan ends, so only shares start the timeouts. And t servers
            // alone must not finish a reply of a kind that they have invented.
            let available_count = pending.shares.len() + pending.spare.len();
            let is_unanswerable = available_count + pending.awaited.len() < quorum;
            if (available_count < quorum && !is_unanswerable) || pending.senders.len() <= epoch.threshold {
                continue;
            }
            let is_nearly_complete = pending.senders.len() + epoch.threshold >= epoch.holders.len();
            let timeout_count =
                match (pending.awaited.is_empty() || is_unanswerable, is_nearly_complete && !pending.has_requested) {
                    (true, _) => 0,
                    (_, true) => 1,
                    _ => QUORUM_TIMEOUT_COUNT,
                };
            let deadline = Instant::now() + straggler_timeout * timeout_count;
            pending.deadline = Some(pending.deadline.map_or(deadline, |earlier| earlier.min(deadline)));
            if fetch.try_reply(kind, pending, false) {
                self.pending.remove(&key);
                self.finished.insert(key);
            }
        }
    }

    /// Sends the replies whose deadline has passed, and returns the next deadline. While shares are withheld, it instead
    /// requests as many as the reply lacks, and then all.
    pub fn send_due_replies(&mut self, straggler_timeout: Duration) -> Option<Instant> {
        let is_due =
            |_: &_, pending: &mut PendingReply| pending.deadline.is_some_and(|deadline| deadline <= Instant::now());
        for (key @ (client, kind), mut pending) in Vec::from_iter(self.pending.extract_if(.., is_due)) {
            let fetch = &self.fetches[&client];
            if pending.spare.is_empty() || pending.shares.len() + pending.spare.len() < fetch.get_quorum(kind) {
                fetch.try_reply(kind, &mut pending, true);
                self.finished.insert(key);
                continue;
            }
            let lacking_count = pending.sufficient_count.saturating_sub(pending.shares.len());
            let request_count = if pending.has_requested { usize::MAX } else { lacking_count + lacking_count / 8 + 1 };
            pending.spare.sort_by_cached_key(|server| hash_value("share request", &(client, server)));
            pending.awaited = pending.spare.drain(..request_count.min(pending.spare.len())).collect();
            self.requests
                .extend(pending.awaited.iter().map(|server| (server, ReplyMessage::Request(fetch.round, client))));
            let deadline = Some(Instant::now() + straggler_timeout * QUORUM_TIMEOUT_COUNT);
            self.pending.insert(key, PendingReply { has_requested: true, deadline, ..pending });
        }
        self.pending.values().filter_map(|pending| pending.deadline).min()
    }
}

#[cfg(test)]
mod tests {
    use qpost_field::Fp;
    use qpost_protocol::SubmissionId;
    use qpost_protocol::keys::{LinkKey, Secret};
    use qpost_protocol::poll::{FetchContext, FetchHeader};
    use qpost_protocol::reply::pad_poll_share;

    use super::*;
    use crate::ledger::tests::create_genesis_state;

    const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(1);

    /// 10 servers send in turn: a correct share (c), a wrong one (w), none (a), or a correct one on request (l).
    /// The quorum is 5, and t is 2.
    /// Returns the outcome, and the messages and straggler timeouts after which the gateway sent it.
    async fn collect_shares(messages: &str) -> Option<(PollOutcome, usize, usize)> {
        let (epoch, client) = (create_genesis_state(10).epoch, ClientId(0));
        let (scheme, id) = (FetchScheme::from_epoch(&epoch), SubmissionId { round: 1, client });
        let context = FetchContext { id, nonce: Default::default(), scheme, header: FetchHeader::default() };
        let keys = Vec::from_iter((0..10).map(|index| LinkKey(Secret::from_bytes([index; 32]))));
        let upload = FetchUpload::new(&epoch, &context, &keys, &[Fp::ZERO; 12], [1; 32]);
        let (servers, (responses, mut receiver)) =
            (epoch.holders.iter().map(|holder| holder.id).collect(), mpsc::channel(2));
        let mut relayed = RelayedRound::default();
        relayed.fetches.insert(client, RelayedFetch { round: 1, epoch: epoch.clone(), upload, responses });
        let create_message = |index: usize, behavior| {
            let mut share = vec![Fp::new((behavior == b'w').into()); scheme.get_reply_share_length(false)];
            pad_poll_share(&keys[index], &context, 2, &mut share);
            let empty = ReplyShares::new(1, ReplyKind::Polls(2));
            match behavior {
                b'a' => ReplyShares { unanswered: vec![client], ..empty },
                b'l' => ReplyShares { withheld: vec![client], ..empty },
                _ => ReplyShares { clients: vec![(client, None)], shares: share.into(), ..empty },
            }
        };
        let mut request_count = 0;
        for step in 0..messages.len() + 5 {
            if let Some(&behavior) = messages.as_bytes().get(step) {
                relayed.add_shares(
                    epoch.holders[step].id,
                    &create_message(step, behavior),
                    &servers,
                    STRAGGLER_TIMEOUT,
                );
            } else {
                tokio::time::advance(STRAGGLER_TIMEOUT).await;
            }
            relayed.send_due_replies(STRAGGLER_TIMEOUT);
            for (server, _) in std::mem::take(&mut relayed.requests) {
                request_count += 1;
                relayed.add_shares(server, &create_message(server.0.into(), b'c'), &servers, STRAGGLER_TIMEOUT);
            }
            if let Ok(Response::Polls { reply, .. }) = receiver.try_recv() {
                return Some((
                    reply.outcome,
                    messages.len().min(step + 1) + request_count,
                    (step + 1).saturating_sub(messages.len()),
                ));
            }
        }
        None
    }

    #[tokio::test(start_paused = true)]
    async fn reply_waits_for_t_correct_shares_beyond_the_quorum_or_for_a_timeout() {
        let decoded = |wrong_count| PollOutcome::Decoded { wrong_count };
        for (messages, expected) in [
            ("cccccccccc", Some((decoded(0), 7, 0))),
            ("wwcccccccc", Some((decoded(2), 9, 0))),
            ("aacccccc", Some((decoded(0), 8, 1))),
            ("ccccc", Some((decoded(0), 5, 3))),
            ("wwwccccccc", Some((PollOutcome::Undecodable, 10, 0))),
            ("aaaaaacccc", Some((PollOutcome::Deferred, 6, 0))),
            ("llcccccccc", Some((decoded(0), 9, 0))),
            ("llwwcccccc", Some((decoded(2), 12, 0))),
            ("llllcccccc", Some((decoded(0), 12, 0))),
            ("cccc", None),
        ] {
            assert_eq!(collect_shares(messages).await, expected, "messages is {messages}");
        }
    }
}
