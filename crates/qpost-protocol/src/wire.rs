//! The messages between a server and the initiators of its inbound connections: clients, joining servers and the organizer.
//!
//! An initiator sends a [`Hello`] in the handshake, and then one [`Request`] per frame. The server answers
//! with one [`Response`] per frame.

use serde::{Deserialize, Serialize};

use crate::admission::{ClientAdmission, KeyAnnouncement, Order, ServerAdmission};
use crate::chain::{ChainPosition, EpochProof};
use crate::codec::hash_value;
use crate::delegation::ServerCredential;
use crate::keys::Signed;
use crate::lineage::{Lineage, RestartPermit, StartCertificate};
use crate::poll::FetchUpload;
use crate::query::Query;
use crate::reply::{MailboxReply, MailboxReplyId, PollReply};
use crate::restart::{ServerReport, SurveyPermit};
use crate::submission::{EntryShare, Grade, ShareDigest, SubmissionUpload};
use crate::{ClientId, Digest, Round};

/// The size limit of a request.
pub const MAX_REQUEST_BYTES: usize = 256 << 10;
/// The size limit of a response to a client.
pub const MAX_RESPONSE_BYTES: usize = 1 << 20;
/// The size limit of a response to a joining server.
pub const MAX_SNAPSHOT_BYTES: usize = 128 << 20;
/// The size limit of a request or a response of a restart: the largest token that a command reads, and a snapshot.
pub const MAX_RESTART_FRAME_BYTES: usize = (48 << 20) + MAX_SNAPSHOT_BYTES;
/// The admissions in one page of the directory.
pub const DIRECTORY_PAGE_ENTRIES: usize = 1024;

/// Who an initiator is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Hello {
    /// A client on the ledger. The connection's static key must be its transport key.
    Client(ClientId),
    /// A client that may not be on the ledger yet. The server proposes the admission if necessary,
    /// and answers every request with [`Refusal::NotAdmitted`] until the ledger records it.
    JoiningClient(Box<ClientAdmission>),
    /// A server that needs the ledger's state, or may not be on the ledger yet.
    JoiningServer(Box<ServerCredential>),
    /// The bearer of orders, with any static key. The server proposes all of them, and answers each in turn, with
    /// [`Response::OrderApplied`] once it is in effect.
    Orders(Vec<Signed<Order>>),
    /// A member that tells an absent server its own address, and the highest lineage that it knows. No frame follows.
    Introduction(Box<ServerAdmission>, Lineage),
    /// The bearer of the organizer's permit, with any static key. The server sends [`Response::Report`], and then
    /// proves it by answering [`Request::GetEpoch`] for ascending positions, and one [`Request::GetSnapshot`].
    Survey(Signed<SurveyPermit>),
    /// Another server or the organizer's monitor. The server sends the answer that the query names.
    Query(Query),
    /// The holder of the permit's activation key. It sends one [`RestartRequest`](crate::restart::RestartRequest).
    Restart(Box<Signed<RestartPermit>>),
    /// A server, even a revoked one, that [offers](crate::statement) its permanent statements.
    Statements(Box<ServerCredential>),
}

/// How a member of the entry committee gets its share.
#[derive(Clone, Serialize, Deserialize)]
pub enum ShareSource {
    /// From the gateway. Unless the member refuses the request, it answers only once it has the share with this digest.
    /// The digest also determines the grade.
    Relayed(ShareDigest),
    /// With the request, because the member has not answered the relayed form in time.
    Attached(EntryShare),
}

/// An initiator's request.
#[derive(Clone, Serialize, Deserialize)]
pub enum Request {
    /// To each member of the entry committee. The answer is [`Response::Acknowledgement`].
    Submit {
        /// The number of the epoch among whose key holders the cell is shared.
        epoch: u64,
        /// The current round.
        round: Round,
        /// Which of the client's entry committees this is.
        choice: u8,
        /// The member's share.
        share: ShareSource,
    },
    /// To one of the [gateways](crate::poll::list_gateways), before the round's deadline. After the deadline it sends
    /// one or two versions of the mailbox and of any partition, each as a [`Response::Mailbox`], and, if the fetch has polls,
    /// [`Response::Polls`], unless the servers fail.
    Fetch {
        /// The number of the epoch among whose key holders the polls are shared.
        epoch: u64,
        /// The current round.
        round: Round,
        /// The polls.
        upload: FetchUpload,
    },
    /// The answer is [`Response::Epoch`], or [`Response::EpochUnchanged`].
    GetEpoch {
        /// The first element that the initiator lacks.
        next_position: ChainPosition,
        /// From a client that has an epoch, the [digest](crate::chain::EpochStatement::compute_digest) of its statement.
        known_statement: Option<Digest>,
    },
    /// The answer is [`Response::Directory`].
    GetDirectory {
        /// The index of the first admission, in ledger order.
        start_index: u32,
    },
    /// The answer is [`Response::Revocations`].
    GetRevocations {
        /// The index of the first order, in ledger order.
        start_index: u32,
    },
    /// For joining servers only. The answer is [`Response::Snapshot`].
    GetSnapshot,
    /// For joining servers only: proposes the initiator for the membership. The answer is
    /// [`Refusal::NotAdmitted`] if the proposal is valid, and otherwise the reason that it is not.
    Join(Signed<KeyAnnouncement>),
    /// To the gateway, which sends each member of the entry committee its share. Only a refusal is answered.
    Relay {
        /// The number of the epoch among whose key holders the cell is shared.
        epoch: u64,
        /// The current round.
        round: Round,
        /// Which of the client's entry committees this is.
        choice: u8,
        /// The grade of the shares.
        grade: Grade,
        /// The submission.
        upload: SubmissionUpload,
    },
    /// To each member of the entry committee, from a client without a recent status. The answer is [`Response::Status`].
    GetStatus {
        /// The current round.
        round: Round,
    },
    /// Confirms a page that another server has sent. The answer is [`Response::DirectoryDigest`].
    GetDirectoryDigest {
        /// The lineage. A server in another one refuses, because a restart can discard admissions.
        generation: u64,
        /// The index of the first admission, in ledger order.
        start_index: u32,
        /// The number of admissions, at most [`DIRECTORY_PAGE_ENTRIES`].
        length: u32,
    },
    /// For servers only, including refused ones. The answer is [`Response::Fence`].
    GetFence {
        /// The lineage of the initiator's fence.
        known_lineage: Lineage,
    },
    /// Passes a higher fence to the server. The answer is [`Response::Fence`].
    RaiseFence(Box<StartCertificate>),
    /// From a client that lacks pages of the directory. The answer is [`Response::RetiredClients`].
    GetRetiredClients,
    /// To the gateway of a submission, which raises the members' shares to the highest grade. Only a refusal is answered.
    CompleteRelay {
        /// The round of the [`Request::Relay`].
        round: Round,
    },
    /// On the connection of a fetch, after a [`Response::Mailbox`] that does not open. The answer is
    /// [`Response::MailboxRemainder`], once for each reply.
    GetMailboxRemainder {
        /// The round of the fetch.
        round: Round,
        /// The reply that does not open.
        reply_id: MailboxReplyId,
    },
    /// On the connection of a fetch, after [`Response::SyndromeRequest`]. It has no answer.
    Syndromes {
        /// The round of the fetch.
        round: Round,
        /// The result of [`FetchUpload::defer_syndromes`].
        #[serde(with = "qpost_field::dense")]
        values: qpost_field::Elements,
    },
    /// For joining servers only, while no epoch has been certified. The answer is a [`Response::Snapshot`] that encodes the
    /// signed genesis and a snapshot of the blocks after it.
    GetGenesis,
}

/// A server's response.
#[derive(Clone, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a response is encoded or consumed at once")]
pub enum Response {
    /// Answers [`Request::Submit`].
    Acknowledgement {
        /// The round of the request.
        round: Round,
        /// `Ok` once the share is fsynced.
        result: Result<(), Refusal>,
        /// The grade of that share, or 0 with a refusal.
        grade: Grade,
        /// The server's public state.
        status: PublicStatus,
    },
    /// The client's mailbox. Its version is the dropbox's row count.
    Mailbox {
        /// The round of the fetch.
        round: Round,
        /// The padded mailbox.
        reply: MailboxReply,
    },
    /// The cells that the client polled.
    Polls {
        /// The round of the fetch.
        round: Round,
        /// The padded cells.
        reply: PollReply,
    },
    /// The latest certified epoch, or a page of the elements before it.
    Epoch {
        /// The page.
        proof: Box<EpochProof>,
        /// The server's public state.
        status: PublicStatus,
    },
    /// A page of the append-only list of admitted clients. Admissions verify themselves.
    Directory {
        /// The index of the first admission.
        start_index: u32,
        /// At most [`DIRECTORY_PAGE_ENTRIES`] admissions.
        admissions: Vec<ClientAdmission>,
    },
    /// At most [`DIRECTORY_PAGE_ENTRIES`] of the orders that revoke, suspend or reinstate clients.
    Revocations(Vec<Signed<Order>>),
    /// The ledger's state.
    Snapshot(Vec<u8>),
    /// The order of the [`Hello`] is in effect.
    OrderApplied,
    /// Answers [`Hello::Survey`].
    Report(Box<ServerReport>),
    /// Answers any request other than [`Request::Submit`] that the server does not serve.
    Refused(Refusal),
    /// Answers [`Request::GetStatus`].
    Status {
        /// The round of the request.
        round: Round,
        /// The server's public state.
        status: PublicStatus,
    },
    /// Answers [`Request::GetFence`] and [`Request::RaiseFence`].
    Fence {
        /// The lineage of the server's ledger.
        ledger_lineage: Lineage,
        /// The lineage of the server's fence, or 0.
        fence_lineage: Lineage,
        /// That fence, if it exceeds the initiator's.
        certificate: Option<Box<StartCertificate>>,
    },
    /// The result of [`compute_directory_digest`] for the requested admissions.
    DirectoryDigest(Digest),
    /// Answers [`Request::GetRetiredClients`].
    RetiredClients(RetiredClients),
    /// Follows a [`Response::Polls`] with cells, one round after the deadline, if the upload asks for it.
    SecondPart {
        /// The round of the fetch.
        round: Round,
        /// The [`PollReply::second_part`].
        #[serde(with = "qpost_field::dense")]
        values: qpost_field::Elements,
    },
    /// Answers a [`Request::GetEpoch`] that lacks no element, and names the server's latest certified statement.
    EpochUnchanged(PublicStatus),
    /// Answers [`Request::GetMailboxRemainder`].
    MailboxRemainder {
        /// The round of the fetch.
        round: Round,
        /// That of the request.
        reply_id: MailboxReplyId,
        /// The [`MailboxReply::remainder`].
        #[serde(with = "qpost_field::dense")]
        values: qpost_field::Elements,
    },
    /// The gateway needs the deferred syndromes of a fetch. The client sends [`Request::Syndromes`].
    SyndromeRequest {
        /// The round of the fetch.
        round: Round,
    },
}

/// The clients that must get no mail, according to one server.
#[derive(Clone, Serialize, Deserialize)]
pub struct RetiredClients {
    /// Those that are revoked or suspended, and those whose name another device has under a higher identifier.
    pub ids: crate::ClientSet,
    /// The admissions that `ids` reflects.
    pub directory_length: u32,
    /// The orders that it reflects.
    pub revoked_count: u32,
}

/// Returns the hash of consecutive `admissions` of the directory.
pub fn compute_directory_digest(admissions: &[ClientAdmission]) -> Digest {
    hash_value("directory page", &admissions)
}

/// What a server knows of the public state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublicStatus {
    /// The server's clock.
    pub unix_millis: u64,
    /// The number of the latest certified epoch.
    pub epoch: u64,
    /// The oldest dropbox row within retention. It stays stored until every poll that relies on this is answered.
    pub first_row: u64,
    /// The number of committed dropbox rows since genesis.
    pub row_count: u64,
    /// The rounds for which the dropbox currently keeps a row. The storage budget can shorten the signed period.
    pub retention_rounds: u64,
    /// The number of admissions in the directory.
    pub directory_length: u32,
    /// The number of orders that [`Request::GetRevocations`] lists.
    pub revoked_count: u32,
}

/// The reason that a server does not serve a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The client should fetch the current epoch.
    #[error("the request's epoch is not current")]
    WrongEpoch,
    /// The client should correct its clock.
    #[error("the request's round is not current")]
    WrongRound,
    /// The client should stay with this committee, and resend in a later round.
    #[error("the committee holds too many unsealed submissions of this client")]
    Backlog,
    /// The client should stay with this committee, and resend in a later round.
    #[error("the dropbox has reached its storage budget")]
    StorageFull,
    /// The server is catching up, or about to stop.
    #[error("the server is unavailable")]
    Unavailable,
    /// The request has a wrong length, or names a committee that the server is not in.
    #[error("the request is malformed")]
    Malformed,
    /// The client has already used its quota of this request in this round.
    #[error("the request exceeds the quota of this round")]
    OverQuota,
    /// The ledger has not recorded the admission yet.
    #[error("the admission is not on the ledger yet")]
    NotAdmitted,
    /// Other keys were admitted with the same invitation.
    #[error("the invitation was already used")]
    InvitationUsed,
    /// The invitation expired before it was used.
    #[error("the invitation has expired")]
    InvitationExpired,
    /// The organizer has revoked the initiator.
    #[error("the organizer has revoked this identity")]
    Revoked,
    /// The ledger's rules do not allow the admission or order.
    #[error("the ledger does not accept the admission or order")]
    Rejected,
    /// The server resumes once it can write again.
    #[error("the server's disk is full or failing")]
    DiskFailed,
    /// The server's operator would run more members than the privacy threshold.
    #[error("the operator already runs 20% of the servers")]
    OperatorLimit,
    /// The ledger has a later assignment of the operator's slot.
    #[error(
        "the operator has assigned this slot to another server or address since, or signed with a clock that is behind"
    )]
    SlotReassigned,
    /// The assignment of the slot has a time in the future, so it would block later ones.
    #[error("the operator signed this server's admission with a clock that is ahead")]
    AssignmentInFuture,
    /// The order's identifier belongs to a grant with another name.
    #[error(
        "the identifier belongs to another name, so the organizer's directory is an old copy: run `qpost network import-members`"
    )]
    OtherName,
    /// The permit of the online key has expired, is used up or is revoked.
    #[error("the revocation key has expired, has reached its limit, or is revoked")]
    PermitInvalid,
    /// The members after the order would be below the round quorum.
    #[error("too few servers would remain for the privacy threshold")]
    TooFewServers,
    /// The join or order would raise t above what the holders of stored mail support. The initiator should retry.
    #[error("this would raise the privacy threshold, which has to wait until more servers hold the stored mail")]
    ThresholdDelayed,
    /// The replacement of a working member would leave too few usable members or holders of all rows. The initiator should retry.
    #[error(
        "the slot's earlier server still counts as working, and too many other servers are down or being repaired to replace it yet"
    )]
    ReplacementDelayed,
    /// The order raises `client_capacity` above what a round of the current members can carry.
    #[error("the client capacity exceeds what the current servers can carry")]
    CapacityTooLarge,
    /// An online key has revoked the client, and the organizer has revoked that key.
    #[error("it is suspended: it was revoked with a key that the organizer no longer trusts")]
    Suspended,
    /// The join would leave too few signers, or too few of the recent servers as members. The initiator should retry.
    #[error("the ledger needs a few rounds to complete the latest joins and departures")]
    JoinDelayed,
}
