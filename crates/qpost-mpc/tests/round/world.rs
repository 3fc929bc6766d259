//! A network, its clients, and the plaintext model of what a round must produce.

use std::collections::BTreeMap;
use std::time::Duration;

use qpost_field::{Fp, Matrix, add_assign};
use qpost_mpc::memory::{Envelope, MemoryNetwork, reconstruct_elements, share_tensor};
use qpost_mpc::{
    Destination, InputGroup, Lanes, Layout, MailboxShares, MpcError, Preparation, PreparedShuffle, PreviousMailboxes,
    PreviousPartition, Rejections, ResharePolicy, RoundOutput, RowEncoder, decode_rows, prepare_shuffles,
    shuffle_cells,
};
use qpost_protocol::cell::build_cell;
use qpost_protocol::code::Code;
use qpost_protocol::legacy;
use qpost_protocol::mailbox::{CellTerm, MAILBOX_ELEMENTS, SumSet, add_cells};
use qpost_protocol::parameters::*;
use qpost_protocol::position::Position;
use qpost_protocol::table::{CIPHERTEXT_ELEMENTS, MASK_INDEX, TAG_INDEX};
use qpost_protocol::{ClientId, ServerId, ServerSet, SubmissionId};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

pub const STAMP: Fp = Fp::new(77);

pub type Results<T> = BTreeMap<ServerId, Result<T, MpcError>>;

pub type Shuffled = (RoundOutput, Rejections);

/// Returns the cell identifier of the submission with `index` in its group.
pub fn create_cell_id(index: usize) -> Fp {
    Fp::new(index as u32 + 1).pow(5)
}

/// Returns the submission with `index` among all groups. Each sender has three, and the senders span two rows of a line.
pub fn create_submission_id(index: usize) -> SubmissionId {
    SubmissionId { round: 40_000 - index as u64 % 3, client: ClientId(1110 + index as u32 / 3) }
}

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
    pub has_tags: bool,
    /// The submissions that are corrected first.
    pub incomplete: std::collections::BTreeSet<usize>,
    pub shares: BTreeMap<ServerId, Vec<Vec<Fp>>>,
}

impl SharedGroup {
    /// Returns whether every server has all submissions outside `incomplete`.
    fn has_dealers(&self) -> bool {
        let mut shares = self.shares.values().flat_map(|shares| shares.iter().enumerate());
        shares.all(|(index, share)| !share.is_empty() || self.incomplete.contains(&index))
    }
}

pub struct World {
    pub network: MemoryNetwork,
    pub parameters: Parameters,
    pub servers: ServerSet,
    pub threshold: usize,
    pub lanes: Lanes,
    pub code: Code,
    pub rng: ChaCha20Rng,
    pub mailboxes: BTreeMap<ServerId, MailboxShares>,
    pub keeps_mailboxes: bool,
    /// The shares of the partition to which rounds deliver. It is zero without any.
    pub partition: BTreeMap<ServerId, MailboxShares>,
    /// `None` for mailboxes without partitions.
    pub reshare_policy: Option<ResharePolicy>,
    row_count: u64,
    pub line_count: u64,
    /// The expected sums of each mailbox that is not empty.
    pub delivered: BTreeMap<ClientId, Vec<Fp>>,
}

impl World {
    pub fn new(server_count: u16, client_capacity: usize, seed: u64) -> Self {
        let parameters = Parameters::derive_defaults(server_count.into(), client_capacity, Duration::from_secs(60), 0);
        Self {
            network: MemoryNetwork::new(seed),
            servers: create_servers(0..server_count),
            threshold: parameters.min_threshold,
            lanes: Lanes::choose(server_count.into(), server_count.into(), parameters.min_threshold),
            code: Code::from_membership(server_count.into(), parameters.min_threshold),
            parameters,
            rng: ChaCha20Rng::seed_from_u64(seed),
            mailboxes: BTreeMap::new(),
            keeps_mailboxes: false,
            partition: BTreeMap::new(),
            reshare_policy: None,
            row_count: 7,
            line_count: 556,
            delivered: BTreeMap::new(),
        }
    }

    /// Returns the servers that the servers outside `byzantine_servers` have accused since the last call.
    pub fn take_accused(&mut self, byzantine_servers: &ServerSet) -> ServerSet {
        let evidence = self.network.take_evidence();
        evidence
            .iter()
            .filter(|(id, _)| !byzantine_servers.contains(*id))
            .flat_map(|(_, own)| own.accused.iter())
            .collect()
    }

    /// The leader is the server with the lowest identifier.
    pub fn get_leader(&self) -> ServerId {
        self.servers.iter().next().expect("there are servers")
    }

    /// Returns `count` messages, of which the first `real_count` are real. A third of those go to the last client.
    pub fn create_messages(&mut self, count: usize, real_count: usize) -> Vec<Message> {
        let capacity = self.parameters.client_capacity as u32;
        let create_message = |index: usize| {
            let client =
                if index.is_multiple_of(3) { capacity - 1 } else { Fp::random(&mut self.rng).value() % capacity };
            let mut body = Vec::from_iter((0..BODY_ELEMENTS).map(|_| Fp::random(&mut self.rng)));
            body[CIPHERTEXT_ELEMENTS.start] = Fp::new(index as u32);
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
        SharedGroup { lanes, has_tags: true, incomplete: Default::default(), shares: shares.collect() }
    }

    /// Shares `cells` among all servers, with the default lanes.
    pub fn share_with_all(&mut self, cells: &[Vec<Fp>]) -> SharedGroup {
        self.share_cells(cells, &self.servers.clone(), get_input_lanes(self.servers.len(), self.threshold))
    }

    pub fn share_messages(&mut self, messages: &[Message]) -> SharedGroup {
        self.share_with_all(&self.build_cells(messages))
    }

    pub async fn run_preparation(&mut self, submission_count: usize) -> Results<Vec<Preparation>> {
        let (leader, lanes) = (self.get_leader(), self.lanes);
        (self.network)
            .run_attempt(&self.servers, leader, self.threshold, async |session| {
                require_send(prepare_shuffles(session, lanes, submission_count, 1..3)).await
            })
            .await
    }

    pub async fn run_shuffle(&mut self, groups: &[SharedGroup]) -> Results<Shuffled> {
        self.run_prepared_shuffle(groups, &BTreeMap::new()).await
    }

    pub async fn run_prepared_shuffle(
        &mut self,
        groups: &[SharedGroup],
        preparations: &BTreeMap<ServerId, Vec<Preparation>>,
    ) -> Results<Shuffled> {
        let create_destination = self.build_destination_factory();
        let (leader, parameters, lanes, threshold) = (self.get_leader(), &self.parameters, self.lanes, self.threshold);
        let create_input = |group: &SharedGroup, own_id, indices: &mut std::ops::RangeFrom<usize>| InputGroup {
            dealers: (group.shares.keys().copied()).filter(|_| group.has_dealers()).collect(),
            incomplete: group.incomplete.clone(),
            holders: group.shares.keys().copied().collect(),
            lanes: group.lanes,
            threshold,
            client_capacity: parameters.client_capacity,
            ids: indices.take(group.shares.values().next().map_or(0, Vec::len)).map(create_submission_id).collect(),
            has_tags: group.has_tags,
            shares: (group.shares.get(&own_id))
                .map(|shares| shares.iter().map(|share| (!share.is_empty()).then(|| share.clone())).collect()),
            refuted: Default::default(),
            nonces: (group.shares.get(&own_id).into_iter().flatten().enumerate())
                .map(|(index, share)| if share.is_empty() { Default::default() } else { [create_cell_id(index); 2] })
                .collect(),
        };
        (self.network)
            .run_attempt(&self.servers, leader, self.threshold, async |session| {
                let own_id = session.get_config().own_id;
                let mut indices = 0..;
                let groups = Vec::from_iter(groups.iter().map(|group| create_input(group, own_id, &mut indices)));
                let own = preparations.get(&own_id);
                let describe_preparation = |(index, any): (usize, &Preparation)| PreparedShuffle {
                    id: any.get_id(),
                    holders: preparations.keys().copied().collect(),
                    shares: own.map(|own| own[index].clone()),
                };
                let mut preparation = Vec::from_iter(
                    own.or(preparations.values().next()).into_iter().flatten().enumerate().map(describe_preparation),
                );
                let submission_count: usize = groups.iter().map(|group| group.ids.len()).sum();
                preparation.pop_if(|last| submission_count <= last.id.get_slot_count());
                require_send(shuffle_cells(session, lanes, groups, preparation, create_destination(own_id))).await
            })
            .await
    }

    pub fn build_destination_factory(&self) -> impl Fn(ServerId) -> Destination + use<> {
        let (all, client_capacity, first_row, first_line) =
            (self.mailboxes.clone(), self.parameters.client_capacity, self.row_count, self.line_count);
        let (keeps_mailboxes, partition, reshare_policy) =
            (self.keeps_mailboxes, self.partition.clone(), self.reshare_policy);
        move |own_id| {
            let [mailboxes, sums] = [&all, &partition].map(|all| {
                let (holders, shares) = (all.keys().copied().collect(), all.get(&own_id).cloned());
                all.values().next().map(|any| PreviousMailboxes { layout: any.get_layout(), holders, shares })
            });
            let partition =
                reshare_policy.map(|reshare_policy| PreviousPartition { sums, reshare_policy, allows_addition: true });
            Destination {
                mailboxes,
                keeps_mailboxes,
                client_capacity,
                partition,
                first_row,
                first_line,
                spare_holder_count: 0,
            }
        }
    }

    /// Has two servers more than the code needs decode their rows, and returns the bodies that those hold.
    pub fn decode_bodies(&mut self, shuffled: &BTreeMap<ServerId, Shuffled>) -> Vec<Fp> {
        let (code, layout) = (self.code, shuffled.values().next().expect("the round has holders").0.body_layout);
        let create_encoder = |(&id, (own, _)): (&ServerId, &Shuffled)| {
            Some((
                id,
                RowEncoder::new(layout, own.shares.as_ref()?.bodies.clone(), code).expect("the bodies have the layout"),
            ))
        };
        let encoders = Vec::from_iter(shuffled.iter().filter_map(create_encoder));
        let decode_own_rows = |receiver| {
            let received = encoders.iter().map(|(id, encoder)| (*id, encoder.encode_shares(receiver))).collect();
            let rows = decode_rows(layout, (code, receiver), &received, self.threshold, &mut self.rng)
                .expect("the holders are a quorum");
            assert_eq!(rows.len() as u64, layout.get_row_count());
            (receiver, rows.concat())
        };
        let lanes = code.get_lanes();
        let shares = create_servers(0..lanes as u16 + 2).iter().map(decode_own_rows).collect();
        let elements = reconstruct_elements(&shares, lanes, lanes - 1).expect("code shares are consistent");
        code.extract_cells(&Matrix::from_vec(elements.len() / lanes, lanes, elements).transpose())
    }

    /// Asserts that exactly `messages` were published, and the real ones delivered, and commits the round. Returns the
    /// index of each among the new cells.
    pub fn commit_round(&mut self, shuffled: &BTreeMap<ServerId, Shuffled>, messages: &[Message]) -> Vec<usize> {
        let bodies = self.decode_bodies(shuffled);
        let layout = shuffled.values().next().expect("the round has holders").0.body_layout;
        let (bodies, lines) = bodies.split_at(layout.block_count * layout.block_size * BODY_ELEMENTS);
        let (mut indices, is_legacy) = (BTreeMap::new(), bodies[TAG_INDEX] == STAMP);
        for (index, body) in bodies.chunks(BODY_ELEMENTS).enumerate() {
            assert!(if is_legacy {
                body[TAG_INDEX] == STAMP
            } else {
                [body[MASK_INDEX], body[TAG_INDEX]] == [Fp::ZERO, Fp::ONE]
            });
            if body[CIPHERTEXT_ELEMENTS].iter().any(|&element| element != Fp::ZERO) {
                assert_eq!(indices.insert(&body[CIPHERTEXT_ELEMENTS], index), None, "a body is published twice");
            }
        }
        let mut entries = layout.lines.read_entries(lines);
        assert_eq!((indices.len(), entries.len()), (messages.len(), if is_legacy { 0 } else { messages.len() }));
        let indices = Vec::from_iter(messages.iter().map(|message| indices[&message.body[CIPHERTEXT_ELEMENTS]]));
        for (Message { body, recipient }, &index) in messages.iter().zip(&indices) {
            let position = Position::from_linear_index(self.row_count * COLUMN_COUNT as u64 + index as u64);
            let (mut sums, value) = (vec![Fp::ZERO; MAILBOX_ELEMENTS], position.to_element());
            if is_legacy {
                assert_eq!(bodies[index * BODY_ELEMENTS], body[0]);
                sums = legacy::convert_sums(&legacy::compute_power_sums(&[legacy::encode_position(position)]));
            } else {
                let entry_index =
                    entries.iter().position(|(.., entry)| entry.masked_position == value + body[MASK_INDEX]);
                let (_, sender, entry) = entries.swap_remove(entry_index.expect("each submission has an entry"));
                // The index of the submission is in its ciphertext.
                let id = create_submission_id(body[CIPHERTEXT_ELEMENTS.start].value() as usize);
                assert_eq!((sender, entry.tag), (id.client, body[TAG_INDEX]));
                add_cells(&mut sums, [CellTerm { id, value }].into_iter());
            }
            if let Some(recipient) = *recipient {
                add_assign(self.delivered.entry(recipient).or_insert_with(|| vec![Fp::ZERO; MAILBOX_ELEMENTS]), &sums);
            }
        }
        self.row_count += layout.get_row_count();
        self.line_count += u64::from(layout.lines.line_count);
        self.mailboxes =
            shuffled.iter().filter_map(|(&id, (own, _))| Some((id, own.shares.clone()?.mailboxes))).collect();
        verify_mailboxes(&self.mailboxes, self.parameters.client_capacity, &self.delivered);
        indices
    }

    /// Commits the round if enough servers hold its result. Returns those servers, or none.
    pub fn try_commit_round(&mut self, results: Results<Shuffled>, messages: &[Message]) -> ServerSet {
        let mut shuffled = get_successes(results);
        shuffled.retain(|_, (own, _)| own.shares.is_some());
        if shuffled.len() < 2 * self.threshold + self.lanes.product {
            return ServerSet::default();
        }
        self.commit_round(&shuffled, messages);
        shuffled.into_keys().collect()
    }

    /// Runs and commits a round in which no server may fail and no submission may be rejected.
    pub async fn run_round(&mut self, count: usize, real_count: usize) -> Vec<usize> {
        let messages = self.create_messages(count, real_count);
        let group = self.share_messages(&messages);
        let shuffled = unwrap_results(self.run_shuffle(&[group]).await);
        assert!(shuffled.values().all(|(_, rejections)| rejections.invalid.is_empty()));
        self.commit_round(&shuffled, &messages)
    }
}

/// Asserts that the stored `shares` and the replies from them have `client_count` mailboxes, which are zero unless `expected` has them.
pub fn verify_mailboxes(
    shares: &BTreeMap<ServerId, MailboxShares>,
    client_count: usize,
    expected: &BTreeMap<ClientId, Vec<Fp>>,
) {
    let layout = shares.values().next().expect("the mailboxes have holders").get_layout();
    let clients = (0..client_count as u32).map(ClientId);
    let open_mailboxes = |get_share: &dyn Fn(&MailboxShares, ClientId) -> Vec<Fp>| {
        let get_shares = |own| clients.clone().flat_map(|client| get_share(own, client)).collect();
        let shares = shares.iter().map(|(&id, own)| (id, get_shares(own))).collect();
        let elements =
            reconstruct_elements(&shares, layout.lanes, layout.degree).expect("mailbox shares are consistent");
        let mailboxes = elements.chunks(SumSet::All.count_rows(layout.lanes) * layout.lanes);
        Vec::from_iter(mailboxes.map(|sums| sums[..MAILBOX_ELEMENTS].to_vec()))
    };
    let stored = open_mailboxes(&|own, client| own.get_share(client).to_vec());
    let replies = open_mailboxes(&|own, client| own.compute_reply_share(client, SumSet::All));
    assert_eq!(stored.len(), client_count);
    for ((client, stored), reply) in clients.zip(stored).zip(replies) {
        let expected = expected.get(&client).cloned().unwrap_or(vec![Fp::ZERO; MAILBOX_ELEMENTS]);
        assert!(stored == expected && reply == expected, "the mailbox of client {client} is wrong");
    }
}

fn require_send<T: Send>(value: T) -> T {
    value
}
