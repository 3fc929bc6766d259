//! `qpost send`.

use std::io::{self, IsTerminal};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, ValueEnum};
use qpost_client::{ClientError, MessageState, OutboxMessage};
use qpost_daemon::LocalClient;
use qpost_protocol::admission::MAX_NAME_BYTES;

use super::file::read_new_file;
use super::outbox::describe_delivery;
use super::terminal_input::TerminalInput;
use super::unused_input::has_unused_input;
use super::{describe_queue, escape_line, wait_until};
use crate::arguments::parse_seconds;
use crate::commands::passphrase::open_client;
use crate::output::{print_line, print_remark, start_spinner};
use crate::text_input::read_text;

/// The arguments of `qpost send`.
#[derive(Args)]
pub struct SendArgs {
    /// The client's directory
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// The recipient's complete name; case and spacing do not matter
    recipient: String,
    /// The text, of at most 64 KiB, or - for standard input [default: standard input]
    text: Option<String>,
    /// Send this file, of at most 512 KiB, with the text as its caption; a photo is reduced and stripped of its metadata
    #[arg(long, value_name = "PATH")]
    file: Option<PathBuf>,
    /// Send a photo as it is, with its location and other metadata
    #[arg(long, requires = "file")]
    original: bool,
    /// Send a copy to this contact too; may be repeated, and no recipient sees the others
    #[arg(long, value_name = "RECIPIENT")]
    also: Vec<String>,
    /// Wait until the message has reached this state
    #[arg(long, value_name = "STATE")]
    wait: Option<AwaitedState>,
    /// Fail if waiting takes longer; the message stays in the outbox
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    timeout: Option<Duration>,
}

#[derive(Clone, Copy, ValueEnum)]
enum AwaitedState {
    /// The entry committee has saved it
    Saved,
    /// It and all other messages are in their recipients' mailboxes, so the sender may go offline
    Delivered,
    /// The recipient's client has sent a receipt, which it does only once its user has accepted you
    Read,
}

/// Queues a message for each recipient, prints their identifiers, and waits for the requested state.
pub fn run_send(args: SendArgs) -> Result<()> {
    let client = open_client(&args.directory);
    let ids = match &args.file {
        Some(path) => {
            let (file, remark) = read_new_file(path, args.original)?;
            let ids = client.queue_file(&args.recipient, &args.also, &read_caption(&client, &args)?, file)?;
            print_remark(remark);
            ids
        }
        None => {
            let text = read_message_text(&client, &args)?;
            ensure!(!text.trim().is_empty(), ClientError::EmptyText);
            client.queue_messages(&args.recipient, &args.also, &text)?
        }
    };
    ids.iter()
        .try_for_each(print_line)
        .with_context(|| format!("the text is queued, but its ids {ids:?} cannot be printed"))?;
    // The messages are queued, so a missing status must not look like a failure to send.
    if (args.file.is_some() || io::stderr().is_terminal())
        && let Ok(status) = client.get_status()
    {
        print_remark(format!("Outbox: {}.", describe_queue(&status)));
    }
    if args.file.is_none()
        && io::stderr().is_terminal()
        && args.text.as_ref().is_some_and(|text| Path::new(text).is_file())
    {
        print_remark("The text is the name of a file, and only that name is sent. `--file PATH` sends a file.");
    }
    let Some(awaited_state) = args.wait else { return Ok(()) };
    let spinner = start_spinner("");
    let report_pending = |description: String| {
        if client.get_status()?.is_revoked {
            bail!("this device is revoked, so it sends nothing and learns of no delivery: {description}");
        }
        spinner.set_message(description.clone());
        Ok(Some(description))
    };
    wait_until(&client, args.timeout, || {
        for &id in &ids {
            if let Some(description) = describe_pending(&client, &client.get_outbox_message(id)?, awaited_state)? {
                return report_pending(description);
            }
        }
        let AwaitedState::Delivered = awaited_state else { return Ok(None) };
        match client.get_status()?.undelivered_message_count {
            0 => Ok(None),
            count => report_pending(format!("the text is delivered, but {count} other message(s) are not")),
        }
    })
}

/// Without a text argument, the caption is empty unless standard input has data.
fn read_caption(client: &LocalClient, args: &SendArgs) -> Result<String> {
    match args.text.is_some() || has_unused_input(|| false).context("cannot inspect standard input")? {
        true => read_message_text(client, args),
        false => Ok(String::new()),
    }
}

fn read_message_text(client: &LocalClient, args: &SendArgs) -> Result<String> {
    if let Some(text) = args.text.as_ref().filter(|text| *text != "-") {
        let is_text_a_name = || text.len() <= MAX_NAME_BYTES && client.resolve_contact(text).is_ok();
        ensure!(
            !has_unused_input(is_text_a_name).context("cannot inspect standard input")?,
            "nothing was queued, because there is both a text argument and standard input; name further recipients \
             with --also, or add `< /dev/null` to send only the argument"
        );
        return Ok(text.clone());
    }
    if io::stdin().is_terminal() {
        // A revocation or a wrong name must fail before the user types a long text.
        ensure!(!client.get_status()?.is_revoked, ClientError::RevokedDevice);
        let names = std::iter::once(&args.recipient).chain(&args.also);
        let results = Vec::from_iter(names.map(|name| client.resolve_contact(name)));
        let errors = Vec::from_iter(results.iter().filter_map(|result| Some(result.as_ref().err()?.to_string())));
        ensure!(errors.is_empty(), errors.join("; "));
        let names = Vec::from_iter(results.into_iter().flatten().map(|card| card.name));
        let input = TerminalInput::open()?;
        print_remark(format!(
            "Type the message to {}, and then press Ctrl+D on an empty line.",
            escape_line(&names.join(", "))
        ));
        return read_text(&input.read_bytes()?[..]);
    }
    read_text(io::stdin())
}

/// Returns `None` once `message` has reached `awaited_state`, and an error if the client has stopped sending it.
fn describe_pending(
    client: &LocalClient,
    message: &OutboxMessage,
    awaited_state: AwaitedState,
) -> Result<Option<String>> {
    let (id, state, details) = (message.id, message.state, describe_delivery(message));
    let details = details.map(|details| format!(" ({details})")).unwrap_or_default();
    match (awaited_state, state) {
        (_, MessageState::Read)
        | (AwaitedState::Saved | AwaitedState::Delivered, MessageState::Delivered)
        | (AwaitedState::Saved, MessageState::Saved) => Ok(None),
        (_, MessageState::Expired) => bail!("message {id} has expired{details}"),
        _ if message.delivery.is_unconfirmed => bail!("message {id} has no receipt{details}"),
        _ if message.delivery.is_held => bail!("message {id} is not sent{details}"),
        (_, MessageState::Delivered) if !client.get_contact(message.to_id)?.has_answered => {
            Ok(Some(format!("message {id} is delivered, and gets a receipt once its recipient accepts you or replies")))
        }
        _ => Ok(Some(format!("message {id} is still in state {state}{details}"))),
    }
}
