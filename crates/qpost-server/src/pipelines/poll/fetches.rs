//! Gateways forward each fetch to the key holders, which open their parts.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;

use bytes::Bytes;
use qpost_protocol::codec::encode;
use qpost_protocol::keys::LinkKey;
use qpost_protocol::poll::{FetchPart, FetchShare, list_gateways};
use qpost_protocol::schedule::{BATCH_PULL_TIME, LATEST_FIRST_POLL_RETRY_TIME};
use qpost_protocol::wire::{Refusal, Response};
use qpost_protocol::{ClientId, Round, ServerId, ServerSet, SubmissionId};

use super::Polls;
use super::collector::RelayedRound;
use super::headers::{EPOCH_PERIOD, EpochHeader};
use super::replies::ReplyMessage;
use crate::entry::find_accepting_epoch;
use crate::inputs::encode_batch;
use crate::ledger::LedgerState;
use crate::transport::Topic;

/// The fetches with a second gateway that are answered twice, however few the others are.
const MIN_DUPLICATE_LIMIT: usize = 32;

/// A client, the number of its epoch, and one key holder's part of its fetch.
type ForwardedPart = (ClientId, u64, FetchPart);

/// This server's share of a client's fetch.
pub struct OpenedFetch {
    pub epoch: u64,
    pub gateway: ServerId,
    pub link_key: LinkKey,
    pub share: FetchShare,
}

impl OpenedFetch {
    pub fn get_client(&self) -> ClientId {
        self.share.context.id.client
    }

    fn has_polls(&self) -> bool {
        !self.share.context.header.is_mailbox_only
    }

    pub fn get_header(&self) -> EpochHeader {
        (self.epoch % EPOCH_PERIOD, self.share.context.header)
    }
}

/// The fetches of one round that this server holds.
pub struct OpenedFetches {
    pub round: Round,
    /// The gateways whose batch had arrived.
    pub batch_count: usize,
    pub fetches: BTreeMap<ClientId, OpenedFetch>,
    /// Those of `fetches` that a second gateway has forwarded. It gets the same replies.
    duplicates: BTreeMap<ClientId, OpenedFetch>,
}

impl OpenedFetches {
    /// Iterates over the fetches that have polls.
    pub fn iter_polls(&self) -> impl Iterator<Item = (ClientId, &OpenedFetch)> + Clone {
        self.fetches.iter().map(|(&client, fetch)| (client, fetch)).filter(|(_, fetch)| fetch.has_polls())
    }

    pub fn has_polls(&self) -> bool {
        self.iter_polls().next().is_some()
    }

    /// Returns the fetch of `client`, if it has polls.
    pub fn find_polls(&self, client: ClientId) -> Option<&OpenedFetch> {
        self.fetches.get(&client).filter(|fetch| fetch.has_polls())
    }

    /// Pairs each of `items` with the fetch of its client. Returns the pairs of the first gateways, and those of the second ones.
    pub fn attach_fetches<T: Clone>(&self, items: impl Iterator<Item = (ClientId, T)>) -> [Vec<(&OpenedFetch, T)>; 2] {
        let (mut first_items, mut second_items) = (Vec::new(), Vec::new());
        for (client, item) in items {
            second_items.extend(self.duplicates.get(&client).map(|fetch| (fetch, item.clone())));
            first_items.extend(self.fetches.get(&client).map(|fetch| (fetch, item)));
        }
        [first_items, second_items]
    }
}

/// Returns the batch that has the part of `holder` in each fetch of `relayed`.
fn encode_parts(relayed: &RelayedRound, state: &LedgerState, round: Round, holder: ServerId) -> Vec<u8> {
    let parts = relayed.fetches.iter().filter_map(|(&client, fetch)| {
        let epoch = state.find_open_epoch(fetch.epoch.number)?;
        let part = fetch.upload.get_part(epoch, SubmissionId { round, client }, epoch.find_holder_index(holder)?);
        Some((client, epoch.number, part))
    });
    encode_batch(round, &parts.collect::<Vec<ForwardedPart>>())
}

/// Answers the first request of `holder` for its batch of `round`, unless that has yet to be forwarded or a later one has been.
pub fn repeat_batch(polls: &Polls, holder: ServerId, round: Round) {
    let mut rounds = polls.rounds.lock();
    // Its send precedes that of any later batch, which replaces it at the receiver.
    if let Some((&latest_round, relayed)) = rounds.iter_mut().rfind(|(_, relayed)| relayed.is_forwarded)
        && latest_round == round
        && relayed.batch_requesters.insert(holder)
    {
        let batch = encode_parts(relayed, &polls.context.get_view().state, round, holder);
        polls.context.send_payload(holder, Topic::Fetch, "poll forward", batch);
    }
}

/// Asks each gateway that connects for the batch of the previous round, if that is missing and its polls can still start.
async fn request_missed_batches(polls: &Polls) -> Infallible {
    let (context, mut previous) = (&polls.context, ServerSet::default());
    let mut connected = context.mesh.watch_connected();
    loop {
        let current = connected.borrow_and_update().clone();
        if let Some(round) = context.get_round().checked_sub(1).filter(|&round| round >= polls.first_round)
            && !context.has_round_time_passed(round + 1, LATEST_FIRST_POLL_RETRY_TIME)
        {
            for gateway in current.difference(&previous).difference(&polls.forwarded_fetches.get_senders(round)).iter()
            {
                context.send_payload(
                    gateway,
                    Topic::Reply,
                    "share request",
                    encode(&ReplyMessage::BatchRequest(round)),
                );
            }
        }
        previous = current;
        if connected.changed().await.is_err() {
            return std::future::pending().await;
        }
    }
}

/// Forwards the fetches of `round` for which this server is the gateway, unless it has done so. The second parts of earlier
/// replies are due at the same time.
pub fn forward_fetches(polls: &Polls, state: &LedgerState, round: Round) {
    polls.release_second_parts(round);
    let batches: Vec<_> = {
        let mut rounds = polls.rounds.lock();
        let relayed = rounds.entry(round).or_default();
        if std::mem::replace(&mut relayed.is_forwarded, true) {
            return;
        }
        let holders = polls.context.mesh.get_connected();
        let batches = holders.iter().map(|holder| (holder, encode_parts(relayed, state, round, holder))).collect();
        rounds.retain(|&kept_round, _| kept_round + super::REPLY_ROUNDS >= round);
        batches
    };
    for (holder, batch) in batches {
        polls.context.send_payload(holder, Topic::Fetch, "poll forward", batch);
    }
}

/// Stores a gateway's `batch`. The batches of most members show that the deadline has passed, even if this server's clock is slow.
pub fn deliver_fetch_batch(polls: &Polls, gateway: ServerId, batch: Bytes) {
    polls.forwarded_fetches.deliver_batch(gateway, batch);
    let (state, own_round) = (&polls.context.get_view().state, polls.context.get_round());
    // A gateway also accepts the fetches of its next round.
    for round in [own_round, own_round + 1] {
        if 2 * polls.forwarded_fetches.get_senders(round).intersection(&state.get_member_set()).len()
            > state.members.len()
        {
            forward_fetches(polls, state, round);
        }
    }
}

/// Forwards fetches, and reports other copies to their clients.
pub async fn run_forwarding(polls: &Polls) -> Infallible {
    tokio::select! {
        biased;
        never = forward_at_deadlines(polls) => never,
        never = request_missed_batches(polls) => never,
        never = report_copied_submissions(polls) => never,
    }
}

/// Tells a client that fetches here if the commit of that round may hold another copy's submission. Copies with different
/// gateways learn it only in this way.
async fn report_copied_submissions(polls: &Polls) -> Infallible {
    let mut copied_ids = polls.context.copied_submissions.subscribe();
    loop {
        copied_ids.changed().await.expect("the context owns the sender");
        let mut rounds = polls.rounds.lock();
        for id in copied_ids.borrow_and_update().iter() {
            if let Some(relayed) = rounds.get_mut(&id.round)
                && let Some(fetch) = relayed.fetches.get(&id.client)
                && relayed.conflicting_clients.insert(id.client)
            {
                _ = fetch.responses.try_send(Response::Refused(Refusal::OverQuota).into());
            }
        }
    }
}

/// Forwards the fetches at each deadline, and then pulls the batches that stalled connections hold back. A batch that
/// only some key holders have when the polls start costs a correction.
async fn forward_at_deadlines(polls: &Polls) -> Infallible {
    loop {
        polls.context.wait_for_membership().await;
        let round = polls.context.get_round();
        polls.context.sleep_until_round_time(round, 1.0).await;
        forward_fetches(polls, &polls.context.get_view().state, round);
        polls.context.sleep_until_round_time(round + 1, BATCH_PULL_TIME).await;
        let state = &polls.context.get_view().state;
        let expected = polls.context.get_responsive_servers().intersection(&state.get_member_set());
        let missing = expected.difference(&polls.forwarded_fetches.get_senders(round));
        // More missing batches are a sign of congestion, which pulls would increase.
        if missing.len() <= state.threshold / 4 {
            missing.iter().for_each(|gateway| polls.context.mesh.pull_frames(gateway));
        }
    }
}

/// Returns the first of `parts` for each client, since each further one would be another guess of its MAC.
fn select_first_parts<T>(parts: Vec<(ClientId, u64, T)>) -> impl Iterator<Item = (ClientId, u64, T)> {
    let mut clients = BTreeSet::new();
    parts.into_iter().filter(move |&(client, ..)| clients.insert(client))
}

/// Opens the parts that were forwarded at the deadline of `round`, and keeps one fetch per client.
pub fn open_fetches(polls: &Polls, state: &LedgerState, round: Round) -> OpenedFetches {
    let epochs: BTreeMap<_, _> = state
        .iter_open_epochs()
        .filter(|epoch| find_accepting_epoch(state, epoch.number, round).is_ok())
        .filter_map(|epoch| Some((epoch.number, (epoch, polls.epoch_keys.find_epoch_key(epoch)?))))
        .collect();
    let (mut ranked_parts, batch_count) = (BTreeMap::new(), polls.forwarded_fetches.count_senders(round));
    for (gateway, parts) in polls.forwarded_fetches.decode_batches::<Vec<ForwardedPart>>(round) {
        for (client, number, part) in select_first_parts(parts) {
            let open_part = || {
                let (epoch, (holder_index, epoch_key)) = epochs.get(&number)?;
                let rank = list_gateways(epoch, SubmissionId { round, client }).iter().position(|&id| id == gateway)?;
                let link_key = epoch_key.get_fetch_key(state, client)?;
                #[cfg_attr(not(feature = "lab"), expect(unused_mut))]
                let mut share = part.open_part(epoch, SubmissionId { round, client }, *holder_index, &link_key)?;
                #[cfg(feature = "lab")]
                polls.context.observer.observe_fetch_share(SubmissionId { round, client }, &share);
                #[cfg(feature = "lab")]
                polls.context.observer.intercept_input_share(&mut share.shares);
                Some((rank, OpenedFetch { epoch: number, gateway, link_key, share }))
            };
            let Some((rank, fetch)) = open_part() else { continue };
            let parts: &mut Vec<(usize, OpenedFetch)> = ranked_parts.entry(client).or_default();
            if parts
                .first()
                .is_none_or(|(_, first)| (first.epoch, first.share.context) == (fetch.epoch, fetch.share.context))
            {
                parts.push((rank, fetch));
            }
        }
    }
    let [fetches, duplicates] = select_gateways(ranked_parts);
    OpenedFetches { round, batch_count, fetches, duplicates }
}

/// Returns each client's part with the lowest rank among its gateways, and the next one. Second parts from most clients of
/// a large network follow a late round, and are dropped, since their replies would delay the next.
fn select_gateways<T>(ranked_parts: BTreeMap<ClientId, Vec<(usize, T)>>) -> [BTreeMap<ClientId, T>; 2] {
    let mut selected = [BTreeMap::new(), BTreeMap::new()];
    for (client, mut parts) in ranked_parts {
        parts.sort_by_key(|&(rank, _)| rank);
        selected.iter_mut().zip(parts).for_each(|(selected, (_, part))| _ = selected.insert(client, part));
    }
    if selected[1].len() > MIN_DUPLICATE_LIMIT.max(selected[0].len() / 2) {
        selected[1].clear();
    }
    selected
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_earliest_gateways_are_answered_unless_most_clients_have_a_second() {
        for (client_count, duplicate_count, expected_count) in [(4, 4, 4), (100, 50, 50), (100, 51, 0)] {
            let list_parts =
                |client| if client < duplicate_count { vec![(5, 'c'), (1, 'b'), (0, 'a')] } else { vec![(3, 'a')] };
            let selected =
                select_gateways((0..client_count).map(|client| (ClientId(client), list_parts(client))).collect());
            let expected = [vec!['a'; client_count as usize], vec!['b'; expected_count]];
            assert_eq!(selected.map(|parts| Vec::from_iter(parts.into_values())), expected);
        }
    }

    #[test]
    fn batch_has_one_guess_per_client_across_epochs() {
        let parts = vec![(ClientId(1), 4, 'a'), (ClientId(0), 4, 'b'), (ClientId(1), 5, 'c'), (ClientId(0), 4, 'd')];
        assert_eq!(Vec::from_iter(select_first_parts(parts.clone())), parts[..2]);
    }
}
