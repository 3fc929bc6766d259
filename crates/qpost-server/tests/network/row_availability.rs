//! Reading while servers that have returned still lack the rows of their absence.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use qpost_admin::ParameterChanges;
use qpost_dropbox::Dropbox;
use qpost_field::Fp;
use qpost_protocol::code::Code;
use qpost_protocol::keys::LinkKey;
use qpost_protocol::poll::{FetchContext, FetchWidth};
use qpost_protocol::reply::PollFormat;
use qpost_protocol::window::RECENT_CHUNKS;
use qpost_runtime::{Disk, Environment};
use qpost_server::Observer;

use crate::cluster::{Cluster, ClusterOptions, ROUND};
use crate::restart::{query_health, sign_restart};

/// The promised rounds after a fault within which new mail is read.
const RESUMPTION_ROUNDS: u32 = 6;

/// Records whether the windows that a server answers omit rows, and their widths.
struct HeaderRecorder(Arc<Mutex<BTreeSet<(bool, FetchWidth)>>>);

impl Observer for HeaderRecorder {
    fn intercept_poll_share(&self, _: &LinkKey, context: &FetchContext, _: PollFormat, _: &mut [Fp]) {
        self.0.lock().insert((context.header.window.get_first_row() > 0, context.header.max_width));
    }
}

fn start_cluster(server_count: usize, row_count: u64) -> Cluster {
    let options = ClusterOptions { client_count: 2, has_jitter: true, row_count };
    Cluster::start_with_options(1, server_count, ParameterChanges::default(), options)
}

/// Starts the stopped `servers` without rows, as if their absence had begun before the prefilled ones.
fn restart_without_rows(cluster: &mut Cluster, servers: Range<usize>) {
    for server in servers {
        let disk = cluster.simulation.get_disk(cluster.servers[server].host);
        cluster.list_files(server, "dropbox/").iter().for_each(|name| disk.remove_file(name).unwrap());
        cluster.restart_server(server);
    }
}

fn exchange_texts(cluster: &mut Cluster, round_count: u32) {
    cluster.send_text(0, 1);
    cluster.send_text(1, 0);
    cluster.assert_all_read(round_count);
}

fn lacks_rows(cluster: &Cluster, mut servers: Range<usize>) -> bool {
    servers.all(|server| cluster.get_status(server).missing_row_count > 0)
}

/// Waits for the repair of `servers`, and fails unless all fetches then have every row and the widest batches.
fn assert_limits_end(cluster: &mut Cluster, servers: Range<usize>) {
    servers.for_each(|server| cluster.wait_until_serving(server, 60));
    cluster.run_rounds(4);
    let headers = Arc::<Mutex<BTreeSet<_>>>::default();
    *cluster.servers[0].interceptor.lock() = Some(Box::new(HeaderRecorder(headers.clone())));
    cluster.run_rounds(2);
    assert_eq!(*headers.lock(), [(false, FetchWidth::Whole)].into());
}

/// 4 of the 7 live servers hold the old rows, and a reply needs 5.
#[test]
fn new_mail_is_read_after_a_long_turn_before_the_missed_rows_are_repaired() {
    let mut cluster = start_cluster(10, 1500);
    cluster.crash_servers(0..3);
    exchange_texts(&mut cluster, RESUMPTION_ROUNDS);
    cluster.crash_servers(3..6);
    restart_without_rows(&mut cluster, 0..3);
    cluster.run_rounds(1);
    exchange_texts(&mut cluster, RESUMPTION_ROUNDS - 1);
    assert!(lacks_rows(&cluster, 0..3));
    assert_limits_end(&mut cluster, 0..3);
}

#[test]
fn monitor_reports_delivery_and_warns_of_older_mail_after_a_long_turn() {
    let mut cluster = start_cluster(10, 1500);
    cluster.crash_servers(0..3);
    exchange_texts(&mut cluster, RESUMPTION_ROUNDS);
    cluster.crash_servers(3..6);
    restart_without_rows(&mut cluster, 0..3);
    exchange_texts(&mut cluster, RESUMPTION_ROUNDS);
    let credential = cluster.network.organizer.authorize_monitor(1000 * ROUND);
    let health = query_health(&mut cluster, credential, None).unwrap();
    assert!(lacks_rows(&cluster, 0..3));
    let has_warning = health.alerts.iter().any(|alert| alert.condition.contains("older mail"));
    assert!(health.is_delivering == Some(true) && has_warning, "alerts is {:?}", health.alerts);
}

/// The twentieth server raises the reply quorum of half rows to 15, and 14 servers hold the old rows.
#[test]
fn old_and_new_mail_is_read_after_30_percent_of_a_grown_network_return() {
    let mut cluster = start_cluster(19, 3600);
    cluster.stop_client(1);
    cluster.send_text(0, 1);
    let newcomer = cluster.add_server();
    cluster.wait_until_serving(newcomer, 40);
    cluster.wait_for_status(newcomer, 8, |status| (status.threshold, status.code_lanes) == (4, 3));
    cluster.crash_servers(0..6);
    cluster.run_rounds(4);
    restart_without_rows(&mut cluster, 0..6);
    cluster.run_rounds(3);
    let headers = Arc::<Mutex<BTreeSet<_>>>::default();
    *cluster.servers[newcomer].interceptor.lock() = Some(Box::new(HeaderRecorder(headers.clone())));
    cluster.start_client(1);
    exchange_texts(&mut cluster, 4);
    assert!(lacks_rows(&cluster, 0..6));
    assert!(headers.lock().iter().all(|&(omits_rows, _)| !omits_rows), "headers is {headers:?}");
    assert_limits_end(&mut cluster, 0..6);
}

/// Deletes `row` on every server, so that none can repair it.
fn destroy_row(cluster: &mut Cluster, row: u64) {
    destroy_rows(cluster, 0..cluster.servers.len(), &[row]);
}

/// Crashes all servers, and restarts `servers` without the ascending `rows`.
pub fn destroy_rows(cluster: &mut Cluster, servers: Range<usize>, rows: &[u64]) {
    let code = Code::from_lanes(cluster.get_status(0).code_lanes);
    cluster.crash_servers(0..cluster.servers.len());
    for server in servers {
        let environment = Environment::from_disk(Arc::new(cluster.simulation.get_disk(cluster.servers[server].host)));
        let store = Dropbox::open(&environment, 12).unwrap().open_code(code);
        for &row in rows {
            let later_rows = store.read_rows(row + 1..store.find_missing_rows(row..u64::MAX >> 16)[0].start).unwrap();
            store.remove_rows_from(row).unwrap();
            store.write_rows(row + 1, &later_rows).unwrap();
        }
        drop(store);
        cluster.restart_server(server);
    }
}

/// Client 1 returns, and has one delivered text before a destroyed row and one after it. The sender of the first stays offline.
fn return_after_a_destroyed_row() -> Cluster {
    let options = ClusterOptions { client_count: 3, has_jitter: true, row_count: 0 };
    let mut cluster = Cluster::start_with_options(1, 10, ParameterChanges::default(), options);
    cluster.stop_client(1);
    cluster.send_text(0, 1);
    cluster.run_rounds(5);
    cluster.stop_client(0);
    let lost_row = cluster.get_status(0).retained_row_count;
    cluster.run_rounds(5);
    destroy_row(&mut cluster, lost_row);
    cluster.wait_for_status(0, 100, |status| status.retained_row_count > lost_row + RECENT_CHUNKS);
    cluster.start_client(1);
    cluster.send_text(2, 1);
    cluster.run_rounds(30);
    assert!(cluster.clients[1].1.lock().read_texts.contains(&"text 1".to_owned()), "the later text is unread");
    cluster
}

fn count_read_texts(cluster: &Cluster) -> usize {
    cluster.clients[1].1.lock().read_texts.len()
}

#[test]
fn mail_before_a_row_that_no_server_has_is_read() {
    let cluster = return_after_a_destroyed_row();
    assert_eq!(count_read_texts(&cluster), 2, "L680: the earlier text is unread");
    assert_eq!(cluster.get_status(0).lost_row_count, 1);
}

/// Sends a text from `sender` to the stopped client 0, stops the sender, and returns the rows that were published meanwhile.
fn deliver_text(cluster: &mut Cluster, sender: usize) -> Range<u64> {
    let first_row = cluster.get_status(0).retained_row_count;
    cluster.send_text(sender, 0);
    cluster.run_rounds(4);
    assert_eq!(cluster.clients[sender].1.lock().delivered_count, 1);
    cluster.stop_client(sender);
    first_row..cluster.get_status(0).retained_row_count
}

/// Client 4 keeps the rows growing.
fn start_with_absent_recipient() -> Cluster {
    let options = ClusterOptions { client_count: 5, has_jitter: true, row_count: 0 };
    let mut cluster = Cluster::start_with_options(1, 10, ParameterChanges::default(), options);
    cluster.stop_client(0);
    cluster
}

fn list_sorted_texts(cluster: &Cluster) -> Vec<String> {
    Vec::from_iter(BTreeSet::from_iter(cluster.clients[0].1.lock().read_texts.clone()))
}

#[test]
fn mail_between_many_lost_rows_is_read_although_the_latest_is_recent() {
    let (mut cluster, mut lost_rows) = (start_with_absent_recipient(), Vec::new());
    for sender in 1..4 {
        let first_row = deliver_text(&mut cluster, sender).end;
        cluster.run_rounds(8);
        lost_rows.extend((first_row..cluster.get_status(0).retained_row_count - 3).step_by(3));
    }
    assert!(lost_rows.len() >= 12, "lost_rows is {lost_rows:?}");
    destroy_rows(&mut cluster, 0..10, &lost_rows);
    cluster.start_client(0);
    cluster.run_rounds(RESUMPTION_ROUNDS + 2);
    assert_eq!(list_sorted_texts(&cluster), ["text 0", "text 1", "text 2"]);
    let credential = cluster.network.organizer.authorize_monitor(1000 * ROUND);
    assert_eq!(query_health(&mut cluster, credential, None).unwrap().is_delivering, Some(true));
}

#[test]
fn mail_in_rows_that_only_absent_servers_hold_is_read_after_their_return() {
    let mut cluster = start_with_absent_recipient();
    let [_, lost_rows, _] = [1, 2, 3].map(|sender| deliver_text(&mut cluster, sender));
    destroy_rows(&mut cluster, 0..7, &Vec::from_iter(lost_rows));
    cluster.start_client(0);
    cluster.run_rounds(30);
    assert_eq!(list_sorted_texts(&cluster), ["text 0", "text 2"]);
    (7..10).for_each(|server| cluster.restart_server(server));
    cluster.run_rounds(15);
    assert_eq!(list_sorted_texts(&cluster), ["text 0", "text 1", "text 2"]);
}

#[test]
fn restart_that_the_monitor_advises_makes_the_mail_before_a_destroyed_row_readable() {
    let mut cluster = return_after_a_destroyed_row();
    let credential = cluster.network.organizer.authorize_monitor(1000 * ROUND);
    let alerts = query_health(&mut cluster, credential, None).unwrap().alerts;
    let alert = alerts.iter().find(|alert| alert.condition.contains("dropbox rows"));
    assert!(alert.is_some_and(|alert| alert.action.contains("qpost network restart")), "alerts is {alerts:?}");
    let (order, _) = sign_restart(&mut cluster, None).unwrap();
    cluster.submit_order(order).unwrap();
    cluster.run_rounds(15);
    assert_eq!(count_read_texts(&cluster), 2);
}
