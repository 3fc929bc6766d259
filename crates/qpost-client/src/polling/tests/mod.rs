mod backlog;
mod latency;
mod model;
mod schedule;

pub use model::Model;
