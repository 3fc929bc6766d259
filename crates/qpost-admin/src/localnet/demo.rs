//! A short demonstration on a temporary local network, through the commands that users type.

use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use qpost_protocol::parameters::{MIN_SERVERS, get_threshold};
use qpost_runtime::Clock;
use serde::Deserialize;

use super::{Localnet, LocalnetOptions, Node, StopMode};
use crate::error::{AdminError, IoContext};
use crate::provision::format_client_name;

const ROUND_DURATION: Duration = Duration::from_secs(3);
const CLIENT_COUNT: usize = 3;
const KILLED_SERVER: usize = 3;
/// How long after a submission deadline the server is killed. The servers are then computing.
const KILL_DELAY_MILLIS: u64 = 30;
const READ_TIMEOUT_SECONDS: &str = "40";
/// The sender, recipient and text of each message, in send order.
const MESSAGES: [(usize, usize, &str); 4] = [
    (0, 1, "The council votes on Thursday. I have the draft."),
    (0, 1, "A second source confirms it."),
    (1, 2, "Hold the front page until Thursday."),
    (2, 0, "File your story by 18:00."),
];

#[derive(Deserialize)]
struct ReadMessage {
    from: String,
    text: String,
}

/// Kills the network's processes when it is dropped, also after an error or a cancellation.
struct StopOnDrop(Localnet);

impl Drop for StopOnDrop {
    fn drop(&mut self) {
        if let Err(error) = self.0.stop_nodes(&self.0.list_nodes(), StopMode::Kill) {
            tracing::error!(%error, "cannot stop the demo's processes");
        }
    }
}

/// Starts a network of `program` processes, sends messages, kills a server during the round that
/// shuffles them, and verifies that each is read once and in order. Passes each step to `report_step`.
/// The processes and their files are removed when the future completes or is dropped.
pub async fn run_demo(program: &Path, report_step: impl Fn(&str)) -> Result<(), AdminError> {
    let directory =
        tempfile::Builder::new().prefix("qpost-demo-").tempdir().with_operation("create a temporary directory")?;
    let options = LocalnetOptions {
        client_count: Some(CLIENT_COUNT),
        round_duration: Some(ROUND_DURATION),
        ..Default::default()
    };
    report_step(&format!(
        "Starting {MIN_SERVERS} servers and {CLIENT_COUNT} clients, with rounds of {ROUND_DURATION:?}"
    ));
    let guard = StopOnDrop(Localnet::open_or_create(directory.path(), &options)?);
    let (localnet, clock) = (&guard.0, Clock::from_system());
    localnet.start_network(program).await?;
    report_step(&format!(
        "A round has committed. No {} servers can tell who writes to whom",
        get_threshold(MIN_SERVERS)
    ));

    // Clients submit in the second half of a round, so messages queued at its start are part of it.
    let round = localnet.settings.get_current_round() + 1;
    clock.sleep_until(localnet.settings.get_round_start(round)).await;
    for (sender, recipient, text) in MESSAGES {
        let recipient = format_client_name(recipient);
        run_client_command(program, localnet, sender, &["send", &recipient, text]).await?;
        report_step(&format!("{} sends to {recipient}: {text}", format_client_name(sender)));
    }

    clock.sleep_until(localnet.settings.get_round_start(round + 1) + KILL_DELAY_MILLIS).await;
    localnet.stop_nodes(&[Node::Server(KILLED_SERVER)], StopMode::Kill)?;
    report_step(&format!(
        "Killed server {KILLED_SERVER} with SIGKILL, just after the submission deadline of round {round}"
    ));

    for recipient in 0..CLIENT_COUNT {
        for message in verify_inbox(program, localnet, recipient).await? {
            report_step(&format!("{} reads from {}: {}", format_client_name(recipient), message.from, message.text));
        }
    }
    report_step(&format!("All {} messages were read, once and in order", MESSAGES.len()));
    Ok(())
}

async fn verify_inbox(program: &Path, localnet: &Localnet, recipient: usize) -> Result<Vec<ReadMessage>, AdminError> {
    let sent_messages = MESSAGES.iter().filter(|message| message.1 == recipient);
    let expected: Vec<_> = sent_messages.map(|&(sender, _, text)| (format_client_name(sender), text)).collect();
    let arguments = ["inbox", "--json", "--wait-count", &expected.len().to_string(), "--timeout", READ_TIMEOUT_SECONDS];
    let output = run_client_command(program, localnet, recipient, &arguments).await?;
    let name = format_client_name(recipient);
    let messages: Vec<ReadMessage> = serde_json::from_slice(&output)
        .map_err(|cause| AdminError::Unavailable(format!("cannot parse the inbox of {name}: {cause}")))?;
    if !messages.iter().map(|message| (message.from.clone(), message.text.as_str())).eq(expected) {
        return Err(AdminError::Unavailable(format!("the inbox of {name} differs from the messages sent to it")));
    }
    Ok(messages)
}

/// Runs `program` on a client's directory, and returns its standard output.
async fn run_client_command(
    program: &Path,
    localnet: &Localnet,
    client: usize,
    arguments: &[&str],
) -> Result<Vec<u8>, AdminError> {
    let mut command = tokio::process::Command::new(program);
    command.args(arguments).arg("--dir").arg(localnet.layout.get_client_directory(client));
    let output = command.stdin(Stdio::null()).kill_on_drop(true).output().await.with_path("run", program)?;
    if !output.status.success() {
        let (name, message) = (format_client_name(client), String::from_utf8_lossy(&output.stderr));
        let cause = message.trim().trim_start_matches("error: ");
        return Err(AdminError::Unavailable(format!("`qpost {}` failed for {name}: {cause}", arguments[0])));
    }
    Ok(output.stdout)
}
