#![doc = include_str!("../README.md")]
#![allow(missing_docs, reason = "the fields of the exported state have the names of the current ledger's")]

mod interface;
mod ledger;
mod protocol;
mod snapshot;
#[cfg(test)]
mod tests;

pub use interface::decode_block_round;
pub use ledger::LedgerState;
pub use ledger::chain::ChainState;
pub use snapshot::{BaseProof, Snapshot, StoredState};
