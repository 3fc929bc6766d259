#![doc = include_str!("../README.md")]

pub mod admission;
pub mod announcers;
pub mod cell;
pub mod certificate;
pub mod chain;
pub mod code;
pub mod codec;
pub mod confirmation;
pub mod contact;
pub mod delegation;
pub mod epoch;
#[cfg(test)]
mod fixtures;
pub mod ids;
pub mod incarnation;
mod input;
pub mod keys;
pub mod legacy;
pub mod lineage;
pub mod mailbox;
pub mod ownership;
pub mod parameters;
pub mod poll;
pub mod position;
pub mod query;
pub mod rendezvous;
pub mod reply;
pub mod restart;
pub mod revocation;
pub mod row_set;
pub mod row_writers;
pub mod schedule;
pub mod selector;
pub mod statement;
pub mod submission;
pub mod syndrome_code;
pub mod table;
pub mod token;
pub mod window;
pub mod wire;

pub use ids::{ClientId, ClientSet, Digest, Round, ServerId, ServerSet, SubmissionId, SubmissionSet};
