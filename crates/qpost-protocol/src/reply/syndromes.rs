//! The syndromes of the pads, with which a gateway locates wrong shares of a reply that it cannot read.
//!
//! A random combination of each padded share, minus these syndromes, is a codeword plus the servers' errors. So the
//! gateway learns the errors and nothing else, provided that all honest shares lie on one polynomial. The coefficients
//! come from a seed that only the gateway gets, so no other server can choose errors that cancel.

use qpost_field::{Elements, Fp, Prf, compute_interpolation_matrix, dot_product, locate_errors};
use serde::{Deserialize, Serialize};

use super::polls::encode_pad_label;
use super::{PaddedShares, generate_pad, list_points};
use crate::ServerId;
use crate::epoch::Epoch;
use crate::keys::LinkKey;
use crate::poll::{FetchContext, FetchScheme};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PadSyndromes {
    challenge_seed: [u8; 32],
    /// For each key holder after the first reply quorum, its combined pad minus the interpolation of theirs. Zeros
    /// follow, up to the number that a narrow fetch has.
    #[serde(with = "qpost_field::dense")]
    pub(super) values: Elements,
}

/// A further syndrome would be a linear function of the reply, from which the gateway could confirm a guess of the row.
fn count_syndromes(scheme: &FetchScheme, is_narrow: bool) -> usize {
    scheme.holder_count.saturating_sub(scheme.get_reply_quorum(is_narrow))
}

impl PadSyndromes {
    pub fn new(epoch: &Epoch, context: &FetchContext, keys: &[LinkKey], challenge_seed: [u8; 32]) -> Self {
        let (scheme, is_narrow, label) =
            (&context.scheme, context.header.is_narrow, encode_pad_label(context, epoch.threshold));
        let mut syndromes = Self { challenge_seed, values: vec![Fp::ZERO; count_syndromes(scheme, true)].into() };
        let challenges = syndromes.generate_challenges(scheme, is_narrow);
        let combine_pad = |key| dot_product(&challenges, &generate_pad(key, &label, challenges.len()));
        let (pads, points) =
            (Vec::from_iter(keys.iter().map(combine_pad)), list_points(epoch.holders.iter().map(|holder| holder.id)));
        let quorum = keys.len() - count_syndromes(scheme, is_narrow);
        let codeword =
            compute_interpolation_matrix(&points[..quorum], &points[quorum..]).multiply_vector(&pads[..quorum]);
        for (value, (&pad, interpolated)) in syndromes.values.iter_mut().zip(pads[quorum..].iter().zip(codeword)) {
            *value = pad - interpolated;
        }
        syndromes
    }

    pub fn is_well_formed(&self, scheme: &FetchScheme) -> bool {
        self.values.len() == count_syndromes(scheme, true)
    }

    fn generate_challenges(&self, scheme: &FetchScheme, is_narrow: bool) -> Vec<Fp> {
        Prf::new(&self.challenge_seed, b"reply challenges").take_elements(scheme.get_reply_share_length(is_narrow))
    }

    /// Returns the servers whose `shares` lie on the nearest codeword, which are at least a reply quorum. Returns `None`
    /// if no codeword is within half of the surplus shares.
    pub fn find_correct_servers(&self, epoch: &Epoch, is_narrow: bool, shares: &PaddedShares) -> Option<Vec<ServerId>> {
        let scheme = FetchScheme::from_epoch(epoch);
        let (challenges, quorum) = (self.generate_challenges(&scheme, is_narrow), scheme.get_reply_quorum(is_narrow));
        let combine_share = |(&server, share): (&ServerId, &Vec<Fp>)| {
            let holder_index = epoch.find_holder_index(server).filter(|_| share.len() == challenges.len())?;
            let syndrome = holder_index.checked_sub(quorum).map_or(Some(&Fp::ZERO), |index| self.values.get(index))?;
            Some((server, dot_product(&challenges, share) - *syndrome))
        };
        let (mut servers, values): (Vec<_>, Vec<_>) = shares.iter().filter_map(combine_share).unzip();
        let points = (servers.len() >= quorum).then(|| list_points(servers.iter().copied()))?;
        for index in locate_errors(&points, &values, quorum - 1)?.into_iter().rev() {
            servers.remove(index);
        }
        Some(servers)
    }
}
