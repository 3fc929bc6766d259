//! The private half of a round: building the requests, and applying results and replies to the store.

use std::collections::BTreeMap;
use std::sync::Arc;

use qpost_protocol::cell::build_cell;
use qpost_protocol::codec::encode;
use qpost_protocol::reply::{MailboxReply, PollReply};
use qpost_protocol::submission::{EntryShare, split_submission};
use qpost_protocol::wire::{MAX_OUTCOME_QUERIES, Outcome, PublicStatus, Request, ShareSource};
use qpost_protocol::{Round, ServerId, SubmissionId};
use rand::RngExt;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::confirmation::Confirmations;
use super::prepared_rounds::PreparedRounds;
use super::reader::Reader;
use super::view::View;
use crate::client::Context;
use crate::conversation::{CellResult, Frame};
use crate::directory::Contact;
use crate::envelope::MessageSecret;
use crate::error::Result;
use crate::receipt_schedule::derive_max_backlog;
use crate::store::{Cargo, ROUND_MILLIS, SINGLE_KEY, Transaction, USAGE, WIRE_STATE};

/// The submissions without an outcome at which the oldest counts as failed.
const MAX_UNRESOLVED_SUBMISSIONS: usize = 4 * MAX_OUTCOME_QUERIES;

/// The state that shapes future requests.
///
/// It is stored only once per round and at shutdown. Storing it together with mail would let the
/// queries after a crash reveal whether the last round had any.
#[derive(Default, Serialize, Deserialize)]
pub struct WireState {
    pub is_admitted: bool,
    /// The offset at the latest submission, with which the next session starts.
    pub clock_offset_millis: i64,
    prepared_rounds: PreparedRounds,
    /// The submissions without an outcome. A dummy has no cargo.
    unresolved: BTreeMap<Round, Option<Cargo>>,
}

/// The two encodings of the `Submit` for one member.
pub struct SubmitFrames {
    pub member: ServerId,
    pub relayed: Vec<u8>,
    pub attached: Vec<u8>,
}

/// The encoded requests of one round.
pub struct Requests {
    pub submits: Vec<SubmitFrames>,
    pub relay: Vec<u8>,
    pub fetch: Vec<u8>,
    pub queries: Vec<Round>,
    /// Whether the following rounds should use the next committee.
    pub needs_other_committee: bool,
}

pub enum Job {
    /// The response is `None` if the client has already submitted in `round`.
    Prepare {
        view: Arc<View>,
        round: Round,
        choice: u8,
        clock_offset_millis: i64,
        response: oneshot::Sender<Option<Requests>>,
    },
    RecordSaved {
        round: Round,
    },
    RecordTally {
        view: Arc<View>,
        round: Round,
        is_saved: bool,
        outcomes: Vec<(Round, Outcome)>,
        status: Option<PublicStatus>,
    },
    /// It directly precedes `Prepare`, so its duration must not depend on mail.
    RecordStatus(PublicStatus),
    OpenMailbox {
        id: SubmissionId,
        reply: MailboxReply,
    },
    OpenPolls {
        id: SubmissionId,
        reply: PollReply,
    },
    Flush,
}

pub struct Worker {
    secret: MessageSecret,
    state: WireState,
    reader: Reader,
    confirmations: Confirmations,
}

impl Worker {
    /// Runs `job` in one transaction. After a failure, the next job reloads the stored state.
    pub(super) fn run_job(context: &Context, job: Job) -> Result<()> {
        let mut slot = context.worker.lock();
        let mut worker = slot.take().map_or_else(|| Self::load(context), Ok)?;
        let store = &context.store;
        match job {
            Job::Prepare { view, round, choice, clock_offset_millis, response } => {
                worker.state.clock_offset_millis = clock_offset_millis;
                let requests =
                    store.update(|records| worker.prepare_requests(context, records, view, round, choice))?;
                // If the round loop has ended, the submission's outcome will be `Unknown`.
                let _ = response.send(requests);
            }
            Job::RecordSaved { round } => {
                worker.state.is_admitted = true;
                store.update(|records| worker.record_result(context, records, round, CellResult::Saved))?;
            }
            Job::RecordTally { view, round, is_saved, outcomes, status } => store.update(|records| {
                let outcomes = worker.confirmations.filter_outcomes(round, outcomes);
                worker.record_outcomes(context, records, (!is_saved).then_some(round), outcomes)?;
                let Some(status) = status else { return Ok(()) };
                worker.reader.record_status(status);
                worker.reader.retry_deferred_cells(context, records, &view, round)
            })?,
            Job::RecordStatus(status) => worker.reader.record_status(status),
            Job::OpenMailbox { id, reply } => store.update(|records| {
                if !worker.reader.open_mailbox(context, records, id, &reply)? {
                    return Ok(());
                }
                let outcomes = worker.confirmations.read_reply(reply.format, worker.state.unresolved.keys().copied());
                worker.record_outcomes(context, records, None, outcomes)
            })?,
            Job::OpenPolls { id, reply } => {
                store.update(|records| worker.reader.open_polls(context, records, id, &reply))?
            }
            Job::Flush => store.update(|records| worker.store_state(context, records))?,
        }
        *slot = Some(worker);
        Ok(())
    }

    fn load(context: &Context) -> Result<Self> {
        let state = context.store.read(|records| records.load_wire_state())?;
        Ok(Self {
            secret: context.identity.derive_message_secret(),
            state,
            reader: Reader::load(context)?,
            confirmations: Confirmations::default(),
        })
    }

    fn store_state(&self, context: &Context, records: &mut Transaction) -> Result<()> {
        let mut usage = records.get_single(USAGE)?;
        usage.add_bytes(context.environment.clock.get_unix_millis(), context.usage_meter.take_bytes());
        records.insert(USAGE, SINGLE_KEY, &usage)?;
        records.insert(WIRE_STATE, SINGLE_KEY, &self.state)?;
        self.reader.store_state(records)
    }

    /// Builds the requests of `round`. A dummy is encrypted, shared and recorded like a real cell.
    fn prepare_requests(
        &mut self,
        context: &Context,
        records: &mut Transaction,
        view: Arc<View>,
        round: Round,
        choice: u8,
    ) -> Result<Option<Requests>> {
        if !self.state.prepared_rounds.insert_round(round) {
            return Ok(None);
        }
        let (client, parameters) = (context.identity.get_id(), view.get_parameters());
        let (id, epoch) = (SubmissionId { round, client }, view.epoch.number);
        let mut rng = context.environment.entropy.create_rng();
        if let Some(last_expired_round) = round.checked_sub(self.reader.get_retention_rounds(&view)) {
            records.apply_retention(client, last_expired_round)?;
        }
        if self.state.unresolved.len() >= MAX_UNRESOLVED_SUBMISSIONS {
            let oldest_round = self.state.unresolved.keys().next().copied();
            self.record_outcomes(context, records, oldest_round, Vec::new())?;
        }
        // If the client stopped before its latest tally, possibly no server has that submission. Its
        // outcome would then stay `Pending` until it is overdue.
        if let Some(&latest_round) = self.state.unresolved.keys().next_back() {
            self.record_result(context, records, latest_round, CellResult::Closed)?;
        }
        let queries: Vec<Round> = self.state.unresolved.keys().copied().take(MAX_OUTCOME_QUERIES).collect();

        records.insert(ROUND_MILLIS, SINGLE_KEY, &parameters.round_millis)?;
        let directory = context.open_directory()?;
        let client_count = directory.get_length().max(self.reader.get_directory_length());
        let max_backlog = derive_max_backlog(&context.identity.seed, round, parameters.retention_rounds, client_count);
        // Nobody has the secret of a random key, so nobody recognizes a dummy's tag or decrypts its body.
        let dummy_recipient = Contact { id: client, name: String::new(), message_key: rng.random() };
        let (recipient, frame, cargo) = match records.take_frame(&self.secret, &directory, round, max_backlog)? {
            Some((recipient, frame, cargo)) => (recipient, frame, Some(cargo)),
            None => (dummy_recipient, Frame::Dummy, None),
        };
        let body = self.secret.seal_body(&recipient, round, &frame, &mut rng);
        #[cfg(feature = "lab")]
        let body = context.intercept_body(id, cargo.is_some().then_some(recipient.id), body);
        let cell = build_cell(parameters.get_cell_layout(), &body, cargo.is_some().then_some(recipient.id));
        let committee = view.committees.get_committee(client, choice);
        let upload = split_submission(&view.epoch, id, &view.keys, &cell, &mut rng);
        let encode_submit = |share| encode(&Request::Submit { epoch, round, choice, share, queries: queries.clone() });
        let encode_frames = |(&member, share): (&ServerId, EntryShare)| SubmitFrames {
            member,
            relayed: encode_submit(ShareSource::Relayed(share.compute_digest(epoch, id))),
            attached: encode_submit(ShareSource::Attached(share)),
        };
        let submits =
            committee.iter().zip(upload.encode_shares(&view.epoch, id, &committee)).map(encode_frames).collect();
        let relay = encode(&Request::Relay { epoch, round, choice, upload });
        #[cfg(feature = "lab")]
        let (submits, relay) = match cargo.is_none() && context.has_weakness(crate::lab::Weakness::DroppedDummies) {
            true if self.state.is_admitted => (Vec::new(), encode(&Request::GetStatus { round })),
            _ => (submits, relay),
        };
        self.state.unresolved.insert(round, cargo);

        let fetch = self.reader.build_fetch(context, records, view, id, 1)?;
        self.store_state(context, records)?;
        Ok(Some(Requests {
            submits,
            relay,
            fetch,
            queries,
            needs_other_committee: self.confirmations.take_committee_change(round),
        }))
    }

    fn record_result(
        &self,
        context: &Context,
        records: &mut Transaction,
        round: Round,
        result: CellResult,
    ) -> Result<()> {
        let Some(Some(cargo)) = self.state.unresolved.get(&round) else { return Ok(()) };
        records.record_result(SubmissionId { round, client: context.identity.get_id() }, cargo, result)
    }

    /// Resolves the submissions that have a final outcome, and the one of `failed_round`.
    fn record_outcomes(
        &mut self,
        context: &Context,
        records: &mut Transaction,
        failed_round: Option<Round>,
        outcomes: Vec<(Round, Outcome)>,
    ) -> Result<()> {
        for (round, outcome) in outcomes.into_iter().chain(failed_round.map(|round| (round, Outcome::Lost))) {
            let result = match outcome {
                Outcome::Pending => continue,
                Outcome::Delivered => CellResult::Delivered,
                Outcome::Lost | Outcome::Unknown => CellResult::Failed,
            };
            self.record_result(context, records, round, result)?;
            self.state.unresolved.remove(&round);
        }
        Ok(())
    }
}
