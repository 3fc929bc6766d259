//! Step 2, forward: what a member of entry committees sends to each key holder.
//!
//! Of the deadline's own round, a member lists the submissions that it has saved, and only the gateway
//! sends a holder its part. Pieces follow on request. Of older pending submissions, every member sends
//! its pieces at each deadline, so key holders write nothing to disk.

use std::collections::BTreeMap;
use std::sync::Arc;

use qpost_field::{Elements, Fp};
use qpost_protocol::codec::decode;
use qpost_protocol::epoch::{Epoch, ServedClients};
use qpost_protocol::submission::SubmissionUpload;
use qpost_protocol::{ClientId, ClientSet, Round, ServerId, ServerSet, SubmissionId};
use serde::{Deserialize, Serialize};

use super::Entry;
use super::backoff::select_due_submissions;
use super::store::SavedShare;
use crate::inputs::encode_batch;
use crate::ledger::LedgerView;
use crate::transport::Topic;

/// The requests for pieces that a member answers per key holder and round: an early one, and one for each attempt.
const MAX_PIECE_REQUESTS: usize = 5;

/// One member's message to one key holder.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Batch {
    /// The current epoch in the member's ledger. It may yet accept shares of that and later ones.
    pub latest_epoch: u64,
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
    /// The clients whose parts are the group's elements. Without it, they are the pieces of `saved`.
    pub relayed: Option<ServedClients>,
    element_count: usize,
}

impl Batch {
    /// Iterates over the groups and their elements, up to the first that is truncated.
    pub fn iter_groups(&self) -> impl Iterator<Item = (&GroupHeader, &[Fp])> {
        let mut rest = &self.elements[..];
        self.groups.iter().map_while(move |group| Some((group, rest.split_off(..group.element_count)?)))
    }
}

/// A round, and for each epoch the clients whose pieces a key holder needs.
pub(super) type PieceRequest = (Round, BTreeMap<u64, ServedClients>);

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
    Shares(Vec<(SubmissionId, Arc<SavedShare>)>),
}

impl<'a> HeldGroup<'a> {
    fn new(
        entry: &Entry,
        view: &LedgerView,
        epoch: &'a Arc<Epoch>,
        round: Round,
        shares: &SavedShares,
        has_pieces: bool,
    ) -> Self {
        let (committees, capacity) = (view.get_committees(epoch), epoch.parameters.value.client_capacity);
        let saved = committees.encode_clients(entry.context.id, shares.keys().copied());
        // Clients keep their relative order in every subset.
        let ids = committees.decode_clients(entry.context.id, &saved, capacity).into_iter();
        let ids = ids.map(|client| SubmissionId { round, client });
        let source = if has_pieces {
            ContentSource::Shares(ids.map(|id| (id, shares[&id.client].clone())).collect())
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
        let relayed = match &self.source {
            ContentSource::Uploads(relayed, uploads) => {
                elements.extend(uploads.iter().flat_map(|(id, upload)| upload.get_part(epoch, *id, index)));
                Some(relayed.clone())
            }
            ContentSource::Shares(shares) => {
                elements.extend(shares.iter().flat_map(|(id, saved)| saved.share.get_piece(epoch, *id, index)));
                None
            }
        };
        let (round, saved, element_count) = (self.round, self.saved.clone(), elements.len() - start);
        batch.groups.push(GroupHeader { epoch: epoch.number, round, saved, relayed, element_count });
    }
}

fn encode_groups(
    view: &LedgerView,
    deferred_clients: ClientSet,
    round: Round,
    groups: &[HeldGroup<'_>],
    holder: ServerId,
) -> Vec<u8> {
    let mut batch = Batch { latest_epoch: view.state.epoch.number, deferred_clients, ..Batch::default() };
    groups.iter().for_each(|group| group.append_to_batch(&mut batch, holder));
    encode_batch(round, &batch)
}

/// The latest batches of this member.
#[derive(Default)]
pub(super) struct SentBatches {
    /// The round, the member's epoch, the due submissions and the deferred clients.
    content: (Round, u64, Vec<SubmissionId>, ClientSet),
    /// The key holders that have been connected since they were sent theirs.
    pub receivers: ServerSet,
}

/// Forwards the pending submissions of `round` and earlier to the key holders that do not have them yet.
pub fn forward_pieces(entry: &Entry, view: &LedgerView, round: Round) {
    let mut pending: BTreeMap<_, SavedShares> = BTreeMap::new();
    let mut shares = entry.store.list_shares();
    // Key holders must learn of a later round's share only if they may erase the link keys of its epoch.
    shares.retain(|(id, saved)| id.round <= round || saved.epoch < view.state.epoch.number);
    shares.retain(|(id, saved)| view.state.is_submission_pending(saved.epoch, *id));
    let (due, deferred_clients) = select_due_submissions(shares, round);
    let content =
        (round, view.state.epoch.number, Vec::from_iter(due.iter().map(|&(id, _)| id)), deferred_clients.clone());
    let mut receivers = entry.context.mesh.get_connected();
    let batches = SentBatches { content: content.clone(), receivers: receivers.clone() };
    let previous = std::mem::replace(&mut *entry.sent_batches.lock(), batches);
    if previous.content == content {
        receivers = receivers.difference(&previous.receivers);
    }
    for (id, saved) in due {
        pending.entry((saved.epoch, id.round)).or_default().insert(id.client, saved);
    }
    let groups = pending.iter().filter_map(|(&(number, group_round), shares)| {
        Some(HeldGroup::new(entry, view, view.state.find_open_epoch(number)?, group_round, shares, group_round < round))
    });
    let groups: Vec<_> = groups.collect();
    for holder in receivers.iter() {
        entry.context.send_payload(
            holder,
            Topic::Forward,
            "forward",
            encode_groups(view, deferred_clients.clone(), round, &groups, holder),
        );
    }
}

/// Sends `holder` the pieces that its [`PieceRequest`] names.
pub fn answer_piece_request(entry: &Entry, holder: ServerId, message: &[u8]) {
    if !entry.piece_request_quota.use_resource(entry.context.get_round(), holder, 1, MAX_PIECE_REQUESTS) {
        return;
    }
    let (Ok((round, requested)), view) = (decode::<PieceRequest>(message), entry.context.get_view()) else { return };
    let groups = view.state.iter_open_epochs().filter_map(|epoch| {
        let (served, capacity) = (requested.get(&epoch.number)?, epoch.parameters.value.client_capacity);
        let clients = view.get_committees(epoch).decode_clients(entry.context.id, served, capacity);
        let find_share = |client| Some((client, entry.store.find_share(SubmissionId { round, client })?));
        let shares = clients.into_iter().filter_map(find_share).filter(|(_, saved)| saved.epoch == epoch.number);
        Some(HeldGroup::new(entry, &view, epoch, round, &shares.collect(), true))
    });
    entry.context.send_payload(
        holder,
        Topic::Pieces,
        "forward",
        encode_groups(&view, ClientSet::default(), round, &Vec::from_iter(groups), holder),
    );
}
