//! Saved mail is decrypted and shown in order after outages, cancellations and restarts.

use qpost_admin::ParameterChanges;

use crate::cluster::{Cluster, ROUND};

#[test]
fn saved_message_is_read_without_its_sender_after_fifty_refused_rounds() {
    let mut cluster = Cluster::start_network(1, 10, ParameterChanges::default());
    cluster.send_text(1, 0);
    cluster.assert_all_read(6);
    cluster.crash_servers(7..10);
    cluster.send_text(0, 1);
    cluster.wait_until_saved(1);
    cluster.crash_servers(4..7);
    (7..9).for_each(|server| cluster.restart_server(server));
    cluster.send_text(0, 1);
    cluster.run_rounds(50);
    cluster.restart_server(9);
    let log = cluster.clients[0].1.clone();
    cluster.simulation.run_until(8 * ROUND, || log.lock().delivered_count > 0).unwrap();
    cluster.run_rounds(2);
    (4..7).for_each(|server| cluster.restart_server(server));
    cluster.simulation.run_until(12 * ROUND, || log.lock().delivered_count == 2).unwrap();
    cluster.stop_client(0);
    cluster.assert_all_read(6);
}
