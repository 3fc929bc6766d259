//! What an owner and a member tell each other inside their ratchet.

use std::collections::BTreeSet;
use std::ops::Range;

use qpost_protocol::codec::{decode, encode};
use qpost_protocol::contact::get_ledger_id;
use qpost_protocol::keys::Secret;
use qpost_protocol::lineage::Lineage;
use qpost_protocol::{ClientId, Round};
use serde::{Deserialize, Serialize};

use super::cell::Omission;
use super::member_lists::{ListTag, MemberList, TaggedSetting};
use crate::messages::{MAX_NOTICE_BYTES, TimerSetting};

/// The most members of a group, besides its owner.
pub const MAX_MEMBERS: usize = 200;
/// The most members that may write, besides the owner.
pub const MAX_WRITERS: usize = 50;
/// The length of the longest name of a group.
pub const MAX_GROUP_NAME_BYTES: usize = 100;
/// The most epochs that a client keeps of one group.
pub(super) const MAX_EPOCHS: usize = 64;

/// Identifies a group among those of its owner. Only its members and former members know it.
pub type GroupId = [u8; 16];

/// The size of the dropbox in one lineage.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct DropboxSize {
    /// A restart can number rows and lines anew.
    pub lineage: Lineage,
    /// The number of rows.
    pub row_count: u64,
    /// The number of lines of the sender table.
    pub line_count: u64,
}

/// A key, and who may write under it.
#[derive(Clone, Serialize, Deserialize)]
pub struct GroupEpoch {
    /// A later epoch has a higher one.
    pub number: u64,
    /// `None` for a client that is no member of the epoch.
    pub key: Option<Secret>,
    /// The dropbox before the first cell of the epoch.
    pub start: DropboxSize,
    /// The rounds in which its cells may be submitted.
    pub rounds: Range<Round>,
    /// Whether it has the members of its predecessor, which writers then use until its first round.
    pub is_renewal: bool,
    /// Their ledger identifiers.
    pub writers: Vec<ClientId>,
}

/// A client that gets the keys of a group.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Member {
    /// Its identifier in the owner's store, from which [`get_ledger_id`] gives that of its admission.
    pub id: ClientId,
    /// Whether it may write.
    pub is_writer: bool,
    /// The number of the epoch with which it was added.
    pub first_epoch: u64,
}

/// All that one client may know of a group. A later snapshot makes the earlier ones unnecessary.
#[derive(Clone, Serialize, Deserialize)]
pub struct Snapshot {
    /// The group.
    pub id: GroupId,
    /// Its name, which is untrusted.
    pub name: String,
    /// The members of the newest epoch, the owner first. A removed client gets none.
    pub members: Vec<Member>,
    /// Oldest first.
    pub epochs: Vec<GroupEpoch>,
    /// The group's setting, which the caller stores. A restored client recovers it from here.
    pub timer: TimerSetting,
    /// It follows the encoding of the notice.
    #[serde(skip)]
    pub recipient_state: RecipientState,
    /// The numbers of the `epochs` that have ended the recipient's right to write. [`Notice::into_bytes`] omits only their keys.
    #[serde(skip)]
    pub exclusion_numbers: Vec<u64>,
}

/// What a snapshot states about its recipient. One of release 0.4.0 has the default.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RecipientState {
    /// The time at which the user of the owner added it.
    pub addition_unix_millis: u64,
    /// The round in which the owner last repeated the invitation at the request of its user, or 0.
    pub invitation_round: Round,
    /// The newest epoch that lists the recipient, and whose key the snapshot omits, or 0.
    pub omitted_epoch: u64,
    /// The latest epoch that a restored owner has started without knowing all earlier ones, or 0.
    pub confirmed_epoch: u64,
    /// That of the members, with which the recipient can return those to the owner.
    pub list_tag: ListTag,
    /// The latest text that the owner has read under a key from before the recipient's addition, with its writer.
    pub omission: Option<(ClientId, Omission)>,
    /// The epochs from this one on have exactly the members of the newest one that had been added by then.
    pub last_removal_epoch: Option<u64>,
    /// For each run of its exclusions that the snapshot omits: the number of the last one. The others are 0.
    pub omitted_exclusions: [u64; 2],
    /// That of [`Snapshot::timer`], with which the recipient can return it to the owner.
    pub setting_tag: ListTag,
    /// For a writer: the latest epochs that have added a present member, each with the time of the first such addition.
    pub addition_times: Vec<(u64, u64)>,
}

/// The answer of a member that has accepted the invitation.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    /// It has the snapshot. The reply advances the ratchet of the next one.
    Joined,
    /// It could not decrypt a cell of the owner, or its epoch has ended. It needs the snapshot again.
    Outdated,
    /// It has left.
    Left,
    /// It has left, and has then accepted a repeated invitation to the same membership.
    Returned,
}

/// The payload of a cell that carries no message.
#[derive(Clone, Serialize, Deserialize)]
pub enum Notice {
    /// From the owner.
    Snapshot(Snapshot),
    /// To the owner.
    Reply {
        /// The group.
        id: GroupId,
        /// The newest epoch that the member knows.
        epoch: u64,
        /// The answer.
        reply: Reply,
        /// The highest [`RecipientState::invitation_round`] that the member knows. It follows the encoding of the notice.
        #[serde(skip)]
        invitation_round: Round,
        /// A list that the owner may lack. It follows `invitation_round`.
        #[serde(skip)]
        earlier_list: Option<MemberList>,
        /// The group's setting, unless it has never been changed. It follows `earlier_list`.
        #[serde(skip)]
        setting: Option<TaggedSetting>,
        /// The list of `epoch`, which a restored owner can lack too. It follows `setting`, if the notice has room for both lists.
        #[serde(skip)]
        newest_list: Option<MemberList>,
    },
}

impl Snapshot {
    fn is_well_formed(&self) -> bool {
        let ids = BTreeSet::from_iter(self.members.iter().map(|member| get_ledger_id(member.id)));
        let is_valid = |epoch: &GroupEpoch| {
            epoch.writers.len() <= MAX_WRITERS + 1 && epoch.writers.iter().all(|&id| id == get_ledger_id(id))
        };
        (1..=MAX_GROUP_NAME_BYTES).contains(&self.name.len())
            && self.members.len() == ids.len().min(MAX_MEMBERS + 1)
            && (1..=MAX_EPOCHS).contains(&self.epochs.len())
            && self.epochs.is_sorted_by(|left, right| left.number < right.number)
            && self.epochs.iter().all(is_valid)
    }
}

impl Notice {
    /// Returns at most [`MAX_NOTICE_BYTES`]. A snapshot omits its oldest keys if necessary.
    pub fn into_bytes(mut self) -> Vec<u8> {
        loop {
            let bytes = match &self {
                Self::Snapshot(snapshot) => encode(&(&self, &snapshot.recipient_state)),
                Self::Reply { invitation_round, earlier_list, setting, newest_list, .. } => {
                    encode(&(&self, invitation_round, earlier_list, setting, newest_list))
                }
            };
            match &mut self {
                Self::Snapshot(Snapshot { epochs, recipient_state, exclusion_numbers, .. })
                    if bytes.len() > MAX_NOTICE_BYTES || epochs.len() > MAX_EPOCHS =>
                {
                    let index = epochs.iter().position(|epoch| epoch.key.is_some()).unwrap_or(0);
                    let epoch = epochs.remove(index);
                    recipient_state.omitted_epoch = recipient_state.omitted_epoch.max(epoch.number);
                    if epoch.key.is_some() && exclusion_numbers.contains(&epoch.number) {
                        epochs.insert(index, GroupEpoch { key: None, rounds: 0..0, ..epoch });
                    }
                }
                Self::Reply { newest_list: newest_list @ Some(_), .. } if bytes.len() > MAX_NOTICE_BYTES => {
                    *newest_list = None
                }
                _ => return bytes,
            }
        }
    }

    /// Returns the notice of `bytes`, if it is well-formed.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (mut notice, rest) = postcard::take_from_bytes(bytes).ok()?;
        match &mut notice {
            // Release 0.4.0 listed the last epoch of a removed client without its key.
            Self::Snapshot(Snapshot { epochs, recipient_state, .. }) if rest.is_empty() => {
                let omitted = epochs.extract_if(.., |epoch| epoch.key.is_none() && !epoch.writers.is_empty());
                recipient_state.omitted_epoch = omitted.last().map_or(0, |epoch| epoch.number);
            }
            Self::Snapshot(snapshot) => snapshot.recipient_state = decode(rest).ok()?,
            Self::Reply { .. } if rest.is_empty() => {}
            Self::Reply { invitation_round, earlier_list, setting, newest_list, .. } => {
                (*invitation_round, *earlier_list, *setting, *newest_list) = decode(rest).ok()?
            }
        }
        Some(notice).filter(|notice| !matches!(notice, Self::Snapshot(snapshot) if !snapshot.is_well_formed()))
    }
}
