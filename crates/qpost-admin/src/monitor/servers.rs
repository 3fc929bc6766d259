//! The state of every admitted server.

use std::collections::BTreeMap;

use qpost_protocol::epoch::KeyHolder;
use qpost_protocol::query::AdmissionList;
use qpost_protocol::{Round, ServerId};
use serde::Serialize;

use super::query::{Answer, HealthQuery};
use crate::volunteer::get_clock_tolerance_millis;

/// The most important fact about one server, by its own report or by the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "state", content = "detail", rename_all = "snake_case")]
pub enum ServerState {
    /// Nothing is wrong.
    Healthy,
    /// It sent no valid report, for this reason.
    Unreachable(String),
    /// It uses this protocol version.
    OtherVersion(u16),
    /// Its clock is this many milliseconds ahead of the median.
    ClockOffset(i64),
    /// It is catching up with the ledger.
    CatchingUp,
    /// It lacks this many dropbox rows.
    Repairing(u64),
    /// It is a member without a key in this epoch, and so is not asked. It has just joined, or has stopped.
    Inactive,
    /// It has left the membership, or was removed for its absence. It may return.
    Stopped,
    /// It is revoked, or left more than a retention period ago.
    Retired,
}

impl ServerState {
    /// Returns whether the server is a member that cannot take part in a round.
    pub(super) fn is_unavailable(&self) -> bool {
        matches!(self, Self::Unreachable(_) | Self::OtherVersion(_) | Self::CatchingUp)
    }

    pub(super) fn has_left(&self) -> bool {
        matches!(self, Self::Stopped | Self::Retired)
    }

    pub(super) fn has_answered(&self) -> bool {
        !self.has_left() && !matches!(self, Self::Unreachable(_) | Self::Inactive)
    }
}

impl std::fmt::Display for ServerState {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Healthy => write!(formatter, "healthy"),
            Self::Unreachable(cause) => write!(formatter, "unreachable: {}", cause.escape_debug()),
            Self::OtherVersion(version) => write!(formatter, "uses protocol version {version}"),
            Self::ClockOffset(millis) => write!(formatter, "clock offset {:+.1} s", *millis as f64 / 1000.0),
            Self::CatchingUp => write!(formatter, "catching up with the ledger"),
            Self::Repairing(row_count) => write!(formatter, "repairing {row_count} dropbox rows"),
            Self::Inactive => write!(formatter, "not serving: it is joining or has stopped"),
            Self::Stopped => write!(formatter, "stopped"),
            Self::Retired => write!(formatter, "revoked or retired"),
        }
    }
}

/// One admitted server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ServerHealth {
    /// The server.
    pub id: ServerId,
    /// The operator that its grant names, once the ledger's list is known.
    pub operator: Option<String>,
    /// The address that its volunteer chose. It may hold any character, and is empty for a retired server.
    pub address: String,
    /// Its state.
    #[serde(flatten)]
    pub state: ServerState,
    /// The start of the latest query that it answered.
    pub last_seen_unix_millis: Option<u64>,
    /// The round in which it stopped being a member.
    pub departure_round: Option<Round>,
    /// Whether its latest report to this monitor stated that it uses its monthly traffic limit too fast.
    pub is_traffic_limited: bool,
}

impl ServerHealth {
    /// Returns whether the server has probably paused until its traffic limit resets.
    pub(super) fn is_paused(&self) -> bool {
        self.is_traffic_limited && matches!(self.state, ServerState::Inactive | ServerState::Stopped)
    }

    /// Returns its state, and the effect of its traffic limit.
    pub fn describe_state(&self) -> String {
        match &self.state {
            _ if self.is_paused() => "probably paused until its monthly traffic limit resets".to_owned(),
            state if self.is_traffic_limited && !state.has_left() => {
                format!("{state}; asks for light work, and may pause at its monthly traffic limit")
            }
            state => state.to_string(),
        }
    }
}

fn classify_answer(answer: &Answer, median_offset_millis: i64, round_millis: u64) -> ServerState {
    match answer {
        Answer::Failure(cause) => ServerState::Unreachable(cause.clone()),
        Answer::OtherVersion(version) => ServerState::OtherVersion(*version),
        Answer::Report { report, clock_offset_millis } => {
            match clock_offset_millis.saturating_sub(median_offset_millis) {
                offset if offset.unsigned_abs() > get_clock_tolerance_millis(round_millis) => {
                    ServerState::ClockOffset(offset)
                }
                _ if !report.is_caught_up => ServerState::CatchingUp,
                _ if report.missing_row_count > 0 => ServerState::Repairing(report.missing_row_count),
                _ => ServerState::Healthy,
            }
        }
    }
}

/// Returns the servers of the query's epoch and of `admissions`, in ascending order of identifier.
pub(super) fn list_servers(
    query: &HealthQuery,
    admissions: &AdmissionList,
    median_offset_millis: i64,
) -> Vec<ServerHealth> {
    let create_server = |id, address, state| ServerHealth {
        id,
        operator: None,
        address,
        state,
        last_seen_unix_millis: None,
        departure_round: None,
        is_traffic_limited: false,
    };
    let describe_holder = |(holder, answer): (&KeyHolder, &Answer)| {
        let state = classify_answer(answer, median_offset_millis, query.epoch.parameters.value.round_millis);
        let is_traffic_limited = matches!(answer, Answer::Report { report, .. } if report.is_traffic_limited);
        (
            holder.id,
            ServerHealth { is_traffic_limited, ..create_server(holder.id, holder.endpoint.address.clone(), state) },
        )
    };
    let mut servers: BTreeMap<_, _> = query.epoch.holders.iter().zip(&query.answers).map(describe_holder).collect();
    for admitted in &admissions.servers {
        let (id, address) =
            (admitted.grant.value.id, admitted.endpoint.as_ref().map(|endpoint| endpoint.address.clone()));
        let server =
            servers.entry(id).or_insert_with(|| create_server(id, address.unwrap_or_default(), ServerState::Inactive));
        (server.operator, server.departure_round) = (Some(admitted.grant.value.name.clone()), admitted.departure_round);
        if !admitted.is_member {
            server.state = if admitted.endpoint.is_some() { ServerState::Stopped } else { ServerState::Retired };
        }
    }
    servers.into_values().collect()
}
