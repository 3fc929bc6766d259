//! Resharing of the polled cells, so that each sharing belongs to one client.

use qpost_field::Fp;
use qpost_protocol::parameters::{FETCH_CELLS, STORED_CELL_ELEMENTS, get_degree};
use qpost_protocol::reply::{ReplyFormat, ReplyKind};

use super::audit::audit_dealings;
use super::digits::DigitShares;
use super::plan::{PollIndex, PollPlan, WindowPlan};
use super::scan::ScannedReplies;
use crate::coin::Coin;
use crate::locate::{accuse_dealers, locate_wrong_values};
use crate::merge::Merge;
use crate::reshare::deal_requests;
use crate::slices::{Reshared, deal_in_slices, get_spare_count};
use crate::witness::exchange_witnesses;
use crate::{Channel, Layout, MpcError, Request, Session, Step, Tensor, balance_lanes};

/// Returns the most compact format that still opens after the loss of 20% of `live_count` servers,
/// or of 2 if that is more. With that surplus, a client can correct the wrong shares of 10%.
pub(crate) fn select_format(live_count: usize, threshold: usize) -> ReplyFormat {
    let max_lanes = live_count.saturating_sub(live_count.div_ceil(5).max(2) + threshold);
    let lanes = balance_lanes(STORED_CELL_ELEMENTS, max_lanes);
    ReplyFormat { kind: ReplyKind::Polls, degree: get_degree(threshold, lanes), lanes }
}

/// Returns the most compact format in which `live_count` servers can decode `threshold` wrong shares.
fn select_decodable_format(live_count: usize, threshold: usize) -> ReplyFormat {
    let lanes = balance_lanes(STORED_CELL_ELEMENTS, live_count.saturating_sub(3 * threshold).max(threshold / 2));
    ReplyFormat { kind: ReplyKind::Polls, degree: get_degree(threshold, lanes), lanes }
}

/// Returns the most lane sets whose merged replies `holder_count` holders can deal, with the usual spare dealers.
pub(crate) fn select_component_count(first: Layout, lane_set_count: usize, holder_count: usize) -> usize {
    let is_feasible = |&component_count: &usize| {
        let degree = Merge { first, component_count }.get_layout().degree;
        lane_set_count.is_multiple_of(component_count) && degree + get_spare_count(holder_count) < holder_count
    };
    (2..=lane_set_count).rev().find(is_feasible).unwrap_or(1)
}

/// Returns the layout of the scanned replies of one lane set of `window`.
fn get_source_layout(plan: &PollPlan, window: &WindowPlan, lane_set: usize) -> Layout {
    let shape = [window.reply_plane_count / plan.get_lane_set_count(), STORED_CELL_ELEMENTS, plan.code_lanes];
    Layout { first_lane: lane_set * plan.code_lanes, ..Layout::new(shape, plan.code_lanes, plan.get_reply_degree()) }
}

/// Returns the requests of each window in turn. Each covers the window's entry of `component_counts` lane sets.
fn create_requests(
    plan: &PollPlan,
    sources: &[Option<Vec<Fp>>],
    format: ReplyFormat,
    component_counts: &[usize],
) -> Vec<Request> {
    let mut requests = Vec::new();
    for (index, (window, &component_count)) in plan.windows.iter().zip(component_counts).enumerate() {
        let get_component = |lane_set: usize| {
            let layout = get_source_layout(plan, window, lane_set);
            let shares = sources.get(index)?.as_ref()?.chunks(layout.get_share_count()).nth(lane_set)?;
            Tensor::from_shares(layout, shares.to_vec())
        };
        for first_set in (0..plan.get_lane_set_count()).step_by(component_count) {
            let merge = Merge { first: get_source_layout(plan, window, first_set), component_count };
            let components: Option<Vec<Tensor>> = (first_set..first_set + component_count).map(get_component).collect();
            let (holders, components) = (window.holders.clone(), components.unwrap_or_default());
            requests.push(Request::transpose_merged(holders, merge, components, format.lanes).without_checks());
        }
    }
    requests
}

/// The outcome of dealing the replies in the compact format.
enum CompactOutcome {
    Passed(Vec<Tensor>),
    /// Too few holders have answered to determine or to check a merged source.
    TooFewDealers,
    FailedAudit,
}

async fn deal_compact_replies<C: Channel>(
    session: &mut Session<C>,
    requests: Vec<Request>,
) -> Result<CompactOutcome, MpcError> {
    let results = deal_in_slices(session, Step::PollReplies, requests).await?;
    if !results.iter().all(Reshared::is_complete) {
        return Ok(CompactOutcome::TooFewDealers);
    }
    let checked = exchange_witnesses(session, &results, Coin(session.get_transcript())).await?;
    Ok(if !results.iter().all(|result| result.is_determined_by(&session.latest_dealers)) {
        CompactOutcome::TooFewDealers
    } else if audit_dealings(session, &checked).await? {
        CompactOutcome::Passed(results.iter().map(Reshared::combine_all).collect())
    } else {
        CompactOutcome::FailedAudit
    })
}

/// Returns the format of the replies, and the result of each request of [`create_requests`].
///
/// Lane sets are merged if enough holders answer. The compact format has too little redundancy to locate a cheater.
/// After a failed audit, the cells are reshared again in a format that has enough, so that a cheater is either correct
/// or located.
async fn reshare_cells<C: Channel>(
    session: &mut Session<C>,
    plan: &PollPlan,
    live_count: usize,
    sources: &[Option<Vec<Fp>>],
) -> Result<(ReplyFormat, Vec<Tensor>), MpcError> {
    let format = select_format(live_count, plan.threshold);
    if plan.windows.is_empty() {
        return Ok((format, Vec::new()));
    }
    let select_count = |window: &WindowPlan| {
        let holder_count = window.holders.intersection(&session.latest_dealers).len();
        select_component_count(get_source_layout(plan, window, 0), plan.get_lane_set_count(), holder_count)
    };
    let (merged, unmerged) = (Vec::from_iter(plan.windows.iter().map(select_count)), vec![1; plan.windows.len()]);
    for component_counts in [&merged, &unmerged] {
        let outcome = deal_compact_replies(session, create_requests(plan, sources, format, component_counts)).await?;
        session.unverified.clear();
        match outcome {
            CompactOutcome::Passed(tensors) => return Ok((format, tensors)),
            CompactOutcome::TooFewDealers => continue,
            CompactOutcome::FailedAudit => break,
        }
    }

    let format = select_decodable_format(live_count, plan.threshold);
    let dealings = deal_requests(session, Step::PollReplies, create_requests(plan, sources, format, &unmerged)).await?;
    let participants = session.config.participants.clone();
    let error_sets = locate_wrong_values(session, &dealings, &participants).await?;
    accuse_dealers(session, &error_sets);
    let tensors = (dealings.iter().zip(&error_sets))
        .map(|(dealings, error_sets)| dealings.combine_dealers(&dealings.select_correct_dealers(error_sets)));
    Ok((format, tensors.collect()))
}

/// Reshares the polled cells. Returns their format, and this server's unpadded share of the reply to
/// each fetch of `plan`.
///
/// The holders of each window deal, and `2t + 3k - 2` of them suffice. A participant that passes
/// `None` for `scanned` deals nothing, but receives as usual.
pub async fn reshare_replies<C: Channel>(
    session: &mut Session<C>,
    plan: &PollPlan,
    digits: &DigitShares,
    scanned: Option<ScannedReplies>,
) -> Result<(ReplyFormat, Vec<Vec<Fp>>), MpcError> {
    let sources = scanned.map_or_else(Vec::new, |scanned| scanned.windows);
    let result = reshare_cells(session, plan, digits.dealer_count, &sources).await;
    let (format, tensors) = session.abort_on_error(result)?;

    let rows_per_cell = STORED_CELL_ELEMENTS.div_ceil(format.lanes);
    let mut replies = vec![vec![Fp::ZERO; FETCH_CELLS * rows_per_cell]; plan.layouts.len()];
    // The tensor and the first row of each lane set of each window in turn.
    let lane_sets: Vec<(&Tensor, usize)> = (tensors.iter())
        .flat_map(|tensor| (0..tensor.get_layout().row_count).step_by(plan.code_lanes).map(move |row| (tensor, row)))
        .collect();
    for (window, lane_sets) in plan.windows.iter().zip(lane_sets.chunks(plan.get_lane_set_count())) {
        for (batch, &plane) in plan.batches[window.batches.clone()].iter().zip(&window.reply_planes) {
            let (tensor, first_row) = lane_sets[batch.get_lane_set()];
            let plane = plane % tensor.get_layout().plane_count;
            for (lane, &entry) in batch.polls.iter().enumerate() {
                let Some(PollIndex { fetch, poll }) = entry else { continue };
                for (tile, share) in replies[fetch][poll * rows_per_cell..][..rows_per_cell].iter_mut().enumerate() {
                    *share = tensor.get_share(tile, plane, first_row + lane);
                }
            }
        }
    }
    Ok((format, replies))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn format_leaves_slack_at_every_size() {
        for server_count in 10..=1000 {
            let live_count = server_count * 6 / 10;
            assert!(select_format(live_count, server_count / 5).degree + 1 + live_count / 5 <= live_count);
        }
        assert_eq!(select_format(500, 100), ReplyFormat { kind: ReplyKind::Polls, degree: 380, lanes: 281 });
    }
}
