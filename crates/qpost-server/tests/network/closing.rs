//! Saved submissions outlive long failures of their committee, and epoch keys outlive nothing else.

use std::sync::Arc;

use parking_lot::Mutex;
use qpost_admin::ParameterChanges;
use qpost_protocol::codec::decode_record;
use qpost_protocol::keys::Secret;
use qpost_protocol::{ClientId, ServerId};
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

/// Returns the number of files in `directory` that derive from the founder `server`'s key of the first epoch.
fn count_first_key_files(cluster: &Cluster, server: usize, directory: &str) -> usize {
    let first_key = cluster.network.genesis.value.servers[server].keys.value.first_epoch_key;
    list_files(cluster, server, &format!("{directory}{}", blake3::Hash::from_bytes(first_key.0))).len()
}

/// Returns whether the founder `server` has its key of the first epoch, or link keys of it.
pub fn has_first_key(cluster: &Cluster, server: usize) -> bool {
    ["epoch-keys/", "link-keys/"].iter().any(|directory| count_first_key_files(cluster, server, directory) > 0)
}

/// Returns whether `server` has any file of the key whose file in `epoch-keys/` was `name`.
pub fn has_key_file(cluster: &Cluster, server: usize, name: &str) -> bool {
    let public_key = name.trim_start_matches("epoch-keys/").trim_end_matches("-encrypted");
    list_files(cluster, server, "").iter().any(|name| name.contains(public_key))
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
    assert!(list_files(&cluster, survivor, "link-keys/")[0].contains("-encrypted-"));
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

/// Runs 10 servers and a client with `malformation` through the first epoch, which ends in round 30. Returns in round 31.
fn start_bad_epoch(malformation: Malformation) -> Cluster {
    let changes = ParameterChanges { epoch_rounds: Some(30), ..Default::default() };
    let mut cluster =
        Cluster::start_with_options(3, 10, changes, ClusterOptions { client_count: 3, has_jitter: true, row_count: 0 });
    let bootstrap = cluster.network.genesis.value.servers[0].keys.value.endpoint.clone();
    let (host, malformation) = (cluster.remove_last_client(), Arc::new(Mutex::new(malformation)));
    let run_client =
        move |environment| run_crafted_client(environment, ClientId(2), bootstrap.clone(), malformation.clone());
    cluster.simulation.start_program(host, run_client);
    cluster.simulation.run_for(31 * ROUND - cluster.simulation.get_elapsed()).unwrap();
    cluster
}

/// Crashes `crashed_count` servers after [`start_bad_epoch`]. Returns in round 41, after asserting that only the bad
/// client's link key remains of the first epoch.
fn run_bad_epoch(malformation: Malformation, crashed_count: usize) -> Cluster {
    let mut cluster = start_bad_epoch(malformation);
    cluster.crash_servers(10 - crashed_count..10);
    cluster.run_rounds(10);
    assert_eq!(count_link_keys(&cluster, 0), [1]);
    assert_eq!(count_first_key_files(&cluster, 0, "epoch-keys/"), 0);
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

/// Returns the number of whole keys of the first epoch at server 0, 8 rounds after the ledger has stalled in `stall_round`.
fn count_whole_keys_after_stall(stall_round: u32) -> usize {
    let mut cluster = start_bad_epoch(Malformation::WrongMacs(5));
    cluster.simulation.run_for((stall_round - 31) * ROUND + 7 * ROUND / 10).unwrap();
    cluster.crash_servers(6..10);
    cluster.run_rounds(8);
    assert!(has_first_key(&cluster, 0), "the link key of a pending submission is erased");
    count_first_key_files(&cluster, 0, "epoch-keys/")
}

#[test]
fn superseded_key_is_restricted_during_a_stall_after_the_releases() {
    assert_eq!(count_whole_keys_after_stall(36), 0);
}

#[test]
fn superseded_key_is_restricted_during_a_stall_before_the_releases() {
    assert_eq!(count_whole_keys_after_stall(32), 0, "S438: the superseded key is whole");
}

#[test]
fn revoked_server_erases_its_epoch_keys_whether_or_not_it_ran_during_the_revocation() {
    for is_running in [true, false] {
        let mut cluster = Cluster::start_network(4, 12, ParameterChanges::default());
        if !is_running {
            cluster.crash_servers(1..2);
        }
        let order = cluster.network.organizer.revoke_server(ServerId(1)).unwrap();
        cluster.submit_order(order).unwrap();
        cluster.run_rounds(1);
        if !is_running {
            cluster.restart_server(1);
        }
        cluster.run_rounds(6);
        assert!(!has_first_key(&cluster, 1), "is_running is {is_running}");
    }
}

#[test]
fn server_that_cannot_return_erases_its_key_only_once_the_epoch_has_closed() {
    let mut cluster = Cluster::start_network(9, 11, ParameterChanges { epoch_rounds: Some(40), ..Default::default() });
    cluster.servers[9].log.lock().listen_address = Some("0.0.0.0:7401".into());
    cluster.restart_server(9);
    cluster.wait_for_status(0, 28, |status| status.member_count == 10);
    let is_first_epoch_open = has_first_key(&cluster, 0);
    assert!(is_first_epoch_open && has_first_key(&cluster, 9));
    cluster.run_rounds(60);
    assert!(!has_first_key(&cluster, 0) && !has_first_key(&cluster, 9));
    cluster.servers[9].log.lock().listen_address = None;
    cluster.restart_server(9);
    cluster.wait_until_serving(9, 4);
}

#[test]
fn replaced_server_erases_its_epoch_keys() {
    let mut cluster = Cluster::start_network(5, 10, ParameterChanges::default());
    let grant = cluster.network.organizer.invite_operators(&[("library".into(), 1)]).unwrap().remove(0);
    let slot = grant.select_slot(None).unwrap();
    let replaced = cluster.add_slot_server(&slot);
    cluster.wait_for_status(replaced, 10, |status| status.is_key_holder);
    let names = list_files(&cluster, replaced, "epoch-keys/");
    cluster.crash_servers(replaced..replaced + 1);
    let successor = cluster.add_slot_server(&slot);
    cluster.wait_until_serving(successor, 10);
    cluster.restart_server(replaced);
    cluster.run_rounds(6);
    assert!(!names.is_empty() && names.iter().all(|name| !has_key_file(&cluster, replaced, name)));
}

/// With 25 servers, t is 5, and members store graded shares.
#[test]
fn stall_restricts_a_superseded_key_with_graded_shares_and_loses_no_saved_message() {
    let mut cluster = Cluster::start_network(6, 25, ParameterChanges { epoch_rounds: Some(10), ..Default::default() });
    cluster.wait_for_status(0, 10, |status| status.epoch == 1 && status.round > 10);
    cluster.send_text(0, 1);
    cluster.wait_until_saved(1);
    cluster.stop_client(0);
    cluster.crash_servers(16..25);
    cluster.run_rounds(12);
    assert_eq!(count_first_key_files(&cluster, 0, "epoch-keys/"), 0, "the superseded key is whole");
    (16..25).for_each(|server| cluster.restart_server(server));
    cluster.assert_all_read(10);
}

/// Server 3 gets SIGTERM or crashes `delay_rounds` after it has seen the second epoch start. Returns whether its disk has that epoch's key once
/// the others have erased theirs.
fn is_closed_key_on_disk_of_stopped_server(delay_rounds: u32, is_graceful: bool) -> bool {
    let mut cluster = Cluster::start_network(2, 10, ParameterChanges { epoch_rounds: Some(10), ..Default::default() });
    cluster.run_rounds(5);
    let disks = [0, 3].map(|server| cluster.simulation.get_disk(cluster.servers[server].host));
    let [(peer_name, _), (name, secret)] = disks.each_ref().map(|disk| {
        let name =
            disk.list_files("epoch-keys/").unwrap().into_iter().find(|name| !name.ends_with("encrypted")).unwrap();
        (name.clone(), decode_record::<Secret>(2, &disk.read_file(&name).unwrap().unwrap()).unwrap())
    });
    cluster.wait_for_status(3, 10, |status| status.epoch == 1);
    cluster.run_rounds(delay_rounds);
    match is_graceful {
        true => cluster.stop_servers(3..4, 3 * ROUND),
        false => cluster.crash_servers(3..4),
    }
    cluster.run_rounds(30);
    assert!(!has_key_file(&cluster, 0, &peer_name) && has_key_file(&cluster, 3, &name));
    let mut contents = list_files(&cluster, 3, "").into_iter().map(|name| disks[1].read_file(&name).unwrap().unwrap());
    contents.any(|content| content.windows(32).any(|window| window == secret.expose_bytes()))
}

#[test]
fn disk_of_a_stopped_server_has_no_key_of_a_closed_epoch() {
    for (delay_rounds, is_graceful) in [(5, false), (5, true)] {
        assert!(!is_closed_key_on_disk_of_stopped_server(delay_rounds, is_graceful), "is_graceful is {is_graceful}");
    }
}

#[test]
#[should_panic(expected = "S438")]
fn disk_of_a_server_that_stops_early_in_an_epoch_has_no_key_of_it_once_it_has_closed() {
    assert!(
        !is_closed_key_on_disk_of_stopped_server(0, true),
        "S438: the stopped server has its key of a closed epoch"
    );
}
