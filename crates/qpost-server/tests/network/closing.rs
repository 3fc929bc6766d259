//! Saved submissions outlive long failures of their committee, and epoch keys outlive nothing else.

use std::sync::Arc;

use parking_lot::Mutex;
use qpost_admin::ParameterChanges;
use qpost_protocol::ClientId;
use qpost_runtime::Disk;

use crate::crafted_client::{Malformation, run_crafted_client};
use crate::fleet::{Fleet, FleetOptions, ROUND};

fn list_files(fleet: &Fleet, server: usize, directory: &str) -> Vec<String> {
    fleet.simulation.get_disk(fleet.servers[server].host).list_files(directory).unwrap()
}

fn count_epoch_keys(fleet: &Fleet, server: usize) -> usize {
    list_files(fleet, server, "epoch-keys/").len()
}

/// Returns the number of link keys that remain of each restricted epoch key, which ends the name of its file.
fn count_link_keys(fleet: &Fleet, server: usize) -> Vec<usize> {
    let names = list_files(fleet, server, "link-keys/");
    names.iter().map(|name| name.rsplit('-').next().unwrap().parse().unwrap()).collect()
}

/// Client 0 saves a message and leaves. Returns 9 members of its committee, which crash before they forward it.
fn strand_saved_message(fleet: &mut Fleet) -> Vec<usize> {
    fleet.send_text(0, 1);
    fleet.wait_until_saved(1);
    fleet.stop_client(0);
    let is_member = |&server: &usize| fleet.servers[server].log.lock().submitters.contains(ClientId(0));
    let members = Vec::from_iter((0..fleet.servers.len()).filter(is_member));
    assert_eq!(members.len(), 15);
    members[..9].iter().for_each(|&server| fleet.crash_servers(server..server + 1));
    members[..9].to_vec()
}

#[test]
fn saved_message_is_read_when_nine_members_return_after_over_forty_seals() {
    let mut fleet = Fleet::start_network(1, 30, ParameterChanges::default());
    let absent = strand_saved_message(&mut fleet);
    let survivor = (0..30).find(|server| !absent.contains(server)).unwrap();
    let served_count = fleet.get_status(survivor).rounds_served;
    fleet.wait_for_status(survivor, 60, |status| status.rounds_served > served_count + 42);
    assert!(fleet.clients[1].1.lock().read_texts.is_empty());
    // The message now depends on the stored link keys alone.
    assert_eq!(count_link_keys(&fleet, survivor).len(), 1);
    fleet.crash_servers(0..30);
    (0..30).for_each(|server| fleet.restart_server(server));
    fleet.assert_all_read(10);
}

#[test]
fn keys_of_a_superseded_epoch_are_erased_within_seven_rounds() {
    let mut fleet = Fleet::start_network(2, 10, ParameterChanges { epoch_rounds: Some(10), ..Default::default() });
    // The second epoch starts in round 10. Server 4 announces its key of the third in round 14.
    fleet.run_rounds(12);
    assert_eq!(count_epoch_keys(&fleet, 4), 3);
    fleet.run_rounds(3);
    assert_eq!(count_epoch_keys(&fleet, 4), 2);
}

/// Runs a client with `malformation` through the first epoch, which ends in round 30, and then crashes `crashed_count`
/// of the 10 servers. Returns in round 41, after asserting that only that client's link key remains of the epoch.
fn run_bad_epoch(malformation: Malformation, crashed_count: usize) -> Fleet {
    let changes = ParameterChanges { epoch_rounds: Some(30), ..Default::default() };
    let mut fleet =
        Fleet::start_with_options(3, 10, changes, FleetOptions { client_count: 3, has_jitter: true, row_count: 0 });
    let bootstrap = fleet.network.genesis.value.servers[0].keys.value.endpoint.clone();
    let (host, malformation) = (fleet.remove_last_client(), Arc::new(Mutex::new(malformation)));
    let run_client =
        move |environment| run_crafted_client(environment, ClientId(2), bootstrap.clone(), malformation.clone());
    fleet.simulation.start_program(host, run_client);
    fleet.simulation.run_for(31 * ROUND - fleet.simulation.get_elapsed()).unwrap();
    fleet.crash_servers(10 - crashed_count..10);
    fleet.run_rounds(10);
    assert_eq!(count_link_keys(&fleet, 0), [1]);
    let first_key = blake3::Hash::from_bytes(fleet.network.genesis.value.servers[0].keys.value.first_epoch_key.0);
    assert!(list_files(&fleet, 0, &format!("epoch-keys/{first_key}")).is_empty());
    fleet
}

#[test]
fn epoch_closes_although_submissions_open_at_too_few_holders() {
    for (wrong_count, crashed_count) in [(5, 0), (10, 2)] {
        let mut fleet = run_bad_epoch(Malformation::WrongMacs(wrong_count), crashed_count);
        fleet.run_rounds(5);
        assert!(count_link_keys(&fleet, 0).is_empty(), "{wrong_count} wrong MACs, {crashed_count} crashed servers");
    }
}
