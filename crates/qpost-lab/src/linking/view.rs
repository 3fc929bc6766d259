//! Everything that a coalition knows, by round and client. Attacks read nothing else.

use std::collections::{BTreeMap, BTreeSet};

use qpost_protocol::poll::FetchHeader;
use qpost_protocol::position::Position;

use super::logs::LogSummary;
use super::mailboxes::decode_mailboxes;
use super::published::PublishedCells;
use super::reconstruction::Syndromes;
use super::scenario::Grid;
use super::transcript::{FrameKind, Transcript};

/// The frame count, the mean size and the mean time of each kind of frame, and then the log lines that
/// name the client. A signal is `None` if the coalition did not observe it.
pub(super) type Signals = [Option<f64>; 3 * FrameKind::COUNT + 1];

/// The totals of one round: rows published, then bytes sent, received and stored, and log lines.
pub(super) type Volumes = [Option<f64>; 5];

/// The knowledge that does not come from the coalition's servers.
#[derive(Clone)]
pub(super) struct Prior {
    pub presence: Grid<bool>,
    /// The probability that the client's cell is real.
    pub send_probabilities: Grid<f64>,
}

impl Prior {
    pub fn create_grid<T: Clone>(&self, value: T) -> Grid<T> {
        self.presence.iter().map(|clients| vec![value.clone(); clients.len()]).collect()
    }
}

pub(super) struct View {
    pub prior: Prior,
    pub syndromes: Syndromes,
    pub signals: Grid<Signals>,
    pub fetches: Grid<Option<FetchHeader>>,
    pub published: PublishedCells,
    pub volumes: Vec<Volumes>,
    /// For each client, the batch in which its cells are shuffled. The joint shuffle has one.
    pub batches: Vec<usize>,
    /// The batch of each cell that is known to have reached the client's mailbox.
    pub arrivals: Grid<Vec<usize>>,
    pub decoded_mailbox_count: usize,
    pub logs: LogSummary,
}

impl View {
    /// Returns the view of a coalition that has observed nothing.
    pub fn from_prior(prior: &Prior) -> Self {
        let client_count = prior.presence.first().map_or(0, Vec::len);
        Self {
            prior: prior.clone(),
            syndromes: Syndromes::new(client_count),
            signals: prior.create_grid(Signals::default()),
            fetches: prior.create_grid(None),
            published: PublishedCells::default(),
            volumes: vec![Volumes::default(); prior.presence.len()],
            batches: vec![0; client_count],
            arrivals: prior.create_grid(Vec::new()),
            decoded_mailbox_count: 0,
            logs: LogSummary::default(),
        }
    }

    /// Combines the records of `servers`.
    pub fn from_transcript(transcript: &Transcript, servers: &BTreeSet<usize>, prior: &Prior) -> Self {
        let mut view = Self::from_prior(prior);
        for round in 0..prior.presence.len() {
            view.add_round(transcript, servers, round);
        }
        for (&(round, client), &header) in transcript.public.fetches.range(..(prior.presence.len(), 0)) {
            view.fetches[round][client] = Some(header);
        }
        servers.iter().for_each(|&server| view.logs.add_log(&transcript.servers[server].log));
        view.add_log_signals();
        view.add_published_cells(transcript);
        view.add_mailboxes(transcript, servers);
        view
    }

    fn add_round(&mut self, transcript: &Transcript, servers: &BTreeSet<usize>, round: usize) {
        let get_record = |&server: &usize| Some((server, transcript.servers[server].rounds.get(&round)?));
        let records = Vec::from_iter(servers.iter().filter_map(get_record));
        let mut totals = vec![[[0.0; 3]; FrameKind::COUNT]; self.batches.len()];
        for (_, record) in &records {
            let sent_bytes = record.sent_bytes_by_step.values().sum::<u64>() as f64;
            let volumes = [sent_bytes, record.received_bytes as f64, record.stored_bytes as f64];
            self.volumes[round][1..].iter_mut().zip(volumes).for_each(|(sum, bytes)| *sum.get_or_insert(0.0) += bytes);
            for frame in &record.frames {
                let values = [1.0, frame.byte_count.into(), frame.offset_millis.into()];
                totals[frame.client][frame.kind as usize].iter_mut().zip(values).for_each(|(sum, value)| *sum += value);
            }
        }
        for (client, totals) in totals.into_iter().enumerate() {
            let is_online = self.prior.presence[round][client];
            for (signals, [count, bytes, millis]) in self.signals[round][client].chunks_exact_mut(3).zip(totals) {
                let get_mean = |sum| (count > 0.0).then(|| sum / count);
                signals.copy_from_slice(&[is_online.then_some(count), get_mean(bytes), get_mean(millis)]);
            }
            let shares =
                records.iter().filter_map(|(server, record)| Some((*server, record.find_header_shares(client)?)));
            let Some((_, (sharing, _))) = shares.clone().next() else { continue };
            let shares = shares.filter(|(_, (other, _))| *other == sharing).map(|(server, (_, rows))| (server, rows));
            self.syndromes.add_cell(sharing, round, client, &Vec::from_iter(shares));
        }
    }

    fn add_log_signals(&mut self) {
        let LogSummary { row_counts, line_counts, client_lines } = &self.logs;
        let mut client_line_counts = BTreeMap::new();
        client_lines
            .iter()
            .for_each(|&(round, client, _)| *client_line_counts.entry((round, client)).or_default() += 1);
        for (round, volumes) in self.volumes.iter_mut().enumerate() {
            let previous_count = row_counts.range(..round).next_back().map(|(_, &count)| count);
            volumes[0] =
                row_counts.get(&round).zip(previous_count).map(|(&count, previous)| count as f64 - previous as f64);
            volumes[4] = line_counts.get(&round).map(|&count| count as f64);
            for (client, [.., signal]) in self.signals[round].iter_mut().enumerate() {
                *signal = Some(f64::from(client_line_counts.get(&(round, client)).copied().unwrap_or(0_u32)));
            }
        }
    }

    fn add_published_cells(&mut self, transcript: &Transcript) {
        let published = &mut self.published;
        published.rounds_by_end_row.extend(self.logs.row_counts.iter().rev().map(|(&round, &end)| (end, round)));
        for (&position, body) in &transcript.public.bodies {
            published.own_cells.extend(transcript.colluder_cells.get(&body[0]).map(|&recipient| (position, recipient)));
            let Some(round) = published.find_round(position.row) else { continue };
            published.elements.extend(body.windows(2).map(|pair| (round, pair[0], pair[1])));
        }
    }

    fn add_mailboxes(&mut self, transcript: &Transcript, servers: &BTreeSet<usize>) {
        let holders =
            servers.iter().filter_map(|&server| Some((server, transcript.servers[server].mailboxes.as_ref()?)));
        let row_count = self.published.rounds_by_end_row.keys().next_back().copied().unwrap_or(0);
        for (client, elements) in decode_mailboxes(&Vec::from_iter(holders)) {
            self.decoded_mailbox_count += 1;
            for position in elements.into_iter().filter_map(|id| Position::from_element(id, row_count)) {
                let round = self.published.find_round(position.row);
                let arrivals = round.and_then(|round| self.arrivals.get_mut(round)?.get_mut(client));
                arrivals.into_iter().for_each(|arrivals| arrivals.push(0));
            }
        }
    }
}
