#![doc = include_str!("../README.md")]

mod connection;
mod fuzz_target;
mod fuzzing;
mod host;
mod interface;
mod link;
mod loss;
mod network;
mod panics;
mod parallel;
mod simulation;
mod sockets;

pub use fuzz_target::{fuzz_parser, fuzz_values};
pub use fuzzing::{
    TrackingAllocator, append_checksum, find_mutation, mutate_bytes, mutate_json, mutate_record, remove_checksum,
};
pub use link::{HostLoad, ProcessingTime};
pub use simulation::{HostId, Options, Simulation, SimulationError};
