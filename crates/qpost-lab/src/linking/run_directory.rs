//! Reads the logs and disks of a run on real processes, and derives trials from its history.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use qpost_admin::NetworkLayout;
use qpost_dropbox::Dropbox;
use qpost_protocol::code::Code;
use qpost_protocol::parameters::{COLUMN_COUNT, Parameters};
use qpost_runtime::DirectoryDisk;
use rand::RngExt;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use super::logs::LogSummary;
use super::mailboxes::StoredMailboxes;
use super::scenario::{Message, Scenario, Trial};
use super::simulation::ROUND_DURATION;
use super::transcript::{PublicRecord, ServerRecord, Transcript};
use crate::history::{Entry, History};
use crate::json_lines::read_file;
use crate::node::published::RowDecoder;
use crate::record::Record;

/// Pairs each sender's first conversation with another sender's. A conversation that the recipient
/// started is left out, because its direction depends on the other trials.
fn draw_trials(messages: &[Message], round_count: usize, rng: &mut ChaCha8Rng) -> (Vec<Trial>, Vec<bool>) {
    let (mut links, mut senders) = (BTreeSet::new(), BTreeSet::new());
    let is_first = |message: &&Message| {
        links.insert((message.from.min(message.to), message.from.max(message.to))) && senders.insert(message.from)
    };
    let mut first_messages = Vec::from_iter(messages.iter().filter(is_first));
    first_messages.shuffle(rng);
    let draw_trial = |[first, second]: &[&Message; 2]| {
        let is_crossed = rng.random_bool(0.5);
        let recipients = if is_crossed { [second.to, first.to] } else { [first.to, second.to] };
        let trial = Trial { senders: [first.from, second.from], recipients, rounds: 0..round_count, is_steady: true };
        (BTreeSet::from([first.from, first.to, second.from, second.to]).len() == 4).then_some((trial, is_crossed))
    };
    first_messages.as_chunks().0.iter().filter_map(draw_trial).unzip()
}

fn build_scenario(history: &History, first_round: usize, rng: &mut ChaCha8Rng) -> Result<Scenario> {
    let (client_count, round_count) = (history.header.clients, first_round + history.get_last_round() as usize + 1);
    let (mut presence, mut messages) = (vec![vec![false; client_count]; round_count], Vec::new());
    for entry in &history.entries {
        let round = first_round + entry.get_round() as usize;
        match *entry {
            Entry::Traffic { client, .. } if client < client_count => presence[round][client] = true,
            Entry::Queued { from, to, .. } => {
                ensure!(from.max(to) < client_count, "a message from {from} to {to} exceeds {client_count} clients");
                messages.push(Message { round, from, to });
            }
            _ => {}
        }
    }
    messages.sort();
    let (trials, is_crossed) = draw_trials(&messages, round_count, rng);
    let send_times = vec![vec![false; client_count]; round_count];
    let mut scenario = Scenario {
        client_count,
        colluder_recipients: Default::default(),
        presence,
        trials,
        is_crossed,
        messages,
        send_times,
    };
    let mut senders = BTreeSet::new();
    let mut links = BTreeSet::new();
    for Message { round, from, to } in scenario.schedule_cells() {
        // The time of a reply depends on who received the message, so the coalition is not told it.
        if links.insert((from.min(to), from.max(to))) {
            senders.insert((from, to));
        }
        scenario.send_times[round][from] = senders.contains(&(from, to));
    }
    Ok(scenario)
}

/// Decodes the rows that the logs of `servers` report as committed, from the disks in `directory`.
fn read_published_cells(directory: &Path, servers: &[ServerRecord], code: Code) -> Result<PublicRecord> {
    let (mut logs, mut decoder, mut public) = (LogSummary::default(), RowDecoder::default(), PublicRecord::default());
    servers.iter().for_each(|server| logs.add_log(&server.log));
    let bounds = Vec::from_iter(logs.row_counts.into_values());
    for server in 0..servers.len() {
        let environment =
            qpost_runtime::open_directory_environment(&NetworkLayout::new(directory).get_server_directory(server))?;
        let store = Dropbox::open(&environment, COLUMN_COUNT)?.open_code(code);
        for rows in bounds.windows(2).map(|pair| pair[0]..pair[1]).filter(|rows| store.has_rows(rows.clone())) {
            // The logs do not say which rows are lines, so those count as bodies.
            let commit =
                decoder.add_shares(server, code, rows.start, Default::default(), &store.read_rows(rows.clone())?);
            commit.inspect(|commit| public.add_cells(rows.start, &commit.bodies));
        }
    }
    ensure!(!public.bodies.is_empty(), "the disks in --dir determine no published cell");
    Ok(public)
}

/// Returns the ground truth and the founding servers' records of the run in `directory`.
pub(super) fn read_run(directory: &Path, history_path: &Path, rng: &mut ChaCha8Rng) -> Result<(Scenario, Transcript)> {
    let history = read_file(history_path, History::parse_bytes)?;
    let record = read_file(&directory.join("record.jsonl.gz"), Record::parse_bytes)?;
    let (server_count, client_count) = (record.header.servers, record.header.clients);
    ensure!(
        (history.header.servers, history.header.clients) == (server_count, client_count),
        "--history is not of a run with {server_count} servers and {client_count} clients, as --dir is"
    );
    let read_server = |server: usize| {
        let log_path = directory.join(format!("logs/server-{server}.log"));
        let log = read_file(&log_path, |bytes| Ok(String::from_utf8_lossy(bytes).into_owned()))?;
        let disk = DirectoryDisk::open(&NetworkLayout::new(directory).get_server_directory(server))?;
        Ok(ServerRecord { log, mailboxes: StoredMailboxes::read_latest(&disk)?, ..ServerRecord::default() })
    };
    let servers = (0..server_count).map(read_server).collect::<Result<Vec<_>>>()?;
    let parameters = Parameters::derive_defaults(server_count, client_count, ROUND_DURATION, 0);
    let public = read_published_cells(directory, &servers, Code::from_lanes(parameters.founding_code_lanes))?;
    let threshold = record.group_commits().values().next_back().map(|reports| reports[0].1.threshold);
    let transcript = Transcript {
        parameters,
        public: PublicRecord { threshold: threshold.context("the run in --dir has no commit")?, ..public },
        servers,
        colluder_cells: Default::default(),
    };
    Ok((build_scenario(&history, record.timeline.first_round as usize, rng)?, transcript))
}
