//! The client's side of a reply: correcting, authenticating and unpadding it.

use qpost_field::{
    Fp, Matrix, Prf, add_assign, compute_interpolation_matrix, dot_product, get_lane_points, get_party_point,
    locate_errors,
};

use super::{
    AUTHENTICATOR_ELEMENTS, PaddedReply, ReplyCombiner, ReplyEncoding, ReplyKind, combine_reply, compute_authenticator,
    generate_pad,
};
use crate::epoch::Epoch;
use crate::keys::LinkKey;
use crate::parameters::{BODY_ELEMENTS, STORED_CELL_ELEMENTS};
use crate::poll::{FetchSecrets, PollSecret};
use crate::position::{Position, compute_checksum};
use crate::window::open_filler_stream;

/// The leading elements by which a client recognizes a filler body.
const FILLER_PREFIX_ELEMENTS: usize = 4;

/// The public context of a reply, and the client's keys with the servers that it names.
struct ReplyKeys<'a> {
    label: Vec<u8>,
    row_count: usize,
    keys: Vec<&'a LinkKey>,
    points: Vec<Fp>,
}

impl ReplyKeys<'_> {
    fn generate_pad(&self, index: usize) -> Vec<Fp> {
        generate_pad(self.keys[index], &self.label, self.row_count)
    }

    /// Returns the pads of the first `server_count` servers, one per row.
    fn generate_pads(&self, server_count: usize) -> Matrix {
        let pads = (0..server_count).flat_map(|index| self.generate_pad(index));
        Matrix::from_vec(server_count, self.row_count, pads.collect())
    }
}

impl FetchSecrets {
    fn find_keys<'a>(&self, epoch: &Epoch, keys: &'a [LinkKey], reply: &PaddedReply) -> Option<ReplyKeys<'a>> {
        let find_key = |server| keys.get(epoch.find_holder_index(server)?);
        Some(ReplyKeys {
            label: reply.format.encode_label(self.id, &self.nonce),
            row_count: reply.format.get_packing()?.get_row_count(),
            keys: reply.servers.iter().map(find_key).collect::<Option<_>>()?,
            points: reply.servers.iter().map(|server| get_party_point(server.0)).collect(),
        })
    }

    /// Removes the wrong shares of a [raw](ReplyEncoding::Raw) reply, and returns the compact reply of
    /// the others and the number of wrong ones. Up to half of the surplus shares may be wrong.
    ///
    /// The result depends on the errors only, and not on the value of the reply.
    pub fn correct_reply(&self, epoch: &Epoch, keys: &[LinkKey], reply: &PaddedReply) -> Option<(PaddedReply, usize)> {
        let (keys, share_length) = (self.find_keys(epoch, keys, reply)?, reply.format.get_share_length()?);
        if reply.encoding != ReplyEncoding::Raw || reply.values.len() != keys.keys.len() * share_length {
            return None;
        }
        let challenges = Prf::new(&self.challenge_key, &keys.label).take_elements(keys.row_count);
        let (mut shares, mut points, mut combinations) = (Vec::new(), Vec::new(), Vec::new());
        for (index, (server, share)) in reply.servers.iter().zip(reply.values.chunks(share_length)).enumerate() {
            let (padded, authenticator) = share.split_at(keys.row_count);
            if authenticator.is_empty() || authenticator == compute_authenticator(keys.keys[index], &keys.label, padded)
            {
                shares.push((server, share));
                points.push(keys.points[index]);
                combinations
                    .push(dot_product(&challenges, padded) - dot_product(&challenges, &keys.generate_pad(index)));
            }
        }
        if shares.len() <= reply.format.degree {
            return None;
        }
        for index in locate_errors(&points, &combinations, reply.format.degree)?.into_iter().rev() {
            shares.remove(index);
        }
        Some((combine_reply(reply.format, &shares)?, keys.keys.len() - shares.len()))
    }

    /// Returns the power sums of a compact mailbox reply, or `None` unless `degree + 1 + t` servers
    /// authenticate shares of one polynomial. At least `degree + 1` of them are honest, so the sums are right.
    pub fn open_mailbox(&self, epoch: &Epoch, keys: &[LinkKey], reply: &PaddedReply) -> Option<Vec<Fp>> {
        let (keys, format) = (self.find_keys(epoch, keys, reply)?, reply.format);
        let (padded_shares, expected_sum) = reply.values.split_last_chunk::<AUTHENTICATOR_ELEMENTS>()?;
        let sent_count = format.degree + 1;
        let is_well_formed = reply.encoding == ReplyEncoding::Compact
            && format.kind != ReplyKind::Polls
            && keys.keys.len() >= format.get_required_count(epoch.threshold)
            && padded_shares.len() == sent_count * keys.row_count;
        if !is_well_formed {
            return None;
        }
        let shares = subtract_elements(padded_shares, keys.generate_pads(sent_count).as_slice());
        let shares = Matrix::from_vec(sent_count, keys.row_count, shares);
        let evaluate_at = |points| compute_interpolation_matrix(&keys.points[..sent_count], points).multiply(&shares);

        let (other_shares, mut sum) = (evaluate_at(&keys.points[sent_count..]), [Fp::ZERO; AUTHENTICATOR_ELEMENTS]);
        for (index, share) in shares.iter_rows().chain(other_shares.iter_rows()).enumerate() {
            let mut padded = keys.generate_pad(index);
            add_assign(&mut padded, share);
            add_assign(&mut sum, &compute_authenticator(keys.keys[index], &keys.label, &padded));
        }
        let packing = format.get_packing().filter(|_| sum == *expected_sum)?;
        Some(packing.unpack_elements(&evaluate_at(&get_lane_points(format.lanes))))
    }

    /// Returns the body of each polled cell of a compact reply whose checksum matches the polled
    /// position, in the order of the arguments of [`split_fetch`](crate::poll::split_fetch).
    ///
    /// The checksum is affine and public, so a malicious server can alter a body and its checksum
    /// consistently. The error is divided by the poll's secret factor, so two altered bodies never agree.
    pub fn open_polls(&self, epoch: &Epoch, keys: &[LinkKey], reply: &PaddedReply) -> Vec<Option<Vec<Fp>>> {
        let cells = self.remove_poll_pads(epoch, keys, reply);
        let column_count = epoch.parameters.value.column_count;
        self.polls.iter().map(|poll| verify_cell(poll, column_count, cells.as_ref()?)).collect()
    }

    fn remove_poll_pads(&self, epoch: &Epoch, keys: &[LinkKey], reply: &PaddedReply) -> Option<Vec<Fp>> {
        let (keys, combiner) = (self.find_keys(epoch, keys, reply)?, ReplyCombiner::new(reply.format, &reply.servers)?);
        let is_well_formed = reply.encoding == ReplyEncoding::Compact
            && reply.format.kind == ReplyKind::Polls
            && combiner.servers == reply.servers;
        let pads = is_well_formed.then(|| combiner.interpolate_shares(&keys.generate_pads(keys.keys.len())))??;
        (pads.len() == reply.values.len()).then(|| subtract_elements(&reply.values, &pads))
    }
}

fn subtract_elements(left: &[Fp], right: &[Fp]) -> Vec<Fp> {
    left.iter().zip(right).map(|(&left, &right)| left - right).collect()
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
