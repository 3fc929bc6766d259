//! Joins that are allowed only together, because each alone would give its operator more than t members.
//!
//! With five operators that have t members each, only the joins of all five raise t.

use std::collections::BTreeMap;

use qpost_protocol::admission::KeyAnnouncement;
use qpost_protocol::delegation::ServerCredential;
use qpost_protocol::keys::Signed;
use qpost_protocol::wire::Refusal;
use qpost_protocol::{Round, ServerId};
use serde::{Deserialize, Serialize};

use super::block::Transaction;
use super::state::{LedgerState, Rules};
use super::transactions::{ANNOUNCEMENT_ROUNDS, require_condition};

/// The most joins of one transaction. A network that has 5t to 5t + 4 members has at most 9 operators with t members.
const MAX_JOINT_JOINS: usize = 9;

/// A server's request to become a member, or to change its slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JoinRequest {
    pub credential: ServerCredential,
    pub announcement: Signed<KeyAnnouncement>,
}

impl JoinRequest {
    /// Returns the transaction of this request alone.
    pub fn build_transaction(&self) -> Transaction {
        let Self { credential: ServerCredential { admission, delegation }, announcement } = self.clone();
        match delegation {
            Some(delegation) => Transaction::AssignSlot(Box::new((admission, delegation)), announcement),
            None => Transaction::JoinServer(Box::new(admission), announcement),
        }
    }
}

impl LedgerState {
    /// Checks that each of `requests` fails only the operator limit, and that their operators meet it after all of them.
    pub(super) fn check_joint_joins(&self, requests: &[JoinRequest], round: Round) -> Result<(), Refusal> {
        let has_valid_length = (2..=MAX_JOINT_JOINS).contains(&requests.len());
        require_condition(self.rules >= Rules::V5 && has_valid_length, Refusal::Rejected)?;
        // A proposer must not bundle other joins in order to skip their wait for a commit.
        let exceeds_limit =
            |request: &JoinRequest| self.count_operator_members(&request.credential.admission, None) >= self.threshold;
        require_condition(requests.iter().all(exceeds_limit), Refusal::Rejected)?;
        let mut state = self.clone();
        for request in requests {
            let (server, transaction) = (&request.credential.admission, request.build_transaction());
            require_condition(!state.members.contains_key(&server.get_id()), Refusal::Rejected)?;
            match state.check_transaction(&transaction, round) {
                // No commit or handover can separate these joins, so none waits for one.
                Err(Refusal::OperatorLimit | Refusal::ThresholdDelayed | Refusal::JoinDelayed) => {
                    state.check_join_threshold(server)?
                }
                result => result?,
            }
            state.apply_transaction(&transaction);
        }
        let is_within_limit = |request: &JoinRequest| {
            state.count_operator_members(&request.credential.admission, None) <= state.threshold
        };
        require_condition(requests.iter().all(is_within_limit), Refusal::OperatorLimit)
    }
}

/// The joins that this member has refused for the operator limit.
#[derive(Default)]
pub struct WaitingJoins {
    /// The latest authentic request of each server.
    requests: BTreeMap<ServerId, JoinRequest>,
    /// The round in which `requests` sufficed and were discarded, so that their servers show that they still run.
    confirmation_round: Option<Round>,
}

impl WaitingJoins {
    /// Records `request`. Returns the joins of one waiting server of each operator that has exactly t members, once those are
    /// allowed for the second time.
    pub fn add_request(&mut self, request: JoinRequest, state: &LedgerState, round: Round) -> Option<Transaction> {
        self.requests.insert(request.credential.admission.get_id(), request);
        self.requests.retain(|_, request| {
            state.check_transaction(&request.build_transaction(), round) == Err(Refusal::OperatorLimit)
        });
        let mut requests = Vec::from_iter(self.requests.values());
        requests.retain(|request| state.count_operator_members(&request.credential.admission, None) == state.threshold);
        // An operator's latest request replaces its others.
        requests.sort_by_key(|request| request.announcement.value.round);
        let get_operator = |request: &JoinRequest| request.credential.admission.grant.value.name.to_lowercase();
        let by_operator = BTreeMap::from_iter(requests.into_iter().map(|request| (get_operator(request), request)));
        let requests = Vec::from_iter(by_operator.into_values().take(MAX_JOINT_JOINS).cloned());
        state.check_joint_joins(&requests, round).ok()?;
        self.requests.clear();
        let is_confirmed =
            self.confirmation_round.take().is_some_and(|start| start.abs_diff(round) <= ANNOUNCEMENT_ROUNDS);
        self.confirmation_round = (!is_confirmed).then_some(round);
        is_confirmed.then_some(Transaction::JoinServers(requests))
    }
}
