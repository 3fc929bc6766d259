//! Servers that are restored from an `identity.key` from before a change of their address.

use qpost_admin::ParameterChanges;
use qpost_protocol::delegation::SlotInvitation;
use qpost_runtime::Disk;
use qpost_server::IDENTITY_FILE;

use crate::cluster::{Cluster, ROUND};
use crate::restart::sign_restart;

const SERVER: usize = 10;

fn change_address(cluster: &Cluster, slot: &SlotInvitation, address: &str) -> Vec<u8> {
    let host = cluster.servers[SERVER].host;
    qpost_server::change_address(&cluster.simulation.get_environment(host), slot, address).unwrap();
    cluster.simulation.get_disk(host).read_file(IDENTITY_FILE).unwrap().unwrap()
}

/// Moves a server from `old_address` to `new_address`, stops it for `round_count` rounds, and restores its backup.
fn restore_earlier_backup(old_address: &str, new_address: &str, round_count: u32) -> Cluster {
    let mut cluster = Cluster::start_network(1, 10, ParameterChanges::default());
    let grant = cluster.network.organizer.invite_operators(&[("library".into(), 1)]).unwrap().remove(0);
    let slot = grant.select_slot(None).unwrap();
    cluster.add_slot_server(&slot);
    cluster.wait_until_serving(SERVER, 5);
    let backup = change_address(&cluster, &slot, old_address);
    change_address(&cluster, &slot, new_address);
    cluster.restart_server(SERVER);
    cluster.wait_until_serving(SERVER, 3);
    cluster.run_rounds(2);
    cluster.crash_servers(SERVER..SERVER + 1);
    cluster.run_rounds(round_count);
    cluster.simulation.get_disk(cluster.servers[SERVER].host).replace_file(IDENTITY_FILE, &backup).unwrap();
    cluster.wipe_server(SERVER);
    cluster
}

#[test]
fn restored_backup_adopts_the_later_address_as_a_member_and_after_its_departure() {
    for (old_address, round_count) in
        [("server10:7300", 0), ("server10:7300", 7), ("server0:7500", 0), ("server0:7500", 7)]
    {
        let mut cluster = restore_earlier_backup(old_address, "server10:7500", round_count);
        cluster.run_rounds(2);
        cluster.wait_until_serving(SERVER, 5);
        let admission = qpost_server::read_admission(&cluster.simulation.get_environment(cluster.servers[SERVER].host));
        assert_eq!(admission.unwrap().keys.value.endpoint.address, "server10:7500");
    }
}

/// Moves a server to another host, and starts its backup on the first one, where it listens on `port`.
fn assert_leftover_copy_stops(port: u16) {
    assert_leftover_copy_stops_after("server11:7400", port, |_, _| {});
}

/// The same for a move to `address`. `prepare_start` gets the index of the moved server.
fn assert_leftover_copy_stops_after(address: &str, port: u16, prepare_start: fn(&mut Cluster, usize)) {
    let mut cluster = Cluster::start_network(2, 10, ParameterChanges::default());
    let grant = cluster.network.organizer.invite_operators(&[("library".into(), 1)]).unwrap().remove(0);
    let slot = grant.select_slot(None).unwrap();
    cluster.add_slot_server(&slot);
    cluster.wait_until_serving(SERVER, 5);
    let disk = cluster.simulation.get_disk(cluster.servers[SERVER].host);
    let backup = disk.read_file(IDENTITY_FILE).unwrap().unwrap();
    let moved = change_address(&cluster, &slot, address);
    cluster.crash_servers(SERVER..SERVER + 1);
    let delegation = disk.read_file("delegation.bin").unwrap().unwrap();
    let other = cluster.add_slot_server(&slot);
    cluster.crash_servers(other..other + 1);
    let other_disk = cluster.simulation.get_disk(cluster.servers[other].host);
    other_disk.replace_file(IDENTITY_FILE, &moved).unwrap();
    other_disk.replace_file("delegation.bin", &delegation).unwrap();
    cluster.restart_server(other);
    cluster.wait_until_serving(other, 5);
    cluster.run_rounds(2);
    prepare_start(&mut cluster, other);
    disk.replace_file(IDENTITY_FILE, &backup).unwrap();
    cluster.servers[SERVER].log.lock().listen_address = Some(format!("0.0.0.0:{port}"));
    cluster.wipe_server(SERVER);
    let error = cluster.simulation.run_for(3 * ROUND).unwrap_err().to_string();
    assert!(error.contains(&format!("this server has moved to {address}")), "{error}");
    assert_eq!(disk.read_file(IDENTITY_FILE).unwrap(), Some(backup));
}

#[test]
fn backup_on_the_earlier_host_stops_and_names_the_later_address() {
    assert_leftover_copy_stops(7400);
}

#[test]
fn unreachable_leftover_copy_stops_and_keeps_its_identity() {
    assert_leftover_copy_stops(7401);
}

#[test]
fn leftover_copy_ignores_foreign_connections_while_the_moved_server_is_down() {
    assert_leftover_copy_stops_after("server11:7500", 7400, |cluster, moved| {
        cluster.crash_servers(moved..moved + 1);
        cluster.simulation.start_program(cluster.organizer_host, |environment| async move {
            for _ in 0..100 {
                _ = environment.sockets.connect("server10:7500").await;
                tokio::time::sleep(ROUND / 20).await;
            }
            std::io::Result::Ok(())
        });
    });
}

#[test]
fn survivor_that_has_moved_during_a_stall_is_a_founder_of_the_restart() {
    let mut cluster = Cluster::start_network(3, 10, ParameterChanges::default());
    let grant = cluster.network.organizer.invite_operators(&[("library".into(), 1)]).unwrap().remove(0);
    let slot = grant.select_slot(None).unwrap();
    cluster.add_slot_server(&slot);
    cluster.wait_until_serving(SERVER, 5);
    cluster.crash_servers(0..6);
    cluster.run_rounds(2);
    change_address(&cluster, &slot, "server10:7500");
    cluster.restart_server(SERVER);
    cluster.run_rounds(4);
    let (order, plan) = sign_restart(&mut cluster, Some(1)).unwrap();
    assert_eq!(plan.survivors.len(), 5);
    cluster.submit_order(order).unwrap();
    cluster.send_text(0, 1);
    cluster.assert_all_read(15);
}
