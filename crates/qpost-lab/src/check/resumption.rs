//! Measures and checks how soon mail flows again after 20% or more of the servers have failed at once.

use std::collections::{BTreeMap, BTreeSet};

use qpost_protocol::parameters::{CELL_TEXT_BYTES, get_crash_tolerance, get_ledger_quorum, get_threshold};

use super::{Conversations, MAX_RESUMPTION_ROUNDS, Presence, Promise, Verdict};
use crate::history::History;
use crate::workload::{Action, DiskState, Event};

/// What followed one mass failure. Delays count from its round, and end after the history if nothing followed.
pub(crate) struct Resumption {
    pub round: u64,
    pub failure_count: usize,
    /// For each online client with only one-cell messages to send, the rounds until a message was delivered that was saved after `round`.
    pub sending_delays: BTreeMap<usize, u64>,
    /// For each online recipient of those messages, the rounds until it read a message that was delivered after `round`.
    pub reading_delays: BTreeMap<usize, u64>,
}

/// How the running servers changed in one round.
#[derive(Clone, Copy)]
struct RoundChanges {
    /// The servers that ran at its start, or the founders if those are more.
    size: usize,
    /// The running servers that were killed or paused.
    failure_count: usize,
    /// The servers that ran at its end.
    running_count: usize,
    /// Whether it had a fault that is neither a crash, a pause nor churn.
    has_other_fault: bool,
}

impl RoundChanges {
    /// Returns whether the promise covers this round in a network of `size` servers: at most 30% and one more are down and not
    /// replaced, and the others are a ledger quorum.
    fn is_tolerable(&self, size: usize) -> bool {
        let max_down_count = (get_crash_tolerance(size) + 1).min(size.saturating_sub(get_ledger_quorum(size)));
        !self.has_other_fault && self.running_count + max_down_count >= size
    }
}

/// Returns the changes of each round that has an event.
fn list_changes(history: &History) -> BTreeMap<u64, RoundChanges> {
    let (founder_count, mut events) = (history.header.servers, Vec::from_iter(history.iter_events()));
    events.sort_by_key(|event| event.round);
    let (mut server_count, mut down_servers) = (founder_count, BTreeSet::new());
    let apply_events = |events: &[&Event]| {
        let size = server_count.saturating_sub(down_servers.len()).max(founder_count);
        let (mut failure_count, mut has_other_fault) = (0, false);
        for event in events {
            match event.action {
                Action::ServerKill { server, .. } | Action::ServerPause { server } => {
                    failure_count += usize::from(down_servers.insert(server));
                }
                Action::ServerStop { server } => _ = down_servers.insert(server),
                Action::ServerResume { server } | Action::ServerRestart { server, disk: DiskState::Keep } => {
                    down_servers.remove(&server);
                }
                Action::ServerJoin { .. } => server_count += 1,
                Action::ClientOffline { .. } | Action::ClientOnline { .. } => {}
                _ => has_other_fault = true,
            }
        }
        let running_count = server_count.saturating_sub(down_servers.len());
        (events[0].round, RoundChanges { size, failure_count, running_count, has_other_fault })
    };
    events.chunk_by(|left, right| left.round == right.round).map(apply_events).collect()
}

/// Returns one entry for each round in which at least 20% of the servers, rounded down, were killed or paused.
pub(crate) fn list_resumptions(
    history: &History,
    conversations: &Conversations,
    presence: &Presence,
) -> Vec<Resumption> {
    let losses =
        list_changes(history).into_iter().filter(|(_, each)| each.failure_count >= get_threshold(each.size).max(1));
    let end_round = history.get_last_round() + 1;
    let measure_resumption = |(round, RoundChanges { failure_count, .. }): (u64, RoundChanges)| {
        let is_online =
            |client| (round..=round + MAX_RESUMPTION_ROUNDS).all(|other| presence.is_online_throughout(client, other));
        let get_delay = |event_round: Option<u64>| event_round.unwrap_or(end_round).saturating_sub(round);
        let is_later = |event_round: Option<u64>| event_round.is_none_or(|other| other > round);
        // By sender: the delay and the recipient. By recipient: the delay.
        let (mut first_deliveries, mut reading_delays) = (BTreeMap::new(), BTreeMap::new());
        // By sender: whether all messages that waited at the failure have one cell.
        let mut senders = BTreeMap::new();
        for (&(from, to), messages) in conversations {
            for message in messages.iter().filter(|message| is_later(message.delivered)) {
                if is_later(message.saved) {
                    if message.queued <= round + 1 {
                        *senders.entry(from).or_insert(true) &= message.byte_count <= CELL_TEXT_BYTES;
                    }
                    let first = first_deliveries.entry(from).or_insert((u64::MAX, to));
                    *first = (get_delay(message.delivered), to).min(*first);
                }
                let first = reading_delays.entry(to).or_insert(u64::MAX);
                *first = get_delay(message.read).min(*first);
            }
        }
        first_deliveries.retain(|client, _| senders.get(client) == Some(&true) && is_online(*client));
        let recipients = BTreeSet::from_iter(first_deliveries.values().map(|&(_, to)| to));
        reading_delays.retain(|client, _| recipients.contains(client) && is_online(*client));
        let sending_delays = first_deliveries.into_iter().map(|(client, (delay, _))| (client, delay)).collect();
        Resumption { round, failure_count, sending_delays, reading_delays }
    };
    losses.map(measure_resumption).collect()
}

pub(super) fn check_resumption(
    history: &History,
    conversations: &Conversations,
    presence: &Presence,
    verdict: &mut Verdict,
) {
    let changes = list_changes(history);
    let is_promised = |&Resumption { round, .. }: &Resumption| {
        changes.range(..round).all(|(_, earlier)| earlier.is_tolerable(earlier.size))
            && changes
                .range(round..=round + MAX_RESUMPTION_ROUNDS)
                .all(|(_, later)| later.is_tolerable(changes[&round].size))
    };
    for Resumption { round, failure_count, sending_delays, reading_delays } in
        list_resumptions(history, conversations, presence).into_iter().filter(is_promised)
    {
        for (verb, delays) in [("delivered", sending_delays), ("read", reading_delays)] {
            for (client, delay) in delays.into_iter().filter(|&(_, delay)| delay > MAX_RESUMPTION_ROUNDS) {
                let detail = format!(
                    "{failure_count} servers failed in round {round}, and client {client} {verb} no new mail before round {}",
                    round + delay
                );
                verdict.add_violation(Promise::Resumption, detail);
            }
        }
    }
}
