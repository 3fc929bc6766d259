//! Deals two or three tiles of selectors as one sharing.
//!
//! Consecutive clients share at consecutive sets of L lane points. A sharing times the vanishing polynomial of the other
//! sets is zero there, so the sum of g such products holds g selectors. It needs t + gL dealers instead of g times t + L.
//! The later check of the values uses the separate sharings, so no client can alter another's lanes. The tiles of long
//! selectors alternate between two sets of points too.

use qpost_field::{Fp, add_scaled, batch_invert};

use super::spreads::SelectorLayout;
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

/// Groups `transpositions` into runs that can be merged. Each is alone unless merging saves bytes, and the dealers
/// suffice without the light servers and after the loss of 3t / 4. An attempt with whole rows needs only the usual spare
/// dealers: its replies need more servers than a merged sharing does, and its retry has the full margin.
pub(super) fn group_transpositions<'a>(
    config: &SessionConfig,
    selector_layout: &SelectorLayout,
    transpositions: &'a [Transposition],
) -> Vec<&'a [Transposition]> {
    let spare_count = get_spare_count(config.participants.len());
    let [margin, fast_margin] = match selector_layout.row_holders {
        // No light server deals while a quarter of the spare dealers are fast.
        Some(_) => [spare_count, spare_count / 4],
        None => [(3 * config.threshold).div_ceil(4), spare_count],
    };
    let can_merge = |group: &[Transposition]| {
        let (first, layout) = (&group[0], group[0].source.get_layout());
        let is_adjacent = |(index, other): (usize, &Transposition)| {
            (first.first_lane, first.lanes) == (other.first_lane, other.lanes)
                && Layout { plane_count: 0, first_lane: index * layout.lanes, ..layout }
                    == Layout { plane_count: 0, ..other.source.get_layout() }
        };
        let holders = group.iter().map(|each| each.source.get_holders());
        let dealers = holders.fold(config.participants.clone(), |dealers, holders| dealers.intersection(holders));
        let required_count = get_merged_layout(group).degree + 1;
        group.iter().enumerate().all(is_adjacent)
            && dealers.len() >= required_count + margin
            && dealers.difference(&config.light_servers).len() >= required_count + fast_margin
            && !config.is_robust
    };
    let (mut merged_groups, mut remaining) = (Vec::new(), transpositions);
    while !remaining.is_empty() {
        let length = (2..=remaining.len()).take_while(|&length| can_merge(&remaining[..length])).last().unwrap_or(1);
        merged_groups.extend(remaining.split_off(..length));
    }
    // Every dealer of a layer deals all of its requests.
    let count_dealings = |groups: &Vec<&[Transposition]>| {
        let layouts = groups.iter().map(|group| get_merged_layout(group));
        layouts.clone().map(|layout| layout.degree + 1).max().unwrap_or(0)
            * layouts.map(|layout| layout.plane_count).sum::<usize>()
    };
    std::cmp::min_by_key(transpositions.chunks(1).collect(), merged_groups, count_dealings)
}

fn get_merged_layout(group: &[Transposition]) -> Layout {
    let layout = group[0].source.get_layout();
    if group.len() == 1 {
        return layout;
    }
    let plane_count = group.iter().map(|each| each.source.get_layout().plane_count).fold(0, usize::max);
    let lanes = group.len() * layout.lanes;
    Layout::new([plane_count, layout.row_count, lanes], lanes, layout.degree + lanes - layout.lanes)
}

/// Evaluates the polynomial that vanishes at the lanes of `group` other than those of the source with `layout`.
fn evaluate_scale(group: &[Transposition], layout: Layout, point: Fp) -> Fp {
    evaluate_vanishing_polynomial(0..layout.first_lane, point)
        * evaluate_vanishing_polynomial(layout.first_lane + layout.lanes..group.len() * layout.lanes, point)
}

/// Returns the one transposition that stands for `group`.
pub(super) fn merge_sources(group: &[Transposition], own_point: Fp) -> Transposition {
    let source = Shared::zip_all(group.iter().map(|each| each.source.as_ref())).map(|sources| {
        if let [source] = sources[..] {
            return source.clone();
        }
        let mut merged = Tensor::zeros(get_merged_layout(group));
        for source in sources {
            let (shares, scale) = (source.get_shares(), evaluate_scale(group, source.get_layout(), own_point));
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
            Vec::from_iter(source.list_lane_points().into_iter().map(|point| evaluate_scale(group, source, point)));
        batch_invert(&mut factors);
        merged.as_ref().map(|merged| {
            let layout = Layout { plane_count, row_count: lanes, ..merged.get_layout() };
            Tensor::from_fn(layout, |tile, plane, row| merged.get_share(tile, plane, first_lane + row) * factors[row])
        })
    };
    if group.len() == 1 { vec![merged] } else { group.iter().map(extract_result).collect() }
}
