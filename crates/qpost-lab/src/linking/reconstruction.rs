//! Tests a hypothesis about a cell's recipient against a coalition's shares of the cell.
//!
//! The hypothesis fixes every lane of the address. With those lanes as further points, the polynomial
//! is overdetermined by t + 1 shares, well before t + l shares interpolate it. It would be
//! overdetermined by t shares if the dealer used one random coefficient too few.

use std::collections::BTreeMap;
use std::ops::Range;

use qpost_field::{Fp, compute_parity_matrix, get_lane_point, get_party_point};
use qpost_protocol::ClientId;
use qpost_protocol::cell::build_cell;
use qpost_protocol::epoch::Epoch;
use qpost_protocol::parameters::{BODY_ELEMENTS, CellLayout};
use serde::{Deserialize, Serialize};

/// The shape of a client's sharing: element e of the cell is lane `e % lanes` of row `e / lanes`.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct CellSharing {
    pub layout: CellLayout,
    pub threshold: usize,
    pub lanes: usize,
}

impl CellSharing {
    /// Returns the sharing of the submissions of `epoch`. Its lanes depend on the ledger's rules at its start.
    pub fn from_epoch(epoch: &Epoch) -> Self {
        Self { layout: epoch.parameters.value.get_cell_layout(), threshold: epoch.threshold, lanes: epoch.input_lanes }
    }

    /// Returns the rows that hold any element other than the body.
    pub fn get_header_rows(&self) -> Range<usize> {
        BODY_ELEMENTS / self.lanes..self.layout.get_element_count().div_ceil(self.lanes)
    }

    /// Returns the elements of the header rows of a cell for `recipient`, with zeros for the body.
    pub fn build_header(&self, recipient: Option<usize>) -> Vec<Fp> {
        let rows = self.get_header_rows();
        let mut cell = build_cell(self.layout, &[Fp::ZERO; BODY_ELEMENTS], recipient.map(|id| ClientId(id as u32)));
        cell.resize(rows.end * self.lanes, Fp::ZERO);
        cell.split_off(rows.start * self.lanes)
    }
}

/// The parity check of one header row: the weights of its lanes, and then of the holders' shares.
type RowCheck = Vec<Fp>;

/// The parity checks of one set of holders.
struct HolderChecks {
    rows: Vec<RowCheck>,
    /// For each recipient, the rows in which its header is not zero, with the syndrome that the shares then have.
    expected_syndromes: Vec<Vec<(usize, Fp)>>,
}

impl HolderChecks {
    fn new(sharing: CellSharing, holders: &[usize], client_count: usize) -> Self {
        let compute_check = |row: usize| {
            let body_lane_count = BODY_ELEMENTS.saturating_sub(row * sharing.lanes);
            let holder_points = holders.iter().map(|&holder| get_party_point(holder as u16));
            let points = Vec::from_iter((body_lane_count..sharing.lanes).map(get_lane_point).chain(holder_points));
            [&vec![Fp::ZERO; body_lane_count], compute_parity_matrix(&points, points.len() - 2).row(0)].concat()
        };
        let rows = Vec::from_iter(sharing.get_header_rows().map(compute_check));
        let list_syndromes = |recipient| {
            let header = sharing.build_header(Some(recipient));
            let lanes = header.chunks(sharing.lanes).zip(&rows);
            let sums = lanes.map(|(values, check)| values.iter().zip(check).map(|(&a, &b)| a * b).sum::<Fp>());
            sums.enumerate().filter(|&(_, sum)| sum != Fp::ZERO).map(|(row, sum)| (row, Fp::ZERO - sum)).collect()
        };
        Self { expected_syndromes: (0..client_count).map(list_syndromes).collect(), rows }
    }
}

/// The syndromes of every cell that a coalition has shares of.
pub(super) struct Syndromes {
    client_count: usize,
    /// By lanes and holders.
    check_indices: BTreeMap<(usize, Vec<usize>), usize>,
    checks: Vec<HolderChecks>,
    /// By round and sender: the index in `checks`, and one syndrome per header row.
    cells: BTreeMap<(usize, usize), (usize, Vec<Fp>)>,
}

impl Syndromes {
    pub fn new(client_count: usize) -> Self {
        Self { client_count, check_indices: BTreeMap::new(), checks: Vec::new(), cells: BTreeMap::new() }
    }

    /// Adds the cell of `sender` in `round`. `shares` has each holder's index and shares of the header rows.
    pub fn add_cell(&mut self, sharing: CellSharing, round: usize, sender: usize, shares: &[(usize, &[Fp])]) {
        if shares.is_empty() {
            return;
        }
        let holders = Vec::from_iter(shares.iter().map(|&(holder, _)| holder));
        let check_index = *self.check_indices.entry((sharing.lanes, holders)).or_insert_with_key(|(_, holders)| {
            self.checks.push(HolderChecks::new(sharing, holders, self.client_count));
            self.checks.len() - 1
        });
        let compute_syndrome = |(row, check): (usize, &RowCheck)| {
            shares.iter().zip(&check[sharing.lanes..]).map(|((_, share), &weight)| share[row] * weight).sum()
        };
        let syndromes = self.checks[check_index].rows.iter().enumerate().map(compute_syndrome).collect();
        self.cells.insert((round, sender), (check_index, syndromes));
    }

    /// Returns the rows of the cell of `sender` in `round` that are consistent with `recipient`.
    pub fn count_matches(&self, round: usize, sender: usize, recipient: usize) -> usize {
        self.cells.get(&(round, sender)).map_or(0, |(check_index, syndromes)| {
            let expected = &self.checks[*check_index].expected_syndromes[recipient];
            expected.iter().filter(|&&(row, syndrome)| syndromes[row] == syndrome).count()
        })
    }
}

#[cfg(test)]
mod tests {
    use qpost_mpc::Layout;
    use qpost_mpc::memory::share_tensor;
    use qpost_protocol::ServerId;
    use rand::SeedableRng;

    use super::*;

    /// Returns the recipients that match in every nonzero row, for a cell to client 77.
    fn find_recipients(random_point_count: usize, holder_count: usize) -> Vec<usize> {
        let sharing = CellSharing { layout: CellLayout::from_capacity(100), threshold: 4, lanes: 6 };
        let (header, holders) = (sharing.build_header(Some(77)), (0..holder_count as u16).map(ServerId).collect());
        let layout = Layout::new([1, 1, header.len()], sharing.lanes, random_point_count + sharing.lanes - 1);
        let tensors = share_tensor(layout, &holders, &mut SeedableRng::seed_from_u64(1), |_, _, index| header[index]);
        let mut syndromes = Syndromes::new(100);
        syndromes.add_cell(
            sharing,
            0,
            0,
            &Vec::from_iter(tensors.values().map(|tensor| tensor.get_shares()).enumerate()),
        );
        (0..100).filter(|&recipient| syndromes.count_matches(0, 0, recipient) == 3).collect()
    }

    #[test]
    fn threshold_shares_reveal_nothing_and_one_more_identifies_the_recipient() {
        assert!(find_recipients(4, 4).is_empty());
        assert_eq!(find_recipients(4, 5), [77]);
    }

    #[test]
    fn threshold_shares_expose_a_dealer_with_one_random_point_too_few() {
        assert_eq!(find_recipients(3, 4), [77]);
    }
}
