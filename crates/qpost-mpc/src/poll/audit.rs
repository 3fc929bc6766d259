//! A check of the reply dealings that needs no all-to-all exchange, and trusts the leader for progress.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use qpost_field::{Fp, compute_parity_matrix, decode_elements, encode_elements};

use crate::inbox::Kind;
use crate::locate::Syndromes;
use crate::quorum::Quorum;
use crate::reshare::Dealings;
use crate::session::{Collection, get_server_points};
use crate::{Channel, Layout, MpcError, Session, Step, Tensor};

const PASSED: &[u8] = &[0; 4];
const FAILED: &[u8] = &[1; 4];

/// Sends the leader a share of one combination of all syndromes of `dealings`, which have equal lanes and
/// degrees. Returns whether the leader found a sharing of zero.
pub(super) async fn audit_dealings<C: Channel>(
    session: &mut Session<C>,
    dealings: &[Arc<Dealings>],
) -> Result<bool, MpcError> {
    let combinations: Vec<Tensor> = dealings.iter().filter_map(|each| Syndromes::compute_combination(each)).collect();
    let Some(layout) = combinations.first().map(Tensor::get_layout) else { return Ok(true) };
    let mut body = Vec::new();
    encode_elements(&[combinations.iter().map(|tensor| tensor.get_share(0, 0, 0)).sum()], &mut body);
    session.send_message(session.config.leader, Step::Audit, Kind::Report, &body);
    if session.is_leader() {
        let verdict = if collect_shares(session, layout).await? { PASSED } else { FAILED };
        session.broadcast_message(Step::Audit, Kind::Decision, verdict);
    }
    let has_passed = session.receive_decision(Step::Audit).await? == PASSED;
    session.finish_exchange(&has_passed);
    Ok(has_passed)
}

/// Returns whether the reported shares lie on a polynomial of `layout` that is zero in every lane.
async fn collect_shares<C: Channel>(session: &mut Session<C>, layout: Layout) -> Result<bool, MpcError> {
    let mut shares = BTreeMap::new();
    let accept = |sender, body: Bytes| match decode_elements(&body).as_deref() {
        Ok(&[share]) => shares.insert(sender, share).is_none(),
        _ => false,
    };
    let (mut collection, awaited) = (Collection::new(Step::Audit, Kind::Report), session.expected.clone());
    session.collect_messages(&mut collection, &Quorum::default(), &awaited, accept).await?;
    let points = [get_server_points(&collection.accepted), layout.list_lane_points()].concat();
    let values: Vec<Fp> = shares.into_values().chain(std::iter::repeat_n(Fp::ZERO, layout.lanes)).collect();
    Ok(compute_parity_matrix(&points, layout.degree).multiply_vector(&values).iter().all(|&value| value == Fp::ZERO))
}
