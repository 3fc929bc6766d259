//! Runs a scenario, and passes on everything that its coalition sees.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::mpsc::SyncSender;

use anyhow::Result;
use bytes::Bytes;
use parking_lot::Mutex;
use qpost_field::{Fp, encode_elements};
use qpost_mpc::lab::Interceptor;
use qpost_protocol::code::Code;
use qpost_protocol::codec::hash_value;
use qpost_protocol::epoch::Epoch;
use qpost_protocol::parameters::BODY_ELEMENTS;
use qpost_protocol::poll::FetchShare;
use qpost_protocol::table::{CIPHERTEXT_ELEMENTS, CommitLines};
use qpost_protocol::wire::{Request, Response};
use qpost_protocol::{ClientId, Digest, ServerId, SubmissionId};
use qpost_runtime::Environment;
use qpost_server::{Observer, ServerEvent, ServerStatus};
use serde_json::{Value, json};

use super::comparison::{Entry, Route};
use super::entries::EntryRecord;
use super::scenario::{Mail, Scenario};
use super::shuffle::ShuffleRecord;
use crate::disk::count_stored_bytes;
use crate::history::GroupEvent;
use crate::node::instrumentation::{Instrumentation, Weakness};
use crate::node::published::RowDecoder;
use crate::record::Observation;
use crate::simulate::{create_server_log_dispatch, simulate_instrumented_workload};

/// The field of a request to the coalition.
pub(super) const REQUEST_FIELD: &str = "request";
/// The field of a request to an honest server, which is no part of the view. Only a control has such entries.
pub(super) const HIDDEN_REQUEST_FIELD: &str = "hidden request";

/// The state that the recorders of one run share.
struct Run {
    coalition_servers: BTreeSet<usize>,
    is_control: bool,
    /// `None` once the run has ended.
    entries: Mutex<Option<SyncSender<Entry>>>,
    rows: Mutex<RowDecoder>,
    shuffles: Mutex<ShuffleRecord>,
    table: Mutex<EntryRecord>,
    /// The first server of the coalition that has seen each opening, by the hash of its attempt, step and values.
    first_receivers: Mutex<BTreeMap<Digest, usize>>,
}

impl Run {
    fn add_entry(&self, field: &str, value: Value, bytes: Vec<u8>) {
        self.send_entry(Entry { field: field.to_owned(), value, bytes, route: None });
    }

    fn send_entry(&self, entry: Entry) {
        if let Some(entries) = &*self.entries.lock() {
            entries.send(entry).expect("the comparison reads every view to its end");
        }
    }
}

/// Observes one server. Of an honest one, it records only what it sends to the coalition, and what is public.
struct Recorder {
    run: Arc<Run>,
    server: usize,
    environment: Environment,
    /// The submissions of the latest shuffle.
    inputs: Mutex<Vec<SubmissionId>>,
}

fn encode_values(elements: &[Fp]) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_elements(elements, &mut bytes);
    bytes
}

fn format_zero_indices(elements: &[Fp]) -> String {
    let indices = (0..elements.len()).filter(|&index| elements[index] == Fp::ZERO);
    Vec::from_iter(indices.map(|index| index.to_string())).join(" ")
}

impl Recorder {
    fn add_entry(&self, receiver: usize, field: &str, get_content: impl FnOnce() -> (Value, Vec<u8>)) {
        if self.run.coalition_servers.contains(&receiver) {
            let ((value, bytes), unix_millis) = (get_content(), self.environment.clock.get_unix_millis());
            let value =
                json!({"server": self.server, "receiver": receiver, "unix_millis": unix_millis, "value": value});
            let route = (receiver != self.server).then_some(Route { sender: self.server, receiver, unix_millis });
            self.run.send_entry(Entry { field: field.to_owned(), value, bytes, route });
        }
    }

    fn add_value(&self, field: &str, get_value: impl FnOnce() -> Value) {
        self.add_entry(self.server, field, || (get_value(), Vec::new()));
    }

    /// Records `elements`. A random element is not zero, so the indices of zeros must be equal in all runs.
    fn add_elements(&self, field: &str, label: Value, elements: &[Fp]) {
        self.add_entry(self.server, field, || {
            (json!({"label": label, "zeros": format_zero_indices(elements)}), encode_values(elements))
        });
    }
}

impl Interceptor for Recorder {
    fn observe_opening(&self, label: Digest, step: &str, values: &[Fp]) {
        self.add_entry(self.server, &format!("opened {step}"), || {
            // All servers open the same values, so the copies of further ones are no independent samples.
            let bytes = encode_values(values);
            let key = hash_value("view opening", &(label, step, &bytes));
            let is_first = *self.run.first_receivers.lock().entry(key).or_insert(self.server) == self.server;
            (json!({"is_copy": !is_first, "zeros": format_zero_indices(values)}), bytes)
        });
        self.run.table.lock().opened_values.extend(values);
    }

    fn observe_slots(&self, slots: &[(usize, usize)]) {
        self.add_value("slots", || json!(slots));
        self.run.shuffles.lock().slots.extend(self.inputs.lock().iter().copied().zip(slots.iter().copied()));
    }
}

impl Observer for Recorder {
    fn observe_event(&self, event: &ServerEvent) {
        // A simulated crash ends attempts in an unspecified order. The status and the log have the same traces.
        if !matches!(event, ServerEvent::AttemptEnded(_)) {
            self.add_value("event", || json!(event));
        }
    }

    fn observe_status(&self, status: &ServerStatus) {
        self.add_value("status", || json!(status));
        let count_bytes = || count_stored_bytes(&*self.environment.disk).map_err(|error: io::Error| error.to_string());
        self.add_value("stored bytes", || json!(count_bytes()));
    }

    fn get_session_interceptor(&self) -> &dyn Interceptor {
        self
    }

    fn observe_request(&self, client: ClientId, request: &Request) {
        self.add_value(REQUEST_FIELD, || json!([client, request]));
        if self.run.is_control && !self.run.coalition_servers.contains(&self.server) {
            self.run.add_entry(HIDDEN_REQUEST_FIELD, json!({"value": [client, request]}), Vec::new());
        }
    }

    fn observe_response(&self, client: ClientId, response: &Response) {
        self.add_value("response", || json!([client, response]));
    }

    fn observe_cell_share(&self, _epoch: &Epoch, id: SubmissionId, share: &[Fp]) {
        self.add_elements("cell share", json!(id), share);
    }

    fn observe_fetch_share(&self, id: SubmissionId, share: &FetchShare) {
        self.add_elements("fetch share", json!([id, share.context]), &share.shares);
    }

    fn observe_inputs(&self, submissions: &[SubmissionId]) {
        *self.inputs.lock() = submissions.to_vec();
    }

    fn observe_rows(&self, code: Code, first_row: u64, lines: CommitLines, shares: &[Fp]) {
        let Some(commit) = self.run.rows.lock().add_shares(self.server, code, first_row, lines, shares) else { return };
        let senders = Vec::from_iter(commit.entries.iter().map(|&(rank, sender, _)| (rank, sender)));
        let (tags, positions): (Vec<_>, Vec<_>) =
            commit.entries.iter().map(|(.., entry)| (entry.tag, entry.masked_position)).unzip();
        self.run.add_entry("published tags", json!([first_row, lines, senders]), encode_values(&tags));
        self.run.add_entry("published positions", Value::Null, encode_values(&positions));
        self.run.add_entry("published bodies", Value::Null, encode_values(&commit.bodies));
        let identifiers = commit.bodies.chunks(BODY_ELEMENTS).map(|body| body[CIPHERTEXT_ELEMENTS.start].value());
        self.run.shuffles.lock().published_identifiers.insert(first_row, identifiers.collect());
        self.run.table.lock().add_commit(&commit);
    }

    fn intercept_payload(&self, to: ServerId, step: &str, payload: &mut Vec<u8>) {
        self.add_entry(to.0.into(), step, || (Value::Null, payload.clone()));
    }

    fn intercept_frame(&self, to: ServerId, step: &str, frame: Bytes) -> Bytes {
        self.add_entry(to.0.into(), step, || (Value::Null, frame.to_vec()));
        frame
    }
}

/// The results of one run that need no comparison.
pub(super) struct RunSummary {
    /// The honest clients' messages that were read.
    pub read_count: usize,
    /// The reads of texts to their groups.
    pub group_read_count: usize,
    /// The evidence that the published order is not random, or that tags or masks leak.
    pub faults: Vec<String>,
}

/// Simulates `scenario` on this thread, and sends the coalition's view to `entries`.
pub(super) fn record_view(
    scenario: &Scenario,
    mail: Mail,
    weakness: Option<Weakness>,
    entries: SyncSender<Entry>,
) -> Result<RunSummary> {
    let run = Arc::new(Run {
        coalition_servers: scenario.coalition_servers.clone(),
        is_control: weakness.is_some(),
        entries: Mutex::new(Some(entries)),
        rows: Mutex::default(),
        shuffles: Mutex::default(),
        table: Mutex::default(),
        first_receivers: Mutex::default(),
    });
    let (recorder_run, log_run) = (run.clone(), Arc::downgrade(&run));
    let instrumentation = Arc::new(Instrumentation {
        has_coupled_entropy: true,
        refuses_early_texts: true,
        weakness,
        crafting_clients: scenario.list_crafting_clients(),
        create_recorder: Some(Box::new(move |server, environment| {
            Arc::new(Recorder { run: recorder_run.clone(), server, environment, inputs: Mutex::default() })
        })),
        ..Instrumentation::default()
    });
    let dispatch = create_server_log_dispatch(move |server, line| {
        if let Some(run) = log_run.upgrade().filter(|run| run.coalition_servers.contains(&server)) {
            run.add_entry("log", json!([server, line]), Vec::new());
        }
    });
    let simulate = || {
        simulate_instrumented_workload(
            &scenario.build_workload(mail)?,
            &scenario.options,
            scenario.seed,
            instrumentation.clone(),
        )
    };
    let (record, mut read_count) = (tracing::dispatcher::with_default(&dispatch, simulate)?, 0);
    let mut group_read_count = 0;
    for (unix_millis, observation) in &record.observations {
        match *observation {
            // A text is derived from its index among all sends, so its hash differs between the runs.
            Observation::Read { from, to, .. } if to >= scenario.honest_count => {
                run.add_entry("colluder's read", json!([unix_millis, from, to]), Vec::new());
            }
            Observation::Group(GroupEvent::Read { from, to, group: None, .. }) if to >= scenario.honest_count => {
                run.add_entry("colluder's announcement", json!([unix_millis, from, to]), Vec::new());
            }
            Observation::Group(GroupEvent::Read { group: Some(_), .. }) => group_read_count += 1,
            Observation::Traffic { client, .. } if client >= scenario.honest_count => {
                run.add_entry("colluder's traffic", json!([unix_millis, observation]), Vec::new());
            }
            Observation::Read { from, .. } => read_count += usize::from(from < scenario.honest_count),
            Observation::Failure { ref cause } => anyhow::bail!("{cause}"),
            _ => {}
        }
    }
    run.entries.lock().take();
    let bodies = instrumentation.bodies.lock();
    let honest_bodies = bodies.iter().filter(|(id, _)| (id.client.0 as usize) < scenario.honest_count);
    let mut faults = run.table.lock().list_leaks(&Vec::from_iter(honest_bodies.map(|(_, &body)| body)));
    faults.extend(run.shuffles.lock().find_predictable_positions(&bodies));
    Ok(RunSummary { read_count, group_read_count, faults })
}
