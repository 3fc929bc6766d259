//! The assignment of rows to decoders, and each decoder's cache of decoded rows.
//!
//! Decoding a row downloads k shares. The cache makes that a one-time cost, after which the share of any server costs
//! one transfer, in any code. Its files can be deleted at any time.

use std::convert::Infallible;
use std::io;

use qpost_protocol::codec::{decode_record, encode_record};
use qpost_protocol::{ServerId, ServerSet};
use qpost_runtime::Disk;
use twox_hash::XxHash3_64;

use super::codeword::Codeword;
use super::{Context, RepairView};
use crate::store::list_numbered_files;

/// The decoders of a row. A later one is asked only when the earlier ones fail.
const DECODERS_PER_ROW: usize = 4;
pub(super) const NAME_PREFIX: &str = "dropbox/decoded/";
const CACHE_VERSION: u8 = 1;
const PRUNE_INTERVAL_ROUNDS: u32 = 16;

/// Returns the decoders of `row` in order of preference. Rendezvous hashing moves only the rows of the server that
/// joins or leaves.
pub(super) fn select_decoders(members: &ServerSet, row: u64) -> Vec<ServerId> {
    let row_seed = XxHash3_64::oneshot(&row.to_le_bytes());
    let compute_score = |server: ServerId| XxHash3_64::oneshot_with_seed(row_seed, &u64::from(server.0).to_le_bytes());
    let mut scores: Vec<(u64, ServerId)> = members.iter().map(|server| (compute_score(server), server)).collect();
    scores.sort_unstable();
    scores.into_iter().take(DECODERS_PER_ROW).map(|(_, server)| server).collect()
}

/// Returns whether `server` is a decoder of `row`. The row may be newer than `view`.
pub(super) fn is_decoder(view: &RepairView, server: ServerId, row: u64) -> bool {
    row >= view.rows.start && select_decoders(&view.members, row).contains(&server)
}

fn get_file_name(row: u64) -> String {
    format!("{NAME_PREFIX}{row:012}")
}

/// Returns the cached codeword of `row`, unless it is absent or corrupt.
pub(super) fn load_codeword(disk: &dyn Disk, column_count: usize, row: u64) -> Option<Codeword> {
    let record = disk.read_file(&get_file_name(row)).ok()??;
    let (stored_row, codeword): (u64, Codeword) = decode_record(CACHE_VERSION, &record).ok()?;
    (stored_row == row && codeword.has_shape(column_count)).then_some(codeword)
}

/// Caches the verified `codeword` of `row`.
pub(super) fn save_codeword(disk: &dyn Disk, row: u64, codeword: &Codeword) -> io::Result<()> {
    disk.replace_file(&get_file_name(row), &encode_record(CACHE_VERSION, &(row, codeword)))
}

/// Deletes the cached rows that have left retention or moved to other decoders.
pub(super) async fn prune_periodically(context: &Context) -> Infallible {
    loop {
        tokio::time::sleep(context.config.round_duration * PRUNE_INTERVAL_ROUNDS).await;
        let (disk, view, own_id) = (context.environment.disk.clone(), context.get_view(), context.config.own_id);
        // A server that is rejoining is about to get its rows back.
        if view.members.contains(own_id)
            && let Err(error) = context.environment.run_blocking(move || prune_cache(&*disk, &view, own_id)).await
        {
            tracing::warn!(%error, "cannot prune the cache of decoded dropbox rows");
        }
    }
}

fn prune_cache(disk: &dyn Disk, view: &RepairView, own_id: ServerId) -> io::Result<()> {
    let mut obsolete_rows =
        list_numbered_files(disk, NAME_PREFIX)?.into_iter().filter(|&row| !is_decoder(view, own_id, row));
    obsolete_rows.try_for_each(|row| disk.remove_file(&get_file_name(row)))
}

#[cfg(test)]
mod tests {
    use qpost_field::Fp;
    use qpost_protocol::code::DropboxCodes;
    use qpost_protocol::parameters::STORED_CELL_ELEMENTS;
    use qpost_runtime::MemoryDisk;

    use super::*;

    fn create_codeword() -> Codeword {
        Codeword::new(vec![(ServerId(0), vec![Fp::ONE; STORED_CELL_ELEMENTS].into())])
    }

    #[test]
    fn rows_are_spread_evenly_and_move_only_to_a_new_member() {
        let (before, after) = ((0..60).map(ServerId).collect(), (0..61).map(ServerId).collect());
        let mut row_counts = [0; 61];
        for row in 0..6100 {
            let decoder = select_decoders(&after, row)[0];
            assert!(decoder == ServerId(60) || decoder == select_decoders(&before, row)[0]);
            row_counts[usize::from(decoder.0)] += 1;
        }
        assert!(row_counts.iter().all(|count| (60..140).contains(count)), "{row_counts:?}");
    }

    #[test]
    fn a_corrupt_truncated_or_misnamed_file_is_a_cache_miss() {
        let disk = MemoryDisk::new();
        save_codeword(&disk, 5, &create_codeword()).unwrap();
        assert!(load_codeword(&disk, 1, 5).is_some());
        assert!(load_codeword(&disk, 2, 5).is_none());
        let record = disk.read_file(&get_file_name(5)).unwrap().unwrap();
        disk.replace_file(&get_file_name(6), &record).unwrap();
        assert!(load_codeword(&disk, 1, 6).is_none());
        for offset in (0..record.len()).step_by(37) {
            let mut corrupt = record.clone();
            corrupt[offset] ^= 1;
            for content in [&corrupt, &record[..offset]] {
                disk.replace_file(&get_file_name(5), content).unwrap();
                assert!(load_codeword(&disk, 1, 5).is_none());
            }
        }
    }

    #[test]
    fn pruning_keeps_exactly_the_assigned_rows_within_retention() {
        let disk = MemoryDisk::new();
        (0..100).for_each(|row| save_codeword(&disk, row, &create_codeword()).unwrap());
        let view = RepairView {
            rows: 40..90,
            members: (0..20).map(ServerId).collect(),
            threshold: 4,
            codes: DropboxCodes::from_lanes(1),
        };
        prune_cache(&disk, &view, ServerId(3)).unwrap();
        let expected: Vec<u64> =
            (40..100).filter(|&row| select_decoders(&view.members, row).contains(&ServerId(3))).collect();
        assert!(!expected.is_empty());
        assert_eq!(list_numbered_files(&disk, NAME_PREFIX).unwrap(), expected);
    }
}
