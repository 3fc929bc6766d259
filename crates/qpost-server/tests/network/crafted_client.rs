//! An admitted client that sends malformed submissions and fetches.

use std::convert::Infallible;
use std::sync::Arc;

use parking_lot::Mutex;
use qpost_field::{Elements, Fp};
use qpost_net::{Credentials, NetError, Traffic, connect};
use qpost_protocol::admission::Endpoint;
use qpost_protocol::cell::build_cell;
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::epoch::Epoch;
use qpost_protocol::keys::{IdentitySeed, LinkKey, NetworkId, Secret};
use qpost_protocol::parameters::{BODY_ELEMENTS, CellLayout, FETCH_CELLS};
use qpost_protocol::poll::{DIGIT_ELEMENTS, FetchUpload, Nonce, PollTarget, Window};
use qpost_protocol::reply::ReplyEncoding;
use qpost_protocol::submission::{SubmissionUpload, split_submission};
use qpost_protocol::wire::{Hello, MAX_RESPONSE_BYTES, Request, Response, ShareSource};
use qpost_protocol::{ClientId, SubmissionId};
use qpost_runtime::{Environment, Rng};
use tokio::time::{sleep, timeout};

use crate::fleet::ROUND;

/// What is wrong with a client's requests. A number counts key holders.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Malformation {
    None,
    /// The shares of the cell and of the digits have valid MACs, but lie on another polynomial.
    WrongShares(usize),
    WrongMacs(usize),
    AddressNotOneHot,
    KeepNotABit,
    DigitsWithoutKeep,
    /// Two gateways get fetches with different targets, and the second is valid for this many holders only.
    DifferingTargets(usize),
    /// The first server also gets a second sharing of the cell and of the fetch, which is valid for this many holders.
    TwoSharings(usize),
    /// The same, but the second sharings are valid for all holders.
    Copied,
    /// The digits of the polls are random, and their sharing is consistent.
    RandomDigits,
    /// The previous submission is sent again, under its own round and under the current one.
    Replay,
}

/// The envelopes of an upload, in their wire encoding.
#[derive(serde::Serialize, serde::Deserialize)]
struct Envelopes(#[serde(with = "qpost_field::dense")] Elements);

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
        let Malformation::WrongShares(count) = self.malformation else { return own };
        let (nonce, mut envelopes): (Nonce, Envelopes) = decode(&encode(&own)).unwrap();
        let get_envelope =
            |upload: &SubmissionUpload, index| upload.get_part(self.epoch, self.id, index).split_off(nonce.len());
        let pairs = self.iter_holders().map(|index| (get_envelope(&own, index), get_envelope(&other, index)));
        replace_envelopes(&mut envelopes.0, pairs, count);
        decode(&encode(&(nonce, envelopes))).unwrap()
    }

    fn create_fetch(&mut self, keys: &[LinkKey], first_column: usize) -> FetchUpload {
        type Fields = (Nonce, [PollTarget; FETCH_CELLS], Envelopes);
        let targets = std::array::from_fn(|poll| PollTarget { window: Window::Recent, column: first_column + poll });
        let nonce: Nonce = std::array::from_fn(|_| Fp::random(&mut self.rng));
        let mut digits =
            [vec![Fp::ZERO; FETCH_CELLS * DIGIT_ELEMENTS], self.draw_elements(FETCH_CELLS * DIGIT_ELEMENTS)];
        digits.rotate_left(usize::from(self.malformation == Malformation::RandomDigits));
        let [own, other] = digits.map(|digits| FetchUpload::new(self.epoch, self.id, keys, nonce, targets, &digits));
        let Malformation::WrongShares(count) = self.malformation else { return own };
        let get_envelope = |upload: &FetchUpload, index| {
            decode::<Fields>(&encode(&upload.get_part(self.epoch, self.id, index))).unwrap().2.0.0
        };
        let mut fields: Fields = decode(&encode(&own)).unwrap();
        let pairs = self.iter_holders().map(|index| (get_envelope(&own, index), get_envelope(&other, index)));
        replace_envelopes(&mut fields.2.0, pairs, count);
        decode(&encode(&fields)).unwrap()
    }

    /// Returns the requests of a second copy of the client, whose fetch has the same targets.
    fn create_second_requests(&mut self) -> Vec<Request> {
        let keys = match self.malformation {
            Malformation::TwoSharings(count) => self.corrupt_keys(self.iter_holders().skip(count)),
            Malformation::Copied => self.keys.clone(),
            _ => return Vec::new(),
        };
        let (epoch, round, cell) = (self.epoch.number, self.id.round, self.create_cell());
        let submission = split_submission(self.epoch, self.id, &keys, &cell, &mut self.rng);
        let targets = *self.create_fetch(&keys, self.id.client.0 as usize % 8).get_targets();
        let nonce = std::array::from_fn(|_| Fp::random(&mut self.rng));
        let fetch =
            FetchUpload::new(self.epoch, self.id, &keys, nonce, targets, &[Fp::ONE; FETCH_CELLS * DIGIT_ELEMENTS]);
        vec![
            Request::Relay { epoch, round, choice: 0, upload: submission },
            Request::Fetch { epoch, round, upload: fetch, encoding: ReplyEncoding::Compact },
        ]
    }

    /// Returns the requests for each member of the entry committee. `previous` is the last round's submission.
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
        let mut requests = vec![Vec::new(); committee.len()];
        for (id, upload) in submissions {
            for (requests, share) in requests.iter_mut().zip(upload.encode_shares(epoch, id, &committee)) {
                let (share, queries) = (ShareSource::Attached(share), Vec::new());
                requests.push(Request::Submit { epoch: epoch.number, round: id.round, choice: 0, share, queries });
            }
        }
        let key_sets = match self.malformation {
            Malformation::DifferingTargets(count) => {
                vec![
                    self.corrupt_keys(self.iter_holders().take(count)),
                    self.corrupt_keys(self.iter_holders().skip(count)),
                ]
            }
            _ => vec![self.select_keys()],
        };
        // Holders open the parts of the lowest server first.
        let first_index = (0..committee.len()).min_by_key(|&index| committee[index]).unwrap();
        let second_requests = self.create_second_requests();
        let first_gateway = if second_requests.is_empty() { id.client.0 as usize } else { first_index + 1 };
        requests[first_index].extend(second_requests);
        for (index, keys) in key_sets.iter().enumerate() {
            let (upload, encoding) =
                (self.create_fetch(keys, id.client.0 as usize % 8 + index), ReplyEncoding::Compact);
            let gateway = (first_gateway + index) % committee.len();
            requests[gateway].push(Request::Fetch { epoch: epoch.number, round: id.round, upload, encoding });
        }
        let get_endpoint = |&member| epoch.holders[epoch.find_holder_index(member).unwrap()].endpoint.clone();
        committee.iter().map(get_endpoint).zip(requests).collect()
    }
}

/// Sends one submission and fetch with the current `malformation` in each round.
pub async fn run_crafted_client(
    environment: Environment,
    client: ClientId,
    bootstrap: Endpoint,
    malformation: Arc<Mutex<Malformation>>,
) -> Result<Infallible, NetError> {
    let identity = qpost_client::Identity::unlock(&environment, qpost_client::Passphrase::refuse_request).unwrap();
    let (network, seed): (NetworkId, IdentitySeed) = postcard::from_bytes(&encode(&identity)).unwrap();
    let (credentials, hello) =
        (Credentials { network, secret: seed.get_transport_secret() }, encode(&Hello::Client(client)));
    let send_requests = async |endpoint: Endpoint, requests: Vec<Request>| {
        let (mut sender, mut receiver) =
            connect(&environment, &credentials, &endpoint, &hello, &Traffic::new()).await?.split();
        sender.send_frames(&Vec::from_iter(requests.iter().map(encode))).await?;
        Ok::<Response, NetError>(decode(&receiver.receive_frame(MAX_RESPONSE_BYTES).await?).unwrap())
    };
    let mut previous = None;
    loop {
        let request = Request::GetEpoch { next_position: Default::default() };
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
        _ = timeout(ROUND / 4, responses).await;
        let next_time = parameters.get_round_time(id.round + 1, 0.5);
        sleep(std::time::Duration::from_millis(next_time - environment.clock.get_unix_millis())).await;
    }
}
