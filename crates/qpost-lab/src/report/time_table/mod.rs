//! The time table: when each phase of a round ended, what the servers did until then, and why the last ones were last.

mod limit;
mod load;
mod markdown;
mod observations;
mod phases;
mod requests;
mod rounds;
#[cfg(test)]
mod tests;
mod waits;

use std::io::Write;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};

use self::limit::Limits;
use self::observations::RunTimes;
use super::{RoundTable, find_percentile};
use crate::json_lines::write_file;
use crate::record::Record;

fn find_median(samples: impl IntoIterator<Item = f64>) -> Option<f64> {
    find_percentile(samples, 50)
}

fn find_mean(samples: impl IntoIterator<Item = f64>) -> Option<f64> {
    let (sum, count) = samples.into_iter().fold((0.0, 0_u32), |(sum, count), sample| (sum + sample, count + 1));
    (count > 0).then(|| sum / f64::from(count))
}

fn format_introduction(run: &RunTimes) -> String {
    let (header, machine_count) = (run.header, run.hosts.len().max(1));
    let rounds = run.rounds.keys().filter(|round| run.measured_rounds.contains(round));
    let rounds = Vec::from_iter(rounds.map(|round| round.wrapping_sub(run.timeline.first_round).cast_signed()));
    let measured = match rounds.first().zip(rounds.last()) {
        Some((first, last)) => {
            format!(
                "Rounds {first} to {last} are measured, of which {} have a commit.",
                run.iter_committed_rounds().count()
            )
        }
        None => "The run has none of the measured rounds.".into(),
    };
    format!(
        "# Where the time goes\n\n\
         The workload `{}` has {} servers and {} clients, with rounds of {} s. {} servers on {machine_count} machine{} have reported, \
         of which {} have slow links, with under half the median rate. {measured} Times are seconds after a round's deadline.\n",
        header.name,
        header.servers,
        header.clients,
        run.timeline.round_millis as f64 / 1000.0,
        run.loads.len(),
        if machine_count == 1 { "" } else { "s" },
        run.loads.keys().filter(|&&server| run.has_slow_link(server)).count(),
    )
}

/// Returns the time table, as Markdown, of the `records` of any machines of one run, which need not have ended. All but its
/// lines per round cover the workload's `measured_rounds`, or else all of the workload's.
pub fn format_time_table(records: &[&Record], measured_rounds: Option<Range<u64>>) -> Result<String> {
    let first = records.first().context("no record was given")?;
    ensure!(
        records.iter().all(|record| (&record.header, record.timeline) == (&first.header, first.timeline)),
        "the records differ in workload, start time or round length"
    );
    let run = RunTimes::from_records(first, records, measured_rounds.unwrap_or(0..first.header.rounds));
    ensure!(
        !run.loads.is_empty(),
        "the time table needs the record of a server host, but no server has reported its load"
    );
    let summaries = RoundTable::from_records(records).0;
    let commits = summaries.iter().filter(|summary| {
        summary.attempt_count > 0
            && run.measured_rounds.contains(&run.timeline.first_round.wrapping_add_signed(summary.round))
    });
    let cell_count = find_median(commits.map(|summary| summary.submission_count as f64));
    let limits = Limits::from_run(&run, records, cell_count.filter(|&count| count > 0.0).unwrap_or(f64::INFINITY));
    let sections = [
        format_introduction(&run),
        phases::format_times(&run, &limits),
        requests::format_requests(&run, records),
        waits::format_activity(&run),
        waits::format_waits(&run),
        phases::format_tails(&run),
        rounds::format_rounds(&run, &summaries),
        limits.format_section(&run),
    ];
    Ok(sections.join("\n"))
}

/// Writes the result of [`format_time_table`] to `path`.
pub fn write_time_table(path: &Path, records: &[&Record], measured_rounds: Option<Range<u64>>) -> Result<()> {
    let table = format_time_table(records, measured_rounds)?;
    write_file(path, |writer| writer.write_all(table.as_bytes()))
}
