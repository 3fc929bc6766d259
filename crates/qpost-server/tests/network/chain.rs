//! The chain of signer sets under turnover, lost disks and outages.

use qpost_admin::ParameterChanges;
use qpost_admin::restart::{RestartOptions, survey_network};
use qpost_client::{Identity, Passphrase};
use qpost_net::{Traffic, connect};
use qpost_protocol::ClientId;
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::wire::{Hello, MAX_RESPONSE_BYTES, Refusal, Request, Response, ShareSource};
use qpost_runtime::{Disk, Environment};

use crate::cluster::{Cluster, ROUND};
use crate::malformed::parse_credentials;

fn start_short_epochs(seed: u64, server_count: usize) -> Cluster {
    Cluster::start_network(seed, server_count, ParameterChanges { epoch_rounds: Some(4), ..Default::default() })
}

#[test]
fn client_returns_through_an_added_server_after_two_turnovers() {
    let mut cluster = start_short_epochs(1, 10);
    cluster.stop_client(1);
    for server in 0..20 {
        cluster.crash_servers(server..server + 1);
        let joined = cluster.add_server();
        cluster.wait_until_serving(joined, 5);
    }
    cluster.send_text(0, 1);
    cluster.start_client(1);
    cluster.run_rounds(3);
    let client = cluster.clients[1].1.lock().handle.clone().unwrap();
    let problem = futures::executor::block_on(client.get_status()).unwrap().network.unwrap().problem.unwrap();
    assert!(problem.contains("qpost client add-server"), "{problem}");

    let endpoint = cluster.network.organizer.get_registry().list_endpoints().pop().unwrap();
    qpost_client::add_bootstrap_server(&cluster.simulation.get_environment(cluster.clients[1].0), &endpoint).unwrap();
    cluster.send_text(1, 0);
    cluster.assert_all_read(15);
}

#[test]
fn servers_erase_their_keys_of_earlier_sets() {
    let mut cluster = start_short_epochs(2, 10);
    let earlier_keys = cluster.list_files(9, "chain-keys/");
    for server in 0..2 {
        cluster.crash_servers(server..server + 1);
        cluster.run_rounds(4);
    }
    let keys = cluster.list_files(9, "chain-keys/");
    assert_eq!((earlier_keys.len(), keys.len(), cluster.list_files(9, "chain/").len()), (2, 2, 3));
    assert!(keys.iter().all(|name| !earlier_keys.contains(name)), "{keys:?}");
}

#[test]
fn signers_erase_their_keys_before_a_handover_is_recorded_and_complete_it_after_a_crash() {
    let mut cluster = start_short_epochs(6, 10);
    let old_key = cluster.list_files(9, "chain-keys/").remove(0);
    let disks = Vec::from_iter(cluster.servers[1..].iter().map(|server| cluster.simulation.get_disk(server.host)));
    cluster.crash_servers(0..1);
    let count_erased_keys = || disks.iter().filter(|disk| disk.read_file(&old_key).unwrap().is_none()).count();
    cluster.simulation.run_until(6 * ROUND, || count_erased_keys() >= 4).unwrap();
    cluster.crash_servers(1..10);
    assert!((1..10).all(|server| cluster.list_files(server, "chain/").len() == 1), "the handover is already recorded");
    (1..10).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(4);
    assert_eq!(cluster.list_files(9, "chain/").len(), 2);
}

#[test]
fn server_without_a_current_certificate_refuses_submissions() {
    let mut cluster = start_short_epochs(7, 10);
    cluster.run_rounds(2);
    let host = cluster.remove_last_client();
    let endpoint = cluster.network.genesis.value.servers[9].keys.value.endpoint.clone();
    let submit_for_wrong_round = |cluster: &mut Cluster| {
        let endpoint = endpoint.clone();
        let send_request = |environment: Environment| async move {
            let identity = Identity::unlock(&environment, Passphrase::refuse_request).unwrap();
            let (credentials, hello) = (parse_credentials(&encode(&identity)), encode(&Hello::Client(ClientId(1))));
            let connection = connect(&environment, &credentials, &endpoint, &hello, &Traffic::new()).await.unwrap();
            let ((mut sender, mut receiver), share) = (connection.split(), ShareSource::Relayed([0; 16]));
            let request = Request::Submit { epoch: 0, round: 1000, choice: 0, share };
            sender.send_frame(&encode(&request)).await.unwrap();
            match decode(&receiver.receive_frame(MAX_RESPONSE_BYTES).await.unwrap()).unwrap() {
                Response::Acknowledgement { result, .. } => result,
                _ => panic!("the response is no acknowledgement"),
            }
        };
        cluster.simulation.run_task(host, ROUND, send_request).unwrap()
    };
    assert_eq!(submit_for_wrong_round(&mut cluster), Err(Refusal::WrongRound));
    (0..4).for_each(|server| cluster.wipe_server(server));
    cluster.run_rounds(16);
    assert!(cluster.get_status(9).is_caught_up);
    assert_eq!(submit_for_wrong_round(&mut cluster), Err(Refusal::Unavailable));
}

#[test]
fn chain_continues_while_every_disk_is_wiped_in_turn() {
    let mut cluster = start_short_epochs(3, 10);
    cluster.stop_client(1);
    for first_server in (0..10).step_by(2) {
        (first_server..first_server + 2).for_each(|server| cluster.wipe_server(server));
        (first_server..first_server + 2).for_each(|server| cluster.wait_until_serving(server, 10));
    }
    cluster.run_rounds(15);
    cluster.start_client(1);
    cluster.send_text(1, 0);
    cluster.assert_all_read(6);
}

#[test]
fn network_resumes_after_an_outage_in_which_its_certificate_expired() {
    let mut cluster = start_short_epochs(4, 10);
    cluster.crash_servers(0..10);
    cluster.send_text(0, 1);
    cluster.run_rounds(30);
    cluster.wipe_server(0);
    (1..8).for_each(|server| cluster.restart_server(server));
    cluster.assert_all_read(12);
}

#[test]
fn restart_replaces_a_signer_set_that_has_lost_its_quorum() {
    let mut cluster = start_short_epochs(5, 10);
    (0..4).for_each(|server| cluster.wipe_server(server));
    cluster.wait_for_status(9, 20, |status| {
        status.waiting_reason.as_ref().is_some_and(|text| text.contains("7 of 10 signers"))
    });
    cluster.send_text(0, 1);
    let request = cluster.network.organizer.request_survey().unwrap();
    let run_survey = |environment| async move { survey_network(&environment, &request).await };
    let survey = cluster.simulation.run_task(cluster.organizer_host, 10 * ROUND, run_survey).unwrap().unwrap();
    let (order, _) = cluster.network.organizer.restart_network(&survey, &RestartOptions::default()).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.assert_all_read(10);
}

#[test]
fn returning_servers_sign_in_place_of_others_that_fail_at_that_moment() {
    let mut cluster = start_short_epochs(8, 10);
    cluster.run_rounds(2);
    for server in 0..2 {
        cluster.crash_servers(server..server + 1);
        cluster.run_rounds(2);
    }
    assert_eq!(cluster.list_files(9, "chain/").len(), 3, "each absence has caused one handover");
    cluster.crash_servers(2..5);
    (0..2).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(16);
    cluster.send_text(0, 1);
    cluster.assert_all_read(10);
}

#[test]
fn chain_continues_if_two_servers_lose_their_disks_while_two_are_absent() {
    let mut cluster = start_short_epochs(9, 10);
    cluster.run_rounds(2);
    cluster.crash_servers(0..2);
    cluster.run_rounds(2);
    (2..4).for_each(|server| cluster.wipe_server(server));
    cluster.run_rounds(16);
    cluster.send_text(0, 1);
    cluster.assert_all_read(10);
}

#[test]
fn running_server_repairs_chain_elements_that_a_request_finds_damaged() {
    let mut cluster = start_short_epochs(2, 10);
    cluster.stop_client(1);
    for server in 0..3 {
        cluster.crash_servers(server..server + 1);
        cluster.run_rounds(4);
    }
    let names = cluster.list_files(9, "chain/");
    assert_eq!(names.len(), 4);
    // No server keeps both elements that precede the current one and that the client lacks.
    for server in 3..10 {
        let disk = cluster.simulation.get_disk(cluster.servers[server].host);
        match server % 2 {
            0 => disk.replace_file(&names[1], b"damaged element").unwrap(),
            _ => disk.remove_file(&names[2]).unwrap(),
        }
    }
    cluster.start_client(1);
    cluster.send_text(1, 0);
    cluster.assert_all_read(10);
}

/// The files are those that a Byzantine member leaves by answering `GetGenesis` with no block.
#[test]
fn wiped_server_that_is_given_the_genesis_of_a_running_network_reaches_its_latest_state() {
    let mut cluster = start_short_epochs(8, 10);
    let disk = cluster.simulation.get_disk(cluster.servers[9].host);
    let genesis = disk.read_file(qpost_server::GENESIS_FILE).unwrap().unwrap();
    cluster.crash_servers(0..1);
    cluster.run_rounds(6);
    assert!(cluster.list_files(9, "chain/").len() > 1, "no handover has happened");
    cluster.wipe_server(9);
    disk.replace_file(qpost_server::GENESIS_FILE, &genesis).unwrap();
    cluster.wait_until_serving(9, 10);
}
