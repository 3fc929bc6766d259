//! Step 2, forward: members send each key holder its pieces, from which it recovers its shares.
//!
//! Every pending submission is forwarded again at each deadline, so key holders store nothing.

use std::collections::BTreeMap;

use qpost_field::{Elements, Fp};
use qpost_protocol::submission::{get_piece_length, join_pieces};
use qpost_protocol::{ClientId, Round, ServerId, SubmissionId};
use serde::{Deserialize, Serialize};

use crate::attempt::encode_batch;
use crate::ledger::{LedgerState, LedgerView};
use crate::node::Node;
use crate::routing::Topic;

/// One member's pieces, for one key holder, of the submissions of one epoch and round.
#[derive(Serialize, Deserialize)]
struct PieceGroup {
    epoch: u64,
    round: Round,
    clients: Vec<ClientId>,
    /// The concatenated pieces.
    pieces: Elements,
}

/// This server's shares of clients' cells, by epoch.
pub type HeldShares = BTreeMap<u64, BTreeMap<SubmissionId, Vec<Fp>>>;

/// Forwards the pending submissions of `round` and earlier.
pub fn forward_pieces(node: &Node, state: &LedgerState, round: Round) {
    let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (id, saved) in node.entry.list_shares() {
        if id.round <= round && state.is_submission_pending(saved.epoch, id) {
            groups.entry((saved.epoch, id.round)).or_default().push((id, saved));
        }
    }
    for holder in node.mesh.get_connected().iter() {
        let batch = groups.iter().filter_map(|(&(number, round), shares)| {
            let epoch = state.find_open_epoch(number)?;
            let holder_index = epoch.find_holder_index(holder)?;
            let pieces = shares.iter().flat_map(|(id, saved)| saved.share.get_piece(epoch, *id, holder_index));
            let clients = shares.iter().map(|(id, _)| id.client).collect();
            Some(PieceGroup { epoch: number, round, clients, pieces: pieces.collect::<Vec<_>>().into() })
        });
        node.send_payload(holder, Topic::Forward, "forward", encode_batch(round, &batch.collect::<Vec<_>>()));
    }
}

/// Recovers this server's shares from the pieces that were forwarded at the deadline of `round`.
pub fn join_forwarded_pieces(node: &Node, view: &LedgerView, round: Round) -> HeldShares {
    let state = &view.state;
    let batches: Vec<(ServerId, Vec<PieceGroup>)> = node.forwarded_pieces.decode_batches(round);
    let mut held = HeldShares::new();
    for epoch in state.iter_open_epochs() {
        let Some((holder_index, epoch_key)) = node.epoch_keys.find_epoch_key(epoch) else { continue };
        let committees = view.get_committees(epoch);
        let mut pieces: BTreeMap<SubmissionId, Vec<(ServerId, &[Fp])>> = BTreeMap::new();
        for (member, groups) in &batches {
            for group in groups.iter().filter(|group| group.epoch == epoch.number && group.round <= round) {
                let mut rest = &group.pieces[..];
                for &client in &group.clients {
                    let id = SubmissionId { round: group.round, client };
                    let Some(piece) = rest.split_off(..get_piece_length(epoch, id, holder_index)) else { break };
                    if state.is_submission_pending(epoch.number, id) && committees.is_serving(*member, client) {
                        let received = pieces.entry(id).or_default();
                        // Batches are ordered by member, so a repeated piece follows the first.
                        received
                            .extend(received.last().is_none_or(|(last, _)| last != member).then_some((*member, piece)));
                    }
                }
            }
        }
        let shares = pieces.into_iter().filter_map(|(id, pieces)| {
            let link_key = epoch_key.get_link_key(state, id.client)?;
            Some((id, join_pieces(epoch, id, holder_index, &link_key, &pieces)?))
        });
        held.insert(epoch.number, shares.collect());
    }
    held
}
