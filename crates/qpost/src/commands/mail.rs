//! `qpost send`, `qpost inbox` and `qpost outbox`.

use std::io::{self, IsTerminal, Write};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use clap::{Args, ValueEnum};
use qpost_client::local::LocalClient;
use qpost_client::{ClientError, InboxMessage, MessageState, Trust};
use serde::Serialize;

use super::passphrase::open_client;
use crate::arguments::parse_seconds;
use crate::output::{print_json, print_line};
use crate::text_input::read_text;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const FOLLOW_INTERVAL: Duration = Duration::from_millis(500);

/// The arguments of `qpost send`.
#[derive(Args)]
pub struct SendArgs {
    /// The client's directory
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// The recipient's complete name; case and spacing do not matter
    recipient: String,
    /// The text, of at most 64 KiB [default: standard input]
    text: Option<String>,
    /// Wait until the message has reached this state
    #[arg(long, value_name = "STATE")]
    wait: Option<AwaitedState>,
    /// Fail if waiting takes longer; the message stays in the outbox
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    timeout: Option<Duration>,
}

#[derive(Clone, Copy, ValueEnum)]
enum AwaitedState {
    /// The entry committee has saved it, so the sender may go offline
    Saved,
    /// It is in the recipient's mailbox
    Delivered,
    /// The recipient's client has sent a receipt
    Read,
}

/// The arguments of `qpost inbox`.
#[derive(Args)]
pub struct InboxArgs {
    /// The client's directory
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// Print a JSON array, or with --follow one object on each line
    #[arg(long)]
    json: bool,
    /// Keep running, and print each new message
    #[arg(long, short, conflicts_with_all = ["wait_count", "timeout"])]
    follow: bool,
    /// Wait until the inbox has at least this many messages
    #[arg(long, value_name = "COUNT")]
    wait_count: Option<usize>,
    /// Fail if waiting takes longer
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    timeout: Option<Duration>,
}

/// The arguments of `qpost outbox`.
#[derive(Args)]
pub struct OutboxArgs {
    /// The client's directory
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// Print a JSON array
    #[arg(long)]
    json: bool,
}

/// Queues a message, prints its identifier, and waits for the requested state.
pub fn run_send(args: SendArgs) -> Result<()> {
    let client = open_client(&args.directory);
    let text = args.text.map_or_else(|| read_standard_input(&client, &args.recipient), Ok)?;
    if text.trim().is_empty() {
        return Err(ClientError::EmptyText.into());
    }
    let id = client.queue_message(&args.recipient, &text)?;
    print_line(id)?;
    let Some(awaited_state) = args.wait else { return Ok(()) };
    wait_until(&client, args.timeout, || {
        let state = client.get_outbox_message(id)?.state;
        match (awaited_state, state) {
            (_, MessageState::Expired) => bail!("message {id} expired without a receipt"),
            (_, MessageState::Read)
            | (AwaitedState::Saved | AwaitedState::Delivered, MessageState::Delivered)
            | (AwaitedState::Saved, MessageState::Saved) => Ok(None),
            _ => Ok(Some(format!("message {id} is still in state {state}"))),
        }
    })
}

fn read_standard_input(client: &LocalClient, recipient: &str) -> Result<String> {
    if io::stdin().is_terminal() {
        // A wrong name must fail before the user types a long text.
        let name = escape_line(&client.resolve_contact(recipient)?.name);
        eprintln!("Type the message to {name}, and then press Ctrl+D on an empty line.");
    }
    read_text(io::stdin())
}

/// A message, with what is now known about its sender's key.
#[derive(Serialize)]
struct InboxEntry {
    #[serde(flatten)]
    message: InboxMessage,
    is_sender_key_changed: bool,
}

/// Returns the messages from `next_index` on, and advances it. Deletions leave gaps between indices.
fn read_inbox(client: &LocalClient, next_index: &mut u64) -> Result<Vec<InboxEntry>> {
    let messages = client.list_inbox(*next_index)?;
    let Some(last) = messages.last() else { return Ok(Vec::new()) };
    *next_index = last.index + 1;
    let mut notices = client.list_notices()?;
    notices.retain(|card| card.trust == Trust::Changed);
    let create_entry = |message: InboxMessage| InboxEntry {
        is_sender_key_changed: notices.iter().any(|card| card.id == message.from_id),
        message,
    };
    Ok(messages.into_iter().map(create_entry).collect())
}

/// Prints the messages that have been read, in reading order.
pub fn run_inbox(args: InboxArgs) -> Result<()> {
    let client = open_client(&args.directory);
    if let Some(warning) = client.get_status()?.describe_missed_cells() {
        eprintln!("Mail may be missing: {warning}.");
    }
    if args.follow {
        return follow_inbox(&client, args.json);
    }
    let (expected_count, mut entries, mut next_index) = (args.wait_count.unwrap_or(0), Vec::new(), 0);
    wait_until(&client, args.timeout, || {
        entries.extend(read_inbox(&client, &mut next_index)?);
        let count = entries.len();
        Ok((count < expected_count).then(|| format!("the inbox has {count} of {expected_count} messages")))
    })?;
    if args.json { print_json(&entries) } else { print_messages(&entries) }
}

fn follow_inbox(client: &LocalClient, is_json: bool) -> Result<()> {
    if client.get_status()?.network.is_none() {
        eprintln!("The client is not running, so no mail arrives until `qpost client run` starts.");
    }
    let mut next_index = 0;
    loop {
        let entries = read_inbox(client, &mut next_index)?;
        match is_json {
            true => entries.iter().try_for_each(|entry| print_line(serde_json::to_string(entry)?))?,
            false => print_messages(&entries)?,
        }
        std::thread::sleep(FOLLOW_INTERVAL);
    }
}

fn print_messages(entries: &[InboxEntry]) -> Result<()> {
    let mut output = io::BufWriter::new(io::stdout().lock());
    entries.iter().try_for_each(|entry| write_message(&mut output, entry))?;
    Ok(output.flush()?)
}

/// Indents every line of the text, so that a sender cannot imitate the heading of another message.
fn write_message(output: &mut impl Write, entry: &InboxEntry) -> io::Result<()> {
    let (message, sender) = (&entry.message, escape_line(&entry.message.from));
    if message.missing_count > 0 {
        writeln!(output, "[unavailable: {} earlier message(s) from {sender}]", message.missing_count)?;
    }
    let warning = match (message.is_sender_revoked, entry.is_sender_key_changed) {
        (true, _) => " (revoked)",
        (false, true) => " (KEY CHANGED: compare fingerprints with `qpost contacts`)",
        (false, false) => "",
    };
    writeln!(output, "From {sender}{warning}:")?;
    message.text.lines().try_for_each(|line| writeln!(output, "    {}", escape_line(line)))?;
    writeln!(output)
}

/// Prints each sent message and its state.
pub fn run_outbox(args: OutboxArgs) -> Result<()> {
    let messages = open_client(&args.directory).list_outbox()?;
    if args.json {
        return print_json(&messages);
    }
    let mut output = io::BufWriter::new(io::stdout().lock());
    writeln!(output, "{:>6}  {:<9}  {:>5}  to", "id", "state", "bytes")?;
    for message in messages {
        writeln!(
            output,
            "{:>6}  {:<9}  {:>5}  {}",
            message.id,
            message.state,
            message.byte_count,
            escape_line(&message.to)
        )?;
    }
    Ok(output.flush()?)
}

/// Calls `describe_pending` until it returns `None`. Otherwise it describes what is still awaited.
fn wait_until(
    client: &LocalClient,
    timeout: Option<Duration>,
    mut describe_pending: impl FnMut() -> Result<Option<String>>,
) -> Result<()> {
    let start = Instant::now();
    while let Some(description) = describe_pending()? {
        if let Some(timeout) = timeout.filter(|&timeout| start.elapsed() >= timeout) {
            let problem = client
                .get_status()?
                .network
                .map_or(Some("the daemon is not running".to_owned()), |network| network.problem);
            let cause = problem.map(|problem| format!(" ({})", escape_line(&problem))).unwrap_or_default();
            bail!("timeout after {timeout:?}: {description}{cause}");
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

/// Replaces control characters other than tab, line separators, and bidirectional embeddings,
/// overrides and isolates by `\u{..}`, so that a terminal does not interpret them.
pub fn escape_line(line: &str) -> String {
    let mut escaped = String::with_capacity(line.len());
    for character in line.chars() {
        if (character.is_control() && character != '\t')
            || matches!(character, '\u{2028}'..='\u{202E}' | '\u{2066}'..='\u{2069}')
        {
            escaped.extend(character.escape_unicode());
        } else {
            escaped.push(character);
        }
    }
    escaped
}

#[cfg(test)]
mod tests {
    use qpost_protocol::ClientId;

    use super::*;

    #[test]
    fn message_text_is_inert() {
        let message = InboxMessage {
            index: 0,
            from: "eve\n".to_owned(),
            from_id: ClientId(1),
            text: "\x1b[2J\u{9b}a\rb\u{202e}שלום\nFrom kiona:".to_owned(),
            missing_count: 2,
            is_sender_revoked: false,
            sent_unix_millis: 0,
        };
        let mut output = Vec::new();
        write_message(&mut output, &InboxEntry { message, is_sender_key_changed: false }).unwrap();
        let expected = "[unavailable: 2 earlier message(s) from eve\\u{a}]\nFrom eve\\u{a}:\n    \
                        \\u{1b}[2J\\u{9b}a\\u{d}b\\u{202e}שלום\n    From kiona:\n\n";
        assert_eq!(String::from_utf8(output).unwrap(), expected);
    }
}
