//! Requests for decisions, snapshots and missed messages, and the replies to them.

use std::num::NonZeroUsize;
use std::time::Duration;

use bytes::Bytes;
use qpost_protocol::certificate::VoteKind;
use qpost_protocol::codec::{encode, hash_value};
use qpost_protocol::{Digest, ServerId, ServerSet};
use rand::seq::IteratorRandom;
use tokio::time::Instant;

use super::Engine;
use crate::chunks::SnapshotIndex;
use crate::download::SnapshotDownload;
use crate::fetcher::{DownloadPacer, RetryTimer};
use crate::wire::{Content, Decision, Message, RoundSummary};
use crate::{Application, Error, Timeouts, Verdict};

/// The expected number of servers that start to ask one source per vote timeout.
const REQUESTERS_PER_SOURCE: usize = 4;

/// The most vote timeouts by which a request is postponed. It exceeds the propose timeout.
const MAX_STAGGER_TIMEOUTS: usize = 8;

/// One timer per reason for a request, so that a false claim cannot back off the others.
pub struct FetchTimers {
    /// A peer claims a greater height.
    lag: RetryTimer,
    /// The pool has a certificate, but not its block.
    block: RetryTimer,
    /// The pool lacks the proposal or the polka of the current round.
    gap: RetryTimer,
    /// A validator has precommitted a value whose polka the pool lacks.
    lock: RetryTimer,
    /// Any request can be answered with a snapshot, so this limits all of them while one arrives.
    download: DownloadPacer,
    /// The peers that were sent a request at this height, except as further sources of `snapshot`.
    requested_peers: ServerSet,
    snapshot: SnapshotDownload,
}

impl FetchTimers {
    pub fn new(timeouts: &Timeouts) -> Self {
        let create_timer = || RetryTimer::new(timeouts.vote / 2, 4 * timeouts.vote);
        Self {
            lag: create_timer(),
            block: create_timer(),
            gap: create_timer(),
            lock: create_timer(),
            download: DownloadPacer::new(8 * timeouts.vote),
            requested_peers: ServerSet::default(),
            snapshot: SnapshotDownload::new(8 * timeouts.vote),
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        [&self.lag, &self.block, &self.gap, &self.lock].into_iter().filter_map(RetryTimer::get_deadline).min()
    }
}

impl<A: Application> Engine<A> {
    pub(super) fn poll_fetch_timers(&mut self) {
        let (pool, vote_timeout) = (&self.instance.pool, self.config.timeouts.vote);
        let ahead = self.peers.get_ahead().intersection(&self.connected);
        let (gap_sources, lock_holders) = (pool.find_gap_sources(), pool.find_hidden_locks());
        let is_decided = pool.find_decided_value().is_some();
        // With the proposal at hand, the precommits that a faster peer has seen are likely in flight.
        let has_proposal = pool.iter_proposals(pool.get_round()).next().is_some();
        let lag_delay = self.stagger_request(&ahead, if has_proposal { vote_timeout / 4 } else { Duration::ZERO });
        // Once more than a third have the proposal, this server's relay is late.
        let gap_divisor = if pool.validators.exceeds_third(gap_sources.len()) { 4 } else { 2 };
        let gap_delay = self.stagger_request(&gap_sources, vote_timeout / gap_divisor).filter(|_| !is_decided);
        // The next proposer needs the polka before this round ends.
        let is_next_proposer =
            || pool.validators.select_proposer(pool.get_round().saturating_add(1)) == self.config.own_id;
        let lock_delay = self.stagger_request(&lock_holders, vote_timeout / 4);
        let lock_delay = lock_delay.map(|delay| if is_next_proposer() { vote_timeout / 4 } else { delay });

        let timers = &mut self.instance.fetch_timers;
        let is_block_due = timers.block.poll_timer(is_decided.then_some(Duration::ZERO));
        for (is_due, sources) in [
            (timers.gap.poll_timer(gap_delay) || is_block_due, gap_sources),
            (timers.lag.poll_timer(lag_delay), ahead),
            (timers.lock.poll_timer(lock_delay), lock_holders),
        ] {
            if is_due {
                self.send_request(&sources);
                self.request_chunks();
            }
        }
    }

    /// Returns the wait before the first request to one of `sources`, or `None` if there is none. Every server may lack
    /// the same data, so while the sources are few, the servers ask in groups that are a vote timeout apart.
    fn stagger_request(&self, sources: &ServerSet, min_delay: Duration) -> Option<Duration> {
        let group_size = NonZeroUsize::new(REQUESTERS_PER_SOURCE * sources.len())?;
        let pool = &self.instance.pool;
        let digest = hash_value("request order", &(pool.validators.height, pool.get_round(), self.config.own_id));
        let rank = usize::from(u16::from_le_bytes([digest[0], digest[1]])) % pool.validators.members.len();
        Some(min_delay + self.config.timeouts.vote * (rank / group_size).min(MAX_STAGGER_TIMEOUTS) as u32)
    }

    /// Asks one of `candidates` for all that this server lacks.
    pub(super) fn send_request(&mut self, candidates: &ServerSet) {
        let (timers, senders) = (&mut self.instance.fetch_timers, self.mesh.get_large_frame_senders());
        let senders = senders.union(&timers.snapshot.get_targets().intersection(&self.connected));
        if !timers.download.try_start_download(!senders.intersection(&timers.requested_peers).is_empty()) {
            return;
        }
        let candidates = candidates
            .difference(&senders)
            .intersection(&self.get_connected_peers())
            .difference(&self.instance.faulty_peers);
        if let Some(peer) = self.fetcher.select_peer(&candidates, &mut self.rng) {
            self.instance.fetch_timers.requested_peers.insert(peer);
            self.mesh.permit_large_frame(peer, self.config.topic);
            self.request_successors(peer);
        }
    }

    fn request_successors(&mut self, peer: ServerId) {
        let summaries = self.instance.pool.summarize_rounds();
        self.fetcher.await_reply(peer);
        self.send_message(peer, &Message::Request { height: self.get_height(), summaries });
    }

    fn request_chunks(&mut self) {
        for (peer, digests) in self.instance.fetch_timers.snapshot.list_requests(&self.connected) {
            self.send_message(peer, &Message::ChunkRequest(digests));
        }
    }

    /// Records the `index` of `from`, and asks further peers that are ahead for theirs.
    async fn receive_index(&mut self, from: ServerId, index: SnapshotIndex) -> Result<(), Error> {
        let FetchTimers { snapshot, requested_peers, .. } = &mut self.instance.fetch_timers;
        snapshot.record_index(from, index, requested_peers.contains(from));
        let helper_count = snapshot.count_free_helpers(&self.connected);
        let candidates = self.peers.get_ahead().intersection(&self.connected).difference(&snapshot.get_sources());
        for helper in candidates.difference(requested_peers).iter().sample(&mut self.rng, helper_count) {
            self.instance.fetch_timers.snapshot.add_source(helper);
            self.request_successors(helper);
        }
        self.continue_download().await
    }

    /// Installs a complete snapshot, and otherwise requests further chunks.
    async fn continue_download(&mut self) -> Result<(), Error> {
        while let Some((target, snapshot)) = self.instance.fetch_timers.snapshot.take_snapshot() {
            self.import_snapshot(target, snapshot).await?;
        }
        self.request_chunks();
        Ok(())
    }

    pub(super) async fn receive_chunks(&mut self, from: ServerId, chunks: Option<Vec<Bytes>>) -> Result<(), Error> {
        let snapshot = &mut self.instance.fetch_timers.snapshot;
        match chunks {
            Some(chunks) if snapshot.record_chunks(from, &chunks) => self.continue_download().await?,
            None if snapshot.try_renew_index(from) => self.request_successors(from),
            _ => {}
        }
        Ok(())
    }

    pub(super) async fn answer_chunk_request(&mut self, from: ServerId, digests: Vec<Digest>) -> Result<(), Error> {
        if self.peers.is_reply_allowed(from) {
            let chunks = self.store.read_chunks(digests).await?;
            self.send_reply(from, &Message::Chunks(chunks));
        }
        Ok(())
    }

    fn send_reply(&mut self, to: ServerId, message: &Message) {
        let payload = encode(message);
        self.peers.charge_reply(to, payload.len());
        self.mesh.send_bulk(to, self.config.topic, payload.into());
    }

    pub(super) async fn answer_request(
        &mut self,
        from: ServerId,
        known_height: u64,
        summaries: &[RoundSummary],
    ) -> Result<(), Error> {
        let height = self.get_height();
        self.peers.set_height(from, known_height);
        if !self.peers.is_reply_allowed(from) {
            return Ok(());
        }
        let content = match known_height.cmp(&height) {
            std::cmp::Ordering::Less => self.store.read_successors(known_height).await?,
            std::cmp::Ordering::Equal => Content::Difference(self.instance.pool.compute_difference(summaries)),
            std::cmp::Ordering::Greater => Content::Empty,
        };
        self.send_reply(from, &Message::Reply { height, content });
        Ok(())
    }

    pub(super) async fn receive_reply(&mut self, from: ServerId, height: u64, content: Content) -> Result<(), Error> {
        if !self.fetcher.is_pending(from) {
            return Ok(());
        }
        let initial_height = self.get_height();
        self.peers.set_height(from, height);
        match content {
            Content::Empty => {}
            Content::Decisions(decisions) => self.import_decisions(from, decisions).await?,
            Content::Snapshot(snapshot) => self.import_snapshot(from, snapshot).await?,
            Content::Index(index) => self.receive_index(from, index).await?,
            Content::Difference(difference) => {
                let result = self.instance.pool.merge_difference(&difference, &mut self.application);
                self.record_verification(from, result);
            }
        }
        self.fetcher.record_reply(from, self.get_height() > initial_height);
        Ok(())
    }

    async fn import_decisions(&mut self, from: ServerId, decisions: Vec<Decision>) -> Result<(), Error> {
        for decision in decisions {
            let Decision { certificate, block } = &decision;
            if certificate.height != self.get_height() + 1 {
                continue;
            }
            let result = self.instance.pool.verify_quorum(VoteKind::Precommit, certificate).map(drop);
            if result.is_err() {
                self.record_verification(from, result);
                break;
            }
            let verdict = self.application.evaluate_block(block);
            if !matches!(verdict, Verdict::Valid { value_id, .. } if value_id == certificate.value_id) {
                tracing::warn!(peer = %from, height = certificate.height, "peer's block does not match its certificate");
                break;
            }
            self.store.append_decision(decision.clone()).await?;
            self.apply_decision(&decision).await?;
        }
        Ok(())
    }

    pub(super) async fn import_snapshot(&mut self, from: ServerId, snapshot: Bytes) -> Result<(), Error> {
        if let Err(reason) = self.application.install_snapshot(&snapshot) {
            tracing::debug!(peer = %from, reason, "peer's snapshot is outdated or not authentic");
            return Ok(());
        }
        let height = self.application.get_height();
        match height.cmp(&self.get_height()) {
            std::cmp::Ordering::Less => {
                Err(Error::Application { height, reason: "install_snapshot lowered the height" })
            }
            // A new instance of the same height would forget this server's votes.
            std::cmp::Ordering::Equal => Ok(()),
            std::cmp::Ordering::Greater => {
                tracing::info!(peer = %from, height, "installed a ledger snapshot");
                // The application may have ignored parts of `snapshot`, and does not verify what the disk holds.
                self.store.write_snapshot(height, self.application.export_snapshot().into()).await?;
                self.start_instance()
            }
        }
    }
}
