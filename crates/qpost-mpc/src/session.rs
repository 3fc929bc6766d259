//! One server's state in one attempt: the transcript, and its messages.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use bytes::Bytes;
use qpost_field::{Fp, PackedDealer, get_party_point};
use qpost_protocol::codec::hash_value;
use qpost_protocol::parameters::get_transcript_quorum;
use qpost_protocol::{Digest, ServerId, ServerSet};
use rand::RngExt;
use rand_chacha::ChaCha20Rng;
use serde::Serialize;
use tokio::time::Instant;

use crate::error::require_argument;
use crate::inbox::{Inbox, Kind, TAG_BYTES, encode_message};
use crate::layer::{SessionKeys, SliceWeights};
use crate::{Channel, Event, MpcError, Step, Timeouts, WaitRecord};

const SALT_BYTES: usize = 4;

/// The settings of one attempt. All participants must agree on all but `own_id`, `known_member_count`, `keys`, `lagging_servers`,
/// `slow_upload_rates`, `has_recent_failure`, `timeouts` and `min_bytes_per_second`.
#[derive(Clone)]
pub struct SessionConfig {
    /// This server.
    pub own_id: ServerId,
    /// The servers that receive shares, this one included.
    pub participants: ServerSet,
    /// The participant that fixes dealer sets and assembles coins. It is trusted for progress only.
    pub leader: ServerId,
    /// t, the largest coalition that learns nothing and changes nothing.
    pub threshold: usize,
    /// n, the number of servers that could take part in an attempt with the same inputs.
    pub member_count: usize,
    /// The members of this server's own ledger state, which can be later than that of `member_count`.
    pub known_member_count: usize,
    /// The most servers that any step needs. Each layer waits for that many receivers.
    pub quorum: usize,
    /// Up to `threshold` participants with slow links. They receive seeds instead of shares, and deal last.
    pub light_servers: ServerSet,
    /// Participants that have often been late. Layers wait one tick for them, unless they need them for a quorum.
    pub lagging_servers: ServerSet,
    /// The bytes per second of the participants whose announced uplink is slow. They are certain to delay a layer in which they
    /// deal, so the slowest deal last, and a layer that needs one of them allows for its rate.
    pub slow_upload_rates: BTreeMap<ServerId, u64>,
    /// The holders beyond a quorum that deal at once. See [`get_spare_count`](crate::layer::get_spare_count).
    pub spare_dealer_count: usize,
    /// Rotates the dealers. Consecutive values, such as rounds, spread their work evenly.
    pub dealer_rotation: u32,
    /// Moves servers back in the order of the dealers, or forward if negative. `i8::MAX` is the length of that order.
    pub dealer_delays: BTreeMap<ServerId, i8>,
    /// The weights by which layers divide their dealings, if they do. Any weights are safe. A failed test of products then accuses
    /// no dealer of a slice. A robust session ignores them.
    pub slice_weights: Option<SliceWeights>,
    /// Whether an attempt has recently failed. Layers then wait for so many receivers that `threshold` can go silent.
    pub has_recent_failure: bool,
    /// Whether all holders deal and sign their dealings. That costs up to a third more bytes, and lets the servers
    /// settle omitted dealings and prove wrong ones.
    pub is_robust: bool,
    /// The keys of a robust session.
    pub keys: Arc<SessionKeys>,
    /// Unique to the attempt.
    pub label: Digest,
    /// The timeouts.
    pub timeouts: Timeouts,
    /// The rate of the slowest link that every step waits for. Timeouts start once that link has had time for the step.
    pub min_bytes_per_second: u64,
}

impl SessionConfig {
    /// Returns the number of members such that any two sets of that size have an honest server in common.
    pub fn get_transcript_quorum(&self) -> usize {
        get_transcript_quorum(
            self.member_count.max(self.known_member_count).max(self.participants.len()),
            self.threshold,
        )
    }
}

/// One server's state in one attempt. After an error, every further operation fails.
pub struct Session<C> {
    pub(crate) channel: C,
    pub(crate) inbox: Inbox,
    transcript: Digest,
    failure: Option<MpcError>,
    pub(crate) config: SessionConfig,
    pub(crate) rng: ChaCha20Rng,
    /// The receivers of the latest layer, which the next one waits for.
    pub(crate) latest_receivers: ServerSet,
    /// The participants that were unresponsive at the latest tick. It stays empty in a robust session, which may need every honest server.
    pub(crate) unresponsive_servers: ServerSet,
    /// Some servers, and how many of them the receivers of each layer should include.
    pub(crate) required_holders: (ServerSet, usize),
    /// A layer with fewer receivers fails.
    pub(crate) min_receiver_count: usize,
    /// The fewest live participants with which the attempt can succeed.
    pub(crate) min_live_count: usize,
    /// Whether a layer with slices has stalled, or had a nonzero syndrome. No later one has any.
    pub(crate) has_stalled_slices: bool,
    /// The servers that every server with this transcript knows to be Byzantine. They deal in no further layer.
    pub(crate) convicted: ServerSet,
    pub(crate) trace: Vec<WaitRecord>,
    /// The step of the wait that has yet to end, and its start.
    pub(crate) pending_wait: Option<(Step, Instant)>,
    /// The end of the latest wait, or the start of the session. This server has computed since.
    pub(crate) computation_start: Instant,
    pub(crate) evidence: Evidence,
    /// The servers whose share of some input a correction has changed.
    pub(crate) corrected_dealers: ServerSet,
    /// The sum of the expected transfer times of all waits so far, in milliseconds.
    pub(crate) transfer_millis: Arc<AtomicU64>,
    /// The encoders of this server's dealings, by first lane, lanes, number of seeded shares and skipped participants.
    pub(crate) encoders: BTreeMap<EncoderKey, Arc<PackedDealer>>,
}

type EncoderKey = (usize, usize, usize, ServerSet);

/// What one server has learned about the others in one session.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Evidence {
    /// The servers that are certainly Byzantine.
    pub accused: ServerSet,
}

impl<C: Channel> Session<C> {
    /// Starts an attempt. An invalid `config` is reported by the first operation.
    pub fn new(channel: C, config: SessionConfig, rng: ChaCha20Rng) -> Self {
        let SessionConfig { own_id, participants, leader, threshold, light_servers, is_robust, label, .. } = &config;
        let is_valid =
            participants.contains(*own_id) && participants.contains(*leader) && *threshold < participants.len();
        let message = "participants must include own_id and leader, and number more than threshold";
        Self {
            channel,
            inbox: Inbox::new(participants),
            transcript: hash_value("mpc session", &(label, participants, leader, threshold, light_servers, is_robust)),
            failure: require_argument(is_valid, message).err(),
            rng,
            latest_receivers: participants.clone(),
            unresponsive_servers: ServerSet::default(),
            required_holders: Default::default(),
            min_receiver_count: 0,
            min_live_count: 0,
            has_stalled_slices: false,
            convicted: ServerSet::default(),
            trace: Vec::new(),
            pending_wait: None,
            computation_start: Instant::now(),
            evidence: Evidence::default(),
            corrected_dealers: ServerSet::default(),
            transfer_millis: Arc::default(),
            encoders: BTreeMap::new(),
            config,
        }
    }

    /// Returns the settings of the attempt.
    pub fn get_config(&self) -> &SessionConfig {
        &self.config
    }

    /// Returns what this server has learned about Byzantine servers, whether or not the attempt has failed.
    pub fn get_evidence(&self) -> &Evidence {
        &self.evidence
    }

    /// Returns the servers whose share of some input a correction has changed. That may be the fault of its client.
    pub fn get_corrected_dealers(&self) -> &ServerSet {
        &self.corrected_dealers
    }

    /// Returns a counter of the milliseconds that the steps so far may need at `min_bytes_per_second`. It rises as each begins.
    pub fn get_transfer_counter(&self) -> Arc<AtomicU64> {
        self.transfer_millis.clone()
    }

    /// Returns how long each step so far has waited, and for which servers.
    pub fn get_trace(&self) -> &[WaitRecord] {
        &self.trace
    }

    /// Returns the step and the start of a wait that [`Self::get_trace`] lacks, because it was cancelled.
    pub fn get_pending_wait(&self) -> Option<(Step, Instant)> {
        self.pending_wait
    }

    /// Returns the participants of which a message was dropped because too many of their bytes were unread.
    pub fn get_over_budget_senders(&self) -> &ServerSet {
        &self.inbox.over_budget_senders
    }

    /// Makes the following layers wait for `count` receivers among `candidates`, in addition to the session's quorum.
    pub fn require_holders(&mut self, candidates: ServerSet, count: usize) {
        self.required_holders = (candidates, count);
    }

    /// Replaces [`SessionConfig::quorum`], which can depend on the participants.
    pub fn set_quorum(&mut self, quorum: usize) {
        self.config.quorum = quorum;
    }

    /// Like [`Self::set_quorum`], but a layer fails instead of continuing with fewer receivers. An attempt that cannot commit
    /// then ends early.
    pub fn require_receivers(&mut self, count: usize) {
        (self.config.quorum, self.min_receiver_count) = (count, count);
    }

    /// Makes the leader end the attempt once fewer than `count` participants are connected and responsive. Unlike
    /// [`Self::require_receivers`], it lets servers be late for a layer.
    pub fn require_live_servers(&mut self, count: usize) {
        self.min_live_count = count;
    }

    /// Sets [`SessionConfig::slice_weights`] for the following layers.
    pub fn divide_dealings(&mut self, weights: SliceWeights) {
        self.config.slice_weights = Some(weights);
    }

    /// Returns whether a layer had to be repeated without slices.
    pub fn has_stalled_slices(&self) -> bool {
        self.has_stalled_slices
    }

    /// Accuses `servers`, and bars them from dealing. All servers with this transcript must pass the same ones.
    pub(crate) fn convict_servers(&mut self, servers: &ServerSet) {
        self.convicted = self.convicted.union(servers);
        self.evidence.accused = self.evidence.accused.union(servers);
    }

    /// Returns the hash of the public inputs, dealer sets, coins and opened values so far.
    pub fn get_transcript(&self) -> Digest {
        self.transcript
    }

    /// Adds a public value to the transcript. Servers whose transcripts differ ignore each other.
    pub fn extend_transcript<T: Serialize + ?Sized>(&mut self, value: &T) {
        self.transcript = hash_value("mpc transcript", &(self.transcript, value));
    }

    /// Returns this server's evaluation point.
    pub fn get_own_point(&self) -> Fp {
        get_party_point(self.config.own_id.0)
    }

    /// Returns `result`. On the session's first error, tells the other servers not to wait for this one.
    pub fn abort_on_error<T>(&mut self, result: Result<T, MpcError>) -> Result<T, MpcError> {
        if let (Err(error), None) = (&result, &self.failure) {
            self.failure = Some(error.clone());
            self.channel.cancel_dealings();
            for peer in self.config.participants.iter().filter(|&id| id != self.config.own_id) {
                self.channel.send(peer, Step::Abort, encode_message(Kind::Abort, 0, [0; TAG_BYTES], &[]));
            }
        }
        result
    }

    /// Returns the session's first error, if there was one.
    pub(crate) fn require_running(&self) -> Result<(), MpcError> {
        self.failure.clone().map_or(Ok(()), Err)
    }

    pub(crate) fn is_leader(&self) -> bool {
        self.config.own_id == self.config.leader
    }

    /// The sender's random `salt` keeps a leader from searching for two transcripts with the same short tag.
    fn compute_tag(&self, salt: &[u8]) -> [u8; TAG_BYTES] {
        let hash = blake3::keyed_hash(&self.transcript, salt);
        std::array::from_fn(|index| *salt.get(index).unwrap_or(&hash.as_bytes()[index]))
    }

    pub(crate) fn send_message(&mut self, receiver: ServerId, step: Step, kind: Kind, body: &[u8]) {
        self.send_with(C::send, receiver, step, kind, body);
    }

    /// Sends a dealing, which is useless once its layer is decided.
    pub(crate) fn send_dealing(&mut self, receiver: ServerId, step: Step, body: &[u8]) {
        self.send_with(C::send_dealing, receiver, step, Kind::Shares, body);
    }

    fn send_with(
        &mut self,
        send: fn(&C, ServerId, Step, Vec<u8>),
        receiver: ServerId,
        step: Step,
        kind: Kind,
        body: &[u8],
    ) {
        let own_id = self.config.own_id;
        let salt: [u8; SALT_BYTES] = self.rng.random();
        let payload = encode_message(kind, self.inbox.get_sequence(), self.compute_tag(&salt), body);
        if receiver == own_id {
            self.inbox.insert_payload(own_id, &payload.into());
        } else {
            send(&self.channel, receiver, step, payload);
        }
    }

    pub(crate) fn broadcast_message(&mut self, step: Step, kind: Kind, body: &[u8]) {
        for receiver in self.config.participants.clone().iter() {
            self.send_message(receiver, step, kind, body);
        }
    }

    /// Removes one unread message of `kind` of the current exchange. Its body is `None` if it is another transcript's.
    pub(crate) fn take_message(&mut self, kind: Kind) -> Option<(ServerId, Option<Bytes>)> {
        let (sender, message) = self.inbox.take_message(kind)?;
        Some((sender, (message.tag == self.compute_tag(&message.tag[..SALT_BYTES])).then_some(message.body)))
    }

    /// Adds the public `outcome` of the current exchange to the transcript, and starts the next.
    pub(crate) fn finish_exchange<T: Serialize + ?Sized>(&mut self, outcome: &T) {
        self.extend_transcript(outcome);
        self.inbox.advance_sequence();
    }

    pub(crate) fn store_event(&mut self, event: Event) {
        match event {
            Event::Message(sender, payload) => self.inbox.insert_payload(sender, &payload),
            Event::Disconnected(server) => self.inbox.mark_departed(server),
        };
    }
}

/// Returns the evaluation points of `servers`, in ascending order of identifier.
pub(crate) fn get_server_points(servers: &ServerSet) -> Vec<Fp> {
    servers.iter().map(|id| get_party_point(id.0)).collect()
}

/// Returns the members of `servers` at the ascending `indices`.
pub(crate) fn select_servers(servers: &ServerSet, indices: &[usize]) -> ServerSet {
    servers.iter().enumerate().filter(|(index, _)| indices.binary_search(index).is_ok()).map(|(_, id)| id).collect()
}
