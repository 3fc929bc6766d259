//! Predicted traffic of fetches: their selectors, their replies and the mailboxes.

use qpost_mpc::Lanes;
use qpost_mpc::cost::Traffic;
use qpost_mpc::poll::FetchShape;
use qpost_protocol::ClientId;
use qpost_protocol::codec::encode;
use qpost_protocol::mailbox::SumSet;
use qpost_protocol::parameters::{BODY_ELEMENTS, FETCH_CELLS, Parameters, get_degree, has_partitions};
use qpost_protocol::poll::{
    FETCH_MAC_ELEMENTS, FetchHeader, FetchScheme, FetchWidth, HALF_ROW_PERIOD, get_long_budget, get_routine_budget,
};
use qpost_protocol::window::{Depth, PageWindow, Window};
use qpost_rounds::CANARY_PERIOD;
use qpost_rounds::schedule::{
    ALL_SUMS_PERIOD, MailboxSummary, PublicInputs, ReplySummary, Schedule, add_routine_sweep,
};

use super::steps::{Presence, StepBytes, count_dense_bytes, predict_upload_bytes};

/// The client, nonce, epoch and length of a forwarded fetch.
const FETCH_OVERHEAD_BYTES: f64 = 18.0;
/// The rounds for which a client stays online, unless it always is.
const SESSION_ROUNDS: u64 = 10;
/// The sessions after which its windows repeat.
const SESSION_COUNT: u64 = 20;
/// The elements for one gateway up to which all servers send their shares of its replies.
const MAX_UNCONDITIONAL_ELEMENTS: f64 = 600.0;

/// How the servers answer polls.
#[derive(Clone, Copy)]
pub(super) struct Repliers {
    /// The servers that have all rows.
    count: usize,
    width: FetchWidth,
}

impl Repliers {
    /// Returns those of a network in which `lacking_fraction` of the servers still repair old rows.
    pub fn new(scheme: FetchScheme, lacking_fraction: f64) -> Self {
        let count = (scheme.holder_count as f64 * (1.0 - lacking_fraction)).round() as usize;
        let is_whole = count >= scheme.get_whole_holder_count(scheme.threshold);
        Self { count, width: if is_whole { scheme.get_max_width() } else { FetchWidth::Half } }
    }

    /// Returns the width at which they answer the fetch with `header`.
    fn get_width(self, header: &FetchHeader) -> FetchWidth {
        header.max_width.min(self.width)
    }
}

/// Returns each header of a round and the number of its fetches, if the dropbox has `row_count` rows. The headers are those
/// of two sessions of the real schedule, whose requests are all admitted.
pub(super) fn list_fetches(
    (scheme, repliers): (FetchScheme, Repliers),
    presence: Presence,
    rows_per_round: u64,
    row_count: u64,
    parameters: &Parameters,
) -> Vec<(FetchHeader, usize)> {
    let sender_count = parameters.client_capacity as u32;
    let summarize_mailbox = |round| {
        let rows = round * rows_per_round..round * rows_per_round + row_count;
        MailboxSummary::from_uniform_commits(round, rows, rows_per_round, sender_count)
    };
    let period_rounds = (SESSION_ROUNDS as f64 / presence.online_fraction.max(1e-4)).round() as u64;
    let (mut schedule, mut headers) = (Schedule::from_unscanned_rows(row_count..row_count, 0), Vec::new());
    for round in
        (0..SESSION_COUNT).flat_map(|session| session * period_rounds..session * period_rounds + SESSION_ROUNDS)
    {
        // Sessions start in scheduled rounds and in others alike.
        let inputs =
            PublicInputs::new(round, ClientId((round / period_rounds * (period_rounds + 1) % 2) as u32), scheme);
        headers.push(schedule.choose_header(&inputs));
        schedule.record_mailbox(round, summarize_mailbox(round));
        schedule.record_reply(&inputs, ReplySummary { has_cells: true, ..ReplySummary::default() });
    }
    let (session, count) = (
        headers.split_off(headers.len() - 2 * SESSION_ROUNDS as usize),
        presence.online_count - presence.permanent_count,
    );
    let fetches = session
        .into_iter()
        .enumerate()
        .map(|(index, header)| (header, (count + index) / (2 * SESSION_ROUNDS as usize)));
    let window =
        Window { pages: PageWindow::from_extent(&summarize_mailbox(0).table, 0), ..Window::from_end(row_count) };
    let (permanent_count, polling) =
        (presence.permanent_count, FetchHeader { window, max_width: FetchWidth::Whole, ..FetchHeader::default() });
    // A routine canary adds polls to the next round.
    let is_verified = repliers.count >= scheme.get_reply_quorum(repliers.width) + scheme.threshold;
    let poll_count = permanent_count / 2 + if is_verified { 0 } else { permanent_count / 2 / CANARY_PERIOD as usize };
    let half_count = if repliers.width == FetchWidth::Whole { poll_count / HALF_ROW_PERIOD as usize } else { 0 };
    let full_count = permanent_count / ALL_SUMS_PERIOD as usize;
    let mailbox_only = FetchHeader { is_mailbox_only: true, ..FetchHeader::default() };
    let common_fetches = [
        (polling, poll_count - half_count),
        (FetchHeader { max_width: FetchWidth::Half, ..polling }, half_count),
        (FetchHeader { has_all_sums: true, ..mailbox_only }, full_count),
        (mailbox_only, permanent_count - poll_count - full_count),
    ];
    let mut fetches = Vec::from_iter(fetches.chain(common_fetches));
    add_routine_sweeps(&mut fetches, (scheme, repliers), row_count, get_routine_budget(get_long_budget(parameters)));
    fetches.retain(|&(_, count)| count > 0);
    fetches
}

/// Gives as many of the short `fetches` a routine sweep of `row_count` rows as fit what the long ones leave of `budget`.
fn add_routine_sweeps(
    fetches: &mut Vec<(FetchHeader, usize)>,
    (scheme, repliers): (FetchScheme, Repliers),
    row_count: u64,
    budget: u64,
) {
    let get_cost = |header: FetchHeader| {
        scheme.get_fetch_cost(header.window.count_lagging_entries(&scheme.levels), repliers.get_width(&header))
    };
    let used_budget = fetches.iter().map(|&(header, count)| get_cost(header) * count as u64).sum();
    let (mut free_budget, mut swept_fetches) = (budget.saturating_sub(used_budget), Vec::new());
    for (header, count) in
        fetches.iter_mut().filter(|(header, _)| header.window.depth == Depth::Full && !header.window.is_long())
    {
        let first_row = header.window.end.saturating_sub(row_count);
        let swept = FetchHeader { window: add_routine_sweep(&scheme.levels, header.window, first_row), ..*header };
        let swept_count = (free_budget.checked_div(get_cost(swept)).unwrap_or(0) as usize).min(*count);
        (*count, free_budget) = (*count - swept_count, free_budget - swept_count as u64 * get_cost(swept));
        swept_fetches.push((swept, swept_count));
    }
    fetches.append(&mut swept_fetches);
}

/// Adds the layers of `fetches`, without the long ones that exceed the budget.
pub(super) fn add_selectors(
    traffic: &mut Traffic,
    parameters: &Parameters,
    (scheme, repliers): (FetchScheme, Repliers),
    fetches: &[(FetchHeader, usize)],
) {
    let mut budget = get_long_budget(parameters);
    traffic.layer_count += 2 + usize::from(fetches.iter().any(|(header, _)| header.window.is_long()));
    let replier_count = if repliers.width == FetchWidth::Whole { repliers.count } else { scheme.holder_count };
    for &(header, count) in fetches.iter().filter(|(header, _)| !header.is_mailbox_only) {
        let (window, width) = (header.window, repliers.get_width(&header));
        let fetch_cost = scheme.get_fetch_cost(window.count_lagging_entries(&scheme.levels), width);
        let count = budget.checked_div(fetch_cost).map_or(count, |admitted_count| count.min(admitted_count as usize));
        budget -= count as u64 * fetch_cost;
        FetchShape::new(scheme, &window, width).add_layers(traffic, count, replier_count, true);
    }
}

/// Adds the bytes of `fetches` outside the joint computation.
pub(super) fn add_fetch_steps(
    steps: &mut StepBytes,
    parameters: &Parameters,
    (scheme, repliers): (FetchScheme, Repliers),
    fetches: &[(FetchHeader, usize)],
) {
    let FetchScheme { threshold, holder_count: server_count, .. } = scheme;
    let (servers, clients) = (server_count as f64, fetches.iter().map(|&(_, count)| count as f64).sum::<f64>());
    let predict_upload = |row_count| predict_upload_bytes(scheme, row_count, FETCH_MAC_ELEMENTS);
    let predict_parts = |&(header, count): &(FetchHeader, usize)| {
        let header_bytes = encode(&header).len() as f64 + FETCH_OVERHEAD_BYTES;
        let row_count = if header.is_mailbox_only { 0 } else { scheme.get_input_rows(&header.window) };
        count as f64 * (predict_upload(row_count) / servers + header_bytes)
    };
    let polls = fetches.iter().filter(|(header, _)| !header.is_mailbox_only);
    let poll_count = polls.clone().map(|&(_, count)| count as f64).sum::<f64>();
    let predict_return = |&(header, count): &(FetchHeader, usize)| {
        let width = repliers.get_width(&header);
        let share_length = scheme.get_reply_share_length(width);
        let sender_count =
            if width == FetchWidth::Half && poll_count / servers * share_length as f64 > MAX_UNCONDITIONAL_ELEMENTS {
                repliers.count.min(scheme.get_reply_quorum(width) + scheme.get_spare_share_count())
            } else {
                repliers.count
            };
        count as f64 / servers * count_dense_bytes(sender_count * share_length)
    };
    let poll_fraction = poll_count / clients.max(1.0);
    let reply_bytes = count_dense_bytes(FETCH_CELLS * BODY_ELEMENTS);
    let is_sent = |&is_deferred: &bool| !is_deferred || repliers.width != FetchWidth::Whole;
    let syndrome_bytes = count_dense_bytes(scheme.iter_deferral_flags().filter(is_sent).count());
    let selector_bytes = predict_upload(scheme.get_max_input_rows()) - predict_upload(0) + syndrome_bytes;

    let mailbox_lanes = Lanes::choose_healthy(server_count, threshold).mailbox;
    let has_partitions = has_partitions(parameters.client_capacity, threshold);
    let count_rows = |&(header, count): &(FetchHeader, usize)| {
        let reply_count = 1 + usize::from(has_partitions && header.has_all_sums);
        count * reply_count * SumSet::All.choose_reply_set(header.has_all_sums).count_rows(mailbox_lanes)
    };
    let share_bytes = count_dense_bytes(fetches.iter().map(count_rows).sum()) / clients.max(1.0);
    let mailbox_bytes = (get_degree(threshold, mailbox_lanes) + 1) as f64 * share_bytes + servers / 8.0;

    steps.server.extend([
        ("poll forward", fetches.iter().map(predict_parts).sum()),
        ("poll return", polls.map(predict_return).sum()),
        ("mailbox return", clients * (share_bytes + count_dense_bytes(2))),
        ("clients", clients / servers * (reply_bytes + mailbox_bytes)),
    ]);
    steps.client.extend([
        ("polls", predict_upload(0) + poll_fraction * selector_bytes),
        ("poll_replies", reply_bytes),
        ("mailbox", mailbox_bytes),
    ]);
}
