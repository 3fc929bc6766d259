//! Tests of whole networks in the seeded simulation.

mod byzantine;
mod cluster;
mod faults;
pub mod fixtures;
mod incarnations;
mod outages;
mod scenarios;
