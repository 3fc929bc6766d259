//! The epochs that have ended a client's right to write. That client can return, or be restored, at any time, and must learn which of
//! its texts were rejected.

use std::collections::{BTreeMap, BTreeSet};

use qpost_protocol::ClientId;
use qpost_protocol::contact::get_ledger_id;
use serde::{Deserialize, Serialize};

use super::{DropboxSize, Group, GroupEpoch};

/// The exclusions of its recipient that a snapshot states: the latest that it knows, the next one, and the newest ones.
pub(super) const MAX_EXCLUSIONS: usize = 4;

/// What an owner keeps of one client's exclusions. They outlast the epochs.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Exclusions {
    /// The number and the start of each, oldest first.
    pub epochs: Vec<(u64, DropboxSize)>,
    /// The newest epoch of the client's latest reply. It has applied every exclusion up to that, unless it has been restored since.
    pub known_epoch: u64,
    /// Once the closing has erased the epochs: the writers of those of `epochs` that have listed the client, which still reads them.
    pub writers: BTreeMap<u64, Vec<ClientId>>,
}

/// Returns what a client learns of an epoch that excludes it.
pub(super) fn create_removal_epoch(number: u64, start: DropboxSize) -> GroupEpoch {
    GroupEpoch { number, key: None, start, rounds: 0..0, is_renewal: false, writers: Vec::new() }
}

impl Exclusions {
    /// Returns the exclusions for a snapshot, and its [`super::notice::RecipientState::omitted_exclusions`].
    pub fn select_epochs(&self) -> (Vec<GroupEpoch>, [u64; 2]) {
        let count = self.epochs.len();
        let known_count = self.epochs.partition_point(|&(number, _)| number <= self.known_epoch);
        let first_index = known_count.saturating_sub(1).min(count.saturating_sub(MAX_EXCLUSIONS));
        let last_index = count.saturating_sub(MAX_EXCLUSIONS / 2);
        let indices = BTreeSet::from_iter((first_index..count).take(MAX_EXCLUSIONS / 2).chain(last_index..count));
        let omitted_numbers = [first_index, last_index].map(|index| {
            index.checked_sub(1).filter(|previous| !indices.contains(previous)).map_or(0, |index| self.epochs[index].0)
        });
        let epochs = indices.into_iter().map(|index| self.epochs[index]);
        let create_epoch = |(number, start)| GroupEpoch {
            writers: self.writers.get(&number).cloned().unwrap_or_default(),
            ..create_removal_epoch(number, start)
        };
        (epochs.map(create_epoch).collect(), omitted_numbers)
    }
}

impl Group {
    /// Records the writers that the new epoch `number` or its successor has excluded. A restored owner learns of epochs in any order.
    pub(super) fn record_exclusions(&mut self, number: u64) {
        let Some(ownership) = &mut self.ownership else { return };
        let epochs = self.epochs.values().map(|known| &known.epoch);
        let pairs = epochs.clone().zip(epochs.skip(1));
        for (previous, epoch) in pairs.filter(|(previous, epoch)| [previous.number, epoch.number].contains(&number)) {
            for &id in previous.writers.iter().filter(|id| !epoch.writers.contains(id)) {
                let exclusions = &mut ownership.exclusions.entry(id).or_default().epochs;
                if let Err(index) = exclusions.binary_search_by_key(&epoch.number, |exclusion| exclusion.0) {
                    exclusions.insert(index, (epoch.number, epoch.start));
                }
            }
        }
    }

    /// Fills [`Exclusions::writers`], because this owner is about to erase its epochs.
    pub(super) fn keep_exclusion_writers(&mut self) {
        for (&id, exclusions) in self.ownership.iter_mut().flat_map(|ownership| &mut ownership.exclusions) {
            let epochs = exclusions.epochs.iter().filter_map(|(number, _)| self.epochs.get(number));
            let listing = epochs.filter(|known| known.member_ids.iter().any(|&other| get_ledger_id(other) == id));
            exclusions.writers.extend(listing.map(|known| (known.epoch.number, known.epoch.writers.clone())));
        }
    }

    /// Returns whether `epoch` excludes this client, which has written under an earlier one.
    pub(super) fn is_unknown_exclusion(&self, epoch: &GroupEpoch) -> bool {
        !epoch.writers.contains(&self.own_id)
            && self.writer.audiences.ranges.iter().any(|range| range.epoch < epoch.number)
    }

    /// Lets this client hold every text since the start of its newest epoch, if one of `omitted_numbers` follows that. It precedes the
    /// epochs of that snapshot, of which an earlier exclusion takes precedence.
    pub(super) fn assume_omitted_exclusion(&mut self, omitted_numbers: [u64; 2]) {
        let number = omitted_numbers.into_iter().filter(|&number| number > self.newest_epoch).min();
        let exclusion = number.map(|number| create_removal_epoch(number, self.get_newest_start()));
        self.writer.assumed_exclusion = exclusion.or(self.writer.assumed_exclusion.take());
    }
}
