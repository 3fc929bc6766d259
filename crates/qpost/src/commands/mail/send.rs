//! `qpost send`, `announce` and `forward`.

use std::io::{self, IsTerminal};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, ValueEnum};
use qpost_client::{
    ANNOUNCEMENTS_ID, ClientError, ConversationId, GroupError, GroupPurpose, GroupSummary, MessageState, Obstacle,
    OutboxMessage,
};
use qpost_daemon::LocalClient;
use qpost_protocol::ClientId;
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

/// The rounds for which `announce` waits to learn that the client is an announcer, and the limit of that wait.
const ANNOUNCER_GRACE_ROUNDS: u64 = 3;
const MAX_ANNOUNCER_GRACE: Duration = Duration::from_secs(10);

/// The arguments of `qpost send`.
#[derive(Args)]
pub struct SendArgs {
    /// The client's directory
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// The recipient's complete name, unless --group is given; case and spacing do not matter
    #[arg(required_unless_present = "group")]
    recipient: Option<String>,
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
    /// Send it even if it disappears from one conversation, and stays longer in another
    #[arg(long, requires = "also")]
    allow_longer_lifetime: bool,
    /// Send the text to this group, in one cell for all members
    #[arg(long, value_name = "GROUP", conflicts_with_all = ["text", "also", "file"])]
    group: Option<String>,
    #[command(flatten)]
    waiting: WaitArgs,
}

/// The arguments of `qpost announce`.
#[derive(Args)]
pub struct AnnounceArgs {
    /// The client's directory
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// The text, of at most 64 KiB, or - for standard input [default: standard input]; servers can read it
    text: Option<String>,
    #[command(flatten)]
    waiting: WaitArgs,
}

/// The arguments of `qpost forward`.
#[derive(Args)]
pub struct ForwardArgs {
    /// The client's directory
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// The message's index, which `qpost inbox --show-index` prints
    index: u64,
    /// The recipient's complete name, unless --group is given
    #[arg(required_unless_present = "group")]
    recipient: Option<String>,
    /// Forward it to this group
    #[arg(long, value_name = "GROUP", conflicts_with = "recipient")]
    group: Option<String>,
    /// Omit the line that names its sender and its time
    #[arg(long)]
    anonymous: bool,
    /// Forward a disappearing message even if its copy stays longer
    #[arg(long)]
    allow_longer_lifetime: bool,
    #[command(flatten)]
    waiting: WaitArgs,
}

#[derive(Args)]
struct WaitArgs {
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
    if let Some(name) = &args.group {
        let group = client.resolve_group(name, GroupPurpose::Write)?;
        return send_to_group(&client, &group, args.recipient.as_deref(), &args.waiting);
    }
    let recipient = args.recipient.as_deref().unwrap_or_default();
    let ids = match &args.file {
        Some(path) => {
            let (file, remark) = read_new_file(path, args.original)?;
            let ids = client.queue_file(
                recipient,
                &args.also,
                &read_caption(&client, &args)?,
                file,
                args.allow_longer_lifetime,
            )?;
            print_remark(remark);
            ids
        }
        None => {
            let text = read_message_text(&client, &args)?;
            ensure!(!text.trim().is_empty(), ClientError::EmptyText);
            client.queue_messages(recipient, &args.also, &text, args.allow_longer_lifetime)?
        }
    };
    if args.file.is_none()
        && io::stderr().is_terminal()
        && args.text.as_ref().is_some_and(|text| Path::new(text).is_file())
    {
        print_remark("The text is the name of a file, and only that name is sent. `--file PATH` sends a file.");
    }
    report_queued_messages(&client, &ids, args.file.is_some(), &args.waiting)
}

/// Queues an announcement like [`run_send`].
pub fn run_announce(args: AnnounceArgs) -> Result<()> {
    let client = open_client(&args.directory);
    let status = client.get_status()?;
    ensure!(!status.is_revoked, ClientError::RevokedDevice);
    // The order that has named this client can be in effect shortly before the client has its epoch.
    let grace_millis =
        status.round_millis.filter(|_| status.network.is_some()).unwrap_or(0).saturating_mul(ANNOUNCER_GRACE_ROUNDS);
    let deadline = Instant::now() + Duration::from_millis(grace_millis).min(MAX_ANNOUNCER_GRACE);
    loop {
        let groups = client.list_groups()?;
        if let Some(group) = groups.iter().find(|group| group.id == ANNOUNCEMENTS_ID && group.can_write) {
            return send_to_group(&client, group, args.text.as_deref(), &args.waiting);
        }
        ensure!(Instant::now() < deadline, GroupError::NotAnnouncer);
        std::thread::sleep(super::POLL_INTERVAL);
    }
}

/// Queues a received text again like [`run_send`].
pub fn run_forward(args: ForwardArgs) -> Result<()> {
    let client = open_client(&args.directory);
    let to_id = match (&args.group, &args.recipient) {
        (Some(name), _) => client.resolve_group(name, GroupPurpose::Write)?.id,
        (None, name) => client.resolve_contact(name.as_deref().unwrap_or_default())?.id,
    };
    args.waiting.check_recipient(to_id)?;
    let ids = client.forward_message(args.index, to_id, args.anonymous, args.allow_longer_lifetime)?;
    report_queued_messages(&client, &ids, false, &args.waiting)
}

impl WaitArgs {
    fn check_recipient(&self, id: ClientId) -> Result<()> {
        let needs_receipt = matches!(self.wait, Some(AwaitedState::Read));
        ensure!(
            !needs_receipt || ConversationId::from_number(id).is_contact(),
            "nothing was queued: groups send no receipts, so use --wait delivered"
        );
        Ok(())
    }
}

fn send_to_group(client: &LocalClient, group: &GroupSummary, argument: Option<&str>, waiting: &WaitArgs) -> Result<()> {
    waiting.check_recipient(group.id)?;
    let text = read_argument_or_input(client, argument, || {
        let GroupSummary { name, obstacle, .. } = group.clone();
        match obstacle.filter(|_| !group.can_write) {
            Some(obstacle) => bail!(GroupError::CannotWrite { name, obstacle }),
            None => Ok(if group.owner.is_some() { format!("the group {name}") } else { "EVERYBODY, in public".into() }),
        }
    })?;
    ensure!(!text.trim().is_empty(), ClientError::EmptyText);
    let id = client.queue_group_text(group.id, &text)?;
    if let Some(cause) = group.obstacle_description.as_ref().filter(|_| group.obstacle != Some(Obstacle::PendingChange))
    {
        print_remark(format!("The text is queued, but {cause}."));
    }
    report_queued_messages(client, &[id], false, waiting)
}

/// Prints `ids`, and the time to stay online on a terminal or if the messages `are_long`. Then waits for the requested state.
fn report_queued_messages(client: &LocalClient, ids: &[u64], are_long: bool, waiting: &WaitArgs) -> Result<()> {
    ids.iter()
        .try_for_each(print_line)
        .with_context(|| format!("the text is queued, but its ids {ids:?} cannot be printed"))?;
    // The messages are queued, so a missing status must not look like a failure to send.
    if (are_long || io::stderr().is_terminal())
        && let Ok(status) = client.get_status()
    {
        print_remark(format!("Outbox: {}.", describe_queue(&status)));
    }
    let Some(awaited_state) = waiting.wait else { return Ok(()) };
    let spinner = start_spinner("");
    let report_pending = |description: String| {
        if client.get_status()?.is_revoked {
            bail!("this device is revoked, so it sends nothing and learns of no delivery: {description}");
        }
        spinner.set_message(description.clone());
        Ok(Some(description))
    };
    wait_until(client, waiting.timeout, || {
        for &id in ids {
            let description = match client.get_outbox_message(id) {
                Err(error) if error.is_not_found() => {
                    describe_disappeared(id, client.get_message_state(id)?, awaited_state)
                }
                result => describe_pending(client, &result?, awaited_state),
            };
            if let Some(description) = description? {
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
    read_argument_or_input(client, args.text.as_deref(), || {
        let results = Vec::from_iter(args.recipient.iter().chain(&args.also).map(|name| client.resolve_contact(name)));
        let errors = Vec::from_iter(results.iter().filter_map(|result| Some(result.as_ref().err()?.to_string())));
        ensure!(errors.is_empty(), errors.join("; "));
        Ok(Vec::from_iter(results.into_iter().flatten().map(|card| card.name)).join(", "))
    })
}

/// Returns the text `argument`, or else standard input. A terminal's prompt has the result of `describe_recipients`.
fn read_argument_or_input(
    client: &LocalClient,
    argument: Option<&str>,
    describe_recipients: impl FnOnce() -> Result<String>,
) -> Result<String> {
    if let Some(text) = argument.filter(|text| *text != "-") {
        let is_text_a_name = || text.len() <= MAX_NAME_BYTES && client.resolve_contact(text).is_ok();
        ensure!(
            !has_unused_input(is_text_a_name).context("cannot inspect standard input")?,
            "nothing was queued, because there is both a text argument and standard input; name further recipients \
             with --also, or add `< /dev/null` to send only the argument"
        );
        return Ok(text.to_owned());
    }
    if io::stdin().is_terminal() {
        // A revocation or a wrong name must fail before the user types a long text.
        ensure!(!client.get_status()?.is_revoked, ClientError::RevokedDevice);
        let recipients = escape_line(&describe_recipients()?);
        let input = TerminalInput::open()?;
        print_remark(format!("Type the message to {recipients}, and then press Ctrl+D on an empty line."));
        return read_text(&input.read_bytes()?[..]);
    }
    read_text(io::stdin())
}

/// Like [`describe_pending`], for message `id`, which has disappeared after its delivery.
fn describe_disappeared(id: u64, state: MessageState, awaited_state: AwaitedState) -> Result<Option<String>> {
    match (awaited_state, state) {
        (AwaitedState::Saved | AwaitedState::Delivered, _) | (_, MessageState::Read) => Ok(None),
        (_, MessageState::Expired) => {
            bail!("message {id} was delivered and has disappeared, and is no longer resent for its receipt")
        }
        _ => Ok(Some(format!("message {id} was delivered and has disappeared, but has no receipt yet"))),
    }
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
        (_, MessageState::Expired) if message.file.is_some() => bail!("message {id} has not arrived{details}"),
        (_, MessageState::Expired) => bail!("message {id} has expired{details}"),
        _ if message.delivery.is_unconfirmed => bail!("message {id} has no receipt{details}"),
        _ if message.delivery.is_held => bail!("message {id} is not sent{details}"),
        (_, MessageState::Delivered) if !client.get_contact(message.to_id)?.has_answered => {
            Ok(Some(format!("message {id} is delivered, and gets a receipt once its recipient accepts you or replies")))
        }
        _ if !ConversationId::from_number(message.to_id).is_contact() => {
            let cause = client.get_group(message.to_id)?.summary.obstacle_description;
            Ok(Some(format!(
                "message {id} is still in state {state}{}",
                cause.map_or(details, |cause| format!(" ({cause})"))
            )))
        }
        _ => Ok(Some(format!("message {id} is still in state {state}{details}"))),
    }
}
