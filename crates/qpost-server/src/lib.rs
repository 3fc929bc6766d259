#![cfg_attr(not(feature = "lab-package"), doc = include_str!("../README.md"))]
#![cfg_attr(feature = "lab-package", doc = "The lab's build of this crate, which has no tests of its own.")]
#![cfg(not(all(feature = "lab-package", any(test, doctest))))]

mod attempt;
mod context;
mod entry;
mod epochs;
mod error;
mod identity;
mod inbound;
mod init;
mod inputs;
#[cfg(feature = "lab")]
pub mod lab;
mod ledger;
mod lineage;
mod membership;
mod migration;
mod monitoring;
mod observer;
mod pipelines;
mod server;
mod statements;
mod storage;
mod transport;

pub use attempt::{AttemptTrace, Pipeline, StepWait};
pub use error::ServerError;
pub use identity::{GENESIS_FILE, IDENTITY_FILE, install_genesis};
pub use inbound::INBOUND_STEPS;
pub use init::{change_address, init_server, init_slot_server, prefill_dropbox, read_admission};
pub use membership::{FINAL_REFUSALS, REACHABILITY_ACTION, erase_closed_epoch_keys, get_leave_timeout};
pub use monitoring::{ContactSummary, ProvenState, fetch_proven_state, probe_bootstrap};
pub use observer::{ByteCounts, Observer, Phase, ReencodingStatus, ServerEvent, ServerStatus};
pub use server::{ServerOptions, get_pacing_rate, run_server};
pub use storage::PROBE_BYTES;
