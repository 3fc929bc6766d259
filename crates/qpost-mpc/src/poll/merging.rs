//! Deals two tiles of selectors as one sharing.
//!
//! Even clients share at the first L lane points, and odd ones at the next L. A sharing times the vanishing polynomial of
//! the other L points is zero there, so the sum of two such products holds both selectors. It needs t + 2L dealers instead
//! of twice t + L. The later check of the values uses the separate sharings, so neither client can alter the other's lanes.
//! The tiles of long selectors alternate between the two sets of points too.

use qpost_field::{Fp, add_scaled, batch_invert};

use crate::layer::{Request, Shared, get_spare_count};
use crate::tensor::evaluate_vanishing_polynomial;
use crate::{Layout, SessionConfig, Tensor};

/// A tensor of selectors or digits, and the lanes to which it is transposed.
pub(super) struct Transposition {
    pub source: Shared,
    pub first_lane: usize,
    pub lanes: usize,
}

impl Transposition {
    /// Requests the transposition of `transform(source)`.
    pub fn create_request(&self, transform: impl FnOnce(&Tensor) -> Tensor) -> Request {
        Request::transpose(self.source.as_ref().map(transform), self.lanes).with_first_lane(self.first_lane)
    }
}

/// Groups `transpositions` into adjacent pairs that can be merged and single ones. There are no pairs unless that saves
/// bytes, and the dealers suffice without the light servers and after the loss of 3t / 4.
pub(super) fn group_transpositions<'a>(
    config: &SessionConfig,
    transpositions: &'a [Transposition],
) -> Vec<&'a [Transposition]> {
    let can_merge = |even: &Transposition, odd: &Transposition| {
        let (layout, dealers) =
            (even.source.get_layout(), even.source.get_holders().intersection(&config.participants));
        let required_count = layout.degree + layout.lanes + 1;
        (even.first_lane, even.lanes, layout.first_lane) == (odd.first_lane, odd.lanes, 0)
            && Layout { plane_count: 0, first_lane: layout.lanes, ..layout }
                == Layout { plane_count: 0, ..odd.source.get_layout() }
            && dealers.len() >= required_count + (3 * config.threshold).div_ceil(4)
            && dealers.difference(&config.light_servers).len()
                >= required_count + get_spare_count(config.participants.len())
            && !config.is_robust
    };
    // Every dealer of a layer deals all of its requests.
    let count_dealings = |groups: &Vec<&[Transposition]>| {
        let layouts = groups.iter().map(|group| get_merged_layout(group));
        layouts.clone().map(|layout| layout.degree + 1).max().unwrap_or(0)
            * layouts.map(|layout| layout.plane_count).sum::<usize>()
    };
    std::cmp::min_by_key(
        transpositions.chunks(1).collect(),
        transpositions.chunk_by(can_merge).collect(),
        count_dealings,
    )
}

fn get_merged_layout(group: &[Transposition]) -> Layout {
    let layout = group[0].source.get_layout();
    let [_, odd] = group else { return layout };
    let shape = [layout.plane_count.max(odd.source.get_layout().plane_count), layout.row_count, 2 * layout.lanes];
    Layout::new(shape, 2 * layout.lanes, layout.degree + layout.lanes)
}

/// Evaluates the polynomial that vanishes at the lanes of the partner of a source with `layout`.
fn evaluate_scale(layout: Layout, point: Fp) -> Fp {
    let first_lane = layout.lanes - layout.first_lane;
    evaluate_vanishing_polynomial(first_lane..first_lane + layout.lanes, point)
}

/// Returns the one transposition that stands for `group`.
pub(super) fn merge_sources(group: &[Transposition], own_point: Fp) -> Transposition {
    let source = Shared::zip_all(group.iter().map(|each| each.source.as_ref())).map(|sources| {
        if let [source] = sources[..] {
            return source.clone();
        }
        let mut merged = Tensor::zeros(get_merged_layout(group));
        for source in sources {
            let (shares, scale) = (source.get_shares(), evaluate_scale(source.get_layout(), own_point));
            add_scaled(&mut merged.get_shares_mut()[..shares.len()], scale, shares);
        }
        merged
    });
    Transposition { source, ..group[0] }
}

/// Turns the result of [`merge_sources`] into that of each transposition of `group`.
pub(super) fn split_result(group: &[Transposition], merged: Shared) -> Vec<Shared> {
    let extract_result = |transposition: &Transposition| {
        let source @ Layout { plane_count, lanes, first_lane, .. } = transposition.source.get_layout();
        let mut factors =
            Vec::from_iter(source.list_lane_points().into_iter().map(|point| evaluate_scale(source, point)));
        batch_invert(&mut factors);
        merged.as_ref().map(|merged| {
            let layout = Layout { plane_count, row_count: lanes, ..merged.get_layout() };
            Tensor::from_fn(layout, |tile, plane, row| merged.get_share(tile, plane, first_lane + row) * factors[row])
        })
    };
    if group.len() == 1 { vec![merged] } else { group.iter().map(extract_result).collect() }
}
