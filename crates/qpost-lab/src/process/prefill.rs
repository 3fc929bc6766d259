//! Fills the founders' dropboxes with valid rows.
//!
//! Each codeword has one random value in all its lanes. Every server thus has the same share, and hard links store it once.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use qpost_admin::NetworkLayout;
use qpost_dropbox::{DecoderSlots, Dropbox, predict_repair_rounds, prefill_cache};
use qpost_field::{Matrix, Prf};
use qpost_protocol::ServerId;
use qpost_protocol::code::Code;
use qpost_protocol::parameters::COLUMN_COUNT;
use qpost_runtime::{DirectoryDisk, Disk};
use qpost_server::{get_pacing_rate, prefill_dropbox};
use rayon::prelude::*;

use super::RunOptions;

/// That of a server at 10% churn an hour.
const MEAN_LIFETIME_ROUNDS: f64 = 600.0;
/// The rounds from a workload's `server_join` until that server repairs at its full rate.
const JOIN_ROUNDS: f64 = 1.0;
/// The chunks that no decoder has cached at that churn: a departed server's stay so for 7 rounds on average.
const UNCACHED_FRACTION: f64 = 7.0 / 600.0;
/// A day is counted in 60 s rounds, so that short test rounds do not inflate the dropbox.
const ROUNDS_PER_DAY: f64 = 1440.0;
/// The days with every client online that the default storage budget holds, with room for a run's own rows.
const BUDGET_DAYS: f64 = 7.5;
/// The rows stand for ciphertexts, which are public. Every machine must generate the same ones.
const ROW_KEY: [u8; 32] = [0; 32];

/// Returns the rows that remain after `day_count` days with `client_count` clients online.
pub(super) fn count_rows(day_count: f64, client_count: usize) -> u64 {
    (day_count.min(BUDGET_DAYS) * ROUNDS_PER_DAY * client_count.div_ceil(COLUMN_COUNT) as f64).ceil() as u64
}

/// Returns the founders that start as newcomers if they have this machine's links, each with the fraction of the rows that it
/// lacks. As many then repair in the workload's round 0 as under steady churn, although no server joins before it.
fn select_newcomers(options: &RunOptions, founder_count: usize, code: Code, row_count: u64) -> BTreeMap<usize, f64> {
    let round_duration = Duration::from_secs_f64(options.round_seconds);
    let bytes_per_second = get_pacing_rate(options.upload_mbit_per_second, round_duration);
    let repair_rounds = predict_repair_rounds((code, row_count), founder_count, bytes_per_second, round_duration);
    // A prefilled newcomer has its cache, and gets its own shares at the whole rate.
    let store_rounds = repair_rounds / (1.0 + code.get_lanes() as f64 / founder_count as f64);
    let warmup_rounds = options.warmup_rounds.unwrap_or(0) as f64;
    let get_missing_fraction = |rank: usize| {
        let age = -MEAN_LIFETIME_ROUNDS * (1.0 - (rank as f64 + 0.5) / founder_count as f64).ln();
        (age < repair_rounds).then(|| ((warmup_rounds + JOIN_ROUNDS + repair_rounds - age) / store_rounds).min(1.0))
    };
    // The youngest comes first. The factor is prime, and spreads consecutive ranks over the machines.
    let servers = (0..founder_count).map(|rank| (rank * 7919 + founder_count / 2) % founder_count);
    servers.zip((0..).map_while(get_missing_fraction)).collect()
}

/// Returns the rows that `server` has not cached. Decoding them stands in for the slots that changed their owners before
/// the run, and declines as those of the run's own departures take over.
fn select_uncached_rows(server: usize, founder_count: usize, row_count: u64) -> Range<u64> {
    if !server.is_multiple_of(3) {
        return 0..0;
    }
    // Every third server lacks between none and 6 times the mean.
    let fraction = 6.0 * UNCACHED_FRACTION * (server as f64 + 0.5) / founder_count as f64;
    row_count / 2..row_count / 2 + (fraction * row_count as f64) as u64
}

/// Stores the `row_count` rows of the genesis on `servers`, which are this machine's among `founder_count`.
pub(super) fn prefill_servers(
    options: &RunOptions,
    servers: &[usize],
    founder_count: usize,
    code: Code,
    row_count: u64,
) -> Result<()> {
    let get_directory = |server| NetworkLayout::new(&options.directory).get_server_directory(server);
    let Some((&first, others)) = servers.split_first() else { return Ok(()) };
    let (environment, mut prf) =
        (qpost_runtime::open_directory_environment(&get_directory(first))?, Prf::new(&ROW_KEY, b"prefilled rows"));
    prefill_dropbox(&environment, |elements| prf.fill(elements))?;
    others.iter().try_for_each(|&server| link_dropbox(&get_directory(first), &get_directory(server)))?;
    if !options.steady_repair {
        return Ok(());
    }
    let (newcomers, store) = (
        select_newcomers(options, founder_count, code, row_count),
        Dropbox::open(&environment, COLUMN_COUNT)?.open_code(code),
    );
    let slots = DecoderSlots::new(&(0..founder_count).map(|server| ServerId(server as u16)).collect());
    servers.par_iter().try_for_each(|&server| {
        let (disk, uncached) =
            (DirectoryDisk::open(&get_directory(server))?, select_uncached_rows(server, founder_count, row_count));
        [0..uncached.start, uncached.end..row_count].into_iter().try_for_each(|rows| {
            prefill_cache(&disk, code, rows, &slots, ServerId(server as u16), |rows| {
                let share = store.read_rows(rows)?;
                Ok(Matrix::from_vec(code.get_lanes(), share.len(), share.repeat(code.get_lanes())))
            })
        })
    })?;
    for (&server, missing_fraction) in newcomers.iter().filter(|(server, _)| servers.contains(server)) {
        let disk = DirectoryDisk::open(&get_directory(server))?;
        let (segments, _) = list_dropbox_files(&disk)?;
        let missing_count = (missing_fraction * segments.len() as f64).round() as usize;
        segments[..missing_count].iter().try_for_each(|name| disk.remove_file(name))?;
    }
    Ok(())
}

/// Returns the full segments, oldest first, and the other files. No server appends to a full segment.
fn list_dropbox_files(disk: &DirectoryDisk) -> Result<(Vec<String>, Vec<String>)> {
    let parse_segment = |name: &str| name.rsplit('/').next()?.parse::<u64>().ok();
    let names = disk.list_files("dropbox/")?;
    let last_segment = names.iter().filter_map(|name| parse_segment(name)).max();
    Ok(names.into_iter().partition(|name| parse_segment(name).is_some_and(|segment| Some(segment) != last_segment)))
}

/// Gives the server directory `target` the dropbox of `source`. Full segments become hard links.
fn link_dropbox(source: &Path, target: &Path) -> Result<()> {
    let (source_disk, target_disk) = (DirectoryDisk::open(source)?, DirectoryDisk::open(target)?);
    let (linked_names, copied_names) = list_dropbox_files(&source_disk)?;
    // The copies also create the directories.
    for name in &copied_names {
        target_disk.replace_file(name, &source_disk.read_file(name)?.unwrap_or_default())?;
    }
    Ok(linked_names.iter().try_for_each(|name| fs::hard_link(source.join(name), target.join(name)))?)
}
