//! What the monitor remembers between queries. Servers keep their own history only in memory, and have none of an outage.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use qpost_protocol::keys::NetworkId;
use qpost_protocol::{Round, ServerId};
use serde::{Deserialize, Serialize};

use super::health::{NetworkHealth, RoundHealth, RoundOutcome};
use crate::error::AdminError;
use crate::files::{OutputFile, read_optional_file};

const FORMAT_VERSION: u8 = 2;
/// One day at rounds of a minute.
const KEPT_ROUNDS: Round = 1440;

/// The result of one query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryRecord {
    /// The round in which it began.
    pub round: Round,
    /// The servers that sent a report.
    pub report_count: usize,
    /// The size of the membership, if enough servers answered.
    pub member_count: Option<usize>,
    /// Whether fewer servers were available than a round needs.
    pub is_outage: bool,
}

/// The port and the secret path of the status page.
#[derive(Clone, Serialize, Deserialize)]
pub struct PageAddress {
    pub port: u16,
    pub token: String,
}

#[derive(Default, Serialize, Deserialize)]
pub struct History {
    pub page_address: Option<PageAddress>,
    outcomes: BTreeMap<Round, RoundOutcome>,
    #[serde(rename = "surveys")]
    queries: BTreeMap<Round, QueryRecord>,
    last_seen_unix_millis: BTreeMap<ServerId, u64>,
    /// The servers whose latest report stated a traffic limit. Version 1 lacks it.
    #[serde(default)]
    traffic_limited_ids: BTreeSet<ServerId>,
}

impl History {
    /// An absent file, or one of another network, gives an empty history.
    pub fn load_file(path: &Path, network: NetworkId) -> Result<Self, AdminError> {
        let Some(text) = read_optional_file(path)? else { return Ok(Self::default()) };
        let cause = match serde_json::from_str::<(u8, NetworkId, Self)>(&text) {
            Ok((1..=FORMAT_VERSION, id, history)) => return Ok(if id == network { history } else { Self::default() }),
            Ok((version, ..)) => format!("its format version is {version}, not {FORMAT_VERSION}"),
            Err(error) => error.to_string(),
        };
        Err(AdminError::InvalidInput(format!(
            "cannot read {}: {cause}; remove it to start a new history",
            path.display()
        )))
    }

    pub fn store_file(&self, path: &Path, network: NetworkId) -> Result<(), AdminError> {
        let text = serde_json::to_string(&(FORMAT_VERSION, network, self)).expect("every map key is a number");
        OutputFile::create_replacement(path)?.commit_content(&text)
    }

    /// Returns the round since which every query before `end_round` had fewer than `report_count` reports, without an outage.
    pub fn find_first_round_below(&self, report_count: usize, end_round: Round) -> Option<Round> {
        let queries = self.queries.range(..end_round).rev().map(|(_, query)| query);
        let is_below = |query: &&QueryRecord| !query.is_outage && query.report_count < report_count;
        queries.take_while(is_below).last().map(|query| query.round)
    }

    /// Records the query of `health`, and adds the earlier queries to `health`.
    pub fn merge_health(&mut self, health: &mut NetworkHealth) {
        let record = QueryRecord {
            round: health.round,
            report_count: health.report_count,
            member_count: health.totals.as_ref().map(|totals| totals.member_count),
            is_outage: health.is_outage(),
        };
        // The worst query of a round is kept.
        let stored = self.queries.entry(record.round).or_insert(record);
        *stored = std::cmp::min_by_key(record, *stored, |record| record.report_count);
        self.outcomes.extend(health.rounds.iter().map(|round| (round.round, round.outcome)));
        let kept_rounds = health.round.saturating_sub(KEPT_ROUNDS)..=health.round;
        self.queries.retain(|round, _| round.abs_diff(health.round) <= KEPT_ROUNDS);
        self.outcomes.retain(|round, _| round.abs_diff(health.round) <= KEPT_ROUNDS);

        health.queries = self.queries.range(kept_rounds.clone()).map(|(_, &record)| record).collect();
        health.rounds =
            self.outcomes.range(kept_rounds).map(|(&round, &outcome)| RoundHealth { round, outcome }).collect();
        for server in &mut health.servers {
            if server.state.has_answered() {
                self.last_seen_unix_millis.insert(server.id, health.unix_millis);
                self.traffic_limited_ids.remove(&server.id);
            }
            self.traffic_limited_ids.extend(server.is_traffic_limited.then_some(server.id));
            server.is_traffic_limited = self.traffic_limited_ids.contains(&server.id);
            server.last_seen_unix_millis = self.last_seen_unix_millis.get(&server.id).copied();
        }
    }
}
