//! The encryption of the stored epoch keys loses no saved submission.

use qpost_admin::ParameterChanges;
use qpost_protocol::ServerId;
use qpost_runtime::Disk;
use qpost_server::Observer;

use crate::cluster::Cluster;
use crate::restart::sign_restart;

struct MaskCorrupter;

impl Observer for MaskCorrupter {
    fn intercept_payload(&self, _: ServerId, step: &str, payload: &mut Vec<u8>) {
        // A reply ends with the mask, and a request is shorter than one.
        if step == "masks" && payload.len() > 32 {
            *payload.last_mut().unwrap() ^= 1;
        }
    }
}

/// Client 0 saves a message under encrypted keys and leaves. All servers then crash before any shuffles it.
fn crash_all_with_saved_message(seed: u64, server_count: usize) -> Cluster {
    let mut cluster = Cluster::start_network(seed, server_count, ParameterChanges::default());
    // Each server announces its next key in the round with its identifier.
    cluster.run_rounds(server_count as u32);
    cluster.send_text(0, 1);
    cluster.wait_until_saved(1);
    cluster.stop_client(0);
    cluster.crash_servers(0..server_count);
    for server in 0..server_count {
        let names = cluster.list_files(server, "epoch-keys/");
        assert!(names.len() == 2 && names.iter().any(|name| name.ends_with("-encrypted")), "names is {names:?}");
    }
    assert_eq!(cluster.clients[0].1.lock().delivered_count, 0);
    cluster
}

#[test]
fn saved_message_survives_a_crash_of_all_servers_while_a_fifth_sends_wrong_masks_and_30_percent_stay_down() {
    for server_count in [10, 20] {
        let mut cluster = crash_all_with_saved_message(1, server_count);
        for server in &cluster.servers[..server_count / 5] {
            *server.interceptor.lock() = Some(Box::new(MaskCorrupter));
        }
        (0..server_count - 3 * server_count / 10).for_each(|server| cluster.restart_server(server));
        cluster.assert_all_read(8);
    }
}

#[test]
fn key_stays_locked_and_is_not_reported_as_lost_until_a_quorum_of_its_holders_runs() {
    let mut cluster = crash_all_with_saved_message(2, 10);
    (0..4).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(15);
    assert!(!cluster.get_status(0).is_key_holder);
    (4..7).for_each(|server| cluster.restart_server(server));
    cluster.assert_all_read(8);
}

/// Five key holders are the input quorum under t = 1. A restart keeps the submissions only if a sixth server excludes a later block.
#[test]
fn saved_message_survives_a_crash_of_all_servers_and_a_restart_with_five_key_holders() {
    let mut cluster = crash_all_with_saved_message(3, 10);
    let disk = cluster.simulation.get_disk(cluster.servers[4].host);
    cluster.list_files(4, "epoch-keys/").iter().for_each(|name| disk.remove_file(name).unwrap());
    (4..10).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(2);
    let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.assert_all_read(12);
}

/// The servers that stop first return as others stop, so each group unlocks its keys with the masks of 70%.
#[test]
fn keys_are_unlocked_at_each_change_of_turn() {
    let mut cluster = crash_all_with_saved_message(4, 10);
    (3..10).for_each(|server| cluster.restart_server(server));
    cluster.assert_all_read(8);
    cluster.start_client(0);
    for (returning, stopping) in [(0..3, 3..6), (3..6, 6..9), (6..9, 0..3)] {
        cluster.crash_servers(stopping);
        returning.for_each(|server| cluster.restart_server(server));
        cluster.send_text(0, 1);
        cluster.assert_all_read(10);
    }
}
