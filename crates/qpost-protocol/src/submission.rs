//! A cell on its way from the client, through its entry committee, to the key holders.
//!
//! The upload is the nonce and the envelopes of all holders. A holder's part is the nonce and its envelope.
//!
//! The upload is cut into Reed-Solomon messages of `reconstruct_count` elements. A member's share is
//! its symbol of every codeword, and its piece for a holder is its symbols of the codewords that cover
//! that holder's part. Envelopes are not aligned to codewords, which saves 27% of a share at 500 holders.

mod grades;

use std::ops::Range;

use qpost_field::{
    Elements, Fp, Matrix, compute_interpolation_matrix, compute_parity_matrix, get_lane_points, get_party_point,
    locate_errors_from_syndromes,
};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

pub use self::grades::{Grade, GradedShare, SaveRule, reconstruct_graded_pieces};
use crate::codec::hash_value;
use crate::epoch::Epoch;
use crate::input::{InputSharing, NONCE_ELEMENTS, Nonce, Packing, generate_nonce};
use crate::keys::LinkKey;
use crate::{ServerId, ServerSet, SubmissionId};

/// 62 bits. One forged share, with the wrong shares of t dealers, could alter a cell undetected.
pub const SUBMISSION_MAC_ELEMENTS: usize = 2;

/// 128 bits. Only second preimages matter, since a client with a collision harms only its own submission.
pub type ShareDigest = [u8; 16];

/// What a client sends to its gateway. The shares of all members follow from it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubmissionUpload {
    nonce: Nonce,
    #[serde(with = "qpost_field::dense")]
    envelopes: Elements,
}

/// What one member of the entry committee stores of a submission.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryShare {
    #[serde(with = "qpost_field::dense")]
    symbols: Elements,
}

/// A key holder's authenticated share of a cell.
#[derive(Clone, PartialEq, Eq)]
#[cfg_attr(test, derive(Debug))]
pub struct CellShare {
    /// Identifies the sharing.
    pub nonce: Nonce,
    /// One element per row.
    pub elements: Vec<Fp>,
}

/// The public dimensions of a submission.
struct Layout<'a> {
    packing: Packing,
    sharing: InputSharing<'a>,
    /// The elements that one codeword encodes.
    message_length: usize,
    /// The leading codewords, which encode the nonce.
    nonce_codeword_count: usize,
}

impl<'a> Layout<'a> {
    fn new(epoch: &'a Epoch, id: SubmissionId) -> Self {
        let segment_length = epoch.parameters.value.get_cell_layout().get_element_count();
        let packing = Packing { segment_count: 1, segment_length, lanes: epoch.input_lanes };
        let (lanes, row_count) = (packing.lanes, packing.get_row_count());
        let sharing =
            InputSharing { epoch, id, domain: "submission", mac_length: SUBMISSION_MAC_ELEMENTS, lanes, row_count };
        let message_length = epoch.get_committee_sizes().reconstruct_count.max(1);
        Self { packing, sharing, message_length, nonce_codeword_count: NONCE_ELEMENTS.div_ceil(message_length) }
    }

    fn get_codeword_count(&self) -> usize {
        self.nonce_codeword_count + self.sharing.get_total_length().div_ceil(self.message_length)
    }

    /// Returns the codewords that cover the envelope of a holder.
    fn get_codeword_range(&self, holder_index: usize) -> Range<usize> {
        let Range { start, end } = self.sharing.get_envelope_range(holder_index);
        self.nonce_codeword_count + start / self.message_length
            ..self.nonce_codeword_count + end.div_ceil(self.message_length)
    }

    fn get_piece_length(&self, holder_index: usize) -> usize {
        self.nonce_codeword_count + self.get_codeword_range(holder_index).len()
    }

    fn open_envelope(&self, holder_index: usize, key: &LinkKey, nonce: &Nonce, envelope: &[Fp]) -> Option<CellShare> {
        Some(CellShare {
            nonce: *nonce,
            elements: self.sharing.open_envelope(holder_index, key, nonce, &(), envelope)?,
        })
    }

    /// Interpolates exactly `message_length` pieces, and opens the holder's envelope.
    fn open_pieces(&self, holder_index: usize, key: &LinkKey, pieces: &[Piece<'_>]) -> Option<CellShare> {
        let (points, symbols) = stack_pieces(pieces);
        self.open_symbols(holder_index, key, &points, &symbols)
    }

    /// The same for a matrix with the piece of each of `points` as a row.
    fn open_symbols(&self, holder_index: usize, key: &LinkKey, points: &[Fp], symbols: &Matrix) -> Option<CellShare> {
        let decoder = compute_interpolation_matrix(points, &get_lane_points(self.message_length));
        let messages = decoder.multiply(symbols).transpose().into_vec();
        let range = self.sharing.get_envelope_range(holder_index);
        let offset = self.nonce_codeword_count * self.message_length + range.start % self.message_length;
        self.open_envelope(holder_index, key, messages.first_chunk()?, &messages[offset..][..range.len()])
    }
}

type Piece<'a> = (ServerId, &'a [Fp]);

/// Returns the members' points, and a matrix with one row per piece.
fn stack_pieces(pieces: &[Piece<'_>]) -> (Vec<Fp>, Matrix) {
    let points = pieces.iter().map(|(member, _)| get_party_point(member.0)).collect();
    let piece_length = pieces.first().map_or(0, |(_, symbols)| symbols.len());
    (points, Matrix::from_fn(pieces.len(), piece_length, |row, column| pieces[row].1[column]))
}

/// Shares `cell` among the key holders.
///
/// Panics unless `keys` is parallel to `epoch.holders` and `cell` has the epoch's layout.
pub fn split_submission(
    epoch: &Epoch,
    id: SubmissionId,
    keys: &[LinkKey],
    cell: &[Fp],
    rng: &mut impl CryptoRng,
) -> SubmissionUpload {
    split_submission_with_nonce(epoch, id, keys, cell, generate_nonce(rng))
}

/// Like [`split_submission`], with a random `nonce` that no other sharing uses.
pub fn split_submission_with_nonce(
    epoch: &Epoch,
    id: SubmissionId,
    keys: &[LinkKey],
    cell: &[Fp],
    nonce: Nonce,
) -> SubmissionUpload {
    let Layout { packing, sharing, .. } = Layout::new(epoch, id);
    SubmissionUpload {
        nonce,
        envelopes: sharing.seal_envelopes(keys, &nonce, &(), &packing.pack_elements(cell), 0).into(),
    }
}

impl SubmissionUpload {
    /// Returns whether the upload has the length of a submission of `epoch`.
    pub fn has_valid_length(&self, epoch: &Epoch, id: SubmissionId) -> bool {
        self.envelopes.len() == Layout::new(epoch, id).sharing.get_total_length()
    }

    /// Returns a matrix with one message of `message_length` elements in each column.
    fn arrange_messages(&self, message_length: usize) -> Matrix {
        let mut elements = Vec::new();
        for segment in [&self.nonce, &self.envelopes[..]] {
            elements.extend_from_slice(segment);
            elements.resize(elements.len().next_multiple_of(message_length), Fp::ZERO);
        }
        Matrix::from_vec(elements.len() / message_length, message_length, elements).transpose()
    }

    /// Returns one share per member of `committee`. A server's share does not depend on the other members.
    pub fn encode_shares(&self, epoch: &Epoch, id: SubmissionId, committee: &[ServerId]) -> Vec<EntryShare> {
        let points: Vec<Fp> = committee.iter().map(|member| get_party_point(member.0)).collect();
        encode_messages(&self.arrange_messages(Layout::new(epoch, id).message_length), &points)
    }

    /// Returns what a gateway forwards to a holder. If the upload is too short, the part does not open.
    pub fn get_part(&self, epoch: &Epoch, id: SubmissionId, holder_index: usize) -> Vec<Fp> {
        let envelope = self.envelopes.get(Layout::new(epoch, id).sharing.get_envelope_range(holder_index));
        [&self.nonce, envelope.unwrap_or_default()].concat()
    }
}

/// Returns the share at each of `points` of the codewords whose messages are the columns of `messages`.
fn encode_messages(messages: &Matrix, points: &[Fp]) -> Vec<EntryShare> {
    let symbols = compute_interpolation_matrix(&get_lane_points(messages.row_count()), points).multiply(messages);
    symbols.iter_rows().map(|row| EntryShare { symbols: row.to_vec().into() }).collect()
}

/// Returns the length of the result of [`SubmissionUpload::get_part`].
pub fn get_part_length(epoch: &Epoch, id: SubmissionId, holder_index: usize) -> usize {
    NONCE_ELEMENTS + Layout::new(epoch, id).sharing.get_envelope_range(holder_index).len()
}

/// Returns the holder's share of the cell if `part` has a valid MAC.
pub fn open_part(
    epoch: &Epoch,
    id: SubmissionId,
    holder_index: usize,
    key: &LinkKey,
    part: &[Fp],
) -> Option<CellShare> {
    let (nonce, envelope) = part.split_first_chunk()?;
    Layout::new(epoch, id).open_envelope(holder_index, key, nonce, envelope)
}

impl EntryShare {
    /// Returns the hash by which the client authenticates a share that its gateway relays.
    pub fn compute_digest(&self, epoch_number: u64, id: SubmissionId) -> ShareDigest {
        let digest = hash_value("entry share", &(epoch_number, id, self));
        std::array::from_fn(|index| digest[index])
    }

    /// Returns whether the share has the length of a submission of `epoch`.
    pub fn has_valid_length(&self, epoch: &Epoch, id: SubmissionId) -> bool {
        self.symbols.len() == Layout::new(epoch, id).get_codeword_count()
    }

    /// Returns what this member forwards to a holder. It is empty if the share is too short.
    pub fn get_piece(&self, epoch: &Epoch, id: SubmissionId, holder_index: usize) -> Vec<Fp> {
        let layout = Layout::new(epoch, id);
        let envelope_symbols = self.symbols.get(layout.get_codeword_range(holder_index));
        envelope_symbols.map_or_else(Vec::new, |rest| [&self.symbols[..layout.nonce_codeword_count], rest].concat())
    }
}

/// Returns the length of the result of [`EntryShare::get_piece`].
pub fn get_piece_length(epoch: &Epoch, id: SubmissionId, holder_index: usize) -> usize {
    Layout::new(epoch, id).get_piece_length(holder_index)
}

/// Returns the holder's share of the cell if `pieces` yield a valid MAC.
///
/// It succeeds at once if the wrong pieces are at most half of the surplus. Otherwise it searches the subsets of
/// `reconstruct_count` pieces, if `allow_search` returns true. Those of the first `save_count` pieces come first, and take
/// about a millisecond. Each further one is deducted from `spare_subset_count`, and the search ends when that is 0.
/// Pieces of a wrong length and repeated members are ignored.
pub fn reconstruct_pieces(
    epoch: &Epoch,
    id: SubmissionId,
    holder_index: usize,
    key: &LinkKey,
    pieces: &[(ServerId, &[Fp])],
    allow_search: impl FnOnce() -> bool,
    spare_subset_count: &mut usize,
) -> Option<CellShare> {
    let layout = Layout::new(epoch, id);
    let (piece_length, required_count) = (layout.get_piece_length(holder_index), layout.message_length);
    let mut members = ServerSet::default();
    let mut pieces = pieces.to_vec();
    pieces.retain(|&(member, symbols)| symbols.len() == piece_length && members.insert(member));
    let open_pieces = |subset: &[Piece<'_>]| layout.open_pieces(holder_index, key, subset.get(..required_count)?);
    open_pieces(pieces.get(..required_count)?).or_else(|| match drop_wrong_pieces(&pieces, required_count) {
        // All pieces agree, so every subset has the same invalid MAC.
        Some(consistent) if consistent.len() == pieces.len() => None,
        consistent => consistent.and_then(|subset| open_pieces(&subset)).or_else(|| {
            // Beyond the decoding radius the MAC identifies the right subset, among at most 6,435.
            let sizes = epoch.get_committee_sizes();
            let candidates = allow_search().then(|| &pieces[..pieces.len().min(sizes.member_count)])?;
            (0..1u32 << candidates.len())
                .filter(|mask| mask.count_ones() as usize == required_count)
                .map_while(|mask| {
                    *spare_subset_count = spare_subset_count.checked_sub((mask >> sizes.save_count > 0).into())?;
                    Some(Vec::from_iter(
                        (0..candidates.len()).filter(|index| mask >> index & 1 == 1).map(|index| candidates[index]),
                    ))
                })
                .find_map(|subset| open_pieces(&subset))
        }),
    })
}

/// Returns the pieces in which Reed-Solomon decoding finds no error, or `None` if it fails.
fn drop_wrong_pieces<'a>(pieces: &[Piece<'a>], message_length: usize) -> Option<Vec<Piece<'a>>> {
    let (points, symbols) = stack_pieces(pieces);
    let syndromes = compute_parity_matrix(&points, message_length - 1).multiply(&symbols).transpose();
    let mut is_wrong = vec![false; pieces.len()];
    for codeword_syndromes in syndromes.iter_rows() {
        for index in locate_errors_from_syndromes(&points, codeword_syndromes)? {
            is_wrong[index] = true;
        }
    }
    Some(pieces.iter().zip(is_wrong).filter(|(_, is_wrong)| !is_wrong).map(|(&piece, _)| piece).collect())
}

#[cfg(test)]
mod tests {
    use rand::RngExt;
    use rand::seq::SliceRandom;

    use super::*;
    use crate::codec::encode;
    use crate::fixtures::{Fixture, ID, generate_elements};

    type OwnedPiece = (ServerId, Vec<Fp>);

    struct Submission {
        fixture: Fixture,
        cell: Vec<Fp>,
        committee: Vec<ServerId>,
        upload: SubmissionUpload,
        shares: Vec<EntryShare>,
        spare_subset_count: usize,
    }

    impl Submission {
        fn new(holder_count: usize) -> Self {
            let mut fixture = Fixture::new(holder_count);
            let Fixture { epoch, keys, rng } = &mut fixture;
            let cell = generate_elements(rng, epoch.parameters.value.get_cell_layout().get_element_count());
            let committee = epoch.assign_committees().get_committee(ID.client, 0);
            let upload = split_submission(epoch, ID, keys, &cell, rng);
            let shares = upload.encode_shares(epoch, ID, &committee);
            Self { fixture, cell, committee, upload, shares, spare_subset_count: 0 }
        }

        fn get_pieces(&self, holder_index: usize) -> Vec<OwnedPiece> {
            let pieces = self.shares.iter().map(|share| share.get_piece(&self.fixture.epoch, ID, holder_index));
            self.committee.iter().copied().zip(pieces).collect()
        }

        fn reconstruct_pieces(&self, holder_index: usize, pieces: &[OwnedPiece]) -> Option<Vec<Fp>> {
            let pieces: Vec<_> = pieces.iter().map(|(member, symbols)| (*member, symbols.as_slice())).collect();
            let Fixture { epoch, keys, .. } = &self.fixture;
            reconstruct_pieces(epoch, ID, holder_index, &keys[holder_index], &pieces, || true, &mut {
                self.spare_subset_count
            })
            .map(|share| share.elements)
        }
    }

    #[test]
    fn holders_obtain_a_sharing_of_the_cell_from_the_fewest_pieces() {
        for holder_count in [7, 10, 13, 20, 60, 500] {
            let submission = Submission::new(holder_count);
            let epoch = &submission.fixture.epoch;
            assert!(submission.shares.iter().all(|share| share.has_valid_length(epoch, ID)));
            let reconstruct_share = |index| {
                let pieces = submission.get_pieces(index);
                assert_eq!(pieces[0].1.len(), get_piece_length(epoch, ID, index));
                let first_index = pieces.len() - epoch.get_committee_sizes().reconstruct_count;
                assert_eq!(submission.reconstruct_pieces(index, &pieces[first_index + 1..]), None);
                submission.reconstruct_pieces(index, &pieces[first_index..]).unwrap()
            };
            let shares: Vec<Vec<Fp>> = (0..holder_count).map(reconstruct_share).collect();
            let secrets = submission.fixture.reconstruct_secrets(&shares, epoch.input_lanes, 0);
            assert_eq!(secrets.transpose().as_slice()[..submission.cell.len()], submission.cell);
        }
    }

    #[test]
    fn up_to_four_wrong_pieces_are_corrected_if_seven_are_right() {
        let mut submission = Submission::new(60);
        for holder_index in 0..60 {
            let mut pieces = submission.get_pieces(holder_index);
            let expected = submission.reconstruct_pieces(holder_index, &pieces).unwrap();
            let (wrong_count, rng) = (1 + holder_index % 4, &mut submission.fixture.rng);
            pieces.truncate(rng.random_range(7 + wrong_count..=15));
            for (_, symbols) in &mut pieces[..wrong_count] {
                let index = rng.random_range(0..symbols.len());
                symbols[index] += Fp::random_nonzero(rng);
            }
            pieces.shuffle(rng);
            pieces.extend([pieces[0].clone(), (ServerId(999), vec![])]);
            assert_eq!(submission.reconstruct_pieces(holder_index, &pieces), Some(expected));
        }
    }

    #[test]
    fn seven_right_pieces_suffice_among_eight_wrong_ones_if_the_search_may_try_every_subset() {
        let mut submission = Submission::new(60);
        let mut pieces = submission.get_pieces(0);
        let expected = submission.reconstruct_pieces(0, &pieces);
        for (_, symbols) in &mut pieces[..8] {
            symbols[1] += Fp::random_nonzero(&mut submission.fixture.rng);
        }
        // The right subset is the last of 6,435, and the first 330 are free.
        for (spare_subset_count, expected) in [(6104, None), (6105, expected)] {
            submission.spare_subset_count = spare_subset_count;
            assert_eq!(submission.reconstruct_pieces(0, &pieces), expected);
        }
    }

    #[test]
    fn six_right_pieces_yield_no_share() {
        let mut submission = Submission::new(60);
        let mut pieces = submission.get_pieces(0);
        for (_, symbols) in &mut pieces[6..] {
            *symbols = generate_elements(&mut submission.fixture.rng, symbols.len());
        }
        assert_eq!(submission.reconstruct_pieces(0, &pieces), None);
    }

    #[test]
    fn reference_upload_is_below_25_kilobytes_and_its_shares_below_52() {
        let Submission { fixture: Fixture { mut epoch, keys, mut rng }, cell, upload, shares, .. } =
            Submission::new(500);
        assert!(encode(&upload).len() < 24_200);
        assert!(shares.iter().map(|share| encode(share).len()).sum::<usize>() < 51_800);
        // Only the fewer lanes, with which a submission survives any crash of 30%, have enlarged it.
        assert_eq!(std::mem::replace(&mut epoch.input_lanes, 108), 101);
        let upload = split_submission(&epoch, ID, &keys, &cell, &mut rng);
        assert!(encode(&upload).len() < 23_000);
        let shares = upload.encode_shares(&epoch, ID, &Vec::from_iter((0..15).map(ServerId)));
        assert!(shares.iter().map(|share| encode(share).len()).sum::<usize>() < 49_000);
    }

    #[test]
    fn upload_grows_by_at_most_a_quarter_while_a_fifth_of_the_servers_is_down() {
        let Submission { fixture: Fixture { mut epoch, keys, mut rng }, cell, upload, .. } = Submission::new(100);
        epoch.holders = epoch.holders.iter().take(80).cloned().collect();
        epoch.input_lanes = crate::parameters::get_input_lanes(80, epoch.threshold);
        let healthy_bytes = encode(&upload).len();
        let outage_bytes = encode(&split_submission(&epoch, ID, &keys[..80], &cell, &mut rng)).len();
        assert!(4 * outage_bytes <= 5 * healthy_bytes, "{healthy_bytes} bytes grow to {outage_bytes}");
    }

    #[test]
    fn part_opens_to_the_same_share_as_the_pieces_unless_it_is_altered() {
        let submission = Submission::new(60);
        let Fixture { epoch, keys, .. } = &submission.fixture;
        for (index, key) in keys.iter().enumerate() {
            let part = submission.upload.get_part(epoch, ID, index);
            assert_eq!(part.len(), get_part_length(epoch, ID, index));
            let expected = submission.reconstruct_pieces(index, &submission.get_pieces(index)).unwrap();
            let expected = CellShare { nonce: submission.upload.nonce, elements: expected };
            assert_eq!(open_part(epoch, ID, index, key, &part), Some(expected));
            for altered_index in 0..part.len() {
                let mut altered = part.clone();
                altered[altered_index] += Fp::ONE;
                assert_eq!(open_part(epoch, ID, index, key, &altered), None);
                assert_eq!(open_part(epoch, ID, index, key, &part[..altered_index]), None);
            }
        }
    }

    #[test]
    fn fuzz_upload_is_refused_or_changes_the_digests_of_the_shares() {
        let Submission { fixture: Fixture { epoch, .. }, upload, shares, committee, .. } = Submission::new(60);
        let truncated = SubmissionUpload { envelopes: upload.envelopes[..9].to_vec().into(), ..upload };
        assert!(!truncated.has_valid_length(&epoch, ID) && upload.has_valid_length(&epoch, ID));
        qpost_simulation::fuzz_values(&[upload.clone(), truncated], 600, |mutated| {
            assert!(mutated.get_part(&epoch, ID, 59).len() <= get_part_length(&epoch, ID, 59));
            let share = &mutated.encode_shares(&epoch, ID, &committee)[0];
            assert!(
                mutated == upload
                    || !mutated.has_valid_length(&epoch, ID)
                    || share.compute_digest(2, ID) != shares[0].compute_digest(2, ID)
            );
        });
    }

    #[test]
    fn fuzz_share_yields_no_piece_of_a_wrong_length() {
        let Submission { fixture: Fixture { epoch, .. }, shares, .. } = Submission::new(60);
        let truncated = EntryShare { symbols: shares[0].symbols[..9].to_vec().into() };
        assert!(!truncated.has_valid_length(&epoch, ID));
        qpost_simulation::fuzz_values(&[shares[0].clone(), truncated], 600, |share| {
            for index in [0, 30, 59, 60] {
                assert!([0, get_piece_length(&epoch, ID, index)].contains(&share.get_piece(&epoch, ID, index).len()));
            }
        });
    }
}
