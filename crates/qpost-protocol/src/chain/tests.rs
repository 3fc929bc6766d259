//! Which chains a verifier accepts.

use std::ops::Range;

use super::*;
use crate::codec::encode;
use crate::epoch::ThresholdBound;
use crate::fixtures::Fixture;
use crate::keys::{Secret, SigningKey};

fn get_organizer_key() -> SigningKey {
    SigningKey::from_seed(&Secret::from_bytes([1; 32]))
}

fn get_network() -> NetworkId {
    get_organizer_key().get_verifying_key()
}

fn get_key(position: ChainPosition, server: usize) -> SigningKey {
    SigningKey::from_seed(&Secret::from_bytes(hash_value("test key", &(position, server))))
}

fn create_signers(position: ChainPosition, server_count: usize) -> SignerSet {
    let keys = (0..server_count).map(|server| get_key(position, server).get_verifying_key()).collect();
    SignerSet { position, threshold: server_count / 5, keys }
}

fn create_root(position: ChainPosition, server_count: usize) -> ChainElement {
    ChainElement::Root(get_organizer_key().sign_value(get_network(), create_signers(position, server_count)))
}

fn create_epoch(holder_count: usize) -> Epoch {
    let mut epoch = Fixture::new(holder_count).epoch;
    epoch.parameters =
        get_organizer_key().sign_value(get_network(), Parameters { min_threshold: 2, ..epoch.parameters.value }).into();
    epoch
}

fn certify_statement(signers: &SignerSet, statement: EpochStatement, servers: Range<usize>) -> EpochCertificate {
    let message = signers.compute_message(get_network(), &statement);
    let sign = |server| servers.contains(&server).then(|| get_key(signers.position, server).sign_bytes(&message));
    EpochCertificate { statement, signatures: (0..signers.keys.len()).map(sign).collect() }
}

fn create_statement(height: u64, epoch: &Epoch) -> EpochStatement {
    EpochStatement {
        height,
        round: 0,
        epoch_digest: epoch.compute_digest(),
        state_digest: [0; 32],
        successor_digest: None,
    }
}

/// Returns a chain whose sets have `sizes`, and an epoch of the last size.
fn create_proof(sizes: &[usize]) -> EpochProof {
    let (mut elements, mut epoch) = (vec![create_root(ChainPosition::default(), sizes[0])], create_epoch(sizes[0]));
    for &size in &sizes[1..] {
        let previous = elements.last().unwrap().get_signers();
        let signers = create_signers(previous.position.get_successor(), size);
        epoch = create_epoch(size);
        let statement = create_statement(signers.position.index, &epoch);
        let statement = EpochStatement { successor_digest: Some(signers.compute_digest()), ..statement };
        elements
            .push(ChainElement::Handover(signers, certify_statement(previous, statement, 0..previous.get_quorum())));
    }
    EpochProof { elements, certificate: None, epoch: Some(epoch) }
}

/// Returns a proof of a small epoch that `servers` of the last set of `elements` have signed.
fn forge_proof(elements: &[ChainElement], servers: Range<usize>) -> EpochProof {
    let mut epoch = create_epoch(10);
    epoch.ancestry.lineage = elements[0].get_signers().position.generation;
    let certificate = certify_statement(elements.last().unwrap().get_signers(), create_statement(99, &epoch), servers);
    EpochProof { elements: elements.to_vec(), certificate: Some(certificate), epoch: Some(epoch) }
}

fn follow_proof(verifier: &ChainVerifier, proof: &EpochProof) -> Result<ChainVerifier, ChainError> {
    verifier.follow_proof(get_network(), proof, ThresholdBound::default())
}

#[test]
fn corrupt_servers_and_all_that_missed_a_handover_are_no_quorum() {
    for server_count in 5..2000 {
        let signers = SignerSet {
            position: ChainPosition::default(),
            threshold: server_count / 5,
            keys: vec![get_network(); server_count],
        };
        assert!(signers.threshold + (server_count - signers.get_quorum()) < signers.get_quorum());
        assert!(signers.get_quorum() <= crate::parameters::get_round_quorum(server_count, signers.threshold));
    }
}

#[test]
fn growth_gives_a_fifth_of_the_servers_no_quorum_of_an_earlier_set() {
    let proof = create_proof(&[250, 500]);
    let verifier = follow_proof(&ChainVerifier::default(), &forge_proof(&proof.elements[..1], 0..151)).unwrap();
    // Even 100 servers that all kept their keys of the earlier set are too few.
    let mut forged = forge_proof(&proof.elements[..1], 0..100);
    forged.certificate.as_mut().unwrap().statement.height += 1;
    assert_eq!(
        follow_proof(&verifier, &forged),
        Err(ChainError::TooFewSignatures { signature_count: 100, required: 151 })
    );
    assert!(follow_proof(&verifier, &proof).is_ok());
    let element_bytes = encode(create_proof(&[500, 500]).elements.last().unwrap()).len();
    assert!((36_000..36_300).contains(&element_bytes), "{element_bytes}");
}

#[test]
fn current_keys_of_all_founders_do_not_extend_the_first_set() {
    let proof = create_proof(&[10, 20, 50]);
    let mut forged = forge_proof(&proof.elements[..1], 0..10);
    let certificate = forged.certificate.as_mut().unwrap();
    let message = proof.elements[0].get_signers().compute_message(get_network(), &certificate.statement);
    let position = proof.elements[2].get_signers().position;
    certificate.signatures = (0..10).map(|server| Some(get_key(position, server).sign_bytes(&message))).collect();
    assert_eq!(follow_proof(&ChainVerifier::default(), &forged), Err(ChainError::InvalidSignature));
}

#[test]
fn checkpoint_excludes_earlier_sets_even_if_they_kept_their_keys() {
    let proof = create_proof(&[10, 20, 50, 60]);
    let verifier = ChainVerifier::new(Some(proof.elements[2].compute_checkpoint()));
    assert!(matches!(
        follow_proof(&verifier, &forge_proof(&proof.elements[..1], 0..10)),
        Err(ChainError::MissingElement(_))
    ));
    assert_eq!(follow_proof(&verifier, &create_proof(&[10, 10, 10, 10])), Err(ChainError::CheckpointMismatch));
    let suffix = EpochProof { elements: proof.elements[2..].to_vec(), ..proof.clone() };
    assert_eq!(follow_proof(&verifier, &suffix).unwrap(), follow_proof(&verifier, &proof).unwrap());
}

#[test]
fn pages_are_accepted_only_in_order() {
    let proof = create_proof(&[10, 11, 12, 13, 14]);
    let follow_page = |verifier: &ChainVerifier, range: Range<usize>| {
        verifier.follow_elements(get_network(), &proof.elements[range], None)
    };
    let verifier = follow_page(&ChainVerifier::default(), 0..2).unwrap();
    assert_eq!(
        follow_page(&verifier, 3..5),
        Err(ChainError::MissingElement(ChainPosition { generation: 0, index: 2 }))
    );
    assert_eq!(follow_page(&verifier, 1..5), follow_proof(&ChainVerifier::default(), &proof));
}

#[test]
fn restart_takes_effect_only_once_its_set_has_signed() {
    let verifier = follow_proof(&ChainVerifier::default(), &create_proof(&[10, 20])).unwrap();
    let root = [create_root(ChainPosition { generation: 8, index: 0 }, 10)];
    assert_eq!(verifier.follow_elements(get_network(), &root, None).unwrap(), verifier);
    let restarted = follow_proof(&verifier, &forge_proof(&root, 0..7)).unwrap();
    assert_eq!(restarted.get_next_position(), ChainPosition { generation: 8, index: 1 });
    assert_eq!(follow_proof(&restarted, &create_proof(&[10, 20, 30])), Err(ChainError::DigestMismatch));
    let foreign = get_key(ChainPosition::default(), 0).sign_value(get_network(), root[0].get_signers().clone());
    assert_eq!(
        follow_proof(&verifier, &forge_proof(&[ChainElement::Root(foreign)], 0..7)),
        Err(ChainError::InvalidSignature)
    );
}

#[test]
fn fuzz_proof_yields_no_other_epoch_or_signer_set() {
    let proof = forge_proof(&create_proof(&[10, 11]).elements, 0..7);
    let expected = follow_proof(&ChainVerifier::default(), &proof).unwrap();
    // A prefix of a proof is a valid page.
    let after_handover = follow_proof(&ChainVerifier::default(), &create_proof(&[10, 11])).unwrap();
    qpost_simulation::fuzz_values(std::slice::from_ref(&proof), 600, |mutated| {
        let Ok(verifier) = follow_proof(&ChainVerifier::default(), &mutated) else { return };
        match mutated.epoch {
            Some(_) => assert_eq!((&verifier, &mutated.epoch), (&expected, &proof.epoch)),
            None => assert!(verifier == expected || verifier == after_handover || verifier == ChainVerifier::default()),
        }
    });
}
