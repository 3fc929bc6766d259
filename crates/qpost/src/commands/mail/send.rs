//! `qpost send`.

use std::io::{self, IsTerminal};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, ValueEnum};
use qpost_client::{ClientError, MessageState, OutboxMessage};
use qpost_daemon::LocalClient;
use qpost_protocol::admission::MAX_NAME_BYTES;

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
    let text = read_message_text(&client, &args)?;
    if text.trim().is_empty() {
        return Err(ClientError::EmptyText.into());
    }
    let ids = client.queue_messages(&args.recipient, &args.also, &text)?;
    ids.iter()
        .try_for_each(print_line)
        .with_context(|| format!("the text is queued, but its ids {ids:?} cannot be printed"))?;
    // The messages are queued, so a missing status must not look like a failure to send.
    if io::stderr().is_terminal()
        && let Ok(status) = client.get_status()
    {
        print_remark(format!("Outbox: {}.", describe_queue(&status)));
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
        let names = names.map(|name| Ok(client.resolve_contact(name)?.name)).collect::<Result<Vec<_>>>()?;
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
