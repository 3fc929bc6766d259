//! Steps 9 and 10: clients read their mailboxes and poll the dropbox, through a gateway.

mod fetches;
mod headers;
mod mailbox;
mod poll_manifest;
mod polls;
mod replies;
mod row_reader;
mod spare_shares;

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use qpost_dropbox::Dropbox;
use qpost_protocol::epoch::Epoch;
use qpost_protocol::poll::FetchUpload;
use qpost_protocol::reply::ReplyEncoding;
use qpost_protocol::wire::{Refusal, Response};
use qpost_protocol::{ClientId, Round, SubmissionId};
use tokio::sync::mpsc;

pub use self::mailbox::run_mailbox_reads;
pub use self::polls::run_polls;
pub use self::replies::deliver_reply_message;
use self::replies::{RawReplyQueue, ReplyCollector};
use self::spare_shares::SpareShares;
use crate::attempt::{AttemptDriver, BatchInbox};
use crate::context::Context;
use crate::entry::find_accepting_epoch;
use crate::membership::EpochKeys;

/// The rounds after its own for which a fetch can still get replies.
const REPLY_ROUNDS: Round = 2;

/// A fetch that a client has given to this gateway.
struct RelayedFetch {
    epoch: Arc<Epoch>,
    upload: FetchUpload,
    encoding: ReplyEncoding,
    /// The connection on which the fetch arrived.
    responses: mpsc::Sender<Response>,
}

/// The fetches of one round, and the shares of their replies.
#[derive(Default)]
struct RelayedRound {
    fetches: BTreeMap<ClientId, RelayedFetch>,
    is_forwarded: bool,
    replies: ReplyCollector,
}

/// This server's work as the gateway of some clients, and as a key holder that answers fetches.
pub struct Polls {
    context: Arc<Context>,
    epoch_keys: Arc<EpochKeys>,
    dropbox: Dropbox,
    pub driver: AttemptDriver,
    pub forwarded_fetches: BatchInbox,
    rounds: Mutex<BTreeMap<Round, RelayedRound>>,
    raw_replies: RawReplyQueue,
    spare_shares: SpareShares,
}

impl Polls {
    pub fn new(context: Arc<Context>, epoch_keys: Arc<EpochKeys>, dropbox: Dropbox, driver: AttemptDriver) -> Self {
        let (forwarded_fetches, rounds, raw_replies, spare_shares) = Default::default();
        Self { context, epoch_keys, dropbox, driver, forwarded_fetches, rounds, raw_replies, spare_shares }
    }

    /// Keeps a fetch until its round's deadline. Its replies go to `responses`.
    pub fn accept_fetch(
        &self,
        id: SubmissionId,
        epoch: u64,
        upload: FetchUpload,
        encoding: ReplyEncoding,
        responses: mpsc::Sender<Response>,
    ) -> Result<(), Refusal> {
        let (view, current_round) = (self.context.get_view(), self.context.get_round());
        if id.round.abs_diff(current_round) > 1 {
            return Err(Refusal::WrongRound);
        }
        let accepting_epoch = find_accepting_epoch(&view.state, epoch, id.round)?;
        if !view.get_committees(accepting_epoch).is_serving(self.context.id, id.client)
            || !upload.is_well_formed(accepting_epoch, id)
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
            .insert(id.client, RelayedFetch { epoch: Arc::clone(accepting_epoch), upload, encoding, responses });
        Ok(())
    }
}
