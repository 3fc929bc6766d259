//! Keeps the orders that have revoked clients, and offers them to the ledger after each restart.
//!
//! The organizer's directory may not know of them, so a restart can discard every other copy. The ledger checks those of
//! an online key against its permit. All of this follows from public events alone.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use qpost_protocol::admission::{Endpoint, Order};
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::keys::{Signed, VerifyingKey};
use qpost_protocol::wire::{DIRECTORY_PAGE_ENTRIES, Hello, MAX_RESPONSE_BYTES, Refusal, Response};
use qpost_protocol::{ClientId, ClientSet};
use rand::seq::IndexedRandom;
use tokio::sync::watch;

use crate::error::Result;
use crate::public_files::{PublicFiles, write_record_file};
use crate::revocations::{Revocations, count_confirming_senders, download_revocations, get_sample_size};
use crate::session::Session;
use crate::sync::read_replaceable_record;
use crate::view::View;

/// Release 0.3.0 stored only the orders of online keys in it.
const ORDERS_FILE: &str = "online-revocations.bin";
/// Holds the highest lineage whose servers have answered for all orders.
const OFFERED_LINEAGE_FILE: &str = "offered-lineage.bin";
/// The orders per connection. They fit in a hello with names of any length.
const BATCH_ORDERS: usize = 32;
/// The servers that must answer. All are among a given fifth with probability 6e-5.
const MAX_ANSWER_COUNT: usize = 6;
const SERVER_TIMEOUT: Duration = Duration::from_secs(70);
/// The rounds between two attempts.
const RETRY_ROUNDS: u32 = 4;

fn read_orders(files: &PublicFiles) -> Result<Vec<Signed<Order>>> {
    Ok(read_replaceable_record(&files.environment, ORDERS_FILE)?.unwrap_or_default())
}

/// Returns the identifier in a named revocation, and its online key or else its name. One order per result bounds the file,
/// whatever names the holder of a stolen key signs.
fn get_order_key(order: &Signed<Order>) -> Option<(ClientId, Option<VerifyingKey>, Option<&str>)> {
    let Order::RevokeClientGrant(target, permit) = &order.value else { return None };
    Some((target.id, permit.as_ref().map(|permit| permit.value.key), permit.is_none().then_some(target.name.as_str())))
}

/// Stores the authentic orders in one server's `page` whose targets are among the confirmed `revoked`.
pub async fn store_orders(session: &Session, mut page: Vec<Signed<Order>>, revoked: &ClientSet) {
    page.truncate(DIRECTORY_PAGE_ENTRIES);
    page.retain(|order| get_order_key(order).is_some_and(|(id, ..)| revoked.contains(id)));
    if page.is_empty() {
        return;
    }
    let append_orders = move |files: &PublicFiles| {
        let mut orders = read_orders(files)?;
        let old_count = orders.len();
        for order in page {
            if orders.iter().all(|known| get_order_key(known) != get_order_key(&order))
                && order.is_authentic(files.identity.network)
            {
                orders.push(order);
            }
        }
        match orders.len() == old_count {
            true => Ok(()),
            false => write_record_file(&files.environment, ORDERS_FILE, &orders),
        }
    };
    if let Err(error) = session.files.run_blocking(append_orders).await {
        tracing::warn!("cannot store {ORDERS_FILE}: {error}");
    }
}

/// Returns whether the directory has revocations whose orders were never stored, as after an upgrade from 0.2.0 or a restore.
pub fn are_orders_missing(files: &PublicFiles) -> Result<bool> {
    let orders: Option<Vec<Signed<Order>>> = read_replaceable_record(&files.environment, ORDERS_FILE)?;
    Ok(orders.is_none() && !files.open_directory_for_rounds()?.get_revoked().is_empty())
}

/// Downloads the first `order_count` orders of the ledger again, and returns whether all of them are stored.
pub async fn download_missing_orders(
    session: &Session,
    view: &View,
    is_restarted: bool,
    order_count: u32,
) -> Result<bool> {
    let admissions = session.files.run_blocking(|files| files.open_directory_for_rounds()?.read_admissions()).await?;
    let mut revocations = Revocations { is_restarted, ..Revocations::default() };
    if !download_revocations(session, view, &admissions, &mut revocations, order_count as usize).await {
        return Ok(false);
    }
    // An empty list also records the download.
    let create_file = |files: &PublicFiles| write_record_file(&files.environment, ORDERS_FILE, &read_orders(files)?);
    session.files.run_blocking(create_file).await.map(|()| true)
}

/// Returns `Some` if the server at `endpoint` has applied or finally refused each of `orders`.
async fn submit_batch(session: &Session, endpoint: &Endpoint, orders: &[Signed<Order>]) -> Option<()> {
    let hello = encode(&Hello::Orders(orders.to_vec()));
    let connection = qpost_net::connect(&session.environment, &session.credentials, endpoint, &hello, &session.traffic);
    let (_sender, mut receiver) = connection.await.ok()?.split();
    for _ in orders {
        let response = decode(&receiver.receive_frame(MAX_RESPONSE_BYTES).await.ok()?).ok()?;
        if matches!(response, Response::Refused(Refusal::Unavailable | Refusal::DiskFailed)) {
            return None;
        }
    }
    Some(())
}

/// Submits the stored orders whose permits have not expired, and returns whether enough key holders have answered.
async fn repeat_orders(session: &Session, view: &View) -> bool {
    let Ok(mut orders) = session.files.run_blocking(read_orders).await else { return false };
    let unix_millis = view.get_parameters().get_round_time(view.statement.round, 0.0);
    orders.retain(|order| order.value.get_permit().is_none_or(|permit| permit.expiry_unix_millis >= unix_millis));
    for batch in orders.chunks(BATCH_ORDERS) {
        let mut holders =
            Vec::from_iter(view.epoch.holders.sample(&mut *session.public_rng.lock(), get_sample_size(view)));
        let mut answer_count = 0;
        while answer_count < count_confirming_senders(view).min(MAX_ANSWER_COUNT) {
            let Some(holder) = holders.pop() else { return false };
            let result = tokio::time::timeout(SERVER_TIMEOUT, submit_batch(session, &holder.endpoint, batch)).await;
            answer_count += usize::from(matches!(result, Ok(Some(()))));
        }
    }
    true
}

/// Repeats the orders once per restart.
pub async fn run_order_repetition(session: &Session, mut views: watch::Receiver<Option<Arc<View>>>) -> Infallible {
    let get_lineage = |view: &View| view.epoch.ancestry.lineage;
    let read_lineage = |files: &PublicFiles| read_replaceable_record(&files.environment, OFFERED_LINEAGE_FILE);
    let mut lineage = session.files.run_blocking(read_lineage).await.ok().flatten().unwrap_or(0);
    loop {
        let is_due = |view: &Option<Arc<View>>| view.as_ref().is_some_and(|view| get_lineage(view) > lineage);
        let Ok(Some(view)) = views.wait_for(is_due).await.map(|view| view.clone()) else {
            return std::future::pending().await;
        };
        if repeat_orders(session, &view).await {
            lineage = get_lineage(&view);
            let write_lineage =
                move |files: &PublicFiles| write_record_file(&files.environment, OFFERED_LINEAGE_FILE, &lineage);
            if let Err(error) = session.files.run_blocking(write_lineage).await {
                tracing::warn!("cannot store {OFFERED_LINEAGE_FILE}: {error}");
            }
        } else {
            tokio::time::sleep(RETRY_ROUNDS * view.get_parameters().get_round_duration()).await;
        }
    }
}
