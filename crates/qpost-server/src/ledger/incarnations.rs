//! The recorded incarnation of each member. Any other incarnation casts only provisional votes, and endorses no poll.

use qpost_protocol::admission::KeyAnnouncement;
use qpost_protocol::incarnation::{Incarnation, IncarnationChange, MAX_LISTED_EPOCH_KEYS};
use qpost_protocol::restart::RestartOrder;
use qpost_protocol::{Round, ServerId};
use serde::{Deserialize, Serialize};

use super::state::LedgerState;

/// The rounds per change of one member in the long run. A server can request changes at will, and each needs a block.
const CHANGE_INTERVAL_ROUNDS: Round = 10;
/// The changes of one member that may follow each other without a delay.
const CHANGE_BURST: u64 = 4;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct IncarnationRecord {
    incarnation: Incarnation,
    /// The first round whose polls no earlier incarnation has endorsed. It is `Round::MAX` from the restart that has
    /// recorded `incarnation` until the lineage's first block.
    first_poll_round: Round,
    /// The round in which the rate limit allows a full burst of changes again.
    refill_round: Round,
}

impl IncarnationRecord {
    /// Returns whether a block of `round` may apply `change`.
    pub(super) fn allows_change(&self, change: &IncarnationChange, round: Round) -> bool {
        change.predecessor == self.incarnation
            && change.incarnation != self.incarnation
            && change.epoch_keys.as_ref().is_none_or(|keys| keys.len() <= MAX_LISTED_EPOCH_KEYS)
            && self.is_within_rate(round)
    }

    /// Returns whether the rate limit allows a change in `round`.
    pub fn is_within_rate(&self, round: Round) -> bool {
        self.refill_round.saturating_sub(round) <= (CHANGE_BURST - 1) * CHANGE_INTERVAL_ROUNDS
    }
}

impl LedgerState {
    /// Returns the incarnation of the member `server`, or the one with which its membership would start.
    pub fn get_recorded_incarnation(&self, server: ServerId) -> Incarnation {
        self.members.get(&server).map_or(Incarnation::INITIAL, |member| member.incarnation_record.incarnation)
    }

    /// Returns whether `incarnation` of `server` may endorse the polls of `round`. It lacks the endorsements of its predecessors.
    pub fn may_endorse_polls(&self, server: ServerId, incarnation: Incarnation, round: Round) -> bool {
        let record = self.members.get(&server).map(|member| &member.incarnation_record);
        record.is_some_and(|record| record.incarnation == incarnation && round >= record.first_poll_round)
    }

    /// Applies the change in `announcement`. A join or an assignment of a slot takes effect even if that is not allowed.
    pub(super) fn record_incarnation(&mut self, announcement: &KeyAnnouncement) {
        let Some(member) = self.members.get_mut(&announcement.server) else { return };
        let (record, change) = (&mut member.incarnation_record, announcement.incarnation_change.as_ref());
        let Some(change) = change.filter(|change| record.allows_change(change, self.round)) else { return };
        *record = IncarnationRecord {
            incarnation: change.incarnation,
            first_poll_round: self.round.max(announcement.round).saturating_add(1),
            refill_round: record.refill_round.max(self.round).saturating_add(CHANGE_INTERVAL_ROUNDS),
        };
        if let Some(epoch_keys) = &change.epoch_keys {
            self.record_retained_keys(announcement.server, epoch_keys);
        }
    }

    /// Keeps the member `id`, which has replaced another server in its slot, from endorsing polls up to the current round.
    pub(super) fn defer_first_poll(&mut self, id: ServerId) {
        if let Some(member) = self.members.get_mut(&id) {
            member.incarnation_record.first_poll_round = self.round.saturating_add(1);
        }
    }

    /// Records the incarnations that the founders of `order` have reported in its survey.
    pub(super) fn record_founder_incarnations(&mut self, order: &RestartOrder) {
        for (id, &incarnation) in order.founders.iter().zip(&order.founder_incarnations) {
            let record = self.members.get_mut(&id).map(|member| &mut member.incarnation_record);
            if let Some(record) = record.filter(|record| record.incarnation != incarnation) {
                (record.incarnation, record.first_poll_round) = (incarnation, Round::MAX);
                self.record_disk_loss(id);
            }
        }
    }

    /// Lets those founders endorse the polls after the current round. A restart itself has only the round of its base.
    pub(super) fn set_first_poll_rounds(&mut self) {
        let records = self.members.values_mut().map(|member| &mut member.incarnation_record);
        for record in records.filter(|record| record.first_poll_round == Round::MAX) {
            record.first_poll_round = self.round.saturating_add(1);
        }
    }
}
