//! Sends a long public vector from one server to all, with the same load on every server.

use qpost_field::Fp;
use qpost_protocol::{ServerId, ServerSet};

use crate::error::require_argument;
use crate::reshare::{deal_requests, take_array};
use crate::{Channel, Layout, MpcError, Request, Session, Step, Tensor, balance_lanes, open};

/// Returns the `count` digits below `radix` that `source` passes as `digits`. Other servers pass `None`.
///
/// The source deals them, and all servers open them, so each sends a small multiple of the vector's size. Servers
/// that continue with the same transcript have the same result, but a cheating source can choose it.
pub async fn broadcast_digits<C: Channel>(
    session: &mut Session<C>,
    source: ServerId,
    count: usize,
    radix: u32,
    digits: Option<&[u32]>,
) -> Result<Vec<u32>, MpcError> {
    let is_valid = (2..Fp::MODULUS).contains(&radix)
        && digits.is_none_or(|digits| digits.len() == count && digits.iter().all(|&digit| digit < radix));
    let message = "radix must be at least 2 and below the modulus, and digits must be count values below it";
    session.abort_on_error(require_argument(is_valid, message))?;
    let layout = Layout::new([1, count_packed_elements(count, radix), 1], 1, 0);
    let elements = digits.and_then(|digits| Tensor::from_shares(layout, pack_digits(digits, radix)));

    // The opening corrects `threshold` wrong shares after the loss of a tenth of the participants.
    let threshold = session.config.threshold;
    let max_lanes = (session.config.participants.len() * 9 / 10).saturating_sub(2 * threshold);
    let lanes = balance_lanes(layout.row_count, max_lanes);
    let request = Request::transpose_from(ServerSet::from_iter([source]), layout, elements, lanes);
    let requests = vec![request.without_privacy().without_checks()];
    let [dealings] = take_array(&mut deal_requests(session, Step::Broadcast, requests).await?);
    let [opened] = open(session, Step::Broadcast, [&dealings.combine_all()]).await?;
    session.unverified.pop();
    Ok(unpack_digits(&opened.get_row(0, 0), radix).take(count).collect())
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
    async fn all_servers_obtain_the_digits_although_cheaters_open_wrong_shares() {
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
}
