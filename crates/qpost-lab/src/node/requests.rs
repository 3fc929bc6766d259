//! Times one server's responses to clients.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use qpost_protocol::wire::Request;
use qpost_protocol::{ClientId, Round};

use crate::record::{RequestTimes, ResponseKind, Timeline};

/// The rounds after which a request no longer expects a response.
const MAX_PENDING_ROUNDS: Round = 16;

pub(super) struct RequestTimer {
    server: usize,
    timeline: Timeline,
    /// The arrival time of each request that lacks its response of that kind.
    pending: BTreeMap<(Round, ClientId, ResponseKind), u64>,
    unreported: BTreeMap<Round, RequestTimes>,
}

impl RequestTimer {
    pub fn new(server: usize, timeline: Timeline) -> Self {
        Self { server, timeline, pending: BTreeMap::new(), unreported: BTreeMap::new() }
    }

    fn get_times(&mut self, round: Round) -> &mut RequestTimes {
        self.unreported.entry(round).or_insert_with(|| RequestTimes {
            server: self.server,
            round,
            ..Default::default()
        })
    }

    pub fn add_request(&mut self, client: ClientId, request: &Request, unix_millis: u64) {
        let (round, kinds): (_, &[_]) = match request {
            Request::Submit { round, .. } => (*round, &[ResponseKind::Acknowledgement]),
            Request::Fetch { round, upload, .. } if upload.get_header().is_mailbox_only => {
                (*round, &[ResponseKind::Mailbox])
            }
            Request::Fetch { round, .. } => (*round, &[ResponseKind::Mailbox, ResponseKind::DecodedPolls]),
            _ => return,
        };
        for &kind in kinds {
            if let Entry::Vacant(entry) = self.pending.entry((round, client, kind)) {
                entry.insert(unix_millis);
                *self.get_times(round).request_counts.entry(kind).or_default() += 1;
            }
        }
    }

    /// Only the first response of each `kind` to a request counts.
    pub fn add_response(&mut self, client: ClientId, round: Round, kind: ResponseKind, unix_millis: u64) {
        let Some(arrival) = self.pending.remove(&(round, client, kind)) else { return };
        let start = if kind == ResponseKind::Acknowledgement { arrival } else { self.timeline.get_deadline(round) };
        let times = self.get_times(round);
        times.latencies.entry(kind).or_default().add_latency(unix_millis.saturating_sub(start));
        if kind == ResponseKind::DecodedPolls {
            times.last_reply_unix_millis = Some(unix_millis);
        }
    }

    pub fn add_poll_share(&mut self, round: Round, unix_millis: u64) {
        self.get_times(round).last_scan_unix_millis = Some(unix_millis);
    }

    /// Returns what has happened since the previous call.
    pub fn take_reports(&mut self, current_round: Round) -> impl Iterator<Item = RequestTimes> + use<> {
        self.pending.retain(|&(round, ..), _| current_round.abs_diff(round) <= MAX_PENDING_ROUNDS);
        std::mem::take(&mut self.unreported).into_values()
    }
}
