//! Records the column of each cell and the gateway of each fetch, which determine the round in which a message is read.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use qpost_field::Fp;
use qpost_protocol::code::Code;
use qpost_protocol::parameters::{BODY_ELEMENTS, COLUMN_COUNT};
use qpost_protocol::poll::{FetchHeader, is_poll_scheduled};
use qpost_protocol::table::{CIPHERTEXT_ELEMENTS, CommitLines};
use qpost_protocol::wire::Request;
use qpost_protocol::{ClientId, SubmissionId};
use qpost_server::Observer;

use super::{SimulationOptions, simulate_workload, spawn_simulation_thread};
use crate::node::instrumentation::Instrumentation;
use crate::node::published::RowDecoder;
use crate::record::Record;
use crate::workload::Workload;

/// A published cell with a message or a receipt.
#[derive(Clone, Copy, Debug)]
pub struct TracedCell {
    /// The round of its submission.
    pub round: u64,
    /// The sending mailbox.
    pub from: usize,
    /// The receiving mailbox.
    pub to: usize,
    /// Its column in the dropbox.
    pub column: usize,
}

/// A fetch that a gateway received.
#[derive(Clone, Debug)]
pub struct TracedFetch {
    /// The round in which it was sent.
    pub round: u64,
    /// The mailbox that sent it.
    pub client: usize,
    /// The servers that received it.
    pub gateways: Vec<usize>,
    /// Its window and width.
    pub header: FetchHeader,
    /// Whether its mailbox always polls in that round.
    pub is_scheduled: bool,
    /// Whether its reply has a second part.
    pub has_second_part: bool,
}

impl TracedFetch {
    /// Returns whether all of its gateways are among `servers`.
    pub fn has_only_gateways(&self, servers: std::ops::Range<usize>) -> bool {
        self.gateways.iter().all(|gateway| servers.contains(gateway))
    }
}

/// The cells and fetches of a run, with the workload's round numbers.
#[derive(Debug)]
pub struct ReadTrace {
    /// In the order of their rows.
    pub cells: Vec<TracedCell>,
    /// In the order of their rounds.
    pub fetches: Vec<TracedFetch>,
    /// The lanes of each code in which rows were published.
    pub code_lanes: BTreeSet<usize>,
}

#[derive(Default)]
struct Observations {
    row_decoder: RowDecoder,
    code_lanes: BTreeSet<usize>,
    /// By the first row of a commit: the identifiers of its cells.
    identifiers: BTreeMap<u64, Vec<u32>>,
    /// The gateways and the header of each fetch, and whether it asks for a second part.
    fetches: BTreeMap<SubmissionId, (Vec<usize>, (FetchHeader, bool))>,
}

struct Recorder {
    server: usize,
    observations: Arc<Mutex<Observations>>,
}

impl Observer for Recorder {
    fn observe_request(&self, client: ClientId, request: &Request) {
        if let &Request::Fetch { round, ref upload, .. } = request {
            let mut observations = self.observations.lock();
            let fetch = observations.fetches.entry(SubmissionId { round, client });
            fetch.or_insert((Vec::new(), (upload.get_header(), upload.has_second_part))).0.push(self.server);
        }
    }

    fn observe_rows(&self, code: Code, first_row: u64, lines: CommitLines, shares: &[Fp]) {
        let mut observations = self.observations.lock();
        observations.code_lanes.insert(code.get_lanes());
        if let Some(commit) = observations.row_decoder.add_shares(self.server, code, first_row, lines, shares) {
            observations.identifiers.insert(
                first_row,
                commit.bodies.chunks(BODY_ELEMENTS).map(|body| body[CIPHERTEXT_ELEMENTS.start].value()).collect(),
            );
        }
    }
}

/// Simulates `workload` without random faults, and returns its record with its trace.
pub fn simulate_traced_workload(
    workload: &Workload,
    options: &SimulationOptions,
    seed: u64,
) -> Result<(Record, ReadTrace)> {
    let observations = Arc::<Mutex<Observations>>::default();
    let shared = observations.clone();
    let instrumentation = Arc::new(Instrumentation {
        create_recorder: Some(Box::new(move |server, _| Arc::new(Recorder { server, observations: shared.clone() }))),
        ..Instrumentation::default()
    });
    let run_simulation = || simulate_workload(workload, options, false, seed, instrumentation.clone());
    let result = std::thread::scope(|scope| spawn_simulation_thread(scope, run_simulation).join());
    let record = result.unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;

    let (observations, recipients) = (observations.lock(), instrumentation.recipients.lock());
    let submissions =
        BTreeMap::from_iter(instrumentation.bodies.lock().iter().map(|(&id, body)| (body.identifier, id)));
    let cells = observations.identifiers.values().flatten().enumerate().filter_map(|(index, identifier)| {
        let id = submissions.get(identifier)?;
        let (round, to) = (record.timeline.to_workload_round(id.round)?, recipients.get(id)?.0 as usize);
        Some(TracedCell { round, from: id.client.0 as usize, to, column: index % COLUMN_COUNT })
    });
    let fetches = observations.fetches.iter().filter_map(|(id, &(ref gateways, (header, has_second_part)))| {
        let round = record.timeline.to_workload_round(id.round)?;
        Some(TracedFetch {
            round,
            client: id.client.0 as usize,
            gateways: gateways.clone(),
            header,
            is_scheduled: is_poll_scheduled(*id),
            has_second_part,
        })
    });
    let trace =
        ReadTrace { cells: cells.collect(), fetches: fetches.collect(), code_lanes: observations.code_lanes.clone() };
    Ok((record, trace))
}
