//! A key holder tells committee members which submissions of a superseded epoch it can never open.
//!
//! The evidence is the members' own batches, so no leader has a part in it. A submission is never reported if
//! `reconstruct_count` honest members have its shares, however many of them are down, and whatever the others send.

use std::collections::BTreeMap;

use qpost_field::Fp;
use qpost_protocol::codec::{encode, hash_value};
use qpost_protocol::epoch::COMMITTEE_CHOICES;
use qpost_protocol::parameters::CommitteeSizes;
use qpost_protocol::submission::reconstruct_pieces;
use qpost_protocol::{Round, ServerId, ServerSet, SubmissionSet};
use rand::seq::IteratorRandom;

use super::Entry;
use super::backoff::is_forwarded_by_all_members;
use super::budget::{SPARE_SUBSET_COUNT, may_reconstruct};
use super::forward::Batch;
use super::reconstruct::collect_submissions;
use super::release::{UndeliverableReport, iter_releasable_epochs};
use crate::ledger::{LedgerState, LedgerView, OpenEpoch};
use crate::transport::Topic;

/// The age in rounds from which no member acknowledges a submission, even if its clock lags by a round.
const MIN_SUBMISSION_AGE: Round = 3;
/// The submissions of an epoch that a key holder examines after one attempt. Each can cost a millisecond.
const MAX_EXAMINED_SUBMISSIONS: usize = 256;

/// Returns whether a committee has not saved a valid submission, of which `piece_count` members have sent pieces.
/// The `silent_count` others may hold a share, and `can_open` tries to reconstruct it from the pieces.
fn is_undeliverable(
    sizes: CommitteeSizes,
    threshold: usize,
    piece_count: usize,
    silent_count: usize,
    can_open: impl FnOnce() -> bool,
) -> bool {
    let max_wrong_count =
        threshold.clamp(sizes.save_count - sizes.reconstruct_count, sizes.member_count - sizes.reconstruct_count);
    let is_conclusive = silent_count == 0 || piece_count >= sizes.reconstruct_count + max_wrong_count;
    piece_count + silent_count < sizes.reconstruct_count || (is_conclusive && !can_open())
}

/// Returns the awaited members of `open` that may hold or yet accept shares which they do not name in `batches`.
pub(super) fn find_silent_members(state: &LedgerState, open: &OpenEpoch, batches: &[(ServerId, Batch)]) -> ServerSet {
    let senders = batches.iter().filter(|(_, batch)| batch.latest_epoch > open.epoch.number);
    let senders: ServerSet = senders.map(|&(member, _)| member).collect();
    let members = open.epoch.holders.iter().map(|holder| holder.id);
    members.filter(|&member| !senders.contains(member) && open.is_awaited(state, member)).collect()
}

/// Returns the undeliverable submissions of `open` in the `batches` of `round`, by the members that hold them.
fn find_undeliverable(
    entry: &Entry,
    view: &LedgerView,
    open: &OpenEpoch,
    round: Round,
    batches: &[(ServerId, Batch)],
    spare_subset_count: &mut usize,
) -> BTreeMap<ServerId, SubmissionSet> {
    let (epoch, mut undeliverable) = (&open.epoch, BTreeMap::<_, SubmissionSet>::new());
    let Some((holder_index, epoch_key)) = entry.epoch_keys.find_epoch_key(epoch) else { return undeliverable };
    let silent = find_silent_members(&view.state, open, batches);

    let mut submissions = collect_submissions(view, (epoch, holder_index), round, batches);
    submissions.retain(|&id, _| {
        round.saturating_sub(id.round) >= MIN_SUBMISSION_AGE
            && is_forwarded_by_all_members(id, round)
            && !entry.verified_shares.has_share(epoch.number, id)
    });
    if submissions.is_empty() {
        return undeliverable;
    }
    let mut rng = entry.context.environment.entropy.create_rng();
    for (id, received) in submissions.into_iter().sample(&mut rng, MAX_EXAMINED_SUBMISSIONS) {
        let omitting = batches.iter().filter(|(_, batch)| !batch.covers_round(epoch.number, id.round));
        let omitting = ServerSet::from_iter(omitting.map(|&(member, _)| member));
        let is_silent = |&&member: &&ServerId| silent.contains(member) || omitting.contains(member);
        let link_key = epoch_key.get_submission_key(&view.state, id);
        // Each committee is examined by itself, so that the Byzantine servers of all four do not add up.
        let is_undeliverable_by = |choice| {
            let committee = view.get_committees(epoch).get_committee(id.client, choice);
            let pieces: Vec<(ServerId, &[Fp])> =
                received.pieces.iter().copied().filter(|(member, _)| committee.contains(member)).collect();
            let may_open = |key| {
                may_reconstruct(spare_subset_count, |allow_search, spare_count| {
                    reconstruct_pieces(epoch, id, holder_index, key, &pieces, allow_search, spare_count).is_some()
                })
            };
            is_undeliverable(
                epoch.get_committee_sizes(),
                view.state.threshold.max(epoch.threshold),
                pieces.len(),
                committee.iter().filter(is_silent).count(),
                || link_key.as_ref().is_some_and(may_open),
            )
        };
        if (0..COMMITTEE_CHOICES).all(is_undeliverable_by) {
            received.members.iter().for_each(|&member| _ = undeliverable.entry(member).or_default().insert(id));
        }
    }
    undeliverable
}

/// Sends each member an [`UndeliverableReport`] on what it has forwarded at the deadline of `round`, if there is cause.
pub fn report_undeliverable(entry: &Entry, view: &LedgerView, round: Round) {
    let (mut batches, mut spare_subset_count) = (None, SPARE_SUBSET_COUNT);
    // Bad clients can keep hundreds of epochs open. Those share one budget, and each is first in some rounds.
    let mut epochs = Vec::from_iter(iter_releasable_epochs(&view.state, round));
    epochs.sort_by_cached_key(|open| hash_value("epoch order", &(round, open.epoch.number)));
    for open in epochs {
        let batches = batches.get_or_insert_with(|| entry.forwarded_pieces.decode_batches(round));
        for (member, submissions) in find_undeliverable(entry, view, open, round, batches, &mut spare_subset_count) {
            let report = UndeliverableReport { epoch: open.epoch.number, submissions };
            entry.context.send_payload(member, Topic::Undeliverable, "ledger", encode(&report));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn saved_submission_is_never_undeliverable_within_the_tolerance() {
        for sizes in (7..=15).map(CommitteeSizes::from_holder_count) {
            let CommitteeSizes { member_count, reconstruct_count, .. } = sizes;
            for honest_count in reconstruct_count..=member_count {
                let max_wrong_count = member_count - honest_count;
                for (down_count, wrong_count) in (0..=honest_count)
                    .flat_map(|down_count| (0..=max_wrong_count).map(move |wrong| (down_count, wrong)))
                {
                    let right_count = honest_count - down_count;
                    let can_open = || right_count >= reconstruct_count;
                    assert!(
                        !is_undeliverable(sizes, 100, right_count + wrong_count, down_count, can_open),
                        "{right_count} right, {wrong_count} wrong and {down_count} silent of {member_count} members"
                    );
                }
            }
        }
    }

    #[test]
    fn invalid_submission_is_undeliverable_unless_silent_members_could_complete_it() {
        let sizes = CommitteeSizes::from_holder_count(500);
        let cases = [(15, 0, true), (11, 4, true), (7, 0, true), (3, 3, true), (10, 1, false), (6, 1, false)];
        for (piece_count, silent_count, expected) in cases {
            assert_eq!(is_undeliverable(sizes, 4, piece_count, silent_count, || false), expected);
        }
        // With a threshold of 8 or more, one silent member may have the seventh right piece.
        for (piece_count, silent_count, expected) in [(15, 0, true), (7, 0, true), (3, 3, true), (14, 1, false)] {
            assert_eq!(is_undeliverable(sizes, 100, piece_count, silent_count, || false), expected);
        }
    }
}
