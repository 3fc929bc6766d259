//! Agreement on the fetches of a poll attempt, and on the servers that answer them.

use std::collections::BTreeMap;
use std::ops::Range;

use qpost_mpc::poll::Work;
use qpost_protocol::code::DropboxCodes;
use qpost_protocol::codec::hash_value;
use qpost_protocol::epoch::Epoch;
use qpost_protocol::parameters::{get_dealer_quorum, get_transcript_quorum};
use qpost_protocol::poll::{FetchScheme, FetchWidth};
use qpost_protocol::reply::PadSet;
use qpost_protocol::row_set::RowSet;
use qpost_protocol::{Digest, ServerId, ServerSet, SubmissionId, SubmissionSet};
use serde::{Deserialize, Serialize};

use super::fetches::{OpenedFetch, OpenedFetches};
use super::headers::{EPOCH_PERIOD, count_header_bytes};
use super::lost_rows::RowAnnouncements;
use super::width::list_row_holders;
use crate::attempt::{Attempt, AttemptId};
use crate::inputs::{
    Holdings, InputComparison, InputManifest, InputQuorum, InputReport, ManifestFault, Selection, iter_holdings,
    select_dealers, select_inputs,
};
use crate::ledger::LedgerState;

/// The input group of all fetches.
pub const FETCH_GROUP: u64 = 0;

pub type PollReport = InputReport<FetchSummary>;

/// What a server reports besides the fetches that it holds.
#[derive(Serialize, Deserialize)]
pub struct FetchSummary {
    /// The hash of the fetches and their headers.
    pub digest: Digest,
    /// The size of those headers in a broadcast.
    header_bytes: usize,
    /// The stored code that the most of them name. The leader may have no key of their epoch, and so hold none.
    pub code_lanes: Option<usize>,
    /// Whether it has the rows of its fetches, and has seen no recent failure of whole rows.
    pub offers_whole_rows: bool,
    /// The pads of the latest transcript of this round that the server has endorsed.
    pub used_pad_set: Option<PadSet>,
}

/// Returns the stored code that is most frequent in `named_lanes`, if any occurs. They differ only after a change of the code.
fn select_code(codes: &DropboxCodes, named_lanes: impl Iterator<Item = usize> + Clone) -> Option<usize> {
    let counts =
        codes.stored_lanes.iter().map(|&lanes| (named_lanes.clone().filter(|&named| named == lanes).count(), lanes));
    counts.max().filter(|&(count, _)| count > 0).map(|(_, lanes)| lanes)
}

/// The leader's choice besides the fetches.
#[derive(Serialize, Deserialize)]
pub struct PollDetails {
    /// The participant whose headers count, unless all have reported the same.
    pub source: Option<ServerId>,
    /// The reported digest of the source. Servers with the same one keep their headers, whatever it broadcasts.
    pub header_digest: Digest,
    /// The reported size of the source's headers.
    pub header_bytes: usize,
    pub rows: Range<u64>,
    /// The [lost](super::lost_rows) ones.
    pub lost_rows: RowSet,
    /// The leader's choice, since servers learn of a change of the polled code at different times.
    pub code_lanes: usize,
    /// The pads of the replies. An attempt that fails before its endorsements uses none.
    pub pad_set: PadSet,
    /// If the attempt answers whole rows, the holders that have offered them.
    pub row_holders: Option<ServerSet>,
    /// The work within which the plan admits fetches.
    pub budget: Work,
}

pub fn build_report(
    opened: &OpenedFetches,
    quorum: usize,
    codes: &DropboxCodes,
    used_pad_set: Option<PadSet>,
    offers_whole_rows: bool,
) -> PollReport {
    let headers = Vec::from_iter(opened.iter_polls().map(|(client, fetch)| (client, fetch.get_header())));
    let nonces = opened
        .iter_polls()
        .map(|(client, fetch)| (SubmissionId { round: opened.round, client }, fetch.share.context.nonce));
    let is_supplied = opened.batch_count >= quorum;
    let holdings = Holdings::new(&Vec::from_iter(nonces), is_supplied, SubmissionSet::default());
    let code_lanes =
        select_code(codes, opened.iter_polls().map(|(_, fetch)| fetch.share.context.scheme.code.get_lanes()));
    let header_bytes = count_header_bytes(headers.iter().map(|&(_, header)| header));
    let details = FetchSummary {
        digest: hash_value("fetches", &headers),
        header_bytes,
        code_lanes,
        used_pad_set,
        offers_whole_rows,
    };
    PollReport { holdings: [(FETCH_GROUP, holdings)].into(), details }
}

/// Returns `None` if all `reports` are equal. Otherwise `attempt` selects one of a majority with equal reports, or else of
/// the half that holds the most of `fetches`, so a Byzantine server gains little by claiming all.
fn select_source(attempt: AttemptId, reports: &[(ServerId, &PollReport)], fetches: &SubmissionSet) -> Option<ServerId> {
    reports.iter().find(|(_, report)| report.details.digest != reports[0].1.details.digest)?;
    let mut reports = reports.to_vec();
    reports.sort_by_key(|(_, report)| report.details.digest);
    let mut groups = reports.chunk_by(|left, right| left.1.details.digest == right.1.details.digest);
    let reports = groups.find(|group| 2 * group.len() > reports.len()).unwrap_or(&reports);
    let count_held = |report: &PollReport| {
        report.holdings.get(&FETCH_GROUP).map_or(0, |held| held.inputs.intersection(fetches).len())
    };
    let mut counts = Vec::from_iter(reports.iter().map(|&(_, report)| count_held(report)));
    let median = *counts.select_nth_unstable(reports.len() / 2).1;
    let candidates = reports.iter().filter(|(_, report)| count_held(report) >= median).map(|&(id, _)| id);
    candidates.min_by_key(|id| hash_value("header source", &(attempt, id)))
}

/// Returns the servers that must hold a fetch of `scheme` in order to check and answer it under `threshold`.
pub fn get_holder_quorum(scheme: &FetchScheme, threshold: usize) -> usize {
    get_dealer_quorum(threshold, scheme.get_input_degree()).max(scheme.get_reply_quorum(FetchWidth::Narrow))
}

/// Returns those of `epochs` whose key holders among `servers` can check and answer their fetches under `threshold`, with their
/// schemes. An epoch from before a loss needs more of them than the current one.
pub fn list_answerable_epochs<'a>(
    epochs: impl Iterator<Item = &'a Epoch>,
    servers: &ServerSet,
    threshold: usize,
) -> BTreeMap<u64, FetchScheme> {
    let find_scheme = |epoch: &Epoch| {
        let (scheme, holders) =
            (FetchScheme::from_epoch(epoch), epoch.holders.iter().filter(|holder| servers.contains(holder.id)));
        (holders.count() >= get_holder_quorum(&scheme, threshold)).then_some((epoch.number % EPOCH_PERIOD, scheme))
    };
    epochs.filter_map(find_scheme).collect()
}

/// The sizes that a poll attempt needs.
#[derive(Clone, Copy)]
pub struct Quorums {
    /// The servers that must hold a fetch in order to check and answer it.
    pub holder_count: usize,
    /// The reply quorum of half rows.
    pub reply_count: usize,
    /// The servers that must take part, with or without fetches.
    pub participant_count: usize,
}

impl Quorums {
    pub fn from_state(state: &LedgerState) -> Self {
        let scheme = FetchScheme::from_epoch(&state.epoch);
        let holder_count = get_holder_quorum(&scheme, state.threshold);
        let participant_count = holder_count.max(get_transcript_quorum(state.members.len(), state.threshold));
        Self { holder_count, reply_count: scheme.get_reply_quorum(FetchWidth::Half), participant_count }
    }
}

/// Returns whether an honest server holds fetches, but fewer than `holder_count` of `reports` do. A quorum of reports
/// can include members without a key of the epoch.
pub fn lacks_holders(reports: &BTreeMap<ServerId, PollReport>, holder_count: usize, threshold: usize) -> bool {
    let holders = iter_holdings(reports, FETCH_GROUP).filter(|(_, held)| !held.inputs.is_empty());
    (threshold + 1..holder_count).contains(&holders.count())
}

/// `rows` is the leader's latest view of the dropbox. The attempt answers whole rows if `whole_holder_count` holders offer them.
pub fn select_poll_inputs(
    attempt: AttemptId,
    reports: &BTreeMap<ServerId, PollReport>,
    quorum: InputQuorum,
    rows: Range<u64>,
    codes: &DropboxCodes,
    whole_holder_count: Option<usize>,
) -> InputManifest<PollDetails> {
    let holdings = Vec::from_iter(iter_holdings(reports, FETCH_GROUP));
    let mut selection = select_inputs(&holdings, quorum, |_| false).unwrap_or_default();
    let row_holders = Some(list_row_holders(reports).intersection(&selection.holders))
        .filter(|holders| whole_holder_count.is_some_and(|count| holders.len() >= count));
    let reports = Vec::from_iter(reports.iter().map(|(&id, report)| (id, report)));
    let source = select_source(attempt, &reports, &selection.inputs);
    // A server whose headers differ from the source's treats those shares as missing.
    let summary =
        reports.iter().find(|&&(id, _)| source.is_none_or(|source| id == source)).map(|(_, own)| &own.details);
    let (digest, header_bytes) = (summary.map(|own| own.digest), summary.map_or(0, |own| own.header_bytes));
    let matching: ServerSet =
        reports.iter().filter(|(_, own)| Some(own.details.digest) == digest).map(|&(id, _)| id).collect();
    selection.dealers = select_dealers(selection.dealers.intersection(&matching), &selection.holders, quorum);
    let reported_lanes = reports.iter().filter_map(|(_, report)| report.details.code_lanes);
    let code_lanes = select_code(codes, reported_lanes).unwrap_or(codes.polled_lanes);
    let count_users =
        |&pad_set: &PadSet| reports.iter().filter(|(_, report)| report.details.used_pad_set == Some(pad_set)).count();
    let pad_set = PadSet::ALL.into_iter().min_by_key(count_users).unwrap_or_default();
    let details = PollDetails {
        source,
        header_digest: digest.unwrap_or_default(),
        header_bytes,
        rows,
        lost_rows: RowSet::default(),
        code_lanes,
        pad_set,
        row_holders,
        budget: Work::default(),
    };
    InputManifest { selections: [(FETCH_GROUP, selection)].into(), details }
}

/// Returns whether `rows` leaves out stored rows, which clients would then count as covered. `earliest` and `latest`
/// are the stored rows at the start of the attempt and now.
fn hides_rows(rows: &Range<u64>, earliest: &Range<u64>, latest: &Range<u64>) -> bool {
    rows.end < earliest.end || rows.start > latest.start
}

/// Returns this server's version of each fetch of `selection`.
pub fn check_manifest<'a>(
    attempt: &Attempt<'_>,
    (selection, details): (&Selection, &PollDetails),
    opened: &'a OpenedFetches,
    report: &PollReport,
    announcements: &RowAnnouncements,
) -> Result<Vec<Option<&'a OpenedFetch>>, ManifestFault> {
    let latest = attempt.context.get_view();
    if hides_rows(&details.rows, &attempt.state.rows, &latest.state.rows) {
        return Err(ManifestFault::OmittedRows { rows: details.rows.clone(), stored_rows: latest.state.rows.clone() });
    }
    if let Some(rows) = announcements.find_hidden_rows(&details.lost_rows) {
        return Err(ManifestFault::HiddenRows(rows));
    }
    if ![attempt.state, &latest.state].iter().any(|state| state.codes.stored_lanes.contains(&details.code_lanes)) {
        return Err(ManifestFault::UnknownCode(details.code_lanes));
    }
    report.holdings[&FETCH_GROUP].check_dealers(attempt.context.id, &selection.dealers, selection.nonce_digest)?;
    // The receivers of the headers accuse a dealer with another version.
    if details.source.is_some()
        && selection.dealers.contains(attempt.context.id)
        && report.details.digest != details.header_digest
    {
        return Err(ManifestFault::WrongHeaders { dealer_count: selection.dealers.len() });
    }
    let find_fetch = |id: SubmissionId| {
        let fetch = opened.find_polls(id.client);
        if id.round != opened.round || id.client.0 as usize >= latest.state.get_parameters().client_capacity {
            Err(ManifestFault::InvalidFetch(id))
        } else if fetch.is_none() && details.source.is_none() {
            Err(ManifestFault::MissingHeaderSource(id))
        } else {
            Ok(fetch)
        }
    };
    selection.inputs.iter().map(find_fetch).collect()
}

/// Compares the fetches of `selection` with those in this server's `report`.
pub fn compare_fetches(selection: &Selection, report: &PollReport, quorum: usize) -> InputComparison {
    let (held, selected) = (&report.holdings[&FETCH_GROUP].inputs, selection.inputs.clone());
    let (expected, missing) = (held.clone(), selected.difference(held));
    InputComparison { expected, quorum, selected, missing, ..InputComparison::default() }
}

#[cfg(test)]
mod tests {
    use qpost_protocol::ClientId;

    use super::*;

    /// Returns the manifest of 10 servers, given each one's clients and digest.
    fn create_manifest(describe_report: impl Fn(u16) -> (Range<u32>, u8)) -> (Selection, PollDetails) {
        let create_report = |(clients, digest): (Range<u32>, u8)| {
            let details = FetchSummary {
                digest: [digest; 32],
                header_bytes: 0,
                code_lanes: (!clients.is_empty()).then_some(2),
                used_pad_set: None,
                offers_whole_rows: clients.start == 0,
            };
            let inputs = clients.map(|client| SubmissionId { round: 3, client: ClientId(client) }).collect();
            let holdings = Holdings { inputs, is_supplied: true, ..Holdings::default() };
            PollReport { holdings: [(FETCH_GROUP, holdings)].into(), details }
        };
        let reports = (0..10).map(|server| (ServerId(server), create_report(describe_report(server)))).collect();
        let quorum = InputQuorum { quorum: 5, threshold: 2, spare_count: 2 };
        let codes = DropboxCodes { stored_lanes: [1, 2, 3].into(), ..DropboxCodes::from_lanes(3) };
        let mut manifest = select_poll_inputs(AttemptId::from_round(0, 3), &reports, quorum, 0..5, &codes, Some(9));
        (manifest.selections.remove(&FETCH_GROUP).unwrap(), manifest.details)
    }

    #[test]
    fn code_is_that_of_the_held_fetches_or_else_the_polled_one() {
        assert_eq!(create_manifest(|server| (0..u32::from(server < 5), 0)).1.code_lanes, 2);
        assert_eq!(create_manifest(|_| (0..0, 0)).1.code_lanes, 3);
    }

    #[test]
    fn headers_have_a_source_only_if_the_reports_differ() {
        assert_eq!(create_manifest(|_| (0..4, 0)).1.source, None);
        let (selection, details) = create_manifest(|server| (0..4, server as u8 % 2));
        assert!(details.source.is_some());
        assert_eq!((selection.holders.len(), selection.inputs.len()), (10, 4));
        assert_eq!(selection.dealers, ServerSet::default());
    }

    #[test]
    fn servers_that_lack_a_fetch_take_part_but_are_no_source() {
        let (selection, details) = create_manifest(|server| if server < 2 { (1..4, 1) } else { (0..4, 0) });
        assert_eq!((selection.holders.len(), selection.inputs.len()), (10, 4));
        assert_eq!(selection.dealers, (2..10).map(ServerId).collect());
        assert!(details.source.is_some_and(|source| source.0 >= 2));
    }

    #[test]
    fn whole_rows_need_enough_holders_that_offer_them() {
        let find_holders =
            |lacking_count| create_manifest(|server| (u32::from(server < lacking_count)..4, 0)).1.row_holders;
        assert_eq!([1, 2].map(find_holders), [Some((1..10).map(ServerId).collect()), None]);
    }

    #[test]
    fn source_has_the_headers_of_a_majority() {
        for first_deviating in 0..7 {
            let deviating = first_deviating..first_deviating + 4;
            let (_, details) = create_manifest(|server| (0..4, deviating.contains(&server).into()));
            assert!(details.header_digest == [0; 32] && !deviating.contains(&details.source.unwrap().0));
        }
    }

    #[test]
    fn rows_must_include_those_stored_throughout_the_attempt() {
        let are_hidden = [10..20, 12..20, 10..22, 13..22, 10..19].map(|rows| hides_rows(&rows, &(10..20), &(12..22)));
        assert_eq!(are_hidden, [false, false, false, true, true]);
    }
}
