//! What the ledger records.

use qpost_field::Fp;
use qpost_mpc::{BodyLayout, MailboxLayout};
use qpost_protocol::admission::{ClientAdmission, Departure, KeyAnnouncement, Order, ServerAdmission};
use qpost_protocol::chain::{ChainKeyAnnouncement, EpochCertificate};
use qpost_protocol::codec::hash_value;
use qpost_protocol::delegation::Delegation;
use qpost_protocol::keys::Signed;
use qpost_protocol::statement::OrderCertificate;
use qpost_protocol::{Digest, Round, ServerSet, SubmissionSet};
use serde::{Deserialize, Serialize};

use super::closing::EpochRelease;
use super::exclusions::Accusation;
use super::holders::RowReport;
use super::joint_joins::JoinRequest;
use super::partitions::PartitionTurn;
use super::reencoding::EncodingReport;

/// The most transactions in one block.
pub const MAX_BLOCK_TRANSACTIONS: usize = 128;

/// One decision of the ledger.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Block {
    /// The round by the proposer's clock.
    pub round: Round,
    /// The result of an attempt, if one has enough holders.
    #[serde(with = "versioned_action")]
    pub action: Option<Action>,
    /// Changes of the membership, applied after `action`.
    pub transactions: Vec<Transaction>,
}

/// A self-verifying change of the membership or the parameters.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Transaction {
    /// Adds a new or departed server.
    JoinServer(Box<ServerAdmission>, Signed<KeyAnnouncement>),
    /// Adds a client.
    JoinClient(Box<ClientAdmission>),
    /// Replaces a member's epoch key.
    AnnounceKey(Signed<KeyAnnouncement>),
    /// Opens disputes between a member and the members that it has seen deviate.
    Accuse(Signed<Accusation>),
    /// Marks a member as inactive without waiting for it to miss a commit.
    LeaveServer(Signed<Departure>),
    /// Counts a member towards the end of a re-encoding of the dropbox.
    ReportEncoding(Signed<EncodingReport>),
    /// Applies an order of the organizer.
    ApplyOrder(Box<Signed<Order>>),
    /// Records that a key holder has no pending submission of a superseded epoch.
    ReleaseEpoch(Signed<EpochRelease>),
    /// Sets a member's key for the next signer set.
    AnnounceChainKey(Signed<ChainKeyAnnouncement>),
    /// Records the signatures of the pending statement.
    CertifyStatement(Box<EpochCertificate>),
    /// Adds the server in an operator's slot, and removes the slot's earlier server or address.
    AssignSlot(Box<(ServerAdmission, Delegation)>, Signed<KeyAnnouncement>),
    /// Records whether a member holds all rows of the dropbox.
    ReportRows(Signed<RowReport>),
    /// Applies an order of an online key that a discarded block has applied, even if the key's permit has ended.
    ApplyCertifiedOrder(Box<OrderCertificate>),
    /// Records the assignment of a slot without adding its server, and removes the slot's earlier server or address.
    RecordSlot(Box<(ServerAdmission, Delegation)>),
    /// Raises the limits of a restart's parameters to those of an earlier order for parameters that the restart lacked.
    RecoverParameters(Box<Signed<Order>>),
    /// Passes to the [rules](super::state::Rules) of the next protocol version. Any proposer adds one for each version that is due.
    ActivateRules,
    /// Adds servers whose operators stay within the threshold only because they raise it together.
    JoinServers(Vec<JoinRequest>),
}

/// The public result of an attempt. Its holders have fsynced their shares under its digest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Action {
    /// The stage of the state that it follows.
    pub stage: u64,
    /// The servers that took part.
    pub participants: ServerSet,
    /// The lanes of the resulting shares.
    pub lanes: usize,
    /// The hash of the attempt's manifest and dealer sets.
    pub transcript: Digest,
    /// The attempts that this stage needed.
    pub attempt_count: u32,
    /// Whether the participants would have sufficed for wide lanes.
    pub has_spare_servers: bool,
    /// What the attempt computed.
    pub result: RoundResult,
    /// The cell identifier of each accepted submission, in ascending order of submission. Those that exceed a block are omitted.
    pub cell_ids: Vec<Fp>,
    /// What the attempt did to a partition, if the mailboxes have partitions. A block carries it in the action's variant.
    #[serde(skip)]
    pub partition_turn: Option<PartitionTurn>,
}

/// A finished shuffle and delivery. Its submissions are never shuffled again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundResult {
    /// The round whose deadline started the attempt.
    pub round: Round,
    /// The valid submissions.
    pub accepted: SubmissionSet,
    /// The invalid submissions.
    pub rejected: SubmissionSet,
    /// A joint coin.
    pub coin: Digest,
    /// The highest serial number of the preparations that the shuffle used, or 0.
    pub preparation_serial: u64,
    /// The shape of the shuffled bodies, which become the next rows of the dropbox.
    pub body_layout: BodyLayout,
    /// The holders of the bodies that send shares of the rows unasked.
    pub row_senders: ServerSet,
    /// The shape of the mailbox shares.
    pub mailbox_layout: MailboxLayout,
    /// The participants that have no shares because they lacked the mailboxes, which the round has kept.
    pub non_holders: ServerSet,
}

impl Action {
    /// Returns the hash that holders announce.
    pub fn compute_digest(&self) -> Digest {
        match &self.partition_turn {
            None => hash_value("action", self),
            Some(turn) => hash_value("action 6", &(self, turn)),
        }
    }
}

/// Encodes the action of a block. The first two variants have the bytes of the `Option` in the blocks of protocol version 5.
mod versioned_action {
    use std::borrow::Cow;

    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::{Action, PartitionTurn};

    #[derive(Serialize, Deserialize)]
    enum EncodedAction<'a> {
        None,
        V5(Cow<'a, Action>),
        V6(Cow<'a, Action>, PartitionTurn),
    }

    pub fn serialize<S: Serializer>(action: &Option<Action>, serializer: S) -> Result<S::Ok, S::Error> {
        let encoded = match action.as_ref().map(|action| (Cow::Borrowed(action), action.partition_turn)) {
            None => EncodedAction::None,
            Some((action, None)) => EncodedAction::V5(action),
            Some((action, Some(turn))) => EncodedAction::V6(action, turn),
        };
        encoded.serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Action>, D::Error> {
        Ok(match EncodedAction::deserialize(deserializer)? {
            EncodedAction::None => None,
            EncodedAction::V5(action) => Some(action.into_owned()),
            EncodedAction::V6(action, turn) => Some(Action { partition_turn: Some(turn), ..action.into_owned() }),
        })
    }
}
