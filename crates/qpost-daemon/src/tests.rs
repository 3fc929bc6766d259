mod device;
mod malformed;

use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use qpost_client::{
    ClientError, DIRECTORY_FILE, IDENTITY_FILE, KeystoreError, RoundsError, add_bootstrap_server, encode_directory,
    init_client,
};
use qpost_fixtures::create_invitation;
use qpost_protocol::ClientId;
use qpost_protocol::admission::{ClientAdmission, Endpoint};
use qpost_protocol::keys::ExchangeKey;
use qpost_protocol::parameters::MAX_TEXT_BYTES;
use qpost_runtime::Environment;
use tempfile::TempDir;
use tokio::sync::oneshot;

use super::*;
use crate::error::Result;

/// Initializes client `index`, named `client{index}`.
pub fn create_client(environment: &Environment, index: u32) -> ClientAdmission {
    init_client(environment, &create_invitation(ClientId(index), format!("client{index}"))).unwrap()
}

fn create_directory() -> TempDir {
    let directory = TempDir::new().unwrap();
    let environment = qpost_runtime::open_directory_environment(directory.path()).unwrap();
    environment.disk.replace_file(DIRECTORY_FILE, &encode_directory(&[create_client(&environment, 0)])).unwrap();
    directory
}

/// Starts a daemon that knows no server. It stops when the sender is dropped.
fn start_daemon(directory: &Path) -> (oneshot::Sender<()>, thread::JoinHandle<Result<()>>) {
    let ((sender, receiver), directory) = (oneshot::channel(), directory.to_owned());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    (
        sender,
        thread::spawn(move || {
            runtime.block_on(run_daemon(&directory, DaemonOptions::default(), async { drop(receiver.await) }))
        }),
    )
}

fn wait_until_running(client: &LocalClient) {
    let start = Instant::now();
    while client.get_status().unwrap().network.is_none() {
        assert!(start.elapsed() < Duration::from_secs(60), "the daemon did not start");
        thread::sleep(Duration::from_millis(10));
    }
}

fn assert_input_errors(client: &LocalClient) {
    let get_error = |recipient, text: &str| client.queue_message(recipient, text).unwrap_err().to_string();
    assert!(get_error("nobody", "text").contains("unknown recipient \"nobody\""));
    assert!(get_error("client0", &"x".repeat(MAX_TEXT_BYTES + 1)).contains("65536"));
    assert!(client.get_outbox_message(999).is_err());
}

#[test]
fn commands_work_concurrently_before_during_and_after_the_daemon() {
    let directory = create_directory();
    let client = LocalClient::new(directory.path());
    assert_input_errors(&client);
    let (stop, daemon, ids) = thread::scope(|scope| {
        let queue_messages = || (0..8).map(|_| client.queue_message("client0", "text").unwrap()).collect::<Vec<_>>();
        let senders: Vec<_> = (0..4).map(|_| scope.spawn(queue_messages)).collect();
        let (stop, daemon) = start_daemon(directory.path());
        (stop, daemon, senders.into_iter().flat_map(|sender| sender.join().unwrap()).collect::<BTreeSet<_>>())
    });
    assert_eq!(ids, (0..32).collect());
    wait_until_running(&client);
    assert_input_errors(&client);
    assert_eq!(client.queue_message("client0", &"\0".repeat(MAX_TEXT_BYTES)).unwrap(), 32);
    assert!(matches!(
        start_daemon(directory.path()).1.join().unwrap(),
        Err(DaemonError::Client(ClientError::Rounds(RoundsError::AlreadyRunning)))
    ));

    drop(stop);
    daemon.join().unwrap().unwrap();
    let status = client.get_status().unwrap();
    assert!(status.network.is_none());
    assert_eq!((client.list_outbox().unwrap().len(), status.unsent_message_count), (33, 33));
}

#[test]
fn the_api_requires_its_token_host_and_origin() {
    let directory = create_directory();
    let (stop, daemon) = start_daemon(directory.path());
    wait_until_running(&LocalClient::new(directory.path()));
    let api_file = File::open(directory.path().join(API_FILE)).unwrap();
    assert_eq!(api_file.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    let ApiEndpoint { address, token } = serde_json::from_reader(api_file).unwrap();

    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().into();
    let get_status_code = |token: &str, name: &str, value: &str| {
        let request =
            agent.get(format!("http://{address}/v1/inbox")).header("Authorization", format!("Bearer {token}"));
        request.header(name, value).call().unwrap().status().as_u16()
    };
    let own_origin = format!("http://{address}");
    assert_eq!(get_status_code(&token, "Origin", &own_origin), 200);
    assert_eq!(get_status_code(&token[1..], "Origin", &own_origin), 401);
    assert_eq!(get_status_code(&token, "Origin", "http://other.invalid"), 403);
    assert_eq!(get_status_code(&token, "Host", "other.invalid"), 403);

    for &(path, _, content) in page::ASSETS {
        let request = || agent.get(format!("http://{address}{path}"));
        let mut response = request().call().unwrap();
        assert!(response.headers()["content-security-policy"].as_bytes().starts_with(b"default-src 'none'"));
        assert_eq!(response.body_mut().read_to_string().unwrap(), content);
        assert_eq!(request().header("Host", "other.invalid").call().unwrap().status(), 403);
    }
    for route in ["conversations", "conversations/0/messages", "contacts", "notices", "page-links"] {
        assert_eq!(agent.get(format!("http://{address}/v1/{route}")).call().unwrap().status(), 401, "{route}");
    }

    let link = LocalClient::new(directory.path()).create_page_link().unwrap();
    assert!(!link.contains(&token));
    let login = format!(r#"{{"code": "{}"}}"#, link.split_once('#').unwrap().1);
    let log_in = |origin: &str, body: &str| {
        let request = agent.post(format!("http://{address}/v1/login")).header("Origin", origin);
        let mut response = request.content_type("application/json").send(body).unwrap();
        let value: serde_json::Value = serde_json::from_reader(response.body_mut().as_reader()).unwrap();
        value.get("error").map_or_else(|| Ok(value["token"].clone()), |_| Err(response.status().as_u16()))
    };
    assert_eq!(log_in("http://other.invalid", &login), Err(403));
    assert_eq!(log_in(&own_origin, "{"), Err(400));
    assert_eq!(log_in(&own_origin, &login.replace('}', r#", "unknown": 1}"#)), Err(422));
    assert_eq!(log_in(&own_origin, &login), Ok(token.into()));
    assert_eq!(log_in(&own_origin, &login), Err(401));
    drop((agent, stop));
    daemon.join().unwrap().unwrap();
}

#[test]
fn a_missing_client_is_named_and_not_created() {
    let parent = TempDir::new().unwrap();
    let directory = parent.path().join("absent");
    assert!(matches!(
        LocalClient::new(&directory).list_outbox(),
        Err(DaemonError::Client(ClientError::Keystore(KeystoreError::NotInitialized)))
    ));
    assert!(!directory.exists());
}

#[test]
fn a_restart_uses_the_stored_proxy() {
    let (directory, proxy) = (create_directory(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let server = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let [proxy_address, address] = [&proxy, &server].map(|listener| {
        listener.set_nonblocking(true).unwrap();
        listener.local_addr().unwrap().to_string()
    });
    let run_briefly = |options| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(run_daemon(directory.path(), options, async {})).unwrap();
        drop(runtime);
        LocalClient::new(directory.path()).get_status().unwrap().proxy_address
    };
    let socks5_address = Some(proxy_address);
    assert_eq!(
        run_briefly(DaemonOptions { socks5_address: socks5_address.clone(), ..Default::default() }),
        socks5_address
    );
    let endpoint = Endpoint { address, transport_key: ExchangeKey([9; 32]) };
    add_bootstrap_server(&open_environment(directory.path()).unwrap(), &endpoint).unwrap();
    let (stop, daemon) = start_daemon(directory.path());
    while proxy.accept().is_err() {
        assert!(server.accept().is_err() && !daemon.is_finished(), "the daemon did not use the proxy");
        thread::sleep(Duration::from_millis(10));
    }
    drop(stop);
    daemon.join().unwrap().unwrap();
    assert_eq!(run_briefly(DaemonOptions { removes_proxy: true, ..Default::default() }), None);
}

#[test]
fn client_that_may_have_had_a_proxy_runs_only_with_an_explicit_choice() {
    let start_and_stop_daemon = |directory: &TempDir, removes_proxy| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(run_daemon(directory.path(), DaemonOptions { removes_proxy, ..Default::default() }, async {}))
    };
    let (original, restored, copied) = (create_directory(), TempDir::new().unwrap(), TempDir::new().unwrap());
    start_and_stop_daemon(&original, false).unwrap();
    let backup = LocalClient::new(original.path()).create_backup().unwrap();
    let environment = qpost_runtime::open_directory_environment(restored.path()).unwrap();
    qpost_client::restore_backup(&environment, &backup, qpost_client::Passphrase::refuse_request).unwrap();
    std::fs::copy(original.path().join(IDENTITY_FILE), copied.path().join(IDENTITY_FILE)).unwrap();
    for name in ["messages.redb", "conversations.key"] {
        std::fs::remove_file(original.path().join(name)).unwrap();
    }
    for directory in [original, restored, copied] {
        LocalClient::new(directory.path()).list_outbox().unwrap();
        for _ in 0..2 {
            assert!(start_and_stop_daemon(&directory, false).unwrap_err().to_string().contains("--no-proxy"));
        }
        start_and_stop_daemon(&directory, true).unwrap();
        start_and_stop_daemon(&directory, false).unwrap();
    }
}

#[test]
fn api_does_not_share_the_thread_of_the_round_loop() {
    let directory = create_directory();
    // This future runs on the thread of the round loop, and blocks it.
    let request_inbox = async {
        tokio::task::yield_now().await;
        let ApiEndpoint { address, token } =
            serde_json::from_reader(File::open(directory.path().join(API_FILE)).unwrap()).unwrap();
        let config = ureq::Agent::config_builder().proxy(None).timeout_global(Some(Duration::from_secs(30)));
        let request = ureq::Agent::from(config.build()).get(format!("http://{address}/v1/inbox"));
        request.header("Authorization", format!("Bearer {token}")).call().unwrap();
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(run_daemon(directory.path(), DaemonOptions::default(), request_inbox)).unwrap();
}

#[test]
fn daemon_restarts_although_it_cannot_create_a_file() {
    let directory = create_directory();
    for _ in 0..2 {
        let (stop, daemon) = start_daemon(directory.path());
        wait_until_running(&LocalClient::new(directory.path()));
        drop(stop);
        daemon.join().unwrap().unwrap();
        std::fs::create_dir_all(directory.path().join("api.tmp")).unwrap();
    }
}

#[test]
fn unauthenticated_connections_are_evicted_at_the_limit() {
    use std::io::{Read, Write};
    use std::net::TcpStream;

    let directory = create_directory();
    let (stop, daemon) = start_daemon(directory.path());
    wait_until_running(&LocalClient::new(directory.path()));
    let ApiEndpoint { address, .. } =
        serde_json::from_reader(File::open(directory.path().join(API_FILE)).unwrap()).unwrap();
    let exchange_request = |mut stream: &TcpStream| {
        stream.write_all(format!("HEAD / HTTP/1.1\r\nHost: {address}\r\n\r\n").as_bytes())?;
        stream.read(&mut [0; 4096])
    };
    let streams = Vec::from_iter((0..256).map(|_| TcpStream::connect(address).unwrap()));
    thread::scope(|scope| {
        let command = scope.spawn(|| LocalClient::new(directory.path()).list_outbox());
        // Complete requests keep each connection from every timeout.
        while !command.is_finished() {
            streams.iter().for_each(|stream| drop(exchange_request(stream)));
        }
        command.join().unwrap().unwrap();
    });
    drop((streams, stop));
    daemon.join().unwrap().unwrap();
}

#[test]
fn client_that_has_run_survives_a_damaged_first_block() {
    let directory = create_directory();
    let (client, (stop, daemon)) = (LocalClient::new(directory.path()), start_daemon(directory.path()));
    wait_until_running(&client);
    client.queue_message("client0", "text").unwrap();
    drop(stop);
    daemon.join().unwrap().unwrap();
    for name in ["messages.redb", "conversations.key"] {
        open_environment(directory.path()).unwrap().disk.open_file(name).unwrap().write_at(0, &[7; 4096]).unwrap();
    }
    assert_eq!(client.search_messages("text", 9).unwrap().len(), 1);
}

#[test]
fn daemon_waits_for_space_to_store_its_proxy() {
    let directory = create_directory();
    LocalClient::new(directory.path()).get_status().unwrap();
    std::os::unix::fs::symlink("/dev/full", directory.path().join("reserved-space")).unwrap();
    let options = DaemonOptions { socks5_address: Some("127.0.0.1:1".into()), ..DaemonOptions::default() };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let result = runtime.block_on(run_daemon(directory.path(), options, async {}));
    assert!(result.is_ok(), "the daemon exits on a full disk: {result:?}");
}

#[test]
fn start_that_is_stopped_before_it_stores_its_proxy_prevents_a_direct_connection() {
    let directory = create_directory();
    LocalClient::new(directory.path()).get_status().unwrap();
    let run_briefly = |options| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(run_daemon(directory.path(), options, async {}))
    };
    let reserve_path = directory.path().join("reserved-space");
    std::os::unix::fs::symlink("/dev/full", &reserve_path).unwrap();
    run_briefly(DaemonOptions { socks5_address: Some("127.0.0.1:1".into()), ..DaemonOptions::default() }).unwrap();
    std::fs::remove_file(reserve_path).unwrap();
    let result = run_briefly(DaemonOptions::default());
    assert!(
        matches!(result, Err(DaemonError::Client(ClientError::UnknownProxy))),
        "the run without a proxy has {result:?}"
    );
    run_briefly(DaemonOptions { removes_proxy: true, ..DaemonOptions::default() }).unwrap();
    run_briefly(DaemonOptions::default()).unwrap();
}

#[test]
fn failed_first_start_on_a_damaged_store_leaves_no_empty_mirror() {
    let directory = create_directory();
    LocalClient::new(directory.path()).get_status().unwrap();
    std::fs::write(directory.path().join("messages.redb"), [7; 20_000]).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    assert!(runtime.block_on(run_daemon(directory.path(), DaemonOptions::default(), async {})).is_err());
    assert!(!directory.path().join("messages.redb.mirror").exists(), "an empty mirror remains");
}

#[test]
fn store_is_readable_while_the_daemon_waits_for_space_to_store_its_proxy() {
    let directory = create_directory();
    let client = LocalClient::new(directory.path());
    client.get_status().unwrap();
    std::os::unix::fs::symlink("/dev/full", directory.path().join("reserved-space")).unwrap();
    let options = DaemonOptions { socks5_address: Some("127.0.0.1:1".into()), ..DaemonOptions::default() };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let mut result = None;
    // The daemon first polls this while it waits.
    let read_inbox = async { result = Some(tokio::task::spawn_blocking(move || client.list_inbox(0)).await.unwrap()) };
    runtime.block_on(run_daemon(directory.path(), options, read_inbox)).unwrap();
    assert!(result.unwrap().unwrap().is_empty());
}

#[test]
fn store_is_readable_while_a_first_start_waits_for_space_to_publish_its_endpoint() {
    let directory = create_directory();
    let client = LocalClient::new(directory.path());
    client.get_status().unwrap();
    for name in [API_FILE, "api.tmp"] {
        std::os::unix::fs::symlink("/dev/full", directory.path().join(name)).unwrap();
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let mut result = None;
    let read_inbox = async { result = Some(tokio::task::spawn_blocking(move || client.list_inbox(0)).await.unwrap()) };
    // With port 0, the daemon would read the endless file for the port of the previous run.
    let port = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
    let options = DaemonOptions { port, ..DaemonOptions::default() };
    runtime.block_on(run_daemon(directory.path(), options, read_inbox)).unwrap();
    assert!(result.unwrap().unwrap().is_empty());
}

#[test]
fn recovery_needs_the_token_and_accepts_more_than_the_body_limit_of_other_routes() {
    let directory = create_directory();
    let (client, _daemon) = (LocalClient::new(directory.path()), start_daemon(directory.path()));
    wait_until_running(&client);
    (0..10).for_each(|_| _ = client.queue_message("client0", &"x".repeat(MAX_TEXT_BYTES)).unwrap());
    let backup = client.create_backup().unwrap();
    assert!(matches!(client.recover_mail(backup[1..].to_vec(), None), Err(DaemonError::Refused { status: 400, .. })));
    assert_eq!(client.recover_mail(backup, None).unwrap().recovered_cell_count, 0);
    let endpoint: ApiEndpoint = serde_json::from_reader(File::open(directory.path().join(API_FILE)).unwrap()).unwrap();
    let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
    let result = agent.post(format!("http://{}/v1/recover", endpoint.address)).send_empty();
    assert!(matches!(result, Err(ureq::Error::StatusCode(401))));
    let request = agent.get(format!("http://{}/v1/backup", endpoint.address));
    let response = request.header("Authorization", format!("Bearer {}", endpoint.token)).call().unwrap();
    assert_eq!(response.headers()["Backup-Key-Id"], client.get_status().unwrap().backups.keys[0].id.to_string());
}
