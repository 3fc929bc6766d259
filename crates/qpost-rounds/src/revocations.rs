//! The download of revocations.
//!
//! The organizer's signature proves an order. An online key's does not, because only the ledger knows whether the key was
//! valid and within its limit. Such an order counts once enough key holders have sent it.
//!
//! An entry committee can conceal a revocation. Mail therefore needs a recent *check*: the count in an authentic mailbox
//! reply, or else the answers of a random sample of key holders.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use qpost_protocol::admission::ClientAdmission;
use qpost_protocol::revocation::{Target, list_revoked_clients};
use qpost_protocol::wire::{DIRECTORY_PAGE_ENTRIES, Request, Response};
use qpost_protocol::{ClientId, ClientSet};

use crate::public_files::PublicFiles;
use crate::query::ServerQuery;
use crate::reinstatements::download_order_sequence;
use crate::session::Session;
use crate::stored_orders::store_orders;
use crate::view::View;

/// The fewest key holders of a sample, if the epoch has that many.
const MIN_SAMPLE_SIZE: usize = 32;
/// The requests of a sample that run at once, unless servers are slow to answer.
const CONCURRENT_REQUEST_COUNT: usize = MIN_SAMPLE_SIZE / 2 + 1;
/// The age in rounds of the latest check at which a sample is asked, and that at which mail is held.
pub const RENEWED_CHECK_ROUNDS: u64 = 2;
pub const MAX_CHECK_ROUNDS: u64 = 3;

/// Returns whether the latest check is at most `max_rounds` old by the device's clock, which no committee sets.
pub fn has_recent_check(session: &Session, view: &View, max_rounds: u64) -> bool {
    let max_age_millis = max_rounds.saturating_mul(view.get_parameters().round_millis);
    let check_millis = *session.shared.revocation_check_millis.lock();
    check_millis.is_some_and(|check_millis| check_millis.abs_diff(session.get_local_time()) <= max_age_millis)
}

/// Returns the key holders that one query asks at most. t of them are never a majority.
pub fn get_sample_size(view: &View) -> usize {
    MIN_SAMPLE_SIZE.max(2 * view.epoch.threshold + 1).min(view.epoch.holders.len())
}

pub fn count_sample_majority(view: &View) -> usize {
    get_sample_size(view) / 2 + 1
}

/// Returns the number of sampled key holders that includes an honest one.
pub fn count_confirming_senders(view: &View) -> usize {
    count_sample_majority(view).min(view.epoch.threshold + 1)
}

/// Contacts `answer_count` servers of `query` at once, up to [`CONCURRENT_REQUEST_COUNT`]. If more must answer, those that
/// have stopped would soon occupy all requests, so each timeout then doubles them.
pub fn start_sample_requests(query: &mut ServerQuery, answer_count: usize) {
    query.has_exponential_hedging = answer_count > CONCURRENT_REQUEST_COUNT;
    query.start_requests(answer_count.min(CONCURRENT_REQUEST_COUNT));
}

/// Starts the concurrent requests of a download of pages, if one request after another would take rounds.
pub fn start_page_requests(query: &mut ServerQuery, view: &View) {
    start_sample_requests(query, count_confirming_senders(view).saturating_sub(CONCURRENT_REQUEST_COUNT));
}

/// Returns what `select_answer` accepts from most of a sample of key holders, or `None` if that takes over half a round per
/// [`CONCURRENT_REQUEST_COUNT`] answers, or over [`RENEWED_CHECK_ROUNDS`].
pub async fn collect_sample_answers<T>(
    session: &Session,
    view: &View,
    request: &Request,
    select_answer: impl Fn(Response) -> Option<T>,
) -> Option<Vec<T>> {
    let majority_count = count_sample_majority(view);
    let mut query = ServerQuery::with_sample_size(session, view, get_sample_size(view), request);
    start_sample_requests(&mut query, majority_count);
    let collect_answers = async {
        let mut answers = Vec::new();
        while answers.len() < majority_count {
            answers.extend(select_answer(query.receive_response().await?.response));
        }
        Some(answers)
    };
    let half_round_count = majority_count.div_ceil(CONCURRENT_REQUEST_COUNT).min(2 * RENEWED_CHECK_ROUNDS as usize);
    let timeout = view.get_parameters().get_round_duration() / 2 * half_round_count as u32;
    tokio::time::timeout(timeout, collect_answers).await.ok()?
}

/// Asks a sample of key holders for the revocations after the first `known_count`, and returns the highest total that one
/// of them claims.
pub async fn query_revoked_count(session: &Session, view: &View, known_count: u32) -> Option<u32> {
    let count_orders = |response| if let Response::Revocations(orders) = response { Some(orders.len()) } else { None };
    let request = Request::GetRevocations { start_index: known_count };
    let length = collect_sample_answers(session, view, &request, count_orders).await?.into_iter().max()?;
    Some(known_count.saturating_add(length as u32))
}

/// The result of [`download_revocations`].
#[derive(Default)]
pub struct Revocations {
    pub ids: ClientSet,
    /// Whether the ledger also lists the orders for clients that it has not admitted, as it does after a restart.
    pub is_restarted: bool,
    /// The targets of those orders that enough key holders have sent.
    pub listed_targets: BTreeSet<Target<ClientId>>,
    /// The targets of those that the organizer has signed. The ledger's list may lack one, so they do not count as its entries.
    pub signed_targets: BTreeSet<Target<ClientId>>,
    /// The targets whose last order reinstates them.
    pub reinstated_targets: BTreeSet<Target<ClientId>>,
    /// The number of reinstatements, and of the orders that they have voided.
    pub void_order_count: usize,
}

impl Revocations {
    /// Returns the number of the ledger's orders that these account for.
    pub fn count_orders(&self) -> usize {
        self.ids.len() + self.listed_targets.len() + self.void_order_count
    }
}

/// Adds the ledger's orders to `revoked`, until it has `target_count`. It starts at the first page, since a server may have
/// sent the known ones out of order.
///
/// Returns whether no revocation is missing. If most sampled servers answer and none has a further one, `target_count`
/// is false, and must not stop all mail.
pub async fn download_revocations(
    session: &Session,
    view: &View,
    admissions: &[ClientAdmission],
    revoked: &mut Revocations,
    target_count: usize,
) -> bool {
    let admitted: Arc<BTreeSet<_>> = Arc::new(admissions.iter().map(|client| (&client.grant.value).into()).collect());
    let majority_count = count_sample_majority(view);
    let min_sender_count = count_confirming_senders(view);
    for start_index in (0..target_count).step_by(DIRECTORY_PAGE_ENTRIES) {
        if revoked.count_orders() >= target_count {
            break;
        }
        let request = Request::GetRevocations { start_index: start_index as u32 };
        let mut query = ServerQuery::with_sample_size(session, view, get_sample_size(view), &request);
        let (mut page, mut sender_counts, mut answer_count) =
            (Revocations::default(), BTreeMap::<ClientId, usize>::new(), 0);
        let mut target_sender_counts = BTreeMap::<Target<ClientId>, usize>::new();
        while page.count_orders() < DIRECTORY_PAGE_ENTRIES.min(target_count - start_index) {
            let Some(exchange) = query.receive_response().await else {
                let is_known =
                    |target| revoked.listed_targets.contains(target) || revoked.signed_targets.contains(target);
                return answer_count >= majority_count
                    && sender_counts.keys().all(|&id| revoked.ids.contains(id))
                    && target_sender_counts.keys().all(is_known);
            };
            let Response::Revocations(orders) = exchange.response else { continue };
            answer_count += 1;
            // The first answer suffices for the organizer's orders.
            if answer_count == 2 {
                start_page_requests(&mut query, view);
            }
            let targets = admitted.clone();
            let verify_page =
                move |files: &PublicFiles| (list_revoked_clients(files.identity.network, &targets, &orders), orders);
            let (clients, orders) = session.files.run_blocking(verify_page).await;
            if clients.has_reinstatement {
                return download_order_sequence(session, view, &admitted, revoked, target_count).await;
            }
            page.ids = page.ids.union(&clients.by_organizer);
            for id in clients.by_online_keys.iter() {
                let sender_count = sender_counts.entry(id).or_default();
                *sender_count += 1;
                if *sender_count >= min_sender_count || revoked.ids.contains(id) {
                    page.ids.insert(id);
                }
            }
            revoked.ids = revoked.ids.union(&page.ids);
            store_orders(session, orders, &page.ids).await;
            if !revoked.is_restarted {
                continue;
            }
            for target in clients.unadmitted_by_organizer.union(&clients.unadmitted_by_online_keys) {
                let sender_count = target_sender_counts.entry(target.clone()).or_default();
                *sender_count += 1;
                if *sender_count == min_sender_count {
                    page.listed_targets.insert(target.clone());
                    revoked.listed_targets.insert(target.clone());
                }
            }
            revoked.signed_targets.extend(clients.unadmitted_by_organizer);
        }
    }
    revoked.count_orders() >= target_count
}

#[cfg(test)]
mod tests {
    use qpost_fixtures::{create_parameters, get_network, get_organizer_key};
    use qpost_protocol::ServerId;
    use qpost_protocol::admission::Endpoint;
    use qpost_protocol::chain::EpochStatement;
    use qpost_protocol::epoch::{Epoch, KeyHolder};
    use qpost_protocol::keys::ExchangeKey;

    use super::*;

    #[test]
    fn order_of_an_online_key_needs_more_senders_than_the_threshold_of_500_servers() {
        let key = ExchangeKey([1; 32]);
        let endpoint = Endpoint { address: String::new(), transport_key: key };
        let holders = (0..500).map(|id| KeyHolder { id: ServerId(id), endpoint: endpoint.clone(), epoch_key: key });
        let epoch = Epoch {
            number: 0,
            first_round: 0,
            parameters: get_organizer_key().sign_value(get_network(), create_parameters()).into(),
            threshold: 100,
            input_lanes: 1,
            code_lanes: 1,
            holders: holders.collect(),
            committee_coin: [0; 32],
            ancestry: Default::default(),
            rendezvous: None,
            announcers: Default::default(),
            is_v3: false,
        };
        let statement = EpochStatement {
            height: 0,
            round: 0,
            epoch_digest: [0; 32],
            state_digest: [0; 32],
            successor_digest: None,
        };
        let view =
            View { committees: epoch.assign_committees(), epoch, statement, keys: BTreeMap::new(), is_fenced: false };
        let sender_count = count_confirming_senders(&view);
        assert!(sender_count > view.epoch.threshold, "S686: {sender_count} Byzantine servers can confirm an order");
    }
}
