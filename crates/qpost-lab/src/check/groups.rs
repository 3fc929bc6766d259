//! Checks the texts to groups, and the announcements.

mod deadline;
mod loss;
#[cfg(test)]
mod tests;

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

/// Returns the rounds until `member_count` members have read a change. The owner sends a snapshot in at least every second round.
fn count_snapshot_rounds(member_count: usize) -> u64 {
    2 * member_count as u64 + MAX_READ_ROUNDS
}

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
    /// Whether its writer was restored while it was undelivered.
    is_rolled_back: bool,
    /// The round of each reader's first read.
    reads: BTreeMap<usize, u64>,
}

impl Text<'_> {
    fn count_cells(&self) -> u64 {
        self.byte_count.div_ceil(CELL_TEXT_BYTES).clamp(1, u16::MAX.into()) as u64
    }
}

#[derive(Default)]
struct Group<'a> {
    /// The members after each change. The owner is first.
    lists: Vec<&'a [usize]>,
    /// The first list that a writer other than the owner may still use.
    first_current_list: usize,
    join_rounds: BTreeMap<usize, u64>,
    /// The number of lists at the owner's latest backup.
    backup_list_count: usize,
    /// The indices of the lists that a restore of the owner can have undone.
    uncertain_lists: BTreeSet<usize>,
    /// The clients that were added after the backup of a restored owner, with the number of lists at each such restore. The lab removes
    /// only the members that the owner shows, so its next change can keep them.
    unlisted_members: BTreeMap<usize, Vec<usize>>,
    /// By client: the round of each of its notices of loss.
    notice_rounds: BTreeMap<usize, Vec<u64>>,
}

impl Group<'_> {
    fn get_owner(&self) -> Option<usize> {
        self.lists.first()?.first().copied()
    }

    /// Returns the index of the last of the first `list_count` lists that no restore can have undone, or 0.
    fn find_certain_list(&self, list_count: usize) -> usize {
        (0..list_count.min(self.lists.len())).rfind(|index| !self.uncertain_lists.contains(index)).unwrap_or(0)
    }

    /// A restored owner learns each delivered change from its own snapshot. It can have lost the others since its backup.
    fn apply_owner_restore(&mut self) {
        let first_list = self.backup_list_count.max(self.first_current_list + 1);
        self.uncertain_lists.extend(first_list..self.lists.len());
        // Without the first list, the lab creates a second group of the same name.
        self.uncertain_lists.extend((self.backup_list_count == 0).then_some(0));
        let (old_lists, new_lists) = self.lists.split_at(self.backup_list_count);
        let is_new = |client: &&usize| old_lists.last().is_none_or(|list| !list.contains(client));
        for &client in new_lists.iter().copied().flatten().filter(is_new) {
            self.unlisted_members.entry(client).or_default().push(self.lists.len());
        }
    }

    /// Returns whether `client` can be a member under the list at `index`.
    fn may_have_member(&self, index: usize, client: usize) -> bool {
        // The owner shows a client that a list since the restore has, so the next list without it removes it.
        let is_unlisted = self.unlisted_members.get(&client).into_iter().flatten().any(|&list_count| {
            index >= list_count && self.lists[list_count..index].iter().all(|list| !list.contains(&client))
        });
        self.lists[index].contains(&client) || is_unlisted
    }
}

/// What a history says of its groups. That with the index `None` is the announcements.
#[derive(Default)]
pub(super) struct Groups<'a> {
    groups: BTreeMap<Option<usize>, Group<'a>>,
    /// In the order of their queueing.
    texts: Vec<Text<'a>>,
    /// By client: the round of each of its restores.
    restore_rounds: BTreeMap<usize, Vec<u64>>,
    /// The round of each restart of the network.
    restart_rounds: Vec<u64>,
    /// By reader, writer and group: the index of the last text that it has read since its latest restore.
    last_reads: BTreeMap<(usize, usize, Option<usize>), usize>,
    /// The round of each reported gap, by a key of `last_reads` with its value at that time.
    gap_rounds: BTreeMap<(usize, usize, Option<usize>, Option<usize>), u64>,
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
                Entry::Applied(event) => state.apply_action(event.round, &event.action),
                _ => {}
            }
        }
        state
    }

    fn iter_owned_groups(&mut self, client: usize) -> impl Iterator<Item = &mut Group<'a>> {
        self.groups.values_mut().filter(move |group| group.get_owner() == Some(client))
    }

    fn apply_action(&mut self, round: u64, action: &Action) {
        match *action {
            Action::ClientBackup { client } => {
                self.iter_owned_groups(client).for_each(|group| group.backup_list_count = group.lists.len());
            }
            Action::ClientRestore { client } => {
                self.restore_rounds.entry(client).or_default().push(round);
                self.last_reads.retain(|&(reader, ..), _| reader != client);
                self.iter_owned_groups(client).for_each(Group::apply_owner_restore);
                let own_texts = self.texts.iter_mut().filter(|text| text.from == client);
                own_texts.for_each(|text| text.is_rolled_back |= text.delivery.is_none());
            }
            Action::NetworkRestart { .. } => self.restart_rounds.push(round),
            _ => {}
        }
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
                let group = self.groups.entry(Some(group)).or_default();
                group.first_current_list = group.find_certain_list(change_count);
            }
            GroupEvent::Joined { group, client } => {
                self.groups.entry(Some(group)).or_default().join_rounds.insert(client, round);
            }
            GroupEvent::Missed { group, client } => {
                self.groups.entry(group).or_default().notice_rounds.entry(client).or_default().push(round);
            }
            GroupEvent::Gap { from, to, group } => {
                let last_index = self.last_reads.get(&(to, from, group)).copied();
                self.gap_rounds.insert((to, from, group, last_index), round);
            }
            GroupEvent::Refused { id, from, group } => {
                self.refusals.push((id, from, group));
                verdict.group_texts_refused += 1;
            }
            GroupEvent::Queued { id, from, group, bytes: byte_count, ref sha256 } => {
                let state = self.groups.entry(group).or_default();
                let is_owner = state.get_owner() == Some(from);
                let first_list =
                    if is_owner { state.find_certain_list(state.lists.len()) } else { state.first_current_list };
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
                    is_rolled_back: false,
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
        group.get_owner().is_some_and(|owner| self.restore_rounds.contains_key(&owner))
    }

    /// Returns the index of a list that the writer of `text` knew at its queueing: that of its first addition, or of an owner's text
    /// that it had read. An absent writer can lack even a delivered change.
    fn find_known_list(&self, text: &Text) -> usize {
        let group = &self.groups[&text.group];
        if group.get_owner() == Some(text.from) {
            return text.first_list;
        }
        let is_known = |other: &&Text| {
            (other.group, Some(other.from)) == (text.group, group.get_owner())
                && other.reads.get(&text.from).is_some_and(|&round| round < text.queued)
                && !self.restore_rounds.contains_key(&text.from)
        };
        let first_list = group.lists.iter().position(|list| list.contains(&text.from)).unwrap_or(0);
        self.texts.iter().filter(is_known).map(|other| other.first_list).fold(first_list, usize::max)
    }

    /// Returns whether no key need fit `text`: a change that its writer may not have known has excluded that writer, has added a member
    /// besides a removal or a further addition, or can be a restored owner's confirmation.
    fn may_hold_text(&self, text: &Text) -> bool {
        let group = &self.groups[&text.group];
        let lists = &group.lists[self.find_known_list(text)..];
        let count_changes = |[from, to]: [usize; 2]| {
            lists.windows(2).filter(|pair| pair[from].iter().any(|client| !pair[to].contains(client))).count()
        };
        lists.iter().any(|list| !list.contains(&text.from))
            || count_changes([1, 0]) > usize::from(count_changes([0, 1]) == 0)
            || (self.has_restored_owner(group) && (lists.len() > 1 || self.has_later_restore(text)))
    }

    /// Returns whether the writer of `text` has been restored since its queueing.
    fn has_later_restore(&self, text: &Text) -> bool {
        self.restore_rounds.get(&text.from).is_some_and(|rounds| rounds.last() >= Some(&text.queued))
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
        let mut lists = text.first_list..text.delivery.map_or(group.lists.len(), |(_, list_count)| list_count);
        lists.start = if group.uncertain_lists.contains(&0) { 0 } else { lists.start };
        if group_index.is_some() && !lists.any(|index| group.may_have_member(index, to)) {
            verdict
                .add_violation(Promise::Membership, format!("{detail}, text {}, for which it was no member", text.id));
        }
        self.last_reads.insert(key, index.max(last_index.unwrap_or(0)));
        self.texts[index].reads.entry(to).or_insert(round);
        verdict.group_reads += 1;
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
            let cell_count = text.count_cells();
            text.reads.iter().map(move |(&client, &read)| (client, text.queued + MIN_POLL_ROUNDS..=read, cell_count))
        });
        let snapshots = self.changes.iter().flat_map(|(round, clients)| {
            let rounds = *round..=round + count_snapshot_rounds(clients.len());
            clients.iter().map(move |&client| (client, rounds.clone(), 1))
        });
        texts.chain(snapshots).collect()
    }
}
