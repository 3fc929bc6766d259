//! The records, notices and cells of releases 0.4.0 and 0.5.0, as far as the conversion reads them. Never change a field.

#![expect(dead_code, reason = "the encoding has no field names, so each earlier field must be decoded too")]

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use qpost_messaging::messages::{MessageId, Payload, TimerSetting, Transmission};
use qpost_protocol::keys::Secret;
use qpost_protocol::row_writers::RowWriters;
use qpost_protocol::{ClientId, Round};
use serde::{Deserialize, Serialize};

use crate::Membership;

/// The lineage, the row count and the line count.
pub type DropboxSize = (u64, u64, u64);
/// The latest epoch of the writer's earlier texts, and the sequence number of its first text in this one.
pub type EpochStart = (Option<u64>, u64);

#[derive(Clone, Deserialize)]
pub struct Epoch {
    /// The round of its start.
    pub number: u64,
    pub key: Option<Secret>,
    pub start: DropboxSize,
    pub rounds: Range<Round>,
    is_renewal: bool,
    pub writers: Vec<ClientId>,
}

#[derive(Clone, Copy, Deserialize)]
pub struct Member {
    /// Its local identifier on the owner's device.
    pub id: ClientId,
    pub is_writer: bool,
    pub first_epoch: u64,
}

#[derive(Clone, Copy, Deserialize)]
pub enum Change {
    Add { id: ClientId, is_writer: bool },
    Remove(ClientId),
}

/// The fields that both releases store first.
#[derive(Deserialize)]
pub struct Header {
    pub id: [u8; 16],
    pub name: String,
    pub owner: Option<ClientId>,
    pub membership: Membership,
    is_owner_unreachable: bool,
}

#[derive(Deserialize)]
pub struct V1Epoch {
    pub epoch: Epoch,
    first_member_epoch: u64,
    pub end_line: Option<u64>,
    pub is_polled: bool,
}

/// The transmission, its round, whether it is urgent, whether the member has joined, and the dropbox at its removal.
pub type V1Delivery = (Transmission, Option<Round>, bool, bool, Option<DropboxSize>);

#[derive(Deserialize)]
pub struct V1Ownership {
    pub changes: Vec<Change>,
    pub deliveries: BTreeMap<ClientId, V1Delivery>,
    exclusions: BTreeMap<ClientId, Vec<(u64, DropboxSize)>>,
    undelivered_epoch_count: usize,
    pub restored_change_count: Option<usize>,
}

/// A group of release 0.4.0.
#[derive(Deserialize)]
pub struct V1Group {
    pub header: Header,
    own_id: ClientId,
    pub members: Vec<Member>,
    pub epochs: BTreeMap<u64, V1Epoch>,
    pub newest_epoch: u64,
    is_epoch_ended: bool,
    undecrypted_row: Option<u64>,
    pub reply: Option<Transmission>,
    pub writing_epoch: Option<(u64, EpochStart)>,
    barrier: Option<(MessageId, Round, Option<u64>)>,
    lineages: Vec<(u64, u64)>,
    pub ownership: Option<V1Ownership>,
}

#[derive(Deserialize)]
pub struct V2Epoch {
    pub known: V1Epoch,
    pub member_ids: BTreeSet<ClientId>,
    has_all_member_ids: bool,
}

#[derive(Clone, Copy, Deserialize)]
pub enum QueuedChange {
    Request(Change),
    Departure { id: ClientId, epoch: u64 },
    Return { id: ClientId, epoch: u64 },
    Demotion { id: ClientId, epoch: u64 },
    Text(MessageId),
    RestoredAddition(Member),
}

#[derive(Deserialize)]
pub struct V2Delivery {
    pub transmission: Transmission,
    round: Option<Round>,
    queued_epoch: u64,
    pub has_joined: bool,
    pub removal: Option<DropboxSize>,
    last_epoch: u64,
    informed_row_count: Option<u64>,
    is_suspended: bool,
}

type Invitation = (u64, u64, Round, Option<(ClientId, (u64, u64))>);
type Exclusions = (Vec<(u64, DropboxSize)>, u64, BTreeMap<u64, Vec<ClientId>>);

/// Further fields follow.
#[derive(Deserialize)]
pub struct V2Ownership {
    pub changes: Vec<QueuedChange>,
    pub deliveries: BTreeMap<ClientId, V2Delivery>,
    invitations: BTreeMap<ClientId, Invitation>,
    exclusions: BTreeMap<ClientId, Exclusions>,
    undelivered_epoch_count: usize,
    removal_epoch: u64,
    pub restored_change_count: Option<usize>,
}

#[derive(Deserialize)]
enum CellSearch {
    Due(u64, Round),
    Running(u64),
    Finished(u64, Round),
}

#[derive(Deserialize)]
pub struct TextRange {
    pub epoch: u64,
    pub first_sequence: u64,
    last_round: Round,
    last_unix_millis: u64,
    notified_epoch: u64,
}

#[derive(Deserialize)]
pub struct Writer {
    /// The audience of the unsent texts from each identifier on, with a time.
    pub unsent: BTreeMap<MessageId, (u64, u64)>,
    pub ranges: Vec<TextRange>,
    addition_times: BTreeMap<(ClientId, u64), u64>,
    barrier: Option<(MessageId, Round, Option<u64>)>,
    search: Option<CellSearch>,
    refetch: Option<(Round, MessageId, u8)>,
    assumed_exclusion: Option<Epoch>,
}

/// A group of release 0.5.0.
#[derive(Deserialize)]
pub struct V2Group {
    pub header: Header,
    is_owner_lost: bool,
    own_id: ClientId,
    pub members: Vec<Member>,
    member_lists: Vec<(u64, u64, Vec<Member>, [u8; 16])>,
    tagged_setting: Option<(TimerSetting, [u8; 16])>,
    pub epochs: BTreeMap<u64, V2Epoch>,
    pub newest_epoch: u64,
    erased_epoch: u64,
    pub missing_epoch: Option<u64>,
    pub confirmed_epoch: u64,
    has_returned: bool,
    awaits_exclusion: bool,
    is_epoch_ended: bool,
    reading_round: Round,
    row_writers: RowWriters,
    invitation_round: Round,
    addition_times: BTreeMap<u64, u64>,
    omission_times: BTreeMap<ClientId, u64>,
    has_loss: bool,
    undecrypted_row: Option<u64>,
    pub reply: Option<Transmission>,
    pub writer: Writer,
    pub ownership: Option<V2Ownership>,
}

/// The start of a notice of either release, if that is a snapshot.
#[derive(Deserialize)]
pub enum Snapshot {
    Snapshot { id: [u8; 16], name: String, members: Vec<Member>, epochs: Vec<Epoch> },
}

/// What the writer of a cell has signed. The padding of a cell of version 1 decodes as no omission.
#[derive(Serialize, Deserialize)]
pub struct CellContent {
    pub start: EpochStart,
    pub payload: Payload,
    pub omissions: Vec<(u64, u64)>,
}
