//! Revocations, and old copies of the organizer's directory.

use std::sync::Arc;
use std::time::Duration;

use qpost_admin::monitor::{MembersFile, Monitor};
use qpost_admin::restart::{RestartOptions, survey_lineage, survey_network};
use qpost_admin::{OrderFile, Organizer, ParameterChanges, Revocation, Sheet, find_threshold_obstacle, load_token};
use qpost_protocol::{ClientId, ServerId};
use qpost_runtime::Environment;
use qpost_simulation::HostId;

use crate::cluster::{Cluster, ROUND};
use crate::restart::{query_health, sign_restart};

pub fn query_members(cluster: &mut Cluster) -> MembersFile {
    let directory = tempfile::tempdir().unwrap();
    let (path, credential) =
        (directory.path().join("members.txt"), cluster.network.organizer.authorize_monitor(Duration::MAX));
    let query = |environment| async move {
        Monitor::open(environment, credential, Some(path.clone()))?.query_health().await?;
        load_token(path.to_str().unwrap())
    };
    cluster.simulation.run_task(cluster.organizer_host, 10 * ROUND, query).unwrap().unwrap()
}

#[test]
fn old_copy_of_the_directory_revokes_nobody_else_and_catches_up() {
    let mut cluster =
        Cluster::start_network(1, 10, ParameterChanges { client_capacity: Some(8), ..Default::default() });
    let disk = Arc::new(cluster.simulation.get_disk(cluster.organizer_host).copy_contents());
    let mut old_copy =
        Organizer::open(&Environment { disk, ..cluster.simulation.get_environment(cluster.organizer_host) }).unwrap();
    let host = cluster.simulation.add_host("client2");
    cluster.network.add_client(&cluster.simulation.get_environment(host)).unwrap();
    cluster.install_client(host);
    cluster.run_rounds(3);

    let invite_ben =
        |organizer: &mut Organizer| organizer.invite_clients(&["ben".into()], ROUND).unwrap()[0].grant.value.id;
    assert_eq!(invite_ben(&mut old_copy), ClientId(2));
    let error = cluster.submit_order(old_copy.revoke_client(ClientId(2)).unwrap()).unwrap_err().to_string();
    assert!(error.contains("old copy"), "{error}");
    cluster.send_text(0, 2);
    cluster.assert_all_read(6);

    old_copy.import_membership(query_members(&mut cluster)).unwrap();
    assert_eq!(old_copy.get_registry().find_clients("client2").unwrap(), [ClientId(2)]);
    assert_eq!(invite_ben(&mut old_copy), ClientId(3));
}

#[test]
fn revocation_that_was_never_submitted_takes_effect_with_the_next() {
    let mut cluster =
        Cluster::start_network(2, 10, ParameterChanges { client_capacity: Some(100), ..Default::default() });
    // The longest names, and more of them than one hello holds.
    let names = Vec::from_iter((2..60).map(|index| format!("{index:x>128}")));
    cluster.network.organizer.invite_clients(&names, ROUND).unwrap();
    let mut orders = Vec::from_iter((0..60).map(|id| cluster.network.organizer.revoke_client(ClientId(id)).unwrap()));
    for expected in [Revocation::Signed, Revocation::Confirmed] {
        let file = query_members(&mut cluster);
        cluster.network.organizer.import_membership(file).unwrap();
        assert!(cluster.network.organizer.get_registry().clients.iter().all(|client| client.revocation == expected));
        cluster.submit_order(orders.pop().unwrap()).unwrap();
        cluster.run_rounds(1);
    }
}

#[test]
fn sheet_does_not_invite_a_name_that_another_copy_of_the_directory_revoked_before_it_joined() {
    let mut cluster =
        Cluster::start_network(10, 10, ParameterChanges { client_capacity: Some(8), ..Default::default() });
    let organizer = &mut cluster.network.organizer;
    let old_registry = organizer.get_registry().clone();
    organizer.invite_clients(&["Eve".into()], ROUND).unwrap();
    organizer.invite_operators(&[("college".into(), 1)]).unwrap();
    organizer.revoke_client(ClientId(2)).unwrap();
    let order = organizer.revoke_server(ServerId(10)).unwrap();
    organizer.restore_registry(old_registry).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(1);
    let (members, organizer) = (query_members(&mut cluster), &mut cluster.network.organizer);
    organizer.import_membership(members).unwrap();

    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(file.path(), "name,servers\neve,1\ncollege,1").unwrap();
    let sheet = Sheet::read_file(file.path(), "name", "utf-8").unwrap();
    let imports = [organizer.import_clients(&sheet, ROUND).unwrap(), organizer.import_operators(&sheet).unwrap()];
    let results = imports.map(|import| (import.new_count, import.revoked_names.concat()));
    assert_eq!(results, [(1, "eve".into()), (1, "college".into())]);
}

#[test]
fn restored_directory_invites_a_revoked_name_under_another_identifier() {
    let mut cluster =
        Cluster::start_network(11, 10, ParameterChanges { client_capacity: Some(8), ..Default::default() });
    let invite_eve =
        |organizer: &mut Organizer| organizer.invite_clients(&["eve".into()], ROUND).unwrap()[0].grant.value.id;
    let organizer = &mut cluster.network.organizer;
    let old_registry = organizer.get_registry().clone();
    let revoked_id = invite_eve(organizer);
    let order = organizer.revoke_client(revoked_id).unwrap();
    organizer.restore_registry(old_registry).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(1);
    let (members, organizer) = (query_members(&mut cluster), &mut cluster.network.organizer);
    organizer.import_membership(members).unwrap();
    assert_ne!(invite_eve(organizer), revoked_id, "the new invitation is revoked");
}

/// An unused invitation precedes each revoked one, so that its identifier is not the restored directory's next one.
#[test]
fn restored_directory_assigns_no_revoked_identifier_to_a_further_mailbox_or_slot() {
    let mut cluster =
        Cluster::start_network(11, 10, ParameterChanges { client_capacity: Some(8), ..Default::default() });
    let organizer = &mut cluster.network.organizer;
    let old_registry = organizer.get_registry().clone();
    organizer.invite_clients(&["bob".into(), "eve".into()], ROUND).unwrap();
    organizer.invite_operators(&[("library".into(), 1), ("college".into(), 1)]).unwrap();
    organizer.revoke_client(ClientId(3)).unwrap();
    let order = organizer.revoke_server(ServerId(11)).unwrap();
    organizer.restore_registry(old_registry).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(1);
    let (members, organizer) = (query_members(&mut cluster), &mut cluster.network.organizer);
    organizer.import_membership(members).unwrap();

    let grants = organizer.invite_operators(&[("college".into(), 2)]).unwrap();
    let mut invite_eve = |mailbox_count: u8| {
        let clients = [("eve".into(), mailbox_count.try_into().unwrap())];
        organizer.issue_client_invitations(&clients, ROUND).ok().map(|invitations| invitations[0].grant.value.id)
    };
    assert_eq!(
        (grants[0].list_server_ids(), invite_eve(5), invite_eve(4)),
        (vec![ServerId(10), ServerId(12)], None, Some(ClientId(4)))
    );
}

#[test]
fn epoch_length_that_the_ledger_refuses_is_not_signed() {
    let mut cluster = Cluster::start_network(12, 10, ParameterChanges::default());
    let create_changes = |epoch_rounds| ParameterChanges { epoch_rounds: Some(epoch_rounds), ..Default::default() };
    assert!(cluster.network.organizer.set_parameters(&create_changes(1 << 32)).is_err(), "the order is signed");
    let order = cluster.network.organizer.set_parameters(&create_changes(u32::MAX.into())).unwrap();
    cluster.submit_order(order).unwrap();
}

fn sign_threshold_order(cluster: &mut Cluster) -> OrderFile {
    let changes = ParameterChanges { min_threshold: Some(2), ..Default::default() };
    cluster.network.organizer.set_parameters(&changes).unwrap()
}

/// Submits `order`, and returns what has kept the threshold above its value.
fn submit_threshold_order(cluster: &mut Cluster, order: OrderFile) -> Option<String> {
    cluster.submit_order(order.clone()).unwrap();
    let find_obstacle = |environment| async move { find_threshold_obstacle(&environment, &order).await };
    cluster.simulation.run_task(cluster.organizer_host, 10 * ROUND, find_obstacle).unwrap().unwrap()
}

#[test]
fn order_for_the_threshold_reports_a_stopped_server_that_still_counts_and_works_after_25_rounds() {
    let mut cluster = Cluster::start_network(9, 12, ParameterChanges { min_threshold: Some(3), ..Default::default() });
    cluster.crash_servers(0..1);
    cluster.wait_for_status(10, 10, |status| status.member_count == 11);
    let grant = cluster.network.organizer.invite_operators(&[("college".into(), 3)]).unwrap().remove(0);
    for slot in 12..15 {
        let server = cluster.add_slot_server(&grant.select_slot(Some(ServerId(slot))).unwrap());
        cluster.wait_until_serving(server, 15);
    }
    cluster.crash_servers(13..14);
    let order = sign_threshold_order(&mut cluster);
    let obstacle = submit_threshold_order(&mut cluster, order.clone()).expect("the order counts as successful");
    assert!(obstacle.contains("\"college\" has 3 members") && cluster.get_status(10).threshold == 3, "{obstacle}");
    cluster.run_rounds(25);
    assert!(submit_threshold_order(&mut cluster, order).is_some(), "the repeated order counts as successful");
    let order = sign_threshold_order(&mut cluster);
    assert_eq!(submit_threshold_order(&mut cluster, order), None);
    cluster.wait_for_status(10, 5, |status| status.threshold == 2);
    cluster.send_text(0, 1);
    cluster.assert_all_read(20);
}

#[test]
fn copy_of_the_directory_from_before_the_founding_catches_up() {
    let mut cluster = Cluster::start_network(13, 10, ParameterChanges::default());
    let members = query_members(&mut cluster);
    let organizer = &mut cluster.network.organizer;
    organizer.restore_registry(Default::default()).unwrap();
    organizer.import_membership(members).unwrap();
    let order = organizer.revoke_client(ClientId(1)).unwrap();
    cluster.submit_order(order).unwrap();
}

/// Adds servers 10 and 11 of the operator "college".
pub fn add_large_operator(cluster: &mut Cluster) {
    let grant = cluster.network.organizer.invite_operators(&[("college".into(), 2)]).unwrap().remove(0);
    for slot in 10..12 {
        let server = cluster.add_slot_server(&grant.select_slot(Some(ServerId(slot))).unwrap());
        cluster.wait_until_serving(server, 15);
    }
}

#[test]
fn restart_refuses_a_large_operator_that_the_directory_does_not_know() {
    let mut cluster = Cluster::start_network(14, 10, ParameterChanges::default());
    let old_registry = cluster.network.organizer.get_registry().clone();
    add_large_operator(&mut cluster);
    cluster.network.organizer.restore_registry(old_registry).unwrap();
    cluster.crash_servers(0..7);
    cluster.run_rounds(2);
    let error = sign_restart(&mut cluster, Some(1)).err().map(|error| error.to_string());
    assert!(error.as_ref().is_some_and(|error| error.contains("\"college\" runs 2 servers")), "{error:?}");
}

#[test]
fn repeated_surveys_find_all_running_servers() {
    let mut cluster = Cluster::start_network(15, 10, ParameterChanges::default());
    cluster.crash_servers(0..4);
    cluster.run_rounds(2);
    let request = cluster.network.organizer.request_survey().unwrap();
    let run_surveys = |environment| async move {
        let surveys = futures::future::join_all((0..10).map(|_| survey_network(&environment, &request))).await;
        Vec::from_iter(surveys.into_iter().map(|survey| survey.map_or(0, |survey| survey.holdings.len())))
    };
    assert_eq!(cluster.simulation.run_task(cluster.organizer_host, 30 * ROUND, run_surveys).unwrap(), [6; 10]);
}

#[test]
fn monitor_counts_no_spare_server_of_a_ledger_that_needs_a_restart() {
    let mut cluster = Cluster::start_network(16, 10, ParameterChanges::default());
    (0..6).for_each(|server| cluster.wipe_server(server));
    cluster.run_rounds(15);
    let credential = cluster.network.organizer.authorize_monitor(1000 * ROUND);
    let health = query_health(&mut cluster, credential, None).unwrap();
    assert_eq!(health.is_delivering, Some(false));
    assert_eq!(health.ledger_spare_count.unwrap_or(0), 0, "W511: servers without their consensus logs count");
}

#[test]
fn monitor_counts_no_spare_server_while_too_few_signers_or_voters_have_their_disks() {
    for (wiped_count, expected) in [(2, Some(3)), (4, None), (6, None)] {
        let mut cluster = Cluster::start_network(16, 10, ParameterChanges::default());
        let members = query_members(&mut cluster);
        cluster.network.organizer.import_membership(members).unwrap();
        (0..wiped_count).for_each(|server| cluster.wipe_server(server));
        cluster.run_rounds(15);
        let credential = cluster.network.organizer.authorize_monitor(1000 * ROUND);
        let health = query_health(&mut cluster, credential, None).unwrap();
        assert_eq!([health.spare_count, health.ledger_spare_count], [expected; 2], "wiped_count is {wiped_count}");
        let has_alert = health.alerts.iter().any(|alert| alert.condition.contains("consensus logs or signer keys"));
        assert_eq!(has_alert, expected.is_none(), "alerts is {:?}", health.alerts);
    }
}

/// The signers withhold their signatures, so the latest certified epoch has the crashed servers and no newcomer.
#[test]
fn monitor_counts_each_crashed_server_once_while_no_epoch_is_certified() {
    struct SignatureEraser;

    impl qpost_server::Observer for SignatureEraser {
        fn intercept_payload(&self, _: qpost_protocol::ServerId, step: &str, payload: &mut Vec<u8>) {
            // A signature of a statement has the height and 64 bytes.
            if step == "ledger" && (65..70).contains(&payload.len()) {
                payload.clear();
            }
        }
    }

    let mut cluster = Cluster::start_network(17, 10, ParameterChanges::default());
    let members = query_members(&mut cluster);
    cluster.network.organizer.import_membership(members).unwrap();
    cluster.servers.iter().for_each(|server| *server.interceptor.lock() = Some(Box::new(SignatureEraser)));
    (0..3).for_each(|_| _ = cluster.add_server());
    cluster.wait_for_status(9, 3, |status| status.member_count == 13);
    cluster.crash_servers(0..4);
    cluster.run_rounds(8);
    let credential = cluster.network.organizer.authorize_monitor(1000 * ROUND);
    let health = query_health(&mut cluster, credential, None).unwrap();
    let has_count = health.alerts.iter().any(|alert| alert.condition.starts_with("9 servers are live"));
    assert!(has_count, "health is {health:#?}");
    assert_eq!((health.is_delivering, health.reading_spare_count), (Some(false), Some(1)));
}

/// Servers 10 to 14 have the operators of servers 0 to 4, which the restart keeps.
fn restart_without_second_servers(changes: ParameterChanges) -> Cluster {
    let mut cluster = Cluster::start_network(19, 10, changes);
    for index in 0..5 {
        let grant = cluster.network.organizer.invite_operators(&[(format!("operator{index}"), 1)]).unwrap().remove(0);
        let server = cluster.add_slot_server(&grant.select_slot(None).unwrap());
        cluster.wait_until_serving(server, 15);
    }
    cluster.crash_servers(5..15);
    cluster.run_rounds(3);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster
}

#[test]
fn second_servers_of_five_operators_rejoin_together_after_a_restart() {
    let mut cluster = restart_without_second_servers(ParameterChanges::default());
    cluster.send_text(0, 1);
    cluster.assert_all_read(10);
    (10..14).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(10);
    assert_eq!(cluster.get_status(0).member_count, 5);
    cluster.restart_server(14);
    (10..15).for_each(|server| cluster.wait_until_serving(server, 15));
    assert_eq!((cluster.get_status(0).member_count, cluster.get_status(0).threshold), (10, 2));
    cluster.send_text(0, 1);
    cluster.assert_all_read(10);
}

/// The organizer restarts servers 0 to 4, and then reaches only the others, which still run.
fn split_network(seed: u64) -> Cluster {
    split_servers(seed, 5, 16)
}

fn split_servers(seed: u64, minority_count: usize, server_count: usize) -> Cluster {
    let mut cluster =
        Cluster::start_network(seed, server_count, ParameterChanges { client_capacity: Some(8), ..Default::default() });
    let hosts = Vec::from_iter(cluster.servers.iter().map(|server| server.host));
    (0..2).for_each(|client| cluster.stop_client(client));
    cluster
        .simulation
        .partition_hosts(&[&hosts[..minority_count], &[cluster.organizer_host]].concat(), &hosts[minority_count..]);
    cluster.run_rounds(3);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.crash_servers(0..minority_count);
    cluster.simulation.heal_partitions();
    cluster
}

/// Imports the members of the majority, and then loses it.
fn return_to_restarted_part(cluster: &mut Cluster) {
    cluster.run_rounds(4);
    let members = query_members(cluster);
    cluster.network.organizer.import_membership(members).unwrap();
    cluster.crash_servers(5..16);
    (0..5).for_each(|server| cluster.restart_server(server));
    cluster.wait_until_serving(0, 10);
}

#[test]
fn revocation_that_only_a_lost_part_has_confirmed_is_repeated() {
    let mut cluster = split_network(17);
    let order = cluster.network.organizer.revoke_client(ClientId(1)).unwrap();
    cluster.submit_order(order).unwrap();
    return_to_restarted_part(&mut cluster);
    assert_eq!(cluster.network.organizer.get_registry().clients[1].revocation, Revocation::Confirmed);
    let members = query_members(&mut cluster);
    cluster.network.organizer.import_membership(members).unwrap();
    let order = cluster.network.organizer.sign_unconfirmed_revocations().expect("the revocation stays confirmed");
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(1);
    assert_eq!(query_members(&mut cluster).admissions.revoked.clients.len(), 1);
}

#[test]
fn order_for_the_threshold_reaches_a_restart_whose_parameters_a_lost_part_has_superseded() {
    let mut cluster = split_network(18);
    let changes = ParameterChanges { client_capacity: Some(10), ..Default::default() };
    let order = cluster.network.organizer.set_parameters(&changes).unwrap();
    cluster.submit_order(order).unwrap();
    return_to_restarted_part(&mut cluster);
    let changes = ParameterChanges { min_threshold: Some(1), ..Default::default() };
    let order = cluster.network.organizer.set_parameters(&changes).unwrap();
    let result = cluster.submit_order(order);
    assert!(result.is_ok(), "H516: {result:?}");
}

#[test]
fn restart_of_a_selected_minority_keeps_the_rows_from_before_the_split() {
    let mut cluster = split_network(20);
    cluster.run_rounds(3);
    let hosts = Vec::from_iter(cluster.servers.iter().map(|server| server.host));
    cluster.simulation.partition_hosts(&hosts[..5], &hosts[5..]);
    (0..5).for_each(|server| cluster.restart_server(server));
    cluster.wait_until_serving(0, 10);
    cluster.run_rounds(10);
    let survey = survey_restarted_part(&mut cluster);
    let (_, plan) = cluster.network.organizer.restart_network(&survey, &Default::default()).unwrap();
    assert_eq!((plan.survivors.len(), plan.count_lost_rows(&survey.ledger)), (16, 0), "plan is {plan:?}");
}

fn survey_restarted_part(cluster: &mut Cluster) -> qpost_admin::restart::Survey {
    let request = cluster.network.organizer.request_survey().unwrap();
    let lineage = cluster.network.organizer.get_registry().restart_generation;
    let run_survey = move |environment| async move { survey_lineage(&environment, &request, Some(lineage)).await };
    cluster.simulation.run_task(cluster.organizer_host, 30 * ROUND, run_survey).unwrap().unwrap()
}

/// The minority of a split has re-encoded its rows, and delivered a text for client 1.
fn deliver_text_in_minority(minority_count: usize, server_count: usize) -> Cluster {
    let mut cluster = split_servers(22, minority_count, server_count);
    let hosts = Vec::from_iter(cluster.servers.iter().map(|server| server.host));
    let clients = Vec::from_iter(cluster.clients.iter().map(|&(host, _)| host));
    cluster.simulation.partition_hosts(&[&hosts[..minority_count], &clients].concat(), &hosts[minority_count..]);
    (0..minority_count).for_each(|server| cluster.restart_server(server));
    cluster.start_client(0);
    cluster.send_text(0, 1);
    cluster.run_rounds(20);
    assert_eq!(cluster.clients[0].1.lock().delivered_count, 1);
    cluster.stop_client(0);
    cluster
}

/// The 25 founders would keep t = 5, under which five holders are too few. Returns the order with the threshold that the plan names.
fn sign_row_saving_restart(cluster: &mut Cluster) -> qpost_admin::OrderFile {
    let survey = survey_restarted_part(cluster);
    let (_, plan) = cluster.network.organizer.restart_network(&survey, &Default::default()).unwrap();
    assert!(plan.threshold == 5 && plan.count_lost_rows(&survey.ledger) > 0, "plan is {plan:?}");
    let options = RestartOptions { min_threshold: Some(1), ..Default::default() };
    let (order, lower_plan) = cluster.network.organizer.restart_network(&survey, &options).unwrap();
    assert_eq!((lower_plan.count_lost_rows(&survey.ledger), plan.row_saving_threshold), (0, Some(1)));
    assert_eq!((plan.omitted_count, lower_plan.omitted_count), (0, 20));
    order
}

#[test]
fn restart_of_a_running_minority_of_five_would_keep_its_rows_under_the_threshold_that_the_plan_names() {
    sign_row_saving_restart(&mut deliver_text_in_minority(5, 25));
}

/// A minority of eight has lost three servers.
#[test]
fn restart_of_a_selected_minority_keeps_its_rows_under_the_threshold_that_the_plan_names() {
    let mut cluster = deliver_text_in_minority(8, 28);
    cluster.crash_servers(5..8);
    cluster.run_rounds(2);
    let order = sign_row_saving_restart(&mut cluster);
    cluster.submit_order(order).unwrap();
    cluster.simulation.heal_partitions();
    cluster.wait_for_status(0, 80, |status| (status.member_count, status.threshold) == (25, 5));
    cluster.start_client(1);
    cluster.assert_all_read(20);
}

#[test]
fn mail_is_read_after_a_crash_of_30_percent_between_a_joint_join_and_its_first_commit() {
    let mut cluster = restart_without_second_servers(ParameterChanges::default());
    cluster.stop_client(1);
    cluster.send_text(0, 1);
    cluster.run_rounds(8);
    crate::publication::withhold_steps(&cluster, 10..15, &["ready"]);
    (10..15).for_each(|server| cluster.restart_server(server));
    cluster.wait_for_status(4, 15, |status| status.member_count == 10);
    cluster.run_rounds(1);
    assert!((10..15).all(|server| cluster.get_status(server).rounds_served == 0));
    [0..2, 10..11].into_iter().for_each(|servers| cluster.crash_servers(servers));
    crate::publication::withhold_steps(&cluster, 10..15, &[]);
    cluster.start_client(1);
    cluster.send_text(1, 0);
    cluster.assert_all_read(12);
}

#[test]
fn second_attempt_restarts_a_split_network_whose_superseded_part_commits() {
    let mut cluster = split_network(21);
    let hosts = Vec::from_iter(cluster.servers.iter().map(|server| server.host));
    cluster.simulation.partition_hosts(&hosts[..5], &hosts[5..]);
    (0..3).for_each(|server| cluster.restart_server(server));
    let results = [(); 2].map(|()| {
        cluster.run_rounds(3);
        let (order, _) = sign_restart(&mut cluster, Some(3)).unwrap();
        cluster.run_rounds(4);
        cluster.submit_order(order).map_err(|error| error.to_string())
    });
    assert!(matches!(&results, [Err(error), Ok(())] if error.contains("with a new survey")), "results is {results:?}");
}

/// Both parts commit, and the organizer reaches both.
fn run_both_parts(seed: u64) -> (Cluster, Vec<HostId>) {
    let mut cluster = split_network(seed);
    let hosts = Vec::from_iter(cluster.servers.iter().map(|server| server.host));
    cluster.simulation.partition_hosts(&hosts[..5], &hosts[5..]);
    cluster.run_rounds(12);
    (0..5).for_each(|server| cluster.restart_server(server));
    (cluster, hosts)
}

#[test]
fn submission_fails_until_the_committing_part_has_the_restart() {
    let (mut cluster, hosts) = run_both_parts(23);
    cluster.run_rounds(6);
    let (order, _) = sign_restart(&mut cluster, Some(3)).unwrap();
    cluster.run_rounds(4);
    assert!(cluster.submit_order(order).unwrap_err().to_string().contains("with a new survey"));
    let (order, _) = sign_restart(&mut cluster, Some(3)).unwrap();
    cluster.simulation.partition_hosts(&hosts[..5], &[cluster.organizer_host]);
    let error = cluster.submit_order(order.clone()).unwrap_err().to_string();
    assert!(error.contains("in effect, but 5 of 5 servers of the other part"), "{error}");
    cluster.simulation.heal_partitions();
    cluster.simulation.partition_hosts(&hosts[..5], &hosts[5..]);
    cluster.submit_order(order).unwrap();
    let stopped_round = cluster.get_status(0).last_committed_round;
    cluster.run_rounds(6);
    assert_eq!(cluster.get_status(0).last_committed_round, stopped_round, "the earlier restart still commits");
}

/// A partition delays the first block of the 9 founders, which are no quorum of 14.
#[test]
fn servers_that_would_lose_rows_do_not_join_a_restart_before_its_first_certificate() {
    let (mut cluster, hosts) = run_both_parts(24);
    cluster.simulation.partition_hosts(&[cluster.clients[0].0], &hosts[5..]);
    cluster.start_client(0);
    cluster.wait_for_status(0, 20, |status| status.retained_row_count > 0 && status.rounds_served > 6);
    cluster.stop_client(0);
    cluster.crash_servers(14..16);
    cluster.run_rounds(2);
    let request = cluster.network.organizer.request_survey().unwrap();
    let run_survey = |environment| async move { survey_lineage(&environment, &request, Some(0)).await };
    let survey = cluster.simulation.run_task(cluster.organizer_host, 10 * ROUND, run_survey).unwrap().unwrap();
    assert!(survey.abandoned_lineages[0].lost_row_count > 0);
    let options = RestartOptions { min_threshold: Some(2), ..Default::default() };
    let (order, _) = cluster.network.organizer.restart_network(&survey, &options).unwrap();
    cluster.simulation.partition_hosts(&hosts[5..9], &hosts[9..]);
    cluster.submit_order(order).unwrap();
    cluster.simulation.heal_partitions();
    cluster.simulation.partition_hosts(&hosts[5..9], &hosts[9..]);
    cluster.run_rounds(1);
    cluster.simulation.heal_partitions();
    (0..14).for_each(|server| cluster.wait_until_serving(server, 20));
}

/// The 5 restarted servers and their newcomer are over a third of all, and each of their commits erases their founder keys.
#[test]
fn second_attempt_restarts_a_split_network_whose_parts_both_commit() {
    let (mut cluster, hosts) = run_both_parts(22);
    let newcomer = cluster.add_server();
    cluster.simulation.partition_hosts(&[cluster.servers[newcomer].host], &hosts[5..]);
    cluster.wait_until_serving(newcomer, 15);
    let results = [(); 2].map(|()| {
        cluster.run_rounds(3);
        let (order, _) = sign_restart(&mut cluster, Some(3)).unwrap();
        cluster.run_rounds(4);
        cluster.submit_order(order).map_err(|error| error.to_string())
    });
    assert!(matches!(&results, [Err(error), Ok(())] if error.contains("with a new survey")), "results is {results:?}");
    let stopped_round = cluster.get_status(0).last_committed_round;
    cluster.run_rounds(6);
    assert_eq!(cluster.get_status(0).last_committed_round, stopped_round, "the earlier restart still commits");
    assert!(cluster.get_status(5).last_committed_round > stopped_round);
    cluster.simulation.heal_partitions();
    (0..5).chain([newcomer]).for_each(|server| cluster.wait_until_serving(server, 20));
}

#[test]
#[should_panic(expected = "W896")]
fn monitor_with_the_members_file_of_a_fenced_part_follows_the_restart() {
    let mut cluster = split_network(22);
    let hosts = Vec::from_iter(cluster.servers.iter().map(|server| server.host));
    cluster.simulation.partition_hosts(&hosts[..5], &hosts[5..]);
    (0..5).for_each(|server| cluster.restart_server(server));
    cluster.wait_until_serving(0, 10);
    let (directory, credential) =
        (tempfile::tempdir().unwrap(), cluster.network.organizer.authorize_monitor(Duration::MAX));
    let query_verdict = |cluster: &mut Cluster| {
        query_health(cluster, credential.clone(), Some(directory.path().join("members.txt"))).unwrap().is_delivering
    };
    cluster.run_rounds(3);
    query_verdict(&mut cluster);
    let is_restarted = (0..3).any(|_| {
        cluster.run_rounds(3);
        let (order, _) = sign_restart(&mut cluster, Some(2)).unwrap();
        cluster.run_rounds(4);
        cluster.submit_order(order).is_ok()
    });
    cluster.run_rounds(8);
    assert!(is_restarted && cluster.get_status(5).last_committed_round > cluster.get_status(0).last_committed_round);
    assert_eq!(query_verdict(&mut cluster), Some(true), "W896: the monitor describes the fenced servers");
}

#[test]
fn servers_that_wait_for_a_joint_join_erase_their_keys_and_are_not_admitted_after_they_have_stopped() {
    let mut cluster = restart_without_second_servers(ParameterChanges { epoch_rounds: Some(5), ..Default::default() });
    let names = cluster.list_files(10, "epoch-keys/");
    assert!(!names.is_empty());
    (10..14).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(25);
    let has_old_key = names.iter().any(|name| crate::closing::has_key_file(&cluster, 10, name));
    cluster.crash_servers(10..14);
    cluster.restart_server(14);
    cluster.run_rounds(6);
    assert_eq!((has_old_key, cluster.get_status(0).member_count), (false, 5));
    (10..14).for_each(|server| cluster.restart_server(server));
    (10..15).for_each(|server| cluster.wait_until_serving(server, 15));
}
