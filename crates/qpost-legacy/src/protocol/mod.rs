//! The types, hashes and formulas of 0.3.0 on which its ledger depends.

pub mod admission;
pub mod certificate;
pub mod chain;
pub mod code;
pub mod codec;
pub mod delegation;
pub mod epoch;
pub mod ids;
pub mod keys;
pub mod layouts;
pub mod limits;
pub mod parameters;
pub mod restart;
pub mod revocation;

pub use ids::{ClientId, ClientSet, Digest, Round, ServerId, ServerSet, SubmissionId, SubmissionSet};
