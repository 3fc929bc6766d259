//! The work of a round. Each pipeline owns its state; `shuffle` takes from `prepare` and passes its results to `publish`.

mod lanes;
pub mod poll;
pub mod prepare;
pub mod publish;
mod results;
pub mod shuffle;

pub use self::results::ResultStore;
