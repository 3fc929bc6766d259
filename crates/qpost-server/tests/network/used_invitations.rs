//! The holder of an invitation that other keys have used.

use qpost_admin::ParameterChanges;
use qpost_net::{Traffic, connect};
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::wire::{Hello, MAX_RESPONSE_BYTES, Refusal, Request, Response};
use qpost_runtime::Environment;

use crate::cluster::{Cluster, ROUND};
use crate::crafted_client::read_credentials;

#[test]
fn holder_of_a_used_invitation_uses_no_quota_of_the_admitted_mailbox() {
    let mut cluster =
        Cluster::start_network(1, 10, ParameterChanges { client_capacity: Some(4), ..Default::default() });
    let invitation = cluster.network.organizer.invite_clients(&["client2".into()], 100 * ROUND).unwrap().remove(0);
    let hosts = ["client2", "holder"].map(|name| cluster.simulation.add_host(name));
    let environments = hosts.map(|host| cluster.simulation.get_environment(host));
    let [admitted, holder] = environments.map(|environment| {
        let hello = Hello::JoiningClient(Box::new(qpost_client::init_client(&environment, &invitation).unwrap()));
        (read_credentials(&environment).0, encode(&hello))
    });
    cluster.install_client(hosts[0]);
    cluster.run_rounds(3);
    let endpoint = cluster.network.genesis.value.servers[0].keys.value.endpoint.clone();
    let request_statuses = |environment: Environment| async move {
        let mut connections = Vec::new();
        for (credentials, hello) in [&admitted].into_iter().chain([&holder; 70]).chain([&admitted]) {
            connections
                .push(connect(&environment, credentials, &endpoint, hello, &Traffic::new()).await.unwrap().split());
        }
        let mut responses = Vec::new();
        for index in [0, 64, 71] {
            let (sender, receiver) = &mut connections[index];
            let _ = sender.send_frame(&encode(&Request::GetStatus { round: 0 })).await;
            responses.push(receiver.receive_frame(MAX_RESPONSE_BYTES).await.ok().map(|frame| decode(&frame).unwrap()));
        }
        responses
    };
    let responses = cluster.simulation.run_task(hosts[1], 10 * ROUND, request_statuses).unwrap();
    assert!(matches!(responses[0], Some(Response::Status { .. })), "an open connection was displaced");
    assert!(matches!(responses[2], Some(Response::Status { .. })), "a new connection was refused");
    assert!(matches!(responses[1], Some(Response::Refused(Refusal::InvitationUsed))));
}
