//! Real fetches, a pseudorandom dropbox, and servers and gateways that answer them in memory.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use qpost_field::{Fp, Prf, get_party_point};
use qpost_protocol::admission::Endpoint;
use qpost_protocol::code::Code;
use qpost_protocol::epoch::{Epoch, KeyHolder};
use qpost_protocol::keys::{ExchangeKey, LinkKey, Secret, SigningKey};
use qpost_protocol::legacy::{get_page_length, read_entries};
use qpost_protocol::parameters::{BODY_ELEMENTS, COLUMN_COUNT, Parameters, get_input_lanes, get_threshold};
use qpost_protocol::poll::{FetchHeader, FetchSecrets, FetchShare, FetchUpload, FetchWidth, PollTarget, split_fetch};
use qpost_protocol::reply::{PaddedShares, PollFormat, PollOutcome, PollReply, Polled, pad_poll_share};
use qpost_protocol::table::{CommitLines, Entry, LineIndex, Page, PageGeometry, PageShape};
use qpost_protocol::window::{PageWindow, Window, intersect_rows};
use qpost_protocol::{ClientId, ServerId, ServerSet, SubmissionId};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::memory::MemoryNetwork;
use crate::poll::{
    FetchInputs, PlannedFetch, PollLimits, PollPlan, Readiness, RowSource, endorse_selectors, scan_windows,
    share_selectors,
};
use crate::{MpcError, Step};

/// They span the boundary of an index page in every code of these tests.
pub const STORED_ROWS: Range<u64> = 56_080..56_120;

/// Returns the long window that covers `rows` through a lagging range.
pub fn create_long_window(rows: Range<u64>) -> Window {
    Window { end: rows.end + 10_000, ..Window::default() }.with_lagging_rows(rows, 0)
}

/// The stored rows before this one are legacy rows. Each later commit has one row of bodies and one line.
const LEGACY_ROW_COUNT: u64 = 56_104;
const FIRST_LINE: u64 = 14;
const SENDER_COUNT: u32 = 400;

fn describe_commit(line: u64) -> CommitLines {
    CommitLines { first_line: line, line_count: 1, sender_count: SENDER_COUNT, first_round: 0 }
}

fn create_entry(sender: ClientId, line: u64) -> Entry {
    Entry { tag: Fp::new(1 + sender.0), masked_position: Fp::from_u64(line) }
}

/// Returns the index of the lines below `row_count`. Those before [`FIRST_LINE`] have no stored row.
fn create_line_index(row_count: u64) -> LineIndex {
    let mut index = LineIndex::default();
    let first_rows =
        (0..FIRST_LINE).map(|line| 2 * line).chain((LEGACY_ROW_COUNT..row_count.saturating_sub(1)).step_by(2));
    first_rows.for_each(|row| index.append_commit(row..row + 2, describe_commit(0)));
    index.legacy_row_count = LEGACY_ROW_COUNT.min(row_count);
    index
}

fn generate_cells(row: u64) -> Vec<Fp> {
    if row > LEGACY_ROW_COUNT && row % 2 == 1 {
        let line = FIRST_LINE + (row - LEGACY_ROW_COUNT) / 2;
        return describe_commit(line)
            .build_rows((0..SENDER_COUNT).map(ClientId).map(|sender| (0, sender, create_entry(sender, line))));
    }
    Prf::new(&[0; 32], &row.to_le_bytes()).take_elements(COLUMN_COUNT * BODY_ELEMENTS)
}

pub struct Fetch {
    epoch: Epoch,
    upload: FetchUpload,
    secrets: FetchSecrets,
    targets: [Option<PollTarget>; COLUMN_COUNT],
    /// Each key holder's share.
    pub shares: Vec<Option<FetchShare>>,
    /// What the gateway has received.
    pub replies: PaddedShares,
}

#[derive(Clone, Copy)]
pub enum RowFault {
    Missing(u64),
    Damaged(u64),
}

struct Store {
    code: Code,
    id: ServerId,
    fault: Option<RowFault>,
}

impl RowSource for Store {
    fn has_rows(&self, rows: Range<u64>) -> bool {
        !matches!(self.fault, Some(RowFault::Missing(row)) if rows.contains(&row))
    }

    fn read_rows(&self, rows: Range<u64>) -> Option<Vec<Fp>> {
        let has_fault =
            matches!(self.fault, Some(RowFault::Missing(row) | RowFault::Damaged(row)) if rows.contains(&row));
        // The rows after `STORED_ROWS` have zeros.
        let cells = Vec::from_iter(intersect_rows(&rows, &STORED_ROWS).flat_map(generate_cells));
        let encode_cells = || self.code.encode_cells(&cells, &[get_party_point(self.id.0)]).into_vec();
        let mut elements = if cells.is_empty() { Vec::new() } else { encode_cells() };
        elements.resize(rows.count() * self.code.get_row_elements(), Fp::ZERO);
        (!has_fault).then_some(elements)
    }
}

pub struct Scenario {
    pub epoch: Epoch,
    pub network: MemoryNetwork,
    pub participants: ServerSet,
    pub dealers: ServerSet,
    pub row_holders: Option<ServerSet>,
    pub rows: Range<u64>,
    pub row_faults: BTreeMap<ServerId, RowFault>,
    pub limits: PollLimits,
    pub fetches: Vec<Fetch>,
    keys: Vec<LinkKey>,
    rng: ChaCha20Rng,
}

impl Scenario {
    pub fn new(server_count: usize) -> Self {
        let (mut rng, threshold) = (ChaCha20Rng::seed_from_u64(1), get_threshold(server_count));
        let organizer = SigningKey::from_seed(&Secret::generate(&mut rng));
        let parameters = Parameters::derive_defaults(server_count, 5000, Duration::from_secs(60), 0);
        let (participants, key): (ServerSet, _) =
            ((0..server_count as u16).map(ServerId).collect(), ExchangeKey([0; 32]));
        let endpoint = Endpoint { address: String::new(), transport_key: key };
        let epoch = Epoch {
            holders: participants
                .iter()
                .map(|id| KeyHolder { id, endpoint: endpoint.clone(), epoch_key: key })
                .collect(),
            parameters: organizer.sign_value(organizer.get_verifying_key(), parameters).into(),
            code_lanes: Code::from_membership(server_count, threshold).get_lanes(),
            input_lanes: get_input_lanes(server_count, threshold),
            threshold,
            number: 0,
            first_round: 0,
            committee_coin: [0; 32],
            ancestry: Default::default(),
            rendezvous: None,
            announcers: Default::default(),
            is_v3: false,
        };
        let mut network = MemoryNetwork::new(1);
        network.set_configuration(move |config| config.member_count = server_count);
        Self {
            epoch,
            network,
            dealers: participants.clone(),
            participants,
            row_holders: None,
            rows: STORED_ROWS,
            row_faults: BTreeMap::new(),
            limits: PollLimits::without_budgets(true),
            fetches: Vec::new(),
            keys: (0..server_count).map(|_| LinkKey(Secret::generate(&mut rng))).collect(),
            rng,
        }
    }

    /// Has short and long fetches of every width, whose windows start and end in and beyond the dropbox.
    pub fn with_mixed_fetches(server_count: usize) -> Self {
        let mut scenario = Self::new(server_count);
        let windows = [
            Window::from_end(56_110),
            Window::from_end(56_200),
            create_long_window(0..56_120),
            Window { end: 56_081, ..Window::default() },
            Window::from_end(56_101).with_lagging_rows(30_000..56_101, 0),
        ];
        for (index, window) in windows.into_iter().enumerate() {
            scenario.add_fetch(FetchHeader {
                window,
                max_width: [FetchWidth::Whole, FetchWidth::Narrow, FetchWidth::Whole, FetchWidth::Half][index % 4],
                ..FetchHeader::default()
            });
        }
        scenario
    }

    /// Polls the first, the last and a random stored row of the window, an index page, its newest page, and a dummy.
    pub fn add_fetch(&mut self, mut header: FetchHeader) {
        let rows = intersect_rows(&(0..header.window.end), &STORED_ROWS);
        let mut cells = [rows.start, rows.end - 1, self.rng.random_range(rows.clone())].map(PollTarget::Cell);
        let (table, code) = (create_line_index(rows.end).get_extent(rows.start, 0), self.epoch.get_code());
        let long_line_count = table.line_count - table.first_line;
        header.window.pages = PageWindow { long_line_count, ..PageWindow::from_extent(&table, rows.start) };
        let mut pages =
            [rows.start, table.legacy_row_count - 1].map(|row| PollTarget::IndexPage(row / get_page_length(code)));
        let shape = if header.window.is_long() { PageShape::Long } else { PageShape::Short };
        if let Some(block) = PageGeometry::new(shape, code).get_blocks(&header.window.pages.get_lines()).next_back() {
            pages[0] = PollTarget::Page(Page { shape, block, slice: 1 });
        }
        // Half of the fetches poll a page of tags in place of the random row.
        let tag_blocks = PageGeometry::new(PageShape::Tags, code).get_blocks(&header.window.pages.get_lines());
        if let Some(block) = tag_blocks.last().filter(|_| matches!(cells[2], PollTarget::Cell(row) if row % 2 == 0)) {
            cells[2] = PollTarget::Page(Page { shape: PageShape::Tags, block, slice: 0 });
        }
        let targets = [Some(cells[0]), Some(pages[0]), None, Some(cells[1]), Some(pages[1]), Some(cells[2])];
        self.add_polls(
            1,
            header,
            std::array::from_fn(|column| targets[(column + column / targets.len()) % targets.len()]),
        );
    }

    pub fn add_polls(&mut self, round: u64, header: FetchHeader, targets: [Option<PollTarget>; COLUMN_COUNT]) {
        let (epoch, id) = (&self.epoch, SubmissionId { round, client: ClientId(self.fetches.len() as u32) });
        let (upload, secrets) = split_fetch(epoch, id, &self.keys, header, &targets, &mut self.rng);
        let open_part = |(index, key)| upload.get_part(epoch, id, index).open_part(epoch, id, index, key);
        let shares = self.keys.iter().enumerate().map(open_part).collect();
        self.fetches.push(Fetch {
            epoch: epoch.clone(),
            upload,
            secrets,
            targets,
            shares,
            replies: PaddedShares::new(),
        });
    }

    /// Runs one attempt, which the last participant leads, and gives the replies to the gateways.
    pub async fn answer_fetches(&mut self) -> BTreeMap<ServerId, Result<(), MpcError>> {
        let Self {
            epoch, network, participants, dealers, row_holders, rows, row_faults, limits, fetches, keys, ..
        } = self;
        let planned =
            Vec::from_iter(fetches.iter().map(|fetch| PlannedFetch::from_context(fetch.secrets.get_context())));
        let (leader, code) = (participants.iter().last().unwrap(), epoch.get_code());
        let results = network.run_attempt(participants, leader, epoch.threshold, async |session| {
            let id = session.config.own_id;
            let mut plan = PollPlan::new(&session.config, code, rows.clone(), planned.clone(), *limits);
            plan.lines = create_line_index(STORED_ROWS.end).into();
            let clients = Vec::from_iter(plan.fetches.iter().map(|fetch| fetch.id.client.0 as usize));
            let shares = clients.iter().map(|&client| fetches[client].shares[usize::from(id.0)].as_ref()).collect();
            let inputs = FetchInputs {
                holders: participants.clone(),
                dealers: dealers.intersection(participants),
                row_holders: row_holders.clone(),
                shares,
            };
            let selectors = share_selectors(session, &plan, inputs).await?;
            let (selectors, _) = endorse_selectors(session, selectors, Readiness::Ready).await?;
            Ok(clients.into_iter().zip(scan_windows(
                &plan,
                &selectors,
                &Store { code, id, fault: row_faults.get(&id).copied() },
            )))
        });
        let mut outcomes = BTreeMap::new();
        for (id, result) in results.await {
            outcomes.insert(id, result.as_ref().map(drop).map_err(Clone::clone));
            for (client, reply) in result.into_iter().flatten() {
                let Some(mut reply) = reply else { continue };
                pad_poll_share(
                    &keys[usize::from(id.0)],
                    fetches[client].secrets.get_context(),
                    PollFormat { is_whole: limits.is_whole, ..PollFormat::from_threshold(epoch.threshold) },
                    &mut reply,
                );
                fetches[client].replies.insert(id, reply);
            }
        }
        outcomes
    }

    /// Asserts that the gateway of fetch `index` sees only zero syndromes, and that its client reads every target.
    pub fn assert_read(&self, index: usize) {
        let Fetch { epoch, upload, secrets, targets, replies, .. } = &self.fetches[index];
        let (header, reply) = (
            upload.get_header(),
            PollReply::from_shares(
                epoch,
                upload,
                PollFormat { is_whole: self.limits.is_whole, ..PollFormat::from_threshold(self.epoch.threshold) },
                replies,
            ),
        );
        assert!(
            matches!(reply.outcome, PollOutcome::Decoded { wrong_count: 0, .. }),
            "fetch {index}: {:?}",
            reply.outcome
        );
        let (results, code) = (secrets.open_polls(epoch, &self.keys, &reply).unwrap(), self.epoch.get_code());
        for (column, (target, result)) in targets.iter().zip(results).enumerate() {
            let get_body = |row| generate_cells(row)[column * BODY_ELEMENTS..][..BODY_ELEMENTS].to_vec();
            let is_expected = match (*target, result) {
                (Some(PollTarget::Cell(row)), Some(Polled::Cell(body))) => body == get_body(row),
                (Some(PollTarget::Page(page)), Some(Polled::Page(cell))) => {
                    let geometry = PageGeometry::new(page.shape, code);
                    let lines = intersect_rows(&geometry.get_lines(page.block), &header.window.pages.get_lines());
                    geometry.iter_senders(page, column).all(|sender| {
                        let expected = lines
                            .clone()
                            .filter(|_| sender.0 < SENDER_COUNT)
                            .map(|line| create_entry(sender, line * u64::from(page.shape != PageShape::Tags)));
                        expected.eq(geometry.read_entries(sender, page.block, &cell, geometry.get_lines(page.block)))
                    })
                }
                (Some(PollTarget::IndexPage(page)), Some(Polled::Page(cell))) => {
                    let rows = page * get_page_length(code)..(page + 1) * get_page_length(code);
                    let expected =
                        intersect_rows(&rows, &header.window.pages.get_legacy_rows()).map(|row| (row, get_body(row)));
                    let entries =
                        read_entries(code, &cell, rows).into_iter().map(|entry| (entry.row, entry.tag, entry.stamp));
                    entries.eq(expected.map(|(row, body)| (row, body[0], body[BODY_ELEMENTS - 1])))
                }
                (target, result) => target.is_none() && result.is_none(),
            };
            assert!(is_expected, "fetch {index}, column {column}");
        }
    }

    /// Returns the bytes that all servers have sent in `step`.
    pub fn count_sent_bytes(&self, step: Step) -> u64 {
        self.network.get_sent_bytes().iter().filter(|((_, other), _)| *other == step).map(|(_, bytes)| bytes).sum()
    }

    pub fn assert_all_read(&self) {
        (0..self.fetches.len()).for_each(|index| self.assert_read(index));
    }

    /// Returns the fetches to which `server` has replied.
    pub fn list_answered_fetches(&self, server: u16) -> Vec<usize> {
        (0..self.fetches.len()).filter(|&index| self.fetches[index].replies.contains_key(&ServerId(server))).collect()
    }
}
