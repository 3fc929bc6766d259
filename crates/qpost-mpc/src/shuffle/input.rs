//! Resharing the clients' sharings into the grid.
//!
//! The source of these reshares comes from clients, so a nonzero syndrome may be the fault of a client or
//! of a dealer. It depends only on their errors and never on a cell, so it is safe to open.

use std::collections::BTreeSet;

use qpost_field::Fp;
use qpost_protocol::ServerSet;
use qpost_protocol::parameters::{CellLayout, get_degree};

use super::InputGroup;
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
    /// Requests that `dealers` turn `[i, b; w]` into `[i, w; b]`. The slots of other groups are zero.
    fn create_request(&self, dealers: &ServerSet, lanes: usize) -> Request {
        let source = self.sharings.shares.as_ref().map(|shares| {
            let mut source = Tensor::zeros(self.layout);
            for (share, slot) in shares.iter().zip(&self.slots) {
                for (tile, &value) in share.iter().enumerate() {
                    source.get_plane_mut(tile, slot.plane)[slot.block] = value;
                }
            }
            source
        });
        Request::transpose_from(dealers.clone(), self.layout, source, lanes)
    }
}

/// The submissions of all groups.
pub(super) struct Inputs {
    pub grid: Grid,
    pub cell_layout: CellLayout,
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
        let groups = groups.collect::<Result<_, MpcError>>()?;
        Ok(Self { grid, cell_layout, threshold: session.config.threshold, groups })
    }

    /// Returns one request for each group. A nonzero syndrome of theirs does not fail the next verification.
    pub fn create_requests(&self) -> Vec<Request> {
        let requests = self.groups.iter().map(|group| group.create_request(&group.dealers, self.grid.lanes));
        requests.map(|request| request.with_checks(Checks::DegreeAndInputSyndromes)).collect()
    }

    /// Adds the `results` of all groups to the input planes, `[i, w; b]`.
    pub fn combine_cells(&self, results: Vec<Tensor>) -> Tensor {
        let layout =
            self.grid.get_layout(self.grid.input_plane_count, self.cell_layout.get_element_count(), self.threshold);
        let mut cells = Tensor::zeros(layout);
        results.iter().for_each(|result| cells.add_tensor(result));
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
        let requests = self.groups.iter().map(|group| group.create_request(&group.sharings.holders, self.grid.lanes));
        let results = reshare_all(session, Step::Input, requests.collect()).await?;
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
