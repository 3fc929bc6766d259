//! Questions to a quorum of servers: who holds a row, and whether a share is correct.

use qpost_field::Elements;
use qpost_protocol::{ServerId, ServerSet};
use rand::RngExt;
use rand::seq::SliceRandom;
use tokio::time::Instant;

use super::Context;
use super::channel::RequestSet;
use super::codeword::{Challenge, Codeword, decode_fingerprints, get_block_columns};
use super::message::{FINGERPRINT_ELEMENTS, Fingerprint, Query, Response};

/// The result of [`find_holders`].
pub(super) struct Inventory {
    /// The servers that answered.
    pub responders: ServerSet,
    /// The responders that claim to hold each row.
    pub holders: Vec<ServerSet>,
}

/// A share that has arrived, and is not verified yet.
pub(super) struct UnverifiedShare {
    /// The index of its row in the verified batch.
    pub row_index: usize,
    /// The server whose share it claims to be.
    pub owner: ServerId,
    /// The server that sent it.
    pub sender: ServerId,
    pub elements: Elements,
}

/// Asks random servers until a quorum claims to hold each of `rows` with `code_lanes`, or none is left to ask.
pub(super) async fn find_holders(context: &Context, code_lanes: usize, rows: &[u64]) -> Inventory {
    let mut inventory = Inventory { responders: ServerSet::default(), holders: vec![ServerSet::default(); rows.len()] };
    let (quorum, query) = (context.get_quorum(code_lanes), Query::Inventory { rows: rows.to_vec() });
    survey_servers(context, code_lanes, &query, &ServerSet::default(), |server, response| {
        let Response::Inventory(is_held) = response else { return false };
        inventory.responders.insert(server);
        for (holders, _) in inventory.holders.iter_mut().zip(is_held).filter(|(_, is_held)| *is_held) {
            holders.insert(server);
        }
        inventory.holders.iter().all(|holders| holders.len() >= quorum)
    })
    .await;
    inventory
}

/// Returns those of `shares` that are proven correct, and excludes the sender of each wrong share or fingerprint.
/// The shares have `share_lanes`, and are checked against the stored shares with `source_lanes`. The servers in
/// `likely_holders` are asked first.
///
/// The challenge is drawn here, after the shares have arrived, so no sender can adapt a share to it.
pub(super) async fn verify_shares(
    context: &Context,
    source_lanes: usize,
    share_lanes: usize,
    rows: &[u64],
    likely_holders: &ServerSet,
    mut shares: Vec<UnverifiedShare>,
) -> Vec<UnverifiedShare> {
    let seed: [u8; 32] = context.rng.lock().random();
    let mut checks: Vec<RowCheck> = rows.iter().map(|_| RowCheck::default()).collect();
    let block_columns = get_block_columns(source_lanes, share_lanes, context.dropbox.get_column_count());
    let fingerprint_length = block_columns / source_lanes * FINGERPRINT_ELEMENTS;
    let query = Query::Fingerprints { seed, block_columns, rows: rows.to_vec() };
    survey_servers(context, source_lanes, &query, likely_holders, |server, response| {
        let Response::Fingerprints(fingerprints) = response else { return false };
        for (check, fingerprint) in checks.iter_mut().zip(fingerprints) {
            let fingerprint = fingerprint.filter(|fingerprint| fingerprint.len() == fingerprint_length);
            check.fingerprints.extend(fingerprint.map(|fingerprint| (server, fingerprint)));
        }
        checks.iter_mut().all(|check| check.decode_codeword(context, source_lanes).is_some())
    })
    .await;

    let challenge = Challenge::from_seed(&seed, context.dropbox.get_column_count() / block_columns);
    shares.retain(|share| {
        let Some(codeword) = checks[share.row_index].decode_codeword(context, source_lanes) else { return false };
        let expected = codeword.compute_share(share.owner, share_lanes, block_columns);
        let is_correct = expected == challenge.compute_fingerprint(&share.elements);
        if !is_correct {
            context.exclude_server(share.sender, "wrong share");
        }
        is_correct
    });
    shares
}

/// The fingerprints of one row's shares.
#[derive(Default)]
struct RowCheck {
    fingerprints: Vec<(ServerId, Fingerprint)>,
    /// The number of fingerprints at the last attempt to decode.
    attempted_count: usize,
    codeword: Option<Codeword>,
}

impl RowCheck {
    /// Returns the codeword of the fingerprints, once a quorum agrees on it.
    fn decode_codeword(&mut self, context: &Context, code_lanes: usize) -> Option<&Codeword> {
        if self.codeword.is_none() && self.attempted_count < self.fingerprints.len() {
            self.attempted_count = self.fingerprints.len();
            let (codeword, wrong_servers) =
                decode_fingerprints(&self.fingerprints, code_lanes, context.get_quorum(code_lanes))?;
            wrong_servers.into_iter().for_each(|server| context.exclude_server(server, "wrong fingerprint"));
            self.codeword = Some(codeword);
        }
        self.codeword.as_ref()
    }
}

/// Sends `query` to the usable servers in waves, `preferred` ones first and otherwise in random order, until
/// `accept_response` returns true or all have answered or timed out. Each server is asked once.
async fn survey_servers(
    context: &Context,
    code_lanes: usize,
    query: &Query,
    preferred: &ServerSet,
    mut accept_response: impl FnMut(ServerId, Response) -> bool,
) {
    let mut servers: Vec<ServerId> = context.get_usable_servers().iter().collect();
    servers.shuffle(&mut *context.rng.lock());
    servers.sort_by_key(|&server| !preferred.contains(server));
    let quorum = context.get_quorum(code_lanes);
    let mut requests = RequestSet::new(context, code_lanes);
    // The first wave has a margin for servers that are slow or lack a row.
    let mut wave_size = quorum + quorum / 4 + 1;
    while !servers.is_empty() {
        servers.drain(..wave_size.min(servers.len())).for_each(|server| requests.send_request(0, server, query));
        wave_size = quorum / 2 + 1;
        let timeout = if servers.is_empty() { context.get_request_timeout() / 2 } else { context.get_hedge_delay() };
        let deadline = Instant::now() + timeout;
        while requests.count_pending() > 0
            && let Some((_, server, response)) = requests.receive_response(deadline).await
        {
            if accept_response(server, response) {
                return;
            }
        }
    }
}
