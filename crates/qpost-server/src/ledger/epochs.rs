//! When epochs start and close.

use std::sync::Arc;

use qpost_protocol::epoch::{Epoch, KeyHolder};
use qpost_protocol::keys::Signed;
use qpost_protocol::parameters::{Parameters, get_input_lanes, get_product_quorum};
use qpost_protocol::{Digest, Round};

use super::block::Seal;
use super::state::{LedgerState, Member, OpenEpoch};

/// The rounds after the start of an epoch in which the previous epoch still accepts submissions.
/// It is also the shortest lifetime of an epoch.
pub const EPOCH_OVERLAP_ROUNDS: Round = 2;
/// The consecutive seals without one of its submissions after which a superseded epoch closes.
const EPOCH_IDLE_SEALS: u32 = 10;

pub fn build_epoch<'a>(
    number: u64,
    first_round: Round,
    parameters: &Signed<Parameters>,
    threshold: usize,
    members: impl Iterator<Item = &'a Member>,
    committee_coin: Digest,
) -> Epoch {
    let holders: Vec<_> = members
        .map(|member| KeyHolder {
            id: member.admission.get_id(),
            endpoint: member.admission.keys.value.endpoint.clone(),
            epoch_key: member.epoch_key,
        })
        .collect();
    let input_lanes = get_input_lanes(holders.len(), threshold);
    Epoch { number, first_round, parameters: parameters.clone(), threshold, input_lanes, holders, committee_coin }
}

impl LedgerState {
    /// Returns whether the current epoch is too old, or differs from the active membership by 10%.
    fn is_epoch_outdated(&self) -> bool {
        let epoch = &self.epoch;
        let excluded = self.exclusions.get_excluded();
        let usable_count = (epoch.holders.iter().filter(|holder| !excluded.contains(holder.id)))
            .filter_map(|holder| self.members.get(&holder.id))
            .filter(|member| member.missed_commit_count == 0 && !member.is_current_key_lost)
            .count();
        let gone_count = epoch.holders.len() - usable_count;
        let unused_count = self.get_active_members().len() - usable_count;
        self.round >= epoch.first_round + self.get_parameters().epoch_rounds
            || 10 * gone_count.max(unused_count) >= epoch.holders.len()
            || epoch.threshold != self.threshold
            || epoch.parameters != self.parameters
            || epoch.holders.iter().any(|holder| self.revoked_servers.contains(holder.id))
    }

    /// Starts a new epoch among the active members if the current one is outdated.
    pub(super) fn renew_epoch(&mut self) {
        let has_enough_holders = self.get_active_members().len() >= get_product_quorum(self.threshold, 1);
        let is_overlap_over = self.round >= self.epoch.first_round + EPOCH_OVERLAP_ROUNDS;
        if !(has_enough_holders && is_overlap_over && self.is_epoch_outdated()) {
            return;
        }
        let holders = self.get_active_members().into_iter().filter_map(|id| self.members.get(&id));
        let epoch =
            build_epoch(self.epoch.number + 1, self.round, &self.parameters, self.threshold, holders, self.coin);
        let previous = std::mem::replace(&mut self.epoch, Arc::new(epoch));
        self.earlier_epochs.push(OpenEpoch { epoch: previous, idle_seal_count: 0 });
        self.members.values_mut().for_each(|member| member.is_current_key_lost = false);
    }

    /// Closes the superseded epochs that have run out of submissions, and forgets their outcomes.
    pub(super) fn close_idle_epochs(&mut self, seal: &Seal) {
        for open in &mut self.earlier_epochs {
            let is_used = seal.epochs.contains(&open.epoch.number);
            open.idle_seal_count = if is_used { 0 } else { open.idle_seal_count + 1 };
        }
        self.earlier_epochs.retain(|open| open.idle_seal_count < EPOCH_IDLE_SEALS);
        // Entry committees accept the previous round, and their clocks may lag by one more.
        let oldest_epoch = self.earlier_epochs.first().map_or(&self.epoch, |open| &open.epoch);
        let first_open_round = oldest_epoch.first_round.saturating_sub(2);
        if first_open_round > self.first_open_round {
            self.first_open_round = first_open_round;
            self.delivered.remove_rounds_before(first_open_round);
            self.rejected.remove_rounds_before(first_open_round);
        }
    }
}
