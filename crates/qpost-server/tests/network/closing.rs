//! Saved submissions outlive long failures of their committee, and epoch keys outlive nothing else.

use qpost_admin::ParameterChanges;
use qpost_protocol::ClientId;
use qpost_runtime::Disk;

use crate::fleet::Fleet;

fn count_epoch_keys(fleet: &Fleet, server: usize) -> usize {
    fleet.simulation.get_disk(fleet.servers[server].host).list_files("epoch-keys/").unwrap().len()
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
    absent.into_iter().for_each(|server| fleet.restart_server(server));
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
