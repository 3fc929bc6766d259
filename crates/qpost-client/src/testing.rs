//! Fixtures of the crate's tests.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use proptest::test_runner::{Config, RngSeed};
use qpost_protocol::ClientId;
use qpost_protocol::admission::{ClientAdmission, Grant, Invitation};
use qpost_protocol::keys::{NetworkId, Secret, Signable, SigningKey};
use qpost_protocol::parameters::Parameters;
use qpost_runtime::{Environment, MemoryDisk};

use crate::init_client;

thread_local! {
    /// The virtual time that the current blocking call takes. A mock disk adds to it.
    pub static BLOCKING_DELAY: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Runs `function` like [`Environment::run_blocking`], and returns its output after its [`BLOCKING_DELAY`].
pub async fn run_delayed<T: Send + 'static>(
    environment: &Environment,
    function: impl FnOnce() -> T + Send + 'static,
) -> T {
    let (output, delay) = environment.run_blocking(|| (function(), BLOCKING_DELAY.take())).await;
    if !delay.is_zero() {
        tokio::time::sleep(delay).await;
    }
    output
}

pub fn create_proptest_config(cases: u32) -> Config {
    Config { cases, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() }
}

pub fn get_organizer_key() -> SigningKey {
    SigningKey::from_seed(&Secret::from_bytes([1; 32]))
}

pub fn get_network() -> NetworkId {
    get_organizer_key().get_verifying_key()
}

/// Returns the parameters of 10 servers and 16 columns.
pub fn create_parameters() -> Parameters {
    Parameters::derive_defaults(10, 20, Duration::from_secs(4), 0)
}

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
        network: get_network(),
        grant,
        invitation_seed,
        min_threshold: 2,
        checkpoint: None,
        bootstrap: Vec::new(),
    }
}

/// Initializes client `index`, named `client{index}`.
pub fn create_client(environment: &Environment, index: usize) -> ClientAdmission {
    init_client(environment, &create_invitation(ClientId(index as u32), format!("client{index}"))).unwrap()
}

pub fn create_clients(count: usize) -> (Vec<Environment>, Vec<ClientAdmission>) {
    let environments: Vec<_> = (0..count).map(|_| Environment::from_disk(Arc::new(MemoryDisk::new()))).collect();
    let admissions = environments.iter().enumerate().map(|(index, host)| create_client(host, index)).collect();
    (environments, admissions)
}
