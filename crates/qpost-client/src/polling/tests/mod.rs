mod backlog;
mod floods;
mod groups;
mod headers;
mod latency;
mod mass_return;
pub mod model;
mod resends;
mod tags;

pub use model::Model;
