//! `qpost outbox` and `qpost cancel`.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use indicatif::HumanDuration;
use qpost_client::{
    Cancellation, ClientStatus, ConversationId, Delivery, MessageState, OutboxMessage, OutboxRecord, ReadingProgress,
};

use super::erasure::describe_timer;
use super::escape_line;
use super::file::describe_file;
use crate::commands::passphrase::open_client;
use crate::output::{print_json, print_line, print_remark};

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

/// The arguments of `qpost cancel`.
#[derive(Args)]
pub struct CancelArgs {
    /// The client's directory
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// The id that `qpost send` and `qpost outbox` print
    id: u64,
    /// Also cancel the later messages to the same recipient that have begun to leave, and would wait for this one
    #[arg(long)]
    with_successors: bool,
    /// Cancel the text for all of its recipients, and not only for that of this message
    #[arg(long)]
    all_copies: bool,
}

/// The arguments of `qpost release`.
#[derive(Args)]
pub struct ReleaseArgs {
    /// The client's directory
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// The ids that `qpost outbox` prints, in the order in which the messages are sent
    #[arg(required = true, value_name = "ID")]
    ids: Vec<u64>,
}

/// Queues held messages, and stops at the first that is refused.
pub fn run_release(ReleaseArgs { directory, ids }: ReleaseArgs) -> Result<()> {
    let client = open_client(&directory);
    ids.into_iter().try_for_each(|id| {
        client.release_message(id).with_context(|| format!("cannot release message {id}"))?;
        print_line(format!("Released message {id}."))
    })
}

/// Prints each sent message and its state.
pub fn run_outbox(args: OutboxArgs) -> Result<()> {
    let client = open_client(&args.directory);
    let messages = client.list_outbox()?;
    if args.json {
        return print_json(&messages);
    }
    let mut output = io::BufWriter::new(io::stdout().lock());
    let id_width = messages.last().map_or(0, |message| message.record.id.to_string().len()).max(6);
    writeln!(output, "{:>id_width$}  {:<9}  {:>5}  to", "id", "state", "bytes")?;
    for message in &messages {
        let OutboxRecord { id, state, byte_count, to, .. } = &message.record;
        let details = describe_delivery(message).map(|details| format!("  ({details})")).unwrap_or_default();
        let file = message.file.as_ref().map(|file| format!("  [{}]", describe_file(file))).unwrap_or_default();
        let timer = message.timer.as_ref().map(|timer| format!("  [{}]", describe_timer(timer))).unwrap_or_default();
        let kind = if !ConversationId::from_number(message.to_id).is_contact() { "group " } else { "" };
        writeln!(
            output,
            "{id:>id_width$}  {state:<9}  {byte_count:>5}  {kind}{}{file}{timer}{details}",
            escape_line(to)
        )?;
    }
    writeln!(output, "Outbox: {}.", describe_queue(&client.get_status()?))?;
    Ok(output.flush()?)
}

/// Erases a message that is not saved yet.
pub fn run_cancel(CancelArgs { directory, id, with_successors, all_copies }: CancelArgs) -> Result<()> {
    let client = open_client(&directory);
    if all_copies {
        let mut failures = Vec::new();
        for copy in client.cancel_copies(id, with_successors)? {
            print_cancellation(&copy.outbox_ids, describe_cancellation(copy.may_arrive, copy.is_caption_saved))?;
            failures.extend(copy.error.map(|error| format!("{:?} ({error})", copy.to)));
        }
        ensure!(failures.is_empty(), "not cancelled for {}", failures.join(", "));
        return Ok(());
    }
    let (copies, has_file) = (client.list_copies(id)?, client.get_outbox_message(id)?.file.is_some());
    let Cancellation { outbox_ids, may_arrive, is_caption_saved } = client.cancel_messages(id, with_successors)?;
    print_cancellation(&outbox_ids, describe_cancellation(may_arrive, is_caption_saved))?;
    if has_file && may_arrive {
        print_remark(
            "No further part of its file is sent. The recipient can have the caption, the name and the parts that have left.",
        );
    }
    for copy in &copies {
        print_remark(format!(
            "Its copy for {} is not cancelled: message {} is {}.",
            escape_line(&copy.to),
            copy.id,
            copy.state
        ));
    }
    if let Some(copy) = copies.iter().find(|copy| copy.state.is_unsent()) {
        print_remark(format!("`qpost cancel --all-copies {}` cancels the unsent copies.", copy.id));
    }
    Ok(())
}

/// Returns the sentence that says what the recipient of a cancelled message gets.
pub fn describe_cancellation(may_arrive: bool, is_caption_saved: bool) -> &'static str {
    match (may_arrive, is_caption_saved) {
        (_, true) => "Its file is stopped, but its caption and the file's name had left, and arrive.",
        (true, false) => "An attempt to send it had already begun, so it may still arrive.",
        (false, false) => "It will not arrive.",
    }
}

fn print_cancellation(outbox_ids: &[u64], outcome: &str) -> Result<()> {
    outbox_ids.iter().try_for_each(|id| {
        print_line(format!("Cancelled message {id}. {outcome}"))
            .with_context(|| format!("message {id} is cancelled, but the result cannot be printed"))
    })
}

/// Returns what the user should know about `message` beside its state.
pub(super) fn describe_delivery(message: &OutboxMessage) -> Option<String> {
    let Delivery { part_count, saved_part_count, is_held, is_receipt_overdue, .. } = message.delivery;
    let has_file = message.file.is_some();
    Some(match message.state {
        _ if message.delivery.needs_release => {
            "HELD until you decide: `qpost release` sends it, and `qpost cancel` removes it".to_owned()
        }
        _ if is_held && !ConversationId::from_number(message.to_id).is_contact() => {
            "HELD, because you may not write there; `qpost group list` says why, and `qpost cancel` removes it"
                .to_owned()
        }
        _ if is_held => "HELD, because the recipient is revoked or blocked; `qpost cancel` removes it".to_owned(),
        _ if message.delivery.is_awaiting_receipts => {
            "waits until the recipient confirms earlier files, which it does only once it has accepted you".to_owned()
        }
        _ if is_receipt_overdue => {
            "unconfirmed: it may have expired unread; the client resends it unless the recipient is revoked or blocked"
                .to_owned()
        }
        MessageState::Expired if has_file => {
            "the recipient deleted the file before it was complete, or its device lost it; it is not sent again"
                .to_owned()
        }
        state if state.is_unsent() && message.delivery.is_caption_saved => {
            format!("its caption and name have left; {saved_part_count} of {part_count} parts saved")
        }
        MessageState::Expired => "the recipient never confirmed it; send it again if it still matters".to_owned(),
        state if state.is_unsent() && part_count > 1 => format!("{saved_part_count} of {part_count} parts saved"),
        _ => return None,
    })
}

/// Returns how long the user should stay online, and which messages are not sent at all.
pub fn describe_queue(status: &ClientStatus) -> String {
    let duration = status.estimate_send_duration().map(|duration| format!(" for about {}", HumanDuration(duration)));
    let action = if status.network.is_some() { "stay online" } else { "run `qpost client run`" };
    let advice = match status.undelivered_message_count {
        _ if status.is_revoked => {
            return "this device is revoked and sends nothing; ask the organizer for a new invitation".to_owned();
        }
        0 if status.held_message_count > 0 => "nothing more can be sent".to_owned(),
        0 => match status.reading {
            _ if status.network.is_none() => "all delivered".to_owned(),
            ReadingProgress::Unchecked => "all delivered; stay online until the mailbox is checked".to_owned(),
            ReadingProgress::Fetching => "all delivered; stay online to receive the waiting mail".to_owned(),
            ReadingProgress::Complete => "all delivered, so it is safe to go offline".to_owned(),
        },
        count if status.stalled_file_count > 0 => format!(
            "{count} not delivered yet, so {action}; {} file(s) wait until their recipients confirm earlier ones",
            status.stalled_file_count
        ),
        count => format!("{count} not delivered yet, so {action}{}", duration.unwrap_or_default()),
    };
    let advice = match status.held_message_count - status.releasable_message_count {
        0 => advice,
        count => format!("{count} held for a revoked or blocked recipient; {advice}"),
    };
    match status.releasable_message_count {
        0 => advice,
        count => format!("{count} held until `qpost release` or `qpost cancel`; {advice}"),
    }
}
