#![doc = include_str!("../README.md")]

mod host;
mod network;
mod panics;
mod parallel;
mod simulation;
mod sockets;

pub use simulation::{HostId, Options, Simulation, SimulationError};
