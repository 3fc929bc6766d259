//! A network that the binaries of 0.1.0 stored continues. `crates/qpost/tests/stored/README.md` describes its state.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use qpost_admin::{Organizer, ParameterChanges, Token, decode_token, submit_order};
use qpost_client::{init_client, restore_backup};
use qpost_runtime::{DirectoryDisk, Environment};
use qpost_server::init_server;

use crate::stored_network::StoredNetwork;

/// When the processes of 0.1.0 were killed.
const STOP_UNIX_MILLIS: u64 = 1_799_381_825_336;
const ROUND: Duration = Duration::from_secs(2);

fn get_stored_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../qpost/tests/stored/0.1.0-network").join(name)
}

fn read_stored_token<T: Token>(name: &str) -> T {
    decode_token(&std::fs::read_to_string(get_stored_path(name)).unwrap()).unwrap()
}

fn create_network(seed: u64, downtime: Duration) -> StoredNetwork {
    let files = Arc::new(DirectoryDisk::open(&get_stored_path("")).unwrap());
    StoredNetwork::new(seed, files, STOP_UNIX_MILLIS + downtime.as_millis() as u64, ROUND)
}

fn list_expected_texts(count: usize) -> Vec<String> {
    (0..count).map(|index| format!("text{index}")).collect()
}

#[test]
fn delivered_and_sealed_mail_is_read_without_its_sender_and_queued_mail_follows() {
    for (seed, downtime) in [(1, ROUND), (2, Duration::from_secs(3 * 24 * 3600))] {
        let mut network = create_network(seed, downtime);
        let servers = network.load_servers();
        servers.iter().for_each(|server| network.start_server(server));
        let recipient = network.start_client(network.load_directory("clients/client1"));
        assert_eq!(network.list_texts_after(12, &recipient), list_expected_texts(4));

        let sender = network.start_client(network.load_directory("clients/client0"));
        network.queue_message(&sender, "client1", "text7");
        assert_eq!(network.list_texts_after(12, &recipient), list_expected_texts(8));
        assert!(servers.iter().all(|server| server.disk.list_files("dropbox/lanes-").unwrap().is_empty()));
    }
}

#[test]
fn rows_that_are_only_in_the_result_of_the_last_commit_are_converted() {
    let mut network = create_network(3, ROUND);
    for server in network.load_servers() {
        // The state after a power loss between the last commit and the write of its row. A slot has 73,728 bytes.
        server.disk.remove_file("dropbox/lanes-1/index").unwrap();
        server.disk.open_file("dropbox/lanes-1/segments-v1/0000000000").unwrap().set_length(3 * 73_728).unwrap();
        network.start_server(&server);
    }
    let recipient = network.start_client(network.load_directory("clients/client1"));
    assert_eq!(network.list_texts_after(12, &recipient), list_expected_texts(4));
}

#[test]
fn a_fifth_of_the_servers_may_upgrade_after_the_others_have_deleted_the_old_dropbox() {
    let mut network = create_network(4, ROUND);
    let servers = network.load_servers();
    servers[1..9].iter().for_each(|server| network.start_server(server));
    let recipient = network.start_client(network.load_directory("clients/client1"));
    assert_eq!(network.list_texts_after(80, &recipient), list_expected_texts(4));
    [&servers[0], &servers[9]].into_iter().for_each(|server| network.start_server(server));
    network.simulation.run_for(12 * ROUND).unwrap();
    // With one lane, all servers have equal shares.
    let read_first_rows = |server: &Environment| {
        assert!(server.disk.list_files("dropbox/lanes-").unwrap().is_empty());
        server.disk.read_file("dropbox/code-1/segments-v2/0000000000").unwrap().unwrap()[..2_000_000].to_vec()
    };
    assert!(servers.iter().all(|server| read_first_rows(server) == read_first_rows(&servers[1])));
}

#[test]
fn backup_invitations_order_and_organizer_remain_usable() {
    let mut network = create_network(5, ROUND);
    network.load_servers().iter().for_each(|server| network.start_server(server));
    let [invited_server, invited_client, restored_client] = [(); 3].map(|()| network.create_environment());
    init_server(&invited_server, &read_stored_token("server.invitation"), "127.0.0.1:7400").unwrap();
    init_client(&invited_client, &read_stored_token("client3.invitation")).unwrap();
    let backup = std::fs::read(get_stored_path("client2.backup")).unwrap();
    restore_backup(&restored_client, &backup, || unreachable!("the backup has no passphrase")).unwrap();
    network.start_server(&invited_server);
    let [recipient, restored_client, invited_client] =
        [network.load_directory("clients/client1"), restored_client, invited_client]
            .map(|client| network.start_client(client));
    assert_eq!(network.list_texts_after(12, &restored_client), ["restored"]);

    let mut organizer = Organizer::open(&network.load_directory("organizer")).unwrap();
    let changes = ParameterChanges { client_capacity: Some(40), ..Default::default() };
    for order in [read_stored_token("parameters.order"), organizer.set_parameters(&changes).unwrap()] {
        let submit = |environment| async move { submit_order(&environment, &order).await };
        network.simulation.run_task(network.host, 10 * ROUND, submit).unwrap().unwrap();
    }
    network.queue_message(&invited_client, "client1", "text4");
    assert_eq!(network.list_texts_after(12, &recipient), list_expected_texts(5));
    assert!(!invited_server.disk.list_files("dropbox/code-1/").unwrap().is_empty());
}
