#![doc = include_str!("../README.md")]

pub mod check;
mod disk;
mod driver;
pub mod fleet;
pub mod history;
pub mod json_lines;
pub mod linking;
mod node;
pub mod poll_designs;
pub mod process;
pub mod reading_model;
pub mod record;
pub mod recovery;
pub mod report;
pub mod simulate;
mod text;
pub mod view;
pub mod workload;

/// The fraction of cells that are real at typical load.
const TYPICAL_REAL_FRACTION: f64 = 0.05;
