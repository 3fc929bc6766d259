//! Changes of the dropbox code and of the client capacity.

use std::ops::Range;

use qpost_admin::{ParameterChanges, format_client_name};
use qpost_protocol::ClientId;
use qpost_runtime::Disk;

use crate::fleet::{Fleet, Server};
use crate::restart::sign_restart;

/// Waits until `servers` store only the code with `code_lanes`, and hold all of it.
#[track_caller]
fn wait_for_code(fleet: &mut Fleet, servers: Range<usize>, code_lanes: usize, round_count: u32) {
    for server in servers.clone() {
        fleet.wait_for_status(server, round_count, |status| {
            (status.code_lanes, status.reencoding, status.missing_row_count) == (code_lanes, None, 0)
        });
    }
    fleet.run_rounds(1);
    for server in servers {
        let disk = fleet.simulation.get_disk(fleet.servers[server].host);
        assert_eq!(
            disk.list_files("dropbox/code-").unwrap(),
            disk.list_files(&format!("dropbox/code-{code_lanes}/")).unwrap()
        );
    }
}

/// Leaves two messages in the dropbox for client 1, which stays offline.
fn leave_mail_waiting(fleet: &mut Fleet) {
    fleet.stop_client(1);
    (0..2).for_each(|_| fleet.send_text(0, 1));
    fleet.run_rounds(5);
}

#[test]
fn waiting_mail_survives_growth_with_a_crash_and_a_wiped_disk_and_then_shrinkage() {
    let mut fleet = Fleet::start_network(1, 10, ParameterChanges::default());
    leave_mail_waiting(&mut fleet);
    (0..4).for_each(|_| _ = fleet.add_server());
    fleet.wait_for_status(0, 5, |status| status.reencoding.is_some());
    fleet.wipe_server(1);
    fleet.crash_servers(2..3);
    fleet.restart_server(2);
    wait_for_code(&mut fleet, 0..14, 2, 12);
    fleet.start_client(1);
    fleet.assert_all_read(5);

    leave_mail_waiting(&mut fleet);
    for servers in [12..14, 10..12] {
        fleet.crash_servers(servers.clone());
        fleet.wait_for_status(0, 8, |status| status.member_count == servers.start);
    }
    wait_for_code(&mut fleet, 0..10, 1, 10);
    fleet.start_client(1);
    fleet.assert_all_read(5);
}

#[test]
fn every_round_of_a_reencoding_delivers_and_answers_polls() {
    let mut fleet = Fleet::start_network(2, 13, ParameterChanges::default());
    fleet.add_server();
    for sent_count in 1..=14usize {
        fleet.send_text(0, 1);
        fleet.run_rounds(1);
        assert!(fleet.clients[1].1.lock().read_texts.len() + 3 >= sent_count, "message {sent_count}");
    }
    wait_for_code(&mut fleet, 0..14, 2, 1);
    assert!(fleet.servers[0].log.lock().commits.iter().all(|&(_, attempt_count)| attempt_count == 1));
    fleet.assert_all_read(4);
    for round in 3..17 {
        let is_answered = |server: &Server| server.log.lock().answered_polls.contains(&(round, ClientId(1)));
        assert!(fleet.servers.iter().any(is_answered), "round {round}");
        assert!(fleet.servers[0].log.lock().commits.contains(&(round, 1)), "round {round}");
    }
}

#[test]
fn survivors_of_a_restart_reencode_a_code_that_they_cannot_poll() {
    let mut fleet = Fleet::start_network(3, 20, ParameterChanges::default());
    leave_mail_waiting(&mut fleet);
    fleet.crash_servers(7..20);
    let (order, plan) = sign_restart(&mut fleet, Some(2)).unwrap();
    fleet.submit_order(order).unwrap();
    assert!(plan.is_reencoding_needed && plan.discarded_rows.is_empty());
    fleet.stop_client(0);
    wait_for_code(&mut fleet, 0..7, 1, 12);
    fleet.start_client(1);
    // The mailboxes were reset, so the client first reads every index page twice.
    fleet.assert_all_read(35);
}

#[test]
fn raising_the_capacity_keeps_mailboxes_and_saved_submissions_and_admits_new_clients() {
    let mut fleet = Fleet::start_network(4, 10, ParameterChanges::default());
    leave_mail_waiting(&mut fleet);
    fleet.send_text(0, 1);
    fleet.wait_until_saved(3);
    // The saved submission has the narrow layout, and its sender cannot resend it.
    fleet.stop_client(0);
    let changes = ParameterChanges { client_capacity: Some(30), ..Default::default() };
    let order = fleet.network.organizer.set_parameters(&changes).unwrap();
    fleet.submit_order(order).unwrap();
    for index in 2..6 {
        let host = fleet.simulation.add_host(&format_client_name(index));
        fleet.network.add_client(&fleet.simulation.get_environment(host)).unwrap();
        fleet.install_client(host);
    }
    fleet.run_rounds(4);
    fleet.start_client(1);
    fleet.assert_all_read(5);
    fleet.start_client(0);
    fleet.run_rounds(2);
    [(0, 5), (5, 1), (4, 2), (1, 4)].into_iter().for_each(|(from, to)| fleet.send_text(from, to));
    fleet.assert_all_read(6);
}
