//! When the ledger issues an epoch statement or a handover, and how it records their certificates.

use std::collections::BTreeMap;
use std::sync::Arc;

use qpost_protocol::chain::{
    ChainElement, ChainKeyAnnouncement, ChainPosition, EpochCertificate, EpochStatement, SignerSet,
};
use qpost_protocol::epoch::Epoch;
use qpost_protocol::keys::{Signed, VerifyingKey};
use qpost_protocol::parameters::get_product_quorum;
use qpost_protocol::{Round, ServerId, ServerSet};
use serde::{Deserialize, Serialize};

use super::state::LedgerState;

/// The rounds for which a handover waits for the keys of 90% of the active members, from the previous one.
const KEY_COLLECTION_ROUNDS: Round = 3;

/// The rounds per handover in the long run. Servers can make a handover due at will, and each adds a chain element.
const HANDOVER_INTERVAL_ROUNDS: Round = 3;
/// The handovers that may follow each other without a delay.
const HANDOVER_BURST: u64 = 10;

/// The blocks after a certified state at which the next statement is issued. A snapshot includes those blocks.
pub(super) const STATEMENT_INTERVAL_BLOCKS: u64 = 64;

/// A statement, and the number of its epoch.
#[derive(Clone, Serialize, Deserialize)]
pub struct IssuedStatement {
    pub statement: EpochStatement,
    pub epoch_number: u64,
}

/// The end of the chain of signer sets.
#[derive(Clone, Serialize, Deserialize)]
pub struct ChainState {
    /// The element of the current signer set.
    pub element: Arc<ChainElement>,
    /// The servers of the current signer set.
    pub signer_ids: ServerSet,
    /// The round in which `element` was recorded.
    element_round: Round,
    /// The round in which the rate limit allows a full burst of handovers again.
    refill_round: Round,
    /// The members' keys for the next set.
    pub announcements: BTreeMap<ServerId, ChainKeyAnnouncement>,
    /// The statement that awaits its certificate.
    pub pending: Option<Arc<IssuedStatement>>,
    /// The set that `pending` names, and its servers.
    successor: Option<(SignerSet, ServerSet)>,
    /// The latest certified statement of this generation.
    pub certified: Option<Arc<IssuedStatement>>,
    /// The certificate of `certified`, unless it is that of `element`.
    pub certificate: Option<Arc<EpochCertificate>>,
}

impl ChainState {
    /// Starts a generation with the organizer's set `root`, whose keys belong to `signer_ids`.
    pub fn from_root(root: &Signed<SignerSet>, signer_ids: ServerSet, round: Round) -> Self {
        Self {
            element: Arc::new(ChainElement::Root(root.clone())),
            signer_ids,
            element_round: round,
            refill_round: round,
            announcements: BTreeMap::new(),
            pending: None,
            successor: None,
            certified: None,
            certificate: None,
        }
    }

    pub fn get_signers(&self) -> &SignerSet {
        self.element.get_signers()
    }

    pub fn get_position(&self) -> ChainPosition {
        self.get_signers().position
    }

    /// Iterates over the servers of the current signer set, with their keys.
    pub fn iter_signers(&self) -> impl Iterator<Item = (ServerId, &VerifyingKey)> {
        self.signer_ids.iter().zip(&self.get_signers().keys)
    }

    pub fn is_awaiting(&self, statement: &EpochStatement) -> bool {
        self.pending.as_ref().is_some_and(|pending| pending.statement == *statement)
    }

    /// Returns whether `announcement` is for the next set, and later than its server's previous one.
    pub fn is_announcement_new(&self, announcement: &ChainKeyAnnouncement) -> bool {
        let previous_round = self.announcements.get(&announcement.server).map(|previous| previous.round);
        announcement.position == self.get_position() && Some(announcement.round) > previous_round
    }

    /// Records the authentic `certificate` of the pending statement.
    pub fn record_certificate(&mut self, certificate: &EpochCertificate, round: Round) {
        self.certified = self.pending.take();
        self.certificate = None;
        match self.successor.take() {
            Some((signers, signer_ids)) => {
                self.element = Arc::new(ChainElement::Handover(signers, certificate.clone()));
                (self.signer_ids, self.element_round) = (signer_ids, round);
                self.refill_round = self.refill_round.max(round).saturating_add(HANDOVER_INTERVAL_ROUNDS);
                self.announcements.clear();
            }
            None => self.certificate = Some(Arc::new(certificate.clone())),
        }
    }
}

impl LedgerState {
    /// Returns whether this is the state that issued the authentic `statement`, whose hash precedes the issue.
    pub(super) fn is_state_of(&self, statement: &EpochStatement) -> bool {
        let mut state = self.clone();
        (state.chain.pending, state.chain.successor) = (None, None);
        if state.compute_digest() != statement.state_digest {
            return false;
        }
        state.issue_statement();
        state.compute_digest() == self.compute_digest()
    }

    /// Returns the epoch of the latest certified statement, if it is still open.
    pub fn find_certified_epoch(&self) -> Option<&Arc<Epoch>> {
        self.find_open_epoch(self.chain.certified.as_ref()?.epoch_number)
    }

    /// Returns whether a certificate proves, in `round`, that this state is not a fork by former servers.
    pub fn has_current_certificate(&self, round: Round) -> bool {
        let certified = self.chain.certified.as_ref();
        certified.is_some_and(|certified| !certified.statement.is_expired(self.get_parameters(), round))
    }

    /// Returns whether a block in `round` would issue a statement, whatever it holds. While rounds commit,
    /// a new epoch comes first.
    pub fn is_statement_overdue(&self, round: Round) -> bool {
        let is_old = |certified: &Arc<IssuedStatement>| {
            round.saturating_sub(certified.statement.round) > self.get_parameters().epoch_rounds.saturating_add(1)
        };
        self.chain.pending.is_none() && self.chain.certified.as_ref().is_none_or(is_old)
    }

    /// Returns the next signer set if the current one has another threshold, has too few spare signers, or differs from
    /// the active members by 10%. With a new epoch 5% suffice, since one certificate then serves both.
    fn build_successor(&self, is_epoch_new: bool) -> Option<(SignerSet, ServerSet)> {
        let chain = &self.chain;
        let active: ServerSet =
            self.members.iter().filter(|(_, member)| member.is_active()).map(|(&id, _)| id).collect();
        let announcements = chain.announcements.values().filter(|announcement| active.contains(announcement.server));
        let candidates: ServerSet = announcements.clone().map(|announcement| announcement.server).collect();
        let has_key = |id: &ServerId| chain.announcements.get(id).is_none_or(|latest| !latest.is_current_key_lost);
        let usable: ServerSet = chain.signer_ids.intersection(&active).iter().filter(has_key).collect();
        let change_count = (chain.signer_ids.len() - usable.len()).max(candidates.difference(&usable).len());
        let is_within_rate =
            chain.refill_round.saturating_sub(self.round) <= (HANDOVER_BURST - 1) * HANDOVER_INTERVAL_ROUNDS;
        // A certificate must survive the failures that consensus survives, or no order could end the stall after them.
        let tolerated_count = active.len().saturating_sub(1) / 3;
        let is_fragile = self.is_activated()
            && change_count > 0
            && usable.len() < chain.get_signers().get_quorum() + tolerated_count;
        let is_outdated = (is_within_rate
            && (is_fragile || change_count * if is_epoch_new { 20 } else { 10 } >= chain.signer_ids.len()))
            || chain.get_signers().threshold != self.threshold;
        let has_enough_keys = candidates.len() >= get_product_quorum(self.threshold, 1)
            && (10 * candidates.len() >= 9 * active.len() || self.round - chain.element_round >= KEY_COLLECTION_ROUNDS);
        (is_outdated && has_enough_keys).then(|| {
            let keys = announcements.map(|announcement| announcement.key).collect();
            (SignerSet { position: chain.get_position().get_successor(), threshold: self.threshold, keys }, candidates)
        })
    }

    /// Issues a statement if none is pending, and the epoch is new, the certificate old, or a handover due.
    pub(super) fn issue_statement(&mut self) {
        self.chain.announcements.retain(|id, _| self.members.contains_key(id));
        if self.chain.pending.is_some() {
            return;
        }
        let is_epoch_new =
            self.chain.certified.as_ref().is_none_or(|certified| certified.epoch_number != self.epoch.number);
        let successor = self.build_successor(is_epoch_new);
        let is_history_long = (self.chain.certified.as_ref())
            .is_some_and(|certified| self.height - certified.statement.height >= STATEMENT_INTERVAL_BLOCKS);
        if is_epoch_new || successor.is_some() || is_history_long || self.is_statement_overdue(self.round) {
            let statement = EpochStatement {
                height: self.height,
                round: self.round,
                epoch_digest: self.epoch.compute_digest(),
                state_digest: self.compute_digest(),
                successor_digest: successor.as_ref().map(|(signers, _)| signers.compute_digest()),
            };
            self.chain.pending = Some(Arc::new(IssuedStatement { statement, epoch_number: self.epoch.number }));
            self.chain.successor = successor;
        }
    }
}
