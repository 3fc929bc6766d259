//! Tests of connections and the mesh, in the simulation and on loopback.
#![allow(clippy::unwrap_used)]

mod cluster;
mod control;
mod flooding;
mod inbound;
mod listener;
mod lossy_links;
mod mesh;
mod probe;
mod relay;
