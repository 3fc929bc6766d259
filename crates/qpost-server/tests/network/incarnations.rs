//! Members that lose their consensus logs, or their whole disks.

use std::ops::Range;

use qpost_admin::ParameterChanges;
use qpost_runtime::Disk;

use crate::cluster::{Cluster, ROUND};
use crate::endorsement::{FAULTY_ROUND, record_endorsements};
use crate::restart::sign_restart;

/// Returns a network of `member_count` members. Only a restart leaves fewer than 10.
fn start_network(seed: u64, member_count: usize) -> Cluster {
    let mut cluster = Cluster::start_network(seed, 10, ParameterChanges::default());
    if member_count < 10 {
        cluster.crash_servers(member_count..10);
        cluster.run_rounds(2);
        let (order, _) = sign_restart(&mut cluster, Some(1)).unwrap();
        cluster.submit_order(order).unwrap();
        cluster.run_rounds(4);
    }
    assert_eq!(cluster.get_status(0).member_count, member_count);
    cluster
}

/// Restarts `servers` without the files whose names contain one of `patterns`.
fn remove_files(cluster: &mut Cluster, servers: Range<usize>, patterns: &[&str]) {
    cluster.crash_servers(servers.clone());
    for server in servers {
        let (disk, names) = (cluster.simulation.get_disk(cluster.servers[server].host), cluster.list_files(server, ""));
        let names = names.iter().filter(|name| patterns.iter().any(|pattern| name.contains(pattern)));
        names.for_each(|name| disk.remove_file(name).unwrap());
        cluster.restart_server(server);
    }
}

#[track_caller]
fn wait_for_reason(cluster: &mut Cluster, server: usize, expected: &str) {
    cluster.wait_for_status(server, 12, |status| {
        status.waiting_reason.as_ref().is_some_and(|reason| reason.contains(expected))
    });
}

#[track_caller]
fn assert_restart_delivers(cluster: &mut Cluster) {
    cluster.send_text(0, 1);
    let (order, _) = sign_restart(cluster, None).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.assert_all_read(15);
}

#[test]
fn mail_is_delivered_while_a_majority_of_the_members_has_its_logs() {
    for (server_count, lost_count, crashed_count) in [(5, 2, 0), (5, 1, 1), (10, 4, 0), (10, 1, 3)] {
        let mut cluster = start_network(1, server_count);
        cluster.crash_servers(server_count - crashed_count..server_count);
        remove_files(&mut cluster, 0..lost_count, &["consensus/"]);
        cluster.send_text(0, 1);
        cluster.assert_all_read(10);
    }
}

#[test]
fn ledger_waits_for_a_restart_once_half_of_the_members_are_wiped() {
    let mut cluster = Cluster::start_network(2, 10, ParameterChanges::default());
    (0..5).for_each(|server| cluster.wipe_server(server));
    cluster.run_rounds(1);
    let height = cluster.get_status(9).ledger_height;
    wait_for_reason(&mut cluster, 0, "the ledger needs 6 of 10 members that have theirs, or a restart");
    cluster.run_rounds(3);
    assert_eq!(cluster.get_status(9).ledger_height, height);
    assert_restart_delivers(&mut cluster);
}

/// A wipe also destroys the server's key of the signer set, and no other key may replace that.
#[test]
fn ledger_continues_with_a_wiped_minority_that_leaves_too_few_signers() {
    for (server_count, wiped_count, reason) in [(5, 2, "4 of 5 signers"), (10, 4, "7 of 10 signers")] {
        let mut cluster = start_network(3, server_count);
        (0..wiped_count).for_each(|server| cluster.wipe_server(server));
        wait_for_reason(&mut cluster, 4, reason);
        let joined = cluster.add_server();
        cluster.wait_for_status(joined, 10, |status| status.is_member);
        assert_restart_delivers(&mut cluster);
    }
}

#[test]
fn five_members_with_one_wiped_and_one_destroyed_admit_the_server_that_their_restart_needs() {
    let mut cluster = start_network(4, 5);
    cluster.crash_servers(4..5);
    cluster.wipe_server(0);
    wait_for_reason(&mut cluster, 3, "4 of 5 signers");
    assert!(sign_restart(&mut cluster, None).is_err());
    let joined = cluster.add_server();
    cluster.wait_for_status(joined, 10, |status| status.is_member);
    assert_restart_delivers(&mut cluster);
}

/// The leader of the retry names the same set of pads again.
#[test]
fn server_without_its_log_and_endorsements_endorses_no_poll_of_the_round_that_records_it() {
    let mut cluster = Cluster::start_network(5, 10, ParameterChanges::default());
    let endorsements = record_endorsements(&cluster);
    let list_rounds = || Vec::from_iter(endorsements.lock().iter().filter(|entry| entry.1 == 0).map(|entry| entry.0));
    cluster.simulation.run_until(2 * ROUND, || list_rounds().contains(&FAULTY_ROUND)).unwrap();
    endorsements.lock().clear();
    remove_files(&mut cluster, 0..1, &["consensus/", "poll-endorsement"]);
    cluster.run_rounds(3);
    // The polls of a round are answered in the next one.
    assert_eq!(list_rounds().first(), Some(&(FAULTY_ROUND + 2)));
}
