//! The organizer's restart.

use std::time::Duration;

use qpost_admin::restart::{RestartOptions, RestartPlan, survey_network};
use qpost_admin::{AdminError, OrderFile, ParameterChanges, RevocationKey, RevocationTargets};
use qpost_net::MAX_HELLO_BYTES;
use qpost_protocol::codec::encode;
use qpost_protocol::{ClientId, ServerId};
use qpost_server::{Observer, Phase};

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
    let error = cluster.network.organizer.set_parameters(&ParameterChanges::default()).map(drop);
    let (order, plan) = sign_restart(&mut cluster, None).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.wait_until_serving(14, 5);
    assert_eq!((plan.threshold, cluster.get_status(14).threshold), (3, 3));
    assert!(error.unwrap_err().to_string().contains("may not have been submitted"));
}

/// Returns a network of 16 servers and 3 clients, in which servers 0 to 4 have been down for two epochs or more.
fn start_network_with_former_members(seed: u64) -> Cluster {
    let options = ClusterOptions { client_count: 3, has_jitter: true, row_count: 0 };
    let mut cluster = Cluster::start_with_options(
        seed,
        16,
        ParameterChanges { epoch_rounds: Some(5), ..Default::default() },
        options,
    );
    cluster.crash_servers(0..5);
    cluster.wait_for_status(15, 12, |status| status.member_count == 11);
    cluster.run_rounds(10);
    cluster
}

/// Fails if `server` saves or commits a submission of `client` in the next rounds.
#[track_caller]
fn assert_revoked(cluster: &mut Cluster, server: usize, client: ClientId) {
    cluster.servers[server].log.lock().delivered = Default::default();
    cluster.run_rounds(4);
    let delivered = cluster.servers[server].log.lock().delivered.clone();
    assert!(!delivered.is_empty() && delivered.iter().all(|id| id.client != client), "{delivered:?}");
}

fn revoke_online(cluster: &mut Cluster, mut key: RevocationKey, name: &'static str) -> Result<(), AdminError> {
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
    let error = sign_restart(&mut cluster, Some(1)).map(|(_, plan)| plan).unwrap_err().to_string();
    assert!(error.contains("only 2 answered"), "{error}");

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
    assert!(encode(&order.orders).len() > MAX_HELLO_BYTES);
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
