//! The download of revocations.
//!
//! The organizer's signature proves an order. An online key's does not, because only the ledger knows whether the key was
//! valid and within its limit. Such an order counts once enough key holders have sent it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use qpost_protocol::admission::ClientAdmission;
use qpost_protocol::revocation::list_revoked_clients;
use qpost_protocol::wire::{DIRECTORY_PAGE_ENTRIES, Request, Response};
use qpost_protocol::{ClientId, ClientSet};

use super::Session;
use super::query::ServerQuery;
use super::view::View;
use crate::client::Context;

/// The key holders that are asked for one page at most. A fifth of all are a majority of these with a probability
/// below 4e-5.
const SAMPLE_SIZE: usize = 32;

/// Adds the clients that the ledger's orders revoke, until `revoked` has `target_count`. It starts at the first page,
/// since a server may have sent the known ones out of order.
///
/// Returns whether no revocation is missing. If most sampled servers answer and none has a further one, `target_count`
/// is false, and must not stop all mail.
pub async fn download_revocations(
    session: &Session,
    view: &View,
    admissions: &[ClientAdmission],
    revoked: &mut ClientSet,
    target_count: usize,
) -> bool {
    let admitted: Arc<BTreeSet<_>> = Arc::new(admissions.iter().map(|client| (&client.grant.value).into()).collect());
    let majority_count = view.epoch.holders.len().min(SAMPLE_SIZE) / 2 + 1;
    let min_sender_count = majority_count.min(view.epoch.threshold + 1);
    for start_index in (0..target_count).step_by(DIRECTORY_PAGE_ENTRIES) {
        if revoked.len() >= target_count {
            break;
        }
        let request = Request::GetRevocations { start_index: start_index as u32 };
        let mut query = ServerQuery::with_sample_size(session, view, SAMPLE_SIZE, &request);
        let (mut page, mut sender_counts, mut answer_count) =
            (ClientSet::default(), BTreeMap::<ClientId, usize>::new(), 0);
        while page.len() < DIRECTORY_PAGE_ENTRIES.min(target_count - start_index) {
            let Some(exchange) = query.receive_response().await else {
                return answer_count >= majority_count && sender_counts.keys().all(|&id| revoked.contains(id));
            };
            let Response::Revocations(orders) = exchange.response else { continue };
            answer_count += 1;
            let admitted = admitted.clone();
            let verify_page =
                move |context: &Context| list_revoked_clients(context.identity.network, &admitted, &orders);
            let clients = session.context.run_blocking(verify_page).await;
            page = page.union(&clients.by_organizer);
            for id in clients.by_online_keys.iter() {
                let sender_count = sender_counts.entry(id).or_default();
                *sender_count += 1;
                if *sender_count >= min_sender_count || revoked.contains(id) {
                    page.insert(id);
                }
            }
            *revoked = revoked.union(&page);
        }
    }
    revoked.len() >= target_count
}
