//! Step 2, forward: a key holder recovers its shares from what the entry committees send.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use qpost_field::Fp;
use qpost_protocol::codec::encode;
use qpost_protocol::epoch::Epoch;
use qpost_protocol::submission::{
    CellShare, get_part_length, get_piece_length, open_part, reconstruct_graded_pieces, reconstruct_pieces,
};
use qpost_protocol::table::MAX_SENDER_SUBMISSIONS;
use qpost_protocol::{ClientId, Round, ServerId, ServerSet, SubmissionId, SubmissionSet};
use tokio::time::sleep;

use super::Entry;
use super::budget::{SPARE_SUBSET_COUNT, SearchBudget, rotate_pieces, rotate_submissions};
use super::forward::{Batch, GroupContent, PieceRequest};
use super::grades::{are_listings_sufficient, is_omitted, request_graded_pieces};
use super::listings::{Listings, Outcome};
use super::priority::sort_by_priority;
use crate::ledger::{LedgerState, LedgerView};
use crate::transport::{Topic, get_max_cell_count};

/// How often a key holder looks for the pieces that it has requested, within `Timeouts::pieces`.
const ANSWER_CHECK_COUNT: u32 = 48;

/// This server's shares of clients' cells, by epoch.
pub type HeldShares = BTreeMap<u64, BTreeMap<SubmissionId, CellShare>>;

/// What this server has recovered from the forwarded batches.
#[derive(Default)]
pub struct ReconstructedShares {
    pub held: HeldShares,
    /// The submissions whose pieces yield no valid share although an honest client's would, by epoch.
    pub refuted: BTreeMap<u64, SubmissionSet>,
    /// The omitted submissions for which plain pieces do not suffice, and the members that list them.
    unopened: Vec<(SubmissionId, ServerSet)>,
}

impl ReconstructedShares {
    fn add_share(&mut self, entry: &Entry, epoch: u64, id: SubmissionId, share: CellShare) {
        entry.verified_shares.insert_share(epoch, id, share.clone());
        self.held.entry(epoch).or_default().insert(id, share);
    }

    /// Requests the graded pieces that this server needs. Without as many batches of `round` as a quorum has honest
    /// servers, its own link may be the reason for missing pieces, and further ones would only add to its queue.
    pub(super) fn request_unopened(&self, entry: &Entry, state: &LedgerState, round: Round) {
        if entry.forwarded_pieces.count_senders(round) + state.threshold >= state.get_round_quorum() {
            request_graded_pieces(entry, &self.unopened);
        }
    }

    /// Keeps as many shares as one attempt of `round` shuffles. The others stay pending.
    ///
    /// Each submission of a sender adds a line to the sender table.
    fn limit_shares(&mut self, state: &LedgerState, round: Round) {
        let ids = self.held.iter().flat_map(|(&epoch, shares)| shares.keys().map(move |&id| (id, epoch)));
        let (mut ids, mut free_count) = (Vec::from_iter(ids), get_max_cell_count(state));
        sort_by_priority(&mut ids, round, state.get_overdue_end_round());
        let mut kept_counts: BTreeMap<_, usize> = BTreeMap::new();
        for (id, epoch) in ids {
            let kept_count = kept_counts.entry(id.client).or_default();
            if free_count > 0 && *kept_count < MAX_SENDER_SUBMISSIONS {
                *kept_count += 1;
                free_count -= 1;
            } else {
                self.held.entry(epoch).or_default().remove(&id);
            }
        }
    }
}

/// What the members have sent of one submission. Each member occurs at most once in each list.
#[derive(Default)]
pub(super) struct Received<'a> {
    /// The members that have saved a share.
    pub members: Vec<ServerId>,
    parts: Vec<(ServerId, &'a [Fp])>,
    /// The pieces of the plain shares.
    pub pieces: Vec<(ServerId, &'a [Fp])>,
    /// The pieces of a higher grade, each of which starts with one of `pieces`.
    graded_pieces: Vec<(ServerId, &'a [Fp])>,
}

/// A submission that enough members have saved, and whose gateway has sent no valid part.
struct MissingShare {
    listings: Listings,
    /// The number of pieces from which reconstructing has failed.
    tried_piece_count: usize,
}

/// The missing shares by epoch.
type MissingShares = BTreeMap<(u64, SubmissionId), MissingShare>;

/// Appends `elements`, unless `list` has some of `member`. Batches are ordered by member.
fn push_once<'a>(list: &mut Vec<(ServerId, &'a [Fp])>, member: ServerId, elements: Option<&'a [Fp]>) {
    if list.last().is_none_or(|&(last, _)| last != member) {
        list.extend(elements.map(|elements| (member, elements)));
    }
}

/// Groups the content of `batches` by submission, for the pending submissions of `epoch` up to `round`.
pub(super) fn collect_submissions<'a>(
    view: &LedgerView,
    (epoch, holder_index): (&Arc<Epoch>, usize),
    round: Round,
    batches: &'a [(ServerId, Batch)],
) -> BTreeMap<SubmissionId, Received<'a>> {
    let (committees, capacity) = (view.get_committees(epoch), epoch.parameters.value.client_capacity);
    let mut submissions: BTreeMap<SubmissionId, Received<'a>> = BTreeMap::new();
    for &(member, ref batch) in batches {
        let groups = batch.iter_groups().filter(|(group, _)| group.epoch == epoch.number && group.round <= round);
        for (group, mut elements) in groups {
            let iter_ids = |served| {
                let clients = committees.decode_clients(member, served, capacity);
                clients.into_iter().map(|client| SubmissionId { round: group.round, client })
            };
            let (grade, relayed) = match &group.content {
                GroupContent::Pieces(grade) => (usize::from(*grade), None),
                GroupContent::Parts(relayed) => (0, Some(relayed)),
            };
            for id in iter_ids(&group.saved) {
                let length = (grade > 0).then(|| get_piece_length(epoch, id, holder_index));
                let piece = length.and_then(|length| elements.split_off(..grade * length));
                if view.state.is_submission_pending(epoch.number, id) {
                    let received = submissions.entry(id).or_default();
                    received.members.extend((received.members.last() != Some(&member)).then_some(member));
                    push_once(&mut received.pieces, member, piece.map(|piece| &piece[..piece.len() / grade]));
                    push_once(&mut received.graded_pieces, member, piece.filter(|_| grade > 1));
                }
            }
            for id in relayed.into_iter().flat_map(iter_ids) {
                let part = elements.split_off(..get_part_length(epoch, id, holder_index));
                submissions.get_mut(&id).into_iter().for_each(|received| push_once(&mut received.parts, member, part));
            }
        }
    }
    submissions
}

/// Opens the parts and pieces that were forwarded at the deadline of `round`.
///
/// A part or a graded piece counts only if `reconstruct_count` members of one committee have saved the submission, so a gateway
/// cannot bring in one that its committee has refused, or else if [`are_listings_sufficient`] holds.
fn open_batches(
    entry: &Entry,
    view: &LedgerView,
    round: Round,
    spare_subset_count: &mut usize,
) -> (ReconstructedShares, MissingShares) {
    let batches = entry.forwarded_pieces.decode_batches(round);
    let senders: ServerSet = batches.iter().map(|&(member, _)| member).collect();
    let (mut reconstructed, mut missing) = (ReconstructedShares::default(), MissingShares::new());
    let mut copied_ids = Vec::new();
    let (window, overdue_end_round) = (view.state.get_submission_window(round), view.state.get_overdue_end_round());
    for epoch in view.state.iter_open_epochs().filter(|epoch| window.contains_epoch(epoch.number)) {
        let Some((holder_index, epoch_key)) = entry.epoch_keys.find_epoch_key(epoch) else { continue };
        reconstructed.held.entry(epoch.number).or_default();
        let sizes = epoch.get_committee_sizes();
        let mut submissions = Vec::from_iter(collect_submissions(view, (epoch, holder_index), round, &batches));
        submissions.retain(|(id, _)| window.contains_round(epoch.number, id.round));
        let assignment = view.get_committees(epoch);
        rotate_submissions(&mut submissions, round);
        let (mut budget, mut refuted_clients) = (SearchBudget::default(), BTreeSet::new());
        for (id, Received { members, parts, mut pieces, mut graded_pieces }) in submissions {
            // Honest members have cut the shares of an overdue submission.
            graded_pieces.retain(|_| id.round >= overdue_end_round);
            let committees = assignment.get_committee_sets(id.client);
            // The highest identifier is first, so the set is allocated once.
            let members = members.into_iter().rev().collect();
            let listings = Listings::new(&committees, &members, &senders, sizes);
            if listings.is_none() && !are_listings_sufficient(&view.state, epoch, id, &committees, &members) {
                continue;
            }
            let Some(link_key) = epoch_key.get_submission_key(&view.state, id) else { continue };
            // The pieces of an older submission take precedence, because they yield the sharing that most members have saved.
            let are_pieces_needed = id.round < round || parts.is_empty();
            rotate_pieces(&mut pieces, round);
            let mut outcome = listings.as_ref().filter(|_| are_pieces_needed).map_or(Outcome::Incomplete, |listings| {
                listings.reconstruct_pieces(
                    &pieces,
                    true,
                    || !entry.verified_shares.has_share(epoch.number, id) && budget.take_search(id.client),
                    |pieces, allow_search| {
                        reconstruct_pieces(epoch, id, holder_index, &link_key, pieces, allow_search, spare_subset_count)
                    },
                )
            });
            if !matches!(outcome, Outcome::Reconstructed(_)) && !graded_pieces.is_empty() {
                let mut rng = entry.context.environment.entropy.create_rng();
                let share = committees.iter().find_map(|committee| {
                    let own = Vec::from_iter(graded_pieces.iter().copied().filter(|piece| committee.contains(piece.0)));
                    reconstruct_graded_pieces(epoch, id, holder_index, &link_key, &own, &mut rng)
                });
                outcome = share.map_or(outcome, Outcome::Reconstructed);
            }
            let mut shares = parts.iter().filter_map(|(_, part)| open_part(epoch, id, holder_index, &link_key, part));
            if let Some(share) = shares.next() {
                copied_ids.extend(shares.any(|other| other.nonce != share.nonce).then_some(id));
                if !matches!(outcome, Outcome::Reconstructed(_)) {
                    outcome = Outcome::Reconstructed(share);
                }
            }
            if let Outcome::Reconstructed(share) = outcome {
                reconstructed.add_share(entry, epoch.number, id, share);
                continue;
            } else if entry.verified_shares.has_share(epoch.number, id) {
                continue;
            }
            // The next batches have the plain pieces of this round's submissions anyway.
            let lacks_plain_pieces = id.round < round || listings.is_none();
            let has_grades = epoch.has_graded_shares() && id.round >= overdue_end_round;
            if has_grades && lacks_plain_pieces && is_omitted(&view.state, id) {
                reconstructed.unopened.push((id, members));
            }
            if id.round == round {
                missing.extend(
                    listings.map(|listings| ((epoch.number, id), MissingShare { listings, tried_piece_count: 0 })),
                );
            } else if listings.is_some() && (outcome == Outcome::Refuted || refuted_clients.contains(&id.client)) {
                refuted_clients.insert(id.client);
                reconstructed.refuted.entry(epoch.number).or_default().insert(id);
            }
        }
    }
    for (id, (epoch, share)) in entry.verified_shares.list_due_shares(&view.state, round) {
        reconstructed.held.entry(epoch).or_default().insert(id, share);
    }
    if !copied_ids.is_empty() {
        entry.context.copied_submissions.send_replace(copied_ids);
    }
    (reconstructed, missing)
}

fn request_pieces(entry: &Entry, view: &LedgerView, round: Round, missing: &MissingShares) {
    let mut requests: BTreeMap<ServerId, BTreeMap<u64, Vec<ClientId>>> = BTreeMap::new();
    for (&(epoch, id), MissingShare { listings, .. }) in missing {
        listings
            .get_members()
            .iter()
            .for_each(|member| requests.entry(member).or_default().entry(epoch).or_default().push(id.client));
    }
    for (member, clients_by_epoch) in requests {
        let requested = clients_by_epoch.into_iter().filter_map(|(number, clients)| {
            Some((number, view.get_committees(view.state.find_open_epoch(number)?).encode_clients(member, clients)))
        });
        let request = PieceRequest::Plain(round, requested.collect());
        entry.context.send_payload(member, Topic::PieceRequest, "piece request", encode(&request));
    }
}

/// Reconstructs shares from the requested pieces that have arrived. A share stops being missing once it is reconstructed, or once
/// no further piece can help.
fn reconstruct_answers(
    entry: &Entry,
    view: &LedgerView,
    round: Round,
    is_last: bool,
    reconstructed: &mut ReconstructedShares,
    missing: &mut MissingShares,
    spare_subset_count: &mut usize,
) {
    let batches = entry.requested_pieces.decode_batches(round);
    let numbers: BTreeSet<u64> = missing.keys().map(|&(number, _)| number).collect();
    for epoch in numbers.into_iter().filter_map(|number| view.state.find_open_epoch(number)) {
        let Some((holder_index, epoch_key)) = entry.epoch_keys.find_epoch_key(epoch) else { continue };
        for (id, Received { pieces, .. }) in collect_submissions(view, (epoch, holder_index), round, &batches) {
            let Some(missing_share) = missing.get_mut(&(epoch.number, id)) else { continue };
            if std::mem::replace(&mut missing_share.tried_piece_count, pieces.len()) == pieces.len() && !is_last {
                continue;
            }
            let Some(link_key) = epoch_key.get_submission_key(&view.state, id) else { continue };
            let outcome = missing_share.listings.reconstruct_pieces(
                &pieces,
                is_last,
                || true,
                |pieces, allow_search| {
                    reconstruct_pieces(epoch, id, holder_index, &link_key, pieces, allow_search, spare_subset_count)
                },
            );
            match outcome {
                Outcome::Reconstructed(share) => reconstructed.add_share(entry, epoch.number, id, share),
                Outcome::Refuted => _ = reconstructed.refuted.entry(epoch.number).or_default().insert(id),
                Outcome::Failed => {}
                Outcome::Incomplete => continue,
            }
            missing.remove(&(epoch.number, id));
        }
    }
}

/// Recovers this server's shares of the submissions that were forwarded at the deadline of `round`.
/// It waits only if a gateway has failed, or a client has sent a wrong MAC.
pub async fn reconstruct_forwarded_pieces(entry: &Entry, view: &LedgerView, round: Round) -> ReconstructedShares {
    let mut spare_subset_count = SPARE_SUBSET_COUNT;
    let (mut reconstructed, mut missing) = open_batches(entry, view, round, &mut spare_subset_count);
    // An earlier attempt of this round may have requested the pieces.
    reconstruct_answers(entry, view, round, false, &mut reconstructed, &mut missing, &mut spare_subset_count);
    request_pieces(entry, view, round, &missing);
    for check_number in 1..=ANSWER_CHECK_COUNT {
        if missing.is_empty() {
            break;
        }
        sleep(entry.context.timeouts.pieces / ANSWER_CHECK_COUNT).await;
        let is_last = check_number == ANSWER_CHECK_COUNT;
        reconstruct_answers(entry, view, round, is_last, &mut reconstructed, &mut missing, &mut spare_subset_count);
    }
    reconstructed.limit_shares(&view.state, round);
    reconstructed
}

/// Opens the batches of `round` again once `stage` has committed, since more have arrived meanwhile. Requests graded pieces of the
/// submissions that the commit has omitted, and that this server still lacks.
pub fn reconstruct_omitted_submissions(entry: &Entry, stage: u64, round: Round) {
    let view = entry.context.get_view();
    if view.state.stage > stage {
        open_batches(entry, &view, round, &mut 0).0.request_unopened(entry, &view.state, round);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::tests::create_genesis_state;

    /// Returns how many of `ids` an attempt of round 9 keeps of each round.
    fn count_kept_submissions(ids: impl Iterator<Item = (Round, u32)>) -> Vec<(Round, usize)> {
        let (mut state, mut reconstructed) = (create_genesis_state(10), ReconstructedShares::default());
        state.parameters.value.client_capacity = 100;
        for (round, client) in ids {
            let share = CellShare { nonce: Default::default(), elements: Vec::new() };
            reconstructed
                .held
                .entry(round / 3)
                .or_default()
                .insert(SubmissionId { round, client: ClientId(client) }, share);
        }
        reconstructed.limit_shares(&state, 9);
        let mut counts = BTreeMap::new();
        reconstructed.held.values().flat_map(BTreeMap::keys).for_each(|id| *counts.entry(id.round).or_default() += 1);
        Vec::from_iter(counts)
    }

    #[test]
    fn attempt_takes_its_own_round_and_the_oldest_submissions_up_to_its_caps() {
        let list_ids =
            |client_count| (1..=9).flat_map(move |round| (0..client_count).map(move |client| (round, client)));
        assert_eq!(count_kept_submissions(list_ids(100)), [(1, 100), (2, 100), (9, 100)]);
        assert_eq!(count_kept_submissions(list_ids(150)), [(1, 150), (2, 12), (9, 150)]);
    }
}
