//! The chunks of the received messages that have not been shown.

use std::ops::RangeInclusive;

use qpost_messaging::messages::ChunkSet;
use qpost_protocol::ClientId;
use qpost_store::Erasable;
use serde::{Deserialize, Serialize};

use super::{Key, Table, Transaction, get_peer_keys};
use crate::error::Result;

/// By peer, message identifier, and sealing with index. This client's own key opens them, so they are erasable like texts.
pub(super) const CHUNKS: Table<Erasable<StoredChunk>> = Table::new(152);

#[derive(Serialize, Deserialize)]
pub(super) struct StoredChunk {
    pub chunks: ChunkSet,
    pub index: u16,
    pub bytes: Vec<u8>,
}

pub(super) fn get_chunk_key(peer: ClientId, chunks: ChunkSet, index: u16) -> Key {
    (peer.0.into(), chunks.id.0, chunks.sealing.to_number() << u16::BITS | u64::from(index))
}

fn get_chunk_keys(peer: ClientId, chunks: ChunkSet) -> RangeInclusive<Key> {
    get_chunk_key(peer, chunks, 0)..=get_chunk_key(peer, chunks, u16::MAX)
}

impl Transaction<'_> {
    pub(super) fn store_chunk(&mut self, peer: ClientId, chunk: &StoredChunk) -> Result<()> {
        self.insert_text(CHUNKS, get_chunk_key(peer, chunk.chunks, chunk.index), peer, chunk)
    }

    pub(super) fn remove_chunks(&mut self, peer: ClientId, chunks: ChunkSet) -> Result<()> {
        self.remove_values(CHUNKS, get_chunk_keys(peer, chunks))
    }

    /// Removes `chunks`, and returns their concatenation.
    pub(super) fn take_chunks(&mut self, peer: ClientId, chunks: ChunkSet) -> Result<Vec<u8>> {
        let stored_chunks = self.list_erasable(CHUNKS, get_chunk_keys(peer, chunks))?;
        self.remove_chunks(peer, chunks)?;
        Ok(stored_chunks.into_iter().flat_map(|chunk| chunk.bytes).collect())
    }

    /// Stores the chunks from `peer` under its current text key.
    pub(super) fn reencrypt_chunks(&mut self, peer: ClientId) -> Result<()> {
        self.list_erasable(CHUNKS, get_peer_keys(peer))?.iter().try_for_each(|chunk| self.store_chunk(peer, chunk))
    }
}
