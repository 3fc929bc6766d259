//! Encrypts the stored epoch keys, and exchanges the [masks](super::escrow) that decrypt them after a start.

use std::convert::Infallible;

use qpost_protocol::ServerId;
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::keys::Secret;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::Membership;
use crate::ServerError;
use crate::context::Context;
use crate::transport::Topic;

/// The first interval between two requests is a step's timeout divided by this. The interval then doubles up to that timeout.
const FIRST_INTERVAL_DIVISOR: u32 = 64;

#[derive(Serialize, Deserialize)]
enum MaskMessage {
    Request { epoch: u64 },
    Reply { epoch: u64, mask: Secret },
}

fn send_message(context: &Context, peer: ServerId, message: &MaskMessage) {
    context.send_payload(peer, Topic::KeyMask, "masks", encode(message));
}

/// Records a mask, or answers the request of a key holder of an open epoch.
pub fn deliver_mask_message(membership: &Membership, sender: ServerId, message: &[u8]) {
    match decode(message) {
        Ok(MaskMessage::Request { epoch }) => {
            if let Some(mask) = membership.epoch_keys.find_mask(&membership.context.get_view().state, epoch, sender) {
                send_message(&membership.context, sender, &MaskMessage::Reply { epoch, mask });
            }
        }
        Ok(MaskMessage::Reply { epoch, mask }) => membership.epoch_keys.add_mask(epoch, sender, mask),
        Err(_) => {}
    }
}

/// Asks the connected key holders for their masks until no key is locked.
async fn request_masks(Membership { context, epoch_keys, .. }: &Membership) {
    let (mut connected, first_interval) =
        (context.mesh.watch_connected(), context.timeouts.step / FIRST_INTERVAL_DIVISOR);
    let mut interval = first_interval;
    loop {
        let (missing, peers) = (epoch_keys.list_missing_masks(), connected.borrow_and_update().clone());
        if missing.is_empty() {
            return;
        }
        for (epoch, holder) in missing.into_iter().filter(|&(_, holder)| peers.contains(holder)) {
            send_message(context, holder, &MaskMessage::Request { epoch });
        }
        sleep(first_interval).await;
        tokio::select! {
            biased;
            Ok(()) = connected.changed() => interval = first_interval,
            () = sleep(interval) => interval = (2 * interval).min(context.timeouts.step),
        }
    }
}

async fn encrypt_keys(Membership { context, epoch_keys, .. }: &Membership) -> Result<Infallible, ServerError> {
    loop {
        let view = context.get_view();
        epoch_keys.encrypt_keys(&view.state).await?;
        context.ledger.wait_for_block(view.state.height).await;
    }
}

/// Unlocks the keys that an earlier process has encrypted, and encrypts each key once the ledger has a successor for it.
pub async fn run_key_escrow(membership: &Membership) -> Result<Infallible, ServerError> {
    let recovery = async {
        request_masks(membership).await;
        std::future::pending().await
    };
    tokio::select! {
        biased;
        result = encrypt_keys(membership) => result,
        result = recovery => result,
    }
}
