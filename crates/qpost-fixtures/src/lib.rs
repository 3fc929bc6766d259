#![doc = include_str!("../README.md")]

use std::io::{BufReader, Read};
use std::time::Duration;

use proptest::test_runner::{Config, RngSeed};
use qpost_protocol::admission::{Grant, Invitation};
use qpost_protocol::keys::{NetworkId, Secret, Signable, SigningKey};
use qpost_protocol::parameters::Parameters;

/// Returns a seeded configuration with `cases` cases.
pub fn create_proptest_config(cases: u32) -> Config {
    Config { cases, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() }
}

/// Returns the organizer's key of the test network.
pub fn get_organizer_key() -> SigningKey {
    SigningKey::from_seed(&Secret::from_bytes([1; 32]))
}

/// Returns the identifier of the test network.
pub fn get_network() -> NetworkId {
    get_organizer_key().get_verifying_key()
}

/// Returns the parameters of 10 servers and 16 columns.
pub fn create_parameters() -> Parameters {
    Parameters::derive_defaults(10, 20, Duration::from_secs(4), 0)
}

/// Returns an invitation to the test network that never expires.
pub fn create_invitation<Id>(id: Id, name: String) -> Invitation<Id>
where
    Grant<Id>: Signable,
{
    let invitation_seed = Secret::from_bytes([2; 32]).derive_secret("invitation", &name);
    let invitation_key = SigningKey::from_seed(&invitation_seed).get_verifying_key();
    let grant = Grant { id, name, invitation_key, expiry_unix_millis: u64::MAX };
    let grant = get_organizer_key().sign_value(get_network(), grant);
    Invitation {
        extra_grants: Vec::new(),
        max_earlier_lineage: None,
        network: get_network(),
        grant,
        invitation_seed,
        min_threshold: 2,
        checkpoint: None,
        bootstrap: Vec::new(),
    }
}

/// Returns a text of `byte_count` bytes that depends on `label`, and compresses by only a seventh. It is a valid argument of a
/// command.
pub fn create_random_text(label: impl std::fmt::Display, byte_count: usize) -> String {
    let reader = blake3::Hasher::new().update(label.to_string().as_bytes()).finalize_xof();
    let characters = BufReader::new(reader).bytes().map_while(Result::ok).map(|byte| char::from(byte & 0x7f));
    characters
        .filter(|character| !character.is_whitespace() && !matches!(character, '\0' | '-'))
        .take(byte_count)
        .collect()
}
