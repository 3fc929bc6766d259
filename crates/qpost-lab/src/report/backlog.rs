//! Selects the messages whose latency is the network's alone.

use std::collections::BTreeMap;

use qpost_protocol::parameters::CELL_TEXT_BYTES;

use crate::check::{Conversations, Message, Presence};

fn count_cells(message: &Message) -> usize {
    message.byte_count.div_ceil(CELL_TEXT_BYTES)
}

/// Returns the rounds from queued to read of each one-cell message whose clients were online throughout, whose sender
/// had no earlier message left to save, and whose recipient had at most `max_waiting_cells` to read, including this one.
pub(super) fn list_latencies_without_backlog(
    conversations: &Conversations,
    presence: &Presence,
    max_waiting_cells: usize,
) -> Vec<u64> {
    let (mut sent, mut received) = (BTreeMap::<_, Vec<&Message>>::new(), BTreeMap::<_, Vec<&Message>>::new());
    for (&(from, to), messages) in conversations {
        sent.entry(from).or_default().extend(messages);
        received.entry(to).or_default().extend(messages);
    }
    let get_latency = |from, to, message: &Message| {
        let (delivered, read) = (message.delivered?, message.read?);
        let is_online = |round| [from, to].iter().all(|&client| presence.is_online_throughout(client, round));
        let is_ahead =
            |other: &&Message| other.id < message.id && other.saved.is_none_or(|saved| saved >= message.queued);
        let is_waiting = |other: &&&Message| {
            other.saved.is_some_and(|saved| saved < delivered) && other.read.is_none_or(|read| read > delivered)
        };
        let waiting_cell_count: usize = received[&to].iter().filter(is_waiting).map(|other| count_cells(other)).sum();
        let has_backlog =
            count_cells(message) > 1 || sent[&from].iter().any(is_ahead) || waiting_cell_count > max_waiting_cells;
        (!has_backlog && (message.queued..=read).all(is_online)).then(|| read - message.queued)
    };
    let pairs = conversations.iter().flat_map(|(&pair, messages)| messages.iter().map(move |message| (pair, message)));
    pairs.filter_map(|((from, to), message)| get_latency(from, to, message)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::{Verdict, match_messages};
    use crate::history::History;

    #[test]
    fn long_messages_queues_bursts_and_absences_are_left_out() {
        let mut lines =
            vec![r#"{"type":"header","servers":10,"clients":30,"send_cells":1,"fetch_cells":6}"#.to_owned()];
        lines.push(r#"{"type":"client_offline","round":1,"client":7}"#.to_owned());
        let burst = (10..17).map(|from| (from, 9, 10, 8));
        let messages = [(0, 1, 10, 2), (0, 2, 10, 3), (3, 4, 5000, 4), (6, 7, 10, 5), (20, 21, 10, 6), (22, 21, 10, 7)];
        for (id, (from, to, bytes, read)) in messages.into_iter().chain(burst).enumerate() {
            let pair = format!(r#""from":{from},"to":{to},"sha256":"{id}""#);
            lines.push(format!(r#"{{"type":"queued","round":0,"id":{id},"bytes":{bytes},{pair}}}"#));
            lines.push(format!(r#"{{"type":"saved","round":0,"id":{id}}}"#));
            lines.push(format!(r#"{{"type":"delivered","round":1,"id":{id}}}"#));
            lines.push(format!(r#"{{"type":"read","round":{read},{pair}}}"#));
        }
        let history = History::parse_bytes(lines.join("\n").as_bytes()).unwrap();
        let conversations = match_messages(&history, &mut Verdict::default());
        let presence = Presence::from_events(history.iter_events());
        let list_latencies =
            |max_waiting_cells| list_latencies_without_backlog(&conversations, &presence, max_waiting_cells);
        assert_eq!([6, 1].map(list_latencies), [&[2, 6, 7][..], &[2]]);
    }
}
