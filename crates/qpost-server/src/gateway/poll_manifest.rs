//! Agreement on the fetches of a poll attempt, and on the servers that answer them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use qpost_protocol::codec::hash_value;
use qpost_protocol::poll::Window;
use qpost_protocol::{ServerId, ServerSet, SubmissionId, SubmissionSet};
use serde::{Deserialize, Serialize};

use super::fetches::{OpenedFetch, OpenedFetches};
use crate::attempt::{Attempt, Manifest, select_inputs};

type Fingerprint = [u8; 8];

#[derive(Serialize, Deserialize)]
pub struct PollReport {
    fetches: SubmissionSet,
    /// One per fetch, and only after a failed attempt. A malicious client can show servers different
    /// targets, which fails an attempt; the fingerprints then let the leader leave it out.
    fingerprints: Vec<Fingerprint>,
    /// The polled windows of which the server holds every row.
    windows: BTreeSet<Window>,
}

#[derive(Serialize, Deserialize)]
pub struct PollInputs {
    /// Every participant holds each of them.
    pub fetches: SubmissionSet,
    pub rows: Range<u64>,
    pub window_holders: BTreeMap<Window, ServerSet>,
}

pub fn build_report(attempt: &Attempt<'_>, opened: &OpenedFetches) -> PollReport {
    let rows = &attempt.state.rows;
    let compute_fingerprint = |fetch: &OpenedFetch| {
        let digest = hash_value("fetch", &(attempt.id, fetch.epoch, fetch.share.targets));
        std::array::from_fn(|index| digest[index])
    };
    let mut windows: BTreeSet<_> =
        opened.fetches.values().flat_map(|fetch| fetch.share.targets.map(|target| target.window)).collect();
    windows.retain(|window| {
        let window_rows = window.get_rows(rows.start, rows.end);
        !window_rows.is_empty() && attempt.node.dropbox.count_missing_rows(window_rows) == 0
    });
    PollReport {
        fetches: opened.fetches.keys().map(|&client| SubmissionId { round: opened.round, client }).collect(),
        fingerprints: opened.fetches.values().filter(|_| attempt.id.index > 0).map(compute_fingerprint).collect(),
        windows,
    }
}

/// Returns each server's fetches, without those whose fingerprint fewer than `quorum` servers report.
fn find_consistent_fetches(reports: &BTreeMap<ServerId, PollReport>, quorum: usize) -> Vec<(ServerId, SubmissionSet)> {
    let mut counts: BTreeMap<(SubmissionId, &Fingerprint), usize> = BTreeMap::new();
    for report in reports.values() {
        report.fetches.iter().zip(&report.fingerprints).for_each(|version| *counts.entry(version).or_default() += 1);
    }
    let filter_fetches = |report: &PollReport| {
        let versions = report.fetches.iter().zip(&report.fingerprints);
        report.fetches.difference(&versions.filter(|version| counts[version] < quorum).map(|(id, _)| id).collect())
    };
    reports.iter().map(|(&id, report)| (id, filter_fetches(report))).collect()
}

/// `rows` is the leader's latest view of the dropbox.
pub fn build_manifest(
    reports: &BTreeMap<ServerId, PollReport>,
    quorum: usize,
    rows: Range<u64>,
) -> Manifest<PollInputs> {
    let consistent = find_consistent_fetches(reports, quorum);
    let holdings: Vec<_> = consistent.iter().map(|(id, fetches)| (*id, fetches)).collect();
    // A fetch that few servers hold would cost all other replies their lanes.
    let holder_count = holdings.iter().filter(|(_, fetches)| !fetches.is_empty()).count();
    let (fetches, participants) = select_inputs(&holdings, quorum.max(holder_count * 4 / 5))
        .or_else(|| select_inputs(&holdings, quorum))
        .unwrap_or_else(|| (SubmissionSet::default(), reports.keys().copied().collect()));
    let mut window_holders: BTreeMap<Window, ServerSet> = BTreeMap::new();
    for (&id, report) in reports.iter().filter(|&(&id, _)| participants.contains(id)) {
        for &window in report.windows.iter().filter(|window| !window.get_rows(rows.start, rows.end).is_empty()) {
            window_holders.entry(window).or_default().insert(id);
        }
    }
    Manifest { participants, inputs: PollInputs { fetches, rows, window_holders } }
}

/// Returns the fetches of `inputs`. It refuses a range of rows that hides stored ones, since the
/// polls that then fail would show who wants the newest or the oldest.
pub fn check_manifest<'a>(
    attempt: &Attempt<'_>,
    inputs: &PollInputs,
    opened: &'a OpenedFetches,
) -> Result<Vec<&'a OpenedFetch>, &'static str> {
    let latest_start = attempt.node.get_view().state.rows.start;
    if inputs.rows.end < attempt.state.rows.end || inputs.rows.start > latest_start {
        return Err("it leaves out stored rows");
    }
    let find_fetch = |id: SubmissionId| opened.fetches.get(&id.client).filter(|_| id.round == opened.round);
    inputs.fetches.iter().map(find_fetch).collect::<Option<_>>().ok_or("it names a fetch that this server lacks")
}

#[cfg(test)]
mod tests {
    use qpost_protocol::ClientId;

    use super::*;

    #[test]
    fn fetch_with_differing_targets_is_left_out() {
        let fetches: SubmissionSet = (0..2).map(|client| SubmissionId { round: 3, client: ClientId(client) }).collect();
        let build_report = |server: u16| PollReport {
            fetches: fetches.clone(),
            fingerprints: vec![[7; 8], [(server % 2) as u8; 8]],
            windows: BTreeSet::from([Window::Recent]),
        };
        let reports = (0..4).map(|server| (ServerId(server), build_report(server))).collect();
        let manifest = build_manifest(&reports, 3, 0..5);
        assert_eq!(manifest.participants.len(), 4);
        assert_eq!(manifest.inputs.fetches.iter().map(|id| id.client).collect::<Vec<_>>(), [ClientId(0)]);
        assert_eq!(manifest.inputs.window_holders[&Window::Recent].len(), 4);
    }
}
