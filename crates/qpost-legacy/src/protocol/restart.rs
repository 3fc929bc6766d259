//! The organizer's restart of a network that cannot continue by itself.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::protocol::admission::{Order, ServerAdmission};
use crate::protocol::chain::{RootExpiry, SignerSet};
use crate::protocol::keys::Signed;
use crate::protocol::parameters::Parameters;
use crate::protocol::{Digest, Round, ServerSet};

/// The most records in a [`RestartLog`].
pub const MAX_RESTART_RECORDS: usize = 16;
/// A restart without a vote continues at the next multiple of this height. Its state thus supersedes
/// every block that the earlier membership may have decided, and no height gets two sets of votes.
pub const RESTART_HEIGHT_STRIDE: u64 = 1 << 32;

/// Identifies one state of the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateId {
    /// The height of the last block.
    pub height: u64,
    /// The hash of the state.
    pub digest: Digest,
}

/// Reduces the membership to the surviving servers, and discards what they cannot reconstruct.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restart {
    /// The new parameters, with the restrictions of [`crate::protocol::admission::Order::SetParameters`].
    pub parameters: Signed<Parameters>,
    /// The stage at which the survey found the ledger. The order is void at any other.
    pub stage: u64,
    /// `None` if the survivors can decide a block, which then records the order. Otherwise the state
    /// to which each survivor applies the order without a vote.
    pub base: Option<StateId>,
    /// The members that stay. The others may join again.
    pub survivors: ServerSet,
    /// The root of the chain's next generation. With a [`RestartExtension::root_expiry`], the signature is a copy of that
    /// one's, since a signature of the set alone would never expire.
    pub signers: Box<Signed<SignerSet>>,
    /// The survivors whose keys `signers` lists.
    pub signer_ids: ServerSet,
    /// Whether the round whose rows are not stored yet is voided, so that its senders resend.
    pub is_sealed_round_voided: bool,
    /// Whether all mailboxes are reset to zero.
    pub are_mailboxes_reset: bool,
    /// The dropbox rows before this one leave retention.
    pub first_row: u64,
}

/// The part of a restart order that 0.2.0 lacks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestartExtension {
    /// The organizer's revocations that the surveyed state lacks. A block that no survivor has may have recorded them.
    pub revocations: Vec<Signed<Order>>,
    /// The former members among the survivors, which become members again.
    pub returning_servers: Vec<ServerAdmission>,
    /// The rows from [`Restart::first_row`] on that too few survivors hold, in ascending order. They become zeros.
    pub voided_rows: Vec<Range<u64>>,
    /// Lets those join again whom a discarded block has admitted, although their invitations have expired since.
    pub invitation_extension: Option<InvitationExtension>,
    /// The signature of [`Restart::signers`], and the last round in which the order may be applied.
    pub root_expiry: Option<Signed<RootExpiry>>,
}

/// A range of expiries, as Unix times in milliseconds, and the numbers of assigned server and client identifiers. Each
/// invitation with such an identifier and expiry stays valid until the end of the range.
pub type InvitationExtension = (Range<u64>, u32, u32);

/// What a restart did to the dropbox. A restart that voided several ranges has one record for each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RestartRecord {
    /// The generation of the chain that the restart began, or 0 for rows that an order of 0.2.0 voided.
    pub generation: u64,
    /// The restart discarded the rows before this one. It is 0 only if the restart is known to have discarded none.
    pub first_kept_row: u64,
    /// The start of the rows that became zeros.
    pub first_voided_row: u64,
    /// The end of those rows. Both bounds are `row_count` if the restart voided none.
    pub end_voided_row: u64,
    /// The row count of the surveyed state. Later rows of earlier generations are lost, and their numbers are used again.
    pub row_count: u64,
}

impl Order {
    /// Returns the restart that the order holds, if it is one.
    pub(crate) fn get_restart(&self) -> Option<&Restart> {
        match self {
            Self::Restart(restart) | Self::ExtendedRestart(restart, _) => Some(restart),
            _ => None,
        }
    }

    /// Returns whether the order is a restart that may not be applied in `round`, because verifiers could refuse its root.
    pub(crate) fn is_expired_restart(&self, round: Round) -> bool {
        let Self::ExtendedRestart(_, extension) = self else { return false };
        extension.root_expiry.as_ref().is_some_and(|expiry| expiry.value.round < round)
    }
}
