//! Checks that each member reads each text, or reports a loss that has a cause.

use super::{Groups, Text, count_snapshot_rounds};
use crate::check::{Health, Presence, Promise, Verdict};
use crate::history::History;

/// The most rounds in which a client can fetch between the cause of a loss and its notice.
const MAX_NOTICE_ROUNDS: u64 = 15;

impl Groups<'_> {
    /// Returns whether the owner can have left for good, or lost its state, before the members had the key of `text`.
    fn may_lack_key(&self, text: &Text, health: &Health, presence: &Presence) -> bool {
        let group = &self.groups[&text.group];
        let Some(owner) = group.get_owner() else { return false };
        let member_count = group.lists.iter().map(|list| list.len()).max().unwrap_or(0);
        let has_departed_early = presence.find_departure_round(owner).is_some_and(|departure_round| {
            text.delivery.is_none_or(|(round, _)| {
                health.count_fetch_rounds(presence, owner, round..departure_round) < count_snapshot_rounds(member_count)
            })
        });
        has_departed_early || group.uncertain_lists.contains(&0)
    }

    /// Returns the clients that must read `text`, unless they depart or report a loss.
    pub(super) fn list_required_readers(
        &self,
        text: &Text,
        client_count: usize,
        health: &Health,
        presence: &Presence,
    ) -> Vec<usize> {
        let group = &self.groups[&text.group];
        let lists = &group.lists[text.first_list..];
        let list_count =
            text.delivery.map_or(lists.len(), |(_, list_count)| list_count.saturating_sub(text.first_list));
        let is_member_until_delivery = |client: &usize| lists[..list_count].iter().all(|list| list.contains(client));
        let is_unsent = text.delivery.is_none() && (text.is_rolled_back || presence.has_departed(text.from));
        // The members reject a cell that has followed the removal of its writer.
        if !is_member_until_delivery(&text.from)
            || text.is_held
            || is_unsent
            || self.may_lack_key(text, health, presence)
        {
            return Vec::new();
        }
        let is_required = |client: &usize| {
            lists.iter().all(|list| list.contains(client))
                || (group.join_rounds.contains_key(client) && is_member_until_delivery(client))
        };
        let clients = match lists.first() {
            Some(list) => Vec::from_iter(list.iter().copied().filter(is_required)),
            None => (0..client_count).filter(|_| text.group.is_none()).collect(),
        };
        clients.into_iter().filter(|&client| client != text.from).collect()
    }

    /// Returns the first and the last round of each event that can have made `client` miss `text`.
    fn list_loss_causes(&self, history: &History, text: &Text, client: usize) -> Vec<[u64; 2]> {
        let group = &self.groups[&text.group];
        let delivery_round = text.delivery.map_or(u64::MAX, |(round, _)| round);
        let expiry = history
            .header
            .retention_rounds
            .map(|rounds| [text.queued, delivery_round].map(|round| round.saturating_add(rounds)));
        let clients = [client, text.from].into_iter().chain(group.get_owner());
        let restore_rounds = clients.filter_map(|client| self.restore_rounds.get(&client)).flatten();
        // The writer can have used a key from before the client's addition.
        let join_round = group.join_rounds.get(&client);
        let rounds = self.restart_rounds.iter().chain(restore_rounds).chain(join_round);
        rounds.filter(|&&round| round >= text.queued).map(|&round| [round; 2]).chain(expiry).collect()
    }

    /// Returns the first round in which `client` reported a loss that can be that of the text at `index`.
    pub(super) fn find_loss_report(
        &self,
        history: &History,
        health: &Health,
        presence: &Presence,
        index: usize,
        client: usize,
    ) -> Option<u64> {
        let text @ &Text { from, group, .. } = &self.texts[index];
        let causes = self.list_loss_causes(history, text, client);
        let notice_rounds = self.groups[&group].notice_rounds.get(&client).into_iter().flatten().filter(|&&round| {
            causes.iter().any(|&[first_round, last_round]| {
                first_round <= round
                    && health.count_fetch_rounds(presence, client, last_round..round) <= MAX_NOTICE_ROUNDS
            })
        });
        // A gap is shown with the writer's next text, however late that is.
        let is_earlier_read =
            |other: &Text| (other.from, other.group) == (from, group) && other.reads.contains_key(&client);
        let gap_round =
            self.gap_rounds.get(&(client, from, group, self.texts[..index].iter().rposition(is_earlier_read)));
        let gap_round = gap_round.filter(|&&round| causes.iter().any(|&[first_round, _]| first_round <= round));
        notice_rounds.chain(gap_round).min().copied()
    }

    /// Accounts for every text at each of its members.
    pub fn check_loss(&self, history: &History, health: &Health, presence: &Presence, verdict: &mut Verdict) {
        for &(id, from, group) in &self.refusals {
            let is_permanent_writer = self.groups.get(&group).is_some_and(|group| {
                !self.has_restored_owner(group) && group.lists.iter().all(|list| list.contains(&from))
            });
            if is_permanent_writer && !self.restore_rounds.contains_key(&from) && !presence.has_departed(from) {
                let detail = format!("client {from} could not write text {id} to group {group:?}");
                verdict.add_violation(Promise::NoLoss, detail);
            }
        }
        for (index, text @ Text { id, from, group, .. }) in self.texts.iter().enumerate() {
            for client in self.list_required_readers(text, history.header.clients, health, presence) {
                if !text.reads.contains_key(&client)
                    && !presence.has_departed(client)
                    && self.find_loss_report(history, health, presence, index, client).is_none()
                {
                    let detail = format!("client {client} never read text {id} of client {from} to group {group:?}");
                    verdict.add_violation(Promise::NoLoss, detail);
                }
            }
        }
    }
}
