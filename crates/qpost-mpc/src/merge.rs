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
    /// The layout of the first component, which has one tile. Each other one has the lanes after its predecessor's.
    pub first: Layout,
    pub component_count: usize,
}

impl Merge {
    /// Returns the layout of the merged source.
    pub fn get_layout(&self) -> Layout {
        let lanes = self.component_count * self.first.lanes;
        Layout { column_count: lanes, lanes, degree: self.first.degree + lanes - self.first.lanes, ..self.first }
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
