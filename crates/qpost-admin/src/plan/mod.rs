//! The parameters, fault tolerance and predicted cost of a network of a given size.

mod cost_model;
mod read_cost;
mod steps;
mod wide;

use std::time::Duration;

use qpost_mpc::{Lanes, get_commit_quorum};
use qpost_protocol::mailbox::MAILBOX_ELEMENTS;
use qpost_protocol::parameters::{
    CELL_TEXT_BYTES, COLUMN_COUNT, CommitteeSizes, FETCH_CELLS, MAX_TEXT_BYTES, Parameters, SEND_CELLS,
    get_dealer_quorum, get_degree, get_input_lanes, get_round_quorum,
};
use qpost_protocol::poll::{FetchScheme, FetchWidth, Window};
use serde::Serialize;

use self::cost_model::predict_cost;
pub use self::cost_model::{ByteBreakdown, Cost};
use self::steps::Presence;
pub use self::wide::WidePlan;
use self::wide::compute_wide_plan;
use crate::error::AdminError;
use crate::organizer::derive_parameters;

/// How a network's clients use it, and how its servers come and go.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Usage {
    /// The fraction of the clients that is online in a round, from 0 to 1.
    pub online_fraction: f64,
    /// The mailboxes beyond one per client. They are taken to be always online.
    pub extra_mailboxes: usize,
    /// The fraction of the servers that stops in an hour, from 0 to 1. As many start.
    pub hourly_churn: f64,
    /// The fraction of those that returns with its disk after an hour, from 0 to 1. New servers replace the others.
    pub returning_fraction: f64,
    /// The fraction of the servers whose links have under half the median rate, from 0 to 1. The others deal for them.
    pub slow_fraction: f64,
}

impl Default for Usage {
    fn default() -> Self {
        Self {
            online_fraction: 1.0,
            extra_mailboxes: 0,
            hourly_churn: 0.1,
            returning_fraction: 0.0,
            slow_fraction: 0.1,
        }
    }
}

/// The parameters of a network in which every server is live.
#[derive(Clone, Debug, Serialize)]
pub struct Plan {
    /// n, the number of servers.
    pub servers: usize,
    /// The number of clients.
    pub clients: usize,
    /// The assumptions of `cost`.
    #[serde(flatten)]
    pub usage: Usage,
    /// The length of a round.
    pub round_seconds: f64,
    /// t, the largest coalition that learns nothing.
    pub privacy_threshold: usize,
    /// l, the most secrets per sharing.
    pub lanes: usize,
    /// The degree of a fresh sharing.
    pub degree: usize,
    /// l_in, the lanes of a client's sharing.
    pub input_lanes: usize,
    /// k, the lanes of the dropbox code.
    pub code_lanes: usize,
    /// Z, the columns of the dropbox.
    pub column_count: usize,
    /// The dropbox rows of a short window.
    pub window_rows: u64,
    /// The stride of each of its levels.
    pub window_strides: Vec<u64>,
    /// The field elements of a submitted cell.
    pub cell_elements: usize,
    /// The field elements of a mailbox.
    pub mailbox_elements: usize,
    /// The text bytes in one cell.
    pub cell_text_bytes: usize,
    /// The size limit of one message.
    pub max_text_bytes: usize,
    /// The cells that each client sends in each round.
    pub send_cells: usize,
    /// The polls that each client sends in each round.
    pub fetch_cells: usize,
    /// The longest lifetime of an epoch.
    pub epoch_rounds: u64,
    /// The rounds for which the dropbox keeps a row.
    pub retention_rounds: u64,
    /// The dropbox size per server at which the oldest rows expire.
    pub storage_budget_bytes: u64,
    /// The thresholds of an entry committee.
    pub entry_committee: CommitteeSizes,
    /// The servers that each step needs.
    pub quorums: Quorums,
    /// The failures that the network survives.
    pub failures_tolerated: FailureTolerance,
    /// The wide lanes, if the network is large enough. All other lanes and quorums are the narrow ones.
    pub wide: Option<WidePlan>,
    /// The predicted cost.
    pub cost: Cost,
}

/// The number of servers that each step needs.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Quorums {
    /// The key holders that reshare a submission.
    pub input: usize,
    /// The dealers that reshare a product.
    pub product: usize,
    /// The servers that fsync a round before it is committed.
    pub holders: usize,
    /// The dealers that reshare the mailboxes of the previous round.
    pub mailboxes: usize,
    /// The servers that answer a poll.
    pub poll: usize,
    /// The live servers with which a round starts. They suffice for a ledger decision.
    pub round: usize,
}

/// The number of simultaneous failures that the network survives.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct FailureTolerance {
    /// Servers that may be down while rounds still commit. Beyond a fifth, they have fewer lanes and more traffic.
    pub servers: usize,
    /// Servers that may fail during an attempt without aborting it.
    pub servers_per_attempt: usize,
    /// Members of an entry committee that may be down while it still saves submissions.
    pub committee_before_save: usize,
    /// Acknowledging members that may fail without losing a saved submission.
    pub committee_after_save: usize,
}

impl Quorums {
    /// Returns the quorums of an attempt with `live_count` servers after a round with all servers.
    fn compute_quorums(parameters: &Parameters, scheme: FetchScheme, live_count: usize) -> Self {
        let FetchScheme { threshold, holder_count: server_count, .. } = scheme;
        let lanes = Lanes::choose(server_count, live_count, threshold);
        let get_reshare_quorum = |lanes| get_dealer_quorum(threshold, get_degree(threshold, lanes));
        Self {
            input: get_reshare_quorum(get_input_lanes(scheme.holder_count, scheme.threshold)),
            product: lanes.get_product_quorum(threshold),
            holders: get_commit_quorum(server_count, live_count, threshold, [lanes.body, lanes.mailbox]),
            mailboxes: get_reshare_quorum(Lanes::choose(server_count, server_count, threshold).mailbox),
            poll: FetchScheme::new(parameters, threshold, scheme.code, live_count).get_reply_quorum(FetchWidth::Half),
            round: get_round_quorum(server_count, threshold),
        }
    }

    fn get_largest_quorum(&self) -> usize {
        self.input.max(self.product).max(self.holders).max(self.mailboxes).max(self.poll).max(self.round)
    }
}

/// Computes the plan of a network.
pub fn compute_plan(
    server_count: usize,
    client_count: usize,
    round_duration: Duration,
    usage: Usage,
) -> Result<Plan, AdminError> {
    let parameters =
        derive_parameters(server_count, client_count.saturating_add(usage.extra_mailboxes), round_duration, 0)?;
    let threshold = parameters.min_threshold;
    let (lanes, scheme) = (
        Lanes::choose(server_count, server_count, threshold).product,
        FetchScheme::from_parameters(&parameters, server_count),
    );
    let online_count = client_count.min((client_count as f64 * usage.online_fraction).round() as usize);
    let presence = Presence {
        online_count: online_count + usage.extra_mailboxes,
        permanent_count: usage.extra_mailboxes,
        online_fraction: usage.online_fraction,
    };
    let committee = CommitteeSizes::from_holder_count(server_count);
    let compute_quorums = |live_count| Quorums::compute_quorums(&parameters, scheme, live_count);
    let quorums = compute_quorums(server_count);
    let live_counts = (1..server_count).rev();
    Ok(Plan {
        servers: server_count,
        clients: client_count,
        usage,
        round_seconds: round_duration.as_secs_f64(),
        privacy_threshold: threshold,
        lanes,
        degree: get_degree(threshold, lanes),
        input_lanes: get_input_lanes(scheme.holder_count, scheme.threshold),
        code_lanes: scheme.code.get_lanes(),
        column_count: COLUMN_COUNT,
        window_rows: Window::from_end(u64::MAX).count_row_entries(&scheme.levels),
        window_strides: scheme.levels.iter_levels().map(|level| level.stride).collect(),
        cell_elements: parameters.get_cell_layout().get_element_count(),
        mailbox_elements: MAILBOX_ELEMENTS,
        cell_text_bytes: CELL_TEXT_BYTES,
        max_text_bytes: MAX_TEXT_BYTES,
        send_cells: SEND_CELLS,
        fetch_cells: FETCH_CELLS,
        epoch_rounds: parameters.epoch_rounds,
        retention_rounds: parameters.retention_rounds,
        storage_budget_bytes: parameters.storage_budget_bytes,
        entry_committee: committee,
        quorums,
        failures_tolerated: FailureTolerance {
            servers: live_counts.take_while(|&count| compute_quorums(count).get_largest_quorum() <= count).count(),
            servers_per_attempt: server_count.saturating_sub(quorums.get_largest_quorum()),
            committee_before_save: committee.member_count - committee.save_count,
            committee_after_save: committee.save_count - committee.reconstruct_count,
        },
        wide: compute_wide_plan(scheme, presence.online_count, parameters.client_capacity),
        cost: predict_cost(&parameters, scheme, presence, usage),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_DURATION: Duration = Duration::from_secs(60);

    #[test]
    fn every_size_meets_all_quorums_after_losing_a_fifth() {
        for server_count in (10..=100).chain([500, 1000]) {
            let plan = compute_plan(server_count, 10 * server_count, ROUND_DURATION, Usage::default()).unwrap();
            let live_count = server_count - server_count / 5;
            let parameters = derive_parameters(server_count, plan.clients, ROUND_DURATION, 0).unwrap();
            let quorums = Quorums::compute_quorums(
                &parameters,
                FetchScheme::from_parameters(&parameters, server_count),
                live_count,
            );
            assert_eq!(plan.privacy_threshold, server_count / 5);
            assert!(quorums.get_largest_quorum() <= live_count, "n = {server_count}: {quorums:?}");
            assert!(plan.failures_tolerated.servers >= 3 * server_count / 10, "n = {server_count}");
            assert!(plan.failures_tolerated.committee_before_save >= plan.entry_committee.member_count / 5);
            assert!(plan.failures_tolerated.committee_after_save >= plan.entry_committee.member_count / 5);
        }
    }

    #[test]
    fn reference_network_has_the_documented_parameters() {
        let plan = compute_plan(500, 5000, ROUND_DURATION, Usage::default()).unwrap();
        assert_eq!((plan.privacy_threshold, plan.lanes, plan.degree, plan.input_lanes), (100, 75, 174, 101));
        assert_eq!((plan.code_lanes, plan.column_count, plan.quorums.holders, plan.quorums.poll), (72, 12, 385, 342));
        assert_eq!((plan.quorums.round, plan.failures_tolerated.servers), (334, 166));
    }

    #[test]
    fn client_of_the_reference_network_moves_under_80_kilobytes() {
        let cost = compute_plan(500, 5000, ROUND_DURATION, Usage::default()).unwrap().cost;
        assert!(cost.client_bytes_per_round.total < 80_000, "{cost:?}");
    }

    #[test]
    fn budget_holds_a_week_with_all_clients_online_and_a_month_with_a_fifth() {
        let [all, fifth, with_editors] = [(1.0, 0), (0.2, 0), (0.2, 60)].map(|(online_fraction, extra_mailboxes)| {
            compute_plan(500, 5000, ROUND_DURATION, Usage { online_fraction, extra_mailboxes, ..Usage::default() })
                .unwrap()
                .cost
        });
        assert_eq!([&all, &fifth].map(|cost| cost.retained_rounds / (24 * 60)), [7, 30]);
        assert!(
            [fifth, with_editors, all]
                .is_sorted_by(|low, high| low.server_bytes_per_month < high.server_bytes_per_month)
        );
    }

    #[test]
    fn traffic_without_repair_rises_with_the_online_fraction_from_zero() {
        let predict_bytes = |online_fraction| {
            let cost =
                compute_plan(500, 5000, ROUND_DURATION, Usage { online_fraction, ..Usage::default() }).unwrap().cost;
            cost.server_bytes_per_round.total - cost.server_bytes_per_round.by_step["repair"]
        };
        let bytes = [0.0, 0.01, 0.2, 0.5, 1.0].map(predict_bytes);
        assert!(bytes.is_sorted() && bytes[2] < bytes[4] / 2, "{bytes:?}");
    }

    #[test]
    fn repair_is_proportional_to_the_churn_and_falls_with_the_returning_fraction() {
        let predict_bytes = |(hourly_churn, returning_fraction)| {
            let usage = Usage { hourly_churn, returning_fraction, ..Usage::default() };
            compute_plan(500, 5000, ROUND_DURATION, usage).unwrap().cost.server_bytes_per_round.by_step["repair"]
        };
        let default_bytes = predict_bytes((0.1, 0.0)) as f64;
        let percentages = [(0.0, 0.0), (0.2, 0.0), (0.1, 0.5), (0.1, 1.0)]
            .map(|churn| (100.0 * predict_bytes(churn) as f64 / default_bytes).round());
        assert_eq!(percentages, [0.0, 200.0, 58.0, 0.0]);
    }

    #[test]
    fn slow_servers_raise_only_the_busiest_and_at_most_a_fifth_of_them_do() {
        let costs = [0.0, 0.1, 0.2, 1.0].map(|slow_fraction| {
            compute_plan(500, 5000, ROUND_DURATION, Usage { slow_fraction, ..Usage::default() }).unwrap().cost
        });
        let mean_bytes = costs[0].server_bytes_per_round.total;
        assert!(costs.iter().all(|cost| cost.server_bytes_per_round.total == mean_bytes));
        let [none, tenth, fifth, all] = costs.map(|cost| cost.busiest_server_bytes_per_round);
        assert!(mean_bytes < none && none < tenth && tenth < fifth && fifth == all);
    }

    #[test]
    fn wide_lanes_save_over_2_megabytes_in_the_reference_network() {
        let [small, wide] =
            [54, 500].map(|count| compute_plan(count, 5000, ROUND_DURATION, Usage::default()).unwrap().wide);
        assert_eq!(
            (small.map(|small| small.lanes), wide.map(|wide| (wide.lanes, wide.servers_per_attempt))),
            (None, Some((90, 72)))
        );
        assert!(wide.is_some_and(|wide| wide.narrow_round_bytes > 2_000_000), "{wide:?}");
    }

    #[test]
    fn sizes_out_of_range_are_refused() {
        assert!(compute_plan(9, 10, ROUND_DURATION, Usage::default()).is_err());
        assert!(compute_plan(10, 0, ROUND_DURATION, Usage::default()).is_err());
        assert!(compute_plan(10, usize::MAX, ROUND_DURATION, Usage::default()).is_err());
        assert!(compute_plan(10, 10, Duration::ZERO, Usage::default()).is_err());
    }
}
