mod backlog;
mod floods;
mod headers;
mod latency;
mod mass_return;
pub mod model;
mod resends;

pub use model::Model;
