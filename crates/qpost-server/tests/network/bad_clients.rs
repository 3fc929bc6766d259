//! Clients with malformed shares, addresses or polls harm only themselves, also together with lying dealers.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use qpost_admin::ParameterChanges;
use qpost_net::{Traffic, connect};
use qpost_protocol::ClientId;
use qpost_protocol::codec::encode;
use qpost_protocol::parameters::get_input_lanes;
use qpost_protocol::wire::Hello;

use crate::cluster::{Cluster, ClusterOptions, ROUND};
use crate::crafted_client::{Malformation, read_credentials, run_crafted_client};

/// The rounds from queueing a message at the start of a round until it is read, without bad clients.
const LATENCY_ROUNDS: u32 = 4;

/// Returns each malformation, and whether its submissions are delivered if no dealer lies.
fn list_malformations(threshold: usize) -> Vec<(Malformation, bool)> {
    let spare_count = 3 * threshold - get_input_lanes(5 * threshold, threshold);
    vec![
        (Malformation::None, true),
        (Malformation::WrongShares(1), true),
        (Malformation::WrongShares(threshold), true),
        (Malformation::WrongShares(2 * threshold), false),
        (Malformation::WrongMacs(1), true),
        (Malformation::WrongMacs(threshold), true),
        (Malformation::WrongMacs(spare_count), true),
        (Malformation::WrongMacs(spare_count + 1), false),
        (Malformation::WrongMacs(2 * threshold + 1), false),
        (Malformation::AddressNotOneHot, false),
        (Malformation::KeepNotABit, false),
        (Malformation::DigitsWithoutKeep, false),
        (Malformation::DifferingHeaders(1), true),
        (Malformation::DifferingHeaders(5 * threshold / 2), true),
        (Malformation::TwoSharings(1), true),
        (Malformation::TwoSharings(threshold + 1), true),
        (Malformation::TwoSharings(5 * threshold / 2), true),
        (Malformation::RandomSelectors, true),
        (Malformation::WrongPadSyndromes, true),
        (Malformation::Replay, false),
    ]
}

/// Starts a cluster whose last `bad_count` clients send the returned malformation.
pub fn start_cluster(
    server_count: usize,
    honest_count: usize,
    bad_count: usize,
) -> (Cluster, Arc<Mutex<Malformation>>) {
    let options = ClusterOptions { client_count: honest_count + bad_count, has_jitter: true, row_count: 0 };
    let mut cluster = Cluster::start_with_options(1, server_count, ParameterChanges::default(), options);
    let current = Arc::new(Mutex::new(Malformation::None));
    let bootstrap = cluster.network.genesis.value.servers[0].keys.value.endpoint.clone();
    for client in (honest_count..honest_count + bad_count).rev().map(|index| ClientId(index as u32)) {
        let host = cluster.remove_last_client();
        let (bootstrap, current) = (bootstrap.clone(), current.clone());
        let run_client = move |environment| run_crafted_client(environment, client, bootstrap.clone(), current.clone());
        cluster.simulation.start_program(host, run_client);
    }
    (cluster, current)
}

/// Runs each malformation in turn, with two honest clients and `bad_count` others. The first `byzantine_count` servers
/// deal wrong shares of every cell and fetch.
fn assert_only_bad_clients_are_harmed(server_count: usize, bad_count: usize, byzantine_count: usize) {
    let (mut cluster, current) = start_cluster(server_count, 2, bad_count);
    cluster.servers[..byzantine_count].iter().for_each(|server| server.log.lock().corrupts_input_shares = true);
    cluster.run_rounds(2);

    let parameters = cluster.network.genesis.value.parameters.value.clone();
    for (malformation, is_delivered) in list_malformations(server_count / 5) {
        *current.lock() = malformation;
        let first_round = parameters.get_round_at(cluster.simulation.get_unix_millis());
        cluster.send_text(0, 1);
        cluster.send_text(1, 0);
        let deadline = parameters.get_round_time(first_round + u64::from(LATENCY_ROUNDS), 0.0);
        cluster
            .simulation
            .run_for(std::time::Duration::from_millis(deadline - cluster.simulation.get_unix_millis()))
            .unwrap();
        let commit_millis =
            cluster.servers[0].log.lock().last_commit_unix_millis.saturating_sub(deadline - parameters.round_millis);
        println!("{malformation:?}: committed {commit_millis} ms after the deadline");
        cluster.assert_all_read(0);

        for server in &cluster.servers {
            let log = server.log.lock();
            assert_eq!(log.abort_reasons, Vec::<String>::new(), "{malformation:?}");
            assert_eq!(log.live_counts, BTreeSet::from([server_count]), "{malformation:?}");
        }
        for fetch in (first_round..first_round + 3).flat_map(|round| [(round, ClientId(0)), (round, ClientId(1))]) {
            let is_answered =
                cluster.servers.iter().any(|server| server.log.lock().fetches_with_cells.contains(&fetch));
            assert!(is_answered, "{malformation:?}: fetch {fetch:?}");
        }
        let delivered = cluster.servers[0].log.lock().delivered.clone();
        let delivered_count = delivered.iter().filter(|id| id.round == first_round && id.client.0 >= 2).count();
        if byzantine_count == 0 || !is_delivered {
            assert_eq!(delivered_count, if is_delivered { bad_count } else { 0 }, "{malformation:?}");
        }
    }
    assert!(cluster.clients.iter().all(|(_, log)| log.lock().resend_count == 0));
    let steps = cluster.get_status(0).sent_bytes_by_step;
    assert!(
        ["input_errors", "discard", "broadcast"].iter().all(|&step| steps.contains_key(step)),
        "steps is {steps:?}"
    );
}

#[test]
fn one_bad_client_harms_only_itself() {
    assert_only_bad_clients_are_harmed(10, 1, 0);
}

#[test]
fn one_bad_client_and_a_lying_dealer_harm_no_other_client() {
    assert_only_bad_clients_are_harmed(10, 1, 1);
}

#[test]
fn majority_of_bad_clients_harms_only_itself() {
    assert_only_bad_clients_are_harmed(10, 7, 0);
}

#[test]
fn majority_of_bad_clients_and_a_fifth_of_the_dealers_harm_no_other_client() {
    assert_only_bad_clients_are_harmed(10, 7, 2);
}

/// With 8 of 10 key holders, nothing shows whether the clients or the dealers are at fault.
#[test]
fn undecodable_inputs_abort_nothing_while_a_fifth_of_the_servers_are_down() {
    // The first decodes if crashed servers had two of its wrong shares, or two of its right ones. The second never does.
    let malformations = [Malformation::WrongShares(4), Malformation::FirstWrongShares(3)];
    for (malformation, honest_count, bad_count) in
        malformations.into_iter().flat_map(|malformation| [(malformation, 4, 3), (malformation, 2, 5)])
    {
        let (mut cluster, current) = start_cluster(10, honest_count, bad_count);
        *current.lock() = malformation;
        cluster.run_rounds(2);
        cluster.simulation.run_for(ROUND * 9 / 10).unwrap();
        cluster.crash_servers(8..10);
        let round = cluster.network.genesis.value.parameters.value.get_round_at(cluster.simulation.get_unix_millis());
        cluster.send_text(0, 1);
        cluster.assert_all_read(LATENCY_ROUNDS);
        let log = cluster.servers[0].log.lock();
        assert_eq!(log.abort_reasons, Vec::<String>::new());
        let delivered_count =
            log.delivered.iter().filter(|id| id.round == round && (id.client.0 as usize) < honest_count).count();
        assert_eq!(delivered_count, honest_count);
        if let Malformation::FirstWrongShares(_) = malformation {
            assert_eq!(log.delivered.iter().filter(|id| id.round == round).count(), honest_count);
        }
    }
}

#[test]
#[ignore = "takes minutes"]
fn bad_clients_harm_no_other_client_among_several_committees() {
    assert_only_bad_clients_are_harmed(30, 12, 6);
}

#[test]
#[ignore = "takes minutes"]
fn one_bad_client_harms_no_other_client_among_several_committees() {
    assert_only_bad_clients_are_harmed(30, 1, 6);
}

/// Each open connection can hold incomplete requests of 768 KiB.
#[test]
fn mailbox_cannot_accumulate_connections_over_several_rounds() {
    let mut cluster = Cluster::start_network(1, 10, ParameterChanges::default());
    let endpoint = cluster.network.genesis.value.servers[0].keys.value.endpoint.clone();
    let count_open_connections = |environment| async move {
        let (credentials, hello) = (read_credentials(&environment).0, encode(&Hello::Client(ClientId(0))));
        let mut connections = Vec::new();
        for _ in 0..100 {
            connections
                .push(connect(&environment, &credentials, &endpoint, &hello, &Traffic::new()).await.unwrap().split());
            tokio::time::sleep(ROUND / 40).await;
        }
        let receive_frames =
            connections.iter_mut().map(|(_, receiver)| tokio::time::timeout(ROUND / 10, receiver.receive_frame(0)));
        futures::future::join_all(receive_frames).await.iter().filter(|result| result.is_err()).count()
    };
    let open_count = cluster.simulation.run_task(cluster.clients[0].0, 10 * ROUND, count_open_connections).unwrap();
    assert!(open_count <= 64, "{open_count} connections of one mailbox are open");
}
