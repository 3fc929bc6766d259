//! Checks the texts to groups, and the announcements.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::RangeInclusive;

use qpost_protocol::parameters::CELL_TEXT_BYTES;
use serde::Serialize;

use super::{Conversations, Health, MAX_ANNOUNCEMENT_ROUNDS, MAX_READ_ROUNDS, Presence, Promise, Verdict};
use crate::history::{Entry, GroupEvent, History};
use crate::workload::{Action, MAX_GROUP_TEXT_BYTES};

/// The fewest rounds from the queueing of a text until a reply has its cell: for the commit, the page and the cell.
const MIN_POLL_ROUNDS: u64 = 3;

/// The rounds from the queueing of texts to their reads, each with its frequency. It counts a read only if all these rounds
/// were healthy, and both clients were online members in them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct LatencyHistogram(pub BTreeMap<u64, usize>);

impl LatencyHistogram {
    /// Returns the least latency that `percent` of the reads do not exceed.
    pub fn find_percentile(&self, percent: usize) -> Option<u64> {
        let (total_count, mut count) = (self.0.values().sum::<usize>(), 0);
        self.0.iter().find_map(|(&round_count, frequency)| {
            count += frequency;
            (100 * count >= percent * total_count).then_some(round_count)
        })
    }
}

impl fmt::Display for LatencyHistogram {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [median, high, max] = [50, 95, 100].map(|percent| self.find_percentile(percent).unwrap_or(0));
        let count = self.0.values().sum::<usize>();
        write!(formatter, "{count} timed reads in rounds of median {median}, 95% {high}, max {max}")
    }
}

struct Text<'a> {
    id: u64,
    from: usize,
    group: Option<usize>,
    byte_count: usize,
    sha256: &'a str,
    queued: u64,
    /// The first list of members that it may have been sent to.
    first_list: usize,
    /// The round of its latest delivery, and the number of lists by then.
    delivery: Option<(u64, usize)>,
    /// Whether its writer holds it after a change that allows that.
    is_held: bool,
    /// The round of each reader's first read.
    reads: BTreeMap<usize, u64>,
}

#[derive(Default)]
struct Group<'a> {
    /// The members after each change. The owner is first.
    lists: Vec<&'a [usize]>,
    /// The first list that a writer other than the owner may still use.
    first_current_list: usize,
    join_rounds: BTreeMap<usize, u64>,
    /// The clients that have reported a loss.
    missing_clients: BTreeSet<usize>,
}

/// What a history says of its groups. That with the index `None` is the announcements.
#[derive(Default)]
pub(super) struct Groups<'a> {
    groups: BTreeMap<Option<usize>, Group<'a>>,
    /// In the order of their queueing.
    texts: Vec<Text<'a>>,
    restored_clients: BTreeSet<usize>,
    /// By reader, writer and group: the index of the last text that it has read since its latest restore.
    last_reads: BTreeMap<(usize, usize, Option<usize>), usize>,
    /// Each reported gap, as a key of `last_reads` with its value at that time.
    gaps: BTreeSet<(usize, usize, Option<usize>, Option<usize>)>,
    /// The identifier, the writer and the group of each refused text.
    refusals: Vec<(u64, usize, Option<usize>)>,
    /// The round of each change of the members, with the old and the new ones.
    changes: Vec<(u64, BTreeSet<usize>)>,
}

impl<'a> Groups<'a> {
    /// Matches the reads with the texts, and reports each that is unauthentic, repeated, out of order or by no member.
    pub fn from_history(history: &'a History, verdict: &mut Verdict) -> Self {
        let mut state = Self::default();
        for entry in &history.entries {
            match entry {
                Entry::Group { round, event } => state.apply_event(*round, event, verdict),
                Entry::Applied(event) => {
                    if let Action::ClientRestore { client } = event.action {
                        state.restored_clients.insert(client);
                        state.last_reads.retain(|&(reader, ..), _| reader != client);
                    }
                }
                _ => {}
            }
        }
        state
    }

    fn apply_event(&mut self, round: u64, event: &'a GroupEvent, verdict: &mut Verdict) {
        match *event {
            GroupEvent::Changed { group, ref members } => {
                let Group { lists, join_rounds, .. } = self.groups.entry(Some(group)).or_default();
                // A client that is added again may be removed again before its new snapshot is sent.
                join_rounds.retain(|client, _| {
                    !members.contains(client) || lists.last().is_some_and(|list| list.contains(client))
                });
                self.changes
                    .push((round, lists.last().copied().into_iter().flatten().chain(members).copied().collect()));
                lists.push(members);
            }
            GroupEvent::RemovalsDelivered { group, change_count } => {
                self.groups.entry(Some(group)).or_default().first_current_list = change_count.saturating_sub(1);
            }
            GroupEvent::Joined { group, client } => {
                self.groups.entry(Some(group)).or_default().join_rounds.insert(client, round);
            }
            GroupEvent::Missed { group, client } => {
                self.groups.entry(group).or_default().missing_clients.insert(client);
            }
            GroupEvent::Gap { from, to, group } => {
                let last_index = self.last_reads.get(&(to, from, group)).copied();
                self.gaps.insert((to, from, group, last_index));
            }
            GroupEvent::Refused { id, from, group } => {
                self.refusals.push((id, from, group));
                verdict.group_texts_refused += 1;
            }
            GroupEvent::Queued { id, from, group, bytes: byte_count, ref sha256 } => {
                let Group { lists, first_current_list, .. } = self.groups.entry(group).or_default();
                let is_owner = lists.last().is_some_and(|list| list.first() == Some(&from));
                let first_list = if is_owner { lists.len() - 1 } else { (*first_current_list).min(lists.len()) };
                let (delivery, reads) = Default::default();
                self.texts.push(Text {
                    id,
                    from,
                    group,
                    byte_count,
                    sha256,
                    queued: round,
                    first_list,
                    delivery,
                    is_held: false,
                    reads,
                });
                verdict.group_texts_queued += 1;
            }
            GroupEvent::Delivered { id } => {
                if let Some(text) = self.texts.iter_mut().rfind(|text| text.id == id) {
                    text.delivery = Some((round, self.groups[&text.group].lists.len()));
                }
            }
            GroupEvent::Held { id } => {
                if let Some(index) = self.texts.iter().rposition(|text| text.id == id) {
                    self.texts[index].is_held = self.may_hold_text(&self.texts[index]);
                }
            }
            GroupEvent::Read { from, to, group, ref sha256 } => {
                self.apply_read(round, (to, from, group), sha256, verdict)
            }
        }
    }

    fn has_restored_owner(&self, group: &Group) -> bool {
        group.lists.first().and_then(|list| list.first()).is_some_and(|owner| self.restored_clients.contains(owner))
    }

    /// Returns whether no key need fit `text`: a change that its writer may not have known has excluded that writer, has both added and
    /// removed a member, or is a restored owner's.
    fn may_hold_text(&self, text: &Text) -> bool {
        let group = &self.groups[&text.group];
        // An absent writer can lack even a delivered change.
        let first_list = if group.lists.last().is_some_and(|list| list[0] == text.from) { text.first_list } else { 0 };
        let lists = &group.lists[first_list..];
        let has_change = |[from, to]: [usize; 2]| {
            lists.windows(2).any(|pair| pair[from].iter().any(|client| !pair[to].contains(client)))
        };
        lists.iter().any(|list| !list.contains(&text.from))
            || (has_change([0, 1]) && has_change([1, 0]))
            || self.has_restored_owner(group)
    }

    fn apply_read(&mut self, round: u64, key: (usize, usize, Option<usize>), sha256: &str, verdict: &mut Verdict) {
        let ((to, from, group_index), last_index) = (key, self.last_reads.get(&key).copied());
        let detail = format!("in round {round}, client {to} read a text of client {from} to group {group_index:?}");
        let matches = (0..self.texts.len()).filter(|&index| {
            let text = &self.texts[index];
            (text.from, text.group, text.sha256) == (from, group_index, sha256)
        });
        // Short texts can be equal.
        let Some(index) =
            matches.min_by_key(|&index| (Some(index) <= last_index, self.texts[index].reads.contains_key(&to)))
        else {
            return verdict.add_violation(Promise::Authenticity, format!("{detail}, which was not sent so"));
        };
        let (group, text) = (&self.groups[&group_index], &self.texts[index]);
        if Some(index) <= last_index {
            let promise = if text.reads.contains_key(&to) { Promise::ExactlyOnce } else { Promise::Order };
            verdict.add_violation(promise, format!("{detail}, text {}, after itself or a later one", text.id));
        }
        // A restore can remove a change from its owner, and from a writer its knowledge of the change.
        let is_rolled_back = self.has_restored_owner(group) || self.restored_clients.contains(&from);
        let first_list = if is_rolled_back { 0 } else { text.first_list };
        let end_list = text.delivery.filter(|_| !is_rolled_back).map_or(usize::MAX, |(_, list_count)| list_count);
        let mut lists = group.lists.iter().take(end_list).skip(first_list);
        if group_index.is_some() && !lists.any(|list| list.contains(&to)) {
            verdict
                .add_violation(Promise::Membership, format!("{detail}, text {}, for which it was no member", text.id));
        }
        self.last_reads.insert(key, index.max(last_index.unwrap_or(0)));
        self.texts[index].reads.entry(to).or_insert(round);
        verdict.group_reads += 1;
    }

    /// Returns the clients that must read `text`, unless they depart or report a loss.
    fn list_required_readers(&self, text: &Text, client_count: usize, presence: &Presence) -> Vec<usize> {
        let group = &self.groups[&text.group];
        let is_unreliable = |client: &usize| presence.has_departed(*client) || self.restored_clients.contains(client);
        let has_unreliable_owner = group.lists.first().and_then(|list| list.first()).is_some_and(is_unreliable);
        let lists = &group.lists[text.first_list..];
        let is_permanent = |client: &usize| !has_unreliable_owner && lists.iter().all(|list| list.contains(client));
        // The members reject a cell that has followed the removal of its writer.
        let is_removed = lists.iter().any(|list| !list.contains(&text.from));
        if is_removed
            || text.is_held
            || (text.delivery.is_none() && (is_unreliable(&text.from) || has_unreliable_owner))
        {
            return Vec::new();
        }
        let list_count = text.delivery.map_or(lists.len(), |(_, list_count)| list_count - text.first_list);
        let is_required = |client: &usize| {
            let has_joined = group.join_rounds.contains_key(client) && !has_unreliable_owner;
            is_permanent(client) || (has_joined && lists[..list_count].iter().all(|list| list.contains(client)))
        };
        match lists.first() {
            Some(list) => list.iter().copied().filter(is_required).collect(),
            None => (0..client_count).filter(|_| text.group.is_none()).collect(),
        }
    }

    /// Accounts for every text at each of its members.
    pub fn check_loss(&self, history: &History, presence: &Presence, verdict: &mut Verdict) {
        for &(id, from, group) in &self.refusals {
            let is_permanent_writer =
                |group: &Group| !self.has_restored_owner(group) && group.lists.iter().all(|list| list.contains(&from));
            let was_absent = self.restored_clients.contains(&from) || presence.has_departed(from);
            if !was_absent && self.groups.get(&group).is_some_and(is_permanent_writer) {
                verdict.add_violation(
                    Promise::NoLoss,
                    format!("client {from} could not write text {id} to group {group:?}"),
                );
            }
        }
        for (index, text @ Text { id, from, group, .. }) in self.texts.iter().enumerate() {
            for client in self.list_required_readers(text, history.header.clients, presence) {
                let is_earlier_read =
                    |other: &Text| (other.from, other.group) == (*from, *group) && other.reads.contains_key(&client);
                let is_excused = presence.has_departed(client)
                    || self.groups[group].missing_clients.contains(&client)
                    || self.gaps.contains(&(
                        client,
                        *from,
                        *group,
                        self.texts[..index].iter().rposition(is_earlier_read),
                    ));
                if client != *from && !text.reads.contains_key(&client) && !is_excused {
                    let detail = format!("client {client} never read text {id} of client {from} to group {group:?}");
                    verdict.add_violation(Promise::NoLoss, detail);
                }
            }
        }
    }

    /// Measures the latencies. An announcement of one cell has a deadline if no other is within that many rounds, and its
    /// reader gets at most one message per round meanwhile.
    pub fn check_latency(
        &self,
        conversations: &Conversations,
        health: &Health,
        presence: &Presence,
        verdict: &mut Verdict,
    ) {
        for text @ &Text { id, from, queued, .. } in &self.texts {
            let is_near =
                |other: &&Text| other.group.is_none() && other.queued.abs_diff(queued) <= MAX_ANNOUNCEMENT_ROUNDS;
            let has_deadline =
                text.byte_count <= MAX_GROUP_TEXT_BYTES && self.texts.iter().filter(is_near).count() == 1;
            for (&to, &read) in &text.reads {
                let can_fetch = |round| [from, to].into_iter().all(|client| health.can_fetch(presence, client, round));
                if self.groups[&text.group].join_rounds.get(&to) > Some(&queued) || !(queued..=read).all(can_fetch) {
                    continue;
                }
                let latencies =
                    if text.group.is_some() { &mut verdict.group_rounds } else { &mut verdict.announcement_rounds };
                *latencies.0.entry(read.saturating_sub(queued)).or_default() += 1;
                if text.group.is_some() || !has_deadline || read <= queued + MAX_ANNOUNCEMENT_ROUNDS {
                    continue;
                }
                let mail =
                    conversations.iter().filter(|((_, recipient), _)| *recipient == to).flat_map(|(_, mail)| mail);
                let mail =
                    mail.filter(|message| message.queued <= read && message.read.is_none_or(|round| round >= queued));
                let was_online = (queued.saturating_sub(MAX_ANNOUNCEMENT_ROUNDS)..queued).all(can_fetch);
                if was_online && mail.count() as u64 <= MAX_ANNOUNCEMENT_ROUNDS {
                    let detail =
                        format!("announcement {id} was queued in round {queued}, and client {to} read it in {read}");
                    verdict.add_violation(Promise::ReadLatency, detail);
                }
            }
        }
    }

    /// Returns each client that has fetched cells for a group, with the rounds in which it can have done so, and their number.
    pub fn list_fetched_cells(&self) -> Vec<(usize, RangeInclusive<u64>, u64)> {
        let texts = self.texts.iter().flat_map(|text| {
            let cell_count = text.byte_count.div_ceil(CELL_TEXT_BYTES) as u64;
            text.reads.iter().map(move |(&client, &read)| (client, text.queued + MIN_POLL_ROUNDS..=read, cell_count))
        });
        // The owner sends a snapshot in at least every second round.
        let snapshots = self.changes.iter().flat_map(|(round, clients)| {
            let rounds = *round..=round + 2 * clients.len() as u64 + MAX_READ_ROUNDS;
            clients.iter().map(move |&client| (client, rounds.clone(), 1))
        });
        texts.chain(snapshots).collect()
    }
}
