//! `qpost delete` and `qpost disappear`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use qpost_client::{GroupPurpose, MessageReference, MessageTimer, describe_seconds};
use qpost_daemon::LocalClient;
use qpost_protocol::ClientId;

use super::{escape_line, format_time};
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
    /// All messages with this contact, and the draft
    #[arg(long, value_name = "NAME")]
    conversation: Option<String>,
    /// All messages of this group, and the draft. You stay a member
    #[arg(long, value_name = "NAME")]
    group: Option<String>,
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
    if let Some(name) = target.conversation.as_ref().or(target.group.as_ref()) {
        let (id, name) = resolve_peer(&client, name, target.group.is_some().then_some(GroupPurpose::Any))?;
        client.delete_conversation(id)?;
        return print_line(format!("Deleted the conversation with {name} from this device."));
    }
    let reference =
        target.received.map_or(MessageReference::Outbox(target.sent.unwrap_or_default()), MessageReference::Inbox);
    client.delete_message(reference)?;
    let remark = if target.sent.is_some() { " It is not sent unless it has already left." } else { "" };
    print_line(format!("Deleted {reference} from this device.{remark}"))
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
