//! The proof that the servers have deferred a fetch for lack of capacity.
//!
//! Its client then repeats nothing, so the word of a gateway must not suffice. Each key holder sends a *tag* under its link key,
//! and the reply carries the tags in place of its cells.

use std::collections::BTreeMap;

use qpost_field::Fp;

use super::{PollOutcome, PollReply, generate_pad};
use crate::codec::encode;
use crate::epoch::Epoch;
use crate::keys::LinkKey;
use crate::{ServerId, SubmissionId};

/// The tag of each key holder that has deferred one fetch.
pub type DeferralTags = BTreeMap<ServerId, Fp>;

/// Returns the tag with which the owner of `key` states that its plan defers the fetch `id`.
pub fn compute_deferral_tag(key: &LinkKey, id: SubmissionId) -> Fp {
    generate_pad(key, &encode(&("deferral tag", id)), 1)[0]
}

impl PollReply {
    /// Returns the reply without cells that has each of `tags` at the index of its key holder.
    pub fn from_deferral_tags(epoch: &Epoch, tags: &DeferralTags) -> Self {
        let mut reply = Self::from_outcome(epoch, PollOutcome::Deferred);
        for (value, holder) in reply.values.0.iter_mut().zip(&epoch.holders) {
            *value = tags.get(&holder.id).copied().unwrap_or(Fp::ZERO);
        }
        reply
    }

    /// Returns whether more than t key holders of `epoch`, with which the client has `keys`, have deferred the fetch `id`.
    pub fn proves_deferral(&self, epoch: &Epoch, keys: &[LinkKey], id: SubmissionId) -> bool {
        let is_valid = |&(&tag, key): &(&Fp, &LinkKey)| tag != Fp::ZERO && tag == compute_deferral_tag(key, id);
        self.outcome == PollOutcome::Deferred
            && self.values.iter().zip(keys).filter(is_valid).nth(epoch.threshold).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ClientId;
    use crate::fixtures::Fixture;
    use crate::keys::Secret;

    #[test]
    fn deferral_needs_valid_tags_of_more_than_t_holders_for_the_same_fetch() {
        let (epoch, id) = (Fixture::new(10).epoch, SubmissionId { round: 4, client: ClientId(1) });
        let keys = Vec::from_iter((0..10).map(|index| LinkKey(Secret::from_bytes([index; 32]))));
        // The other key holders have deferred the fetch of the previous round.
        let proves_deferral = |valid_count| {
            let compute_tag = |index| {
                compute_deferral_tag(&keys[index], SubmissionId { round: 3 + u64::from(index < valid_count), ..id })
            };
            let tags = (0..10).map(|index| (epoch.holders[index].id, compute_tag(index))).collect();
            PollReply::from_deferral_tags(&epoch, &tags).proves_deferral(&epoch, &keys, id)
        };
        assert_eq!([0, epoch.threshold, epoch.threshold + 1].map(proves_deferral), [false, false, true]);
    }
}
