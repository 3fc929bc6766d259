#![doc = include_str!("../README.md")]

mod decoder;

pub use decoder::{BatchReply, count_decodable_lanes};
