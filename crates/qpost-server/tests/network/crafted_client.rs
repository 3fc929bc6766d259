//! An admitted client that sends malformed submissions and fetches.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use qpost_field::{Elements, Fp};
use qpost_net::{Credentials, NetError, Traffic, connect};
use qpost_protocol::admission::Endpoint;
use qpost_protocol::cell::build_cell;
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::epoch::Epoch;
use qpost_protocol::keys::{IdentitySeed, LinkKey, NetworkId, Secret};
use qpost_protocol::parameters::{BODY_ELEMENTS, COLUMN_COUNT, CellLayout};
use qpost_protocol::poll::{
    FetchContext, FetchHeader, FetchScheme, FetchUpload, FetchWidth, LONG_POLL_ELEMENTS, Nonce, Window, list_gateways,
};
use qpost_protocol::submission::{SubmissionUpload, split_submission};
use qpost_protocol::wire::{Hello, MAX_RESPONSE_BYTES, Request, Response, ShareSource};
use qpost_protocol::{ClientId, SubmissionId};
use qpost_runtime::{Environment, Rng};
use tokio::time::{sleep, timeout};

use crate::cluster::ROUND;

/// What is wrong with a client's requests. A number counts key holders.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Malformation {
    None,
    /// The shares of the cell and of the selectors have valid MACs, but lie on another polynomial.
    WrongShares(usize),
    /// The same, but they are those of the first holders for every client and round.
    FirstWrongShares(usize),
    WrongMacs(usize),
    AddressNotOneHot,
    KeepNotABit,
    DigitsWithoutKeep,
    /// Two gateways get fetches with different headers, and the second is valid for this many holders only.
    DifferingHeaders(usize),
    /// The first server also gets a second sharing of the cell and of the fetch, which is valid for this many holders.
    TwoSharings(usize),
    /// The same, but the second sharings are valid for all holders.
    Copied,
    /// The selectors of the polls are random, and their sharing is consistent.
    RandomSelectors,
    /// The gateway sees errors in the shares of honest servers.
    WrongPadSyndromes,
    /// The previous submission is sent again, under its own round and under the current one.
    Replay,
}

/// The envelopes of an upload, in their wire encoding.
#[derive(serde::Serialize, serde::Deserialize)]
struct Envelopes(#[serde(with = "qpost_field::dense")] Elements);

/// The nonce, the header, the pad syndromes and the envelopes of a fetch.
type FetchFields = (Nonce, Vec<u8>, ([u8; 32], Envelopes), bool, Envelopes);

struct Crafter<'a> {
    epoch: &'a Epoch,
    id: SubmissionId,
    keys: Vec<LinkKey>,
    malformation: Malformation,
    rng: Rng,
}

/// Replaces the first `count` of the `(own, other)` envelope pairs that differ, within the concatenated `envelopes`.
fn replace_envelopes(envelopes: &mut Elements, pairs: impl Iterator<Item = (Vec<Fp>, Vec<Fp>)>, count: usize) {
    for (own, other) in pairs.filter(|(own, other)| own != other).take(count) {
        let start = envelopes.windows(own.len()).position(|window| window == own).unwrap();
        envelopes.0[start..][..other.len()].copy_from_slice(&other);
    }
}

impl Crafter<'_> {
    /// Iterates over the indices of the holders, from one that depends on the client and the round.
    fn iter_holders(&self) -> impl Iterator<Item = usize> + use<> {
        let (count, start) = (self.keys.len(), 3 * self.id.client.0 as usize + self.id.round as usize);
        let start = if matches!(self.malformation, Malformation::FirstWrongShares(_)) { 0 } else { start };
        (0..count).map(move |offset| (start + offset) % count)
    }

    /// Returns the link keys, with wrong ones for `holders`.
    fn corrupt_keys(&mut self, holders: impl Iterator<Item = usize>) -> Vec<LinkKey> {
        let mut keys = self.keys.clone();
        holders.for_each(|index| keys[index] = LinkKey(Secret::generate(&mut self.rng)));
        keys
    }

    fn select_keys(&mut self) -> Vec<LinkKey> {
        let count = if let Malformation::WrongMacs(count) = self.malformation { count } else { 0 };
        self.corrupt_keys(self.iter_holders().take(count))
    }

    fn draw_elements(&mut self, count: usize) -> Vec<Fp> {
        (0..count).map(|_| Fp::random(&mut self.rng)).collect()
    }

    fn create_cell(&mut self) -> Vec<Fp> {
        let layout = self.epoch.parameters.value.get_cell_layout();
        // Whatever is delivered goes to an honest client.
        let mut cell = build_cell(layout, &self.draw_elements(BODY_ELEMENTS), Some(ClientId(0)));
        match self.malformation {
            Malformation::AddressNotOneHot => cell[layout.get_low_digit_index() + 1] = Fp::ONE,
            Malformation::KeepNotABit => cell[CellLayout::FLAG_INDEX..].iter_mut().for_each(|bit| *bit += *bit),
            Malformation::DigitsWithoutKeep => cell[CellLayout::FLAG_INDEX] = Fp::ZERO,
            _ => cell[CellLayout::FLAG_INDEX..].fill(Fp::ZERO),
        }
        cell
    }

    fn create_submission(&mut self) -> SubmissionUpload {
        let (keys, cells) = (self.select_keys(), [self.create_cell(), self.create_cell()]);
        // Both uploads have the same nonce.
        let [own, other] = cells.map(|cell| split_submission(self.epoch, self.id, &keys, &cell, &mut self.rng.clone()));
        let (Malformation::WrongShares(count) | Malformation::FirstWrongShares(count)) = self.malformation else {
            return own;
        };
        let (nonce, mut envelopes): (Nonce, Envelopes) = decode(&encode(&own)).unwrap();
        let get_envelope =
            |upload: &SubmissionUpload, index| upload.get_part(self.epoch, self.id, index).split_off(nonce.len());
        let pairs = self.iter_holders().map(|index| (get_envelope(&own, index), get_envelope(&other, index)));
        replace_envelopes(&mut envelopes.0, pairs, count);
        decode(&encode(&(nonce, envelopes))).unwrap()
    }

    /// The windows of odd clients are long, and the fetches of every third are narrow.
    fn create_fetch(&mut self, keys: &[LinkKey], has_all_sums: bool) -> FetchUpload {
        let (scheme, ClientId(client)) = (FetchScheme::from_epoch(self.epoch), self.id.client);
        let end = u64::from(client) + u64::from(client % 2) * scheme.get_max_short_entries();
        let window = Window { end, ..Window::default() };
        let window = if client % 2 == 1 { window.with_lagging_rows(0..end, 0) } else { window };
        let max_width = if client % 3 == 0 { FetchWidth::Narrow } else { FetchWidth::Whole };
        let header = FetchHeader { window, has_all_sums, max_width, ..FetchHeader::default() };
        let context =
            FetchContext { id: self.id, nonce: std::array::from_fn(|_| Fp::random(&mut self.rng)), scheme, header };
        let poll_length = if window.is_long() { LONG_POLL_ELEMENTS } else { scheme.get_selector_length(&window) };
        let mut elements = [vec![Fp::ZERO; COLUMN_COUNT * poll_length], self.draw_elements(COLUMN_COUNT * poll_length)];
        elements.rotate_left(usize::from(self.malformation == Malformation::RandomSelectors));
        let [own, other] = elements.map(|elements| FetchUpload::new(self.epoch, &context, keys, &elements, [0; 32]));
        if self.malformation == Malformation::WrongPadSyndromes {
            let mut fields: FetchFields = decode(&encode(&own)).unwrap();
            fields.2.1.0 = self.draw_elements(fields.2.1.0.len()).into();
            return decode(&encode(&fields)).unwrap();
        }
        let (Malformation::WrongShares(count) | Malformation::FirstWrongShares(count)) = self.malformation else {
            return own;
        };
        let get_envelope = |upload: &FetchUpload, index| {
            decode::<(Nonce, FetchHeader, Envelopes)>(&encode(&upload.get_part(self.epoch, self.id, index)))
                .unwrap()
                .2
                .0
                .0
        };
        let mut fields: FetchFields = decode(&encode(&own)).unwrap();
        let pairs = self.iter_holders().map(|index| (get_envelope(&own, index), get_envelope(&other, index)));
        replace_envelopes(&mut fields.4.0, pairs, count);
        decode(&encode(&fields)).unwrap()
    }

    /// Returns the requests of a second copy of the client, whose fetch has the same header.
    fn create_second_requests(&mut self) -> Option<[Request; 2]> {
        let keys = match self.malformation {
            Malformation::TwoSharings(count) => self.corrupt_keys(self.iter_holders().skip(count)),
            Malformation::Copied => self.keys.clone(),
            _ => return None,
        };
        let (epoch, round, cell) = (self.epoch.number, self.id.round, self.create_cell());
        let submission = split_submission(self.epoch, self.id, &keys, &cell, &mut self.rng);
        let fetch = self.create_fetch(&keys, false);
        Some([
            Request::Relay {
                epoch,
                round,
                choice: 0,
                grade: self.epoch.get_save_rule().get_max_grade(),
                upload: submission,
            },
            Request::Fetch { epoch, round, upload: fetch },
        ])
    }

    /// Returns the requests for each committee member and gateway. `previous` is the last round's submission.
    fn create_requests(
        &mut self,
        previous: &mut Option<(SubmissionId, SubmissionUpload)>,
    ) -> Vec<(Endpoint, Vec<Request>)> {
        let (epoch, id, upload) = (self.epoch, self.id, self.create_submission());
        let submissions = match previous.replace((id, upload.clone())) {
            Some((old_id, old)) if self.malformation == Malformation::Replay => vec![(old_id, old.clone()), (id, old)],
            _ => vec![(id, upload)],
        };
        let committee = epoch.assign_committees().get_committee(id.client, 0);
        let mut requests = BTreeMap::<_, Vec<_>>::new();
        let mut add_request = |server, request| requests.entry(server).or_default().push(request);
        for (id, upload) in submissions {
            for (&member, share) in committee.iter().zip(upload.encode_shares(epoch, id, &committee)) {
                let share = ShareSource::Attached(share);
                add_request(member, Request::Submit { epoch: epoch.number, round: id.round, choice: 0, share });
            }
        }
        let key_sets = match self.malformation {
            Malformation::DifferingHeaders(count) => {
                vec![
                    self.corrupt_keys(self.iter_holders().take(count)),
                    self.corrupt_keys(self.iter_holders().skip(count)),
                ]
            }
            _ => vec![self.select_keys()],
        };
        // Holders open the parts of the lowest server first.
        let mut gateways = list_gateways(epoch, id);
        gateways.sort();
        let second_receivers = [*committee.iter().min().unwrap(), gateways.remove(0)];
        for (server, request) in second_receivers.into_iter().zip(self.create_second_requests().into_iter().flatten()) {
            add_request(server, request);
        }
        for (index, keys) in key_sets.iter().enumerate() {
            let (gateway, upload) =
                (gateways[(id.client.0 as usize + index) % gateways.len()], self.create_fetch(keys, index == 1));
            add_request(gateway, Request::Fetch { epoch: epoch.number, round: id.round, upload });
        }
        let get_endpoint = |server| epoch.holders[epoch.find_holder_index(server).unwrap()].endpoint.clone();
        requests.into_iter().map(|(server, requests)| (get_endpoint(server), requests)).collect()
    }
}

pub fn read_credentials(environment: &Environment) -> (Credentials, IdentitySeed) {
    let identity = qpost_client::Identity::unlock(environment, qpost_client::Passphrase::refuse_request).unwrap();
    let (network, seed): (NetworkId, IdentitySeed) = postcard::from_bytes(&encode(&identity)).unwrap();
    (Credentials { network, secret: seed.get_transport_secret() }, seed)
}

/// Sends one submission and fetch with the current `malformation` in each round.
pub async fn run_crafted_client(
    environment: Environment,
    client: ClientId,
    bootstrap: Endpoint,
    malformation: Arc<Mutex<Malformation>>,
) -> Result<Infallible, NetError> {
    let ((credentials, seed), hello) = (read_credentials(&environment), encode(&Hello::Client(client)));
    let send_requests = async |endpoint: Endpoint, requests: Vec<Request>| {
        let (mut sender, mut receiver) =
            connect(&environment, &credentials, &endpoint, &hello, &Traffic::new()).await?.split();
        sender.send_frames(&Vec::from_iter(requests.iter().map(encode))).await?;
        loop {
            match decode(&receiver.receive_frame(MAX_RESPONSE_BYTES).await?).unwrap() {
                Response::Mailbox { .. } | Response::Acknowledgement { .. } => {}
                response => return Ok::<_, NetError>(response),
            }
        }
    };
    let (mut previous, mut connections) = (None, FuturesUnordered::new());
    loop {
        let request = Request::GetEpoch { next_position: Default::default(), known_statement: None };
        let epoch = match send_requests(bootstrap.clone(), vec![request]).await {
            Ok(Response::Epoch { proof, .. }) => proof.epoch,
            _ => None,
        };
        let Some(epoch) = epoch else {
            sleep(ROUND).await;
            continue;
        };
        let (parameters, now) = (&epoch.parameters.value, environment.clock.get_unix_millis());
        let id = SubmissionId { round: parameters.get_round_at(now), client };
        let link_secret = seed.get_link_secret();
        let keys =
            epoch.holders.iter().map(|holder| LinkKey::derive_key(&link_secret, &holder.epoch_key, client, holder.id));
        let (malformation, rng) = (*malformation.lock(), environment.entropy.create_rng());
        let mut crafter = Crafter { epoch: &epoch, id, keys: keys.collect(), malformation, rng };
        let requests = crafter.create_requests(&mut previous).into_iter();
        let responses =
            futures::future::join_all(requests.map(|(endpoint, requests)| send_requests(endpoint, requests)));
        // The connections to gateways stay open for the replies.
        connections.push(timeout(ROUND * 5 / 2, responses));
        let next_time = parameters.get_round_time(id.round + 1, 0.5);
        let duration = std::time::Duration::from_millis(next_time - environment.clock.get_unix_millis());
        _ = futures::future::join(timeout(duration, connections.by_ref().count()), sleep(duration)).await;
    }
}
