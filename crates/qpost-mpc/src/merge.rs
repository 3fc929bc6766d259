//! Merging sharings with disjoint lane points into one, which makes their reshare cheaper.
//!
//! A reshare costs `(degree + 1) / lanes` dealers per secret of its source. Let the components f_0 to f_(m-1) have
//! degree D, and consecutive sets of l lanes. Let c_g be the polynomial that vanishes on the lanes of all components
//! but g. The sum of the c_g f_g has m l lanes, and only the degree D + (m - 1) l. Each holder computes it locally.
//!
//! The sum has fewer syndromes than its components, so [witnesses](crate::witness) check the components.

use qpost_field::{Fp, Matrix, add_scaled, get_lane_point};

use crate::tensor::evaluate_vanishing_polynomial;
use crate::{Layout, Tensor};

/// The public description of the components of a merged source.
#[derive(Clone, Copy)]
pub(crate) struct Merge {
    /// The layout of the first component, whose tiles are full. Each other one has the lanes after its predecessor's.
    pub first: Layout,
    pub component_count: usize,
}

impl Merge {
    /// Returns the layout of the merged source.
    pub fn get_layout(&self) -> Layout {
        let lanes = self.component_count * self.first.lanes;
        let column_count = self.component_count * self.first.column_count;
        Layout { column_count, lanes, degree: self.first.degree + lanes - self.first.lanes, ..self.first }
    }

    /// Returns the column of the merged source that holds `column` of `component`.
    pub fn get_column(&self, component: usize, column: usize) -> usize {
        let lanes = self.first.lanes;
        (column / lanes * self.component_count + component) * lanes + column % lanes
    }

    /// Returns c_`component` at `point`.
    pub fn compute_weight(&self, component: usize, point: Fp) -> Fp {
        let get_bound = |component: usize| self.first.first_lane + component * self.first.lanes;
        evaluate_vanishing_polynomial(get_bound(0)..get_bound(component), point)
            * evaluate_vanishing_polynomial(get_bound(component + 1)..get_bound(self.component_count), point)
    }

    /// Returns the share at `point` of the merged source.
    pub fn merge_components(&self, components: &[Tensor], point: Fp) -> Tensor {
        let mut merged = Tensor::zeros(self.get_layout());
        for (index, component) in components.iter().enumerate() {
            add_scaled(merged.get_shares_mut(), self.compute_weight(index, point), component.get_shares());
        }
        merged
    }

    /// Divides each row of `values`, which belongs to one lane of the merged source, by its component's weight.
    pub fn remove_weights(&self, values: &mut Matrix) {
        for lane in 0..values.row_count() {
            let weight = self.compute_weight(lane / self.first.lanes, get_lane_point(self.first.first_lane + lane));
            let factor = weight.inverse().expect("a weight has no root among its component's lanes");
            values.row_mut(lane).iter_mut().for_each(|value| *value *= factor);
        }
    }
}

#[cfg(test)]
mod tests {
    use qpost_field::get_party_point;
    use qpost_protocol::{ServerId, ServerSet};
    use rand::SeedableRng;
    use rand_chacha::ChaCha20Rng;

    use super::*;
    use crate::memory::{MemoryNetwork, share_tensor};
    use crate::{MpcError, Request, Step, open, reshare_and_verify};

    const LANES: usize = 3;

    fn get_value(component: usize, plane: usize, row: usize, column: usize) -> Fp {
        Fp::new((1000 * component + 100 * plane + 10 * row + column) as u32)
    }

    /// Among 19 servers with threshold 4, two components of degree 12 merge into degree 15. That leaves 3 syndromes,
    /// and the errors of the 4 cheaters are a codeword of the merged source.
    #[tokio::test(start_paused = true)]
    async fn verification_detects_errors_that_the_merged_syndromes_miss() {
        let servers: ServerSet = (0..19).map(ServerId).collect();
        let merge = Merge { first: Layout::new([2, 3, 2 * LANES], LANES, 12), component_count: 2 };
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        let shares = [0, 1].map(|component| {
            let layout = Layout { first_lane: component * LANES, ..merge.first };
            share_tensor(layout, &servers, &mut rng, |plane, row, column| get_value(component, plane, row, column))
        });
        for (wrong_component, first_lane) in
            [None, Some(0), Some(1)].into_iter().flat_map(|wrong| [(wrong, 0), (wrong, 5)])
        {
            let protocol = async |session: &mut crate::Session<_>| {
                let (own_id, point) = (session.get_config().own_id, session.get_own_point());
                let mut components = shares.each_ref().map(|shares| shares[&own_id].clone());
                if let Some(index) = wrong_component {
                    let error = (4..19).fold(Fp::ONE, |product, honest| product * (point - get_party_point(honest)));
                    components[index].get_plane_mut(1, 1)[2] +=
                        error * merge.compute_weight(index, point).inverse().unwrap();
                }
                let request = Request::transpose_merged(servers.clone(), merge, components.into(), LANES);
                let [result] =
                    reshare_and_verify(session, Step::FirstStage, [request.with_first_lane(first_lane)]).await?;
                let [opened] = open(session, Step::PowerSums, [&result]).await?;
                Ok([0, 1].map(|component| opened.get_value(1, merge.get_column(component, 4), 2)))
            };
            let results = MemoryNetwork::new(1).run_attempt(&servers, ServerId(18), 4, protocol).await;
            let expected = match wrong_component {
                None => Ok([0, 1].map(|component| get_value(component, 1, 2, 4))),
                Some(_) => Err(MpcError::NonzeroSyndrome),
            };
            assert!(results.values().all(|result| *result == expected), "{wrong_component:?}, {first_lane}");
        }
    }
}
