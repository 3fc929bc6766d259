//! When epochs start.

use std::sync::Arc;

use qpost_protocol::epoch::{Epoch, KeyHolder};
use qpost_protocol::keys::Signed;
use qpost_protocol::parameters::{Parameters, get_input_lanes, get_product_quorum};
use qpost_protocol::{Digest, Round, ServerSet};

use super::closing::OpenEpoch;
use super::members::Member;
use super::state::LedgerState;

/// The rounds after the start of an epoch in which the previous epoch still accepts submissions.
/// It is also the shortest lifetime of an epoch.
pub const EPOCH_OVERLAP_ROUNDS: Round = 2;

pub fn build_epoch<'a>(
    number: u64,
    first_round: Round,
    parameters: &Signed<Parameters>,
    (threshold, code_lanes, is_upgraded): (usize, usize, bool),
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
    let released_lanes = (7 * holders.len() / 10).saturating_sub(2 * threshold).max(1);
    let input_lanes = if is_upgraded { get_input_lanes(holders.len(), threshold) } else { released_lanes };
    Epoch {
        number,
        first_round,
        parameters: parameters.clone(),
        threshold,
        input_lanes,
        code_lanes,
        holders,
        committee_coin,
    }
}

impl LedgerState {
    /// Returns whether some entry committee of the current epoch has too few active members to save.
    fn has_failing_committee(&self) -> bool {
        let active: ServerSet = self.get_active_members().into_iter().collect();
        let is_gone = |id| !active.contains(id);
        let sizes = self.epoch.get_committee_sizes();
        let tolerated_count = sizes.member_count - sizes.save_count;
        self.epoch.holders.iter().filter(|holder| is_gone(holder.id)).count() > tolerated_count
            && self.epoch.assign_committees().count_most_members(is_gone) > tolerated_count
    }

    /// Returns whether the current epoch is too old, differs from the active membership by 10%, or
    /// does not reflect an order.
    fn is_epoch_outdated(&self) -> bool {
        let epoch = &self.epoch;
        let excluded = self.exclusions.get_excluded();
        let usable_count = (epoch.holders.iter().filter(|holder| !excluded.contains(holder.id)))
            .filter_map(|holder| self.members.get(&holder.id))
            .filter(|member| member.is_active() && !member.is_current_key_lost)
            .count();
        let gone_count = epoch.holders.len() - usable_count;
        let unused_count = self.get_active_members().len() - usable_count;
        self.round - epoch.first_round >= self.get_parameters().epoch_rounds
            || 10 * gone_count.max(unused_count) >= epoch.holders.len()
            || epoch.threshold != self.threshold
            || epoch.code_lanes != self.codes.polled_lanes
            || epoch.parameters != self.parameters
            || epoch.holders.iter().any(|holder| self.revoked_servers.contains(holder.id))
            || self.has_failing_committee()
    }

    /// Starts a new epoch among the active members if the current one is outdated.
    pub(super) fn renew_epoch(&mut self) {
        let has_enough_holders = self.get_active_members().len() >= get_product_quorum(self.threshold, 1);
        let is_overlap_over = self.round - self.epoch.first_round >= EPOCH_OVERLAP_ROUNDS;
        if !(has_enough_holders && is_overlap_over && self.is_epoch_outdated()) {
            return;
        }
        let holders = self.get_active_members().into_iter().filter_map(|id| self.members.get(&id));
        let (number, sharing) = (self.epoch.number + 1, (self.threshold, self.codes.polled_lanes, self.is_upgraded()));
        let epoch = build_epoch(number, self.round, &self.parameters, sharing, holders, self.coin);
        let previous = std::mem::replace(&mut self.epoch, Arc::new(epoch));
        self.earlier_epochs.push(OpenEpoch::new(previous, self.round));
        self.members.values_mut().for_each(|member| member.is_current_key_lost = false);
    }
}
