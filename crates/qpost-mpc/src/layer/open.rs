//! The exchanges without a leader, in which each receiver decodes from its own fastest quorum.

use std::collections::BTreeMap;

use qpost_field::{Elements, Fp};
use qpost_protocol::{ServerId, ServerSet};

use super::opening::{Decoded, Opening, broadcast_shares, encode_shares};
use super::{Shared, take_array};
use crate::inbox::Kind;
use crate::{Channel, Layout, MpcError, OpenedTensor, Session, Step, Tensor};

/// Reveals `tensors` to all participants, from at least `degree + 1 + threshold` consistent shares.
///
/// This reveals each whole polynomial. A product must be reshared or masked first.
pub async fn open<C: Channel, const N: usize>(
    session: &mut Session<C>,
    step: Step,
    tensors: [&Shared; N],
) -> Result<[OpenedTensor; N], MpcError> {
    Ok(take_array(&mut open_all(session, step, &tensors).await?))
}

/// [`open`] for any positive number of tensors.
pub(crate) async fn open_all<C: Channel>(
    session: &mut Session<C>,
    step: Step,
    tensors: &[&Shared],
) -> Result<Vec<OpenedTensor>, MpcError> {
    let layouts = tensors.iter().map(|tensor| tensor.get_layout()).collect();
    let shares = Shared::zip_all(tensors.iter().map(|&tensor| tensor.as_ref().map(Tensor::get_shares)));
    open_shares(session, step, layouts, shares.map(|shares| shares.concat())).await
}

/// Opens tensors of `layouts`, whose verified `shares` are concatenated.
pub(super) async fn open_shares<C: Channel>(
    session: &mut Session<C>,
    step: Step,
    layouts: Vec<Layout>,
    shares: Shared<Vec<Fp>>,
) -> Result<Vec<OpenedTensor>, MpcError> {
    let decoded = open_unverified_shares(session, step, layouts, shares).await;
    accuse_wrong_senders(session, step, decoded)
}

/// Like [`open_shares`], if an honest holder may have a wrong share.
pub(super) async fn open_unverified_shares<C: Channel>(
    session: &mut Session<C>,
    step: Step,
    layouts: Vec<Layout>,
    shares: Shared<Vec<Fp>>,
) -> Result<Decoded, MpcError> {
    let decoded = exchange_shares(session, step, layouts, shares).await?;
    let get_values = |tensor: &OpenedTensor| Elements(tensor.values.as_slice().to_vec());
    session.finish_exchange(&Vec::from_iter(decoded.tensors.iter().map(get_values)));
    Ok(decoded)
}

/// Opens `tensor`, which has one row, and returns the sum of each plane.
///
/// Only those enter the transcript. The lanes are masked functions of the secrets, so coins that followed from them would differ
/// between the runs of the view test.
pub(crate) async fn open_sums<C: Channel>(
    session: &mut Session<C>,
    step: Step,
    tensor: Shared,
) -> Result<Vec<Fp>, MpcError> {
    let layout = tensor.get_layout();
    let decoded = exchange_shares(session, step, vec![layout], tensor.map(|tensor| tensor.into_elements().0)).await;
    let opened = accuse_wrong_senders(session, step, decoded)?.remove(0);
    let sums = Elements((0..layout.plane_count).map(|plane| opened.get_row(plane, 0).into_iter().sum()).collect());
    session.finish_exchange(&sums);
    Ok(sums.0)
}

async fn exchange_shares<C: Channel>(
    session: &mut Session<C>,
    step: Step,
    layouts: Vec<Layout>,
    shares: Shared<Vec<Fp>>,
) -> Result<Decoded, MpcError> {
    session.require_running()?;
    let mut opening = Opening::new(session, step, shares.get_holders(), layouts);
    broadcast_shares(session, step, shares);
    opening.receive_shares(session).await
}

/// Returns the tensors of an opening of verified shares, which only a Byzantine server alters.
fn accuse_wrong_senders<C: Channel>(
    session: &mut Session<C>,
    step: Step,
    decoded: Result<Decoded, MpcError>,
) -> Result<Vec<OpenedTensor>, MpcError> {
    let Decoded { tensors, wrong_senders } = session.abort_on_error(decoded)?;
    if wrong_senders.contains(session.config.own_id) {
        // This server's stored shares are corrupt, so it must not use them any further.
        return session.abort_on_error(Err(MpcError::InconsistentShares(step)));
    }
    session.evidence.accused = session.evidence.accused.union(&wrong_senders);
    Ok(tensors)
}

/// Reveals each of `tensors` to its server only. Returns this server's tensor, if it has one.
pub(crate) async fn open_privately<C: Channel>(
    session: &mut Session<C>,
    step: Step,
    tensors: Shared<BTreeMap<ServerId, Tensor>>,
) -> Result<Option<OpenedTensor>, MpcError> {
    session.require_running()?;
    let (own_id, holders) = (session.config.own_id, tensors.get_holders().clone());
    let layouts =
        tensors.get_public(|tensors| BTreeMap::from_iter(tensors.iter().map(|(&id, each)| (id, each.get_layout()))));
    let tensors = tensors.into_held();
    for receiver in layouts.keys().filter(|_| holders.contains(own_id)) {
        let body = encode_shares(tensors.as_ref().map(|tensors| tensors[receiver].get_shares()));
        session.send_message(*receiver, step, Kind::Shares, &body);
    }
    let mut opened = None;
    if let Some(&layout) = layouts.get(&own_id) {
        let decoded = Opening::new(session, step, &holders, vec![layout]).receive_shares(session).await;
        opened = accuse_wrong_senders(session, step, decoded)?.pop();
    }
    session.finish_exchange(&());
    Ok(opened)
}

/// Endorses this server's transcript, and waits for so many endorsements that no other transcript can have as many.
pub(crate) async fn exchange_endorsements<C: Channel>(session: &mut Session<C>, step: Step) -> Result<(), MpcError> {
    session.require_running()?;
    session.broadcast_message(step, Kind::Shares, &[]);
    let participants: ServerSet = session.config.participants.clone();
    let quorum = session.config.get_transcript_quorum();
    let decoded =
        Opening::new(session, step, &participants, Vec::new()).with_min_count(quorum).receive_shares(session).await;
    session.abort_on_error(decoded)?;
    session.finish_exchange(&());
    Ok(())
}
