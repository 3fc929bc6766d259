//! The rounds in which a client may send a cell that its user did not write: receipts or a session request.
//!
//! Each accepted contact has one secret *slot* in each cycle of rounds, which no other mail can take or move. See
//! journal/receipts.md.

use qpost_protocol::Round;
use qpost_protocol::keys::IdentitySeed;
use rand::SeedableRng;
use rand::seq::SliceRandom;

use crate::Rng;

/// The cycle of a client with up to 32 contacts.
const BASE_CYCLE_ROUNDS: u64 = 40;
/// A retention period that would hold fewer base cycles shortens them.
const MIN_CYCLES_PER_RETENTION: u64 = 4;

/// The inputs of a client's slots, other than its number of contacts.
pub struct ReceiptSchedule<'a> {
    /// The client's seed.
    pub seed: &'a IdentitySeed,
    /// The network's retention period.
    pub retention_rounds: u64,
    /// The length of the directory.
    pub client_count: usize,
}

/// Returns the shortest cycle in which the slots of `contact_count` contacts leave a fifth of the rounds to messages.
fn get_min_cycle_rounds(contact_count: usize) -> usize {
    contact_count + contact_count.div_ceil(4)
}

impl ReceiptSchedule<'_> {
    fn get_base_rounds(&self) -> usize {
        BASE_CYCLE_ROUNDS.min(self.retention_rounds / MIN_CYCLES_PER_RETENTION) as usize
    }

    fn get_cycle_rounds(&self, contact_count: usize) -> usize {
        let base_rounds = self.get_base_rounds();
        let is_base_sufficient = get_min_cycle_rounds(contact_count) <= base_rounds;
        let cycle_rounds = if is_base_sufficient { base_rounds } else { (2 * contact_count).next_power_of_two() };
        cycle_rounds.min(get_min_cycle_rounds(self.client_count.max(contact_count))).max(1)
    }

    fn get_slot_index(&self, round: Round, contact_count: usize) -> usize {
        let mut indices = Vec::from_iter(0..self.get_cycle_rounds(contact_count));
        let cycle_rounds = indices.len() as Round;
        let secret = self.seed.0.derive_secret("receipt slots", &(cycle_rounds, round / cycle_rounds));
        indices.shuffle(&mut Rng::from_seed(*secret.expose_bytes()));
        indices[(round % cycle_rounds) as usize]
    }

    /// Returns the one of `contacts` whose slot is `round`. Appending a contact moves no slot unless it lengthens the cycle.
    pub fn find_slot_owner<T: Copy>(&self, round: Round, contacts: &[T]) -> Option<T> {
        contacts.get(self.get_slot_index(round, contacts.len())).copied()
    }

    /// Returns whether any contact's session request may use `round`. A lengthened cycle has such slots in the fifth that no
    /// contact owns, because undecryptable messages could otherwise expire before their sender's slot.
    pub fn is_shared_slot(&self, round: Round, contact_count: usize) -> bool {
        let (cycle_rounds, base_rounds) = (self.get_cycle_rounds(contact_count), self.get_base_rounds().max(1));
        let shared_count = (cycle_rounds.div_ceil(base_rounds) - 1).min(cycle_rounds / 5);
        shared_count > 0 && self.get_slot_index(round, contact_count) >= cycle_rounds - shared_count
    }
}

#[cfg(test)]
mod tests {
    use qpost_protocol::keys::Secret;

    use super::*;

    fn list_owners(seed_byte: u8, contact_count: usize, round_count: Round) -> Vec<Option<usize>> {
        let (seed, contacts) = (IdentitySeed(Secret::from_bytes([seed_byte; 32])), Vec::from_iter(0..contact_count));
        let schedule = ReceiptSchedule { seed: &seed, retention_rounds: 43_200, client_count: 5000 };
        (0..round_count).map(|round| schedule.find_slot_owner(round, &contacts)).collect()
    }

    #[test]
    fn each_contact_has_one_slot_in_a_cycle() {
        for (contact_count, cycle_rounds) in [(1, 40), (32, 40), (33, 128), (400, 1024), (5000, 6250)] {
            let mut owners = Vec::from_iter(list_owners(1, contact_count, cycle_rounds).into_iter().flatten());
            owners.sort_unstable();
            assert!(owners.into_iter().eq(0..contact_count), "contact_count is {contact_count}");
        }
    }

    /// docs/device.md tells the user of a restored client to stay online for these rounds.
    #[test]
    fn each_contact_has_a_slot_within_80_rounds_or_8_per_contact_from_any_round() {
        for (contact_count, online_rounds) in [(1, 80), (32, 80), (33, 8 * 33), (65, 8 * 65)] {
            for owners in list_owners(1, contact_count, 2000).windows(online_rounds) {
                assert_eq!(std::collections::BTreeSet::from_iter(owners.iter().flatten()).len(), contact_count);
            }
        }
    }

    #[test]
    fn slots_depend_on_the_seed_and_not_on_the_next_31_contacts() {
        let list_slots = |seed_byte, contact_count| {
            Vec::from_iter(list_owners(seed_byte, contact_count, 400).into_iter().map(|owner| owner == Some(0)))
        };
        assert_eq!(list_slots(1, 1), list_slots(1, 32));
        assert_ne!(list_slots(1, 1), list_slots(2, 1));
    }

    #[test]
    fn session_request_has_one_slot_in_40_rounds_with_any_number_of_contacts() {
        let seed = &IdentitySeed(Secret::from_bytes([1; 32]));
        let schedule = ReceiptSchedule { seed, retention_rounds: 43_200, client_count: 5000 };
        for (contact_count, cycle_rounds) in [(32, 40), (33, 128), (400, 1024), (5000, 6250)] {
            let owners = list_owners(1, contact_count, cycle_rounds);
            let shared_rounds =
                Vec::from_iter((0..cycle_rounds).filter(|&round| schedule.is_shared_slot(round, contact_count)));
            assert_eq!(1 + shared_rounds.len(), owners.len().div_ceil(40), "contact_count is {contact_count}");
            assert!(shared_rounds.iter().all(|&round| owners[round as usize].is_none()));
        }
    }
}
