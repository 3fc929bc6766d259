//! Fills the founders' dropboxes with valid rows of random cells.

use std::fs;
use std::path::Path;
use std::sync::{Arc, mpsc};

use anyhow::{Result, anyhow};
use qpost_field::{Fp, Prf, get_party_point, multiply_matrices};
use qpost_protocol::parameters::{BODY_ELEMENTS, Parameters, STORED_CELL_ELEMENTS};
use qpost_protocol::position::{Position, compute_checksum, compute_code_weights};
use qpost_runtime::{DirectoryDisk, Disk, Environment};
use qpost_server::prefill_dropbox;

use crate::TYPICAL_REAL_FRACTION;

/// A day is counted in 60 s rounds, so that short test rounds do not inflate the dropbox.
const ROUNDS_PER_DAY: f64 = 1440.0;
const QUEUED_ROWS: usize = 16;
/// The bodies stand for ciphertexts, which are public. Every machine must generate the same ones.
const BODY_KEY: [u8; 32] = [0; 32];

/// Returns the rows that `day_count` days of typical traffic from `client_count` clients occupy.
pub(super) fn count_rows(day_count: f64, client_count: usize, column_count: usize) -> u64 {
    let rows_per_round = (TYPICAL_REAL_FRACTION * client_count as f64 / column_count as f64).ceil();
    (day_count * ROUNDS_PER_DAY * rows_per_round).ceil() as u64
}

/// Returns the stored cells of `row`, in column order.
fn generate_row(row: u64, column_count: usize) -> Vec<Fp> {
    let mut prf = Prf::new(&BODY_KEY, &row.to_le_bytes());
    let mut cells = Vec::with_capacity(column_count * STORED_CELL_ELEMENTS);
    for column in 0..column_count {
        let body = prf.take_elements(BODY_ELEMENTS);
        cells.extend_from_slice(&body);
        cells.extend(compute_checksum(Position { row, column }, column_count, &body));
    }
    cells
}

/// Returns one server's code shares of a row. `point` is that server's.
fn encode_row(cells: &[Fp], lanes: usize, point: Fp) -> Vec<Fp> {
    let mut shares = vec![Fp::ZERO; cells.len() / lanes];
    let groups = cells.chunks(lanes * STORED_CELL_ELEMENTS).enumerate();
    for ((index, group), share) in groups.zip(shares.chunks_mut(STORED_CELL_ELEMENTS)) {
        multiply_matrices(&compute_code_weights(lanes, index, point), group, share, 1, lanes, STORED_CELL_ELEMENTS);
    }
    shares
}

/// Stores `row_count` rows on each of `servers`. Each row is generated once, and encoded by one thread per server.
pub(super) fn prefill_servers(servers: &[(u16, Environment)], parameters: &Parameters, row_count: u64) -> Result<()> {
    std::thread::scope(|scope| {
        let (mut senders, mut threads) = (Vec::new(), Vec::new());
        for (server, environment) in servers {
            let (sender, receiver) = mpsc::sync_channel::<Arc<Vec<Fp>>>(QUEUED_ROWS);
            let (lanes, point) = (parameters.code_lanes, get_party_point(*server));
            let rows = receiver.into_iter().map(move |cells| encode_row(&cells, lanes, point));
            senders.push(sender);
            threads.push((server, scope.spawn(move || prefill_dropbox(environment, rows))));
        }
        for row in 0..row_count {
            if row % row_count.div_ceil(10) == 0 {
                eprintln!("prefilling row {row} of {row_count}");
            }
            let cells = Arc::new(generate_row(row, parameters.column_count));
            if !senders.iter().all(|sender| sender.send(cells.clone()).is_ok()) {
                break;
            }
        }
        drop(senders);
        let results = threads.into_iter().map(|(server, thread)| match thread.join() {
            Ok(result) => result.map_err(|error| anyhow!("cannot prefill server {server}: {error}")),
            Err(panic) => std::panic::resume_unwind(panic),
        });
        results.collect()
    })
}

/// Gives the server directory `target` the dropbox of `source`. Full segments, to which no server appends, become hard
/// links. The last segment and the index are copied.
pub(super) fn link_dropbox(source: &Path, target: &Path) -> Result<()> {
    let (source_disk, target_disk) = (DirectoryDisk::open(source)?, DirectoryDisk::open(target)?);
    let parse_segment = |name: &str| name.rsplit('/').next()?.parse::<u64>().ok();
    let names = source_disk.list_files("dropbox/")?;
    let last_segment = names.iter().filter_map(|name| parse_segment(name)).max();
    let (linked_names, copied_names): (Vec<_>, Vec<_>) =
        names.iter().partition(|name| parse_segment(name).is_some_and(|segment| Some(segment) != last_segment));
    // The copies also create the directories.
    for name in copied_names {
        target_disk.replace_file(name, &source_disk.read_file(name)?.unwrap_or_default())?;
    }
    Ok(linked_names.into_iter().try_for_each(|name| fs::hard_link(source.join(name), target.join(name)))?)
}

#[cfg(test)]
mod tests {
    use qpost_field::{Matrix, compute_interpolation_matrix};
    use qpost_protocol::position::get_code_points;

    use super::*;

    #[test]
    fn any_lane_count_of_servers_recovers_cells_with_valid_checksums() {
        let (cells, lane_points) = (generate_row(5, 4), get_code_points(2, 1));
        let server_points = [get_party_point(3), get_party_point(8)];
        let second_groups =
            server_points.iter().flat_map(|&point| encode_row(&cells, 2, point).split_off(STORED_CELL_ELEMENTS));
        let shares = Matrix::from_vec(2, STORED_CELL_ELEMENTS, second_groups.collect());
        let decoded = compute_interpolation_matrix(&server_points, &lane_points).multiply(&shares);
        let (body, checksum) = decoded.row(1).split_at(BODY_ELEMENTS);
        assert!(checksum == compute_checksum(Position { row: 5, column: 3 }, 4, body));
        assert_eq!(count_rows(2.0, 5000, 256), 2880);
    }
}
