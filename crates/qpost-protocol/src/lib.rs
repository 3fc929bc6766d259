#![doc = include_str!("../README.md")]

pub mod admission;
pub mod certificate;
pub mod codec;
pub mod epoch;
pub mod ids;
pub mod keys;
pub mod parameters;

pub use ids::{ClientId, ClientSet, Digest, Round, ServerId, ServerSet, SubmissionId, SubmissionSet};
