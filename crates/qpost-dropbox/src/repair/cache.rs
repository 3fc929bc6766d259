//! The assignment of chunks to decoders, and each decoder's cache of decoded chunks.
//!
//! Decoding downloads k shares. The cache makes that a one-time cost, after which the share of any server costs one
//! transfer. Its files can be deleted at any time.
//!
//! A file has the first and the end row within its chunk (2 bytes each), and then each lane's values and their checksum.

use std::convert::Infallible;
use std::io;
use std::ops::Range;

use qpost_field::{Elements, Fp, Matrix, add_scaled, decode_elements, encode_elements, get_party_point};
use qpost_protocol::code::Code;
use qpost_protocol::codec::encode;
use qpost_protocol::{ServerId, ServerSet};
use qpost_runtime::Disk;
use twox_hash::XxHash3_64;

use super::message::{Span, get_chunk_rows};
use super::{Context, DecoderSlots, RepairView};
use crate::DropboxError;
use crate::store::split_rows;

/// The decoders of a chunk. A later one is asked only when the earlier ones fail.
const DECODERS_PER_CHUNK: usize = 4;
pub(super) const NAME_PREFIX: &str = "dropbox/decoded/";
const CACHE_VERSION: u8 = 3;
const CHECKSUM_BYTES: usize = 8;
const PRUNE_INTERVAL_ROUNDS: u32 = 16;

/// Returns the decoders of `chunk` in order of preference: the owner of its slot, and then the spare ones.
pub(super) fn list_decoders(view: &RepairView, chunk: u64) -> Vec<ServerId> {
    let owner = view.slots.find_owner(chunk).filter(|&owner| view.members.contains(owner));
    let spare_decoders = select_decoders(&view.members, chunk).into_iter().filter(|&server| Some(server) != owner);
    owner.into_iter().chain(spare_decoders).take(DECODERS_PER_CHUNK).collect()
}

/// Returns the spare decoders of `chunk`. Rendezvous hashing moves only the chunks of the server that joins or leaves.
fn select_decoders(members: &ServerSet, chunk: u64) -> Vec<ServerId> {
    let seed = XxHash3_64::oneshot(&chunk.to_le_bytes());
    let compute_score = |server: ServerId| XxHash3_64::oneshot_with_seed(seed, &u64::from(server.0).to_le_bytes());
    let mut scores: Vec<(u64, ServerId)> = members.iter().map(|server| (compute_score(server), server)).collect();
    if scores.len() > DECODERS_PER_CHUNK {
        scores.select_nth_unstable(DECODERS_PER_CHUNK);
        scores.truncate(DECODERS_PER_CHUNK);
    }
    scores.sort_unstable();
    scores.into_iter().map(|(_, server)| server).collect()
}

/// Returns whether `server` is a decoder of `chunk` of `code`. The chunk may be newer than `view`.
pub(super) fn is_decoder(view: &RepairView, server: ServerId, code: Code, chunk: u64) -> bool {
    view.codes.stored_lanes.contains(&code.get_lanes())
        && chunk >= view.rows.start / get_chunk_rows(code)
        && list_decoders(view, chunk).contains(&server)
}

fn get_file_name(code: Code, span: Span) -> String {
    format!("{NAME_PREFIX}{}-{:012}", code.get_lanes(), span.get_chunk(code))
}

/// Returns the code and the chunk of a cache file.
fn parse_file_name(name: &str) -> Option<(Code, u64)> {
    let (lanes, chunk) = name.strip_prefix(NAME_PREFIX)?.split_once('-')?;
    Some((lanes.parse::<usize>().ok()?.try_into().ok()?, chunk.parse().ok()?))
}

/// Returns the checksum of one lane's `content`, which also covers the code and the span of its file.
fn compute_checksum(code: Code, span: Span, lane: usize, content: &[u8]) -> [u8; CHECKSUM_BYTES] {
    (XxHash3_64::oneshot(content) ^ XxHash3_64::oneshot(&encode(&(CACHE_VERSION, code, span, lane)))).to_le_bytes()
}

/// Returns the share of `server` of `span` in `code`, unless the cache lacks a row of `span` or is corrupt. It reads one
/// lane at a time, which stays in the processor's cache.
pub(super) fn load_share(disk: &dyn Disk, code: Code, span: Span, server: ServerId) -> Option<Elements> {
    // Opening an absent file would create it.
    let file = disk.open_file(disk.list_files(&get_file_name(code, span)).ok()?.first()?).ok()?;
    let (mut header, chunk_start) = ([[0; 2]; 2], span.get_chunk(code) * get_chunk_rows(code));
    file.read_at(0, header.as_flattened_mut()).ok()?;
    let [first_row, end_row] = header.map(|offset| chunk_start + u64::from(u16::from_le_bytes(offset)));
    let rows = span.get_rows();
    let has_rows = first_row <= rows.start && (rows.end..=chunk_start + get_chunk_rows(code)).contains(&end_row);
    let cached_span = has_rows.then(|| Span::from_rows(first_row..end_row))?;

    let mut share = vec![Fp::ZERO; cached_span.get_row_count() * code.get_row_elements()];
    let mut slot = vec![0; size_of_val(&share[..]) + CHECKSUM_BYTES];
    for (lane, weight) in code.compute_share_weights(get_party_point(server.0)).into_iter().enumerate() {
        file.read_at((size_of_val(&header) + lane * slot.len()) as u64, &mut slot).ok()?;
        let is_intact = |&(content, checksum): &(&[u8], &[u8; CHECKSUM_BYTES])| {
            *checksum == compute_checksum(code, cached_span, lane, content)
        };
        add_scaled(&mut share, weight, &decode_elements(slot.split_last_chunk().filter(is_intact)?.0).ok()?);
    }
    let [start, end] = [rows.start, rows.end].map(|row| (row - first_row) as usize * code.get_row_elements());
    Some(share[start..end].to_vec().into())
}

/// Caches the verified `lane_values` of `span`, in place of any other span of its chunk.
pub(super) fn save_lane_values(disk: &dyn Disk, code: Code, span: Span, lane_values: &Matrix) -> io::Result<()> {
    let (rows, chunk_start) = (span.get_rows(), span.get_chunk(code) * get_chunk_rows(code));
    let mut content = [rows.start, rows.end].map(|row| ((row - chunk_start) as u16).to_le_bytes()).concat();
    content.reserve_exact(lane_values.iter_rows().map(|values| size_of_val(values) + CHECKSUM_BYTES).sum());
    for (lane, values) in lane_values.iter_rows().enumerate() {
        let start = content.len();
        encode_elements(values, &mut content);
        content.extend(compute_checksum(code, span, lane, &content[start..]));
    }
    disk.replace_file(&get_file_name(code, span), &content)
}

/// Caches the chunks of `rows` that belong to the `slots` of `own_id`, as earlier newcomers would have caused.
/// `decode_rows` returns the lanes x codewords matrix of its rows.
pub fn prefill_cache(
    disk: &dyn Disk,
    code: Code,
    rows: Range<u64>,
    slots: &DecoderSlots,
    own_id: ServerId,
    decode_rows: impl Fn(Range<u64>) -> Result<Matrix, DropboxError>,
) -> Result<(), DropboxError> {
    for (chunk, rows) in split_rows(rows, get_chunk_rows(code)) {
        if slots.find_owner(chunk) == Some(own_id) {
            save_lane_values(disk, code, Span::from_rows(rows.clone()), &decode_rows(rows)?)?;
        }
    }
    Ok(())
}

/// Deletes the cached chunks that have left retention, moved to other decoders, or belong to a deleted code.
pub(super) async fn prune_periodically(context: &Context) -> Infallible {
    loop {
        tokio::time::sleep(context.config.round_duration * PRUNE_INTERVAL_ROUNDS).await;
        let (disk, view, own_id) = (context.environment.disk.clone(), context.get_view(), context.config.own_id);
        // A server that is rejoining is about to get its chunks back.
        if view.members.contains(own_id)
            && let Err(error) = context.environment.run_blocking(move || prune_cache(&*disk, &view, own_id)).await
        {
            tracing::warn!(%error, "cannot prune the cache of decoded dropbox rows");
        }
    }
}

fn prune_cache(disk: &dyn Disk, view: &RepairView, own_id: ServerId) -> io::Result<()> {
    let is_assigned =
        |name: &str| parse_file_name(name).is_some_and(|(code, chunk)| is_decoder(view, own_id, code, chunk));
    disk.list_files(NAME_PREFIX)?.iter().filter(|name| !is_assigned(name)).try_for_each(|name| disk.remove_file(name))
}

#[cfg(test)]
mod tests {
    use qpost_protocol::code::DropboxCodes;
    use qpost_runtime::MemoryDisk;

    use super::*;

    /// Caches `rows` with the row number in every lane, and returns the file name.
    fn save_rows(disk: &MemoryDisk, code: Code, rows: Range<u64>) -> String {
        let (span, row_elements) = (Span::from_rows(rows.clone()), code.get_row_elements());
        let get_row = |_, codeword| Fp::from_u64(rows.start + (codeword / row_elements) as u64);
        let lane_values = Matrix::from_fn(code.get_lanes(), span.get_row_count() * row_elements, get_row);
        save_lane_values(disk, code, span, &lane_values).unwrap();
        get_file_name(code, span)
    }

    #[test]
    fn chunks_are_spread_evenly_and_move_only_to_a_new_member() {
        let (before, after) = ((0..60).map(ServerId).collect(), (0..61).map(ServerId).collect());
        let mut chunk_counts = [0; 61];
        for chunk in 0..6100 {
            let decoder = select_decoders(&after, chunk)[0];
            assert!(decoder == ServerId(60) || decoder == select_decoders(&before, chunk)[0]);
            chunk_counts[usize::from(decoder.0)] += 1;
        }
        assert!(chunk_counts.iter().all(|count| (60..140).contains(count)), "{chunk_counts:?}");
    }

    #[test]
    fn other_rows_and_a_corrupt_truncated_or_misnamed_file_are_a_cache_miss() {
        let (disk, code) = (MemoryDisk::new(), Code::from_lanes(6));
        let load_rows = |rows| load_share(&disk, code, Span::from_rows(rows), ServerId(3));
        let name = save_rows(&disk, code, 7..9);
        assert_eq!(load_rows(8..9), Some(vec![Fp::new(8); code.get_row_elements()].into()));
        assert_eq!([6..8, 8..10].map(load_rows), [None, None]);
        let record = disk.read_file(&name).unwrap().unwrap();
        disk.replace_file(&save_rows(&disk, code, 13..15), &record).unwrap();
        assert!(load_rows(13..15).is_none());
        for offset in (0..record.len()).step_by(937).chain(1..4) {
            let mut corrupt = record.clone();
            corrupt[offset] ^= 1;
            for content in [&corrupt, &record[..offset]] {
                disk.replace_file(&name, content).unwrap();
                assert!(load_rows(7..9).is_none());
            }
        }
    }

    #[test]
    fn pruning_keeps_exactly_the_assigned_chunks_within_retention() {
        let (disk, members) = (MemoryDisk::new(), (0..20).map(ServerId).collect());
        let view = RepairView::new(81..180, members, 4, DropboxCodes::from_lanes(2));
        let mut expected = Vec::new();
        for chunk in 0..100 {
            let name = save_rows(&disk, Code::from_lanes(2), 2 * chunk + 1..2 * chunk + 2);
            save_rows(&disk, Code::from_lanes(1), chunk..chunk + 1);
            expected.extend((chunk >= 40 && list_decoders(&view, chunk).contains(&ServerId(3))).then_some(name));
        }
        disk.replace_file(&format!("{NAME_PREFIX}000000000090"), b"a cache file of 0.1.0").unwrap();
        prune_cache(&disk, &view, ServerId(3)).unwrap();
        assert!(!expected.is_empty());
        assert_eq!(disk.list_files(NAME_PREFIX).unwrap(), expected);
    }
}
