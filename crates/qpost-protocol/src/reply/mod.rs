//! A shared reply on its way from the servers, through the gateway, to the client.
//!
//! Each server adds a pad from its link key to its share, and authenticates a share of a mailbox.
//! The gateway passes the padded shares on in the [`ReplyEncoding`] that the client asked for.

mod open;
#[cfg(test)]
mod tests;

use qpost_field::{
    Elements, Fp, Matrix, Prf, add_assign, compute_interpolation_matrix, get_lane_points, get_party_point,
};
use serde::{Deserialize, Serialize};

use crate::codec::encode;
use crate::input::{Nonce, Packing};
use crate::keys::LinkKey;
use crate::parameters::{FETCH_CELLS, MAILBOX_ELEMENTS, STORED_CELL_ELEMENTS, get_dealer_quorum};
use crate::poll::FetchShare;
use crate::{ServerId, ServerSet, SubmissionId};

/// The elements of the MAC that follows a padded share of a mailbox.
const AUTHENTICATOR_ELEMENTS: usize = 2;

/// How a gateway passes on the padded shares of a reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplyEncoding {
    /// The fewest bytes, which one wrong share spoils. For polls: the interpolation of `degree + 1` padded
    /// shares. For a mailbox: the `degree + 1` lowest padded shares, and the sum of all authenticators.
    Compact,
    /// Every share that arrived, in the order of the servers, so that the client can correct errors.
    Raw,
}

/// What a reply holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ReplyKind {
    /// The [`FETCH_CELLS`] polled cells. Each starts at a new row of the sharing.
    Polls,
    /// The client's mailbox.
    Mailbox {
        /// The dropbox's row count at the time of this mailbox.
        version: u64,
        /// The first row whose cells the mailbox holds. It advances when the mailboxes are reset to zero.
        first_row: u64,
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
    /// Returns the length of one server's padded share with its authenticator, or `None` if no sharing
    /// has this format.
    pub fn get_share_length(&self) -> Option<usize> {
        let authenticator_length = if self.kind == ReplyKind::Polls { 0 } else { AUTHENTICATOR_ELEMENTS };
        Some(self.get_packing()?.get_row_count() + authenticator_length)
    }

    /// Returns the servers whose shares a reply needs. It exceeds `threshold`, so dishonest servers
    /// alone cannot invent a format. The format must be valid.
    pub fn get_required_count(&self, threshold: usize) -> usize {
        match self.kind {
            ReplyKind::Polls => self.degree.max(threshold) + 1,
            ReplyKind::Mailbox { .. } => get_dealer_quorum(threshold, self.degree),
        }
    }

    fn get_packing(&self) -> Option<Packing> {
        let (segment_count, segment_length) = match self.kind {
            ReplyKind::Polls => (FETCH_CELLS, STORED_CELL_ELEMENTS),
            ReplyKind::Mailbox { .. } => (1, MAILBOX_ELEMENTS),
        };
        let is_valid = self.degree <= u16::MAX.into() && (1..=self.degree + 1).contains(&self.lanes);
        is_valid.then_some(Packing { segment_count, segment_length, lanes: self.lanes })
    }

    fn encode_label(&self, id: SubmissionId, nonce: &Nonce) -> Vec<u8> {
        encode(&(id, nonce, self))
    }
}

/// What a gateway sends to the client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PaddedReply {
    /// The shape of the sharing.
    pub format: ReplyFormat,
    /// The form of `values`.
    pub encoding: ReplyEncoding,
    /// The servers whose padded shares were used.
    pub servers: ServerSet,
    /// The padded shares, or their combination.
    #[serde(with = "qpost_field::dense")]
    pub values: Elements,
}

/// Adds this server's pad to its `share` of a reply to `fetch`, and appends the authenticator
/// if the reply is a mailbox.
///
/// The pad depends only on the other arguments. A server must therefore not pad shares of two
/// different values for the same `fetch` and `format`: their difference would be in the clear.
pub fn pad_reply_share(key: &LinkKey, fetch: &FetchShare, id: SubmissionId, format: ReplyFormat, share: &mut Vec<Fp>) {
    let label = format.encode_label(id, &fetch.nonce);
    let pad = generate_pad(key, &label, share.len());
    add_assign(share, &pad);
    if format.kind != ReplyKind::Polls {
        share.extend(compute_authenticator(key, &label, share));
    }
}

fn generate_pad(key: &LinkKey, label: &[u8], length: usize) -> Vec<Fp> {
    Prf::new(key.0.expose_bytes(), &encode(&("reply pad", label))).take_elements(length)
}

fn compute_authenticator(key: &LinkKey, label: &[u8], padded_share: &[Fp]) -> [Fp; AUTHENTICATOR_ELEMENTS] {
    let mut authenticator = [Fp::ZERO; AUTHENTICATOR_ELEMENTS];
    Prf::new(key.0.expose_bytes(), &encode(&("reply authenticator", label, padded_share))).fill(&mut authenticator);
    authenticator
}

/// Interpolates the poll replies of one format from one set of servers.
#[derive(Clone, Debug)]
pub struct ReplyCombiner {
    format: ReplyFormat,
    servers: ServerSet,
    /// One row per lane, and one column per server.
    weights: Matrix,
}

impl ReplyCombiner {
    /// Selects the `format.degree + 1` lowest of `servers`. Returns `None` if there are fewer, or
    /// if `format` is not a valid format of polls.
    pub fn new(format: ReplyFormat, servers: &ServerSet) -> Option<Self> {
        format.get_packing().filter(|_| format.kind == ReplyKind::Polls && servers.len() > format.degree)?;
        let servers: ServerSet = servers.iter().take(format.degree + 1).collect();
        let points: Vec<Fp> = servers.iter().map(|server| get_party_point(server.0)).collect();
        Some(Self { format, servers, weights: compute_interpolation_matrix(&points, &get_lane_points(format.lanes)) })
    }

    /// Interpolates the padded `shares` of one client, in any order. Returns `None` unless they have
    /// `format` and include a share of the right length from each selected server.
    pub fn combine_reply(&self, format: ReplyFormat, shares: &[(ServerId, &[Fp])]) -> Option<PaddedReply> {
        let row_count = format.get_share_length().filter(|_| format == self.format)?;
        let mut shares = sort_shares(shares, row_count);
        shares.retain(|&(server, _)| self.servers.contains(server));
        if shares.len() != self.servers.len() {
            return None;
        }
        let shares = Matrix::from_fn(shares.len(), row_count, |index, row| shares[index].1[row]);
        let values = self.interpolate_shares(&shares)?.into();
        Some(PaddedReply { format, encoding: ReplyEncoding::Compact, servers: self.servers.clone(), values })
    }

    fn interpolate_shares(&self, shares: &Matrix) -> Option<Vec<Fp>> {
        Some(self.format.get_packing()?.unpack_elements(&self.weights.multiply(shares)))
    }
}

/// Returns the [compact](ReplyEncoding::Compact) reply of the `shares` that have the right length.
/// For polls, [`ReplyCombiner`] reuses the coefficients across clients.
pub fn combine_reply(format: ReplyFormat, shares: &[(ServerId, &[Fp])]) -> Option<PaddedReply> {
    let raw = concatenate_reply(format, shares)?;
    if format.kind == ReplyKind::Polls {
        return ReplyCombiner::new(format, &raw.servers)?.combine_reply(format, shares);
    }
    let (mut values, mut sum) = (Vec::new(), [Fp::ZERO; AUTHENTICATOR_ELEMENTS]);
    for (index, share) in raw.values.chunks(format.get_share_length()?).enumerate() {
        let (padded, authenticator) = share.split_last_chunk::<AUTHENTICATOR_ELEMENTS>()?;
        values.extend(padded.iter().filter(|_| index <= format.degree));
        add_assign(&mut sum, authenticator);
    }
    values.extend(sum);
    Some(PaddedReply { encoding: ReplyEncoding::Compact, values: values.into(), ..raw })
}

/// Returns the [raw](ReplyEncoding::Raw) reply of the `shares` that have the right length, or `None`
/// if there are at most `format.degree`.
pub fn concatenate_reply(format: ReplyFormat, shares: &[(ServerId, &[Fp])]) -> Option<PaddedReply> {
    let shares = sort_shares(shares, format.get_share_length()?);
    (shares.len() > format.degree).then(|| PaddedReply {
        format,
        encoding: ReplyEncoding::Raw,
        servers: shares.iter().map(|&(server, _)| server).collect(),
        values: shares.iter().flat_map(|&(_, share)| share).copied().collect::<Vec<_>>().into(),
    })
}

/// Returns one share of `share_length` elements for each server that has one, in ascending order.
fn sort_shares<'a>(shares: &[(ServerId, &'a [Fp])], share_length: usize) -> Vec<(ServerId, &'a [Fp])> {
    let mut shares: Vec<_> = shares.iter().copied().filter(|(_, share)| share.len() == share_length).collect();
    shares.sort_by_key(|&(server, _)| server);
    shares.dedup_by_key(|&mut (server, _)| server);
    shares
}
