//! A mailbox: padded and authenticated by the servers, passed on by the gateway, and decoded by the client.
//!
//! The gateway gets no syndromes of these pads. They would have to serve every version of the mailbox, and the
//! difference of two versions shows whether mail has arrived. So it passes on `degree + 1` shares, and the sum of a quorum's
//! authenticators. If a share is wrong, the client requests the *remainder*: enough further shares to include `degree + 1`
//! correct ones, and the checksums of further ones, which locate the wrong ones.

use qpost_field::{
    Elements, Fp, Matrix, add_assign, add_scaled, compute_interpolation_matrix, dot_product, get_lane_points,
    locate_errors,
};
use serde::{Deserialize, Serialize};

use super::syndromes::{ChecksumKind, ChecksumSeed};
use super::{PaddedShares, decode_holders, encode_holders, find_keys, generate_pad, list_points};
use crate::Round;
use crate::codec::encode;
use crate::confirmation::Confirmation;
use crate::epoch::Epoch;
use crate::input::Packing;
use crate::keys::LinkKey;
use crate::lineage::Lineage;
use crate::mailbox::{PARTITION_COUNT, SumSet};
use crate::parameters::{get_dealer_quorum, get_degree};
use crate::poll::{FetchContext, FetchSecrets, FetchUpload};
use crate::table::TableExtent;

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
    /// The sums that the reply holds.
    pub sum_set: SumSet,
    /// The lines of the sender table at that commit.
    pub table: TableExtent,
    /// The number of admitted mailboxes at that commit, which an entry committee could understate.
    pub directory_length: u32,
    /// The number of revoked clients at that commit, which it could conceal.
    pub revoked_count: u32,
    /// The lineage of that commit.
    pub lineage: Lineage,
}

/// Tells apart the mailbox replies to one fetch: the round of the commit, and whether the reply has a partition.
pub type MailboxReplyId = (Round, bool);

impl MailboxFormat {
    /// Returns the identifier of a reply with this format.
    pub fn get_reply_id(&self) -> MailboxReplyId {
        (self.commit_round, self.sum_set.find_partition().is_some())
    }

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

    /// Returns whether the entry with `index` in a reply has its server's padded share, and not only its checksum.
    fn is_full_entry(&self, epoch: &Epoch, index: usize) -> bool {
        index < get_dealer_quorum(epoch.threshold, self.degree)
    }

    fn get_packing(&self) -> Option<Packing> {
        let is_valid = self.degree <= u16::MAX.into() && (1..=self.degree + 1).contains(&self.lanes);
        let is_reply_set = match self.sum_set {
            SumSet::Short | SumSet::All | SumSet::Legacy => true,
            SumSet::Partitions(_) => false,
            SumSet::Partition(id) => id.index < PARTITION_COUNT,
        };
        (is_valid && is_reply_set).then_some(Packing {
            segment_count: 1,
            segment_length: self.sum_set.get_indices().len(),
            lanes: self.lanes,
        })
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
    /// The padded shares of the first `degree + 1` of those holders, and then the sum of the authenticators of the first quorum.
    #[serde(with = "qpost_field::dense")]
    pub values: Elements,
    /// What `values` lacks of each holder's entry, and then zeros. It travels in a
    /// [response](crate::wire::Response::MailboxRemainder) of its own.
    #[serde(skip)]
    pub remainder: Option<Elements>,
}

impl MailboxReply {
    /// Concatenates the entries of those `shares` of key holders that have the right length. Returns `None` if `format` is invalid.
    pub fn from_shares(
        epoch: &Epoch,
        upload: &FetchUpload,
        format: MailboxFormat,
        shares: &PaddedShares,
    ) -> Option<Self> {
        let (row_count, zeros) = (format.get_packing()?.get_row_count(), vec![Fp::ZERO; format.get_share_length()?]);
        let coefficients = upload.pad_syndromes.get_seed(ChecksumKind::Mailbox).generate_coefficients(row_count);
        let shares = (shares.iter())
            .filter(|&(&server, share)| share.len() == zeros.len() && epoch.find_holder_index(server).is_some())
            .take(format.get_max_share_count(epoch));
        let (mut values, mut remainder, mut sum) = (Vec::new(), Vec::new(), [Fp::ZERO; AUTHENTICATOR_ELEMENTS]);
        let padded_shares = shares.clone().map(|(_, share)| share).chain(std::iter::repeat(&zeros));
        for (index, share) in padded_shares.take(format.get_max_share_count(epoch)).enumerate() {
            let mut entry = create_entry(share, format.is_full_entry(epoch, index), &coefficients);
            if index <= format.degree {
                values.extend(entry.drain(..row_count));
            }
            if index < format.get_quorum(epoch) {
                add_assign(&mut sum, &share[row_count..]);
            }
            remainder.extend(entry);
        }
        values.extend(sum);
        let holder_bits = encode_holders(epoch, &shares.map(|(&server, _)| server).collect());
        Some(Self { format, holder_bits, values: values.into(), remainder: Some(remainder.into()) })
    }
}

/// Returns the part of a reply that stands for a padded `share` with its authenticator.
///
/// A forged entry must guess two elements. A full one has one element of the authenticator, and the other guess is the
/// secret factor of its share. A checksum can be altered without that factor, so it has the whole authenticator.
fn create_entry(share: &[Fp], is_full: bool, coefficients: &[Fp]) -> Vec<Fp> {
    let (padded_share, authenticator) = share.split_at(coefficients.len());
    if is_full {
        [padded_share, &authenticator[..1]].concat()
    } else {
        [&[dot_product(coefficients, padded_share)], authenticator].concat()
    }
}

/// The secrets with which one server hides and authenticates its share of one mailbox.
struct MailboxPad<'a> {
    key: &'a LinkKey,
    label: &'a [u8],
    /// It is nonzero.
    factor: Fp,
    pad: Vec<Fp>,
}

impl<'a> MailboxPad<'a> {
    fn new(key: &'a LinkKey, label: &'a [u8], row_count: usize) -> Self {
        let mut pad = generate_pad(key, label, row_count + 1);
        Self { key, label, factor: pad.remove(row_count).max(Fp::ONE), pad }
    }

    /// Returns `factor * share + pad`, followed by its authenticator.
    fn seal_share(&self, share: &[Fp]) -> Vec<Fp> {
        let mut padded_share = self.pad.clone();
        add_scaled(&mut padded_share, self.factor, share);
        let message = encode(&("mailbox authenticator", self.label, &padded_share));
        padded_share.extend(generate_pad(self.key, &message, AUTHENTICATOR_ELEMENTS));
        padded_share
    }

    /// Returns the share in a full `entry`, or else its checksum alone.
    fn open_entry(&self, entry: &[Fp], is_full: bool, coefficients: &[Fp]) -> Vec<Fp> {
        let pad = if is_full { &self.pad[..] } else { &[dot_product(coefficients, &self.pad)] };
        self.remove_pad(entry, pad)
    }

    fn remove_pad(&self, padded_values: &[Fp], pad: &[Fp]) -> Vec<Fp> {
        let inverse = self.factor.inverse().unwrap_or_default();
        padded_values.iter().zip(pad).map(|(&padded, &pad)| (padded - pad) * inverse).collect()
    }
}

/// Multiplies this server's `share` of a mailbox by a secret factor, adds its pad, and appends the authenticator.
pub fn pad_mailbox_share(key: &LinkKey, context: &FetchContext, format: MailboxFormat, share: &mut Vec<Fp>) {
    *share = MailboxPad::new(key, &format.encode_pad_label(context), share.len()).seal_share(share);
}

/// A server of a reply, as the client sees it.
struct Holder<'a> {
    point: Fp,
    pad: MailboxPad<'a>,
}

/// One server's entry in a reply with its remainder.
struct Entry<'a> {
    holder: &'a Holder<'a>,
    values: Vec<Fp>,
    checksum: Fp,
    share: Option<Vec<Fp>>,
}

/// The polynomials of a mailbox, given by `degree + 1` shares.
struct Polynomials {
    points: Vec<Fp>,
    shares: Matrix,
}

impl Polynomials {
    /// Uses the first `degree + 1` of `shares`. Returns `None` if there are fewer.
    fn from_shares(degree: usize, shares: impl Iterator<Item = (Fp, Vec<Fp>)>) -> Option<Self> {
        let (points, shares): (Vec<_>, Vec<_>) = shares.take(degree + 1).unzip();
        let row_count = shares.get(degree)?.len();
        Some(Self { points, shares: Matrix::from_vec(degree + 1, row_count, shares.concat()) })
    }

    fn compute_values(&self, points: impl IntoIterator<Item = Fp>) -> Matrix {
        compute_interpolation_matrix(&self.points, &Vec::from_iter(points)).multiply(&self.shares)
    }
}

/// Returns the polynomials of `padded_shares`, if the authenticators of all `holders` on them have the sum `expected`.
fn verify_sum(degree: usize, holders: &[Holder<'_>], padded_shares: &[Fp], expected: &[Fp]) -> Option<Polynomials> {
    let row_count = padded_shares.len() / (degree + 1);
    let shares = (holders.iter().zip(padded_shares.chunks(row_count)))
        .map(|(Holder { point, pad }, padded_share)| (*point, pad.remove_pad(padded_share, &pad.pad)));
    let (polynomials, mut sum) = (Polynomials::from_shares(degree, shares)?, [Fp::ZERO; AUTHENTICATOR_ELEMENTS]);
    let shares = polynomials.compute_values(holders.iter().map(|holder| holder.point));
    for (holder, share) in holders.iter().zip(shares.iter_rows()) {
        add_assign(&mut sum, &holder.pad.seal_share(share)[row_count..]);
    }
    (sum == expected).then_some(polynomials)
}

/// Returns the polynomials that a quorum of `holders` authenticates, after their checksums have located the wrong entries.
fn decode_entries(
    (epoch, format): (&Epoch, MailboxFormat),
    holders: &[Holder<'_>],
    [mut padded_shares, mut remainder]: [&[Fp]; 2],
    coefficients: &[Fp],
) -> Option<Polynomials> {
    let mut entries = Vec::new();
    for (index, holder) in holders.iter().enumerate() {
        let is_full = format.is_full_entry(epoch, index);
        let mut values = padded_shares.split_off(..coefficients.len()).unwrap_or_default().to_vec();
        let length = 1 + if is_full { coefficients.len() } else { AUTHENTICATOR_ELEMENTS };
        values.extend(remainder.split_off(..length - values.len())?);
        let opened = holder.pad.open_entry(&values, is_full, coefficients);
        let checksum = if is_full { dot_product(coefficients, &opened) } else { opened[0] };
        entries.push(Entry { holder, values, checksum, share: is_full.then_some(opened) });
    }

    let (points, checksums): (Vec<_>, Vec<_>) =
        entries.iter().map(|entry| (entry.holder.point, entry.checksum)).unzip();
    for index in locate_errors(&points, &checksums, format.degree)?.into_iter().rev() {
        entries.remove(index);
    }
    let full_entries = entries.iter().filter_map(|entry| Some((entry.holder.point, entry.share.clone()?)));
    let polynomials = Polynomials::from_shares(format.degree, full_entries)?;
    let shares = polynomials.compute_values(entries.iter().map(|entry| entry.holder.point));
    let is_authentic = |(entry, share): &(&Entry<'_>, &[Fp])| {
        create_entry(&entry.holder.pad.seal_share(share), entry.share.is_some(), coefficients) == entry.values
    };
    let authentic_count = entries.iter().zip(shares.iter_rows()).filter(is_authentic).count();
    (authentic_count >= format.get_quorum(epoch)).then_some(polynomials)
}

impl FetchSecrets {
    /// Returns the sums of its [`SumSet`], or `None` unless a [quorum](MailboxFormat::get_quorum) of servers
    /// authenticates shares of one polynomial. That depends on the errors only, and not on the mailbox.
    ///
    /// Without its remainder, `reply` opens only if its first quorum is correct.
    pub fn open_mailbox(&self, epoch: &Epoch, keys: &[LinkKey], reply: &MailboxReply) -> Option<Vec<Fp>> {
        (reply.format.lineage == epoch.ancestry.lineage).then_some(())?;
        let (format, servers) = (reply.format, decode_holders(epoch, &reply.holder_bits)?);
        let (packing, label) = (format.get_packing()?, format.encode_pad_label(&self.context));
        let (row_count, keys) = (packing.get_row_count(), find_keys(epoch, keys, &servers)?);
        let (padded_shares, sum) = reply.values.split_at_checked((format.degree + 1) * row_count)?;
        let holders = Vec::from_iter(
            (list_points(servers.iter()).into_iter().zip(keys))
                .map(|(point, key)| Holder { point, pad: MailboxPad::new(key, &label, row_count) }),
        );
        let polynomials = match &reply.remainder {
            None => verify_sum(format.degree, holders.get(..format.get_quorum(epoch))?, padded_shares, sum),
            Some(remainder) => self.challenge_seeds.iter().find_map(|seed| {
                let coefficients = ChecksumSeed::new(seed, ChecksumKind::Mailbox).generate_coefficients(row_count);
                decode_entries((epoch, format), &holders, [padded_shares, remainder], &coefficients)
            }),
        }?;
        let sums = packing.unpack_elements(&polynomials.compute_values(get_lane_points(format.lanes)));
        Some(format.sum_set.expand_sums(sums))
    }
}
