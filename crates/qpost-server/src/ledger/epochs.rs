//! When epochs start.

use std::collections::BTreeMap;
use std::sync::Arc;

use qpost_protocol::epoch::{Epoch, KeyHolder};
use qpost_protocol::parameters::{EffectiveParameters, get_input_lanes, get_product_quorum, get_v4_input_lanes};
use qpost_protocol::{Digest, Round, ServerId, ServerSet};
use serde::{Deserialize, Serialize};

use super::closing::OpenEpoch;
use super::members::Member;
use super::state::{LedgerState, Rules};

/// The rounds after the start of an epoch in which the previous epoch still accepts submissions.
/// It is also the shortest lifetime of an epoch whose active key holders are an input quorum.
pub const EPOCH_OVERLAP_ROUNDS: Round = 2;
/// The superseded epochs that may accumulate without a delay.
const EPOCH_BURST: u64 = 64;
/// The time per further superseded epoch that stays open. The default retention period has 900 of these intervals.
const EPOCH_INTERVAL_MILLIS: u64 = 48 * 60 * 1000;
/// The key holders per input lane up to which an upload fits a request.
const MAX_HOLDERS_PER_LANE: usize = 40;

impl Rules {
    fn get_input_lanes(self, holder_count: usize, threshold: usize) -> usize {
        match self {
            Self::V4 => get_v4_input_lanes(holder_count, threshold),
            _ => get_input_lanes(holder_count, threshold),
        }
    }
}

pub fn build_epoch<'a>(
    rules: Rules,
    number: u64,
    first_round: Round,
    parameters: &EffectiveParameters,
    (threshold, code_lanes): (usize, usize),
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
    let input_lanes = rules.get_input_lanes(holders.len(), threshold);
    Epoch {
        number,
        first_round,
        parameters: parameters.clone(),
        threshold,
        input_lanes,
        code_lanes,
        holders,
        committee_coin,
        ancestry: Default::default(),
        rendezvous: None,
        announcers: Default::default(),
        is_v3: false,
    }
}

/// What the ledger records of the epochs, apart from the current one.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Epochs {
    /// The superseded epochs that are still open, oldest first.
    pub earlier: Vec<OpenEpoch>,
    /// For each of them, the key holders that are replaced, or have reported the loss of their keys.
    pub lost_key_holders: BTreeMap<u64, ServerSet>,
    /// Whether the open epochs and their outcomes exceeded their part of a snapshot at the latest commit.
    pub is_snapshot_full: bool,
    /// Whether the current epoch precedes the checkpoint.
    pub is_current_stale: bool,
}

impl LedgerState {
    /// Returns whether some entry committee of the current epoch has too few active members to save.
    fn has_failing_committee(&self) -> bool {
        let active: ServerSet = self.get_active_members().into_iter().collect();
        // A member without its key acknowledges nothing.
        let lost = self.get_lost_key_members();
        let is_gone = |id| !active.contains(id) || lost.contains(id);
        let sizes = self.epoch.get_committee_sizes();
        let tolerated_count = sizes.member_count - sizes.save_count;
        self.epoch.holders.iter().filter(|holder| is_gone(holder.id)).count() > tolerated_count
            && self.epoch.assign_committees().count_most_members(is_gone) > tolerated_count
    }

    /// Returns the members that have joined since the latest commit while others are silent. Those may have returned with
    /// them, so an epoch before the next commit could have the wrong key holders, and would delay its successor.
    fn count_early_joins(&self) -> usize {
        let committed = self.committed.as_ref().filter(|_| self.members.values().any(Member::is_silent));
        committed.map_or(0, |committed| {
            self.get_active_members().into_iter().filter(|&id| !committed.participants.contains(id)).count()
        })
    }

    /// Returns whether the current epoch differs from the active membership by 10%, has an old code, or has a committee
    /// that cannot save. Byzantine servers can cause each of these, so they are subject to the rate limit.
    fn is_epoch_outdated(&self) -> bool {
        let epoch = &self.epoch;
        let excluded = self.exclusions.get_excluded();
        let usable_count = (epoch.holders.iter().filter(|holder| !excluded.contains(holder.id)))
            .filter_map(|holder| self.members.get(&holder.id))
            .filter(|member| member.is_active() && !member.is_current_key_lost)
            .count();
        let gone_count = epoch.holders.len() - usable_count;
        let unused_count = (self.get_active_members().len() - usable_count).saturating_sub(self.count_early_joins());
        // The lanes of earlier rules survive any crash of 30% only after half of that difference.
        let has_earlier_lanes = epoch.input_lanes > self.rules.get_input_lanes(epoch.holders.len(), epoch.threshold);
        let factor = if self.rules >= Rules::V5 && has_earlier_lanes { 20 } else { 10 };
        factor * gone_count.max(unused_count) >= epoch.holders.len()
            || epoch.code_lanes != self.codes.polled_lanes
            || self.has_failing_committee()
    }

    /// Returns whether the current epoch is too old or stale, does not reflect the threshold or an order, or is unusable even if
    /// every member is honest.
    fn is_renewal_required(&self) -> bool {
        let epoch = &self.epoch;
        let member_count = epoch.holders.iter().filter(|holder| self.members.contains_key(&holder.id)).count();
        let is_unusable = member_count < epoch.get_input_quorum()
            || (epoch.code_lanes != self.codes.polled_lanes
                && !epoch.get_code().is_usable(self.members.len(), self.threshold));
        (self.round - epoch.first_round >= self.get_parameters().epoch_rounds && self.has_room_for_epoch())
            || self.epochs.is_current_stale
            || epoch.threshold != self.threshold
            || epoch.parameters != self.parameters
            || epoch.rendezvous != self.rendezvous
            || epoch.announcers != self.announcers
            || epoch.holders.iter().any(|holder| self.revocations.servers.contains(holder.id))
            || (is_unusable && self.is_epoch_outdated())
    }

    fn get_epoch_interval_rounds(&self) -> Round {
        EPOCH_INTERVAL_MILLIS.div_ceil(self.get_parameters().round_millis)
    }

    /// Returns whether the rate limit allows `new_count` further epochs in this round. It is a token bucket in which only
    /// open epochs count, so it binds only while they are not released.
    fn has_epoch_tokens(&self, new_count: u64) -> bool {
        let interval_rounds = self.get_epoch_interval_rounds();
        let is_within_rate = |(open, epoch_count): (&OpenEpoch, u64)| {
            epoch_count <= EPOCH_BURST + (self.round - open.end_round) / interval_rounds
        };
        self.epochs.earlier.iter().rev().zip(new_count + 1..).all(is_within_rate)
    }

    /// Returns the key holders of a new epoch, which are the active members. An epoch that takes the last token cannot be
    /// replaced soon, so it also has the inactive ones: a Byzantine leader may have omitted them from the latest commit.
    fn select_key_holders(&self) -> Vec<ServerId> {
        if self.has_epoch_tokens(2) || self.epoch.parameters != self.parameters {
            return self.get_active_members();
        }
        self.get_member_set().difference(&self.exclusions.get_excluded()).iter().collect()
    }

    /// Returns whether the active members suffice for an epoch. Fewer than a round quorum may get so few input lanes that
    /// a client's upload exceeds the size of a request.
    fn has_enough_key_holders(&self) -> bool {
        let count = self.get_active_members().len();
        let is_upload_small = count <= MAX_HOLDERS_PER_LANE * self.rules.get_input_lanes(count, self.threshold);
        count >= get_product_quorum(self.threshold, 1) && (is_upload_small || count >= self.get_round_quorum())
    }

    /// Returns whether a block of `round` may start an epoch.
    pub(super) fn is_renewal_possible(&self, round: Round) -> bool {
        let is_active = |holder: &&KeyHolder| self.members.get(&holder.id).is_some_and(Member::is_active);
        let is_stranded = self.epoch.holders.iter().filter(is_active).count() < self.epoch.get_input_quorum();
        let min_age_rounds = if is_stranded { 1 } else { EPOCH_OVERLAP_ROUNDS };
        round.saturating_sub(self.epoch.first_round) >= min_age_rounds && self.has_enough_key_holders()
    }

    /// Starts a new epoch if that is required, or if the current one is outdated and the rate limit allows it.
    pub(super) fn renew_epoch(&mut self) {
        let age_rounds = self.round - self.epoch.first_round;
        let is_within_rate = || age_rounds >= self.get_epoch_interval_rounds() || self.has_epoch_tokens(1);
        let is_due = || {
            self.is_renewal_required() || (is_within_rate() && self.is_epoch_outdated() && self.has_room_for_epoch())
        };
        if !(self.is_renewal_possible(self.round) && is_due()) {
            return;
        }
        self.start_epoch(self.epoch.number + 1, self.select_key_holders());
    }

    /// Starts the first epoch of a lineage.
    pub(super) fn start_first_epoch(&mut self) {
        let holders = match self.has_enough_key_holders() {
            true => self.get_active_members(),
            false => self.members.keys().copied().collect(),
        };
        self.start_epoch(self.get_lineage(), holders);
    }

    fn start_epoch(&mut self, number: u64, holders: Vec<ServerId>) {
        // No epoch of 0.3.0 has a number above its first round, in any lineage.
        let min_number = if std::mem::take(&mut self.epochs.is_current_stale) { self.round } else { 0 };
        let holders = holders.into_iter().filter_map(|id| self.members.get(&id));
        let (number, sharing) = (number.max(min_number), (self.threshold, self.codes.polled_lanes));
        let epoch = build_epoch(self.rules, number, self.round, &self.parameters, sharing, holders, self.commits.coin);
        let (rendezvous, announcers) = (self.rendezvous.clone(), self.announcers.clone());
        let epoch = Epoch { ancestry: self.restarts.ancestry.clone(), rendezvous, announcers, ..epoch };
        let previous = std::mem::replace(&mut self.epoch, Arc::new(epoch));
        let lost = self.get_lost_key_members();
        if !lost.is_empty() {
            self.epochs.lost_key_holders.insert(previous.number, lost);
        }
        self.epochs.earlier.push(OpenEpoch::new(previous, self.round));
        self.members.values_mut().for_each(|member| member.is_current_key_lost = false);
    }
}
