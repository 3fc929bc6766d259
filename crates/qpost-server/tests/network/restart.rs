//! The organizer's restart.

use std::path::PathBuf;
use std::time::Duration;

use qpost_admin::monitor::{Monitor, MonitorCredential, NetworkHealth};
use qpost_admin::restart::{RestartOptions, RestartPlan, survey_network};
use qpost_admin::{
    AdminError, OrderFile, Organizer, ParameterChanges, RevocationKey, RevocationTargets, decode_token, encode_token,
};
use qpost_client::Protected;
use qpost_net::{MAX_HELLO_BYTES, discover_endpoint};
use qpost_protocol::admission::{Endpoint, Genesis, Order};
use qpost_protocol::chain::{ChainPosition, ChainVerifier, EpochStatement, SignerSet};
use qpost_protocol::codec::{decode, decode_record, encode, encode_record, hash_value};
use qpost_protocol::epoch::Epoch;
use qpost_protocol::keys::{ExchangeSecret, Secret, Signed, SigningKey};
use qpost_protocol::parameters::Parameters;
use qpost_protocol::{ClientId, ServerId, ServerSet};
use qpost_runtime::{Disk, Environment};
use qpost_server::{Observer, Phase, ServerStatus};

use crate::cluster::{Cluster, ClusterOptions, ROUND};

pub fn sign_restart(
    cluster: &mut Cluster,
    min_threshold: Option<usize>,
) -> Result<(OrderFile, RestartPlan), AdminError> {
    let request = cluster.network.organizer.request_survey()?;
    let run_survey = |environment| async move { survey_network(&environment, &request).await };
    let survey = cluster.simulation.run_task(cluster.organizer_host, 10 * ROUND, run_survey).unwrap()?;
    cluster.network.organizer.restart_network(&survey, &RestartOptions { min_threshold, ..Default::default() })
}

/// Submits `order`, and crashes `servers` after they have signed it, and before they receive its certificate.
pub fn submit_failing_restart(cluster: &mut Cluster, order: OrderFile, servers: std::ops::Range<usize>) {
    let disks =
        Vec::from_iter(cluster.servers[servers.clone()].iter().map(|server| cluster.simulation.get_disk(server.host)));
    disks.iter().for_each(|disk| disk.start_outage("fence.bin", usize::MAX));
    let submit = |environment| async move { qpost_admin::submit_order(&environment, &order).await };
    let error =
        cluster.simulation.run_task(cluster.organizer_host, Duration::from_secs(600), submit).unwrap().unwrap_err();
    assert!(error.to_string().contains("submit the order again"), "{error}");
    cluster.crash_servers(servers);
    disks.iter().for_each(|disk| disk.start_outage("fence.bin", 0));
}

/// Returns a network with one delivered, one sealed and one later message for client 1, which is offline.
fn start_sealed_network(seed: u64, server_count: usize) -> Cluster {
    let mut cluster = Cluster::start_network(seed, server_count, ParameterChanges::default());
    cluster.stop_client(1);
    cluster.send_text(0, 1);
    cluster.run_rounds(3);
    cluster.send_text(0, 1);
    cluster.send_text(0, 1);
    cluster.wait_until_saved(2);
    wait_for_next_shuffle(&mut cluster);
    wait_for_phase(&mut cluster, Phase::Publish);
    cluster
}

fn wait_for_phase(cluster: &mut Cluster, phase: Phase) {
    let log = cluster.servers.last().unwrap().log.clone();
    cluster.simulation.run_until(2 * ROUND, || log.lock().phase == Some(phase)).unwrap();
}

fn wait_for_next_shuffle(cluster: &mut Cluster) {
    let round_millis = ROUND.as_millis();
    let remaining_millis = round_millis - cluster.simulation.get_elapsed().as_millis() % round_millis;
    cluster.simulation.run_for(Duration::from_millis(remaining_millis as u64)).unwrap();
    wait_for_phase(cluster, Phase::Shuffle);
}

/// Lets only server 9 receive the rows of a commit.
struct RowFilter;

impl Observer for RowFilter {
    fn intercept_payload(&self, to: ServerId, step: &str, payload: &mut Vec<u8>) {
        if step == "rows" && to != ServerId(9) {
            payload.clear();
        }
    }
}

#[test]
fn restart_without_a_quorum_keeps_mailboxes_sealed_round_and_saved_submissions() {
    let mut cluster = start_sealed_network(1, 20);
    // Whether any of the client's committees has 11 survivors depends on the coin, so the others acknowledge first.
    let hosts: Vec<_> = cluster.servers.iter().map(|server| server.host).collect();
    cluster.simulation.partition_hosts(&hosts[..7], &hosts[7..]);
    cluster.wait_until_saved(3);
    cluster.crash_servers(0..7);
    cluster.simulation.heal_partitions();
    cluster.stop_client(0);
    cluster.wait_for_status(19, 3, |status| status.waiting_reason.is_some());
    let (order, plan) = sign_restart(&mut cluster, Some(2)).unwrap();
    assert!(!plan.has_consensus_quorum && !plan.is_sealed_round_voided && !plan.are_mailboxes_reset, "{plan:?}");
    cluster.submit_order(order.clone()).unwrap();
    cluster.start_client(1);
    cluster.assert_all_read(10);
    assert_eq!((cluster.get_status(19).member_count, cluster.get_status(19).threshold), (13, 2));

    // The order has no further effect, survives a crash of every server, and lets a former member return.
    cluster.submit_order(order).unwrap();
    (5..20).for_each(|server| cluster.restart_server(server));
    cluster.wait_until_serving(5, 10);
    cluster.wait_for_status(5, 5, |status| (status.member_count, status.threshold) == (15, 3));
    cluster.start_client(0);
    cluster.send_text(1, 0);
    cluster.assert_all_read(10);
}

#[test]
fn smallest_network_restarts_with_half_of_its_servers() {
    let mut cluster = start_sealed_network(2, 10);
    cluster.crash_servers(0..5);
    cluster.run_rounds(2);
    let error = sign_restart(&mut cluster, None).unwrap_err().to_string();
    assert!(error.contains("--min-threshold with 1 to 1"), "{error}");
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.start_client(1);
    cluster.send_text(0, 1);
    cluster.assert_all_read(12);
}

#[test]
fn restart_voids_the_round_and_resets_the_mailboxes_when_too_few_hold_them() {
    let mut cluster = Cluster::start_network(3, 10, ParameterChanges::default());
    cluster.stop_client(1);
    cluster.send_text(0, 1);
    cluster.run_rounds(3);
    cluster.send_text(0, 1);
    cluster.wait_until_saved(2);
    wait_for_next_shuffle(&mut cluster);
    cluster.servers.iter().for_each(|server| *server.interceptor.lock() = Some(Box::new(RowFilter)));
    cluster.simulation.run_for(ROUND / 2).unwrap();
    (0..6).for_each(|server| cluster.wipe_server(server));
    cluster.servers.iter().for_each(|server| *server.interceptor.lock() = None);
    // The wiped servers have lost the genesis, and the stalled ledger still counts them as active.
    cluster
        .wait_for_status(9, 12, |status| status.waiting_reason.as_ref().is_some_and(|text| text.contains("hold the")));
    let (order, plan) = sign_restart(&mut cluster, None).unwrap();
    assert!(plan.has_consensus_quorum && plan.is_sealed_round_voided && plan.are_mailboxes_reset, "{plan:?}");
    assert!(plan.discarded_rows.is_empty() && plan.threshold == 2, "{plan:?}");
    cluster.submit_order(order).unwrap();
    cluster.start_client(1);
    cluster.assert_all_read(25);
    assert!(cluster.clients[0].1.lock().resend_count > 0);
}

#[test]
fn order_is_refused_once_the_network_has_resumed() {
    let mut cluster = start_sealed_network(4, 10);
    cluster.crash_servers(0..4);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    (0..4).for_each(|server| cluster.restart_server(server));
    cluster.wait_until_serving(0, 5);
    let error = cluster.submit_order(order).unwrap_err().to_string();
    assert!(error.contains("does not accept"), "{error}");
    assert_eq!((cluster.get_status(9).member_count, cluster.get_status(9).threshold), (10, 2));
}

#[test]
fn later_orders_do_not_inherit_the_threshold_of_an_unsubmitted_restart() {
    let mut cluster = Cluster::start_network(5, 15, ParameterChanges::default());
    cluster.crash_servers(0..5);
    cluster.run_rounds(2);
    assert_eq!(sign_restart(&mut cluster, Some(1)).unwrap().1.threshold, 2);
    let later_order = cluster.network.organizer.set_parameters(&ParameterChanges::default()).unwrap();
    let (order, plan) = sign_restart(&mut cluster, None).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.wait_until_serving(14, 5);
    assert_eq!((plan.threshold, cluster.get_status(14).threshold), (3, 3));
    assert!(matches!(&later_order.orders[0].value, Order::SetParameters(new) if new.value.threshold_serial == 0));
}

/// Returns a network of 16 servers and 3 clients, in which servers 0 to 4 have been down for two epochs or more.
pub fn start_network_with_former_members(seed: u64) -> Cluster {
    let options = ClusterOptions { client_count: 3, has_jitter: true, row_count: 0 };
    let mut cluster = Cluster::start_with_options(
        seed,
        16,
        ParameterChanges { epoch_rounds: Some(5), ..Default::default() },
        options,
    );
    cluster.crash_servers(0..5);
    cluster.remove_absent_members(15, 11);
    cluster.run_rounds(10);
    cluster
}

/// Fails if `server` saves or commits a submission of `client` in the next rounds.
#[track_caller]
pub fn assert_revoked(cluster: &mut Cluster, server: usize, client: ClientId) {
    cluster.servers[server].log.lock().delivered = Default::default();
    cluster.run_rounds(4);
    let delivered = cluster.servers[server].log.lock().delivered.clone();
    assert!(!delivered.is_empty() && delivered.iter().all(|id| id.client != client), "{delivered:?}");
}

pub fn revoke_online(cluster: &mut Cluster, mut key: RevocationKey, name: &'static str) -> Result<(), AdminError> {
    let sign_order = move |environment| async move { key.revoke_clients(&environment, &[name.into()]).await };
    let order = cluster.simulation.run_task(cluster.organizer_host, 10 * ROUND, sign_order).unwrap()?;
    cluster.submit_order(order)
}

#[test]
fn two_current_members_and_five_former_ones_restart_from_the_latest_state() {
    let mut cluster = start_network_with_former_members(6);
    cluster.stop_client(1);
    cluster.send_text(0, 1);
    let key = cluster.network.organizer.authorize_revoker(1, 1000 * ROUND).unwrap();
    revoke_online(&mut cluster, key, "client2").unwrap();
    cluster.run_rounds(4);
    cluster.crash_servers(7..16);
    // The former members reach no current one, so only a proof can override their majority.
    let hosts = Vec::from_iter(cluster.servers.iter().map(|server| server.host));
    cluster.simulation.partition_hosts(&hosts[..5], &hosts[5..]);
    (0..5).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(2);
    let (order, plan) = sign_restart(&mut cluster, Some(1)).unwrap();
    let surveyed_height = order.get_restart().unwrap().order.surveyed_state.height;
    assert_eq!((surveyed_height, plan.survivors.len()), (cluster.get_status(5).ledger_height, 7));

    cluster.simulation.heal_partitions();
    cluster.run_rounds(10);
    let (order, plan) = sign_restart(&mut cluster, Some(1)).unwrap();
    assert_eq!(plan.survivors.len(), 7);
    cluster.submit_order(order).unwrap();
    cluster.start_client(1);
    cluster.send_text(0, 1);
    cluster.assert_all_read(40);
    assert_revoked(&mut cluster, 0, ClientId(2));
}

#[test]
fn restart_from_lagging_survivors_repeats_revocations_and_replaces_the_discarded_rows() {
    let mut cluster = start_network_with_former_members(7);
    let revocation = cluster.network.organizer.revoke_client(ClientId(2)).unwrap();
    cluster.submit_order(revocation).unwrap();
    let old_epoch = cluster.get_status(15).epoch;
    cluster.crash_servers(5..16);
    (0..5).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(3);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.wait_for_status(0, 3, |status| status.epoch > old_epoch);
    cluster.run_rounds(6);
    assert_revoked(&mut cluster, 0, ClientId(2));

    (5..9).for_each(|server| cluster.restart_server(server));
    (5..9).for_each(|server| cluster.wait_until_serving(server, 20));
    cluster.run_rounds(6);
    cluster.send_text(0, 1);
    cluster.assert_all_read(20);
}

#[test]
fn majority_that_kept_running_joins_the_restarted_network_with_its_revocations() {
    let mut cluster = start_network_with_former_members(8);
    let key = cluster.network.organizer.authorize_revoker(1, 1000 * ROUND).unwrap();
    revoke_online(&mut cluster, key, "client2").unwrap();
    let hosts =
        Vec::from_iter([cluster.organizer_host].into_iter().chain(cluster.servers.iter().map(|server| server.host)));
    cluster.simulation.partition_hosts(&hosts[..6], &hosts[6..]);
    (0..5).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(3);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.wait_until_serving(0, 5);
    cluster.simulation.heal_partitions();
    for server in 0..16 {
        cluster.wait_for_status(server, 40, |status| status.member_count == 16);
    }
    cluster.send_text(0, 1);
    cluster.assert_all_read(20);
    assert_revoked(&mut cluster, 0, ClientId(2));
}

#[test]
fn restart_order_that_exceeds_a_hello_is_applied() {
    let mut cluster = Cluster::start_network(9, 10, ParameterChanges::default());
    let organizer = &mut cluster.network.organizer;
    let operators = Vec::from_iter((0..200).map(|index| format!("operator without a server {index}")));
    let servers = organizer
        .invite_servers(&operators, ROUND)
        .unwrap()
        .iter()
        .map(|invitation| invitation.grant.value.id)
        .collect();
    organizer.revoke_targets(&RevocationTargets { servers, ..Default::default() }).unwrap();
    cluster.crash_servers(0..4);
    cluster.run_rounds(2);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    assert!(encode(&order.get_restart().unwrap().order).len() > MAX_HELLO_BYTES);
    cluster.submit_order(order).unwrap();
    cluster.wait_until_serving(9, 5);
}

#[test]
fn old_copy_of_the_directory_revokes_later_online_keys_and_no_future_one() {
    let mut cluster = Cluster::start_network(10, 10, ParameterChanges::default());
    let old_registry = cluster.network.organizer.get_registry().clone();
    let key = cluster.network.organizer.authorize_revoker(2, 1000 * ROUND).unwrap();
    cluster.network.organizer.restore_registry(old_registry).unwrap();
    cluster.run_rounds(1);
    let targets = RevocationTargets { has_online_keys: true, ..Default::default() };
    let order = cluster.network.organizer.revoke_targets(&targets).unwrap();
    cluster.submit_order(order).unwrap();
    assert!(revoke_online(&mut cluster, key, "client1").unwrap_err().to_string().contains("is revoked"));
    let key = cluster.network.organizer.authorize_revoker(2, 1000 * ROUND).unwrap();
    revoke_online(&mut cluster, key, "client1").unwrap();
}

#[test]
fn client_without_its_epoch_file_accepts_the_lowered_threshold_and_four_key_holders() {
    let mut cluster = Cluster::start_network(11, 10, ParameterChanges::default());
    cluster.crash_servers(0..5);
    cluster.run_rounds(2);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.send_text(0, 1);
    cluster.assert_all_read(20);
    cluster.stop_client(1);
    cluster.simulation.get_disk(cluster.clients[1].0).remove_file("epoch.bin").unwrap();
    cluster.crash_servers(5..6);
    cluster.run_rounds(8);
    cluster.start_client(1);
    cluster.send_text(0, 1);
    cluster.assert_all_read(10);
}

/// Makes `endpoints` those of servers that have all been replaced at their addresses.
fn replace_transport_keys(endpoints: &mut [Endpoint]) {
    let transport_key = ExchangeSecret(Secret::from_bytes([1; 32])).get_public_key();
    endpoints.iter_mut().for_each(|endpoint| endpoint.transport_key = transport_key);
}

#[test]
fn client_and_monitor_find_servers_with_unknown_keys_at_known_addresses() {
    let mut cluster =
        Cluster::start_network(12, 10, ParameterChanges { client_capacity: Some(3), ..Default::default() });
    let mut invitation = cluster.network.organizer.invite_clients(&["client2".into()], 1000 * ROUND).unwrap().remove(0);
    replace_transport_keys(&mut invitation.bootstrap);
    let host = cluster.simulation.add_host("client2");
    qpost_client::init_client(&cluster.simulation.get_environment(host), &invitation).unwrap();
    cluster.install_client(host);
    cluster.run_rounds(4);
    cluster.send_text(0, 2);
    cluster.assert_all_read(10);

    let mut credential = cluster.network.organizer.authorize_monitor(1000 * ROUND);
    replace_transport_keys(&mut credential.bootstrap);
    let (network, address) = (credential.network, credential.bootstrap[0].address.clone());
    assert_eq!(query_health(&mut cluster, credential, None).unwrap().report_count, 10);

    // To a later initiator, these are former servers.
    let discover_later = move |environment: Environment| async move {
        let clock = environment.clock.with_offset(100 * ROUND.as_millis() as i64);
        discover_endpoint(
            &Environment { clock, ..environment },
            network,
            address,
            &mut Default::default(),
            &Default::default(),
        )
        .await
    };
    assert_eq!(cluster.simulation.run_task(cluster.organizer_host, 10 * ROUND, discover_later).unwrap(), None);
}

pub fn query_health(
    cluster: &mut Cluster,
    credential: MonitorCredential,
    members_path: Option<PathBuf>,
) -> Result<NetworkHealth, AdminError> {
    let run_monitor =
        |environment| async move { Monitor::open(environment, credential, members_path)?.query_health().await };
    cluster.simulation.run_task(cluster.organizer_host, 10 * ROUND, run_monitor).unwrap()
}

#[test]
fn monitor_reports_an_outage_while_the_epoch_cannot_be_certified() {
    let mut cluster = Cluster::start_network(13, 10, ParameterChanges::default());
    let credential = cluster.network.organizer.authorize_monitor(Duration::MAX);
    let directory = tempfile::tempdir().unwrap();
    let members_path = Some(directory.path().join("members.txt"));
    (0..2).for_each(|client| cluster.stop_client(client));
    cluster.run_rounds(8);
    let alerts = query_health(&mut cluster, credential.clone(), members_path.clone()).unwrap().alerts;
    assert!(matches!(&alerts[..], [alert] if alert.condition.contains("no rendezvous names")), "{alerts:?}");
    (0..4).for_each(|server| cluster.wipe_server(server));
    cluster.run_rounds(12);
    let health = query_health(&mut cluster, credential, members_path).unwrap();
    assert_eq!(health.describe_verdict(), "The network is not delivering mail.");
    assert!(health.alerts[0].condition.contains("refuse every client"), "{:?}", health.alerts);
}

/// Returns a stalled network, and a restart order that loses the row of client 0's text to client 1, but not that of client 2.
fn sign_restart_with_lost_rows() -> (Cluster, impl FnOnce(&mut Cluster)) {
    let options = ClusterOptions { client_count: 3, has_jitter: true, row_count: 0 };
    let mut cluster = Cluster::start_with_options(14, 10, ParameterChanges::default(), options);
    cluster.stop_client(1);
    cluster.send_text(2, 1);
    cluster.run_rounds(4);
    cluster.stop_client(2);
    let first_lost_row = cluster.get_status(9).retained_row_count;
    cluster.send_text(0, 1);
    cluster.run_rounds(8);
    cluster.crash_servers(0..4);
    cluster.run_rounds(2);
    let request = cluster.network.organizer.request_survey().unwrap();
    let run_survey = |environment| async move { survey_network(&environment, &request).await };
    let mut survey = cluster.simulation.run_task(cluster.organizer_host, 10 * ROUND, run_survey).unwrap().unwrap();
    survey
        .holdings
        .values_mut()
        .for_each(|holdings| holdings.missing_rows.insert(0, first_lost_row..first_lost_row + 5));
    let options = RestartOptions { min_threshold: Some(1), ..Default::default() };
    let (order, plan) = cluster.network.organizer.restart_network(&survey, &options).unwrap();
    assert_eq!(plan.count_lost_rows(&survey.ledger), 5);
    (cluster, move |cluster: &mut Cluster| cluster.submit_order(order).unwrap())
}

#[test]
fn older_row_is_read_without_the_resend_of_a_lost_one_which_precedes_its_successor() {
    let (mut cluster, submit_order) = sign_restart_with_lost_rows();
    cluster.stop_client(0);
    submit_order(&mut cluster);
    cluster.start_client(1);
    let log = cluster.clients[1].1.clone();
    cluster.simulation.run_until(15 * ROUND, || !log.lock().read_texts.is_empty()).unwrap();
    cluster.start_client(0);
    cluster.run_rounds(1);
    cluster.send_text(0, 1);
    cluster.assert_all_read(14);
}

#[test]
fn lost_rows_are_resent_and_older_ones_stay_readable() {
    let (mut cluster, submit_order) = sign_restart_with_lost_rows();
    submit_order(&mut cluster);
    cluster.start_client(1);
    // The texts have two senders, so the shuffle's columns decide their order.
    let log = cluster.clients[1].1.clone();
    cluster.simulation.run_until(30 * ROUND, || log.lock().read_texts.len() >= 2).unwrap();
    log.lock().read_texts.sort();
    cluster.assert_all_read(0);
}

fn remove_revocation_log(cluster: &mut Cluster) {
    let disk = cluster.simulation.get_disk(cluster.organizer_host);
    disk.list_files("online-revocations/").unwrap().iter().for_each(|name| disk.remove_file(name).unwrap());
}

fn remove_client_copies(cluster: &mut Cluster) {
    for (host, state) in &cluster.clients {
        cluster.simulation.get_disk(*host).remove_file("online-revocations.bin").unwrap();
        // A running client has the file in memory too.
        if let Some(client) = &state.lock().handle {
            client.preload_file("online-revocations.bin", None).unwrap();
        }
    }
}

pub fn remove_all_copies(cluster: &mut Cluster) {
    remove_revocation_log(cluster);
    remove_client_copies(cluster);
}

/// Returns a network whose restart has discarded the block in which an online key revoked client 2.
pub fn discard_online_revocation(prepare_restart: fn(&mut Cluster)) -> Cluster {
    discard_online_revocation_in(start_network_with_former_members(15), prepare_restart)
}

fn discard_online_revocation_in(mut cluster: Cluster, prepare_restart: fn(&mut Cluster)) -> Cluster {
    let key = cluster.network.organizer.authorize_revoker(1, 1000 * ROUND).unwrap();
    revoke_online(&mut cluster, key, "client2").unwrap();
    cluster.run_rounds(3);
    cluster.crash_servers(5..16);
    (0..5).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(3);
    prepare_restart(&mut cluster);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(6);
    cluster
}

#[test]
fn restart_keeps_an_online_revocation_whose_key_was_revoked_since() {
    let mut cluster = discard_online_revocation(|cluster| {
        let targets = RevocationTargets { has_online_keys: true, ..Default::default() };
        cluster.network.organizer.revoke_targets(&targets).unwrap();
    });
    assert_revoked(&mut cluster, 0, ClientId(2));
}

#[test]
fn returning_servers_repeat_an_online_revocation_whose_key_the_restart_has_revoked() {
    let mut cluster = discard_online_revocation(|cluster| {
        remove_revocation_log(cluster);
        let targets = RevocationTargets { has_online_keys: true, ..Default::default() };
        cluster.network.organizer.revoke_targets(&targets).unwrap();
    });
    (5..9).for_each(|server| cluster.restart_server(server));
    (5..9).for_each(|server| cluster.wait_until_serving(server, 20));
    cluster.run_rounds(6);
    let delivered = cluster.servers[0].log.lock().delivered.clone();
    assert!(!delivered.iter_rounds().next_back().unwrap().1.contains(ClientId(2)), "the revoked client submits");
}

#[test]
fn restart_keeps_an_online_revocation_whose_servers_and_log_are_lost() {
    let delivered = discard_online_revocation(remove_revocation_log).servers[0].log.lock().delivered.clone();
    let (_, latest_clients) = delivered.iter_rounds().next_back().unwrap();
    assert!(!latest_clients.contains(ClientId(2)), "the revoked client submits");
}

#[test]
fn restart_keeps_an_online_revocation_that_only_lost_servers_recorded() {
    let delivered = discard_online_revocation(remove_client_copies).servers[0].log.lock().delivered.clone();
    let (_, latest_clients) = delivered.iter_rounds().next_back().unwrap();
    assert!(!latest_clients.contains(ClientId(2)), "the revoked client submits");
}

#[test]
fn restart_without_a_quorum_never_shortens_the_retention() {
    let changes =
        |rounds| ParameterChanges { retention_rounds: Some(rounds), min_threshold: Some(2), ..Default::default() };
    let mut cluster = Cluster::start_network(20, 10, changes(100));
    cluster.crash_servers(0..4);
    for (signed_rounds, expected) in [(30, 100), (1000, 1000)] {
        cluster.network.organizer.set_parameters(&changes(signed_rounds)).unwrap();
        let (file, _) = sign_restart(&mut cluster, Some(1)).unwrap();
        assert_eq!(file.get_restart().unwrap().order.parameters.value.retention_rounds, expected);
    }
}

#[test]
fn client_that_knows_a_discarded_revocation_learns_of_the_next_one() {
    let mut cluster = discard_online_revocation(remove_all_copies);
    let order = cluster.network.organizer.revoke_client(ClientId(1)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(6);
    let (host, client) = (cluster.clients[0].0, cluster.clients[0].1.lock().handle.clone().unwrap());
    let result =
        cluster.simulation.run_task(host, ROUND, |_| async move { client.queue_message("client1", "text").await });
    assert!(matches!(result.unwrap(), Err(qpost_client::ClientError::RevokedRecipient(_))));
}

#[test]
fn old_copy_of_the_directory_revokes_the_later_slots_of_an_operator() {
    let mut cluster = Cluster::start_network(16, 10, ParameterChanges::default());
    let organizer = &mut cluster.network.organizer;
    organizer.invite_operators(&[("college".into(), 1)]).unwrap();
    let old_registry = organizer.get_registry().clone();
    let grant = organizer.invite_operators(&[("college".into(), 2)]).unwrap().remove(0);
    organizer.restore_registry(old_registry).unwrap();
    let order = organizer.revoke_targets(&RevocationTargets { operators: vec![ServerId(10)], ..Default::default() });
    cluster.submit_order(order.unwrap()).unwrap();
    let host = cluster.simulation.add_host("college");
    let slot = grant.select_slot(Some(ServerId(11))).unwrap();
    qpost_server::init_slot_server(&cluster.simulation.get_environment(host), &slot, "college:7400").unwrap();
    let run_server = |environment| async move {
        let options = qpost_server::ServerOptions::default();
        qpost_server::run_server(environment, options, tokio::time::sleep(3 * ROUND)).await
    };
    assert!(
        cluster.simulation.run_task(host, 10 * ROUND, run_server).unwrap().unwrap_err().to_string().contains("revoked")
    );
}

#[test]
fn next_revocation_order_voids_an_invitation_that_reissue_has_replaced() {
    let mut cluster =
        Cluster::start_network(17, 10, ParameterChanges { client_capacity: Some(3), ..Default::default() });
    let invitation = cluster.network.organizer.invite_clients(&["client2".into()], 1000 * ROUND).unwrap().remove(0);
    let replacement = cluster.network.organizer.reissue_client(ClientId(2), 2000 * ROUND).unwrap();
    let order = cluster.network.organizer.revoke_targets(&RevocationTargets::default()).unwrap();
    cluster.submit_order(order).unwrap();
    let host = cluster.simulation.add_host("client2");
    qpost_client::init_client(&cluster.simulation.get_environment(host), &invitation).unwrap();
    cluster.install_client(host);
    cluster.run_rounds(5);
    let delivered = cluster.servers[0].log.lock().delivered.clone();
    assert!(delivered.iter().all(|id| id.client != ClientId(2)), "the replaced invitation admits a client");

    let host = cluster.simulation.add_host("replacement");
    qpost_client::init_client(&cluster.simulation.get_environment(host), &replacement).unwrap();
    cluster.install_client(host);
    cluster.run_rounds(5);
    // A client that has joined keeps its admission.
    cluster.network.organizer.reissue_client(ClientId(2), 3000 * ROUND).unwrap();
    let order = cluster.network.organizer.revoke_targets(&RevocationTargets::default()).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(4);
    let delivered = cluster.servers[0].log.lock().delivered.clone();
    assert!(delivered.iter_rounds().next_back().unwrap().1.contains(ClientId(2)));
}

/// `reissue` runs offline, so no server can learn of it.
#[test]
fn invitation_that_reissue_has_replaced_admits_a_client_before_the_next_revocation_order() {
    let mut cluster =
        Cluster::start_network(17, 10, ParameterChanges { client_capacity: Some(3), ..Default::default() });
    let invitation = cluster.network.organizer.invite_clients(&["client2".into()], 1000 * ROUND).unwrap().remove(0);
    cluster.network.organizer.reissue_client(ClientId(2), 2000 * ROUND).unwrap();
    let host = cluster.simulation.add_host("client2");
    qpost_client::init_client(&cluster.simulation.get_environment(host), &invitation).unwrap();
    cluster.install_client(host);
    cluster.run_rounds(5);
    let delivered = cluster.servers[0].log.lock().delivered.clone();
    assert!(delivered.iter().any(|id| id.client == ClientId(2)));
}

#[test]
fn monitoring_credential_can_be_revoked() {
    let mut cluster = Cluster::start_network(18, 10, ParameterChanges::default());
    let credential = cluster.network.organizer.authorize_monitor(1000 * ROUND);
    cluster.run_rounds(1);
    let order =
        cluster.network.organizer.revoke_targets(&RevocationTargets { has_online_keys: true, ..Default::default() });
    cluster.submit_order(order.unwrap()).unwrap();
    assert!(query_health(&mut cluster, credential, None).is_err(), "the old credential still reads the status");

    // Each kind of later token keeps its registration.
    let organizer = &mut cluster.network.organizer;
    let credential = decode_token(&encode_token(&organizer.authorize_monitor(1000 * ROUND))).unwrap();
    let key = decode_token(&encode_token(&organizer.authorize_revoker(1, 1000 * ROUND).unwrap())).unwrap();
    let order = decode_token(&encode_token(&organizer.revoke_client(ClientId(0)).unwrap())).unwrap();
    query_health(&mut cluster, credential, None).unwrap();
    revoke_online(&mut cluster, key, "client1").unwrap();
    cluster.submit_order(order).unwrap();
}

pub fn read_organizer_key(cluster: &Cluster) -> SigningKey {
    let record = cluster.simulation.get_disk(cluster.organizer_host).read_file("organizer.key").unwrap().unwrap();
    let Protected::Plain(seed) = decode_record(record[0], &record).unwrap() else { panic!("expected a plain key") };
    SigningKey::from_seed(&decode(&seed).unwrap())
}

/// Leaves the stopped `servers` only their identities, empty consensus logs, and the genesis as 0.2.0 would sign it.
fn reset_to_v2_genesis(cluster: &Cluster, servers: std::ops::Range<usize>) {
    let (key, mut genesis) = (read_organizer_key(cluster), read_genesis(cluster));
    genesis.signature = key.sign_bytes(&hash_value("genesis", &(key.get_verifying_key(), &genesis.value)));
    for server in &cluster.servers[servers] {
        let disk = cluster.simulation.get_disk(server.host);
        let (mut names, record) =
            (disk.list_files("").unwrap(), disk.read_file(qpost_server::GENESIS_FILE).unwrap().unwrap());
        names.retain(|name| name != qpost_server::IDENTITY_FILE);
        names.iter().for_each(|name| disk.remove_file(name).unwrap());
        disk.replace_file(qpost_server::GENESIS_FILE, &encode_record(record[0], &genesis)).unwrap();
        qpost_consensus::initialize_log(&disk).unwrap();
    }
}

/// Returns the genesis of server 0.
fn read_genesis(cluster: &Cluster) -> Signed<Genesis> {
    let record =
        cluster.simulation.get_disk(cluster.servers[0].host).read_file(qpost_server::GENESIS_FILE).unwrap().unwrap();
    decode_record(record[0], &record).unwrap()
}

/// Starts the stopped `servers` from a restart that 0.2.0 has applied to the genesis. The clients have not seen the upgrade.
fn start_from_v2_restart(cluster: &mut Cluster, servers: std::ops::Range<usize>) {
    reset_to_v2_genesis(cluster, servers.clone());
    let (key, genesis) = (read_organizer_key(cluster), read_genesis(cluster));
    let (network, ids) = (key.get_verifying_key(), ServerSet::from_iter(servers.clone().map(|id| ServerId(id as u16))));
    let base =
        std::sync::Arc::new(qpost_legacy::LedgerState::from_signed_genesis(network.0, &encode(&genesis)).unwrap());
    let get_seed = |server: usize| Secret::from_bytes([server as u8; 32]);
    let keys = servers.clone().map(|server| SigningKey::from_seed(&get_seed(server)).get_verifying_key()).collect();
    let signers = SignerSet { position: ChainPosition { generation: 1, index: 0 }, threshold: 1, keys };
    let parameters = Parameters { serial: 1, min_threshold: 1, threshold_serial: 1, ..genesis.value.parameters.value };
    let (parameters, signers) = (key.sign_value(network, parameters), key.sign_value(network, signers));
    let order = (3u8, parameters, 0u8, Some((0u8, base.compute_digest())), &ids, signers, &ids, [0u8; 3]);
    let order = encode(&(&order, key.sign_bytes(&hash_value("order", &(network, &order)))));
    let snapshot = encode_record(11, &(0u8, qpost_legacy::StoredState::from(base), 2u8, order, 0u8));
    for server in servers {
        let disk = cluster.simulation.get_disk(cluster.servers[server].host);
        disk.replace_file("base-snapshot.bin", &snapshot).unwrap();
        disk.replace_file(&format!("chain-keys/{:020}-{:020}", 1, 0), &encode_record(2, &get_seed(server))).unwrap();
        cluster.restart_server(server);
    }
    for disk in cluster.clients.iter().map(|&(host, _)| cluster.simulation.get_disk(host)) {
        let bytes = disk.read_file("epoch.bin").unwrap().unwrap();
        let (record, _tag) = bytes.split_last_chunk::<32>().unwrap();
        let (verifier, epoch, _): (ChainVerifier, Option<(Epoch, EpochStatement)>, Option<u64>) =
            decode_record(2, record).unwrap();
        let epoch = epoch.map(|(epoch, statement)| (Epoch { is_v3: true, ..epoch }, statement));
        disk.replace_file("epoch.bin", &encode_record(2, &(verifier, epoch))).unwrap();
    }
}

#[test]
fn slot_server_with_only_its_identity_joins_again_after_a_restart_has_discarded_its_assignment() {
    let (mut cluster, server) = restart_without_slot_assignment();
    cluster.wipe_server(server);
    cluster.wait_until_serving(server, 10);
}

/// Neither this file nor the ledger has the assignment, which only the operator's key can sign.
#[test]
fn slot_server_with_only_a_released_identity_joins_after_a_restart_has_discarded_its_assignment() {
    use qpost_protocol::admission::ServerAdmission;
    use qpost_protocol::chain::Checkpoint;
    use qpost_protocol::keys::{IdentitySeed, NetworkId};
    type ReleasedIdentity = (NetworkId, IdentitySeed, ServerAdmission, usize, Option<Checkpoint>, Vec<Endpoint>);

    let (mut cluster, server) = restart_without_slot_assignment();
    let disk = cluster.simulation.get_disk(cluster.servers[server].host);
    let (identity, _): (ReleasedIdentity, Option<qpost_protocol::delegation::Delegation>) =
        decode_record(3, &disk.read_file("identity.key").unwrap().unwrap()).unwrap();
    disk.replace_file("identity.key", &qpost_protocol::codec::encode_record(2, &identity)).unwrap();
    cluster.wipe_server(server);
    let result = cluster.simulation.run_for(10 * ROUND).map_err(|error| error.to_string());
    assert!(!result.is_err_and(|error| error.contains("refuses this server")), "the slot's server is refused");
    cluster.wait_until_serving(server, 10);
}

/// Returns a restarted network, and the crashed server whose slot assignment the restart has discarded.
fn restart_without_slot_assignment() -> (Cluster, usize) {
    let mut cluster = Cluster::start_network(29, 16, ParameterChanges::default());
    // A grant from after the kept state would count as an invitation that the restart extends.
    let grant = cluster.network.organizer.invite_operators(&[("library".into(), 1)]).unwrap().remove(0);
    cluster.run_rounds(3);
    cluster.crash_servers(0..5);
    cluster.remove_absent_members(15, 11);
    let server = cluster.add_slot_server(&grant.select_slot(None).unwrap());
    cluster.wait_until_serving(server, 10);
    cluster.crash_servers(5..17);
    (0..5).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(3);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.wait_until_serving(0, 5);
    (cluster, server)
}

#[test]
fn restart_keeps_the_capacity_within_the_limit_of_its_threshold() {
    let changes = ParameterChanges { min_threshold: Some(2), ..Default::default() };
    let mut cluster = Cluster::start_network(30, 19, changes);
    let changes = ParameterChanges { client_capacity: Some(20_000), ..Default::default() };
    cluster.network.organizer.set_parameters(&changes).unwrap();
    cluster.crash_servers(0..7);
    let request = cluster.network.organizer.request_survey().unwrap();
    let run_survey = |environment| async move { survey_network(&environment, &request).await };
    let mut survey = cluster.simulation.run_task(cluster.organizer_host, 10 * ROUND, run_survey).unwrap().unwrap();
    // 12 servers carry 43,690 mailboxes with threshold 2, and 10,922 with threshold 3.
    for (threshold, expected) in [(3, 2), (2, 20_000)] {
        let options = RestartOptions { min_threshold: Some(threshold), ..Default::default() };
        let (file, _) = cluster.network.organizer.restart_network(&survey, &options).unwrap();
        assert_eq!(file.get_restart().unwrap().order.parameters.value.client_capacity, expected);
    }
    (survey.ledger.threshold, survey.ledger.parameters.value.client_capacity) = (2, 20_000);
    let options = RestartOptions { min_threshold: Some(3), ..Default::default() };
    let error = survey.plan_restart(&Default::default(), &options).unwrap_err().to_string();
    assert!(error.contains("pass --min-threshold with 2 to 2"), "{error}");
}

#[test]
fn monitor_finds_replaced_servers_before_its_membership_expires() {
    let mut cluster = Cluster::start_network(21, 10, ParameterChanges { epoch_rounds: Some(5), ..Default::default() });
    let (credential, directory) =
        (cluster.network.organizer.authorize_monitor(1000 * ROUND), tempfile::tempdir().unwrap());
    let path = directory.path().join("members.txt");
    query_health(&mut cluster, credential, Some(path.clone())).unwrap();
    cluster.network.organizer.import_membership(qpost_admin::load_token(path.to_str().unwrap()).unwrap()).unwrap();
    let credential = cluster.network.organizer.authorize_monitor(1000 * ROUND);
    // Replaced servers come with a new epoch. The old one expires after 15 rounds.
    cluster.run_rounds(5);
    let mut bytes = encode(&credential);
    for endpoint in &credential.bootstrap {
        while let Some(offset) = bytes.windows(32).position(|key| key == endpoint.transport_key.0) {
            bytes[offset] ^= 1;
        }
    }
    assert_eq!(query_health(&mut cluster, decode(&bytes).unwrap(), None).unwrap().report_count, 10);
}

#[test]
fn old_copy_of_the_directory_removes_a_later_slot_that_has_joined() {
    let mut cluster = Cluster::start_network(21, 12, ParameterChanges::default());
    let organizer = &mut cluster.network.organizer;
    organizer.invite_operators(&[("college".into(), 1)]).unwrap();
    let old_registry = organizer.get_registry().clone();
    let grant = organizer.invite_operators(&[("college".into(), 2)]).unwrap().remove(0);
    organizer.restore_registry(old_registry).unwrap();
    let order = organizer.revoke_targets(&RevocationTargets { operators: vec![ServerId(12)], ..Default::default() });
    cluster.add_slot_server(&grant.select_slot(Some(ServerId(13))).unwrap());
    cluster.wait_for_status(0, 10, |status| status.member_count == 13);
    cluster.submit_order(order.unwrap()).unwrap();
    cluster.run_rounds(2);
    assert_eq!(cluster.get_status(0).member_count, 12);
}

#[test]
fn client_of_a_discarded_block_joins_again_after_its_invitation_has_expired() {
    let mut cluster = start_network_with_former_members(22);
    let changes = ParameterChanges { client_capacity: Some(6), ..Default::default() };
    let order = cluster.network.organizer.set_parameters(&changes).unwrap();
    cluster.submit_order(order).unwrap();
    let start_client = |cluster: &mut Cluster, name: &str, lifetime, delay_rounds| {
        let invitation = cluster.network.organizer.invite_clients(&[name.into()], lifetime).unwrap().remove(0);
        let host = cluster.simulation.add_host(name);
        qpost_client::init_client(&cluster.simulation.get_environment(host), &invitation).unwrap();
        cluster.run_rounds(delay_rounds);
        cluster.install_client(host);
    };
    start_client(&mut cluster, "client3", 6 * ROUND, 3);
    cluster.run_rounds(3);
    cluster.send_text(3, 0);
    cluster.assert_all_read(10);
    cluster.crash_servers(5..16);
    (0..5).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(6);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    // An invitation from after the restart still expires.
    start_client(&mut cluster, "client4", ROUND, 3);
    cluster.run_rounds(10);
    let delivered = cluster.servers[0].log.lock().delivered.clone();
    let (_, clients) = delivered.iter_rounds().next_back().unwrap();
    assert_eq!([3, 4].map(|id| clients.contains(ClientId(id))), [true, false]);
}

/// Restarts servers 0 to 4, submits the order of `sign_order` to the majority that keeps running, and connects both parts.
fn submit_to_majority_after_restart(seed: u64, sign_order: fn(&mut Organizer) -> OrderFile) -> Cluster {
    restart_minority_and_submit(start_network_with_former_members(seed), sign_order)
}

fn restart_minority_and_submit(mut cluster: Cluster, sign_order: fn(&mut Organizer) -> OrderFile) -> Cluster {
    let hosts = Vec::from_iter(cluster.servers.iter().map(|server| server.host));
    let (minority, majority) = hosts.split_at(5);
    cluster.simulation.partition_hosts(&[minority, &[cluster.organizer_host]].concat(), majority);
    (0..5).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(3);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.wait_until_serving(0, 5);
    cluster.simulation.heal_partitions();
    cluster.simulation.partition_hosts(minority, &[majority, &[cluster.organizer_host]].concat());
    let order = sign_order(&mut cluster.network.organizer);
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(2);
    cluster.simulation.heal_partitions();
    cluster
}

/// Restarts servers 0 to 4, which reach no other server and no client.
fn restart_isolated_minority(seed: u64) -> Cluster {
    let mut cluster = start_network_with_former_members(seed);
    let hosts = Vec::from_iter(cluster.servers.iter().map(|server| server.host));
    let clients = Vec::from_iter(cluster.clients.iter().map(|&(host, _)| host));
    cluster
        .simulation
        .partition_hosts(&[&hosts[..5], &[cluster.organizer_host]].concat(), &[&hosts[5..], &clients].concat());
    (0..5).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(3);
    let (file, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.submit_order(file).unwrap();
    cluster
}

fn skip_eight_days(cluster: &mut Cluster) {
    let hosts = cluster.servers.iter().map(|server| server.host).chain(cluster.clients.iter().map(|&(host, _)| host));
    hosts.chain([cluster.organizer_host]).for_each(|host| cluster.simulation.step_clock(host, 8 * 24 * 3600 * 1000));
}

#[test]
fn majority_that_has_kept_running_for_over_a_week_joins_the_restarted_network() {
    let mut cluster = restart_isolated_minority(33);
    skip_eight_days(&mut cluster);
    cluster.run_rounds(15);
    cluster.simulation.heal_partitions();
    cluster.wait_for_status(15, 40, |status| status.ledger_height >= 1 << 32 && status.member_count == 16);
    cluster.send_text(0, 1);
    cluster.assert_all_read(20);
}

#[test]
fn expired_restart_order_is_refused() {
    let mut cluster = Cluster::start_network(34, 10, ParameterChanges::default());
    cluster.crash_servers(0..4);
    cluster.run_rounds(2);
    let (file, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    skip_eight_days(&mut cluster);
    let error = cluster.submit_order(file).unwrap_err().to_string();
    assert!(error.contains("over a week old") && !has_joined_restart(&cluster, 9), "{error}");
}

fn has_joined_restart(cluster: &Cluster, server: usize) -> bool {
    cluster.get_status(server).ledger_height >= 1 << 32
}

#[test]
fn majority_that_joins_a_restarted_network_repeats_its_revocation_of_a_server() {
    let mut cluster = submit_to_majority_after_restart(23, |organizer| organizer.revoke_server(ServerId(1)).unwrap());
    let is_complete = |status: &ServerStatus| status.ledger_height >= 1 << 32 && status.member_count >= 15;
    cluster.wait_for_status(15, 40, is_complete);
    cluster.run_rounds(10);
    assert_eq!(cluster.get_status(0).member_count, 15);
}

#[test]
fn majority_repeats_its_revocation_after_a_crash_before_it_has_joined_the_restarted_network() {
    let mut cluster = submit_to_majority_after_restart(23, |organizer| organizer.revoke_server(ServerId(1)).unwrap());
    // The restarted network decides no block without these servers.
    cluster.crash_servers(3..5);
    (5..16).for_each(|server| cluster.wait_for_status(server, 40, |status| status.ledger_height >= 1 << 32));
    cluster.run_rounds(1);
    assert_eq!(cluster.get_status(15).member_count, 5);
    (0..16).for_each(|server| cluster.restart_server(server));
    cluster.wait_for_status(15, 40, |status| status.member_count >= 15);
    cluster.run_rounds(10);
    assert_eq!(cluster.get_status(0).member_count, 15, "the revoked server is a member");
}

/// With t = 4, a block needs 11 of the 16 servers, and a round 13.
#[test]
fn majority_that_decides_blocks_but_commits_no_round_joins_the_restarted_network() {
    let mut cluster = Cluster::start_network(53, 16, ParameterChanges { min_threshold: Some(4), ..Default::default() });
    cluster.stop_client(0);
    cluster.crash_servers(5..16);
    cluster.run_rounds(6);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(4);
    let hosts = Vec::from_iter(cluster.servers.iter().map(|server| server.host));
    cluster.simulation.partition_hosts(&[&hosts[..5], &[cluster.clients[1].0]].concat(), &hosts[5..]);
    cluster.simulation.partition_hosts(&hosts[..5], &[cluster.clients[0].0]);
    (5..16).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(4);
    cluster.start_client(0);
    cluster.send_text(0, 1);
    cluster.wait_until_saved(1);
    cluster.simulation.heal_partitions();
    cluster.run_rounds(20);
    assert!((5..16).all(|server| has_joined_restart(&cluster, server)), "the network stays split");
    cluster.wait_for_status(0, 20, |status| status.member_count == 16);
    cluster.assert_all_read(30);
}

#[test]
fn stalled_majority_that_returns_after_the_retention_period_joins_the_restarted_network() {
    assert_late_majority_joins_restart(4);
}

#[test]
fn committing_majority_that_returns_after_the_retention_period_joins_the_restarted_network() {
    assert_late_majority_joins_restart(3);
}

/// The eleven servers that the restart omits can commit under t = 3.
fn assert_late_majority_joins_restart(threshold: usize) {
    let changes = ParameterChanges { min_threshold: Some(threshold), retention_rounds: Some(20), ..Default::default() };
    let mut cluster = Cluster::start_network(53, 16, changes);
    cluster.crash_servers(5..16);
    cluster.run_rounds(6);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(30);
    let hosts = Vec::from_iter(cluster.servers.iter().map(|server| server.host));
    cluster.simulation.partition_hosts(&hosts[..5], &hosts[5..]);
    (5..16).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(4);
    cluster.simulation.heal_partitions();
    cluster.run_rounds(20);
    assert!((5..16).all(|server| has_joined_restart(&cluster, server)), "the network stays split");
    cluster.wait_for_status(0, 20, |status| status.member_count == 16);
    cluster.send_text(0, 1);
    cluster.assert_all_read(30);
}

#[test]
fn client_of_a_lost_restart_follows_the_restart_of_a_returning_majority() {
    let mut cluster = Cluster::start_network(53, 16, ParameterChanges { min_threshold: Some(4), ..Default::default() });
    cluster.stop_client(0);
    for (lost, returning, threshold) in [(5..16, 0..0, 1), (0..5, 5..16, 2)] {
        cluster.crash_servers(lost);
        returning.for_each(|server| cluster.restart_server(server));
        cluster.run_rounds(8);
        let (order, _) = sign_restart(&mut cluster, Some(threshold)).unwrap();
        // The order comes from an offline machine, and the majority decides blocks meanwhile.
        cluster.run_rounds(45);
        cluster.submit_order(order).unwrap();
        cluster.run_rounds(6);
    }
    cluster.start_client(0);
    cluster.send_text(0, 1);
    cluster.wait_until_saved(1);
    cluster.run_rounds(30);
    assert_eq!(cluster.clients[1].1.lock().read_texts.len(), 1, "the client of the first restart reads nothing");
}

fn sign_epoch_change(organizer: &mut Organizer) -> OrderFile {
    organizer
        .set_parameters(&ParameterChanges { min_threshold: Some(2), epoch_rounds: Some(6), ..Default::default() })
        .unwrap()
}

#[test]
fn majority_with_a_later_parameter_order_joins_the_restarted_network() {
    let mut cluster = submit_to_majority_after_restart(24, sign_epoch_change);
    cluster.run_rounds(20);
    assert!(has_joined_restart(&cluster, 15), "the network stays split");
}

#[test]
fn majority_that_joins_a_restarted_network_repeats_its_later_parameter_order() {
    let mut cluster = submit_to_majority_after_restart(31, |organizer| {
        let changes = ParameterChanges { min_threshold: Some(3), retention_rounds: Some(777), ..Default::default() };
        organizer.set_parameters(&changes).unwrap()
    });
    // Each server of the majority crashes as soon as it has the restarted state.
    let mut remaining = Vec::from_iter(5..16);
    while !remaining.is_empty() {
        let logs = Vec::from_iter(remaining.iter().map(|&server| cluster.servers[server].log.clone()));
        let is_joined = |status: &ServerStatus| status.ledger_height >= 1 << 32;
        let find_joined = || logs.iter().position(|log| log.lock().status.as_ref().is_some_and(is_joined));
        cluster.simulation.run_until(40 * ROUND, || find_joined().is_some()).unwrap();
        cluster.restart_server(remaining.remove(find_joined().unwrap()));
    }
    cluster.wait_for_status(0, 40, |status| status.member_count == 16);
    cluster.send_text(0, 1);
    cluster.assert_all_read(20);
    let members = crate::organizer::query_members(&mut cluster);
    cluster.network.organizer.import_membership(members).unwrap();
    let epoch = cluster.network.organizer.get_registry().membership.get_epoch().unwrap();
    assert_eq!((epoch.parameters.value.retention_rounds, epoch.threshold), (777, 3));
    assert!(has_joined_restart(&cluster, 15));
}

/// The first four repeat the order, after which the restarted network has t = 2 under the parameters of the others' t = 3.
#[test]
fn rest_of_a_majority_joins_a_restarted_network_that_already_has_its_parameter_order() {
    for has_further_order in [false, true] {
        let mut cluster = Cluster::start_network(54, 16, ParameterChanges::default());
        cluster.stop_client(0);
        cluster.stop_client(1);
        cluster.crash_servers(5..16);
        cluster.run_rounds(6);
        let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
        cluster.submit_order(order).unwrap();
        cluster.run_rounds(4);
        cluster.crash_servers(0..5);
        (5..16).for_each(|server| cluster.restart_server(server));
        cluster.run_rounds(3);
        let order = sign_epoch_change(&mut cluster.network.organizer);
        cluster.submit_order(order).unwrap();
        cluster.run_rounds(4);
        cluster.crash_servers(5..16);
        (0..9).for_each(|server| cluster.restart_server(server));
        cluster.wait_for_status(0, 30, |status| status.member_count == 9);
        cluster.run_rounds(8);
        if has_further_order {
            let members = crate::organizer::query_members(&mut cluster);
            cluster.network.organizer.import_membership(members).unwrap();
            let changes = ParameterChanges { retention_rounds: Some(777), ..Default::default() };
            let order = cluster.network.organizer.set_parameters(&changes).unwrap();
            cluster.submit_order(order).unwrap();
            cluster.run_rounds(4);
        }
        (9..14).for_each(|server| cluster.restart_server(server));
        cluster.run_rounds(20);
        assert!((5..14).all(|server| has_joined_restart(&cluster, server)), "has_further_order is {has_further_order}");
        cluster.start_client(0);
        cluster.start_client(1);
        cluster.send_text(0, 1);
        cluster.assert_all_read(30);
    }
}

#[test]
fn further_order_for_the_threshold_ends_a_split_with_a_later_parameter_order() {
    let mut cluster = submit_to_majority_after_restart(24, sign_epoch_change);
    let changes = ParameterChanges { min_threshold: Some(1), ..Default::default() };
    let order = cluster.network.organizer.set_parameters(&changes).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(20);
    assert!(has_joined_restart(&cluster, 15), "the network stays split");
}

#[test]
fn invitation_that_a_restart_has_extended_is_revoked_after_its_replacement() {
    let mut cluster =
        Cluster::start_network(25, 10, ParameterChanges { client_capacity: Some(3), ..Default::default() });
    cluster.run_rounds(2);
    cluster.network.organizer.invite_clients(&["client2".into()], ROUND).unwrap();
    cluster.crash_servers(0..4);
    cluster.run_rounds(3);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(4);
    let members = crate::organizer::query_members(&mut cluster);
    let organizer = &mut cluster.network.organizer;
    organizer.import_membership(members).unwrap();
    organizer.reissue_client(ClientId(2), 100 * ROUND).unwrap();
    let file = organizer.revoke_targets(&RevocationTargets::default()).unwrap();
    assert!(matches!(file.orders[0].value, Order::RevokeInvitation(_)));
}

#[test]
fn old_copy_of_the_directory_submits_orders_after_a_revocation_of_online_keys_by_a_fast_clock() {
    let mut cluster = Cluster::start_network(26, 10, ParameterChanges::default());
    let environment = cluster.simulation.get_environment(cluster.organizer_host);
    let disk = std::sync::Arc::new(cluster.simulation.get_disk(cluster.organizer_host).copy_contents());
    let fast = Environment { disk, clock: environment.clock.with_offset(86_400_000), ..environment };
    let targets = RevocationTargets { has_online_keys: true, ..Default::default() };
    cluster.submit_order(Organizer::open(&fast).unwrap().revoke_targets(&targets).unwrap()).unwrap();
    let order = cluster.network.organizer.revoke_client(ClientId(1)).unwrap();
    cluster.submit_order(order).unwrap();
}

#[test]
fn restart_without_a_certificate_is_repeated_with_at_most_t_unconfirmed_survivors() {
    let mut cluster = Cluster::start_network(27, 25, ParameterChanges::default());
    let mut registry = cluster.network.organizer.get_registry().clone();
    registry.servers[24].endpoint = None;
    cluster.network.organizer.restore_registry(registry).unwrap();
    cluster.run_rounds(2);
    cluster.crash_servers(0..17);
    cluster.run_rounds(2);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    submit_failing_restart(&mut cluster, order, 17..20);
    cluster.network.organizer.revoke_server(ServerId(17)).unwrap();
    cluster.run_rounds(2);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.send_text(0, 1);
    cluster.assert_all_read(30);
}

#[test]
fn online_revocation_of_a_name_whose_only_client_is_revoked_fails() {
    let mut cluster = Cluster::start_network(35, 10, ParameterChanges::default());
    let key = cluster.network.organizer.authorize_revoker(5, 1000 * ROUND).unwrap();
    revoke_online(&mut cluster, key.clone(), "client1").unwrap();
    let error = revoke_online(&mut cluster, key.clone(), "client1").expect_err("the command reports a revocation");
    assert!(error.to_string().contains("already revoked"), "{error}");

    let (mut key, names) = (key, ["client1".into(), "client0".into()]);
    let sign_order = move |environment| async move { key.revoke_clients(&environment, &names).await };
    let error = cluster.simulation.run_task(cluster.organizer_host, 10 * ROUND, sign_order).unwrap().unwrap_err();
    assert!(error.to_string().contains("the other names are now revoked"), "{error}");
    assert_eq!(crate::organizer::query_members(&mut cluster).admissions.revoked.clients.len(), 2);
}

#[test]
fn survey_asks_former_members_that_the_organizer_has_never_confirmed() {
    let mut cluster = start_network_with_former_members(36);
    let mut registry = cluster.network.organizer.get_registry().clone();
    registry.servers[..5].iter_mut().for_each(|server| server.endpoint = None);
    cluster.network.organizer.restore_registry(registry).unwrap();
    let members = crate::organizer::query_members(&mut cluster);
    cluster.crash_servers(7..16);
    (0..5).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(10);
    assert_eq!(sign_restart(&mut cluster, Some(1)).unwrap().1.survivors.len(), 7);

    let mut registry = cluster.network.organizer.get_registry().clone();
    registry.survivor_endpoints.clear();
    cluster.network.organizer.restore_registry(registry).unwrap();
    cluster.network.organizer.import_membership(members).unwrap();
    assert_eq!(cluster.network.organizer.request_survey().unwrap().bootstrap.len(), 16);
}

#[test]
fn former_members_take_part_in_the_restart_of_a_restart_without_a_certificate() {
    let mut cluster = Cluster::start_network(37, 10, ParameterChanges::default());
    cluster.stop_client(1);
    cluster.send_text(0, 1);
    cluster.run_rounds(3);
    cluster.crash_servers(0..4);
    cluster.run_rounds(3);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    submit_failing_restart(&mut cluster, order, 4..6);
    (0..4).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(10);
    let (order, plan) = sign_restart(&mut cluster, Some(1)).unwrap();
    assert_eq!(plan.survivors.len(), 8);
    cluster.submit_order(order).unwrap();
    cluster.start_client(1);
    cluster.assert_all_read(20);
}

#[test]
fn monitor_asks_a_moved_server_at_its_new_address() {
    let mut cluster = Cluster::start_network(38, 14, ParameterChanges { epoch_rounds: Some(20), ..Default::default() });
    let grant = cluster.network.organizer.invite_operators(&[("library".into(), 1)]).unwrap().remove(0);
    let slot = grant.select_slot(None).unwrap();
    let server = cluster.add_slot_server(&slot);
    cluster.run_rounds(6);
    let environment = cluster.simulation.get_environment(cluster.servers[server].host);
    qpost_server::change_address(&environment, &slot, "server14:7500").unwrap();
    let epoch = cluster.get_status(0).epoch;
    cluster.restart_server(server);
    cluster.wait_until_serving(server, 5);
    let credential = cluster.network.organizer.authorize_monitor(1000 * ROUND);
    let health = query_health(&mut cluster, credential, None).unwrap();
    assert_eq!((cluster.get_status(0).epoch, health.report_count), (epoch, 15));
    assert_eq!(health.servers[server].address, "server14:7500");
}

#[test]
fn import_adopts_the_key_with_which_a_slot_has_joined() {
    let mut cluster = Cluster::start_network(39, 10, ParameterChanges::default());
    let (operators, old_registry) = ([("college".into(), 2)], cluster.network.organizer.get_registry().clone());
    let grant = cluster.network.organizer.invite_operators(&operators).unwrap().remove(0);
    cluster.network.organizer.restore_registry(old_registry).unwrap();
    let slot = grant.select_slot(Some(ServerId(10))).unwrap();
    let server = cluster.add_slot_server(&slot);
    cluster.wait_until_serving(server, 5);
    cluster.network.organizer.invite_operators(&operators).unwrap();
    let members = crate::organizer::query_members(&mut cluster);
    cluster.network.organizer.import_membership(members).unwrap();
    let repeated = cluster.network.organizer.invite_operators(&operators).unwrap().remove(0);
    assert_eq!(repeated.list_server_ids(), grant.list_server_ids());
    assert_eq!(repeated.select_slot(Some(ServerId(10))).unwrap().invitation.grant, slot.invitation.grant);
}

#[test]
fn order_that_too_few_founders_receive_has_no_effect() {
    let mut cluster = Cluster::start_network(40, 16, ParameterChanges::default());
    cluster.crash_servers(0..11);
    cluster.run_rounds(3);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.crash_servers(11..13);
    cluster.submit_order(order).unwrap_err();
    for server in 0..11 {
        cluster.restart_server(server);
        cluster.run_rounds(1);
    }
    assert!((0..11).chain(13..16).all(|server| !has_joined_restart(&cluster, server)), "a server adopts the order");
    cluster.wait_until_serving(15, 20);
    cluster.send_text(0, 1);
    cluster.assert_all_read(30);
}

#[test]
fn client_repeats_the_first_revocation_of_a_key_that_has_replaced_revoked_ones() {
    let mut cluster = start_network_with_former_members(41);
    let targets = RevocationTargets { has_online_keys: true, ..Default::default() };
    let order = cluster.network.organizer.revoke_targets(&targets).unwrap();
    cluster.submit_order(order).unwrap();
    let mut cluster = discard_online_revocation_in(cluster, remove_revocation_log);
    assert_revoked(&mut cluster, 0, ClientId(2));
}

/// Its clients enforce the organizer's latest threshold, for which too few servers remain.
#[test]
fn clients_of_a_majority_with_a_later_threshold_follow_a_restart_only_after_a_further_order() {
    let mut cluster = submit_to_majority_after_restart(42, |organizer| {
        organizer.set_parameters(&ParameterChanges { min_threshold: Some(3), ..Default::default() }).unwrap()
    });
    cluster.crash_servers(9..16);
    cluster.wait_for_status(8, 40, |status| status.ledger_height >= 1 << 32 && status.member_count == 9);
    cluster.send_text(0, 1);
    cluster.run_rounds(10);
    assert!(cluster.clients[1].1.lock().read_texts.is_empty(), "the majority's clients accept a lower threshold");
    assert_client_problem(&mut cluster, 0, "privacy threshold");
    let order =
        cluster.network.organizer.set_parameters(&ParameterChanges { min_threshold: Some(1), ..Default::default() });
    cluster.submit_order(order.unwrap()).unwrap();
    cluster.assert_all_read(20);
}

#[test]
fn client_with_12_mailboxes_names_the_threshold_that_it_refuses_in_every_round() {
    let changes = ParameterChanges { epoch_rounds: Some(5), client_capacity: Some(16), ..Default::default() };
    let mut cluster = Cluster::start_network(42, 16, changes);
    let client = cluster.clients[0].1.lock().handle.clone().unwrap();
    let request = decode_token(&futures::executor::block_on(client.get_status()).unwrap().mailbox_request).unwrap();
    let order = cluster.network.organizer.add_mailboxes(&request, 12.try_into().unwrap()).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.crash_servers(0..5);
    cluster.remove_absent_members(15, 11);
    let mut cluster = restart_minority_and_submit(cluster, |organizer| {
        organizer.set_parameters(&ParameterChanges { min_threshold: Some(3), ..Default::default() }).unwrap()
    });
    cluster.crash_servers(9..16);
    cluster.wait_for_status(8, 40, |status| status.ledger_height >= 1 << 32 && status.member_count == 9);
    cluster.run_rounds(10);
    for _ in 0..40 {
        cluster.simulation.run_for(ROUND / 4).unwrap();
        assert_client_problem(&mut cluster, 0, "privacy threshold");
    }
}

#[track_caller]
fn assert_client_problem(cluster: &mut Cluster, client: usize, expected: &str) {
    let (host, client) = (cluster.clients[client].0, cluster.clients[client].1.lock().handle.clone().unwrap());
    let status = cluster.simulation.run_task(host, ROUND, |_| async move { client.get_status().await });
    let problem = status.unwrap().unwrap().network.unwrap().problem;
    assert!(problem.as_ref().is_some_and(|problem| problem.contains(expected)), "the problem is {problem:?}");
}

#[test]
fn survey_with_a_silent_server_and_an_unconfirmed_member_has_one_stage_while_rounds_commit() {
    let mut cluster = Cluster::start_network(43, 10, ParameterChanges::default());
    let mut registry = cluster.network.organizer.get_registry().clone();
    registry.servers[9].endpoint = None;
    cluster.network.organizer.restore_registry(registry).unwrap();
    cluster.simulation.pause_host(cluster.servers[0].host);
    let request = cluster.network.organizer.request_survey().unwrap();
    let run_survey = |environment| async move { survey_network(&environment, &request).await };
    let survey = cluster.simulation.run_task(cluster.organizer_host, 10 * ROUND, run_survey).unwrap().unwrap();
    assert_eq!(survey.holdings.values().filter(|holdings| holdings.chain_key.is_some()).count(), 9);
}

#[test]
fn restart_by_an_old_copy_of_the_directory_keeps_its_new_revocation_key_valid() {
    let mut cluster = Cluster::start_network(44, 10, ParameterChanges::default());
    let revoke_keys = |cluster: &mut Cluster| {
        let targets = RevocationTargets { has_online_keys: true, ..Default::default() };
        let order = cluster.network.organizer.revoke_targets(&targets).unwrap();
        cluster.submit_order(order).unwrap();
        cluster.run_rounds(1);
    };
    revoke_keys(&mut cluster);
    let old_registry = cluster.network.organizer.get_registry().clone();
    revoke_keys(&mut cluster);
    cluster.network.organizer.restore_registry(old_registry).unwrap();
    let key = cluster.network.organizer.authorize_revoker(1, 1000 * ROUND).unwrap();
    cluster.crash_servers(0..4);
    cluster.run_rounds(2);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.wait_until_serving(9, 5);
    revoke_online(&mut cluster, key, "client1").unwrap();
}

#[test]
fn four_returning_members_and_three_servers_of_a_failed_restart_are_restarted() {
    let mut cluster = Cluster::start_network(45, 16, ParameterChanges::default());
    cluster.crash_servers(0..11);
    cluster.run_rounds(3);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    submit_failing_restart(&mut cluster, order, 11..13);
    (0..4).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(10);
    let (order, plan) = sign_restart(&mut cluster, Some(1)).expect("seven running servers cannot restart");
    assert_eq!(plan.survivors.len(), 7);
    cluster.submit_order(order).unwrap();
    cluster.send_text(0, 1);
    cluster.assert_all_read(20);
}

#[test]
fn returning_servers_replace_the_rows_that_a_released_restart_discarded_although_another_has_followed() {
    let mut cluster = Cluster::start_network(54, 14, ParameterChanges::default());
    cluster.run_rounds(20);
    (0..2).for_each(|client| cluster.stop_client(client));
    cluster.crash_servers(0..14);
    start_from_v2_restart(&mut cluster, 0..8);
    cluster.start_client(0);
    cluster.send_text(0, 1);
    cluster.run_rounds(10);
    assert!(cluster.clients[0].1.lock().delivered_count > 0);
    cluster.stop_client(0);
    cluster.crash_servers(5..8);
    cluster.run_rounds(2);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(3);
    (8..12).for_each(|server| cluster.restart_server(server));
    (8..12).for_each(|server| cluster.wait_until_serving(server, 20));
    cluster.start_client(1);
    cluster.assert_all_read(20);
    assert!(cluster.servers.iter().all(|server| server.log.lock().wrong_reply_count == 0));
}

#[test]
fn departed_survivors_return_although_their_open_epoch_limits_the_threshold() {
    let mut cluster = Cluster::start_network(47, 14, ParameterChanges::default());
    cluster.crash_servers(5..14);
    cluster.run_rounds(2);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(10);
    (5..9).for_each(|server| cluster.restart_server(server));
    cluster.wait_for_status(0, 10, |status| status.member_count == 9);
    cluster.crash_servers(3..5);
    cluster.remove_absent_members(0, 7);
    (9..14).for_each(|server| cluster.restart_server(server));
    cluster.stop_client(1);
    cluster.send_text(0, 1);
    cluster.run_rounds(20);
    assert_eq!(cluster.get_status(0).member_count, 9, "no open epoch limits the threshold");
    (3..5).for_each(|server| cluster.restart_server(server));
    cluster.wait_for_status(0, 20, |status| (status.member_count, status.threshold) == (14, 2));
    cluster.start_client(1);
    cluster.assert_all_read(20);
}

#[test]
fn survey_takes_no_state_from_revoked_survivors() {
    let mut cluster = Cluster::start_network(48, 10, ParameterChanges::default());
    cluster.crash_servers(0..4);
    cluster.run_rounds(2);
    sign_restart(&mut cluster, Some(1)).unwrap();
    (7..10).for_each(|id| _ = cluster.network.organizer.revoke_server(ServerId(id)).unwrap());
    cluster.crash_servers(4..7);
    let error = sign_restart(&mut cluster, Some(1)).map(drop).unwrap_err().to_string();
    assert!(error.contains("no server answered the survey"), "{error}");
}

#[test]
fn restart_by_over_two_thirds_applies_a_revocation_that_the_ledger_has_refused() {
    let mut cluster = Cluster::start_network(49, 10, ParameterChanges { min_threshold: Some(3), ..Default::default() });
    cluster.crash_servers(0..1);
    cluster.run_rounds(3);
    let revocation = cluster.network.organizer.revoke_server(ServerId(1)).unwrap();
    cluster.submit_order(revocation).unwrap_err();
    let (order, plan) = sign_restart(&mut cluster, Some(1)).unwrap();
    assert!(plan.has_consensus_quorum);
    cluster.submit_order(order).unwrap();
    cluster.send_text(0, 1);
    cluster.run_rounds(10);
    assert_eq!(cluster.get_status(9).member_count, 8, "the revoked server has joined again");
    cluster.assert_all_read(10);
}

#[test]
fn restart_with_a_later_base_supersedes_an_earlier_one() {
    let mut cluster = Cluster::start_network(50, 16, ParameterChanges::default());
    cluster.crash_servers(0..5);
    cluster.run_rounds(3);
    for (stopped, survivors, round_count) in [(5..16, 0..5, 40), (0..5, 5..12, 0)] {
        cluster.crash_servers(stopped);
        survivors.for_each(|server| cluster.restart_server(server));
        cluster.run_rounds(3);
        let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
        cluster.submit_order(order).unwrap();
        cluster.run_rounds(5);
        let members = crate::organizer::query_members(&mut cluster);
        cluster.network.organizer.import_membership(members).unwrap();
        cluster.run_rounds(round_count);
    }
    (0..5).for_each(|server| cluster.restart_server(server));
    (0..12).for_each(|server| cluster.wait_for_status(server, 20, |status| status.member_count == 12));
    cluster.send_text(0, 1);
    cluster.assert_all_read(20);
}

/// Reopens the organizer's directory with the registry that 0.2.0 would have written.
fn reopen_released_registry(cluster: &mut Cluster) {
    let (registry, host) = (cluster.network.organizer.get_registry(), cluster.organizer_host);
    let fields =
        (&registry.parameters, &registry.servers, &registry.clients, &registry.membership, &registry.online_keys);
    cluster.simulation.get_disk(host).replace_file("registry.bin", &encode_record(3, &fields)).unwrap();
    cluster.network.organizer = Organizer::open(&cluster.simulation.get_environment(host)).unwrap();
}

/// The restart of 0.2.0 discards the first text, and this release's restart of the other servers the second.
fn assert_v2_restart_is_superseded(has_second_part_rows: bool) {
    let (first_part, second_part) = (0..5, 5..10);
    let mut cluster = Cluster::start_network(52, 10, ParameterChanges::default());
    cluster.stop_client(1);
    cluster.send_text(0, 1);
    cluster.run_rounds(20);
    cluster.stop_client(0);
    cluster.crash_servers(0..10);
    start_from_v2_restart(&mut cluster, first_part.clone());
    (0..2).for_each(|client| cluster.start_client(client));
    cluster.assert_all_read(20);
    cluster.stop_client(1);
    cluster.send_text(0, 1);
    cluster.run_rounds(15);
    assert!(cluster.clients[0].1.lock().delivered_count > 0);
    cluster.crash_servers(first_part.clone());

    reopen_released_registry(&mut cluster);
    if !has_second_part_rows {
        reset_to_v2_genesis(&cluster, second_part.clone());
    }
    second_part.for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(3);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(3);
    first_part.for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(25);
    let member_counts = Vec::from_iter((0..10).map(|server| cluster.get_status(server).member_count));
    assert_eq!(member_counts, [10; 10], "the network stays split");
    cluster.start_client(1);
    cluster.assert_all_read(20);
    assert!(cluster.servers.iter().all(|server| server.log.lock().wrong_reply_count == 0), "a row is outdated");
}

#[test]
fn restart_with_more_rows_supersedes_one_of_0_2_0() {
    assert_v2_restart_is_superseded(true);
}

#[test]
fn restart_with_fewer_rows_supersedes_one_of_0_2_0() {
    assert_v2_restart_is_superseded(false);
}

#[test]
fn sheet_does_not_replace_a_revoked_slot_that_a_restored_directory_has_imported() {
    let mut cluster = Cluster::start_network(51, 10, ParameterChanges::default());
    let organizer = &mut cluster.network.organizer;
    organizer.invite_operators(&[("library".into(), 1)]).unwrap();
    let old_registry = organizer.get_registry().clone();
    let grant = organizer.invite_operators(&[("library".into(), 2)]).unwrap().remove(0);
    organizer.restore_registry(old_registry).unwrap();
    let server = cluster.add_slot_server(&grant.select_slot(Some(ServerId(11))).unwrap());
    cluster.wait_until_serving(server, 10);
    let (members, organizer) = (crate::organizer::query_members(&mut cluster), &mut cluster.network.organizer);
    organizer.import_membership(members).unwrap();
    organizer.revoke_server(ServerId(11)).unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(file.path(), "operator,servers\nlibrary,2").unwrap();
    let sheet = qpost_admin::Sheet::read_file(file.path(), "operator", "utf-8").unwrap();
    assert_eq!(organizer.import_operators(&sheet).unwrap().new_count, 0);
}

/// The 11 revoked servers are a quorum of the ledger that the restart has replaced. Client 1 first reaches only them.
#[test]
fn client_leaves_a_revoked_majority_that_returns_after_a_restart() {
    let mut cluster = Cluster::start_network(154, 16, ParameterChanges::default());
    cluster.send_text(1, 0);
    cluster.assert_all_read(10);
    cluster.stop_client(1);
    cluster.crash_servers(5..16);
    cluster.run_rounds(6);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(4);
    let targets = RevocationTargets { servers: (5..16).map(ServerId).collect(), ..Default::default() };
    let order = cluster.network.organizer.revoke_targets(&targets).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(3);

    let hosts = Vec::from_iter(cluster.servers.iter().map(|server| server.host).chain([cluster.clients[1].0]));
    cluster.simulation.partition_hosts(&hosts[..5], &hosts[5..]);
    (5..16).for_each(|server| cluster.restart_server(server));
    cluster.start_client(1);
    cluster.run_rounds(10);
    cluster.send_text(1, 0);
    cluster.run_rounds(4);
    cluster.simulation.heal_partitions();
    cluster.send_text(0, 1);
    cluster.assert_all_read(40);
    (5..16).for_each(|server| cluster.wait_for_status(server, 10, |status| !status.is_member));
}

/// Returns a restarted part and the earlier majority, which are connected again after a retention period of commits in each.
fn reconnect_parts_after_retention(after_restart: fn(&mut Cluster)) -> Cluster {
    let changes = ParameterChanges { retention_rounds: Some(20), ..Default::default() };
    let mut cluster = Cluster::start_network(156, 16, changes);
    cluster.crash_servers(5..16);
    cluster.run_rounds(6);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(4);
    after_restart(&mut cluster);
    let hosts = Vec::from_iter(cluster.servers.iter().map(|server| server.host));
    cluster.simulation.partition_hosts(&hosts[..5], &hosts[5..]);
    (5..16).for_each(|server| cluster.restart_server(server));
    // The floor keeps the absent members for one retention period.
    cluster.wait_for_status(15, 15 + 20, |status| status.member_count == 11);
    cluster.run_rounds(24);
    cluster.simulation.heal_partitions();
    cluster
}

/// The majority has forgotten the restarted servers, and has no client.
#[test]
fn revoked_majority_stops_serving_although_it_has_committed_for_over_a_retention_period() {
    let mut cluster = reconnect_parts_after_retention(|cluster| {
        let targets = RevocationTargets { servers: (5..16).map(ServerId).collect(), ..Default::default() };
        let order = cluster.network.organizer.revoke_targets(&targets).unwrap();
        cluster.submit_order(order).unwrap();
    });
    cluster.run_rounds(10);
    assert!((5..16).all(|server| !cluster.get_status(server).is_member), "the revoked majority continues its ledger");
}

#[test]
fn parts_that_have_both_committed_for_over_a_retention_period_merge() {
    let mut cluster = reconnect_parts_after_retention(|_| {});
    cluster.wait_for_status(0, 30, |status| status.member_count == 16);
    cluster.send_text(0, 1);
    cluster.assert_all_read(15);
}

/// The servers 10 to 20 have operators' slots, which other servers take after the restart.
#[test]
fn replaced_majority_that_returns_after_a_restart_stops_serving() {
    let mut cluster = Cluster::start_network(155, 10, ParameterChanges::default());
    (0..2).for_each(|client| cluster.stop_client(client));
    let operators = Vec::from_iter((0..11).map(|index| (format!("library {index}"), 1)));
    let grants = cluster.network.organizer.invite_operators(&operators).unwrap();
    let fill_slots = |cluster: &mut Cluster, first_index: usize| {
        grants[first_index..].iter().for_each(|grant| _ = cluster.add_slot_server(&grant.select_slot(None).unwrap()));
        cluster.wait_for_status(0, 60, |status| status.member_count == 16);
        cluster.run_rounds(5);
    };
    for (founder, grant) in (5..10).zip(&grants) {
        let server = cluster.add_slot_server(&grant.select_slot(None).unwrap());
        cluster.wait_until_serving(server, 10);
        cluster.crash_servers(founder..founder + 1);
        cluster.run_rounds(2);
    }
    fill_slots(&mut cluster, 5);
    cluster.crash_servers(10..21);
    cluster.run_rounds(6);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(4);
    fill_slots(&mut cluster, 0);
    (10..21).for_each(|server| cluster.restart_server(server));
    (10..21).for_each(|server| cluster.wait_for_status(server, 30, |status| !status.is_member));
}

#[test]
fn lost_higher_lineage_stops_a_running_one_until_a_restart_that_loses_nothing() {
    let mut cluster = Cluster::start_network(161, 16, ParameterChanges::default());
    (0..2).for_each(|client| cluster.stop_client(client));
    cluster.crash_servers(5..16);
    cluster.run_rounds(6);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(5);
    cluster.crash_servers(0..5);
    (5..16).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(18);
    let (order, _) = sign_restart(&mut cluster, Some(2)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(4);
    cluster.crash_servers(5..16);
    (0..5).for_each(|server| cluster.restart_server(server));
    (0..2).for_each(|client| cluster.start_client(client));
    cluster.send_text(0, 1);
    cluster.assert_all_read(30);

    cluster.restart_server(15);
    cluster.run_rounds(25);
    cluster.crash_servers(15..16);
    cluster.send_text(0, 1);
    cluster.run_rounds(15);
    assert_eq!(cluster.clients[1].1.lock().read_texts.len(), 1, "a fenced lineage delivers mail");
    assert!(cluster.get_status(0).waiting_reason.unwrap().contains("the network was restarted"));
    assert_client_problem(&mut cluster, 0, "the network was restarted");
    let (order, plan) = sign_restart(&mut cluster, Some(1)).unwrap();
    assert!(!plan.are_mailboxes_reset && plan.discarded_rows.is_empty() && plan.voided_rows.is_empty(), "{plan:?}");
    cluster.submit_order(order).unwrap();
    cluster.assert_all_read(20);
}

/// Restarts the servers 0 to 4, revokes the other 11, and then runs only those.
fn resume_revoked_majority(cluster: &mut Cluster) {
    (0..2).for_each(|client| cluster.stop_client(client));
    cluster.crash_servers(5..16);
    cluster.run_rounds(6);
    let (order, _) = sign_restart(cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(4);
    let targets = RevocationTargets { servers: (5..16).map(ServerId).collect(), ..Default::default() };
    let order = cluster.network.organizer.revoke_targets(&targets).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.crash_servers(0..5);
    (5..16).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(10);
}

#[test]
fn monitor_reports_an_outage_of_servers_whose_ledger_is_superseded() {
    let mut cluster = Cluster::start_network(162, 16, ParameterChanges::default());
    let credential = cluster.network.organizer.authorize_monitor(Duration::MAX);
    resume_revoked_majority(&mut cluster);
    let directory = tempfile::tempdir().unwrap();
    let members_path = Some(directory.path().join("members.txt"));
    query_health(&mut cluster, credential.clone(), members_path.clone()).unwrap();
    (0..5).for_each(|server| cluster.restart_server(server));
    (5..16).for_each(|server| cluster.wait_for_status(server, 40, |status| !status.is_member));
    cluster.crash_servers(0..5);
    let health = query_health(&mut cluster, credential, members_path).unwrap();
    assert_eq!(health.describe_verdict(), "The network is not delivering mail.");
}

#[test]
fn online_revocation_that_a_revoked_majority_has_confirmed_reaches_the_restarted_network() {
    let mut cluster = Cluster::start_network(163, 16, ParameterChanges::default());
    let key = cluster.network.organizer.authorize_revoker(1, 1000 * ROUND).unwrap();
    resume_revoked_majority(&mut cluster);
    revoke_online(&mut cluster, key, "client1").unwrap();
    (0..5).for_each(|server| cluster.restart_server(server));
    (5..16).for_each(|server| cluster.wait_for_status(server, 40, |status| !status.is_member));
    cluster.start_client(1);
    cluster.run_rounds(16);
    cluster.servers[0].log.lock().delivered = Default::default();
    cluster.run_rounds(4);
    assert!(cluster.servers[0].log.lock().delivered.is_empty(), "the revoked client submits");
    cluster.start_client(0);
    cluster.run_rounds(4);
    assert_revoked(&mut cluster, 0, ClientId(1));
}
