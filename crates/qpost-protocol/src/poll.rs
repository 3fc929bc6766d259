//! A fetch on its way from the client, through its gateway, to the key holders.

use qpost_field::{Elements, Fp};
use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, ZeroizeOnDrop};

use crate::SubmissionId;
use crate::epoch::Epoch;
use crate::input::{InputSharing, Packing, generate_nonce};
pub use crate::input::{NONCE_ELEMENTS, Nonce};
use crate::keys::LinkKey;
use crate::parameters::{FETCH_CELLS, WINDOW_SIDE, get_degree, get_reply_degree};
pub use crate::window::Window;
use crate::window::{HIGH_DIGIT_BASE, get_row_digits};

/// The elements of a poll: the one-hot high digit of the row, then the one-hot low digit.
pub const DIGIT_ELEMENTS: usize = HIGH_DIGIT_BASE + WINDOW_SIDE;
/// 31 bits. A holder verifies one part per client, serving member and attempt. A right guess gives that holder a
/// wrong share, which any client can do to its own fetch, and whose effect does not depend on the polled row.
pub const FETCH_MAC_ELEMENTS: usize = 1;

/// The public part of a poll.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PollTarget {
    /// The rows that the poll covers.
    pub window: Window,
    /// The column.
    pub column: usize,
}

/// The shape of a client's sharing of its digits. Each poll fills whole rows, so that servers can
/// batch any polls: element e is lane `e % lanes` of the poll's row `e / lanes`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DigitLayout {
    /// The secrets per sharing.
    pub lanes: usize,
    /// The degree of each sharing.
    pub degree: usize,
}

impl DigitLayout {
    /// Returns the layout with the fewest rows whose degree does not exceed that of a reply, so
    /// that servers that suffice to answer a poll also suffice to reshare its digits.
    pub fn new(threshold: usize, code_lanes: usize) -> Self {
        let max_lanes = get_reply_degree(threshold, code_lanes) + 1 - threshold;
        let lanes = DIGIT_ELEMENTS.div_ceil(DIGIT_ELEMENTS.div_ceil(max_lanes));
        Self { lanes, degree: get_degree(threshold, lanes) }
    }

    /// Returns the layout of the fetches of `epoch`.
    pub fn from_epoch(epoch: &Epoch) -> Self {
        Self::new(epoch.threshold, epoch.code_lanes)
    }

    /// Returns the rows of one poll.
    pub fn get_rows_per_poll(&self) -> usize {
        DIGIT_ELEMENTS.div_ceil(self.lanes)
    }

    fn get_packing(&self) -> Packing {
        Packing { segment_count: FETCH_CELLS, segment_length: DIGIT_ELEMENTS, lanes: self.lanes }
    }
}

/// What a client sends to its gateway.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FetchUpload {
    nonce: Nonce,
    targets: [PollTarget; FETCH_CELLS],
    #[serde(with = "qpost_field::dense")]
    envelopes: Elements,
}

/// What a gateway forwards to one key holder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FetchPart {
    nonce: Nonce,
    targets: [PollTarget; FETCH_CELLS],
    #[serde(with = "qpost_field::dense")]
    envelope: Elements,
}

/// A key holder's authenticated view of a fetch. A malicious client can give holders different views.
#[derive(Clone)]
pub struct FetchShare {
    /// Makes the pads of the replies unique.
    pub nonce: Nonce,
    /// In ascending order of column.
    pub targets: [PollTarget; FETCH_CELLS],
    /// For each poll, one share per row of the epoch's [`DigitLayout`].
    pub digit_shares: Vec<Fp>,
}

/// What a client keeps in order to open the replies to a fetch.
#[derive(Clone, Zeroize, ZeroizeOnDrop)]
pub struct FetchSecrets {
    #[zeroize(skip)]
    pub(crate) id: SubmissionId,
    pub(crate) nonce: Nonce,
    /// The key of the random combination in which wrong shares of a reply are located.
    pub(crate) challenge_key: [u8; 32],
    /// In the order of the arguments of [`split_fetch`].
    pub(crate) polls: Vec<PollSecret>,
}

#[derive(Clone, Zeroize)]
pub(crate) struct PollSecret {
    /// The index of the poll in the upload and in the reply.
    pub wire_index: usize,
    pub row: u64,
    pub column: usize,
    /// The inverse of the product of the factors of the two digits.
    pub inverse_scale: Fp,
}

fn describe_sharing(epoch: &Epoch, id: SubmissionId) -> InputSharing<'_> {
    let packing = DigitLayout::from_epoch(epoch).get_packing();
    let (lanes, row_count) = (packing.lanes, packing.get_row_count());
    InputSharing { epoch, id, domain: "fetch", mac_length: FETCH_MAC_ELEMENTS, lanes, row_count }
}

fn are_targets_valid(epoch: &Epoch, targets: &[PollTarget; FETCH_CELLS]) -> bool {
    targets.is_sorted_by(|left, right| left.column <= right.column)
        && targets.iter().all(|target| target.column < epoch.parameters.value.column_count)
}

/// Shares `polls`, each a target and a row, among the key holders.
///
/// The upload lists the polls by column, whatever their order in `polls`. Each digit is scaled by a
/// secret random factor, so an altered reply cannot equal another row's. Panics unless there are
/// [`FETCH_CELLS`] polls on columns in range and `keys` is parallel to `epoch.holders`.
pub fn split_fetch(
    epoch: &Epoch,
    id: SubmissionId,
    keys: &[LinkKey],
    polls: &[(PollTarget, u64)],
    rng: &mut impl CryptoRng,
) -> (FetchUpload, FetchSecrets) {
    assert_eq!(polls.len(), FETCH_CELLS, "polls has a wrong length");
    let get_sort_key = |index: usize| (polls[index].0.column, polls[index].0.window, index);
    let mut sort_keys: [_; FETCH_CELLS] = std::array::from_fn(get_sort_key);
    sort_keys.sort_unstable();
    let targets = sort_keys.map(|(column, window, _)| PollTarget { window, column });
    assert!(are_targets_valid(epoch, &targets), "the columns of polls must be in range");

    let nonce = generate_nonce(rng);
    let mut digits = [Fp::ZERO; FETCH_CELLS * DIGIT_ELEMENTS];
    let mut secrets = FetchSecrets { id, nonce, challenge_key: rng.random(), polls: Vec::with_capacity(FETCH_CELLS) };
    for (index, &(PollTarget { column, .. }, row)) in polls.iter().enumerate() {
        let wire_index = sort_keys.partition_point(|&key| key < get_sort_key(index));
        let [high_digit, low_digit] = get_row_digits(row);
        let (high_factor, low_factor) = (Fp::random_nonzero(rng), Fp::random_nonzero(rng));
        digits[wire_index * DIGIT_ELEMENTS + high_digit] = high_factor;
        digits[wire_index * DIGIT_ELEMENTS + HIGH_DIGIT_BASE + low_digit] = low_factor;
        let inverse_scale = (high_factor * low_factor).inverse().expect("both factors are nonzero");
        secrets.polls.push(PollSecret { wire_index, row, column, inverse_scale });
    }
    (FetchUpload::new(epoch, id, keys, nonce, targets, &digits), secrets)
}

impl FetchUpload {
    /// Shares `digits`, which has [`DIGIT_ELEMENTS`] elements for each of `targets`. `nonce` must be fresh.
    ///
    /// Panics unless `digits` has that length and `keys` is parallel to `epoch.holders`.
    pub fn new(
        epoch: &Epoch,
        id: SubmissionId,
        keys: &[LinkKey],
        nonce: Nonce,
        targets: [PollTarget; FETCH_CELLS],
        digits: &[Fp],
    ) -> Self {
        let digits = DigitLayout::from_epoch(epoch).get_packing().pack_elements(digits);
        Self {
            nonce,
            targets,
            envelopes: describe_sharing(epoch, id).seal_envelopes(keys, &nonce, &targets, &digits).into(),
        }
    }

    /// Returns whether the length is right, and the columns are sorted and in range.
    pub fn is_well_formed(&self, epoch: &Epoch, id: SubmissionId) -> bool {
        self.envelopes.len() == describe_sharing(epoch, id).get_total_length()
            && are_targets_valid(epoch, &self.targets)
    }

    /// Returns the public targets.
    pub fn get_targets(&self) -> &[PollTarget; FETCH_CELLS] {
        &self.targets
    }

    /// Returns the part of one holder. If the upload is too short, the part does not open.
    pub fn get_part(&self, epoch: &Epoch, id: SubmissionId, holder_index: usize) -> FetchPart {
        let envelope = self.envelopes.get(describe_sharing(epoch, id).get_envelope_range(holder_index));
        FetchPart { nonce: self.nonce, targets: self.targets, envelope: envelope.unwrap_or_default().to_vec().into() }
    }
}

impl FetchPart {
    /// Verifies the targets and the MAC, and decrypts the holder's share.
    pub fn open_part(&self, epoch: &Epoch, id: SubmissionId, holder_index: usize, key: &LinkKey) -> Option<FetchShare> {
        let Self { nonce, targets, envelope } = self;
        let digit_shares = describe_sharing(epoch, id).open_envelope(holder_index, key, nonce, targets, envelope)?;
        are_targets_valid(epoch, targets).then_some(FetchShare { nonce: *nonce, targets: *targets, digit_shares })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode, encode};
    use crate::fixtures::{Fixture, ID, list_polls, mutate_bytes};

    #[test]
    fn holders_obtain_a_sharing_of_scaled_one_hot_digits() {
        for holder_count in [10, 20, 60, 500] {
            let mut fixture = Fixture::new(holder_count);
            let (upload, secrets) = split_fetch(&fixture.epoch, ID, &fixture.keys, &list_polls(), &mut fixture.rng);
            let Fixture { epoch, keys, .. } = &fixture;
            assert!(upload.is_well_formed(epoch, ID));
            let open_share = |index| upload.get_part(epoch, ID, index).open_part(epoch, ID, index, &keys[index]);
            let shares: Vec<_> = (0..holder_count).map(|index| open_share(index).unwrap().digit_shares).collect();
            let layout = DigitLayout::from_epoch(epoch);
            let digits = layout.get_packing().unpack_elements(&fixture.reconstruct_secrets(&shares, layout.lanes));
            for poll in &secrets.polls {
                let digits = &digits[poll.wire_index * DIGIT_ELEMENTS..][..DIGIT_ELEMENTS];
                let [high_digit, low_digit] = get_row_digits(poll.row);
                assert_eq!(digits.iter().filter(|&&element| element != Fp::ZERO).count(), 2);
                assert_eq!(digits[high_digit] * digits[HIGH_DIGIT_BASE + low_digit] * poll.inverse_scale, Fp::ONE);
            }
        }
    }

    #[test]
    fn unsorted_and_out_of_range_columns_are_refused_despite_a_valid_mac() {
        let Fixture { epoch, keys, mut rng } = Fixture::new(10);
        let (valid, _) = split_fetch(&epoch, ID, &keys, &list_polls(), &mut rng);
        let digits =
            DigitLayout::from_epoch(&epoch).get_packing().pack_elements(&[Fp::ZERO; FETCH_CELLS * DIGIT_ELEMENTS]);
        for last_column in [0, epoch.parameters.value.column_count] {
            let mut upload = valid.clone();
            upload.targets[5].column = last_column;
            upload.envelopes =
                describe_sharing(&epoch, ID).seal_envelopes(&keys, &upload.nonce, &upload.targets, &digits).into();
            assert!(!upload.is_well_formed(&epoch, ID));
            assert!(upload.get_part(&epoch, ID, 0).open_part(&epoch, ID, 0, &keys[0]).is_none());
        }
    }

    #[test]
    fn truncated_upload_is_refused() {
        let Fixture { epoch, keys, mut rng } = Fixture::new(10);
        let (mut upload, _) = split_fetch(&epoch, ID, &keys, &list_polls(), &mut rng);
        upload.envelopes.truncate(1);
        assert!(!upload.is_well_formed(&epoch, ID));
        assert!(upload.get_part(&epoch, ID, 0).open_part(&epoch, ID, 0, &keys[0]).is_none());
    }

    #[test]
    fn mutated_part_does_not_open() {
        let Fixture { epoch, keys, mut rng } = Fixture::new(500);
        let part = split_fetch(&epoch, ID, &keys, &list_polls(), &mut rng).0.get_part(&epoch, ID, 0);
        assert!(encode(&part).len() <= 52);
        for _ in 0..2000 {
            if let Ok(mutated) = decode::<FetchPart>(&mutate_bytes(&mut rng, encode(&part))) {
                assert_eq!(mutated.open_part(&epoch, ID, 0, &keys[0]).is_some(), mutated == part);
            }
        }
    }
}
