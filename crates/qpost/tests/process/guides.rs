//! Builds a network with exactly the commands in the `sh` blocks of the organizer's and the volunteer's
//! guides. Each participant has its own working directory, and only example values are replaced.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command};

use tempfile::TempDir;

use crate::operations::fetch_page;
use crate::support::{PROGRAM, list_strings, lock_network, print_log_tail, query_json, run_successfully, wait_until};

const GUIDES: [&str; 2] = ["organizer.md", "volunteer.md"];

struct Deployment {
    root: TempDir,
    commands: Vec<String>,
    used_commands: BTreeSet<String>,
    daemons: Vec<(String, Child)>,
    base_port: u16,
}

fn read_guide_commands() -> Vec<String> {
    let read_guide = |name| fs::read_to_string(format!("{}/../../docs/{name}", env!("CARGO_MANIFEST_DIR")));
    let text: String = GUIDES.iter().map(|name| read_guide(name).expect("the guide exists")).collect();
    text.split("```").filter_map(|block| block.strip_prefix("sh\n")).flat_map(str::lines).map(String::from).collect()
}

impl Deployment {
    fn get_directory(&self, host: &str) -> PathBuf {
        let directory = self.root.path().join(host);
        fs::create_dir_all(&directory).expect("the directory is created");
        directory
    }

    /// Returns the one documented command that contains `pattern`, with `replacements` applied.
    fn create_command(&mut self, host: &str, pattern: &str, replacements: &[(&str, &str)]) -> Command {
        let matches: Vec<&String> = self.commands.iter().filter(|line| line.contains(pattern)).collect();
        let [line] = matches[..] else { panic!("{pattern:?} matches {matches:?}") };
        self.used_commands.insert(line.clone());
        let line = replacements.iter().fold(line.clone(), |line, (example, value)| {
            assert!(line.contains(example), "{example:?} is not in {line:?}");
            line.replace(example, value)
        });
        let mut command = Command::new("sh");
        command.args(["-c", &line.replacen("qpost", "exec \"$0\"", 1), PROGRAM]).current_dir(self.get_directory(host));
        command.env("XDG_STATE_HOME", self.get_directory(host).join("state"));
        if host == "office" {
            command.envs([("QPOST_PASSPHRASE", "guide"), ("QPOST_NEW_PASSPHRASE", "guide")]);
        } else {
            command.env("QPOST_NO_PASSPHRASE", "1");
        }
        command
    }

    fn run_command(&mut self, host: &str, pattern: &str, replacements: &[(&str, &str)]) -> String {
        run_successfully(&mut self.create_command(host, pattern, replacements))
    }

    fn start_daemon(&mut self, host: &str, pattern: &str) {
        let log = File::create(self.get_directory(host).join("log")).expect("the log is created");
        let output = log.try_clone().expect("the log is opened");
        let child = self.create_command(host, pattern, &[]).stdout(output).stderr(log).spawn();
        let child = child.expect("the daemon starts");
        self.daemons.push((host.to_owned(), child));
    }

    fn move_file(&self, source: &str, destination_host: &str, name: &str) {
        fs::rename(self.root.path().join(source), self.get_directory(destination_host).join(name))
            .expect("the file is moved");
    }

    fn init_server(&mut self, index: u16) -> String {
        let (host, address) = (format!("volunteer{index}"), format!("127.0.0.1:{}", self.base_port + index));
        self.run_command("office", "invite-server", &[("Harbor Library", &format!("Operator {}", index / 2))]);
        self.move_file("office/invitation.txt", &host, "invitation.txt");
        self.run_command(&host, ":7400 invitation.txt", &[("relay.example.org:7400", &address)]);
        self.set_listen_address(&host, &address);
        host
    }

    fn set_listen_address(&self, host: &str, address: &str) {
        fs::write(self.get_directory(host).join("server/server.toml"), format!("listen_address = {address:?}\n"))
            .expect("the configuration is written");
    }

    fn start_client(&mut self, name: &str) {
        self.run_command(name, "client init", &[("ana", name)]);
        self.start_daemon(name, "client run");
    }

    fn wait_for_help(&mut self, host: &str) {
        wait_until(&format!("{host} is helping"), || {
            self.run_command(host, "server status", &[]).contains("is helping")
        });
    }

    fn submit_order(&mut self, pattern: &str) {
        // Short epochs make a new server a key holder within the test.
        let replacements = [("--retention-rounds", "--epoch-rounds 5 --retention-rounds")];
        self.submit_order_with(pattern, if pattern == "set-parameters" { &replacements } else { &[] });
    }

    fn submit_order_with(&mut self, pattern: &str, replacements: &[(&str, &str)]) {
        self.run_command("office", pattern, replacements);
        self.move_file("office/order.txt", "online", "order.txt");
        self.run_command("online", "network submit", &[]);
    }

    fn query_server_status(&self, host: &str) -> serde_json::Value {
        query_json(&self.get_directory(host), "server status --dir server")
    }
}

impl Drop for Deployment {
    fn drop(&mut self) {
        for (host, child) in &mut self.daemons {
            let _ = child.kill().and_then(|()| child.wait());
            print_log_tail(&self.root.path().join(host).join("log"));
        }
    }
}

fn found_network(deployment: &mut Deployment) {
    deployment.run_command("office", "qpost plan", &[]);
    deployment.run_command("office", "network create", &[]);
    let founders: Vec<String> = (0..10).map(|index| deployment.init_server(index)).collect();
    for host in &founders {
        deployment.move_file(&format!("{host}/server/admission.txt"), "office/admissions", &format!("{host}.txt"));
    }
    deployment.run_command("office", "network found", &[("5000", "4"), ("seconds 60", "seconds 1")]);
    deployment.run_command("office", "export-genesis", &[]);
    let read_file = |name| fs::read(deployment.get_directory("office").join(name)).expect("the genesis exists");
    let genesis = read_file("genesis.txt");
    assert_eq!(genesis, read_file("genesis-copy.txt"));
    for host in &founders {
        fs::write(deployment.get_directory(host).join("genesis.txt"), &genesis).expect("the genesis is copied");
        deployment.run_command(host, "install-genesis", &[]);
        deployment.start_daemon(host, "server run");
    }
    deployment.wait_for_help("volunteer0");
    let names = format!("localhost:{}", deployment.base_port);
    deployment.submit_order_with("set-rendezvous", &[("meet.example.org:7400 meet.example.net:7400", &names)]);
}

fn add_clients(deployment: &mut Deployment) {
    deployment.run_command("office", "invite-client ", &[]);
    deployment.run_command("office", "network reissue", &[]);
    deployment.move_file("office/ana-reissued.txt", "ana", "ana.txt");
    deployment.start_client("ana");

    let office = deployment.get_directory("office");
    fs::write(office.join("reporters.csv"), "Name,Desk\r\nben,Politics\r\n").expect("the roster is written");
    deployment.run_command("office", "invite-clients", &[]);
    let invitations = fs::read_to_string(office.join("invitations.csv")).expect("the invitations exist");
    let token = invitations.lines().find_map(|row| row.strip_prefix("ben,Politics,")).expect("ben has an invitation");
    fs::write(deployment.get_directory("ben").join("ben.txt"), token).expect("the invitation is copied");
    deployment.start_client("ben");
}

fn add_mailboxes(deployment: &mut Deployment) {
    deployment.run_command("ben", "request-mailboxes", &[]);
    deployment.move_file("ben/request.txt", "office", "request.txt");
    deployment.submit_order("add-mailboxes");
    let directory = deployment.get_directory("ben");
    wait_until("ben has 4 mailboxes", || query_json(&directory, "client status --dir client")["cells_per_round"] == 4);
}

fn monitor_network(deployment: &mut Deployment) {
    deployment.run_command("office", "authorize-monitor", &[]);
    deployment.move_file("office/monitor.txt", "online", "monitor.txt");
    wait_until("the epoch includes the newcomer", || {
        let output = deployment.run_command("online", "network status ", &[]);
        output.contains("is delivering mail") && output.contains("from 11 of the epoch's 11 servers")
    });
    deployment.start_daemon("online", "status-page");
    let read_log = || fs::read_to_string(deployment.get_directory("online").join("log")).expect("the log exists");
    wait_until("the page listens", || read_log().ends_with('\n'));
    let page = fetch_page(read_log().trim_start_matches("Open "));
    assert!(page.contains("<svg") && !page.contains(">ana") && !page.contains("arrived"), "{page}");

    fs::copy(
        deployment.get_directory("online").join("members.txt"),
        deployment.get_directory("office").join("members.txt"),
    )
    .expect("the members file is copied");
    assert!(deployment.run_command("office", "import-members", &[]).contains("11 current servers"));
}

fn add_operator(deployment: &mut Deployment) {
    deployment.run_command("office", "invite-operator ", &[]);
    let office = deployment.get_directory("office");
    fs::write(office.join("operators.csv"), "Operator,Servers\nCity College,2\nUnion,1\n")
        .expect("the sheet is written");
    deployment.run_command("office", "invite-operators", &[]);
    let grants = fs::read_to_string(office.join("grants.csv")).expect("the grants exist");
    assert!(grants.contains("Union,1,qpost-operator-grant:") && !grants.contains("College"), "{grants}");

    deployment.move_file("office/grant.txt", "college", "grant.txt");
    let endpoint = deployment.query_server_status("volunteer0")["endpoint"].take();
    fs::write(deployment.get_directory("college").join("endpoint.txt"), endpoint.as_str().expect("a token"))
        .expect("the endpoint is written");
    for (pattern, example, port) in
        [("--slot", "relay.example.org:7400", 11), ("set-address", "relay2.example.org:7400", 12)]
    {
        let address = format!("127.0.0.1:{}", deployment.base_port + port);
        for (_, mut child) in deployment.daemons.extract_if(.., |(host, _)| host == "college") {
            child.kill().and_then(|()| child.wait()).expect("the server ends");
        }
        deployment.run_command("college", pattern, &[(example, &address)]);
        deployment.set_listen_address("college", &address);
        deployment.start_daemon("college", "server run");
        wait_until("the epoch has the address", || {
            let status = query_json(&deployment.get_directory("online"), "network status monitor.txt");
            list_strings(&status["servers"], "address").contains(&&*address)
        });
    }
}

#[test]
fn guides_build_a_network_that_admits_and_revokes() {
    let _lock = lock_network();
    let mut deployment = Deployment {
        root: tempfile::tempdir().unwrap(),
        commands: read_guide_commands(),
        used_commands: BTreeSet::new(),
        daemons: Vec::new(),
        base_port: qpost_admin::find_free_ports(13).unwrap(),
    };
    found_network(&mut deployment);
    add_clients(&mut deployment);

    let newcomer = deployment.init_server(10);
    deployment.start_daemon(&newcomer, "server run");
    deployment.move_file(&format!("{newcomer}/server/admission.txt"), "office", "admission.txt");
    deployment.run_command("office", "confirm-server", &[]);
    deployment.wait_for_help(&newcomer);
    assert_eq!(deployment.query_server_status(&newcomer)["status"]["member_count"], 11);

    for (sender, recipient) in [("ana", "ben"), ("ben", "ana")] {
        wait_until("the client knows its contact", || {
            query_json(&deployment.get_directory(sender), "client status --dir client")["directory_length"] == 2
        });
        deployment.run_command(sender, "qpost send", &[("ben", recipient), ("600", "60")]);
    }
    for (sender, recipient) in [("ana", "ben"), ("ben", "ana")] {
        let output = deployment.run_command(recipient, "qpost inbox", &[("600", "60")]);
        assert!(output.contains(sender) && output.contains("I have arrived."), "{output}");
    }

    add_mailboxes(&mut deployment);
    deployment.submit_order("set-parameters");
    monitor_network(&mut deployment);
    deployment.run_command("office", "network passphrase", &[]);
    add_operator(&mut deployment);
    deployment.submit_order("revoke --dir organizer --client");
    deployment.submit_order("revoke --dir organizer --server");
    wait_until("the server is removed", || {
        deployment.query_server_status("volunteer0")["status"]["member_count"] == 10
    });
    wait_until("the revoked server stops helping", || deployment.query_server_status(&newcomer)["is_helping"] == false);
    deployment.run_command("office", "authorize-revoker", &[]);
    deployment.move_file("office/revoker.txt", "online", "revoker.txt");
    deployment.run_command("online", "revoke-online", &[]);
    let path = deployment.get_directory("online").join("members.txt");
    let members: qpost_admin::monitor::MembersFile = qpost_admin::load_token(path.to_str().unwrap()).unwrap();
    assert!(
        members.admissions.revoked.clients.iter().any(|client| client.name == "ben"),
        "the file lacks the revocation"
    );
    for log_path in ["ana", "ben"].map(|name| deployment.get_directory(name).join("log")) {
        wait_until("the client is refused", || fs::read_to_string(&log_path).unwrap().contains("revoked"));
    }

    let listing = deployment.run_command("office", "network list", &[]);
    assert!(listing.contains("revoking   ana") && listing.contains("joined     ben"), "{listing}");
    deployment.run_command("online", "network status ", &[]);
    deployment.move_file("online/members.txt", "office", "members.txt");
    deployment.run_command("office", "import-members", &[]);
    assert!(deployment.run_command("office", "network list", &[]).contains("revoked    ana"));
    let registry = deployment.run_command("office", "network list", &[("list", "list --json")]);
    let registry: serde_json::Value = serde_json::from_str(&registry).unwrap();
    assert_eq!(
        list_strings(&registry["servers"], "state")[9..],
        ["confirmed", "revoked", "revoked", "revoked", "invited"]
    );
    deployment.submit_order("--online-keys");
    let log_path = deployment.get_directory("ben").join("log");
    wait_until("the client is suspended", || fs::read_to_string(&log_path).unwrap().contains("suspended"));
    deployment.submit_order("network reinstate");
    wait_until("the client is reinstated", || {
        let status = query_json(&deployment.get_directory("ben"), "client status --dir client");
        status["is_revoked"] == false && status["network"].get("problem") == Some(&serde_json::Value::Null)
    });
    assert_eq!(deployment.used_commands, deployment.commands.iter().cloned().collect());
}
