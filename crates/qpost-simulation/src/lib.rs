#![doc = include_str!("../README.md")]

mod connection;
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

pub use fuzzing::{TrackingAllocator, find_mutation, mutate_bytes, mutate_json, mutate_record};
pub use link::ProcessingTime;
pub use simulation::{HostId, Options, Simulation, SimulationError};
