//! Graded shares, with which a saved submission survives more failed members than its plain shares tolerate.
//!
//! A member's graded share is its symbols of the upload's codewords at `grade` points. The first of them is its plain
//! share, and `reconstruct_count` symbols of any members determine the upload. See journal/graded-shares.md.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use qpost_field::{Fp, Matrix, batch_invert, compute_interpolation_matrix, get_party_point};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use super::{CellShare, EntryShare, Layout, Piece, ShareDigest, SubmissionUpload};
use crate::codec::hash_value;
use crate::epoch::Epoch;
use crate::input::NONCE_ELEMENTS;
use crate::keys::LinkKey;
use crate::parameters::{COMMITTEE_SIZE, CommitteeSizes};
use crate::{ServerId, SubmissionId};

/// The number of shares in a [`GradedShare`].
pub type Grade = u8;

/// With one share for each member, the search for those that are correct would have to try 6,435 subsets.
const MIN_SEARCHED_GRADE: Grade = 2;

/// Which acknowledgements save a submission.
#[derive(Clone, Debug)]
pub struct SaveRule {
    sizes: CommitteeSizes,
    /// The members that may be Byzantine among those that acknowledge.
    tolerated_count: usize,
    grades: RangeInclusive<Grade>,
}

impl SaveRule {
    /// Returns the rule of committees of `sizes` under the privacy threshold `threshold`.
    pub fn new(sizes: CommitteeSizes, threshold: usize) -> Self {
        let grades = match sizes.has_graded_shares(threshold) {
            true => MIN_SEARCHED_GRADE..=sizes.reconstruct_count as Grade,
            false => 1..=1,
        };
        Self { sizes, tolerated_count: sizes.save_count.saturating_sub(sizes.get_honest_save_count(threshold)), grades }
    }

    /// Returns the grade at which `save_count` acknowledgements suffice. No member stores a higher one.
    pub fn get_max_grade(&self) -> Grade {
        *self.grades.end()
    }

    /// Returns the acknowledgements of at least `grade` that save a submission. Their honest members can reconstruct it.
    fn count_required_members(&self, grade: Grade) -> usize {
        self.sizes.save_count.max(self.tolerated_count + self.sizes.reconstruct_count.div_ceil(grade.into()))
    }

    /// Returns the lowest grade at which `member_count` acknowledgements save a submission, or else the highest.
    pub fn choose_grade(&self, member_count: usize) -> Grade {
        let lowest = self.grades.clone().find(|&grade| self.count_required_members(grade) <= member_count);
        lowest.unwrap_or(self.get_max_grade())
    }

    /// Returns whether the grades that distinct members have `acknowledged` save a submission.
    pub fn is_saved(&self, acknowledged: impl Iterator<Item = Grade> + Clone) -> bool {
        let count_members = |grade| acknowledged.clone().filter(|&own_grade| own_grade >= grade).count();
        self.grades.clone().any(|grade| count_members(grade) >= self.count_required_members(grade))
    }
}

/// Consecutive shares of one member.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GradedShare(Vec<Arc<EntryShare>>);

impl From<EntryShare> for GradedShare {
    fn from(share: EntryShare) -> Self {
        Self(vec![Arc::new(share)])
    }
}

impl GradedShare {
    /// Returns the number of shares.
    pub fn get_grade(&self) -> Grade {
        self.0.len().try_into().unwrap_or(Grade::MAX)
    }

    /// Returns the first `grade` shares, or all if there are fewer.
    pub fn get_prefix(&self, grade: Grade) -> Self {
        Self(self.0.iter().take(grade.into()).cloned().collect())
    }

    /// Appends the shares that follow these.
    pub fn append_shares(&mut self, further: Self) {
        self.0.extend(further.0);
    }

    /// Returns whether the grade and the length of each share are those of a submission of `epoch`.
    pub fn has_valid_length(&self, epoch: &Epoch, id: SubmissionId) -> bool {
        (1..=epoch.get_save_rule().get_max_grade()).contains(&self.get_grade())
            && self.0.iter().all(|share| share.has_valid_length(epoch, id))
    }

    /// Returns the hashes by which the client authenticates the prefixes, from grade 1 on.
    pub fn compute_digests(&self, epoch_number: u64, id: SubmissionId) -> Vec<ShareDigest> {
        let mut digests: Vec<ShareDigest> = Vec::new();
        for share in &self.0 {
            let own_digest = share.compute_digest(epoch_number, id);
            digests.push(digests.last().map_or(own_digest, |previous_digest| {
                let digest = hash_value("graded share", &(previous_digest, own_digest));
                std::array::from_fn(|index| digest[index])
            }));
        }
        digests
    }

    /// Returns the concatenated pieces of the first `grade` shares for a holder.
    pub fn get_piece(&self, epoch: &Epoch, id: SubmissionId, holder_index: usize, grade: Grade) -> Vec<Fp> {
        self.0.iter().take(grade.into()).flat_map(|share| share.get_piece(epoch, id, holder_index)).collect()
    }
}

/// Returns the point of a member's share with `share_index`. The first is the server's own point.
fn get_share_point(member: ServerId, share_index: usize) -> Fp {
    get_party_point(member.0) + Fp::from_u64((share_index as u64) << u16::BITS)
}

impl SubmissionUpload {
    /// Returns the shares with `indices` of each of `members`.
    pub fn encode_graded_shares(&self, epoch: &Epoch, members: &[ServerId], indices: Range<Grade>) -> Vec<GradedShare> {
        let messages = self.arrange_messages(epoch.get_committee_sizes().reconstruct_count.max(1));
        members.iter().map(|&member| encode_graded_share(&messages, member, indices.clone())).collect()
    }

    /// Returns the share of the highest grade whose first is `share`, if this upload has that share for `member`.
    pub fn complete_share(&self, member: ServerId, share: &EntryShare) -> Option<GradedShare> {
        let count_codewords = |length| NONCE_ELEMENTS.div_ceil(length) + self.envelopes.len().div_ceil(length);
        let message_length = (1..=COMMITTEE_SIZE).find(|&length| count_codewords(length) == share.symbols.len())?;
        let graded = encode_graded_share(&self.arrange_messages(message_length), member, 0..message_length as Grade);
        (*graded.0[0] == *share).then_some(graded)
    }
}

fn encode_graded_share(messages: &Matrix, member: ServerId, indices: Range<Grade>) -> GradedShare {
    let points = Vec::from_iter(indices.map(|index| get_share_point(member, index.into())));
    GradedShare(super::encode_messages(messages, &points).into_iter().map(Arc::new).collect())
}

/// Returns the holder's share of the cell if enough members of one grade have sent correct `pieces`.
///
/// `pieces` must be those of distinct members of one committee. At most 1,940 subsets are tried, and only those whose
/// surplus symbols agree cost an interpolation and a MAC.
pub fn reconstruct_graded_pieces(
    epoch: &Epoch,
    id: SubmissionId,
    holder_index: usize,
    key: &LinkKey,
    pieces: &[Piece<'_>],
    rng: &mut impl CryptoRng,
) -> Option<CellShare> {
    let layout = Layout::new(epoch, id);
    let (piece_length, message_length) = (layout.get_piece_length(holder_index), layout.message_length);
    let weight = Fp::random(rng);
    (1..=message_length.div_ceil(MIN_SEARCHED_GRADE.into())).find_map(|member_count| {
        let grade = message_length.div_ceil(member_count);
        let (points, rows): (Vec<Fp>, Vec<&[Fp]>) = (pieces.iter())
            .filter_map(|&(member, symbols)| Some((member, symbols.get(..grade * piece_length)?)))
            .flat_map(|(member, symbols)| {
                symbols.chunks(piece_length).enumerate().map(move |(index, row)| (get_share_point(member, index), row))
            })
            .unzip();
        // The codewords are combined with the powers of `weight`, which no sender can predict.
        let values = Vec::from_iter(rows.iter().map(|row| row.iter().fold(Fp::ZERO, |sum, &next| sum * weight + next)));
        // For each polynomial whose MAC is invalid, whether each symbol lies on it.
        let mut refuted: Vec<Vec<bool>> = Vec::new();
        let mut open_subset = |indices: &[usize]| {
            if refuted.iter().any(|is_on_polynomial| indices.iter().all(|&index| is_on_polynomial[index])) {
                return None;
            }
            let indices = &indices[..message_length];
            let own_points = Vec::from_iter(indices.iter().map(|&index| points[index]));
            let own_values = Matrix::from_fn(message_length, 1, |row, _| values[indices[row]]);
            let expected = compute_interpolation_matrix(&own_points, &points).multiply(&own_values).into_vec();
            refuted.push(expected.iter().zip(&values).map(|(expected, actual)| expected == actual).collect());
            let symbols = Matrix::from_fn(message_length, piece_length, |row, column| rows[indices[row]][column]);
            layout.open_symbols(holder_index, key, &own_points, &symbols)
        };
        SubsetSearch::new(&points, grade, message_length).extend_subset(&mut Vec::new(), &values, &mut open_subset)
    })
}

/// Enumerates the smallest sets of members that have `message_length` symbols, all on one polynomial with that many
/// coefficients. Sets with a common prefix share its divided differences.
struct SubsetSearch {
    grade: usize,
    message_length: usize,
    /// Row i has the inverses of the differences of the later points from point i.
    inverse_differences: Vec<Vec<Fp>>,
}

impl SubsetSearch {
    /// `points` has `grade` consecutive points for each member.
    fn new(points: &[Fp], grade: usize, message_length: usize) -> Self {
        let list_differences = |index: usize| points[index + 1..].iter().map(move |&point| point - points[index]);
        let mut inverses = Vec::from_iter((0..points.len()).flat_map(list_differences));
        batch_invert(&mut inverses);
        let mut inverses = inverses.into_iter();
        let inverse_differences = (0..points.len()).rev().map(|length| inverses.by_ref().take(length).collect());
        Self { grade, message_length, inverse_differences: inverse_differences.collect() }
    }

    /// Passes each set that starts with the symbols `indices` to `accept`, until that returns a value. `differences` has
    /// the divided difference of those symbols and each later one.
    fn extend_subset<T>(
        &self,
        indices: &mut Vec<usize>,
        differences: &[Fp],
        accept: &mut impl FnMut(&[usize]) -> Option<T>,
    ) -> Option<T> {
        let Some(missing_count @ 1..) = self.message_length.checked_sub(indices.len()) else { return accept(indices) };
        let (prefix_length, mut next) = (indices.len(), differences.to_vec());
        (indices.last().map_or(0, |last| last + 1)..differences.len()).step_by(self.grade).find_map(|start| {
            let (pivot_end, member_end) = (start + missing_count.min(self.grade), start + self.grade);
            let end = if missing_count > self.grade { differences.len() } else { member_end };
            next[start..end].copy_from_slice(&differences[start..end]);
            for pivot in start..pivot_end {
                let pivot_value = next[pivot];
                for (value, &inverse) in next[pivot + 1..end].iter_mut().zip(&self.inverse_differences[pivot]) {
                    *value = (*value - pivot_value) * inverse;
                }
            }
            indices.truncate(prefix_length);
            indices.extend(start..member_end);
            let is_consistent = next[pivot_end..member_end].iter().all(|&value| value == Fp::ZERO);
            is_consistent.then(|| self.extend_subset(indices, &next, accept))?
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::RngExt;
    use rand::seq::SliceRandom;

    use super::*;
    use crate::fixtures::{Fixture, ID, generate_elements};
    use crate::submission::{open_part, split_submission};

    fn create_upload(Fixture { epoch, keys, rng }: &mut Fixture) -> SubmissionUpload {
        let cell = generate_elements(rng, epoch.parameters.value.get_cell_layout().get_element_count());
        split_submission(epoch, ID, keys, &cell, rng)
    }

    #[test]
    fn reference_committee_saves_with_14_shares_of_grade_2_and_with_11_of_grade_7() {
        let rule = Fixture::new(500).epoch.get_save_rule();
        assert_eq!([15, 14, 13, 12, 11, 10].map(|count| rule.choose_grade(count)), [2, 2, 3, 4, 7, 7]);
        for (grade, count) in [(2, 14), (3, 13), (4, 12), (6, 12), (7, 11)] {
            let is_saved =
                |count| rule.is_saved(std::iter::repeat_n(grade, count).chain(std::iter::repeat_n(1, 15 - count)));
            assert!(is_saved(count) && !is_saved(count - 1), "grade is {grade}");
        }
    }

    #[test]
    fn save_count_acknowledgements_of_the_highest_grade_save_at_every_size() {
        for (holder_count, threshold) in (7..=60).flat_map(|count| (1..count / 2).map(move |t| (count, t))) {
            let sizes = CommitteeSizes::from_holder_count(holder_count);
            let rule = SaveRule::new(sizes, threshold);
            let is_saved = |count| rule.is_saved(std::iter::repeat_n(rule.get_max_grade(), count));
            assert!(is_saved(sizes.save_count) && !is_saved(sizes.save_count - 1));
        }
    }

    /// The Byzantine members have the highest grades, and send nothing, random symbols, or those of another upload.
    #[test]
    fn saved_submission_is_reconstructed_whatever_the_tolerated_members_send() {
        for (holder_count, threshold) in [(10, 3), (13, 5), (25, 5), (35, 7), (45, 9), (60, 12), (500, 100)] {
            let mut fixture = Fixture::new(holder_count);
            (fixture.epoch.threshold, fixture.epoch.input_lanes) = (threshold, holder_count / 5);
            let upload = create_upload(&mut fixture);
            let Fixture { epoch, keys, mut rng } = fixture;
            let forged_envelopes = generate_elements(&mut rng, upload.envelopes.len()).into();
            let forged = SubmissionUpload { envelopes: forged_envelopes, ..upload.clone() };
            let (rule, mut members) = (epoch.get_save_rule(), epoch.assign_committees().get_committee(ID.client, 0));
            let max_grade = rule.get_max_grade();
            let byzantine_count = threshold.min(epoch.get_committee_sizes().save_count - 1);
            let mut saved_count = 0;
            for case in 0..150 {
                members.shuffle(&mut rng);
                let min_grade = rng.random_range(0..=max_grade);
                let mut grades = Vec::from_iter(members.iter().map(|_| rng.random_range(min_grade..=max_grade)));
                grades.iter_mut().take(case % 5).for_each(|grade| *grade = 0);
                grades.sort_unstable_by(|left, right| right.cmp(left));
                if !rule.is_saved(grades.iter().copied()) {
                    continue;
                }
                saved_count += 1;
                let index = rng.random_range(0..holder_count);
                let mut pieces =
                    Vec::from_iter(members.iter().zip(grades).enumerate().map(|(rank, (&member, grade))| {
                        let source = if rank < byzantine_count { &forged } else { &upload };
                        let share = source.encode_graded_shares(&epoch, &[member], 0..grade).remove(0);
                        let piece = share.get_piece(&epoch, ID, index, grade);
                        match (rank < byzantine_count).then_some(case % 3) {
                            Some(0) => (member, Vec::new()),
                            Some(1) => (member, generate_elements(&mut rng, piece.len())),
                            _ => (member, piece),
                        }
                    }));
                pieces.shuffle(&mut rng);
                let pieces = Vec::from_iter(pieces.iter().map(|(member, piece)| (*member, &piece[..])));
                let expected = open_part(&epoch, ID, index, &keys[index], &upload.get_part(&epoch, ID, index));
                let actual = reconstruct_graded_pieces(&epoch, ID, index, &keys[index], &pieces, &mut rng);
                assert!(expected.is_some() && actual == expected, "holder_count is {holder_count}, case is {case}");
            }
            assert!(saved_count >= 30, "{saved_count} cases are saved with {holder_count} holders");
        }
    }

    /// Times the search on a bad client's pieces of grade 7: random ones, and those of one upload with wrong MACs.
    #[test]
    #[ignore = "a measurement"]
    fn measure_failing_search() {
        let mut fixture = Fixture::new(500);
        let upload = create_upload(&mut fixture);
        let Fixture { epoch, keys, mut rng } = fixture;
        let members = epoch.assign_committees().get_committee(ID.client, 0);
        let shares = upload.encode_graded_shares(&epoch, &members, 0..7);
        for (member_count, random_count) in [(15, 15), (15, 1), (15, 0), (3, 3)] {
            let mut pieces = Vec::from_iter(shares.iter().map(|share| share.get_piece(&epoch, ID, 250, 7)));
            pieces[..random_count].iter_mut().for_each(|piece| *piece = generate_elements(&mut rng, piece.len()));
            let pieces = Vec::from_iter(members.iter().copied().zip(pieces.iter().map(|piece| &piece[..])));
            let durations = (0..50).map(|_| {
                let start = std::time::Instant::now();
                assert!(
                    reconstruct_graded_pieces(&epoch, ID, 250, &keys[0], &pieces[..member_count], &mut rng).is_none()
                );
                start.elapsed()
            });
            println!("{random_count} of {member_count} pieces are random: {:?}", durations.min());
        }
    }

    #[test]
    fn search_passes_on_only_subsets_on_one_polynomial() {
        let points = Vec::from_iter((0..30).map(|index| get_share_point(ServerId(index / 2), (index % 2).into())));
        let mut values = generate_elements(&mut Fixture::new(10).rng, 30);
        // Members 2, 5, 9, 13 and 14 lie on x^6.
        for index in [2, 5, 9, 13, 14].into_iter().flat_map(|member| [2 * member, 2 * member + 1]) {
            values[index] = (0..6).fold(Fp::ONE, |power, _| power * points[index]);
        }
        let mut subset_count = 0;
        let mut count_subset = |_: &[usize]| {
            subset_count += 1;
            None::<()>
        };
        SubsetSearch::new(&points, 2, 7).extend_subset(&mut Vec::new(), &values, &mut count_subset);
        assert_eq!(subset_count, 5);
    }

    #[test]
    fn graded_share_starts_with_the_plain_share_and_follows_from_a_stored_upload() {
        let mut fixture = Fixture::new(60);
        let (upload, other_upload) = (create_upload(&mut fixture), create_upload(&mut fixture));
        let (epoch, members) = (&fixture.epoch, [ServerId(u16::MAX)]);
        let share = upload.encode_shares(epoch, ID, &members).remove(0);
        let mut graded = GradedShare::from(share.clone());
        graded.append_shares(upload.encode_graded_shares(epoch, &members, 1..7).remove(0));
        assert_eq!(graded.compute_digests(2, ID)[0], share.compute_digest(2, ID));
        assert_eq!(upload.complete_share(members[0], &share), Some(graded));
        assert_eq!(other_upload.complete_share(members[0], &share), None);
    }

    #[test]
    fn fuzz_graded_share_is_refused_or_has_another_digest() {
        let mut fixture = Fixture::new(60);
        let upload = create_upload(&mut fixture);
        let Fixture { epoch, keys, mut rng } = fixture;
        let [share, excessive] =
            [3, 8].map(|grade| upload.encode_graded_shares(&epoch, &[ServerId(1)], 0..grade).remove(0));
        assert!(share.has_valid_length(&epoch, ID) && !excessive.has_valid_length(&epoch, ID));
        let digest = share.compute_digests(2, ID)[2];
        qpost_simulation::fuzz_values(&[share.clone(), GradedShare::default()], 600, |mutated| {
            assert!(mutated.get_prefix(3) == share || !mutated.compute_digests(2, ID).contains(&digest));
            let piece = mutated.get_piece(&epoch, ID, 59, 3);
            assert!(reconstruct_graded_pieces(&epoch, ID, 59, &keys[59], &[(ServerId(1), &piece)], &mut rng).is_none());
        });
    }
}
