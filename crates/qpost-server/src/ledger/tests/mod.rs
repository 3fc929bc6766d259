//! Tests of the ledger's rules, on states that are built without consensus.

mod activation;
mod added_mailboxes;
mod chain;
mod checkpoint;
mod closing;
mod confirmations;
mod epochs;
mod floor;
mod fuzz_targets;
mod grants;
mod holders;
mod incarnations;
mod joins;
mod orders;
mod outages;
pub mod partitions;
mod properties;
mod reencoding;
mod retention;
mod rules;
mod scale;
mod snapshots;
mod statements;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use qpost_mpc::{BodyLayout, MailboxLayout};
use qpost_protocol::admission::{
    Departure, Endpoint, Genesis, Grant, KeyAnnouncement, Order, ServerAdmission, ServerKeys,
};
use qpost_protocol::chain::{ChainPosition, SignerSet};
use qpost_protocol::codec::{decode, encode, hash_value};
use qpost_protocol::confirmation::Outcome;
use qpost_protocol::keys::{ExchangeKey, NetworkId, Secret, Signable, Signed, SigningKey};
use qpost_protocol::lineage::{RestartPermit, Start, StartCertificate, compute_keys_digest};
use qpost_protocol::parameters::{CellLayout, Parameters, get_input_lanes};
use qpost_protocol::restart::RestartOrder;
use qpost_protocol::{ClientId, Round, ServerId, ServerSet, SubmissionId, SubmissionSet};

use super::block::{Action, Block, RoundResult, Transaction};
use super::state::{LedgerState, Rules};
use super::transition::InvalidBlock;

const ROUND_MILLIS: u64 = 1000;
const ORGANIZER: u16 = u16::MAX;
const ACTIVATOR: u16 = u16::MAX - 1;
/// The distance between two lineages.
const LINEAGE_STEP: u64 = 1 << 40;
/// The environment variable with which the fixtures have the rules of protocol version 4.
const EARLIER_RULES_VARIABLE: &str = "QPOST_TEST_RULES_V4";

fn get_key(id: u16) -> SigningKey {
    SigningKey::from_seed(&Secret::from_bytes(hash_value("test key", &id)))
}

fn get_chain_key(id: ServerId, position: ChainPosition) -> SigningKey {
    SigningKey::from_seed(&Secret::from_bytes(hash_value("test chain key", &(id, position))))
}

fn sign_root(position: ChainPosition, threshold: usize, servers: &ServerSet) -> Signed<SignerSet> {
    let keys = servers.iter().map(|id| get_chain_key(id, position).get_verifying_key()).collect();
    sign_value(ORGANIZER, SignerSet { position, threshold, keys })
}

fn get_network() -> NetworkId {
    get_key(ORGANIZER).get_verifying_key()
}

fn sign_value<T: Signable>(signer: u16, value: T) -> Signed<T> {
    get_key(signer).sign_value(get_network(), value)
}

fn create_set(ids: Range<u16>) -> ServerSet {
    ids.map(ServerId).collect()
}

fn create_admission(id: u16, operator: &str) -> ServerAdmission {
    let (verifying_key, key) = (get_key(id).get_verifying_key(), ExchangeKey(hash_value("test key", &id)));
    let grant =
        Grant { id: ServerId(id), name: operator.into(), invitation_key: verifying_key, expiry_unix_millis: u64::MAX };
    let endpoint = Endpoint { address: format!("server{id}:1"), transport_key: key };
    let keys = ServerKeys { endpoint, verifying_key, first_epoch_key: key, first_chain_key: verifying_key };
    ServerAdmission { grant: sign_value(ORGANIZER, grant), keys: sign_value(id, keys) }
}

fn create_parameters(server_count: u16) -> Parameters {
    let defaults = Parameters::derive_defaults(server_count.into(), 8, Duration::from_millis(ROUND_MILLIS), 0);
    Parameters { retention_rounds: 50, ..defaults }
}

pub fn create_genesis_state(server_count: u16) -> LedgerState {
    create_state_with_parameters(server_count, create_parameters(server_count))
}

fn create_state_with_parameters(server_count: u16, parameters: Parameters) -> LedgerState {
    let mut state = LedgerState::from_genesis(get_network(), &create_genesis(server_count, parameters));
    if std::env::var_os(EARLIER_RULES_VARIABLE).is_some() {
        return state;
    }
    // With the lanes of the earlier rules, the first epoch would tolerate fewer departures.
    Arc::make_mut(&mut state.epoch).input_lanes = get_input_lanes(server_count.into(), state.threshold);
    LedgerState { rules: Rules::LATEST, ..state }
}

fn create_genesis(server_count: u16, parameters: Parameters) -> Genesis {
    let servers = (0..server_count).map(|id| create_admission(id, &format!("operator{id}"))).collect();
    let signers = sign_root(ChainPosition::default(), parameters.min_threshold, &create_set(0..server_count));
    Genesis { parameters: sign_value(ORGANIZER, parameters), servers, signers, clients: Vec::new(), row_count: 0 }
}

fn create_announcement(id: u16, round: Round) -> Signed<KeyAnnouncement> {
    let epoch_key = ExchangeKey(hash_value("test epoch key", &(id, round)));
    sign_value(
        id,
        KeyAnnouncement {
            server: ServerId(id),
            round,
            epoch_key,
            is_current_key_lost: false,
            incarnation_change: None,
        },
    )
}

fn create_order(order: Order) -> Transaction {
    Transaction::ApplyOrder(Box::new(sign_value(ORGANIZER, order)))
}

fn get_submission(round: Round) -> SubmissionId {
    SubmissionId { round, client: ClientId(1) }
}

impl LedgerState {
    /// Returns the outcome of `id` that a mailbox reply states.
    fn get_outcome(&self, id: SubmissionId) -> Outcome {
        let confirmation = super::Confirmations::from_state(self).build_confirmation(id.client);
        confirmation.get_outcome(self.get_committed_round(), id.round)
    }

    fn try_transaction(&mut self, transaction: Transaction) -> Result<(), InvalidBlock> {
        *self = self.apply_block(&Block { round: self.round, action: None, transactions: vec![transaction] })?;
        Ok(())
    }

    /// Joins `ids`, and first runs each handover for which one of them waits, as the members would. It asserts that no join
    /// waits while the present signers would survive the absence of 30% of the members after it.
    fn join_with_handovers(&mut self, ids: Range<u16>) {
        for id in ids {
            if self.must_await_handover(self.members.len() + 1) {
                let (present, member_count) = (self.get_present_members(), self.members.len() + 1);
                let crash_count = (3 * member_count / 10).saturating_sub(self.members.len() - present.len());
                let signers = present.intersection(&self.chain.signer_ids);
                let survivors = signers.iter().skip(crash_count).collect();
                assert!(!self.has_signer_quorum(&survivors), "the join of server {id} waits without need");
                self.hand_over_to_present_members();
            }
            self.try_join(id).unwrap();
        }
    }

    fn try_join_as(&mut self, id: u16, operator: &str) -> Result<(), InvalidBlock> {
        let admission = Box::new(create_admission(id, operator));
        self.try_transaction(Transaction::JoinServer(admission, create_announcement(id, self.round)))
    }

    fn try_join(&mut self, id: u16) -> Result<(), InvalidBlock> {
        self.try_join_as(id, &format!("operator{id}"))
    }

    fn try_leave(&mut self, id: u16) -> Result<(), InvalidBlock> {
        let departure = Departure { server: ServerId(id), round: self.round };
        self.try_transaction(Transaction::LeaveServer(sign_value(id, departure)))
    }

    /// Returns the next parameters, which let the threshold fall to `min_threshold` if that is given.
    fn sign_next_parameters(&self, min_threshold: Option<usize>) -> Signed<Parameters> {
        let mut parameters = self.get_parameters().clone();
        parameters.serial += 1;
        if let Some(min_threshold) = min_threshold {
            (parameters.min_threshold, parameters.threshold_serial) = (min_threshold, parameters.serial);
        }
        sign_value(ORGANIZER, parameters)
    }

    /// Returns a restart that discards nothing.
    fn create_restart(&self, founders: ServerSet, min_threshold: usize) -> RestartOrder {
        let position = ChainPosition { generation: self.get_lineage() + LINEAGE_STEP, index: 0 };
        RestartOrder {
            parameters: self.sign_next_parameters(Some(min_threshold)),
            order_serial: 0,
            surveyed_state: self.compute_id(),
            stage: self.stage,
            founder_keys: sign_root(position, min_threshold, &founders).value.keys,
            founder_incarnations: founders.iter().map(|id| self.get_recorded_incarnation(id)).collect(),
            founders,
            returning_servers: Vec::new(),
            is_sealed_round_voided: false,
            are_mailboxes_reset: false,
            has_abandoned_commits: false,
            first_row: 0,
            voided_rows: Vec::new(),
            revocations: Vec::new(),
            invitation_extension: None,
        }
    }

    /// Returns the start of `order` from this state, with all signatures.
    fn certify_restart(&self, order: &RestartOrder) -> StartCertificate {
        let (lineage, parameters) = (self.get_lineage() + LINEAGE_STEP, &order.parameters.value);
        let permit = RestartPermit {
            first_lineage: lineage,
            order_digest: order.compute_digest(),
            keys_digest: compute_keys_digest(&order.founder_keys),
            threshold: parameters.min_threshold,
            serial: parameters.serial,
            activation_key: get_key(ACTIVATOR).get_verifying_key(),
            transport_key: ExchangeKey([0; 32]),
            expiry_unix_millis: 0,
        };
        let start = Start { lineage, base: self.compute_id(), are_submissions_rejected: order.has_abandoned_commits };
        let (message, position) =
            (start.compute_message(self.network, &permit), ChainPosition { generation: lineage, index: 0 });
        let signatures =
            order.founders.iter().map(|id| Some(get_chain_key(id, position).sign_bytes(&message))).collect();
        let activation = (&sign_value(ORGANIZER, permit), &get_key(ACTIVATOR));
        StartCertificate::activate_start(self.network, activation, start, &order.founder_keys, signatures)
    }

    fn force_restart(&self, order: &RestartOrder) -> Option<Self> {
        self.start_lineage(order, &self.certify_restart(order))
    }

    /// Returns the block that commits the state's round with one row, in the next round.
    fn create_action_block(&self, participants: &ServerSet) -> Block {
        let (stage, round, participants) = (self.stage, self.round, participants.clone());
        let result = RoundResult {
            round,
            accepted: [get_submission(round)].into_iter().collect(),
            rejected: SubmissionSet::default(),
            coin: hash_value("test coin", &round),
            preparation_serial: 0,
            body_layout: BodyLayout {
                block_count: 12,
                block_size: 1,
                lanes: 1,
                degree: self.threshold,
                lines: Default::default(),
            },
            row_senders: participants.clone(),
            non_holders: ServerSet::default(),
            mailbox_layout: MailboxLayout {
                client_count: 8,
                lanes: 1,
                degree: self.threshold,
                sum_set: Default::default(),
            },
        };
        let action = Action {
            stage,
            participants,
            lanes: 1,
            transcript: [0; 32],
            attempt_count: 1,
            has_spare_servers: false,
            result,
            cell_ids: Vec::new(),
            partition_turn: None,
        };
        Block { round: round + 1, action: Some(action), transactions: Vec::new() }
    }

    fn run_action(&mut self, participants: &ServerSet) {
        *self = self.apply_block(&self.create_action_block(participants)).unwrap();
    }

    /// Applies an empty block and a commit in each round.
    fn run_rounds(&mut self, round_count: usize, participants: &ServerSet) {
        for _ in 0..round_count {
            let block = self.create_action_block(participants);
            *self = self.apply_block(&Block { action: None, ..block.clone() }).unwrap().apply_block(&block).unwrap();
        }
    }
}
