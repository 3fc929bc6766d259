//! Rendezvous names.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use qpost_admin::monitor::Monitor;
use qpost_admin::restart::survey_network;
use qpost_admin::{OrderFile, ParameterChanges, decode_token, encode_token};
use qpost_protocol::ClientId;
use qpost_protocol::keys::ExchangeKey;
use qpost_runtime::{Clock, Disk, Environment, Listener, Sockets, Stream};

use crate::cluster::{Cluster, ClusterOptions, ROUND};
use crate::restart::{query_health, sign_restart};

fn sign_names(cluster: &mut Cluster, aliases: &[&str]) -> OrderFile {
    let names = Vec::from_iter(aliases.iter().map(|alias| format!("{alias}:7400")));
    decode_token(&encode_token(&cluster.network.organizer.set_rendezvous_names(&names).unwrap())).unwrap()
}

/// Returns once the running clients have the epoch with the names.
fn submit_names(cluster: &mut Cluster, aliases: &[&str]) {
    let order = sign_names(cluster, aliases);
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(4);
}

fn point_alias(cluster: &mut Cluster, alias: &str, servers: Range<usize>) {
    let hosts = Vec::from_iter(cluster.servers[servers].iter().map(|server| server.host));
    cluster.simulation.set_host_alias(alias, &hosts);
}

fn has_fence(cluster: &Cluster, server: usize) -> bool {
    cluster.simulation.get_disk(cluster.servers[server].host).read_file("fence.bin").unwrap().is_some()
}

#[test]
fn all_parties_find_the_network_by_a_name_after_every_server_is_replaced() {
    let changes = ParameterChanges { retention_rounds: Some(8), ..Default::default() };
    let cluster = &mut Cluster::start_network(1, 10, changes);
    submit_names(cluster, &["abandoned", "meet"]);
    let credential = cluster.network.organizer.authorize_monitor(1000 * ROUND);
    cluster.stop_client(1);
    for server in 0..10 {
        cluster.crash_servers(server..server + 1);
        let joined = cluster.add_server();
        cluster.wait_until_serving(joined, 5);
    }
    // The ledger has forgotten server 0, so no member introduces itself to it. Most records of the name are stale.
    point_alias(cluster, "meet", 5..11);
    cluster.start_client(1);
    cluster.send_text(0, 1);
    cluster.send_text(1, 0);
    cluster.assert_all_read(10);
    assert!(query_health(cluster, credential, None).unwrap().report_count >= 9);
    cluster.restart_server(0);
    cluster.wait_until_serving(0, 8);
}

#[test]
fn monitor_warns_while_the_network_has_no_names() {
    let cluster = &mut Cluster::start_network(1, 10, ParameterChanges::default());
    let credential = cluster.network.organizer.authorize_monitor(1000 * ROUND);
    for aliases in [None, Some(&["meet"][..]), Some(&[])] {
        aliases.into_iter().for_each(|aliases| submit_names(cluster, aliases));
        cluster.run_rounds(2);
        let alerts = query_health(cluster, credential.clone(), None).unwrap().alerts;
        let has_warning = alerts.iter().any(|alert| alert.action.contains("set-rendezvous"));
        assert_eq!(has_warning, aliases.is_none_or(<[_]>::is_empty), "H436: aliases are {aliases:?}");
    }
}

#[test]
fn client_without_names_finds_the_network_through_another_server_at_a_known_address() {
    let cluster =
        &mut Cluster::start_network(19, 10, ParameterChanges { client_capacity: Some(3), ..Default::default() });
    let mut invitation = cluster.network.organizer.invite_clients(&["client2".into()], 1000 * ROUND).unwrap().remove(0);
    invitation.bootstrap.iter_mut().for_each(|endpoint| endpoint.transport_key = ExchangeKey([9; 32]));
    let host = cluster.simulation.add_host("client2");
    qpost_client::init_client(&cluster.simulation.get_environment(host), &invitation).unwrap();
    cluster.install_client(host);
    cluster.run_rounds(5);
    assert!(cluster.servers[0].log.lock().delivered.iter().any(|id| id.client == ClientId(2)), "H436");
}

#[test]
fn client_finds_the_network_although_no_known_address_has_a_server() {
    let cluster =
        &mut Cluster::start_network(19, 10, ParameterChanges { client_capacity: Some(3), ..Default::default() });
    sign_names(cluster, &["meet"]);
    point_alias(cluster, "meet", 0..1);
    let mut invitation = cluster.network.organizer.invite_clients(&["client2".into()], 1000 * ROUND).unwrap().remove(0);
    let mut grant = cluster.network.organizer.invite_operators(&[("library".into(), 1)]).unwrap().remove(0);
    let endpoints = invitation.bootstrap.iter_mut().chain(&mut grant.bootstrap);
    for endpoint in endpoints.filter(|endpoint| !endpoint.is_rendezvous_name()) {
        endpoint.address = endpoint.address.replace(":7400", ":7399");
    }
    let host = cluster.simulation.add_host("client2");
    qpost_client::init_client(&cluster.simulation.get_environment(host), &invitation).unwrap();
    cluster.install_client(host);
    cluster.run_rounds(5);
    let delivered = cluster.servers[0].log.lock().delivered.clone();
    assert!(delivered.iter().any(|id| id.client == ClientId(2)), "the client is stranded");
    let server = cluster.add_slot_server(&grant.select_slot(None).unwrap());
    cluster.wait_until_serving(server, 5);
}

#[test]
fn survey_finds_the_network_although_no_known_address_has_a_server() {
    let cluster = &mut Cluster::start_network(20, 10, ParameterChanges::default());
    sign_names(cluster, &["abandoned", "meet"]);
    point_alias(cluster, "meet", 0..1);
    let mut request = cluster.network.organizer.request_survey().unwrap();
    request.bootstrap.retain(|endpoint| endpoint.is_rendezvous_name());
    let run_survey = |environment| async move { survey_network(&environment, &request).await };
    let survey = cluster.simulation.run_task(cluster.organizer_host, 10 * ROUND, run_survey).unwrap().unwrap();
    assert_eq!(survey.holdings.len(), 10);
}

/// Servers 0 to 4 have an old state, and of the others only a later member is reachable.
#[test]
fn survey_uses_the_names_although_five_outdated_servers_answer() {
    let cluster = &mut Cluster::start_network(22, 17, ParameterChanges::default());
    sign_names(cluster, &["meet"]);
    let request = cluster.network.organizer.request_survey().unwrap();
    cluster.crash_servers(0..5);
    let newcomer = cluster.add_server();
    cluster.wait_until_serving(newcomer, 10);
    point_alias(cluster, "meet", newcomer..newcomer + 1);
    cluster.run_rounds(5);
    let expected_height = cluster.get_status(newcomer).ledger_height;
    cluster.crash_servers(5..17);
    let hosts = Vec::from_iter(cluster.servers.iter().map(|server| server.host));
    cluster.simulation.partition_hosts(&hosts[..5], &hosts[5..]);
    (0..5).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(1);
    let run_survey = |environment| async move { survey_network(&environment, &request).await };
    let survey = cluster.simulation.run_task(cluster.organizer_host, 30 * ROUND, run_survey).unwrap().unwrap();
    assert!(survey.ledger.id.height >= expected_height, "the base has height {}", survey.ledger.id.height);
}

#[test]
fn survey_finds_a_network_whose_stall_has_outlasted_its_certificate() {
    let cluster = &mut Cluster::start_network(21, 10, ParameterChanges { epoch_rounds: Some(5), ..Default::default() });
    sign_names(cluster, &["meet"]);
    point_alias(cluster, "meet", 0..1);
    cluster.crash_servers(6..10);
    cluster.run_rounds(20);
    let mut request = cluster.network.organizer.request_survey().unwrap();
    request.bootstrap.retain(|endpoint| endpoint.is_rendezvous_name());
    let run_survey = |environment| async move { survey_network(&environment, &request).await };
    let survey = cluster.simulation.run_task(cluster.organizer_host, 10 * ROUND, run_survey).unwrap().unwrap();
    assert_eq!(survey.holdings.len(), 6);
}

#[test]
fn earlier_names_are_refused_and_an_import_lets_an_old_directory_sign_later_ones() {
    let cluster = &mut Cluster::start_network(2, 10, ParameterChanges::default());
    let mut registry = cluster.network.organizer.get_registry().clone();
    let old_registry = registry.clone();
    registry.rendezvous.version = 2 * cluster.start_unix_millis;
    cluster.network.organizer.restore_registry(registry).unwrap();
    submit_names(cluster, &["first"]);
    cluster.network.organizer.restore_registry(old_registry).unwrap();
    let order = sign_names(cluster, &["second"]);
    let error = cluster.submit_order(order).unwrap_err().to_string();
    assert!(error.contains("the network has later names"), "{error}");

    let credential = cluster.network.organizer.authorize_monitor(1000 * ROUND);
    let download_members = |environment| async move {
        let mut monitor = Monitor::open(environment, credential, None).unwrap();
        monitor.query_health().await.unwrap();
        monitor.build_members_file().unwrap()
    };
    let members = cluster.simulation.run_task(cluster.organizer_host, 10 * ROUND, download_members).unwrap();
    cluster.network.organizer.import_membership(members).unwrap();
    assert_eq!(cluster.network.organizer.get_registry().rendezvous.names, ["first:7400"]);
    let order = sign_names(cluster, &[]);
    cluster.submit_order(order).unwrap();
}

/// Only two servers run, and neither knows the other's address: server 10, which has joined after a restart, and server 9,
/// which has missed that restart and is revoked.
fn start_split_network(seed: u64) -> Cluster {
    let mut cluster = Cluster::start_network(seed, 10, ParameterChanges::default());
    submit_names(&mut cluster, &["meet"]);
    (0..2).for_each(|client| cluster.stop_client(client));
    cluster.crash_servers(5..10);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    let order = cluster.network.organizer.revoke_server(qpost_protocol::ServerId(9)).unwrap();
    cluster.submit_order(order).unwrap();
    let joined = cluster.add_server();
    cluster.wait_until_serving(joined, 8);
    cluster.crash_servers(0..5);
    cluster.restart_server(9);
    cluster.run_rounds(5);
    assert!(has_fence(&cluster, 10) && !has_fence(&cluster, 9));
    cluster
}

#[test]
fn fence_passes_in_both_directions_through_a_name_within_an_hour() {
    for (named, other) in [(9, 10), (10, 9)] {
        let cluster = &mut start_split_network(3);
        // A successful exchange ends the retries, so that only the hourly one remains.
        cluster.crash_servers(named..named + 1);
        point_alias(cluster, "meet", other..other + 1);
        cluster.restart_server(other);
        cluster.run_rounds(1);
        point_alias(cluster, "meet", named..named + 1);
        cluster.restart_server(named);
        cluster.run_rounds(1);
        assert!(!has_fence(cluster, 9));
        cluster.simulation.run_for(Duration::from_secs(3600)).unwrap();
        assert!(has_fence(cluster, 9), "the name points to server {named}");
    }
}

type Resolutions = Arc<Mutex<Vec<(u64, String)>>>;

/// Records the time and the argument of each resolution.
struct RecordingSockets(Arc<dyn Sockets>, Clock, Resolutions);

impl Sockets for RecordingSockets {
    fn resolve_address<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Vec<String>>> {
        self.2.lock().push((self.1.get_unix_millis(), address.to_owned()));
        self.0.resolve_address(address)
    }

    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        self.0.connect(address)
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        self.0.listen(address)
    }
}

#[test]
fn client_resolves_only_the_latest_name_once_it_is_stranded_and_independently_of_mail() {
    let list_resolutions = |message_count| {
        let options = ClusterOptions { client_count: 2, has_jitter: false, row_count: 0 };
        let cluster = &mut Cluster::start_with_options(4, 10, ParameterChanges::default(), options);
        let resolutions = Resolutions::default();
        let recorded = resolutions.clone();
        cluster.restart_client_with(0, move |environment| {
            let sockets = RecordingSockets(environment.sockets.clone(), environment.clock.clone(), recorded.clone());
            Environment { sockets: Arc::new(sockets), ..environment }
        });
        ["earlier", "meet"].into_iter().for_each(|alias| submit_names(cluster, &[alias]));
        assert_eq!(*resolutions.lock(), []);
        cluster.crash_servers(0..10);
        (0..message_count).for_each(|_| cluster.send_text(0, 1));
        cluster.simulation.run_for(20 * ROUND - cluster.simulation.get_elapsed()).unwrap();
        resolutions.lock().clone()
    };
    let resolutions = list_resolutions(0);
    assert!(resolutions.len() > 1 && resolutions.iter().all(|(_, name)| name == "meet:7400"), "{resolutions:?}");
    assert_eq!(list_resolutions(3), resolutions);
}
