//! `qpost contacts`: search, fingerprints, blocking and notices.

use std::path::PathBuf;

use anyhow::Result;
use clap::{ArgGroup, Args};
use qpost_client::{ClientError, ContactCard, KeyApproval, Trust, escape_line};

use super::blocking::set_blocked;
use super::passphrase::open_client;
use crate::output::{print_json, print_line};

/// The arguments of `qpost contacts`.
#[derive(Args)]
#[command(group = ArgGroup::new("action"), group = ArgGroup::new("blocking").args(["block", "unblock"]))]
pub struct ContactsArgs {
    /// The client's directory
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// Part of a name, or the complete name with an action [default: all contacts]
    name: Option<String>,
    /// Show your own fingerprint
    #[arg(long, group = "action", conflicts_with = "name")]
    own: bool,
    /// Show those of your contacts that are revoked, have a changed key, or have sent mail that is not shown
    #[arg(long, group = "action", conflicts_with = "name")]
    notices: bool,
    /// Check the fingerprint that the contact gave you, and mark the key as verified
    #[arg(long, value_name = "FINGERPRINT", num_args = 1.., group = "action", requires = "name")]
    verify: Option<Vec<String>>,
    /// Send the contact receipts, and use its key even if it has changed, without comparing fingerprints
    #[arg(long, group = "action", requires = "name")]
    accept: bool,
    /// Hide the contact's messages, and send it no direct one; prints the effect on each group that you share
    #[arg(long, group = "action", requires = "name")]
    block: bool,
    /// Undo --block, fetch the messages that have arrived since, and send those that it holds; a terminal asks first
    #[arg(long, group = "action", requires = "name")]
    unblock: bool,
    /// With --block or --unblock, cancel the unsent messages that the block holds
    #[arg(long, requires = "blocking")]
    cancel_held: bool,
    /// Show the contact's messages that wait for an earlier one, which has not arrived
    #[arg(long, group = "action", requires = "name")]
    reveal: bool,
    /// Hide the notice of the contact's undecryptable cells; `qpost client recover` still tries them
    #[arg(long, group = "action", requires = "name")]
    dismiss: bool,
    /// Print a JSON array
    #[arg(long)]
    json: bool,
}

/// Lists contacts, or approves or blocks one.
pub fn run_contacts(args: ContactsArgs) -> Result<()> {
    let client = open_client(&args.directory);
    let name = args.name.unwrap_or_default();
    let cards = if args.own {
        vec![client.get_contact(client.get_status()?.id)?]
    } else if args.notices {
        client.list_notices()?
    } else if args.block || args.unblock {
        vec![set_blocked(&client, client.resolve_contact(&name)?, args.block, args.cancel_held)?]
    } else if args.reveal || args.dismiss {
        let card = client.resolve_contact(&name)?;
        // A revoked device of this name never resends what its messages wait for.
        for sender in client
            .list_notices()?
            .iter()
            .filter(|sender| sender.id == card.id || sender.replacement_id == Some(card.id))
        {
            if args.reveal { client.reveal_messages(sender.id) } else { client.dismiss_undecryptable_mail(sender.id) }?;
        }
        vec![client.get_contact(card.id)?]
    } else if args.accept || args.verify.is_some() {
        let card = client.resolve_contact(&name)?;
        let fingerprint = args.verify.map_or(card.fingerprint, |groups| groups.join(" "));
        vec![client.approve_key(card.id, KeyApproval { fingerprint, is_verified: !args.accept })?]
    } else {
        let cards = client.search_contacts(&name)?;
        if cards.is_empty() && client.get_status()?.directory_length == 0 {
            return Err(ClientError::EmptyDirectory.into());
        }
        cards
    };
    if args.json {
        return print_json(&cards);
    }
    if cards.is_empty() {
        return print_line(if args.notices { "No notices." } else { "No contact has this name." });
    }
    // The name comes last, because its width and direction vary.
    print_line(format!("{:<47}  {:<11}  name", "fingerprint", "key"))?;
    cards.iter().try_for_each(|card| {
        let key_state = if args.own { "own" } else { describe_key(card) };
        print_line(format!("{}  {key_state:<11}  {}", card.fingerprint, escape_line(&card.name)))
    })
}

fn describe_key(card: &ContactCard) -> &'static str {
    match card.trust {
        _ if card.is_revoked => "REVOKED",
        _ if card.is_blocked => "BLOCKED",
        Trust::Changed => "KEY CHANGED",
        _ if card.has_unreadable_mail || card.withheld_message_count > 0 => "MAIL WAITS",
        _ if card.undecryptable_mail.is_some() => "MAIL MISSED",
        Trust::Unverified => "unverified",
        Trust::Accepted => "accepted",
        Trust::Verified => "verified",
    }
}
