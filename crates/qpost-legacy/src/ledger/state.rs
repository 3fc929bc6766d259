//! The replicated state, and the queries that the rest of the server makes of it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use crate::protocol::admission::{Genesis, Order};
use crate::protocol::code::DropboxCodes;
use crate::protocol::codec::hash_value;
use crate::protocol::epoch::Epoch;
use crate::protocol::keys::{NetworkId, Signed};
use crate::protocol::layouts::{BodyLayout, MailboxLayout};
use crate::protocol::parameters::{
    COLUMN_COUNT, Parameters, get_computation_quorum, get_dealer_quorum, get_product_quorum, get_round_quorum,
    get_threshold,
};
use crate::protocol::revocation::Target;
use crate::protocol::{ClientId, ClientSet, Digest, Round, ServerId, ServerSet, SubmissionSet};
use serde::{Deserialize, Serialize};

use super::activation::Activation;
use super::block::Seal;
use super::chain::ChainState;
use super::closing::OpenEpoch;
use super::directory::Directory;
use super::exclusions::Exclusions;
use super::members::{DepartedServer, Member};
use super::reencoding::Reencoding;
use super::upgrade::Extension;

/// A round that version 0.1.0 has sealed but not committed.
#[derive(Clone, Serialize, Deserialize)]
pub struct SealedRound {
    /// The stage of the seal.
    pub stage: u64,
    /// The digest under which holders store their shuffled shares.
    pub digest: Digest,
    pub attempt_count: u32,
    pub seal: Seal,
}

/// The latest committed round.
#[derive(Clone, Serialize, Deserialize)]
pub struct CommittedRound {
    /// The stage of the commit.
    pub stage: u64,
    /// The digest under which holders store their mailbox shares.
    pub digest: Digest,
    pub round: Round,
    pub attempt_count: u32,
    pub participants: ServerSet,
    pub delivered: SubmissionSet,
    pub mailbox_layout: MailboxLayout,
}

/// The state after a block. It is a deterministic function of the genesis and the blocks.
#[derive(Clone, Serialize, Deserialize)]
pub struct LedgerState {
    pub network: NetworkId,
    pub height: u64,
    /// The round of the latest block.
    pub round: Round,
    pub parameters: Signed<Parameters>,
    /// t, the privacy threshold.
    pub threshold: usize,
    /// The threshold at the latest commit, which limits how far joins may raise `threshold`.
    pub committed_threshold: usize,
    pub members: BTreeMap<ServerId, Member>,
    /// The former members that may return.
    pub departed_servers: BTreeMap<ServerId, DepartedServer>,
    pub revoked_servers: ServerSet,
    pub revoked_clients: ClientSet,
    /// The order that revoked each of `revoked_clients`, oldest first. Clients verify them.
    pub client_revocations: Arc<Vec<Signed<Order>>>,
    /// The targets of the orders in `client_revocations`. It is rebuilt when a snapshot is decoded.
    #[serde(skip)]
    pub client_revocation_index: Arc<BTreeSet<Target<ClientId>>>,
    pub exclusions: Exclusions,
    /// Snapshots carry it separately, and `compute_digest` covers its running hash.
    #[serde(skip)]
    pub directory: Arc<Directory>,
    /// The epochs before `epoch` that are still open, oldest first.
    pub earlier_epochs: Vec<OpenEpoch>,
    /// The current epoch.
    pub epoch: Arc<Epoch>,
    pub chain: ChainState,
    /// The latest joint coin.
    pub coin: Digest,
    /// The number of actions and restarts so far.
    pub stage: u64,
    pub sealed: Option<SealedRound>,
    pub committed: Option<CommittedRound>,
    /// The mailboxes sum the positions in this row and later ones. Only a restart raises it.
    pub mailbox_first_row: u64,
    /// The committed submissions of the open epochs' rounds, and of the rounds that are not overdue.
    pub delivered: SubmissionSet,
    /// The invalid and the voided submissions of the same rounds. At the size limit, the overdue ones move to `delivered`.
    pub rejected: SubmissionSet,
    /// The rounds of the latest commits, or seals of 0.1.0, oldest first.
    pub recent_seal_rounds: Vec<Round>,
    /// The stored dropbox rows: those within retention, and those that left it in the last few rounds.
    pub rows: Range<u64>,
    /// Pairs of a round and the row count at that time, from which retention is derived.
    pub row_checkpoints: VecDeque<(Round, u64)>,
    pub codes: DropboxCodes,
    pub reencoding: Reencoding,
    /// The fields that 0.2.0 added. Snapshots carry it separately.
    #[serde(skip)]
    pub extension: Extension,
    /// Every field that 0.2.0 lacks. Snapshots carry it separately.
    #[serde(skip)]
    pub activation: Activation,
}

impl LedgerState {
    /// Returns the state at height 0.
    pub(crate) fn from_genesis(network: NetworkId, genesis: &Genesis) -> Self {
        let members: BTreeMap<_, _> =
            genesis.servers.iter().map(|server| (server.get_id(), Member::from_admission(server.clone()))).collect();
        let threshold = get_threshold(members.len()).max(genesis.parameters.value.min_threshold);
        let (coin, code_lanes) = (hash_value("genesis", genesis), genesis.parameters.value.founding_code_lanes);
        let is_upgraded = genesis.parameters.value.founding_column_count == COLUMN_COUNT;
        let epoch = super::epochs::build_epoch(
            0,
            0,
            &genesis.parameters,
            (threshold, code_lanes, is_upgraded),
            members.values(),
            coin,
        );
        let mut state = Self {
            network,
            height: 0,
            round: 0,
            parameters: genesis.parameters.clone(),
            threshold,
            committed_threshold: threshold,
            chain: ChainState::from_root(&genesis.signers, members.keys().copied().collect(), 0),
            members,
            departed_servers: BTreeMap::new(),
            revoked_servers: ServerSet::default(),
            revoked_clients: ClientSet::default(),
            client_revocations: Arc::default(),
            client_revocation_index: Arc::default(),
            exclusions: Exclusions::default(),
            directory: Arc::new(genesis.clients.iter().cloned().collect()),
            earlier_epochs: Vec::new(),
            epoch: Arc::new(epoch),
            coin,
            stage: 0,
            sealed: None,
            committed: None,
            mailbox_first_row: 0,
            delivered: SubmissionSet::default(),
            rejected: SubmissionSet::default(),
            recent_seal_rounds: Vec::new(),
            rows: 0..genesis.row_count,
            row_checkpoints: VecDeque::new(),
            codes: DropboxCodes::from_lanes(code_lanes),
            reencoding: Reencoding::default(),
            extension: Extension::default(),
            activation: Activation::default(),
        };
        if genesis.parameters.value.founding_column_count == COLUMN_COUNT {
            state.apply_upgrade();
        }
        state
    }

    pub fn compute_digest(&self) -> Digest {
        let digest = hash_value("ledger state", &(self, self.directory.get_digest()));
        let digest =
            self.find_extension().map_or(digest, |extension| hash_value("extended ledger state", &(digest, extension)));
        self.find_activation().map_or(digest, |activation| hash_value("activated ledger state", &(digest, activation)))
    }

    pub(crate) fn get_parameters(&self) -> &Parameters {
        &self.parameters.value
    }

    pub(crate) fn get_member_set(&self) -> ServerSet {
        self.members.keys().copied().collect()
    }

    /// Returns the members that took part in the latest commit, or have joined since, and are not excluded.
    pub(crate) fn get_active_members(&self) -> Vec<ServerId> {
        let excluded = self.exclusions.get_excluded();
        let members = self.members.iter().filter(|&(&id, _)| !excluded.contains(id));
        members.filter(|(_, member)| member.is_active()).map(|(&id, _)| id).collect()
    }

    /// Returns the latest committed round, or 0 if there is none.
    pub(crate) fn get_committed_round(&self) -> Round {
        self.committed.as_ref().map_or(0, |committed| committed.round)
    }

    /// Returns the latest commit and the layout of its bodies, unless it was made by version 0.1.0.
    pub(crate) fn find_committed_bodies(&self) -> Option<(&CommittedRound, BodyLayout)> {
        self.committed.as_ref().zip(self.extension.body_layout)
    }

    /// Returns the fewest servers with which a round can commit.
    pub(crate) fn get_round_quorum(&self) -> usize {
        let get_quorum = if self.is_upgraded() { get_round_quorum } else { get_computation_quorum };
        get_quorum(self.members.len(), self.threshold).max(get_product_quorum(self.threshold, self.get_quorum_lanes()))
    }

    /// Returns the dealers that a client's sharing of `epoch` needs under the current threshold.
    pub(crate) fn get_input_quorum(&self, epoch: &Epoch) -> usize {
        get_dealer_quorum(self.threshold, epoch.get_input_degree())
    }

    /// Iterates over the open epochs, oldest first.
    pub(crate) fn iter_open_epochs(&self) -> impl Iterator<Item = &Arc<Epoch>> {
        self.earlier_epochs.iter().map(|open| &open.epoch).chain([&self.epoch])
    }
}
