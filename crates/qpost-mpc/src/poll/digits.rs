//! Resharing of the row digits from the clients' sharings to the lanes of the dropbox code.

use std::collections::BTreeSet;
use std::sync::Arc;

use qpost_field::{Fp, Matrix};
use qpost_protocol::parameters::{FETCH_CELLS, get_dealer_quorum};
use qpost_protocol::poll::{DIGIT_ELEMENTS, DigitLayout};
use qpost_protocol::{ServerId, ServerSet};

use super::plan::{Batch, PollIndex, PollPlan};
use crate::coin::{CHALLENGE_COUNT, Coin, draw_coin};
use crate::error::require_argument;
use crate::locate::{Syndromes, locate_wrong_values};
use crate::quorum::Quorum;
use crate::reshare::{Dealings, deal_requests, take_array};
use crate::slices::{Reshared, deal_in_slices};
use crate::verify::{CheckSums, request_coin_mask, verify_degrees};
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
///
/// `digit_shares` has this server's `FetchShare::digit_shares` for each fetch of the plan. A
/// participant that passes `None` deals nothing, but receives as usual.
pub async fn share_digits<C: Channel>(
    session: &mut Session<C>,
    plan: &PollPlan,
    digit_shares: Option<&[&[Fp]]>,
) -> Result<DigitShares, MpcError> {
    let result = run_digit_exchanges(session, plan, digit_shares).await;
    session.abort_on_error(result)
}

async fn run_digit_exchanges<C: Channel>(
    session: &mut Session<C>,
    plan: &PollPlan,
    digit_shares: Option<&[&[Fp]]>,
) -> Result<DigitShares, MpcError> {
    let expected_lengths = plan.layouts.iter().map(|layout| FETCH_CELLS * layout.get_rows_per_poll());
    let has_valid_lengths = digit_shares.is_none_or(|all| all.iter().map(|shares| shares.len()).eq(expected_lengths));
    require_argument(has_valid_lengths, "digit_shares must match the layout of each fetch of the plan")?;
    require_argument(plan.threshold == session.config.threshold, "the plan must have the session's threshold")?;
    session.extend_transcript(plan);

    let layouts: BTreeSet<DigitLayout> = plan.batches.iter().map(|batch| batch.layout).collect();
    let participants = session.config.participants.clone();
    let create_requests = || {
        let mask = Request::randomize([1, CHALLENGE_COUNT, plan.code_lanes], plan.code_lanes).without_checks();
        let digits = layouts.iter().map(|&layout| request_digits(plan, layout, &participants, digit_shares));
        [request_coin_mask(participants.len(), plan.code_lanes)].into_iter().chain(digits).chain([mask]).collect()
    };
    let tensors = reshare_digits(session, create_requests).await?;

    let mut shares = Matrix::zeros(plan.batches.len(), DIGIT_ELEMENTS);
    // The first tensor is the coin mask.
    for (&layout, digits) in layouts.iter().zip(&tensors[1..]) {
        for (plane, (batch_index, _)) in iter_batches(plan, layout).enumerate() {
            shares.row_mut(batch_index).copy_from_slice(digits.get_plane(0, plane));
        }
    }
    Ok(DigitShares { own_id: session.config.own_id, dealer_count: session.latest_dealers.len(), shares })
}

/// Returns the result of each request but the last, which is the mask of the degree check.
///
/// Slices have too few dealers to correct a wrong value, so after a nonzero syndrome every server deals
/// everything. The value is the fault of its dealer or of a client, so the dealer is dropped but not accused.
async fn reshare_digits<C: Channel>(
    session: &mut Session<C>,
    create_requests: impl Fn() -> Vec<Request>,
) -> Result<Vec<Tensor>, MpcError> {
    let mut results = deal_in_slices(session, Step::PollDigits, create_requests()).await?;
    let [mask] = take_array(&mut results);
    let checked = exchange_witnesses(session, &results, Coin(session.get_transcript())).await?;
    let dealings: Vec<_> = results.iter().flat_map(Reshared::list_dealings).collect();
    if verify_dealings(session, &dealings, &checked, &mask.combine_all()).await? {
        return Ok(results.iter().map(Reshared::combine_all).collect());
    }
    drop((results, checked, dealings));

    let mut dealings = deal_requests(session, Step::PollDigits, create_requests()).await?;
    let [mask] = take_array(&mut dealings);
    verify_dealings(session, &dealings, &[], &mask.combine_all()).await?;
    let participants = session.config.participants.clone();
    let error_sets = locate_wrong_values(session, &dealings, &participants).await?;
    let tensors = (dealings.iter().zip(&error_sets))
        .map(|(dealings, error_sets)| dealings.combine_dealers(&dealings.select_correct_dealers(error_sets)));
    Ok(tensors.collect())
}

fn iter_batches(plan: &PollPlan, layout: DigitLayout) -> impl Iterator<Item = (usize, &Batch)> {
    plan.batches.iter().enumerate().filter(move |(_, batch)| batch.layout == layout)
}

/// Requests the transposition of `[batch, column; digit]` for the batches that have `layout`.
fn request_digits(
    plan: &PollPlan,
    layout: DigitLayout,
    participants: &ServerSet,
    digit_shares: Option<&[&[Fp]]>,
) -> Request {
    let batches: Vec<&Batch> = iter_batches(plan, layout).map(|(_, batch)| batch).collect();
    let source_layout = Layout::new([batches.len(), plan.code_lanes, DIGIT_ELEMENTS], layout.lanes, layout.degree);
    let rows_per_poll = layout.get_rows_per_poll();
    let source = digit_shares.map(|digit_shares| {
        Tensor::from_fn(source_layout, |tile, batch, lane| match batches[batch].polls[lane] {
            Some(PollIndex { fetch, poll }) => digit_shares[fetch][poll * rows_per_poll + tile],
            None => Fp::ZERO,
        })
    });
    Request::transpose_from(participants.clone(), source_layout, source, plan.code_lanes).without_checks()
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
    let (participants, layout) = (session.config.participants.clone(), mask.get_layout());
    let quorum = Quorum::from_count(&participants, get_dealer_quorum(session.config.threshold, layout.degree));
    let coin = draw_coin(session, &quorum).await?;
    let sums = CheckSums::from_dealings(dealings, layout, session.get_own_point(), coin);
    let syndromes: Vec<Tensor> = checked.iter().filter_map(|each| Syndromes::compute_combination(each)).collect();
    let syndromes = verify_degrees(session, &sums, mask, &Vec::from_iter(&syndromes)).await?;
    Ok(syndromes.iter().all(OpenedTensor::is_zero))
}
