//! Resharing the clients' sharings into the grid.
//!
//! The source of these reshares comes from clients, so a nonzero syndrome may be the fault of a client or
//! of a dealer. It depends only on their errors and never on a cell, so it is safe to open.

use std::collections::BTreeSet;
use std::ops::Range;

use qpost_field::{Fp, add_assign};
use qpost_protocol::ServerSet;
use qpost_protocol::parameters::{CellLayout, get_degree};

use super::InputGroup;
use super::first_stage::{Components, get_component_count};
use super::grid::{Grid, Slot};
use crate::coin::CHALLENGE_COUNT;
use crate::correction::{ClientSharings, Decoding, correct_sharings, fill_missing_shares};
use crate::error::require_argument;
use crate::open::OpenedTensor;
use crate::reshare::Checks;
use crate::{Channel, Layout, MpcError, Request, Session, Step, Tensor, reshare_all};

/// The submissions of one epoch.
struct Group {
    /// The holders that deal unless a syndrome is nonzero.
    dealers: ServerSet,
    /// `[i, b; w]`.
    layout: Layout,
    slots: Vec<Slot>,
    sharings: ClientSharings,
}

impl Group {
    /// Returns the rows of a client's sharing that hold `elements`.
    fn get_rows(&self, elements: &Range<usize>) -> Range<usize> {
        elements.start / self.layout.lanes..elements.end.div_ceil(self.layout.lanes)
    }

    /// Requests that `dealers` turn `[i, b; w]` into `[i, w; b]`, once for the rows that hold each of `components`. The
    /// slots of other groups are zero.
    fn create_requests(&self, dealers: &ServerSet, components: &Components, lanes: usize) -> Vec<Request> {
        let create_request = |(component, elements): (usize, &Range<usize>)| {
            let rows = self.get_rows(elements);
            let layout = Layout { column_count: rows.len() * self.layout.lanes, ..self.layout };
            let source = self.sharings.shares.as_ref().map(|shares| {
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
}

/// The submissions of all groups.
pub(super) struct Inputs {
    pub grid: Grid,
    pub cell_layout: CellLayout,
    pub components: Components,
    threshold: usize,
    groups: Vec<Group>,
}

impl Inputs {
    /// Assigns the submissions of `groups` to slots, in the order that the transcript seeds.
    pub fn new<C: Channel>(
        session: &mut Session<C>,
        grid: Grid,
        cell_layout: CellLayout,
        groups: Vec<InputGroup>,
    ) -> Result<Self, MpcError> {
        let submission_count = groups.iter().map(|group| group.submission_count).sum();
        let mut slots = grid.assign_slots(submission_count, session.get_transcript()).into_iter();
        let shape = [grid.input_plane_count, grid.block_count, cell_layout.get_element_count()];
        let create_group = |group: InputGroup| {
            let InputGroup { dealers, holders, lanes, threshold, submission_count: input_count, shares } = group;
            require_argument(lanes > 0, "the lanes of an input group must be positive")?;
            let has_valid_length = shares.as_ref().is_none_or(|shares| shares.len() == input_count);
            require_argument(has_valid_length, "shares must have submission_count entries")?;
            let layout = Layout::new(shape, lanes, get_degree(threshold, lanes));
            let row_count = layout.get_tile_count();
            let fill_shares = |share| fill_missing_shares(session, share, row_count);
            let shares = shares.map(|shares| shares.into_iter().map(fill_shares).collect()).transpose()?;
            let sharings = ClientSharings { holders, degree: layout.degree, input_count, row_count, shares };
            Ok(Group { dealers, layout, slots: slots.by_ref().take(input_count).collect(), sharings })
        };
        let groups = groups.into_iter().filter(|group| group.submission_count > 0).map(create_group);
        let groups: Vec<Group> = groups.collect::<Result<_, MpcError>>()?;
        // A row of another group may hold elements of two components, and is then dealt for both.
        let input_lanes = groups.iter().max_by_key(|group| group.slots.len()).map_or(1, |group| group.layout.lanes);
        let threshold = session.config.threshold;
        let component_count = get_component_count(grid.lanes, threshold);
        let components = Components::new(component_count, cell_layout.get_element_count(), input_lanes);
        Ok(Self { grid, cell_layout, components, threshold, groups })
    }

    /// Returns one request for each group and component. A nonzero syndrome of theirs does not fail the next verification.
    pub fn create_requests(&self) -> Vec<Request> {
        let requests = self
            .groups
            .iter()
            .flat_map(|group| group.create_requests(&group.dealers, &self.components, self.grid.lanes));
        requests.map(|request| request.with_checks(Checks::DegreeAndInputSyndromes)).collect()
    }

    /// Adds the `results` of all groups to the input planes, `[i, w; b]`. Each row w has its component's lanes.
    pub fn combine_cells(&self, results: Vec<Tensor>) -> Tensor {
        let layout =
            self.grid.get_layout(self.grid.input_plane_count, self.cell_layout.get_element_count(), self.threshold);
        let mut cells = Tensor::zeros(layout);
        for (group, results) in self.groups.iter().zip(results.chunks(self.components.elements.len())) {
            for (result, elements) in results.iter().zip(&self.components.elements) {
                let first_row = elements.start - group.get_rows(elements).start * group.layout.lanes;
                for (tile, plane) in (0..layout.get_tile_count())
                    .flat_map(|tile| (0..layout.plane_count).map(move |plane| (tile, plane)))
                {
                    let shares = &result.get_plane(tile, plane)[first_row..][..elements.len()];
                    add_assign(&mut cells.get_plane_mut(tile, plane)[elements.clone()], shares);
                }
            }
        }
        cells
    }

    /// Corrects the holders' shares, and reshares them again. Returns the unverified input planes, and the slots of
    /// the submissions that do not decode, which are zero.
    pub async fn correct_cells<C: Channel>(
        &mut self,
        session: &mut Session<C>,
    ) -> Result<(Tensor, BTreeSet<Slot>), MpcError> {
        let (mut invalid_slots, mut rejected_count) = (BTreeSet::new(), 0);
        for group in &mut self.groups {
            let correction =
                correct_sharings(session, &mut group.sharings, Decoding::Verified, self.grid.lanes).await?;
            invalid_slots.extend(correction.invalid.iter().map(|&index| group.slots[index]));
            rejected_count += correction.ambiguous_count;
        }
        // Each rejection that dealers may have caused shrinks the anonymity set.
        let limit = (self.iter_slots().count() / 10).max(2);
        if rejected_count > limit {
            return Err(MpcError::TooManyRejections { rejected_count, limit });
        }
        let requests = self
            .groups
            .iter()
            .flat_map(|group| group.create_requests(&group.sharings.holders, &self.components, self.grid.lanes))
            .collect();
        let results = reshare_all(session, Step::Input, requests).await?;
        Ok((self.combine_cells(results), invalid_slots))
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
