//! The assignment of batches to the planes in which their replies are reshared.

use std::cmp::Reverse;

use super::plan::Batch;

/// Returns the plane of each batch, and the number of planes. Each of `lane_set_count` lane sets has an equal
/// range of the planes.
///
/// The last batches of each group have few polls, and their replies are zero in the other lanes. So batches of one
/// lane set with disjoint lanes share a plane. They are placed first-fit, fullest first.
pub(super) fn assign_reply_planes(batches: &[Batch], lane_set_count: usize) -> (Vec<usize>, usize) {
    let list_lanes = |batch: &Batch| Vec::from_iter((0..batch.polls.len()).filter(|&lane| batch.polls[lane].is_some()));
    let mut ordered: Vec<(usize, Vec<usize>)> = batches.iter().map(list_lanes).enumerate().collect();
    ordered.sort_by_key(|(_, lanes)| Reverse(lanes.len()));
    let mut planes = vec![0; batches.len()];
    // For each lane set: the occupied lanes of each plane, and the number of leading planes that are full.
    let mut lane_sets: Vec<(Vec<Vec<bool>>, usize)> = vec![Default::default(); lane_set_count];
    for (index, lanes) in ordered {
        let (occupied, full_count) = &mut lane_sets[batches[index].get_lane_set()];
        let lane_count = batches[index].polls.len();
        let free_plane = (*full_count..occupied.len()).find(|&plane| lanes.iter().all(|&lane| !occupied[plane][lane]));
        planes[index] = free_plane.unwrap_or(occupied.len());
        occupied.extend(free_plane.is_none().then(|| vec![false; lane_count]));
        lanes.iter().for_each(|&lane| occupied[planes[index]][lane] = true);
        *full_count += usize::from(lanes.len() == lane_count);
    }
    let planes_per_set = lane_sets.iter().map(|(occupied, _)| occupied.len()).max().unwrap_or(0);
    planes.iter_mut().zip(batches).for_each(|(plane, batch)| *plane += batch.get_lane_set() * planes_per_set);
    (planes, lane_set_count * planes_per_set)
}
