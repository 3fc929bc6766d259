//! A group as release 0.4.0 stored it.

use std::collections::BTreeMap;

use qpost_protocol::contact::get_ledger_id;
use qpost_protocol::lineage::Lineage;
use qpost_protocol::{ClientId, Round};
use serde::Deserialize;

use super::audience::TextRange;
use super::exclusions::Exclusions;
use super::owner::{Delivery, Ownership, QueuedChange};
use super::writer::Barrier;
use super::{Change, DropboxSize, EpochStart, Group, GroupEpoch, GroupId, KnownEpoch, Member, MemberList, Membership};
use crate::messages::{MessageId, Transmission};

/// Converts to a [`Group`].
#[derive(Deserialize)]
pub struct V1Group {
    id: GroupId,
    name: String,
    owner: Option<ClientId>,
    membership: Membership,
    is_owner_unreachable: bool,
    own_id: ClientId,
    members: Vec<Member>,
    epochs: BTreeMap<u64, V1KnownEpoch>,
    newest_epoch: u64,
    is_epoch_ended: bool,
    undecrypted_row: Option<u64>,
    reply: Option<Transmission>,
    /// That of the latest cell.
    writing_epoch: Option<(u64, EpochStart)>,
    barrier: Option<Barrier>,
    _lineages: Vec<(Lineage, u64)>,
    ownership: Option<V1Ownership>,
}

#[derive(Deserialize)]
struct V1KnownEpoch {
    epoch: GroupEpoch,
    first_member_epoch: u64,
    end_line: Option<u64>,
    is_polled: bool,
}

#[derive(Deserialize)]
struct V1Ownership {
    changes: Vec<Change>,
    deliveries: BTreeMap<ClientId, V1Delivery>,
    exclusions: BTreeMap<ClientId, Vec<(u64, DropboxSize)>>,
    undelivered_epoch_count: usize,
    restored_change_count: Option<usize>,
}

#[derive(Deserialize)]
struct V1Delivery {
    transmission: Transmission,
    round: Option<Round>,
    _is_urgent: bool,
    has_joined: bool,
    removal: Option<DropboxSize>,
}

impl V1Ownership {
    /// Any epoch up to `newest_epoch` can have removed a member. A closing was stored as the removal of all members.
    fn convert(self, newest_epoch: u64, is_closed: bool) -> Ownership {
        let convert_delivery = |(id, V1Delivery { transmission, round, has_joined, removal, .. })| {
            let informed_row_count = transmission.find_row_count();
            (id, Delivery { transmission, round, has_joined, removal, informed_row_count, ..Delivery::NEW })
        };
        Ownership {
            changes: self.changes.into_iter().filter(|_| !is_closed).map(QueuedChange::Request).collect(),
            deliveries: self.deliveries.into_iter().map(convert_delivery).collect(),
            exclusions: self
                .exclusions
                .into_iter()
                .map(|(id, epochs)| (id, Exclusions { epochs, ..Exclusions::default() }))
                .collect(),
            undelivered_epoch_count: self.undelivered_epoch_count,
            removal_epoch: newest_epoch,
            restored_change_count: self.restored_change_count,
            has_unread_snapshot: true,
            first_tagged_epoch: u64::MAX,
            ..Ownership::default()
        }
    }
}

impl From<V1Group> for Group {
    fn from(old: V1Group) -> Self {
        let convert_epoch = |(number, V1KnownEpoch { epoch, first_member_epoch, end_line, is_polled })| {
            (number, KnownEpoch { end_line, is_polled, ..KnownEpoch::new(epoch, first_member_epoch) })
        };
        let is_closed = old.membership == Membership::Left;
        let mut group = Self {
            membership: old.membership,
            is_owner_unreachable: old.is_owner_unreachable,
            is_owner_lost: old.is_owner_unreachable,
            members: old.members.clone(),
            epochs: old.epochs.into_iter().map(convert_epoch).collect(),
            newest_epoch: old.newest_epoch,
            is_epoch_ended: old.is_epoch_ended,
            undecrypted_row: old.undecrypted_row,
            reply: old.reply,
            ownership: old.ownership.map(|ownership| ownership.convert(old.newest_epoch, is_closed)),
            ..Self::new(old.id, old.name, old.own_id, old.owner)
        };
        if group.ownership.is_none() && !is_closed {
            group.member_lists = vec![MemberList {
                epoch: old.newest_epoch,
                confirmed_epoch: 0,
                members: old.members.clone(),
                tag: [0; 16],
            }];
        }
        let numbers = group.list_key_numbers();
        group.record_member_ids(&old.members, &numbers);
        group.erased_epoch = numbers.first().map_or(0, |number| number.saturating_sub(1));
        // The audiences were not stored. A queued text follows the latest cell, or at least this client's first epoch.
        let first_epoch = group.find_own_member().map(|member| member.first_epoch).or(numbers.first().copied());
        let audience = old.writing_epoch.map(|(number, _)| number).or(first_epoch).unwrap_or(0);
        group.writer.audiences.unsent.insert(MessageId::default(), (audience, 0));
        if let Some((epoch, EpochStart { previous_epoch, sequence })) = old.writing_epoch {
            // The earlier texts have no range, and thus an empty audience.
            let starts = previous_epoch.into_iter().chain([epoch]);
            let create_range = |epoch| TextRange { epoch, first_sequence: sequence, ..TextRange::default() };
            group.writer.audiences.ranges = starts.map(create_range).collect();
        }
        if let Some(ownership) = group.ownership.as_mut().filter(|_| group.members.is_empty()) {
            // No epoch has started, so nobody can have been added after the invitations.
            ownership.record_text(MessageId::default());
        }
        // A blocked or revoked writer has had no notice of its removal.
        let writer_ids = group.list_all_writers();
        if let Some(Ownership { deliveries, exclusions, .. }) = &mut group.ownership {
            for id in
                writer_ids.into_iter().filter(|&id| old.members.iter().all(|member| get_ledger_id(member.id) != id))
            {
                let removal =
                    exclusions.get(&id).and_then(|exclusions| exclusions.epochs.last()).map(|&(_, start)| start);
                if deliveries.keys().all(|&other| get_ledger_id(other) != id) {
                    deliveries.insert(id, Delivery { removal, round: Some(0), is_suspended: true, ..Delivery::NEW });
                }
            }
        }
        group.writer.barrier = old.barrier;
        group
    }
}
