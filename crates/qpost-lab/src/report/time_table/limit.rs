//! A lower bound of the time of each milestone on the links of a run.

use std::collections::BTreeMap;
use std::time::Duration;

use qpost_admin::plan::{Usage, compute_plan};
use qpost_mpc::Step;

use super::markdown::{format_seconds, format_table};
use super::observations::{Milestone, RunTimes};
use crate::record::Record;
use crate::report::costs::{compute_step_bytes, sum_server_costs};

/// Returns the messages in sequence from the previous milestone to `milestone`, and the steps whose bytes they carry.
fn get_critical_path(milestone: Milestone) -> (u32, Vec<&'static str>) {
    let list_names = |steps: &[Step]| steps.iter().map(|step| step.get_name()).collect();
    match milestone {
        Milestone::Entry | Milestone::Announcement => (0, Vec::new()),
        // The reports, and the leader's manifest.
        Milestone::Manifest | Milestone::PollManifest => (2, Vec::new()),
        // The exchanges of journal/roofline.md.
        Milestone::Shuffle => {
            (12, list_names(&[Step::Input, Step::FirstStage, Step::Addresses, Step::Results, Step::ProductCheck]))
        }
        // The announcements, the proposal and two votes.
        Milestone::Commit => (4, Vec::new()),
        Milestone::Rows => (1, list_names(&[Step::Rows])),
        // One layer, its check, and the endorsement.
        Milestone::Scan => (4, list_names(&[Step::PollSelectors, Step::PollProducts, Step::PollLongSelectors])),
        Milestone::Replies => (1, vec!["poll return"]),
    }
}

/// The critical path up to one milestone.
struct PathCost {
    hop_count: u32,
    byte_count: f64,
    /// `None` if the round trip time is unknown.
    seconds: Option<f64>,
}

pub(super) struct Limits(BTreeMap<Milestone, PathCost>);

impl Limits {
    /// `cell_count` is that of the median commit.
    pub fn from_run(run: &RunTimes, records: &[&Record], cell_count: f64) -> Self {
        let (header, round_duration) = (run.header, Duration::from_millis(run.timeline.round_millis));
        let mailbox_count = header.count_mailboxes();
        let usage = Usage { online_fraction: (cell_count / mailbox_count as f64).min(1.0), ..Usage::default() };
        let plan = compute_plan(header.servers, mailbox_count, round_duration, usage);
        let planned_bytes = plan.map(|plan| plan.cost.server_bytes_per_round.by_step).unwrap_or_default();
        let costs = records.iter().flat_map(|record| sum_server_costs(record, &run.measured_rounds, |_| true));
        let sent_bytes = compute_step_bytes(&Vec::from_iter(costs));
        // The plan assumes a full dropbox, and a run may repeat attempts. The lesser of the two is needed in any case.
        let count_bytes = |step: &&str| {
            let planned = planned_bytes.get(step).map_or(0.0, |&byte_count| byte_count as f64);
            sent_bytes.get(*step).map_or(0.0, |bytes| bytes.mean.min(planned))
        };
        let (mut hop_count, mut byte_count) = (0, 0.0);
        Self(BTreeMap::from(Milestone::ALL.map(|milestone| {
            let (hops, steps) = get_critical_path(milestone);
            hop_count += hops;
            byte_count += steps.iter().map(count_bytes).sum::<f64>();
            let transfer_seconds = run.median_uplink.map_or(0.0, |mbit_per_second| 8e-6 * byte_count / mbit_per_second);
            let seconds = run.round_trip_seconds.map(|seconds| f64::from(hop_count) * seconds / 2.0 + transfer_seconds);
            (milestone, PathCost { hop_count, byte_count, seconds })
        })))
    }

    pub fn get_seconds(&self, milestone: Milestone) -> Option<f64> {
        self.0[&milestone].seconds
    }

    pub fn format_section(&self, run: &RunTimes) -> String {
        let rows = self.0.iter().map(|(milestone, cost)| {
            let megabytes = format!("{:.3}", cost.byte_count / 1e6);
            vec![milestone.get_name().into(), cost.hop_count.to_string(), megabytes, format_seconds(cost.seconds)]
        });
        let rate = run.median_uplink.map_or("an unlimited rate".into(), |rate| format!("{rate} Mbit/s"));
        let hop_millis =
            run.round_trip_seconds.map_or("an unknown time".into(), |time| format!("{:.1} ms", 500.0 * time));
        format!(
            "## How the limit is counted\n\n\
             It adds {hop_millis} per hop, which is half the median round trip without queues, to the time that the mean server's \
             shares take on the median uplink, at {rate}. A step's shares are those of `qpost plan` for {} servers and the \
             median commit's cells, or those that the run sent if they are fewer. Headers, losses, arithmetic and fsyncs count as free.\n\n{}",
            run.header.servers,
            format_table("from the deadline to | hops | MB | seconds", rows)
        )
    }
}
