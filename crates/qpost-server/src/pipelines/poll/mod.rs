//! Clients read their mailboxes and poll the dropbox, through a gateway.

mod attempts;
mod budget;
mod capacity;
mod collector;
mod confirmations;
mod endorsement;
mod fetches;
mod headers;
mod lost_rows;
mod mailbox;
mod manifest;
mod paced_sender;
mod pending_reply;
mod replies;
mod reply_window;
mod row_cache;
mod row_reader;
mod scans;
mod senders;
mod sufficiency;
mod width;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;

use futures::future::OptionFuture;
use parking_lot::Mutex;
use qpost_dropbox::Dropbox;
use qpost_field::Fp;
use qpost_mpc::poll::{PollPlan, Work, predict_other_bytes};
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::epoch::Epoch;
use qpost_protocol::poll::{FetchScheme, FetchUpload, list_gateways};
use qpost_protocol::reply::{PadSet, PollFormat, RowAvailability};
use qpost_protocol::wire::{Refusal, Response};
use qpost_protocol::{ClientId, Round, ServerId, ServerSet, SubmissionId};
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::sleep_until;

pub use self::attempts::PollPipeline;
use self::budget::Capacities;
use self::capacity::ScanCapacity;
use self::collector::RelayedRound;
use self::confirmations::RecentConfirmations;
pub use self::fetches::deliver_fetch_batch;
use self::fetches::{OpenedFetches, repeat_batch};
use self::lost_rows::RowAnnouncements;
pub use self::mailbox::run_gateway;
use self::pending_reply::{PlanSummary, RelayedFetch};
use self::replies::{ReplyKind, ReplyMessage, WithheldShares, answer_requests};
use self::row_cache::RowCache;
use self::scans::Scan;
use self::width::WholeRowBackoff;
use crate::attempt::AttemptDriver;
use crate::context::Context;
use crate::entry::find_accepting_epoch;
use crate::inputs::BatchInbox;
use crate::ledger::LedgerState;
use crate::membership::EpochKeys;
use crate::transport::Topic;

/// The rounds after its own for which a fetch can still get replies.
const REPLY_ROUNDS: Round = 2;
/// A stored ledger that is more rounds behind the clock is *stale*. Its disk may be an old copy, which lacks endorsements.
const MAX_FRESH_LEDGER_AGE: Round = 6;

/// Replies that have been queued for longer are a backlog, behind which those of a further round would be too late.
const MAX_REPLY_QUEUE_ROUNDS: f64 = 0.6;

/// This server's work as the gateway of some clients, and as a key holder that answers fetches.
pub struct Polls {
    context: Arc<Context>,
    epoch_keys: Arc<EpochKeys>,
    dropbox: Dropbox,
    row_cache: Arc<RowCache>,
    /// The round in which this process has started.
    start_round: Round,
    /// The first round in whose polls it takes part. That is the previous one, unless its ledger is stale.
    first_round: Round,
    pub driver: AttemptDriver,
    pub forwarded_fetches: BatchInbox,
    rounds: Mutex<BTreeMap<Round, RelayedRound>>,
    shares_added: Notify,
    withheld_shares: Mutex<WithheldShares>,
    /// The scans whose short windows are unanswered, oldest first.
    short_scans: watch::Sender<VecDeque<Arc<Scan>>>,
    next_long_scan: watch::Sender<Option<Arc<Scan>>>,
    /// The round and the pads of the latest endorsement of this process. Only the durable record prevents their reuse.
    latest_endorsement: Mutex<Option<(Round, PadSet)>>,
    whole_row_backoff: Mutex<WholeRowBackoff>,
    scan_capacity: Mutex<ScanCapacity>,
}

impl Polls {
    pub fn new(context: Arc<Context>, epoch_keys: Arc<EpochKeys>, dropbox: Dropbox, driver: AttemptDriver) -> Self {
        let (forwarded_fetches, rounds, shares_added, withheld_shares, next_long_scan, latest_endorsement) =
            Default::default();
        let start_round = context.get_round();
        let is_fresh = start_round.abs_diff(context.get_view().state.round) <= MAX_FRESH_LEDGER_AGE;
        Self {
            start_round,
            scan_capacity: Mutex::new(ScanCapacity::new(context.parameters.get_round_duration())),
            short_scans: watch::Sender::default(),
            row_cache: Arc::default(),
            first_round: start_round.saturating_sub(is_fresh.into()),
            context,
            epoch_keys,
            dropbox,
            driver,
            forwarded_fetches,
            rounds,
            shares_added,
            withheld_shares,
            next_long_scan,
            latest_endorsement,
            whole_row_backoff: Mutex::default(),
        }
    }

    /// Keeps a fetch until its round's deadline. Its replies go to `responses`.
    pub fn accept_fetch(
        &self,
        id: SubmissionId,
        epoch: u64,
        upload: FetchUpload,
        responses: mpsc::Sender<Box<Response>>,
    ) -> Result<(), Refusal> {
        let (view, current_round) = (self.context.get_view(), self.context.get_round());
        if id.round.abs_diff(current_round) > 1 {
            return Err(Refusal::WrongRound);
        }
        let accepting_epoch = find_accepting_epoch(&view.state, epoch, id.round)?;
        if !view.state.codes.stored_lanes.contains(&accepting_epoch.code_lanes) {
            return Err(Refusal::WrongEpoch);
        }
        if !list_gateways(accepting_epoch, id).contains(&self.context.id) || !upload.is_well_formed(accepting_epoch, id)
        {
            return Err(Refusal::Malformed);
        }
        let mut rounds = self.rounds.lock();
        rounds.retain(|&round, _| round + REPLY_ROUNDS >= current_round);
        let relayed = rounds.entry(id.round).or_default();
        if relayed.is_forwarded {
            return Err(Refusal::WrongRound);
        }
        if let Some(earlier) = relayed.fetches.get(&id.client) {
            // The commit may hold the submission of either copy of the client, so both must distrust its confirmation.
            if relayed.conflicting_clients.insert(id.client) {
                _ = earlier.responses.try_send(Response::Refused(Refusal::OverQuota).into());
            }
            return Err(Refusal::OverQuota);
        }
        let fetch = RelayedFetch::new(id, Arc::clone(accepting_epoch), upload, responses);
        // This server may be left out of the attempt, and then has no plan.
        fetch.plan.lock().availability = self.assess_availability(accepting_epoch);
        relayed.fetches.insert(id.client, Arc::new(fetch));
        Ok(())
    }

    /// Returns the fetch `id`, if it has arrived on the connection of `responses`.
    pub fn find_fetch(&self, id: SubmissionId, responses: &mpsc::Sender<Box<Response>>) -> Option<Arc<RelayedFetch>> {
        let rounds = self.rounds.lock();
        rounds.get(&id.round)?.fetches.get(&id.client).filter(|fetch| fetch.responses.same_channel(responses)).cloned()
    }

    /// Completes `fetch` with its deferred `syndromes`, and continues the replies that have waited for them.
    pub fn add_syndromes(&self, fetch: &RelayedFetch, syndromes: &[Fp]) {
        let live_servers = self.list_live_servers();
        if let Some(relayed) = self.rounds.lock().get_mut(&fetch.id.round) {
            relayed.add_syndromes(fetch, syndromes, &live_servers, self.context.timeouts.message);
            self.shares_added.notify_one();
        }
    }

    fn list_live_servers(&self) -> ServerSet {
        self.context.get_responsive_servers().difference(&self.context.get_view().state.exclusions.get_excluded())
    }

    /// Returns the windows and batches that the live key holders of `epoch` answer, by their latest announcements.
    fn assess_availability(&self, epoch: &Epoch) -> RowAvailability {
        let holders = ServerSet::from_iter(epoch.holders.iter().map(|holder| holder.id));
        let first_rows = self.driver.list_first_held_rows(&holders.intersection(&self.list_live_servers()));
        RowAvailability::from_first_rows(
            &FetchScheme::from_epoch(epoch),
            &self.context.get_view().state.lines,
            first_rows,
        )
    }

    /// Returns what the live members have announced of their dropboxes.
    fn collect_row_announcements(&self) -> RowAnnouncements {
        let state = &self.context.get_view().state;
        RowAnnouncements {
            absent_rows: self.driver.list_absent_rows(&self.list_live_servers().intersection(&state.get_member_set())),
            code_lanes: state.codes.polled_lanes,
            threshold: state.threshold,
        }
    }

    /// Records what this gateway's replies to the fetches of `round` state of `plan`, and requests the syndromes of `format`.
    fn record_plan(&self, round: Round, plan: &PollPlan, format: PollFormat) {
        let planned = BTreeSet::from_iter(plan.get_fetches().iter().map(|fetch| fetch.id));
        for fetch in self.rounds.lock().get(&round).iter().flat_map(|relayed| relayed.fetches.values()) {
            *fetch.plan.lock() = PlanSummary {
                priority_limit: plan.get_priority_limit(),
                is_planned: planned.contains(&fetch.id),
                availability: self.assess_availability(&fetch.epoch),
            };
            fetch.request_syndromes(ReplyKind::Polls(format));
        }
    }

    /// Records that this server is late for the fetches of `clients` in `round`. If others are too, that is no failure of whole
    /// rows, after which those clients would ask for twice the work.
    fn record_overload(&self, round: Round, clients: impl Iterator<Item = ClientId>) {
        if let Some(relayed) = self.rounds.lock().get(&round) {
            let fetches = clients.filter_map(|client| relayed.fetches.get(&client));
            fetches.for_each(|fetch| fetch.plan.lock().is_planned = false);
        }
    }

    /// Returns the work that this server can do for `opened`, besides the rest of their round.
    fn assess_capacity(&self, state: &LedgerState, opened: &OpenedFetches) -> Work {
        let (context, mut capacity) = (&self.context, self.scan_capacity.lock());
        capacity.record_traffic(context.traffic.get_totals().bytes_sent);
        let max_delay = context.parameters.get_round_duration().mul_f64(MAX_REPLY_QUEUE_ROUNDS);
        if context.mesh.get_queue_delay(Topic::Reply.get_priority()) > max_delay {
            capacity.record_backlog(opened.round);
        }
        let (scheme, live_count) = (FetchScheme::from_epoch(&state.epoch), self.list_live_servers().len());
        let other_bytes = predict_other_bytes(state.get_parameters(), &scheme, live_count, opened.fetches.len());
        tracing::debug!(round = opened.round, other_bytes, "predicted the rest of the round");
        let unfinished = self.short_scans.borrow().iter().map(|scan| scan.count_unfinished_multiplications()).sum();
        capacity.get_capacity(
            context.link_bytes_per_second.min(context.download_bytes_per_second),
            other_bytes,
            unfinished,
        )
    }

    /// Returns the capacities that the live members have announced last.
    fn collect_capacities(&self, state: &LedgerState) -> Capacities {
        let members = self.list_live_servers().intersection(&state.get_member_set());
        let links = self.driver.inbox.state.lock().collect_links(&members);
        Capacities::new(&Vec::from_iter(links.0.values().map(|status| status.poll_capacity)), state.threshold)
    }

    /// Sends the second parts of the replies to the fetches before `round`, whose deadline has come.
    fn release_second_parts(&self, round: Round) {
        let rounds = self.rounds.lock();
        rounds
            .range(..round)
            .flat_map(|(_, relayed)| relayed.fetches.values())
            .for_each(|fetch| fetch.release_second_part());
    }

    /// Handles a message of [`Topic::Reply`].
    pub fn deliver_reply_message(&self, from: ServerId, message: &[u8]) {
        let message = match decode(message) {
            Ok(ReplyMessage::Shares(shares)) => shares,
            Ok(ReplyMessage::Requests(round, pad_set, requests)) => {
                return answer_requests(self, from, round, pad_set, requests);
            }
            Ok(ReplyMessage::Deferrals(round, tags)) => {
                return self
                    .rounds
                    .lock()
                    .get_mut(&round)
                    .into_iter()
                    .for_each(|relayed| relayed.add_deferrals(from, &tags));
            }
            Ok(ReplyMessage::BatchRequest(round)) => return repeat_batch(self, from, round),
            Err(_) => return,
        };
        let live_servers = self.list_live_servers();
        if let Some(relayed) = self.rounds.lock().get_mut(&message.round) {
            relayed.add_shares(from, &message, &live_servers, self.context.timeouts.message);
            self.shares_added.notify_one();
        }
    }

    /// Sends each reply that has waited long enough for further shares or for its commit, and the requests for withheld ones.
    async fn run_reply_timeouts(&self) -> Infallible {
        let mut confirmations = RecentConfirmations::default();
        loop {
            let height = {
                let state = &self.context.get_view().state;
                confirmations.record_state(state);
                state.height
            };
            let (next_deadline, requests) = {
                let mut rounds = self.rounds.lock();
                let next_deadline = rounds.values_mut().filter_map(RelayedRound::handle_deadlines).min();
                rounds.values().for_each(|relayed| relayed.send_mailboxes(&confirmations));
                (
                    next_deadline,
                    Vec::from_iter(rounds.iter_mut().map(|(&round, relayed)| (round, relayed.take_requests()))),
                )
            };
            for (round, requests) in requests {
                for ((server, pad_set), requests) in requests {
                    let payload = encode(&ReplyMessage::Requests(round, pad_set, requests));
                    self.context.send_payload(server, Topic::Reply, "share request", payload);
                }
            }
            tokio::select! {
                biased;
                () = self.shares_added.notified() => {}
                _ = self.context.ledger.wait_for_block(height) => {}
                Some(()) = OptionFuture::from(next_deadline.map(sleep_until)) => {}
            }
        }
    }
}
