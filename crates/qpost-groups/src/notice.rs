//! What administrators and members tell each other inside their ratchets. Each notice fits one cell, and replaces its sender's earlier ones.

use std::ops::Range;

use qpost_messaging::messages::MAX_NOTICE_BYTES;
use qpost_protocol::Round;
use qpost_protocol::codec::{decode, encode};
use serde::{Deserialize, Serialize};

use crate::keys::{GroupKey, KeyId, MAX_KEY_ROUNDS, MAX_KEYS};
use crate::roster::Roster;
use crate::{Charter, GroupId, Membership, Position};

/// Earlier releases start a notice with 0 or 1.
const NOTICE_VERSION: u8 = 2;

/// What the sender of a sync knows.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Authority {
    /// Every roster and every key up to [`Notice::informed`].
    Lease,
    /// It has no lease, and asks what the recipient knows.
    Probe {
        /// Whether it can lack what it has signed itself.
        is_restored: bool,
        /// Whether it has yet to hear from the recipient.
        needs_answer: bool,
    },
}

/// From an administrator. The first one is the invitation.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Sync {
    pub authority: Authority,
    /// Oldest first.
    pub keys: Vec<GroupKey>,
    /// The keys that the recipient needs for these rounds, and that `keys` lacks.
    pub missing_keys: Vec<(KeyId, Range<Round>)>,
}

/// From any other client that has accepted an invitation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub membership: Membership,
    /// Those of its own entry.
    pub removal_stamp: u64,
    pub change_stamp: u64,
    /// Whether it lacks a lease or a key.
    pub needs_sync: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Body {
    Sync(Sync),
    Report(Report),
}

/// The content of a pairwise cell that concerns a group.
#[derive(Clone, Serialize, Deserialize)]
pub struct Notice {
    pub(crate) charter: Charter,
    pub(crate) rosters: Vec<Roster>,
    /// Whether `rosters` has all that its sender knows.
    pub(crate) has_all_rosters: bool,
    /// Its sender has read the administrators' cells up to here.
    pub(crate) informed: Position,
    pub(crate) body: Body,
}

impl Notice {
    /// Returns the group that it concerns.
    pub fn compute_group_id(&self) -> GroupId {
        self.charter.compute_id()
    }

    /// Returns the notice of `bytes`, if it is well-formed.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let notice: Self = decode(bytes.strip_prefix(&[NOTICE_VERSION])?).ok()?;
        let is_valid =
            |key: &GroupKey| key.rounds.end.checked_sub(key.rounds.start).is_some_and(|count| count <= MAX_KEY_ROUNDS);
        let has_valid_keys = match &notice.body {
            Body::Sync(sync) => {
                sync.keys.len().max(sync.missing_keys.len()) <= MAX_KEYS && sync.keys.iter().all(is_valid)
            }
            Body::Report(_) => true,
        };
        (has_valid_keys && notice.charter.has_valid_name() && notice.charter.has_valid_administrators())
            .then_some(notice)
    }

    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        encode(&(NOTICE_VERSION, self))
    }

    /// Returns at most [`MAX_NOTICE_BYTES`]. It omits rosters from the end, and then the oldest keys, for which the newest of those stands.
    pub(crate) fn into_fitting_bytes(mut self) -> Vec<u8> {
        let mut omitted: Option<Range<Round>> = None;
        loop {
            let bytes = self.to_bytes();
            let is_short = |sync: &Sync| sync.keys.len().max(sync.missing_keys.len()) <= MAX_KEYS / 2;
            let has_short_lists = if let Body::Sync(sync) = &self.body { is_short(sync) } else { true };
            match &mut self.body {
                _ if bytes.len() <= MAX_NOTICE_BYTES && has_short_lists => return bytes,
                _ if self.rosters.len() > 1 && bytes.len() > MAX_NOTICE_BYTES => {
                    self.rosters.pop();
                    self.has_all_rosters = false;
                }
                Body::Sync(Sync { missing_keys, .. }) if missing_keys.len() > 2 => {
                    let (id, rounds) = missing_keys.remove(0);
                    let (other_id, other) = &mut missing_keys[0];
                    let id = std::cmp::max_by_key(id, *other_id, |id| (id.creator_index >= KeyId::UNKNOWN_INDEX, *id));
                    (*other_id, *other) = (id, rounds.start.min(other.start)..rounds.end.max(other.end));
                }
                Body::Sync(Sync { keys, missing_keys, .. }) if !keys.is_empty() => {
                    let GroupKey { id, rounds, .. } = keys.remove(0);
                    let earlier = omitted.take().inspect(|_| _ = missing_keys.pop()).unwrap_or(rounds.clone());
                    missing_keys.push((
                        id,
                        omitted.insert(earlier.start.min(rounds.start)..earlier.end.max(rounds.end)).clone(),
                    ));
                }
                _ => unreachable!("MAX_TABLE_BYTES leaves room for the other fields"),
            }
        }
    }
}
