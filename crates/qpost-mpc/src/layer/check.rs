//! The second exchange of a layer: one opening that verifies the degree of every dealing, and the syndromes.

use std::collections::BTreeMap;

use qpost_field::{Fp, Matrix, Prf, compute_parity_matrix, dot_product};
use qpost_protocol::ServerSet;

use super::agreement::Agreed;
use super::digests::Location;
use super::opening::{Decoded, Opening, broadcast_shares};
use super::received::ReceivedDealings;
use super::request::{Dealings, Part};
use super::{Checked, Plan};
use crate::coin::{CHALLENGE_COUNT, Coin, draw_challenges};
use crate::session::get_server_points;
use crate::{Channel, Layout, MpcError, OpenedTensor, Session, Step};

/// The masks beyond those that the openings consume. Each divides the chance of dependent weights by the modulus.
const SURPLUS_MASK_COUNT: usize = 4;

/// Returns the part with each dealer's random sharings that mask `check_count` checks of `parts`. The first
/// masks its digest.
///
/// A leader can give every server another coin, and each then opens its share of another combination. The honest
/// dealers' masks must hide all of those: one mask hides one combination at up to `lanes` servers.
pub(super) fn describe_masks(parts: &[Part], participant_count: usize, threshold: usize, check_count: usize) -> Part {
    let degree = parts.iter().map(|part| part.layout.degree).fold(threshold, usize::max);
    let (lanes, honest_count) = (degree + 1 - threshold, participant_count - threshold);
    // Groups of servers with one coin each fill at least half of the lanes of the masks that they are assigned.
    let required_count =
        check_count * CHALLENGE_COUNT * honest_count.min(2 * honest_count.div_ceil(lanes)) + SURPLUS_MASK_COUNT;
    let honest_dealer_count =
        parts.iter().map(|part| part.min_dealer_count.saturating_sub(threshold)).fold(1, usize::max);
    Part {
        layout: Layout::new([1, CHALLENGE_COUNT, lanes], lanes, degree),
        source: None,
        first_sharing: 0,
        sharing_count: 1 + required_count.div_ceil(honest_dealer_count),
        holders: parts.iter().fold(ServerSet::default(), |holders, part| holders.union(&part.holders)),
        min_dealer_count: 0,
        has_syndromes: false,
    }
}

/// Returns the number of consistent shares that the check needs from `receiver_count` receivers.
///
/// The honest ones among them are within the unique decoding radius, so Byzantine servers cannot choose a subset that
/// passes once they know the coin. No second transcript reaches `transcript_quorum`.
pub(super) fn get_check_quorum(
    receiver_count: usize,
    threshold: usize,
    degree: usize,
    transcript_quorum: usize,
) -> usize {
    ((receiver_count + threshold + degree) / 2 + 1).max(transcript_quorum)
}

/// Opens the check of the dealings that the last exchange has agreed on. Returns them, without this server's shares if
/// those are inconsistent, and whether every share of the check was consistent. With `received`, it locates the dealers of
/// wrong shares, which their masks allow in only one check.
///
/// Honest dealers deal only verified shares, so the lanes of the syndromes depend only on errors. The rest of each
/// polynomial follows from the shares of `threshold` servers. They therefore need no mask under any coin.
pub(super) async fn check_dealings<C: Channel>(
    session: &mut Session<C>,
    plan: &Plan<'_>,
    received: Option<&ReceivedDealings<'_>>,
    (dealers, dealings): Agreed,
) -> Result<(Checked, bool), MpcError> {
    let coin = Coin(session.get_transcript());
    let (own_id, point) = (session.config.own_id, session.get_own_point());
    let check = dealings.as_ref().map(|dealings| {
        let combinations = compress_dealings(dealings, &mut coin.create_stream("sharings"));
        let mut shares = combine_degrees(&plan.parts, dealings, &combinations, point, coin).to_vec();
        shares.extend(combine_syndromes(&plan.parts, dealings, &combinations, coin).into_iter().flatten());
        shares
    });
    broadcast_shares(session, Step::DegreeCheck, check);

    let (receivers, transcript_quorum) = (dealings.get_holders(), session.config.get_transcript_quorum());
    let layouts = [vec![plan.parts[0].layout], list_syndrome_layouts(&plan.parts)].concat();
    let quorum = get_check_quorum(receivers.len(), session.config.threshold, plan.get_degree(), transcript_quorum);
    let mut opening = Opening::new(session, Step::DegreeCheck, receivers, layouts).with_min_count(quorum);
    if session.config.is_robust {
        opening.wait_for_all(session).await;
    }
    let result = opening.receive_shares(session).await;

    // A wrong share may come from a dealer's victim, which needs the digests to identify the dealer.
    let senders = opening.get_senders();
    let victims = &match &result {
        Ok(decoded) => decoded.wrong_senders.clone(),
        Err(MpcError::InconsistentShares(_)) => senders.clone(),
        Err(_) => ServerSet::default(),
    };
    let is_victim = victims.contains(own_id);
    // A digest's mask hides one combination only, so no other transcript may be able to get digests.
    if let Some(held) =
        dealings.as_ref().into_held().filter(|_| !victims.is_empty() && senders.len() >= transcript_quorum)
        && let Some(received) = received
    {
        let (location, timeouts) = (Location { parts: &plan.parts, dealings: held, coin }, session.config.timeouts);
        let is_joint = session.config.is_robust || result.is_err();
        location.send_digests(session, if is_joint { receivers } else { victims });
        if is_joint || is_victim {
            // A victim that waits alone must not be late for the next layer.
            location
                .accuse_dealers(session, received, receivers, if is_joint { timeouts.straggler } else { timeouts.tick })
                .await;
        }
    }
    // All servers that pass the check decode the same syndromes, so those need not enter the transcript.
    session.finish_exchange(&());
    let Decoded { tensors, wrong_senders } = result?;
    let dealings = if is_victim { dealings.discard_shares() } else { dealings };
    let has_zero_syndromes = tensors[1..].iter().all(OpenedTensor::is_zero);
    Ok((Checked { dealers, dealings, coin, has_zero_syndromes }, wrong_senders.is_empty()))
}

/// Returns, for each of `all_dealings`, random combinations of each dealer's sharings: one row per challenge, and one
/// column per dealer.
pub(super) fn compress_dealings(all_dealings: &[Dealings], stream: &mut Prf) -> Vec<Matrix> {
    let compress_part = |Dealings { shares, .. }: &Dealings| {
        let weights = draw_challenges(stream, shares.column_count());
        Matrix::from_fn(CHALLENGE_COUNT, shares.row_count(), |challenge, dealer| {
            dot_product(weights.row(challenge), shares.row(dealer))
        })
    };
    all_dealings.iter().map(compress_part).collect()
}

/// Returns this server's shares of masked random combinations of all sharings, which have the degree of the masks.
fn combine_degrees(
    parts: &[Part],
    dealings: &[Dealings],
    combinations: &[Matrix],
    point: Fp,
    coin: Coin,
) -> [Fp; CHALLENGE_COUNT] {
    let (masks, mut stream) = (dealings[0].shares.as_slice(), coin.create_stream("degrees"));
    // Every mask has its own weight. A leader could search for a coin that makes a common factor zero.
    let mut sums = std::array::from_fn(|_| dot_product(&stream.take_elements(masks.len()), masks));
    for (part, combinations) in parts.iter().zip(combinations).skip(1) {
        // A polynomial f has degree d or less if both f and x^(masks' degree - d) f have the masks' degree.
        for shift in [0, parts[0].layout.degree - part.layout.degree] {
            let weights = draw_challenges(&mut stream, combinations.column_count());
            add_combinations(&mut sums, point.pow(shift as u64), &weights, combinations);
        }
    }
    sums
}

fn add_combinations(sums: &mut [Fp; CHALLENGE_COUNT], factor: Fp, weights: &Matrix, combinations: &Matrix) {
    for (challenge, sum) in sums.iter_mut().enumerate() {
        *sum += factor * dot_product(weights.row(challenge), combinations.row(challenge));
    }
}

/// Returns the key of the parts whose syndromes are zero in the same lanes, and can therefore be added.
fn get_packing(part: &Part) -> (usize, usize, usize) {
    (part.layout.first_lane, part.layout.lanes, part.layout.degree)
}

/// Returns the layout of each result of [`combine_syndromes`].
pub(super) fn list_syndrome_layouts(parts: &[Part]) -> Vec<Layout> {
    let get_entry = |part: &Part| {
        (
            get_packing(part),
            Layout { plane_count: 1, row_count: CHALLENGE_COUNT, column_count: part.layout.lanes, ..part.layout },
        )
    };
    BTreeMap::from_iter(parts.iter().filter(|part| part.has_syndromes).map(get_entry)).into_values().collect()
}

/// Returns this server's shares of random combinations of the syndromes of the parts with each packing.
pub(super) fn combine_syndromes(
    parts: &[Part],
    dealings: &[Dealings],
    combinations: &[Matrix],
    coin: Coin,
) -> Vec<[Fp; CHALLENGE_COUNT]> {
    let (mut sums, mut stream) = (BTreeMap::new(), coin.create_stream("syndromes"));
    for ((part, dealings), combinations) in parts.iter().zip(dealings).zip(combinations) {
        let Some(source) = part.source.filter(|_| part.has_syndromes) else { continue };
        let parity = compute_parity_matrix(&get_server_points(&dealings.dealers), source.degree);
        let weights = draw_challenges(&mut stream, parity.row_count()).multiply(&parity);
        add_combinations(sums.entry(get_packing(part)).or_default(), Fp::ONE, &weights, combinations);
    }
    sums.into_values().collect()
}
