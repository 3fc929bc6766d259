//! Resharing the clients' sharings into the grid, and finding the inconsistent ones.
//!
//! The source of these reshares comes from clients, so a nonzero syndrome may be the fault of a client or
//! of a dealer. It depends only on their errors and never on a cell, so it is safe to open.

use std::collections::BTreeSet;
use std::sync::Arc;

use qpost_field::{Fp, Matrix, compute_parity_matrix, locate_errors_from_syndromes, multiply_matrices};
use qpost_protocol::ServerSet;
use qpost_protocol::parameters::{CellLayout, get_dealer_quorum, get_degree};

use super::InputGroup;
use super::grid::{Grid, Slot};
use crate::coin::{CHALLENGE_COUNT, Coin, draw_challenges};
use crate::error::require_argument;
use crate::locate::{remove_dealers, select_servers};
use crate::open::{OpenedTensor, open};
use crate::quorum::Quorum;
use crate::reshare::{Checks, Dealings, Task, deal_tasks};
use crate::session::get_server_points;
use crate::slices::Reshared;
use crate::tensor::compute_lane_weights;
use crate::verify::reshare_and_verify_degrees;
use crate::{Channel, Layout, MpcError, Request, Session, Step, Tensor};

/// The slots of each lane whose syndromes one opening carries.
const DECODED_SLOTS_PER_LANE: usize = 2;

/// Returns one request for each nonempty group, which turns `[i, b; w]` into `[i, w; b]`. The slots of
/// other groups are zero.
pub(super) fn create_requests(
    groups: Vec<InputGroup>,
    grid: Grid,
    mut slots: &[Slot],
    cell_layout: CellLayout,
) -> Result<Vec<Request>, MpcError> {
    let shape = [grid.input_plane_count, grid.block_count, cell_layout.get_element_count()];
    let create_request = |group: InputGroup| {
        require_argument(group.lanes > 0, "the lanes of an input group must be positive")?;
        let layout = Layout::new(shape, group.lanes, get_degree(group.threshold, group.lanes));
        let group_slots;
        (group_slots, slots) = slots.split_at(group.submission_count);
        let source = group.shares.map(|shares| arrange_shares(&shares, group_slots, layout)).transpose()?;
        Ok(Request::transpose_from(group.dealers, layout, source, grid.lanes)
            .with_checks(Checks::DegreeAndInputSyndromes))
    };
    groups.into_iter().filter(|group| group.submission_count > 0).map(create_request).collect()
}

fn arrange_shares(shares: &[Vec<Fp>], slots: &[Slot], layout: Layout) -> Result<Tensor, MpcError> {
    let is_valid = shares.len() == slots.len() && shares.iter().all(|share| share.len() == layout.get_tile_count());
    require_argument(is_valid, "shares must have submission_count entries, each with one element per row of a cell")?;
    let mut source = Tensor::zeros(layout);
    for (share, slot) in shares.iter().zip(slots) {
        for (tile, &value) in share.iter().enumerate() {
            source.get_plane_mut(tile, slot.plane)[slot.block] = value;
        }
    }
    Ok(source)
}

/// The dealings of one input group.
struct Group {
    dealings: Arc<Dealings>,
    degree: usize,
    /// The dealers that have not been dropped. They always meet the dealer quorum.
    dealers: ServerSet,
}

impl Group {
    /// Returns a random combination of the rows of each cell, with one row per remaining dealer. Its
    /// columns are ordered by challenge, plane and tile.
    fn compress_cells(&self, coin: Coin, group_index: usize) -> Matrix {
        let Dealings { layout, dealers, shares, .. } = &*self.dealings;
        let width = layout.plane_count * layout.get_tile_count();
        let row_count = shares.column_count() / width;
        let weights = draw_challenges(&mut coin.create_stream(&format!("input rows {group_index}")), row_count);
        let mut digests = Matrix::zeros(self.dealers.len(), CHALLENGE_COUNT * width);
        for (output_index, (index, _)) in
            dealers.iter().enumerate().filter(|&(_, id)| self.dealers.contains(id)).enumerate()
        {
            let output = digests.row_mut(output_index);
            multiply_matrices(weights.as_slice(), shares.row(index), output, CHALLENGE_COUNT, row_count, width);
        }
        digests
    }

    fn compute_parity(&self) -> Matrix {
        compute_parity_matrix(&get_server_points(&self.dealers), self.degree)
    }

    /// Drops the dealers that `syndromes` locate, smallest sets first, as long as a dealer quorum remains.
    /// A quorum with zero syndromes determines the client's cell, whoever was at fault.
    ///
    /// Returns the slots with more errors than `threshold` dealers can cause, which are their clients' fault.
    fn drop_dealers(&mut self, syndromes: impl Iterator<Item = (Slot, Vec<Fp>)>, threshold: usize) -> Vec<Slot> {
        let points = get_server_points(&self.dealers);
        let (mut error_sets, mut malformed) = (Vec::new(), Vec::new());
        for (slot, values) in syndromes {
            match locate_errors_from_syndromes(&points, &values) {
                Some(errors) if errors.len() <= threshold => error_sets.push(select_servers(&self.dealers, &errors)),
                _ => malformed.extend((values.len() >= 2 * threshold).then_some(slot)),
            }
        }
        self.dealers = remove_dealers(&self.dealers, error_sets.iter(), get_dealer_quorum(threshold, self.degree));
        malformed
    }
}

/// The reshared submissions of all groups.
pub(super) struct Inputs {
    pub grid: Grid,
    pub cell_layout: CellLayout,
    threshold: usize,
    /// The slot of each submission.
    slots: Vec<Slot>,
    /// The result of each group, until [`Inputs::complete_dealings`] moves it to `groups`.
    results: Vec<Arc<Reshared>>,
    groups: Vec<Group>,
}

impl Inputs {
    /// Takes the results of [`create_requests`], and registers them for the next verification.
    pub fn new<C: Channel>(
        session: &mut Session<C>,
        grid: Grid,
        cell_layout: CellLayout,
        slots: Vec<Slot>,
        results: Vec<Reshared>,
    ) -> Self {
        let results: Vec<_> = results.into_iter().map(Arc::new).collect();
        session.unwitnessed.extend(results.iter().filter(|result| result.needs_witnesses()).cloned());
        Self { grid, cell_layout, threshold: session.config.threshold, slots, results, groups: Vec::new() }
    }

    /// Returns the input planes, `[i, w; b]`.
    pub fn combine_cells(&self) -> Tensor {
        let layout =
            self.grid.get_layout(self.grid.input_plane_count, self.cell_layout.get_element_count(), self.threshold);
        let mut cells = Tensor::zeros(layout);
        self.results.iter().for_each(|result| cells.add_tensor(&result.combine_all()));
        self.groups.iter().for_each(|group| cells.add_tensor(&group.dealings.combine_dealers(&group.dealers)));
        cells
    }

    /// Has every dealer deal all of each group that was dealt in slices, since the syndromes of single slots
    /// need that. Returns a coin that follows the dealings: `coin`, unless there were new ones.
    async fn complete_dealings<C: Channel>(
        &mut self,
        session: &mut Session<C>,
        mut coin: Coin,
    ) -> Result<Coin, MpcError> {
        let (mut dealings, mut tasks) = (Vec::new(), Vec::new());
        for result in std::mem::take(&mut self.results) {
            match &*result {
                Reshared::Whole(whole) => dealings.push(whole.clone()),
                Reshared::Sliced(sliced) => tasks.push(Task { checks: Checks::Degree, ..sliced.task.clone() }),
            }
        }
        if !tasks.is_empty() {
            dealings.extend(deal_tasks(session, Step::Input, tasks, Quorum::default()).await?);
            let (_, check) = reshare_and_verify_degrees(session, Step::Count, Vec::new()).await?;
            coin = check.coin;
            check.finish(session, &[]).await?;
        }
        let create_group = |dealings: Arc<Dealings>| {
            Some(Group { degree: dealings.get_source_layout()?.degree, dealers: dealings.dealers.clone(), dealings })
        };
        self.groups = dealings.into_iter().filter_map(create_group).collect();
        Ok(coin)
    }

    /// Returns `[challenge, i; b]`, which is zero where the remaining dealers' shares are consistent.
    fn compute_syndromes(&self, coin: Coin) -> Tensor {
        let layout = self.grid.get_layout(CHALLENGE_COUNT, self.grid.input_plane_count, self.threshold);
        let mut stream = coin.create_stream("input syndromes");
        let mut syndromes = Tensor::zeros(layout);
        for (group_index, group) in self.groups.iter().enumerate() {
            let parity = group.compute_parity();
            let weights = draw_challenges(&mut stream, parity.row_count()).multiply(&parity);
            let sums = weights.multiply(&group.compress_cells(coin, group_index));
            syndromes.add_tensor(&Tensor::from_fn(layout, |tile, challenge, plane| {
                sums[(challenge, (challenge * layout.row_count + plane) * layout.get_tile_count() + tile)]
            }));
        }
        syndromes
    }

    /// Returns the slots at which `opened`, `[challenge, i; b]`, is nonzero.
    pub fn find_nonzero_slots(&self, opened: &OpenedTensor) -> BTreeSet<Slot> {
        let is_nonzero =
            |slot: &Slot| (0..CHALLENGE_COUNT).any(|index| opened.get_value(index, slot.plane, slot.block) != Fp::ZERO);
        self.grid.iter_slots().filter(is_nonzero).collect()
    }

    /// Returns the submissions in `slots`.
    pub fn list_submissions(&self, slots: &BTreeSet<Slot>) -> Vec<usize> {
        (0..self.slots.len()).filter(|&index| slots.contains(&self.slots[index])).collect()
    }

    /// Limits the rejections that dealers may have caused, since each shrinks the anonymity set.
    fn check_rejections(&self, slots: &BTreeSet<Slot>) -> Result<(), MpcError> {
        let (rejected_count, limit) = (self.list_submissions(slots).len(), (self.slots.len() / 10).max(2));
        if rejected_count > limit { Err(MpcError::TooManyRejections { rejected_count, limit }) } else { Ok(()) }
    }

    /// Drops dealers with wrong shares where that is safe, and returns the slots that stay inconsistent.
    pub async fn resolve_inconsistencies<C: Channel>(
        &mut self,
        session: &mut Session<C>,
        coin: Coin,
    ) -> Result<BTreeSet<Slot>, MpcError> {
        let coin = self.complete_dealings(session, coin).await?;
        let (mut decoded, mut malformed) = (BTreeSet::new(), BTreeSet::new());
        loop {
            let [syndromes] = open(session, Step::InputSyndromes, [&self.compute_syndromes(coin)]).await?;
            let inconsistent = self.find_nonzero_slots(&syndromes);
            self.check_rejections(&(&(&inconsistent & &decoded) - &malformed))?;
            let mut slots_by_lane = vec![Vec::new(); self.grid.lanes];
            inconsistent.difference(&decoded).for_each(|&slot| slots_by_lane[slot.block % self.grid.lanes].push(slot));
            slots_by_lane.iter_mut().for_each(|slots| slots.truncate(DECODED_SLOTS_PER_LANE));
            if slots_by_lane.iter().all(Vec::is_empty) {
                return Ok(inconsistent);
            }
            for group_index in 0..self.groups.len() {
                let packed = self.pack_syndromes(coin, group_index, &slots_by_lane, session.get_own_point());
                let [opened] = open(session, Step::InputSyndromes, [&packed]).await?;
                let get_syndromes = |index, lane| {
                    (0..packed.get_layout().row_count).map(|row| opened.get_value(index, row, lane)).collect()
                };
                let syndromes = (slots_by_lane.iter().enumerate()).flat_map(|(lane, slots)| {
                    slots.iter().enumerate().map(move |(index, &slot)| (slot, get_syndromes(index, lane)))
                });
                malformed.extend(self.groups[group_index].drop_dealers(syndromes, self.threshold));
            }
            decoded.extend(slots_by_lane.into_iter().flatten());
        }
    }

    /// Returns `[index, syndrome; lane]`: all syndromes of the slot `slots_by_lane[lane][index]` in one group.
    fn pack_syndromes(&self, coin: Coin, group_index: usize, slots_by_lane: &[Vec<Slot>], point: Fp) -> Tensor {
        let (group, lanes) = (&self.groups[group_index], self.grid.lanes);
        let (digests, lane_weights) = (group.compress_cells(coin, group_index), compute_lane_weights(lanes, point));
        let packed = Matrix::from_fn(digests.row_count(), DECODED_SLOTS_PER_LANE, |dealer, index| {
            let get_digest = |slot: &Slot| digests[(dealer, (slot.plane * self.grid.block_count + slot.block) / lanes)];
            slots_by_lane
                .iter()
                .zip(&lane_weights)
                .filter_map(|(slots, &weight)| Some(weight * get_digest(slots.get(index)?)))
                .sum()
        });
        let syndromes = group.compute_parity().multiply(&packed);
        let degree = get_degree(self.threshold, lanes) + lanes - 1;
        let layout = Layout::new([DECODED_SLOTS_PER_LANE, syndromes.row_count(), lanes], lanes, degree);
        Tensor::from_fn(layout, |_, index, row| syndromes[(row, index)])
    }
}
