//! Resharing in slices, which saves the traffic of the surplus dealers.
//!
//! `degree + 1` dealers determine a source, and the others only serve its syndromes. So the sharings of a
//! large request are cut into slices, each of which a different subset of the holders deals. The remaining
//! holders enter the syndromes through [witnesses](crate::witness).

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use qpost_field::{Fp, Matrix};
use qpost_protocol::{ServerId, ServerSet};

use crate::quorum::Quorum;
use crate::reshare::{Checks, Dealings, Task, arrange_outputs, deal_tasks, interpolate_rows};
use crate::witness::get_challenge_count;
use crate::{Channel, Layout, MpcError, Request, Session, Step, Tensor};

const MAX_SLICE_COUNT: usize = 16;
/// A slice has one spare dealer for this many candidates, so that a few failures need no further exchange.
const CANDIDATES_PER_SPARE_DEALER: usize = 50;
/// A request's part of the headers of the witness exchange, in sharings.
const EXCHANGE_OVERHEAD_SHARINGS: usize = 8;
/// The exchanges in which only the missing number of dealers deals. In the next one, all holders do.
const SELECTIVE_EXCHANGE_COUNT: usize = 2;

/// How a request is cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Slicing {
    pub slice_count: usize,
    /// The most sharings that one server deals in the request's step.
    pub dealt_count: usize,
    /// The sharings that this server then deals as a witness.
    pub witness_count: usize,
}

pub(crate) fn get_spare_count(candidate_count: usize) -> usize {
    candidate_count.div_ceil(CANDIDATES_PER_SPARE_DEALER)
}

impl Slicing {
    /// Returns the slicing in which the busiest of `candidate_count` dealers deals the fewest sharings.
    pub fn choose(task: &Task, candidate_count: usize) -> Self {
        // Every holder is a witness of the components of each slice.
        let component_count = task.merge.map_or(0, |merge| merge.component_count - 1) * get_challenge_count(task);
        let whole = Self { slice_count: 1, dealt_count: task.sharing_count, witness_count: component_count };
        let Some(source) = task.get_source_layout() else { return whole };
        let dealer_count = source.degree + 1 + get_spare_count(candidate_count);
        if dealer_count >= candidate_count {
            return whole;
        }
        let create_slicing = |slice_count: usize| {
            let dealt_slice_count = (dealer_count * slice_count).div_ceil(candidate_count);
            Self {
                slice_count,
                dealt_count: dealt_slice_count * task.sharing_count.div_ceil(slice_count),
                witness_count: (slice_count - dealt_slice_count) * get_challenge_count(task)
                    + slice_count * component_count,
            }
        };
        let get_cost = |slicing: &Self| slicing.dealt_count + slicing.witness_count + EXCHANGE_OVERHEAD_SHARINGS;
        let best = (2..=MAX_SLICE_COUNT).map(create_slicing).min_by_key(get_cost);
        best.filter(|best| get_cost(best) < whole.dealt_count + whole.witness_count).unwrap_or(whole)
    }
}

/// A range of a request's sharings.
pub(crate) struct Slice {
    pub sharings: Range<usize>,
    /// One entry per exchange. Their dealers are disjoint.
    dealings: Vec<Arc<Dealings>>,
}

impl Slice {
    /// Returns this server's shares from each dealer.
    pub fn collect_shares(&self) -> BTreeMap<ServerId, &[Fp]> {
        self.dealings.iter().flat_map(|dealings| dealings.dealers.iter().zip(dealings.iter_shares())).collect()
    }

    /// Returns the servers that have dealt the slice.
    pub fn get_dealers(&self) -> ServerSet {
        self.dealings.iter().flat_map(|dealings| dealings.dealers.iter()).collect()
    }
}

/// A transposition that is dealt in slices.
pub(crate) struct SlicedTask {
    /// The whole request. Its secrets are kept for the witnesses.
    pub task: Task,
    pub source: Layout,
    pub slices: Vec<Slice>,
}

impl SlicedTask {
    fn new(task: Task, source: Layout, slice_count: usize) -> Self {
        let get_bound = |index: usize| index * task.sharing_count / slice_count;
        let create_slice = |index| Slice { sharings: get_bound(index)..get_bound(index + 1), dealings: Vec::new() };
        Self { slices: (0..slice_count).map(create_slice).collect(), task, source }
    }

    /// Returns the part of `secrets`, which cover the whole request, that belongs to `slice`.
    pub fn select_secrets<'a>(&self, secrets: &'a [Fp], slice: &Slice) -> &'a [Fp] {
        let lanes = self.task.layout.lanes;
        &secrets[slice.sharings.start * lanes..slice.sharings.end * lanes]
    }

    /// Returns a task in which `holders` deal `sharing_count` sharings, with the lanes and degree of the result.
    pub fn create_task(&self, holders: ServerSet, sharing_count: usize, secrets: Option<Vec<Fp>>) -> Task {
        let checks = if self.task.checks == Checks::None { Checks::None } else { Checks::Degree };
        let Task { operation, layout, .. } = self.task;
        let (min_dealer_count, merge, component_secrets) = (0, None, Vec::new());
        Task { operation, checks, layout, holders, min_dealer_count, sharing_count, secrets, merge, component_secrets }
    }

    /// Returns the servers that have to deal slice `index` next, or `None` if it has enough dealers.
    fn select_dealers(&self, index: usize, responsive: &ServerSet, is_selective: bool) -> Option<ServerSet> {
        let dealers = self.slices[index].get_dealers();
        let missing_count = (self.source.degree + 1).checked_sub(dealers.len()).filter(|&count| count > 0)?;
        if !is_selective {
            return Some(self.task.holders.difference(&dealers));
        }
        let mut candidates: Vec<ServerId> = self.task.holders.intersection(responsive).iter().collect();
        let candidate_count = candidates.len();
        candidates.rotate_left(index * candidate_count / self.slices.len());
        let selected = candidates.into_iter().filter(|&id| !dealers.contains(id));
        Some(selected.take(missing_count + get_spare_count(candidate_count)).collect())
    }

    fn combine_slices(&self) -> Tensor {
        let lanes = self.source.get_used_lanes();
        let mut outputs = Matrix::zeros(lanes.len(), self.task.sharing_count);
        for slice in &self.slices {
            let values =
                interpolate_rows(slice.collect_shares().into_iter().take(self.source.degree + 1), lanes.clone());
            for (lane, values) in values.iter_rows().enumerate() {
                outputs.row_mut(lane)[slice.sharings.clone()].copy_from_slice(values);
            }
        }
        self.task.merge.iter().for_each(|merge| merge.remove_weights(&mut outputs));
        arrange_outputs(&outputs, self.source, self.task.layout)
    }
}

/// What this server received for one request.
pub(crate) enum Reshared {
    /// Every holder dealt every sharing.
    Whole(Arc<Dealings>),
    Sliced(Box<SlicedTask>),
}

impl Reshared {
    /// Returns whether the dealings determine the result. That can be false only if the source is merged.
    pub fn is_complete(&self) -> bool {
        let Self::Sliced(sliced) = self else { return true };
        sliced.slices.iter().all(|slice| slice.get_dealers().len() > sliced.source.degree)
    }

    /// Returns whether the holders among `witnesses` determine a merged source. Only then does the check of their
    /// components also cover a dealer that has left since it dealt.
    pub fn is_determined_by(&self, witnesses: &ServerSet) -> bool {
        let Self::Sliced(sliced) = self else { return true };
        sliced.task.merge.is_none() || sliced.task.holders.intersection(witnesses).len() > sliced.source.degree
    }

    /// Computes the result of the request, which must be complete.
    pub fn combine_all(&self) -> Tensor {
        match self {
            Self::Whole(dealings) => dealings.combine_all(),
            Self::Sliced(sliced) => sliced.combine_slices(),
        }
    }

    /// Returns the dealings from which the result is computed.
    pub fn list_dealings(&self) -> Vec<Arc<Dealings>> {
        match self {
            Self::Whole(dealings) => vec![dealings.clone()],
            Self::Sliced(sliced) => sliced.slices.iter().flat_map(|slice| &slice.dealings).cloned().collect(),
        }
    }

    /// Returns whether the next verification needs witnesses of this request.
    pub fn needs_witnesses(&self) -> bool {
        matches!(self, Self::Sliced(sliced) if sliced.task.checks != Checks::None)
    }
}

/// Runs `requests`, each in slices if that saves bytes. It takes one exchange, and up to two more if a slice
/// loses more than its spare dealers. It tolerates the same failures as dealing everything does.
pub(crate) async fn deal_in_slices<C: Channel>(
    session: &mut Session<C>,
    step: Step,
    requests: Vec<Request>,
) -> Result<Vec<Reshared>, MpcError> {
    let (mut quorum, mut whole_tasks, mut entries) = (Quorum::default(), BTreeMap::new(), BTreeMap::new());
    for (index, request) in requests.into_iter().enumerate() {
        let task = request.into_task(session);
        let candidate_count = task.holders.intersection(&session.latest_dealers).len();
        let slice_count = Slicing::choose(&task, candidate_count).slice_count;
        match task.get_source_layout().filter(|_| slice_count > 1 || task.merge.is_some()) {
            Some(source) => {
                quorum.require_count(&task.holders, task.min_dealer_count);
                entries.insert(index, Reshared::Sliced(Box::new(SlicedTask::new(task, source, slice_count))));
            }
            None => _ = whole_tasks.insert(index, task),
        }
    }
    // In the last exchange every holder has dealt or deals, so `quorum` completes every slice that is not merged.
    for exchange_index in 0..=SELECTIVE_EXCHANGE_COUNT {
        // The keys are the indices of the request and of the slice.
        let mut tasks: BTreeMap<(usize, usize), Task> =
            std::mem::take(&mut whole_tasks).into_iter().map(|(index, task)| ((index, 0), task)).collect();
        for (&index, entry) in &entries {
            let Reshared::Sliced(sliced) = entry else { continue };
            for (slice_index, slice) in sliced.slices.iter().enumerate() {
                let is_selective = exchange_index < SELECTIVE_EXCHANGE_COUNT;
                if let Some(dealers) = sliced.select_dealers(slice_index, &session.latest_dealers, is_selective) {
                    let secrets = sliced.task.secrets.as_ref().filter(|_| dealers.contains(session.config.own_id));
                    let secrets = secrets.map(|secrets| sliced.select_secrets(secrets, slice).to_vec());
                    let task = sliced.create_task(dealers, slice.sharings.len(), secrets);
                    tasks.insert((index, slice_index), task);
                }
            }
        }
        if tasks.is_empty() && exchange_index > 0 {
            break;
        }
        let (keys, tasks): (Vec<_>, Vec<_>) = tasks.into_iter().unzip();
        for ((index, slice_index), dealings) in
            keys.into_iter().zip(deal_tasks(session, step, tasks, quorum.clone()).await?)
        {
            match entries.get_mut(&index) {
                Some(Reshared::Sliced(sliced)) => sliced.slices[slice_index].dealings.push(dealings),
                _ => _ = entries.insert(index, Reshared::Whole(dealings)),
            }
        }
    }
    Ok(entries.into_values().collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_exchange_loads_no_dealer_beyond_the_prediction() {
        for (server_count, degree) in [(10, 4), (20, 12), (60, 33), (400, 258), (497, 293), (500, 174), (500, 344)] {
            let servers: ServerSet = (0..server_count).map(ServerId).collect();
            let source = Layout::new([1201, 1, 1], 1, degree);
            let task = Request::transpose_from(servers.clone(), source, None, 1).describe_task(&servers, 2);
            let slicing = Slicing::choose(&task, servers.len());
            assert!(slicing.dealt_count < 1000, "{slicing:?}");
            let sliced = SlicedTask::new(task, source, slicing.slice_count);
            let mut dealt_counts = vec![0; servers.len()];
            for (index, slice) in sliced.slices.iter().enumerate() {
                let dealers = sliced.select_dealers(index, &servers, true).unwrap();
                assert!(dealers.len() > degree + 1);
                dealers.iter().for_each(|id| dealt_counts[usize::from(id.0)] += slice.sharings.len());
            }
            assert!(dealt_counts.iter().all(|&count| count <= slicing.dealt_count), "{server_count} servers");
        }
    }
}
