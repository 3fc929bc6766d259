//! The observer that fills a server's record.

use std::sync::Arc;

use parking_lot::Mutex;
use qpost_field::Fp;
use qpost_protocol::code::Code;
use qpost_protocol::codec::encode;
use qpost_protocol::epoch::Epoch;
use qpost_protocol::parameters::Parameters;
use qpost_protocol::poll::FetchShare;
use qpost_protocol::table::CommitLines;
use qpost_protocol::wire::{Request, Response};
use qpost_protocol::{ClientId, Round, ServerId, SubmissionId};
use qpost_runtime::Environment;
use qpost_server::{Observer, ServerEvent, ServerStatus};

use super::reconstruction::CellSharing;
use super::transcript::{Frame, FrameKind, PublicRecord, RoundRecord, ServerRecord};
use crate::disk::count_stored_bytes;
use crate::node::published::RowDecoder;

pub(super) struct Recorder {
    pub server: usize,
    pub environment: Environment,
    pub parameters: Parameters,
    pub record: Mutex<ServerRecord>,
    pub public: Arc<Mutex<PublicRecord>>,
    pub row_decoder: Arc<Mutex<RowDecoder>>,
    /// The received and the stored bytes at the previous status.
    pub previous_totals: Mutex<(u64, i64)>,
}

impl Recorder {
    fn get_current_round(&self) -> Round {
        self.parameters.get_round_at(self.environment.clock.get_unix_millis())
    }

    fn update_round(&self, round: Round, update: impl FnOnce(&mut RoundRecord)) {
        update(self.record.lock().rounds.entry(round as usize).or_default());
    }

    fn record_frame(&self, client: ClientId, kind: FrameKind, round: Round, byte_count: usize) {
        let offset_millis =
            self.environment.clock.get_unix_millis().saturating_sub(self.parameters.get_round_time(round, 0.0)) as u32;
        let frame = Frame { client: client.0 as usize, kind, byte_count: byte_count as u32, offset_millis };
        self.update_round(round, |record| record.frames.push(frame));
    }
}

impl Observer for Recorder {
    fn observe_event(&self, event: &ServerEvent) {
        if let ServerEvent::RoundCommitted { threshold, .. } = *event {
            self.public.lock().threshold = threshold;
        }
    }

    fn observe_status(&self, status: &ServerStatus) {
        let stored_bytes =
            count_stored_bytes(&*self.environment.disk).expect("a simulated disk without faults is readable");
        let totals = (status.socket_bytes.received, stored_bytes as i64);
        let previous = std::mem::replace(&mut *self.previous_totals.lock(), totals);
        self.update_round(status.round.saturating_sub(1), |record| {
            record.received_bytes += totals.0 - previous.0;
            record.stored_bytes += totals.1 - previous.1;
        });
        self.record.lock().statuses.extend(serde_json::to_string(status));
    }

    fn observe_request(&self, client: ClientId, request: &Request) {
        let (kind, round) = match *request {
            Request::Submit { round, .. } | Request::Relay { round, .. } | Request::CompleteRelay { round } => {
                (FrameKind::Submit, round)
            }
            Request::Fetch { round, .. } => (FrameKind::Fetch, round),
            _ => (FrameKind::Other, self.get_current_round()),
        };
        self.record_frame(client, kind, round, encode(request).len());
    }

    fn observe_response(&self, client: ClientId, response: &Response) {
        let (kind, round) = match *response {
            Response::Acknowledgement { round, .. } => (FrameKind::Acknowledgement, round),
            Response::Mailbox { round, .. } => (FrameKind::Mailbox, round),
            Response::Polls { round, .. } | Response::SecondPart { round, .. } => (FrameKind::Polls, round),
            _ => (FrameKind::Other, self.get_current_round()),
        };
        self.record_frame(client, kind, round, encode(response).len());
    }

    fn observe_cell_share(&self, epoch: &Epoch, id: SubmissionId, share: &[Fp]) {
        self.update_round(id.round, |record| record.add_cell_share(CellSharing::from_epoch(epoch), id.client, share));
    }

    fn observe_fetch_share(&self, id: SubmissionId, share: &FetchShare) {
        self.public.lock().fetches.insert((id.round as usize, id.client.0 as usize), share.context.header);
    }

    fn observe_rows(&self, code: Code, first_row: u64, lines: CommitLines, shares: &[Fp]) {
        let commit = self.row_decoder.lock().add_shares(self.server, code, first_row, lines, shares);
        commit.inspect(|commit| self.public.lock().add_cells(first_row, &commit.bodies));
    }

    fn intercept_payload(&self, _to: ServerId, step: &str, payload: &mut Vec<u8>) {
        // The work on a round's submissions runs during the next round's period.
        self.update_round(self.get_current_round().saturating_sub(1), |record| {
            match record.sent_bytes_by_step.get_mut(step) {
                Some(byte_count) => *byte_count += payload.len() as u64,
                None => _ = record.sent_bytes_by_step.insert(step.to_owned(), payload.len() as u64),
            }
        });
    }
}
