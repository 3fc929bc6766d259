//! Clients read their mailboxes and poll the dropbox, through a gateway.

mod collector;
mod endorsement;
mod fetches;
mod headers;
mod mailbox;
mod poll_manifest;
mod polls;
mod replies;
mod row_reader;
mod scans;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use parking_lot::Mutex;
use qpost_dropbox::Dropbox;
use qpost_protocol::code::Code;
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::parameters::{FETCH_CELLS, Parameters, get_input_lanes};
use qpost_protocol::poll::{FetchUpload, LONG_POLL_ELEMENTS, SELECTOR_ELEMENT_COST, get_long_budget, list_gateways};
use qpost_protocol::window::MAX_SELECTOR_LENGTH;
use qpost_protocol::wire::{Refusal, Response};
use qpost_protocol::{Round, ServerId, SubmissionId};
use tokio::sync::{Notify, mpsc};
use tokio::time::timeout_at;

use self::collector::{RelayedFetch, RelayedRound};
pub use self::mailbox::run_gateway;
pub use self::polls::run_polls;
use self::replies::{ReplyMessage, WithheldShares, send_withheld_share};
use self::scans::Scan;
use crate::attempt::{AttemptDriver, BatchInbox};
use crate::context::Context;
use crate::entry::find_accepting_epoch;
use crate::membership::EpochKeys;
use crate::topic::Topic;

/// The rounds after its own for which a fetch can still get replies.
const REPLY_ROUNDS: Round = 2;

/// Returns a bound on the elements that one server deals to another in a layer of the polls.
pub fn get_max_dealing_elements(parameters: &Parameters, member_count: usize, threshold: usize) -> usize {
    let long_elements = (get_long_budget(parameters) / SELECTOR_ELEMENT_COST) as usize + MAX_SELECTOR_LENGTH;
    let poll_elements = parameters.client_capacity * LONG_POLL_ELEMENTS + long_elements;
    // The factor covers partly filled sharings, and an epoch with fewer key holders than members.
    3 * FETCH_CELLS * poll_elements / get_input_lanes(member_count, threshold).min(LONG_POLL_ELEMENTS)
}

/// Returns a bound on the elements that a key holder returns to a gateway, which may serve 16 times its part of the clients.
pub fn get_max_reply_elements(parameters: &Parameters, member_count: usize, code: Code) -> usize {
    (16 * parameters.client_capacity.div_ceil(member_count)).min(parameters.client_capacity)
        * FETCH_CELLS
        * code.get_group_codewords()
}

/// This server's work as the gateway of some clients, and as a key holder that answers fetches.
pub struct Polls {
    context: Arc<Context>,
    epoch_keys: Arc<EpochKeys>,
    dropbox: Dropbox,
    pub driver: AttemptDriver,
    pub forwarded_fetches: BatchInbox,
    rounds: Mutex<BTreeMap<Round, RelayedRound>>,
    shares_added: Notify,
    withheld_shares: Mutex<WithheldShares>,
    next_long_scan: Mutex<Option<Arc<Scan>>>,
    long_scan_added: Notify,
}

impl Polls {
    pub fn new(context: Arc<Context>, epoch_keys: Arc<EpochKeys>, dropbox: Dropbox, driver: AttemptDriver) -> Self {
        let (forwarded_fetches, rounds, shares_added, withheld_shares, next_long_scan, long_scan_added) =
            Default::default();
        Self {
            context,
            epoch_keys,
            dropbox,
            driver,
            forwarded_fetches,
            rounds,
            shares_added,
            withheld_shares,
            next_long_scan,
            long_scan_added,
        }
    }

    /// Keeps a fetch until its round's deadline. Its replies go to `responses`.
    pub fn accept_fetch(
        &self,
        id: SubmissionId,
        epoch: u64,
        upload: FetchUpload,
        responses: mpsc::Sender<Response>,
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
        if relayed.fetches.contains_key(&id.client) {
            return Err(Refusal::OverQuota);
        }
        relayed
            .fetches
            .insert(id.client, RelayedFetch { round: id.round, epoch: Arc::clone(accepting_epoch), upload, responses });
        Ok(())
    }

    /// Handles a message of [`Topic::Reply`].
    pub fn deliver_reply_message(&self, from: ServerId, message: &[u8]) {
        let message = match decode(message) {
            Ok(ReplyMessage::Shares(shares)) => shares,
            Ok(ReplyMessage::Request(round, client)) => return send_withheld_share(self, from, round, client),
            Err(_) => return,
        };
        let excluded = self.context.get_view().state.exclusions.get_excluded();
        let live_servers = self.context.mesh.get_connected().difference(&excluded);
        if let Some(relayed) = self.rounds.lock().get_mut(&message.round) {
            relayed.add_shares(from, &message, &live_servers, self.context.timeouts.grace);
            self.shares_added.notify_one();
        }
    }

    /// Sends each reply that has waited long enough for further shares, and the requests for withheld ones.
    async fn run_reply_timeouts(&self) -> Infallible {
        loop {
            let next_deadline = self
                .rounds
                .lock()
                .values_mut()
                .filter_map(|relayed| relayed.send_due_replies(self.context.timeouts.grace))
                .min();
            let requests =
                Vec::from_iter(self.rounds.lock().values_mut().flat_map(|relayed| relayed.requests.drain(..)));
            for (server, request) in requests {
                self.context.send_payload(server, Topic::Reply, "share request", encode(&request));
            }
            match next_deadline {
                Some(deadline) => _ = timeout_at(deadline, self.shares_added.notified()).await,
                None => self.shares_added.notified().await,
            }
        }
    }
}
