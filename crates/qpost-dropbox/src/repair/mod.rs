//! Restores this server's missing rows from its peers, and helps them to restore theirs. Re-encoding is the repair
//! of one code from the shares of another.
//!
//! A server has three roles at once: the [`requester`] of its own missing rows, the [`responder`] that serves stored
//! shares and fingerprints, and the [`decoder`] of about 1 / n of the rows.

mod cache;
mod channel;
mod codeword;
mod decoder;
mod fetch;
mod limits;
mod message;
mod quorum;
mod requester;
mod responder;
mod runs;
mod schedule;
mod slots;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use qpost_net::{Mesh, Topic, Traffic};
use qpost_protocol::code::DropboxCodes;
use qpost_protocol::{ServerId, ServerSet};
use qpost_runtime::{Environment, RateLimiter, Rng};
use rand::RngExt;
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

pub use self::cache::prefill_cache;
use self::channel::Channel;
pub use self::channel::{RepairHandle, RepairInbox, create_repair_channel};
pub use self::limits::predict_repair_rounds;
use self::limits::{get_download_rate, get_link_download_rate, is_link_sufficient};
pub use self::responder::MAX_REPAIR_PAYLOAD_BYTES;
pub use self::slots::DecoderSlots;
use crate::{Dropbox, DropboxError, Encoding, V1Code};

/// The number of rounds for which a server that sent wrong data is not asked again.
const EXCLUSION_ROUNDS: u32 = 60;
/// The number of rounds for which a server that does not respond is asked last.
const SLOW_SERVER_ROUNDS: u32 = 8;
/// The decoder requests that may be queued or in progress.
const MAX_DECODER_REQUESTS: usize = 1024;

/// What the ledger says about the dropbox.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RepairView {
    /// The rows that are committed and within retention.
    pub rows: Range<u64>,
    /// The current membership.
    pub members: ServerSet,
    /// The first decoder of each chunk.
    pub slots: Arc<DecoderSlots>,
    /// The members that have long been absent, or are excluded. No chunk waits for them.
    pub failed_members: ServerSet,
    /// The number of members that may send wrong data.
    pub threshold: usize,
    /// The codes in use.
    pub codes: DropboxCodes,
    /// The codes of 0.1.0 that servers keep until they have re-encoded its rows.
    pub v1_codes: Vec<V1Code>,
    /// The rows whose cells are lost. Every server replaces them with zeros.
    pub voided_rows: Vec<Range<u64>>,
}

impl RepairView {
    #[cfg(test)]
    fn new(rows: Range<u64>, members: ServerSet, threshold: usize, codes: DropboxCodes) -> Self {
        let (slots, failed_members) = (Arc::new(DecoderSlots::new(&members)), ServerSet::default());
        Self { rows, members, slots, failed_members, threshold, codes, v1_codes: Vec::new(), voided_rows: Vec::new() }
    }

    /// Returns the encodings in which servers keep rows.
    pub fn list_encodings(&self) -> Vec<Encoding> {
        let v1_encodings = self.v1_codes.iter().copied().map(Encoding::V1);
        self.codes.list_stored_codes().into_iter().map(Encoding::Striped).chain(v1_encodings).collect()
    }
}

/// The other traffic to which repair yields.
#[derive(Clone, Debug, Default)]
pub struct NetworkLoad {
    /// Whether a round is past its deadline and not committed. All but the newest rows wait meanwhile.
    pub is_round_active: bool,
    /// Whether this server takes part in a preparation. Like an active round, that slows the downloads of old rows.
    pub is_preparing: bool,
    /// The members with the slowest links. They are asked last, except for the chunks of their slots.
    pub light_servers: ServerSet,
    /// Whether this server must save traffic. It then leaves the chunks of its slots to their next decoders.
    pub prefers_light_work: bool,
}

/// The fixed settings of repair.
pub struct RepairConfig {
    /// This server.
    pub own_id: ServerId,
    /// The mesh topic whose messages go to [`RepairHandle::deliver_message`].
    pub topic: Topic,
    /// The unit of all rate limits and timeouts.
    pub round_duration: Duration,
    /// The rate of this server's downlink.
    pub link_bytes_per_second: u64,
    /// Counts all bytes at this server's sockets.
    pub traffic: Traffic,
    /// Returns the current load.
    pub get_load: Box<dyn Fn() -> NetworkLoad + Send + Sync>,
}

/// Repairs the rows of `view` that `dropbox` lacks, newest first, and serves the repair of other servers.
///
/// Publish a view only after writing the rows that this server obtained by itself. The function returns only if the
/// disk fails; it waits while the disk is full. Dropping the future at any point is safe.
pub async fn run_repair(
    environment: Environment,
    config: RepairConfig,
    dropbox: Dropbox,
    mesh: Mesh,
    inbox: RepairInbox,
    view: watch::Receiver<RepairView>,
) -> Result<Infallible, DropboxError> {
    let mut rng = environment.entropy.create_rng();
    let channel = Channel::new(inbox, mesh, config.topic, rng.random());
    let context = Context {
        environment,
        config,
        dropbox,
        channel,
        view,
        rng: rng.into(),
        excluded: Mutex::default(),
        download_limiter: Mutex::default(),
        batch_failure_time: Mutex::default(),
    };
    let (decoder_sender, decoder_receiver) = mpsc::channel(MAX_DECODER_REQUESTS);
    tokio::select! {
        biased;
        result = requester::repair_missing_rows(&context) => result,
        never = decoder::decode_requested_spans(&context, decoder_receiver) => match never {},
        never = responder::serve_requests(&context, decoder_sender) => match never {},
        never = cache::prune_periodically(&context) => match never {},
    }
}

/// The state that the roles share.
struct Context {
    environment: Environment,
    config: RepairConfig,
    dropbox: Dropbox,
    channel: Channel,
    view: watch::Receiver<RepairView>,
    rng: Mutex<Rng>,
    /// The servers that sent wrong data, with the end of their exclusion.
    excluded: Mutex<BTreeMap<ServerId, Instant>>,
    /// Counts the downloads of the requester and the decoder. Only the requester waits for it.
    download_limiter: Mutex<RateLimiter>,
    /// When the fingerprint of a whole batch last failed to verify it.
    batch_failure_time: Mutex<Option<Instant>>,
}

impl Context {
    fn get_view(&self) -> RepairView {
        self.view.borrow().clone()
    }

    /// Returns k + t, the number of agreeing servers among which k honest ones determine a codeword.
    fn get_quorum(&self, encoding: Encoding) -> usize {
        encoding.get_lanes() + self.view.borrow().threshold
    }

    /// Returns the connected members that are not excluded.
    fn get_usable_servers(&self) -> ServerSet {
        let (mut excluded, now) = (self.excluded.lock(), Instant::now());
        excluded.retain(|_, end| *end > now);
        let connected = self.channel.get_connected().intersection(&self.view.borrow().members);
        connected.difference(&excluded.keys().copied().collect())
    }

    fn is_excluded(&self, server: ServerId) -> bool {
        self.excluded.lock().get(&server).is_some_and(|&end| end > Instant::now())
    }

    /// Returns whether this server serves the chunks of its slots.
    fn is_serving_slots(&self) -> bool {
        let is_link_sufficient = is_link_sufficient(&self.view.borrow(), self.get_link_rate());
        is_link_sufficient && !(self.config.get_load)().prefers_light_work
    }

    /// Returns the most chunks per round that this server's link downloads.
    fn get_link_rate(&self) -> f64 {
        get_link_download_rate(self.config.link_bytes_per_second, self.config.round_duration)
    }

    /// Returns the servers that are asked last, because they have not responded in time.
    fn find_slow_servers(&self) -> ServerSet {
        self.channel.find_slow_peers(self.get_hedge_delay() * 2, self.config.round_duration * SLOW_SERVER_ROUNDS)
    }

    fn exclude_server(&self, server: ServerId, reason: &str) {
        let end = Instant::now() + self.config.round_duration * EXCLUSION_ROUNDS;
        if self.excluded.lock().insert(server, end).is_none() {
            tracing::warn!(%server, reason, "a peer misbehaved, and is excluded from dropbox repair");
        }
    }

    /// Returns the chunks per round that this server downloads at `rate_factor` times the normal rate.
    fn get_download_rate(&self, rate_factor: f64) -> f64 {
        self.get_link_rate().min(rate_factor * get_download_rate(&self.view.borrow()))
    }

    fn charge_download(&self, chunk_count: f64, rate_factor: f64) {
        let round_count = chunk_count / self.get_download_rate(rate_factor);
        self.download_limiter.lock().charge_cost(self.config.round_duration.mul_f64(round_count));
    }

    /// Returns the time after which a peer that has not answered a small request counts as slow.
    fn get_hedge_delay(&self) -> Duration {
        (self.config.round_duration / 32).max(Duration::from_millis(150))
    }

    /// Returns the time after which a requester no longer waits for a response.
    fn get_request_timeout(&self) -> Duration {
        self.get_hedge_delay() * 16
    }
}
