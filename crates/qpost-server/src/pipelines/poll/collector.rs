//! A gateway collects the shares of its clients' replies, and sends each reply once more shares would not help.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use qpost_field::Fp;
use qpost_protocol::reply::{DeferralTags, PadSet};
use qpost_protocol::{ClientId, ServerId, ServerSet};
use tokio::time::Instant;

use super::confirmations::RecentConfirmations;
use super::pending_reply::{Contribution, PendingReply, RelayedFetch};
use super::replies::{ReplyKind, ReplyShares, ShareRequest};

/// The kinds of reply that a gateway takes from one server for one round: polls under each set of pads, and two versions
/// of the mailboxes, each with all sums, with the short set, and with a partition.
const MAX_KINDS_PER_SERVER: usize = PadSet::ALL.len() + 2 * 3;
/// The replies to one fetch that one server can start: polls under each set of pads, and two versions of its mailbox and of a
/// partition.
const MAX_STARTED_REPLIES: usize = PadSet::ALL.len() + 2 * 2;

/// The first contribution of each sender. Only requests cause further ones.
type HeldContributions = BTreeMap<ServerId, Contribution<Vec<Fp>>>;

/// The fetches of one round, and the shares of their replies.
#[derive(Default)]
pub struct RelayedRound {
    pub fetches: BTreeMap<ClientId, Arc<RelayedFetch>>,
    /// The clients that have sent a second fetch.
    pub conflicting_clients: BTreeSet<ClientId>,
    pub is_forwarded: bool,
    /// The servers that have requested their batch.
    pub batch_requesters: ServerSet,
    kinds: BTreeMap<ServerId, BTreeSet<ReplyKind>>,
    /// The replies that wait for their client's deferred syndromes.
    held: BTreeMap<(ClientId, ReplyKind), HeldContributions>,
    started_counts: BTreeMap<(ServerId, ClientId), usize>,
    pending: BTreeMap<(ClientId, ReplyKind), PendingReply>,
    finished: BTreeSet<(ClientId, ReplyKind)>,
    deferrals: BTreeMap<ClientId, DeferralTags>,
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
        let withheld = match message.kind {
            ReplyKind::Polls(_) => Contribution::Withheld { is_light: message.is_light },
            ReplyKind::Mailbox(_) => Contribution::Unanswered,
        };
        let mut contributions = BTreeMap::new();
        for (clients, contribution) in [(&message.unanswered, Contribution::Unanswered), (&message.withheld, withheld)]
        {
            let clients = clients.iter().filter(|client| self.fetches.contains_key(client));
            contributions.extend(clients.map(|&client| (client, contribution)));
        }
        let mut unread = &message.shares[..];
        contributions.extend(message.clients.iter().map_while(|&client| {
            let share_length = self.fetches.get(&client)?.get_share_length(message.kind)?;
            let contribution = if message.has_checksums {
                Contribution::Checksum(*unread.split_off_first()?)
            } else {
                Contribution::Share(unread.split_off(..share_length)?)
            };
            Some((client, contribution))
        }));

        for (client, contribution) in contributions {
            self.add_contribution((client, message.kind), (sender, contribution), live_servers, straggler_timeout);
        }
    }

    /// Adds the `tags` of `sender`. A client is told of its deferral once more than t of its tags must be valid.
    pub fn add_deferrals(&mut self, sender: ServerId, tags: &[(ClientId, Fp)]) {
        for &(client, tag) in tags {
            let Some(fetch) = self.fetches.get(&client) else { continue };
            let (tags, required_count) = (self.deferrals.entry(client).or_default(), 2 * fetch.epoch.threshold + 1);
            if tags.len() < required_count && fetch.epoch.find_holder_index(sender).is_some() {
                tags.insert(sender, tag);
                if tags.len() == required_count {
                    fetch.send_deferral(tags);
                }
            }
        }
    }

    /// Completes `fetch` with its deferred `syndromes`, and adds the contributions that have waited for them.
    pub fn add_syndromes(
        &mut self,
        fetch: &RelayedFetch,
        syndromes: &[Fp],
        live_servers: &ServerSet,
        straggler_timeout: Duration,
    ) {
        if !fetch.restore_syndromes(syndromes) {
            return;
        }
        for (key, contributions) in Vec::from_iter(self.held.extract_if(.., |key, _| key.0 == fetch.id.client)) {
            // Shares come first, so that no announcement causes a request for one that has arrived.
            let mut contributions = Vec::from_iter(contributions);
            contributions.sort_by_key(|(_, contribution)| !matches!(contribution, Contribution::Share(_)));
            for (sender, contribution) in contributions {
                let contribution = contribution.map_share(Vec::as_slice);
                self.add_contribution(key, (sender, contribution), live_servers, straggler_timeout);
            }
        }
    }

    fn add_contribution(
        &mut self,
        key @ (client, kind): (ClientId, ReplyKind),
        (sender, contribution): (ServerId, Contribution<&[Fp]>),
        live_servers: &ServerSet,
        straggler_timeout: Duration,
    ) {
        let fetch = &self.fetches[&client];
        // The client has no key with a server outside its epoch, and could not remove that pad.
        if self.finished.contains(&key)
            || fetch.is_answered(kind)
            || fetch.epoch.find_holder_index(sender).is_none()
            || fetch.get_share_length(kind).is_none()
        {
            return;
        }
        if fetch.lacks_syndromes(kind) {
            let held = self.held.entry(key).or_default();
            held.entry(sender).or_insert_with(|| contribution.map_share(|share| share.to_vec()));
            // t servers alone can invent a kind. A gateway that takes part in the attempt has asked at its plan.
            if held.len() > fetch.epoch.threshold {
                fetch.request_syndromes(kind);
            }
            return;
        }
        if !self.pending.contains_key(&key) {
            let started_count = self.started_counts.entry((sender, client)).or_default();
            if *started_count == MAX_STARTED_REPLIES {
                return;
            }
            *started_count += 1;
        }
        let create_reply = || PendingReply::new(fetch.clone(), kind, live_servers, straggler_timeout);
        if self.pending.entry(key).or_insert_with(create_reply).add_contribution(sender, contribution) {
            self.pending.remove(&key);
            self.finished.insert(key);
        }
    }

    /// Advances the replies whose deadline has passed, and returns the next deadline.
    pub fn handle_deadlines(&mut self) -> Option<Instant> {
        self.finished.extend(self.pending.extract_if(.., |_, pending| pending.handle_deadline()).map(|(key, _)| key));
        self.pending.values().filter_map(PendingReply::get_next_deadline).min()
    }

    /// Sends the finished mailbox replies whose commit is among `confirmations`.
    pub fn send_mailboxes(&self, confirmations: &RecentConfirmations) {
        self.fetches.values().for_each(|fetch| fetch.send_mailboxes(confirmations));
    }

    /// Removes and returns the unsent requests to each server, for each set of pads.
    pub fn take_requests(&mut self) -> BTreeMap<(ServerId, PadSet), Vec<ShareRequest>> {
        let mut requests = BTreeMap::<_, Vec<_>>::new();
        for (&(client, kind), pending) in &mut self.pending {
            pending.requests.drain(..).for_each(|(server, seed)| {
                requests.entry((server, kind.get_pad_set())).or_default().push((client, seed))
            });
        }
        requests
    }
}

#[cfg(test)]
mod tests {
    use qpost_protocol::SubmissionId;
    use qpost_protocol::confirmation::Outcome;
    use qpost_protocol::keys::{LinkKey, Secret};
    use qpost_protocol::mailbox::{PartitionId, SumSet};
    use qpost_protocol::poll::{FetchContext, FetchHeader, FetchScheme, FetchUpload, FetchWidth};
    use qpost_protocol::reply::{ChecksumSeed, MailboxFormat, PollFormat, PollOutcome, pad_poll_share};
    use qpost_protocol::wire::Response;
    use tokio::sync::mpsc;

    use super::*;
    use crate::ledger::tests::create_genesis_state;

    const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(1);

    fn create_fetch(keys: &[LinkKey], responses: mpsc::Sender<Box<Response>>) -> (FetchContext, Arc<RelayedFetch>) {
        let (epoch, id) = (create_genesis_state(10).epoch, SubmissionId { round: 1, client: ClientId(0) });
        let scheme = FetchScheme::from_epoch(&epoch);
        let context = FetchContext { id, nonce: Default::default(), scheme, header: FetchHeader::default() };
        let upload = FetchUpload::new(&epoch, &context, keys, &[Fp::ZERO; 24], [1; 32]);
        (context, Arc::new(RelayedFetch::new(id, epoch, upload, responses)))
    }

    /// 10 servers send in turn: a correct share (c), a wrong one (w), one whose errors cancel in the revealed checksum (z),
    /// or none (a). Others withhold a correct share (l) or a wrong one (x), or then ignore requests (s), or send a wrong one
    /// unrequested (r). The quorum is 5, and t is 2.
    ///
    /// Returns the outcome, and the messages, requests for checksums and for shares, and straggler timeouts after
    /// which the gateway sent it.
    async fn collect_shares(messages: &str) -> Option<(PollOutcome, usize, [usize; 2], usize)> {
        let keys = Vec::from_iter((0..10).map(|index| LinkKey(Secret::from_bytes([index; 32]))));
        let (responses, mut receiver) = mpsc::channel(2);
        let (context, fetch) = create_fetch(&keys, responses);
        let (epoch, client, scheme) = (fetch.epoch.clone(), fetch.id.client, context.scheme);
        let servers = epoch.holders.iter().map(|holder| holder.id).collect();
        let (mut relayed, coefficients) =
            (RelayedRound::default(), fetch.upload.get_checksum_seed(PadSet::First).generate_coefficients(2));
        relayed.fetches.insert(client, fetch);
        let create_message = |index: usize, behavior, seed: Option<ChecksumSeed>| {
            let mut share = vec![Fp::new((behavior == b'w').into()); scheme.get_reply_share_length(FetchWidth::Half)];
            if behavior == b'z' {
                share[..2].copy_from_slice(&[coefficients[1], -coefficients[0]]);
            }
            pad_poll_share(&keys[index], &context, PollFormat::from_threshold(2), &mut share);
            let share = seed.map_or_else(|| share.clone(), |seed| vec![seed.compute_checksum(&share)]);
            let empty = ReplyShares {
                has_checksums: seed.is_some(),
                ..ReplyShares::new(1, ReplyKind::Polls(PollFormat::from_threshold(2)))
            };
            match behavior {
                b'a' => ReplyShares { unanswered: vec![client], ..empty },
                b'l' | b'x' | b's' => ReplyShares { withheld: vec![client], ..empty },
                _ => ReplyShares { clients: vec![client], shares: share.into(), ..empty },
            }
        };
        let mut request_counts = [0; 2];
        for step in 0..messages.len() + 5 {
            if let Some(&behavior) = messages.as_bytes().get(step) {
                for behavior in if behavior == b'r' { vec![b'l', b'w'] } else { vec![behavior] } {
                    let message = create_message(step, behavior, None);
                    relayed.add_shares(epoch.holders[step].id, &message, &servers, STRAGGLER_TIMEOUT);
                }
            } else {
                tokio::time::advance(STRAGGLER_TIMEOUT).await;
            }
            while let requests = {
                relayed.handle_deadlines();
                relayed.take_requests()
            } && !requests.is_empty()
            {
                for ((server, _), requests) in requests {
                    let (index, seed) = (usize::from(server.0), requests[0].1);
                    if index > step || !b"lxs".contains(&messages.as_bytes()[index]) {
                        continue;
                    }
                    request_counts[usize::from(seed.is_none())] += 1;
                    let message =
                        create_message(index, if messages.as_bytes()[index] == b'x' { b'w' } else { b'c' }, seed);
                    if messages.as_bytes()[index] != b's' {
                        relayed.add_shares(server, &message, &servers, STRAGGLER_TIMEOUT);
                    }
                }
            }
            if let Ok(Response::Polls { reply, .. }) = receiver.try_recv().map(|response| *response) {
                let is_interpolated = |index: usize| reply.holder_bits[index / 8] >> (index % 8) & 1 == 1;
                assert!(
                    !messages.match_indices(['r', 'w', 'x', 'z']).any(|(index, _)| is_interpolated(index)),
                    "messages is {messages}"
                );
                return Some((
                    reply.outcome,
                    messages.len().min(step + 1),
                    request_counts,
                    (step + 1).saturating_sub(messages.len()),
                ));
            }
        }
        None
    }

    #[tokio::test(start_paused = true)]
    async fn reply_waits_for_t_correct_shares_beyond_the_quorum_or_for_a_timeout() {
        let decoded = |agreeing_count, wrong_count| PollOutcome::Decoded { agreeing_count, wrong_count };
        for (messages, expected) in [
            ("cccccccccc", Some((decoded(7, 0), 7, [0, 0], 0))),
            ("wwcccccccc", Some((decoded(7, 2), 9, [0, 0], 0))),
            ("aacccccc", Some((decoded(6, 0), 8, [0, 0], 1))),
            ("ccccc", Some((decoded(5, 0), 5, [0, 0], 3))),
            ("wwwccccccc", Some((PollOutcome::Undecodable, 10, [0, 0], 0))),
            ("aaaaaacccc", Some((PollOutcome::Deferred, 6, [0, 0], 0))),
            ("llcccccccc", Some((decoded(7, 0), 7, [2, 0], 0))),
            ("xxccccclll", Some((decoded(7, 2), 9, [2, 4], 0))),
            ("xlccccclll", Some((decoded(7, 1), 8, [3, 0], 0))),
            ("llwwcccccc", Some((decoded(7, 2), 9, [2, 2], 0))),
            ("llllcccccc", Some((decoded(7, 0), 9, [4, 0], 0))),
            ("lllllccc", Some((decoded(7, 0), 8, [2, 3], 1))),
            ("lllcccc", Some((decoded(7, 0), 7, [1, 2], 1))),
            ("ssccccclll", Some((decoded(7, 0), 9, [4, 0], 0))),
            ("ssccccc", Some((decoded(5, 0), 7, [2, 0], 3))),
            ("sswcccczcc", Some((PollOutcome::Undecodable, 10, [2, 2], 3))),
            ("wcccccrccc", Some((decoded(7, 2), 9, [0, 0], 0))),
            ("rrcccccccc", Some((decoded(7, 0), 9, [0, 0], 0))),
            ("cccc", None),
        ] {
            assert_eq!(collect_shares(messages).await, expected, "messages is {messages}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn client_gets_the_first_decoded_reply_and_at_most_one_earlier_failure() {
        let keys = Vec::from_iter((0..10).map(|index| LinkKey(Secret::from_bytes([index; 32]))));
        let (cells, failure) = (PollOutcome::Decoded { agreeing_count: 7, wrong_count: 0 }, PollOutcome::Deferred);
        for (outcomes, expected_count) in
            [([failure, cells], 2), ([cells; 2], 1), ([cells, failure], 1), ([failure; 2], 1)]
        {
            let ((responses, mut receiver), mut relayed) = (mpsc::channel(2), RelayedRound::default());
            let (context, fetch) = create_fetch(&keys, responses);
            let (client, servers) = (context.id.client, ServerSet::from_iter((0..10).map(ServerId)));
            relayed.fetches.insert(client, fetch);
            for (pad_set, outcome) in PadSet::ALL.into_iter().zip(outcomes) {
                let format = PollFormat { pad_set, ..PollFormat::from_threshold(2) };
                for (server, key) in servers.iter().zip(&keys) {
                    let mut share = vec![Fp::ZERO; context.scheme.get_reply_share_length(FetchWidth::Half)];
                    pad_poll_share(key, &context, format, &mut share);
                    let empty = ReplyShares::new(1, ReplyKind::Polls(format));
                    let message = if outcome == cells {
                        ReplyShares { clients: vec![client], shares: share.into(), ..empty }
                    } else {
                        ReplyShares { unanswered: vec![client], ..empty }
                    };
                    relayed.add_shares(server, &message, &servers, STRAGGLER_TIMEOUT);
                }
            }
            let received = std::iter::from_fn(|| match receiver.try_recv().map(|response| *response) {
                Ok(Response::Polls { reply, .. }) => Some(reply.outcome),
                _ => None,
            });
            assert_eq!(Vec::from_iter(received), outcomes[..expected_count]);
        }
    }

    /// Three servers have idle links. The others withhold their shares, or have them in a long queue.
    #[tokio::test(start_paused = true)]
    async fn shares_that_follow_the_timeouts_complete_a_deferred_reply() {
        let keys = Vec::from_iter((0..10).map(|index| LinkKey(Secret::from_bytes([index; 32]))));
        let ((responses, mut receiver), mut relayed) = (mpsc::channel(2), RelayedRound::default());
        let ((context, fetch), format) = (create_fetch(&keys, responses), PollFormat::from_threshold(2));
        let (client, servers) = (context.id.client, ServerSet::from_iter((0..10).map(ServerId)));
        relayed.fetches.insert(client, fetch);
        for (server, key) in servers.iter().zip(&keys) {
            let mut share = vec![Fp::ZERO; context.scheme.get_reply_share_length(FetchWidth::Half)];
            pad_poll_share(key, &context, format, &mut share);
            let empty = ReplyShares::new(1, ReplyKind::Polls(format));
            let message = match server.0 {
                3..6 => ReplyShares { withheld: vec![client], ..empty },
                _ => ReplyShares { clients: vec![client], shares: share.into(), ..empty },
            };
            relayed.add_shares(server, &message, &servers, STRAGGLER_TIMEOUT);
            while let (5.., Some(deadline)) = (server.0, relayed.handle_deadlines()) {
                tokio::time::sleep_until(deadline).await;
            }
        }
        let received = std::iter::from_fn(|| match receiver.try_recv().map(|response| *response) {
            Ok(Response::Polls { reply, .. }) => Some(matches!(reply.outcome, PollOutcome::Decoded { .. })),
            _ => None,
        });
        assert_eq!(Vec::from_iter(received), [false, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn half_rows_wait_for_the_deferred_syndromes_which_t_servers_alone_do_not_request() {
        let (epoch, id) = (create_genesis_state(75).epoch, SubmissionId { round: 1, client: ClientId(0) });
        let keys = Vec::from_iter((0..75).map(|index| LinkKey(Secret::from_bytes([index; 32]))));
        let (scheme, format) = (FetchScheme::from_epoch(&epoch), PollFormat::from_threshold(epoch.threshold));
        let context = FetchContext { id, nonce: Default::default(), scheme, header: FetchHeader::default() };
        let mut upload = FetchUpload::new(&epoch, &context, &keys, &[Fp::ZERO; 24], [1; 32]);
        let (syndromes, servers) = (upload.defer_syndromes(&scheme).unwrap(), (0..75).map(ServerId).collect());
        let ((responses, mut receiver), mut relayed) = (mpsc::channel(8), RelayedRound::default());
        let fetch = Arc::new(RelayedFetch::new(id, epoch.clone(), upload, responses));
        relayed.fetches.insert(id.client, fetch.clone());
        for (index, key) in keys.iter().enumerate() {
            let mut share = vec![Fp::new((index == 3).into()); scheme.get_reply_share_length(FetchWidth::Half)];
            pad_poll_share(key, &context, format, &mut share);
            let empty = ReplyShares::new(1, ReplyKind::Polls(format));
            let message = ReplyShares { clients: vec![id.client], shares: share.into(), ..empty };
            relayed.add_shares(ServerId(index as u16), &message, &servers, STRAGGLER_TIMEOUT);
            assert_eq!(receiver.len(), usize::from(index >= epoch.threshold), "index is {index}");
        }
        assert!(matches!(*receiver.try_recv().unwrap(), Response::SyndromeRequest { round: 1 }));
        tokio::time::advance(100 * STRAGGLER_TIMEOUT).await;
        relayed.add_syndromes(&fetch, &syndromes[1..], &servers, STRAGGLER_TIMEOUT);
        assert!(relayed.handle_deadlines().is_none() && receiver.is_empty());
        relayed.add_syndromes(&fetch, &syndromes, &servers, STRAGGLER_TIMEOUT);
        let Response::Polls { reply, .. } = *receiver.try_recv().unwrap() else { panic!("expected the polled cells") };
        let agreeing_count = scheme.get_reply_quorum(FetchWidth::Half) + epoch.threshold;
        assert_eq!(reply.outcome, PollOutcome::Decoded { agreeing_count, wrong_count: 1 });
    }

    fn create_mailbox_message(version: u64, sum_set: SumSet) -> ReplyShares {
        let format = MailboxFormat { version, sum_set, degree: 2, lanes: 1, ..postcard::from_bytes(&[0; 32]).unwrap() };
        ReplyShares {
            clients: vec![ClientId(0)],
            shares: vec![Fp::ZERO; format.get_share_length().unwrap()].into(),
            ..ReplyShares::new(1, ReplyKind::Mailbox(format))
        }
    }

    fn create_round() -> (RelayedRound, mpsc::Receiver<Box<Response>>) {
        let ((responses, receiver), mut relayed) = (mpsc::channel(8), RelayedRound::default());
        let (_, fetch) = create_fetch(&vec![LinkKey(Secret::from_bytes([0; 32])); 10], responses);
        relayed.fetches.insert(fetch.id.client, fetch);
        (relayed, receiver)
    }

    #[test]
    fn server_that_varies_versions_adds_six_pending_replies_per_client() {
        let (mut relayed, _receiver) = create_round();
        for index in 0..100 {
            let message = create_mailbox_message(index % 10, SumSet::All);
            relayed.add_shares(ServerId(0), &message, &ServerSet::default(), STRAGGLER_TIMEOUT);
        }
        assert_eq!(relayed.pending.len(), 6);
    }

    /// A late commit makes the servers send the previous mailboxes, then the new ones, and then the polls.
    #[tokio::test(start_paused = true)]
    async fn polls_are_answered_after_two_versions_of_each_set_of_sums() {
        let ((mut relayed, mut receiver), servers) = (create_round(), ServerSet::from_iter((0..10).map(ServerId)));
        let sum_sets = [SumSet::All, SumSet::Short, SumSet::Partition(PartitionId { index: 1, first_stage: 0 })];
        let mailboxes = [1, 2].map(|version| sum_sets.map(|sum_set| create_mailbox_message(version, sum_set)));
        let kind = ReplyKind::Polls(PollFormat::from_threshold(2));
        let polls = ReplyShares { unanswered: vec![ClientId(0)], ..ReplyShares::new(1, kind) };
        for message in mailboxes.iter().flatten().chain([&polls]) {
            servers.iter().for_each(|server| relayed.add_shares(server, message, &servers, STRAGGLER_TIMEOUT));
        }
        assert!(matches!(*receiver.try_recv().unwrap(), Response::Polls { .. }));
    }

    #[tokio::test(start_paused = true)]
    async fn mailbox_reply_waits_until_the_gateway_has_applied_its_commit_and_gets_that_confirmation() {
        let ((mut relayed, mut receiver), servers) = (create_round(), ServerSet::from_iter((0..10).map(ServerId)));
        let (mut state, mut confirmations) = (create_genesis_state(10), RecentConfirmations::default());
        let id = SubmissionId { round: 0, client: ClientId(0) };
        // Two servers also claim a version that never exists.
        for (version, server_count) in [(9, 2), (1, 10)] {
            let message = create_mailbox_message(version, SumSet::All);
            (servers.iter().take(server_count))
                .for_each(|server| relayed.add_shares(server, &message, &servers, STRAGGLER_TIMEOUT));
        }
        confirmations.record_state(&state);
        relayed.send_mailboxes(&confirmations);
        assert!(receiver.is_empty());
        for row_count in [1, 2] {
            state.rows.end = row_count;
            state.submissions.rejected = [id].into_iter().filter(|_| row_count == 1).collect();
            confirmations.record_state(&state);
        }
        relayed.send_mailboxes(&confirmations);
        relayed.send_mailboxes(&confirmations);
        let Response::Mailbox { reply, .. } = *receiver.try_recv().unwrap() else { panic!("expected a mailbox") };
        assert_eq!((reply.format.version, reply.format.confirmation.get_outcome(0, 0)), (1, Outcome::Lost));
        assert!(receiver.is_empty());
    }
}
