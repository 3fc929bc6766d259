//! The lock and the wipe.

use std::fs;

use qpost_client::{Identity, Passphrase};

use super::*;

/// The routes that a locked daemon serves.
const OPEN_ROUTES: [&str; 7] = ["lock", "login", "page-links", "resume", "stop", "unlock", "wipe"];

fn create_passphrase(text: &str) -> Passphrase {
    Passphrase::new(text).unwrap()
}

/// Gives the running client in `directory` the passphrase `new_text` instead of `old_text`.
fn replace_passphrase(directory: &Path, old_text: &str, new_text: &str) {
    let identity = Identity::unlock(&open_environment(directory).unwrap(), || Passphrase::new(old_text)).unwrap();
    change_directory_passphrase(directory, &identity, Some(&create_passphrase(new_text))).unwrap();
    let client = LocalClient::new(directory);
    client.load_identity(|| Passphrase::new(new_text)).unwrap();
    client.reload_identity(Some(&create_passphrase(new_text))).unwrap();
}

/// Returns each path that a source file of this crate routes, with 0 for its parameters.
fn list_routes() -> BTreeSet<String> {
    let paths = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/src")).unwrap().map(|entry| entry.unwrap().path());
    let source = String::from_iter(paths.filter(|path| path.is_file()).map(|path| fs::read_to_string(path).unwrap()));
    let routes = source.split("\"/v1/").skip(1).map(|rest| rest.split('"').next().unwrap().replace("{route}", "inbox"));
    let replace_parameters = |route: String| {
        Vec::from_iter(route.split('/').map(|part| if part.starts_with('{') { "0" } else { part })).join("/")
    };
    routes.map(replace_parameters).collect()
}

#[test]
fn locked_daemon_refuses_every_other_route_and_any_substituted_identity() {
    let (directory, other_directory) = (create_directory(), create_directory());
    let (root, client) = (directory.path(), LocalClient::new(directory.path()));
    let (stop, daemon) = start_daemon(root);
    wait_until_running(&client);
    assert!(client.lock_client().unwrap_err().to_string().contains("no passphrase"));
    let read_identity = |root: &Path| fs::read(root.join(IDENTITY_FILE)).unwrap();
    let plain_identity = read_identity(root);
    replace_passphrase(root, "", "old");
    replace_passphrase(other_directory.path(), "", "old");
    let old_identity = read_identity(root);
    replace_passphrase(root, "old", "new");
    assert!(client.lock_client().unwrap().is_locked);

    let ApiEndpoint { address, token } = serde_json::from_reader(File::open(root.join(API_FILE)).unwrap()).unwrap();
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().into();
    let routes = list_routes();
    assert!(routes.len() > 40 && routes.contains("recover") && routes.contains("inbox/0/file/content"));
    for route in routes.iter().filter(|route| !OPEN_ROUTES.contains(&route.as_str())) {
        for method in ["GET", "POST", "PUT", "DELETE"] {
            let request = ureq::http::Request::builder().method(method).uri(format!("http://{address}/v1/{route}"));
            let request = request.header("Authorization", format!("Bearer {token}")).header("Qpost-Activity", "1");
            assert_eq!(agent.run(request.body(()).unwrap()).unwrap().status(), 423, "{method} {route}");
        }
    }

    let current_identity = read_identity(root);
    for content in [plain_identity, old_identity, read_identity(other_directory.path()), current_identity] {
        fs::write(root.join(IDENTITY_FILE), content).unwrap();
        assert_eq!(client.unlock_client(&create_passphrase("old")).unwrap_err().to_string(), "wrong passphrase");
    }
    assert!(!client.unlock_client(&create_passphrase("new")).unwrap().is_locked);
    client.list_inbox(0).unwrap();
    drop(stop);
    daemon.join().unwrap().unwrap();
}

#[test]
fn wipe_overwrites_the_links_of_a_running_client_and_spares_other_files() {
    let (directory, drive) = (create_directory(), TempDir::new().unwrap());
    let (root, client) = (directory.path(), LocalClient::new(directory.path()));
    fs::rename(root.join(IDENTITY_FILE), drive.path().join(IDENTITY_FILE)).unwrap();
    std::os::unix::fs::symlink(drive.path().join(IDENTITY_FILE), root.join(IDENTITY_FILE)).unwrap();
    let (_stop, daemon) = start_daemon(root);
    wait_until_running(&client);
    client.queue_message("client0", "secret").unwrap();
    // A link keeps the blocks, as a file system does after a removal.
    let names = Vec::from_iter(fs::read_dir(root).unwrap().map(|entry| entry.unwrap().file_name()));
    let link_path = |name| drive.path().join(name).with_added_extension("link");
    names.iter().for_each(|name| fs::hard_link(root.join(name).canonicalize().unwrap(), link_path(name)).unwrap());
    fs::write(root.join("notes.txt"), "unrelated").unwrap();

    let shared_content = fs::read(root.join(DIRECTORY_FILE)).unwrap();
    let report = wipe_client(root).unwrap();
    daemon.join().unwrap().unwrap();
    assert_eq!((report.remaining_paths, report.is_still_open), (vec![root.join("notes.txt")], false));
    assert!(names.len() > 8 && !drive.path().join(IDENTITY_FILE).exists());
    for name in &names {
        // Another client can share that public file.
        let is_zeroed = fs::read(link_path(name)).unwrap().iter().all(|&byte| byte == 0);
        assert_eq!(is_zeroed, name != DIRECTORY_FILE, "{name:?}");
    }
    assert!(fs::read(drive.path().join(DIRECTORY_FILE).with_added_extension("link")).unwrap() == shared_content);
    assert!(wipe_client(root).is_err());
}

#[test]
fn wipe_overwrites_each_downloaded_file_except_a_directory_with_another_link() {
    use std::io::Read;

    for has_links in [false, true] {
        let (directory, drive) = (create_directory(), TempDir::new().unwrap());
        let open_file = |&name| {
            fs::write(directory.path().join(name), "content").unwrap();
            has_links.then(|| fs::hard_link(directory.path().join(name), drive.path().join(name)).unwrap());
            (name, File::open(directory.path().join(name)).unwrap())
        };
        let files = Vec::from_iter(qpost_client::file_names::DOWNLOADED_FILES.iter().map(open_file));
        wipe_client(directory.path()).unwrap().check_completion().unwrap();
        for (name, mut file) in files {
            let (is_shared, mut content) =
                (has_links && [DIRECTORY_FILE, "directory-recent.bin"].contains(&name), [1; 7]);
            file.read_exact(&mut content).unwrap();
            assert_eq!(&content, if is_shared { b"content" } else { &[0; 7] }, "{name}");
        }
    }
}

#[test]
fn wipe_knows_each_file_that_a_client_can_have() {
    let (directory, mut paths) = (create_directory(), Vec::new());
    for name in ["client", "daemon", "keystore", "rounds", "store"] {
        paths.push(Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../qpost-{name}/src")));
    }
    while let Some(path) = paths.pop() {
        paths.extend(fs::read_dir(&path).into_iter().flatten().map(|entry| entry.unwrap().path()));
        for rest in fs::read_to_string(&path).unwrap_or_default().split("_FILE: &str = \"").skip(1) {
            fs::write(directory.path().join(rest.split('"').next().unwrap()), "content").unwrap();
        }
    }
    assert!(fs::read_dir(directory.path()).unwrap().count() > 25);
    assert_eq!(wipe_client(directory.path()).unwrap().remaining_paths, [] as [&Path; 0]);
    assert!(!directory.path().exists());
}

#[test]
fn unlock_succeeds_after_a_removal_of_the_passphrase_that_the_daemon_has_missed() {
    let directory = create_directory();
    let (root, client) = (directory.path(), LocalClient::new(directory.path()));
    let (stop, daemon) = start_daemon(root);
    wait_until_running(&client);
    replace_passphrase(root, "", "old");
    client.lock_client().unwrap();
    let identity = Identity::unlock(&open_environment(root).unwrap(), || Passphrase::new("old")).unwrap();
    change_directory_passphrase(root, &identity, None).unwrap();
    let status = client.unlock_client(&create_passphrase("old")).unwrap();
    assert!(!status.is_locked && !status.has_passphrase);
    drop(stop);
    daemon.join().unwrap().unwrap();
}

#[test]
fn lock_during_the_check_of_a_passphrase_keeps_the_client_locked() {
    use std::io::{Read, Write};

    let directory = create_directory();
    let (root, client) = (directory.path(), LocalClient::new(directory.path()));
    let (stop, daemon) = start_daemon(root);
    wait_until_running(&client);
    replace_passphrase(root, "", "words");
    client.lock_client().unwrap();
    let ApiEndpoint { address, token } = serde_json::from_reader(File::open(root.join(API_FILE)).unwrap()).unwrap();
    let body = r#"{"passphrase": "words"}"#;
    let headers = format!("Host: {address}\r\nAuthorization: Bearer {token}\r\nContent-Length: {}", body.len());
    let headers = format!("{headers}\r\nContent-Type: application/json\r\nConnection: close");
    // The daemon checks one per second, so all have arrived once the first is answered.
    let mut streams = [(); 3].map(|()| {
        let mut stream = std::net::TcpStream::connect(address).unwrap();
        stream.write_all(format!("POST /v1/unlock HTTP/1.1\r\n{headers}\r\n\r\n{body}").as_bytes()).unwrap();
        stream
    });
    streams[0].read_to_end(&mut Vec::new()).unwrap();
    client.lock_client().unwrap();
    streams[1..].iter_mut().for_each(|stream| _ = stream.read_to_end(&mut Vec::new()).unwrap());
    assert!(client.get_lock_status().unwrap().is_locked, "S640");
    assert!(!client.unlock_client(&create_passphrase("words")).unwrap().is_locked);
    drop(stop);
    daemon.join().unwrap().unwrap();
}

#[test]
fn exiting_daemon_serves_its_page_but_no_mail() {
    for route in ["stop", "wipe"] {
        let directory = create_directory();
        let (root, client) = (directory.path(), LocalClient::new(directory.path()));
        let (_stop, daemon) = start_daemon(root);
        wait_until_running(&client);
        let ApiEndpoint { address, token } = serde_json::from_reader(File::open(root.join(API_FILE)).unwrap()).unwrap();
        let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().into();
        let get_status_code = |path| {
            let request =
                agent.get(format!("http://{address}{path}")).header("Authorization", format!("Bearer {token}"));
            request.call().ok().map(|response| response.status().as_u16())
        };
        let start = Instant::now();
        client.call_daemon::<()>(route, Some(&[])).unwrap();
        while let (Some(page_code), Some(inbox_code)) = (get_status_code("/"), get_status_code("/v1/inbox")) {
            assert_eq!((page_code, inbox_code), (200, 423));
            thread::sleep(Duration::from_millis(20));
        }
        // A slow machine only lengthens this time.
        assert!(start.elapsed() >= Duration::from_millis(1500), "{route}");
        daemon.join().unwrap().unwrap();
    }
}
