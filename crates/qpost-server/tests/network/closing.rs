//! Saved submissions outlive long failures of their committee, and epoch keys outlive nothing else.

use std::sync::Arc;

use parking_lot::Mutex;
use qpost_admin::ParameterChanges;
use qpost_protocol::ClientId;
use qpost_runtime::Disk;

use crate::cluster::{Cluster, ClusterOptions, ROUND};
use crate::committees::restart_without_submissions;
use crate::crafted_client::{Malformation, run_crafted_client};

fn list_files(cluster: &Cluster, server: usize, directory: &str) -> Vec<String> {
    cluster.simulation.get_disk(cluster.servers[server].host).list_files(directory).unwrap()
}

fn count_epoch_keys(cluster: &Cluster, server: usize) -> usize {
    list_files(cluster, server, "epoch-keys/").len()
}

/// Returns the number of link keys that remain of each restricted epoch key, which ends the name of its file.
fn count_link_keys(cluster: &Cluster, server: usize) -> Vec<usize> {
    let names = list_files(cluster, server, "link-keys/");
    names.iter().map(|name| name.rsplit('-').next().unwrap().parse().unwrap()).collect()
}

/// Client 0 saves a message and leaves. Returns 9 members of its committee, which crash before they forward it.
fn strand_saved_message(cluster: &mut Cluster) -> Vec<usize> {
    cluster.send_text(0, 1);
    cluster.wait_until_saved(1);
    cluster.stop_client(0);
    let is_member = |&server: &usize| cluster.servers[server].log.lock().submitters.contains(ClientId(0));
    let members = Vec::from_iter((0..cluster.servers.len()).filter(is_member));
    assert_eq!(members.len(), 15);
    members[..9].iter().for_each(|&server| cluster.crash_servers(server..server + 1));
    // The replicas of the other six would deliver it.
    members[9..11].iter().for_each(|&server| restart_without_submissions(cluster, server));
    members[..9].to_vec()
}

#[test]
fn saved_message_is_read_when_nine_members_return_after_over_forty_seals() {
    // An epoch key is restricted only once no later epoch uses it.
    let mut cluster = Cluster::start_network(1, 30, ParameterChanges { epoch_rounds: Some(20), ..Default::default() });
    let absent = strand_saved_message(&mut cluster);
    let survivor = (0..30).find(|server| !absent.contains(server)).unwrap();
    let served_count = cluster.get_status(survivor).rounds_served;
    cluster.wait_for_status(survivor, 60, |status| status.rounds_served > served_count + 42);
    assert!(cluster.clients[1].1.lock().read_texts.is_empty());
    // The message now depends on the stored link keys alone.
    assert_eq!(count_link_keys(&cluster, survivor).len(), 1);
    cluster.crash_servers(0..30);
    (0..30).for_each(|server| cluster.restart_server(server));
    cluster.assert_all_read(10);
}

#[test]
fn keys_of_a_superseded_epoch_are_erased_within_seven_rounds() {
    let mut cluster = Cluster::start_network(2, 10, ParameterChanges { epoch_rounds: Some(10), ..Default::default() });
    // The second epoch starts in round 10. Server 4 announces its key of the third in round 14.
    cluster.run_rounds(12);
    assert_eq!(count_epoch_keys(&cluster, 4), 3);
    cluster.run_rounds(3);
    assert_eq!(count_epoch_keys(&cluster, 4), 2);
}

/// Runs a client with `malformation` through the first epoch, which ends in round 30, and then crashes `crashed_count`
/// of the 10 servers. Returns in round 41, after asserting that only that client's link key remains of the epoch.
fn run_bad_epoch(malformation: Malformation, crashed_count: usize) -> Cluster {
    let changes = ParameterChanges { epoch_rounds: Some(30), ..Default::default() };
    let mut cluster =
        Cluster::start_with_options(3, 10, changes, ClusterOptions { client_count: 3, has_jitter: true, row_count: 0 });
    let bootstrap = cluster.network.genesis.value.servers[0].keys.value.endpoint.clone();
    let (host, malformation) = (cluster.remove_last_client(), Arc::new(Mutex::new(malformation)));
    let run_client =
        move |environment| run_crafted_client(environment, ClientId(2), bootstrap.clone(), malformation.clone());
    cluster.simulation.start_program(host, run_client);
    cluster.simulation.run_for(31 * ROUND - cluster.simulation.get_elapsed()).unwrap();
    cluster.crash_servers(10 - crashed_count..10);
    cluster.run_rounds(10);
    assert_eq!(count_link_keys(&cluster, 0), [1]);
    let first_key = blake3::Hash::from_bytes(cluster.network.genesis.value.servers[0].keys.value.first_epoch_key.0);
    assert!(list_files(&cluster, 0, &format!("epoch-keys/{first_key}")).is_empty());
    cluster
}

#[test]
fn epoch_closes_although_submissions_open_at_too_few_holders() {
    for (wrong_count, crashed_count) in [(5, 0), (10, 2)] {
        let mut cluster = run_bad_epoch(Malformation::WrongMacs(wrong_count), crashed_count);
        cluster.run_rounds(5);
        assert!(count_link_keys(&cluster, 0).is_empty(), "{wrong_count} wrong MACs, {crashed_count} crashed servers");
    }
}
