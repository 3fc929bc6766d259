//! The public assignment of polls to batches.

use std::collections::BTreeMap;
use std::ops::Range;

use qpost_protocol::ServerSet;
use qpost_protocol::parameters::{FETCH_CELLS, Parameters, get_reply_degree};
use qpost_protocol::poll::{DigitLayout, PollTarget, Window};
use qpost_protocol::position::get_lane_set_count;
use serde::{Deserialize, Serialize};

use super::crowding::Crowding;
use super::planes::assign_reply_planes;

/// The public part of a fetch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FetchHeader {
    /// The digit layout of the fetch's epoch.
    pub layout: DigitLayout,
    /// The window and column of each poll.
    pub targets: [PollTarget; FETCH_CELLS],
}

#[derive(Clone, Copy, Debug, Serialize)]
pub(super) struct PollIndex {
    pub fetch: usize,
    pub poll: usize,
}

/// Polls of one window and digit layout, at most one for each column of a group.
#[derive(Clone, Debug, Serialize)]
pub(super) struct Batch {
    pub group: usize,
    pub layout: DigitLayout,
    /// One entry per lane of the dropbox code.
    pub polls: Vec<Option<PollIndex>>,
}

impl Batch {
    /// Returns the index of the set of lane points that the batch's group has.
    pub fn get_lane_set(&self) -> usize {
        self.group % get_lane_set_count(self.polls.len())
    }
}

/// A window that is polled and can be answered.
#[derive(Clone, Debug, Serialize)]
pub(super) struct WindowPlan {
    pub rows: Range<u64>,
    pub holders: ServerSet,
    /// A range of the plan's batches, in ascending order of group.
    pub batches: Range<usize>,
    /// For each of `batches`, the plane of the replies that it is added to.
    pub reply_planes: Vec<usize>,
    pub reply_plane_count: usize,
}

/// The batches of one session. Every participant derives the same plan from public data.
#[derive(Clone, Debug, Serialize)]
pub struct PollPlan {
    pub(super) threshold: usize,
    pub(super) code_lanes: usize,
    pub(super) group_count: usize,
    /// The digit layout of each fetch.
    pub(super) layouts: Vec<DigitLayout>,
    pub(super) batches: Vec<Batch>,
    pub(super) windows: Vec<WindowPlan>,
}

impl PollPlan {
    /// Batches the polls of `fetches` on a dropbox that has `stored_rows`. `window_holders` has the
    /// participants that store all rows of each window.
    ///
    /// A poll is left out if its column is out of range, or its window is empty or has too few
    /// holders, or its column has far more polls than the mean. Its reply is zero, which fails the client's check.
    pub fn new(
        parameters: &Parameters,
        threshold: usize,
        fetches: &[FetchHeader],
        stored_rows: Range<u64>,
        window_holders: &BTreeMap<Window, ServerSet>,
    ) -> Self {
        let mut plan = Self {
            threshold,
            code_lanes: parameters.code_lanes,
            group_count: parameters.get_group_count(),
            layouts: fetches.iter().map(|fetch| fetch.layout).collect(),
            batches: Vec::new(),
            windows: Vec::new(),
        };
        let crowding = Crowding::new(fetches, parameters.column_count);
        for (&window, holders) in window_holders {
            let rows = window.get_rows(stored_rows.start, stored_rows.end);
            if rows.is_empty() || holders.len() <= plan.get_reply_degree() {
                continue;
            }
            let first_batch = plan.batches.len();
            plan.append_batches(fetches, &crowding, window, stored_rows.end);
            if plan.batches.len() > first_batch {
                let batches = first_batch..plan.batches.len();
                let (reply_planes, reply_plane_count) =
                    assign_reply_planes(&plan.batches[batches.clone()], plan.get_lane_set_count());
                plan.windows.push(WindowPlan {
                    rows,
                    holders: holders.clone(),
                    batches,
                    reply_planes,
                    reply_plane_count,
                });
            }
        }
        plan
    }

    /// Returns the number of batches, to which the traffic of a session is proportional.
    pub fn get_batch_count(&self) -> usize {
        self.batches.len()
    }

    pub(super) fn get_lane_set_count(&self) -> usize {
        self.group_count.min(get_lane_set_count(self.code_lanes))
    }

    pub(super) fn get_reply_degree(&self) -> usize {
        get_reply_degree(self.threshold, self.code_lanes)
    }

    fn append_batches(&mut self, fetches: &[FetchHeader], crowding: &Crowding, window: Window, row_count: u64) {
        let mut queues: BTreeMap<(usize, DigitLayout), Vec<Vec<PollIndex>>> = BTreeMap::new();
        for (fetch, header) in fetches.iter().enumerate() {
            for (poll, target) in header.targets.iter().enumerate() {
                let (group, lane) = (target.column / self.code_lanes, target.column % self.code_lanes);
                if target.window == window && group < self.group_count {
                    let lanes = queues.entry((group, header.layout));
                    lanes.or_insert_with(|| vec![Vec::new(); self.code_lanes])[lane].push(PollIndex { fetch, poll });
                }
            }
        }
        for ((group, layout), mut lanes) in queues {
            lanes.iter_mut().for_each(|queue| crowding.truncate_queue(queue, window, row_count));
            for depth in 0..lanes.iter().map(Vec::len).max().unwrap_or(0) {
                let polls = lanes.iter().map(|queue| queue.get(depth).copied()).collect();
                self.batches.push(Batch { group, layout, polls });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::time::Duration;

    use qpost_protocol::ServerId;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha20Rng;

    use super::*;

    #[test]
    fn batches_share_reply_planes_but_no_lane() {
        let parameters = Parameters::derive_defaults(500, 5000, Duration::from_secs(60), 0);
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        let mut draw_target = |_| PollTarget { window: Window::Recent, column: rng.random_range(0..256) };
        let create_header =
            |_| FetchHeader { layout: DigitLayout::new(100, 32), targets: std::array::from_fn(&mut draw_target) };
        let headers: Vec<FetchHeader> = (0..5000).map(create_header).collect();
        let window_holders = BTreeMap::from([(Window::Recent, (0..500).map(ServerId).collect())]);
        let plan = PollPlan::new(&parameters, 100, &headers, 0..1, &window_holders);
        let mut slots = BTreeSet::new();
        for (batch, &plane) in plan.batches.iter().zip(&plan.windows[0].reply_planes) {
            slots.extend((0..32).filter(|&lane| batch.polls[lane].is_some()).map(|lane| (plane, lane)));
        }
        assert_eq!(slots.len(), 5000 * FETCH_CELLS);
        let (plane_count, batch_count) = (plan.windows[0].reply_plane_count, plan.get_batch_count());
        assert!(100 * plane_count < 98 * batch_count, "{plane_count} planes for {batch_count} batches");
    }
}
