//! Runs the real server and client code, and turns their events into observations.

pub(crate) mod client;
mod corruption;
mod groups;
pub(crate) mod instrumentation;
pub(crate) mod organizer;
pub(crate) mod published;
mod requests;
pub(crate) mod server;

use std::sync::Arc;

use crate::record::Observation;

/// Timestamps an observation and passes it to the driver.
pub(crate) type Sink = Arc<dyn Fn(Observation) + Send + Sync>;
