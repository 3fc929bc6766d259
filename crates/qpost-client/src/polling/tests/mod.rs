mod backlog;
mod budget;
mod latency;
mod model;
mod schedule;

pub use model::Model;
