//! Probes: short connections between servers that measure clock offset, reachability and protocol version.
//!
//! The mesh cannot show reachability, since either end may have dialed. So in each round every member
//! dials the members at two public distances from itself, and thereby is dialed twice.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use qpost_net::{NetError, Traffic, connect};
use qpost_protocol::admission::Endpoint;
use qpost_protocol::codec::{decode, encode, hash_value};
use qpost_protocol::query::{ProbeAnswer, Query};
use qpost_protocol::schedule::PROBE_TIME;
use qpost_protocol::wire::{Hello, Refusal};
use qpost_protocol::{Round, ServerId};
use qpost_runtime::Clock;
use qpost_runtime::Environment;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use super::Monitoring;
use crate::ServerError;
use crate::identity::Identity;

const PROBES_PER_ROUND: usize = 2;
/// The results that are kept, and the probes at start-up.
const SAMPLE_COUNT: usize = 9;
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_ANSWER_BYTES: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ProbeResult {
    /// The milliseconds by which this server's clock is ahead of the peer's.
    ClockOffset(i64),
    Refused(Refusal),
    OtherVersion(u16),
    Unreachable,
}

/// The results of a server's latest probes, each of another server.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContactSummary {
    /// The servers that were dialed.
    pub dialed_count: usize,
    /// Those that answered, with any protocol version.
    pub answered_count: usize,
    /// The median of the milliseconds by which this server's clock is ahead of theirs.
    pub clock_offset_millis: Option<i64>,
    /// The protocol version of each one that has another version than this release.
    pub other_versions: Vec<u16>,
    /// The refusal of this server's admission, if most of those that answered gave it.
    pub refusal: Option<Refusal>,
    /// When another server last dialed this one.
    pub last_inbound_unix_millis: Option<u64>,
    /// The rounds since then in which members should have dialed it.
    pub rounds_without_inbound: u64,
}

#[derive(Default)]
pub struct Contacts {
    /// Oldest first.
    results: VecDeque<(Endpoint, ProbeResult)>,
    last_inbound_steady_millis: Option<u64>,
    rounds_without_inbound: u64,
}

impl Contacts {
    pub fn record_inbound_probe(&mut self, clock: &Clock) {
        (self.last_inbound_steady_millis, self.rounds_without_inbound) = (Some(clock.get_steady_millis()), 0);
    }

    fn add_result(&mut self, endpoint: Endpoint, result: ProbeResult) {
        self.results.retain(|(other, _)| *other != endpoint);
        self.results.drain(..self.results.len().saturating_sub(SAMPLE_COUNT - 1));
        self.results.push_back((endpoint, result));
    }

    pub fn build_summary(&self, clock: &Clock) -> ContactSummary {
        let (mut offsets, mut refusals, mut other_versions) = (Vec::new(), Vec::new(), Vec::new());
        for &(_, result) in &self.results {
            match result {
                ProbeResult::ClockOffset(offset) => offsets.push(offset),
                ProbeResult::Refused(refusal) => refusals.push(refusal),
                ProbeResult::OtherVersion(version) => other_versions.push(version),
                ProbeResult::Unreachable => {}
            }
        }
        offsets.sort_unstable();
        let answered_count = offsets.len() + refusals.len() + other_versions.len();
        let count_refusals = |refusal: &Refusal| refusals.iter().filter(|other| *other == refusal).count();
        ContactSummary {
            dialed_count: self.results.len(),
            answered_count,
            clock_offset_millis: offsets.get(offsets.len() / 2).copied(),
            other_versions,
            refusal: refusals.iter().copied().find(|refusal| 2 * count_refusals(refusal) > answered_count),
            last_inbound_unix_millis: self
                .last_inbound_steady_millis
                .map(|millis| clock.get_unix_millis().saturating_sub(clock.get_steady_millis().saturating_sub(millis))),
            rounds_without_inbound: self.rounds_without_inbound,
        }
    }
}

async fn probe_server(
    environment: &Environment,
    identity: &Identity,
    endpoint: Endpoint,
    traffic: &Traffic,
) -> (Endpoint, ProbeResult) {
    let exchange = async {
        let hello = encode(&Hello::Query(Query::Probe(identity.build_credential())));
        let connection = connect(environment, &identity.get_credentials(), &endpoint, &hello, traffic).await?;
        // The hello has just been sent, so the peer reads its clock about half-way to the answer.
        let ((_sender, mut receiver), start) = (connection.split(), Instant::now());
        let frame = receiver.receive_frame(MAX_ANSWER_BYTES).await?;
        let own_millis = environment.clock.get_unix_millis().saturating_sub(start.elapsed().as_millis() as u64 / 2);
        Ok(match decode::<ProbeAnswer>(&frame) {
            Ok(Ok(peer_millis)) => {
                ProbeResult::ClockOffset(own_millis.checked_signed_diff(peer_millis).unwrap_or(i64::MIN))
            }
            Ok(Err(refusal)) => ProbeResult::Refused(refusal),
            Err(_) => ProbeResult::Unreachable,
        })
    };
    let result = match timeout(PROBE_TIMEOUT, exchange).await {
        Ok(Ok(result)) => result,
        Ok(Err(error @ NetError::VersionMismatch { remote, .. })) => {
            tracing::warn!(address = endpoint.address, %error, "protocol version mismatch");
            ProbeResult::OtherVersion(remote)
        }
        _ => ProbeResult::Unreachable,
    };
    (endpoint, result)
}

/// Probes the servers of the invitation and of `bootstrap`, for a server that has no state of the ledger yet.
pub async fn probe_bootstrap(environment: &Environment, bootstrap: &[Endpoint]) -> Result<ContactSummary, ServerError> {
    let (identity, traffic) = (Identity::read_identity(environment)?, Traffic::default());
    let endpoints = bootstrap
        .iter()
        .chain(&identity.bootstrap)
        .filter(|endpoint| !endpoint.is_rendezvous_name())
        .take(SAMPLE_COUNT)
        .cloned();
    let mut contacts = Contacts::default();
    for (endpoint, result) in join_all(endpoints.map(|peer| probe_server(environment, &identity, peer, &traffic))).await
    {
        contacts.add_result(endpoint, result);
    }
    Ok(contacts.build_summary(&environment.clock))
}

/// Returns the `count` servers that `own_id` dials in `round`. `members` is in ascending order.
fn select_targets(members: &[ServerId], own_id: ServerId, round: Round, count: usize) -> Vec<ServerId> {
    let (lower, higher) = (members.iter().filter(|&&id| id < own_id), members.iter().filter(|&&id| id > own_id));
    let successors: Vec<ServerId> = higher.chain(lower).copied().collect();
    let [first_byte, second_byte, ..] = hash_value("probe distance", &round);
    let first_index = usize::from(u16::from_le_bytes([first_byte, second_byte]));
    // Equal spacing, because neighboring ids often belong to one operator and fail together.
    let count = count.min(successors.len());
    (0..count).map(|index| successors[(first_index + index * successors.len() / count) % successors.len()]).collect()
}

pub async fn run_probes(monitoring: &Monitoring) -> Infallible {
    let mut count = SAMPLE_COUNT;
    loop {
        let (view, round) = (monitoring.context.get_view(), monitoring.context.get_round());
        let state = &view.state;
        let members: Vec<ServerId> = state.members.keys().copied().collect();
        let probes = select_targets(&members, monitoring.context.id, round, count).into_iter().map(|id| {
            let endpoint = state.members[&id].admission.keys.value.endpoint.clone();
            probe_server(
                &monitoring.context.environment,
                &monitoring.context.identity,
                endpoint,
                &monitoring.context.traffic,
            )
        });
        let results = join_all(probes).await;
        let is_inbound_expected = state.members.contains_key(&monitoring.context.id)
            && monitoring.context.mesh.get_connected().len() >= state.get_round_quorum();
        {
            let contacts = &mut monitoring.contacts.lock();
            results.into_iter().for_each(|(endpoint, result)| contacts.add_result(endpoint, result));
            contacts.rounds_without_inbound += u64::from(is_inbound_expected);
        }
        count = PROBES_PER_ROUND;
        // A clock that was set back must not suspend the probes, which are what detects it.
        let sleep = monitoring.context.sleep_until_round_time(round + 1, PROBE_TIME);
        _ = timeout(2 * monitoring.context.parameters.get_round_duration(), sleep).await;
    }
}

#[cfg(test)]
mod tests {
    use qpost_protocol::keys::ExchangeKey;

    use super::ProbeResult::*;
    use super::*;

    fn summarize_results(results: &[ProbeResult]) -> ContactSummary {
        let mut contacts = Contacts::default();
        for (index, &result) in (0..).zip(results) {
            contacts.add_result(Endpoint { address: String::new(), transport_key: ExchangeKey([index; 32]) }, result);
        }
        contacts.build_summary(&Clock::from_system())
    }

    #[test]
    fn every_member_is_dialed_twice_per_round() {
        for member_count in [3, 10, 11, 500] {
            let members: Vec<ServerId> = (0..member_count).map(|index| ServerId(3 * index)).collect();
            for round in 0..5 {
                let mut targets: Vec<_> =
                    members.iter().flat_map(|&id| select_targets(&members, id, round, 2)).collect();
                targets.sort();
                assert_eq!(targets, members.iter().flat_map(|&id| [id, id]).collect::<Vec<_>>());
            }
        }
        assert_eq!(select_targets(&[ServerId(1)], ServerId(1), 0, 2), []);
    }

    #[test]
    fn minority_changes_neither_the_offset_nor_the_refusal() {
        let revoked = Refused(Refusal::Revoked);
        let summary = summarize_results(&[ClockOffset(i64::MIN), ClockOffset(4), revoked, ClockOffset(5), Unreachable]);
        assert_eq!((summary.clock_offset_millis, summary.refusal, summary.answered_count), (Some(4), None, 4));
        assert_eq!(summarize_results(&[revoked, OtherVersion(9), revoked]).refusal, Some(Refusal::Revoked));
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn clock_step_does_not_age_an_inbound_probe() {
        let (clock, mut contacts) = (Clock::from_system(), Contacts::default());
        contacts.record_inbound_probe(&clock.with_offset(-3 * 86_400_000));
        let unix_millis = contacts.build_summary(&clock).last_inbound_unix_millis.unwrap();
        assert_eq!(clock.get_unix_millis().abs_diff(unix_millis) / 86_400_000, 0);
    }

    #[test]
    fn old_results_are_dropped() {
        let summary = summarize_results(&[[OtherVersion(9); 2].as_slice(), &[ClockOffset(0); 8]].concat());
        assert_eq!((summary.dialed_count, summary.other_versions), (SAMPLE_COUNT, vec![9]));
    }
}
