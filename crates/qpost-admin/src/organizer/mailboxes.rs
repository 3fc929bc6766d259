//! Further mailboxes for a client that has joined.

use std::num::NonZeroU8;

use qpost_protocol::ClientId;
use qpost_protocol::admission::{ClientAdmission, Grant, Order};
use qpost_protocol::ownership::{derive_mailbox_keys, find_claimed_owner};

use super::{Invitee, Organizer};
use crate::error::AdminError;
use crate::order::OrderFile;

impl Organizer {
    /// Signs the order that raises the mailboxes of `owner` to `total_count`. It also has those that earlier orders have
    /// added, in case that one was lost.
    pub fn add_mailboxes(&mut self, owner: &ClientAdmission, total_count: NonZeroU8) -> Result<OrderFile, AdminError> {
        let (network, grant) = (self.get_network(), &owner.grant.value);
        let refuse =
            |cause: &str| AdminError::InvalidInput(format!("cannot add mailboxes to {:?}: {cause}", grant.name));
        if !owner.is_authentic(network) || find_claimed_owner(owner).is_some() {
            return Err(refuse("the request is not signed for this network"));
        }
        let signing_key = self.signing_key.clone();
        let keys = signing_key.sign_value(network, derive_mailbox_keys(owner));
        let create_mailbox = |index: usize| {
            let grant = Grant { id: ClientId(index as u32), invitation_key: network, ..grant.clone() };
            ClientAdmission { grant: signing_key.sign_value(network, grant), keys: keys.clone() }
        };
        let mailboxes = self.update_registry(|registry| {
            registry.get_parameters()?;
            let is_same_grant = |client: &&mut Invitee| {
                (&client.name, client.expiry_unix_millis) == (&grant.name, grant.expiry_unix_millis)
            };
            let client = registry.clients.get_mut(grant.id.0 as usize).filter(is_same_grant).ok_or_else(|| {
                refuse("this directory has no such invitation, or has replaced it; run `qpost network import-members`")
            })?;
            // `reissue` would put the new identifiers into an invitation.
            client.has_joined = true;
            let (indices, old_count) = (registry.find_mailboxes(grant.id), registry.clients.len());
            if indices.iter().any(|&index| registry.clients[index].is_revoked()) {
                return Err(refuse("the client is revoked or suspended"));
            }
            let new_count = usize::from(total_count.get())
                .checked_sub(indices.len())
                .ok_or_else(|| refuse(&format!("it has {}, which cannot fall to {total_count}", indices.len())))?;
            let mailbox = Invitee { has_joined: true, ..Invitee::new(grant.name.clone(), grant.expiry_unix_millis) };
            registry.append_mailboxes(mailbox, new_count);
            registry.check_capacity(old_count, registry.clients.len() - old_count)?;
            let mailboxes = Vec::from_iter(registry.find_mailboxes(grant.id).into_iter().skip(1).map(create_mailbox));
            if mailboxes.is_empty() {
                return Err(refuse("it has 1, so --mailboxes must be at least 2"));
            }
            registry.added_mailboxes.extend(mailboxes.iter().map(|mailbox| (mailbox.get_id(), mailbox.clone())));
            Ok(mailboxes)
        })?;
        Ok(self.sign_orders(mailboxes.into_iter().map(|mailbox| Order::AddMailbox(Box::new(mailbox))).collect()))
    }
}
