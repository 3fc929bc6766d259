//! When the ledger issues an epoch statement or a handover, and how it records their certificates.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use qpost_protocol::chain::{
    ChainElement, ChainKeyAnnouncement, ChainPosition, EpochCertificate, EpochStatement, SignerSet,
};
use qpost_protocol::epoch::Epoch;
use qpost_protocol::keys::VerifyingKey;
use qpost_protocol::parameters::get_product_quorum;
use qpost_protocol::{Round, ServerId, ServerSet};
use serde::{Deserialize, Serialize};

use super::epochs::EPOCH_OVERLAP_ROUNDS;
use super::state::{LedgerState, Rules};

/// The rounds for which a handover waits for the keys of 90% of the active members, from the previous one.
const KEY_COLLECTION_ROUNDS: Round = 3;

/// The rounds per handover in the long run. Servers can make a handover due at will, and each adds a chain element.
const HANDOVER_INTERVAL_ROUNDS: Round = 3;
/// The handovers that may follow each other without a delay.
const HANDOVER_BURST: u64 = 10;

/// The blocks after a certified state at which the next statement is issued. A snapshot includes those blocks.
pub(super) const STATEMENT_INTERVAL_BLOCKS: u64 = 64;

/// Returns the failures that consensus among `server_count` servers survives.
fn count_tolerated_failures(server_count: usize) -> usize {
    server_count.saturating_sub(1) / 3
}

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
    pub(super) element_round: Round,
    /// The round in which the rate limit allows a full burst of handovers again.
    pub(super) refill_round: Round,
    /// The signers of the latest handover whose keys the current set lists again, and which have thus erased nothing.
    pub(super) kept_key_signers: ServerSet,
    /// The members' keys for the next set.
    pub announcements: BTreeMap<ServerId, ChainKeyAnnouncement>,
    /// The statement that awaits its certificate.
    pub pending: Option<Arc<IssuedStatement>>,
    /// The set that `pending` names, and its servers.
    pub(super) successor: Option<(SignerSet, ServerSet)>,
    /// The latest certified statement of this lineage.
    pub certified: Option<Arc<IssuedStatement>>,
    /// The certificate of `certified`, unless it is that of `element`.
    pub certificate: Option<Arc<EpochCertificate>>,
}

impl ChainState {
    /// Starts a lineage with the set of `root`, whose keys belong to `signer_ids`.
    pub fn from_root(root: ChainElement, signer_ids: ServerSet, round: Round) -> Self {
        Self {
            element: Arc::new(root),
            signer_ids,
            element_round: round,
            refill_round: round,
            kept_key_signers: ServerSet::default(),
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

    /// Returns how often the current set lists the key of a signer that was active at its handover: 1 or 2.
    pub fn get_max_weight(&self) -> usize {
        1 + usize::from(self.get_signers().keys.len() > self.signer_ids.len())
    }

    /// Returns the signers whose keys the current set lists once, if it lists others twice.
    fn get_half_weight_signers(&self) -> ServerSet {
        let repeated = BTreeSet::from_iter(self.get_signers().keys.iter().skip(self.signer_ids.len()));
        self.iter_signers()
            .filter(|(_, key)| !repeated.is_empty() && !repeated.contains(key))
            .map(|(id, _)| id)
            .collect()
    }

    /// Returns whether the pending statement hands over to a set that lists `key`.
    pub fn is_successor_key(&self, key: &VerifyingKey) -> bool {
        self.successor.as_ref().is_some_and(|(signers, _)| signers.keys.contains(key))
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
                let signed = self.iter_signers().zip(&certificate.signatures).filter(|(_, own)| own.is_some());
                let kept = signed.filter(|((_, key), _)| signers.keys.contains(key));
                self.kept_key_signers = kept.map(|((id, _), _)| id).collect();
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

    /// Returns the members that have missed the latest commit or given notice of their departure. Consensus counts them.
    fn get_absent_members(&self) -> ServerSet {
        let absent = self.members.iter().filter(|(_, member)| !member.is_active());
        absent.map(|(&id, _)| id).collect()
    }

    /// Returns the signers that are members, and have not reported the loss of their keys.
    fn get_usable_signers(&self) -> ServerSet {
        let has_key = |id: &ServerId| self.chain.announcements.get(id).is_none_or(|latest| !latest.is_current_key_lost);
        self.chain.signer_ids.intersection(&self.get_member_set()).iter().filter(has_key).collect()
    }

    /// Returns how many usable signers of `servers` may fail before the others certify nothing, or `None` if they are too few.
    pub fn count_spare_signers(&self, servers: &ServerSet) -> Option<usize> {
        let (chain, signers) = (&self.chain, self.get_usable_signers().intersection(servers));
        let half_weight_count = signers.intersection(&chain.get_half_weight_signers()).len();
        let weight = chain.get_max_weight() * signers.len() - half_weight_count;
        Some(weight.checked_sub(chain.get_signers().get_quorum())? / chain.get_max_weight())
    }

    /// Returns whether a certificate would not survive the failures that consensus survives, now or after the removal of the
    /// absent members.
    fn is_signer_set_fragile(&self) -> bool {
        let members = self.get_member_set();
        [members.difference(&self.get_absent_members()), members]
            .iter()
            .any(|servers| self.count_spare_signers(servers) < Some(count_tolerated_failures(servers.len())))
    }

    /// Returns whether the member `id` has no key of the signer set, and further losses endanger that set until its handover.
    pub fn is_signer_key_needed(&self, id: ServerId) -> bool {
        self.members.contains_key(&id) && !self.get_usable_signers().contains(id) && self.is_signer_set_fragile()
    }

    /// Returns whether any member [needs a key](Self::is_signer_key_needed) of the signer set.
    pub(super) fn is_handover_urgent(&self) -> bool {
        !self.get_member_set().is_subset(&self.get_usable_signers()) && self.is_signer_set_fragile()
    }

    /// Returns whether a join that leads to `member_count` members waits until a handover has made earlier newcomers signers,
    /// because the current ones would not survive a crash of 30%. A newcomer causes a wait only until the next commit, and while
    /// the handover that lists it is new, so no member can prolong that.
    pub(super) fn must_await_handover(&self, member_count: usize) -> bool {
        let (chain, present) = (&self.chain, self.get_present_members());
        let is_recent =
            |pending: &Arc<IssuedStatement>| self.round.saturating_sub(pending.statement.round) < EPOCH_OVERLAP_ROUNDS;
        let successor = chain.successor.as_ref().filter(|_| chain.pending.as_ref().is_some_and(is_recent));
        let is_awaited = |id: ServerId| {
            successor.is_some_and(|(_, ids)| ids.contains(id))
                || self.committed.as_ref().is_none_or(|committed| !committed.participants.contains(id))
        };
        self.rules >= Rules::V5
            && !self.is_stalled(self.round)
            && self
                .count_spare_signers(&present)
                .is_some_and(|count| count < self.count_tolerated_crashes(member_count))
            && present.difference(&chain.signer_ids).iter().any(is_awaited)
    }

    /// Returns the next signer set if the current one has another threshold, has too few spare signers, has a key that
    /// signed its handover, or differs from it by 10%. With a new epoch 5% suffice, since one certificate then serves both.
    fn build_successor(&self, is_epoch_new: bool) -> Option<(SignerSet, ServerSet)> {
        let (chain, members, max_weight) = (&self.chain, self.get_member_set(), self.chain.get_max_weight());
        let usable = self.get_usable_signers();
        let ids = usable.union(&chain.announcements.keys().copied().collect());
        let (half_weight, next_half_weight) = (chain.get_half_weight_signers(), self.select_half_weight_signers(&ids));
        let unchanged = usable.iter().filter(|&id| half_weight.contains(id) == next_half_weight.contains(id));
        let change_count = chain.signer_ids.len().max(ids.len()) - unchanged.count();
        let active = members.difference(&self.get_absent_members());
        let is_due = (change_count > 0 && self.is_signer_set_fragile())
            || change_count * if is_epoch_new { 20 } else { 10 } >= chain.signer_ids.len()
            || chain.kept_key_signers.iter().any(|id| chain.announcements.contains_key(&id));
        let is_within_rate =
            chain.refill_round.saturating_sub(self.round) <= (HANDOVER_BURST - 1) * HANDOVER_INTERVAL_ROUNDS;
        let is_outdated = (is_due && is_within_rate) || chain.get_signers().threshold != max_weight * self.threshold;
        let announced_count = chain.announcements.len();
        let has_enough_keys = announced_count >= get_product_quorum(self.threshold, 1)
            && (10 * announced_count >= 9 * active.len() || self.round - chain.element_round >= KEY_COLLECTION_ROUNDS);
        (is_outdated && has_enough_keys).then(|| (self.build_signers(&ids, &next_half_weight), ids))
    }

    /// Returns the signers of a set of `ids` that get half the weight. Those are the absent members unless they are few, so
    /// that the others without any t remain a quorum. Nobody does if that fails, or if a consensus quorum could not certify.
    fn select_half_weight_signers(&self, ids: &ServerSet) -> ServerSet {
        let (absent, threshold) = (ids.intersection(&self.get_absent_members()), self.threshold);
        let active_count = ids.len() - absent.len();
        // The quorum is over half of the total weight and of the threshold's.
        let is_needed = 20 * absent.len() >= ids.len()
            || 2 * (active_count - count_tolerated_failures(active_count)) <= ids.len() + threshold;
        let failure_count = count_tolerated_failures(self.members.len());
        let is_sufficient = ids.len() + active_count > 4 * failure_count + 2 * threshold;
        let is_useful = ids.len() + active_count > 2 * absent.len() + 6 * threshold;
        if is_needed && is_sufficient && is_useful { absent } else { ServerSet::default() }
    }

    /// Returns the set of `ids`. A signer that has announced no next key keeps its current one.
    fn build_signers(&self, ids: &ServerSet, half_weight: &ServerSet) -> SignerSet {
        let mut keys: BTreeMap<_, _> = self.chain.iter_signers().map(|(id, key)| (id, *key)).collect();
        keys.extend(self.chain.announcements.iter().map(|(&id, announcement)| (id, announcement.key)));
        let position = self.chain.get_position().get_successor();
        let mut signers =
            SignerSet { position, threshold: self.threshold, keys: ids.iter().map(|id| keys[&id]).collect() };
        if !half_weight.is_empty() {
            signers.keys.extend(ids.difference(half_weight).iter().map(|id| keys[&id]));
            signers.threshold *= 2;
        }
        signers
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
