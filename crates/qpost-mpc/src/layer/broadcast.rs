//! Sends a long public vector to all servers, with the same load on each.

use qpost_field::{Fp, Matrix, compute_interpolation_matrix};
use qpost_protocol::{ServerId, ServerSet};

use super::Shared;
use super::collection::Collection;
use super::open::{open_privately, open_shares, open_unverified_shares};
use super::opening::encode_shares;
use crate::error::require_argument;
use crate::inbox::Kind;
use crate::session::get_server_points;
use crate::wait::Wakeup;
use crate::{Channel, Layout, MpcError, Session, Step, Tensor, balance_lanes};

/// Returns the `count` digits below `radix` that `source` passes as `digits`. Other servers pass `None`.
///
/// The source sends each server one piece of a code, and all servers open them. Servers that continue with the same
/// transcript have the same result, but a Byzantine source can choose it.
pub async fn broadcast_digits<C: Channel>(
    session: &mut Session<C>,
    source: ServerId,
    count: usize,
    radix: u32,
    digits: Option<&[u32]>,
) -> Result<Vec<u32>, MpcError> {
    session.abort_on_error(session.require_running().and(check_digits(count, radix, digits)))?;
    let participants = session.config.participants.clone();
    let layout = get_code_layout(count_packed_elements(count, radix), participants.len(), session.config.threshold);
    if let Some(digits) = digits {
        let pieces = encode_pieces(&pack_digits(digits, radix), layout, &get_server_points(&participants));
        for (index, receiver) in participants.iter().enumerate() {
            session.send_message(receiver, Step::Broadcast, Kind::Shares, &encode_shares(Some(pieces.row(index))));
        }
    }
    let piece = Shared::from_option(participants, receive_piece(session, source, layout).await, Vec::new);
    let decoded = open_unverified_shares(session, Step::Broadcast, vec![layout], piece).await;
    let elements = session.abort_on_error(decoded)?.tensors[0].get_row(0, 0);
    Ok(unpack_digits(&elements, radix).take(count).collect())
}

/// Gives the other participants the `count` digits below `radix` that all honest `holders` pass as `digits`.
///
/// Each holder sends each of them one piece of a code, and waits for nothing. The result is `None` for a holder.
pub async fn distribute_digits<C: Channel>(
    session: &mut Session<C>,
    holders: &ServerSet,
    count: usize,
    radix: u32,
    digits: Option<&[u32]>,
) -> Result<Option<Vec<u32>>, MpcError> {
    session.abort_on_error(check_digits(count, radix, digits))?;
    let layout = get_code_layout(count_packed_elements(count, radix), holders.len(), session.config.threshold);
    let piece = digits.and_then(|digits| {
        let pieces = encode_pieces(&pack_digits(digits, radix), layout, &[session.get_own_point()]);
        Tensor::from_shares(layout, pieces.into_vec())
    });
    let receivers = session.config.participants.difference(holders);
    let pieces = Shared::new(layout, holders.clone(), piece)
        .map(|piece| receivers.iter().map(|receiver| (receiver, piece.clone())).collect());
    let opened = open_privately(session, Step::Broadcast, pieces).await?;
    Ok(opened.map(|opened| unpack_digits(&opened.get_row(0, 0), radix).take(count).collect()))
}

fn check_digits(count: usize, radix: u32, digits: Option<&[u32]>) -> Result<(), MpcError> {
    let is_valid = (2..Fp::MODULUS).contains(&radix)
        && digits.is_none_or(|digits| digits.len() == count && digits.iter().all(|&digit| digit < radix));
    require_argument(
        is_valid,
        "radix must be at least 2 and below the modulus, and digits must be count values below it",
    )
}

/// Returns this server's piece, or `None` if `source` has failed or the other servers have continued.
async fn receive_piece<C: Channel>(session: &mut Session<C>, source: ServerId, layout: Layout) -> Option<Vec<Fp>> {
    let (sources, share_count) = (ServerSet::from_iter([source]), layout.get_share_count());
    let mut collection =
        Collection::new(Kind::Shares, &sources.intersection(&session.config.participants), share_count);
    let mut wait = collection.start_wait(session, Step::Broadcast);
    loop {
        collection.accept_messages(session, &mut wait);
        let is_needed = session.inbox.count_later_senders() <= layout.degree + 2 * session.config.threshold;
        if !is_needed || collection.get_outstanding(session).is_empty() {
            break;
        }
        match session.wait_for_wakeup(&mut wait).await {
            Wakeup::Timeout => break,
            Wakeup::Tick if session.is_behind() => session.pull_messages(&mut wait, &sources),
            _ => {}
        }
    }
    session.finish_wait(wait, collection.get_outstanding(session));
    session.finish_exchange(&());
    (collection.senders == sources).then(|| collection.get_shares(&sources, 0..share_count).into_vec())
}

/// Gives all participants the public `elements`, of which every honest holder has the same copy.
pub(crate) async fn distribute_elements<C: Channel>(
    session: &mut Session<C>,
    step: Step,
    elements: Shared<Vec<Fp>>,
) -> Result<Vec<Fp>, MpcError> {
    let length = elements.as_ref().map(|elements| vec![Fp::from_u64(elements.len() as u64)]);
    let length = open_shares(session, step, vec![Layout::new([1; 3], 1, 0)], length).await?[0].get_value(0, 0, 0);
    if length == Fp::ZERO {
        return Ok(Vec::new());
    }
    let layout = get_code_layout(length.value() as usize, elements.get_holders().len(), session.config.threshold);
    let piece = elements.map(|elements| encode_pieces(&elements, layout, &[session.get_own_point()]).into_vec());
    Ok(open_shares(session, step, vec![layout], piece).await?[0].get_row(0, 0))
}

/// Returns the layout of a code that corrects `threshold` wrong pieces after the loss of a tenth of the holders.
fn get_code_layout(element_count: usize, holder_count: usize, threshold: usize) -> Layout {
    let lanes = balance_lanes(element_count, (holder_count * 9 / 10).saturating_sub(2 * threshold));
    Layout::new([1, 1, element_count], lanes, lanes - 1)
}

/// Returns the piece of `elements` for each of `points`, one per row.
fn encode_pieces(elements: &[Fp], layout: Layout, points: &[Fp]) -> Matrix {
    let get_element = |lane, tile| elements.get(tile * layout.lanes + lane).copied().unwrap_or(Fp::ZERO);
    let values = Matrix::from_fn(layout.lanes, layout.get_tile_count(), get_element);
    compute_interpolation_matrix(&layout.list_lane_points(), points).multiply(&values)
}

/// Returns the length of the result of [`pack_digits`].
pub(crate) fn count_packed_elements(digit_count: usize, radix: u32) -> usize {
    digit_count.div_ceil(Fp::MODULUS.ilog(radix) as usize)
}

/// Packs as many of `digits` into each element as fit, least significant first.
pub(crate) fn pack_digits(digits: &[u32], radix: u32) -> Vec<Fp> {
    let pack_element = |digits: &[u32]| Fp::new(digits.iter().rev().fold(0, |value, digit| value * radix + digit));
    digits.chunks(Fp::MODULUS.ilog(radix) as usize).map(pack_element).collect()
}

/// Inverts [`pack_digits`]. Any `elements` yield digits below `radix`.
pub(crate) fn unpack_digits(elements: &[Fp], radix: u32) -> impl Iterator<Item = u32> {
    let digit_count = Fp::MODULUS.ilog(radix);
    elements
        .iter()
        .flat_map(move |element| (0..digit_count).map(move |index| element.value() / radix.pow(index) % radix))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::memory::{Action, MemoryNetwork};

    #[tokio::test(start_paused = true)]
    async fn all_servers_obtain_the_digits_although_byzantine_servers_open_wrong_shares() {
        let (servers, source): (ServerSet, _) = ((0..20).map(ServerId).collect(), ServerId(7));
        for (count, radix) in [(1, 2), (100, 2), (1000, 512), (33, Fp::MODULUS - 1)] {
            let (digits, mut network) =
                (Vec::from_iter((0..count).map(|index| radix - 1 - index % radix)), MemoryNetwork::new(1));
            network.set_interceptor(|envelope| {
                let is_opening = envelope.step == Step::Broadcast && envelope.payload.len() >= 19;
                if is_opening && envelope.sender.0 < 4 && envelope.receiver.0 >= 4 {
                    let index = envelope.payload.len() - 4;
                    envelope.payload[index] ^= 1;
                }
                Action::Deliver
            });
            let results = network.run_attempt(&servers, ServerId(0), 4, async |session| {
                let own_digits = (session.config.own_id == source).then_some(&digits[..]);
                broadcast_digits(session, source, digits.len(), radix, own_digits).await
            });
            assert!(results.await.into_values().all(|result| result.as_ref() == Ok(&digits)), "radix {radix}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_other_servers_get_the_pieces_of_holders_and_correct_wrong_ones() {
        let [servers, holders] = [20, 17].map(|count| ServerSet::from_iter((0..count).map(ServerId)));
        let (digits, mut network) = (Vec::from_iter((0..1000).map(|index| index % 256)), MemoryNetwork::new(1));
        network.set_interceptor(|envelope| {
            assert!(envelope.sender.0 < 17 && envelope.receiver.0 >= 17);
            let index = envelope.payload.len() - 4;
            envelope.payload[index] ^= u8::from(envelope.sender.0 < 4);
            Action::Deliver
        });
        let results = network.run_attempt(&servers, ServerId(0), 4, async |session| {
            let own_digits = holders.contains(session.config.own_id).then_some(&digits[..]);
            let result = distribute_digits(session, &holders, digits.len(), 256, own_digits).await.unwrap();
            assert!(result.as_deref() == own_digits.xor(Some(&digits)));
            Ok(session.get_transcript().to_owned())
        });
        let transcripts = Vec::from_iter(results.await.into_values().map(Result::unwrap));
        assert!(transcripts == vec![transcripts[0]; 20]);
    }
}
