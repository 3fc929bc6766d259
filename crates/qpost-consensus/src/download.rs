//! The download of a snapshot's [chunks](crate::chunks) from several peers at once.
//!
//! Each *source* sends the index of its own snapshot. Those of a few sources are *targets*, and every source is asked for the
//! chunks that its index has in common with one. An index is unverified, so targets are added until one is installed.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use qpost_protocol::wire::MAX_SNAPSHOT_BYTES;
use qpost_protocol::{Digest, ServerId, ServerSet};
use tokio::time::Instant;

use crate::chunks::{BATCH_BYTES, MAX_CHUNK_BYTES, MIN_CHUNK_BYTES, SnapshotIndex, hash_chunk};

/// The most sources that are no targets. A busy peer has an eighth of its rate for chunks, so these fill a link of that rate.
const MAX_HELPERS: usize = 12;
/// The most targets. It bounds the memory.
const MAX_TARGETS: usize = 4;
/// The most sources that are asked for one chunk at once. The second replaces a slow one at the end.
const MAX_CHUNK_REQUESTS: usize = 2;

struct Source {
    /// Empty until the peer has sent it.
    index: SnapshotIndex,
    /// The chunks of the latest request that have not arrived, and the time of that request.
    request: Option<(Vec<Digest>, Instant)>,
    timeout: Duration,
    /// When it was last asked for a newer index.
    renewal_time: Option<Instant>,
}

/// A chunk of a target that has not arrived.
struct MissingChunk {
    /// The position in `targets` of the first that has it.
    target_rank: usize,
    length: usize,
    /// The sources whose index has it.
    holders: ServerSet,
}

pub struct SnapshotDownload {
    min_timeout: Duration,
    sources: BTreeMap<ServerId, Source>,
    /// Oldest first.
    targets: Vec<ServerId>,
    chunks: BTreeMap<Digest, Bytes>,
    missing_chunks: BTreeMap<Digest, MissingChunk>,
}

fn is_index_valid(index: &SnapshotIndex) -> bool {
    let has_valid_lengths = index.split_last().is_some_and(|(last, others)| {
        last.1 <= MAX_CHUNK_BYTES
            && others.iter().all(|(_, length)| (MIN_CHUNK_BYTES..=MAX_CHUNK_BYTES).contains(length))
    });
    has_valid_lengths && index.iter().map(|&(_, length)| length as u64).sum::<u64>() <= MAX_SNAPSHOT_BYTES as u64
}

impl SnapshotDownload {
    /// Creates a download whose requests are repeated after `min_timeout` or later.
    pub fn new(min_timeout: Duration) -> Self {
        let (sources, targets, chunks, missing_chunks) = Default::default();
        Self { min_timeout, sources, targets, chunks, missing_chunks }
    }

    pub fn get_targets(&self) -> ServerSet {
        self.targets.iter().copied().collect()
    }

    pub fn get_sources(&self) -> ServerSet {
        self.sources.keys().copied().collect()
    }

    /// Removes the sources that are neither targets nor `connected`, and returns how many may be added.
    pub fn count_free_helpers(&mut self, connected: &ServerSet) -> usize {
        self.sources.retain(|id, _| connected.contains(*id) || self.targets.contains(id));
        (MAX_HELPERS + self.targets.len()).saturating_sub(self.sources.len())
    }

    /// Makes `peer` a source whose index is awaited, unless it is one.
    pub fn add_source(&mut self, peer: ServerId) {
        self.sources.entry(peer).or_insert(Source {
            index: Vec::new(),
            request: None,
            timeout: self.min_timeout,
            renewal_time: None,
        });
    }

    /// Records the `index` of `peer`, which becomes a target if `is_target`. A further target displaces the least advanced one.
    pub fn record_index(&mut self, peer: ServerId, index: SnapshotIndex, is_target: bool) {
        if !is_index_valid(&index) {
            return;
        }
        if is_target && !self.targets.contains(&peer) {
            if self.targets.len() == MAX_TARGETS {
                let compute_progress = |id: &ServerId| {
                    let index = &self.sources[id].index;
                    index.iter().filter(|(digest, _)| self.chunks.contains_key(digest)).count() * 1000 / index.len()
                };
                let displaced = self.targets.iter().copied().min_by_key(compute_progress);
                self.targets.retain(|&id| Some(id) != displaced);
                self.sources.retain(|&id, _| Some(id) != displaced);
            }
            self.add_source(peer);
            self.targets.push(peer);
        }
        if let Some(source) = self.sources.get_mut(&peer) {
            (source.index, source.request) = (index, None);
            self.update_missing_chunks();
        }
    }

    /// Keeps only the chunks of the targets, and lists those that are missing.
    fn update_missing_chunks(&mut self) {
        let mut old_chunks = std::mem::take(&mut self.chunks);
        self.missing_chunks.clear();
        for (target_rank, id) in self.targets.iter().enumerate() {
            for &(digest, length) in &self.sources[id].index {
                self.chunks.extend(old_chunks.remove_entry(&digest));
                if !self.chunks.contains_key(&digest) {
                    let chunk = MissingChunk { target_rank, length, holders: ServerSet::default() };
                    let chunk = self.missing_chunks.entry(digest).or_insert(chunk);
                    // A false length of an earlier target must not make the true chunk too long.
                    chunk.length = chunk.length.max(length);
                }
            }
        }
        for (&id, source) in &self.sources {
            for (digest, _) in &source.index {
                self.missing_chunks.get_mut(digest).into_iter().for_each(|chunk| _ = chunk.holders.insert(id));
            }
        }
    }

    /// Stores those of `chunks` that are missing. Returns whether they end the request to `peer`.
    pub fn record_chunks(&mut self, peer: ServerId, chunks: &[Bytes]) -> bool {
        let Some(source) = self.sources.get_mut(&peer) else { return false };
        for chunk in chunks {
            let digest = hash_chunk(chunk);
            source.request.iter_mut().for_each(|(digests, _)| digests.retain(|other| *other != digest));
            if self.missing_chunks.get(&digest).is_some_and(|missing| chunk.len() <= missing.length) {
                self.missing_chunks.remove(&digest);
                self.chunks.insert(digest, chunk.clone());
            }
        }
        let Some((_, start_time)) = source.request.take_if(|(digests, _)| digests.is_empty()) else { return false };
        source.timeout = self.min_timeout.max(2 * start_time.elapsed());
        true
    }

    /// Returns whether `peer`, which lacks a requested chunk, may be asked for its index now. It may once per `min_timeout`.
    pub fn try_renew_index(&mut self, peer: ServerId) -> bool {
        let is_due = |source: &&mut Source| source.renewal_time.is_none_or(|time| time.elapsed() >= self.min_timeout);
        self.sources.get_mut(&peer).filter(is_due).map(|source| source.renewal_time = Some(Instant::now())).is_some()
    }

    /// Removes a target whose chunks have all arrived, and returns it with its snapshot, unless its index has false lengths.
    pub fn take_snapshot(&mut self) -> Option<(ServerId, Bytes)> {
        let is_complete =
            |id: &ServerId| self.sources[id].index.iter().all(|(digest, _)| self.chunks.contains_key(digest));
        let peer = self.targets.remove(self.targets.iter().position(is_complete)?);
        let index = self.sources.remove(&peer)?.index;
        let find_chunk =
            |(digest, length): &(Digest, usize)| Some(&self.chunks[digest][..]).filter(|chunk| chunk.len() == *length);
        Some((peer, index.iter().map(find_chunk).collect::<Option<Vec<_>>>()?.concat().into()))
    }

    /// Returns a new request for each of the `connected` sources that has none, or whose last one has timed out.
    pub fn list_requests(&mut self, connected: &ServerSet) -> Vec<(ServerId, Vec<Digest>)> {
        let (mut request_counts, mut requests) = (BTreeMap::<Digest, usize>::new(), Vec::new());
        for source in self.sources.values_mut() {
            if source.request.take_if(|(_, start_time)| start_time.elapsed() >= source.timeout).is_some() {
                source.timeout *= 2;
            }
            let digests = source.request.iter().flat_map(|(digests, _)| digests);
            digests.for_each(|&digest| *request_counts.entry(digest).or_default() += 1);
        }
        // A source that has timed out chooses last, so that two silent ones cannot keep a chunk from the others.
        let mut sources = Vec::from_iter(&mut self.sources);
        sources.sort_by_key(|(_, source)| source.timeout);
        for (&id, source) in
            sources.into_iter().filter(|(id, source)| connected.contains(**id) && source.request.is_none())
        {
            let offered = self.missing_chunks.iter().filter(|(_, chunk)| chunk.holders.contains(id));
            // The chunks that few sources have are first, since the others cannot take them over.
            let mut candidates = Vec::from_iter(offered.map(|(digest, chunk)| {
                (request_counts.get(digest).copied().unwrap_or(0), chunk.target_rank, chunk.holders.len(), *digest)
            }));
            candidates.retain(|&(request_count, ..)| request_count < MAX_CHUNK_REQUESTS);
            candidates.sort_unstable();
            let (mut digests, mut byte_count) = (Vec::new(), 0);
            for (.., digest) in candidates {
                if byte_count >= BATCH_BYTES {
                    break;
                }
                byte_count += self.missing_chunks[&digest].length.max(MIN_CHUNK_BYTES);
                *request_counts.entry(digest).or_default() += 1;
                digests.push(digest);
            }
            if !digests.is_empty() {
                source.request = Some((digests.clone(), Instant::now()));
                requests.push((id, digests));
            }
        }
        requests
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng as _, SeedableRng};

    use super::*;
    use crate::chunks::ChunkedSnapshot;

    const TIMEOUT: Duration = Duration::from_secs(1);

    /// Returns a snapshot with a prefix that depends on `variant`, and 1 MB that `seed` determines.
    fn create_snapshot(seed: u64, variant: u8) -> ChunkedSnapshot {
        let mut content = vec![variant; (1 << 20) + 100 * usize::from(variant)];
        qpost_runtime::Rng::seed_from_u64(seed).fill_bytes(&mut content[100 * usize::from(variant)..]);
        ChunkedSnapshot::new(1, content.into())
    }

    /// Returns the download from `snapshots`, of which the first `target_count` are targets.
    fn start_download(snapshots: &[ChunkedSnapshot], target_count: u16) -> SnapshotDownload {
        let mut download = SnapshotDownload::new(TIMEOUT);
        for (id, snapshot) in (0..).zip(snapshots) {
            download.add_source(ServerId(id));
            download.record_index(ServerId(id), snapshot.index.clone(), id < target_count);
        }
        download
    }

    /// Answers the requests of one second. Returns the bytes of each source.
    async fn answer_requests(
        download: &mut SnapshotDownload,
        snapshots: &[ChunkedSnapshot],
        find_chunks: impl Fn(ServerId, Vec<Bytes>) -> Vec<Bytes>,
    ) -> Vec<usize> {
        let mut byte_counts = vec![0; snapshots.len()];
        for _ in 0..100 {
            for (id, digests) in download.list_requests(&download.get_sources()) {
                let chunks = find_chunks(id, snapshots[usize::from(id.0)].find_chunks(&digests).unwrap());
                byte_counts[usize::from(id.0)] += chunks.iter().map(Bytes::len).sum::<usize>();
                download.record_chunks(id, &chunks);
            }
        }
        tokio::time::advance(TIMEOUT).await;
        byte_counts
    }

    #[tokio::test(start_paused = true)]
    async fn sources_with_shifted_snapshots_each_send_a_part() {
        let snapshots = [1, 2, 3, 4].map(|variant| create_snapshot(1, variant));
        let mut download = start_download(&snapshots, 1);
        let byte_counts = answer_requests(&mut download, &snapshots, |_, chunks| chunks).await;
        assert!(byte_counts.iter().all(|count| (200_000..400_000).contains(count)), "byte_counts is {byte_counts:?}");
        assert_eq!(download.take_snapshot(), Some((ServerId(0), snapshots[0].content.clone())));
    }

    #[tokio::test(start_paused = true)]
    async fn silent_and_altering_sources_and_a_false_target_do_not_stop_the_download() {
        let snapshots = [(2, 1), (1, 2), (1, 3), (1, 4), (1, 5)].map(|(seed, variant)| create_snapshot(seed, variant));
        let mut download = start_download(&snapshots, 2);
        let alter_chunks = |id: ServerId, chunks: Vec<Bytes>| match id.0 {
            1 => chunks,
            2 => chunks.iter().map(|chunk| chunk.slice(1..)).collect(),
            _ => Vec::new(),
        };
        for _ in 0..2 {
            answer_requests(&mut download, &snapshots, alter_chunks).await;
        }
        assert_eq!(download.take_snapshot(), Some((ServerId(1), snapshots[1].content.clone())));
    }

    #[tokio::test(start_paused = true)]
    async fn further_targets_displace_no_advanced_one_and_a_new_index_keeps_its_chunks() {
        let snapshots = [create_snapshot(1, 1)];
        let mut download = start_download(&snapshots, 1);
        answer_requests(&mut download, &snapshots, |_, chunks| chunks).await;
        (1..9).for_each(|id| download.record_index(ServerId(id), create_snapshot(2, 1).index, true));
        assert_eq!(download.get_sources(), [0, 6, 7, 8].map(ServerId).into_iter().collect());
        let snapshots = [create_snapshot(1, 2)];
        assert_eq!([0, 0, 1].map(|id| download.try_renew_index(ServerId(id))), [true, false, false]);
        download.record_index(ServerId(0), snapshots[0].index.clone(), false);
        assert!(download.missing_chunks.values().filter(|chunk| chunk.target_rank == 0).count() <= 2);
    }

    #[test]
    fn fuzz_no_index_yields_more_than_its_lengths() {
        let chunk = Bytes::from(vec![7; MIN_CHUNK_BYTES]);
        let index: SnapshotIndex = vec![(hash_chunk(&chunk), chunk.len()); 3];
        qpost_simulation::fuzz_values(&[index], 500, |index| {
            let mut download = SnapshotDownload::new(TIMEOUT);
            download.record_index(ServerId(0), index.clone(), true);
            download.list_requests(&download.get_sources());
            download.record_chunks(ServerId(0), std::slice::from_ref(&chunk));
            if let Some((_, snapshot)) = download.take_snapshot() {
                assert_eq!(snapshot.len(), index.iter().map(|(_, length)| length).sum::<usize>());
            }
        });
    }
}
