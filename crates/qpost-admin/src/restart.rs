//! The survey of a stalled network, and the plan for its restart.
//!
//! The organizer signs a [`SurveyRequest`] offline. An online machine runs [`survey_network`], and the
//! organizer signs the restart from the resulting [`Survey`].

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use futures::StreamExt;
use qpost_net::{Credentials, Traffic, connect};
use qpost_protocol::admission::{Endpoint, Order, ServerAdmission};
use qpost_protocol::chain::{ChainPosition, SignerSet};
use qpost_protocol::code::Code;
use qpost_protocol::codec::{decode, decode_record, encode, hash_value};
use qpost_protocol::keys::{ExchangeKey, ExchangeSecret, NetworkId, Secret, Signed};
use qpost_protocol::parameters::{
    MIN_SERVERS, derive_order_capacity_limit, get_dealer_quorum, get_round_quorum, get_threshold,
};
use qpost_protocol::restart::{Holdings, LedgerSummary, MAX_VOIDED_RANGES, ServerReport, SurveyPermit};
use qpost_protocol::wire::{Hello, MAX_RESPONSE_BYTES, Response};
use qpost_protocol::{ServerId, ServerSet};
use qpost_runtime::Environment;
use qpost_server::{MAX_HEIGHT_LEAD, fetch_proven_summary};
use serde::{Deserialize, Serialize};

use crate::error::AdminError;
use crate::revocation_key::read_logged_orders;
use crate::token::{RELEASED_VERSION, Token};

const SERVER_TIMEOUT: Duration = Duration::from_secs(20);
/// The time in which a server must send the chain of signer sets and its snapshot.
const PROOF_TIMEOUT: Duration = Duration::from_secs(900);
/// The passes over the servers that have answered, while members report different stages.
const MAX_REPEATED_PASSES: usize = 2;
const CONCURRENT_PROOFS: usize = 4;
const CONCURRENT_SERVERS: usize = 128;
/// The fewest members that have a privacy threshold of 1.
const MIN_SURVIVORS: usize = MIN_SERVERS / 2;

/// The organizer's permit for a survey, and the servers to ask first. It holds no secret key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SurveyRequest {
    /// The organizer's public key.
    pub network: NetworkId,
    /// The permit.
    pub permit: Signed<SurveyPermit>,
    /// The confirmed servers and the survivors of earlier restarts, unless they are revoked.
    pub bootstrap: Vec<Endpoint>,
    /// The revoked ones. The survey asks them only if they are members, and they count toward no majority.
    pub revoked: Vec<Endpoint>,
    /// The latest privacy threshold that the organizer knows. This many servers may agree on a false report.
    pub threshold: usize,
}

impl SurveyRequest {
    /// A revoked server may have moved, so only its key identifies it.
    fn is_revoked(&self, endpoint: &Endpoint) -> bool {
        self.revoked.iter().any(|revoked| revoked.transport_key == endpoint.transport_key)
            && !self.bootstrap.contains(endpoint)
    }
}

impl Token for SurveyRequest {
    const KIND: &'static str = "survey-request";
    const VERSION: u8 = 3;

    fn decode_released(record: &[u8]) -> Result<Self, qpost_protocol::codec::DecodeError> {
        let (network, permit, bootstrap): (_, _, Vec<_>) = decode_record(RELEASED_VERSION, record)?;
        Ok(Self { network, permit, threshold: get_threshold(bootstrap.len()), bootstrap, revoked: Vec::new() })
    }
}

/// The state of the ledger, and what the reachable members hold of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survey {
    /// The organizer's public key.
    pub network: NetworkId,
    /// The latest state that a server proved, or that most servers reported.
    pub ledger: LedgerSummary,
    /// The members that answered, and `returning_servers`.
    pub holdings: BTreeMap<ServerId, Holdings>,
    /// The former members that answered, if the members alone are too few to decide a block that admits them.
    pub returning_servers: Vec<ServerAdmission>,
    /// The orders of `revoke-online` on the surveying machine, oldest first. The ledger may have lost them.
    pub online_orders: Vec<Signed<Order>>,
    /// The time of the survey by the online machine's clock.
    pub unix_millis: u64,
}

impl Token for Survey {
    const KIND: &'static str = "survey";
    const VERSION: u8 = 5;

    /// A survey of an earlier release may describe an outdated state, and must be taken again.
    fn decode_released(record: &[u8]) -> Result<Self, qpost_protocol::codec::DecodeError> {
        Self::decode_current(record)
    }
}

async fn request_reports(
    environment: &Environment,
    request: &SurveyRequest,
    endpoints: Vec<Endpoint>,
) -> BTreeMap<ExchangeKey, (Endpoint, ServerReport)> {
    let secret = ExchangeSecret(Secret::generate(&mut environment.entropy.create_rng()));
    let credentials = &Credentials { network: request.network, secret };
    let hello = &encode(&Hello::Survey(request.permit.clone()));
    let request_report = |endpoint: Endpoint| async move {
        let connection = connect(environment, credentials, &endpoint, hello, &Traffic::default()).await.ok()?;
        let (_sender, mut receiver) = connection.split();
        let frame = receiver.receive_frame(MAX_RESPONSE_BYTES).await.ok()?;
        let Response::Report(report) = decode(&frame).ok()? else { return None };
        Some((endpoint.transport_key, (endpoint, *report)))
    };
    let results = futures::stream::iter(endpoints)
        .map(|endpoint| tokio::time::timeout(SERVER_TIMEOUT, request_report(endpoint)))
        .buffer_unordered(CONCURRENT_SERVERS);
    results.collect::<Vec<_>>().await.into_iter().flatten().flatten().collect()
}

/// Returns the state that more than half of the unrevoked servers in `reports`, and more than `threshold`, name.
fn find_agreed_summary(
    request: &SurveyRequest,
    reports: &BTreeMap<ExchangeKey, (Endpoint, ServerReport)>,
    threshold: usize,
) -> Option<LedgerSummary> {
    let mut counts = BTreeMap::new();
    let reports = Vec::from_iter(reports.values().filter(|(endpoint, _)| !request.is_revoked(endpoint)));
    for (_, report) in &reports {
        counts.entry(hash_value("ledger summary", &report.ledger)).or_insert((0, &report.ledger)).0 += 1;
    }
    counts
        .into_values()
        .find(|&(count, _)| 2 * count > reports.len() && count > threshold)
        .map(|(_, summary)| summary.clone())
}

/// Returns the highest state that a server proves or a majority reports. Servers that have been offline can be the
/// majority, so one proof overrides any number of reports.
async fn find_latest_summary(
    environment: &Environment,
    request: &SurveyRequest,
    reports: &BTreeMap<ExchangeKey, (Endpoint, ServerReport)>,
    known_summary: Option<LedgerSummary>,
) -> Result<LedgerSummary, AdminError> {
    let get_height = |summary: &LedgerSummary| summary.id.height;
    let threshold = request.threshold.max(known_summary.as_ref().map_or(0, |summary| summary.threshold));
    let mut latest =
        known_summary.into_iter().chain(find_agreed_summary(request, reports, threshold)).max_by_key(get_height);
    let mut claims =
        Vec::from_iter(reports.values().map(|(endpoint, report)| (get_height(&report.ledger), endpoint.clone())));
    claims.retain(|&(height, _)| Some(height) > latest.as_ref().map(get_height));
    claims.sort_by_key(|&(height, _)| Reverse(height));
    let mut unchecked_heights = Vec::from_iter(claims.iter().map(|&(height, _)| Some(height)));
    let mut proofs = futures::stream::iter(claims.into_iter().enumerate())
        .map(|(index, (_, endpoint))| async move {
            let proof = fetch_proven_summary(environment, request.network, &request.permit, &endpoint);
            (index, tokio::time::timeout(PROOF_TIMEOUT, proof).await.ok().flatten())
        })
        .buffer_unordered(CONCURRENT_PROOFS);
    while unchecked_heights.iter().any(|&height| height > latest.as_ref().map(get_height))
        && let Some((index, proven)) = proofs.next().await
    {
        unchecked_heights[index] = None;
        latest = latest.into_iter().chain(proven).max_by_key(get_height);
    }
    // A ledger without any certificate has no proof. Its reports can at least invent no member.
    let is_known = |endpoint: &Endpoint| request.bootstrap.contains(endpoint) || request.revoked.contains(endpoint);
    let has_known_members = |summary: &LedgerSummary| summary.members.iter().all(|(_, endpoint)| is_known(endpoint));
    latest.or_else(|| find_agreed_summary(request, reports, 0).filter(has_known_members)).ok_or_else(|| {
        AdminError::Unavailable(match reports.len() {
            0 => "no server answered the survey: check the connection, and that the request has not expired; if its \
                  servers have been replaced, run `qpost network import-members` and sign a new request"
                .into(),
            count => format!("none of the {count} servers that answered proved its ledger state, and no majority of more than {threshold} agrees on one: try again"),
        })
    })
}

/// Asks the confirmed servers for their state, and then all other members and former members of the latest state.
pub async fn survey_network(environment: &Environment, request: &SurveyRequest) -> Result<Survey, AdminError> {
    let (mut reports, mut asked, mut endpoints) = (BTreeMap::new(), BTreeSet::new(), request.bootstrap.clone());
    let get_key = |endpoint: &Endpoint| (endpoint.address.clone(), endpoint.transport_key);
    let (online_orders, mut known_summary) = (read_logged_orders(environment, request.network)?, None);
    let mut repeated_pass_count = 0;
    let ledger = loop {
        asked.extend(endpoints.iter().map(get_key));
        reports.extend(request_reports(environment, request, endpoints).await);
        let ledger = find_latest_summary(environment, request, &reports, known_summary).await?;
        let former_members = ledger.former_members.iter().filter(|endpoint| !request.is_revoked(endpoint));
        let members = ledger.members.iter().map(|(_, endpoint)| endpoint).chain(former_members);
        endpoints = members.filter(|endpoint| !asked.contains(&get_key(endpoint))).cloned().collect();
        // Rounds can commit while a pass waits for a silent server, so those that have answered are asked again.
        let is_outdated = |(_, member): &(_, Endpoint)| {
            reports.get(&member.transport_key).is_some_and(|(_, report)| report.ledger.stage != ledger.stage)
        };
        if endpoints.is_empty() && repeated_pass_count < MAX_REPEATED_PASSES && ledger.members.iter().any(is_outdated) {
            repeated_pass_count += 1;
            endpoints.extend(reports.values().map(|(endpoint, _)| endpoint.clone()));
        }
        if endpoints.is_empty() {
            break ledger;
        }
        known_summary = Some(ledger);
    };
    // A server in a failed restart cannot follow an order for the earlier chain. It returns once that network runs.
    reports.retain(|_, (_, report)| report.ledger.id.height.saturating_sub(ledger.id.height) < MAX_HEIGHT_LEAD);
    let mut holdings = BTreeMap::from_iter(ledger.members.iter().filter_map(|(id, endpoint)| {
        let (_, report) = reports.remove(&endpoint.transport_key)?;
        // The holdings of another stage say nothing about this one.
        let unknown = Holdings { missing_rows: vec![ledger.rows.clone()], ..Holdings::default() };
        Some((*id, if report.ledger.stage == ledger.stage { report.holdings } else { unknown }))
    }));
    let mut returning_servers = Vec::new();
    if !has_consensus_quorum(holdings.len(), &ledger) {
        for (endpoint, report) in reports.into_values().filter(|(_, report)| report.ledger.id == ledger.id) {
            if let Some(admission) = report.returning_admission
                && admission.keys.value.endpoint == endpoint
                && admission.is_authentic(request.network)
                && !holdings.contains_key(&admission.get_id())
                && ledger.members.iter().all(|&(id, _)| id != admission.get_id())
            {
                holdings.insert(admission.get_id(), report.holdings);
                returning_servers.push(admission);
            }
        }
    }
    let unix_millis = environment.clock.get_unix_millis();
    Ok(Survey { network: request.network, holdings, ledger, returning_servers, online_orders, unix_millis })
}

fn has_consensus_quorum(member_count: usize, ledger: &LedgerSummary) -> bool {
    3 * member_count > 2 * ledger.members.len()
}

/// The organizer's choices for a restart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RestartOptions {
    /// The privacy threshold after the restart. `None` keeps it.
    pub min_threshold: Option<usize>,
    /// Voids the sealed round and resets the mailboxes although enough servers claim to hold them.
    pub is_discarding_shares: bool,
    /// Allows an operator to have more survivors than the threshold.
    pub is_trusting_large_operators: bool,
}

/// What a restart keeps and discards.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RestartPlan {
    /// The members that stay.
    pub survivors: ServerSet,
    /// The privacy threshold after the restart.
    pub threshold: usize,
    /// Whether the survivors are more than two thirds of the members, and so can vote on the order.
    pub has_consensus_quorum: bool,
    /// Whether the round whose rows are not stored yet is voided.
    pub is_sealed_round_voided: bool,
    /// Whether the mailboxes are reset.
    pub are_mailboxes_reset: bool,
    /// The oldest dropbox rows, which leave retention.
    pub discarded_rows: Range<u64>,
    /// The later rows that become zeros, apart from those of the latest round.
    pub voided_rows: Vec<Range<u64>>,
    /// Whether the survivors must re-encode the dropbox before they answer polls again.
    pub is_reencoding_needed: bool,
}

/// Returns the maximal ranges in `rows` that more than `max_gap_count` of `gap_lists` cover, in ascending order.
fn list_lost_rows(gap_lists: &[&[Range<u64>]], rows: &Range<u64>, max_gap_count: usize) -> Vec<Range<u64>> {
    let mut changes: BTreeMap<u64, isize> = BTreeMap::new();
    for &gaps in gap_lists {
        // The clamp keeps one server from counting twice for a row.
        let mut previous_end = rows.start;
        for range in gaps {
            let start = range.start.max(previous_end).min(rows.end);
            previous_end = range.end.max(start).min(rows.end);
            *changes.entry(start).or_default() += 1;
            *changes.entry(previous_end).or_default() -= 1;
        }
    }
    let (mut gap_count, mut first_lost_row, mut lost_rows) = (0, None, Vec::new());
    for (row, change) in changes {
        gap_count += change;
        if gap_count > max_gap_count as isize {
            first_lost_row.get_or_insert(row);
        } else {
            lost_rows.extend(first_lost_row.take().map(|start| start..row));
        }
    }
    lost_rows
}

/// Returns the maximal ranges in `rows` that repair cannot verify, because no single code has k + t shares in `holdings`.
fn list_unrepairable_rows(
    ledger: &LedgerSummary,
    holdings: &[&Holdings],
    threshold: usize,
    rows: Range<u64>,
) -> Vec<Range<u64>> {
    let list_for_code =
        |lanes: usize, gap_lists: Vec<&[Range<u64>]>| match holdings.len().checked_sub(lanes.saturating_add(threshold))
        {
            Some(max_gap_count) => list_lost_rows(&gap_lists, &rows, max_gap_count),
            None => Vec::from_iter((!rows.is_empty()).then(|| rows.clone())),
        };
    if ledger.reencoding_lanes.is_empty() {
        return list_for_code(ledger.code_lanes, holdings.iter().map(|holding| &holding.missing_rows[..]).collect());
    }
    let lost_by_code = Vec::from_iter(ledger.reencoding_lanes.iter().enumerate().map(|(index, &lanes)| {
        let gap_lists = holdings
            .iter()
            .map(|holding| holding.missing_rows_by_code.get(index).map_or(std::slice::from_ref(&rows), Vec::as_slice));
        list_for_code(lanes, gap_lists.collect())
    }));
    list_lost_rows(&Vec::from_iter(lost_by_code.iter().map(Vec::as_slice)), &rows, lost_by_code.len() - 1)
}

/// Merges the ascending `ranges` across their shortest gaps, until at most `max_count` remain.
fn merge_nearest_ranges(ranges: &[Range<u64>], max_count: usize) -> Vec<Range<u64>> {
    let mut gaps = Vec::from_iter(ranges.windows(2).map(|pair| pair[0].end..pair[1].start));
    gaps.sort_by_key(|gap| Reverse(gap.end - gap.start));
    gaps.truncate(max_count - 1);
    let groups = ranges.chunk_by(|left, right| left.end == right.start || !gaps.contains(&(left.end..right.start)));
    groups.map(|group| group[0].start..group[group.len() - 1].end).collect()
}

impl RestartPlan {
    /// Returns the number of rows of `ledger` that the restart gives up.
    pub fn count_lost_rows(&self, ledger: &LedgerSummary) -> u64 {
        let latest_row_count =
            if self.is_sealed_round_voided && self.are_mailboxes_reset { ledger.latest_row_count } else { 0 };
        let ranges = self.voided_rows.iter().chain([&self.discarded_rows]);
        ranges.map(|rows| rows.end.saturating_sub(rows.start)).fold(latest_row_count, u64::saturating_add)
    }
}

impl Survey {
    /// Returns the signer set with which the survivors of `plan` start a new generation of the chain, and its servers.
    pub(crate) fn build_signers(&self, plan: &RestartPlan) -> Result<(SignerSet, ServerSet), AdminError> {
        let find_key = |id| Some((id, self.holdings.get(&id)?.chain_key?));
        let (ids, keys): (Vec<_>, Vec<_>) = plan.survivors.iter().filter_map(find_key).unzip();
        if keys.len() <= 2 * plan.threshold {
            return Err(AdminError::InvalidState(format!(
                "{} survivors reported a key for the ledger's stage, but more than {} must: repeat the survey",
                keys.len(),
                2 * plan.threshold
            )));
        }
        let position = ChainPosition::from_restart_stage(self.ledger.stage);
        Ok((SignerSet { position, threshold: plan.threshold, keys }, ids.into_iter().collect()))
    }

    /// Plans a restart among the members that answered and are not in `revoked`.
    pub fn plan_restart(&self, revoked: &ServerSet, options: &RestartOptions) -> Result<RestartPlan, AdminError> {
        let ledger = &self.ledger;
        let survivors = self.holdings.keys().copied().collect::<ServerSet>().difference(revoked);
        let holdings: Vec<_> = survivors.iter().map(|id| &self.holdings[&id]).collect();
        let survivor_count = survivors.len();
        if survivor_count < MIN_SURVIVORS {
            let message = format!("a restart needs {MIN_SURVIVORS} servers, but only {survivor_count} answered");
            return Err(AdminError::InvalidState(message));
        }
        let min_threshold = get_threshold(survivor_count);
        // The ledger lowers k as far as the survivors need.
        let old_values @ (_, capacity) = (ledger.threshold.max(min_threshold), ledger.parameters.value.client_capacity);
        let is_feasible = |&threshold: &usize| {
            get_round_quorum(survivor_count, threshold) <= survivor_count
                && capacity <= derive_order_capacity_limit(survivor_count, old_values, threshold)
        };
        let max_threshold = (min_threshold..survivor_count).take_while(is_feasible).last().unwrap_or(min_threshold);
        let threshold = options.min_threshold.unwrap_or(ledger.threshold).max(min_threshold);
        if threshold > max_threshold {
            return Err(AdminError::InvalidInput(format!(
                "{survivor_count} servers cannot run a round with privacy threshold {threshold}: \
                 pass --min-threshold with {min_threshold} to {max_threshold}, or wait for more servers"
            )));
        }
        let is_lost = |degree: Option<usize>, has_shares: fn(&Holdings) -> bool| {
            let holder_count = holdings.iter().filter(|holding| has_shares(holding)).count();
            let quorum = degree.map(|degree| get_dealer_quorum(threshold, degree.min(survivor_count)));
            quorum.is_some_and(|quorum| options.is_discarding_shares || holder_count < quorum)
        };
        let find_lost_rows = |rows| list_unrepairable_rows(ledger, &holdings, threshold, rows);
        let first_latest_row = ledger.rows.end.saturating_sub(ledger.latest_row_count).max(ledger.rows.start);
        let are_mailboxes_reset = is_lost(ledger.mailbox_degree, |holding| holding.has_mailbox_shares);
        let are_latest_rows_lost = are_mailboxes_reset && !find_lost_rows(first_latest_row..ledger.rows.end).is_empty();
        // The first range leaves retention.
        let mut lost_rows = find_lost_rows(ledger.rows.start..first_latest_row);
        lost_rows.insert(0, ledger.rows.start..ledger.rows.start);
        let mut voided_rows = merge_nearest_ranges(&lost_rows, 1 + MAX_VOIDED_RANGES);
        Ok(RestartPlan {
            threshold,
            has_consensus_quorum: has_consensus_quorum(
                self.holdings.len().saturating_sub(self.returning_servers.len()),
                ledger,
            ),
            is_sealed_round_voided: are_latest_rows_lost
                || is_lost(ledger.sealed_degree, |holding| holding.has_sealed_shares),
            are_mailboxes_reset,
            discarded_rows: voided_rows.remove(0),
            voided_rows,
            is_reencoding_needed: !Code::from_lanes(ledger.code_lanes).is_usable(survivor_count, threshold),
            survivors,
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use qpost_protocol::keys::SigningKey;
    use qpost_protocol::parameters::Parameters;
    use qpost_protocol::restart::StateId;

    use super::*;
    use crate::test_support::{create_memory_environment, create_proptest_config};

    /// Returns the survey of 500 members, of which `answer_count` answered and `holder_count` hold everything.
    fn create_survey(answer_count: u16, holder_count: u16) -> Survey {
        let endpoint = Endpoint { address: String::new(), transport_key: ExchangeKey([0; 32]) };
        let key = SigningKey::from_seed(&decode(&[1; 32]).unwrap());
        let network = key.get_verifying_key();
        let ledger = LedgerSummary {
            id: StateId { height: 9, digest: [0; 32] },
            stage: 5,
            round: 5,
            parameters: key.sign_value(network, Parameters::derive_defaults(500, 100, Duration::from_secs(60), 0)),
            threshold: 100,
            code_lanes: 72,
            reencoding_lanes: Vec::new(),
            members: (0..500).map(|id| (ServerId(id), endpoint.clone())).collect(),
            former_members: Vec::new(),
            rows: 10..90,
            latest_row_count: 0,
            sealed_degree: Some(174),
            mailbox_degree: Some(150),
        };
        let create_holdings = |id| {
            let is_holder = id < holder_count;
            let missing_rows = Vec::from_iter((!is_holder).then_some(10..50));
            (
                ServerId(id),
                Holdings {
                    has_sealed_shares: is_holder,
                    has_mailbox_shares: is_holder,
                    missing_rows,
                    ..Holdings::default()
                },
            )
        };
        Survey {
            network,
            returning_servers: Vec::new(),
            online_orders: Vec::new(),
            unix_millis: 0,
            ledger,
            holdings: (0..answer_count).map(create_holdings).collect(),
        }
    }

    fn plan_restart(survey: &Survey, min_threshold: Option<usize>) -> Result<RestartPlan, AdminError> {
        survey.plan_restart(&ServerSet::default(), &RestartOptions { min_threshold, ..Default::default() })
    }

    #[tokio::test]
    async fn coalition_that_answers_alone_must_prove_its_state() {
        let (Survey { network, ledger, .. }, environment) = (create_survey(0, 0), create_memory_environment());
        let key = SigningKey::from_seed(&decode(&[1; 32]).unwrap());
        let permit = key.sign_value(network, SurveyPermit { expiry_unix_millis: u64::MAX });
        let request = SurveyRequest { network, permit, bootstrap: Vec::new(), revoked: Vec::new(), threshold: 2 };
        // The endpoint has no address, so no proof arrives.
        let endpoint = ledger.members[0].1.clone();
        let report = ServerReport { ledger, holdings: Holdings::default(), returning_admission: None };
        for report_count in 1..=3 {
            let reports = (0..report_count).map(|index| (ExchangeKey([index; 32]), (endpoint.clone(), report.clone())));
            let reports = reports.collect();
            let result = find_latest_summary(&environment, &request, &reports, None).await;
            assert_eq!(result.is_ok(), report_count == 3, "report_count is {report_count}");
            let request = SurveyRequest { revoked: vec![endpoint.clone()], ..request.clone() };
            let result = find_latest_summary(&environment, &request, &reports, None).await;
            assert!(result.is_err(), "{report_count} revoked servers are a majority");
        }
        let request = SurveyRequest { bootstrap: vec![endpoint.clone()], ..request };
        let reports = [(endpoint.transport_key, (endpoint, report))].into();
        find_latest_summary(&environment, &request, &reports, None).await.expect("the organizer knows every member");
    }

    #[test]
    fn threshold_falls_only_on_request() {
        let error = plan_restart(&create_survey(300, 300), None).unwrap_err().to_string();
        assert!(error.contains("pass --min-threshold with 60 to 80"), "{error}");
        let plan = plan_restart(&create_survey(400, 400), None).unwrap();
        assert_eq!((plan.threshold, plan.has_consensus_quorum), (100, true));
        let plan = plan_restart(&create_survey(300, 300), Some(1)).unwrap();
        assert_eq!((plan.threshold, plan.has_consensus_quorum, plan.is_reencoding_needed), (60, false, false));
        for (survivor_count, discarded_rows) in [(100, 10..10), (30, 10..90)] {
            let plan = plan_restart(&create_survey(survivor_count, survivor_count), Some(1)).unwrap();
            assert_eq!((plan.is_reencoding_needed, plan.discarded_rows), (true, discarded_rows));
        }
    }

    #[test]
    fn plan_discards_only_what_too_few_servers_hold() {
        for (holder_count, expected) in [
            (235, (false, false, 10..10)),
            (234, (true, false, 10..10)),
            (210, (true, true, 10..10)),
            (132, (true, true, 10..10)),
            (131, (true, true, 10..50)),
        ] {
            let plan = plan_restart(&create_survey(300, holder_count), Some(60)).unwrap();
            assert_eq!((plan.is_sealed_round_voided, plan.are_mailboxes_reset, plan.discarded_rows), expected);
        }
    }

    #[test]
    fn lost_rows_of_the_latest_round_void_it_and_discard_no_older_row() {
        for (holder_count, is_voided) in [(132, false), (131, true)] {
            let mut survey = create_survey(300, holder_count);
            survey.ledger = LedgerSummary { rows: 0..50, latest_row_count: 40, sealed_degree: None, ..survey.ledger };
            let plan = plan_restart(&survey, Some(60)).unwrap();
            assert_eq!((plan.is_sealed_round_voided, plan.discarded_rows), (is_voided, 0..0));
        }
    }

    #[test]
    fn rows_that_too_few_servers_hold_discard_no_older_row() {
        for (missing_rows, expected) in [
            (vec![60..61, 70..72], (10..10, vec![60..61, 70..72], 3)),
            (vec![10..12, 30..31, 32..33, 50..51, 70..71], (10..12, vec![30..33, 50..51, 70..71], 7)),
        ] {
            let mut survey = create_survey(300, 300);
            survey.holdings.values_mut().skip(131).for_each(|holdings| holdings.missing_rows = missing_rows.clone());
            let plan = plan_restart(&survey, Some(60)).unwrap();
            let lost_count = plan.count_lost_rows(&survey.ledger);
            assert_eq!((plan.discarded_rows, plan.voided_rows, lost_count), expected);
        }
    }

    #[test]
    fn row_needs_enough_holders_in_one_code_of_a_reencoding() {
        for (holder_counts, expected_count) in [([131, 99], 80), ([132, 0], 0), ([0, 100], 0)] {
            let mut survey = create_survey(300, 300);
            survey.ledger.reencoding_lanes = vec![72, 40];
            for (index, holdings) in survey.holdings.values_mut().enumerate() {
                let has_codes = [index < holder_counts[0], 300 - index <= holder_counts[1]];
                let list_missing_rows = |has_rows: bool| Vec::from_iter((!has_rows).then_some(10..90));
                holdings.missing_rows = Vec::from_iter((!has_codes.contains(&true)).then_some(10..90));
                holdings.missing_rows_by_code = has_codes.map(list_missing_rows).into();
            }
            let lost_count = plan_restart(&survey, Some(60)).unwrap().count_lost_rows(&survey.ledger);
            assert_eq!(lost_count, expected_count, "holder_counts is {holder_counts:?}");
        }
    }

    #[test]
    fn fuzz_report_of_one_server_discards_no_row() {
        let mut survey = create_survey(300, 133);
        qpost_simulation::fuzz_values(&[survey.holdings[&ServerId(0)].clone()], 300, |holdings| {
            survey.holdings.insert(ServerId(0), holdings);
            assert_eq!(plan_restart(&survey, Some(60)).unwrap().count_lost_rows(&survey.ledger), 0);
        });
    }

    proptest! {
        #![proptest_config(create_proptest_config())]

        #[test]
        fn one_false_report_discards_no_row(ranges in prop::collection::vec((0..100u64, 0..100u64), 0..400)) {
            let mut survey = create_survey(300, 133);
            survey.holdings.get_mut(&ServerId(0)).unwrap().missing_rows = ranges.iter().map(|&(a, b)| a..b).collect();
            prop_assert_eq!(plan_restart(&survey, Some(60)).unwrap().count_lost_rows(&survey.ledger), 0);
        }
    }
}
