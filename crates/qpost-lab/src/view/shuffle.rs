//! Tests that the position of a published cell does not follow from its public slot in the shuffle's input.

use std::collections::BTreeMap;

use qpost_protocol::SubmissionId;
use statrs::distribution::{DiscreteCDF, Poisson};

use crate::node::instrumentation::SubmittedBody;

const SIGNIFICANCE_LEVEL: f64 = 1e-9;

/// The inputs and outputs of a run's shuffles.
#[derive(Default)]
pub(super) struct ShuffleRecord {
    /// The slot of each submission in its latest attempt.
    pub slots: BTreeMap<SubmissionId, (usize, usize)>,
    /// The identifiers of the bodies that each round has published, by its first row and in the order of their positions.
    pub published_identifiers: BTreeMap<u64, Vec<u32>>,
}

impl ShuffleRecord {
    /// Predicts each cell's position as that of the previous cell in its slot, among rounds of the same size. Returns a
    /// description if that succeeds more often than by chance.
    pub fn find_predictable_positions(&self, bodies: &BTreeMap<SubmissionId, SubmittedBody>) -> Option<String> {
        let mut slots_by_identifier = BTreeMap::new();
        for (id, body) in bodies.iter().filter(|(_, body)| body.identifier != 0) {
            slots_by_identifier.entry(body.identifier).and_modify(|slot| *slot = None).or_insert(self.slots.get(id));
        }
        let (mut previous_positions, mut hit_count, mut expected_count) = (BTreeMap::new(), 0, 0.0);
        for round_identifiers in self.published_identifiers.values() {
            for (position, identifier) in round_identifiers.iter().enumerate() {
                let Some(Some(slot)) = slots_by_identifier.get(identifier) else { continue };
                if let Some(previous_position) = previous_positions.insert((round_identifiers.len(), slot), position) {
                    hit_count += u64::from(previous_position == position);
                    expected_count +=
                        1.0 / round_identifiers.iter().filter(|&&identifier| identifier != 0).count() as f64;
                }
            }
        }
        let p_value = Poisson::new(expected_count).ok()?.sf(hit_count.checked_sub(1)?);
        (p_value < SIGNIFICANCE_LEVEL)
            .then(|| format!("{hit_count} positions follow from their slots, expected {expected_count:.1}"))
    }
}
