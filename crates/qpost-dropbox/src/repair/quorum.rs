//! Queries to a quorum of servers: who holds a span, and whether a share is correct.

use std::collections::BTreeMap;

use qpost_field::Elements;
use qpost_protocol::code::Code;
use qpost_protocol::{ServerId, ServerSet};
use rand::RngExt;
use rand::seq::SliceRandom;
use tokio::time::Instant;

use super::channel::RequestSet;
use super::codeword::{BatchChallenge, Challenge, Codewords, decode_fingerprints};
use super::message::{Query, Response, Span};
use super::{Context, EXCLUSION_ROUNDS};
use crate::Encoding;

/// The result of [`find_holders`].
pub(super) struct Inventory {
    /// The servers that answered, each with the rate at which it claims to have sent recently.
    pub responders: BTreeMap<ServerId, u32>,
    /// The responders that claim to hold each span.
    pub holders: Vec<ServerSet>,
}

/// A share that has arrived, and is not verified yet.
pub(super) struct UnverifiedShare {
    /// The index of its span in the verified batch.
    pub span_index: usize,
    /// The server whose share it claims to be.
    pub owner: ServerId,
    /// The server that sent it.
    pub sender: ServerId,
    pub elements: Elements,
}

/// Asks random servers until a quorum claims to hold each of `spans` in `encoding`, or none is left to ask.
pub(super) async fn find_holders(context: &Context, encoding: Encoding, spans: &[Span]) -> Inventory {
    let mut inventory = Inventory { responders: BTreeMap::new(), holders: vec![ServerSet::default(); spans.len()] };
    let (quorum, query) = (context.get_quorum(encoding), Query::Inventory(spans.to_vec()));
    query_servers(context, encoding, &query, &ServerSet::default(), |server, response| {
        let Response::Inventory(is_held, recent_upload) = response else { return false };
        inventory.responders.insert(server, recent_upload);
        for (holders, _) in inventory.holders.iter_mut().zip(is_held).filter(|(_, is_held)| *is_held) {
            holders.insert(server);
        }
        inventory.holders.iter().all(|holders| holders.len() >= quorum)
    })
    .await;
    inventory
}

/// Returns those of `shares` that are proven correct, and excludes the sender of each wrong share or fingerprint.
/// The shares are in `target`, and are checked against the stored shares in `source`. The servers in
/// `likely_holders` are asked first.
///
/// The challenge is drawn here, after the shares have arrived, so no sender can adapt a share to it.
pub(super) async fn verify_shares(
    context: &Context,
    source: Encoding,
    target: Encoding,
    spans: &[Span],
    likely_holders: &ServerSet,
    mut shares: Vec<UnverifiedShare>,
) -> Vec<UnverifiedShare> {
    let seed: [u8; 32] = context.rng.lock().random();
    let challenge = Challenge::from_seed(&seed, source, target, spans);
    let mut checks: Vec<SpanCheck> = spans.iter().map(|_| SpanCheck::default()).collect();
    let query = Query::Fingerprints { seed, target, spans: spans.to_vec() };
    query_servers(context, source, &query, likely_holders, |server, response| {
        let Response::Fingerprints(is_held, elements) = response else { return false };
        let mut elements = &elements[..];
        for ((check, &span), _) in checks.iter_mut().zip(spans).zip(is_held).filter(|(_, is_held)| *is_held) {
            let fingerprint = elements.split_off(..challenge.get_fingerprint_elements(span));
            check.fingerprints.extend(fingerprint.map(|fingerprint| (server, fingerprint.to_vec().into())));
        }
        checks.iter_mut().all(|check| check.decode_codewords(context, source).is_some())
    })
    .await;

    shares.retain(|share| {
        let Some(codewords) = checks[share.span_index].decode_codewords(context, source) else { return false };
        let is_correct = challenge.verify_share(codewords, spans[share.span_index], share.owner, &share.elements);
        if !is_correct {
            context.exclude_server(share.sender, "wrong share");
        }
        is_correct
    });
    shares
}

/// Returns whether one fingerprint proves all of this server's `shares` of `spans` correct. It costs each holder a few bytes
/// instead of 8 per span, but names no wrong share. After a failure it is not tried for [`EXCLUSION_ROUNDS`], so that
/// Byzantine servers cannot have many batches read twice.
///
/// The `holders` have claimed all spans. The challenge is drawn here, after the shares have arrived.
pub(super) async fn verify_batch(
    context: &Context,
    code: Code,
    spans: &[Span],
    holders: &ServerSet,
    shares: &[UnverifiedShare],
) -> bool {
    let (encoding, pause) = (Encoding::Striped(code), context.config.round_duration * EXCLUSION_ROUNDS);
    let is_paused = context.batch_failure_time.lock().is_some_and(|time| time.elapsed() < pause);
    // The inventory ends at its quorum, so further holders are likely.
    if is_paused || spans.len() < 2 || 8 * holders.len() < 7 * context.get_quorum(encoding) {
        return false;
    }
    let (seed, mut check): ([u8; 32], _) = (context.rng.lock().random(), SpanCheck::default());
    let query = Query::BatchFingerprint { seed, spans: spans.to_vec() };
    query_servers(context, encoding, &query, holders, |server, response| match response {
        Response::Fingerprints(_, elements) if elements.len() == BatchChallenge::FINGERPRINT_ELEMENTS => {
            check.fingerprints.push((server, elements));
            check.decode_codewords(context, encoding).is_some()
        }
        _ => false,
    })
    .await;
    let expected = check.codewords.map(|codewords| codewords.interpolate_share(context.config.own_id));
    let own_shares = shares.iter().map(|share| Some(&share.elements[..]));
    let is_correct =
        expected.is_some() && expected == BatchChallenge::from_seed(&seed, code, spans).compute_fingerprint(own_shares);
    if !is_correct {
        *context.batch_failure_time.lock() = Some(Instant::now());
    }
    is_correct
}

/// The fingerprints of one span's shares, or of one batch's.
#[derive(Default)]
struct SpanCheck {
    fingerprints: Vec<(ServerId, Elements)>,
    /// The number of fingerprints at the last attempt to decode.
    attempted_count: usize,
    codewords: Option<Codewords>,
}

impl SpanCheck {
    /// Returns the codewords of the fingerprints, once a quorum agrees on them.
    fn decode_codewords(&mut self, context: &Context, encoding: Encoding) -> Option<&Codewords> {
        if self.codewords.is_none() && self.attempted_count < self.fingerprints.len() {
            self.attempted_count = self.fingerprints.len();
            let (codewords, wrong_servers) =
                decode_fingerprints(&self.fingerprints, encoding.get_lanes(), context.get_quorum(encoding))?;
            wrong_servers.into_iter().for_each(|server| context.exclude_server(server, "wrong fingerprint"));
            self.codewords = Some(codewords);
        }
        self.codewords.as_ref()
    }
}

/// Sends `query` to the usable servers in waves, `preferred` ones first, slow ones last and otherwise at random,
/// until `accept_response` returns true or all have answered or timed out. Each server is asked once.
async fn query_servers(
    context: &Context,
    encoding: Encoding,
    query: &Query,
    preferred: &ServerSet,
    mut accept_response: impl FnMut(ServerId, Response) -> bool,
) {
    let mut servers: Vec<ServerId> = context.get_usable_servers().iter().collect();
    servers.shuffle(&mut *context.rng.lock());
    let slow_servers = context.find_slow_servers();
    let light_servers = (context.config.get_load)().light_servers;
    servers.sort_by_key(|&server| {
        (!preferred.contains(server), slow_servers.contains(server), light_servers.contains(server))
    });
    let quorum = context.get_quorum(encoding);
    let (mut requests, mut pending) = (RequestSet::new(context, encoding), ServerSet::default());
    // The first wave has a margin for servers that are slow or lack a row. Preferred ones have just claimed the rows.
    let mut wave_size = quorum + quorum / if preferred.is_empty() { 4 } else { 16 } + 1;
    while !servers.is_empty() {
        for server in servers.drain(..wave_size.min(servers.len())) {
            requests.send_request(0, server, query);
            pending.insert(server);
        }
        wave_size = quorum / 2 + 1;
        let start_time = Instant::now();
        // Only the last wave gets the full timeout, and only while a server that is not slow owes a response.
        let get_deadline = |pending: &ServerSet| match servers.is_empty() && !pending.is_subset(&slow_servers) {
            true => start_time + context.get_request_timeout() / 2,
            false => start_time + context.get_hedge_delay(),
        };
        while !pending.is_empty()
            && let Some((_, server, response)) = requests.receive_response(get_deadline(&pending)).await
        {
            pending.remove(server);
            if accept_response(server, response) {
                return;
            }
        }
    }
}
