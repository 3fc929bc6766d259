//! The download of a list of orders that reinstates a client.
//!
//! The last order for a client then decides, and no signature proves which that is. So enough key holders to include an
//! honest one must send each page identically.

use std::collections::{BTreeMap, BTreeSet};

use qpost_protocol::admission::Order;
use qpost_protocol::codec::hash_value;
use qpost_protocol::keys::Signed;
use qpost_protocol::revocation::Target;
use qpost_protocol::wire::{DIRECTORY_PAGE_ENTRIES, Request, Response};
use qpost_protocol::{ClientId, ClientSet};

use crate::error::Result;
use crate::public_files::{PublicFiles, write_record_file};
use crate::query::ServerQuery;
use crate::revocations::{
    Revocations, count_confirming_senders, count_sample_majority, get_sample_size, start_page_requests,
};
use crate::session::Session;
use crate::stored_orders::store_orders;
use crate::sync::read_replaceable_record;
use crate::view::View;

/// Holds the revoked identifiers of the latest download, and its [`Revocations::void_order_count`].
const VOID_COUNT_FILE: &str = "void-revocations.bin";
/// Holds the identifier and the Unix time in each order of the latest download that reinstates a client.
const REINSTATEMENTS_FILE: &str = "reinstatements.bin";

/// Returns the Unix time in the latest downloaded order that reinstates client `id`, or 0.
pub fn read_reinstatement_time(files: &PublicFiles, id: ClientId) -> Result<u64> {
    let times: Option<Vec<(ClientId, u64)>> = read_replaceable_record(&files.environment, REINSTATEMENTS_FILE)?;
    Ok(times.into_iter().flatten().filter(|entry| entry.0 == id).map(|entry| entry.1).fold(0, u64::max))
}

/// Returns the number of the ledger's orders that are accounted for in addition to one per identifier in `revoked`.
pub fn read_void_order_count(files: &PublicFiles, revoked: &ClientSet) -> Result<usize> {
    let record: Option<(Vec<ClientId>, usize)> = read_replaceable_record(&files.environment, VOID_COUNT_FILE)?;
    Ok(record.filter(|(ids, _)| revoked.iter().eq(ids.iter().copied())).map_or(0, |(_, count)| count))
}

/// Stores the result of [`read_void_order_count`] for `revoked`.
pub fn write_void_order_count(files: &PublicFiles, revoked: &ClientSet, count: usize) -> Result<()> {
    write_record_file(&files.environment, VOID_COUNT_FILE, &(Vec::from_iter(revoked.iter()), count))
}

/// Returns `length` authentic orders from `start_index` on, or fewer if most of the sample agree that the list ends there.
async fn download_agreed_page(
    session: &Session,
    view: &View,
    start_index: usize,
    length: usize,
) -> Option<Vec<Signed<Order>>> {
    let request = Request::GetRevocations { start_index: start_index as u32 };
    let mut query = ServerQuery::with_sample_size(session, view, get_sample_size(view), &request);
    start_page_requests(&mut query, view);
    let mut sender_counts = BTreeMap::<_, usize>::new();
    loop {
        let Response::Revocations(mut page) = query.receive_response().await?.response else { continue };
        page.truncate(length);
        let sender_count = sender_counts.entry(hash_value("page of orders", &page)).or_default();
        *sender_count += 1;
        if *sender_count
            >= if page.len() == length { count_confirming_senders(view) } else { count_sample_majority(view) }
        {
            let verify_page = move |files: &PublicFiles| {
                page.iter().all(|order| order.is_authentic(files.identity.network)).then_some(page)
            };
            return session.files.run_blocking(verify_page).await;
        }
    }
}

/// Returns the effect of the ledger's `orders`.
fn replay_orders(admitted: &BTreeSet<Target<ClientId>>, orders: &[Signed<Order>]) -> Revocations {
    let (mut result, mut refused_targets) = (Revocations::default(), BTreeSet::new());
    let mut permanent_targets = BTreeSet::new();
    for order in orders {
        if let Order::RevokeClientGrant(target, None) = &order.value {
            permanent_targets.insert(target);
        }
        match &order.value {
            Order::RevokeClient(id) => _ = result.ids.insert(*id),
            Order::RevokeClientGrant(target, _) | Order::SuspendClient(target, _) => {
                refused_targets.insert(target.clone());
                result.reinstated_targets.remove(target);
            }
            Order::ReinstateClient(target, _) if !permanent_targets.contains(target) => {
                refused_targets.remove(target);
                result.reinstated_targets.insert(target.clone());
            }
            _ => {}
        }
    }
    refused_targets.intersection(admitted).for_each(|target| _ = result.ids.insert(target.id));
    result.listed_targets = &refused_targets - admitted;
    Revocations { void_order_count: orders.len() - result.count_orders(), ..result }
}

/// Replaces `revoked` by the effect of the ledger's first `target_count` orders, and returns whether none is missing.
pub async fn download_order_sequence(
    session: &Session,
    view: &View,
    admitted: &BTreeSet<Target<ClientId>>,
    revoked: &mut Revocations,
    target_count: usize,
) -> bool {
    let mut orders = Vec::new();
    for start_index in (0..target_count).step_by(DIRECTORY_PAGE_ENTRIES) {
        let length = DIRECTORY_PAGE_ENTRIES.min(target_count - start_index);
        let Some(page) = download_agreed_page(session, view, start_index, length).await else { return false };
        orders.extend(page);
        if orders.len() < start_index + length {
            break;
        }
    }
    let times = Vec::from_iter(orders.iter().filter_map(|order| match &order.value {
        Order::ReinstateClient(target, unix_millis) if admitted.contains(target) => Some((target.id, *unix_millis)),
        _ => None,
    }));
    let write_times = move |files: &PublicFiles| write_record_file(&files.environment, REINSTATEMENTS_FILE, &times);
    if let Err(error) = session.files.run_blocking(write_times).await {
        tracing::warn!("cannot store {REINSTATEMENTS_FILE}: {error}");
        return false;
    }
    *revoked = Revocations { is_restarted: revoked.is_restarted, ..replay_orders(admitted, &orders) };
    if orders.len() < target_count {
        // The list may be older than one that the client has applied.
        (revoked.reinstated_targets, revoked.void_order_count) = Default::default();
    }
    for page in orders.chunks(DIRECTORY_PAGE_ENTRIES) {
        store_orders(session, page.to_vec(), &revoked.ids).await;
    }
    true
}
