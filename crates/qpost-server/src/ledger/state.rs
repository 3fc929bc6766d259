//! The replicated state, and the queries that the rest of the server makes of it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use qpost_consensus::Validators;
use qpost_dropbox::{DecoderSlots, V1Code};
use qpost_mpc::{BodyLayout, get_commit_quorum};
use qpost_protocol::admission::{Genesis, Order, ServerAdmission};
use qpost_protocol::announcers::AnnouncerTerm;
use qpost_protocol::chain::ChainElement;
use qpost_protocol::code::DropboxCodes;
use qpost_protocol::codec::hash_value;
use qpost_protocol::epoch::Epoch;
use qpost_protocol::keys::{NetworkId, Signed};
use qpost_protocol::parameters::{EffectiveParameters, Parameters, get_dealer_quorum, get_round_quorum, get_threshold};
use qpost_protocol::rendezvous::Rendezvous;
use qpost_protocol::table::LineIndex;
use qpost_protocol::wire::Refusal;
use qpost_protocol::{Digest, Round, ServerId, ServerSet, SubmissionId};
use serde::{Deserialize, Serialize};

use super::block::{Action, RoundResult};
use super::budget_code::Budget;
use super::chain::ChainState;
use super::commits::{Commits, CommittedRound, V1SealedRound};
use super::confirmations::Submissions;
use super::directory::Directory;
use super::epochs::{Epochs, build_epoch};
use super::exclusions::Exclusions;
use super::floor::MemberPeak;
use super::holders::RowHolders;
use super::members::{Departures, Member};
use super::partitions::PartitionRecords;
use super::reencoding::Reencoding;
use super::restart::Restarts;
use super::retention::Retention;
use super::revocations::Revocations;
use super::slots::Slots;
use super::stalls::Stalls;

/// The protocol version whose rules apply to a block. Stored blocks must replay to the same hashes, so a changed rule applies
/// only after [`Transaction::ActivateRules`](super::Transaction::ActivateRules).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rules {
    /// Those of the genesis and of the checkpoint.
    #[default]
    V4,
    V5,
    V6,
}

impl Rules {
    /// The rules of this release.
    pub const LATEST: Self = Self::V6;

    /// Returns the rules of the next protocol version, or `None` for the latest ones.
    pub fn find_next(self) -> Option<Self> {
        match self {
            Self::V4 => Some(Self::V5),
            Self::V5 => Some(Self::V6),
            Self::V6 => None,
        }
    }
}

/// The state after a block. It is a deterministic function of the genesis and the blocks.
#[derive(Clone, Serialize, Deserialize)]
pub struct LedgerState {
    /// Snapshots carry it in the state's variant, and `compute_digest` in its domain.
    #[serde(skip)]
    pub rules: Rules,
    pub network: NetworkId,
    pub height: u64,
    /// The round of the latest block.
    pub round: Round,
    /// The lineage, plus the number of its actions.
    pub stage: u64,
    pub parameters: EffectiveParameters,
    /// The latest order for parameters.
    pub parameter_order: Option<Arc<Signed<Order>>>,
    pub rendezvous: Option<Box<Signed<Rendezvous>>>,
    /// Oldest first.
    pub announcers: Box<[AnnouncerTerm]>,
    /// t, the privacy threshold.
    pub threshold: usize,
    pub chain: ChainState,

    // Servers and clients
    pub members: BTreeMap<ServerId, Member>,
    pub member_peak: MemberPeak,
    pub departures: Departures,
    pub slots: Slots,
    pub exclusions: Exclusions,
    /// Snapshots carry it separately, and `compute_digest` covers its running hash.
    #[serde(skip)]
    pub directory: Arc<Directory>,
    pub revocations: Revocations,

    // Epochs and rounds
    /// The current epoch.
    pub epoch: Arc<Epoch>,
    pub epochs: Epochs,
    pub sealed: Option<V1SealedRound>,
    pub committed: Option<CommittedRound>,
    pub commits: Commits,
    /// Empty before [`Rules::V6`], from which snapshots and `compute_digest` append it.
    #[serde(skip)]
    pub partition_records: Box<PartitionRecords>,
    pub submissions: Submissions,

    // The dropbox
    /// The stored rows: those within retention, and those that left it in the last few rounds.
    pub rows: Range<u64>,
    /// The rows of the sender table.
    pub lines: Arc<LineIndex>,
    pub codes: DropboxCodes,
    /// The codes of 0.1.0, which servers keep until a quorum of them has re-encoded its rows.
    pub v1_codes: Vec<V1Code>,
    pub reencoding: Reencoding,
    pub retention: Retention,
    pub budget: Budget,
    pub row_holders: RowHolders,
    pub decoder_slots: Arc<DecoderSlots>,

    // Recovery
    pub stalls: Stalls,
    pub restarts: Restarts,
}

impl LedgerState {
    /// Returns the state at height 0.
    pub fn from_genesis(network: NetworkId, genesis: &Genesis) -> Self {
        let members: BTreeMap<_, _> =
            genesis.servers.iter().map(|server| (server.get_id(), Member::from_admission(server.clone()))).collect();
        let threshold = get_threshold(members.len()).max(genesis.parameters.value.min_threshold);
        let (coin, code_lanes) = (hash_value("genesis", genesis), genesis.parameters.value.founding_code_lanes);
        let parameters = EffectiveParameters::from(genesis.parameters.clone());
        let epoch = build_epoch(Rules::V4, 0, 0, &parameters, (threshold, code_lanes), members.values(), coin);
        Self {
            rules: Rules::V4,
            network,
            height: 0,
            round: 0,
            stage: 0,
            parameters,
            parameter_order: None,
            rendezvous: None,
            announcers: Default::default(),
            threshold,
            chain: ChainState::from_root(
                ChainElement::Root(genesis.signers.clone()),
                members.keys().copied().collect(),
                0,
            ),
            decoder_slots: Arc::new(DecoderSlots::new(&members.keys().copied().collect())),
            members,
            member_peak: MemberPeak::default(),
            departures: Departures::default(),
            slots: Slots::default(),
            exclusions: Exclusions::default(),
            directory: Arc::new(genesis.clients.iter().cloned().collect()),
            revocations: Revocations::default(),
            epoch: Arc::new(epoch),
            epochs: Epochs::default(),
            sealed: None,
            committed: None,
            commits: Commits { coin, threshold, ..Commits::default() },
            partition_records: Box::default(),
            submissions: Submissions::default(),
            rows: 0..genesis.row_count,
            lines: Arc::new(LineIndex::from_prefilled_rows(
                genesis.row_count,
                genesis.parameters.value.client_capacity as u32,
            )),
            codes: DropboxCodes::from_lanes(code_lanes),
            v1_codes: Vec::new(),
            reencoding: Reencoding::default(),
            retention: Retention::default(),
            budget: Budget {
                lanes: code_lanes,
                threshold,
                peak_member_count: genesis.servers.len(),
                ..Budget::default()
            },
            row_holders: RowHolders::default(),
            stalls: Stalls::default(),
            restarts: Restarts::default(),
        }
    }

    pub fn compute_digest(&self) -> Digest {
        let state = (self, self.directory.get_digest());
        match self.rules {
            Rules::V4 => hash_value("ledger state 4", &state),
            Rules::V5 => hash_value("ledger state 5", &state),
            Rules::V6 => hash_value("ledger state 6", &(state, &self.partition_records)),
        }
    }

    pub fn get_parameters(&self) -> &Parameters {
        &self.parameters.value
    }

    pub fn get_member_set(&self) -> ServerSet {
        self.members.keys().copied().collect()
    }

    /// Returns the members that took part in the latest commit, or have joined since, and are not excluded.
    pub fn get_active_members(&self) -> Vec<ServerId> {
        let excluded = self.exclusions.get_excluded();
        let members = self.members.iter().filter(|&(&id, _)| !excluded.contains(id));
        members.filter(|(_, member)| member.is_active()).map(|(&id, _)| id).collect()
    }

    /// Returns the servers that decide the next block.
    pub fn get_validators(&self) -> Validators {
        let members = self.members.iter().map(|(&id, member)| (id, member.admission.keys.value.verifying_key));
        Validators { members: members.collect(), proposers: self.get_active_members() }
    }

    /// Returns the reason if the join of `server` must wait.
    pub fn find_join_delay(&self, server: &ServerAdmission) -> Option<Refusal> {
        let refusal = self.check_join_limits(server).err();
        refusal.filter(|refusal| matches!(refusal, Refusal::ThresholdDelayed | Refusal::JoinDelayed))
    }

    /// Returns the latest committed round, or 0 if there is none.
    pub fn get_committed_round(&self) -> Round {
        self.committed.as_ref().map_or(0, |committed| committed.round)
    }

    /// Returns the servers that must fsync their shares of `action` before the ledger records it, or `None` if its
    /// lanes exceed the members.
    pub fn find_commit_quorum(&self, action: &Action) -> Option<usize> {
        let RoundResult { body_layout, mailbox_layout, .. } = &action.result;
        let (member_count, lanes) = (self.members.len(), [body_layout.lanes, mailbox_layout.lanes]);
        (body_layout.lanes.max(mailbox_layout.lanes) <= member_count)
            .then(|| get_commit_quorum(member_count, action.participants.len(), self.threshold, lanes))
    }

    /// Returns the latest commit and the layout of its bodies, unless it was made by version 0.1.0.
    pub fn find_committed_bodies(&self) -> Option<(&CommittedRound, BodyLayout)> {
        self.committed.as_ref().zip(self.commits.body_layout)
    }

    /// Returns the fewest servers with which a round can commit.
    pub fn get_round_quorum(&self) -> usize {
        get_round_quorum(self.members.len(), self.threshold)
    }

    /// Returns the dealers that a client's sharing of `epoch` needs under the current threshold.
    pub fn get_input_quorum(&self, epoch: &Epoch) -> usize {
        get_dealer_quorum(self.threshold, epoch.get_input_degree())
    }

    /// Iterates over the open epochs, oldest first.
    pub fn iter_open_epochs(&self) -> impl Iterator<Item = &Arc<Epoch>> {
        self.epochs.earlier.iter().map(|open| &open.epoch).chain([&self.epoch])
    }

    pub fn find_open_epoch(&self, number: u64) -> Option<&Arc<Epoch>> {
        self.iter_open_epochs().find(|epoch| epoch.number == number)
    }

    /// Returns the round of the latest commit, or seal of 0.1.0.
    pub fn get_last_sealed_round(&self) -> Option<Round> {
        let committed_round = self.committed.as_ref().map(|committed| committed.round);
        self.sealed.as_ref().map(|sealed| sealed.round).or(committed_round)
    }

    /// Returns whether a submission of `epoch` can still become final. An overdue one can.
    pub fn is_submission_pending(&self, epoch: u64, id: SubmissionId) -> bool {
        self.is_round_open(epoch, id.round)
            && !self.submissions.delivered.contains(id)
            && !self.submissions.rejected.contains(id)
    }
}
