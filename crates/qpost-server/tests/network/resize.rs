//! Changes of the dropbox code and of the client capacity.

use std::ops::Range;

use qpost_admin::{ParameterChanges, format_client_name};
use qpost_protocol::code::Code;
use qpost_protocol::{ClientId, ServerId};
use qpost_runtime::Disk;
use qpost_server::Observer;

use crate::cluster::{Cluster, ClusterOptions, ROUND, Server};
use crate::restart::sign_restart;

/// Waits until `servers` store only the code with `code_lanes`, and hold all of it.
#[track_caller]
fn wait_for_code(cluster: &mut Cluster, servers: Range<usize>, code_lanes: usize, round_count: u32) {
    for server in servers.clone() {
        cluster.wait_for_status(server, round_count, |status| {
            (status.code_lanes, status.reencoding, status.missing_row_count) == (code_lanes, None, 0)
        });
    }
    cluster.run_rounds(1);
    for server in servers {
        let disk = cluster.simulation.get_disk(cluster.servers[server].host);
        assert_eq!(
            disk.list_files("dropbox/code-").unwrap(),
            disk.list_files(&format!("dropbox/code-{code_lanes}/")).unwrap()
        );
    }
}

/// Leaves two messages in the dropbox for client 1, which stays offline.
fn leave_mail_waiting(cluster: &mut Cluster) {
    cluster.stop_client(1);
    (0..2).for_each(|_| cluster.send_text(0, 1));
    cluster.run_rounds(5);
}

#[test]
fn waiting_mail_survives_growth_with_a_crash_and_a_wiped_disk_and_then_shrinkage() {
    let mut cluster = Cluster::start_network(1, 10, ParameterChanges::default());
    leave_mail_waiting(&mut cluster);
    (0..4).for_each(|_| _ = cluster.add_server());
    cluster.wait_for_status(0, 5, |status| status.reencoding.is_some());
    cluster.wipe_server(1);
    cluster.crash_servers(2..3);
    cluster.restart_server(2);
    wait_for_code(&mut cluster, 0..14, 2, 12);
    cluster.start_client(1);
    cluster.assert_all_read(5);

    leave_mail_waiting(&mut cluster);
    for servers in [12..14, 10..12] {
        cluster.crash_servers(servers.clone());
        cluster.remove_absent_members(0, servers.start);
    }
    wait_for_code(&mut cluster, 0..10, 1, 10);
    cluster.start_client(1);
    cluster.assert_all_read(5);
}

#[test]
fn every_round_of_a_reencoding_delivers_and_answers_polls() {
    let options = ClusterOptions { client_count: 3, has_jitter: true, row_count: 0 };
    let mut cluster = Cluster::start_with_options(2, 13, ParameterChanges::default(), options);
    cluster.add_server();
    for sent_count in 1..=14usize {
        // A client reads each column every second round, so consecutive cells for it could delay each other.
        cluster.send_text(0, 1 + sent_count % 2);
        cluster.run_rounds(1);
        let due_count = sent_count.saturating_sub(3);
        let read_count = cluster.clients[1 + due_count % 2].1.lock().read_texts.len();
        assert!(read_count >= due_count.div_ceil(2), "message {due_count}");
    }
    wait_for_code(&mut cluster, 0..14, 2, 1);
    assert!(cluster.servers[0].log.lock().commits.iter().all(|&(_, attempt_count)| attempt_count == 1));
    cluster.assert_all_read(4);
    for round in 3..17 {
        let is_answered = |server: &Server| server.log.lock().fetches_with_cells.contains(&(round, ClientId(1)));
        assert!(cluster.servers.iter().any(is_answered), "round {round}");
        assert!(cluster.servers[0].log.lock().commits.contains(&(round, 1)), "round {round}");
    }
}

#[test]
fn survivors_of_a_restart_reencode_a_code_that_they_cannot_poll() {
    let mut cluster = Cluster::start_network(3, 20, ParameterChanges::default());
    leave_mail_waiting(&mut cluster);
    cluster.crash_servers(7..20);
    let (order, plan) = sign_restart(&mut cluster, Some(2)).unwrap();
    cluster.submit_order(order).unwrap();
    assert!(plan.is_reencoding_needed && plan.discarded_rows.is_empty());
    cluster.stop_client(0);
    wait_for_code(&mut cluster, 0..7, 1, 12);
    cluster.start_client(1);
    // The mailboxes were reset, so the client first reads every index page twice.
    cluster.assert_all_read(35);
}

#[test]
fn raising_the_capacity_keeps_mailboxes_and_saved_submissions_and_admits_new_clients() {
    let mut cluster = Cluster::start_network(4, 10, ParameterChanges::default());
    leave_mail_waiting(&mut cluster);
    cluster.send_text(0, 1);
    cluster.wait_until_saved(3);
    // The saved submission has the narrow layout, and its sender cannot resend it.
    cluster.stop_client(0);
    let changes = ParameterChanges { client_capacity: Some(30), ..Default::default() };
    let order = cluster.network.organizer.set_parameters(&changes).unwrap();
    cluster.submit_order(order).unwrap();
    for index in 2..6 {
        let host = cluster.simulation.add_host(&format_client_name(index));
        cluster.network.add_client(&cluster.simulation.get_environment(host)).unwrap();
        cluster.install_client(host);
    }
    cluster.run_rounds(4);
    cluster.start_client(1);
    cluster.assert_all_read(5);
    cluster.start_client(0);
    cluster.run_rounds(2);
    [(0, 5), (5, 1), (4, 2), (1, 4)].into_iter().for_each(|(from, to)| cluster.send_text(from, to));
    cluster.assert_all_read(6);
}

/// Drops all repair, and the new rows in the code of this field.
struct CodeFilter(Option<Code>);

impl Observer for CodeFilter {
    fn intercept_payload(&self, _to: ServerId, step: &str, payload: &mut Vec<u8>) {
        let code = postcard::from_bytes::<(u64, Code)>(payload).ok().map(|(_, code)| code);
        if step == "rows" && code == self.0 {
            payload.clear();
        }
    }

    fn intercept_frame(&self, _to: ServerId, step: &str, frame: bytes::Bytes) -> bytes::Bytes {
        if step == "repair" { bytes::Bytes::new() } else { frame }
    }
}

#[test]
fn mail_survives_a_reencoding_in_which_the_new_code_misses_rows_and_repair_is_late() {
    let mut cluster = Cluster::start_network(5, 10, ParameterChanges::default());
    let set_filters = |cluster: &Cluster, create_filter: fn() -> Option<Box<dyn Observer>>| {
        cluster.servers.iter().for_each(|server| *server.interceptor.lock() = create_filter());
    };
    cluster.stop_client(1);
    (0..4).for_each(|_| _ = cluster.add_server());
    let get_missing_count =
        |server: &Server| Some(server.log.lock().status.as_ref()?.reencoding.as_ref()?.missing_row_count);
    // A commit starts the re-encoding, and a text is saved for the next one.
    cluster.wait_for_status(0, 5, |status| status.reencoding.is_some());
    cluster.send_text(0, 1);
    cluster
        .simulation
        .run_until(3 * ROUND, || cluster.servers.iter().all(|server| get_missing_count(server) == Some(0)))
        .unwrap();
    cluster.send_text(0, 1);
    set_filters(&cluster, || Some(Box::new(CodeFilter(Some(Code::from_lanes(2))))));
    cluster.run_rounds(4);
    set_filters(&cluster, || Some(Box::new(CodeFilter(None))));
    cluster.wait_for_status(0, 15, |status| (status.code_lanes, &status.reencoding) == (2, &None));
    cluster.run_rounds(2);
    assert_eq!(cluster.clients[0].1.lock().delivered_count, 2);
    cluster.stop_client(0);
    set_filters(&cluster, || None);
    wait_for_code(&mut cluster, 0..14, 2, 10);
    cluster.start_client(1);
    cluster.assert_all_read(10);
}
