//! The servers, the dropbox and the byte counters that all designs use.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use qpost_field::{Fp, Matrix, add_scaled, get_party_point};
use qpost_mpc::memory::{MemoryChannel, MemoryNetwork};
use qpost_mpc::{MpcError, Session};
use qpost_protocol::admission::Endpoint;
use qpost_protocol::code::Code;
use qpost_protocol::epoch::{Epoch, KeyHolder};
use qpost_protocol::keys::{ExchangeKey, LinkKey, Secret, SigningKey};
use qpost_protocol::parameters::{BODY_ELEMENTS, COLUMN_COUNT, Parameters, get_input_lanes, get_threshold};
use qpost_protocol::poll::{FetchScheme, FetchWidth};
use qpost_protocol::selector::get_entry_pair;
use qpost_protocol::{ServerId, ServerSet};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use super::traffic::Fetch;

/// Returns the size of `element_count` elements of 31 bits.
pub(super) fn count_dense_bytes(element_count: usize) -> usize {
    (31 * element_count).div_ceil(8)
}

#[derive(Default)]
pub(super) struct Counters {
    /// What all servers have sent to each other outside the joint computation.
    pub bytes_by_step: BTreeMap<&'static str, u64>,
    pub upload_sizes: Vec<usize>,
    pub reply_sizes: Vec<usize>,
    pub verified_cell_count: usize,
}

impl Counters {
    pub fn add_bytes(&mut self, step: &'static str, byte_count: usize) {
        *self.bytes_by_step.entry(step).or_default() += byte_count as u64;
    }

    /// Adds the shares of one reply that a quorum and the spare servers send straight to its gateway.
    pub fn add_reply_shares(&mut self, scheme: &FetchScheme) {
        let sender_count = scheme.get_reply_quorum(FetchWidth::Whole) + scheme.get_spare_share_count();
        self.add_bytes(
            "poll return",
            sender_count * count_dense_bytes(scheme.get_reply_share_length(FetchWidth::Whole)),
        );
    }
}

pub(super) struct Network {
    pub epoch: Epoch,
    pub scheme: FetchScheme,
    pub servers: ServerSet,
    pub points: Vec<Fp>,
    /// The key of each server, which all clients use.
    pub keys: Vec<LinkKey>,
    pub channels: MemoryNetwork,
    pub counters: Counters,
    pub rng: ChaCha20Rng,
    /// The concatenated bodies of each row that is not zero.
    rows: BTreeMap<u64, Vec<Fp>>,
}

impl Network {
    pub fn new(server_count: u16, client_count: usize, seed: u64) -> Self {
        let (mut rng, servers) =
            (ChaCha20Rng::seed_from_u64(seed), ServerSet::from_iter((0..server_count).map(ServerId)));
        let (count, threshold, key) = (servers.len(), get_threshold(servers.len()), ExchangeKey([0; 32]));
        let create_holder =
            |id| KeyHolder { id, endpoint: Endpoint { address: String::new(), transport_key: key }, epoch_key: key };
        let organizer = SigningKey::from_seed(&Secret::generate(&mut rng));
        let epoch = Epoch {
            number: 0,
            first_round: 0,
            threshold,
            committee_coin: [0; 32],
            ancestry: Default::default(),
            rendezvous: None,
            announcers: Default::default(),
            is_v3: false,
            input_lanes: get_input_lanes(count, threshold),
            code_lanes: Code::from_membership(count, threshold).get_lanes(),
            holders: servers.iter().map(create_holder).collect(),
            parameters: organizer
                .sign_value(
                    organizer.get_verifying_key(),
                    Parameters::derive_defaults(count, client_count, Duration::from_secs(60), 0),
                )
                .into(),
        };
        Self {
            scheme: FetchScheme::from_epoch(&epoch),
            points: (0..server_count).map(get_party_point).collect(),
            keys: (0..server_count).map(|_| LinkKey(Secret::generate(&mut rng))).collect(),
            channels: MemoryNetwork::new(seed),
            counters: Counters::default(),
            rows: BTreeMap::new(),
            epoch,
            servers,
            rng,
        }
    }

    /// Fills each row that a scanned fetch polls, and the next one, with random cells.
    pub fn store_polled_rows(&mut self, fetches: &[Fetch]) {
        for row in fetches.iter().filter(|fetch| fetch.is_scanned).flat_map(|fetch| fetch.rows).flatten() {
            for row in [row, row + 1] {
                self.rows.insert(row, (0..COLUMN_COUNT * BODY_ELEMENTS).map(|_| Fp::random(&mut self.rng)).collect());
            }
        }
    }

    /// Returns every server's shares of the dropbox. `encode_row` returns one matrix row per server.
    pub fn encode_rows(&self, encode_row: impl Fn(&[Fp]) -> Matrix) -> CodeShares {
        CodeShares(self.rows.iter().map(|(&row, cells)| (row, encode_row(cells))).collect())
    }

    /// Fails unless `get_element(poll, body_index)` returns the stored body for each real poll of `fetch`.
    pub fn verify_cells(&mut self, fetch: &Fetch, get_element: impl Fn(usize, usize) -> Fp) -> Result<()> {
        for (column, row) in fetch.rows.iter().enumerate() {
            let Some(row) = row else { continue };
            let expected = &self.rows[row][column * BODY_ELEMENTS..];
            let is_correct = (0..BODY_ELEMENTS).all(|index| get_element(column, index) == expected[index]);
            ensure!(is_correct, "client {} has read a wrong cell in row {row} and column {column}", fetch.id.client.0);
            self.counters.verified_cell_count += 1;
        }
        Ok(())
    }
}

/// Runs `protocol` on all `servers`, and returns their results in order.
pub(super) async fn run_servers<T>(
    channels: &mut MemoryNetwork,
    servers: &ServerSet,
    protocol: impl AsyncFn(&mut Session<MemoryChannel>) -> Result<T, MpcError>,
) -> Result<Vec<T>> {
    let results = channels.run_attempt(servers, ServerId(0), get_threshold(servers.len()), protocol).await;
    Ok(results.into_values().collect::<Result<_, _>>()?)
}

/// For each row that is not zero, the share of each server.
pub(super) struct CodeShares(pub BTreeMap<u64, Matrix>);

impl CodeShares {
    /// Adds `selector[a] selector[b] row[a, b]` for each row of the window of `fetch` to the `reply` of `server`.
    pub fn scan_window(&self, server: usize, fetch: &Fetch, selector: &[Fp], reply: &mut [Fp]) {
        for (&row, shares) in &self.0 {
            let Some([low_index, high_index]) = fetch.find_entry(row).map(get_entry_pair) else { continue };
            add_scaled(reply, selector[low_index] * selector[high_index], shares.row(server));
        }
    }
}

/// Returns element `index` of the selector of `poll` in `fetch`, which is zero for a dummy.
pub(super) fn get_selector_element(fetch: &Fetch, poll: usize, index: usize) -> Fp {
    let entry = fetch.rows[poll].and_then(|row| fetch.find_entry(row));
    Fp::new(entry.is_some_and(|entry| get_entry_pair(entry).contains(&index)).into())
}
