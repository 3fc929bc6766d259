use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use super::*;
use crate::chain::{ChainElement, ChainVerifier, EpochCertificate, EpochStatement, RootExpiry};
use crate::epoch::{Epoch, ThresholdBound};
use crate::fixtures::Fixture;
use crate::keys::Secret;
use crate::parameters::Parameters;

const ORGANIZER: u8 = 100;
const ACTIVATION: u8 = 101;
const FOUNDER_COUNT: u8 = 6;
const FIRST_LINEAGE: Lineage = 1 << 50;

fn get_key(index: u8) -> SigningKey {
    SigningKey::from_seed(&Secret::from_bytes([index; 32]))
}

fn get_network() -> NetworkId {
    get_key(ORGANIZER).get_verifying_key()
}

/// Returns the start of `lineage` that `signer_count` founders have signed, and the key `activator` has countersigned.
fn create_certificate(lineage: Lineage, signer_count: u8, activator: u8) -> StartCertificate {
    let keys = Vec::from_iter((0..FOUNDER_COUNT).map(|index| get_key(index).get_verifying_key()));
    let permit = RestartPermit {
        first_lineage: FIRST_LINEAGE,
        order_digest: [0; 32],
        keys_digest: compute_keys_digest(&keys),
        threshold: 1,
        serial: 9,
        activation_key: get_key(ACTIVATION).get_verifying_key(),
        transport_key: ExchangeKey([0; 32]),
        expiry_unix_millis: 0,
    };
    let start =
        Start { lineage, base: StateId { lineage: 0, height: 5, digest: [0; 32] }, are_submissions_rejected: false };
    let message = start.compute_message(get_network(), &permit);
    let signatures =
        (0..FOUNDER_COUNT).map(|index| (index < signer_count).then(|| get_key(index).sign_bytes(&message)));
    let permit = get_key(ORGANIZER).sign_value(get_network(), permit);
    StartCertificate::activate_start(get_network(), (&permit, &get_key(activator)), start, &keys, signatures.collect())
}

/// Follows `root`, and a statement of `height` and `round` that all founders have signed.
fn follow_root(
    verifier: &ChainVerifier,
    root: ChainElement,
    height: u64,
    round: u64,
) -> Result<ChainVerifier, ChainError> {
    let statement =
        EpochStatement { height, round, epoch_digest: [0; 32], state_digest: [0; 32], successor_digest: None };
    let message = root.get_signers().compute_message(get_network(), &statement);
    let signatures = (0..FOUNDER_COUNT).map(|index| Some(get_key(index).sign_bytes(&message))).collect();
    verifier.follow_elements(get_network(), &[root], Some(&EpochCertificate { statement, signatures }))
}

fn create_verifier(height: u64, round: u64) -> ChainVerifier {
    let root = get_key(ORGANIZER).sign_value(get_network(), create_certificate(0, 0, 0).signers);
    follow_root(&ChainVerifier::default(), ChainElement::Root(root), height, round).unwrap()
}

#[test]
fn verifier_that_was_offline_refuses_an_unused_restart_order() {
    let last_lineage = FIRST_LINEAGE + (MAX_STARTS - 1) * LINEAGE_STRIDE;
    for (lineage, signer_count, activator, is_followed) in [
        (last_lineage, 5, ACTIVATION, true),
        (FIRST_LINEAGE, 6, 0, false),
        (FIRST_LINEAGE, 4, ACTIVATION, false),
        (last_lineage + LINEAGE_STRIDE, 6, ACTIVATION, false),
    ] {
        let root = ChainElement::Start(Box::new(create_certificate(lineage, signer_count, activator)));
        let result = follow_root(&create_verifier(20, 10), root, lineage, 500_001);
        assert_eq!(result.is_ok(), is_followed, "signer_count is {signer_count}, and activator is {activator}");
    }
}

#[test]
fn verifier_never_returns_from_a_fence_to_a_lower_lineage() {
    let [lower, higher] = [FIRST_LINEAGE, FIRST_LINEAGE + LINEAGE_STRIDE]
        .map(|lineage| ChainElement::Start(Box::new(create_certificate(lineage, 5, ACTIVATION))));
    let verifier = create_verifier(20, 10).follow_elements(get_network(), &[higher], None).unwrap();
    assert_eq!((verifier.get_lineage(), verifier.get_statement()), (FIRST_LINEAGE + LINEAGE_STRIDE, None));
    assert!(follow_root(&verifier, lower, u64::MAX, 11).is_err());
}

#[test]
fn verifier_refuses_an_order_of_0_3_0_that_the_network_has_outlived() {
    for (height, round, is_followed) in [(999_999, 499_999, false), (0, 500_000, true), (1_000_000, 0, true)] {
        let signers = create_certificate(11, 0, 0).signers;
        let expiry = RootExpiry { signers_digest: signers.compute_digest(), height, round };
        let root = ChainElement::ExpiringRoot(signers, get_key(ORGANIZER).sign_value(get_network(), expiry));
        assert_eq!(follow_root(&create_verifier(1_000_000, 500_000), root, 1 << 32, 5).is_ok(), is_followed);
    }
}

#[test]
fn permit_lowers_the_threshold_only_in_its_lineages_and_before_later_parameters() {
    let (epoch, permit) = (Fixture::new(7).epoch, create_certificate(FIRST_LINEAGE, 0, 0).permit);
    let parameters = Parameters { serial: 9, min_threshold: 1, ..epoch.parameters.value.clone() };
    let parameters = get_key(ORGANIZER).sign_value(get_network(), parameters);
    for (lineage, serial, is_accepted) in [(FIRST_LINEAGE, 8, true), (0, 8, false), (FIRST_LINEAGE, 9, false)] {
        let ancestry = Ancestry { lineage, permit: Some(Box::new(permit.clone())), ..Ancestry::default() };
        let epoch = Epoch { ancestry, threshold: 1, parameters: parameters.clone().into(), ..epoch.clone() };
        assert_eq!(ThresholdBound { threshold: 2, serial }.verify_epoch(get_network(), &epoch).is_ok(), is_accepted);
    }
}

#[test]
fn drawn_lineages_differ_and_exceed_the_clock_and_every_start_of_a_known_order() {
    let mut rng = ChaCha20Rng::seed_from_u64(1);
    for unix_seconds in [0, FIRST_LINEAGE / LINEAGE_STRIDE, 1_800_000_000] {
        let [first, second] = [(); 2].map(|()| draw_first_lineage(FIRST_LINEAGE, 1000 * unix_seconds, &mut rng));
        let min_lineage = (FIRST_LINEAGE + MAX_STARTS * LINEAGE_STRIDE).max(unix_seconds * LINEAGE_STRIDE);
        assert!(first != second && first.min(second) >= min_lineage);
    }
    assert!(draw_first_lineage(0, u64::MAX, &mut rng) < 1 << 53);
}

#[test]
fn fuzz_altered_certificate_is_refused() {
    let original = create_certificate(FIRST_LINEAGE, 5, ACTIVATION);
    qpost_simulation::fuzz_values(std::slice::from_ref(&original), 500, |certificate| {
        assert_eq!(certificate.verify_signatures(get_network()).is_ok(), certificate == original);
    });
}
