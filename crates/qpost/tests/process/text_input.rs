//! Texts and passphrases from terminals, pipes and files, and the results that commands report.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Output, Stdio};

use nix::sys::termios::tcgetattr;
use tempfile::TempDir;

use crate::localnet::NetworkDirectory;
use crate::stored_formats::copy_stored_directories;
use crate::support::{
    KillOnDrop, PROGRAM, create_command, list_strings, lock_network, query_json, run_qpost, run_successfully,
    wait_until,
};

/// Returns a directory with a stopped `client` that has no passphrase, and knows `client0`.
pub fn create_stopped_client() -> TempDir {
    let directory = copy_stored_directories("0.2.0");
    let mut command = create_command(directory.path(), "client passphrase --dir client --remove");
    run_successfully(command.env("QPOST_PASSPHRASE", "stored format test"));
    directory
}

fn find_texts(root: &Path, word: &str) -> Vec<String> {
    let results = query_json(root, &format!("search --dir client {word}"));
    list_strings(&results, "text").into_iter().map(str::to_owned).collect()
}

fn run_script(root: &Path, script: &str) -> Output {
    let script = script.replace("SEND", "\"$0\" send --dir client client0");
    Command::new("sh")
        .args(["-c", &script, PROGRAM])
        .current_dir(root)
        .stdin(Stdio::null())
        .output()
        .expect("sh starts")
}

/// Types `input` at the prompt of `send`, and returns whether it succeeds.
fn send_from_terminal(root: &Path, input: &str) -> io::Result<bool> {
    let terminal = nix::pty::openpty(None, None)?;
    let (mut master, expected_flags) = (File::from(terminal.master), tcgetattr(&terminal.slave)?.local_flags);
    let mut command = create_command(root, "send --dir client client0");
    let mut child = command.stdin(terminal.slave.try_clone()?).stdout(Stdio::null()).stderr(Stdio::piped()).spawn()?;
    BufReader::new(child.stderr.as_mut().expect("stderr is piped")).read_line(&mut String::new())?;
    let mut echo = master.try_clone()?;
    std::thread::spawn(move || io::copy(&mut echo, &mut io::sink()));
    master.write_all(input.as_bytes())?;
    let status = child.wait()?;
    assert_eq!(tcgetattr(&terminal.slave)?.local_flags, expected_flags);
    Ok(status.success())
}

#[test]
fn line_from_a_terminal_is_whole_or_refused() {
    let (directory, line) = (create_stopped_client(), "paragraph שלום ".repeat(1000));
    let root = directory.path();
    assert!(send_from_terminal(root, &format!("{line}é\x7f\rkilled\x15last word \x17line\r\x04")).unwrap());
    assert!(!send_from_terminal(root, &format!("{}\r\x04", line.repeat(10))).unwrap());
    assert!(find_texts(root, "paragraph") == [format!("{line}\nlast line\n")]);
    assert!(!send_from_terminal(root, "interrupted\r\x03\x04").unwrap());
}

#[test]
fn text_of_a_slow_pipe_is_sent_or_refused() {
    let directory = create_stopped_client();
    let root = directory.path();
    for wrapper in ["", "timeout 60"] {
        let output = run_script(root, &format!("(sleep 2; echo report) | {wrapper} SEND note"));
        assert!(String::from_utf8_lossy(&output.stderr).contains("nothing was queued"), "{output:?}");
    }
    assert!(run_script(root, "(sleep 1; echo report) | SEND -").status.success());
    assert_eq!(find_texts(root, "report"), ["report\n"]);

    // A caller may keep the pipe open without writing to it.
    let mut child = create_command(root, "send --dir client client0 note").stdin(Stdio::piped()).spawn().unwrap();
    let _input = child.stdin.take();
    assert!(child.wait().unwrap().success());
}

#[test]
fn failure_after_queueing_states_that_the_message_is_queued() {
    let directory = create_stopped_client();
    let output = run_script(directory.path(), "SEND report > /dev/full");
    assert_eq!(find_texts(directory.path(), "report"), ["report"]);
    assert!(String::from_utf8_lossy(&output.stderr).contains("is queued"), "{output:?}");
}

#[test]
fn passphrase_file_is_used_whole_or_refused() {
    let directory = create_stopped_client();
    let root = directory.path();
    let set_passphrase = |content: &str| {
        fs::write(root.join("words"), content).unwrap();
        create_command(root, "client passphrase --dir client")
            .env("QPOST_NEW_PASSPHRASE_FILE", "words")
            .output()
            .unwrap()
    };
    assert!(String::from_utf8_lossy(&set_passphrase("maple\norbit\n").stderr).contains("one line"));
    for content in ["maple orbit \r\n", "maple\rorbit\r"] {
        assert!(String::from_utf8_lossy(&set_passphrase(content).stderr).contains("ends with a space"), "{content:?}");
    }
    assert!(set_passphrase("\u{feff}maple orbit\r\n\r\n").status.success());
    for (variable, value) in [("QPOST_PASSPHRASE", "maple orbit"), ("QPOST_PASSPHRASE_FILE", "words")] {
        run_successfully(create_command(root, "inbox --dir client").env(variable, value));
    }
}

#[test]
fn wait_for_delivery_covers_earlier_messages_and_no_argument_has_the_login_link() {
    let (_lock, directory) = (lock_network(), NetworkDirectory(tempfile::tempdir().unwrap()));
    let (root, sender) = (directory.0.path(), "--dir net/clients/client0");
    run_qpost(root, "localnet up --dir net --servers 10 --clients 3 --round-seconds 1");
    run_qpost(root, &format!("send {sender} client1 {}", qpost_fixtures::create_random_text("x", 40_000)));
    run_qpost(root, &format!("send {sender} client2 short --wait delivered --timeout 120"));
    let undelivered_count = query_json(root, &format!("client status {sender}"))["undelivered_message_count"].as_u64();

    fs::write(root.join("xdg-open"), "#!/bin/sh\nprintf %s \"$1\" > argument\n").unwrap();
    fs::set_permissions(root.join("xdg-open"), fs::Permissions::from_mode(0o700)).unwrap();
    let link = run_successfully(create_command(root, &format!("web {sender} --open")).env("PATH", root));
    let argument = fs::read_to_string(root.join("argument")).unwrap();
    assert_eq!((undelivered_count, argument.contains('#')), (Some(0), false));
    assert!(fs::read_to_string(&argument).unwrap().contains(link.trim()));
    assert_eq!(fs::metadata(&argument).unwrap().permissions().mode() & 0o077, 0);
}

#[test]
fn passphrase_change_keeps_a_hard_linked_copy_and_follows_a_symbolic_link() {
    for (link_command, is_copy_changed) in [("ln", false), ("ln -sr", true)] {
        let directory = create_stopped_client();
        let root = directory.path();
        let script = format!("cp -r client copy && {link_command} -f copy/identity.key client/identity.key");
        assert!(run_script(root, &script).status.success());
        run_successfully(create_command(root, "client passphrase --dir client").env("QPOST_NEW_PASSPHRASE", "words"));
        for (name, is_changed) in [("client", true), ("copy", is_copy_changed)] {
            let mut command = create_command(root, &format!("inbox --dir {name}"));
            assert_eq!(command.output().unwrap().status.success(), !is_changed);
            run_successfully(command.env("QPOST_PASSPHRASE", "words"));
        }
    }
}

#[test]
fn first_run_pads_the_files_of_a_released_client() {
    let directory = copy_stored_directories("0.2.0");
    let root = directory.path();
    let create_unlocked_command = |arguments| {
        let mut command = create_command(root, arguments);
        command.env("QPOST_PASSPHRASE", "stored format test");
        command
    };
    // This proxy never answers, so the client reaches no stored address.
    let proxy = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let arguments = format!("client run --dir client --socks5 {}", proxy.local_addr().unwrap());
    let daemon = KillOnDrop(create_unlocked_command(&arguments).stderr(Stdio::null()).spawn().unwrap());
    wait_until("the daemon listens", || root.join("client/api.json").exists());
    drop(daemon);
    let lengths =
        ["identity.key", "requests.state"].map(|name| root.join("client").join(name).metadata().unwrap().len());
    assert!(lengths[0] > 128 << 10 && lengths[1] == 4 << 20, "{lengths:?}");
    assert!(run_successfully(&mut create_unlocked_command("inbox --dir client")).contains("Stored by release"));
}

#[test]
fn passphrase_change_of_a_read_only_identity_has_a_true_result() {
    let directory = create_stopped_client();
    // The superuser would ignore the mode.
    let script = r#"chmod 400 client/identity.key
        [ "$(id -u)" != 0 ] || prefix="setpriv --bounding-set=-dac_override --inh-caps=-dac_override"
        QPOST_NEW_PASSPHRASE=words $prefix "$0" client passphrase --dir client"#;
    let output = run_script(directory.path(), script);
    let is_changed = !create_command(directory.path(), "inbox --dir client").output().unwrap().status.success();
    assert_eq!(output.status.success(), is_changed, "{output:?}");
}

#[test]
fn end_of_file_key_before_the_prompt_ends_the_text() {
    let (directory, terminal) = (create_stopped_client(), nix::pty::openpty(None, None).unwrap());
    let mut master = File::from(terminal.master);
    master.write_all(b"report\r\x04!").unwrap();
    // The echo shows that the terminal has processed the input.
    BufReader::new(&master).read_until(b'!', &mut Vec::new()).unwrap();
    let mut command = create_command(directory.path(), "send --dir client client0");
    let mut child = KillOnDrop(command.stdin(terminal.slave).spawn().unwrap());
    wait_until("send exits", || child.0.try_wait().unwrap().is_some());
    assert_eq!(find_texts(directory.path(), "report"), ["report\n"]);
}

#[test]
fn passphrase_change_erases_the_identity_of_a_released_client() {
    let directory = copy_stored_directories("0.2.0");
    let old_file = File::open(directory.path().join("client/identity.key")).unwrap();
    let mut command = create_command(directory.path(), "client passphrase --dir client");
    run_successfully(command.env("QPOST_PASSPHRASE", "stored format test").env("QPOST_NEW_PASSPHRASE", "words"));
    assert!(BufReader::new(old_file).fill_buf().unwrap() == [0; 924]);
}

/// The process has the same input as in a `while read` loop, in which it must send its argument.
#[test]
fn text_argument_is_sent_and_a_pipe_into_a_shell_function_stays_unread() {
    let directory = create_stopped_client();
    let output = run_script(directory.path(), "send_note() { SEND note >/dev/null && cat; }; echo report | send_note");
    assert!(output.status.success() && output.stdout == b"report\n");
    assert_eq!(find_texts(directory.path(), "note"), ["note"]);
}

#[test]
fn backup_fails_if_its_directory_cannot_be_synced() {
    let directory = create_stopped_client();
    // A directory without read permission accepts the file, but cannot be opened for the fsync.
    let script = r#"mkdir -m 300 output
        capabilities=-dac_override,-dac_read_search
        [ "$(id -u)" != 0 ] || prefix="setpriv --bounding-set=$capabilities --inh-caps=$capabilities"
        $prefix "$0" client backup --no-passphrase --dir client output/backup
        chmod 700 output"#;
    let output = run_script(directory.path(), script);
    assert!(String::from_utf8_lossy(&output.stderr).contains("cannot write output/backup"), "{output:?}");
    assert_eq!(fs::read_dir(directory.path().join("output")).unwrap().count(), 0);
}
