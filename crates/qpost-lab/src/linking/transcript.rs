//! What each server recorded during a run. A coalition is chosen afterwards, and reads only its members' records.

use std::collections::{BTreeMap, BTreeSet};

use qpost_field::{Elements, Fp};
use qpost_protocol::parameters::{BODY_ELEMENTS, COLUMN_COUNT, Parameters};
use qpost_protocol::poll::FetchHeader;
use qpost_protocol::position::Position;
use qpost_protocol::table::CIPHERTEXT_ELEMENTS;
use qpost_protocol::{ClientId, ClientSet};
use serde::{Deserialize, Serialize};

use super::mailboxes::StoredMailboxes;
use super::reconstruction::CellSharing;

/// The type of a request or response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum FrameKind {
    Submit,
    Fetch,
    Acknowledgement,
    Mailbox,
    Polls,
    Other,
}

impl FrameKind {
    pub const COUNT: usize = Self::Other as usize + 1;
}

/// A frame between a server and a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Frame {
    pub client: usize,
    pub kind: FrameKind,
    pub byte_count: u32,
    /// The time since the start of the round that the frame belongs to.
    pub offset_millis: u32,
}

/// One server's shares of the cells of one round that have the same sharing.
#[derive(Clone, Serialize, Deserialize)]
struct HeaderShares {
    sharing: CellSharing,
    /// The clients whose cell this server has a share of.
    clients: ClientSet,
    /// By client, the shares of the rows of its cell that hold the address.
    shares: Elements,
}

/// One server's observations of the submissions and fetches of one round, and of the work on them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct RoundRecord {
    pub frames: Vec<Frame>,
    /// Epochs overlap, so the cells of one round can have different lanes.
    header_shares: Vec<HeaderShares>,
    pub sent_bytes_by_step: BTreeMap<String, u64>,
    pub received_bytes: u64,
    /// The growth of the server's files.
    pub stored_bytes: i64,
}

impl RoundRecord {
    /// Keeps the header rows of `share`, which is of the cell of `client`.
    pub fn add_cell_share(&mut self, sharing: CellSharing, client: ClientId, share: &[Fp]) {
        let rows = sharing.get_header_rows();
        assert_eq!(share.len(), rows.end, "the share's length does not fit {} input lanes", sharing.lanes);
        let index = self.header_shares.iter().position(|group| group.sharing == sharing).unwrap_or_else(|| {
            self.header_shares.push(HeaderShares { sharing, clients: Default::default(), shares: Default::default() });
            self.header_shares.len() - 1
        });
        let (HeaderShares { clients, shares, .. }, start) =
            (&mut self.header_shares[index], client.0 as usize * rows.len());
        clients.insert(client);
        shares.0.resize(shares.len().max(start + rows.len()), Fp::ZERO);
        shares.0[start..][..rows.len()].copy_from_slice(&share[rows]);
    }

    /// Returns the sharing of the cell of `client`, and this server's shares of its header rows.
    pub fn find_header_shares(&self, client: usize) -> Option<(CellSharing, &[Fp])> {
        let group = self.header_shares.iter().find(|group| group.clients.contains(ClientId(client as u32)))?;
        let row_count = group.sharing.get_header_rows().len();
        Some((group.sharing, &group.shares[client * row_count..][..row_count]))
    }
}

/// All observations of one server.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct ServerRecord {
    pub rounds: BTreeMap<usize, RoundRecord>,
    pub log: String,
    /// Each status, from which the status file and the metrics are rendered, as JSON.
    pub statuses: Vec<String>,
    /// The mailbox shares on the disk at the end of the run.
    pub mailboxes: Option<StoredMailboxes>,
}

/// The leading elements of a ciphertext that are recorded, which include the ephemeral key.
const BODY_PREFIX_ELEMENTS: usize = 16;

/// What every server sees, and is therefore stored once.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct PublicRecord {
    /// The privacy threshold of the latest commit.
    pub threshold: usize,
    /// By round and client.
    pub fetches: BTreeMap<(usize, usize), FetchHeader>,
    /// The start of each published body.
    pub bodies: BTreeMap<Position, [u32; BODY_PREFIX_ELEMENTS]>,
}

impl PublicRecord {
    /// Adds the concatenated bodies of the rows from `first_row`.
    pub fn add_cells(&mut self, first_row: u64, cells: &[Fp]) {
        let positions = (first_row * COLUMN_COUNT as u64..).map(Position::from_linear_index);
        let prefixes = cells
            .chunks(BODY_ELEMENTS)
            .map(|body| std::array::from_fn(|index| body[CIPHERTEXT_ELEMENTS][index].value()));
        self.bodies.extend(positions.zip(prefixes));
    }
}

/// The observations of all servers.
#[derive(Serialize, Deserialize)]
pub(super) struct Transcript {
    pub parameters: Parameters,
    pub servers: Vec<ServerRecord>,
    pub public: PublicRecord,
    /// The recipient of each cell of the coalition's clients, by the first element of its ciphertext.
    pub colluder_cells: BTreeMap<u32, usize>,
}

impl Transcript {
    /// Returns the lanes of the cells of which any server has recorded a share.
    pub fn list_input_lanes(&self) -> BTreeSet<usize> {
        let rounds = self.servers.iter().flat_map(|server| server.rounds.values());
        rounds.flat_map(|round| &round.header_shares).map(|group| group.sharing.lanes).collect()
    }
}
