#![doc = include_str!("../README.md")]

mod allocator;
mod bridge;
mod error;
mod files;
pub mod localnet;
pub mod monitor;
mod order;
mod organizer;
pub mod plan;
mod provision;
pub mod restart;
mod revocation_key;
mod signal;
#[cfg(test)]
mod test_support;
mod token;
pub mod volunteer;

pub use allocator::limit_allocator_arenas;
pub use bridge::{Bridge, BridgeSettings};
pub use error::AdminError;
pub use files::{DirectoryLock, OutputFile, lock_directory, open_environment};
pub use localnet::find_free_ports;
pub use order::{
    Confirmers, OrderFile, describe_order, find_threshold_obstacle, list_remaining_namesakes, submit_order,
    wait_for_announcers,
};
pub use organizer::{
    FoundingOptions, Invitee, ORGANIZER_KEY_FILE, OperatorGrant, Organizer, ParameterChanges, Registry, Revocation,
    RevocationTargets, RosterImport, Sheet, compute_default_capacity,
};
pub use provision::{
    Network, NetworkLayout, ProvisionOptions, ServerHost, StartTime, format_client_name, provision_directories,
    provision_network, provision_selected_directories,
};
pub use revocation_key::RevocationKey;
pub use signal::{SignalListener, listen_for_shutdown};
pub use token::{
    ServerToken, Token, check_invitation_expiry, decode_token, encode_token, load_server_token, load_token,
    load_token_text,
};
