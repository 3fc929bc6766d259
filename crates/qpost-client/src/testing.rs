//! Fixtures of the crate's tests.

use std::sync::Arc;

pub use qpost_fixtures::{
    create_invitation, create_parameters, create_proptest_config, get_network, get_organizer_key,
};
use qpost_protocol::ClientId;
use qpost_protocol::admission::ClientAdmission;
use qpost_runtime::{Environment, MemoryDisk};

use crate::init_client;

/// Initializes client `index`, named `client{index}`.
pub fn create_client(environment: &Environment, index: usize) -> ClientAdmission {
    init_client(environment, &create_invitation(ClientId(index as u32), format!("client{index}"))).unwrap()
}

pub fn create_clients(count: usize) -> (Vec<Environment>, Vec<ClientAdmission>) {
    let environments: Vec<_> = (0..count).map(|_| Environment::from_disk(Arc::new(MemoryDisk::new()))).collect();
    let admissions = environments.iter().enumerate().map(|(index, host)| create_client(host, index)).collect();
    (environments, admissions)
}
