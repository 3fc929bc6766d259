//! Agreement on the fetches of a poll attempt, and on the servers that answer them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use qpost_protocol::codec::hash_value;
use qpost_protocol::parameters::WINDOW_ROWS;
use qpost_protocol::poll::Window;
use qpost_protocol::{Digest, ServerId, ServerSet, SubmissionId, SubmissionSet};
use serde::{Deserialize, Serialize};

use super::Polls;
use super::fetches::{OpenedFetch, OpenedFetches};
use crate::attempt::{
    Attempt, AttemptId, Holdings, HoldingsReport, InputComparison, Manifest, select_dealers, select_inputs,
};

#[derive(Serialize, Deserialize)]
pub struct PollReport {
    fetches: Holdings,
    /// The hash of the fetches and their headers.
    digest: Digest,
    /// The polled windows of which the server holds every row.
    windows: BTreeSet<Window>,
}

impl HoldingsReport for PollReport {
    fn find_holdings(&self, _: u64) -> Option<&Holdings> {
        Some(&self.fetches)
    }
}

#[derive(Serialize, Deserialize)]
pub struct PollInputs {
    pub fetches: SubmissionSet,
    /// The participants that deal digits first. Without any, the attempt starts with a correction.
    pub dealers: ServerSet,
    /// The [`Holdings::nonce_digest`] of every dealer.
    pub nonce_digest: Digest,
    /// The participant that broadcasts the headers, unless all have reported the same.
    pub source: Option<ServerId>,
    pub rows: Range<u64>,
    /// The leader's choice, since servers learn of a change of the polled code at different times.
    pub code_lanes: usize,
    pub window_holders: BTreeMap<Window, ServerSet>,
}

pub fn build_report(polls: &Polls, attempt: &Attempt<'_>, opened: &OpenedFetches, quorum: usize) -> PollReport {
    let (rows, code_lanes) = (&attempt.state.rows, attempt.state.codes.polled_lanes);
    let mut windows: BTreeSet<_> =
        opened.fetches.values().flat_map(|fetch| fetch.share.targets.map(|target| target.window)).collect();
    windows.retain(|window| {
        let window_rows = window.get_rows(rows.start, rows.end);
        !window_rows.is_empty() && polls.dropbox.count_missing_rows(code_lanes, window_rows) == 0
    });
    let headers = Vec::from_iter(opened.fetches.iter().map(|(client, fetch)| (client, fetch.get_header())));
    let nonces =
        opened.fetches.iter().map(|(&client, fetch)| (SubmissionId { round: opened.round, client }, fetch.share.nonce));
    let is_supplied = polls.forwarded_fetches.count_senders(opened.round) >= quorum;
    PollReport {
        fetches: Holdings::new(&Vec::from_iter(nonces), is_supplied, SubmissionSet::default()),
        digest: hash_value("fetches", &headers),
        windows,
    }
}

/// Returns `None` if all `reports` are equal. Otherwise `attempt` selects one of the half that holds the most of
/// `fetches`, so a cheater gains little by claiming all.
fn select_source(attempt: AttemptId, reports: &[(ServerId, &PollReport)], fetches: &SubmissionSet) -> Option<ServerId> {
    reports.iter().find(|(_, report)| report.digest != reports[0].1.digest)?;
    let count_held = |report: &PollReport| report.fetches.inputs.intersection(fetches).len();
    let mut counts = Vec::from_iter(reports.iter().map(|&(_, report)| count_held(report)));
    let median = *counts.select_nth_unstable(reports.len() / 2).1;
    let candidates = reports.iter().filter(|(_, report)| count_held(report) >= median).map(|&(id, _)| id);
    candidates.min_by_key(|id| hash_value("header source", &(attempt, id)))
}

/// `rows` is the leader's latest view of the dropbox.
pub fn build_manifest(
    attempt: AttemptId,
    reports: &BTreeMap<ServerId, PollReport>,
    quorum: usize,
    threshold: usize,
    rows: Range<u64>,
    code_lanes: usize,
) -> Manifest<PollInputs> {
    let holdings: Vec<_> = reports.iter().map(|(&id, report)| (id, &report.fetches)).collect();
    let selection = select_inputs(&holdings, quorum, threshold, |_| false).unwrap_or_default();
    let participants = if selection.inputs.is_empty() { reports.keys().copied().collect() } else { selection.holders };
    let reports = Vec::from_iter(participants.iter().map(|id| (id, &reports[&id])));
    let mut window_holders: BTreeMap<Window, ServerSet> = BTreeMap::new();
    for &(id, report) in &reports {
        for &window in report.windows.iter().filter(|window| !window.get_rows(rows.start, rows.end).is_empty()) {
            window_holders.entry(window).or_default().insert(id);
        }
    }
    let source = select_source(attempt, &reports, &selection.inputs);
    // A server whose headers differ from the source's treats those shares as missing.
    let digest = reports.iter().find(|&&(id, _)| source.is_none_or(|source| id == source)).map(|(_, own)| own.digest);
    let matching: ServerSet = reports.iter().filter(|(_, own)| Some(own.digest) == digest).map(|&(id, _)| id).collect();
    let dealers = select_dealers(selection.dealers.intersection(&matching), &participants, quorum + threshold);
    let nonce_digest = selection.nonce_digest;
    let inputs =
        PollInputs { fetches: selection.inputs, dealers, nonce_digest, source, rows, code_lanes, window_holders };
    Manifest { participants, inputs }
}

/// Refuses a range of rows that hides stored ones, since the polls that then fail would show who wants the newest
/// or the oldest. `earliest` and `latest` are the rows at the start of the attempt and now.
fn check_windows(inputs: &PollInputs, earliest: &Range<u64>, latest: &Range<u64>) -> Result<(), &'static str> {
    if inputs.rows.end < earliest.end || inputs.rows.start > latest.start {
        return Err("it leaves out stored rows");
    }
    // The leader's view of the ledger can differ from this server's, but not by a window.
    let max_rows = earliest.start.saturating_sub(WINDOW_ROWS)..latest.end.saturating_add(WINDOW_ROWS);
    let is_empty = |window: &Window| window.get_rows(inputs.rows.start, inputs.rows.end).is_empty();
    if inputs.rows.start < max_rows.start
        || inputs.rows.end > max_rows.end
        || inputs.window_holders.keys().any(is_empty)
    {
        return Err("it names rows or windows that are not stored");
    }
    Ok(())
}

/// Returns this server's version of each fetch of `inputs`.
pub fn check_manifest<'a>(
    attempt: &Attempt<'_>,
    inputs: &PollInputs,
    opened: &'a OpenedFetches,
    report: &PollReport,
) -> Result<Vec<Option<&'a OpenedFetch>>, &'static str> {
    let latest = attempt.context.get_view();
    check_windows(inputs, &attempt.state.rows, &latest.state.rows)?;
    if ![attempt.state, &latest.state].iter().any(|state| state.codes.stored_lanes.contains(&inputs.code_lanes)) {
        return Err("it names a dropbox code that is not stored");
    }
    report.fetches.check_dealers(attempt.context.id, &inputs.dealers, inputs.nonce_digest)?;
    let find_fetch = |id: SubmissionId| {
        let fetch = opened.fetches.get(&id.client);
        if id.round != opened.round || id.client.0 as usize >= latest.state.get_parameters().client_capacity {
            Err("it names a fetch of another round or of no client")
        } else if fetch.is_none() && inputs.source.is_none() {
            Err("it names a fetch that this server lacks, and no source of headers")
        } else {
            Ok(fetch)
        }
    };
    inputs.fetches.iter().map(find_fetch).collect()
}

/// Compares the fetches of `inputs` with those in this server's `report`.
pub fn compare_fetches(inputs: &PollInputs, report: &PollReport, quorum: usize) -> InputComparison {
    let (held, selected) = (&report.fetches.inputs, inputs.fetches.clone());
    let (expected, deferrable, missing) = (held.clone(), held.clone(), selected.difference(held));
    InputComparison { expected, deferrable, quorum, selected, missing, ..InputComparison::default() }
}

#[cfg(test)]
mod tests {
    use qpost_protocol::ClientId;

    use super::*;

    /// Returns the manifest of 10 servers, given each one's clients and digest.
    fn create_manifest(describe_report: impl Fn(u16) -> (Range<u32>, u8)) -> Manifest<PollInputs> {
        let create_report = |(clients, digest): (Range<u32>, u8)| PollReport {
            fetches: Holdings {
                inputs: clients.map(|client| SubmissionId { round: 3, client: ClientId(client) }).collect(),
                is_supplied: true,
                ..Holdings::default()
            },
            digest: [digest; 32],
            windows: BTreeSet::from([Window::Recent, Window::Archive(9)]),
        };
        let reports = (0..10).map(|server| (ServerId(server), create_report(describe_report(server)))).collect();
        build_manifest(AttemptId::from_round(0, 3), &reports, 5, 2, 0..5, 1)
    }

    #[test]
    fn headers_have_a_source_only_if_the_reports_differ() {
        assert_eq!(create_manifest(|_| (0..4, 0)).inputs.source, None);
        let manifest = create_manifest(|server| (0..4, server as u8 % 2));
        assert!(manifest.inputs.source.is_some());
        assert_eq!((manifest.participants.len(), manifest.inputs.fetches.len()), (10, 4));
        assert_eq!(manifest.inputs.dealers, ServerSet::default());
    }

    #[test]
    fn servers_that_lack_a_fetch_take_part_but_are_no_source() {
        let manifest = create_manifest(|server| if server < 2 { (1..4, 1) } else { (0..4, 0) });
        assert_eq!((manifest.participants.len(), manifest.inputs.fetches.len()), (10, 4));
        assert_eq!(manifest.inputs.dealers, (2..10).map(ServerId).collect());
        assert!(manifest.inputs.source.is_some_and(|source| source.0 >= 2));
    }

    #[test]
    fn rows_and_windows_are_bounded_by_the_stored_rows() {
        let stored = 10 * WINDOW_ROWS..11 * WINDOW_ROWS;
        let is_accepted = |rows: Range<u64>, index: u64| {
            let window_holders = BTreeMap::from([(Window::Archive(index), ServerSet::default())]);
            check_windows(
                &PollInputs { rows, window_holders, ..create_manifest(|_| (0..1, 0)).inputs },
                &stored,
                &stored,
            )
            .is_ok()
        };
        assert!(is_accepted(stored.clone(), 10) && is_accepted(stored.start - 1..stored.end + 1, 11));
        assert!(!is_accepted(stored.clone(), 11));
        assert!(!is_accepted(stored.start..u64::MAX, 10) && !is_accepted(0..stored.end, 10));
        assert!(!is_accepted(stored.start + 1..stored.end, 10) && !is_accepted(stored.start..stored.end - 1, 10));
    }
}
