//! The ledger's assignment of chunks to their first decoders.
//!
//! A chunk that changes its decoder costs k shares, so a slot moves when its owner leaves, and rarely otherwise. Servers
//! that join wait for those slots. See journal/decoder-slots.md.

use std::collections::{BTreeMap, BTreeSet};

use qpost_protocol::{ServerId, ServerSet};
use serde::{Deserialize, Serialize};

/// The fewest slots for each member. Rounding then adds at most 3% to a member's load.
const MIN_SLOTS_PER_MEMBER: usize = 32;
/// The percentage of the even share of the slots that a member may keep.
const MAX_SHARE_PERCENT: usize = 103;
/// One update takes at most one in this many slots from their members.
const MOVED_SLOT_DIVISOR: usize = 256;
/// The updates for which a member that has received a slot may decode at a higher rate.
const FILL_UPDATE_COUNT: u8 = 16;

/// Each chunk belongs to the slot with its index modulo the number of slots, and each slot to a member.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DecoderSlots {
    /// The owner of each slot.
    owners: Vec<ServerId>,
    /// The members that have recently received a slot, each with its remaining updates.
    recipients: BTreeMap<ServerId, u8>,
}

impl DecoderSlots {
    /// Deals the slots to `members` in turn.
    pub fn new(members: &ServerSet) -> Self {
        let (members, slot_count) = (Vec::from_iter(members.iter()), count_required_slots(members));
        Self { owners: members.into_iter().cycle().take(slot_count).collect(), recipients: BTreeMap::new() }
    }

    /// Returns the owner of `chunk`, which may have left since the latest update.
    pub(super) fn find_owner(&self, chunk: u64) -> Option<ServerId> {
        Some(self.owners[chunk.checked_rem(self.owners.len() as u64)? as usize])
    }

    /// Returns the number of members that fill their caches, if `server` is one of them.
    pub(super) fn find_recipient_count(&self, server: ServerId) -> Option<usize> {
        self.recipients.contains_key(&server).then_some(self.recipients.len())
    }

    /// Gives the slots of former members, and a few of the members that have too many, to those that have the fewest.
    /// The ledger calls it at each commit.
    pub fn update_owners(&mut self, members: &ServerSet) {
        if self.owners.is_empty() || members.is_empty() {
            *self = Self::new(members);
            return;
        }
        self.recipients.retain(|&server, count| {
            *count = count.saturating_sub(1);
            *count > 0 && members.contains(server)
        });
        // Doubling the slots moves no chunk.
        while self.owners.len() < count_required_slots(members) {
            self.owners.extend_from_within(..);
        }
        let mut counts = BTreeMap::from_iter(members.iter().map(|server| (server, 0)));
        self.owners.iter().for_each(|owner| counts.get_mut(owner).into_iter().for_each(|count| *count += 1));
        let mut ranking = BTreeSet::from_iter(counts.into_iter().map(|(server, count)| (count, server)));
        for slot in 0..self.owners.len() {
            if !members.contains(self.owners[slot]) {
                self.assign_slot(slot, &mut ranking);
            }
        }
        let max_count = (self.owners.len() * MAX_SHARE_PERCENT).div_ceil(100 * members.len());
        for _ in 0..self.owners.len().div_ceil(MOVED_SLOT_DIVISOR) {
            let Some(&(count, server)) = ranking.last().filter(|&&(count, _)| count > max_count) else { break };
            ranking.pop_last();
            ranking.insert((count - 1, server));
            // Multiplication by a prime spreads the moved slots over the table, and so over any range of chunks.
            let start = (count + usize::from(server.0)) * 7919 % self.owners.len();
            let slot = (start..self.owners.len()).chain(0..start).find(|&slot| self.owners[slot] == server);
            slot.into_iter().for_each(|slot| self.assign_slot(slot, &mut ranking));
        }
    }

    /// Gives `slot` to the first member of `ranking`, which is ordered by the number of slots.
    fn assign_slot(&mut self, slot: usize, ranking: &mut BTreeSet<(usize, ServerId)>) {
        if let Some((count, server)) = ranking.pop_first() {
            ranking.insert((count + 1, server));
            self.owners[slot] = server;
            self.recipients.insert(server, FILL_UPDATE_COUNT);
        }
    }
}

fn count_required_slots(members: &ServerSet) -> usize {
    (MIN_SLOTS_PER_MEMBER * members.len()).next_power_of_two()
}

#[cfg(test)]
mod tests {
    use qpost_runtime::Rng;
    use rand::seq::IteratorRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn count_most_slots(slots: &DecoderSlots) -> usize {
        let mut counts = BTreeMap::<_, usize>::new();
        slots.owners.iter().for_each(|owner| *counts.entry(owner).or_default() += 1);
        counts.into_values().max().unwrap()
    }

    /// Updates `slots`, and returns the fraction of the chunks that has changed its owner.
    fn measure_update(slots: &mut DecoderSlots, members: &ServerSet) -> f64 {
        let previous = slots.clone();
        slots.update_owners(members);
        assert!(slots.owners.iter().all(|&owner| members.contains(owner)));
        let chunks = 0..slots.owners.len() as u64;
        chunks.filter(|&chunk| slots.find_owner(chunk) != previous.find_owner(chunk)).count() as f64
            / slots.owners.len() as f64
    }

    #[test]
    fn independent_joins_and_departures_move_little_more_than_the_departed_slots() {
        let (mut members, mut rng) = (ServerSet::from_iter((0..480).map(ServerId)), Rng::seed_from_u64(1));
        let (mut slots, mut moved_fraction, mut departed_fraction) = (DecoderSlots::new(&members), 0.0, 0.0);
        for id in 480..1480 {
            if rng.random_bool(0.5) {
                members.insert(ServerId(id));
            } else {
                departed_fraction += 1.0 / members.len() as f64;
                members.remove(members.iter().choose(&mut rng).unwrap());
            }
            moved_fraction += measure_update(&mut slots, &members);
            assert!(count_most_slots(&slots) * members.len() * 100 <= slots.owners.len() * 107);
        }
        assert!(moved_fraction < 1.15 * departed_fraction, "{moved_fraction} moved, and {departed_fraction} departed");
    }

    #[test]
    fn growth_moves_few_slots_per_update_and_ends_evenly() {
        let [mut slots, empty] = [10, 0].map(|count| DecoderSlots::new(&(0..count).map(ServerId).collect()));
        assert_eq!(empty.find_owner(3), None);
        let members = (0..40).map(ServerId).collect();
        assert!((0..250).all(|_| measure_update(&mut slots, &members) <= 1.0 / 256.0));
        assert_eq!((count_most_slots(&slots), slots.owners.len(), slots.recipients.len()), (53, 2048, 0));
    }

    #[test]
    fn fuzz_table_has_only_members_after_an_update() {
        let members = (0..3).map(ServerId).collect();
        qpost_simulation::fuzz_values(&[DecoderSlots::new(&members), DecoderSlots::default()], 300, |mut slots| {
            measure_update(&mut slots, &members);
            assert!(slots.find_owner(u64::MAX).is_some());
        });
    }
}
