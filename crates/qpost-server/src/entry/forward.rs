//! Step 2, forward: what a member of entry committees sends to each key holder.
//!
//! Of the deadline's own round, a member lists the submissions that it has saved, and only the gateway
//! sends a holder its part. Pieces follow on request. Of older pending submissions, every member sends
//! its pieces at each deadline, so key holders write nothing to disk. If a commit has omitted one, a key holder that cannot
//! open it requests the pieces of the whole graded share.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use qpost_field::{Elements, Fp};
use qpost_protocol::codec::decode;
use qpost_protocol::epoch::{COMMITTEE_CHOICES, Epoch, ServedClients};
use qpost_protocol::submission::{Grade, SubmissionUpload, get_part_length, get_piece_length};
use qpost_protocol::{ClientId, ClientSet, Round, ServerId, ServerSet, SubmissionId, SubmissionSet};
use serde::{Deserialize, Serialize};

use super::Entry;
use super::backoff::select_due_submissions;
use super::grades::{GradeRequests, is_omitted};
use super::priority::sort_by_priority;
use super::store::SavedShare;
use crate::inputs::{SubmissionWindow, encode_batch};
use crate::ledger::{LedgerState, LedgerView};
use crate::transport::{Topic, get_batch_budget};

/// The requests for pieces that a member answers per key holder and round: an early one, and one for each attempt.
const MAX_PIECE_REQUESTS: usize = 5;
/// The same for graded pieces. A key holder repeats an unanswered request after each commit.
const MAX_GRADE_REQUESTS: usize = 32;

/// One member's message to one key holder.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Batch {
    /// The current epoch in the member's ledger. It may yet accept shares of that and later ones.
    pub latest_epoch: u64,
    /// The rounds of which the member lists every due submission, or `None` if it does so for all rounds.
    window: Option<SubmissionWindow>,
    /// The clients of which the member holds pending submissions that are not due, and thus not listed.
    pub deferred_clients: ClientSet,
    groups: Vec<GroupHeader>,
    /// The concatenated elements of all groups.
    #[serde(with = "qpost_field::dense")]
    elements: Elements,
}

/// Describes the submissions of one epoch and round in a [`Batch`].
#[derive(Serialize, Deserialize)]
pub(super) struct GroupHeader {
    pub epoch: u64,
    pub round: Round,
    /// The clients of which the member has saved a share.
    pub saved: ServedClients,
    pub content: GroupContent,
    element_count: usize,
}

/// What the elements of a group are.
#[derive(Serialize, Deserialize)]
pub(super) enum GroupContent {
    /// The pieces of all saved shares, at this grade.
    Pieces(Grade),
    /// The parts of these clients.
    Parts(ServedClients),
}

impl Batch {
    /// Returns whether the member lists all its due submissions of `round` in `epoch`.
    pub fn covers_round(&self, epoch: u64, round: Round) -> bool {
        self.window.as_ref().is_none_or(|window| window.contains_round(epoch, round))
    }

    /// Iterates over the groups and their elements, up to the first that is truncated.
    pub fn iter_groups(&self) -> impl Iterator<Item = (&GroupHeader, &[Fp])> {
        let mut rest = &self.elements[..];
        self.groups.iter().map_while(move |group| Some((group, rest.split_off(..group.element_count)?)))
    }
}

/// A key holder's request to a member.
#[derive(Serialize, Deserialize)]
pub(super) enum PieceRequest {
    /// A round, and for each epoch the clients whose plain pieces it needs at once.
    Plain(Round, BTreeMap<u64, ServedClients>),
    /// The omitted submissions whose graded pieces it needs in later batches.
    Graded(SubmissionSet),
}

type SavedShares = BTreeMap<ClientId, Arc<SavedShare>>;

/// What this member holds of the submissions of one epoch and round, in the order of the wire.
struct HeldGroup<'a> {
    epoch: &'a Epoch,
    round: Round,
    saved: ServedClients,
    source: ContentSource,
}

enum ContentSource {
    Uploads(ServedClients, Vec<(SubmissionId, Arc<SubmissionUpload>)>),
    Shares(Grade, ShareList),
}

impl<'a> HeldGroup<'a> {
    fn new(
        entry: &Entry,
        view: &LedgerView,
        epoch: &'a Arc<Epoch>,
        round: Round,
        shares: &SavedShares,
        piece_grade: Option<Grade>,
    ) -> Self {
        let (committees, capacity) = (view.get_committees(epoch), epoch.parameters.value.client_capacity);
        let saved = committees.encode_clients(entry.context.id, shares.keys().copied());
        // Clients keep their relative order in every subset.
        let ids = committees.decode_clients(entry.context.id, &saved, capacity).into_iter();
        let ids = ids.map(|client| SubmissionId { round, client });
        let source = if let Some(grade) = piece_grade {
            ContentSource::Shares(grade, ids.map(|id| (id, shares[&id.client].clone())).collect())
        } else {
            let uploads = Vec::from_iter(ids.filter_map(|id| Some((id, entry.relay.find_upload(epoch.number, id)?))));
            ContentSource::Uploads(
                committees.encode_clients(entry.context.id, uploads.iter().map(|(id, _)| id.client)),
                uploads,
            )
        };
        Self { epoch, round, saved, source }
    }

    fn append_to_batch(&self, batch: &mut Batch, holder: ServerId) {
        let (epoch, start, elements) = (self.epoch, batch.elements.len(), &mut batch.elements.0);
        let Some(index) = epoch.find_holder_index(holder) else { return };
        let content = match &self.source {
            ContentSource::Uploads(relayed, uploads) => {
                elements.extend(uploads.iter().flat_map(|(id, upload)| upload.get_part(epoch, *id, index)));
                GroupContent::Parts(relayed.clone())
            }
            ContentSource::Shares(grade, shares) => {
                elements.extend(shares.iter().flat_map(|(id, saved)| saved.share.get_piece(epoch, *id, index, *grade)));
                GroupContent::Pieces(*grade)
            }
        };
        let (round, saved, element_count) = (self.round, self.saved.clone(), elements.len() - start);
        batch.groups.push(GroupHeader { epoch: epoch.number, round, saved, content, element_count });
    }
}

/// The [`Batch::window`] and the [`Batch::deferred_clients`].
type Omissions = (Option<SubmissionWindow>, ClientSet);

type ShareList = Vec<(SubmissionId, Arc<SavedShare>)>;

/// Bounds on what one epoch's submissions add to the batch of any key holder.
struct BatchCosts {
    header_bytes: usize,
    part_bytes: usize,
    piece_bytes: usize,
}

impl BatchCosts {
    fn new(epoch: &Epoch, id: SubmissionId) -> Self {
        const FIXED_HEADER_BYTES: usize = 64;
        let find_max_bytes = |get_length: fn(&Epoch, SubmissionId, usize) -> usize| {
            (0..epoch.holders.len()).map(|index| get_length(epoch, id, index)).max().unwrap_or(0) * size_of::<Fp>()
        };
        let served_count = epoch.parameters.value.client_capacity.div_ceil(epoch.holders.len())
            * epoch.get_committee_sizes().member_count;
        Self {
            header_bytes: FIXED_HEADER_BYTES + 2 * usize::from(COMMITTEE_CHOICES) * served_count.div_ceil(8),
            part_bytes: find_max_bytes(get_part_length),
            piece_bytes: find_max_bytes(get_piece_length),
        }
    }
}

/// Removes and returns those of `shares` for which a batch of `round` has no room. `get_bytes` selects the cost of each.
fn split_off_excess(
    state: &LedgerState,
    round: Round,
    shares: &mut ShareList,
    get_bytes: impl Fn(&SavedShare, SubmissionId, &BatchCosts) -> usize,
) -> ShareList {
    sort_by_priority(shares, round, state.get_overdue_end_round());
    let (mut costs_by_epoch, mut groups) = (BTreeMap::new(), BTreeSet::new());
    let (budget, mut byte_count) = (get_batch_budget(state.get_parameters(), state.members.len()), 0);
    let fitting = shares.iter().take_while(|&&(id, ref saved)| {
        if let Some(epoch) = state.find_open_epoch(saved.epoch) {
            let costs = costs_by_epoch.entry(saved.epoch).or_insert_with(|| BatchCosts::new(epoch, id));
            byte_count += usize::from(groups.insert((saved.epoch, id.round))) * costs.header_bytes;
            byte_count += get_bytes(saved, id, costs);
        }
        byte_count <= budget
    });
    shares.split_off(fitting.count())
}

fn encode_groups(
    view: &LedgerView,
    (window, deferred_clients): Omissions,
    round: Round,
    groups: &[HeldGroup<'_>],
    holder: ServerId,
) -> Vec<u8> {
    let mut batch = Batch { latest_epoch: view.state.epoch.number, window, deferred_clients, ..Batch::default() };
    groups.iter().for_each(|group| group.append_to_batch(&mut batch, holder));
    encode_batch(round, &batch)
}

/// Groups `shares` by epoch, round and content. `find_piece_grade` returns `None` for those whose content is parts.
fn group_shares<'a>(
    entry: &Entry,
    view: &'a LedgerView,
    shares: ShareList,
    find_piece_grade: impl Fn(SubmissionId, &SavedShare) -> Option<Grade>,
) -> Vec<HeldGroup<'a>> {
    let mut pending: BTreeMap<_, SavedShares> = BTreeMap::new();
    for (id, saved) in shares {
        pending.entry((saved.epoch, id.round, find_piece_grade(id, &saved))).or_default().insert(id.client, saved);
    }
    let groups = pending.iter().filter_map(|(&(number, round, piece_grade), shares)| {
        Some(HeldGroup::new(entry, view, view.state.find_open_epoch(number)?, round, shares, piece_grade))
    });
    groups.collect()
}

/// The latest batches of this member.
#[derive(Default)]
pub(super) struct SentBatches {
    /// The round, the member's epoch, the due submissions and the omitted ones.
    content: (Round, u64, Vec<SubmissionId>, Omissions),
    /// The key holders that have been connected since they were sent theirs.
    pub receivers: ServerSet,
    grade_requests: GradeRequests,
}

/// Forwards the pending submissions in the window of `round` to the key holders that do not have them yet.
pub fn forward_pieces(entry: &Entry, view: &LedgerView, round: Round) {
    let mut shares = entry.store.list_shares();
    // Key holders must learn of a later round's share only if they may erase the link keys of its epoch.
    shares.retain(|(id, saved)| id.round <= round || saved.epoch < view.state.epoch.number);
    shares.retain(|(id, saved)| view.state.is_submission_pending(saved.epoch, *id));
    let window = view.state.get_submission_window(round);
    let (shares, outside): (ShareList, ShareList) =
        shares.into_iter().partition(|(id, saved)| id.round > round || window.contains_round(saved.epoch, id.round));
    let (mut due, mut deferred_clients) = select_due_submissions(shares, round);
    // The batch of any key holder must have room for the graded pieces.
    let find_piece_grade = |id: SubmissionId, saved: &SavedShare| {
        (id.round < round).then(|| if is_omitted(&view.state, id) { saved.share.get_grade() } else { 1 })
    };
    let excess = split_off_excess(&view.state, round, &mut due, |saved, id, costs| match find_piece_grade(id, saved) {
        Some(1) => costs.piece_bytes,
        Some(grade) => usize::from(grade) * costs.piece_bytes + costs.header_bytes,
        None => entry.relay.find_upload(saved.epoch, id).map_or(0, |_| costs.part_bytes),
    });
    outside.iter().chain(&excess).for_each(|(id, _)| _ = deferred_clients.insert(id.client));
    let window = if excess.is_empty() { (!outside.is_empty()).then_some(window) } else { Some(Default::default()) };
    let omissions = (window, deferred_clients);
    let content = (round, view.state.epoch.number, Vec::from_iter(due.iter().map(|&(id, _)| id)), omissions.clone());
    let (connected, mut sent) = (entry.context.mesh.get_connected(), entry.sent_batches.lock());
    let receivers = if sent.content == content { connected.difference(&sent.receivers) } else { connected.clone() };
    (sent.content, sent.receivers) = (content, connected);
    let requesters = sent.grade_requests.retain_requests(|id| entry.store.find_share(id).is_some());
    let build_groups = |requester: Option<ServerId>| {
        let is_requested = |id| requester.is_some_and(|holder| sent.grade_requests.has_request(id, holder));
        group_shares(entry, view, due.clone(), |id, saved| {
            find_piece_grade(id, saved).map(|grade| if is_requested(id) { grade } else { 1 })
        })
    };
    let plain_groups = build_groups(None);
    for holder in receivers.iter() {
        let own_groups = requesters.contains(holder).then(|| build_groups(Some(holder)));
        let batch = encode_groups(view, omissions.clone(), round, own_groups.as_ref().unwrap_or(&plain_groups), holder);
        entry.context.send_payload(holder, Topic::Forward, "forward", batch);
    }
}

/// Handles a [`PieceRequest`] of `holder`.
pub fn answer_piece_request(entry: &Entry, holder: ServerId, message: &[u8]) {
    match decode(message) {
        Ok(PieceRequest::Plain(round, requested)) => send_plain_pieces(entry, holder, round, &requested),
        Ok(PieceRequest::Graded(requested)) => {
            if !entry.grade_request_quota.use_resource(entry.context.get_round(), holder, 1, MAX_GRADE_REQUESTS) {
                return;
            }
            let (shares, mut sent) = (entry.store.list_shares(), entry.sent_batches.lock());
            for (id, saved) in shares {
                let is_graded = saved.share.get_grade() > 1;
                if is_graded && requested.contains(id) && sent.grade_requests.add_request(id, holder) {
                    sent.receivers.remove(holder);
                }
            }
        }
        Err(_) => {}
    }
}

fn send_plain_pieces(entry: &Entry, holder: ServerId, round: Round, requested: &BTreeMap<u64, ServedClients>) {
    if !entry.piece_request_quota.use_resource(entry.context.get_round(), holder, 1, MAX_PIECE_REQUESTS) {
        return;
    }
    let view = entry.context.get_view();
    let shares = view.state.iter_open_epochs().filter_map(|epoch| {
        let (served, capacity) = (requested.get(&epoch.number)?, epoch.parameters.value.client_capacity);
        let clients = view.get_committees(epoch).decode_clients(entry.context.id, served, capacity);
        let ids = clients.into_iter().map(|client| SubmissionId { round, client });
        Some(
            ids.filter_map(|id| Some((id, entry.store.find_share(id)?)))
                .filter(|(_, saved)| saved.epoch == epoch.number),
        )
    });
    let mut shares = Vec::from_iter(shares.flatten());
    split_off_excess(&view.state, round, &mut shares, |_, _, costs| costs.piece_bytes);
    let groups = group_shares(entry, &view, shares, |_, _| Some(1));
    entry.context.send_payload(
        holder,
        Topic::Pieces,
        "forward",
        encode_groups(&view, Omissions::default(), round, &groups, holder),
    );
}

#[cfg(test)]
mod tests {
    use qpost_protocol::keys::{LinkKey, Secret};
    use qpost_protocol::submission::split_submission;
    use qpost_runtime::Rng;
    use rand::SeedableRng;

    use super::*;
    use crate::ledger::tests::create_genesis_state;

    #[test]
    fn backlog_of_an_epoch_with_one_lane_is_cut_to_the_batch_budget() {
        let (mut state, mut rng) = (create_genesis_state(500), Rng::seed_from_u64(1));
        state.parameters.value.client_capacity = 6250;
        let epoch = Epoch { input_lanes: 1, parameters: state.parameters.clone(), ..(*state.epoch).clone() };
        state.epoch = Arc::new(epoch.clone());
        let (committees, member) = (epoch.assign_committees(), ServerId(0));
        let clients =
            committees.decode_clients(member, &committees.encode_clients(member, (0..6250).map(ClientId)), 6250);
        let keys = Vec::from_iter((0..500).map(|_| LinkKey(Secret::generate(&mut rng))));
        let cell = vec![Fp::ZERO; state.get_parameters().get_cell_layout().get_element_count()];
        let id = SubmissionId { round: 0, client: clients[0] };
        let share = split_submission(&epoch, id, &keys, &cell, &mut rng).encode_shares(&epoch, id, &[member]).remove(0);
        let saved = Arc::new(SavedShare { epoch: 0, share: share.into() });
        let ids = (0..3).flat_map(|round| clients.iter().map(move |&client| SubmissionId { round, client }));
        let mut shares = Vec::from_iter(ids.map(|id| (id, saved.clone())));

        let excess = split_off_excess(&state, 3, &mut shares, |_, _, costs| costs.piece_bytes);
        assert!(!excess.is_empty() && excess.iter().all(|(id, _)| id.round > 0));
        let groups =
            Vec::from_iter(shares.chunk_by(|left, right| left.0.round == right.0.round).map(|shares| HeldGroup {
                epoch: &epoch,
                round: shares[0].0.round,
                saved: committees.encode_clients(member, shares.iter().map(|(id, _)| id.client)),
                source: ContentSource::Shares(1, shares.to_vec()),
            }));
        for holder in (0..500).step_by(50).map(ServerId) {
            let mut batch = Batch::default();
            groups.iter().for_each(|group| group.append_to_batch(&mut batch, holder));
            assert!(encode_batch(3, &batch).len() <= get_batch_budget(state.get_parameters(), 500));
        }
    }
}
