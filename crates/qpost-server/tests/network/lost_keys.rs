//! Epochs whose key holders have lost their keys.

use qpost_admin::ParameterChanges;
use qpost_runtime::Disk;

use crate::cluster::Cluster;

/// The first epoch after a restart is in the same state if its holders come from backups, or are former members.
#[test]
fn message_that_is_saved_after_half_of_the_epoch_keys_are_lost_is_delivered() {
    let mut cluster = Cluster::start_network(1, 10, ParameterChanges::default());
    cluster.run_rounds(2);
    let round = cluster.get_status(0).round;
    // The status of a round appears after the client has selected its epoch, and before it submits.
    cluster.wait_for_status(0, 2, |status| status.round > round);
    cluster.send_text(0, 1);
    cluster.crash_servers(5..10);
    for server in 5..10 {
        let disk = cluster.simulation.get_disk(cluster.servers[server].host);
        cluster.list_files(server, "epoch-keys/").iter().for_each(|name| disk.remove_file(name).unwrap());
        cluster.restart_server(server);
    }
    cluster.wait_until_saved(1);
    cluster.stop_client(0);
    cluster.assert_all_read(12);
}
