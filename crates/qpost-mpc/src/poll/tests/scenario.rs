//! The clients, servers and dropbox of a test of polls.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use qpost_field::{Fp, Prf, add_scaled, get_party_point};
use qpost_protocol::admission::Endpoint;
use qpost_protocol::codec::encode;
use qpost_protocol::epoch::{Epoch, KeyHolder};
use qpost_protocol::keys::{ExchangeKey, LinkKey, Secret, SigningKey};
use qpost_protocol::parameters::{BODY_ELEMENTS, FETCH_CELLS, Parameters, STORED_CELL_ELEMENTS, get_reply_degree};
use qpost_protocol::poll::{DigitLayout, FetchSecrets, FetchShare, PollTarget, Window, split_fetch};
use qpost_protocol::position::{Position, compute_checksum, compute_code_weights};
use qpost_protocol::reply::{combine_reply, pad_reply_share};
use qpost_protocol::{ClientId, ServerId, ServerSet, SubmissionId};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::MpcError;
use crate::memory::MemoryNetwork;
use crate::poll::*;

pub(super) type AlterReplies = dyn Fn(ServerId, &mut [Fp]);
pub(super) type Bodies = Vec<Option<Vec<Fp>>>;

pub(super) struct Fetch {
    pub id: SubmissionId,
    pub epoch: Epoch,
    pub keys: Vec<LinkKey>,
    pub secrets: FetchSecrets,
    /// One per server.
    pub shares: Vec<FetchShare>,
    /// The servers whose share has a wrong MAC.
    pub lacking: ServerSet,
    pub expected: Bodies,
}

pub(super) struct Scenario {
    pub parameters: Parameters,
    pub servers: ServerSet,
    pub participants: ServerSet,
    pub stored_rows: Range<u64>,
    pub window_holders: BTreeMap<Window, ServerSet>,
    pub fetches: Vec<Fetch>,
    /// Participants that have neither digit shares nor a readable dropbox.
    pub abstaining: ServerSet,
    /// Participants that deal digits, and then find a row that fails its checksum.
    pub unreadable: ServerSet,
    /// Changes a server's scanned planes of a window.
    pub alter_replies: Box<AlterReplies>,
    pub network: MemoryNetwork,
    pub rng: ChaCha20Rng,
}

pub(super) fn collect_servers(ids: Range<usize>) -> ServerSet {
    ids.map(|id| ServerId(id as u16)).collect()
}

pub(super) fn generate_body(row: u64, column: usize) -> Vec<Fp> {
    Prf::new(&[1; 32], &encode(&(row, column))).take_elements(BODY_ELEMENTS)
}

impl Scenario {
    pub fn new(server_count: usize, stored_rows: Range<u64>) -> Self {
        let servers = collect_servers(0..server_count);
        Self {
            parameters: Parameters::derive_defaults(server_count, 100, Duration::from_secs(60), 0),
            participants: servers.clone(),
            stored_rows,
            window_holders: BTreeMap::from([(Window::Recent, servers.clone())]),
            servers,
            fetches: Vec::new(),
            abstaining: ServerSet::default(),
            unreadable: ServerSet::default(),
            alter_replies: Box::new(|_, _| {}),
            network: MemoryNetwork::new(server_count as u64),
            rng: ChaCha20Rng::seed_from_u64(server_count as u64),
        }
    }

    pub fn get_dealer_minimum(&self) -> usize {
        get_reply_degree(self.parameters.min_threshold, self.parameters.code_lanes) + 1
    }

    /// Adds a fetch in an epoch with `threshold`, and expects the stored body at each position.
    pub fn add_fetch(&mut self, threshold: usize, polls: [(Window, u64, usize); FETCH_CELLS]) -> &mut Fetch {
        let organizer = SigningKey::from_seed(&Secret::generate(&mut self.rng));
        let endpoint = Endpoint { address: String::new(), transport_key: ExchangeKey([0; 32]) };
        let create_holder = |id| KeyHolder { id, endpoint: endpoint.clone(), epoch_key: ExchangeKey([0; 32]) };
        let epoch = Epoch {
            code_lanes: self.parameters.code_lanes,
            number: threshold as u64,
            first_round: 0,
            parameters: organizer.sign_value(organizer.get_verifying_key(), self.parameters.clone()),
            threshold,
            input_lanes: 1,
            holders: self.servers.iter().map(create_holder).collect(),
            committee_coin: [0; 32],
        };
        let id = SubmissionId { round: 5, client: ClientId(self.fetches.len() as u32) };
        let keys: Vec<LinkKey> = self.servers.iter().map(|_| LinkKey(Secret::generate(&mut self.rng))).collect();
        let expected = polls.iter().map(|&(_, row, column)| Some(generate_body(row, column))).collect();
        let polls = polls.map(|(window, row, column)| (PollTarget { window, column }, row));
        let (upload, secrets) = split_fetch(&epoch, id, &keys, &polls, &mut self.rng);
        let open_share = |(index, key)| upload.get_part(&epoch, id, index).open_part(&epoch, id, index, key).unwrap();
        let shares = keys.iter().enumerate().map(open_share).collect();
        self.fetches.push_mut(Fetch { id, epoch, keys, secrets, shares, lacking: ServerSet::default(), expected })
    }

    /// Adds a fetch of `rows` in the recent window, on columns 0 to 5.
    pub fn add_recent_fetch(&mut self, rows: [u64; FETCH_CELLS]) -> &mut Fetch {
        self.add_fetch(self.parameters.min_threshold, std::array::from_fn(|index| (Window::Recent, rows[index], index)))
    }

    pub fn add_random_fetches(&mut self, count: usize) {
        let rows = Window::Recent.get_rows(self.stored_rows.start, self.stored_rows.end);
        for _ in 0..count {
            let columns: [usize; FETCH_CELLS] =
                rand::seq::index::sample_array(&mut self.rng, self.parameters.column_count).unwrap();
            let polls = columns.map(|column| (Window::Recent, self.rng.random_range(rows.clone()), column));
            self.add_fetch(self.parameters.min_threshold, polls);
        }
    }

    /// Returns the code shares of `row`, given a server's weights for each group.
    pub fn encode_row(parameters: &Parameters, weights: &[Vec<Fp>], row: u64) -> Vec<Fp> {
        let mut shares = vec![Fp::ZERO; parameters.get_group_count() * STORED_CELL_ELEMENTS];
        for column in 0..parameters.column_count {
            let mut cell = generate_body(row, column);
            cell.extend(compute_checksum(Position { row, column }, parameters.column_count, &cell));
            let (group, lane) = (column / parameters.code_lanes, column % parameters.code_lanes);
            add_scaled(
                &mut shares[group * STORED_CELL_ELEMENTS..][..STORED_CELL_ELEMENTS],
                weights[group][lane],
                &cell,
            );
        }
        shares
    }

    pub fn create_plan(&self) -> PollPlan {
        let describe = |fetch: &Fetch| FetchHeader {
            layout: DigitLayout::from_epoch(&fetch.epoch),
            targets: fetch.shares[0].targets,
        };
        let headers: Vec<FetchHeader> = self.fetches.iter().map(describe).collect();
        let threshold = self.parameters.min_threshold;
        PollPlan::new(&self.parameters, threshold, &headers, self.stored_rows.clone(), &self.window_holders)
    }

    /// Runs a session in which every server passes its digit shares through `alter_digits`. Returns
    /// each server's error, and the bodies that each client opens.
    pub async fn run_session(
        &mut self,
        alter_digits: impl Fn(&mut DigitShares),
    ) -> (Vec<(ServerId, MpcError)>, Vec<Bodies>) {
        let plan = self.create_plan();
        let Self { parameters, fetches, abstaining, unreadable, participants, alter_replies, network, .. } = self;
        let results = network.run_attempt(participants, ServerId(0), parameters.min_threshold, async |session| {
            let own_id = session.get_config().own_id;
            let (index, is_dealer) = (usize::from(own_id.0), !abstaining.contains(own_id));
            let get_shares =
                |fetch: &Fetch| (!fetch.lacking.contains(own_id)).then(|| fetch.shares[index].digit_shares.clone());
            let shares = is_dealer.then(|| fetches.iter().map(get_shares).collect());
            let is_complete = fetches.iter().all(|fetch| fetch.lacking.is_empty());
            let dealers = if is_complete { participants.clone() } else { ServerSet::default() };
            let nonces = vec![Default::default(); shares.as_ref().map_or(0, Vec::len)];
            let mut digits = share_digits(session, &plan, DigitInputs { dealers, shares, nonces }).await?;
            alter_digits(&mut digits);
            let compute_weights = |group| compute_code_weights(parameters.code_lanes, group, get_party_point(own_id.0));
            let weights = Vec::from_iter((0..parameters.get_group_count()).map(compute_weights));
            let scanned = scan_windows::<Infallible>(&plan, &digits, |rows, consume| {
                rows.for_each(|row| consume(row, &Self::encode_row(parameters, &weights, row)));
                Ok(())
            });
            let mut scanned = scanned.unwrap();
            scanned.windows.iter_mut().flatten().for_each(|planes| alter_replies(own_id, planes));
            let (format, mut replies) = reshare_replies(
                session,
                &plan,
                &digits,
                (is_dealer && !unreadable.contains(own_id)).then_some(scanned),
            )
            .await?;
            for (fetch, reply) in fetches.iter().zip(&mut replies) {
                pad_reply_share(&fetch.keys[index], &fetch.shares[index], fetch.id, format, reply);
            }
            Ok((format, replies))
        });
        let results = results.await;
        let outputs: Vec<_> = results.iter().filter_map(|(&id, result)| Some((id, result.as_ref().ok()?))).collect();
        let open_fetch = |(index, fetch): (usize, &Fetch)| {
            let shares: Vec<_> = outputs.iter().map(|(id, (_, replies))| (*id, &replies[index][..])).collect();
            let reply = outputs.first().and_then(|(_, (format, _))| combine_reply(*format, &shares));
            reply.map_or_else(Vec::new, |reply| fetch.secrets.open_polls(&fetch.epoch, &fetch.keys, &reply))
        };
        let errors = results.iter().filter_map(|(&id, result)| Some((id, result.as_ref().err()?.clone()))).collect();
        (errors, fetches.iter().enumerate().map(open_fetch).collect())
    }

    /// Asserts that every client gets its expected bodies, and returns each server's error.
    pub async fn assert_replies(&mut self) -> Vec<(ServerId, MpcError)> {
        let (errors, replies) = self.run_session(|_| {}).await;
        for (index, (fetch, bodies)) in self.fetches.iter().zip(replies).enumerate() {
            assert!(bodies == fetch.expected, "fetch {index} has a wrong reply; errors: {errors:?}");
        }
        errors
    }
}
