//! What volunteers and the organizer see when something is wrong, on a running network.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use qpost_admin::monitor::{Monitor, MonitorCredential};
use qpost_admin::{Organizer, decode_token, encode_token, open_environment};
use qpost_protocol::keys::{ExchangeSecret, Secret};

use crate::localnet::NetworkDirectory;
use crate::support::{KillOnDrop, assert_failure, create_command, lock_network, query_json, run_qpost, wait_until};

/// The first record of a release with protocol version 77: the length, the magic bytes and the version.
const OTHER_VERSION_RECORD: &[u8] = b"\x00\x04qp\x00\x4d";

pub fn start_daemon(root: &Path, arguments: &str, log_name: &str) -> KillOnDrop {
    let log = File::create(root.join(log_name)).expect("the log is created");
    KillOnDrop(create_command(root, arguments).stdout(Stdio::piped()).stderr(log).spawn().expect("the daemon starts"))
}

pub fn wait_for_output(root: &Path, arguments: &str, expected: &str) {
    wait_until(&format!("`qpost {arguments}` prints {expected:?}"), || run_qpost(root, arguments).contains(expected));
}

fn run_future<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().expect("the runtime starts").block_on(future)
}

pub fn fetch_page(url: &str) -> String {
    let (address, path) = url.trim().trim_start_matches("http://").split_once('/').expect("the URL has a path");
    let (mut stream, mut response) = (TcpStream::connect(address).expect("the page listens"), String::new());
    write!(stream, "GET /{path} HTTP/1.0\r\n\r\n").expect("the request is sent");
    stream.read_to_string(&mut response).expect("the response is text");
    response
}

fn check_monitor_authorization(root: &Path) {
    let mut environment = open_environment(&root.join("net/organizer")).expect("the directory opens");
    let organizer = Organizer::open(&environment).expect("the organizer exists");
    let credential = organizer.authorize_monitor(Duration::from_secs(3600));
    let mut altered = credential.clone();
    altered.permit.value.expiry_unix_millis += 1;
    let other_key = MonitorCredential { secret: ExchangeSecret(Secret::from_bytes([7; 32])), ..credential };
    for credential in [altered, other_key] {
        assert_failure(root, &format!("network status {}", encode_token(&credential)), "refuses the credential");
    }
    // This machine's clock is slow, so only the servers can tell that the credential has expired.
    environment.clock = environment.clock.with_offset(-3_600_000);
    let expired =
        Organizer::open(&environment).expect("the organizer exists").authorize_monitor(Duration::from_secs(60));
    let mut monitor = Monitor::open(environment, expired, None).expect("the monitor opens");
    assert!(
        run_future(monitor.query_health()).is_err_and(|error| error.to_string().contains("refuses the credential"))
    );
}

fn check_status_page(root: &Path) {
    let mut daemon = start_daemon(root, "network status-page monitor.txt", "page.log");
    let mut line = String::new();
    BufReader::new(daemon.0.stdout.as_mut().expect("a pipe")).read_line(&mut line).expect("the URL is printed");
    let url = line.trim().trim_start_matches("Open ");
    let page = fetch_page(url);
    let expected_texts = ["default-src 'none'", "10 of 10 members", "3 more; a round needs 7"];
    assert!(expected_texts.iter().all(|text| page.contains(text)), "{page}");
    assert!(fetch_page(&format!("{url}0")).starts_with("HTTP/1.0 404"));
    let port = url.split(['/', ':']).nth(4).expect("the URL has a port");
    assert_failure(root, &format!("network status-page monitor.txt --port {port}"), "in use");

    let mut idle_stream = TcpStream::connect(format!("127.0.0.1:{port}")).expect("the page listens");
    idle_stream.set_read_timeout(Some(Duration::from_secs(120))).expect("the timeout is set");
    idle_stream.read_to_end(&mut Vec::new()).expect("the page closes an idle connection");
}

fn check_clock_offset(root: &Path) {
    let diagnosis = query_json(root, "server status --dir net/servers/1");
    let endpoint = decode_token(diagnosis["endpoint"].as_str().expect("a token")).expect("an endpoint");
    let mut environment = open_environment(&root.join("net/servers/0")).expect("the directory opens");
    environment.clock = environment.clock.with_offset(3_600_000);
    let contacts = run_future(qpost_server::probe_bootstrap(&environment, &[endpoint])).expect("the probe runs");
    assert_eq!(contacts.clock_offset_millis.map(|millis| (millis + 30_000) / 60_000), Some(60));
}

fn check_used_invitations(root: &Path) {
    let port = qpost_admin::find_free_ports(1).expect("a port is free");
    run_qpost(root, "network invite-server --dir net/organizer --operator newcomer --output server.txt");
    run_qpost(root, "network invite-client --dir net/organizer --name ana --output client.txt");
    for name in ["first", "second"] {
        run_qpost(root, &format!("server init --dir {name}-server --address 127.0.0.1:{port} server.txt"));
        run_qpost(root, &format!("client init --dir {name}-client client.txt"));
    }
    let _client = start_daemon(root, "client run --dir first-client", "first-client.log");
    let _server = start_daemon(root, &format!("server run --dir first-server --listen 127.0.0.1:{port}"), "first.log");
    wait_for_output(root, "server status --dir first-server", "is helping");
    wait_for_output(root, "client status --dir first-client", "last saved round");

    assert_failure(root, &format!("server run --dir second-server --listen 127.0.0.1:{port}"), "in use");
    assert_failure(root, "server run --dir second-server --listen 127.0.0.1:0", "the invitation was already used");
    let _second_client = start_daemon(root, "client run --dir second-client", "second-client.log");
    wait_for_output(root, "client status --dir second-client", "the invitation was already used");
    wait_for_output(root, "server status --dir first-server", "is helping");
}

fn check_added_server(root: &Path) {
    let port = qpost_admin::find_free_ports(1).expect("a port is free");
    let environment = open_environment(&root.join("net/organizer")).expect("the directory exists");
    let mut organizer = Organizer::open(&environment).expect("the organizer exists");
    let invitations = organizer.invite_clients(&["ben".to_owned()], Duration::from_secs(3600));
    let mut invitation = invitations.expect("a mailbox is free").remove(0);
    drop((organizer, environment));
    invitation.bootstrap.iter_mut().for_each(|endpoint| endpoint.address = format!("127.0.0.1:{port}"));
    run_qpost(root, &format!("client init --dir ben {}", encode_token(&invitation)));
    let _client = start_daemon(root, "client run --dir ben", "ben.log");
    wait_for_output(root, "client status --dir ben", "qpost client add-server");

    let status = query_json(root, "server status --dir net/servers/0");
    let token = status["endpoint"].as_str().expect("the status has an endpoint");
    assert_failure(root, &format!("client add-server --dir ben {}", &token[..token.len() - 4]), "damaged");
    run_qpost(root, &format!("client add-server --dir ben {token}"));
    wait_for_output(root, "client status --dir ben", "last saved round");
}

fn check_unreachable_server_and_version_mismatch(root: &Path) {
    let address = query_json(root, "server status --dir net/servers/9")["address"].as_str().map(String::from);
    run_qpost(root, "localnet stop --dir net --server 9");
    let listener = TcpListener::bind(address.expect("the server has an address")).expect("the port is free");
    listener.set_nonblocking(true).expect("the listener is configured");
    let _server = start_daemon(root, "server run --dir net/servers/9 --listen 127.0.0.1:0", "server9.log");
    let is_finished = &std::sync::atomic::AtomicBool::new(false);
    let serve_other_version = || {
        let mut streams = Vec::new();
        wait_until("the checks finish", || {
            for mut stream in listener.incoming().map_while(Result::ok) {
                let _ = stream.write_all(OTHER_VERSION_RECORD);
                streams.push(stream);
            }
            is_finished.load(std::sync::atomic::Ordering::Relaxed)
        });
    };
    std::thread::scope(|scope| {
        scope.spawn(serve_other_version);
        wait_for_output(root, "server status --dir net/servers/9", "so clients cannot either");
        let mut reporter = None;
        wait_until("a server names the version", || {
            let get_status = |index| run_qpost(root, &format!("server status --dir net/servers/{index}"));
            reporter = (0..9).find(|&index| get_status(index).contains("use protocol version 77"));
            reporter.is_some()
        });
        let log = fs::read_to_string(root.join(format!("net/servers/{}/log", reporter.unwrap_or_default())));
        assert!(log.is_ok_and(|log| log.contains("the peer uses protocol version 77")));
        wait_for_output(root, "network status monitor.txt", "uses protocol version 77");
        is_finished.store(true, std::sync::atomic::Ordering::Relaxed);
    });
}

#[test]
fn statuses_name_each_fault() {
    let (_lock, directory) = (lock_network(), NetworkDirectory(tempfile::tempdir().unwrap()));
    let root = directory.0.path();
    run_qpost(root, "localnet up --dir net --servers 10 --clients 2 --round-seconds 1");
    run_qpost(root, "network authorize-monitor --dir net/organizer --output monitor.txt");
    wait_for_output(root, "server status --dir net/servers/0", "yes, other servers dial in");
    wait_for_output(root, "network status monitor.txt", "committed  ");
    check_monitor_authorization(root);
    check_status_page(root);
    check_clock_offset(root);
    check_used_invitations(root);
    check_added_server(root);
    check_unreachable_server_and_version_mismatch(root);

    run_qpost(root, "network status monitor.txt --members members.txt");
    run_qpost(root, "network revoke --dir net/organizer --client ana --output order.txt");
    run_qpost(root, "localnet down --dir net");
    assert!(run_qpost(root, "network status monitor.txt --members members.txt").contains("is unknown"));
    assert_failure(root, "network submit order.txt", "none of the 10 known servers");
    assert_failure(root, "network submit order.txt --members members.txt", "0 servers confirmed the revocation");
    assert!(query_json(root, "server status --dir net/servers/0")["monthly_bytes"]["sent"].as_u64() > Some(0));
}

#[test]
fn server_status_names_a_volume_that_is_not_mounted() {
    let directory = crate::stored_formats::copy_stored_directories("0.2.0");
    let root = directory.path();
    fs::write(root.join("server/.dropbox.mount-point"), "").unwrap();
    assert!(run_qpost(root, "server status --dir server").contains("server/dropbox is not mounted"));
}

#[test]
fn server_status_names_a_link_to_an_absent_volume() {
    let directory = crate::stored_formats::copy_stored_directories("0.2.0");
    let (root, path) = (directory.path(), directory.path().join("server/dropbox"));
    fs::remove_dir_all(&path).and_then(|()| std::os::unix::fs::symlink(root.join("absent"), &path)).unwrap();
    assert!(run_qpost(root, "server status --dir server").contains("server/dropbox is not mounted"));
}

#[test]
fn server_status_names_an_invalid_setting_and_a_reached_traffic_limit() {
    let directory = crate::stored_formats::copy_stored_directories("0.2.0");
    let (root, day) = (directory.path(), std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() / (24 * 3600));
    let counts = serde_json::json!({"sent": 600_000_000, "received": 600_000_000});
    // The second day covers a month that ends during the test.
    let log = serde_json::json!({"version": 1, "days": {day.to_string(): counts, (day + 1).to_string(): counts}});
    fs::write(root.join("server/traffic.json"), log.to_string()).unwrap();
    for (value, expected) in
        [("\"1\"", "line 1: monthly_traffic_limit_gb must be"), ("1", "reached its monthly traffic limit")]
    {
        fs::write(root.join("server/server.toml"), format!("monthly_traffic_limit_gb = {value}")).unwrap();
        assert!(run_qpost(root, "server status --dir server").contains(expected));
    }
    // A running process holds this lock. One of an earlier release has not recorded its limit.
    let _lock = qpost_admin::lock_directory(&root.join("server")).unwrap();
    assert!(!run_qpost(root, "server status --dir server").contains("does not use"));
    fs::write(root.join("server/traffic-limit.json"), "null").unwrap();
    let status = run_qpost(root, "server status --dir server");
    assert!(status.contains("does not use the monthly traffic limit") && !status.contains("has reached"), "{status}");
}
