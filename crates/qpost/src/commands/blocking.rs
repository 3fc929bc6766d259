//! `qpost contacts --block` and `--unblock`, and the messages that a block holds.

use std::io::{IsTerminal, stdin};

use anyhow::{Context, Result, ensure};
use qpost_client::ContactCard;
use qpost_daemon::LocalClient;

use crate::output::print_remark;

/// Blocks or unblocks the contact of `card`. Held messages are cancelled while the block lasts, so that none leaves meanwhile.
pub fn set_blocked(
    client: &LocalClient,
    card: ContactCard,
    is_blocked: bool,
    cancels_held: bool,
) -> Result<ContactCard> {
    let card = if is_blocked { client.set_blocked(card.id, true)? } else { card };
    let messages = client.list_outbox()?.into_iter().filter(|message| message.to_id == card.id && card.is_blocked);
    let held_ids = Vec::from_iter(messages.filter(|message| message.delivery.is_held).map(|message| message.id));
    if cancels_held {
        for &id in held_ids.iter().rev() {
            let describe_failure = || format!("the contact stays blocked, and message {id} stays held");
            let may_arrive = client.cancel_message(id).with_context(describe_failure)?;
            print_remark(format!(
                "Cancelled message {id}.{}",
                if may_arrive { " An earlier attempt may arrive." } else { "" }
            ));
        }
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
