//! A mailbox: padded and authenticated by the servers, passed on by the gateway, and decoded by the client.
//!
//! The gateway gets no syndromes of these pads. They would have to serve every version of the mailbox, and the
//! difference of two versions shows whether mail has arrived.

use qpost_field::{
    Elements, Fp, Matrix, Prf, add_assign, add_scaled, compute_interpolation_matrix, dot_product, get_lane_points,
    locate_errors,
};
use serde::{Deserialize, Serialize};

use super::{PaddedShares, decode_holders, encode_holders, find_keys, generate_pad, list_points};
use crate::Round;
use crate::codec::encode;
use crate::confirmation::Confirmation;
use crate::epoch::Epoch;
use crate::input::Packing;
use crate::keys::LinkKey;
use crate::parameters::{MAILBOX_ELEMENTS, get_dealer_quorum, get_degree};
use crate::poll::{FetchContext, FetchSecrets};

/// The elements of the MAC that follows a padded share.
const AUTHENTICATOR_ELEMENTS: usize = 2;

/// The public description of a shared mailbox. Element e is lane `e % lanes` of row `e / lanes`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MailboxFormat {
    /// The dropbox's row count at the time of this mailbox.
    pub version: u64,
    /// The first row whose cells the mailbox holds. It advances when the mailboxes are reset to zero.
    pub first_row: u64,
    /// The oldest row that is within retention in the round after `commit_round`.
    pub first_retained_row: u64,
    /// The round that committed the sharing. A round without cells changes the sharing, but not the version.
    pub commit_round: Round,
    /// The outcomes of this client's submissions at that commit.
    pub confirmation: Confirmation,
    /// The degree of the sharing.
    pub degree: usize,
    /// The secrets per row.
    pub lanes: usize,
}

impl MailboxFormat {
    /// Returns the length of a padded share with its authenticator, or `None` if no sharing has this format.
    pub fn get_share_length(&self) -> Option<usize> {
        Some(self.get_packing()?.get_row_count() + AUTHENTICATOR_ELEMENTS)
    }

    /// Returns the correct shares that a client needs. The format must be valid.
    ///
    /// More than the degree are then honest. A server replies only once it has the commit's rows, so as many honest
    /// servers have those as their repair needs.
    pub fn get_quorum(&self, epoch: &Epoch) -> usize {
        get_dealer_quorum(epoch.threshold, self.degree.max(get_degree(epoch.threshold, epoch.code_lanes)))
    }

    /// Returns the most shares of a reply, which include a quorum although t are wrong. The format must be valid.
    pub fn get_max_share_count(&self, epoch: &Epoch) -> usize {
        (self.get_quorum(epoch) + epoch.threshold).min(epoch.holders.len())
    }

    fn get_packing(&self) -> Option<Packing> {
        let is_valid = self.degree <= u16::MAX.into() && (1..=self.degree + 1).contains(&self.lanes);
        is_valid.then_some(Packing { segment_count: 1, segment_length: MAILBOX_ELEMENTS, lanes: self.lanes })
    }

    fn encode_pad_label(&self, context: &FetchContext) -> Vec<u8> {
        encode(&("mailbox pad", context, self))
    }
}

/// A mailbox as a gateway sends it. Its size depends only on the epoch and the format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MailboxReply {
    /// The description of the sharing.
    pub format: MailboxFormat,
    /// One bit for each key holder, which is set if its share is included.
    pub holder_bits: Vec<u8>,
    /// The padded shares with their authenticators, and then zeros.
    #[serde(with = "qpost_field::dense")]
    pub values: Elements,
}

impl MailboxReply {
    /// Concatenates the `shares` of key holders that have the right length. Returns `None` if `format` is invalid.
    pub fn from_shares(epoch: &Epoch, format: MailboxFormat, shares: &PaddedShares) -> Option<Self> {
        let share_length = format.get_share_length()?;
        let shares = (shares.iter())
            .filter(|&(&server, share)| share.len() == share_length && epoch.find_holder_index(server).is_some())
            .take(format.get_max_share_count(epoch));
        let mut values = Vec::from_iter(shares.clone().flat_map(|(_, share)| share).copied());
        values.resize(format.get_max_share_count(epoch) * share_length, Fp::ZERO);
        let holder_bits = encode_holders(epoch, &shares.map(|(&server, _)| server).collect());
        Some(Self { format, holder_bits, values: values.into() })
    }
}

/// Adds this server's pad to its `share` of a mailbox, and appends the authenticator.
pub fn pad_mailbox_share(key: &LinkKey, context: &FetchContext, format: MailboxFormat, share: &mut Vec<Fp>) {
    let label = format.encode_pad_label(context);
    let pad = generate_pad(key, &label, share.len());
    add_assign(share, &pad);
    share.extend(compute_authenticator(key, &label, share));
}

fn compute_authenticator(key: &LinkKey, label: &[u8], padded_share: &[Fp]) -> Vec<Fp> {
    generate_pad(key, &encode(&("mailbox authenticator", label, padded_share)), AUTHENTICATOR_ELEMENTS)
}

impl FetchSecrets {
    /// Returns the power sums of a mailbox, or `None` unless a [quorum](MailboxFormat::get_quorum) of servers
    /// authenticates shares of one polynomial. That depends on the errors only, and not on the mailbox.
    pub fn open_mailbox(&self, epoch: &Epoch, keys: &[LinkKey], reply: &MailboxReply) -> Option<Vec<Fp>> {
        let (format, servers) = (reply.format, decode_holders(epoch, &reply.holder_bits)?);
        let (packing, label) = (format.get_packing()?, format.encode_pad_label(&self.context));
        let (row_count, keys) = (packing.get_row_count(), find_keys(epoch, keys, &servers)?);
        let mut shares = Vec::with_capacity(keys.len());
        for ((server, key), share) in
            servers.iter().zip(keys).zip(reply.values.chunks_exact(format.get_share_length()?))
        {
            let (padded_share, authenticator) = share.split_at(row_count);
            if authenticator == compute_authenticator(key, &label, padded_share) {
                let mut share = padded_share.to_vec();
                add_scaled(&mut share, -Fp::ONE, &generate_pad(key, &label, row_count));
                shares.push((server, share));
            }
        }

        let challenges = Prf::new(&self.challenge_key, &label).take_elements(row_count);
        let combinations = Vec::from_iter(shares.iter().map(|(_, share)| dot_product(&challenges, share)));
        let points = list_points(shares.iter().map(|&(server, _)| server));
        for index in locate_errors(&points, &combinations, format.degree)?.into_iter().rev() {
            shares.remove(index);
        }
        if shares.len() < format.get_quorum(epoch) {
            return None;
        }
        let (servers, shares): (Vec<_>, Vec<_>) = shares.into_iter().take(format.degree + 1).unzip();
        let weights = compute_interpolation_matrix(&list_points(servers), &get_lane_points(format.lanes));
        Some(packing.unpack_elements(&weights.multiply(&Matrix::from_vec(shares.len(), row_count, shares.concat()))))
    }
}
