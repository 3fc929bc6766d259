//! Ten mock servers with shared state. They use the real connections and share encodings, and
//! reconstruct each request in the clear where real servers compute on shares.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use qpost_field::{Fp, Matrix, Prf, compute_interpolation_matrix, get_lane_points, get_party_point};
use qpost_net::{Credentials, InboundConnection, Mesh, Traffic};
use qpost_protocol::admission::{ClientAdmission, Endpoint, Order};
use qpost_protocol::chain::{ChainElement, ChainPosition, EpochCertificate, EpochProof, EpochStatement, SignerSet};
use qpost_protocol::codec::{decode, encode};
use qpost_protocol::confirmation::{CONFIRMED_SUBMISSION_COUNT, Confirmation, Outcome, get_cell_id};
use qpost_protocol::contact::list_replaced_clients;
use qpost_protocol::epoch::{Epoch, KeyHolder};
use qpost_protocol::keys::{ExchangeSecret, IdentitySeed, LinkKey, Secret, Signed};
use qpost_protocol::lineage::{Ancestry, RestartPermit, Start, StartCertificate, compute_keys_digest};
use qpost_protocol::mailbox::{CellTerm, MAILBOX_ELEMENTS, add_cells};
use qpost_protocol::parameters::{BODY_ELEMENTS, COLUMN_COUNT, CellLayout, Parameters, get_input_lanes};
use qpost_protocol::poll::{FetchUpload, list_gateways};
use qpost_protocol::position::Position;
use qpost_protocol::restart::StateId;
use qpost_protocol::revocation::{RevocationPermit, Target};
use qpost_protocol::submission::{EntryShare, SubmissionUpload, reconstruct_pieces};
use qpost_protocol::table::{MASK_INDEX, TAG_INDEX};
use qpost_protocol::wire::{
    Hello, MAX_REQUEST_BYTES, PublicStatus, Refusal, Request, Response, RetiredClients, ShareSource,
    compute_directory_digest,
};
use qpost_protocol::{ClientId, ClientSet, Round, ServerId, SubmissionId};
use qpost_runtime::Environment;
use qpost_simulation::find_mutation;
use rand::RngExt;
use tokio::sync::mpsc;

use super::fetches::OpenedFetch;
use crate::testing::{get_network, get_organizer_key};

const SERVER_COUNT: u16 = 10;

/// What goes wrong with the requests of one round.
#[derive(Clone, Copy, PartialEq)]
pub enum Fault {
    Refuse(Refusal),
    LoseSubmissions,
    /// The gateway sends the members no share.
    DropUploads,
    /// The gateway sends no response to a fetch.
    DropFetches,
    /// The gateway sends shares only to the members that suffice to save a submission.
    SkipMembers,
    DropPollReplies,
    DropSecondParts,
    /// The gateway sends an authentic partition in place of the total of a mailbox.
    OnlyPartitions,

    /// Another copy of each client uses the same gateway and another committee, and its dummy is the committed cell.
    OtherCopy,
    /// The same, but the other copy uses another gateway.
    UnreportedCopy,
    /// The gateway alters both replies.
    CorruptReplies,
    /// One server authenticates wrong shares of both replies.
    LyingServer,
}

/// A request or a reply, as its server observes it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Observation {
    pub unix_millis: u64,
    pub server: ServerId,
    pub byte_count: usize,
    pub description: String,
}

type Outlet = mpsc::UnboundedSender<Response>;

struct Fetch {
    epoch: u64,
    upload: FetchUpload,
    gateway: ServerId,
    outlet: Outlet,
}

/// A `Submit` that waits for its gateway's share.
struct WaitingSubmit {
    server: ServerId,
    request: Request,
    outlet: Outlet,
}

pub struct Servers {
    pub epochs: Vec<Epoch>,
    pub directory: Vec<ClientAdmission>,
    /// The admissions in one response.
    pub page_length: usize,
    /// The time that each page takes.
    pub page_delay: Duration,
    /// The clients that servers falsely call retired.
    pub falsely_retired: ClientSet,
    /// The first servers, which call no client retired.
    pub concealing_server_count: u16,
    pub revoked: ClientSet,
    /// The revoked clients that are not admitted. Their orders follow those of `revoked`.
    pub revoked_targets: Vec<Target<ClientId>>,
    /// Unless empty, the ledger's orders for clients. Servers 0 and 1 send them in reverse.
    pub client_orders: Vec<Signed<Order>>,
    /// The directory whose pages servers 0 and 1 send instead of `directory`.
    pub forged_directory: Option<Vec<ClientAdmission>>,
    /// The mailboxes that servers do not admit.
    pub refused: ClientSet,
    /// The other servers do not listen after the next start.
    pub listener_count: u16,
    /// Whether a second or late submission of one client and round is refused. Otherwise it fails the test.
    pub expects_repeats: bool,
    /// The clients that servers report as revoked, under their own signatures, instead of `revoked`.
    pub forged_revoked: Option<ClientSet>,
    /// The `directory_length` of every status.
    pub forged_directory_length: Option<u32>,
    /// The clients that each server reports as revoked by an online key, instead of `revoked`. With `None` it refuses.
    pub online_revoked: BTreeMap<ServerId, Option<ClientSet>>,
    pub faults: BTreeMap<Round, Fault>,
    /// The status that acknowledgements carry instead of the true one.
    pub forged_status: Option<PublicStatus>,
    /// The `first_row` of every status.
    pub claimed_first_row: u64,
    /// The round of the statement that servers send instead of a current one.
    pub statement_round: Option<Round>,
    pub observations: BTreeMap<ClientId, Vec<Observation>>,
    /// Every frame that a client has sent, without a description.
    pub frames: BTreeMap<ClientId, Vec<Observation>>,
    pub outcomes: BTreeMap<SubmissionId, Outcome>,
    cell_ids: BTreeMap<SubmissionId, Fp>,
    pub mailboxes: BTreeMap<ClientId, Vec<CellTerm>>,
    /// Each row has its bodies, and then the entries of the line with its number, by sender.
    pub rows: Vec<Vec<Vec<Fp>>>,
    /// The row of the latest reset of the mailboxes.
    pub mailbox_first_row: u64,
    pub first_retained_row: u64,
    /// The lineage of the next epoch.
    pub ancestry: Ancestry,
    /// The probability that a response is replaced by a mutation that still decodes.
    pub mutation_probability: f64,
    /// The submission and the recipient of each published cell.
    pub kept_cells: Vec<(SubmissionId, ClientId)>,
    pub submissions: BTreeMap<SubmissionId, (u64, Vec<(ServerId, EntryShare)>)>,
    fetches: Vec<(SubmissionId, Fetch)>,
    /// The second parts of replies, which wait for the next deadline.
    second_parts: Vec<(Outlet, Response)>,
    /// By fetch and gateway.
    mailbox_remainders: BTreeMap<(SubmissionId, ServerId), qpost_field::Elements>,
    uploads: BTreeMap<SubmissionId, SubmissionUpload>,
    waiting_submits: BTreeMap<SubmissionId, Vec<WaitingSubmit>>,
}

fn get_seed(server: u16) -> IdentitySeed {
    IdentitySeed(Secret::from_bytes([3; 32]).derive_secret("server", &server))
}

pub fn sign_reinstatement(id: ClientId) -> Signed<Order> {
    let order = Order::ReinstateClient(Target { id, name: format!("client{}", id.0) }, 1);
    get_organizer_key().sign_value(get_network(), order)
}

pub fn sign_online_revocation(id: ClientId) -> Signed<Order> {
    let key = get_seed(SERVER_COUNT).get_signing_key();
    let permit = RevocationPermit { key: key.get_verifying_key(), expiry_unix_millis: u64::MAX, max_order_count: 100 };
    let permit = get_organizer_key().sign_value(get_network(), permit);
    key.sign_value(
        get_network(),
        Order::RevokeClientGrant(Target { id, name: format!("client{}", id.0) }, Some(permit)),
    )
}

/// Odd servers keep their epoch key.
fn get_epoch_secret(server: u16, epoch: u64) -> ExchangeSecret {
    ExchangeSecret(get_seed(server).0.derive_secret("epoch", &if server % 2 == 1 { 0 } else { epoch }))
}

pub fn get_endpoint(server: u16) -> Endpoint {
    Endpoint {
        address: format!("servers:{}", 7000 + server),
        transport_key: get_seed(server).get_transport_secret().get_public_key(),
    }
}

pub fn create_epoch(number: u64, parameters: Parameters) -> Epoch {
    let create_holder = |id| KeyHolder {
        id: ServerId(id),
        endpoint: get_endpoint(id),
        epoch_key: get_epoch_secret(id, number).get_public_key(),
    };
    Epoch {
        number,
        first_round: 0,
        parameters: get_organizer_key().sign_value(get_network(), parameters).into(),
        threshold: 2,
        input_lanes: get_input_lanes(SERVER_COUNT.into(), 2),
        code_lanes: 1,
        holders: (0..SERVER_COUNT).map(create_holder).collect(),
        committee_coin: [number as u8; 32],
        ancestry: Default::default(),
        rendezvous: None,
        announcers: Default::default(),
        is_v3: false,
    }
}

/// The organizer's key is also the activation key.
fn sign_root(signers: SignerSet) -> ChainElement {
    let (key, network, lineage) = (get_organizer_key(), get_network(), signers.position.generation);
    if lineage == 0 {
        return ChainElement::Root(key.sign_value(network, signers));
    }
    let permit = RestartPermit {
        first_lineage: lineage,
        order_digest: [0; 32],
        keys_digest: compute_keys_digest(&signers.keys),
        threshold: signers.threshold,
        serial: 0,
        activation_key: network,
        transport_key: get_endpoint(0).transport_key,
        expiry_unix_millis: 0,
    };
    let start =
        Start { lineage, base: StateId { lineage: 0, height: 0, digest: [0; 32] }, are_submissions_rejected: false };
    let message = start.compute_message(network, &permit);
    let signatures = (0..SERVER_COUNT).map(|id| Some(get_seed(id).get_signing_key().sign_bytes(&message))).collect();
    let activation = (&key.sign_value(network, permit), &key);
    ChainElement::Start(Box::new(StartCertificate::activate_start(
        network,
        activation,
        start,
        &signers.keys,
        signatures,
    )))
}

/// Returns a proof of `epoch` that the first `signer_count` founders have signed in `round`.
pub fn prove_epoch(epoch: &Epoch, round: Round, signer_count: u16) -> EpochProof {
    let position = ChainPosition { generation: epoch.ancestry.lineage, index: 0 };
    let keys = (0..SERVER_COUNT).map(|id| get_seed(id).get_signing_key().get_verifying_key()).collect();
    let signers = SignerSet { position, threshold: 2, keys };
    let (height, epoch_digest) = (epoch.number + round, epoch.compute_digest());
    let statement = EpochStatement { height, round, epoch_digest, state_digest: [0; 32], successor_digest: None };
    let message = signers.compute_message(get_network(), &statement);
    let sign = |id| (id < signer_count).then(|| get_seed(id).get_signing_key().sign_bytes(&message));
    EpochProof {
        elements: vec![sign_root(signers)],
        certificate: Some(EpochCertificate { statement, signatures: (0..SERVER_COUNT).map(sign).collect() }),
        epoch: Some(epoch.clone()),
    }
}

/// Returns the secrets of one share per server, in element order.
pub fn reconstruct_elements(shares: Vec<Vec<Fp>>, lanes: usize, first_lane: usize) -> Vec<Fp> {
    let points: Vec<Fp> = (0..SERVER_COUNT).map(get_party_point).collect();
    let shares = Matrix::from_vec(shares.len(), shares[0].len(), shares.concat());
    compute_interpolation_matrix(&points, &get_lane_points(first_lane + lanes)[first_lane..])
        .multiply(&shares)
        .transpose()
        .into_vec()
}

fn find_digit(one_hot: &[Fp]) -> (usize, Fp) {
    one_hot.iter().copied().enumerate().find(|&(_, element)| element != Fp::ZERO).unwrap()
}

impl Servers {
    pub fn new(parameters: Parameters, directory: Vec<ClientAdmission>) -> Self {
        let (revoked, faults, observations, outcomes, mailboxes, rows, submissions, fetches) = Default::default();
        let kept_cells = Vec::new();
        let epochs = vec![create_epoch(0, parameters)];
        Self {
            refused: ClientSet::default(),
            listener_count: SERVER_COUNT,
            mailbox_first_row: 0,
            first_retained_row: 0,
            ancestry: Ancestry::default(),
            epochs,
            directory,
            revoked,
            faults,
            revoked_targets: Vec::new(),
            client_orders: Vec::new(),
            forged_directory: None,
            forged_revoked: None,
            forged_directory_length: None,
            online_revoked: BTreeMap::new(),
            page_length: 2,
            page_delay: Duration::ZERO,
            falsely_retired: ClientSet::default(),
            concealing_server_count: 0,
            expects_repeats: false,
            forged_status: None,
            claimed_first_row: 0,
            statement_round: None,
            observations,
            frames: BTreeMap::new(),
            outcomes,
            cell_ids: BTreeMap::new(),
            mailboxes,
            rows,
            mutation_probability: 0.0,
            kept_cells,
            submissions,
            fetches,
            second_parts: Vec::new(),
            mailbox_remainders: BTreeMap::new(),
            uploads: BTreeMap::new(),
            waiting_submits: BTreeMap::new(),
        }
    }

    pub fn start_epoch(&mut self) {
        let epoch = create_epoch(self.epochs.len() as u64, self.get_parameters());
        self.epochs.push(Epoch { ancestry: self.ancestry.clone(), ..epoch });
    }

    /// Starts a lineage that writes the rows from `row_count` on.
    pub fn start_lineage(&mut self, row_count: usize) {
        self.ancestry.lineage = self.epochs.len() as u64;
        self.ancestry.row_writers.start_lineage(self.ancestry.lineage, row_count as u64);
        self.start_epoch();
    }

    fn check_injected_refusal(&self, round: Round) -> Result<(), Refusal> {
        if let Some(&Fault::Refuse(refusal)) = self.faults.get(&round) { Err(refusal) } else { Ok(()) }
    }

    pub fn get_parameters(&self) -> Parameters {
        self.epochs[0].parameters.value.clone()
    }

    fn derive_link_keys(&self, client: ClientId, epoch: u64) -> Vec<LinkKey> {
        let key = self.directory.iter().find(|admission| admission.get_id() == client).unwrap().keys.value.link_key;
        (0..SERVER_COUNT)
            .map(|id| LinkKey::derive_key(&get_epoch_secret(id, epoch), &key, client, ServerId(id)))
            .collect()
    }

    fn handle_frame(&mut self, server: ServerId, client: ClientId, frame: &[u8], unix_millis: u64, outlet: &Outlet) {
        let request = decode(frame).unwrap();
        let description = match &request {
            Request::Submit { epoch, round, choice, .. } => Some(format!("submit {epoch} {round} {choice}")),
            Request::Relay { epoch, round, choice, .. } => Some(format!("relay {epoch} {round} {choice}")),
            Request::Fetch { epoch, round, upload } => Some(format!("fetch {epoch} {round} {:?}", upload.get_header())),
            _ => None,
        };
        let observation = Observation { unix_millis, server, byte_count: frame.len(), description: String::new() };
        if let Some(description) = description {
            self.observations.entry(client).or_default().push(Observation { description, ..observation });
        }
        self.frames.entry(client).or_default().push(observation);
        self.handle_request(server, client, request, unix_millis, outlet);
    }

    fn handle_request(
        &mut self,
        server: ServerId,
        client: ClientId,
        request: Request,
        unix_millis: u64,
        outlet: &Outlet,
    ) {
        let status = PublicStatus {
            unix_millis,
            epoch: self.epochs.len() as u64 - 1,
            first_row: self.claimed_first_row,
            row_count: self.rows.len() as u64,
            retention_rounds: self.get_parameters().retention_rounds,
            directory_length: self.forged_directory_length.unwrap_or(self.directory.len() as u32),
            revoked_count: (self.forged_revoked.as_ref().unwrap_or(&self.revoked).len()
                + self.revoked_targets.len()
                + self.client_orders.len()) as u32,
        };
        let directory = self.forged_directory.as_ref().filter(|_| server.0 < 2).unwrap_or(&self.directory);
        let response = match request.clone() {
            Request::Relay { round, upload, .. } => {
                let id = SubmissionId { round, client };
                if self.faults.get(&round) != Some(&Fault::DropUploads) {
                    self.uploads.entry(id).or_insert(upload);
                    for WaitingSubmit { server, request, outlet } in
                        self.waiting_submits.remove(&id).unwrap_or_default()
                    {
                        self.handle_request(server, client, request, unix_millis, &outlet);
                    }
                }
                return;
            }
            Request::Submit { epoch, round, share, .. } => {
                let id = SubmissionId { round, client };
                let (share, grade) = match share {
                    ShareSource::Attached(share) => (share, 1),
                    ShareSource::Relayed(digest) => {
                        let epoch = &self.epochs[epoch as usize];
                        let find_share = |upload: &SubmissionUpload| {
                            let indices = 0..epoch.get_save_rule().get_max_grade();
                            let digests = upload.encode_graded_shares(epoch, &[server], indices)[0]
                                .compute_digests(epoch.number, id);
                            let (_, grade) = digests.into_iter().zip(1..).find(|&(own, _)| own == digest)?;
                            Some((upload.encode_shares(epoch, id, &[server]).remove(0), grade))
                        };
                        let is_skipped = self.faults.get(&round) == Some(&Fault::SkipMembers) && server.0 >= 7;
                        let Some(share) = self.uploads.get(&id).filter(|_| !is_skipped).and_then(find_share) else {
                            let waiting = WaitingSubmit { server, request, outlet: outlet.clone() };
                            return self.waiting_submits.entry(id).or_default().push(waiting);
                        };
                        share
                    }
                };
                let (result, status) = match self.forged_status {
                    Some(status) => (self.check_injected_refusal(round), status),
                    None => (
                        self.accept_submission(server, SubmissionId { round, client }, epoch, share, unix_millis),
                        status,
                    ),
                };
                Response::Acknowledgement { round, result, grade, status }
            }
            Request::Fetch { epoch, round, upload } => {
                assert!(list_gateways(&self.epochs[epoch as usize], SubmissionId { round, client }).contains(&server));
                assert!(upload.is_well_formed(&self.epochs[epoch as usize], SubmissionId { round, client }));
                if self.faults.get(&round) == Some(&Fault::OtherCopy) {
                    let _ = outlet.send(Response::Refused(Refusal::OverQuota));
                }
                if self.faults.get(&round) != Some(&Fault::DropFetches) {
                    let fetch = Fetch { epoch, upload, gateway: server, outlet: outlet.clone() };
                    self.fetches.push((SubmissionId { round, client }, fetch));
                }
                return;
            }
            Request::GetMailboxRemainder { round, reply_id } => {
                let values = self.mailbox_remainders.remove(&(SubmissionId { round, client }, server)).unwrap();
                Response::MailboxRemainder { round, reply_id, values }
            }
            Request::GetEpoch { .. } => {
                let round = self.statement_round.unwrap_or(self.get_parameters().get_round_at(unix_millis));
                Response::Epoch { proof: Box::new(prove_epoch(&self.epochs[status.epoch as usize], round, 7)), status }
            }
            Request::GetStatus { round } => Response::Status { round, status: self.forged_status.unwrap_or(status) },
            Request::GetDirectory { start_index } => {
                let admissions = directory.iter().skip(start_index as usize).take(self.page_length).cloned().collect();
                Response::Directory { start_index, admissions }
            }
            Request::GetRetiredClients => {
                let ids = list_replaced_clients(directory.iter()).union(&self.revoked).union(&self.falsely_retired);
                Response::RetiredClients(RetiredClients {
                    ids: if server.0 < self.concealing_server_count { ClientSet::default() } else { ids },
                    directory_length: status.directory_length,
                    revoked_count: status.revoked_count,
                })
            }
            Request::GetDirectoryDigest { generation, start_index, length } => {
                let page = directory.get(start_index as usize..(start_index + length) as usize);
                match page.filter(|_| generation == self.ancestry.lineage) {
                    Some(page) => Response::DirectoryDigest(compute_directory_digest(page)),
                    None => Response::Refused(Refusal::Unavailable),
                }
            }
            Request::GetRevocations { start_index } if self.online_revoked.contains_key(&server) => {
                match &self.online_revoked[&server] {
                    Some(revoked) => Response::Revocations(
                        revoked.iter().skip(start_index as usize).map(sign_online_revocation).collect(),
                    ),
                    None => Response::Refused(Refusal::OverQuota),
                }
            }
            Request::GetRevocations { start_index } if !self.client_orders.is_empty() => {
                let orders = self.client_orders.iter().skip(start_index as usize).cloned();
                Response::Revocations(if server.0 < 2 { orders.rev().collect() } else { orders.collect() })
            }
            Request::GetRevocations { start_index } => {
                let (signer, revoked) = match &self.forged_revoked {
                    Some(forged) => (get_seed(server.0).get_signing_key(), forged),
                    None => (get_organizer_key(), &self.revoked),
                };
                let grant_orders =
                    self.revoked_targets.iter().map(|target| Order::RevokeClientGrant(target.clone(), None));
                let orders = revoked.iter().map(Order::RevokeClient).chain(grant_orders);
                let orders = orders.map(|order| signer.sign_value(get_network(), order));
                Response::Revocations(orders.skip(start_index as usize).collect())
            }
            _ => panic!("a client sent a server's request"),
        };
        let _ = outlet.send(response);
    }

    fn accept_submission(
        &mut self,
        server: ServerId,
        id: SubmissionId,
        epoch: u64,
        share: EntryShare,
        unix_millis: u64,
    ) -> Result<(), Refusal> {
        self.check_injected_refusal(id.round)?;
        if id.round.abs_diff(self.get_parameters().get_round_at(unix_millis)) > 1 {
            return Err(Refusal::WrongRound);
        }
        if self.expects_repeats && self.outcomes.get(&id).is_some_and(|&outcome| outcome != Outcome::Pending) {
            return Err(Refusal::WrongRound);
        }
        assert_eq!(*self.outcomes.entry(id).or_insert(Outcome::Pending), Outcome::Pending);
        let (_, shares) = self.submissions.entry(id).or_insert((epoch, Vec::new()));
        match shares.iter().find(|(member, _)| *member == server) {
            Some((_, earlier)) if *earlier != share && self.expects_repeats => return Err(Refusal::OverQuota),
            Some((_, earlier)) => assert_eq!(*earlier, share, "a client submitted twice in a round"),
            None => shares.push((server, share)),
        }
        Ok(())
    }

    /// Returns the cell and its identifier.
    fn reconstruct_cell(
        &self,
        id: SubmissionId,
        epoch: &Epoch,
        shares: &[(ServerId, EntryShare)],
    ) -> Option<(Vec<Fp>, Fp)> {
        let reconstruct_share = |(index, key): (usize, LinkKey)| {
            let pieces: Vec<_> =
                shares.iter().map(|(member, share)| (*member, share.get_piece(epoch, id, index))).collect();
            reconstruct_pieces(
                epoch,
                id,
                index,
                &key,
                &pieces.iter().map(|(member, piece)| (*member, &piece[..])).collect::<Vec<_>>(),
                || true,
                &mut 0,
            )
        };
        let shares = self.derive_link_keys(id.client, epoch.number).into_iter().enumerate().map(reconstruct_share);
        let shares = shares.collect::<Option<Vec<_>>>()?;
        let cell_id = get_cell_id(&shares[0].nonce);
        Some((
            reconstruct_elements(shares.into_iter().map(|share| share.elements).collect(), epoch.input_lanes, 0),
            cell_id,
        ))
    }

    /// Publishes the cells of `round` and earlier in one row, and answers the fetches.
    fn commit_round(&mut self, round: Round) {
        let (parameters, row) = (self.get_parameters(), self.rows.len() as u64);
        let layout = parameters.get_cell_layout();
        let mut bodies = generate_fillers(row);
        for (id, (epoch, shares)) in self.submissions.extract_if(.., |id, _| id.round <= round).collect::<Vec<_>>() {
            let cell = self.reconstruct_cell(id, &self.epochs[epoch as usize], &shares);
            let cell = cell.filter(|_| self.faults.get(&id.round) != Some(&Fault::LoseSubmissions));
            self.outcomes.insert(id, if cell.is_some() { Outcome::Delivered } else { Outcome::Lost });
            let Some((cell, cell_id)) =
                cell.filter(|_| !matches!(self.faults.get(&id.round), Some(Fault::OtherCopy | Fault::UnreportedCopy)))
            else {
                continue;
            };
            self.cell_ids.insert(id, cell_id);
            let column = (id.client.0 as usize + 5 * row as usize) % COLUMN_COUNT;
            let value = Position { row, column }.to_element();
            bodies[column] = [&[Fp::ZERO], &cell[MASK_INDEX + 1..TAG_INDEX], &[Fp::ONE]].concat();
            bodies[COLUMN_COUNT].as_chunks_mut().0[id.client.0 as usize] = [cell[TAG_INDEX], value + cell[MASK_INDEX]];
            if cell[CellLayout::FLAG_INDEX] != Fp::ONE {
                continue;
            }
            let [(high, _), (low, _)] =
                [CellLayout::HIGH_DIGIT_INDEX, layout.get_low_digit_index()].map(|start| find_digit(&cell[start..]));
            let recipient = ClientId(qpost_protocol::cell::combine_digits(high, low) as u32);
            self.kept_cells.push((id, recipient));
            self.mailboxes.entry(recipient).or_default().push(CellTerm { id, value });
        }
        self.rows.push(bodies);
        for (id, fetch) in self.fetches.extract_if(.., |(id, _)| id.round <= round).collect::<Vec<_>>() {
            self.answer_fetch(id, fetch);
        }
    }

    fn answer_fetch(&mut self, id: SubmissionId, Fetch { epoch, upload, gateway, outlet }: Fetch) {
        let (round, fault, has_polls) =
            (id.round, self.faults.get(&id.round).copied(), !upload.get_header().is_mailbox_only);
        let fetch =
            OpenedFetch::new(&self.epochs[epoch as usize], id, self.derive_link_keys(id.client, epoch), upload, fault);
        let mut sums = vec![Fp::ZERO; MAILBOX_ELEMENTS];
        add_cells(&mut sums, self.mailboxes.get(&id.client).into_iter().flatten().copied());
        let delivered = (self.outcomes.iter())
            .filter(|&(other, &outcome)| other.client == id.client && outcome == Outcome::Delivered)
            .map(|(other, _)| other.round..other.round + 1)
            .collect::<Vec<_>>();
        let latest = &delivered[delivered.len().saturating_sub(CONFIRMED_SUBMISSION_COUNT)..];
        // Another copy's cell has the identifier 1.
        let find_cell_id = |round| self.cell_ids.get(&SubmissionId { round, ..id }).copied().unwrap_or(Fp::ONE);
        let confirmation = Confirmation::new(round, round + 1, latest).with_cell_ids(round, find_cell_id);
        let mut reply = fetch.build_mailbox_reply(&sums, self, confirmation);
        self.mailbox_remainders.extend(reply.remainder.take().map(|values| ((id, gateway), values)));
        let mut responses = vec![Response::Mailbox { round, reply }];
        if fault != Some(Fault::DropPollReplies) && has_polls {
            let mut reply = fetch.build_poll_reply(&self.rows);
            let second_part = reply.second_part.take().filter(|_| fault != Some(Fault::DropSecondParts));
            responses.push(Response::Polls { round, reply });
            self.second_parts
                .extend(second_part.map(|values| (outlet.clone(), Response::SecondPart { round, values })));
        }
        for response in responses {
            let (byte_count, description) = (encode(&response).len(), format!("reply {round}"));
            let observation = Observation { unix_millis: 0, server: gateway, byte_count, description };
            self.observations.entry(id.client).or_default().push(observation);
            let _ = outlet.send(response);
        }
    }

    /// Returns the submission rounds of the published cells from client `from` to client `to`.
    pub fn list_cell_rounds(&self, from: u32, to: u32) -> Vec<Round> {
        let cells = self.kept_cells.iter().filter(|(id, recipient)| (id.client.0, recipient.0) == (from, to));
        cells.map(|(id, _)| id.round).collect()
    }

    /// Publishes `row_count` rows of random cells, and delivers all of them to `recipient`. Each column has its own sender.
    pub fn deliver_junk(&mut self, row_count: usize, recipient: Option<ClientId>) {
        for row in (self.rows.len() as u64..).take(row_count) {
            self.rows.push(generate_fillers(row));
            let elements = (0..COLUMN_COUNT).map(|column| CellTerm {
                id: SubmissionId { round: row, client: ClientId(SENDER_COUNT - 1 - column as u32) },
                value: Position { row, column }.to_element(),
            });
            recipient
                .iter()
                .for_each(|&recipient| self.mailboxes.entry(recipient).or_default().extend(elements.clone()));
        }
    }
}

/// The senders that a line has.
pub const SENDER_COUNT: u32 = 336;

fn generate_fillers(row: u64) -> Vec<Vec<Fp>> {
    let mut fillers = Prf::new(&[4; 32], &row.to_le_bytes());
    (0..=COLUMN_COUNT).map(|_| fillers.take_elements(BODY_ELEMENTS)).collect()
}

/// Listens on every server's port, and commits each round at 0.3 of the next.
pub async fn run_servers(environment: Environment, servers: Arc<Mutex<Servers>>) -> std::io::Result<()> {
    let listener_count = servers.lock().listener_count;
    for id in 0..listener_count {
        let credentials = Credentials { network: get_network(), secret: get_seed(id).get_transport_secret() };
        let (address, handler) = (get_endpoint(id).address, Arc::new(|_, _, _| {}));
        let (mesh, mut inbound_queue) =
            Mesh::start(&environment, credentials, ServerId(id), &address, handler, Traffic::new()).await?;
        let (environment, servers) = (environment.clone(), servers.clone());
        tokio::spawn(async move {
            let _mesh = mesh;
            while let Some(inbound) = inbound_queue.recv().await {
                tokio::spawn(serve_connection(environment.clone(), servers.clone(), ServerId(id), inbound));
            }
        });
    }
    let parameters = servers.lock().get_parameters();
    for round in parameters.get_round_at(environment.clock.get_unix_millis()).. {
        environment.clock.sleep_until(parameters.get_round_time(round, 1.0)).await;
        servers.lock().second_parts.drain(..).for_each(|(outlet, response)| _ = outlet.send(response));
        environment.clock.sleep_until(parameters.get_round_time(round + 1, 0.3)).await;
        servers.lock().commit_round(round);
    }
    Ok(())
}

async fn serve_connection(
    environment: Environment,
    servers: Arc<Mutex<Servers>>,
    server: ServerId,
    inbound: InboundConnection,
) {
    let client = match decode(&inbound.hello).unwrap() {
        Hello::Client(client) if servers.lock().directory.iter().all(|known| known.get_id() != client) => return,
        Hello::Client(client) => client,
        Hello::JoiningClient(admission) if servers.lock().refused.contains(admission.get_id()) => return,
        Hello::JoiningClient(admission) => {
            let (id, directory) = (admission.get_id(), &mut servers.lock().directory);
            if !directory.contains(&admission) {
                directory.push(*admission);
            }
            id
        }
        Hello::Orders(_) => return,
        _ => panic!("a client sent a hello of another kind"),
    };
    let ((mut sender, mut receiver), (outlet, mut responses)) = (inbound.connection.split(), mpsc::unbounded_channel());
    let (shared_servers, mut rng) = (servers.clone(), environment.entropy.create_rng());
    let mut encode_response = move |response: Response| {
        let (frame, is_mutated) = (encode(&response), rng.random_bool(shared_servers.lock().mutation_probability));
        let is_decodable = |frame: &[u8]| decode::<Response>(frame).is_ok();
        is_mutated.then(|| find_mutation(&mut rng, &frame, is_decodable)).flatten().unwrap_or(frame)
    };
    tokio::spawn(async move {
        while let Some(response) = responses.recv().await
            && sender.send_frame(&encode_response(response)).await.is_ok()
        {}
    });
    while let Ok(frame) = receiver.receive_frame(MAX_REQUEST_BYTES).await {
        let page_delay = servers.lock().page_delay;
        if !page_delay.is_zero() && matches!(decode(&frame), Ok(Request::GetDirectory { .. })) {
            tokio::time::sleep(page_delay).await;
        }
        servers.lock().handle_frame(server, client, &frame, environment.clock.get_unix_millis(), &outlet);
    }
}
