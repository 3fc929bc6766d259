//! The evidence in a view that one client writes to another.

use qpost_protocol::poll::FetchHeader;

use super::published::{ArrivalEvidence, find_window_start};
use super::scenario::{Grid, REPLY_PROBABILITY, Trial, find_reply_round, iter_online_rounds};
use super::view::{Prior, View};

/// Indices into the recipient's online rounds, from the round of a message on. It reads its mailbox in
/// the first, polls in the second, and would send the receipt in the third if it did not wait for its secret time.
const POLL_INDEX: usize = 1;
const RECEIPT_INDEX: usize = 2;
const REACTION_ROUNDS: usize = 4;

/// Scores of a link. In each single number, a larger score supports the link.
#[derive(Default)]
pub(super) struct Features {
    /// Rows of the sender's cells that are consistent with the recipient's address.
    pub reconstruction: f64,
    /// Polls and mailbox arrivals of the recipient after the sender was likely to send.
    pub intersection: f64,
    /// Polls of the recipient on the column of the sender's cell. A fetch polls every column or none.
    pub columns: f64,
    /// Polls of the recipient outside its scheduled rounds, after the sender was likely to send.
    pub unscheduled_polls: f64,
    /// Plain encodings of the pair in the published bodies.
    pub bodies: f64,
    /// Arrivals at the recipient that markers date, after the sender was likely to send.
    pub markers: f64,
    /// The same for arrivals that remain when the colluders' cells are excluded.
    pub exclusion: f64,
    /// Surplus rows in the rounds in which the recipient would have sent a receipt.
    pub row_count: f64,
    /// Surplus rows in the rounds in which the recipient would have replied.
    pub reply_row_count: f64,
    /// Correlations of the two clients' frames.
    pub timing: Vec<f64>,
    /// Correlations with the windows and widths of fetches, and with each volume at each lag.
    pub others: Vec<f64>,
}

impl Features {
    pub fn list_values(&self) -> Vec<f64> {
        let scores = [
            self.reconstruction,
            self.intersection,
            self.columns,
            self.unscheduled_polls,
            self.bodies,
            self.markers,
            self.exclusion,
            self.row_count,
            self.reply_row_count,
        ];
        [&scores, &self.timing[..], &self.others].concat()
    }

    fn add_scaled(&mut self, other: &Self, factor: f64) {
        self.reconstruction += factor * other.reconstruction;
        self.intersection += factor * other.intersection;
        self.columns += factor * other.columns;
        self.unscheduled_polls += factor * other.unscheduled_polls;
        self.bodies += factor * other.bodies;
        self.markers += factor * other.markers;
        self.exclusion += factor * other.exclusion;
        self.row_count += factor * other.row_count;
        self.reply_row_count += factor * other.reply_row_count;
        for (sums, values) in [(&mut self.timing, &other.timing), (&mut self.others, &other.others)] {
            sums.resize(values.len(), 0.0);
            sums.iter_mut().zip(values).for_each(|(sum, value)| *sum += factor * value);
        }
    }
}

fn compute_mean(values: impl Iterator<Item = f64>) -> f64 {
    let (sum, count) = values.fold((0.0, 0.0_f64), |(sum, count), value| (sum + value, count + 1.0));
    sum / count.max(1.0)
}

/// Subtracts the mean of each round and then of each client. A missing value becomes zero.
fn center_grid(view: &View, get_value: impl Fn(usize, usize) -> Option<f64>) -> Grid<f64> {
    let client_count = view.batches.len();
    let center_round = |round| {
        let values = Vec::from_iter((0..client_count).map(|client| get_value(round, client)));
        let mean = compute_mean(values.iter().flatten().copied());
        Vec::from_iter(values.into_iter().map(|value| Some(value? - mean)))
    };
    let rounds = Vec::from_iter((0..view.volumes.len()).map(center_round));
    let means = Vec::from_iter((0..client_count).map(|client| compute_mean(rounds.iter().flat_map(|row| row[client]))));
    let center_clients = |row: &Vec<Option<f64>>| {
        Vec::from_iter(row.iter().zip(&means).map(|(value, mean)| value.map_or(0.0, |value| value - mean)))
    };
    rounds.iter().map(center_clients).collect()
}

/// Returns the residuals of the least-squares line through `points`. A missing value becomes zero.
fn compute_residuals(points: &[(f64, Option<f64>)]) -> Vec<f64> {
    let known = Vec::from_iter(points.iter().filter_map(|&(x, y)| Some((x, y?))));
    let (mean_x, mean_y) = (compute_mean(known.iter().map(|&(x, _)| x)), compute_mean(known.iter().map(|&(_, y)| y)));
    let variance = compute_mean(known.iter().map(|(x, _)| (x - mean_x).powi(2)));
    let slope = compute_mean(known.iter().map(|(x, y)| (x - mean_x) * (y - mean_y))) / variance.max(f64::EPSILON);
    points.iter().map(|(x, y)| y.map_or(0.0, |y| y - mean_y - slope * (x - mean_x))).collect()
}

/// Returns the round of the receipt for a message of `round`, if `client` sent receipts at a fixed delay.
pub(super) fn find_receipt_round(presence: &Grid<bool>, client: usize, round: usize) -> Option<usize> {
    iter_online_rounds(presence, client, round).nth(RECEIPT_INDEX)
}

/// Returns the expected messages and responses of each round, over both matchings of every trial. A message
/// has a response with `response_probability`, in the round that `find_response_round` returns.
fn estimate_real_cells(
    view: &View,
    trials: &[Trial],
    response_probability: f64,
    find_response_round: fn(&Grid<bool>, usize, usize) -> Option<usize>,
) -> Vec<f64> {
    let Prior { presence, send_probabilities } = &view.prior;
    let mut counts = Vec::from_iter(send_probabilities.iter().map(|clients| clients.iter().sum::<f64>()));
    for Trial { senders, recipients, rounds, .. } in trials {
        for (round, recipient) in rounds.clone().flat_map(|round| recipients.map(|recipient| (round, recipient))) {
            if let Some(response_round) = find_response_round(presence, recipient, round) {
                counts[response_round] += response_probability
                    * senders.iter().map(|&sender| send_probabilities[round][sender] / 2.0).sum::<f64>();
            }
        }
    }
    counts
}

/// A view, and its signals without the parts that are common to a round or a client.
pub(super) struct FeatureExtractor<'a> {
    view: &'a View,
    frame_signals: Vec<Grid<f64>>,
    poll_counts: Grid<f64>,
    /// The fields of the fetch's header, and their changes since the previous fetch.
    poll_patterns: [Grid<f64>; 5],
    arrivals: ArrivalEvidence,
    /// Each volume by round, without the part that the expected number of real cells explains.
    volume_residuals: Vec<Vec<f64>>,
    /// The row count by round, without the part that the expected messages and replies explain.
    reply_residuals: Vec<f64>,
}

impl<'a> FeatureExtractor<'a> {
    pub fn new(view: &'a View, trials: &[Trial]) -> Self {
        let presence = &view.prior.presence;
        let center_headers = |measure: fn(FetchHeader, FetchHeader) -> u64| {
            center_grid(view, |round, client| {
                let previous = (0..round).rev().find_map(|round| view.fetches[round][client])?;
                Some(measure(view.fetches[round][client]?, previous) as f64)
            })
        };
        let center_evidence = |grid: Grid<f64>| center_grid(view, |round, client| Some(grid[round][client]));
        let ArrivalEvidence { markers, exclusion } = ArrivalEvidence::from_view(view);
        let expected_counts = estimate_real_cells(view, trials, 1.0, find_receipt_round);
        let list_residuals = |expected_counts: &[f64], index: usize| {
            let points = expected_counts.iter().zip(&view.volumes).map(|(&count, volumes)| (count, volumes[index]));
            compute_residuals(&Vec::from_iter(points))
        };
        Self {
            view,
            frame_signals: (0..view.signals[0][0].len())
                .map(|index| center_grid(view, |round, client| view.signals[round][client][index]))
                .collect(),
            poll_counts: center_grid(view, |round, client| {
                presence[round][client].then(|| view.fetches[round][client].is_some().into())
            }),
            poll_patterns: [
                center_headers(|header, _| header.is_mailbox_only.into()),
                center_headers(|header, previous| (header.is_mailbox_only == previous.is_mailbox_only).into()),
                center_headers(|header, _| header.max_width as u64),
                center_headers(|header, _| header.window.end.abs_diff(find_window_start(&header))),
                center_headers(|header, previous| find_window_start(&header).abs_diff(find_window_start(&previous))),
            ],
            arrivals: ArrivalEvidence { markers, exclusion: center_evidence(exclusion) },
            volume_residuals: (0..view.volumes[0].len()).map(|index| list_residuals(&expected_counts, index)).collect(),
            reply_residuals: list_residuals(&estimate_real_cells(view, trials, REPLY_PROBABILITY, find_reply_round), 0),
        }
    }

    /// Returns the evidence for the straight matching of `trial` minus that for the crossed one.
    pub fn compute_margins(&self, trial: &Trial) -> Features {
        let mut margins = Features::default();
        for round in trial.rounds.clone() {
            for (sender, recipient, sign) in [(0, 0, 1.0), (0, 1, -1.0), (1, 1, 1.0), (1, 0, -1.0)] {
                margins.add_scaled(&self.score_link(round, trial.senders[sender], trial.recipients[recipient]), sign);
            }
        }
        margins
    }

    /// Returns the evidence that the cell of `sender` in `round` is for `recipient`.
    fn score_link(&self, round: usize, sender: usize, recipient: usize) -> Features {
        let view = self.view;
        let (presence, probability) = (&view.prior.presence, view.prior.send_probabilities[round][sender]);
        let mut later_rounds = iter_online_rounds(presence, recipient, round);
        let reaction_rounds: [_; REACTION_ROUNDS] = std::array::from_fn(|_| later_rounds.next());
        let get_reactions =
            |grid: &Grid<f64>| reaction_rounds.map(|round| round.map_or(0.0, |round| grid[round][recipient]));

        let reconstruction = view.syndromes.count_matches(round, sender, recipient) as f64;
        let mut features = Features { reconstruction, ..Features::default() };
        let has_arrival = view.arrivals[round][recipient].contains(&view.batches[sender]);
        features.intersection = probability * (get_reactions(&self.poll_counts)[POLL_INDEX] + f64::from(has_arrival));
        if let Some(poll_round) = reaction_rounds[POLL_INDEX] {
            let has_polls = view.fetches[poll_round][recipient].is_some_and(|header| !header.is_mailbox_only);
            features.columns = probability * f64::from(has_polls);
            let list_fetches = || view.fetches.iter().skip(poll_round).take(2).map(|fetches| fetches[recipient]);
            let poll_count = list_fetches().flatten().filter(|header| !header.is_mailbox_only).count();
            features.unscheduled_polls = probability * f64::from(poll_count > 1);
        }
        features.bodies = view.published.count_pair_encodings(round, sender, recipient) as f64;
        features.markers = probability * self.arrivals.markers[round][recipient];
        features.exclusion = probability * self.arrivals.exclusion[round][recipient];
        for grid in &self.frame_signals {
            for weight in [probability, grid[round][sender]] {
                features.timing.extend(get_reactions(grid).map(|reaction| weight * reaction));
            }
        }
        features.others.extend(self.poll_patterns.iter().flat_map(get_reactions).map(|value| probability * value));
        let get_residuals = |residuals: &Vec<f64>| {
            reaction_rounds.map(|round| round.map_or(0.0, |round| probability * residuals[round]))
        };
        features.row_count = get_residuals(&self.volume_residuals[0])[RECEIPT_INDEX];
        features.reply_row_count =
            find_reply_round(presence, recipient, round).map_or(0.0, |round| probability * self.reply_residuals[round]);
        features.others.extend(self.volume_residuals.iter().flat_map(get_residuals));
        features
    }
}
