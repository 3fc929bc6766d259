//! A network, its clients, and the plaintext model of what a round must produce.

use std::collections::BTreeMap;
use std::time::Duration;

use qpost_field::{Fp, compute_interpolation_matrix, dot_product, get_lane_points};
use qpost_mpc::memory::{Envelope, MemoryNetwork, reconstruct_elements, share_tensor};
use qpost_mpc::{InputGroup, Layout, MailboxShares, MpcError, PublishInput, Published, Shuffled};
use qpost_mpc::{Preparation, prepare_shuffle, publish_cells, shuffle_cells};
use qpost_protocol::cell::build_cell;
use qpost_protocol::index::STAMP_INDEX;
use qpost_protocol::parameters::*;
use qpost_protocol::position::{Position, compute_checksum, get_code_points};
use qpost_protocol::{ClientId, ServerId, ServerSet};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

const STAMP: Fp = Fp::new(77);

pub type Results<T> = BTreeMap<ServerId, Result<T, MpcError>>;

/// Returns servers with sparse identifiers.
pub fn create_servers(indices: impl IntoIterator<Item = u16>) -> ServerSet {
    indices.into_iter().map(get_server).collect()
}

pub fn get_server(index: u16) -> ServerId {
    ServerId(3 * index + index % 2 + 5)
}

pub fn get_successes<T>(results: Results<T>) -> BTreeMap<ServerId, T> {
    results.into_iter().filter_map(|(id, result)| Some((id, result.ok()?))).collect()
}

pub fn unwrap_results<T>(results: Results<T>) -> BTreeMap<ServerId, T> {
    results
        .into_iter()
        .map(|(id, result)| (id, result.unwrap_or_else(|error| panic!("server {id}: {error}"))))
        .collect()
}

/// Changes the last share of a dealing or an opening, or the last bytes of another message.
pub fn corrupt_payload(envelope: &mut Envelope) {
    let index = envelope.payload.len() - 4;
    envelope.payload[index] ^= 1;
}

#[derive(Clone)]
pub struct Message {
    pub body: Vec<Fp>,
    pub recipient: Option<ClientId>,
}

/// The shares of one input group: by server, then submission. An empty share stands for a missing one.
#[derive(Clone)]
pub struct SharedGroup {
    pub lanes: usize,
    pub shares: BTreeMap<ServerId, Vec<Vec<Fp>>>,
}

pub struct World {
    pub network: MemoryNetwork,
    pub parameters: Parameters,
    pub servers: ServerSet,
    pub threshold: usize,
    pub lanes: usize,
    pub rng: ChaCha20Rng,
    pub mailboxes: BTreeMap<ServerId, MailboxShares>,
    row_count: u64,
    delivered: BTreeMap<ClientId, Vec<Fp>>,
}

impl World {
    pub fn new(server_count: u16, client_capacity: usize, seed: u64) -> Self {
        let parameters = Parameters::derive_defaults(server_count.into(), client_capacity, Duration::from_secs(60), 0);
        Self {
            network: MemoryNetwork::new(seed),
            servers: create_servers(0..server_count),
            threshold: parameters.min_threshold,
            lanes: get_lanes(server_count.into(), parameters.min_threshold),
            parameters,
            rng: ChaCha20Rng::seed_from_u64(seed),
            mailboxes: BTreeMap::new(),
            row_count: 7,
            delivered: BTreeMap::new(),
        }
    }

    /// Returns the servers that the servers outside `cheaters` have accused since the last call.
    pub fn take_accused(&mut self, cheaters: &ServerSet) -> ServerSet {
        let evidence = self.network.take_evidence();
        evidence.iter().filter(|(id, _)| !cheaters.contains(*id)).flat_map(|(_, own)| own.accused.iter()).collect()
    }

    /// The leader is the server with the lowest identifier.
    fn get_leader(&self) -> ServerId {
        self.servers.iter().next().expect("there are servers")
    }

    /// Returns `count` messages, of which the first `real_count` are real. A third of those go to the last client.
    pub fn create_messages(&mut self, count: usize, real_count: usize) -> Vec<Message> {
        let capacity = self.parameters.client_capacity as u32;
        let create_message = |index: usize| {
            let client =
                if index.is_multiple_of(3) { capacity - 1 } else { Fp::random(&mut self.rng).value() % capacity };
            let body = (0..BODY_ELEMENTS).map(|_| Fp::random(&mut self.rng)).collect();
            Message { body, recipient: (index < real_count).then_some(ClientId(client)) }
        };
        (0..count).map(create_message).collect()
    }

    pub fn build_cells(&self, messages: &[Message]) -> Vec<Vec<Fp>> {
        let layout = self.parameters.get_cell_layout();
        messages.iter().map(|message| build_cell(layout, &message.body, message.recipient)).collect()
    }

    pub fn share_cells(&mut self, cells: &[Vec<Fp>], dealers: &ServerSet, lanes: usize) -> SharedGroup {
        let element_count = self.parameters.get_cell_layout().get_element_count();
        let layout = Layout::new([1, cells.len(), element_count], lanes, get_degree(self.threshold, lanes));
        let tensors = share_tensor(layout, dealers, &mut self.rng, |_, cell, element| cells[cell][element]);
        let shares = tensors.into_iter().map(|(id, tensor)| {
            let get_cell = |cell| (0..layout.get_tile_count()).map(|tile| tensor.get_share(tile, 0, cell)).collect();
            (id, (0..cells.len()).map(get_cell).collect())
        });
        SharedGroup { lanes, shares: shares.collect() }
    }

    /// Shares `cells` among all servers, with the default lanes.
    pub fn share_with_all(&mut self, cells: &[Vec<Fp>]) -> SharedGroup {
        self.share_cells(cells, &self.servers.clone(), get_input_lanes(self.servers.len(), self.threshold))
    }

    pub fn share_messages(&mut self, messages: &[Message]) -> SharedGroup {
        self.share_with_all(&self.build_cells(messages))
    }

    pub async fn run_preparation(&mut self, submission_count: usize) -> Results<Preparation> {
        let (leader, parameters, lanes) = (self.get_leader(), &self.parameters, self.lanes);
        (self.network)
            .run_attempt(&self.servers, leader, self.threshold, async |session| {
                require_send(prepare_shuffle(session, parameters, lanes, submission_count..=submission_count)).await
            })
            .await
    }

    pub async fn run_shuffle(&mut self, groups: &[SharedGroup]) -> Results<Shuffled> {
        self.run_prepared_shuffle(groups, BTreeMap::new()).await
    }

    pub async fn run_prepared_shuffle(
        &mut self,
        groups: &[SharedGroup],
        preparations: BTreeMap<ServerId, Preparation>,
    ) -> Results<Shuffled> {
        let preparations = parking_lot::Mutex::new(preparations);
        let (leader, parameters, lanes, threshold) = (self.get_leader(), &self.parameters, self.lanes, self.threshold);
        let create_input = |group: &SharedGroup, own_id| InputGroup {
            dealers: (group.shares.keys().copied())
                .filter(|_| group.shares.values().flatten().all(|share| !share.is_empty()))
                .collect(),
            holders: group.shares.keys().copied().collect(),
            lanes: group.lanes,
            threshold,
            client_capacity: parameters.client_capacity,
            submission_count: group.shares.values().next().map_or(0, Vec::len),
            shares: (group.shares.get(&own_id))
                .map(|shares| shares.iter().map(|share| (!share.is_empty()).then(|| share.clone())).collect()),
            refuted: Default::default(),
            nonces: vec![Default::default(); group.shares.get(&own_id).map_or(0, Vec::len)],
        };
        (self.network)
            .run_attempt(&self.servers, leader, self.threshold, async |session| {
                let groups =
                    Vec::from_iter(groups.iter().map(|group| create_input(group, session.get_config().own_id)));
                let limit = (groups.iter().map(|group| group.submission_count).sum::<usize>() / 10).max(2);
                let preparation = preparations.lock().remove(&session.get_config().own_id);
                require_send(shuffle_cells(session, parameters, lanes, groups, limit, preparation)).await
            })
            .await
    }

    /// Publishes the round that the servers of `sealed` hold. Of these, `wiped` have lost all their shares.
    pub async fn run_publish(
        &mut self,
        sealed: &BTreeMap<ServerId, Shuffled>,
        wiped: &ServerSet,
    ) -> Results<Published> {
        let seal = sealed.values().next().expect("the round has holders");
        assert!(sealed.values().all(|other| (other.transcript, other.coin) == (seal.transcript, seal.coin)));
        let (leader, parameters, lanes) = (self.get_leader(), &self.parameters, self.lanes);
        let create_input = |own_id| PublishInput {
            shuffled: sealed.get(&own_id).filter(|_| !wiped.contains(own_id)).map(|own| own.shares.clone()),
            shuffled_layout: seal.shares.get_layout(),
            shuffled_holders: sealed.keys().copied().collect(),
            mailboxes: self.mailboxes.get(&own_id).filter(|_| !wiped.contains(own_id)).cloned(),
            mailbox_layout: self.mailboxes.values().next().map(MailboxShares::get_layout),
            mailbox_holders: self.mailboxes.keys().copied().collect(),
            coin: seal.coin,
            first_row: self.row_count,
            code_lanes: vec![parameters.code_lanes],
            stamp: STAMP,
        };
        (self.network)
            .run_attempt(&self.servers, leader, self.threshold, async |session| {
                let input = create_input(session.get_config().own_id);
                require_send(publish_cells(session, parameters, lanes, input)).await
            })
            .await
    }

    /// Decodes the new rows, and verifies their checksums.
    pub fn decode_rows(&self, published: &BTreeMap<ServerId, Published>) -> Vec<(Position, Vec<Fp>)> {
        let Parameters { column_count, code_lanes, .. } = self.parameters;
        let shares = published.iter().map(|(&id, own)| (id, own.rows[&code_lanes].concat())).collect();
        let elements = reconstruct_elements(&shares, code_lanes, code_lanes - 1).expect("code shares are consistent");
        let decode_cell = |index: usize| {
            let group = &elements[index / code_lanes * code_lanes * STORED_CELL_ELEMENTS..];
            let point = get_code_points(code_lanes, index % column_count / code_lanes)[index % code_lanes];
            let weights = compute_interpolation_matrix(&get_lane_points(code_lanes), &[point]).into_vec();
            let values = group.chunks(code_lanes).take(STORED_CELL_ELEMENTS);
            let cell: Vec<Fp> = values.map(|values| dot_product(&weights, values)).collect();
            let (body, checksum) = cell.split_at(BODY_ELEMENTS);
            let position =
                Position { row: self.row_count + (index / column_count) as u64, column: index % column_count };
            assert_eq!(checksum, compute_checksum(position, column_count, body));
            assert_eq!(body[STAMP_INDEX], STAMP);
            (position, body.to_vec())
        };
        (0..elements.len() / STORED_CELL_ELEMENTS).map(decode_cell).collect()
    }

    /// Asserts that exactly the real `messages` were published and delivered, and commits the round.
    pub fn commit_round(&mut self, published: BTreeMap<ServerId, Published>, messages: &[Message]) {
        let column_count = self.parameters.column_count;
        let cells = self.decode_rows(&published);
        let real_count = messages.iter().filter(|message| message.recipient.is_some()).count();
        assert_eq!(cells.len(), (real_count / column_count + 1) * column_count);
        let positions: BTreeMap<&[Fp], Position> =
            cells.iter().map(|(position, body)| (&body[..STAMP_INDEX], *position)).collect();
        assert_eq!(positions.len(), cells.len(), "bodies and fillers are distinct");
        for message in messages {
            let position = positions.get(&message.body[..STAMP_INDEX]);
            assert_eq!(
                position.is_some(),
                message.recipient.is_some(),
                "a body is published if and only if it is real"
            );
            if let (Some(position), Some(recipient)) = (position, message.recipient) {
                self.delivered.entry(recipient).or_default().push(position.to_element(column_count));
            }
        }
        self.row_count += (cells.len() / column_count) as u64;
        self.mailboxes = published.into_iter().map(|(id, own)| (id, own.mailboxes)).collect();
        self.verify_mailboxes();
    }

    fn verify_mailboxes(&self) {
        let layout = self.mailboxes.values().next().expect("the mailboxes have holders").get_layout();
        let clients = (0..self.parameters.client_capacity as u32).map(ClientId);
        let get_shares =
            |own: &MailboxShares| clients.clone().flat_map(|client| own.get_share(client)).copied().collect();
        let shares = self.mailboxes.iter().map(|(&id, own)| (id, get_shares(own))).collect();
        let elements =
            reconstruct_elements(&shares, layout.lanes, layout.degree).expect("mailbox shares are consistent");
        for (client, mailbox) in clients.clone().zip(elements.chunks(layout.get_row_count() * layout.lanes)) {
            let positions = self.delivered.get(&client).map_or(&[][..], Vec::as_slice);
            let sum_powers = |exponent| positions.iter().map(|position| position.pow(exponent)).sum();
            let expected: Vec<Fp> = (0..MAILBOX_ELEMENTS as u64).map(sum_powers).collect();
            assert!(mailbox[..MAILBOX_ELEMENTS] == expected, "the mailbox of client {client} is wrong");
        }
    }

    /// Publishes and commits a round in which no server may fail.
    pub async fn finish_round(&mut self, sealed: &BTreeMap<ServerId, Shuffled>, messages: &[Message]) {
        let published = unwrap_results(self.run_publish(sealed, &ServerSet::default()).await);
        self.commit_round(published, messages);
    }

    /// Runs and commits a round in which no server may fail and no submission may be rejected.
    pub async fn run_round(&mut self, count: usize, real_count: usize) {
        let messages = self.create_messages(count, real_count);
        let group = self.share_messages(&messages);
        let sealed = unwrap_results(self.run_shuffle(&[group]).await);
        assert!(sealed.values().all(|own| own.rejected.is_empty() && own.lanes <= self.lanes));
        self.finish_round(&sealed, &messages).await;
    }
}

fn require_send<T: Send>(value: T) -> T {
    value
}
