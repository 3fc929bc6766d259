//! The layer: one reshare whose results each receiver has verified itself.
#![allow(dead_code, unused_imports)]

mod inputs;
mod shared;

use qpost_field::Matrix;
use qpost_protocol::ServerSet;

pub(crate) use self::inputs::{ClientInputs, run_input_layer};
pub use self::shared::Shared;
use crate::coin::Coin;
use crate::open::{OpenedTensor, open_from};
use crate::quorum::Quorum;
pub(crate) use crate::reshare::take_array;
use crate::reshare::{Checks, deal_requests};
pub(crate) use crate::verify::build_zero_mask;
use crate::verify::verify_layer;
use crate::{Channel, Layout, MpcError, Session, Step, Tensor};

/// One tensor to produce in a layer.
pub struct Request(crate::Request);

impl Request {
    /// Turns `source`, `[a, b; c]` of any degree, into `[a, c; b]` with `lanes` lanes and degree
    /// `threshold + lanes - 1`. Needs `source degree + 1 + threshold` dealers.
    pub fn transpose(source: Shared, lanes: usize) -> Self {
        let (holders, layout) = (source.get_holders().clone(), source.get_layout());
        Self(crate::Request::transpose_from(holders, layout, source.into_held(), lanes))
    }

    /// Creates a uniformly random tensor of `[planes, rows, columns]` that no `threshold` servers know.
    pub fn randomize(shape: [usize; 3], lanes: usize) -> Self {
        Self(crate::Request::randomize(shape, lanes))
    }

    /// Verifies only the degree, so that `source degree + 1` dealers suffice. A dealer can then add an error to the
    /// result: the caller must check its values before it opens or stores anything that depends on them.
    pub fn defer_value_check(self) -> Self {
        Self(self.0.with_checks(Checks::Degree))
    }

    /// Sets the result's [`Layout::first_lane`].
    pub fn with_first_lane(self, first_lane: usize) -> Self {
        Self(self.0.with_first_lane(first_lane))
    }
}

/// Requests the random sharings from which [`build_zero_mask`] builds a mask of `shape`.
pub(crate) fn request_zero_mask(shape: [usize; 3], lanes: usize, threshold: usize) -> Request {
    Request(crate::verify::request_zero_mask(shape, lanes, threshold))
}

/// The sharings from which the result of one request is computed.
pub(crate) struct Dealings {
    pub dealers: ServerSet,
    /// One row per dealer, and one column per sharing. Sharings are ordered by source tile, plane and result tile.
    pub shares: Matrix,
}

/// The outcome of a layer.
pub(crate) struct Layer {
    /// The result of each request.
    pub results: Vec<Shared>,
    /// The dealers of each request.
    pub dealers: Vec<ServerSet>,
    /// The dealings of each request.
    pub dealings: Vec<Shared<Dealings>>,
    /// A coin that no dealer could predict. The leader can choose among several.
    pub coin: Coin,
}

/// Runs `requests` in one layer, and returns their results.
pub async fn run_layer<C: Channel, const N: usize>(
    session: &mut Session<C>,
    step: Step,
    requests: [Request; N],
) -> Result<[Shared; N], MpcError> {
    Ok(take_array(&mut run_requests(session, step, requests.into()).await?.results))
}

/// Runs any number of `requests` in one layer.
pub(crate) async fn run_requests<C: Channel>(
    session: &mut Session<C>,
    step: Step,
    requests: Vec<Request>,
) -> Result<Layer, MpcError> {
    let layer = try_requests(session, step, requests).await?;
    session.abort_on_error(layer.ok_or(MpcError::NonzeroSyndrome))
}

/// Like [`run_requests`], but returns `None` if a syndrome is nonzero.
async fn try_requests<C: Channel>(
    session: &mut Session<C>,
    step: Step,
    requests: Vec<Request>,
) -> Result<Option<Layer>, MpcError> {
    let verified = verify_layer(session, step, requests.into_iter().map(|request| request.0).collect()).await?;
    let holders = &session.config.participants;
    Ok(verified.map(|(all, coin)| Layer {
        results: all.iter().map(|each| Shared::new(each.layout, holders.clone(), Some(each.combine_all()))).collect(),
        dealers: all.iter().map(|each| each.dealers.clone()).collect(),
        dealings: (all.iter().map(|each| Dealings { dealers: each.dealers.clone(), shares: each.shares.clone() }))
            .map(|dealings| Shared::from_option(holders.clone(), Some(()), || ()).map(|()| dealings))
            .collect(),
        coin,
    }))
}

/// Reveals `tensors` to all participants, from at least `degree + 1 + threshold` consistent shares.
///
/// This reveals each whole polynomial. A product must be reshared or masked first.
pub async fn open<C: Channel, const N: usize>(
    session: &mut Session<C>,
    step: Step,
    tensors: [&Shared; N],
) -> Result<[OpenedTensor; N], MpcError> {
    Ok(take_array(&mut open_all(session, step, &tensors).await?))
}

/// [`open`] for any positive number of tensors.
pub(crate) async fn open_all<C: Channel>(
    session: &mut Session<C>,
    step: Step,
    tensors: &[&Shared],
) -> Result<Vec<OpenedTensor>, MpcError> {
    let layouts: Vec<Layout> = tensors.iter().map(|tensor| tensor.get_layout()).collect();
    let tensors = Shared::zip_all(tensors.iter().map(|&tensor| tensor.as_ref().map(Tensor::get_shares)));
    let (holders, shares) = (tensors.get_holders().clone(), tensors.into_held().map(|shares| shares.concat()));
    open_from(session, step, &holders, &layouts, shares.as_deref(), Quorum::default()).await
}

/// Turns each of `sources`, `[a, b; c]`, into `[a, c; b]` with the given lanes and degree `lanes - 1`, which reveals it.
pub(crate) async fn reveal_transposed<C: Channel>(
    session: &mut Session<C>,
    step: Step,
    sources: Vec<(Shared, usize)>,
) -> Result<Vec<Tensor>, MpcError> {
    let request_public = |(source, lanes)| Request(Request::transpose(source, lanes).0.without_privacy());
    let layer = run_requests(session, step, sources.into_iter().map(request_public).collect()).await?;
    Ok(layer.results.into_iter().filter_map(Shared::into_held).collect())
}

/// Endorses this server's transcript, and waits until so many servers have endorsed it that no other one can have as many.
pub(crate) async fn exchange_endorsements<C: Channel>(session: &mut Session<C>, step: Step) -> Result<(), MpcError> {
    let participants = session.config.participants.clone();
    let quorum = Quorum::from_count(&participants, (participants.len() + session.config.threshold) / 2 + 1);
    open_from(session, step, &participants, &[], Some(&[]), quorum).await.map(drop)
}
