//! The construction of requests, and the part of each reply that shapes later ones.
//!
//! The round loop waits for these jobs. Each must therefore do the same work with and without mail, and must use neither
//! the database nor any lock that the worker holds.

use std::collections::BTreeMap;
use std::sync::Arc;

use qpost_protocol::codec::encode;
use qpost_protocol::poll::{FetchHeader, FetchScheme, FetchSecrets, FetchUpload, Nonce};
use qpost_protocol::reply::{MailboxReply, PollReply};
use qpost_protocol::wire::Request;
use qpost_protocol::{ClientId, SubmissionId};
use tokio::sync::{oneshot, watch};

use crate::Rounds;
use crate::content::Content;
use crate::events::{FetchPlan, RoundEvent};
use crate::private::{Cell, PollTargets, Private};
use crate::relay::SubmissionFrames;
use crate::request_state::RequestState;
use crate::schedule::{MailboxSummary, PublicInputs, REPLY_ROUNDS, ReplySummary, Schedule};
use crate::view::View;

/// The encoded requests to one gateway.
#[derive(Clone)]
pub struct FetchFrames {
    pub upload: Vec<u8>,
    /// The deferred syndromes, which the gateway may request.
    pub syndromes: Option<Vec<u8>>,
}

/// The encoded requests of one round.
pub struct Requests {
    /// Only the lab's weakened clients omit it.
    pub submission: Option<SubmissionFrames>,
    /// For the first and the second gateway.
    pub fetch: [FetchFrames; 2],
    /// The parts with cells that the fetch asks for, of which one arrives per round.
    pub part_count: u64,
    pub needs_other_committee: bool,
}

/// The public choices of one round. At most one exists for each `id`, and building the requests consumes it.
pub struct Plan {
    view: Arc<View>,
    id: SubmissionId,
    inputs: PublicInputs,
    canary_index: Option<usize>,
    pub fetch: FetchPlan,
    /// Whether the following rounds should use the next committee.
    pub needs_other_committee: bool,
    pub committed_directory_length: u32,
    pub committed_revoked_count: u32,
    /// See [`Builder::revocation_check_millis`].
    pub revocation_check_millis: Option<u64>,
}

/// A fetch that has been built.
pub struct Fetch {
    /// Its epoch.
    pub view: Arc<View>,
    /// Its round and mailbox.
    pub id: SubmissionId,
    inputs: PublicInputs,
    /// By the device's clock.
    built_unix_millis: u64,
    /// The pair of polls that are dummies whatever the worker has chosen.
    canary_index: Option<usize>,
    /// What opens its replies. Only the worker may open the polls.
    pub secrets: FetchSecrets,
}

#[allow(clippy::large_enum_variant, reason = "a round has few jobs")]
pub enum BuilderJob {
    /// There is no response if the client has already planned the submission `id`.
    Plan {
        view: Arc<View>,
        id: SubmissionId,
        response: oneshot::Sender<Box<Plan>>,
    },
    /// There is no response if the round's reservation has failed.
    Build {
        plan: Box<Plan>,
        committee_index: u8,
        nonce: Nonce,
        content: Content,
        response: oneshot::Sender<Requests>,
    },
    RecordSaved(SubmissionId),
    RecordUnsaved(SubmissionId),
    /// It only passes through the builder, so that the worker gets it before the gateway's replies.
    RecordConflict(SubmissionId),
    /// If `reply` does not open, `rejection` gets it back, and the worker no event.
    VerifyMailbox {
        id: SubmissionId,
        reply: MailboxReply,
        rejection: Option<oneshot::Sender<MailboxReply>>,
    },
    VerifyPolls {
        id: SubmissionId,
        reply: PollReply,
    },
}

#[derive(Default)]
pub struct Builder {
    pub(crate) state: RequestState,
    /// The latest submission of each mailbox that is planned and not built, unless its reservation has failed.
    reservations: BTreeMap<ClientId, SubmissionId>,
    /// The admissions that the latest authentic mailbox reply counts. An entry committee cannot conceal these.
    committed_directory_length: u32,
    /// Its revocations.
    committed_revoked_count: u32,
    /// The time of that reply's fetch, unless its commit was old. The next plan takes it.
    revocation_check_millis: Option<u64>,
    /// Each recent fetch, and the most parts with cells that a reply to it had.
    fetches: BTreeMap<SubmissionId, (Arc<Fetch>, usize)>,
}

impl Builder {
    pub(crate) fn new(state: RequestState) -> Self {
        Self { state, ..Self::default() }
    }

    /// Runs `job`. If it has a reply, returns the event of that reply. `states` gets each state to store.
    pub(crate) fn run_job(
        &mut self,
        rounds: &Rounds,
        job: BuilderJob,
        states: &watch::Sender<Option<Arc<RequestState>>>,
    ) -> Option<RoundEvent> {
        match job {
            BuilderJob::Plan { view, id, response } => {
                if let Some(plan) = self.plan_round(rounds, view, id) {
                    self.reservations.insert(id.client, id);
                    // The worker chooses the content during the write.
                    states.send_replace(Some(Arc::new(self.state.copy_stored_fields())));
                    let _ = response.send(Box::new(plan));
                }
            }
            BuilderJob::Build { plan, committee_index, nonce, content, response } => {
                if self.reservations.remove(&plan.id.client) == Some(plan.id) {
                    let needs_other_committee = plan.needs_other_committee;
                    let submission = self.build_submission(rounds, &plan, committee_index, nonce, content.cell);
                    let header = *plan.fetch.scans.get_header();
                    #[cfg(feature = "lab")]
                    let header = content.weakened_header.unwrap_or(header);
                    let part_count = u64::from(!header.is_mailbox_only) + u64::from(plan.fetch.scans.has_second_part);
                    let fetch = self.build_fetch(rounds, *plan, header, content.polls);
                    // If the round loop has ended, the next session resends the cell.
                    let _ = response.send(Requests { submission, fetch, part_count, needs_other_committee });
                }
            }
            BuilderJob::RecordSaved(id) => self.state.get_mailbox(id.client).is_admitted = true,
            BuilderJob::RecordUnsaved(id) => self.remove_submission(id),
            BuilderJob::RecordConflict(id) => return Some(RoundEvent::Conflict(id)),
            BuilderJob::VerifyMailbox { id, reply, rejection } => {
                match (self.verify_mailbox(rounds, id, &reply), rejection) {
                    (Some(RoundEvent::MailboxReply { sums: None, .. }), Some(rejection)) => _ = rejection.send(reply),
                    (event, _) => return event,
                }
            }
            BuilderJob::VerifyPolls { id, reply } => return self.verify_polls(rounds, id, reply),
        }
        None
    }

    /// Skips the rounds that are planned and not built.
    pub(crate) fn cancel_reservations(&mut self) {
        std::mem::take(&mut self.reservations).into_values().for_each(|id| self.remove_submission(id));
    }

    fn remove_submission(&mut self, id: SubmissionId) {
        self.state.get_mailbox(id.client).unresolved_rounds.remove(&id.round);
    }

    fn plan_round(&mut self, rounds: &Rounds, view: Arc<View>, id: SubmissionId) -> Option<Plan> {
        self.state.clock_offset_millis = rounds.clock.get_offset_millis();
        let mut inputs = PublicInputs {
            mailbox_index: self.state.mailboxes.range(..id.client).count(),
            mailbox_count: 1 + self.state.mailboxes.keys().filter(|&&other| other != id.client).count(),
            min_retention_rounds: view.get_parameters().get_min_retention_rounds(),
            ..PublicInputs::new(id.round, id.client, FetchScheme::from_epoch(&view.epoch))
        };
        let mailbox = self.state.get_mailbox(id.client);
        mailbox.reserve_round(id.round).then_some(())?;
        let needs_other_committee = mailbox.take_committee_change(id.round);
        let canary = mailbox.schedule.has_polls(id).then(|| {
            inputs.max_width = mailbox.width.choose_width().min(mailbox.schedule.get_max_width());
            mailbox.width.choose_canary(inputs.max_width, &mut rounds.environment.entropy.create_rng())
        });
        inputs.has_routine_canary = canary.flatten().is_some_and(|canary| canary.is_routine);
        let header = mailbox.schedule.choose_header(&inputs);
        let scans = mailbox.schedule.forecast_scans(&inputs, header);
        self.fetches.retain(|other, _| other.round.abs_diff(id.round) <= REPLY_ROUNDS);
        let schedules = self.state.mailboxes.values().map(|mailbox| &mailbox.schedule);
        let rows = schedules.clone().map(Schedule::get_rows).max_by_key(|rows| rows.end).unwrap_or_default();
        let first_dense_row =
            schedules.map(|schedule| schedule.find_first_dense_row(&inputs.scheme.levels)).min().unwrap_or(0);
        Some(Plan {
            view,
            id,
            inputs,
            canary_index: canary.flatten().map(|canary| canary.pair_index),
            fetch: FetchPlan { scans, rows, lineage: self.state.row_writers.get_lineage(), first_dense_row },
            committed_directory_length: self.committed_directory_length,
            committed_revoked_count: self.committed_revoked_count,
            revocation_check_millis: self.revocation_check_millis.take(),
            needs_other_committee,
        })
    }

    /// Returns the submission. A dummy is encrypted and shared like a real cell.
    fn build_submission(
        &self,
        rounds: &Rounds,
        &Plan { ref view, id, .. }: &Plan,
        committee_index: u8,
        nonce: Nonce,
        cell: Private<Option<Cell>>,
    ) -> Option<SubmissionFrames> {
        let cell = cell.fill_with_dummy((rounds.create_dummy_body)(&mut rounds.environment.entropy.create_rng()));
        #[cfg(feature = "lab")]
        let cell = rounds.intercept_cell(id, cell, self.state.mailboxes[&id.client].is_admitted)?;
        let committee = view.committees.get_committee(id.client, committee_index);
        Some(SubmissionFrames::new(
            &view.epoch,
            id,
            committee_index,
            &committee,
            cell.split_submission(view, id, nonce),
        ))
    }

    /// Returns the encoded fetch, for its first and second gateway.
    fn build_fetch(
        &mut self,
        rounds: &Rounds,
        plan: Plan,
        header: FetchHeader,
        polls: Private<PollTargets>,
    ) -> [FetchFrames; 2] {
        let (has_second_part, Plan { view, id, inputs, canary_index, .. }) = (plan.fetch.scans.has_second_part, plan);
        let (epoch, mut rng) = (&view.epoch, rounds.environment.entropy.create_rng());
        #[cfg(feature = "lab")]
        let mut polls = polls;
        #[cfg(feature = "lab")]
        let has_second_part = has_second_part && !rounds.omits_second_part(&mut polls);
        let (mut upload, secrets) = polls.insert_canary(canary_index).split_fetch(&view, id, header, &mut rng);
        upload.has_second_part = has_second_part;
        let second_upload = secrets.build_second_upload(&upload);
        let encode_fetch = |mut upload: FetchUpload| {
            let (round, deferred) = (id.round, upload.defer_syndromes(&inputs.scheme));
            let syndromes = deferred.map(|values| encode(&Request::Syndromes { round, values }));
            FetchFrames { upload: encode(&Request::Fetch { epoch: epoch.number, round, upload }), syndromes }
        };
        let frames = [upload, second_upload].map(encode_fetch);
        let built_unix_millis = rounds.environment.clock.get_unix_millis();
        self.fetches.insert(id, (Arc::new(Fetch { view, id, inputs, built_unix_millis, canary_index, secrets }), 0));
        frames
    }

    #[cfg_attr(not(feature = "lab"), expect(unused_variables, reason = "only the lab's hook uses `rounds`"))]
    fn verify_mailbox(&mut self, rounds: &Rounds, id: SubmissionId, reply: &MailboxReply) -> Option<RoundEvent> {
        let (fetch, format) = (self.fetches.get(&id)?.0.clone(), reply.format);
        let sums = fetch.secrets.open_mailbox(&fetch.view.epoch, &fetch.view.keys[&id.client], reply);
        if sums.is_some() && format.sum_set.find_partition().is_none() {
            self.state.follow_lineage(&fetch.view.epoch).then_some(())?;
            self.committed_directory_length = format.directory_length;
            self.committed_revoked_count = format.revoked_count;
            let is_current = format.commit_round.saturating_add(1) >= id.round;
            self.revocation_check_millis = is_current.then_some(fetch.built_unix_millis);
            let mailbox = self.state.get_mailbox(id.client);
            #[cfg(feature = "lab")]
            mailbox.schedule.skip_rows_before(rounds.count_prefilled_rows());
            let summary = MailboxSummary {
                rows: format.first_retained_row..format.version,
                table: format.table,
                commit_round: format.commit_round,
            };
            mailbox.schedule.record_mailbox(id.round, summary);
            mailbox.apply_confirmation(format);
        }
        Some(RoundEvent::MailboxReply { fetch, format, sums })
    }

    #[cfg_attr(not(feature = "lab"), expect(unused_variables, reason = "only the lab's hook uses `rounds`"))]
    fn verify_polls(&mut self, rounds: &Rounds, id: SubmissionId, reply: PollReply) -> Option<RoundEvent> {
        let (fetch, max_part_count) =
            self.fetches.get_mut(&id).filter(|(fetch, _)| !fetch.secrets.get_context().header.is_mailbox_only)?;
        let Fetch { view, inputs, canary_index, secrets, .. } = &**fetch;
        let (has_cells, part_count) =
            (secrets.is_reply_well_formed(&view.epoch, &reply), 1 + usize::from(reply.second_part.is_some()));
        // Only a client with two real polls in a pair needs the second part, so it must shape no request.
        if reply.second_part.is_none() {
            let (mailbox, width) = (self.state.get_mailbox(id.client), secrets.get_reply_width(&reply));
            let check_canary = |index| secrets.is_canary_altered(&view.epoch, &view.keys[&id.client], &reply, index);
            let is_canary_altered = canary_index.and_then(check_canary);
            #[cfg(feature = "lab")]
            let is_canary_altered = match rounds.has_weakness(crate::lab::Weakness::CanaryWithMail) {
                true => (0..qpost_protocol::parameters::FETCH_CELLS).filter_map(check_canary).max(),
                false => is_canary_altered,
            };
            if reply.proves_deferral(&view.epoch, &view.keys[&id.client], id) {
                mailbox.schedule.record_deferral(id.round);
            } else {
                mailbox.width.record_reply(secrets.get_context(), width, reply.outcome, is_canary_altered);
            }
            #[cfg(feature = "lab")]
            let has_cells = has_cells
                && !rounds.needs_content_retry(|| secrets.open_polls(&view.epoch, &view.keys[&id.client], &reply));
            let summary = ReplySummary {
                has_cells,
                is_failure: reply.outcome.classify_fetch(&inputs.scheme, width).is_failure(),
                has_few_repliers: reply.outcome.has_few_repliers(&inputs.scheme, width),
                priority_limit: reply.priority_limit,
                availability: reply.availability,
            };
            mailbox.schedule.record_reply(inputs, summary);
        }
        let is_repeated = part_count <= *max_part_count;
        *max_part_count = (part_count * usize::from(has_cells)).max(*max_part_count);
        Some(RoundEvent::PollReply { fetch: fetch.clone(), reply: has_cells.then_some(reply), is_repeated })
    }
}
