//! Resharing of the row digits from the clients' sharings to the lanes of the dropbox code.

use std::collections::BTreeSet;
use std::sync::Arc;

use qpost_field::{Fp, Matrix};
use qpost_protocol::ServerId;
use qpost_protocol::poll::{DIGIT_ELEMENTS, DigitLayout};

use super::inputs::{DigitInputs, DigitSharings};
use super::plan::{Batch, PollIndex, PollPlan};
use crate::coin::{CHALLENGE_COUNT, Coin};
use crate::error::require_argument;
use crate::locate::{Syndromes, accuse_dealers, locate_wrong_values};
use crate::reshare::{Dealings, deal_requests, take_array};
use crate::slices::{Reshared, deal_in_slices};
use crate::verify::{request_coin_mask, verify_dealing_degrees};
use crate::witness::exchange_witnesses;
use crate::{Channel, Layout, MpcError, OpenedTensor, Request, Session, Step, Tensor};

/// One server's shares of the digits of every batch.
pub struct DigitShares {
    pub(super) own_id: ServerId,
    /// The number of servers that dealt, on which all participants agree.
    pub(super) dealer_count: usize,
    /// One row per batch: the shares of the high digit, then those of the low digit.
    pub(super) shares: Matrix,
}

/// Reshares the digits of every batch of `plan`, and verifies the degree of the result.
pub async fn share_digits<C: Channel>(
    session: &mut Session<C>,
    plan: &PollPlan,
    inputs: DigitInputs,
) -> Result<DigitShares, MpcError> {
    let result = run_digit_exchanges(session, plan, inputs).await;
    session.abort_on_error(result)
}

async fn run_digit_exchanges<C: Channel>(
    session: &mut Session<C>,
    plan: &PollPlan,
    inputs: DigitInputs,
) -> Result<DigitShares, MpcError> {
    require_argument(plan.threshold == session.config.threshold, "the plan must have the session's threshold")?;
    session.extend_transcript(plan);

    let keys: BTreeSet<RequestKey> = plan.batches.iter().map(get_request_key).collect();
    let participant_count = session.config.participants.len();
    let create_requests = |sharings: &DigitSharings| {
        let mask = Request::randomize([1, CHALLENGE_COUNT, plan.code_lanes], plan.code_lanes).without_checks();
        let digits = keys.iter().map(|&key| request_digits(plan, key, sharings));
        [request_coin_mask(participant_count, plan.code_lanes)].into_iter().chain(digits).chain([mask]).collect()
    };
    let sharings = DigitSharings::new(plan, inputs)?;
    let tensors = reshare_digits(session, sharings, plan.code_lanes, create_requests).await?;

    let mut shares = Matrix::zeros(plan.batches.len(), DIGIT_ELEMENTS);
    // The first tensor is the coin mask.
    for (&key, digits) in keys.iter().zip(&tensors[1..]) {
        for (plane, (batch_index, _)) in iter_batches(plan, key).enumerate() {
            shares.row_mut(batch_index).copy_from_slice(digits.get_plane(0, plane));
        }
    }
    Ok(DigitShares { own_id: session.config.own_id, dealer_count: session.latest_dealers.len(), shares })
}

/// Returns the result of each request but the last, which is the mask of the degree check.
///
/// A nonzero syndrome is the fault of a dealer or of a client, so the clients' sharings are corrected first, as they
/// are without dealers. Then every server deals everything, and a value that is still wrong is its dealer's fault.
async fn reshare_digits<C: Channel>(
    session: &mut Session<C>,
    mut sharings: DigitSharings,
    lanes: usize,
    create_requests: impl Fn(&DigitSharings) -> Vec<Request>,
) -> Result<Vec<Tensor>, MpcError> {
    if sharings.has_dealers() {
        let mut results = deal_in_slices(session, Step::PollDigits, create_requests(&sharings)).await?;
        let [mask] = take_array(&mut results);
        let checked = exchange_witnesses(session, &results, Coin(session.get_transcript())).await?;
        let dealings: Vec<_> = results.iter().flat_map(Reshared::list_dealings).collect();
        if verify_dealings(session, &dealings, &checked, &mask.combine_all()).await? {
            return Ok(results.iter().map(Reshared::combine_all).collect());
        }
    }

    sharings.correct_shares(session, lanes).await?;
    let mut dealings = deal_requests(session, Step::PollDigits, create_requests(&sharings)).await?;
    let [mask] = take_array(&mut dealings);
    verify_dealings(session, &dealings, &[], &mask.combine_all()).await?;
    let participants = session.config.participants.clone();
    let error_sets = locate_wrong_values(session, &dealings, &participants).await?;
    accuse_dealers(session, &error_sets);
    let tensors = (dealings.iter().zip(&error_sets))
        .map(|(dealings, error_sets)| dealings.combine_dealers(&dealings.select_correct_dealers(error_sets)));
    Ok(tensors.collect())
}

/// The digit layout and the lane set, which the batches of one request have in common.
type RequestKey = (DigitLayout, usize);

fn get_request_key(batch: &Batch) -> RequestKey {
    (batch.layout, batch.get_lane_set())
}

fn iter_batches(plan: &PollPlan, key: RequestKey) -> impl Iterator<Item = (usize, &Batch)> {
    plan.batches.iter().enumerate().filter(move |(_, batch)| get_request_key(batch) == key)
}

/// Requests the transposition of `[batch, column; digit]` for the batches that have `key`.
fn request_digits(plan: &PollPlan, key @ (layout, lane_set): RequestKey, sharings: &DigitSharings) -> Request {
    let batches: Vec<&Batch> = iter_batches(plan, key).map(|(_, batch)| batch).collect();
    let source_layout = Layout::new([batches.len(), plan.code_lanes, DIGIT_ELEMENTS], layout.lanes, layout.degree);
    let rows_per_poll = layout.get_rows_per_poll();
    let source = sharings.select_shares(layout).map(|get_shares| {
        Tensor::from_fn(source_layout, |tile, batch, lane| match batches[batch].polls[lane] {
            Some(PollIndex { fetch, poll }) => get_shares(fetch)[poll * rows_per_poll + tile],
            None => Fp::ZERO,
        })
    });
    Request::transpose_from(sharings.get_dealers(layout), source_layout, source, plan.code_lanes)
        .without_checks()
        .with_first_lane(lane_set * plan.code_lanes)
}

/// Verifies that `dealings` have the degree of `mask`. Returns whether the syndromes of `checked` are zero.
///
/// Without the degree check, a dealer could offset one honest server's share of a high digit. The reply
/// of a colluding client in that batch would then reveal the server's shares of the low digit. The
/// session's general verification is unsuitable here, because it needs a product quorum.
async fn verify_dealings<C: Channel>(
    session: &mut Session<C>,
    dealings: &[Arc<Dealings>],
    checked: &[Arc<Dealings>],
    mask: &Tensor,
) -> Result<bool, MpcError> {
    let syndromes: Vec<Tensor> = checked.iter().filter_map(|each| Syndromes::compute_combination(each)).collect();
    let (_, syndromes) = verify_dealing_degrees(session, dealings, |_| syndromes, mask).await?;
    Ok(syndromes.iter().all(OpenedTensor::is_zero))
}
