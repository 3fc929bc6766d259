//! The organizer's restart of a network that cannot continue by itself, and the survey that precedes it.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::admission::{Endpoint, Order, ServerAdmission};
use crate::chain::EpochProof;
use crate::codec::hash_value;
use crate::incarnation::Incarnation;
use crate::keys::{Signable, Signature, Signed, VerifyingKey};
use crate::lineage::{Lineage, RestartPermit, Start, StartCertificate};
use crate::parameters::{EffectiveParameters, Parameters};
use crate::row_writers::RowWriters;
use crate::{Digest, Round, ServerId, ServerSet};

/// The most ranges of missing rows in a [`ServerReport`].
pub const MAX_REPORTED_RANGES: usize = 1024;
/// The most endpoints in [`LedgerSummary::former_members`].
pub const MAX_FORMER_MEMBERS: usize = 1024;
/// The most ranges in [`RestartOrder::voided_rows`].
pub const MAX_VOIDED_RANGES: usize = 3;
/// The time in which a [`StateProof`] or a [`RestartOrder`] must be transferred.
pub const TRANSFER_TIMEOUT: Duration = Duration::from_secs(900);
/// The rounds for which a founder's ledger stops after [`RestartRequest::Pause`] and [`RestartRequest::Sign`].
const PAUSE_ROUNDS: u32 = 3;
const MIN_PAUSE_DURATION: Duration = Duration::from_secs(60);

/// Returns the time for which a founder's ledger stops.
pub fn get_pause_duration(parameters: &Parameters) -> Duration {
    parameters.get_round_duration().saturating_mul(PAUSE_ROUNDS).max(MIN_PAUSE_DURATION)
}

/// The organizer's permission to ask servers for their [`ServerReport`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SurveyPermit {
    /// The Unix time after which servers refuse it.
    pub expiry_unix_millis: u64,
}

impl Signable for SurveyPermit {
    const DOMAIN: &'static str = "survey permit";
}

/// Identifies one state of the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StateId {
    /// The lineage.
    pub lineage: Lineage,
    /// The height of the last block.
    pub height: u64,
    /// The hash of the state.
    pub digest: Digest,
}

/// The part of a ledger state from which a restart is planned.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerSummary {
    /// The state.
    pub id: StateId,
    /// The stage, which each commit raises.
    pub stage: u64,
    /// The round of the last block.
    pub round: Round,
    /// The round of the latest commit.
    pub last_committed_round: Option<Round>,
    /// The parameters that are in effect.
    pub parameters: EffectiveParameters,
    /// The serial of the latest order for parameters that the ledger has applied, or that a restart has superseded.
    pub order_serial: u32,
    /// t, the privacy threshold.
    pub threshold: usize,
    /// The most lanes of a stored dropbox code.
    pub code_lanes: usize,
    /// The lanes of each stored code during a re-encoding. It is empty at other times.
    pub reencoding_lanes: Vec<usize>,
    /// The membership.
    pub members: Vec<(ServerId, Endpoint)>,
    /// The latest [`MAX_FORMER_MEMBERS`] that have left and may return.
    pub former_members: Vec<Endpoint>,
    /// The dropbox rows within retention.
    pub rows: Range<u64>,
    /// The rows of the latest commit, which its holders can send again while they have their shares.
    pub latest_row_count: u64,
    /// The degree of the shares of a round that is sealed but not committed.
    pub sealed_degree: Option<usize>,
    /// The highest degree of the latest commit's shares of mailboxes and bodies.
    pub mailbox_degree: Option<usize>,
    /// The threshold of those shares.
    pub commit_threshold: usize,
    /// The digest of the latest commit.
    pub commit_digest: Option<Digest>,
    /// The writers of the rows.
    pub row_writers: RowWriters,
    /// The servers of the current signer set.
    pub signer_ids: ServerSet,
}

/// What one server holds of the data that its [`LedgerSummary`] names.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings {
    /// Whether it holds its shares of the sealed round.
    pub has_sealed_shares: bool,
    /// Whether it holds its shares of the mailboxes.
    pub has_mailbox_shares: bool,
    /// Whether it also holds their tags, with which `degree + 1` holders suffice.
    pub has_tags: bool,
    /// The retained rows that it lacks in every code, in ascending order. The first range may cover held rows too.
    pub missing_rows: Vec<Range<u64>>,
    /// The same for each single code of [`LedgerSummary::reencoding_lanes`].
    pub missing_rows_by_code: Vec<Vec<Range<u64>>>,
    /// Its key as a founder, which it erases once its network has recovered.
    pub chain_key: Option<VerifyingKey>,
    /// The incarnation of its consensus log.
    pub incarnation: Incarnation,
}

/// A server's answer to a survey.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerReport {
    /// Its latest state of the ledger.
    pub ledger: LedgerSummary,
    /// Its data.
    pub holdings: Holdings,
    /// Its admission, unless its ledger refuses that.
    pub admission: Option<ServerAdmission>,
    /// The permit of its fence.
    pub fence: Option<Signed<RestartPermit>>,
    /// The highest round in which it has served clients while its ledger was stalled.
    pub served_round: Round,
    /// The admissions with which members have asked it for a new address that the ledger has not recorded.
    pub moved_servers: Vec<ServerAdmission>,
}

/// Starts a lineage whose members are the *founders*, and discards what they cannot reconstruct. Its [`RestartPermit`]
/// authenticates it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestartOrder {
    /// The new parameters, with the restrictions of [`Order::SetParameters`]. `min_threshold` becomes the threshold.
    pub parameters: Signed<Parameters>,
    /// The serial of the latest order for parameters that the organizer's directory or the survey shows.
    pub order_serial: u32,
    /// The state that the survey has selected. The base is that one, or a later one of its lineage.
    pub surveyed_state: StateId,
    /// The stage of `surveyed_state`.
    pub stage: u64,
    /// The first members. The others may join again.
    pub founders: ServerSet,
    /// The [`Holdings::chain_key`] of each founder.
    pub founder_keys: Vec<VerifyingKey>,
    /// The [`Holdings::incarnation`] of each founder.
    pub founder_incarnations: Vec<Incarnation>,
    /// The admissions of the founders that are no members of `surveyed_state`.
    pub returning_servers: Vec<ServerAdmission>,
    /// Whether the round whose rows are not stored yet is voided, so that its senders resend.
    pub is_sealed_round_voided: bool,
    /// Whether all mailboxes are reset to zero.
    pub are_mailboxes_reset: bool,
    /// Whether the organizer has proof of blocks that the base lacks, and that may have published its pending submissions.
    pub has_abandoned_commits: bool,
    /// The dropbox rows before this one leave retention.
    pub first_row: u64,
    /// The later rows that too few founders hold, in ascending order. They become zeros.
    pub voided_rows: Vec<Range<u64>>,
    /// The revocations that the organizer knows. The base may lack them.
    pub revocations: Vec<Signed<Order>>,
    /// Lets those join again whom an abandoned block has admitted, although their invitations have expired since.
    pub invitation_extension: Option<InvitationExtension>,
}

impl RestartOrder {
    /// Returns the hash that its permit contains.
    pub fn compute_digest(&self) -> Digest {
        hash_value("restart order", self)
    }
}

/// A range of expiries, as Unix times in milliseconds, and the numbers of assigned server and client identifiers. Each
/// invitation with such an identifier and expiry stays valid until the end of the range.
pub type InvitationExtension = (Range<u64>, u32, u32);

/// A server's snapshot, and the chain that proves it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StateProof {
    /// The pages of the chain, from its root on.
    pub pages: Vec<EpochProof>,
    /// The snapshot.
    pub snapshot: Vec<u8>,
}

/// A request of the holder of an order's activation key to a founder.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RestartRequest {
    /// The answer is [`RestartResponse::Status`].
    GetStatus,
    /// Stops the ledger, if the founder still has this key. The answer is [`RestartResponse::Paused`].
    Pause(VerifyingKey),
    /// The answer is [`RestartResponse::State`].
    GetState,
    /// Passes the order, and the base unless the founder's own state is the base.
    Prepare(Box<RestartOrder>, Option<StateProof>),
    /// Needs a running pause and a prepared base. The answer is [`RestartResponse::Signature`].
    Sign(Start),
    /// Raises the founder's fence.
    Activate(Box<StartCertificate>),
}

/// A state, and the servers that decide its next block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateOutline {
    /// The state.
    pub id: StateId,
    /// Its members.
    pub members: ServerSet,
    /// The number of them that may be Byzantine.
    pub threshold: usize,
}

/// What a founder states once its ledger has stopped.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PauseReport {
    /// Its state.
    pub state: StateOutline,
    /// Whether it has precommitted a block that follows `state`.
    pub has_precommitted: bool,
    /// Whether it may have forgotten such votes, or later blocks.
    pub is_log_lost: bool,
    /// The lineage of the latest start that it has signed, or 0.
    pub signed_lineage: Lineage,
}

/// A founder's answer, unless it is a [`RestartRefusal`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RestartResponse {
    /// The lineage of its ledger, and its fence.
    Status(Lineage, Option<Box<StartCertificate>>),
    /// Its ledger has stopped.
    Paused(PauseReport),
    /// Its state.
    State(StateProof),
    /// Its signature of the start, and its report at that time, which stays true for a whole pause.
    Signature(Signature, PauseReport),
    /// Answers the other requests.
    Accepted,
}

/// The reason that a founder does not serve a [`RestartRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RestartRefusal {
    /// The founder has erased the key that the order names.
    #[error("the server does not accept the order, because its network has moved on since the survey")]
    Stale,
    /// The permit has expired.
    #[error("the order's survey is over a week old")]
    Expired,
    /// The order or the base lacks its proof, or the ledger's rules refuse the order for that base.
    #[error("the server does not accept the order for the selected ledger state")]
    InvalidBase,
    /// The founder has a later state, or has signed a later start.
    #[error("the server has a later ledger state, or has signed a later restart")]
    Superseded,
    /// The pause has ended, the base is not prepared, or the disk has failed.
    #[error("the server is unavailable")]
    Unavailable,
    /// The start keeps the pending submissions, although the order or the founder's fence shows abandoned commits.
    #[error("the server knows of commits that may have published the pending submissions")]
    SubmissionsKept,
}
