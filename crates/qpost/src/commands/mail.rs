//! `qpost send`, `qpost inbox` and `qpost outbox`.

use std::io::{self, Read, Write};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use clap::{Args, ValueEnum};
use qpost_client::local::LocalClient;
use qpost_client::{InboxMessage, MessageState, check_text_length};
use qpost_protocol::parameters::MAX_TEXT_BYTES;

use crate::arguments::parse_seconds;
use crate::output::{print_json, print_line};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The arguments of `qpost send`.
#[derive(Args)]
pub struct SendArgs {
    /// The client's directory
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// The recipient's name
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
    /// Print a JSON array
    #[arg(long)]
    json: bool,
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
    let client = LocalClient::new(&args.directory);
    let text = args.text.map_or_else(read_standard_input, Ok)?;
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

fn read_standard_input() -> Result<String> {
    let mut bytes = Vec::new();
    io::stdin().take(MAX_TEXT_BYTES as u64 + 1).read_to_end(&mut bytes).context("cannot read standard input")?;
    check_text_length(bytes.len())?;
    String::from_utf8(bytes).context("standard input is not UTF-8 text")
}

/// Prints the messages that have been read, in reading order.
pub fn run_inbox(args: InboxArgs) -> Result<()> {
    let client = LocalClient::new(&args.directory);
    let (expected_count, mut messages) = (args.wait_count.unwrap_or(0), Vec::new());
    wait_until(&client, args.timeout, || {
        messages.extend(client.list_inbox(messages.len() as u64)?);
        let count = messages.len();
        Ok((count < expected_count).then(|| format!("the inbox has {count} of {expected_count} messages")))
    })?;
    if args.json {
        return print_json(&messages);
    }
    let mut output = io::BufWriter::new(io::stdout().lock());
    messages.iter().try_for_each(|message| write_message(&mut output, message))?;
    Ok(output.flush()?)
}

/// Indents every line of the text, so that a sender cannot imitate the heading of another message.
fn write_message(output: &mut impl Write, message: &InboxMessage) -> io::Result<()> {
    let sender = escape_line(&message.from);
    if message.missing_count > 0 {
        writeln!(output, "[unavailable: {} earlier message(s) from {sender}]", message.missing_count)?;
    }
    writeln!(output, "From {sender}{}:", if message.is_sender_revoked { " (revoked)" } else { "" })?;
    message.text.lines().try_for_each(|line| writeln!(output, "    {}", escape_line(line)))?;
    writeln!(output)
}

/// Prints each sent message and its state.
pub fn run_outbox(args: OutboxArgs) -> Result<()> {
    let messages = LocalClient::new(&args.directory).list_outbox()?;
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
        write_message(&mut output, &message).unwrap();
        let expected = "[unavailable: 2 earlier message(s) from eve\\u{a}]\nFrom eve\\u{a}:\n    \
                        \\u{1b}[2J\\u{9b}a\\u{d}b\\u{202e}שלום\n    From kiona:\n\n";
        assert_eq!(String::from_utf8(output).unwrap(), expected);
    }
}
