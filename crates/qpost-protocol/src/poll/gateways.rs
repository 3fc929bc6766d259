//! The key holders through which a client may fetch in a round.
//!
//! They are pseudorandom and public. So a coalition cannot stay a client's gateway, and a malicious client or server
//! can present a fetch, or guess its MAC, only a few times per round.

use crate::codec::hash_value;
use crate::epoch::Epoch;
use crate::{ServerId, SubmissionId};

/// With 20% of the servers down, all candidates are down for one fetch in 400,000.
const CANDIDATE_COUNT: usize = 8;

/// Returns the distinct gateways of the fetch `id`, in the order in which its client tries them.
///
/// Each block of as many clients as there are key holders is rotated over them by the same offsets, so every key
/// holder is the first choice of the same number of clients.
pub fn list_gateways(epoch: &Epoch, id: SubmissionId) -> Vec<ServerId> {
    let (client, holder_count) = (id.client.0 as usize, epoch.holders.len());
    let mut gateways = Vec::with_capacity(CANDIDATE_COUNT);
    for counter in 0_u32.. {
        if gateways.len() >= CANDIDATE_COUNT.min(holder_count) {
            break;
        }
        let offsets = hash_value("gateway offsets", &(epoch.committee_coin, id.round, client / holder_count, counter));
        for &offset in offsets.as_chunks().0 {
            let gateway = epoch.holders[(client + u32::from_le_bytes(offset) as usize) % holder_count].id;
            if !gateways.contains(&gateway) {
                gateways.push(gateway);
            }
        }
    }
    gateways.truncate(CANDIDATE_COUNT);
    gateways
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::Fixture;
    use crate::{ClientId, ServerSet};

    #[test]
    fn first_choices_are_balanced_and_visit_every_holder() {
        let epoch = Fixture::new(20).epoch;
        let list = |round, client| list_gateways(&epoch, SubmissionId { round, client: ClientId(client) });
        for holder in &epoch.holders {
            assert_eq!((0..200).filter(|&client| list(3, client)[0] == holder.id).count(), 10);
        }
        assert_eq!(ServerSet::from_iter((0..200).map(|round| list(round, 7)[0])).len(), 20);
        assert!((0..200).all(|round| ServerSet::from_iter(list(round, 7)).len() == CANDIDATE_COUNT));
    }
}
