//! The messages of each other writer of a group, from their parts to the inbox.

use std::ops::RangeInclusive;

use qpost_messaging::messages::{Action, ChunkSet, HistoryEntry, Incoming, Payload};
use qpost_messaging::{Arrival, Watermark};
use qpost_protocol::ClientId;
use qpost_protocol::contact::{Contact, get_ledger_id};
use qpost_protocol::keys::NetworkId;
use qpost_rounds::Directory;
use qpost_store::Erasable;

use super::super::chunks::{StoredChunk, get_chunk_key};
use super::super::{ALL_KEYS, Key, Readable, Records, Table, Transaction, WAITING_CELLS, get_peer_keys};
use crate::error::Result;

/// By group and writer.
const STREAMS: Table<Incoming> = Table::with_version(195, 1);
/// The same, for each stream in which a message waits for a part or a predecessor.
const WAITING_STREAMS: Table<Stream> = Table::with_version(196, 1);
/// By group, writer and message identifier, for every message that has been read.
const GROUP_HISTORY: Table<HistoryEntry> = Table::with_version(197, 1);
/// By [`get_stream_chunk_key`], under the group's text key.
pub(in crate::store) const GROUP_CHUNKS: Table<Erasable<(Stream, StoredChunk)>> = Table::new(198);
/// By inbox index: the identifier and the name of the group to which the message was written.
pub(in crate::store) const INBOX_GROUPS: Table<(ClientId, String)> = Table::with_version(199, 1);

/// The local identifiers of a group and of one of its writers.
type Stream = (ClientId, ClientId);

fn get_stream_key((group, writer): Stream, index: u64) -> Key {
    (group.0.into(), writer.0.into(), index)
}

/// One writer cannot replace the chunk of another.
fn get_stream_chunk_key((group, writer): Stream, chunks: ChunkSet, index: u16) -> Key {
    let (writer_key, id, chunk) = get_chunk_key(writer, chunks, index);
    (u64::from(group.0) << u32::BITS | writer_key, id, chunk)
}

pub(super) fn get_stream_chunk_keys(stream: Stream, chunks: ChunkSet) -> RangeInclusive<Key> {
    get_stream_chunk_key(stream, chunks, 0)..=get_stream_chunk_key(stream, chunks, u16::MAX)
}

impl<Raw: Readable> Records<Raw> {
    /// Returns the groups in which a message waits.
    pub fn list_waiting_groups(&self) -> Result<Vec<ClientId>> {
        let streams = self.list_values(WAITING_STREAMS, ALL_KEYS, usize::MAX)?;
        let mut ids = Vec::from_iter(streams.into_iter().map(|(group, _)| group));
        ids.dedup();
        Ok(ids)
    }

    /// Returns the ledger identifier of each writer of `group` whose messages wait for an earlier one, with their number.
    pub fn list_withheld_counts(&self, group: ClientId) -> Result<Vec<(ClientId, usize)>> {
        let mut counts = Vec::new();
        for stream in self.list_values(WAITING_STREAMS, get_peer_keys(group), usize::MAX)? {
            let count = self.get(STREAMS, get_stream_key(stream, 0))?.unwrap_or_default().count_withheld_messages();
            counts.extend((count > 0).then_some((get_ledger_id(stream.1), count)));
        }
        Ok(counts)
    }

    /// Returns the sets of which `stream` has a chunk.
    pub fn list_stream_chunk_sets(&self, (group, writer): Stream) -> Result<Vec<ChunkSet>> {
        let key = u64::from(group.0) << u32::BITS | u64::from(writer.0);
        let chunks = self.list_erasable(GROUP_CHUNKS, (key, 0, 0)..=(key, u64::MAX, u64::MAX))?;
        let mut sets = Vec::from_iter(chunks.into_iter().map(|(_, chunk)| chunk.chunks));
        sets.dedup();
        Ok(sets)
    }

    /// Returns the lowest row of a cell of `sender` that waits for its turn in the ratchet.
    pub fn find_waiting_row(&self, sender: ClientId) -> Result<Option<u64>> {
        let cells = self.list_values(WAITING_CELLS, get_peer_keys(sender), usize::MAX)?;
        Ok(cells.iter().map(|cell| cell.arrival.row).min())
    }
}

impl Transaction<'_> {
    pub(super) fn store_group_chunk(&mut self, entry: &(Stream, StoredChunk)) -> Result<()> {
        let (stream, chunk) = entry;
        self.insert_text(GROUP_CHUNKS, get_stream_chunk_key(*stream, chunk.chunks, chunk.index), stream.0, entry)
    }

    /// Stores the chunks of `group` under its current text key.
    pub(in crate::store) fn reencrypt_group_chunks(&mut self, group: ClientId) -> Result<()> {
        let first_key = u64::from(group.0) << u32::BITS;
        let keys = (first_key, 0, 0)..=(first_key | u64::from(u32::MAX), u64::MAX, u64::MAX);
        self.list_erasable(GROUP_CHUNKS, keys)?.iter().try_for_each(|entry| self.store_group_chunk(entry))
    }

    /// Runs `function` on `stream`, and applies the actions that it returns.
    fn update_stream(
        &mut self,
        stream: Stream,
        function: impl FnOnce(&mut Self, &mut Incoming) -> Result<Vec<Action>>,
    ) -> Result<()> {
        let key = get_stream_key(stream, 0);
        let old_incoming = self.get(STREAMS, key)?.unwrap_or_default();
        let mut incoming = old_incoming.clone();
        function(self, &mut incoming)?.into_iter().try_for_each(|action| match action {
            Action::StoreChunk { chunks, .. } if self.is_duplicate(stream.0, stream.1, chunks)? => Ok(()),
            Action::StoreChunk { chunks, index, bytes } => {
                self.store_group_chunk(&(stream, StoredChunk { chunks, index, bytes }))
            }
            Action::DiscardChunks(chunks) => self.remove_values(GROUP_CHUNKS, get_stream_chunk_keys(stream, chunks)),
            Action::RecordHistory(id, entry) => self.insert(GROUP_HISTORY, get_stream_key(stream, id.0), &entry),
        })?;
        if incoming == old_incoming {
            return Ok(());
        }
        self.insert(STREAMS, key, &incoming)?;
        if incoming.has_messages() {
            self.insert(WAITING_STREAMS, key, &stream)
        } else {
            self.remove(WAITING_STREAMS, key)
        }
    }

    /// Lets each writer's messages wait for the predecessors that a restart may have lost.
    pub(in crate::store) fn lower_group_floors(&mut self, first_lost_row: u64) -> Result<()> {
        for (group, writer, _) in self.tables.list_keys(STREAMS)? {
            self.update_stream((ClientId(group as u32), ClientId(writer as u32)), |_, incoming| {
                incoming.handle_group_rollback(first_lost_row);
                Ok(Vec::new())
            })?;
        }
        Ok(())
    }

    /// Stores the new chunks of an authenticated `payload` of `writer` to `group`, and pins that writer's key.
    pub fn record_group_payload(
        &mut self,
        (group, writer): (ClientId, &Contact),
        payload: Payload,
        first_sequence: Option<u64>,
        arrival: Arrival,
    ) -> Result<()> {
        let stream = (group, writer.id);
        self.add_contact(writer)?;
        self.update_stream(stream, |records, incoming| {
            incoming.handle_group_payload(payload, first_sequence, arrival, |id| {
                records.get(GROUP_HISTORY, get_stream_key(stream, id.0))
            })
        })
    }

    /// Moves every complete message of group `id` that need not wait any longer to the inbox. `find_watermark` takes the ledger
    /// identifier of a writer. If it returns `None`, no message waits.
    pub fn read_group_messages(
        &mut self,
        id: ClientId,
        (network, directory): (NetworkId, &Directory),
        find_watermark: impl Fn(ClientId) -> Option<Watermark>,
    ) -> Result<()> {
        let group = self.get_group(id)?;
        for stream in self.list_values(WAITING_STREAMS, get_peer_keys(id), usize::MAX)? {
            self.update_stream(stream, |records, incoming| {
                let watermark = find_watermark(get_ledger_id(stream.1));
                incoming.pass_earlier_membership(watermark, group.find_earlier_membership_end(get_ledger_id(stream.1)));
                let (messages, mut actions) = incoming.poll_group_messages(watermark);
                // The gap before a duplicate, which the next message reports.
                let mut deferred_count = 0;
                for mut message in messages {
                    let secret = group.derive_sealing_secret(network);
                    let (group, writer) = (records.get_peer(id)?.contact, records.get_peer(stream.1)?.contact);
                    let chunks = records.list_erasable(GROUP_CHUNKS, get_stream_chunk_keys(stream, message.chunks))?;
                    let bytes = Vec::from_iter(chunks.into_iter().flat_map(|(_, chunk)| chunk.bytes));
                    actions.push(Action::DiscardChunks(message.chunks));
                    let is_revoked = directory.get_revoked().contains(get_ledger_id(writer.id));
                    message.missing_count = message.missing_count.saturating_add(deferred_count);
                    let missing_count = message.missing_count;
                    let (index, _) =
                        records.insert_inbox_message(&secret, (&group, &writer), is_revoked, message, &bytes)?;
                    deferred_count = if index.is_none() { missing_count } else { 0 };
                }
                incoming.defer_missing_count(deferred_count);
                Ok(actions)
            })?;
        }
        Ok(())
    }
}
