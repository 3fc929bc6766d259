//! A snapshot as chunks whose boundaries follow from their content. The snapshots of two servers have different heights and
//! certificates, but most of their chunks are equal.

use std::collections::BTreeMap;

use bytes::Bytes;
use fastcdc::v2020::FastCDC;
use qpost_protocol::Digest;

/// The least length of each chunk but the last, their mean length, and the greatest.
pub const MIN_CHUNK_BYTES: usize = 4 << 10;
const MEAN_CHUNK_BYTES: usize = 16 << 10;
pub const MAX_CHUNK_BYTES: usize = 64 << 10;

/// A request for chunks, and its answer, end with the chunk that reaches this length.
pub const BATCH_BYTES: usize = 48 << 10;

/// The digest and the length of each chunk of a snapshot, in order.
pub type SnapshotIndex = Vec<(Digest, usize)>;

pub fn hash_chunk(chunk: &[u8]) -> Digest {
    blake3::hash(chunk).into()
}

/// The snapshot that a server offers to its peers.
pub struct ChunkedSnapshot {
    pub height: u64,
    pub content: Bytes,
    pub index: SnapshotIndex,
    chunks: BTreeMap<Digest, Bytes>,
}

impl ChunkedSnapshot {
    pub fn new(height: u64, content: Bytes) -> Self {
        let (mut index, mut chunks) = (Vec::new(), BTreeMap::new());
        for chunk in FastCDC::new(&content, MIN_CHUNK_BYTES, MEAN_CHUNK_BYTES, MAX_CHUNK_BYTES) {
            let chunk = content.slice(chunk.offset..chunk.offset + chunk.length);
            let digest = hash_chunk(&chunk);
            index.push((digest, chunk.len()));
            chunks.insert(digest, chunk);
        }
        Self { height, content, index, chunks }
    }

    /// Returns one batch of the chunks with `digests`, or `None` if it lacks one of that batch.
    pub fn find_chunks(&self, digests: &[Digest]) -> Option<Vec<Bytes>> {
        let (mut chunks, mut byte_count) = (Vec::new(), 0);
        for digest in digests {
            if byte_count >= BATCH_BYTES {
                break;
            }
            let chunk = self.chunks.get(digest)?;
            byte_count += chunk.len();
            chunks.push(chunk.clone());
        }
        Some(chunks)
    }
}
