//! The changes that a corrupt server makes to its payloads.

use std::collections::BTreeMap;

use qpost_protocol::codec::encode;
use qpost_protocol::{Digest, Round, ServerId, ServerSet, SubmissionId, SubmissionSet};

use crate::workload::CorruptionMode;

const ELEMENT_BYTES: usize = 4;
/// The message kind of a manifest.
const MANIFEST_KIND: u8 = 2;

/// The attempt, the message kind, the leader, the participants, the light servers, the dealers' delays, the mode, and each
/// epoch's selection.
type ManifestPrefix = ((u64, Round, u8), u8, ServerId, ServerSet, ServerSet, Vec<i8>, bool, BTreeMap<u64, Selection>);
/// The submissions, the holders, the dealers and their nonce digest.
type Selection = (SubmissionSet, ServerSet, ServerSet, Digest);

pub(super) fn corrupt_payload(payload: &mut Vec<u8>, mode: CorruptionMode) {
    let length = payload.len();
    match mode {
        CorruptionMode::SecondHalf => flip_bits(&mut payload[length / 2..]),
        CorruptionMode::AfterHeader => flip_bits(&mut payload[length / 16..]),
        CorruptionMode::LastElement => flip_bits(&mut payload[length.saturating_sub(ELEMENT_BYTES)..]),
        CorruptionMode::Omit => payload.clear(),
        CorruptionMode::OmitSenders => replace_submissions(payload, |submissions| submissions.iter().take(1).collect()),
        CorruptionMode::ReplaySubmissions => replace_submissions(payload, |submissions| {
            submissions.iter().flat_map(|id| [id, SubmissionId { round: id.round.saturating_sub(1), ..id }]).collect()
        }),
    }
}

/// Headers come first and shares last, so the payload usually still parses, and only an integrity check
/// can reject it. One bit per element would add 1 or -1, and receivers with equal errors have consistent shares.
fn flip_bits(bytes: &mut [u8]) {
    bytes.rchunks_exact_mut(ELEMENT_BYTES).for_each(|element| element[0] ^= 0x7f);
}

/// Replaces each epoch's submissions if `payload` is a shuffle's manifest.
fn replace_submissions(payload: &mut Vec<u8>, replace: impl Fn(&SubmissionSet) -> SubmissionSet) {
    if let Ok((mut prefix @ (_, MANIFEST_KIND, ..), rest)) = postcard::take_from_bytes::<ManifestPrefix>(payload) {
        prefix.7.values_mut().for_each(|(submissions, ..)| *submissions = replace(submissions));
        *payload = [&encode(&prefix), rest].concat();
    }
}
