//! The organizer's restart.

use std::time::Duration;

use qpost_admin::restart::{RestartOptions, RestartPlan, survey_network};
use qpost_admin::{AdminError, OrderFile, ParameterChanges};
use qpost_protocol::ServerId;
use qpost_server::{Observer, Phase};

use crate::cluster::{Cluster, ROUND};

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
