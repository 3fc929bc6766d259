//! The local linear functions of the dealings that correction opens.

use std::collections::{BTreeMap, BTreeSet};

use qpost_field::{
    Fp, Matrix, add_scaled, compute_interpolation_matrix, compute_parity_matrix, dot_product,
    locate_errors_from_syndromes, multiply_matrices,
};
use qpost_protocol::{ServerId, ServerSet};

use super::erasures::Erasures;
use crate::coin::{CHALLENGE_COUNT, Coin, draw_challenges};
use crate::layer::{Dealings, Shared};
use crate::session::{get_server_points, select_servers};
use crate::tensor::compute_lane_weights;
use crate::{Layout, Tensor};

/// Maps a set of dealers to the columns that are interpolated from it.
pub(super) type Assignment = BTreeMap<ServerSet, Vec<usize>>;

/// This server's shares of every dealer's `[row, 1; column]`. A column is one client's input.
///
/// Each column has its own linear function. Multiplying by the Lagrange polynomial of a lane selects that lane,
/// and raises the degree by `lanes - 1`.
pub(super) struct Decoder {
    dealings: Shared<Dealings>,
    dealers: ServerSet,
    layout: Layout,
    input_degree: usize,
    coin: Coin,
    /// The dealers that lack each column. No function of a column uses their values.
    erasures: Vec<Erasures>,
    lane_weights: Vec<Fp>,
    /// Random combinations of the rows: one row per dealer, and one column per challenge and tile.
    digests: Shared<Matrix>,
}

impl Decoder {
    /// `coin` must have been unpredictable to the dealers.
    pub fn new(
        dealings: Shared<Dealings>,
        dealers: ServerSet,
        layout: Layout,
        erasures: Vec<Erasures>,
        input_degree: usize,
        own_point: Fp,
        coin: Coin,
    ) -> Self {
        let (row_count, tile_count) = (layout.plane_count, layout.get_tile_count());
        let weights = draw_challenges(&mut coin.create_stream("input rows"), row_count);
        let digests = dealings.as_ref().map(|dealings| {
            let mut digests = Matrix::zeros(dealers.len(), CHALLENGE_COUNT * tile_count);
            for (index, (_, shares)) in dealings.iter_dealers().enumerate() {
                let output = digests.row_mut(index);
                multiply_matrices(weights.as_slice(), shares, output, CHALLENGE_COUNT, row_count, tile_count);
            }
            digests
        });
        let lane_weights = compute_lane_weights(layout.lanes, own_point);
        Self { dealings, dealers, layout, input_degree, coin, erasures, lane_weights, digests }
    }

    pub fn get_dealers(&self) -> &ServerSet {
        &self.dealers
    }

    /// Returns the number of dealers that lack `column` and blame its client.
    pub fn get_refuted_count(&self, column: usize) -> usize {
        self.erasures[column].refuted_count
    }

    /// Returns the dealers that have not declared an erasure in `column`.
    pub fn get_present_dealers(&self, column: usize) -> ServerSet {
        self.get_dealers().difference(&self.erasures[column].dealers)
    }

    /// Assigns to each of `columns` its present dealers among `dealers`, unless they are fewer than `min_count`.
    pub fn assign_present_dealers(
        &self,
        columns: &BTreeSet<usize>,
        dealers: &ServerSet,
        min_count: usize,
    ) -> Assignment {
        let mut assignment = Assignment::new();
        for &column in columns {
            assignment.entry(dealers.difference(&self.erasures[column].dealers)).or_default().push(column);
        }
        assignment.retain(|dealers, _| dealers.len() >= min_count);
        assignment
    }

    /// Returns the number of syndromes of a column without erasures.
    pub fn count_syndromes(&self) -> usize {
        self.get_dealers().len().saturating_sub(self.input_degree + 1)
    }

    fn get_lanes(&self) -> usize {
        self.lane_weights.len()
    }

    fn get_product_layout(&self, shape: [usize; 3]) -> Layout {
        Layout::new(shape, self.get_lanes(), self.layout.degree + self.get_lanes() - 1)
    }

    /// Returns the index of each of `dealers` among all dealers.
    fn list_indices(&self, dealers: &ServerSet) -> Vec<usize> {
        self.get_dealers().iter().zip(0..).filter(|&(id, _)| dealers.contains(id)).map(|(_, index)| index).collect()
    }

    /// Returns, for each tile with one of `columns`, this server's share of 1 in their lanes and 0 in the others.
    fn compute_selectors(&self, columns: &[usize]) -> BTreeMap<usize, Fp> {
        let mut selectors = BTreeMap::new();
        for column in columns {
            *selectors.entry(column / self.get_lanes()).or_default() += self.lane_weights[column % self.get_lanes()];
        }
        selectors
    }

    pub fn group_by_lane(&self, columns: &BTreeSet<usize>) -> Vec<Vec<usize>> {
        let mut columns_by_lane = vec![Vec::new(); self.get_lanes()];
        columns.iter().for_each(|&column| columns_by_lane[column % self.get_lanes()].push(column));
        columns_by_lane
    }

    /// Returns `[1, challenge; column]`: random combinations of each column's syndromes among its dealers.
    pub fn combine_syndromes(&self, assignment: &Assignment) -> Shared {
        self.digests.as_ref().map(|all_digests| {
            let layout = self.get_product_layout([1, CHALLENGE_COUNT, self.layout.column_count]);
            let (mut syndromes, mut stream) = (Tensor::zeros(layout), self.coin.create_stream("input syndromes"));
            for (dealers, columns) in assignment {
                let parity = compute_parity_matrix(&get_server_points(dealers), self.input_degree);
                let weights = draw_challenges(&mut stream, parity.row_count()).multiply(&parity);
                let indices = self.list_indices(dealers);
                for (tile, selector) in self.compute_selectors(columns) {
                    for (challenge, syndrome) in syndromes.get_plane_mut(tile, 0).iter_mut().enumerate() {
                        let digest_index = challenge * layout.get_tile_count() + tile;
                        let digests: Vec<Fp> =
                            indices.iter().map(|&index| all_digests[(index, digest_index)]).collect();
                        *syndrome += selector * dot_product(weights.row(challenge), &digests);
                    }
                }
            }
            syndromes
        })
    }

    /// Returns `[row, 1; column]`: what the first of each column's dealers has dealt. Only public values may be opened so.
    pub fn select_first_values(&self, assignment: &Assignment) -> Shared {
        self.dealings.as_ref().map(|dealings| {
            let layout = self.get_product_layout([self.layout.plane_count, 1, self.layout.column_count]);
            let mut values = Tensor::zeros(layout);
            for (dealers, columns) in assignment {
                let Some(&index) = self.list_indices(dealers).first() else { continue };
                for (tile, selector) in self.compute_selectors(columns) {
                    for row in 0..layout.plane_count {
                        values.get_plane_mut(tile, row)[0] +=
                            selector * dealings.shares[(index, row * layout.get_tile_count() + tile)];
                    }
                }
            }
            values
        })
    }

    /// Returns `[index, syndrome; lane]`: all syndromes of the first digest of `columns_by_lane[lane][index]`, among its
    /// present dealers. Each erasure makes one of the last syndromes zero.
    pub fn pack_syndromes(&self, columns_by_lane: &[Vec<usize>]) -> Shared {
        self.digests.as_ref().map(|all_digests| {
            let depth = columns_by_lane.iter().map(Vec::len).max().unwrap_or(0);
            let mut syndromes =
                Tensor::zeros(self.get_product_layout([depth, self.count_syndromes(), self.get_lanes()]));
            let indices_by_column: BTreeMap<usize, usize> =
                columns_by_lane.iter().flat_map(|columns| columns.iter().copied().zip(0..)).collect();
            let columns = indices_by_column.keys().copied().collect();
            for (dealers, columns) in self.assign_present_dealers(&columns, self.get_dealers(), 0) {
                let parity = compute_parity_matrix(&get_server_points(&dealers), self.input_degree);
                let indices = self.list_indices(&dealers);
                for column in columns {
                    let (tile, weight) = (column / self.get_lanes(), self.lane_weights[column % self.get_lanes()]);
                    let digests: Vec<Fp> = indices.iter().map(|&index| all_digests[(index, tile)]).collect();
                    let sums = &mut syndromes.get_plane_mut(0, indices_by_column[&column])[..parity.row_count()];
                    add_scaled(sums, weight, &parity.multiply_vector(&digests));
                }
            }
            syndromes
        })
    }

    /// Returns the present dealers on the nearest polynomial of `column`, or `None` if its syndromes do not decode.
    pub fn find_correct_dealers(&self, column: usize, get_syndrome: impl Fn(usize) -> Fp) -> Option<ServerSet> {
        let dealers = self.get_present_dealers(column);
        let syndromes: Vec<Fp> = (0..dealers.len().checked_sub(self.input_degree + 1)?).map(get_syndrome).collect();
        let errors = locate_errors_from_syndromes(&get_server_points(&dealers), &syndromes)?;
        Some(dealers.difference(&select_servers(&dealers, &errors)))
    }

    /// Returns `[row, 1; column]` for each dealer that is outside the dealers of some column: the values that it
    /// dealt, minus those of the column's polynomial. It is zero in all other columns.
    pub fn compute_errors(&self, assignment: &Assignment) -> Shared<BTreeMap<ServerId, Tensor>> {
        self.dealings.as_ref().map(|dealings| {
            let Layout { plane_count: row_count, column_count, .. } = self.layout;
            let layout = self.get_product_layout([row_count, 1, column_count]);
            let mut errors: BTreeMap<ServerId, Tensor> = BTreeMap::new();
            for (dealers, columns) in assignment {
                let basis: ServerSet = dealers.iter().take(self.input_degree + 1).collect();
                let wrong = self.get_dealers().difference(dealers);
                let interpolation =
                    compute_interpolation_matrix(&get_server_points(&basis), &get_server_points(&wrong));
                let (basis_indices, wrong_indices) = (self.list_indices(&basis), self.list_indices(&wrong));
                for (tile, selector) in self.compute_selectors(columns) {
                    let collect_shares = |indices: &[usize]| {
                        Matrix::from_fn(indices.len(), row_count, |index, row| {
                            dealings.shares[(indices[index], row * layout.get_tile_count() + tile)]
                        })
                    };
                    let mut differences = collect_shares(&wrong_indices);
                    let expected = interpolation.multiply(&collect_shares(&basis_indices));
                    add_scaled(differences.as_mut_slice(), -Fp::ONE, expected.as_slice());
                    for (dealer, differences) in wrong.iter().zip(differences.iter_rows()) {
                        let errors = errors.entry(dealer).or_insert_with(|| Tensor::zeros(layout));
                        for (row, &difference) in differences.iter().enumerate() {
                            errors.get_plane_mut(tile, row)[0] += selector * difference;
                        }
                    }
                }
            }
            errors
        })
    }
}
