//! One line per round, from which an outage can be read.

use std::collections::BTreeMap;

use qpost_server::Pipeline;

use super::find_mean;
use super::load::{Resource, Utilization};
use super::markdown::{MISSING, format_percent, format_seconds, format_table};
use super::observations::{Milestone, RoundTimes, RunTimes};
use super::waits::Wait;
use crate::record::ResponseKind;
use crate::report::RoundSummary;

/// Counts the faults in the period after the deadline of `round` by their type in a workload.
fn describe_faults(run: &RunTimes, round: &RoundTimes) -> String {
    let mut counts = BTreeMap::<String, usize>::new();
    for (_, action) in run.faults.iter().filter(|(unix_millis, _)| run.get_period(round).contains(unix_millis)) {
        let name = serde_json::to_value(action).ok().and_then(|value| Some(value["type"].as_str()?.to_owned()));
        *counts.entry(name.unwrap_or_default()).or_default() += 1;
    }
    Vec::from_iter(counts.iter().map(|(name, count)| format!("{count} {name}"))).join(", ")
}

fn describe_longest_wait(run: &RunTimes, round: &RoundTimes) -> String {
    let waits = [Pipeline::Round, Pipeline::Poll].into_iter().flat_map(|pipeline| Wait::list_waits(run, pipeline));
    let waits = waits.filter_map(|wait| Some((wait.find_seconds(round, 50)?, wait)));
    let longest = waits.filter(|&(seconds, _)| seconds > 0.0).max_by(|left, right| left.0.total_cmp(&right.0));
    longest.map_or(MISSING.into(), |(seconds, wait)| format!("{} {}", wait.get_name(), format_seconds(Some(seconds))))
}

fn format_row(run: &RunTimes, round: &RoundTimes, summary: &RoundSummary) -> Vec<String> {
    let period = run.get_period(round);
    let uses = run.loads.iter().filter_map(|(&server, load)| Some((server, load.find_utilization(&period)?)));
    let uses = Vec::from_iter(uses);
    let format_link_use = |is_slow| {
        let uses = uses.iter().filter(|&&(server, _)| run.has_slow_link(server) == is_slow).map(|(_, each)| each);
        format_percent(find_mean(uses.filter_map(Utilization::get_link_use)))
    };
    let format_times = |milestone| match round.find_time(milestone, 50) {
        Some(_) => [50, 90, 100].map(|percent| format_seconds(round.find_seconds(milestone, percent))).join(", "),
        None => MISSING.into(),
    };
    let fetch_count = round.request_counts.get(&ResponseKind::DecodedPolls).copied().unwrap_or(0);
    let replies = round.latencies.get(&ResponseKind::DecodedPolls).cloned().unwrap_or_default();
    let abort = summary.abort_counts.iter().max_by_key(|&(_, count)| count);
    vec![
        summary.round.to_string(),
        run.loads.values().filter(|load| load.is_running_at(round.deadline)).count().to_string(),
        describe_faults(run, round),
        format!("{}, {}", round.count_attempts(Pipeline::Round), round.count_attempts(Pipeline::Poll)),
        summary.participant_count.to_string(),
        summary.submission_count.to_string(),
        format_times(Milestone::Commit),
        format_times(Milestone::Scan),
        format!("{} of {fetch_count}", replies.count_samples()),
        format_seconds(replies.find_percentile(50)),
        summary.read_count.to_string(),
        format_percent(find_mean(uses.iter().filter_map(|(_, each)| each.get_use(Resource::Cpu)))),
        format!("{}, {}", format_link_use(false), format_link_use(true)),
        describe_longest_wait(run, round),
        abort.map(|(reason, count)| format!("{count}: {reason}")).unwrap_or_default(),
    ]
}

/// `summaries` has every round of `run`.
pub(super) fn format_rounds(run: &RunTimes, summaries: &[RoundSummary]) -> String {
    let rows = summaries.iter().filter_map(|summary| {
        let round = run.rounds.get(&run.timeline.first_round.wrapping_add_signed(summary.round))?;
        Some(format_row(run, round, summary))
    });
    format!(
        "## Each round\n\n\
         The warm-up has negative rounds. A round's work starts at its deadline, so the faults and the use of resources are those of \
         the following period. An attempt that outlasts it stays in its own line.\n\n{}",
        format_table(
            "round | running | faults | attempts: shuffle, polls | participants | cells | commit: half, 90%, last | \
             scanned: half, 90%, last | fetches answered | median reply | messages read | computing | link busy: fast, slow | \
             longest wait of the median server | most reported abort",
            rows
        )
    )
}
