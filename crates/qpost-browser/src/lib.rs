#![doc = include_str!("../README.md")]
#![cfg_attr(target_family = "wasm", feature(thread_local))]

mod disk;
mod host;
#[cfg(target_family = "wasm")]
mod libc;
mod link;
mod page;
mod startup;

pub use startup::run_client;
