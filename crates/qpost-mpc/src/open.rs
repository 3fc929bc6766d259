//! Opening small tensors to all participants.

use std::collections::BTreeMap;

use bytes::Bytes;
use qpost_field::{
    Elements, Fp, Matrix, compute_interpolation_matrix, compute_parity_matrix, decode_elements, dot_product,
    encode_elements, locate_errors,
};
use qpost_protocol::parameters::get_dealer_quorum;
use qpost_protocol::{ServerId, ServerSet};
use rand_chacha::ChaCha20Rng;

use crate::inbox::Kind;
use crate::locate::{accuse_inconsistent_dealers, send_digests};
use crate::quorum::Quorum;
use crate::reshare::take_array;
use crate::session::select_servers;
use crate::session::{Collection, get_server_points};
use crate::{Channel, Layout, MpcError, Session, Step, Tensor};

/// The values of an opened tensor.
pub struct OpenedTensor {
    pub(crate) layout: Layout,
    /// One row per lane, and one column per sharing.
    pub(crate) values: Matrix,
}

impl OpenedTensor {
    /// Returns one value.
    pub fn get_value(&self, plane: usize, row: usize, column: usize) -> Fp {
        let Layout { plane_count, row_count, lanes, .. } = self.layout;
        self.values[(column % lanes, (column / lanes * plane_count + plane) * row_count + row)]
    }

    /// Returns the values of every column of one row.
    pub fn get_row(&self, plane: usize, row: usize) -> Vec<Fp> {
        (0..self.layout.column_count).map(|column| self.get_value(plane, row, column)).collect()
    }

    /// Returns whether every lane of every sharing is zero.
    pub fn is_zero(&self) -> bool {
        is_zero(&self.values)
    }
}

fn is_zero(matrix: &Matrix) -> bool {
    matrix.as_slice().iter().all(|&value| value == Fp::ZERO)
}

/// Reveals `tensors` to all participants, from at least `degree + 1 + threshold` consistent shares.
///
/// This reveals each whole polynomial. A product must be reshared or masked first.
pub async fn open<C: Channel, const N: usize>(
    session: &mut Session<C>,
    step: Step,
    tensors: [&Tensor; N],
) -> Result<[OpenedTensor; N], MpcError> {
    Ok(take_array(&mut open_all(session, step, &tensors, Quorum::default()).await?))
}

/// Like [`open`], and the servers with consistent shares must also meet `quorum`.
pub(crate) async fn open_all<C: Channel>(
    session: &mut Session<C>,
    step: Step,
    tensors: &[&Tensor],
    quorum: Quorum,
) -> Result<Vec<OpenedTensor>, MpcError> {
    let layouts: Vec<Layout> = tensors.iter().map(|tensor| tensor.get_layout()).collect();
    let shares: Vec<Fp> = tensors.iter().flat_map(|tensor| tensor.get_shares()).copied().collect();
    let holders = session.config.participants.clone();
    open_from(session, step, &holders, &layouts, Some(&shares), quorum).await
}

/// Opens tensors of `layouts` that only `holders` have shares of. `own_shares` are concatenated.
pub(crate) async fn open_from<C: Channel>(
    session: &mut Session<C>,
    step: Step,
    holders: &ServerSet,
    layouts: &[Layout],
    own_shares: Option<&[Fp]>,
    mut quorum: Quorum,
) -> Result<Vec<OpenedTensor>, MpcError> {
    session.require_running()?;
    let mut body = Vec::new();
    encode_elements(own_shares.unwrap_or_default(), &mut body);
    session.broadcast_message(step, Kind::Shares, &body);
    for layout in layouts {
        quorum.require_count(holders, get_dealer_quorum(session.config.threshold, layout.degree));
    }
    let opened = receive_opening(session, step, holders, layouts, &quorum).await;
    let opened = session.abort_on_error(opened)?;
    let values: Vec<Elements> = opened.iter().map(|tensor| tensor.values.as_slice().to_vec().into()).collect();
    session.finish_exchange(&values);
    Ok(opened)
}

async fn receive_opening<C: Channel>(
    session: &mut Session<C>,
    step: Step,
    holders: &ServerSet,
    layouts: &[Layout],
    quorum: &Quorum,
) -> Result<Vec<OpenedTensor>, MpcError> {
    let share_count: usize = layouts.iter().map(Layout::get_share_count).sum();
    let mut collection = Collection::new(step, Kind::Shares);
    let mut received = BTreeMap::new();
    // Once all dealings are verified, only a cheater sends a wrong share, and the first consistent quorum
    // suffices. Before that, the sender may be a dealer's victim, and needs the digests of all servers.
    let (is_verified, own_id) = (session.unverified.is_empty(), session.config.own_id);
    let all_expected = session.expected.intersection(holders);
    for awaited in is_verified.then(ServerSet::default).into_iter().chain([all_expected]) {
        let accept = |sender, body: Bytes| {
            let shares = decode_elements(&body).ok().filter(|shares| shares.len() == share_count);
            shares.filter(|_| holders.contains(sender)).map(|shares| received.insert(sender, shares)).is_some()
        };
        session.collect_messages(&mut collection, quorum, &awaited, accept).await?;
        let silent = awaited.difference(&collection.accepted.union(&collection.refused));
        session.expected = session.expected.difference(&silent);
        let mut consistent = collection.accepted.clone();
        let Some(opened) = decode_tensors(layouts, &received, &mut consistent, quorum, &mut session.rng) else {
            continue;
        };
        // A server whose own share is wrong must not use its shares any further.
        let inconsistent = collection.accepted.difference(&consistent);
        if inconsistent.contains(own_id) {
            break;
        }
        if is_verified {
            session.evidence.accused = session.evidence.accused.union(&inconsistent);
        } else {
            send_digests(session, &collection.accepted, &inconsistent);
        }
        return Ok(opened);
    }
    if !is_verified {
        send_digests(session, &collection.accepted, &collection.accepted);
        accuse_inconsistent_dealers(session, &collection.accepted).await;
    }
    Err(MpcError::InconsistentShares(step))
}

/// Removes the servers with wrong shares from `senders`, and interpolates if the rest meet `quorum`.
fn decode_tensors(
    layouts: &[Layout],
    received: &BTreeMap<ServerId, Vec<Fp>>,
    senders: &mut ServerSet,
    quorum: &Quorum,
    rng: &mut ChaCha20Rng,
) -> Option<Vec<OpenedTensor>> {
    let mut first_index = 0;
    let decode_tensor = |&layout: &Layout| {
        let share_count = layout.get_share_count();
        let range = first_index..first_index + share_count;
        first_index = range.end;
        let get_shares = |senders: &ServerSet| {
            let rows = received.iter().filter(|(sender, _)| senders.contains(**sender));
            Matrix::from_vec(
                senders.len(),
                share_count,
                rows.flat_map(|(_, row)| &row[range.clone()]).copied().collect(),
            )
        };
        loop {
            let (points, shares) = (get_server_points(senders), get_shares(senders));
            if is_zero(&compute_parity_matrix(&points, layout.degree).multiply(&shares)) {
                let basis_count = layout.degree + 1;
                let basis =
                    Matrix::from_vec(basis_count, share_count, shares.as_slice()[..basis_count * share_count].to_vec());
                let weights = compute_interpolation_matrix(&points[..basis_count], &layout.list_lane_points());
                return Some(OpenedTensor { layout, values: weights.multiply(&basis) });
            }
            let weights: Vec<Fp> = (0..share_count).map(|_| Fp::random(rng)).collect();
            let codeword: Vec<Fp> = (0..points.len()).map(|index| dot_product(shares.row(index), &weights)).collect();
            let errors = locate_errors(&points, &codeword, layout.degree).filter(|errors| !errors.is_empty())?;
            *senders = senders.difference(&select_servers(senders, &errors));
            if !quorum.is_met_by(senders) {
                return None;
            }
        }
    };
    layouts.iter().map(decode_tensor).collect()
}
