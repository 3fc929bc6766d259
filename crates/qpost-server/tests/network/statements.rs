//! Permanent statements across restarts, and the suspension of clients.

use qpost_admin::monitor::Monitor;
use qpost_admin::{Organizer, ParameterChanges, RevocationTargets, decode_token};
use qpost_client::ClientError;
use qpost_protocol::epoch::Epoch;
use qpost_protocol::{ClientId, ServerId};
use qpost_runtime::Environment;

use crate::cluster::{Cluster, ClusterOptions, ROUND};
use crate::organizer::query_members;
use crate::restart::{
    assert_revoked, discard_online_revocation, remove_all_copies, revoke_online, sign_restart,
    start_network_with_former_members,
};

fn is_submitting(cluster: &Cluster, client: u32) -> bool {
    cluster.servers[0].log.lock().delivered.iter_rounds().next_back().unwrap().1.contains(ClientId(client))
}

fn import_members(cluster: &mut Cluster) {
    let members = query_members(cluster);
    cluster.network.organizer.import_membership(members).unwrap();
}

fn revoke_targets(cluster: &mut Cluster, targets: RevocationTargets) {
    let order = cluster.network.organizer.revoke_targets(&targets).unwrap();
    cluster.submit_order(order).unwrap();
}

fn revoke_online_keys(cluster: &mut Cluster) {
    revoke_targets(cluster, RevocationTargets { has_online_keys: true, ..Default::default() });
}

fn reinstate_client(cluster: &mut Cluster, client: u32) -> Result<(), String> {
    let order = cluster.network.organizer.reinstate_clients(&[ClientId(client)]);
    order.and_then(|order| cluster.submit_order(order)).map_err(|error| error.to_string())
}

fn find_suspension_alert(cluster: &mut Cluster) -> Option<String> {
    let credential = cluster.network.organizer.authorize_monitor(1000 * ROUND);
    let query = |environment| async move { Monitor::open(environment, credential, None)?.query_health().await };
    let health = cluster.simulation.run_task(cluster.organizer_host, 10 * ROUND, query).unwrap().unwrap();
    health.alerts.into_iter().map(|alert| alert.condition).find(|condition| condition.contains("suspended"))
}

/// Fails unless client 0 refuses to write to `name`.
#[track_caller]
fn assert_contact_revoked(cluster: &mut Cluster, name: &'static str) {
    let (host, client) = (cluster.clients[0].0, cluster.clients[0].1.lock().handle.clone().unwrap());
    let result =
        cluster.simulation.run_task(host, ROUND, move |_| async move { client.queue_message(name, "text").await });
    assert!(matches!(result.unwrap(), Err(ClientError::RevokedRecipient(_))), "client 0 writes to {name}");
}

/// Restarts the network from the former members 0 to 4.
fn discard_latest_blocks(cluster: &mut Cluster) {
    cluster.crash_servers(5..cluster.servers.len());
    (0..5).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(3);
    let (order, _) = sign_restart(cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.wait_until_serving(0, 5);
}

/// The organizer revokes client 1 with the key, and its thief client 2.
#[test]
fn revocation_of_a_key_suspends_its_clients_until_the_organizer_decides() {
    let options = ClusterOptions { client_count: 3, has_jitter: true, row_count: 0 };
    let mut cluster = Cluster::start_with_options(1, 10, ParameterChanges::default(), options);
    let key = cluster.network.organizer.authorize_revoker(2, 1000 * ROUND).unwrap();
    ["client1", "client2"].into_iter().for_each(|name| revoke_online(&mut cluster, key.clone(), name).unwrap());
    assert!(reinstate_client(&mut cluster, 2).unwrap_err().contains("import-members"));
    import_members(&mut cluster);
    assert!(reinstate_client(&mut cluster, 2).unwrap_err().contains("--online-keys"));
    assert_eq!(find_suspension_alert(&mut cluster), None);
    cluster.run_rounds(2);

    revoke_online_keys(&mut cluster);
    assert_revoked(&mut cluster, 0, ClientId(2));
    assert_contact_revoked(&mut cluster, "client2");
    assert!(find_suspension_alert(&mut cluster).unwrap().ends_with(r#""client1" (id 1), "client2" (id 2)"#));
    let (host, client) = (cluster.clients[2].0, cluster.clients[2].1.lock().handle.clone().unwrap());
    let status =
        cluster.simulation.run_task(host, ROUND, |_| async move { client.get_status().await }).unwrap().unwrap();
    assert!(!status.is_revoked && status.network.unwrap().problem.unwrap().contains("suspended"));
    cluster.send_text(2, 0);

    reinstate_client(&mut cluster, 2).unwrap();
    revoke_targets(&mut cluster, RevocationTargets { has_online_revocations: true, ..Default::default() });
    assert!(reinstate_client(&mut cluster, 1).unwrap_err().contains("permanent"));
    assert_eq!(find_suspension_alert(&mut cluster), None);
    assert_revoked(&mut cluster, 0, ClientId(1));
    assert_contact_revoked(&mut cluster, "client1");
    cluster.send_text(0, 2);
    cluster.assert_all_read(12);

    let key = cluster.network.organizer.authorize_revoker(1, 1000 * ROUND).unwrap();
    revoke_online(&mut cluster, key, "client2").unwrap();
    cluster.run_rounds(3);
    assert_contact_revoked(&mut cluster, "client2");
    assert!(is_submitting(&cluster, 0) && !is_submitting(&cluster, 2));
}

/// The majority is cut off, so it accepts the order although the restart has revoked its key.
#[test]
fn order_that_follows_the_revocation_of_its_key_only_suspends_its_client() {
    let options = ClusterOptions { client_count: 3, has_jitter: true, row_count: 0 };
    let mut cluster = Cluster::start_with_options(143, 16, ParameterChanges::default(), options);
    let key = cluster.network.organizer.authorize_revoker(1, 1000 * ROUND).unwrap();
    cluster.crash_servers(5..16);
    cluster.run_rounds(6);
    let targets = RevocationTargets { has_online_keys: true, ..Default::default() };
    cluster.network.organizer.revoke_targets(&targets).unwrap();
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(4);
    let hosts = Vec::from_iter(cluster.servers.iter().map(|server| server.host).chain([cluster.organizer_host]));
    cluster.simulation.partition_hosts(&hosts[..5], &hosts[5..]);
    (5..16).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(6);
    revoke_online(&mut cluster, key, "client2").unwrap();
    cluster.simulation.heal_partitions();
    cluster.wait_for_status(0, 30, |status| status.member_count == 16);
    cluster.run_rounds(6);
    assert!(find_suspension_alert(&mut cluster).unwrap().ends_with(r#""client2" (id 2)"#));
    import_members(&mut cluster);
    reinstate_client(&mut cluster, 2).unwrap();
    cluster.run_rounds(6);
    assert!(is_submitting(&cluster, 2), "a revoked key has revoked client 2");
    cluster.send_text(0, 2);
    cluster.assert_all_read(12);
}

/// A limit: every remaining party has the state that it would have without the revocation.
#[test]
fn online_revocation_of_which_no_copy_remains_is_undone_until_it_is_repeated() {
    let mut cluster = discard_online_revocation(remove_all_copies);
    assert!(is_submitting(&cluster, 2));
    assert!(query_members(&mut cluster).admissions.revoked.clients.is_empty());
    let key = cluster.network.organizer.authorize_revoker(1, 1000 * ROUND).unwrap();
    revoke_online(&mut cluster, key, "client2").unwrap();
    cluster.run_rounds(2);
    assert_revoked(&mut cluster, 0, ClientId(2));
}

#[test]
fn restart_keeps_an_imported_online_revocation_without_making_it_permanent() {
    let mut cluster = start_network_with_former_members(2);
    let key = cluster.network.organizer.authorize_revoker(1, 1000 * ROUND).unwrap();
    revoke_online(&mut cluster, key, "client2").unwrap();
    cluster.run_rounds(3);
    // A later imported epoch would change the plan of the restart.
    let mut registry = cluster.network.organizer.get_registry().clone();
    import_members(&mut cluster);
    registry.clients.clone_from(&cluster.network.organizer.get_registry().clients);
    cluster.network.organizer.restore_registry(registry).unwrap();
    remove_all_copies(&mut cluster);
    discard_latest_blocks(&mut cluster);
    assert_revoked(&mut cluster, 0, ClientId(2));
    revoke_online_keys(&mut cluster);
    reinstate_client(&mut cluster, 2).unwrap();
    cluster.run_rounds(6);
    assert!(is_submitting(&cluster, 2));
}

/// Only server 15, which the restart revokes, has the later assignment of the slot and the revocation.
#[test]
fn single_revoked_server_offers_an_assignment_and_a_revocation_that_a_restart_has_discarded() {
    let mut cluster = Cluster::start_network(3, 16, ParameterChanges::default());
    let grant = cluster.network.organizer.invite_operators(&[("library".into(), 1)]).unwrap().remove(0);
    let replaced = cluster.add_slot_server(&grant.select_slot(None).unwrap());
    cluster.wait_until_serving(replaced, 10);
    cluster.crash_servers(replaced..replaced + 1);
    cluster.wait_for_status(15, 12, |status| status.member_count == 16);
    cluster.crash_servers(0..5);
    cluster.remove_absent_members(15, 11);
    let replacement = cluster.add_slot_server(&grant.select_slot(None).unwrap());
    cluster.wait_until_serving(replacement, 10);
    (0..2).for_each(|client| cluster.stop_client(client));
    let old_registry = cluster.network.organizer.get_registry().clone();
    revoke_targets(&mut cluster, RevocationTargets { clients: vec![ClientId(1)], ..Default::default() });
    cluster.run_rounds(1);
    cluster.network.organizer.restore_registry(old_registry).unwrap();
    cluster.network.organizer.revoke_server(ServerId(15)).unwrap();
    discard_latest_blocks(&mut cluster);

    let get_effects = |cluster: &mut Cluster| {
        let admissions = query_members(cluster).admissions;
        (admissions.revoked.clients.len(), admissions.servers[16].endpoint.clone().unwrap().address)
    };
    assert_eq!(get_effects(&mut cluster), (0, "server16:7400".into()));
    cluster.restart_server(15);
    cluster.run_rounds(10);
    assert_eq!(get_effects(&mut cluster), (1, "server17:7400".into()));
}

#[test]
fn postponed_revocation_of_a_server_takes_effect_once_enough_members_remain() {
    let mut cluster = Cluster::start_network(4, 10, ParameterChanges::default());
    cluster.crash_servers(7..10);
    cluster.run_rounds(3);
    let order = cluster.network.organizer.revoke_server(ServerId(6)).unwrap();
    assert!(cluster.submit_order(order).unwrap_err().to_string().contains("too few servers would remain"));
    (0..10).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(8);
    assert_eq!(query_members(&mut cluster).admissions.revoked.servers.len(), 1);
}

#[test]
fn client_offers_a_revocation_that_the_servers_and_the_organizer_have_lost() {
    let mut cluster = start_network_with_former_members(5);
    let old_registry = cluster.network.organizer.get_registry().clone();
    revoke_targets(&mut cluster, RevocationTargets { clients: vec![ClientId(2)], ..Default::default() });
    cluster.run_rounds(3);
    cluster.network.organizer.restore_registry(old_registry).unwrap();
    discard_latest_blocks(&mut cluster);
    cluster.run_rounds(6);
    assert_revoked(&mut cluster, 0, ClientId(2));
}

/// Returns a network whose former members 0 to 4 have client 2 as the announcer. Client 1 is offline, and has requested mailboxes.
fn start_network_with_announcer(seed: u64) -> (Cluster, String) {
    let options = ClusterOptions { client_count: 3, has_jitter: true, row_count: 0 };
    let changes = ParameterChanges { client_capacity: Some(8), ..Default::default() };
    let mut cluster = Cluster::start_with_options(seed, 16, changes, options);
    let order = cluster.network.organizer.set_announcers(&["client2".into()]).unwrap();
    cluster.submit_order(order).unwrap();
    let (host, client) = (cluster.clients[1].0, cluster.clients[1].1.lock().handle.clone().unwrap());
    let status = cluster.simulation.run_task(host, ROUND, |_| async move { client.get_status().await });
    cluster.run_rounds(3);
    cluster.stop_client(1);
    cluster.crash_servers(0..5);
    cluster.run_rounds(3);
    (cluster, status.unwrap().unwrap().mailbox_request)
}

/// Submits an order of each kind that is neither a revocation nor for parameters.
fn submit_settings(cluster: &mut Cluster, mailbox_request: &str) {
    let organizer = &mut cluster.network.organizer;
    let orders = [
        organizer.set_announcers(&["client0".into()]),
        organizer.set_rendezvous_names(&["server0:7400".into()]),
        organizer.add_mailboxes(&decode_token(mailbox_request).unwrap(), 4.try_into().unwrap()),
    ];
    orders.into_iter().for_each(|order| cluster.submit_order(order.unwrap()).unwrap());
    cluster.run_rounds(5);
}

/// Returns the announcers, the rendezvous names and the number of mailboxes.
fn query_settings(cluster: &mut Cluster) -> (Vec<ClientId>, Vec<String>, usize) {
    let members = query_members(cluster);
    let Epoch { announcers, rendezvous, .. } = members.proof.epoch.unwrap();
    let announcers = announcers.last().unwrap().announcers.value.clients.iter().map(|client| client.id).collect();
    (announcers, rendezvous.map_or(Vec::new(), |rendezvous| rendezvous.value.names), members.admissions.clients.len())
}

/// Submits the settings, and restarts the network without them from an old copy of the organizer's directory.
fn discard_settings(seed: u64) -> Cluster {
    let (mut cluster, mailbox_request) = start_network_with_announcer(seed);
    let old_registry = cluster.network.organizer.get_registry().clone();
    submit_settings(&mut cluster, &mailbox_request);
    cluster.network.organizer.restore_registry(old_registry).unwrap();
    discard_latest_blocks(&mut cluster);
    assert_eq!(query_settings(&mut cluster), (vec![ClientId(2)], Vec::new(), 3));
    cluster
}

#[test]
fn restart_repeats_each_setting_that_only_the_organizers_directory_has() {
    let (mut cluster, mailbox_request) = start_network_with_announcer(6);
    submit_settings(&mut cluster, &mailbox_request);
    cluster.network.organizer = Organizer::open(&cluster.simulation.get_environment(cluster.organizer_host)).unwrap();
    discard_latest_blocks(&mut cluster);
    assert_eq!(query_settings(&mut cluster), (vec![ClientId(0)], vec!["server0:7400".to_owned()], 6));
}

#[test]
fn returning_server_offers_each_setting_that_a_restart_has_discarded() {
    let mut cluster = discard_settings(7);
    cluster.restart_server(15);
    cluster.run_rounds(10);
    assert_eq!(query_settings(&mut cluster), (vec![ClientId(0)], vec!["server0:7400".to_owned()], 6));
}

/// Client 0 has downloaded the added mailboxes, and their owner has never learned of them.
#[test]
fn mail_is_not_addressed_to_mailboxes_that_a_restart_has_discarded() {
    let mut cluster = discard_settings(8);
    cluster.start_client(1);
    for _ in 0..8 {
        cluster.send_text(0, 1);
        cluster.run_rounds(1);
    }
    cluster.assert_all_read(15);
}

#[test]
fn unused_invitation_outlasts_a_restart_although_the_offline_clock_is_ahead() {
    let mut cluster =
        Cluster::start_network(9, 10, ParameterChanges { client_capacity: Some(4), ..Default::default() });
    let offline_host = cluster.simulation.add_host("offline");
    cluster.simulation.set_clock_offset(offline_host, 2 * 3600 * 1000);
    let disk = cluster.simulation.get_environment(cluster.organizer_host).disk;
    cluster.network.organizer =
        Organizer::open(&Environment { disk, ..cluster.simulation.get_environment(offline_host) }).unwrap();
    let invitation = cluster.network.organizer.invite_clients(&["client2".into()], 1000 * ROUND).unwrap().remove(0);
    cluster.crash_servers(6..10);
    cluster.run_rounds(3);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    let host = cluster.simulation.add_host("client2");
    qpost_client::init_client(&cluster.simulation.get_environment(host), &invitation).unwrap();
    cluster.install_client(host);
    cluster.run_rounds(10);
    assert!(is_submitting(&cluster, 2), "H487: the invited client refuses the restarted network");
}

#[test]
fn client_that_joined_before_the_revocation_of_its_invitation_joins_again_after_a_restart() {
    let mut cluster =
        Cluster::start_network(10, 16, ParameterChanges { client_capacity: Some(4), ..Default::default() });
    cluster.crash_servers(0..5);
    let invitation = cluster.network.organizer.invite_clients(&["client2".into()], 1000 * ROUND).unwrap().remove(0);
    cluster.network.organizer.reissue_client(ClientId(2), 2000 * ROUND).unwrap();
    let host = cluster.simulation.add_host("client2");
    qpost_client::init_client(&cluster.simulation.get_environment(host), &invitation).unwrap();
    cluster.install_client(host);
    cluster.run_rounds(6);
    cluster.stop_client(2);
    revoke_targets(&mut cluster, RevocationTargets::default());
    import_members(&mut cluster);
    discard_latest_blocks(&mut cluster);
    cluster.restart_server(15);
    cluster.run_rounds(10);
    cluster.start_client(2);
    cluster.run_rounds(10);
    assert!(is_submitting(&cluster, 2), "the client is refused");
}
