//! Checks that an online member reads a delivered text in time.

use qpost_protocol::parameters::COLUMN_COUNT;
use qpost_protocol::window::PASS_ROUNDS;

use super::{Groups, Text};
use crate::check::reading::{compute_upper_quantile, count_cells};
use crate::check::{Conversations, Health, MAX_GROUP_TEXT_ROUNDS, Presence, Promise, Verdict};
use crate::history::History;

impl Groups<'_> {
    /// Returns the rounds that `client` has from `start` for a text: the limit, and a pass for each cell of its backlog that can
    /// share the text's column.
    fn count_allowed_rounds(&self, conversations: &Conversations, client: usize, start: u64) -> u64 {
        let mail = conversations.iter().filter(|((_, to), _)| *to == client).flat_map(|(_, messages)| messages);
        let mail = mail.filter(|message| message.queued <= start && message.read.is_some_and(|round| round > start));
        let is_waiting =
            |text: &&Text| text.queued <= start && text.reads.get(&client).is_some_and(|&round| round > start);
        let cell_count =
            mail.map(count_cells).chain(self.texts.iter().filter(is_waiting).map(Text::count_cells)).sum::<u64>();
        MAX_GROUP_TEXT_ROUNDS
            + PASS_ROUNDS * compute_upper_quantile(cell_count.saturating_sub(1), 1.0 / COLUMN_COUNT as f64)
    }

    /// Reports each text that a member has neither read nor reported as lost by its deadline. A fault, or an absence of the member or
    /// of the owner, which has the keys, restarts the limit.
    pub fn check_deadlines(
        &self,
        history: &History,
        conversations: &Conversations,
        health: &Health,
        presence: &Presence,
        verdict: &mut Verdict,
    ) {
        for (index, text @ &Text { id, from, group, .. }) in self.texts.iter().enumerate() {
            let Some((own_round, _)) = text.delivery else { continue };
            let predecessors = self.texts[..index].iter().filter(|other| (other.from, other.group) == (from, group));
            let delivery_round = predecessors.filter_map(|other| Some(other.delivery?.0)).fold(own_round, u64::max);
            for client in self.list_required_readers(text, history.header.clients, health, presence) {
                // `no_loss` judges a text that has neither.
                let read_round = text.reads.get(&client).copied();
                let Some(end) = read_round.or_else(|| self.find_loss_report(history, health, presence, index, client))
                else {
                    continue;
                };
                let clients = [Some(client), self.groups[&group].get_owner()];
                let can_fetch =
                    |round| clients.iter().flatten().all(|&client| health.can_fetch(presence, client, round));
                let starts = (delivery_round..end.saturating_sub(MAX_GROUP_TEXT_ROUNDS))
                    .filter(|&start| start == delivery_round || !can_fetch(start - 1));
                let missed_deadline = starts.filter(|&start| can_fetch(start)).find_map(|start| {
                    let deadline = start + self.count_allowed_rounds(conversations, client, start);
                    (deadline < end && (start..=deadline).all(can_fetch)).then_some(deadline)
                });
                if let Some(deadline) = missed_deadline {
                    let detail = format!(
                        "text {id} to group {group:?} was due at client {client} in round {deadline}, and unread until round {end}"
                    );
                    verdict.add_violation(Promise::ReadLatency, detail);
                }
            }
        }
    }
}
