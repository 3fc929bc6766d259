//! A shared reply on its way from the servers, through the gateway, to the client.
//!
//! Each server adds a pad from its link key to its share. The gateway interpolates the padded
//! shares and names the servers that it used. The client interpolates their pads and subtracts them.

use qpost_field::{
    Elements, Fp, Matrix, Prf, add_assign, compute_interpolation_matrix, get_lane_points, get_party_point,
};
use serde::{Deserialize, Serialize};

use crate::codec::encode;
use crate::epoch::Epoch;
use crate::input::{Nonce, Packing};
use crate::keys::LinkKey;
use crate::parameters::{BODY_ELEMENTS, FETCH_CELLS, MAILBOX_ELEMENTS, STORED_CELL_ELEMENTS};
use crate::poll::{FetchSecrets, FetchShare, PollSecret};
use crate::position::{Position, compute_checksum};
use crate::window::open_filler_stream;
use crate::{ServerId, ServerSet, SubmissionId};

/// The leading elements by which a client recognizes a filler body.
const FILLER_PREFIX_ELEMENTS: usize = 4;

/// What a reply holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ReplyKind {
    /// The [`FETCH_CELLS`] polled cells. Each starts at a new row of the sharing.
    Polls,
    /// The client's mailbox.
    Mailbox {
        /// The dropbox's row count at the time of this mailbox.
        version: u64,
    },
}

/// The public shape of a shared reply. Element e is lane `e % lanes` of row `e / lanes`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReplyFormat {
    /// What the reply holds.
    pub kind: ReplyKind,
    /// The degree of the sharing.
    pub degree: usize,
    /// The secrets per row.
    pub lanes: usize,
}

impl ReplyFormat {
    /// Returns the length of one server's share, or `None` if no sharing has this format.
    pub fn get_share_length(&self) -> Option<usize> {
        Some(self.get_packing()?.get_row_count())
    }

    fn get_packing(&self) -> Option<Packing> {
        let (segment_count, segment_length) = match self.kind {
            ReplyKind::Polls => (FETCH_CELLS, STORED_CELL_ELEMENTS),
            ReplyKind::Mailbox { .. } => (1, MAILBOX_ELEMENTS),
        };
        let is_valid = self.degree <= u16::MAX.into() && (1..=self.degree + 1).contains(&self.lanes);
        is_valid.then_some(Packing { segment_count, segment_length, lanes: self.lanes })
    }

    fn encode_pad_label(&self, id: SubmissionId, nonce: &Nonce) -> Vec<u8> {
        encode(&("reply pad", id, nonce, self))
    }
}

/// What a gateway sends to the client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PaddedReply {
    /// The shape of the sharing.
    pub format: ReplyFormat,
    /// The `format.degree + 1` servers whose padded shares were interpolated.
    pub servers: ServerSet,
    /// The reply plus the interpolated pads.
    pub values: Elements,
}

/// Adds this server's pad to its `share` of a reply to `fetch`.
///
/// The pad depends only on the other arguments. A server must therefore not pad shares of two
/// different values for the same `fetch` and `format`: their difference would be in the clear.
pub fn pad_reply_share(key: &LinkKey, fetch: &FetchShare, id: SubmissionId, format: ReplyFormat, share: &mut [Fp]) {
    let pad = Prf::new(key.0.expose_bytes(), &format.encode_pad_label(id, &fetch.nonce)).take_elements(share.len());
    add_assign(share, &pad);
}

/// Interpolates the replies of one format from one set of servers.
#[derive(Clone, Debug)]
pub struct ReplyCombiner {
    format: ReplyFormat,
    servers: ServerSet,
    /// One row per lane, and one column per server.
    weights: Matrix,
}

impl ReplyCombiner {
    /// Selects the `format.degree + 1` lowest of `servers`. Returns `None` if there are fewer, or
    /// if `format` is invalid.
    pub fn new(format: ReplyFormat, servers: &ServerSet) -> Option<Self> {
        format.get_packing().filter(|_| servers.len() > format.degree)?;
        let servers: ServerSet = servers.iter().take(format.degree + 1).collect();
        let points: Vec<Fp> = servers.iter().map(|server| get_party_point(server.0)).collect();
        Some(Self { format, servers, weights: compute_interpolation_matrix(&points, &get_lane_points(format.lanes)) })
    }

    /// Interpolates the padded `shares` of one client, in any order. Returns `None` unless they have
    /// `format` and include a share of the right length from each selected server.
    pub fn combine_reply(&self, format: ReplyFormat, shares: &[(ServerId, &[Fp])]) -> Option<PaddedReply> {
        let row_count = format.get_share_length().filter(|_| format == self.format)?;
        let mut shares = shares.to_vec();
        shares.retain(|&(server, share)| share.len() == row_count && self.servers.contains(server));
        shares.sort_by_key(|&(server, _)| server);
        shares.dedup_by_key(|&mut (server, _)| server);
        if shares.len() != self.servers.len() {
            return None;
        }
        let shares = Matrix::from_fn(shares.len(), row_count, |index, row| shares[index].1[row]);
        Some(PaddedReply { format, servers: self.servers.clone(), values: self.interpolate_shares(&shares)?.into() })
    }

    fn interpolate_shares(&self, shares: &Matrix) -> Option<Vec<Fp>> {
        Some(self.format.get_packing()?.unpack_elements(&self.weights.multiply(shares)))
    }
}

/// Interpolates the padded `shares` of one client from the `format.degree + 1` lowest servers whose
/// shares have the right length. [`ReplyCombiner`] reuses the coefficients across clients.
pub fn combine_reply(format: ReplyFormat, shares: &[(ServerId, &[Fp])]) -> Option<PaddedReply> {
    let row_count = format.get_share_length()?;
    let servers = shares.iter().filter(|(_, share)| share.len() == row_count).map(|&(server, _)| server).collect();
    ReplyCombiner::new(format, &servers)?.combine_reply(format, shares)
}

impl FetchSecrets {
    /// Returns the [`MAILBOX_ELEMENTS`] power sums, or `None` if `reply` is malformed. The values
    /// are not authenticated.
    pub fn open_mailbox(&self, epoch: &Epoch, keys: &[LinkKey], reply: &PaddedReply) -> Option<Vec<Fp>> {
        matches!(reply.format.kind, ReplyKind::Mailbox { .. }).then(|| self.remove_pads(epoch, keys, reply))?
    }

    /// Returns the body of each polled cell whose checksum matches the polled position, in the order
    /// of the arguments of [`split_fetch`](crate::poll::split_fetch).
    ///
    /// The checksum is affine and public. It detects faults, but a malicious server can alter a body
    /// and its checksum consistently, which only end-to-end authentication detects.
    pub fn open_polls(&self, epoch: &Epoch, keys: &[LinkKey], reply: &PaddedReply) -> Vec<Option<Vec<Fp>>> {
        let cells = (reply.format.kind == ReplyKind::Polls).then(|| self.remove_pads(epoch, keys, reply)).flatten();
        let column_count = epoch.parameters.value.column_count;
        self.polls.iter().map(|poll| verify_cell(poll, column_count, cells.as_ref()?)).collect()
    }

    fn remove_pads(&self, epoch: &Epoch, keys: &[LinkKey], reply: &PaddedReply) -> Option<Vec<Fp>> {
        let find_key = |server| keys.get(epoch.find_holder_index(server)?);
        let server_keys: Vec<&LinkKey> = reply.servers.iter().map(find_key).collect::<Option<_>>()?;
        let combiner = ReplyCombiner::new(reply.format, &reply.servers)?;
        if combiner.servers != reply.servers {
            return None;
        }
        let label = reply.format.encode_pad_label(self.id, &self.nonce);
        let mut pads = Matrix::zeros(server_keys.len(), reply.format.get_share_length()?);
        for (index, key) in server_keys.iter().enumerate() {
            Prf::new(key.0.expose_bytes(), &label).fill(pads.row_mut(index));
        }
        let pads = combiner.interpolate_shares(&pads).filter(|pads| pads.len() == reply.values.len())?;
        Some(reply.values.iter().zip(pads).map(|(&value, pad)| value - pad).collect())
    }
}

/// Returns the unscaled body of `poll` in `cells`, unless its checksum is wrong or it is a filler.
fn verify_cell(poll: &PollSecret, column_count: usize, cells: &[Fp]) -> Option<Vec<Fp>> {
    let scaled_cell = cells.chunks_exact(STORED_CELL_ELEMENTS).nth(poll.wire_index)?;
    let mut body: Vec<Fp> = scaled_cell.iter().map(|&element| element * poll.inverse_scale).collect();
    let checksum = body.split_off(BODY_ELEMENTS);
    let is_filler = body.starts_with(&open_filler_stream(poll.row).take_elements(FILLER_PREFIX_ELEMENTS));
    let position = Position { row: poll.row, column: poll.column };
    (checksum == compute_checksum(position, column_count, &body) && !is_filler).then_some(body)
}

#[cfg(test)]
mod tests {
    use qpost_field::PackedDealer;

    use super::*;
    use crate::codec::decode;
    use crate::fixtures::{Fixture, ID, generate_elements, list_polls, mutate_bytes};
    use crate::poll::split_fetch;

    const MAILBOX_FORMAT: ReplyFormat = ReplyFormat { kind: ReplyKind::Mailbox { version: 3 }, degree: 10, lanes: 7 };
    const POLL_FORMAT: ReplyFormat = ReplyFormat { kind: ReplyKind::Polls, degree: 12, lanes: 9 };

    fn start_fetch() -> (Fixture, FetchSecrets) {
        let mut fixture = Fixture::new(20);
        let (_, secrets) = split_fetch(&fixture.epoch, ID, &fixture.keys, &list_polls(), &mut fixture.rng);
        (fixture, secrets)
    }

    /// Shares and pads `values`, and combines the shares of the last `server_count` servers.
    fn relay_reply(
        fixture: &mut Fixture,
        secrets: &FetchSecrets,
        format: ReplyFormat,
        values: &[Fp],
        server_count: usize,
    ) -> Option<PaddedReply> {
        let values = format.get_packing().unwrap().pack_elements(values);
        let random_shares = Matrix::from_fn(4, values.column_count(), |_, _| Fp::random(&mut fixture.rng));
        let points = fixture.list_points();
        let mut shares = PackedDealer::new(format.lanes, &points[..4], &points).deal(&values, &random_shares);
        let fetch = FetchShare { nonce: secrets.nonce, targets: list_polls().map(|poll| poll.0), digit_shares: vec![] };
        for (index, key) in fixture.keys.iter().enumerate() {
            pad_reply_share(key, &fetch, ID, format, shares.row_mut(index));
        }
        let mut shares: Vec<_> = fixture.epoch.holders.iter().map(|holder| holder.id).zip(shares.iter_rows()).collect();
        shares.reverse();
        combine_reply(format, &shares[..server_count])
    }

    #[test]
    fn mailbox_opens_from_degree_plus_one_servers_and_is_hidden_from_the_gateway() {
        let (mut fixture, secrets) = start_fetch();
        let mailbox = generate_elements(&mut fixture.rng, MAILBOX_ELEMENTS);
        assert_eq!(relay_reply(&mut fixture, &secrets, MAILBOX_FORMAT, &mailbox, 10), None);
        for server_count in [11, 20] {
            let reply = relay_reply(&mut fixture, &secrets, MAILBOX_FORMAT, &mailbox, server_count).unwrap();
            assert!(reply.values.iter().zip(&mailbox).all(|(padded, value)| padded != value));
            assert_eq!(secrets.open_mailbox(&fixture.epoch, &fixture.keys, &reply), Some(mailbox.clone()));
            assert_eq!(secrets.open_polls(&fixture.epoch, &fixture.keys, &reply), vec![None; FETCH_CELLS]);
        }
    }

    #[test]
    fn altered_cell_fails_alone() {
        let (mut fixture, secrets) = start_fetch();
        let mut cells = vec![vec![]; FETCH_CELLS];
        let mut expected = Vec::new();
        for poll in &secrets.polls {
            let body = generate_elements(&mut fixture.rng, BODY_ELEMENTS);
            let checksum = compute_checksum(Position { row: poll.row, column: poll.column }, 256, &body);
            let scale = poll.inverse_scale.inverse().unwrap();
            cells[poll.wire_index] = body.iter().chain(&checksum).map(|&element| element * scale).collect();
            expected.push(Some(body));
        }
        let mut reply = relay_reply(&mut fixture, &secrets, POLL_FORMAT, &cells.concat(), 15).unwrap();
        assert_eq!(secrets.open_polls(&fixture.epoch, &fixture.keys, &reply), expected);
        assert_eq!(secrets.open_mailbox(&fixture.epoch, &fixture.keys, &reply), None);
        reply.values[secrets.polls[2].wire_index * STORED_CELL_ELEMENTS] += Fp::ONE;
        expected[2] = None;
        assert_eq!(secrets.open_polls(&fixture.epoch, &fixture.keys, &reply), expected);
    }

    #[test]
    fn reply_with_a_mutated_header_never_opens_to_the_mailbox() {
        let (mut fixture, secrets) = start_fetch();
        let mailbox = generate_elements(&mut fixture.rng, MAILBOX_ELEMENTS);
        let reply = relay_reply(&mut fixture, &secrets, MAILBOX_FORMAT, &mailbox, 20).unwrap();
        let header = encode(&(reply.format, &reply.servers));
        let mutated = (0..1000).filter_map(|_| decode(&mutate_bytes(&mut fixture.rng, header.clone())).ok());
        let extreme = [(usize::MAX, usize::MAX), (10, 0), (10, 12)]
            .map(|(degree, lanes)| (ReplyFormat { degree, lanes, ..MAILBOX_FORMAT }, reply.servers.clone()));
        for (format, servers) in mutated.chain(extreme) {
            let altered = PaddedReply { format, servers, values: reply.values.clone() };
            let opened = secrets.open_mailbox(&fixture.epoch, &fixture.keys, &altered);
            assert_eq!(opened.as_ref() == Some(&mailbox), altered == reply);
        }
    }
}
