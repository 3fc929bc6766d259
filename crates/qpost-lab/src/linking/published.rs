//! Evidence from the published bodies, and from the fetches that lead toward the coalition's own cells or away from them.

use std::collections::{BTreeMap, BTreeSet};

use qpost_protocol::parameters::COLUMN_COUNT;
use qpost_protocol::poll::FetchHeader;
use qpost_protocol::position::Position;

use super::scenario::Grid;
use super::view::View;

/// The published cells that a coalition has read.
#[derive(Default)]
pub(super) struct PublishedCells {
    /// By the dropbox's row count after a commit: its round.
    pub rounds_by_end_row: BTreeMap<u64, usize>,
    /// Each leading element of a body with its successor, by round.
    pub elements: BTreeSet<(usize, u32, u32)>,
    /// The recipient of each cell of the coalition's clients.
    pub own_cells: BTreeMap<Position, usize>,
}

impl PublishedCells {
    pub fn find_round(&self, row: u64) -> Option<usize> {
        self.rounds_by_end_row.range(row + 1..).next().map(|(_, &round)| round)
    }

    /// Returns how many plain encodings of the pair occur in the bodies of `round`: in one element, or in two.
    pub fn count_pair_encodings(&self, round: usize, sender: usize, recipient: usize) -> usize {
        let count_encodings = |[high, low]: [u32; 2]| {
            let contains_element =
                |&element: &u32| self.elements.range((round, element, 0)..=(round, element, u32::MAX)).next().is_some();
            (8..=16).map(|shift| high << shift | low).filter(contains_element).count()
                + usize::from(self.elements.contains(&(round, high, low)))
        };
        count_encodings([sender as u32, recipient as u32]) + count_encodings([recipient as u32, sender as u32])
    }
}

/// Evidence, by round and client, that a cell of that round was for that client.
pub(super) struct ArrivalEvidence {
    /// A fetch that leads to no marker is dated by the latest marker to which an earlier one led.
    pub markers: Grid<f64>,
    /// A fetch is dated by the cells to which it leads, apart from those that colluders sent.
    pub exclusion: Grid<f64>,
}

/// Returns the oldest lagging row of `header`, or 0.
pub(super) fn find_window_start(header: &FetchHeader) -> u64 {
    header.window.iter_lagging_rows().map(|rows| rows.start).min().unwrap_or(0)
}

impl ArrivalEvidence {
    /// Assumes that each lagging range leads to a waiting cell: it starts at its row.
    pub fn from_view(view: &View) -> Self {
        let mut evidence = Self { markers: view.prior.create_grid(0.0), exclusion: view.prior.create_grid(0.0) };
        let mut marker_rounds = BTreeMap::new();
        let fetches = view.fetches.iter().flat_map(|clients| clients.iter().enumerate());
        let fetches = fetches.filter_map(|(client, header)| Some((client, header.as_ref()?)));
        let rows = fetches
            .flat_map(|(client, header)| header.window.iter_lagging_rows().map(move |rows| (client, rows.start)));
        for (client, row) in rows {
            let Some(round) = view.published.find_round(row) else { continue };
            let find_recipient = |column| view.published.own_cells.get(&Position { row, column });
            let recipients = Vec::from_iter((0..COLUMN_COUNT).filter_map(find_recipient).copied());
            if recipients.contains(&client) {
                marker_rounds.insert(client, round);
                continue;
            }
            if let Some(&marker_round) = marker_rounds.get(&client) {
                evidence.markers.iter_mut().skip(marker_round).take(2).for_each(|clients| clients[client] += 0.5);
            }
            evidence.exclusion[round][client] += 1.0 - recipients.len() as f64 / COLUMN_COUNT as f64;
        }
        evidence
    }
}
