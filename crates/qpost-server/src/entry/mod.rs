//! This server's work as a member of entry committees, and as a key holder that receives from them.

mod backoff;
mod budget;
mod early;
mod forward;
mod grades;
mod listings;
mod migration;
mod priority;
mod reconstruct;
mod relay;
mod release;
mod retention;
mod store;
mod submit;
mod undeliverable;
mod verified;

use std::sync::Arc;

use parking_lot::Mutex;
use qpost_protocol::{Round, ServerId};

pub use self::early::{run_early_forwarding, run_receiver_tracking};
use self::forward::SentBatches;
pub use self::forward::{answer_piece_request, forward_pieces};
pub use self::reconstruct::{
    HeldShares, ReconstructedShares, reconstruct_forwarded_pieces, reconstruct_omitted_submissions,
};
pub use self::relay::{RelayStore, complete_relay, deliver_relayed_share, relay_upload};
use self::release::UndeliverableReporters;
pub use self::release::{deliver_undeliverable_report, release_epochs};
pub use self::retention::restrict_epoch_keys;
pub use self::store::DATABASE_FILE;
pub use self::store::EntryStore;
pub use self::submit::{SubmissionHeader, check_capacity, check_header, find_accepting_epoch, save_submission};
pub use self::undeliverable::report_undeliverable;
use crate::ServerError;
use crate::context::Context;
use crate::inputs::BatchInbox;
use crate::membership::{EpochKeys, Presence};
use crate::transport::RoundQuota;

/// The saved submissions, and what other servers have forwarded of theirs.
pub struct Entry {
    context: Arc<Context>,
    epoch_keys: Arc<EpochKeys>,
    presence: Arc<Presence>,
    pub store: EntryStore,
    pub relay: RelayStore,
    pub forwarded_pieces: BatchInbox,
    pub requested_pieces: BatchInbox,
    verified_shares: verified::VerifiedShares,
    sent_batches: Mutex<SentBatches>,
    piece_request_quota: RoundQuota<ServerId>,
    grade_request_quota: RoundQuota<ServerId>,
    undeliverable: UndeliverableReporters,
    last_submit_round: Mutex<Option<Round>>,
}

impl Entry {
    pub fn open(
        context: Arc<Context>,
        epoch_keys: Arc<EpochKeys>,
        presence: Arc<Presence>,
    ) -> Result<Self, ServerError> {
        Ok(Self {
            store: EntryStore::open(&context.environment, context.id)?,
            context,
            epoch_keys,
            presence,
            verified_shares: Default::default(),
            sent_batches: Default::default(),
            relay: Default::default(),
            forwarded_pieces: Default::default(),
            requested_pieces: Default::default(),
            piece_request_quota: Default::default(),
            grade_request_quota: Default::default(),
            undeliverable: Default::default(),
            last_submit_round: Default::default(),
        })
    }
}
