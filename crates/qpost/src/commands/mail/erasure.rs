//! `qpost delete` and `qpost disappear`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use qpost_client::{
    DeletionOutcome, GroupPurpose, MessageOutcome, MessageReference, MessageState, MessageTimer, describe_seconds,
};
use qpost_daemon::LocalClient;
use qpost_protocol::ClientId;

use super::{describe_cancellation, escape_line, format_time};
use crate::arguments::{OptionalSeconds, parse_optional_seconds};
use crate::commands::passphrase::open_client;
use crate::output::print_line;

/// The arguments of `qpost delete`.
#[derive(Args)]
pub struct DeleteArgs {
    /// The client's directory
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    #[command(flatten)]
    target: DeleteTarget,
}

#[derive(Args)]
#[group(required = true, multiple = false)]
struct DeleteTarget {
    /// A received message, by the index that `qpost inbox --show-index` prints
    #[arg(long, value_name = "INDEX")]
    received: Option<u64>,
    /// A sent message, by the id that `qpost outbox` prints, with its copies for other recipients
    #[arg(long, value_name = "ID")]
    sent: Option<u64>,
    /// All messages with this contact and its earlier devices, and the draft
    #[arg(long, value_name = "NAME")]
    conversation: Option<String>,
    /// All messages of this group, and the draft. You stay a member
    #[arg(long, value_name = "NAME")]
    group: Option<String>,
    /// The key of the restored backup, which can decrypt deleted messages. Waiting mail that needs it becomes unreadable
    #[arg(long)]
    backup_key: bool,
}

/// The arguments of `qpost disappear`.
#[derive(Args)]
pub struct DisappearArgs {
    /// The client's directory
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// NAME is that of a group, whose owner sets the time
    #[arg(long = "group")]
    is_group: bool,
    /// The contact's complete name
    name: String,
    /// A time such as 30s, 10m, 8h, 1d or 4w, or off [default: show the current one]
    #[arg(value_parser = parse_optional_seconds)]
    lifetime: Option<OptionalSeconds>,
}

/// Returns the identifier and the printable name of a contact, or of a group if there is a `group_purpose`.
fn resolve_peer(client: &LocalClient, name: &str, group_purpose: Option<GroupPurpose>) -> Result<(ClientId, String)> {
    Ok(if let Some(purpose) = group_purpose {
        let group = client.resolve_group(name, purpose)?;
        (group.id, format!("the group {:?}", group.name))
    } else {
        let card = client.resolve_contact(name)?;
        (card.id, escape_line(&card.name).to_string())
    })
}

/// Erases a message or a conversation from this device.
pub fn run_delete(DeleteArgs { directory, target }: DeleteArgs) -> Result<()> {
    let client = open_client(&directory);
    if target.backup_key {
        client.erase_backup_secret()?;
        return print_line("This device has no backup key that decrypts a deleted message.");
    }
    let (deletion, subject) = match target.conversation.as_ref().or(target.group.as_ref()) {
        Some(name) => {
            let (id, name) = resolve_peer(&client, name, target.group.is_some().then_some(GroupPurpose::Any))?;
            (client.delete_conversation(id)?, format!("the conversation with {name}"))
        }
        None => {
            let sent = MessageReference::Outbox(target.sent.unwrap_or_default());
            let reference = target.received.map_or(sent, MessageReference::Inbox);
            (client.delete_message(reference)?, reference.to_string())
        }
    };
    print_line(format!("Deleted {subject} from this device."))?;
    // The recipient already has the others.
    let is_notable = |message: &&MessageOutcome| {
        target.sent.is_some() || !message.is_erased || message.state.is_unsent() || message.state == MessageState::Saved
    };
    deletion.messages.iter().filter(is_notable).try_for_each(|message| print_line(describe_outcome(message)))?;
    if deletion.keeps_backup_secret {
        print_line(
            "The key of the restored backup can still decrypt recorded cells of deleted messages. The running client erases it \
             once it has read its waiting mail. `qpost delete --backup-key` erases it now, which can make that mail unreadable.",
        )?;
    }
    Ok(())
}

fn describe_outcome(MessageOutcome { id, to, outcome, is_erased, .. }: &MessageOutcome) -> String {
    let outcome = match outcome {
        DeletionOutcome::Cancelled => describe_cancellation(false, false),
        DeletionOutcome::MayArrive => describe_cancellation(true, false),
        DeletionOutcome::FileStopped => describe_cancellation(true, true),
        DeletionOutcome::Sent => "It arrives, or has arrived.",
    };
    let remark = if *is_erased { "" } else { " It stays in that conversation." };
    format!("Message {id} to {}: {outcome}{remark}", escape_line(to))
}

/// Shows or sets the time after which the new messages of a conversation disappear.
pub fn run_disappear(DisappearArgs { directory, is_group, name, lifetime }: DisappearArgs) -> Result<()> {
    let client = open_client(&directory);
    let (id, name) = resolve_peer(&client, &name, is_group.then_some(GroupPurpose::Write))?;
    if let Some(OptionalSeconds(seconds)) = lifetime {
        print_line(format!("Queued message {}, which tells {name}.", client.set_lifetime_seconds(id, seconds)?))?;
    }
    print_line(match client.get_lifetime_seconds(id)? {
        Some(seconds) => format!(
            "New messages with {name} disappear after {}: from their sender once delivered, and from their recipient once shown.",
            describe_seconds(seconds)
        ),
        None => format!("New messages with {name} stay until they are deleted."),
    })
}

/// Returns one line that says when a message disappears.
pub(super) fn describe_timer(timer: &MessageTimer) -> String {
    let change = if timer.is_change { "changes the conversation's setting; " } else { "" };
    match (timer.lifetime_seconds, timer.expiry_unix_millis) {
        (None, _) => format!("{change}messages no longer disappear"),
        (Some(seconds), None) => format!("{change}disappears after {}", describe_seconds(seconds)),
        (Some(_), Some(unix_millis)) => format!("{change}disappears at {}", format_time(unix_millis)),
    }
}
