//! The conversion of the groups of releases 0.4.0 and 0.5.0, and the reading of the snapshots and cells that those have left in the dropbox.
//!
//! The owner becomes the only administrator, and alone converts its list into a table. A member keeps its acceptance and its keys, and writes
//! once it has the owner's first sync. The keys of the old epochs only decrypt.

mod formats;

use std::collections::{BTreeMap, BTreeSet};

use qpost_messaging::messages::{MessageId, Outgoing, TimerSetting, Transmission};
use qpost_protocol::codec::{DecodeError, decode};
use qpost_protocol::contact::get_ledger_id;
use qpost_protocol::keys::NetworkId;
use qpost_protocol::{ClientId, Digest, Round, SubmissionId};
use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use zeroize::Zeroizing;

use self::formats::{CellContent, Change, Epoch, Header, Member, QueuedChange, Snapshot, V1Epoch, V1Group, V2Group};
use crate::administration::Administration;
use crate::announcements::Term;
use crate::cell::CellSecret;
use crate::deliveries::{Deliveries, Priority};
use crate::group::{Departure, State};
use crate::keys::{GroupKey, KeyId, KeySecret, MAX_KEY_ROUNDS, ScanState};
use crate::replica::{KnownChange, Replica};
use crate::table::{Entry, Table};
use crate::texts::{Audience, TextLog, TextRecord};
use crate::{Announcements, Charter, Group, Identity, Membership, OpenedCell, Role};

/// Returns the digest that the writer of a cell of `version` 1 or 2 has signed, and its `content`.
pub(crate) fn parse_cell(
    version: u8,
    content: &[u8],
    secret: &CellSecret,
    submission: SubmissionId,
) -> Option<(Digest, OpenedCell)> {
    let (content, _padding) = postcard::take_from_bytes::<CellContent>(content).ok()?;
    let digest = match version {
        1 => secret.compute_digest(submission, &(content.start, &content.payload)),
        2 => secret.compute_digest(submission, &content),
        _ => return None,
    };
    content
        .payload
        .is_well_formed()
        .then_some((digest, OpenedCell { payload: content.payload, first_sequence: Some(content.start.1) }))
}

/// The rest of a stored record, whose format the release decides. It must be the last field of what is decoded.
pub struct RecordBytes(pub Zeroizing<Vec<u8>>);

impl<'de> Deserialize<'de> for RecordBytes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct BytesVisitor;
        impl<'de> Visitor<'de> for BytesVisitor {
            type Value = RecordBytes;

            fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
                formatter.write_str("the remaining bytes of a record")
            }

            /// The only error of a byte is the end of the input.
            fn visit_seq<A: SeqAccess<'de>>(self, mut bytes: A) -> Result<RecordBytes, A::Error> {
                Ok(RecordBytes(Zeroizing::new(std::iter::from_fn(|| bytes.next_element().ok().flatten()).collect())))
            }
        }
        deserializer.deserialize_tuple(usize::MAX, BytesVisitor)
    }
}

/// What only the owner has stored.
struct Ownership {
    changes: Vec<QueuedChange>,
    joined_ids: Vec<ClientId>,
    /// The removed clients whose notice is not delivered.
    uninformed_ids: Vec<ClientId>,
    /// Whether it is restored, or has not finished a confirmation.
    may_lack_epoch: bool,
}

/// A decoded group of either release, or the announcements.
pub struct StoredGroup {
    header: Header,
    members: Vec<Member>,
    /// Each with the clients that it is known to have listed, unless the release has not stored those.
    epochs: Vec<(V1Epoch, Option<BTreeSet<ClientId>>)>,
    newest_epoch: u64,
    missing_epoch: Option<u64>,
    reply: Option<Transmission>,
    /// The audience of the unsent texts from each identifier on, and of the others from each sequence number on. It is the number of an epoch.
    unsent_audiences: BTreeMap<MessageId, u64>,
    sent_audiences: BTreeMap<u64, u64>,
    ownership: Option<Ownership>,
}

/// Returns the charter that the owner and each member derive for the old group `id`.
fn create_charter(id: [u8; 16], name: String, owner: Identity) -> Charter {
    Charter { nonce: id, first_round: 0, name, administrators: vec![owner] }
}

fn get_role(is_writer: bool) -> Role {
    if is_writer { Role::Writer } else { Role::Reader }
}

/// Returns the table of the `members` of epoch `number`. That of a later epoch replaces it in a join, also if this one is from an old backup.
fn convert_members(number: u64, members: &[Member], owner_id: ClientId) -> Table {
    let members = members.iter().filter(|member| get_ledger_id(member.id) != owner_id);
    let entries = members.map(|&Member { id, is_writer, first_epoch }| {
        let (role, change_stamp) = (get_role(is_writer), number.max(1));
        (
            get_ledger_id(id),
            Entry { removal_stamp: first_epoch, change_stamp, role, first_round: first_epoch, write_end_round: 0 },
        )
    });
    Table { horizon: number, entries: entries.collect(), ..Table::default() }
}

/// Returns the key of the first of `epochs`, if it has one. Each of its writers ends with the first later epoch that excludes it.
fn convert_key(epochs: &[&Epoch]) -> Option<GroupKey> {
    let (epoch, later_epochs) = epochs.split_first()?;
    let find_end = |id| {
        later_epochs
            .iter()
            .find(|later| !later.writers.contains(id))
            .map_or(Round::MAX, |later| later.number.saturating_add(1))
    };
    let secret = KeySecret::Epoch(epoch.key.clone()?, epoch.writers.iter().map(|id| (*id, find_end(id))).collect());
    let rounds = epoch.rounds.start
        ..epoch.rounds.end.clamp(epoch.rounds.start, epoch.rounds.start.saturating_add(MAX_KEY_ROUNDS));
    let id = KeyId { round: epoch.number, creator_index: KeyId::EPOCH_INDEX };
    Some(GroupKey { id, rounds, secret, start: (epoch.start.0, epoch.start.2), is_current: false })
}

impl StoredGroup {
    /// Decodes a group of release 0.4.0. It did not store the audiences, so a queued text follows its latest cell, or its first epoch.
    pub fn from_v1_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let V1Group { header, members, epochs, newest_epoch, reply, writing_epoch, ownership, .. } = decode(bytes)?;
        let ownership = ownership.map(|old| Ownership {
            // A closing was stored as the removal of all members.
            changes: old
                .changes
                .into_iter()
                .filter(|_| header.membership != Membership::Left)
                .map(QueuedChange::Request)
                .collect(),
            joined_ids: old.deliveries.iter().filter(|(_, it)| it.3).map(|(&id, _)| id).collect(),
            uninformed_ids: old
                .deliveries
                .iter()
                .filter(|(_, it)| it.4.is_some() && it.0.find_row_count().is_none())
                .map(|(&id, _)| id)
                .collect(),
            may_lack_epoch: old.restored_change_count.is_some(),
        });
        let first_epoch = epochs.values().find(|known| known.epoch.key.is_some()).map(|known| known.epoch.number);
        let audience = writing_epoch.map(|(number, _)| number).or(first_epoch).unwrap_or(0);
        let unsent_audiences = [(MessageId::default(), audience)].into();
        let sent_audiences = writing_epoch.map(|(number, (_, sequence))| (sequence, number)).into_iter().collect();
        let epochs = epochs.into_values().map(|known| (known, None)).collect();
        Ok(Self {
            header,
            members,
            epochs,
            newest_epoch,
            missing_epoch: None,
            reply,
            unsent_audiences,
            sent_audiences,
            ownership,
        })
    }

    /// Decodes a group of release 0.5.0.
    pub fn from_v2_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let V2Group {
            header,
            members,
            epochs,
            newest_epoch,
            missing_epoch,
            confirmed_epoch,
            reply,
            writer,
            ownership,
            ..
        } = postcard::take_from_bytes(bytes)?.0;
        let ownership = ownership.map(|old| Ownership {
            changes: old.changes,
            joined_ids: old.deliveries.iter().filter(|(_, it)| it.has_joined).map(|(&id, _)| id).collect(),
            uninformed_ids: old
                .deliveries
                .iter()
                .filter(|(_, it)| it.removal.is_some() && it.transmission.find_row_count().is_none())
                .map(|(&id, _)| id)
                .collect(),
            may_lack_epoch: old.restored_change_count.is_some()
                || (confirmed_epoch >= newest_epoch && confirmed_epoch > 0),
        });
        let unsent_audiences = writer.unsent.into_iter().map(|(id, (number, _))| (id, number)).collect();
        let sent_audiences = writer.ranges.iter().map(|range| (range.first_sequence, range.epoch)).collect();
        let epochs = epochs.into_values().map(|epoch| (epoch.known, Some(epoch.member_ids))).collect();
        Ok(Self {
            header,
            members,
            epochs,
            newest_epoch,
            missing_epoch,
            reply,
            unsent_audiences,
            sent_audiences,
            ownership,
        })
    }

    /// Returns the local identifier of its owner, or `None` for the announcements.
    pub fn find_owner_id(&self) -> Option<ClientId> {
        self.header.owner
    }

    /// Returns the records of the texts of `outgoing`. A text whose header has left has no slots, so it is held if it needs another cell.
    fn convert_texts(&self, outgoing: &Outgoing, is_public: bool) -> TextLog {
        let mut log = TextLog::default();
        for text in outgoing.iter_group_texts() {
            let number = match text.sequence {
                Some(sequence) => self.sent_audiences.range(..=sequence).next_back().map(|(_, number)| number),
                None => self.unsent_audiences.range(..=text.id).next_back().map(|(_, number)| number),
            };
            let mut audience =
                Audience { round: number.map_or(0, |number| number.saturating_add(1)), later_ids: Vec::new() };
            // The owner's text is also for the additions that precede it in its queue.
            let changes = self.ownership.iter().flat_map(|ownership| &ownership.changes);
            let is_queued = changes.clone().any(|change| matches!(*change, QueuedChange::Text(id) if id <= text.id))
                || self.members.is_empty();
            for change in
                changes.take_while(|change| is_queued && !matches!(**change, QueuedChange::Text(id) if id >= text.id))
            {
                if let QueuedChange::Request(Change::Add { id, .. }) = *change {
                    audience.later_ids.push(get_ledger_id(id));
                }
            }
            let submission_round = text.sequence.map(|_| *text.rounds.end());
            let is_excluded =
                self.epochs.iter().any(|(known, _)| known.epoch.number >= audience.round && known.epoch.key.is_none());
            if !is_public && (text.sequence.is_some() || is_excluded) {
                log.last_void_id = Some(text.id);
            }
            log.records.insert(text.id, TextRecord { audience, ready_round: None, submission_round });
        }
        log
    }

    /// Returns the announcements for the client `own_id` of `network`, whose own ones are in `outgoing`.
    pub fn convert_announcements(self, network: NetworkId, own_id: ClientId, outgoing: &Outgoing) -> Announcements {
        let epochs = self.epochs.iter().filter(|(known, _)| known.is_polled).map(|(known, _)| &known.epoch);
        let terms = epochs
            .map(|epoch| Term { version: epoch.number, first_row: epoch.start.1, announcer_ids: epoch.writers.clone() })
            .collect();
        Announcements { network, own_id, terms, texts: self.convert_texts(outgoing, true) }
    }

    /// Returns the owner's state, whose draft has the newest list and the queued changes.
    fn convert_ownership(&self, ownership: &Ownership, owner_id: ClientId, lifetime: TimerSetting) -> Administration {
        let mut draft = Table { lifetime, ..convert_members(self.newest_epoch, &self.members, owner_id) };
        // A key goes only to the members that its epoch has listed.
        for member in &self.members {
            let is_unlisted = |(known, ids): &&(V1Epoch, Option<BTreeSet<_>>)| {
                known.epoch.key.is_some() && ids.as_ref().is_some_and(|ids| !ids.contains(&member.id))
            };
            let first_round = self.epochs.iter().rfind(is_unlisted).map_or(0, |(known, _)| known.epoch.number + 1);
            draft
                .entries
                .entry(get_ledger_id(member.id))
                .and_modify(|entry| entry.first_round = entry.first_round.max(first_round));
        }
        let mut administration = Administration::default();
        let joined = ownership.joined_ids.iter().map(|&id| get_ledger_id(id));
        administration.joined_stamps = joined.map(|id| (id, draft.get_entry(id).removal_stamp)).collect();
        for &change in &ownership.changes {
            let is_listed_by =
                |id, epoch| self.members.iter().any(|member| member.id == id && member.first_epoch <= epoch);
            let (id, role) = match change {
                QueuedChange::Request(Change::Add { id, is_writer })
                | QueuedChange::RestoredAddition(Member { id, is_writer, .. }) => (id, get_role(is_writer)),
                QueuedChange::Request(Change::Remove(id)) => (id, Role::Removed),
                QueuedChange::Departure { id, epoch } if is_listed_by(id, epoch) => (id, Role::Removed),
                QueuedChange::Demotion { id, .. } if draft.get_entry(get_ledger_id(id)).is_member() => {
                    (id, Role::Reader)
                }
                _ => continue,
            };
            let (id, old) = (get_ledger_id(id), draft.get_entry(get_ledger_id(id)));
            let entry = draft.create_entry(id, role, self.newest_epoch + 1);
            let first_round = if old.is_member() && entry.is_member() { old.first_round } else { entry.first_round };
            draft.entries.extend((id != owner_id).then_some((id, Entry { first_round, ..entry })));
        }
        ownership
            .uninformed_ids
            .iter()
            .for_each(|&id| administration.deliveries.queue_notice(get_ledger_id(id), Priority::Removal, 0));
        // The members that the draft removes are in no view, so no change of that queues their syncs.
        self.members
            .iter()
            .for_each(|member| administration.deliveries.queue_notice(get_ledger_id(member.id), Priority::Change, 0));
        (administration.draft, administration.is_restored) = (draft, ownership.may_lack_epoch);
        administration.is_closing = self.header.membership == Membership::Left;
        administration
    }

    /// Returns the group for the client `own`, whose texts to it are in `outgoing`, and which has stored its `lifetime`. `owner` has the pinned
    /// key of [`Self::find_owner_id`]. The caller then polls the held texts.
    pub fn convert_group(self, own: Identity, owner: Identity, lifetime: TimerSetting, outgoing: &Outgoing) -> Group {
        let mut replica = Replica::new(create_charter(self.header.id, self.header.name.clone(), owner), own);
        let (membership, epochs) =
            (self.header.membership, Vec::from_iter(self.epochs.iter().map(|(known, _)| &known.epoch)));
        for (index, (known, _)) in self.epochs.iter().enumerate() {
            let scan_state = match known.is_polled {
                _ if membership == Membership::Invited => ScanState::Dormant,
                true => ScanState::Started,
                false => ScanState::Due,
            };
            convert_key(&epochs[index..]).into_iter().for_each(|key| _ = replica.keys.insert_key(key, scan_state));
            replica
                .keys
                .keys
                .last_entry()
                .filter(|last| last.key().round == known.epoch.number)
                .into_iter()
                .for_each(|mut last| last.get_mut().end_line = known.end_line);
        }
        if let Some(round) = self.missing_epoch {
            replica.keys.insert_missing_key(
                KeyId { round, creator_index: KeyId::EPOCH_INDEX },
                round..self.newest_epoch.max(round + 1),
            );
        }
        let table = convert_members(self.newest_epoch, &self.members, owner.id);
        let mut entry = replica.get_entry_in(&table, own.id);
        let state = match (&self.ownership, membership) {
            // A group that is closed, and whose last texts are read, has nothing left to do.
            (Some(ownership), _)
                if membership != Membership::Left
                    || !(self.members.is_empty()
                        && ownership.uninformed_ids.is_empty()
                        && replica.keys.keys.is_empty()) =>
            {
                State::Administrator(self.convert_ownership(ownership, owner.id, lifetime))
            }
            (_, Membership::Left) => {
                // A member that has left keeps no list, so the owner's first sync names the membership that its departure ends.
                let has_answered = self.reply.is_some();
                entry = Entry {
                    removal_stamp: self.newest_epoch,
                    change_stamp: self.newest_epoch,
                    role: Role::Reader,
                    ..Entry::default()
                };
                State::Left(Departure { entry, ended_entry: entry, reports: has_answered.then(Deliveries::default) })
            }
            (_, Membership::Invited) => State::Invited,
            _ => State::Member(Deliveries::default()),
        };
        replica.accepted_stamp = matches!(state, State::Member(_) | State::Administrator(_))
            .then_some(entry.removal_stamp.saturating_sub(u64::from(!entry.is_member())));
        replica.unverified_round =
            (membership == Membership::Joined && self.ownership.is_none()).then_some(self.newest_epoch);
        for (id, Entry { role, removal_stamp, first_round, .. }) in
            table.iter_members().filter(|_| self.ownership.is_none())
        {
            replica.history.insert(id, KnownChange { role, member_role: role, removal_stamp, round: first_round });
        }
        Group { replica, state, texts: self.convert_texts(outgoing, false) }
    }
}

/// A snapshot that an owner of an earlier release has sent, and that is read after the upgrade.
pub struct OldSnapshot {
    charter: Charter,
    members: Vec<Member>,
    epochs: Vec<Epoch>,
}

impl OldSnapshot {
    /// Returns the snapshot in the notice `bytes` of `sender`, if it is one. An old reply needs no conversion, because its member reports again.
    pub fn from_bytes(bytes: &[u8], sender: Identity) -> Option<Self> {
        let Snapshot::Snapshot { id, name, members, epochs } = postcard::take_from_bytes(bytes).ok()?.0;
        Some(Self { charter: create_charter(id, name, sender), members, epochs })
    }

    /// Applies the snapshot if it is one of `group`. A member takes its keys, and a restored owner also its list. An old invitation to an unknown
    /// group is dropped, since the owner's first sync repeats it.
    pub fn apply_to(&self, group: &mut Group) {
        let (Group { replica, state, .. }, epochs) = (group, Vec::from_iter(&self.epochs));
        let Some(number) = epochs.last().map(|epoch| epoch.number).filter(|_| replica.charter == self.charter) else {
            return;
        };
        let table = convert_members(number, &self.members, self.charter.administrators[0].id);
        let scan_state = if replica.has_accepted(replica.get_entry_in(&table, replica.own.id)) {
            ScanState::Due
        } else {
            ScanState::Dormant
        };
        let keys = (0..epochs.len())
            .filter_map(|index| convert_key(&epochs[index..]))
            .filter(|_| !matches!(state, State::Left(_)));
        Vec::from_iter(keys).into_iter().for_each(|key| _ = replica.keys.insert_key(key, scan_state));
        if let State::Administrator(administration) = state {
            administration.draft = administration.draft.join_table(&table);
            administration.is_closing |= self.members.is_empty();
        }
    }
}
