//! Fixtures of the crate's tests.

use std::sync::Arc;

use qpost_fixtures::create_invitation;
use qpost_keystore::Identity;
use qpost_protocol::ClientId;
use qpost_protocol::admission::{ClientAdmission, ClientKeys};
use qpost_protocol::codec::hash_value;
use qpost_protocol::keys::{IdentitySeed, Secret};
use qpost_runtime::{Environment, MemoryDisk};

pub fn create_environment() -> Environment {
    Environment::from_disk(Arc::new(MemoryDisk::new()))
}

/// Returns the identity of client `index`, named `client{index}`.
pub fn create_identity(index: usize) -> Identity {
    let invitation = create_invitation(ClientId(index as u32), format!("client{index}"));
    let seed = IdentitySeed(Secret::from_bytes(hash_value("seed", &index)));
    let admission = invitation.admit_keys(ClientKeys {
        transport_key: seed.get_transport_secret().get_public_key(),
        link_key: seed.get_link_secret().get_public_key(),
        message_key: hash_value("message key", &index),
    });
    Identity::new(&invitation, seed, Secret::from_bytes([0; 32]), admission, Vec::new())
}

pub fn create_admissions(count: usize) -> Vec<ClientAdmission> {
    (0..count).map(|index| create_identity(index).admission).collect()
}
