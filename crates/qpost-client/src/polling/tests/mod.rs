mod backlog;
mod budget;
mod latency;
mod model;
mod resends;
mod schedule;

pub use model::Model;
