//! One request, sent to servers in random order over short-lived connections until the caller is satisfied.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use qpost_net::NetError;
use qpost_protocol::admission::Endpoint;
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::wire::{MAX_RESPONSE_BYTES, Refusal, Request, Response};
use rand::seq::IndexedRandom;
use tokio::time::error::Elapsed;

use crate::acknowledgements::estimate_offset;
use crate::session::Session;
use crate::view::View;

/// The servers that one query contacts at most, among the key holders.
pub const MAX_CANDIDATES: usize = 16;
/// The refusals after which a query ends, since the other servers would refuse as well.
const MAX_REFUSALS: usize = 3;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// The longest wait for a response before the next server is contacted as well.
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(3);
/// The rate at which a download counts as under way. Further downloads would then only slow it.
const MIN_BYTES_PER_SECOND: f64 = 1000.0;
/// The factor by which a download that is under way can extend a timeout.
const MAX_TIMEOUT_FACTOR: usize = 30;

/// A response, and the local times of its request and its arrival.
pub struct Exchange {
    pub endpoint: Endpoint,
    pub response: Response,
    sent_unix_millis: u64,
    received_unix_millis: u64,
}

impl Exchange {
    /// Returns the clock offset that an epoch response implies.
    pub fn estimate_offset(&self, current_offset: i64) -> Option<i64> {
        let (Response::Epoch { status, .. } | Response::EpochUnchanged(status)) = &self.response else { return None };
        Some(estimate_offset(current_offset, status.unix_millis, self.sent_unix_millis, self.received_unix_millis))
    }
}

/// A server's address, and the reason that it sent no response.
type Failure = (String, Box<dyn std::error::Error + Send + Sync>);

pub struct ServerQuery<'a> {
    session: &'a Session,
    request: Vec<u8>,
    /// Contacted from the end.
    candidates: Vec<Endpoint>,
    hedge_delay: Duration,
    running: FuturesUnordered<BoxFuture<'a, Result<Exchange, Failure>>>,
    /// The rendezvous names, and the addresses at which a server has another key than the known one.
    pub undiscovered_addresses: BTreeSet<String>,
    pub refusals: Vec<Refusal>,
    max_refusal_count: usize,
    /// A refusal that does not count towards `max_refusal_count`.
    pub uncounted_refusal: Option<Refusal>,
    /// Whether each timeout doubles the running requests, because most candidates may have left.
    pub has_exponential_hedging: bool,
    /// How long the query waits for the last servers once it has contacted all, and more than those have sent a response.
    pub straggler_timeout: Option<Duration>,
    response_count: usize,
    last_error: Option<String>,
}

impl<'a> ServerQuery<'a> {
    /// Prepares to contact key holders of `view`, and after them `bootstrap` in order.
    pub fn new(session: &'a Session, view: Option<&View>, bootstrap: &[Endpoint], request: &Request) -> Self {
        let mut candidates: Vec<Endpoint> = bootstrap.iter().rev().cloned().collect();
        candidates.extend(view.into_iter().flat_map(|view| sample_holders(session, view, MAX_CANDIDATES)));
        let hedge_delay = view.map_or(MAX_HEDGE_DELAY, |view| view.get_parameters().get_round_duration() / 6);
        let (running, refusals, last_error) = Default::default();
        Self {
            session,
            request: encode(request),
            candidates,
            hedge_delay: hedge_delay.min(MAX_HEDGE_DELAY),
            running,
            undiscovered_addresses: BTreeSet::new(),
            refusals,
            max_refusal_count: MAX_REFUSALS,
            uncounted_refusal: None,
            has_exponential_hedging: false,
            straggler_timeout: None,
            response_count: 0,
            last_error,
        }
    }

    /// Prepares to contact `sample_size` distinct key holders. The refusals of a minority do not end the query.
    pub fn with_sample_size(session: &'a Session, view: &View, sample_size: usize, request: &Request) -> Self {
        let candidates = sample_holders(session, view, sample_size);
        Self {
            max_refusal_count: candidates.len().div_ceil(2),
            candidates,
            ..Self::new(session, Some(view), &[], request)
        }
    }

    /// Makes `endpoint` the next server to contact.
    pub fn prefer_server(&mut self, endpoint: Endpoint) {
        self.candidates.push(endpoint);
    }

    /// Contacts the next `count` servers at once.
    pub fn start_requests(&mut self, count: usize) {
        for endpoint in self.candidates.drain(self.candidates.len().saturating_sub(count)..) {
            self.running.push(Box::pin(send_request(self.session, endpoint, self.request.clone())));
        }
    }

    /// Returns whether a server has sent a response that is not a refusal.
    pub fn has_response(&self) -> bool {
        self.response_count > 0
    }

    /// Describes why a finished query without refusals has found no epoch.
    pub fn describe_failure(&self) -> String {
        match &self.last_error {
            _ if self.has_response() => "no server has a newer epoch".to_owned(),
            Some(error) => {
                let cause = error.split(" (os error ").next().unwrap_or_default();
                format!("no server answers ({cause}); either they have stopped, or this device is offline")
            }
            None => "no server address is known".to_owned(),
        }
    }

    /// Returns the next response that is not a refusal, or `None` at the end of the query.
    pub async fn receive_response(&mut self) -> Option<Exchange> {
        while self.refusals.iter().filter(|&&refusal| Some(refusal) != self.uncounted_refusal).count()
            < self.max_refusal_count
        {
            self.start_requests(1);
            let result = match self.candidates.is_empty() {
                true => match self.straggler_timeout.filter(|_| self.response_count > self.running.len()) {
                    Some(timeout) => limit_idle_time(self.session, timeout, self.running.next()).await.ok()?,
                    None => self.running.next().await,
                },
                false => match limit_idle_time(self.session, self.hedge_delay, self.running.next()).await {
                    Ok(result) => result,
                    Err(_) => {
                        if self.has_exponential_hedging {
                            self.start_requests(self.running.len() - 1);
                        }
                        continue;
                    }
                },
            };
            match result? {
                Ok(Exchange { response: Response::Refused(refusal), .. }) => self.refusals.push(refusal),
                Ok(exchange) => {
                    self.response_count += 1;
                    return Some(exchange);
                }
                Err((address, error)) => {
                    self.last_error = Some(format!("server {address}: {error}"));
                    if error.downcast_ref().is_some_and(NetError::needs_discovery) {
                        self.undiscovered_addresses.insert(address);
                    }
                }
            }
        }
        None
    }
}

fn sample_holders(session: &Session, view: &View, sample_size: usize) -> Vec<Endpoint> {
    view.epoch
        .holders
        .sample(&mut *session.public_rng.lock(), sample_size)
        .map(|holder| holder.endpoint.clone())
        .collect()
}

/// Runs `future` with `timeout`, which starts again while the client's downlink is busy.
async fn limit_idle_time<T>(
    session: &Session,
    timeout: Duration,
    future: impl Future<Output = T>,
) -> Result<T, Elapsed> {
    let (mut future, count_bytes) = (pin!(future), || session.traffic.get_totals().bytes_received);
    for _ in 1..MAX_TIMEOUT_FACTOR {
        let busy_byte_count = count_bytes() + (MIN_BYTES_PER_SECOND * timeout.as_secs_f64()) as u64;
        let result = tokio::time::timeout(timeout, &mut future).await;
        if result.is_ok() || count_bytes() <= busy_byte_count {
            return result;
        }
    }
    tokio::time::timeout(timeout, future).await
}

pub async fn send_request(session: &Session, endpoint: Endpoint, request: Vec<u8>) -> Result<Exchange, Failure> {
    let exchange = async {
        let (mut sender, mut receiver) = session.connect(&endpoint).await?.split();
        let sent_unix_millis = session.get_local_time();
        tokio::time::timeout(REQUEST_TIMEOUT, sender.send_frame(&request)).await??;
        let frame = limit_idle_time(session, REQUEST_TIMEOUT, receiver.receive_frame(MAX_RESPONSE_BYTES)).await??;
        let received_unix_millis = session.get_local_time();
        Ok(Exchange { endpoint: endpoint.clone(), response: decode(&frame)?, sent_unix_millis, received_unix_millis })
    };
    let result: Result<_, Box<dyn std::error::Error + Send + Sync>> = exchange.await;
    result.map_err(|error| (endpoint.address, error))
}
