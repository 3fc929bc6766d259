//! Measures and checks how soon mail flows again after over 20% of the servers have failed at once.

use std::collections::{BTreeMap, BTreeSet};

use qpost_protocol::parameters::{CELL_TEXT_BYTES, get_crash_tolerance, get_ledger_quorum, get_threshold};

use super::{Conversations, MAX_RESUMPTION_ROUNDS, Presence, Promise, Verdict};
use crate::history::History;
use crate::workload::{Action, DiskState};

/// What followed one mass failure. Delays count from its round, and end after the history if nothing followed.
pub(crate) struct Resumption {
    pub round: u64,
    pub failure_count: usize,
    /// For each online client with only one-cell messages to send, the rounds until a message was delivered that was saved after `round`.
    pub sending_delays: BTreeMap<usize, u64>,
    /// For each online recipient of those messages, the rounds until it read a message that was delivered after `round`.
    pub reading_delays: BTreeMap<usize, u64>,
}

fn find_failed_server(action: &Action) -> Option<usize> {
    match *action {
        Action::ServerKill { server, .. } | Action::ServerPause { server } => Some(server),
        _ => None,
    }
}

/// Returns one entry for each round in which over 20% of the founders' number were killed or paused.
pub(crate) fn list_resumptions(
    history: &History,
    conversations: &Conversations,
    presence: &Presence,
) -> Vec<Resumption> {
    let mut failure_counts = BTreeMap::<u64, usize>::new();
    for event in history.iter_events().filter(|event| find_failed_server(&event.action).is_some()) {
        *failure_counts.entry(event.round).or_default() += 1;
    }
    failure_counts.retain(|_, count| *count > get_threshold(history.header.servers));
    let end_round = history.get_last_round() + 1;
    let measure_resumption = |(round, failure_count): (u64, usize)| {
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
    failure_counts.into_iter().map(measure_resumption).collect()
}

/// Returns the first round with a fault other than a crash or a pause, or after which over 30% of the servers and one more
/// are down.
fn find_first_intolerable_round(history: &History) -> Option<u64> {
    let server_count = history.header.servers;
    let max_down_count =
        (get_crash_tolerance(server_count) + 1).min(server_count.saturating_sub(get_ledger_quorum(server_count)));
    let (mut events, mut down_servers) = (Vec::from_iter(history.iter_events()), BTreeSet::new());
    events.sort_by_key(|event| event.round);
    for events in events.chunk_by(|left, right| left.round == right.round) {
        for event in events {
            match (find_failed_server(&event.action), &event.action) {
                (Some(server), _) => _ = down_servers.insert(server),
                (_, Action::ServerResume { server } | Action::ServerRestart { server, disk: DiskState::Keep }) => {
                    down_servers.remove(server);
                }
                (_, Action::ClientOffline { .. } | Action::ClientOnline { .. }) => {}
                _ => return Some(event.round),
            }
        }
        if down_servers.len() > max_down_count {
            return Some(events[0].round);
        }
    }
    None
}

pub(super) fn check_resumption(
    history: &History,
    conversations: &Conversations,
    presence: &Presence,
    verdict: &mut Verdict,
) {
    let resumptions = list_resumptions(history, conversations, presence);
    if resumptions.is_empty() {
        return;
    }
    let end_round = find_first_intolerable_round(history).unwrap_or(u64::MAX);
    for Resumption { round, failure_count, sending_delays, reading_delays } in
        resumptions.into_iter().filter(|resumption| resumption.round + MAX_RESUMPTION_ROUNDS < end_round)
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
