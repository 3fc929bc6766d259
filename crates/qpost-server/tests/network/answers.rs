//! Mutated answers of a mock server, and a mutated identity with a valid checksum. A panic fails the simulation.

use std::convert::Infallible;
use std::sync::Arc;

use qpost_admin::{Confirmers, ParameterChanges, submit_order};
use qpost_net::{Credentials, Mesh, Traffic};
use qpost_protocol::admission::Endpoint;
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::keys::{ExchangeSecret, Secret};
use qpost_protocol::query::ProbeAnswer;
use qpost_protocol::wire::{Hello, Refusal, Response};
use qpost_protocol::{ClientId, ServerId};
use qpost_runtime::{Disk, Environment};
use qpost_server::{IDENTITY_FILE, ServerOptions, probe_bootstrap, run_server};
use qpost_simulation::{mutate_bytes, mutate_record};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::cluster::{Cluster, ROUND};

/// Sends each inbound connection one answer of the type that its hello asks for, and mutates seven in eight.
async fn send_mutated_answers(environment: Environment, credentials: Credentials) -> std::io::Result<Infallible> {
    let handler = Arc::new(|_, _, _| {});
    let (_mesh, mut inbound_queue) =
        Mesh::start(&environment, credentials, ServerId(0), "0.0.0.0:7400", handler, Traffic::new()).await?;
    let probe_answers: [ProbeAnswer; 2] = [Ok(environment.clock.get_unix_millis()), Err(Refusal::Revoked)];
    let responses = [Response::OrderApplied, Response::Refused(Refusal::Rejected), Response::Snapshot(vec![1; 40])];
    let mut rng = environment.entropy.create_rng();
    loop {
        let inbound = inbound_queue.recv().await.unwrap();
        let mut answer = match decode(&inbound.hello).unwrap() {
            Hello::Query(_) => encode(probe_answers.choose(&mut rng).unwrap()),
            _ => encode(responses.choose(&mut rng).unwrap()),
        };
        if rng.random_ratio(7, 8) {
            mutate_bytes(&mut rng, &mut answer);
        }
        _ = inbound.connection.split().0.send_frame(&answer).await;
    }
}

#[test]
fn mutated_answers_to_probes_and_orders_cause_no_panic() {
    let mut cluster = Cluster::start_network(1, 10, ParameterChanges::default());
    let (network, secret) = (cluster.network.organizer.get_network(), ExchangeSecret(Secret::from_bytes([1; 32])));
    let endpoint = Endpoint { address: "mock:7400".into(), transport_key: secret.get_public_key() };
    let (host, credentials) = (cluster.simulation.add_host("mock"), Credentials { network, secret });
    cluster.simulation.start_program(host, move |environment| send_mutated_answers(environment, credentials.clone()));
    cluster.crash_servers(1..10);
    cluster.simulation.remove_programs(cluster.servers[0].host);
    (0..2).for_each(|client| cluster.stop_client(client));
    let mut order = cluster.network.organizer.revoke_client(ClientId(0)).unwrap();
    order.confirmers = Confirmers::Survivors { endpoints: vec![endpoint.clone()], threshold: 0 };
    let send_requests = |environment: Environment| async move {
        let (mut answered_count, mut confirmed_count) = (0, 0);
        for _ in 0..300 {
            let summary = probe_bootstrap(&environment, &vec![endpoint.clone(); 9]).await.unwrap();
            answered_count += summary.answered_count;
            confirmed_count += usize::from(submit_order(&environment, &order).await.is_ok());
        }
        (answered_count, confirmed_count)
    };
    let counts = cluster.simulation.run_task(cluster.servers[0].host, 100 * ROUND, send_requests).unwrap();
    assert!((30..270).contains(&counts.0) && (3..60).contains(&counts.1), "counts is {counts:?}");
}

#[test]
fn mutated_identity_is_refused_or_runs_without_a_panic() {
    let mut cluster = Cluster::start_network(1, 10, ParameterChanges::default());
    let (host, mut rng) = (cluster.servers[9].host, cluster.simulation.create_rng());
    let identity = cluster.simulation.get_disk(host).read_file(IDENTITY_FILE).unwrap().unwrap();
    let mut refused_count = 0;
    for _ in 0..200 {
        cluster.simulation.remove_programs(host);
        cluster.simulation.get_disk(host).replace_file(IDENTITY_FILE, &mutate_record(&mut rng, &identity)).unwrap();
        let observer = Arc::new(());
        let options = ServerOptions { observer, ..Default::default() };
        let run = |environment| async move {
            tokio::time::timeout(ROUND / 20, run_server(environment, options, std::future::pending())).await.is_ok()
        };
        refused_count += usize::from(cluster.simulation.run_task(host, ROUND, run).unwrap());
    }
    assert!((20..180).contains(&refused_count), "refused_count is {refused_count}");
}
