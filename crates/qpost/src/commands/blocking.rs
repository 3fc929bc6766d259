//! `qpost contacts --block` and `--unblock`, and the messages that a block holds.

use std::io::{IsTerminal, stdin};

use anyhow::{Result, ensure};
use qpost_client::{ContactCard, escape_line};
use qpost_daemon::LocalClient;

use super::mail::describe_cancellation;
use crate::output::print_remark;

/// Blocks or unblocks the contact of `card`. Held messages are cancelled while the block lasts, so that none leaves meanwhile.
pub fn set_blocked(
    client: &LocalClient,
    card: ContactCard,
    is_blocked: bool,
    cancels_held: bool,
) -> Result<ContactCard> {
    // The block changes the members, from which these follow.
    let effects = if is_blocked { client.list_block_effects(card.id)? } else { Vec::new() };
    let card = if is_blocked { client.set_blocked(card.id, true)? } else { card };
    for effect in effects {
        print_remark(format!("\"{}\": {}", escape_line(&effect.group), effect.description));
    }
    let messages = client.list_outbox()?.into_iter().filter(|message| message.to_id == card.id && card.is_blocked);
    // A message whose cell has no outcome yet is held if that fails.
    let messages = messages.filter(|message| message.state.is_unsent() && !message.delivery.needs_release);
    let held_ids = Vec::from_iter(messages.map(|message| message.id));
    if cancels_held && card.is_blocked {
        let mut failures = Vec::new();
        for result in client.cancel_unsent_messages(card.id)? {
            let outcome = describe_cancellation(result.may_arrive, result.is_caption_saved);
            match result.error {
                None => print_remark(format!("Cancelled message {}. {outcome}", result.id)),
                Some(error) => failures.push(format!("message {} stays held ({error})", result.id)),
            }
        }
        ensure!(
            failures.is_empty(),
            "the contact stays blocked, and {}; --unblock alone sends those",
            failures.join(", ")
        );
    } else if is_blocked && !held_ids.is_empty() {
        print_remark(format!(
            "The block holds the messages {held_ids:?}. --unblock sends them, unless it has --cancel-held."
        ));
    } else if !held_ids.is_empty() && !card.is_revoked {
        print_remark(format!("Unblocking sends the held messages {held_ids:?}."));
        ensure!(
            !stdin().is_terminal() || read_confirmation()?,
            "the contact stays blocked; --cancel-held cancels those messages"
        );
    }
    Ok(if is_blocked { card } else { client.set_blocked(card.id, false)? })
}

fn read_confirmation() -> Result<bool> {
    print_remark("Send them? [y/N]");
    let answer = stdin().lines().next().transpose()?.unwrap_or_default();
    Ok(matches!(&*answer.trim().to_lowercase(), "y" | "yes"))
}
