//! Resharing: degree reduction, transposition and a change of membership in one exchange.

use std::ops::Range;
use std::sync::Arc;

use qpost_field::{Fp, Matrix, compute_interpolation_matrix, get_lane_point, get_party_point};
use qpost_protocol::codec::hash_value;
use qpost_protocol::parameters::get_dealer_quorum;
use qpost_protocol::{ServerId, ServerSet};

use crate::coin::Coin;
use crate::dealing::{Part, exchange_dealings};
use crate::locate::DigestMask;
use crate::merge::Merge;
use crate::quorum::Quorum;
use crate::slices::{Reshared, deal_in_slices};
use crate::{Channel, Layout, MpcError, Session, Step, Tensor};

/// What the next verification establishes about the dealings of a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Checks {
    None,
    /// Each dealing has the right degree.
    Degree,
    /// In addition, the dealt values are the dealers' shares of the source.
    DegreeAndSyndromes,
    /// Like `DegreeAndSyndromes` for a source from clients, whose syndromes do not fail the verification.
    DegreeAndInputSyndromes,
}

#[derive(Clone, Copy)]
pub(crate) enum Operation {
    /// Transposes a tensor of this layout.
    Transpose(Layout),
    /// Creates a jointly random tensor of this shape.
    Randomize([usize; 3]),
}

/// One tensor to produce in a [`reshare`] exchange.
pub struct Request {
    operation: Operation,
    /// This server's shares of the source, or of each component of `merge`. Empty if it has none.
    sources: Vec<Tensor>,
    merge: Option<Merge>,
    holders: Option<ServerSet>,
    first_lane: usize,
    lanes: usize,
    is_public: bool,
    checks: Checks,
}

impl Request {
    /// Turns `source`, `[a, b; c]` of any degree, into `[a, c; b]` with `lanes` lanes and degree
    /// `threshold + lanes - 1`. Needs `source degree + 1 + threshold` dealers.
    pub fn transpose(source: Tensor, lanes: usize) -> Self {
        Self::from_operation(Operation::Transpose(source.get_layout()), Some(source), lanes)
    }

    /// Like [`Request::transpose`], for a tensor of `layout` that only `holders` have shares of. A holder
    /// whose `source` is `None` receives as usual, but deals nothing in this exchange.
    pub fn transpose_from(holders: ServerSet, layout: Layout, source: Option<Tensor>, lanes: usize) -> Self {
        let source = source.filter(|source| source.get_layout() == layout);
        Self { holders: Some(holders), ..Self::from_operation(Operation::Transpose(layout), source, lanes) }
    }

    /// Like [`Request::transpose_from`], for the merged source of `components`, which is empty if this server has none.
    ///
    /// It needs the dealers of one component. Unless those exceed the merged degree, the caller must test the result with
    /// [`Reshared::is_complete`] and [`Reshared::is_determined_by`].
    pub(crate) fn transpose_merged(holders: ServerSet, merge: Merge, components: Vec<Tensor>, lanes: usize) -> Self {
        let request = Self::transpose_from(holders, merge.get_layout(), None, lanes);
        Self { sources: components, merge: Some(merge).filter(|merge| merge.component_count > 1), ..request }
    }

    /// Creates a uniformly random tensor of `[planes, rows, columns]` that no `threshold` servers know.
    pub fn randomize(shape: [usize; 3], lanes: usize) -> Self {
        Self::from_operation(Operation::Randomize(shape), None, lanes).with_checks(Checks::Degree)
    }

    fn from_operation(operation: Operation, source: Option<Tensor>, lanes: usize) -> Self {
        let checks = Checks::DegreeAndSyndromes;
        let (sources, lanes) = (Vec::from_iter(source), lanes.max(1));
        Self { operation, sources, merge: None, holders: None, first_lane: 0, lanes, is_public: false, checks }
    }

    /// Exempts the request from verification, so that `source degree + 1` dealers suffice. A dealer can
    /// then alter the result undetected: the result's consumer must authenticate it.
    pub fn without_checks(self) -> Self {
        self.with_checks(Checks::None)
    }

    pub(crate) fn with_checks(self, checks: Checks) -> Self {
        Self { checks, ..self }
    }

    /// Sets the result's [`Layout::first_lane`].
    pub(crate) fn with_first_lane(self, first_lane: usize) -> Self {
        Self { first_lane, ..self }
    }

    /// Deals without random points, which gives degree `lanes - 1` and reveals the source.
    pub(crate) fn without_privacy(self) -> Self {
        Self { is_public: true, ..self }
    }

    /// Returns the indices of the result's lane points, unless it is exempt from verification.
    pub(crate) fn get_verified_lanes(&self) -> Option<Range<usize>> {
        (self.checks != Checks::None).then_some(self.first_lane..self.first_lane + self.lanes)
    }

    fn get_output_layout(&self, threshold: usize) -> Layout {
        let shape = match self.operation {
            Operation::Transpose(source) => [source.plane_count, source.column_count, source.row_count],
            Operation::Randomize(shape) => shape,
        };
        let degree = self.lanes - 1 + if self.is_public { 0 } else { threshold };
        Layout { first_lane: self.first_lane, ..Layout::new(shape, self.lanes, degree) }
    }

    /// Returns what each dealer has to deal, without the secrets.
    pub(crate) fn describe_task(&self, participants: &ServerSet, threshold: usize) -> Task {
        let layout = self.get_output_layout(threshold);
        let (sharing_count, min_dealer_count) = match self.operation {
            Operation::Transpose(source) => (
                source.get_tile_count() * source.plane_count * layout.get_tile_count(),
                get_dealer_quorum(
                    if self.checks == Checks::None { 0 } else { threshold },
                    self.merge.map_or(source, |merge| merge.first).degree,
                ),
            ),
            // A dealer quorum has `degree + 1` honest dealers, and yields that many sharings for each one dealt.
            Operation::Randomize(_) => {
                (layout.get_share_count().div_ceil(layout.degree + 1), get_dealer_quorum(threshold, layout.degree))
            }
        };
        let holders = self.holders.as_ref().unwrap_or(participants).clone();
        let Self { operation, checks, merge, .. } = *self;
        let (secrets, component_secrets) = (None, Vec::new());
        Task { operation, checks, layout, holders, min_dealer_count, sharing_count, secrets, merge, component_secrets }
    }

    pub(crate) fn into_task<C: Channel>(self, session: &mut Session<C>) -> Task {
        let task = self.describe_task(&session.config.participants, session.config.threshold);
        let pack_source = |source: &Tensor| pack_rows(source, self.lanes);
        let secrets = match (self.operation, self.merge) {
            (Operation::Transpose(_), Some(merge)) if !self.sources.is_empty() => {
                Some(pack_source(&merge.merge_components(&self.sources, session.get_own_point())))
            }
            (Operation::Transpose(_), _) => self.sources.first().map(pack_source),
            (Operation::Randomize(_), _) => {
                Some((0..task.sharing_count * self.lanes).map(|_| Fp::random(&mut session.rng)).collect())
            }
        };
        Task { secrets, component_secrets: self.sources.iter().skip(1).map(pack_source).collect(), ..task }
    }
}

/// The sharings that each of some servers deals: all those of a request, a slice of them, or witnesses.
#[derive(Clone)]
pub(crate) struct Task {
    pub operation: Operation,
    pub checks: Checks,
    /// The layout of the request's result.
    pub layout: Layout,
    /// The servers that may deal.
    pub holders: ServerSet,
    pub min_dealer_count: usize,
    pub sharing_count: usize,
    /// This server's secrets: `layout.lanes` for each sharing in turn.
    pub secrets: Option<Vec<Fp>>,
    pub merge: Option<Merge>,
    /// Like `secrets`, for each component of `merge` but the first.
    pub component_secrets: Vec<Vec<Fp>>,
}

impl Task {
    /// Returns the layout of the tensor to reshare, if there is one.
    pub fn get_source_layout(&self) -> Option<Layout> {
        self.operation.get_source_layout()
    }

    fn describe_part(&self) -> Part {
        Part {
            first_lane: self.layout.first_lane,
            lanes: self.layout.lanes,
            seeded_count: self.layout.degree + 1 - self.layout.lanes,
            sharing_count: self.sharing_count,
            holders: self.holders.clone(),
            min_dealer_count: self.min_dealer_count,
        }
    }
}

impl Operation {
    fn get_source_layout(self) -> Option<Layout> {
        match self {
            Self::Transpose(source) => Some(source),
            Self::Randomize(_) => None,
        }
    }
}

/// Packs the rows of `source` into `lanes` lanes. Sharings are ordered by source tile, plane and output tile.
fn pack_rows(source: &Tensor, lanes: usize) -> Vec<Fp> {
    let mut secrets = Vec::with_capacity(source.get_shares().len());
    for plane in source.get_shares().chunks(source.get_layout().row_count.max(1)) {
        secrets.extend_from_slice(plane);
        secrets.resize(secrets.len().next_multiple_of(lanes), Fp::ZERO);
    }
    secrets
}

/// Arranges `outputs`, which has one row per lane of `source` and one column per sharing, as a tensor of `layout`.
pub(crate) fn arrange_outputs(outputs: &Matrix, source: Layout, layout: Layout) -> Tensor {
    let tile_count = layout.get_tile_count();
    Tensor::from_fn(layout, |tile, plane, row| {
        outputs[(row % source.lanes, (row / source.lanes * layout.plane_count + plane) * tile_count + tile)]
    })
}

/// Interpolates the `shares` of each sharing, one row per dealer, to the points of `lanes`.
pub(crate) fn interpolate_rows<'a>(shares: impl Iterator<Item = (ServerId, &'a [Fp])>, lanes: Range<usize>) -> Matrix {
    let (points, rows): (Vec<Fp>, Vec<&[Fp]>) = shares.map(|(dealer, row)| (get_party_point(dealer.0), row)).unzip();
    let sharing_count = rows.first().map_or(0, |row| row.len());
    if sharing_count == 0 {
        return Matrix::zeros(lanes.len(), 0);
    }
    let shares = Matrix::from_vec(points.len(), sharing_count, rows.concat());
    compute_interpolation_matrix(&points, &Vec::from_iter(lanes.map(get_lane_point))).multiply(&shares)
}

/// The sharings that this server received for one request.
pub(crate) struct Dealings {
    pub operation: Operation,
    pub checks: Checks,
    /// The layout of the result.
    pub layout: Layout,
    pub dealers: ServerSet,
    /// The dealers that the request needs.
    pub min_dealer_count: usize,
    /// One row per dealer, and one column per sharing.
    pub shares: Matrix,
    /// The mask of the exchange, unless these dealings are derived from others and enter no digest.
    pub mask: Option<Arc<DigestMask>>,
    /// The challenges of location. A cheating leader can predict them, so no verification uses them.
    pub coin: Coin,
}

impl Dealings {
    /// Iterates over the shares from each dealer.
    pub fn iter_shares(&self) -> impl Iterator<Item = &[Fp]> {
        (0..self.shares.row_count()).map(|index| self.shares.row(index))
    }

    /// Returns the layout of the tensor that was reshared, if there was one.
    pub fn get_source_layout(&self) -> Option<Layout> {
        self.operation.get_source_layout()
    }

    /// Computes the result of the request.
    pub fn combine_all(&self) -> Tensor {
        self.combine_dealers(&self.dealers)
    }

    /// Computes the result from the dealings of `dealers`, a subset that meets the request's quorum.
    pub fn combine_dealers(&self, dealers: &ServerSet) -> Tensor {
        let layout = self.layout;
        let Some(source) = self.get_source_layout() else {
            // Every square submatrix of an interpolation matrix is invertible, so the honest dealers
            // alone make the outputs uniform.
            let outputs = self.interpolate_lanes(dealers, dealers.len(), 0..layout.degree + 1);
            let mut shares = outputs.into_vec().into_iter();
            return Tensor::from_fn(layout, |_, _, _| shares.next().unwrap_or_default());
        };
        let outputs = self.interpolate_lanes(dealers, source.degree + 1, source.get_used_lanes());
        arrange_outputs(&outputs, source, layout)
    }

    /// Interpolates from the first `dealer_count` of `dealers` to the points of `lanes`.
    fn interpolate_lanes(&self, dealers: &ServerSet, dealer_count: usize, lanes: Range<usize>) -> Matrix {
        let shares = self.dealers.iter().zip(self.iter_shares()).filter(|&(dealer, _)| dealers.contains(dealer));
        interpolate_rows(shares.take(dealer_count), lanes)
    }
}

/// Runs `requests` in one exchange, in which every holder deals every sharing.
pub(crate) async fn deal_requests<C: Channel>(
    session: &mut Session<C>,
    step: Step,
    requests: Vec<Request>,
) -> Result<Vec<Arc<Dealings>>, MpcError> {
    let tasks = requests.into_iter().map(|request| request.into_task(session)).collect();
    deal_tasks(session, step, tasks, Quorum::default()).await
}

/// Runs `tasks` in one exchange whose dealers also meet `quorum`, and registers their dealings for the
/// next verification.
pub(crate) async fn deal_tasks<C: Channel>(
    session: &mut Session<C>,
    step: Step,
    mut tasks: Vec<Task>,
    quorum: Quorum,
) -> Result<Vec<Arc<Dealings>>, MpcError> {
    session.require_running()?;
    // The mask is one random sharing with at least the degree of every task.
    let threshold = session.config.threshold;
    let degree = tasks.iter().map(|task| task.layout.degree).fold(threshold, usize::max);
    let holders = tasks.iter().fold(ServerSet::default(), |holders, task| holders.union(&task.holders));
    let lanes = degree + 1 - threshold;
    let mask_part =
        Part { first_lane: 0, lanes, seeded_count: threshold, sharing_count: 1, holders, min_dealer_count: 0 };
    let parts: Vec<Part> = [mask_part].into_iter().chain(tasks.iter().map(Task::describe_part)).collect();
    let arrange_secrets = |task: &mut Task| {
        Some(Matrix::from_vec(task.sharing_count, task.layout.lanes, task.secrets.take()?).transpose())
    };
    let mask_secrets = Some(Matrix::from_fn(lanes, 1, |_, _| Fp::random(&mut session.rng)));
    let secrets = [mask_secrets].into_iter().chain(tasks.iter_mut().map(arrange_secrets)).collect();
    let received = exchange_dealings(session, step, &parts, secrets, quorum).await;
    let mut received = session.abort_on_error(received)?.into_iter();

    let mask = received.next().map(|(dealers, shares)| {
        let coin = Coin(hash_value("mask location", &session.get_transcript()));
        Arc::new(DigestMask { degree, dealers, shares: shares.into_vec(), coin })
    });
    let wrap_dealings = |(index, (task, (dealers, shares))): (usize, (Task, _))| {
        let coin = Coin(hash_value("location", &(session.get_transcript(), index)));
        let Task { operation, checks, layout, min_dealer_count, .. } = task;
        Arc::new(Dealings { operation, checks, layout, dealers, min_dealer_count, shares, mask: mask.clone(), coin })
    };
    let dealings: Vec<_> = tasks.into_iter().zip(received).enumerate().map(wrap_dealings).collect();
    session.unverified.extend(dealings.iter().cloned());
    Ok(dealings)
}

/// Runs any number of `requests` with one message per pair of servers and one agreement. The results
/// are unverified until [`reshare_and_verify`](crate::reshare_and_verify) returns.
pub async fn reshare_all<C: Channel>(
    session: &mut Session<C>,
    step: Step,
    requests: Vec<Request>,
) -> Result<Vec<Tensor>, MpcError> {
    let results = deal_in_slices(session, step, requests).await?;
    let tensors = results.iter().map(Reshared::combine_all).collect();
    session.unwitnessed.extend(results.into_iter().filter(Reshared::needs_witnesses).map(Arc::new));
    Ok(tensors)
}

/// [`reshare_all`] for a fixed number of requests.
pub async fn reshare<C: Channel, const N: usize>(
    session: &mut Session<C>,
    step: Step,
    requests: [Request; N],
) -> Result<[Tensor; N], MpcError> {
    Ok(take_array(&mut reshare_all(session, step, requests.into()).await?))
}

/// Removes the last `N` of `results`, which has one entry per request.
pub(crate) fn take_array<T, const N: usize>(results: &mut Vec<T>) -> [T; N] {
    let mut tail = results.drain(results.len() - N..);
    std::array::from_fn(|_| tail.next().expect("the drained range has N entries"))
}

/// A computation of several exchanges that can share them with other computations.
pub(crate) trait Pipeline: Send {
    /// Returns the requests of the next exchange, or none once the computation is complete.
    fn create_requests(&mut self) -> Vec<Request>;
    /// Takes the results of those requests.
    fn accept_results(&mut self, results: Vec<Tensor>);
}

/// Runs `pipelines` to completion in as many exchanges as the longest needs.
pub(crate) async fn run_pipelines<C: Channel>(
    session: &mut Session<C>,
    step: Step,
    pipelines: &mut [&mut dyn Pipeline],
) -> Result<(), MpcError> {
    loop {
        let batches: Vec<Vec<Request>> = pipelines.iter_mut().map(|pipeline| pipeline.create_requests()).collect();
        let counts: Vec<usize> = batches.iter().map(Vec::len).collect();
        if counts.iter().all(|&count| count == 0) {
            return Ok(());
        }
        let mut results = reshare_all(session, step, batches.into_iter().flatten().collect()).await?.into_iter();
        for (pipeline, count) in pipelines.iter_mut().zip(counts).filter(|&(_, count)| count > 0) {
            pipeline.accept_results(results.by_ref().take(count).collect());
        }
    }
}
