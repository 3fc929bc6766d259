//! When each client was online.

use std::collections::BTreeMap;

use crate::workload::{Action, Event};

/// The absences of each client, as start and end times in rounds. The last end may be infinite.
#[derive(Default)]
pub(crate) struct Presence(BTreeMap<usize, Vec<(f64, f64)>>);

impl Presence {
    /// Reads `events`, in which the events of each client are in time order.
    pub fn from_events<'a>(events: impl Iterator<Item = &'a Event>) -> Self {
        let mut presence = Self::default();
        for event in events {
            match event.action {
                Action::ClientOffline { client }
                | Action::ClientCrash { client }
                | Action::ClientRestore { client }
                    if !presence.has_departed(client) =>
                {
                    presence.0.entry(client).or_default().push((event.get_time(), f64::INFINITY));
                }
                Action::ClientOnline { client } => {
                    if let Some((_, end)) = presence.0.get_mut(&client).and_then(|absences| absences.last_mut()) {
                        *end = end.min(event.get_time());
                    }
                }
                _ => {}
            }
        }
        presence
    }

    /// Returns whether `client` went offline and never returned.
    pub fn has_departed(&self, client: usize) -> bool {
        self.find_departure_round(client).is_some()
    }

    /// Returns the round in which `client` went offline, if it never returned.
    pub fn find_departure_round(&self, client: usize) -> Option<u64> {
        self.0.get(&client)?.last().filter(|(_, end)| end.is_infinite()).map(|&(start, _)| start as u64)
    }

    /// Returns whether no absence of `client` overlaps `round`.
    pub fn is_online_throughout(&self, client: usize, round: u64) -> bool {
        let mut absences = self.0.get(&client).into_iter().flatten();
        !absences.any(|&(start, end)| start < (round + 1) as f64 && end > round as f64)
    }
}
