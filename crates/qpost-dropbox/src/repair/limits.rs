//! Rate limits. They count chunks per round, so that repair takes the same number of rounds in every network.

use std::time::Duration;

use qpost_protocol::ServerId;
use qpost_protocol::code::Code;

use super::RepairView;
use super::message::{Query, Request};

/// A requester downloads all retained rows and the k shares of each of its own chunks in this many rounds. At 10%
/// churn an hour, 90% of the members then hold every row. Polls need 85.5% to do so while 20% are down.
const FULL_REPAIR_ROUNDS: f64 = 55.0;
const MIN_CHUNKS_PER_ROUND: f64 = 70.0;
/// The factor by which the download rate rises for rows that too few members hold.
pub(super) const URGENT_RATE_FACTOR: f64 = 4.0;
/// The factor by which one peer may exceed its even share of the urgent download rate.
const PEER_RATE_FACTOR: f64 = 4.0;
const MIN_PEER_CHUNKS_PER_ROUND: f64 = 16.0;
/// The part of the download rate that a decoder may use. Decoding costs the network k times the data, so without this
/// limit one newcomer to cold caches would load every server with k / n of its own download.
const DECODING_RATE_FRACTION: f64 = 1.0 / 32.0;
/// The part of the download rate with which a member fills its cache after it has received slots. Nobody else has them.
const FILL_RATE_FRACTION: f64 = 0.75;
/// The part of the download rate that all those members together may cost the mean server.
const TOTAL_FILL_RATE_FRACTION: f64 = 1.0 / 40.0;
/// The part of the download rate that the link of a slot's owner must allow. At 10% churn an hour, its slots then take
/// under a quarter of its uplink.
const MIN_OWNER_RATE_FRACTION: f64 = 0.2;
const MIN_DECODING_CHUNKS_PER_ROUND: f64 = 40.0;
/// The part of its link that a requester may use.
const LINK_FRACTION: f64 = 0.5;
/// The cost of a small response, and of the fingerprint of one chunk, in sent chunks.
pub(super) const SMALL_RESPONSE_COST: f64 = 1.0 / 64.0;

/// Returns the chunks per round that a requester downloads.
pub(super) fn get_download_rate(view: &RepairView) -> f64 {
    let retained_rows = view.rows.end.saturating_sub(view.rows.start);
    let chunk_count = count_newcomer_chunks(retained_rows, get_narrowest_lanes(view), view.members.len());
    (chunk_count / FULL_REPAIR_ROUNDS).max(MIN_CHUNKS_PER_ROUND)
}

/// Returns the chunks that a newcomer downloads. Its cache as a first decoder has k / n of the size of its store.
fn count_newcomer_chunks(row_count: u64, lanes: f64, member_count: usize) -> f64 {
    row_count as f64 / lanes * (1.0 + lanes / member_count.max(1) as f64)
}

/// Returns the rounds in which a newcomer with a link of `bytes_per_second` repairs `row_count` rows and fills its cache. A
/// small dropbox takes fewer.
pub fn predict_repair_rounds(
    (code, row_count): (Code, u64),
    member_count: usize,
    bytes_per_second: u64,
    round_duration: Duration,
) -> f64 {
    let chunk_count = count_newcomer_chunks(row_count, code.get_lanes() as f64, member_count);
    (chunk_count / get_link_download_rate(bytes_per_second, round_duration)).max(FULL_REPAIR_ROUNDS)
}

fn get_narrowest_lanes(view: &RepairView) -> f64 {
    view.codes.polled_lanes.min(view.codes.target_lanes) as f64
}

/// Returns the most chunks per round that a requester downloads over a link of `bytes_per_second`.
pub(super) fn get_link_download_rate(bytes_per_second: u64, round_duration: Duration) -> f64 {
    let chunk_bytes = Code::from_lanes(1).get_row_bytes() as f64;
    (LINK_FRACTION * bytes_per_second as f64 * round_duration.as_secs_f64() / chunk_bytes).max(1.0)
}

/// Returns whether a server whose link allows `link_rate` chunks per round serves the chunks of its slots.
pub(super) fn is_link_sufficient(view: &RepairView, link_rate: f64) -> bool {
    link_rate >= MIN_OWNER_RATE_FRACTION * get_download_rate(view)
}

/// Returns the stored shares of chunks that `decoder` downloads per round, if its link allows `link_rate`.
pub(super) fn get_decoding_rate(view: &RepairView, decoder: ServerId, link_rate: f64) -> f64 {
    let download_rate = get_download_rate(view);
    let fill_rate = view.slots.find_recipient_count(decoder).map_or(0.0, |recipient_count| {
        let total_rate = TOTAL_FILL_RATE_FRACTION * download_rate * view.members.len() as f64;
        (FILL_RATE_FRACTION * download_rate.min(link_rate)).min(total_rate / recipient_count as f64)
    });
    fill_rate.max(DECODING_RATE_FRACTION * download_rate).max(MIN_DECODING_CHUNKS_PER_ROUND)
}

/// Returns the chunks per round that a server sends to all peers together.
pub(super) fn get_upload_rate(view: &RepairView) -> f64 {
    URGENT_RATE_FACTOR * get_download_rate(view)
}

/// Returns the chunks per round that a server sends to one peer.
pub(super) fn get_peer_upload_rate(view: &RepairView) -> f64 {
    (PEER_RATE_FACTOR * get_upload_rate(view) / view.members.len().max(1) as f64).max(MIN_PEER_CHUNKS_PER_ROUND)
}

/// Returns the cost of serving the valid `request`, in sent chunks.
pub(super) fn get_request_cost(request: &Request) -> f64 {
    let chunk_count: f64 =
        request.query.get_spans().iter().map(|span| span.count_chunks(request.encoding).max(1.0)).sum();
    match request.query {
        Query::Inventory(_) => SMALL_RESPONSE_COST,
        Query::Fingerprints { .. } | Query::BatchFingerprint { .. } => SMALL_RESPONSE_COST * (1.0 + chunk_count),
        Query::StoredShare(_) | Query::RepairedShare(_) => chunk_count,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use qpost_protocol::code::DropboxCodes;
    use qpost_protocol::parameters::Parameters;

    use super::*;

    #[test]
    fn newcomer_to_the_reference_network_uses_its_hour_and_fills_its_cache_within_it() {
        let mut view =
            RepairView::new(0..4_200_000, (0..500).map(ServerId).collect(), 100, DropboxCodes::from_lanes(72));
        let (stored_chunks, cached_chunks) = (4.2e6 / 72.0, 4.2e6 / 500.0);
        assert!((54.0..59.0).contains(&((stored_chunks + cached_chunks) / get_download_rate(&view))));
        let mut replace_members = |ids: std::ops::Range<u16>| {
            view.members = ids.map(ServerId).collect();
            Arc::make_mut(&mut view.slots).update_owners(&view.members);
            Vec::from_iter(view.members.iter().map(|server| get_decoding_rate(&view, server, f64::MAX)))
        };
        let rates = replace_members(1..501);
        assert!(cached_chunks / rates[499] < 10.0);
        assert_eq!(rates[0], MIN_DECODING_CHUNKS_PER_ROUND);
        // The survivors of an outage all receive slots, and none decodes faster for it.
        assert!(replace_members(101..501).into_iter().all(|rate| rate == MIN_DECODING_CHUNKS_PER_ROUND));
    }

    #[test]
    fn link_of_5_mbit_serves_its_slots_of_a_full_reference_dropbox_also_with_a_tenth_fewer_members() {
        let (round_duration, code) = (Duration::from_secs(60), Code::from_lanes(72));
        let budget_bytes = Parameters::derive_defaults(500, 5000, round_duration, 0).storage_budget_bytes;
        let (rows, members) = (0..budget_bytes / code.get_row_bytes(), (0..450).map(ServerId).collect());
        let view = RepairView::new(rows, members, 100, DropboxCodes::from_lanes(72));
        // A server paces to nine tenths of its link.
        let is_sufficient =
            |mbit: u64| is_link_sufficient(&view, get_link_download_rate(mbit * 112_500, round_duration));
        assert_eq!([4, 5].map(is_sufficient), [false, true]);
    }
}
