//! Resharing of the row digits from the clients' sharings to the lanes of the dropbox code.

use std::collections::BTreeSet;

use qpost_field::{Fp, Matrix, dot_product};
use qpost_protocol::parameters::{FETCH_CELLS, get_dealer_quorum};
use qpost_protocol::poll::{DIGIT_ELEMENTS, DigitLayout};
use qpost_protocol::{ServerId, ServerSet};

use super::plan::{Batch, PollIndex, PollPlan};
use crate::coin::{CHALLENGE_COUNT, draw_challenges, draw_coin};
use crate::error::require_argument;
use crate::quorum::Quorum;
use crate::reshare::{deal_requests, take_array};
use crate::{Channel, Layout, MpcError, Request, Session, Step, Tensor, open};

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
    let participants = &session.config.participants;
    let mut requests: Vec<Request> =
        layouts.iter().map(|&layout| request_digits(plan, layout, participants, digit_shares)).collect();
    requests.push(Request::randomize([1, CHALLENGE_COUNT, plan.code_lanes], plan.code_lanes).without_checks());
    let mut dealings = deal_requests(session, Step::PollDigits, requests).await?;
    let [mask_dealings] = take_array(&mut dealings);

    let mut shares = Matrix::zeros(plan.batches.len(), DIGIT_ELEMENTS);
    for (&layout, dealings) in layouts.iter().zip(dealings) {
        let digits = dealings.combine_all();
        for (plane, (batch_index, _)) in iter_batches(plan, layout).enumerate() {
            shares.row_mut(batch_index).copy_from_slice(digits.get_plane(0, plane));
        }
    }
    verify_degree(session, shares.as_slice(), &mask_dealings.combine_all()).await?;
    Ok(DigitShares { own_id: session.config.own_id, dealer_count: mask_dealings.dealers.len(), shares })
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

/// Verifies that this server's `shares` lie on polynomials of the degree of `mask`.
///
/// Without this check, a dealer could offset one honest server's share of a high digit. The reply of
/// a colluding client in that batch would then reveal the server's shares of the low digit. The
/// session's general verification is unsuitable here, because it needs a product quorum.
async fn verify_degree<C: Channel>(session: &mut Session<C>, shares: &[Fp], mask: &Tensor) -> Result<(), MpcError> {
    let degree = mask.get_layout().degree;
    let quorum = Quorum::from_count(&session.config.participants, get_dealer_quorum(session.config.threshold, degree));
    let coin = draw_coin(session, &quorum).await?;
    let challenges = draw_challenges(&mut coin.create_stream("poll digits"), shares.len());
    // With `degree + 1` lanes, the opened values determine the whole polynomial.
    let layout = Layout::new([1, CHALLENGE_COUNT, degree + 1], degree + 1, degree);
    let masked_sums =
        Tensor::from_fn(layout, |_, _, index| dot_product(challenges.row(index), shares) + mask.get_share(0, 0, index));
    open(session, Step::DegreeCheck, [&masked_sums]).await.map(|_| ())
}
