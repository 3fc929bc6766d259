//! `qpost group`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::{Args, Subcommand};
use qpost_client::{
    GroupCard, GroupError, GroupMember, GroupPurpose, GroupSummary, MemberChanges, Membership, Obstacle,
    compute_name_key, select_group,
};
use qpost_daemon::{GroupAction, LocalClient};

use super::{describe_queue, format_time, wait_until};
use crate::arguments::parse_seconds;
use crate::commands::passphrase::open_client;
use crate::output::{print_json, print_line, print_remark, start_spinner};

/// The subcommands of `qpost group`.
#[derive(Subcommand)]
pub enum GroupCommand {
    /// Create a group that you own, and invite its members
    ///
    /// A group has up to 200 members, of which 50 may write. Servers learn neither the members nor that it exists.
    Create(AddArgs),
    /// Invite members to your group, or change whether they may write; they get no earlier message, and one that has left or declined is invited again
    Add(AddArgs),
    /// Remove members from your group, and replace its key
    Remove {
        #[command(flatten)]
        group: GroupArgs,
        /// The members' complete names
        #[arg(value_name = "MEMBER", required = true)]
        members: Vec<String>,
        #[command(flatten)]
        waiting: WaitArgs,
    },
    /// Wait for the invitation to a group, and join it; this also accepts its owner as a contact
    Accept {
        #[command(flatten)]
        group: GroupArgs,
        /// Fail if the invitation takes longer
        #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
        timeout: Option<Duration>,
    },
    /// Leave a group, decline its invitation, or close it if you own it; its messages stay on this device
    ///
    /// An owner sends its queued texts first, and goes on reading until it has every text that was delivered before the closing.
    ///
    /// A member that leaves erases its keys at once. It never sees the texts that it has not fetched yet, and its queued texts are held.
    Leave(GroupArgs),
    /// Continue your group with the members that this client knows, after a restore from an old backup
    Confirm(GroupArgs),
    /// Show the announcements' state, your groups and your invitations
    List {
        /// The client's directory
        #[arg(long = "dir", value_name = "DIRECTORY")]
        directory: PathBuf,
        /// Print a JSON array
        #[arg(long)]
        json: bool,
    },
    /// Show a group's members and state; the name Announcements shows the announcers
    Show {
        #[command(flatten)]
        group: GroupArgs,
        /// Show the messages now that wait for an earlier one
        #[arg(long)]
        reveal: bool,
        /// Hide the notice that messages may have expired unread
        #[arg(long)]
        dismiss: bool,
    },
}

/// The arguments of each subcommand for one group.
#[derive(Args)]
pub struct GroupArgs {
    /// The client's directory
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// The group's name, or NAME@OWNER or its id if several have it
    #[arg(value_name = "GROUP")]
    name: String,
    /// Print the group as a JSON object
    #[arg(long)]
    json: bool,
}

/// The arguments with which a change of the members is awaited.
#[derive(Args)]
pub struct WaitArgs {
    /// Wait until the change is in the mailbox of each member
    #[arg(long)]
    wait: bool,
    /// Fail if waiting takes longer; the change stays queued
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    timeout: Option<Duration>,
}

/// The arguments of `qpost group create` and `add`.
#[derive(Args)]
pub struct AddArgs {
    #[command(flatten)]
    group: GroupArgs,
    /// The complete names of members that may write
    #[arg(value_name = "MEMBER", required_unless_present = "read_only")]
    members: Vec<String>,
    /// A member that may only read; may be repeated
    #[arg(long, value_name = "MEMBER")]
    read_only: Vec<String>,
    #[command(flatten)]
    waiting: WaitArgs,
}

/// Runs a subcommand of `qpost group`.
pub fn run_group(command: GroupCommand) -> Result<()> {
    match command {
        GroupCommand::Create(args) => {
            add_members(args, |client, name, changes| Ok(client.create_group(name, changes)?))
        }
        GroupCommand::Add(args) => add_members(args, change_members),
        GroupCommand::Remove { group, members, waiting } => {
            let client = open_client(&group.directory);
            let card = change_members(&client, &group.name, MemberChanges { remove: members, ..Default::default() })?;
            finish_change(&client, card, &group, &waiting)
        }
        GroupCommand::Accept { group, timeout } => accept_invitation(&group, timeout),
        GroupCommand::Leave(group) => leave_group(&group),
        GroupCommand::Confirm(group) => apply_action(&group, GroupPurpose::Manage, GroupAction::Confirm),
        GroupCommand::List { directory, json } => {
            let groups = open_client(&directory).list_groups()?;
            match groups.is_empty() {
                _ if json => print_json(&groups),
                true => print_line("There is no group and no invitation."),
                false => groups.iter().try_for_each(print_summary),
            }
        }
        GroupCommand::Show { group, reveal, dismiss } => {
            let client = open_client(&group.directory);
            let id = client.resolve_group(&group.name, GroupPurpose::Any)?.id;
            if reveal {
                client.reveal_messages(id)?;
            }
            let card =
                if dismiss { client.apply_group_action(id, GroupAction::Dismiss)? } else { client.get_group(id)? };
            if group.json {
                return print_json(&card);
            }
            print_summary(&card.summary)?;
            card.members.iter().try_for_each(|member| print_line(describe_member(member, &card.summary)))
        }
    }
}

fn change_members(client: &LocalClient, name: &str, changes: MemberChanges) -> Result<GroupCard> {
    let id = client.resolve_group(name, GroupPurpose::Manage)?.id;
    Ok(client.change_members(id, changes)?)
}

fn add_members(
    args: AddArgs,
    apply_changes: impl Fn(&LocalClient, &str, MemberChanges) -> Result<GroupCard>,
) -> Result<()> {
    let (client, writer_keys) =
        (open_client(&args.group.directory), Vec::from_iter(args.members.iter().map(|name| compute_name_key(name))));
    let changes = MemberChanges { add: args.members, add_read_only: args.read_only, remove: Vec::new() };
    let card = apply_changes(&client, &args.group.name, changes)?;
    let readers =
        card.members.iter().filter(|member| !member.is_writer && writer_keys.contains(&compute_name_key(&member.name)));
    let names = Vec::from_iter(readers.map(|member| &member.name));
    if !names.is_empty() {
        print_remark(format!("At most 50 members may write, so these may only read: {names:?}."));
    }
    finish_change(&client, card, &args.group, &args.waiting)
}

/// Waits for the delivery of the change of `card` if that is requested, and prints the group.
fn finish_change(client: &LocalClient, mut card: GroupCard, group: &GroupArgs, waiting: &WaitArgs) -> Result<()> {
    if waiting.wait {
        let _spinner = start_spinner("Waiting until the change is delivered");
        wait_until(client, waiting.timeout, || {
            card = client.get_group(card.summary.id)?;
            let GroupSummary { obstacle, obstacle_description, pending_client_count: count, .. } = &card.summary;
            ensure!(!client.get_status()?.is_revoked, "this device is revoked, so the change is not sent");
            if *obstacle == Some(Obstacle::UnconfirmedMembers) {
                let sentences =
                    Vec::from_iter(obstacle_description.iter().chain(&card.summary.confirmation_causes).cloned());
                bail!("the change is not sent: {}", sentences.join("\n"));
            }
            let is_pending = *count > 0 || *obstacle == Some(Obstacle::PendingChange);
            Ok(is_pending.then(|| format!("the change is not delivered to {count} client(s)")))
        })?;
    } else if let Ok(status) = client.get_status() {
        print_remark(format!("Outbox: {}.", describe_queue(&status)));
    }
    if group.json { print_json(&card) } else { print_summary(&card.summary) }
}

fn accept_invitation(group: &GroupArgs, timeout: Option<Duration>) -> Result<()> {
    let (client, mut id) = (open_client(&group.directory), None);
    let spinner = start_spinner("Waiting for the invitation");
    wait_until(&client, timeout, || {
        // A repeated acceptance succeeds. Any other group with that name is unrelated to the awaited invitation.
        let mut groups = client.list_groups()?;
        groups.retain(|other| {
            GroupPurpose::Accept.applies_to(other) || (GroupPurpose::Write.applies_to(other) && !other.is_owner)
        });
        id = match select_group(&groups, &group.name, GroupPurpose::Accept) {
            Ok(summary) => Some(summary.id),
            Err(GroupError::UnknownName(_)) => None,
            Err(error) => return Err(error.into()),
        };
        Ok(id.is_none().then(|| format!("no invitation to the group {:?} has arrived", group.name)))
    })?;
    drop(spinner);
    let card = client.apply_group_action(id.expect("the wait has ended"), GroupAction::Accept)?;
    if group.json { print_json(&card) } else { print_summary(&card.summary) }
}

fn apply_action(group: &GroupArgs, purpose: GroupPurpose, action: GroupAction) -> Result<()> {
    let client = open_client(&group.directory);
    let card = client.apply_group_action(client.resolve_group(&group.name, purpose)?.id, action)?;
    if group.json { print_json(&card) } else { print_summary(&card.summary) }
}

fn leave_group(group: &GroupArgs) -> Result<()> {
    let client = open_client(&group.directory);
    let old_summary = client.resolve_group(&group.name, GroupPurpose::Leave)?;
    let card = client.apply_group_action(old_summary.id, GroupAction::Leave)?;
    if !old_summary.is_owner && old_summary.membership != Membership::Invited {
        print_remark(
            "The group's keys are erased, so messages that this device had not fetched yet will not be shown.",
        );
    }
    if group.json { print_json(&card) } else { print_summary(&card.summary) }
}

fn describe_member(member: &GroupMember, group: &GroupSummary) -> String {
    let remarks = [
        (group.owner_id == Some(member.id), "owner"),
        (!member.is_writer, "read-only"),
        (member.is_revoked, "revoked"),
        (member.has_joined == Some(false), "has not confirmed the invitation"),
    ];
    let remarks = Vec::from_iter(remarks.into_iter().filter(|&(is_present, _)| is_present).map(|(_, remark)| remark));
    format!(
        "  {:?}{}",
        member.name,
        if remarks.is_empty() { String::new() } else { format!(" ({})", remarks.join(", ")) }
    )
}

/// Returns what the user should know about the missing messages of `group`.
pub(super) fn list_reading_warnings(group: &GroupSummary) -> Vec<String> {
    let GroupSummary { name, withheld_message_count: count, .. } = group;
    let loss = group.loss_unix_millis.map(|unix_millis| {
        format!(
            "Messages of {name:?} from before {} may have been lost unread. `qpost group show --dismiss` hides this.",
            format_time(unix_millis)
        )
    });
    let withheld = (*count > 0).then(|| {
        format!("{count} message(s) of {name:?} wait for an earlier one. `qpost group show --reveal` shows them now.")
    });
    loss.into_iter().chain(withheld).collect()
}

fn print_summary(group: &GroupSummary) -> Result<()> {
    let GroupSummary { name, member_count, pending_client_count, .. } = group;
    print_line(match (&group.owner, group.membership) {
        (None, _) => {
            format!("{name}: {member_count} announcer(s){}", if group.can_write { ", including you" } else { "" })
        }
        (Some(_), Membership::Left) if group.is_owner => format!("{name:?}: closed by you"),
        (Some(_), _) if group.is_owner => format!("{name:?}: owned by you, {member_count} member(s)"),
        (Some(owner), Membership::Invited) => format!("{name:?}: INVITATION from {owner:?}, {member_count} member(s)"),
        (Some(owner), Membership::Joined) => format!("{name:?}: owned by {owner:?}, {member_count} member(s)"),
        (Some(owner), Membership::Removed) => format!("{name:?}: {owner:?} has removed you, or has closed it"),
        (Some(owner), Membership::Left) => format!("{name:?}: owned by {owner:?}, and you have left"),
    })?;
    let is_obstacle_shown =
        group.owner.is_some() && !matches!(group.obstacle, Some(Obstacle::NotMember | Obstacle::PendingChange));
    let remarks = [
        (group.is_owner_unreachable && group.obstacle == Some(Obstacle::NotWriter))
            .then(|| "The group has stopped: its owner is revoked, replaced or blocked.".into()),
        (group.held_message_count > 0).then(|| {
            format!(
                "{} of your texts are held, because the members have changed. `qpost outbox` lists them, `qpost release` sends one to the present members, and `qpost cancel` erases it.",
                group.held_message_count
            )
        }),
        group
            .obstacle_description
            .as_ref()
            .filter(|_| is_obstacle_shown)
            .map(|cause| format!("Your texts are not sent: {cause}.")),
        group
            .is_removal_pending
            .then(|| "Removal pending: until it is delivered, a removed member can read what others write.".into()),
        (group.membership == Membership::Left && group.is_owner && (*pending_client_count > 0 || group.is_catching_up))
            .then(|| "Stay online until the group is closed, and its last messages are read. This device keeps its keys until then.".into()),
        (*pending_client_count > 0).then(|| match group.is_owner {
            true => format!("The latest change is not delivered to {pending_client_count} client(s) yet."),
            false => "Stay online until the owner is told.".into(),
        }),
        group.is_catching_up.then(|| "The client is still searching for earlier messages.".into()),
    ];
    remarks
        .into_iter()
        .flatten()
        .chain(group.confirmation_causes.iter().cloned())
        .chain(list_reading_warnings(group))
        .try_for_each(|remark| print_line(format!("    {remark}")))
}
