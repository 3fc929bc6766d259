//! Checks that every online client sends the same cells and polls in every round.

use std::collections::BTreeMap;

use super::{Health, Presence, Promise, Verdict};
use crate::history::{Entry, Header, History};

pub(super) fn check_traffic(history: &History, presence: &Presence, health: &Health, verdict: &mut Verdict) {
    let Header { clients, send_cells, fetch_cells, .. } = history.header;
    let mut counts: BTreeMap<(u64, usize), Vec<(usize, usize)>> = BTreeMap::new();
    let mut round_count = 0;
    for entry in &history.entries {
        match *entry {
            Entry::Traffic { round, client, cells_sent, polls_sent, .. } => {
                counts.entry((round, client)).or_default().push((cells_sent, polls_sent));
                round_count = round_count.max(round + 1);
            }
            Entry::Round { round, .. } => round_count = round_count.max(round + 1),
            _ => {}
        }
    }
    for round in 0..round_count {
        for client in (0..clients).filter(|&client| presence.is_online_throughout(client, round)) {
            let mailbox_count = history.header.mailbox_counts.get(&client).map_or(1, |count| count.get().into());
            let entries = counts.get(&(round, client)).map_or(&[][..], Vec::as_slice);
            for mailbox_index in 0..mailbox_count {
                // Surplus entries add to those of the mailboxes.
                let entries = entries.iter().copied().skip(mailbox_index).step_by(mailbox_count);
                let observed =
                    match entries.reduce(|sum, count| (sum.0.saturating_add(count.0), sum.1.saturating_add(count.1))) {
                        Some(count) if count == (send_cells, fetch_cells) => continue,
                        // A client that reaches no server sends nothing, whether it has mail or not.
                        Some((cells, polls))
                            if health.is_unreachable(client, round)
                                && [0, send_cells].contains(&cells)
                                && [0, fetch_cells].contains(&polls) =>
                        {
                            verdict.client_rounds_unreachable += 1;
                            continue;
                        }
                        Some((cells, polls)) => format!("sent {cells} cells and {polls} polls"),
                        None => "has no traffic entry".to_owned(),
                    };
                verdict.add_violation(
                    Promise::UniformTraffic,
                    format!("client {client} {observed} in round {round}, expected {send_cells} and {fetch_cells}"),
                );
            }
        }
    }
}
