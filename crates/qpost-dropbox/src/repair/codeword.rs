//! The algebra of repair: interpolation, and verification by fingerprints.
//!
//! A fingerprint is linear in the share, so the fingerprints of a row's shares are a codeword of the same code.

use qpost_field::{Elements, Fp, Prf, compute_interpolation_matrix, dot_product, get_party_point, locate_errors};
use qpost_protocol::ServerId;
use serde::{Deserialize, Serialize};

use super::message::{FINGERPRINT_ELEMENTS, Fingerprint};

/// The shares of k distinct servers, which determine the share of every other server.
#[derive(Serialize, Deserialize)]
pub(super) struct Codeword(Vec<(ServerId, Elements)>);

impl Codeword {
    /// The `shares` must have equal lengths and distinct servers.
    pub fn new(shares: Vec<(ServerId, Elements)>) -> Self {
        Self(shares)
    }

    /// Returns whether the codeword consists of `share_count` shares of `share_length` elements.
    pub fn has_shape(&self, share_count: usize, share_length: usize) -> bool {
        self.0.len() == share_count && self.0.iter().all(|(_, share)| share.len() == share_length)
    }

    /// Interpolates the share of `server`.
    pub fn compute_share(&self, server: ServerId) -> Elements {
        let points: Vec<Fp> = self.0.iter().map(|(source, _)| get_party_point(source.0)).collect();
        let weights = compute_interpolation_matrix(&points, &[get_party_point(server.0)]);
        let mut output = vec![Fp::ZERO; self.0.first().map_or(0, |(_, share)| share.len())];
        for (&weight, (_, share)) in weights.row(0).iter().zip(&self.0) {
            qpost_field::add_scaled(&mut output, weight, share);
        }
        output.into()
    }
}

/// The random linear forms of one verification.
pub(super) struct Challenge([Vec<Fp>; FINGERPRINT_ELEMENTS]);

impl Challenge {
    pub fn from_seed(seed: &[u8; 32], share_length: usize) -> Self {
        let mut prf = Prf::new(seed, b"dropbox fingerprint");
        Self(std::array::from_fn(|_| prf.take_elements(share_length)))
    }

    pub fn compute_fingerprint(&self, share: &[Fp]) -> Fingerprint {
        self.0.each_ref().map(|coefficients| dot_product(coefficients, share))
    }
}

/// Returns a codeword of `code_lanes` lanes on which at least `quorum` of the `fingerprints` lie, and the servers whose
/// fingerprints do not. With at most `quorum - code_lanes` wrong fingerprints, that codeword is the true one, and it is
/// found as soon as `quorum` correct fingerprints are present.
pub(super) fn decode_fingerprints(
    fingerprints: &[(ServerId, Fingerprint)],
    code_lanes: usize,
    quorum: usize,
) -> Option<(Codeword, Vec<ServerId>)> {
    let max_errors = fingerprints.len().checked_sub(quorum)?;
    let points: Vec<Fp> = fingerprints.iter().map(|(server, _)| get_party_point(server.0)).collect();
    let mut wrong_servers = Vec::new();
    for element_index in 0..FINGERPRINT_ELEMENTS {
        let values: Vec<Fp> = fingerprints.iter().map(|(_, fingerprint)| fingerprint[element_index]).collect();
        wrong_servers
            .extend(locate_errors(&points, &values, code_lanes - 1)?.iter().map(|&index| fingerprints[index].0));
    }
    wrong_servers.sort_unstable();
    wrong_servers.dedup();
    if wrong_servers.len() > max_errors {
        return None;
    }
    let agreeing = fingerprints.iter().filter(|(server, _)| !wrong_servers.contains(server));
    let shares = agreeing.take(code_lanes).map(|(server, fingerprint)| (*server, fingerprint.to_vec().into()));
    Some((Codeword(shares.collect()), wrong_servers))
}

#[cfg(test)]
mod tests {
    use super::*;

    const CODE_LANES: usize = 32;
    const THRESHOLD: u16 = 100;
    const QUORUM: usize = CODE_LANES + THRESHOLD as usize;

    /// Returns a codeword that agrees with that of every other `variant` on servers 1 to k - 1.
    fn create_codeword(variant: u8) -> Codeword {
        let create_share =
            |id: u16| Prf::new(&[if id == 0 { variant } else { 0 }; 32], &id.to_le_bytes()).take_elements(9);
        Codeword((0..CODE_LANES as u16).map(|id| (ServerId(id), create_share(id).into())).collect())
    }

    fn compute_fingerprints(codeword: &Codeword, ids: std::ops::Range<u16>) -> Vec<(ServerId, Fingerprint)> {
        let challenge = Challenge::from_seed(&[5; 32], 9);
        ids.map(ServerId)
            .map(|server| (server, challenge.compute_fingerprint(&codeword.compute_share(server))))
            .collect()
    }

    #[test]
    fn colluding_servers_cannot_substitute_the_nearest_codeword() {
        let (correct, forged) = (create_codeword(0), create_codeword(1));
        let expected = compute_fingerprints(&correct, 499..500)[0].1;
        let mut fingerprints = compute_fingerprints(&forged, 300..300 + THRESHOLD);
        for (index, honest) in compute_fingerprints(&correct, 1..1 + QUORUM as u16).into_iter().enumerate() {
            assert!(decode_fingerprints(&fingerprints, CODE_LANES, QUORUM).is_none(), "{index} honest servers");
            fingerprints.push(honest);
        }
        let (decoded, wrong_servers) = decode_fingerprints(&fingerprints, CODE_LANES, QUORUM).unwrap();
        assert_eq!(*decoded.compute_share(ServerId(499)), expected);
        assert_eq!(wrong_servers, (300..300 + THRESHOLD).map(ServerId).collect::<Vec<_>>());
    }

    #[test]
    fn an_error_in_any_element_is_located() {
        let mut fingerprints = compute_fingerprints(&create_codeword(0), 0..QUORUM as u16 + 2);
        fingerprints[3].1[0] += Fp::ONE;
        fingerprints[8].1[1] += Fp::ONE;
        assert_eq!(decode_fingerprints(&fingerprints, CODE_LANES, QUORUM).unwrap().1, [ServerId(3), ServerId(8)]);
        assert!(decode_fingerprints(&fingerprints[..QUORUM + 1], CODE_LANES, QUORUM).is_none());
    }
}
