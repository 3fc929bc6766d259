//! Resharing the clients' sharings into the grid.
//!
//! The source of these reshares comes from clients, so a nonzero syndrome may be the fault of a client or
//! of a dealer. It depends only on their errors and never on a cell, so it is safe to open.

use std::collections::BTreeSet;
use std::ops::Range;

use qpost_field::Fp;
use qpost_protocol::ServerSet;
use qpost_protocol::parameters::{CellLayout, get_degree};

use super::InputGroup;
use super::first_stage::{Components, get_component_count};
use super::grid::{Grid, Slot};
use super::sharings::Sharings;
use crate::coin::{CHALLENGE_COUNT, Coin};
use crate::correction::ClientSharings;
use crate::open::OpenedTensor;
use crate::reshare::Checks;
use crate::verify::reshare_and_verify_degrees;
use crate::{Channel, Layout, MpcError, Request, Session, Step, Tensor};

/// The submissions of one epoch.
struct Group {
    /// The holders that deal unless a syndrome is nonzero.
    dealers: ServerSet,
    /// `[i, b; w]`.
    layout: Layout,
    /// That of the group's epoch.
    cell_layout: CellLayout,
    slots: Vec<Slot>,
}

impl Group {
    /// Returns the rows of a client's sharing that hold `elements` of the current layout, whose digits may be longer.
    fn get_rows(&self, elements: &Range<usize>) -> Range<usize> {
        elements.start / self.layout.lanes..elements.end.min(self.layout.column_count).div_ceil(self.layout.lanes)
    }

    /// Requests that `dealers` turn `[i, b; w]` into `[i, w; b]`, once for the rows that hold each of `components`. The
    /// slots of other groups are zero.
    fn create_requests(
        &self,
        dealers: &ServerSet,
        shares: Option<&[&[Fp]]>,
        components: &Components,
        lanes: usize,
    ) -> Vec<Request> {
        let create_request = |(component, elements): (usize, &Range<usize>)| {
            let rows = self.get_rows(elements);
            let layout = Layout { column_count: rows.len() * self.layout.lanes, ..self.layout };
            let source = shares.map(|shares| {
                let mut source = Tensor::zeros(layout);
                for (share, slot) in shares.iter().zip(&self.slots) {
                    for (tile, &value) in share[rows.clone()].iter().enumerate() {
                        source.get_plane_mut(tile, slot.plane)[slot.block] = value;
                    }
                }
                source
            });
            Request::transpose_from(dealers.clone(), layout, source, lanes).with_first_lane(component * lanes)
        };
        components.elements.iter().enumerate().map(create_request).collect()
    }

    /// Requests `[1, lane; 1]`: the sum of the row of `sharings` that holds the keep bit.
    fn request_keep_row_sum(&self, sharings: &ClientSharings) -> Request {
        let Layout { lanes, degree, .. } = self.layout;
        let layout = Layout::new([1, 1, lanes], lanes, degree);
        let sum_shares = |shares: Vec<&[Fp]>| shares.iter().map(|share| share[CellLayout::KEEP_INDEX / lanes]).sum();
        let sum = sharings.get_complete_shares().map(sum_shares);
        Request::transpose_from(
            sharings.holders.clone(),
            layout,
            sum.map(|sum| Tensor::from_fn(layout, |_, _, _| sum)),
            1,
        )
    }
}

/// The submissions of all groups.
pub(super) struct Inputs {
    pub grid: Grid,
    pub cell_layout: CellLayout,
    pub components: Components,
    threshold: usize,
    groups: Vec<Group>,
    pub sharings: Sharings,
}

impl Inputs {
    /// Assigns the submissions of `groups` to slots, in the order that the transcript seeds.
    pub fn new<C: Channel>(
        session: &Session<C>,
        grid: Grid,
        cell_layout: CellLayout,
        groups: Vec<InputGroup>,
        sharings: Sharings,
    ) -> Self {
        let submission_count = groups.iter().map(|group| group.submission_count).sum();
        let mut slots = grid.assign_slots(submission_count, session.get_transcript()).into_iter();
        let create_group = |group: InputGroup| {
            let cell_layout = CellLayout::from_capacity(group.client_capacity);
            let shape = [grid.input_plane_count, grid.block_count, cell_layout.get_element_count()];
            let layout = Layout::new(shape, group.lanes, get_degree(group.threshold, group.lanes));
            Group {
                dealers: group.dealers,
                layout,
                cell_layout,
                slots: slots.by_ref().take(group.submission_count).collect(),
            }
        };
        let groups: Vec<Group> = groups.into_iter().map(create_group).collect();
        // A row of another group may hold elements of two components, and is then dealt for both.
        let input_lanes = groups.iter().max_by_key(|group| group.slots.len()).map_or(1, |group| group.layout.lanes);
        let threshold = session.config.threshold;
        let component_count = get_component_count(grid.lanes, threshold);
        let components = Components::new(component_count, cell_layout.get_element_count(), input_lanes);
        Self { grid, cell_layout, components, threshold, groups, sharings }
    }

    /// Returns one request for each group and component. Before the correction, a nonzero syndrome of theirs does not
    /// fail the next verification.
    pub fn create_requests(&self) -> Vec<Request> {
        let is_corrected = self.sharings.invalid.is_some();
        let checks = if is_corrected { Checks::DegreeAndSyndromes } else { Checks::DegreeAndInputSyndromes };
        let requests = self.groups.iter().zip(&self.sharings.groups).flat_map(|(group, sharings)| {
            let dealers = if is_corrected { &sharings.holders } else { &group.dealers };
            group.create_requests(dealers, sharings.get_complete_shares().as_deref(), &self.components, self.grid.lanes)
        });
        requests.map(|request| request.with_checks(checks)).collect()
    }

    /// Adds the `results` of all groups to the input planes, `[i, w; b]`. Each row w has its component's lanes.
    /// The digits of an epoch with a smaller capacity are padded with zeros.
    pub fn combine_cells(&self, results: Vec<Tensor>) -> Tensor {
        let layout =
            self.grid.get_layout(self.grid.input_plane_count, self.cell_layout.get_element_count(), self.threshold);
        let mut cells = Tensor::zeros(layout);
        for (group, results) in self.groups.iter().zip(results.chunks(self.components.elements.len())) {
            for (result, elements) in results.iter().zip(&self.components.elements) {
                let first_element = group.get_rows(elements).start * group.layout.lanes;
                let find_row = |element| {
                    Some((element, group.cell_layout.find_narrow_index(self.cell_layout, element)? - first_element))
                };
                let rows = Vec::from_iter(elements.clone().filter_map(find_row));
                for (tile, plane) in (0..layout.get_tile_count())
                    .flat_map(|tile| (0..layout.plane_count).map(move |plane| (tile, plane)))
                {
                    let (shares, sums) = (result.get_plane(tile, plane), cells.get_plane_mut(tile, plane));
                    rows.iter().for_each(|&(element, row)| sums[element] += shares[row]);
                }
            }
        }
        cells
    }

    /// Corrects the holders' shares, reshares them again and verifies that. Returns the input planes, each group's
    /// number of kept cells, `[1, group; 1]`, and a coin.
    pub async fn correct_cells<C: Channel>(
        &mut self,
        session: &mut Session<C>,
    ) -> Result<(Tensor, Tensor, Coin), MpcError> {
        self.sharings.correct_groups(session, self.grid.lanes).await?;
        let mut requests = self.create_requests();
        let cell_request_count = requests.len();
        // Counting from the clients' sharings saves the exchange that would count from the input planes.
        requests
            .extend(self.groups.iter().zip(&self.sharings.groups).map(|(group, own)| group.request_keep_row_sum(own)));
        let (mut results, check) = reshare_and_verify_degrees(session, Step::Input, requests).await?;
        let (sums, coin) = (results.split_off(cell_request_count), check.coin);
        check.finish(session, &[]).await?;
        let get_count =
            |_, _, group: usize| sums[group].get_share(0, 0, CellLayout::KEEP_INDEX % self.groups[group].layout.lanes);
        let counts = Tensor::from_fn(Layout::new([1, sums.len(), 1], 1, self.threshold), get_count);
        Ok((self.combine_cells(results), counts, coin))
    }

    /// Returns the slots of the submissions that do not decode, which are zero.
    pub fn list_invalid_slots(&self) -> BTreeSet<Slot> {
        let slots = Vec::from_iter(self.iter_slots());
        self.sharings.invalid.iter().flatten().map(|&index| *slots[index]).collect()
    }

    /// Iterates over the slot of each submission.
    fn iter_slots(&self) -> impl Iterator<Item = &Slot> {
        self.groups.iter().flat_map(|group| &group.slots)
    }

    /// Returns the slots at which `opened`, `[challenge, i; b]`, is nonzero.
    pub fn find_nonzero_slots(&self, opened: &OpenedTensor) -> BTreeSet<Slot> {
        let is_nonzero =
            |slot: &Slot| (0..CHALLENGE_COUNT).any(|index| opened.get_value(index, slot.plane, slot.block) != Fp::ZERO);
        self.grid.iter_slots().filter(is_nonzero).collect()
    }

    /// Returns the submissions in `slots`.
    pub fn list_submissions(&self, slots: &BTreeSet<Slot>) -> Vec<usize> {
        self.iter_slots().zip(0..).filter(|(slot, _)| slots.contains(slot)).map(|(_, index)| index).collect()
    }
}
