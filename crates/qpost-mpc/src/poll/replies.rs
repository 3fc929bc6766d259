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
use crate::reshare::deal_requests;
use crate::slices::{Reshared, deal_in_slices};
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

fn create_requests(plan: &PollPlan, sources: &[Option<Vec<Fp>>], format: ReplyFormat) -> Vec<Request> {
    let request_window = |(index, window): (usize, &WindowPlan)| {
        let shape = [window.reply_plane_count, STORED_CELL_ELEMENTS, plan.code_lanes];
        let layout = Layout::new(shape, plan.code_lanes, plan.get_reply_degree());
        let source = sources.get(index).cloned().flatten().and_then(|shares| Tensor::from_shares(layout, shares));
        Request::transpose_from(window.holders.clone(), layout, source, format.lanes).without_checks()
    };
    plan.windows.iter().enumerate().map(request_window).collect()
}

/// Returns the format of the replies, and one tensor per window.
///
/// The compact format has too little redundancy to locate a cheater. After a failed audit, the cells are
/// reshared again in a format that has enough, so that a cheater is either correct or located.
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
    let results = deal_in_slices(session, Step::PollReplies, create_requests(plan, sources, format)).await?;
    let checked = exchange_witnesses(session, &results, Coin(session.get_transcript())).await?;
    if audit_dealings(session, &checked).await? {
        return Ok((format, results.iter().map(Reshared::combine_all).collect()));
    }
    drop((results, checked));
    session.unverified.clear();

    let format = select_decodable_format(live_count, plan.threshold);
    let dealings = deal_requests(session, Step::PollReplies, create_requests(plan, sources, format)).await?;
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
    for (window, tensor) in plan.windows.iter().zip(tensors) {
        for (batch, &plane) in plan.batches[window.batches.clone()].iter().zip(&window.reply_planes) {
            for (lane, &entry) in batch.polls.iter().enumerate() {
                let Some(PollIndex { fetch, poll }) = entry else { continue };
                for (tile, share) in replies[fetch][poll * rows_per_cell..][..rows_per_cell].iter_mut().enumerate() {
                    *share = tensor.get_share(tile, plane, lane);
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
