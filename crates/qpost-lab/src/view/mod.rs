//! The view test: runs with the same presence and faults, but different mail, must look the same to a coalition of
//! servers and clients. See `docs/view-test.md`.

mod comparison;
mod entries;
mod recorder;
mod scenario;
mod shuffle;

use std::fmt;
use std::sync::mpsc::sync_channel;

use anyhow::{Context, Result, ensure};
use qpost_client::lab::Weakness as ClientWeakness;
use serde::Serialize;

use self::comparison::{Comparison, Entry};
use self::recorder::{HIDDEN_REQUEST_FIELD, REQUEST_FIELD, record_view};
use self::scenario::{Mail, Scenario};
use crate::node::instrumentation::Weakness;
use crate::simulate::spawn_simulation_thread;

const CONTROLS: [Weakness; 15] = [
    Weakness::Client(ClientWeakness::PollsByMail),
    Weakness::Client(ClientWeakness::DroppedDummies),
    Weakness::Client(ClientWeakness::ContentRetries),
    Weakness::NoShuffle,
    Weakness::PairTag,
    Weakness::EarlyEntries,
    Weakness::TagWithoutRound,
    Weakness::TagWithoutMailbox,
    Weakness::ZeroDummyTag,
    Weakness::TagInBody,
    Weakness::Client(ClientWeakness::SumsByMail),
    Weakness::Client(ClientWeakness::SecondPartByMail),
    Weakness::Client(ClientWeakness::CanaryWithMail),
    Weakness::Client(ClientWeakness::SumsByGroup),
    Weakness::Client(ClientWeakness::AnnouncementAfterMail),
];
/// The servers, clients and rounds of a control. A weakness is no harder to detect in a larger run.
const CONTROL_SIZES: (usize, usize, u64) = (10, 16, 12);
/// The entries by which one run may be ahead of the comparison.
const ENTRY_QUEUE_LENGTH: usize = 4096;

/// The settings of [`run_view_test`].
#[derive(Clone, Debug, clap::Args)]
pub struct ViewOptions {
    /// The number of servers
    #[arg(long, default_value_t = 20)]
    pub servers: usize,
    /// The number of clients, including the coalition's
    #[arg(long, default_value_t = 40)]
    pub clients: usize,
    /// The rounds in which clients send messages
    #[arg(long, default_value_t = 20)]
    pub rounds: u64,
    /// Derives the presence, the faults, the mail, the keys and the coalition
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Let no honest node fail and no dealing be altered, so that 55 servers or more keep their wide lanes
    #[arg(long)]
    pub healthy: bool,
}

/// The comparison of runs that lack one protection.
#[derive(Debug, Serialize)]
pub struct ControlResult {
    /// The weakness.
    pub name: &'static str,
    /// Whether the views differ.
    pub is_detected: bool,
    /// The first difference.
    pub difference: Option<String>,
    /// The first among the clients' requests to the coalition.
    pub request_difference: Option<String>,
    /// The first among their requests to any server, unless the views differ before it. It does not depend on the committees.
    pub cause: Option<String>,
}

/// The outcome of [`run_view_test`].
#[derive(Debug, Serialize)]
pub struct ViewReport {
    /// The honest clients' messages that were read in each run. The first run has none.
    pub read_counts: Vec<usize>,
    /// Likewise, the reads of texts to their groups.
    pub group_read_counts: Vec<usize>,
    /// The messages, opened values, log lines and other entries that were compared.
    pub entry_count: usize,
    /// The bytes that differ, and are uniformly distributed.
    pub random_byte_count: u64,
    /// All other differences.
    pub difference_count: usize,
    /// The first of them.
    pub differences: Vec<String>,
    /// The weakened runs.
    pub controls: Vec<ControlResult>,
}

/// The messages and the texts to groups that the clients of one run have read.
type ReadCounts = (usize, usize);

/// The requests of one run to all servers, each with the number of the view's entries that precede it.
type Requests = Vec<(usize, Entry)>;

/// Compares the entries of `requests` that satisfy `is_included`.
fn compare_requests(requests: &[Requests], is_included: fn(&Entry) -> bool) -> Comparison {
    let entries = requests.iter().map(|run| run.iter().map(|(_, entry)| entry.clone()).filter(is_included));
    Comparison::from_views(entries.collect())
}

/// Returns the first difference among `requests`, unless the views of `comparison` differ before it.
fn find_cause(comparison: &Comparison, requests: &[Requests]) -> Option<String> {
    let Comparison { differences, first_difference_entry, .. } = compare_requests(requests, |_| true);
    let &(preceding_count, _) = requests[0].get(first_difference_entry? - 1)?;
    differences.into_iter().next().filter(|_| Some(preceding_count) < comparison.first_difference_entry)
}

/// Runs `scenario` with each of `mails` side by side, and compares the first view with the others. With a `weakness`, it also
/// returns their requests.
fn compare_runs(
    scenario: &Scenario,
    mails: &[Mail],
    weakness: Option<Weakness>,
) -> Result<(Comparison, Vec<Requests>, Vec<ReadCounts>)> {
    std::thread::scope(|scope| {
        let start_run = |&mail| {
            let (sender, receiver) = sync_channel(ENTRY_QUEUE_LENGTH);
            (spawn_simulation_thread(scope, move || record_view(scenario, mail, weakness, sender)), receiver)
        };
        let (threads, receivers): (Vec<_>, Vec<_>) = mails.iter().map(start_run).unzip();
        let mut requests = vec![Vec::new(); mails.len()];
        let views = receivers.into_iter().zip(&mut requests).map(|(receiver, requests)| {
            let mut visible_count = 0;
            receiver.into_iter().filter(move |entry| {
                let is_visible = entry.field != HIDDEN_REQUEST_FIELD;
                if weakness.is_some() && (!is_visible || entry.field == REQUEST_FIELD) {
                    requests.push((visible_count, entry.clone()));
                }
                visible_count += usize::from(is_visible);
                is_visible
            })
        });
        let mut comparison = Comparison::from_views(views.collect());
        let mut read_counts = Vec::new();
        for (thread, mail) in threads.into_iter().zip(mails) {
            let result = thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
            let summary = result.with_context(|| format!("the run with mail {mail:?} failed"))?;
            read_counts.push((summary.read_count, summary.group_read_count));
            // They come first, because a leak can change the coins, and so cause other differences.
            comparison.difference_count += summary.faults.len();
            comparison.differences.splice(..0, summary.faults);
        }
        Ok((comparison, requests, read_counts))
    })
}

/// Compares the coalition's views of runs with different mail, and does the same for each weakened build.
pub fn run_view_test(&ViewOptions { servers, clients, rounds, seed, healthy }: &ViewOptions) -> Result<ViewReport> {
    let scenario = Scenario::generate_events((servers, clients, rounds), seed, !healthy, !healthy)?;
    let control_scenario = &Scenario::generate_events(CONTROL_SIZES, seed, false, true)?;
    std::thread::scope(|scope| {
        let run_control = move |weakness: Weakness| {
            let (comparison, requests, _) = compare_runs(control_scenario, &[Mail::None, Mail::Heavy], Some(weakness))?;
            let visible_requests = compare_requests(&requests, |entry| entry.field == REQUEST_FIELD);
            let (request_difference, cause) =
                (visible_requests.differences.into_iter().next(), find_cause(&comparison, &requests));
            let difference = comparison.differences.into_iter().next();
            Ok(ControlResult {
                name: weakness.get_name(),
                is_detected: difference.is_some(),
                difference,
                request_difference,
                cause,
            })
        };
        let threads = CONTROLS.map(|weakness| scope.spawn(move || run_control(weakness)));
        let (comparison, _, read_counts) = compare_runs(&scenario, &[Mail::None, Mail::Light, Mail::Heavy], None)?;
        let controls = threads.map(|thread| thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
        let (read_counts, group_read_counts) = read_counts.into_iter().unzip();
        Ok(ViewReport {
            read_counts,
            group_read_counts,
            entry_count: comparison.entry_count,
            random_byte_count: comparison.random_byte_count,
            difference_count: comparison.difference_count,
            differences: comparison.differences,
            controls: controls.into_iter().collect::<Result<_>>()?,
        })
    })
}

impl ViewReport {
    /// Fails if the views differ, no mail was read, or a control is not detected.
    pub fn require_success(&self) -> Result<()> {
        let Self { difference_count, differences, read_counts, controls, .. } = self;
        ensure!(*difference_count == 0, "the views have {difference_count} differences, first {}", differences[0]);
        ensure!(
            read_counts.iter().any(|&count| count > 0),
            "the test is inconclusive, since no message was read; add rounds"
        );
        let missed = Vec::from_iter(controls.iter().filter(|control| !control.is_detected).map(|control| control.name));
        ensure!(missed.is_empty(), "the test is inconclusive, since it does not detect {missed:?}");
        Ok(())
    }
}

impl fmt::Display for ViewReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { read_counts, entry_count, random_byte_count, difference_count, differences, controls, .. } = self;
        writeln!(
            formatter,
            "Honest messages read in each run: {read_counts:?}, and in groups: {:?}",
            self.group_read_counts
        )?;
        writeln!(
            formatter,
            "{entry_count} entries: {difference_count} differences, apart from {random_byte_count} random bytes"
        )?;
        differences.iter().try_for_each(|difference| writeln!(formatter, "  {difference}"))?;
        controls.iter().try_for_each(|ControlResult { name, difference, .. }| {
            writeln!(formatter, "control {name}: {}", difference.as_deref().unwrap_or("not detected"))
        })
    }
}
