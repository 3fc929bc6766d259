//! The monitor and the submission of orders, against mock servers on loopback.

mod status;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use proptest::prelude::*;
use qpost_net::{Credentials, InboundConnection, Mesh, Traffic};
use qpost_protocol::ServerId;
use qpost_protocol::admission::{Endpoint, ServerAdmission, ServerKeys};
use qpost_protocol::chain::{ChainElement, EpochCertificate, EpochProof, EpochStatement, SignerSet};
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::epoch::{Epoch, KeyHolder};
use qpost_protocol::keys::{IdentitySeed, Secret};
use qpost_protocol::parameters::get_threshold;
use qpost_protocol::query::{CommitRecord, HealthReport, MonitorAnswer, Query};
use qpost_protocol::wire::{Hello, Refusal, Response};
use tokio::sync::mpsc;

use super::page::render_page;
use super::query::HealthQuery;
use super::*;
use crate::test_support::{create_memory_environment, create_proptest_config};
use crate::{FoundingOptions, Organizer, submit_order};

const LIFETIME: Duration = Duration::from_secs(100 * 24 * 3600);
const ROUND_MILLIS: u64 = 60_000;
const CURRENT_ROUND: u64 = 50;

struct MockServer {
    seed: IdentitySeed,
    admission: ServerAdmission,
    mesh: Mesh,
    inbound_queue: mpsc::Receiver<InboundConnection>,
}

/// A network founded by servers 0 to 9. The organizer has invited the others, and has not confirmed them.
struct Cluster {
    organizer: Organizer,
    servers: BTreeMap<u16, MockServer>,
    /// The round of the statements.
    round: u64,
}

impl Cluster {
    async fn create_cluster(server_count: u16) -> Self {
        let environment = create_memory_environment();
        let (mut organizer, mut servers) = (Organizer::create(&environment).unwrap(), BTreeMap::new());
        let operators: Vec<String> = (0..server_count).map(|index| format!("operator {index}")).collect();
        for invitation in organizer.invite_servers(&operators, LIFETIME).unwrap() {
            let (id, seed) = (invitation.grant.value.id, Secret::generate(&mut environment.entropy.create_rng()));
            let seed = IdentitySeed(seed);
            let credentials = Credentials { network: invitation.network, secret: seed.get_transport_secret() };
            let key = credentials.secret.get_public_key();
            let start =
                Mesh::start(&environment, credentials, id, "127.0.0.1:0", Arc::new(|_, _, _| {}), Traffic::default());
            let (mesh, inbound_queue) = start.await.unwrap();
            let admission = invitation.admit_keys(ServerKeys {
                endpoint: Endpoint { address: mesh.get_local_address().into(), transport_key: key },
                verifying_key: seed.get_signing_key().get_verifying_key(),
                first_epoch_key: key,
                first_chain_key: seed.get_signing_key().get_verifying_key(),
            });
            servers.insert(id.0, MockServer { seed, admission, mesh, inbound_queue });
        }
        let options = FoundingOptions {
            round_duration: Duration::from_millis(ROUND_MILLIS),
            start_unix_millis: 0,
            client_capacity: 3,
            row_count: 0,
            changes: Default::default(),
        };
        let founders = servers.values().take(10).map(|server| server.admission.clone()).collect();
        organizer.found_network(founders, &options).unwrap();
        Self { organizer, servers, round: environment.clock.get_unix_millis() / ROUND_MILLIS }
    }

    fn create_epoch(&self, number: u64, holders: Range<u16>) -> Epoch {
        let create_holder = |(_, server): (_, &MockServer)| {
            let ServerKeys { endpoint, first_epoch_key, .. } = server.admission.keys.value.clone();
            KeyHolder { id: server.admission.get_id(), endpoint, epoch_key: first_epoch_key }
        };
        Epoch {
            number,
            first_round: 0,
            parameters: self.organizer.read_genesis().unwrap().value.parameters.into(),
            threshold: get_threshold(holders.len()),
            input_lanes: 1,
            code_lanes: 1,
            holders: self.servers.range(holders).map(create_holder).collect(),
            committee_coin: [0; 32],
            ancestry: Default::default(),
            rendezvous: None,
            announcers: Default::default(),
            is_v3: false,
        }
    }

    /// Returns a chain with one handover from the founders per element of `epochs`: its number and its holders.
    /// The first `signer_count` servers of each set sign.
    fn prove_epochs(&self, epochs: &[(u64, Range<u16>)], signer_count: usize) -> EpochProof {
        let mut proof = EpochProof {
            elements: vec![ChainElement::Root(self.organizer.read_genesis().unwrap().value.signers)],
            ..Default::default()
        };
        let list_keys = |ids: &Range<u16>| {
            Vec::from_iter(self.servers.range(ids.clone()).map(|(_, server)| server.seed.get_signing_key()))
        };
        let mut previous_keys = list_keys(&(0..10));
        for (number, holders) in epochs {
            let (epoch, keys) = (self.create_epoch(*number, holders.clone()), list_keys(holders));
            let previous = proof.elements.last().unwrap().get_signers();
            let (position, threshold) = (previous.position.get_successor(), epoch.threshold);
            let signers =
                SignerSet { position, threshold, keys: keys.iter().map(|key| key.get_verifying_key()).collect() };
            let (epoch_digest, successor_digest) = (epoch.compute_digest(), Some(signers.compute_digest()));
            let statement = EpochStatement {
                height: *number,
                round: self.round,
                epoch_digest,
                state_digest: [0; 32],
                successor_digest,
            };
            let message = previous.compute_message(self.organizer.get_network(), &statement);
            let signatures = previous_keys
                .iter()
                .enumerate()
                .map(|(index, key)| (index < signer_count).then(|| key.sign_bytes(&message)));
            proof.elements.push(ChainElement::Handover(
                signers,
                EpochCertificate { statement, signatures: signatures.collect() },
            ));
            (proof.epoch, previous_keys) = (Some(epoch), keys);
        }
        proof
    }

    /// Makes `ids` return `membership` in pages of two elements, and confirm or refuse every order.
    fn start_servers(&mut self, ids: Range<u16>, membership: &EpochProof, is_order_confirmed: bool) {
        for id in ids {
            let (MockServer { mesh, mut inbound_queue, .. }, membership) =
                (self.servers.remove(&id).unwrap(), membership.clone());
            tokio::spawn(async move {
                let _mesh = mesh;
                while let Some(inbound) = inbound_queue.recv().await {
                    let answer = match decode(&inbound.hello).unwrap() {
                        Hello::Orders(_) if is_order_confirmed => encode(&Response::OrderApplied),
                        Hello::Orders(_) => encode(&Response::Refused(Refusal::Rejected)),
                        Hello::Query(Query::Monitor { next_position, .. }) => {
                            let elements = membership.elements.iter().skip(next_position.index as usize);
                            let epoch = membership.epoch.clone().filter(|_| elements.len() <= 2);
                            let page =
                                EpochProof { elements: elements.take(2).cloned().collect(), certificate: None, epoch };
                            encode(&MonitorAnswer::Ok((create_report(), Some(page))))
                        }
                        Hello::Query(Query::ListAdmissions(..)) => Vec::new(),
                        _ => panic!("the initiator is neither a monitor nor the bearer of an order"),
                    };
                    _ = inbound.connection.split().0.send_frame(&answer).await;
                }
            });
        }
    }

    /// Closes the ports of the servers that were not started, and submits an order.
    async fn submit_revocation(&mut self) -> Result<(), String> {
        self.servers.clear();
        let order = self.organizer.revoke_server(ServerId(0)).unwrap();
        submit_order(&create_memory_environment(), &order).await.map_err(|error| error.to_string())
    }
}

fn create_report() -> HealthReport {
    let create_commit = |round| CommitRecord { round, duration_millis: 9000, attempt_count: 1, live_count: 10 };
    HealthReport {
        is_caught_up: true,
        member_count: 10,
        connected_count: 10,
        quorum: 7,
        last_committed_round: Some(CURRENT_ROUND - 2),
        dropbox_bytes: 10,
        storage_budget_bytes: 100,
        retention_rounds: 43_200,
        required_budget_percent: 10,
        spare_signer_count: Some(usize::MAX),
        first_observed_round: Some(40),
        commits: (40..CURRENT_ROUND - 1).filter(|&round| round != 44).map(create_commit).collect(),
        ..Default::default()
    }
}

#[tokio::test]
async fn order_reaches_servers_that_the_registry_does_not_know() {
    let mut cluster = Cluster::create_cluster(19).await;
    let membership = cluster.prove_epochs(&[(1, 2..12), (2, 4..14), (3, 6..16), (4, 8..18), (7, 9..19)], 7);
    cluster.start_servers(9..19, &membership, true);
    assert_eq!(cluster.submit_revocation().await, Ok(()));
}

#[tokio::test]
async fn coalition_cannot_confirm_an_order_with_a_forged_smaller_network() {
    let mut cluster = Cluster::create_cluster(20).await;
    let (forged, current) = (cluster.prove_epochs(&[(999, 0..10)], 4), cluster.prove_epochs(&[(7, 0..20)], 7));
    cluster.start_servers(0..4, &forged, true);
    cluster.start_servers(4..20, &current, false);
    let error = cluster.submit_revocation().await.unwrap_err();
    assert!(
        error.starts_with("4 servers confirmed the revocation") && error.contains("but more than 4 must"),
        "{error}"
    );
    assert!(error.contains("does not accept"), "{error}");
}

#[tokio::test]
async fn expired_certificate_raises_an_alert() {
    for (age_rounds, is_expired) in [(0, false), (71, true)] {
        let mut cluster = Cluster::create_cluster(10).await;
        cluster.round -= age_rounds;
        let membership = cluster.prove_epochs(&[(7, 0..10)], 7);
        cluster.start_servers(0..10, &membership, true);
        let order = cluster.organizer.revoke_server(ServerId(0)).unwrap();
        let crate::order::Confirmers::Membership(mut credential) = order.confirmers else {
            panic!("expected a credential")
        };
        let query = super::query::run_health_query(&create_memory_environment(), &mut credential).await.unwrap();
        let alerts =
            NetworkHealth::from_query(&query, &Default::default(), &mut History::default(), 0, u64::MAX).alerts;
        assert_eq!(alerts.iter().any(|alert| alert.condition.contains("certificate of epoch 7")), is_expired);
    }
}

#[tokio::test]
async fn servers_of_an_expired_membership_cannot_confirm_an_order() {
    let mut cluster = Cluster::create_cluster(10).await;
    cluster.round -= 71;
    let expired = cluster.prove_epochs(&[(7, 0..10)], 7);
    cluster.start_servers(0..10, &expired, true);
    assert!(cluster.submit_revocation().await.unwrap_err().contains("has expired"));
}

#[tokio::test]
async fn membership_with_too_few_signers_is_refused() {
    let mut cluster = Cluster::create_cluster(10).await;
    let forged = cluster.prove_epochs(&[(7, 0..10)], 6);
    cluster.start_servers(0..10, &forged, true);
    assert!(cluster.submit_revocation().await.unwrap_err().contains("has 6 signatures, but needs 7"));
    assert!(cluster.organizer.import_membership(forged.into()).unwrap_err().to_string().contains("not authentic"));
}

#[tokio::test]
async fn members_file_bridges_a_complete_turnover() {
    let mut cluster = Cluster::create_cluster(20).await;
    let (earlier, current) =
        (cluster.prove_epochs(&[(3, 5..15)], 7), cluster.prove_epochs(&[(3, 5..15), (7, 10..20)], 7));
    cluster.start_servers(10..20, &current, true);
    let error = cluster.submit_revocation().await.unwrap_err();
    assert!(error.starts_with("none of the 9 known servers returned the membership"), "{error}");

    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(file.path(), encode_token(&super::MembersFile::from(earlier.clone()))).unwrap();
    let credential = cluster.organizer.authorize_monitor(LIFETIME);
    let mut monitor = Monitor::open(create_memory_environment(), credential, Some(file.path().into())).unwrap();
    assert_eq!(monitor.query_health().await.map(|health| (health.epoch, health.report_count)).unwrap(), (7, 10));

    cluster.organizer.import_membership(crate::load_token(file.path().to_str().unwrap()).unwrap()).unwrap();
    assert!(cluster.organizer.import_membership(earlier.into()).unwrap_err().to_string().contains("older"));
    let invitation = cluster.organizer.invite_clients(&["ana".into()], LIFETIME).unwrap().remove(0);
    assert_eq!(invitation.checkpoint, Some(current.elements[2].compute_checkpoint()));
    let bootstrap = invitation.bootstrap;
    assert!(
        bootstrap.len() == 10
            && current.epoch.unwrap().holders.iter().all(|holder| bootstrap.contains(&holder.endpoint))
    );
    assert_eq!(cluster.submit_revocation().await, Ok(()));
}

/// Runs the monitor of `credential` with the members file at `path`, and returns the epoch that it finds.
async fn run_monitor(credential: &MonitorCredential, path: &std::path::Path) -> u64 {
    let credential = crate::decode_token(&encode_token(credential)).unwrap();
    Monitor::open(create_memory_environment(), credential, Some(path.into()))
        .unwrap()
        .query_health()
        .await
        .unwrap()
        .epoch
}

#[tokio::test]
async fn members_file_of_a_renewed_credential_updates_older_tokens_and_directories() {
    let mut cluster = Cluster::create_cluster(20).await;
    let (earlier, current) =
        (cluster.prove_epochs(&[(3, 5..15)], 7), cluster.prove_epochs(&[(3, 5..15), (7, 10..20)], 7));
    cluster.start_servers(10..20, &current, true);
    cluster.servers.clear();
    let (organizer, directory) = (&mut cluster.organizer, tempfile::tempdir().unwrap());
    let (old_credential, old_registry) = (organizer.authorize_monitor(LIFETIME), organizer.get_registry().clone());
    organizer.import_membership(earlier.into()).unwrap();
    let path = directory.path().join("members.txt");
    assert_eq!(run_monitor(&organizer.authorize_monitor(LIFETIME), &path).await, 7);
    let file: MembersFile = crate::load_token(path.to_str().unwrap()).unwrap();
    assert_eq!(file.proof.elements.len(), 1);

    organizer.restore_registry(old_registry).unwrap();
    organizer.import_membership(file.clone()).unwrap();
    assert_eq!(organizer.get_registry().membership.get_epoch(), current.epoch.as_ref());
    // A credential of 0.2.0 writes no anchor.
    for file in [file.clone(), MembersFile { anchor: None, ..file.clone() }] {
        std::fs::write(&path, encode_token(&file)).unwrap();
        assert_eq!(run_monitor(&old_credential, &path).await, 7);
    }
    let mut forged = file;
    forged.anchor.as_mut().unwrap().value = organizer.get_registry().membership.clone();
    assert!(organizer.import_membership(forged).unwrap_err().to_string().contains("not authentic"));
}

#[tokio::test]
async fn members_file_without_a_statement_is_older_than_a_later_token_or_import() {
    let mut cluster = Cluster::create_cluster(20).await;
    let (earlier, current) =
        (cluster.prove_epochs(&[(3, 5..15)], 7), cluster.prove_epochs(&[(3, 5..15), (7, 10..20)], 7));
    let (organizer, path) = (&mut cluster.organizer, tempfile::NamedTempFile::new().unwrap());
    organizer.import_membership(earlier.into()).unwrap();
    let monitor = Monitor::open(create_memory_environment(), organizer.authorize_monitor(LIFETIME), None).unwrap();
    let file = monitor.build_members_file().unwrap();
    assert!(file.proof.elements.is_empty() && file.proof.certificate.is_none());
    std::fs::write(path.path(), encode_token(&file)).unwrap();

    organizer.import_membership(current.into()).unwrap();
    let mut credential = organizer.authorize_monitor(LIFETIME);
    credential.load_membership(path.path()).unwrap();
    assert_eq!(credential.membership.get_epoch().unwrap().number, 7);
    assert!(organizer.import_membership(file).unwrap_err().to_string().contains("older"));
}

#[tokio::test]
async fn proof_above_the_size_limit_is_imported_in_pages() {
    let mut cluster = Cluster::create_cluster(20).await;
    let current = cluster.prove_epochs(&[(1, 2..12), (2, 4..14), (3, 6..16), (4, 8..18), (7, 9..19)], 7);
    let (organizer, max_bytes) = (&mut cluster.organizer, 2 * encode(&current.elements[1]).len());
    for is_last_page in [false, false, true] {
        let mut membership = organizer.authorize_monitor(LIFETIME).membership;
        membership.accept_proof(organizer.get_network(), current.clone()).unwrap();
        organizer.import_membership(membership.build_page(max_bytes).into()).unwrap();
        assert_eq!(organizer.get_registry().membership.is_complete(), is_last_page);
    }
    assert_eq!(organizer.get_registry().membership.get_epoch(), current.epoch.as_ref());
}

#[tokio::test]
async fn postponed_order_is_submitted_again() {
    let mut cluster = Cluster::create_cluster(10).await;
    let (mut server, mut order) =
        (cluster.servers.remove(&1).unwrap(), cluster.organizer.revoke_server(ServerId(0)).unwrap());
    order.confirmers =
        crate::Confirmers::Survivors { endpoints: vec![server.admission.keys.value.endpoint], threshold: 0 };
    tokio::spawn(async move {
        for response in [Response::Refused(Refusal::Unavailable), Response::OrderApplied] {
            let connection = server.inbound_queue.recv().await.unwrap().connection;
            connection.split().0.send_frame(&encode(&response)).await.unwrap();
        }
    });
    submit_order(&create_memory_environment(), &order).await.unwrap();
}

#[tokio::test]
async fn altered_or_expired_order_is_refused_before_any_connection() {
    let mut cluster = Cluster::create_cluster(10).await;
    let (mut environment, mut order) =
        (create_memory_environment(), cluster.organizer.revoke_server(ServerId(0)).unwrap());
    environment.clock = environment.clock.with_offset(LIFETIME.as_millis() as i64);
    assert!(submit_order(&environment, &order).await.unwrap_err().to_string().contains("has expired"));
    order.orders[0].value = qpost_protocol::admission::Order::RevokeServer(ServerId(1));
    assert!(submit_order(&environment, &order).await.unwrap_err().to_string().contains("signature"));
}

fn create_membership() -> Epoch {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async { Cluster::create_cluster(10).await.create_epoch(0, 0..10) })
}

/// Summarizes `reports` from the first servers, with no answer from the others.
fn summarize_reports(membership: &Epoch, reports: &[HealthReport]) -> NetworkHealth {
    let answers = (0..10).map(|index| match reports.get(index).cloned() {
        Some(report) => Answer::Report { clock_offset_millis: report.unix_millis as i64, report },
        None => Answer::Failure("<script>".into()),
    });
    let query = HealthQuery { epoch: membership.clone(), is_certificate_expired: false, answers: answers.collect() };
    NetworkHealth::from_query(
        &query,
        &Default::default(),
        &mut History::default(),
        CURRENT_ROUND * ROUND_MILLIS,
        u64::MAX,
    )
}

#[test]
fn shrinkage_alert_names_the_order_that_lowers_the_threshold() {
    let membership = Epoch { threshold: 4, ..create_membership() };
    for (member_count, connected_count, expected) in
        [(19, 19, None), (18, 18, Some(Severity::Warning)), (17, 12, Some(Severity::Critical)), (17, 11, None)]
    {
        let report = HealthReport { member_count, connected_count, quorum: 13, ..create_report() };
        let alerts = summarize_reports(&membership, &vec![report; 10]).alerts;
        let alert = alerts.iter().find(|alert| alert.action.contains("set-parameters --min-threshold 3"));
        assert_eq!(alert.map(|alert| alert.severity), expected, "{alerts:?}");
    }
}

#[test]
fn shrinkage_alert_names_an_operator_that_keeps_the_threshold_from_falling() {
    let report = HealthReport { member_count: 18, connected_count: 18, quorum: 13, ..create_report() };
    let mut health = summarize_reports(&Epoch { threshold: 4, ..create_membership() }, &vec![report; 10]);
    for (server_count, is_named) in [(3, false), (4, true)] {
        health.servers[..server_count].iter_mut().for_each(|server| server.operator = Some("college".into()));
        let alerts = super::alerts::list_alerts(&health, u64::MAX);
        let has_step = |alert: &Alert| {
            alert.action.contains("have \"college\" stop 1 of its 4 servers, then wait 25 rounds, then submit")
        };
        assert_eq!(alerts.iter().any(has_step), is_named, "{alerts:?}");
    }
}

#[test]
fn shrinkage_alert_stops_no_server_that_a_quorum_needs() {
    for (connected_count, quorum, is_named) in [(15, 13, true), (14, 13, false), (15, 16, true), (14, 16, false)] {
        let report = HealthReport { member_count: 18, connected_count, quorum, ..create_report() };
        let mut health = summarize_reports(&Epoch { threshold: 4, ..create_membership() }, &vec![report; 10]);
        for (index, server) in health.servers[..8].iter_mut().enumerate() {
            server.operator = Some(format!("operator{}", index / 4));
        }
        let alerts = super::alerts::list_alerts(&health, u64::MAX);
        let has_step = |alert: &Alert| alert.action.contains("stop 1 of its 4 servers");
        assert_eq!(alerts.iter().any(has_step), is_named, "{alerts:?}");
    }
}

#[test]
fn shrinkage_alert_of_a_stall_names_no_threshold_that_needs_more_servers_than_are_live() {
    let report = HealthReport { member_count: 13, connected_count: 9, quorum: 13, ..create_report() };
    let mut health = summarize_reports(&Epoch { threshold: 4, ..create_membership() }, &vec![report; 10]);
    for (server_count, expected) in [(2, vec![true]), (3, vec![])] {
        health.servers[..server_count].iter_mut().for_each(|server| server.operator = Some("college".into()));
        let alerts = super::alerts::list_alerts(&health, u64::MAX);
        let orders = alerts.iter().filter(|alert| alert.condition.contains("has shrunk"));
        let results = Vec::from_iter(orders.map(|alert| alert.action.contains("--min-threshold 2")));
        assert_eq!(results, expected, "{alerts:?}");
    }
}

#[test]
fn each_fault_gives_its_alert() {
    let membership = create_membership();
    let assert_alert = |change: fn(&mut HealthReport), severity, expected: &str| {
        let mut report = create_report();
        change(&mut report);
        let alerts = summarize_reports(&membership, &vec![report; 10]).alerts;
        assert!(matches!(&alerts[..], [a] if a.severity == severity && a.condition.contains(expected)), "{alerts:?}");
    };
    assert_eq!(summarize_reports(&membership, &vec![create_report(); 10]).alerts, []);
    assert_alert(|report| report.connected_count = 6, Severity::Critical, "6 servers are live, but a round needs 7");
    assert_alert(|report| report.connected_count = 8, Severity::Warning, "if 2 more");
    assert_alert(|report| report.last_committed_round = Some(41), Severity::Critical, "for 9 rounds");
    assert_alert(|report| report.commits.drain(..3).for_each(drop), Severity::Warning, "4 of the last 9 rounds");
    assert_alert(|report| report.required_budget_percent = 85, Severity::Warning, "85%");
    assert_alert(|report| report.required_budget_percent = 100, Severity::Critical, "full");
    for (required_budget_percent, expected) in [(50, "is delivering mail."), (100, "delivers saved mail")] {
        let report = HealthReport { dropbox_bytes: 100, required_budget_percent, ..create_report() };
        assert!(summarize_reports(&membership, &vec![report; 10]).describe_verdict().contains(expected));
    }

    let health = summarize_reports(&membership, &vec![create_report(); 4]);
    assert_eq!((health.describe_verdict(), &health.totals), ("The state of the network is unknown.", &None));
}

#[test]
fn network_that_commits_but_serves_no_client_is_not_delivering_mail() {
    let (membership, healthy) = (create_membership(), HealthReport { reply_quorum: 6, ..create_report() });
    for (failing, expected) in [
        (HealthReport { is_certified_epoch_refused: true, ..healthy.clone() }, "refuse every client"),
        (HealthReport { lacks_recent_rows: true, ..healthy.clone() }, "recent dropbox rows"),
        (HealthReport { idle_poll_round_count: 5, ..healthy.clone() }, "no poll has been answered for 5 rounds"),
    ] {
        let summarize_failures = |count| {
            summarize_reports(&membership, &[vec![failing.clone(); count], vec![healthy.clone(); 10 - count]].concat())
        };
        let health = summarize_failures(6);
        assert_eq!(health.describe_verdict(), "The network is not delivering mail.");
        assert!(health.alerts[0].condition.contains(expected), "{:?}", health.alerts);
        assert_eq!(summarize_failures(2).alerts, []);
    }
}

#[test]
fn older_rows_with_too_few_complete_servers_cause_a_warning() {
    let (membership, complete) = (create_membership(), HealthReport { reply_quorum: 6, ..create_report() });
    let incomplete = HealthReport { missing_row_count: 256, ..complete.clone() };
    for (count, expected) in [(4, false), (5, true)] {
        let reports = [vec![incomplete.clone(); count], vec![complete.clone(); 10 - count]].concat();
        let alerts = summarize_reports(&membership, &reports).alerts;
        assert_eq!(alerts.iter().any(|alert| alert.condition.contains("older mail")), expected, "{alerts:?}");
    }
}

#[test]
fn page_escapes_what_servers_send_and_loads_nothing() {
    let mut membership = create_membership();
    membership.holders[0].endpoint.address = "<img src=x>:1".into();
    let page = render_page(&Ok(summarize_reports(&membership, &vec![create_report(); 9])), 0);
    assert!(page.contains("&lt;img src=x&gt;") && page.contains("&lt;script&gt;") && page.contains("8 of 9 committed"));
    assert_eq!(page.matches("<svg").count(), 2);
    let page = page.replacen(r#"<script type="module" src="/page.js">"#, "", 1);
    assert!(["<script", "<img", "<link", "href=", "url("].iter().all(|markup| !page.contains(markup)));
}

#[test]
fn false_reports_of_t_servers_change_no_figure() {
    let membership = create_membership();
    let expected = summarize_reports(&membership, &vec![create_report(); 5]);
    assert_eq!(expected.rounds[4], RoundHealth { round: 44, outcome: RoundOutcome::Aborted });
    let records = prop::collection::vec((38..55u64, any::<u64>()), 0..40);
    proptest!(create_proptest_config(), |(value in any::<u64>(), first_round in any::<Option<u8>>(), records in records)| {
        let create_commit =
            |&(round, duration_millis)| CommitRecord { round, duration_millis, attempt_count: 9, live_count: 0 };
        let report = HealthReport {
            unix_millis: value,
            connected_count: value as usize,
            last_committed_round: Some(value),
            dropbox_bytes: value,
            first_observed_round: first_round.map(u64::from),
            commits: records.iter().map(create_commit).collect(),
            ..Default::default()
        };
        let health = summarize_reports(&membership, &[vec![report; 2], vec![create_report(); 3]].concat());
        prop_assert_eq!((health.round, &health.totals, &health.rounds), (expected.round, &expected.totals, &expected.rounds));
    });
}

proptest! {
    #![proptest_config(create_proptest_config())]

    #[test]
    fn damaged_answer_decodes_without_panic(index in any::<prop::sample::Index>(), byte in any::<u8>()) {
        let mut bytes = encode(&MonitorAnswer::Ok((create_report(), None)));
        let index = index.index(bytes.len());
        let is_unchanged = std::mem::replace(&mut bytes[index], byte) == byte;
        prop_assert_eq!(decode::<MonitorAnswer>(&bytes) == Ok(Ok((create_report(), None))), is_unchanged);
    }
}
