//! The traffic of a linking test, and the trials that it hides.
//!
//! Presence, senders, candidate recipients and send times are all drawn before the coins that decide
//! who writes to whom. A guess from presence and popularity is therefore right in half of the trials.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::RngExt;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

/// One client in this many is an editor.
const CLIENTS_PER_EDITOR: usize = 20;
/// The coalition has one further client for this many honest ones.
const CLIENTS_PER_COLLUDER: usize = 10;
/// The probability that a conversation is with an editor.
const EDITOR_PROBABILITY: f64 = 0.3;
/// The mean lengths, in rounds, of a session and of an absence.
const EDITOR_PRESENCE_ROUNDS: [f64; 2] = [12.0, 2.0];
const REPORTER_PRESENCE_ROUNDS: [f64; 2] = [3.0, 3.0];
/// The probabilities of a message in the first round of a session, and in each later one.
const SEND_PROBABILITIES: [f64; 2] = [0.8, 0.1];
pub(super) const REPLY_PROBABILITY: f64 = 0.3;
/// The fewest rounds from a message to its reply.
const REPLY_DELAY_ROUNDS: usize = 3;
/// The rounds after which a client without a steady contact changes its contact.
const SHORT_CONVERSATION_ROUNDS: usize = 8;

/// Values by round, and then by client.
pub(super) type Grid<T> = Vec<Vec<T>>;

/// Two senders that write to two recipients. An attack must tell which sender writes to which.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Trial {
    pub senders: [usize; 2],
    pub recipients: [usize; 2],
    pub rounds: Range<usize>,
    /// Whether the conversations last for the whole run.
    pub is_steady: bool,
}

/// A message of one cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Message {
    pub round: usize,
    pub from: usize,
    pub to: usize,
}

/// The ground truth of a run. Rounds count from the genesis.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Scenario {
    /// Includes the colluding clients, which come last and are always online.
    pub client_count: usize,
    /// The client to which each colluder writes in every round: half send markers to a victim, and half write to each other.
    pub colluder_recipients: BTreeMap<usize, usize>,
    pub presence: Grid<bool>,
    pub trials: Vec<Trial>,
    /// For each trial, whether the first sender writes to the second recipient.
    pub is_crossed: Vec<bool>,
    /// Sorted by round.
    pub messages: Vec<Message>,
    /// Whether the client starts a message that is not a reply. It does not depend on `is_crossed`.
    pub send_times: Grid<bool>,
}

/// Returns the probability that `client` starts a message in `round`, given only its presence.
pub(super) fn get_send_probability(presence: &Grid<bool>, round: usize, client: usize) -> f64 {
    let was_online = round > 0 && presence[round - 1][client];
    if presence[round][client] { SEND_PROBABILITIES[usize::from(was_online)] } else { 0.0 }
}

/// Iterates over the rounds from `first_round` on in which `client` is online.
pub(super) fn iter_online_rounds(
    presence: &Grid<bool>,
    client: usize,
    first_round: usize,
) -> impl Iterator<Item = usize> {
    (first_round..presence.len()).filter(move |&round| presence[round][client])
}

/// Returns the round in which `client` replies to a message of `round`, if it replies.
pub(super) fn find_reply_round(presence: &Grid<bool>, client: usize, round: usize) -> Option<usize> {
    iter_online_rounds(presence, client, round + REPLY_DELAY_ROUNDS).next()
}

fn draw_presence(client_count: usize, first_round: usize, round_count: usize, rng: &mut ChaCha8Rng) -> Grid<bool> {
    let mut presence = vec![vec![true; client_count]; round_count];
    for client in 0..client_count {
        let [session, absence] =
            if client.is_multiple_of(CLIENTS_PER_EDITOR) { EDITOR_PRESENCE_ROUNDS } else { REPORTER_PRESENCE_ROUNDS };
        let mut is_online = rng.random_bool(session / (session + absence));
        for round in &mut presence[first_round..] {
            round[client] = is_online;
            is_online ^= rng.random_bool(1.0 / if is_online { session } else { absence });
        }
    }
    presence
}

fn draw_trial(senders: [usize; 2], rounds: Range<usize>, is_steady: bool, count: usize, rng: &mut ChaCha8Rng) -> Trial {
    let mut clients = senders.to_vec();
    while clients.len() < 4 {
        let stride = if rng.random_bool(EDITOR_PROBABILITY) { CLIENTS_PER_EDITOR } else { 1 };
        let client = stride * rng.random_range(0..count.div_ceil(stride));
        clients.extend((!clients.contains(&client)).then_some(client));
    }
    Trial { senders, recipients: [clients[2], clients[3]], rounds, is_steady }
}

/// Pairs the clients as senders: half for all of `rounds`, and the others anew for each short conversation.
fn draw_trials(client_count: usize, rounds: Range<usize>, rng: &mut ChaCha8Rng) -> Vec<Trial> {
    let mut clients = Vec::from_iter(0..client_count);
    clients.shuffle(rng);
    let (steady, changing) = clients.split_at_mut(client_count / 4 * 2);
    let mut trials = Vec::new();
    let mut add_trials = |senders: &mut [usize], rounds: Range<usize>, is_steady| {
        senders.shuffle(rng);
        let pairs = senders.as_chunks().0.iter();
        trials.extend(pairs.map(|&pair| draw_trial(pair, rounds.clone(), is_steady, client_count, rng)));
    };
    add_trials(steady, rounds.clone(), true);
    for start in rounds.clone().step_by(SHORT_CONVERSATION_ROUNDS) {
        add_trials(changing, start..rounds.end.min(start + SHORT_CONVERSATION_ROUNDS), false);
    }
    trials.shuffle(rng);
    trials
}

impl Scenario {
    /// Draws traffic in `rounds` for at least 4 honest clients, and their presence in one more round. Everyone is
    /// online before `rounds`.
    pub fn generate_traffic(client_count: usize, rounds: Range<usize>, rng: &mut ChaCha8Rng) -> Self {
        let mut presence = draw_presence(client_count, rounds.start, rounds.end + 1, rng);
        let trials = draw_trials(client_count, rounds.clone(), rng);
        let mut send_times = vec![vec![false; client_count]; presence.len()];
        for round in rounds.clone() {
            for (client, is_sending) in send_times[round].iter_mut().enumerate() {
                *is_sending = rng.random_bool(get_send_probability(&presence, round, client));
            }
        }
        let is_crossed = Vec::from_iter(trials.iter().map(|_| rng.random_bool(0.5)));
        let mut messages = Vec::new();
        for (trial, &is_crossed) in trials.iter().zip(&is_crossed) {
            for (index, from) in trial.senders.into_iter().enumerate() {
                let to = trial.recipients[index ^ usize::from(is_crossed)];
                for round in trial.rounds.clone().filter(|&round| send_times[round][from]) {
                    messages.push(Message { round, from, to });
                    let reply_round = find_reply_round(&presence, to, round);
                    let reply_round =
                        reply_round.filter(|round| rounds.contains(round) && rng.random_bool(REPLY_PROBABILITY));
                    messages.extend(reply_round.map(|round| Message { round, from: to, to: from }));
                }
            }
        }
        let colluders = client_count..client_count + client_count / CLIENTS_PER_COLLUDER;
        let select_recipient =
            |(index, from): (usize, usize)| (from, if index.is_multiple_of(2) { index + 1 } else { from - 1 });
        let colluder_recipients = BTreeMap::from_iter(colluders.clone().enumerate().map(select_recipient));
        messages.extend(
            rounds.flat_map(|round| colluder_recipients.iter().map(move |(&from, &to)| Message { round, from, to })),
        );
        presence.iter_mut().for_each(|clients| clients.resize(colluders.end, true));
        send_times.iter_mut().for_each(|clients| clients.resize(colluders.end, false));
        messages.sort();
        Self { client_count: colluders.end, colluder_recipients, presence, trials, is_crossed, messages, send_times }
    }

    /// Returns the messages with the rounds of their submission: one for each round that the sender is online.
    pub fn schedule_cells(&self) -> Vec<Message> {
        let mut next_rounds = vec![0; self.client_count];
        let schedule_cell = |message: &Message| {
            let earliest_round = message.round.max(next_rounds[message.from]);
            let round = iter_online_rounds(&self.presence, message.from, earliest_round).next()?;
            next_rounds[message.from] = round + 1;
            Some(Message { round, ..*message })
        };
        let mut cells = Vec::from_iter(self.messages.iter().filter_map(schedule_cell));
        cells.sort();
        cells
    }
}
