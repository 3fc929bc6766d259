//! Which received messages the secret of the restored backup decrypts. Only the erasure of one of those must erase that secret,
//! which a contact that has not learned of the restore still needs.

use std::ops::Range;

use qpost_messaging::groups::Membership;
use qpost_messaging::messages::{MessageId, ReceivedPayload};
use qpost_protocol::ClientId;
use serde::{Deserialize, Serialize};

use super::timeline::TimelineEntry;
use super::{ALL_KEYS, HISTORY, Readable, Records, SINGLE_KEY, Table, Transaction};
use crate::error::Result;

/// By peer.
const EXPOSURES: Table<Exposure> = Table::with_version(228, 1);
/// Present if [`EXPOSURES`] covers every cell that the secret has decrypted. Release 0.4.0 recorded none.
const COMPLETE_EXPOSURES: Table<()> = Table::with_version(229, 1);

/// What the cells of one peer that the secret has decrypted can contain.
#[derive(Default, Serialize, Deserialize)]
struct Exposure {
    /// The highest identifier of their parts.
    highest_id: Option<MessageId>,
    /// Includes the position of each shown message with such a part.
    positions: Range<u64>,
    /// Whether one has a group's notice, which can have keys.
    has_notice: bool,
}

impl<Raw: Readable> Records<Raw> {
    pub(super) fn has_complete_exposures(&self) -> Result<bool> {
        Ok(self.get(COMPLETE_EXPOSURES, SINGLE_KEY)?.is_some())
    }

    /// Returns `None` if the exposures are incomplete.
    fn find_exposure(&self, peer: ClientId) -> Result<Option<Exposure>> {
        let exposure = self.get(EXPOSURES, (peer.0.into(), 0, 0))?.unwrap_or_default();
        Ok(self.has_complete_exposures()?.then_some(exposure))
    }

    /// Returns whether the secret may decrypt one of the `entries` of `peer`, or `None` if that is not recorded.
    pub(super) fn has_exposed_entry(&self, peer: ClientId, entries: &[TimelineEntry]) -> Result<Option<bool>> {
        let mut received = entries.iter().filter(|entry| entry.get_outbox_id().is_none());
        Ok(self.find_exposure(peer)?.map(|exposure| received.any(|entry| exposure.positions.contains(&entry.position))))
    }

    /// Returns whether the secret may decrypt a part of message `id` of `peer`.
    pub(super) fn is_message_exposed(&self, peer: ClientId, id: MessageId) -> Result<bool> {
        Ok(self.find_exposure(peer)?.is_none_or(|exposure| exposure.highest_id >= Some(id)))
    }
}

impl Transaction<'_> {
    /// Removes all exposures. `is_complete` states that the store has a secret that has decrypted nothing yet.
    pub(super) fn reset_exposures(&mut self, is_complete: bool) -> Result<()> {
        self.remove_values(EXPOSURES, ALL_KEYS)?;
        if is_complete {
            self.insert(COMPLETE_EXPOSURES, SINGLE_KEY, &())
        } else {
            self.remove(COMPLETE_EXPOSURES, SINGLE_KEY)
        }
    }

    /// Removes the exposures of the peers whose keys the secret no longer has.
    pub(super) fn remove_exposures(&mut self, is_erased: impl Fn(ClientId) -> bool) -> Result<()> {
        let mut keys = self.tables.list_keys(EXPOSURES)?.into_iter().filter(|key| is_erased(ClientId(key.0 as u32)));
        keys.try_for_each(|key| self.remove(EXPOSURES, key))
    }

    fn update_exposure(&mut self, peer: ClientId, function: impl FnOnce(&mut Exposure)) -> Result<()> {
        let Some(mut exposure) = self.find_exposure(peer)? else { return Ok(()) };
        function(&mut exposure);
        self.insert(EXPOSURES, (peer.0.into(), 0, 0), &exposure)
    }

    /// Records that the secret has decrypted `payload`. The chunks of a file do not count, because only its caption has their key.
    pub(super) fn record_exposed_payload(&mut self, peer: ClientId, payload: &ReceivedPayload) -> Result<()> {
        for id in payload.iter_part_and_original_ids() {
            if self.get(HISTORY, (peer.0.into(), id.0, 0))?.is_some() {
                self.record_exposed_repetition(peer)?;
            }
        }
        self.update_exposure(peer, |exposure| {
            exposure.highest_id = exposure.highest_id.max(payload.iter_part_ids().max());
            exposure.has_notice |= !payload.get_notice().is_empty();
        })
    }

    /// Records that the secret decrypts a repetition of a shown message of `peer`, whose position is not stored.
    pub(super) fn record_exposed_repetition(&mut self, peer: ClientId) -> Result<()> {
        let end_position = self.list_last_entries(peer, 0..u64::MAX, 1)?.pop().map_or(0, |entry| entry.position + 1);
        self.update_exposure(peer, |exposure| exposure.positions = 0..end_position)
    }

    /// Records that message `id` of `peer` has the last `position` of its conversation.
    pub(super) fn record_message_position(&mut self, peer: ClientId, id: MessageId, position: u64) -> Result<()> {
        if !self.is_message_exposed(peer, id)? {
            return Ok(());
        }
        self.update_exposure(peer, |Exposure { positions, .. }| {
            *positions = if positions.is_empty() { position } else { positions.start }..position + 1;
        })
    }

    /// Schedules the erasure of the secret if it may decrypt the keys that `owner` has sent of a group which the user has left.
    pub(super) fn schedule_erasure_for_notices(&mut self, owner: ClientId) -> Result<()> {
        let is_exposed = self.find_exposure(owner)?.is_none_or(|exposure| exposure.has_notice);
        for (id, group) in self.list_groups()?.into_iter().filter(|_| is_exposed) {
            // A withdrawn invitation has no conversation.
            if (group.owner, group.membership) == (Some(owner), Membership::Left) && self.find_contact(id)?.is_some() {
                self.schedule_secret_erasure(owner)?;
            }
        }
        Ok(())
    }
}
