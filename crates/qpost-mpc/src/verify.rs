//! The batched integrity check of all dealings since the previous one.
//!
//! 1. A coin is drawn after each server holds its dealings. If a request was dealt in slices, its witnesses
//!    are dealt with the challenges of that coin, and a second coin is drawn.
//! 2. A masked random combination of all dealings is opened. The whole polynomial enters the transcript,
//!    and a server continues only if its own share lies on it.
//! 3. A random combination of all syndromes is multiplied by a secret random factor, masked and opened.
//!    It must be zero, and the servers that open it must include a dealer quorum of every reshare.
//!
//! If every source is computed from verified shares, step 3 needs neither factor nor mask, and joins step 2.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use qpost_field::{Fp, Matrix, Prf, compute_parity_matrix, dot_product};
use qpost_protocol::parameters::{get_dealer_quorum, get_degree, get_product_quorum};

use crate::coin::{CHALLENGE_COUNT, Coin, draw_challenges, draw_coin};
use crate::error::require_argument;
use crate::locate::accuse_wrong_dealers;
use crate::open::{OpenedTensor, open_all};
use crate::quorum::Quorum;
use crate::reshare::{Checks, Dealings, Request, reshare_all, take_array};
use crate::session::get_server_points;
use crate::tensor::evaluate_vanishing_polynomial;
use crate::witness::exchange_witnesses;
use crate::{Channel, Layout, MpcError, Session, SessionConfig, Step, Tensor};

/// Runs `requests` like [`reshare`](crate::reshare), then verifies them and every earlier reshare.
///
/// On success, this server's shares of all results are correct even if `threshold` servers cheat. It
/// needs the product quorum of the most lanes that any of the results has.
pub async fn reshare_and_verify<C: Channel, const N: usize>(
    session: &mut Session<C>,
    step: Step,
    requests: [Request; N],
) -> Result<[Tensor; N], MpcError> {
    let (mut results, syndrome_check) = reshare_and_verify_degrees(session, step, requests.into()).await?;
    syndrome_check.finish(session, &[]).await?;
    Ok(take_array(&mut results))
}

/// Like [`reshare_and_verify`], for sources that each server has computed locally from verified shares, directly after
/// a verification. It takes one exchange less, and needs only a dealer quorum of the results, so they can have more lanes.
///
/// Every honest dealer deals its true shares, so the lanes of the syndromes depend only on the cheaters' errors. The
/// rest of each polynomial follows from the shares of `threshold` servers. That holds for any coin.
pub(crate) async fn reshare_verified_sources<C: Channel>(
    session: &mut Session<C>,
    step: Step,
    mut requests: Vec<Request>,
) -> Result<Vec<Tensor>, MpcError> {
    let is_verified = session.unverified.is_empty() && session.unwitnessed.is_empty();
    session.abort_on_error(require_argument(is_verified, "every earlier dealing must be verified"))?;
    let (lanes, first_lanes) = summarize_lanes(requests.iter().filter_map(Request::get_verified_lanes));
    requests.extend(request_degree_masks(session.config.participants.len(), lanes));
    let mut results = reshare_all(session, step, requests).await?;
    let [_, degree_mask] = take_array(&mut results);

    let layout = degree_mask.get_layout();
    let mut quorum =
        Quorum::from_count(&session.config.participants, get_dealer_quorum(session.config.threshold, layout.degree));
    let dealings = collect_checked_dealings(session, &mut quorum).await?;
    let coin = draw_coin(session, &quorum).await;
    let coin = session.abort_on_error(coin)?;
    let sums = CheckSums::from_dealings(&dealings, layout, session.get_own_point(), coin);
    let syndromes = list_syndromes(&sums.syndromes, layout, &first_lanes);
    let syndromes = verify_degrees(session, &sums, &degree_mask, &Vec::from_iter(&syndromes)).await?;
    require_zero_syndromes(session, &syndromes, dealings).await?;
    Ok(results)
}

/// Returns the most lanes that any of `lane_ranges` has, and the first lane of each. Each first lane has its own
/// combination of syndromes, since a syndrome is zero only in the lanes of its dealings.
fn summarize_lanes(lane_ranges: impl Iterator<Item = Range<usize>>) -> (usize, BTreeSet<usize>) {
    lane_ranges.fold((1, BTreeSet::from([0])), |(lanes, mut first_lanes), range| {
        first_lanes.insert(range.start);
        (lanes.max(range.len()), first_lanes)
    })
}

/// Returns the entry of `sums` for each of `first_lanes`, with `layout` at that first lane.
fn list_syndromes(sums: &SyndromeSums, layout: Layout, first_lanes: &BTreeSet<usize>) -> Vec<Tensor> {
    let create_tensor = |&first_lane: &usize| {
        let shares = sums.get(&first_lane).copied().unwrap_or_default();
        Tensor::from_fn(Layout { first_lane, ..layout }, |_, _, index| shares[index])
    };
    first_lanes.iter().map(create_tensor).collect()
}

/// Fails the session unless `syndromes` are zero, after locating the wrong dealers of `dealings`.
async fn require_zero_syndromes<C: Channel>(
    session: &mut Session<C>,
    syndromes: &[OpenedTensor],
    dealings: Vec<Arc<Dealings>>,
) -> Result<(), MpcError> {
    if syndromes.iter().all(OpenedTensor::is_zero) {
        return Ok(());
    }
    let location = accuse_wrong_dealers(session, dealings).await;
    session.abort_on_error(location.and(Err(MpcError::NonzeroSyndrome)))
}

/// Has the witnesses of the sliced requests dealt. Returns all dealings that the verification covers, and adds their
/// dealer quorums to `quorum`.
async fn collect_checked_dealings<C: Channel>(
    session: &mut Session<C>,
    quorum: &mut Quorum,
) -> Result<Vec<Arc<Dealings>>, MpcError> {
    let sliced = std::mem::take(&mut session.unwitnessed);
    let mut unverified = Vec::new();
    if !sliced.is_empty() {
        let coin = draw_coin(session, quorum).await;
        let coin = session.abort_on_error(coin)?;
        unverified = exchange_witnesses(session, &sliced, coin).await?;
    }
    unverified.extend(session.unverified.iter().filter(|dealings| dealings.checks != Checks::None).cloned());
    for dealings in unverified.iter().filter(|dealings| dealings.checks == Checks::DegreeAndSyndromes) {
        quorum.require_count(&dealings.dealers, dealings.min_dealer_count);
    }
    Ok(unverified)
}

/// Requests the coin mask and the degree mask. The latter is fixed before the coin, so a wrong one cannot cancel
/// another error.
fn request_degree_masks(participant_count: usize, lanes: usize) -> [Request; 2] {
    let degree_mask = Request::randomize([1, CHALLENGE_COUNT, lanes], lanes).without_checks();
    [request_coin_mask(participant_count, lanes), degree_mask]
}

/// The last step of a verification whose degree check has passed.
#[must_use]
pub(crate) struct SyndromeCheck {
    pub coin: Coin,
    /// Random combinations of the syndromes of the clients' sharings. They depend only on errors.
    pub input_syndromes: Vec<Tensor>,
    masked_syndromes: Vec<Tensor>,
    quorum: Quorum,
    dealings: Vec<Arc<Dealings>>,
}

impl SyndromeCheck {
    /// Completes the verification, and opens `extra_tensors` in the same exchange. Those must be safe
    /// to reveal even if the verification fails.
    pub async fn finish<C: Channel>(
        self,
        session: &mut Session<C>,
        extra_tensors: &[&Tensor],
    ) -> Result<Vec<OpenedTensor>, MpcError> {
        let tensors = [extra_tensors, &Vec::from_iter(&self.masked_syndromes)].concat();
        let mut opened = open_all(session, Step::SyndromeCheck, &tensors, self.quorum).await?;
        let syndromes = opened.split_off(extra_tensors.len());
        require_zero_syndromes(session, &syndromes, self.dealings).await?;
        Ok(opened)
    }
}

/// Runs `requests` together with the dealing of the masks, then draws the coin and checks the degrees.
pub(crate) async fn reshare_and_verify_degrees<C: Channel>(
    session: &mut Session<C>,
    step: Step,
    mut requests: Vec<Request>,
) -> Result<(Vec<Tensor>, SyndromeCheck), MpcError> {
    let (threshold, point) = (session.config.threshold, session.get_own_point());
    let is_checked = |dealings: &&Arc<Dealings>| dealings.checks != Checks::None;
    let earlier_lanes = session.unverified.iter().filter(is_checked).map(|dealings| dealings.layout.get_lane_range());
    let (lanes, first_lanes) =
        summarize_lanes(earlier_lanes.chain(requests.iter().filter_map(Request::get_verified_lanes)));
    let layout = Layout::new([1, CHALLENGE_COUNT, lanes], lanes, get_degree(threshold, lanes));
    requests.extend(request_degree_masks(session.config.participants.len(), lanes));
    requests.extend([
        Request::randomize([first_lanes.len(), CHALLENGE_COUNT, lanes], lanes),
        request_zero_mask([first_lanes.len(), CHALLENGE_COUNT, lanes], lanes, threshold),
    ]);
    let mut results = reshare_all(session, step, requests).await?;
    let [_, degree_mask, factors, zero_mask] = take_array(&mut results);

    let mut quorum = Quorum::from_count(&session.config.participants, get_product_quorum(threshold, lanes));
    quorum.require_count(&session.config.participants, get_transcript_quorum(&session.config));
    let unverified = collect_checked_dealings(session, &mut quorum).await?;
    let coin = draw_coin(session, &quorum).await;
    let coin = session.abort_on_error(coin)?;

    let sums = CheckSums::from_dealings(&unverified, layout, point, coin);
    verify_degrees(session, &sums, &degree_mask, &[]).await?;

    let mask_syndromes = |(index, syndromes): (usize, Tensor)| {
        // A random sharing is a uniformly random polynomial, so it is one at any lanes.
        let select_plane = |randomness: &Tensor| {
            let plane = randomness.gather_rows(1, randomness.get_layout().row_count, |_, row| Some((index, row)));
            plane.with_first_lane(syndromes.get_layout().first_lane)
        };
        let mut masked = syndromes.multiply_elements(&select_plane(&factors));
        masked.add_tensor(&build_zero_mask(&select_plane(&zero_mask), threshold, point));
        masked
    };
    let syndromes = list_syndromes(&sums.syndromes, layout, &first_lanes);
    let masked_syndromes = syndromes.into_iter().enumerate().map(mask_syndromes).collect();
    let input_syndromes = list_syndromes(&sums.input_syndromes, layout, &first_lanes);
    Ok((results, SyndromeCheck { coin, input_syndromes, masked_syndromes, quorum, dealings: unverified }))
}

/// Requests random sharings whose only use is to enter [`CheckSums`], with weights that depend on the coin.
///
/// A leader can give servers different coins. The degree mask is the same for all coins, and would cancel in the
/// difference of two openings. These sharings have enough entropy for a separate coin at every server.
pub(crate) fn request_coin_mask(participant_count: usize, lanes: usize) -> Request {
    Request::randomize([1, CHALLENGE_COUNT * participant_count.div_ceil(lanes), lanes], lanes)
}

/// Verifies that `dealings`, which include a [coin mask](request_coin_mask), have the degree of `mask`. Unlike a
/// whole verification, it needs no product quorum. Returns its coin, and the opened result of `compute_extra_tensors`.
pub(crate) async fn verify_dealing_degrees<C: Channel>(
    session: &mut Session<C>,
    dealings: &[Arc<Dealings>],
    compute_extra_tensors: impl FnOnce(Coin) -> Vec<Tensor>,
    mask: &Tensor,
) -> Result<(Coin, Vec<OpenedTensor>), MpcError> {
    let (participants, layout) = (session.config.participants.clone(), mask.get_layout());
    let quorum = Quorum::from_count(&participants, get_dealer_quorum(session.config.threshold, layout.degree));
    let coin = draw_coin(session, &quorum).await?;
    let sums = CheckSums::from_dealings(dealings, layout, session.get_own_point(), coin);
    let extra_tensors = compute_extra_tensors(coin);
    Ok((coin, verify_degrees(session, &sums, mask, &Vec::from_iter(&extra_tensors)).await?))
}

/// Returns the number of participants such that any two sets of that size have an honest server in common.
fn get_transcript_quorum(config: &SessionConfig) -> usize {
    (config.participants.len() + config.threshold) / 2 + 1
}

/// Opens the masked degree check, and `extra_tensors` in the same exchange. Those must be safe to reveal
/// even if the check fails.
pub(crate) async fn verify_degrees<C: Channel>(
    session: &mut Session<C>,
    sums: &CheckSums,
    mask: &Tensor,
    extra_tensors: &[&Tensor],
) -> Result<Vec<OpenedTensor>, MpcError> {
    // With `degree + 1` lanes, the opened values determine the whole polynomial.
    let degree = mask.get_layout().degree;
    let layout = Layout::new([1, CHALLENGE_COUNT, degree + 1], degree + 1, degree);
    let masked_sums = Tensor::from_fn(layout, |_, _, index| sums.dealings[index] + mask.get_share(0, 0, index));
    let tensors = [extra_tensors, &[&masked_sums]].concat();
    // No two transcripts may pass, since later masks would hide the openings of one coin only.
    let quorum = Quorum::from_count(&session.config.participants, get_transcript_quorum(&session.config));
    let mut opened = open_all(session, Step::DegreeCheck, &tensors, quorum).await?;
    opened.pop();
    session.unverified.clear();
    Ok(opened)
}

/// The combinations of syndromes, by first lane.
type SyndromeSums = BTreeMap<usize, [Fp; CHALLENGE_COUNT]>;

/// This server's shares of the random combinations, one for each challenge.
#[derive(Default)]
pub(crate) struct CheckSums {
    dealings: [Fp; CHALLENGE_COUNT],
    syndromes: SyndromeSums,
    input_syndromes: SyndromeSums,
}

impl CheckSums {
    /// Combines `all_dealings`, whose lanes and degrees are at most those of `target`.
    pub fn from_dealings(all_dealings: &[Arc<Dealings>], target: Layout, point: Fp, coin: Coin) -> Self {
        let (mut sums, mut stream) = (Self::default(), coin.create_stream("dealings"));
        all_dealings.iter().for_each(|dealings| sums.add_dealings(dealings, target, point, &mut stream));
        sums
    }

    fn add_dealings(&mut self, dealings: &Dealings, target: Layout, point: Fp, stream: &mut Prf) {
        let digests = compress_dealings(dealings, stream);
        let add_combination = |sums: &mut [Fp], weights: &Matrix, factor: Fp| {
            for (index, sum) in sums.iter_mut().enumerate() {
                *sum += factor * dot_product(weights.row(index), digests.row(index));
            }
        };
        // A polynomial f has degree d or less if both f and x^(target degree - d) f pass the target's check.
        for shift in [0, target.degree - dealings.layout.degree] {
            let weights = draw_challenges(stream, dealings.dealers.len());
            add_combination(&mut self.dealings, &weights, point.pow(shift as u64));
        }
        let sums = match dealings.checks {
            Checks::None | Checks::Degree => return,
            Checks::DegreeAndSyndromes => &mut self.syndromes,
            Checks::DegreeAndInputSyndromes => &mut self.input_syndromes,
        };
        if let Some(source) = dealings.get_source_layout() {
            let parity = compute_parity_matrix(&get_server_points(&dealings.dealers), source.degree);
            let weights = draw_challenges(stream, parity.row_count()).multiply(&parity);
            // The factor makes the lanes that only the target has zero as well.
            let lanes = dealings.layout.get_lane_range();
            let factor = evaluate_vanishing_polynomial(lanes.end..lanes.start + target.lanes, point);
            add_combination(sums.entry(lanes.start).or_default(), &weights, factor);
        }
    }
}

/// Returns a random combination of each dealer's sharings: one row per challenge, one column per dealer.
fn compress_dealings(dealings: &Dealings, stream: &mut Prf) -> Matrix {
    let weights = draw_challenges(stream, dealings.shares.column_count());
    Matrix::from_fn(CHALLENGE_COUNT, dealings.shares.row_count(), |challenge, dealer| {
        dot_product(weights.row(challenge), dealings.shares.row(dealer))
    })
}

/// Returns the exponents s of the terms x^s q(x) of a zero mask. Consecutive ones differ by at most
/// `lanes`, the entropy that each q keeps when `threshold` of its shares are known.
fn get_mask_shifts(lanes: usize, threshold: usize) -> Vec<u64> {
    let Some(last_shift) = threshold.checked_sub(1) else { return Vec::new() };
    (0..last_shift).step_by(lanes).chain([last_shift]).map(|shift| shift as u64).collect()
}

/// Requests the random sharings from which [`build_zero_mask`] builds a mask of `shape`.
pub(crate) fn request_zero_mask([planes, rows, columns]: [usize; 3], lanes: usize, threshold: usize) -> Request {
    Request::randomize([planes, rows * get_mask_shifts(lanes, threshold).len().max(1), columns], lanes)
}

/// Builds random sharings of zero with the degree of a product. Their lanes are zero by construction,
/// so no dealer can add an error to a masked value.
pub(crate) fn build_zero_mask(randomness: &Tensor, threshold: usize, point: Fp) -> Tensor {
    let layout = randomness.get_layout();
    let vanishing = evaluate_vanishing_polynomial(layout.get_lane_range(), point);
    let weights: Vec<Fp> =
        get_mask_shifts(layout.lanes, threshold).into_iter().map(|shift| vanishing * point.pow(shift)).collect();
    let layout = Layout { row_count: layout.row_count / weights.len().max(1), degree: 2 * layout.degree, ..layout };
    Tensor::from_fn(layout, |tile, plane, row| {
        dot_product(&weights, &randomness.get_plane(tile, plane)[row * weights.len()..][..weights.len()])
    })
}

#[cfg(test)]
mod tests {
    use qpost_protocol::{ServerId, ServerSet};

    use super::*;
    use crate::memory::{Action, MemoryNetwork};

    #[test]
    fn coin_mask_has_more_unknowns_than_the_honest_servers_open() {
        for (server_count, lanes) in [(10, 1), (20, 1), (20, 3), (60, 4), (500, 32), (500, 75), (1000, 150)] {
            let (servers, threshold): (ServerSet, _) = ((0..server_count).map(ServerId).collect(), server_count / 5);
            let task = request_coin_mask(servers.len(), lanes).describe_task(&servers, threshold.into());
            // Each sharing of an honest dealer keeps `lanes` unknown coefficients.
            let unknown_count = (task.min_dealer_count - usize::from(threshold)) * task.sharing_count * lanes;
            assert!(unknown_count >= CHALLENGE_COUNT * servers.len(), "{server_count} servers, {lanes} lanes");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn verification_fails_among_servers_that_another_transcript_could_match() {
        // Of 13 servers, two groups of 7 can have only the 2 cheaters in common, and 7 are a product quorum.
        for (live_count, is_verified) in [(7, false), (8, true)] {
            let (servers, mut network) = ((0..13).map(ServerId).collect(), MemoryNetwork::new(1));
            network.set_interceptor(
                move |envelope| if envelope.sender.0 < live_count { Action::Deliver } else { Action::Drop },
            );
            let protocol = async |session: &mut _| {
                reshare_and_verify(session, Step::Input, [Request::randomize([1, 1, 1], 1)]).await
            };
            let results = network.run_attempt(&servers, ServerId(0), 2, protocol).await;
            assert_eq!(results[&ServerId(0)].is_ok(), is_verified, "{live_count} live servers");
        }
    }

    /// The leader extends the Merkle paths of servers 10 to 19, which gives them a second coin.
    #[tokio::test(start_paused = true)]
    async fn two_coins_cannot_both_open_the_masked_syndromes() {
        let (servers, mut network): (ServerSet, _) = ((0..20).map(ServerId).collect(), MemoryNetwork::new(1));
        network.set_interceptor(|envelope| {
            if envelope.step == Step::Coin && envelope.receiver.0 >= 10 {
                envelope.payload.extend([7; 16]);
            }
            Action::Deliver
        });
        let protocol =
            async |session: &mut _| reshare_and_verify(session, Step::Input, [Request::randomize([1, 1, 1], 1)]).await;
        network.run_attempt(&servers, ServerId(0), 4, protocol).await;
        let sent_bytes = network.get_sent_bytes();
        let count_senders = |step| servers.iter().filter(|&id| sent_bytes.contains_key(&(id, step))).count();
        assert_eq!((count_senders(Step::DegreeCheck), count_senders(Step::SyndromeCheck)), (20, 0));
    }
}
