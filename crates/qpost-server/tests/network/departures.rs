//! Failures that follow a change of the membership within one commit.

use qpost_admin::ParameterChanges;
use qpost_runtime::Disk;

use crate::cluster::{Cluster, ROUND};

/// The 8 remaining servers are too few to reshare the mailboxes, so rounds wait for the others.
#[test]
fn mail_is_delivered_after_six_of_fourteen_servers_stop_together_and_return() {
    let mut cluster = Cluster::start_network(1, 14, ParameterChanges::default());
    cluster.run_rounds(2);
    cluster.send_text(0, 1);
    cluster.stop_servers(8..14, 2 * ROUND);
    cluster.send_text(0, 1);
    cluster.run_rounds(10);
    (8..14).for_each(|server| cluster.restart_server(server));
    cluster.assert_all_read(10);
}

#[test]
fn mail_is_delivered_after_a_fifth_crashes_between_a_rise_of_the_threshold_and_the_next_commit() {
    for founder_count in [14, 19] {
        let mut cluster = Cluster::start_network(3, founder_count, ParameterChanges::default());
        cluster.stop_client(1);
        cluster.send_text(0, 1);
        cluster.run_rounds(4);
        cluster.send_text(0, 1);
        let round = cluster.get_status(0).round;
        cluster.wait_for_status(0, 2, |status| status.round > round);
        cluster.add_server();
        // The higher threshold causes a handover, whose signature replaces the key.
        let disk = cluster.simulation.get_disk(cluster.servers[0].host);
        let has_signed = || disk.list_files("chain-keys/").unwrap().iter().any(|name| name.ends_with("-handover"));
        cluster.simulation.run_until(ROUND / 2, has_signed).unwrap();
        cluster.crash_servers(1..1 + (founder_count + 1) / 5);
        cluster.start_client(1);
        cluster.send_text(0, 1);
        cluster.assert_all_read(20);
        assert_eq!(cluster.get_status(0).threshold, (founder_count + 1) / 5);
    }
}

/// Without the floor 21 members remain, and the 14 of them that run cannot decide the joins of the nine.
#[test]
fn mail_is_delivered_after_nine_removed_servers_of_thirty_return_during_a_stall() {
    let mut cluster = Cluster::start_network(1, 30, ParameterChanges::default());
    cluster.run_rounds(2);
    cluster.crash_servers(0..9);
    cluster.wait_for_status(9, 20, |status| status.member_count < 30);
    cluster.crash_servers(23..30);
    (0..9).for_each(|server| cluster.restart_server(server));
    cluster.send_text(0, 1);
    cluster.assert_all_read(30);
}
