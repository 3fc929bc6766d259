//! What this server knows that the ledger has not recorded yet.

use std::cell::LazyCell;
use std::collections::{BTreeMap, VecDeque};

use qpost_protocol::admission::Order;
use qpost_protocol::keys::VerifyingKey;
use qpost_protocol::{ClientId, Digest, Round, ServerId, ServerSet};

use super::block::{Action, MAX_BLOCK_TRANSACTIONS, Transaction};
use super::state::LedgerState;

/// The announcements of held shares that are kept per server.
const HELD_DIGESTS_PER_SERVER: usize = 8;

/// Identifies the transactions that replace each other. It bounds the pool by the number of
/// invitations and orders that the organizer has signed, and of open epochs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum TransactionKey {
    ActivateRules,
    CertifyStatement,
    RevokeOnlineKey(VerifyingKey),
    Revoke(Digest),
    SetParameters(u32),
    Accuse(ServerId),
    LeaveServer(ServerId),
    ReportRows(ServerId),
    JoinServer(ServerId),
    JoinServers,
    ChangeIncarnation(ServerId),
    AnnounceKey(ServerId),
    AnnounceChainKey(ServerId),
    JoinClient(ClientId),
    ReleaseEpoch(u64, ServerId),
    ReportEncoding(ServerId),
    RecordSlot(ServerId),
}

impl TransactionKey {
    fn from_transaction(transaction: &Transaction) -> Self {
        match transaction {
            Transaction::ActivateRules => Self::ActivateRules,
            Transaction::JoinServer(server, _) => Self::JoinServer(server.get_id()),
            Transaction::AssignSlot(slot, _) => Self::JoinServer(slot.0.get_id()),
            Transaction::JoinServers(_) => Self::JoinServers,
            Transaction::JoinClient(client) => Self::JoinClient(client.get_id()),
            Transaction::AnnounceKey(announcement) => match announcement.value.incarnation_change {
                Some(_) => Self::ChangeIncarnation(announcement.value.server),
                None => Self::AnnounceKey(announcement.value.server),
            },
            Transaction::AnnounceChainKey(announcement) => Self::AnnounceChainKey(announcement.value.server),
            Transaction::CertifyStatement(_) => Self::CertifyStatement,
            Transaction::Accuse(accusation) => Self::Accuse(accusation.value.accuser),
            Transaction::LeaveServer(departure) => Self::LeaveServer(departure.value.server),
            Transaction::ReleaseEpoch(release) => Self::ReleaseEpoch(release.value.epoch, release.value.server),
            Transaction::ReportRows(report) => Self::ReportRows(report.value.server),
            Transaction::ReportEncoding(report) => Self::ReportEncoding(report.value.server),
            Transaction::RecordSlot(slot) => Self::RecordSlot(slot.0.get_id()),
            Transaction::ApplyCertifiedOrder(certificate) => Self::Revoke(certificate.order.value.compute_digest()),
            Transaction::ApplyOrder(order) | Transaction::RecoverParameters(order) => match &order.value {
                Order::RevokeOnlineKey(key) => Self::RevokeOnlineKey(*key),
                Order::SetParameters(parameters) => Self::SetParameters(parameters.value.serial),
                revocation => Self::Revoke(revocation.compute_digest()),
            },
        }
    }
}

/// An authentic transaction.
pub struct PooledTransaction {
    pub transaction: Transaction,
    /// The member's key that authenticated it, which the member's operator can replace.
    signer_key: Option<VerifyingKey>,
}

impl PooledTransaction {
    /// The first candidate for every block, which is valid once per protocol version.
    pub const ACTIVATION: &Self = &Self { transaction: Transaction::ActivateRules, signer_key: None };

    pub fn is_valid(&self, state: &LedgerState, round: Round) -> bool {
        state.find_signer_key(&self.transaction) == self.signer_key
            && state.check_transaction(&self.transaction, round).is_ok()
    }
}

/// Candidates for the next block.
#[derive(Default)]
pub struct Proposals {
    transactions: BTreeMap<TransactionKey, PooledTransaction>,
    own_actions: Vec<(Digest, Action)>,
    held_digests: BTreeMap<ServerId, VecDeque<Digest>>,
}

impl Proposals {
    /// Returns whether the pool holds a transaction that has the effect of `transaction` and is still valid.
    pub fn contains_valid_transaction(&self, transaction: &Transaction, state: &LedgerState, round: Round) -> bool {
        let pooled = self.transactions.get(&TransactionKey::from_transaction(transaction));
        pooled.is_some_and(|pooled| pooled.is_valid(state, round))
    }

    /// Adds a transaction that is authentic in `state`.
    pub fn add_transaction(&mut self, transaction: Transaction, state: &LedgerState) {
        let (key, signer_key) = (TransactionKey::from_transaction(&transaction), state.find_signer_key(&transaction));
        self.transactions.insert(key, PooledTransaction { transaction, signer_key });
    }

    /// Iterates over the pool, orders first.
    pub fn iter_transactions(&self) -> impl Iterator<Item = &PooledTransaction> {
        self.transactions.values()
    }

    /// Returns whether the transactions need a block of their own. Routine key changes, releases and encoding reports
    /// wait for the next commit unless they exceed one block, as they do when all members of a large network send one.
    /// During a stall, the row reports of one round share a block in the next.
    pub fn needs_block(&self, state: &LedgerState, round: Round) -> bool {
        let is_handover_urgent = LazyCell::new(|| state.is_handover_urgent());
        self.transactions.len() > MAX_BLOCK_TRANSACTIONS
            || self.iter_transactions().any(|pooled| {
                let is_routine = match &pooled.transaction {
                    Transaction::AnnounceKey(announcement) => {
                        !announcement.value.is_current_key_lost && announcement.value.incarnation_change.is_none()
                    }
                    Transaction::AnnounceChainKey(announcement) => {
                        !announcement.value.is_current_key_lost && !*is_handover_urgent
                    }
                    Transaction::ReleaseEpoch(_) | Transaction::ReportEncoding(_) | Transaction::RecordSlot(_) => true,
                    Transaction::ReportRows(report) => !state.is_stalled(round) || report.value.round >= round,
                    _ => false,
                };
                !is_routine && pooled.is_valid(state, round)
            })
    }

    /// Records an action that this server has computed.
    pub fn add_own_action(&mut self, action: Action) {
        self.own_actions.retain(|(_, earlier)| *earlier != action);
        // The announcements of older actions have been displaced, so they cannot become ready.
        self.own_actions.drain(..self.own_actions.len().saturating_sub(HELD_DIGESTS_PER_SERVER - 1));
        self.own_actions.push((action.compute_digest(), action));
    }

    /// Records that `server` has fsynced its shares of the action with `digest`.
    pub fn add_holder(&mut self, server: ServerId, digest: Digest) {
        let digests = self.held_digests.entry(server).or_default();
        digests.truncate(HELD_DIGESTS_PER_SERVER - 1);
        digests.push_front(digest);
    }

    /// Returns the servers that have recently announced their shares of the action with `digest`.
    pub fn list_holders(&self, digest: &Digest) -> ServerSet {
        self.held_digests.iter().filter(|(_, digests)| digests.contains(digest)).map(|(&id, _)| id).collect()
    }

    /// Returns whether enough members hold the shares of `action`, whose digest is `digest`.
    pub fn has_holder_quorum(&self, state: &LedgerState, action: &Action, digest: &Digest) -> bool {
        let holder_count = self.list_holders(digest).iter().filter(|id| state.members.contains_key(id)).count();
        state.find_commit_quorum(action).is_some_and(|quorum| holder_count >= quorum)
    }

    /// Returns an action of the current stage that this server can propose.
    pub fn find_ready_action(&self, state: &LedgerState) -> Option<&Action> {
        (self.own_actions.iter())
            .find(|(digest, action)| action.stage == state.stage && self.has_holder_quorum(state, action, digest))
            .map(|(_, action)| action)
    }

    /// Returns whether an action is ready, and `server` has announced none of this server's actions.
    pub fn lacks_ready_action(&self, state: &LedgerState, server: ServerId) -> bool {
        let is_held = |digest| self.held_digests.get(&server).is_some_and(|digests| digests.contains(digest));
        !self.own_actions.iter().any(|(digest, _)| is_held(digest)) && self.find_ready_action(state).is_some()
    }

    /// Removes what `state` has recorded or made impossible.
    pub fn remove_obsolete(&mut self, state: &LedgerState) {
        self.transactions.retain(|_, pooled| pooled.is_valid(state, state.round));
        self.own_actions.retain(|(_, action)| action.stage >= state.stage);
        self.held_digests.retain(|id, _| state.members.contains_key(id));
    }
}
